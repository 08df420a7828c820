//! The leader's controller of the admission limit: the cost per second that a node may accept.
//!
//! A block's cost over its service time, at the median node, measures the cluster's *capacity*. The
//! *budget* is somewhat more, so it does not regulate an overload: each node's window on the cost
//! above the watermark does. Each block, the budget is divided by the nodes' demands, which a
//! failover shifts at once. See `journal/admission-window.md`.

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_protocol::flow::{
    BlockLoad, CredentialFilter, LagState, LoadReport, compute_fair_share,
};
use mergeledger_protocol::timing::Timing;
use mergeledger_types::BlockNumber;

/// The capacity is measured over the newest blocks whose service takes this many control periods.
/// Counting blocks instead would let the small ones after a backlog hide the large ones.
const MEASURED_PERIOD_COUNT: u32 = 10;
const MAX_SAMPLE_COUNT: usize = 64;
const MIN_SAMPLE_COUNT: usize = 3;
/// If even empty blocks miss the target latency, no limit would reach it.
const MIN_LIMIT_DIVISOR: u64 = 8;
/// The budget's multiple of the capacity. Once blocks overlap, the measured capacity is only the
/// admitted rate, so this margin is what fills the pipeline.
const BUDGET_RATIO: f64 = 1.3;
/// The capacity rises to at most this multiple of the load. Accepting operations competes with
/// executing them, so a light load overstates the capacity.
const MAX_LOAD_RATIO: f64 = 2.0;
/// The capacity rises at once to this fraction of the newest block's rate, so that large machines and
/// long blocks do not wait for the slow adjustment.
const SAFE_UTILIZATION: f64 = 1.0 / 3.0;
/// A block that ends within this fraction of the interval is too short to extrapolate from.
const MIN_LATENCY_DIVISOR: u32 = 32;
/// A node may take this many even shares of the budget. That covers half the callers of a failed
/// sibling; accepting more would slow the node's whole row.
const MAX_NODE_SHARE_COUNT: f64 = 1.6;

pub(crate) struct AdmissionController {
    limit: u64,
    min_limit: u64,
    /// Cost per second, once there is a sample.
    capacity: Option<f64>,
    /// The newest is first.
    samples: VecDeque<BlockLoad>,
}

impl AdmissionController {
    pub fn new(limit: u64, initial_limit: u64) -> Self {
        let min_limit = initial_limit.div_ceil(MIN_LIMIT_DIVISOR);
        Self { limit, min_limit, capacity: None, samples: VecDeque::new() }
    }

    pub fn get_limit(&self) -> u64 {
        self.limit
    }

    pub fn update_limit(&mut self, mut reports: Vec<LoadReport>, timing: &Timing) {
        let budget_ratio = select_budget_ratio(&reports, timing);
        let node_count = reports.len() as f64;
        reports.retain(|report| report.lag != LagState::Lagging && report.last_block.block.0 > 0);
        let last_block = self.samples.front().map_or(BlockNumber(0), |sample| sample.block);
        let Some(load) = merge_loads(&reports).filter(|load| load.block > last_block) else {
            return;
        };
        let mut service_time = Duration::ZERO;
        self.samples.retain(|sample| {
            service_time += sample.service_time.min(timing.control_period);
            service_time <= timing.control_period * MEASURED_PERIOD_COUNT
        });
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(load);
        if self.samples.len() < MIN_SAMPLE_COUNT {
            return;
        }
        let latency = load.latency.max(timing.block_interval / MIN_LATENCY_DIVISOR);
        let capacity = self.capacity.unwrap_or(self.limit as f64 * node_count / budget_ratio);
        let capacity = self
            .measure_capacity(
                capacity,
                timing.control_period.mul_f64(budget_ratio.min(1.0)),
                timing,
            )
            .max(load.admitted_cost as f64 / latency.as_secs_f64() * SAFE_UTILIZATION)
            .max(self.min_limit as f64 * node_count);
        self.capacity = Some(capacity);
        let budget = capacity * budget_ratio;
        // Callers may all use a few nodes. Those can take more for as long as blocks stay short.
        let highest_cost = reports.iter().map(|report| report.last_block.admitted_cost).max();
        let safe_limit =
            highest_cost.unwrap_or(0) as f64 / latency.as_secs_f64() * 2.0 * SAFE_UTILIZATION;
        let max_limit = safe_limit.max(budget / reports.len() as f64 * MAX_NODE_SHARE_COUNT);
        self.limit =
            divide_budget(budget, &reports, timing.control_period).min(max_limit.ceil() as u64);
        tracing::trace!(self.limit, budget, ?load, "updated the admission limit");
    }

