//! What releases of held funds do to the payers of their holds.
//!
//! A release restores a daily or monthly amount only if the hold is counted in it, which depends on
//! the hold's time and on the account. So a `Void` demand only asks the owner for the
//! start of each amount. The requester then merges all releases of that demand into one
//! [`HeldChange`], and sends it with its releases. A hot account costs its owner one record per shard.
//!
//! The owner applies these changes at the end of the block. They can only raise its allowances.

use mergeledger_types::compute_restored_amounts;
use serde::{Deserialize, Serialize};

use crate::sort::sort_by_radix;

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
        Self { released, restored: compute_restored_amounts(released, placed_at_micros, starts) }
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

/// The requester's state. Each entry starts with the index of a `Void` demand.
#[derive(Default)]
pub struct HeldChanges {
    /// Lacks the accounts without a daily or monthly debit cap.
    starts: Vec<(u32, DebitStarts)>,
    unsent_releases: Vec<(u32, HoldRelease)>,
}

impl HeldChanges {
    pub fn set_starts(&mut self, demand_index: u32, starts: DebitStarts) {
        self.starts.push((demand_index, starts));
    }

    /// Requires that the first pass's grants have not refused the demand.
    pub fn add_release(&mut self, demand_index: u32, release: HoldRelease) {
        self.unsent_releases.push((demand_index, release));
    }

    /// Returns the sum of the unsent releases of each demand. Demand indices are below `demand_count`.
    pub fn take_changes(&mut self, demand_count: u32) -> Vec<(u32, HeldChange)> {
        let mut releases = std::mem::take(&mut self.unsent_releases);
        if releases.is_empty() {
            return Vec::new();
        }
        sort_by_radix(&mut releases, demand_count, |entry| entry.0);
        sort_by_radix(&mut self.starts, demand_count, |entry| entry.0);
        let mut unread_starts = self.starts.iter().peekable();
        let sum_releases = |releases: &[(u32, HoldRelease)]| {
            let (demand_index, mut starts) = (releases[0].0, DebitStarts::default());
            while let Some(entry) = unread_starts.next_if(|entry| entry.0 <= demand_index) {
                starts = if entry.0 == demand_index { entry.1 } else { starts };
            }
            let mut changes = releases.iter().map(|entry| HeldChange::new(entry.1, starts));
            let sum = changes.try_fold(HeldChange::default(), HeldChange::add_change);
            (demand_index, sum.expect("settlements take at most the held amount of their account"))
        };
        releases.chunk_by(|left, right| left.0 == right.0).map(sum_releases).collect()
    }
}
