//! How the messages of a block reach the nodes of each row: directly, or through the relays of a grid.
//!
//! A layout is a pure function of the configuration and the routes that came with the block's cut,
//! so nodes agree on it even while they work on different blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mergeledger_protocol::routes::Routes;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::find_row;
use super::grid::{Grid, count_saved_frames};
use crate::context::Context;

/// The substitutes that each send all rounds of a shard. With only one, a row would wait for every stall
/// of every row that supplies it. See `journal/rounds-between-rows.md`.
const SUBSTITUTE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Layouts {
    /// The layout of the blocks before the first of `changes`.
    oldest: Layout,
    /// By first block.
    changes: BTreeMap<BlockNumber, Layout>,
    /// The configuration version and the routes of the newest layout.
    inputs: Option<(u64, Arc<Routes>)>,
}

#[derive(Default)]
pub(super) struct Layout {
    pub own_row: RowLayout,
    /// The rows in which this node is a substitute.
    pub other_rows: Vec<RowLayout>,
    /// The sources whose bundles this node forwards to its group as a relay.
    pub relayed_sources: BTreeSet<ShardId>,
}

#[derive(Default)]
pub(super) struct RowLayout {
    /// The shards that each node of the row executes.
    pub targets: BTreeMap<NodeId, Vec<ShardId>>,
    /// The shards that this node sends to the row, by the row's node whose position it takes.
    pub sent_shards: BTreeMap<NodeId, BTreeSet<ShardId>>,
    /// `None` if even an empty round is faster without relays.
    pub grid: Option<Grid>,
    /// Sending a larger round twice would take longer than the frames that relays save.
    pub max_relayed_bytes: usize,
}

impl Layouts {
    /// Applies the feed's configuration and routes from `first_block` on.
    pub fn update_layout(&mut self, first_block: BlockNumber, context: &Context) {
        let inputs = Some((context.feed.config.version, Arc::clone(&context.feed.routes)));
        if self.inputs.is_none() {
            self.oldest = Layout::new(context);
        } else if self.inputs != inputs {
            self.changes.insert(first_block, Layout::new(context));
        }
        self.inputs = inputs;
    }

    pub fn get_layout(&self, block: BlockNumber) -> &Layout {
        self.changes.range(..=block).next_back().map_or(&self.oldest, |(_, layout)| layout)
    }

    pub fn get_newest_layout(&self) -> &Layout {
        self.changes.values().next_back().unwrap_or(&self.oldest)
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        while let Some(entry) = self.changes.first_entry().filter(|entry| *entry.key() <= block) {
            self.oldest = entry.remove();
        }
    }
}

impl Layout {
    fn new(context: &Context) -> Self {
        let config = &context.feed.config;
        let Some(row) = find_row(context.node, context) else { return Self::default() };
        let own_row = RowLayout::new(row, context);
        let other_rows = (0..config.row_count).filter(|&other| other != row);
        let find_relay = |row_replica| own_row.grid.as_ref()?.find_relay(row_replica, context.node);
        Self {
            other_rows: other_rows
                .map(|row| RowLayout::new(row, context))
                .filter(|layout| !layout.sent_shards.is_empty())
                .collect(),
            relayed_sources: (config.iter_row_replicas(row))
                .filter(|&(_, row_replica)| find_relay(row_replica) == Some(context.node))
                .map(|(shard, _)| shard)
                .collect(),
            own_row,
        }
    }

    /// Yields one target of each other row to which this node pushes the rounds of `source`.
    pub fn iter_substitution_targets(&self, source: ShardId) -> impl Iterator<Item = NodeId> {
        (self.other_rows.iter()).filter_map(move |row| {
            row.targets.keys().copied().find(|&it| row.is_pushed(source, it))
        })
    }

    fn iter_rows(&self) -> impl Iterator<Item = &RowLayout> {
        [&self.own_row].into_iter().chain(&self.other_rows)
    }

    /// Returns whether this node pushes every round of `source` to `node` in one hop.
    pub fn is_pushed_directly(&self, source: ShardId, node: NodeId) -> bool {
        self.iter_rows().any(|row| row.grid.is_none() && row.is_pushed(source, node))
    }

    /// Returns whether this node pushes the rounds of `source` to `node`, directly or through a relay.
    pub fn is_pushed(&self, source: ShardId, node: NodeId) -> bool {
        self.iter_rows().any(|row| row.is_pushed(source, node))
    }
}

impl RowLayout {
    fn is_pushed(&self, source: ShardId, node: NodeId) -> bool {
        self.targets.get(&node).is_some_and(|shards| !shards.is_empty())
            && self.sent_shards.values().any(|shards| shards.contains(&source))
    }

    fn new(row: u8, context: &Context) -> Self {
        let (config, routes) = (&context.feed.config, &context.feed.routes);
        let (mut targets, mut sent_shards) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for (shard, _) in config.iter_row_replicas(row) {
            for holder in config.get_placement(shard).iter_holders() {
                if find_row(holder, context) == Some(row) {
                    let is_executed = !context.feed.is_following(holder);
                    targets.entry(holder).or_default().extend(is_executed.then_some(shard));
                }
            }
        }
        let limits = &context.limits;
        let max_relayed_bytes = (count_saved_frames(targets.len()) * limits.frame_cost_bytes)
            .saturating_sub(limits.hop_cost_bytes * limits.worker_count.get());
        // A relay would forward each late copy in frames of its own.
        let sender_count = if max_relayed_bytes > 0 { 1 } else { SUBSTITUTE_COUNT };
        for (shard, row_replica) in config.iter_row_replicas(row) {
            let senders = routes.list_senders(config, shard, row);
            if senders.iter().take(sender_count).any(|&sender| sender == context.node) {
                sent_shards.entry(row_replica).or_default().insert(shard);
            }
        }
        Self {
            grid: (max_relayed_bytes > 0)
                .then(|| Grid::new(targets.keys().copied().collect(), routes)),
            max_relayed_bytes,
            targets,
            sent_shards,
        }
    }
}
