//! The format of log records, and references to their payloads.

use bytes::Bytes;
use mergeledger_protocol::cut::StreamRange;
use mergeledger_protocol::peer::EntryId;
use mergeledger_storage::{LogLocation, LogReader, StorageError};
use mergeledger_types::{BlockNumber, NodeId, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RecordHeader {
    /// The payload is the entry's batches.
    Entry { id: EntryId, previous_hash: u64 },
    /// The payload is the executor's effects. The entries of `ranges` were logged before it.
    Effects { shard: ShardId, block: BlockNumber, ranges: Vec<StreamRange> },
    /// Like `Effects`, of a block that this node has executed itself. Since rules version 4.
    ExecutedEffects {
        shard: ShardId,
        block: BlockNumber,
        ranges: Vec<StreamRange>,
        vote: DigestVote,
    },
}

/// A replica's digest after a block, and the siblings against which it counts as a vote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DigestVote {
    /// A copy of the file on another node has no vote.
    pub executor: NodeId,
    pub digest: u128,
    pub siblings: Vec<NodeId>,
}

impl RecordHeader {
    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Entry { id, .. } => id.stream.shard,
            Self::Effects { shard, .. } | Self::ExecutedEffects { shard, .. } => *shard,
        }
    }

    /// Returns `None` for an entry.
    pub fn get_block(&self) -> Option<BlockNumber> {
        match self {
            Self::Entry { .. } => None,
            Self::Effects { block, .. } | Self::ExecutedEffects { block, .. } => Some(*block),
        }
    }
}

/// A record's payload: in memory, on disk, or both.
#[derive(Clone)]
pub(crate) struct Payload {
    bytes: Option<Bytes>,
    location: Option<LogLocation>,
    byte_count: usize,
}

pub(crate) enum PayloadError {
    /// The record is corrupt or recycled.
    Lost(LogLocation),
    Storage(StorageError),
}

impl Payload {
    pub fn from_memory(bytes: Bytes) -> Self {
        Self { byte_count: bytes.len(), bytes: Some(bytes), location: None }
    }

    pub fn from_disk(location: LogLocation, byte_count: usize) -> Self {
        Self { bytes: None, location: Some(location), byte_count }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_bytes_in_memory(&self) -> Option<&Bytes> {
        self.bytes.as_ref()
    }

    /// Returns `None` until the record is fsynced.
    pub fn get_location(&self) -> Option<LogLocation> {
        self.location
    }

    pub fn is_in_segment(&self, segment: u64) -> bool {
        self.location.is_some_and(|location| location.segment == segment)
    }

    pub fn set_location(&mut self, location: LogLocation) {
        self.location = Some(location);
    }

    pub fn release_memory_if_durable(&mut self) {
        if self.location.is_some() {
            self.bytes = None;
        }
    }

    /// Blocks on the disk unless the payload is in memory.
    pub fn load_bytes(self, reader: &LogReader) -> Result<Bytes, PayloadError> {
        if let Some(bytes) = self.bytes {
            return Ok(bytes);
        }
        let location = self.location.expect("a payload leaves memory only when it is durable");
        let record = reader.read_record(location).map_err(PayloadError::Storage)?;
        record.map(|record| record.payload).ok_or(PayloadError::Lost(location))
    }
}
