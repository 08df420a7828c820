//! The client without I/O: routing, batching, retries and the newest block seen.
//!
//! The driver passes in calls, frames, disconnects and the time. It calls [`ClientCore::poll`] once
//! the time reaches [`ClientCore::get_next_deadline`] (polling more often is harmless), and carries
//! out the outputs in order. Equal inputs and seeds give equal outputs.
//!
//! Every call ends by its deadline, except for a page of the feed during a slow transfer from its node.
//! An operation is reported as refused only if the cluster refused
//! it, and no read reflects a block older than one that the client had reported before the call.

mod calls;
mod credit;
mod discovery;
mod dispatcher;
mod health;
mod link;
mod monitor;
mod pacer;
mod queue;
mod reads;
mod retry;
mod router;
mod session;
mod submissions;
mod task;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::client::{HoldRemainder, Request, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::{
    AccountId, BlockNumber, Lineage, MonotonicTime, NodeId, OperationTable, PaymentId,
    PaymentSettlements, Role, Scope, ShardId, StoredOperation,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::discovery::Discovery;
use self::dispatcher::Dispatcher;
use self::link::PROBE_REQUEST_ID;
use self::monitor::Monitor;
use self::pacer::{FlushScope, MAX_FLUSHES_PER_BLOCK, Schedule};
use self::reads::Keys;
use self::retry::Backoff;
use self::router::Router;
pub(crate) use self::router::is_config_routable;
use self::session::Session;
use self::task::{Freshness, Owner, Target, Task, TaskKind};
use crate::{
    AccountAtBlock, AccountsAtBlock, ClientError, ClientOptions, Consistency, SubmitResult,
};

/// Operations behind a backlog stay staged for at most this fraction of the timeout, because a
/// batch has the deadline of its newest operation.
const MAX_HOLD_TIMEOUT_DIVISOR: u32 = 30;

/// Identifies a call in the outputs of its [`ClientCore`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The callers of one [`ClientCore`] share its credits max-min fairly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallerId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientOutput {
    /// Open a connection. Frames for it follow at once, and the driver buffers them. If it fails,
    /// now or later, the driver calls [`ClientCore::handle_disconnect`].
    Connect {
        node: NodeId,
        address: String,
    },
    /// Drop the connection, and report nothing more from it.
    Disconnect {
        node: NodeId,
    },
    Send {
        node: NodeId,
        frame: RequestFrame,
    },
    /// Results of a submission, by index into its operations. Each index occurs exactly once.
    Results {
        call: CallId,
        results: Vec<(u32, SubmitResult)>,
        /// Of the last `Unknown` in `results`.
        unknown_cause: Option<ClientError>,
        /// The IDs of the settlements of releases 0.3.0 and 0.4.0 that operations repeat. Each comes no
        /// later than its operation's result.
        legacy_ids: Vec<(u32, PaymentId)>,
        is_last: bool,
    },
    /// Ends any other call.
    Reply {
        call: CallId,
        reply: Result<Reply, ClientError>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// For [`ClientCore::read_accounts`].
    Snapshot(AccountsAtBlock),
    /// For [`ClientCore::read_accounts_independently`].
    Accounts(Vec<AccountAtBlock>),
    /// For [`ClientCore::find_payments`].
    Payments(Vec<Option<StoredOperation>>),
    /// For [`ClientCore::find_payments_with_holds`]. The remainders are by index, and may be incomplete.
    PaymentsWithHolds(Vec<Option<StoredOperation>>, BTreeMap<u32, HoldRemainder>),
    /// For [`ClientCore::read_settlements`].
    Settlements(Vec<Option<PaymentSettlements>>),
    /// For the calls that send one request. It is never a rejection, and its kind matches the
    /// request.
    Response(Response),
}

/// Totals since the client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStatistics {
    pub frame_count: u64,
    pub probe_count: u64,
    /// Includes resent operations.
    pub sent_operation_count: u64,
    pub resent_operation_count: u64,
    /// Batches and reads that were rejected as `Overloaded`.
    pub overloaded_count: u64,
}

/// How long the oldest item that was never sent has waited for a node's credit or window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendDelays {
    pub operations: Duration,
    pub reads: Duration,
}

