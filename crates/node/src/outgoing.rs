//! Collects the messages of one poll into one frame per peer and per client.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use mergeledger_protocol::client::{Answer, ArchiveReadState, Rejection, RequestId, Response};
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_types::{Lineage, NodeId, ShardId};

use crate::links::Links;

/// A frame ends with the message that reaches this size, so that parallel connections share a burst.
pub(crate) const TARGET_FRAME_BYTES: usize = 192 << 10;

/// Chosen by the driver, and never reused.
pub type ConnectionId = u64;

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReplyAddress {
    pub connection: ConnectionId,
    pub request: RequestId,
}

pub(crate) struct Outgoing {
    node: NodeId,
    pub links: Links,
    /// What the node sends to itself, so that no role treats its own shards specially.
    local_messages: Vec<PeerMessage>,
    peer_messages: FrameBuilder<NodeId, PeerMessage>,
    responses: FrameBuilder<ConnectionId, (RequestId, Response)>,
}

impl Outgoing {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            links: Links::default(),
            local_messages: Vec::new(),
            peer_messages: FrameBuilder::default(),
            responses: FrameBuilder::default(),
        }
    }

    pub fn send_message(&mut self, peer: NodeId, message: PeerMessage) {
        if peer == self.node {
            self.local_messages.push(message);
        } else {
            let byte_count = estimate_message_bytes(&message);
            self.links.record_message(peer, byte_count, message.is_transfer());
            self.peer_messages.push_item(peer, byte_count, message);
        }
    }

    pub fn take_local_messages(&mut self) -> Vec<PeerMessage> {
        mem::take(&mut self.local_messages)
    }

    pub fn send_to_sibling(&mut self, peer: NodeId, shard: ShardId, message: ReplicaMessage) {
        self.send_message(peer, PeerMessage::Replica { shard, message });
    }

    pub fn send_response(&mut self, address: ReplyAddress, response: Response) {
        let byte_count = estimate_response_bytes(&response);
        self.responses.push_item(address.connection, byte_count, (address.request, response));
    }

    /// Sends a frame to `connection`, for its header, even if there is no response.
    pub fn send_header(&mut self, connection: ConnectionId) {
        self.responses.open_frames.entry(connection).or_default();
    }

    pub fn send_rejection(&mut self, address: ReplyAddress, rejection: Rejection) {
        self.send_response(address, Response::Rejected(rejection));
    }

    /// `indices` is empty for a query.
    pub fn send_archive_state(
        &mut self,
        address: ReplyAddress,
        state: ArchiveReadState,
        indices: Vec<u32>,
    ) {
        self.send_response(address, Response::ArchiveRead { state, indices });
    }

    /// Rejects each distinct address once.
    pub fn send_rejections(
        &mut self,
        addresses: impl Iterator<Item = ReplyAddress>,
        rejection: &Rejection,
    ) {
        for address in BTreeSet::from_iter(addresses) {
            self.send_rejection(address, rejection.clone());
        }
    }

    pub fn take_peer_frames(&mut self, lineage: Option<Lineage>) -> Vec<(NodeId, PeerFrame)> {
        self.peer_messages
            .take_frames(|_, _| true)
            .map(|(peer, messages)| (peer, PeerFrame { lineage, messages }))
            .collect()
    }

    /// A frame that is neither full nor due stays open, and collects further responses.
    pub fn take_responses(
        &mut self,
        is_due: impl FnMut(ConnectionId, &[(RequestId, Response)]) -> bool,
    ) -> impl Iterator<Item = (ConnectionId, Vec<(RequestId, Response)>)> {
        self.responses.take_frames(is_due)
    }
}

struct FrameBuilder<Receiver, Item> {
    full_frames: Vec<(Receiver, Vec<Item>)>,
    open_frames: BTreeMap<Receiver, (usize, Vec<Item>)>,
}

impl<Receiver, Item> Default for FrameBuilder<Receiver, Item> {
    fn default() -> Self {
        Self { full_frames: Vec::new(), open_frames: BTreeMap::new() }
    }
}

impl<Receiver: Copy + Ord, Item> FrameBuilder<Receiver, Item> {
    fn push_item(&mut self, receiver: Receiver, byte_count: usize, item: Item) {
        let (frame_bytes, items) = self.open_frames.entry(receiver).or_default();
        if *frame_bytes >= TARGET_FRAME_BYTES {
            *frame_bytes = 0;
            self.full_frames.push((receiver, mem::take(items)));
        }
        items.push(item);
        *frame_bytes += byte_count;
    }

    fn take_frames(
        &mut self,
        mut is_due: impl FnMut(Receiver, &[Item]) -> bool,
    ) -> impl Iterator<Item = (Receiver, Vec<Item>)> {
        let open_frames =
            self.open_frames.extract_if(.., move |&receiver, (_, items)| is_due(receiver, items));
        mem::take(&mut self.full_frames)
            .into_iter()
            .chain(open_frames.map(|(receiver, (_, items))| (receiver, items)))
    }
}

fn estimate_message_bytes(message: &PeerMessage) -> usize {
    let bulk_bytes = match message {
        PeerMessage::Sequencer(bytes) => bytes.len(),
        PeerMessage::Exchange(bundle) | PeerMessage::Relay { bundle, .. } => {
            bundle.payload.len() + 3 * bundle.layout.len()
        }
        PeerMessage::Subscribe(_) => 0,
        PeerMessage::Replica { message, .. } => match message {
            ReplicaMessage::Entries(entries) => {
                entries.iter().map(|entry| entry.batches.len()).sum()
            }
            ReplicaMessage::Blocks(blocks) => blocks
                .iter()
                .map(|block| {
                    let entry_bytes = block.entries.iter().map(|entry| entry.batches.len());
                    block.effects.len() + entry_bytes.sum::<usize>()
                })
                .sum(),
            ReplicaMessage::SnapshotChunk(bytes) => bytes.len(),
            ReplicaMessage::Decisions(decisions) => {
                decisions.entries.iter().map(|entry| 8 * entry.exceptions.len()).sum()
            }
            _ => 0,
        },
    };
    bulk_bytes + 32
}

fn estimate_response_bytes(response: &Response) -> usize {
    let bulk_bytes = match response {
        Response::Executed { exceptions, .. } => 24 * exceptions.len(),
        Response::Resolved { outcomes } | Response::Replayed { outcomes } => 24 * outcomes.len(),
        Response::Answer { answer, .. } => match answer {
            Answer::Accounts(accounts) => 64 * accounts.len(),
            Answer::AccountPage { accounts, .. } => 64 * accounts.len(),
            Answer::Payments(payments) => 256 * payments.len(),
            Answer::Settlements(payments) => {
                payments.iter().flatten().map(|it| 256 * (1 + it.settlements.len())).sum()
            }
            Answer::ExportedBlocks { blocks, .. } => {
                blocks.iter().map(|block| block.batches.len()).sum()
            }
            Answer::Pinned | Answer::Summary(_) | Answer::BlockTime(_) | Answer::HistoryHash(_) => {
                0
            }
        },
        Response::Config(config) => 32 * (config.shards.len() + config.nodes.len()),
        Response::Status(_) | Response::Restore(_) => 512,
        Response::ArchiveRead { indices, .. } => 2 * indices.len(),
        Response::Trace(traces) => 64 * traces.len(),
        Response::AuditLog(events) => 256 * events.len(),
        Response::CurrentBlock(_)
        | Response::Administered
        | Response::CommandOutdated
        | Response::Pong
        | Response::Rejected(_) => 0,
    };
    bulk_bytes + 32
}
