//! The phases of a replica that depend on the archive's verification before a move.

use std::sync::Arc;

use mergeledger_storage::{ShardStore, StorageError};
use mergeledger_types::{BlockNumber, MonotonicTime};

use super::{Phase, Replica, ReplicaEvent, Shard, ShardError, Work};
use crate::context::Context;
use crate::log::ShardLog;

/// The history of a shard that the node no longer holds.
pub(super) enum Release {
    /// The log may have the only copy of its newest blocks. With the shard, if that is open.
    Logged(Option<Arc<Shard>>),
    Stored(ShardStore),
}

impl Replica {
    /// Unlike [`Self::get_store`], also in the phases without a ledger.
    pub fn find_history_store(&self) -> Option<&ShardStore> {
        let store = match &self.phase {
            Phase::Receiving(transfer) => Some(transfer.get_store()),
            Phase::Releasing(Release::Stored(store)) => Some(store),
            _ => self.get_store(),
        };
        store.filter(|store| !store.is_closed())
    }

    pub fn set_handover_block(&mut self, block: BlockNumber) {
        self.handover_block = block;
    }

    pub fn is_releasing_history(&self) -> bool {
        matches!(self.phase, Phase::Releasing(_))
    }

    /// The archive or the replica's successor must have its blocks.
    pub fn start_removal(&mut self, context: &mut Context) {
        assert!(self.is_releasing_history(), "the node still holds shard {}", self.id);
        self.enter_phase(Phase::Removing, context);
    }

    pub(super) fn is_handover_complete(&self) -> bool {
        let first_block = self.get_store().map(ShardStore::get_first_local_block);
        first_block.is_some_and(|block| block.saturating_sub(1) <= self.handover_block)
    }

    pub(super) fn update_ownership(&mut self, context: &mut Context) {
        let is_held = context.feed.config.get_placement(self.id).has_holder(context.node);
        let phase = match (&self.phase, is_held) {
            (Phase::Discarding | Phase::Diverged, _) => return,
            (Phase::Releasing(_), true) => Phase::Closed(context.now),
            (_, true) | (Phase::Releasing(_) | Phase::Removing | Phase::Removed, false) => return,
            _ if context.store.has_archive() => {
                let shard = self.get_open_shard().map(|open| Arc::clone(&open.shard));
                Phase::Releasing(Release::Logged(shard))
            }
            _ => {
                self.log = ShardLog::default();
                Phase::Removing
            }
        };
        self.enter_phase(phase, context);
    }

    /// Moves the logged blocks into a checkpoint, so that they can repair the archive without the log.
    pub(super) fn create_release_work(&self, context: &Context) -> Option<Work> {
        let open_shard = match &self.phase {
            Phase::Releasing(Release::Logged(shard)) => {
                shard.clone().filter(|it| !it.store.is_closed())
            }
            Phase::Releasing(Release::Stored(store)) if store.is_closed() => None,
            _ => return None,
        };
        let (watermark, now) = (context.feed.watermark, context.now);
        if open_shard.as_ref().is_some_and(|shard| shard.store.get_last_block() > watermark) {
            return None;
        }
        let (log, load_shard) = (self.log.clone(), self.create_shard_loader(context));
        let (epoch, start_block) = self.membership.get_epoch_start();
        let store_blocks = move || {
            let shard = open_shard.map_or_else(|| load_shard().map(|(shard, _)| shard), Ok)?;
            let block = apply_logged_blocks(&shard, &log, watermark, now)?;
            let store = shard.store.clone();
            if block <= store.get_checkpoint_block().unwrap_or_default() {
                return Ok(store);
            }
            let (extent, bytes) = shard.encode_checkpoint(epoch, start_block);
            match store.write_checkpoint(extent.block, &bytes) {
                // The blocks are in memory, and only the removal frees space or a corrupt file.
                Ok(_) | Err(StorageError::NoSpace) => Ok(store),
                Err(error) if error.is_read_failure() => Ok(store),
                Err(error) => Err(error.into()),
            }
        };
        Some(Box::new(move || ReplicaEvent::HistoryStored(store_blocks())))
    }

    pub(super) fn handle_history_stored(&mut self, store: ShardStore) {
        // If the checkpoint has failed, only the log has the newest blocks after a restart.
        let block = store.get_last_block();
        if store.get_checkpoint_block() >= Some(block) || !self.log.has_block(block) {
            self.log = ShardLog::default();
        }
        self.phase = Phase::Releasing(Release::Stored(store));
    }
}

/// Returns the ledger's block. No block after a corrupt record can be computed.
fn apply_logged_blocks(
    shard: &Shard,
    log: &ShardLog,
    watermark: BlockNumber,
    now: MonotonicTime,
) -> Result<BlockNumber, ShardError> {
    // After a restart, the history's segments may extend beyond the ledger's checkpoint.
    let mut block = shard.lock_state().ledger.get_block();
    for source in log.find_blocks(block + 1, watermark, usize::MAX) {
        match shard.apply_block(source, now) {
            Ok(completed) => block = completed.block,
            Err(error @ (ShardError::LostRecord(_) | ShardError::RejectedEffects(_))) => {
                tracing::warn!(shard = %shard.id, %block, ?error, "the log of a moved replica is corrupt after this block");
                break;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(block)
}
