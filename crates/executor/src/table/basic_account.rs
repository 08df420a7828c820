//! The narrow view of a *basic* account, whose only limits are a floor, a ceiling, and the cap and
//! the count of a day's debits.
//!
//! Wallets and accounts without period limits alternate unpredictably in a block, so reading and
//! writing the view takes no branch on which of those limits are set.

use std::hint::select_unpredictable;

use mergeledger_types::{Account, AssetId, Limits, PeriodLimits, PeriodUsage};

use super::checksums::weigh_counters;
use super::details::DetailTable;
use super::periods::PeriodTable;
use super::record::{FLAG_MASK, HAS_CEILING, HAS_HELD, HAS_PERIODS};
use super::{AccountIndex, AccountTable, Record};
use crate::counter_changes::Counters;

#[derive(Clone, Copy, Debug)]
pub struct BasicAccount {
    pub balance: i64,
    pub floor: i64,
    pub ceiling: i64,
    pub limits: DailyDebitLimits,
    pub counters: BasicCounters,
}

/// A limit without its flag is arbitrary.
#[derive(Clone, Copy, Debug)]
pub struct DailyDebitLimits {
    pub has_cap: bool,
    pub has_count_limit: bool,
    pub cap: u64,
    pub count_limit: u32,
    pub utc_offset_seconds: i32,
}

/// The part of [`Counters`] that a basic account uses.
#[derive(Clone, Copy, Debug)]
pub struct BasicCounters {
    pub held: u64,
    pub day: i32,
    pub debited_amount: u64,
    pub debit_count: u32,
}

impl From<BasicCounters> for Counters {
    #[inline(always)]
    fn from(BasicCounters { held, day, debited_amount, debit_count }: BasicCounters) -> Self {
        let usage = PeriodUsage::new(day, [debited_amount, 0, 0, 0]).with_counts([debit_count, 0]);
        Self { held, period_usage: usage }
    }
}

impl DailyDebitLimits {
    #[inline(always)]
    pub fn has_limit(&self) -> bool {
        self.has_cap | self.has_count_limit
    }

    #[inline(always)]
    pub fn to_period_limits(self) -> PeriodLimits {
        let cap = select_unpredictable(self.has_cap, Some(self.cap), None);
        let count_limit = select_unpredictable(self.has_count_limit, Some(self.count_limit), None);
        PeriodLimits::new([cap, None, None, None], self.utc_offset_seconds)
            .with_count_limits([count_limit, None])
    }
}

impl BasicAccount {
    /// Equals [`PeriodUsage::advance_time`].
    #[inline(always)]
    pub fn advance_time(self, timestamp_micros: u64) -> Self {
        let Self { limits, counters: old, .. } = self;
        let day = limits.to_period_limits().compute_day(timestamp_micros);
        let is_new_day = limits.has_limit() & (day > old.day);
        let counters = BasicCounters {
            held: old.held,
            day: select_unpredictable(is_new_day, day, old.day),
            debited_amount: select_unpredictable(is_new_day, 0, old.debited_amount),
            debit_count: select_unpredictable(is_new_day, 0, old.debit_count),
        };
        Self { counters, ..self }
    }
}

impl Record {
    #[inline(always)]
    pub(super) fn find_basic_account(
        &self,
        details: &DetailTable,
        periods: &PeriodTable,
        index: usize,
    ) -> Option<BasicAccount> {
        if self.state & FLAG_MASK & !(HAS_CEILING | HAS_HELD | HAS_PERIODS) != 0 {
            return None;
        }
        let held = details.held_amounts.get(index).copied().unwrap_or(0);
        let held = select_unpredictable(self.state & HAS_HELD != 0, held, 0);
        let ceiling = details.ceilings.get(index).copied().unwrap_or(0);
        let ceiling = select_unpredictable(self.state & HAS_CEILING != 0, ceiling, i64::MAX);
        let (limits, counters) = periods.find_daily_debits(index, self.has_periods(), held)?;
        Some(BasicAccount { balance: self.balance, floor: self.floor, ceiling, limits, counters })
    }
}

impl AccountTable {
    #[inline(always)]
    pub fn find_basic_account(&self, index: AccountIndex) -> Option<BasicAccount> {
        let index = index as usize;
        self.records[index].find_basic_account(&self.details, &self.periods, index)
    }

    /// Calls `visit` with the result of [`Self::get_account`]. If `visit` is inlined, the compiler removes
    /// the absent fields from its copies for a plain and for a basic account.
    #[inline(always)]
    pub fn visit_account<T>(&self, index: AccountIndex, visit: impl FnOnce(&Account) -> T) -> T {
        let record @ &Record { balance, floor, asset, .. } = self.get_record(index);
        let limits = Limits { floor, ..Limits::default() };
        let plain = Account {
            reference: self.details.get_reference(index as usize),
            ..Account::new(record.get_id(), AssetId(asset), balance, limits)
        };
        if !(self.may_have_periods() || record.has_extended_limits()) {
            visit(&plain)
        } else if let Some(basic) = self.find_basic_account(index) {
            let Counters { held, period_usage } = basic.counters.into();
            let limits = Limits {
                ceiling: basic.ceiling,
                periods: basic.limits.to_period_limits(),
                ..limits
            };
            visit(&Account { held, limits, period_usage, ..plain })
        } else {
            visit(&self.get_account(index))
        }
    }

    /// Replaces the counters `old` of a basic account. Without a daily limit, only `held` may differ.
    /// Returns the term of `new` in the checksum of a block's effects.
    #[inline(always)]
    pub fn replace_basic_counters(
        &mut self,
        account_index: AccountIndex,
        old: BasicCounters,
        new: BasicCounters,
    ) -> u64 {
        let index = account_index as usize;
        self.records[index].set_flag(HAS_HELD, new.held != 0);
        self.details.store_held(index, new.held);
        self.periods.set_daily_debits(index, new);
        let new_term = weigh_counters(account_index, &new.into());
        let old_term = weigh_counters(account_index, &old.into());
        self.checksums.add_term(account_index, new_term.wrapping_sub(old_term));
        new_term
    }
}
