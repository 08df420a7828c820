//! The account table: an array in creation order, and a hash index into it.
//!
//! Accounts are never removed, and all replicas create them in the same order. An [`AccountIndex`]
//! is therefore permanent and equal on all replicas: effects, before-images and scan cursors use
//! it, and growth only rebuilds the hash index.

mod array;
mod basic_account;
mod checksums;
mod codec;
mod details;
mod index;
mod periods;
mod record;
mod wallet_words;

use mergeledger_types::prefetch::PrefetchSchedule;
use mergeledger_types::{Account, AccountId, Limits, PeriodLimits, PeriodUsage};

use self::array::{LargeArray, PageSize};
pub use self::array::{prefetch_lines, prefetch_value};
pub use self::basic_account::{BasicAccount, BasicCounters};
use self::checksums::{GroupChecksums, compute_term, weigh_balance, weigh_counters};
pub use self::codec::{
    AccountChunk, CHUNK_ACCOUNT_COUNT, decode_signed, encode_signed, split_chunks,
};
use self::details::DetailTable;
use self::index::HashIndex;
use self::periods::PeriodTable;
use self::record::{HAS_HELD, HAS_PERIODS};
pub use self::record::{MAX_USAGE_COUNT, Record};
use crate::counter_changes::CounterChange;
use crate::hash::{HashSeed, mix_words};

/// An account's position in its shard's creation order.
pub type AccountIndex = u32;

/// How many elements ahead a loop prefetches, to overlap its cache misses.
const PREFETCH_DISTANCE: usize = 96;
/// For a loop that loads one cache line per item.
const LINE_PREFETCH: PrefetchSchedule = PrefetchSchedule::new(PREFETCH_DISTANCE, 1);

/// This many accounts stay in the second-level cache between two loops over them.
pub const CACHED_ACCOUNT_COUNT: usize = 512;

pub struct AccountTable {
    records: LargeArray<Record>,
    details: DetailTable,
    periods: PeriodTable,
    index: HashIndex,
    checksums: GroupChecksums,
}

/// Finds a list of accounts. The cache misses overlap if the positions ascend.
pub struct Lookup<'a> {
    records: &'a mut [Record],
    index: &'a HashIndex,
    guesses: Vec<AccountIndex>,
}

impl Lookup<'_> {
    /// `id` is the one at `position` of the list.
    #[inline(always)]
    pub fn find_record(
        &mut self,
        position: usize,
        id: AccountId,
    ) -> Option<(AccountIndex, &mut Record)> {
        let index = resolve_guess(self.records, self.index, id, &self.guesses, position)?;
        Some((index, &mut self.records[index as usize]))
    }
}

impl AccountTable {
    pub fn new(seed: HashSeed) -> Self {
        Self {
            records: LargeArray::new(PageSize::Huge),
            details: DetailTable::new(),
            periods: PeriodTable::new(),
            index: HashIndex::build(&[], 0, seed),
            checksums: GroupChecksums::default(),
        }
    }

    pub fn get_seed(&self) -> HashSeed {
        self.index.get_seed()
    }

    pub fn get_account_count(&self) -> AccountIndex {
        self.records.len() as AccountIndex
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.records.get_memory_bytes()
            + self.details.get_memory_bytes()
            + self.periods.get_memory_bytes()
            + self.index.get_memory_bytes()
            + self.checksums.get_memory_bytes()
    }

    /// The period usage is that of the last block that changed it.
    #[inline(always)]
    pub fn get_account(&self, index: AccountIndex) -> Account {
        self.records[index as usize].to_account(&self.details, &self.periods, index as usize)
    }

    pub fn may_have_periods(&self) -> bool {
        !self.periods.is_empty()
    }

    /// Returns whether one of the first `account_count` accounts has period limits.
    pub fn has_periods(&self, account_count: AccountIndex) -> bool {
        self.may_have_periods()
            && self.records[..account_count as usize].iter().any(Record::has_periods)
    }

    #[inline]
    pub fn prefetch_accounts(&self, indices: impl Iterator<Item = AccountIndex>) {
        indices.for_each(|index| self.prefetch_account(index));
    }

