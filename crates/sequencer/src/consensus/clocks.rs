//! The wall clocks of the other members, which keep a leader with a wrong clock from dating blocks.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_types::{MonotonicTime, NodeId};

use crate::context::Context;
use crate::membership::Member;

/// Within this distance of the median the leader uses its own clock, which has no network jitter.
pub(crate) const MAX_CLOCK_DEVIATION: Duration = Duration::from_secs(1);
/// Measured from the newest sample, so that a pause of this process discards nothing by itself.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub unix_micros: u64,
    pub receive_time: MonotonicTime,
}

impl ClockSample {
    pub fn extrapolate_time(&self, context: &Context) -> u64 {
        self.unix_micros.saturating_add((context.now - self.receive_time).as_micros() as u64)
    }
}

#[derive(Default)]
pub(crate) struct MemberClocks {
    samples: BTreeMap<NodeId, ClockSample>,
    block_time: Option<ClockSample>,
}

impl MemberClocks {
    pub fn record_sample(&mut self, now: MonotonicTime, node: NodeId, unix_micros: u64) {
        self.samples.retain(|_, sample| now - sample.receive_time < MAX_SAMPLE_AGE);
        self.samples.insert(node, ClockSample { unix_micros, receive_time: now });
    }

    /// Called when this member proposes a cut, applies another member's, or starts a generation.
    pub fn record_block_time(&mut self, now: MonotonicTime, unix_micros: u64) {
        self.block_time = Some(ClockSample { unix_micros, receive_time: now });
    }

    /// Returns the last cut's time plus the time since.
    pub fn extrapolate_block_time(&self, context: &Context) -> Option<u64> {
        Some(self.block_time?.extrapolate_time(context))
    }

    /// Returns this node's clock if it is near the median of `voters`, and otherwise the median.
    ///
    /// Block time never decreases, so a time that is too late persists and one that is too early
    /// does not. Hence a voter without a sample counts as the last cut's time plus the time since,
    /// or else as the earliest clock, and only a majority of all voters can move block time ahead.
    pub fn estimate_unix_micros(&self, context: &Context, voters: &[Member]) -> u64 {
        let mut clocks: Vec<_> =
            voters.iter().filter_map(|voter| self.read_clock(context, voter.node)).collect();
        clocks.sort_unstable();
        let compute_median = |absent_micros| {
            let mut times = clocks.clone();
            times.resize(voters.len().max(1), absent_micros);
            times.sort_unstable();
            times[times.len() / 2]
        };
        let block_micros = self.extrapolate_block_time(context).unwrap_or(0);
        let (min_median, median) = (compute_median(0), compute_median(block_micros));
        // The earliest clock nearby replaces the extrapolation, which a fast clock would drag along.
        let max_deviation_micros = MAX_CLOCK_DEVIATION.as_micros() as u64;
        let is_nearby =
            |&time: &u64| time >= min_median && time.abs_diff(median) <= 2 * max_deviation_micros;
        let median = clocks.iter().copied().find(is_nearby).unwrap_or(median);
        if median.abs_diff(context.unix_micros) > max_deviation_micros {
            median
        } else {
            context.unix_micros
        }
    }

    fn read_clock(&self, context: &Context, node: NodeId) -> Option<u64> {
        if node == context.node {
            return Some(context.unix_micros);
        }
        Some(self.samples.get(&node)?.extrapolate_time(context))
    }
}
