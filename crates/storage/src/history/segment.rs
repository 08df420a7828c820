//! A segment: a self-contained file with the non-empty blocks of a block range.
//!
//! A segment is a sequence of [`Part`]s, and its directory lists them. It grows by appending parts
//! and a new directory, so no stored byte is ever overwritten. The rename to the longer block range
//! and the new end commits an append, so recovery reads no byte of an interrupted one.
//!
//! Only an 80-byte summary of each segment stays in memory. Directories are read on demand.
//! See `journal/segment-growth.md`.

use std::sync::Arc;

use mergeledger_protocol::{DecodeError, decode};

use super::block::{MemoryBlock, OPERATION_BYTES};
use super::cache::{CacheKey, FileId};
use super::container::{ContainerReader, Trailer, write_directory};
use super::file_name::FileEnd;
use super::files::{BlockRange, FileKind, ShardFiles};
use super::key::{IndexEntry, KeyRange};
use super::part::{BlockDirectory, Part};
use crate::{StorageError, disk::SequentialWriter};

/// Precedes the list of parts. In disk format 1 a segment has one part, whose block directory is
/// the file's directory. That starts with its length, so this byte is never followed by others.
pub(super) const PART_LIST_MARKER: u8 = 0;

#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub blocks: BlockRange,
    /// Contains the dense ranges of all its blocks.
    pub dense_range: KeyRange,
    pub has_outliers: bool,
    is_retained: bool,
    /// The end of its trailer. The file is longer during an append, and after an interrupted one.
    pub file_bytes: u64,
    directory_checksum: u64,
    /// Stays the same when the segment grows, because its sections do.
    pub file_id: FileId,
}

const _: () = assert!(size_of::<Segment>() <= 80);

impl Segment {
    /// `blocks` must be all non-empty blocks of `range`.
    pub fn create(
        files: &ShardFiles,
        range: BlockRange,
        blocks: &[Arc<MemoryBlock>],
    ) -> Result<Self, StorageError> {
        files.replace_file(FileKind::Segment(range), |writer, _| {
            let parts = write_parts(files, writer, range, blocks)?;
            let end = write_part_list(files, writer, range, &parts)?;
            Ok((end, Self::summarize_parts(range, &parts, end, files.cache.allocate_file_id())))
        })
    }

    /// Verifies only the list of parts. Other sections are verified whenever they are read.
    pub fn open_file(
        files: &ShardFiles,
        kind: FileKind,
        range: BlockRange,
    ) -> Result<Self, StorageError> {
        let reader = files.create_reader(kind);
        let trailer = reader.read_trailer()?;
        let parts = read_part_list(&reader, range, trailer)?;
        let file_id = files.cache.allocate_file_id();
        let is_retained = kind == FileKind::RetainedSegment(range);
        Ok(Self { is_retained, ..Self::summarize_parts(range, &parts, trailer.end, file_id) })
    }

    pub fn get_end(&self) -> FileEnd {
        FileEnd { file_bytes: self.file_bytes, directory_checksum: self.directory_checksum }
    }

    pub fn get_file_kind(&self) -> FileKind {
        match self.is_retained {
            true => FileKind::RetainedSegment(self.blocks),
            false => FileKind::Segment(self.blocks),
        }
    }

    /// Durably appends the parts that `write_parts` writes, which must continue the block range.
    /// After an error the file is as before. `self` stays readable in either case.
    pub fn append_parts(
        &self,
        files: &ShardFiles,
        write_parts: impl FnOnce(&mut SequentialWriter) -> Result<Vec<Part>, StorageError>,
    ) -> Result<Self, StorageError> {
        // Read from the device, so that a missing or truncated file is not extended.
        let mut parts = self.read_parts(&self.create_uncached_reader(files))?;
        let name = files.format_name(FileKind::Segment(self.blocks));
        let append_and_rename = || {
            let mut writer = SequentialWriter::resume(&*files.disk, &name, self.file_bytes)?;
            parts.extend(write_parts(&mut writer)?);
            let blocks = BlockRange { last: parts[parts.len() - 1].blocks.last, ..self.blocks };
            let end = write_part_list(files, &mut writer, blocks, &parts)?;
            writer.finish()?;
            let rename = files.rename_segment(self.blocks, blocks, end)?;
            Ok((rename, Self::summarize_parts(blocks, &parts, end, self.file_id)))
        };
        match append_and_rename() {
            Ok((rename, segment)) => rename.commit(files).map(|()| segment),
            // The file may have either name, and the node stops.
            Err(error @ StorageError::Io(_)) => Err(error),
            Err(error) => {
                SequentialWriter::resume(&*files.disk, &name, self.file_bytes)?;
                Err(error)
            }
        }
    }

