//! The call that reads remainders and settlements. Settlements are submitted like any operation.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::MAX_SETTLEMENT_READ_ID_COUNT;
use mergeledger_types::{BlockNumber, ParentState, PaymentId, PaymentSettlements};

use crate::core::Reply;
use crate::{Client, ClientError, Consistency};

impl Client {
    /// Like [`Self::find_payments`], but also returns each payment's settlements, its remainders
    /// and, for a hold, its expiry and its status. An ID that the client's namespace lacks is taken
    /// for a ledger-wide one, like the parent of a settlement.
    pub async fn read_settlements(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<PaymentSettlements>>, ClientError> {
        self.query_settlements(ids, consistency, Some).await
    }

    /// Like [`Self::read_settlements`], but keeps only the states, so that its memory is bounded.
    /// `None` is a payment that has no outcome, or that cannot be settled.
    pub async fn read_states(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<ParentState>>, ClientError> {
        self.query_settlements(ids, consistency, |payment| payment.state).await
    }

    async fn query_settlements<T>(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
        convert: fn(PaymentSettlements) -> Option<T>,
    ) -> Result<Vec<Option<T>>, ClientError> {
        let own_ids =
            Vec::from_iter(ids.iter().map(|&id| self.scope.namespace.derive_ledger_id(id)));
        let mut values = self.query_ledger_settlements(&own_ids, consistency, convert).await?;
        let indices = Vec::from_iter(
            (0..ids.len()).filter(|&index| values[index].is_none() && own_ids[index] != ids[index]),
        );
        if !indices.is_empty() {
            let ids = Vec::from_iter(indices.iter().map(|&index| ids[index]));
            let foreign_values = self.query_ledger_settlements(&ids, consistency, convert).await?;
            indices.into_iter().zip(foreign_values).for_each(|(index, it)| values[index] = it);
        }
        Ok(values.into_iter().map(Option::flatten).collect())
    }

    /// The outer `None` is a payment that the client cannot find.
    async fn query_ledger_settlements<T>(
        &self,
        ids: &[PaymentId],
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
        let queries = shard_ids.values().map(|ids| self.query_shard(ids, block, convert));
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
        block: BlockNumber,
        convert: fn(PaymentSettlements) -> Option<T>,
    ) -> Result<Vec<Option<Option<T>>>, ClientError> {
        let mut values = Vec::with_capacity(ids.len());
        for chunk in ids.chunks(MAX_SETTLEMENT_READ_ID_COUNT) {
            let consistency = Consistency::AtLeast(block);
            let call = self
                .run_call(chunk.len(), |core, now| core.read_settlements(now, chunk, consistency));
            let Reply::Settlements(mut payments) = call.await? else {
                return Err(ClientError::UnexpectedResponse);
            };
            self.add_legacy_settlements(payments.iter_mut().flatten(), block).await?;
            values.extend(
                payments.into_iter().map(|it| self.scope.filter_settlements(it?).map(convert)),
            );
        }
        Ok(values)
    }
}
