//! Bounds the memory of the request bodies that are in progress, and each token's share of it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use mergeledger_types::{Action, Actions};

use crate::limits::{
    MAX_LOOKUP_BODY_BYTES, MAX_PENDING_BATCH_BYTES, MAX_PENDING_LOOKUP_BYTES,
    MAX_PENDING_SINGLE_BYTES, MAX_SINGLE_BODY_BYTES,
};
use crate::problem::Problem;

/// A token holds at most this multiple of a pool's free bytes, so it cannot exhaust the pool, and
/// greedy tokens converge on equal shares.
const MAX_HELD_TO_FREE_RATIO: usize = 7;

/// The state of a pending read, with its HTTP stream. So reads take at most half of the requests
/// that the smallest server admits, and a flood of them is shed before any payment.
const READ_REQUEST_BYTES: usize = 8 << 10;

type SharedPool = Arc<Mutex<Pool>>;

pub(crate) struct Pool {
    free_bytes: usize,
    /// By the token's secret hash.
    held_bytes: HashMap<[u8; 32], usize>,
}

fn create_pool(free_bytes: usize) -> SharedPool {
    Arc::new(Mutex::new(Pool { free_bytes, held_bytes: HashMap::new() }))
}

/// The pools are separate, so that batches cannot block single requests, lookups no writes, and no
/// other role an administrator's freeze.
pub(crate) struct BodyBudgets {
    batches: SharedPool,
    lookups: SharedPool,
    single_requests: SharedPool,
    admin_requests: SharedPool,
}

impl BodyBudgets {
    pub fn new() -> Self {
        Self {
            batches: create_pool(MAX_PENDING_BATCH_BYTES),
            lookups: create_pool(MAX_PENDING_LOOKUP_BYTES),
            single_requests: create_pool(MAX_PENDING_SINGLE_BYTES),
            admin_requests: create_pool(MAX_PENDING_SINGLE_BYTES),
        }
    }

    pub fn admit_read(&self, secret_hash: [u8; 32]) -> Result<MemoryPermit, Problem> {
        let mut permit = MemoryPermit::new(&self.lookups, secret_hash);
        permit.reserve_bytes(READ_REQUEST_BYTES).map(|()| permit)
    }

    pub fn select_pool(&self, max_body_bytes: usize, actions: Actions) -> &SharedPool {
        match max_body_bytes {
            MAX_LOOKUP_BODY_BYTES => &self.lookups,
            _ if max_body_bytes > MAX_SINGLE_BODY_BYTES => &self.batches,
            _ if actions.contains(Action::UpdateAccount) => &self.admin_requests,
            _ => &self.single_requests,
        }
    }
}

/// One request's part of a pool, until it is dropped.
pub(crate) struct MemoryPermit {
    pool: SharedPool,
    secret_hash: [u8; 32],
    byte_count: usize,
}

impl MemoryPermit {
    pub fn new(pool: &SharedPool, secret_hash: [u8; 32]) -> Self {
        Self { pool: Arc::clone(pool), secret_hash, byte_count: 0 }
    }

    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), Problem> {
        let pool = &mut *self.pool.lock().expect("no holder of the lock panics");
        let held_bytes = pool.held_bytes.entry(self.secret_hash).or_default();
        let free_bytes = pool.free_bytes.saturating_sub(byte_count);
        if *held_bytes + byte_count > free_bytes * MAX_HELD_TO_FREE_RATIO {
            let detail = "too many requests are in progress; nothing was submitted";
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail));
        }
        *held_bytes += byte_count;
        self.byte_count += byte_count;
        pool.free_bytes = free_bytes;
        Ok(())
    }

    /// Returns all but `max_bytes` to the pool.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        let released_bytes = self.byte_count.saturating_sub(max_bytes);
        self.byte_count -= released_bytes;
        let mut pool = self.pool.lock().expect("no holder of the lock panics");
        pool.free_bytes += released_bytes;
        let held_bytes = pool.held_bytes.remove(&self.secret_hash).unwrap_or(0) - released_bytes;
        if held_bytes > 0 {
            pool.held_bytes.insert(self.secret_hash, held_bytes);
        }
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_of_reads_is_shed_and_leaves_memory_for_writes_and_other_tokens() {
        let budgets = BodyBudgets::new();
        let permits = Vec::from_iter(std::iter::from_fn(|| budgets.admit_read([1; 32]).ok()));
        assert_eq!(permits.len(), 28_672);
        assert!(budgets.admit_read([2; 32]).is_ok());
        let pool = budgets.select_pool(MAX_SINGLE_BODY_BYTES, Action::Read.into());
        assert!(MemoryPermit::new(pool, [1; 32]).reserve_bytes(MAX_SINGLE_BODY_BYTES).is_ok());
    }

    #[test]
    fn greedy_token_leaves_memory_for_others() {
        let pool = create_pool(6400);
        let fill_permit = |token| {
            let mut permit = MemoryPermit::new(&pool, [token; 32]);
            while permit.reserve_bytes(1).is_ok() {}
            permit
        };
        for _ in 0..2 {
            let permits = [1, 1, 2, 3].map(fill_permit);
            assert_eq!(permits.map(|permit| permit.byte_count), [5600, 0, 700, 87]);
            assert!(pool.lock().unwrap().held_bytes.is_empty());
        }
    }
}
