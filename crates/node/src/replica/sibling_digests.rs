//! Exchanges digests with the siblings, so that results need not wait for the watermark.
//!
//! A block is *verified* once a sibling or the watermark has this replica's digest of it. Only then
//! may a client depend on it. Above the watermark no replica copies, so that takes two executions.
//! A difference raises an alert and decides nothing: the committed digest does.

use std::collections::BTreeMap;

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::membership::list_siblings;
use crate::context::Context;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// Of the digests that no sibling waits for, one in this many is sent. It renews a log lease.
const SEND_INTERVAL_BLOCK_COUNT: u64 = 4;

#[derive(Default)]
pub(super) struct SiblingDigests {
    shard: ShardId,
    /// From active replicas, of unfinished blocks.
    early_digests: BTreeMap<BlockNumber, BTreeMap<NodeId, ShardDigest>>,
    /// Of the last finished block.
    newest: Option<(BlockNumber, ShardDigest)>,
    is_send_due: bool,
    /// The block of the last digest that was sent, and when that was.
    last_sent: (BlockNumber, MonotonicTime),
    /// At most the last finished block.
    verified_block: BlockNumber,
    /// A sibling's digest of this block differs. It advances only once it is verified.
    disputed_block: BlockNumber,
}

impl SiblingDigests {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, ..Self::default() }
    }

    pub fn get_verified_block(&self) -> BlockNumber {
        self.verified_block
    }

    pub fn mark_verified(&mut self, block: BlockNumber) {
        self.verified_block = self.verified_block.max(block);
    }

    /// Returns whether a sibling contradicts a block that no other replica has verified.
    pub fn is_disputed(&self) -> bool {
        self.disputed_block > self.verified_block
    }

    /// Replies wait for the digest, so it is sent at once.
    pub fn record_own_digest(
        &mut self,
        (block, digest): (BlockNumber, ShardDigest),
        context: &mut Context,
    ) {
        let previous = self.newest.replace((block, digest));
        let is_unchanged = context.feed.is_block_idle(block)
            && self.verified_block + 1 == block
            && previous.is_some_and(|(_, previous)| previous.state == digest.state);
        #[cfg(feature = "planted-bugs")]
        let is_unchanged = is_unchanged || is_planted(PlantedBug::OneExecutionIsVerified);
        if is_unchanged || !context.needs_verification(self.shard) {
            self.mark_verified(block);
        }
        let early_digests = self.early_digests.remove(&block).unwrap_or_default();
        for (&sibling, &other) in &early_digests {
            self.record_comparison(sibling, block, other == digest, context);
        }
        self.is_send_due |= block.0.is_multiple_of(SEND_INTERVAL_BLOCK_COUNT);
        if block > context.feed.watermark && (!is_unchanged || !early_digests.is_empty()) {
            self.send_digest(context);
        }
    }

    /// `own_digest` is this replica's of `block`. The sibling may wait for it, if it was lost.
    pub fn handle_sibling_digest(
        &mut self,
        sibling: NodeId,
        (block, digest): (BlockNumber, ShardDigest),
        own_digest: Option<ShardDigest>,
        context: &mut Context,
    ) {
        if context.feed.config.get_placement(self.shard).replicas.contains(&sibling) {
            match own_digest {
                Some(own) => self.record_comparison(sibling, block, own == digest, context),
                None => _ = self.early_digests.entry(block).or_default().insert(sibling, digest),
            }
        }
        if self.early_digests.len() as u64 > 2 * context.get_buffer_window() {
            self.early_digests.pop_first();
        }
        if block > context.feed.watermark
            && own_digest.is_some()
            && (self.last_sent.0 < block || self.is_resend_due(context))
        {
            self.send_digest(context);
        }
    }

    /// Repeats the newest digest until it is verified, which makes the siblings repeat theirs.
    pub fn resend_unverified_digest(&mut self, context: &mut Context) {
        let is_awaited = |block| block > self.verified_block && block > context.feed.watermark;
        if self.newest.is_some_and(|(block, _)| is_awaited(block)) && self.is_resend_due(context) {
            self.send_digest(context);
        }
    }

    /// Called at a flush, when frames go to the siblings anyway.
    pub fn send_due_digest(&mut self, context: &mut Context) {
        if self.is_send_due {
            self.send_digest(context);
        }
    }

    fn is_resend_due(&self, context: &Context) -> bool {
        context.has_elapsed(self.last_sent.1, context.limits.retransmit_timeout)
    }

    fn send_digest(&mut self, context: &mut Context) {
        let Some((block, digest)) = self.newest else { return };
        (self.is_send_due, self.last_sent) = (false, (block, context.now));
        for sibling in list_siblings(self.shard, context) {
            let message = ReplicaMessage::Digest { block, digest };
            context.outgoing.send_to_sibling(sibling, self.shard, message);
        }
    }

    fn record_comparison(
        &mut self,
        sibling: NodeId,
        block: BlockNumber,
        is_equal: bool,
        context: &mut Context,
    ) {
        if is_equal {
            self.mark_verified(block);
        } else if block > self.disputed_block && !self.is_disputed() {
            tracing::error!(shard = %self.shard, %block, %sibling, "replicas have different digests");
            context.counters.digest_tie_count += 1;
            self.disputed_block = block;
        }
    }
}
