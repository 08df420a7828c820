//! The node's side of the archive's heads: it runs attempts and probes, and obeys their result.

use mergeledger_protocol::archive::LedgerState;
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime};

use super::Sequencer;
use crate::{HeadAttempt, HeadResult};

impl Sequencer {
    /// For a node with an archive. Must precede the first poll.
    pub fn enable_heads(&mut self) {
        self.context.has_archive = true;
    }

    /// Call it after each poll, unless an attempt is running.
    pub fn take_head_attempt(&mut self) -> Option<HeadAttempt> {
        let probe = self.prober.take_probe();
        self.leader.as_mut().map_or(probe, |leader| leader.heads.take_attempt())
    }

    pub fn handle_head_result(&mut self, now: MonotonicTime, result: HeadResult) {
        self.context.now = now;
        if let Some(report) = self.prober.create_report(now, &result) {
            self.send_to_leader(report);
        } else if let Some(leader) = &mut self.leader {
            leader.heads.handle_result(now, result);
            self.schedule_poll();
        }
    }

    pub(super) fn poll_prober(&mut self) {
        match (&self.leader, self.follower.get_state()) {
            (Some(leader), _) if leader.heads.is_archive_unusable(&self.context) => {
                self.prober.start_backoff(self.context.now)
            }
            (None, Some(state)) => self.prober.poll_probes(&mut self.context, state),
            _ => {}
        }
    }

    /// After a gap, a member requests a barrier, because the next cut may be late or halted.
    pub(super) fn poll_standstill_detector(&mut self) {
        let now = self.context.now;
        self.standstill_detector.detect_gap(now, self.router.get_last_push_time());
        if self.is_standstill_possible()
            && self.voter.get_member().is_some()
            && self.has_feed()
            && self.get_ledger_state().owns_lineage()
            && self.follower.get_state().is_some_and(|state| state.archive.head_number > 0)
        {
            self.current_blocks.push_confirmation(now, self.context.limits.keepalive_interval);
        }
    }

    pub(super) fn is_standstill_possible(&self) -> bool {
        self.standstill_detector.is_standstill_possible(self.get_confirmation_time())
    }

    /// Reports the last block that this node's audit has found restorable. Only a leader's counts.
    pub fn record_audit(&mut self, block: BlockNumber) {
        if let Some(leader) = &mut self.leader {
            leader.heads.set_audited_block(block);
        }
    }

    pub fn get_ledger_state(&self) -> LedgerState {
        self.follower.get_state().map(|it| it.ownership.get_ledger_state()).unwrap_or_default()
    }

    /// Returns the lineage if the node may add blocks, checkpoints and restore points to it.
    pub fn find_upload_lineage(&self) -> Option<Lineage> {
        self.follower.get_state().filter(|state| state.ownership.permits_uploads())?.lineage
    }

    /// Returns the lineage if the node may verify and repair its recorded history in the archive.
    pub fn find_owned_lineage(&self) -> Option<Lineage> {
        self.follower.get_state()?.lineage.filter(|_| self.get_ledger_state().owns_lineage())
    }

    pub(super) fn find_head_error(&self) -> Option<String> {
        self.leader.as_ref()?.heads.find_error().cloned()
    }
}
