//! Period usage in the reference model. It resets every account in every block, by a date library.

use jiff::{Timestamp, civil::date, tz::Offset};
use mergeledger_types::Account;

/// Sets the usage of `account`, which has the block's limits. `previous` is as of the last block.
pub fn advance_usage(account: &mut Account, previous: Option<&Account>, timestamp_micros: u64) {
    let (epoch, time) =
        (date(1970, 1, 1), Timestamp::from_microsecond(timestamp_micros as i64).unwrap());
    let get_date = |account: &Account| {
        Offset::from_seconds(account.limits.periods.utc_offset_seconds)
            .unwrap()
            .to_datetime(time)
            .date()
    };
    let mut usage = previous.map(|previous| previous.period_usage).unwrap_or_default();
    let (old_date, new_date) =
        (epoch + jiff::Span::new().days(usage.day), get_date(previous.unwrap_or(account)));
    if old_date != new_date {
        (usage.debited_this_day, usage.credited_this_day) = (0, 0);
    }
    if old_date.first_of_month() != new_date.first_of_month() {
        (usage.debited_this_month, usage.credited_this_month) = (0, 0);
    }
    usage.day =
        if account.limits.periods.has_limit() { (get_date(account) - epoch).get_days() } else { 0 };
    account.period_usage = usage;
    for is_credit in [false, true] {
        for (cap, used_amount) in get_counters(account, is_credit) {
            *used_amount = cap.map_or(0, |_| *used_amount);
        }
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