pub struct ClientCore {
    options: ClientOptions,
    session: Session,
    dispatcher: Dispatcher,
    monitor: Monitor,
    discovery: Discovery,
    /// The highest `config_version` of any frame.
    announced_config_version: u64,
    /// The highest `last_cut_block` of any frame.
    cut_block: BlockNumber,
    /// Its route also serves the requests that any node can answer.
    default_shard: ShardId,
    last_call: CallId,
    next_deadline: Option<MonotonicTime>,
    is_closed: bool,
}

impl ClientCore {
    /// `config` may be out of date, and `role` is the one in the client's certificate.
    pub fn new(config: Arc<ClusterConfig>, role: Role, options: ClientOptions, seed: u64) -> Self {
        assert!(is_config_routable(&config), "config must have one replica per shard and row");
        let options =
            ClientOptions { timeout: options.resolve_timeout(config.block_interval), ..options };
        let mut random = SmallRng::seed_from_u64(seed);
        let shard_count = config.get_shard_count();
        let preferred_row = (options.preferred_row)
            .or_else(|| {
                let rows = config.row_regions.list_rows(options.preferred_region.as_ref()?);
                rows.choose(&mut random).copied()
            })
            .unwrap_or_else(|| random.random_range(0..config.row_count));
        let default_shard = ShardId(random.random_range(0..shard_count.0));
        Self {
            session: Session::new(role, shard_count, options.timeout),
            default_shard,
            dispatcher: Dispatcher::new(
                Router::new(config, preferred_row, default_shard.to_index()),
                options.timeout,
                Backoff(random),
            ),
            monitor: Monitor::new(default_shard),
            discovery: Discovery::new(seed),
            announced_config_version: 0,
            cut_block: BlockNumber(0),
            options,
            last_call: CallId(0),
            next_deadline: None,
            is_closed: false,
        }
    }

    /// Reports a block that some node has finished. A repeat of an operation up to that block is
    /// then recognized as a replay even if it has to be resent.
    pub fn record_finished_block(&mut self, block: BlockNumber) {
        self.dispatcher.progress.record_finished_block(block);
    }

    /// Only the first lineage has an effect.
    pub fn expect_lineage(&mut self, lineage: Option<Lineage>) {
        self.dispatcher.lineage = self.dispatcher.lineage.or(lineage);
    }

    pub fn get_announced_config_version(&self) -> u64 {
        self.announced_config_version
    }

    pub fn get_lineage(&self) -> Option<Lineage> {
        self.dispatcher.lineage
    }

    /// The driver provides back-pressure: the core accepts every call.
    pub fn submit(&mut self, now: MonotonicTime, operations: &OperationTable) -> CallId {
        self.submit_for_caller(now, CallerId::default(), &Role::Admin.into(), operations)
    }

    /// An operation outside `scope`, or that needs more than the certificate's role, is forbidden.
    pub fn submit_for_caller(
        &mut self,
        now: MonotonicTime,
        caller: CallerId,
        scope: &Scope,
        operations: &OperationTable,
    ) -> CallId {
        let (call, deadline) = self.begin_call(now, self.options.timeout);
        let send_batch = |task| self.dispatcher.add_task(task);
        if self.session.submissions.add_call(
            (caller, scope),
            call,
            deadline,
            operations,
            send_batch,
        ) {
            self.request_poll(now);
        }
        call
    }

    /// Gives `Unknown` to the pending operations of `caller`, and never sends them again.
    pub fn cancel_submissions(&mut self, now: MonotonicTime, caller: CallerId) {
        self.session.submissions.seal_caller_batches(caller, |task| self.dispatcher.add_task(task));
        self.dispatcher.fail_batches(caller, &ClientError::Closed);
        self.request_poll(now);
    }

    /// Ends the reads among `calls` with `Closed`, and drops the queries that no call needs.
    pub fn cancel_reads(&mut self, now: MonotonicTime, calls: &BTreeSet<CallId>) {
        let reads = &mut self.session.reads;
        reads.cancel_calls(calls);
        self.dispatcher.retain_reads(|origins| reads.has_unfinished_call(origins));
        self.dispatcher.cancel_read_requests(calls);
        self.request_poll(now);
    }

    /// From `expiry_time` on, operations are neither sent nor resent until a later call renews the lease.
    pub fn set_submission_lease(&mut self, now: MonotonicTime, expiry_time: MonotonicTime) {
        if !self.dispatcher.has_submission_lease(now) {
            // The new lease can end before the next flush slot.
            self.dispatcher.router.iter_links().for_each(|(_, link)| link.is_urgent = true);
            self.request_poll(now);
        }
        self.dispatcher.lease_expiry_time = Some(expiry_time);
    }

