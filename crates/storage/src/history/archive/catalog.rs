//! The catalog: for the blocks that were deleted locally, their objects and their IDs' ranges.
//!
//! It covers a prefix of history, and the segments continue it. The index keeps covering both. So a
//! lookup reads the archive only for an ID that is in the index or in one of the catalog's ranges.
//!
//! Only the last file grows. Its entries stay in memory, so no reader needs the file that it replaces.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use mergeledger_protocol::{decode, encode};
use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};

use super::chain::ChainCursor;
use super::name::HistoryObjectId;
use crate::StorageError;
use crate::history::cache::{CacheValue, FileId};
use crate::history::container::{Extent, write_directory, write_section};
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::KeyRange;

/// The blocks that one object and one deleted segment have in common.
///
/// The replica that wrote the object may have chosen other dense ranges than the one that deleted
/// the segment. An ID that is dense for either is in `dense_ranges`, and any other ID is in one of
/// `outlier_blocks`. So the entry is valid with an index that was built from either encoding.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::history) struct CatalogEntry {
    pub blocks: BlockRange,
    pub object: HistoryObjectId,
    pub object_hash: u64,
    /// The start of the object that has the block after `blocks`.
    pub next_cursor: ChainCursor,
    pub dense_ranges: Vec<KeyRange>,
    /// Each is within one run, if it is indexed, and ends with a block that has outliers.
    pub outlier_blocks: Vec<BlockRange>,
    /// An ID in `dense_ranges` may be an outlier in the object, and yet be absent from the index.
    pub has_unindexed_outliers: bool,
}

impl CacheValue for Vec<CatalogEntry> {
    fn get_memory_bytes(&self) -> usize {
        self.len() * (size_of::<CatalogEntry>() + size_of::<(KeyRange, BlockRange)>())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::history) struct CatalogDirectory {
    pub entries: Extent,
    /// Contains the dense ranges of all entries.
    pub dense_range: KeyRange,
    /// Contains the outlier blocks of all entries.
    pub outlier_blocks: Option<BlockRange>,
}

#[derive(Clone, Copy)]
pub(in crate::history) struct CatalogFile {
    pub blocks: BlockRange,
    pub directory: CatalogDirectory,
    /// Also the cache's key for the sections of the entries' objects.
    pub file_id: FileId,
}

impl CatalogFile {
    pub fn open(files: &ShardFiles, blocks: BlockRange) -> Result<Self, StorageError> {
        let directory = files.create_reader(FileKind::Catalog(blocks)).read_directory()?;
        Ok(Self { blocks, directory, file_id: files.cache.allocate_file_id() })
    }

    pub fn read_entries(&self, files: &ShardFiles) -> Result<Vec<CatalogEntry>, StorageError> {
        let reader = files.create_reader(FileKind::Catalog(self.blocks));
        decode(&reader.read_section(self.directory.entries)?)
            .map_err(|error| reader.create_corruption_error(error))
    }

    /// `entries` must be consecutive, and not empty.
    pub fn create(
        files: &ShardFiles,
        entries: &[CatalogEntry],
        file_id: FileId,
    ) -> Result<Self, StorageError> {
        let blocks =
            BlockRange { last: entries[entries.len() - 1].blocks.last, ..entries[0].blocks };
        let mut dense_range = KeyRange::EMPTY;
        let dense_ranges = entries.iter().flat_map(|entry| &entry.dense_ranges);
        dense_ranges.for_each(|&range| dense_range.include_range(range));
        let outlier_blocks =
            (entries.iter().flat_map(|entry| entry.outlier_blocks.iter().copied()))
                .reduce(|earlier, later| BlockRange { last: later.last, ..earlier });
        files.replace_file(FileKind::Catalog(blocks), |writer, name| {
            let entries = write_section(writer, &encode(&entries))?;
            let directory = CatalogDirectory { entries, dense_range, outlier_blocks };
            Ok((write_directory(writer, name, &directory)?, Self { blocks, directory, file_id }))
        })
    }
}

#[derive(Clone, Default)]
pub(in crate::history) struct Catalog {
    /// Consecutive from block 1.
    pub files: Vec<CatalogFile>,
    /// The entries of the last file.
    pub last_entries: Arc<Vec<CatalogEntry>>,
    /// Gaps between the index's runs that may have outliers, in block order.
    pub unindexed_ranges: Vec<BlockRange>,
    /// By the blocks of the entry.
    pub id_filters: BTreeMap<BlockRange, FileId>,
}

impl Catalog {
    pub fn get_last_block(&self) -> BlockNumber {
        self.files.last().map_or(BlockNumber(0), |file| file.blocks.last)
    }

