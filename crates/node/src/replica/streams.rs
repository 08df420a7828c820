//! One replica's part in its shard's streams: it writes its own, and acknowledges its siblings'.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;

use mergeledger_protocol::client::Rejection;
use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::cut::StreamId;
use mergeledger_protocol::decisions::{DecisionStage, Decisions, EntryDecisions};
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::peer::{EntryId, ReplicaMessage, RoundId};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, Outcome, PaymentId, ShardId};

use crate::completed_block::{CompletedBlock, TOLERATED_EXPIRY_DELAY};
use crate::context::Context;
use crate::ingest::{
    AgreedDecisions, Intake, Replies, SiblingDecisions, StreamWriter, accept_all_decisions,
    send_decisions,
};
use crate::log::ShardLog;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

pub(super) struct Streams {
    shard: ShardId,
    pub intake: Intake,
    pub writer: StreamWriter,
    pub replies: Replies,
    sibling_decisions: SiblingDecisions,
    /// This replica's, of the finished blocks that are not verified, in order.
    held_decisions: VecDeque<Decisions>,
    /// What `answer_early` has last published of the unfinished block.
    early_results: Option<Decisions>,
    /// Entries, own ones included, whose writer waits for this replica's vote.
    unacknowledged: BTreeSet<EntryId>,
    /// Whether the next append has an entry without operations. The block that takes it is not idle,
    /// and releases the shard's due holds.
    is_expiry_trigger_due: bool,
    /// With early cuts, when the trigger needs its own flush, unless another block finishes first.
    expiry_flush_time: Option<MonotonicTime>,
}

impl Streams {
    pub fn new(shard: ShardId, context: &Context) -> Self {
        let writer = create_writer(shard, context);
        let (intake, replies, sibling_decisions, held_decisions, unacknowledged) =
            Default::default();
        Self {
            shard,
            intake,
            writer,
            replies,
            sibling_decisions,
            held_decisions,
            early_results: None,
            unacknowledged,
            is_expiry_trigger_due: false,
            expiry_flush_time: None,
        }
    }

    /// Opens a new stream if the shard's epoch has changed. The cuts up to that change must have
    /// been passed to `replies`.
    pub fn update_epoch(&mut self, context: &mut Context) {
        let epoch = get_current_epoch(self.shard, context);
        if epoch != self.writer.get_epoch() {
            self.writer = create_writer(self.shard, context);
            #[cfg(feature = "planted-bugs")]
            if is_planted(PlantedBug::UncutBatchCountsAsCommitted) {
                self.replies.answer_uncut_parts(context);
            }
            self.intake.queue_parts(self.replies.take_uncut_parts(context));
            self.unacknowledged.retain(|id| id.stream.epoch >= epoch);
        }
    }

    /// Returns whether an expiry trigger has become due that must not wait for the next deadline.
    pub fn take_due_expiry_flush(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.expiry_flush_time.take_if(|time| now >= *time).is_some();
        self.is_expiry_trigger_due |= is_due;
        is_due
    }

    /// Appends the parts whose check is recent enough to last until their cut. Returns whether some
    /// of them wait for the links.
    pub fn append_batches(
        &mut self,
        verified_block: BlockNumber,
        log: &mut ShardLog,
        context: &mut Context,
    ) -> bool {
        let margin_block_count = context.feed.count_id_window_blocks() / 4;
        // Behind a longer backlog, every entry would expire and be appended at its end again.
        if self.writer.count_pending_cuts(context.limits.max_cut_bytes) > margin_block_count {
            return false;
        }
        if take(&mut self.is_expiry_trigger_due) {
            let payload = EntryPayload::encode(verified_block, &[]);
            self.unacknowledged.insert(self.writer.append_entry(payload.into(), log, context));
        }
        let oldest_block = verified_block.saturating_sub(margin_block_count);
        if !self.intake.has_checked_parts(oldest_block) {
            return false;
        }
        // A part that waits here is checked again, whereas an entry in a link's queue would expire.
        let byte_limit = self.writer.get_free_bytes(context);
        if byte_limit == 0 {
            return true;
        }
        let parts = self.intake.take_checked_parts(oldest_block, byte_limit);
        #[cfg(feature = "planted-bugs")]
        let parts = Vec::from_iter(parts.into_iter().map(|mut part| {
            if is_planted(PlantedBug::SiblingDecisionsExtendCheck) {
                part.checked_block =
                    part.checked_block.max(self.sibling_decisions.find_newest_block());
            }
            part
        }));
        self.replies.append_parts(parts, context.feed.last_block, |batches| {
            let id = self.writer.append_entry(batches, log, context);
            self.unacknowledged.insert(id);
            id
        });
        self.intake.has_checked_parts(oldest_block)
    }