    fn measure_capacity(&self, capacity: f64, target_latency: Duration, timing: &Timing) -> f64 {
        let mut samples = Vec::from_iter(&self.samples);
        samples.sort_by_key(|sample| sample.service_time);
        // A stall or an election lengthens one block, which must lower nothing.
        samples.pop();
        // Weighting by cost keeps the fixed time of nearly empty blocks from delaying a ramp.
        let sum_weighted = |get_value: fn(&BlockLoad) -> f64| -> f64 {
            samples.iter().map(|sample| sample.admitted_cost as f64 * get_value(sample)).sum()
        };
        let rate = sum_weighted(|sample| sample.admitted_cost as f64)
            / sum_weighted(|sample| sample.service_time.as_secs_f64()).max(f64::EPSILON);
        // A short block is mostly fixed cost, so its rate is only a lower bound.
        if samples.last().is_some_and(|sample| sample.service_time > target_latency) {
            return rate;
        }
        let max_cost = samples.iter().map(|sample| sample.admitted_cost).max().unwrap_or(0);
        let load = max_cost as f64 / timing.block_interval.as_secs_f64();
        capacity.max(rate.min(load * MAX_LOAD_RATIO))
    }
}

/// Returns the limit under which the nodes together accept `budget`.
fn divide_budget(budget: f64, reports: &[LoadReport], control_period: Duration) -> u64 {
    let convert_to_rate = |cost| (cost as f64 / control_period.as_secs_f64()).min(budget) as u64;
    let demands: Vec<_> = reports.iter().map(|report| convert_to_rate(report.demand)).collect();
    let (total, highest) =
        (demands.iter().sum::<u64>(), demands.iter().copied().max().unwrap_or(0));
    let limit = if total as f64 > budget {
        compute_fair_share(budget as u64, demands) as f64
    } else {
        highest as f64 + (budget - total as f64) / reports.len() as f64
    };
    limit.max(1.0).ceil() as u64
}

fn select_budget_ratio(reports: &[LoadReport], timing: &Timing) -> f64 {
    let [mut active, mut limited] = [CredentialFilter::default(); 2];
    for report in reports {
        active.insert_all(report.active_credentials);
        limited.insert_all(report.limited_credentials);
    }
    let is_shared = limited != CredentialFilter::default() && limited != active;
    if is_shared {
        timing.shared_block_latency.div_duration_f64(timing.control_period)
    } else {
        BUDGET_RATIO
    }
}

fn merge_loads(reports: &[LoadReport]) -> Option<BlockLoad> {
    let loads = reports.iter().map(|report| report.last_block);
    Some(BlockLoad {
        block: find_median(loads.clone().map(|load| load.block))?,
        admitted_cost: loads.clone().map(|load| load.admitted_cost).sum(),
        latency: find_median(loads.clone().map(|load| load.latency))?,
        service_time: find_median(loads.map(|load| load.service_time))?,
    })
}

