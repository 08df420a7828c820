//! The replicas that the placement gives this node, and the jobs that run them together.
//!
//! One job takes every ready shard through a round, which makes one frame per peer per round.

mod table;

use std::collections::BTreeMap;

use mergeledger_protocol::flow::{LagState, NodeProgress};
use mergeledger_sequencer::FeedUpdate;
use mergeledger_storage::{ScrubStep, ShardStore};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, ShardId};

use self::table::ReplicaTable;
use crate::context::Context;
use crate::exchange::Exchange;
use crate::ingest::{ColdJobUsage, Intake};
use crate::lane::Lane;
use crate::log::ShardLog;
use crate::replica::{Replica, ReplicaTask, can_report};
use crate::scrub::Scrub;

/// Keys that one query job reads, so that bulk queries leave the lane to others regularly.
const QUERY_JOB_COST: usize = 1 << 15;

pub(crate) struct ReplicaSet {
    replicas: ReplicaTable,
    /// What was on disk at the start, until the first configuration says which shards remain.
    recovered_logs: BTreeMap<ShardId, ShardLog>,
    /// Where the next job of each lane with a budget starts, so that each shard gets its turn.
    next_shards: BTreeMap<Lane, ShardId>,
    /// The shards whose batches wait for the links, in the order of their turns.
    waiting_shards: Vec<ShardId>,
    next_background_search_time: MonotonicTime,
    /// The shard of the last archive read, and whether that was a query.
    last_archive_read_queue: (ShardId, bool),
    scrub: Scrub,
    /// Clients are to prefer other nodes, because this one is about to exit.
    pub is_stopping: bool,
}

impl ReplicaSet {
    pub fn new(recovered_logs: BTreeMap<ShardId, ShardLog>, scrub: Scrub) -> Self {
        Self {
            replicas: ReplicaTable::default(),
            recovered_logs,
            next_shards: BTreeMap::new(),
            waiting_shards: Vec::new(),
            next_background_search_time: MonotonicTime::default(),
            last_archive_read_queue: Default::default(),
            scrub,
            is_stopping: false,
        }
    }

    pub fn handle_feed_update(&mut self, update: &FeedUpdate, context: &mut Context) {
        self.replicas.drop_removed_replicas();
        for shard in update.config.get_shard_count().iter_shards() {
            let recovered_log = self.recovered_logs.remove(&shard);
            let is_held = update.config.get_placement(shard).has_holder(context.node);
            if is_held || recovered_log.is_some() {
                self.replicas.insert_if_absent(shard, || {
                    Replica::new(shard, recovered_log.unwrap_or_default(), context)
                });
            }
        }
        for replica in self.replicas.iter_mut() {
            replica.handle_feed_update(update, context);
        }
    }

