//! Spaces a busy thread's polls of its sockets, as a network card moderates its interrupts.
//!
//! A thread that wakes for each request finds its caches cold, and makes its own system calls for each.
//! See `journal/gateway-cost.md`.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A request passes through about three polls.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A client's last frame of a block has a margin of a 25th of the block interval.
const BLOCK_INTERVAL_DIVISOR: u32 = 100;
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// Per second. Below it, a poll would find few requests, and sequential callers would slow down.
const MIN_REQUEST_RATE: f64 = 3000.0;

/// Returns the least time between two blocks, once it is known.
pub type BlockIntervalSource = Arc<dyn Fn() -> Option<Duration> + Send + Sync>;

pub(crate) struct PollPacer {
    find_block_interval: BlockIntervalSource,
    /// Since `sample_time`.
    request_count: AtomicU32,
    state: Mutex<PacerState>,
}

struct PacerState {
    poll_time: Instant,
    sample_time: Instant,
    poll_interval: Duration,
}

impl PollPacer {
    pub fn new(find_block_interval: BlockIntervalSource, now: Instant) -> Self {
        let state = PacerState { poll_time: now, sample_time: now, poll_interval: Duration::ZERO };
        Self { find_block_interval, request_count: AtomicU32::new(0), state: Mutex::new(state) }
    }

    pub fn record_request(&self) {
        self.request_count.fetch_add(1, Relaxed);
    }

    pub fn record_poll(&self, now: Instant) {
        let mut state = self.lock_state();
        state.poll_time = now;
        let sample_duration = now - state.sample_time;
        if sample_duration >= SAMPLE_PERIOD {
            let request_count = f64::from(self.request_count.swap(0, Relaxed));
            let is_busy = request_count >= MIN_REQUEST_RATE * sample_duration.as_secs_f64();
            let block_interval = (self.find_block_interval)().filter(|_| is_busy);
            state.sample_time = now;
            state.poll_interval = (block_interval.unwrap_or_default() / BLOCK_INTERVAL_DIVISOR)
                .min(MAX_POLL_INTERVAL);
        }
    }

    /// For a thread that has run out of tasks. It is zero for one whose work fills the interval.
    pub fn compute_poll_delay(&self, now: Instant) -> Duration {
        let state = self.lock_state();
        (state.poll_time + state.poll_interval).saturating_duration_since(now)
    }

    fn lock_state(&self) -> MutexGuard<'_, PacerState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_thread_waits_for_the_rest_of_its_interval() {
        for (block_millis, work_micros, expected_micros) in [
            (Some(200), 500, 1500),
            (Some(200), 2500, 0),
            (Some(5000), 0, 2000),
            (Some(10), 0, 100),
            (None, 0, 0),
        ] {
            let mut now = Instant::now();
            let pacer =
                PollPacer::new(Arc::new(move || block_millis.map(Duration::from_millis)), now);
            for (request_count, period_count, is_busy) in
                [(299, 1, false), (301, 1, true), (301, 2, false)]
            {
                (0..request_count).for_each(|_| pacer.record_request());
                now += period_count * SAMPLE_PERIOD;
                pacer.record_poll(now);
                let delay = pacer.compute_poll_delay(now + Duration::from_micros(work_micros));
                assert_eq!(delay.as_micros(), if is_busy { expected_micros } else { 0 });
            }
        }
    }
}
