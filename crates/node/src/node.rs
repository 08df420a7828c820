//! The facade that a driver calls: it routes inputs to the roles, and collects their outputs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_executor::HashSeed;
use mergeledger_protocol::archive::{ArchiveState, CheckpointVote};
use mergeledger_protocol::backup::BackupStatus;
use mergeledger_protocol::client::{Rejection, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::peer::{PeerFrame, PeerMessage};
use mergeledger_protocol::status::{NodeCounters, NodeStatus};
use mergeledger_sequencer::{FeedUpdate, Sequencer, SequencerOptions, SequencerOutput};
use mergeledger_storage::{Disk, ObjectStore};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId, Principal, ShardId};

use crate::actor_migration_driver::advance_actor_migration;
use crate::archive::{Archiver, request_checks};
use crate::backup::{BackupSource, Restore, Restorer, confirm_checkpoints};
use crate::block_throttle::{BlockThrottle, ThrottleInputs};
use crate::context::{Context, ExecutionFault};
use crate::data_directory::{DataDirectory, check_compatibility};
use crate::divergence::DivergenceExit;
use crate::exchange::Exchange;
use crate::flush_cycle::{
    append_due_batches, flush_due_batches, record_admission_progress, send_due_report,
};
use crate::history_backlog::HistoryBacklog;
use crate::identity::Identity;
use crate::ingest::{Credits, FlushSchedule, Intake};
use crate::job::{Completion, Job, JobResult, Task};
use crate::lane::{Lane, MAX_ARCHIVE_READ_JOB_COUNT};
use crate::log::LogWriteResult;
use crate::outgoing::{ConnectionId, Outgoing};
use crate::peer_contact::list_keepalive_peers;
use crate::peer_router::PeerRouter;
use crate::replica::{Replica, ReplicaOutput};
use crate::replica_set::ReplicaSet;
use crate::requests::{RequestHandler, Roles, authenticate_principal, is_query_frame};
use crate::response_frames::create_response_frames;
use crate::retention::{Retention, request_backup_checkpoint};
use crate::sequencer_view::SequencerView;
use crate::status::collect_status;
use crate::throttle::SnapshotThrottle;
use crate::trace::TraceRing;
use crate::{LinkBacklog, NodeError, NodeLimits};

/// Clients stay for longer only if no other node serves them.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(1);

pub struct NodeOptions {
    pub node: NodeId,
    /// Random for each start of the process.
    pub boot_nonce: u64,
    /// Independent of `boot_nonce`, which other processes learn.
    pub hash_seed: HashSeed,
    /// The first configuration of a new cluster, and the peers to contact at first.
    pub genesis: ClusterConfig,
    pub limits: NodeLimits,
    /// The same on every node of the cluster.
    pub archive: Option<Arc<dyn ObjectStore>>,
}

pub struct Outputs {
    pub peer_frames: Vec<(NodeId, PeerFrame)>,
    /// The driver drops frames for connections that have closed.
    pub response_frames: Vec<(ConnectionId, ResponseFrame)>,
    pub jobs: Vec<Job>,
    pub legacy_reads: Vec<crate::LegacyRead>,
    /// The latest time for the next poll.
    pub next_deadline: MonotonicTime,
}

/// What arrived since the last poll. Only a later variant replaces an earlier one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum InputKind {
    #[default]
    Nothing,
    /// They create no work outside [`Lane::QUERIES`]. See `journal/read-path.md`.
    Queries,
    Other,
}

