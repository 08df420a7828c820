//! The flushes that lead to early cuts.
//!
//! A node flushes when it has finished a block with input. One log write and one report then serve
//! both that block's effects and the next block's entries, and load makes a flush larger instead of
//! more frequent. Without input there is no early flush. See `journal/early-cuts.md`.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::cut::Cut;
use mergeledger_types::{BlockNumber, MonotonicTime};

#[derive(Default)]
pub(super) struct EarlyFlushes {
    /// `None` without early cuts.
    min_interval: Option<Duration>,
    /// The arrival of the last cut.
    cut_time: MonotonicTime,
    /// The last block with input.
    input_block: BlockNumber,
    finished_block: BlockNumber,
    /// `finished_block` and `input_block` at the last flush.
    flushed_blocks: (BlockNumber, BlockNumber),
    /// Of the last flush with batches, until the next cut.
    batch_flush_time: Option<MonotonicTime>,
}

impl EarlyFlushes {
    pub fn handle_cuts(
        &mut self,
        now: MonotonicTime,
        min_interval: Option<Duration>,
        cuts: &[Arc<Cut>],
    ) {
        (self.min_interval, self.cut_time, self.batch_flush_time) = (min_interval, now, None);
        let input_cut = cuts.iter().rfind(|cut| !cut.ranges.is_empty());
        self.input_block = input_cut.map_or(self.input_block, |cut| cut.block);
    }

    pub fn handle_finished_block(&mut self, block: BlockNumber) {
        self.finished_block = block;
    }

    pub fn record_flush(&mut self, now: MonotonicTime, has_batches: bool) {
        self.flushed_blocks = (self.finished_block, self.input_block);
        if has_batches {
            self.batch_flush_time = Some(now);
        }
    }

    /// `lead_time` runs from a flush to the arrival of the cut that it causes.
    pub fn find_flush_time(&self, has_batches: bool, lead_time: Duration) -> Option<MonotonicTime> {
        let min_interval = self.min_interval?;
        let (flushed_finished_block, flushed_input_block) = self.flushed_blocks;
        let is_due = if self.finished_block >= self.input_block {
            has_batches || flushed_finished_block < self.input_block
        } else {
            // The cuts no longer wait for this node, so its batches must not wait for it either.
            has_batches
                && flushed_input_block + 1 < self.input_block
                && self.finished_block + 1 < self.input_block
        };
        is_due.then(|| match self.batch_flush_time {
            // That flush causes no cut if it had only repeats.
            Some(time) if flushed_finished_block >= self.input_block => {
                time + min_interval + lead_time
            }
            _ => self.cut_time + min_interval.saturating_sub(lead_time),
        })
    }
}
