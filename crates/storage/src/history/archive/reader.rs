//! Verified reads of the blocks of one catalog entry.
//!
//! They can take seconds, so the caller must hold no lock and no view.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_types::BlockNumber;

use super::catalog::{CatalogEntry, select_in_blocks};
use super::name::{HistoryObjectId, ObjectName, RepairListing};
use super::object::{
    HistoryObject, HistoryObjectHeader, ReadDepth, UNKNOWN_HASH, get_body_range, verify_block,
};
use crate::history::ShardStore;
use crate::history::block::{BlockHeader, EncodedBlock};
use crate::history::cache::{CacheKey, FileId};
use crate::history::container::Extent;
use crate::history::export::read_encoded_blocks;
use crate::history::files::{BlockRange, ShardFiles};
use crate::history::part::{BlockDirectory, StoredBlock};
use crate::{ArchiveFailure, ObjectStore, StorageError};

/// Reading this many unused bytes takes about as long as another request.
const MAX_GAP_BYTES: u64 = 256 << 10;
/// Sections in different windows of this size share no request, which bounds the memory of a lookup.
const SPAN_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(super) struct EntrySource<'a> {
    pub files: &'a ShardFiles,
    pub file_id: FileId,
    pub entry: &'a CatalogEntry,
}

impl EntrySource<'_> {
    /// Calls `read` for the entry's object, and after a loss for a replacement. `range` must be within
    /// the entry. Returns the prefix of `range` to which the result applies.
    pub fn read_prefix<T>(
        self,
        range: BlockRange,
        read: impl FnMut(&EntryReader) -> Result<T, StorageError>,
    ) -> (BlockRange, Result<T, StorageError>) {
        let mut prefix = range;
        let result = self.read_and_shorten(&mut prefix, read);
        if result.as_ref().is_err_and(StorageError::is_object_loss) {
            self.files.unreadable_blocks.lock().insert(range.first);
        }
        (prefix, result)
    }

    /// Like [`read_encoded_blocks`]. The entry must contain `range.first`.
    pub fn read_first_blocks(
        self,
        range: BlockRange,
        size_limit: u64,
        get_size: impl Fn(&BlockHeader) -> u64,
    ) -> Result<(Vec<EncodedBlock>, BlockNumber), StorageError> {
        let read_blocks = |reader: &EntryReader| {
            let (blocks, mut total_size) = (reader.get_blocks(), 0);
            let limit_index = blocks.iter().position(|block| {
                total_size += get_size(&block.header);
                total_size >= size_limit
            });
            Ok(match limit_index {
                Some(index) => (reader.read_blocks(&blocks[..=index])?, blocks[index].header.block),
                None => (reader.read_blocks(blocks)?, reader.range.last),
            })
        };
        self.read_prefix(range.intersect_range(self.entry.blocks), read_blocks).1
    }

    /// Returns the last block of the declared loss that contains `block`, within the entry.
    pub fn find_declared_loss_end(
        self,
        block: BlockNumber,
    ) -> Result<Option<BlockNumber>, StorageError> {
        let Self { files, entry, .. } = self;
        let listing = RepairListing::read(files.get_archive(entry.object)?, entry.object)?;
        let mut declarations = listing.iter_ranges(super::name::RepairKind::LossDeclaration);
        let declared = declarations.find(|range| range.contains_block(block));
        Ok(declared.map(|range| range.last.min(entry.blocks.last)))
    }

    fn read_and_shorten<T>(
        self,
        range: &mut BlockRange,
        mut read: impl FnMut(&EntryReader) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let Self { files, file_id, entry } = self;
        let archive = files.get_archive(entry.object)?;
        let mut read_object = |name, hash, directory, range| {
            read(&EntryReader { source: self, archive, name, hash, directory, range })
        };
        let directory =
            files.cache.get_or_load(get_cache_key(file_id, entry.object_hash, 0), || {
                let header = HistoryObject::read_header(archive, entry.object)?;
                (header.hash == entry.object_hash)
                    .then_some(header.blocks)
                    .ok_or_else(|| entry.object.to_name().create_hash_error())
            });
        let (name, hash) = (entry.object.to_name(), entry.object_hash);
        let error = match directory.and_then(|it| read_object(name, hash, it, *range)) {
            Err(error) if error.is_object_loss() => error,
            result => return result,
        };
        let listing = RepairListing::read(archive, entry.object)?;
        let mut read_replacement = |name, first_block| {
            let (header, _) =
                HistoryObjectHeader::read(archive, &name, first_block, ReadDepth::Directory)?;
            header.require_block(&name, range.first)?;
            let prefix = BlockRange { last: range.last.min(header.last_block), ..*range };
            Ok((prefix.last, read_object(name, header.hash, Arc::new(header.blocks), prefix)?))
        };
        let mut replacement =
            listing.read_replacement(archive, range.first, &mut read_replacement)?;
        let mut gap_end = listing.find_gap_end(*range);
        // The entry was made while its objects were lost, so any that was put back replaces a part of it.
        if replacement.is_none() && entry.object_hash == UNKNOWN_HASH {
            let (earlier_blocks, later_blocks): (Vec<_>, Vec<_>) = entry
                .object
                .list_first_blocks(archive)?
                .into_iter()
                .partition(|&it| it <= range.first);
            replacement = listing.read_last_original(&earlier_blocks, read_replacement)?;
            gap_end = gap_end.min(range.find_prefix_end(later_blocks));
        }
        range.last = replacement.as_ref().map_or(gap_end, |it| it.0);
        replacement.map(|(_, value)| value).ok_or(error)
    }
}

