//! The in-memory form of an account: 32 bytes that payments read, and 40 that they rarely read.

use bytemuck::{Pod, Zeroable};
use mergeledger_types::{Account, AccountId, AssetId, Limits, PeriodLimits, PeriodUsage};

use super::periods::PeriodTable;

// The flags are part of the disk format.
const DEBITS_FROZEN: u32 = 1;
const CREDITS_FROZEN: u32 = 1 << 1;
const HAS_CEILING: u32 = 1 << 2;
const HAS_DEBIT_CAP: u32 = 1 << 3;
const HAS_CREDIT_CAP: u32 = 1 << 4;
const HAS_REFERENCE: u32 = 1 << 5;
const HAS_PERIODS: u32 = 1 << 6;
const FLAG_BIT_COUNT: u32 = 7;
pub const FLAG_MASK: u32 = (1 << FLAG_BIT_COUNT) - 1;
pub const MAX_USAGE_COUNT: usize = (u32::MAX >> FLAG_BIT_COUNT) as usize;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Record {
    pub id: u64,
    pub balance: i64,
    pub floor: i64,
    pub asset: u32,
    /// The flags, and above them 0 or 1 + the index of the account's usage in the staged block.
    /// Keeping that index here saves the owner a second hash table.
    pub state: u32,
}

/// A field is meaningful only if the record has its flag.
#[derive(Clone, Copy, Pod, Zeroable, serde::Serialize, serde::Deserialize)]
#[repr(C)]
pub struct Details {
    ceiling: i64,
    debit_cap: u64,
    credit_cap: u64,
    reference: [u64; 2],
}

/// Omits the period limits and their usage.
pub fn split_account(account: &Account) -> (Record, Details) {
    let Account { id, asset, balance, held: _, limits, reference, period_usage: _ } = *account;
    let has_ceiling = limits.ceiling != i64::MAX;
    let flags = [
        (limits.debits_frozen, DEBITS_FROZEN),
        (limits.credits_frozen, CREDITS_FROZEN),
        (has_ceiling, HAS_CEILING),
        (limits.debit_cap_per_block.is_some(), HAS_DEBIT_CAP),
        (limits.credit_cap_per_block.is_some(), HAS_CREDIT_CAP),
        (reference != 0, HAS_REFERENCE),
    ];
    let state = flags.iter().map(|&(is_set, flag)| if is_set { flag } else { 0 }).sum();
    let details = Details {
        ceiling: if has_ceiling { limits.ceiling } else { 0 },
        debit_cap: limits.debit_cap_per_block.unwrap_or(0),
        credit_cap: limits.credit_cap_per_block.unwrap_or(0),
        reference: [reference as u64, (reference >> 64) as u64],
    };
    (Record { id: id.0, balance, floor: limits.floor, asset: asset.0, state }, details)
}

impl Record {
    #[inline]
    pub fn get_id(&self) -> AccountId {
        AccountId(self.id)
    }

    #[inline]
    pub fn has_details(&self) -> bool {
        self.has_any_flag(HAS_CEILING | HAS_DEBIT_CAP | HAS_CREDIT_CAP | HAS_REFERENCE)
    }

    /// Returns whether the [`PeriodTable`] has the account.
    #[inline]
    pub fn has_periods(&self) -> bool {
        self.has_any_flag(HAS_PERIODS)
    }

    #[inline]
    pub fn set_has_periods(&mut self, has_periods: bool) {
        self.state = self.state & !HAS_PERIODS | if has_periods { HAS_PERIODS } else { 0 };
    }

    /// Returns false if the floor is the only limit that differs from the default.
    #[inline]
    pub fn has_extended_limits(&self) -> bool {
        self.has_any_flag(FLAG_MASK & !HAS_REFERENCE)
    }

    #[inline]
    fn has_any_flag(&self, flags: u32) -> bool {
        self.state & flags != 0
    }

    /// Returns the usage index, which becomes `new_index` if the record has none. It takes no branch,
    /// because that is unpredictable. `new_index` must be below [`MAX_USAGE_COUNT`].
    #[inline(always)]
    pub fn get_or_set_usage_index(&mut self, new_index: u32) -> u32 {
        let new_state = self.state | (new_index + 1) << FLAG_BIT_COUNT;
        self.state =
            std::hint::select_unpredictable(self.state <= FLAG_MASK, new_state, self.state);
        (self.state >> FLAG_BIT_COUNT) - 1
    }

    #[inline]
    pub fn clear_usage_index(&mut self) {
        self.state &= FLAG_MASK;
    }

    /// Requires a record without extended limits. All fields but the floor are constants.
    #[inline(always)]
    pub fn get_plain_limits(&self) -> Limits {
        Limits { floor: self.floor, ..Limits::default() }
    }

    /// Reads `details[index]` only for the fields that have a flag.
    #[inline(always)]
    pub fn get_limits(&self, details: &[Details], periods: &PeriodTable, index: usize) -> Limits {
        Limits {
            floor: self.floor,
            ceiling: if self.has_any_flag(HAS_CEILING) { details[index].ceiling } else { i64::MAX },
            debit_cap_per_block: self.has_any_flag(HAS_DEBIT_CAP).then(|| details[index].debit_cap),
            credit_cap_per_block: self
                .has_any_flag(HAS_CREDIT_CAP)
                .then(|| details[index].credit_cap),
            debits_frozen: self.has_any_flag(DEBITS_FROZEN),
            credits_frozen: self.has_any_flag(CREDITS_FROZEN),
            periods: if self.has_periods() {
                periods.get_limits(index)
            } else {
                PeriodLimits::default()
            },
        }
    }

    #[inline(always)]
    pub fn get_period_usage(&self, periods: &PeriodTable, index: usize) -> PeriodUsage {
        if self.has_periods() { periods.get_usage(index) } else { PeriodUsage::default() }
    }

    #[inline(always)]
    pub fn to_account(self, details: &[Details], periods: &PeriodTable, index: usize) -> Account {
        let [low, high] =
            if self.has_any_flag(HAS_REFERENCE) { details[index].reference } else { [0; 2] };
        Account {
            id: self.get_id(),
            asset: AssetId(self.asset),
            balance: self.balance,
            held: 0,
            limits: self.get_limits(details, periods, index),
            reference: u128::from(high) << 64 | u128::from(low),
            period_usage: self.get_period_usage(periods, index),
        }
    }
}
