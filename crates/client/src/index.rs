//! Reads from the indexer, whose address is in the cluster's configuration.

use std::sync::Mutex;
use std::time::Duration;

pub use mergeledger_protocol::index::{
    Entry, EntryKind, IndexRejection, MAX_PAGE_SIZE, Order, PageRequest, PastBalance, Period,
    RowPosition,
};
use mergeledger_protocol::index::{
    IndexAnswer, IndexQuery, IndexRequest, IndexResponse, PROGRESS_PROBE,
};
use mergeledger_protocol::{decode, encode};
use mergeledger_transport::Connection;
use mergeledger_types::{AccountId, BlockNumber, Lineage, StoredOperation};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, ClientError, Consistency};

/// Further concurrent reads wait for a connection.
const MAX_CONNECTION_COUNT: usize = 128;
/// Further reads that wait for a block hold no connection, and poll the indexer.
const MAX_WAITING_CONNECTION_COUNT: usize = MAX_CONNECTION_COUNT / 2;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A rejection needs no node, so it is reported after this time even if none answers.
const CONFIG_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// While a read waits for the indexer.
const CONFIG_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The current block precedes the present, so a period that ends now needs up to this many more.
const CLOSING_WAIT_BLOCK_COUNT: u64 = 2;

type ExchangeError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    #[error(
        "this read needs an indexer, and the cluster has none; run `mergeledger indexer`, or \
         `mergeledger local start --indexer`"
    )]
    NotConfigured,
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
    pub next_cursor: Option<RowPosition>,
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
    connection_permits: Semaphore,
    waiting_permits: Semaphore,
    /// Each with its address.
    idle_connections: Mutex<Vec<(String, Connection)>>,
}

