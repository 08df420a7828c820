//! Reserves a pass's demands in full, and finds the accounts whose usage may exceed a limit.
//!
//! Each step is a loop of its own. The limits are read once per account, and not once per demand.

use std::hint::select_unpredictable;

use mergeledger_types::prefetch::PrefetchSchedule;

use super::{Owner, TOO_MANY_USAGES, Target};
use crate::delta::{Allowance, DemandKind, Limit, Side, compute_headroom};
use crate::demand::ReceivedDemands;
use crate::table::{AccountTable, BasicAccount, MAX_USAGE_COUNT};
use crate::usage::{NarrowExtension, Usage};

impl Owner {
    /// Starts a pass: gives each demand a target, and each of their accounts a usage.
    #[inline(never)]
    pub fn assign_targets(&mut self, table: &mut AccountTable, received: &ReceivedDemands) {
        let demands = &received.demands[..];
        self.entry_ranges.clone_from(&received.entry_ranges);
        self.targets = vec![Target::ACCOUNT_NOT_FOUND; demands.len()];
        let mut usage_count = self.usages.len() as u32;
        self.usages.resize(self.usages.len() + demands.len(), Usage::default());
        assert!(self.usages.len() < MAX_USAGE_COUNT, "{TOO_MANY_USAGES}");
        let usages = &mut self.usages[..];
        let mut lookup = table.start_lookup(demands.iter().map(|demand| demand.account));
        for (position, (demand, target)) in demands.iter().zip(&mut self.targets).enumerate() {
            let Some((account_index, record)) = lookup.find_record(position, demand.account) else {
                continue;
            };
            if record.asset != demand.asset.0 {
                std::hint::cold_path();
                *target = Target::ASSET_MISMATCH;
                continue;
            }
            let usage_index = record.get_or_set_usage_index(usage_count);
            usage_count += u32::from(usage_index == usage_count);
            *target = Target::new(usage_index, demand.class);
            let usage = &mut usages[usage_index as usize];
            usage.account_index = account_index;
            usage.entry_count += 1;
        }
        self.usages.truncate(usage_count as usize);
    }

    /// Follows [`Self::assign_targets`]. Adds every demand to the usage of its account. Returns the
    /// positions of the demands without an account, and of those of the kind `Void`.
    #[inline(never)]
    pub fn reserve_demands(
        &mut self,
        table: &AccountTable,
        received: &ReceivedDemands,
    ) -> Vec<usize> {
        if table.may_have_periods() || received.has_other_kinds || !self.staged_limits.is_empty() {
            self.extensions.start_counting(self.usages.len());
        }
        let Self { usages, targets, extensions, large_amounts, .. } = self;
        let mut positions = Vec::new();
        for (position, (demand, target)) in received.demands.iter().zip(&*targets).enumerate() {
            let (usage_index, side) = (target.get_usage_index(), demand.get_side());
            let (kind, total) = (demand.get_kind(), demand.amounts.total);
            let Some(usage) = usages.get_mut(usage_index).filter(|_| kind != DemandKind::Void)
            else {
                positions.push(position);
                continue;
            };
            if kind.draws_on_limits() {
                match usage.used_amounts[side as usize].saturating_add(total) {
                    u64::MAX => {
                        std::hint::cold_path();
                        let amount =
                            usage.get_amount(side, large_amounts) + received.get_total(demand);
                        usage.set_amount(side, amount, large_amounts);
                    }
                    amount => usage.used_amounts[side as usize] = amount,
                }
            }
            if extensions.is_counting() && extensions.add_to_basic(usage_index, demand).is_none() {
                let extension = extensions.get_or_insert_extension(usage_index);
                extension.add_deltas(kind, side, received.get_total(demand), demand.count);
            }
        }
        positions
    }

    /// Returns the indices of the usages whose gross amounts or counts exceed an allowance of the
    /// snapshot, or whose captures may be invalid. It may return others too.
    #[inline(never)]
    pub fn find_exceeded_usages(&self, table: &AccountTable) -> Vec<usize> {
        const PREFETCH: PrefetchSchedule = PrefetchSchedule::new(32, 4);
        let (usages, mut usage_indices) = (&self.usages[..], Vec::new());
        let is_counting = self.extensions.is_counting();
        for (usage_index, usage) in usages.iter().enumerate() {
            for later_usage in PREFETCH.select_items(usages, usage_index) {
                table.prefetch_limits(later_usage.account_index);
            }
            let (index, [debits, credits]) = (usage.account_index, usage.used_amounts);
            let record = table.get_record(index);
            let is_within_limits = if !(is_counting || record.has_extended_limits()) {
                (debits <= compute_headroom(record.floor, record.balance))
                    & (credits <= compute_headroom(record.balance, i64::MAX))
            } else if let Some(extension) = self.extensions.find_narrow(usage_index)
                && let Some(account) = table.find_basic_account(index)
                && let Some(account) = self.staged_limits.stage_basic_account(index, account)
            {
                is_within_basic_limits(&account, usage.used_amounts, extension)
            } else {
                self.is_within_limits(table, usage_index)
            };
            if !is_within_limits | (debits.max(credits) == u64::MAX) {
                usage_indices.push(usage_index);
            }
        }
        usage_indices
    }

    #[inline(never)]
    fn is_within_limits(&self, table: &AccountTable, usage_index: usize) -> bool {
        let (account, used) = self.get_usage(table, usage_index);
        let is_side_within_limits = |side: Side| {
            let max_count = Limit::PeriodCount.compute_cap(&account, side);
            used.gross[side as usize] <= Allowance::compute(&account, side, 0).get_amount().into()
                && used.extension.counts[side as usize] <= max_count.or(Some(u64::MAX))
        };
        let captured_amount = used.extension.captured_amount;
        is_side_within_limits(Side::Debit)
            && is_side_within_limits(Side::Credit)
            && captured_amount <= account.held.into()
            && (captured_amount == 0 || !account.limits.debits_frozen)
    }
}

/// Equals [`Owner::is_within_limits`].
#[inline(always)]
fn is_within_basic_limits(
    &BasicAccount { balance, floor, ceiling, limits, counters }: &BasicAccount,
    [debits, credits]: [u64; 2],
    extension: NarrowExtension,
) -> bool {
    let capped_amount = select_unpredictable(limits.has_cap, debits, 0);
    let count = select_unpredictable(limits.has_count_limit, extension.debit_count, 0);
    (debits <= compute_headroom(floor, balance.saturating_sub_unsigned(counters.held)))
        & (credits <= compute_headroom(balance, ceiling))
        & (capped_amount <= limits.cap.saturating_sub(counters.debited_amount))
        & (count <= limits.count_limit.saturating_sub(counters.debit_count))
        & (extension.captured_amount <= counters.held)
}