/// One machine's share of the ledger.
///
/// The driver passes in all available inputs with the `handle_` methods, and then calls
/// [`Node::poll`]. The more inputs precede a poll, the fewer frames and fsyncs result.
pub struct Node {
    context: Context,
    disk: Arc<dyn Disk>,
    sequencer: Sequencer,
    replicas: ReplicaSet,
    exchange: Exchange,
    requests: RequestHandler,
    schedule: FlushSchedule,
    retention: Retention,
    archiver: Archiver,
    restore: Restore,
    backup_status: Option<BackupStatus>,
    trace: TraceRing,
    /// The start time of each lane's job in flight.
    busy_lanes: BTreeMap<Lane, MonotonicTime>,
    /// The jobs in flight of [`Lane::ArchiveRead`], which is never in `busy_lanes`.
    archive_read_job_count: usize,
    next_tick: MonotonicTime,
    input_kind: InputKind,
    divergence_exit: Option<DivergenceExit>,
    /// `None` before a shutdown.
    drain_deadline: Option<MonotonicTime>,
}

impl Node {
    /// Blocks while it scans the log. Shards are opened later, by jobs.
    pub fn open(
        options: NodeOptions,
        disk: Arc<dyn Disk>,
        now: MonotonicTime,
    ) -> Result<Self, NodeError> {
        let NodeOptions { node, boot_nonce, hash_seed, genesis, limits, archive } = options;
        let identity = Identity { cluster_id: genesis.cluster_id, node, divergence: None };
        let DataDirectory { log, store, replicas, archiver, restore, actor_migration } =
            DataDirectory::open(identity, &disk, archive, &limits, now)?;
        let sequencer_options = SequencerOptions {
            node,
            boot_nonce,
            genesis: genesis.clone(),
            stored_block: restore.get_stored_block(),
            limits: limits.sequencer.clone(),
        };
        let mut sequencer = Sequencer::open(sequencer_options, Arc::clone(&disk), now)?;
        if archiver.get_archive().is_some() {
            sequencer.enable_heads();
        }
        Ok(Self {
            sequencer,
            disk,
            replicas,
            exchange: Exchange::default(),
            requests: RequestHandler::new(Credits::new(
                limits.sequencer.initial_admission_limit,
                genesis.get_timing(),
                limits.worker_count.get().div_ceil(2),
            )),
            schedule: FlushSchedule::new(now, genesis.block_interval),
            retention: Retention::new(now),
            archiver,
            restore,
            backup_status: None,
            trace: TraceRing::default(),
            busy_lanes: BTreeMap::new(),
            archive_read_job_count: 0,
            next_tick: now,
            input_kind: InputKind::Nothing,
            divergence_exit: None,
            drain_deadline: None,
            context: Context {
                node,
                now,
                hash_seed,
                limits,
                feed: SequencerView::new(genesis),
                log,
                store,
                actor_migration,
                history_backlog: HistoryBacklog::default(),

                outgoing: Outgoing::new(node),
                block_throttle: BlockThrottle::default(),
                snapshot_throttle: SnapshotThrottle::default(),
                counters: NodeCounters::default(),
                peer_frame_times: BTreeMap::new(),
                transfer_times: BTreeMap::new(),
                failure: None,
                execution_fault: None,
            },
        })
    }

    /// Must precede the other inputs of each poll.
    pub fn handle_link_backlogs(
        &mut self,
        now: MonotonicTime,
        find_backlog: impl FnMut(NodeId) -> Option<LinkBacklog>,
    ) {
        self.context.outgoing.links.update_backlogs(now, find_backlog);
    }

    pub fn handle_peer_frame(&mut self, now: MonotonicTime, from: NodeId, frame: PeerFrame) {
        self.context.now = now;
        self.input_kind = InputKind::Other;
        if self.is_other_lineage(frame.lineage) {
            return tracing::debug!(%from, lineage = ?frame.lineage, "ignoring a node of another lineage");
        }
        self.context.peer_frame_times.insert(from, now);
        if frame.messages.iter().any(PeerMessage::is_transfer) {
            self.context.transfer_times.insert(from, now);
        }
        let mut router = self.create_peer_router();
        frame.messages.into_iter().for_each(|message| router.deliver_message(from, message));
    }

