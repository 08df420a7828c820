//! The settlements that clients of releases 0.3.0 and 0.4.0 stored as plain transfers.
//!
//! They keep their keys and bound their payments. They are in other shards than their payment, and a
//! caller may be unable to read them, so a node reads them with a client of its own.

mod chain;
mod encoding;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{
    Answer, BlockSelector, MAX_READ_KEY_COUNT, MAX_SETTLEMENT_READ_ID_COUNT, Query, Request,
    Response,
};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::{
    BlockNumber, LegacyAnswer, LegacyQuery, PaymentId, PaymentSettlements, Settlement,
    StoredOperation,
};

use self::chain::{History, LegacyChain, check_settlements, decode_settlement, list_settlements};
use self::encoding::SettlementRecord;
use crate::{Client, ClientError, Consistency};

impl Client {
    /// Returns the payment that each of `operations` settles, if it is a settlement of release 0.3.0
    /// or 0.4.0. Any later settlement names its parent itself.
    pub async fn find_legacy_parents(
        &self,
        operations: &[&StoredOperation],
    ) -> Result<Vec<Option<PaymentId>>, ClientError> {
        let end_block = self.get_cached_config().find_legacy_end_block();
        let decode_record = |stored: &&StoredOperation| {
            decode_settlement(stored).filter(|_| stored.is_legacy(end_block))
        };
        let records = Vec::from_iter(operations.iter().map(decode_record));
        let ids = Vec::from_iter(records.iter().flatten().map(|record| record.payment));
        if ids.is_empty() {
            return Ok(vec![None; operations.len()]);
        }
        let mut parents = self.find_ledger_payments(&ids, Consistency::Session).await?.into_iter();
        let find_parent = |record: Option<SettlementRecord>| {
            let (record, parent) = (record?, parents.next()??);
            // The scope may hide some legs, which changes the indices of the others.
            let body = parent.to_view().body;
            let legs = body.get_legs();
            let debits_payees =
                record.legs.iter().all(|(_, leg)| legs.iter().any(|it| it.to == leg.from));
            (parent.is_legacy(end_block) && debits_payees).then_some(record.payment)
        };
        Ok(records.into_iter().map(find_parent).collect())
    }

    /// Returns the record of release 0.3.0 or 0.4.0 that has the parent and the key of each of
    /// `settlements`. If it is the same request, it has the form of a later settlement. `parents` were
    /// read at `block` or later, and all IDs are ledger-wide.
    #[doc(hidden)]
    pub async fn find_legacy_settlements(
        &self,
        settlements: &[&Settlement],
        parents: &[PaymentSettlements],
        block: BlockNumber,
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        let end_block = self.get_cached_config().find_legacy_end_block();
        let parents = parents.iter().filter(|it| it.payment.may_have_legacy_settlements(end_block));
        let mut lists = Vec::from_iter(parents.map(|parent| PaymentSettlements {
            settlements: Vec::new(),
            needs_legacy_state: true,
            ..parent.clone()
        }));
        for chunk in lists.chunks_mut(MAX_SETTLEMENT_READ_ID_COUNT) {
            self.add_legacy_settlements(chunk.iter_mut(), block).await?;
        }
        let chains = BTreeMap::from_iter(
            lists.into_iter().map(|it| (it.payment.operation.id, LegacyChain::from_list(it))),
        );
        Ok(settlements.iter().map(|it| chains.get(&it.parent)?.find_record(it)).collect())
    }

    /// For a node. The client must read all accounts, `block` must be after every old settlement, and
    /// `end_block` is that of `ClusterConfig::find_legacy_end_block`.
    #[doc(hidden)]
    pub async fn answer_legacy_query(
        &self,
        query: LegacyQuery,
        block: BlockNumber,
        end_block: BlockNumber,
    ) -> Result<LegacyAnswer, ClientError> {
        let history = &ClusterHistory { client: self, block, end_block };
        match query {
            LegacyQuery::CheckSettlements(settlements) => {
                check_settlements(history, settlements).await.map(LegacyAnswer::Checks)
            }
            LegacyQuery::ListSettlements(payments) => {
                list_settlements(history, &payments).await.map(LegacyAnswer::Lists)
            }
        }
    }

    /// Completes each of `payments` that has `needs_legacy_state`.
    pub(crate) async fn add_legacy_settlements(
        &self,
        payments: impl Iterator<Item = &mut PaymentSettlements>,
        block: BlockNumber,
    ) -> Result<(), ClientError> {
        let mut pending = Vec::from_iter(payments.filter(|it| it.needs_legacy_state));
        while !pending.is_empty() {
            let payments = pending.iter().map(|it| it.payment.operation.id).collect();
            // A payment can be newer than the minimum block of its read.
            let payment_blocks = pending.iter().map(|it| it.payment.outcome.get_block());
            let block = self.find_unskipped_block(payment_blocks.fold(block, BlockNumber::max));
            let request = Request::ReadLegacySettlements { payments, block };
            let Response::LegacySettlements(lists) = self.send_request(request).await? else {
                return Err(ClientError::UnexpectedResponse);
            };
            for (payment, list) in pending.drain(..lists.len()).zip(lists) {
                let list = list.ok_or(ClientError::UnexpectedResponse)?;
                if let (Some(state), Some(legacy_state)) = (&mut payment.state, &list.state) {
                    state.apply_legacy_state(legacy_state);
                }
                payment.settlements.splice(..0, list.settlements);
                payment.needs_legacy_state = false;
            }
        }
        Ok(())
    }
}

struct ClusterHistory<'a> {
    client: &'a Client,
    block: BlockNumber,
    end_block: BlockNumber,
}

impl History for ClusterHistory<'_> {
    fn get_end_block(&self) -> BlockNumber {
        self.end_block
    }

    async fn get_current_config(&self) -> Result<Arc<ClusterConfig>, ClientError> {
        self.client.get_current_config().await
    }

    /// `find_payments` would wait for a busy client's next flush slot, once per ancestor.
    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        let shard_count = self.client.get_cached_config().get_shard_count();
        let mut shard_indices = BTreeMap::<_, Vec<_>>::new();
        for (index, &id) in ids.iter().enumerate() {
            shard_indices.entry(shard_count.get_payment_shard(id)).or_default().push(index);
        }
        let chunks = Vec::from_iter(shard_indices.iter().flat_map(|(&shard, indices)| {
            indices.chunks(MAX_READ_KEY_COUNT).map(move |chunk| (shard, chunk))
        }));
        let queries = Vec::from_iter(chunks.iter().map(|&(shard, indices)| {
            let query = Query::FindPayments(indices.iter().map(|&index| ids[index]).collect());
            self.client.send_query(None, shard, BlockSelector::AtLeast(self.block), query)
        }));
        let mut records = vec![None; ids.len()];
        for (&(_, indices), answer) in chunks.iter().zip(try_join_all(queries).await?) {
            let Answer::Payments(payments) = answer else {
                return Err(ClientError::UnexpectedResponse);
            };
            indices.iter().zip(payments).for_each(|(&index, stored)| records[index] = stored);
        }
        Ok(records)
    }
}
