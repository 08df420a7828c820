//! Whether the cluster may have stood still, for a node that becomes the leader.
//!
//! A gap in the leader's pushes may be this node's own fault, or a standstill of the cluster. Later
//! pushes do not decide that, because a resumed node reads old ones. A barrier or a cut that confirms a
//! later time does, because a leader starts neither while it requires a head.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// Half of a restore's watch, which can start a few seconds before the standstill if heads are slow.
pub(super) const MAX_STANDSTILL_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct StandstillDetector {
    last_push_time: Option<MonotonicTime>,
    /// The end of the last gap of `MAX_STANDSTILL_DURATION`, or of the time before the first push.
    gap_end_time: MonotonicTime,
}

impl StandstillDetector {
    /// Call it in each poll, before a leader's role can start.
    pub fn detect_gap(&mut self, now: MonotonicTime, last_push_time: Option<MonotonicTime>) {
        if self.last_push_time.is_none_or(|time| now - time >= MAX_STANDSTILL_DURATION) {
            self.gap_end_time = now;
        }
        self.last_push_time = last_push_time;
    }

    /// `confirmation_time` is the result of [`crate::Sequencer::get_confirmation_time`].
    pub fn is_standstill_possible(&self, confirmation_time: Option<MonotonicTime>) -> bool {
        confirmation_time.is_none_or(|time| time < self.gap_end_time)
    }
}
