//! Compares the end of a replica's history with a sibling's, before a snapshot continues it, and its
//! segments with its checkpoint and its applied blocks, which the committed digest verifies.
//!
//! A snapshot replaces the chained digest, which would otherwise expose a divergence. Siblings compare
//! digests every few blocks, so only a replica's last blocks can have diverged unnoticed. A history
//! from another copy of the ledger differs in its last non-empty block, or in the empty ones after it.

use mergeledger_types::{BlockNumber, DecidedBlock};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ShardStore;
use super::block::{BlockHeader, EncodedBlock, MemoryBlock};
use super::checkpoint::LoadedCheckpoint;
use super::export::{BlockSequence, estimate_transfer_bytes, read_encoded_blocks};
use super::files::{BlockRange, ShardFiles};
use super::lookup::find_block_time;
use super::segment::Segment;
use super::state::{UnusableCheckpoint, View};
use crate::StorageError;

/// The compared range ends with the non-empty block that reaches either limit.
const MAX_BLOCK_COUNT: u64 = 1024;
const MAX_RESPONSE_COUNT: u64 = 8;

pub(super) enum Comparison {
    /// Up to this block, the histories are equal wherever this replica's is intact.
    Equal(BlockNumber),
    Differs(BlockNumber),
    /// The sequence is stale or malformed.
    Unusable,
}

/// Identifies a non-empty block by its time and its IDs, however a replica has encoded it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BlockFingerprint {
    pub block: BlockNumber,
    hash: u64,
}

impl BlockFingerprint {
    fn compute(encoded: &EncodedBlock) -> Option<Self> {
        let DecidedBlock { block, timestamp_micros, operations, .. } =
            encoded.decode_operations().ok()?;
        let hashes = (operations.get_rows().iter())
            .map(|row| xxh3_64_with_seed(&row.id.0.to_le_bytes(), timestamp_micros));
        Some(Self { block, hash: hashes.fold(0, u64::wrapping_add) })
    }
}

/// Reads the last non-empty block up to `last_block` in the segments. Returns `None` if there is
/// none, or if it is corrupt.
pub(super) fn find_last_fingerprint(
    files: &ShardFiles,
    view: &View,
    last_block: BlockNumber,
) -> Result<Option<BlockFingerprint>, StorageError> {
    let range = BlockRange { first: view.catalog.get_last_block() + 1, last: last_block };
    let read_last_block = || {
        let segments = view.segments.get_segments_from(range.first).iter().rev();
        for segment in segments.filter(|segment| segment.blocks.first <= last_block) {
            let reader = segment.open_reader(files)?;
            for part in reader.select_parts(range).iter().rev() {
                let directory = reader.load_directory(part)?;
                if let Some(block) = directory.iter().rfind(|it| it.header.block <= last_block) {
                    return block.read_block(&reader.file).map(Some);
                }
            }
        }
        Ok(None)
    };
    let block = files.skip_corruption(read_last_block())?.flatten();
    Ok(block.as_ref().and_then(BlockFingerprint::compute))
}

/// Fails if the segments of `view`, which must reach `loaded.segment_block`, have another last
/// non-empty block than the history that `loaded` was written with.
pub(super) fn check_checkpoint_history(
    files: &ShardFiles,
    view: &View,
    loaded: &LoadedCheckpoint,
) -> Result<(), StorageError> {
    let last_block = view.last_block.min(loaded.checkpoint.block);
    let tail_block = loaded.tail.iter().rfind(|block| block.get_block() <= last_block);
    let expected =
        tail_block.map_or(loaded.fingerprint, |it| BlockFingerprint::compute(&it.encoded));
    let Some(expected) = expected else { return Ok(()) };
    match find_last_fingerprint(files, view, last_block)? {
        Some(actual) if actual != expected => Err(StorageError::ForeignHistory {
            shard: files.shard,
            block: actual.block.max(expected.block),
        }),
        _ => Ok(()),
    }
}

impl ShardStore {
    /// Panics if history has `block` with another time or emptiness. A deleted or unreadable block is
    /// not compared. Separately run copies cut their blocks at different times, so the part's cached
    /// directory suffices.
    pub(super) fn assert_stored_block_matches(&self, block: &DecidedBlock) {
        let expected_time = (!block.operations.is_empty()).then_some(block.timestamp_micros);
        let differs = self.read_view(|files, view| {
            if block.block <= view.catalog.get_last_block()
                || find_block_time(files, view, block.block)? == expected_time
            {
                return Ok(false);
            }
            // A corrupt block is left to the repair.
            let range = BlockRange::from_block(block.block);
            read_encoded_blocks(files, view, range, 0, |_| 0).map(|_| true)
        });
        let error =
            StorageError::ForeignHistory { shard: self.get_files().shard, block: block.block };
        assert!(!differs.unwrap_or(false), "{error}");
    }

