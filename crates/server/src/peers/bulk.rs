//! Parallel connections for the large frames to one peer.
//!
//! One TCP flow gets only a part of a virtual machine's bandwidth, and a small frame should not wait
//! behind large ones. See `journal/bulk-connections.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use mergeledger_protocol::peer::PeerFrame;
use mergeledger_transport::Purpose;
use tokio::sync::Notify;

use super::dialer::Dialer;
use super::{MAX_FRAME_AGE, MAX_QUEUE_BYTES};
use crate::send_queue::SendQueue;

pub(crate) const MAX_BULK_CONNECTION_COUNT: usize = 4;
pub(super) const MIN_BULK_FRAME_BYTES: usize = 64 << 10;
/// Meanwhile the main connection carries every frame.
const REDIAL_DELAY: Duration = Duration::from_secs(2);

pub(super) struct BulkConnections {
    frames: Arc<SendQueue<PeerFrame>>,
    open_count: AtomicUsize,
    large_frame_seen: Notify,
}

impl BulkConnections {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            frames: SendQueue::with_write_batch(MAX_QUEUE_BYTES, 1),
            open_count: AtomicUsize::new(0),
            large_frame_seen: Notify::new(),
        })
    }

    /// Returns the queue for a large frame, if a connection is open. Closed ones are dialled.
    pub fn request_queue(&self) -> Option<&SendQueue<PeerFrame>> {
        self.large_frame_seen.notify_waiters();
        self.find_queue()
    }

    /// Without an open connection, the queued frames count as lost.
    pub fn find_queue(&self) -> Option<&SendQueue<PeerFrame>> {
        (self.open_count.load(Ordering::Relaxed) > 0).then_some(&self.frames)
    }

    /// Keeps one of the connections, from the first large frame on.
    pub async fn maintain_connection(self: Arc<Self>, dialer: Dialer) {
        loop {
            self.large_frame_seen.notified().await;
            if let Ok(mut connection) = dialer.dial_peer(Purpose::Bulk).await {
                self.frames.discard_old_frames(MAX_FRAME_AGE);
                self.open_count.fetch_add(1, Ordering::Relaxed);
                tokio::select! {
                    biased;
                    // The peer sends nothing, so this is the end of the connection.
                    _ = connection.reader.read_length() => {}
                    _ = self.frames.write_frames(&mut connection.writer) => {}
                }
                self.open_count.fetch_sub(1, Ordering::Relaxed);
            }
            tokio::time::sleep(REDIAL_DELAY).await;
        }
    }
}
