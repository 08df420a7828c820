//! Operations of one client batch that travel together, and the responses for them.
//!
//! The ID check splits a batch into parts. `Executed` reports every unlisted index as committed, so
//! only one part of a batch sends it, once, and lists all indices of the other parts.

use bytes::Bytes;
use mergeledger_protocol::batch::{decode_batches, encode_batch};
use mergeledger_protocol::client::{OperationResult, Response};
use mergeledger_protocol::status::NodeCounters;
use mergeledger_types::{BlockNumber, MonotonicTime, OperationTable, Outcome, PaymentId};

use super::validation::Submission;
use crate::context::Context;
use crate::counters::{count_outcome, record_latency};
use crate::outgoing::ReplyAddress;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// Sorted by index. An index that is not listed has committed.
pub(super) type Exceptions = Vec<(u32, OperationResult)>;

pub(crate) struct BatchPart {
    pub address: ReplyAddress,
    /// One encoded batch.
    pub bytes: Bytes,
    /// Empty until the batch is validated.
    pub ids: Vec<PaymentId>,
    /// `None` once the batch is validated, which precedes any `checked_block`.
    pub(super) submission: Option<Submission>,
    /// No block up to this one decided any of `ids`.
    pub checked_block: Option<BlockNumber>,
    /// The blocks that have skipped the part because its check had expired.
    pub skip_count: u8,
    /// The index of each operation in the client's batch, ascending. `None` for a whole batch.
    client_indices: Option<Vec<u32>>,
    first_response: Option<FirstResponse>,
}

struct FirstResponse {
    arrival_time: MonotonicTime,
    cost: u64,
    /// For every client index outside the part. Unsorted.
    other_results: Exceptions,
}

impl BatchPart {
    /// Returns a validated part of request `request`.
    #[cfg(test)]
    pub fn from_operations(request: u64, operations: &OperationTable) -> Self {
        let mut bytes = Vec::new();
        encode_batch(operations, 0..operations.len(), &mut bytes);
        let (arrival_time, cost, other_results) = Default::default();
        Self {
            address: ReplyAddress { connection: 1, request },
            bytes: bytes.into(),
            ids: operations.get_rows().iter().map(|row| row.id).collect(),
            submission: None,
            checked_block: None,
            skip_count: 0,
            client_indices: None,
            first_response: Some(FirstResponse { arrival_time, cost, other_results }),
        }
    }

    pub fn from_batch(
        address: ReplyAddress,
        bytes: Bytes,
        submission: Submission,
        cost: u64,
        arrival_time: MonotonicTime,
    ) -> Self {
        Self {
            address,
            bytes,
            ids: Vec::new(),
            submission: Some(submission),
            checked_block: None,
            skip_count: 0,
            client_indices: None,
            first_response: Some(FirstResponse { arrival_time, cost, other_results: Vec::new() }),
        }
    }

    /// Returns the batch's cost, if this part has yet to send its first response.
    pub fn get_outstanding_cost(&self) -> u64 {
        self.first_response.as_ref().map_or(0, |response| response.cost)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let results = self.first_response.as_ref().map(|response| &response.other_results[..]);
        size_of::<Self>()
            + self.bytes.len()
            + self.ids.len() * (size_of::<PaymentId>() + size_of::<u32>())
            + results.map_or(0, size_of_val)
    }

    pub(super) fn clear_outstanding_cost(&mut self) {
        self.first_response.iter_mut().for_each(|response| response.cost = 0);
    }

