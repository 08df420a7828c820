//! Operations that a release up to 0.4.0 accepted with an ID of a settlement's form.
//!
//! Such an ID is now routed like a settlement, but its record is in the shard that the release chose.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{Answer, BlockSelector, MAX_READ_KEY_COUNT, Query};
use mergeledger_types::{PaymentId, StoredOperation};

use crate::{Client, ClientError};

impl Client {
    /// Returns the records of those of `missing_ids` that are such operations.
    pub(super) async fn find_reserved_records(
        &self,
        missing_ids: &[PaymentId],
    ) -> Result<BTreeMap<PaymentId, StoredOperation>, ClientError> {
        let (config, mut shard_ids) = (self.get_cached_config(), BTreeMap::<_, Vec<_>>::new());
        // A restore puts each record into the shard that its ID has now.
        let end_block = config.find_legacy_end_block();
        if end_block <= config.origin.map_or_else(Default::default, |it| it.base_block + 1) {
            return Ok(BTreeMap::new());
        }
        for &id in missing_ids {
            let shard = config.get_shard_count().get_released_payment_shard(id);
            shard_ids.entry(shard).or_default().push(id);
        }
        let find_records = async |shard, ids: &[PaymentId]| {
            let (selector, query) = (
                BlockSelector::AtLeast(self.get_newest_block().unwrap_or_default()),
                Query::FindPayments(ids.into()),
            );
            match self.send_query(None, shard, selector, query).await? {
                Answer::Payments(records) => Ok(records),
                _ => Err(ClientError::UnexpectedResponse),
            }
        };
        let mut queries = Vec::new();
        for (&shard, ids) in &shard_ids {
            queries.extend(ids.chunks(MAX_READ_KEY_COUNT).map(|ids| find_records(shard, ids)));
        }
        let records = try_join_all(queries).await?.into_iter().flatten().flatten();
        let records = records.filter(|record| record.to_view().body.get_settlement().is_none());
        Ok(records.map(|record| (record.operation.id, record)).collect())
    }
}
