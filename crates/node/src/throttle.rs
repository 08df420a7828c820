//! Limits snapshot traffic to what the node can spare, so that payments keep their latency.
//!
//! The rate halves after an interval in which execution was slow, and otherwise grows steadily.
//! It stays above the rate of the log, all of which the receiver must fetch after the transfer.

use std::time::Duration;

const MIN_BYTES_PER_SECOND: u64 = 4 << 20;
const MAX_BYTES_PER_SECOND: u64 = 256 << 20;
/// The rate grows by this much in each second.
const GROWTH_BYTES_PER_SECOND: u64 = 4 << 20;

pub(crate) struct SnapshotThrottle {
    bytes_per_second: u64,
    /// Negative after a chunk that exceeded the interval's share.
    available_bytes: i64,
    is_execution_slow: bool,
    /// The total that the log had written when the interval started.
    log_bytes: u64,
}

impl Default for SnapshotThrottle {
    fn default() -> Self {
        Self {
            bytes_per_second: MIN_BYTES_PER_SECOND,
            available_bytes: 0,
            is_execution_slow: false,
            log_bytes: 0,
        }
    }
}

impl SnapshotThrottle {
    pub fn is_open(&self) -> bool {
        self.available_bytes >= 0
    }

    /// Counts a chunk that the node sent or received.
    pub fn record_chunk(&mut self, byte_count: usize) {
        self.available_bytes -= byte_count as i64;
    }

    pub fn record_slow_execution(&mut self) {
        self.is_execution_slow = true;
    }

    pub fn start_interval(&mut self, interval: Duration, log_bytes: u64) {
        let scale_to_interval =
            |rate: u64| (u128::from(rate) * interval.as_micros() / 1_000_000) as u64;
        if std::mem::take(&mut self.is_execution_slow) {
            self.bytes_per_second /= 2;
        } else if !self.is_open() {
            // Only a rate that is used up grows, so a transfer never starts at full speed.
            self.bytes_per_second += scale_to_interval(GROWTH_BYTES_PER_SECOND);
        }
        self.bytes_per_second =
            self.bytes_per_second.clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
        let min_bytes = log_bytes - std::mem::replace(&mut self.log_bytes, log_bytes);
        let interval_bytes = scale_to_interval(self.bytes_per_second).max(min_bytes);
        self.available_bytes = self.available_bytes.min(0) + interval_bytes as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the MiB that a greedy transfer moves in 10 s, in which the log grows by `log_mib`.
    fn transfer_greedily(
        throttle: &mut SnapshotThrottle,
        is_execution_slow: bool,
        log_mib: u64,
    ) -> usize {
        let mut chunk_count = 0;
        for _ in 0..50 {
            if is_execution_slow {
                throttle.record_slow_execution();
            }
            throttle.start_interval(
                Duration::from_millis(200),
                throttle.log_bytes + (log_mib << 20) / 50,
            );
            while throttle.is_open() {
                throttle.record_chunk(1 << 20);
                chunk_count += 1;
            }
        }
        chunk_count
    }

    #[test]
    fn rate_grows_while_execution_is_fast_and_falls_to_the_minimum_when_it_is_slow() {
        let mut throttle = SnapshotThrottle::default();
        assert!((40..=41).contains(&transfer_greedily(&mut throttle, true, 0)));
        assert!((230..=250).contains(&transfer_greedily(&mut throttle, false, 0)));
        assert!((40..=50).contains(&transfer_greedily(&mut throttle, true, 0)));
    }

    #[test]
    fn slow_node_transfers_as_fast_as_its_log_grows() {
        assert!((199..=201).contains(&transfer_greedily(
            &mut SnapshotThrottle::default(),
            true,
            200
        )));
    }
}
