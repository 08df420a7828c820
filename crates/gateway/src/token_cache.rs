//! The gateway's copy of the cluster's tokens.
//!
//! Tokens are part of the cluster configuration. The gateway trusts a copy of them for one
//! [`TOKEN_LEASE`], which bounds the delay of a revocation, and fails closed without a fresh copy.
//! It fetches on demand, so an idle gateway sends nothing.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use mergeledger_client::{Client, ClientError};
use mergeledger_types::Role;
use tokio::{sync::Mutex, time::timeout};

use crate::{limits::TOKEN_LEASE, pacer::BatchPacer};

/// Bounds the load that requests with unknown tokens can put on the cluster.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// A token, and the state that its requests share.
#[derive(Clone)]
pub(crate) struct Caller {
    pub role: Role,
    pub secret_hash: [u8; 32],
    /// Has its own queue, and a fair share of the gateway's credit.
    pub client: Client,
    pub pacer: Arc<BatchPacer>,
}

#[derive(Clone)]
pub(crate) struct TokenCache {
    client: Client,
    node_core_count: Option<NonZeroUsize>,
    snapshot: Arc<RwLock<TokenSnapshot>>,
    /// Held during a fetch, so that concurrent requests share it.
    fetch_lock: Arc<Mutex<()>>,
}

#[derive(Default)]
struct TokenSnapshot {
    /// When the fetch started.
    fetch_time: Option<Instant>,
    callers: HashMap<[u8; 32], Caller>,
}

impl TokenCache {
    pub fn new(client: Client, node_core_count: Option<NonZeroUsize>) -> Self {
        Self { client, node_core_count, snapshot: Arc::default(), fetch_lock: Arc::default() }
    }

    pub async fn find_caller(&self, secret_hash: &[u8; 32]) -> Result<Option<Caller>, ClientError> {
        let arrival_time = Instant::now();
        if let (Some(fetch_time), Some(caller)) = self.read_snapshot(secret_hash) {
            let age = arrival_time.saturating_duration_since(fetch_time);
            if age < TOKEN_LEASE {
                if age > TOKEN_LEASE / 2 {
                    self.renew_in_background();
                }
                return Ok(Some(caller));
            }
        }
        // The token may be newer than the snapshot, so only a later fetch can reject it.
        let fetch = timeout(FETCH_TIMEOUT, self.fetch_after(arrival_time));
        fetch.await.map_err(|_| ClientError::Timeout)??;
        Ok(self.read_snapshot(secret_hash).1)
    }

    /// Fetches the tokens unless their lease is still valid.
    pub async fn ensure_lease(&self) -> Result<(), ClientError> {
        let fetch_time = self.lock_snapshot().fetch_time;
        if fetch_time.is_some_and(|time| time.elapsed() < TOKEN_LEASE) {
            return Ok(());
        }
        self.fetch_after(Instant::now()).await
    }

    fn read_snapshot(&self, secret_hash: &[u8; 32]) -> (Option<Instant>, Option<Caller>) {
        let snapshot = self.lock_snapshot();
        (snapshot.fetch_time, snapshot.callers.get(secret_hash).cloned())
    }

    fn lock_snapshot(&self) -> RwLockReadGuard<'_, TokenSnapshot> {
        self.snapshot.read().expect("no holder of the lock panics")
    }

    fn renew_in_background(&self) {
        if let Ok(guard) = self.fetch_lock.clone().try_lock_owned() {
            let cache = self.clone();
            tokio::spawn(async move {
                // After a failure the lease expires, and the next request reports the error.
                let _ = timeout(TOKEN_LEASE / 2, cache.fetch_snapshot()).await;
                drop(guard);
            });
        }
    }

    async fn fetch_after(&self, earliest_time: Instant) -> Result<(), ClientError> {
        let _guard = self.fetch_lock.lock().await;
        let last_fetch_time = self.lock_snapshot().fetch_time;
        match last_fetch_time {
            Some(fetch_time) if fetch_time >= earliest_time => return Ok(()),
            Some(fetch_time) => {
                tokio::time::sleep(MIN_FETCH_INTERVAL.saturating_sub(fetch_time.elapsed())).await;
            }
            None => {}
        }
        self.fetch_snapshot().await
    }

    async fn fetch_snapshot(&self) -> Result<(), ClientError> {
        let fetch_time = Some(Instant::now());
        // With `get_config`, a lagging or isolated node could renew the lease with old tokens.
        let config = self.client.get_current_config().await?;
        let mut snapshot = self.snapshot.write().expect("no holder of the lock panics");
        let callers = config.tokens.iter().map(|token| {
            let (role, secret_hash) = (token.role, token.secret_hash);
            let (client, pacer) = match snapshot.callers.remove(&secret_hash) {
                Some(caller) => (caller.client, caller.pacer),
                None => {
                    (self.client.create_caller(), Arc::new(BatchPacer::new(self.node_core_count)))
                }
            };
            (secret_hash, Caller { role, secret_hash, client, pacer })
        });
        *snapshot = TokenSnapshot { fetch_time, callers: callers.collect() };
        Ok(())
    }
}
