//! Rebuilds a corrupt index run from its segments, one bounded step at a time.
//!
//! The corrupt run stays in the view until its replacements are complete, so a lookup either reads
//! a complete index or fails. After a crash, recovery removes the replacements as merge inputs.
//! Blocks that were deleted locally become unindexed, and are then indexed from the archive.

use std::sync::Arc;

use mergeledger_types::BlockNumber;
use parking_lot::Mutex;

use super::files::{BlockRange, FileKind, ShardFiles};
use super::index::create_run;
use super::maintenance::Maintenance;
use super::state::{HistoryState, View};
use crate::StorageError;

/// Returns the range of a corrupt run, unless a segment in that range has to be repaired first.
pub(super) fn find_rebuildable_run(files: &ShardFiles, view: &View) -> Option<BlockRange> {
    files.list_corrupt_files().into_iter().find_map(|kind| {
        let FileKind::IndexRun(range) = kind else { return None };
        let segments = files.list_corrupt_segments();
        let is_blocked =
            segments.iter().any(|other| other.first <= range.last && range.first <= other.last);
        (!is_blocked && view.runs.iter().any(|run| run.blocks == range)).then_some(range)
    })
}

pub(super) struct IndexRebuild {
    pub range: BlockRange,
    next_block: BlockNumber,
    /// Holds only runs: those of the blocks before `next_block`.
    output: Mutex<HistoryState>,
    output_maintenance: Maintenance,
}

impl IndexRebuild {
    pub fn new(range: BlockRange) -> Self {
        let (output, output_maintenance) = Default::default();
        Self { range, next_block: range.first, output, output_maintenance }
    }

    /// Indexes one segment, or advances a merge of the new runs. Returns whether the corrupt run
    /// has been replaced.
    pub fn run_step(
        &mut self,
        files: &ShardFiles,
        state: &Mutex<HistoryState>,
    ) -> Result<bool, StorageError> {
        if self.output_maintenance.run_merge_step(files, &self.output)? {
            return Ok(false);
        }
        let archived_block = state.lock().view.catalog.get_last_block();
        let first = self.next_block.max(archived_block + 1);
        let segment = (first <= self.range.last)
            .then(|| state.lock().view.segments.get_segments_from(first)[0]);
        let last = segment.map_or(self.range.last, |it| it.blocks.last.min(self.range.last));
        let blocks = BlockRange { first, last };
        let outliers = segment.map_or(Ok(Vec::new()), |it| it.read_outliers(files, blocks))?;
        let is_last_segment = last == self.range.last;
        let _replacement_guard = is_last_segment.then(|| files.replacement_lock.write());
        let runs = Arc::make_mut(&mut self.output.get_mut().view.runs);
        if !outliers.is_empty() {
            runs.push(Arc::new(create_run(files, blocks, outliers)?));
        }
        self.next_block = last + 1;
        if is_last_segment {
            // The run of a single segment has the name of the corrupt run, and has replaced it.
            if runs.iter().all(|run| run.blocks != self.range) {
                files.remove_file(FileKind::IndexRun(self.range))?;
                files.disk.sync_directory()?;
            }
            let mut state = state.lock();
            state.replace_runs(self.range, std::mem::take(runs));
            if self.range.first <= archived_block {
                let ranges = &mut Arc::make_mut(&mut state.view.catalog).unindexed_ranges;
                ranges.push(BlockRange { last: last.min(archived_block), ..self.range });
                ranges.sort_unstable();
            }
        }
        Ok(is_last_segment)
    }
}
