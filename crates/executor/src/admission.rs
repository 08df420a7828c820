//! The duplicate and cancel rules: which positions of a block execute.
//!
//! An ID executes at most once, at its first position that is not a cancel. History and the
//! deferred queue precede every position of the input.

use mergeledger_types::{Body, Refusal, RefusalReason, StoredOperation};

use crate::hash::{KeyIndex, hash_key};
use crate::worklist::{Disposition, Position, WorkItem, Worklist};

pub struct Admission {
    /// The positions to execute, ascending.
    pub admitted: Vec<Position>,
    /// One for every other position, unsorted.
    pub dispositions: Vec<(Position, Disposition)>,
}

pub fn admit_operations(
    worklist: Worklist,
    stored: &[(u32, StoredOperation)],
    seed: u64,
) -> Admission {
    let length = worklist.get_length();
    let mut first_positions = KeyIndex::with_capacity(length as usize);
    let mut find_first_position = |position: Position, item: WorkItem| {
        let id = item.row.id;
        let hash = hash_key(id.0 as u64, (id.0 >> 64) as u64, seed);
        first_positions
            .find_or_insert(hash, position, |first| worklist.get_item(first).row.id == id)
    };
    let mut admitted = Vec::with_capacity(length as usize);
    let (mut dispositions, mut cancels) = (Vec::new(), Vec::new());
    let mut stored = stored.iter().peekable();

    for position in 0..length {
        let item = worklist.get_item(position);
        if let Some((_, first)) =
            stored.next_if(|hit| hit.0 + worklist.get_queue_length() == position)
        {
            dispositions.push((position, compare_with_stored(worklist, position, first)));
        } else if matches!(item.table.get_extended_body(item.row), Some(Body::Cancel)) {
            cancels.push(position);
        } else if let Some(first) = find_first_position(position, item) {
            let is_repeat = get_body(worklist, first) == get_body(worklist, position);
            let disposition =
                if is_repeat { Disposition::Repeats(first) } else { Disposition::IdConflict };
            dispositions.push((position, disposition));
        } else {
            admitted.push(position);
        }
    }
    assert!(stored.next().is_none(), "stored must be sorted by index, and within operations");

    // A cancel runs after all other operations, so it also sees a target at a later position.
    let cancelled =
        Disposition::Refused(Refusal { reason: RefusalReason::Cancelled, account: None });
    for position in cancels {
        let target = find_first_position(position, worklist.get_item(position));
        dispositions.push((position, target.map_or(cancelled, Disposition::Repeats)));
    }
    Admission { admitted, dispositions }
}

fn compare_with_stored(
    worklist: Worklist,
    position: Position,
    first: &StoredOperation,
) -> Disposition {
    let (body, first_body) = (get_body(worklist, position), &first.operation.body);
    if body == *first_body || body == Body::Cancel || *first_body == Body::Cancel {
        Disposition::Replayed(first.outcome)
    } else {
        Disposition::IdConflict
    }
}

fn get_body(worklist: Worklist, position: Position) -> Body {
    let (table, index) = worklist.locate_position(position);
    table.get_operation(index).body
}
