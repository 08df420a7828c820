//! Operations that a release up to 0.4.0 accepted with an ID of a settlement's form.
//!
//! Such an ID is now routed like a settlement, but its record is in the shard that the release chose.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{Answer, BlockSelector, MAX_READ_KEY_COUNT, Query};
use mergeledger_types::{
    Action, BlockNumber, Body, InvalidOperation, Operation, OperationTable, Outcome, PaymentId,
    Refusal, RefusalReason, StoredOperation,
};

use crate::{Client, ClientError, Consistency, SubmitResult};

/// The operations of one submission that may repeat such an operation. No node accepts them, so a
/// lookup gives their results.
pub(super) struct ReservedRepeats {
    client: Client,
    /// By index in the submission.
    operations: BTreeMap<u32, Operation>,
}

impl ReservedRepeats {
    /// Returns `None` if there are none. Those releases had only the namespace `global`, and no ranges.
    pub fn find_repeats(client: &Client, table: &OperationTable) -> Option<Box<Self>> {
        let (scope, mut operations) = (&client.scope, BTreeMap::new());
        for (index, row) in table.get_rows().iter().enumerate() {
            if row.id.is_settlement()
                && let body = table.get_body(row)
                && body.validate_operation(row.id) == Err(InvalidOperation::ReservedId)
                && scope.check_operation(row.id, body).is_ok()
            {
                operations.insert(index as u32, table.get_operation(index));
            }
        }
        let can_repeat = !operations.is_empty()
            && scope.namespace.is_global()
            && !scope.has_ranges()
            && scope.check_action(Action::Read).is_ok()
            && client.get_cached_config().find_legacy_end_block() > BlockNumber(0);
        can_repeat.then(|| Box::new(Self { client: client.clone(), operations }))
    }

    pub fn contains_index(&self, index: u32) -> bool {
        self.operations.contains_key(&index)
    }

    /// Also returns the error of a failed lookup, after which every result is `Unknown`.
    pub async fn find_results(&self) -> (Vec<(u32, SubmitResult)>, Option<ClientError>) {
        let (ids, indices) = (
            Vec::from_iter(self.operations.values().map(|it| it.id)),
            self.operations.keys().copied(),
        );
        match self.client.find_ledger_payments(&ids, Consistency::Current).await {
            Ok(records) => {
                let results = self.operations.values().zip(records).map(compute_result);
                (indices.zip(results).collect(), None)
            }
            Err(error) => (indices.map(|it| (it, SubmitResult::Unknown)).collect(), Some(error)),
        }
    }
}

fn compute_result((request, record): (&Operation, Option<StoredOperation>)) -> SubmitResult {
    let Some(StoredOperation { operation, outcome, .. }) =
        record.filter(|it| it.to_view().body.get_settlement().is_none())
    else {
        return SubmitResult::Invalid(InvalidOperation::ReservedId);
    };
    if request.body == operation.body || [&request.body, &operation.body].contains(&&Body::Cancel) {
        return SubmitResult::Decided { outcome, is_replay: true };
    }
    let refusal = Refusal { reason: RefusalReason::IdConflict, account: None };
    SubmitResult::Decided {
        outcome: Outcome::new(outcome.get_block(), Some(refusal)),
        is_replay: false,
    }
}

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
