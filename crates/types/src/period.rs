//! Daily and monthly caps, daily count limits, and their usage.
//!
//! Periods are the calendar days and months of block time at an account's fixed UTC offset. A limit
//! counts from the block that sets it. Another value or another offset keeps its usage, and its
//! removal discards it. The date of a usage never decreases, so no date has two allowances.
//! Outcomes depend on these rules, so they can never change.

use serde::{Deserialize, Serialize};

use crate::account::cap_patch;

/// The length of the arrays of caps and of used amounts. Their order is debits per day, credits per
/// day, debits per month and credits per month.
pub const PERIOD_CAP_COUNT: usize = 4;

pub const MAX_UTC_OFFSET_SECONDS: i32 = SECONDS_PER_DAY as i32 - 1;

const SECONDS_PER_DAY: i64 = 86_400;
const MICROS_PER_SECOND: u64 = 1_000_000;

/// Each cap bounds a gross sum. For a count limit, a payment counts once per account and side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeriodLimits {
    pub debit_cap_per_day: Option<u64>,
    pub credit_cap_per_day: Option<u64>,
    pub debit_cap_per_month: Option<u64>,
    pub credit_cap_per_month: Option<u64>,
    pub debit_count_per_day: Option<u32>,
    pub credit_count_per_day: Option<u32>,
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
    #[serde(with = "cap_patch")]
    pub debit_count_per_day: Option<Option<u32>>,
    #[serde(with = "cap_patch")]
    pub credit_count_per_day: Option<Option<u32>>,
    pub utc_offset_seconds: Option<i32>,
}

/// What counts towards each limit. It is 0 without that limit, and can exceed one that was lowered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodUsage {
    /// The local date of the amounts, in days since 1970-01-01. It is 0 without any limit. After
    /// the offset has moved back over midnight, it is ahead of the present date.
    pub day: i32,
    pub debited_this_day: u64,
    pub credited_this_day: u64,
    pub debited_this_month: u64,
    pub credited_this_month: u64,
    pub debit_count_this_day: u32,
    pub credit_count_this_day: u32,
    /// The block time from which `debited_this_day` and `debited_this_month` count, if an update of
    /// the limits has moved it from the start of the period. Otherwise 0.
    pub debit_start_overrides_micros: [u64; 2],
}

impl PeriodLimits {
    /// Creates limits without a count limit.
    #[inline(always)]
    pub const fn new(caps: [Option<u64>; PERIOD_CAP_COUNT], utc_offset_seconds: i32) -> Self {
        Self {
            debit_cap_per_day: caps[0],
            credit_cap_per_day: caps[1],
            debit_cap_per_month: caps[2],
            credit_cap_per_month: caps[3],
            debit_count_per_day: None,
            credit_count_per_day: None,
            utc_offset_seconds,
        }
    }

    #[inline(always)]
    pub const fn with_count_limits(
        self,
        [debit_count_per_day, credit_count_per_day]: [Option<u32>; 2],
    ) -> Self {
        Self { debit_count_per_day, credit_count_per_day, ..self }
    }

    /// Returns the limit of debits, and that of credits.
    #[inline(always)]
    pub fn get_count_limits(&self) -> [Option<u32>; 2] {
        [self.debit_count_per_day, self.credit_count_per_day]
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

    /// Returns whether there is any cap or count limit.
    #[inline(always)]
    pub fn has_limit(&self) -> bool {
        !matches!(
            (self.get_caps(), self.get_count_limits()),
            ([None, None, None, None], [None, None])
        )
    }

    pub fn apply_patch(self, patch: &PeriodLimitsPatch) -> Self {
        Self {
            debit_cap_per_day: patch.debit_cap_per_day.unwrap_or(self.debit_cap_per_day),
            credit_cap_per_day: patch.credit_cap_per_day.unwrap_or(self.credit_cap_per_day),
            debit_cap_per_month: patch.debit_cap_per_month.unwrap_or(self.debit_cap_per_month),
            credit_cap_per_month: patch.credit_cap_per_month.unwrap_or(self.credit_cap_per_month),
            debit_count_per_day: patch.debit_count_per_day.unwrap_or(self.debit_count_per_day),
            credit_count_per_day: patch.credit_count_per_day.unwrap_or(self.credit_count_per_day),
            utc_offset_seconds: patch.utc_offset_seconds.unwrap_or(self.utc_offset_seconds),
        }
    }

    /// Returns the local date of a block, in days since 1970-01-01.
    #[inline(always)]
    pub fn compute_day(&self, timestamp_micros: u64) -> i32 {
        let utc_seconds = (timestamp_micros / MICROS_PER_SECOND) as i64;
        (utc_seconds + i64::from(self.utc_offset_seconds)).div_euclid(SECONDS_PER_DAY) as i32
    }

    /// Returns the block time at which the local date `day` starts, or 1 if that is earlier.
    fn compute_day_start(&self, day: i64) -> u64 {
        let utc_seconds = day * SECONDS_PER_DAY - i64::from(self.utc_offset_seconds);
        utc_seconds.saturating_mul(MICROS_PER_SECOND as i64).max(1) as u64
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
            debit_count_per_day: Some(limits.debit_count_per_day),
            credit_count_per_day: Some(limits.credit_count_per_day),
            utc_offset_seconds: Some(limits.utc_offset_seconds),
        }
    }
}

