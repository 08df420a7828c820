//! The shard-to-shard messages of each round.
//!
//! After the cut, every message is a pure function of the block, so any replica of the source
//! shard can supply it, and a duplicate is harmless. Nodes push to their own row, and to a row in
//! which the routes make them a substitute. They subscribe to another row for sources that are late.
//! A round whose frames would cost more than its bytes passes through relays.

mod bundle;
mod bypass;
mod grid;
mod inboxes;
mod layout;
mod publisher;
mod relay;
mod round_digests;

use std::time::Duration;

use mergeledger_executor::{Inbox, Outbox};
use mergeledger_protocol::peer::{ExchangeBundle, PeerMessage, RoundDigest, RoundId, Subscription};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use self::bypass::Bypass;
use self::inboxes::Inboxes;
use self::layout::Layouts;
use self::publisher::Publisher;
use self::relay::Relay;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Exchange {
    layouts: Layouts,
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
}

impl Exchange {
    /// Applies the feed's configuration and routes from `first_block` on.
    pub fn update_layout(&mut self, first_block: BlockNumber, context: &Context) {
        self.layouts.update_layout(first_block, context);
    }

    /// Sends and retains the messages that local replicas produced in one job.
    pub fn publish_round(
        &mut self,
        round: RoundId,
        outboxes: Vec<(ShardId, Outbox)>,
        context: &mut Context,
    ) {
        self.bypass.handle_own_round(round, context);
        self.publisher.publish_round(
            round,
            outboxes,
            self.layouts.get_layout(round.block),
            context,
        );
    }

    /// Returns the size from which a part of a round pays for its own frames. One core has nothing
    /// to overlap them with.
    pub fn get_min_partial_round_bytes(&self, context: &Context) -> usize {
        if context.limits.worker_count.get() == 1 {
            return usize::MAX;
        }
        2 * context.limits.frame_cost_bytes * self.layouts.get_newest_layout().own_row.targets.len()
    }

    /// `is_needed` says whether the local replica of a shard can use messages of a block.
    pub fn handle_bundle(
        &mut self,
        from: NodeId,
        bundle: &ExchangeBundle,
        is_needed: impl Fn(ShardId, BlockNumber) -> bool,
        context: &Context,
    ) {
        if !is_bundle_valid(from, bundle, context) {
            return;
        }
        if !bundle.is_subscribed {
            self.bypass.handle_pushed_bundle(bundle, &self.layouts, context);
            let layout = self.layouts.get_layout(bundle.round.block);
            if bundle.sources.first().is_some_and(|source| layout.relayed_sources.contains(source))
            {
                self.relay.record_direct_bundle(bundle);
            }
        }
        self.inboxes.insert_bundle(bundle, context.feed.config.get_shard_count(), is_needed);
    }

    pub fn handle_relayed_bundle(
        &mut self,
        from: NodeId,
        target: NodeId,
        bundle: ExchangeBundle,
        context: &Context,
    ) {
        if context.feed.config.find_node(target).is_none() {
            tracing::debug!(%target, "dropped a relayed bundle for an unknown target");
        } else if is_bundle_valid(from, &bundle, context) {
            let timeout = self.bypass.get_timeout(&self.layouts, context);
            self.relay.insert_bundle(target, bundle, context.now, timeout);
        }
    }

    pub fn forward_bundles(&mut self, context: &mut Context) {
        self.publisher.release_verified_outboxes(&self.layouts, context);
        let timeout = self.bypass.get_timeout(&self.layouts, context);
        let get_sources = |block| &self.layouts.get_layout(block).relayed_sources;
        for (target, bundle) in self.relay.take_due_bundles(context.now, timeout, get_sources) {
            context.outgoing.send_message(target, PeerMessage::Exchange(bundle));
        }
    }

    pub fn handle_subscription(
        &mut self,
        from: NodeId,
        subscription: Subscription,
        context: &mut Context,
    ) {
        self.publisher.handle_subscription(from, subscription, &self.layouts, context);
    }

    pub fn handle_round_digest(
        &mut self,
        from: NodeId,
        source: ShardId,
        digest: RoundDigest,
        context: &mut Context,
    ) {
        self.publisher.handle_round_digest(from, source, digest, context);
    }

    /// Returns the messages of `round` for `shard` and their size, once all have arrived.
    pub fn take_inbox(&mut self, shard: ShardId, round: RoundId) -> Option<(Inbox, usize)> {
        self.inboxes.take_inbox(shard, round)
    }

    pub fn record_compute_time(&mut self, duration: Duration) {
        self.bypass.record_compute_time(duration);
    }

    pub fn handle_tick(&mut self) {
        self.publisher.handle_tick();
    }

    pub fn bypass_late_sources(
        &mut self,
        waiters: impl Iterator<Item = Waiter>,
        context: &mut Context,
    ) {
        let late_sources =
            self.bypass.subscribe_to_late_sources(waiters, &self.inboxes, &self.layouts, context);
        self.relay.mark_sources_late(&late_sources);
    }

    /// Drops what nobody can need: a replica behind `oldest_block` copies effects instead.
    pub fn discard_blocks_before(&mut self, oldest_block: BlockNumber) {
        self.publisher.discard_blocks_before(oldest_block);
        self.inboxes.discard_blocks_before(oldest_block);
        self.bypass.discard_blocks_before(oldest_block);
        self.layouts.discard_blocks_before(oldest_block);
    }

    pub fn list_bypassed_nodes(&self, context: &Context) -> Vec<NodeId> {
        self.bypass.list_bypassed_nodes(context)
    }
}

fn is_bundle_valid(from: NodeId, bundle: &ExchangeBundle, context: &Context) -> bool {
    bundle::validate_bundle(bundle, context.feed.config.get_shard_count())
        .inspect_err(|error| tracing::warn!(%from, %error, "dropped an exchange bundle"))
        .is_ok()
}

fn get_first_round(block: BlockNumber) -> RoundId {
    RoundId { block, step: 0 }
}

/// Returns the voting replica of `source` in this node's row.
fn find_row_replica(source: ShardId, context: &Context) -> Option<NodeId> {
    let row = find_row(context.node, context)?;
    context.feed.config.get_placement(source).replicas.get(usize::from(row)).copied()
}

fn find_row(node: NodeId, context: &Context) -> Option<u8> {
    context.feed.config.find_node(node).map(|record| record.row)
}
