//! The gateway's copy of the cluster's tokens.
//!
//! Tokens are part of the cluster configuration. The gateway trusts a copy of them for one
//! [`TOKEN_LEASE`], which bounds the delay of a revocation, and fails closed without a fresh copy.
//! It fetches on demand, so an idle gateway sends nothing.
//!
//! The client's queue is under the same lease. So wherever an operation has waited, it is sent only
//! while a fresh copy has its token.

use std::collections::HashMap;
use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant, SystemTime};

use mergeledger_client::{Client, ClientError};
use mergeledger_types::{Account, AccountId, Credential, Scope};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::{limits::TOKEN_LEASE, pacer::BatchPacer, token_lease::TokenLease};

/// Bounds the load that requests with unknown tokens can put on the cluster.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);

/// A token, and the state that its requests share.
#[derive(Clone)]
pub(crate) struct Caller {
    pub secret_hash: [u8; 32],
    /// Has the token's scope, its own queue, and a fair share of the gateway's credit. It is closed
    /// when the token is revoked.
    pub client: Client,
    pub pacer: Arc<BatchPacer>,
}

impl Caller {
    pub fn get_scope(&self) -> &Scope {
        self.client.get_scope()
    }

    /// Removes the `accounts` that the token may not read, so that they look like missing ones.
    pub fn hide_accounts(&self, ids: &[AccountId], accounts: &mut [Option<Account>]) {
        for (&id, account) in ids.iter().zip(accounts) {
            account.take_if(|_| !self.get_scope().can_read_account(id));
        }
    }
}

fn is_expired(scope: &Scope) -> bool {
    let get_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    scope.expires_at_micros.is_some() && scope.is_expired(get_time())
}

#[derive(Clone)]
pub(crate) struct TokenCache {
    client: Client,
    node_core_count: Option<NonZeroUsize>,
    snapshot: Arc<RwLock<TokenSnapshot>>,
    lease: Arc<TokenLease>,
    /// Held during a fetch, so that concurrent requests share it.
    fetch_lock: Arc<Mutex<()>>,
    /// Held by the one pending write that renews the lease for all.
    renewal_lock: Arc<Mutex<()>>,
}

#[derive(Default)]
struct TokenSnapshot {
    /// When the fetch started.
    fetch_time: Option<Instant>,
    callers: HashMap<[u8; 32], Caller>,
}

impl TokenCache {
    pub fn new(client: Client, node_core_count: Option<NonZeroUsize>) -> Self {
        let (snapshot, lease, fetch_lock, renewal_lock) = Default::default();
        Self { client, node_core_count, snapshot, lease, fetch_lock, renewal_lock }
    }

    pub async fn find_caller(&self, secret_hash: &[u8; 32]) -> Result<Option<Caller>, ClientError> {
        let arrival_time = Instant::now();
        if let (Some(fetch_time), Some(caller)) = self.read_snapshot(secret_hash) {
            let age = arrival_time.saturating_duration_since(fetch_time);
            if age < TOKEN_LEASE {
                self.renew_in_background();
                return Ok(Some(caller));
            }
        }
        // The token may be newer than the snapshot, so only a later fetch can reject it.
        let fetch = timeout(self.client.get_timeout(), self.fetch_after(arrival_time));
        Box::pin(fetch).await.map_err(|_| ClientError::Timeout)??;
        Ok(self.read_snapshot(secret_hash).1)
    }

    /// Returns whether a token that [`Self::find_caller`] accepted for a request is still valid.
    pub async fn recheck_token(&self, secret_hash: &[u8; 32]) -> Result<bool, ClientError> {
        // The boxes keep these rare and large futures out of every request's.
        let quorum_read = async { Box::pin(self.client.get_quorum_config()).await };
        if self.lease.confirm_config(quorum_read).await {
            let config = self.client.get_cached_config();
            return Ok(config.tokens.iter().any(|token| {
                token.secret_hash == *secret_hash && !is_expired(&token.get_scope())
            }));
        }
        Ok(self.find_caller(secret_hash).await?.is_some())
    }