impl PeriodUsage {
    #[inline(always)]
    pub fn new(day: i32, amounts: [u64; PERIOD_CAP_COUNT]) -> Self {
        Self { day, ..Self::default() }.with_amounts(amounts)
    }

    #[inline(always)]
    pub fn with_amounts(self, amounts: [u64; PERIOD_CAP_COUNT]) -> Self {
        Self {
            debited_this_day: amounts[0],
            credited_this_day: amounts[1],
            debited_this_month: amounts[2],
            credited_this_month: amounts[3],
            ..self
        }
    }

    #[inline(always)]
    pub fn with_counts(self, [debit_count_this_day, credit_count_this_day]: [u32; 2]) -> Self {
        Self { debit_count_this_day, credit_count_this_day, ..self }
    }

    /// Returns the number of debits, and that of credits.
    #[inline(always)]
    pub fn get_counts(&self) -> [u32; 2] {
        [self.debit_count_this_day, self.credit_count_this_day]
    }

    /// Returns the block time from which `debited_this_day` counts, and that for
    /// `debited_this_month`. Each is `None` without its cap. A hold that was placed earlier is not in
    /// that amount, so its release restores nothing.
    pub fn compute_debit_starts(&self, limits: &PeriodLimits) -> [Option<u64>; 2] {
        let caps = [limits.debit_cap_per_day, limits.debit_cap_per_month];
        [0, 1].map(|index| {
            caps[index].map(|_| match self.debit_start_overrides_micros[index] {
                0 if index == 0 => limits.compute_day_start(self.day.into()),
                0 => limits.compute_day_start(compute_month(self.day).first_day),
                start_micros => start_micros,
            })
        })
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
        if limits.has_limit() {
            self.advance_day(limits.compute_day(timestamp_micros))
        } else {
            self
        }
    }

    #[inline(always)]
    fn has_monthly_usage(&self) -> bool {
        self.debited_this_month | self.credited_this_month | self.debit_start_overrides_micros[1]
            != 0
    }

    /// An earlier `day` resets nothing.
    #[inline(always)]
    pub fn advance_day(self, day: i32) -> Self {
        if day <= self.day {
            self
        } else if self.has_monthly_usage() && compute_month(day) == compute_month(self.day) {
            Self {
                debit_start_overrides_micros: [0, self.debit_start_overrides_micros[1]],
                ..Self::new(day, [0, 0, self.debited_this_month, self.credited_this_month])
            }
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
        if !new_limits.has_limit() {
            return Self::default();
        }
        let old = self.advance_time(old_limits, timestamp_micros);
        let (caps, count_limits) = (new_limits.get_caps(), new_limits.get_count_limits());
        let amounts =
            std::array::from_fn(|index| caps[index].map_or(0, |_| old.get_amounts()[index]));
        let counts = [0, 1].map(|side| count_limits[side].map_or(0, |_| old.get_counts()[side]));
        let day = new_limits.compute_day(timestamp_micros);
        let day = if old_limits.has_limit() { day.max(old.day) } else { day };
        let mut new = Self::new(day, amounts).with_counts(counts);
        let (old_starts, calendar_starts) =
            (old.compute_debit_starts(old_limits), new.compute_debit_starts(new_limits));
        new.debit_start_overrides_micros = [0, 1].map(|index| {
            let start = old_starts[index].unwrap_or(timestamp_micros);
            if calendar_starts[index].is_some_and(|it| it != start) { start } else { 0 }
        });
        new
    }
}

/// Returns what a release of `amount` restores of the day's debits, and of the month's. The hold's block
/// has the time `placed_at_micros`, and `starts` are those of [`PeriodUsage::compute_debit_starts`].
#[inline]
pub fn compute_restored_amounts(
    amount: u64,
    placed_at_micros: u64,
    starts: [Option<u64>; 2],
) -> [u64; 2] {
    starts.map(|start| if start.is_some_and(|it| placed_at_micros >= it) { amount } else { 0 })
}

#[derive(PartialEq, Eq)]
struct Month {
    /// In days since 1970-01-01.
    first_day: i64,
}

/// Returns the Gregorian month of `day`. Unlike a date library, it accepts every block time.
fn compute_month(day: i32) -> Month {
    const DAYS_PER_400_YEARS: i64 = 146_097;
    const DAYS_FROM_MARCH_OF_YEAR_0_TO_1970: i64 = 719_468;
    // Years start in March, so that a leap day is the last of its year.
    let day_of_era =
        (i64::from(day) + DAYS_FROM_MARCH_OF_YEAR_0_TO_1970).rem_euclid(DAYS_PER_400_YEARS);
    let year = (day_of_era - day_of_era / 1460 + day_of_era / 36_524 - day_of_era / 146_096) / 365;
    let day_of_year = day_of_era - (365 * year + year / 4 - year / 100);
    let month = (5 * day_of_year + 2) / 153;
    Month { first_day: i64::from(day) - (day_of_year - (153 * month + 2) / 5) }
}

#[cfg(test)]
mod tests {
    use jiff::{ToSpan, civil::date};

    use super::*;

    #[test]
    fn first_day_of_each_month_is_that_of_a_date_library() {
        for (day, date) in (-1..200_000).zip(date(1969, 12, 31).series(1.day())) {
            assert_eq!(
                compute_month(day).first_day,
                i64::from(day + 1) - i64::from(date.day()),
                "{date}"
            );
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
