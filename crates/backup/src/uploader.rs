//! A running node's part of the backup. The sequencer's leader writes and audits restore points, and
//! any node writes an overdue one. Every replica may upload the checkpoint that it has written for itself.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use mergeledger_archive::Archive;
use mergeledger_node::BackupSource;
use mergeledger_protocol::archive::CheckpointVote;
use mergeledger_protocol::backup::BackupStatus;
use mergeledger_storage::ExpectedMarkers;
use mergeledger_types::{BlockNumber, ShardId};

use crate::audit::AuditSchedule;
use crate::checkpoint_uploads::CheckpointUploads;
use crate::objects::{BackupObjects, PointName, RestorePoint};
use crate::repairs::select_losses;
use crate::tails::{TailAudit, TailDeletion};

/// Besides the first of each hour. A reader that has listed the newest one has time to read it.
const RECENT_POINT_COUNT: usize = 8;
const SECONDS_PER_HOUR: u64 = 3600;

/// A listing is not atomic, so it could miss both a new record and its only predecessor.
const RETAINED_RECORD_COUNT: usize = 8;
/// Bounds the duration of a step after deletions have failed for some time.
const MAX_DELETED_RECORD_COUNT: usize = 2;

/// A node looks for lost checkpoints and declared losses this often, and for each requested backup.
const LISTING_INTERVAL: Duration = Duration::from_secs(600);

/// A node that does not lead looks for an overdue restore point this often, in block time.
const POINT_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub struct Uploader {
    archive: Archive,
    audit_archive: Archive,
    status: BackupStatus,
    /// Those that this process has written and will delete, oldest first.
    expiring_points: VecDeque<PointName>,
    /// Of the last point that this process has written.
    last_point_seconds: u64,
    /// The last cut and the complete block, when this node last looked for an overdue point.
    last_point_check: Option<(BlockNumber, BlockNumber)>,
    checkpoints: CheckpointUploads,
    /// The last one that this node has written since it became the leader.
    last_point: Option<RestorePoint>,
    audits: Option<AuditSchedule>,
    tail_audit: TailAudit,
    tail_deletion: TailDeletion,
    /// [`BackupObjects::list_reported_blocks`], or empty before this leader's first report.
    recorded_blocks: VecDeque<BlockNumber>,
    repair_requests: Vec<(ShardId, BlockNumber)>,
    /// The time of the last listing, and the requested block at that time.
    last_listing: Option<(Instant, BlockNumber)>,
    /// The last block that is declared lost, in any shard.
    last_lost_block: BlockNumber,
    /// The block and the time of the last cut at the previous step.
    previous_cut: Option<(BlockNumber, u64)>,
}

impl Uploader {
    pub fn new(archive: Archive) -> Self {
        let status =
            BackupStatus { archive_url: archive.get_url().to_string(), ..Default::default() };
        Self {
            audit_archive: archive.clone(),
            archive,
            status,
            expiring_points: VecDeque::new(),
            last_point_seconds: 0,
            last_point_check: None,
            checkpoints: CheckpointUploads::default(),
            last_point: None,
            audits: None,
            tail_audit: TailAudit::default(),
            tail_deletion: TailDeletion::default(),
            recorded_blocks: VecDeque::new(),
            repair_requests: Vec::new(),
            last_listing: None,
            last_lost_block: BlockNumber(0),
            previous_cut: None,
        }
    }

    /// With a separately opened handle, [`Archive::is_stalled`] shows a stalled audit beside other requests.
    pub fn with_audit_archive(self, audit_archive: Archive) -> Self {
        Self { audit_archive, ..self }
    }

    pub fn get_status(&self) -> &BackupStatus {
        &self.status
    }

    /// Returns the first missing or corrupt block of each shard in which an audit has just found one.
    pub fn take_repair_requests(&mut self) -> Vec<(ShardId, BlockNumber)> {
        std::mem::take(&mut self.repair_requests)
    }

    /// Returns this node's uploaded checkpoints that the sequencer has not confirmed yet.
    pub fn list_checkpoint_votes(&self) -> Vec<CheckpointVote> {
        self.checkpoints.list_votes()
    }

