//! Keeps the node's shards archived, and their local history bounded. See `journal/archive.md`.
//!
//! Its tasks run in their own lanes and belong to no replica, so an archive that does not answer
//! delays nothing else.

mod errors;
mod handover;
mod maintenance;
mod repair;
mod schedule;
mod scrub;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::archive::{
    ArchiveMessage, ArchivePosition, ArchiveVote, NO_ARCHIVE_SETTING,
};
use mergeledger_protocol::status::ArchiveStatus;
use mergeledger_storage::{
    ArchiveStep, ArchiveTask, Disk, ExpectedMarkers, LinkCheck, ObjectStore, ShardStore,
    StorageError,
};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId, ShardId};

use self::errors::{ArchiveErrors, ErrorSource};
use self::handover::{Handovers, send_archive_message};
use self::maintenance::{
    CheckReason, MaintenanceStep, StepResult, choose_local_step, is_scrubbing_replica,
    remove_postponed_steps,
};
use self::repair::RepairQueue;
pub(crate) use self::repair::request_checks;
use self::schedule::{UploadSchedule, is_archive_behind};
use self::scrub::ArchiveScrub;
use self::upload::run_upload_step;
use crate::context::Context;
use crate::lane::{Lane, ShardWork};
use crate::replica::Replica;
use crate::replica_set::ReplicaSet;

/// Votes and errors appear only when a job ends, and siblings take over a step without a vote.
const MAX_UPLOAD_JOB_TASK_COUNT: usize = 4;
const MAX_TAKEOVER_TIMEOUT_FACTOR: u32 = 6;

type ArchiveWork = ShardWork<ArchiveEvent>;

pub(crate) enum ArchiveEvent {
    /// With the recorded position that the step continues, and the time at which it became due.
    Advanced(ArchivePosition, MonotonicTime, Result<Option<ArchiveStep>, StorageError>),
    Maintained(Result<StepResult, StorageError>),
    Scrubbed(BlockNumber, Result<LinkCheck, StorageError>),
}

#[derive(Default)]
struct ShardMaintenance {
    /// When the next step may start, after a failed one.
    retry_time: MonotonicTime,
    id_filter_update_time: MonotonicTime,
    repairs: RepairQueue,
    /// See [`crate::TailReplica::tail_block`].
    tail_block: BlockNumber,
}

