//! Detects that the leader has become slow without being silent, which no election would end.
//!
//! Commits are compared with the fastest one of the same leader. If the whole group is slow, the
//! leadership therefore moves once, and stays with the successor.

use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// A slow commit takes this much longer than twice the fastest one.
const SLOW_COMMIT_MARGIN: Duration = Duration::from_millis(50);
const MAX_SLOW_COMMIT_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct CommitTimer {
    /// The index and the proposal time of the one entry that is being timed.
    sample: Option<(u64, MonotonicTime)>,
    min_duration: Option<Duration>,
    /// Consecutive.
    slow_commit_count: u32,
}

impl CommitTimer {
    pub fn record_proposal(&mut self, now: MonotonicTime, index: u64) {
        self.sample.get_or_insert((index, now));
    }

    pub fn record_commit(&mut self, now: MonotonicTime, committed_index: u64) {
        let sample = self.sample.take_if(|(index, _)| *index <= committed_index);
        let Some(duration) = sample.map(|(_, proposal_time)| now - proposal_time) else { return };
        let min_duration =
            *self.min_duration.insert(self.min_duration.unwrap_or(duration).min(duration));
        let is_slow = duration > min_duration * 2 + SLOW_COMMIT_MARGIN;
        self.slow_commit_count = if is_slow { self.slow_commit_count + 1 } else { 0 };
    }

    pub fn is_leader_slow(&self) -> bool {
        self.slow_commit_count >= MAX_SLOW_COMMIT_COUNT
    }
}
