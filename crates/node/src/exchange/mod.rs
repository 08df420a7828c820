//! The shard-to-shard messages of each round.
//!
//! After the cut, every message is a pure function of the block, so any replica of the source
//! shard can supply it, and a duplicate is harmless. Nodes push to their own row, and subscribe to
//! another row for sources that are late. In a large row, a push takes two hops, through a relay.

mod bundle;
mod bypass;
mod grid;
mod inboxes;
mod publisher;
mod relay;
mod routes;

use std::time::Duration;

use mergeledger_executor::{Inbox, Outbox};
use mergeledger_protocol::peer::{ExchangeBundle, PeerMessage, RoundId, Subscription};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use self::bypass::Bypass;
use self::inboxes::Inboxes;
use self::publisher::Publisher;
use self::relay::Relay;
use self::routes::Routes;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Exchange {
    routes: Routes,
    publisher: Publisher,
    relay: Relay,
    inboxes: Inboxes,
    bypass: Bypass,
}

/// A replica that has sent its messages of `round`, and waits for those of the other shards.
pub(crate) struct Waiter {
    pub shard: ShardId,
    pub round: RoundId,
    pub since: MonotonicTime,
    /// The total wait in the block's earlier rounds.
    pub earlier_wait: Duration,
}

impl Exchange {
    pub fn update_routes(&mut self, context: &Context) {
        self.routes = Routes::new(context);
        self.relay.set_sources(self.routes.list_relayed_sources(context));
    }

    /// Sends and retains the messages that local replicas produced in one job.
    pub fn publish_round(
        &mut self,
        round: RoundId,
        outboxes: Vec<(ShardId, Outbox)>,
        context: &mut Context,
    ) {
        self.bypass.handle_own_round(round, context);
        self.publisher.publish_round(round, outboxes, &self.routes, context);
    }

    /// `is_needed` says whether the local replica of a shard can use messages of a block.
    pub fn handle_bundle(
        &mut self,
        from: NodeId,
        bundle: &ExchangeBundle,
        is_needed: impl Fn(ShardId, BlockNumber) -> bool,
        context: &Context,
    ) {
        let shard_count = context.feed.config.get_shard_count();
        if let Err(error) = bundle::validate_bundle(bundle, shard_count) {
            tracing::warn!(%from, %error, "dropped an exchange bundle");
            return;
        }
        if !bundle.is_subscribed {
            self.bypass.handle_pushed_bundle(bundle, &self.routes, context);
        }
        self.inboxes.insert_bundle(bundle, shard_count, is_needed);
    }

    pub fn handle_relayed_bundle(
        &mut self,
        target: NodeId,
        bundle: ExchangeBundle,
        context: &mut Context,
    ) {
        if context.feed.config.find_node(target).is_none() {
            tracing::debug!(%target, "dropped a relayed bundle for an unknown target");
        } else if bundle.is_subscribed {
            context.outgoing.send_message(target, PeerMessage::Exchange(bundle));
        } else {
            self.relay.insert_bundle(target, bundle, context.now, self.get_relay_timeout(context));
        }
    }

    pub fn forward_relayed_bundles(&mut self, context: &mut Context) {
        let timeout = self.get_relay_timeout(context);
        self.relay.forward_due_bundles(context.now, timeout, &mut context.outgoing);
    }

    pub fn handle_subscription(
        &mut self,
        from: NodeId,
        subscription: Subscription,
        context: &mut Context,
    ) {
        self.publisher.handle_subscription(from, subscription, &self.routes, context);
    }

    /// Returns the messages of `round` for `shard`, once all have arrived.
    pub fn take_inbox(&mut self, shard: ShardId, round: RoundId) -> Option<Inbox> {
        self.inboxes.take_inbox(shard, round)
    }

    pub fn record_compute_time(&mut self, duration: Duration) {
        self.bypass.record_compute_time(duration);
    }

    pub fn bypass_late_sources(
        &mut self,
        waiters: impl Iterator<Item = Waiter>,
        context: &mut Context,
    ) {
        let late_sources =
            self.bypass.subscribe_to_late_sources(waiters, &self.inboxes, &self.routes, context);
        // The relay cannot observe a source that fails in a round that is sent directly.
        self.relay.mark_sources_late(late_sources);
    }

    /// Drops what nobody can need: a replica behind `oldest_block` copies effects instead.
    pub fn discard_blocks_before(&mut self, oldest_block: BlockNumber) {
        self.publisher.discard_blocks_before(oldest_block);
        self.inboxes.discard_blocks_before(oldest_block);
        self.bypass.discard_blocks_before(oldest_block);
    }

    pub fn list_bypassed_nodes(&self, context: &Context) -> Vec<NodeId> {
        self.bypass.list_bypassed_nodes(context)
    }

    /// Well below the bypass timeout, so that a failed source does not make its column look late.
    fn get_relay_timeout(&self, context: &Context) -> Duration {
        self.bypass.get_timeout(&self.routes, context) / 3
    }
}

fn get_first_round(block: BlockNumber) -> RoundId {
    RoundId { block, step: 0 }
}

/// Returns the voting replica of `source` in this node's row.
fn find_home(source: ShardId, context: &Context) -> Option<NodeId> {
    let row = find_row(context.node, context)?;
    context.feed.config.get_placement(source).replicas.get(usize::from(row)).copied()
}

fn find_row(node: NodeId, context: &Context) -> Option<u8> {
    context.feed.config.find_node(node).map(|record| record.row)
}
