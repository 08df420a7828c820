//! Measures a window of the log in time. With early cuts, a count says little about age.

use mergeledger_types::MonotonicTime;

use crate::context::Context;

/// The value that a growing index had one to two `retained_entry_duration` ago.
#[derive(Default)]
pub(crate) struct TrailingIndex {
    older_index: u64,
    newer_index: u64,
    next_sample_time: MonotonicTime,
}

impl TrailingIndex {
    pub fn record_index(&mut self, context: &Context, index: u64) {
        if context.now >= self.next_sample_time {
            self.next_sample_time = context.now + context.limits.retained_entry_duration;
            self.older_index = std::mem::replace(&mut self.newer_index, index);
        }
    }

    /// Returns the index before a window that ends at `last_index`, and has at least `min_count` entries.
    pub fn get_window_base(&self, last_index: u64, min_count: u64) -> u64 {
        self.older_index.min(last_index.saturating_sub(min_count))
    }
}
