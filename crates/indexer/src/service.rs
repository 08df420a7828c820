//! Answers the requests of clients and gateways. Any role may read.

use std::{error::Error, sync::Arc, time::Duration};

use mergeledger_client::{ClientError, LedgerClock};
use mergeledger_protocol::client::REVOCATION_LEASE;
use mergeledger_protocol::index::{
    IndexAnswer, IndexQuery, IndexRejection, IndexRequest, IndexResponse,
};
use mergeledger_protocol::{decode, encode};
use mergeledger_transport::{Connection, Endpoint};
use mergeledger_types::{Action, Denial, Principal};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::integrity::SharedCheck;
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
    clock: LedgerClock,
    endpoint: Endpoint,
    query_permits: Semaphore,
    integrity_check: SharedCheck,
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
        clock: LedgerClock::new(indexer.client.clone()),
        endpoint: endpoint.clone(),
        query_permits: Semaphore::new(MAX_RUNNING_QUERY_COUNT),
        integrity_check: SharedCheck::new(indexer.store.get_min_check_interval()),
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

impl Service {
    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let Connection { principal, mut reader, mut writer, .. } =
            self.endpoint.accept(stream).await?;
        while let Some(frame) = timeout(IDLE_TIMEOUT, reader.read_frame()).await?? {
            let mut response = Err(IndexRejection::Revoked);
            let request: IndexRequest = decode(&frame)?;
            let needs_lease = !request.query.is_probe();
            if !self.is_revoked(&principal, needs_lease).await? {
                let answer = match self.check_scope(&principal, &request.query).await? {
                    Ok(()) => self.answer_request(request).await,
                    Err(rejection) => Err(rejection),
                };
                // The request may have waited for its block or for the store.
                if !self.is_revoked(&principal, needs_lease).await? {
                    response = answer;
                }
            }
            timeout(IDLE_TIMEOUT, writer.write_frame(&encode(&response))).await??;
        }
        Ok(())
    }

    async fn check_scope(
        &self,
        principal: &Principal,
        query: &IndexQuery,
    ) -> Result<Result<(), IndexRejection>, ClientError> {
        let client = &self.indexer.client;
        let mut scope =
            client.get_cached_config().audit_log.actors.find_certificate_scope(principal);
        if scope.is_none() {
            // The certificate may be newer than the configuration.
            scope = client
                .get_current_config()
                .await?
                .audit_log
                .actors
                .find_certificate_scope(principal);
        }
        if scope.as_ref().is_some_and(|scope| scope.expires_at_micros.is_some()) {
            self.clock.synchronize_time().await?;
        }
        let Some(scope) = scope.filter(|scope| !self.clock.is_expired(scope)) else {
            return Ok(Err(IndexRejection::Revoked));
        };
        let permission = match *query {
            IndexQuery::GetProgress | IndexQuery::CheckStore => Ok(()),
            IndexQuery::ListEntries(account, _) | IndexQuery::SumEntries(account) => scope
                .check_action(Action::Read)
                .and(scope.can_read_account(account).then_some(()).ok_or(Denial::Account(account))),
            IndexQuery::FindReference(..) => scope.check_all_accounts(),
        };
        Ok(permission.map_err(IndexRejection::Forbidden))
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
            Principal::Client { .. } | Principal::ScopedClient { .. } => return Ok(true),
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

    async fn answer_request(&self, request: IndexRequest) -> IndexResponse {
        let IndexRequest { lineage, partition, min_block, wait_time, period, query } = request;
        let indexer = &self.indexer;
        if lineage != indexer.lineage {
            return Err(IndexRejection::OtherLineage(indexer.lineage));
        }
        if partition != indexer.partition {
            return Err(IndexRejection::OtherPartition(indexer.partition));
        }
        let deadline = Instant::now() + wait_time.min(IDLE_TIMEOUT);
        let (mut progress, mut min_generation) = (indexer.progress.subscribe(), 0);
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
            if query == IndexQuery::GetProgress {
                return Ok((indexed_block, IndexAnswer::Progress));
            }
            let read_rows = move |store: &dyn Store| {
                IndexReader { store, indexed_block, gaps, partition }.answer_query(period, query)
            };
            let permit = self.query_permits.acquire().await;
            let answer = indexer.access_store(read_rows).await;
            drop(permit);
            // The check comes last, so that it covers a loss during the query.
            let check = indexer.access_store(|store| store.check_integrity());
            let check_result = self.integrity_check.run_check(check).await;
            let error = match (check_result, answer) {
                _ if progress.borrow().generation != generation => {
                    StoreError::Changed("it failed during the query".to_owned()).into()
                }
                (Err(error), _) => error,
                (Ok(()), Err(QueryError::Store(error))) => error.into(),
                (Ok(()), Err(QueryError::BlocksLost(lost))) => {
                    return Err(IndexRejection::BlocksLost(lost));
                }
                (Ok(()), Ok(answer)) => return Ok((indexed_block, answer)),
            };
            if !matches!(*error, StoreError::Changed(_)) || Instant::now() >= deadline {
                return Err(IndexRejection::Store(error.to_string()));
            }
            min_generation = generation + 1;
        }
    }
}
