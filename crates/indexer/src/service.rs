//! Answers the requests of clients and gateways. Any role may read.

use std::{error::Error, sync::Arc, time::Duration};

use mergeledger_client::{ClientError, Consistency};
use mergeledger_protocol::client::REVOCATION_LEASE;
use mergeledger_protocol::index::{
    IndexQuery, IndexRejection, IndexRequest, IndexResponse, PastBalance,
};
use mergeledger_protocol::{decode, encode};
use mergeledger_transport::{Connection, Endpoint};
use mergeledger_types::{AccountId, BlockNumber, Principal};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::queries::QueryError;
use crate::store::{Store, StoreError};
use crate::{IndexReader, Indexer, Progress};

/// Further connections wait in the listener's backlog.
const MAX_CONNECTION_COUNT: usize = 4096;
/// Further queries wait. Each running query has a thread and a connection to the store.
const MAX_RUNNING_QUERY_COUNT: usize = 16;
/// Bounds the wait for a request, for its block, and for the client to read the response.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Service {
    indexer: Arc<Indexer>,
    endpoint: Endpoint,
    query_permits: Semaphore,
    /// When the last successful fetch of the configuration started. Locked during a fetch.
    config_fetch_time: Mutex<Option<Instant>>,
}

pub(crate) async fn accept_connections(
    listener: TcpListener,
    endpoint: &Endpoint,
    indexer: &Arc<Indexer>,
) {
    let service = Arc::new(Service {
        indexer: Arc::clone(indexer),
        endpoint: endpoint.clone(),
        query_permits: Semaphore::new(MAX_RUNNING_QUERY_COUNT),
        config_fetch_time: Mutex::new(None),
    });
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            result = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => match result {
                Ok((stream, _)) => _ = connections.spawn(service.clone().serve_connection(stream)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(result) = connections.join_next() => tracing::debug!(?result, "connection ended"),
        }
    }
}

/// The request of `IndexClient::get_indexed_block`, which reveals only a block number. It must work without
/// a quorum, or another indexer would take an outage of the cluster for a failure of this one.
fn is_progress_probe(request: &IndexRequest) -> bool {
    matches!(request.query, IndexQuery::GetBalance(AccountId(0)))
        && request.period.last_block == Some(BlockNumber(0))
}

impl Service {
    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let Connection { principal, mut reader, mut writer, .. } =
            self.endpoint.accept(stream).await?;
        while let Some(frame) = timeout(IDLE_TIMEOUT, reader.read_frame()).await?? {
            let mut response = Err(IndexRejection::Revoked);
            let request = decode(&frame)?;
            let needs_lease = !is_progress_probe(&request);
            if !self.is_revoked(&principal, needs_lease).await? {
                let answer = self.answer_request(request).await;
                // The request may have waited for its block or for the store.
                if !self.is_revoked(&principal, needs_lease).await? {
                    response = answer;
                }
            }
            timeout(IDLE_TIMEOUT, writer.write_frame(&encode(&response))).await??;
        }
        Ok(())
    }

    /// Fails, which closes the connection, if the cluster does not confirm the revocations.
    async fn is_revoked(
        &self,
        principal: &Principal,
        needs_lease: bool,
    ) -> Result<bool, ClientError> {
        let (client, arrival_time) = (&self.indexer.client, Instant::now());
        let is_listed = || client.get_cached_config().is_certificate_revoked(principal);
        let max_age = match principal {
            _ if !is_listed() && !needs_lease => return Ok(false),
            _ if !is_listed() => REVOCATION_LEASE,
            Principal::Client { .. } => return Ok(true),
            // The node may be newer than the configuration.
            Principal::Node(_) => Duration::ZERO,
        };
        let confirm_config = async {
            let mut fetch_time = self.config_fetch_time.lock().await;
            if fetch_time.is_none_or(|time| time + max_age <= arrival_time) {
                let start_time = Instant::now();
                client.get_current_config().await?;
                *fetch_time = Some(start_time);
            }
            Ok(is_listed())
        };
        let result = timeout(client.get_timeout(), confirm_config).await;
        (result.unwrap_or(Err(ClientError::Timeout)))
            .inspect_err(|error| tracing::warn!(%error, "cannot confirm the revoked certificates"))
    }

    async fn read_ledger_balance(
        &self,
        account: AccountId,
        min_block: BlockNumber,
    ) -> Result<PastBalance, IndexRejection> {
        let min_block = self.indexer.client.find_unskipped_block(min_block);
        let answer =
            (self.indexer.client.read_accounts(&[account], Consistency::AtLeast(min_block)).await)
                .map_err(|error| {
                    IndexRejection::Store(format!("it lacks lost blocks, and {error}"))
                })?;
        let balance = answer.accounts[0].as_ref().map_or(0, |account| account.balance);
        Ok(PastBalance { block: answer.block, balance })
    }

    async fn answer_request(&self, request: IndexRequest) -> IndexResponse {
        let IndexRequest { lineage, min_block, wait_time, period, query } = request;
        let indexer = &self.indexer;
        if lineage != indexer.lineage {
            return Err(IndexRejection::OtherLineage(indexer.lineage));
        }
        let config = indexer.client.get_cached_config();
        config.check_min_block(min_block).map_err(IndexRejection::BlocksLost)?;
        // An index that is being rebuilt would otherwise omit the rows between its end and the cursor.
        let mut min_block =
            query.get_cursor().map_or(min_block, |cursor| cursor.block.max(min_block));
        let deadline = Instant::now() + wait_time.min(IDLE_TIMEOUT);
        let (mut progress, mut min_generation) = (indexer.progress.subscribe(), 0);
        let mut ledger_balance = None;
        loop {
            let is_ready = |progress: &Progress| {
                progress.generation >= min_generation && progress.includes_block(min_block)
            };
            _ = timeout_at(deadline, progress.wait_for(is_ready)).await;
            let Progress { generation, indexed_block, gaps } = progress.borrow().clone();
            let indexed_block = indexed_block.map_err(IndexRejection::Store)?;
            if indexed_block < min_block {
                return Err(IndexRejection::Behind { indexed_block, min_block });
            }
            if let (IndexQuery::GetBalance(account), None) = (query, ledger_balance)
                && let Some(lost_block) = gaps.get_last_block()
                && period.last_block.is_none_or(|block| block >= lost_block)
            {
                let known = self.read_ledger_balance(account, lost_block).await?;
                (ledger_balance, min_block) = (Some(known), min_block.max(known.block));
                continue;
            }
            let _permit = self.query_permits.acquire().await;
            // The check comes last, so that it covers a loss during the query.
            let read_and_check = move |store: &dyn Store| {
                let reader = IndexReader { store, indexed_block, gaps, ledger_balance };
                let answer = reader.answer_query(period, query);
                store.check_integrity()?;
                answer
            };
            let mut result = indexer.access_store(read_and_check).await;
            if progress.borrow().generation != generation {
                result = Err(StoreError::Changed("it failed during the query".to_owned()).into());
            }
            match result {
                Ok(answer) => return Ok((indexed_block, answer)),
                Err(QueryError::BlocksLost(blocks)) => {
                    return Err(IndexRejection::BlocksLost(blocks));
                }
                Err(QueryError::Store(StoreError::Changed(_))) if Instant::now() < deadline => {
                    min_generation = generation + 1;
                }
                Err(error) => return Err(IndexRejection::Store(error.to_string())),
            }
        }
    }
}
