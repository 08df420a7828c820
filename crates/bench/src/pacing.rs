//! Decides when one thread sends how many payments. Times are microseconds since the step's start.

use std::time::Duration;

use crate::Workload;
use crate::assignment::ClientRange;
use crate::measurements::MICROS_PER_SECOND;
use crate::plan::{Load, StepPlan};
use crate::rate_shape::RateShape;

pub const MAX_BATCH_PAYMENT_COUNT: u64 = 1 << 13;
/// A thread's clients take turns. With this many batches per block interval, each has payments for
/// every flush slot, as it would with a call per payment.
const MIN_CLIENT_BATCHES_PER_BLOCK: f64 = 10.0;
/// Bounds memory, at about 120 bytes per payment. An open loop that reaches it sends late, and the
/// delay counts as latency.
const MAX_IN_FLIGHT_COUNT: u64 = 3_000_000;
const MIN_WINDOW_COUNT: u64 = 1 << 12;
/// Payments that are still unsent this long after the end of an open loop are dropped and counted.
const SEND_GRACE_MICROS: u64 = MICROS_PER_SECOND;

pub struct Pacer {
    load: Load,
    shape: RateShape,
    client_count: u64,
    /// Set only over HTTP.
    batch_size: Option<u64>,
    warmup_micros: u64,
    end_micros: u64,
    block_interval: Duration,
    pub min_block_interval: Duration,
    /// The mean time between two of this thread's payments; 0 unless the loop is open.
    spacing_micros: f64,
    warmup_count: u64,
    total_count: u64,
    sent_count: u64,
    in_flight_count: u64,
    window_count: u64,
}

/// The scheduled send times of one batch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BatchSchedule {
    pub payment_count: u64,
    pub is_measured: bool,
    shape: RateShape,
    /// In steady time.
    first_micros: f64,
    spacing_micros: f64,
}

impl BatchSchedule {
    #[inline]
    pub fn get_send_micros(&self, index: u32) -> u64 {
        let steady_time = self.first_micros + self.spacing_micros * f64::from(index);
        self.shape.convert_to_real_time(steady_time) as u64
    }
}

impl Pacer {
    pub fn new(plan: &StepPlan, clients: &ClientRange, batch_size: Option<u64>) -> Self {
        let end = plan.warmup + plan.duration;
        let shape = match (plan.workload.name, plan.load) {
            (Workload::Bursts, Load::OpenLoop { .. }) => RateShape::Bursts,
            _ => RateShape::Constant,
        };
        let (spacing_micros, warmup_count, total_count) = match plan.load {
            Load::OpenLoop { rate } => {
                let spacing_micros = MICROS_PER_SECOND as f64 / rate as f64;
                let count_payments = |time: Duration| {
                    let steady_time = shape.convert_to_steady_time(time.as_micros() as f64);
                    clients.get_share((steady_time / spacing_micros).round() as u64)
                };
                (
                    spacing_micros / clients.get_fraction(),
                    count_payments(plan.warmup),
                    count_payments(end),
                )
            }
            Load::ClosedLoop => (0.0, 0, u64::MAX),
            Load::Burst { payment_count } => (0.0, 0, clients.get_share(payment_count)),
        };
        Self {
            load: plan.load,
            shape,
            client_count: clients.get_count(),
            batch_size,
            warmup_micros: plan.warmup.as_micros() as u64,
            end_micros: end.as_micros() as u64,
            block_interval: plan.block_interval,
            min_block_interval: plan.block_interval,
            spacing_micros,
            warmup_count,
            total_count,
            sent_count: 0,
            in_flight_count: 0,
            window_count: if plan.load == Load::ClosedLoop {
                4 * MIN_WINDOW_COUNT
            } else {
                MAX_IN_FLIGHT_COUNT
            },
        }
    }

    pub fn is_finished(&self, now_micros: u64) -> bool {
        let grace_micros = if self.load == Load::ClosedLoop { 0 } else { SEND_GRACE_MICROS };
        self.sent_count == self.total_count || now_micros >= self.end_micros + grace_micros
    }

