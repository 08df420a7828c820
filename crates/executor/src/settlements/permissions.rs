//! Chooses which request executes if different requests or callers use one settlement ID.
//!
//! Deduplication takes the first request, and gives its result to the repeats. But a denial
//! depends on the caller, and must neither reach another caller nor delay it. And requests that leave
//! the ID unused must not take one block each.

use std::collections::BTreeMap;

use mergeledger_types::RefusalReason;

use super::plan::{PlanInput, create_refusal, get_settlement};
use crate::deduplication::compare_with_first;
use crate::worklist::{Disposition, Position, Worklist};

/// Refuses each such request that could not commit by itself. If that is the first one, the next
/// other request replaces it in `positions`, which stay ascending.
pub(super) fn select_permitted_requests(
    input: PlanInput,
    positions: &mut [Position],
    dispositions: &mut [(Position, Disposition)],
) {
    let worklist = input.worklist;
    let get_body = |position| worklist.get_item(position).get_body();
    let get_actor = |position| {
        let (table, index) = worklist.locate_position(position);
        table.get_actor(index)
    };
    // By first request: the indices of the later ones in `dispositions`.
    let mut groups = BTreeMap::<Position, Vec<usize>>::new();
    for (index, &(position, disposition)) in dispositions.iter().enumerate() {
        if let Disposition::Repeats(first) | Disposition::Contests(first) = disposition
            && [first, position].iter().all(|&it| get_body(it).get_settlement().is_some())
        {
            groups.entry(first).or_default().push(index);
        }
    }
    let mut replacements = BTreeMap::new();
    for (first, mut indices) in groups {
        let shares_result = |&(position, disposition): &(Position, Disposition)| {
            disposition == Disposition::Repeats(first) && get_actor(position) == get_actor(first)
        };
        if indices.iter().all(|&index| shares_result(&dispositions[index])) {
            continue;
        }
        indices.sort_unstable_by_key(|&index| dispositions[index].0);
        indices.retain(|&index| {
            let (position, disposition) = &mut dispositions[index];
            let refusal = find_refusal(input, *position);
            *disposition = refusal.map_or(*disposition, create_refusal);
            refusal.is_none()
        });
        // A deferred request has passed its own check, and its result is delivered by ID.
        if first >= worklist.get_queue_length()
            && let [next_index, later_indices @ ..] = &indices[..]
            && let Some(reason) = find_refusal(input, first)
        {
            let next = dispositions[*next_index].0;
            dispositions[*next_index] = (first, create_refusal(reason));
            replacements.insert(first, next);
            for &index in later_indices {
                let (position, disposition) = &mut dispositions[index];
                *disposition = compare_with_first(get_body(*position), get_body(next), next);
            }
        }
    }
    if !replacements.is_empty() {
        positions.iter_mut().for_each(|it| *it = replacements.get(it).copied().unwrap_or(*it));
        positions.sort_unstable();
    }
}

/// Skips each settlement whose ID an earlier request has for another parent or key. Its writer then
/// checks it again.
pub(super) fn skip_colliding_requests(
    worklist: Worklist,
    dispositions: &mut [(Position, Disposition)],
) {
    let get_body = |position| worklist.get_item(position).get_body();
    for (position, disposition) in dispositions {
        if let Disposition::Contests(first) = *disposition
            && get_body(*position).collides_with(get_body(first))
        {
            *disposition = Disposition::Skipped;
        }
    }
}

/// Returns the refusal that the settlement gets before the block's other operations, if it has no record.
fn find_refusal(input: PlanInput, position: Position) -> Option<RefusalReason> {
    let settlement = get_settlement(input.worklist, position);
    let state = match input.holds.find_hold(settlement.parent) {
        Some(hold) => Ok(input.compute_hold_state(hold)),
        None => input.find_closed_parent_state(position),
    };
    let legs = state.and_then(|state| input.plan_permitted_legs(&state, position));
    legs.err().filter(|reason| reason.leaves_id_unused())
}
