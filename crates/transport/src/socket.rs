//! TCP connection setup and dead-peer detection.

use std::{collections::VecDeque, io, net::SocketAddr, time::Duration};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::{Purpose, resolve_address};

/// The kernel resends a lost SYN only after 1, 3 and 7 s. Overlapping attempts at this interval
/// detect the end of a partition sooner, and still succeed over a longer round trip.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: usize = 10;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Connects to any of the addresses that `address` resolves to. Fails at once if all refuse.
pub(crate) async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    connect_to_any(&resolve_address(address).await?, TcpStream::connect).await
}

async fn connect_to_any<T, F>(
    candidates: &[SocketAddr],
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T>
where
    T: Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    let mut remaining: VecDeque<_> = candidates.iter().copied().collect();
    let mut attempts = JoinSet::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let &candidate = remaining.front().ok_or(io::ErrorKind::AddrNotAvailable)?;
        remaining.rotate_left(1);
        let attempt = connect(candidate);
        attempts.spawn(async move { (candidate, attempt.await) });
        if let Ok(Some(result)) = tokio::time::timeout(ATTEMPT_INTERVAL, attempts.join_next()).await
        {
            let (address, result) = result?;
            remaining.retain(|&other| other != address);
            if result.is_ok() || remaining.is_empty() {
                return result;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn refusal_of_one_address_does_not_end_the_slow_attempt_at_another() {
        let candidates = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let connect = |address: SocketAddr| async move {
            if address.port() == 1 {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            tokio::time::sleep(ATTEMPT_INTERVAL * 3 / 2).await;
            Ok(address)
        };
        assert_eq!(connect_to_any(&candidates, connect).await.unwrap(), candidates[1]);
    }
}
