//! Bounds the memory of the request bodies that are in progress, and each token's share of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::http::StatusCode;

use crate::limits::{
    MAX_BATCH_BODY_BYTES, MAX_LOOKUP_BODY_BYTES, MAX_PENDING_BATCH_BYTES, MAX_PENDING_LOOKUP_BYTES,
    MAX_PENDING_SINGLE_BYTES, MAX_SINGLE_BODY_BYTES,
};
use crate::problem::Problem;
use crate::token_shares::TokenShares;

/// A token holds at most this multiple of a pool's free bytes, so it cannot exhaust the pool, and
/// greedy tokens converge on equal shares.
const MAX_HELD_TO_FREE_RATIO: usize = 7;

/// The state of a pending read, with its HTTP stream. So reads take at most half of the requests
/// that the smallest server admits, and a flood of them is shed before any payment.
const READ_REQUEST_BYTES: usize = 8 << 10;

/// Until the reply is encoded, an ID and its answer hold about this much memory.
const ANSWER_BYTES: usize = 1 << 10;

/// The pools are separate, so that batches cannot block single requests, lookups no writes, and no
/// other role an administrator's freeze.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PoolKind {
    Batch,
    Lookup,
    Single,
    Admin,
    /// Of the requests that wait for a fetch of the tokens, or for their rejection.
    Waiting,
}

impl PoolKind {
    pub fn get_max_body_bytes(self) -> usize {
        match self {
            Self::Batch => MAX_BATCH_BODY_BYTES,
            Self::Lookup => MAX_LOOKUP_BODY_BYTES,
            Self::Single | Self::Admin | Self::Waiting => MAX_SINGLE_BODY_BYTES,
        }
    }

    fn get_pool_bytes(self) -> usize {
        match self {
            Self::Batch => MAX_PENDING_BATCH_BYTES,
            Self::Lookup => MAX_PENDING_LOOKUP_BYTES,
            Self::Single | Self::Admin | Self::Waiting => MAX_PENDING_SINGLE_BYTES,
        }
    }
}

/// The bytes in use, by [`PoolKind`].
type Usage = [AtomicUsize; 5];

/// Clones share the pools.
#[derive(Clone, Default)]
pub(crate) struct BodyBudgets {
    total_usage: Arc<Usage>,
    /// All unknown tokens together have the share of one token.
    anonymous_usage: Arc<Usage>,
    token_usages: Arc<TokenShares<Usage>>,
}

/// One thread's access to a token's share.
pub(crate) struct TokenBudget {
    total_usage: Arc<Usage>,
    token_usage: Arc<Usage>,
}

impl BodyBudgets {
    pub fn get_anonymous_budget(&self) -> Arc<TokenBudget> {
        let [total_usage, token_usage] = [&self.total_usage, &self.anonymous_usage].map(Arc::clone);
        Arc::new(TokenBudget { total_usage, token_usage })
    }

    pub fn create_token_budget(&self, secret_hash: [u8; 32]) -> Arc<TokenBudget> {
        let token_usage = self.token_usages.get_share(secret_hash, Usage::default);
        Arc::new(TokenBudget { total_usage: Arc::clone(&self.total_usage), token_usage })
    }
}

impl TokenBudget {
    pub fn create_permit(self: &Arc<Self>, kind: PoolKind) -> MemoryPermit {
        MemoryPermit { budget: Arc::clone(self), kind, byte_count: 0 }
    }

    /// `byte_count` is the size of the request's head and of its unread body.
    pub fn admit_wait(self: &Arc<Self>, byte_count: usize) -> Result<MemoryPermit, Problem> {
        let mut permit = self.create_permit(PoolKind::Waiting);
        permit.reserve_bytes(READ_REQUEST_BYTES + byte_count).map(|()| permit)
    }

    pub fn admit_read(self: &Arc<Self>, uri_bytes: usize) -> Result<MemoryPermit, Problem> {
        let mut permit = self.create_permit(PoolKind::Lookup);
        permit.reserve_bytes(READ_REQUEST_BYTES.max(uri_bytes)).map(|()| permit)
    }
}

/// One request's part of a pool, until it is dropped.
pub(crate) struct MemoryPermit {
    budget: Arc<TokenBudget>,
    kind: PoolKind,
    byte_count: usize,
}

impl MemoryPermit {
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), Problem> {
        let [total_bytes, token_bytes] =
            self.get_counters().map(|counter| counter.fetch_add(byte_count, Relaxed) + byte_count);
        self.byte_count += byte_count;
        let free_bytes = self.kind.get_pool_bytes().saturating_sub(total_bytes);
        if token_bytes > free_bytes * MAX_HELD_TO_FREE_RATIO {
            self.shrink_to(self.byte_count - byte_count);
            let detail = "too many requests are in progress; nothing was submitted";
            return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail));
        }
        Ok(())
    }

    pub fn reserve_answers(&mut self, id_count: usize) -> Result<(), Problem> {
        self.reserve_bytes(id_count * ANSWER_BYTES)
    }

    /// Moves up to `max_bytes` into a new permit.
    pub fn split_off(&mut self, max_bytes: usize) -> Self {
        let byte_count = self.byte_count.min(max_bytes);
        self.byte_count -= byte_count;
        Self { budget: Arc::clone(&self.budget), kind: self.kind, byte_count }
    }

    /// Returns all but `max_bytes` to the pool.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        let released_bytes = self.byte_count.saturating_sub(max_bytes);
        self.byte_count -= released_bytes;
        for counter in self.get_counters() {
            counter.fetch_sub(released_bytes, Relaxed);
        }
    }

    fn get_counters(&self) -> [&AtomicUsize; 2] {
        [&self.budget.total_usage, &self.budget.token_usage].map(|it| &it[self.kind as usize])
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
        let budgets = BodyBudgets::default();
        let [first, second] = [1, 2].map(|token| budgets.create_token_budget([token; 32]));
        let permits = Vec::from_iter(std::iter::from_fn(|| first.admit_read(0).ok()));
        assert_eq!(permits.len(), 28_672);
        assert!(second.admit_read(0).is_ok());
        assert!(first.create_permit(PoolKind::Single).reserve_bytes(MAX_SINGLE_BODY_BYTES).is_ok());
    }

    #[test]
    fn unknown_tokens_leave_memory_for_the_waits_of_a_known_one() {
        let budgets = BodyBudgets::default();
        let admit_request = || budgets.get_anonymous_budget().admit_wait(0).ok();
        let permits = Vec::from_iter(std::iter::from_fn(admit_request));
        assert_eq!(permits.len(), 14_336);
        assert!(budgets.create_token_budget([1; 32]).admit_wait(1 << 20).is_ok());
    }

    #[test]
    fn greedy_token_leaves_memory_for_others_on_any_thread() {
        let (budgets, unit_bytes) = (BodyBudgets::default(), MAX_PENDING_SINGLE_BYTES / 4096);
        let fill_permit = |token| {
            let mut permit =
                budgets.create_token_budget([token; 32]).create_permit(PoolKind::Single);
            while permit.reserve_bytes(unit_bytes).is_ok() {}
            permit
        };
        for _ in 0..2 {
            let permits = [1, 1, 2, 3].map(fill_permit);
            assert_eq!(permits.map(|permit| permit.byte_count / unit_bytes), [3584, 0, 448, 56]);
            assert!(budgets.total_usage.iter().all(|usage| usage.load(Relaxed) == 0));
        }
    }
}
