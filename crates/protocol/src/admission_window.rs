//! A node's window on its *outstanding* cost: admitted, and not yet below the watermark.
//!
//! The admission limit measures only execution. The window also follows the rate at which outstanding
//! cost finishes, which includes replication and the log. It needs no cut and no leader.
//! See `journal/bug-stress-4-disk-overload-raises-admission-limit.md`.

use std::collections::VecDeque;

/// The size of the window. A *share* is the most that one control period may admit.
pub const MAX_OUTSTANDING_SHARE_COUNT: u64 = 5;
/// A period gets this fraction of the free window. Credits take effect a period late, so granting all
/// of it would make large and small blocks alternate.
const FREE_WINDOW_DIVISOR: u64 = 2;
/// The *latency* is the lowest age at which cost has finished in this many periods. It does not depend
/// on the load, like that of a distant row or of slow fsyncs, so it does not count as a queue.
const LATENCY_PERIOD_COUNT: usize = 25;
/// Cost is overdue above this age, in periods.
const MIN_OVERDUE_AGE: usize = 5;
/// It must also exceed the latency by this much, and by half. A full window does.
const MIN_OVERDUE_QUEUE_AGE: usize = 3;
const RETAINED_PERIOD_COUNT: usize = 50;
const RATE_PERIOD_COUNT: usize = 12;
/// The fewest consecutive periods without finished cost that count as a stall.
const MIN_STALL_PERIOD_COUNT: usize = 4;
/// After an overload, the share is this multiple of the finish rate.
const GROWTH_FACTOR: u64 = 2;
/// That rate is measured over this many periods too, so that the share recovers quickly.
const GROWTH_PERIOD_COUNT: usize = 2;
/// An overload is sustained if it still shows this many periods after its start.
const SUSTAINED_PERIOD_COUNT: usize = 8;
/// The share then grows by at most this fraction per period.
const SUSTAINED_GROWTH_DIVISOR: u64 = 8;
/// The bound on the share ends once no retained period has had more shares than this outstanding,
/// or has admitted over two thirds of a share.
const MAX_UNUSED_SHARE_COUNT: u64 = 3;

pub struct AdmissionWindow {
    /// The bound on the share that overdue cost has set.
    max_share: u64,
    /// The floor of `max_share`.
    min_share: u64,
    /// At the start of the current period.
    outstanding_cost: u64,
    /// In the current period.
    admitted_cost: u64,
    /// In periods.
    latency: usize,
    is_overdue: bool,
    /// The periods until `max_share` ends.
    remaining_period_count: usize,
    /// The periods since `max_share` began.
    bounded_period_count: usize,
    /// The periods until the slow growth of a sustained overload ends.
    slow_growth_period_count: usize,
    /// The newest is first.
    periods: VecDeque<Period>,
}

struct Period {
    admitted_cost: u64,
    /// `None` if no cost was outstanding at the period's start.
    finished_cost: Option<u64>,
    /// Of the oldest cost that was outstanding at the period's end.
    age: usize,
}

impl AdmissionWindow {
    pub fn new(min_share: u64) -> Self {
        Self {
            max_share: u64::MAX,
            min_share: min_share.max(1),
            outstanding_cost: 0,
            admitted_cost: 0,
            latency: 0,
            is_overdue: false,
            remaining_period_count: 0,
            bounded_period_count: 0,
            slow_growth_period_count: 0,
            periods: VecDeque::new(),
        }
    }

    pub fn record_admission(&mut self, cost: u64) {
        self.admitted_cost += cost;
    }

    /// Includes what the current period has admitted.
    pub fn get_outstanding_cost(&self) -> u64 {
        self.outstanding_cost + self.admitted_cost
    }

    pub fn has_overdue_cost(&self) -> bool {
        self.is_overdue
    }

    /// `limit_share` is the admission limit per control period.
    pub fn get_share(&self, limit_share: u64) -> u64 {
        limit_share.min(self.max_share)
    }

    /// The window covers the latency at the bounded share. Otherwise the window itself would lower the
    /// finish rate, and with it the share, again and again.
    pub fn get_max_outstanding_cost(&self, limit_share: u64) -> u64 {
        let share_count = MAX_OUTSTANDING_SHARE_COUNT.max(self.latency as u64 + 1);
        (self.max_share.saturating_mul(share_count))
            .min(limit_share.saturating_mul(MAX_OUTSTANDING_SHARE_COUNT))
    }

    /// Returns the cost that the current period may admit.
    pub fn get_available_cost(&self, limit_share: u64) -> u64 {
        let free_cost =
            self.get_max_outstanding_cost(limit_share).saturating_sub(self.outstanding_cost);
        (free_cost / FREE_WINDOW_DIVISOR).min(self.get_share(limit_share))
    }

