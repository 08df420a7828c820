//! Compares a shard's messages of one round with a sibling's, before they leave this node's row.
//!
//! A node that computes wrongly can make its whole row diverge. A second row that used the same
//! messages would repeat the wrong results, and so verify them. With one faulty node, only one row
//! diverges, so the messages on which two rows agree are correct. A verified block does not replace the
//! comparison: a shard can pass on wrong messages of its row, and still reach the correct digest.
//!
//! One request covers a whole block and the next, so the sibling's digests arrive without a round trip.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::Outbox;
use mergeledger_protocol::peer::{ReplicaMessage, RoundDigest, RoundId};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::{find_row, get_first_round};
use crate::context::Context;

/// A round, and the shard that has sent it.
pub(super) type OutboxId = (RoundId, ShardId);

#[derive(Default)]
pub(super) struct RoundDigests {
    comparisons: BTreeMap<OutboxId, Comparison>,
    /// The siblings that get this node's digests of a block and a shard.
    subscribers: BTreeMap<(BlockNumber, ShardId), BTreeSet<NodeId>>,
    /// The blocks and shards whose digests this node has requested.
    requests: BTreeSet<(BlockNumber, ShardId)>,
}

#[derive(Default)]
struct Comparison {
    own_digest: Option<u128>,
    sibling_digests: BTreeMap<NodeId, u128>,
    is_difference_counted: bool,
}

impl RoundDigests {
    /// Returns whether the digest was recorded.
    pub fn record_digest(
        &mut self,
        from: NodeId,
        source: ShardId,
        RoundDigest { round, digest, .. }: RoundDigest,
        context: &Context,
    ) -> bool {
        let is_valid = is_in_other_row(from, context)
            && round.block <= context.feed.last_block + context.get_buffer_window();
        if is_valid {
            self.comparisons
                .entry((round, source))
                .or_default()
                .sibling_digests
                .insert(from, digest);
        }
        is_valid
    }

    /// Returns whether `sibling` is new, and so lacks the digests that this node has already computed.
    pub fn add_subscriber(&mut self, block: BlockNumber, source: ShardId, sibling: NodeId) -> bool {
        self.subscribers.entry((block, source)).or_default().insert(sibling)
    }

    /// A block that was aborted computes its rounds again.
    pub fn handle_new_outbox(&mut self, id: OutboxId, outbox: &Outbox, context: &mut Context) {
        if let Some(comparison) = self.comparisons.get_mut(&id) {
            comparison.own_digest = None;
        }
        if let Some(siblings) = self.subscribers.get(&(id.0.block, id.1)) {
            self.send_digest(id, outbox, siblings.clone(), false, context);
        }
    }

    pub fn has_requested_block(&self, (round, source): OutboxId) -> bool {
        self.requests.contains(&(round.block, source))
    }

    /// Asks the siblings outside `waiting_rows`, whose own replicas are late. If all of those
    /// siblings are substituted and silent, it also asks the ones in `waiting_rows`.
    /// The request has no timeout, because a node that waits for `outbox` repeats its subscription.
    pub fn request_digests(
        &mut self,
        id: OutboxId,
        outbox: &Outbox,
        waiting_rows: &[u8],
        context: &mut Context,
    ) {
        let replicas = context.feed.config.get_placement(id.1).replicas.iter().copied();
        let is_late =
            |&node: &NodeId| find_row(node, context).is_some_and(|row| waiting_rows.contains(&row));
        let (late, mut others): (BTreeSet<_>, _) =
            replicas.filter(|&replica| is_in_other_row(replica, context)).partition(is_late);
        let has_failed = |&node: &NodeId| {
            context.feed.routes.is_substituted(node)
                && context.is_peer_silent(node, context.feed.timing.certification_timeout)
        };
        if others.iter().all(has_failed) {
            others.extend(late);
        }
        self.requests.insert((id.0.block, id.1));
        self.send_digest(id, outbox, others, true, context);
    }

    /// Returns whether other rows may use `outbox`.
    pub fn verify_outbox(&mut self, id: OutboxId, outbox: &Outbox, context: &mut Context) -> bool {
        if !context.needs_verification(id.1) {
            return true;
        }
        let Some(comparison) =
            self.comparisons.get_mut(&id).filter(|it| !it.sibling_digests.is_empty())
        else {
            return false;
        };
        let own_digest = comparison.get_own_digest(outbox);
        let has_match = comparison.sibling_digests.values().any(|&digest| digest == own_digest);
        // The block may never finish, so no digest of its effects would raise the alert.
        if !has_match && !std::mem::replace(&mut comparison.is_difference_counted, true) {
            tracing::error!(shard = %id.1, round = ?id.0, "replicas have computed different messages");
            context.counters.digest_tie_count += 1;
        }
        has_match
    }

    pub fn discard_blocks_before(&mut self, block: BlockNumber) {
        self.comparisons = self.comparisons.split_off(&(get_first_round(block), ShardId(0)));
        self.subscribers = self.subscribers.split_off(&(block, ShardId(0)));
        self.requests = self.requests.split_off(&(block, ShardId(0)));
    }

    pub fn send_digest(
        &mut self,
        id @ (round, source): OutboxId,
        outbox: &Outbox,
        siblings: impl IntoIterator<Item = NodeId>,
        is_request: bool,
        context: &mut Context,
    ) {
        let digest = self.comparisons.entry(id).or_default().get_own_digest(outbox);
        for sibling in siblings {
            let message = ReplicaMessage::RoundDigest(RoundDigest { round, digest, is_request });
            context.outgoing.send_to_sibling(sibling, source, message);
        }
    }
}

impl Comparison {
    fn get_own_digest(&mut self, outbox: &Outbox) -> u128 {
        *self.own_digest.get_or_insert_with(|| outbox.compute_digest())
    }
}

pub(super) fn is_in_other_row(node: NodeId, context: &Context) -> bool {
    find_row(node, context) != find_row(context.node, context)
}
