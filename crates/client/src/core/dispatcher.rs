//! Sends each task until it is answered, fails or expires.
//!
//! All attempts of a task carry the same bytes, and the first answer to any attempt counts.
//! A rejected attempt is retried at once, and then with backoff. An unanswered attempt may still
//! execute, so its retry adds load; it needs evidence against the node, and a healthy replica or a retry
//! budget.

mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use mergeledger_protocol::client::{Rejection, Request};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId};

use super::calls::Origin;
use super::health::{ClusterProgress, HealthState};
use super::link::{FrameBuilder, PROBE_REQUEST_ID};
use super::pacer::{FlushScope, Schedule};
use super::retry::{Backoff, RetryBudget};
use super::router::Router;
use super::task::{
    Attempt, AttemptHistory, Owner, Target, Task, TaskId, TaskKind, TaskState, TrackedTask,
    join_request_id,
};
use super::{CallId, CallerId, ClientOutput, ClientStatistics};
use crate::ClientError;

const MAX_DEFERRAL_BLOCK_COUNT: u64 = 4;
const MAX_ARCHIVE_MOVE_COUNT: u16 = 3;
/// More late nodes than this show a backlog of the cluster, which probes to all of them would prolong.
const MAX_ISOLATED_LATE_NODE_COUNT: usize = 8;

pub struct Dispatcher {
    pub router: Router,
    pub lineage: Option<Lineage>,
    pub progress: ClusterProgress,
    pub statistics: ClientStatistics,
    /// Tasks that ended without a response, for their owners.
    pub failures: Vec<(Task, ClientError)>,
    /// If present, batches are sent only before this time.
    pub lease_expiry_time: Option<MonotonicTime>,
    tasks: BTreeMap<TaskId, TrackedTask>,
    last_task_id: TaskId,
    /// Indexed by shard.
    retry_budgets: Vec<RetryBudget>,
    backoff: Backoff,
    /// The time from the start of a call to its deadline.
    timeout: Duration,
    /// A queued batch with less time left is dropped. Otherwise a standing backlog would send every
    /// batch just before its deadline, and its commits would all be reported as unknown.
    min_remaining_time: Duration,
}

impl Dispatcher {
    pub fn new(router: Router, timeout: Duration, backoff: Backoff) -> Self {
        Self {
            retry_budgets: vec![RetryBudget::default(); router.get_routes().len()],
            router,
            lineage: None,
            progress: ClusterProgress::default(),
            statistics: ClientStatistics::default(),
            failures: Vec::new(),
            lease_expiry_time: None,
            tasks: BTreeMap::new(),
            last_task_id: 0,
            backoff,
            timeout,
            min_remaining_time: (timeout / 4).min(Duration::from_secs(2)),
        }
    }

    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn has_submission_lease(&self, now: MonotonicTime) -> bool {
        self.lease_expiry_time.is_none_or(|time| now < time)
    }

    /// Counts from the newest call of the oldest task of `kinds` that has had no attempt.
    pub fn get_send_delay(&self, now: MonotonicTime, kinds: &[TaskKind]) -> Duration {
        let mut tasks = self.tasks.values();
        let oldest = tasks.find(|it| it.attempt_count == 0 && kinds.contains(&it.task.get_kind()));
        oldest
            .map_or(Duration::ZERO, |it| (now + self.timeout).0.saturating_sub(it.task.deadline.0))
    }

    pub fn get_task(&self, id: TaskId) -> Option<&TrackedTask> {
        self.tasks.get(&id)
    }

    pub fn add_task(&mut self, task: Task) {
        self.insert_task(task, 0, None);
    }

    /// Replaces a lookup of several calls with one task per call, because a node answers a query only
    /// when it has resolved every ID. Returns false for any other task.
    pub fn split_lookup(&mut self, id: TaskId) -> bool {
        let Some(tracked) = self.tasks.get(&id) else { return false };
        let Some(tasks) = tracked.task.split_lookup() else { return false };
        let TrackedTask { attempt_count, failed_node, .. } = *tracked;
        self.remove_task(id);
        tasks.into_iter().for_each(|task| self.insert_task(task, attempt_count, failed_node));
        true
    }

