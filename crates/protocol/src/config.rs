//! The cluster configuration that the sequencer stores, and the commands that change it.

use std::{ops::Range, time::Duration};

use mergeledger_types::{
    AssetId, BlockNumber, ClusterId, NodeId, Principal, Role, Scope, ShardCount, ShardId,
};
use serde::{Deserialize, Serialize};

use crate::audit_log::AuditLog;
use crate::backup::{ExecutionPeriod, Origin};
use crate::early_cuts::{IntervalActivation, count_intervals};
use crate::index::{IndexerList, IndexerRecord};
use crate::placement::order_shards;
use crate::regions::RowRegions;
use crate::rules::{RulesActivation, RulesVersion};
use crate::timing::Timing;

/// Also the interval for which the timeouts are tuned. Shorter intervals scale some of them.
pub const DEFAULT_BLOCK_INTERVAL: Duration = Duration::from_millis(200);
pub const MIN_ID_WINDOW_BLOCK_COUNT: u64 = 16;
/// Per shard. Each replica needs at most 160 MB for them.
pub const DEFAULT_MAX_OPEN_HOLD_COUNT: u32 = 2_000_000;

/// Increases whenever a replica of the shard restarts or moves, which closes its streams and
/// discards its reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardEpoch(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    pub cluster_id: ClusterId,
    /// Increases with every change.
    pub version: u64,
    pub block_interval: Duration,
    /// 1, 3 or 5.
    pub row_count: u8,
    #[serde(default)]
    pub row_regions: RowRegions,
    /// Sorted by ID.
    pub nodes: Vec<NodeRecord>,
    /// Indexed by shard.
    pub shards: Vec<ShardPlacement>,
    /// Append-only.
    pub assets: Vec<Asset>,
    pub tokens: Vec<TokenRecord>,
    /// Names of client certificates that nodes reject.
    pub revoked_certificates: Vec<String>,
    /// The issued client certificates.
    /// 0.1.0 did not record them.
    #[serde(default)]
    pub certificates: Vec<CertificateRecord>,
    #[serde(default, skip_serializing_if = "AuditLog::is_empty")]
    pub audit_log: AuditLog,
    /// Append-only, so that any later configuration can replay a block.
    #[serde(default)]
    pub rules: Vec<RulesActivation>,
    #[serde(default, alias = "indexer_address")]
    pub indexers: IndexerList,
    /// Overrides the default of [`Self::get_id_window`]. Outcomes depend on it, so it never changes.
    #[serde(default)]
    pub id_window_block_count: Option<u64>,
    /// `None` unless the ledger was founded from a backup.
    #[serde(default)]
    pub origin: Option<Origin>,
    /// The blocks that the restores before that of `origin` have skipped.
    #[serde(default)]
    pub earlier_gaps: Vec<Range<BlockNumber>>,
    /// The blocks at whose end `backup replay` of 0.4.0 may have had account limits suspended.
    #[serde(default)]
    pub unrestorable_blocks: Vec<Range<BlockNumber>>,
    /// [`Self::find_legacy_end_block`] of the ledger of `origin`, unless its backup predates 0.5.0.
    #[serde(default)]
    pub origin_legacy_end_block: Option<BlockNumber>,
    /// [`Self::find_protocol_6_block`] of the ledger of `origin`, unless its backup predates 0.6.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin_protocol_6_block: Option<BlockNumber>,
    /// Of the ledgers before the restore, ascending. Releases up to 0.5.0 did not record them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_periods: Vec<ExecutionPeriod>,
    /// The highest ID of a removed node. No such ID can be reused.
    #[serde(default)]
    pub max_removed_node: Option<NodeId>,
    /// Overrides [`DEFAULT_MAX_OPEN_HOLD_COUNT`]. Outcomes depend on it, so it never changes.
    #[serde(default)]
    pub max_open_holds_per_shard: Option<u32>,
    /// The changes of `min_block_interval`. Append-only, so that any later configuration can replay a block.
    #[serde(default)]
    pub min_block_intervals: Vec<IntervalActivation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub id: NodeId,
    pub row: u8,
    /// `host:port` of the binary protocol, for nodes and clients.
    pub address: String,
    /// False for a sequencer-only node, and for a node that is being removed.
    pub accepts_replicas: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    pub epoch: ShardEpoch,
    /// The voting replicas, indexed by row.
    pub replicas: Vec<NodeId>,
    /// A node that copies the shard without voting, to replace the replica of its own row.
    pub joining: Option<NodeId>,
    /// A former replica that keeps and serves its data until the watermark passes the move.
    pub leaving: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asset {
    pub id: AssetId,
    pub code: String,
    /// The number of decimal places of a minor unit.
    pub scale: u8,
    /// The first block that knows the asset, so that any later configuration can replay a block.
    pub first_block: BlockNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    pub name: String,
    pub role: Role,
    /// The BLAKE3 hash of the token's text, which itself is never stored.
    pub secret_hash: [u8; 32],
    /// If present, it replaces `role`.
    #[serde(default)]
    pub scope: Option<Scope>,
}

