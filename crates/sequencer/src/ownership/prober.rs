//! When a node that does not lead reads the newest head, and what it reports to the leader.
//!
//! It reports a seal, and otherwise that it can replace a leader which cannot use the archive. It never
//! judges another copy's head, because its own state may lag behind the leader's.

use std::time::Duration;

use mergeledger_protocol::archive::LedgerState;
use mergeledger_types::MonotonicTime;

use super::attempt::{HeadAttempt, HeadResult, Outcome};
use super::writer::{ATTEMPT_INTERVAL, MAX_ATTEMPT_AGE};
use crate::context::Context;
use crate::message::Message;
use crate::state::State;

/// While the leader records heads. It may be writing them to a copy of this node's archive.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A probe only reads. Without this, the leadership would circle for as long as no node can write.
const CANDIDACY_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ArchiveProber {
    queued_probe: Option<HeadAttempt>,
    last_start_time: MonotonicTime,
    /// The last recorded head, and when this node first saw it recorded.
    recorded_head: (u64, MonotonicTime),
    backoff_end_time: MonotonicTime,
    is_awaiting_head: bool,
}

impl ArchiveProber {
    /// Queues a probe if one is due.
    pub fn poll_probes(&mut self, context: &mut Context, state: &State) {
        if !context.has_archive || state.lineage.is_none() || state.ownership.end.is_some() {
            return;
        }
        self.is_awaiting_head = state.ownership.get_ledger_state() == LedgerState::AwaitingHead;
        if self.recorded_head.0 != state.archive.head_number {
            self.recorded_head = (state.archive.head_number, context.now);
        }
        // A head is recorded together with the next cut.
        let overdue_time = self.recorded_head.1 + MAX_ATTEMPT_AGE + state.config.block_interval;
        let due_time = overdue_time.clamp(
            self.last_start_time + ATTEMPT_INTERVAL,
            self.last_start_time + IDLE_PROBE_INTERVAL,
        );
        if context.poll_deadline(due_time) {
            self.last_start_time = context.now;
            context.poll_deadline(context.now + ATTEMPT_INTERVAL);
            self.queued_probe = Some(HeadAttempt::new_probe(context.now, state));
        }
    }

    pub fn take_probe(&mut self) -> Option<HeadAttempt> {
        self.queued_probe.take()
    }

    /// Call it while this node leads, and cannot use the archive.
    pub fn start_backoff(&mut self, now: MonotonicTime) {
        self.backoff_end_time = now + CANDIDACY_BACKOFF;
    }

    /// Returns the message for the leader, if `result` is that of a probe with a finding.
    pub fn create_report(&self, now: MonotonicTime, result: &HeadResult) -> Option<Message> {
        let Ok(Outcome::Probed { lineage, seal }) = result.outcome else { return None };
        let duration = now - result.start_time;
        // A new leader's first cut waits for a slow archive, which only a halted ledger can ignore.
        let is_candidate =
            (duration < MAX_ATTEMPT_AGE || self.is_awaiting_head) && now >= self.backoff_end_time;
        let report = Message::ArchiveReached { lineage, seal, duration };
        (seal.is_some() || is_candidate).then_some(report)
    }
}
