//! Fetches the cluster's tokens for all threads of a gateway.
//!
//! It has its own thread and client. A fetch takes three round trips, so on a thread or a connection
//! with a backlog of requests it would outlast its lease, and no operation would be sent.
//! It fetches on demand, so an idle gateway reads no tokens.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use mergeledger_client::{Client, ClientError, ClientOptions, LedgerClock, Profile};
use mergeledger_types::Scope;
use tokio::runtime::Builder;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::limits::TOKEN_LEASE;
use crate::shared_call::SharedCall;
use crate::token_cache::CallerTable;

/// Bounds the load that requests with unknown tokens can put on the cluster.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) const RENEWAL_AGE: Duration = TOKEN_LEASE.checked_div(2).unwrap();

pub(crate) struct TokenFetcher {
    client: Client,
    clock: LedgerClock,
    fetches: SharedCall<Result<(), ClientError>>,
    tables: Mutex<Vec<Arc<CallerTable>>>,
    write_signal: Notify,
}

impl TokenFetcher {
    /// After a success, the thread lasts until the process exits.
    pub async fn start_thread(
        profile: Profile,
        options: ClientOptions,
    ) -> Result<Arc<Self>, ClientError> {
        let (mut sender, receiver) = oneshot::channel();
        let run_fetcher = async move || {
            let result = tokio::select! {
                result = Client::connect(&profile, options) => result.map(Self::new),
                () = sender.closed() => return,
            };
            if let (Ok(()), Ok(fetcher)) = (sender.send(result.clone()), result) {
                fetcher.serve_requests().await;
            }
        };
        let spawn_thread = || {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            thread::Builder::new().name("tokens".into()).spawn(move || {
                runtime.block_on(run_fetcher());
                runtime.shutdown_background();
            })
        };
        // After a failure, `sender` is dropped, and the next request tries again.
        _ = spawn_thread();
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }

    fn new(client: Client) -> Arc<Self> {
        let (fetches, tables, write_signal) = Default::default();
        let clock = LedgerClock::new(client.clone());
        Arc::new(Self { client, clock, fetches, tables, write_signal })
    }

    /// Each later fetch updates `table`.
    pub fn add_table(&self, table: Arc<CallerTable>) {
        self.lock_tables().push(table);
    }

    pub fn is_expired(&self, scope: &Scope) -> bool {
        self.clock.is_expired(scope)
    }

    /// Returns once all tables have the tokens of a fetch that has started after this call.
    pub async fn fetch_tokens(&self) -> Result<(), ClientError> {
        let fetch = self.fetches.wait_for_result(Instant::now());
        timeout(self.client.get_timeout(), fetch).await.map_err(|_| ClientError::Timeout)?
    }

    /// Starts a fetch unless one has started within [`RENEWAL_AGE`]. After a failure the lease
    /// expires, and the next request reports the error.
    pub fn request_renewal(&self, now: Instant) {
        self.fetches.request_call(now - RENEWAL_AGE);
    }

    /// Must follow the first pending write of a table.
    pub fn start_periodic_renewal(&self) {
        self.write_signal.notify_one();
    }

    async fn serve_requests(&self) {
        tokio::join!(
            self.fetches.serve_requests(MIN_FETCH_INTERVAL, |time| self.update_tables(time)),
            self.renew_periodically(),
        );
    }

    async fn renew_periodically(&self) {
        loop {
            self.write_signal.notified().await;
            while self.lock_tables().iter().any(|table| table.has_pending_writes()) {
                self.request_renewal(Instant::now());
                sleep(MIN_FETCH_INTERVAL).await;
            }
        }
    }

    async fn update_tables(&self, fetch_time: Instant) -> Result<(), ClientError> {
        // Without the barrier, a lagging or isolated node could renew the lease with old tokens. The lease
        // starts at `fetch_time`, because a reply can be of any age after a pause or a delay in the network.
        let config = self.client.get_confirmed_config().await?;
        let mut scopes = config.tokens.iter().filter_map(|token| token.scope.as_ref());
        if scopes.any(|scope| scope.expires_at_micros.is_some()) {
            self.clock.synchronize_time().await?;
        }
        let tables = self.lock_tables().clone();
        tables.iter().for_each(|table| table.install_tokens(&config, fetch_time));
        Ok(())
    }

    fn lock_tables(&self) -> MutexGuard<'_, Vec<Arc<CallerTable>>> {
        self.tables.lock().expect("no holder of the lock panics")
    }
}
