//! Lets the replicas outside the first `executing_row_count` rows copy effects instead of executing.
//!
//! The replica in row 0 is the source: it sends the effects of each block that it executes. A
//! copying replica applies them at once, even above the watermark, and executes while the source is
//! silent or behind.

use mergeledger_protocol::peer::{CopiedBlock, ReplicaMessage};
use mergeledger_types::{BlockNumber, MonotonicTime, ShardId};

use super::shard::CompletedBlock;
use crate::context::Context;

/// A replica that has executed a block may start the next before the source's effects arrive.
const MAX_SOURCE_LAG_BLOCK_COUNT: u64 = 2;

/// The progress of a copying replica's source. It stays at its default on an executing replica.
#[derive(Default)]
pub(super) struct EffectsSource {
    last_block: BlockNumber,
    arrival_time: Option<MonotonicTime>,
}

impl EffectsSource {
    pub fn record_block(&mut self, block: BlockNumber, now: MonotonicTime) {
        self.last_block = self.last_block.max(block);
        self.arrival_time = Some(now);
    }

    pub fn get_last_block(&self) -> BlockNumber {
        self.last_block
    }

    /// Returns whether the effects of `block` will probably arrive, so that executing it is wasted.
    pub fn is_block_expected(&self, block: BlockNumber, context: &Context) -> bool {
        let timeout = context.feed.config.block_interval + context.limits.takeover_timeout;
        (self.last_block + 1..=self.last_block + MAX_SOURCE_LAG_BLOCK_COUNT).contains(&block)
            && self.arrival_time.is_some_and(|time| !context.has_elapsed(time, timeout))
    }
}

/// Sends the effects of `completed` to the copying replicas, if this node is their source.
pub(super) fn send_effects(shard: ShardId, completed: &CompletedBlock, context: &mut Context) {
    let replicas = &context.feed.config.get_placement(shard).replicas;
    if replicas.first() != Some(&context.node) {
        return;
    }
    for &sibling in replicas.iter().skip(context.limits.executing_row_count) {
        let message = ReplicaMessage::Effects(CopiedBlock {
            block: completed.block,
            ranges: completed.ranges.clone(),
            entries: Vec::new(),
            effects: completed.effects.clone(),
        });
        context.outgoing.send_to_sibling(sibling, shard, message);
    }
}
