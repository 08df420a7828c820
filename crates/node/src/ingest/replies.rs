//! The operations that one replica has appended to its stream and not yet answered.
//!
//! A result is sent as soon as it is final, and never depends on how the replica came by it.
//! Rejecting or appending a batch again is always safe, because an ID executes at most once.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::mem;

use bytes::Bytes;
use mergeledger_protocol::DecodeError;
use mergeledger_protocol::client::{OperationResult, Rejection, Response};
use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::decisions::{
    DecisionStage, Decisions, EncodedExceptions, EntryDecisions,
};
use mergeledger_protocol::entry::EntryPayload;
use mergeledger_protocol::peer::EntryId;
use mergeledger_types::{BlockNumber, Outcome, PaymentId};

use super::batch_part::BatchPart;
use crate::completed_block::slice_exceptions;
use crate::context::Context;
use crate::counters::count_outcome;
use crate::outgoing::ReplyAddress;

/// An entry ends with the batch that reaches this size.
const TARGET_ENTRY_BYTES: usize = 1 << 20;
/// A part that is skipped more often is rejected, because its client may be gone.
const MAX_SKIP_COUNT: u8 = 3;

#[derive(Default)]
pub(crate) struct Replies {
    /// In an entry whose block is not finished.
    appended: BTreeMap<EntryId, AppendedEntry>,
    /// No list is empty.
    deferred: BTreeMap<PaymentId, Vec<Waiter>>,
}

/// The decisions that may reach clients, each entry's with the stage that is established for it.
pub(crate) struct AgreedDecisions<'a, Entries> {
    pub block: BlockNumber,
    pub entries: Entries,
    pub resolved: &'a [(PaymentId, Outcome)],
}

/// For `decisions` that are verified, or that need no second execution.
pub(crate) fn accept_all_decisions(
    decisions: &Decisions,
) -> AgreedDecisions<'_, impl Iterator<Item = (&EntryDecisions, DecisionStage)>> {
    let entries = decisions.entries.iter().map(|entry| (entry, decisions.stage));
    AgreedDecisions { block: decisions.block, entries, resolved: &decisions.resolved }
}

/// An operation that waits for the result of its deferred ID.
struct Waiter {
    address: ReplyAddress,
    client_index: u32,
    /// The block that deferred it. A settlement's ID can have an earlier result, which left it unused.
    block: BlockNumber,
}

struct AppendedEntry {
    parts: Vec<BatchPart>,
    /// The last cut when the entry was appended.
    append_block: BlockNumber,
    /// Stays false if the feed omitted the cut.
    is_cut: bool,
    /// The outstanding cost of `parts` before their first response.
    cost: u64,
    /// For each part that its block has answered, the indices that have no outcome yet.
    pending_indices: Vec<Vec<u32>>,
    /// Those that were answered last.
    answered_exceptions: Option<EncodedExceptions>,
}

impl AppendedEntry {
    fn has_unanswered_operations(&self) -> bool {
        self.pending_indices.is_empty() || !self.pending_indices.iter().all(Vec::is_empty)
    }

    /// Answers each part that has had no response, or that has a new outcome.
    fn answer_parts(
        &mut self,
        block: BlockNumber,
        encoded: &EncodedExceptions,
        is_from_sibling: bool,
        context: &mut Context,
    ) -> Result<(), DecodeError> {
        if !self.has_unanswered_operations() || self.answered_exceptions.as_ref() == Some(encoded) {
            return Ok(());
        }
        let exceptions = &encoded.decode()?;
        (self.is_cut, self.answered_exceptions) = (true, Some(encoded.clone()));
        self.pending_indices.reserve_exact(self.parts.len() - self.pending_indices.len());
        let mut end = 0;
        for (part_index, part) in self.parts.iter_mut().enumerate() {
            let start = end;
            end += part.ids.len() as u32;
            let answered = self.pending_indices.get_mut(part_index);
            if answered.as_ref().is_some_and(|indices| indices.is_empty()) {
                continue;
            }
            let exceptions = slice_exceptions(exceptions, start..end).iter();
            let exceptions =
                Vec::from_iter(exceptions.map(|&(index, result)| (index - start, result)));
            if let Some(indices) = answered {
                let previous_count = indices.len();
                *indices = part.send_results(block, indices.iter().copied(), &exceptions, context);
                context.counters.later_pass_outcome_count +=
                    (previous_count - indices.len()) as u64;
                continue;
            }
            if is_from_sibling {
                let replays = exceptions
                    .iter()
                    .filter(|entry| matches!(entry.1, OperationResult::Replayed(_)));
                context.counters.sibling_replay_count += replays.count() as u64;
                context.counters.sibling_reply_count += 1;
            }
            self.pending_indices.push(part.send_results(
                block,
                0..end - start,
                &exceptions,
                context,
            ));
        }
        Ok(())
    }

