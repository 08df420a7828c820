//! The setting `min_block_interval`, and what follows from it. See `journal/early-cuts.md`.
//!
//! Below `block_interval`, it permits *early cuts*. A per-block cap then bounds each *window*: the
//! blocks with one value of floor(block time / `block_interval`).

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_types::{BlockNumber, MonotonicTime};
use serde::{Deserialize, Serialize};

use crate::config::ClusterConfig;

/// The lower bound of `block_interval` and of `min_block_interval`.
pub const SHORTEST_BLOCK_INTERVAL: Duration = Duration::from_millis(5);

/// An [`EarlyBlockCounter`] ignores older blocks.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(20 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalActivation {
    pub min_block_interval: Duration,
    pub first_block: BlockNumber,
}

impl ClusterConfig {
    pub fn validate_min_block_interval(&self, interval: Duration) -> Result<(), String> {
        if !(SHORTEST_BLOCK_INTERVAL..=self.block_interval).contains(&interval) {
            return Err(format!(
                "min_block_interval must be between {SHORTEST_BLOCK_INTERVAL:?} and the \
                 block_interval {:?}, got {interval:?}",
                self.block_interval
            ));
        }
        Ok(())
    }

    /// Makes a valid `interval` the setting from `first_block` on, which must not precede an earlier change.
    pub fn set_min_block_interval(&mut self, interval: Duration, first_block: BlockNumber) {
        self.min_block_intervals.pop_if(|activation| activation.first_block == first_block);
        if interval != self.get_min_block_interval() {
            let activation = IntervalActivation { min_block_interval: interval, first_block };
            self.min_block_intervals.push(activation);
        }
    }

    /// Returns the setting for the next cut.
    pub fn get_min_block_interval(&self) -> Duration {
        self.get_min_block_interval_at(BlockNumber(u64::MAX))
    }

    pub fn get_min_block_interval_at(&self, block: BlockNumber) -> Duration {
        let activation = self.min_block_intervals.iter().rfind(|it| it.first_block <= block);
        activation.map_or(self.block_interval, |activation| activation.min_block_interval)
    }

    /// Returns the setting of this ledger's first block, and each later change.
    pub fn list_interval_activations(&self) -> Vec<IntervalActivation> {
        let first_block = self.origin.map_or(BlockNumber(0), |origin| origin.base_block);
        let min_block_interval = self.get_min_block_interval_at(first_block);
        let changes = self.min_block_intervals.iter().filter(|it| it.first_block > first_block);
        [IntervalActivation { min_block_interval, first_block }]
            .iter()
            .chain(changes)
            .copied()
            .collect()
    }

    /// Returns `min_block_interval`, if it permits early cuts.
    pub fn find_early_cut_interval(&self) -> Option<Duration> {
        Some(self.get_min_block_interval()).filter(|&interval| interval < self.block_interval)
    }

    /// Returns the window whose allowances `block` shares, or `None` if it has its own.
    pub fn find_cap_window(&self, block: BlockNumber, timestamp_micros: u64) -> Option<u64> {
        (self.get_min_block_interval_at(block) < self.block_interval)
            .then(|| self.get_window(timestamp_micros))
    }

    pub fn get_window(&self, timestamp_micros: u64) -> u64 {
        timestamp_micros / (self.block_interval.as_micros() as u64).max(1)
    }

    /// Returns whether `block` lacks the cap usage of its predecessor, and so must be in a later window.
    pub fn requires_new_window(&self, block: BlockNumber) -> bool {
        self.min_block_intervals.iter().any(|activation| activation.first_block == block)
            || self.origin.is_some_and(|origin| origin.base_block + 1 == block)
    }

    /// Returns the most blocks that the current setting permits in `duration`, rounded up.
    pub fn count_max_blocks(&self, duration: Duration) -> u64 {
        count_intervals(duration, self.get_min_block_interval())
    }
}

/// Rounds up, so the result is at least 1 for a non-zero `duration`.
pub fn count_intervals(duration: Duration, interval: Duration) -> u64 {
    duration.as_micros().div_ceil(interval.as_micros().max(1)) as u64
}

