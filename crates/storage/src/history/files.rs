//! The names of a shard's files, and the resources that are needed to read and write them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, atomic::AtomicBool};

use mergeledger_types::{BlockNumber, ShardId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::index::IndexMemory;
use super::manifest::Manifest;
use super::segment_merge::MergeThrottle;
use super::{HistoryOptions, cache::Cache, container::ContainerReader};
use crate::{Disk, ObjectStore, StorageError};

const SHARD_PREFIX: &str = "shard-";

/// An inclusive range of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct BlockRange {
    pub first: BlockNumber,
    pub last: BlockNumber,
}

impl From<&RangeInclusive<BlockNumber>> for BlockRange {
    fn from(blocks: &RangeInclusive<BlockNumber>) -> Self {
        Self { first: *blocks.start(), last: *blocks.end() }
    }
}

impl BlockRange {
    pub fn from_block(block: BlockNumber) -> Self {
        Self { first: block, last: block }
    }

    /// The result is empty if its `first` exceeds its `last`.
    pub fn intersect_range(self, other: Self) -> Self {
        Self { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    pub fn intersects_range(self, blocks: &RangeInclusive<BlockNumber>) -> bool {
        self.first <= *blocks.end() && *blocks.start() <= self.last
    }

    pub fn contains_block(self, block: BlockNumber) -> bool {
        (self.first..=self.last).contains(&block)
    }

    /// Returns the end of the longest prefix in which none of `boundaries` follows the first block.
    pub fn find_prefix_end(self, boundaries: impl IntoIterator<Item = BlockNumber>) -> BlockNumber {
        let later_blocks = boundaries.into_iter().filter(|&block| block > self.first);
        later_blocks.map(|block| block.saturating_sub(1)).fold(self.last, Ord::min)
    }

    pub fn format_file_name(self, extension: &str) -> String {
        format!("{:012}-{:012}.{extension}", self.first, self.last)
    }

    /// Also returns the extension.
    pub fn parse_file_name(name: &str) -> Option<(Self, &str)> {
        let (range, extension) = name.split_once('.')?;
        let (first, last) = range.split_once('-')?;
        Some((Self { first: first.parse().ok()?, last: last.parse().ok()? }, extension))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum FileKind {
    Checkpoint,
    Segment(BlockRange),
    IndexRun(BlockRange),
    Catalog(BlockRange),
    RetainedSegment(BlockRange),
    IdFilter(BlockRange),
}

impl FileKind {
    /// Returns the range of a segment, whether or not it is retained.
    pub fn get_segment_range(self) -> Option<BlockRange> {
        match self {
            Self::Segment(range) | Self::RetainedSegment(range) => Some(range),
            _ => None,
        }
    }

    fn parse_suffix(suffix: &str) -> Option<Self> {
        if suffix == "checkpoint" {
            return Some(Self::Checkpoint);
        }
        let (range, extension) = BlockRange::parse_file_name(suffix)?;
        match extension {
            "segment" => Some(Self::Segment(range)),
            "index" => Some(Self::IndexRun(range)),
            "catalog" => Some(Self::Catalog(range)),
            "segment-retained" => Some(Self::RetainedSegment(range)),
            "filter" => Some(Self::IdFilter(range)),
            _ => None,
        }
    }
}

pub(super) struct ShardFiles {
    pub shard: ShardId,
    pub disk: Arc<dyn Disk>,
    pub archive: Option<Arc<dyn ObjectStore>>,
    pub cache: Arc<Cache>,
    pub index_memory: Arc<IndexMemory>,
    pub merge_throttle: Arc<MergeThrottle>,
    pub options: HistoryOptions,
    /// See [`super::Store::without_index`].
    pub has_index: bool,
    pub manifest: Manifest,
    /// Answers the first listing, if no file of the shard has changed since the node's start.
    pub startup_names: Mutex<Option<Vec<String>>>,
    /// The files in which a read has failed since the shard was opened, until they are replaced.
    pub corrupt_files: Mutex<BTreeSet<FileKind>>,
    /// The shard was removed or reopened, so a file that a late read misses is not corrupt.
    pub is_released: AtomicBool,
    /// Deleted blocks whose archive object a read has found missing or corrupt.
    pub unreadable_blocks: Mutex<BTreeSet<BlockNumber>>,
    /// The last block of each segment that has been renamed, by its first block. Held during a
    /// rename, and locked before `corrupt_files`.
    pub grown_segments: Mutex<BTreeMap<BlockNumber, BlockNumber>>,
    /// Shared by reads, and exclusive while a segment or run of the view is replaced under its own
    /// name. Otherwise a read could combine cached sections of the old file with the new file.
    pub replacement_lock: RwLock<()>,
}

impl ShardFiles {
    pub fn format_name(&self, kind: FileKind) -> String {
        let prefix = self.format_prefix();
        let (range, extension) = match kind {
            FileKind::Checkpoint => return prefix + "checkpoint",
            FileKind::Segment(range) => (range, "segment"),
            FileKind::IndexRun(range) => (range, "index"),
            FileKind::Catalog(range) => (range, "catalog"),
            FileKind::RetainedSegment(range) => (range, "segment-retained"),
            FileKind::IdFilter(range) => (range, "filter"),
        };
        prefix + &range.format_file_name(extension)
    }

    /// Returns every file of the shard, sorted by name. A temporary or unknown file has no kind.
    pub fn list_files(&self) -> Result<Vec<(String, Option<FileKind>)>, StorageError> {
        let names = match self.startup_names.lock().take() {
            Some(names) => names,
            None => self.disk.list_files(&self.format_prefix())?,
        };
        let attach_kind = |name: String| {
            let kind = self.parse_name(&name);
            (name, kind)
        };
        Ok(names.into_iter().map(attach_kind).collect())
    }

    pub fn parse_name(&self, name: &str) -> Option<FileKind> {
        FileKind::parse_suffix(name.strip_prefix(&self.format_prefix())?)
    }

    pub fn create_reader(&self, kind: FileKind) -> ContainerReader<'_> {
        ContainerReader::new(&*self.disk, self.format_name(kind))
    }

    pub fn format_prefix(&self) -> String {
        format!("{SHARD_PREFIX}{:05}-", self.shard)
    }
}

/// Returns whether lookups read the file, which may still have its temporary name.
pub(super) fn is_searched_file(name: &str) -> bool {
    name.contains(".segment") || name.contains(".index")
}

/// Sorted.
pub(super) type ShardFileNames = BTreeMap<ShardId, Vec<String>>;

pub(super) fn list_shard_files(disk: &dyn Disk) -> Result<ShardFileNames, StorageError> {
    let parse_shard = |name: &str| name[SHARD_PREFIX.len()..].split_once('-')?.0.parse().ok();
    let mut names = ShardFileNames::new();
    for name in disk.list_files(SHARD_PREFIX)? {
        if let Some(shard) = parse_shard(&name) {
            names.entry(shard).or_default().push(name);
        }
    }
    Ok(names)
}
