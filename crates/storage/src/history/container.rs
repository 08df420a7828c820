//! The layout that segments, index runs and checkpoints share.
//!
//! A file is its sections, a *directory* (postcard), zeros, and a trailer that ends the last page.
//! The trailer is, little-endian: its checksum (8 bytes), the format version (4), and the offset
//! (8), length (4) and checksum (8) of the directory. Each section's checksum is stored with its
//! location in its parent, so every byte that a reader uses is verified back to the trailer.
//!
//! The directory's checksum is seeded with the file's name, which binds the content to its shard
//! and its block range.
//!
//! Sections hold callers' bytes, and all checksums are predictable. So the end of a torn or truncated
//! file can imitate a trailer. The end of a segment or run is therefore in the
//! [`manifest`](super::manifest), and the [`Directory`] of another file must account for the bytes before it.

use std::{cell::OnceCell, io, sync::Arc};

use bytes::{Buf, BufMut};
use mergeledger_protocol::{decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::files::ShardFiles;
use crate::disk::SequentialWriter;
use crate::error::check_format_version;
use crate::{Disk, FORMAT_VERSION, FileReader, PAGE_BYTES, StorageError};

const TRAILER_BYTES: usize = 32;

/// The location and checksum of a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub offset: u64,
    pub length: u32,
    pub checksum: [u8; 8],
}

impl Extent {
    pub fn new(offset: u64, bytes: &[u8]) -> Self {
        let length = u32::try_from(bytes.len()).expect("a section is below 4 GiB");
        Self { offset, length, checksum: xxh3_64(bytes).to_le_bytes() }
    }

    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    pub fn add_offset(self, base_offset: u64) -> Self {
        Self { offset: self.offset.saturating_add(base_offset), ..self }
    }

    /// Returns the section if it is intact in `span`, which holds the bytes from `span_offset` on.
    pub fn verify_in(self, span: &[u8], span_offset: u64) -> Option<&[u8]> {
        let start = self.offset.checked_sub(span_offset)? as usize;
        let bytes = span.get(start..)?.get(..self.length as usize)?;
        (xxh3_64(bytes).to_le_bytes() == self.checksum).then_some(bytes)
    }
}

/// Returns the end of `sections`, if they follow each other from `start` on without a gap.
pub(super) fn find_contiguous_end(start: u64, sections: &[Extent]) -> Option<u64> {
    (sections.iter())
        .try_fold(start, |end, extent| (extent.offset == end).then(|| extent.get_end()))
}

/// The directory of a file that is written once, and ends with its trailer.
pub(super) trait Directory: DeserializeOwned {
    /// Returns the sections that it names, in file order; `None` if no writer lays them out so.
    fn list_sections(&self) -> Option<Vec<Extent>>;
}

/// The directory of a file with one section.
impl Directory for Extent {
    fn list_sections(&self) -> Option<Vec<Extent>> {
        (self.offset == 0).then(|| vec![*self])
    }
}

#[derive(Clone, Copy)]
pub(super) struct Trailer {
    /// May be a caller's bytes, until the trailer is known to be the writer's.
    pub version: u32,
    /// Has the seeded checksum.
    pub directory: Extent,
    pub location: TrailerLocation,
}

/// Identifies one trailer of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct TrailerLocation {
    /// The length of the file through the trailer.
    pub file_bytes: u64,
    pub directory_checksum: u64,
}

pub(super) fn write_section(
    writer: &mut SequentialWriter,
    bytes: &[u8],
) -> Result<Extent, StorageError> {
    let extent = Extent::new(writer.get_offset(), bytes);
    writer.append_bytes(bytes)?;
    Ok(extent)
}

/// Ends the file that will be named `name`.
pub(super) fn write_directory(
    writer: &mut SequentialWriter,
    name: &str,
    directory: &impl Serialize,
) -> Result<TrailerLocation, StorageError> {
    let bytes = encode(directory);
    let mut fields = Vec::with_capacity(TRAILER_BYTES);
    fields.put_u32_le(FORMAT_VERSION);
    fields.put_u64_le(writer.get_offset());
    fields.put_u32_le(u32::try_from(bytes.len()).expect("a directory is below 4 GiB"));
    let directory_checksum = compute_directory_checksum(name, &bytes);
    fields.put_u64_le(directory_checksum);
    writer.append_bytes(&bytes)?;
    let padding_bytes = (writer.get_offset() as usize + TRAILER_BYTES).wrapping_neg() % PAGE_BYTES;
    writer.append_bytes(&[0; PAGE_BYTES][..padding_bytes])?;
    writer.append_bytes(&xxh3_64(&fields).to_le_bytes())?;
    writer.append_bytes(&fields)?;
    Ok(TrailerLocation { file_bytes: writer.get_offset(), directory_checksum })
}

