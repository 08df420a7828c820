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
    /// The payload is a sibling's effects. The entries of `ranges` were logged before it. Releases
    /// before 0.4.0 wrote it for executed blocks too.
    CopiedEffects(EffectsHeader),
    /// The form of `ExecutedEffects` that 0.4.0 wrote. Its second field is ignored.
    ExecutedEffectsWithVote(EffectsHeader, (NodeId, u128, Vec<NodeId>)),
    /// Like `CopiedEffects`, of a block that this node has executed.
    ExecutedEffects(EffectsHeader),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EffectsHeader {
    pub shard: ShardId,
    pub block: BlockNumber,
    pub ranges: Vec<StreamRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockOrigin {
    Executed,
    Copied,
}

impl RecordHeader {
    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Entry { id, .. } => id.stream.shard,
            Self::CopiedEffects(header)
            | Self::ExecutedEffectsWithVote(header, _)
            | Self::ExecutedEffects(header) => header.shard,
        }
    }

    /// Returns `None` for an entry.
    pub fn get_block(&self) -> Option<BlockNumber> {
        match self {
            Self::Entry { .. } => None,
            Self::CopiedEffects(header)
            | Self::ExecutedEffectsWithVote(header, _)
            | Self::ExecutedEffects(header) => Some(header.block),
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