    pub fn handle_request_frame(
        &mut self,
        now: MonotonicTime,
        connection: ConnectionId,
        principal: &Principal,
        frame: RequestFrame,
    ) {
        self.context.now = now;
        let input_kind = if is_query_frame(&frame) { InputKind::Queries } else { InputKind::Other };
        self.input_kind = self.input_kind.max(input_kind);
        tracing::trace!(connection, request_count = frame.requests.len(), "received requests");
        if self.is_other_lineage(frame.lineage) {
            return self.context.outgoing.send_header(connection);
        }
        let (requests, mut roles, context) = self.split_request_roles();
        let is_new_caller = !requests.credits.has_caller(connection);
        requests.handle_frame(connection, principal, frame, &mut roles, context);
        // A caller that has left a failed node sends its overdue batches at once. They must not
        // depend on the deadline's report, which that burst delays.
        if is_new_caller
            && requests.credits.has_caller(connection)
            && requests.unflushed_bytes >= context.limits.early_flush_bytes
        {
            self.schedule.repeat_advance_flush(now);
        }
    }

    /// The caller gets an error in `answer` as its response.
    pub fn handle_legacy_read(
        &mut self,
        read: crate::LegacyRead,
        answer: Result<mergeledger_types::LegacyAnswer, Rejection>,
    ) {
        self.input_kind = InputKind::Other;
        let (requests, mut roles, context) = self.split_request_roles();
        requests.handle_legacy_read(read, answer, &mut roles, context);
    }

    pub fn handle_job_result(&mut self, now: MonotonicTime, result: JobResult) {
        self.context.now = now;
        self.input_kind = InputKind::Other;
        let lane = result.lane;
        let start_time = self.busy_lanes.get(&lane).copied().unwrap_or(now);
        if lane == Lane::ArchiveRead {
            self.archive_read_job_count -= usize::from(result.is_last);
        } else if result.is_last {
            self.busy_lanes.remove(&lane).expect("the lane has a job");
            tracing::trace!(?lane, duration = ?(now - start_time), "finished a job");
            if matches!(lane, Lane::Compute | Lane::Demand) {
                self.record_compute_job(now - start_time);
            } else if lane == Lane::Recovery && self.context.is_following() {
                self.requests.load_meter.record_apply_time(now - start_time);
            }
        }
        let mut outboxes_by_round = BTreeMap::<_, Vec<_>>::new();
        for task_result in result.results {
            match task_result.0 {
                Completion::Log(result) => self.handle_log_write(*result),
                Completion::Sequencer(result) => self.sequencer.handle_write_result(now, result),
                Completion::Head(result) => self.sequencer.handle_head_result(now, *result),
                Completion::Archive(shard, event) => {
                    self.archiver.handle_event(shard, *event, &mut self.context)
                }
                Completion::Restored(result) => self.restore.handle_result(result),
                Completion::Replica(shard, event) => {
                    let replica =
                        self.replicas.find_replica(shard).expect("a replica outlives its tasks");
                    let output = replica.handle_event(event, &mut self.context);
                    replica.update_votes(&mut self.context);
                    match output {
                        Some(ReplicaOutput::Outboxes(outboxes)) => {
                            for (round, outbox) in outboxes {
                                outboxes_by_round.entry(round).or_default().push((shard, outbox));
                            }
                        }
                        Some(ReplicaOutput::LegacyReads(reads)) => {
                            self.requests.legacy_reads.extend(reads)
                        }
                        Some(ReplicaOutput::Scrubbed(step)) => {
                            self.replicas.record_scrub_step(&step, &mut self.context)
                        }
                        Some(ReplicaOutput::ReadFailed(error)) => {
                            self.archiver.record_read_error(shard, error, &mut self.context)
                        }
                        None => {}
                    }
                }
            }
        }
        if lane == Lane::IdCheck {
            self.schedule.schedule_append(now);
        } else if lane == Lane::ColdIdCheck {
            self.requests.has_unreported_batches |=
                self.replicas.iter_intakes().any(Intake::has_queued_parts);
        }
        for (round, outboxes) in outboxes_by_round {
            self.trace.record_round(now, round, start_time);
            self.exchange.publish_round(round, outboxes, &mut self.context);
        }
        self.measure_load();
    }

