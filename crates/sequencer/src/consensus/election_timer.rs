//! When a member campaigns, and when it ignores other candidates.
//!
//! This replaces the ticks of raft-rs. A deadline needs no periodic wake-up, and nothing consults
//! the library's random timeout, so a run is deterministic.

use mergeledger_types::MonotonicTime;

use crate::context::Context;

pub(super) struct ElectionTimer {
    pub last_leader_contact: Option<MonotonicTime>,
    deadline: MonotonicTime,
}

impl ElectionTimer {
    pub fn new(deadline: MonotonicTime) -> Self {
        Self { last_leader_contact: None, deadline }
    }

    /// Voters campaign in the order of `rank`, so that the first election rarely splits the vote.
    pub fn restart_timer(&mut self, context: &Context, rank: usize) {
        let timeout = context.limits.election_timeout;
        self.deadline = context.now + timeout + timeout / 8 * rank as u32;
    }

    /// While this holds the member ignores candidates, so one that was paused or cut off cannot
    /// depose a working leader.
    pub fn is_leader_alive(&self, context: &Context) -> bool {
        let lease = context.limits.election_timeout * 3 / 4;
        self.last_leader_contact.is_some_and(|time| context.now - time < lease)
    }

    pub fn poll_expiry(&mut self, context: &mut Context) -> bool {
        if !context.poll_deadline(self.deadline) {
            return false;
        }
        let half_timeout = context.vote_latency.compute_campaign_timeout(&context.limits) / 2;
        let retry_delay = half_timeout + context.draw_duration(half_timeout);
        context.poll_timer(&mut self.deadline, retry_delay)
    }
}
