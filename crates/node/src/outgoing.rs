//! Collects the messages of one poll into one frame per peer and per client.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use mergeledger_protocol::client::{ArchiveReadState, Rejection, RequestId, Response};
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_types::{Lineage, MonotonicTime, NodeId, ShardId};

use crate::links::Links;
use crate::round_trips::RoundTrips;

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
    pub round_trips: RoundTrips,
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
            round_trips: RoundTrips::default(),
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
        let byte_count = response.estimate_encoded_bytes();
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

    pub fn take_peer_frames(
        &mut self,
        now: MonotonicTime,
        lineage: Option<Lineage>,
    ) -> Vec<(NodeId, PeerFrame)> {
        let create_frame = |(peer, mut messages): (_, Vec<PeerMessage>)| {
            // Beside bulk messages alone, a timestamp could need a control frame of its own.
            if messages.iter().any(PeerMessage::is_control) {
                self.round_trips.append_messages(now, peer, &mut messages);
            }
            (peer, PeerFrame { lineage, messages })
        };
        self.peer_messages.take_frames(|_, _| true).map(create_frame).collect()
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
        PeerMessage::Subscribe(_) | PeerMessage::Timestamp(_) | PeerMessage::Echo { .. } => 0,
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
                decisions.entries.iter().map(|entry| entry.exceptions.get_byte_count()).sum()
            }
            _ => 0,
        },
    };
    bulk_bytes + 32
}
