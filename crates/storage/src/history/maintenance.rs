//! Flushes and merges, one bounded step at a time.
//!
//! Files are made durable in this order: a new segment, then its run; the run of an append, then
//! the append; both before any checkpoint that needs them; the output of a merge before its inputs
//! are removed. A crash between any two leaves a state that [`recovery`](super::recovery) completes.

use std::sync::Arc;

use bytes::Bytes;
use mergeledger_types::BlockNumber;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::block::{EncodedBlock, MemoryBlock, OPERATION_BYTES};
use super::files::{BlockRange, FileKind, ShardFiles};
use super::index::{Merge, Run, choose_merge_inputs, create_run};
use super::index_rebuild::{IndexRebuild, find_rebuildable_run};
use super::key::IndexEntry;
use super::retained::RetainedBlocks;
use super::segment::{Segment, write_parts};
use super::segment_list::SegmentList;
use super::segment_merge::choose_segments;
use super::state::HistoryState;
use crate::StorageError;

pub(super) enum FlushStep {
    WriteSegment(BlockRange),
    AppendParts(Segment, BlockRange),
    AttachSegment(Segment),
}

pub(super) fn plan_flush(
    files: &ShardFiles,
    state: &HistoryState,
    watermark: BlockNumber,
) -> Option<FlushStep> {
    let view = &state.view;
    let first = view.segments.get_last_block() + 1;
    // A new segment ends where a detached one starts, so segments never overlap.
    let reachable_gap_end =
        find_gap_end(files, state).filter(|&end| end <= watermark.min(view.last_block));
    let detached = state.detached_segments.last();
    if let Some(&segment) = detached.filter(|segment| segment.blocks.first == first) {
        if files.is_corrupt(FileKind::Segment(segment.blocks)) {
            return reachable_gap_end.map(|_| FlushStep::WriteSegment(segment.blocks));
        }
        return Some(FlushStep::AttachSegment(segment));
    }
    let threshold_bytes = compute_flush_threshold_bytes(files);
    let sizes = &state.memory_sizes;
    let full_end = (sizes.get_bytes() >= threshold_bytes)
        .then(|| sizes.find_block_of_size(threshold_bytes))
        .flatten()
        .filter(|&block| block <= get_last_flushable_block(files, state, watermark));
    let requested_end = sizes.find_block_through(watermark.min(state.requested_flush_block));
    let last = full_end.into_iter().chain(requested_end).chain(reachable_gap_end).min()?;
    let range = BlockRange { first, last };
    // An append writes its run first. No other file may hold its blocks then, because that could
    // have other outliers, and a crash would pair it with the run.
    let is_chain_intact = detached.is_none() && files.list_corrupt_segments().is_empty();
    Some(match view.segments.get_last_segment() {
        Some(segment) if is_chain_intact && segment.file_bytes < files.options.segment_bytes => {
            FlushStep::AppendParts(segment, range)
        }
        _ => FlushStep::WriteSegment(range),
    })
}

pub(super) fn compute_flush_backlog_bytes(
    files: &ShardFiles,
    state: &HistoryState,
    watermark: BlockNumber,
) -> usize {
    compute_backlog_bytes_through(files, state, get_last_flushable_block(files, state, watermark))
}

pub(super) fn compute_backlog_bytes_through(
    files: &ShardFiles,
    state: &HistoryState,
    last_block: BlockNumber,
) -> usize {
    let (sizes, threshold_bytes) = (&state.memory_sizes, compute_flush_threshold_bytes(files));
    if sizes.get_bytes() <= threshold_bytes {
        return 0;
    }
    sizes.get_bytes_through(last_block).saturating_sub(threshold_bytes)
}

fn get_last_flushable_block(
    files: &ShardFiles,
    state: &HistoryState,
    watermark: BlockNumber,
) -> BlockNumber {
    watermark.min(state.view.last_block.saturating_sub(files.options.recent_block_count))
}

/// Appends `blocks` to `segment`. With their run written first, a restart never needs disk space
/// to attach a segment that a checkpoint depends on.
fn grow_segment(
    files: &ShardFiles,
    segment: Segment,
    range: BlockRange,
    blocks: &[Arc<MemoryBlock>],
) -> Result<(Segment, Option<Run>), StorageError> {
    let run = index_outliers(files, range, collect_outliers(blocks))?;
    match segment.append_parts(files, |writer| write_parts(files, writer, range, blocks)) {
        Ok(segment) => Ok((segment, run)),
        // The append may be committed.
        Err(error @ StorageError::Io(_)) => Err(error),
        Err(error) => {
            run.map(|run| run.remove_file(files)).transpose()?;
            files.disk.sync_directory()?;
            Err(error)
        }
    }
}