fn find_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(200);
    const FIXED_TIME: Duration = Duration::from_millis(40);
    /// One unit of cost takes a microsecond, so blocks of this rate take exactly `INTERVAL`.
    const CAPACITY: u64 = 800_000;

    /// A queue of blocks whose limit and reports are each one block late. Returns each block's load.
    fn run_blocks(
        controller: &mut AdmissionController,
        template: LoadReport,
        offered_rate: u64,
        get_stall: impl Fn(u32) -> Duration,
    ) -> Vec<BlockLoad> {
        let (mut loads, mut end_times) = (Vec::<BlockLoad>::new(), vec![Duration::ZERO]);
        let mut limit = controller.get_limit();
        for block in 1..=100 {
            let cut_time = INTERVAL * block;
            let finished_count = end_times.partition_point(|&time| time < cut_time) - 1;
            // A node's window is computed before the previous cut, with the watermark of the one before.
            let watermark =
                end_times.partition_point(|&time| time + INTERVAL * 2 <= cut_time).max(1) - 1;
            let backlog: u64 = loads[watermark..].iter().map(|load| load.admitted_cost).sum();
            let admitted_cost =
                (limit.min(offered_rate) / 5).min((limit * 7 / 5).saturating_sub(backlog) / 4);
            limit = controller.get_limit();
            let last_block = loads[..finished_count].last().copied().unwrap_or_default();
            let reports = vec![LoadReport { last_block, ..template }];
            controller.update_limit(reports, &Timing::new(INTERVAL));
            let service_time = FIXED_TIME + Duration::from_micros(admitted_cost) + get_stall(block);
            let end_time = cut_time.max(end_times[end_times.len() - 1]) + service_time;
            end_times.push(end_time);
            let (block, latency) = (BlockNumber(block.into()), end_time - cut_time);
            loads.push(BlockLoad { block, admitted_cost, latency, service_time });
        }
        loads
    }

    #[test]
    fn overload_settles_at_capacity_from_any_limit() {
        for initial_limit in [CAPACITY / 20, CAPACITY, CAPACITY * 3] {
            let mut controller = AdmissionController::new(initial_limit, CAPACITY);
            let loads =
                run_blocks(&mut controller, LoadReport::default(), u64::MAX, |_| Duration::ZERO);
            let rate = loads[50..].iter().map(|load| load.admitted_cost).sum::<u64>() / 10;
            assert!(rate >= CAPACITY * 98 / 100, "rate {rate} from {initial_limit}");
            assert!(loads[50..].iter().all(|load| load.latency < INTERVAL * 9 / 2), "{loads:?}");
        }
    }

    /// known-14
    #[test]
    #[should_panic(expected = "overloaded blocks take")]
    fn known_bug_overloaded_blocks_take_under_three_intervals() {
        let mut controller = AdmissionController::new(CAPACITY, CAPACITY);
        let loads =
            run_blocks(&mut controller, LoadReport::default(), u64::MAX, |_| Duration::ZERO);
        let latency = loads[50..].iter().map(|load| load.latency).max().unwrap();
        assert!(latency < INTERVAL * 3, "overloaded blocks take {latency:?}");
    }

    #[test]
    fn node_with_a_backlog_gets_what_the_others_leave() {
        let divide = |demands: [u64; 4]| {
            let reports = demands.map(|demand| LoadReport { demand, ..LoadReport::default() });
            divide_budget(1000.0, &reports, Duration::from_secs(1))
        };
        assert_eq!(divide([210, 210, 210, u64::MAX]), 370);
        assert_eq!(divide([100; 4]), 250);
        assert_eq!(divide([900; 4]), 250);
    }

    #[test]
    fn stall_does_not_lower_the_limit() {
        let mut controller = AdmissionController::new(CAPACITY, CAPACITY);
        let get_stall = |block| Duration::from_secs(if block == 10 { 2 } else { 0 });
        let loads = run_blocks(&mut controller, LoadReport::default(), CAPACITY / 4, get_stall);
        assert!(loads.iter().all(|load| load.admitted_cost == CAPACITY / 20));
        assert_eq!(controller.get_limit(), CAPACITY);
    }

    #[test]
    fn blocks_stay_short_while_only_one_of_two_credentials_is_limited() {
        let template = LoadReport {
            active_credentials: CredentialFilter(0b11),
            limited_credentials: CredentialFilter(0b01),
            ..LoadReport::default()
        };
        let mut controller = AdmissionController::new(CAPACITY * 2, CAPACITY);
        let loads = run_blocks(&mut controller, template, u64::MAX, |_| Duration::ZERO);
        let expected = Timing::new(INTERVAL).shared_block_latency;
        assert!(loads[50..].iter().all(|load| load.latency.abs_diff(expected) < INTERVAL / 20));
    }
}
