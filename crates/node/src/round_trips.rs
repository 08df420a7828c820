//! Measures the round trip to each other row, for the flush deadline and the timeouts.
//!
//! Timestamps and their echoes travel only in frames that are sent anyway. The estimates are minima,
//! so they show distance and not load. See `journal/regions.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mergeledger_protocol::peer::PeerMessage;
use mergeledger_types::{MonotonicTime, NodeId};

use crate::sequencer_view::SequencerView;

/// The time between two timestamps to one peer, and so the longest measurable round trip.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Enough to outlast a slow machine until the routes substitute it. A longer path shows only after these.
const SAMPLE_COUNT: usize = 6;

#[derive(Default)]
pub(crate) struct RoundTrips {
    peers: BTreeMap<NodeId, PeerTimes>,
    /// Of the other rows, each to its nearest node that is not substituted.
    by_row: BTreeMap<u8, Duration>,
}

#[derive(Default)]
struct PeerTimes {
    send_time: Option<MonotonicTime>,
    /// The peer's timestamp that awaits its echo, and its arrival time.
    received: Option<(Duration, MonotonicTime)>,
    samples: VecDeque<Duration>,
}

impl RoundTrips {
    /// Appends what is due for `peer` to the `messages` of its next frame.
    pub fn append_messages(
        &mut self,
        now: MonotonicTime,
        peer: NodeId,
        messages: &mut Vec<PeerMessage>,
    ) {
        let times = self.peers.entry(peer).or_default();
        if times.send_time.is_none_or(|time| now - time >= SAMPLE_INTERVAL) {
            times.send_time = Some(now);
            messages.push(PeerMessage::Timestamp(now.0));
        }
        if let Some((timestamp, arrival_time)) = times.received.take() {
            messages.push(PeerMessage::Echo { timestamp, hold_duration: now - arrival_time });
        }
    }

    pub fn handle_timestamp(&mut self, now: MonotonicTime, peer: NodeId, timestamp: Duration) {
        self.peers.entry(peer).or_default().received = Some((timestamp, now));
    }

    /// Ignores the echo of an earlier timestamp, which may be of an earlier process. Also ignores a sample
    /// above `SAMPLE_INTERVAL`: it shows an outage of a rarely used link, and no later one may replace it.
    pub fn handle_echo(
        &mut self,
        now: MonotonicTime,
        peer: NodeId,
        timestamp: Duration,
        hold_duration: Duration,
    ) {
        let (times, send_time) = (self.peers.entry(peer).or_default(), MonotonicTime(timestamp));
        let sample = (now - send_time).saturating_sub(hold_duration);
        if times.send_time == Some(send_time) && sample <= SAMPLE_INTERVAL {
            times.samples.truncate(SAMPLE_COUNT - 1);
            times.samples.push_front(sample);
        }
    }

    pub fn update_rows(&mut self, own_node: NodeId, feed: &SequencerView) {
        let find_row = |node| feed.config.find_node(node).map(|record| record.row);
        let own_row = find_row(own_node);
        self.by_row.clear();
        for (&peer, times) in self.peers.iter().filter(|(it, _)| !feed.routes.is_substituted(**it))
        {
            if let Some(row) = find_row(peer).filter(|&row| Some(row) != own_row)
                && let Some(&sample) = times.samples.iter().min()
            {
                self.by_row.entry(row).and_modify(|min| *min = sample.min(*min)).or_insert(sample);
            }
        }
    }

    /// Returns zero for this node's row, and before the first sample.
    pub fn get_row_round_trip(&self, row: u8) -> Duration {
        self.by_row.get(&row).copied().unwrap_or_default()
    }

    pub fn get_max_round_trip(&self) -> Duration {
        self.by_row.values().copied().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn echo_after_an_outage_is_no_sample() {
        for (delay_millis, expected_count) in [(30, 1), (3_000, 0)] {
            let (mut round_trips, peer) = (RoundTrips::default(), NodeId(2));
            round_trips.append_messages(MonotonicTime::default(), peer, &mut Vec::new());
            let now = MonotonicTime(Duration::from_millis(delay_millis));
            round_trips.handle_echo(now, peer, Duration::ZERO, Duration::ZERO);
            assert_eq!(round_trips.peers[&peer].samples.len(), expected_count);
        }
    }
}
