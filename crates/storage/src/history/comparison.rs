//! Compares the end of a replica's history with a sibling's, before a snapshot continues it.
//!
//! A snapshot replaces the chained digest, which would otherwise expose a divergence. Siblings compare
//! digests every few blocks, so only a replica's last blocks can have diverged unnoticed. A history
//! from another copy of the ledger differs in its last non-empty block, or in the empty ones after it.

use mergeledger_types::{BlockNumber, DecidedBlock};

use super::ShardStore;
use super::block::{BlockHeader, EncodedBlock};
use super::export::{BlockSequence, estimate_transfer_bytes};
use super::files::BlockRange;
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

impl ShardStore {
    /// Returns the last local blocks. The range is empty if there is none.
    pub(super) fn find_compared_range(&self) -> Result<BlockRange, StorageError> {
        self.read_view(|files, view| {
            let all =
                BlockRange { first: view.catalog.get_last_block() + 1, last: view.last_block };
            let max_bytes = MAX_RESPONSE_COUNT * files.options.snapshot_chunk_bytes as u64;
            let (mut block_count, mut byte_count) = (0, 0);
            let mut reaches_limit = |header: &&BlockHeader| {
                (block_count, byte_count) =
                    (block_count + 1, byte_count + estimate_transfer_bytes(header));
                block_count >= MAX_BLOCK_COUNT || byte_count >= max_bytes
            };
            let headers = view.memory_blocks.iter().map(|block| &block.encoded.header);
            if let Some(header) = headers.rev().find(&mut reaches_limit) {
                return Ok(BlockRange { first: header.block, ..all });
            }
            for segment in view.segments.get_segments_from(all.first).iter().rev() {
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
        if pair[0].and_then(decode) != pair[1].and_then(decode) {
            return Some(block);
        }
    }
}
