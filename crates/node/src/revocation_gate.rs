//! Holds client requests until the node knows the revocations that could forbid them.
//!
//! A request for the ledger needs every revocation that was committed one [`REVOCATION_LEASE`] before
//! its arrival. The cuts of the node's own entries confirm that, and otherwise barriers, on demand.

use std::collections::VecDeque;
use std::time::Duration;

use mergeledger_protocol::client::{Query, REVOCATION_LEASE, Rejection, Request};
use mergeledger_sequencer::Sequencer;
use mergeledger_types::{MonotonicTime, Principal};

use crate::context::Context;
use crate::outgoing::ReplyAddress;
use crate::replica::can_report;

/// Beyond this much memory of held requests, further ones get `Overloaded`.
const MAX_HELD_BYTES: usize = 64 << 20;
/// Operators need a node's status and configuration most when no quorum can supply revocations. So a
/// starting node holds those requests only for this long.
const MAX_STARTUP_DELAY: Duration = Duration::from_secs(1);
/// A longer gap between two polls is a pause. The node then reads abandoned requests for as long again.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct ClientRequest {
    pub address: ReplyAddress,
    pub request: Request,
    pub arrival_time: MonotonicTime,
    pub was_held: bool,
}

#[derive(Default)]
pub(crate) struct RevocationGate {
    /// In order of arrival.
    held_requests: VecDeque<(Principal, ClientRequest)>,
    held_bytes: usize,
    first_poll_time: Option<MonotonicTime>,
    last_poll_time: Option<MonotonicTime>,
    /// The end of the last pause.
    resume_time: Option<MonotonicTime>,
}

impl RevocationGate {
    pub fn record_poll(&mut self, now: MonotonicTime) {
        self.first_poll_time.get_or_insert(now);
        if self.is_poll_overdue(now) {
            self.resume_time = Some(now);
        }
        self.last_poll_time = Some(now);
    }

    /// Returns whether a request that is read now may have waited in its socket during a pause.
    pub fn is_resuming(&self, now: MonotonicTime) -> bool {
        self.is_poll_overdue(now)
            || self.resume_time.is_some_and(|time| now - time < MIN_PAUSE_DURATION)
    }

    fn is_poll_overdue(&self, now: MonotonicTime) -> bool {
        self.last_poll_time.is_some_and(|time| now - time > MIN_PAUSE_DURATION)
    }

    /// Returns whether `request` may be served now. Otherwise it may wait, unless this is an error.
    pub fn check_request(
        &self,
        ClientRequest { request, arrival_time, was_held, .. }: &ClientRequest,
        sequencer: &mut Sequencer,
        context: &Context,
    ) -> Result<bool, Rejection> {
        match request {
            // The first reveals nothing, and the sequencer orders the others after any revocation.
            Request::Ping
            | Request::GetCurrentBlock
            | Request::Administer(_)
            | Request::AdministerAt { .. } => Ok(true),
            Request::GetStatus
            | Request::GetConfig
            | Request::GetTrace(_)
            | Request::PermitFounding
            | Request::Restore(_) => Ok(context.feed.is_registered()
                || sequencer.knows_all_revocations()
                || (self.first_poll_time)
                    .is_some_and(|time| context.has_elapsed(time, MAX_STARTUP_DELAY))),
            _ if !context.feed.is_registered() => Err(Rejection::Unavailable),
            Request::Query { .. }
            | Request::Submit { .. }
            | Request::GetAuditLog { .. }
            | Request::ReadLegacySettlements { .. } => {
                let is_confirmed = renew_lease(*arrival_time, sequencer, context);
                let timeout = context.limits.sequencer.request_timeout;
                // Like a batch in the intake, a held one outlasts an election.
                let is_held_batch = *was_held && matches!(request, Request::Submit { .. });
                let can_wait = || {
                    (is_held_batch || can_reach_leader(sequencer, context))
                        && !context.has_elapsed(*arrival_time, timeout)
                };
                if is_confirmed || can_wait() {
                    Ok(is_confirmed)
                } else {
                    Err(Rejection::Unavailable)
                }
            }
        }
    }

    pub fn hold_request(
        &mut self,
        principal: &Principal,
        request: ClientRequest,
    ) -> Result<(), Rejection> {
        if self.held_bytes >= MAX_HELD_BYTES {
            return Err(Rejection::Overloaded);
        }
        self.held_bytes += estimate_memory_bytes(&request.request);
        self.held_requests
            .push_back((principal.clone(), ClientRequest { was_held: true, ..request }));
        Ok(())
    }

    /// Takes the oldest held request if it must now be served or rejected.
    pub fn release_request(
        &mut self,
        sequencer: &mut Sequencer,
        context: &Context,
    ) -> Option<(Principal, ClientRequest)> {
        let (_, request) = self.held_requests.front()?;
        if self.check_request(request, sequencer, context) == Ok(false) {
            return None;
        }
        self.held_bytes -= estimate_memory_bytes(&request.request);
        self.held_requests.pop_front()
    }
}

/// Returns whether a request that arrived at `arrival_time` may get ledger data now.
pub(crate) fn renew_lease(
    arrival_time: MonotonicTime,
    sequencer: &mut Sequencer,
    context: &Context,
) -> bool {
    sequencer.request_confirmation(context.now, REVOCATION_LEASE / 2);
    sequencer.get_confirmation_time().is_some_and(|time| arrival_time < time + REVOCATION_LEASE)
}

/// Returns whether the answer to a barrier can be expected, also while a shard halts the cuts.
pub(crate) fn can_reach_leader(sequencer: &Sequencer, context: &Context) -> bool {
    can_report(context) || sequencer.can_confirm_config()
}

fn estimate_memory_bytes(request: &Request) -> usize {
    const OVERHEAD_BYTES: usize = 512;
    let list_bytes = match request {
        Request::Submit { batch, .. } => batch.len(),
        Request::Query {
            query: Query::FindPayments(ids) | Query::FindPaymentsWithHolds(ids),
            ..
        } => size_of_val(&ids[..]),
        Request::Query {
            query: Query::ReadAccounts(ids) | Query::ExportPayments { accounts: ids, .. },
            ..
        } => size_of_val(&ids[..]),
        Request::Restore(request) => mergeledger_protocol::extensible::encode(request).len(),
        _ => 0,
    };
    OVERHEAD_BYTES + list_bytes
}
