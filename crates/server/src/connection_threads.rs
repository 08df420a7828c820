//! The threads of a gateway's HTTP connections.
//!
//! A connection and its requests stay on one thread. Under work stealing, each request's memory and
//! locks moved between cores several times. See `journal/http-cost.md`.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::count_available_cores;

/// More threads would only wait for the gateway's one client.
const MAX_THREAD_COUNT: usize = 16;

/// Can be dropped inside another runtime.
pub(crate) struct ConnectionThreads(Vec<Runtime>);

impl ConnectionThreads {
    pub fn start() -> io::Result<Self> {
        let start_thread = |_| {
            Builder::new_multi_thread().worker_threads(1).thread_name("http").enable_all().build()
        };
        let thread_count = count_available_cores().get().min(MAX_THREAD_COUNT);
        let mut threads = Self(Vec::new());
        for runtime in (0..thread_count).map(start_thread) {
            threads.0.push(runtime?);
        }
        Ok(threads)
    }

    pub fn list_handles(&self) -> Vec<Handle> {
        self.0.iter().map(|runtime| runtime.handle().clone()).collect()
    }
}

impl Drop for ConnectionThreads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
