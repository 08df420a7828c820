//! Rebuilds a shard's state from whatever files a crash or corruption has left.
//!
//! History is the catalog and the chain of intact segments after it, plus the checkpoint's tail. Intact
//! segments after a gap are kept as detached. Missing runs are rebuilt from their segments.
//! A segment or checkpoint that cannot be opened keeps its name until it has a replacement.

use std::cmp::Reverse;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use mergeledger_types::BlockNumber;
use parking_lot::Mutex;

use super::archive::{Catalog, find_unindexed_ranges, open_catalog, open_retained_segments};
use super::checkpoint::{Checkpoint, LoadedCheckpoint, read_checkpoint_file};
use super::comparison::check_checkpoint_history;
use super::file_name::FileName;
use super::files::{BlockRange, FileKind, ShardFiles};
use super::index::Run;
use super::maintenance::{Maintenance, index_outliers, remove_superseded_segments};
use super::migration::migrate_files;
use super::segment::Segment;
use super::segment_merge::{choose_segments, contains_copy};
use super::state::{HistoryState, UnusableCheckpoint};
use crate::{PAGE_BYTES, StorageError, atomic_file::TEMPORARY_SUFFIX};

/// The device reads the trailers of this many files in parallel.
const PREFETCH_FILE_COUNT: usize = 32;

pub(super) struct RecoveredShard {
    pub state: HistoryState,
    pub checkpoint: Option<Checkpoint>,
}

pub(super) fn recover_shard(files: &ShardFiles) -> Result<RecoveredShard, StorageError> {
    let mut last_usable_block = BlockNumber(u64::MAX);
    loop {
        let mut found = FoundFiles::open_files(files, last_usable_block)?;
        match found.build_state(files)? {
            Ok(state) => {
                remove_superseded_segments(files, &state.view.segments)?;
                return apply_checkpoint(files, state, found.checkpoint);
            }
            // It and the later segments stay detached until it can be indexed.
            Err(segment) => last_usable_block = segment.first.saturating_sub(1),
        }
    }
}

#[derive(Default)]
struct FoundFiles {
    catalog: Catalog,
    segments: Vec<Segment>,
    retained_segments: Vec<Segment>,
    /// The last block of the segments that are to be attached.
    chain_end: BlockNumber,
    runs: VecDeque<Run>,
    checkpoint: Option<LoadedCheckpoint>,
}

impl FoundFiles {
    fn open_files(
        files: &ShardFiles,
        last_usable_block: BlockNumber,
    ) -> Result<Self, StorageError> {
        recover_file_table(files)?;
        let (mut found, mut catalog_ranges) = (Self::default(), Vec::new());
        let (mut retained_ranges, mut id_filters) = (BTreeSet::new(), Vec::new());
        let names = files.table.list_names();
        let is_archived = |block| {
            (names.iter())
                .any(|it| matches!(it.kind, FileKind::Catalog(blocks) if block <= blocks.last))
        };
        let mut later_names = names.iter().skip(1);
        later_names
            .by_ref()
            .take(PREFETCH_FILE_COUNT)
            .for_each(|name| prefetch_trailer(files, name));
        for &FileName { kind, .. } in &names {
            later_names.next().inspect(|name| prefetch_trailer(files, name));
            let result = match kind {
                FileKind::Segment(range) => {
                    Segment::open_file(files, kind, range).map(|it| found.segments.push(it))
                }
                FileKind::IndexRun(range) => {
                    Run::open(files, range).map(|run| found.runs.push_back(run))
                }
                FileKind::Catalog(range) => {
                    catalog_ranges.push(range);
                    Ok(())
                }
                FileKind::RetainedSegment(range) => {
                    retained_ranges.insert(range);
                    Ok(())
                }
                FileKind::IdFilter(range) => {
                    id_filters.push((range, files.cache.allocate_file_id()));
                    Ok(())
                }
                FileKind::Checkpoint => read_checkpoint_file(files.create_reader(kind))
                    .map(|loaded| found.checkpoint = Some(loaded)),
            };
            let opened = match kind {
                // No local file can rebuild it.
                FileKind::IndexRun(range) if is_archived(range.first) => {
                    files.skip_final_corruption(result)?
                }
                _ => files.skip_corruption(result)?,
            };
            if opened.is_none() && matches!(kind, FileKind::IndexRun(_)) {
                files.remove_file(kind)?;
            }
        }
        found.catalog = open_catalog(files, catalog_ranges)?;
        found.catalog.id_filters.extend(id_filters);
        found.retain_archived_segments(files, retained_ranges)?;
        found.segments.sort_by_key(|segment| segment.blocks);
        found.remove_overlapping_segments(files)?;
        found.chain_end = found.find_chain_end().min(last_usable_block);
        found.remove_unusable_runs(files, found.chain_end)?;
        // The removals must be durable before new files cover the same blocks.
        files.disk.sync_directory()?;
        Ok(found)
    }

