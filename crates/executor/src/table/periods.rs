//! The in-memory form of period limits and their usage.
//!
//! An account with any of them has a [`PeriodRecord`] of 32 bytes, which includes the most common
//! limits: the amount and the count of a day's debits. Each other cap takes 16 bytes in an array of
//! its own, and the count of credits and each start override 8. Every array is parallel to the
//! records, up to the last account that uses it.

use std::hint::select_unpredictable;

use bytemuck::{Pod, Zeroable};
use mergeledger_types::{PERIOD_CAP_COUNT, PeriodLimits, PeriodUsage};

use super::array::{LargeArray, PageSize};
use super::basic_account::{BasicCounters, DailyDebitLimits};
use super::details::get_or_append;

/// Shifted left by the index of a cap.
const HAS_CAP: i32 = 1;
const HAS_USED_AMOUNT: i32 = 1 << PERIOD_CAP_COUNT;
/// Shifted left by the side.
const HAS_COUNT_LIMIT: i32 = HAS_USED_AMOUNT << PERIOD_CAP_COUNT;
const HAS_COUNT: i32 = HAS_COUNT_LIMIT << 2;
/// Shifted left by the index of the override.
const HAS_START_OVERRIDE: i32 = HAS_COUNT << 2;
/// The UTC offset takes the other 18 bits.
const FLAG_BIT_COUNT: usize = 2 * PERIOD_CAP_COUNT + 6;
const FLAG_MASK: i32 = (1 << FLAG_BIT_COUNT) - 1;
const LIMIT_FLAG_MASK: i32 = (HAS_USED_AMOUNT - HAS_CAP) | (HAS_COUNT - HAS_COUNT_LIMIT);

/// A field is meaningful only if the account's [`PeriodRecord`] has its flag.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Counter {
    cap: u64,
    used_amount: u64,
}

/// Like [`Counter`], for a count limit.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct CountCounter {
    limit: u32,
    count: u32,
}

/// The alignment keeps a record within one cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
struct PeriodRecord {
    first_counter: Counter,
    day: i32,
    /// The flags, and above them the UTC offset in seconds.
    state: i32,
    debit_count: CountCounter,
}

static EMPTY_RECORD: PeriodRecord = PeriodRecord {
    first_counter: Counter { cap: 0, used_amount: 0 },
    day: 0,
    state: 0,
    debit_count: CountCounter { limit: 0, count: 0 },
};

pub struct PeriodTable {
    records: LargeArray<PeriodRecord>,
    later_counters: [LargeArray<Counter>; PERIOD_CAP_COUNT - 1],
    credit_counts: LargeArray<CountCounter>,
    start_overrides: [LargeArray<u64>; 2],
    /// Whether any account has had a limit outside `records`.
    has_later_limits: bool,
}