    fn insert_task(&mut self, task: Task, attempt_count: u16, failed_node: Option<NodeId>) {
        self.last_task_id += 1;
        let state = TaskState::Backoff { until: MonotonicTime::default() };
        let history = AttemptHistory::default();
        self.tasks.insert(
            self.last_task_id,
            TrackedTask {
                task,
                state,
                attempt_count,
                rejected_attempt_number: 0,
                failed_node,
                history,
                archive_states: Vec::new(),
                archive_progress: Default::default(),
            },
        );
        self.queue_task(self.last_task_id);
    }

    pub fn remove_task(&mut self, id: TaskId) -> Task {
        self.detach_task(id);
        self.tasks.remove(&id).expect("the task exists").task
    }

    pub fn fail_task(&mut self, id: TaskId, error: ClientError) {
        let task = self.remove_task(id);
        self.failures.push((task, error));
    }

    pub fn fail_all_tasks(&mut self, error: &ClientError) {
        while let Some((&id, _)) = self.tasks.first_key_value() {
            self.fail_task(id, error.clone());
        }
    }

    pub fn fail_batches(&mut self, caller: CallerId, error: &ClientError) {
        for id in self.list_tasks(|TrackedTask { task, .. }| {
            task.get_kind() == TaskKind::Batch && task.get_caller() == caller
        }) {
            self.fail_task(id, error.clone());
        }
    }

    /// Removes a task that `node` has answered completely.
    pub fn finish_task(&mut self, node: NodeId, id: TaskId) -> Task {
        let is_timely = self.tasks[&id].get_attempt().is_some_and(|attempt| {
            attempt.node == node && attempt.creation_time >= self.progress.settled_time
        });
        let task = self.remove_task(id);
        let link = self.router.get_link(node);
        link.get_queue(task.get_kind()).clear_rejections();
        if is_timely && task.get_kind() == TaskKind::Batch {
            link.health.record_timely_batch();
        }
        task
    }

    /// Lets a batch wait for the rest of its outcomes. `block` may have deferred them, or be the old
    /// block of a slow node's ID check, which must not extend the wait.
    pub fn record_partial_answer(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        id: TaskId,
        block: BlockNumber,
    ) {
        self.router.get_link(node).get_queue(TaskKind::Batch).clear_rejections();
        if self.tasks[&id].get_attempt().is_some_and(|attempt| attempt.node != node) {
            return;
        }
        let last_block = block.min(self.progress.finished_block) + MAX_DEFERRAL_BLOCK_COUNT;
        let block_count = last_block.saturating_sub(self.progress.finished_block.0).0 as u32;
        let attempt = self.detach_task(id).filter(|attempt| !attempt.is_waiting_for_archive);
        let previous_time = attempt.map_or(now, |attempt| attempt.start_time);
        let start_time = previous_time.max(now + self.get_block_interval() * block_count);
        self.get_tracked_task(id).state = TaskState::InFlight(Attempt {
            node,
            creation_time: attempt.map_or(now, |attempt| attempt.creation_time),
            start_time,
            item_count: 0,
            is_waiting_for_archive: false,
        });
    }

    /// Keeps a task in flight for as long as its node answers probes.
    pub fn wait_for_archive(&mut self, id: TaskId) {
        let attempt = self.detach_task(id).expect("the task is in flight");
        let tracked = self.get_tracked_task(id);
        let (start_time, is_waiting_for_archive) = (tracked.task.deadline, true);
        tracked.state = TaskState::InFlight(Attempt {
            start_time,
            item_count: 0,
            is_waiting_for_archive,
            ..attempt
        });
    }

    /// Retries a task in flight whose archive read failed, without suspecting its node.
    pub fn postpone_task(&mut self, now: MonotonicTime, id: TaskId) {
        let Attempt { node, .. } = self.detach_task(id).expect("the task is in flight");
        let id = self.renumber_task(id);
        let tracked = self.tasks.get_mut(&id).expect("the task exists");
        let until = now + self.backoff.draw_archive_delay(tracked.attempt_count);
        (tracked.state, tracked.failed_node) = (TaskState::Backoff { until }, Some(node));
    }

