//! Finds the end of a segment that no manifest records. An interrupted append may follow that end.
//!
//! A caller's bytes at any page end can pass for a trailer with a list of parts. So a trailer is a
//! *candidate* only if the writer would have produced the bytes before it from their operations.
//! A caller can forge even that, before the writer's trailer or in an interrupted append after it.

use mergeledger_protocol::encode;
use mergeledger_types::DecidedBlock;

use super::{discard_corruption, find_contiguous_end, is_padding};
use crate::history::block::MemoryBlock;
use crate::history::container::{ContainerReader, TRAILER_BYTES, Trailer};
use crate::history::file_name::{FileName, FileVersion};
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::part::{Part, StoredBlock, iter_block_sections};
use crate::history::segment::{PART_LIST_MARKER, read_directory, read_part_list};
use crate::history::segment_merge::MAX_STEP_BYTES;
use crate::{PAGE_BYTES, StorageError};

/// Releases up to 0.3.0 appended in writes of this size, so a kill left a multiple of it.
const APPEND_WRITE_BYTES: u64 = 1 << 20;
/// The length of the block directory of a part without blocks.
const EMPTY_DIRECTORY_BYTES: u32 = 1;

/// `next_range` is that of the shard's next segment file.
pub(super) fn search_trailer(
    files: &ShardFiles,
    reader: &ContainerReader,
    range: BlockRange,
    next_range: Option<BlockRange>,
) -> Result<Trailer, StorageError> {
    let (search, file_bytes) = (TrailerSearch { reader, range }, reader.get_stored_bytes()?);
    // Reading all of history would make the first start take as long as a scrub pass.
    if is_complete(files, file_bytes, next_range)?
        && let Some((trailer, parts)) = discard_corruption(search.read_candidate(file_bytes))?
        && parts.iter().all(|part| part.directory.length > EMPTY_DIRECTORY_BYTES)
    {
        return Ok(trailer);
    }
    let mut candidates = Vec::new();
    for end in (PAGE_BYTES as u64..=file_bytes).step_by(PAGE_BYTES) {
        let Some((trailer, parts)) = discard_corruption(search.read_candidate(end))? else {
            continue;
        };
        // A repair can use the intact blocks of a corrupt candidate. One at the file's end counts
        // however corrupt it is, so that a forgery before it does not take its place.
        let content_bytes = parts[parts.len() - 1].directory.get_end();
        if let Some(corrupt_bytes) = discard_corruption(search.count_corrupt_bytes(&parts))?
            && (corrupt_bytes < content_bytes.div_ceil(2) || end == file_bytes)
        {
            candidates.push(Candidate { trailer, is_intact: corrupt_bytes == 0 });
        }
    }
    if let Some(last) = candidates.pop_if(|last| last.is_intact) {
        candidates.retain(|earlier| earlier.can_precede_forgery(&last, file_bytes));
        candidates.push(last);
    }
    match &candidates[..] {
        [] => Err(reader.create_corruption_error("no trailer matches its name and content")),
        [candidate] => Ok(candidate.trailer),
        [.., last] => {
            let mut reason = format!("{} trailers match its name and content", candidates.len());
            if last.trailer.end.file_bytes == file_bytes {
                let version = Some(FileVersion { generation: 0, end: last.trailer.end });
                let name = FileName { version, ..reader.get_name()? }.format();
                reason += &format!("; if the older release exited normally, rename it to {name}");
            }
            Err(reader.create_corruption_error(reason))
        }
    }
}

struct Candidate {
    trailer: Trailer,
    /// Every byte of its parts passes its checksum.
    is_intact: bool,
}

impl Candidate {
    /// Returns whether it can be the writer's, although the intact candidate `last` follows it.
    fn can_precede_forgery(&self, last: &Self, file_bytes: u64) -> bool {
        let appended_bytes = file_bytes - self.trailer.end.file_bytes;
        let can_be_torn = last.trailer.end.file_bytes < file_bytes
            || appended_bytes.is_multiple_of(APPEND_WRITE_BYTES);
        // No byte before `last` has changed, so the writer's candidate is intact.
        self.is_intact && can_be_torn
    }
}

