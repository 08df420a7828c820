//! Hints that let the cache misses of independent values overlap.

use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;
/// The processor drops some prefetches of a longer burst. See `journal/execution-cpu.md`.
const BURST_LINE_COUNT: usize = 32;

/// When a loop prefetches its later items.
///
/// A prefetch that misses the TLB retires only after its page walk. Walks overlap only if their
/// prefetches are a few instructions apart, so most iterations prefetch nothing, and the others a burst.
#[derive(Clone, Copy)]
pub struct PrefetchSchedule {
    distance: usize,
    burst_item_count: usize,
}

impl PrefetchSchedule {
    /// Each item has about `item_line_count` cache lines, and is prefetched at least `distance` items early.
    pub const fn new(distance: usize, item_line_count: usize) -> Self {
        Self { distance, burst_item_count: BURST_LINE_COUNT.div_ceil(item_line_count) }
    }

    /// Returns the indices to prefetch before the loop handles `index`. They may exceed its items.
    #[inline(always)]
    pub fn select_indices(self, index: usize) -> Range<usize> {
        let end = index + self.distance + self.burst_item_count;
        match index {
            _ if !index.is_multiple_of(self.burst_item_count) => 0..0,
            0 => 0..end,
            _ => index + self.distance..end,
        }
    }

    /// Returns those of `items` at [`Self::select_indices`].
    #[inline(always)]
    pub fn select_items<T>(self, items: &[T], index: usize) -> &[T] {
        let Range { start, end } = self.select_indices(index);
        &items[start.min(items.len())..end.min(items.len())]
    }
}

/// Starts loading the first cache line of `value`.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

#[inline(always)]
fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 processor has SSE, and a prefetch does not change program state.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts loading every cache line of `value`.
#[inline(always)]
pub fn prefetch_lines<T: ?Sized>(value: &T) {
    let (start, byte_count) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for offset in (0..byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(offset));
    }
    prefetch_address(start.wrapping_add(byte_count.saturating_sub(1)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_is_prefetched_once_and_at_least_the_distance_early() {
        let cases = [(0, 1, 1), (5, 40, 3), (12, 3, 100), (16, 8, 64), (96, 2, 1000)];
        for (distance, item_line_count, item_count) in cases {
            let schedule = PrefetchSchedule::new(distance, item_line_count);
            let (items, mut prefetched) = (Vec::from_iter(0..item_count), Vec::new());
            for index in 0..item_count {
                prefetched.extend_from_slice(schedule.select_items(&items, index));
                assert!(prefetched.len() >= item_count.min(index + distance + 1));
            }
            assert_eq!(prefetched, items);
        }
    }
}
