//! The layout that segments, index runs and checkpoints share.
//!
//! A file is its sections, a *directory* (postcard), zeros, and a trailer that ends the last page.
//! The trailer is, little-endian: its checksum (8 bytes), the format version (4), and the offset
//! (8), length (4) and checksum (8) of the directory. Each section's checksum is stored with its
//! location in its parent, so every byte that a reader uses is verified back to the trailer.
//!
//! The directory's checksum is seeded with the file's base name, which binds the content to its
//! shard and its block range.
//!
//! A reader takes the trailer's position from the [`FileName`], never from the file's length.

use std::{cell::OnceCell, io, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use mergeledger_protocol::{decode, encode};
use mergeledger_types::prefetch::prefetch_lines;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::file_name::{FileEnd, FileName};
use super::files::{FileKind, ShardFiles};
use crate::disk::SequentialWriter;
use crate::error::check_format_version;
use crate::{Disk, FORMAT_VERSION, FileReader, PAGE_BYTES, StorageError};

pub(super) const TRAILER_BYTES: usize = 32;

/// Yields `items`, and starts to load the bytes of each before it yields the previous one.
pub(super) fn iter_prefetched<T>(
    items: &[T],
    get_bytes: impl Fn(&T) -> &[u8],
) -> impl Iterator<Item = &T> {
    const MAX_PREFETCH_BYTES: usize = 4 << 10;
    let prefetch_item = move |index: usize| {
        if let Some(bytes) = items.get(index).map(&get_bytes) {
            prefetch_lines(&bytes[..bytes.len().min(MAX_PREFETCH_BYTES)]);
        }
    };
    prefetch_item(0);
    items.iter().enumerate().map(move |(index, item)| {
        prefetch_item(index + 1);
        item
    })
}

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

#[derive(Clone, Copy)]
pub(super) struct Trailer {
    /// May be a caller's bytes, until the trailer is known to be the writer's.
    pub version: u32,
    /// Has the seeded checksum.
    pub directory: Extent,
    pub end: FileEnd,
}

pub(super) fn write_section(
    writer: &mut SequentialWriter,
    bytes: &[u8],
) -> Result<Extent, StorageError> {
    let extent = Extent::new(writer.get_offset(), bytes);
    writer.append_bytes(bytes)?;
    Ok(extent)
}

/// Ends the file. Its name must then record the result.
pub(super) fn write_directory(
    writer: &mut SequentialWriter,
    base_name: &str,
    directory: &impl Serialize,
) -> Result<FileEnd, StorageError> {
    let bytes = encode(directory);
    let mut fields = Vec::with_capacity(TRAILER_BYTES);
    fields.put_u32_le(FORMAT_VERSION);
    fields.put_u64_le(writer.get_offset());
    fields.put_u32_le(u32::try_from(bytes.len()).expect("a directory is below 4 GiB"));
    let directory_checksum = compute_directory_checksum(base_name, &bytes);
    fields.put_u64_le(directory_checksum);
    writer.append_bytes(&bytes)?;
    let padding_bytes = (writer.get_offset() as usize + TRAILER_BYTES).wrapping_neg() % PAGE_BYTES;
    writer.append_bytes(&[0; PAGE_BYTES][..padding_bytes])?;
    writer.append_bytes(&xxh3_64(&fields).to_le_bytes())?;
    writer.append_bytes(&fields)?;
    Ok(FileEnd { file_bytes: writer.get_offset(), directory_checksum })
}

fn compute_directory_checksum(base_name: &str, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, xxh3_64(base_name.as_bytes()))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OpenMode {
    Default,
    Shared,
    Uncached,
}

/// Reads one file for the duration of one call. The file is opened at the first read, so a call that
/// the cache answers opens none.
pub(super) struct ContainerReader<'a> {
    files: &'a ShardFiles,
    kind: FileKind,
    mode: OpenMode,
    /// Overrides the end in the file's name.
    end: Option<FileEnd>,
    file: OnceCell<(FileName, Arc<dyn FileReader>)>,
}

impl<'a> ContainerReader<'a> {
    pub fn new(files: &'a ShardFiles, kind: FileKind) -> Self {
        Self { files, kind, mode: OpenMode::Default, end: None, file: OnceCell::new() }
    }

    pub fn without_cache(self) -> Self {
        Self { mode: OpenMode::Uncached, ..self }
    }

    /// For frequent small reads. See [`Disk::open_shared_reader`].
    pub fn with_shared_descriptor(self) -> Self {
        Self { mode: OpenMode::Shared, ..self }
    }

    /// Reads a segment as it was when it ended at `end`, even if it has grown since.
    pub fn with_end(self, end: FileEnd) -> Self {
        Self { end: Some(end), ..self }
    }