/// Returns copies of `blocks` whose bodies share one allocation, which the retained blocks and the
/// recent-file cache then both keep. The allocator adds up to 40% to the size of a single body.
fn join_bodies(blocks: &[Arc<MemoryBlock>]) -> Vec<Arc<MemoryBlock>> {
    let bodies = Vec::from_iter(blocks.iter().map(|block| &block.encoded.body[..]));
    let mut bytes = Bytes::from(bodies.concat());
    let copy_block = |block: &Arc<MemoryBlock>| {
        let MemoryBlock { encoded, outliers, outlier_filter, outlier_range } = &**block;
        let body = bytes.split_to(encoded.body.len());
        Arc::new(MemoryBlock {
            encoded: EncodedBlock { header: encoded.header.clone(), body },
            outliers: outliers.clone(),
            outlier_filter: outlier_filter.clone(),
            outlier_range: *outlier_range,
        })
    };
    blocks.iter().map(copy_block).collect()
}

fn collect_outliers(blocks: &[Arc<MemoryBlock>]) -> Vec<IndexEntry> {
    Vec::from_iter(blocks.iter().map(|block| &block.outliers[..])).concat()
}

pub(super) fn index_outliers(
    files: &ShardFiles,
    range: BlockRange,
    outliers: Vec<IndexEntry>,
) -> Result<Option<Run>, StorageError> {
    (!outliers.is_empty()).then(|| create_run(files, range, outliers)).transpose()
}

/// Returns the last of the blocks that directly follow the attached segments, if their segment is
/// missing or is too corrupt to be attached.
pub(super) fn find_gap_end(files: &ShardFiles, state: &HistoryState) -> Option<BlockNumber> {
    let first = state.view.segments.get_last_block() + 1;
    let last = match state.detached_segments.last().map(|segment| segment.blocks) {
        Some(range) if range.first == first && files.is_corrupt(FileKind::Segment(range)) => {
            range.last
        }
        Some(range) => range.first.saturating_sub(1),
        None => state.unusable_checkpoint?.segment_block,
    };
    (first <= last).then_some(last)
}

/// Quarantines the segments that could not be opened, once `segments` holds all their blocks.
pub(super) fn remove_superseded_segments(
    files: &ShardFiles,
    segments: &SegmentList,
) -> Result<(), StorageError> {
    let mut ranges = files.list_corrupt_segments();
    ranges.retain(|&range| {
        range.last <= segments.get_last_block() && segments.find_segment(range).is_none()
    });
    ranges.into_iter().try_for_each(|range| files.remove_file(FileKind::Segment(range)))
}

pub(super) fn remove_retired_segments(
    files: &ShardFiles,
    state: &Mutex<HistoryState>,
) -> Result<(), StorageError> {
    let take_ranges = || state.lock().take_unused_segments();
    let mut ranges = std::iter::from_fn(take_ranges).flatten();
    ranges.try_for_each(|range| files.remove_file(FileKind::Segment(range)))
}

/// Varies by shard, so that the shards of a node neither flush in the same block, nor start their
/// largest merges together. The filters of a merge's inputs and output are cached at the same time.
fn compute_flush_threshold_bytes(files: &ShardFiles) -> usize {
    let half_bytes = files.options.flush_operation_count.saturating_mul(OPERATION_BYTES) / 2;
    let hash = xxh3_64(&files.shard.0.to_le_bytes());
    half_bytes + hash as usize % (half_bytes + 1)
}

/// The state that only the maintenance thread uses.
#[derive(Default)]
pub(super) struct Maintenance {
    /// A small merge may start and finish while a large one is in progress.
    merges: Vec<Merge>,
    /// Inputs of finished merges that a lookup may still be reading.
    obsolete_runs: Vec<Arc<Run>>,
    index_rebuild: Option<Box<IndexRebuild>>,
}

