//! The shard that holds the accounts: applies account operations, and records each account's usage.
//!
//! Until the block commits, the table changes only in ways that readers ignore: created
//! accounts follow the committed ones, and a record holds the index of its [`Usage`].

mod commit;
mod reservation;

use std::{cmp::Reverse, ops::Range};

use mergeledger_protocol::{DecodeError, status::HotAccount};
use mergeledger_types::{
    Account, AccountId, AccountOpening, BlockNumber, Limits, RefusalReason, ShardCount, ShardId,
};

use crate::cap_window::CapWindow;
use crate::delta::{DemandKind, Limit, Side};
use crate::demand::{AccountOperation, ReceivedClass, ReceivedDemands, decode_account_operations};
use crate::inbox::Inbox;
use crate::message::GrantRecord;
use crate::options::ExecutionOptions;
use crate::priority::{ShardOrder, ShardSequence};
use crate::release::Release;
use crate::release::held_changes::HeldChange;
use crate::staged_limits::StagedLimits;
use crate::table::{AccountIndex, AccountTable, MAX_USAGE_COUNT, prefetch_lines, prefetch_value};
use crate::usage::{LargeAmounts, Usage, UsageExtensions, UsedAmounts};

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
    /// By position among the demands that were assigned last.
    targets: Vec<Target>,
    /// By source, its positions in `targets`.
    entry_ranges: Vec<Range<u32>>,
}

/// The allowance that a demand draws on: a usage index, a kind and a side, or the reason why there is none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Target(u32);

impl Target {
    pub const ACCOUNT_NOT_FOUND: Self = Self(u32::MAX);
    pub const ASSET_MISMATCH: Self = Self(u32::MAX - 1);

    #[inline(always)]
    fn new(usage_index: u32, class: ReceivedClass) -> Self {
        Self(usage_index << ReceivedClass::BIT_COUNT | u32::from(class.0))
    }

    /// Out of range for the two constants.
    pub fn get_usage_index(self) -> usize {
        (self.0 >> ReceivedClass::BIT_COUNT) as usize
    }

    /// Requires a target with a usage.
    pub fn get_class(self) -> ReceivedClass {
        ReceivedClass((self.0 % (1 << ReceivedClass::BIT_COUNT)) as u8)
    }

    /// Requires a target with a usage.
    pub fn get_kind(self) -> DemandKind {
        self.get_class().get_kind()
    }

    pub fn get_side(self) -> Side {
        self.get_class().get_side()
    }
}

