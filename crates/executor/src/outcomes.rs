//! Derives a block's replies, history records and next deferred queue from its dispositions.
//!
//! Execution and the copy path both end here, so they cannot report a block differently.

use mergeledger_protocol::{DecodeError, client::OperationResult};
use mergeledger_types::{
    BlockNumber, Body, DecidedBlock, Legs, OperationTable, Outcome, ParentState, Refusal,
    Settlement,
};

use crate::deduplication::ID_CONFLICT;
use crate::effects::Decisions;
use crate::holds::{HoldChange, OpenHold};
use crate::worklist::{DeferredQueue, Disposition, Position, Worklist, find_disposition};
use crate::{BlockResults, MAX_AGE};

pub struct BlockOutcomes {
    pub decided: DecidedBlock,
    pub results: BlockResults,
    pub skipped_indices: Vec<u32>,
    pub next_queue: DeferredQueue,
}

/// Checks the preconditions of [`derive_outcomes`] for decisions that came from outside.
pub fn validate_decisions(worklist: Worklist, decisions: &Decisions) -> Result<(), DecodeError> {
    let Decisions { dispositions, settlements, timestamp_micros, .. } = decisions;
    let are_ascending = |positions: &mut dyn Iterator<Item = Position>| {
        positions.chain([worklist.get_length()]).is_sorted_by(|left, right| left < right)
    };
    let get_body = |position| worklist.get_item(position).get_other_body();
    let is_applicable = |&(position, disposition): &(Position, Disposition)| match (
        disposition,
        get_body(position),
    ) {
        (Disposition::Refused(_), _) => true,
        (Disposition::Deferred, Some(Body::Sweep(_))) => false,
        (Disposition::Deferred, _) => worklist.get_item(position).age < MAX_AGE,
        (Disposition::CommittedAmount(_), Some(Body::Sweep(_))) => true,
        (Disposition::CommittedAmount(amount), Some(Body::Settlement(settlement))) => {
            let plan_legs =
                |it: ParentState| it.plan_settlement(settlement, *timestamp_micros).ok();
            settlements
                .find_parent_state(position)
                .and_then(plan_legs)
                .is_some_and(|legs| legs[0].amount == amount)
        }
        (Disposition::CommittedAmount(_), _) => false,
        _ => position >= worklist.get_queue_length(),
    };
    let is_settlement = |position| matches!(get_body(position), Some(Body::Settlement(_)));
    let is_valid_expiry = |change: &HoldChange| !matches!(change, HoldChange::Expired(hold) if hold.expires_at_micros > *timestamp_micros);
    let is_valid = are_ascending(&mut dispositions.iter().map(|entry| entry.0))
        && are_ascending(&mut settlements.parent_states.iter().map(|entry| entry.0))
        && are_ascending(&mut settlements.parent_changes.iter().map(|entry| entry.0))
        && settlements.parent_changes.iter().all(|entry| is_settlement(entry.0))
        && dispositions.iter().all(is_applicable)
        && settlements.parent_states.iter().all(|entry| is_settlement(entry.0))
        && settlements.hold_changes.iter().all(is_valid_expiry);
    is_valid.then_some(()).ok_or(DecodeError::Malformed("decisions do not match the operations"))
}

