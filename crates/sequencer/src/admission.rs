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
use mergeledger_types::{BlockNumber, MonotonicTime};

/// The capacity is measured over the newest blocks whose service takes this many control periods.
/// Counting blocks instead would let the small ones after a backlog hide the large ones.
const MEASURED_PERIOD_COUNT: u32 = 10;
const MAX_SAMPLE_COUNT: usize = 64;
const MIN_SAMPLE_COUNT: usize = 3;
/// If even empty blocks miss the target latency, no limit would reach it.
const MIN_LIMIT_DIVISOR: u64 = 8;
/// The budget's multiple of the capacity, so that executors have a next block when they finish one.
const BUDGET_RATIO: f64 = 1.1;
/// The capacity rises to at most this multiple of the load. Accepting operations competes with
/// executing them, so a light load overstates the capacity.
const MAX_LOAD_RATIO: f64 = 2.0;
/// The capacity rises at once to this fraction of the rate of the newest blocks, so that large machines
/// and long blocks do not wait for the slow adjustment.
const SAFE_UTILIZATION: f64 = 1.0 / 3.0;
/// A block that ends within this fraction of the control period is too short to extrapolate from.
const MIN_LATENCY_DIVISOR: u32 = 32;
/// A node may take this many even shares of the budget. That covers half the callers of a failed
/// sibling; accepting more would slow the node's whole row.
const MAX_NODE_SHARE_COUNT: f64 = 1.6;
/// A recovery that takes longer than this gets a part of the capacity. A restart alone takes less.
const MAX_UNASSISTED_RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// Replaces `BUDGET_RATIO` then. The rest is for the sources' transfers and the node's catch-up.
const RECOVERY_BUDGET_RATIO: f64 = 0.5;
/// Neither a recovery nor a second credential limits a load whose processing takes less than this
/// fraction of the time.
const LIGHT_UTILIZATION: f64 = 0.25;

pub(crate) struct AdmissionController {
    limit: u64,
    min_limit: u64,
    /// Cost per second, once there is a sample.
    capacity: Option<f64>,
    /// Bounds the limit while `capacity` is only inferred from the previous leader's limit.
    max_inferred_limit: u64,
    /// The newest is first.
    samples: VecDeque<Sample>,
    /// The lowest latency of a block with operations, when the load was last below `min_limit`.
    fixed_latency: Duration,
    /// Since then, some node has had a replica that does not vote yet.
    recovery_start_time: Option<MonotonicTime>,
    is_recovery_slow: bool,
}

/// One block of the whole cluster.
#[derive(Clone, Copy, Debug)]
struct Sample {
    load: BlockLoad,
    /// The largest part of `load.admitted_cost` that one node accepted.
    max_node_cost: u64,
}

impl AdmissionController {
    pub fn new(limit: u64, initial_limit: u64) -> Self {
        let min_limit = initial_limit.div_ceil(MIN_LIMIT_DIVISOR);
        Self {
            limit,
            min_limit,
            capacity: None,
            max_inferred_limit: limit.max((initial_limit as f64 * MAX_NODE_SHARE_COUNT) as u64),
            samples: VecDeque::new(),
            fixed_latency: Duration::ZERO,
            recovery_start_time: None,
            is_recovery_slow: false,
        }
    }

    pub fn get_limit(&self) -> u64 {
        self.limit
    }

    pub fn record_recovery_state(&mut self, now: MonotonicTime, has_recovering_node: bool) {
        self.recovery_start_time =
            has_recovering_node.then(|| self.recovery_start_time.unwrap_or(now));
        self.is_recovery_slow = (self.recovery_start_time)
            .is_some_and(|time| now - time > MAX_UNASSISTED_RECOVERY_DURATION);
    }

