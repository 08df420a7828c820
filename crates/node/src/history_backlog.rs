//! Back-pressure from the history that waits in memory for its flush.
//!
//! Above half of `max_history_backlog_bytes`, the node admits less, and clients prefer its siblings.
//! At the limit, it also starts no block. A flush needs no later block, so that always ends.
//!
//! The ID window stays in memory too, and stretched blocks make it hold many times its duration.
//! Only later blocks release that excess, so it only lowers the admission, which ends the stretching.

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_protocol::config::MIN_ID_WINDOW_BLOCK_COUNT;
use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::NodeLimits;

#[derive(Default)]
pub(crate) struct HistoryBacklog {
    /// The backlog as a fraction of its limit.
    fill_ratio: f64,
    /// Ends only at half of the ratio at which it begins, so that `status` and the log do not flap.
    is_behind: bool,
    /// Like `fill_ratio`, with the excess of the ID window.
    retained_ratio: f64,
    /// The last cut at each tick within the ID window's duration, oldest first.
    cut_times: VecDeque<(MonotonicTime, BlockNumber)>,
}

impl HistoryBacklog {
    /// Returns the newest block that is still in the ID window only because blocks were stretched.
    /// `block_count` is the length of that window.
    pub fn track_stretched_blocks(
        &mut self,
        now: MonotonicTime,
        last_block: BlockNumber,
        (block_count, block_interval): (u64, Duration),
    ) -> Option<BlockNumber> {
        let duration = block_interval.mul_f64(block_count as f64);
        self.cut_times.push_back((now, last_block));
        while self.cut_times.pop_front_if(|(time, _)| now - *time > duration).is_some() {}
        // A stall ages the newest blocks too, but adds nothing to them.
        let block = self.cut_times[0].1.min(last_block.saturating_sub(MIN_ID_WINDOW_BLOCK_COUNT));
        (block + block_count > last_block).then_some(block)
    }

    /// `retained_bytes` is the backlog through the block of `track_stretched_blocks`.
    pub fn set_byte_count(
        &mut self,
        byte_count: usize,
        retained_bytes: usize,
        limits: &NodeLimits,
    ) {
        self.retained_ratio = retained_bytes as f64 / limits.max_history_backlog_bytes as f64;
        self.fill_ratio = byte_count as f64 / limits.max_history_backlog_bytes as f64;
        let is_behind = self.fill_ratio > if self.is_behind { 0.25 } else { 0.5 };
        if is_behind && !self.is_behind {
            tracing::warn!(byte_count, "history is written more slowly than it grows");
        }
        self.is_behind = is_behind;
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn is_full(&self) -> bool {
        self.fill_ratio >= 1.0
    }

    /// Returns the fraction of its window's credit that the node may use. Minimum credits remain at 0.
    pub fn get_admission_ratio(&self) -> f64 {
        (2.0 * (1.0 - self.fill_ratio.max(self.retained_ratio))).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many blocks of the ID window count as its excess after 1,000 cuts.
    fn count_excess_blocks(block_interval_millis: u64, cut_interval_millis: u64) -> u64 {
        let id_window =
            (3200 / block_interval_millis, Duration::from_millis(block_interval_millis));
        let mut backlog = HistoryBacklog::default();
        let track_block = |block| {
            let now = MonotonicTime(Duration::from_millis(block * cut_interval_millis));
            backlog.track_stretched_blocks(now, BlockNumber(block), id_window)
        };
        let blocks = Vec::from_iter((1..=1000).map(track_block));
        blocks[999].map_or(0, |block| block.0 + id_window.0 - 1000)
    }

    #[test]
    fn only_stretched_short_blocks_count_as_an_excess_of_the_id_window() {
        assert_eq!(count_excess_blocks(5, 5), 0);
        assert_eq!(count_excess_blocks(5, 200), 624);
        assert_eq!(count_excess_blocks(200, 1000), 0);
    }

    #[test]
    fn excess_of_the_id_window_lowers_the_admission_and_stops_no_block() {
        let (mut backlog, limits) = (HistoryBacklog::default(), NodeLimits::default());
        backlog.set_byte_count(0, limits.max_history_backlog_bytes, &limits);
        assert_eq!(backlog.get_admission_ratio(), 0.0);
        assert!(!backlog.is_full() && !backlog.is_behind());
    }
}
