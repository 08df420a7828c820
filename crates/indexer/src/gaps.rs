//! The blocks that the index lacks, because the ledger has lost them.
//!
//! A store may hold rows of such a block from an earlier release. Nothing can verify those, so no
//! answer depends on them.

use std::ops::RangeInclusive;

use mergeledger_protocol::client::LostBlocks;
use mergeledger_types::BlockNumber;

/// In ascending order.
#[derive(Clone, Default)]
pub struct Gaps(Vec<Gap>);

#[derive(Clone, Copy)]
struct Gap {
    /// The last non-empty or lost block before `blocks`, or block 0.
    previous_block: BlockNumber,
    blocks: LostBlocks,
}

impl Gaps {
    pub(crate) fn add_block(&mut self, previous_block: BlockNumber, block: BlockNumber) {
        assert!(self.get_last_block() <= Some(previous_block) && previous_block < block);
        match self.0.last_mut() {
            Some(gap) if gap.blocks.last_block + 1 == block => gap.blocks.last_block = block,
            _ => {
                let blocks = LostBlocks { first_block: block, last_block: block };
                self.0.push(Gap { previous_block, blocks });
            }
        }
    }

    fn get_last_block(&self) -> Option<BlockNumber> {
        self.0.last().map(|gap| gap.blocks.last_block)
    }

    pub(crate) fn iter_overlapping(
        &self,
        range: RangeInclusive<BlockNumber>,
    ) -> impl DoubleEndedIterator<Item = LostBlocks> {
        let (first, last) = range.into_inner();
        let blocks = self.0.iter().map(|gap| gap.blocks);
        blocks.filter(move |lost| lost.first_block.max(first) <= lost.last_block.min(last))
    }

    /// Returns the gap that contains `block`, or that follows it with only empty blocks between.
    pub(crate) fn find_adjacent(&self, block: BlockNumber) -> Option<LostBlocks> {
        let is_adjacent =
            |gap: &&Gap| (gap.previous_block..=gap.blocks.last_block).contains(&block);
        self.0.iter().find(is_adjacent).map(|gap| gap.blocks)
    }
}
