//! Extends the timeouts that would otherwise expire before distant voters can respond.
//!
//! A candidate requests votes once per term, so the time until a majority has responded is one round
//! trip, even if the candidate has abandoned that election. The measurement outlasts the member,
//! because a recovery may replace a generation before its second election. It affects timing only.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_types::MonotonicTime;

use crate::SequencerLimits;
use crate::context::Context;
use crate::membership::{MemberId, Membership};

/// A new group needs these for the pre-vote, the vote, the transfer of its state and the first commit.
const ELECTION_ROUND_TRIP_COUNT: u32 = 4;

/// The round trip to a majority in this process's last election or recovery. Zero if unknown.
#[derive(Clone, Copy, Default)]
pub(crate) struct VoteLatency(Duration);

impl VoteLatency {
    pub fn from_probes(round_trip: Duration, limits: &SequencerLimits) -> Self {
        Self(round_trip.min(get_max_round_trip(limits)))
    }

    /// Returns the greatest age of a probe whose response still counts.
    pub fn compute_status_lifetime(self, limits: &SequencerLimits) -> Duration {
        (limits.recovery_timeout + self.get_long_round_trip(limits)).min(get_max_round_trip(limits))
    }

    /// Returns the time without a leader after which a node takes part in recovery.
    pub fn compute_activity_timeout(self, limits: &SequencerLimits) -> Duration {
        limits.recovery_timeout + self.get_long_round_trip(limits) * ELECTION_ROUND_TRIP_COUNT
    }

    /// Returns zero if the default timeouts cover the round trip.
    fn get_long_round_trip(self, limits: &SequencerLimits) -> Duration {
        self.find_extended_timeout(limits).map_or(Duration::ZERO, |_| self.0)
    }

    /// Returns the round trip plus a margin, if that exceeds `election_timeout`.
    pub fn find_extended_timeout(self, limits: &SequencerLimits) -> Option<Duration> {
        Some(self.0 * 3 / 2).filter(|&timeout| timeout > limits.election_timeout)
    }

    /// Returns how long a leader waits for a follower's response.
    pub fn compute_response_timeout(self, limits: &SequencerLimits) -> Duration {
        self.find_extended_timeout(limits).unwrap_or(limits.election_timeout)
    }

    /// Returns the longest time between two campaigns. The shortest is half of it, which must cover
    /// the round trips of the pre-vote and the vote.
    pub fn compute_campaign_timeout(self, limits: &SequencerLimits) -> Duration {
        self.find_extended_timeout(limits).map_or(limits.election_timeout, |timeout| timeout * 3)
    }
}

struct VoteRound {
    request_time: MonotonicTime,
    responders: BTreeSet<MemberId>,
}

/// By term, a member's vote requests to which no majority has responded. Responses to earlier
/// pre-votes start new terms, so several can be pending.
#[derive(Default)]
pub(crate) struct VoteRounds(BTreeMap<u64, VoteRound>);

impl VoteRounds {
    pub fn record_request(&mut self, context: &Context, term: u64, candidate: MemberId) {
        self.discard_expired_rounds(context);
        let responders = BTreeSet::from([candidate]);
        self.0.entry(term).or_insert(VoteRound { request_time: context.now, responders });
    }

    /// Sets `context.vote_latency` once a majority of each voter set has granted or rejected the
    /// request of `term`.
    pub fn record_response(
        &mut self,
        context: &mut Context,
        term: u64,
        responder: MemberId,
        membership: &Membership,
    ) {
        self.discard_expired_rounds(context);
        let Some(round) = self.0.get_mut(&term) else { return };
        round.responders.insert(responder);
        if membership.has_majorities(|voter| round.responders.contains(&voter.id)) {
            context.vote_latency = VoteLatency(context.now - round.request_time);
            self.0.retain(|&other_term, _| other_term > term);
        }
    }

    fn discard_expired_rounds(&mut self, context: &Context) {
        let max_round_trip = get_max_round_trip(&context.limits);
        self.0.retain(|_, round| context.now - round.request_time < max_round_trip);
    }
}

/// A longer one counts as a pause. This also bounds the age of the revocations that probes supply.
fn get_max_round_trip(limits: &SequencerLimits) -> Duration {
    limits.recovery_timeout * 2
}
