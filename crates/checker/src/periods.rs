//! The usage of daily and monthly limits.
//!
//! A history may lack the time of a block, and the order of one block's updates. So each time, UTC
//! offset and used amount is a range, which is a single value where the history determines it.

use std::collections::BTreeMap;

use jiff::{Timestamp, civil::Date, tz::Offset};
use mergeledger_types::{BlockNumber, PeriodLimits, PeriodUsage};

use crate::deltas::Side;

/// The side, the period and the unit of each limit, in the order of [`list_limits`].
const COUNTERS: [(Side, Period, Unit); 6] = [
    (Side::Debit, Period::Day, Unit::Amount),
    (Side::Credit, Period::Day, Unit::Amount),
    (Side::Debit, Period::Month, Unit::Amount),
    (Side::Credit, Period::Month, Unit::Amount),
    (Side::Debit, Period::Day, Unit::Count),
    (Side::Credit, Period::Day, Unit::Count),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Unit {
    Amount,
    Count,
}

#[derive(Clone, Copy)]
enum Period {
    Day,
    Month,
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds<T> {
    pub min: T,
    pub max: T,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BlockTime {
    pub block: BlockNumber,
    pub unix_micros: Bounds<u64>,
}

#[derive(Default)]
pub struct BlockTimes(BTreeMap<BlockNumber, u64>);

impl BlockTimes {
    pub fn insert_time(&mut self, block: BlockNumber, timestamp_micros: u64) {
        self.0.insert(block, timestamp_micros);
    }

    /// Block time never decreases, so the nearest recorded times bound it.
    pub fn find_time(&self, block: BlockNumber) -> BlockTime {
        let min = self.0.range(..=block).next_back().map_or(0, |entry| *entry.1);
        let max = self.0.range(block..).next().map_or(u64::MAX, |entry| *entry.1);
        BlockTime { block, unix_micros: Bounds { min, max } }
    }
}

impl BlockTime {
    fn find_local_date(self, limits: &Bounds<PeriodLimits>) -> Bounds<Date> {
        let find_date = |unix_micros: u64, limits: &PeriodLimits| {
            convert_to_date((unix_micros / 1_000_000) as i64 + i64::from(limits.utc_offset_seconds))
        };
        Bounds {
            min: find_date(self.unix_micros.min, &limits.min),
            max: find_date(self.unix_micros.max, &limits.max),
        }
    }
}

fn convert_to_date(local_seconds: i64) -> Date {
    Offset::UTC.to_datetime(Timestamp::from_second(local_seconds).unwrap_or(Timestamp::MAX)).date()
}

impl Period {
    fn find_first_day(self, date: Date) -> Date {
        match self {
            Self::Day => date,
            Self::Month => date.first_of_month(),
        }
    }
}

fn list_limits(limits: &PeriodLimits) -> [Option<u64>; COUNTERS.len()] {
    [
        limits.debit_cap_per_day,
        limits.credit_cap_per_day,
        limits.debit_cap_per_month,
        limits.credit_cap_per_month,
        limits.debit_count_per_day.map(u64::from),
        limits.credit_count_per_day.map(u64::from),
    ]
}

fn list_used_values(usage: &PeriodUsage) -> [u64; COUNTERS.len()] {
    [
        usage.debited_this_day,
        usage.credited_this_day,
        usage.debited_this_month,
        usage.credited_this_month,
        usage.debit_count_this_day.into(),
        usage.credit_count_this_day.into(),
    ]
}

pub fn has_limit(limits: &PeriodLimits) -> bool {
    list_limits(limits).iter().any(Option::is_some)
}

/// One account's limits, and their usage as of a block. The `min` of `limits` is the loosest end of
/// their range, which has the lowest UTC offset.
#[derive(Clone, Copy, Debug)]
pub struct UsageState {
    limits: Bounds<PeriodLimits>,
    block: BlockNumber,
    /// Never decreases while the account has a limit, so that no date has two allowances.
    date: Bounds<Date>,
    counters: [Counter; COUNTERS.len()],
}

#[derive(Clone, Copy, Debug)]
struct Counter {
    used: Bounds<u64>,
    /// The payments from this block on are in `used`.
    first_block: Bounds<BlockNumber>,
}

impl Counter {
    fn discard_usage(&mut self, is_possible: bool, is_certain: bool, block: BlockNumber) {
        if is_possible {
            (self.used.min, self.first_block.max) = (0, block);
        }
        if is_certain {
            (self.used.max, self.first_block.min) = (0, block);
        }
    }
}

impl UsageState {
    pub fn new(limits: PeriodLimits, usage: &PeriodUsage, time: BlockTime) -> Self {
        let (limits, block) = (Bounds { min: limits, max: limits }, time.block);
        let (date, read_date) = (time.find_local_date(&limits), get_date(usage));
        let counters = list_used_values(usage).map(|used| Counter {
            used: Bounds { min: used, max: used },
            first_block: Bounds { min: block, max: block },
        });
        let date = Bounds { min: date.min.max(read_date), max: date.max.max(read_date) };
        Self { limits, block, date, counters }
    }

    /// Narrows each range to the value of a read that [`Self::matches_usage`] has accepted.
    pub fn adopt_read(&mut self, limits: PeriodLimits, usage: &PeriodUsage) {
        self.limits = Bounds { min: limits, max: limits };
        if (self.date.min..=self.date.max).contains(&get_date(usage)) {
            self.date = Bounds { min: get_date(usage), max: get_date(usage) };
        }
        for (counter, used) in self.counters.iter_mut().zip(list_used_values(usage)) {
            counter.used = Bounds { min: used, max: used };
        }
    }

    /// Resets the usage whose period has ended by `time`, or may have.
    pub fn advance_time(mut self, time: BlockTime) -> Self {
        if std::mem::replace(&mut self.block, time.block) == time.block {
            return self;
        }
        let (old, new) = (self.date, time.find_local_date(&self.limits));
        for (counter, (_, period, _)) in self.counters.iter_mut().zip(COUNTERS) {
            let is_earlier = |old, new| period.find_first_day(old) < period.find_first_day(new);
            let (is_possible, is_certain) =
                (is_earlier(old.min, new.max), is_earlier(old.max, new.min));
            counter.discard_usage(is_possible, is_certain, time.block);
        }
        self.date = Bounds { min: old.min.max(new.min), max: old.max.max(new.max) };
        self
    }

    /// `time` is that of the usage.
    pub fn change_limits(&mut self, limits: Bounds<PeriodLimits>, time: BlockTime) {
        let (old, new) = (self.date, time.find_local_date(&limits));
        // An account forgets its date with its last limit, also between two updates of one block.
        let keeps_date = has_limit(&self.limits.min) && has_limit(&limits.min);
        self.date = Bounds {
            min: if keeps_date { old.min.max(new.min) } else { new.min },
            max: old.max.max(new.max),
        };
        self.discard_unlimited_usage();
        self.limits = limits;
        self.discard_unlimited_usage();
    }

    pub fn add_usage(&mut self, side: Side, amount: i128, count: i128) {
        for (counter, (_, _, unit)) in self.iter_counters_mut().filter(|it| it.1.0 == side) {
            let value = if unit == Unit::Amount { amount } else { count };
            let value = value.try_into().unwrap_or(u64::MAX);
            counter.used.min = counter.used.min.saturating_add(value);
            counter.used.max = counter.used.max.saturating_add(value);
        }
        self.discard_unlimited_usage();
    }

    /// Lowers the least possible usage by a release of the hold from `hold_block`. The payments of the
    /// release's block may use that amount.
    pub fn begin_release(&mut self, amount: i128, hold_block: BlockNumber) {
        for counter in self.iter_debit_amounts().filter(|it| it.first_block.min <= hold_block) {
            counter.used.min = counter.used.min.saturating_sub(amount as u64);
        }
    }

    /// Lowers the greatest possible usage, after the release's block.
    pub fn finish_release(&mut self, amount: i128, hold_block: BlockNumber) {
        for counter in self.iter_debit_amounts().filter(|it| it.first_block.max <= hold_block) {
            counter.used.max = counter.used.max.saturating_sub(amount as u64);
        }
    }

    /// Returns what the limits of `side` in `unit` still allow.
    pub fn compute_remainder(&self, side: Side, unit: Unit) -> Bounds<i128> {
        let subtract_usage = |limit: Option<u64>, used| {
            limit.map_or(i128::MAX, |limit| limit.saturating_sub(used).into())
        };
        let [loosest, strictest] = [&self.limits.min, &self.limits.max].map(list_limits);
        let mut remainder = Bounds { min: i128::MAX, max: i128::MAX };
        for (index, Counter { used, .. }) in self.counters.iter().enumerate() {
            if COUNTERS[index].0 == side && COUNTERS[index].2 == unit {
                remainder.min = remainder.min.min(subtract_usage(strictest[index], used.max));
                remainder.max = remainder.max.min(subtract_usage(loosest[index], used.min));
            }
        }
        remainder
    }

    pub fn matches_usage(&self, usage: &PeriodUsage) -> bool {
        let mut pairs = self.counters.iter().zip(list_used_values(usage));
        pairs.all(|(Counter { used, .. }, actual)| (used.min..=used.max).contains(&actual))
    }

    fn discard_unlimited_usage(&mut self) {
        let [loosest, strictest] = [&self.limits.min, &self.limits.max].map(list_limits);
        for (index, counter) in self.counters.iter_mut().enumerate() {
            counter.discard_usage(loosest[index].is_none(), strictest[index].is_none(), self.block);
        }
    }

    fn iter_counters_mut(&mut self) -> impl Iterator<Item = (&mut Counter, (Side, Period, Unit))> {
        self.counters.iter_mut().zip(COUNTERS)
    }

    fn iter_debit_amounts(&mut self) -> impl Iterator<Item = &mut Counter> {
        let counters = self.iter_counters_mut();
        counters.filter(|(_, kind)| kind.0 == Side::Debit && kind.2 == Unit::Amount).map(|it| it.0)
    }
}

fn get_date(usage: &PeriodUsage) -> Date {
    convert_to_date(i64::from(usage.day) * 86_400)
}
