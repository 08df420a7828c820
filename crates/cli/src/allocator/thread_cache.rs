//! A per-thread stack of small freed blocks, in front of mimalloc.
//!
//! A node frees most small blocks on another thread than the one that allocated them. mimalloc returns
//! such a block to its owner, whose next allocation then misses the CPU cache. This stack reuses the
//! block where it was last read. See `journal/cost-per-block.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the difference between the sizes of two classes.
const CLASS_STEP_BYTES: usize = 16;
const CLASS_COUNT: usize = 64;
/// Per thread and class.
const MAX_STACK_BYTES: usize = 32 << 10;

pub(super) struct CachingAllocator;

struct ThreadCache([FreeStack; CLASS_COUNT]);

/// The first word of each block points to the next one.
struct FreeStack {
    top: Cell<*mut u8>,
    byte_count: Cell<usize>,
}

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { FreeStack::new() }; CLASS_COUNT]) };
}

/// Returns the layout of the block that holds `layout`, and the index of its stack if it has one.
#[inline(always)]
fn classify_layout(layout: Layout) -> (Layout, Option<usize>) {
    let index = layout.size().wrapping_sub(1) / CLASS_STEP_BYTES;
    match index < CLASS_COUNT && layout.align() <= CLASS_STEP_BYTES {
        true => (get_class_layout(index), Some(index)),
        false => (layout, None),
    }
}

#[inline(always)]
fn get_class_layout(index: usize) -> Layout {
    Layout::from_size_align((index + 1) * CLASS_STEP_BYTES, CLASS_STEP_BYTES)
        .expect("CLASS_STEP_BYTES is a power of two")
}

impl FreeStack {
    const fn new() -> Self {
        Self { top: Cell::new(ptr::null_mut()), byte_count: Cell::new(0) }
    }

    #[inline(always)]
    fn pop_block(&self, block_bytes: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|block| !block.is_null())?;
        // SAFETY: the stack owns `block`, and `push_block` has written its first word.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.byte_count.set(self.byte_count.get() - block_bytes);
        Some(block)
    }

    /// Returns false if the stack is full.
    ///
    /// # Safety
    /// `block` must be an unused block of mimalloc with the layout of this stack's class.
    #[inline(always)]
    unsafe fn push_block(&self, block: *mut u8, block_bytes: usize) -> bool {
        let has_room = self.byte_count.get() < MAX_STACK_BYTES;
        if has_room {
            // SAFETY: every class has the size and the alignment of a pointer.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.byte_count.set(self.byte_count.get() + block_bytes);
        }
        has_room
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (index, stack) in self.0.iter().enumerate() {
            let layout = get_class_layout(index);
            while let Some(block) = stack.pop_block(layout.size()) {
                // SAFETY: mimalloc allocated `block` with `layout`.
                unsafe { MiMalloc.dealloc(block, layout) };
            }
        }
    }
}

// SAFETY: every block comes from mimalloc with the layout that `classify_layout` gives, which is at least
// as large and as aligned as the requested one. A block is in at most one stack, and only while unused.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (layout, index) = classify_layout(layout);
        let pop_block =
            |index: usize| CACHE.try_with(|it| it.0[index].pop_block(layout.size())).ok()?;
        // SAFETY: the size is at least the caller's, and so not zero.
        index.and_then(pop_block).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (layout, index) = classify_layout(layout);
        let push_block = |index: usize| {
            // SAFETY: the caller gives up `block`, whose class is `index`.
            CACHE.try_with(|it| unsafe { it.0[index].push_block(block, layout.size()) }) == Ok(true)
        };
        if !index.is_some_and(push_block) {
            // SAFETY: mimalloc allocated `block` with `layout`.
            unsafe { MiMalloc.dealloc(block, layout) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if classify_layout(layout).1.is_none() {
            // SAFETY: the caller's guarantees are passed on.
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        // SAFETY: the caller's guarantees are passed on.
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            // SAFETY: `block` has at least this size.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_bytes` is valid for this alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_bytes, layout.align()) };
        match (classify_layout(layout).1, classify_layout(new_layout).1) {
            // SAFETY: mimalloc allocated `block` with `layout`.
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_bytes) },
            (index, new_index) if index == new_index => block,
            // SAFETY: the two blocks are distinct, and each has at least the copied size.
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_bytes));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn freed_block_is_reused_by_its_class_and_zeroed_on_request() {
        let bytes = std::hint::black_box(vec![0xff_u8; 1000]);
        let address = bytes.as_ptr().addr();
        drop(bytes);
        let bytes = std::hint::black_box(vec![0_u8; 1008]);
        assert_eq!(bytes.as_ptr().addr(), address);
        assert!(bytes.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn block_with_a_larger_alignment_is_not_cached() {
        let layout = Layout::from_size_align(64, 2 * CLASS_STEP_BYTES).unwrap();
        assert_eq!(classify_layout(layout), (layout, None));
    }

    /// The sizes cross every class boundary, and the largest class, in both directions.
    #[test]
    fn blocks_keep_their_content_across_threads_and_reallocations() {
        let (sender, receiver) = mpsc::channel::<Vec<u8>>();
        let producer = thread::spawn(move || {
            for length in (1..1500).cycle().take(20_000) {
                sender.send(vec![length as u8; length]).unwrap();
            }
        });
        let resize_block = |mut bytes: Vec<u8>| {
            let length = bytes.len();
            bytes.reserve_exact(length % 700);
            bytes.truncate(length.div_ceil(2));
            bytes.shrink_to_fit();
            (length, bytes)
        };
        for (length, bytes) in Vec::from_iter(receiver.into_iter().map(resize_block)) {
            assert_eq!(bytes, vec![length as u8; length.div_ceil(2)]);
        }
        producer.join().unwrap();
    }

    #[test]
    fn stack_is_bounded() {
        drop(std::hint::black_box(Vec::from_iter((0..10_000).map(|_| Box::new([0_u8; 32])))));
        assert_eq!(CACHE.with(|cache| cache.0[1].byte_count.get()), MAX_STACK_BYTES);
    }
}
