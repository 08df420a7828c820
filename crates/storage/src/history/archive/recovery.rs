//! Opens the catalog, and finds the archived blocks that the index lacks.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use mergeledger_types::BlockNumber;

use super::catalog::{Catalog, CatalogFile, select_in_blocks};
use crate::StorageError;
use crate::history::ShardStore;
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::segment::Segment;

/// Opens the chain of intact files from block 1. Later files are quarantined: the blocks before them
/// will be copied again, maybe in another encoding, and the index must then match the catalog.
pub(in crate::history) fn open_catalog(
    files: &ShardFiles,
    mut ranges: Vec<BlockRange>,
) -> Result<Catalog, StorageError> {
    ranges.sort_by_key(|range| (range.first, Reverse(range.last)));
    let mut catalog = Catalog::default();
    for range in ranges {
        if range.last <= catalog.get_last_block() {
            files.remove_file(FileKind::Catalog(range))?;
        } else if range.first != catalog.get_last_block() + 1 {
            files.quarantine_file(FileKind::Catalog(range))?;
        } else {
            let file = skip_corrupt_file(
                files,
                FileKind::Catalog(range),
                CatalogFile::open(files, range),
            )?;
            catalog.files.extend(file);
        }
    }
    while let Some(file) = catalog.files.last() {
        if let Some(entries) =
            skip_corrupt_file(files, FileKind::Catalog(file.blocks), file.read_entries(files))?
        {
            catalog.last_entries = Arc::new(entries);
            break;
        }
        catalog.files.pop();
    }
    Ok(catalog)
}

fn skip_corrupt_file<T>(
    files: &ShardFiles,
    kind: FileKind,
    result: Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    let value = files.skip_final_corruption(result)?;
    if value.is_none() {
        files.remove_file(kind)?;
    }
    Ok(value)
}

/// Returns the segments in block order. One that cannot be opened is quarantined.
pub(in crate::history) fn open_retained_segments(
    files: &ShardFiles,
    ranges: BTreeSet<BlockRange>,
) -> Result<Vec<Segment>, StorageError> {
    let open_segment = |range| {
        let kind = FileKind::RetainedSegment(range);
        skip_corrupt_file(files, kind, Segment::open_file(files, kind, range)).transpose()
    };
    ranges.into_iter().filter_map(open_segment).collect()
}

/// `runs` are the ranges of all runs, in block order.
pub(in crate::history) fn find_unindexed_ranges(
    files: &ShardFiles,
    catalog: &Catalog,
    runs: impl Iterator<Item = BlockRange>,
) -> Result<Vec<BlockRange>, StorageError> {
    let (mut ranges, mut first) = (Vec::new(), BlockNumber(1));
    let end = catalog.get_last_block() + 1;
    for run in runs.chain([BlockRange { first: end, last: end }]) {
        let gap = BlockRange { first, last: run.first.min(end).saturating_sub(1) };
        if gap.first <= gap.last && may_have_outliers(files, catalog, gap)? {
            ranges.push(gap);
        }
        first = run.last + 1;
    }
    Ok(ranges)
}

fn may_have_outliers(
    files: &ShardFiles,
    catalog: &Catalog,
    range: BlockRange,
) -> Result<bool, StorageError> {
    let intersects = |ranges: &[BlockRange]| !select_in_blocks(ranges, range, |&it| it).is_empty();
    for file in catalog.select_files(range) {
        if intersects(file.directory.outlier_blocks.as_slice()) {
            match catalog.load_entries(files, file) {
                Ok(entries) if !entries.iter().any(|entry| intersects(&entry.outlier_blocks)) => {}
                Ok(_) => return Ok(true),
                Err(error @ StorageError::Corrupt { .. }) => {
                    files.record_corruption(&error);
                    return Ok(true);
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(false)
}

impl ShardStore {
    /// Returns whether [`Self::repair_catalog`] has work.
    pub fn is_catalog_repairable(&self, has_siblings: bool) -> bool {
        let corrupt_files = self.get_files().list_corrupt_files();
        let is_last = |range: &BlockRange| range.last + 1 == self.get_first_local_block();
        (corrupt_files.iter())
            .any(|kind| matches!(kind, FileKind::Catalog(range) if has_siblings || is_last(range)))
    }

    /// Writes the last catalog file again from memory, if it is corrupt. An earlier one can only
    /// come with a sibling's snapshot, so with `has_siblings` it is quarantined and the store closes.
    pub fn repair_catalog(&self, has_siblings: bool) -> Result<(), StorageError> {
        let files = self.get_files();
        self.write_files(|_| {
            let catalog = Arc::clone(&self.lock_state().view.catalog);
            let is_corrupt = |file: &&CatalogFile| files.is_corrupt(FileKind::Catalog(file.blocks));
            if let Some(file) = catalog.files.last().filter(is_corrupt) {
                CatalogFile::create(files, &catalog.last_entries, file.file_id)?;
            }
            if let Some(file) = catalog.files.iter().find(is_corrupt).filter(|_| has_siblings) {
                self.lock_state().is_closed = true;
                files.remove_file(FileKind::Catalog(file.blocks))?;
            }
            Ok(())
        })
    }

    /// Returns whether the shard must be opened again before any file can be written.
    pub fn is_closed(&self) -> bool {
        self.lock_state().is_closed
    }
}
