//! Decides whether and when a frame arrives.

use std::collections::BTreeSet;
use std::time::Duration;

use mergeledger_types::NodeId;

use crate::bandwidth::LinkQueues;
use crate::random::Random;

/// Random faults that apply to every frame. The default has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameFaults {
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// A delayed frame is overtaken by later ones, and may outlive its sender and its receiver.
    pub delay_probability: f64,
    pub max_delay_millis: u64,
    /// The probability that a frame between a client and a node breaks its connection.
    pub disconnect_probability: f64,
}

impl FrameFaults {
    pub(crate) fn draw(random: &mut Random) -> Self {
        Self {
            loss_probability: random.choose_item(&[0.0, 0.0, 0.001, 0.01, 0.05, 0.2]),
            duplication_probability: random.choose_item(&[0.0, 0.0, 0.01, 0.1]),
            delay_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.02, 0.2]),
            max_delay_millis: random.choose_item(&[20, 300, 5000]),
            disconnect_probability: random.choose_item(&[0.0, 0.0, 0.005, 0.05]),
        }
    }
}

pub(crate) struct Network {
    random: Random,
    max_latency: Duration,
    pub faults: FrameFaults,
    pub queues: LinkQueues,
    /// Pairs of sender and receiver.
    blocked_links: BTreeSet<(NodeId, NodeId)>,
}

impl Network {
    pub fn new(random: Random, max_latency: Duration) -> Self {
        let (faults, queues, blocked_links) = Default::default();
        Self { random, max_latency, faults, queues, blocked_links }
    }

    pub fn block_link(&mut self, from: NodeId, to: NodeId) {
        self.blocked_links.insert((from, to));
    }

    pub fn unblock_link(&mut self, from: NodeId, to: NodeId) {
        self.blocked_links.remove(&(from, to));
    }

    pub fn unblock_all_links(&mut self) {
        self.blocked_links.clear();
    }

    /// Returns how many copies of a peer frame arrive.
    pub fn draw_copy_count(&mut self, from: NodeId, to: NodeId) -> usize {
        if self.blocked_links.contains(&(from, to))
            || self.random.draw_bool(self.faults.loss_probability)
        {
            return 0;
        }
        1 + usize::from(self.random.draw_bool(self.faults.duplication_probability))
    }

    pub fn draw_latency(&mut self) -> Duration {
        let latency = self.max_latency / 4 + self.random.draw_duration(self.max_latency * 3 / 4);
        if self.random.draw_bool(self.faults.delay_probability) {
            latency + self.random.draw_millis(1..=self.faults.max_delay_millis)
        } else {
            latency
        }
    }

    pub fn draw_disconnect(&mut self) -> bool {
        self.random.draw_bool(self.faults.disconnect_probability)
    }
}
