//! An idle writer's substitute for an entry. Like an entry, a ping is answered after a log write.

use std::collections::BTreeMap;

use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use crate::context::Context;

#[derive(Default)]
pub(super) struct Pings {
    /// The last cut when a majority had last responded.
    confirmed_block: BlockNumber,
    /// The nodes that have responded since then, or since `pending` started.
    responders: Vec<NodeId>,
    /// When each node last responded.
    response_times: BTreeMap<NodeId, MonotonicTime>,
    pending: Option<PendingPing>,
    /// The unanswered pings, by sender.
    received: BTreeMap<NodeId, ReceivedPing>,
    /// When the log write for an own ping last took `slow_write_time` or more.
    last_slow_write_time: Option<MonotonicTime>,
}

struct ReceivedPing {
    /// The log write that the answer awaits.
    write_number: u64,
    /// The last cut at its arrival.
    arrival_block: BlockNumber,
    arrival_time: MonotonicTime,
}

struct PendingPing {
    /// The last cut at the first transmission.
    start_block: BlockNumber,
    send_time: MonotonicTime,
}

impl Pings {
    pub fn get_pending_block(&self) -> Option<BlockNumber> {
        self.pending.as_ref().map(|ping| ping.start_block)
    }

    pub fn find_unanswered_block(&self, sender: NodeId) -> Option<BlockNumber> {
        self.received.get(&sender).map(|ping| ping.arrival_block)
    }

    /// A slow machine's writes vary, so a fast one does not cancel a slow one.
    pub fn has_recent_slow_write(&self, context: &Context) -> bool {
        let max_age = context.feed.timing.ping_interval;
        self.last_slow_write_time.is_some_and(|time| !context.has_elapsed(time, max_age))
    }

    /// Counts the siblings whose last response is at most one ping interval and its timeout old.
    pub fn count_responsive_siblings(&self, shard: ShardId, context: &Context) -> usize {
        let timing = &context.feed.timing;
        let max_age = timing.ping_interval + timing.certification_timeout;
        (context.feed.config.get_placement(shard).replicas.iter())
            .filter(|&&node| node != context.node)
            .filter_map(|node| self.response_times.get(node))
            .filter(|&&time| !context.has_elapsed(time, max_age))
            .count()
    }

    /// Acknowledgements count as responses, so a writer under load sends no ping.
    pub fn record_response(&mut self, node: NodeId, shard: ShardId, context: &Context) {
        if !self.responders.contains(&node) {
            self.responders.push(node);
        }
        self.response_times.insert(node, context.now);
        let config = &context.feed.config;
        let replicas = config.get_placement(shard).replicas.iter();
        if replicas.filter(|node| self.responders.contains(node)).count()
            >= config.get_quorum_size()
        {
            (self.confirmed_block, self.pending) = (context.feed.last_block, None);
            self.responders.clear();
        }
    }

    /// If `is_urgent`, a ping starts in every block.
    pub fn send_due_ping(&mut self, shard: ShardId, is_urgent: bool, context: &mut Context) {
        let (config, last_block) = (&context.feed.config, context.feed.last_block);
        let is_due = match &self.pending {
            Some(ping) => context.has_elapsed(ping.send_time, context.limits.retransmit_timeout),
            None if is_urgent => self.confirmed_block < last_block,
            None => {
                // At multiples of the period, the pings of all shards share one frame per sibling.
                let period = context.feed.count_period_blocks(context.feed.timing.ping_interval);
                self.confirmed_block.0 + period / 2 < last_block.0 - last_block.0 % period
            }
        };
        if !is_due {
            return;
        }
        if self.pending.is_none() {
            // Late responses to the previous ping must not confirm this one.
            self.responders.clear();
        }
        let start_block = self.get_pending_block().unwrap_or(last_block);
        self.pending = Some(PendingPing { start_block, send_time: context.now });
        let replicas = config.get_placement(shard).replicas.iter();
        for &replica in replicas.filter(|replica| !self.responders.contains(replica)) {
            let message = ReplicaMessage::Ping;
            context.outgoing.send_to_sibling(replica, shard, message);
        }
    }

    pub fn queue_ping(&mut self, from: NodeId, context: &mut Context) {
        self.received.entry(from).or_insert(ReceivedPing {
            write_number: context.log.get_next_write_number(),
            arrival_block: context.feed.last_block,
            arrival_time: context.now,
        });
        context.log.request_write();
    }

    /// The replica must be allowed to vote.
    pub fn answer_pings(&mut self, shard: ShardId, context: &mut Context) {
        if self.received.is_empty() {
            return;
        }
        let log = &context.log;
        for (node, ping) in
            self.received.extract_if(.., |_, ping| log.is_write_finished(ping.write_number))
        {
            if node == context.node
                && context.has_elapsed(ping.arrival_time, context.feed.timing.slow_write_time)
            {
                self.last_slow_write_time = Some(context.now);
            }
            context.outgoing.send_to_sibling(node, shard, ReplicaMessage::Pong);
        }
    }
}
