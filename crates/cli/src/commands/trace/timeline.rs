//! Puts the nodes' traces on one time axis, and finds the node that each round of a row awaited.
//!
//! Times are in microseconds since a block's cut would normally have arrived at a node.

use std::collections::BTreeMap;

use mergeledger_client::BlockTrace;
use mergeledger_types::{BlockNumber, NodeId};
use serde::Serialize;

use super::NodeTrace;

/// One block in one row.
#[derive(Debug, PartialEq, Serialize)]
pub struct Timeline {
    pub block: BlockNumber,
    pub row: u8,
    /// The sum over the row's nodes.
    pub admitted_cost: u64,
    /// The longest time of a node from a flush to its report, before the cut.
    pub certification_micros: u64,
    /// When the median node had the cut.
    pub cut_micros: u64,
    pub rounds: Vec<Round>,
    /// When the median node had finished the block.
    pub finish_micros: u64,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Round {
    pub step: usize,
    /// When the median node sent the round.
    pub median_send_micros: u64,
    /// The last node that sent the round before it was complete, so never a bypassed one.
    pub awaited_node: NodeId,
    /// When that node had its input and began to compute.
    pub start_micros: u64,
    pub send_micros: u64,
    /// When the median node began the next round, or finished the block.
    pub end_micros: u64,
    /// The nodes that sent the round only after `end_micros`, and round 0 only after the end of round 1.
    pub bypassed_nodes: Vec<NodeId>,
}

/// One node's trace of one block.
struct Sample<'a> {
    node: NodeId,
    cut_delay: u64,
    trace: &'a BlockTrace,
}

/// Returns the timelines of the finished blocks, in order of block and row.
pub fn create_timelines(traces: &[NodeTrace]) -> Vec<Timeline> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for &NodeTrace { node, row, ref blocks } in traces {
        let blocks = blocks.iter().flatten();
        // A low percentile instead of the minimum, which a step of the leader's clock would move.
        let arrivals = blocks.clone().map(|trace| trace.cut_arrival_micros);
        let normal_arrival = find_percentile(arrivals, 10).unwrap_or(0);
        for trace in blocks {
            let cut_delay = trace.cut_arrival_micros.saturating_sub(normal_arrival).max(0) as u64;
            samples.entry((trace.block, row)).or_default().push(Sample { node, cut_delay, trace });
        }
    }
    let create = |(&(block, row), samples): (_, &Vec<_>)| create_timeline(block, row, samples);
    samples.iter().filter_map(create).collect()
}

/// Returns `None` without values.
pub fn find_percentile<T: Ord + Copy>(
    values: impl Iterator<Item = T>,
    percent: usize,
) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let index = (values.len() * percent).div_ceil(100).saturating_sub(1);
    (!values.is_empty()).then(|| *values.select_nth_unstable(index).1)
}

fn create_timeline(block: BlockNumber, row: u8, samples: &[Sample]) -> Option<Timeline> {
    let finish_times = samples.iter().filter_map(|sample| {
        sample.trace.finish_offset.map(|offset| sample.cut_delay + u64::from(offset))
    });
    let finish_micros = find_percentile(finish_times, 50)?;
    let round_count = samples.iter().map(|sample| sample.trace.rounds.len()).max()?;
    let traces = samples.iter().map(|sample| sample.trace);
    Some(Timeline {
        block,
        row,
        admitted_cost: traces.clone().map(|trace| trace.admitted_cost).sum(),
        certification_micros: traces.map(|trace| trace.certification_micros.into()).max()?,
        cut_micros: find_percentile(samples.iter().map(|sample| sample.cut_delay), 50)?,
        rounds: Vec::from_iter(
            (0..round_count).filter_map(|step| create_round(samples, step, finish_micros)),
        ),
        finish_micros,
    })
}