    pub fn open_reader<'a>(
        &self,
        files: &'a ShardFiles,
    ) -> Result<SegmentReader<'a>, StorageError> {
        let file = self.create_reader(files).with_shared_descriptor();
        let parts = files.cache.get_or_load(self.get_parts_key(), || self.read_parts(&file))?;
        Ok(SegmentReader { segment: *self, files, file, parts })
    }

    pub fn find_cached_parts(&self, files: &ShardFiles) -> Option<Arc<Vec<Part>>> {
        files.cache.get_value(self.get_parts_key())
    }

    pub fn find_cached_directory(
        &self,
        files: &ShardFiles,
        part: &Part,
    ) -> Option<Arc<BlockDirectory>> {
        files.cache.get_value((self.file_id, part.directory.offset))
    }

    pub fn create_uncached_reader<'a>(&self, files: &'a ShardFiles) -> ContainerReader<'a> {
        self.create_reader(files).without_cache()
    }

    pub fn read_parts(&self, reader: &ContainerReader) -> Result<Vec<Part>, StorageError> {
        read_part_list(reader, self.blocks, reader.read_trailer()?)
    }

    /// Caches the sections that rule out a late time-ordered ID in the blocks of `range`.
    pub fn preload_filters(
        &self,
        files: &ShardFiles,
        range: BlockRange,
    ) -> Result<(), StorageError> {
        let (reader, cache) = (self.create_reader(files), &files.cache);
        let parts = self.read_parts(&reader)?;
        for part in parts.iter().filter(|part| range.contains_block(part.blocks.first)) {
            if part.dense_range.is_empty() {
                continue;
            }
            let directory = read_directory(&reader, part)?;
            for block in directory.iter().filter(|block| block.header.filter.length > 0) {
                let extent = block.header.filter.add_offset(block.body_offset);
                cache.preload_value((self.file_id, extent.offset), reader.read_section(extent)?);
            }
            cache.preload_value((self.file_id, part.directory.offset), directory);
        }
        cache.preload_value(self.get_parts_key(), parts);
        Ok(())
    }

    /// Returns the outliers of its blocks in `range`.
    pub fn read_outliers(
        &self,
        files: &ShardFiles,
        range: BlockRange,
    ) -> Result<Vec<IndexEntry>, StorageError> {
        let mut entries = Vec::new();
        if !self.has_outliers {
            return Ok(entries);
        }
        let reader = self.open_reader(files)?;
        for part in reader.select_parts(range).iter().filter(|part| part.has_outliers) {
            for block in reader.load_directory(part)?.iter() {
                if block.header.outlier_count > 0 && range.contains_block(block.header.block) {
                    let outliers = block.read_block(&reader.file)?.collect_outliers();
                    let convert_error = |error| reader.file.create_corruption_error(error);
                    entries.extend(outliers.map_err(convert_error)?);
                }
            }
        }
        Ok(entries)
    }

    fn create_reader<'a>(&self, files: &'a ShardFiles) -> ContainerReader<'a> {
        files.create_reader(self.get_file_kind()).with_end(self.get_end())
    }

    /// No section starts at the last byte of a trailer.
    fn get_parts_key(&self) -> CacheKey {
        (self.file_id, self.file_bytes - 1)
    }

    fn summarize_parts(
        blocks: BlockRange,
        parts: &[Part],
        FileEnd { file_bytes, directory_checksum }: FileEnd,
        file_id: FileId,
    ) -> Self {
        let mut dense_range = KeyRange::EMPTY;
        parts.iter().for_each(|part| dense_range.include_range(part.dense_range));
        let has_outliers = parts.iter().any(|part| part.has_outliers);
        Self {
            blocks,
            dense_range,
            has_outliers,
            is_retained: false,
            file_bytes,
            directory_checksum,
            file_id,
        }
    }
}

