//! Checks the objects that a read, the scrub or a sibling has found missing or corrupt, without delay.
//!
//! A check repairs the object if this replica has its blocks. Otherwise it asks the siblings, and the
//! shard's oldest loss is reported and checked again until it is repaired or declared.

use std::collections::BTreeMap;

use mergeledger_protocol::archive::{ArchiveMessage, ShardBlocks};
use mergeledger_storage::{
    ArchiveFailure, ChainPosition, HistoryObjectId, LinkCheck, LinkState, StorageError,
};
use mergeledger_types::{BlockNumber, MonotonicTime, ShardId};

use super::errors::{ArchiveErrors, ErrorSource};
use super::handover::send_archive_message;
use crate::context::Context;

/// A request that finds the queue full is dropped. The read or sibling that needs it repeats it.
const MAX_QUEUED_CHECK_COUNT: usize = 64;
/// A block is checked at most once per this many archive intervals.
const RECHECK_INTERVAL_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct RepairQueue {
    positions: BTreeMap<BlockNumber, ChainPosition>,
    /// Of the recent checks.
    check_times: BTreeMap<BlockNumber, MonotonicTime>,
    first_lost_block: Option<BlockNumber>,
    /// The block of the last backup request.
    requested_block: BlockNumber,
    /// What the check of `first_lost_block` has found.
    pub lost_blocks: Option<ShardBlocks>,
}

impl RepairQueue {
    pub fn request_check(&mut self, position: ChainPosition) {
        if self.positions.len() < MAX_QUEUED_CHECK_COUNT
            && !self.check_times.contains_key(&position.block)
        {
            self.positions.entry(position.block).or_insert(position);
        }
    }

    pub fn has_loss(&self) -> bool {
        self.first_lost_block.is_some()
    }

    /// The position stays queued until its check has a result.
    pub fn find_due_position(
        &mut self,
        shard: ShardId,
        context: &Context,
    ) -> Option<ChainPosition> {
        let interval = context.limits.archive.interval * RECHECK_INTERVAL_COUNT;
        self.check_times.retain(|_, time| !context.has_elapsed(*time, interval));
        // A backup waits for the checks, which a declaration may have made obsolete.
        let requested_block = context.feed.archive.requested_block;
        if std::mem::replace(&mut self.requested_block, requested_block) != requested_block {
            self.check_times.clear();
        }
        self.first_lost_block.into_iter().for_each(|block| self.request_check(block.into()));
        let recorded_blocks =
            BlockNumber(1)..=context.feed.archive.get_position(shard).object_block;
        self.positions.retain(|block, _| recorded_blocks.contains(block));
        self.positions.values().next().copied()
    }

    /// Takes the result of any check at `block`. Returns whether it has ended the reported loss.
    pub fn record_check(
        &mut self,
        (shard, block): (ShardId, BlockNumber),
        LinkCheck { state, next_cursor, .. }: LinkCheck,
        errors: &mut ArchiveErrors,
        context: &mut Context,
    ) -> bool {
        let is_lost = matches!(state, LinkState::Lost(_));
        let is_reported = self.first_lost_block == Some(block);
        if self.positions.remove(&block).is_some() || is_lost {
            self.check_times.insert(block, context.now);
        }
        // The next link is often affected too.
        if matches!(state, LinkState::Repaired) || is_lost != is_reported {
            self.request_check(next_cursor.into());
        }
        let LinkState::Lost(error) = state else {
            if is_reported {
                (self.first_lost_block, self.lost_blocks) = (None, None);
                errors.clear_error(shard, ErrorSource::Loss);
            }
            return is_reported;
        };
        request_checks(shard, block, context);
        if self.first_lost_block.is_none_or(|first_block| block <= first_block) {
            (self.first_lost_block, self.lost_blocks) = (Some(block), find_lost_blocks(&error));
            errors.record_result::<()>(shard, ErrorSource::Loss, Err(error), context);
        }
        false
    }
}

fn find_lost_blocks(error: &StorageError) -> Option<ShardBlocks> {
    let StorageError::Archive { object_name, failure: ArchiveFailure::Lost { last_block, .. } } =
        error
    else {
        return None;
    };
    let HistoryObjectId { lineage, shard, first_block } = object_name.parse().ok()?;
    Some(ShardBlocks { lineage, shard, first_block, last_block: *last_block })
}

/// Makes every holder of `shard`, which may include this node, check the archive at `block`.
pub(crate) fn request_checks(shard: ShardId, block: BlockNumber, context: &mut Context) {
    for node in Vec::from_iter(context.feed.config.get_placement(shard).iter_holders()) {
        send_archive_message(node, shard, ArchiveMessage::CheckBlock(block), context);
    }
}
