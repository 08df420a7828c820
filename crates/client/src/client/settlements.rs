//! The call that reads remainders and settlements. Settlements are submitted like any operation.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{Answer, BlockSelector, MAX_SETTLEMENT_READ_ID_COUNT, Query};
use mergeledger_types::{
    BlockNumber, ParentState, PaymentId, PaymentSettlements, SettlementPosition, SettlementRange,
};

use crate::core::Reply;
use crate::{Client, ClientError, Consistency};

/// The most settlements in one answer.
const MAX_QUERY_SETTLEMENT_COUNT: u32 = 1024;

impl Client {
    /// Like [`Self::find_payments`], but also returns each payment's settlements, its remainders
    /// and, for a hold, its expiry and its status.
    pub async fn read_settlements(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<PaymentSettlements>>, ClientError> {
        self.read_settlement_ranges(ids, SettlementRange::ALL, consistency).await
    }

    /// Like [`Self::read_settlements`], but returns only `range` of each list.
    pub async fn read_settlement_ranges(
        &self,
        ids: &[PaymentId],
        range: SettlementRange,
        consistency: Consistency,
    ) -> Result<Vec<Option<PaymentSettlements>>, ClientError> {
        self.query_settlements(ids, range, consistency, Some).await
    }

    /// Like [`Self::read_settlement_ranges`], for one ledger-wide ID.
    pub async fn read_settlement_page(
        &self,
        id: PaymentId,
        range: SettlementRange,
        consistency: Consistency,
    ) -> Result<Option<PaymentSettlements>, ClientError> {
        let mut pages = self.query_ledger_settlements(&[id], range, consistency, Some).await?;
        Ok(pages.pop().flatten().flatten())
    }

    /// Like [`Self::read_settlements`], but reads only the states.
    /// `None` is a payment that has no outcome, or that cannot be settled.
    pub async fn read_states(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<ParentState>>, ClientError> {
        self.query_settlements(ids, SettlementRange::NONE, consistency, |payment| payment.state)
            .await
    }

    /// Like [`Self::read_states`], for ledger-wide IDs.
    pub async fn read_ledger_states(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<ParentState>>, ClientError> {
        let states =
            self.query_ledger_settlements(ids, SettlementRange::NONE, consistency, |it| it.state);
        Ok(states.await?.into_iter().map(Option::flatten).collect())
    }

    async fn query_settlements<T>(
        &self,
        ids: &[PaymentId],
        range: SettlementRange,
        consistency: Consistency,
        convert: fn(PaymentSettlements) -> Option<T>,
    ) -> Result<Vec<Option<T>>, ClientError> {
        let own_ids =
            Vec::from_iter(ids.iter().map(|&id| self.scope.namespace.derive_ledger_id(id)));
        let values = self.query_ledger_settlements(&own_ids, range, consistency, convert).await?;
        Ok(values.into_iter().map(Option::flatten).collect())
    }

    /// The outer `None` is a payment that the client cannot find.
    async fn query_ledger_settlements<T>(
        &self,
        ids: &[PaymentId],
        range: SettlementRange,
        consistency: Consistency,
        convert: fn(PaymentSettlements) -> Option<T>,
    ) -> Result<Vec<Option<Option<T>>>, ClientError> {
        self.check_consistency(consistency)?;
        let block = match consistency.get_minimum_block(self.get_newest_block()) {
            Some(block) => block,
            None => self.get_current_block().await?,
        };
        let shard_count = self.get_cached_config().get_shard_count();
        let mut shard_ids = BTreeMap::<_, Vec<_>>::new();
        for &id in ids {
            shard_ids.entry(shard_count.get_payment_shard(id)).or_default().push(id);
        }
        let queries = shard_ids.values().map(|ids| self.query_shard(ids, range, block, convert));
        let answers = try_join_all(Vec::from_iter(queries)).await?;
        let mut answers: BTreeMap<_, _> =
            shard_ids.keys().zip(answers.into_iter().map(Vec::into_iter)).collect();
        let take_answer = |&id| answers.get_mut(&shard_count.get_payment_shard(id))?.next()?;
        Ok(ids.iter().map(take_answer).collect())
    }

    /// `ids` are of one shard. One chunk at a time bounds the memory of the answers.
    async fn query_shard<T>(
        &self,
        ids: &[PaymentId],
        range: SettlementRange,
        block: BlockNumber,
        convert: fn(PaymentSettlements) -> Option<T>,
    ) -> Result<Vec<Option<Option<T>>>, ClientError> {
        let mut values = Vec::with_capacity(ids.len());
        for chunk in ids.chunks(MAX_SETTLEMENT_READ_ID_COUNT) {
            let max_limit = MAX_QUERY_SETTLEMENT_COUNT / chunk.len() as u32;
            let first_range = SettlementRange { limit: range.limit.min(max_limit), ..range };
            let mut payments = self.query_ranges(chunk, first_range, block).await?;
            for payment in payments.iter_mut().flatten() {
                self.extend_list(payment, range.limit, block).await?;
            }
            self.add_legacy_settlements(payments.iter_mut().flatten(), block).await?;
            for payment in payments.iter_mut().flatten() {
                payment.settlements.retain(|record| {
                    Some(SettlementPosition::from_record(record)) > range.cursor
                        && self.scope.can_read_record(record.to_view())
                });
                payment.settlements.sort_by_key(SettlementPosition::from_record);
                payment.limit_settlements(range.limit);
            }
            values.extend(
                payments.into_iter().map(|it| self.scope.filter_settlements(it?).map(convert)),
            );
        }
        Ok(values)
    }

    /// Reads on until `list` is whole, or has more than `limit` settlements that the scope may read.
    /// Settlements are only appended, so the last answer's state is that of the whole list.
    async fn extend_list(
        &self,
        list: &mut PaymentSettlements,
        limit: u32,
        block: BlockNumber,
    ) -> Result<(), ClientError> {
        while let Some(cursor) = list.next_cursor
            && let Some(missing_count) = (limit as usize).checked_sub(list.settlements.len())
        {
            let limit = (missing_count as u32).clamp(1, MAX_QUERY_SETTLEMENT_COUNT);
            let (ids, range) =
                ([list.payment.operation.id], SettlementRange { cursor: Some(cursor), limit });
            // Another replica may answer, which must have the blocks of the earlier pages.
            let page = self.query_ranges(&ids, range, block.max(cursor.block)).await?.pop();
            let page = page.flatten().ok_or(ClientError::UnexpectedResponse)?;
            list.settlements.extend(page.settlements);
            (list.state, list.next_cursor) = (page.state, page.next_cursor);
        }
        Ok(())
    }

    /// `ids` are of one shard.
    async fn query_ranges(
        &self,
        ids: &[PaymentId],
        range: SettlementRange,
        block: BlockNumber,
    ) -> Result<Vec<Option<PaymentSettlements>>, ClientError> {
        // Reads of states share their queries with other calls.
        if range.limit == 0 {
            let consistency = Consistency::AtLeast(block);
            let call =
                self.run_call(ids.len(), |core, now| core.read_settlements(now, ids, consistency));
            return match call.await? {
                Reply::Settlements(payments) => Ok(payments),
                _ => Err(ClientError::UnexpectedResponse),
            };
        }
        let shard = self.get_cached_config().get_shard_count().get_payment_shard(ids[0]);
        // A node knows only the certificate's scope, which may be wider than this caller's.
        let filter = (!self.scope.can_read_all()).then(|| Box::new(self.scope.as_ref().clone()));
        let query = Query::ReadSettlements(ids.to_vec(), range, filter);
        match self.send_query(None, shard, BlockSelector::AtLeast(block), query).await? {
            Answer::Settlements(payments) => Ok(payments),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }
}
