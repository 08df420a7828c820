//! One search of history for all new lookups of a task.
//!
//! A caller's lookup has a few IDs per shard. Together they share the fixed cost of a search, and
//! their cache misses and disk reads overlap.

use mergeledger_protocol::client::{Answer, BlockSelector, HoldRemainder, Query};
use mergeledger_storage::{Lookup, LookupTarget, ShardStore};
use mergeledger_types::{BlockNumber, FamilyRecords, HoldStatus, PaymentId, StoredOperation};

use super::PendingQuery;

/// Returns the answer at `block` of each of `queries` that the shared search has resolved. The others
/// need a search of their own, so that a failed read affects only the queries that need it.
pub(super) fn answer_new_lookups(
    store: &ShardStore,
    queries: &[PendingQuery],
    block: BlockNumber,
) -> Vec<Option<Answer>> {
    let ids = Vec::from_iter(queries.iter().filter_map(find_new_lookup_ids)).concat();
    let lookup = Lookup { ids: &ids, target: LookupTarget::ReleasedRecord };
    let search =
        (!ids.is_empty()).then(|| store.find_local_operations(lookup, BlockNumber(1)..=block));
    let Some(Ok(lookup)) = search else { return vec![None; queries.len()] };
    store.record_lookup_hits(&lookup.stored);
    let (mut hits, mut end) = (lookup.stored.into_iter().peekable(), 0);
    let create_answer = |query: &PendingQuery| {
        let ids = find_new_lookup_ids(query)?;
        let start = end;
        end += ids.len() as u32;
        let mut records = vec![None; ids.len()];
        while let Some((position, record)) = hits.next_if(|hit| hit.0 < end) {
            records[(position - start) as usize] = Some(record);
        }
        let count_unresolved = |end| lookup.unresolved_positions.partition_point(|&it| it < end);
        (count_unresolved(start) == count_unresolved(end))
            .then(|| create_lookup_answer(&query.query, records))
    };
    let mut answers = Vec::from_iter(queries.iter().map(create_answer));
    add_hold_remainders(store, &mut answers, block);
    answers
}

/// The answer has no remainder of a hold yet.
pub(super) fn create_lookup_answer(
    query: &Query,
    payments: Vec<Option<StoredOperation>>,
) -> Answer {
    match query {
        Query::FindPaymentsWithHolds(_) => {
            Answer::PaymentsWithHolds { remainders: vec![None; payments.len()], payments }
        }
        _ => Answer::Payments(payments),
    }
}

/// Omits the remainders that the search leaves unresolved. The client reads those separately, and then
/// gets any error.
fn add_hold_remainders(store: &ShardStore, answers: &mut [Option<Answer>], block: BlockNumber) {
    let mut holds = Vec::new();
    for answer in answers {
        if let Some(Answer::PaymentsWithHolds { payments, remainders }) = answer {
            holds.extend(payments.iter().zip(remainders).filter_map(|(record, remainder)| {
                let record = record.as_ref()?;
                Some((record, record.find_committed_hold()?.amount, remainder))
            }));
        }
    }
    let Some(first_block) = holds.iter().map(|it| it.0.outcome.get_block()).min() else { return };
    let mut ids = Vec::from_iter(holds.iter().map(|it| it.0.operation.id));
    ids.sort_unstable();
    ids.dedup();
    let lookup = Lookup { ids: &ids, target: LookupTarget::LastCommit };
    let Ok(lookup) = store.find_local_operations(lookup, first_block..=block) else { return };
    let commits = FamilyRecords::new(lookup.stored.iter().map(|hit| &hit.1));
    let unresolved_ids =
        Vec::from_iter(lookup.unresolved_positions.iter().map(|&it| ids[it as usize]));
    for (record, amount, remainder) in holds {
        let id = record.operation.id;
        *remainder = match commits.find_settled_state(id) {
            _ if unresolved_ids.binary_search(&id).is_ok() => None,
            Some(state) => HoldRemainder::from_state(&state),
            None => Some(HoldRemainder { amount, status: HoldStatus::Open }),
        };
    }
}

fn find_new_lookup_ids(pending: &PendingQuery) -> Option<&[PaymentId]> {
    match (&pending.query, pending.selector, &pending.lookup) {
        (
            Query::FindPayments(ids) | Query::FindPaymentsWithHolds(ids),
            BlockSelector::AtLeast(_),
            None,
        ) => Some(ids),
        _ => None,
    }
}
