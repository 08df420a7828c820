//! A lock that passes to its oldest and its newest waiter alternately.
//!
//! In arrival order, a backlog above the callers' timeout would serve each request just before its
//! caller disconnects. Here half of the service goes to new requests, and no request starves.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::oneshot;

#[derive(Default)]
pub(crate) struct AlternatingLock(Mutex<LockState>);

#[derive(Default)]
struct LockState {
    last_id: u64,
    holder_id: Option<u64>,
    waiters: BTreeMap<u64, oneshot::Sender<()>>,
    is_newest_next: bool,
}

/// Also exists during the wait, so that a cancelled waiter leaves the queue.
pub(crate) struct LockGuard<'a> {
    lock: &'a AlternatingLock,
    id: u64,
}

impl AlternatingLock {
    /// Cancel safe.
    pub async fn acquire_guard(&self) -> LockGuard<'_> {
        let (sender, receiver) = oneshot::channel();
        let guard = {
            let mut state = self.lock_state();
            state.last_id += 1;
            let id = state.last_id;
            state.waiters.insert(id, sender);
            state.select_holder();
            LockGuard { lock: self, id }
        };
        receiver.await.expect("only the guard removes a waiter without waking it");
        guard
    }

    fn lock_state(&self) -> MutexGuard<'_, LockState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl LockState {
    fn select_holder(&mut self) {
        if self.holder_id.is_some() {
            return;
        }
        let waiter =
            if self.is_newest_next { self.waiters.pop_last() } else { self.waiters.pop_first() };
        if let Some((id, sender)) = waiter {
            (self.holder_id, self.is_newest_next) = (Some(id), !self.is_newest_next);
            _ = sender.send(());
        }
    }
}

impl Drop for LockGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.lock.lock_state();
        state.waiters.remove(&self.id);
        state.holder_id.take_if(|id| *id == self.id);
        state.select_holder();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn lock_alternates_and_skips_cancelled_waiters() {
        let lock = AlternatingLock::default();
        let first_guard = lock.acquire_guard().now_or_never().unwrap();
        let mut waiters =
            BTreeMap::from_iter((0..6).map(|index| (index, Box::pin(lock.acquire_guard()))));
        assert!(waiters.values_mut().all(|waiter| waiter.now_or_never().is_none()));
        waiters.remove(&0);
        drop(first_guard);
        // This waiter holds the lock, but has not been polled.
        waiters.remove(&5);
        for index in [1, 4, 2, 3] {
            let _guard = waiters.remove(&index).unwrap().now_or_never().unwrap();
            assert!(waiters.values_mut().all(|waiter| waiter.now_or_never().is_none()));
        }
    }
}