    /// Returns what the inputs and the time have caused. After an error, the process must exit.
    pub fn poll(&mut self, now: MonotonicTime, unix_micros: u64) -> Result<Outputs, NodeError> {
        self.context.now = now;
        if let Some(exit) = &mut self.divergence_exit {
            // No vote, response or job leaves the node any more.
            let (peer_frames, next_deadline) =
                exit.poll(self.sequencer.get_lineage(), &self.context)?;
            let (response_frames, jobs, legacy_reads) = Default::default();
            return Ok(Outputs { peer_frames, response_frames, jobs, legacy_reads, next_deadline });
        }
        self.requests.reset_poll_limits();
        self.requests.gate.record_poll(now);
        self.requests.authorizer.record_clocks(now, unix_micros);
        let mut jobs = Vec::new();
        let input_kind = std::mem::take(&mut self.input_kind);
        if input_kind == InputKind::Queries && now < self.get_next_deadline() {
            self.create_jobs(&Lane::QUERIES, &mut jobs);
        } else {
            self.poll_roles(unix_micros, &mut jobs);
            self.create_jobs(&Lane::ALL, &mut jobs);
        }
        let lineage = self.sequencer.get_lineage();
        match self.context.failure.take() {
            Some(NodeError::Diverged { shard, block }) => {
                let exit = DivergenceExit::begin((shard, block), &*self.disk, &self.context)?;
                self.divergence_exit = Some(exit);
                return self.poll(now, unix_micros);
            }
            Some(error) => return Err(error),
            None => {}
        }

        Ok(Outputs {
            peer_frames: self.context.outgoing.take_peer_frames(now, lineage),
            response_frames: create_response_frames(
                lineage,
                &mut self.requests.credits,
                &self.schedule,
                &self.replicas,
                &mut self.context,
            ),
            jobs,
            legacy_reads: std::mem::take(&mut self.requests.legacy_reads),
            next_deadline: self.get_next_deadline(),
        })
    }

    /// Sets the [`NodeStatus::machine_id`] that clients get.
    pub fn set_machine_id(&mut self, machine_id: Option<String>) {
        self.requests.machine_id = machine_id;
    }

    pub fn get_status(&self) -> NodeStatus {
        collect_status(
            (&self.replicas, &self.requests.credits),
            &self.sequencer,
            &self.exchange,
            &self.archiver,
            &self.restore,
            self.backup_status.as_ref(),
            &self.context,
        )
    }

    /// The driver sends each of these an empty frame per [`crate::KEEPALIVE_INTERVAL`].
    pub fn list_keepalive_peers(&self) -> Vec<NodeId> {
        list_keepalive_peers(self.sequencer.get_voters(), self.context.node)
    }

    /// Returns the genesis configuration until the sequencer has registered this process.
    pub fn get_config(&self) -> &Arc<ClusterConfig> {
        &self.context.feed.config
    }

    /// Makes the replicas of `shard` repair the missing or corrupt objects from `block` on.
    pub fn request_archive_repair(&mut self, shard: ShardId, block: BlockNumber) {
        request_checks(shard, block, &mut self.context);
    }

    /// Reports the last block that this node's audit of the archive has found restorable.
    pub fn record_audit(&mut self, block: BlockNumber) {
        self.sequencer.record_audit(block);
    }

    /// Reports the checkpoints that this node has uploaded. Repeat it until they are confirmed.
    pub fn propose_checkpoints(&mut self, votes: Vec<CheckpointVote>) {
        self.sequencer.send_checkpoint_votes(votes);
    }

    pub fn get_archive_state(&self) -> &ArchiveState {
        &self.context.feed.archive
    }

    pub fn is_revoked(&self, principal: &Principal) -> bool {
        authenticate_principal(principal, &self.sequencer, &self.context) == Err(Rejection::Revoked)
    }

