//! Detects accounts that have changed in memory. The sum of the checksums is a part of the digest.
//!
//! A group of consecutive accounts has one checksum. It is linear in each balance, so an update needs
//! only the difference, and never adopts a corrupt value.

use std::ops::Range;

use mergeledger_types::{Account, AccountId};

use super::{AccountIndex, AccountTable, prefetch_value};
use crate::counter_changes::Counters;
use crate::hash::{hash_counters, hash_settings, mix_words};

/// The records of a group share a cache line, so a verification reads no more lines than a lookup.
const GROUP_ACCOUNT_COUNT: usize = 2;

#[derive(Default)]
pub struct GroupChecksums {
    groups: Vec<u64>,
    /// Of `groups`.
    sum: u64,
}

impl GroupChecksums {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.groups[..])
    }

    /// `index` must be at most the number of accounts. `term` is that of [`compute_term`].
    pub fn add_account(&mut self, index: AccountIndex, term: u64) {
        if index as usize == self.groups.len() * GROUP_ACCOUNT_COUNT {
            self.groups.push(0);
        }
        self.add_term(index, term);
    }

    pub fn subtract_account(&mut self, index: AccountIndex, account: &Account) {
        self.add_term(index, compute_term(index, account).wrapping_neg());
    }

    #[inline(always)]
    pub fn prefetch_checksum(&self, index: AccountIndex) {
        prefetch_value(&self.groups[index as usize / GROUP_ACCOUNT_COUNT]);
    }

    #[inline]
    pub fn add_term(&mut self, index: AccountIndex, term: u64) {
        let checksum = &mut self.groups[index as usize / GROUP_ACCOUNT_COUNT];
        *checksum = checksum.wrapping_add(term);
        self.sum = self.sum.wrapping_add(term);
    }
}

impl AccountTable {
    /// Is equal on all replicas that have equal accounts.
    pub fn get_checksum_sum(&self) -> u64 {
        self.checksums.sum
    }

    /// Verifies that `id`, which a lookup has not found, is not the corrupt ID of its candidate in the
    /// hash index.
    pub fn verify_absence(&self, id: AccountId) {
        let candidate = self.index.guess_indices([id].into_iter())[0];
        if candidate < self.get_account_count() {
            self.verify_accounts(candidate..candidate + 1);
        }
    }

    /// Call it after reading the accounts, so that it covers a corruption during the read.
    ///
    /// # Panics
    /// If a group that overlaps `indices` does not match its checksum.
    pub fn verify_accounts(&self, indices: Range<AccountIndex>) {
        let first_group = indices.start as usize / GROUP_ACCOUNT_COUNT;
        for group in first_group..(indices.end as usize).div_ceil(GROUP_ACCOUNT_COUNT) {
            let start = group * GROUP_ACCOUNT_COUNT;
            let end = self.records.len().min(start + GROUP_ACCOUNT_COUNT);
            let mut checksum = 0u64;
            for index in start as AccountIndex..end as AccountIndex {
                let term = self.visit_account(
                    index,
                    #[inline(always)]
                    |it| compute_term(index, it),
                );
                checksum = checksum.wrapping_add(term);
            }
            assert!(
                checksum == self.checksums.groups[group],
                "memory is corrupt: the accounts at indices {start}..{end} do not match their checksum"
            );
        }
    }
}

#[inline(always)]
pub fn compute_term(index: AccountIndex, account: &Account) -> u64 {
    hash_settings(account)
        .wrapping_add(weigh_balance(index, account.balance))
        .wrapping_add(weigh_counters(index, &account.into()))
}

#[inline(always)]
pub fn weigh_counters(index: AccountIndex, counters: &Counters) -> u64 {
    weigh_balance(index, hash_counters(counters).cast_signed())
}

