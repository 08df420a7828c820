//! The task that a replica has for each lane. `events` handles the results.

use std::sync::Arc;

use mergeledger_storage::ShardStore;
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, PaymentId, ShardId};

use super::queries::create_query_work;
use super::shard::Shard;
use super::shard::{ActorSearch, CheckpointExtent, ShardError};
use super::{Phase, Replica, ReplicaEvent, ReplicaTask, Work};
use crate::actor_migration::find_last_actorless_block;
use crate::context::Context;
use crate::exchange::Exchange;
use crate::ingest::{BatchPart, ColdJobUsage, Intake, LookupScope, ParentSource, check_ids};
use crate::lane::Lane;
use crate::scrub::Scrub;

impl Replica {
    pub fn create_compute_task(
        &mut self,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Option<ReplicaTask> {
        let Phase::Open(open) = &mut self.phase else { return None };
        let work = open.execution.create_round_work(&open.shard, &self.log, exchange, context)?;
        let byte_count = open.execution.find_round_bytes().filter(|_| open.shard.is_unlocked());
        Some(ReplicaTask { nonblocking_bytes: byte_count, ..self.create_task(work) })
    }

    pub fn create_demand_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        let Phase::Open(open) = &mut self.phase else { return None };
        let work = open.execution.create_demand_work(&open.shard, &self.log, context)?;
        let byte_count = open.execution.find_demand_bytes().filter(|_| open.shard.is_unlocked());
        Some(ReplicaTask { nonblocking_bytes: byte_count, ..self.create_task(work) })
    }

    pub fn create_query_task(
        &mut self,
        lane: Lane,
        cost_budget: &mut usize,
        context: &Context,
    ) -> Option<ReplicaTask> {
        let Phase::Open(open) = &mut self.phase else { return None };
        if open.held_answers.is_stalled(context) {
            return None;
        }
        let (queue, scope) = match lane {
            Lane::HistoryQuery => (&mut open.history_queries, LookupScope::Disk),
            _ => (&mut open.queries, LookupScope::Memory),
        };
        let finished_block = open.execution.get_finished_block();
        let work = queue.create_work(&open.shard, (finished_block, scope), cost_budget, context)?;
        Some(self.create_task(work))
    }

