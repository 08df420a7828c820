//! The leader's judgement of each node's speed: it executes, it follows, or it is silent.
//!
//! A node's *delay* is what it adds to a block: its own processing time, or its lag behind the
//! watermark. It is compared with the median node and with its siblings, so a stall or a
//! saturated cluster blames nobody. See `journal/followers.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::routes::{CONFIRMING_ROW_COUNT, Routes, RowSet};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use crate::context::Context;
use crate::median::find_lower_median;
use crate::message::NodeReport;
use crate::reports::ReportTable;
use crate::state::State;

/// Replaces `MIN_DELAY_DIVISOR` for an executor that is already slow, so that a delay which varies
/// around that limit does not postpone the substitution again and again.
const SLOW_MIN_DELAY_DIVISOR: u32 = 5;
/// A node is slow above this multiple of its siblings' delay.
const SLOW_RATIO: u32 = 2;
/// A node keeps up while its delay is below this fraction of the control period.
const MIN_DELAY_DIVISOR: u32 = 4;
/// A follower has no clients and sends no rounds, so its delay counts this many times.
const FOLLOWER_DELAY_FACTOR: f64 = 1.5;
/// A delay above one control period limits the ledger once the watermark trails by this many.
/// The cut window closes one period later.
const MIN_BACKLOG_PERIOD_COUNT: u32 = 7;
/// A node that still reports is substituted only after it has been slow for this long.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// A node returns after this long at a normal speed. Each further substitution doubles the backoff.
const MIN_BACKOFF: Duration = Duration::from_secs(2);
/// This long after its return, a node's earlier substitutions no longer count.
const MAX_BACKOFF: Duration = Duration::from_secs(64);
/// Of a contended block.
const ROUND_COUNT: u32 = 9;

pub(crate) struct RoutePlanner {
    routes: Arc<Routes>,
    slow_nodes: BTreeSet<NodeId>,
    /// The time that each node was slow, less the time that it was not, up to `MIN_SLOW_DURATION`.
    slow_durations: BTreeMap<NodeId, Duration>,
    update_time: MonotonicTime,
    backoffs: BTreeMap<NodeId, Backoff>,
}

#[derive(Clone, Copy)]
struct Backoff {
    duration: Duration,
    end_time: MonotonicTime,
    /// The node has been silent since its substitution. It needs no slot, also while it catches up.
    was_silent: bool,
}

/// A node that holds a voting replica.
struct Member {
    row: u8,
    shards: Vec<ShardId>,
    /// `None` if the node is silent, or counts as silent because its disk is full or stalled.
    delay: Option<Duration>,
    /// The node has a replica that does not vote yet, and its shards have a majority without it.
    is_recovering: bool,
}

type Members = BTreeMap<NodeId, Member>;

impl RoutePlanner {
    /// Continues with the previous leader's `routes`.
    pub fn new(now: MonotonicTime, routes: Arc<Routes>) -> Self {
        let backoff =
            Backoff { duration: MIN_BACKOFF, end_time: now + MIN_BACKOFF, was_silent: false };
        let backoffs = routes.substituted_nodes.iter().map(|&node| (node, backoff)).collect();
        Self {
            routes,

            slow_nodes: BTreeSet::new(),

            slow_durations: BTreeMap::new(),
            update_time: now,
            backoffs,
        }
    }

    pub fn get_routes(&self) -> &Arc<Routes> {
        &self.routes
    }

    pub fn update_routes(&mut self, context: &Context, state: &State, reports: &ReportTable) {
        let rows = 0..state.config.row_count;
        let shards_by_row = Vec::from_iter(rows.clone().map(|row| list_row_shards(row, state)));
        let get_age = |&node: &NodeId| reports.get_report_age(context, node);
        // The median row has not failed, because a majority of the rows is up.
        let row_ages = shards_by_row.iter().map(|row| find_lower_median(row.keys().map(get_age)));
        let max_age = find_lower_median(row_ages) + context.limits.keepalive_interval * 2;
        let mut members: Members = (rows.zip(shards_by_row))
            .flat_map(|row| self.collect_row(row, max_age, context, state, reports))
            .collect();
        mark_nonvoting_nodes(&mut members, context, reports, &state.config);
        tracing::debug!(delays = ?Vec::from_iter(members.values().map(|member| member.delay)));
        self.update_slow_durations(context.now, &members, &state.config);
        self.add_backlogged_nodes(&members, state);
        let substituted_nodes = self.select_substituted_nodes(&members, context, &state.config);
        let routes = Routes { substituted_nodes };
        if routes != *self.routes {
            let nodes = routes.substituted_nodes.iter();
            let delays: Vec<_> = nodes.map(|node| (node.0, members[node].delay)).collect();
            tracing::info!(block = %state.last_block, ?delays, "changing the substituted nodes");
            self.routes = Arc::new(routes);
        }
    }