    pub fn get_known_nodes(&self) -> &[NodeRecord] {
        self.sequencer.get_known_nodes()
    }

    /// Like a `PermitFounding` request.
    pub fn permit_founding(&mut self) {
        self.sequencer.set_founding_permit(self.restore.create_founding_permit().ok());
    }

    pub fn set_execution_fault(&mut self, fault: Option<ExecutionFault>) {
        self.context.execution_fault = fault;
    }

    /// Without one, a `Restore` request fails.
    pub fn set_restorer(&mut self, restorer: Restorer) {
        self.restore.restorer = Some(restorer);
    }

    pub fn set_backup_status(&mut self, status: BackupStatus) {
        if let Some(block) = status.audit.and_then(|audit| audit.audited_block) {
            self.record_audit(block);
        }
        let deletes_local_history = self.context.limits.archive.local_history_bytes.is_some();
        self.backup_status = Some(BackupStatus { deletes_local_history, ..status });
    }

    /// Returns a shard and a field of its state that a checkpoint would not reproduce. It copies all
    /// state, so only the simulator calls it.
    pub fn find_checkpoint_omission(&self) -> Option<(ShardId, &'static str)> {
        let mut replicas = self.replicas.iter();
        replicas.find_map(|it| Some((it.get_shard_id(), it.find_checkpoint_omission()?)))
    }

    /// Returns `None` until the node has received a cut.
    pub fn get_backup_source(&self) -> Option<BackupSource> {
        BackupSource::collect(
            &self.sequencer,
            &self.restore,
            (&self.replicas, &self.archiver),
            &self.context,
        )
    }

    /// Returns the newest block that the node knows, and its time in microseconds.
    pub fn find_last_block_time(&self) -> Option<(BlockNumber, u64)> {
        let cut = self.context.feed.find_cut(self.context.feed.last_block)?;
        Some((cut.block, cut.timestamp_micros))
    }

    /// `last_blocks` are those of a tail that this node has written to the archive.
    pub fn record_tail(&mut self, last_blocks: &[(ShardId, BlockNumber)]) {
        for &(shard, block) in last_blocks {
            self.archiver.record_tail(shard, block, &mut self.context);
        }
    }

    /// Prepares a clean stop. The driver should go on polling until its frames and jobs are done.
    pub fn begin_shutdown(&mut self, now: MonotonicTime) {
        self.sequencer.hand_over_vote(now);
        self.replicas.is_stopping = true;
        self.drain_deadline.get_or_insert(now + MAX_DRAIN_DURATION);
    }

    /// Returns whether a stopping node still looks for the recipient of its vote, or has batches that
    /// their clients would otherwise resend for a later block.
    pub fn is_shutdown_pending(&self) -> bool {
        let has_batches = || {
            self.requests.has_unreported_batches
                || self.replicas.get_uncut_cost() > 0
                || self.replicas.awaits_decisions()
        };
        self.sequencer.is_handover_pending()
            || self.drain_deadline.is_some_and(|time| self.context.now < time && has_batches())
    }

    fn get_next_deadline(&self) -> MonotonicTime {
        self.next_tick
            .min(self.schedule.get_next_flush_time(self.requests.has_unreported_batches))
            .min(self.sequencer.get_next_deadline())
    }

    fn poll_roles(&mut self, unix_micros: u64, jobs: &mut Vec<Job>) {
        let now = self.context.now;
        self.create_peer_router().deliver_local_messages();
        let Self { schedule, requests, replicas, sequencer, trace, context, .. } = self;
        flush_due_batches(
            schedule,
            requests,
            replicas,
            sequencer.get_cluster_load(),
            trace,
            context,
        );
        append_due_batches(schedule, replicas, context);
        send_due_report(schedule, requests, replicas, sequencer, trace, context);
        self.poll_sequencer(unix_micros, jobs);
        let (requests, mut roles, context) = self.split_request_roles();
        requests.handle_held_requests(&mut roles, context);
        if now >= self.next_tick {
            self.handle_tick();
        }
        self.replicas.request_missing_data(&mut self.context);
        self.create_peer_router().deliver_local_messages();
        self.exchange.forward_bundles(&mut self.context);
        self.create_peer_router().deliver_local_messages();
    }

