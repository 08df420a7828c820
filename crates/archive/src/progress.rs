//! Limits the time for which a request may move no bytes.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const MIN_SLOW_REQUEST_DURATION: Duration = Duration::from_secs(1);

/// Clones share their state.
#[derive(Clone, Debug)]
pub struct ProgressMonitor {
    pub timeout: Duration,
    activity: Arc<Mutex<Activity>>,
}

#[derive(Debug)]
struct Activity {
    slow_transfer_count: u64,
    pending_request_count: usize,
    /// Of the last transfer, or of the first request after a time without any.
    progress_time: Instant,
}

impl ProgressMonitor {
    pub fn new(timeout: Duration) -> Self {
        let activity = Activity {
            slow_transfer_count: 0,
            pending_request_count: 0,
            progress_time: Instant::now(),
        };
        Self { timeout, activity: Arc::new(Mutex::new(activity)) }
    }

    pub fn track_request<T>(&self, run_request: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let mut activity = self.lock_activity();
        if activity.pending_request_count == 0 {
            activity.progress_time = Instant::now();
        }
        activity.pending_request_count += 1;
        drop(activity);
        let result = run_request();
        let mut activity = self.lock_activity();
        activity.pending_request_count -= 1;
        if result.is_ok() {
            activity.progress_time = Instant::now();
        }
        result
    }

    pub fn record_transfer(&self, request_start_time: Instant) {
        let mut activity = self.lock_activity();
        activity.progress_time = Instant::now();
        activity.slow_transfer_count +=
            u64::from(request_start_time.elapsed() >= MIN_SLOW_REQUEST_DURATION);
    }

    pub fn get_slow_transfer_count(&self) -> u64 {
        self.lock_activity().slow_transfer_count
    }

    pub fn is_stalled(&self) -> bool {
        let activity = self.lock_activity();
        activity.pending_request_count > 0
            && activity.progress_time.elapsed() >= MIN_SLOW_REQUEST_DURATION
    }

    fn lock_activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().expect("no holder panics")
    }

    pub fn create_timeout_error(&self) -> io::Error {
        let message = format!("the request made no progress for {:?}", self.timeout);
        io::Error::new(io::ErrorKind::TimedOut, message)
    }
}
