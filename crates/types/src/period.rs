//! Daily and monthly caps, and their usage.
//!
//! Periods are the calendar days and months of block time at an account's fixed UTC offset. A cap
//! counts from the block that sets it. Another value or another offset keeps its usage, and its
//! removal discards it. Outcomes depend on these rules, so they can never change.

use serde::{Deserialize, Serialize};

use crate::account::cap_patch;

/// The length of the arrays of caps and of used amounts. Their order is debits per day, credits per
/// day, debits per month and credits per month.
pub const PERIOD_CAP_COUNT: usize = 4;

pub const MAX_UTC_OFFSET_SECONDS: i32 = SECONDS_PER_DAY as i32 - 1;

const SECONDS_PER_DAY: i64 = 86_400;
const MICROS_PER_SECOND: u64 = 1_000_000;

/// Each cap bounds a gross sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeriodLimits {
    pub debit_cap_per_day: Option<u64>,
    pub credit_cap_per_day: Option<u64>,
    pub debit_cap_per_month: Option<u64>,
    pub credit_cap_per_month: Option<u64>,
    /// Local time minus UTC, at most [`MAX_UTC_OFFSET_SECONDS`] either way.
    pub utc_offset_seconds: i32,
}

/// `None` keeps a field. For a cap, `Some(None)` removes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodLimitsPatch {
    #[serde(with = "cap_patch")]
    pub debit_cap_per_day: Option<Option<u64>>,
    #[serde(with = "cap_patch")]
    pub credit_cap_per_day: Option<Option<u64>>,
    #[serde(with = "cap_patch")]
    pub debit_cap_per_month: Option<Option<u64>>,
    #[serde(with = "cap_patch")]
    pub credit_cap_per_month: Option<Option<u64>>,
    pub utc_offset_seconds: Option<i32>,
}

/// What counts towards each cap. An amount without a cap is 0. It exceeds a cap that was lowered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodUsage {
    /// The local date of the amounts, in days since 1970-01-01. It is 0 without any cap.
    pub day: i32,
    pub debited_this_day: u64,
    pub credited_this_day: u64,
    pub debited_this_month: u64,
    pub credited_this_month: u64,
}

impl PeriodLimits {
    #[inline(always)]
    pub const fn new(caps: [Option<u64>; PERIOD_CAP_COUNT], utc_offset_seconds: i32) -> Self {
        Self {
            debit_cap_per_day: caps[0],
            credit_cap_per_day: caps[1],
            debit_cap_per_month: caps[2],
            credit_cap_per_month: caps[3],
            utc_offset_seconds,
        }
    }

    #[inline(always)]
    pub fn get_caps(&self) -> [Option<u64>; PERIOD_CAP_COUNT] {
        [
            self.debit_cap_per_day,
            self.credit_cap_per_day,
            self.debit_cap_per_month,
            self.credit_cap_per_month,
        ]
    }

    #[inline(always)]
    pub fn has_cap(&self) -> bool {
        !matches!(self.get_caps(), [None, None, None, None])
    }

    pub fn apply_patch(self, patch: &PeriodLimitsPatch) -> Self {
        Self {
            debit_cap_per_day: patch.debit_cap_per_day.unwrap_or(self.debit_cap_per_day),
            credit_cap_per_day: patch.credit_cap_per_day.unwrap_or(self.credit_cap_per_day),
            debit_cap_per_month: patch.debit_cap_per_month.unwrap_or(self.debit_cap_per_month),
            credit_cap_per_month: patch.credit_cap_per_month.unwrap_or(self.credit_cap_per_month),
            utc_offset_seconds: patch.utc_offset_seconds.unwrap_or(self.utc_offset_seconds),
        }
    }

    /// Returns the local date of a block, in days since 1970-01-01.
    #[inline(always)]
    pub fn compute_day(&self, timestamp_micros: u64) -> i32 {
        let utc_seconds = (timestamp_micros / MICROS_PER_SECOND) as i64;
        (utc_seconds + i64::from(self.utc_offset_seconds)).div_euclid(SECONDS_PER_DAY) as i32
    }
}