    /// A stream without a reachable majority is stalled, and so says nothing about queues.
    pub fn get_uncertified_cost(&self, context: &Context) -> u64 {
        let timeout = 2 * context.feed.timing.control_period;
        let is_reachable = |node| node == context.node || !context.is_peer_silent(node, timeout);
        let cost = self.intake.get_outstanding_cost()
            + self.replies.get_uncut_cost_after(self.writer.get_certified_position());
        if cost > 0 && context.feed.config.has_quorum(self.shard, is_reachable) { cost } else { 0 }
    }

    /// `round` follows the grant round that gave these results. Publishes only what that round has changed.
    pub fn answer_early(
        &mut self,
        RoundId { block, step }: RoundId,
        entries: Vec<EntryDecisions>,
        resolved: Vec<(PaymentId, Outcome)>,
        context: &mut Context,
    ) {
        let stage = DecisionStage::Step(step);
        // A block that starts again repeats its rounds.
        let previous = self.early_results.take().filter(|it| it.block == block && it.stage < stage);
        let has_new_outcomes = previous.as_ref().is_none_or(|it| it.resolved != resolved);
        let select_decisions = |writer| {
            let is_selected = |&(index, entry): &(usize, &EntryDecisions)| {
                entry.id.stream.writer == writer
                    && previous.as_ref().is_none_or(|it| it.entries[index] != *entry)
            };
            let entries = entries.iter().enumerate().filter(is_selected);
            let entries = entries.map(|(_, entry)| entry.clone()).collect();
            let resolved = if has_new_outcomes { resolved.clone() } else { Vec::new() };
            Decisions { block, stage, entries, resolved }
        };
        self.handle_decisions(context.node, select_decisions(context.node), context);
        send_decisions(self.shard, select_decisions, context);
        self.early_results = Some(Decisions { block, stage, entries, resolved });
    }

    /// Returns the block and the stage of the last early results, until that block is finished.
    pub fn find_early_position(&self) -> Option<(BlockNumber, DecisionStage)> {
        self.early_results.as_ref().map(|results| (results.block, results.stage))
    }

    /// Takes the decisions of `completed`.
    pub fn answer_block(&mut self, completed: &mut CompletedBlock, context: &mut Context) {
        let (block, stage) = (completed.block, DecisionStage::Finished);
        let create_decisions = |entries, resolved| Decisions { block, stage, entries, resolved };
        self.early_results = None;
        self.is_expiry_trigger_due =
            context.feed.is_registered() && completed.is_expiry_near(&context.feed.config);
        let expiry_delay = completed.expiry_delay.filter(|delay| {
            context.feed.is_registered()
                && context.feed.config.find_early_cut_interval().is_some()
                && (delay.is_zero() || !context.feed.block_clock.is_stalled())
        });
        self.expiry_flush_time =
            expiry_delay.map(|delay| context.now + delay + TOLERATED_EXPIRY_DELAY);
        // The last grant round has sent all outcomes, so the siblings learn only what stays deferred.
        if !completed.undecided_entry_ids.is_empty() {
            let select_decisions = |writer| {
                let entries = completed.entries.iter().filter(|entry| {
                    entry.id.stream.writer == writer
                        && completed.undecided_entry_ids.contains(&entry.id)
                });
                create_decisions(entries.cloned().collect(), Vec::new())
            };
            send_decisions(self.shard, select_decisions, context);
        }
        let mut own = create_decisions(take(&mut completed.entries), take(&mut completed.resolved));
        own.entries.retain(|entry| entry.id.stream.writer == context.node);
        let unanswered =
            own.entries.iter().filter(|it| self.replies.has_unanswered_operations(it.id));
        let unanswered = create_decisions(unanswered.cloned().collect(), own.resolved.clone());
        self.handle_decisions(context.node, unanswered, context);
        self.sibling_decisions.verify_decisions(&own, context);
        if !own.entries.is_empty() || !own.resolved.is_empty() {
            self.held_decisions.push_back(own);
        }
    }

