//! Derives a block's replies, history records and next deferred queue from its dispositions.
//!
//! Execution and the copy path both end here, so they cannot report a block differently.

use mergeledger_protocol::{DecodeError, client::OperationResult};
use mergeledger_types::{BlockNumber, Body, DecidedBlock, OperationTable, Outcome};

use crate::deduplication::ID_CONFLICT;
use crate::effects::Decisions;
use crate::worklist::{DeferredQueue, Disposition, Position, Worklist, find_disposition};
use crate::{BlockResults, MAX_AGE};

pub struct Settlement {
    pub decided: DecidedBlock,
    pub results: BlockResults,
    pub skipped_indices: Vec<u32>,
    pub next_queue: DeferredQueue,
}

/// Checks the preconditions of [`settle_block`] for dispositions that came from outside.
pub fn validate_dispositions(
    worklist: Worklist,
    dispositions: &[(Position, Disposition)],
) -> Result<(), DecodeError> {
    let positions = dispositions.iter().map(|entry| entry.0).chain([worklist.get_length()]);
    let is_sweep =
        |position| matches!(worklist.get_item(position).get_other_body(), Some(Body::Sweep(_)));
    let is_applicable = |&(position, disposition): &(Position, Disposition)| match disposition {
        Disposition::Refused(_) => true,
        Disposition::Deferred => worklist.get_item(position).age < MAX_AGE && !is_sweep(position),
        Disposition::CommittedAmount(_) => is_sweep(position),
        _ => position >= worklist.get_queue_length(),
    };
    let is_valid = positions.is_sorted_by(|left, right| left < right)
        && dispositions.iter().all(is_applicable);
    is_valid.then_some(()).ok_or(DecodeError::Malformed("dispositions do not match the operations"))
}

/// `operations` becomes the history's table: the new decided operations, then the resolved ones.
pub fn settle_block(
    block: BlockNumber,
    queue: &DeferredQueue,
    operations: OperationTable,
    decisions: &Decisions,
) -> Settlement {
    let dispositions = &decisions.dispositions;
    let worklist = Worklist { queue, input: &operations };
    let next_queue = collect_deferred(worklist, dispositions);
    let queue_length = worklist.get_queue_length();
    let first_input_entry = dispositions.partition_point(|entry| entry.0 < queue_length);

    let mut decided = DecidedBlock::new(block, decisions.timestamp_micros, operations);
    let mut removed_indices = Vec::new();
    for &(position, disposition) in &dispositions[first_input_entry..] {
        let index = position - queue_length;
        match disposition {
            Disposition::Refused(refusal) => {
                decided.refusals.push((index - removed_indices.len() as u32, refusal))
            }
            Disposition::CommittedAmount(amount) => {
                let row = &decided.operations.get_rows()[index as usize];
                let Some(Body::Sweep(sweep)) = decided.operations.get_other_body(row) else {
                    panic!("{} committed the amount {amount}, but is no sweep", row.id);
                };
                let legs = (amount > 0).then(|| sweep.to_leg(amount)).into_iter().collect();
                decided.actual_legs.push((index - removed_indices.len() as u32, legs));
            }
            Disposition::Deferred
            | Disposition::IdConflict
            | Disposition::Replayed(_)
            | Disposition::Repeats(_)
            | Disposition::Skipped => removed_indices.push(index as usize),
        }
    }
    if !removed_indices.is_empty() {
        let mut removed_indices = removed_indices.iter().peekable();
        decided.operations.retain_indices(|index| removed_indices.next_if_eq(&&index).is_none());
    }
    for (index, outcome) in iter_resolved(block, queue, dispositions) {
        let decided_index = decided.operations.len() as u32;
        decided.refusals.extend(outcome.get_refusal().map(|refusal| (decided_index, refusal)));
        decided.operations.push_from(&queue.operations, index);
    }
    let skipped = dispositions.iter().filter(|entry| entry.1 == Disposition::Skipped);
    let skipped_indices = skipped.map(|entry| entry.0 - queue_length).collect();
    Settlement {
        decided,
        results: collect_results(block, queue, dispositions),
        skipped_indices,
        next_queue,
    }
}

pub fn collect_results(
    block: BlockNumber,
    queue: &DeferredQueue,
    dispositions: &[(Position, Disposition)],
) -> BlockResults {
    let exceptions = dispositions.iter().filter_map(|&(position, disposition)| {
        let index = position.checked_sub(queue.ages.len() as Position)?;
        Some((index, get_result(block, disposition, dispositions)))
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
        Disposition::Replayed(outcome) => OperationResult::Replayed(outcome),
        Disposition::Repeats(first) => {
            match get_outcome(block, find_disposition(dispositions, first)) {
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
