//! Running totals of the memory blocks' sizes, so that a flush decision visits no block.

use std::collections::VecDeque;

use mergeledger_types::BlockNumber;

#[derive(Default)]
pub(super) struct MemorySizes {
    /// Each memory block, and the size of all blocks through it, including the removed ones.
    totals: VecDeque<(BlockNumber, usize)>,
    removed_bytes: usize,
}

impl MemorySizes {
    pub fn push_block(&mut self, block: BlockNumber, byte_count: usize) {
        self.totals.push_back((block, self.removed_bytes + self.get_bytes() + byte_count));
    }

    pub fn remove_blocks_through(&mut self, last_block: BlockNumber) {
        self.removed_bytes += self.get_bytes_through(last_block);
        self.totals.drain(..self.count_blocks_through(last_block));
    }

    pub fn get_bytes(&self) -> usize {
        self.totals.back().map_or(0, |&(_, total)| total - self.removed_bytes)
    }

    pub fn get_bytes_through(&self, last_block: BlockNumber) -> usize {
        self.find_total_through(last_block).map_or(0, |(_, total)| total - self.removed_bytes)
    }

    /// Returns the last memory block up to `last_block`.
    pub fn find_block_through(&self, last_block: BlockNumber) -> Option<BlockNumber> {
        self.totals.front().filter(|&&(block, _)| block <= last_block)?;
        self.find_total_through(last_block).map(|(block, _)| block)
    }

    /// Returns the first block with which the blocks have `byte_count` bytes.
    pub fn find_block_of_size(&self, byte_count: usize) -> Option<BlockNumber> {
        let index = self.totals.partition_point(|it| it.1 - self.removed_bytes < byte_count);
        self.totals.get(index).map(|&(block, _)| block)
    }

    fn find_total_through(&self, last_block: BlockNumber) -> Option<(BlockNumber, usize)> {
        Some(self.totals[self.count_blocks_through(last_block).checked_sub(1)?])
    }

    fn count_blocks_through(&self, last_block: BlockNumber) -> usize {
        self.totals.partition_point(|&(block, _)| block <= last_block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_exclude_removed_blocks() {
        let mut sizes = MemorySizes::default();
        for (block, byte_count) in [(1, 100), (3, 10), (4, 20), (7, 40)] {
            sizes.push_block(BlockNumber(block), byte_count);
        }
        sizes.remove_blocks_through(BlockNumber(2));
        let blocks = [2, 3, 6, 9].map(BlockNumber);
        assert_eq!(blocks.map(|block| sizes.get_bytes_through(block)), [0, 10, 30, 70]);
        let last_blocks = blocks.map(|block| sizes.find_block_through(block).map(|it| it.0));
        assert_eq!(last_blocks, [None, Some(3), Some(4), Some(7)]);
        let full_blocks = [0, 30, 31, 71].map(|size| sizes.find_block_of_size(size).map(|it| it.0));
        assert_eq!(full_blocks, [Some(3), Some(4), Some(7), None]);
    }
}
