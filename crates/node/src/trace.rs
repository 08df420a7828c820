//! A bounded ring of the times at which this node passed each stage of its recent blocks.

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::peer::RoundId;
use mergeledger_protocol::trace::{BlockTrace, MAX_TRACE_BLOCK_COUNT, RoundTrace};
use mergeledger_types::{BlockNumber, MonotonicTime};

#[derive(Default)]
pub(crate) struct TraceRing {
    /// In ascending order of blocks, with the arrival times of their cuts.
    blocks: VecDeque<(MonotonicTime, BlockTrace)>,
    last_flush_time: Option<MonotonicTime>,
    certification_time: Duration,
}

impl TraceRing {
    pub fn record_flush(&mut self, now: MonotonicTime) {
        self.last_flush_time = Some(now);
    }

    pub fn record_report(&mut self, now: MonotonicTime) {
        let elapsed_time = now - self.last_flush_time.unwrap_or(now);
        self.certification_time = self.certification_time.max(elapsed_time);
    }

    pub fn record_cut(&mut self, now: MonotonicTime, cut: &Cut) {
        if self.blocks.back().is_some_and(|(_, last)| last.block >= cut.block) {
            return;
        }
        if self.blocks.len() == MAX_TRACE_BLOCK_COUNT as usize {
            self.blocks.pop_front();
        }
        let trace = BlockTrace {
            block: cut.block,
            cut_arrival_micros: (now.0.as_micros() as u64).wrapping_sub(cut.timestamp_micros)
                as i64,
            certification_micros: convert_to_micros(std::mem::take(&mut self.certification_time)),
            ..BlockTrace::default()
        };
        self.blocks.push_back((now, trace));
    }

    /// Records that the job that began at `start_time` has sent messages of `round`.
    pub fn record_round(&mut self, now: MonotonicTime, round: RoundId, start_time: MonotonicTime) {
        let index = self.find_index(round.block);
        let Some((cut_time, trace)) = self.blocks.get_mut(index) else { return };
        if trace.block == round.block && round.step != RoundId::DEFERRED_DEMAND_STEP {
            let step = usize::from(round.step);
            trace.rounds.resize(trace.rounds.len().max(step + 1), None);
            trace.rounds[step] = Some(RoundTrace {
                start_offset: convert_to_micros(start_time - *cut_time),
                send_offset: convert_to_micros(now - *cut_time),
            });
        }
    }

    /// Records that every block up to `block` is finished. `admitted_cost` is their mean.
    pub fn record_finish(&mut self, now: MonotonicTime, block: BlockNumber, admitted_cost: u64) {
        let end_index = self.find_index(block + 1);
        let blocks = self.blocks.range_mut(..end_index).rev();
        for (cut_time, trace) in blocks.take_while(|(_, trace)| trace.finish_offset.is_none()) {
            trace.finish_offset = Some(convert_to_micros(now - *cut_time));
            trace.admitted_cost = admitted_cost;
        }
    }

    pub fn list_traces(&self, first_block: BlockNumber) -> Vec<BlockTrace> {
        self.blocks.range(self.find_index(first_block)..).map(|(_, trace)| trace.clone()).collect()
    }

    /// Returns the index of the first block that is not before `block`.
    fn find_index(&self, block: BlockNumber) -> usize {
        self.blocks.partition_point(|(_, trace)| trace.block < block)
    }
}

fn convert_to_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(millis: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_millis(millis))
    }

    #[test]
    fn ring_keeps_the_newest_blocks_with_offsets_from_their_cuts() {
        let mut ring = TraceRing::default();
        for block in 1..=2000 {
            let cut = Cut { block: BlockNumber(block), timestamp_micros: 0, ranges: Vec::new() };
            ring.record_cut(create_time(block), &cut);
        }
        let block = BlockNumber(1999);
        for block in [BlockNumber(1), block] {
            ring.record_round(create_time(2009), RoundId { block, step: 1 }, create_time(2004));
        }
        ring.record_finish(create_time(2019), block, 0);

        let traces = ring.list_traces(BlockNumber(0));
        assert_eq!(traces.len(), MAX_TRACE_BLOCK_COUNT as usize);
        assert_eq!(traces.iter().filter(|trace| !trace.rounds.is_empty()).count(), 1);
        let [previous, traced, next] = &ring.list_traces(BlockNumber(1998))[..] else {
            panic!("expected the blocks 1998 to 2000");
        };
        let expected = RoundTrace { start_offset: 5000, send_offset: 10_000 };
        assert_eq!(traced.rounds, [None, Some(expected)]);
        assert_eq!(
            [previous, traced, next].map(|trace| trace.finish_offset),
            [Some(21_000), Some(20_000), None]
        );
    }
}
