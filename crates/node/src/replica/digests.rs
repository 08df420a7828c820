//! Compares a replica's chained digest with its siblings', to find a replica that has diverged.
//!
//! A block is *verified* once a sibling has the same digest. Only then may clients and the watermark
//! depend on it, so a block on which two replicas differ stays executable for the third.
//!
//! Copied effects repeat their source's faults. So a digest votes against a sibling only if this
//! replica has itself executed every block since one on which the two agreed. The log records that
//! with each executed block, so a replica that replays its own effects after a restart keeps its vote.
//!
//! A replica that disagrees with a sibling is [disputed](crate::disputes) until a majority confirms it.
//! A tie that no vote decides must not leave two chains running. So a tied replica holds its report,
//! and stops following after `tie_timeout`. The ledger continues only on a chain that a majority has.

use std::collections::BTreeMap;

use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use super::membership::list_siblings;
use crate::NodeError;
use crate::context::Context;
use crate::log::{DigestVote, ShardLog};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// Idle blocks decide nothing, and digests are chained, so only every few of them are compared.
const COMPARISON_INTERVAL_BLOCK_COUNT: u64 = 4;
/// A sibling's copy that is older than this many blocks was confirmed by a comparison.
const OWN_DIGEST_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub(super) struct Digest {
    pub value: u128,
    pub is_vote: bool,
}

pub(super) struct Digests {
    shard: ShardId,
    /// This node's own digests are among them.
    digests: BTreeMap<BlockNumber, BTreeMap<NodeId, Digest>>,
    unsent: Option<(BlockNumber, u128)>,
    /// The block of the last digest that was sent, and when that was.
    last_sent: (BlockNumber, MonotonicTime),
    /// At most the last finished block.
    verified_block: BlockNumber,
    /// Of the last finished block.
    newest: Option<(BlockNumber, u128)>,
    /// Of the last finished blocks, compared or not.
    own_digests: BTreeMap<BlockNumber, u128>,
    /// The newest block that this process did not execute.
    copied_block: BlockNumber,
    copied_digest: u128,
    /// The newest block for which a majority voted for this replica's digest.
    confirmed_block: BlockNumber,
    /// The last block for which a difference was logged and counted.
    counted_block: Option<BlockNumber>,
    /// For each sibling, the newest block for which it had this replica's digest, or for which an
    /// earlier process has logged a vote against it.
    agreed_blocks: BTreeMap<NodeId, BlockNumber>,
    /// For each sibling, this replica's last vote against it before a copy.
    votes_before_copy: BTreeMap<NodeId, (BlockNumber, u128)>,
    /// The block and the arrival time of the vote that each sibling sent last.
    received_votes: BTreeMap<NodeId, (BlockNumber, MonotonicTime)>,
    /// The first block on which active replicas differ without a majority, and when that was found.
    tie: Option<(BlockNumber, MonotonicTime)>,
    rejection: Option<Rejection>,
}

/// Effects that did not continue this replica's digest.
struct Rejection {
    block: BlockNumber,
    /// The active replicas that supplied them.
    sources: Vec<NodeId>,
    first_time: MonotonicTime,
}

impl Digests {
    pub fn new(shard: ShardId, checkpoint_block: BlockNumber, checkpoint_digest: u128) -> Self {
        let (digests, unsent, agreed_blocks, tie, rejection) = Default::default();
        Self {
            shard,
            digests,
            unsent,
            last_sent: Default::default(),
            verified_block: BlockNumber(0),
            newest: None,
            own_digests: BTreeMap::from([(checkpoint_block, checkpoint_digest)]),
            copied_block: checkpoint_block,
            copied_digest: checkpoint_digest,
            confirmed_block: BlockNumber(0),
            counted_block: None,
            agreed_blocks,
            votes_before_copy: BTreeMap::new(),
            received_votes: BTreeMap::new(),
            tie,
            rejection,
        }
    }

    pub fn mark_copied(&mut self, block: BlockNumber, digest: u128, log: &ShardLog, node: NodeId) {
        if let Some((&last_block, &last_digest)) = self.own_digests.last_key_value() {
            for &sibling in self.agreed_blocks.keys() {
                if self.can_vote_against(sibling) {
                    self.votes_before_copy.insert(sibling, (last_block, last_digest));
                }
            }
        }
        (self.copied_block, self.copied_digest) = (block, digest);
        self.restore_vote(log, node);
    }

