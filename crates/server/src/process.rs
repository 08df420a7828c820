//! Operating-system settings of the process and its threads. A failure only costs performance or
//! connections, so it is logged.

use std::num::NonZeroUsize;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub fn count_available_cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

/// Raises the soft limit, often 1,024, to the hard limit.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
}

/// Adds `increment` to the calling thread's niceness. Only Linux keeps that value per thread.
pub fn lower_thread_priority(increment: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(increment)
    {
        tracing::warn!(%error, increment, "cannot lower the thread's priority");
    }
}
