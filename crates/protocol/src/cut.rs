//! What nodes report to the sequencer, and the cuts that it commits.

use mergeledger_types::{BlockNumber, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::config::ShardEpoch;
use crate::digest::ShardDigest;
use crate::peer::EntryId;

/// The entries that one replica accepted for one shard in one epoch. Positions start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub shard: ShardId,
    pub epoch: ShardEpoch,
    pub writer: NodeId,
}

/// A non-empty, inclusive range of a stream's positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRange {
    pub stream: StreamId,
    pub first_position: u64,
    pub last_position: u64,
    /// The chained hash of the stream up to `last_position`.
    #[serde(with = "postcard::fixint::le")]
    pub last_hash: u64,
}

impl StreamRange {
    pub fn iter_entry_ids(&self) -> impl Iterator<Item = EntryId> + use<> {
        let stream = self.stream;
        (self.first_position..=self.last_position).map(move |position| EntryId { stream, position })
    }
}

/// The complete input of one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub block: BlockNumber,
    /// Microseconds since the Unix epoch. Never decreases.
    pub timestamp_micros: u64,
    /// The streams that advanced, sorted by stream. This is the order of execution in a shard.
    #[serde(with = "crate::positional")]
    pub ranges: Vec<StreamRange>,
}

impl Cut {
    pub fn get_shard_ranges(&self, shard: ShardId) -> &[StreamRange] {
        let start = self.ranges.partition_point(|range| range.stream.shard < shard);
        let end = self.ranges.partition_point(|range| range.stream.shard <= shard);
        &self.ranges[start..end]
    }
}

/// One replica's vote. It counts only while `epoch` is the shard's epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub shard: ShardId,
    pub epoch: ShardEpoch,
    /// The replica has fsynced the operations and effects of all blocks up to this one.
    pub durable_block: BlockNumber,
    /// Of the blocks after the reporter's watermark, through `durable_block`. It has executed them all.
    pub digests: Vec<ShardDigest>,
    /// A majority has fsynced the reporter's own stream up to this position; 0 if all of it is cut.
    pub certified_position: u64,
    #[serde(with = "postcard::fixint::le")]
    pub certified_hash: u64,
}

impl ReplicaReport {
    pub fn find_digest(&self, block: BlockNumber) -> Option<ShardDigest> {
        let later_count = usize::try_from(self.durable_block.0.checked_sub(block.0)?).ok()?;
        self.digests.iter().nth_back(later_count).copied()
    }
}