    pub fn get_client_index(&self, index: u32) -> u32 {
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::ReplyUsesEntryIndices) {
            return index;
        }
        self.client_indices.as_ref().map_or(index, |indices| indices[index as usize])
    }

    pub(super) fn decode_operations(&self) -> OperationTable {
        decode_parts(std::slice::from_ref(self))
    }

    /// The rows of `operations` from `first_index` on must be this part's, with other parent states.
    pub(super) fn replace_operations(&mut self, operations: &OperationTable, first_index: usize) {
        self.bytes = self.encode_operations(operations, first_index, 0..self.ids.len() as u32);
    }

    /// Takes the IDs of the rows of `operations` from `first_index` on, which are otherwise this part's.
    /// Returns those that have changed, each with its client index.
    pub(super) fn replace_ids(
        &mut self,
        operations: &OperationTable,
        first_index: usize,
    ) -> Vec<(u32, PaymentId)> {
        let mut changed_ids = Vec::new();
        for (index, row) in (0..self.ids.len()).zip(&operations.get_rows()[first_index..]) {
            if std::mem::replace(&mut self.ids[index], row.id) != row.id {
                changed_ids.push((self.get_client_index(index as u32), row.id));
            }
        }
        if !changed_ids.is_empty() {
            self.replace_operations(operations, first_index);
        }
        changed_ids
    }

    fn encode_operations(
        &self,
        operations: &OperationTable,
        first_index: usize,
        indices: impl ExactSizeIterator<Item = u32> + Clone,
    ) -> Bytes {
        for index in indices.clone().map(|index| index as usize) {
            let id = operations.get_rows()[first_index + index].id;
            assert_eq!(id, self.ids[index], "the rows from {first_index} belong to another part");
        }
        let mut bytes = Vec::new();
        encode_batch(operations, indices.map(|index| first_index + index as usize), &mut bytes);
        bytes.into_boxed_slice().into()
    }

    /// Returns a part with the ascending `indices` of this one, whose rows in `operations` start at
    /// `first_index`.
    pub(super) fn select_operations(
        &self,
        operations: &OperationTable,
        first_index: usize,
        indices: &[u32],
    ) -> Self {
        assert!(indices.is_sorted(), "indices {indices:?} are not ascending");
        Self {
            address: self.address,
            bytes: self.encode_operations(operations, first_index, indices.iter().copied()),
            ids: indices.iter().map(|&index| self.ids[index as usize]).collect(),
            checked_block: self.checked_block,
            submission: None,
            skip_count: self.skip_count,
            client_indices: Some(indices.iter().map(|&it| self.get_client_index(it)).collect()),
            first_response: None,
        }
    }

    /// Makes `successor` send the first response, if it is unsent. `other_results` must list every
    /// index of this part that `successor` lacks. Returns whether the response was unsent.
    pub(super) fn transfer_first_response(
        &mut self,
        successor: &mut Self,
        other_results: &[(u32, OperationResult)],
    ) -> bool {
        let Some(mut response) = self.first_response.take() else { return false };
        assert_eq!(
            successor.ids.len() + other_results.len(),
            self.ids.len(),
            "successor and other_results must cover the part"
        );
        let convert_index = |&(index, result)| (self.get_client_index(index), result);
        response.other_results.extend(other_results.iter().map(convert_index));
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::ReplyOmitsColdOperations) {
            response.other_results.retain(|entry| entry.1 != OperationResult::Deferred);
        }
        successor.first_response = Some(response);
        true
    }

    /// Sends the results of `block` for the ascending `indices`, and returns those that remain
    /// `Deferred`. For a first response, `indices` must be all of the part's.
    pub(super) fn send_results(
        &mut self,
        block: BlockNumber,
        indices: impl Iterator<Item = u32>,
        exceptions: &[(u32, OperationResult)],
        context: &mut Context,
    ) -> Vec<u32> {
        let Some(response) = self.first_response.take() else {
            return self.send_later_responses(block, indices, exceptions, context);
        };
        self.send_first_response(response, block, exceptions, context);
        let pending = exceptions.iter().filter(|entry| entry.1 == OperationResult::Deferred);
        pending.map(|entry| entry.0).collect()
    }

    fn send_first_response(
        &self,
        FirstResponse { arrival_time, other_results, .. }: FirstResponse,
        block: BlockNumber,
        exceptions: &[(u32, OperationResult)],
        context: &mut Context,
    ) {
        let counters = &mut context.counters;
        counters.committed_count += (self.ids.len() - exceptions.len()) as u64;
        record_latency(counters, context.now - arrival_time);
        let convert_index = |&(index, result)| (self.get_client_index(index), result);
        let mut exceptions = Vec::from_iter(exceptions.iter().map(convert_index));
        exceptions.extend(other_results);
        exceptions.sort_by_key(|entry| entry.0);
        exceptions.iter().for_each(|entry| count_result(counters, Some(entry.1)));
        context.outgoing.send_response(self.address, Response::Executed { block, exceptions });
    }

    fn send_later_responses(
        &self,
        block: BlockNumber,
        indices: impl Iterator<Item = u32>,
        exceptions: &[(u32, OperationResult)],
        context: &mut Context,
    ) -> Vec<u32> {
        let (mut resolved, mut replayed, mut pending_indices) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut exceptions = exceptions.iter().peekable();
        for part_index in indices {
            while exceptions.next_if(|entry| entry.0 < part_index).is_some() {}
            let result = exceptions.next_if(|entry| entry.0 == part_index).map(|entry| entry.1);
            count_result(&mut context.counters, result);
            let index = self.get_client_index(part_index);
            match result {
                None => resolved.push((index, Outcome::new(block, None))),
                Some(OperationResult::Refused(refusal)) => {
                    resolved.push((index, Outcome::Refused { block, refusal }))
                }
                Some(OperationResult::CommittedAmount(amount)) => {
                    resolved.push((index, Outcome::Committed { block, amount: Some(amount) }))
                }
                Some(OperationResult::Replayed(outcome)) => replayed.push((index, outcome)),
                Some(OperationResult::Deferred) => pending_indices.push(part_index),
            }
        }
        if !resolved.is_empty() {
            context.outgoing.send_response(self.address, Response::Resolved { outcomes: resolved });
        }
        if !replayed.is_empty() {
            context.outgoing.send_response(self.address, Response::Replayed { outcomes: replayed });
        }
        pending_indices
    }
}

/// Returns the operations of the validated `parts`, in order.
pub(super) fn decode_parts(parts: &[BatchPart]) -> OperationTable {
    let mut operations = OperationTable::default();
    operations.reserve_rows(parts.iter().map(|part| part.ids.len()).sum());
    for part in parts {
        decode_batches(&part.bytes, &mut operations).expect("the batch is validated");
    }
    operations
}

/// `None` is a first commit.
fn count_result(counters: &mut NodeCounters, result: Option<OperationResult>) {
    match result {
        None | Some(OperationResult::CommittedAmount(_)) => count_outcome(counters, None),
        Some(OperationResult::Refused(refusal)) => count_outcome(counters, Some(refusal)),
        Some(OperationResult::Replayed(_)) => counters.replayed_count += 1,
        Some(OperationResult::Deferred) => {}
    }
}
