//! Frozen copies of the types that releases up to 0.4.0 stored. Never change them.
//!
//! Disk format 1 stores everything by position, and format 2 its entries. So a current type appears
//! here only if it is an identifier, or is stored by name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use mergeledger_protocol::{archive::ArchiveState, config::ClusterConfig};
use mergeledger_types::{AssetId, BlockNumber, ClusterId, Lineage, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::ancestry::Ancestry;
use crate::idle_blocks::IdleBlocks;

#[derive(Serialize, Deserialize)]
pub struct MarkerFileV1 {
    marker: Marker,
    config_version: u64,
    nodes: Vec<NodeRecord>,
    voters: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
enum Marker {
    Absent,
    Corrupt,
    Present { lineage: Lineage, position: LogPosition },
}

#[derive(Serialize, Deserialize)]
pub struct Record<State> {
    boot_nonce: u64,
    sequence: u64,
    promised_ballot: Ballot,
    snapshot: Option<VoterLog<State>>,
    appends: Vec<LogAppend>,
}

#[derive(Serialize, Deserialize)]
struct VoterLog<State> {
    state: State,
    state_term: u64,
    tail: Vec<LogEntry>,
    is_damaged: bool,
}

#[derive(Serialize, Deserialize)]
struct LogAppend {
    first_index: u64,
    entries: Vec<LogEntry>,
    commit_index: u64,
}

#[derive(Serialize, Deserialize)]
struct LogEntry {
    term: u64,
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct StateV1 {
    lineage: Option<Lineage>,
    position: LogPosition,
    generation_start_index: u64,
    ballot_floor: Ballot,
    membership: Membership,
    config: ClusterConfigV1,
    registrations: BTreeMap<NodeId, Registration>,
    removing_nodes: BTreeSet<NodeId>,
    removed_nodes: BTreeSet<NodeId>,
    lost_nodes: BTreeSet<NodeId>,
    revoked_secret_hashes: BTreeSet<[u8; 32]>,
    switch_blocks: BTreeMap<ShardId, BlockNumber>,
    last_block: BlockNumber,
    last_timestamp_micros: u64,
    watermark: BlockNumber,
    cuts: Vec<Cut>,
    stream_positions: BTreeMap<(ShardId, NodeId), u64>,
}

#[derive(Serialize, Deserialize)]
pub struct StateV2 {
    lineage: Option<Lineage>,
    position: LogPosition,
    generation_start_index: u64,
    ballot_floor: Ballot,
    membership: Membership,
    config: ClusterConfig,
    registrations: BTreeMap<NodeId, Registration>,
    removing_nodes: BTreeSet<NodeId>,
    removed_nodes: BTreeSet<NodeId>,
    lost_nodes: BTreeSet<NodeId>,
    revoked_secret_hashes: BTreeSet<[u8; 32]>,
    switch_blocks: BTreeMap<ShardId, BlockNumber>,
    last_block: BlockNumber,
    last_timestamp_micros: u64,
    watermark: BlockNumber,
    cuts: Vec<Cut>,
    stream_positions: BTreeMap<(ShardId, NodeId), u64>,
    #[serde(default)]
    archive: ArchiveState,
    #[serde(default)]
    idle_blocks: IdleBlocks,
    #[serde(default)]
    ancestry: Ancestry,
}

#[derive(Serialize, Deserialize)]
struct Ballot {
    round: u64,
    boot_nonce: u64,
}

#[derive(Serialize, Deserialize)]
struct LogPosition {
    generation: Ballot,
    index: u64,
}

#[derive(Serialize, Deserialize)]
struct Membership {
    voters: Vec<Member>,
    outgoing_voters: Vec<Member>,
    learners: Vec<Member>,
    last_member_id: u64,
}

#[derive(Serialize, Deserialize)]
struct Member {
    id: u64,
    node: NodeId,
    boot_nonce: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Registration {
    boot_nonce: u64,
    count: u64,
    last_command_sequence: u64,
    last_command_result: Result<(), String>,
}

#[derive(Serialize, Deserialize)]
struct Cut {
    block: BlockNumber,
    timestamp_micros: u64,
    #[serde(serialize_with = "mergeledger_protocol::positional::serialize")]
    ranges: Vec<StreamRange>,
}

#[derive(Serialize, Deserialize)]
struct StreamRange {
    stream: StreamId,
    first_position: u64,
    last_position: u64,
    /// Little-endian.
    last_hash: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct StreamId {
    shard: ShardId,
    epoch: u64,
    writer: NodeId,
}

#[derive(Serialize, Deserialize)]
struct ClusterConfigV1 {
    cluster_id: ClusterId,
    version: u64,
    block_interval: Duration,
    row_count: u8,
    nodes: Vec<NodeRecord>,
    shards: Vec<ShardPlacement>,
    assets: Vec<Asset>,
    tokens: Vec<TokenRecord>,
    revoked_certificates: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct NodeRecord {
    id: NodeId,
    row: u8,
    address: String,
    accepts_replicas: bool,
}

#[derive(Serialize, Deserialize)]
struct ShardPlacement {
    epoch: u64,
    replicas: Vec<NodeId>,
    joining: Option<NodeId>,
    leaving: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct Asset {
    id: AssetId,
    code: String,
    scale: u8,
    first_block: BlockNumber,
}

#[derive(Serialize, Deserialize)]
struct TokenRecord {
    name: String,
    role: Role,
    secret_hash: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Read,
    Pay,
    Mint,
    Admin,
}

#[derive(Serialize, Deserialize)]
#[expect(private_interfaces, reason = "only serde reads the fields of the private types")]
pub enum Entry {
    Barrier,
    Cut { cut: Cut, watermark: BlockNumber },
    Register { node: NodeId, boot_nonce: u64 },
    Command { node: NodeId, sequence: u64, command: AdminCommand },
    ChangeMembership(Membership),
    RaiseBallotFloor(Ballot),
    Move(ShardId, MoveStep),
    DropNode(NodeId),
    RaiseRulesVersion(u16),
    ArchiveVotes(Vec<ArchiveVote>),
    SetSlowdowns(Vec<(NodeId, u16)>),
}

#[derive(Serialize, Deserialize)]
enum MoveStep {
    Start { destination: NodeId },
    Cancel,
    Switch,
    Finish,
}

#[derive(Serialize, Deserialize)]
struct ArchiveVote {
    shard: ShardId,
    node: NodeId,
    base: ArchivePosition,
    position: ArchivePosition,
    is_upload: bool,
}

#[derive(Serialize, Deserialize)]
struct ArchivePosition {
    block: BlockNumber,
    object_block: BlockNumber,
    object_hash: u64,
}

#[derive(Serialize, Deserialize)]
#[expect(private_interfaces, reason = "only serde reads the fields of the private types")]
pub enum AdminCommand {
    CreateAsset { id: AssetId, code: String, scale: u8 },
    CreateToken(TokenRecord),
    RevokeToken { name: String },
    RevokeCertificate { name: String },
    AddNode(NodeRecord),
    RemoveNode(NodeId),
    DeclareNodeLost(NodeId),
    RecordCertificate { name: String, role: Role },
    SetIndexer { address: String },
    ArchiveThrough(BlockNumber),
    SetReplayLock(ReplayLockChange),
}

#[derive(Serialize, Deserialize)]
pub struct ReplayLockChange {
    pub expected: Option<ReplayLock>,
    pub lock: Option<ReplayLock>,
    /// A block, a lineage and a timestamp.
    pub last_row: Option<(BlockNumber, Option<u64>, Option<u64>)>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplayLock {
    pub holder: Option<u64>,
    /// Present during a suspension period.
    pub input_hash: Option<u64>,
}
