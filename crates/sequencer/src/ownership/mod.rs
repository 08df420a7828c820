//! Decides whether this copy of the cluster still owns its lineage. See `journal/heads-and-seals.md`.
//!
//! The leader's [`writer`] starts an [`attempt`] per second, and turns its result into an entry. So an
//! end is as durable as a block, and a deposed leader, whose log lacks its successor's heads, cannot
//! commit one. Every other node's [`prober`] reports a seal, and whether it can use the archive.

mod attempt;
mod prober;
mod standstill;
mod writer;

use std::sync::Arc;

use mergeledger_protocol::archive::{LedgerEnd, LedgerState};
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::rules::MAX_DEFERRAL_COUNT;
use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};

pub use self::attempt::{HeadAttempt, HeadResult};
pub(crate) use self::prober::ArchiveProber;
pub(crate) use self::standstill::StandstillDetector;
pub(crate) use self::writer::HeadWriter;
use crate::state::State;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ownership {
    head_check: HeadCheck,
    /// Set by `backup seal`. No later block has an outcome.
    final_block: Option<BlockNumber>,
    end: Option<LedgerEnd>,
}

/// Whether the current generation is known to continue the archive's newest head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum HeadCheck {
    #[default]
    Passed,
    Pending,
    /// An operator has declared the archive gone, so the next head needs no predecessor.
    Waived,
}

impl Ownership {
    pub fn get_ledger_state(self) -> LedgerState {
        match self {
            Self { end: Some(end), .. } => LedgerState::Ended(end),
            Self { head_check: HeadCheck::Pending, .. } => LedgerState::AwaitingHead,
            Self { final_block: Some(block), .. } => LedgerState::Sealing { block },
            Self { final_block: None, .. } => LedgerState::Open,
        }
    }

    pub fn accepts_operations(self) -> bool {
        self.get_ledger_state() == LedgerState::Open
    }

    /// After a waiver, the archive may belong to another copy of the cluster until a head is written.
    pub fn permits_uploads(self) -> bool {
        self.head_check == HeadCheck::Passed && self.get_ledger_state().owns_lineage()
    }

    pub fn permits_cut(self, cut: &Cut) -> bool {
        self.accepts_operations()
            || (cut.ranges.is_empty() && self.get_ledger_state().owns_lineage())
    }

    pub fn end_ledger(&mut self, end: LedgerEnd) {
        self.end.get_or_insert(end);
    }

    pub fn require_head(&mut self) {
        self.head_check = HeadCheck::Pending;
    }

    pub fn waive_head_check(&mut self) {
        self.head_check = HeadCheck::Waived;
    }
}

/// For a recovered `state`, because all logs that the recovery has seen may be old. `has_archive`
/// is the setting of this node.
pub(crate) fn require_head_check(state: &mut State, has_archive: bool) {
    let head_check = &mut state.ownership.head_check;
    if has_archive || (state.archive.head_number > 0 && *head_check != HeadCheck::Waived) {
        *head_check = HeadCheck::Pending;
    }
}

pub(crate) fn record_head(state: &mut State, number: u64) {
    let previous_number = state.archive.head_number;
    assert!(number > previous_number, "head {number} follows head {previous_number}");
    Arc::make_mut(&mut state.archive).head_number = number;
    state.ownership.head_check = HeadCheck::Passed;
}

/// All later cuts are empty. The first of them decide the deferred payments.
pub(crate) fn start_sealing(state: &mut State) -> Result<(), String> {
    if state.archive.head_number == 0 || state.ownership.head_check != HeadCheck::Passed {
        return Err("the ledger has no working archive, so it cannot be sealed".to_owned());
    }
    let block = state.last_block + u64::from(MAX_DEFERRAL_COUNT);
    let block = *state.ownership.final_block.get_or_insert(block);
    let requested_block = &mut Arc::make_mut(&mut state.archive).requested_block;
    *requested_block = block.max(*requested_block);
    Ok(())
}
