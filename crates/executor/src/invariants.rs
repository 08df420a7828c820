//! The check of every balance update, in release builds too.
//!
//! A bug in the merge rule has equal digests on all replicas, so this check shares no code with it.

use std::hint::select_unpredictable;

use mergeledger_types::{Account, AccountId};

use crate::table::{BasicAccount, BasicCounters, Record};
use crate::usage::{NarrowExtension, UsageExtension};

/// Returns the change of a balance modulo 2^64, given a block's gross debits and credits. Requires an
/// account whose only limit is its floor, and that has no held funds before or after.
///
/// # Panics
/// If the new balance is below the floor, or overflows.
#[inline(always)]
pub fn compute_checked_difference(record: &Record, [debits, credits]: [u128; 2]) -> i64 {
    let difference = credits.cast_signed() - debits.cast_signed();
    if !(record.floor.into()..=i64::MAX.into()).contains(&(i128::from(record.balance) + difference))
    {
        report_plain_violation(record, debits, credits);
    }
    difference as i64
}

/// Equals [`compute_checked_account`] for a basic account.
/// Returns the change of the balance modulo 2^64, and the new counters. Returns `None` in place of a panic.
#[inline(always)]
pub fn compute_checked_counters(
    account: &BasicAccount,
    [debits, credits]: [u64; 2],
    extension: NarrowExtension,
) -> Option<(i64, BasicCounters)> {
    let BasicAccount { limits, counters, .. } = *account;
    let held_change = i128::from(extension.placed_amount) - i128::from(extension.captured_amount);
    let difference = i128::from(credits) - i128::from(debits) + held_change;
    let balance = i128::from(account.balance) + difference;
    let held = i128::from(counters.held) + held_change - i128::from(extension.released_amount);
    let amount =
        select_unpredictable(limits.has_cap, debits.checked_sub(extension.exempt_amount)?, 0);
    let count = select_unpredictable(limits.has_count_limit, extension.debit_count, 0);
    let is_valid = (held >= 0)
        & (balance - held >= account.floor.into())
        & (balance <= account.ceiling.into())
        & (amount <= limits.cap.saturating_sub(counters.debited_amount))
        & (count <= limits.count_limit.saturating_sub(counters.debit_count));
    let counters = BasicCounters {
        held: held as u64,
        day: counters.day,
        debited_amount: (counters.debited_amount.wrapping_add(amount))
            .saturating_sub(extension.restored_amount),
        debit_count: counters.debit_count.wrapping_add(count),
    };
    is_valid.then_some((difference as i64, counters))
}

/// Returns `account` after a block. It has the limits and the period usage at the start of that block.
///
/// # Panics
/// If the block breaks one of its limits, or settles more than it holds.
#[inline(always)]
pub fn compute_checked_account(
    account: &Account,
    gross @ [debits, credits]: [u128; 2],
    extension: &UsageExtension,
) -> Account {
    let (limits, usage) = (&account.limits, &account.period_usage);
    let UsageExtension { exempt_amounts, placed_amount, held_change, .. } = *extension;
    let [captured, released] =
        [extension.captured_amount.cast_signed(), held_change.released.into()];
    let balance = i128::from(account.balance) + (credits + placed_amount).cast_signed()
        - debits.cast_signed()
        - captured;
    let held = i128::from(account.held) + placed_amount.cast_signed() - captured - released;
    let is_within_cap = |amount, cap: Option<u64>, is_frozen| {
        amount <= if is_frozen { 0 } else { cap.map_or(u128::MAX, u128::from) }
    };
    let mut is_valid = (held >= 0)
        & (balance - held >= limits.floor.into())
        & (balance <= limits.ceiling.into())
        & !(limits.debits_frozen & (captured > 0))
        & is_within_cap(debits, limits.debit_cap_per_block, limits.debits_frozen)
        & is_within_cap(credits, limits.credit_cap_per_block, limits.credits_frozen);
    // A usage above a lowered limit is valid for as long as it does not rise.
    let mut add_usage = |limit: Option<u64>, old: u64, increase: u128| {
        let Some(limit) = limit else { return old };
        is_valid &= increase <= limit.saturating_sub(old).into();
        old.wrapping_add(increase as u64)
    };
    let (caps, mut amounts) = (limits.periods.get_caps(), usage.get_amounts());
    for (index, amount) in amounts.iter_mut().enumerate() {
        let (side, period) = (index % 2, index / 2);
        let restored = if side == 0 { held_change.restored[period] } else { 0 };
        *amount = add_usage(caps[index], *amount, gross[side] - exempt_amounts[side])
            .saturating_sub(restored);
    }
    let (count_limits, mut counts) = (limits.periods.get_count_limits(), usage.get_counts());
    for (side, count) in counts.iter_mut().enumerate() {
        let increase = extension.counts[side].unwrap_or(0).into();
        *count = add_usage(count_limits[side].map(u64::from), (*count).into(), increase) as u32;
    }
    if !is_valid {
        report_violation(account.id, gross, extension);
    }
    let period_usage = usage.with_amounts(amounts).with_counts(counts);
    Account { balance: balance as i64, held: held as u64, period_usage, ..*account }
}