/// `operations` becomes the history's table: the new decided operations, the resolved ones, and then
/// the expiries.
pub fn derive_outcomes(
    block: BlockNumber,
    mut queue: DeferredQueue,
    mut operations: OperationTable,
    decisions: &Decisions,
) -> BlockOutcomes {
    let (dispositions, queue_length) = (&decisions.dispositions, queue.ages.len() as Position);
    // A deferred settlement keeps its state, so these precede the next queue.
    let parent_states = &decisions.settlements.parent_states;
    for (index, (position, state)) in parent_states.iter().enumerate() {
        let worklist = Worklist { queue: &queue, input: &operations };
        worklist.prefetch_later_bodies(index, |it| parent_states.get(it).map(|entry| entry.0));
        set_parent_state((&mut queue, &mut operations), *position, state.clone());
    }
    let parent_changes = &decisions.settlements.parent_changes;
    for (index, &(position, change_index)) in parent_changes.iter().enumerate() {
        let worklist = Worklist { queue: &queue, input: &operations };
        worklist.prefetch_later_bodies(index, |it| parent_changes.get(it).map(|entry| entry.0));
        let state = decisions.settlements.get_hold_state(change_index);
        set_parent_state((&mut queue, &mut operations), position, state);
    }
    let next_queue = collect_deferred(Worklist { queue: &queue, input: &operations }, dispositions);
    let first_input_entry = dispositions.partition_point(|entry| entry.0 < queue_length);

    let mut decided = DecidedBlock::new(block, decisions.timestamp_micros, operations);
    decided
        .actual_legs
        .reserve(parent_states.len() + parent_changes.len() + parent_changes.len() / 4);
    let mut removed_indices = Vec::new();
    for &(position, disposition) in &dispositions[first_input_entry..] {
        let index = (position - queue_length) as usize;
        match get_outcome(block, Some(disposition)).filter(has_record) {
            Some(outcome) => add_resolution(&mut decided, index, removed_indices.len(), outcome),
            None => removed_indices.push(index),
        }
    }
    if !removed_indices.is_empty() {
        let mut removed_indices = removed_indices.iter().peekable();
        decided.operations.retain_indices(|index| removed_indices.next_if_eq(&&index).is_none());
    }
    for (index, outcome) in
        iter_resolved(block, &queue, dispositions).filter(|it| has_record(&it.1))
    {
        let decided_index = decided.operations.len();
        decided.operations.push_from(&queue.operations, index);
        add_resolution(&mut decided, decided_index, 0, outcome);
    }
    for change in &decisions.settlements.hold_changes {
        if let &HoldChange::Expired(hold) = change {
            add_expiry(&mut decided, hold);
        }
    }
    let skipped = dispositions.iter().filter(|entry| match entry.1 {
        Disposition::Contests(first) => !is_recorded(block, first, dispositions),
        Disposition::Repeats(first) => {
            find_disposition(dispositions, first) == Some(Disposition::Skipped)
        }
        disposition => disposition == Disposition::Skipped,
    });
    let skipped_indices = skipped.map(|entry| entry.0 - queue_length).collect();
    BlockOutcomes {
        decided,
        results: collect_results(block, &queue, dispositions),
        skipped_indices,
        next_queue,
    }
}

#[inline(always)]
fn set_parent_state(
    (queue, input): (&mut DeferredQueue, &mut OperationTable),
    position: Position,
    state: ParentState,
) {
    match (position as usize).checked_sub(queue.ages.len()) {
        Some(index) => input.set_parent_state(index, state),
        None => queue.operations.set_parent_state(position as usize, state),
    }
}

fn has_record(outcome: &Outcome) -> bool {
    outcome.get_refusal().is_none_or(|Refusal { reason, .. }| !reason.leaves_id_unused())
}

fn is_recorded(
    block: BlockNumber,
    position: Position,
    dispositions: &[(Position, Disposition)],
) -> bool {
    get_outcome(block, find_disposition(dispositions, position)).is_some_and(|it| has_record(&it))
}

/// Records the refusal or the actual legs of operation `index`, before which `removed_count`
/// operations will be removed.
fn add_resolution(
    decided: &mut DecidedBlock,
    index: usize,
    removed_count: usize,
    outcome: Outcome,
) {
    let final_index = (index - removed_count) as u32;
    decided.refusals.extend(outcome.get_refusal().map(|refusal| (final_index, refusal)));
    let Some(amount) = outcome.get_amount() else { return };
    let row = &decided.operations.get_rows()[index];
    let legs: Legs = match decided.operations.get_other_body(row) {
        Some(Body::Sweep(sweep)) => {
            (amount > 0).then(|| sweep.to_leg(amount)).into_iter().collect()
        }
        Some(Body::Settlement(settlement)) => (settlement.parent_state.as_ref())
            .and_then(|state| state.plan_settlement(settlement, decided.timestamp_micros).ok())
            .unwrap_or_else(|| panic!("settlement {} does not fit its parent's state", row.id)),
        _ => panic!("{} committed the amount {amount}, but its request states its legs", row.id),
    };
    decided.actual_legs.push((final_index, legs));
}