impl TokenRecord {
    pub fn get_scope(&self) -> Scope {
        self.scope.clone().unwrap_or_else(|| self.role.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateRecord {
    pub name: String,
    pub role: Role,
    /// If present, it replaces `role`.
    #[serde(default)]
    pub scope: Option<Scope>,
}

impl CertificateRecord {
    pub fn get_scope(&self) -> Scope {
        self.scope.clone().unwrap_or_else(|| self.role.into())
    }

    pub fn get_principal(&self) -> Principal {
        let name = self.name.clone();
        match self.scope {
            Some(_) => Principal::ScopedClient { name },
            None => Principal::Client { name, role: self.role },
        }
    }
}

/// Each command is idempotent, so a client can resend it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    CreateAsset {
        id: AssetId,
        code: String,
        scale: u8,
    },
    CreateToken(TokenRecord),
    RevokeToken {
        name: String,
    },
    RevokeCertificate {
        name: String,
    },
    AddNode(NodeRecord),
    /// Moves the node's replicas and vote away, then drops it from the configuration.
    RemoveNode(NodeId),
    /// Lets a sequencer recovery without a quorum proceed without this node.
    DeclareNodeLost(NodeId),
    RecordCertificate(CertificateRecord),
    /// Replaces all indexers with one of the whole feed, or with none.
    SetIndexer {
        address: Option<String>,
    },
    /// Archives the blocks up to this one at once. A block that is not cut yet means the newest.
    ArchiveThrough(BlockNumber),
    /// Accepts no further operation, and ends the ledger once all outcomes are restorable.
    Seal,
    /// Lets the cluster go on without the archive's newest head.
    DeclareArchiveGone,
    /// Replaces another record of the same address.
    AddIndexer(IndexerRecord),
    RemoveIndexer {
        address: String,
    },
    /// Governs the blocks that are cut after it. See [`crate::early_cuts`].
    SetMinBlockInterval(Duration),
    SetRowRegions(RowRegions),
}

/// The rejection of [`AdminCommand::AddNode`]. `node add` recognizes this text, so it cannot change.
pub fn describe_removed_node_id(id: NodeId) -> String {
    format!("node {id} was removed, and a node ID cannot be reused")
}

impl ClusterConfig {
    /// Creates the configuration of a new cluster. Each row's nodes get contiguous, equal ranges of
    /// shards, so that a node shares shards with few others.
    ///
    /// # Panics
    ///
    /// If a row below `row_count` has no node that accepts replicas.
    pub fn new(
        cluster_id: ClusterId,
        mut nodes: Vec<NodeRecord>,
        row_count: u8,
        shard_count: ShardCount,
        block_interval: Duration,
    ) -> Self {
        nodes.sort_by_key(|node| node.id);
        let get_row_nodes = |row| -> Vec<NodeId> {
            let members = nodes.iter().filter(|node| node.row == row && node.accepts_replicas);
            members.map(|node| node.id).collect()
        };
        let rows: Vec<_> = (0..row_count).map(get_row_nodes).collect();
        let place_shard = |shard: ShardId| ShardPlacement {
            epoch: ShardEpoch::default(),
            replicas: rows
                .iter()
                .map(|row| row[shard.to_index() * row.len() / shard_count.to_usize()])
                .collect(),
            joining: None,
            leaving: None,
        };
        Self {
            cluster_id,
            version: 0,
            block_interval,
            row_count,
            row_regions: RowRegions::default(),
            shards: shard_count.iter_shards().map(place_shard).collect(),
            nodes,
            assets: Vec::new(),
            tokens: Vec::new(),
            revoked_certificates: Vec::new(),
            audit_log: AuditLog::default(),
            certificates: Vec::new(),
            indexers: IndexerList::default(),
            id_window_block_count: None,
            origin: None,
            earlier_gaps: Vec::new(),
            unrestorable_blocks: Vec::new(),
            origin_legacy_end_block: None,
            origin_protocol_6_block: None,
            earlier_periods: Vec::new(),
            max_removed_node: None,
            max_open_holds_per_shard: None,
            min_block_intervals: Vec::new(),
            rules: vec![RulesActivation {
                version: RulesVersion::LATEST,
                first_block: BlockNumber(0),
            }],
        }
    }

    pub fn get_rules_version(&self, block: BlockNumber) -> RulesVersion {
        let activation = self.rules.iter().rfind(|activation| activation.first_block <= block);
        activation.map_or(RulesVersion::FIRST, |activation| activation.version)
    }

    /// Returns a block from which on no transfer has settlements of releases 0.3.0 and 0.4.0.
    pub fn find_legacy_end_block(&self) -> BlockNumber {
        self.find_activation_block(RulesVersion::WALLET, self.origin_legacy_end_block)
    }

    /// Returns the first block of history that has executed under [`RulesVersion::PROTOCOL_6`].
    pub fn find_protocol_6_block(&self) -> BlockNumber {
        self.find_activation_block(RulesVersion::PROTOCOL_6, self.origin_protocol_6_block)
    }