    /// Continues the vote of an earlier process that reached `copied_digest` by executing.
    pub fn restore_vote(&mut self, log: &ShardLog, node: NodeId) {
        let vote = log.find_recovered_vote(self.copied_block, node);
        let Some(vote) = vote.filter(|vote| vote.digest == self.copied_digest) else { return };
        for &sibling in &vote.siblings {
            let agreed_block = self.agreed_blocks.entry(sibling).or_default();
            *agreed_block = self.copied_block.max(*agreed_block);
        }
    }

    /// `digest` is that of the block that this replica has just executed.
    pub fn create_vote(&self, digest: u128, context: &Context) -> DigestVote {
        let mut siblings = list_siblings(self.shard, context);
        siblings.retain(|&sibling| self.can_vote_against(sibling));
        DigestVote { executor: context.node, digest, siblings }
    }

    fn can_vote_against(&self, sibling: NodeId) -> bool {
        self.agreed_blocks.get(&sibling).copied().unwrap_or_default() >= self.copied_block
    }

    pub fn get_confirmed_block(&self) -> BlockNumber {
        self.confirmed_block
    }

    pub fn get_verified_block(&self) -> BlockNumber {
        self.verified_block
    }

    /// Returns the newest block above the watermark on which two replicas agree, whichever they are.
    pub fn find_agreed_block(&self, context: &Context) -> Option<BlockNumber> {
        let mut blocks = self.digests.range(context.feed.watermark + 1..).rev().map(|it| *it.0);
        blocks.find(|&block| {
            let digests = self.list_active_digests(block, context);
            let count_equal =
                |digest: &Digest| digests.iter().filter(|it| it.value == digest.value).count();
            digests.iter().any(|digest| count_equal(digest) > 1)
        })
    }

    /// If no sibling can verify a block, this replica's result stands unless it is disputed.
    pub fn accept_unverifiable_block(&mut self, finished_block: BlockNumber, context: &Context) {
        if !context.needs_verification(self.shard) && !self.is_suspended(context) {
            self.verified_block = finished_block;
        }
    }

    /// Returns whether `sibling` has this replica's digest of the last block that it copied. Each may then
    /// vote against the other, as after a comparison of that block.
    pub fn compare_copied_digest(
        &mut self,
        sibling: NodeId,
        block: BlockNumber,
        digest: u128,
    ) -> bool {
        let is_equal = self.own_digests.get(&block) == Some(&digest);
        if is_equal {
            let agreed_block = self.agreed_blocks.entry(sibling).or_default();
            *agreed_block = block.max(*agreed_block);
        }
        is_equal
    }

    /// Replies and the watermark wait for the digest, so it is sent at once. A block with a follower is
    /// always compared, so that a tie is known before the watermark lets the follower apply it.
    pub fn record_own_digest(
        &mut self,
        (block, value): (BlockNumber, u128),
        has_follower: bool,
        context: &mut Context,
    ) {
        self.newest = Some((block, value));
        self.own_digests.insert(block, value);
        if self.own_digests.len() > OWN_DIGEST_COUNT {
            self.own_digests.pop_first();
        }
        let is_unchanged = context.feed.is_block_idle(block) && self.verified_block + 1 == block;
        if is_unchanged {
            self.verified_block = block;
        }
        let is_awaited =
            block > context.feed.watermark && (!is_unchanged || self.digests.contains_key(&block));
        let is_urgent = is_awaited || has_follower || self.is_suspended(context);
        if is_urgent || block.0.is_multiple_of(COMPARISON_INTERVAL_BLOCK_COUNT) {
            self.unsent = Some((block, value));
        }
        self.record_digest(context.node, block, Digest { value, is_vote: true }, context);
        if is_urgent {
            self.send_digest(context);
        }
    }