impl Maintenance {
    /// Returns whether a flush step was due.
    pub fn run_flush_step(
        &mut self,
        files: &ShardFiles,
        state: &Mutex<HistoryState>,
        watermark: BlockNumber,
    ) -> Result<bool, StorageError> {
        self.remove_obsolete_runs(files)?;
        remove_retired_segments(files, state)?;
        let Some(step) = plan_flush(files, &state.lock(), watermark) else { return Ok(false) };
        // The blocks of an attached segment need not be in memory.
        let get_blocks = |last| state.lock().view.get_memory_blocks_through(last).to_vec();
        let blocks = match step {
            FlushStep::AppendParts(_, range) | FlushStep::WriteSegment(range) => {
                let blocks = get_blocks(range.last);
                let is_retaining = state.lock().view.retained.find_range().is_some();
                Some(if is_retaining { join_bodies(&blocks) } else { blocks })
            }
            FlushStep::AttachSegment(_) => None,
        };
        let written_blocks = blocks.as_deref().unwrap_or_default();
        let (segment, run) = match step {
            FlushStep::AppendParts(segment, range) => {
                match grow_segment(files, segment, range, written_blocks) {
                    // The next step starts a new segment.
                    Err(error @ StorageError::Corrupt { .. }) => {
                        files.record_corruption(&error);
                        return Ok(true);
                    }
                    result => result?,
                }
            }
            FlushStep::WriteSegment(range) => {
                let segment = Segment::create(files, range, written_blocks)?;
                // If the disk has no space for the run, the next step starts from here.
                let mut state = state.lock();
                state.detached_segments.pop_if(|replaced| replaced.blocks == range);
                state.detached_segments.push(segment);
                drop(state);
                (segment, index_outliers(files, range, collect_outliers(written_blocks))?)
            }
            FlushStep::AttachSegment(segment) => {
                let outliers = segment.read_outliers(files, segment.blocks)?;
                (segment, index_outliers(files, segment.blocks, outliers)?)
            }
        };
        // The recent-file cache serves these reads. Their failure is left to the lookups.
        let (view, mut retained) = (state.lock().view.clone(), RetainedBlocks::default());
        if files.options.recent_file_bytes > 0 {
            let range = BlockRange { first: view.segments.get_last_block() + 1, ..segment.blocks };
            segment.preload_filters(files, range).ok();
            if let Some(blocks) = &blocks {
                let max_bytes = files.index_memory.compute_retention_bytes(&view.runs);
                retained = view.retained.add_flush(range, blocks, max_bytes);
            }
        }
        // It outlives the lock, under which no block should be freed.
        let _previous_blocks = (Arc::clone(&view.retained), view.memory_blocks.to_vec());
        drop(view);
        let mut state = state.lock();
        state.view.retained = Arc::new(retained);
        state.detached_segments.pop_if(|attached| attached.blocks == segment.blocks);
        state.attach_segment(segment, run);
        self.update_merge_flag(files, &mut state);
        let segments = Arc::clone(&state.view.segments);
        state.has_small_segments = choose_segments(files, &segments).is_some();
        drop(state);
        remove_superseded_segments(files, &segments).map(|()| true)
    }

    /// Advances the rebuild of a corrupt run, if there is one. After an error it starts again.
    pub fn run_rebuild_step(
        &mut self,
        files: &ShardFiles,
        state: &Mutex<HistoryState>,
    ) -> Result<(), StorageError> {
        let start_rebuild = || {
            let range = find_rebuildable_run(files, &state.lock().view)?;
            // A new run can have the name of an obsolete one, whose removal must come first.
            self.obsolete_runs.is_empty().then(|| Box::new(IndexRebuild::new(range)))
        };
        let Some(mut rebuild) = self.index_rebuild.take().or_else(start_rebuild) else {
            return Ok(());
        };
        self.merges.retain(|merge| merge.inputs.iter().all(|run| run.blocks != rebuild.range));
        if !rebuild.run_step(files, state)? {
            self.index_rebuild = Some(rebuild);
        }
        self.update_merge_flag(files, &mut state.lock());
        Ok(())
    }

    /// Advances the smallest merge. Returns whether one was due.
    pub fn run_merge_step(
        &mut self,
        files: &ShardFiles,
        state: &Mutex<HistoryState>,
    ) -> Result<bool, StorageError> {
        let runs = state.lock().view.get_mergeable_runs().to_vec();
        if let Some(inputs) = choose_merge_inputs(files, &runs, &self.merges) {
            self.merges.push(Merge::new(files, inputs, &runs));
            self.merges.sort_by_key(|merge| std::cmp::Reverse(merge.get_entry_count()));
        }
        drop(runs);
        // An input may have been found corrupt since the flag was set.
        self.update_merge_flag(files, &mut state.lock());
        let Some(mut merge) = self.merges.pop() else { return Ok(false) };
        // After a failure no merge is due until the next flush, so a full disk causes no busy loop.
        match merge.run_step(files).inspect_err(|_| state.lock().is_merge_due = false)? {
            None => self.merges.push(merge),
            Some(output) => {
                state.lock().replace_runs(output.blocks, vec![Arc::new(output)]);
                self.obsolete_runs.append(&mut merge.inputs);
            }
        }
        self.update_merge_flag(files, &mut state.lock());
        self.remove_obsolete_runs(files)?;
        Ok(true)
    }

    /// Must follow every change of the runs.
    pub fn update_merge_flag(&self, files: &ShardFiles, state: &mut HistoryState) {
        files.index_memory.allocate_to_runs(&state.view.runs);
        state.is_merge_due = !self.merges.is_empty()
            || choose_merge_inputs(files, state.view.get_mergeable_runs(), &[]).is_some();
    }

    fn remove_obsolete_runs(&mut self, files: &ShardFiles) -> Result<(), StorageError> {
        let mut unused_runs = self.obsolete_runs.extract_if(.., |run| Arc::strong_count(run) == 1);
        unused_runs.try_for_each(|run| run.remove_file(files))
    }
}
