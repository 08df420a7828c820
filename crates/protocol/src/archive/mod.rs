//! How far each shard's history is in the archive, according to the sequencer.

mod head;

use std::collections::BTreeMap;
use std::fmt;

use mergeledger_types::{BlockNumber, Lineage, NodeId, ShardId};
use serde::{Deserialize, Serialize};

pub use self::head::{
    Head, HeadLedger, HeadPosition, LedgerEnd, LedgerState, Seal, SuccessorStart,
};

/// The archive error of a node without the key `archive`, in a ledger that has an archive.
pub const NO_ARCHIVE_SETTING: &str = "its node file names no archive";

/// The end of a shard's chain of history objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivePosition {
    /// The archive is complete through this block. The blocks after `object_block` are empty.
    pub block: BlockNumber,
    /// The last block of the last object; 0 if there is none.
    pub object_block: BlockNumber,
    /// Covers the content of the last object and of all earlier ones.
    pub object_hash: u64,
}

/// A replica's statement that its own history agrees with the archive from `base` to `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveVote {
    pub shard: ShardId,
    pub node: NodeId,
    pub base: ArchivePosition,
    pub position: ArchivePosition,
    /// The replica has written the object, and has not read it.
    pub is_upload: bool,
}

/// Between the holders of one shard. Each is repeated for as long as it matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// Neither the archive nor the sender has this block. The receiver repairs it, or lists its IDs.
    CheckBlock(BlockNumber),
    /// From the destination of a move to its source: the sender has not copied the blocks up to this one.
    VerifyThrough(BlockNumber),
    /// The answer: the archive has all of the sender's blocks up to this one.
    VerifiedThrough(BlockNumber),
    /// The sender has written a tail that ends with this block. A lost one only causes a second upload.
    TailThrough(BlockNumber),
    /// A replica has read every object of the shard since this block time, in microseconds.
    ScrubbedSince(u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardArchive {
    /// Verified by two replicas.
    pub recorded: ArchivePosition,
    /// The next position, and the node whose vote awaits a second one.
    pub proposed: Option<(ArchivePosition, NodeId)>,
}

/// An object below `backup/checkpoints/`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointId {
    pub block: BlockNumber,
    /// Of the object's content. Releases before 0.5.0 recorded none.
    pub object_hash: Option<u64>,
}

/// A replica's statement that its own state at the checkpoint's block had `state_digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointVote {
    pub shard: ShardId,
    pub node: NodeId,
    pub checkpoint: CheckpointId,
    pub state_digest: u64,
    /// The replica has uploaded the object, and computed `state_digest` from its content.
    pub is_upload: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCheckpoints {
    /// The last few for which two replicas have voted, ascending.
    pub confirmed: Vec<CheckpointId>,
    /// An upload that awaits a sibling's vote.
    pub proposed: Option<CheckpointVote>,
}

/// A range of one shard's history. `lineage` is the first component of its objects' names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardBlocks {
    pub lineage: Lineage,
    pub shard: ShardId,
    pub first_block: BlockNumber,
    pub last_block: BlockNumber,
}

impl fmt::Display for ShardBlocks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "blocks {} to {} of shard {}",
            self.first_block, self.last_block, self.shard
        )
    }
}

/// Objects that a restored ledger shares with an origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedHistory {
    /// The first component of their names.
    pub id: Lineage,
    /// Indexed by shard: the last block of the last one.
    pub last_blocks: Vec<BlockNumber>,
}

/// Has a constant size, because each object names its predecessor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// Indexed by shard. Empty until the first vote.
    pub shards: Vec<ShardArchive>,
    /// The blocks up to this one are archived without waiting for the interval.
    pub requested_block: BlockNumber,
    /// The start of the chains, oldest first. Fixed when the ledger is founded.
    #[serde(default)]
    pub inherited: Vec<InheritedHistory>,
    /// The current archive has this [`Head`] or a later one; 0 before the first.
    #[serde(default)]
    pub head_number: u64,
    /// The last audit has found this block restorable. Later history must stay on the replicas.
    #[serde(default)]
    pub audited_block: BlockNumber,
    #[serde(default)]
    pub checkpoints: BTreeMap<ShardId, ShardCheckpoints>,
    /// The ledger is a rehearsal, and never writes to an archive that has this lineage.
    #[serde(default)]
    pub rehearsed_lineage: Option<Lineage>,
}

impl ArchiveState {
    pub fn get_shard(&self, shard: ShardId) -> ShardArchive {
        self.shards.get(shard.to_index()).copied().unwrap_or_default()
    }

    pub fn get_position(&self, shard: ShardId) -> ArchivePosition {
        self.get_shard(shard).recorded
    }

    /// Returns the highest block of the positions that were recorded since the ledger was founded.
    pub fn find_last_recorded_block(&self) -> Option<BlockNumber> {
        let inherited_blocks = self.inherited.last().map_or(&[][..], |last| &last.last_blocks);
        let blocks = self.shards.iter().enumerate().filter_map(|(index, shard)| {
            let inherited_block = inherited_blocks.get(index).copied().unwrap_or_default();
            Some(shard.recorded.block).filter(|&block| block > inherited_block)
        });
        blocks.max()
    }

    /// Returns whether a replica has voted since the ledger was founded. The archive's marker then exists.
    pub fn has_vote(&self) -> bool {
        self.shards.iter().any(|shard| shard.proposed.is_some())
            || self.find_last_recorded_block().is_some()
    }

    /// Returns the confirmed ones, ascending.
    pub fn get_checkpoints(&self, shard: ShardId) -> &[CheckpointId] {
        self.checkpoints.get(&shard).map_or(&[], |checkpoints| &checkpoints.confirmed)
    }

    /// Returns the last block that is archived for every shard.
    pub fn find_complete_block(&self) -> BlockNumber {
        self.shards.iter().map(|shard| shard.recorded.block).min().unwrap_or_default()
    }
}
