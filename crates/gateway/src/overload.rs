//! Rejects the requests of the busiest tokens while requests queue, before their handlers start.
//!
//! Reads and writes each have a limit on the cost that one token may have pending. There is none
//! until a queue persists, either of the thread's tasks or of the client. The limit then falls until
//! that queue is short, and rises again. It ignores a request's own latency, so neither long blocks nor
//! distant nodes lower it. See `journal/load-shedding.md`.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::http::{StatusCode, Version};
use mergeledger_client::Client;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::problem::Problem;

const PERIOD: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// For the shortest wait of a period's probes. A payment passes the thread's queue about five times.
const MAX_TASK_DELAY: Duration = Duration::from_millis(20);
/// For the wait of the client's oldest unsent item, beyond one block interval.
const MAX_SEND_DELAY: Duration = Duration::from_millis(300);

/// A request costs 1. A token with a lower pending cost than this is never rejected.
const MIN_LIMIT: u64 = 1024;
/// So many bytes of a request take about as long as the request itself, by [`RequestClass`].
const COST_UNIT_BYTES: [u64; 2] = [128, 512];
/// A rejection takes about a third of a unit of cost, and a twelfth for each further unit that it discards.
const REJECTION_COST_DIVISORS: (u64, u64) = (3, 12);

const DECREASE_PERCENT: u64 = 10;
/// The n-th consecutive period without a queue raises the limit by n times this.
const INCREASE_PERCENT: u64 = 5;
/// After so many of them, the limit is removed.
const MAX_INCREASE_COUNT: u64 = 12;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RequestClass {
    Read,
    Write,
}

/// For the requests of one client.
pub(crate) struct LoadShedder {
    client: Client,
    /// Of the client's thread.
    runtime: Handle,
    controller: Mutex<Controller>,
    /// Whether a request of the class has finished in this period.
    progress_flags: [AtomicBool; 2],
}

/// One token's pending cost, by [`RequestClass`].
pub(crate) struct TokenLoad {
    shedder: Arc<LoadShedder>,
    pending_costs: [AtomicU64; 2],
}

/// One request's part of the pending cost, until it is dropped.
pub(crate) struct LoadPermit {
    load: Arc<TokenLoad>,
    class: RequestClass,
    cost: u64,
}

#[derive(Default)]
struct Controller {
    limits: [ClassLimit; 2],
    /// The probes run only while a token may be rejected.
    is_measuring: bool,
}

#[derive(Default)]
struct ClassLimit {
    max_cost: Option<u64>,
    had_queue: bool,
    increase_count: u64,
    /// Of the largest admitted request, less 1% per period. A lower `max_cost` would not restrain that
    /// request's token, but reject the tokens that have less pending.
    max_request_cost: u64,
    period: PeriodCounts,
}

#[derive(Default)]
struct PeriodCounts {
    /// The highest pending cost of a token at the arrival of one of its requests.
    peak_cost: u64,
    admitted_cost: u64,
    rejection_count: u64,
    rejected_cost: u64,
}

/// What one period has shown. The arrays are by [`RequestClass`].
#[derive(Clone, Copy)]
struct Measurement {
    has_task_queue: bool,
    has_send_queue: [bool; 2],
    has_progress: [bool; 2],
}

impl LoadShedder {
    /// Must be called on the thread of `client`.
    pub fn new(client: Client) -> Arc<Self> {
        let (controller, progress_flags) = Default::default();
        Arc::new(Self { client, runtime: Handle::current(), controller, progress_flags })
    }

    pub fn create_token_load(self: &Arc<Self>) -> Arc<TokenLoad> {
        Arc::new(TokenLoad { shedder: Arc::clone(self), pending_costs: Default::default() })
    }

    async fn adjust_limits(self: Arc<Self>) {
        loop {
            let task_delay = measure_min_task_delay().await;
            let max_send_delay = MAX_SEND_DELAY + self.client.get_cached_config().block_interval;
            let delays = self.client.get_send_delays();
            let measurement = Measurement {
                has_task_queue: task_delay > MAX_TASK_DELAY,
                has_send_queue: [delays.reads, delays.operations].map(|it| it > max_send_delay),
                has_progress: self.progress_flags.each_ref().map(|it| it.swap(false, Relaxed)),
            };
            let mut controller = self.lock_controller();
            controller.finish_period(measurement);
            if !controller.is_measuring {
                return;
            }
        }
    }

    fn lock_controller(&self) -> MutexGuard<'_, Controller> {
        self.controller.lock().expect("no holder of the lock panics")
    }
}

