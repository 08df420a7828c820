//! Decides when this replica takes a shard's next archive step.
//!
//! The replicas need no messages for that. Each has a rank for the step, and waits that many
//! takeover timeouts. If several act at once, the create-only write and the sequencer select one.

use std::time::Duration;

use mergeledger_protocol::archive::{ArchivePosition, ShardArchive};
use mergeledger_storage::ArchiveTask;
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, ShardId};

use crate::context::Context;

/// A prime, which separates the offsets of a node's consecutive shards.
const STAGGER_MULTIPLIER: u64 = 7919;

/// Returns whether `recorded` lags by more than it does with a row down.
pub(super) fn is_archive_behind(recorded: ArchivePosition, context: &Context) -> bool {
    let max_lag = context.limits.archive.interval * 2 + context.limits.archive.takeover_timeout;
    recorded.block + context.feed.count_blocks(max_lag) < context.feed.watermark
}

#[derive(Default)]
pub(super) struct UploadSchedule {
    state: ShardArchive,
    /// When this replica acts, once a step is due.
    start_time: Option<MonotonicTime>,
}

impl UploadSchedule {
    /// Returns whether the recorded position has advanced.
    pub fn observe_state(&mut self, state: ShardArchive) -> bool {
        let previous = std::mem::replace(&mut self.state, state);
        self.start_time.take_if(|_| previous != state);
        previous.recorded != state.recorded
    }

    /// Returns the task with the time at which it became due.
    pub fn find_due_task(
        &mut self,
        lineage: Lineage,
        shard: ShardId,
        takeover_timeout: Duration,
        context: &Context,
    ) -> Option<(MonotonicTime, ArchiveTask)> {
        let (feed, limits) = (&context.feed, &context.limits.archive);
        let ShardArchive { recorded: base, proposed } = self.state;
        // The shards' periods are staggered, so that a node's transfers do not form a burst.
        let block_count = feed.count_period_blocks(limits.interval);
        let offset = u64::from(shard.0).wrapping_mul(STAGGER_MULTIPLIER) % block_count;
        let get_period = |block: BlockNumber| (block.0 + offset) / block_count;
        // Tails extend a restore point, so a new ledger needs its first one at once.
        let is_due = proposed.is_some()
            || (base.block.0 == 0 && feed.watermark.0 > 0)
            || get_period(feed.watermark) > get_period(base.block)
            || (base.block + 1..=feed.watermark).contains(&feed.archive.requested_block);
        let delay = takeover_timeout * self.find_rank(shard, context).filter(|_| is_due)?;
        let start_time = *self.start_time.get_or_insert(context.now + delay);
        let task = ArchiveTask {
            lineage,
            base,
            proposed: proposed.map(|(position, _)| position),
            may_rewrite_object: !self.has_sibling_proposal(shard, context),
            watermark: feed.watermark,
            object_bytes: limits.object_bytes,
        };
        (context.now >= start_time).then_some((start_time, task))
    }

    /// While the proposer is a replica, only it may write the object again: a verifier that misses the
    /// object may not share the proposer's archive.
    fn has_sibling_proposal(&self, shard: ShardId, context: &Context) -> bool {
        self.state.proposed.is_some_and(|(_, node)| {
            node != context.node
                && context.feed.config.get_placement(shard).replicas.contains(&node)
        })
    }

    /// The step is repeated if it failed or its vote is lost.
    pub fn set_retry_time(&mut self, time: MonotonicTime) {
        self.start_time = Some(time);
    }

    /// The shard selects the row that uploads, and the next row verifies.
    fn find_rank(&self, shard: ShardId, context: &Context) -> Option<u32> {
        let replicas = &context.feed.config.get_placement(shard).replicas;
        let find_row = |node| replicas.iter().position(|&replica| replica == node);
        let proposer_row = self.state.proposed.and_then(|(_, node)| find_row(node));
        let first_row = proposer_row.map_or(shard.to_index(), |row| row + 1) % replicas.len();
        Some(((find_row(context.node)? + replicas.len() - first_row) % replicas.len()) as u32)
    }
}
