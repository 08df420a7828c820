//! Sends each task until it is answered, fails or expires.
//!
//! A retry carries the same bytes as the first attempt, and the first answer to any attempt counts.
//! A rejected attempt is retried at once, and then with backoff. An unanswered attempt may still
//! execute, so its retry adds load; it needs evidence against the node, and a retry budget.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use mergeledger_protocol::client::{Rejection, Request, RequestFrame, RequestId};
use mergeledger_types::{MonotonicTime, NodeId};
use rand::Rng;
use rand::rngs::SmallRng;

use super::health::{ClusterProgress, Condition};
use super::pacer::Schedule;
use super::router::Router;
use super::task::{Attempt, Owner, Target, Task, TaskId, TaskState, TrackedTask, join_request_id};
use super::{ClientOutput, ClientStatistics};
use crate::ClientError;

/// The ID of every health probe. A link has at most one in flight.
pub const PROBE_REQUEST_ID: RequestId = 0;
/// A frame ends with the request that reaches this size.
const TARGET_FRAME_BYTES: usize = 2 << 20;
const IMMEDIATE_RETRY_COUNT: u16 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
/// Each shard may resend its unanswered batches twice in a row, and then once per this period.
const RETRY_BUDGET_PERIOD: Duration = Duration::from_secs(3);
/// A payment is deferred for at most four blocks.
const MAX_DEFERRAL_BLOCK_COUNT: u32 = 4;

pub struct Dispatcher {
    pub router: Router,
    pub progress: ClusterProgress,
    pub statistics: ClientStatistics,
    /// Tasks that ended without a response, for their owners.
    pub failures: Vec<(Task, ClientError)>,
    tasks: BTreeMap<TaskId, TrackedTask>,
    last_task_id: TaskId,
    /// Indexed by shard.
    retry_budgets: Vec<RetryBudget>,
    /// A queued batch with less time left is dropped. Otherwise a standing backlog would send every
    /// batch just before its deadline, and its commits would all be reported as unknown.
    min_remaining_time: Duration,
    random: SmallRng,
}

#[derive(Clone, Default)]
struct RetryBudget {
    drain_time: MonotonicTime,
    last_round_time: Option<MonotonicTime>,
}

impl RetryBudget {
    /// All retries of one instant are one round, and cost one unit.
    fn acquire_round(&mut self, now: MonotonicTime) -> bool {
        if self.last_round_time != Some(now) && self.drain_time - now <= RETRY_BUDGET_PERIOD {
            self.drain_time = self.drain_time.max(now) + RETRY_BUDGET_PERIOD;
            self.last_round_time = Some(now);
        }
        self.last_round_time == Some(now)
    }
}

impl Dispatcher {
    pub fn new(router: Router, timeout: Duration, random: SmallRng) -> Self {
        Self {
            retry_budgets: vec![RetryBudget::default(); router.get_routes().len()],
            router,
            progress: ClusterProgress::default(),
            statistics: ClientStatistics::default(),
            failures: Vec::new(),
            tasks: BTreeMap::new(),
            last_task_id: 0,
            min_remaining_time: (timeout / 4).min(Duration::from_secs(2)),
            random,
        }
    }

