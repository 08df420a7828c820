//! Accounts, their limits, and per-asset totals.

use serde::{Deserialize, Serialize};

use crate::{AccountId, AssetId, PeriodLimits, PeriodLimitsPatch, PeriodUsage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub id: AccountId,
    pub asset: AssetId,
    /// Includes `held`. The ceiling bounds it.
    pub balance: i64,
    /// The sum of the remainders of the account's open holds.
    #[serde(default)]
    pub held: u64,
    pub limits: Limits,
    /// Opaque caller data.
    pub reference: u128,
    /// A read returns the usage at the time of its block.
    #[serde(default)]
    pub period_usage: PeriodUsage,
}

/// The initial state of an account. Its balance counts towards no cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountOpening {
    pub id: AccountId,
    pub asset: AssetId,
    pub balance: i64,
    pub limits: Limits,
    pub reference: u128,
}

impl From<AccountOpening> for Account {
    fn from(AccountOpening { id, asset, balance, limits, reference }: AccountOpening) -> Self {
        Self {
            id,
            asset,
            balance,
            held: 0,
            limits,
            reference,
            period_usage: PeriodUsage::default(),
        }
    }
}

impl Account {
    /// Creates an account without a reference or any usage.
    pub fn new(id: AccountId, asset: AssetId, balance: i64, limits: Limits) -> Self {
        AccountOpening { id, asset, balance, limits, reference: 0 }.into()
    }

    /// Returns `balance - held`, which the floor bounds.
    #[inline(always)]
    pub fn get_available(&self) -> i64 {
        self.balance.saturating_sub_unsigned(self.held)
    }

    /// Returns whether the floor bounds the available amount, and the ceiling the balance.
    pub fn is_within_limits(&self) -> bool {
        let available = self.balance.checked_sub_unsigned(self.held);
        available.is_some_and(|available| available >= self.limits.floor)
            && self.balance <= self.limits.ceiling
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Limits {
    pub floor: i64,
    pub ceiling: i64,
    /// Bounds the gross sum of one block's debits.
    pub debit_cap_per_block: Option<u64>,
    /// Bounds the gross sum of one block's credits.
    pub credit_cap_per_block: Option<u64>,
    pub debits_frozen: bool,
    pub credits_frozen: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub periods: PeriodLimits,
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Default for Limits {
    #[inline(always)]
    fn default() -> Self {
        Self {
            floor: 0,
            ceiling: i64::MAX,
            debit_cap_per_block: None,
            credit_cap_per_block: None,
            debits_frozen: false,
            credits_frozen: false,
            periods: PeriodLimits::default(),
        }
    }
}

/// `None` keeps a field. For a cap, `Some(None)` removes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LimitsPatch {
    pub floor: Option<i64>,
    pub ceiling: Option<i64>,
    #[serde(with = "cap_patch")]
    pub debit_cap_per_block: Option<Option<u64>>,
    #[serde(with = "cap_patch")]
    pub credit_cap_per_block: Option<Option<u64>>,
    pub debits_frozen: Option<bool>,
    pub credits_frozen: Option<bool>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub periods: PeriodLimitsPatch,
}

/// JSON has `null` for both `None` and `Some(None)`, so there a cap's removal is `"none"`.
pub(crate) mod cap_patch {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    type CapPatch<T> = Option<Option<T>>;

    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Cap<T> {
        None,
        #[serde(untagged)]
        Amount(T),
    }

    pub fn serialize<T: Copy + Serialize, S: Serializer>(
        patch: &CapPatch<T>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        if !output.is_human_readable() {
            return patch.serialize(output);
        }
        patch.map(|cap| cap.map_or(Cap::None, Cap::Amount)).serialize(output)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        input: D,
    ) -> Result<CapPatch<T>, D::Error> {
        if !input.is_human_readable() {
            return CapPatch::deserialize(input);
        }
        Ok(Option::deserialize(input)?.map(|cap| match cap {
            Cap::None => None,
            Cap::Amount(amount) => Some(amount),
        }))
    }
}

impl From<Limits> for LimitsPatch {
    /// Creates the patch that sets every field.
    fn from(limits: Limits) -> Self {
        Self {
            floor: Some(limits.floor),
            ceiling: Some(limits.ceiling),
            debit_cap_per_block: Some(limits.debit_cap_per_block),
            credit_cap_per_block: Some(limits.credit_cap_per_block),
            debits_frozen: Some(limits.debits_frozen),
            credits_frozen: Some(limits.credits_frozen),
            periods: limits.periods.into(),
        }
    }
}

impl Limits {
    pub fn apply_patch(self, patch: &LimitsPatch) -> Self {
        Self {
            floor: patch.floor.unwrap_or(self.floor),
            ceiling: patch.ceiling.unwrap_or(self.ceiling),
            debit_cap_per_block: patch.debit_cap_per_block.unwrap_or(self.debit_cap_per_block),
            credit_cap_per_block: patch.credit_cap_per_block.unwrap_or(self.credit_cap_per_block),
            debits_frozen: patch.debits_frozen.unwrap_or(self.debits_frozen),
            credits_frozen: patch.credits_frozen.unwrap_or(self.credits_frozen),
            periods: self.periods.apply_patch(&patch.periods),
        }
    }
}

/// One shard's share of an asset. Over all shards, `balance_sum == minted - burned`, and
/// `held_sum == hold_remainder_sum`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetTotals {
    pub asset: AssetId,
    pub account_count: u64,
    pub balance_sum: i128,
    pub minted: u128,
    pub burned: u128,
    /// Of the shard's accounts.
    pub held_sum: u128,
    /// Of the open holds whose IDs the shard has.
    pub hold_remainder_sum: u128,
}

/// What an audit needs from one replica at one block. Equal on all replicas of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    /// The chained digest of all effects up to the block.
    pub digest: u128,
    /// An order-independent checksum of the accounts as they are in memory.
    pub account_checksum: u64,
    /// Accounts whose available amount is below their floor, or whose balance is above their ceiling.
    pub limit_violation_count: u64,
    /// Sorted by asset.
    pub assets: Vec<AssetTotals>,
}