    /// Renames the segments that the catalog has superseded. The index may describe another encoding
    /// of their blocks, so they must not be attached again even if the catalog is lost.
    fn retain_archived_segments(
        &mut self,
        files: &ShardFiles,
        mut retained_ranges: BTreeSet<BlockRange>,
    ) -> Result<(), StorageError> {
        let archived_block = self.catalog.get_last_block();
        for segment in self.segments.extract_if(.., |it| it.blocks.first <= archived_block) {
            files.retain_segment(segment.blocks, segment.get_end())?;
            retained_ranges.insert(segment.blocks);
        }
        self.retained_segments = open_retained_segments(files, retained_ranges)?;
        Ok(())
    }

    /// Removes the inputs of finished segment merges. Other overlaps need an interrupted removal of
    /// the shard, or files copied by an operator. The runs may then describe either of the
    /// overlapping segments, so they are removed first.
    fn remove_overlapping_segments(&mut self, files: &ShardFiles) -> Result<(), StorageError> {
        let mut overlapping = Vec::new();
        for segment in std::mem::take(&mut self.segments) {
            match self.segments.last().filter(|kept| segment.blocks.first <= kept.blocks.last) {
                None => self.segments.push(segment),
                Some(kept) if contains_copy(files, kept, &segment)? => {
                    files.remove_file(FileKind::Segment(segment.blocks))?;
                }
                Some(_) => overlapping.push(segment),
            }
        }
        if !overlapping.is_empty() {
            self.remove_unusable_runs(files, self.catalog.get_last_block())?;
            files.disk.sync_directory()?;
        }
        (overlapping.iter())
            .try_for_each(|segment| files.quarantine_file(FileKind::Segment(segment.blocks)))
    }

    fn find_chain_end(&self) -> BlockNumber {
        let extend_chain = |end: BlockNumber, segment: &Segment| {
            if segment.blocks.first == end + 1 { segment.blocks.last } else { end }
        };
        self.segments.iter().fold(self.catalog.get_last_block(), extend_chain)
    }

    /// Removes the inputs of finished merges, and the runs that extend beyond `chain_end`: a lost
    /// block may be encoded again with another dense range, and so with other outliers.
    fn remove_unusable_runs(
        &mut self,
        files: &ShardFiles,
        chain_end: BlockNumber,
    ) -> Result<(), StorageError> {
        let mut runs = Vec::from(std::mem::take(&mut self.runs));
        runs.sort_by_key(|run| (run.blocks.first, Reverse(run.blocks.last)));
        for run in runs {
            let BlockRange { first, last } = run.blocks;
            if last > chain_end || self.runs.back().is_some_and(|kept| first <= kept.blocks.last) {
                run.remove_file(files)?;
            } else {
                self.runs.push_back(run);
            }
        }
        Ok(())
    }

    fn attach_catalog(
        &mut self,
        files: &ShardFiles,
        state: &mut HistoryState,
    ) -> Result<(), StorageError> {
        let (mut catalog, view) = (std::mem::take(&mut self.catalog), &mut state.view);
        view.last_block = catalog.get_last_block();
        let run_count = self.runs.partition_point(|run| run.blocks.first <= view.last_block);
        view.runs = Arc::new(self.runs.drain(..run_count).map(Arc::new).collect());
        catalog.unindexed_ranges =
            find_unindexed_ranges(files, &catalog, view.runs.iter().map(|run| run.blocks))?;
        view.catalog = Arc::new(catalog);
        Arc::make_mut(&mut view.segments).remove_segments_through(view.last_block);
        Ok(())
    }