    pub fn find_replica(&mut self, shard: ShardId) -> Option<&mut Replica> {
        self.replicas.find_replica_mut(shard)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Replica> {
        self.replicas.get_replicas().iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.replicas.iter_mut()
    }

    /// Returns the history of each replica that votes and is not behind.
    pub fn collect_current_stores(&self, context: &Context) -> BTreeMap<ShardId, &ShardStore> {
        self.iter()
            .filter_map(|replica| {
                Some((replica.get_shard_id(), replica.get_current_store(context)?))
            })
            .collect()
    }

    pub fn get_progress(&self, context: &Context) -> NodeProgress {
        let mut progress = self.get_serving_progress(context);
        if context.feed.routes.is_substituted(context.node) {
            progress.lag = progress.lag.max(LagState::Recovering);
        }
        progress
    }

    /// Has only the node's own judgement, and not the leader's judgement of its speed.
    pub fn get_serving_progress(&self, context: &Context) -> NodeProgress {
        let last_cut_block = context.feed.last_block;
        // A node without replicas still forwards current-block requests and commands.
        let lag = match (can_report(context), self.is_stopping) {
            (false, _) => LagState::Lagging,
            (true, true) => LagState::Recovering,
            (true, false) => LagState::Current,
        };
        let mut progress = NodeProgress { lag, last_cut_block, finished_block: last_cut_block };
        for replica in self.iter().filter(|replica| replica.is_active()) {
            progress.lag = progress.lag.max(replica.get_lag_state(context));
            progress.finished_block = progress.finished_block.min(replica.get_finished_block());
        }
        progress
    }

    /// Returns the newest block that all voting replicas have finished, if there are any.
    pub fn find_finished_block(&self) -> Option<BlockNumber> {
        self.iter().filter(|replica| replica.is_active()).map(Replica::get_finished_block).min()
    }

    pub fn iter_intakes(&self) -> impl Iterator<Item = &Intake> {
        self.iter().map(Replica::get_intake)
    }

    pub fn get_uncut_cost(&self) -> u64 {
        self.iter().map(Replica::get_uncut_cost).sum()
    }

    pub fn awaits_decisions(&self) -> bool {
        self.iter().any(Replica::awaits_decisions)
    }

    pub fn is_block_in_window(
        &self,
        shard: ShardId,
        block: BlockNumber,
        context: &Context,
    ) -> bool {
        self.replicas
            .find_replica(shard)
            .is_some_and(|replica| replica.is_block_in_window(block, context))
    }

    pub fn append_batches(&mut self, context: &mut Context) {
        self.append_waiting_batches(context);
        for replica in self.replicas.iter_mut() {
            let shard = replica.get_shard_id();
            if !self.waiting_shards.contains(&shard) && replica.append_batches(context) {
                self.waiting_shards.push(shard);
            }
            replica.send_ping_and_digest(context);
        }
    }

    /// A shard that has appended a part of its batches goes to the end of the queue.
    pub fn append_waiting_batches(&mut self, context: &mut Context) {
        let mut served_shards = Vec::new();
        self.waiting_shards.retain(|shard| {
            let Some(replica) = self.replicas.find_replica_mut(*shard) else { return false };
            let part_count = replica.get_intake().count_queued_parts();
            let is_waiting = replica.append_batches(context);
            let is_served = replica.get_intake().count_queued_parts() < part_count;
            served_shards.extend((is_waiting && is_served).then_some(*shard));
            is_waiting && !is_served
        });
        self.waiting_shards.extend(served_shards);
    }

    pub fn request_missing_data(&mut self, context: &mut Context) {
        let byte_limit = self.get_catch_up_share(context);
        let (mut is_any_copying, mut transfer_count) = (false, 0);
        for index in 0..self.replicas.len() {
            let readiness = self.replicas.get_readiness(index, context);
            is_any_copying |= readiness.is_copying_blocks;
            transfer_count += usize::from(readiness.is_receiving_snapshot);
        }
        // A replica that copies a block produces no messages for it. If the others went on executing,
        // they would wait for a bypass in every round, and fall behind in turn.
        if is_any_copying {
            self.iter_mut().for_each(Replica::start_copying_blocks);
        }
        let mut free_transfer_count =
            context.limits.max_snapshot_transfer_count.saturating_sub(transfer_count);
        for index in 0..self.replicas.len() {
            if self.replicas.get_readiness(index, context).may_lack_data {
                let replica = self.replicas.get_replica_mut(index);
                replica.request_missing_data(byte_limit, &mut free_transfer_count, context);
            }
        }
    }

    /// Returns the replicas' tasks for `lane`, which must have room for a job.
    pub fn create_tasks(
        &mut self,
        lane: Lane,
        archive_lineage: Option<Lineage>,
        exchange: &mut Exchange,
        context: &mut Context,
    ) -> Vec<ReplicaTask> {
        let byte_limit = self.get_catch_up_share(context);
        let mut cost_budget = QUERY_JOB_COST;
        match lane {
            Lane::Compute if !context.log.is_blocked() => {
                self.create_ready_tasks(lane, 0, context, |replica, context| {
                    replica.create_compute_task(exchange, context)
                })
            }
            Lane::Demand if !context.log.is_blocked() => {
                self.create_ready_tasks(lane, 0, context, |it, context| {
                    it.create_demand_task(context)
                })
            }
            Lane::IdCheck => self.create_ready_tasks(lane, 0, context, |it, context| {
                it.create_id_check_task(context)
            }),
            Lane::ColdIdCheck => {
                let mut usage = ColdJobUsage::new();
                self.create_tasks_in_turn(lane, context, |replica, context| {
                    replica.create_cold_id_check_task(&mut usage, context)
                })
            }
            Lane::Query => self.create_tasks_in_turn(lane, context, |replica, context| {
                let task = replica.create_entry_task(context).into_iter();
                task.chain(replica.create_query_task(lane, &mut cost_budget, context))
            }),
            Lane::HistoryQuery => self.create_tasks_in_turn(lane, context, |replica, context| {
                let task = replica.create_query_task(lane, &mut cost_budget, context).into_iter();
                task.chain(replica.create_cross_check_task())
            }),
            Lane::ArchiveRead => Vec::from_iter(self.create_archive_read_task(context)),
            Lane::Transfer => {
                // The links may not take all answers, so the oldest requests come first.
                let mut indices = self.list_ready_indices(lane, context);
                let replicas = &mut self.replicas;
                indices.sort_by_key(|&index| {
                    replicas.get_replicas()[index].find_transfer_request_time()
                });
                let create_task =
                    |index| replicas.get_replica_mut(index).create_transfer_task(context);
                indices.into_iter().filter_map(create_task).collect()
            }
            Lane::Recovery => self.create_ready_tasks(lane, 0, context, |replica, context| {
                replica.create_recovery_task(byte_limit, archive_lineage, context)
            }),
            Lane::Background => {
                let mut tasks = self.create_background_tasks(context);
                tasks.extend(self.create_scrub_task(context));
                tasks
            }
            Lane::Compute
            | Lane::Demand
            | Lane::Log
            | Lane::Sequencer
            | Lane::Head
            | Lane::Archive
            | Lane::ArchiveMaintenance => Vec::new(),
        }
    }

    pub fn record_scrub_step(&mut self, step: &ScrubStep, context: &mut Context) {
        self.scrub.record_step(context.now, step);
        context.counters.scrubbed_bytes += step.read_bytes;
        context.counters.scrub_corruption_count += u64::from(step.corrupt_file_name.is_some());
    }

    /// The replicas' ID checks and queries take turns.
    fn create_archive_read_task(&mut self, context: &Context) -> Option<ReplicaTask> {
        let last_queue = self.last_archive_read_queue;
        let indices = self.list_ready_indices(Lane::ArchiveRead, context);
        for is_later in [true, false] {
            for &index in &indices {
                let replica = self.replicas.get_replica_mut(index);
                let shard = replica.get_shard_id();
                for is_query in [false, true] {
                    let task = match is_query {
                        _ if ((shard, is_query) > last_queue) != is_later => None,
                        false => replica.create_archive_id_check_task(context),
                        true => replica.create_archive_query_task(context),
                    };
                    if task.is_some() {
                        self.last_archive_read_queue = (shard, is_query);
                        return task;
                    }
                }
            }
        }
        None
    }

    /// A search locks every shard's store, so one that finds no task is repeated only after a tick.
    fn create_background_tasks(&mut self, context: &Context) -> Vec<ReplicaTask> {
        if context.now < self.next_background_search_time {
            return Vec::new();
        }
        let tasks = Vec::from_iter(
            self.iter_mut().filter_map(|replica| replica.create_background_task(context)),
        );
        if tasks.is_empty() {
            self.next_background_search_time = context.now + context.limits.tick_interval;
        }
        tasks
    }

    /// The scrub waits for a replica that is recovering, so a restart makes it skip no shard.
    fn create_scrub_task(&mut self, context: &mut Context) -> Option<ReplicaTask> {
        let first_shard = self.scrub.get_due_shard(context.now)?;
        let stores = self.replicas.get_replicas().iter().filter_map(Replica::get_store);
        self.scrub.update_rate(stores, context.feed.config.block_interval);
        let index = self.replicas.count_replicas_before(first_shard);
        if index < self.replicas.len() {
            return self
                .replicas
                .get_replica_for_task(index)
                .create_scrub_task(&mut self.scrub, context);
        }
        if index > 0 {
            self.scrub.finish_pass(context.now);
            context.counters.scrub_pass_count += 1;
        }
        None
    }

    /// Starts after the shard that had the first task of the lane's last job.
    fn create_tasks_in_turn<Tasks: IntoIterator<Item = ReplicaTask>>(
        &mut self,
        lane: Lane,
        context: &mut Context,
        create_tasks: impl FnMut(&mut Replica, &mut Context) -> Tasks,
    ) -> Vec<ReplicaTask> {
        let next_shard = self.next_shards.get(&lane).copied().unwrap_or_default();
        let first_index = self.replicas.count_replicas_before(next_shard);
        let tasks = self.create_ready_tasks(lane, first_index, context, create_tasks);
        if let Some(first) = tasks.first() {
            self.next_shards.insert(lane, ShardId(first.shard.0 + 1));
        }
        tasks
    }

    /// Visits the replicas that are ready for `lane`, cyclically from `first_index`.
    fn create_ready_tasks<Tasks: IntoIterator<Item = ReplicaTask>>(
        &mut self,
        lane: Lane,
        first_index: usize,
        context: &mut Context,
        mut create_tasks: impl FnMut(&mut Replica, &mut Context) -> Tasks,
    ) -> Vec<ReplicaTask> {
        let mut tasks = Vec::new();
        for index in (first_index..self.replicas.len()).chain(0..first_index) {
            let is_ready = self.replicas.get_readiness(index, context).has_lane(lane);
            let replica = self.replicas.get_replica_for_task(index);
            if is_ready {
                tasks.extend(create_tasks(replica, context));
            } else {
                debug_assert!(
                    create_tasks(replica, context).into_iter().next().is_none(),
                    "the readiness of shard {} omits lane {lane:?}",
                    replica.get_shard_id()
                );
            }
        }
        tasks
    }

    fn list_ready_indices(&mut self, lane: Lane, context: &Context) -> Vec<usize> {
        let indices = 0..self.replicas.len();
        indices
            .filter(|&index| self.replicas.get_readiness(index, context).has_lane(lane))
            .collect()
    }

    /// All replicas catch up at once with equal shares, so that they reach the watermark together.
    fn get_catch_up_share(&self, context: &Context) -> usize {
        context.limits.catch_up_bytes / self.replicas.len().max(1)
    }
}
