//! The process's memory allocator.
//!
//! On a virtual machine that reports free pages to its host, the first touch of a MiB takes about
//! 5 ms. So the heap keeps its pages, and a node touches them early. See `journal/populated-heap.md`.
#![expect(unsafe_code, reason = "mimalloc has no safe interface to its options and arenas")]

mod thread_cache;

use std::time::Duration;
use std::{io, ptr, thread};

use libmimalloc_sys as mi;
use mergeledger_server::lower_thread_priority;
use rustix::mm::{Advice, madvise};

#[global_allocator]
static ALLOCATOR: thread_cache::CachingAllocator = thread_cache::CachingAllocator;

/// The populated and unused part of the heap is this fraction of the memory, within the next limit.
const HEADROOM_DIVISOR: usize = 8;
const MAX_HEADROOM_BYTES_PER_CORE: usize = 512 << 20;
/// Recent history and the buffers of a few blocks, which the first load would otherwise fault in.
const WORKING_SET_BYTES: usize = 1536 << 20;
/// mimalloc splits a larger reservation, and fills the parts in no particular order.
const MAX_ARENA_BYTES: usize = 16 << 30;
/// One huge page. Other threads cannot map memory during a step.
const POPULATION_STEP_BYTES: usize = 2 << 20;
const USAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The runtime allocates before `main`.
#[used]
#[unsafe(link_section = ".init_array")]
static INITIALIZER: extern "C" fn() = configure_allocator;

/// Must precede every allocation and thread.
extern "C" fn configure_allocator() {
    const NEVER: std::ffi::c_long = -1;
    // SAFETY: the calls read and store integer options, and no other thread exists.
    unsafe {
        mi::mi_option_set(mi::mi_option_purge_delay, NEVER);
        // mimalloc does not reveal its first arena, which therefore gets the minimum size.
        let arena_kib = mi::mi_option_get(mi::mi_option_arena_reserve);
        mi::mi_option_set(mi::mi_option_arena_reserve, 1);
        drop(std::hint::black_box(Box::new(0)));
        mi::mi_option_set(mi::mi_option_arena_reserve, arena_kib);
    }
}

/// Starts a thread that keeps populated pages ahead of the heap's high-water mark, within half of
/// `memory_bytes`. The heap grows exactly when a block is larger than any before it.
pub fn start_heap_population(memory_bytes: usize, core_count: usize) -> io::Result<()> {
    let headroom_bytes =
        (memory_bytes / HEADROOM_DIVISOR).min(core_count * MAX_HEADROOM_BYTES_PER_CORE);
    let arena_bytes =
        (memory_bytes / 2).min(MAX_ARENA_BYTES).next_multiple_of(POPULATION_STEP_BYTES);
    let address = reserve_arena(arena_bytes)?;
    let initial_bytes = get_committed_bytes();
    thread::Builder::new().name("populate".into()).spawn(move || {
        lower_thread_priority(10);
        for offset in (0..arena_bytes).step_by(POPULATION_STEP_BYTES) {
            while offset
                >= get_committed_bytes().saturating_sub(initial_bytes).max(WORKING_SET_BYTES)
                    + headroom_bytes
            {
                thread::sleep(USAGE_POLL_INTERVAL);
            }
            let pointer = ptr::without_provenance_mut(address + offset);
            // SAFETY: the arena is never unmapped, and this advice changes no content.
            let result =
                unsafe { madvise(pointer, POPULATION_STEP_BYTES, Advice::LinuxPopulateWrite) };
            if let Err(error) = result {
                return tracing::warn!(%error, "cannot populate the heap, which needs Linux 5.14");
            }
        }
    })?;
    Ok(())
}

/// Returns the address of a new arena, which mimalloc fills from its start.
fn reserve_arena(byte_count: usize) -> io::Result<usize> {
    let mut arena = ptr::null_mut();
    // SAFETY: `arena` is writable, and is a valid ID after a success.
    unsafe {
        match mi::mi_reserve_os_memory_ex(byte_count, true, true, false, &mut arena) {
            0 => Ok(mi::mi_arena_area(arena, ptr::null_mut()).addr()),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }
}

/// Grows by each part of an arena at its first use.
fn get_committed_bytes() -> usize {
    let (mut byte_count, null) = (0, ptr::null_mut());
    // SAFETY: mimalloc skips null outputs.
    unsafe { mi::mi_process_info(null, null, null, null, null, &mut byte_count, null, null) };
    byte_count
}