    /// Uploads at most one restore point and one checkpoint. Returns whether more may be due.
    pub fn run_step(&mut self, source: &BackupSource) -> bool {
        // The marker may not exist yet.
        if !source.archive.has_vote() {
            return false;
        }
        let point = self.upload_point(source);
        self.previous_cut = Some((source.last_cut.block, source.last_cut.timestamp_micros));
        self.checkpoints.observe_source(source);
        let checkpoint =
            self.find_lost_checkpoints(source).and_then(|()| self.upload_due_checkpoint(source));
        let tails = self.update_tails(source);
        self.poll_audits(source);
        let publication = self.publish_restorable_block(source);
        let has_more_work = matches!(checkpoint, Ok(true))
            || self.status.audit.is_some_and(|audit| {
                audit.is_serving_request || audit.pass.is_some_and(|pass| pass.is_running)
            });
        let result = point.and(checkpoint).and(tails).and(publication);
        let error = (result.err().map(|error| format!("{error:#}")))
            .or_else(|| self.audits.as_ref()?.find_error())
            .or_else(|| self.tail_audit.error.clone().or(self.tail_deletion.error.clone()));
        if let (Some(error), None) = (&error, &self.status.error) {
            tracing::warn!(%error, "cannot extend the backup");
        }
        self.status.error = error;
        self.status.min_checkpoint_block = self.find_min_checkpoint_block(source);
        has_more_work
    }

    fn update_tails(&mut self, source: &BackupSource) -> anyhow::Result<()> {
        let Some(point) = self.last_point.as_ref().filter(|_| source.is_leader) else {
            return Ok(());
        };
        let markers = ExpectedMarkers::new(source.lineage, &source.archive);
        self.tail_deletion.poll_round(&self.archive, markers, point);
        self.tail_audit.audit_tails(&self.archive, point)
    }

    fn poll_audits(&mut self, source: &BackupSource) {
        if !source.is_leader {
            (self.last_point, self.audits, self.recorded_blocks) = Default::default();
            (self.tail_audit, self.tail_deletion) = Default::default();
        }
        if let Some(point) = &self.last_point {
            let audits = self
                .audits
                .get_or_insert_with(|| AuditSchedule::new(self.audit_archive.clone(), source));
            audits.set_tail_block(self.tail_audit.block);
            audits.set_head_number(source.archive.head_number);
            let point = self.tail_audit.tails.extend_point(point);
            self.repair_requests = audits.poll_audit(&point, source.archive.requested_block);
        }
        self.status.audit = self.audits.as_ref().map(AuditSchedule::get_status);
    }

    /// Reports a higher block only once the archive has it on record, for `backup verify`.
    fn publish_restorable_block(&mut self, source: &BackupSource) -> anyhow::Result<()> {
        let PointName { block, time_seconds } =
            self.audits.as_ref().map(AuditSchedule::get_restorable_point).unwrap_or_default();
        let objects = BackupObjects { archive: &self.archive, id: source.lineage };
        if block.0 > 0 && self.recorded_blocks.is_empty() {
            Self::check_marker(objects, source)?;
            self.recorded_blocks = objects.list_reported_blocks()?.into();
        }
        if block > self.recorded_blocks.back().copied().unwrap_or_default() {
            Self::check_marker(objects, source)?;
            objects.write_reported_block(block)?;
            self.recorded_blocks.push_back(block);
            let expired_count = self.recorded_blocks.len().saturating_sub(RETAINED_RECORD_COUNT);
            for block in self.recorded_blocks.drain(..expired_count.min(MAX_DELETED_RECORD_COUNT)) {
                if let Err(error) = objects.delete_reported_block(block) {
                    // A bucket may forbid deletion.
                    tracing::debug!(%error, "cannot delete the record of a reported block");
                }
            }
        }
        (self.status.restorable_block, self.status.restorable_time_seconds) = (block, time_seconds);
        Ok(())
    }

    fn find_min_checkpoint_block(&self, source: &BackupSource) -> Option<BlockNumber> {
        Some(source.config.find_replay_start_block()?.max(self.last_lost_block))
    }

    /// Makes the upload due for each shard whose checkpoint has vanished, or precedes a declared loss.
    fn find_lost_checkpoints(&mut self, source: &BackupSource) -> anyhow::Result<()> {
        let requested_block = source.archive.requested_block;
        if self.last_listing.is_some_and(|(time, block)| {
            time.elapsed() < LISTING_INTERVAL && block == requested_block
        }) {
            return Ok(());
        }
        let objects = BackupObjects { archive: &self.archive, id: source.lineage };
        let losses = select_losses(&objects.list_repairs()?);
        self.last_lost_block = losses.iter().map(|loss| loss.last_block).max().unwrap_or_default();
        self.checkpoints.find_lost_checkpoints(objects)?;
        self.last_listing = Some((Instant::now(), requested_block));
        Ok(())
    }

