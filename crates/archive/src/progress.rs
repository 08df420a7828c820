//! Limits the time for which a request may move no bytes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

const MIN_SLOW_REQUEST_DURATION: Duration = Duration::from_secs(1);

/// Clones share their count.
#[derive(Clone, Debug)]
pub struct ProgressMonitor {
    pub timeout: Duration,
    slow_transfer_count: Arc<AtomicU64>,
}

impl ProgressMonitor {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, slow_transfer_count: Arc::default() }
    }

    pub fn record_transfer(&self, request_start_time: Instant) {
        if request_start_time.elapsed() >= MIN_SLOW_REQUEST_DURATION {
            self.slow_transfer_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn get_slow_transfer_count(&self) -> u64 {
        self.slow_transfer_count.load(Ordering::Relaxed)
    }

    pub fn create_timeout_error(&self) -> io::Error {
        let message = format!("the request made no progress for {:?}", self.timeout);
        io::Error::new(io::ErrorKind::TimedOut, message)
    }
}