    fn into_unfinished_parts(self) -> impl Iterator<Item = BatchPart> {
        let mut pending_indices = self.pending_indices.into_iter();
        (self.parts.into_iter())
            .filter(move |_| pending_indices.next().is_none_or(|indices| !indices.is_empty()))
    }
}

impl Replies {
    pub fn get_uncut_cost(&self) -> u64 {
        self.get_uncut_cost_after(0)
    }

    pub fn get_uncut_cost_after(&self, position: u64) -> u64 {
        let entries = self.appended.iter().filter(|(id, it)| !it.is_cut && id.position > position);
        entries.map(|(_, entry)| entry.cost).sum()
    }

    /// Returns whether an entry that is in a cut has an operation without a result.
    pub fn awaits_decisions(&self) -> bool {
        self.appended.values().any(|entry| entry.is_cut && entry.has_unanswered_operations())
    }

    /// Concatenates the checked `parts`, and has `append_entry` make them stream entries.
    pub fn append_parts(
        &mut self,
        mut parts: Vec<BatchPart>,
        append_block: BlockNumber,
        mut append_entry: impl FnMut(Bytes) -> EntryId,
    ) {
        parts.sort_by_key(|part| part.checked_block);
        while let Some(first) = parts.first() {
            let checked_block = first.checked_block.expect("an appended part is checked");
            let (mut batches, mut byte_count, mut cost) = (Vec::with_capacity(parts.len()), 0, 0);
            for part in &parts {
                if byte_count >= TARGET_ENTRY_BYTES || part.checked_block != Some(checked_block) {
                    break;
                }
                byte_count += part.bytes.len();
                cost += part.get_outstanding_cost();
                batches.push(&part.bytes[..]);
            }
            let (payload, part_count) =
                (EntryPayload::encode(checked_block, &batches), batches.len());
            let parts = match part_count == parts.len() {
                true => mem::take(&mut parts),
                false => parts.drain(..part_count).collect(),
            };
            self.appended.insert(
                append_entry(payload.into()),
                AppendedEntry {
                    parts,
                    append_block,
                    is_cut: false,
                    cost,
                    pending_indices: Vec::new(),
                    answered_exceptions: None,
                },
            );
        }
    }

    pub fn mark_cut(&mut self, range: &StreamRange) {
        for id in range.iter_entry_ids() {
            if let Some(entry) = self.appended.get_mut(&id) {
                entry.is_cut = true;
            }
        }
    }

    /// Returns the parts of uncut entries, after a new epoch has closed their stream.
    ///
    /// Rejects an entry that an omitted cut may contain. Its second copy would be answered as a
    /// replay, and only a client that has resent the batch expects that.
    pub fn take_uncut_parts(&mut self, context: &mut Context) -> Vec<BatchPart> {
        let mut parts = Vec::new();
        for (_, entry) in self.appended.extract_if(.., |_, entry| !entry.is_cut) {
            if entry.append_block < context.feed.omitted_block {
                let addresses = entry.parts.iter().map(|part| part.address);
                context.outgoing.send_rejections(addresses, &Rejection::Unavailable);
            } else {
                parts.extend(entry.parts);
            }
        }
        parts
    }

    /// Implements `PlantedBug::UncutBatchCountsAsCommitted`.
    #[cfg(feature = "planted-bugs")]
    pub fn answer_uncut_parts(&mut self, context: &mut Context) {
        for mut part in self.take_uncut_parts(context) {
            part.send_results(context.feed.last_block, 0..part.ids.len() as u32, &[], context);
        }
    }

    /// Forgets every request, and returns the addresses of those that lack an outcome.
    pub fn take_all_addresses(&mut self) -> impl Iterator<Item = ReplyAddress> + use<> {
        let Self { appended, deferred } = mem::take(self);
        let parts = appended.into_values().flat_map(AppendedEntry::into_unfinished_parts);
        let waiters = deferred.into_values().flatten().map(|waiter| waiter.address);
        parts.map(|part| part.address).chain(waiters)
    }