/// A segment keeps its checksum when it is retained.
pub(super) fn compute_directory_checksum(name: &str, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, xxh3_64(name.trim_end_matches("-retained").as_bytes()))
}

/// Reads one file for the duration of one call. The file is opened at the first read, so no
/// descriptor outlives a call, and a call that the cache answers opens none.
pub(super) struct ContainerReader<'a> {
    disk: &'a dyn Disk,
    name: String,
    is_uncached: bool,
    /// The end of the trailer, if that may differ from the end of the file.
    committed_bytes: Option<u64>,
    /// Knows the file's current name, if the file may have been renamed.
    shard_files: Option<&'a ShardFiles>,
    file: OnceCell<Arc<dyn FileReader>>,
}

impl<'a> ContainerReader<'a> {
    pub fn new(disk: &'a dyn Disk, name: String) -> Self {
        let (committed_bytes, shard_files, file) = Default::default();
        Self { disk, name, is_uncached: false, committed_bytes, shard_files, file }
    }

    pub fn new_uncached(disk: &'a dyn Disk, name: String) -> Self {
        Self { is_uncached: true, ..Self::new(disk, name) }
    }

    /// Reads a segment as it was at a length of `committed_bytes`, even if it has grown since.
    pub fn follow_segment(self, files: &'a ShardFiles, committed_bytes: u64) -> Self {
        Self { committed_bytes: Some(committed_bytes), shard_files: Some(files), ..self }
    }

    pub fn get_length(&self) -> Result<u64, StorageError> {
        if let Some(length) = self.committed_bytes {
            return Ok(length);
        }
        self.open_file()?.get_length().map_err(|error| self.classify_error(error))
    }

    /// Reads the trailer that ends at `file_bytes`. Its directory must directly precede it.
    pub fn read_trailer(&self, file_bytes: u64) -> Result<Trailer, StorageError> {
        let trailer_offset = file_bytes.saturating_sub(TRAILER_BYTES as u64);
        let mut trailer = &self.read_span(trailer_offset, TRAILER_BYTES as u64)?[..];
        if trailer.get_u64_le() != xxh3_64(trailer) {
            return Err(self.create_corruption_error("trailer checksum mismatch"));
        }
        let (version, offset, length, directory_checksum) = (
            trailer.get_u32_le(),
            trailer.get_u64_le(),
            trailer.get_u32_le(),
            trailer.get_u64_le(),
        );
        let directory = Extent { offset, length, checksum: directory_checksum.to_le_bytes() };
        let padding_bytes = trailer_offset.checked_sub(directory.get_end());
        if padding_bytes.is_none_or(|byte_count| byte_count >= PAGE_BYTES as u64) {
            return Err(self.create_corruption_error("the trailer does not follow its directory"));
        }
        let location = TrailerLocation { file_bytes, directory_checksum };
        Ok(Trailer { version, directory, location })
    }

    pub fn read_last_trailer(&self) -> Result<Trailer, StorageError> {
        self.read_trailer(self.get_length()?)
    }

    pub fn check_version(&self, trailer: Trailer) -> Result<(), StorageError> {
        check_format_version(&self.name, trailer.version)
    }

    pub fn read_directory<T: Directory>(&self) -> Result<T, StorageError> {
        let trailer = self.read_last_trailer()?;
        let (directory, sections) = self.decode_directory(trailer)?;
        if let Err(error) = self.check_version(trailer) {
            sections.iter().try_for_each(|&section| self.read_section(section).map(drop))?;
            return Err(error);
        }
        Ok(directory)
    }

    /// Also returns its sections. Does not check the format version.
    pub fn decode_directory<T: Directory>(
        &self,
        trailer: Trailer,
    ) -> Result<(T, Vec<Extent>), StorageError> {
        let directory: T = decode(&self.read_directory_bytes(trailer)?.1)
            .map_err(|error| self.create_corruption_error(error))?;
        let create_error = || self.create_corruption_error("the sections do not cover the file");
        let sections = directory.list_sections().ok_or_else(create_error)?;
        let end = sections.last().map_or(0, |it| it.get_end());
        if !self.is_padding(end, trailer.directory.offset)? {
            return Err(create_error());
        }
        Ok((directory, sections))
    }