impl PeriodTable {
    pub fn new() -> Self {
        Self {
            records: LargeArray::new(PageSize::Huge),
            later_counters: std::array::from_fn(|_| LargeArray::new(PageSize::Huge)),
            credit_counts: LargeArray::new(PageSize::Huge),
            start_overrides: std::array::from_fn(|_| LargeArray::new(PageSize::Base)),
            has_later_limits: false,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let counter_bytes = self.later_counters.iter().map(LargeArray::get_memory_bytes);
        let override_bytes = self.start_overrides.iter().map(LargeArray::get_memory_bytes);
        self.records.get_memory_bytes()
            + self.credit_counts.get_memory_bytes()
            + counter_bytes.chain(override_bytes).sum::<usize>()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Accepts any `index`.
    #[inline(always)]
    pub fn prefetch_limits(&self, index: usize) {
        self.records.prefetch_element(index);
        if self.has_later_limits {
            self.later_counters.iter().for_each(|counters| counters.prefetch_element(index));
            self.credit_counts.prefetch_element(index);
        }
    }

    /// Returns whether the account's limits or usage differ from the defaults.
    #[inline(always)]
    pub fn has_account(&self, index: usize) -> bool {
        self.records.get(index).is_some_and(|record| (record.state | record.day) != 0)
    }

    /// Requires [`Self::has_account`].
    #[inline(always)]
    pub fn get_limits(&self, index: usize) -> PeriodLimits {
        let record = &self.records[index];
        let get_cap = |cap_index| Some(self.find_counter(record, index, cap_index, HAS_CAP)?.cap);
        let caps = [get_cap(0), get_cap(1), get_cap(2), get_cap(3)];
        let get_limit = |side| Some(self.find_count(record, index, side, HAS_COUNT_LIMIT)?.limit);
        PeriodLimits::new(caps, record.state >> FLAG_BIT_COUNT)
            .with_count_limits([get_limit(0), get_limit(1)])
    }

    /// Requires [`Self::has_account`].
    #[inline(always)]
    pub fn get_usage(&self, index: usize) -> PeriodUsage {
        let record = &self.records[index];
        let get_amount = |cap_index| {
            let counter = self.find_counter(record, index, cap_index, HAS_USED_AMOUNT);
            counter.map_or(0, |counter| counter.used_amount)
        };
        let get_count =
            |side| self.find_count(record, index, side, HAS_COUNT).map_or(0, |it| it.count);
        let get_override = |period: usize| {
            let has_override = record.state & HAS_START_OVERRIDE << period != 0;
            if has_override { self.start_overrides[period][index] } else { 0 }
        };
        let amounts = [get_amount(0), get_amount(1), get_amount(2), get_amount(3)];
        PeriodUsage {
            debit_start_overrides_micros: [get_override(0), get_override(1)],
            ..PeriodUsage::new(record.day, amounts).with_counts([get_count(0), get_count(1)])
        }
    }

    /// Returns `None` if the account has a field outside its record. `held` completes the counters.
    #[inline(always)]
    pub fn find_daily_debits(
        &self,
        index: usize,
        has_account: bool,
        held: u64,
    ) -> Option<(DailyDebitLimits, BasicCounters)> {
        const RECORD_FLAG_MASK: i32 = HAS_CAP | HAS_USED_AMOUNT | HAS_COUNT_LIMIT | HAS_COUNT;
        let PeriodRecord { first_counter: Counter { cap, used_amount }, day, state, debit_count } =
            *select_unpredictable(
                has_account,
                self.records.get(index).unwrap_or(&EMPTY_RECORD),
                &EMPTY_RECORD,
            );
        let limits = DailyDebitLimits {
            has_cap: state & HAS_CAP != 0,
            has_count_limit: state & HAS_COUNT_LIMIT != 0,
            cap,
            count_limit: debit_count.limit,
            utc_offset_seconds: state >> FLAG_BIT_COUNT,
        };
        let counters = BasicCounters {
            held,
            day,
            debited_amount: select_unpredictable(state & HAS_USED_AMOUNT != 0, used_amount, 0),
            debit_count: select_unpredictable(state & HAS_COUNT != 0, debit_count.count, 0),
        };
        (state & FLAG_MASK & !RECORD_FLAG_MASK == 0).then_some((limits, counters))
    }

    /// An account without a record has no usage, so it must get none.
    #[inline(always)]
    pub fn set_daily_debits(&mut self, index: usize, counters: BasicCounters) {
        let BasicCounters { day, debited_amount, debit_count, .. } = counters;
        if let Some(record) = self.records.get_mut(index) {
            record.state = record.state & !(HAS_USED_AMOUNT | HAS_COUNT)
                | (i32::from(debited_amount != 0) * HAS_USED_AMOUNT)
                | (i32::from(debit_count != 0) * HAS_COUNT);
            record.day = day;
            record.first_counter.used_amount = debited_amount;
            record.debit_count.count = debit_count;
        }
    }

    pub fn set_limits(&mut self, index: usize, limits: &PeriodLimits) {
        let record = get_or_append(&mut self.records, index);
        let usage_flags = record.state & FLAG_MASK & !LIMIT_FLAG_MASK;
        record.state = limits.utc_offset_seconds << FLAG_BIT_COUNT | usage_flags;
        for (cap_index, cap) in limits.get_caps().into_iter().enumerate() {
            if let Some(cap) = cap {
                record.state |= HAS_CAP << cap_index;
                get_counter_mut(record, &mut self.later_counters, index, cap_index).cap = cap;
            }
        }
        for (side, limit) in limits.get_count_limits().into_iter().enumerate() {
            if let Some(limit) = limit {
                record.state |= HAS_COUNT_LIMIT << side;
                get_count_mut(record, &mut self.credit_counts, index, side).limit = limit;
            }
        }
        self.has_later_limits |= record.state & LIMIT_FLAG_MASK & !(HAS_CAP | HAS_COUNT_LIMIT) != 0;
    }

    #[inline(always)]
    pub fn set_usage(&mut self, index: usize, usage: &PeriodUsage) {
        let record = get_or_append(&mut self.records, index);
        record.day = usage.day;
        record.state &= !FLAG_MASK | LIMIT_FLAG_MASK;
        for (cap_index, amount) in usage.get_amounts().into_iter().enumerate() {
            if amount != 0 {
                record.state |= HAS_USED_AMOUNT << cap_index;
                get_counter_mut(record, &mut self.later_counters, index, cap_index).used_amount =
                    amount;
            }
        }
        for (side, count) in usage.get_counts().into_iter().enumerate() {
            if count != 0 {
                record.state |= HAS_COUNT << side;
                get_count_mut(record, &mut self.credit_counts, index, side).count = count;
            }
        }
        for (period, start) in usage.debit_start_overrides_micros.into_iter().enumerate() {
            if start != 0 {
                record.state |= HAS_START_OVERRIDE << period;
                *get_or_append(&mut self.start_overrides[period], index) = start;
            }
        }
    }

    #[inline(always)]
    fn find_count(
        &self,
        record: &PeriodRecord,
        index: usize,
        side: usize,
        flag: i32,
    ) -> Option<CountCounter> {
        match side {
            _ if record.state & flag << side == 0 => None,
            0 => Some(record.debit_count),
            _ => Some(self.credit_counts[index]),
        }
    }

    #[inline(always)]
    fn find_counter(
        &self,
        record: &PeriodRecord,
        index: usize,
        cap_index: usize,
        flag: i32,
    ) -> Option<Counter> {
        match cap_index {
            _ if record.state & flag << cap_index == 0 => None,
            0 => Some(record.first_counter),
            _ => Some(self.later_counters[cap_index - 1][index]),
        }
    }
}

#[inline(always)]
fn get_counter_mut<'a>(
    record: &'a mut PeriodRecord,
    later_counters: &'a mut [LargeArray<Counter>],
    index: usize,
    cap_index: usize,
) -> &'a mut Counter {
    match cap_index {
        0 => &mut record.first_counter,
        _ => get_or_append(&mut later_counters[cap_index - 1], index),
    }
}

#[inline(always)]
fn get_count_mut<'a>(
    record: &'a mut PeriodRecord,
    credit_counts: &'a mut LargeArray<CountCounter>,
    index: usize,
    side: usize,
) -> &'a mut CountCounter {
    if side == 0 { &mut record.debit_count } else { get_or_append(credit_counts, index) }
}