pub(super) struct SegmentReader<'a> {
    pub segment: Segment,
    pub file: ContainerReader<'a>,
    /// Their block ranges are consecutive, and cover the segment's.
    pub parts: Arc<Vec<Part>>,
    files: &'a ShardFiles,
}

impl SegmentReader<'_> {
    pub fn select_parts(&self, range: BlockRange) -> &[Part] {
        let tail = &self.parts[self.parts.partition_point(|part| part.blocks.last < range.first)..];
        &tail[..tail.partition_point(|part| part.blocks.first <= range.last)]
    }

    pub fn load_directory(&self, part: &Part) -> Result<Arc<BlockDirectory>, StorageError> {
        let key = (self.segment.file_id, part.directory.offset);
        self.files.cache.get_or_load(key, || read_directory(&self.file, part))
    }
}

pub(super) fn read_directory(
    reader: &ContainerReader,
    part: &Part,
) -> Result<BlockDirectory, StorageError> {
    parse_directory(&reader.read_section(part.directory)?, part.blocks, part.directory.offset)
        .map_err(|error| reader.create_corruption_error(error))
}

/// Divides `blocks`, which must be all non-empty blocks of `range`, into parts of a flush's size.
pub(super) fn write_parts(
    files: &ShardFiles,
    writer: &mut SequentialWriter,
    mut range: BlockRange,
    mut blocks: &[Arc<MemoryBlock>],
) -> Result<Vec<Part>, StorageError> {
    let part_bytes = files.options.flush_operation_count.saturating_mul(OPERATION_BYTES);
    let mut parts = Vec::new();
    loop {
        let mut total_bytes = 0;
        let last_index = blocks.iter().position(|block| {
            total_bytes += block.encoded.body.len();
            total_bytes >= part_bytes
        });
        let head;
        (head, blocks) = blocks.split_at(last_index.map_or(blocks.len(), |index| index + 1));
        let last = blocks.first().map_or(range.last, |next| next.get_block().saturating_sub(1));
        let encoded = head.iter().map(|block| &block.encoded);
        parts.push(Part::write(writer, BlockRange { last, ..range }, encoded)?);
        if blocks.is_empty() {
            return Ok(parts);
        }
        range.first = last + 1;
    }
}

/// Ends the file that will be the segment of `range`.
fn write_part_list(
    files: &ShardFiles,
    writer: &mut SequentialWriter,
    range: BlockRange,
    parts: &[Part],
) -> Result<FileEnd, StorageError> {
    let base_name = files.format_base_name(FileKind::Segment(range));
    write_directory(writer, &base_name, &(PART_LIST_MARKER, parts))
}

pub(super) fn read_part_list(
    reader: &ContainerReader,
    range: BlockRange,
    trailer: Trailer,
) -> Result<Vec<Part>, StorageError> {
    let (extent, bytes) = reader.read_directory_bytes(trailer)?;
    let parts = match &bytes[..] {
        [PART_LIST_MARKER, list @ ..] if !list.is_empty() => decode(list),
        _ => parse_directory(&bytes, range, extent.offset)
            .map(|directory| vec![Part::new(range, &directory, extent)]),
    };
    let parts: Vec<Part> = parts.map_err(|error| reader.create_corruption_error(error))?;
    let end_block = parts.iter().try_fold(range.first.0, |next_block, part| {
        let BlockRange { first, last } = part.blocks;
        let is_valid = first.0 == next_block && first <= last;
        (is_valid && part.directory.offset <= extent.offset).then(|| last.0.checked_add(1))?
    });
    if parts.is_empty() || end_block.map(|end_block| end_block - 1) != Some(range.last.0) {
        return Err(reader.create_corruption_error("the parts do not cover the block range"));
    }
    Ok(parts)
}

fn parse_directory(
    bytes: &[u8],
    range: BlockRange,
    directory_offset: u64,
) -> Result<BlockDirectory, DecodeError> {
    let directory: BlockDirectory = decode(bytes)?;
    if !directory.iter().all(|block| block.is_within_bounds(range, directory_offset)) {
        return Err(DecodeError::Malformed("a block is outside the bounds of its part"));
    }
    Ok(directory)
}
