//! Reads from the indexers that the cluster's configuration lists, and merges their answers at one block.

mod connections;
mod expiries;
mod merge;
mod router;

use std::time::Duration;

use futures_util::future::try_join_all;
use mergeledger_protocol::config::ClusterConfig;
pub use mergeledger_protocol::index::{
    Entry, EntryKind, IndexRejection, IndexerRecord, MAX_PAGE_SIZE, Order, PageCursor, PageRequest,
    PastBalance, Period, RowPosition,
};
use mergeledger_protocol::index::{EntrySum, IndexAnswer, IndexQuery, IndexRequest};
use mergeledger_types::{AccountId, BlockNumber, Lineage, Partition, StoredOperation};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use self::expiries::replace_ambiguous_expiries;
use self::merge::merge_pages;
use self::router::IndexRouter;
use crate::{Client, ClientError, Consistency, Rejection};

/// The current block precedes the present, so a period that ends now needs up to this many more.
const CLOSING_WAIT_BLOCK_COUNT: u64 = 2;
const EMPTY_PERIOD: Period = Period {
    first_block: None,
    last_block: Some(BlockNumber(0)),
    start_time: None,
    end_time: None,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    #[error(
        "this read needs an indexer, and the cluster has none; run `mergeledger indexer`, or \
         `mergeledger local start --indexer`"
    )]
    NotConfigured,
    #[error("{0} has no indexer")]
    MissingPartition(Partition),
    #[error(
        "the cursor is of an index with {0} partitions, which the cluster does not have; start at the first page"
    )]
    OtherPartitionCount(u16),
    #[error("the indexer at {address} is unreachable: {message}")]
    Unreachable { address: String, message: String },
    #[error("the period is reversed: {0}")]
    ReversedPeriod(String),
    #[error("period_not_closed: the period has not ended at the current block {0}")]
    PeriodNotClosed(BlockNumber),
    #[error(transparent)]
    Rejected(#[from] IndexRejection),
    #[error(transparent)]
    Client(#[from] ClientError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexPage<T> {
    pub rows: Vec<T>,
    /// `None` on the last page.
    pub next_cursor: Option<PageCursor>,
    /// The index was complete through this block.
    pub block: BlockNumber,
}

/// Each read waits until the index is complete through `min_block`, by default the current block.
/// Unless its period ends earlier, it also waits for [`Client::get_newest_block`]. The index's block
/// then counts as seen by the client.
pub struct IndexClient {
    client: Client,
    waits_for_newest_block: bool,
    wait_time: Duration,
    lineage: OnceCell<Lineage>,
    router: IndexRouter,
}

impl IndexClient {
    /// A read fails with [`IndexRejection::Behind`] if the index takes longer than `wait_time`.
    pub fn new(client: Client, wait_time: Duration) -> Self {
        Self {
            router: IndexRouter::new(client.clone()),
            client,
            waits_for_newest_block: true,
            wait_time,
            lineage: OnceCell::new(),
        }
    }

    /// Makes each read wait for its `min_block` only, so it may be older than a block that the client
    /// has seen. For a proxy, whose callers each track their own newest block.
    pub fn with_independent_reads(self) -> Self {
        Self { waits_for_newest_block: false, ..self }
    }

    /// Like [`Client::get_lineage`], but asks the cluster only once.
    pub async fn get_lineage(&self) -> Result<Lineage, ClientError> {
        self.lineage.get_or_try_init(|| self.client.get_lineage()).await.copied()
    }

    /// Returns the block through which the index is complete.
    pub async fn get_indexed_block(
        &self,
        min_block: Option<BlockNumber>,
    ) -> Result<BlockNumber, IndexError> {
        Ok(self.send_query(IndexQuery::CheckStore, EMPTY_PERIOD, min_block, Some).await?.0)
    }

    /// Like [`Self::get_indexed_block`], but no store is checked, so a later read may have to wait again.
    pub async fn wait_for_block(&self, block: BlockNumber) -> Result<(), IndexError> {
        self.send_query(IndexQuery::GetProgress, EMPTY_PERIOD, Some(block), Some).await.map(drop)
    }

    /// Has one indexer check its store, and returns its block.
    pub async fn check_indexer(
        &self,
        record: &IndexerRecord,
        min_block: BlockNumber,
    ) -> Result<BlockNumber, IndexError> {
        let request = IndexRequest {
            lineage: self.get_lineage().await?,
            partition: record.partition,
            min_block,
            wait_time: self.wait_time,
            period: Period::default(),
            query: IndexQuery::CheckStore,
        };
        Ok(self.router.ask_indexer(&record.address, request, Instant::now()).await?.0)
    }

    pub async fn list_entries(
        &self,
        account: AccountId,
        period: Period,
        page: PageRequest,
        min_block: Option<BlockNumber>,
    ) -> Result<IndexPage<Entry>, IndexError> {
        let extract_page = |answer| match answer {
            IndexAnswer::Entries(page) => Some(page),
            _ => None,
        };
        let query = IndexQuery::ListEntries(account, page);
        let (block, pages) = self.send_query(query, period, min_block, extract_page).await?;
        let (rows, next_cursor) =
            merge_pages(pages, page, |row| row.position).map_err(IndexRejection::BlocksLost)?;
        if rows.is_empty() && page.cursor.is_none() {
            self.check_mixed_period(account, period, block).await?;
        }
        Ok(IndexPage { rows, next_cursor, block })
    }

    /// Fails if one bound of `period` is a time and the other a block, and an operation through
    /// `indexed_block` is both after the end and before the start.
    async fn check_mixed_period(
        &self,
        account: AccountId,
        period: Period,
        indexed_block: BlockNumber,
    ) -> Result<(), IndexError> {
        let min_block = Some(self.client.find_unskipped_block(indexed_block));
        let find_block_before = async |time| {
            let period = Period { end_time: Some(time), ..Period::default() };
            Ok::<_, IndexError>(self.sum_entries(account, period, min_block).await?.block)
        };
        let find_excluded_block = async || {
            if let (Some(start_time), Some(last_block)) = (period.start_time, period.last_block) {
                let block = find_block_before(start_time).await?;
                if block > last_block {
                    return Ok(Some(block));
                }
            }
            let (Some(first_block), Some(end_time)) = (period.first_block, period.end_time) else {
                return Ok(None);
            };
            let later_block = find_block_before(end_time).await? + 1;
            let earlier_block = first_block.saturating_sub(1).min(indexed_block);
            let feed = self.client.export_payments(later_block, Some(earlier_block));
            Ok(feed.with_read_ahead(1).next_blocks().await?.map(|blocks| blocks[0].block))
        };
        match find_excluded_block().await {
            Ok(Some(block)) => Err(IndexError::ReversedPeriod(format!(
                "block {block} is after its end, and before its start"
            ))),
            // Those blocks' times are unknown.
            Ok(None)
            | Err(IndexError::Rejected(IndexRejection::BlocksLost(_)))
            | Err(IndexError::Client(ClientError::Rejected(
                Rejection::BlocksLost(_) | Rejection::Forbidden(_),
            ))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the balance at the end of `period`, or of the index if `period` has no end.
    /// It fails with [`IndexError::PeriodNotClosed`] if a later block could change that balance.
    pub async fn get_balance(
        &self,
        account: AccountId,
        period: Period,
        min_block: Option<BlockNumber>,
    ) -> Result<PastBalance, IndexError> {
        let min_block = match period {
            Period { last_block: None, end_time: None, .. } => min_block,
            Period { last_block: Some(last), .. } if Some(last) <= min_block => min_block,
            _ => min_block.max(Some(self.find_closing_block(period).await?)),
        };
        check_period(period)?;
        let period = Period { first_block: None, start_time: None, ..period };
        let EntrySum { block, sum, lost_blocks } =
            self.sum_entries(account, period, min_block).await?;
        if lost_blocks.is_none() {
            return Ok(PastBalance { block, balance: sum });
        }
        // After lost blocks, it counts back from the ledger's balance.
        let consistency = Consistency::AtLeast(self.client.find_unskipped_block(block + 1));
        let known = self.client.read_accounts(&[account], consistency).await?;
        let period = Period {
            first_block: Some(block + 1),
            last_block: Some(known.block),
            ..Period::default()
        };
        let later = self.sum_entries(account, period, Some(known.block)).await?;
        if let Some(lost) = later.lost_blocks {
            return Err(IndexRejection::BlocksLost(lost).into());
        }
        let known_balance = known.accounts[0].as_ref().map_or(0, |account| account.balance);
        Ok(PastBalance { block, balance: known_balance.wrapping_sub(later.sum.wrapping_sub(sum)) })
    }

    async fn sum_entries(
        &self,
        account: AccountId,
        period: Period,
        min_block: Option<BlockNumber>,
    ) -> Result<EntrySum, IndexError> {
        let extract_sum = |answer| match answer {
            IndexAnswer::Sum(sum) => Some(sum),
            _ => None,
        };
        let query = IndexQuery::SumEntries(account);
        let (_, sums) = self.send_query(query, period, min_block, extract_sum).await?;
        // A period that ends at a time ends with each partition's last non-empty block.
        let add_sums = |total: EntrySum, part: EntrySum| EntrySum {
            block: total.block.max(part.block),
            sum: total.sum.wrapping_add(part.sum),
            lost_blocks: total.lost_blocks.or(part.lost_blocks),
        };
        Ok(sums.into_iter().map(|(_, sum)| sum).reduce(add_sums).expect("an index has a partition"))
    }

    /// Returns a block after which no block belongs to `period`.
    pub async fn find_closing_block(&self, period: Period) -> Result<BlockNumber, IndexError> {
        check_period(period)?;
        let current_block = self.client.fetch_current_block().await?;
        if let Some(block) = period.last_block.filter(|&block| block <= current_block) {
            return Ok(block);
        }
        let (config, start_time) = (self.client.get_cached_config(), tokio::time::Instant::now());
        // With early cuts, those blocks alone would hardly cover a difference between the clocks.
        let max_offset = CLOSING_WAIT_BLOCK_COUNT * config.count_max_blocks(config.block_interval);
        let can_wait = |&offset: &u64| {
            offset <= CLOSING_WAIT_BLOCK_COUNT || start_time.elapsed() < config.block_interval
        };
        for offset in (0..=max_offset).take_while(can_wait).filter(|_| period.end_time.is_some()) {
            let status = self.client.wait_for_cut(current_block + offset).await?;
            if status.last_cut_time_micros >= period.end_time {
                return Ok(status.last_cut_block);
            }
        }
        Err(IndexError::PeriodNotClosed(current_block))
    }

    /// Returns the committed and refused payments with `reference`, each with its block's time.
    pub async fn find_reference(
        &self,
        reference: u128,
        page: PageRequest,
        min_block: Option<BlockNumber>,
    ) -> Result<IndexPage<(StoredOperation, u64)>, IndexError> {
        let query = IndexQuery::FindReference(reference, page);
        let extract_page = |answer| match answer {
            IndexAnswer::References(page) => Some(page),
            _ => None,
        };
        let (block, pages) =
            self.send_query(query, Period::default(), min_block, extract_page).await?;
        let (rows, next_cursor) =
            merge_pages(pages, page, |row| row.position).map_err(IndexRejection::BlocksLost)?;
        let ids: Vec<_> = rows.iter().map(|row| row.payment_id).collect();
        let last_block = rows.iter().map(|row| row.position.block).max().unwrap_or_default();
        let payments =
            self.client.find_ledger_payments(&ids, Consistency::AtLeast(last_block)).await?;
        let payments = std::iter::zip(payments, &rows)
            .map(|(stored, row)| Some((stored?, row.timestamp_micros)));
        let mut records: Vec<_> =
            payments.collect::<Option<_>>().ok_or(ClientError::UnexpectedResponse)?;
        replace_ambiguous_expiries(&self.client, (&rows, page.order), &mut records).await?;
        Ok(IndexPage { rows: records, next_cursor, block })
    }

    /// Returns every partition's answer, in their order, as of one block.
    async fn send_query<T>(
        &self,
        query: IndexQuery,
        mut period: Period,
        min_block: Option<BlockNumber>,
        extract_answer: impl Fn(IndexAnswer) -> Option<T>,
    ) -> Result<(BlockNumber, Vec<(Partition, T)>), IndexError> {
        check_period(period)?;
        let mut config = self.client.get_cached_config();
        if select_partitions(&config, query).is_err() {
            config = self.client.get_current_config().await?;
        }
        let partitions = select_partitions(&config, query)?;
        self.client
            .check_consistency(min_block.map_or(Consistency::Current, Consistency::AtLeast))?;
        let min_block = match min_block {
            Some(block) if self.waits_for_newest_block => {
                let newest_block = self.client.get_newest_block().unwrap_or_default();
                block.max(newest_block.min(period.last_block.unwrap_or(newest_block)))
            }
            Some(block) => block,
            None => self.client.fetch_current_block().await?,
        };
        // An index that is being rebuilt would otherwise omit the rows between its end and the cursor.
        let mut min_block =
            query.get_cursor().map_or(min_block, |cursor| cursor.block.max(min_block));
        let (lineage, wait_time, start_time) =
            (self.get_lineage().await?, self.wait_time, Instant::now());
        let ask_partitions = async |query, period, min_block| {
            let ask_partition = |&partition| {
                let request =
                    IndexRequest { lineage, partition, min_block, wait_time, period, query };
                self.router.ask_partition(request, start_time)
            };
            let answers =
                try_join_all(Vec::from_iter(partitions.iter().map(ask_partition))).await?;
            let block =
                answers.iter().map(|answer| answer.0).min().expect("an index has a partition");
            Ok::<_, IndexError>((block, answers))
        };
        let mut common_block = None;
        if partitions.len() > 1 && !query.is_probe() {
            // Each partition would otherwise answer as of its own block.
            let block = ask_partitions(IndexQuery::GetProgress, period, min_block).await?.0;
            period.last_block = Some(period.last_block.unwrap_or(block).min(block));
            (min_block, common_block) = (block, Some(block));
        }
        let (block, answers) = ask_partitions(query, period, min_block).await?;
        let block = common_block.unwrap_or(block);
        self.client.record_block(block);
        let answers = (partitions.iter().zip(answers))
            .map(|(&partition, (_, answer))| Some((partition, extract_answer(answer)?)));
        Ok((block, answers.collect::<Option<_>>().ok_or(ClientError::UnexpectedResponse)?))
    }
}

/// A cursor is valid only with the partition count that issued it.
fn select_partitions(
    config: &ClusterConfig,
    query: IndexQuery,
) -> Result<Vec<Partition>, IndexError> {
    let indexers = &config.indexers;
    let partitions = indexers.find_partitions(None).ok_or_else(|| {
        indexers
            .find_missing_partition()
            .map_or(IndexError::NotConfigured, IndexError::MissingPartition)
    })?;
    let Some(cursor) = query.get_cursor() else { return Ok(partitions) };
    let count = cursor.partition.get_count();
    indexers.find_partitions(Some(count)).ok_or(IndexError::OtherPartitionCount(count))
}

#[doc(hidden)]
pub fn check_period(period: Period) -> Result<(), IndexError> {
    let message = match period {
        Period { first_block: Some(first), last_block: Some(last), .. } if first > last => {
            format!("its first block {first} is after its last block {last}")
        }
        Period { start_time: Some(start), end_time: Some(end), .. } if start > end => {
            format!("its start time is {:?} after its end time", Duration::from_micros(start - end))
        }
        _ => return Ok(()),
    };
    Err(IndexError::ReversedPeriod(message))
}
