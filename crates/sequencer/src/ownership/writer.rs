//! When the leader attempts a head, when it may cut, and when it hands over to a node with the archive.
//!
//! Cuts wait for an attempt, but not for its success, so an archive outage halts no running cluster.
//! They need a written head only if a seal is likely: after a standstill that a restore could take for
//! a stop, and after a corrupt head that this cluster may not have written.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_protocol::archive::{LedgerEnd, LedgerState, Seal};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use super::HeadCheck;
use super::attempt::{HeadAttempt, HeadResult, Outcome};
use super::standstill::MAX_STANDSTILL_DURATION;
use crate::context::Context;
use crate::message::Leadership;
use crate::state::{Entry, State};

pub(super) const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// A cut needs an attempt that started within this time. So one from before a pause does not count.
pub(super) const MAX_ATTEMPT_AGE: Duration = Duration::from_secs(2);
/// Below `MAX_ATTEMPT_AGE - ATTEMPT_INTERVAL`, so that an archive that hangs delays no further cut.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(800);
/// A recovered leader succeeds only a head that has stayed the newest for this long. If its disks are
/// copies, the running original writes a head meanwhile, and so keeps the lineage.
const WATCH_DURATION: Duration = ATTEMPT_INTERVAL.saturating_mul(2);
/// A leader hands over once its attempts have failed for this long.
const FAILURE_HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// Or once none has ended for this long, and for `STALL_PROBE_COUNT` times the successor's probe.
const STALL_HANDOVER_TIMEOUT: Duration = MAX_ATTEMPT_AGE.saturating_mul(3);
/// An attempt has up to three times the requests of a probe. The margin keeps the leadership from
/// circling among equally slow nodes.
const STALL_PROBE_COUNT: u32 = 5;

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
    /// No cut is permitted until an attempt that started at this time or later has written a head.
    min_write_time: Option<MonotonicTime>,
    last_poll_time: MonotonicTime,
    /// When an attempt last reached the archive, or else when this leader started or resumed.
    contact_time: MonotonicTime,
    has_last_attempt_failed: bool,
    /// When each other node last reported that it reaches the archive, and that probe's duration.
    probe_times: BTreeMap<NodeId, (MonotonicTime, Duration)>,
}

impl HeadWriter {
    pub fn new(now: MonotonicTime, leadership: Leadership) -> Self {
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
            min_write_time: None,
            last_poll_time: now,
            contact_time: now,
            has_last_attempt_failed: false,
            probe_times: BTreeMap::new(),
        }
    }

    /// Requires a new head if this leader has stood still. Must precede [`Self::poll_attempts`].
    pub fn detect_standstill(&mut self, now: MonotonicTime, state: &State) {
        if now - std::mem::replace(&mut self.last_poll_time, now) >= MAX_STANDSTILL_DURATION {
            self.handle_standstill(now, state);
        }
        if state.ownership.head_check == HeadCheck::Waived {
            self.min_write_time = None;
        }
    }

    pub fn handle_standstill(&mut self, now: MonotonicTime, state: &State) {
        self.contact_time = now;
        if state.archive.head_number > 0 {
            self.min_write_time = Some(now);
        }
    }

    pub fn is_head_required(&self) -> bool {
        self.min_write_time.is_some()
    }

    /// `node` has read the newest head of this ledger's lineage.
    pub fn handle_probe_report(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        seal: Option<Seal>,
        duration: Duration,
    ) {
        self.end = self.end.or(seal.map(LedgerEnd::from));
        self.probe_times.insert(node, (now, duration));
    }

    pub fn is_archive_unusable(&self, context: &Context) -> bool {
        let timeout = match self.has_last_attempt_failed {
            true => FAILURE_HANDOVER_TIMEOUT,
            false => STALL_HANDOVER_TIMEOUT,
        };
        self.end.is_none() && (!context.has_archive || context.now - self.contact_time >= timeout)
    }

    /// Returns the nodes that have just reached the archive, if this leader cannot use it.
    pub fn list_successors(&mut self, context: &Context) -> Vec<NodeId> {
        self.probe_times.retain(|_, (time, _)| context.now - *time < MAX_ATTEMPT_AGE);
        let is_faster = |duration: Duration| {
            self.has_last_attempt_failed
                || !context.has_archive
                || context.now - self.contact_time >= duration.saturating_mul(STALL_PROBE_COUNT)
        };
        let probes = self.probe_times.iter().filter(|(_, (_, duration))| is_faster(*duration));
        let nodes = probes.map(|(&node, _)| node);
        if self.is_archive_unusable(context) { nodes.collect() } else { Vec::new() }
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
                leadership: Some(self.leadership),
                written_number: self.written_number,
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
        if leadership != Some(self.leadership) {
            return;
        }
        self.finished_start_time = self.finished_start_time.max(Some(start_time));
        self.has_last_attempt_failed = outcome.is_err();
        if outcome.is_ok() {
            self.contact_time = now;
        }
        let error = match outcome {
            Ok(Outcome::Written { number, pruning_error }) => {
                self.written_number = number;
                self.min_write_time.take_if(|time| start_time >= *time);
                pruning_error
            }
            Ok(Outcome::Ended(end)) => {
                self.end = Some(end);
                None
            }
            Ok(Outcome::CorruptHead(error)) => {
                self.min_write_time = self.min_write_time.max(Some(start_time));
                Some(error)
            }
            Ok(Outcome::Probed { .. }) => unreachable!("a probe has no leadership"),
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
    pub fn list_entries(&self, context: &Context, state: &State, is_cutting: bool) -> Vec<Entry> {
        // A slow attempt can list the tail of a block that this leader has cut meanwhile.
        let tail_end = (self.later_tail.filter(|&(_, block)| block > state.last_block))
            .map(|(head_number, block)| LedgerEnd::Superseded { head_number, block });
        let is_due = match (state.ownership.get_ledger_state(), self.end.or(tail_end)) {
            (LedgerState::Ended(_), _) => false,
            (_, Some(end)) => return vec![Entry::EndLedger(end)],
            (LedgerState::AwaitingHead, None) => !self.is_head_required(),
            // The entry shows the wait in every status, and lets an operator waive it.
            _ if self.is_head_required() => {
                let is_overdue =
                    !context.has_archive || self.finished_start_time >= self.min_write_time;
                let is_checked = state.ownership.head_check == HeadCheck::Passed;
                return Vec::from_iter((is_overdue && is_checked).then_some(Entry::RequireHead));
            }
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
