//! The grant round at the owner: divides each limit whose demand exceeds its unused allowance.
//!
//! The grants of a limit never sum to more than its unused allowance. Each shard keeps its own net
//! commits within its grant, so the limit holds whatever the other shards commit.

use mergeledger_protocol::DecodeError;
use mergeledger_types::{Account, RefusalReason, ShardId};

use crate::delta::{DemandKind, Limit, Side};
use crate::demand::{LimitDemand, ReceivedDemand, ReceivedDemands};
use crate::message::{Budget, Grant, GrantRecord, MessagesBuilder, ShortGrant};
use crate::options::ExecutionOptions;
use crate::owner::{Owner, Target};
use crate::priority::Rank;
use crate::sort::sort_by_radix;
use crate::table::AccountTable;
use crate::usage::UsedAmounts;

type TargetedDemand<'a> = (Target, &'a ReceivedDemand);

const EXCEEDED_ALLOWANCE: DecodeError =
    DecodeError::Malformed("unreleased demands exceed an allowance");

#[inline(always)]
fn push_grant(records: &mut MessagesBuilder, demand: &ReceivedDemand, grant: Grant) {
    let record = GrantRecord::Demand { entry_index: demand.entry_index, grant };
    records.push_record(demand.source, &record);
}

/// Reserves every demand in full, and refuses those without an account. Returns the demands for the
/// accounts whose gross usage exceeds an allowance of the snapshot, in the order of `received`.
pub fn reserve_demands<'a>(
    owner: &mut Owner,
    table: &mut AccountTable,
    received: &'a ReceivedDemands,
    records: &mut MessagesBuilder,
) -> Vec<TargetedDemand<'a>> {
    let is_first_pass = owner.get_usage_count() == 0;
    owner.assign_targets(table, received);
    let mut answered_positions = owner.reserve_demands(table, received);
    if is_first_pass {
        owner.record_hottest_accounts(table);
    }
    let (mut usage_indices, mut demands) = (owner.find_exceeded_usages(table), Vec::new());
    if !usage_indices.is_empty() {
        let mut is_selected = vec![false; owner.get_usage_count()];
        usage_indices.iter().for_each(|&index| is_selected[index] = true);
        let targets = owner.get_targets().iter().copied().enumerate();
        for (position, target) in
            targets.filter(|it| is_selected.get(it.1.get_usage_index()) == Some(&true))
        {
            // A settlement of held funds takes no part in a division.
            match target.get_kind() {
                DemandKind::Capture => answered_positions.push(position),
                DemandKind::Void => {}
                _ => demands.push((target, &received.demands[position])),
            }
        }
        owner.checked_usage_indices.append(&mut usage_indices);
    }
    for position in answered_positions {
        let (target, demand) = (owner.get_targets()[position], &received.demands[position]);
        let grant = match target {
            Target::ACCOUNT_NOT_FOUND => Some(Grant::Refused(RefusalReason::AccountNotFound)),
            Target::ASSET_MISMATCH => Some(Grant::Refused(RefusalReason::AssetMismatch)),
            _ => {
                let account = owner.get_staged_account(table, target.get_usage_index());
                find_settlement_grant(&account, demand.get_kind())
            }
        };
        if let Some(grant) = grant {
            push_grant(records, demand, grant);
            owner.count_exceptions(target, 1);
        }
    }
    demands
}

/// Returns the record for a `Capture` or `Void` demand, if it needs one.
fn find_settlement_grant(account: &Account, kind: DemandKind) -> Option<Grant> {
    let is_refusable = kind == DemandKind::Capture;
    #[cfg(feature = "planted-bugs")]
    let is_refusable = crate::planted_bugs::inject_freeze_rule(is_refusable);
    if is_refusable && account.limits.debits_frozen {
        return Some(Grant::Refused(RefusalReason::AccountFrozen));
    }
    let starts = account.period_usage.compute_debit_starts(&account.limits.periods);
    (kind == DemandKind::Void && starts != [None; 2]).then_some(Grant::Settled(starts))
}

/// Returns the renewals in the order of `received`. They are reserved already.
pub fn target_renewals<'a>(
    owner: &mut Owner,
    received: &'a ReceivedDemands,
) -> Result<Vec<TargetedDemand<'a>>, DecodeError> {
    let target_renewal = |demand: &'a ReceivedDemand| {
        let target = owner.find_target(demand.source, demand.entry_index)?;
        owner.count_exceptions(target, 1);
        Ok((target, demand))
    };
    received.demands.iter().map(target_renewal).collect()
}