    /// Fails if `blocks`, which are a sibling's non-empty ones of `range`, contradict the checkpoint
    /// that a gap made unusable. The segments before the gap are then foreign too.
    pub(super) fn check_unusable_checkpoint(
        &self,
        blocks: &[MemoryBlock],
        range: BlockRange,
    ) -> Result<(), StorageError> {
        let checkpoint = self.lock_state().unusable_checkpoint;
        let Some(UnusableCheckpoint { segment_block, fingerprint: Some(expected), .. }) =
            checkpoint
        else {
            return Ok(());
        };
        let compared_range =
            range.intersect_range(BlockRange { first: expected.block, last: segment_block });
        let actual = blocks.iter().rfind(|block| compared_range.contains_block(block.get_block()));
        let actual = actual.and_then(|block| BlockFingerprint::compute(&block.encoded));
        if actual == range.contains_block(expected.block).then_some(expected) {
            return Ok(());
        }
        Err(StorageError::ForeignHistory { shard: self.get_files().shard, block: expected.block })
    }

    /// Returns the last local blocks, which may be in detached segments. The range is empty if there
    /// is none.
    pub(super) fn find_compared_range(&self) -> Result<BlockRange, StorageError> {
        self.read_view(|files, view| {
            let detached_segments = self.find_last_detached_segments(view);
            let (all, memory_blocks, segments) = match &detached_segments[..] {
                [] => {
                    let first = view.catalog.get_last_block() + 1;
                    let all = BlockRange { first, last: view.last_block };
                    (all, &view.memory_blocks[..], view.segments.get_segments_from(first))
                }
                segments @ [first, ..] => {
                    let last = segments[segments.len() - 1].blocks.last;
                    (BlockRange { last, ..first.blocks }, &[][..], segments)
                }
            };
            let max_bytes = MAX_RESPONSE_COUNT * files.options.snapshot_chunk_bytes as u64;
            let (mut block_count, mut byte_count) = (0, 0);
            let mut reaches_limit = |header: &&BlockHeader| {
                (block_count, byte_count) =
                    (block_count + 1, byte_count + estimate_transfer_bytes(header));
                block_count >= MAX_BLOCK_COUNT || byte_count >= max_bytes
            };
            let headers = memory_blocks.iter().map(|block| &block.encoded.header);
            if let Some(header) = headers.rev().find(&mut reaches_limit) {
                return Ok(BlockRange { first: header.block, ..all });
            }
            for segment in segments.iter().rev() {
                let Some(reader) = files.skip_corruption(segment.open_reader(files))? else {
                    continue;
                };
                for part in reader.select_parts(all).iter().rev() {
                    let directory = files.skip_corruption(reader.load_directory(part))?;
                    let headers = directory.iter().flat_map(|it| it.iter()).map(|it| &it.header);
                    if let Some(header) = headers.rev().find(&mut reaches_limit) {
                        return Ok(BlockRange { first: header.block, ..all });
                    }
                }
            }
            Ok(all)
        })
    }

    /// Returns the consecutive segments after the last gap, in block order, if they end after `view`.
    fn find_last_detached_segments(&self, view: &View) -> Vec<Segment> {
        let state = self.lock_state();
        let is_adjacent =
            |later: &Segment, earlier: &Segment| later.blocks.first == earlier.blocks.last + 1;
        let segments = state.detached_segments.chunk_by(is_adjacent).next().unwrap_or_default();
        segments.iter().rev().filter(|it| it.blocks.last > view.last_block).copied().collect()
    }

    /// Compares a prefix of `range` with a sibling's `sequence`.
    pub(super) fn compare_blocks(
        &self,
        range: BlockRange,
        sequence: BlockSequence,
    ) -> Result<Comparison, StorageError> {
        let last = range.last.min(sequence.range.last);
        let Some(blocks) = sequence.load_blocks(range.first) else {
            return Ok(Comparison::Unusable);
        };
        let byte_limit = self.get_files().options.snapshot_chunk_bytes.max(1) as u64;
        let mut first = range.first;
        while first <= last {
            // A repair replaces a corrupt block with a sibling's.
            let own = self.read_held_blocks(BlockRange { first, last }, byte_limit)?;
            let Some(own) = own else { break };
            let others = blocks.iter().map(|block| &block.encoded);
            let others = others.filter(|block| own.range.contains_block(block.header.block));
            if let Some(block) = find_difference(own.blocks.iter(), others) {
                return Ok(Comparison::Differs(block));
            }
            first = own.range.last + 1;
        }
        Ok(Comparison::Equal(last))
    }
}

/// Replicas may encode a block differently, but they decode it to the same order.
fn find_difference<'a>(
    mut left: impl Iterator<Item = &'a EncodedBlock>,
    mut right: impl Iterator<Item = &'a EncodedBlock>,
) -> Option<BlockNumber> {
    let decode = |block: &EncodedBlock| -> Option<DecidedBlock> { block.decode_operations().ok() };
    loop {
        let pair = [left.next(), right.next()];
        let block = pair.iter().flatten().map(|block| block.header.block).min()?;
        let [left, right] = pair.map(|block| block.and_then(decode));
        if !DecidedBlock::are_equivalent(left.as_ref(), right.as_ref()) {
            return Some(block);
        }
    }
}
