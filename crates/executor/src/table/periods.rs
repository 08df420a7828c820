//! The in-memory form of period limits and their usage.
//!
//! An account with any of them has a [`PeriodRecord`] of 32 bytes, which includes the most common
//! cap, on a day's debits. Each other cap takes 16 bytes in an array of its own. Every array is
//! parallel to the records, up to the last account that uses it.

use bytemuck::{Pod, Zeroable};
use mergeledger_types::{PERIOD_CAP_COUNT, PeriodLimits, PeriodUsage};

use super::array::{LargeArray, PageSize, prefetch_value};

/// Shifted left by the index of a cap.
const HAS_CAP: i32 = 1;
const HAS_USED_AMOUNT: i32 = 1 << PERIOD_CAP_COUNT;
const FLAG_BIT_COUNT: usize = 2 * PERIOD_CAP_COUNT;

/// A field is meaningful only if the account's [`PeriodRecord`] has its flag.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Counter {
    cap: u64,
    used_amount: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(32))]
struct PeriodRecord {
    first_counter: Counter,
    day: i32,
    /// The flags, and above them the UTC offset in seconds.
    state: i32,
    /// The alignment keeps a record within one cache line.
    padding: u64,
}

pub struct PeriodTable {
    records: LargeArray<PeriodRecord>,
    later_counters: [LargeArray<Counter>; PERIOD_CAP_COUNT - 1],
}

impl PeriodTable {
    pub fn new() -> Self {
        Self {
            records: LargeArray::new(PageSize::Huge),
            later_counters: std::array::from_fn(|_| LargeArray::new(PageSize::Huge)),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let counter_bytes = self.later_counters.iter().map(LargeArray::get_memory_bytes);
        self.records.get_memory_bytes() + counter_bytes.sum::<usize>()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Accepts any `index`. Inlining would slow the loops of tables without period limits.
    #[inline(never)]
    pub fn prefetch_account(&self, index: usize) {
        self.records.get(index).into_iter().for_each(prefetch_value);
        for counters in &self.later_counters {
            counters.get(index).into_iter().for_each(prefetch_value);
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
        PeriodLimits::new(caps, record.state >> FLAG_BIT_COUNT)
    }

    /// Requires [`Self::has_account`].
    #[inline(always)]
    pub fn get_usage(&self, index: usize) -> PeriodUsage {
        let record = &self.records[index];
        let get_amount = |cap_index| {
            let counter = self.find_counter(record, index, cap_index, HAS_USED_AMOUNT);
            counter.map_or(0, |counter| counter.used_amount)
        };
        PeriodUsage::new(record.day, [get_amount(0), get_amount(1), get_amount(2), get_amount(3)])
    }

    /// Returns the limits and the usage, if the account has only the first cap.
    #[inline(always)]
    pub fn find_daily_debit_cap(&self, index: usize) -> Option<(PeriodLimits, PeriodUsage)> {
        const REQUIRED_FLAG_MASK: i32 = (1 << FLAG_BIT_COUNT) - 1 - HAS_USED_AMOUNT;
        let PeriodRecord { first_counter: Counter { cap, used_amount }, day, state, .. } =
            *self.records.get(index)?;
        let used_amount = if state & HAS_USED_AMOUNT == 0 { 0 } else { used_amount };
        (state & REQUIRED_FLAG_MASK == HAS_CAP).then_some((
            PeriodLimits::new([Some(cap), None, None, None], state >> FLAG_BIT_COUNT),
            PeriodUsage::new(day, [used_amount, 0, 0, 0]),
        ))
    }

    pub fn set_limits(&mut self, index: usize, limits: &PeriodLimits) {
        let record = get_or_append(&mut self.records, index);
        let usage_flags = record.state & ((1 << FLAG_BIT_COUNT) - HAS_USED_AMOUNT);
        record.state = limits.utc_offset_seconds << FLAG_BIT_COUNT | usage_flags;
        for (cap_index, cap) in limits.get_caps().into_iter().enumerate() {
            if let Some(cap) = cap {
                record.state |= HAS_CAP << cap_index;
                get_counter_mut(record, &mut self.later_counters, index, cap_index).cap = cap;
            }
        }
    }

    #[inline(always)]
    pub fn set_usage(&mut self, index: usize, usage: &PeriodUsage) {
        let record = get_or_append(&mut self.records, index);
        record.day = usage.day;
        for (cap_index, amount) in usage.get_amounts().into_iter().enumerate() {
            record.state &= !(HAS_USED_AMOUNT << cap_index);
            if amount != 0 {
                record.state |= HAS_USED_AMOUNT << cap_index;
                get_counter_mut(record, &mut self.later_counters, index, cap_index).used_amount =
                    amount;
            }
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
pub fn get_or_append<T: Pod>(array: &mut LargeArray<T>, index: usize) -> &mut T {
    if index >= array.len() {
        std::hint::cold_path();
        array.resize_zeroed(index + 1);
    }
    &mut array[index]
}
