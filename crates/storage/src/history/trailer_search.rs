//! Finds the end of a segment that the [`manifest`](super::manifest) lacks, because a release up to
//! 0.3.0 wrote it or the manifest was lost.
//!
//! A caller's bytes at any page end can pass for a trailer with a list of parts. So a trailer counts
//! only if its parts account for the file from offset 0, under their checksums. A caller can forge
//! that for a prefix of its own bytes. Unless that prefix is provably not the writer's, the file is
//! ambiguous, which is corruption.

use super::container::{ContainerReader, Extent, Trailer};
use super::container::{compute_directory_checksum, find_contiguous_end};
use super::files::{BlockRange, FileKind, ShardFiles};
use super::part::{Part, iter_block_sections};
use super::segment::{read_directory, read_part_list};
use super::segment_merge::MAX_STEP_BYTES;
use crate::{PAGE_BYTES, StorageError};

/// The length of the block directory of a part without blocks.
const EMPTY_DIRECTORY_BYTES: u32 = 1;

/// `next_range` is that of the shard's next segment file.
pub(super) fn search_trailer(
    files: &ShardFiles,
    reader: &ContainerReader,
    range: BlockRange,
    next_range: Option<BlockRange>,
) -> Result<Trailer, StorageError> {
    let (search, file_bytes) = (TrailerSearch { files, reader, range }, reader.get_length()?);
    // Reading all of history would make the first start take as long as a scrub pass.
    if is_complete(files, file_bytes, next_range)?
        && let Some((trailer, parts)) = discard_corruption(search.read_candidate(file_bytes))?
        && parts.iter().all(|part| part.directory.length > EMPTY_DIRECTORY_BYTES)
    {
        return Ok(trailer);
    }
    let mut candidates = Vec::new();
    for end in (PAGE_BYTES as u64..=file_bytes).step_by(PAGE_BYTES) {
        let verify_candidate = |(trailer, parts): (Trailer, Vec<Part>)| {
            Ok(Candidate { trailer, is_intact: search.count_corrupt_bytes(&parts)? == 0, parts })
        };
        candidates
            .extend(discard_corruption(search.read_candidate(end).and_then(verify_candidate))?);
    }
    if let Some(last) = candidates.pop_if(|last| last.is_intact) {
        // No earlier byte has changed, so an earlier trailer of the writer would have only valid blocks.
        for candidate in std::mem::replace(&mut candidates, vec![last]) {
            if candidate.is_intact
                && discard_corruption(search.decode_blocks(&candidate.parts))?.is_some()
            {
                candidates.push(candidate);
            }
        }
    }
    match &candidates[..] {
        [candidate] => Ok(candidate.trailer),
        _ => Err(reader.create_corruption_error(format!(
            "{} trailers match its name and content, and the manifest has no entry for it",
            candidates.len()
        ))),
    }
}

struct Candidate {
    trailer: Trailer,
    parts: Vec<Part>,
    /// Every byte of its parts passes its checksum.
    is_intact: bool,
}

/// Returns whether the segment is full, and neither a flush nor a merge can have been appending to it.
fn is_complete(
    files: &ShardFiles,
    file_bytes: u64,
    next_range: Option<BlockRange>,
) -> Result<bool, StorageError> {
    let Some(range) = next_range else { return Ok(false) };
    let next_bytes =
        discard_corruption(files.create_reader(FileKind::Segment(range)).get_length())?;
    Ok(file_bytes >= files.options.segment_bytes && next_bytes > Some(MAX_STEP_BYTES))
}

fn discard_corruption<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

struct TrailerSearch<'a> {
    files: &'a ShardFiles,
    reader: &'a ContainerReader<'a>,
    range: BlockRange,
}

impl TrailerSearch<'_> {
    fn read_candidate(&self, file_bytes: u64) -> Result<(Trailer, Vec<Part>), StorageError> {
        let trailer = self.reader.read_trailer(file_bytes)?;
        let parts = read_part_list(self.reader, self.range, trailer)?;
        let is_adjacent = is_list_of_part(trailer, &parts[parts.len() - 1]);
        is_adjacent.then_some((trailer, parts)).ok_or_else(|| self.create_layout_error())
    }

    /// Fails unless they are fewer than half of the bytes. A repair can then use the others.
    fn count_corrupt_bytes(&self, parts: &[Part]) -> Result<u64, StorageError> {
        let (mut intact_bytes, mut end, mut previous_part) = (0, 0, None);
        for part in parts {
            if let Some(directory) = discard_corruption(read_directory(self.reader, part))? {
                let sections =
                    Vec::from_iter(iter_block_sections(&directory).chain([part.directory]));
                let start = sections[0].offset;
                let gap_bytes = (start.checked_sub(end))
                    .filter(|_| find_contiguous_end(start, &sections).is_some())
                    .ok_or_else(|| self.create_layout_error())?;
                match previous_part {
                    _ if gap_bytes == 0 => {}
                    Some(previous) if start.is_multiple_of(PAGE_BYTES as u64) => {
                        let result = self.verify_superseded_trailer(previous, start);
                        intact_bytes += discard_corruption(result)?.map_or(0, |()| gap_bytes);
                    }
                    _ => return Err(self.create_layout_error()),
                }
                intact_bytes += self.count_intact_bytes(&sections)?;
            } else if part.directory.offset < end {
                return Err(self.create_layout_error());
            }
            (end, previous_part) = (part.directory.get_end(), Some(part));
        }
        (intact_bytes > end / 2)
            .then_some(end - intact_bytes)
            .ok_or_else(|| self.create_layout_error())
    }

    fn decode_blocks(&self, parts: &[Part]) -> Result<(), StorageError> {
        for part in parts {
            for stored in read_directory(self.reader, part)? {
                let decoded = stored.read_block(self.reader)?.decode_operations();
                let expected_count = stored.header.operation_count as usize;
                if !decoded.is_ok_and(|block| block.operations.len() == expected_count) {
                    return Err(self.create_layout_error());
                }
            }
        }
        Ok(())
    }

    /// Checks that an earlier append ended with `part`, at `file_bytes`.
    fn verify_superseded_trailer(&self, part: &Part, file_bytes: u64) -> Result<(), StorageError> {
        let trailer = self.reader.read_trailer(file_bytes)?;
        let range = BlockRange { last: part.blocks.last, ..self.range };
        let name = self.files.format_name(FileKind::Segment(range));
        let bytes =
            self.reader.read_span(trailer.directory.offset, trailer.directory.length.into())?;
        let is_valid = is_list_of_part(trailer, part)
            && compute_directory_checksum(&name, &bytes) == trailer.location.directory_checksum;
        is_valid.then_some(()).ok_or_else(|| self.create_layout_error())
    }

    fn count_intact_bytes(&self, sections: &[Extent]) -> Result<u64, StorageError> {
        sections.iter().try_fold(0, |byte_count, &section| {
            let bytes = discard_corruption(self.reader.read_section(section))?;
            Ok(byte_count + bytes.map_or(0, |bytes| bytes.len() as u64))
        })
    }

    fn create_layout_error(&self) -> StorageError {
        self.reader.create_corruption_error("the parts do not cover the file")
    }
}

/// The list follows the directory of its last part. In disk format 1 it is that directory.
fn is_list_of_part(trailer: Trailer, last_part: &Part) -> bool {
    let (list, directory) = (trailer.directory, last_part.directory);
    list.offset == directory.get_end()
        || (list.offset, list.length) == (directory.offset, directory.length)
}
