//! Finds settlements by parent and key, because another pair's record can occupy a derived ID.

use foldhash::{HashMap, HashSet};
use mergeledger_client::{Client, Consistency};
use mergeledger_types::{PaymentId, Scope, StoredOperation};

use crate::BulkError;

/// Bounds the memory for the lists of one call.
const MAX_CALL_PARENT_COUNT: usize = 1024;

/// Returns whether a lookup with `scope` can miss a record under one of its own IDs or keys.
pub(super) fn has_hidden_ids(scope: &Scope) -> bool {
    scope.namespace.is_global() && !scope.can_read_all()
}

#[derive(Default)]
pub(super) struct SettlementLookup {
    /// By parent and key. Omits the pairs that have no readable outcome.
    pub records: HashMap<(PaymentId, PaymentId), StoredOperation>,
    /// The parents that are readable, with all of their committed settlements.
    pub complete_parents: HashSet<PaymentId>,
}

/// Each of `pairs` has a ledger-wide parent and key.
pub(super) async fn find_settlements(
    client: &Client,
    pairs: HashSet<(PaymentId, PaymentId)>,
    consistency: Consistency,
) -> Result<SettlementLookup, BulkError> {
    let parents = Vec::from_iter(HashSet::from_iter(pairs.iter().map(|pair| pair.0)));
    let mut lookup = SettlementLookup::default();
    for chunk in parents.chunks(MAX_CALL_PARENT_COUNT) {
        for list in client.read_settlements(chunk, consistency).await?.into_iter().flatten() {
            let commits = list.settlements.iter().filter(|it| it.outcome.get_refusal().is_none());
            if list.state.is_none_or(|it| commits.count() >= it.settlement_count as usize) {
                lookup.complete_parents.insert(list.payment.operation.id);
            }
            for stored in list.settlements {
                let pair = stored.to_view().body.get_settlement().map(|it| (it.parent, it.key));
                lookup.records.extend(pair.filter(|pair| pairs.contains(pair)).zip(Some(stored)));
            }
        }
    }
    Ok(lookup)
}
