//! Back-pressure from the history that waits in memory for its flush.
//!
//! Above half of `max_history_backlog_bytes`, the node admits less, and clients prefer its siblings.
//! At the limit, it also starts no block. A flush needs no later block, so that always ends.

use crate::NodeLimits;

#[derive(Default)]
pub(crate) struct HistoryBacklog {
    /// The backlog as a fraction of its limit.
    fill_ratio: f64,
    /// Ends only at half of the ratio at which it begins, so that `status` and the log do not flap.
    is_behind: bool,
}

impl HistoryBacklog {
    pub fn set_byte_count(&mut self, byte_count: usize, limits: &NodeLimits) {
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

    /// Returns the fraction of the admission limit that the node may use.
    pub fn get_admission_ratio(&self) -> f64 {
        (2.0 * (1.0 - self.fill_ratio)).clamp(0.0, 1.0)
    }
}
