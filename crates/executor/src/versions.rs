//! Reads of committed state as of a recent or pinned block.
//!
//! A past state is the table with the later blocks undone. A block's before-image shares the
//! encoded changes of its effects, so keeping it costs payments nothing.

use std::collections::{BTreeMap, vec_deque};
use std::ops::Range;

use bytes::Bytes;
use mergeledger_types::{Account, AccountId, AssetId, AssetTotals, Limits, ShardSummary};

use crate::counter_changes::{CounterColumns, Counters};
use crate::effects::{BalanceColumns, SupplyByAsset};
use crate::hash::hash_account;
use crate::holds::{HoldChange, HoldTable};
use crate::table::{AccountIndex, AccountTable, CACHED_ACCOUNT_COUNT};

const SUMMARY_PAGE_SIZE: usize = 4096;

/// The summary of the accounts before `cursor`, at one block.
#[derive(Default)]
pub struct PartialSummary {
    cursor: u64,
    summary: ShardSummary,
    totals_by_asset: BTreeMap<AssetId, AssetTotals>,
}

/// What is needed to undo one block.
pub struct BeforeImage {
    pub previous_digest: u128,
    pub previous_timestamp_micros: u64,
    pub previous_account_count: AccountIndex,
    /// Sorted by account index.
    pub previous_limits: Vec<(AccountIndex, Limits)>,
    pub balance_columns: Bytes,
    pub counter_columns: Bytes,
    pub supply_changes: SupplyByAsset,
    pub hold_changes: Vec<HoldChange>,
    /// The length of the effects, which the columns keep allocated.
    pub effects_bytes: usize,
}

impl BeforeImage {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.previous_limits[..])
            + size_of_val(&self.hold_changes[..])
            + self.effects_bytes
    }

    fn decode_columns(&self) -> (BalanceColumns<'_>, CounterColumns<'_>) {
        (
            BalanceColumns::decode(&mut &self.balance_columns[..])
                .expect("applied effects are valid"),
            CounterColumns::decode(&self.counter_columns).expect("applied effects are valid"),
        )
    }

    /// Calls `visit` with each change of the accounts at `indices`, and the function that undoes it.
    #[inline(always)]
    fn visit_changes(
        &self,
        (balance_columns, counter_columns): &(BalanceColumns, CounterColumns),
        Range { start, end }: Range<AccountIndex>,
        mut visit: impl FnMut(AccountIndex, &dyn Fn(&mut Account)),
    ) {
        let balance_changes = balance_columns.iter_changes_from(start);
        for change in balance_changes.take_while(|change| change.account_index < end) {
            visit(change.account_index, &|it| {
                it.balance = it.balance.wrapping_sub(change.difference)
            });
        }
        for change in counter_columns.iter_changes(start..end) {
            visit(change.account_index, &|account| {
                Counters { held: account.held, period_usage: account.period_usage } =
                    change.to_inverse().apply_to_counters(&Counters::from(&*account));
            });
        }
        let first_entry = self.previous_limits.partition_point(|entry| entry.0 < start);
        for &(index, limits) in
            self.previous_limits[first_entry..].iter().take_while(|it| it.0 < end)
        {
            visit(index, &|account| account.limits = limits);
        }
    }
}

/// Returns those of the accounts at `indices` that `later_images` change, as they were before those
/// blocks, by ascending index.
pub fn list_earlier_accounts<'a>(
    table: &AccountTable,
    later_images: impl DoubleEndedIterator<Item = &'a BeforeImage>,
    indices: Range<AccountIndex>,
) -> Vec<(AccountIndex, Account)> {
    // By account: 0, or 1 + an index into `accounts`.
    let (mut numbers, mut accounts) = (vec![0u32; indices.len()], Vec::new());
    for image in later_images.rev() {
        image.visit_changes(&image.decode_columns(), indices.clone(), |index, undo_change| {
            let number = &mut numbers[(index - indices.start) as usize];
            if *number == 0 {
                accounts.push((index, table.get_account(index)));
                *number = accounts.len() as u32;
            }
            undo_change(&mut accounts[*number as usize - 1].1);
        });
    }
    numbers.iter().filter_map(|number| Some(accounts[number.checked_sub(1)? as usize])).collect()
}

/// A shard's state as of one block.
pub struct Snapshot<'a> {
    pub table: &'a AccountTable,
    pub account_count: AccountIndex,
    /// The before-images of all later blocks, oldest first.
    pub later_images: vec_deque::Iter<'a, BeforeImage>,
    pub timestamp_micros: u64,
    pub digest: u128,
    /// As of the newest block.
    pub newest_supply: &'a SupplyByAsset,
    pub newest_holds: &'a HoldTable,
}