    pub fn get_unsent_count(&self) -> u64 {
        if self.load == Load::ClosedLoop {
            0
        } else {
            self.total_count - self.sent_count.max(self.warmup_count)
        }
    }

    /// Returns the next batch that is due and fits in the window, and counts it as in flight.
    pub fn take_batch(&mut self, now_micros: u64) -> Option<BatchSchedule> {
        let (due_count, first_micros, is_measured) = match self.load {
            Load::OpenLoop { .. } => {
                let is_measured = self.sent_count >= self.warmup_count;
                let end_count = if is_measured { self.total_count } else { self.warmup_count };
                let steady_time = self.shape.convert_to_steady_time(now_micros as f64);
                let due_count = end_count.min((steady_time / self.spacing_micros) as u64 + 1);
                let first_micros = self.sent_count as f64 * self.spacing_micros;
                let full_count = end_count.min(self.sent_count + self.batch_size.unwrap_or(1));
                if due_count < full_count && steady_time < first_micros + self.get_turn_micros() {
                    return None;
                }
                (due_count, first_micros, is_measured)
            }
            Load::ClosedLoop => {
                (self.total_count, now_micros as f64, now_micros >= self.warmup_micros)
            }
            Load::Burst { .. } => (self.total_count, 0.0, true),
        };
        let free_count = self.window_count.saturating_sub(self.in_flight_count);
        let ready_count = (due_count - self.sent_count).min(free_count);
        let payment_count = ready_count.min(self.get_max_batch_size(ready_count));
        self.sent_count += payment_count;
        self.in_flight_count += payment_count;
        let Self { shape, spacing_micros, .. } = *self;
        (payment_count > 0).then_some(BatchSchedule {
            payment_count,
            is_measured,
            shape,
            first_micros,
            spacing_micros,
        })
    }

    /// Returns the longest time between two batches of one client.
    fn get_turn_micros(&self) -> f64 {
        self.min_block_interval.as_micros() as f64 / MIN_CLIENT_BATCHES_PER_BLOCK
    }

    fn get_max_batch_size(&self, ready_count: u64) -> u64 {
        let turn_count = match (self.batch_size, self.load) {
            (Some(batch_size), _) => return batch_size,
            // A burst is one call per client, so that the client cannot send a part of it early.
            (_, Load::Burst { .. }) => return self.total_count.div_ceil(self.client_count),
            (_, Load::OpenLoop { .. }) => (self.get_turn_micros() / self.spacing_micros) as u64,
            (_, Load::ClosedLoop) => self.window_count / MIN_CLIENT_BATCHES_PER_BLOCK as u64,
        };
        turn_count.max(ready_count).div_ceil(self.client_count).min(MAX_BATCH_PAYMENT_COUNT)
    }