    /// Reads all accounts at one block.
    pub fn read_accounts(
        &mut self,
        now: MonotonicTime,
        ids: &[AccountId],
        consistency: Consistency,
    ) -> CallId {
        self.begin_read(now, Keys::Snapshot(ids.to_vec()), consistency)
    }

    /// Reads each account at its own block.
    pub fn read_accounts_independently(
        &mut self,
        now: MonotonicTime,
        ids: &[AccountId],
        consistency: Consistency,
    ) -> CallId {
        self.begin_read(now, Keys::Accounts(ids.to_vec()), consistency)
    }

    /// Looks up each ID at its own block.
    pub fn find_payments(
        &mut self,
        now: MonotonicTime,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> CallId {
        self.begin_read(now, Keys::Payments(ids.to_vec()), consistency)
    }

    /// Like [`Self::find_payments`], with the remainders of holds.
    pub fn find_payments_with_holds(
        &mut self,
        now: MonotonicTime,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> CallId {
        self.begin_read(now, Keys::PaymentsWithHolds(ids.to_vec()), consistency)
    }

    /// Reads each ID's state at its own block, without its settlements.
    pub fn read_settlements(
        &mut self,
        now: MonotonicTime,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> CallId {
        self.begin_read(now, Keys::Settlements(ids.to_vec()), consistency)
    }

    /// Sends a query to a replica of its shard, or another request to any node, with failover.
    /// After `GetConfig`, the client's configuration is as new as any frame before it announced.
    pub fn send_request(&mut self, now: MonotonicTime, request: Request) -> CallId {
        let shard =
            if let Request::Query { shard, .. } = request { shard } else { self.default_shard };
        let freshness = match request {
            Request::GetConfig => Freshness::ConfigVersion(self.announced_config_version),
            _ => Freshness::Any,
        };
        self.begin_request(now, Target::Shard(shard), request, freshness, self.options.timeout)
    }

    /// Like [`Self::send_request`] for a query of `shard`, but the reply is `ArchiveRead` as soon as a
    /// node reports that it needs the archive.
    pub(crate) fn send_local_query(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        request: Request,
    ) -> CallId {
        let (target, freshness) = (Target::Shard(shard), Freshness::LocalHistory);
        self.begin_request(now, target, request, freshness, self.options.timeout)
    }

    /// Returns the status of any node that has received the cut of `block`.
    pub fn wait_for_cut(&mut self, now: MonotonicTime, block: BlockNumber) -> CallId {
        let (target, freshness) = (Target::Shard(self.default_shard), Freshness::Cut(block));
        self.begin_request(now, target, Request::GetStatus, freshness, self.options.timeout)
    }

    /// Sends a request to one node, once.
    pub fn send_request_to_node(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        request: Request,
        timeout: Duration,
    ) -> CallId {
        self.begin_request(now, Target::Node(node), request, Freshness::Any, timeout)
    }

    pub fn handle_frame(&mut self, now: MonotonicTime, node: NodeId, frame: ResponseFrame) {
        self.expect_lineage(frame.lineage);
        // A node of another ledger then looks silent, so the client avoids it.
        if frame.lineage.is_some() && frame.lineage != self.get_lineage() {
            return;
        }
        let schedule = self.get_schedule();
        let link = self.dispatcher.router.get_link(node);
        link.health.record_frame(now, frame.progress.lag);
        link.pacer
            .record_deadline(schedule, now + Duration::from_micros(frame.submit_deadline_micros));
        link.pacer.slot_limit = NonZeroU32::new(frame.flush_slot_count.into());
        link.pacer.skipped_interval_count = frame.flush_period.saturating_sub(1).into();
        link.pacer.has_new_outcomes |=
            frame.responses.iter().any(|(_, it)| matches!(it, Response::Executed { .. }));
        frame.credit.inspect(|&credit| link.credit.renew_credit(now, credit));
        self.dispatcher.progress.last_frame_time = now;
        self.cut_block = self.cut_block.max(frame.progress.last_cut_block);
        for (request_id, response) in frame.responses {
            match response {
                Response::Pong if request_id == PROBE_REQUEST_ID => {
                    let Dispatcher { router, progress, .. } = &mut self.dispatcher;
                    let config = Arc::clone(router.get_config());
                    let row = config.find_node(node).map_or(0, |record| record.row);
                    router.get_link(node).record_probe_answer(
                        now,
                        row,
                        frame.progress,
                        &config,
                        progress,
                    );
                }
                response => self.session.handle_response(
                    now,
                    &mut self.dispatcher,
                    node,
                    request_id,
                    response,
                ),
            }
        }
        self.announced_config_version = self.announced_config_version.max(frame.config_version);
        if frame.config_version > self.get_config().version {
            self.session.request_config(node);
        }
        self.request_poll(now);
    }

    /// Reports further bytes of a frame that arrives slowly. A new connection would be no faster.
    pub fn record_partial_frame(&mut self, now: MonotonicTime, node: NodeId) {
        self.dispatcher.router.get_link(node).health.partial_frame_time = now;
    }

    pub fn handle_disconnect(&mut self, now: MonotonicTime, node: NodeId) {
        self.dispatcher.handle_disconnect(now, node);
        self.request_poll(now);
    }

    /// The next poll ends every unfinished call, and each later call, with `Unknown` or `Closed`.
    pub fn close(&mut self, now: MonotonicTime) {
        self.is_closed = true;
        self.request_poll(now);
    }

    pub fn poll(&mut self, now: MonotonicTime, outputs: &mut Vec<ClientOutput>) {
        if self.is_closed {
            self.next_deadline = None;
            return self.session.end_all_calls(&mut self.dispatcher, outputs);
        }
        self.monitor.check_nodes(now, &mut self.dispatcher, outputs);
        self.session.deliver_outputs(now, &mut self.dispatcher, outputs);
        self.session.start_internal_requests(
            now,
            now + self.options.timeout,
            self.default_shard,
            &mut self.dispatcher,
        );
        self.dispatcher.refresh_routes();
        self.discovery.check_routes(now, &mut self.dispatcher);
        self.dispatcher.resend_stalled_reads(now);
        let flush_time = self.flush_links(now, outputs);
        let stall_time = self.dispatcher.find_next_stall_time(now);
        let failure_time = (!self.dispatcher.failures.is_empty()).then_some(now);
        let monitor_time = self.monitor.get_next_deadline(&self.dispatcher);
        let deadlines =
            [flush_time, stall_time, failure_time, monitor_time, self.session.get_next_deadline()];
        self.next_deadline = deadlines.into_iter().flatten().min();
    }

    /// Returns `None` while the client has nothing to do. Any input can move the deadline earlier.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.next_deadline
    }

    pub fn get_config(&self) -> &Arc<ClusterConfig> {
        self.dispatcher.router.get_config()
    }

    /// Returns whether the configuration is as new as any frame has announced.
    pub(crate) fn has_announced_config(&self) -> bool {
        self.get_config().version >= self.announced_config_version
    }

    /// Has no effect unless `config` is newer than the one in use.
    pub(crate) fn install_config(&mut self, now: MonotonicTime, config: &ClusterConfig) {
        session::install_config(&mut self.dispatcher, config);
        self.request_poll(now);
    }

    /// Returns true if requests wait while some shard has no working replica.
    pub(crate) fn has_failed_route(&self) -> bool {
        let router = &self.dispatcher.router;
        self.dispatcher.has_tasks()
            && router.get_routes().iter().any(|&node| router.has_failed(node))
    }

    /// Returns the newest block in any outcome or answer so far.
    pub fn get_newest_block(&self) -> Option<BlockNumber> {
        self.session.get_newest_block()
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        self.dispatcher.statistics
    }

    pub fn get_send_delays(&self, now: MonotonicTime) -> SendDelays {
        SendDelays {
            operations: self.dispatcher.get_send_delay(now, &[TaskKind::Batch]),
            reads: self.dispatcher.get_send_delay(now, &TaskKind::READS),
        }
    }

    fn begin_call(&mut self, now: MonotonicTime, timeout: Duration) -> (CallId, MonotonicTime) {
        self.last_call.0 += 1;
        self.request_poll(if self.is_closed { now } else { now + timeout });
        (self.last_call, now + timeout)
    }

    fn begin_read(&mut self, now: MonotonicTime, keys: Keys, consistency: Consistency) -> CallId {
        let (call, deadline) = self.begin_call(now, self.options.timeout);
        let minimum_block = consistency.get_minimum_block(self.get_newest_block());
        let cut_block = self.cut_block.max(self.dispatcher.progress.finished_block);
        if self.session.reads.add_call(call, deadline, keys, minimum_block, cut_block) {
            self.request_poll(now);
        }
        call
    }

    fn begin_request(
        &mut self,
        now: MonotonicTime,
        target: Target,
        request: Request,
        freshness: Freshness,
        timeout: Duration,
    ) -> CallId {
        assert!(!matches!(request, Request::Submit { .. }), "operations go through submit");
        let (call, deadline) = self.begin_call(now, timeout);
        let owner = Owner::Call(call, freshness);
        self.dispatcher.add_task(Task { target, request, deadline, owner });
        self.request_poll(now);
        call
    }

    fn request_poll(&mut self, time: MonotonicTime) {
        self.next_deadline = Some(self.next_deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Flushes the links that are due, and returns the time of the next flush.
    fn flush_links(
        &mut self,
        now: MonotonicTime,
        outputs: &mut Vec<ClientOutput>,
    ) -> Option<MonotonicTime> {
        let schedule = self.get_schedule();
        // For each node with staged work, whether that includes operations, and whether it includes reads.
        let mut staged = BTreeMap::<NodeId, (bool, bool)>::new();
        for (shard, &node) in (0..).map(ShardId).zip(self.dispatcher.router.get_routes()) {
            let has_operations = self.session.submissions.has_staged_operations(shard);
            let has_reads = self.session.reads.has_staged_keys(shard);
            if has_operations || has_reads {
                let entry = staged.entry(node).or_default();
                *entry = (entry.0 || has_operations, entry.1 || has_reads);
            }
        }
        let has_lease = self.dispatcher.has_submission_lease(now);
        let (mut due_flushes, mut next_time) = (Vec::new(), None);
        for (node, link) in self.dispatcher.router.iter_links() {
            let (has_operations, has_reads) = staged.get(&node).copied().unwrap_or_default();
            let has_operations = has_operations
                || has_lease && link.find_sendable_task(now, TaskKind::Batch).is_some();
            let has_reads = has_reads
                || TaskKind::READS.iter().any(|&kind| link.find_sendable_task(now, kind).is_some());
            let time = if link.is_urgent || link.needs_probe {
                now
            } else if has_operations || has_reads {
                let round_trip = link.health.get_round_trip(&self.dispatcher.progress);
                link.pacer.schedule_flush(now, schedule, round_trip, has_operations)
            } else {
                link.pacer.cancel_flush();
                continue;
            };
            let read_time = link.pacer.find_read_flush_time(schedule).filter(|_| has_reads);
            match read_time.map_or(time, |read_time| time.min(read_time)) {
                _ if time <= now => due_flushes.push((node, FlushScope::Everything)),
                read_time if read_time <= now => {
                    due_flushes.push((node, FlushScope::Reads));
                    next_time = Some(next_time.map_or(time, |other| time.min(other)));
                }
                time => next_time = Some(next_time.map_or(time, |other| time.min(other))),
            }
        }
        for (node, scope) in due_flushes {
            self.seal_stages(now, node, scope);
            self.dispatcher.flush_link(now, schedule, (node, scope), outputs);
        }
        next_time
    }

    fn seal_stages(&mut self, now: MonotonicTime, node: NodeId, scope: FlushScope) {
        let link = self.dispatcher.router.get_link(node);
        let held_callers = (scope == FlushScope::Everything)
            .then(|| link.list_held_callers(now, self.options.timeout / MAX_HOLD_TIMEOUT_DIVISOR));
        for shard in self.get_config().get_shard_count().iter_shards() {
            if self.dispatcher.router.get_routes()[shard.to_index()] == node {
                let mut add_task = |task| self.dispatcher.add_task(task);
                self.session.reads.seal_queries(shard).for_each(&mut add_task);
                if let Some(held_callers) = &held_callers {
                    self.session.submissions.seal_batches(shard, held_callers, add_task);
                }
            }
        }
    }

    fn get_schedule(&self) -> Schedule {
        let config = self.get_config();
        let default_count = match config.nodes.len() / usize::from(config.row_count) {
            0..=8 => 4,
            9..=128 => 2,
            _ => 1,
        };
        let flushes_per_block = self.options.flushes_per_block.unwrap_or(default_count).max(1);
        let period_offset = self.default_shard.0.into();
        let max_flushes_per_block = self.options.flushes_per_block.unwrap_or(MAX_FLUSHES_PER_BLOCK);
        Schedule {
            block_interval: config.block_interval,
            early_cut_interval: config.find_early_cut_interval(),
            flushes_per_block,
            max_flushes_per_block,
            period_offset,
        }
    }
}