/// Checks, after a block's last releases, that the requesters stayed within their grants and held funds.
pub fn check_divided_accounts(owner: &Owner, table: &AccountTable) -> Result<(), DecodeError> {
    owner.prefetch_accounts(table, &owner.checked_usage_indices);
    for &usage_index in &owner.checked_usage_indices {
        let (account, used_amounts) = owner.get_usage(table, usage_index);
        if !used_amounts.are_settlements_valid(&account) {
            let message = format!("{used_amounts:?} is invalid for {account:?}");
            return Err(DecodeError::InvalidValue(message.into()));
        }
        for side in Side::ALL {
            if used_amounts.compute_unused_allowances(&account, side).iter().any(|&it| it < 0) {
                return Err(EXCEEDED_ALLOWANCE);
            }
        }
    }
    Ok(())
}

/// Divides one account at a time, and reuses its buffers.
pub struct Division<'a> {
    received: &'a ReceivedDemands<'a>,
    is_first_pass: bool,
    options: ExecutionOptions,
    records: &'a mut MessagesBuilder,
    /// By source. Valid only if the share at that index has the same source.
    share_indices: Vec<usize>,
    shares: Vec<Share>,
    /// The demands of the sides that are not frozen, in priority order, with their share indices.
    entries: Vec<(usize, &'a ReceivedDemand)>,
}

/// One shard's part in an account.
#[derive(Default)]
struct Share {
    source: ShardId,
    /// By side and limit, over all ranks.
    totals: [[u128; Limit::COUNT]; 2],
    /// By side and limit. `None` grants the whole demand.
    short_grants: [[Option<ShortGrant>; Limit::COUNT]; 2],
    /// By side, the entry of the last record. The renewals of one entry need only one.
    answered_entries: [Option<u32>; 2],
    /// For the limit that is being divided.
    granted_amount: u128,
    unassigned_reserve: u128,
}

impl<'a> Division<'a> {
    pub fn new(
        received: &'a ReceivedDemands<'a>,
        is_first_pass: bool,
        options: ExecutionOptions,
        records: &'a mut MessagesBuilder,
    ) -> Self {
        Self {
            received,
            is_first_pass,
            options,
            records,
            share_indices: vec![0; options.shard_count.to_usize()],
            shares: Vec::new(),
            entries: Vec::new(),
        }
    }

    /// Adds the grant records for `demands`, which are all of the pass's for their accounts.
    pub fn divide_accounts(
        mut self,
        owner: &mut Owner,
        table: &AccountTable,
        mut demands: Vec<TargetedDemand<'a>>,
    ) -> Result<(), DecodeError> {
        let get_usage_index = |demand: &TargetedDemand| demand.0.get_usage_index() as u32;
        if !demands.is_sorted_by_key(|demand| demand.1.rank.0) {
            sort_by_radix(&mut demands, Rank::COUNT.into(), |demand| demand.1.rank.0.into());
        }
        sort_by_radix(&mut demands, owner.get_usage_count() as u32, get_usage_index);
        for demands in
            demands.chunk_by(|left, right| get_usage_index(left) == get_usage_index(right))
        {
            let (target, record_count) = (demands[0].0, self.records.get_record_count());
            let (account, used_amounts) = owner.get_usage(table, target.get_usage_index());
            self.divide_account(&account, used_amounts, demands)?;
            owner.count_exceptions(target, self.records.get_record_count() - record_count);
        }
        Ok(())
    }

