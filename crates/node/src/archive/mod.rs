//! Keeps the node's shards archived, and their local history bounded. See `journal/archive.md`.
//!
//! Its tasks run in their own lanes and belong to no replica, so an archive that does not answer
//! delays nothing else.

mod errors;
mod maintenance;
mod schedule;
mod scrub;

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::archive::{ArchivePosition, ArchiveVote};
use mergeledger_protocol::status::ArchiveStatus;
use mergeledger_storage::{
    ArchiveStep, ArchiveTask, Disk, HistoryObject, HistoryObjectId, ObjectStore, ShardStore,
    StorageError, check_archive_marker, create_archive_marker,
};
use mergeledger_types::{Lineage, MonotonicTime, ShardId};

use self::errors::{ArchiveErrors, ErrorSource};
use self::maintenance::{choose_step, is_scrubbing_replica};
use self::schedule::UploadSchedule;
use self::scrub::{ArchiveScrub, ScrubResult};
use crate::ScrubLimits;
use crate::context::Context;
use crate::feed::Feed;
use crate::lane::{Lane, ShardWork};
use crate::replica_set::ReplicaSet;

/// Votes and errors appear only when a job ends, and siblings take over a step without a vote.
const MAX_UPLOAD_JOB_TASK_COUNT: usize = 4;

type ArchiveWork = ShardWork<ArchiveEvent>;

pub(crate) enum ArchiveEvent {
    /// With the recorded position that the step continues.
    Advanced(ArchivePosition, Result<Option<ArchiveStep>, StorageError>),
    /// The size of the deleted history.
    Maintained(Result<u64, StorageError>),
    Scrubbed(ScrubResult),
}

pub(crate) struct Archiver {
    /// Known from the first search for work on.
    lineage: Option<Lineage>,
    archive: Option<Arc<dyn ObjectStore>>,
    schedules: BTreeMap<ShardId, UploadSchedule>,
    /// When each shard whose maintenance has failed tries again.
    retry_times: BTreeMap<ShardId, MonotonicTime>,
    scrub: ArchiveScrub,
    errors: ArchiveErrors,
    votes: Vec<ArchiveVote>,
    /// Looking for work visits every replica, so each lane does it once per tick.
    search_times: BTreeMap<Lane, MonotonicTime>,
}

impl Archiver {
    pub fn open(
        archive: Option<Arc<dyn ObjectStore>>,
        disk: Arc<dyn Disk>,
        scrub_limits: ScrubLimits,
    ) -> Result<Self, StorageError> {
        let (schedules, retry_times, errors, votes, search_times) = Default::default();
        let scrub = ArchiveScrub::open(disk, scrub_limits)?;
        Ok(Self {
            lineage: None,
            archive,
            schedules,
            retry_times,
            scrub,
            errors,
            votes,
            search_times,
        })
    }

    pub fn take_votes(&mut self) -> Vec<ArchiveVote> {
        std::mem::take(&mut self.votes)
    }

    pub fn get_status(&self, feed: &Feed) -> Option<ArchiveStatus> {
        let archived_block = feed.archive.find_complete_block();
        let lag_block_count = feed.last_block.0.saturating_sub(archived_block.0);
        let error = self.errors.find_message();
        (self.archive.is_some() || error.is_some()).then(|| ArchiveStatus {
            archived_block,
            lag_millis: lag_block_count * feed.config.block_interval.as_millis() as u64,
            error,
        })
    }

    /// Returns `None` while the archive has an error.
    pub fn find_healthy_lineage(&self) -> Option<Lineage> {
        self.lineage.filter(|_| self.errors.is_empty())
    }

    /// Reports `error`, which must be a read failure, if the archive caused it.
    pub fn record_read_error(
        &mut self,
        shard: ShardId,
        error: StorageError,
        context: &mut Context,
    ) {
        assert!(error.is_read_failure(), "not a read failure: {error}");
        self.errors.record_result::<()>(shard, ErrorSource::Read, Err(error), context);
    }

