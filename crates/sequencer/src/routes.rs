//! The leader's choice of the routes for each cut: which nodes are substituted.
//!
//! A node is judged by its own processing time, so one that only waited for another is not blamed.
//! Every test is relative to the other nodes, so a stall or a saturated cluster blames nobody.
//! See `journal/routes.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::flow::LoadReport;
use mergeledger_protocol::routes::Routes;
use mergeledger_types::{MonotonicTime, NodeId, ShardId};

use crate::context::Context;
use crate::reports::ReportTable;
use crate::state::State;

/// A node is slow above this multiple of the median processing time, and of its siblings'.
const SLOW_RATIO: f64 = 2.0;
/// Replaces `SLOW_RATIO` where the substitutes may lack the CPU time for the node's work: in a small
/// row, whose cores limit its capacity, and if they are busy.
const SATURATED_SLOW_RATIO: f64 = 4.0;
/// A node is busy if its processing time exceeds this fraction of the control period.
const BUSY_TIME_DIVISOR: u32 = 2;
/// A substituted node has no clients and sends nothing, so a slow one returns only below this share
/// of the threshold.
const RETURN_SHARE: f64 = 0.7;
/// A node that still reports is substituted only for a fault that has lasted this long.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(1);
/// A node is not slow while its excess is below this fraction of the control period.
const MIN_EXCESS_DIVISOR: u32 = 8;
/// A node returns after this long without a fault. Each further substitution doubles the backoff.
const MIN_BACKOFF: Duration = Duration::from_secs(2);
/// This long after its return, a node's earlier substitutions no longer count.
const MAX_BACKOFF: Duration = Duration::from_secs(64);
const MAX_SMALL_ROW_SIZE: usize = 8;

type ProcessingTimes = BTreeMap<NodeId, Duration>;

pub(crate) struct RoutePlanner {
    routes: Arc<Routes>,
    /// When each current fault began.
    fault_times: BTreeMap<NodeId, MonotonicTime>,
    backoffs: BTreeMap<NodeId, Backoff>,
}

#[derive(Clone, Copy)]
struct Backoff {
    duration: Duration,
    end_time: MonotonicTime,
    was_slow: bool,
}

/// In order of priority for substitution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Silent,
    /// The node finishes blocks well after its row does, so the row is bypassing it.
    Behind,
    Slow,
}

/// A node that holds a voting replica.
struct Member {
    node: NodeId,
    shards: Vec<ShardId>,
    report_age: Duration,
    /// `None` until the node's current process has reported to this leader.
    load: Option<LoadReport>,
    processing_time: Option<Duration>,
    fault: Option<Fault>,
}

impl RoutePlanner {
    /// Continues with the previous leader's `routes`.
    pub fn new(now: MonotonicTime, routes: Arc<Routes>) -> Self {
        let backoff =
            Backoff { duration: MIN_BACKOFF, end_time: now + MIN_BACKOFF, was_slow: true };
        let backoffs = routes.substituted_nodes.iter().map(|&node| (node, backoff)).collect();
        Self { routes, fault_times: BTreeMap::new(), backoffs }
    }

    pub fn get_routes(&self) -> &Arc<Routes> {
        &self.routes
    }

    pub fn update_routes(&mut self, context: &Context, state: &State, reports: &ReportTable) {
        let mut rows = collect_rows(context, state, reports);
        let times = (rows.iter().flatten())
            .filter_map(|member| Some((member.node, member.processing_time?)))
            .collect();
        self.find_faults(&mut rows, &times, context, &state.config);
        self.ignore_brief_faults(&mut rows, context.now);
        let substituted_nodes = self.select_substituted_nodes(&rows, context, &state.config);
        let routes = Routes { substituted_nodes, ..Routes::default() };
        if routes.substituted_nodes != self.routes.substituted_nodes {
            let members = rows.iter().flatten().filter(|member| routes.is_substituted(member.node));
            let faults: Vec<_> = members.map(|member| (member.node.0, member.fault)).collect();
            tracing::info!(block = %state.last_block, ?faults, "changing the substituted nodes");
        }
        if routes != *self.routes {
            tracing::debug!(block = %state.last_block, ?routes, "changing the routes");
            self.routes = Arc::new(routes);
        }
    }

    fn find_faults(
        &self,
        rows: &mut [Vec<Member>],
        times: &ProcessingTimes,
        context: &Context,
        config: &ClusterConfig,
    ) {
        let max_lag = config.convert_to_block_count(config.get_timing().max_serving_lag) + 1;
        let median_time = find_lower_median(times.values().copied()).unwrap_or_default();
        for row in rows {
            let median_age = find_lower_median(row.iter().map(|member| member.report_age));
            let max_age = median_age.unwrap_or_default() + context.limits.keepalive_interval * 2;
            let loads = row.iter().filter_map(|member| member.load);
            let median_block = find_lower_median(loads.map(|load| Reverse(load.last_block.block)));
            let is_behind = |load: LoadReport| {
                median_block.is_some_and(|median| load.last_block.block + max_lag < median.0)
            };
            let is_row_small = row.len() <= MAX_SMALL_ROW_SIZE;
            for member in row {
                member.fault = if member.report_age > max_age {
                    Some(Fault::Silent)
                } else if member.load.is_some_and(is_behind) {
                    Some(Fault::Behind)
                } else {
                    self.is_slow(member, times, median_time, is_row_small, config)
                        .then_some(Fault::Slow)
                };
            }
        }
    }

