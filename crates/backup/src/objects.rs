//! The objects below `ID/backup/`: restore points, and checkpoints.
//!
//! Each is its content, the format version (4 bytes), and a checksum (8 bytes) that is seeded with
//! the object's name, little-endian.

use std::{ops::Range, time::Duration};

use anyhow::{Context, ensure};
use mergeledger_archive::{Archive, ArchiveError};
use mergeledger_protocol::archive::{ArchivePosition, InheritedHistory};
use mergeledger_protocol::backup::Origin;
use mergeledger_protocol::config::{Asset, ClusterConfig};
use mergeledger_protocol::extensible;
use mergeledger_storage::{FORMAT_VERSION, check_format_version};
use mergeledger_types::{BlockNumber, Lineage, ShardCount, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Everything that a new cluster needs besides history and checkpoints. It holds no credential.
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
    /// Indexed by shard.
    pub positions: Vec<ArchivePosition>,
    pub inherited: Vec<InheritedHistory>,
    /// See [`ClusterConfig::find_replay_start_block`].
    pub replay_start_block: Option<BlockNumber>,
    pub block_interval: Duration,
    /// The newest block that was cut when the point was written.
    pub last_cut_block: BlockNumber,
    pub last_cut_micros: u64,
}

/// What the name of a restore point says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
            earlier_gaps: Vec::new(),
            assets: config.assets.clone(),
            positions,
            inherited: Vec::new(),
            replay_start_block: config.find_replay_start_block(),
            block_interval: config.block_interval,
            last_cut_block,
            last_cut_micros,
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
        let block = self.get_block();
        let block_count = self.last_cut_block.0.saturating_sub(block.0);
        let age_micros = block_count.saturating_mul(self.block_interval.as_micros() as u64);
        let time_seconds = self.last_cut_micros.saturating_sub(age_micros) / 1_000_000;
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
        let parse_name = |name: String| {
            let (block, time) = name.split_once('-')?;
            Some(PointName { block: block.parse().ok()?, time_seconds: time.parse().ok()? })
        };
        Ok(self.list_names("backup/points")?.filter_map(parse_name).collect())
    }

    pub fn read_point(self, name: PointName) -> anyhow::Result<RestorePoint> {
        let name = self.format_point_name(name);
        extensible::decode(&self.read_object(&name)?)
            .with_context(|| format!("archive object {name} is malformed"))
    }

    pub fn write_point(self, point: &RestorePoint) -> anyhow::Result<()> {
        self.write_object(&self.format_point_name(point.get_name()), extensible::encode(point))
    }

    pub fn delete_point(self, name: PointName) -> anyhow::Result<()> {
        Ok(self.archive.delete_object(&self.format_point_name(name))?)
    }

    /// Returns the checkpoints' blocks in ascending order.
    pub fn list_checkpoints(self, shard: ShardId) -> anyhow::Result<Vec<BlockNumber>> {
        self.list_blocks(&format!("backup/checkpoints/{shard:05}"))
    }

    /// Returns the first blocks of the shard's history objects, in ascending order.
    pub fn list_history_objects(self, shard: ShardId) -> anyhow::Result<Vec<BlockNumber>> {
        self.list_blocks(&format!("history/{shard:05}"))
    }

    pub fn read_checkpoint(self, shard: ShardId, block: BlockNumber) -> anyhow::Result<Vec<u8>> {
        self.read_object(&self.format_checkpoint_name(shard, block))
    }

    pub fn write_checkpoint(
        self,
        shard: ShardId,
        block: BlockNumber,
        bytes: Vec<u8>,
    ) -> anyhow::Result<()> {
        self.write_object(&self.format_checkpoint_name(shard, block), bytes)
    }

    fn format_point_name(self, PointName { block, time_seconds }: PointName) -> String {
        format!("{}/backup/points/{block:012}-{time_seconds}", self.id)
    }

    fn format_checkpoint_name(self, shard: ShardId, block: BlockNumber) -> String {
        format!("{}/backup/checkpoints/{shard:05}/{block:012}", self.id)
    }

    fn list_blocks(self, directory: &str) -> anyhow::Result<Vec<BlockNumber>> {
        Ok(self.list_names(directory)?.filter_map(|name| name.parse().ok()).collect())
    }

    fn list_names(self, directory: &str) -> anyhow::Result<impl Iterator<Item = String>> {
        let directory = format!("{}/{directory}", self.id);
        let entries = self.archive.list_objects(&directory)?.into_iter();
        Ok(entries.map(move |mut entry| entry.name.split_off(directory.len() + 1)))
    }

    fn read_object(self, name: &str) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::from(self.archive.read_object(name)?);
        let trailer = bytes.split_off(bytes.len().saturating_sub(8));
        ensure!(
            bytes.len() >= 4 && trailer == compute_checksum(name, &bytes),
            "archive object {name} is corrupt: checksum mismatch; if it is deleted, a restore uses \
             its predecessor"
        );
        let version = bytes.split_off(bytes.len() - 4).try_into().expect("4 bytes");
        check_format_version(name, u32::from_le_bytes(version))?;
        Ok(bytes)
    }

    fn write_object(self, name: &str, mut bytes: Vec<u8>) -> anyhow::Result<()> {
        bytes.extend(FORMAT_VERSION.to_le_bytes());
        bytes.extend(compute_checksum(name, &bytes));
        match self.archive.create_object(name, bytes.into()) {
            // Another node has written it, possibly in another release's encoding.
            Err(ArchiveError::AlreadyExists(_)) => self.read_object(name).map(drop),
            result => Ok(result?),
        }
    }
}

fn compute_checksum(name: &str, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}
