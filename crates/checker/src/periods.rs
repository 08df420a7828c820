//! The usage of daily and monthly caps.
//!
//! A history may lack the time of a block, and the order of one block's updates. So each time, UTC
//! offset and used amount is a range, which is a single value where the history determines it.

use std::collections::BTreeMap;

use jiff::{Timestamp, civil::Date, tz::Offset};
use mergeledger_types::{BlockNumber, PeriodLimits, PeriodUsage};

use crate::account::Side;

/// The side and the period of each cap, in the order of [`PeriodLimits::get_caps`].
const CAPS: [(Side, Period); 4] = [
    (Side::Debit, Period::Day),
    (Side::Credit, Period::Day),
    (Side::Debit, Period::Month),
    (Side::Credit, Period::Month),
];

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
    block: BlockNumber,
    unix_micros: Bounds<u64>,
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
    /// Returns the first day of the block's `period`.
    fn find_period(self, period: Period, offset_seconds: Bounds<i32>) -> Bounds<Date> {
        let find_first_day = |unix_micros: u64, offset_seconds: i32| {
            let local_seconds = (unix_micros / 1_000_000) as i64 + i64::from(offset_seconds);
            let local_time = Timestamp::from_second(local_seconds).unwrap_or(Timestamp::MAX);
            let date = Offset::UTC.to_datetime(local_time).date();
            match period {
                Period::Day => date,
                Period::Month => date.first_of_month(),
            }
        };
        Bounds {
            min: find_first_day(self.unix_micros.min, offset_seconds.min),
            max: find_first_day(self.unix_micros.max, offset_seconds.max),
        }
    }
}

/// One account's usage as of `time`.
#[derive(Clone, Copy, Debug)]
pub struct UsageState {
    time: BlockTime,
    amounts: [Bounds<u64>; CAPS.len()],
}

impl UsageState {
    pub fn new(usage: &PeriodUsage, time: BlockTime) -> Self {
        Self {
            time,
            amounts: usage.get_amounts().map(|amount| Bounds { min: amount, max: amount }),
        }
    }

    /// Resets the amounts whose period has ended by `time`, or may have.
    pub fn advance_time(&mut self, time: BlockTime, offset_seconds: Bounds<i32>) {
        let old_time = std::mem::replace(&mut self.time, time);
        for (amount, (_, period)) in self.amounts.iter_mut().zip(CAPS) {
            if amount.max == 0 || old_time.block == time.block {
                continue;
            }
            let [old, new] = [old_time, time].map(|time| time.find_period(period, offset_seconds));
            amount.min = if old.min < new.max { 0 } else { amount.min };
            amount.max = if old.max < new.min { 0 } else { amount.max };
        }
    }

    pub fn add_amount(&mut self, side: Side, gross_amount: i128) {
        let gross_amount = gross_amount.try_into().unwrap_or(u64::MAX);
        for (amount, _) in self.amounts.iter_mut().zip(CAPS).filter(|(_, cap)| cap.0 == side) {
            amount.min = amount.min.saturating_add(gross_amount);
            amount.max = amount.max.saturating_add(gross_amount);
        }
    }

    /// Discards the amounts that have no cap, or may have none.
    pub fn discard_uncapped(&mut self, loosest: &PeriodLimits, strictest: &PeriodLimits) {
        for (index, amount) in self.amounts.iter_mut().enumerate() {
            amount.min = loosest.get_caps()[index].map_or(0, |_| amount.min);
            amount.max = strictest.get_caps()[index].map_or(0, |_| amount.max);
        }
    }

    /// Returns what the caps of `side` still allow.
    pub fn compute_remainder(
        &self,
        side: Side,
        loosest: &PeriodLimits,
        strictest: &PeriodLimits,
    ) -> Bounds<i128> {
        let subtract_usage = |cap: Option<u64>, used_amount| {
            cap.map_or(i128::MAX, |cap| cap.saturating_sub(used_amount).into())
        };
        let mut remainder = Bounds { min: i128::MAX, max: i128::MAX };
        for index in (0..CAPS.len()).filter(|&index| CAPS[index].0 == side) {
            let used = self.amounts[index];
            remainder.min =
                remainder.min.min(subtract_usage(strictest.get_caps()[index], used.max));
            remainder.max = remainder.max.min(subtract_usage(loosest.get_caps()[index], used.min));
        }
        remainder
    }

    pub fn matches_usage(&self, usage: &PeriodUsage) -> bool {
        let mut pairs = self.amounts.iter().zip(usage.get_amounts());
        pairs.all(|(expected, actual)| (expected.min..=expected.max).contains(&actual))
    }
}
