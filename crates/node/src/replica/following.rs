//! The effects that a replica pushes to a sibling that does not execute, as each block finishes.
//!
//! The follower applies them only once the watermark passes their block. So it can still execute any
//! block whose messages another shard may need.

use std::collections::BTreeMap;

use mergeledger_protocol::peer::{CopiedBlock, ReplicaMessage};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::membership::list_siblings;
use crate::completed_block::CompletedBlock;
use crate::context::Context;

/// The sending side: each follower's last subscribed block.
#[derive(Default)]
pub(super) struct Followers(BTreeMap<NodeId, BlockNumber>);

impl Followers {
    /// `last_block` is `None` if `follower` has chosen another source.
    pub fn update_follower(&mut self, follower: NodeId, last_block: Option<BlockNumber>) {
        self.0.insert(follower, last_block.unwrap_or_default());
    }

    pub fn push_effects(
        &mut self,
        shard: ShardId,
        completed: &CompletedBlock,
        context: &mut Context,
    ) {
        self.0.retain(|_, last_block| *last_block >= completed.block);
        for &follower in self.0.keys() {
            if context.outgoing.links.is_congested(follower) {
                continue;
            }
            let block = CopiedBlock {
                block: completed.block,
                ranges: completed.ranges.clone(),
                entries: Vec::new(),
                effects: completed.effects.clone(),
            };
            context.outgoing.send_to_sibling(follower, shard, ReplicaMessage::Effects(block));
        }
    }
}

/// The receiving side.
pub(super) struct EffectsSubscription {
    shard: ShardId,
    /// Selects the source among the executing siblings.
    source_index: usize,
    source: Option<NodeId>,
    /// The source may have finished earlier blocks before the subscription reached it.
    first_block: BlockNumber,
    last_block: BlockNumber,
    pushed_blocks: BTreeMap<BlockNumber, CopiedBlock>,
}

impl EffectsSubscription {
    pub fn new(shard: ShardId) -> Self {
        let (source, first_block, last_block, pushed_blocks) = Default::default();
        // The other sibling is the shard's substitute in the exchange.
        let source_index = shard.to_index() + 1;
        Self { shard, source_index, source, first_block, last_block, pushed_blocks }
    }

    /// Sends nothing while the source is unchanged and half of the subscription remains.
    pub fn renew_subscription(&mut self, context: &mut Context) {
        let (feed, block_count) = (&context.feed, context.get_buffer_window() / 2);
        let mut executors = (feed.config.get_placement(self.shard).replicas.iter().copied())
            .filter(|&node| node != context.node && !feed.routes.is_substituted(node));
        let index = self.source_index.checked_rem(executors.clone().count());
        let Some(source) = index.and_then(|index| executors.nth(index)) else { return };
        if self.source != Some(source) || self.last_block < feed.last_block {
            self.first_block = feed.last_block + 1;
        } else if self.last_block > feed.last_block + block_count / 2 {
            return;
        }
        (self.source, self.last_block) = (Some(source), feed.last_block + block_count);
        for sibling in list_siblings(self.shard, context) {
            let message = ReplicaMessage::Follow { last_block: self.last_block, source };
            context.outgoing.send_to_sibling(sibling, self.shard, message);
        }
    }

    pub fn is_push_expected(&self, block: BlockNumber) -> bool {
        (self.first_block..=self.last_block).contains(&block)
    }

    /// Selects another source if this one has failed to push `block`.
    pub fn handle_overdue_block(&mut self, block: BlockNumber) {
        if self.is_push_expected(block) && !self.pushed_blocks.contains_key(&block) {
            (self.source_index, self.source) = (self.source_index + 1, None);
        }
    }

    pub fn insert_block(&mut self, block: CopiedBlock, context: &Context) {
        if block.block <= self.last_block {
            self.pushed_blocks.insert(block.block, block);
        }
        if self.pushed_blocks.len() as u64 > context.get_buffer_window() {
            self.pushed_blocks.pop_first();
        }
    }

    /// Returns the blocks up to `last_block` for which `is_ready` holds.
    pub fn take_blocks(
        &mut self,
        last_block: BlockNumber,
        mut is_ready: impl FnMut(&CopiedBlock) -> bool,
    ) -> Vec<CopiedBlock> {
        let blocks = self.pushed_blocks.extract_if(..=last_block, |_, block| is_ready(block));
        blocks.map(|(_, pushed)| pushed).collect()
    }
}
