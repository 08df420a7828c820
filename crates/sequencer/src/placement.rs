//! The leader's decisions on replica moves and on dropping removed nodes.
//!
//! Every decision is derived from the replicated state and the latest reports, so a new leader
//! resumes all moves. A shard has at most one move at a time, and a move stays within its row.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::status::PendingMoves;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use crate::context::Context;
use crate::rebalancing::{MovePlanner, PlannedMove, find_joining_node, is_replaced};
use crate::reports::ReportTable;
use crate::state::{Entry, MoveStep, State};

/// A joining replica copies blocks after the watermark has passed them, so even one that keeps up
/// reports this far behind.
const MIN_SWITCH_LAG_BLOCK_COUNT: u64 = 3;

#[derive(Default)]
pub(crate) struct Placement {
    /// No move starts before this time.
    rebalancing_time: MonotonicTime,
    /// The watermark at the last switch, and the time until which further switches wait for its rise.
    last_switch: Option<(BlockNumber, MonotonicTime)>,
}

impl Placement {
    pub fn delay_moves(&mut self, context: &Context) {
        self.rebalancing_time = context.now + context.limits.rebalancing_delay;
    }

    pub fn plan_entries(
        &mut self,
        context: &Context,
        state: &State,
        reports: &ReportTable,
    ) -> Vec<Entry> {
        let mut entries = advance_moves(context, state, reports);
        // Without a spare replica, a switch holds the watermark until the destination has caught
        // up. The wait is bounded, because a shard may need its switch to regain a majority.
        let is_switch = |entry: &Entry| matches!(entry, Entry::Move(_, MoveStep::Switch));
        if self
            .last_switch
            .is_some_and(|(block, time)| block == state.watermark && context.now < time)
        {
            entries.retain(|entry| !is_switch(entry));
        } else if entries.iter().any(is_switch) {
            self.last_switch =
                Some((state.watermark, context.now + context.limits.rebalancing_delay));
        }
        if context.now >= self.rebalancing_time {
            entries.extend(start_moves(context, state, reports));
        }
        let is_unused = |&&node: &&NodeId| {
            !state.membership.iter_members().any(|member| member.node == node)
                && !state.config.shards.iter().any(|placement| placement.has_holder(node))
        };
        entries.extend(state.removing_nodes.iter().filter(is_unused).copied().map(Entry::DropNode));
        entries
    }

    pub fn count_pending_moves(
        &self,
        context: &Context,
        state: &State,
        reports: &ReportTable,
    ) -> PendingMoves {
        let is_unreachable = |node| !reports.can_write(context, node);
        MovePlanner { config: &state.config }.count_pending_moves(is_unreachable)
    }
}

fn advance_moves(context: &Context, state: &State, reports: &ReportTable) -> Vec<Entry> {
    let cut_window = context.limits.get_cut_window(state.config.block_interval);
    let max_lag = (reports.early_blocks)
        .count_blocks_in_windows((cut_window / 4).max(MIN_SWITCH_LAG_BLOCK_COUNT));
    let caught_up_shards: BTreeSet<_> = (reports.iter_replica_reports(state))
        .filter(|(node, report)| {
            state.config.get_placement(report.shard).joining == Some(*node)
                && report.durable_block + max_lag >= state.watermark
        })
        .map(|(_, report)| report.shard)
        .collect();
    let find_step = |shard: ShardId| {
        if let Some(&switch_block) = state.switch_blocks.get(&shard) {
            // Only reports of the new placement can raise the watermark above `switch_block`.
            return (state.watermark > switch_block).then_some(MoveStep::Finish);
        }
        let destination = state.config.get_placement(shard).joining?;
        let timeout = context.limits.voter_replacement_timeout;
        if state.removing_nodes.contains(&destination)
            || reports.is_down(context, state, destination, timeout)
        {
            return Some(MoveStep::Cancel);
        }
        let is_up = reports.can_write(context, destination);
        (is_up && caught_up_shards.contains(&shard)).then_some(MoveStep::Switch)
    };
    let shards = state.config.get_shard_count().iter_shards();
    shards.filter_map(|shard| Some(Entry::Move(shard, find_step(shard)?))).collect()
}

fn start_moves(context: &Context, state: &State, reports: &ReportTable) -> Vec<Entry> {
    let config = &state.config;
    let planner = MovePlanner { config };
    let is_down =
        |node| reports.is_down(context, state, node, context.limits.rereplication_timeout);
    let mut started_shards = BTreeSet::new();
    let mut entries = Vec::new();
    for row in 0..config.row_count {
        let mut move_counts = count_current_moves(config, row);
        for PlannedMove { shard, source, destination } in planner.plan_row_moves(row, is_down) {
            let placement = config.get_placement(shard);
            let has_capacity = |node| {
                move_counts.get(&node).copied().unwrap_or(0)
                    < context.limits.max_move_count_per_node
            };
            let can_start = placement.joining.is_none()
                && placement.leaving.is_none()
                && has_capacity(destination)
                && (has_capacity(source) || is_replaced(config, source, is_down))
                && reports.can_write(context, destination);
            if can_start && started_shards.insert(shard) {
                for node in [source, destination] {
                    *move_counts.entry(node).or_default() += 1;
                }
                entries.push(Entry::Move(shard, MoveStep::Start { destination }));
            }
        }
    }
    entries
}

/// Returns the number of the current moves of `row` in which each node takes part.
fn count_current_moves(config: &ClusterConfig, row: u8) -> BTreeMap<NodeId, usize> {
    let mut move_counts = BTreeMap::new();
    for placement in &config.shards {
        if let Some(destination) = find_joining_node(config, placement, row) {
            for node in [placement.replicas[usize::from(row)], destination] {
                *move_counts.entry(node).or_default() += 1;
            }
        }
    }
    move_counts
}
