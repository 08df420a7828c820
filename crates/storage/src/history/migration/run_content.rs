//! Compares a run with the segments that it indexes, before its name makes it trusted.
//!
//! Releases up to 0.4.0 recorded no origin of a file. A run of a separately run copy, or one that is
//! truncated at a forged trailer, has valid checksums, and hides IDs from the duplicate check.
//! See `journal/bug-independent-2-foreign-history-pays-twice.md`.

use mergeledger_protocol::decode;
use mergeledger_types::BlockNumber;
use xxhash_rust::xxh3::xxh3_64;

use super::discard_corruption;
use crate::StorageError;
use crate::history::container::ContainerReader;
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::index::{Fence, Partition, decode_exact_page};
use crate::history::key::{ID_SUFFIX_BITS, IdHash, IndexEntry};
use crate::history::segment::Segment;

/// Fails with [`StorageError::Corrupt`] if the run only lacks entries, so that it is rebuilt. If it
/// has an ID that a segment lacks, either file can be the wrong one, and the node must stop.
///
/// The blocks of an unreadable segment are not compared.
pub(super) fn compare_with_segments(
    files: &ShardFiles,
    reader: &ContainerReader,
    range: BlockRange,
) -> Result<(), StorageError> {
    let segments = open_indexed_segments(files, range)?;
    if segments.is_empty() {
        return Ok(());
    }
    // The run is in key order, so one pass yields only an order-independent checksum per segment.
    let mut checksums = vec![0; segments.len()];
    visit_entries(reader, |entry| {
        let index = segments.partition_point(|it| it.blocks.last < entry.get_block());
        if segments.get(index).is_some_and(|it| it.blocks.contains_block(entry.get_block())) {
            checksums[index] = add_entry(checksums[index], entry);
        }
    })?;
    let mut is_complete = true;
    for (segment, checksum) in std::iter::zip(&segments, checksums) {
        let Some(outliers) = discard_corruption(segment.read_outliers(files, range))? else {
            continue;
        };
        if outliers.iter().copied().fold(0, add_entry) == checksum {
            continue;
        }
        let mut entries = Vec::new();
        visit_entries(reader, |entry| {
            entries.extend(segment.blocks.contains_block(entry.get_block()).then_some(entry));
        })?;
        entries.sort_unstable();
        is_complete &= outliers.iter().all(|outlier| entries.binary_search(outlier).is_ok());
        if discard_corruption(has_unknown_id(files, segment, &entries))? == Some(true) {
            return Err(StorageError::MismatchedIndex {
                run_name: reader.get_name()?.format(),
                segment_name: files.format_name(segment.get_file_kind()),
            });
        }
    }
    is_complete
        .then_some(())
        .ok_or_else(|| reader.create_corruption_error("it lacks IDs of its segments"))
}

fn add_entry(checksum: u64, entry: IndexEntry) -> u64 {
    checksum.wrapping_add(xxh3_64(&entry.0.to_le_bytes()))
}

/// Omits the segments that a catalog or a merge has superseded.
fn open_indexed_segments(
    files: &ShardFiles,
    range: BlockRange,
) -> Result<Vec<Segment>, StorageError> {
    let names = files.table.list_names();
    let catalog_ends = names.iter().filter_map(|name| match name.kind {
        FileKind::Catalog(blocks) => Some(blocks.last),
        _ => None,
    });
    let (mut segments, mut last_block) = (Vec::new(), catalog_ends.max().unwrap_or(BlockNumber(0)));
    for name in names.iter().filter(|name| name.version.is_some()) {
        if let FileKind::Segment(blocks) = name.kind
            && blocks.first > last_block
            && blocks.intersects_range(&(range.first..=range.last))
        {
            segments.extend(discard_corruption(Segment::open_file(files, name.kind, blocks))?);
            last_block = blocks.last;
        }
    }
    Ok(segments)
}

fn visit_entries(
    reader: &ContainerReader,
    mut visit: impl FnMut(IndexEntry),
) -> Result<(), StorageError> {
    let mut entries = Vec::new();
    for partition in reader.read_directory::<Vec<Partition>>()? {
        let fences: Vec<Fence> = decode(&reader.read_section(partition.fences)?)
            .map_err(|error| reader.create_corruption_error(error))?;
        let pages = Vec::from_iter(fences.iter().map(|fence| fence.page));
        reader.visit_sections(&pages, |_, page| {
            decode_exact_page(page, &mut entries)
                .ok_or_else(|| reader.create_corruption_error("a page does not decode"))
        })?;
        entries.drain(..).for_each(&mut visit);
    }
    Ok(())
}

/// Returns whether any of `entries` matches no ID of its block, whether or not that is an outlier.
fn has_unknown_id(
    files: &ShardFiles,
    segment: &Segment,
    entries: &[IndexEntry],
) -> Result<bool, StorageError> {
    let (mut id_entries, mut family_prefixes) = (Vec::new(), Vec::new());
    let reader = segment.open_reader(files)?;
    for part in reader.parts.iter() {
        for stored in reader.load_directory(part)?.iter() {
            let decided = (stored.read_block(&reader.file)?.decode_operations())
                .map_err(|error| reader.file.create_corruption_error(error))?;
            for id in decided.operations.get_rows().iter().map(|row| row.id) {
                // The hash of an ID with the marker of a settlement depends on the release.
                match id.is_settlement() {
                    true => family_prefixes.push((id.0 >> ID_SUFFIX_BITS, decided.block)),
                    false => id_entries.push(IndexEntry::new(id, IdHash::new(id), decided.block)),
                }
            }
        }
    }
    id_entries.sort_unstable();
    family_prefixes.sort_unstable();
    Ok(entries.iter().any(|entry| {
        id_entries.binary_search(entry).is_err()
            && family_prefixes
                .binary_search(&(entry.0 >> ID_SUFFIX_BITS, entry.get_block()))
                .is_err()
    }))
}