    pub fn create_archive_query_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        let Phase::Open(open) = &mut self.phase else { return None };
        let queries = vec![open.archive_queries.take_query()?];
        let search = (open.execution.get_finished_block(), LookupScope::Archive);
        let work = create_query_work(&open.shard, queries, search, context);
        Some(self.create_task(work))
    }

    pub fn create_cross_check_task(&mut self) -> Option<ReplicaTask> {
        let Phase::Open(open) = &mut self.phase else { return None };
        let work = open.cross_check.create_work(&open.shard)?;
        Some(self.create_task(work))
    }

    pub fn create_id_check_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        self.create_check_task(LookupScope::Memory, context, |intake, block| {
            intake.take_unchecked_parts(block, context)
        })
    }

    pub fn create_cold_id_check_task(
        &mut self,
        usage: &mut ColdJobUsage,
        context: &Context,
    ) -> Option<ReplicaTask> {
        self.create_check_task(LookupScope::Disk, context, |intake, _| {
            intake.take_cold_parts(usage)
        })
    }

    pub fn create_archive_id_check_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        self.create_check_task(LookupScope::Archive, context, |intake, _| {
            intake.take_archive_parts()
        })
    }

    fn create_check_task(
        &mut self,
        scope: LookupScope,
        context: &Context,
        take_parts: impl FnOnce(&mut Intake, BlockNumber) -> Option<Vec<BatchPart>>,
    ) -> Option<ReplicaTask> {
        let Phase::Open(open) = &self.phase else { return None };
        let block = open.get_verified_block();
        let (parts, shard) =
            (take_parts(&mut self.streams.intake, block)?, Arc::clone(&open.shard));
        let legacy_end_block = context.feed.config.find_legacy_end_block();
        let protocol_6_block = context.feed.config.find_protocol_6_block();
        let actors = context.feed.config.audit_log.actors.clone();
        let nonblocking_bytes =
            (scope == LookupScope::Memory).then(|| parts.iter().map(|it| it.bytes.len()).sum());
        let task = self.create_task(Box::new(move || {
            let find_open_holds = &|ids: &[PaymentId]| shard.find_open_holds(ids, block, scope);
            let source =
                ParentSource { legacy_end_block, protocol_6_block, find_open_holds, actors };
            ReplicaEvent::IdsChecked(Box::new(check_ids(
                &shard.store,
                &source,
                parts,
                block,
                scope,
            )))
        }));
        Some(ReplicaTask { nonblocking_bytes, ..task })
    }

    pub fn create_entry_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        let work = self.sibling_requests.create_entry_work(context)?;
        Some(self.create_task(work))
    }

    pub fn find_transfer_request_time(&self) -> Option<MonotonicTime> {
        self.sibling_requests.transfer_request_time
    }

    pub fn create_transfer_task(&mut self, context: &mut Context) -> Option<ReplicaTask> {
        let work = self.sibling_requests.create_transfer_work(context)?;
        Some(self.create_task(work))
    }

    /// With `archive_lineage`, a snapshot transfer may leave old blocks in that archive.
    pub fn create_recovery_task(
        &mut self,
        byte_limit: usize,
        archive_lineage: Option<Lineage>,
        context: &Context,
    ) -> Option<ReplicaTask> {
        let id = self.id;
        let work: Work = match &mut self.phase {
            _ if !context.actor_migration.can_use_shard(id, context.node, &context.feed.config) => {
                return None;
            }
            Phase::Open(open) => {
                let work =
                    open.execution.create_apply_work(&open.shard, &self.log, byte_limit, context);
                // A recovery must not wait for `Lane::Background`, which has the lowest priority.
                let needs_flush = !open.catch_up.has_reached_watermark
                    && open.execution.get_next_block() <= context.feed.watermark
                    && context.history_backlog.is_behind();
                work.or_else(|| {
                    let block = needs_flush.then(|| open.get_flushable_block(context))?;
                    open.maintenance.create_history_work(&open.shard, block, context)
                })?
            }
            _ if self.task_count > 0 => return None,
            Phase::Closed(open_time) if context.now >= *open_time => {
                self.phase = Phase::Opening;
                let load_shard = self.create_shard_loader(context);
                Box::new(move || ReplicaEvent::Opened(load_shard()))
            }
            Phase::Receiving(transfer) => transfer.create_work(archive_lineage, context)?,
            Phase::Releasing(_) => self.create_release_work(context)?,
            Phase::Discarding | Phase::Removing => {
                let store = context.store.clone();
                Box::new(move || ReplicaEvent::Removed(store.remove_shard(id)))
            }
            Phase::Closed(_) | Phase::Opening | Phase::Diverged | Phase::Removed => {
                return None;
            }
        };
        Some(self.create_task(work))
    }

    pub(super) fn create_shard_loader(
        &self,
        context: &Context,
    ) -> impl FnOnce() -> Result<(Arc<Shard>, CheckpointExtent), ShardError> + use<> {
        let store = context.store.clone().with_replacement(self.may_discard_files(context));
        let (id, reader) = (self.id, context.log.get_reader());
        let (shard_count, seed) = (context.feed.config.get_shard_count(), context.hash_seed);
        let pin_limits = super::shard::PinLimits {
            max_block_count: context.limits.max_pin_block_count,
            max_duration: context.limits.max_pin_duration,
        };
        let config = Arc::clone(&context.feed.config);
        let may_lack_actors =
            context.actor_migration.is_pending || find_last_actorless_block(&config).is_some();
        let log = may_lack_actors.then(|| self.log.clone());
        let search = ActorSearch {
            actors: context.feed.config.audit_log.actors.clone(),
            watermark: context.feed.watermark,
            committed_digest: context.feed.find_committed_digest(id),
        };
        move || {
            let (shard, checkpoint) =
                Shard::open(&store, reader, (id, shard_count), seed, pin_limits)?;
            log.map_or(Ok(()), |log| shard.recover_actors_from_log(&log, &config))?;
            shard.schedule_actor_search(search);
            Ok((Arc::new(shard), checkpoint))
        }
    }

    pub fn create_background_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        let Phase::Open(open) = &mut self.phase else { return None };
        let (matched_block, flushable_block) =
            (open.digests.find_matched_block(), open.get_flushable_block(context));
        let work = (open.repair.create_work(&open.shard.store, context)).or_else(|| {
            open.maintenance.create_work(
                &open.shard,
                &self.membership,
                matched_block,
                flushable_block,
                context,
            )
        });
        let work = work.or_else(|| {
            let last_block = matched_block?.min(flushable_block);
            open.actor_repair.create_work(&open.shard, last_block, context)
        })?;
        Some(self.create_task(work))
    }

    pub fn create_scrub_task(
        &mut self,
        scrub: &mut Scrub,
        context: &Context,
    ) -> Option<ReplicaTask> {
        let open = self.get_open_shard().filter(|_| self.is_current(context))?;
        let run_step = scrub.create_step(self.id, open.shard.store.clone());
        Some(self.create_task(Box::new(move || ReplicaEvent::Scrubbed(run_step()))))
    }

    pub fn get_current_store(&self, context: &Context) -> Option<&ShardStore> {
        self.get_store().filter(|_| self.is_current(context))
    }

    pub fn get_store(&self) -> Option<&ShardStore> {
        Some(&self.get_open_shard()?.shard.store)
    }

    pub fn get_shard_id(&self) -> ShardId {
        self.id
    }

    fn create_task(&mut self, work: Work) -> ReplicaTask {
        self.task_count += 1;
        ReplicaTask { shard: self.id, work, nonblocking_bytes: None }
    }
}
