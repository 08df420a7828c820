//! Bounds one kind of an HTTP caller's requests in flight, as a library does.
//!
//! Further items wait, and then fill whole batches. Without the bound, an overloaded gateway got
//! every rejected request again each second, and those retries displaced all other work.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub struct Window {
    usage: Arc<Usage>,
    max_request_count: usize,
    max_item_count: usize,
}

#[derive(Default)]
struct Usage {
    request_count: AtomicUsize,
    item_count: AtomicUsize,
}

/// Occupies the window until it is dropped.
pub struct WindowPermit {
    usage: Arc<Usage>,
    item_count: usize,
}

impl Window {
    pub fn new(max_request_count: usize, max_item_count: usize) -> Self {
        Self { usage: Arc::default(), max_request_count, max_item_count }
    }

    pub fn try_acquire_permit(&self, item_count: usize) -> Option<WindowPermit> {
        let usage = &self.usage;
        if usage.request_count.load(Relaxed) >= self.max_request_count
            || usage.item_count.load(Relaxed) + item_count > self.max_item_count
        {
            return None;
        }
        usage.request_count.fetch_add(1, Relaxed);
        usage.item_count.fetch_add(item_count, Relaxed);
        Some(WindowPermit { usage: Arc::clone(usage), item_count })
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.usage.request_count.fetch_sub(1, Relaxed);
        self.usage.item_count.fetch_sub(self.item_count, Relaxed);
    }
}
