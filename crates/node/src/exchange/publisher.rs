//! The sending side of the exchange: pushes to the row and to subscribers, and retains messages so
//! that any node can ask for them again. Other rows get only [verified](super::round_digests) messages.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::Outbox;
use mergeledger_protocol::peer::{PeerMessage, RoundDigest, RoundId, Subscription};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::bundle::pack_bundles;
use super::layout::{Layout, Layouts, RowLayout};
use super::round_digests::{OutboxId, RoundDigests, is_in_other_row};
use super::{find_row, get_first_round};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Publisher {
    subscribers: BTreeMap<NodeId, Subscriber>,
    retained: RetainedRounds,
    /// When the newest outboxes of each retained round were sent.
    publish_times: BTreeMap<RoundId, MonotonicTime>,
    digests: RoundDigests,
    /// The unverified outboxes that another row waits for.
    held_outboxes: BTreeSet<OutboxId>,
    /// Those of `held_outboxes` that the next poll verifies again.
    due_outboxes: BTreeSet<OutboxId>,
}

type RetainedRounds = BTreeMap<RoundId, Vec<(ShardId, Outbox)>>;

#[derive(Default)]
struct Subscriber {
    /// The last subscribed block of each source.
    last_blocks: BTreeMap<ShardId, BlockNumber>,
    destinations: BTreeSet<ShardId>,
    /// When retained rounds of each source were last sent.
    answer_times: BTreeMap<ShardId, MonotonicTime>,
}

impl Subscriber {
    fn is_subscribed(&self, (round, source): OutboxId) -> bool {
        self.last_blocks.get(&source).is_some_and(|&last_block| round.block <= last_block)
    }
}

impl Publisher {
    pub fn publish_round(
        &mut self,
        round: RoundId,
        outboxes: Vec<(ShardId, Outbox)>,
        layout: &Layout,
        context: &mut Context,
    ) {
        self.send_round(round, &Vec::from_iter(&outboxes), layout, false, context);
        let mut verified = Vec::new();
        for entry @ (source, outbox) in &outboxes {
            self.digests.handle_new_outbox((round, *source), outbox, context);
            let subscribers = (self.subscribers.iter())
                .filter(|(_, subscriber)| subscriber.is_subscribed((round, *source)))
                .map(|(&node, _)| node)
                .filter(|&node| is_in_other_row(node, context));
            let receivers = layout.iter_substitution_targets(*source).chain(subscribers);
            let waiting_rows = Vec::from_iter(receivers.filter_map(|node| find_row(node, context)));
            if waiting_rows.is_empty() {
                continue;
            }
            let id = (round, *source);
            if !self.digests.has_requested_block(id) {
                self.digests.request_digests(id, outbox, &waiting_rows, context);
            }
            if self.digests.verify_outbox(id, outbox, context) {
                verified.push(entry);
            } else {
                self.held_outboxes.insert(id);
            }
        }
        self.send_round(round, &verified, layout, true, context);
        let retained = self.retained.entry(round).or_default();
        retained.retain(|(source, _)| outboxes.iter().all(|(new_source, _)| new_source != source));
        retained.extend(outboxes);
        self.publish_times.insert(round, context.now);
    }

    pub fn handle_round_digest(
        &mut self,
        from: NodeId,
        source: ShardId,
        digest: RoundDigest,
        context: &mut Context,
    ) {
        let id = (digest.round, source);
        if !self.digests.record_digest(from, source, digest, context) {
            return;
        }
        self.due_outboxes.extend(self.held_outboxes.get(&id));
        if !digest.is_request {
            return;
        }
        for block in [digest.round.block, digest.round.block + 1] {
            let is_new = self.digests.add_subscriber(block, source, from);
            let rounds = self.retained.range(get_first_round(block)..get_first_round(block + 1));
            // A repeated request shows that the digest of its round was lost.
            for (&round, _) in rounds.filter(|(round, _)| is_new || **round == digest.round) {
                if let Some((_, outbox)) = find_outbox(&self.retained, (round, source)) {
                    self.digests.send_digest((round, source), outbox, [from], false, context);
                }
            }
        }
    }

    /// A recomputed outbox may match a digest that has already arrived.
    pub fn handle_tick(&mut self) {
        self.due_outboxes.clone_from(&self.held_outboxes);
    }

