//! Limits snapshot traffic to what the node can spare, so that payments keep their latency.
//!
//! The rate doubles until execution is slow. Then it halves after each such interval, and otherwise
//! grows slowly. It has no maximum, because only a rate that the links and disks carry grows.
//! It stays well above the rate of the log, so that a transfer ends also at full load.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// Independent of the block interval, because a receiver gives up on a source that is silent for seconds.
const INTERVAL: Duration = Duration::from_millis(200);
/// The minimum rate, as a multiple of the log's. History grows about as fast as the log.
const MIN_LOG_RATE_FACTOR: u64 = 4;
const MIN_BYTES_PER_SECOND: u64 = 4 << 20;
/// After slow execution, an interval adds this fraction, so a halved rate returns in about 4.5 s.
const GROWTH_DIVISOR: u64 = 32;

pub(crate) struct SnapshotThrottle {
    bytes_per_second: u64,
    /// Negative after a chunk that exceeded the interval's share.
    available_bytes: i64,
    /// What the current interval started with.
    interval_bytes: i64,
    is_execution_slow: bool,
    /// No interval of the current transfers was slow.
    is_slow_start: bool,
    /// The total that the log had written when the interval started.
    log_bytes: u64,
    next_interval_time: MonotonicTime,
}

impl Default for SnapshotThrottle {
    fn default() -> Self {
        Self {
            bytes_per_second: MIN_BYTES_PER_SECOND,
            available_bytes: 0,
            interval_bytes: 0,
            is_execution_slow: false,
            is_slow_start: true,
            log_bytes: 0,
            next_interval_time: MonotonicTime::default(),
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

    pub fn start_due_interval(&mut self, now: MonotonicTime, log_bytes: u64) {
        if now < self.next_interval_time {
            return;
        }
        self.next_interval_time = now + INTERVAL;
        let scale_to_interval =
            |rate: u64| (u128::from(rate) * INTERVAL.as_micros() / 1_000_000) as u64;
        if std::mem::take(&mut self.is_execution_slow) {
            self.bytes_per_second /= 2;
            self.is_slow_start = false;
        } else if !self.is_open() {
            self.bytes_per_second +=
                self.bytes_per_second / if self.is_slow_start { 1 } else { GROWTH_DIVISOR };
        } else if self.available_bytes == self.interval_bytes {
            // An unused rate decays, so a later transfer never starts at full speed.
            self.bytes_per_second -= self.bytes_per_second / GROWTH_DIVISOR;
            self.is_slow_start |= self.bytes_per_second <= MIN_BYTES_PER_SECOND;
        }
        self.bytes_per_second = self.bytes_per_second.max(MIN_BYTES_PER_SECOND);
        let logged_bytes = log_bytes - std::mem::replace(&mut self.log_bytes, log_bytes);
        let interval_bytes =
            scale_to_interval(self.bytes_per_second).max(MIN_LOG_RATE_FACTOR * logged_bytes);
        self.available_bytes = self.available_bytes.min(0) + interval_bytes as i64;
        self.interval_bytes = self.available_bytes;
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
            throttle.start_due_interval(
                throttle.next_interval_time,
                throttle.log_bytes + (log_mib << 20) / 50,
            );
            while throttle.is_open() {
                throttle.record_chunk(1 << 20);
                chunk_count += 1;
            }
        }
        chunk_count
    }

    /// Returns the MiB of each interval, for a transfer whose link carries `link_mib` in one.
    fn list_interval_mib(
        throttle: &mut SnapshotThrottle,
        link_mib: usize,
        count: usize,
    ) -> Vec<usize> {
        let run_interval = |_| {
            throttle.start_due_interval(throttle.next_interval_time, throttle.log_bytes);
            let chunks = (0..link_mib).take_while(|_| {
                let is_open = throttle.is_open();
                throttle.record_chunk(usize::from(is_open) << 20);
                is_open
            });
            chunks.count()
        };
        (0..count).map(run_interval).collect()
    }

    #[test]
    fn rate_reaches_the_link_within_two_seconds_and_stops_growing_there() {
        let mut throttle = SnapshotThrottle::default();
        assert_eq!(list_interval_mib(&mut throttle, 200, 50)[9..], [200; 41]);
        assert!(throttle.bytes_per_second <= 2000 << 20, "{}", throttle.bytes_per_second);
    }

    #[test]
    fn slow_execution_halves_the_rate_and_ends_the_doubling() {
        let mut throttle = SnapshotThrottle::default();
        assert_eq!(list_interval_mib(&mut throttle, usize::MAX, 8)[7], 102);
        throttle.record_slow_execution();
        let interval_mib = list_interval_mib(&mut throttle, usize::MAX, 24);
        assert_eq!([0, 1, 23].map(|index| interval_mib[index] / 10), [5, 5, 10]);
        transfer_greedily(&mut throttle, true, 0);
        assert!((40..=41).contains(&transfer_greedily(&mut throttle, true, 0)));
    }

    #[test]
    fn later_transfer_starts_at_the_minimum_and_doubles_again() {
        let mut throttle = SnapshotThrottle::default();
        let expected = list_interval_mib(&mut throttle, 200, 9).iter().sum::<usize>();
        throttle.record_slow_execution();
        list_interval_mib(&mut throttle, 0, 200);
        let actual = list_interval_mib(&mut throttle, 200, 9).iter().sum::<usize>();
        assert!(actual.abs_diff(expected) <= 2, "{actual} MiB instead of {expected}");
    }

    #[test]
    fn throttle_reopens_within_a_request_timeout_without_any_block() {
        let mut throttle = SnapshotThrottle::default();
        throttle.record_chunk(2 << 20);
        let open_millis = (0..1000).step_by(20).find(|&millis| {
            throttle.start_due_interval(MonotonicTime(Duration::from_millis(millis)), 0);
            throttle.is_open()
        });
        assert_eq!(open_millis, Some(200));
    }

    #[test]
    fn slow_node_transfers_four_times_as_fast_as_its_log_grows() {
        assert!((799..=801).contains(&transfer_greedily(
            &mut SnapshotThrottle::default(),
            true,
            200
        )));
    }
}
