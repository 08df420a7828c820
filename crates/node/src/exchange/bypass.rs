//! Takes the messages of late source shards from another row, until their own row is on time again.
//!
//! A wrong suspicion costs only bandwidth. To keep that from growing at saturation, a source is
//! late only after it has also taken as long as this node's own longest round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_protocol::peer::{ExchangeBundle, PeerMessage, RoundId, Subscription};
use mergeledger_protocol::routes::CONFIRMING_ROW_COUNT;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::inboxes::Inboxes;
use super::layout::Layouts;
use super::{Waiter, find_row, find_row_replica, get_first_round};
use crate::context::Context;

/// A subscription reaches this many blocks past the block that caused it.
const SUBSCRIPTION_BLOCK_COUNT: u64 = 2;
/// In a larger row, the timeout grows in proportion. Some node of such a row is briefly late in most
/// blocks, and the whole row would subscribe to it. See `journal/scaling.md`.
const BASE_TIMEOUT_ROW_SIZE: u32 = 12;
/// It stops growing at this size, because one delayed frame stalls the whole row for the timeout.
const MAX_TIMEOUT_ROW_SIZE: usize = 18;
/// One bit for each round that every block has.
const ALL_ROUNDS_MASK: u8 = 0b111;

#[derive(Default)]
pub(super) struct Bypass {
    /// By source shard.
    redirects: BTreeMap<ShardId, Redirect>,
    /// When this node first sent its own messages of a round.
    own_send_times: BTreeMap<RoundId, MonotonicTime>,
    /// A slowly decaying maximum of the duration of this node's compute jobs.
    compute_time: Duration,
}

struct Redirect {
    /// Selects the provider among the source's replicas.
    attempt_count: usize,
    /// Of the last attempt.
    round: RoundId,
    /// The attempts for `round`.
    repeat_count: usize,
    request_time: MonotonicTime,
    last_block: BlockNumber,
    destinations: BTreeSet<ShardId>,
    /// For each recent block, the rounds in which this node's own row was on time.
    timely_rounds: BTreeMap<BlockNumber, u8>,
}

impl Redirect {
    /// Once every row has been asked, the round is probably in flight, and further copies would delay it.
    fn scale_timeout(&self, timeout: Duration) -> Duration {
        const MAX_TIMEOUT_FACTOR: usize = 6;
        timeout * self.repeat_count.clamp(1, MAX_TIMEOUT_FACTOR) as u32
    }
}

/// The sources and destinations to request, by provider and first round.
type Requests = BTreeMap<(NodeId, RoundId), (BTreeSet<ShardId>, BTreeSet<ShardId>)>;

impl Bypass {
    pub fn record_compute_time(&mut self, duration: Duration) {
        self.compute_time = duration.max(self.compute_time * 15 / 16);
    }

    /// At the start of a block, extends the subscriptions of sources that were recently late.
    pub fn handle_own_round(&mut self, round: RoundId, context: &mut Context) {
        if self.own_send_times.contains_key(&round) {
            return;
        }
        self.own_send_times.insert(round, context.now);
        if round.step > 0 {
            return;
        }
        // The last round of the previous block may still be within its timeout.
        let judged_block = round.block.saturating_sub(2);
        let last_block = round.block + SUBSCRIPTION_BLOCK_COUNT;
        let mut requests = Requests::new();
        self.redirects.retain(|&source, redirect| {
            redirect.timely_rounds = redirect.timely_rounds.split_off(&judged_block);
            let timely_mask = redirect.timely_rounds.get(&judged_block).copied().unwrap_or(0);
            let is_late = timely_mask & ALL_ROUNDS_MASK != ALL_ROUNDS_MASK;
            if is_late && redirect.last_block == round.block {
                for provider in choose_providers(source, redirect.attempt_count, context) {
                    let request =
                        requests.entry((provider, get_first_round(round.block + 1))).or_default();
                    request.0.insert(source);
                    request.1.extend(&redirect.destinations);
                }
                redirect.last_block = last_block;
            }
            redirect.last_block >= round.block
        });
        send_subscriptions(requests, |_| last_block, context);
    }

    pub fn handle_pushed_bundle(
        &mut self,
        bundle: &ExchangeBundle,
        layouts: &Layouts,
        context: &Context,
    ) {
        let round_mask = ALL_ROUNDS_MASK & 1u8.unbounded_shl(bundle.round.step.into());
        if self.redirects.is_empty() || round_mask == 0 {
            return;
        }
        let own_send_time = self.own_send_times.get(&bundle.round);
        if own_send_time
            .is_some_and(|&time| context.has_elapsed(time, self.get_timeout(layouts, context)))
        {
            return;
        }
        for source in &bundle.sources {
            if let Some(redirect) = self.redirects.get_mut(source) {
                *redirect.timely_rounds.entry(bundle.round.block).or_default() |= round_mask;
            }
        }
    }