    /// For a task whose indices may have changed, so that late responses miss it. It must not be queued.
    pub fn renumber_task(&mut self, id: TaskId) -> TaskId {
        let tracked = self.tasks.remove(&id).expect("the task exists");
        self.last_task_id += 1;
        self.tasks.insert(self.last_task_id, tracked);
        self.last_task_id
    }

    /// Removes the reads for which `is_needed` is false. One that occupies a node's window stays.
    pub fn retain_reads(&mut self, mut is_needed: impl FnMut(&[Origin]) -> bool) {
        for id in self.list_tasks(|tracked| {
            tracked.get_attempt().is_none_or(|attempt| attempt.is_waiting_for_archive)
                && matches!(&tracked.task.owner, Owner::Read(_, origins) if !is_needed(origins))
        }) {
            self.remove_task(id);
        }
    }

    /// Fails those of `calls` that read with one request. Such a request occupies no window.
    pub fn cancel_read_requests(&mut self, calls: &BTreeSet<CallId>) {
        use Request::{GetAuditLog, GetCurrentBlock, GetStatus, Query, ReadLegacySettlements};
        for id in self.list_tasks(|TrackedTask { task, .. }| {
            matches!(task.owner, Owner::Call(call, _) if calls.contains(&call))
                && matches!(
                    task.request,
                    Query { .. }
                        | GetCurrentBlock
                        | GetStatus
                        | GetAuditLog { .. }
                        | ReadLegacySettlements { .. }
                )
        }) {
            self.fail_task(id, ClientError::Closed);
        }
    }

    /// Sends a read in flight to the first healthy one of `nodes`, or else later to the same node.
    pub fn redirect_task(&mut self, now: MonotonicTime, id: TaskId, nodes: &[NodeId]) {
        const RETRY_DELAY: Duration = Duration::from_millis(25);
        self.detach_task(id);
        let tracked = self.tasks.get_mut(&id).expect("the task exists");
        // A sibling redirects the read again only if it has fallen behind two others since.
        match (tracked.task.target, nodes.iter().find(|&&node| self.router.can_take_reads(node))) {
            (Target::Shard(_), Some(&node)) => {
                tracked.state = TaskState::Queued { node };
                let (link, task) = (self.router.get_link(node), &tracked.task);
                link.is_urgent = true;
                link.get_queue(task.get_kind()).insert_task(task.get_caller(), id, task.get_cost());
            }
            _ => tracked.state = TaskState::Backoff { until: now + RETRY_DELAY },
        }
    }

    /// Retries a task in flight, or fails it if a retry cannot help.
    pub fn handle_rejection(&mut self, now: MonotonicTime, id: TaskId, rejection: Rejection) {
        use Rejection::{Overloaded, Unavailable, WrongNode};
        let task = &self.tasks[&id].task;
        let kind = task.get_kind();
        let (Target::Shard(_), Overloaded | Unavailable | WrongNode) = (task.target, &rejection)
        else {
            return self.fail_task(id, rejection.into());
        };
        let attempt = self.detach_task(id).expect("the task is in flight");
        tracing::trace!(?kind, ?rejection, "resending a request");
        if rejection != Unavailable {
            self.get_tracked_task(id).history.remove_attempt();
        }
        let delay = self.backoff.draw_node_delay(self.get_block_interval());
        let link = self.router.get_link(attempt.node);
        if rejection == Overloaded && kind != TaskKind::Control {
            // Every row executes every batch, so another row is no less loaded.
            link.get_queue(kind).record_rejection(now, delay);
            self.statistics.overloaded_count += 1;
            self.get_tracked_task(id).failed_node = None;
            return self.queue_task(id);
        }
        if rejection == Unavailable {
            // A query may name a block that no node has yet, so there a probe decides.
            match kind {
                TaskKind::Batch => link.health.degrade_state(now, HealthState::Failing),
                _ => link.request_probe(now, &self.progress),
            }
            if link.health.get_health_state() == HealthState::Failing {
                link.get_queue(kind).record_rejection(now, delay);
            }
        }
        self.retry_task(now, id, attempt.node);
    }

