//! The messages of a sweep pass, as consecutive postcard records.

use mergeledger_types::{AccountId, AssetId, RefusalReason, Sweep};
use serde::{Deserialize, Serialize};

#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

#[derive(Serialize, Deserialize)]
pub enum DemandRecord {
    /// The source may gain from another pass, or has left a grant that another shard may gain from.
    /// It tells every shard, so all take the same passes.
    NeedsPass,
    /// What the source's sweeps took of one grant of the previous pass.
    Used {
        demand_index: u32,
        amount: u64,
    },
    Demand(SweepDemand),
    /// Only in the first pass. Those of one debit demand are in the order of their sweeps.
    Run {
        demand_index: u32,
        run: SweepRun,
    },
    /// An unfinished sweep, for the coordinator of the [serial pass](super::serial).
    Sweep(Sweep),
    /// What that pass adds to a sweep. These are in the order of the destination's `Sweep` records.
    SweptAmount(u64),
}

/// Consecutive sweeps of one debit demand with equal `to` and `keep`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SweepRun {
    pub to: AccountId,
    pub keep: u64,
    /// Saturated, like that of a demand.
    pub total: u64,
}

/// All sweeps of one shard for one account, asset and side.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SweepDemand {
    /// Among the source's demands of the pass.
    pub demand_index: u32,
    pub account: AccountId,
    pub asset: AssetId,
    pub is_credit: bool,
    /// Saturated, which still exceeds or equals every allowance.
    pub total: u64,
    pub min_keep: u64,
    pub sweep_count: u32,
}

#[derive(Serialize, Deserialize)]
pub enum GrantRecord {
    /// The owner cannot predict what the sweeps take of its grants. It tells every shard, and only in
    /// the first pass.
    NeedsUsedAmounts,
    /// What the sweeps from the owner's accounts credit to `account`, unless any owner sends
    /// `NeedsUsedAmounts`.
    Credit {
        account: AccountId,
        amount: u64,
    },
    Grant {
        demand_index: u32,
        grant: Result<SweepGrant, RefusalReason>,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SweepGrant {
    pub amount: u64,
    /// What the floor or ceiling and the cap allowed before this pass's grants.
    pub unused_allowance: u64,
    /// The balance before this pass's grants, without the credits of sweeps, or 0 if it is negative.
    pub balance: u64,
    /// The sum of this pass's grants to shards of higher priority.
    pub preceding_amount: u64,
    /// The sum of this pass's grants to all other shards, unless none of them has a demand.
    pub other_amount: Option<u64>,
}

impl SweepGrant {
    /// Returns what a sweep with `keep` can take of this debit grant, up to `max_amount`.
    pub fn compute_funds(&self, keep: u64, max_amount: u64) -> u64 {
        #[cfg(feature = "planted-bugs")]
        let keep = if is_planted(PlantedBug::SweepIgnoresKeep) { 0 } else { keep };
        // The shards of higher priority may use their whole grants.
        let min_balance = self.balance.saturating_sub(self.preceding_amount);
        max_amount.min(self.amount).min(min_balance.saturating_sub(keep))
    }

    pub fn subtract_debit(&mut self, amount: u64) {
        self.balance -= amount;
        self.subtract_credit(amount);
    }

    pub fn subtract_credit(&mut self, amount: u64) {
        self.amount -= amount;
        self.unused_allowance -= amount;
    }
}
