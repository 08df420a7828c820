//! Replaces corrupt segments and fills gaps in history, while the shard stays open.
//!
//! The unit of repair is a block: each one comes from this replica if it is intact here, and
//! otherwise from any sibling. So a repair succeeds if every block is intact on some replica.
//! See `journal/history-repair.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use mergeledger_types::{BlockNumber, DecidedBlock};

use super::ShardStore;
use super::block::MemoryBlock;
use super::candidates::CandidateList;
use super::export::BlockSequence;
use super::files::{BlockRange, FileKind, ShardFiles};
use super::key::{KeyRange, get_id_key};
use super::maintenance::find_gap_end;
use super::query::QueryList;
use super::segment::Segment;
use super::snapshot::{decode_block_response, encode_block_request};
use super::state::View;
use crate::StorageError;

/// Bounds the memory of repairs that no sibling answers. The oldest one is dropped and starts again.
const MAX_PARTIAL_SEGMENT_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RepairState {
    /// Oldest first.
    partial_segments: VecDeque<PartialSegment>,
    /// The last block of the newest request.
    requested_block: BlockNumber,
    /// Whether a sibling has the block by which the unusable checkpoint identifies its history.
    is_checkpoint_compared: bool,
}

/// The replacement of a corrupt segment, as far as it is known.
struct PartialSegment {
    original: Segment,
    /// The non-empty blocks before `next_block`.
    blocks: Vec<Arc<MemoryBlock>>,
    next_block: BlockNumber,
}

impl PartialSegment {
    fn get_missing_range(&self) -> BlockRange {
        BlockRange { first: self.next_block, last: self.original.blocks.last }
    }

    /// Returns false if `sequence` is malformed or does not contain `next_block`.
    fn append_blocks(
        &mut self,
        sequence: BlockSequence,
        convert_block: impl Fn(MemoryBlock) -> MemoryBlock,
    ) -> bool {
        let (missing_range, last_block) = (self.get_missing_range(), sequence.range.last);
        let Some(mut blocks) = sequence.load_blocks(self.next_block) else { return false };
        blocks.retain(|block| missing_range.contains_block(block.get_block()));
        self.blocks.extend(blocks.into_iter().map(convert_block).map(Arc::new));
        self.next_block = last_block + 1;
        true
    }
}

impl ShardStore {
    /// Returns whether a file is known to be corrupt or missing, and has no replacement yet.
    pub fn has_corrupt_file(&self) -> bool {
        // No read depends on a retained segment, so it needs no replacement.
        let is_needed = |kind: &FileKind| !matches!(kind, FileKind::RetainedSegment(_));
        self.get_files().list_corrupt_files().iter().any(is_needed) || self.find_gap().is_some()
    }

    /// The next [`Self::write_checkpoint`] repairs it.
    pub fn has_corrupt_checkpoint(&self) -> bool {
        self.get_files().is_corrupt(FileKind::Checkpoint)
    }

    /// Returns whether [`Self::start_repair`] has work.
    pub fn is_repair_due(&self) -> bool {
        !self.list_repair_ranges().is_empty()
    }

    /// Starts or resumes the repair of a segment or gap. Successive calls select them in turn, so
    /// one that no sibling can supply does not block the others.
    ///
    /// Returns a request for the siblings' [`Self::serve_snapshot_request`], if blocks are missing.
    pub fn start_repair(&self) -> Result<Option<Vec<u8>>, StorageError> {
        let mut repair = self.lock_repair();
        let ranges = self.list_repair_ranges();
        let next_range = ranges.iter().find(|range| range.last > repair.requested_block);
        let Some(&range) = next_range.or(ranges.first()) else { return Ok(None) };
        let Some(original) = self.lock_state().view.segments.find_segment(range) else {
            if let Some(sequence) = self.read_intact_blocks(range, u64::MAX)? {
                self.extend_history(sequence)?;
            }
            return Ok(self.create_gap_request(&mut repair));
        };
        let mut partial_segments = repair.partial_segments.iter();
        if let Some(partial) = partial_segments.find(|partial| partial.original.blocks == range) {
            let missing_range = partial.get_missing_range();
            return Ok(Some(self.create_request(&mut repair, missing_range)));
        }
        let partial = PartialSegment { original, blocks: Vec::new(), next_block: range.first };
        self.advance_segment_repair(&mut repair, partial)
    }

    /// Returns the next request, if `response` advanced a repair without completing it. A stale,
    /// repeated or malformed `response` is ignored.
    pub fn handle_repair_response(&self, response: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let Some(sequence) = decode_block_response(self.get_files().shard, response) else {
            return Ok(None);
        };
        let (mut repair, first_block) = (self.lock_repair(), sequence.range.first);
        if let Some(block) = self.find_uncompared_block(&repair) {
            if sequence.range.contains_block(block) {
                let range = BlockRange { first: block, ..sequence.range };
                let Some(blocks) = sequence.load_blocks(block) else { return Ok(None) };
                self.check_unusable_checkpoint(&blocks, range)?;
                repair.is_checkpoint_compared = true;
                return Ok(self.create_gap_request(&mut repair));
            }
        } else if self.find_gap().is_some_and(|gap| sequence.range.contains_block(gap.first)) {
            let is_extended = self.extend_history(sequence)?;
            return Ok(is_extended.then(|| self.create_gap_request(&mut repair)).flatten());
        }
        let partial_segments = &mut repair.partial_segments;
        if let Some(index) =
            partial_segments.iter().position(|other| other.next_block == first_block)
            && let original = partial_segments[index].original
            && partial_segments[index]
                .append_blocks(sequence, |it| self.encode_sibling_block(it, original))
            && let Some(partial) = partial_segments.remove(index)
        {
            return self.advance_segment_repair(&mut repair, partial);
        }
        Ok(None)
    }

