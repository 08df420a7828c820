//! The state for one node: its health, and the tasks that wait to be sent to it.

use std::time::Duration;

use mergeledger_protocol::client::{MAX_READ_KEY_COUNT, Request, RequestFrame, RequestId};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::flow::NodeProgress;
use mergeledger_protocol::timing::Timing;
use mergeledger_types::MonotonicTime;

use super::CallerId;
use super::credit::Credit;
use super::health::{ClusterProgress, Health, HealthState};
use super::pacer::Pacer;
use super::queue::Queue;
use super::task::{TaskId, TaskKind};

/// The ID of every health probe. A link has at most one in flight.
pub const PROBE_REQUEST_ID: RequestId = 0;
/// A frame ends with the request that reaches this size.
const TARGET_FRAME_BYTES: usize = 2 << 20;

pub struct Link {
    pub is_connected: bool,
    pub health: Health,
    pub pacer: Pacer,
    pub credit: Credit,
    /// The next flush must not wait for a slot.
    pub is_urgent: bool,
    pub needs_probe: bool,
    /// When the stages of all callers were last sealed.
    seal_time: MonotonicTime,
    /// Indexed by task kind. Separate queues keep a flood of reads from delaying payments.
    queues: [Queue; TaskKind::ALL.len()],
}

impl Link {
    pub fn new(timing: Timing) -> Self {
        Self {
            is_connected: false,
            health: Health::default(),
            pacer: Pacer::default(),
            credit: Credit::new(timing),
            is_urgent: false,
            needs_probe: false,
            seal_time: MonotonicTime::default(),
            queues: Default::default(),
        }
    }

    pub fn get_queue(&mut self, kind: TaskKind) -> &mut Queue {
        &mut self.queues[kind as usize]
    }

    /// Returns the next queued task of a kind, if the node's health and credit admit it.
    pub fn find_sendable_task(&self, now: MonotonicTime, kind: TaskKind) -> Option<TaskId> {
        let queue = &self.queues[kind as usize];
        if queue.is_empty() {
            return None;
        }
        let is_reachable = self.health.get_health_state() != HealthState::Unreachable;
        let is_open = is_reachable && !queue.is_backing_off(now);
        match kind {
            TaskKind::Batch | TaskKind::Read | TaskKind::Lookup if !is_open => None,
            TaskKind::Read | TaskKind::Lookup if queue.in_flight_count >= MAX_READ_KEY_COUNT => {
                None
            }
            TaskKind::Batch => queue.find_next_task(self.credit.is_available(now)),
            TaskKind::Control | TaskKind::Read | TaskKind::Lookup => queue.find_next_task(true),
        }
    }

    /// Returns the callers whose staged operations could not be sent yet. Leaving those staged makes
    /// batches larger, and so cheaper, under overload.
    pub fn list_held_callers(
        &mut self,
        now: MonotonicTime,
        max_hold_duration: Duration,
    ) -> Vec<CallerId> {
        let queue = &self.queues[TaskKind::Batch as usize];
        if now - self.seal_time < max_hold_duration
            && self.credit.is_exceeded_by(queue.get_queued_cost())
        {
            return queue.iter_oldest_tasks().map(|(&(caller, _), _)| caller).collect();
        }
        self.seal_time = now;
        Vec::new()
    }

    pub fn take_queued_tasks(&mut self) -> impl Iterator<Item = TaskId> {
        self.queues.iter_mut().flat_map(Queue::take_tasks)
    }

    pub fn record_probe_answer(
        &mut self,
        now: MonotonicTime,
        row: u8,
        node: NodeProgress,
        config: &ClusterConfig,
        progress: &mut ClusterProgress,
    ) {
        let was_failing = self.health.get_health_state() >= HealthState::Failing;
        self.health.record_probe_answer(now, row, node, config, progress);
        if was_failing && self.health.get_health_state() < HealthState::Failing {
            self.queues.iter_mut().for_each(Queue::clear_rejections);
        }
    }

    pub fn request_probe(&mut self, now: MonotonicTime, progress: &ClusterProgress) {
        self.needs_probe |= self.health.start_probe(now, progress);
    }
}

/// The frames of one flush.
#[derive(Default)]
pub struct FrameBuilder {
    pub frames: Vec<RequestFrame>,
    pub byte_count: usize,
    last_frame_bytes: usize,
}

impl FrameBuilder {
    pub fn push_request(&mut self, id: RequestId, request: Request, request_bytes: usize) {
        self.byte_count += request_bytes;
        match self.frames.last_mut() {
            Some(frame) if self.last_frame_bytes < TARGET_FRAME_BYTES => {
                frame.requests.push((id, request));
                self.last_frame_bytes += request_bytes;
            }
            _ => {
                self.frames.push(RequestFrame {
                    requests: vec![(id, request)],
                    backlog_cost: 0,
                    lineage: None,
                });
                self.last_frame_bytes = request_bytes;
            }
        }
    }
}