    /// Returns the sources that it subscribed to.
    pub fn subscribe_to_late_sources(
        &mut self,
        waiters: impl Iterator<Item = Waiter>,
        inboxes: &Inboxes,
        layouts: &Layouts,
        context: &mut Context,
    ) -> Vec<ShardId> {
        let timeout = self.get_timeout(layouts, context);
        let shard_count = context.feed.config.get_shard_count();
        let mut late_sources = BTreeMap::<ShardId, (RoundId, BTreeSet<ShardId>)>::new();
        let is_overdue = |waiter: &Waiter| context.has_elapsed(waiter.since, timeout);
        for waiter in waiters.filter(is_overdue) {
            for source in inboxes.iter_missing_sources(waiter.shard, waiter.round, shard_count) {
                let redirect = self.redirects.get(&source);
                if redirect.is_none_or(|redirect| {
                    context.has_elapsed(redirect.request_time, redirect.scale_timeout(timeout))
                }) {
                    let first_round = match waiter.round.step {
                        RoundId::DEFERRED_DEMAND_STEP => get_first_round(waiter.round.block),
                        _ => waiter.round,
                    };
                    let (round, destinations) =
                        late_sources.entry(source).or_insert((first_round, BTreeSet::new()));
                    *round = first_round.min(*round);
                    destinations.insert(waiter.shard);
                }
            }
        }
        let mut requests = Requests::new();
        for (&source, (round, destinations)) in &late_sources {
            let attempt_count = self.record_attempt(source, *round, destinations, context);
            for provider in choose_providers(source, attempt_count, context) {
                let request = requests.entry((provider, *round)).or_default();
                request.0.insert(source);
                request.1.extend(destinations);
            }
        }
        context.counters.bypass_count += requests.len() as u64;
        send_subscriptions(requests, |round| round.block + SUBSCRIPTION_BLOCK_COUNT, context);
        late_sources.into_keys().collect()
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        self.own_send_times = self.own_send_times.split_off(&get_first_round(block));
        self.redirects.retain(|_, redirect| redirect.last_block >= block);
    }

    pub fn list_bypassed_nodes(&self, context: &Context) -> Vec<NodeId> {
        let row_replicas =
            self.redirects.keys().filter_map(|&source| find_row_replica(source, context));
        let is_in_own_row =
            |&node: &NodeId| find_row(node, context) == find_row(context.node, context);
        let substituted =
            context.feed.routes.substituted_nodes.iter().copied().filter(is_in_own_row);
        row_replicas.chain(substituted).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Moves `source` to its next provider, and returns the number of attempts so far.
    fn record_attempt(
        &mut self,
        source: ShardId,
        round: RoundId,
        destinations: &BTreeSet<ShardId>,
        context: &Context,
    ) -> usize {
        let redirect = self.redirects.entry(source).or_insert_with(|| Redirect {
            attempt_count: 0,
            round,
            repeat_count: 0,
            request_time: context.now,
            last_block: round.block,
            destinations: BTreeSet::new(),
            timely_rounds: BTreeMap::new(),
        });
        redirect.attempt_count += 1;
        redirect.repeat_count = if redirect.round == round { redirect.repeat_count + 1 } else { 1 };
        redirect.round = round;
        redirect.request_time = context.now;
        redirect.last_block = round.block + SUBSCRIPTION_BLOCK_COUNT;
        redirect.destinations.extend(destinations);
        redirect.attempt_count
    }

    pub fn get_timeout(&self, layouts: &Layouts, context: &Context) -> Duration {
        let base_timeout = context.limits.bypass_timeout;
        let row_size = layouts.get_newest_layout().own_row.targets.len().min(MAX_TIMEOUT_ROW_SIZE);
        let row_timeout = base_timeout * row_size as u32 / BASE_TIMEOUT_ROW_SIZE;
        let timeout = self.compute_time.max(row_timeout).clamp(base_timeout, base_timeout * 3);
        // A round from another row travels twice: as a digest to its sender, and then to this node.
        let is_row_intact = find_row(context.node, context).is_some_and(|row| {
            context.feed.routes.find_intact_rows(&context.feed.config).contains(row)
        });
        let has_remote_source = !is_row_intact || !self.redirects.is_empty();
        timeout
            + context.outgoing.round_trips.get_max_round_trip() * u32::from(has_remote_source)
            + context.outgoing.links.get_timeout_extension()
    }
}

/// Rotates over the other rows. The node's ID spreads a row's subscriptions over them.
fn choose_providers(
    source: ShardId,
    attempt_count: usize,
    context: &Context,
) -> impl Iterator<Item = NodeId> + use<> {
    let row_replica = find_row_replica(source, context);
    let replicas = &context.feed.config.get_placement(source).replicas;
    let intact_rows = context.feed.routes.find_intact_rows(&context.feed.config);
    let mut providers =
        Vec::from_iter(replicas.iter().copied().filter(|&it| Some(it) != row_replica));
    if attempt_count <= 2 {
        // A follower has messages only after its own timeout, and the rest of its row trails the others.
        providers.retain(|&node| !context.feed.is_following(node));
        let is_intact =
            |&node: &NodeId| find_row(node, context).is_some_and(|it| intact_rows.contains(it));
        if providers.iter().filter(|node| is_intact(node)).count() >= CONFIRMING_ROW_COUNT {
            providers.retain(is_intact);
        }
    }
    let index = (context.node.0 as usize + attempt_count).checked_rem(providers.len());
    let provider = index.map(|index| providers[index]);
    // The source's own row may have lost only a frame or a relay, or be the only one left.
    provider.into_iter().chain(row_replica.filter(|_| attempt_count > 1 || provider.is_none()))
}

fn send_subscriptions(
    requests: Requests,
    get_last_block: impl Fn(RoundId) -> BlockNumber,
    context: &mut Context,
) {
    for ((provider, first_round), (sources, destinations)) in requests {
        let subscription = Subscription {
            first_round,
            last_block: get_last_block(first_round),
            sources: sources.into_iter().collect(),
            destinations: destinations.into_iter().collect(),
        };
        context.outgoing.send_message(provider, PeerMessage::Subscribe(subscription));
    }
}