#[cold]
fn report_violation(account: AccountId, gross: [u128; 2], extension: &UsageExtension) -> ! {
    panic!("gross amounts {gross:?} and {extension:?} break the limits of account {account}")
}

#[cold]
fn report_plain_violation(record: &Record, debits: u128, credits: u128) -> ! {
    panic!(
        "debits {debits} and credits {credits} of account {} with balance {} and floor {} are out of range",
        record.id, record.balance, record.floor
    )
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use mergeledger_types::{AssetId, Limits, PeriodLimits, PeriodUsage};
    use proptest::prelude::*;

    use super::*;
    use crate::HashSeed;
    use crate::counter_changes::Counters;
    use crate::release::held_changes::HeldChange;
    use crate::table::AccountTable;
    use crate::usage::UsedAmounts;

    fn compute_checked_account(account: &Account, amounts: &UsedAmounts) -> Account {
        super::compute_checked_account(account, amounts.gross, &amounts.extension)
    }

    fn create_account(limits: Limits) -> Account {
        Account::new(AccountId(7), AssetId(1), 10, limits)
    }

    fn create_amounts(gross: [u128; 2]) -> UsedAmounts {
        UsedAmounts { gross, ..UsedAmounts::default() }
    }

    #[track_caller]
    fn assert_violation(account: &Account, used_amounts: &UsedAmounts) {
        let result = catch_unwind(|| compute_checked_account(account, used_amounts));
        assert!(result.is_err(), "{used_amounts:?} is accepted for {account:?}");
    }

    #[test]
    fn usage_that_rises_above_a_period_cap_panics() {
        for (index, cap, max_amount) in (0..4).flat_map(|index| [(index, 9, 2u64), (index, 5, 0)]) {
            let caps = std::array::from_fn(|cap_index| (cap_index == index).then_some(cap));
            let periods = PeriodLimits::new(caps, 0);
            let mut account = create_account(Limits { floor: -100, periods, ..Limits::default() });
            account.period_usage = PeriodUsage::new(3, caps.map(|cap| cap.map_or(0, |_| 7)));
            let mut amounts = create_amounts([100; 2]);
            amounts.gross[index % 2] = max_amount.into();
            let expected = PeriodUsage::new(3, caps.map(|cap| cap.map_or(0, |_| 7 + max_amount)));
            assert_eq!(compute_checked_account(&account, &amounts).period_usage, expected);
            amounts.gross[index % 2] += 1;
            assert_violation(&account, &amounts);
            amounts.extension.exempt_amounts[index % 2] = 1;
            assert_eq!(compute_checked_account(&account, &amounts).period_usage, expected);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// The amounts are small, so that each limit is often met exactly.
        #[test]
        fn basic_check_equals_the_general_one(
            [debits, credits, placed_amount, captured_amount, held, used_amount] in [0..6u64, 0..6, 0..3, 0..3, 0..4, 0..4],
            [released_amount, restored_amount, exempt_amount] in [0..2u64, 0..2, 0..3],
            (floor, ceiling, cap) in (-2..9i64, 8..16i64, prop::option::of(0..9u64)),
            (count, used_count, count_limit) in (0..3u32, 0..3u32, prop::option::of(0..5u32)),
            (day, utc_offset_seconds, seconds) in (1..4, -86_399..86_400, 86_400..4 * 86_400u64),
        ) {
            let periods = PeriodLimits::new([cap, None, None, None], utc_offset_seconds).with_count_limits([count_limit, None]);
            let period_usage = PeriodUsage::new(day, [cap.map_or(0, |_| used_amount), 0, 0, 0])
                .with_counts([count_limit.map_or(0, |_| used_count), 0]);
            let stored = Account { held, period_usage, ..create_account(Limits { floor, ceiling, periods, ..Limits::default() }) };
            let mut table = AccountTable::new(HashSeed(1));
            table.insert_account(&stored);
            let (restored_amount, exempt_amount) = (restored_amount.min(released_amount), exempt_amount.min(debits));
            let basic = NarrowExtension { placed_amount, captured_amount, released_amount, restored_amount, exempt_amount, debit_count: count };
            let account = table.find_basic_account(0).unwrap().advance_time(seconds * 1_000_000);
            let actual = compute_checked_counters(&account, [debits, credits], basic);

            let staged = Account { period_usage: period_usage.advance_time(&periods, seconds * 1_000_000), ..stored };
            let mut amounts = create_amounts([debits.into(), credits.into()]);
            (amounts.extension.placed_amount, amounts.extension.captured_amount) = (placed_amount.into(), captured_amount.into());
            amounts.extension.held_change = HeldChange { released: released_amount, restored: [restored_amount, 0] };
            amounts.extension.exempt_amounts = [exempt_amount.into(), 0];
            amounts.extension.counts = [Some(count.into()), Some(1)];
            let expected = catch_unwind(|| compute_checked_account(&staged, &amounts)).ok();
            prop_assert_eq!(
                actual.map(|(difference, counters)| (stored.balance + difference, Counters::from(counters))),
                expected.map(|account| (account.balance, Counters::from(&account)))
            );
        }
    }

    #[test]
    fn count_that_rises_above_its_limit_panics() {
        for side in 0..2 {
            let periods = PeriodLimits::default().with_count_limits([Some(3); 2]);
            let mut account = create_account(Limits { periods, ..Limits::default() });
            account.period_usage = account.period_usage.with_counts([1; 2]);
            let mut amounts = create_amounts([5; 2]);
            amounts.extension.counts = [Some(2); 2];
            assert_eq!(
                compute_checked_account(&account, &amounts).period_usage.get_counts(),
                [3; 2]
            );
            amounts.extension.counts[side] = Some(3);
            assert_violation(&account, &amounts);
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
            let (account, difference) =
                (create_account(limits), (credits as i128 - debits as i128) as i64);
            assert_eq!(
                compute_checked_account(&account, &create_amounts(valid)).balance,
                10 + difference
            );
            assert_violation(&account, &create_amounts(invalid));
            if limits == default {
                assert_eq!(compute_checked_difference(&record, valid), difference);
                assert!(catch_unwind(|| compute_checked_difference(&record, invalid)).is_err());
            }
        }
    }

    #[test]
    fn held_funds_count_for_the_ceiling_but_not_for_the_floor() {
        let account =
            Account { held: 4, ..create_account(Limits { ceiling: 12, ..Limits::default() }) };
        let create_case = |gross, placed_amount, captured_amount, released| {
            let held_change = HeldChange { released, restored: [0; 2] };
            UsedAmounts {
                gross,
                extension: UsageExtension {
                    placed_amount,
                    captured_amount,
                    held_change,
                    ..Default::default()
                },
            }
        };
        let cases = [
            (create_case([6, 0], 0, 0, 0), (4, 4), create_case([7, 0], 0, 0, 0)),
            (create_case([6, 2], 6, 0, 0), (12, 10), create_case([6, 3], 6, 0, 0)),
            (create_case([0, 0], 0, 3, 1), (7, 0), create_case([0, 0], 0, 3, 2)),
        ];
        for (valid, expected, invalid) in cases {
            let Account { balance, held, .. } = compute_checked_account(&account, &valid);
            assert_eq!((balance, held), expected);
            assert_violation(&account, &invalid);
        }
        let frozen =
            Account { limits: Limits { debits_frozen: true, ..account.limits }, ..account };
        assert_eq!(compute_checked_account(&frozen, &create_case([0; 2], 0, 0, 4)).held, 0);
        assert_violation(&frozen, &create_case([0; 2], 0, 1, 0));
    }
}
