//! The leader's decisions on replica moves and on dropping removed nodes.
//!
//! Every decision is derived from the replicated state and the latest reports, so a new leader
//! resumes all moves. A shard has at most one move at a time, and a move stays within its row.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_types::{NodeId, ShardId};

use crate::context::Context;
use crate::reports::ReportTable;
use crate::state::{Entry, MoveStep, State};

/// A joining replica copies blocks after the watermark has passed them, so even one that keeps up
/// reports this far behind.
const MIN_SWITCH_LAG_BLOCK_COUNT: u64 = 3;

pub(crate) fn plan_placement(
    context: &Context,
    state: &State,
    reports: &ReportTable,
    may_start_moves: bool,
) -> Vec<Entry> {
    let mut entries = advance_moves(context, state, reports);
    if may_start_moves {
        entries.extend(start_moves(context, state, reports));
    }
    let is_unused = |&&node: &&NodeId| {
        !state.membership.iter_members().any(|member| member.node == node)
            && !state.config.shards.iter().any(|placement| placement.has_holder(node))
    };
    entries.extend(state.removing_nodes.iter().filter(is_unused).copied().map(Entry::DropNode));
    entries
}

fn advance_moves(context: &Context, state: &State, reports: &ReportTable) -> Vec<Entry> {
    let cut_window = context.limits.get_cut_window(state.config.block_interval);
    let max_lag = (cut_window / 4).max(MIN_SWITCH_LAG_BLOCK_COUNT);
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
        let is_up = reports.find_recent_report(context, destination).is_some();
        (is_up && caught_up_shards.contains(&shard)).then_some(MoveStep::Switch)
    };
    let shards = state.config.get_shard_count().iter_shards();
    shards.filter_map(|shard| Some(Entry::Move(shard, find_step(shard)?))).collect()
}

fn start_moves(context: &Context, state: &State, reports: &ReportTable) -> Vec<Entry> {
    let config = &state.config;
    // With one row, a node that is down has the only copy of its shards.
    let is_down = |node| {
        config.row_count > 1
            && reports.is_down(context, state, node, context.limits.rereplication_timeout)
    };
    let mut started_shards = BTreeSet::new();
    let mut entries = Vec::new();
    for row in 0..config.row_count {
        let is_eligible = |r: &&NodeRecord| r.row == row && r.accepts_replicas && !is_down(r.id);
        let nodes: Vec<_> = config.nodes.iter().filter(is_eligible).map(|r| r.id).collect();
        let (owners, mut move_counts) = list_row_owners(config, row);
        for (shard, destination) in plan_rebalancing(&owners, &nodes) {
            let placement = config.get_placement(shard);
            let source = owners[shard.to_index()];
            let has_capacity = |node| {
                move_counts.get(&node).copied().unwrap_or(0)
                    < context.limits.max_move_count_per_node
            };
            let can_start = placement.joining.is_none()
                && placement.leaving.is_none()
                && has_capacity(destination)
                && (has_capacity(source) || is_down(source))
                && reports.find_recent_report(context, destination).is_some();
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

/// Returns each shard's replica in `row` once the current moves have finished, and the number of
/// those moves in which each node takes part.
fn list_row_owners(config: &ClusterConfig, row: u8) -> (Vec<NodeId>, BTreeMap<NodeId, usize>) {
    let is_in_row = |&node: &NodeId| config.find_node(node).is_some_and(|r| r.row == row);
    let mut move_counts = BTreeMap::new();
    let owners = config.shards.iter().map(|placement| {
        let replica = placement.replicas[usize::from(row)];
        let Some(destination) = placement.joining.filter(is_in_row) else { return replica };
        for node in [replica, destination] {
            *move_counts.entry(node).or_default() += 1;
        }
        destination
    });
    (owners.collect(), move_counts)
}

/// Returns the fewest moves after which only `nodes` own shards, and their counts differ by at most
/// one.
///
/// A node keeps its lowest shards, and the others are dealt in contiguous runs in the order of
/// `nodes`. Rows that change alike therefore stay aligned, and executing any of the moves leaves the
/// remaining ones unchanged.
fn plan_rebalancing(owners: &[NodeId], nodes: &[NodeId]) -> Vec<(ShardId, NodeId)> {
    if nodes.is_empty() {
        return Vec::new();
    }
    let base_quota = owners.len() / nodes.len();
    let mut shard_counts = BTreeMap::<NodeId, usize>::new();
    for &owner in owners {
        *shard_counts.entry(owner).or_default() += 1;
    }
    let mut ranked_nodes = nodes.to_vec();
    ranked_nodes.sort_by_key(|node| Reverse(shard_counts.get(node) > Some(&base_quota)));
    let mut free_slots: BTreeMap<_, _> = (ranked_nodes.into_iter().enumerate())
        .map(|(rank, node)| (node, base_quota + usize::from(rank < owners.len() % nodes.len())))
        .collect();
    let mut surplus_shards = Vec::new();
    for (index, owner) in owners.iter().enumerate() {
        match free_slots.get_mut(owner) {
            Some(slot_count @ 1..) => *slot_count -= 1,
            _ => surplus_shards.push(ShardId(index as u16)),
        }
    }
    let destinations = free_slots.into_iter().flat_map(|(node, n)| std::iter::repeat_n(node, n));
    surplus_shards.into_iter().zip(destinations).collect()
}
