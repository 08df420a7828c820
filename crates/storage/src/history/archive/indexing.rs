//! Builds the index of archived blocks from their objects, for a new replica or a lost run.

use std::sync::Arc;

use super::catalog::CatalogEntry;
use super::deletion::merge_ranges;
use super::loss::IdList;
use super::name::RepairListing;
use super::reader::{EntryReader, EntrySource};
use crate::StorageError;
use crate::history::ShardStore;
use crate::history::files::BlockRange;
use crate::history::key::{IndexEntry, KeyRange};
use crate::history::maintenance::index_outliers;

/// A step ends with the object that reaches this many index partitions, which bounds its memory.
const STEP_PARTITION_COUNT: usize = 16;
/// Bounds the time of a step, and the work that a failed request discards.
const MAX_STEP_OBJECT_COUNT: usize = 64;

impl ShardStore {
    /// While this is false, a lookup in archived blocks fails with [`StorageError::IncompleteIndex`].
    pub fn is_index_complete(&self) -> bool {
        self.lock_state().view.catalog.unindexed_ranges.is_empty()
    }

    /// Indexes the oldest unindexed blocks, in one bounded step.
    pub fn index_archived_blocks(&self) -> Result<(), StorageError> {
        let first_range = self.lock_state().view.catalog.unindexed_ranges.first().copied();
        let Some(range) = first_range else { return Ok(()) };
        let (outliers, blocks) = self.read_archived_outliers(range)?;
        self.write_files(|maintenance| {
            let files = self.get_files();
            let ranges = self.lock_state().view.catalog.unindexed_ranges.clone();
            let Ok(index) = ranges.binary_search(&range) else { return Ok(()) };
            let run = index_outliers(files, blocks, outliers)?;
            let mut state = self.lock_state();
            state.replace_runs(blocks, run.map(Arc::new).into_iter().collect());
            let remainder = BlockRange { first: blocks.last + 1, ..range };
            let ranges = &mut Arc::make_mut(&mut state.view.catalog).unindexed_ranges;
            ranges.splice(index..=index, (remainder.first <= remainder.last).then_some(remainder));
            maintenance.update_merge_flag(files, &mut state);
            Ok(())
        })
    }

    /// Returns the outliers of a prefix of `range`, and that prefix.
    fn read_archived_outliers(
        &self,
        range: BlockRange,
    ) -> Result<(Vec<IndexEntry>, BlockRange), StorageError> {
        let files = self.get_files();
        let outlier_limit = STEP_PARTITION_COUNT * files.options.index_partition_entry_count;
        let (mut outliers, mut object_count, mut last) = (Vec::new(), 0, range.last);
        let entries =
            self.read_view(|files, view| view.catalog.load_first_entries(files, range))?;
        for (file_id, entry) in &entries {
            last = entry.blocks.last.min(range.last);
            let source = EntrySource { files, file_id: *file_id, entry };
            outliers.extend(self.read_entry_outliers(source, range)?);
            object_count += usize::from(!entry.outlier_blocks.is_empty());
            if outliers.len() >= outlier_limit || object_count == MAX_STEP_OBJECT_COUNT {
                break;
            }
        }
        Ok((outliers, BlockRange { last, ..range }))
    }

    /// Returns index entries for at least those IDs in `range` that are outside the entry's ranges.
    fn read_entry_outliers(
        &self,
        source @ EntrySource { files, entry, .. }: EntrySource,
        range: BlockRange,
    ) -> Result<Vec<IndexEntry>, StorageError> {
        let (mut outliers, mut listed_ranges) = (Vec::new(), Vec::new());
        for blocks in &entry.outlier_blocks {
            let mut remainder = blocks.intersect_range(range);
            while remainder.first <= remainder.last {
                let (mut prefix, result) = source.read_prefix(remainder, read_outliers);
                match result {
                    Err(error) if error.is_object_loss() => {
                        let archive = files.get_archive(entry.object)?;
                        let listing = RepairListing::read(archive, entry.object)?;
                        let (blocks, mut list) =
                            IdList::find(archive, &listing, prefix.first)?.ok_or(error)?;
                        prefix = prefix.intersect_range(blocks);
                        let entries = list
                            .index_entries
                            .into_iter()
                            .map(|it| assign_outlier_block(IndexEntry(it), entry));
                        outliers.extend(entries.filter(|it| prefix.contains_block(it.get_block())));
                        let prefix_blocks = prefix.first..=prefix.last;
                        list.dense_ranges.retain(|it| it.0.intersects_range(&prefix_blocks));
                        listed_ranges.extend(list.dense_ranges.iter().map(|it| it.1));
                    }
                    result => outliers.extend(result?),
                }
                remainder.first = prefix.last + 1;
            }
        }
        // The writer of a list may have chosen other dense ranges, and so have indexed fewer IDs.
        if !listed_ranges.is_empty() {
            let dense_ranges =
                merge_ranges(entry.dense_ranges.iter().copied().chain(listed_ranges));
            let entry =
                CatalogEntry { dense_ranges, has_unindexed_outliers: true, ..entry.clone() };
            self.replace_catalog_entry(entry)?;
        }
        Ok(outliers)
    }

    fn replace_catalog_entry(&self, entry: CatalogEntry) -> Result<(), StorageError> {
        let files = self.get_files();
        self.write_files(|_| {
            let _replacement_guard = files.replacement_lock.write();
            let mut catalog = Arc::clone(&self.lock_state().view.catalog);
            Arc::make_mut(&mut catalog).replace_entry(files, entry)?;
            self.lock_state().view.catalog = catalog;
            Ok(())
        })
    }
}

/// Only the outlier blocks of `entry` are indexed, but an operator's file may name any of its blocks.
fn assign_outlier_block(listed: IndexEntry, entry: &CatalogEntry) -> IndexEntry {
    let block = listed.get_block();
    let is_indexed = entry.outlier_blocks.iter().any(|blocks| blocks.contains_block(block));
    match entry.blocks.contains_block(block) && !is_indexed {
        true => IndexEntry(listed.get_key() | u128::from(entry.outlier_blocks[0].first.0)),
        false => listed,
    }
}

/// Any ID of a replacement may be an outlier in the original object, so all of them are returned.
fn read_outliers(reader: &EntryReader) -> Result<Vec<IndexEntry>, StorageError> {
    let (mut outliers, is_replacement) = (Vec::new(), reader.is_replacement());
    let convert_error = |error| reader.name.create_corruption_error(error);
    for group in reader.get_blocks().split(|it| it.header.outlier_count == 0 && !is_replacement) {
        for mut block in reader.read_blocks(group)? {
            if is_replacement {
                block.header.dense_range = KeyRange::EMPTY;
            }
            outliers.extend(block.collect_outliers().map_err(convert_error)?);
        }
    }
    Ok(outliers)
}
