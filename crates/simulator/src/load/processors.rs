//! Delays each of the cluster's events until the cores involved have done its work.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_node::JobResult;
use mergeledger_types::NodeId;

use super::costs::{Hardware, NodeCosts};
use super::cpu::{Cpu, Thread};
use crate::connections::{ConnectionEvent, Connections};
use crate::environment::Event;
use crate::machine::ProcessEvent;
use crate::scheduler::Scheduler;

pub(crate) struct Processors {
    nodes: BTreeMap<NodeId, Processor>,
    /// Includes outdated finish times, at which nothing happens.
    finish_times: Scheduler<NodeId>,
}

struct Processor {
    cpu: Cpu<Event>,
    costs: NodeCosts,
}

impl Processors {
    pub fn new(nodes: Vec<NodeId>, hardware: &Hardware) -> Self {
        assert_eq!(nodes.len(), hardware.slowdowns.len(), "node count and slowdown count");
        let processors = hardware.slowdowns.iter().map(|&slowdown| Processor {
            cpu: Cpu::new(),
            costs: NodeCosts::new(hardware.payment_scale, slowdown),
        });
        Self { nodes: nodes.into_iter().zip(processors).collect(), finish_times: Scheduler::new() }
    }

    /// Returns `event` if it needs no node's core.
    pub fn queue_event(
        &mut self,
        now: Duration,
        event: Event,
        connections: &Connections,
    ) -> Option<Event> {
        let node = match event {
            Event::PeerFrame { from: node, .. }
            | Event::Process {
                node, event: ProcessEvent::Poll | ProcessEvent::FinishJob(_), ..
            } => node,
            Event::Connection(id, _) => connections.find_connection(id)?.node,
            _ => return Some(event),
        };
        self.queue_on_node(now, node, event);
        None
    }

    pub fn set_slowdown(&mut self, node: NodeId, slowdown: f64) {
        self.get_processor(node).costs.slowdown = slowdown;
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.finish_times.get_next_time()
    }

    pub fn pop_finished_event(&mut self, now: Duration) -> Option<Event> {
        let node = self.finish_times.pop_event(now)?;
        let event = self.get_processor(node).cpu.pop_finished_item(now)?;
        self.schedule_finish(node);
        if let Event::PeerFrame { to, .. } = event
            && to != node
        {
            self.queue_on_node(now, to, event);
            return None;
        }
        Some(event)
    }

    /// Returns each core's busy time since the last call.
    pub fn take_busy_times(&mut self, now: Duration) -> Vec<Duration> {
        self.nodes.values_mut().map(|processor| processor.cpu.take_busy_time(now)).collect()
    }

    fn queue_on_node(&mut self, now: Duration, node: NodeId, event: Event) {
        let Processor { cpu, costs } = self.get_processor(node);
        let (thread, cpu_time) = match &event {
            Event::Process {
                event: ProcessEvent::FinishJob(JobResult { lane, results, .. }),
                ..
            } => {
                let times = results.iter().map(|task| costs.compute_task_time(task.measure_work()));
                (Thread::Lane(*lane), times.sum())
            }
            Event::PeerFrame { bytes, .. }
            | Event::Connection(
                _,
                ConnectionEvent::Request(bytes) | ConnectionEvent::Response(bytes),
            ) => (Thread::EventLoop, costs.compute_frame_time(bytes.len())),
            // A poll only waits for earlier frames, so a busy node handles several per poll.
            _ => (Thread::EventLoop, Duration::ZERO),
        };
        cpu.queue_item(now, thread, cpu_time, event);
        self.schedule_finish(node);
    }

    fn schedule_finish(&mut self, node: NodeId) {
        if let Some(time) = self.get_processor(node).cpu.find_finish_time() {
            self.finish_times.schedule_at(time, node);
        }
    }

    fn get_processor(&mut self, node: NodeId) -> &mut Processor {
        self.nodes.get_mut(&node).expect("no node is added under the load model")
    }
}