    /// Returns the name under which the file was opened.
    pub fn get_name(&self) -> Result<FileName, StorageError> {
        Ok(self.open_named_file()?.0)
    }

    pub fn get_end(&self) -> Result<FileEnd, StorageError> {
        (self.end.or(self.get_name()?.version.map(|version| version.end)))
            .ok_or_else(|| self.create_corruption_error("its name records no end"))
    }

    /// Includes the bytes of an interrupted append.
    pub fn get_stored_bytes(&self) -> Result<u64, StorageError> {
        self.open_file()?.get_length().map_err(|error| self.classify_error(error))
    }

    /// Reads the writer's trailer, and checks its format version.
    pub fn read_trailer(&self) -> Result<Trailer, StorageError> {
        let end = self.get_end()?;
        let trailer = self.read_trailer_at(end.file_bytes)?;
        if trailer.end != end {
            return Err(self.create_corruption_error("its name records another trailer"));
        }
        check_format_version(&self.format_name(), trailer.version).map(|()| trailer)
    }

    /// Reads what may be a caller's imitation of a trailer. Its directory must directly precede it.
    pub fn read_trailer_at(&self, file_bytes: u64) -> Result<Trailer, StorageError> {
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
        Ok(Trailer { version, directory, end: FileEnd { file_bytes, directory_checksum } })
    }

    pub fn read_directory<T: DeserializeOwned>(&self) -> Result<T, StorageError> {
        self.decode_directory(self.read_trailer()?)
    }

    pub fn decode_directory<T: DeserializeOwned>(
        &self,
        trailer: Trailer,
    ) -> Result<T, StorageError> {
        decode(&self.read_directory_bytes(trailer)?.1)
            .map_err(|error| self.create_corruption_error(error))
    }

    /// Also returns an extent with which the directory can be read as a section.
    pub fn read_directory_bytes(
        &self,
        trailer: Trailer,
    ) -> Result<(Extent, Vec<u8>), StorageError> {
        let Extent { offset, length, .. } = trailer.directory;
        let bytes = self.read_span(offset, length.into())?;
        let base_name = self.files.format_base_name(self.kind.to_unretained());
        if trailer.end.directory_checksum != compute_directory_checksum(&base_name, &bytes) {
            return Err(self.create_corruption_error("directory checksum mismatch"));
        }
        Ok((Extent::new(offset, &bytes), bytes))
    }

    pub fn read_section(&self, extent: Extent) -> Result<Vec<u8>, StorageError> {
        let bytes = self.read_span(extent.offset, extent.length.into())?;
        self.verify_section(extent, &bytes, extent.offset)?;
        Ok(bytes)
    }

    /// Visits each section with its index in `extents`, which must be sorted by offset.
    pub fn visit_sections(
        &self,
        extents: &[Extent],
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut cached_sections = self.find_cached_suffix(extents);
        // A repair may have replaced the file that the copy is of.
        let pairs = iter_prefetched(&cached_sections, |bytes| bytes).zip(extents.iter().rev());
        let intact_pairs = pairs.take_while(|(bytes, it)| it.verify_in(bytes, it.offset).is_some());
        cached_sections.truncate(intact_pairs.count());
        let read_count = extents.len() - cached_sections.len();
        self.visit_stored_ranges(&extents[..read_count], |index, bytes| {
            let extent = extents[index];
            visit(index, self.verify_section(extent, bytes, extent.offset)?)
        })?;
        let mut sections = (read_count..).zip(cached_sections.iter().rev());
        sections.try_for_each(|(index, section)| visit(index, section))
    }

