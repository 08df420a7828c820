//! What releases of held funds do to the payers of their holds.
//!
//! A release restores a daily or monthly amount only if the hold is counted in it, which depends on
//! the hold's time and on the account. So a `Void` demand only asks the owner for the
//! start of each amount. The requester then merges all releases of that demand into one
//! [`HeldChange`], and sends it with its releases. A hot account costs its owner one record per shard.
//!
//! The owner applies these changes at the end of the block. They can only raise its allowances.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// See [`mergeledger_types::PeriodUsage::compute_debit_starts`].
pub type DebitStarts = [Option<u64>; 2];

/// What one committed settlement releases of its hold.
#[derive(Clone, Copy)]
pub struct HoldRelease {
    pub released: u64,
    /// The time of the hold's block.
    pub placed_at_micros: u64,
}

/// The sum of releases of one account's holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldChange {
    pub released: u64,
    /// The part of `released` that is counted in the day's debits, and that in the month's.
    pub restored: [u64; 2],
}

impl HeldChange {
    pub fn new(release: HoldRelease, starts: DebitStarts) -> Self {
        let HoldRelease { released, placed_at_micros } = release;
        let is_counted = |start: Option<u64>| start.is_some_and(|start| placed_at_micros >= start);
        let restored = starts.map(|start| if is_counted(start) { released } else { 0 });
        Self { released, restored }
    }

    /// Returns `None` on overflow, which settlements of one account's holds cannot cause.
    pub fn add_change(self, other: Self) -> Option<Self> {
        let add_restored = |index: usize| self.restored[index].checked_add(other.restored[index]);
        Some(Self {
            released: self.released.checked_add(other.released)?,
            restored: [add_restored(0)?, add_restored(1)?],
        })
    }
}

/// The requester's state. Its keys are indices of `Void` demands.
#[derive(Default)]
pub struct HeldChanges {
    /// Lacks the accounts without a daily or monthly debit cap.
    starts: BTreeMap<u32, DebitStarts>,
    unsent_changes: BTreeMap<u32, HeldChange>,
}

impl HeldChanges {
    pub fn set_starts(&mut self, demand_index: u32, starts: DebitStarts) {
        self.starts.insert(demand_index, starts);
    }

    /// Requires that the first pass's grants are decoded, and have not refused the demand.
    pub fn add_release(&mut self, demand_index: u32, release: HoldRelease) {
        let starts = self.starts.get(&demand_index).copied().unwrap_or_default();
        let sum = self.unsent_changes.entry(demand_index).or_default();
        *sum = (sum.add_change(HeldChange::new(release, starts)))
            .expect("settlements take at most the held amount of their account");
    }

    pub fn take_changes(&mut self) -> BTreeMap<u32, HeldChange> {
        std::mem::take(&mut self.unsent_changes)
    }
}