fn add_expiry(decided: &mut DecidedBlock, hold: OpenHold) {
    let (index, parent_state) = (decided.operations.len(), Some(hold.to_state()));
    let expiry = Settlement { parent_state, ..Settlement::create_expiry(hold.id) };
    decided.operations.push_operation(expiry.into_operation());
    let outcome = Outcome::Committed { block: decided.block, amount: Some(hold.remainder) };
    add_resolution(decided, index, 0, outcome);
}

pub fn collect_results(
    block: BlockNumber,
    queue: &DeferredQueue,
    dispositions: &[(Position, Disposition)],
) -> BlockResults {
    let queue_length = queue.ages.len() as Position;
    let input_entries = &dispositions[dispositions.partition_point(|it| it.0 < queue_length)..];
    let exceptions = input_entries.iter().map(|&(position, disposition)| {
        (position - queue_length, get_result(block, disposition, dispositions))
    });
    let resolved = iter_resolved(block, queue, dispositions)
        .map(|(index, outcome)| (queue.operations.get_rows()[index].id, outcome));
    BlockResults { exceptions: exceptions.collect(), resolved: resolved.collect() }
}

pub fn collect_deferred(
    worklist: Worklist,
    dispositions: &[(Position, Disposition)],
) -> DeferredQueue {
    let mut queue = DeferredQueue::default();
    for &(position, _) in
        dispositions.iter().filter(|entry| matches!(entry.1, Disposition::Deferred))
    {
        let (table, index) = worklist.locate_position(position);
        queue.operations.push_from(table, index);
        queue.ages.push(worklist.get_item(position).age + 1);
    }
    queue
}

fn get_result(
    block: BlockNumber,
    disposition: Disposition,
    dispositions: &[(Position, Disposition)],
) -> OperationResult {
    match disposition {
        Disposition::Refused(refusal) => OperationResult::Refused(refusal),
        Disposition::Deferred | Disposition::Skipped => OperationResult::Deferred,
        Disposition::CommittedAmount(amount) => OperationResult::CommittedAmount(amount),
        Disposition::IdConflict => ID_CONFLICT,
        Disposition::Contests(first) if is_recorded(block, first, dispositions) => ID_CONFLICT,
        Disposition::Contests(_) => OperationResult::Deferred,
        Disposition::Replayed(outcome) => OperationResult::Replayed(outcome),
        Disposition::Repeats(first) => {
            match get_outcome(block, find_disposition(dispositions, first)) {
                Some(outcome @ Outcome::Refused { refusal, .. }) if !has_record(&outcome) => {
                    OperationResult::Refused(refusal)
                }
                Some(outcome) => OperationResult::Replayed(outcome),
                None => OperationResult::Deferred,
            }
        }
    }
}

/// Returns the outcome of a position that executed, or `None` if it is deferred.
fn get_outcome(block: BlockNumber, disposition: Option<Disposition>) -> Option<Outcome> {
    match disposition {
        None => Some(Outcome::new(block, None)),
        Some(Disposition::Refused(refusal)) => Some(Outcome::Refused { block, refusal }),
        Some(Disposition::CommittedAmount(amount)) => {
            Some(Outcome::Committed { block, amount: Some(amount) })
        }
        Some(_) => None,
    }
}

/// Iterates over the indices and outcomes of the decided payments of `queue`.
fn iter_resolved(
    block: BlockNumber,
    queue: &DeferredQueue,
    dispositions: &[(Position, Disposition)],
) -> impl Iterator<Item = (usize, Outcome)> {
    let mut dispositions = dispositions.iter().peekable();
    (0..queue.ages.len()).filter_map(move |index| {
        let disposition = dispositions.next_if(|entry| entry.0 as usize == index);
        Some((index, get_outcome(block, disposition.map(|entry| entry.1))?))
    })
}