/// Measures the time between cuts. It follows block time, which a cut's delivery does not delay. After
/// the clocks were set back, block time *stalls*: it gains 1 µs per block. The monotonic clock then counts.
#[derive(Clone, Debug, Default)]
pub struct BlockClock {
    /// The newest block, its block time, and when it was recorded.
    last: Option<(BlockNumber, u64, MonotonicTime)>,
    current_stall: Duration,
    earlier_stalls: Duration,
}

impl BlockClock {
    /// Returns the time of the newest cut in microseconds. It never decreases.
    pub fn record_cut(
        &mut self,
        now: MonotonicTime,
        block: BlockNumber,
        timestamp_micros: u64,
    ) -> u64 {
        let (last_block, last_micros, last_time) =
            *self.last.get_or_insert((block, timestamp_micros, now));
        if block > last_block {
            self.last = Some((block, timestamp_micros, now));
            if timestamp_micros.saturating_sub(last_micros) <= block.0 - last_block.0 {
                self.current_stall += now - last_time;
            } else {
                self.earlier_stalls += std::mem::take(&mut self.current_stall);
            }
        }
        (self.get_shared_time() + self.earlier_stalls).as_micros() as u64
    }

    pub fn is_stalled(&self) -> bool {
        !self.current_stall.is_zero()
    }

    /// Returns the newest block time plus the current stall. Outside a stall, all nodes agree on it.
    pub fn get_shared_time(&self) -> Duration {
        Duration::from_micros(self.last.map_or(0, |(_, micros, _)| micros)) + self.current_stall
    }
}

/// Counts the recent blocks beyond one per window, to convert between durations and block counts.
/// With early cuts, that ratio follows the load. Without them, the count stays 0.
#[derive(Clone, Debug, Default)]
pub struct EarlyBlockCounter {
    /// The newest block and its window.
    last: Option<(BlockNumber, u64)>,
    total_count: u64,
    /// Each window with early blocks, and `total_count` before it. The oldest is first.
    windows: VecDeque<(u64, u64)>,
}

impl EarlyBlockCounter {
    /// `time_micros` may be of any clock that never decreases. Blocks may be omitted.
    pub fn record_block(&mut self, config: &ClusterConfig, block: BlockNumber, time_micros: u64) {
        let window = config.get_window(time_micros);
        let (last_block, last_window) = self.last.unwrap_or((block, window));
        if self.last.is_none() || block > last_block {
            self.last = Some((block, window));
        }
        let block_count = block.0.saturating_sub(last_block.0);
        let early_count = block_count.saturating_sub(window.saturating_sub(last_window));
        if early_count > 0 && config.find_cap_window(block, time_micros).is_some() {
            if self.windows.back().is_none_or(|entry| entry.0 < window) {
                self.windows.push_back((window, self.total_count));
            }
            self.total_count += early_count;
        }
        let oldest = window.saturating_sub(config.convert_to_block_count(MAX_COUNTED_DURATION));
        self.windows.drain(..self.windows.partition_point(|entry| entry.0 < oldest));
    }

    /// Returns the number of blocks in the last `duration`. It errs upwards, by up to two windows.
    pub fn count_blocks(&self, config: &ClusterConfig, duration: Duration) -> u64 {
        self.count_blocks_in_windows(config.convert_to_block_count(duration))
    }

    /// Returns the number of blocks in the newest block's window and the `window_count` before it,
    /// less one. Without early cuts, that is `window_count`.
    pub fn count_blocks_in_windows(&self, window_count: u64) -> u64 {
        let oldest = self.last.map_or(0, |(_, window)| window.saturating_sub(window_count));
        let entry = self.windows.get(self.windows.partition_point(|entry| entry.0 < oldest));
        window_count + entry.map_or(0, |entry| self.total_count - entry.1)
    }

