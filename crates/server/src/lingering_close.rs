//! Keeps a finished connection open until its peer has the last response.
//!
//! Any input for a closed socket, such as a window update of HTTP/2, makes the kernel reset the
//! connection and discard what it has not yet delivered.

use std::ffi::c_int;
use std::io;
use std::time::Duration;

use rustix::ioctl::{Getter, Opcode, ioctl};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// For a peer that has acknowledged every byte, and may still be reading them from its kernel.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// For a peer that has not.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns once the peer has closed the connection, or has neither sent nor acknowledged a byte within
/// its timeout. The caller bounds the total time.
pub(crate) async fn wait_for_delivery(stream: &mut TcpStream) -> io::Result<()> {
    // The protocol above has usually done this.
    _ = stream.shutdown().await;
    let (mut progress_time, mut previous_bytes, mut input) = (Instant::now(), 0, vec![0; 4096]);
    loop {
        let has_input = match timeout(CHECK_INTERVAL, stream.read(&mut input)).await {
            Ok(Ok(0)) => return Ok(()),
            Ok(result) => result.map(|_| true)?,
            Err(_) => false,
        };
        let unacknowledged_bytes = count_unacknowledged_bytes(stream)?;
        if has_input || unacknowledged_bytes != previous_bytes {
            (progress_time, previous_bytes) = (Instant::now(), unacknowledged_bytes);
        }
        let limit = if unacknowledged_bytes == 0 { IDLE_TIMEOUT } else { STALL_TIMEOUT };
        if progress_time.elapsed() >= limit {
            return Ok(());
        }
    }
}

#[expect(unsafe_code, reason = "rustix has no safe function for this request")]
fn count_unacknowledged_bytes(stream: &TcpStream) -> io::Result<c_int> {
    /// Linux's value on x86, Arm and RISC-V.
    const SIOCOUTQ: Opcode = 0x5411;
    // SAFETY: for a TCP socket, this request only writes one `int`.
    Ok(unsafe { ioctl(stream, Getter::<SIOCOUTQ, c_int>::new()) }?)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::*;

    async fn connect_pair() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (listener.accept().await.unwrap().0, peer)
    }

    #[tokio::test]
    async fn peer_that_sends_after_a_pause_gets_every_byte() {
        let ((mut stream, mut peer), mut sent_bytes) = (connect_pair().await, 0);
        while let Ok(byte_count) = timeout(CHECK_INTERVAL, stream.write(&[0; 1 << 16])).await {
            sent_bytes += byte_count.unwrap();
        }
        tokio::spawn(async move { wait_for_delivery(&mut stream).await });
        sleep(2 * IDLE_TIMEOUT).await;
        peer.write_all(b"window update").await.unwrap();
        assert_eq!(peer.read_to_end(&mut Vec::new()).await.unwrap(), sent_bytes);
    }

    #[tokio::test]
    async fn idle_peer_need_not_close_its_connection() {
        let (mut stream, _peer) = connect_pair().await;
        timeout(STALL_TIMEOUT / 2, wait_for_delivery(&mut stream)).await.unwrap().unwrap();
    }
}