    pub fn update_limit(
        &mut self,
        mut executor_reports: Vec<LoadReport>,
        follower_reports: Vec<LoadReport>,
        timing: &Timing,
    ) {
        let mut reports = follower_reports;
        reports.extend(&executor_reports);
        let budget_ratio = select_budget_ratio(&reports, timing);
        let node_count = reports.len() as f64;
        let is_usable =
            |report: &LoadReport| report.lag != LagState::Lagging && report.last_block.block.0 > 0;
        reports.retain(is_usable);
        executor_reports.retain(is_usable);
        let last_block = self.samples.front().map_or(BlockNumber(0), |sample| sample.load.block);
        let sample = merge_loads(&reports, &executor_reports);
        let Some(sample) = sample.filter(|sample| sample.load.block > last_block) else { return };
        let mut service_time = Duration::ZERO;
        self.samples.retain(|sample| {
            service_time += sample.load.service_time.min(timing.control_period);
            service_time <= timing.control_period * MEASURED_PERIOD_COUNT
        });
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        if self.samples.len() < MIN_SAMPLE_COUNT {
            return;
        }
        self.update_fixed_latency(self.min_limit as f64 * node_count, timing);
        let previous = self.capacity.unwrap_or_else(|| {
            infer_budget(self.limit, &reports, timing.control_period) / budget_ratio
        });
        let budget_ratio = if self.is_recovery_slow { RECOVERY_BUDGET_RATIO } else { budget_ratio };
        let target_latency = timing.control_period.mul_f64(budget_ratio.min(1.0));
        // The nodes that remain say nothing about the pace of a majority.
        let has_lagging_majority = reports.len() as f64 <= node_count / 2.0;
        let light_rate = self.compute_light_rate(&reports);
        let has_long_round_trips = self.fixed_latency > timing.control_period / 2;
        let min_rate = if has_long_round_trips { light_rate } else { 0.0 };
        let capacity = (self.measure_capacity(previous, min_rate, target_latency, timing))
            .max(self.find_safe_rate(|sample| sample.load.admitted_cost, timing))
            .min(if has_lagging_majority { previous } else { f64::INFINITY })
            .max(self.min_limit as f64 * node_count);
        self.capacity = Some(capacity);
        if capacity != previous {
            self.max_inferred_limit = u64::MAX;
        }
        let mut budget = capacity * budget_ratio;
        if has_long_round_trips || self.is_recovery_slow {
            budget = budget.max(light_rate.min(capacity * BUDGET_RATIO));
        }
        // Callers may all use a few nodes. Those can take more for as long as blocks stay short.
        let safe_limit = 2.0 * self.find_safe_rate(|sample| sample.max_node_cost, timing);
        let max_share = budget / reports.len() as f64 * MAX_NODE_SHARE_COUNT;
        let max_limit = safe_limit.max(max_share.min(self.max_inferred_limit as f64));
        self.limit = divide_budget(budget, &reports, timing.control_period)
            .min(max_limit.ceil() as u64)
            .min(if has_lagging_majority { self.limit } else { u64::MAX });
        tracing::trace!(self.limit, budget, capacity, load = ?sample.load, "updated the admission limit");
    }

    /// Above `min_capacity`, saturated links could cause the same latency as round trips.
    fn update_fixed_latency(&mut self, min_capacity: f64, timing: &Timing) {
        let loads = self.samples.iter().map(|it| it.load).filter(|load| load.admitted_cost > 0);
        let max_cost = min_capacity * timing.block_interval.as_secs_f64();
        let median_cost = find_median(loads.clone().map(|load| load.admitted_cost));
        if median_cost.is_some_and(|cost| cost as f64 <= max_cost) {
            self.fixed_latency = loads.map(|load| load.latency).min().unwrap_or_default();
        }
    }

    /// Returns the rate at `LIGHT_UTILIZATION`. Where round trips take most of a block's service time,
    /// each budget below the capacity would lower the next measurement, without shortening a block.
    fn compute_light_rate(&self, reports: &[LoadReport]) -> f64 {
        let costs = self.samples.iter().take(MIN_SAMPLE_COUNT).map(|it| it.load.admitted_cost);
        let times = reports.iter().filter_map(|report| report.processing_time);
        find_median(costs).zip(find_median(times)).map_or(0.0, |(cost, time)| {
            LIGHT_UTILIZATION * cost as f64 / time.as_secs_f64().max(f64::EPSILON)
        })
    }

    /// Returns the median over the newest samples, so that one wrong sample raises nothing.
    fn find_safe_rate(&self, get_cost: fn(&Sample) -> u64, timing: &Timing) -> f64 {
        let rates = self.samples.iter().take(MIN_SAMPLE_COUNT).map(|sample| {
            let latency = sample.load.latency.max(timing.control_period / MIN_LATENCY_DIVISOR);
            (get_cost(sample) as f64 / latency.as_secs_f64()) as u64
        });
        find_median(rates).unwrap_or(0) as f64 * SAFE_UTILIZATION
    }

