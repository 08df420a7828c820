//! Checks a run that the manifest lacks, because a release up to 0.3.0 wrote it or the manifest was lost.
//!
//! A truncated run can end with a directory that consists of a caller's IDs. Its last partition then
//! ends within a page of the writer. But a page's header fixes its length, and the entries fix the filter.

use mergeledger_protocol::decode;

use super::fences::Fence;
use super::filter::Filter;
use super::page::IndexPage;
use super::run::Partition;
use crate::StorageError;
use crate::history::container::{ContainerReader, find_contiguous_end};
use crate::history::key::KeyRange;

/// Bounds the read at the end of each run, so that a start does not read the whole index.
const MAX_VERIFIED_BYTES: u64 = 16 << 20;

/// Fails unless the last `partitions` consist of whole pages and their filters, and leave no gap up to `end_offset`.
pub(super) fn verify_layout(
    reader: &ContainerReader,
    partitions: &[Partition],
    end_offset: u64,
) -> Result<(), StorageError> {
    let create_error = || reader.create_corruption_error("the partitions do not cover the file");
    let mut offset = end_offset;
    for partition in partitions.iter().rev() {
        if end_offset - offset >= MAX_VERIFIED_BYTES {
            return Ok(());
        }
        if !reader.is_padding(partition.filter.get_end(), offset)? {
            return Err(create_error());
        }
        let fences: Vec<Fence> = decode(&reader.read_section(partition.fences)?)
            .map_err(|error| reader.create_corruption_error(error))?;
        let pages = Vec::from_iter(fences.iter().map(|fence| fence.page));
        offset = pages.first().ok_or_else(create_error)?.offset;
        if find_contiguous_end(offset, &pages) != Some(partition.fences.offset) {
            return Err(create_error());
        }
        let mut entries = Vec::new();
        reader.visit_sections(&pages, |_, page| {
            let page = IndexPage::parse_exact(page).ok_or_else(create_error)?;
            page.append_entries(KeyRange::FULL, &mut entries);
            Ok(())
        })?;
        let filter = reader.read_section(partition.filter)?;
        if entries.len() != partition.entry_count as usize
            || !Filter::is_encoding_of(&filter, entries.iter().map(|entry| entry.get_hash()))
        {
            return Err(create_error());
        }
    }
    (offset == 0).then_some(()).ok_or_else(create_error)
}
