//! Uploads the checkpoints that this node's replicas have written, and proposes them to the sequencer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use mergeledger_executor::{HashSeed, ShardLedger};
use mergeledger_node::{BackupSource, read_ledger_checkpoint};
use mergeledger_protocol::archive::{CheckpointId, CheckpointVote};
use mergeledger_storage::{Checkpoint, ExpectedMarkers};
use mergeledger_types::{BlockNumber, ShardId};

use crate::objects::BackupObjects;

/// A shard's checkpoint is uploaded once its log has grown by this multiple of the checkpoint's
/// size, and by the minimum. That bounds both their share of the archive and a restore's replay.
const LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 8;
const MIN_LOG_BYTES_PER_CHECKPOINT: u64 = 16 << 20;
/// After this time without a confirmation, a newer checkpoint may replace a proposed one.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct CheckpointUploads(BTreeMap<ShardId, ShardSchedule>);

#[derive(Default)]
struct ShardSchedule {
    /// The newest confirmed checkpoint.
    confirmed: Option<CheckpointId>,
    /// The shard's share of the node's log when it was confirmed. `None` if an upload is due at once.
    confirmed_log_bytes: Option<u64>,
    is_confirmed_lost: bool,
    /// Of this replica's last checkpoint that was read.
    checkpoint_bytes: u64,
    proposal: Option<(CheckpointVote, Instant)>,
    /// Of this process's last upload.
    uploaded_block: BlockNumber,
    vote: Option<CheckpointVote>,
}

impl ShardSchedule {
    fn observe_state(&mut self, source: &BackupSource, shard: ShardId, log_bytes: u64) {
        let confirmed = source.archive.get_checkpoints(shard).last().copied();
        if std::mem::replace(&mut self.confirmed, confirmed) != confirmed {
            (self.confirmed_log_bytes, self.is_confirmed_lost) = (Some(log_bytes), false);
        }
        self.vote.take_if(|vote| {
            confirmed.is_some_and(|it| it.block > vote.checkpoint.block || it == vote.checkpoint)
        });
        let proposed = source.archive.checkpoints.get(&shard).and_then(|it| it.proposed);
        if self.proposal.map(|(vote, _)| vote) != proposed {
            self.proposal = proposed.zip(Some(Instant::now()));
        }
    }

    /// Returns whether the local checkpoint of `block` should be uploaded now.
    fn is_due(&self, block: BlockNumber, min_block: BlockNumber, log_bytes: u64) -> bool {
        let confirmed_block = self.confirmed.unwrap_or_default().block;
        let period_bytes =
            MIN_LOG_BYTES_PER_CHECKPOINT.max(self.checkpoint_bytes * LOG_BYTES_PER_CHECKPOINT_BYTE);
        let is_needed = confirmed_block < min_block
            || self.confirmed_log_bytes.is_none_or(|bytes| bytes + period_bytes <= log_bytes);
        let is_useful = block >= min_block
            && block > self.uploaded_block
            && (block > confirmed_block || (block == confirmed_block && self.is_confirmed_lost));
        let may_propose = self.proposal.is_none_or(|(vote, time)| {
            block > vote.checkpoint.block && time.elapsed() >= CONFIRMATION_TIMEOUT
        });
        is_needed && is_useful && may_propose
    }
}

impl CheckpointUploads {
    /// Returns the uploads that are not confirmed yet.
    pub fn list_votes(&self) -> Vec<CheckpointVote> {
        self.0.values().filter_map(|schedule| schedule.vote).collect()
    }

    /// Makes the upload due for each shard whose newest confirmed checkpoint has vanished.
    pub fn find_lost_checkpoints(&mut self, objects: BackupObjects) -> anyhow::Result<()> {
        for (&shard, schedule) in &mut self.0 {
            if let confirmed @ Some(CheckpointId { block, .. }) = schedule.confirmed
                && !objects.list_checkpoints(shard)?.contains(&block)
            {
                *schedule =
                    ShardSchedule { confirmed, is_confirmed_lost: true, ..Default::default() };
            }
        }
        Ok(())
    }

    /// Must precede the other calls of each step.
    pub fn observe_source(&mut self, source: &BackupSource) {
        let shards = list_shards(source);
        self.0.retain(|shard, _| shards.contains(shard));
        for &shard in &shards {
            let confirmed = source.archive.get_checkpoints(shard).last().copied();
            let schedule =
                self.0.entry(shard).or_insert(ShardSchedule { confirmed, ..Default::default() });
            schedule.observe_state(source, shard, source.written_log_bytes / shards.len() as u64);
        }
    }

    /// A restore needs checkpoints from `min_block` on. Returns whether one was due.
    pub fn upload_due_checkpoint(
        &mut self,
        objects: BackupObjects,
        source: &BackupSource,
        min_block: BlockNumber,
    ) -> anyhow::Result<bool> {
        let log_bytes = source.written_log_bytes / self.0.len().max(1) as u64;
        let Some((&shard, schedule)) = self.0.iter_mut().find(|(shard, schedule)| {
            let block = source.store.find_checkpoint_block(**shard).unwrap_or_default();
            source.replicas.iter().any(|replica| replica.shard == **shard)
                && schedule.is_due(block, min_block, log_bytes)
        }) else {
            return Ok(false);
        };
        ExpectedMarkers::new(objects.id, &source.archive).check_archive(objects.archive)?;
        let Checkpoint { block, bytes } = read_ledger_checkpoint(&source.store, shard)?;
        schedule.checkpoint_bytes = bytes.len() as u64;
        if !schedule.is_due(block, min_block, log_bytes) {
            return Ok(true);
        }
        let (shard_count, seed) = (source.config.get_shard_count(), HashSeed(rand::random()));
        let state_digest = ShardLedger::decode_checkpoint(shard, shard_count, seed, &bytes)?
            .compute_digest()
            .state;
        let checkpoint = objects.write_checkpoint(shard, block, bytes)?;
        let vote =
            CheckpointVote { shard, node: source.node, checkpoint, state_digest, is_upload: true };
        // Another writer may have taken the name.
        schedule.vote = (objects.verify_checkpoint(shard, block)? == checkpoint).then_some(vote);
        schedule.uploaded_block = block;
        Ok(true)
    }
}

fn list_shards(source: &BackupSource) -> Vec<ShardId> {
    let is_replica =
        |&shard: &ShardId| source.config.get_placement(shard).replicas.contains(&source.node);
    source.config.get_shard_count().iter_shards().filter(is_replica).collect()
}