    pub fn release_verified_outboxes(&mut self, layouts: &Layouts, context: &mut Context) {
        let mut rounds = BTreeMap::<_, Vec<_>>::new();
        for id in std::mem::take(&mut self.due_outboxes) {
            if let Some(entry) = find_outbox(&self.retained, id)
                && self.digests.verify_outbox(id, &entry.1, context)
            {
                self.held_outboxes.remove(&id);
                rounds.entry(id.0).or_default().push(entry);
            }
        }
        for (round, outboxes) in rounds {
            self.send_round(round, &outboxes, layouts.get_layout(round.block), true, context);
            self.publish_times.insert(round, context.now);
        }
    }

    /// Returns whether `outbox`, which a subscription names, is verified. Otherwise, it is sent once it is.
    fn verify_or_hold_outbox(
        &mut self,
        round: RoundId,
        (source, outbox): &(ShardId, Outbox),
        waiting_rows: &[u8],
        context: &mut Context,
    ) -> bool {
        let id = (round, *source);
        let is_verified = self.digests.verify_outbox(id, outbox, context);
        if !is_verified {
            // A repeated request goes to all siblings.
            let waiting_rows = if self.held_outboxes.insert(id) { waiting_rows } else { &[] };
            self.digests.request_digests(id, outbox, waiting_rows, context);
        }
        is_verified
    }

    /// Sends `outboxes` either within this node's row, or to the other rows.
    fn send_round(
        &self,
        round: RoundId,
        outboxes: &[&(ShardId, Outbox)],
        layout: &Layout,
        is_for_other_rows: bool,
        context: &mut Context,
    ) {
        let select_outboxes = |is_selected: &dyn Fn(ShardId) -> bool| {
            Vec::from_iter(outboxes.iter().copied().filter(|(source, _)| is_selected(*source)))
        };
        let rows = match is_for_other_rows {
            true => &layout.other_rows[..],
            false => std::slice::from_ref(&layout.own_row),
        };
        for row in rows {
            for (&row_replica, shards) in &row.sent_shards {
                let sent = select_outboxes(&|source| shards.contains(&source));
                push_to_row(round, &sent, row_replica, row, context);
            }
        }
        for (&node, subscriber) in &self.subscribers {
            if is_in_other_row(node, context) != is_for_other_rows {
                continue;
            }
            let sent = select_outboxes(&|source| {
                subscriber.is_subscribed((round, source))
                    && !layout.is_pushed_directly(source, node)
            });
            let destinations: Vec<_> = subscriber.destinations.iter().copied().collect();
            send_subscribed_bundles(round, &sent, node, &destinations, context);
        }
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
        let mut rounds = Vec::from_iter(rounds.map(|(&round, outboxes)| (round, outboxes.clone())));
        let (row, is_own_row) = (find_row(from, context), !is_in_other_row(from, context));
        for (round, outboxes) in &mut rounds {
            outboxes.retain(|entry| {
                sources.contains(&entry.0)
                    && (is_own_row
                        || self.verify_or_hold_outbox(*round, entry, row.as_slice(), context))
            });
        }
        let subscriber = self.subscribers.entry(from).or_default();
        let mut answered_sources = BTreeSet::new();
        for (round, outboxes) in rounds {
            let is_queued = |&time: &MonotonicTime| context.outgoing.links.is_queued(from, time);
            let has_queued_copy = |source: &ShardId| {
                let was_pushed = layouts.get_layout(round.block).is_pushed(*source, from)
                    || subscriber.is_subscribed((round, *source));
                was_pushed && self.publish_times.get(&round).is_some_and(is_queued)
                    || subscriber.answer_times.get(source).is_some_and(is_queued)
            };
            let requested: Vec<_> =
                outboxes.iter().filter(|(source, _)| !has_queued_copy(source)).collect();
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
        self.held_outboxes = self.held_outboxes.split_off(&(get_first_round(block), ShardId(0)));
        self.digests.discard_blocks_before(block);
        self.subscribers.retain(|_, subscriber| {
            subscriber.last_blocks.retain(|_, last_block| *last_block >= block);
            !subscriber.last_blocks.is_empty()
        });
    }
}

fn find_outbox(retained: &RetainedRounds, (round, source): OutboxId) -> Option<&(ShardId, Outbox)> {
    retained.get(&round)?.iter().find(|entry| entry.0 == source)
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