impl Owner {
    pub fn new(options: ExecutionOptions, block: BlockNumber, timestamp_micros: u64) -> Self {
        Self {
            shard_count: options.shard_count,
            block,
            staged_limits: StagedLimits::new(timestamp_micros, options.rules_version),
            usages: Vec::new(),
            large_amounts: LargeAmounts::default(),
            extensions: UsageExtensions::default(),
            hottest_accounts: Vec::new(),
            checked_usage_indices: Vec::new(),
            targets: Vec::new(),
            entry_ranges: Vec::new(),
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
                self.staged_limits.set_limits(index, &account, limits);
                Ok(())
            }
        }
    }

    #[inline(always)]
    pub fn get_staged_account(&self, table: &AccountTable, usage_index: usize) -> Account {
        let index = self.usages[usage_index].account_index;
        self.staged_limits.stage_account(index, table.get_account(index))
    }

    /// By position among the demands that were assigned last.
    pub fn get_targets(&self) -> &[Target] {
        &self.targets
    }

    /// Returns the target of one of the demands that were assigned last.
    #[inline]
    pub fn find_target(&self, source: ShardId, entry_index: u32) -> Result<Target, DecodeError> {
        Ok(self.targets[self.find_position(source, entry_index)?])
    }

    /// Returns the position of such a demand, and starts loading its target.
    #[inline]
    pub fn prefetch_entry(&self, source: ShardId, entry_index: u32) -> Result<usize, DecodeError> {
        let position = self.find_position(source, entry_index)?;
        prefetch_value(&self.targets[position]);
        Ok(position)
    }

    #[inline]
    fn find_position(&self, source: ShardId, entry_index: u32) -> Result<usize, DecodeError> {
        let positions = self.entry_ranges.get(source.to_index()).cloned().unwrap_or_default();
        let position = positions.clone().nth(entry_index as usize).map(|it| it as usize);
        position
            .ok_or_else(|| DecodeError::from_value("entry index", entry_index, 0..positions.len()))
    }

    /// Returns the account with its snapshot balance, and its used amounts.
    #[inline]
    pub fn get_usage(&self, table: &AccountTable, usage_index: usize) -> (Account, UsedAmounts) {
        let usage = &self.usages[usage_index];
        let extension = self.extensions.get_extension(usage_index);
        (
            self.get_staged_account(table, usage_index),
            UsedAmounts { gross: usage.get_amounts(&self.large_amounts), extension },
        )
    }

    /// Overlaps the cache misses of later calls of [`Self::get_usage`].
    pub fn prefetch_accounts(&self, table: &AccountTable, usage_indices: &[usize]) {
        for &usage_index in usage_indices {
            prefetch_lines(&self.usages[usage_index]);
            self.extensions.prefetch_basic(usage_index);
        }
        for &usage_index in usage_indices {
            table.prefetch_limits(self.usages[usage_index].account_index);
            self.extensions.prefetch_long_form(usage_index);
        }
    }

    /// Counts records about `target` in the statistics.
    pub fn count_exceptions(&mut self, target: Target, record_count: usize) {
        if let Some(usage) = self.usages.get_mut(target.get_usage_index()) {
            usage.entry_count = usage.entry_count.saturating_add(record_count as u32);
        }
    }

    /// Takes positions of demands and their releases.
    pub fn release_amounts(
        &mut self,
        releases: &[(usize, Release)],
        options: ExecutionOptions,
    ) -> Result<(), DecodeError> {
        let indices = releases.iter().map(|release| self.targets[release.0].get_usage_index());
        indices.filter_map(|index| self.usages.get(index)).for_each(prefetch_value);
        for &(position, Release { amount, count }) in releases {
            let target = self.targets[position];
            if let Some(usage) = self.usages.get_mut(target.get_usage_index())
                && target.get_kind() != DemandKind::Void
            {
                let side = target.get_side();
                let used_amount = usage.get_amount(side, &self.large_amounts);
                let gross_amount = if target.get_kind().draws_on_limits() { amount } else { 0 };
                let used_amount = (used_amount.checked_sub(gross_amount)).ok_or_else(|| {
                    DecodeError::from_value("released amount", amount, 0..=used_amount)
                })?;
                let count = options.compute_returned_count(count, || {
                    self.extensions.get_extension(target.get_usage_index()).counts[side as usize]
                });
                (self.extensions.subtract_deltas(
                    target.get_usage_index(),
                    target.get_class(),
                    Release { amount, count },
                ))
                .filter(|&gross_part| gross_part <= used_amount)
                .ok_or(DecodeError::Malformed("a release exceeds its reservation"))?;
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
        let usage_index = self.get_or_insert_usage(table.find_index(id)?, table);
        self.count_exceptions(Target::new(usage_index as u32, ReceivedClass::default()), 1);
        Some(usage_index)
    }

    fn get_or_insert_usage(&mut self, index: AccountIndex, table: &mut AccountTable) -> usize {
        let new_index = self.usages.len();
        assert!(new_index < MAX_USAGE_COUNT, "{TOO_MANY_USAGES}");
        let record = table.get_record_mut(index);
        let usage_index = record.get_or_set_usage_index(new_index as u32) as usize;
        if usage_index == new_index {
            self.usages.push(Usage { account_index: index, ..Usage::default() });
        }
        usage_index
    }

    /// `amount` must fit the unused allowance of `side`.
    pub fn add_used_amount(&mut self, usage_index: usize, side: Side, amount: u64) {
        let usage = &mut self.usages[usage_index];
        let used_amount = usage.get_amount(side, &self.large_amounts) + u128::from(amount);
        usage.set_amount(side, used_amount, &mut self.large_amounts);
    }

    /// Follows a block's last releases. An inexact count can then exceed its limit.
    pub fn clamp_counts(&mut self, table: &AccountTable) {
        for &usage_index in &self.checked_usage_indices {
            let account = self.get_staged_account(table, usage_index);
            if account.limits.periods.get_count_limits() != [None; 2] {
                self.extensions.get_or_insert_extension(usage_index).clamp_counts(&account);
            }
        }
    }

    /// Counts a demand of rules version 1. Returns false if its side has reached a count limit.
    pub fn try_count_demand(&mut self, table: &AccountTable, target: Target) -> bool {
        let (usage_index, side) = (target.get_usage_index(), target.get_side());
        let account =
            (usage_index < self.usages.len()).then(|| self.get_staged_account(table, usage_index));
        let max_count = account.and_then(|account| Limit::PeriodCount.compute_cap(&account, side));
        let Some(max_count) = max_count else { return true };
        let extension = self.extensions.get_or_insert_extension(usage_index);
        let count = extension.counts[side as usize].get_or_insert(0);
        let is_below_limit = *count < max_count;
        *count += u64::from(is_below_limit);
        is_below_limit
    }

    /// Like [`Self::add_used_amount`], for a sweep.
    pub fn add_swept_amount(&mut self, usage_index: usize, side: Side, amount: u64) {
        self.add_used_amount(usage_index, side, amount);
        let extension = self.extensions.get_or_insert_extension(usage_index);
        extension.swept_amounts[side as usize] += amount;
        extension.exempt_amounts[side as usize] += u128::from(amount);
    }

    /// Requires that the usages hold only the first pass's demands.
    pub fn record_hottest_accounts(&mut self, table: &AccountTable) {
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
        self.hottest_accounts = hottest.iter().map(describe_usage).collect();
    }

    /// Removes this block's usage indices from `table`.
    pub fn discard_usages(self, table: &mut AccountTable) {
        table.visit_accounts(
            &self.usages,
            |usage| usage.account_index,
            |table, usage| table.get_record_mut(usage.account_index).clear_usage_index(),
        );
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::rules::RulesVersion;

    use super::*;
    use crate::HashSeed;

    /// Only a miscomputing requester sends such a release.
    #[test]
    fn release_of_a_payment_cannot_take_the_reservation_of_a_refund() {
        let options = ExecutionOptions {
            rules_version: RulesVersion::LATEST,
            shard_count: ShardCount(1),
            max_pass_count: 1,
            seed: HashSeed(0),
        };
        let mut owner = Owner::new(options, BlockNumber(1), 0);
        let target = Target::new(0, ReceivedClass::default());
        assert!(target.get_kind() == DemandKind::Payment);
        owner.usages.push(Usage::default());
        owner.targets.push(target);
        owner.extensions.start_counting(1);
        // Payments have reserved 40, and refunds 60.
        owner.add_used_amount(0, target.get_side(), 100);
        owner.extensions.get_or_insert_extension(0).exempt_amounts[target.get_side() as usize] = 60;
        let mut release_amount =
            |amount| owner.release_amounts(&[(0, Release { amount, count: 0 })], options);
        assert_eq!(release_amount(40), Ok(()));
        let expected_error = DecodeError::Malformed("a release exceeds its reservation");
        assert_eq!(release_amount(1), Err(expected_error));
    }
}