    /// Fetches the tokens unless their lease is still valid.
    pub async fn ensure_lease(&self) -> Result<(), ClientError> {
        let fetch_time = self.lock_snapshot().fetch_time;
        if fetch_time.is_some_and(|time| time.elapsed() < TOKEN_LEASE) {
            return Ok(());
        }
        self.fetch_after(Instant::now()).await
    }

    /// Renews the lease until the future is dropped.
    pub async fn maintain_lease(&self) -> Infallible {
        let _guard = self.renewal_lock.lock().await;
        loop {
            sleep(MIN_FETCH_INTERVAL).await;
            self.renew_in_background();
        }
    }

    fn read_snapshot(&self, secret_hash: &[u8; 32]) -> (Option<Instant>, Option<Caller>) {
        let snapshot = self.lock_snapshot();
        let caller = snapshot.callers.get(secret_hash).filter(|it| !is_expired(it.get_scope()));
        (snapshot.fetch_time, caller.cloned())
    }

    fn lock_snapshot(&self) -> RwLockReadGuard<'_, TokenSnapshot> {
        self.snapshot.read().expect("no holder of the lock panics")
    }

    /// Starts a fetch if half of the lease has passed.
    fn renew_in_background(&self) {
        let fetch_time = self.lock_snapshot().fetch_time;
        if fetch_time.is_none_or(|time| time.elapsed() > TOKEN_LEASE / 2)
            && let Ok(guard) = self.fetch_lock.clone().try_lock_owned()
        {
            // After a failure the lease expires, and the next request reports the error.
            self.spawn_fetch(guard);
        }
    }

    /// The fetch outlives the request that started it, so that later requests benefit from it.
    fn spawn_fetch(&self, guard: OwnedMutexGuard<()>) -> JoinHandle<Result<(), ClientError>> {
        let cache = self.clone();
        tokio::spawn(async move {
            let _guard = guard;
            cache.fetch_snapshot().await
        })
    }

    async fn fetch_after(&self, earliest_time: Instant) -> Result<(), ClientError> {
        let guard = self.fetch_lock.clone().lock_owned().await;
        let last_fetch_time = self.lock_snapshot().fetch_time;
        match last_fetch_time {
            Some(fetch_time) if fetch_time >= earliest_time => return Ok(()),
            Some(fetch_time) => {
                sleep(MIN_FETCH_INTERVAL.saturating_sub(fetch_time.elapsed())).await;
            }
            None => {}
        }
        self.spawn_fetch(guard).await.unwrap_or(Err(ClientError::Closed))
    }

    async fn fetch_snapshot(&self) -> Result<(), ClientError> {
        let fetch_time = Instant::now();
        // Without the barrier, a lagging or isolated node could renew the lease with old tokens.
        let barrier_read = self.client.get_current_config();
        let (config, expiry_time) =
            self.lease.fetch_config(barrier_read, self.client.get_quorum_config()).await?;
        let mut snapshot = self.snapshot.write().expect("no holder of the lock panics");
        let actors = config.audit_log.actors.iter_actors();
        let actor_ids: HashMap<_, _> = actors
            .filter_map(|(id, actor)| match &actor.credential {
                Credential::Token { name } if !actor.is_revoked => Some((name, id)),
                _ => None,
            })
            .collect();
        let callers = config.tokens.iter().map(|token| {
            let secret_hash = token.secret_hash;
            let (client, pacer) = match snapshot.callers.remove(&secret_hash) {
                Some(caller) => (caller.client, caller.pacer),
                None => {
                    (self.client.create_caller(), Arc::new(BatchPacer::new(self.node_core_count)))
                }
            };
            // During an upgrade, a token has no actor yet.
            let actor = actor_ids.get(&token.name).copied().unwrap_or_default();
            let client = client.with_token(actor, token.get_scope());
            (secret_hash, Caller { secret_hash, client, pacer })
        });
        let new_snapshot =
            TokenSnapshot { fetch_time: Some(fetch_time), callers: callers.collect() };
        let revoked_callers = std::mem::replace(&mut *snapshot, new_snapshot).callers;
        revoked_callers.values().for_each(|caller| caller.client.close_caller());
        self.client.set_submission_lease(expiry_time);
        Ok(())
    }
}
