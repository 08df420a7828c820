//! The shard that holds the accounts: applies account operations, and records each account's usage.
//!
//! Until the block commits, the table changes only in ways that readers ignore: created
//! accounts follow the committed ones, and a record holds the index of its [`Usage`].

use std::{cmp::Reverse, collections::BTreeMap, hint::select_unpredictable};

use mergeledger_protocol::{DecodeError, status::HotAccount};
use mergeledger_types::{
    Account, AccountId, BlockNumber, Limits, RefusalReason, ShardCount, ShardId,
};

use crate::BlockStatistics;
use crate::delta::{Allowance, Limit, Side, compute_headroom};
use crate::demand::{
    AccountOperation, RankDemands, ReceivedDemand, ReceivedDemands, decode_account_operations,
};
use crate::effects::{AccountChanges, BalanceChange, apply_difference};
use crate::inbox::Inbox;
use crate::invariants::compute_checked_difference;
use crate::message::{EntryOffsets, GrantRecord};
use crate::priority::{ShardOrder, ShardSequence};
use crate::sort::sort_by_radix;
use crate::table::{AccountIndex, AccountTable, FoundAccount, Record, prefetch_value};

const HOTTEST_ACCOUNT_COUNT: usize = 4;

pub struct Owner {
    shard_count: ShardCount,
    block: BlockNumber,
    staged_limits: BTreeMap<AccountIndex, Limits>,
    usages: Vec<Usage>,
    /// The usages whose reservations exceeded an allowance of the snapshot in any pass.
    pub divided_usage_indices: Vec<usize>,
    /// The demands that were reserved last, by entry number.
    targets: Vec<Target>,
    offsets: EntryOffsets,
}

/// What the block has taken from one account so far.
#[derive(Clone, Copy, Default)]
struct Usage {
    account_index: AccountIndex,
    demand_count: u16,
    /// The records other than demands.
    exception_count: u16,
    demanded_amount: u64,
    /// Gross reservations less releases, by side.
    used_amounts: [u128; 2],
}

/// The allowance that a demand draws on: a usage index and a side, or the reason why there is none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Target(u32);

impl Target {
    pub const ACCOUNT_NOT_FOUND: Self = Self(u32::MAX);
    pub const ASSET_MISMATCH: Self = Self(u32::MAX - 1);

    fn new(usage_index: u32, side: Side) -> Self {
        Self(usage_index << 1 | side as u32)
    }

    /// Out of range for the two constants.
    pub fn get_usage_index(self) -> usize {
        (self.0 >> 1) as usize
    }

    pub fn get_side(self) -> Side {
        Side::from_low_bit(self.0.into())
    }
}

impl Owner {
    pub fn new(shard_count: ShardCount, block: BlockNumber) -> Self {
        Self {
            shard_count,
            block,
            staged_limits: BTreeMap::new(),
            usages: Vec::new(),
            divided_usage_indices: Vec::new(),
            targets: Vec::new(),
            offsets: EntryOffsets::default(),
        }
    }

    pub fn get_usage_count(&self) -> usize {
        self.usages.len()
    }

