//! The sending side of the exchange: pushes to the row and to subscribers, and retains messages so
//! that any node can ask for them again.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::Outbox;
use mergeledger_protocol::peer::{ExchangeBundle, PeerMessage, RoundId, Subscription};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::bundle::pack_bundles;
use super::routes::Routes;
use super::{find_row, get_first_round};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Publisher {
    subscribers: BTreeMap<NodeId, Subscriber>,
    retained: BTreeMap<RoundId, Vec<(ShardId, Outbox)>>,
}

#[derive(Default)]
struct Subscriber {
    /// The last subscribed block of each source.
    last_blocks: BTreeMap<ShardId, BlockNumber>,
    destinations: BTreeSet<ShardId>,
}

impl Publisher {
    pub fn publish_round(
        &mut self,
        round: RoundId,
        outboxes: Vec<(ShardId, Outbox)>,
        routes: &Routes,
        context: &mut Context,
    ) {
        let all_outboxes: Vec<_> = outboxes.iter().collect();
        for (target, destinations) in routes.iter_targets() {
            let bundles = pack_bundles(round, &all_outboxes, destinations, false);
            send_bundles(bundles, target, routes.find_relay(target, round, context), context);
        }
        self.push_to_subscribers(round, &outboxes, context);
        let retained = self.retained.entry(round).or_default();
        retained.retain(|(source, _)| outboxes.iter().all(|(new_source, _)| new_source != source));
        retained.extend(outboxes);
    }

    pub fn handle_subscription(
        &mut self,
        from: NodeId,
        subscription: Subscription,
        routes: &Routes,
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
        for (&round, outboxes) in rounds {
            let requested: Vec<_> =
                outboxes.iter().filter(|(source, _)| sources.contains(source)).collect();
            send_bundles(pack_bundles(round, &requested, &destinations, true), from, None, context);
        }
        // A direct target gets future rounds anyway.
        if !routes.is_direct_target(from) {
            let subscriber = self.subscribers.entry(from).or_default();
            subscriber.destinations.extend(destinations);
            for source in sources {
                let subscribed_block = subscriber.last_blocks.entry(source).or_default();
                *subscribed_block = last_block.max(*subscribed_block);
            }
        }
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        self.retained = self.retained.split_off(&get_first_round(block));
        self.subscribers.retain(|_, subscriber| {
            subscriber.last_blocks.retain(|_, last_block| *last_block >= block);
            !subscriber.last_blocks.is_empty()
        });
    }

    /// Half a row subscribes to a sibling of a failed node. So above `relay_row_size` subscribers,
    /// the first of each group of about sqrt(n) relays for the others. If it fails, they change
    /// their provider, and its own subscription expires.
    fn push_to_subscribers(
        &self,
        round: RoundId,
        outboxes: &[(ShardId, Outbox)],
        context: &mut Context,
    ) {
        let mut pushes: Vec<_> = (self.subscribers.iter())
            .map(|(&node, subscriber)| (node, subscriber.pack_bundles(round, outboxes)))
            .filter(|(_, bundles)| !bundles.is_empty())
            .collect();
        pushes.sort_by_key(|&(node, _)| find_row(node, context));
        let group_size = match pushes.len() {
            count if count > context.limits.relay_row_size => count.div_ceil(count.isqrt()),
            _ => 1,
        };
        for group in pushes.chunks_mut(group_size) {
            let relay = group[0].0;
            for (target, bundles) in group {
                let relay = (relay != *target).then_some(relay);
                send_bundles(std::mem::take(bundles), *target, relay, context);
            }
        }
    }
}

impl Subscriber {
    fn pack_bundles(&self, round: RoundId, outboxes: &[(ShardId, Outbox)]) -> Vec<ExchangeBundle> {
        let is_subscribed =
            |source| self.last_blocks.get(source).is_some_and(|&last| round.block <= last);
        let subscribed: Vec<_> =
            outboxes.iter().filter(|(source, _)| is_subscribed(source)).collect();
        let destinations: Vec<_> = self.destinations.iter().copied().collect();
        pack_bundles(round, &subscribed, &destinations, true)
    }
}

fn send_bundles(
    bundles: Vec<ExchangeBundle>,
    target: NodeId,
    relay: Option<NodeId>,
    context: &mut Context,
) {
    for bundle in bundles {
        match relay {
            Some(relay) => {
                context.outgoing.send_message(relay, PeerMessage::Relay { target, bundle })
            }
            None => context.outgoing.send_message(target, PeerMessage::Exchange(bundle)),
        }
    }
}
