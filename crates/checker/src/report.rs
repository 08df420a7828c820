//! The result of a check: what was covered, and what was violated.

use std::fmt;

use serde::Serialize;

const MAX_LISTED_VIOLATION_COUNT: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CheckReport {
    pub event_count: u64,
    /// Distinct IDs, as are `refused_count`, `contended_count` and `unresolved_count`.
    pub committed_count: u64,
    pub refused_count: u64,
    /// Included in `refused_count`.
    pub contended_count: u64,
    /// IDs whose outcome or content the history does not determine.
    pub unresolved_count: u64,
    /// Accounts that an unresolved ID may have changed, or a settlement of a payment from before the
    /// opening state. Their state is not replayed.
    pub unchecked_account_count: u64,
    pub block_count: u64,
    /// Accounts in reads and scans that were compared with the replayed state.
    pub read_count: u64,
    pub lookup_count: u64,
    pub scan_count: u64,
    /// Files whose recorder did not finish. They may lack operations that the ledger decided.
    pub incomplete_files: Vec<String>,
    pub violation_count: u64,
    /// The first 100 violations.
    pub violations: Vec<Violation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: &'static str,
    pub kind: ViolationKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A lookup missed an outcome from a block that the client had seen.
    LostOutcome,
    /// A committed operation broke a floor, ceiling, cap, freeze or bound of a sweep, or named the wrong asset.
    LimitBroken,
    /// A scan's account count or balance sum differs from the replayed one.
    SupplyMismatch,
    /// One ID has two outcomes.
    ConflictingOutcomes,
    /// Two contents of one ID were accepted, or `id_conflict` was returned without a conflict.
    WrongIdConflict,
    /// An outcome belongs to no valid submission.
    PhantomOutcome,
    /// A read reflects a block older than one that the client had seen.
    StaleRead,
    /// A read differs from the replayed state at its block: a torn read, lost update or fork.
    WrongRead,
    /// An operation was refused although the block left enough allowance for it.
    UnjustifiedRefusal,
    /// A justified refusal names the wrong reason or account.
    WrongRefusalReason,
    /// A sweep moved less than its block left for it.
    ShortSweep,
    /// A committed settlement exceeds its parent's remainder or count limit, or its parent does not take it.
    ParentExceeded,
    /// A settlement has other legs, or another code or reference, than its request and its parent imply.
    WrongSettlement,
    /// A capture committed at or after the expiry of its hold.
    LateCapture,
    /// A hold was released as expired before its expiry.
    EarlyExpiry,
    /// A hold stayed open for too long after its expiry.
    LateExpiry,
}

impl ViolationKind {
    /// Returns whether an operation that the history lacks could explain such a violation.
    fn needs_complete_history(self) -> bool {
        !matches!(self, Self::LostOutcome | Self::ConflictingOutcomes | Self::StaleRead)
    }

    pub fn get_promise(self) -> &'static str {
        match self {
            Self::LostOutcome => "P1",
            Self::LimitBroken
            | Self::SupplyMismatch
            | Self::ParentExceeded
            | Self::WrongSettlement
            | Self::LateCapture
            | Self::EarlyExpiry => "P2",
            Self::ConflictingOutcomes => "P3/P5",
            Self::WrongIdConflict | Self::PhantomOutcome => "P3",
            Self::StaleRead => "P4",
            Self::WrongRead => "P1/P4/P5",
            Self::UnjustifiedRefusal
            | Self::WrongRefusalReason
            | Self::ShortSweep
            | Self::LateExpiry => "P6",
        }
    }
}

impl CheckReport {
    pub fn is_ok(&self) -> bool {
        self.violation_count == 0
    }

    pub(crate) fn add_violation(&mut self, kind: ViolationKind, message: fmt::Arguments<'_>) {
        if !self.incomplete_files.is_empty() && kind.needs_complete_history() {
            return;
        }
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATION_COUNT {
            let message = message.to_string();
            self.violations.push(Violation { promise: kind.get_promise(), kind, message });
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}: {}", self.promise, self.kind, self.message)
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = [
            ("events", self.event_count),
            ("blocks", self.block_count),
            ("committed", self.committed_count),
            ("refused", self.refused_count),
            ("contended", self.contended_count),
            ("unresolved", self.unresolved_count),
            ("unchecked accounts", self.unchecked_account_count),
            ("account reads", self.read_count),
            ("lookups", self.lookup_count),
            ("scans", self.scan_count),
        ];
        for (label, count) in counts {
            writeln!(formatter, "{label:<19} {count}")?;
        }
        for path in &self.incomplete_files {
            let note = "its recorder did not finish, so balances and refusals are not checked";
            writeln!(formatter, "{:<19} {path}: {note}", "incomplete")?;
        }
        write!(formatter, "{:<19} {}", "violations", self.violation_count)?;
        self.violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}