    pub fn handle_disconnect(&mut self, now: MonotonicTime, node: NodeId) {
        let link = self.router.get_link(node);
        (link.is_connected, link.needs_probe) = (false, false);
        link.health.record_disconnect(now);
        for id in self
            .list_tasks(|tracked| tracked.get_attempt().is_some_and(|attempt| attempt.node == node))
        {
            match self.tasks[&id].task.target {
                Target::Node(_) => self.fail_task(id, ClientError::NodeUnreachable(node)),
                Target::Shard(_) => self.retry_task(now, id, node),
            }
        }
    }

    /// Expires tasks, ends backoffs and resends lost attempts. Returns the late nodes to probe.
    pub fn check_tasks(&mut self, now: MonotonicTime) -> Vec<NodeId> {
        let expected_latency = self.get_block_interval() * 3 / 2 + Duration::from_millis(100);
        let failed_nodes: Vec<_> = (self.router.iter_links())
            .filter(|(_, link)| link.health.is_losing_requests())
            .map(|(node, _)| node)
            .collect();
        let silent_nodes: Vec<_> = (self.router.iter_links())
            .filter(|(_, link)| link.health.is_silent(now, expected_latency))
            .map(|(node, _)| node)
            .collect();
        let is_due = |tracked: &TrackedTask| match tracked.state {
            _ if tracked.is_expired(now, self.min_remaining_time) => true,
            TaskState::Queued { .. } => false,
            TaskState::Backoff { until } => now >= until,
            TaskState::InFlight(Attempt { node, is_waiting_for_archive: true, .. }) => {
                // Each move restarts the read, so only the first few leave a node that still serves.
                let health_state = self.router.get_health_state(node);
                silent_nodes.binary_search(&node).is_ok()
                    || health_state >= HealthState::Failing
                    || health_state != HealthState::Healthy
                        && tracked.attempt_count <= MAX_ARCHIVE_MOVE_COUNT
            }
            TaskState::InFlight(attempt) => {
                now - self.get_wait_start_time(attempt) > expected_latency
                    || failed_nodes.contains(&attempt.node)
            }
        };
        let mut late_nodes = Vec::new();
        for id in self.list_tasks(is_due) {
            let is_in_transit = self.may_have_response_in_transit(now, id);
            let tracked = &self.tasks[&id];
            // The feed would request an expired page again, behind the copy that is still arriving.
            let is_extended = is_in_transit && tracked.task.is_feed_page();
            if tracked.is_expired(now, self.min_remaining_time) && !is_extended {
                self.fail_task(id, self.get_expiry_error(tracked));
            } else if let Some(attempt) = tracked.get_attempt() {
                late_nodes.push(attempt.node);
                self.resend_if_lost(now, id, attempt, is_in_transit);
            } else {
                self.queue_task(id);
            }
        }
        late_nodes.sort_unstable();
        late_nodes.dedup();
        if late_nodes.len() > MAX_ISOLATED_LATE_NODE_COUNT {
            self.retain_silent_nodes(now, &mut late_nodes);
        }
        late_nodes
    }

    /// Returns whether a slow transfer explains why a query is late. A resend would add a second
    /// response to a full link. Batches have small responses and a retry budget.
    fn may_have_response_in_transit(&mut self, now: MonotonicTime, id: TaskId) -> bool {
        let tracked = &self.tasks[&id];
        let (Request::Query { .. }, Some(attempt)) = (&tracked.task.request, tracked.get_attempt())
        else {
            return false;
        };
        let due_time = attempt.start_time + tracked.get_attempt_timeout(self.get_block_interval());
        self.router.get_link(attempt.node).health.may_deliver_response(now, due_time)
    }

    /// Only a healthy node gets additional time for deferred operations.
    fn get_wait_start_time(&self, attempt: Attempt) -> MonotonicTime {
        let is_extended = attempt.start_time > attempt.creation_time
            && self.router.get_health_state(attempt.node) == HealthState::Healthy;
        if is_extended || attempt.is_waiting_for_archive {
            attempt.start_time
        } else {
            attempt.creation_time
        }
    }

    /// Says why a batch was still queued.
    fn get_expiry_error(&self, tracked: &TrackedTask) -> ClientError {
        let (TaskKind::Batch, TaskState::Queued { node }) =
            (tracked.task.get_kind(), tracked.state)
        else {
            return ClientError::Timeout;
        };
        match self.router.get_health_state(node) {
            HealthState::Unreachable => ClientError::NodeUnreachable(node),
            HealthState::Failing => Rejection::Unavailable.into(),
            _ => Rejection::Overloaded.into(),
        }
    }

