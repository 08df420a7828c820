//! Finds the blocks that need no rounds, because no shard has input or a deferred payment.
//!
//! All replicas must agree on them, or one would await a message that another never sends. So they
//! are a part of the replicated state, and a function of the cuts alone.

use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::rules::{MAX_DEFERRAL_COUNT, RulesVersion};
use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IdleBlocks {
    /// The consecutive cuts without a range that end with the last one. Saturates.
    empty_cut_count: u8,
    /// Those above the watermark, ascending.
    blocks: Vec<BlockNumber>,
}

impl IdleBlocks {
    /// No cut of the first rules version counts, because its release did not store the count.
    pub fn apply_cut(&mut self, cut: &Cut, rules_version: RulesVersion, watermark: BlockNumber) {
        let is_empty = cut.ranges.is_empty() && rules_version > RulesVersion::FIRST;
        self.empty_cut_count = if is_empty { self.empty_cut_count.saturating_add(1) } else { 0 };
        self.blocks.retain(|&block| block > watermark);
        if self.empty_cut_count > MAX_DEFERRAL_COUNT {
            self.blocks.push(cut.block);
        }
    }

    /// Returns how many of the last cuts are known to be idle.
    pub fn count_final_blocks(&self) -> u64 {
        self.empty_cut_count.saturating_sub(MAX_DEFERRAL_COUNT).into()
    }

    pub fn list_blocks(&self) -> Vec<BlockNumber> {
        self.blocks.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::create_final_state;

    #[test]
    fn block_is_idle_once_the_last_input_has_used_all_its_deferrals() {
        let range = create_final_state().cuts[0].ranges[0];
        let mut idle_blocks = IdleBlocks::default();
        for block in 1..=22 {
            let ranges = Vec::from_iter((block == 15).then_some(range));
            let cut = Cut { block: BlockNumber(block), timestamp_micros: 0, ranges };
            let rules_version = if block <= 6 { RulesVersion::FIRST } else { RulesVersion::LATEST };
            idle_blocks.apply_cut(&cut, rules_version, BlockNumber(0));
        }
        assert_eq!(idle_blocks.list_blocks(), [11, 12, 13, 14, 20, 21, 22].map(BlockNumber));
    }
}