impl IndexClient {
    /// A read fails with [`IndexRejection::Behind`] if the index takes longer than `wait_time`.
    pub fn new(client: Client, wait_time: Duration) -> Self {
        Self {
            client,
            waits_for_newest_block: true,
            wait_time,
            lineage: OnceCell::new(),
            connection_permits: Semaphore::new(MAX_CONNECTION_COUNT),
            waiting_permits: Semaphore::new(MAX_WAITING_CONNECTION_COUNT),
            idle_connections: Mutex::default(),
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
        let (query, period) = PROGRESS_PROBE;
        Ok(self.send_query(query, period, min_block).await?.0)
    }

    pub async fn list_entries(
        &self,
        account: AccountId,
        period: Period,
        page: PageRequest,
        min_block: Option<BlockNumber>,
    ) -> Result<IndexPage<Entry>, IndexError> {
        match self.send_query(IndexQuery::ListEntries(account, page), period, min_block).await? {
            (block, IndexAnswer::Entries { rows, next_cursor }) => {
                Ok(IndexPage { rows, next_cursor, block })
            }
            _ => Err(ClientError::UnexpectedResponse.into()),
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
        match self.send_query(IndexQuery::GetBalance(account), period, min_block).await? {
            (_, IndexAnswer::Balance(balance)) => Ok(balance),
            _ => Err(ClientError::UnexpectedResponse.into()),
        }
    }

    /// Returns a block after which no block belongs to `period`.
    pub async fn find_closing_block(&self, period: Period) -> Result<BlockNumber, IndexError> {
        check_period(period)?;
        let current_block = self.client.fetch_current_block().await?;
        if let Some(block) = period.last_block.filter(|&block| block <= current_block) {
            return Ok(block);
        }
        for offset in (0..=CLOSING_WAIT_BLOCK_COUNT).filter(|_| period.end_time.is_some()) {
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
        let (block, IndexAnswer::References { rows, next_cursor }) =
            self.send_query(query, Period::default(), min_block).await?
        else {
            return Err(ClientError::UnexpectedResponse.into());
        };
        let ids: Vec<_> = rows.iter().map(|row| row.payment_id).collect();
        let last_block = rows.iter().map(|row| row.position.block).max().unwrap_or_default();
        let payments = self.client.find_payments(&ids, Consistency::AtLeast(last_block)).await?;
        let payments = std::iter::zip(payments, rows)
            .map(|(stored, row)| Some((stored?, row.timestamp_micros)));
        let rows = payments.collect::<Option<_>>().ok_or(ClientError::UnexpectedResponse)?;
        Ok(IndexPage { rows, next_cursor, block })
    }

    async fn send_query(
        &self,
        query: IndexQuery,
        period: Period,
        min_block: Option<BlockNumber>,
    ) -> Result<(BlockNumber, IndexAnswer), IndexError> {
        check_period(period)?;
        let mut config = self.client.get_cached_config();
        if config.find_indexer_address().is_none() {
            config = self.client.get_current_config().await?;
        }
        let mut address =
            config.find_indexer_address().ok_or(IndexError::NotConfigured)?.to_owned();
        self.client
            .check_consistency(min_block.map_or(Consistency::Current, Consistency::AtLeast))?;
        let min_block = match min_block {
            Some(block) if self.waits_for_newest_block => {
                let newest_block = self.client.get_newest_block().unwrap_or_default();
                // The indexer rejects a block that a restore has skipped.
                let last_block = period.last_block.filter(|&it| config.check_min_block(it).is_ok());
                block.max(newest_block.min(last_block.unwrap_or(newest_block)))
            }
            Some(block) => block,
            None => self.client.fetch_current_block().await?,
        };
        let (lineage, wait_time) = (self.get_lineage().await?, self.wait_time);
        let request = IndexRequest { lineage, min_block, wait_time, period, query };
        let (start_time, mut has_retried) = (Instant::now(), false);
        let time_limit = wait_time.saturating_add(self.client.get_timeout());
        loop {
            let exchange = self.wait_for_response(&address, &request, start_time);
            let exchange = timeout(time_limit.saturating_sub(start_time.elapsed()), exchange);
            let result = tokio::select! {
                result = self.client.run_until_closed(exchange) => result?,
                current = self.wait_for_other_address(&address) => {
                    address = current;
                    continue;
                }
            };
            // After any failure, another indexer may have taken over.
            let error = match result
                .unwrap_or_else(|_| Err(format!("no answer within {time_limit:?}").into()))
            {
                Ok(Ok((block, answer))) => {
                    self.client.record_block(block);
                    return Ok((block, answer));
                }
                Ok(Err(rejection)) => {
                    _ = timeout(CONFIG_REFRESH_TIMEOUT, self.client.get_config()).await;
                    rejection.into()
                }
                Err(error) => {
                    self.client.get_config().await?;
                    IndexError::Unreachable { address: address.clone(), message: error.to_string() }
                }
            };
            let can_retry = !has_retried && start_time.elapsed() < time_limit;
            match self.client.get_cached_config().find_indexer_address() {
                Some(current) if can_retry && current != address => {
                    (address, has_retried) = (current.to_owned(), true)
                }
                _ => return Err(error),
            }
        }
    }

    /// Returns the address of the indexer that takes over from `address`.
    async fn wait_for_other_address(&self, address: &str) -> String {
        loop {
            sleep(CONFIG_POLL_INTERVAL).await;
            // Any response updates the cached configuration, and this one is the smallest.
            _ = self.client.fetch_current_block().await;
            match self.client.get_cached_config().find_indexer_address() {
                Some(current) if current != address => return current.to_owned(),
                _ => {}
            }
        }
    }

    /// `request.wait_time` counts from `start_time`.
    async fn wait_for_response(
        &self,
        address: &str,
        request: &IndexRequest,
        start_time: Instant,
    ) -> Result<IndexResponse, ExchangeError> {
        let get_remaining_time = || request.wait_time.saturating_sub(start_time.elapsed());
        loop {
            let permit = self.waiting_permits.try_acquire();
            let wait_time = if permit.is_ok() { get_remaining_time() } else { Duration::ZERO };
            let frame = encode(&IndexRequest { wait_time, ..*request });
            match self.send_request(address, &frame).await? {
                Err(IndexRejection::Behind { .. } | IndexRejection::Store(_))
                    if permit.is_err() && !get_remaining_time().is_zero() =>
                {
                    sleep(POLL_INTERVAL.min(get_remaining_time())).await;
                }
                response => return Ok(response),
            }
        }
    }

    async fn send_request(
        &self,
        address: &str,
        request: &[u8],
    ) -> Result<IndexResponse, ExchangeError> {
        let _permit = self.connection_permits.acquire().await?;
        loop {
            let idle_connection = self.idle_connections.lock().expect("no holder panics").pop();
            let (is_reused, mut connection) = match idle_connection {
                Some((other_address, _)) if other_address != address => continue,
                Some((_, connection)) => (true, connection),
                None => (false, self.client.get_endpoint().connect_to_host(address).await?),
            };
            if self.client.get_cached_config().is_certificate_revoked(&connection.principal) {
                return Err("its certificate is revoked".into());
            }
            match exchange_frames(&mut connection, request).await {
                Ok(response) => {
                    let mut connections = self.idle_connections.lock().expect("no holder panics");
                    connections.push((address.to_owned(), connection));
                    return Ok(response);
                }
                // The indexer closes idle connections.
                Err(_) if is_reused => {}
                Err(error) => return Err(error),
            }
        }
    }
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

async fn exchange_frames(
    connection: &mut Connection,
    request: &[u8],
) -> Result<IndexResponse, ExchangeError> {
    connection.writer.write_frame(request).await?;
    let frame = connection.reader.read_frame().await?.ok_or("it closed the connection")?;
    Ok(decode(&frame)?)
}
