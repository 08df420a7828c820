//! The objects below `ID/backup/`: restore points, checkpoints, and the audit's state and result.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::ensure;
use mergeledger_archive::{Archive, ArchiveError, ObjectEntry};
use mergeledger_protocol::archive::{ArchivePosition, CheckpointId, InheritedHistory};
use mergeledger_protocol::audit_log::AuditLog;
use mergeledger_protocol::backup::{ExecutionPeriod, Origin};
use mergeledger_protocol::config::{Asset, ClusterConfig};
use mergeledger_protocol::extensible;
use mergeledger_storage::{
    ArchiveFailure, StorageError, append_object_trailer, record_verification, verify_object_trailer,
};
use mergeledger_types::{BlockNumber, Lineage, ShardCount, ShardId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// The end of the year 9999.
const MAX_TIME_SECONDS: u64 = 253_402_300_799;
/// The highest block that an object's name can have.
pub(crate) const MAX_BLOCK: BlockNumber = BlockNumber(999_999_999_999);

#[derive(Debug, thiserror::Error)]
#[error(
    "archive object {name} is corrupt: {reason}; if it is deleted, a restore uses its predecessor"
)]
pub(crate) struct CorruptObject {
    pub name: String,
    reason: String,
}

impl CorruptObject {
    fn new(name: &str, reason: impl ToString) -> Self {
        Self { name: name.to_owned(), reason: reason.to_string() }
    }
}

/// Everything that a new cluster needs besides history and checkpoints. It holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePoint {
    /// The first component of the objects' names. It equals `lineage`, except in an offline backup.
    pub id: Lineage,
    pub lineage: Lineage,
    pub origin: Option<Origin>,
    /// See [`mergeledger_protocol::backup::OriginDetails`]. Empty also if the writer lacked them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_gaps: Vec<Range<BlockNumber>>,
    pub assets: Vec<Asset>,
    #[serde(default, skip_serializing_if = "AuditLog::is_empty")]
    pub audit_log: AuditLog,
    /// Indexed by shard.
    pub positions: Vec<ArchivePosition>,
    pub inherited: Vec<InheritedHistory>,
    /// The confirmed ones. `None` stands for all up to the point's block: in a release before 0.5.0, and
    /// in an offline backup, whose directory has no other writer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoints: Option<BTreeMap<ShardId, Vec<CheckpointId>>>,
    /// See [`ClusterConfig::find_replay_start_block`].
    pub replay_start_block: Option<BlockNumber>,
    /// See [`ClusterConfig::earlier_periods`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_periods: Vec<ExecutionPeriod>,
    /// See [`ClusterConfig::find_legacy_end_block`]. `None` in a release before 0.5.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub legacy_end_block: Option<BlockNumber>,
    /// See [`ClusterConfig::find_protocol_6_block`]. `None` in a release before 0.6.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol_6_block: Option<BlockNumber>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspension_periods: Vec<SuspensionPeriod>,
    /// Estimates the times of blocks near `last_cut_block`. With early cuts, it is their mean.
    pub block_interval: Duration,
    /// The newest block that was cut when the point was written.
    pub last_cut_block: BlockNumber,
    pub last_cut_micros: u64,
    /// The writer's clock, if block time stood still ahead of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_micros: Option<u64>,
}

/// The blocks at whose end `backup replay` of release 0.4.0 may have lifted an account's limits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SuspensionPeriod {
    pub first_block: BlockNumber,
    /// Exclusive. `None` if the replay had not ended.
    pub end_block: Option<BlockNumber>,
}

/// What the name of a restore point says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PointName {
    pub block: BlockNumber,
    /// The approximate time of `block`, since the Unix epoch.
    pub time_seconds: u64,
}