impl Snapshot<'_> {
    pub fn read_accounts(&self, ids: &[AccountId]) -> Vec<Option<Account>> {
        let (mut indices, mut accounts) = (Vec::new(), Vec::with_capacity(ids.len()));
        for ids in ids.chunks(CACHED_ACCOUNT_COUNT) {
            let first_position = indices.len();
            indices.extend(self.table.find_indices(ids));
            for (&id, index) in ids.iter().zip(&mut indices[first_position..]) {
                let account = index.map(|index| self.table.get_account(index));
                match *index {
                    Some(index) => self.table.verify_accounts(index..index + 1),
                    None => self.table.verify_absence(id),
                }
                *index = index.filter(|&index| index < self.account_count);
                accounts.push(account.filter(|_| index.is_some()));
            }
        }
        for image in self.later_images.clone().rev() {
            let columns = image.decode_columns();
            for (&index, account) in indices.iter().zip(&mut accounts) {
                if let (Some(index), Some(account)) = (index, account) {
                    image.visit_changes(&columns, index..index + 1, |_, undo_change| {
                        undo_change(account)
                    });
                }
            }
        }
        accounts.iter_mut().flatten().for_each(|account| self.reset_ended_periods(account));
        accounts
    }

    /// The table resets a usage only when a block next names its account.
    fn reset_ended_periods(&self, Account { limits, period_usage, .. }: &mut Account) {
        *period_usage = period_usage.advance_time(&limits.periods, self.timestamp_micros);
    }

    /// Returns a page of at least one account, unless none is left, and the next page's cursor.
    pub fn scan_accounts(&self, cursor: u64, page_size: usize) -> (Vec<Account>, Option<u64>) {
        let account_count = u64::from(self.account_count);
        let start = cursor.min(account_count);
        let end = start.saturating_add(page_size.max(1) as u64).min(account_count);
        (
            self.read_range(start as AccountIndex..end as AccountIndex),
            (end < account_count).then_some(end),
        )
    }

    fn read_range(&self, indices: Range<AccountIndex>) -> Vec<Account> {
        let mut accounts: Vec<_> =
            indices.clone().map(|index| self.table.get_account(index)).collect();
        self.table.verify_accounts(indices.clone());
        for image in self.later_images.clone().rev() {
            image.visit_changes(&image.decode_columns(), indices.clone(), |index, undo_change| {
                undo_change(&mut accounts[(index - indices.start) as usize])
            });
        }
        accounts.iter_mut().for_each(|account| self.reset_ended_periods(account));
        accounts
    }

    /// Adds up to `page_size` further accounts to `partial`, and returns the summary after the last one.
    pub fn advance_summary(
        &self,
        partial: &mut PartialSummary,
        page_size: usize,
    ) -> Option<ShardSummary> {
        let PartialSummary { cursor, summary, totals_by_asset } = partial;
        let (accounts, next_cursor) = self.scan_accounts(*cursor, page_size);
        for account in &accounts {
            let Account { asset, balance, held, .. } = *account;
            let totals = get_totals(totals_by_asset, asset);
            totals.account_count += 1;
            totals.balance_sum += i128::from(balance);
            totals.held_sum += u128::from(held);
            summary.limit_violation_count += u64::from(!account.is_within_limits());
            summary.account_checksum = summary.account_checksum.wrapping_add(hash_account(account));
        }
        *cursor += accounts.len() as u64;
        if next_cursor.is_some() {
            return None;
        }
        for (&asset, supply) in &self.compute_supply() {
            let totals = get_totals(totals_by_asset, asset);
            (totals.minted, totals.burned) = (supply.minted, supply.burned);
        }
        let hold_changes = self.later_images.clone().flat_map(|image| &image.hold_changes);
        for (asset, sum) in self.newest_holds.sum_earlier_remainders(hold_changes) {
            get_totals(totals_by_asset, asset).hold_remainder_sum = sum;
        }
        let assets = totals_by_asset.values().cloned().collect();
        Some(ShardSummary { digest: self.digest, assets, ..summary.clone() })
    }

    pub fn summarize_accounts(&self) -> ShardSummary {
        let mut partial = PartialSummary::default();
        loop {
            if let Some(summary) = self.advance_summary(&mut partial, SUMMARY_PAGE_SIZE) {
                return summary;
            }
        }
    }

    /// Omits the assets whose first mint or burn came later, as a replica at this block would.
    fn compute_supply(&self) -> SupplyByAsset {
        let mut supply = self.newest_supply.clone();
        for (&asset, &change) in self.later_images.clone().flat_map(|image| &image.supply_changes) {
            supply.entry(asset).or_default().subtract_supply(change);
        }
        supply.retain(|_, supply| (supply.minted, supply.burned) != (0, 0));
        supply
    }
}

fn get_totals(totals: &mut BTreeMap<AssetId, AssetTotals>, asset: AssetId) -> &mut AssetTotals {
    totals.entry(asset).or_insert(AssetTotals { asset, ..AssetTotals::default() })
}