    /// Loads all that a change of the account reads or writes.
    #[inline(always)]
    pub fn prefetch_account(&self, index: AccountIndex) {
        self.prefetch_limits(index);
        self.checksums.prefetch_checksum(index);
    }

    /// Loads the balance, the limits and the counters of the account.
    #[inline(always)]
    pub fn prefetch_limits(&self, index: AccountIndex) {
        prefetch_value(&self.records[index as usize]);
        self.details.prefetch_limits(index as usize);
        self.periods.prefetch_limits(index as usize);
    }

    #[inline(always)]
    pub fn get_record(&self, index: AccountIndex) -> &Record {
        &self.records[index as usize]
    }

    /// The caller may change only the usage index.
    #[inline(always)]
    pub fn get_record_mut(&mut self, index: AccountIndex) -> &mut Record {
        &mut self.records[index as usize]
    }

    /// Returns the term of the new balance in the checksum of a block's effects.
    #[inline(always)]
    pub fn add_balance(&mut self, index: AccountIndex, difference: i64) -> u64 {
        self.checksums.add_term(index, weigh_balance(index, difference));
        let record = &mut self.records[index as usize];
        record.balance = record.balance.wrapping_add(difference);
        mix_words(record.id, record.balance.cast_unsigned())
    }

    #[inline]
    pub fn prefetch_id(&self, id: AccountId) {
        self.index.prefetch_bucket(id);
    }

    pub fn find_index(&self, id: AccountId) -> Option<AccountIndex> {
        self.index.find_account(&self.records, id)
    }

    /// Like [`Self::find_index`] for each ID, with overlapping cache misses. It also prefetches all
    /// fields of the accounts.
    pub fn find_indices(&self, ids: &[AccountId]) -> Vec<Option<AccountIndex>> {
        let (records, guesses) = (&*self.records, self.index.guess_indices(ids.iter().copied()));
        let candidates = guesses.iter().copied().filter(|&it| it < self.get_account_count());
        self.prefetch_accounts(candidates.clone());
        candidates.for_each(|index| self.details.prefetch_reference(index as usize));
        let find_index =
            |(position, &id)| resolve_guess(records, &self.index, id, &guesses, position);
        ids.iter().enumerate().map(find_index).collect()
    }

