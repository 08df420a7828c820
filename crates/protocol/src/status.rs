//! A node's view of its own health, for `status` and for metrics.

use mergeledger_types::{AccountId, BlockNumber, Lineage, NodeId, RefusalReason, ShardId};
use serde::{Deserialize, Serialize};

use crate::routes::Routes;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub node: NodeId,
    /// The node follows the sequencer, and all its voting replicas vote and are current.
    pub is_serving: bool,
    /// A replica was too far behind to serve in the last few seconds, or the node is substituted, so
    /// clients prefer other nodes.
    pub has_recent_lag: bool,
    /// The node's CPU or disk is too slow to write history as fast as it grows.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_history_behind: bool,
    pub replica_count: u32,
    pub serving_replica_count: u32,
    /// Replicas that serve with a corrupt history file, until their siblings can do without them.
    pub corrupt_replica_count: u32,
    /// Replicas that disagree with a sibling, and answer no client until a majority confirms them.
    pub disputed_replica_count: u32,
    pub last_cut_block: BlockNumber,
    /// No block after `last_cut_block` has an earlier time. `None` until a cut has arrived.
    pub last_cut_time_micros: Option<u64>,
    /// The time by which the node judges the expiry of credentials, since the Unix epoch.
    pub time_micros: u64,
    /// Of `last_cut_block`.
    pub rules_version: u16,
    /// The minimum over the node's replicas.
    pub finished_block: BlockNumber,
    pub watermark: BlockNumber,
    /// The [cost](crate::flow) per second that the node may accept.
    pub admission_limit: u64,
    pub account_count: u64,
    pub account_table_bytes: u64,
    pub log_bytes: u64,
    pub history_bytes: u64,
    pub disk_free_bytes: u64,
    /// Nodes whose exchange messages this node currently takes from another row.
    pub bypassed_nodes: Vec<NodeId>,
    /// Of `last_cut_block`.
    pub routes: Routes,
    /// Accounts of this node's shards that the most shards asked for in the last block.
    pub hottest_accounts: Vec<HotAccount>,
    pub sequencer: SequencerStatus,
    /// `None` if the node has no archive.
    pub archive: Option<ArchiveStatus>,
    pub backup: Option<crate::backup::BackupStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin_details: Option<crate::backup::OriginDetails>,
    /// The free space is below the reserve, so the node rejects batches.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_full_disk: bool,
    /// The newest block in the data directory, until the node has received a cut.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stored_block: Option<BlockNumber>,
    /// Equal for the nodes of one machine. `None` if that is unknown, or the node listens on loopback.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machine_id: Option<String>,
    /// The siblings, and a voter's fellow voters, that have sent this node nothing for some seconds.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub silent_peers: Vec<NodeId>,
    /// How many more of those may be silent before the node lacks one of its majorities.
    #[serde(skip)]
    pub spare_peer_count: Option<u32>,
    #[serde(skip)]
    pub serving_shards: Vec<ShardId>,
    pub counters: NodeCounters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HotAccount {
    pub account: AccountId,
    /// Demand entries that the owner handled for the account.
    pub demand_count: u32,
    pub demanded_amount: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SequencerStatus {
    /// `None` while the node has never followed a ledger.
    pub lineage: Option<Lineage>,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    /// What this node waits for before it can follow the sequencer, in words for an operator.
    pub waiting_for: Option<String>,
    /// `None` unless this node leads.
    pub pending_moves: Option<PendingMoves>,
    pub ledger_state: crate::archive::LedgerState,
    /// Why the last attempt to write or prune the archive's heads failed, if this node leads.
    pub head_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PendingMoves {
    /// The moves that have started, or that will start even if no unreachable node returns.
    pub move_count: usize,
    /// The unreachable nodes to which replicas would move, in ascending order.
    pub unreachable_destinations: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveStatus {
    /// The newest block that is verified in the archive for every shard of the cluster.
    pub archived_block: BlockNumber,
    /// The blocks that were cut after `archived_block`, times the block interval.
    pub lag_millis: u64,
    /// A failure of this node's requests that has not ended yet.
    pub error: Option<String>,
    /// Each shard's oldest undeclared blocks that are intact neither in the archive nor on this node.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<crate::archive::ShardBlocks>,
    /// Of the shards of this node. `None` while they have no object.
    pub verification: Option<VerificationStatus>,
}

/// How long corruption of the archive's history objects can have gone unnoticed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct VerificationStatus {
    /// False until the scrub has completed a pass of each shard.
    pub is_complete: bool,
    /// The time since the start of the oldest shard's last complete pass, or else of its first pass.
    pub age_millis: u64,
    pub max_age_millis: u64,
}

impl VerificationStatus {
    /// Returns the status of the shards of both.
    pub fn combine(self, other: Self) -> Self {
        Self {
            is_complete: self.is_complete && other.is_complete,
            age_millis: self.age_millis.max(other.age_millis),
            max_age_millis: self.max_age_millis.min(other.max_age_millis),
        }
    }

    pub fn is_overdue(self) -> bool {
        self.age_millis > self.max_age_millis
    }
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeCounters {
    /// Operations submitted through this node, so that sums over nodes count each once.
    pub committed_count: u64,
    pub refused_counts: Vec<(RefusalReason, u64)>,
    pub replayed_count: u64,
    pub deferred_count: u64,
    /// Operations that their own block decided after their batch's first response.
    pub later_pass_outcome_count: u64,
    /// Batches whose first response came from a sibling's decisions.
    pub sibling_reply_count: u64,
    /// Repeated operations in those responses.
    pub sibling_replay_count: u64,
    /// Deferred IDs whose outcome came from a sibling's decisions.
    pub sibling_resolved_count: u64,
    /// Entries whose skip came from a sibling's decisions.
    pub sibling_skip_count: u64,
    /// Entries for which a sibling's decisions differed from this node's own.
    pub decision_mismatch_count: u64,
    /// IDs whose check needed a read from disk.
    pub cold_id_count: u64,
    /// This node's entries that a block skipped, because their ID check was too old.
    pub skipped_entry_count: u64,
    /// Sampled IDs that two blocks have decided. Above 0 only after a fault in an ID check.
    pub duplicate_id_count: u64,
    pub overloaded_count: u64,
    /// Time from ingest to reply, per batch: counts for [`LATENCY_BUCKET_MILLIS`], then the rest.
    pub latency_bucket_counts: [u64; LATENCY_BUCKET_MILLIS.len() + 1],
    pub latency_sum_micros: u64,
    /// Per replica and block.
    pub executed_block_count: u64,
    pub copied_block_count: u64,
    /// Times that a shard's replicas differed. Above 0 only after a divergence.
    pub digest_tie_count: u64,
    /// Blocks whose first demands were sent before their predecessor was finished.
    pub pipelined_block_count: u64,
    pub installed_snapshot_count: u64,
    pub checkpoint_count: u64,
    pub bypass_count: u64,
    pub scrubbed_bytes: u64,
    pub scrub_pass_count: u64,
    pub scrub_corruption_count: u64,
    /// Of the history objects that this node wrote.
    pub archived_bytes: u64,
    pub archive_failure_count: u64,
    pub archive_scrubbed_bytes: u64,
    /// IDs whose check needed the archive.
    pub archive_id_count: u64,
    pub deleted_history_bytes: u64,
    /// Per replica, the time in each round (demand, grant, release, residual), waiting included.
    /// Only rules version 1 has the last two.
    pub round_micros: [u64; 4],
    /// The most entries that one account's owner handled in one block, over all rounds.
    pub max_account_entry_count: u64,
}

/// Inclusive upper bounds.
pub const LATENCY_BUCKET_MILLIS: [u64; 12] =
    [10, 25, 50, 100, 150, 200, 250, 300, 400, 500, 1000, 2000];
