//! What a shard's history consists of at one moment.
//!
//! A reader clones the [`View`] under a short lock and then works without it, so lookups, appends
//! and maintenance never wait for each other's I/O.

use std::{collections::VecDeque, sync::Arc};

use mergeledger_types::BlockNumber;
use parking_lot::Mutex;

use super::archive::Catalog;
use super::block::{MemoryBlock, count_blocks_through};
use super::comparison::BlockFingerprint;
use super::dense_range::RecentRanges;
use super::files::BlockRange;
use super::index::Run;
use super::memory_sizes::MemorySizes;
use super::retained::RetainedBlocks;
use super::segment::Segment;
use super::segment_list::SegmentList;
use super::window_index::WindowIndex;

/// Every non-empty block up to `last_block` is in exactly one of `catalog`, `segments` and
/// `memory_blocks`.
#[derive(Clone, Default)]
pub(super) struct View {
    pub last_block: BlockNumber,
    pub catalog: Arc<Catalog>,
    pub segments: Arc<SegmentList>,
    /// Keeps the files of `segments` from being removed.
    segment_lease: Arc<()>,
    /// In block order.
    pub runs: Arc<Vec<Arc<Run>>>,
    /// The non-empty blocks after the last segment, in order.
    pub memory_blocks: Arc<Vec<Arc<MemoryBlock>>>,
    /// Copies of blocks in `segments`.
    pub retained: Arc<RetainedBlocks>,
    /// Shared by all views of the shard.
    pub window_index: Arc<Mutex<WindowIndex>>,
}

impl View {
    pub fn get_memory_blocks_through(&self, last_block: BlockNumber) -> &[Arc<MemoryBlock>] {
        &self.memory_blocks[..count_blocks_through(&self.memory_blocks, last_block)]
    }

    /// A merged run would claim the blocks between its inputs, so none may follow unindexed ones.
    pub fn get_mergeable_runs(&self) -> &[Arc<Run>] {
        let Some(range) = self.catalog.unindexed_ranges.first() else { return &self.runs };
        &self.runs[..self.runs.partition_point(|run| run.blocks.first < range.first)]
    }
}

/// An intact checkpoint file that was not loaded, because the segments ended before `segment_block`.
#[derive(Clone, Copy)]
pub(super) struct UnusableCheckpoint {
    pub block: BlockNumber,
    pub segment_block: BlockNumber,
    pub fingerprint: Option<BlockFingerprint>,
}

#[derive(Default)]
pub(super) struct HistoryState {
    pub view: View,
    /// Of `view.memory_blocks`.
    pub memory_sizes: MemorySizes,
    pub recent_ranges: RecentRanges,
    /// Segments after a lost one, newest first. Each is attached when history reaches it.
    pub detached_segments: Vec<Segment>,
    /// Segments that the catalog has superseded, but whose objects are unverified. In block order.
    pub retained_segments: Vec<Segment>,
    /// The blocks up to this one are flushed, however small they are.
    pub requested_flush_block: BlockNumber,
    /// The block of the checkpoint file, if history is complete up to it.
    pub checkpoint_block: Option<BlockNumber>,
    pub unusable_checkpoint: Option<UnusableCheckpoint>,
    pub is_merge_due: bool,
    /// Whether a segment merge may have work.
    pub has_small_segments: bool,
    /// Segments that have left the view, oldest first, with the lease of the last view that had them.
    retired_segments: VecDeque<(Arc<()>, Vec<BlockRange>)>,
    /// Another `ShardStore` owns the files now.
    pub is_closed: bool,
}

impl HistoryState {
    /// Extends history to `last_block`. `blocks` must hold every non-empty block from the current
    /// end to `last_block`; those that history already has are ignored.
    pub fn extend_history(
        &mut self,
        blocks: impl IntoIterator<Item = MemoryBlock>,
        last_block: BlockNumber,
    ) {
        for block in blocks {
            if block.get_block() > self.view.last_block {
                self.memory_sizes.push_block(block.get_block(), block.get_memory_bytes());
                self.recent_ranges.record_range(block.encoded.header.dense_range);
                Arc::make_mut(&mut self.view.memory_blocks).push(Arc::new(block));
            }
        }
        self.view.last_block = self.view.last_block.max(last_block);
    }

    /// Replaces the memory blocks that `segment` covers, and the last segment if that has grown
    /// into `segment`. `run` must index the outliers that no run of the view does.
    pub fn attach_segment(&mut self, segment: Segment, run: Option<Run>) {
        let view = &mut self.view;
        let flushed_count = view.get_memory_blocks_through(segment.blocks.last).len();
        Arc::make_mut(&mut view.memory_blocks).drain(..flushed_count);
        self.memory_sizes.remove_blocks_through(segment.blocks.last);
        let segments = Arc::make_mut(&mut view.segments);
        match segment.blocks.first <= segments.get_last_block() {
            true => segments.replace_segment(segment),
            false => segments.push_segment(segment),
        }
        view.last_block = view.last_block.max(segment.blocks.last);
        if let Some(run) = run {
            Arc::make_mut(&mut view.runs).push(Arc::new(run));
        }
    }

    /// Schedules the removal of the files of `ranges`, which must have left the view.
    pub fn retire_segments(&mut self, ranges: Vec<BlockRange>) {
        self.retired_segments.push_back((std::mem::take(&mut self.view.segment_lease), ranges));
    }

    /// Returns retired segments that no reader's view has.
    pub fn find_unused_segments(&self) -> Option<&[BlockRange]> {
        let (lease, ranges) = self.retired_segments.front()?;
        (Arc::strong_count(lease) == 1).then_some(ranges)
    }

    pub fn take_unused_segments(&mut self) -> Option<Vec<BlockRange>> {
        self.find_unused_segments()?;
        self.retired_segments.pop_front().map(|(_, ranges)| ranges)
    }

    /// Replaces the runs in `range` with `replacements`, which must be in block order.
    pub fn replace_runs(&mut self, range: BlockRange, replacements: Vec<Arc<Run>>) {
        let runs = Arc::make_mut(&mut self.view.runs);
        runs.retain(|run| !range.contains_block(run.blocks.first));
        let index = runs.partition_point(|run| run.blocks < range);
        runs.splice(index..index, replacements);
    }

    /// Returns the attached or detached segment that contains `block`.
    pub fn find_segment_of_block(&self, block: BlockNumber) -> Option<Segment> {
        let attached = self.view.segments.get_segments_from(block).first();
        let mut segments = attached.into_iter().chain(&self.detached_segments);
        segments.find(|segment| segment.blocks.contains_block(block)).copied()
    }
}