    pub fn is_waiting_for(&self, id: EntryId) -> bool {
        self.appended.contains_key(&id)
    }

    pub fn has_unanswered_operations(&self, id: EntryId) -> bool {
        self.appended.get(&id).is_some_and(AppendedEntry::has_unanswered_operations)
    }

    pub fn is_deferred(&self, id: PaymentId) -> bool {
        self.deferred.contains_key(&id)
    }

    /// Sends the new results, and returns the parts that the block skipped. Operations that it deferred
    /// then wait by ID. Decisions may repeat, and those of siblings come in any order.
    pub fn apply_decisions<'a>(
        &mut self,
        decisions: AgreedDecisions<'_, impl Iterator<Item = (&'a EntryDecisions, DecisionStage)>>,
        is_from_sibling: bool,
        context: &mut Context,
    ) -> Vec<BatchPart> {
        self.answer_resolved(decisions.resolved, is_from_sibling, context);
        let mut skipped_parts = Vec::new();
        for (decided, stage) in decisions.entries {
            let Entry::Occupied(mut entry) = self.appended.entry(decided.id) else { continue };
            let (block, exceptions) = (decisions.block, &decided.exceptions);
            if let Err(error) =
                entry.get_mut().answer_parts(block, exceptions, is_from_sibling, context)
            {
                tracing::error!(%block, id = ?decided.id, %error, "ignoring malformed decisions");
                continue;
            }
            if stage != DecisionStage::Finished {
                continue;
            }
            let is_skipped = !decided.skipped_indices.is_empty();
            context.counters.skipped_entry_count += u64::from(is_skipped);
            context.counters.sibling_skip_count += u64::from(is_skipped && is_from_sibling);
            let (entry, mut start) = (entry.remove(), 0);
            for (part, mut indices) in entry.parts.into_iter().zip(entry.pending_indices) {
                let is_skipped = |index: &mut u32| {
                    decided.skipped_indices.binary_search(&(start + *index)).is_ok()
                };
                let skipped_indices = Vec::from_iter(indices.extract_if(.., is_skipped));
                start += part.ids.len() as u32;
                context.counters.deferred_count += indices.len() as u64;
                for index in indices {
                    let (address, client_index) = (part.address, part.get_client_index(index));
                    let waiters = self.deferred.entry(part.ids[index as usize]).or_default();
                    waiters.push(Waiter { address, client_index, block: decisions.block });
                }
                if skipped_indices.len() == part.ids.len() {
                    skipped_parts.push(part);
                } else if !skipped_indices.is_empty() {
                    skipped_parts.push(part.select_operations(
                        &part.decode_operations(),
                        0,
                        &skipped_indices,
                    ));
                }
            }
        }
        skipped_parts.iter_mut().for_each(|part| part.skip_count += 1);
        let rejected_parts = skipped_parts.extract_if(.., |part| part.skip_count > MAX_SKIP_COUNT);
        let addresses = rejected_parts.map(|part| part.address);
        context.outgoing.send_rejections(addresses, &Rejection::Unavailable);
        skipped_parts
    }

    fn answer_resolved(
        &mut self,
        resolved: &[(PaymentId, Outcome)],
        is_from_sibling: bool,
        context: &mut Context,
    ) {
        let mut outcomes_by_address = BTreeMap::<ReplyAddress, Vec<(u32, Outcome)>>::new();
        for (id, outcome) in resolved {
            let Entry::Occupied(mut entry) = self.deferred.entry(*id) else { continue };
            let is_answered = |waiter: &mut Waiter| waiter.block < outcome.get_block();
            let waiters = Vec::from_iter(entry.get_mut().extract_if(.., is_answered));
            if waiters.is_empty() {
                continue;
            } else if entry.get().is_empty() {
                entry.remove();
            }
            count_outcome(&mut context.counters, outcome.get_refusal());
            context.counters.sibling_resolved_count += u64::from(is_from_sibling);
            for Waiter { address, client_index, .. } in waiters {
                outcomes_by_address.entry(address).or_default().push((client_index, *outcome));
            }
        }
        for (address, outcomes) in outcomes_by_address {
            context.outgoing.send_response(address, Response::Resolved { outcomes });
        }
    }
}
