//! Recovers the actors of the deferred payments in a checkpoint of disk format 3, which omits them.
//!
//! The blocks that deferred the payments still have them, if the log does. Otherwise the committed
//! digest, which covers them, can confirm a guess. Until then a payment counts as *lost*, and the
//! state must not execute a block.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_types::{ActorId, Actors, BlockNumber, Body, OperationTable, PaymentId};

use crate::state::LedgerState;
use crate::worklist::DeferredQueue;

/// Bounds the operations that one search hashes. So a wrong guess passes with less than 2^-40.
const MAX_HASHED_OPERATION_COUNT: usize = 1 << 24;

/// The deferred payments whose actors are unknown. The queue has [`ActorId::NONE`] for them.
#[derive(Default)]
pub struct LostActors(BTreeSet<PaymentId>);

impl LostActors {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert_payment(&mut self, id: PaymentId) {
        self.0.insert(id);
    }

    /// Must follow each block. The ID of a decided settlement may stay unused, and be deferred again.
    pub fn retain_deferred(&mut self, queue: &DeferredQueue) {
        if !self.is_empty() {
            let ids = queue.operations.get_rows().iter().map(|row| row.id);
            self.0 = ids.filter(|id| self.0.contains(id)).collect();
        }
    }

    /// Nothing is lost if no actor existed at the block of `state`.
    pub fn recover_from_list(&mut self, state: &LedgerState, actors: &Actors) {
        if !self.is_empty() && list_candidates(actors, state.block) == [ActorId::NONE] {
            self.0.clear();
        }
    }

    /// `load_input` returns the operations of a block up to that of `state`, if it still has them,
    /// and the ascending indices that the block has skipped.
    pub fn recover_from_inputs(
        &mut self,
        state: &mut LedgerState,
        mut load_input: impl FnMut(BlockNumber) -> Option<(OperationTable, Vec<u32>)>,
    ) {
        if self.is_empty() {
            return;
        }
        let DeferredQueue { operations, ages } = &mut state.queue;
        let mut entries = Vec::from_iter(operations.iter_entries().zip(ages.iter().copied()));
        for group in entries.chunk_by_mut(|left, right| left.1 == right.1) {
            let first_block = (state.block + 1).saturating_sub(group[0].1.into());
            let Some((input, skipped_indices)) = load_input(first_block) else { continue };
            // As in `deduplicate_operations`, an ID executes at its first index that is neither skipped
            // nor a cancel.
            let mut senders = BTreeMap::new();
            for (index, row) in input.get_rows().iter().enumerate() {
                if self.0.contains(&row.id)
                    && skipped_indices.binary_search(&(index as u32)).is_err()
                    && !matches!(input.get_other_body(row), Some(Body::Cancel))
                {
                    senders.entry(row.id).or_insert(input.get_actor(index));
                }
            }
            for ((operation, actor), _) in group {
                if let Some(&sender) = senders.get(&operation.id) {
                    *actor = sender;
                    self.0.remove(&operation.id);
                }
            }
        }
        *operations = OperationTable::from_entries(entries.into_iter().map(|(entry, _)| entry));
    }

    /// Changes nothing unless it finds actors with which `state` has exactly the digest `committed`. It
    /// tries one actor for all lost payments, then any two, and then all, up to a fixed amount of work.
    pub fn recover_from_digest(
        &mut self,
        state: &mut LedgerState,
        actors: &Actors,
        committed: ShardDigest,
    ) {
        if self.is_empty() {
            return;
        }
        let (candidates, operations) =
            (list_candidates(actors, state.block), &state.queue.operations);
        let all_pairs = candidates.iter().enumerate().flat_map(|(index, &first)| {
            candidates[index + 1..].iter().map(move |&second| vec![first, second])
        });
        let sets = candidates
            .iter()
            .map(|&actor| vec![actor])
            .chain(all_pairs)
            .chain([candidates.clone()]);
        let assignments = sets.flat_map(|set| iter_assignments(set, self.0.len()));
        let lost_flags =
            Vec::from_iter(operations.get_rows().iter().map(|it| self.0.contains(&it.id)));
        let mut guess = operations.clone();
        let compute_digest = state.create_digest_function();
        let attempt_count = (MAX_HASHED_OPERATION_COUNT / operations.len()).max(candidates.len());
        let is_found = assignments.take(attempt_count).any(|assignment| {
            let mut choices = assignment.into_iter();
            guess.replace_actors(lost_flags.iter().enumerate().map(|(index, &is_lost)| {
                is_lost.then(|| choices.next()).flatten().unwrap_or(operations.get_actor(index))
            }));
            compute_digest(&guess) == committed
        });
        drop(compute_digest);
        if is_found {
            state.queue.operations = guess;
            self.0.clear();
        }
    }
}

/// Returns the actors that an operation up to `block` can have.
fn list_candidates(actors: &Actors, block: BlockNumber) -> Vec<ActorId> {
    let recorded = actors.iter_actors().filter(|(_, actor)| actor.first_block <= block);
    recorded.map(|(id, _)| id).chain([ActorId::NONE]).collect()
}

/// Yields every list of `length` items of `actors`.
fn iter_assignments(actors: Vec<ActorId>, length: usize) -> impl Iterator<Item = Vec<ActorId>> {
    let actor_count = actors.len();
    let indices = std::iter::successors(Some(vec![0; length]), move |previous| {
        let digit = previous.iter().position(|index| index + 1 < actor_count)?;
        Some([&vec![0; digit][..], &[previous[digit] + 1], &previous[digit + 1..]].concat())
    });
    indices.map(move |indices| indices.into_iter().map(|index| actors[index]).collect())
}
