//! Runs the leader's audits in the background, and derives the restorable block from their reports.
//!
//! A request's audit reads only the newest history again. A pass over the rest follows between the
//! audits, and [`PassStatus`] reports its end.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mergeledger_archive::Archive;
use mergeledger_node::BackupSource;
use mergeledger_protocol::backup::{AuditStatus, PassStatus};
use mergeledger_types::{BlockNumber, ShardId};

use super::{AuditReport, Auditor};
use crate::objects::{PointName, RestorePoint};

const MIN_PAUSE: Duration = Duration::from_secs(8);
/// Per shard and per span. It keeps the audits to a few listing requests per second.
const PAUSE_PER_LISTING: Duration = Duration::from_millis(250);
/// After a failed audit, the pause is this many times shorter.
const REPAIR_PAUSE_DIVISOR: u32 = 4;
/// A new leader serves a request up to this age.
const TAKEOVER_DURATION: Duration = Duration::from_secs(60);

struct RunningAudit {
    thread: JoinHandle<(Auditor, anyhow::Result<AuditReport>)>,
    block: BlockNumber,
    /// The request that the audit serves.
    requested_block: Option<BlockNumber>,
}

struct Pass {
    /// The last request that had its audit before the pass began.
    requested_block: BlockNumber,
    slice_thread: Option<JoinHandle<(Auditor, anyhow::Result<bool>)>>,
    /// From a failed slice until the end of the next audit.
    is_suspended: bool,
    /// Of the last slice.
    error: Option<String>,
    read_link_count: u64,
}

/// Exists while the node leads the sequencer.
pub(crate) struct AuditSchedule {
    /// `None` while an audit or a slice runs.
    auditor: Option<Auditor>,
    running: Option<RunningAudit>,
    pass: Option<Pass>,
    /// See [`PassStatus::served_block`].
    pass_served_block: BlockNumber,
    due_time: Instant,
    served_block: BlockNumber,
    /// The requests up to this block were made long before this node led.
    expired_block: BlockNumber,
    /// The oldest request that is not served. The sequencer keeps only the newest.
    pending_block: Option<BlockNumber>,
    /// Also while the request waits for an earlier audit.
    has_request: bool,
    /// Of the last audit whose requests all got an answer.
    report: Option<AuditReport>,
    error: Option<String>,
    audited_block: Option<BlockNumber>,
    restorable: PointName,
    /// The last block that the tails complete.
    tail_block: BlockNumber,
    head_number: u64,
}

impl AuditSchedule {
    pub fn new(archive: Archive, source: &BackupSource) -> Self {
        let takeover_block_count = source.count_blocks(TAKEOVER_DURATION);
        let expired_block =
            source.archive.find_complete_block().saturating_sub(takeover_block_count);
        Self::from_auditor(Auditor::new(archive, source.lineage), expired_block)
    }

    pub(super) fn from_auditor(auditor: Auditor, expired_block: BlockNumber) -> Self {
        Self {
            auditor: Some(auditor),
            running: None,
            pass: None,
            pass_served_block: BlockNumber(0),
            due_time: Instant::now(),
            served_block: BlockNumber(0),
            pending_block: None,
            expired_block,
            has_request: false,
            report: None,
            error: None,
            audited_block: None,
            restorable: PointName::default(),
            tail_block: BlockNumber(0),
            head_number: 0,
        }
    }

    pub fn set_tail_block(&mut self, block: BlockNumber) {
        self.tail_block = block;
    }

    /// Later audits change only an archive that has the head `number`.
    pub fn set_head_number(&mut self, number: u64) {
        self.head_number = number;
    }

    /// `point` is the last one that this node has written. Returns the blocks that need a repair.
    pub fn poll_audit(
        &mut self,
        point: &RestorePoint,
        requested_block: BlockNumber,
    ) -> Vec<(ShardId, BlockNumber)> {
        let finished = self.running.take_if(|running| running.thread.is_finished());
        let breaks = finished.map(|audit| self.finish_audit(audit, point)).unwrap_or_default();
        self.finish_slice();
        if requested_block > self.served_block.max(self.expired_block) {
            self.pending_block.get_or_insert(requested_block);
        }
        // `backup create` returns once its block is restorable, so that block waits for its own audit.
        let is_requested = self.pending_block.is_some_and(|block| block <= point.get_block());
        self.has_request = is_requested;
        if self.report.is_some() && !is_requested && self.error.is_none() {
            self.publish_block(point, point.get_block().max(self.tail_block));
        }
        if let Some(mut auditor) =
            self.auditor.take_if(|_| is_requested || self.due_time <= Instant::now())
        {
            let (block, point) = (point.get_block(), point.clone());
            auditor.markers.head_number = self.head_number;
            let thread = thread::spawn(move || {
                let result = auditor.audit_point(&point, is_requested);
                (auditor, result)
            });
            let requested_block = is_requested.then_some(requested_block.min(block));
            self.running = Some(RunningAudit { thread, block, requested_block });
        }
        self.start_slice(point);
        breaks
    }

