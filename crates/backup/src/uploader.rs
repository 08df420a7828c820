//! A running node's part of the backup. The sequencer's leader writes restore points, and every
//! replica may upload the checkpoint that it has written for itself.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Context;
use mergeledger_archive::Archive;
use mergeledger_node::{BackupSource, read_ledger_checkpoint};
use mergeledger_protocol::backup::BackupStatus;
use mergeledger_storage::check_archive_marker;
use mergeledger_types::{BlockNumber, ShardId};

use crate::objects::{BackupObjects, PointName, RestorePoint};

/// A shard's checkpoint is uploaded once its log has grown by this multiple of the checkpoint's
/// size, and by the minimum. That bounds both their share of the archive and a restore's replay.
const LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 8;
const MIN_LOG_BYTES_PER_CHECKPOINT: u64 = 16 << 20;

/// Besides the first of each hour. A reader that has listed the newest one has time to read it.
const RECENT_POINT_COUNT: usize = 8;
const SECONDS_PER_HOUR: u64 = 3600;

pub struct Uploader {
    archive: Archive,
    status: BackupStatus,
    /// Those that this process has written and will delete, oldest first.
    expiring_points: VecDeque<PointName>,
    shards: BTreeMap<ShardId, ShardSchedule>,
    /// The shards below this one are known to have a usable checkpoint.
    replayable_shard_count: u16,
}

#[derive(Default)]
struct ShardSchedule {
    /// The shard's share of the node's log at which the next upload is due.
    due_log_bytes: u64,
    /// The newest checkpoint in the archive at the last upload or listing.
    known_block: Option<BlockNumber>,
}

impl Uploader {
    pub fn new(archive: Archive) -> Self {
        let status =
            BackupStatus { archive_url: archive.get_url().to_string(), ..Default::default() };
        Self {
            archive,
            status,
            expiring_points: VecDeque::new(),
            shards: BTreeMap::new(),
            replayable_shard_count: 0,
        }
    }

    pub fn get_status(&self) -> &BackupStatus {
        &self.status
    }

    /// Uploads at most one restore point and one checkpoint. Returns whether more may be due.
    pub fn run_step(&mut self, source: &BackupSource) -> bool {
        let (point, checkpoint) = (self.upload_point(source), self.upload_due_checkpoint(source));
        let has_more_work = matches!(checkpoint, Ok(true));
        let error = point.and(checkpoint).err().map(|error| format!("{error:#}"));
        if let (Some(error), None) = (&error, &self.status.error) {
            tracing::warn!(%error, "cannot extend the backup");
        }
        self.status.error = error;
        has_more_work
    }

    fn upload_point(&mut self, source: &BackupSource) -> anyhow::Result<()> {
        let BackupSource { lineage, config, archive, last_cut, .. } = source;
        let block = archive.find_complete_block();
        if !source.is_leader
            || block <= self.status.restorable_block
            || !self.is_replayable(source, block)?
        {
            return Ok(());
        }
        let shards = config.get_shard_count().iter_shards();
        let positions = shards.map(|shard| archive.get_position(shard)).collect();
        let last_cut = (last_cut.block, last_cut.timestamp_micros);
        let mut point = RestorePoint::new((*lineage, *lineage), config, positions, last_cut);
        point.inherited.clone_from(&archive.inherited);
        point
            .earlier_gaps
            .extend(source.origin_details.iter().flat_map(|details| details.earlier_gaps.clone()));
        let (objects, name) =
            (BackupObjects { archive: &self.archive, id: *lineage }, point.get_name());
        Self::check_marker(objects, source)?;
        objects.write_point(&point)?;

        if name.time_seconds / SECONDS_PER_HOUR
            == self.status.restorable_time_seconds / SECONDS_PER_HOUR
        {
            self.expiring_points.push_back(name);
        }
        (self.status.restorable_block, self.status.restorable_time_seconds) =
            (block, name.time_seconds);
        if self.expiring_points.len() > RECENT_POINT_COUNT
            && let Some(name) = self.expiring_points.pop_front()
            && let Err(error) = objects.delete_point(name)
        {
            // A bucket may forbid deletion.
            tracing::debug!(%error, "cannot delete a superseded restore point");
        }
        Ok(())
    }

    fn check_marker(objects: BackupObjects, source: &BackupSource) -> anyhow::Result<()> {
        if source.archive.has_advanced() {
            check_archive_marker(objects.archive, objects.id)?;
        }
        Ok(())
    }

    /// Returns whether every shard has a checkpoint from which outcomes lead to `block`.
    fn is_replayable(&mut self, source: &BackupSource, block: BlockNumber) -> anyhow::Result<bool> {
        let start_block = source.config.find_replay_start_block();
        let start_block =
            start_block.context("restore points begin once every node is upgraded")?;
        let objects = BackupObjects { archive: &self.archive, id: source.lineage };
        while start_block.0 > 0 && self.replayable_shard_count < source.config.get_shard_count().0 {
            let blocks = objects.list_checkpoints(ShardId(self.replayable_shard_count))?;
            if !blocks.iter().any(|checkpoint| (start_block..=block).contains(checkpoint)) {
                return Ok(false);
            }
            self.replayable_shard_count += 1;
        }
        Ok(true)
    }

    /// Returns whether a checkpoint was due.
    fn upload_due_checkpoint(&mut self, source: &BackupSource) -> anyhow::Result<bool> {
        let Some(start_block) = source.config.find_replay_start_block() else { return Ok(false) };
        let is_replica =
            |&shard: &ShardId| source.config.get_placement(shard).replicas.contains(&source.node);
        let shards: Vec<_> =
            source.config.get_shard_count().iter_shards().filter(is_replica).collect();
        let log_bytes = source.written_log_bytes / shards.len().max(1) as u64;
        for shard in shards {
            let schedule = self.shards.entry(shard).or_default();
            if schedule.due_log_bytes > log_bytes {
                continue;
            }
            let block = source.store.find_checkpoint_block(shard).unwrap_or_default();
            if block < start_block || block <= schedule.known_block.unwrap_or_default() {
                continue;
            }
            let objects = BackupObjects { archive: &self.archive, id: source.lineage };
            Self::check_marker(objects, source)?;
            let newest_block = objects.list_checkpoints(shard)?.pop();
            let checkpoint = read_ledger_checkpoint(&source.store, shard)?;
            let period_bytes = checkpoint.bytes.len() as u64 * LOG_BYTES_PER_CHECKPOINT_BYTE;
            // A sibling's upload within the period replaces this one.
            let is_uploaded = newest_block != schedule.known_block
                && (schedule.known_block.is_some() || newest_block >= Some(block));
            if !is_uploaded {
                objects.write_checkpoint(shard, checkpoint.block, checkpoint.bytes)?;
            }
            *schedule = ShardSchedule {
                due_log_bytes: log_bytes + period_bytes.max(MIN_LOG_BYTES_PER_CHECKPOINT),
                known_block: if is_uploaded { newest_block } else { Some(checkpoint.block) },
            };
            return Ok(true);
        }
        Ok(false)
    }
}
