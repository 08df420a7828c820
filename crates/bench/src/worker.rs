//! The state of one thread that lasts for all steps.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use mergeledger_checker::HistoryWriter;
use mergeledger_client::{Client, ClientError, ClientOptions, Profile};

use crate::BenchError;
use crate::arguments::HttpOptions;
use crate::assignment::ClientRange;
use crate::caller::Caller;
use crate::duplicates::DuplicateSource;
use crate::http::{HttpPool, HttpTargets};
use crate::session::Session;

/// Limits the TLS handshakes that a node sees at once.
const CONCURRENT_CONNECT_COUNT: usize = 4;

pub struct Worker {
    /// Creates wallets, resolves unknown results and records the history.
    pub session: Session,
    pub clients: ClientRange,
    pub callers: Vec<Caller>,
    /// Set only over HTTP.
    pub batch_size: Option<u64>,
    duplicates: Mutex<DuplicateSource>,
}

impl Worker {
    /// Consecutive clients, over all generators, use consecutive rows.
    pub async fn connect(
        (profile, timeout): (Profile, Duration),
        http: HttpOptions,
        clients: ClientRange,
        row_count: u8,
        history: Option<Arc<HistoryWriter>>,
    ) -> Result<Self, BenchError> {
        let is_http = !http.http_url.is_empty();
        let indices = clients.indices.clone().take(if is_http { 1 } else { usize::MAX });
        let connections = stream::iter(indices)
            .map(|index| connect_client(&profile, timeout, (index % u64::from(row_count)) as u8));
        let native_clients: Vec<_> =
            connections.buffered(CONCURRENT_CONNECT_COUNT).try_collect().await?;
        let session = Session { client: native_clients[0].clone(), history };
        let callers = if is_http {
            let targets = Arc::new(HttpTargets::new(&http, &profile.credentials)?);
            vec![Caller::Http(HttpPool::connect(targets, clients.clone()).await?)]
        } else {
            native_clients.into_iter().map(Caller::Native).collect()
        };
        let batch_size = is_http.then_some(http.batch_size);
        Ok(Self { session, clients, callers, batch_size, duplicates: Mutex::default() })
    }

    pub fn count_sent_operations(&self) -> u64 {
        // Over HTTP, the session's client is not among the callers.
        let session_count = self.session.client.get_statistics().sent_operation_count;
        self.callers.iter().map(Caller::count_sent_operations).sum::<u64>()
            + self.batch_size.map_or(0, |_| session_count)
    }

    pub fn lock_duplicates(&self) -> MutexGuard<'_, DuplicateSource> {
        self.duplicates.lock().expect("no task panics while it holds the lock")
    }
}

pub async fn connect_client(
    profile: &Profile,
    timeout: Duration,
    row: u8,
) -> Result<Client, ClientError> {
    let preferred_row = profile.region.is_none().then_some(row);
    let options = ClientOptions { timeout, preferred_row, ..ClientOptions::default() };
    let client = Client::connect(profile, options).await?;
    // A client connects to a node on first use, which would put the TLS handshakes into the step.
    client.get_node_statuses().await;
    Ok(client)
}