    /// Returns the time that the last `block_count` blocks took. It errs downwards, by up to two windows.
    pub fn estimate_duration(&self, config: &ClusterConfig, block_count: u64) -> Duration {
        let (mut low, mut high) =
            (if self.windows.is_empty() { block_count } else { 0 }, block_count);
        while low < high {
            let middle = low.midpoint(high);
            if self.count_blocks_in_windows(middle) < block_count {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        // The oldest of those windows may have most of its blocks before the first counted one.
        let window_count = low.saturating_sub(u64::from(self.count_blocks_in_windows(low) > low));
        config.block_interval * u32::try_from(window_count).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{ClusterId, NodeId, ShardCount};

    use super::*;
    use crate::config::{DEFAULT_BLOCK_INTERVAL, NodeRecord};

    const SECOND: Duration = Duration::from_secs(1);

    fn create_config() -> ClusterConfig {
        let node =
            NodeRecord { id: NodeId(1), row: 0, address: String::new(), accepts_replicas: true };
        ClusterConfig::new(ClusterId(1), vec![node], 1, ShardCount(1), DEFAULT_BLOCK_INTERVAL)
    }

    #[test]
    fn each_block_keeps_the_setting_under_which_it_was_cut() {
        let mut config = create_config();
        for (millis, block) in [(50, 10), (5, 10), (5, 15), (200, 20)] {
            let interval = Duration::from_millis(millis);
            config.set_min_block_interval(interval, BlockNumber(block));
        }
        let blocks = [9, 10, 15, 20].map(BlockNumber);
        let windows = blocks.map(|block| config.find_cap_window(block, 599_999));
        assert_eq!(windows, [None, Some(2), Some(2), None]);
        assert_eq!(blocks.map(|it| config.requires_new_window(it)), [false, true, false, true]);
        assert_eq!(blocks.map(|it| config.get_id_window(it)), [16, 640, 640, 16]);
        for millis in [0, 4, 201] {
            let result = config.validate_min_block_interval(Duration::from_millis(millis));
            assert!(result.unwrap_err().contains("between 5ms and the block_interval 200ms"));
        }
    }

    /// clocks-6
    #[test]
    fn block_clock_counts_monotonic_time_only_while_block_time_stalls() {
        let mut clock = BlockClock::default();
        // The arrival time, the block, its block time, and the expected result.
        for (now_micros, block, timestamp_micros, expected_micros) in [
            (0, 1, 1000, 1000),
            (900, 2, 1100, 1100),
            (1000, 4, 1102, 1202),
            (1050, 3, 1101, 1202),
            (1100, 5, 1103, 1303),
            (9000, 6, 1200, 1400),
        ] {
            let now = MonotonicTime(Duration::from_micros(now_micros));
            assert_eq!(
                clock.record_cut(now, BlockNumber(block), timestamp_micros),
                expected_micros
            );
        }
        assert_eq!(clock.get_shared_time(), Duration::from_micros(1200));
    }

    #[test]
    fn block_count_of_a_duration_follows_the_rate_of_cuts() {
        let (default_config, mut config) = (create_config(), create_config());
        config.set_min_block_interval(SHORTEST_BLOCK_INTERVAL, BlockNumber(0));
        let (mut counter, mut default_counter) = Default::default();
        for (counter, config) in [(&mut counter, &config), (&mut default_counter, &default_config)]
        {
            let record_block = |block| {
                EarlyBlockCounter::record_block(counter, config, BlockNumber(block), block * 10_000)
            };
            (0..=1000).for_each(record_block);
        }
        assert_eq!(default_counter.count_blocks(&default_config, SECOND), 5);
        assert_eq!(default_counter.estimate_duration(&default_config, 5), SECOND);
        assert_eq!(counter.count_blocks(&config, SECOND), 100);
        assert_eq!(counter.estimate_duration(&config, 101), SECOND);
        for index in 1..=5 {
            counter.record_block(&config, BlockNumber(1000 + index), 10_000_000 + index * 200_000);
        }
        assert_eq!(counter.count_blocks(&config, SECOND), 5);
        assert_eq!(counter.count_blocks(&config, SECOND * 2), 105);
    }
}
