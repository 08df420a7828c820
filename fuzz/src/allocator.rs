//! Fails any single allocation above a limit, which aborts the process.
//!
//! libFuzzer's `-malloc_limit_mb` needs a sanitizer's hooks, and `-rss_limit_mb` misses an
//! allocation whose pages stay untouched.

use std::alloc::{GlobalAlloc, Layout, System};

const MAX_ALLOCATION_BYTES: usize = 64 << 20;

struct LimitedAllocator;

#[global_allocator]
static ALLOCATOR: LimitedAllocator = LimitedAllocator;

// SAFETY: every block comes from `System` and returns to it, and null reports a failure.
unsafe impl GlobalAlloc for LimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller's guarantees for `layout` are those that `System` requires.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` obtained `pointer` from `System` with the same `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}
