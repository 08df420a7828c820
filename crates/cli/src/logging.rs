//! Logs go to stderr. A server never waits for it, because a stalled log collector would halt it.

use std::io::{self, IsTerminal};
use std::{sync::Mutex, thread, time::Duration};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{EnvFilter, fmt::writer::BoxMakeWriter};

/// A server drops further lines while this many wait for stderr.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
const FINAL_OUTPUT_TIMEOUT: Duration = Duration::from_secs(5);

static WORKER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// `MERGELEDGER_LOG` overrides the default filter.
pub fn initialize_logging(is_server: bool, is_json: bool) {
    let (default_filter, writer) = if is_server {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT);
        let (writer, guard) = builder.lossy(true).finish(io::stderr());
        *WORKER_GUARD.lock().expect("no holder panics") = Some(guard);
        ("info", BoxMakeWriter::new(writer))
    } else {
        ("warn", BoxMakeWriter::new(io::stderr))
    };
    let filter =
        EnvFilter::try_from_env("MERGELEDGER_LOG").unwrap_or_else(|_| default_filter.into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        // The report of a failed write goes to stderr too, and would panic on a full disk.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    if is_json { builder.json().init() } else { builder.init() }
}

/// Writes the queued lines of a server that is about to exit. Calls `end_process` if the process
/// still runs after `FINAL_OUTPUT_TIMEOUT`.
pub fn finish_logging(end_process: impl FnOnce() + Send + 'static) {
    let Some(guard) = WORKER_GUARD.lock().expect("no holder panics").take() else { return };
    _ = thread::Builder::new().spawn(|| {
        thread::sleep(FINAL_OUTPUT_TIMEOUT);
        end_process();
    });
    drop(guard);
}