    /// A node that keeps up only by copying blocks looks normal now and then.
    fn update_slow_durations(
        &mut self,
        now: MonotonicTime,
        members: &Members,
        config: &ClusterConfig,
    ) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let compute_duration = |node| {
            let duration = self.slow_durations.get(node).copied().unwrap_or_default();
            if self.slow_nodes.contains(node) {
                (duration + elapsed).min(MIN_SLOW_DURATION)
            } else {
                duration.saturating_sub(elapsed)
            }
        };
        self.slow_durations = members.keys().map(|node| (*node, compute_duration(node))).collect();
        let median_delay = find_lower_median(members.values().filter_map(|member| member.delay));
        // Of three nodes, a follower beside a recovering node has `median_delay` however far it lags.
        let recovered_members = members.values().filter(|member| !member.is_recovering);
        let median_recovered_delay =
            find_lower_median(recovered_members.filter_map(|member| member.delay));
        self.slow_nodes = members
            .keys()
            .copied()
            .filter(|&node| {
                let is_follower = self.routes.is_substituted(node);
                let was_slow = self.slow_nodes.contains(&node) && !is_follower;
                let median_delay = if is_follower { median_recovered_delay } else { median_delay };
                is_slow((node, was_slow), members, median_delay, &self.routes, config)
            })
            .collect();
    }

    /// An executor's delay near one control period does not show whether it keeps up. The backlog does.
    fn add_backlogged_nodes(&mut self, members: &Members, state: &State) {
        let control_period = state.config.get_timing().control_period;
        let block_count = state.last_block.saturating_sub(state.watermark.0).0;
        if block_count
            >= state.config.convert_to_block_count(control_period * MIN_BACKLOG_PERIOD_COUNT)
        {
            let is_overrunning = |node: &&NodeId| {
                !self.routes.is_substituted(**node) && members[*node].delay > Some(control_period)
            };
            for &node in self.slow_nodes.iter().filter(is_overrunning) {
                // The backlog is older than `MIN_SLOW_DURATION`, and the next update may take a whole
                // block of this node.
                self.slow_durations.insert(node, MIN_SLOW_DURATION);
            }
        }
    }

    fn scale_delay(&self, node: NodeId, delay: Duration) -> Duration {
        if self.routes.is_substituted(node) { delay.mul_f64(FOLLOWER_DELAY_FACTOR) } else { delay }
    }

    /// A row's executors wait for each other, so their lags count from the row's median. A node whose report
    /// is older than `max_age` is silent.
    fn collect_row(
        &self,
        (row, shards_by_node): (u8, BTreeMap<NodeId, Vec<ShardId>>),
        max_age: Duration,
        context: &Context,
        state: &State,
        reports: &ReportTable,
    ) -> Members {
        let get_age = |node| reports.get_report_age(context, node);
        let measurements: BTreeMap<_, _> = (shards_by_node.iter())
            .filter_map(|(&node, shards)| {
                let report = reports.find_recent_report(context, node)?;
                let processing_time = report.load.processing_time.unwrap_or_default();
                Some((node, (processing_time, compute_lag(report, shards, state, reports))))
            })
            .collect();
        // The extra zero exposes the lag of a row's only node.
        let row_lag =
            find_lower_median(measurements.values().map(|it| it.1).chain([Duration::ZERO]));
        let create_member = |(node, shards)| {
            let (processing_time, lag) = measurements.get(&node).copied().unwrap_or_default();

            let lag =
                if self.routes.is_substituted(node) { lag } else { lag.saturating_sub(row_lag) };
            let delay = processing_time.min(MAX_BACKOFF).max(lag);
            // A new leader has no reports yet, and must not take that for a recovery.
            let is_unknown = self.routes.is_substituted(node) && !measurements.contains_key(&node);
            let delay =
                (get_age(node) <= max_age && !is_unknown).then(|| self.scale_delay(node, delay));
            (node, Member { row, shards, delay, is_recovering: false })
        };
        shards_by_node.into_iter().map(create_member).collect()
    }

    /// Selects anew for each cut, so that a follower can return at once when its sibling is silent.
    fn select_substituted_nodes(
        &mut self,
        members: &Members,
        context: &Context,
        config: &ClusterConfig,
    ) -> Vec<NodeId> {
        let now = context.now;
        self.backoffs.retain(|_, backoff| now < backoff.end_time + MAX_BACKOFF);
        let is_candidate = |(node, member): &(&NodeId, &Member)| {
            member.delay.is_none()
                || (self.slow_nodes.contains(node)
                    && self.slow_durations[node] >= MIN_SLOW_DURATION)
                || self.backoffs.get(node).is_some_and(|backoff| now < backoff.end_time)
        };
        let mut candidates: Vec<_> = members.iter().filter(is_candidate).collect();
        // Following lowers a node's delay, so slow nodes that compete for a slot would take turns.
        // A follower yields only to a node that is silent, or far slower.
        let yield_delay = config.get_timing().control_period * 2;
        candidates.sort_by_key(|&(&node, member)| {
            let is_new = !self.routes.is_substituted(node);
            member.delay.map(|delay| {
                (Reverse(delay.as_micros() / yield_delay.as_micros()), is_new, Reverse(delay))
            })
        });
        let count_slots = |row| {
            let row_size = members.values().filter(|member| member.row == row).count();
            (row_size * context.limits.max_substituted_percent).div_ceil(100)
        };
        let mut free_counts: Vec<_> = (0..config.row_count).map(count_slots).collect();
        let mut selected = BTreeSet::new();
        let mut intact_rows = RowSet::from_count(config.row_count);
        let median_delay = find_lower_median(members.values().filter_map(|member| member.delay));
        for (&node, member) in candidates {
            let remaining_rows = intact_rows.exclude_row(member.row);
            let hop_delay = compute_hop_delay(remaining_rows, context)
                - compute_hop_delay(intact_rows, context);
            if hop_delay > config.get_timing().control_period / MIN_DELAY_DIVISOR
                && member.delay.is_some_and(|delay| delay < median_delay + hop_delay)
            {
                continue;
            }
            // The watermark needs a majority of executions, so no substitution leaves fewer.
            let is_executing = |other: NodeId| {
                other != node && !selected.contains(&other) && members[&other].delay.is_some()
            };
            let has_executors = |&shard: &ShardId| config.has_quorum(shard, is_executing);
            let slot_count = usize::from(!self.was_silent(node, member));
            let free_count = &mut free_counts[usize::from(member.row)];
            if *free_count >= slot_count && member.shards.iter().all(has_executors) {
                *free_count -= slot_count;
                selected.insert(node);
                intact_rows = remaining_rows;
            }
        }
        for node in &selected & &self.slow_nodes {
            self.restart_backoff(node, self.was_silent(node, &members[&node]), now);
        }
        selected.into_iter().collect()
    }

    fn was_silent(&self, node: NodeId, member: &Member) -> bool {
        member.delay.is_none()
            || self.routes.is_substituted(node)
                && self.backoffs.get(&node).is_some_and(|it| it.was_silent)
    }

    fn restart_backoff(&mut self, node: NodeId, was_silent: bool, now: MonotonicTime) {
        let duration = match self.backoffs.get(&node) {
            None => MIN_BACKOFF,
            Some(backoff) if self.routes.is_substituted(node) || now < backoff.end_time => {
                backoff.duration
            }
            Some(backoff) => (backoff.duration * 2).min(MAX_BACKOFF),
        };
        self.backoffs.insert(node, Backoff { duration, end_time: now + duration, was_silent });
    }
}

