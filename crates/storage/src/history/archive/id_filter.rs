//! Local filters for the deleted blocks whose dense ranges can contain a new time-ordered ID.
//!
//! Those are recent blocks, and blocks with the IDs of a caller whose clock was ahead. A filter is the
//! sorted hashes of all IDs of one catalog entry. It is derived data: without it, a lookup reads the
//! archive.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_types::PaymentId;

use super::catalog::{Catalog, CatalogEntry};
use crate::StorageError;
use crate::history::ShardStore;
use crate::history::container::{write_directory, write_section};
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::key::{ID_SUFFIX_BITS, IdHash, KeyRange};

/// A new ID of up to this age needs no archive. Each second costs 5 bytes per payment, but only
/// where the local history is shorter than this.
const MAX_ID_AGE: Duration = Duration::from_secs(120);
/// A filter exists this long before its IDs' time, so only a longer outage can prevent it.
const LEAD_TIME: Duration = Duration::from_secs(24 * 3600);
/// Bounds the memory of decoded operations.
const READ_OPERATION_COUNT: usize = 1 << 16;

/// Returns the IDs that callers may generate around `time_micros`.
fn compute_new_id_range(time_micros: u64) -> KeyRange {
    let time = Duration::from_micros(time_micros);
    let [first, last] = [time.saturating_sub(MAX_ID_AGE), time + LEAD_TIME]
        .map(|time| time.as_millis() << ID_SUFFIX_BITS);
    KeyRange { first, last }
}

pub(super) fn needs_id_filter(entry: &CatalogEntry, time_micros: u64) -> bool {
    let new_ids = compute_new_id_range(time_micros);
    entry.dense_ranges.iter().any(|range| range.intersects_range(new_ids))
}

pub(super) struct IdFilter(Arc<Vec<u8>>);

impl IdFilter {
    /// Returns `None` unless the entry with `blocks` has an intact filter.
    pub fn load(
        files: &ShardFiles,
        catalog: &Catalog,
        blocks: BlockRange,
    ) -> Result<Option<Self>, StorageError> {
        let Some(&file_id) = catalog.id_filters.get(&blocks) else { return Ok(None) };
        let reader = files.create_reader(FileKind::IdFilter(blocks));
        let read_hashes = || reader.read_section(reader.read_directory()?);
        let hashes = files.skip_corruption(files.cache.get_or_load((file_id, 0), read_hashes))?;
        Ok(hashes.map(Self))
    }

    pub fn contains_hash(&self, hash: IdHash) -> bool {
        self.0.as_chunks().0.binary_search(&hash.to_bytes()).is_ok()
    }
}

impl ShardStore {
    /// Removes the filters that are corrupt or unnecessary at `time_micros`, and creates a missing one
    /// from the archive. Returns whether it created one.
    pub fn update_id_filters(&self, time_micros: u64) -> Result<bool, StorageError> {
        let new_ids = compute_new_id_range(time_micros);
        let mut ranges = self.read_view(|files, view| {
            let mut ranges = Vec::new();
            for file in &view.catalog.files {
                if file.directory.dense_range.intersects_range(new_ids) {
                    let entries = view.catalog.load_entries(files, file)?;
                    let entries = entries.iter().filter(|it| needs_id_filter(it, time_micros));
                    ranges.extend(entries.map(|entry| entry.blocks));
                }
            }
            Ok(ranges)
        })?;
        let (files, catalog) = (self.get_files(), Arc::clone(&self.lock_state().view.catalog));
        for &blocks in catalog.id_filters.keys() {
            match ranges.binary_search(&blocks) {
                Ok(index) if !files.is_corrupt(FileKind::IdFilter(blocks)) => {
                    _ = ranges.remove(index)
                }
                _ => self.write_files(|_| {
                    let _replacement_guard = files.replacement_lock.write();
                    Arc::make_mut(&mut self.lock_state().view.catalog).id_filters.remove(&blocks);
                    files.remove_file(FileKind::IdFilter(blocks))
                })?,
            }
        }
        for blocks in ranges.into_iter().rev() {
            match self.create_id_filter(blocks) {
                Err(error) if error.is_object_loss() => {}
                result => return result.map(|()| true),
            }
        }
        Ok(false)
    }

    pub(super) fn create_id_filter(&self, blocks: BlockRange) -> Result<(), StorageError> {
        let (files, mut hashes, mut next_block) = (self.get_files(), Vec::new(), blocks.first);
        while next_block <= blocks.last {
            let (decided, last) =
                self.read_blocks(next_block, blocks.last, READ_OPERATION_COUNT)?;
            let ids = decided.iter().flat_map(|it| it.operations.get_rows()).map(|row| row.id);
            hashes.extend(ids.map(|id: PaymentId| IdHash::new(id)));
            next_block = last + 1;
        }
        hashes.sort_unstable();
        let bytes = Vec::from_iter(hashes.into_iter().flat_map(IdHash::to_bytes));
        self.write_files(|_| {
            files.replace_file(FileKind::IdFilter(blocks), |writer, name| {
                let extent = write_section(writer, &bytes)?;
                Ok((write_directory(writer, name, &extent)?, ()))
            })?;
            let catalog = &mut self.lock_state().view.catalog;
            Arc::make_mut(catalog).id_filters.insert(blocks, files.cache.allocate_file_id());
            Ok(())
        })
    }
}
