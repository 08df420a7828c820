//! The shard that holds the accounts: applies account operations, and records each account's usage.
//!
//! Until the block commits, the table changes only in ways that readers ignore: created
//! accounts follow the committed ones, and a record holds the index of its [`Usage`].

use std::{cmp::Reverse, hint::select_unpredictable};

use mergeledger_protocol::{DecodeError, status::HotAccount};
use mergeledger_types::{
    Account, AccountId, AccountOpening, BlockNumber, Limits, RefusalReason, ShardCount, ShardId,
};

use crate::BlockStatistics;
use crate::cap_window::{CapWindow, select_capped_amounts};
use crate::counter_changes::{CounterChange, Counters};
use crate::delta::{Allowance, DemandKind, Limit, Side, compute_headroom};
use crate::demand::{AccountOperation, ReceivedDemand, ReceivedDemands, decode_account_operations};
use crate::effects::{AccountChanges, BalanceChange, apply_difference};
use crate::inbox::Inbox;
use crate::invariants::{compute_checked_account, compute_checked_difference};
use crate::message::{EntryOffsets, GrantRecord};
use crate::priority::{ShardOrder, ShardSequence};
use crate::release::Release;
use crate::release::held_changes::HeldChange;
use crate::sort::{convert_counts_to_offsets, sort_by_radix};
use crate::staged_limits::StagedLimits;
use crate::table::{
    AccountIndex, AccountTable, CACHED_ACCOUNT_COUNT, FoundAccount, MAX_USAGE_COUNT, Record,
    prefetch_value,
};
use crate::usage::{LargeAmounts, Usage, UsageExtension, UsageExtensions, UsedAmounts};

const HOTTEST_ACCOUNT_COUNT: usize = 4;
const TOO_MANY_USAGES: &str = "a block has 2^25 demands and updates for one shard";

pub struct Owner {
    shard_count: ShardCount,
    block: BlockNumber,
    staged_limits: StagedLimits,
    usages: Vec<Usage>,
    large_amounts: LargeAmounts,
    extensions: UsageExtensions,
    hottest_accounts: Vec<HotAccount>,
    /// The usages whose reservations exceeded an allowance of the snapshot in any pass, and those that
    /// release held funds.
    pub checked_usage_indices: Vec<usize>,
    /// The demands that were reserved last, by entry number.
    targets: Vec<Target>,
    offsets: EntryOffsets,
}

/// The allowance that a demand draws on: a usage index, a kind and a side, or the reason why there is none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Target(u32);

impl Target {
    pub const ACCOUNT_NOT_FOUND: Self = Self(u32::MAX);
    pub const ASSET_MISMATCH: Self = Self(u32::MAX - 1);

    fn new(usage_index: u32, kind: DemandKind, side: Side) -> Self {
        Self(usage_index << 4 | (kind as u32) << 1 | side as u32)
    }

    /// Out of range for the two constants.
    pub fn get_usage_index(self) -> usize {
        (self.0 >> 4) as usize
    }

    /// Requires a target with a usage.
    pub fn get_kind(self) -> DemandKind {
        DemandKind::ALL[(self.0 >> 1 & 7) as usize]
    }

    pub fn get_side(self) -> Side {
        Side::from_low_bit(self.0.into())
    }
}

impl Owner {
    pub fn new(shard_count: ShardCount, block: BlockNumber, timestamp_micros: u64) -> Self {
        Self {
            shard_count,
            block,
            staged_limits: StagedLimits::new(timestamp_micros),
            usages: Vec::new(),
            large_amounts: LargeAmounts::default(),
            extensions: UsageExtensions::default(),
            hottest_accounts: Vec::new(),
            checked_usage_indices: Vec::new(),
            targets: Vec::new(),
            offsets: EntryOffsets::default(),
        }
    }

    /// `window` has the usage of the earlier blocks. It must precede the first step.
    pub fn set_cap_window(&mut self, window: CapWindow) {
        self.staged_limits.cap_window = Some(window);
    }

    pub fn get_usage_count(&self) -> usize {
        self.usages.len()
    }

