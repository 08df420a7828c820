//! The names of a shard's objects, and requests whose errors carry them.

use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use mergeledger_types::{BlockNumber, Lineage, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::files::BlockRange;
use crate::history::key::MAX_BLOCK;
use crate::{ArchiveFailure, ObjectStore, StorageError};

/// The name has no last block, so that a create-only write decides between competing ranges, and a
/// reader finds an object's successor without a listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryObjectId {
    pub lineage: Lineage,
    pub shard: ShardId,
    pub first_block: BlockNumber,
}

impl HistoryObjectId {
    pub fn format_name(self) -> String {
        format!("{}/{:012}", self.format_directory("history"), self.first_block)
    }

    pub(super) fn to_name(self) -> ObjectName {
        ObjectName(self.format_name())
    }

    /// Returns the first blocks of all objects of the shard.
    pub(super) fn list_first_blocks(
        self,
        archive: &dyn ObjectStore,
    ) -> Result<Vec<BlockNumber>, StorageError> {
        self.list_directory(archive, "history", |name| name.parse().ok())
    }

    pub(super) fn format_directory(self, directory: &str) -> String {
        format!("{}/{directory}/{:05}", self.lineage, self.shard)
    }

    pub(super) fn list_directory<T>(
        self,
        archive: &dyn ObjectStore,
        directory: &str,
        parse_name: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, StorageError> {
        let directory = ObjectName(self.format_directory(directory));
        let names = (archive.list_object_names(&directory.0))
            .map_err(|error| directory.create_error(ArchiveFailure::Unavailable(error)))?;
        Ok(names.iter().filter_map(|name| parse_name(name.rsplit('/').next()?)).collect())
    }
}

impl FromStr for HistoryObjectId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parse_name = || {
            let (lineage, path) = name.split_once("/history/")?;
            let (shard, block) = path.split_once('/')?;
            let (shard, first_block) = (ShardId(shard.parse().ok()?), block.parse().ok()?);
            Some(Self { lineage: lineage.parse().ok()?, shard, first_block })
        };
        parse_name()
            .ok_or_else(|| format!("{name:?} does not have the form ID/history/SHARD/BLOCK"))
    }
}

pub(super) struct ObjectName(pub String);

impl ObjectName {
    pub fn create_error(&self, failure: ArchiveFailure) -> StorageError {
        StorageError::Archive { object_name: self.0.clone(), failure }
    }

    pub fn create_corruption_error(&self, reason: impl ToString) -> StorageError {
        self.create_error(ArchiveFailure::Corrupt(reason.to_string()))
    }

    pub fn create_hash_error(&self) -> StorageError {
        self.create_corruption_error("its hash is not the recorded one")
    }

    /// The seed binds `bytes` to the lineage, the shard and the blocks.
    pub fn compute_hash(&self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, xxh3_64(self.0.as_bytes()))
    }

    /// The caller must verify the bytes.
    pub fn read_object(&self, archive: &dyn ObjectStore) -> Result<Bytes, StorageError> {
        archive.read_object(&self.0).map_err(|error| self.create_error(error.into()))
    }

    /// The caller must verify the bytes.
    pub fn read_range(
        &self,
        archive: &dyn ObjectStore,
        range: Range<u64>,
    ) -> Result<Bytes, StorageError> {
        archive.read_object_range(&self.0, range).map_err(|error| self.create_error(error.into()))
    }

    /// Every writer of this name must write equivalent content, so that their order does not matter.
    pub fn overwrite_object(
        &self,
        archive: &dyn ObjectStore,
        bytes: Bytes,
    ) -> Result<(), StorageError> {
        (archive.overwrite_object(&self.0, bytes))
            .map_err(|error| self.create_error(ArchiveFailure::Unavailable(error)))
    }
}

/// An object that describes a block range whose history objects are missing or corrupt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RepairKind {
    /// The blocks, in the format of a history object.
    Replacement,
    /// The keys of their IDs.
    IdList,
    /// An operator's statement that they are lost.
    LossDeclaration,
}

impl RepairKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Replacement => "blocks",
            Self::IdList => "ids",
            Self::LossDeclaration => "lost",
        }
    }
}

/// A listing of a shard's directory below `repairs/`, which is normally empty.
pub(super) struct RepairListing {
    pub id: HistoryObjectId,
    objects: Vec<(RepairKind, BlockRange)>,
}

impl RepairListing {
    /// Lists the lineage and the shard of `id`.
    pub fn read(archive: &dyn ObjectStore, id: HistoryObjectId) -> Result<Self, StorageError> {
        let objects = id.list_directory(archive, "repairs", |name| {
            let (range, extension) =
                BlockRange::parse_file_name(name).filter(|it| it.0.last <= MAX_BLOCK)?;
            let kinds = [RepairKind::Replacement, RepairKind::IdList, RepairKind::LossDeclaration];
            Some((kinds.into_iter().find(|kind| kind.get_extension() == extension)?, range))
        })?;
        Ok(Self { id, objects })
    }

    pub fn format_name(&self, kind: RepairKind, range: BlockRange) -> ObjectName {
        let name = range.format_file_name(kind.get_extension());
        ObjectName(format!("{}/{name}", self.id.format_directory("repairs")))
    }

    pub fn iter_ranges(&self, kind: RepairKind) -> impl Iterator<Item = BlockRange> {
        self.objects.iter().filter(move |object| object.0 == kind).map(|object| object.1)
    }

    /// Returns the range and the value of the first intact object of `kind` that contains `block`.
    pub fn read_intact_object<T>(
        &self,
        kind: RepairKind,
        block: BlockNumber,
        mut read_object: impl FnMut(ObjectName, BlockRange) -> Result<T, StorageError>,
    ) -> Result<Option<(BlockRange, T)>, StorageError> {
        for range in self.iter_ranges(kind).filter(|range| range.contains_block(block)) {
            match read_object(self.format_name(kind, range), range) {
                Err(error) if error.is_object_loss() => {}
                result => return result.map(|value| Some((range, value))),
            }
        }
        Ok(None)
    }

    /// Returns the value of the first intact replacement that contains `block`. `read_object` gets a
    /// name and a first block, and must fail with a loss if that object ends before `block`.
    pub fn read_replacement<T>(
        &self,
        archive: &dyn ObjectStore,
        block: BlockNumber,
        mut read_object: impl FnMut(ObjectName, BlockNumber) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let kind = RepairKind::Replacement;
        let found = self.read_intact_object(kind, block, |name, it| read_object(name, it.first))?;
        if found.is_some() || self.iter_ranges(kind).all(|range| range.last >= block) {
            return Ok(found.map(|(_, value)| value));
        }
        // After a replacement, links need not start where the original objects do.
        let mut first_blocks = self.id.list_first_blocks(archive)?;
        first_blocks.retain(|&first_block| first_block < block);
        self.read_last_original(&first_blocks, read_object)
    }

    /// Returns the value of the original object with the highest of `first_blocks`, if it is intact.
    pub fn read_last_original<T>(
        &self,
        first_blocks: &[BlockNumber],
        read_object: impl FnOnce(ObjectName, BlockNumber) -> Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        let Some(&first_block) = first_blocks.iter().max() else { return Ok(None) };
        match read_object(HistoryObjectId { first_block, ..self.id }.to_name(), first_block) {
            Err(error) if error.is_object_loss() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the end of the prefix of `range` that precedes the next replacement.
    pub fn find_gap_end(&self, range: BlockRange) -> BlockNumber {
        range.find_prefix_end(self.iter_ranges(RepairKind::Replacement).map(|range| range.first))
    }
}
