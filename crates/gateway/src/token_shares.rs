//! Each token's part of a resource, which all threads of a gateway share.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

/// By the token's secret hash. A share exists while it is in use.
pub(crate) struct TokenShares<T>(Mutex<HashMap<[u8; 32], Weak<T>>>);

impl<T> Default for TokenShares<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> TokenShares<T> {
    pub fn get_share(&self, secret_hash: [u8; 32], create_share: impl FnOnce() -> T) -> Arc<T> {
        let mut shares = self.0.lock().expect("no holder of the lock panics");
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let entry = shares.entry(secret_hash).or_default();
        let share = entry.upgrade().unwrap_or_else(|| Arc::new(create_share()));
        *entry = Arc::downgrade(&share);
        share
    }
}
