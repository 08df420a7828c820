//! The check of every balance update, in release builds too.
//!
//! A bug in the merge rule has equal digests on all replicas, so this check shares no code with it.

use mergeledger_types::{Account, AccountId, Limits, PeriodUsage};

use crate::table::Record;

/// Returns the change of a balance modulo 2^64, given a block's gross debits and credits.
///
/// # Panics
/// If the new balance, `debits` or `credits` breaks one of `limits`.
#[inline(always)]
pub fn compute_checked_difference(
    record: &Record,
    limits: &Limits,
    [debits, credits]: [u128; 2],
) -> i64 {
    let difference = credits.cast_signed() - debits.cast_signed();
    let balance = i128::from(record.balance) + difference;
    let is_within_cap = |amount, cap: Option<u64>, is_frozen| {
        amount <= if is_frozen { 0 } else { cap.map_or(u128::MAX, u128::from) }
    };
    let is_valid = (limits.floor.into()..=limits.ceiling.into()).contains(&balance)
        & is_within_cap(debits, limits.debit_cap_per_block, limits.debits_frozen)
        & is_within_cap(credits, limits.credit_cap_per_block, limits.credits_frozen);
    if !is_valid {
        report_violation(record, *limits, debits, credits);
    }
    difference as i64
}

/// Returns the period usage of `account` after a block's gross debits and credits. `account` has the
/// limits and the usage at the start of that block.
///
/// # Panics
/// If an amount rises above its cap.
#[inline(always)]
pub fn compute_checked_usage(account: &Account, gross_amounts: [u128; 2]) -> PeriodUsage {
    let mut amounts = account.period_usage.get_amounts();
    let caps = account.limits.periods.get_caps();
    for index in 0..caps.len() {
        let Some(cap) = caps[index] else { continue };
        let (id, amount) = (account.id, u128::from(amounts[index]) + gross_amounts[index % 2]);
        if amount > cap.max(amounts[index]).into() {
            report_excess_usage(id, amount, cap);
        }
        amounts[index] = amount as u64;
    }
    PeriodUsage::new(account.period_usage.day, amounts)
}

#[cold]
fn report_excess_usage(account: AccountId, amount: u128, cap: u64) -> ! {
    panic!("period usage {amount} of account {account} exceeds its cap {cap}")
}

#[cold]
fn report_violation(record: &Record, limits: Limits, debits: u128, credits: u128) -> ! {
    panic!(
        "debits {debits} and credits {credits} of account {} with balance {} break {limits:?}",
        record.id, record.balance
    )
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use mergeledger_types::{AssetId, PeriodLimits};

    use super::*;

    #[test]
    fn usage_that_rises_above_a_period_cap_panics() {
        for (index, cap, max_amount) in (0..4).flat_map(|index| [(index, 9, 2u64), (index, 5, 0)]) {
            let caps = std::array::from_fn(|cap_index| (cap_index == index).then_some(cap));
            let limits = Limits { periods: PeriodLimits::new(caps, 0), ..Limits::default() };
            let mut account = Account::new(AccountId(7), AssetId(1), 0, limits);
            account.period_usage = PeriodUsage::new(3, caps.map(|cap| cap.map_or(0, |_| 7)));
            let mut amounts = [100; 2];
            amounts[index % 2] = max_amount.into();
            let expected = PeriodUsage::new(3, caps.map(|cap| cap.map_or(0, |_| 7 + max_amount)));
            assert_eq!(compute_checked_usage(&account, amounts), expected);
            amounts[index % 2] += 1;
            assert!(catch_unwind(|| compute_checked_usage(&account, amounts)).is_err());
        }
    }

    #[test]
    fn update_past_any_limit_panics() {
        let record = Record { id: 7, balance: 10, floor: 0, asset: 1, state: 0 };
        let default = Limits::default();
        let cases = [
            (default, [15, 5], [16, 5]),
            (Limits { ceiling: 12, ..default }, [0, 2], [0, 3]),
            (Limits { debit_cap_per_block: Some(4), ..default }, [4, 9], [5, 9]),
            (Limits { credit_cap_per_block: Some(4), ..default }, [9, 4], [9, 5]),
            (Limits { debits_frozen: true, ..default }, [0, 1], [1, 1]),
            (Limits { credits_frozen: true, ..default }, [1, 0], [1, 1]),
            (default, [1 << 64, 1 << 64], [0, 1 << 64]),
        ];
        for (limits, valid @ [debits, credits], invalid) in cases {
            let difference = compute_checked_difference(&record, &limits, valid);
            assert_eq!(i128::from(difference), credits as i128 - debits as i128);
            let result = catch_unwind(|| compute_checked_difference(&record, &limits, invalid));
            assert!(result.is_err(), "{invalid:?} is accepted under {limits:?}");
        }
    }
}
