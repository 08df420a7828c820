//! The 32 bytes of an account that every payment reads.

use bytemuck::{Pod, Zeroable};
use mergeledger_types::{Account, AccountId, AssetId, Limits, PeriodLimits, PeriodUsage};

use super::details::DetailTable;
use super::periods::PeriodTable;
use crate::counter_changes::Counters;

// The flags other than `HAS_HELD` are part of the disk format.
pub const DEBITS_FROZEN: u32 = 1;
pub const CREDITS_FROZEN: u32 = 1 << 1;
pub const HAS_CEILING: u32 = 1 << 2;
pub const HAS_DEBIT_CAP: u32 = 1 << 3;
pub const HAS_CREDIT_CAP: u32 = 1 << 4;
pub const HAS_HELD: u32 = 1 << 5;
pub const HAS_PERIODS: u32 = 1 << 6;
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

impl Record {
    /// Omits the flag of the [`PeriodTable`].
    #[inline]
    pub fn new(&Account { id, asset, balance, held, limits, .. }: &Account) -> Self {
        let flags = [
            (limits.debits_frozen, DEBITS_FROZEN),
            (limits.credits_frozen, CREDITS_FROZEN),
            (limits.ceiling != i64::MAX, HAS_CEILING),
            (limits.debit_cap_per_block.is_some(), HAS_DEBIT_CAP),
            (limits.credit_cap_per_block.is_some(), HAS_CREDIT_CAP),
            (held != 0, HAS_HELD),
        ];
        let state = flags.iter().map(|&(is_set, flag)| if is_set { flag } else { 0 }).sum();
        Self { id: id.0, balance, floor: limits.floor, asset: asset.0, state }
    }

    #[inline]
    pub fn get_id(&self) -> AccountId {
        AccountId(self.id)
    }

    /// Returns whether the [`PeriodTable`] has the account.
    #[inline]
    pub fn has_periods(&self) -> bool {
        self.has_any_flag(HAS_PERIODS)
    }

    #[inline]
    pub fn set_flag(&mut self, flag: u32, is_set: bool) {
        self.state = self.state & !flag | (u32::from(is_set) * flag);
    }

    /// Returns false if nothing is held, and the floor is the only limit that differs from the default.
    #[inline]
    pub fn has_extended_limits(&self) -> bool {
        self.has_any_flag(FLAG_MASK)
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

    /// Reads `details` only for the fields that have a flag.
    #[inline(always)]
    fn get_limits(&self, details: &DetailTable, periods: &PeriodTable, index: usize) -> Limits {
        Limits {
            floor: self.floor,
            ceiling: if self.has_any_flag(HAS_CEILING) {
                details.ceilings[index]
            } else {
                i64::MAX
            },
            debit_cap_per_block: self
                .has_any_flag(HAS_DEBIT_CAP)
                .then(|| details.block_caps[index][0]),
            credit_cap_per_block: self
                .has_any_flag(HAS_CREDIT_CAP)
                .then(|| details.block_caps[index][1]),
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
    fn get_held(&self, details: &DetailTable, index: usize) -> u64 {
        if self.has_any_flag(HAS_HELD) { details.held_amounts[index] } else { 0 }
    }

    #[inline(always)]
    pub fn get_counters(
        &self,
        details: &DetailTable,
        periods: &PeriodTable,
        index: usize,
    ) -> Counters {
        Counters {
            held: self.get_held(details, index),
            period_usage: if self.has_periods() {
                periods.get_usage(index)
            } else {
                PeriodUsage::default()
            },
        }
    }

    #[inline(always)]
    pub fn to_account(self, details: &DetailTable, periods: &PeriodTable, index: usize) -> Account {
        let Counters { held, period_usage } = self.get_counters(details, periods, index);
        Account {
            id: self.get_id(),
            asset: AssetId(self.asset),
            balance: self.balance,
            held,
            limits: self.get_limits(details, periods, index),
            reference: details.get_reference(index),
            period_usage,
        }
    }
}