    /// The inner error is the range of a segment that lacks a run and cannot be indexed now.
    fn build_state(
        &mut self,
        files: &ShardFiles,
    ) -> Result<Result<HistoryState, BlockRange>, StorageError> {
        let (mut state, mut maintenance) = <(Mutex<HistoryState>, Maintenance)>::default();
        self.attach_catalog(files, state.get_mut())?;
        let count = self.segments.partition_point(|segment| segment.blocks.last <= self.chain_end);
        for segment in &self.segments[..count] {
            match attach_runs(files, segment, &mut self.runs, &state, &mut maintenance) {
                Err(error @ (StorageError::NoSpace | StorageError::Corrupt { .. })) => {
                    files.record_corruption(&error);
                    return Ok(Err(segment.blocks));
                }
                result => result?,
            }
            state.get_mut().attach_segment(*segment, None);
        }
        let mut state = state.into_inner();
        state.retained_segments = std::mem::take(&mut self.retained_segments);
        state.detached_segments = self.segments[count..].iter().rev().copied().collect();
        state.has_small_segments = choose_segments(files, &state.view.segments).is_some();
        maintenance.update_merge_flag(files, &mut state);
        Ok(Ok(state))
    }
}

/// Leaves one file of each kind, which this replica has written, and loads their names.
fn recover_file_table(files: &ShardFiles) -> Result<(), StorageError> {
    // A killed process may have left renames that are only in the page cache.
    files.disk.sync_directory()?;
    let names = files.quarantine_foreign_files(files.list_files()?)?;
    files.table.load_names(&names);
    let mut temporary_names = names.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX));
    temporary_names.try_for_each(|name| files.disk.remove_file(name))?;
    files.remove_replaced_files(&names)?;
    migrate_files(files, &names)?;
    files.adopt_files()
}

/// An error is left to the read that follows.
fn prefetch_trailer(files: &ShardFiles, name: &FileName) {
    if let Some(length) = name.version.map(|version| version.end.file_bytes)
        && let Ok(file) = files.disk.open_reader(&name.format())
    {
        file.prefetch_range(length.saturating_sub(PAGE_BYTES as u64)..length);
    }
}

/// Moves the runs that start in `segment` to the view, and indexes the blocks between them.
fn attach_runs(
    files: &ShardFiles,
    segment: &Segment,
    runs: &mut VecDeque<Run>,
    state: &Mutex<HistoryState>,
    maintenance: &mut Maintenance,
) -> Result<(), StorageError> {
    if !files.has_index {
        return Ok(());
    }
    let push_run = |run| Arc::make_mut(&mut state.lock().view.runs).push(Arc::new(run));
    loop {
        let next_run = runs.pop_front_if(|run| run.blocks.first <= segment.blocks.last);
        let next_block = state.lock().view.runs.last().map(|run| run.blocks.last + 1);
        let first = segment.blocks.first.max(next_block.unwrap_or_default());
        let last =
            next_run.as_ref().map_or(segment.blocks.last, |run| run.blocks.first.saturating_sub(1));
        let range = BlockRange { first, last };
        if first <= last
            && let Some(run) = index_outliers(files, range, segment.read_outliers(files, range)?)?
        {
            push_run(run);
            merge_rebuilt_runs(files, state, maintenance)?;
        }
        let Some(run) = next_run else { return Ok(()) };
        push_run(run);
    }
}

/// Without this, a rebuilt index would have a run per segment, and the first lookups would stall.
fn merge_rebuilt_runs(
    files: &ShardFiles,
    state: &Mutex<HistoryState>,
    maintenance: &mut Maintenance,
) -> Result<(), StorageError> {
    const MAX_RUN_COUNT: usize = 32;
    if state.lock().view.runs.len() <= MAX_RUN_COUNT {
        return Ok(());
    }
    loop {
        match maintenance.run_merge_step(files, state) {
            Ok(true) => {}
            Ok(false) | Err(StorageError::NoSpace) => return Ok(()),
            Err(error @ StorageError::Corrupt { .. }) => files.record_corruption(&error),
            Err(error) => return Err(error),
        }
    }
}

fn apply_checkpoint(
    files: &ShardFiles,
    mut state: HistoryState,
    loaded: Option<LoadedCheckpoint>,
) -> Result<RecoveredShard, StorageError> {
    let Some(loaded) = loaded else { return Ok(RecoveredShard { state, checkpoint: None }) };
    let (block, segment_block) = (loaded.checkpoint.block, loaded.segment_block);
    if segment_block > state.view.last_block {
        let fingerprint = loaded.fingerprint;
        state.unusable_checkpoint = Some(UnusableCheckpoint { block, segment_block, fingerprint });
        return Ok(RecoveredShard { state, checkpoint: None });
    }
    check_checkpoint_history(files, &state.view, &loaded)?;
    state.extend_history(loaded.tail, block);
    state.checkpoint_block = Some(block);
    Ok(RecoveredShard { state, checkpoint: Some(loaded.checkpoint) })
}