    /// Also covers restored blocks. `origin_block` is the result in the ledger of `origin`.
    fn find_activation_block(
        &self,
        version: RulesVersion,
        origin_block: Option<BlockNumber>,
    ) -> BlockNumber {
        let activation = self.rules.iter().find(|rules| rules.version >= version);
        let first_block = activation.map_or(BlockNumber(u64::MAX), |rules| rules.first_block);
        let restored_end = self.origin.map_or(BlockNumber(0), |origin| origin.restored_block + 1);
        first_block.max(restored_end.min(origin_block.unwrap_or(restored_end)))
    }

    /// Returns the earliest block after which stored outcomes determine every account. History keeps
    /// no order within a block; later limit updates apply in an order that follows from their IDs
    /// and this cluster's shard count.
    pub fn find_replay_start_block(&self) -> Option<BlockNumber> {
        let activation = self.rules.iter().find(|rules| rules.version > RulesVersion::FIRST)?;
        let start_block = activation.first_block.saturating_sub(1);
        Some(self.origin.map_or(start_block, |origin| origin.base_block))
    }

    /// Counts one block per `block_interval`, and rounds up. Early cuts add
    /// [further ones](crate::early_cuts::EarlyBlockCounter).
    pub fn convert_to_block_count(&self, duration: Duration) -> u64 {
        count_intervals(duration, self.block_interval)
    }

    /// Returns how many blocks before `block` its entries' IDs may last have been checked. It
    /// skips an entry with an older check. The default is twice the sequencer's cut window.
    pub fn get_id_window(&self, block: BlockNumber) -> u64 {
        self.count_id_window_blocks(self.get_min_block_interval_at(block))
    }

    /// Returns the ID window without early cuts, which is also its duration in block intervals.
    pub fn count_id_window_intervals(&self) -> u64 {
        self.count_id_window_blocks(self.block_interval)
    }

    fn count_id_window_blocks(&self, interval: Duration) -> u64 {
        const DURATION: Duration = Duration::from_millis(3200);
        (self.id_window_block_count)
            .unwrap_or_else(|| count_intervals(DURATION, interval).max(MIN_ID_WINDOW_BLOCK_COUNT))
    }

    /// Returns the limit of each shard, above which it refuses holds as `too_many_holds`.
    pub fn get_max_open_hold_count(&self) -> u32 {
        self.max_open_holds_per_shard.unwrap_or(DEFAULT_MAX_OPEN_HOLD_COUNT)
    }

    pub fn get_timing(&self) -> Timing {
        Timing::new(self.block_interval)
    }

    pub fn get_shard_count(&self) -> ShardCount {
        ShardCount(self.shards.len() as u16)
    }

    /// Returns the mean, rounded up.
    pub fn count_replicas_per_node(&self) -> usize {
        (self.shards.len() * usize::from(self.row_count)).div_ceil(self.nodes.len())
    }

    /// Returns how many replicas of a shard make a majority.
    pub fn get_quorum_size(&self) -> usize {
        usize::from(self.row_count) / 2 + 1
    }

    /// Returns whether the replicas of `shard` for which `is_counted` holds are a majority.
    pub fn has_quorum(&self, shard: ShardId, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let replicas = self.get_placement(shard).replicas.iter();
        replicas.filter(|&&node| is_counted(node)).count() >= self.get_quorum_size()
    }

    /// Yields each shard with its voting replica in `row`.
    pub fn iter_row_replicas(&self, row: u8) -> impl Iterator<Item = (ShardId, NodeId)> + '_ {
        let replicas = self.shards.iter().map(move |it| it.replicas[usize::from(row)]);
        self.get_shard_count().iter_shards().zip(replicas)
    }

    pub fn is_certificate_revoked(&self, principal: &Principal) -> bool {
        match principal {
            Principal::Node(id) => self.find_node(*id).is_none(),
            Principal::Client { name, .. } | Principal::ScopedClient { name } => {
                self.revoked_certificates.contains(name)
            }
        }
    }

    pub fn find_node(&self, id: NodeId) -> Option<&NodeRecord> {
        let index = self.nodes.binary_search_by_key(&id, |node| node.id).ok()?;
        Some(&self.nodes[index])
    }

    /// Reassigns the contiguous ranges of a new cluster in each row's [order](crate::placement).
    pub fn spread_siblings(&mut self) {
        for row in 0..self.row_count {
            let nodes = Vec::from_iter(
                self.shards.iter().map(|placement| placement.replicas[usize::from(row)]),
            );
            let node_count = nodes.chunk_by(PartialEq::eq).count();
            for (shard, node) in
                order_shards(self.get_shard_count(), row, node_count).into_iter().zip(nodes)
            {
                self.shards[shard.to_index()].replicas[usize::from(row)] = node;
            }
        }
    }

    pub fn get_placement(&self, shard: ShardId) -> &ShardPlacement {
        &self.shards[shard.to_index()]
    }
}

impl ShardPlacement {
    /// Yields every node that stores the shard, voting replicas first.
    pub fn iter_holders(&self) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.replicas.iter().copied().chain(self.leaving).chain(self.joining)
    }

    pub fn has_holder(&self, node: NodeId) -> bool {
        self.iter_holders().any(|holder| holder == node)
    }
}
