//! The sequencer leader's choice of the nodes that carry the exchange.

use mergeledger_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::config::{ClusterConfig, ShardPlacement};

/// Sent with each cut, and used for that block. Routes never change a result, so they are not
/// replicated: nodes that disagree on them lose only time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Routes {
    /// Slow or silent nodes. Nobody waits for their rounds.
    pub substituted_nodes: Vec<NodeId>,
}

impl Routes {
    pub fn is_substituted(&self, node: NodeId) -> bool {
        self.substituted_nodes.contains(&node)
    }

    /// Returns the node that sends the messages of `shard` to `row`: the row's own replica, or its
    /// *substitute*. The siblings of a substituted node take its shards in turn.
    pub fn find_sender(&self, config: &ClusterConfig, shard: ShardId, row: u8) -> NodeId {
        let replicas = &config.get_placement(shard).replicas;
        let row_replica = replicas[usize::from(row)];
        // The only node of a row sends to nobody, so its substitution only moves its clients.
        let is_row_replica =
            |placement: &ShardPlacement| placement.replicas[usize::from(row)] == row_replica;
        if !self.is_substituted(row_replica) || config.shards.iter().all(is_row_replica) {
            return row_replica;
        }
        let siblings = replicas.iter().copied().filter(|&node| !self.is_substituted(node));
        let index = shard.to_index().checked_rem(siblings.clone().count());
        index.and_then(|index| siblings.clone().nth(index)).unwrap_or(row_replica)
    }
}