/// Takes one [`PERIOD`]. The replies of a block are a burst, so only the shortest wait shows a backlog.
async fn measure_min_task_delay() -> Duration {
    let (start_time, mut min_delay) = (Instant::now(), Duration::MAX);
    while start_time.elapsed() < PERIOD {
        let probe_time = Instant::now();
        sleep(PROBE_INTERVAL).await;
        min_delay = min_delay.min(probe_time.elapsed().saturating_sub(PROBE_INTERVAL));
    }
    min_delay
}

/// A caller that retries on each free connection or stream would fill the thread with rejections, so they
/// wait, as far as memory permits. For a small request over HTTP/2, the wait costs more than it saves.
pub(crate) fn find_rejection_delay(version: Version, byte_count: u64) -> Option<Duration> {
    const REJECTION_DELAY: Duration = Duration::from_millis(600);
    const MAX_SMALL_REQUEST_BYTES: u64 = 1024;
    (version != Version::HTTP_2 || byte_count > MAX_SMALL_REQUEST_BYTES).then_some(REJECTION_DELAY)
}

impl TokenLoad {
    /// `byte_count` is the size of the request's URI and body.
    pub fn admit_request(
        self: &Arc<Self>,
        class: RequestClass,
        byte_count: u64,
    ) -> Result<LoadPermit, Problem> {
        let (shedder, pending_cost) = (&self.shedder, &self.pending_costs[class as usize]);
        let cost = 1 + byte_count / COST_UNIT_BYTES[class as usize];
        let (mut controller, token_cost) = (shedder.lock_controller(), pending_cost.load(Relaxed));
        if token_cost >= MIN_LIMIT && !controller.is_measuring {
            *controller = Controller { is_measuring: true, ..Controller::default() };
            shedder.runtime.spawn(Arc::clone(shedder).adjust_limits());
        }
        if !controller.limits[class as usize].admit_cost(token_cost, cost) {
            let detail = "this gateway is overloaded; nothing was submitted";
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail));
        }
        pending_cost.fetch_add(cost, Relaxed);
        Ok(LoadPermit { load: Arc::clone(self), class, cost })
    }
}

impl Drop for LoadPermit {
    fn drop(&mut self) {
        self.load.pending_costs[self.class as usize].fetch_sub(self.cost, Relaxed);
        self.load.shedder.progress_flags[self.class as usize].store(true, Relaxed);
    }
}

impl Controller {
    fn finish_period(&mut self, measurement: Measurement) {
        let [(reads, read_rejections), (writes, write_rejections)] =
            self.limits.each_ref().map(|it| it.period.estimate_work());
        // Rejections take the thread's time too, so a lower limit must leave half of it to admitted
        // requests. Only reads that compete with writes fall further.
        let uses_thread = [
            writes > 0 || reads >= read_rejections,
            writes >= reads + read_rejections + write_rejections,
        ];
        self.is_measuring = false;
        for (index, limit) in self.limits.iter_mut().enumerate() {
            let has_queue = measurement.has_send_queue[index]
                || measurement.has_task_queue && uses_thread[index];
            self.is_measuring |= has_queue || limit.period.peak_cost >= MIN_LIMIT;
            limit.finish_period(has_queue, measurement.has_progress[index]);
            self.is_measuring |= limit.max_cost.is_some();
        }
    }
}

impl ClassLimit {
    /// A request of any `cost` fits while its token is below the limit.
    fn admit_cost(&mut self, token_cost: u64, cost: u64) -> bool {
        let is_admitted =
            self.max_cost.is_none_or(|max_cost| token_cost < max_cost.max(self.max_request_cost));
        let period = &mut self.period;
        period.peak_cost = period.peak_cost.max(token_cost);
        if is_admitted {
            period.admitted_cost += cost;
            self.max_request_cost = self.max_request_cost.max(cost);
        } else {
            period.rejection_count += 1;
            period.rejected_cost += cost;
        }
        is_admitted
    }