    /// A merge of runs pads the output of each step with zeros to a whole page.
    pub fn is_padding(&self, start: u64, end: u64) -> Result<bool, StorageError> {
        Ok(start == end
            || Some(end) == start.checked_next_multiple_of(PAGE_BYTES as u64)
                && self.read_span(start, end - start)?.iter().all(|&byte| byte == 0))
    }

    /// Also returns an extent with which the directory can be read as a section.
    pub fn read_directory_bytes(
        &self,
        trailer: Trailer,
    ) -> Result<(Extent, Vec<u8>), StorageError> {
        let Extent { offset, length, .. } = trailer.directory;
        let bytes = self.read_span(offset, length.into())?;
        if trailer.location.directory_checksum != compute_directory_checksum(&self.name, &bytes) {
            return Err(self.create_corruption_error("directory checksum mismatch"));
        }
        Ok((Extent::new(offset, &bytes), bytes))
    }

    pub fn read_section(&self, extent: Extent) -> Result<Vec<u8>, StorageError> {
        let bytes = self.read_span(extent.offset, extent.length.into())?;
        self.verify_section(extent, &bytes, extent.offset)?;
        Ok(bytes)
    }

    /// Visits each section with its index in `extents`, which must be sorted by offset. Sections
    /// that are close together share one read.
    pub fn visit_sections(
        &self,
        extents: &[Extent],
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        /// Reading this many unused bytes costs about as much as another read.
        const MAX_GAP_BYTES: u64 = 16 << 10;
        /// No read has sections that start in two ranges of this size.
        const READ_RANGE_BYTES: u64 = 8 << 20;
        let groups = extents.chunk_by(|left, right| {
            right.offset <= left.get_end() + MAX_GAP_BYTES
                && left.offset / READ_RANGE_BYTES == right.offset / READ_RANGE_BYTES
        });
        // The device then serves the reads in parallel.
        for group in groups.clone().skip(1) {
            self.open_file()?.prefetch_range(group[0].offset..group[group.len() - 1].get_end());
        }
        let mut indices = 0..;
        for group in groups {
            let offset = group[0].offset;
            let span = self.read_span(offset, group[group.len() - 1].get_end() - offset)?;
            for (&extent, index) in group.iter().zip(&mut indices) {
                visit(index, self.verify_section(extent, &span, offset)?)?;
            }
        }
        Ok(())
    }

    /// The caller must verify the bytes.
    pub fn read_span(&self, offset: u64, length: u64) -> Result<Vec<u8>, StorageError> {
        /// A shorter read skips the system call for the file's length, and fails at its end.
        const MAX_UNCHECKED_BYTES: u64 = 4 << 20;
        if length > MAX_UNCHECKED_BYTES && length > self.get_length()? {
            return Err(self.create_corruption_error(format!("length {length} exceeds the file")));
        }
        let mut bytes = vec![0; length as usize];
        self.open_file()?
            .read_at(offset, &mut bytes)
            .map_err(|error| self.classify_error(error))?;
        Ok(bytes)
    }

    pub fn create_corruption_error(&self, reason: impl std::fmt::Display) -> StorageError {
        StorageError::new_corrupt(&self.name, reason)
    }

    fn verify_section<'b>(
        &self,
        extent: Extent,
        span: &'b [u8],
        span_offset: u64,
    ) -> Result<&'b [u8], StorageError> {
        extent.verify_in(span, span_offset).ok_or_else(|| {
            self.create_corruption_error(format!("checksum mismatch at offset {}", extent.offset))
        })
    }

    fn open_file(&self) -> Result<&dyn FileReader, StorageError> {
        if let Some(file) = self.file.get() {
            return Ok(&**file);
        }
        let open = if self.is_uncached { Disk::open_uncached_reader } else { Disk::open_reader };
        let result = open(self.disk, &self.name).or_else(|error| match self.shard_files {
            Some(files) if error.kind() == io::ErrorKind::NotFound => {
                files.open_renamed_file(&self.name, |name| open(self.disk, name))
            }
            _ => Err(error),
        });
        let file = result.map_err(|error| self.classify_error(error))?;
        Ok(&**self.file.get_or_init(|| file))
    }

    fn classify_error(&self, error: io::Error) -> StorageError {
        StorageError::from_read_error(&self.name, error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryDisk, write_atomic_file};

    #[test]
    fn span_longer_than_the_file_is_rejected_before_allocation() {
        let disk = MemoryDisk::new(0);
        write_atomic_file(&disk, "file", b"content").unwrap();
        let result = ContainerReader::new(&disk, "file".into()).read_span(0, u64::MAX);
        assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    }
}
