//! A replica's checkpoint, and the segments of the node's log that it still needs.

use std::time::Duration;

use mergeledger_storage::StorageError;
use mergeledger_types::{BlockNumber, MonotonicTime};

use super::{Phase, Replica};
use crate::context::Context;
use crate::limits::STORAGE_RETRY_INTERVAL;

/// Read errors that last this long count as a bad sector.
const READ_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
const CHECKPOINT_REREAD_INTERVAL: Duration = Duration::from_secs(5);

impl Replica {
    pub fn request_checkpoint(&mut self) {
        if let Phase::Open(open) = &mut self.phase {
            open.maintenance.request_checkpoint();
        }
    }

    /// Returns the block of the current checkpoint, if a newer one could start now.
    pub fn get_replaceable_checkpoint_block(&self) -> Option<BlockNumber> {
        let open = self.get_open_shard()?;
        let has_changed = open.execution.get_finished_block() > self.checkpoint.block;
        (has_changed && !open.maintenance.is_checkpoint_pending()).then_some(self.checkpoint.block)
    }

    pub fn get_checkpoint_bytes(&self) -> u64 {
        self.checkpoint.byte_count
    }

    /// Excludes the unflushed history, which the checkpoint also holds.
    pub fn estimate_checkpoint_state_bytes(&self) -> u64 {
        self.checkpoint.byte_count.min(self.get_account_table_bytes())
    }

    pub fn get_account_table_bytes(&self) -> u64 {
        self.get_open_shard().map_or(0, |open| open.account_table_bytes)
    }

    pub fn find_oldest_needed_segment(&self) -> Option<u64> {
        if self.checkpoint.omits_actors {
            return self.log.find_oldest_needed_segment(BlockNumber(0), &Default::default());
        }
        self.log.find_oldest_needed_segment(self.checkpoint.block, &self.checkpoint.frontier)
    }

    pub fn find_checkpoint_omission(&self) -> Option<&'static str> {
        self.get_open_shard()?.shard.lock_state().ledger.find_checkpoint_omission()
    }

    pub fn has_migrated_actors(&self) -> bool {
        let is_repaired = self.get_open_shard().is_some_and(|it| it.actor_repair.is_complete());
        self.is_removed() || is_repaired && !self.checkpoint.omits_actors
    }

    pub fn find_oldest_leased_segment(&self, now: MonotonicTime) -> Option<u64> {
        self.log.find_oldest_segment_from(self.log_leases.find_first_block(now)?)
    }

    pub fn relog_pending_entries(&self, segment: u64, context: &mut Context) {
        self.log.relog_pending_entries(segment, &self.checkpoint.frontier, &mut context.log);
    }

    pub fn remove_segments_before(&mut self, segment: u64) {
        self.log.remove_segments_before(segment);
    }

    /// Returns whether opening the shard may give up files that are unreadable, or listed only in one that is.
    pub(super) fn may_discard_files(&self, context: &Context) -> bool {
        let is_permanent = |time| context.has_elapsed(time, READ_ERROR_TIMEOUT);
        !self.is_active()
            || self.first_read_error_time.is_some_and(is_permanent) && self.has_sibling(context)
    }

    /// Only a sibling that has matched the committed digest responds.
    fn has_sibling(&self, context: &Context) -> bool {
        self.pings.count_responsive_siblings(self.id, context) > 0
    }

    pub(super) fn retry_opening(&mut self, error: &StorageError, context: &mut Context) {
        if self.first_read_error_time.is_none() {
            tracing::error!(shard = %self.id, %error, "cannot open the shard; retrying");
            self.first_read_error_time = Some(context.now);
        }
        self.enter_phase(Phase::Closed(context.now + STORAGE_RETRY_INTERVAL), context);
    }

    /// Loads a checkpoint that a repair has made usable, or replaces a corrupt or incomplete one from memory.
    pub(super) fn repair_checkpoint(&mut self, context: &mut Context) {
        let Some(open) = self.get_open_shard() else { return };
        let (store, finished_block) = (&open.shard.store, self.get_finished_block());
        if store.is_closed() || store.find_restored_checkpoint_block() > Some(finished_block) {
            self.enter_phase(Phase::Closed(context.now), context);
        } else if self.checkpoint.omits_actors
            || store.has_corrupt_checkpoint() && finished_block > BlockNumber(0)
        {
            self.request_checkpoint();
        } else if store.has_corrupt_checkpoint()
            && self.is_active()
            && context.has_elapsed(self.open_time, CHECKPOINT_REREAD_INTERVAL)
            && self.has_gap_before(context.feed.watermark)
            && !self.has_sibling(context)
        {
            // Nothing else has the state, and the next read may succeed.
            self.enter_phase(Phase::Closed(context.now), context);
        }
    }
}
