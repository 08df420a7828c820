//! The account table: an array in creation order, and a hash index into it.
//!
//! Accounts are never removed, and all replicas create them in the same order. An [`AccountIndex`]
//! is therefore permanent and equal on all replicas: effects, before-images and scan cursors use
//! it, and growth only rebuilds the hash index.

mod array;
mod checksums;
mod codec;
mod index;
mod record;

use mergeledger_types::{Account, AccountId, Limits};

pub use self::array::prefetch_value;
use self::array::{LargeArray, PageSize};
use self::checksums::GroupChecksums;
pub use self::codec::{decode_signed, encode_signed};
use self::index::HashIndex;
use self::record::{Details, split_account};
pub use self::record::{MAX_USAGE_COUNT, Record};
use crate::hash::HashSeed;

/// An account's position in its shard's creation order.
pub type AccountIndex = u32;

/// How many elements ahead a loop prefetches, to overlap its cache misses.
const PREFETCH_DISTANCE: usize = 64;

pub struct AccountTable {
    records: LargeArray<Record>,
    /// Parallel to `records`, up to the last account that has details.
    details: LargeArray<Details>,
    index: HashIndex,
    checksums: GroupChecksums,
}

/// An account that a visitor of the [`AccountTable`] receives.
pub struct FoundAccount<'a> {
    pub index: AccountIndex,
    pub record: &'a mut Record,
    details: &'a [Details],
}

impl FoundAccount<'_> {
    #[inline]
    pub fn get_limits(&self) -> Limits {
        self.record.get_limits(self.details, self.index as usize)
    }
}

/// Finds a list of accounts. The cache misses overlap if the positions ascend.
pub struct Lookup<'a> {
    records: &'a mut [Record],
    details: &'a [Details],
    index: &'a HashIndex,
    guesses: Vec<AccountIndex>,
}

impl Lookup<'_> {
    /// `id` is the one at `position` of the list.
    #[inline(always)]
    pub fn find_account(&mut self, position: usize, id: AccountId) -> Option<FoundAccount<'_>> {
        let index = resolve_guess(self.records, self.index, id, &self.guesses, position)?;
        Some(FoundAccount {
            index,
            record: &mut self.records[index as usize],
            details: self.details,
        })
    }
}

impl AccountTable {
    pub fn new(seed: HashSeed) -> Self {
        Self {
            records: LargeArray::new(PageSize::Huge),
            details: LargeArray::new(PageSize::Base),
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
            + self.index.get_memory_bytes()
            + self.checksums.get_memory_bytes()
    }

    #[inline]
    pub fn get_account(&self, index: AccountIndex) -> Account {
        self.records[index as usize].to_account(&self.details, index as usize)
    }

    #[inline]
    pub fn prefetch_record(&self, index: AccountIndex) {
        prefetch_value(&self.records[index as usize]);
    }

    #[inline]
    pub fn prefetch_id(&self, id: AccountId) {
        self.index.prefetch_bucket(id);
    }

    pub fn find_index(&self, id: AccountId) -> Option<AccountIndex> {
        self.index.find_account(&self.records, id)
    }

    /// Like [`Self::find_index`] for each ID, with overlapping cache misses.
    pub fn find_indices(&self, ids: &[AccountId]) -> Vec<Option<AccountIndex>> {
        let (records, guesses) = (&*self.records, self.index.guess_indices(ids.iter().copied()));
        let find_index =
            |(position, &id)| resolve_guess(records, &self.index, id, &guesses, position);
        ids.iter().enumerate().map(find_index).collect()
    }

    #[inline(always)]
    pub fn start_lookup(&mut self, ids: impl Iterator<Item = AccountId>) -> Lookup<'_> {
        let guesses = self.index.guess_indices(ids);
        let (records, details) = (&mut *self.records, &*self.details);
        let first_guesses = guesses.iter().take(PREFETCH_DISTANCE);
        first_guesses.filter_map(|&guess| records.get(guess as usize)).for_each(prefetch_value);
        Lookup { records, details, index: &self.index, guesses }
    }

    /// Calls `visit` with each item and the record that it names, with overlapping cache misses.
    #[inline]
    pub fn visit_records<T>(
        &mut self,
        items: &[T],
        get_index: impl Fn(&T) -> AccountIndex,
        mut visit: impl FnMut(&T, FoundAccount),
    ) {
        let (records, details) = (&mut *self.records, &*self.details);
        for (position, item) in items.iter().enumerate() {
            if let Some(later_item) = items.get(position + PREFETCH_DISTANCE) {
                prefetch_value(&records[get_index(later_item) as usize]);
            }
            let index = get_index(item);
            visit(item, FoundAccount { index, record: &mut records[index as usize], details });
        }
    }

    /// Appends `account`, or returns false if its ID exists.
    pub fn insert_account(&mut self, account: &Account) -> bool {
        let (record, details) = split_account(account);
        self.insert_record(record, details)
    }

    #[inline]
    fn insert_record(&mut self, record: Record, details: Details) -> bool {
        if self.find_index(record.get_id()).is_some() {
            return false;
        }
        let index = self.records.len();
        self.reserve_index(index + 1);
        self.index.insert_account(record.get_id(), index as AccountIndex);
        self.records.resize_zeroed(index + 1);
        self.store_record(index, record, details);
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
        let (record, details) = split_account(&Account { limits, ..account });
        self.store_record(index as usize, record, details);
        account.limits
    }

    #[inline]
    fn store_record(&mut self, index: usize, record: Record, details: Details) {
        self.records[index] = record;
        self.checksums.add_account(index as AccountIndex, &record.to_account(&[details], 0));
        if record.has_details() {
            self.details.resize_zeroed(self.details.len().max(index + 1));
            self.details[index] = details;
        }
    }

    /// Removes all accounts after the first `account_count`.
    pub fn truncate_accounts(&mut self, account_count: AccountIndex) {
        for index in (account_count..self.get_account_count()).rev() {
            self.checksums.subtract_account(index, &self.get_account(index));
            self.index.remove_newest_account(self.records[index as usize].get_id(), index);
        }
        self.records.resize_zeroed(account_count as usize);
        self.details.resize_zeroed(self.details.len().min(account_count as usize));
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
    let later_guess = guesses.get(position + PREFETCH_DISTANCE);
    if let Some(record) = later_guess.and_then(|&guess| records.get(guess as usize)) {
        prefetch_value(record);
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