    pub fn find_unindexed_range(&self, blocks: &RangeInclusive<BlockNumber>) -> Option<BlockRange> {
        self.unindexed_ranges.iter().copied().find(|range| range.intersects_range(blocks))
    }

    pub fn select_files(&self, range: BlockRange) -> &[CatalogFile] {
        select_in_blocks(&self.files, range, |file| file.blocks)
    }

    pub fn find_cached_entries(
        &self,
        files: &ShardFiles,
        file: &CatalogFile,
    ) -> Option<Arc<Vec<CatalogEntry>>> {
        match file.blocks.last == self.get_last_block() {
            true => Some(Arc::clone(&self.last_entries)),
            false => files.cache.get_value((file.file_id, 0)),
        }
    }

    pub fn load_entries(
        &self,
        files: &ShardFiles,
        file: &CatalogFile,
    ) -> Result<Arc<Vec<CatalogEntry>>, StorageError> {
        match self.find_cached_entries(files, file) {
            Some(entries) => Ok(entries),
            None => files.cache.get_or_load((file.file_id, 0), || file.read_entries(files)),
        }
    }

    /// Returns the entries that intersect `range`, but only those of one file.
    pub fn load_first_entries(
        &self,
        files: &ShardFiles,
        range: BlockRange,
    ) -> Result<Vec<(FileId, CatalogEntry)>, StorageError> {
        let Some(file) = self.select_files(range).first() else { return Ok(Vec::new()) };
        let entries = self.load_entries(files, file)?;
        let selected = select_in_blocks(&entries, range, |entry| entry.blocks);
        Ok(selected.iter().map(|entry| (file.file_id, entry.clone())).collect())
    }

    /// Visits all entries that intersect `range`, in order.
    pub fn visit_entries(
        &self,
        files: &ShardFiles,
        range: BlockRange,
        mut visit: impl FnMut(&CatalogEntry),
    ) -> Result<(), StorageError> {
        for file in self.select_files(range) {
            let entries = self.load_entries(files, file)?;
            select_in_blocks(&entries, range, |entry| entry.blocks).iter().for_each(&mut visit);
        }
        Ok(())
    }

    /// Durably appends `new_entries`, which must continue the catalog, with one file. So a crash
    /// keeps all or none of them. Returns the file that the caller must then remove.
    pub fn append_entries(
        &mut self,
        files: &ShardFiles,
        new_entries: Vec<CatalogEntry>,
    ) -> Result<Option<FileKind>, StorageError> {
        assert_eq!(new_entries[0].blocks.first, self.get_last_block() + 1, "catalog gap");
        let has_capacity = self.last_entries.len() < files.options.catalog_file_entry_count;
        let replaced = self.files.last().copied().filter(|_| has_capacity);
        let mut entries = replaced.map_or_else(Vec::new, |_| self.last_entries.to_vec());
        entries.extend(new_entries);
        let file_id = replaced.map_or_else(|| files.cache.allocate_file_id(), |file| file.file_id);
        let file = CatalogFile::create(files, &entries, file_id)?;
        self.files.pop_if(|_| has_capacity);
        self.files.push(file);
        self.last_entries = Arc::new(entries);
        Ok(replaced.map(|file| FileKind::Catalog(file.blocks)))
    }

    /// Durably replaces the entry with the same blocks. The caller must hold `replacement_lock`.
    pub fn replace_entry(
        &mut self,
        files: &ShardFiles,
        entry: CatalogEntry,
    ) -> Result<(), StorageError> {
        let file_index = self.files.partition_point(|file| file.blocks.last < entry.blocks.first);
        let mut entries = self.load_entries(files, &self.files[file_index])?.to_vec();
        let index = entries.binary_search_by_key(&entry.blocks, |other| other.blocks);
        entries[index.expect("the catalog has an entry with these blocks")] = entry;
        self.files[file_index] =
            CatalogFile::create(files, &entries, files.cache.allocate_file_id())?;
        if file_index + 1 == self.files.len() {
            self.last_entries = Arc::new(entries);
        }
        Ok(())
    }
}

/// Returns the items that intersect `range`. Their ranges must be ascending and disjoint.
pub(super) fn select_in_blocks<T>(
    items: &[T],
    range: BlockRange,
    get_blocks: impl Fn(&T) -> BlockRange,
) -> &[T] {
    let tail = &items[items.partition_point(|item| get_blocks(item).last < range.first)..];
    &tail[..tail.partition_point(|item| get_blocks(item).first <= range.last)]
}
