//! The moves that give the nodes of a row equal shares of the shards.
//!
//! The plan is a pure function of the configuration and of the nodes that are down, so the command
//! line reports progress from the plan that the leader executes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use mergeledger_protocol::config::{ClusterConfig, ShardPlacement};
use mergeledger_types::{NodeId, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedMove {
    pub shard: ShardId,
    pub source: NodeId,
    pub destination: NodeId,
}

/// Returns the moves that `row` needs once its current moves have finished.
pub fn plan_row_moves(
    config: &ClusterConfig,
    row: u8,
    is_down: impl Fn(NodeId) -> bool,
) -> Vec<PlannedMove> {
    let nodes: Vec<_> = (config.nodes.iter())
        .filter(|record| record.row == row && record.accepts_replicas)
        .map(|record| record.id)
        .filter(|&node| !is_replaced(config, node, &is_down))
        .collect();
    let get_owner = |placement: &ShardPlacement| {
        find_joining_node(config, placement, row).unwrap_or(placement.replicas[usize::from(row)])
    };
    let owners: Vec<_> = config.shards.iter().map(get_owner).collect();
    let create_move = |(shard, destination): (ShardId, NodeId)| PlannedMove {
        shard,
        source: owners[shard.to_index()],
        destination,
    };
    plan_rebalancing(&owners, &nodes).into_iter().map(create_move).collect()
}

/// Returns whether the replicas of `node` are re-created on other nodes. With one row they never
/// are, because a node that is down has the only copy of its shards.
pub(crate) fn is_replaced(
    config: &ClusterConfig,
    node: NodeId,
    is_down: impl Fn(NodeId) -> bool,
) -> bool {
    config.row_count > 1 && is_down(node)
}

pub(crate) fn find_joining_node(
    config: &ClusterConfig,
    placement: &ShardPlacement,
    row: u8,
) -> Option<NodeId> {
    placement.joining.filter(|&node| config.find_node(node).is_some_and(|record| record.row == row))
}

/// Returns the fewest moves after which only `nodes` own shards, and their counts differ by at most
/// one.
///
/// A node keeps its lowest shards, and the others are assigned in contiguous runs in the order of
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
