//! When the leader attempts a head, and when it may cut.
//!
//! Cuts wait for an attempt, but never for its success, so an archive outage halts nothing.

use std::time::Duration;

use mergeledger_protocol::archive::{LedgerEnd, LedgerState};
use mergeledger_types::{BlockNumber, MonotonicTime};

use super::attempt::{HeadAttempt, HeadResult, Outcome};
use crate::context::Context;
use crate::message::Leadership;
use crate::state::{Entry, State};

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// A cut needs an attempt that started within this time. So one from before a pause does not count.
const MAX_ATTEMPT_AGE: Duration = Duration::from_secs(2);
/// Below `MAX_ATTEMPT_AGE - ATTEMPT_INTERVAL`, so that an archive that hangs delays no further cut.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(800);
/// A recovered leader succeeds only a head that has stayed the newest for this long. If its disks are
/// copies, the running original writes a head meanwhile, and so keeps the lineage.
const WATCH_DURATION: Duration = ATTEMPT_INTERVAL.saturating_mul(2);

pub(crate) struct HeadWriter {
    leadership: Leadership,
    next_attempt_time: MonotonicTime,
    /// Waits while the node runs an earlier one, and its timeout runs meanwhile.
    queued_attempt: Option<HeadAttempt>,
    last_start_time: Option<MonotonicTime>,
    /// The start of the newest attempt that has ended or timed out.
    finished_start_time: Option<MonotonicTime>,
    written_number: u64,
    audited_block: Option<BlockNumber>,
    end: Option<LedgerEnd>,
    /// The number of the last [`Outcome::Observed`], and the end of its watch.
    watched_head: Option<(u64, MonotonicTime)>,
    /// The fields of the last [`Outcome::LaterTail`].
    later_tail: Option<(u64, BlockNumber)>,
    error: Option<String>,
}

impl HeadWriter {
    pub fn new(leadership: Leadership) -> Self {
        Self {
            leadership,
            next_attempt_time: MonotonicTime::default(),
            queued_attempt: None,
            last_start_time: None,
            finished_start_time: None,
            written_number: 0,
            audited_block: None,
            end: None,
            watched_head: None,
            later_tail: None,
            error: None,
        }
    }

    /// Queues an attempt if one is due. Returns whether the attempts permit a cut now.
    pub fn poll_attempts(&mut self, context: &mut Context, committed: &State) -> bool {
        if !context.has_archive || committed.ownership.end.is_some() {
            return true;
        }
        if self.last_start_time > self.finished_start_time
            && self.last_start_time.is_some_and(|it| context.poll_deadline(it + ATTEMPT_TIMEOUT))
        {
            self.finished_start_time = self.last_start_time;
        }
        if context.poll_timer(&mut self.next_attempt_time, ATTEMPT_INTERVAL) {
            context.poll_deadline(context.now + ATTEMPT_TIMEOUT);
            self.last_start_time = Some(context.now);
            self.queued_attempt = Some(HeadAttempt {
                leadership: self.leadership,
                start_time: context.now,
                state: Box::new(committed.clone()),
                idle_number: (self.watched_head)
                    .and_then(|(number, end_time)| (context.now >= end_time).then_some(number)),
                #[cfg(feature = "planted-bugs")]
                accepts_any_head: context.limits.leader_accepts_any_head,
            });
        }
        self.finished_start_time.is_some_and(|time| context.now - time < MAX_ATTEMPT_AGE)
    }

    pub fn take_attempt(&mut self) -> Option<HeadAttempt> {
        self.queued_attempt.take()
    }

    pub fn handle_result(&mut self, now: MonotonicTime, result: HeadResult) {
        let HeadResult { leadership, start_time, outcome } = result;
        // The log of an earlier leadership lacks the heads of the leaders since then.
        if leadership != self.leadership {
            return;
        }
        self.finished_start_time = self.finished_start_time.max(Some(start_time));
        let error = match outcome {
            Ok(Outcome::Written { number, pruning_error }) => {
                self.written_number = number;
                pruning_error
            }
            Ok(Outcome::Ended(end)) => {
                self.end = Some(end);
                None
            }
            Ok(Outcome::Observed { number }) => {
                if self.watched_head.is_none_or(|(watched_number, _)| watched_number != number) {
                    self.next_attempt_time = now + WATCH_DURATION;
                    self.watched_head = Some((number, self.next_attempt_time));
                }
                None
            }
            Ok(Outcome::LaterTail { head_number, block }) => {
                self.later_tail = Some((head_number, block));
                None
            }
            Err(error) => Some(error),
        };
        if let (Some(error), None) = (&error, &self.error) {
            tracing::warn!(%error, "cannot write or prune the archive's heads");
        }
        self.error = error.map(|error| error.to_string());
    }

    pub fn set_audited_block(&mut self, block: BlockNumber) {
        self.audited_block = Some(block);
    }

    /// Returns the entries that `state` lacks. Most wait for a cut, to share its Raft round trip.
    pub fn list_entries(&self, state: &State, is_cutting: bool) -> Vec<Entry> {
        // A slow attempt can list the tail of a block that this leader has cut meanwhile.
        let tail_end = (self.later_tail.filter(|&(_, block)| block > state.last_block))
            .map(|(head_number, block)| LedgerEnd::Superseded { head_number, block });
        let is_due = match (state.ownership.get_ledger_state(), self.end.or(tail_end)) {
            (LedgerState::Ended(_), _) => false,
            (_, Some(end)) => return vec![Entry::EndLedger(end)],
            (LedgerState::AwaitingHead, None) => true,
            (LedgerState::Open | LedgerState::Sealing { .. }, None) => is_cutting,
        };
        let number = Some(self.written_number).filter(|&it| it > state.archive.head_number);
        let block = self.audited_block.filter(|&it| it != state.archive.audited_block);
        let entries = [number.map(Entry::RecordHead), block.map(Entry::RecordAudit)];
        entries.into_iter().flatten().filter(|_| is_due).collect()
    }

    pub fn find_error(&self) -> Option<&String> {
        self.error.as_ref()
    }
}
