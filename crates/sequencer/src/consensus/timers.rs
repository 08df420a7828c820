//! The timers of a Raft member, which replace the ticks of raft-rs.
//!
//! Deadlines need no periodic wake-up, and nothing consults the library's random timeout.

use std::collections::BTreeMap;

use mergeledger_types::MonotonicTime;

use crate::context::Context;
use crate::membership::{MemberId, Membership, is_majority};

/// A follower's or candidate's timers.
pub(super) struct ElectionTimer {
    pub last_leader_contact: Option<MonotonicTime>,
    deadline: MonotonicTime,
}

impl ElectionTimer {
    pub fn new(deadline: MonotonicTime) -> Self {
        Self { last_leader_contact: None, deadline }
    }

    /// Voters campaign in the order of `rank`, so that the first election rarely splits the vote.
    pub fn restart(&mut self, context: &Context, rank: usize) {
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
        let half_timeout = context.limits.election_timeout / 2;
        let retry_delay = half_timeout + context.draw_duration(half_timeout);
        context.poll_timer(&mut self.deadline, retry_delay)
    }
}

/// A leader's record of its traffic with one member.
#[derive(Default)]
pub(super) struct PeerTimes {
    pub last_send: MonotonicTime,
    pub last_response: Option<MonotonicTime>,
    /// The first request since the last response.
    pub first_unanswered_send: Option<MonotonicTime>,
    pub last_snapshot_send: MonotonicTime,
}

#[derive(Default)]
pub(super) struct PeerTable(BTreeMap<MemberId, PeerTimes>);

impl PeerTable {
    pub fn get_times(&mut self, id: MemberId) -> &mut PeerTimes {
        self.0.entry(id).or_default()
    }

    pub fn retain_members(&mut self, membership: &Membership) {
        self.0.retain(|&id, _| membership.find_member(id).is_some());
    }

    /// Measured from a request rather than from the last response, so that a pause of the leader
    /// itself is not held against its followers.
    pub fn is_responsive(&self, context: &Context, id: MemberId) -> bool {
        let unanswered_since = self.0.get(&id).and_then(|times| times.first_unanswered_send);
        unanswered_since.is_none_or(|time| context.now - time < context.limits.election_timeout)
    }

    pub fn has_quorum(&self, context: &Context, membership: &Membership) -> bool {
        membership.iter_voter_sets().all(|voters| {
            let responsive = voters.iter().filter(|voter| self.is_responsive(context, voter.id));
            is_majority(responsive.count(), voters.len())
        })
    }
}