/// Reads the blocks in `range` from an entry's object, or from a replacement.
pub(super) struct EntryReader<'a> {
    source: EntrySource<'a>,
    archive: &'a dyn ObjectStore,
    pub name: ObjectName,
    hash: u64,
    directory: Arc<BlockDirectory>,
    pub range: BlockRange,
}

impl EntryReader<'_> {
    /// A replacement may have any dense ranges: the entry does not describe its encoding.
    pub fn is_replacement(&self) -> bool {
        self.hash != self.source.entry.object_hash
    }

    /// Returns the non-empty blocks.
    pub fn get_blocks(&self) -> &[StoredBlock] {
        let get_range = |block: &StoredBlock| BlockRange::from_block(block.header.block);
        select_in_blocks(&self.directory, self.range, get_range)
    }

    /// `blocks` must be consecutive in the object.
    pub fn read_blocks(&self, blocks: &[StoredBlock]) -> Result<Vec<EncodedBlock>, StorageError> {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else {
            return Ok(Vec::new());
        };
        let start = first.body_offset;
        let span = self.read_span(start..get_body_range(last).end)?;
        let load_block = |stored: &StoredBlock| {
            let Range { start: offset, end } = get_body_range(stored);
            let body = span.slice((offset - start) as usize..(end - start) as usize);
            verify_block(&self.name, EncodedBlock { header: stored.header.clone(), body })
        };
        blocks.iter().map(load_block).collect()
    }

    /// Visits each section with its index in `extents`, which must be sorted by offset.
    pub fn visit_sections(
        &self,
        extents: &[Extent],
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut indices = 0..;
        let shares_request = |left: &Extent, right: &Extent| {
            right.offset <= left.get_end() + MAX_GAP_BYTES
                && left.offset / SPAN_WINDOW_BYTES == right.offset / SPAN_WINDOW_BYTES
        };
        for group in extents.chunk_by(shares_request) {
            let offset = group[0].offset;
            let span = self.read_span(offset..group[group.len() - 1].get_end())?;
            for (&extent, index) in group.iter().zip(&mut indices) {
                let describe = || format!("checksum mismatch at offset {}", extent.offset);
                let section = extent.verify_in(&span, offset);
                visit(
                    index,
                    section.ok_or_else(|| self.name.create_corruption_error(describe()))?,
                )?;
            }
        }
        Ok(())
    }

    /// Returns the filters of `blocks`. A block with one page has an empty one.
    pub fn load_filters(&self, blocks: &[&StoredBlock]) -> Result<Vec<Arc<Vec<u8>>>, StorageError> {
        let cache = &self.source.files.cache;
        let get_extent = |block: &StoredBlock| block.header.filter.add_offset(block.body_offset);
        let get_key = |extent: Extent| get_cache_key(self.source.file_id, self.hash, extent.offset);
        let (mut filters, mut missing_indices, mut extents) = (Vec::new(), Vec::new(), Vec::new());
        for (index, extent) in blocks.iter().map(|block| get_extent(block)).enumerate() {
            let cached = cache.get_value(get_key(extent));
            if cached.is_none() && extent.length > 0 {
                missing_indices.push(index);
                extents.push(extent);
            }
            filters.push(cached.unwrap_or_default());
        }
        self.visit_sections(&extents, |index, bytes| {
            filters[missing_indices[index]] =
                cache.insert_value(get_key(extents[index]), bytes.to_vec());
            Ok(())
        })?;
        Ok(filters)
    }

    fn read_span(&self, range: Range<u64>) -> Result<Bytes, StorageError> {
        self.name.read_range(self.archive, range)
    }
}

