//! The calls that read accounts and payments.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use mergeledger_protocol::client::{
    Answer, BlockSelector, HoldRemainder, MAX_READ_KEY_COUNT, Query, Rejection, Request, Response,
};
use mergeledger_types::{AccountId, BlockNumber, PaymentId, StoredOperation};

use crate::core::Reply;
use crate::pin::PinnedBlock;
use crate::{
    AccountAtBlock, AccountScan, AccountsAtBlock, AuditReport, Client, ClientError, Consistency,
    PaymentFeed,
};

impl Client {
    /// Reads all accounts at one block.
    pub async fn read_accounts(
        &self,
        ids: &[AccountId],
        consistency: Consistency,
    ) -> Result<AccountsAtBlock, ClientError> {
        self.check_consistency(consistency)?;
        let consistency = self.include_further_drivers(consistency);
        // Several round trips can outlast the readable blocks. A pin also keeps all later blocks.
        let pin = match ids.len() > MAX_READ_KEY_COUNT {
            true => Some(Box::pin(PinnedBlock::acquire(self, consistency)).await?),
            false => None,
        };
        let consistency = pin.as_ref().map_or(consistency, |pin| Consistency::AtLeast(pin.block));
        match self
            .run_call(ids.len(), |core, now| core.read_accounts(now, ids, consistency))
            .await?
        {
            Reply::Snapshot(snapshot) => Ok(snapshot),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Has the result of one `read_accounts` call per account, at the cost of a single call.
    pub async fn read_accounts_independently(
        &self,
        ids: &[AccountId],
        consistency: Consistency,
    ) -> Result<Vec<AccountAtBlock>, ClientError> {
        self.check_consistency(consistency)?;
        let consistency = self.include_further_drivers(consistency);
        match self
            .run_call(ids.len(), |core, now| {
                core.read_accounts_independently(now, ids, consistency)
            })
            .await?
        {
            Reply::Accounts(accounts) => Ok(accounts),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// `None` is not a refusal: the operation may still be in flight. Only `Cancel` rules that out.
    /// `ids` are in the client's namespace, and a result has its ledger-wide ID.
    pub async fn find_payments(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        let ids = Vec::from_iter(ids.iter().map(|&id| self.scope.namespace.derive_ledger_id(id)));
        self.find_ledger_payments(&ids, consistency).await
    }

    /// Like [`Self::find_payments`], for the ledger-wide IDs of feeds and statements.
    pub async fn find_ledger_payments(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        self.check_consistency(consistency)?;
        let consistency = self.include_further_drivers(consistency);
        match self
            .run_call(ids.len(), |core, now| core.find_payments(now, ids, consistency))
            .await?
        {
            Reply::Payments(records) => self.complete_records(ids, records).await,
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Like [`Self::find_ledger_payments`]. Each committed hold comes with its remainder, which usually
    /// takes no second round trip.
    #[doc(hidden)]
    pub async fn find_payments_with_holds(
        &self,
        ids: &[PaymentId],
        consistency: Consistency,
    ) -> Result<(Vec<Option<StoredOperation>>, BTreeMap<u32, HoldRemainder>), ClientError> {
        self.check_consistency(consistency)?;
        let consistency = self.include_further_drivers(consistency);
        let call = self
            .run_call(ids.len(), |core, now| core.find_payments_with_holds(now, ids, consistency));
        let Reply::PaymentsWithHolds(records, mut remainders) = call.await? else {
            return Err(ClientError::UnexpectedResponse);
        };
        let records = self.complete_records(ids, records).await?;
        remainders.retain(|&index, _| records[index as usize].is_some());
        let (indices, hold_ids): (Vec<u32>, Vec<_>) = ((0..).zip(&records))
            .filter_map(|(index, record)| Some((index, record.as_ref()?)))
            .filter(|(index, it)| {
                it.find_committed_hold().is_some() && !remainders.contains_key(index)
            })
            .map(|(index, record)| (index, record.operation.id))
            .unzip();
        if !hold_ids.is_empty() {
            // The session includes the block of every answer so far.
            let states = Box::pin(self.read_ledger_states(&hold_ids, Consistency::Session)).await?;
            for (index, state) in indices.into_iter().zip(states) {
                let remainder = state.as_ref().and_then(HoldRemainder::from_state);
                remainders.insert(index, remainder.ok_or(ClientError::UnexpectedResponse)?);
            }
        }
        Ok((records, remainders))
    }

    /// Adds the records with reserved IDs, and removes what the client's scope may not read.
    async fn complete_records(
        &self,
        ids: &[PaymentId],
        records: Vec<Option<StoredOperation>>,
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        let missing_ids = Vec::from_iter(
            ids.iter()
                .zip(&records)
                .filter(|(id, it)| it.is_none() && id.is_settlement())
                .map(|it| *it.0),
        );
        let reserved_records = Box::pin(self.find_reserved_records(&missing_ids)).await?;
        let complete_record = |(id, record): (_, Option<_>)| {
            self.scope.filter_record(record.or_else(|| reserved_records.get(id).cloned())?)
        };
        Ok(ids.iter().zip(records).map(complete_record).collect())
    }

    /// Returns the time of the block that decided `stored`, in microseconds since the Unix epoch.
    pub async fn get_outcome_time(&self, stored: &StoredOperation) -> Result<u64, ClientError> {
        Ok(self.get_outcome_times(&[stored]).await?[0])
    }

    /// Like [`Self::get_outcome_time`], with one query per block whose time the client lacks.
    pub async fn get_outcome_times(
        &self,
        operations: &[&StoredOperation],
    ) -> Result<Vec<u64>, ClientError> {
        const CONCURRENT_QUERY_COUNT: usize = 256;
        let get_block = |stored: &&StoredOperation| stored.outcome.get_block();
        let cached_times = self.handle.block_times.find_times(operations.iter().map(get_block));
        let entries = || operations.iter().zip(&cached_times);
        let mut samples = Vec::from_iter(entries().filter(|it| it.1.is_none()).map(|it| *it.0));
        samples.sort_unstable_by_key(get_block);
        samples.dedup_by_key(|stored| get_block(stored));
        let mut times = BTreeMap::new();
        for chunk in samples.chunks(CONCURRENT_QUERY_COUNT) {
            let queries = Vec::from_iter(chunk.iter().map(|stored| self.fetch_block_time(stored)));
            let chunk_times = try_join_all(queries).await?;
            times.extend(chunk.iter().map(get_block).zip(chunk_times));
        }
        Ok(entries()
            .map(|(stored, time)| time.unwrap_or_else(|| times[&get_block(stored)]))
            .collect())
    }

    /// Only a shard with an outcome in a block stores its time.
    async fn fetch_block_time(&self, stored: &StoredOperation) -> Result<u64, ClientError> {
        let shard_count = self.get_cached_config().get_shard_count();
        let (id, block) = (stored.operation.id, stored.outcome.get_block());
        // See the module `reserved_ids`.
        for shard in [shard_count.get_payment_shard(id), shard_count.get_released_payment_shard(id)]
        {
            let (selector, query) = (BlockSelector::AtLeast(block), Query::GetBlockTime(block));
            if let Answer::BlockTime(Some(time)) =
                self.send_query(None, shard, selector, query).await?
            {
                self.handle.block_times.insert_time(block, time);
                return Ok(time);
            }
        }
        Err(ClientError::UnexpectedResponse)
    }

    /// Starts reading every account at one block. The block stays readable for 5 minutes or 1,500
    /// blocks, whichever is longer. A slower scan fails with [`crate::Rejection::BlockTooOld`].
    pub async fn scan_accounts(
        &self,
        consistency: Consistency,
    ) -> Result<AccountScan, ClientError> {
        self.check_consistency(consistency)?;
        AccountScan::start(self, consistency).await
    }

    /// Reads the outcomes of a block range, both ends included. Without `last_block` it never ends.
    pub fn export_payments(
        &self,
        first_block: BlockNumber,
        last_block: Option<BlockNumber>,
    ) -> PaymentFeed {
        PaymentFeed::new(self.clone(), first_block, last_block)
    }

    /// Checks limits, supply and replica agreement at the current block.
    pub async fn audit(&self) -> Result<AuditReport, ClientError> {
        crate::audit::run_audit(self).await
    }

    /// Returns a block that includes every commit that any client saw before the call. No later read
    /// of this client is older.
    pub async fn get_current_block(&self) -> Result<BlockNumber, ClientError> {
        self.fetch_current_block().await.inspect(|&block| self.record_block(block))
    }

    /// For calls that do not return the block. After them, a first default read is still current.
    pub(crate) async fn fetch_current_block(&self) -> Result<BlockNumber, ClientError> {
        match self.send_request(Request::GetCurrentBlock).await? {
            Response::CurrentBlock(block) => Ok(block),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    /// Makes `block`, which must have been cut, the minimum of every later read.
    pub(crate) fn record_block(&self, block: BlockNumber) {
        self.handle.drivers.record_block(block);
    }

    /// Gives `call`, which does not pass through a driver, the behavior of any call in a closed client.
    pub(crate) async fn run_until_closed<T>(
        &self,
        call: impl Future<Output = T>,
    ) -> Result<T, ClientError> {
        if self.capacity.is_closed() {
            return Err(ClientError::Closed);
        }
        tokio::select! {
            biased;
            () = self.handle.drivers.wait_until_closed() => Err(ClientError::Closed),
            value = call => Ok(value),
        }
    }

    /// Fails with [`Rejection::BlocksLost`] if a restore has skipped the minimum block. Nodes check that
    /// too, but may only get the newest block that this client has seen.
    pub fn check_consistency(&self, consistency: Consistency) -> Result<(), ClientError> {
        let Consistency::AtLeast(block) = consistency else { return Ok(()) };
        let result = self.get_cached_config().check_min_block(block);
        result.map_err(|blocks| ClientError::Rejected(Rejection::BlocksLost(blocks)))
    }

    /// Returns the first block from `block` on that no restore has skipped. Skipped blocks are empty, so
    /// the result is the minimum block for a read that does not depend on a commit in `block`.
    pub fn find_unskipped_block(&self, block: BlockNumber) -> BlockNumber {
        self.get_cached_config()
            .check_min_block(block)
            .map_or_else(|it| it.last_block + 1, |()| block)
    }

    /// A read reflects the outcomes that any driver has reported, and each recorded block.
    fn include_further_drivers(&self, consistency: Consistency) -> Consistency {
        let block = self.handle.drivers.get_newest_block_of_further_drivers();
        consistency.get_minimum_block(block).map_or(consistency, Consistency::AtLeast)
    }
}
