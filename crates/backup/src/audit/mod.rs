//! Determines the last block that a restore would reach. See `journal/backup-audit.md`.

mod chain;
mod reread;
mod schedule;
#[cfg(test)]
mod tests;
mod verifier;

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::ensure;
use mergeledger_archive::{Archive, ObjectEntry};
use mergeledger_storage::ExpectedMarkers;
use mergeledger_types::{BlockNumber, Lineage, ShardId};

use self::chain::{ChainAudit, ChainBreak, Span};
use self::reread::UnreadLinks;
pub(crate) use self::schedule::AuditSchedule;
use self::verifier::VersionVerifier;
use crate::catalog::list_backups;
use crate::checkpoints::ConfirmedCheckpoints;
use crate::history::ShardHistory;
use crate::objects::{BackupObjects, CorruptObject, RestorePoint};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};
use crate::plan::Plan;
use crate::repairs::{describe_needed_loss, find_needed_loss, list_repairs, select_losses};
use crate::source::{Failure, RestoreSource};
use crate::supply::{WrongSupply, find_wrong_supply};

/// The archive's scrub reads only history, and pauses this long between its passes.
const CHECKPOINT_REREAD_INTERVAL: Duration = Duration::from_secs(3600);
/// The history that a request's audit reads again, over all shards. A seal rejects payments meanwhile.
const MAX_REREAD_BYTES: u64 = 64 << 20;
/// The *pass* over the older history runs in slices of this duration, so that it delays no audit for longer.
const SLICE_DURATION: Duration = Duration::from_secs(1);
/// Each holds one object in memory.
const SLICE_SHARD_COUNT: usize = 8;

#[derive(Default)]
struct AuditReport {
    /// If the restore point's block is not restorable: the last one that is, and the cause.
    limit: Option<(BlockNumber, String)>,
    /// For each broken chain, the starts of the links before and after its first break.
    breaks: Vec<(ShardId, [BlockNumber; 2])>,
    intact_block_count: u64,
    span_count: usize,
}

#[derive(Default)]
struct ShardAudit {
    spans: Vec<Span>,
    /// From a request until the newest objects have been read again and were intact.
    is_reread_due: bool,
    /// The last request's audit has skipped the links that start before this block.
    first_reread_block: BlockNumber,
    /// Of the current pass.
    unread_links: UnreadLinks,
}

/// Keeps what earlier audits have verified.
struct Auditor {
    archive: Archive,
    /// An outdated copy is audited, because a restore would read it, but is not changed.
    markers: ExpectedMarkers,
    /// Indexed by shard. Empty before the first audit.
    shards: Vec<Mutex<ShardAudit>>,
    /// The spans are in the archive too, for the next leader.
    saved_span_count: usize,
    verified_checkpoints: BTreeSet<ObjectEntry>,
    checkpoint_reread_time: Instant,
    max_reread_bytes: u64,
    slice_duration: Duration,
    verifier: VersionVerifier,
    /// The checkpoints' blocks of the last supply check, and its result.
    supply_check: Option<(Vec<BlockNumber>, Option<WrongSupply>)>,
}

impl Auditor {
    fn new(archive: Archive, lineage: Lineage) -> Self {
        let (shards, saved_span_count, verified_checkpoints) = Default::default();
        let verifier = VersionVerifier::new(&archive);
        Self {
            archive,
            markers: ExpectedMarkers { lineage, head_number: 0 },
            shards,
            saved_span_count,
            verified_checkpoints,
            checkpoint_reread_time: Instant::now() + CHECKPOINT_REREAD_INTERVAL,
            max_reread_bytes: MAX_REREAD_BYTES,
            slice_duration: SLICE_DURATION,
            verifier,
            supply_check: None,
        }
    }

