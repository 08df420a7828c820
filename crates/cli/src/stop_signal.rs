//! SIGINT and SIGTERM, for commands that must finish a step before they exit.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers at the call, and returns a future that completes at the first signal.
pub fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