    pub fn retain_silent_nodes(&mut self, now: MonotonicTime, nodes: &mut Vec<NodeId>) {
        let silence_timeout = self.get_block_interval() * 3 / 2;
        nodes.retain(|&node| self.router.get_link(node).health.is_silent(now, silence_timeout));
    }

    /// Moves queued tasks to their new nodes if the routes changed.
    pub fn refresh_routes(&mut self) {
        if self.router.refresh_routes() {
            let ids: Vec<_> =
                self.router.iter_links().flat_map(|(_, link)| link.take_queued_tasks()).collect();
            ids.into_iter().for_each(|id| self.queue_task(id));
        }
    }

    /// Sends the node's queued tasks, as far as its credit and health allow.
    pub fn flush_link(
        &mut self,
        now: MonotonicTime,
        schedule: Schedule,
        (node, scope): (NodeId, FlushScope),
        outputs: &mut Vec<ClientOutput>,
    ) {
        let mut builder = FrameBuilder::default();
        let has_batches = scope == FlushScope::Everything && self.has_submission_lease(now);
        let kinds =
            TaskKind::ALL.into_iter().filter(|&kind| has_batches || kind != TaskKind::Batch);
        let link = self.router.get_link(node);
        link.is_urgent = false;
        // Held work counts for pacing too, or a blocked client would seal a task per call.
        let has_operations = !link.get_queue(TaskKind::Batch).is_empty();
        let has_task = kinds.clone().any(|kind| link.find_sendable_task(now, kind).is_some());
        let queued_cost = link.get_queue(TaskKind::Batch).get_queued_cost();
        let has_spare_capacity = link.pacer.slot_limit.is_some_and(|limit| limit.get() > 1)
            && !link.credit.is_exceeded_by(queued_cost);
        let has_reads = TaskKind::READS.iter().any(|&kind| !link.get_queue(kind).is_empty());
        if mem::take(&mut link.needs_probe)
            || has_task
                && link.health.start_routine_probe(
                    now,
                    has_spare_capacity,
                    has_reads,
                    &self.progress,
                )
        {
            builder.push_request(PROBE_REQUEST_ID, Request::Ping, 0);
            self.statistics.probe_count += 1;
        }
        let (mut read_key_count, mut query_count) = (0, 0);
        for kind in kinds {
            while let Some(id) = self.router.get_link(node).find_sendable_task(now, kind) {
                let item_count = self.start_attempt(now, node, id, &mut builder);
                if TaskKind::READS.contains(&kind) {
                    (read_key_count, query_count) = (read_key_count + item_count, query_count + 1);
                }
            }
        }
        let link = self.router.get_link(node);
        if query_count > 0 {
            link.pacer.query_count = query_count;
        }
        if TaskKind::READS.iter().any(|&kind| !link.get_queue(kind).is_empty()) {
            read_key_count = usize::MAX;
        }
        let backlog_cost = link.get_queue(TaskKind::Batch).get_queued_cost();
        builder
            .frames
            .iter_mut()
            .for_each(|frame| (frame.backlog_cost, frame.lineage) = (backlog_cost, self.lineage));
        match scope {
            FlushScope::Everything => link.pacer.record_flush(
                now,
                schedule,
                has_operations,
                read_key_count,
                builder.byte_count,
            ),
            FlushScope::Reads => link.pacer.record_reads(now, read_key_count),
        }
        if !builder.frames.is_empty() && self.connect_link(now, node, outputs) {
            self.statistics.frame_count += builder.frames.len() as u64;
            outputs
                .extend(builder.frames.into_iter().map(|frame| ClientOutput::Send { node, frame }));
        }
    }

    /// Returns false if the node is not in the configuration.
    fn connect_link(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        outputs: &mut Vec<ClientOutput>,
    ) -> bool {
        if mem::replace(&mut self.router.get_link(node).is_connected, true) {
            return true;
        }
        let Some(record) = self.router.get_config().find_node(node) else {
            self.handle_disconnect(now, node);
            return false;
        };
        outputs.push(ClientOutput::Connect { node, address: record.address.clone() });
        true
    }