/// Returns what the hops between rows add to a block's second execution. See [`Routes::list_senders`].
fn compute_hop_delay(intact_rows: RowSet, context: &Context) -> Duration {
    let hop_count = CONFIRMING_ROW_COUNT.saturating_sub(intact_rows.count_rows()) as u32;
    context.max_round_trip / 2 * hop_count * ROUND_COUNT
}

fn list_row_shards(row: u8, state: &State) -> BTreeMap<NodeId, Vec<ShardId>> {
    let mut shards_by_node = BTreeMap::<_, Vec<_>>::new();
    for (shard, node) in state.config.iter_row_replicas(row) {
        shards_by_node.entry(node).or_default().push(shard);
    }
    shards_by_node
}

/// Marks the nodes that report but cannot vote. The lag of a node with a stalled disk does not show
/// that, if the watermark waits for it. Skips a node whose shards have no majority without it.
fn mark_nonvoting_nodes(
    members: &mut Members,
    context: &Context,
    reports: &ReportTable,
    config: &ClusterConfig,
) {
    let find_faults = |node, member: &Member| {
        reports.find_recent_report(context, node).map_or((false, false), |report| {
            (report.voter.is_disk_stalled, report.replicas.len() < member.shards.len())
        })
    };
    let can_vote = |node: &NodeId| {
        let (is_disk_stalled, is_recovering) = find_faults(*node, &members[node]);
        members[node].delay.is_some() && !is_disk_stalled && !is_recovering
    };
    let voting_nodes: BTreeSet<_> = members.keys().copied().filter(can_vote).collect();
    let has_majority = |&shard: &ShardId| config.has_quorum(shard, |it| voting_nodes.contains(&it));
    for (&node, member) in members {
        if member.shards.iter().all(has_majority) {
            let (is_disk_stalled, is_recovering) = find_faults(node, member);
            member.delay = member.delay.filter(|_| !is_disk_stalled);
            member.is_recovering = is_recovering;
        }
    }
}

