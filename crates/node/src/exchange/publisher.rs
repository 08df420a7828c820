//! The sending side of the exchange: pushes to the row and to subscribers, and retains messages so
//! that any node can ask for them again.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::Outbox;
use mergeledger_protocol::peer::{PeerMessage, RoundId, Subscription};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::bundle::pack_bundles;
use super::get_first_round;
use super::layout::{Layout, Layouts, RowLayout};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Publisher {
    subscribers: BTreeMap<NodeId, Subscriber>,
    retained: BTreeMap<RoundId, Vec<(ShardId, Outbox)>>,
    /// When the newest outboxes of each retained round were sent.
    publish_times: BTreeMap<RoundId, MonotonicTime>,
}

#[derive(Default)]
struct Subscriber {
    /// The last subscribed block of each source.
    last_blocks: BTreeMap<ShardId, BlockNumber>,
    destinations: BTreeSet<ShardId>,
    /// When retained rounds of each source were last sent.
    answer_times: BTreeMap<ShardId, MonotonicTime>,
}

impl Publisher {
    pub fn publish_round(
        &mut self,
        round: RoundId,
        outboxes: Vec<(ShardId, Outbox)>,
        layout: &Layout,
        context: &mut Context,
    ) {
        for row in layout.iter_rows() {
            for (&row_replica, shards) in &row.sent_shards {
                let sent: Vec<_> =
                    outboxes.iter().filter(|(source, _)| shards.contains(source)).collect();
                push_to_row(round, &sent, row_replica, row, context);
            }
        }
        for (&node, subscriber) in &self.subscribers {
            let is_subscribed = |source| {
                subscriber.last_blocks.get(source).is_some_and(|&last| round.block <= last)
                    && !layout.is_pushed_directly(*source, node)
            };
            let sent: Vec<_> =
                outboxes.iter().filter(|(source, _)| is_subscribed(source)).collect();
            let destinations: Vec<_> = subscriber.destinations.iter().copied().collect();
            send_subscribed_bundles(round, &sent, node, &destinations, context);
        }
        let retained = self.retained.entry(round).or_default();
        retained.retain(|(source, _)| outboxes.iter().all(|(new_source, _)| new_source != source));
        retained.extend(outboxes);
        self.publish_times.insert(round, context.now);
    }

    /// Omits the messages that are still queued for `from`, which repeats its subscription if needed.
    pub fn handle_subscription(
        &mut self,
        from: NodeId,
        subscription: Subscription,
        layouts: &Layouts,
        context: &mut Context,
    ) {
        let Subscription { first_round, last_block, sources, destinations } = subscription;
        let shard_count = context.feed.config.get_shard_count();
        let collect_shards = |shards: Vec<ShardId>| -> BTreeSet<ShardId> {
            shards.into_iter().filter(|shard| shard.0 < shard_count.0).collect()
        };
        let sources = collect_shards(sources);
        let destinations: Vec<_> = collect_shards(destinations).into_iter().collect();
        let rounds =
            self.retained.range(first_round..).take_while(|(round, _)| round.block <= last_block);
        let subscriber = self.subscribers.entry(from).or_default();
        let mut answered_sources = BTreeSet::new();
        for (&round, outboxes) in rounds {
            let is_queued = |&time: &MonotonicTime| context.outgoing.links.is_queued(from, time);
            let has_queued_copy = |source: &ShardId| {
                let was_pushed = layouts.get_layout(round.block).is_pushed(*source, from)
                    || subscriber.last_blocks.get(source).is_some_and(|&last| round.block <= last);
                was_pushed && self.publish_times.get(&round).is_some_and(is_queued)
                    || subscriber.answer_times.get(source).is_some_and(is_queued)
            };
            let requested: Vec<_> = (outboxes.iter())
                .filter(|(source, _)| sources.contains(source) && !has_queued_copy(source))
                .collect();
            answered_sources.extend(requested.iter().map(|(source, _)| *source));
            send_subscribed_bundles(round, &requested, from, &destinations, context);
        }
        subscriber.answer_times.extend(answered_sources.into_iter().map(|it| (it, context.now)));
        subscriber.destinations.extend(destinations);
        for source in sources {
            let subscribed_block = subscriber.last_blocks.entry(source).or_default();
            *subscribed_block = last_block.max(*subscribed_block);
        }
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        self.retained = self.retained.split_off(&get_first_round(block));
        self.publish_times = self.publish_times.split_off(&get_first_round(block));
        self.subscribers.retain(|_, subscriber| {
            subscriber.last_blocks.retain(|_, last_block| *last_block >= block);
            !subscriber.last_blocks.is_empty()
        });
    }
}

/// Sends `outboxes` to `row` on the paths of its node `row_replica`.
fn push_to_row(
    round: RoundId,
    outboxes: &[&(ShardId, Outbox)],
    row_replica: NodeId,
    row: &RowLayout,
    context: &mut Context,
) {
    let byte_count: usize = outboxes.iter().map(|(_, outbox)| outbox.get_byte_count()).sum();
    let grid = row.grid.as_ref().filter(|_| byte_count < row.max_relayed_bytes);
    for (&target, destinations) in row.targets.iter().filter(|(_, shards)| !shards.is_empty()) {
        let relay = grid.and_then(|grid| grid.find_relay(row_replica, target));
        for bundle in pack_bundles(round, outboxes, destinations, false) {
            match relay {
                Some(relay) => {
                    context.outgoing.send_message(relay, PeerMessage::Relay { target, bundle })
                }
                None => context.outgoing.send_message(target, PeerMessage::Exchange(bundle)),
            }
        }
    }
}

fn send_subscribed_bundles(
    round: RoundId,
    outboxes: &[&(ShardId, Outbox)],
    subscriber: NodeId,
    destinations: &[ShardId],
    context: &mut Context,
) {
    for bundle in pack_bundles(round, outboxes, destinations, true) {
        context.outgoing.send_message(subscriber, PeerMessage::Exchange(bundle));
    }
}