pub(crate) struct Archiver {
    /// Known from the first search for work on.
    lineage: Option<Lineage>,
    archive: Option<Arc<dyn ObjectStore>>,
    schedules: BTreeMap<ShardId, UploadSchedule>,
    /// From the time at which the last successful upload or verification became due until its end.
    step_latency: Duration,
    shards: BTreeMap<ShardId, ShardMaintenance>,
    handovers: Handovers,
    /// The newest block that `backup create` has requested.
    requested_block: BlockNumber,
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
    ) -> Result<Self, StorageError> {
        let (schedules, shards, handovers, errors, votes, search_times) = Default::default();
        let scrub = ArchiveScrub::open(disk)?;
        Ok(Self {
            lineage: None,
            archive,
            schedules,
            step_latency: Duration::ZERO,
            shards,
            handovers,
            requested_block: BlockNumber(0),
            scrub,
            errors,
            votes,
            search_times,
        })
    }

    pub fn get_archive(&self) -> Option<&Arc<dyn ObjectStore>> {
        self.archive.as_ref()
    }

    pub fn take_votes(&mut self) -> Vec<ArchiveVote> {
        std::mem::take(&mut self.votes)
    }

    pub fn get_status(&self, context: &Context) -> Option<ArchiveStatus> {
        let feed = &context.feed;
        let archived_block = feed.archive.find_complete_block();
        // The blocks that a restore has skipped took no time.
        let base_block = feed.config.origin.map(|origin| origin.base_block).unwrap_or_default();
        let lag_block_count = feed.last_block.0.saturating_sub(archived_block.max(base_block).0);
        let lacks_setting = self.archive.is_none() && !feed.archive.shards.is_empty();
        let error = (self.errors.find_message())
            .or_else(|| lacks_setting.then(|| NO_ARCHIVE_SETTING.to_owned()));
        (self.archive.is_some() || error.is_some()).then(|| ArchiveStatus {
            archived_block,
            lag_millis: feed.estimate_duration(lag_block_count).as_millis() as u64,
            error,
            verification: self.scrub.get_status(context),
            losses: self.shards.values().filter_map(|shard| shard.repairs.lost_blocks).collect(),
        })
    }

    /// Returns `None` while requests to the archive fail.
    pub fn find_healthy_lineage(&self) -> Option<Lineage> {
        self.lineage.filter(|_| !self.errors.has_failed_request())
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

    pub fn handle_message(
        &mut self,
        (from, message): (NodeId, ArchiveMessage),
        replica: &Replica,
        context: &mut Context,
    ) {
        let shard = replica.get_shard_id();
        match message {
            ArchiveMessage::CheckBlock(block) => {
                self.shards.entry(shard).or_default().repairs.request_check(block.into())
            }
            ArchiveMessage::TailThrough(block) => self.raise_tail_block(shard, block),
            ArchiveMessage::ScrubbedSince(micros) => self.scrub.record_complete_pass(shard, micros),
            ArchiveMessage::VerifyThrough(block) => {
                self.handovers.handle_request((from, block), replica, context)
            }
            ArchiveMessage::VerifiedThrough(block) => {
                self.handovers.handle_response(from, shard, block)
            }
        }
    }

    pub fn get_tail_block(&self, shard: ShardId) -> BlockNumber {
        self.shards.get(&shard).map_or(BlockNumber(0), |state| state.tail_block)
    }

    /// This node has written a tail of `shard` through `block`, so its siblings need not.
    pub fn record_tail(&mut self, shard: ShardId, block: BlockNumber, context: &mut Context) {
        self.raise_tail_block(shard, block);
        let mut siblings = context.feed.config.get_placement(shard).replicas.clone();
        siblings.retain(|&node| node != context.node);
        for node in siblings {
            send_archive_message(node, shard, ArchiveMessage::TailThrough(block), context);
        }
    }

    fn raise_tail_block(&mut self, shard: ShardId, block: BlockNumber) {
        let state = self.shards.entry(shard).or_default();
        state.tail_block = state.tail_block.max(block);
    }

    pub fn handle_tick(&mut self, replicas: &mut ReplicaSet, context: &mut Context) {
        self.handovers.handle_tick(replicas.iter_mut(), context);
    }

    /// `lane` must be idle, and be [`Lane::Archive`] or [`Lane::ArchiveMaintenance`].
    pub fn create_tasks(
        &mut self,
        lane: Lane,
        lineage: Option<Lineage>,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Vec<ArchiveWork> {
        assert!(
            matches!(lane, Lane::Archive | Lane::ArchiveMaintenance),
            "{lane:?} is not an archive lane"
        );
        let search_time = self.search_times.entry(lane).or_default();
        let Some(lineage) = lineage.filter(|_| context.now >= *search_time) else {
            return Vec::new();
        };
        *search_time = context.now + context.limits.tick_interval;
        self.lineage = Some(lineage);
        if lane == Lane::Archive {
            return self.create_upload_tasks(lineage, replicas, context);
        }
        let has_replica = |shard| replicas.iter().any(|replica| replica.get_shard_id() == shard);
        self.errors.remove_obsolete_errors(has_replica, context);
        let mut tasks = self.create_maintenance_tasks(lineage, replicas, context);
        tasks.extend(self.create_scrub_tasks(lineage, replicas, context));
        tasks
    }

    fn create_upload_tasks(
        &mut self,
        lineage: Lineage,
        replicas: &ReplicaSet,
        context: &mut Context,
    ) -> Vec<ArchiveWork> {
        let Some(archive) = self.archive.clone() else { return Vec::new() };
        // The first head creates the marker.
        if context.feed.archive.head_number == 0 {
            return Vec::new();
        }
        // Siblings are about as slow as this node, and a takeover would repeat their transfers.
        let min_timeout = context.limits.archive.takeover_timeout;
        let takeover_timeout =
            (self.step_latency * 2).clamp(min_timeout, min_timeout * MAX_TAKEOVER_TIMEOUT_FACTOR);
        let mut due_tasks = Vec::new();
        for replica in replicas.iter() {
            let (shard, Some(store)) = (replica.get_shard_id(), replica.get_current_store(context))
            else {
                continue;
            };
            // This replica may have executed a block below the watermark, and not compared it yet.
            let watermark = context.feed.watermark.min(replica.get_verified_block());
            let schedule = self.schedules.entry(shard).or_default();
            if schedule.observe_state(context.feed.archive.get_shard(shard)) {
                self.errors.clear_error(shard, ErrorSource::Upload);
            }
            let due_task = schedule.find_due_task(lineage, shard, takeover_timeout, context);
            due_tasks.extend(due_task.map(|(start_time, task)| {
                (start_time, shard, store.clone(), ArchiveTask { watermark, ..task })
            }));
        }
        due_tasks.sort_by_key(|&(start_time, ..)| start_time);
        let create_upload = |(start_time, shard, store, task): (_, _, ShardStore, ArchiveTask)| {
            let archive = (archive.create_paced_handle())
                .filter(|_| !is_archive_behind(task.base, context))
                .unwrap_or_else(|| Arc::clone(&archive));
            let markers = ExpectedMarkers::new(lineage, &context.feed.archive);
            create_task(shard, move || {
                ArchiveEvent::Advanced(
                    task.base,
                    start_time,
                    run_upload_step(task, markers, &store, &*archive),
                )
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
        let replica_count = replicas.iter().len().max(1) as u64;
        let byte_limit =
            context.limits.archive.local_history_bytes.map(|bytes| bytes / replica_count);
        let (mut previous_shards, mut steps) = (std::mem::take(&mut self.shards), Vec::new());
        let is_receiving_snapshot = replicas.iter().any(Replica::is_receiving_snapshot);
        for replica in replicas.iter_mut() {
            let shard = replica.get_shard_id();
            let mut state = previous_shards.remove(&shard).unwrap_or_default();
            // The filters of a new catalog take several times the bytes of its snapshot to create.
            if is_receiving_snapshot {
                state.id_filter_update_time = context.now + context.limits.archive.interval;
            }
            if context.now >= state.retry_time {
                let step = self.choose_step(lineage, (replica, &mut state), byte_limit, context);
                match step.zip(replica.find_history_store().cloned()) {
                    Some((step, store)) => steps.push((step, (shard, store))),
                    None => self.errors.clear_error(shard, ErrorSource::Maintenance),
                }
            }
            self.shards.insert(shard, state);
        }
        remove_postponed_steps(&mut steps);
        let create_step_task = |(step, (shard, store)): (MaintenanceStep, (_, ShardStore))| {
            create_task(shard, move || ArchiveEvent::Maintained(step.run_step(&store)))
        };
        steps.into_iter().map(create_step_task).collect()
    }

    fn choose_step(
        &self,
        lineage: Lineage,
        (replica, state): (&mut Replica, &mut ShardMaintenance),
        byte_limit: Option<u64>,
        context: &Context,
    ) -> Option<MaintenanceStep> {
        let (shard, store) = (replica.get_shard_id(), replica.find_history_store()?);
        let chain = context.feed.get_recorded_chain(lineage, shard);
        store.take_unreadable_blocks().for_each(|block| state.repairs.request_check(block.into()));
        let has_siblings = context.feed.config.row_count > 1;
        if store.is_catalog_repairable(has_siblings) {
            return Some(MaintenanceStep::RepairCatalog { has_siblings });
        }
        if self.may_repair_archive(context) {
            if let Some(position) = state.repairs.find_due_position(shard, context) {
                return Some(MaintenanceStep::CheckLink(CheckReason::Repair, chain, position));
            }
            if let Some(position) = self.handovers.find_due_position(shard, store, context) {
                return Some(MaintenanceStep::CheckLink(CheckReason::Handover, chain, position));
            }
        }
        choose_local_step(chain, replica, byte_limit, context).or_else(|| {
            let has_catalog =
                replica.get_current_store(context)?.get_first_local_block() > BlockNumber(1);
            let time_micros = context.feed.find_block_time_micros()?;
            (has_catalog && context.now >= state.id_filter_update_time)
                .then_some(MaintenanceStep::UpdateIdFilters { time_micros })
        })
    }

    /// Without a head, an outdated copy of an upgraded ledger's archive passes every check.
    fn may_repair_archive(&self, context: &Context) -> bool {
        self.archive.is_some() && context.feed.archive.head_number > 0
    }

    fn create_scrub_tasks(
        &mut self,
        lineage: Lineage,
        replicas: &ReplicaSet,
        context: &mut Context,
    ) -> Vec<ArchiveWork> {
        // Before the first cut, the node has no block time, and may not know its replicas' objects.
        if !self.may_repair_archive(context) || context.feed.find_block_time_micros().is_none() {
            return Vec::new();
        }
        let mut shards = BTreeSet::from_iter(replicas.iter().map(Replica::get_shard_id));
        shards.retain(|&shard| context.feed.archive.get_position(shard).object_block.0 > 0);
        let mut stores = replicas.collect_current_stores(context);
        stores.retain(|&shard, _| is_scrubbing_replica(shard, context) && shards.contains(&shard));
        let scrub = &mut self.scrub;
        stores.keys().for_each(|&shard| scrub.finish_complete_pass(shard, context));
        scrub.update_verifications(shards, context);
        // The new backup depends on all earlier objects.
        let requested_block = context.feed.archive.requested_block;
        if std::mem::replace(&mut self.requested_block, requested_block) < requested_block {
            stores.keys().for_each(|&shard| scrub.resume_shard(shard));
        }
        stores.keys().for_each(|&shard| scrub.start_due_pass(shard, context));
        let due_shards = scrub.choose_shards(stores.keys().copied().collect(), context);
        let has_loss = |shard| self.shards.get(&shard).is_some_and(|it| it.repairs.has_loss());
        let create_step_task = |shard| {
            let chain = context.feed.get_recorded_chain(lineage, shard);
            let run_step = scrub.create_step((shard, stores[&shard].clone()), chain, has_loss);
            let block = scrub.get_position(shard).block;
            create_task(shard, move || ArchiveEvent::Scrubbed(block, run_step()))
        };
        due_shards.into_iter().map(create_step_task).collect()
    }

    pub fn handle_event(&mut self, shard: ShardId, event: ArchiveEvent, context: &mut Context) {
        let retry_time = context.now + context.limits.archive.takeover_timeout;
        match event {
            ArchiveEvent::Advanced(base, start_time, result) => {
                self.schedules.entry(shard).or_default().set_retry_time(retry_time);
                if let Some(ArchiveStep { position, uploaded_bytes }) =
                    self.errors.record_result(shard, ErrorSource::Upload, result, context).flatten()
                {
                    self.step_latency = context.now - start_time;
                    context.counters.archived_bytes += uploaded_bytes.unwrap_or(0);
                    let (node, is_upload) = (context.node, uploaded_bytes.is_some());
                    self.votes.push(ArchiveVote { shard, node, base, position, is_upload });
                }
            }
            ArchiveEvent::Maintained(result) => {
                let state = self.shards.entry(shard).or_default();
                match self.errors.record_result(shard, ErrorSource::Maintenance, result, context) {
                    None => state.retry_time = retry_time,
                    Some(StepResult::CheckedLinks(reason, checks)) => {
                        for (block, check) in checks {
                            if reason == CheckReason::Handover {
                                self.handovers.record_check(shard, &check);
                            }
                            self.record_link_check(shard, block, check, context);
                        }
                    }
                    Some(StepResult::DeletedBytes(byte_count)) => {
                        context.counters.deleted_history_bytes += byte_count
                    }
                    Some(StepResult::UpdatedIdFilters { has_more_work: false }) => {
                        state.id_filter_update_time = context.now + context.limits.archive.interval
                    }
                    Some(StepResult::Completed | StepResult::UpdatedIdFilters { .. }) => {}
                }
            }
            ArchiveEvent::Scrubbed(block, result) => {
                let check = self.errors.record_result(shard, ErrorSource::Scrub, result, context);
                // A shard whose failure has another cause reports it again in its turn.
                if self.scrub.record_step(shard, check.as_ref(), context) {
                    self.errors.clear_all_errors(ErrorSource::Scrub);
                }
                if let Some(check) = check {
                    context.counters.archive_scrubbed_bytes += check.verified_bytes;
                    self.record_link_check(shard, block, check, context);
                }
            }
        }
    }

    fn record_link_check(
        &mut self,
        shard: ShardId,
        block: BlockNumber,
        check: LinkCheck,
        context: &mut Context,
    ) {
        let repairs = &mut self.shards.entry(shard).or_default().repairs;
        // Only the oldest loss is remembered, so a new pass has to find the next one.
        if repairs.record_check((shard, block), check, &mut self.errors, context) {
            self.scrub.restart_pass(shard);
        }
    }
}

fn create_task(
    shard: ShardId,
    work: impl FnOnce() -> ArchiveEvent + Send + 'static,
) -> ArchiveWork {
    ShardWork { shard, work: Box::new(work), nonblocking_bytes: None }
}