    /// Returns the block of a checkpoint that a gap made unusable when the shard was opened, once
    /// the gap is filled. Reopening the shard then loads that checkpoint.
    pub fn find_restored_checkpoint_block(&self) -> Option<BlockNumber> {
        let state = self.lock_state();
        let checkpoint = state.unusable_checkpoint?;
        (checkpoint.segment_block <= state.view.segments.get_last_block())
            .then_some(checkpoint.block)
    }

    /// Returns the corrupt attached segments and the first gap, in block order.
    fn list_repair_ranges(&self) -> Vec<BlockRange> {
        let mut ranges = self.get_files().list_corrupt_segments();
        ranges.retain(|&range| self.lock_state().view.segments.find_segment(range).is_some());
        ranges.extend(self.find_gap());
        ranges
    }

    fn find_gap(&self) -> Option<BlockRange> {
        let state = self.lock_state();
        let (first, last) = (state.view.last_block + 1, find_gap_end(self.get_files(), &state)?);
        (first <= last).then_some(BlockRange { first, last })
    }

    /// Returns the block to compare before the gap may be filled. A partly filled gap would
    /// otherwise hide foreign segments before it from the comparison of a snapshot.
    fn find_uncompared_block(&self, repair: &RepairState) -> Option<BlockNumber> {
        let gap = self.find_gap().filter(|_| !repair.is_checkpoint_compared)?;
        let block = self.lock_state().unusable_checkpoint?.fingerprint?.block;
        (gap.first < block && block <= gap.last).then_some(block)
    }

    fn create_gap_request(&self, repair: &mut RepairState) -> Option<Vec<u8>> {
        let gap = self.find_gap()?;
        let first = self.find_uncompared_block(repair).unwrap_or(gap.first);
        Some(self.create_request(repair, BlockRange { first, ..gap }))
    }

    /// Appends the next blocks that are intact in the original file, and replaces that file if
    /// `partial` is then complete.
    fn advance_segment_repair(
        &self,
        repair: &mut RepairState,
        mut partial: PartialSegment,
    ) -> Result<Option<Vec<u8>>, StorageError> {
        if let Some(sequence) = self.read_intact_blocks(partial.get_missing_range(), u64::MAX)? {
            partial.append_blocks(sequence, |own_block| own_block);
        }
        if partial.next_block > partial.original.blocks.last {
            return self.replace_segment(partial.original.blocks, &partial.blocks).map(|()| None);
        }
        let request = self.create_request(repair, partial.get_missing_range());
        if repair.partial_segments.len() == MAX_PARTIAL_SEGMENT_COUNT {
            repair.partial_segments.pop_front();
        }
        repair.partial_segments.push_back(partial);
        Ok(Some(request))
    }

    /// A sibling may have chosen another dense range. The existing index stays complete if the range
    /// has each ID that the index lacks. A wider one would make later lookups search the block.
    fn encode_sibling_block(&self, block: MemoryBlock, original: Segment) -> MemoryBlock {
        let decided = block.encoded.decode_operations().expect("a loaded block is well-formed");
        let window = self.read_view(|files, view| find_unindexed_id_range(files, view, &decided));
        // The segment's range contains the original range of each block.
        MemoryBlock::encode(&decided, window.unwrap_or(original.dense_range))
    }

    fn create_request(&self, repair: &mut RepairState, range: BlockRange) -> Vec<u8> {
        repair.requested_block = range.last;
        encode_block_request(self.get_files().shard, range)
    }
}

fn find_unindexed_id_range(
    files: &ShardFiles,
    view: &View,
    decided: &DecidedBlock,
) -> Result<KeyRange, StorageError> {
    let ids = Vec::from_iter(decided.operations.get_rows().iter().map(|row| row.id));
    let mut candidates = CandidateList::default();
    if let Some(run) = view.runs.iter().find(|run| run.blocks.contains_block(decided.block)) {
        for list in QueryList::split_ids((&ids).into(), KeyRange::FULL) {
            run.create_reader(files)
                .collect_candidates(&list.to_index_queries(), &mut candidates)?;
        }
    }
    let candidates = candidates.into_sorted_candidates().into_iter();
    let positions = candidates.filter(|it| it.block == decided.block).filter_map(|it| it.position);
    let (indexed_positions, mut range) = (BTreeSet::from_iter(positions), KeyRange::EMPTY);
    for (_, id) in (0..).zip(ids).filter(|(position, _)| !indexed_positions.contains(position)) {
        range.include_key(get_id_key(id));
    }
    Ok(range)
}