    fn finish_period(&mut self, has_queue: bool, has_progress: bool) {
        let PeriodCounts { peak_cost, .. } = std::mem::take(&mut self.period);
        self.max_request_cost -= self.max_request_cost / 100;
        let had_queue = std::mem::replace(&mut self.had_queue, has_queue);
        self.increase_count = if has_queue { 0 } else { self.increase_count + 1 };
        if !has_queue {
            let max_cost = self.max_cost.filter(|_| self.increase_count <= MAX_INCREASE_COUNT);
            self.max_cost =
                max_cost.map(|cost| cost + cost * self.increase_count * INCREASE_PERCENT / 100);
        } else if peak_cost >= MIN_LIMIT && (had_queue || self.max_cost.is_some()) {
            // One period is a burst or a pause of the process. A halt says nothing about the capacity.
            let cost = self.max_cost.unwrap_or(peak_cost).min(peak_cost);
            let decrease = if has_progress { cost * DECREASE_PERCENT / 100 } else { 0 };
            self.max_cost = Some((cost - decrease).max(MIN_LIMIT));
        }
    }
}

impl PeriodCounts {
    /// Returns the cost of the admitted requests, and that of the rejected ones.
    fn estimate_work(&self) -> (u64, u64) {
        let (request_divisor, body_divisor) = REJECTION_COST_DIVISORS;
        let body_cost = self.rejected_cost - self.rejection_count;
        (self.admitted_cost, self.rejection_count / request_divisor + body_cost / body_divisor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: Measurement =
        Measurement { has_task_queue: false, has_send_queue: [false; 2], has_progress: [true; 2] };
    const BUSY_THREAD: Measurement = Measurement { has_task_queue: true, ..IDLE };
    const SLOW_CLUSTER: Measurement = Measurement { has_send_queue: [false, true], ..IDLE };

    /// In each period, one token offers `costs` of reads and of writes. Returns the limits.
    fn run_periods(
        controller: &mut Controller,
        costs: [u64; 2],
        measurements: &[Measurement],
    ) -> [Option<u64>; 2] {
        for &measurement in measurements {
            for (limit, cost) in controller.limits.iter_mut().zip(costs) {
                (0..cost).fold(0, |pending, _| pending + u64::from(limit.admit_cost(pending, 1)));
            }
            controller.finish_period(measurement);
        }
        controller.limits.each_ref().map(|limit| limit.max_cost)
    }

    #[test]
    fn only_a_lasting_queue_limits_a_busy_token() {
        let halt = Measurement { has_progress: [false; 2], ..SLOW_CLUSTER };
        for (costs, measurements, expected) in [
            ([10_001; 2], &[BUSY_THREAD, IDLE, SLOW_CLUSTER, IDLE][..], [None, None]),
            ([1000; 2], &[BUSY_THREAD; 9], [None, None]),
            ([10_001; 2], &[SLOW_CLUSTER; 3], [None, Some(8100)]),
            ([10_001; 2], &[SLOW_CLUSTER; 99], [None, Some(MIN_LIMIT)]),
            ([10_001; 2], &[halt; 99], [None, Some(10_000)]),
            ([0, 10_001], &[BUSY_THREAD; 2], [None, Some(9000)]),
            ([100_000, 10_000], &[BUSY_THREAD; 99], [Some(MIN_LIMIT), None]),
        ] {
            assert_eq!(run_periods(&mut Controller::default(), costs, measurements), expected);
        }
    }

    #[test]
    fn rejections_do_not_displace_the_admitted_requests() {
        for costs in [[0, 100_000], [100_000, 0]] {
            let limits = run_periods(&mut Controller::default(), costs, &[BUSY_THREAD; 50]);
            let max_cost = limits[0].or(limits[1]).unwrap();
            assert!((20_000..30_000).contains(&max_cost), "{costs:?}: {max_cost}");
        }
    }

    /// parsers-2
    #[test]
    fn large_batches_do_not_limit_a_token_with_less_pending_than_one_of_them() {
        let (mut limit, batch_cost) = (ClassLimit::default(), 15_000);
        for period in 0..200 {
            if period % 20 == 0 {
                assert!(limit.admit_cost(0, batch_cost));
            }
            assert!(limit.admit_cost(3000, 1), "period {period}");
            limit.finish_period(true, true);
        }
        assert!(!limit.admit_cost(batch_cost, batch_cost));
    }

    #[test]
    fn limit_and_measurement_end_after_the_overload() {
        let mut controller = Controller::default();
        run_periods(&mut controller, [0, 10_000], &[SLOW_CLUSTER; 99]);
        let [_, max_cost] = run_periods(&mut controller, [0, 10], &[IDLE; 12]);
        assert!(controller.is_measuring && max_cost > Some(20 * MIN_LIMIT));
        assert_eq!(run_periods(&mut controller, [0, 10], &[IDLE]), [None, None]);
        assert!(!controller.is_measuring);
    }
}
