//! The voters' median wall clock, which keeps a leader with a wrong clock from dating blocks.
//! See `journal/clocks.md`.
//!
//! A clock is stored as its *offset* from this process's monotonic clock, in microseconds.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_types::{MonotonicTime, NodeId};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::membership::{Member, MemberId};

/// Within this distance of the median the leader uses its own clock, which has no network jitter.
pub(crate) const MAX_CLOCK_DEVIATION: Duration = Duration::from_secs(1);
/// Within this distance of the reference, a clock may have drifted. A more distant one has jumped.
const MAX_DRIFT: Duration = Duration::from_millis(50);
/// Measured from the newest sample, so that a pause of this process discards nothing by itself.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub unix_micros: u64,
    pub receive_time: MonotonicTime,
}

impl ClockSample {
    pub fn get_offset(&self) -> i128 {
        compute_offset(self.unix_micros, self.receive_time)
    }
}

/// What a member sends with each message, besides its wall clock. All values are microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockReadings {
    pub monotonic_micros: u64,
    /// A lower bound on the recipient's monotonic clock, from its last message.
    pub min_recipient_micros: Option<u64>,
    /// See [`MemberClocks::read_reference`].
    pub reference_micros: Option<u64>,
}

/// The offsets that are consistent with a message. Their distance is its round trip, which includes
/// any pause of this process.
#[derive(Clone, Copy)]
struct OffsetBounds {
    min: i128,
    max: i128,
}

impl OffsetBounds {
    fn new(unix_micros: u64, min_send_micros: Option<u64>, now: MonotonicTime) -> Self {
        let max = i128::from(unix_micros) - i128::from(min_send_micros.unwrap_or(0));
        Self { min: compute_offset(unix_micros, now).min(max), max }
    }

    fn clamp_offset(self, offset: i128) -> i128 {
        offset.clamp(self.min, self.max)
    }
}

struct MemberSample {
    id: MemberId,
    receive_time: MonotonicTime,
    wall_offsets: OffsetBounds,
    min_monotonic_offset: i128,
}

#[derive(Default)]
pub(crate) struct MemberClocks {
    samples: BTreeMap<NodeId, MemberSample>,
    reference_offset: Option<i128>,
}

impl MemberClocks {
    pub fn create_readings(&self, context: &Context, recipient: Member) -> ClockReadings {
        let sample = self.samples.get(&recipient.node).filter(|it| it.id == recipient.id);
        ClockReadings {
            monotonic_micros: apply_offset(0, context.now),
            min_recipient_micros: sample
                .map(|it| apply_offset(it.min_monotonic_offset, context.now)),
            reference_micros: self.read_reference(context),
        }
    }

    /// Only the leader changes an existing reference, and only as far as its message contradicts it.
    pub fn record_readings(
        &mut self,
        now: MonotonicTime,
        (sender, is_leader): (Member, bool),
        unix_micros: u64,
        readings: ClockReadings,
    ) {
        let compute_bounds = |micros| OffsetBounds::new(micros, readings.min_recipient_micros, now);
        let sample = MemberSample {
            id: sender.id,
            receive_time: now,
            wall_offsets: compute_bounds(unix_micros),
            min_monotonic_offset: compute_offset(readings.monotonic_micros, now),
        };
        self.samples.retain(|_, sample| now - sample.receive_time < MAX_SAMPLE_AGE);
        self.samples.insert(sender.node, sample);
        if let Some(bounds) = readings.reference_micros.map(compute_bounds) {
            let offset = self.reference_offset.get_or_insert(bounds.min);
            if is_leader {
                *offset = bounds.clamp_offset(*offset);
            }
        }
    }

    /// Called when this member starts a generation.
    pub fn set_reference(&mut self, sample: ClockSample) {
        self.reference_offset = Some(sample.get_offset());
    }

    /// Returns the *reference*: the last median that a leader has computed, plus the time since.
    pub fn read_reference(&self, context: &Context) -> Option<u64> {
        Some(apply_offset(self.reference_offset?, context.now))
    }

    /// Makes the median of `voters` the reference. Returns this node's clock if it is near that median,
    /// and otherwise the median.
    ///
    /// Block time never decreases, so a time that is too late persists and one that is too early
    /// does not. Hence a voter without a sample counts as the reference, or else as
    /// `last_block_micros`, and only a majority of all voters can move block time ahead.
    pub fn update_estimate(
        &mut self,
        context: &Context,
        voters: &[Member],
        last_block_micros: u64,
    ) -> u64 {
        let own_offset = compute_offset(context.unix_micros, context.now);
        let reference =
            self.reference_offset.unwrap_or(compute_offset(last_block_micros, context.now));
        let find_offset = |voter: &Member| match voter.node == context.node {
            true => Some(own_offset),
            false => Some(self.samples.get(&voter.node)?.wall_offsets.clamp_offset(reference)),
        };
        let offsets = Vec::from_iter(voters.iter().filter_map(find_offset));
        let compute_median = |absent_offset| {
            let mut offsets = offsets.clone();
            offsets.resize(voters.len().max(1), absent_offset);
            offsets.sort_unstable();
            offsets[offsets.len() / 2]
        };
        let (min_median, median) = (compute_median(i128::MIN), compute_median(reference));
        // A real clock replaces the reference, which would drift with this node's monotonic clock.
        let get_distance = |offset: i128| offset.abs_diff(median);
        let candidates = offsets.iter().copied().filter(|&offset| {
            offset >= min_median && get_distance(offset) <= 2 * MAX_CLOCK_DEVIATION.as_micros()
        });
        let get_rank = |&offset: &i128| (get_distance(offset).max(MAX_DRIFT.as_micros()), offset);
        let median = candidates.min_by_key(get_rank).unwrap_or(median);
        self.reference_offset = Some(median);
        if median.abs_diff(own_offset) > MAX_CLOCK_DEVIATION.as_micros() {
            apply_offset(median, context.now)
        } else {
            context.unix_micros
        }
    }
}

fn compute_offset(micros: u64, time: MonotonicTime) -> i128 {
    i128::from(micros) - time.0.as_micros() as i128
}

fn apply_offset(offset: i128, time: MonotonicTime) -> u64 {
    (offset + time.0.as_micros() as i128).clamp(0, u64::MAX.into()) as u64
}