    /// `used_amounts` includes `demands`.
    fn divide_account(
        &mut self,
        account: &Account,
        mut used_amounts: UsedAmounts,
        demands: &[TargetedDemand<'a>],
    ) -> Result<(), DecodeError> {
        self.shares.clear();
        self.entries.clear();
        let mut totals = [[0; Limit::COUNT]; 2];
        for &(_, demand) in demands {
            let side = demand.get_side() as usize;
            let amounts =
                Limit::ALL.map(|limit| self.received.get_limit_demand(demand, limit).total);
            let (amount, gross) = (amounts[Limit::Cap as usize], &mut used_amounts.gross[side]);
            *gross = (gross.checked_sub(amount))
                .ok_or_else(|| DecodeError::from_value("renewed amount", amount, 0..=*gross))?;
            let count = (self.options)
                .compute_returned_count(demand.count, || used_amounts.extension.counts[side]);
            (used_amounts.extension.subtract_deltas(
                demand.get_kind(),
                demand.get_side(),
                self.received.get_total(demand),
                count,
            ))
            .ok_or(DecodeError::Malformed("a renewal exceeds its reservation"))?;
            if [account.limits.debits_frozen, account.limits.credits_frozen][side] {
                push_grant(self.records, demand, Grant::Refused(RefusalReason::AccountFrozen));
                continue;
            }
            for totals in [&mut totals[side], &mut self.add_entry(demand).totals[side]] {
                totals.iter_mut().zip(amounts).for_each(|(total, amount)| *total += amount);
            }
        }
        if !self.options.has_exact_counts() {
            used_amounts.extension.clamp_counts(account);
        }
        let mut is_limited = false;
        for side in Side::ALL {
            let allowances = used_amounts.compute_unused_allowances(account, side);
            for limit in Limit::ALL {
                let allowance =
                    u128::try_from(allowances[limit as usize]).map_err(|_| EXCEEDED_ALLOWANCE)?;
                if totals[side as usize][limit as usize] > allowance {
                    self.divide_limit(side, limit, allowance);
                    is_limited = true;
                }
            }
        }
        if is_limited {
            self.push_budgets();
        }
        Ok(())
    }

    fn push_budgets(&mut self) {
        for &(share_index, demand) in &self.entries {
            let Share { short_grants, answered_entries, .. } = &mut self.shares[share_index];
            let is_budget_sent = answered_entries.iter().any(Option::is_some);
            let last_entry =
                answered_entries[demand.get_side() as usize].replace(demand.entry_index);
            let budget: Budget = short_grants.map(|[headroom, cap, ..]| [headroom, cap]);
            let period_budget: Budget = short_grants.map(|[.., cap, count]| [cap, count]);
            let has_period_grant = period_budget.as_flattened().iter().any(Option::is_some);
            let grant = match budget {
                _ if last_entry == Some(demand.entry_index) => continue,
                _ if has_period_grant && is_budget_sent => Grant::Shared,
                _ if has_period_grant => Grant::PeriodLimited(budget, period_budget),
                [[None, None], [None, None]]
                    if self.options.has_renewals() && self.is_first_pass =>
                {
                    Grant::Full
                }
                [[None, None], [None, None]] => continue,
                _ if is_budget_sent => Grant::Shared,
                [[Some(grant), None], [None, None]] if self.options.has_renewals() => {
                    Grant::Floor(grant)
                }
                budget => Grant::Limited(budget),
            };
            push_grant(self.records, demand, grant);
        }
    }

    fn add_entry(&mut self, demand: &'a ReceivedDemand) -> &mut Share {
        let share_index = &mut self.share_indices[demand.source.to_index()];
        if self.shares.get(*share_index).is_none_or(|share| share.source != demand.source) {
            *share_index = self.shares.len();
            self.shares.push(Share { source: demand.source, ..Share::default() });
        }
        self.entries.push((*share_index, demand));
        &mut self.shares[*share_index]
    }

    /// Grants each share its reserve, and the rest of `allowance` in priority order.
    fn divide_limit(&mut self, side: Side, limit: Limit, allowance: u128) {
        let get_total = |share: &Share| share.totals[side as usize][limit as usize];
        let mut remaining = allowance - self.assign_reserves(side, limit, allowance);
        for &(share_index, demand) in self.entries.iter().filter(|entry| entry.1.get_side() == side)
        {
            let LimitDemand { total, smallest } = self.received.get_limit_demand(demand, limit);
            let share = &mut self.shares[share_index];
            let reserved_amount = total.min(share.unassigned_reserve);
            share.unassigned_reserve -= reserved_amount;
            if reserved_amount > 0 || smallest <= remaining {
                let amount = (total - reserved_amount).min(remaining);
                share.granted_amount += amount;
                remaining -= amount;
            }
        }
        let unused_allowance = allowance.try_into().expect("no demand exceeds an absent cap");
        for share in self.shares.iter_mut().filter(|share| share.granted_amount < get_total(share))
        {
            share.short_grants[side as usize][limit as usize] =
                Some(ShortGrant { amount: share.granted_amount as u64, unused_allowance });
        }
    }

    /// Gives each share a proportional part of `allowance` for the demand that its opposite side
    /// offsets, because a shard needs some headroom before it can alternate debits and credits.
    /// Returns the sum. Weights are clamped, so that one oversized delta cannot zero the others.
    fn assign_reserves(&mut self, side: Side, limit: Limit, allowance: u128) -> u128 {
        let max_weight = if self.is_first_pass && limit == Limit::Headroom { allowance } else { 0 };
        let get_weight =
            |share: &Share, side: Side| share.totals[side as usize][limit as usize].min(max_weight);
        let weight_sum: u128 = self.shares.iter().map(|share| get_weight(share, side)).sum();
        let assign_reserve = |share: &mut Share| {
            let offset_weight = get_weight(share, side).min(get_weight(share, side.get_opposite()));
            let reserve = match offset_weight {
                0 => 0,
                _ => allowance * offset_weight / weight_sum,
            };
            (share.granted_amount, share.unassigned_reserve) = (reserve, reserve);
            reserve
        };
        self.shares.iter_mut().map(assign_reserve).sum()
    }
}