/// The hash spreads the objects' offsets over the 64-bit range, in which their sections are sparse.
fn get_cache_key(file_id: FileId, object_hash: u64, offset: u64) -> CacheKey {
    (file_id, object_hash.wrapping_add(offset))
}

impl ShardFiles {
    pub(super) fn get_archive(
        &self,
        id: HistoryObjectId,
    ) -> Result<&dyn ObjectStore, StorageError> {
        let create_error = || std::io::Error::other("the node file names no archive");
        (self.archive.as_deref())
            .ok_or_else(|| id.to_name().create_error(ArchiveFailure::Unavailable(create_error())))
    }
}

impl ShardStore {
    /// Returns the first block that was not deleted locally.
    pub fn get_first_local_block(&self) -> BlockNumber {
        self.lock_state().view.catalog.get_last_block() + 1
    }

    /// Like [`read_encoded_blocks`], but reads the archive if `range.first` was deleted locally.
    pub(in crate::history) fn read_any_blocks(
        &self,
        range: BlockRange,
        size_limit: u64,
        get_size: impl Fn(&BlockHeader) -> u64 + Copy,
    ) -> Result<(Vec<EncodedBlock>, BlockNumber), StorageError> {
        self.read_view(|files, view| read_encoded_blocks(files, view, range, size_limit, get_size))?
            .map_or_else(|| self.read_archived_blocks(range, size_limit, get_size), Ok)
    }

    /// Like [`read_encoded_blocks`], within one entry. `range.first` must have been deleted locally.
    pub(in crate::history) fn read_archived_blocks(
        &self,
        range: BlockRange,
        size_limit: u64,
        get_size: impl Fn(&BlockHeader) -> u64,
    ) -> Result<(Vec<EncodedBlock>, BlockNumber), StorageError> {
        let (file_id, entry) = self.get_catalog_entry(range.first.max(BlockNumber(1)))?;
        let source = EntrySource { files: self.get_files(), file_id, entry: &entry };
        source.read_first_blocks(range, size_limit, get_size)
    }

    /// Returns the last block of the declared loss that contains `block`, which must have been
    /// deleted locally.
    pub fn find_declared_loss_end(
        &self,
        block: BlockNumber,
    ) -> Result<Option<BlockNumber>, StorageError> {
        let (file_id, entry) = self.get_catalog_entry(block)?;
        EntrySource { files: self.get_files(), file_id, entry: &entry }
            .find_declared_loss_end(block)
    }

    /// `block` must have been deleted locally.
    pub(in crate::history) fn find_archived_block_time(
        &self,
        block: BlockNumber,
    ) -> Result<Option<u64>, StorageError> {
        let (file_id, entry) = self.get_catalog_entry(block)?;
        let source = EntrySource { files: self.get_files(), file_id, entry: &entry };
        let read_time = |reader: &EntryReader| {
            Ok(reader.get_blocks().first().map(|stored| stored.header.timestamp_micros))
        };
        source.read_prefix(BlockRange::from_block(block), read_time).1
    }

    pub(super) fn find_catalog_entry(
        &self,
        block: BlockNumber,
    ) -> Result<Option<(FileId, CatalogEntry)>, StorageError> {
        let range = BlockRange::from_block(block);
        Ok(self.read_view(|files, view| view.catalog.load_first_entries(files, range))?.pop())
    }

    fn get_catalog_entry(
        &self,
        block: BlockNumber,
    ) -> Result<(FileId, CatalogEntry), StorageError> {
        Ok(self.find_catalog_entry(block)?.expect("the catalog covers every deleted block"))
    }
}
