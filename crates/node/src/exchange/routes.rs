//! How a node's pushes reach the nodes of its row: directly, or through the relays of a grid.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::peer::RoundId;
use mergeledger_types::{NodeId, ShardId};

use super::grid::Grid;
use super::{find_home, find_row};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Routes {
    /// The shards that each node of this row holds, this node included.
    targets: BTreeMap<NodeId, Vec<ShardId>>,
    grid: Option<Grid>,
}

impl Routes {
    pub fn new(context: &Context) -> Self {
        let config = &context.feed.config;
        let own_row = find_row(context.node, context);
        let mut targets = BTreeMap::<_, Vec<_>>::new();
        for shard in config.get_shard_count().iter_shards() {
            for holder in config.get_placement(shard).iter_holders() {
                if find_row(holder, context) == own_row {
                    targets.entry(holder).or_default().push(shard);
                }
            }
        }
        Self { grid: Grid::new(targets.keys().copied().collect(), &context.limits), targets }
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = (NodeId, &[ShardId])> {
        self.targets.iter().map(|(&target, shards)| (target, shards.as_slice()))
    }

    /// Returns the number of nodes of this row that hold a shard.
    pub fn get_row_size(&self) -> usize {
        self.targets.len()
    }

    pub fn has_relays(&self) -> bool {
        self.grid.is_some()
    }

    /// Returns whether this node pushes every round to `node` without a relay.
    pub fn is_direct_target(&self, node: NodeId) -> bool {
        !self.has_relays() && self.targets.contains_key(&node)
    }

    /// Returns `None` if this node pushes `round` to `target` directly.
    pub fn find_relay(&self, target: NodeId, round: RoundId, context: &Context) -> Option<NodeId> {
        let grid = self.grid.as_ref().filter(|grid| grid.is_round_relayed(round))?;
        grid.find_relay(context.node, target)
    }

    /// Returns the source shards whose bundles this node forwards to its group.
    pub fn list_relayed_sources(&self, context: &Context) -> BTreeSet<ShardId> {
        let find_relay =
            |source| self.grid.as_ref()?.find_relay(find_home(source, context)?, context.node);
        let shards = context.feed.config.get_shard_count().iter_shards();
        shards.filter(|&source| find_relay(source) == Some(context.node)).collect()
    }
}