    #[inline(always)]
    pub fn start_lookup(&mut self, ids: impl Iterator<Item = AccountId>) -> Lookup<'_> {
        let guesses = self.index.guess_indices(ids);
        Lookup { records: &mut self.records, index: &self.index, guesses }
    }

    /// Calls `visit` with the table and each item, after prefetching the account that the item names.
    #[inline(always)]
    pub fn visit_accounts<T>(
        &mut self,
        items: &[T],
        get_index: impl Fn(&T) -> AccountIndex,
        mut visit: impl FnMut(&mut Self, &T),
    ) {
        const PREFETCH: PrefetchSchedule = PrefetchSchedule::new(24, 8);
        for (position, item) in items.iter().enumerate() {
            for later_item in PREFETCH.select_items(items, position) {
                self.prefetch_account(get_index(later_item));
            }
            visit(self, item);
        }
    }

    /// Appends `account`, or returns false if its ID exists.
    #[inline]
    pub fn insert_account(&mut self, account: &Account) -> bool {
        if self.find_index(account.id).is_some() {
            return false;
        }
        let index = self.records.len();
        self.reserve_index(index + 1);
        self.index.insert_account(account.id, index as AccountIndex);
        self.records.resize_zeroed(index + 1);
        self.store_account(index, account);
        true
    }

    #[inline]
    fn reserve_index(&mut self, account_count: usize) {
        if account_count > self.index.get_capacity() {
            self.index = HashIndex::build(&self.records, account_count, self.get_seed());
        }
    }

    /// Returns the previous limits.
    pub fn replace_limits(&mut self, index: AccountIndex, limits: Limits) -> Limits {
        let account = self.get_account(index);
        self.checksums.subtract_account(index, &account);
        self.store_account(index as usize, &Account { limits, ..account });
        account.limits
    }

    /// Returns a checksum of the new counters, which does not depend on the order of `changes`.
    pub fn apply_counter_changes(&mut self, changes: &[CounterChange]) -> u64 {
        let mut checksum = 0u64;
        self.visit_accounts(
            changes,
            |change| change.account_index,
            |table, change| checksum = checksum.wrapping_add(table.apply_counter_change(change)),
        );
        checksum
    }

    /// Returns the term of the new counters in the checksum of a block's effects.
    pub fn apply_counter_change(&mut self, change: &CounterChange) -> u64 {
        let (account_index, index) = (change.account_index, change.account_index as usize);
        if let Some(BasicAccount { limits, counters, .. }) = self.find_basic_account(account_index)
            && let Some(new) = change.apply_to_basic_counters(counters)
            && limits.has_limit()
        {
            return self.replace_basic_counters(account_index, counters, new);
        }
        let old = self.records[index].get_counters(&self.details, &self.periods, index);
        let (record, new) = (&mut self.records[index], change.apply_to_counters(&old));
        if new.held != old.held {
            self.details.store_held(index, new.held);
            record.set_flag(HAS_HELD, new.held != 0);
        }
        if new.period_usage != old.period_usage {
            self.periods.set_usage(index, &new.period_usage);
            record.set_flag(HAS_PERIODS, self.periods.has_account(index));
        }
        let new_term = weigh_counters(account_index, &new);
        let old_term = weigh_counters(account_index, &old);
        self.checksums.add_term(account_index, new_term.wrapping_sub(old_term));
        new_term
    }

    #[inline]
    fn store_account(&mut self, index: usize, account: &Account) {
        self.records[index] = Record::new(account);
        self.details.store_account(index, account);
        self.store_periods(index, &account.limits.periods, &account.period_usage);
        let index = index as AccountIndex;
        let term = self.visit_account(
            index,
            #[inline(always)]
            |it| compute_term(index, it),
        );
        self.checksums.add_account(index, term);
    }

    #[inline]
    fn store_periods(&mut self, index: usize, limits: &PeriodLimits, usage: &PeriodUsage) {
        if self.periods.has_account(index) || (*limits, *usage) != Default::default() {
            self.periods.set_limits(index, limits);
            self.periods.set_usage(index, usage);
            self.records[index].set_flag(HAS_PERIODS, self.periods.has_account(index));
        }
    }

    /// Removes all accounts after the first `account_count`.
    pub fn truncate_accounts(&mut self, account_count: AccountIndex) {
        for index in (account_count..self.get_account_count()).rev() {
            self.checksums.subtract_account(index, &self.get_account(index));
            self.store_periods(index as usize, &PeriodLimits::default(), &PeriodUsage::default());
            self.index.remove_newest_account(self.records[index as usize].get_id(), index);
        }
        self.records.resize_zeroed(account_count as usize);
        self.details.truncate_references(account_count as usize);
    }
}

/// Returns the index of `id`, and prefetches the record of a later guess.
#[inline(always)]
fn resolve_guess(
    records: &[Record],
    index: &HashIndex,
    id: AccountId,
    guesses: &[AccountIndex],
    position: usize,
) -> Option<AccountIndex> {
    for &guess in LINE_PREFETCH.select_items(guesses, position) {
        records.get(guess as usize).into_iter().for_each(prefetch_value);
    }
    let guess = guesses[position];
    match records.get(guess as usize) {
        Some(record) if record.id == id.0 => Some(guess),
        _ => {
            std::hint::cold_path();
            index.find_account(records, id)
        }
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_types::AssetId;

    use super::*;

    #[test]
    fn account_with_daily_limits_a_ceiling_and_held_funds_takes_at_most_110_bytes() {
        let periods =
            PeriodLimits::new([Some(9), None, None, None], 0).with_count_limits([Some(3), None]);
        let limits = Limits { ceiling: 100, periods, ..Limits::default() };
        let mut table = AccountTable::new(HashSeed(1));
        for id in 1..=1_000_000 {
            let account = Account::new(AccountId(id), AssetId(1), 5, limits);
            table.insert_account(&Account { held: 1, ..account });
            let byte_count = table.get_memory_bytes() as u64;
            assert!(
                id < 500_000 || byte_count <= 110 * id,
                "{id} accounts take {byte_count} bytes"
            );
        }
    }
}