    /// Gives every result through `verified_block`, also those whose second copy was lost.
    pub fn answer_verified_blocks(&mut self, verified_block: BlockNumber, context: &mut Context) {
        while let Some(own) = self.held_decisions.pop_front_if(|own| own.block <= verified_block) {
            let parts = self.replies.apply_decisions(accept_all_decisions(&own), false, context);
            self.intake.queue_parts(parts);
        }
        self.sibling_decisions.discard_blocks_through(verified_block);
    }

    /// `from` may be this node. A result reaches its client once two active replicas have given it.
    pub fn handle_decisions(
        &mut self,
        from: NodeId,
        mut decisions: Decisions,
        context: &mut Context,
    ) {
        let is_from_sibling = from != context.node;
        #[cfg(feature = "planted-bugs")]
        if is_from_sibling && is_planted(PlantedBug::SiblingDecisionsOmitUndecided) {
            decisions.entries.iter_mut().for_each(crate::planted_bugs::omit_undecided_operations);
        }
        decisions.entries.retain(|entry| self.replies.is_waiting_for(entry.id));
        // A settlement's ID can have several results, for different requests. So its waiters take
        // them in order, from `answer_verified_blocks`.
        decisions.resolved.retain(|(id, _)| self.replies.is_deferred(*id) && !id.is_settlement());
        if decisions.entries.is_empty() && decisions.resolved.is_empty() {
            return;
        }
        let needs_verification = context.needs_verification(self.shard);
        if !needs_verification {
            let parts = self.replies.apply_decisions(
                accept_all_decisions(&decisions),
                is_from_sibling,
                context,
            );
            self.intake.queue_parts(parts);
        }
        if !context.feed.config.get_placement(self.shard).replicas.contains(&from) {
            return;
        }
        if needs_verification {
            let (block, copies) = (decisions.block, &self.sibling_decisions);
            let entries = decisions.entries.iter().filter_map(|entry| {
                Some((entry, copies.find_agreed_stage((from, block), entry, decisions.stage)?))
            });
            let resolved = &copies.list_agreed_outcomes(from, &decisions);
            let agreed = AgreedDecisions { block, entries, resolved };
            self.intake.queue_parts(self.replies.apply_decisions(agreed, is_from_sibling, context));
        }
        self.sibling_decisions.record_decisions(from, decisions);
    }

    /// Ends every request, for a replica that may skip blocks or leave the shard.
    pub fn reject_all(&mut self, context: &mut Context) {
        let addresses = self.intake.take_all_parts().map(|part| part.address);
        let addresses = addresses.chain(self.replies.take_all_addresses());
        context.outgoing.send_rejections(addresses, &Rejection::Unavailable);
        self.held_decisions.clear();
        self.early_results = None;
        (self.is_expiry_trigger_due, self.expiry_flush_time) = (false, None);
        self.sibling_decisions = SiblingDecisions::default();
    }

    pub fn expect_acknowledgement(&mut self, id: EntryId) {
        if id.stream.epoch >= self.writer.get_epoch() {
            self.unacknowledged.insert(id);
        }
    }

    /// Votes for the durable entries of the current epoch. The replica must be allowed to vote.
    ///
    /// An entry of a later epoch waits, because that epoch may have superseded this process.
    pub fn acknowledge_entries(&mut self, log: &ShardLog, context: &mut Context) {
        if self.unacknowledged.is_empty() {
            return;
        }
        let epoch = self.writer.get_epoch();
        let is_durable = |id| log.is_entry_durable(id);
        #[cfg(feature = "planted-bugs")]
        let is_durable = |id| is_durable(id) || is_planted(PlantedBug::AcknowledgeBeforeFsync);
        for id in
            self.unacknowledged.extract_if(.., |&id| id.stream.epoch == epoch && is_durable(id))
        {
            let message = ReplicaMessage::Acknowledge { epoch, position: id.position };
            context.outgoing.send_to_sibling(id.stream.writer, self.shard, message);
        }
    }
}

fn get_current_epoch(shard: ShardId, context: &Context) -> ShardEpoch {
    context.feed.config.get_placement(shard).epoch
}

fn create_writer(shard: ShardId, context: &Context) -> StreamWriter {
    StreamWriter::new(StreamId {
        shard,
        epoch: get_current_epoch(shard, context),
        writer: context.node,
    })
}
