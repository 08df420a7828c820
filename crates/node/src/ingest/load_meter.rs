//! Measures what each block takes on this node, for the admission limit and the routes.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use mergeledger_protocol::flow::BlockLoad;
use mergeledger_types::{BlockNumber, MonotonicTime};

use crate::sequencer_view::SequencerView;

/// The processing time is a median over this many blocks, so that one stall does not count.
const PROCESSING_SAMPLE_COUNT: usize = 5;
/// Executing a block takes about this many times as long as applying its effects.
const EXECUTION_COST_RATIO: u32 = 3;

#[derive(Default)]
pub(crate) struct LoadMeter {
    last_load: BlockLoad,
    last_finish_time: MonotonicTime,
    /// Admitted, and in no cut.
    uncut_cost: u64,
    /// The admitted cost in each block that the feed holds.
    block_costs: BTreeMap<BlockNumber, u64>,
    /// Of the rounds since `last_finish_time`.
    compute_time: Duration,
    /// The newest is first.
    processing_times: VecDeque<Duration>,
}

impl LoadMeter {
    pub fn get_last_load(&self) -> BlockLoad {
        self.last_load
    }

    pub fn find_processing_time(&self) -> Option<Duration> {
        let mut times = Vec::from(self.processing_times.clone());
        (times.len() == PROCESSING_SAMPLE_COUNT)
            .then(|| *times.select_nth_unstable(PROCESSING_SAMPLE_COUNT / 2).1)
    }

    pub fn record_compute_time(&mut self, duration: Duration) {
        self.compute_time += duration;
    }

    /// A follower reports the time that executing would take, so that it returns only if it can.
    pub fn record_apply_time(&mut self, duration: Duration) {
        self.compute_time += duration * EXECUTION_COST_RATIO;
    }

    pub fn record_admission(&mut self, cost: u64) {
        self.uncut_cost += cost;
    }

    /// `uncut_cost` is what remains after the newest cut. Cuts that arrive together share their cost.
    pub fn record_cut(&mut self, feed: &SequencerView, uncut_cost: u64) {
        let cost = mem::replace(&mut self.uncut_cost, uncut_cost).saturating_sub(uncut_cost);
        let previous_block = self.block_costs.keys().next_back().unwrap_or(&feed.last_block);
        let block_count = (feed.last_block.0 - previous_block.0).max(1);
        let blocks = (0..block_count).map(|index| feed.last_block.saturating_sub(index));
        for block in blocks.take_while(|&block| feed.find_cut(block).is_some()) {
            *self.block_costs.entry(block).or_default() += cost / block_count;
        }
        self.block_costs.retain(|&block, _| feed.find_cut(block).is_some());
    }

    pub fn sum_costs_after(&self, block: BlockNumber) -> u64 {
        self.block_costs.range(block + 1..).map(|(_, cost)| cost).sum()
    }

    /// Records that all replicas have finished `block`. Blocks that end together count as their mean.
    pub fn record_finished_block(
        &mut self,
        now: MonotonicTime,
        block: BlockNumber,
        latency: Duration,
    ) {
        let block_count = block.0 - self.last_load.block.0;
        let elapsed_time = (now - self.last_finish_time).div_f64(block_count as f64);
        let admitted_cost = (self.sum_costs_after(self.last_load.block)
            - self.sum_costs_after(block))
            / block_count;
        let service_time = latency.min(elapsed_time);
        self.last_load = BlockLoad { block, admitted_cost, latency, service_time };
        self.last_finish_time = now;
        if !self.compute_time.is_zero() {
            self.processing_times.truncate(PROCESSING_SAMPLE_COUNT - 1);
            self.processing_times
                .push_front(mem::take(&mut self.compute_time).div_f64(block_count as f64));
        }
    }
}
