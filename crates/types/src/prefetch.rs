//! Hints that let the cache misses of independent values overlap.

const CACHE_LINE_BYTES: usize = 64;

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
