//! Decides whether and when a frame arrives.

use std::collections::{BTreeMap, BTreeSet};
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

/// The distances between rows, which add to every frame's random latency. The default has none.
#[derive(Default)]
pub(crate) struct Distances {
    /// Indexed by both rows.
    pub round_trips: Vec<Vec<Duration>>,
    pub node_rows: BTreeMap<NodeId, u8>,
    /// A client without a preferred row is near every node.
    pub client_rows: BTreeMap<usize, u8>,
}

impl Distances {
    pub fn get_peer_delay(&self, from: NodeId, to: NodeId) -> Duration {
        self.find_delay(self.node_rows.get(&from), to).unwrap_or_default()
    }

    pub fn get_client_delay(&self, client: usize, node: NodeId) -> Duration {
        self.find_delay(self.client_rows.get(&client), node).unwrap_or_default()
    }

    fn find_delay(&self, row: Option<&u8>, node: NodeId) -> Option<Duration> {
        let round_trips = self.round_trips.get(usize::from(*row?))?;
        Some(*round_trips.get(usize::from(*self.node_rows.get(&node)?))? / 2)
    }
}

pub(crate) struct Network {
    random: Random,
    max_latency: Duration,
    pub faults: FrameFaults,
    pub queues: LinkQueues,
    pub distances: Distances,
    /// Pairs of sender and receiver.
    blocked_links: BTreeSet<(NodeId, NodeId)>,
}

impl Network {
    pub fn new(random: Random, max_latency: Duration) -> Self {
        let (faults, queues, distances, blocked_links) = Default::default();
        Self { random, max_latency, faults, queues, distances, blocked_links }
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
