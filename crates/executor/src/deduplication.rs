//! The duplicate and cancel rules: which operations of a block execute.
//!
//! An ID executes at most once, at its first index that is not a cancel. History, the deferred
//! queue and the unfinished earlier blocks precede every index of the input.
//!
//! A block can leave a settlement's ID unused. So a repeat of it may still execute, which is known
//! only once that block is finished.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::client::OperationResult;
use mergeledger_types::{Body, BodyView, Refusal, RefusalReason, StoredOperation};

use crate::BlockInput;
use crate::hash::HashSeed;
use crate::id_set::IdSet;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::worklist::{Disposition, Position, Worklist};

pub const ID_CONFLICT: OperationResult =
    OperationResult::Refused(Refusal { reason: RefusalReason::IdConflict, account: None });

/// Its positions are indices of the input, as if the deferred queue were empty.
pub struct Deduplication {
    /// The positions to execute, ascending.
    pub admitted: Vec<Position>,
    /// The indices whose ID is in an earlier [`IdSet`], ascending. See [`resolve_repeats`].
    pub unresolved_indices: Vec<u32>,
    /// One for every other position, unsorted.
    pub dispositions: Vec<(Position, Disposition)>,
    /// The IDs that the block may decide or defer: the admitted ones, those of winning cancels,
    /// and those of unresolved settlements.
    pub first_ids: IdSet,
}

pub fn deduplicate_operations(
    input: &BlockInput,
    earlier_ids: &[Arc<IdSet>],
    seed: HashSeed,
) -> Deduplication {
    let (operations, rows) = (&input.operations, input.operations.get_rows());
    let mut first_ids = IdSet::with_candidates(rows.iter().map(|row| row.id).collect(), seed);
    let mut admitted = Vec::with_capacity(rows.len());
    let (mut dispositions, mut cancels, mut unresolved_indices) =
        <(Vec<_>, Vec<_>, Vec<_>)>::default();
    let (mut stored, mut skipped) = (&input.stored[..], &input.skipped_indices[..]);
    // Without it, each row would be loaded once more.
    let may_have_cancels = operations.may_have_other_bodies();

    for (index, row) in (0..).zip(rows) {
        if let Some(later_skipped) = skipped.strip_prefix(&[index]) {
            skipped = later_skipped;
            dispositions.push((index, Disposition::Skipped));
        } else if let [(hit_index, first), later_hits @ ..] = stored
            && *hit_index == index
        {
            stored = later_hits;
            dispositions.push((index, compare_with_stored(operations.get_body(row), first)));
        } else if earlier_ids.iter().any(|ids| ids.contains_id(row.id)) {
            unresolved_indices.push(index);
            if row.id.is_settlement() {
                first_ids.find_or_insert(index);
            }
        } else if may_have_cancels && matches!(operations.get_other_body(row), Some(Body::Cancel)) {
            cancels.push(index);
        } else if let Some(first) = first_ids.find_or_insert(index) {
            let first_body = operations.get_body(&rows[first as usize]);
            dispositions
                .push((index, compare_with_first(operations.get_body(row), first_body, first)));
        } else {
            admitted.push(index);
        }
    }
    assert!(
        stored.is_empty() && skipped.is_empty(),
        "stored and skipped_indices must be sorted, disjoint, and within operations"
    );

    // A cancel runs after all other operations, so it also sees a target at a later position.
    let cancelled =
        Disposition::Refused(Refusal { reason: RefusalReason::Cancelled, account: None });
    for index in cancels {
        dispositions
            .push((index, first_ids.find_or_insert(index).map_or(cancelled, Disposition::Repeats)));
    }
    Deduplication { admitted, unresolved_indices, dispositions, first_ids }
}

/// Adds the dispositions of `unresolved_indices`, once all earlier blocks are finished. Each of
/// their IDs is then in the queue, has a record in `stored`, by its position in that list, or is
/// the unused ID of a settlement. Returns the positions of those that execute.
pub fn resolve_repeats(
    worklist: Worklist,
    unresolved_indices: &[u32],
    stored: &[(u32, StoredOperation)],
    seed: HashSeed,
    dispositions: &mut Vec<(Position, Disposition)>,
) -> Vec<Position> {
    if unresolved_indices.is_empty() {
        return Vec::new();
    }
    let deferred_ids = IdSet::from_operations(&worklist.queue.operations, seed);
    let (mut stored, mut admitted) = (stored.iter().peekable(), BTreeMap::new());
    for (list_position, &index) in (0..).zip(unresolved_indices) {
        let position = worklist.get_queue_length() + index;
        let item = worklist.get_item(position);
        if let Some((_, first)) = stored.next_if(|hit| hit.0 == list_position) {
            #[cfg(feature = "planted-bugs")]
            if is_planted(PlantedBug::UnfinishedKeyStaysUnused) && item.row.id.is_settlement() {
                admitted.insert(item.row.id, position);
                continue;
            }
            dispositions.push((position, compare_with_stored(item.get_body(), first)));
            continue;
        }
        let id = item.row.id;
        let first = deferred_ids.find_index(id).unwrap_or_else(|| {
            assert!(
                id.is_settlement(),
                "ID {id} of an earlier block is neither stored nor deferred"
            );
            *admitted.entry(id).or_insert(position)
        });
        if first != position {
            let first_body = worklist.get_item(first).get_body();
            dispositions.push((position, compare_with_first(item.get_body(), first_body, first)));
        }
    }
    admitted.into_values().collect()
}

/// Returns the result of an operation with `body` whose ID has the record `first`.
pub fn compute_repeat_result(body: BodyView, first: &StoredOperation) -> OperationResult {
    match compare_with_stored(body, first) {
        Disposition::Replayed(outcome) => OperationResult::Replayed(outcome),
        _ => ID_CONFLICT,
    }
}

pub fn compare_with_first(body: BodyView, first_body: BodyView, first: Position) -> Disposition {
    if body.is_same_request(first_body) || body == BodyView::Other(&Body::Cancel) {
        Disposition::Repeats(first)
    } else if first_body.get_settlement().is_some() {
        Disposition::Contests(first)
    } else {
        Disposition::IdConflict
    }
}

fn compare_with_stored(body: BodyView, first: &StoredOperation) -> Disposition {
    let (first_body, cancel) =
        (BodyView::from(&first.operation.body), BodyView::Other(&Body::Cancel));
    if body.is_same_request(first_body) || body == cancel || first_body == cancel {
        Disposition::Replayed(first.outcome)
    } else {
        Disposition::IdConflict
    }
}