    fn measure_capacity(
        &self,
        capacity: f64,
        min_rate: f64,
        target_latency: Duration,
        timing: &Timing,
    ) -> f64 {
        let mut samples = Vec::from_iter(self.samples.iter().map(|sample| &sample.load));
        samples.sort_by_key(|sample| sample.service_time);
        // A stall or an election lengthens one block, which must lower nothing.
        samples.pop();
        let max_service_time = samples.last().map_or(Duration::ZERO, |sample| sample.service_time);
        // A short block is mostly fixed cost, so its rate is only a lower bound.
        let is_saturated = max_service_time > target_latency;
        // A block that overlapped its predecessor seems short, which must raise nothing.
        let compute_rate = |sample: &BlockLoad| {
            sample.admitted_cost as f64 / sample.service_time.as_secs_f64().max(f64::EPSILON)
        };
        samples.sort_by(|first, second| compute_rate(first).total_cmp(&compute_rate(second)));
        samples.pop();
        // Weighting by cost keeps the fixed time of nearly empty blocks from delaying a ramp.
        let sum_weighted = |get_value: fn(&BlockLoad) -> f64| -> f64 {
            samples.iter().map(|sample| sample.admitted_cost as f64 * get_value(sample)).sum()
        };
        let rate = sum_weighted(|sample| sample.admitted_cost as f64)
            / sum_weighted(|sample| sample.service_time.as_secs_f64()).max(f64::EPSILON);
        if max_service_time > timing.control_period {
            return rate;
        }
        let max_cost = samples.iter().map(|sample| sample.admitted_cost).max().unwrap_or(0);
        let load = max_cost as f64 / timing.block_interval.as_secs_f64();
        // Where round trips take most of the service time, `rate` only follows the load, and the nodes'
        // windows keep that below the budget. `min_rate` is a lower bound that depends on neither.
        let rate = rate.max(min_rate.min(load * MAX_LOAD_RATIO));
        if is_saturated { rate } else { capacity.max(rate.min(load * MAX_LOAD_RATIO)) }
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

/// Returns a new leader's first budget. A `limit` that binds may be the largest share of the previous
/// one, and counting it for every node would raise the budget with each election.
fn infer_budget(limit: u64, reports: &[LoadReport], control_period: Duration) -> f64 {
    let (limit, node_count) = (limit as f64, reports.len() as f64);
    let is_binding =
        reports.iter().any(|report| report.demand as f64 > limit * control_period.as_secs_f64());
    limit * if is_binding { (node_count / MAX_NODE_SHARE_COUNT).max(1.0) } else { node_count }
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

/// Nodes may report different blocks. The cost of another block than the median node's counts at its
/// own node's rate, so that a large block's cost does not meet an empty block's time.
///
/// The time is at most the longest in `executor_reports`. A follower waits for the watermark, so its
/// service time is one block interval at any load.
fn merge_loads(reports: &[LoadReport], executor_reports: &[LoadReport]) -> Option<Sample> {
    let loads = reports.iter().map(|report| report.last_block);
    let get_times = |load: BlockLoad| (load.service_time, load.latency, load.block);
    let max_times = executor_reports.iter().map(|report| get_times(report.last_block)).max()?;
    let (service_time, latency, timed_block) =
        find_median(loads.clone().map(get_times))?.min(max_times);
    let costs = loads.clone().map(|load| {
        if load.block == timed_block || load.service_time <= service_time {
            return load.admitted_cost;
        }
        (load.admitted_cost as f64 * service_time.div_duration_f64(load.service_time)) as u64
    });
    let block = find_median(loads.map(|load| load.block))?;
    let load = BlockLoad { block, admitted_cost: costs.clone().sum(), latency, service_time };
    Some(Sample { load, max_node_cost: costs.max()? })
}

fn find_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::admission_window::AdmissionWindow;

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
        let (mut limit, mut window) =
            (controller.get_limit(), AdmissionWindow::new(CAPACITY / 5 / 64));
        for block in 1..=100 {
            let cut_time = INTERVAL * block;
            let finished_count = end_times.partition_point(|&time| time < cut_time) - 1;
            // A node's window is computed before the previous cut, with the watermark of the one before.
            let watermark =
                end_times.partition_point(|&time| time + INTERVAL * 2 <= cut_time).max(1) - 1;
            let backlog: u64 = loads[watermark..].iter().map(|load| load.admitted_cost).sum();
            window.start_period(backlog);
            let admitted_cost = window.get_available_cost(limit / 5).min(offered_rate / 5);
            window.record_admission(admitted_cost);
            limit = controller.get_limit();
            let last_block = loads[..finished_count].last().copied().unwrap_or_default();
            let reports = vec![LoadReport { last_block, ..template }];
            controller.update_limit(reports, Vec::new(), &Timing::new(INTERVAL));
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
            assert!(loads[50..].iter().all(|load| load.latency < INTERVAL * 3), "{loads:?}");
        }
    }

    /// Returns the highest limit of a saturated cluster with stretched blocks, in which the nodes
    /// report `outliers` once.
    fn find_max_limit(outliers: [BlockLoad; 3]) -> u64 {
        let mut controller = AdmissionController::new(CAPACITY / 3, CAPACITY / 3);
        let update_limit = |block| {
            let load = create_load(block, CAPACITY / 15, INTERVAL);
            let loads = if block == 20 { outliers } else { [load; 3] };
            let template = LoadReport { demand: u64::MAX, ..LoadReport::default() };
            let reports = loads.map(|last_block| LoadReport { last_block, ..template });
            controller.update_limit(
                reports.into(),
                Vec::new(),
                &Timing::new(Duration::from_millis(10)),
            );
            controller.get_limit()
        };
        (1..40).map(update_limit).max().unwrap()
    }

    fn create_load(block: u64, admitted_cost: u64, latency: Duration) -> BlockLoad {
        BlockLoad { block: BlockNumber(block), admitted_cost, latency, service_time: latency }
    }

    #[test]
    fn one_sample_does_not_raise_the_limit() {
        let limit = find_max_limit([create_load(20, CAPACITY / 3, Duration::ZERO); 3]);
        assert!(limit <= CAPACITY / 2, "limit {limit}");
    }

    #[test]
    fn cost_of_a_large_block_does_not_meet_the_time_of_an_empty_one() {
        let empty_load = create_load(21, 0, INTERVAL / 100);
        let reports = [create_load(20, 50_000, INTERVAL), empty_load, empty_load]
            .map(|last_block| LoadReport { last_block, ..LoadReport::default() });
        let load = merge_loads(&reports, &reports).unwrap().load;
        assert_eq!((load.admitted_cost, load.latency), (500, INTERVAL / 100));
    }

    #[test]
    fn capacity_does_not_rise_while_a_majority_lags() {
        let mut controller = AdmissionController::new(CAPACITY, CAPACITY);
        for block in 1..20 {
            let last_block = create_load(block, CAPACITY, INTERVAL / 10);
            let reports = [LagState::Current, LagState::Lagging, LagState::Lagging]
                .map(|lag| LoadReport { lag, last_block, ..LoadReport::default() });
            controller.update_limit(reports.into(), Vec::new(), &Timing::new(INTERVAL));
            assert!(controller.get_limit() <= CAPACITY, "limit {}", controller.get_limit());
        }
    }

    #[test]
    fn service_time_of_a_follower_does_not_lower_the_limit() {
        let mut controller = AdmissionController::new(CAPACITY, CAPACITY);
        for block in 3..200 {
            let cost = controller.get_limit().min(CAPACITY / 2) / 5;
            let last_block = create_load(block, cost, FIXED_TIME + Duration::from_micros(cost));
            let executor =
                LoadReport { last_block, demand: CAPACITY / 10, ..LoadReport::default() };
            let last_block = create_load(block - 2, 0, INTERVAL + Duration::from_millis(1));
            let follower = LoadReport { last_block, ..LoadReport::default() };
            controller.update_limit(vec![executor], vec![follower], &Timing::new(INTERVAL));
        }
        assert!(controller.get_limit() >= CAPACITY / 2, "limit {}", controller.get_limit());
    }

    #[test]
    fn elections_do_not_raise_the_limit_while_a_node_lags_and_demands_differ() {
        let mut limit = CAPACITY;
        for _ in 0..5 {
            let mut controller = AdmissionController::new(limit, CAPACITY);
            for block in 1..5 {
                let last_block = create_load(block, CAPACITY / 100, INTERVAL / 2);
                let states =
                    [(LagState::Current, u64::MAX), (LagState::Current, 0), (LagState::Lagging, 0)];
                let reports = states.map(|(lag, demand)| LoadReport {
                    lag,
                    demand,
                    last_block,
                    ..LoadReport::default()
                });
                controller.update_limit(reports.into(), Vec::new(), &Timing::new(INTERVAL));
            }
            limit = controller.get_limit();
        }
        assert!(limit.abs_diff(CAPACITY) <= 5, "limit {limit}");
    }

    #[test]
    fn elections_do_not_raise_the_limit_if_a_backlog_follows_each() {
        let mut limit = 2 * CAPACITY;
        for _ in 0..5 {
            let mut controller = AdmissionController::new(limit, CAPACITY);
            for block in 1..8 {
                let last_block = create_load(block, CAPACITY / 100, INTERVAL / 2);
                let demands = [if block > 4 { u64::MAX } else { 0 }, 0, 0];
                let reports = demands.map(|demand| LoadReport {
                    demand,
                    last_block,
                    ..LoadReport::default()
                });
                controller.update_limit(reports.into(), Vec::new(), &Timing::new(INTERVAL));
            }
            limit = controller.get_limit();
        }
        assert_eq!(limit, 2 * CAPACITY);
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
    fn slow_recovery_gets_a_part_of_the_capacity_until_it_ends() {
        let mut controller = AdmissionController::new(CAPACITY, CAPACITY);
        let update_limit = |block| {
            let now = MonotonicTime(INTERVAL * block);
            controller.record_recovery_state(now, (20..80).contains(&block));
            let last_block = create_load(block.into(), CAPACITY / 5, INTERVAL);
            let report = LoadReport { last_block, demand: u64::MAX, ..LoadReport::default() };
            controller.update_limit(vec![report], Vec::new(), &Timing::new(INTERVAL));
            (controller.get_limit() as f64 / CAPACITY as f64 * 100.0).round() as u64
        };
        let percentages = Vec::from_iter((1..100).map(update_limit));
        assert_eq!([40, 60, 90].map(|index| percentages[index]), [110, 50, 110]);
    }

    /// Returns the limit after a long recovery, in which round trips take three quarters of each interval.
    /// `utilization` is the fraction of the time that processing `CAPACITY` would take.
    fn find_limit_in_recovery(utilization: f64) -> u64 {
        let mut controller = AdmissionController::new(CAPACITY, CAPACITY);
        for block in 1..200 {
            controller.record_recovery_state(MonotonicTime(INTERVAL * block), true);
            let cost = controller.get_limit().min(CAPACITY * 2 / 3) / 5;
            let processing_time =
                Duration::from_secs_f64(utilization * cost as f64 / CAPACITY as f64);
            let last_block = create_load(block.into(), cost, INTERVAL * 3 / 4);
            let report = LoadReport {
                last_block,
                processing_time: Some(processing_time),
                demand: CAPACITY * 2 / 15,
                ..LoadReport::default()
            };
            controller.update_limit(vec![report], Vec::new(), &Timing::new(INTERVAL));
        }
        controller.get_limit()
    }

    #[test]
    fn fixed_block_time_does_not_lower_the_budget_of_a_recovery() {
        let limits = [0.1, 0.75].map(find_limit_in_recovery);
        assert!(
            limits[0] >= CAPACITY * 2 / 3 && limits[1].abs_diff(CAPACITY / 3) < CAPACITY / 50,
            "limits {limits:?}"
        );
    }

    fn create_report_with_one_limited_credential() -> LoadReport {
        LoadReport {
            active_credentials: CredentialFilter(0b11),
            limited_credentials: CredentialFilter(0b01),
            ..LoadReport::default()
        }
    }

    /// Returns the admitted rate after a start at `initial_limit`. Round trips take three quarters of
    /// each interval, the window admits 5/8 of the limit, and processing `CAPACITY` takes a tenth of the time.
    fn find_rate_with_long_round_trips(initial_limit: u64, template: LoadReport) -> u64 {
        let mut controller = AdmissionController::new(initial_limit, CAPACITY);
        let compute_rate = |limit: u64| (limit * 5 / 8).min(CAPACITY);
        for block in 1..200 {
            let cost = compute_rate(controller.get_limit()) / 5;
            let processing_time = Duration::from_secs_f64(0.1 * cost as f64 / CAPACITY as f64);
            let report = LoadReport {
                last_block: create_load(block, cost, INTERVAL * 3 / 4 + processing_time),
                processing_time: Some(processing_time),
                demand: CAPACITY / 5,
                ..template
            };
            controller.update_limit(vec![report], Vec::new(), &Timing::new(INTERVAL));
        }
        compute_rate(controller.get_limit())
    }

    #[test]
    fn fixed_block_time_does_not_lower_the_budget_of_two_credentials() {
        let template = create_report_with_one_limited_credential();
        assert_eq!(find_rate_with_long_round_trips(2 * CAPACITY, template), CAPACITY);
    }

    #[test]
    fn limit_rises_from_its_floor_despite_long_round_trips() {
        for template in [LoadReport::default(), create_report_with_one_limited_credential()] {
            let rate = find_rate_with_long_round_trips(CAPACITY / MIN_LIMIT_DIVISOR, template);
            assert_eq!(rate, CAPACITY, "{template:?}");
        }
    }

    #[test]
    fn blocks_stay_short_while_only_one_of_two_credentials_is_limited() {
        let template = create_report_with_one_limited_credential();
        let mut controller = AdmissionController::new(CAPACITY * 2, CAPACITY);
        let loads = run_blocks(&mut controller, template, u64::MAX, |_| Duration::ZERO);
        let expected = Timing::new(INTERVAL).shared_block_latency;
        assert!(loads[50..].iter().all(|load| load.latency.abs_diff(expected) < INTERVAL / 20));
    }
}