    pub fn has_tasks(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn get_task(&self, id: TaskId) -> Option<&TrackedTask> {
        self.tasks.get(&id)
    }

    pub fn add_task(&mut self, task: Task) {
        self.last_task_id += 1;
        let tracked =
            TrackedTask { task, state: TaskState::Queued, attempt_count: 0, failed_node: None };
        self.tasks.insert(self.last_task_id, tracked);
        self.queue_task(self.last_task_id);
    }

    pub fn remove_task(&mut self, id: TaskId) -> Task {
        self.end_attempt(id);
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

    /// Frees the window share of a batch that `node` executed. The task stays, for any deferrals.
    pub fn record_execution(&mut self, now: MonotonicTime, node: NodeId, id: TaskId) {
        let deferral = self.get_block_interval() * MAX_DEFERRAL_BLOCK_COUNT;
        let operation_count = self.end_attempt(id).map_or(0, |attempt| attempt.operation_count);
        let link = self.router.get_link(node);
        link.window.record_execution(operation_count, !link.queued_batches.is_empty());
        let attempt = Attempt { node, start_time: now + deferral, operation_count: 0 };
        self.get_tracked_task(id).state = TaskState::InFlight(attempt);
    }

    /// Retries the task, or fails it if a retry cannot help.
    pub fn handle_rejection(&mut self, now: MonotonicTime, id: TaskId, rejection: Rejection) {
        let is_transient = matches!(
            rejection,
            Rejection::Overloaded | Rejection::Unavailable | Rejection::WrongNode
        );
        let task = &self.get_tracked_task(id).task;
        let is_batch = task.get_operation_count() > 0;
        if !is_transient || matches!(task.target, Target::Node(_)) {
            return self.fail_task(id, rejection.into());
        }
        let Some(attempt) = self.end_attempt(id) else { return };
        let backoff =
            self.add_jitter(self.get_block_interval().clamp(MIN_BACKOFF, MAX_BACKOFF) / 2);
        let link = self.router.get_link(attempt.node);
        match rejection {
            Rejection::Overloaded if is_batch => {
                // Every row executes every batch, so another row is no less loaded.
                link.window.record_overload(now, attempt.start_time, backoff);
                self.statistics.overloaded_batch_count += 1;
                self.get_tracked_task(id).failed_node = None;
                return self.queue_task(id);
            }
            Rejection::Overloaded => return self.delay_task(now, id),
            Rejection::Unavailable if is_batch => {
                link.health.degrade_condition(now, Condition::Failing);
                link.window.record_unavailability(now + backoff);
            }
            // The query may name a block that no node has yet, so a probe decides.
            Rejection::Unavailable => {
                link.needs_probe |= link.health.start_probe(now, &self.progress)
            }
            _ => {}
        }
        self.retry_elsewhere(now, id, attempt.node);
    }

    pub fn handle_disconnect(&mut self, now: MonotonicTime, node: NodeId) {
        let link = self.router.get_link(node);
        (link.is_connected, link.needs_probe) = (false, false);
        link.health.record_disconnect(now);
        let is_on_node = |tracked: &TrackedTask| matches!(tracked.state, TaskState::InFlight(attempt) if attempt.node == node);
        let lost = self.tasks.iter().filter(|(_, tracked)| is_on_node(tracked));
        for id in lost.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.end_attempt(id);
            match self.get_tracked_task(id).task.target {
                Target::Node(_) => self.fail_task(id, ClientError::NodeUnreachable(node)),
                Target::Shard(_) => self.retry_elsewhere(now, id, node),
            }
        }
    }

    /// Expires tasks, ends backoffs and resends lost attempts. Returns the nodes that are late.
    pub fn check_tasks(&mut self, now: MonotonicTime) -> Vec<NodeId> {
        let expected_latency = self.get_block_interval() * 3 / 2 + Duration::from_millis(100);
        let is_due = |tracked: &TrackedTask| match tracked.state {
            _ if now + self.min_remaining_time >= tracked.task.deadline => true,
            TaskState::Queued => false,
            TaskState::Backoff { until } => now >= until,
            TaskState::InFlight(attempt) => {
                now - attempt.start_time > expected_latency
                    || self.router.get_condition(attempt.node) == Condition::Unreachable
            }
        };
        let due = self.tasks.iter().filter(|(_, tracked)| is_due(tracked));
        let mut late_nodes = Vec::new();
        for id in due.map(|(&id, _)| id).collect::<Vec<_>>() {
            let TrackedTask { task, state, .. } = &self.tasks[&id];
            let is_held_batch =
                matches!((state, &task.owner), (TaskState::Queued, Owner::Batch(_)));
            match *state {
                _ if now >= task.deadline || is_held_batch => {
                    self.fail_task(id, ClientError::Timeout)
                }
                TaskState::Backoff { until } if now >= until => self.queue_task(id),
                TaskState::InFlight(attempt) => {
                    late_nodes.push(attempt.node);
                    self.resend_if_lost(now, id, attempt);
                }
                _ => {}
            }
        }
        late_nodes.sort_unstable();
        late_nodes.dedup();
        late_nodes
    }

    /// Moves queued tasks to their new nodes if the routes changed.
    pub fn refresh_routes(&mut self) {
        if !self.router.refresh_routes() {
            return;
        }
        let mut ids = Vec::new();
        for (_, link) in self.router.iter_links() {
            ids.extend(mem::take(&mut link.queued_batches));
            ids.append(&mut link.queued_requests);
        }
        ids.retain(|id| self.is_task_queued(*id));
        ids.into_iter().for_each(|id| self.queue_task(id));
    }

    /// Sends the node's queued tasks, as far as its window and condition allow.
    pub fn flush_link(
        &mut self,
        now: MonotonicTime,
        schedule: Schedule,
        node: NodeId,
        outputs: &mut Vec<ClientOutput>,
    ) {
        let is_reachable = self.router.get_condition(node) != Condition::Unreachable;
        let link = self.router.get_link(node);
        link.is_urgent = false;
        let mut frames = FrameBuilder::default();
        if mem::take(&mut link.needs_probe) {
            frames.push_request(PROBE_REQUEST_ID, Request::GetStatus, 0);
            self.statistics.probe_count += 1;
        }
        for id in mem::take(&mut link.queued_requests) {
            match self.tasks.get(&id).map(|tracked| tracked.task.target) {
                Some(Target::Shard(_)) if !is_reachable => {
                    self.router.get_link(node).queued_requests.push(id)
                }
                _ => self.start_attempt(now, node, id, &mut frames),
            }
        }
        while is_reachable
            && let link = self.router.get_link(node)
            && link.window.is_open(now)
            && let Some(id) = link.queued_batches.pop_first()
        {
            self.start_attempt(now, node, id, &mut frames);
        }
        let pacer = &mut self.router.get_link(node).pacer;
        pacer.record_flush(now, schedule, frames.operation_count > 0, frames.read_key_count);
        self.send_frames(now, node, frames.frames, outputs);
    }

    fn send_frames(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        frames: Vec<RequestFrame>,
        outputs: &mut Vec<ClientOutput>,
    ) {
        if frames.is_empty() {
            return;
        }
        if !self.router.get_link(node).is_connected {
            let Some(record) = self.router.get_config().find_node(node) else {
                return self.handle_disconnect(now, node);
            };
            outputs.push(ClientOutput::Connect { node, address: record.address.clone() });
            self.router.get_link(node).is_connected = true;
        }
        self.statistics.frame_count += frames.len() as u64;
        outputs.extend(frames.into_iter().map(|frame| ClientOutput::Send { node, frame }));
    }

    fn start_attempt(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        id: TaskId,
        frames: &mut FrameBuilder,
    ) {
        // A queue can still name a task that has expired, or that a late response has answered.
        if !self.is_task_queued(id) {
            return;
        }
        let tracked = self.get_tracked_task(id);
        let operation_count = tracked.task.get_operation_count();
        let is_retry = tracked.attempt_count > 0;
        tracked.attempt_count = tracked.attempt_count.wrapping_add(1);
        tracked.state = TaskState::InFlight(Attempt { node, start_time: now, operation_count });
        let request_id = join_request_id(id, tracked.attempt_count);
        frames.push_request(
            request_id,
            tracked.task.request.clone(),
            tracked.task.estimate_bytes(),
        );
        frames.operation_count += operation_count;
        frames.read_key_count += tracked.task.get_read_key_count();
        self.router.get_link(node).window.acquire_operations(operation_count);
        self.statistics.sent_operation_count += operation_count as u64;
        self.statistics.resent_operation_count += if is_retry { operation_count as u64 } else { 0 };
    }

    fn end_attempt(&mut self, id: TaskId) -> Option<Attempt> {
        let state = mem::replace(&mut self.get_tracked_task(id).state, TaskState::Queued);
        let TaskState::InFlight(attempt) = state else { return None };
        self.router.get_link(attempt.node).window.release_operations(attempt.operation_count);
        Some(attempt)
    }

    fn resend_if_lost(&mut self, now: MonotonicTime, id: TaskId, attempt: Attempt) {
        let tracked = &self.tasks[&id];
        let Target::Shard(shard) = tracked.task.target else { return };
        let is_batch = tracked.task.get_operation_count() > 0;
        let is_timed_out =
            now - attempt.start_time > tracked.get_attempt_timeout(self.get_block_interval());
        let is_skipped = is_batch && attempt.start_time < self.progress.settled_time;
        if is_skipped {
            self.router.get_link(attempt.node).health.degrade_condition(now, Condition::Slow);
        }
        let condition = self.router.get_condition(attempt.node);
        let has_better_replica = self
            .router
            .find_alternative(shard, attempt.node)
            .is_some_and(|node| self.router.get_condition(node) < condition);
        let is_lost =
            is_timed_out || has_better_replica && (is_skipped || condition >= Condition::Failing);
        if is_lost && (!is_batch || self.retry_budgets[shard.to_index()].acquire_round(now)) {
            self.end_attempt(id);
            self.retry_elsewhere(now, id, attempt.node);
        }
    }

    fn retry_elsewhere(&mut self, now: MonotonicTime, id: TaskId, failed_node: NodeId) {
        let tracked = self.get_tracked_task(id);
        tracked.failed_node = Some(failed_node);
        if tracked.attempt_count <= IMMEDIATE_RETRY_COUNT {
            self.queue_task(id)
        } else {
            self.delay_task(now, id)
        }
    }

    fn delay_task(&mut self, now: MonotonicTime, id: TaskId) {
        let exponent =
            self.get_tracked_task(id).attempt_count.saturating_sub(IMMEDIATE_RETRY_COUNT).min(8);
        let until = now + self.add_jitter((MIN_BACKOFF * (1 << exponent)).min(MAX_BACKOFF));
        self.get_tracked_task(id).state = TaskState::Backoff { until };
    }

    fn queue_task(&mut self, id: TaskId) {
        let tracked = self.tasks.get_mut(&id).expect("the task exists");
        tracked.state = TaskState::Queued;
        let node = match tracked.task.target {
            Target::Node(node) => node,
            Target::Shard(shard) => tracked
                .failed_node
                .and_then(|node| self.router.find_alternative(shard, node))
                .unwrap_or(self.router.get_routes()[shard.to_index()]),
        };
        let link = self.router.get_link(node);
        let is_paced = matches!(tracked.task.owner, Owner::Batch(_) | Owner::Read(..));
        link.is_urgent |= !is_paced || tracked.failed_node.is_some();
        match tracked.task.owner {
            Owner::Batch(_) => _ = link.queued_batches.insert(id),
            _ => link.queued_requests.push(id),
        }
    }

    fn is_task_queued(&self, id: TaskId) -> bool {
        self.tasks.get(&id).is_some_and(|tracked| matches!(tracked.state, TaskState::Queued))
    }

    fn get_tracked_task(&mut self, id: TaskId) -> &mut TrackedTask {
        self.tasks.get_mut(&id).expect("the task exists")
    }

    fn get_block_interval(&self) -> Duration {
        self.router.get_config().block_interval
    }

    fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration * self.random.random_range(50..=150) / 100
    }
}

#[derive(Default)]
struct FrameBuilder {
    frames: Vec<RequestFrame>,
    last_frame_bytes: usize,
    operation_count: usize,
    read_key_count: usize,
}

impl FrameBuilder {
    fn push_request(&mut self, id: RequestId, request: Request, request_bytes: usize) {
        match self.frames.last_mut() {
            Some(frame) if self.last_frame_bytes < TARGET_FRAME_BYTES => {
                frame.requests.push((id, request));
                self.last_frame_bytes += request_bytes;
            }
            _ => {
                self.frames.push(RequestFrame { requests: vec![(id, request)] });
                self.last_frame_bytes = request_bytes;
            }
        }
    }
}