    /// A closed loop steers towards a latency of 3 to 4 block intervals. Then a backlog always waits
    /// for the next block, and the cluster is the only limit.
    pub fn complete_batch(&mut self, batch: BatchSchedule, now_micros: u64) {
        self.in_flight_count -= batch.payment_count;
        if self.load != Load::ClosedLoop {
            return;
        }
        let latency = Duration::from_micros(now_micros - batch.get_send_micros(0));
        let window_count =
            match latency.div_duration_f64(self.block_interval.max(Duration::from_millis(100))) {
                ..1.5 => self.window_count + batch.payment_count,
                ..3.0 => self.window_count + batch.payment_count / 4,
                ..4.5 => self.window_count,
                _ => self.window_count.saturating_sub(batch.payment_count / 4),
            };
        self.window_count = window_count.clamp(MIN_WINDOW_COUNT, MAX_IN_FLIGHT_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_plan(load: Load) -> StepPlan {
        StepPlan {
            load,
            warmup: Duration::from_secs(1),
            ..StepPlan::create_for_test(Workload::Peak)
        }
    }

    fn take_batches(pacer: &mut Pacer, now_micros: u64) -> Vec<BatchSchedule> {
        std::iter::from_fn(|| pacer.take_batch(now_micros)).collect()
    }

    #[test]
    fn keeps_the_scheduled_times_of_late_payments() {
        let mut pacer =
            Pacer::new(&create_plan(Load::OpenLoop { rate: 1000 }), &ClientRange::new(1), None);
        let describe = |batch: &BatchSchedule| {
            (batch.payment_count, batch.is_measured, batch.get_send_micros(2))
        };
        let actual: Vec<_> = take_batches(&mut pacer, 1_499_000).iter().map(describe).collect();
        assert_eq!(actual, [(1000, false, 2000), (500, true, 1_002_000)]);
    }

    #[test]
    fn divides_the_payments_exactly_among_clients() {
        let plan = create_plan(Load::OpenLoop { rate: 1001 });
        let batches = (0..6).flat_map(|index| {
            take_batches(
                &mut Pacer::new(&plan, &ClientRange::new(20).get_part(index, 6), None),
                2_100_000,
            )
        });
        assert_eq!(
            batches.filter(|batch| batch.is_measured).map(|batch| batch.payment_count).sum::<u64>(),
            1001
        );
    }

    #[test]
    fn gives_every_client_ten_batches_per_block_without_delaying_a_payment() {
        let plan = create_plan(Load::OpenLoop { rate: 200_000 });
        let mut pacer = Pacer::new(&plan, &ClientRange::new(50), None);
        let ticks = (1..=50).map(|tick| take_batches(&mut pacer, tick * 4000 - 1).len());
        assert_eq!((ticks.sum::<usize>(), pacer.sent_count), (50 * 10, 40_000));
    }

    #[test]
    fn sends_a_partial_http_batch_only_after_a_tenth_of_the_block_interval() {
        let plan = create_plan(Load::OpenLoop { rate: 10_000 });
        let mut pacer = Pacer::new(&plan, &ClientRange::new(50), Some(300));
        let actual = [19_000, 20_000, 85_000].map(|now_micros| -> Vec<_> {
            take_batches(&mut pacer, now_micros).iter().map(|batch| batch.payment_count).collect()
        });
        assert_eq!(actual, [vec![], vec![201], vec![300, 300]]);
    }

    #[test]
    fn doubles_the_rate_of_bursts_for_a_sixteenth_of_the_time_and_keeps_the_mean() {
        let mut plan = create_plan(Load::OpenLoop { rate: 17_000 });
        (plan.workload.name, plan.duration) = (Workload::Bursts, Duration::from_secs(7));
        let mut pacer = Pacer::new(&plan, &ClientRange::new(1), None);
        for slot in 1..=32 {
            let [batch] = take_batches(&mut pacer, slot * 250_000 - 1)[..] else { panic!() };
            assert_eq!(batch.payment_count, if slot % 16 == 0 { 8000 } else { 4000 });
            let middle_micros = batch.get_send_micros(batch.payment_count as u32 / 2);
            assert!(middle_micros.abs_diff(slot * 250_000 - 125_000) <= 1, "{middle_micros}");
        }
        assert_eq!((pacer.sent_count, pacer.total_count), (8 * 17_000, 8 * 17_000));
    }

    #[test]
    fn bounds_the_backlog_and_counts_the_rest_as_unsent() {
        let mut pacer = Pacer::new(
            &create_plan(Load::OpenLoop { rate: 2_000_000 }),
            &ClientRange::new(1),
            None,
        );
        let batches = take_batches(&mut pacer, 2_000_000);
        assert_eq!(
            batches.iter().map(|batch| batch.payment_count).sum::<u64>(),
            MAX_IN_FLIGHT_COUNT
        );
        assert!(!pacer.is_finished(2_999_999) && pacer.is_finished(3_000_000));
        assert_eq!(pacer.get_unsent_count(), 4_000_000 - MAX_IN_FLIGHT_COUNT);
    }

    #[test]
    fn adapts_the_closed_loop_window_to_the_latency() {
        let mut pacer = Pacer::new(&create_plan(Load::ClosedLoop), &ClientRange::new(1), None);
        let mut run_round = |latency_micros| {
            take_batches(&mut pacer, 0)
                .into_iter()
                .for_each(|batch| pacer.complete_batch(batch, latency_micros));
            pacer.window_count
        };
        assert_eq!([200_000, 700_000, 2_000_000].map(&mut run_round), [32_768, 32_768, 24_576]);
    }
}
