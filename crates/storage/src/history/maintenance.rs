//! Flushes and merges, one bounded step at a time.
//!
//! Files are made durable in dependency order: a segment, then its run, then any checkpoint that
//! needs them; a merged run before its inputs are removed. A crash between any two leaves a state
//! that [`recovery`](super::recovery) completes.

use std::sync::Arc;

use mergeledger_types::BlockNumber;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::block::OPERATION_BYTES;
use super::files::{BlockRange, ShardFiles};
use super::index::{Merge, Run, choose_merge_inputs, create_run};
use super::segment::Segment;
use super::state::ShardState;
use crate::StorageError;

pub(super) enum FlushStep {
    WriteSegment(BlockRange),
    AttachSegment(Segment),
}

pub(super) fn plan_flush(
    files: &ShardFiles,
    state: &ShardState,
    watermark: BlockNumber,
) -> Option<FlushStep> {
    let view = &state.view;
    let first = view.segments.get_last_block() + 1;
    let detached = state.detached_segments.last();
    if let Some(&segment) = detached.filter(|segment| segment.blocks.first == first) {
        return Some(FlushStep::AttachSegment(segment));
    }
    // A new segment ends where a detached one starts, so segments never overlap.
    let gap_end = detached.map(|segment| segment.blocks.first.saturating_sub(1));
    let reachable_gap_end = gap_end.filter(|&end| end <= watermark.min(view.last_block));
    let threshold_bytes = compute_flush_threshold_bytes(files);
    let mut full_end = None;
    if state.unflushed_bytes >= threshold_bytes {
        let limit = watermark.min(view.last_block.saturating_sub(files.options.recent_block_count));
        let mut total_bytes = 0;
        full_end = view.get_memory_blocks_through(limit).iter().find_map(|block| {
            total_bytes += block.get_memory_bytes();
            (total_bytes >= threshold_bytes).then(|| block.get_block())
        });
    }
    let last = full_end.into_iter().chain(reachable_gap_end).min()?;
    Some(FlushStep::WriteSegment(BlockRange { first, last }))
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
}

impl Maintenance {
    /// Returns whether a flush step was due.
    pub fn run_flush_step(
        &mut self,
        files: &ShardFiles,
        state: &Mutex<ShardState>,
        watermark: BlockNumber,
    ) -> Result<bool, StorageError> {
        self.remove_obsolete_runs(files)?;
        let Some(step) = plan_flush(files, &state.lock(), watermark) else { return Ok(false) };
        let (segment, outliers) = match step {
            FlushStep::WriteSegment(range) => {
                let blocks = state.lock().view.get_memory_blocks_through(range.last).to_vec();
                let segment = Segment::create(files, range, &blocks)?;
                // If the disk has no space for the run, the next step starts from here.
                state.lock().detached_segments.push(segment);
                (segment, blocks.iter().flat_map(|block| &block.outliers).copied().collect())
            }
            FlushStep::AttachSegment(segment) if segment.has_outliers => {
                (segment, segment.read_outliers(files)?)
            }
            FlushStep::AttachSegment(segment) => (segment, Vec::new()),
        };
        let run = segment
            .has_outliers
            .then(|| create_run(files, segment.blocks, outliers))
            .transpose()?;
        let mut state = state.lock();
        state.detached_segments.pop();
        state.attach_segment(segment, run);
        self.update_merge_flag(&mut state);
        Ok(true)
    }

    /// Advances the smallest merge. Returns whether one was due.
    pub fn run_merge_step(
        &mut self,
        files: &ShardFiles,
        state: &Mutex<ShardState>,
    ) -> Result<bool, StorageError> {
        if let Some(inputs) = choose_merge_inputs(&state.lock().view.runs, &self.merges) {
            self.merges.push(Merge::new(files, inputs));
            self.merges.sort_by_key(|merge| std::cmp::Reverse(merge.get_entry_count()));
        }
        let Some(mut merge) = self.merges.pop() else { return Ok(false) };
        // After a failure no merge is due until the next flush, so a full disk causes no busy loop.
        match merge.run_step(files).inspect_err(|_| state.lock().is_merge_due = false)? {
            None => self.merges.push(merge),
            Some(output) => {
                state.lock().install_merged_run(output);
                self.obsolete_runs.append(&mut merge.inputs);
            }
        }
        self.update_merge_flag(&mut state.lock());
        self.remove_obsolete_runs(files)?;
        Ok(true)
    }

    pub fn update_merge_flag(&self, state: &mut ShardState) {
        state.is_merge_due =
            !self.merges.is_empty() || choose_merge_inputs(&state.view.runs, &[]).is_some();
    }

    fn remove_obsolete_runs(&mut self, files: &ShardFiles) -> Result<(), StorageError> {
        let mut unused_runs = self.obsolete_runs.extract_if(.., |run| Arc::strong_count(run) == 1);
        unused_runs.try_for_each(|run| run.remove_file(files))
    }
}
