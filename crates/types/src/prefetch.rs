//! Hints that let the cache misses of independent values overlap.

use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;
/// The items that a loop prefetches together. See `journal/execution-cpu.md`.
const BURST_ITEM_COUNT: usize = 16;

/// Returns the indices to prefetch before a loop handles `index` of `item_count` items, so that each
/// is prefetched at least `distance` items early.
///
/// A prefetch that misses the TLB retires only after its page walk. Walks overlap only if their
/// prefetches are a few instructions apart, so most results are empty, and the others are a burst.
#[inline(always)]
pub fn select_prefetch_indices(index: usize, distance: usize, item_count: usize) -> Range<usize> {
    if !index.is_multiple_of(BURST_ITEM_COUNT) {
        return 0..0;
    }
    let start = if index == 0 { 0 } else { item_count.min(index + distance) };
    start..item_count.min(index + distance + BURST_ITEM_COUNT)
}

/// Returns the items at [`select_prefetch_indices`].
#[inline(always)]
pub fn select_prefetch_items<T>(items: &[T], index: usize, distance: usize) -> &[T] {
    &items[select_prefetch_indices(index, distance, items.len())]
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
        for (distance, item_count) in [(0, 1), (5, 3), (12, 100), (16, 64), (96, 1000)] {
            let mut prefetched = Vec::new();
            for index in 0..item_count {
                prefetched.extend(select_prefetch_indices(index, distance, item_count));
                assert!(prefetched.len() >= item_count.min(index + distance + 1));
            }
            assert_eq!(prefetched, Vec::from_iter(0..item_count));
        }
    }
}