    pub fn decode_demands<'a>(
        &self,
        inbox: &'a Inbox,
        sequence: ShardSequence,
    ) -> Result<ReceivedDemands<'a>, DecodeError> {
        ReceivedDemands::decode(inbox, self.shard_count, self.get_shard_order(sequence))
    }

    pub fn get_shard_order(&self, sequence: ShardSequence) -> ShardOrder {
        ShardOrder::new(self.shard_count, self.block, sequence)
    }

    /// Applies the suffixes of the first pass, and returns the refusals.
    pub fn apply_account_operations<G>(
        &mut self,
        table: &mut AccountTable,
        received: &ReceivedDemands,
    ) -> Result<Vec<(ShardId, GrantRecord<G>)>, DecodeError> {
        let mut records = Vec::new();
        let mut source_operations = Vec::new();
        for &(source, input) in &received.suffixes {
            decode_account_operations(input, &mut source_operations)?;
            source_operations
                .iter()
                .for_each(|operation| table.prefetch_id(operation.get_account()));
            for (operation_index, operation) in (0..).zip(&source_operations) {
                if let Err(reason) = self.apply_account_operation(table, operation) {
                    records.push((source, GrantRecord::AccountRefusal { operation_index, reason }));
                }
            }
        }
        Ok(records)
    }

    fn apply_account_operation(
        &mut self,
        table: &mut AccountTable,
        operation: &AccountOperation,
    ) -> Result<(), RefusalReason> {
        match *operation {
            AccountOperation::Create { account: id, asset, balance, limits, reference } => {
                let limits = Limits::default().apply_patch(&limits.unwrap_or_default());
                let is_new =
                    table.insert_account(&Account { id, asset, balance, limits, reference });
                is_new.then_some(()).ok_or(RefusalReason::AccountExists)
            }
            AccountOperation::Update { account: id, ref patch } => {
                let index = table.find_index(id).ok_or(RefusalReason::AccountNotFound)?;
                let account = self.get_staged_account(table, index);
                let limits = account.limits.apply_patch(patch);
                if !(limits.floor..=limits.ceiling).contains(&account.balance) {
                    return Err(RefusalReason::BalanceOutsideLimits);
                }
                self.staged_limits.insert(index, limits);
                Ok(())
            }
        }
    }

    /// Returns the snapshot balance with the limits that govern this block.
    fn get_staged_account(&self, table: &AccountTable, index: AccountIndex) -> Account {
        let account = table.get_account(index);
        Account {
            limits: self.staged_limits.get(&index).copied().unwrap_or(account.limits),
            ..account
        }
    }

    /// Starts a pass. In priority order, adds to each demand's usage the amount that `reserve`
    /// returns. `reserve` also gets the side's allowance in the snapshot less its usage, or 0.
    pub fn reserve_demands(
        &mut self,
        table: &mut AccountTable,
        received: &ReceivedDemands,
        mut reserve: impl FnMut(&ReceivedDemand, Target, u64) -> u128,
    ) {
        self.offsets = EntryOffsets::from_counts(received.entry_counts.clone());
        let ranks = received.ranks.iter().filter(|rank| !rank.demands.is_empty());
        let demand_count = ranks.clone().map(|rank| rank.demands.len()).sum();
        self.targets = vec![Target::ACCOUNT_NOT_FOUND; demand_count];
        self.usages.reserve(demand_count.saturating_sub(self.usages.len()));
        if !self.usages.is_empty() {
            ranks.clone().for_each(|rank| self.prefetch_usages(table, &rank.accounts));
        }
        for RankDemands { accounts, demands } in ranks {
            table.visit_accounts(accounts, |position, account| {
                let demand @ &ReceivedDemand { source, entry_index, asset, .. } =
                    &demands[position];
                let target = match account {
                    Some(account) if account.record.asset == asset.0 => {
                        let total = received.get_limit_demand(demand, Limit::Cap).total;
                        self.reserve_demand(account, demand, total, &mut reserve)
                    }
                    _ => {
                        let target =
                            account.map_or(Target::ACCOUNT_NOT_FOUND, |_| Target::ASSET_MISMATCH);
                        reserve(demand, target, 0);
                        target
                    }
                };
                self.targets[self.offsets.get_range(source).start + entry_index as usize] = target;
            });
        }
    }

    /// After the first pass, every account has a usage, which has left the cache.
    fn prefetch_usages(&self, table: &mut AccountTable, accounts: &[AccountId]) {
        table.visit_accounts(accounts, |_, account| {
            if let Some(index) = account.and_then(|account| account.record.get_usage_index()) {
                prefetch_value(&self.usages[index as usize]);
            }
        });
    }

    #[inline(always)]
    fn reserve_demand(
        &mut self,
        account: FoundAccount,
        demand: &ReceivedDemand,
        total: u128,
        reserve: &mut impl FnMut(&ReceivedDemand, Target, u64) -> u128,
    ) -> Target {
        let is_debit = demand.side == Side::Debit;
        let stored_index = account.record.get_usage_index();
        // Works on a copy. Reading a usage that was just pushed stalls until its cache line arrives.
        let mut usage = match stored_index {
            Some(index) => self.usages[index as usize],
            None => Usage { account_index: account.index, ..Usage::default() },
        };
        let [debits, credits] = usage.used_amounts;
        let used_amount = select_unpredictable(is_debit, debits, credits);
        let allowance = u128::from(self.compute_allowance(&account, demand.side));
        let usage_index = stored_index.unwrap_or(self.usages.len() as u32);
        let target = Target::new(usage_index, demand.side);
        let amount = reserve(demand, target, allowance.saturating_sub(used_amount) as u64);
        let debited_amount = select_unpredictable(is_debit, amount, 0);
        usage.used_amounts = [debits + debited_amount, credits + (amount - debited_amount)];
        usage.demand_count = usage.demand_count.saturating_add(1);
        usage.demanded_amount =
            usage.demanded_amount.saturating_add(total.try_into().unwrap_or(u64::MAX));

        if stored_index.is_some() {
            self.usages[usage_index as usize] = usage;
        } else {
            account.record.set_usage_index(usage_index);
            self.usages.push(usage);
        }
        target
    }

    #[inline(always)]
    fn compute_allowance(&self, account: &FoundAccount, side: Side) -> u64 {
        let Record { balance, floor, .. } = *account.record;
        let limits = match self.staged_limits.get(&account.index) {
            Some(&limits) => limits,
            None if account.record.has_extended_limits() => account.get_limits(),
            None => {
                let (low, high) = select_unpredictable(
                    side == Side::Debit,
                    (floor, balance),
                    (balance, i64::MAX),
                );
                return compute_headroom(low, high);
            }
        };
        Allowance::compute(balance, &limits, side, 0).get_amount()
    }

    /// Returns the target of one of the demands that were reserved last.
    #[inline]
    pub fn find_target(&self, source: ShardId, entry_index: u32) -> Result<Target, DecodeError> {
        Ok(self.targets[self.offsets.get_entry_number(source, entry_index)?])
    }

    /// Returns the account with its snapshot balance, and its used amounts by side.
    pub fn get_usage(&self, table: &AccountTable, usage_index: usize) -> (Account, [u128; 2]) {
        let usage = &self.usages[usage_index];
        (self.get_staged_account(table, usage.account_index), usage.used_amounts)
    }

    /// Overlaps the cache misses of later calls of [`Self::get_usage`].
    pub fn prefetch_accounts(&self, table: &AccountTable, usage_indices: &[usize]) {
        let usages = usage_indices.iter().map(|&index| &self.usages[index]);
        usages.for_each(|usage| table.prefetch_record(usage.account_index));
    }

    /// Counts records about `target` in the statistics.
    pub fn count_exceptions(&mut self, target: Target, record_count: usize) {
        if let Some(usage) = self.usages.get_mut(target.get_usage_index()) {
            usage.exception_count =
                usage.exception_count.saturating_add(record_count.try_into().unwrap_or(u16::MAX));
        }
    }

    pub fn release_amounts(&mut self, releases: &[(Target, u128)]) -> Result<(), DecodeError> {
        let usages = releases.iter().filter_map(|entry| self.usages.get(entry.0.get_usage_index()));
        usages.for_each(prefetch_value);
        for &(target, amount) in releases {
            if let Some(usage) = self.usages.get_mut(target.get_usage_index()) {
                let used_amount = &mut usage.used_amounts[target.get_side() as usize];
                *used_amount = (used_amount.checked_sub(amount))
                    .ok_or(DecodeError::Malformed("release exceeds the reserved amount"))?;
            }
            self.count_exceptions(target, 1);
        }
        Ok(())
    }

    pub fn compute_statistics(&self, table: &AccountTable) -> BlockStatistics {
        let mut max_account_entry_count = 0;
        let get_order = |usage: &Usage| {
            Reverse((usage.demand_count, usage.demanded_amount, usage.account_index))
        };
        let mut hottest: Vec<&Usage> = Vec::new();
        // It rises quickly, which makes the branch on it predictable.
        let mut min_demand_count = 2;
        for usage in &self.usages {
            let entry_count = u64::from(usage.demand_count) + u64::from(usage.exception_count);
            max_account_entry_count = max_account_entry_count.max(entry_count);
            if usage.demand_count >= min_demand_count {
                let index = hottest.partition_point(|other| get_order(other) < get_order(usage));
                hottest.insert(index, usage);
                hottest.truncate(HOTTEST_ACCOUNT_COUNT);
                if let Some(last) = hottest.get(HOTTEST_ACCOUNT_COUNT - 1) {
                    min_demand_count = last.demand_count;
                }
            }
        }
        let describe_usage = |usage: &&Usage| HotAccount {
            account: table.get_account(usage.account_index).id,
            demand_count: usage.demand_count.into(),
            demanded_amount: usage.demanded_amount,
        };
        let hottest_accounts = hottest.iter().map(describe_usage).collect();
        BlockStatistics { max_account_entry_count, hottest_accounts }
    }

    /// Moves the usages into the balances of `table`. The block created the accounts from
    /// `first_created_index` on.
    pub fn apply_usages(
        self,
        table: &mut AccountTable,
        first_created_index: AccountIndex,
    ) -> AccountChanges {
        let (mut created_accounts, mut balance_checksum) = (Vec::new(), 0);
        table
            .encode_accounts(first_created_index..table.get_account_count(), &mut created_accounts);
        let mut changes = Vec::with_capacity(self.usages.len());
        let collect_change = |usage: &Usage, account: FoundAccount| {
            let staged_limits = self.staged_limits.get(&account.index).copied();
            let limits = staged_limits.unwrap_or_else(|| account.get_limits());
            let difference =
                compute_checked_difference(account.record, &limits, usage.used_amounts);
            account.record.clear_usage_index();
            if difference != 0 {
                apply_difference(account.record, difference, &mut balance_checksum);
                changes.push(BalanceChange { account_index: account.index, difference });
            }
        };
        table.visit_records(&self.usages, |usage| usage.account_index, collect_change);
        sort_by_radix(&mut changes, table.get_account_count(), |change| change.account_index);
        let new_limits = self.staged_limits.into_iter().collect();
        AccountChanges { created_accounts, new_limits, changes, balance_checksum }
    }

    /// Removes this block's usage indices from `table`.
    pub fn discard_usages(self, table: &mut AccountTable) {
        table.visit_records(
            &self.usages,
            |usage| usage.account_index,
            |_, account| account.record.clear_usage_index(),
        );
    }
}