    fn is_other_lineage(&self, lineage: Option<Lineage>) -> bool {
        lineage.zip(self.sequencer.get_lineage()).is_some_and(|(other, own)| other != own)
    }

    fn split_request_roles(&mut self) -> (&mut RequestHandler, Roles<'_>, &mut Context) {
        let roles = Roles {
            replicas: &mut self.replicas,
            sequencer: &mut self.sequencer,
            restore: &mut self.restore,
            exchange: &self.exchange,
            archiver: &self.archiver,
            backup_status: self.backup_status.as_ref(),
            trace: &self.trace,
        };
        (&mut self.requests, roles, &mut self.context)
    }

    fn create_peer_router(&mut self) -> PeerRouter<'_> {
        let Self { sequencer, replicas, exchange, archiver, context, .. } = self;
        PeerRouter { sequencer, replicas, exchange, archiver, context }
    }

    fn record_compute_job(&mut self, duration: Duration) {
        self.exchange.record_compute_time(duration);
        self.requests.load_meter.record_compute_time(duration);
    }

    fn measure_load(&mut self) {
        let (meter, now) = (&mut self.requests.load_meter, self.context.now);
        if let Some(block) = self.replicas.find_finished_block()
            && block > meter.get_finished_block()
        {
            let latency = self.context.feed.get_min_block_age(block, now);
            self.requests.credits.frames.record_block_latency(latency);
            let cost = meter.record_finished_block(block);
            self.schedule.handle_finished_block(block);
            self.trace.record_finish(now, block, cost);
        }
    }

    fn handle_log_write(&mut self, result: LogWriteResult) {
        let buffer_window = self.context.get_buffer_window();
        let written =
            self.context.log.handle_result(self.context.now, result, |header, location| {
                if let Some(replica) = self.replicas.find_replica(header.get_shard()) {
                    replica.mark_durable(header, location, buffer_window);
                }
            });
        if let Err(error) = written {
            self.context.stop_node(error);
        }
        self.replicas.iter_mut().for_each(|replica| replica.update_votes(&mut self.context));
    }

    fn poll_sequencer(&mut self, unix_micros: u64, jobs: &mut Vec<Job>) {
        self.sequencer.send_archive_votes(self.archiver.take_votes());
        let mut outputs = Vec::new();
        self.sequencer.poll(self.context.now, unix_micros, &mut outputs);
        for output in outputs {
            let (context, control) = (&mut self.context, &mut self.requests.control);
            match output {
                SequencerOutput::Send { to, message } => {
                    context.outgoing.send_message(to, PeerMessage::Sequencer(message))
                }
                SequencerOutput::Write(write) => {
                    let task = Task::new(move || Completion::Sequencer(write.run()));
                    self.busy_lanes.insert(Lane::Sequencer, context.now);
                    jobs.push(Job {
                        lane: Lane::Sequencer,
                        tasks: vec![task],
                        partial_result_bytes: usize::MAX,
                    });
                }
                SequencerOutput::Update(update) => self.handle_feed_update(&update),
                SequencerOutput::CommandResult { request, result } => {
                    let reject = |reason| Response::Rejected(Rejection::Invalid(reason));
                    control.answer_request(
                        request,
                        result.map_or_else(reject, |()| Response::Administered),
                        context,
                    );
                }
                SequencerOutput::CommandRevoked { request } => {
                    control.answer_request(request, Response::Rejected(Rejection::Revoked), context)
                }
                SequencerOutput::CommandOutdated { request } => {
                    control.answer_request(request, Response::CommandOutdated, context)
                }
                SequencerOutput::CurrentBlock { request, block } => {
                    #[cfg(feature = "planted-bugs")]
                    let block = crate::planted_bugs::inject_current_block(block, context);
                    control.answer_request(request, Response::CurrentBlock(block), context);
                }
                SequencerOutput::Stop(reason) => {
                    context.stop_node(NodeError::StoppedBySequencer(reason))
                }
            }
        }
    }

    fn handle_feed_update(&mut self, update: &FeedUpdate) {
        let context = &mut self.context;
        if let Err(error) = check_compatibility(update, &self.restore, &context.limits) {
            return context.stop_node(error);
        }
        let is_new_config =
            !context.feed.is_registered() || update.config.version != context.feed.config.version;
        if update.last_block > context.feed.last_block {
            tracing::trace!(block = %update.last_block, watermark = %update.watermark, "received a cut");
            context.outgoing.round_trips.update_rows(context.node, &context.feed);
            let (round_trips, relay_delay) =
                (&context.outgoing.round_trips, self.sequencer.get_report_delay());
            self.sequencer.set_max_round_trip(round_trips.get_max_round_trip());
            self.schedule.handle_cuts(context.now, update, relay_delay, round_trips);
        }
        update.cuts.iter().for_each(|cut| self.trace.record_cut(context.now, cut));
        let slack = context.get_execution_slack();
        let next_block = context.feed.last_block + 1;
        context.feed.apply_update(context.now, update, slack);
        self.exchange.update_layout(next_block, context);
        let uncut_cost = self.replicas.get_uncut_cost();
        self.replicas.handle_feed_update(update, context);
        let own_cuts = (update.cuts.iter())
            .filter(|cut| cut.ranges.iter().any(|range| range.stream.writer == context.node));
        let blocks = Vec::from_iter(own_cuts.map(|cut| cut.block));
        let cut_cost = uncut_cost.saturating_sub(self.replicas.get_uncut_cost());
        self.requests.load_meter.record_cuts(&context.feed, &blocks, cut_cost);
        if is_new_config {
            self.requests.credits.frames.has_early_cuts =
                update.config.find_early_cut_interval().is_some();
            self.replicas.iter_mut().for_each(|replica| replica.update_votes(context));
        }
        self.sequencer.send_checkpoint_votes(confirm_checkpoints(&self.replicas, context));
        self.exchange.discard_blocks_before(update.watermark.saturating_sub(slack));
    }

    fn handle_tick(&mut self) {
        let context = &mut self.context;
        self.next_tick = context.now + context.limits.tick_interval;
        self.requests.control.expire_requests(context);
        record_admission_progress(&mut self.requests, &self.replicas, context);
        // A follower finishes every block late, and no client waits for it.
        let is_slow = !context.is_following()
            && self.replicas.iter().any(|replica| replica.is_execution_slow(context));
        context.snapshot_throttle.handle_tick(
            context.now,
            is_slow,
            context.log.get_written_bytes(),
        );
        update_block_throttle(&self.replicas, context);
        for replica in self.replicas.iter_mut() {
            replica.handle_tick(context);
            self.requests.has_unreported_batches |= replica.take_due_expiry_flush(context);
        }
        if let Err(error) = advance_actor_migration(&self.replicas, &*self.disk, context) {
            context.stop_node(error);
        }
        let table_bytes = self.replicas.iter().map(|it| it.get_account_table_bytes()).sum();
        context
            .store
            .set_index_memory_bytes(context.limits.compute_index_memory_bytes(table_bytes));
        let backlog_bytes =
            self.replicas.iter().map(|it| it.get_flush_backlog_bytes(context)).sum();
        let stores = self.replicas.iter().filter_map(|replica| replica.get_store());
        let Context { history_backlog, feed, limits, now, .. } = context;
        let id_window = (feed.config.count_id_window_intervals(), feed.config.block_interval);
        let stretched_block =
            history_backlog.track_stretched_blocks(*now, feed.last_block, id_window);

        let retained_bytes = stretched_block
            .map_or(0, |block| stores.map(|store| store.get_backlog_bytes_through(block)).sum());
        history_backlog.set_byte_count(backlog_bytes, retained_bytes, limits);
        self.archiver.handle_tick(&mut self.replicas, context);
        let waiters: Vec<_> = self.replicas.iter().filter_map(Replica::get_waiter).collect();
        #[cfg(feature = "planted-bugs")]
        crate::planted_bugs::inject_late_grants(&waiters, &mut self.exchange, context);
        self.exchange.handle_tick();
        self.exchange.bypass_late_sources(waiters.into_iter(), context);
        // Before that, the replicas that need the log do not exist yet.
        if context.feed.is_registered() {
            if let Some(BackupStatus { min_checkpoint_block: Some(block), .. }) = self.backup_status
            {
                request_backup_checkpoint(&mut self.replicas, block);
            }
            self.retention.schedule_checkpoint(&mut self.replicas, context);
            self.retention.recycle_segments(&mut self.replicas, context);
        }
    }

    fn create_jobs(&mut self, lanes: &[Lane], jobs: &mut Vec<Job>) {
        let now = self.context.now;
        for &lane in lanes {
            while self.has_room_for_job(lane) {
                let tasks = self.create_tasks(lane);
                if tasks.is_empty() {
                    break;
                }
                match lane {
                    Lane::ArchiveRead => self.archive_read_job_count += 1,
                    _ => _ = self.busy_lanes.insert(lane, now),
                }
                let partial_result_bytes = self.exchange.get_min_partial_round_bytes(&self.context);
                jobs.push(Job { lane, tasks, partial_result_bytes });
            }
        }
    }

    fn has_room_for_job(&self, lane: Lane) -> bool {
        match lane {
            Lane::ArchiveRead => self.archive_read_job_count < MAX_ARCHIVE_READ_JOB_COUNT,
            _ => !self.busy_lanes.contains_key(&lane),
        }
    }

    fn create_tasks(&mut self, lane: Lane) -> Vec<Task> {
        let (replicas, context) = (&mut self.replicas, &mut self.context);
        match lane {
            Lane::Recovery if let Some(task) = self.restore.create_task(context) => vec![task],
            Lane::Head => {
                let work =
                    self.sequencer.take_head_attempt().zip(self.archiver.get_archive().cloned());
                Vec::from_iter(work.map(|(attempt, archive)| {
                    Task::new(move || Completion::Head(Box::new(attempt.run(&*archive))))
                }))
            }
            Lane::Log => {
                let work = context.log.create_work(context.now);
                Vec::from_iter(work.map(|work| Task::new(|| Completion::Log(Box::new(work())))))
            }
            Lane::Archive | Lane::ArchiveMaintenance => {
                let lineage = match lane {
                    Lane::Archive => self.sequencer.find_upload_lineage(),
                    _ => self.sequencer.find_owned_lineage(),
                };
                let tasks = self.archiver.create_tasks(lane, lineage, replicas, context);
                tasks.into_iter().map(Task::from).collect()
            }
            _ => {
                let lineage = self.archiver.find_healthy_lineage();
                let tasks = replicas.create_tasks(lane, lineage, &mut self.exchange, context);
                tasks.into_iter().map(Task::from).collect()
            }
        }
    }
}

fn update_block_throttle(replicas: &ReplicaSet, context: &mut Context) {
    let feed = &context.feed;
    let finished_block = replicas.find_finished_block().filter(|_| !context.is_following());
    let block_age = finished_block.map(|block| feed.get_block_age(block + 1, context.now));
    context.block_throttle.handle_tick(ThrottleInputs {
        now: context.now,
        block_age: block_age.unwrap_or_default(),
        control_period: feed.timing.control_period,
        is_halted: context.has_elapsed(feed.watermark_time, feed.timing.feed_timeout),
        log_bytes: context.log.get_written_bytes(),
        min_interval_bytes: context.limits.history.snapshot_chunk_bytes as u64,
    });
}
