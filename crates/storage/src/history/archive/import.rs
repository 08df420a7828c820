//! Fills the catalog of a snapshot's receiver, in place of blocks: from the sibling's catalog, and
//! then from the objects of the blocks that the sibling still has.
//!
//! No object's content is verified here, so no block is dropped: the receiver's own blocks become
//! [retained segments](super::held_blocks).

use std::sync::Arc;

use mergeledger_types::BlockNumber;

use super::catalog::{Catalog, CatalogEntry};
use super::deletion::{DeletionTask, create_entry_from_object};
use super::object::ReadDepth;
use super::reader::EntrySource;
use crate::StorageError;
use crate::history::ShardStore;
use crate::history::export::{BlockSequence, estimate_transfer_bytes};
use crate::history::files::{BlockRange, FileKind, ShardFiles};
use crate::history::index::copy_run_prefix;

/// Bounds the time of one step of a transfer.
const MAX_STEP_OBJECT_COUNT: usize = 16;
const MAX_STEP_BYTES: u64 = 8 << 20;

/// Returns the entries from `first_block` on, up to the end of one catalog file.
pub(in crate::history) fn export_entries(
    files: &ShardFiles,
    catalog: &Catalog,
    first_block: BlockNumber,
) -> Result<Vec<CatalogEntry>, StorageError> {
    let range = BlockRange { first: first_block, last: catalog.get_last_block() };
    let clip_entry = |(_, mut entry): (_, CatalogEntry)| {
        entry.blocks = entry.blocks.intersect_range(range);
        entry.outlier_blocks.retain_mut(|blocks| {
            *blocks = blocks.intersect_range(range);
            blocks.first <= blocks.last
        });
        entry
    };
    Ok(catalog.load_first_entries(files, range)?.into_iter().map(clip_entry).collect())
}

impl ShardStore {
    /// Returns entries for the next recorded blocks up to `last_block`. There are none once this
    /// store has a local block.
    pub(in crate::history) fn read_next_entries(
        &self,
        task: &DeletionTask,
        last_block: BlockNumber,
    ) -> Result<Vec<CatalogEntry>, StorageError> {
        let view = self.lock_state().view.clone();
        let last = last_block.min(task.chain.end.object_block).min(task.audited_block);
        let blocks = BlockRange { first: view.last_block + 1, last };
        if blocks.first > blocks.last || view.last_block > view.catalog.get_last_block() {
            return Ok(Vec::new());
        }
        let objects =
            self.read_recorded_objects(task, blocks, MAX_STEP_OBJECT_COUNT, ReadDepth::Directory)?;
        objects.iter().map(|(id, object)| create_entry_from_object(*id, object, blocks)).collect()
    }

    /// Extends history with the next blocks of a sibling's `entries`, which it reads from the archive.
    /// Returns false if no entry has the next block.
    pub(in crate::history) fn copy_archived_blocks(
        &self,
        entries: &[CatalogEntry],
    ) -> Result<bool, StorageError> {
        let (files, first) = (self.get_files(), self.get_last_block() + 1);
        let Some(entry) = entries.iter().find(|entry| entry.blocks.contains_block(first)) else {
            return Ok(false);
        };
        let range = BlockRange { first, ..entry.blocks };
        let source = EntrySource { files, file_id: files.cache.allocate_file_id(), entry };
        let (blocks, last) =
            source.read_first_blocks(range, MAX_STEP_BYTES, estimate_transfer_bytes)?;
        self.extend_history(BlockSequence { range: BlockRange { first, last }, blocks })
    }

    /// Appends `entries` to the catalog, and closes the store. The watermark must have passed all its
    /// blocks. Returns false, and changes no history, if `entries` do not continue the catalog.
    ///
    /// With `preserves_index`, the blocks that the catalog already has stay indexed if the disk allows.
    pub(in crate::history) fn import_entries(
        &self,
        entries: Vec<CatalogEntry>,
        preserves_index: bool,
    ) -> Result<bool, StorageError> {
        let files = self.get_files();
        self.flush_blocks(self.get_last_block())?;
        self.write_files(|_| {
            let view = self.lock_state().view.clone();
            let first_block = view.catalog.get_last_block() + 1;
            let end_block = entries.iter().try_fold(first_block, |next_block, entry| {
                let BlockRange { first, last } = entry.blocks;
                (first == next_block && first <= last).then(|| last + 1)
            });
            let Some(end_block) = end_block.filter(|_| !entries.is_empty()) else {
                return Ok(false);
            };
            self.lock_state().is_closed = true;
            let run = view.runs.iter().find(|run| run.blocks.contains_block(first_block));
            if let Some(run) = run.filter(|run| preserves_index && run.blocks.first < first_block) {
                let result = copy_run_prefix(files, run, view.catalog.get_last_block());
                match files.skip_corruption(result) {
                    Ok(_) | Err(StorageError::NoSpace) => {}
                    Err(error) => return Err(error),
                }
            }
            self.retain_segments_after_gap(end_block)?;
            // They index this replica's encoding of the blocks, which the entries do not describe.
            // Merges may have left their inputs.
            for kind in files.table.list_names().into_iter().map(|name| name.kind) {
                if matches!(kind, FileKind::IndexRun(range) if range.last >= first_block) {
                    files.remove_file(kind)?;
                }
            }
            files.disk.sync_directory()?;
            Arc::unwrap_or_clone(view.catalog).append_entries(files, entries)?;
            Ok(true)
        })
    }

    /// Retains the segments that a catalog ending before `next_block` would detach. History would
    /// otherwise reach and attach them, although no [comparison](crate::history::comparison) covers them.
    fn retain_segments_after_gap(&self, mut next_block: BlockNumber) -> Result<(), StorageError> {
        let (files, state) = (self.get_files(), self.lock_state());
        let attached = state.view.segments.get_segments_from(next_block).iter();
        let segments =
            Vec::from_iter(attached.chain(state.detached_segments.iter().rev()).copied());
        drop(state);
        for segment in segments {
            if segment.blocks.first == next_block {
                next_block = segment.blocks.last + 1;
            } else if segment.blocks.first > next_block {
                files.retain_segment(segment.blocks, segment.get_end())?;
            }
        }
        // Merges may have left their inputs.
        for kind in files.table.list_names().into_iter().map(|name| name.kind) {
            if matches!(kind, FileKind::Segment(range) if range.first > next_block) {
                files.remove_file(kind)?;
            }
        }
        Ok(())
    }
}
