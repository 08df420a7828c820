//! Finds settlements by parent and key, because another pair's record can occupy a derived ID.

use foldhash::{HashMap, HashSet};
use mergeledger_client::{Client, Consistency};
use mergeledger_types::{PaymentId, StoredOperation};

use crate::BulkError;

/// Bounds the memory for the lists of one call.
const MAX_CALL_PARENT_COUNT: usize = 1024;

/// Each of `pairs` has a ledger-wide parent and key. Omits the pairs that have no outcome.
pub(super) async fn find_settlements(
    client: &Client,
    pairs: HashSet<(PaymentId, PaymentId)>,
    consistency: Consistency,
) -> Result<HashMap<(PaymentId, PaymentId), StoredOperation>, BulkError> {
    let parents = Vec::from_iter(HashSet::from_iter(pairs.iter().map(|pair| pair.0)));
    let mut records = HashMap::default();
    for chunk in parents.chunks(MAX_CALL_PARENT_COUNT) {
        let lists = client.read_settlements(chunk, consistency).await?;
        for stored in lists.into_iter().flatten().flat_map(|list| list.settlements) {
            let pair = stored.to_view().body.get_settlement().map(|it| (it.parent, it.key));
            records.extend(pair.filter(|pair| pairs.contains(pair)).zip(Some(stored)));
        }
    }
    Ok(records)
}