    fn is_slow(
        &self,
        member: &Member,
        times: &ProcessingTimes,
        median_time: Duration,
        is_row_small: bool,
        config: &ClusterConfig,
    ) -> bool {
        let find_fastest_replica_time = |&shard: &ShardId| {
            let replicas = config.get_placement(shard).replicas.iter();
            replicas.filter_map(|node| times.get(node)).min().copied()
        };
        let period = config.get_timing().control_period;
        let compute_max_time = |base_time: Duration, is_saturated| {
            let ratio = if is_saturated { SATURATED_SLOW_RATIO } else { SLOW_RATIO };
            base_time.mul_f64(ratio).max(base_time + period / MIN_EXCESS_DIVISOR)
        };
        let was_slow = self.backoffs.get(&member.node).is_some_and(|backoff| backoff.was_slow);
        let max_time = if was_slow && self.routes.is_substituted(member.node) {
            compute_max_time(median_time, is_row_small).mul_f64(RETURN_SHARE)
        } else {
            // Siblings that are as slow, as on a busier shard, are no better as substitutes.
            let sibling_time = member.shards.iter().filter_map(find_fastest_replica_time).max();
            let base_time = median_time.max(sibling_time.unwrap_or_default());
            compute_max_time(base_time, is_row_small || base_time > period / BUSY_TIME_DIVISOR)
        };
        member.processing_time > Some(max_time)
    }

    fn ignore_brief_faults(&mut self, rows: &mut [Vec<Member>], now: MonotonicTime) {
        let old_times = mem::take(&mut self.fault_times);
        for member in rows.iter_mut().flatten().filter(|member| member.fault.is_some()) {
            let start_time = old_times.get(&member.node).copied().unwrap_or(now);
            self.fault_times.insert(member.node, start_time);
            if now - start_time < MIN_FAULT_DURATION && !self.routes.is_substituted(member.node) {
                member.fault.take_if(|fault| *fault != Fault::Silent);
            }
        }
    }

    /// Selects anew for each cut, so that a slow node returns at once when a silent one needs it.
    fn select_substituted_nodes(
        &mut self,
        rows: &[Vec<Member>],
        context: &Context,
        config: &ClusterConfig,
    ) -> Vec<NodeId> {
        let now = context.now;
        self.backoffs.retain(|_, backoff| now < backoff.end_time + MAX_BACKOFF);
        let mut candidates: Vec<_> = (rows.iter().enumerate())
            .flat_map(|(row_index, row)| row.iter().map(move |member| (row_index, member)))
            .filter(|(_, member)| member.fault.is_some() || self.is_in_backoff(member.node, now))
            .collect();
        candidates.sort_by_key(|(_, member)| {
            let is_new = !self.routes.is_substituted(member.node);
            (member.fault.is_none(), member.fault, is_new, Reverse(member.processing_time))
        });
        let mut free_counts: Vec<_> = rows
            .iter()
            .map(|row| (row.len() * context.limits.max_substituted_percent).div_ceil(100))
            .collect();
        let silent_nodes: BTreeSet<_> = (rows.iter().flatten())
            .filter_map(|member| (member.fault == Some(Fault::Silent)).then_some(member.node))
            .collect();
        let mut selected = BTreeSet::new();
        for (row_index, member) in candidates {
            let can_substitute = |node: &NodeId| {
                *node != member.node && !selected.contains(node) && !silent_nodes.contains(node)
            };
            let has_substitute =
                |&shard: &ShardId| config.get_placement(shard).replicas.iter().any(can_substitute);
            if free_counts[row_index] > 0 && member.shards.iter().all(has_substitute) {
                free_counts[row_index] -= 1;
                selected.insert(member.node);
                if let Some(fault) = member.fault {
                    self.restart_backoff(member.node, fault, now);
                }
            }
        }
        selected.into_iter().collect()
    }

    fn is_in_backoff(&self, node: NodeId, now: MonotonicTime) -> bool {
        self.backoffs.get(&node).is_some_and(|backoff| now < backoff.end_time)
    }

    fn restart_backoff(&mut self, node: NodeId, fault: Fault, now: MonotonicTime) {
        let (duration, was_slow) = match self.backoffs.get(&node) {
            None => (MIN_BACKOFF, false),
            Some(backoff) if self.routes.is_substituted(node) || now < backoff.end_time => {
                (backoff.duration, backoff.was_slow)
            }
            Some(backoff) => ((backoff.duration * 2).min(MAX_BACKOFF), false),
        };
        let was_slow = was_slow || fault == Fault::Slow;
        self.backoffs.insert(node, Backoff { duration, end_time: now + duration, was_slow });
    }
}

fn collect_rows(context: &Context, state: &State, reports: &ReportTable) -> Vec<Vec<Member>> {
    let config = &state.config;
    let collect_row = |row: u8| {
        let mut shards_by_node = BTreeMap::<_, Vec<_>>::new();
        for shard in config.get_shard_count().iter_shards() {
            let node = config.get_placement(shard).replicas[usize::from(row)];
            shards_by_node.entry(node).or_default().push(shard);
        }
        let create_member = |(node, shards)| {
            let load = reports.find_recent_report(context, node).map(|report| report.load);
            Member {
                node,
                shards,
                report_age: reports.get_report_age(context, node),
                load,
                processing_time: load.and_then(|load| load.processing_time),
                fault: None,
            }
        };
        shards_by_node.into_iter().map(create_member).collect()
    };
    (0..config.row_count).map(collect_row).collect()
}

fn find_lower_median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}
