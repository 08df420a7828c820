//! Checks the last trailer of a run that no manifest records.
//!
//! A truncated run can end with a directory that consists of a caller's IDs. Its last partition then
//! ends within a page of the writer. But a page's header fixes its length, and the entries fix the
//! fences and the filter.

use mergeledger_protocol::decode;

use super::{find_contiguous_end, is_padding};
use crate::StorageError;
use crate::history::container::{ContainerReader, Trailer};
use crate::history::index::{Fence, Filter, Partition, decode_exact_page};

/// Returns whether the partitions consist of whole pages and their filters, and leave no gap.
pub(super) fn is_run_covered(
    reader: &ContainerReader,
    trailer: Trailer,
) -> Result<bool, StorageError> {
    let mut end = 0;
    for partition in reader.decode_directory::<Vec<Partition>>(trailer)? {
        // A merge pads the output of each step to a whole page.
        if !is_padding(reader, end, verify_partition(reader, &partition)?)? {
            return Ok(false);
        }
        end = partition.filter.get_end();
    }
    is_padding(reader, end, trailer.directory.offset)
}

/// Returns the offset of its first page.
fn verify_partition(reader: &ContainerReader, partition: &Partition) -> Result<u64, StorageError> {
    let create_error = || reader.create_corruption_error("a partition does not match its pages");
    let fences: Vec<Fence> = decode(&reader.read_section(partition.fences)?)
        .map_err(|error| reader.create_corruption_error(error))?;
    let pages = Vec::from_iter(fences.iter().map(|fence| fence.page));
    let offset = pages.first().ok_or_else(create_error)?.offset;
    let sections = [&pages[..], &[partition.fences, partition.filter]].concat();
    find_contiguous_end(offset, &sections).ok_or_else(create_error)?;
    let mut entries = Vec::new();
    reader.visit_sections(&pages, |index, page| {
        let start = entries.len();
        decode_exact_page(page, &mut entries).ok_or_else(create_error)?;
        let is_reachable =
            |key| fences[index].keys.contains_key(key) && partition.keys.contains_key(key);
        let is_valid = entries[start..].iter().all(|entry| is_reachable(entry.get_key()));
        is_valid.then_some(()).ok_or_else(create_error)
    })?;
    let filter = reader.read_section(partition.filter)?;
    let is_valid = entries.len() == partition.entry_count as usize
        && Filter::is_encoding_of(&filter, entries.iter().map(|entry| entry.get_hash()));
    is_valid.then_some(offset).ok_or_else(create_error)
}
