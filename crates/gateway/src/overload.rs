//! Sheds the reads of busy tokens while a thread's tasks wait too long, so that payments do not queue
//! behind them. The limits on memory see only the requests that the thread has already read.
//!
//! A probe task measures the wait. A thread that is only busy sheds nothing: see `journal/http-2-server.md`.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use foldhash::HashMap;

use crate::problem::Problem;

/// A payment passes through the thread's queue about three times.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// Of one token, during one probe's wait.
const PROTECTED_READ_COUNT: u32 = 50;

#[derive(Clone, Default)]
pub(crate) struct ReadShedder(Arc<Mutex<Probe>>);

#[derive(Default)]
struct Probe {
    start_time: Option<Instant>,
    is_queued: bool,
    /// Since `start_time`, by the token's secret hash.
    read_counts: HashMap<[u8; 32], u32>,
}

impl ReadShedder {
    /// For a read that competes with pending writes.
    pub fn admit_read(&self, secret_hash: [u8; 32]) -> Result<(), Problem> {
        let mut probe = self.lock_probe();
        let age = probe.start_time.map_or(Duration::MAX, |time| time.elapsed());
        if probe.is_queued {
            let read_count = probe.read_counts.entry(secret_hash).or_default();
            *read_count += 1;
            if *read_count > PROTECTED_READ_COUNT && age > MAX_QUEUE_DELAY {
                let detail = "this gateway is overloaded; retry, or use another one";
                return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail));
            }
        } else if age > PROBE_INTERVAL {
            (probe.start_time, probe.is_queued) = (Some(Instant::now()), true);
            probe.read_counts.clear();
            let shedder = self.clone();
            tokio::spawn(async move { shedder.lock_probe().is_queued = false });
        }
        Ok(())
    }

    fn lock_probe(&self) -> MutexGuard<'_, Probe> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_turn_sheds_only_the_busy_token_until_its_end() {
        let (shedder, start_time) = (ReadShedder::default(), Instant::now());
        let [busy_token, other_token] = [[1; 32], [2; 32]];
        while shedder.admit_read(busy_token).is_ok() {
            assert!(start_time.elapsed() < Duration::from_secs(30), "no read was shed");
        }
        assert!(start_time.elapsed() > MAX_QUEUE_DELAY);
        assert!(shedder.admit_read(other_token).is_ok());
        tokio::task::yield_now().await;
        assert!(shedder.admit_read(busy_token).is_ok());
    }

    #[tokio::test]
    async fn busy_thread_with_short_turns_sheds_nothing() {
        let (shedder, start_time) = (ReadShedder::default(), Instant::now());
        while start_time.elapsed() < 3 * MAX_QUEUE_DELAY {
            assert!(shedder.admit_read([1; 32]).is_ok());
            tokio::task::yield_now().await;
        }
    }
}
