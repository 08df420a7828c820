//! The threads of a gateway's HTTP connections.
//!
//! A connection, its requests and their client stay on one thread, so no request waits for a lock
//! or wakes another thread. See `journal/http-cost.md`.

use std::sync::Arc;
use std::time::Instant;
use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::count_available_cores;
use crate::poll_pacer::{BlockIntervalSource, PollPacer};

/// Each thread is a client of the nodes, and each client's frames cost them time.
const MAX_THREAD_COUNT: usize = 8;

/// Each thread ends when its sender is dropped.
pub(crate) struct ConnectionThreads(Vec<(Handle, Arc<PollPacer>, oneshot::Sender<()>)>);

impl ConnectionThreads {
    pub fn start(find_block_interval: &BlockIntervalSource) -> io::Result<Self> {
        let start_thread = |_| {
            let pacer = Arc::new(PollPacer::new(Arc::clone(find_block_interval), Instant::now()));
            let (park_pacer, unpark_pacer) = (Arc::clone(&pacer), Arc::clone(&pacer));
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(move || {
                    thread::sleep(park_pacer.compute_poll_delay(Instant::now()))
                })
                .on_thread_unpark(move || unpark_pacer.record_poll(Instant::now()))
                .build()?;
            let (handle, (stop_sender, stop_receiver)) =
                (runtime.handle().clone(), oneshot::channel());
            thread::Builder::new().name("http".into()).spawn(move || {
                _ = runtime.block_on(stop_receiver);
                runtime.shutdown_background();
            })?;
            Ok((handle, pacer, stop_sender))
        };
        let thread_count = count_available_cores().get().min(MAX_THREAD_COUNT);
        (0..thread_count).map(start_thread).collect::<Result<_, _>>().map(Self)
    }

    pub fn iter_threads(&self) -> impl Iterator<Item = (Handle, Arc<PollPacer>)> {
        self.0.iter().map(|(handle, pacer, _)| (handle.clone(), Arc::clone(pacer)))
    }
}