fn create_round(samples: &[Sample], step: usize, finish_micros: u64) -> Option<Round> {
    // Yields the send time, the start time and the node.
    let iter_jobs = |step: usize| {
        samples.iter().filter_map(move |&Sample { node, cut_delay, trace }| {
            let round = (*trace.rounds.get(step)?)?;
            let convert = |offset| cut_delay + u64::from(offset);
            Some((convert(round.send_offset), convert(round.start_offset), node))
        })
    };
    let median_send_micros = find_percentile(iter_jobs(step), 50)?.0;
    let find_end = |step: usize| {
        let next_start_times = iter_jobs(step + 1).map(|(_, start_time, _)| start_time);
        find_percentile(next_start_times, 50).unwrap_or(finish_micros).max(median_send_micros)
    };
    // A settlement round is step 1, and begins before step 0 is complete.
    let (end_micros, deadline_micros) = (find_end(step), find_end(step.max(1)));
    let is_bypassed = |job: &(u64, u64, NodeId)| job.0 > deadline_micros + ALIGNMENT_ERROR_MICROS;
    let (send_micros, start_micros, awaited_node) =
        iter_jobs(step).filter(|job| !is_bypassed(job)).max()?;
    Some(Round {
        step,
        median_send_micros,
        awaited_node,
        start_micros,
        send_micros,
        end_micros: end_micros.max(send_micros),
        bypassed_nodes: iter_jobs(step).filter(is_bypassed).map(|job| job.2).collect(),
    })
}

/// The normal arrival of a cut differs between nodes by up to about this much.
const ALIGNMENT_ERROR_MICROS: u64 = 5000;

#[cfg(test)]
mod tests {
    use mergeledger_protocol::trace::RoundTrace;

    use super::*;

    /// Block 1 is idle. Times are in milliseconds, and each node's clock has its own origin.
    fn create_trace(id: u32, cut_delay: i64, rounds: [(u32, u32); 2], finish: u32) -> NodeTrace {
        let origin = i64::from(id) * -7_000_000;
        let idle_block =
            BlockTrace { block: BlockNumber(1), cut_arrival_micros: origin, ..Default::default() };
        let create_round = |(start, send)| {
            Some(RoundTrace { start_offset: start * 1000, send_offset: send * 1000 })
        };
        let block = BlockTrace {
            block: BlockNumber(2),
            cut_arrival_micros: origin + cut_delay * 1000,
            rounds: rounds.map(create_round).to_vec(),
            finish_offset: Some(finish * 1000),
            ..BlockTrace::default()
        };
        NodeTrace { node: NodeId(id), row: 0, blocks: Some(vec![idle_block, block]) }
    }

    #[test]
    fn round_names_its_last_sender_but_not_a_bypassed_node() {
        let timelines = create_timelines(&[
            create_trace(1, 0, [(0, 10), (62, 64)], 95),
            create_trace(2, 50, [(0, 10), (11, 13)], 45),
            create_trace(3, 0, [(0, 12), (62, 90)], 95),
            create_trace(4, 0, [(0, 11), (62, 65)], 95),
            create_trace(5, 900, [(0, 10), (10, 12)], 15),
            NodeTrace { node: NodeId(6), row: 0, blocks: None },
        ]);
        let [timeline] = &timelines[..] else { panic!("expected only block 2: {timelines:?}") };
        assert_eq!((timeline.cut_micros, timeline.finish_micros), (0, 95_000));
        let describe = |round: &Round| {
            assert_eq!(round.bypassed_nodes, [NodeId(5)]);
            let times = [round.start_micros, round.send_micros, round.end_micros];
            (round.awaited_node.0, times.map(|time| time / 1000))
        };
        let rounds: Vec<_> = timeline.rounds.iter().map(describe).collect();
        assert_eq!(rounds, [(2, [50, 60, 62]), (3, [62, 90, 95])]);
    }

    #[test]
    fn late_sender_of_round_0_is_awaited_although_the_settlement_round_has_begun() {
        let timelines = create_timelines(&[
            create_trace(1, 0, [(0, 10), (10, 12)], 50),
            create_trace(2, 0, [(0, 10), (10, 12)], 50),
            create_trace(3, 0, [(0, 40), (40, 45)], 50),
        ]);
        let round = &timelines[0].rounds[0];
        assert_eq!((round.awaited_node, &round.bypassed_nodes[..]), (NodeId(3), &[][..]));
    }
}
