//! One search of history for all new lookups of a task.
//!
//! A caller's lookup has a few IDs per shard. Together they share the fixed cost of a search, and
//! their cache misses and disk reads overlap.

use mergeledger_protocol::client::{Answer, BlockSelector, Query};
use mergeledger_storage::{Lookup, LookupTarget, ShardStore};
use mergeledger_types::{BlockNumber, PaymentId};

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
    let create_answer = |query| {
        let ids = find_new_lookup_ids(query)?;
        let start = end;
        end += ids.len() as u32;
        let mut records = vec![None; ids.len()];
        while let Some((position, record)) = hits.next_if(|hit| hit.0 < end) {
            records[(position - start) as usize] = Some(record);
        }
        let count_unresolved = |end| lookup.unresolved_positions.partition_point(|&it| it < end);
        (count_unresolved(start) == count_unresolved(end)).then_some(Answer::Payments(records))
    };
    queries.iter().map(create_answer).collect()
}

fn find_new_lookup_ids(pending: &PendingQuery) -> Option<&[PaymentId]> {
    match (&pending.query, pending.selector, &pending.lookup) {
        (Query::FindPayments(ids), BlockSelector::AtLeast(_), None) => Some(ids),
        _ => None,
    }
}
