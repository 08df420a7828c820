//! The sequencer leader's choice of the nodes that carry the exchange.

use mergeledger_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::config::ClusterConfig;

/// A round leaves its row only once this many replicas agree on it. With as many intact rows, no round
/// waits for a row that has a substituted node.
pub const CONFIRMING_ROW_COUNT: usize = 2;

/// One bit per row number.
#[derive(Clone, Copy)]
pub struct RowSet(u8);

impl RowSet {
    /// Returns the rows below `row_count`.
    pub fn from_count(row_count: u8) -> Self {
        Self(1u8.unbounded_shl(row_count.into()).wrapping_sub(1))
    }

    pub fn exclude_row(self, row: u8) -> Self {
        Self(self.0 & !1u8.unbounded_shl(row.into()))
    }

    pub fn contains(self, row: u8) -> bool {
        self.exclude_row(row).0 != self.0
    }

    pub fn count_rows(self) -> usize {
        self.0.count_ones() as usize
    }
}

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

    /// Returns the rows without a substituted node, whose rounds never wait for another row.
    pub fn find_intact_rows(&self, config: &ClusterConfig) -> RowSet {
        let records = self.substituted_nodes.iter().filter_map(|&node| config.find_node(node));
        records.fold(RowSet::from_count(config.row_count), |rows, it| rows.exclude_row(it.row))
    }

    /// Returns the nodes that can send the messages of `shard` to `row`: the row's own replica, or its
    /// *substitutes*, in order of preference. That order rotates with `shard`, which spreads the load.
    ///
    /// Two intact rows confirm each other's rounds, so `row` trails them by a constant delay. With only
    /// one, every round needs a replica of a row that is not intact. That replica is then the
    /// substitute, because the intact row's digest is already there: a round takes one hop, not two.
    pub fn list_senders(&self, config: &ClusterConfig, shard: ShardId, row: u8) -> Vec<NodeId> {
        let replicas = &config.get_placement(shard).replicas;
        let row_replica = replicas[usize::from(row)];
        // The only node of a row sends to nobody, so its substitution only moves its clients.
        if !self.is_substituted(row_replica)
            || config.iter_row_replicas(row).all(|(_, node)| node == row_replica)
        {
            return vec![row_replica];
        }
        let intact_rows = self.find_intact_rows(config);
        let is_eligible = |&node: &NodeId| {
            let is_intact = config.find_node(node).is_some_and(|it| intact_rows.contains(it.row));
            is_intact == (intact_rows.count_rows() >= CONFIRMING_ROW_COUNT)
        };
        let siblings = replicas.iter().copied().filter(|&node| !self.is_substituted(node));
        let mut senders = Vec::from_iter(siblings.clone().filter(is_eligible));
        if senders.is_empty() {
            senders.extend(siblings);
        }
        let Some(first_index) = shard.to_index().checked_rem(senders.len()) else {
            return vec![row_replica];
        };
        senders.rotate_left(first_index);
        senders
    }
}
