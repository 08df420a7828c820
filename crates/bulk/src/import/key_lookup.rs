//! Finds settlements by parent and key, because another pair's record can occupy a derived ID.

use foldhash::{HashMap, HashSet};
use mergeledger_client::{Client, Consistency};
use mergeledger_types::{PaymentId, Scope, StoredOperation};

use crate::BulkError;

/// Bounds the memory for the lists of one call.
const MAX_CALL_PARENT_COUNT: usize = 1024;

/// A settlement's parent and key, both ledger-wide.
pub(super) type SettlementPair = (PaymentId, PaymentId);

/// Returns whether a lookup with `scope` can miss a record under one of its own IDs or keys.
pub(super) fn has_hidden_ids(scope: &Scope) -> bool {
    scope.namespace.is_global() && !scope.can_read_all()
}

#[derive(Default)]
pub(super) struct SettlementLookup {
    /// By parent and key. Omits the pairs that have no readable outcome.
    pub records: HashMap<SettlementPair, StoredOperation>,
    /// The parents that are readable, with all of their committed settlements under the scope's own keys.
    pub complete_parents: HashSet<PaymentId>,
}

pub(super) async fn find_settlements(
    client: &Client,
    pairs: HashSet<SettlementPair>,
    consistency: Consistency,
) -> Result<SettlementLookup, BulkError> {
    let parents = Vec::from_iter(HashSet::from_iter(pairs.iter().map(|pair| pair.0)));
    let mut lookup = SettlementLookup::default();
    for chunk in parents.chunks(MAX_CALL_PARENT_COUNT) {
        for list in client.read_settlements(chunk, consistency).await?.into_iter().flatten() {
            let commits = list.settlements.iter().filter(|it| it.outcome.get_refusal().is_none());
            if !has_hidden_ids(client.get_scope())
                || list.state.is_none_or(|it| commits.count() >= it.settlement_count as usize)
            {
                lookup.complete_parents.insert(list.payment.operation.id);
            }
            for stored in list.settlements {
                let pair = find_pair(&stored);
                lookup.records.extend(pair.filter(|pair| pairs.contains(pair)).zip(Some(stored)));
            }
        }
    }
    Ok(lookup)
}

/// Returns the record of each request, which has a derived ID, and a pair if it is a settlement.
/// Searches the parent if another pair occupies that ID, or if the scope can hide such a record.
pub(super) async fn find_operations(
    client: &Client,
    requests: &[(PaymentId, Option<SettlementPair>)],
) -> Result<Vec<Option<StoredOperation>>, BulkError> {
    let ids = Vec::from_iter(requests.iter().map(|request| request.0));
    let mut operations = client.find_payments(&ids, Consistency::Session).await?;
    let can_read_all = client.get_scope().can_read_all();
    let misses = (operations.iter_mut().zip(requests))
        .filter_map(|(stored, request)| Some((stored, request.1?)))
        .filter(|(stored, pair)| {
            stored.as_ref().map_or(!can_read_all, |it| find_pair(it) != Some(*pair))
        });
    let misses = Vec::from_iter(misses);
    let pairs = misses.iter().map(|(_, pair)| *pair).collect();
    let records = find_settlements(client, pairs, Consistency::Session).await?.records;
    for (stored, pair) in misses {
        *stored = records.get(&pair).cloned();
    }
    Ok(operations)
}

pub(super) fn find_pair(stored: &StoredOperation) -> Option<SettlementPair> {
    stored.to_view().body.get_settlement().map(|it| (it.parent, it.key))
}
