//! Measures what each block takes on this node, for the admission limit and the routes.
//!
//! Both assume one block per block interval. So with early cuts, a window's blocks are reported as one.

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
    reported_load: BlockLoad,
    open_window: Option<WindowLoad>,
    /// The admitted cost in each block that the feed holds.
    block_costs: BTreeMap<BlockNumber, u64>,
    /// Of the rounds since `last_finish_time`.
    compute_time: Duration,
    /// The newest is first.
    processing_times: VecDeque<Duration>,
}

/// The finished blocks of one cap window.
#[derive(Default)]
struct WindowLoad {
    number: u64,
    /// Cost and latency are sums. The service time is the longest block's: short blocks follow each
    /// other at any load, so only their length shows how close the capacity is.
    load: BlockLoad,
    compute_time: Duration,
}

impl LoadMeter {
    pub fn get_reported_load(&self) -> BlockLoad {
        self.reported_load
    }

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

    /// `blocks` are the new cuts that have entries of this node, and `cost` is that of those entries.
    /// Batches that were rejected, or answered by the ID check, are in no block and do not count.
    pub fn record_cuts(&mut self, feed: &SequencerView, blocks: &[BlockNumber], cost: u64) {
        self.block_costs.extend(blocks.iter().map(|&block| (block, cost / blocks.len() as u64)));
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
        cap_window: Option<u64>,
    ) {
        let block_count = block.0 - self.last_load.block.0;
        let total_time = now - self.last_finish_time;
        let elapsed_time = total_time.div_f64(block_count as f64);
        let admitted_cost = (self.sum_costs_after(self.last_load.block)
            - self.sum_costs_after(block))
            / block_count;
        let service_time = latency.min(elapsed_time);
        self.last_load = BlockLoad { block, admitted_cost, latency, service_time };
        self.last_finish_time = now;
        let compute_time = mem::take(&mut self.compute_time);
        if let Some(window) = self.open_window.take_if(|window| Some(window.number) != cap_window) {
            self.report_load(window.load, window.compute_time);
        }
        let Some(number) = cap_window else {
            return self.report_load(self.last_load, compute_time.div_f64(block_count as f64));
        };
        let window = self.open_window.get_or_insert(WindowLoad { number, ..WindowLoad::default() });
        window.compute_time += compute_time;
        window.load = BlockLoad {
            block,
            admitted_cost: window.load.admitted_cost + admitted_cost * block_count,
            latency: window.load.latency + latency,
            service_time: window.load.service_time.max(latency.min(total_time)),
        };
    }

    fn report_load(&mut self, load: BlockLoad, compute_time: Duration) {
        self.reported_load = load;
        if !compute_time.is_zero() {
            self.processing_times.truncate(PROCESSING_SAMPLE_COUNT - 1);
            self.processing_times.push_front(compute_time);
        }
    }
}
