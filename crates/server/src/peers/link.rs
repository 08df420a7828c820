//! The task that keeps one connection to one peer.
//!
//! Both directions share that connection, whichever side dialled it, so that TCP acknowledgements
//! travel with frames instead of in packets of their own. A side dials only while it has frames to
//! send. A replaced connection is still read to its end, so a replacement loses no written frame.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mergeledger_protocol::decode;
use mergeledger_protocol::peer::PeerFrame;
use mergeledger_transport::{Connection, FrameReader, FrameWriter, Purpose, TransportError};
use mergeledger_types::NodeId;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinHandle};

use super::MAX_FRAME_AGE;
use super::dialer::{DialError, Dialer};
use crate::input::{Input, InputSender};
use crate::send_queue::SendQueue;

const MIN_DIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_DIAL_DELAY: Duration = Duration::from_millis(160);

/// After a completed handshake with the wrong remote, which only an operator can fix.
const MISCONFIGURED_DIAL_DELAY: Duration = Duration::from_secs(1);

/// A peer that dials within this time of our own dial did so concurrently. One that dials later
/// has lost the connection, even if this side has not noticed.
const CONCURRENT_DIAL_WINDOW: Duration = Duration::from_secs(1);

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The current connection and the replaced ones. A further one closes the oldest.
const MAX_READER_COUNT: usize = 3;

pub(super) struct Link {
    pub node: NodeId,
    pub dialer: Dialer,
    pub inputs: InputSender,
    pub frames: Arc<SendQueue<PeerFrame>>,
    /// Oldest first.
    pub readers: Mutex<VecDeque<AbortHandle>>,
}

struct OpenConnection {
    writer: FrameWriter,
    reader_task: JoinHandle<()>,
    /// `None` if the peer dialled.
    dial_time: Option<Instant>,
}

type AcceptedConnections = mpsc::UnboundedReceiver<Connection>;

impl Link {
    /// Runs until the sender of `accepted` is dropped.
    pub async fn maintain_connection(self, mut accepted: AcceptedConnections) -> Option<()> {
        loop {
            let mut connection = tokio::select! {
                biased;
                dialed = self.dial_on_demand() => self.start_reader(dialed, Some(Instant::now())),
                connection = accepted.recv() => self.start_reader(connection?, None),
            };
            tracing::debug!(peer = %self.dialer.peer, "connected");
            self.frames.discard_old_frames(MAX_FRAME_AGE);
            while let Some(replacement) = self.use_connection(connection, &mut accepted).await {
                connection = replacement;
            }
            tracing::debug!(peer = %self.dialer.peer, "disconnected");
            tokio::time::sleep(MIN_DIAL_DELAY).await;
        }
    }

    /// Sends frames until `connection` ends or is replaced, and returns the replacement.
    async fn use_connection(
        &self,
        mut connection: OpenConnection,
        accepted: &mut AcceptedConnections,
    ) -> Option<OpenConnection> {
        let replacement = tokio::select! {
            biased;
            replacement = self.wait_for_replacement(connection.dial_time, accepted) => replacement,
            _ = &mut connection.reader_task => None,
            _ = self.frames.write_frames(&mut connection.writer) => None,
        };
        close_writer(connection.writer);
        replacement
    }

    /// Of two concurrent dials, both sides keep the one from the lower node ID.
    async fn wait_for_replacement(
        &self,
        dial_time: Option<Instant>,
        accepted: &mut AcceptedConnections,
    ) -> Option<OpenConnection> {
        loop {
            let candidate = self.start_reader(accepted.recv().await?, None);
            let is_concurrent =
                dial_time.is_some_and(|time| time.elapsed() < CONCURRENT_DIAL_WINDOW);
            if !is_concurrent || self.dialer.peer < self.node {
                return Some(candidate);
            }
            close_writer(candidate.writer);
        }
    }

    async fn dial_on_demand(&self) -> Connection {
        let (mut delay, mut last_message) = (MIN_DIAL_DELAY, String::new());
        loop {
            self.frames.wait_until_non_empty().await;
            let error = match self.dialer.dial_peer(Purpose::Peer).await {
                Ok(connection) => return connection,
                Err(error) => error,
            };
            if last_message != error.to_string() {
                last_message = error.to_string();
                tracing::warn!(peer = %self.dialer.peer, %error, "cannot reach a peer; retrying");
            }
            self.frames.discard_old_frames(MAX_FRAME_AGE);
            tokio::time::sleep(delay).await;
            delay = match error {
                DialError::WrongPrincipal(_)
                | DialError::Transport(TransportError::OtherCluster) => MISCONFIGURED_DIAL_DELAY,
                _ => MAX_DIAL_DELAY.min(delay * 2),
            };
        }
    }

    fn start_reader(
        &self,
        mut connection: Connection,
        dial_time: Option<Instant>,
    ) -> OpenConnection {
        // A removed node's certificate still passes the handshake, and fragments have no limit.
        if self.dialer.find_address().is_none() {
            connection.reader.refuse_fragments();
        }
        let reader_task =
            tokio::spawn(read_frames(self.dialer.peer, connection.reader, self.inputs.clone()));
        let mut readers = self.readers.lock().expect("no thread panics while it holds the lock");
        readers.retain(|reader| !reader.is_finished());
        if readers.len() == MAX_READER_COUNT {
            readers.pop_front().inspect(AbortHandle::abort);
        }
        readers.push_back(reader_task.abort_handle());
        OpenConnection { writer: connection.writer, reader_task, dial_time }
    }
}

pub(super) async fn read_frames(peer: NodeId, mut reader: FrameReader, inputs: InputSender) {
    while let Ok(Some(bytes)) = reader.read_frame().await {
        let permit = inputs.reserve_peer_bytes(bytes.len()).await;
        match decode(&bytes) {
            Ok(frame) => inputs.send_input(Input::PeerFrame(peer, frame, permit)),
            Err(error) => return tracing::error!(%peer, %error, "closing a peer connection"),
        }
    }
}

/// The peer responds by closing its direction, which ends this side's reader.
fn close_writer(mut writer: FrameWriter) {
    tokio::spawn(async move { tokio::time::timeout(CLOSE_TIMEOUT, writer.close()).await });
}
