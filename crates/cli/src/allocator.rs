//! The process's memory allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Keeps freed memory for reuse instead of returning it to the kernel.
///
/// Each block frees and needs the same buffers. On a virtual machine that reports free pages to its
/// host, faulting them in again stalls a round for tens of milliseconds.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
pub fn retain_freed_memory() {
    const NEVER: std::ffi::c_long = -1;
    // SAFETY: the call stores one integer option, and `main` makes it before any thread starts.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, NEVER) };
}