    /// Call this once per control period.
    pub fn start_period(&mut self, outstanding_cost: u64) {
        self.record_period(outstanding_cost);
        self.latency = self.measure_latency();
        let max_age = self.latency + MIN_OVERDUE_QUEUE_AGE.max(self.latency / 2);
        self.is_overdue = self.periods[0].age > MIN_OVERDUE_AGE.max(max_age);
        let (admission_rate, finish_rate) = self.measure_rates();
        // A stall lowers nothing, and neither does its queue while that shrinks.
        let is_queue_growing =
            self.periods[0].finished_cost > Some(0) && finish_rate < admission_rate / 8 * 7;
        let is_overloaded =
            self.is_overdue && (is_queue_growing || self.remaining_period_count > 0);
        let needs_bound = is_overloaded
            || outstanding_cost / MAX_UNUSED_SHARE_COUNT > self.max_share
            || self.periods[0].admitted_cost > self.max_share / 3 * 2;
        self.remaining_period_count = match needs_bound {
            true => RETAINED_PERIOD_COUNT,
            false => self.remaining_period_count.saturating_sub(1),
        };
        self.slow_growth_period_count = self.slow_growth_period_count.saturating_sub(1);
        if self.remaining_period_count == 0 {
            (self.max_share, self.bounded_period_count) = (u64::MAX, 0);
        } else {
            self.bounded_period_count += 1;
            if is_overloaded && self.bounded_period_count > SUSTAINED_PERIOD_COUNT {
                self.slow_growth_period_count = RETAINED_PERIOD_COUNT;
            }
            self.max_share = self.compute_max_share(is_overloaded, finish_rate).max(self.min_share);
        }
    }

    fn compute_max_share(&self, is_overloaded: bool, finish_rate: u64) -> u64 {
        if is_overloaded {
            return self.max_share.min(finish_rate);
        }
        let share = GROWTH_FACTOR * finish_rate.max(self.measure_recent_finish_rate());
        if self.slow_growth_period_count > 0 {
            let grown_share = self.max_share + self.max_share.div_ceil(SUSTAINED_GROWTH_DIVISOR);
            // A light load must not lower a share that would recover only slowly.
            return grown_share.clamp(finish_rate, share.max(self.max_share));
        }
        share
    }

    fn record_period(&mut self, outstanding_cost: u64) {
        let finished_cost = (self.outstanding_cost > 0)
            .then(|| self.get_outstanding_cost().saturating_sub(outstanding_cost));
        let admitted_cost = self.admitted_cost;
        (self.outstanding_cost, self.admitted_cost) = (outstanding_cost, 0);
        self.periods.truncate(RETAINED_PERIOD_COUNT - 1);
        self.periods.push_front(Period { admitted_cost, finished_cost, age: 0 });
        // Cost finishes in about the order of its admission.
        let mut newer_cost = 0;
        let is_outstanding = |period: &&Period| {
            let is_outstanding = newer_cost < outstanding_cost;
            newer_cost += period.admitted_cost;
            is_outstanding
        };
        self.periods[0].age = self.periods.iter().take_while(is_outstanding).count();
    }

    /// The age after a period would omit the wait of the cost that one log write finishes together.
    fn measure_latency(&self) -> usize {
        let pairs = self.periods.iter().zip(self.periods.iter().skip(1)).take(LATENCY_PERIOD_COUNT);
        let finishing_pairs = pairs.filter(|(period, _)| period.finished_cost > Some(0));
        finishing_pairs.map(|(_, previous)| previous.age).min().unwrap_or(0)
    }

    /// Includes the wait for that cost, because one log write may finish the cost of many periods.
    fn measure_recent_finish_rate(&self) -> u64 {
        let periods = (self.periods.iter().enumerate()).take_while(|(index, period)| {
            *index < GROWTH_PERIOD_COUNT || period.finished_cost == Some(0)
        });
        let cost: u64 = periods.clone().filter_map(|(_, period)| period.finished_cost).sum();
        cost / periods.count() as u64
    }

