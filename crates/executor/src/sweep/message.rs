//! The messages of a sweep pass, as consecutive postcard records.

use mergeledger_types::{AccountId, AssetId, RefusalReason};
use serde::{Deserialize, Serialize};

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
}

/// With the index of its demand.
pub type GrantRecord = (u32, Result<SweepGrant, RefusalReason>);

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