    /// The sibling may wait for this replica's digest, which was lost or not sent.
    pub fn handle_sibling_digest(
        &mut self,
        sibling: NodeId,
        block: BlockNumber,
        digest: Digest,
        context: &mut Context,
    ) {
        let is_repeated = self.digests.get(&block).is_some_and(|it| it.contains_key(&sibling));
        if digest.is_vote {
            self.received_votes.insert(sibling, (block, context.now));
        }
        self.record_digest(sibling, block, digest, context);
        if is_repeated && context.feed.has_protocol_4() {
            self.forward_digest(sibling, context);
        }
        if block > context.feed.watermark
            && self.newest.is_some_and(|(newest_block, _)| newest_block >= block)
            && (self.last_sent.0 < block || self.is_resend_due(context))
        {
            self.unsent = self.newest;
            self.send_digest(context);
        }
    }

    /// The link between two executors may have failed, while this replica only follows.
    fn forward_digest(&self, sibling: NodeId, context: &mut Context) {
        let replicas = &context.feed.config.get_placement(self.shard).replicas;
        let others = replicas.iter().filter(|&&it| it != sibling && it != context.node);
        let mut blocks = self.digests.range(context.feed.watermark + 1..).rev();
        let message = blocks.find_map(|(&block, digests)| {
            let digest = digests.get(&sibling)?.value;
            let mut other_digests = others.clone().filter_map(|other| digests.get(other));
            let has_match = other_digests.any(|other| other.value == digest);
            has_match.then_some(ReplicaMessage::ForwardedDigest { block, digest })
        });
        if let Some(message) = message {
            context.outgoing.send_to_sibling(sibling, self.shard, message);
        }
    }

    pub fn handle_forwarded_digest(&mut self, block: BlockNumber, digest: u128) {
        if self.own_digests.get(&block) == Some(&digest) {
            self.verified_block = block.max(self.verified_block);
        }
    }

    /// Repeats the newest digest until it is verified, which makes the siblings repeat theirs.
    pub fn resend_unverified_digest(&mut self, context: &mut Context) {
        let is_awaited = |block| block > self.verified_block && block > context.feed.watermark;
        if self.newest.is_some_and(|(block, _)| is_awaited(block)) && self.is_resend_due(context) {
            self.unsent = self.newest;
            self.send_digest(context);
        }
    }

    fn is_resend_due(&self, context: &Context) -> bool {
        context.has_elapsed(self.last_sent.1, context.limits.retransmit_timeout)
    }

    /// Stops the node if a majority of the shard's active replicas votes for a digest that is not its own.
    fn record_digest(
        &mut self,
        node: NodeId,
        block: BlockNumber,
        digest: Digest,
        context: &mut Context,
    ) {
        let digests = self.digests.entry(block).or_default();
        digests.insert(node, digest);
        let own_value = digests.get(&context.node).map(|own| own.value);
        let replicas = &context.feed.config.get_placement(self.shard).replicas;
        for (&sibling, _) in digests.iter().filter(|(_, other)| Some(other.value) == own_value) {
            let agreed_block = self.agreed_blocks.entry(sibling).or_default();
            *agreed_block = block.max(*agreed_block);
            if sibling != context.node && replicas.contains(&sibling) {
                self.verified_block = block.max(self.verified_block);
            }
        }
        let has_difference = digests.values().any(|other| other.value != digest.value);
        match own_value.zip(self.find_majority(block, context)) {
            Some((own_value, majority)) if own_value == majority => {
                if block > self.confirmed_block {
                    self.confirmed_block = block;
                    // This chain has a majority, so it keeps pace until later blocks are compared too.
                    self.tie = self.tie.map(|(tied_block, _)| (tied_block, context.now));
                }
                context.disputes.confirm_block(self.shard, block);
            }
            Some(_) => context.stop_node(NodeError::Diverged { shard: self.shard, block }),
            None => {}
        }
        if has_difference {
            self.count_difference(block, context);
        }
        if self.tie.is_some() || has_difference {
            self.update_tie(context);
        }
        if self.digests.len() as u64 > 2 * context.get_buffer_window() {
            self.digests.pop_first();
        }
    }

    /// Returns the block that a follower should execute, and whose messages it therefore needs.
    pub fn find_tied_block(&self) -> Option<BlockNumber> {
        self.tie.map(|(block, _)| block)
    }

    /// A suspended replica answers no client.
    pub fn is_suspended(&self, context: &Context) -> bool {
        self.tie.is_some() || context.disputes.contains_shard(self.shard)
    }

