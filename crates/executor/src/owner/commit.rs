//! Moves a block's usages into the account table.
//!
//! One pass in the order of the table checks and changes each account, and lists the changes in the
//! order that the effects need.

use super::Owner;
use crate::BlockStatistics;
use crate::cap_window::select_capped_amounts;
use crate::counter_changes::{CounterChange, CounterChanges, Counters};
use crate::effects::{AccountChanges, BalanceChange};
use crate::invariants::{
    compute_checked_account, compute_checked_counters, compute_checked_difference,
};
use crate::sort::sort_by_radix;
use crate::table::{AccountIndex, AccountTable, prefetch_lines};

impl Owner {
    /// The block created the accounts from `first_created_index` on.
    #[inline(never)]
    pub fn apply_usages(
        mut self,
        table: &mut AccountTable,
        first_created_index: AccountIndex,
    ) -> (AccountChanges, BlockStatistics) {
        // An update can change the period usage of an account that has no demand.
        for index in self.staged_limits.list_updated_indices() {
            self.get_or_insert_usage(index, table);
        }
        let (has_extensions, usage_count) = (!self.extensions.is_empty(), self.usages.len());
        let mut result = AccountChanges {
            counter_changes: CounterChanges::with_capacity(
                usize::from(has_extensions) * usage_count,
            ),
            changes: Vec::with_capacity(usage_count),
            ..AccountChanges::default()
        };
        let created_indices = first_created_index..table.get_account_count();
        table.encode_accounts(created_indices, &mut result.created_accounts);
        let mut order = Vec::from_iter(self.usages.iter().map(|it| it.account_index).zip(0u32..));
        self.extensions.load_long_forms();
        sort_by_radix(&mut order, table.get_account_count(), |entry| entry.0);
        let (has_staged_limits, mut max_entry_count) = (!self.staged_limits.is_empty(), 0);
        table.visit_accounts(
            &order,
            #[inline(always)]
            |&(account_index, usage_index)| {
                prefetch_lines(&self.usages[usage_index as usize]);
                self.extensions.prefetch_basic(usage_index as usize);
                account_index
            },
            #[inline(always)]
            |table, &(account_index, usage_index)| {
                let (usage_index, usage) =
                    (usage_index as usize, &self.usages[usage_index as usize]);
                max_entry_count = max_entry_count.max(usage.entry_count);
                let record = table.get_record_mut(account_index);
                record.clear_usage_index();
                let is_plain = !(has_extensions
                    || record.has_extended_limits()
                    || has_staged_limits && self.staged_limits.may_have_update(account_index));
                let difference = if is_plain {
                    compute_checked_difference(record, usage.get_amounts(&self.large_amounts))
                } else {
                    match self.apply_basic_counters(table, usage_index, &mut result) {
                        Some(difference) => difference,
                        None => self.apply_counters(table, usage_index, &mut result),
                    }
                };
                // Without a branch, because a new hold leaves the balance unchanged.
                let (term, is_changed) =
                    (table.add_balance(account_index, difference), difference != 0);
                result.checksum = result.checksum.wrapping_add(term * u64::from(is_changed));
                result.changes.push(BalanceChange { account_index, difference });
                result.changes.truncate(result.changes.len() - usize::from(!is_changed));
            },
        );
        result.new_limits = self.staged_limits.into_updates();
        let (max_account_entry_count, hottest_accounts) =
            (max_entry_count.into(), self.hottest_accounts);
        (result, BlockStatistics { max_account_entry_count, hottest_accounts })
    }

    /// Equals [`Self::apply_counters`]. Returns `None`, and changes nothing, unless the account and its
    /// usage are basic and valid.
    #[inline(always)]
    fn apply_basic_counters(
        &self,
        table: &mut AccountTable,
        usage_index: usize,
        result: &mut AccountChanges,
    ) -> Option<i64> {
        let (usage, extension) =
            (&self.usages[usage_index], self.extensions.find_narrow(usage_index)?);
        let (index, amounts @ [debits, credits]) = (usage.account_index, usage.used_amounts);
        if debits.max(credits) == u64::MAX {
            return None;
        }
        let stored = table.find_basic_account(index)?;
        let staged = self.staged_limits.stage_basic_account(index, stored)?;
        let (difference, counters) = compute_checked_counters(&staged, amounts, extension)?;
        let change = CounterChange::new(index, &stored.counters.into(), &counters.into());
        let term = table.replace_basic_counters(index, stored.counters, counters);
        result.checksum = result.checksum.wrapping_add(term * u64::from(!change.is_empty()));
        result.counter_changes.push_change(&change);
        Some(difference)
    }

    /// Changes the account's counters, and adds that change and the usage of its per-block caps to
    /// `result`. Returns the change of the balance.
    ///
    /// # Panics
    /// If the usage breaks a limit of the account.
    #[inline(never)]
    fn apply_counters(
        &self,
        table: &mut AccountTable,
        usage_index: usize,
        result: &mut AccountChanges,
    ) -> i64 {
        let usage = &self.usages[usage_index];
        let (index, gross) = (usage.account_index, usage.get_amounts(&self.large_amounts));
        let stored = table.get_account(index);
        let staged = self.staged_limits.stage_account(index, stored);
        let new =
            compute_checked_account(&staged, gross, &self.extensions.get_extension(usage_index));
        let change = CounterChange::new(index, &Counters::from(&stored), &Counters::from(&new));
        if !change.is_empty() {
            result.checksum = result.checksum.wrapping_add(table.apply_counter_change(&change));
            result.counter_changes.push_change(&change);
        }
        if self.staged_limits.cap_window.is_some() {
            let amounts = select_capped_amounts(&staged.limits, gross);
            result.capped_amounts.extend(amounts.map(|amounts| (index, amounts)));
        }
        new.balance.wrapping_sub(staged.balance)
    }
}
