//! The state for one node: its health, and the tasks that wait to be sent to it.

use std::collections::BTreeSet;
use std::mem;

use mergeledger_protocol::client::{Request, RequestFrame, RequestId};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::status::NodeStatus;
use mergeledger_types::MonotonicTime;

use super::health::{ClusterProgress, Condition, Health};
use super::pacer::Pacer;
use super::task::{TaskId, TaskKind};
use super::window::Window;

/// The ID of every health probe. A link has at most one in flight.
pub const PROBE_REQUEST_ID: RequestId = 0;
/// A frame ends with the request that reaches this size.
const TARGET_FRAME_BYTES: usize = 2 << 20;
/// Operations stay in flight for a whole block, and reads only for a round trip.
const INITIAL_OPERATION_LIMIT: usize = 1 << 19;
const INITIAL_READ_KEY_LIMIT: usize = 1 << 13;

pub struct Link {
    pub is_connected: bool,
    pub health: Health,
    pub pacer: Pacer,
    /// The next flush must not wait for a slot.
    pub is_urgent: bool,
    pub needs_probe: bool,
    /// Indexed by task kind. Separate windows keep a flood of reads from delaying payments.
    queues: [Queue; TaskKind::ALL.len()],
}

pub struct Queue {
    /// Oldest first, so a retry overtakes new work.
    pub tasks: BTreeSet<TaskId>,
    pub window: Window,
}

impl Default for Link {
    fn default() -> Self {
        let create_queue = |kind| {
            let limit = if kind == TaskKind::Batch {
                INITIAL_OPERATION_LIMIT
            } else {
                INITIAL_READ_KEY_LIMIT
            };
            Queue { tasks: BTreeSet::new(), window: Window::new(limit) }
        };
        Self {
            is_connected: false,
            health: Health::default(),
            pacer: Pacer::default(),
            is_urgent: false,
            needs_probe: false,
            queues: TaskKind::ALL.map(create_queue),
        }
    }
}

impl Link {
    pub fn get_queue(&mut self, kind: TaskKind) -> &mut Queue {
        &mut self.queues[kind as usize]
    }

    /// Returns the oldest queued task of a kind, if the node's condition and window admit it.
    pub fn find_sendable_task(&self, now: MonotonicTime, kind: TaskKind) -> Option<TaskId> {
        let queue = &self.queues[kind as usize];
        let is_reachable = self.health.get_condition() != Condition::Unreachable;
        let is_open = kind == TaskKind::Control || is_reachable && queue.window.is_open(now);
        queue.tasks.first().copied().filter(|_| is_open)
    }

    pub fn take_queued_tasks(&mut self) -> impl Iterator<Item = TaskId> {
        self.queues.iter_mut().flat_map(|queue| mem::take(&mut queue.tasks))
    }

    pub fn record_status(
        &mut self,
        now: MonotonicTime,
        status: &NodeStatus,
        config: &ClusterConfig,
        progress: &mut ClusterProgress,
    ) {
        let was_failing = self.health.get_condition() >= Condition::Failing;
        self.health.record_status(now, status, config, progress);
        if was_failing && self.health.get_condition() < Condition::Failing {
            self.queues.iter_mut().for_each(|queue| queue.window.end_throttle(now));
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
    last_frame_bytes: usize,
}

impl FrameBuilder {
    pub fn push_request(&mut self, id: RequestId, request: Request, request_bytes: usize) {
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