    /// A running pass ends the repeats of its request, which a failed audit needs for its repairs.
    fn can_run_pass(&self) -> bool {
        self.pass_served_block < self.served_block
            && self.error.is_none()
            && self.report.as_ref().is_some_and(|report| report.limit.is_none())
            && self.pass.as_ref().is_none_or(|pass| !pass.is_suspended)
    }

    fn start_slice(&mut self, point: &RestorePoint) {
        let can_run_pass = self.can_run_pass();
        let Some(mut auditor) = self.auditor.take_if(|_| can_run_pass) else { return };
        // A running pass has read some objects before a later request, which therefore gets the next pass.
        let pass = self.pass.get_or_insert_with(|| {
            auditor.start_pass();
            let (slice_thread, is_suspended, error, read_link_count) = Default::default();
            Pass {
                requested_block: self.served_block,
                slice_thread,
                is_suspended,
                error,
                read_link_count,
            }
        });
        if auditor.iter_unread_shards().next().is_none() {
            self.pass_served_block = pass.requested_block;
            (self.pass, self.auditor) = (None, Some(auditor));
            return;
        }
        let point = point.clone();
        pass.slice_thread = Some(thread::spawn(move || {
            let result = auditor.read_slice(&point);
            (auditor, result)
        }));
    }

    fn finish_slice(&mut self) {
        let Some(pass) = &mut self.pass else { return };
        let Some(thread) = pass.slice_thread.take_if(|it| it.is_finished()) else { return };
        let (auditor, result) = thread.join().expect("a slice does not panic");
        pass.read_link_count = auditor.count_read_links();
        self.auditor = Some(auditor);
        if matches!(result, Ok(true)) {
            self.due_time = Instant::now();
        }
        pass.is_suspended = !matches!(result, Ok(false));
        pass.error = result.err().map(|error| format!("{error:#}"));
    }

    fn finish_audit(
        &mut self,
        audit: RunningAudit,
        point: &RestorePoint,
    ) -> Vec<(ShardId, BlockNumber)> {
        let (auditor, result) = audit.thread.join().expect("an audit does not panic");
        self.auditor = Some(auditor);
        if let Some(pass) = &mut self.pass {
            pass.is_suspended = false;
        }
        if let Some(block) = audit.requested_block {
            self.served_block = block;
            // The block may have been published before its request arrived.
            if let Some(pending_block) = self.pending_block.take().filter(|_| result.is_err()) {
                self.publish_block(
                    point,
                    self.restorable.block.min(pending_block.saturating_sub(1)),
                );
            }
        }
        self.error = result.as_ref().err().map(|error| format!("{error:#}"));
        let mut breaks = Vec::new();
        if let Ok(report) = result {
            breaks.extend(
                report.breaks.iter().flat_map(|&(shard, blocks)| blocks.map(|it| (shard, it))),
            );
            self.report = Some(report);
            self.audited_block =
                Some(self.get_limit().map_or(audit.block, |it| it.0.min(audit.block)));
            self.publish_block(point, audit.block.max(self.restorable.block));
        }
        let listing_count =
            point.positions.len() + self.report.as_ref().map_or(0, |report| report.span_count);
        let pause = MIN_PAUSE.max(PAUSE_PER_LISTING * listing_count as u32);
        self.due_time =
            Instant::now() + self.find_error().map_or(pause, |_| pause / REPAIR_PAUSE_DIVISOR);
        breaks
    }

    fn publish_block(&mut self, point: &RestorePoint, block: BlockNumber) {
        self.restorable =
            point.get_block_name(self.get_limit().map_or(block, |limit| limit.0.min(block)));
    }

    fn get_limit(&self) -> Option<&(BlockNumber, String)> {
        self.report.as_ref()?.limit.as_ref()
    }

    pub fn get_restorable_point(&self) -> PointName {
        self.restorable
    }

    pub fn find_error(&self) -> Option<String> {
        let error = self.error.clone().or_else(|| Some(self.get_limit()?.1.clone()));
        error.or_else(|| self.pass.as_ref()?.error.clone())
    }

    pub fn get_status(&self) -> AuditStatus {
        AuditStatus {
            is_serving_request: self.has_request
                || self.running.as_ref().is_some_and(|audit| audit.requested_block.is_some()),
            served_block: self.served_block,
            audited_block: self.audited_block,
            broken_shard_count: self.report.as_ref().map_or(0, |report| report.breaks.len()),
            intact_block_count: self.report.as_ref().map_or(0, |report| report.intact_block_count),
            pass: Some(PassStatus {
                served_block: self.pass_served_block,
                is_running: self.can_run_pass(),
                read_link_count: self.pass.as_ref().map_or(0, |pass| pass.read_link_count),
            }),
        }
    }
}
