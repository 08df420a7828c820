//! Period usage in the reference model. It resets every account in every block, by a date library.

use jiff::{
    Timestamp,
    civil::{Date, date},
    tz::Offset,
};
use mergeledger_types::{Account, PeriodLimits};

/// Sets the usage of `account`, which has the block's limits. `previous` is as of the last block.
pub fn advance_usage(account: &mut Account, previous: Option<&Account>, timestamp_micros: u64) {
    let (epoch, time) =
        (date(1970, 1, 1), Timestamp::from_microsecond(timestamp_micros as i64).unwrap());
    let get_offset =
        |limits: &PeriodLimits| Offset::from_seconds(limits.utc_offset_seconds).unwrap();
    let list_calendar_starts = |limits: &PeriodLimits, date: Date| {
        [date, date.first_of_month()].map(|date| {
            get_offset(limits).to_timestamp(date.at(0, 0, 0, 0)).unwrap().as_microsecond().max(1)
                as u64
        })
    };
    let limits = account.limits.periods;
    let old_limits = previous.map_or(limits, |previous| previous.limits.periods);
    let mut usage = previous.map(|previous| previous.period_usage).unwrap_or_default();
    let stored_date = epoch + jiff::Span::new().days(usage.day);
    let old_date = get_offset(&old_limits).to_datetime(time).date().max(stored_date);
    if old_date != stored_date {
        (usage.debited_this_day, usage.credited_this_day) = (0, 0);
        (usage.debit_count_this_day, usage.credit_count_this_day) = (0, 0);
        usage.debit_start_overrides_micros[0] = 0;
    }
    if old_date.first_of_month() != stored_date.first_of_month() {
        (usage.debited_this_month, usage.credited_this_month) = (0, 0);
        usage.debit_start_overrides_micros[1] = 0;
    }
    let mut new_date = get_offset(&limits).to_datetime(time).date();
    if old_limits.has_limit() {
        new_date = new_date.max(old_date);
    }
    usage.day = if limits.has_limit() { (new_date - epoch).get_days() } else { 0 };
    for (period, start_override) in usage.debit_start_overrides_micros.iter_mut().enumerate() {
        let start = match (list_debit_caps(&old_limits)[period], *start_override) {
            (None, _) => timestamp_micros,
            (Some(_), 0) => list_calendar_starts(&old_limits, old_date)[period],
            (Some(_), start) => start,
        };
        let is_moved = start != list_calendar_starts(&limits, new_date)[period];
        *start_override =
            if list_debit_caps(&limits)[period].is_some() && is_moved { start } else { 0 };
    }
    account.period_usage = usage;
    for is_credit in [false, true] {
        for (cap, used_amount) in get_counters(account, is_credit) {
            *used_amount = cap.map_or(0, |_| *used_amount);
        }
        let (limit, count) = get_count(account, is_credit);
        *count = limit.map_or(0, |_| *count);
    }
}

pub fn list_debit_caps(limits: &PeriodLimits) -> [Option<u64>; 2] {
    [limits.debit_cap_per_day, limits.debit_cap_per_month]
}

pub fn add_count(account: &mut Account, is_credit: bool) {
    let (limit, count) = get_count(account, is_credit);
    *count += u32::from(limit.is_some());
}

pub fn compute_remaining_count(&(mut account): &Account, is_credit: bool) -> Option<u128> {
    let (limit, count) = get_count(&mut account, is_credit);
    Some(limit?.saturating_sub(*count).into())
}

fn get_count(account: &mut Account, is_credit: bool) -> (Option<u32>, &mut u32) {
    let (limits, usage) = (account.limits.periods, &mut account.period_usage);
    match is_credit {
        false => (limits.debit_count_per_day, &mut usage.debit_count_this_day),
        true => (limits.credit_count_per_day, &mut usage.credit_count_this_day),
    }
}

pub fn add_usage(account: &mut Account, is_credit: bool, amount: u128) {
    for (cap, used_amount) in get_counters(account, is_credit) {
        *used_amount += cap.map_or(0, |_| u64::try_from(amount).unwrap());
    }
}

pub fn compute_remainder(&(mut account): &Account, is_credit: bool) -> Option<u128> {
    let counters = get_counters(&mut account, is_credit).into_iter();
    counters.filter_map(|(cap, used_amount)| Some(cap?.saturating_sub(*used_amount).into())).min()
}

fn get_counters(account: &mut Account, is_credit: bool) -> [(Option<u64>, &mut u64); 2] {
    let (caps, usage) = (account.limits.periods, &mut account.period_usage);
    match is_credit {
        false => [
            (caps.debit_cap_per_day, &mut usage.debited_this_day),
            (caps.debit_cap_per_month, &mut usage.debited_this_month),
        ],
        true => [
            (caps.credit_cap_per_day, &mut usage.credited_this_day),
            (caps.credit_cap_per_month, &mut usage.credited_this_month),
        ],
    }
}
