//! The gateway's copy of the cluster's tokens.
//!
//! Tokens are part of the cluster configuration. The gateway trusts a copy of them for one
//! [`TOKEN_LEASE`], which bounds the delay of a revocation, and fails closed without a fresh copy.
//! It fetches on demand, so an idle gateway sends nothing.
//!
//! The client's queue is under the same lease. So wherever an operation has waited, it is sent only
//! while a fresh copy has its token.

use std::sync::{Arc, RwLock, RwLockReadGuard, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mergeledger_client::{Client, ClientError, LedgerClock};
use mergeledger_types::{Account, AccountId, Credential, Scope};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::body_budget::{BodyBudgets, TokenBudget};
use crate::{limits::TOKEN_LEASE, token_lease::TokenLease};

/// Bounds the load that requests with unknown tokens can put on the cluster.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);

const RENEWAL_AGE: Duration = TOKEN_LEASE.checked_div(2).unwrap();

/// A token, and the state that its requests share.
pub(crate) struct Caller {
    pub secret_hash: [u8; 32],
    /// Has the token's scope, its own queue, and a fair share of the gateway's credit. It is closed
    /// when the token is revoked.
    pub client: Client,
    pub budget: Arc<TokenBudget>,
    /// Held by the one batch that is being submitted in slices.
    pub slice_lock: Arc<Mutex<()>>,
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

#[derive(Clone)]
pub(crate) struct TokenCache {
    client: Client,
    clock: LedgerClock,
    budgets: BodyBudgets,
    snapshot: Arc<RwLock<TokenSnapshot>>,
    lease: Arc<TokenLease>,
    /// Held during a fetch, so that concurrent requests share it.
    fetch_lock: Arc<Mutex<()>>,
    renewal: Arc<std::sync::Mutex<Weak<LeaseRenewal>>>,
}

/// A task renews the lease while this exists.
pub(crate) struct LeaseRenewal;

#[derive(Default)]
struct TokenSnapshot {
    /// When the fetch started.
    fetch_time: Option<Instant>,
    callers: HashMap<[u8; 32], Arc<Caller>>,
}

impl TokenCache {
    pub fn new(client: Client, budgets: BodyBudgets) -> Self {
        let (snapshot, lease, fetch_lock, renewal) = Default::default();
        let clock = LedgerClock::new(client.clone());
        Self { client, clock, budgets, snapshot, lease, fetch_lock, renewal }
    }

    /// After `None`, only [`Self::find_caller`] can decide.
    pub fn find_cached_caller(&self, secret_hash: &[u8; 32], now: Instant) -> Option<Arc<Caller>> {
        let (fetch_time, caller) = self.read_snapshot(secret_hash);
        let age = now.saturating_duration_since(fetch_time?);
        let caller = caller.filter(|_| age < TOKEN_LEASE)?;
        if age > RENEWAL_AGE {
            self.renew_in_background();
        }
        Some(caller)
    }

    pub async fn find_caller(
        &self,
        secret_hash: &[u8; 32],
    ) -> Result<Option<Arc<Caller>>, ClientError> {
        let arrival_time = Instant::now();
        if let Some(caller) = self.find_cached_caller(secret_hash, arrival_time) {
            return Ok(Some(caller));
        }
        // The token may be newer than the snapshot, so only a later fetch can reject it.
        let fetch = timeout(self.client.get_timeout(), self.fetch_after(arrival_time));
        fetch.await.map_err(|_| ClientError::Timeout)??;
        Ok(self.read_snapshot(secret_hash).1)
    }

    /// Returns whether a token that [`Self::find_caller`] accepted for a request is still valid.
    pub async fn recheck_token(&self, secret_hash: &[u8; 32]) -> Result<bool, ClientError> {
        if self.lease.confirm_config(self.client.get_quorum_config()).await {
            let config = self.client.get_cached_config();
            return Ok(config.tokens.iter().any(|token| {
                token.secret_hash == *secret_hash && !self.clock.is_expired(&token.get_scope())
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

    /// Renews the lease until the result is dropped.
    pub fn maintain_lease(&self) -> Arc<LeaseRenewal> {
        let mut current = self.renewal.lock().expect("no holder of the lock panics");
        current.upgrade().unwrap_or_else(|| {
            let renewal = Arc::new(LeaseRenewal);
            *current = Arc::downgrade(&renewal);
            tokio::spawn(self.clone().renew_periodically(Arc::downgrade(&renewal)));
            renewal
        })
    }

    /// Each pending write maintains the lease.
    pub fn has_pending_writes(&self) -> bool {
        self.renewal.lock().expect("no holder of the lock panics").strong_count() > 0
    }

    async fn renew_periodically(self, renewal: Weak<LeaseRenewal>) {
        while renewal.strong_count() > 0 {
            self.renew_in_background();
            sleep(MIN_FETCH_INTERVAL).await;
        }
    }

    fn read_snapshot(&self, secret_hash: &[u8; 32]) -> (Option<Instant>, Option<Arc<Caller>>) {
        let snapshot = self.lock_snapshot();
        let caller =
            snapshot.callers.get(secret_hash).filter(|it| !self.clock.is_expired(it.get_scope()));
        (snapshot.fetch_time, caller.cloned())
    }

    fn lock_snapshot(&self) -> RwLockReadGuard<'_, TokenSnapshot> {
        self.snapshot.read().expect("no holder of the lock panics")
    }

    /// Starts a fetch if the snapshot is older than [`RENEWAL_AGE`].
    fn renew_in_background(&self) {
        let fetch_time = self.lock_snapshot().fetch_time;
        if fetch_time.is_none_or(|time| time.elapsed() > RENEWAL_AGE)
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
        let mut scopes = config.tokens.iter().filter_map(|token| token.scope.as_ref());
        if scopes.any(|scope| scope.expires_at_micros.is_some()) {
            self.clock.synchronize_time().await?;
        }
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
            let (client, budget, slice_lock) = match snapshot.callers.remove(&secret_hash) {
                Some(old) => (old.client.clone(), old.budget.clone(), old.slice_lock.clone()),
                None => {
                    let budget = self.budgets.create_token_budget(secret_hash);
                    (self.client.create_caller(), budget, Arc::default())
                }
            };
            // During an upgrade, a token has no actor yet.
            let actor = actor_ids.get(&token.name).copied().unwrap_or_default();
            let client = client.with_token(actor, token.get_scope());
            (secret_hash, Arc::new(Caller { secret_hash, client, budget, slice_lock }))
        });
        let new_snapshot =
            TokenSnapshot { fetch_time: Some(fetch_time), callers: callers.collect() };
        let revoked_callers = std::mem::replace(&mut *snapshot, new_snapshot).callers;
        revoked_callers.values().for_each(|caller| caller.client.close_caller());
        self.client.set_submission_lease(expiry_time);
        Ok(())
    }
}