impl From<PeriodLimits> for PeriodLimitsPatch {
    /// Creates the patch that sets every field.
    fn from(limits: PeriodLimits) -> Self {
        Self {
            debit_cap_per_day: Some(limits.debit_cap_per_day),
            credit_cap_per_day: Some(limits.credit_cap_per_day),
            debit_cap_per_month: Some(limits.debit_cap_per_month),
            credit_cap_per_month: Some(limits.credit_cap_per_month),
            utc_offset_seconds: Some(limits.utc_offset_seconds),
        }
    }
}

impl PeriodUsage {
    #[inline(always)]
    pub fn new(day: i32, amounts: [u64; PERIOD_CAP_COUNT]) -> Self {
        Self {
            day,
            debited_this_day: amounts[0],
            credited_this_day: amounts[1],
            debited_this_month: amounts[2],
            credited_this_month: amounts[3],
        }
    }

    #[inline(always)]
    pub fn get_amounts(&self) -> [u64; PERIOD_CAP_COUNT] {
        [
            self.debited_this_day,
            self.credited_this_day,
            self.debited_this_month,
            self.credited_this_month,
        ]
    }

    /// Resets the amounts whose period has ended at `timestamp_micros`.
    #[inline(always)]
    pub fn advance_time(self, limits: &PeriodLimits, timestamp_micros: u64) -> Self {
        if limits.has_cap() { self.advance_day(limits.compute_day(timestamp_micros)) } else { self }
    }

    /// An earlier `day` resets nothing.
    #[inline(always)]
    pub fn advance_day(self, day: i32) -> Self {
        if day <= self.day {
            self
        } else if compute_month(day) == compute_month(self.day) {
            Self { day, debited_this_day: 0, credited_this_day: 0, ..self }
        } else {
            Self { day, ..Self::default() }
        }
    }

    /// Returns the usage at the start of a block that replaces `old_limits` with `new_limits`.
    pub fn change_limits(
        self,
        old_limits: &PeriodLimits,
        new_limits: &PeriodLimits,
        timestamp_micros: u64,
    ) -> Self {
        if !new_limits.has_cap() {
            return Self::default();
        }
        let amounts = self.advance_time(old_limits, timestamp_micros).get_amounts();
        let caps = new_limits.get_caps();
        let amounts = std::array::from_fn(|index| caps[index].map_or(0, |_| amounts[index]));
        Self::new(new_limits.compute_day(timestamp_micros), amounts)
    }
}

/// Numbers the Gregorian months consecutively. Unlike a date library, it accepts every block time.
fn compute_month(day: i32) -> i64 {
    const DAYS_PER_400_YEARS: i64 = 146_097;
    const DAYS_FROM_MARCH_OF_YEAR_0_TO_1970: i64 = 719_468;
    // Years start in March, so that a leap day is the last of its year.
    let day = i64::from(day) + DAYS_FROM_MARCH_OF_YEAR_0_TO_1970;
    let (era, day) = (day.div_euclid(DAYS_PER_400_YEARS), day.rem_euclid(DAYS_PER_400_YEARS));
    let year = (day - day / 1460 + day / 36_524 - day / 146_096) / 365;
    let day_of_year = day - (365 * year + year / 4 - year / 100);
    (era * 400 + year) * 12 + (5 * day_of_year + 2) / 153
}

#[cfg(test)]
mod tests {
    use jiff::{ToSpan, civil::date};

    use super::*;

    #[test]
    fn month_number_rises_exactly_on_the_first_day_of_each_month() {
        for (day, date) in (-1..200_000).zip(date(1969, 12, 31).series(1.day())) {
            let difference = compute_month(day) - compute_month(day - 1);
            assert_eq!(difference, i64::from(date.day() == 1), "{date}");
        }
    }

    #[test]
    fn day_starts_at_local_midnight() {
        let midnight_micros = 20_000 * 86_400_000_000_u64;
        for offset in [0, 19_800, -28_800, MAX_UTC_OFFSET_SECONDS, -MAX_UTC_OFFSET_SECONDS] {
            let limits = PeriodLimits::new([None; 4], offset);
            let start = midnight_micros.wrapping_add_signed(i64::from(-offset) * 1_000_000);
            assert_eq!([start - 1, start].map(|time| limits.compute_day(time)), [19_999, 20_000]);
        }
        assert_eq!(PeriodLimits::new([None; 4], -1).compute_day(0), -1);
    }
}
