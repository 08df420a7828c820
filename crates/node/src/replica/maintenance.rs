//! One shard's checkpoints, history flushes and scrub steps.
//!
//! A checkpoint is encoded at a finished block, and written only once the replica has matched a
//! committed digest of that block or a later one. So one on disk is always usable, and one is enough.

use std::sync::Arc;

use mergeledger_types::{BlockNumber, MonotonicTime};

use super::membership::Membership;
use super::shard::{CheckpointExtent, Shard};
use super::{ReplicaEvent, Work};
use crate::context::Context;
use crate::limits::STORAGE_RETRY_INTERVAL;

#[derive(Default)]
pub(super) struct Maintenance {
    checkpoint: CheckpointStage,
    retry_time: MonotonicTime,
}

#[derive(Default)]
enum CheckpointStage {
    #[default]
    Idle,
    Requested,
    /// A task encodes or writes it.
    Running,
    Encoded(CheckpointExtent, Vec<u8>),
}

impl Maintenance {
    pub fn is_checkpoint_pending(&self) -> bool {
        !matches!(self.checkpoint, CheckpointStage::Idle)
    }

    pub fn request_checkpoint(&mut self) {
        if !self.is_checkpoint_pending() {
            self.checkpoint = CheckpointStage::Requested;
        }
    }

    pub fn create_work(
        &mut self,
        shard: &Arc<Shard>,
        membership: &Membership,
        matched_block: Option<BlockNumber>,
        flushable_block: BlockNumber,
        context: &Context,
    ) -> Option<Work> {
        if context.now < self.retry_time {
            return None;
        }

        match std::mem::replace(&mut self.checkpoint, CheckpointStage::Running) {
            CheckpointStage::Requested if matched_block.is_some() => {
                let (shard, (epoch, start_block)) =
                    (Arc::clone(shard), membership.get_epoch_start());
                Some(Box::new(move || {
                    let (extent, bytes) = shard.encode_checkpoint(epoch, start_block);
                    ReplicaEvent::CheckpointEncoded(extent, bytes)
                }))
            }
            CheckpointStage::Encoded(extent, bytes) if Some(extent.block) <= matched_block => {
                let shard = Arc::clone(shard);
                Some(Box::new(move || {
                    let result = shard.store.write_checkpoint(extent.block, &bytes);
                    let result = result.map(|byte_count| CheckpointExtent { byte_count, ..extent });
                    ReplicaEvent::CheckpointWritten(result)
                }))
            }
            stage => {
                self.checkpoint = stage;
                self.create_history_work(shard, flushable_block, context)
            }
        }
    }

    /// Returns one step of a flush or of a merge, if one is due.
    pub fn create_history_work(
        &self,
        shard: &Arc<Shard>,
        flushable_block: BlockNumber,
        context: &Context,
    ) -> Option<Work> {
        let is_due =
            context.now >= self.retry_time && shard.store.is_maintenance_due(flushable_block);
        let shard = is_due.then(|| Arc::clone(shard))?;
        Some(Box::new(move || {
            ReplicaEvent::Maintained(shard.store.run_maintenance(flushable_block))
        }))
    }

    pub fn handle_checkpoint_encoded(&mut self, extent: CheckpointExtent, bytes: Vec<u8>) {
        self.checkpoint = CheckpointStage::Encoded(extent, bytes);
    }

    pub fn handle_checkpoint_ended(&mut self) {
        self.checkpoint = CheckpointStage::Idle;
    }

    pub fn handle_full_disk(&mut self, now: MonotonicTime) {
        self.retry_time = now + STORAGE_RETRY_INTERVAL;
    }
}