/// Returns whether the segment is full, and neither a flush nor a merge can have been appending to it.
fn is_complete(
    files: &ShardFiles,
    file_bytes: u64,
    next_range: Option<BlockRange>,
) -> Result<bool, StorageError> {
    let Some(range) = next_range else { return Ok(false) };
    let next_bytes =
        discard_corruption(files.create_reader(FileKind::Segment(range)).get_stored_bytes())?;
    Ok(file_bytes >= files.options.segment_bytes && next_bytes > Some(MAX_STEP_BYTES))
}

/// The decoder does not check these preconditions of the encoder.
fn is_encodable(DecidedBlock { operations, refusals, .. }: &DecidedBlock) -> bool {
    let indices = refusals.iter().map(|refusal| refusal.0 as usize).chain([operations.len()]);
    !operations.is_empty() && indices.is_sorted_by(|left, right| left < right)
}

struct TrailerSearch<'a> {
    reader: &'a ContainerReader<'a>,
    range: BlockRange,
}

impl TrailerSearch<'_> {
    fn read_candidate(&self, file_bytes: u64) -> Result<(Trailer, Vec<Part>), StorageError> {
        let trailer = self.reader.read_trailer_at(file_bytes)?;
        let parts = read_part_list(self.reader, self.range, trailer)?;
        self.verify_part_list(&parts, file_bytes).map(|()| (trailer, parts))
    }

    /// Fails if the writer cannot have produced the intact ones.
    fn count_corrupt_bytes(&self, parts: &[Part]) -> Result<u64, StorageError> {
        let (mut intact_bytes, mut end) = (0, 0);
        for (index, part) in parts.iter().enumerate() {
            if let Some(directory) = discard_corruption(read_directory(self.reader, part))? {
                let sections =
                    Vec::from_iter(iter_block_sections(&directory).chain([part.directory]));
                let start = sections[0].offset;
                let gap_bytes = (start.checked_sub(end))
                    .filter(|_| find_contiguous_end(start, &sections).is_some())
                    .ok_or_else(|| self.create_layout_error())?;
                if gap_bytes > 0 {
                    if index == 0 || !start.is_multiple_of(PAGE_BYTES as u64) {
                        return Err(self.create_layout_error());
                    }
                    let result = self.verify_part_list(&parts[..index], start);
                    intact_bytes += discard_corruption(result)?.map_or(0, |()| gap_bytes);
                }
                intact_bytes += u64::from(part.directory.length);
                for block in &directory {
                    intact_bytes += self.count_intact_bytes(block)?;
                }
            } else if part.directory.offset < end {
                return Err(self.create_layout_error());
            }
            end = part.directory.get_end();
        }
        Ok(end - intact_bytes)
    }

    /// Checks that an append ended with the list of `parts`, at `file_bytes`.
    fn verify_part_list(&self, parts: &[Part], file_bytes: u64) -> Result<(), StorageError> {
        let (list, directory) =
            (self.reader.read_trailer_at(file_bytes)?.directory, parts[parts.len() - 1].directory);
        // In disk format 1 the directory of the only part is the file's.
        let is_list = parts.len() == 1
            && (list.offset, list.length) == (directory.offset, directory.length)
            || list.offset == directory.get_end()
                && self.reader.read_span(list.offset, list.length.into())?
                    == encode(&(PART_LIST_MARKER, parts));
        let trailer_offset = file_bytes - TRAILER_BYTES as u64;
        let is_valid = is_list && is_padding(self.reader, list.get_end(), trailer_offset)?;
        is_valid.then_some(()).ok_or_else(|| self.create_layout_error())
    }

    /// Fails if the block is intact, but is not the encoding of its operations.
    fn count_intact_bytes(&self, stored: &StoredBlock) -> Result<u64, StorageError> {
        let Some(block) = discard_corruption(stored.read_block(self.reader))? else {
            let mut sections = iter_block_sections(std::slice::from_ref(stored));
            return sections.try_fold(0, |byte_count, section| {
                let bytes = discard_corruption(self.reader.read_section(section))?;
                Ok(byte_count + bytes.map_or(0, |bytes| bytes.len() as u64))
            });
        };
        let decided = block.decode_operations().ok().filter(is_encodable);
        let expected = decided.map(|it| MemoryBlock::encode(&it, block.header.dense_range).encoded);
        let is_valid = expected
            .is_some_and(|it| it.body == block.body && encode(&it.header) == encode(&block.header));
        is_valid.then_some(block.body.len() as u64).ok_or_else(|| self.create_layout_error())
    }

    fn create_layout_error(&self) -> StorageError {
        self.reader.create_corruption_error("the parts do not cover the file")
    }
}