    /// Like [`Self::visit_sections`], but the caller must verify the bytes.
    pub fn visit_unverified_ranges(
        &self,
        extents: &[Extent],
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<(), StorageError> {
        let cached_ranges = self.find_cached_suffix(extents);
        let read_count = extents.len() - cached_ranges.len();
        let ranges = iter_prefetched(&cached_ranges, |bytes| bytes);
        (read_count..extents.len())
            .rev()
            .zip(ranges)
            .for_each(|(index, bytes)| visit(index, bytes));
        self.visit_stored_ranges(&extents[..read_count], |index, bytes| {
            visit(index, bytes);
            Ok(())
        })
    }

    /// Returns the bytes at the end of `extents` that the copy of a recent file has, last first. They
    /// need no descriptor and no buffer.
    fn find_cached_suffix(&self, extents: &[Extent]) -> Vec<Bytes> {
        if self.mode == OpenMode::Uncached || extents.is_empty() {
            return Vec::new();
        }
        let (_, name) = self.files.get_formatted_name(self.kind);
        let find_bytes =
            |it: &Extent| self.files.disk.find_cached_bytes(&name, it.offset..it.get_end());
        extents.iter().rev().map_while(find_bytes).collect()
    }

    /// Ranges that are close together share one read.
    fn visit_stored_ranges(
        &self,
        extents: &[Extent],
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        /// Reading this many unused bytes costs about as much as another read.
        const MAX_GAP_BYTES: u64 = 8 << 10;
        /// No read has sections that start in two ranges of this size.
        const READ_RANGE_BYTES: u64 = 8 << 20;
        let mut groups = extents.chunk_by(|left, right| {
            right.offset <= left.get_end() + MAX_GAP_BYTES
                && left.offset / READ_RANGE_BYTES == right.offset / READ_RANGE_BYTES
        });
        let get_range = |group: &[Extent]| group[0].offset..group[group.len() - 1].get_end();
        let (mut indices, mut buffer, mut is_prefetched) = (0.., Vec::new(), false);
        while let Some(group) = groups.next() {
            let (file, range) = (self.open_file()?, get_range(group));
            let span = self.reserve_span(range.end - range.start, &mut buffer)?;
            let may_prefetch = !is_prefetched && range.end < extents[extents.len() - 1].get_end();
            if !(may_prefetch && file.try_read_at(range.start, span)) {
                // From the first read that waits, the device serves all others in parallel.
                if may_prefetch {
                    groups.clone().for_each(|group| file.prefetch_range(get_range(group)));
                    is_prefetched = true;
                }
                file.read_at(range.start, span).map_err(|error| self.classify_error(error))?;
            }
            for (&extent, index) in group.iter().zip(&mut indices) {
                let bytes = (extent.offset.checked_sub(range.start))
                    .and_then(|start| span.get(start as usize..)?.get(..extent.length as usize))
                    .ok_or_else(|| self.create_corruption_error("its sections overlap"))?;
                visit(index, bytes)?;
            }
        }
        Ok(())
    }

    /// The caller must verify the bytes.
    pub fn read_span(&self, offset: u64, length: u64) -> Result<Vec<u8>, StorageError> {
        let mut bytes = Vec::new();
        let span = self.reserve_span(length, &mut bytes)?;
        self.open_file()?.read_at(offset, span).map_err(|error| self.classify_error(error))?;
        Ok(bytes)
    }

    /// Returns the first `length` bytes of `buffer`, which it replaces if it is shorter.
    fn reserve_span<'b>(
        &self,
        length: u64,
        buffer: &'b mut Vec<u8>,
    ) -> Result<&'b mut [u8], StorageError> {
        /// A shorter read skips the system call for the file's length, and fails at its end.
        const MAX_UNCHECKED_BYTES: u64 = 4 << 20;
        if length > MAX_UNCHECKED_BYTES && length > self.get_stored_bytes()? {
            return Err(self.create_corruption_error(format!("length {length} exceeds the file")));
        }
        if buffer.len() < length as usize {
            *buffer = vec![0; length as usize];
        }
        Ok(&mut buffer[..length as usize])
    }

    pub fn create_corruption_error(&self, reason: impl std::fmt::Display) -> StorageError {
        StorageError::new_corrupt(&self.format_name(), reason)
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
        Ok(&*self.open_named_file()?.1)
    }

    fn open_named_file(&self) -> Result<&(FileName, Arc<dyn FileReader>), StorageError> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let open = match self.mode {
            OpenMode::Uncached => Disk::open_uncached_reader,
            // An operator may have replaced a corrupt file.
            OpenMode::Shared if !self.files.is_corrupt(self.kind) => Disk::open_shared_reader,
            _ => Disk::open_reader,
        };
        let open_name = |name, text: &str| Ok((name, open(&*self.files.disk, text)?));
        let (name, text) = self.files.get_formatted_name(self.kind);
        let result = open_name(name, &text).or_else(|error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => {
                self.files.open_renamed_file(self.kind, |name| open_name(name, &name.format()))
            }
            _ => Err(error),
        });
        let file = result.map_err(|error| self.classify_error(error))?;
        Ok(self.file.get_or_init(|| file))
    }

    fn format_name(&self) -> String {
        self.file.get().map_or_else(|| self.files.get_name(self.kind), |file| file.0).format()
    }

    fn classify_error(&self, error: io::Error) -> StorageError {
        StorageError::from_read_error(&self.format_name(), error)
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::ShardId;

    use super::*;
    use crate::{MemoryDisk, Store};

    #[test]
    fn span_longer_than_the_file_is_rejected_before_allocation() {
        let store = Store::new(Arc::new(MemoryDisk::new(0)), Default::default());
        let (history, _) = store.open_shard(ShardId(0)).unwrap();
        history.write_checkpoint(Default::default(), b"content").unwrap();
        let result = history.get_files().create_reader(FileKind::Checkpoint).read_span(0, u64::MAX);
        assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    }
}
