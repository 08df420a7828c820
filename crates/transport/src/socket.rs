//! TCP connection setup and dead-peer detection.

use std::{io, time::Duration};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;

use crate::Purpose;

/// The kernel resends a lost SYN only after 1, 3 and 7 s. Overlapping attempts at this interval
/// detect the end of a partition sooner, and still succeed over a longer round trip.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: usize = 10;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Connects to any of the addresses that `address` resolves to. Fails at once if all refuse.
pub(crate) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let candidates: Vec<_> = lookup_host(address).await?.collect();
    let mut attempts = JoinSet::new();
    let mut failure_count = 0;
    for &candidate in candidates.iter().cycle().take(MAX_ATTEMPT_COUNT) {
        attempts.spawn(TcpStream::connect(candidate));
        if let Ok(Some(result)) = tokio::time::timeout(ATTEMPT_INTERVAL, attempts.join_next()).await
        {
            match result? {
                Ok(stream) => return Ok(stream),
                Err(error) if failure_count + 1 >= candidates.len() => return Err(error),
                Err(_) => failure_count += 1,
            }
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Makes the connection fail when the remote host stops acknowledging, idle or not.
pub(crate) fn enable_failure_detection(stream: &TcpStream, purpose: Purpose) -> io::Result<()> {
    let socket = SockRef::from(stream);
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive)?;
    let acknowledgement_timeout = match purpose {
        // Retransmissions come after 0.2, 0.6, 1.4 and 3 s. Beyond the third, redialling is faster.
        Purpose::Peer | Purpose::Bulk => Duration::from_millis(1600),
        // The timeout also covers a zero window, which is how a node applies back-pressure.
        Purpose::Client => Duration::from_secs(10),
    };
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(acknowledgement_timeout))?;
    Ok(())
}
