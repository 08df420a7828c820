//! What every role shares: the identity of the process, the time, and the pending outputs.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use mergeledger_protocol::extensible::encode;
use mergeledger_types::{MonotonicTime, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::proxy_routes::{ProxyRoute, ProxyRoutes};
use crate::vote_latency::VoteLatency;
use crate::{NextCut, SequencerLimits, SequencerOutput, message::Message};

pub(crate) const NEVER: MonotonicTime = MonotonicTime(Duration::MAX);

pub(crate) struct Context {
    pub node: NodeId,
    pub boot_nonce: u64,
    pub limits: SequencerLimits,
    pub has_archive: bool,
    pub now: MonotonicTime,
    pub unix_micros: u64,
    pub node_count: usize,
    pub vote_latency: VoteLatency,
    pub next_cut: Option<NextCut>,
    /// To the most distant row.
    pub max_round_trip: Duration,
    /// The earliest deadline that a role has registered during the current poll.
    pub next_deadline: MonotonicTime,
    pub outputs: Vec<SequencerOutput>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<Message>,
    pub proxy_routes: ProxyRoutes,
    pub stop_reason: Option<String>,
    random_draw_count: u64,
}

impl Context {
    pub fn new(node: NodeId, boot_nonce: u64, limits: SequencerLimits, now: MonotonicTime) -> Self {
        Self {
            node,
            boot_nonce,
            proxy_routes: ProxyRoutes::default(),
            limits,
            has_archive: false,
            now,
            unix_micros: 0,
            node_count: 0,
            vote_latency: VoteLatency::default(),
            next_cut: None,
            max_round_trip: Duration::ZERO,
            next_deadline: now,
            outputs: Vec::new(),
            loopback: VecDeque::new(),
            stop_reason: None,
            random_draw_count: 0,
        }
    }

    /// A `delay` of zero announces nothing, because the cut is overdue.
    pub fn record_next_cut(&mut self, leader: NodeId, delay: Duration) {
        if !delay.is_zero() {
            self.next_cut = Some(NextCut { leader, time: self.now + delay });
        }
    }

    pub fn send_message(&mut self, to: NodeId, message: Message) {
        self.broadcast_message([to], &message);
    }

    pub fn broadcast_message(
        &mut self,
        recipients: impl IntoIterator<Item = NodeId>,
        message: &Message,
    ) {
        let mut encoded = None;
        for to in recipients {
            if to == self.node {
                self.loopback.push_back(message.clone());
                continue;
            }
            let payload = encoded.get_or_insert_with(|| Bytes::from(encode(message)));
            self.outputs.push(SequencerOutput::Send { to, message: payload.clone() });
            if message.is_leader_traffic() {
                self.send_through_proxy(to, message);
            }
        }
    }

    /// Returns false, and sends nothing, if `destination` has no proxy.
    pub fn send_through_proxy(&mut self, destination: NodeId, message: &Message) -> bool {
        let Some(route) = self.proxy_routes.find_route(self.now, destination) else { return false };
        self.send_message(
            route.proxy,
            Message::Forward { destination, payload: encode(message).into() },
        );
        true
    }

    /// For `duration`, sends the leader traffic for `destination` also through `proxy`.
    pub fn renew_proxy_route(&mut self, destination: NodeId, proxy: NodeId, duration: Duration) {
        let route = ProxyRoute { proxy, expiry_time: self.now + duration };
        self.proxy_routes.insert_route(self.now, destination, route);
    }

    pub fn has_proxy_route(&self, destination: NodeId) -> bool {
        self.proxy_routes.find_route(self.now, destination).is_some()
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it.
    pub fn poll_deadline(&mut self, deadline: MonotonicTime) -> bool {
        if self.now < deadline {
            self.next_deadline = self.next_deadline.min(deadline);
        }
        self.now >= deadline
    }

    /// Like [`Self::poll_deadline`], and restarts an expired `timer` with `period`.
    pub fn poll_timer(&mut self, timer: &mut MonotonicTime, period: Duration) -> bool {
        let has_expired = self.now >= *timer;
        if has_expired {
            *timer = self.now + period;
        }
        self.poll_deadline(*timer);
        has_expired
    }

    /// Returns a pseudo-random duration below `bound`.
    pub fn draw_duration(&mut self, bound: Duration) -> Duration {
        self.random_draw_count += 1;
        let random = xxh3_64_with_seed(&self.random_draw_count.to_le_bytes(), self.boot_nonce);
        Duration::from_micros(random % (bound.as_micros() as u64).max(1))
    }

    /// Returns the time over which the requests of all nodes to one node are spread, so that they
    /// cannot saturate it. Zero in a small cluster. See `journal/sequencer-messages.md`.
    pub fn get_request_spread(&self) -> Duration {
        let total = self.limits.request_spread_per_node * self.node_count as u32;
        total.saturating_sub(self.limits.keepalive_interval)
    }

    /// Returns this process's fixed offset within the request spread.
    pub fn get_request_offset(&self) -> Duration {
        let spread_micros = self.get_request_spread().as_micros() as u64;
        Duration::from_micros(xxh3_64_with_seed(&[], self.boot_nonce) % spread_micros.max(1))
    }

    pub fn stop_process(&mut self, reason: String) {
        self.stop_reason.get_or_insert(reason);
    }
}
