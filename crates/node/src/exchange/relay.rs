//! This node's work as a relay of the grid.
//!
//! It buffers a round until its sources have arrived, so that each target gets one frame. That only
//! saves frames, so the wait has a timeout. A lost bundle looks like a late source to its target,
//! which then subscribes to that source.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_protocol::peer::{ExchangeBundle, RoundId};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

/// This many of the newest rounds are tracked, to recognize late bundles.
const MAX_TRACKED_ROUND_COUNT: usize = 256;
/// A round's bundles are forwarded once they reach this size, which bounds the memory.
const MAX_BUFFERED_ROUND_BYTES: usize = 16 << 20;
/// A relay waits for this fraction of the bypass timeout, so that a failed source does not make the
/// others look late.
const TIMEOUT_DIVISOR: u32 = 3;

#[derive(Default)]
pub(super) struct Relay {
    /// No round waits for these sources until they are on time again.
    late_sources: BTreeSet<ShardId>,
    arrivals: BTreeMap<RoundId, Arrivals>,
    buffers: BTreeMap<RoundId, RoundBuffer>,
}

#[derive(Default)]
struct Arrivals {
    /// When the first bundle to forward arrived.
    start_time: Option<MonotonicTime>,
    sources: BTreeSet<ShardId>,
}

#[derive(Default)]
struct RoundBuffer {
    /// With the target of each.
    bundles: Vec<(NodeId, ExchangeBundle)>,
    byte_count: usize,
}

impl Relay {
    /// A relay cannot observe a source that fails in a round that takes the direct path.
    pub fn mark_sources_late(&mut self, sources: &[ShardId]) {
        self.late_sources.extend(sources);
    }

    /// Each sender chooses its own path. One that sent directly has nothing to forward.
    pub fn record_direct_bundle(&mut self, bundle: &ExchangeBundle) {
        self.record_arrival(bundle);
    }

    pub fn insert_bundle(
        &mut self,
        target: NodeId,
        bundle: ExchangeBundle,
        now: MonotonicTime,
        bypass_timeout: Duration,
    ) {
        if let Some(arrivals) = self.record_arrival(&bundle)
            && now - *arrivals.start_time.get_or_insert(now) < bypass_timeout / TIMEOUT_DIVISOR
        {
            bundle.sources.iter().for_each(|source| _ = self.late_sources.remove(source));
        }
        let buffer = self.buffers.entry(bundle.round).or_default();
        buffer.byte_count += size_of::<ExchangeBundle>() + bundle.payload.len();
        buffer.bundles.push((target, bundle));
    }

    /// Takes each round that lacks only late sources, is full, or has reached its timeout.
    pub fn take_due_bundles<'a>(
        &mut self,
        now: MonotonicTime,
        bypass_timeout: Duration,
        get_sources: impl Fn(BlockNumber) -> &'a BTreeSet<ShardId>,
    ) -> Vec<(NodeId, ExchangeBundle)> {
        let is_due = |round: &RoundId, buffer: &mut RoundBuffer| {
            let Some(Arrivals { start_time: Some(start_time), sources }) = self.arrivals.get(round)
            else {
                return true;
            };
            let mut missing_sources = get_sources(round.block).difference(sources);
            if now - *start_time >= bypass_timeout / TIMEOUT_DIVISOR {
                self.late_sources.extend(&mut missing_sources);
            }
            missing_sources.all(|source| self.late_sources.contains(source))
                || buffer.byte_count >= MAX_BUFFERED_ROUND_BYTES
        };
        self.buffers.extract_if(.., is_due).flat_map(|(_, buffer)| buffer.bundles).collect()
    }

    /// Returns `None` for a round that is too old to be tracked.
    fn record_arrival(&mut self, bundle: &ExchangeBundle) -> Option<&mut Arrivals> {
        self.arrivals.entry(bundle.round).or_default().sources.extend(&bundle.sources);
        if self.arrivals.len() > MAX_TRACKED_ROUND_COUNT {
            self.arrivals.pop_first();
        }
        self.arrivals.get_mut(&bundle.round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(90);

    fn create_bundle(block: u64, source: u16) -> ExchangeBundle {
        ExchangeBundle {
            round: RoundId { block: BlockNumber(block), step: 1 },
            sources: vec![ShardId(source)],
            destinations: vec![ShardId(2)],
            layout: Vec::new(),
            payload: Default::default(),
            is_subscribed: false,
        }
    }

    /// Inserts `bundle` at `time_millis`, and returns the number of bundles forwarded then.
    fn poll_relay(relay: &mut Relay, time_millis: u64, bundle: Option<ExchangeBundle>) -> usize {
        let now = MonotonicTime(Duration::from_millis(time_millis));
        if let Some(bundle) = bundle {
            relay.insert_bundle(NodeId(1), bundle, now, TIMEOUT);
        }
        let sources = [ShardId(0), ShardId(1)].into();
        relay.take_due_bundles(now, TIMEOUT, |_| &sources).len()
    }

    #[test]
    fn round_is_forwarded_when_all_sources_have_arrived() {
        let mut relay = Relay::default();
        assert_eq!(poll_relay(&mut relay, 0, Some(create_bundle(1, 0))), 0);
        assert_eq!(poll_relay(&mut relay, 5, Some(create_bundle(1, 1))), 2);
    }

    #[test]
    fn source_that_sent_directly_is_not_awaited() {
        let mut relay = Relay::default();
        relay.record_direct_bundle(&create_bundle(1, 0));
        assert_eq!(poll_relay(&mut relay, 0, Some(create_bundle(1, 1))), 1);
    }

    #[test]
    fn late_source_costs_one_timeout_until_it_is_on_time_again() {
        let mut relay = Relay::default();
        assert_eq!(poll_relay(&mut relay, 0, Some(create_bundle(1, 0))), 0);
        assert_eq!(poll_relay(&mut relay, 29, None), 0);
        assert_eq!(poll_relay(&mut relay, 30, None), 1);
        assert_eq!(poll_relay(&mut relay, 100, Some(create_bundle(1, 1))), 1);

        assert_eq!(poll_relay(&mut relay, 200, Some(create_bundle(2, 0))), 1);
        assert_eq!(poll_relay(&mut relay, 205, Some(create_bundle(2, 1))), 1);
        assert_eq!(poll_relay(&mut relay, 400, Some(create_bundle(3, 0))), 0);
    }

    #[test]
    fn buffered_rounds_and_bytes_are_bounded() {
        let mut relay = Relay::default();
        let payload = vec![0; MAX_BUFFERED_ROUND_BYTES].into();
        let large_bundle = ExchangeBundle { payload, ..create_bundle(1, 0) };
        assert_eq!(poll_relay(&mut relay, 0, Some(large_bundle)), 1);
        for block in 2..1000 {
            poll_relay(&mut relay, 0, Some(create_bundle(block, 0)));
        }
        assert_eq!(relay.arrivals.len(), MAX_TRACKED_ROUND_COUNT);
        assert_eq!(relay.buffers.len(), MAX_TRACKED_ROUND_COUNT);
        assert_eq!(poll_relay(&mut relay, 0, Some(create_bundle(1, 1))), 1);
    }
}