    fn upload_point(&mut self, source: &BackupSource) -> anyhow::Result<()> {
        let BackupSource { lineage, config, archive, last_cut, .. } = source;
        let block = archive.find_complete_block();
        let is_due = match source.is_leader {
            true => {
                block > self.last_point.as_ref().map(RestorePoint::get_block).unwrap_or_default()
            }
            false => self.is_point_overdue(source)?,
        };
        if !is_due || !Self::is_replayable(source, block)? {
            return Ok(());
        }
        let shards = config.get_shard_count().iter_shards();
        let positions = shards.map(|shard| archive.get_position(shard)).collect();
        let last_cut = (last_cut.block, last_cut.timestamp_micros);
        let mut point = RestorePoint::new((*lineage, *lineage), config, positions, last_cut);
        let lag_block_count = point.last_cut_block.0.saturating_sub(block.0).max(1);
        point.block_interval = (source.early_blocks.estimate_duration(config, lag_block_count))
            .div_f64(lag_block_count as f64);
        // Block time never decreases, so after clocks that were ahead are corrected, it gains only 1 µs per block.
        let has_advanced = self.previous_cut.is_some_and(|(block, micros)| {
            micros + point.last_cut_block.0.saturating_sub(block.0) < point.last_cut_micros
        });
        let clock_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        point.clock_micros =
            (!has_advanced && clock_micros < point.last_cut_micros).then_some(clock_micros);
        let checkpoints = archive.checkpoints.iter();
        point.checkpoints =
            Some(checkpoints.map(|(&shard, it)| (shard, it.confirmed.clone())).collect());
        point.inherited.clone_from(&archive.inherited);
        // The configuration has no record of a restore by release 0.3.0.
        if let Some(details) = &source.origin_details {
            point.earlier_gaps.clone_from(&details.earlier_gaps);
        }
        let (objects, name) =
            (BackupObjects { archive: &self.archive, id: *lineage }, point.get_name());
        Self::check_marker(objects, source)?;
        objects.write_point(&point)?;

        let last_seconds = std::mem::replace(&mut self.last_point_seconds, name.time_seconds);
        if name.time_seconds / SECONDS_PER_HOUR == last_seconds / SECONDS_PER_HOUR
            && self.expiring_points.back().is_none_or(|last| last.block < name.block)
        {
            self.expiring_points.push_back(name);
        }
        self.last_point = Some(point);
        if self.expiring_points.len() > RECENT_POINT_COUNT
            && let Some(name) = self.expiring_points.pop_front()
            && let Err(error) = objects.delete_point(name)
        {
            // A bucket may forbid deletion.
            tracing::debug!(%error, "cannot delete a superseded restore point");
        }
        Ok(())
    }

    /// Tails leave old blocks to the history objects, which a restore reads only through a point. So
    /// the backup would end for as long as the leader cannot write one.
    fn is_point_overdue(&mut self, source: &BackupSource) -> anyhow::Result<bool> {
        let (cut_block, interval) =
            (source.last_cut.block, source.count_blocks(POINT_CHECK_INTERVAL));
        if self.last_point_check.is_some_and(|(block, _)| cut_block < block + interval) {
            return Ok(false);
        }
        let check = (cut_block, source.archive.find_complete_block());
        let Some((_, expected_block)) = self.last_point_check.replace(check) else {
            return Ok(false);
        };
        let names = BackupObjects { archive: &self.archive, id: source.lineage }.list_points()?;
        Ok(names.last().copied().unwrap_or_default().block < expected_block)
    }

    pub(crate) fn check_marker(
        objects: BackupObjects,
        source: &BackupSource,
    ) -> anyhow::Result<()> {
        let markers = ExpectedMarkers::new(objects.id, &source.archive);
        Ok(markers.check_archive(objects.archive)?)
    }

    /// Returns whether every shard has a checkpoint from which outcomes lead to `block`.
    fn is_replayable(source: &BackupSource, block: BlockNumber) -> anyhow::Result<bool> {
        let start_block = source.config.find_replay_start_block();
        let start_block =
            start_block.context("restore points begin once every node is upgraded")?;
        Ok(start_block.0 == 0
            || source.config.get_shard_count().iter_shards().all(|shard| {
                source
                    .archive
                    .get_checkpoints(shard)
                    .iter()
                    .any(|it| (start_block..=block).contains(&it.block))
            }))
    }

    /// Returns whether a checkpoint was due.
    fn upload_due_checkpoint(&mut self, source: &BackupSource) -> anyhow::Result<bool> {
        let Some(start_block) = self.find_min_checkpoint_block(source) else { return Ok(false) };
        let objects = BackupObjects { archive: &self.archive, id: source.lineage };
        self.checkpoints.upload_due_checkpoint(objects, source, start_block)
    }
}
