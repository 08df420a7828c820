//! Messages between nodes.

use std::time::Duration;

use bytes::Bytes;
use mergeledger_types::{BlockNumber, Lineage, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveMessage;
use crate::config::ShardEpoch;
use crate::cut::{StreamId, StreamRange};
use crate::decisions::Decisions;
use crate::digest::ShardDigest;

/// Everything that one node has for another at one moment. A frame may be lost, duplicated or
/// reordered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerFrame {
    /// The sender's. A node of another lineage ignores the frame.
    pub lineage: Option<Lineage>,
    pub messages: Vec<PeerMessage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Opaque outside the sequencer crate.
    Sequencer(Bytes),
    Exchange(ExchangeBundle),
    Subscribe(Subscription),
    /// From one replica of `shard` to another.
    Replica {
        shard: ShardId,
        message: ReplicaMessage,
    },
    /// Asks the receiver to forward `bundle` to `target` as an `Exchange` message.
    Relay {
        target: NodeId,
        bundle: ExchangeBundle,
    },
    /// The sender's monotonic time, which the receiver returns in an `Echo`.
    Timestamp(Duration),
    Echo {
        timestamp: Duration,
        /// The time from the timestamp's arrival to this message.
        hold_duration: Duration,
    },
}

impl PeerFrame {
    /// Moves the messages that must not wait behind a link's backlog into a frame of their own.
    pub fn take_control_frame(&mut self) -> Self {
        let messages = self.messages.extract_if(.., |message| message.is_control()).collect();
        Self { lineage: self.lineage, messages }
    }
}

impl PeerMessage {
    /// Returns whether the message answers a request of a replica that catches up.
    pub fn is_transfer(&self) -> bool {
        use ReplicaMessage::{Blocks, SnapshotChunk};
        matches!(self, Self::Replica { message: Blocks(_) | SnapshotChunk(_), .. })
    }

    /// Returns whether the message's size is independent of the number of payments.
    pub fn is_control(&self) -> bool {
        use ReplicaMessage::{Blocks, Decisions, Effects, Entries, SnapshotChunk};
        match self {
            Self::Sequencer(_) | Self::Subscribe(_) | Self::Timestamp(_) | Self::Echo { .. } => {
                true
            }
            Self::Exchange(_) | Self::Relay { .. } => false,
            Self::Replica { message, .. } => !matches!(
                message,
                Entries(_) | Blocks(_) | SnapshotChunk(_) | Effects(_) | Decisions(_)
            ),
        }
    }
}

/// One round of one pass of one block: `step` counts the block's rounds from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoundId {
    pub block: BlockNumber,
    pub step: u8,
}

impl RoundId {
    /// Carries the first demands of deferred payments, after a block that may have deferred some.
    /// Step 0 is handled once both are complete.
    pub const DEFERRED_DEMAND_STEP: u8 = u8::MAX;
}

/// The messages of one round from every shard in `sources` to every shard in `destinations`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeBundle {
    pub round: RoundId,
    pub sources: Vec<ShardId>,
    /// Sorted.
    pub destinations: Vec<ShardId>,
    /// For each non-empty message, in order of source and then destination: the number of empty
    /// messages before it, and its length.
    pub layout: Vec<(u32, u32)>,
    pub payload: Bytes,
    /// The bundle answers a subscription, so it does not show that its sources' pushes arrive.
    pub is_subscribed: bool,
}

/// Asks for the messages of `first_round` and all later rounds up to the end of `last_block`, both
/// those that exist and those that are produced later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub first_round: RoundId,
    pub last_block: BlockNumber,
    pub sources: Vec<ShardId>,
    pub destinations: Vec<ShardId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaMessage {
    /// New entries from their writer, or the answer to `FetchEntries`.
    Entries(Vec<StreamEntry>),
    /// A vote: the sender has fsynced this entry of the receiver's stream.
    Acknowledge {
        epoch: ShardEpoch,
        position: u64,
    },
    FetchEntries(Vec<EntryId>),
    FetchBlocks(BlockRequest),
    /// Consecutive blocks from the requested first block; at least one.
    Blocks(Vec<CopiedBlock>),
    /// The sender's log lacks `first_block`. Its checkpoint may cover it.
    BlocksUnavailable {
        first_block: BlockNumber,
        checkpoint_block: BlockNumber,
    },
    /// Opaque outside the storage crate.
    FetchSnapshot(Bytes),
    SnapshotChunk(Bytes),
    /// Like `FetchSnapshot`, for the blocks of a corrupt history file.
    FetchRepair(Bytes),
    /// The sender has finished `block`.
    Digest {
        block: BlockNumber,
        digest: ShardDigest,
    },
    /// An idle writer's probe. An active replica answers with `Pong` after its next log write.
    Ping,
    Pong,
    /// For the receiver's entries, after each grant round.
    Decisions(Decisions),
    Archive(ArchiveMessage),
    /// Asks `source` for the `Effects` of each block up to `last_block` as it finishes, and the other
    /// siblings for none.
    Follow {
        last_block: BlockNumber,
        source: NodeId,
    },
    /// Without entries, which the follower has from their writers.
    Effects(CopiedBlock),
    /// The sender differs from the committed digest at or before `block`, and exits.
    Diverged {
        block: BlockNumber,
    },
    RoundDigest(RoundDigest),
    /// Asks for the receiver's digest of a watermark for which the sequencer has committed none.
    FetchWatermarkDigest(BlockNumber),
    /// `digest` is `None` if the sender's own files do not reach `block`.
    WatermarkDigest {
        block: BlockNumber,
        digest: Option<ShardDigest>,
    },
}

/// The digest of all messages that the sender's replica has computed for `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundDigest {
    pub round: RoundId,
    pub digest: u128,
    /// The receiver answers with its digests of this block and the next, as soon as it has computed each.
    pub is_request: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub stream: StreamId,
    pub position: u64,
}

/// The batches that a writer accepted for one shard between two flushes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEntry {
    pub id: EntryId,
    /// The chained hash of the stream before this entry; 0 at position 1.
    #[serde(with = "postcard::fixint::le")]
    pub previous_hash: u64,
    /// An [`EntryPayload`](crate::entry::EntryPayload).
    pub batches: Bytes,
}

impl StreamEntry {
    /// Returns the chained hash of a stream after an entry with `batches`.
    pub fn compute_hash(previous_hash: u64, batches: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(batches, previous_hash)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRequest {
    pub first_block: BlockNumber,
    pub last_block: BlockNumber,
    /// The requester has the entries of earlier blocks, and needs only their effects.
    pub first_block_with_entries: BlockNumber,
    /// The answer ends with the block that reaches this size.
    pub byte_limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiedBlock {
    pub block: BlockNumber,
    pub ranges: Vec<StreamRange>,
    pub entries: Vec<StreamEntry>,
    pub effects: Bytes,
}