    /// Returns the admitted and the finished cost per period. The latter omits a single stall,
    /// unless a recent overload may have caused that.
    fn measure_rates(&self) -> (u64, u64) {
        let periods = self.periods.iter().filter(|period| period.finished_cost.is_some());
        let periods = periods.take(RATE_PERIOD_COUNT);
        let admitted_cost: u64 = periods.clone().map(|period| period.admitted_cost).sum();
        let costs = Vec::from_iter(periods.filter_map(|period| period.finished_cost));
        let mut gap_lengths = Vec::from_iter(costs.split(|&cost| cost > 0).map(<[u64]>::len));
        gap_lengths.retain(|&length| length > 1);
        let stall_length = gap_lengths.pop().filter(|&length| {
            length >= MIN_STALL_PERIOD_COUNT
                && gap_lengths.is_empty()
                && self.remaining_period_count == 0
        });
        let finishing_count = costs.len() - stall_length.unwrap_or(0);
        (
            admitted_cost / costs.len().max(1) as u64,
            costs.iter().sum::<u64>() / finishing_count.max(1) as u64,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 10_000;
    const LIMIT_SHARE: u64 = 50 * CAPACITY;

    /// Offers twice `CAPACITY` to a queue whose results arrive `latency` periods late. Returns each
    /// period's admitted and outstanding cost.
    fn run_overload(latency: usize, get_capacity: fn(usize) -> u64) -> Vec<(u64, u64)> {
        let mut window = AdmissionWindow::new(CAPACITY / 100);
        let (mut backlog_cost, mut queued_cost) = (0, 0);
        let mut served_costs = VecDeque::from(vec![0; latency]);
        let run_period = |period| {
            let outstanding_cost = queued_cost + served_costs.iter().sum::<u64>();
            window.start_period(outstanding_cost);
            backlog_cost += 2 * CAPACITY;
            let admitted_cost = window.get_available_cost(LIMIT_SHARE).min(backlog_cost);
            window.record_admission(admitted_cost);
            let served_cost = (queued_cost + admitted_cost).min(get_capacity(period));
            backlog_cost -= admitted_cost;
            queued_cost = queued_cost + admitted_cost - served_cost;
            served_costs.push_front(served_cost);
            served_costs.pop_back();
            (admitted_cost, outstanding_cost)
        };
        (0..500).map(run_period).collect()
    }

    #[test]
    fn queue_stays_short_and_busy_under_a_limit_of_many_times_the_capacity() {
        for latency in 1..=6 {
            let periods = run_overload(latency, |_| CAPACITY);
            let is_short = |&(_, outstanding_cost): &_| {
                outstanding_cost <= 2 * (6 + 2 * latency as u64) * CAPACITY
            };
            assert!(periods.iter().all(is_short), "latency {latency}: {periods:?}");
            let rate = periods.iter().map(|period| period.0).sum::<u64>() / periods.len() as u64;
            assert!(rate >= CAPACITY * 9 / 10, "latency {latency}: rate {rate}");
        }
    }

    /// From period 50 on, each step of a pipeline takes what has arrived, and `write_period_count` periods.
    #[test]
    fn long_latency_does_not_limit_a_light_load() {
        for (step_count, write_period_count) in [(7, 1), (12, 1), (4, 2), (4, 3), (3, 5)] {
            let mut window = AdmissionWindow::new(CAPACITY / 100);
            let (mut backlog_cost, mut step_costs) = (0, VecDeque::from(vec![0; step_count]));
            for period in 0..250 {
                window.start_period(step_costs.iter().sum());
                backlog_cost += CAPACITY;
                let admitted_cost = window.get_available_cost(LIMIT_SHARE).min(backlog_cost);
                window.record_admission(admitted_cost);
                backlog_cost -= admitted_cost;
                if period < 50 {
                    step_costs[0] = 0;
                } else if period % write_period_count == 0 {
                    step_costs.pop_back();
                    step_costs.push_front(0);
                }
                step_costs[0] += admitted_cost;
            }
            assert_eq!(backlog_cost, 0, "{step_count} steps of {write_period_count} periods");
        }
    }

    /// Each write takes the whole queue, and finishes it at once.
    #[test]
    fn group_commits_do_not_cause_bursts() {
        let mut window = AdmissionWindow::new(CAPACITY / 100);
        let (mut backlog_cost, mut queued_cost, mut write_cost, mut write_end) = (0, 0, 0, 0);
        for period in 0..500 {
            if period >= write_end {
                write_cost = std::mem::take(&mut queued_cost);
                write_end = period + u64::div_ceil(write_cost, CAPACITY);
            }
            assert!(period < 50 || write_cost <= 10 * CAPACITY, "{write_cost} in period {period}");
            window.start_period(queued_cost + write_cost);
            backlog_cost += 2 * CAPACITY;
            let admitted_cost = window.get_available_cost(LIMIT_SHARE).min(backlog_cost);
            window.record_admission(admitted_cost);
            backlog_cost -= admitted_cost;
            queued_cost += admitted_cost;
        }
    }

    #[test]
    fn backlog_drains_soon_after_the_capacity_returns() {
        let periods = run_overload(2, |period| if period < 200 { CAPACITY } else { LIMIT_SHARE });
        assert!(periods[230..].iter().all(|period| period.0 == 2 * CAPACITY), "{periods:?}");
    }
}