/// The weight is odd, so every change of one balance changes the checksum.
#[inline]
pub fn weigh_balance(index: AccountIndex, balance: i64) -> u64 {
    (mix_words(index.into(), 0) | 1).wrapping_mul(balance.cast_unsigned())
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use mergeledger_types::{AssetId, Limits, PeriodLimits, PeriodUsage, ShardCount, ShardId};
    use proptest::prelude::*;

    use super::*;
    use crate::counter_changes::CounterChange;
    use crate::effects::{BalanceChange, apply_balance_changes, revert_balance_changes};
    use crate::state::LedgerState;
    use crate::table::Record;
    use crate::{HashSeed, ShardLedger};

    const CORRUPT_INDEX: AccountIndex = 11;
    const CORRUPTIONS: [fn(&mut Record); 5] = [
        |record| record.id ^= 1 << 40,
        |record| record.balance *= 2,
        |record| record.floor ^= i64::MIN,
        |record| record.asset ^= 4,
        |record| record.state ^= 1,
    ];

    /// Applies `corrupt_record` before legitimate changes of the same account.
    fn create_ledger(corrupt_record: fn(&mut Record)) -> ShardLedger {
        let mut state = LedgerState::new(ShardId(0), ShardCount(1), HashSeed(1));
        let (table, limits) = (&mut state.table, Limits::default());
        for id in (0..30).map(AccountId) {
            table.insert_account(&Account::new(id, AssetId(1), 100, limits));
        }
        table.truncate_accounts(13);
        corrupt_record(&mut table.records[CORRUPT_INDEX as usize]);
        let change = BalanceChange { account_index: CORRUPT_INDEX, difference: -5 };
        apply_balance_changes(table, &[change]);
        table.replace_limits(CORRUPT_INDEX, Limits { ceiling: 500, ..limits });
        ShardLedger::from_state(LedgerState { account_count: 13, ..state })
    }

    fn assert_corruption_is_detected<T>(read_ledger: impl Fn(&ShardLedger) -> T) {
        read_ledger(&create_ledger(|_| {}));
        for (index, ledger) in CORRUPTIONS.map(create_ledger).iter().enumerate() {
            let result = catch_unwind(AssertUnwindSafe(|| read_ledger(ledger)));
            assert!(result.is_err(), "corruption {index} is not detected");
        }
    }

    #[test]
    fn read_of_a_corrupt_account_panics() {
        let ids = [AccountId(CORRUPT_INDEX.into())];
        assert_corruption_is_detected(|ledger| ledger.read_accounts(ledger.get_block(), &ids));
    }

    #[test]
    fn scan_of_a_corrupt_account_panics() {
        assert_corruption_is_detected(|ledger| ledger.scan_accounts(ledger.get_block(), 10, 2));
    }

    #[test]
    fn checkpoint_of_a_corrupt_account_panics() {
        assert_corruption_is_detected(ShardLedger::encode_checkpoint);
    }

    #[test]
    fn corrupt_period_usage_is_detected_after_a_later_change() {
        let mut table = AccountTable::new(HashSeed(1));
        let limits = Limits { periods: PeriodLimits::new([Some(9); 4], 0), ..Limits::default() };
        table.insert_account(&Account::new(AccountId(7), AssetId(1), 0, limits));
        table.verify_accounts(0..1);
        let corrupt_usage = PeriodUsage::new(0, [0, 0, 4, 0]);
        table.periods.set_usage(0, &corrupt_usage);
        table.apply_counter_changes(&[CounterChange::new(
            0,
            &Counters { held: 0, period_usage: corrupt_usage },
            &Counters { held: 0, period_usage: PeriodUsage::new(1, [1, 0, 5, 0]) },
        )]);
        assert!(catch_unwind(AssertUnwindSafe(|| table.verify_accounts(0..1))).is_err());
    }

    prop_compose! {
        fn generate_limits()(
            floor in any::<i64>(),
            ceiling in any::<Option<i64>>(),
            [debit_cap_per_block, credit_cap_per_block] in any::<[Option<u64>; 2]>(),
            [debits_frozen, credits_frozen] in any::<[bool; 2]>(),
            periods in prop::option::of((any::<[Option<u64>; 4]>(), any::<[Option<u32>; 2]>(), -86_399..86_400)),
            is_basic: bool,
        ) -> Limits {
            let ceiling = ceiling.unwrap_or(i64::MAX);
            let periods = periods.map(|(caps, counts, offset)| PeriodLimits::new(caps, offset).with_count_limits(counts)).unwrap_or_default();
            if is_basic {
                let periods = PeriodLimits { credit_cap_per_day: None, debit_cap_per_month: None, credit_cap_per_month: None, credit_count_per_day: None, ..periods };
                return Limits { floor, ceiling, periods, ..Limits::default() };
            }
            Limits { floor, ceiling, debit_cap_per_block, credit_cap_per_block, debits_frozen, credits_frozen, periods }
        }
    }

    proptest! {
        /// A false mismatch would stop all replicas at once.
        #[test]
        fn every_table_operation_keeps_the_checksums(
            steps in prop::collection::vec((0..10, any::<(u32, i64, Option<u128>)>(), generate_limits()), 200),
        ) {
            let mut table = AccountTable::new(HashSeed(1));
            for (operation, (selector, balance, reference), limits) in steps {
                let account_count = table.get_account_count();
                let account_index = selector.checked_rem(account_count);
                let changes = account_index.map(|account_index| BalanceChange { account_index, difference: balance });
                match (operation, account_index) {
                    (0, _) => _ = apply_balance_changes(&mut table, changes.as_slice()),
                    (1, _) => revert_balance_changes(&mut table, changes.as_slice()),
                    (2, Some(index)) => _ = table.replace_limits(index, limits),
                    (3, Some(index)) => table.truncate_accounts(account_count - index % 6),
                    (4, _) => {
                        let mut bytes = Vec::new();
                        table.encode_accounts(0..account_count, &mut bytes);
                        let expected = Vec::from_iter((0..account_count).map(|index| table.get_account(index)));
                        table.truncate_accounts(0);
                        table.decode_accounts(&mut &bytes[..]).unwrap();
                        prop_assert!((0..account_count).map(|index| table.get_account(index)).eq(expected));
                    }
                    (5, Some(index)) => {
                        let amounts = limits.periods.get_caps().map(Option::unwrap_or_default);
                        let counts = limits.periods.get_count_limits().map(Option::unwrap_or_default);
                        let mut period_usage = PeriodUsage::new(limits.periods.utc_offset_seconds, amounts).with_counts(counts);
                        period_usage.debit_start_overrides_micros = [amounts[1], amounts[3]];
                        let counters = Counters { held: limits.debit_cap_per_block.unwrap_or(0), period_usage };
                        let expected = Account { held: counters.held, period_usage, ..table.get_account(index) };
                        table.apply_counter_changes(&[CounterChange::new(index, &(&table.get_account(index)).into(), &counters)]);
                        prop_assert_eq!(table.get_account(index), expected);
                    }
                    _ => {
                        let (id, reference) = (AccountId(u64::from(selector % 256)), reference.unwrap_or(0));
                        table.insert_account(&Account { reference, ..Account::new(id, AssetId(selector), balance, limits) });
                    }
                }
                table.verify_accounts(0..table.get_account_count());
                prop_assert!((0..table.get_account_count()).all(|index| table.visit_account(index, |it| *it == table.get_account(index))));
            }
        }
    }
}