/// Returns whether `node` is silent, or much slower than both the median node and an executing
/// replica of each of its shards. A follower's delay is only an estimate.
fn is_slow(
    (node, was_slow): (NodeId, bool),
    members: &Members,
    median_delay: Duration,
    routes: &Routes,
    config: &ClusterConfig,
) -> bool {
    let Some(delay) = members[&node].delay else { return true };
    let is_faster = |other: &NodeId| {
        !routes.is_substituted(*other)
            && members[other].delay.is_some_and(|it| it * SLOW_RATIO < delay)
    };
    let has_faster_replica =
        |&shard: &ShardId| config.get_placement(shard).replicas.iter().any(is_faster);
    let divisor = if was_slow { SLOW_MIN_DELAY_DIVISOR } else { MIN_DELAY_DIVISOR };
    delay > config.get_timing().control_period / divisor
        && delay > median_delay * SLOW_RATIO
        && members[&node].shards.iter().all(has_faster_replica)
}

/// Returns how far the slowest of `shards` is behind the watermark, beyond a follower's normal lag.
fn compute_lag(
    report: &NodeReport,
    shards: &[ShardId],
    state: &State,
    reports: &ReportTable,
) -> Duration {
    let votes = report.replicas.iter().filter(|vote| shards.binary_search(&vote.shard).is_ok());
    let durable_block = (votes.clone().map(|vote| vote.durable_block).min())
        .filter(|_| votes.count() == shards.len())
        .unwrap_or(BlockNumber(0));
    let block_count = state.watermark.saturating_sub(durable_block.0).0;
    let lag = reports.early_blocks.estimate_duration(&state.config, block_count);
    lag.saturating_sub(state.config.get_timing().control_period * 2)
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::config::NodeRecord;
    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;
    use crate::fixtures::create_node;

    fn create_config(interval: Duration) -> ClusterConfig {
        let nodes = (0..3)
            .map(create_node)
            .zip(0..)
            .map(|(record, row)| NodeRecord { row, accepts_replicas: true, ..record })
            .collect();
        ClusterConfig::new(ClusterId(1), nodes, 3, ShardCount(1), interval)
    }

    #[test]
    fn executor_is_not_slow_if_only_a_follower_is_faster() {
        let config = create_config(Duration::from_millis(200));
        let members = Members::from_iter([(0, 30), (1, 180), (2, 180)].map(|(row, millis)| {
            let delay = Some(Duration::from_millis(millis));
            (
                NodeId(u32::from(row)),
                Member { row, shards: vec![ShardId(0)], delay, is_recovering: false },
            )
        }));
        for (substituted_nodes, expected) in [(vec![], true), (vec![NodeId(0)], false)] {
            let routes = Routes { substituted_nodes };
            assert_eq!(
                is_slow((NodeId(1), false), &members, Duration::ZERO, &routes, &config),
                expected
            );
        }
    }

    #[test]
    fn backlog_makes_a_slow_executor_a_candidate_at_once() {
        let mut state = State::new(create_config(Duration::from_millis(200)));
        let (node, delay) = (NodeId(0), Some(Duration::from_secs(1)));
        let members = Members::from([(
            node,
            Member { row: 0, shards: vec![ShardId(0)], delay, is_recovering: false },
        )]);
        let mut planner = RoutePlanner::new(MonotonicTime::default(), Arc::default());
        planner.slow_nodes.insert(node);
        for (block_count, expected) in [(6, None), (7, Some(&MIN_SLOW_DURATION))] {
            state.last_block = state.watermark + block_count;
            planner.add_backlogged_nodes(&members, &state);
            assert_eq!(planner.slow_durations.get(&node), expected);
        }
    }

    #[test]
    fn slow_duration_accumulates_only_if_a_node_is_slow_in_most_blocks() {
        let interval = Duration::from_millis(200);
        let config = create_config(interval);
        for (slow_blocks_of_three, expected) in [(1, false), (2, true)] {
            let mut planner = RoutePlanner::new(MonotonicTime::default(), Arc::default());
            let reaches_limit = (0..15).any(|block| {
                let create_member = |row| {
                    let is_slow = row == 0 && block % 3 < slow_blocks_of_three;
                    (
                        NodeId(u32::from(row)),
                        Member {
                            row,
                            shards: vec![ShardId(0)],
                            delay: Some(interval * u32::from(is_slow)),
                            is_recovering: false,
                        },
                    )
                };
                planner.update_slow_durations(
                    MonotonicTime(interval * block),
                    &(0..3).map(create_member).collect(),
                    &config,
                );
                planner.slow_durations[&NodeId(0)] == MIN_SLOW_DURATION
            });
            assert_eq!(reaches_limit, expected);
        }
    }
}
