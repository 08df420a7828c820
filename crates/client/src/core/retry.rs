//! Limits on how soon and how often a task is sent again.

use std::time::Duration;

use mergeledger_types::MonotonicTime;
use rand::Rng;
use rand::rngs::SmallRng;

/// Enough to visit each of three replicas.
const IMMEDIATE_RETRY_COUNT: u16 = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
const MAX_ARCHIVE_BACKOFF: Duration = Duration::from_secs(5);
const BUDGET_PERIOD: Duration = Duration::from_secs(3);
/// After a stall, the replicas of a shard are seen to serve again within this time of each other.
const STALL_GRACE_PERIOD: Duration = Duration::from_secs(1);

pub struct Backoff(pub SmallRng);

impl Backoff {
    /// Returns the delay after `attempt_count` failed attempts, or `None` to retry at once.
    pub fn draw_retry_delay(&mut self, attempt_count: u16) -> Option<Duration> {
        let exponent = attempt_count.checked_sub(IMMEDIATE_RETRY_COUNT + 1)?.min(8);
        Some(self.add_jitter((MIN_BACKOFF * (2 << exponent)).min(MAX_BACKOFF)))
    }

    /// Grows quickly, because retries share the credit with new operations, and outages are long.
    pub fn draw_archive_delay(&mut self, attempt_count: u16) -> Duration {
        let factor = 1 << (2 * attempt_count.min(8));
        self.add_jitter((MIN_BACKOFF * factor).min(MAX_ARCHIVE_BACKOFF))
    }

    /// Returns how long to send nothing to a node that has rejected work.
    pub fn draw_node_delay(&mut self, block_interval: Duration) -> Duration {
        self.add_jitter(block_interval.clamp(MIN_BACKOFF, MAX_BACKOFF) / 2)
    }

    fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration * self.0.random_range(50..=150) / 100
    }
}

/// Lets one shard resend its unanswered batches twice in a row, and then once per period.
#[derive(Clone, Default)]
pub struct RetryBudget {
    drain_time: MonotonicTime,
    round_time: MonotonicTime,
    stall_end_time: MonotonicTime,
}

impl RetryBudget {
    /// Records that no replica of the shard serves.
    pub fn record_stall(&mut self, now: MonotonicTime) {
        self.stall_end_time = now + STALL_GRACE_PERIOD;
    }

    pub fn has_recent_stall(&self, now: MonotonicTime) -> bool {
        now < self.stall_end_time
    }

    /// A round costs one unit, and covers every attempt that was in flight when it began.
    pub fn allow_retry(&mut self, now: MonotonicTime, attempt_time: MonotonicTime) -> bool {
        if attempt_time < self.round_time {
            return true;
        }
        let has_budget = self.drain_time - now <= BUDGET_PERIOD;
        if has_budget {
            self.drain_time = self.drain_time.max(now) + BUDGET_PERIOD;
            self.round_time = now;
        }
        has_budget
    }
}
