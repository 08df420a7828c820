//! Gives snapshot transfers the time that blocks leave, and a guaranteed share beside slow blocks.
//!
//! The links' windows and the threads' priorities do the rest. See `journal/recovery-speed.md`.

use std::mem;

use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;
use mergeledger_types::MonotonicTime;

/// The guaranteed rate, as a multiple of the log's. History grows about as fast as the log.
const MIN_LOG_RATE_FACTOR: u64 = 4;

#[derive(Default)]
pub(crate) struct SnapshotThrottle {
    is_execution_slow: bool,
    /// What is left of the current interval's guaranteed share. `None` once a chunk has exceeded it.
    guaranteed_bytes: Option<u64>,
    /// The total that the log had written when the interval started.
    log_bytes: u64,
    next_interval_time: MonotonicTime,
}

impl SnapshotThrottle {
    pub fn is_open(&self) -> bool {
        !self.is_execution_slow || self.guaranteed_bytes.is_some()
    }

    /// Counts a chunk that the node sent or received.
    pub fn record_chunk(&mut self, byte_count: usize) {
        self.guaranteed_bytes =
            self.guaranteed_bytes.and_then(|it| it.checked_sub(byte_count as u64));
    }

    pub fn handle_tick(&mut self, now: MonotonicTime, is_execution_slow: bool, log_bytes: u64) {
        self.is_execution_slow = is_execution_slow;
        if now >= self.next_interval_time {
            // Not the cluster's interval, because a receiver gives up on a source that is silent for seconds.
            self.next_interval_time = now + DEFAULT_BLOCK_INTERVAL;
            let logged_bytes = log_bytes - mem::replace(&mut self.log_bytes, log_bytes);
            self.guaranteed_bytes = Some(MIN_LOG_RATE_FACTOR * logged_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 1 << 20;

    /// Returns the chunks of 5 intervals, of at most 100 in each.
    fn count_chunks(is_execution_slow: bool, logged_chunk_count: u64) -> usize {
        let mut throttle = SnapshotThrottle::default();
        let count_interval_chunks = |index: u32| {
            let log_bytes = u64::from(index) * logged_chunk_count * CHUNK_BYTES as u64;
            let now = MonotonicTime(DEFAULT_BLOCK_INTERVAL * index);
            throttle.handle_tick(now, is_execution_slow, log_bytes);
            let mut send_chunk = || throttle.is_open().then(|| throttle.record_chunk(CHUNK_BYTES));
            (0..100).map_while(|_| send_chunk()).count()
        };
        (1..=5).map(count_interval_chunks).sum()
    }

    #[test]
    fn transfers_have_no_limit_while_blocks_are_fast() {
        assert_eq!(count_chunks(false, 0), 500);
    }

    #[test]
    fn slow_blocks_leave_one_chunk_per_interval_and_a_multiple_of_the_log() {
        assert_eq!([0, 2].map(|chunk_count| count_chunks(true, chunk_count)), [5, 45]);
    }
}