    /// Returns the task's item count.
    fn start_attempt(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        id: TaskId,
        builder: &mut FrameBuilder,
    ) -> usize {
        self.detach_task(id);
        let TrackedTask { task, state, attempt_count, history, archive_states, .. } =
            self.tasks.get_mut(&id).expect("the task exists");
        let item_count = task.get_item_count();
        if task.get_kind() == TaskKind::Batch {
            self.statistics.sent_operation_count += item_count as u64;
            self.statistics.resent_operation_count +=
                item_count as u64 * u64::from(*attempt_count > 0);
        }
        *attempt_count = attempt_count.wrapping_add(1);
        archive_states.clear();
        history.add_attempt(self.progress.finished_block);
        *state = TaskState::InFlight(Attempt {
            node,
            creation_time: now,
            start_time: now,
            item_count,
            is_waiting_for_archive: false,
        });
        builder.push_request(
            join_request_id(id, *attempt_count),
            task.request.clone(),
            task.estimate_bytes(),
        );
        let link = self.router.get_link(node);
        link.credit.spend_cost(now, task.get_cost());
        let queue = link.get_queue(task.get_kind());
        queue.record_service(task.get_caller(), task.get_cost());
        queue.in_flight_count += item_count;
        item_count
    }

    /// Takes a task out of its queue or out of flight. Returns the attempt that this ends, if any.
    fn detach_task(&mut self, id: TaskId) -> Option<Attempt> {
        let tracked = self.get_tracked_task(id);
        let (kind, attempt) = (tracked.task.get_kind(), tracked.get_attempt());
        let caller = tracked.task.get_caller();
        match mem::replace(
            &mut tracked.state,
            TaskState::Backoff { until: MonotonicTime::default() },
        ) {
            TaskState::Queued { node } => {
                self.router.get_link(node).get_queue(kind).remove_task(caller, id)
            }
            TaskState::InFlight(Attempt { node, item_count, .. }) => {
                self.router.get_link(node).get_queue(kind).in_flight_count -= item_count;
            }
            TaskState::Backoff { .. } => {}
        }
        attempt
    }

    fn resend_if_lost(
        &mut self,
        now: MonotonicTime,
        id: TaskId,
        attempt: Attempt,
        is_in_transit: bool,
    ) {
        let tracked = &self.tasks[&id];
        let Target::Shard(shard) = tracked.task.target else { return };
        let is_batch = tracked.task.get_kind() == TaskKind::Batch;
        let attempt_timeout = tracked.get_attempt_timeout(self.get_block_interval());
        let is_timed_out = now - attempt.start_time > attempt_timeout;
        let is_skipped = is_batch && self.get_wait_start_time(attempt) < self.progress.settled_time;
        if is_skipped {
            self.router.get_link(attempt.node).health.record_skipped_batch(now);
        }
        let health_state = self.router.get_health_state(attempt.node);
        let alternative = self.router.find_alternative(shard, attempt.node, tracked.attempt_count);
        let alternative_state = alternative.map(|node| self.router.get_health_state(node));
        let has_better_replica = alternative_state.is_some_and(|other| other < health_state);
        // Only this node's link may be slow, so each other one with fast probes is tried until it has been slow too.
        let mut is_in_transit = is_in_transit;
        if is_in_transit && is_timed_out {
            self.router.get_link(attempt.node).health.record_slow_link(now);
            let late_time = attempt.start_time + attempt_timeout / 2;
            is_in_transit = alternative.is_none_or(|node| {
                let link = self.router.get_link(node);
                link.request_probe(now, &self.progress);
                !link.health.may_have_faster_link(now, late_time)
            });
        }
        // A slow node answers batches from its siblings' decisions, but must run each read itself.
        let is_slow_read = (attempt.is_waiting_for_archive && !is_in_transit
            || matches!(tracked.task.owner, Owner::Read(..) | Owner::BlockWait(..))
            || matches!(
                tracked.task.request,
                Request::GetCurrentBlock | Request::GetConfig | Request::GetStatus
            ))
            && (has_better_replica
                || tracked.attempt_count == 1
                    && self.router.is_behind(attempt.node)
                    && alternative.is_some_and(|other| !self.router.is_behind(other))
                    && alternative_state == Some(HealthState::Healthy));
        // A slow transfer also delays probes, so its node can be `Unreachable`, but not `Failing`.
        let has_failed = health_state == HealthState::Failing
            || health_state == HealthState::Unreachable && !is_in_transit;
        // If the alternative skips batches too, both wait for saturated links, which a copy would share.
        // Routes avoid a node after a skip, so in a backlog its last one counts from the call's start.
        let call_time = MonotonicTime(tracked.task.deadline.0.saturating_sub(self.timeout));
        let was_backlogged = !tracked.history.has_several_attempts()
            && attempt.creation_time - call_time
                > self.router.get_config().get_timing().credit_lifetime;
        let reference_time = if was_backlogged { call_time } else { now };
        let is_congested = alternative
            .is_some_and(|node| self.router.get_link(node).health.has_recent_skip(reference_time));
        let is_lost = is_timed_out && !is_in_transit
            || is_slow_read
            || has_better_replica && (is_skipped && !is_congested || has_failed);
        // Each of these needs a new failure of a node, which bounds them without a budget.
        let is_failover = health_state >= HealthState::Failing
            && alternative_state.is_some_and(|other| other <= HealthState::Recovering);
        let budget = &mut self.retry_budgets[shard.to_index()];
        if health_state == HealthState::Failing && !has_better_replica {
            budget.record_stall(now);
        }
        // A connected node of a stalled cluster still has the batch, so a copy would only add load.
        if is_batch && health_state != HealthState::Unreachable && budget.has_recent_stall(now) {
            return;
        }
        if is_lost && (!is_batch || is_failover || budget.allow_retry(now, attempt.creation_time)) {
            tracing::trace!(
                is_batch,
                is_timed_out,
                is_skipped,
                ?health_state,
                "resending a request"
            );
            self.retry_task(now, id, attempt.node);
        }
    }

