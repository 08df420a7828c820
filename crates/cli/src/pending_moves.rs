//! The replica moves that remain, according to the sequencer's planner.

use std::collections::BTreeSet;

use mergeledger_client::ClusterConfig;
use mergeledger_sequencer::{PlannedMove, plan_row_moves};
use mergeledger_types::NodeId;

#[derive(Debug, Default)]
pub struct PendingMoves {
    /// The moves that have started, or that will start even if no unreachable node returns.
    pub move_count: usize,
    /// The unreachable nodes to which replicas would move, in ascending order.
    pub unreachable_destinations: Vec<NodeId>,
}

impl PendingMoves {
    /// Only the leader knows whether a node's `rereplication_timeout` has expired. While the
    /// unreachable nodes of a row have their shares, this presumes that they are restarting.
    /// Otherwise it presumes that they stay down, as they do during a re-replication.
    pub fn from_config(config: &ClusterConfig, unreachable_nodes: &BTreeSet<NodeId>) -> Self {
        let is_unreachable = |node| unreachable_nodes.contains(&node);
        let is_blocked = |planned: &&PlannedMove| is_unreachable(planned.destination);
        let started_moves = config.shards.iter().flat_map(|shard| [shard.joining, shard.leaving]);
        let mut move_count = started_moves.flatten().count();
        let mut destinations = BTreeSet::new();
        for row in 0..config.row_count {
            let mut moves = plan_row_moves(config, row, |_| false);
            if moves.iter().any(|planned| is_blocked(&planned)) {
                destinations
                    .extend(moves.iter().filter(is_blocked).map(|planned| planned.destination));
                moves = plan_row_moves(config, row, is_unreachable);
            }
            move_count += moves.iter().filter(|planned| !is_blocked(planned)).count();
        }
        Self { move_count, unreachable_destinations: destinations.into_iter().collect() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergeledger_client::NodeRecord;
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
        let moves = PendingMoves::from_config(
            config,
            &unreachable_ids.iter().copied().map(NodeId).collect(),
        );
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