    /// A replica that stays tied does not keep pace with the watermark. While that is stalled, all
    /// replicas finish the last cut block and compare it.
    pub fn permits_next_block(&self, context: &Context) -> bool {
        let timeout = context.feed.timing.tie_timeout;
        self.tie.is_none_or(|(_, time)| !context.has_elapsed(time, timeout))
            || is_watermark_stalled(context)
    }

    /// The sender may have rejected this replica's effects, which then no digest shows.
    pub fn handle_disagreement(&mut self, from: NodeId, block: BlockNumber, context: &mut Context) {
        self.count_difference(block, context);
        if context.feed.config.get_placement(self.shard).replicas.contains(&from) {
            self.open_dispute(block, context);
        }
        // Effects that were copied after `block` have not changed this replica's result for it.
        if let Some(&(voted_block, digest)) = self.votes_before_copy.get(&from)
            && voted_block >= block
            && !self.can_vote_against(from)
        {
            let message = ReplicaMessage::Digest { block: voted_block, digest };
            context.outgoing.send_to_sibling(from, self.shard, message);
        }
    }

    /// The chains of `siblings` differ from this replica's at or before `block`. Stops the node if they
    /// are a voting majority.
    pub fn record_disagreement(
        &mut self,
        block: BlockNumber,
        siblings: &[NodeId],
        context: &mut Context,
    ) {
        let replicas = &context.feed.config.get_placement(self.shard).replicas;
        let votes = siblings
            .iter()
            .filter(|&it| replicas.contains(it) && self.has_vote(*it, block, context));
        if votes.count() >= context.feed.config.get_quorum_size() {
            return context.stop_node(NodeError::Diverged { shard: self.shard, block });
        }
        self.count_difference(block, context);
        context.disputes.insert_dispute(self.shard, block);
        if context.feed.has_protocol_4() {
            for sibling in list_siblings(self.shard, context) {
                let message = ReplicaMessage::Disagreement { block };
                context.outgoing.send_to_sibling(sibling, self.shard, message);
            }
        }
    }

    /// `sources` have supplied effects of `block` that do not continue this replica's digest.
    pub fn record_rejection(
        &mut self,
        block: BlockNumber,
        sources: Vec<NodeId>,
        context: &mut Context,
    ) {
        if !sources.is_empty() {
            self.record_disagreement(block, &sources, context);
        }
        let earlier = self.rejection.take().filter(|earlier| earlier.block == block);
        let first_time = earlier.map_or(context.now, |earlier| earlier.first_time);
        self.rejection = (!sources.is_empty()).then_some(Rejection { block, sources, first_time });
    }

    /// Returns the active replicas whose effects of `next_block` did not continue this replica's digest.
    pub fn list_rejected_sources(&self, next_block: BlockNumber) -> &[NodeId] {
        let rejection = self.rejection.as_ref().filter(|it| it.block == next_block);
        rejection.map_or(&[], |rejection| &rejection.sources)
    }

    /// Returns whether a snapshot may replace the state before `next_block`. It would hide a divergence,
    /// so the node stops instead if a majority votes for the chain whose effects it has rejected.
    pub fn permit_snapshot(&self, next_block: BlockNumber, context: &mut Context) -> bool {
        let Some(rejection) = self.rejection.as_ref().filter(|it| it.block == next_block) else {
            return true;
        };
        let is_outvoted = self.digests.range(next_block..).any(|(&block, digests)| {
            let majority = self.find_majority(block, context);
            let mut source_digests = rejection.sources.iter().filter_map(|node| digests.get(node));
            source_digests.any(|digest| Some(digest.value) == majority)
        });
        if is_outvoted {
            context.stop_node(NodeError::Diverged { shard: self.shard, block: next_block });
        }
        !is_outvoted && context.has_elapsed(rejection.first_time, context.feed.timing.tie_timeout)
    }

    /// Returns whether `sibling` votes for a chain that includes `block`. A vote from before a copy
    /// expires unless it is repeated, because the sibling's data may have been replaced.
    fn has_vote(&self, sibling: NodeId, block: BlockNumber, context: &Context) -> bool {
        self.received_votes.get(&sibling).is_some_and(|&(voted_block, time)| {
            let is_recent = !context.has_elapsed(time, context.feed.timing.tie_timeout);
            voted_block >= block && (is_recent || self.is_voting(sibling))
        })
    }