    fn retry_task(&mut self, now: MonotonicTime, id: TaskId, failed_node: NodeId) {
        self.detach_task(id);
        let tracked = self.tasks.get_mut(&id).expect("the task exists");
        tracked.failed_node = Some(failed_node);
        match self.backoff.draw_retry_delay(tracked.attempt_count) {
            Some(delay) => tracked.state = TaskState::Backoff { until: now + delay },
            None => self.queue_task(id),
        }
    }

    /// The task must be neither queued nor in flight.
    fn queue_task(&mut self, id: TaskId) {
        let tracked = self.tasks.get_mut(&id).expect("the task exists");
        let mut node = match tracked.task.target {
            Target::Node(node) => node,
            Target::Shard(shard) => tracked
                .failed_node
                .and_then(|node| self.router.find_alternative(shard, node, tracked.attempt_count))
                .unwrap_or(self.router.get_routes()[shard.to_index()]),
        };
        // The placements of a node file can name only nodes that have been removed since.
        if tracked.task.is_for_any_node() && self.router.has_failed(node) {
            let previous_node = tracked.failed_node.unwrap_or(node);
            node = self.router.find_next_reachable_node(previous_node).unwrap_or(node);
        }
        let substitute = stalls::find_substitute(&self.router, &tracked.task, node, &self.progress);
        let node = substitute.unwrap_or(node);
        tracked.state = TaskState::Queued { node };
        let (link, kind) = (self.router.get_link(node), tracked.task.get_kind());
        let is_urgent_retry = tracked.failed_node.is_some()
            && tracked.archive_states.is_empty()
            && link.pacer.get_period() == 1;
        link.is_urgent |= kind == TaskKind::Control || is_urgent_retry || substitute.is_some();
        link.get_queue(kind).insert_task(tracked.task.get_caller(), id, tracked.task.get_cost());
    }

    fn list_tasks(&self, mut is_selected: impl FnMut(&TrackedTask) -> bool) -> Vec<TaskId> {
        self.tasks.iter().filter(|(_, tracked)| is_selected(tracked)).map(|(&id, _)| id).collect()
    }

    pub fn get_tracked_task(&mut self, id: TaskId) -> &mut TrackedTask {
        self.tasks.get_mut(&id).expect("the task exists")
    }

    fn get_block_interval(&self) -> Duration {
        self.router.get_config().block_interval
    }
}
