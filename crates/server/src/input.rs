//! The driver's input queue.
//!
//! Frames are the only inputs that a remote can produce at will. Each holds a share of a byte
//! budget until the driver has handled it, so a reader stops reading while the driver is behind.

use std::sync::Arc;

use mergeledger_node::{BackupSource, ConnectionId, JobResult, LegacyRead};
use mergeledger_protocol::backup::BackupStatus;
use mergeledger_protocol::client::{Rejection, RequestFrame};
use mergeledger_protocol::peer::PeerFrame;

use mergeledger_transport::Connection;
use mergeledger_types::{BlockNumber, NodeId, ShardId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::clients::ClientHandle;
use crate::metrics::ServerStatus;

/// Also bounds the validation work between two polls, to about 300,000 payments.
const CLIENT_BUDGET_BYTES: usize = 8 << 20;
const PEER_BUDGET_BYTES: usize = 64 << 20;

/// All revoked certificates together. A running client's next frame fits, and gets its rejection.
const REVOKED_BUDGET_BYTES: usize = 16 << 20;

/// Charged for any smaller frame, which bounds the number of queued frames.
const MIN_FRAME_BYTES: usize = 1 << 10;

pub(crate) enum Input {
    PeerConnected(NodeId, Box<Connection>),
    PeerFrame(NodeId, PeerFrame, OwnedSemaphorePermit),
    ClientConnected(ConnectionId, ClientHandle),
    RequestFrame(ConnectionId, RequestFrame, OwnedSemaphorePermit),
    ClientDisconnected(ConnectionId),
    JobResult(JobResult),
    LegacyRead(Box<LegacyRead>, Result<mergeledger_types::LegacyAnswer, Rejection>),
    StatusRequest(oneshot::Sender<ServerStatus>),
    BackupSourceRequest(oneshot::Sender<Option<BackupSource>>),
    BackupStatus(Box<BackupStatus>),
    TailWritten(Vec<(ShardId, BlockNumber)>),
    ArchiveRepairRequest(ShardId, BlockNumber),
    CheckpointVotes(Vec<mergeledger_protocol::archive::CheckpointVote>),
    Shutdown,
}

#[derive(Clone)]
pub(crate) struct InputSender {
    sender: mpsc::UnboundedSender<Input>,
    /// Separate, so that clients cannot delay peers.
    client_budget: Arc<Semaphore>,
    peer_budget: Arc<Semaphore>,
    revoked_budget: Arc<Semaphore>,
}

pub(crate) fn create_input_queue() -> (InputSender, mpsc::UnboundedReceiver<Input>) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let client_budget = Arc::new(Semaphore::new(CLIENT_BUDGET_BYTES));
    let peer_budget = Arc::new(Semaphore::new(PEER_BUDGET_BYTES));
    let revoked_budget = Arc::new(Semaphore::new(REVOKED_BUDGET_BYTES));
    (InputSender { sender, client_budget, peer_budget, revoked_budget }, receiver)
}

impl InputSender {
    /// Drops `input` if the driver has stopped.
    pub fn send_input(&self, input: Input) {
        self.sender.send(input).ok();
    }

    pub async fn reserve_client_bytes(&self, frame_bytes: usize) -> OwnedSemaphorePermit {
        reserve_bytes(&self.client_budget, frame_bytes.min(CLIENT_BUDGET_BYTES)).await
    }

    pub async fn reserve_peer_bytes(&self, frame_bytes: usize) -> OwnedSemaphorePermit {
        reserve_bytes(&self.peer_budget, frame_bytes.min(PEER_BUDGET_BYTES)).await
    }

    pub fn try_reserve_revoked_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let permit_count = byte_count.max(MIN_FRAME_BYTES).try_into().ok()?;
        Arc::clone(&self.revoked_budget).try_acquire_many_owned(permit_count).ok()
    }

    /// Returns `None` if the driver has stopped.
    pub async fn request_status(&self) -> Option<ServerStatus> {
        let (sender, receiver) = oneshot::channel();
        self.send_input(Input::StatusRequest(sender));
        receiver.await.ok()
    }
}

async fn reserve_bytes(budget: &Arc<Semaphore>, byte_count: usize) -> OwnedSemaphorePermit {
    let permit = Arc::clone(budget).acquire_many_owned(byte_count.max(MIN_FRAME_BYTES) as u32);
    permit.await.expect("a budget is never closed")
}
