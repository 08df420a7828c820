//! A pool of HTTP/1.1 connections to nodes or gateways, each with one request at a time.

mod coalescing;
mod connection;
mod json;
mod multiplexed;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use mergeledger_client::{AccountsAtBlock, ClientOptions, SubmitResult};
use mergeledger_types::{AccountId, BlockNumber, OperationTable};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout_at};

pub use self::connection::HttpTargets;
use self::connection::{Attempt, HttpConnection};
pub use self::json::{Quoted, append_number, parse_body};
pub use self::multiplexed::{ApiRequest, MultiplexedConnection};
use crate::BenchError;
use crate::assignment::ClientRange;

/// Per thread. Stays below the servers' accept backlog.
pub const CONCURRENT_CONNECT_COUNT: usize = 16;

pub struct HttpPool {
    /// First in, first out, so that every connection carries traffic.
    idle_connections: Mutex<VecDeque<HttpConnection>>,
    idle_count: Semaphore,
    newest_block: AtomicU64,
    sent_operation_count: AtomicU64,
    max_wait_micros: AtomicU64,
}

impl HttpPool {
    /// Opens one connection per client. Consecutive clients use consecutive URLs.
    pub async fn connect(
        targets: Arc<HttpTargets>,
        clients: ClientRange,
    ) -> Result<Self, BenchError> {
        let open_connection = |index| HttpConnection::open(targets.clone(), index as usize);
        let connections = stream::iter(clients.indices).map(open_connection);
        let connections: VecDeque<_> =
            connections.buffered(CONCURRENT_CONNECT_COUNT).try_collect().await?;
        Ok(Self {
            idle_count: Semaphore::new(connections.len()),
            idle_connections: Mutex::new(connections),
            newest_block: AtomicU64::new(0),
            sent_operation_count: AtomicU64::new(0),
            max_wait_micros: AtomicU64::new(0),
        })
    }

    pub async fn submit_operations(
        &self,
        operations: &OperationTable,
    ) -> Result<Vec<(u32, SubmitResult)>, BenchError> {
        let body = json::encode_operations(operations);
        let results = match self.send_request("/v1/operations", body, operations.len()).await? {
            Some(body) => json::decode_results(&body, operations)?,
            None => vec![SubmitResult::Unknown; operations.len()],
        };
        let outcomes = results.iter().filter_map(SubmitResult::get_outcome);
        let newest_block = outcomes.map(|outcome| outcome.get_block().0).max();
        self.newest_block.fetch_max(newest_block.unwrap_or(0), Relaxed);
        Ok((0..).zip(results).collect())
    }

    /// Like the Rust client, never reads a block older than the newest one seen.
    pub async fn read_accounts(
        &self,
        ids: &[AccountId],
        min_block: BlockNumber,
    ) -> Result<Option<AccountsAtBlock>, BenchError> {
        let path = json::format_read_path(ids, min_block.max(self.get_newest_block()));
        let Some(body) = self.send_request(&path, Bytes::new(), 0).await? else { return Ok(None) };
        let answer = json::decode_accounts(&body, ids)?;
        self.newest_block.fetch_max(answer.block.0, Relaxed);
        Ok(Some(answer))
    }

    pub fn get_newest_block(&self) -> BlockNumber {
        BlockNumber(self.newest_block.load(Relaxed))
    }

    pub fn count_sent_operations(&self) -> u64 {
        self.sent_operation_count.load(Relaxed)
    }

    /// Returns the longest wait for an idle connection since the last call.
    pub fn take_max_wait_micros(&self) -> u64 {
        self.max_wait_micros.swap(0, Relaxed)
    }

    async fn wait_for_connection(&self, deadline: Instant) -> Option<SemaphorePermit<'_>> {
        let start_time = Instant::now();
        let permit = timeout_at(deadline, self.idle_count.acquire()).await;
        self.max_wait_micros.fetch_max(start_time.elapsed().as_micros() as u64, Relaxed);
        permit.ok()?.ok()
    }

    /// Repeats the request until it succeeds. Returns `None` after the Rust client's timeout.
    async fn send_request(
        &self,
        path: &str,
        body: Bytes,
        operation_count: usize,
    ) -> Result<Option<Bytes>, BenchError> {
        let deadline = Instant::now() + ClientOptions::default().timeout;
        while Instant::now() < deadline
            && let Some(permit) = self.wait_for_connection(deadline).await
        {
            let mut connection =
                self.lock_connections().pop_front().expect("each permit has an idle connection");
            let count_send =
                || _ = self.sent_operation_count.fetch_add(operation_count as u64, Relaxed);
            let attempt = connection.send_request(path, body.clone(), deadline, count_send).await;
            self.lock_connections().push_back(connection);
            drop(permit);
            match attempt? {
                Attempt::Succeeded(body) => return Ok(Some(body)),
                Attempt::RetryAfter(delay) => sleep(delay.min(deadline - Instant::now())).await,
            }
        }
        Ok(None)
    }

    fn lock_connections(&self) -> MutexGuard<'_, VecDeque<HttpConnection>> {
        self.idle_connections.lock().expect("no task panics while it holds the lock")
    }
}
