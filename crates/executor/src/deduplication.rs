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
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{
    ActorId, Actors, Body, BodyView, PaymentId, Refusal, RefusalReason, Scope, StoredOperation,
};

use crate::BlockInput;
use crate::hash::HashSeed;
use crate::id_set::IdSet;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::worklist::{Disposition, Position, Worklist};

pub const ID_CONFLICT: OperationResult =
    OperationResult::Refused(Refusal { reason: RefusalReason::IdConflict, account: None });

/// Says which scope filters the result of a repeat.
#[derive(Clone, Copy)]
pub struct RepeatFilter<'a> {
    pub actors: &'a Actors,
    pub rules_version: RulesVersion,
}

impl<'a> RepeatFilter<'a> {
    /// Returns the scope of `actor`, if it may hide the result of another actor's operation with `id`.
    fn find_scope(self, id: PaymentId, actor: ActorId, first_actor: ActorId) -> Option<&'a Scope> {
        let applies = self.rules_version >= RulesVersion::PROTOCOL_6 && actor != first_actor;
        self.actors.find_filtering_scope(actor).filter(|scope| applies && !scope.owns_id(id))
    }

    /// Returns the result of an operation with `body` whose ID has the record `first`.
    pub fn compute_result(
        self,
        body: BodyView,
        actor: ActorId,
        first: &StoredOperation,
    ) -> OperationResult {
        match self.compare_with_stored(body, actor, first) {
            Disposition::Replayed(outcome) => OperationResult::Replayed(outcome),
            Disposition::Refused(refusal) => OperationResult::Refused(refusal),
            _ => ID_CONFLICT,
        }
    }

    /// Skips a settlement whose ID has the record of another parent or key, so that its writer can
    /// give it another ID.
    fn compute_disposition(
        self,
        body: BodyView,
        actor: ActorId,
        first: &StoredOperation,
    ) -> Disposition {
        if self.rules_version >= RulesVersion::PROTOCOL_6
            && body.collides_with(BodyView::from(&first.operation.body))
        {
            return Disposition::Skipped;
        }
        self.compare_with_stored(body, actor, first)
    }

    fn compare_with_stored(
        self,
        body: BodyView,
        actor: ActorId,
        first: &StoredOperation,
    ) -> Disposition {
        let (first_body, cancel) =
            (BodyView::from(&first.operation.body), BodyView::Other(&Body::Cancel));
        let scope = self.find_scope(first.operation.id, actor, first.actor);
        match scope.map_or(Ok(first.outcome), |scope| scope.filter_repeat(body, first)) {
            Err(reason) => Disposition::Refused(Refusal { reason, account: None }),
            Ok(outcome)
                if body.is_same_request(first_body) || body == cancel || first_body == cancel =>
            {
                Disposition::Replayed(outcome)
            }
            Ok(_) => Disposition::IdConflict,
        }
    }

    /// Returns the disposition of a cancel whose target at `first` has no record yet. Only that record
    /// can be filtered, so the cancel's writer may have to check it again.
    fn compare_cancel(self, id: PaymentId, actors: [ActorId; 2], first: Position) -> Disposition {
        let scope = self.find_scope(id, actors[0], actors[1]);
        scope.map_or(Disposition::Repeats(first), |_| Disposition::Skipped)
    }
}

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
    let filter = RepeatFilter { actors: &input.actors, rules_version: input.rules_version };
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
            let actor = operations.get_actor(index as usize);
            dispositions
                .push((index, filter.compute_disposition(operations.get_body(row), actor, first)));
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
        let disposition = first_ids.find_or_insert(index).map_or(cancelled, |first| {
            let actors = [index, first].map(|it| operations.get_actor(it as usize));
            filter.compare_cancel(rows[index as usize].id, actors, first)
        });
        dispositions.push((index, disposition));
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
    (seed, filter): (HashSeed, RepeatFilter),
    dispositions: &mut Vec<(Position, Disposition)>,
) -> Vec<Position> {
    if unresolved_indices.is_empty() {
        return Vec::new();
    }
    let deferred_ids = IdSet::from_operations(&worklist.queue.operations, seed);
    let (mut stored, mut admitted) = (stored.iter().peekable(), BTreeMap::new());
    for (list_position, &index) in (0..).zip(unresolved_indices) {
        let position = worklist.get_queue_length() + index;
        let (item, actor) = (worklist.get_item(position), worklist.input.get_actor(index as usize));
        if let Some((_, first)) = stored.next_if(|hit| hit.0 == list_position) {
            #[cfg(feature = "planted-bugs")]
            if is_planted(PlantedBug::UnfinishedKeyStaysUnused) && item.row.id.is_settlement() {
                admitted.insert(item.row.id, position);
                continue;
            }
            dispositions
                .push((position, filter.compute_disposition(item.get_body(), actor, first)));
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
        if first != position && item.get_other_body() == Some(&Body::Cancel) {
            let (table, first_index) = worklist.locate_position(first);
            dispositions.push((
                position,
                filter.compare_cancel(id, [actor, table.get_actor(first_index)], first),
            ));
        } else if first != position {
            let first_body = worklist.get_item(first).get_body();
            dispositions.push((position, compare_with_first(item.get_body(), first_body, first)));
        }
    }
    admitted.into_values().collect()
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
