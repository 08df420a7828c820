//! Appends small segments to their predecessor, which copies each of their bytes once.
//!
//! Only disk format 1, and flushes during a repair, leave small segments. After a crash, recovery
//! removes the inputs that the grown segment contains.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use mergeledger_types::BlockNumber;
use parking_lot::Mutex;

use super::files::{BlockRange, FileKind, ShardFiles};
use super::part::Part;
use super::segment::{Segment, read_directory};
use super::segment_list::SegmentList;
use super::state::HistoryState;
use crate::{StorageError, disk::SequentialWriter};

/// Bounds the inputs of one step, and so also the size of a segment that counts as small.
pub(super) const MAX_STEP_BYTES: u64 = 8 << 20;

/// Allows one step per block over all shards of a node, which leaves the disk to new history.
#[derive(Default)]
pub(super) struct MergeThrottle {
    last_step_block: AtomicU64,
}

impl MergeThrottle {
    pub fn is_step_allowed(&self, watermark: BlockNumber) -> bool {
        self.last_step_block.load(Ordering::Relaxed) < watermark.0
    }

    fn acquire_step(&self, watermark: BlockNumber) -> bool {
        self.last_step_block.fetch_max(watermark.0, Ordering::Relaxed) < watermark.0
    }
}

/// Returns the oldest segment that can grow by a merge, followed by the inputs of one step.
pub(super) fn choose_segments<'a>(
    files: &ShardFiles,
    segments: &'a SegmentList,
) -> Option<&'a [Segment]> {
    let is_intact = |segment: &Segment| !files.is_corrupt(FileKind::Segment(segment.blocks));
    let segments = segments.get_segments_from(BlockNumber(0));
    segments.iter().enumerate().find_map(|(index, target)| {
        let mut input_bytes = 0;
        let is_input = |input: &&Segment| {
            let has_capacity = target.file_bytes + input_bytes < files.options.segment_bytes;
            input_bytes += input.file_bytes;
            has_capacity && input_bytes <= MAX_STEP_BYTES && is_intact(input)
        };
        let input_count = segments[index + 1..].iter().take_while(is_input).count();
        (input_count > 0 && is_intact(target)).then(|| &segments[index..=index + input_count])
    })
}

pub(super) fn run_segment_merge_step(
    files: &ShardFiles,
    state: &Mutex<HistoryState>,
    watermark: BlockNumber,
) -> Result<(), StorageError> {
    let segments = Arc::clone(&state.lock().view.segments);
    let chosen = choose_segments(files, &segments);
    state.lock().has_small_segments = chosen.is_some();
    let Some([target, inputs @ ..]) = chosen else { return Ok(()) };
    if !files.merge_throttle.acquire_step(watermark) {
        return Ok(());
    }
    let grown = target.append_parts(files, |writer| {
        let mut parts = Vec::new();
        inputs.iter().try_for_each(|input| copy_parts(files, input, writer, &mut parts))?;
        Ok(parts)
    })?;
    let mut state = state.lock();
    Arc::make_mut(&mut state.view.segments).replace_segment(grown);
    state.retire_segments(inputs.iter().map(|input| input.blocks).collect());
    Ok(())
}

/// Blocks keep their encoding, so the index stays complete.
fn copy_parts(
    files: &ShardFiles,
    input: &Segment,
    writer: &mut SequentialWriter,
    output: &mut Vec<Part>,
) -> Result<(), StorageError> {
    let reader = input.open_reader(files)?;
    for part in reader.parts.iter() {
        let directory = read_directory(&reader.file, part)?;
        let blocks = directory.iter().map(|block| block.read_block(&reader.file));
        output.push(Part::write(writer, part.blocks, &blocks.collect::<Result<Vec<_>, _>>()?)?);
    }
    Ok(())
}

/// Returns whether `segment` has all blocks of `input` with the same dense ranges, and so with the
/// same outliers.
pub(super) fn contains_copy(
    files: &ShardFiles,
    segment: &Segment,
    input: &Segment,
) -> Result<bool, StorageError> {
    let BlockRange { first, last } = input.blocks;
    if !segment.blocks.contains_block(first) || !segment.blocks.contains_block(last) {
        return Ok(false);
    }
    let list_dense_ranges = |segment: &Segment| {
        let (reader, mut ranges) = (segment.open_reader(files)?, Vec::new());
        for part in reader.select_parts(input.blocks) {
            let directory = reader.load_directory(part)?;
            let headers = directory.iter().map(|block| &block.header);
            ranges.extend(headers.map(|header| (header.block, header.dense_range)));
        }
        ranges.retain(|&(block, _)| input.blocks.contains_block(block));
        Ok(ranges)
    };
    match list_dense_ranges(segment).and_then(|ranges| Ok(ranges == list_dense_ranges(input)?)) {
        Err(StorageError::Corrupt { .. }) => Ok(false),
        result => result,
    }
}
