//! The kinds of a shard's files, and the resources that are needed to read and write them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, atomic::AtomicBool};

use bytes::Bytes;
use mergeledger_types::{BlockNumber, ShardId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use super::file_name::{FileName, SHARD_PREFIX, format_shard_prefix};
use super::file_table::FileTable;
use super::index::IndexMemory;
use super::own_files::OwnFiles;
use super::segment_merge::MergeThrottle;
use super::{
    HistoryOptions,
    cache::Cache,
    container::{ContainerReader, Extent},
};
use crate::{Disk, ObjectStore, StorageError};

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
        Some((Self::parse(range)?, extension))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (first, last) = text.split_once('-')?;
        Some(Self { first: first.parse().ok()?, last: last.parse().ok()? })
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

    /// Returns the kind with which the file was written.
    pub fn to_unretained(self) -> Self {
        self.get_segment_range().map_or(self, Self::Segment)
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
    /// See [`super::Store::with_replacement`].
    pub has_replacement: bool,
    pub table: Arc<FileTable>,
    /// Answers the first listing, if no file of the shard has changed since the node's start.
    pub startup_names: Mutex<Option<Vec<String>>>,
    /// Held while its list is written.
    pub own_files: Mutex<OwnFiles>,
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
    /// Returns the current name, or the base name if `kind` has no file.
    pub fn get_name(&self, kind: FileKind) -> FileName {
        self.table.find_name(kind).unwrap_or(FileName { shard: self.shard, kind, version: None })
    }

    /// Like [`Self::get_name`], and also returns the name's text.
    pub fn get_formatted_name(&self, kind: FileKind) -> (FileName, Arc<str>) {
        self.table.find_formatted_name(kind).unwrap_or_else(|| {
            let name = FileName { shard: self.shard, kind, version: None };
            (name, name.format().into())
        })
    }

    pub fn format_name(&self, kind: FileKind) -> String {
        self.get_name(kind).format()
    }

    pub fn format_base_name(&self, kind: FileKind) -> String {
        FileName { shard: self.shard, kind, version: None }.format()
    }

    /// Returns every file of the shard, sorted. Some may be temporary, replaced or unknown.
    pub fn list_files(&self) -> Result<Vec<String>, StorageError> {
        let startup_names = self.startup_names.lock().take();
        Ok(startup_names.map_or_else(|| self.disk.list_files(&self.format_prefix()), Ok)?)
    }

    pub fn parse_name(&self, name: &str) -> Option<FileKind> {
        FileName::parse(name).filter(|name| name.shard == self.shard).map(|name| name.kind)
    }

    /// Returns the section from the copy of the recent file `name`, if its checksum matches. A repair
    /// may replace that file at any time.
    pub fn find_cached_section(&self, name: &str, extent: Extent) -> Option<Bytes> {
        let bytes = self.disk.find_cached_bytes(name, extent.offset..extent.get_end())?;
        extent.verify_in(&bytes, extent.offset).is_some().then_some(bytes)
    }

    pub fn create_reader(&self, kind: FileKind) -> ContainerReader<'_> {
        ContainerReader::new(self, kind)
    }

    pub fn format_prefix(&self) -> String {
        format_shard_prefix(self.shard)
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