    /// `lane` must be idle, and be [`Lane::Archive`] or [`Lane::ArchiveMaintenance`].
    pub fn create_tasks(
        &mut self,
        lane: Lane,
        lineage: Option<Lineage>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Vec<ArchiveWork> {
        let search_time = self.search_times.entry(lane).or_default();
        let Some(lineage) = lineage.filter(|_| context.now >= *search_time) else {
            return Vec::new();
        };
        *search_time = context.now + context.limits.tick_interval;
        self.lineage = Some(lineage);
        if lane == Lane::Archive {
            return self.create_upload_tasks(lineage, replicas, context);
        }
        self.errors.remove_obsolete_errors(context);
        let mut tasks = self.create_maintenance_tasks(lineage, replicas, context);
        tasks.extend(self.create_scrub_task(lineage, replicas, context));
        tasks
    }

    fn create_upload_tasks(
        &mut self,
        lineage: Lineage,
        replicas: &ReplicaSet,
        context: &mut Context,
    ) -> Vec<ArchiveWork> {
        let Some(archive) = self.archive.clone() else { return Vec::new() };
        let mut due_tasks = Vec::new();
        for (shard, store) in replicas.collect_current_stores(context) {
            let schedule = self.schedules.entry(shard).or_default();
            if schedule.observe_state(context.feed.archive.get_shard(shard)) {
                self.errors.clear_error(shard, ErrorSource::Upload);
            }
            let due_task = schedule.find_due_task(lineage, shard, context);
            due_tasks.extend(
                due_task.map(|(start_time, task)| (start_time, shard, store.clone(), task)),
            );
        }
        due_tasks.sort_by_key(|&(start_time, ..)| start_time);
        let is_new_archive = !context.feed.archive.has_advanced();
        let create_upload = |(_, shard, store, task): (_, _, ShardStore, ArchiveTask)| {
            let archive = Arc::clone(&archive);
            let needs_object = self.schedules[&shard].has_sibling_proposed_object(shard, context);
            create_task(shard, move || {
                let (lineage, first_block) = (task.lineage, task.base.object_block + 1);
                let id = HistoryObjectId { lineage, shard, first_block };
                let header = needs_object.then(|| HistoryObject::read_header(&*archive, id));
                let result = (header.transpose())
                    .and_then(|_| run_upload_task(&store, &*archive, task, is_new_archive));
                ArchiveEvent::Advanced(task.base, result)
            })
        };
        due_tasks.into_iter().take(MAX_UPLOAD_JOB_TASK_COUNT).map(create_upload).collect()
    }

    /// Also without an archive, because the catalog may have come from a sibling or an earlier process.
    fn create_maintenance_tasks(
        &mut self,
        lineage: Lineage,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Vec<ArchiveWork> {
        self.retry_times.retain(|_, time| context.now < *time);
        let replica_count = replicas.iter().len().max(1) as u64;
        let byte_limit =
            context.limits.archive.local_history_bytes.map(|bytes| bytes / replica_count);
        let mut tasks = Vec::new();
        for replica in replicas.iter_mut() {
            let shard = replica.get_shard_id();
            if self.retry_times.contains_key(&shard) {
                continue;
            }
            match choose_step(lineage, (shard, replica), byte_limit, context)
                .zip(replica.get_store().cloned())
            {
                Some((step, store)) => tasks.push(create_task(shard, move || {
                    ArchiveEvent::Maintained(step.run_step(&store))
                })),
                None => self.errors.clear_error(shard, ErrorSource::Maintenance),
            }
        }
        tasks
    }

    fn create_scrub_task(
        &mut self,
        lineage: Lineage,
        replicas: &ReplicaSet,
        context: &mut Context,
    ) -> Option<ArchiveWork> {
        self.archive.as_ref()?;
        let has_object = |shard| context.feed.archive.get_position(shard).object_block.0 > 0;
        let mut stores = replicas.collect_current_stores(context);
        stores.retain(|&shard, _| is_scrubbing_replica(shard, context) && has_object(shard));
        let scrub = &mut self.scrub;
        let shard = scrub.choose_shard(context.now, stores.keys().copied())?;
        let recorded = context.feed.archive.get_position(shard);
        let run_step = scrub.create_step((shard, stores[&shard].clone()), lineage, recorded);
        Some(create_task(shard, move || ArchiveEvent::Scrubbed(run_step())))
    }

    pub fn handle_event(&mut self, shard: ShardId, event: ArchiveEvent, context: &mut Context) {
        let retry_time = context.now + context.limits.archive.takeover_timeout;
        match event {
            ArchiveEvent::Advanced(base, result) => {
                self.schedules.entry(shard).or_default().set_retry_time(retry_time);
                if let Some(ArchiveStep { position, uploaded_bytes }) =
                    self.errors.record_result(shard, ErrorSource::Upload, result, context).flatten()
                {
                    context.counters.archived_bytes += uploaded_bytes.unwrap_or(0);
                    let (node, is_upload) = (context.node, uploaded_bytes.is_some());
                    self.votes.push(ArchiveVote { shard, node, base, position, is_upload });
                }
            }
            ArchiveEvent::Maintained(result) => {
                match self.errors.record_result(shard, ErrorSource::Maintenance, result, context) {
                    Some(deleted_bytes) => context.counters.deleted_history_bytes += deleted_bytes,
                    None => drop(self.retry_times.insert(shard, retry_time)),
                }
            }
            ArchiveEvent::Scrubbed(result) => {
                self.scrub.record_step(context.now, shard, &result);
                let step = self.errors.record_result(shard, ErrorSource::Scrub, result, context);
                context.counters.archive_scrubbed_bytes += step.map_or(0, |step| step.0);
            }
        }
    }
}

/// The second check withholds the vote if the mount was lost during the step.
fn run_upload_task(
    store: &ShardStore,
    archive: &dyn ObjectStore,
    task: ArchiveTask,
    is_new_archive: bool,
) -> Result<Option<ArchiveStep>, StorageError> {
    // A node that has not received the sequencer's state yet has the watermark 0.
    if task.watermark <= task.base.block {
        return Ok(None);
    }
    match is_new_archive {
        true => create_archive_marker(archive, task.lineage)?,
        false => check_archive_marker(archive, task.lineage)?,
    }
    let step = store.advance_archive(archive, task)?;
    check_archive_marker(archive, task.lineage).map(|()| step)
}

fn create_task(
    shard: ShardId,
    work: impl FnOnce() -> ArchiveEvent + Send + 'static,
) -> ArchiveWork {
    ShardWork { shard, work: Box::new(work) }
}
