//! Tracks this node's cost in each block for its window, and its processing time for the routes.
//!
//! The processing time is per block. Early blocks follow each other at any load, so their sum shows nothing.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use mergeledger_types::BlockNumber;

use crate::sequencer_view::SequencerView;

/// The processing time is a median over this many blocks, so that one stall does not count.
const PROCESSING_SAMPLE_COUNT: usize = 5;
/// Executing a block takes about this many times as long as applying its effects.
const EXECUTION_COST_RATIO: u32 = 3;

#[derive(Default)]
pub(crate) struct LoadMeter {
    finished_block: BlockNumber,
    /// The admitted cost in each block that the feed holds.
    block_costs: BTreeMap<BlockNumber, u64>,
    /// Of the rounds since the end of `finished_block`.
    compute_time: Duration,
    /// The newest is first.
    processing_times: VecDeque<Duration>,
}

impl LoadMeter {
    pub fn get_finished_block(&self) -> BlockNumber {
        self.finished_block
    }

    /// The current block counts as soon as it exceeds the median, because a very slow node needs
    /// seconds for enough samples.
    pub fn find_processing_time(&self) -> Option<Duration> {
        let mut times = Vec::from(self.processing_times.clone());
        (times.len() == PROCESSING_SAMPLE_COUNT).then(|| {
            self.compute_time.max(*times.select_nth_unstable(PROCESSING_SAMPLE_COUNT / 2).1)
        })
    }

    pub fn record_compute_time(&mut self, duration: Duration) {
        self.compute_time += duration;
    }

    /// A follower reports the time that executing would take, so that it returns only if it can.
    pub fn record_apply_time(&mut self, duration: Duration) {
        self.compute_time += duration * EXECUTION_COST_RATIO;
    }

    /// `blocks` are the new cuts that have entries of this node, and `cost` is that of those entries.
    /// Batches that were rejected, or answered by the ID check, are in no block and do not count.
    pub fn record_cuts(&mut self, feed: &SequencerView, blocks: &[BlockNumber], cost: u64) {
        self.block_costs.extend(blocks.iter().map(|&block| (block, cost / blocks.len() as u64)));
        self.block_costs.retain(|&block, _| feed.find_cut(block).is_some());
    }

    pub fn sum_costs_after(&self, block: BlockNumber) -> u64 {
        self.block_costs.range(block + 1..).map(|(_, cost)| cost).sum()
    }

    /// Records that all replicas have finished `block`. Returns the mean admitted cost of the blocks
    /// that this ends.
    pub fn record_finished_block(&mut self, block: BlockNumber) -> u64 {
        let previous_block = mem::replace(&mut self.finished_block, block);
        let block_count = block.0 - previous_block.0;
        let compute_time = mem::take(&mut self.compute_time);
        self.record_processing_time(compute_time.div_f64(block_count as f64));
        (self.sum_costs_after(previous_block) - self.sum_costs_after(block)) / block_count
    }

    fn record_processing_time(&mut self, compute_time: Duration) {
        if !compute_time.is_zero() {
            self.processing_times.truncate(PROCESSING_SAMPLE_COUNT - 1);
            self.processing_times.push_front(compute_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// sweep-6
    #[test]
    fn slow_current_block_raises_the_processing_time_before_it_ends() {
        let (mut meter, normal_time) = (LoadMeter::default(), Duration::from_millis(2));
        for block in 1..=PROCESSING_SAMPLE_COUNT as u64 {
            meter.record_compute_time(normal_time);
            meter.record_finished_block(BlockNumber(block));
        }
        assert_eq!(meter.find_processing_time(), Some(normal_time));
        meter.record_compute_time(Duration::from_secs(1));
        assert_eq!(meter.find_processing_time(), Some(Duration::from_secs(1)));
    }
}
