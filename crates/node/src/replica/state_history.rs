//! A replica's recent state digests, with which it confirms a checkpoint that a sibling has uploaded.

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_types::BlockNumber;

/// Covers the age of a local checkpoint and its paced upload.
pub(super) const STATE_HISTORY_DURATION: Duration = Duration::from_secs(20 * 60);

pub(super) struct StateHistory {
    /// The first block of each run of equal digests, ascending. Never empty.
    runs: VecDeque<(BlockNumber, u64)>,
    last_block: BlockNumber,
}

impl StateHistory {
    pub fn new(block: BlockNumber, digest: u64) -> Self {
        Self { runs: VecDeque::from([(block, digest)]), last_block: block }
    }

    pub fn record_digest(&mut self, block: BlockNumber, digest: u64, retained_block_count: u64) {
        assert!(block > self.last_block, "block {block} follows block {}", self.last_block);
        self.last_block = block;
        if self.runs.back().is_some_and(|run| run.1 != digest) {
            self.runs.push_back((block, digest));
        }
        while self.runs.get(1).is_some_and(|run| run.0 + retained_block_count <= block) {
            self.runs.pop_front();
        }
    }

    pub fn find_digest(&self, block: BlockNumber) -> Option<u64> {
        let index = self.runs.partition_point(|run| run.0 <= block).checked_sub(1)?;
        (block <= self.last_block).then(|| self.runs[index].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_the_digests_of_the_retained_blocks_only() {
        let mut history = StateHistory::new(BlockNumber(1), 10);
        for (block, digest) in [(2, 10), (3, 30), (4, 30), (5, 30), (6, 60)] {
            history.record_digest(BlockNumber(block), digest, 2);
        }
        let digests = [2, 3, 5, 6, 7].map(|block| history.find_digest(BlockNumber(block)));
        assert_eq!(digests, [None, Some(30), Some(30), Some(60), None]);
    }
}
