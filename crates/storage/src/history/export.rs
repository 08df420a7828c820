//! Reads a range of blocks in their encoded form, for export and for snapshot transfer.

use mergeledger_types::BlockNumber;

use super::block::{BlockHeader, EncodedBlock};
use super::files::{BlockRange, ShardFiles};
use super::state::View;
use crate::StorageError;

/// Returns the verified non-empty blocks from `range.first` on, and the last block covered. It
/// stops once the blocks' sizes, by `get_size`, reach `size_limit`, but returns at least one.
pub(super) fn read_encoded_blocks(
    files: &ShardFiles,
    view: &View,
    range: BlockRange,
    size_limit: u64,
    get_size: impl Fn(&BlockHeader) -> u64,
) -> Result<(Vec<EncodedBlock>, BlockNumber), StorageError> {
    let range = BlockRange { last: range.last.min(view.last_block), ..range };
    let mut blocks = Vec::new();
    let mut total_size = 0;
    // Returns the last block covered if the limit is reached.
    let mut push_block = |block: EncodedBlock| {
        let number = block.header.block;
        total_size += get_size(&block.header);
        blocks.push(block);
        (total_size >= size_limit).then_some(number)
    };

    let segments = view.segments.get_segments_from(range.first).iter();
    for segment in segments.take_while(|segment| segment.blocks.first <= range.last) {
        let (reader, directory) = segment.load_directory(files)?;
        for block in directory.iter().filter(|block| range.contains_block(block.header.block)) {
            if let Some(last_block) = push_block(block.read_block(&reader)?) {
                return Ok((blocks, last_block));
            }
        }
    }
    let memory_blocks = view.get_memory_blocks_through(range.last);
    let start = memory_blocks.partition_point(|block| block.get_block() < range.first);
    let limit_block =
        memory_blocks[start..].iter().find_map(|block| push_block(block.encoded.clone()));
    Ok((blocks, limit_block.unwrap_or(range.last)))
}