    pub fn decode_demands<'a>(
        &self,
        inbox: &'a Inbox,
        sequence: ShardSequence,
        has_counts: bool,
    ) -> Result<ReceivedDemands<'a>, DecodeError> {
        ReceivedDemands::decode(inbox, self.shard_count, self.get_shard_order(sequence), has_counts)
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
                let opening = AccountOpening { id, asset, balance, limits, reference };
                let is_new = table.insert_account(&opening.into());
                is_new.then_some(()).ok_or(RefusalReason::AccountExists)
            }
            AccountOperation::Update { account: id, ref patch } => {
                let index = table.find_index(id).ok_or(RefusalReason::AccountNotFound)?;
                let account = table.get_account(index);
                let limits =
                    self.staged_limits.get_limits(index, account.limits).apply_patch(patch);
                if !(Account { limits, ..account }).is_within_limits() {
                    return Err(RefusalReason::BalanceOutsideLimits);
                }
                self.staged_limits.set_limits(index, limits);
                Ok(())
            }
        }
    }

    #[inline(always)]
    pub fn get_staged_account(&self, table: &AccountTable, usage_index: usize) -> Account {
        let index = self.usages[usage_index].account_index;
        self.staged_limits.stage_account(index, table.get_account(index))
    }

    /// Starts a pass. In priority order, adds to each demand's usage the amount that `reserve`
    /// returns. `reserve` also gets the side's allowance in the snapshot less its usage, or 0.
    /// For other kinds than `Payment` and for count limits, see [`extend_usage`].
    #[inline(always)]
    pub fn reserve_demands(
        &mut self,
        table: &mut AccountTable,
        received: &ReceivedDemands,
        mut reserve: impl FnMut(&ReceivedDemand, Target, u64) -> u128,
    ) {
        self.offsets = EntryOffsets::from_counts(received.entry_counts.clone());
        let mut first_entries = received.entry_counts.clone();
        convert_counts_to_offsets(&mut first_entries);
        let (demand_count, is_first_pass) = (received.get_demand_count(), self.usages.is_empty());
        self.targets = vec![Target::ACCOUNT_NOT_FOUND; demand_count];
        let mut usage_count = self.usages.len() as u32;
        self.usages.resize(self.usages.len() + demand_count, Usage::default());
        assert!(self.usages.len() < MAX_USAGE_COUNT, "{TOO_MANY_USAGES}");

        if table.may_have_periods() || received.has_other_kinds {
            self.extensions.reserve_extensions(self.usages.len());
        }

        let Self { staged_limits, large_amounts, extensions, .. } = self;
        let (usages, targets) = (&mut self.usages[..], &mut self.targets[..]);
        let (first_entries, has_staged_limits) = (&first_entries[..], !staged_limits.is_empty());
        for demands in received.ranks.iter().filter(|demands| !demands.is_empty()) {
            let mut lookup = table.start_lookup(demands.iter().map(|demand| demand.account));
            for (position, demand) in demands.iter().enumerate() {
                let &ReceivedDemand { source, entry_index, asset, side, kind, .. } = demand;
                let target =
                    &mut targets[(first_entries[source.to_index()] + entry_index) as usize];
                let account = match lookup.find_account(position, demand.account) {
                    Some(account) if account.record.asset == asset.0 => account,
                    account => {
                        std::hint::cold_path();
                        *target =
                            account.map_or(Target::ACCOUNT_NOT_FOUND, |_| Target::ASSET_MISMATCH);
                        reserve(demand, *target, 0);
                        continue;
                    }
                };
                let usage_index = account.record.get_or_set_usage_index(usage_count);
                let allowance = if account.record.has_extended_limits()
                    | (kind != DemandKind::Payment)
                    || has_staged_limits && staged_limits.may_have_update(account.index)
                {
                    extend_usage(
                        &account,
                        staged_limits,
                        (extensions, usage_index as usize),
                        received,
                        demand,
                    )
                } else {
                    compute_plain_allowance(account.record, side)
                };
                usage_count += u32::from(usage_index == usage_count);
                *target = Target::new(usage_index, kind, side);
                let usage = &mut usages[usage_index as usize];
                usage.account_index = account.index;
                usage.entry_count += 1;
                let remaining = allowance.saturating_sub(usage.used_amounts[side as usize]);
                let amount =
                    reserve(demand, *target, remaining) + usage.get_amount(side, large_amounts);
                usage.set_amount(side, amount, large_amounts);
            }
        }
        self.usages.truncate(usage_count as usize);
        if is_first_pass {
            self.hottest_accounts = self.find_hottest_accounts(table);
        }
    }

    /// Returns the target of one of the demands that were reserved last.
    #[inline]
    pub fn find_target(&self, source: ShardId, entry_index: u32) -> Result<Target, DecodeError> {
        Ok(self.targets[self.offsets.get_entry_number(source, entry_index)?])
    }

    /// Returns the entry number of such a demand, and starts loading its target.
    #[inline]
    pub fn prefetch_entry(&self, source: ShardId, entry_index: u32) -> Result<usize, DecodeError> {
        let entry_number = self.offsets.get_entry_number(source, entry_index)?;
        prefetch_value(&self.targets[entry_number]);
        Ok(entry_number)
    }

    /// Returns the account with its snapshot balance, and its used amounts.
    #[inline]
    pub fn get_usage(&self, table: &AccountTable, usage_index: usize) -> (Account, UsedAmounts) {
        let usage = &self.usages[usage_index];
        let extension = self.extensions.find_extension(usage_index).copied().unwrap_or_default();
        (
            self.get_staged_account(table, usage_index),
            UsedAmounts { gross: usage.get_amounts(&self.large_amounts), extension },
        )
    }

    /// Overlaps the cache misses of later calls of [`Self::get_usage`].
    pub fn prefetch_accounts(&self, table: &AccountTable, usage_indices: &[usize]) {
        table.prefetch_accounts(usage_indices.iter().map(|&it| self.usages[it].account_index));
    }

    /// Counts records about `target` in the statistics.
    pub fn count_exceptions(&mut self, target: Target, record_count: usize) {
        if let Some(usage) = self.usages.get_mut(target.get_usage_index()) {
            usage.entry_count = usage.entry_count.saturating_add(record_count as u32);
        }
    }

    /// Takes entry numbers and their releases.
    pub fn release_amounts(&mut self, releases: &[(usize, Release)]) -> Result<(), DecodeError> {
        let indices = releases.iter().map(|release| self.targets[release.0].get_usage_index());
        indices.filter_map(|index| self.usages.get(index)).for_each(prefetch_value);
        for &(entry_number, Release { amount, count }) in releases {
            let target = self.targets[entry_number];
            if let Some(usage) = self.usages.get_mut(target.get_usage_index())
                && target.get_kind() != DemandKind::Void
            {
                let side = target.get_side();
                let used_amount = usage.get_amount(side, &self.large_amounts);
                let gross_amount = if target.get_kind().draws_on_limits() { amount } else { 0 };
                let used_amount = (used_amount.checked_sub(gross_amount)).ok_or_else(|| {
                    DecodeError::from_value("released amount", amount, 0..=used_amount)
                })?;
                if let Some(extension) =
                    self.extensions.find_extension_mut(target.get_usage_index())
                {
                    (extension.subtract_deltas(target.get_kind(), side, amount, count))
                        .filter(|()| extension.sum_gross_parts(side) <= used_amount)
                        .ok_or(DecodeError::Malformed("a release exceeds its reservation"))?;
                }
                usage.set_amount(side, used_amount, &mut self.large_amounts);
            }
            self.count_exceptions(target, 1);
        }
        Ok(())
    }

    /// Records releases of the held funds of the account of `target`.
    pub fn add_held_change(
        &mut self,
        target: Target,
        change: HeldChange,
    ) -> Result<(), DecodeError> {
        let usage_index = target.get_usage_index();
        if usage_index >= self.usages.len() || target.get_kind() != DemandKind::Void {
            return Err(DecodeError::Malformed("a held change names no void"));
        }
        let sum = &mut self.extensions.get_or_insert_extension(usage_index).held_change;
        *sum = sum.add_change(change).ok_or(DecodeError::Malformed("held changes overflow"))?;
        self.checked_usage_indices.push(usage_index);
        self.count_exceptions(target, 1);
        Ok(())
    }

    /// Counts a demand of sweeps in the statistics. Returns the usage index, if the account exists.
    pub fn add_sweep_demand(&mut self, table: &mut AccountTable, id: AccountId) -> Option<usize> {
        let (account_index, new_index) = (table.find_index(id)?, self.usages.len());
        assert!(new_index < MAX_USAGE_COUNT, "{TOO_MANY_USAGES}");
        let mut usage_index = new_index;
        let set_index = |_: &AccountIndex, account: FoundAccount| {
            usage_index = account.record.get_or_set_usage_index(new_index as u32) as usize;
        };
        table.visit_records(&[account_index], |&index| index, set_index);
        if usage_index == new_index {
            self.usages.push(Usage { account_index, ..Usage::default() });
        }
        self.count_exceptions(Target::new(usage_index as u32, DemandKind::Payment, Side::Debit), 1);
        Some(usage_index)
    }

    /// `amount` must fit the unused allowance of `side`.
    pub fn add_swept_amount(&mut self, usage_index: usize, side: Side, amount: u64) {
        let usage = &mut self.usages[usage_index];
        let used_amount = usage.get_amount(side, &self.large_amounts) + u128::from(amount);
        usage.set_amount(side, used_amount, &mut self.large_amounts);
        let extension = self.extensions.get_or_insert_extension(usage_index);
        extension.swept_amounts[side as usize] += amount;
        extension.exempt_amounts[side as usize] += u128::from(amount);
    }

    /// Requires that the usages hold only the first pass's demands.
    fn find_hottest_accounts(&self, table: &AccountTable) -> Vec<HotAccount> {
        let get_amount =
            |usage: &Usage| usage.used_amounts[0].saturating_add(usage.used_amounts[1]);
        let get_order =
            |usage: &Usage| Reverse((usage.entry_count, get_amount(usage), usage.account_index));
        let mut hottest: Vec<&Usage> = Vec::new();
        // It rises quickly, which makes the branch on it predictable.
        let mut min_demand_count = 2;
        for usage in &self.usages {
            if usage.entry_count >= min_demand_count {
                let index = hottest.partition_point(|other| get_order(other) < get_order(usage));
                hottest.insert(index, usage);
                hottest.truncate(HOTTEST_ACCOUNT_COUNT);
                if let Some(last) = hottest.get(HOTTEST_ACCOUNT_COUNT - 1) {
                    min_demand_count = last.entry_count;
                }
            }
        }
        let describe_usage = |usage: &&Usage| HotAccount {
            account: table.get_account(usage.account_index).id,
            demand_count: usage.entry_count,
            demanded_amount: get_amount(usage),
        };
        hottest.iter().map(describe_usage).collect()
    }

    /// Moves the usages into the balances of `table`. The block created the accounts from
    /// `first_created_index` on.
    #[inline(never)]
    pub fn apply_usages(
        mut self,
        table: &mut AccountTable,
        first_created_index: AccountIndex,
    ) -> (AccountChanges, BlockStatistics) {
        self.add_usages_of_updated_accounts(table);
        let Self { usages, large_amounts, extensions, staged_limits, hottest_accounts, .. } = self;
        let (mut created_accounts, mut checksum) = (Vec::new(), 0u64);
        table
            .encode_accounts(first_created_index..table.get_account_count(), &mut created_accounts);
        let mut changes = vec![BalanceChange::default(); usages.len()];
        let has_staged_limits = !staged_limits.is_empty();
        let (mut change_count, mut max_entry_count, mut capped_amounts) = (0, 0, Vec::new());
        let mut counter_changes = Vec::with_capacity(extensions.get_capacity());
        let mut usage_index = 0;
        for usages in usages.chunks(CACHED_ACCOUNT_COUNT) {
            let (first_change, first_counter_change) = (change_count, counter_changes.len());
            let collect_change = |usage: &Usage, account: FoundAccount| {
                let amounts = usage.get_amounts(&large_amounts);
                let extension = extensions.find_extension(usage_index);
                usage_index += 1;
                let difference = if account.record.has_extended_limits()
                    || extension.is_some()
                    || has_staged_limits && staged_limits.may_have_update(account.index)
                {
                    compute_extended_difference(
                        &account,
                        &staged_limits,
                        (amounts, extension.unwrap_or(&UsageExtension::EMPTY)),
                        &mut counter_changes,
                        &mut capped_amounts,
                    )
                } else {
                    compute_checked_difference(account.record, amounts)
                };
                account.record.clear_usage_index();
                max_entry_count = max_entry_count.max(usage.entry_count);
                if difference != 0 {
                    apply_difference(account.record, difference, &mut checksum);
                    changes[change_count] =
                        BalanceChange { account_index: account.index, difference };
                    change_count += 1;
                }
            };
            table.visit_records(usages, |usage| usage.account_index, collect_change);
            for change in &changes[first_change..change_count] {
                table.update_checksum(change.account_index, change.difference);
            }
            let new_changes = &counter_changes[first_counter_change..];
            checksum = checksum.wrapping_add(table.apply_counter_changes(new_changes));
        }
        changes.truncate(change_count);
        sort_by_radix(&mut changes, table.get_account_count(), |change| change.account_index);
        capped_amounts.sort_unstable();
        let new_limits = staged_limits.into_updates();
        (
            AccountChanges {
                created_accounts,
                new_limits,
                changes,
                counter_changes,
                capped_amounts,
                checksum,
            },
            BlockStatistics { max_account_entry_count: max_entry_count.into(), hottest_accounts },
        )
    }

    /// An update can change the period usage of an account that has no demand.
    fn add_usages_of_updated_accounts(&mut self, table: &mut AccountTable) {
        let add_usage = |&account_index: &AccountIndex, account: FoundAccount| {
            assert!(self.usages.len() < MAX_USAGE_COUNT, "{TOO_MANY_USAGES}");
            let new_index = self.usages.len() as u32;
            if account.record.get_or_set_usage_index(new_index) == new_index {
                self.usages.push(Usage { account_index, ..Usage::default() });
            }
        };
        table.visit_records(&self.staged_limits.list_updated_indices(), |&index| index, add_usage);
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

/// Adds all of `demand` to the extension of its usage, if it needs one. Returns the gross allowance
/// of its side in the snapshot, or 0 if the demand exceeds a count limit. A `Capture` has no bound, unless
/// it exceeds the held funds or a freeze may refuse it.
#[inline(never)]
fn extend_usage(
    found: &FoundAccount,
    staged_limits: &StagedLimits,
    (extensions, usage_index): (&mut UsageExtensions, usize),
    received: &ReceivedDemands,
    demand @ &ReceivedDemand { side, kind, count, .. }: &ReceivedDemand,
) -> u64 {
    if kind == DemandKind::Void {
        return 0;
    } else if kind == DemandKind::Capture {
        let captured_amount = &mut extensions.get_or_insert_extension(usage_index).captured_amount;
        *captured_amount += received.get_total(demand);
        let is_valid = *captured_amount <= found.get_held().into()
            && !found.record.are_debits_frozen()
            && !staged_limits.may_have_update(found.index);
        return if is_valid { u64::MAX } else { 0 };
    }
    let (allowance, max_count) = staged_limits.visit_account(
        found,
        #[inline(always)]
        |_, account| {
            let allowance = Allowance::compute(&account, side, 0).get_amount();
            (allowance, Limit::PeriodCount.compute_cap(&account, side))
        },
    );
    if kind == DemandKind::Payment && max_count.is_none() {
        return allowance;
    }
    let extension = extensions.get_or_insert_extension(usage_index);
    if let Some(amount) = extension.find_amount_mut(kind, side) {
        *amount += received.get_total(demand);
    }
    let Some(max_count) = max_count.filter(|_| kind.counts_for_periods()) else { return allowance };
    let used_count = extension.counts[side as usize].get_or_insert(0);
    *used_count += u64::from(count);
    if *used_count > max_count { 0 } else { allowance }
}

/// Returns the change of the balance, and adds that of the counters to `counter_changes`. In a window,
/// it adds the usage of per-block caps to `capped_amounts`.
#[inline(never)]
fn compute_extended_difference(
    found: &FoundAccount,
    staged_limits: &StagedLimits,
    (gross, extension): ([u128; 2], &UsageExtension),
    counter_changes: &mut Vec<CounterChange>,
    capped_amounts: &mut Vec<(AccountIndex, [u64; 2])>,
) -> i64 {
    staged_limits.visit_account(
        found,
        #[inline(always)]
        |period_usage, account| {
            let new_account = compute_checked_account(&account, gross, extension);
            let (old, new) =
                (Counters { held: account.held, period_usage }, Counters::from(&new_account));
            let change = CounterChange::new(found.index, &old, &new);
            if !change.is_empty() {
                counter_changes.push(change);
            }
            if (account.limits.debit_cap_per_block.or(account.limits.credit_cap_per_block))
                .is_some()
                && staged_limits.cap_window.is_some()
                && let Some(amounts) = select_capped_amounts(&account.limits, gross)
            {
                capped_amounts.push((found.index, amounts));
            }
            new_account.balance.wrapping_sub(account.balance)
        },
    )
}

/// Requires an account whose only limit is its floor.
#[inline(always)]
fn compute_plain_allowance(&Record { balance, floor, .. }: &Record, side: Side) -> u64 {
    let low = select_unpredictable(side == Side::Debit, floor, balance);
    compute_headroom(low, select_unpredictable(side == Side::Debit, balance, i64::MAX))
}
