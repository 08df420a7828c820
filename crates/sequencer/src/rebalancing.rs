//! The moves that give the nodes of a row equal shares of the shards.
//!
//! The shares are a function of the replicated state and of the nodes that are down, so a new
//! leader resumes the plan without stored intent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use mergeledger_protocol::config::{ClusterConfig, ShardPlacement};
use mergeledger_protocol::status::PendingMoves;
use mergeledger_types::{NodeId, ShardId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PlannedMove {
    pub shard: ShardId,
    pub source: NodeId,
    pub destination: NodeId,
}

pub(crate) struct MovePlanner<'a> {
    pub config: &'a ClusterConfig,
}

impl MovePlanner<'_> {
    /// Returns the fewest moves that `row` needs once its current moves have finished.
    ///
    /// A node keeps its lowest shards, and the others are assigned in contiguous runs in the order
    /// of the nodes. Rows that change alike therefore stay aligned, and executing any of the moves
    /// leaves the remaining ones unchanged.
    pub fn plan_row_moves(&self, row: u8, is_down: impl Fn(NodeId) -> bool) -> Vec<PlannedMove> {
        let config = self.config;
        let nodes: Vec<_> = (config.nodes.iter())
            .filter(|record| record.row == row && record.accepts_replicas)
            .map(|record| record.id)
            .filter(|&node| !is_replaced(config, node, &is_down))
            .collect();
        let get_owner = |placement: &ShardPlacement| {
            find_joining_node(config, placement, row)
                .unwrap_or(placement.replicas[usize::from(row)])
        };
        let owners: Vec<_> = config.shards.iter().map(get_owner).collect();
        let mut free_slots = self.compute_quotas(&owners, &nodes);
        let mut surplus_shards = Vec::new();
        for (shard, &owner) in config.get_shard_count().iter_shards().zip(&owners) {
            match free_slots.get_mut(&owner) {
                Some(slot_count @ 1..) => *slot_count -= 1,
                _ => surplus_shards.push((shard, owner)),
            }
        }
        let destinations =
            free_slots.into_iter().flat_map(|(node, count)| std::iter::repeat_n(node, count));
        let create_move =
            |((shard, source), destination)| PlannedMove { shard, source, destination };
        surplus_shards.into_iter().zip(destinations).map(create_move).collect()
    }

    /// While the unreachable nodes of a row have their shares, this presumes that they are
    /// restarting. Otherwise it presumes that they stay down, as they do during a re-replication.
    pub fn count_pending_moves(&self, is_unreachable: impl Fn(NodeId) -> bool) -> PendingMoves {
        let is_blocked = |planned: &&PlannedMove| is_unreachable(planned.destination);
        let shards = self.config.shards.iter();
        let mut move_count =
            shards.flat_map(|shard| [shard.joining, shard.leaving]).flatten().count();
        let mut destinations = BTreeSet::new();
        for row in 0..self.config.row_count {
            let mut moves = self.plan_row_moves(row, |_| false);
            if moves.iter().any(|planned| is_blocked(&planned)) {
                destinations
                    .extend(moves.iter().filter(is_blocked).map(|planned| planned.destination));
                moves = self.plan_row_moves(row, &is_unreachable);
            }
            move_count += moves.iter().filter(|planned| !is_blocked(planned)).count();
        }
        PendingMoves { move_count, unreachable_destinations: destinations.into_iter().collect() }
    }

    /// Gives each shard in turn to a node with the fewest, and among those to one that needs no move.
    fn compute_quotas(&self, owners: &[NodeId], nodes: &[NodeId]) -> BTreeMap<NodeId, usize> {
        let mut shard_counts = BTreeMap::<NodeId, usize>::new();
        owners.iter().for_each(|&owner| *shard_counts.entry(owner).or_default() += 1);
        let rank_slot = |node: NodeId, quota: usize| {
            let needs_move = shard_counts.get(&node).is_none_or(|&count| count < quota);
            Reverse((quota, needs_move, node))
        };
        let mut slots: BinaryHeap<_> = nodes.iter().map(|&node| rank_slot(node, 1)).collect();
        let mut quotas = BTreeMap::new();
        for _ in owners {
            let Some(Reverse((quota, _, node))) = slots.pop() else { break };
            quotas.insert(node, quota);
            slots.push(rank_slot(node, quota + 1));
        }
        quotas
    }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergeledger_protocol::config::NodeRecord;
    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;

    fn create_record(id: u32, row_count: u8) -> NodeRecord {
        let row = ((id - 1) % u32::from(row_count)) as u8;
        NodeRecord { id: NodeId(id), row, address: String::new(), accepts_replicas: true }
    }

    /// The first `founder_count` nodes share 12 shards, and the others have no replica.
    fn create_config(row_count: u8, founder_count: u32, node_count: u32) -> ClusterConfig {
        let create_records = |count| (1..=count).map(|id| create_record(id, row_count)).collect();
        let founders = create_records(founder_count);
        let config =
            ClusterConfig::new(ClusterId(1), founders, row_count, ShardCount(12), Duration::ZERO);
        ClusterConfig { nodes: create_records(node_count), ..config }
    }

    /// Returns the move count and the unreachable destinations.
    fn plan_moves(config: &ClusterConfig, unreachable_ids: &[u32]) -> (usize, Vec<u32>) {
        let planner = MovePlanner { config };
        let moves = planner.count_pending_moves(|node| unreachable_ids.contains(&node.0));
        (moves.move_count, moves.unreachable_destinations.iter().map(|node| node.0).collect())
    }

    #[test]
    fn moves_of_added_and_removed_nodes_are_counted() {
        assert_eq!(plan_moves(&create_config(3, 6, 6), &[]), (0, vec![]));
        let mut config = create_config(3, 6, 7);
        assert_eq!(plan_moves(&config, &[]), (4, vec![]));
        config.nodes[1].accepts_replicas = false;
        assert_eq!(plan_moves(&config, &[]), (4 + 6, vec![]));
        assert_eq!(plan_moves(&config, &[2]), (4 + 6, vec![]));
        assert_eq!(plan_moves(&config, &[7]), (6, vec![7]));
        assert_eq!(plan_moves(&config, &[5]), (4, vec![5]));
    }

    #[test]
    fn count_falls_with_each_finished_move_of_a_rereplication() {
        let mut config = create_config(3, 6, 6);
        assert_eq!(plan_moves(&config, &[1]), (0, vec![]));
        for shard in 0..6 {
            config.shards[shard].joining = Some(NodeId(4));
            assert_eq!(plan_moves(&config, &[1]), (6 - shard, vec![1]));
            let placement = &mut config.shards[shard];
            (placement.joining, placement.leaving) = (None, Some(NodeId(1)));
            placement.replicas[0] = NodeId(4);
            assert_eq!(plan_moves(&config, &[1]), (6 - shard, vec![1]));
            config.shards[shard].leaving = None;
        }
        assert_eq!(plan_moves(&config, &[1]), (0, vec![1]));
        assert_eq!(plan_moves(&config, &[]), (6, vec![]));
    }

    #[test]
    fn single_row_reserves_the_share_of_an_unreachable_node() {
        assert_eq!(plan_moves(&create_config(1, 1, 3), &[3]), (4, vec![3]));
    }
}
