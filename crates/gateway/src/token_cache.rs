//! One thread's copy of the cluster's tokens.
//!
//! Tokens are part of the cluster configuration. The gateway trusts a copy of them for one
//! [`TOKEN_LEASE`], which bounds the delay of a revocation, and fails closed without a fresh copy.
//!
//! The client's queue is under the same lease. So wherever an operation has waited, it is sent only
//! while a fresh copy has its token.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Instant;

use foldhash::HashMap;
use mergeledger_client::{Client, ClientError, ClusterConfig};
use mergeledger_types::{Account, AccountId, Credential, Scope};
use tokio::sync::Mutex;

use crate::body_budget::{BodyBudgets, TokenBudget};
use crate::limits::TOKEN_LEASE;
use crate::overload::{LoadShedder, TokenLoad};
use crate::token_fetcher::{RENEWAL_AGE, TokenFetcher};

/// A token, and the state that its requests share.
#[derive(Clone)]
pub(crate) struct Caller {
    pub secret_hash: [u8; 32],
    /// Has the token's scope, its own queue, and a fair share of the gateway's credit. It is closed
    /// when the token is revoked.
    pub client: Client,
    pub budget: Arc<TokenBudget>,
    pub load: Arc<TokenLoad>,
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

pub(crate) struct TokenCache {
    fetcher: Arc<TokenFetcher>,
    table: Arc<CallerTable>,
}

/// The callers of one client. The fetcher's thread updates them.
pub(crate) struct CallerTable {
    client: Client,
    budgets: BodyBudgets,
    shedder: Arc<LoadShedder>,
    snapshot: RwLock<TokenSnapshot>,
    pending_write_count: AtomicUsize,
}

/// The fetcher renews the lease while this exists.
pub(crate) struct LeaseRenewal<'a>(&'a CallerTable);

#[derive(Default)]
struct TokenSnapshot {
    /// When the fetch started.
    fetch_time: Option<Instant>,
    callers: HashMap<[u8; 32], Arc<Caller>>,
}

impl TokenCache {
    pub fn new(client: Client, budgets: BodyBudgets, fetcher: Arc<TokenFetcher>) -> Self {
        let (snapshot, pending_write_count) = Default::default();
        let shedder = LoadShedder::new(client.clone());
        let table =
            Arc::new(CallerTable { client, budgets, shedder, snapshot, pending_write_count });
        fetcher.add_table(Arc::clone(&table));
        Self { fetcher, table }
    }

    /// After `None`, only [`Self::find_caller`] can decide.
    pub fn find_cached_caller(&self, secret_hash: &[u8; 32], now: Instant) -> Option<Arc<Caller>> {
        let (fetch_time, caller) = self.read_snapshot(secret_hash);
        let age = now.saturating_duration_since(fetch_time?);
        let caller = caller.filter(|_| age < TOKEN_LEASE)?;
        if age > RENEWAL_AGE {
            self.fetcher.request_renewal(now);
        }
        Some(caller)
    }

    /// Returns the share of a token that was valid at the last fetch, of any age.
    pub fn find_token_budget(&self, secret_hash: &[u8; 32]) -> Option<Arc<TokenBudget>> {
        self.read_snapshot(secret_hash).1.map(|caller| Arc::clone(&caller.budget))
    }

    pub async fn find_caller(
        &self,
        secret_hash: &[u8; 32],
    ) -> Result<Option<Arc<Caller>>, ClientError> {
        if let Some(caller) = self.find_cached_caller(secret_hash, Instant::now()) {
            return Ok(Some(caller));
        }
        // The token may be newer than the snapshot, so only a later fetch can reject it.
        self.fetcher.fetch_tokens().await?;
        Ok(self.read_snapshot(secret_hash).1)
    }

    /// Fetches the tokens unless their lease is still valid.
    pub async fn ensure_lease(&self) -> Result<(), ClientError> {
        let fetch_time = self.table.lock_snapshot().fetch_time;
        if fetch_time.is_some_and(|time| time.elapsed() < TOKEN_LEASE) {
            return Ok(());
        }
        self.fetcher.fetch_tokens().await
    }

    /// Renews the lease until the result is dropped.
    pub fn maintain_lease(&self) -> LeaseRenewal<'_> {
        if self.table.pending_write_count.fetch_add(1, SeqCst) == 0 {
            self.fetcher.start_periodic_renewal();
        }
        LeaseRenewal(&self.table)
    }

    fn read_snapshot(&self, secret_hash: &[u8; 32]) -> (Option<Instant>, Option<Arc<Caller>>) {
        let snapshot = self.table.lock_snapshot();
        let caller =
            snapshot.callers.get(secret_hash).filter(|it| !self.fetcher.is_expired(it.get_scope()));
        (snapshot.fetch_time, caller.cloned())
    }
}

impl Drop for LeaseRenewal<'_> {
    fn drop(&mut self) {
        self.0.pending_write_count.fetch_sub(1, SeqCst);
    }
}

impl CallerTable {
    pub fn has_pending_writes(&self) -> bool {
        self.pending_write_count.load(SeqCst) > 0
    }

    /// Closes the callers of revoked tokens, and only then lets the client send under the new lease.
    pub fn install_tokens(&self, config: &ClusterConfig, fetch_time: Instant) {
        // The handlers read actors and indexers from the client's configuration.
        self.client.install_config(config);
        let actors = config.audit_log.actors.iter_actors();
        let actor_ids: HashMap<_, _> = actors
            .filter_map(|(id, actor)| match &actor.credential {
                Credential::Token { name } if !actor.is_revoked => Some((name, id)),
                _ => None,
            })
            .collect();
        let mut snapshot = self.snapshot.write().expect("no holder of the lock panics");
        let callers = config.tokens.iter().map(|token| {
            let secret_hash = token.secret_hash;
            let old_caller = snapshot.callers.remove(&secret_hash).map(Arc::unwrap_or_clone);
            let caller = old_caller.unwrap_or_else(|| self.create_caller(secret_hash));
            // During an upgrade, a token has no actor yet.
            let actor = actor_ids.get(&token.name).copied().unwrap_or_default();
            let client = caller.client.with_token(actor, token.get_scope());
            (secret_hash, Arc::new(Caller { client, ..caller }))
        });
        let new_snapshot =
            TokenSnapshot { fetch_time: Some(fetch_time), callers: callers.collect() };
        let revoked_callers = std::mem::replace(&mut *snapshot, new_snapshot).callers;
        revoked_callers.values().for_each(|caller| caller.client.close_caller());
        self.client.set_submission_lease(fetch_time + TOKEN_LEASE);
    }

    fn create_caller(&self, secret_hash: [u8; 32]) -> Caller {
        Caller {
            secret_hash,
            client: self.client.create_caller(),
            budget: self.budgets.create_token_budget(secret_hash),
            load: self.shedder.create_token_load(),
            slice_lock: Arc::default(),
        }
    }

    fn lock_snapshot(&self) -> RwLockReadGuard<'_, TokenSnapshot> {
        self.snapshot.read().expect("no holder of the lock panics")
    }
}