impl RestorePoint {
    pub(crate) fn new(
        (id, lineage): (Lineage, Lineage),
        config: &ClusterConfig,
        positions: Vec<ArchivePosition>,
        (last_cut_block, last_cut_micros): (BlockNumber, u64),
    ) -> Self {
        Self {
            id,
            lineage,
            origin: config.origin,
            earlier_gaps: config.earlier_gaps.clone(),
            assets: config.assets.clone(),
            audit_log: config.audit_log.clone(),
            positions,
            inherited: Vec::new(),
            checkpoints: None,
            replay_start_block: config.find_replay_start_block(),
            earlier_periods: config.earlier_periods.clone(),
            legacy_end_block: Some(config.find_legacy_end_block()),
            protocol_6_block: Some(config.find_protocol_6_block()),
            suspension_periods: Vec::from_iter(config.unrestorable_blocks.iter().map(|blocks| {
                SuspensionPeriod { first_block: blocks.start, end_block: Some(blocks.end) }
            })),
            block_interval: config.block_interval,
            last_cut_block,
            last_cut_micros,
            clock_micros: None,
        }
    }

    pub fn get_shard_count(&self) -> ShardCount {
        ShardCount(self.positions.len() as u16)
    }

    /// Returns the last block that is complete for all shards.
    pub fn get_block(&self) -> BlockNumber {
        self.positions.iter().map(|position| position.block).min().unwrap_or_default()
    }

    pub fn get_name(&self) -> PointName {
        self.get_block_name(self.get_block())
    }

    /// Yields the first components of the names of the history objects, oldest first.
    pub(crate) fn iter_history_ids(&self) -> impl Iterator<Item = Lineage> {
        self.inherited.iter().map(|owner| owner.id).chain([self.id])
    }

    /// Returns the last block of `shard` that this ledger reads from the objects of `id`.
    pub(crate) fn find_history_end(&self, id: Lineage, shard: ShardId) -> BlockNumber {
        let (owner, index) = (self.inherited.iter().find(|owner| owner.id == id), shard.to_index());
        owner.map_or(self.positions[index].object_block, |owner| owner.last_blocks[index])
    }

    /// Ignores a cut that is not later than the point's.
    pub(crate) fn advance_last_cut(&mut self, block: BlockNumber, timestamp_micros: u64) {
        let block_count = block.0.saturating_sub(self.last_cut_block.0);
        if block_count > 0 {
            let elapsed_micros = block_count.saturating_mul(self.block_interval.as_micros() as u64);
            self.clock_micros = self.clock_micros.map(|it| it.saturating_add(elapsed_micros));
            (self.last_cut_block, self.last_cut_micros) = (block, timestamp_micros);
        }
    }

    /// Returns the suspension periods through `block`. Fails if one contains `block`.
    pub(crate) fn list_unrestorable_blocks(
        &self,
        block: BlockNumber,
    ) -> anyhow::Result<Vec<Range<BlockNumber>>> {
        let convert_period = |&SuspensionPeriod { first_block, end_block }| {
            let remedy = match end_block {
                Some(end_block) if end_block <= block => return Ok(first_block..end_block),
                Some(end_block) => format!("restore a block from {end_block} on"),
                None => "finish the replay with release 0.4.0 and back up that ledger".to_owned(),
            };
            anyhow::bail!(
                "block {block} is within a `backup replay` of release 0.4.0, which may have lifted \
                 accounts' limits; {remedy}, or pass --to-block {}",
                first_block.saturating_sub(1)
            )
        };
        let periods = self.suspension_periods.iter().filter(|period| period.first_block <= block);
        periods.map(convert_period).collect()
    }

    /// Returns the real time at which `last_cut_block` was cut.
    pub(crate) fn get_cut_time_micros(&self) -> u64 {
        self.clock_micros.unwrap_or(self.last_cut_micros)
    }

    /// Returns the name that a point of `block` would have.
    pub fn get_block_name(&self, block: BlockNumber) -> PointName {
        let block_count = self.last_cut_block.0.saturating_sub(block.0);
        let age_micros = block_count.saturating_mul(self.block_interval.as_micros() as u64);
        let time_seconds = self.get_cut_time_micros().saturating_sub(age_micros) / 1_000_000;
        PointName { block, time_seconds }
    }
}