    fn get_objects(&self) -> BackupObjects<'_> {
        BackupObjects { archive: &self.archive, id: self.markers.lineage }
    }

    fn lock_shard(&self, index: usize) -> MutexGuard<'_, ShardAudit> {
        self.shards[index].lock().expect("no holder panics")
    }

    /// `point` must have been written. After a request, the checkpoints and the newest history are read again.
    fn audit_point(
        &mut self,
        point: &RestorePoint,
        is_requested: bool,
    ) -> anyhow::Result<AuditReport> {
        let shards = Vec::from_iter(point.get_shard_count().iter_shards());
        self.load_spans(shards.len())?;
        self.verifier.writes_markers = self.markers.check_archive(&self.archive).is_ok();
        (0..shards.len()).for_each(|index| self.lock_shard(index).is_reread_due |= is_requested);
        let repairs = list_repairs(&self.archive, point)?;
        let losses = &select_losses(&repairs);
        let list_chain = |shard| {
            let history = ShardHistory::open(&self.archive, point, losses, shard)?;
            ChainAudit::list_chain(history, &repairs, &self.verifier)
        };
        let mut breaks = map_in_parallel(&shards, REQUEST_THREAD_COUNT, |&shard| {
            list_chain(shard)?.find_break(&mut self.lock_shard(shard.to_index()).spans)
        })?;
        // Requests are repeated while a chain is broken, and must not each read objects again.
        if breaks.iter().all(Option::is_none) {
            breaks = map_in_parallel(&shards, REQUEST_THREAD_COUNT, |&shard| {
                let ShardAudit { spans, is_reread_due, first_reread_block, .. } =
                    &mut *self.lock_shard(shard.to_index());
                // A replica may repair a corrupt link before it is confirmed, and later ones are unread.
                while *is_reread_due {
                    let chain = list_chain(shard)?;
                    *first_reread_block =
                        chain.find_newest_links(self.max_reread_bytes / shards.len() as u64);
                    *is_reread_due = chain.reread_links(spans, *first_reread_block)?;
                    if let Some(chain_break) = chain.find_break(spans)? {
                        return Ok(Some(chain_break));
                    }
                }
                Ok(None)
            })?;
        }
        let mut report = AuditReport { span_count: self.save_spans(), ..AuditReport::default() };
        let mut failures = Vec::new();
        for (&shard, chain_break) in shards.iter().zip(breaks) {
            let Some(ChainBreak { block, link_block, cause }) = chain_break else { continue };
            report.breaks.push((shard, [link_block, block]));
            report.intact_block_count += block.0;
            failures.push((block, cause));
        }
        let newest_block = self.audit_points()?;
        if newest_block < point.get_block() {
            let cause = format!("the restore point of block {} is missing", point.get_block());
            failures.push((newest_block + 1, cause));
        }
        let source = RestoreSource::new(&self.archive, point, point.get_block())?;
        let mut first_cause = failures.iter().min().map(|failure| failure.1.clone());
        let block = source.find_restorable_block(&mut failures, |block| {
            let checkpoint_block = self.audit_checkpoints(point, block, is_requested)?;
            // Only a replay would show whether the earlier updates have a known order.
            let failure = match point.replay_start_block.filter(|&start| checkpoint_block < start) {
                Some(start) => Some((
                    BlockNumber(1),
                    format!("a shard has no checkpoint from block {start} on"),
                )),
                None => find_needed_loss(losses, checkpoint_block, block)
                    .map(|loss| (loss.first_block, describe_needed_loss(loss))),
            };
            let failure = match failure {
                None => self.find_supply_failure(&source, block)?,
                failure => failure,
            };
            first_cause = first_cause.take().or(failure.clone().map(|failure| failure.1));
            Ok(Vec::from_iter(failure))
        })?;
        report.limit = first_cause.map(|cause| (block, cause));
        if is_requested {
            // A restore reads the newest point of every other ledger too.
            list_backups(&self.archive)?;
        }
        Ok(report)
    }

    /// The last audit must have found no break, so that it has read the newest links.
    fn start_pass(&mut self) {
        for index in 0..self.shards.len() {
            let mut shard = self.lock_shard(index);
            shard.unread_links = UnreadLinks::new(BlockNumber(1)..shard.first_reread_block);
        }
    }

    fn iter_unread_shards(&self) -> impl Iterator<Item = ShardId> {
        let indexes =
            (0..self.shards.len()).filter(|&it| !self.lock_shard(it).unread_links.is_empty());
        indexes.map(|index| ShardId(index as _))
    }

    fn count_read_links(&self) -> u64 {
        (0..self.shards.len()).map(|it| self.lock_shard(it).unread_links.read_link_count).sum()
    }

    /// Continues the pass. Returns whether it has found a corrupt link, which the next audit reports.
    fn read_slice(&mut self, point: &RestorePoint) -> anyhow::Result<bool> {
        let losses = select_losses(&list_repairs(&self.archive, point)?);
        let shards = Vec::from_iter(self.iter_unread_shards().take(SLICE_SHARD_COUNT));
        let findings = map_in_parallel(&shards, SLICE_SHARD_COUNT, |&shard| {
            let history = ShardHistory::open(&self.archive, point, &losses, shard)?;
            let ShardAudit { spans, unread_links, .. } = &mut *self.lock_shard(shard.to_index());
            let deadline = Some(Instant::now() + self.slice_duration);
            Ok(unread_links.read_links((&history.walker, &self.verifier), spans, deadline)?)
        })?;
        Ok(findings.contains(&true))
    }

    /// Only a restored ledger can have a wrong supply, and only a declared loss keeps the next restore
    /// from correcting it. Every shard must have a checkpoint after the losses through `block`.
    fn find_supply_failure(
        &mut self,
        RestoreSource { point, losses, .. }: &RestoreSource,
        block: BlockNumber,
    ) -> anyhow::Result<Option<Failure>> {
        let first_lost_block = losses.iter().map(|loss| loss.first_block).min();
        let Some(first_lost_block) = first_lost_block.filter(|&it| it <= block) else {
            return Ok(None);
        };
        // No block changes the difference between the balances and the supply.
        if point.origin.is_none() || matches!(self.supply_check, Some((_, None))) {
            return Ok(None);
        }
        let plan = Plan::new(&self.archive, point, losses.clone(), block)?;
        let oldest_block = plan.find_oldest_checkpoint();
        ensure!(
            find_needed_loss(&plan.losses, oldest_block, block).is_none(),
            "a checkpoint of block {block} was deleted during the audit"
        );
        let error =
            match self.supply_check.take_if(|check| check.0 == plan.list_checkpoint_blocks()) {
                Some((_, error)) => error,
                None => find_wrong_supply(&self.archive, &plan)?,
            };
        let failure = error.as_ref().map(|error| (first_lost_block, error.to_string()));
        self.supply_check = Some((plan.list_checkpoint_blocks(), error));
        Ok(failure)
    }

    /// Returns the block of the oldest checkpoint that a restore of `block` would use.
    fn audit_checkpoints(
        &mut self,
        point: &RestorePoint,
        block: BlockNumber,
        is_requested: bool,
    ) -> anyhow::Result<BlockNumber> {
        let objects = self.get_objects();
        let is_reread_due = is_requested || self.checkpoint_reread_time <= Instant::now();
        let confirmed = ConfirmedCheckpoints::read(&self.archive, point, block)?;
        let shards = Vec::from_iter(point.get_shard_count().iter_shards());
        let checkpoints = map_in_parallel(&shards, REQUEST_THREAD_COUNT / 4, |&shard| {
            for (checkpoint, entry) in confirmed.list_existing(shard)? {
                let read_checkpoint = |archive: &Archive| {
                    BackupObjects { archive, ..objects }
                        .read_checkpoint(shard, checkpoint)
                        .map(drop)
                };
                let result = match is_reread_due {
                    true => read_checkpoint(&self.archive),
                    false if self.verified_checkpoints.contains(&entry) => Ok(()),
                    false => self.verifier.verify_version(&entry, read_checkpoint),
                };
                if self.delete_if_corrupt(result)?.is_some() {
                    return Ok((checkpoint.block, Some(entry)));
                }
            }
            Ok((BlockNumber(0), None))
        })?;
        if is_reread_due {
            self.checkpoint_reread_time = Instant::now() + CHECKPOINT_REREAD_INTERVAL;
        }
        let oldest_block = checkpoints.iter().map(|checkpoint| checkpoint.0).min();
        self.verified_checkpoints =
            checkpoints.into_iter().filter_map(|(_, entry)| entry).collect();
        Ok(oldest_block.unwrap_or_default())
    }

    /// Returns the block of the newest intact restore point.
    fn audit_points(&self) -> anyhow::Result<BlockNumber> {
        for name in self.get_objects().list_points()?.into_iter().rev() {
            if self.delete_if_corrupt(self.get_objects().read_point(name))?.is_some() {
                return Ok(name.block);
            }
        }
        Ok(BlockNumber(0))
    }

    /// A restore then uses the object's predecessor.
    fn delete_if_corrupt<T>(&self, result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
        let Some(CorruptObject { name, .. }) =
            result.as_ref().err().and_then(|error| error.downcast_ref())
        else {
            return result.map(Some);
        };
        if self.markers.check_archive(&self.archive).is_err()
            || self.archive.delete_object(name).is_err()
        {
            return result.map(Some);
        }
        tracing::warn!(object_name = name, "deleted a corrupt archive object");
        Ok(None)
    }

    fn load_spans(&mut self, shard_count: usize) -> anyhow::Result<()> {
        if self.shards.is_empty() {
            let mut spans: Vec<Vec<Span>> = self.get_objects().read_audit_state()?;
            if !spans.iter().all(|spans| spans.is_sorted_by(Span::is_before)) {
                spans.clear();
            }
            spans.resize(shard_count, Vec::new());
            self.saved_span_count = count_full_spans(&spans);
            let create_audit = |spans| Mutex::new(ShardAudit { spans, ..ShardAudit::default() });
            self.shards = spans.into_iter().map(create_audit).collect();
        }
        Ok(())
    }

    /// Returns the number of full spans.
    fn save_spans(&mut self) -> usize {
        let spans =
            Vec::from_iter((0..self.shards.len()).map(|it| self.lock_shard(it).spans.clone()));
        let span_count = count_full_spans(&spans);
        if std::mem::replace(&mut self.saved_span_count, span_count) != span_count
            && self.markers.check_archive(&self.archive).is_ok()
            && let Err(error) = self.get_objects().write_audit_state(&spans)
        {
            tracing::warn!(%error, "cannot save the audit; the next leader repeats it");
        }
        span_count
    }
}

fn count_full_spans(spans: &[Vec<Span>]) -> usize {
    spans.iter().map(|spans| spans.len().saturating_sub(1)).sum()
}