    /// Returns whether the newest digest of `node` was a vote.
    fn is_voting(&self, node: NodeId) -> bool {
        let mut digests = self.digests.values().rev().filter_map(|digests| digests.get(&node));
        digests.next().is_some_and(|digest| digest.is_vote)
    }

    /// Called at a flush, when frames go to the siblings anyway.
    pub fn send_digest(&mut self, context: &mut Context) {
        // No further block would replace a digest that was lost, or sent to a node that was down.
        if let Some((block, value)) = self.newest
            && is_watermark_stalled(context)
        {
            self.record_digest(context.node, block, Digest { value, is_vote: true }, context);
            self.unsent = self.newest;
        }
        let Some((block, digest)) = self.unsent.take() else { return };
        self.last_sent = (block, context.now);
        for sibling in list_siblings(self.shard, context) {
            let is_vote = self.can_vote_against(sibling) || !context.feed.can_follow();
            #[cfg(feature = "planted-bugs")]
            let is_vote = is_vote || is_planted(PlantedBug::CopiedDigestVotes);
            // It also lets a sibling vote that has not compared a digest since its own last copy.
            if context.feed.has_protocol_4() && !(is_vote && self.is_voting(sibling)) {
                let &mut Self { copied_block, copied_digest, .. } = self;
                let message =
                    ReplicaMessage::DigestAfterCopy { block, digest, copied_block, copied_digest };
                context.outgoing.send_to_sibling(sibling, self.shard, message);
            }
            let message = match is_vote {
                true => ReplicaMessage::Digest { block, digest },
                false if context.feed.has_protocol_4() => continue,
                false => ReplicaMessage::CopiedDigest { block, digest },
            };
            context.outgoing.send_to_sibling(sibling, self.shard, message);
        }
    }

    /// A joining or leaving replica may be a copy of the one active replica that has diverged.
    fn list_active_digests(&self, block: BlockNumber, context: &Context) -> Vec<Digest> {
        let replicas = &context.feed.config.get_placement(self.shard).replicas;
        replicas.iter().filter_map(|replica| self.digests[&block].get(replica).copied()).collect()
    }

    fn find_majority(&self, block: BlockNumber, context: &Context) -> Option<u128> {
        let digests = self.list_active_digests(block, context);
        let votes = digests.iter().filter(|digest| digest.is_vote).map(|digest| digest.value);
        let quorum_size = context.feed.config.get_quorum_size().max(2);
        votes.clone().find(|&vote| votes.clone().filter(|&it| it == vote).count() >= quorum_size)
    }

    fn update_tie(&mut self, context: &mut Context) {
        let is_disputed = |&block: &BlockNumber| {
            let digests = self.list_active_digests(block, context);
            digests.iter().any(|digest| digest.value != digests[0].value)
        };
        let tied_block = (self.digests.keys().rev().copied())
            .take_while(|&block| self.find_majority(block, context).is_none())
            .filter(is_disputed)
            .last();
        self.tie = tied_block.map(|block| (block, self.tie.map_or(context.now, |tie| tie.1)));
        tied_block.into_iter().for_each(|block| self.open_dispute(block, context));
    }

    /// A replica that has not reached `block` is on neither chain yet.
    fn open_dispute(&self, block: BlockNumber, context: &mut Context) {
        if block > self.confirmed_block && self.own_digests.range(block..).next().is_some() {
            context.disputes.insert_dispute(self.shard, block);
        }
    }

    /// Raises the alert. One divergence differs in every later block, so it counts only now and then.
    fn count_difference(&mut self, block: BlockNumber, context: &mut Context) {
        if self.counted_block.is_none_or(|counted| block > counted + context.get_buffer_window()) {
            self.counted_block = Some(block);
            tracing::error!(shard = %self.shard, %block, "replicas have different digests");
            context.counters.digest_tie_count += 1;
        }
    }
}

fn is_watermark_stalled(context: &Context) -> bool {
    context.has_elapsed(context.feed.watermark_time, context.feed.timing.tie_timeout)
}