/// The objects of one backup.
#[derive(Clone, Copy)]
pub(crate) struct BackupObjects<'a> {
    pub archive: &'a Archive,
    pub id: Lineage,
}

impl BackupObjects<'_> {
    /// Returns the names in ascending order.
    pub fn list_points(self) -> anyhow::Result<Vec<PointName>> {
        let parse_name = |name: &str| {
            let (block, time) = name.split_once('-')?;
            let is_canonical =
                |seconds: &u64| *seconds <= MAX_TIME_SECONDS && seconds.to_string() == time;
            Some(PointName {
                block: parse_block(block)?,
                time_seconds: time.parse().ok().filter(is_canonical)?,
            })
        };
        Ok(self
            .list_entries("backup/points", parse_name)?
            .into_iter()
            .map(|entry| entry.0)
            .collect())
    }

    pub fn read_point(self, name: PointName) -> anyhow::Result<RestorePoint> {
        let name = self.format_point_name(name);
        let point: RestorePoint = self.read_value(&name)?;
        ensure!(
            point.last_cut_block <= MAX_BLOCK,
            CorruptObject::new(&name, "last_cut_block has over 12 digits")
        );
        Ok(point)
    }

    /// The state only saves requests, so a missing or corrupt one counts as the default.
    pub fn read_audit_state<T: DeserializeOwned + Default>(self) -> anyhow::Result<T> {
        self.read_value_or_default(&self.format_audit_name())
    }

    pub fn write_audit_state(self, state: &impl Serialize) -> anyhow::Result<()> {
        let name = self.format_audit_name();
        let bytes = append_object_trailer(&name, extensible::encode(state));
        Ok(self.archive.overwrite_object(&name, bytes.into())?)
    }

    /// Returns the last blocks that a leader may have reported as restorable, in ascending order.
    pub fn list_reported_blocks(self) -> anyhow::Result<Vec<BlockNumber>> {
        let entries = self.list_entries("backup/reported-blocks", parse_block)?;
        Ok(entries.into_iter().map(|entry| entry.0).collect())
    }

    /// Only the name holds `block`, because a bucket may forbid overwrites.
    pub fn write_reported_block(self, block: BlockNumber) -> anyhow::Result<()> {
        self.write_object(&self.format_reported_block_name(block), Vec::new())
    }

    pub fn delete_reported_block(self, block: BlockNumber) -> anyhow::Result<()> {
        Ok(self.archive.delete_object(&self.format_reported_block_name(block))?)
    }

    pub fn write_point(self, point: &RestorePoint) -> anyhow::Result<()> {
        self.write_object(&self.format_point_name(point.get_name()), extensible::encode(point))
    }

    pub fn delete_point(self, name: PointName) -> anyhow::Result<()> {
        Ok(self.archive.delete_object(&self.format_point_name(name))?)
    }

    /// Returns the checkpoints' blocks in ascending order.
    pub fn list_checkpoints(self, shard: ShardId) -> anyhow::Result<Vec<BlockNumber>> {
        Ok(self.list_checkpoint_entries(shard)?.into_iter().map(|entry| entry.0).collect())
    }

    pub fn list_checkpoint_entries(
        self,
        shard: ShardId,
    ) -> anyhow::Result<Vec<(BlockNumber, ObjectEntry)>> {
        self.list_entries(&format!("backup/checkpoints/{shard:05}"), parse_block)
    }

    /// Returns the shard's history objects with their first blocks, in ascending order.
    pub fn list_history_objects(
        self,
        shard: ShardId,
    ) -> anyhow::Result<Vec<(BlockNumber, ObjectEntry)>> {
        self.list_entries(&format!("history/{shard:05}"), parse_block)
    }

    pub fn read_checkpoint(self, shard: ShardId, id: CheckpointId) -> anyhow::Result<Vec<u8>> {
        let name = self.format_checkpoint_name(shard, id.block);
        let bytes = self.read_object(&name)?;
        ensure!(
            id.object_hash.is_none_or(|hash| hash == xxh3_64(&bytes)),
            CorruptObject::new(&name, "it is not the checkpoint that the replicas have confirmed")
        );
        Ok(bytes)
    }

    /// Returns the ID of the stored object, and saves the leader's audit from reading it.
    pub fn verify_checkpoint(
        self,
        shard: ShardId,
        block: BlockNumber,
    ) -> anyhow::Result<CheckpointId> {
        let (name, mut object_hash) = (self.format_checkpoint_name(shard, block), None);
        record_verification(self.archive, &name, || {
            self.read_object(&name).map(|bytes| object_hash = Some(xxh3_64(&bytes)))
        })?;
        Ok(CheckpointId { block, object_hash })
    }

    pub fn write_checkpoint(
        self,
        shard: ShardId,
        block: BlockNumber,
        bytes: Vec<u8>,
    ) -> anyhow::Result<CheckpointId> {
        let id = CheckpointId { block, object_hash: Some(xxh3_64(&bytes)) };
        self.write_object(&self.format_checkpoint_name(shard, block), bytes).map(|()| id)
    }

    fn format_point_name(self, PointName { block, time_seconds }: PointName) -> String {
        format!("{}/backup/points/{block:012}-{time_seconds}", self.id)
    }

    fn format_checkpoint_name(self, shard: ShardId, block: BlockNumber) -> String {
        format!("{}/backup/checkpoints/{shard:05}/{block:012}", self.id)
    }

    fn format_audit_name(self) -> String {
        format!("{}/backup/audit", self.id)
    }

    fn format_reported_block_name(self, block: BlockNumber) -> String {
        format!("{}/backup/reported-blocks/{block:012}", self.id)
    }

    /// Omits the objects for whose path below `directory` `parse_name` returns `None`.
    pub fn list_entries<T>(
        self,
        directory: &str,
        parse_name: impl Fn(&str) -> Option<T>,
    ) -> anyhow::Result<Vec<(T, ObjectEntry)>> {
        let directory = format!("{}/{directory}", self.id);
        let parse_entry = |entry: ObjectEntry| {
            Some((parse_name(entry.name.strip_prefix(&directory)?.strip_prefix('/')?)?, entry))
        };
        Ok(self.archive.list_objects(&directory)?.into_iter().filter_map(parse_entry).collect())
    }

    fn read_value<T: DeserializeOwned>(self, name: &str) -> anyhow::Result<T> {
        Ok(extensible::decode(&self.read_object(name)?)
            .map_err(|error| CorruptObject::new(name, error))?)
    }

    fn read_value_or_default<T: DeserializeOwned + Default>(self, name: &str) -> anyhow::Result<T> {
        self.read_value(name).or_else(|error| {
            let is_missing = matches!(error.downcast_ref(), Some(ArchiveError::NotFound(_)));
            (is_missing || error.is::<CorruptObject>()).then(T::default).ok_or(error)
        })
    }

    fn read_object(self, name: &str) -> anyhow::Result<Vec<u8>> {
        // A read error may be transient, so it is no `CorruptObject`, which the audit deletes.
        let bytes = self.archive.read_object(name)?;
        let content = match verify_object_trailer(name, &bytes) {
            Err(StorageError::Archive { failure: ArchiveFailure::Corrupt(reason), .. }) => {
                return Err(CorruptObject::new(name, reason).into());
            }
            result => bytes.slice_ref(result?),
        };
        // The conversion then reuses the allocation.
        drop(bytes);
        Ok(content.into())
    }

    fn write_object(self, name: &str, bytes: Vec<u8>) -> anyhow::Result<()> {
        match self.archive.create_object(name, append_object_trailer(name, bytes).into()) {
            // Another node has written it, possibly in another release's encoding.
            Err(ArchiveError::AlreadyExists(_)) => self.read_object(name).map(drop),
            result => Ok(result?),
        }
    }
}

/// Accepts only the spelling that nodes write. No object has block 0.
pub(crate) fn parse_block(text: &str) -> Option<BlockNumber> {
    let is_canonical = text.len() == 12 && text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse().ok().filter(|block: &BlockNumber| is_canonical && block.0 > 0)
}
