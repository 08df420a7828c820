//! The restore of a backup into a cluster that has no ledger yet.

use std::ops::Range;

use bytes::Bytes;
use mergeledger_types::{AssetId, BlockNumber, Lineage, ShardCount};
use serde::{Deserialize, Serialize};

use crate::archive::ArchiveState;
use crate::audit_log::AuditLog;
use crate::client::LostBlocks;
use crate::config::{Asset, ClusterConfig};

/// The backup from which a ledger was founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Of the ledger that the backup was taken from.
    pub lineage: Lineage,
    /// The last block of that ledger whose outcomes were restored.
    pub restored_block: BlockNumber,
    /// The first cut follows this block. That ledger cannot have reached it, so no block number is
    /// used twice. The blocks after `restored_block` up to this one are empty.
    pub base_block: BlockNumber,
    /// No restored block is later.
    pub timestamp_micros: u64,
    /// Old history was not copied, and stays in the objects of that ledger.
    pub inherits_history: bool,
    /// Nodes that restore with equal hashes get equal replicas.
    pub plan_hash: u64,
}

impl Origin {
    /// Returns the blocks that the restore has skipped.
    pub fn get_gap(&self) -> Range<BlockNumber> {
        self.restored_block + 1..self.base_block
    }
}

impl ClusterConfig {
    /// Fails if a restore has skipped `min_block`: a commit in it is lost, so no read can reflect it.
    pub fn check_min_block(&self, min_block: BlockNumber) -> Result<(), LostBlocks> {
        let mut gaps = self.earlier_gaps.iter().cloned().chain(self.origin.map(|it| it.get_gap()));
        gaps.find(|gap| gap.contains(&min_block)).map_or(Ok(()), |gap| {
            Err(LostBlocks { first_block: gap.start, last_block: gap.end.saturating_sub(1) })
        })
    }
}

/// Blocks that an ancestor of a restored ledger has executed. Within each, updates of one account have
/// applied in an order that follows from their IDs and `shard_count`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionPeriod {
    pub blocks: Range<BlockNumber>,
    pub shard_count: ShardCount,
}

/// Extends [`Origin`], whose encoding is fixed. Only the nodes that took part in the restore have it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginDetails {
    /// The blocks before the restored one that earlier restores have skipped.
    pub earlier_gaps: Vec<Range<BlockNumber>>,
    /// See [`crate::config::ClusterConfig::unrestorable_blocks`].
    #[serde(default)]
    pub unrestorable_blocks: Vec<Range<BlockNumber>>,
    /// See [`crate::config::ClusterConfig::origin_legacy_end_block`].
    #[serde(default)]
    pub legacy_end_block: Option<BlockNumber>,
    /// See [`crate::config::ClusterConfig::origin_protocol_6_block`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol_6_block: Option<BlockNumber>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_periods: Vec<ExecutionPeriod>,
    /// Only in a node's status: the balances of the shards that it has restored, minus their supply.
    #[serde(default)]
    pub supply_differences: Vec<(AssetId, i64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRequest {
    pub origin: Origin,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin_details: Option<OriginDetails>,
    pub assets: Vec<Asset>,
    #[serde(default, skip_serializing_if = "AuditLog::is_empty")]
    pub audit_log: AuditLog,
    /// The first state of the new ledger's archive.
    pub archive: ArchiveState,
    /// Names the objects to read. The `backup` crate owns its encoding.
    pub plan: Bytes,
    /// Starts no restore, but lets the node found the ledger from its complete one. Except in a
    /// rehearsal, the node first verifies that the archive has the restore's seals.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub permits_founding: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreProgress {
    Running {
        permille: u32,
    },
    Complete,
    /// The next request starts the restore again.
    Failed(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BackupStatus {
    pub archive_url: String,
    pub deletes_local_history: bool,
    /// The last block that a restore would reach. It is 0 unless this node leads the sequencer.
    pub restorable_block: BlockNumber,
    /// The approximate time of `restorable_block`, since the Unix epoch.
    pub restorable_time_seconds: u64,
    /// Why this node's last upload of a tail, a restore point or a checkpoint, or its last audit, failed.
    pub error: Option<String>,
    /// `None` unless this node leads the sequencer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub audit: Option<AuditStatus>,
    /// A restore needs a checkpoint of every shard from this block on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_checkpoint_block: Option<BlockNumber>,
    /// Rises while a slow archive request makes progress.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow_transfer_count: Option<u64>,
    /// The audit's requests are pending, and none has made progress for a second.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_stalled: bool,
    /// See [`crate::archive::ArchiveState::head_number`]. `None` before the first head.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub head_number: Option<u64>,
}

/// The leader's check that the archive has every object that a restore needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct AuditStatus {
    pub is_serving_request: bool,
    /// The requests up to this block have had their audit.
    pub served_block: BlockNumber,
    /// The last block that the last complete audit has found restorable.
    pub audited_block: Option<BlockNumber>,
    /// The shards with a missing or corrupt object.
    pub broken_shard_count: usize,
    /// The sum of those shards' blocks before that object.
    pub intact_block_count: u64,
    /// `None` before release 0.6.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pass: Option<PassStatus>,
}

/// The leader's read of the old history, which follows the audit of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PassStatus {
    /// Since the requests up to this block, every history object has been read whole, and was intact.
    pub served_block: BlockNumber,
    /// False too while the pass waits for a repair, or after an error.
    pub is_running: bool,
    /// Starts at 0 with each pass.
    pub read_link_count: u64,
}
