//! The median that the sequencer's timing rules use.

use std::time::Duration;

/// Returns zero if `values` is empty.
pub(crate) fn find_lower_median(values: impl Iterator<Item = Duration>) -> Duration {
    let mut values: Vec<_> = values.collect();
    let Some(last_index) = values.len().checked_sub(1) else { return Duration::ZERO };
    *values.select_nth_unstable(last_index / 2).1
}
