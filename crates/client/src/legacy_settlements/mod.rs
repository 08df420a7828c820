//! The settlements that clients of releases 0.3.0 and 0.4.0 stored as plain transfers.
//!
//! They keep their keys and bound their payments. They are in other shards than their payment, so a
//! node answers `LegacyStateRequired`. The client then checks their keys, and the node reads their
//! amounts with a client of its own. No release creates further ones.

mod chain;
mod encoding;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{Answer, BlockSelector, Query};
use mergeledger_types::{
    BlockNumber, LegacyState, Outcome, PaymentId, PaymentSettlements, Refusal, RefusalReason,
    Settlement, StoredOperation,
};

use self::chain::{History, LegacyChain};
use self::encoding::SettlementRecord;
use crate::{Client, ClientError, Consistency, SubmitResult};

/// The result of a settlement whose parent is from before release 0.5.0.
pub(crate) struct LegacyResult {
    pub result: SubmitResult,
    pub unknown_cause: Option<ClientError>,
    /// The ID under which an earlier release has stored the outcome of the key.
    pub stored_id: Option<PaymentId>,
}

impl Client {
    /// Returns the payment that each of `operations` settles, if it is a settlement of release 0.3.0
    /// or 0.4.0. Any later settlement names its parent itself.
    pub async fn find_legacy_parents(
        &self,
        operations: &[&StoredOperation],
    ) -> Result<Vec<Option<PaymentId>>, ClientError> {
        let decode_parent = |stored: &&StoredOperation| {
            let record = SettlementRecord::decode_operation(&stored.operation)?;
            record.has_key_hash().then_some(record.payment)
        };
        let candidates = Vec::from_iter(operations.iter().map(decode_parent));
        let ids = Vec::from_iter(candidates.iter().copied().flatten());
        if ids.is_empty() {
            return Ok(candidates);
        }
        let mut parents = self.find_ledger_payments(&ids, Consistency::Session).await?.into_iter();
        let exists = |id: Option<_>| id.filter(|_| parents.next().flatten().is_some());
        Ok(candidates.into_iter().map(exists).collect())
    }

    /// Returns what the settlements of releases 0.3.0 and 0.4.0 left of each of `parents` that
    /// exists. `block` must be after all of them.
    pub async fn read_legacy_states(
        &self,
        parents: &[PaymentId],
        block: BlockNumber,
    ) -> Result<BTreeMap<PaymentId, LegacyState>, ClientError> {
        let history = &ClusterHistory { client: self, block };
        let records = history.find_operations(parents).await?;
        let reads = records.into_iter().flatten().map(|record| async move {
            let id = record.operation.id;
            Ok((id, LegacyChain::read(history, id).await?.compute_state()))
        });
        try_join_all(reads).await.map(BTreeMap::from_iter)
    }
}

/// Finishes `settlement`, which a node has answered with `LegacyStateRequired` in `block`.
pub(crate) async fn settle_legacy_payment(
    client: Client,
    mut settlement: Settlement,
    block: BlockNumber,
) -> LegacyResult {
    let history = ClusterHistory { client: &client, block };
    let chain = match LegacyChain::read(&history, settlement.parent).await {
        Ok(chain) => chain,
        Err(cause) => {
            let (result, unknown_cause) = (SubmitResult::Unknown, Some(cause));
            return LegacyResult { result, unknown_cause, stored_id: None };
        }
    };
    let (outcome, stored_id) = match chain.find_key(&settlement) {
        None => {
            settlement.legacy = Some(Box::default());
            let results =
                client.submit_ledger_batch([settlement.into_operation()].into_iter().collect());
            let results = results.await;
            let (result, unknown_cause) = (results.get_result(0), results.unknown_cause);
            return LegacyResult { result, unknown_cause, stored_id: None };
        }
        Some(Ok(stored)) => (get_settlement_outcome(stored), Some(stored.operation.id)),
        Some(Err(reason)) => (Outcome::new(block, Some(Refusal { reason, account: None })), None),
    };
    let result = SubmitResult::Decided { outcome, is_replay: stored_id.is_some() };
    LegacyResult { result, unknown_cause: None, stored_id }
}

/// Returns the block of `result` if it asks for [`settle_legacy_payment`].
pub(crate) fn find_legacy_request(result: &SubmitResult) -> Option<BlockNumber> {
    let Outcome::Refused { block, refusal } = result.get_outcome()? else { return None };
    (refusal.reason == RefusalReason::LegacyStateRequired).then_some(block)
}

pub(crate) async fn add_legacy_settlements(
    client: &Client,
    payment: &mut PaymentSettlements,
    block: BlockNumber,
) -> Result<(), ClientError> {
    let history = ClusterHistory { client, block };
    let chain = LegacyChain::read(&history, payment.payment.operation.id).await?;
    // The state of a later commit already reflects the chain.
    let has_commit = payment.settlements.iter().any(|it| it.outcome.get_refusal().is_none());
    if let Some(state) = payment.state.as_mut().filter(|_| !has_commit) {
        state
            .apply_legacy_state(&chain.compute_state())
            .map_err(|_| ClientError::UnexpectedResponse)?;
    }
    payment.settlements.splice(..0, chain.into_settlements());
    payment.needs_legacy_state = false;
    Ok(())
}

/// Like every settlement's, a commit has the amount of its first leg.
fn get_settlement_outcome(stored: &StoredOperation) -> Outcome {
    let amount = stored.to_view().body.get_legs().first().map(|leg| leg.amount);
    match stored.outcome {
        Outcome::Committed { block, .. } => Outcome::Committed { block, amount },
        refusal @ Outcome::Refused { .. } => refusal,
    }
}

struct ClusterHistory<'a> {
    client: &'a Client,
    /// A block of this release, and so after every settlement of a chain.
    block: BlockNumber,
}

impl History for ClusterHistory<'_> {
    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        self.client.find_unfiltered_payments(ids, Consistency::AtLeast(self.block)).await
    }

    /// `find_payments` would wait for a busy client's next flush slot, once per ancestor.
    async fn find_ancestor(&self, id: PaymentId) -> Result<Option<StoredOperation>, ClientError> {
        let shard = self.client.get_cached_config().get_shard_count().get_payment_shard(id);
        let (selector, query) = (BlockSelector::AtLeast(self.block), Query::FindPayments(vec![id]));
        match self.client.send_query(None, shard, selector, query).await? {
            Answer::Payments(mut payments) => Ok(payments.pop().flatten()),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }
}
