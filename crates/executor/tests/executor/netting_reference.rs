//! One pass of rules version 2 in the reference model.

use std::{cmp::Reverse, collections::BTreeMap};

use mergeledger_types::{RefusalReason::*, *};

use crate::period_reference::{add_count, compute_remaining_count};
use crate::reference::{Amounts, Key, Payment, Priority, Reference, get_bounds, get_deltas};

const MAX_SWEEP_COUNT: usize = 8;
const MAX_TRIM_COUNT: usize = 32;

const COUNT_INDEX: LimitIndex = 3;

/// A limit is named by its key and its refusal reason.
type Limit = (Key, LimitIndex, RefusalReason);
type LimitIndex = usize;
/// The positive amounts that one limit is asked for.
type Demands = BTreeMap<Priority, Vec<u128>>;

/// A payment's shard, its order within the shard, its index and its amounts.
type Candidate = (u64, (bool, Reverse<u8>, u32), usize, BTreeMap<Limit, u128>);

fn get_opposite_key((account, is_credit, asset): Key) -> Key {
    (account, !is_credit, asset)
}

/// Returns the ceiling of a floor, and the floor of a ceiling.
fn get_opposite_limit((key, index, reason): Limit) -> Option<Limit> {
    match reason {
        InsufficientFunds => Some((get_opposite_key(key), index, CeilingExceeded)),
        CeilingExceeded => Some((get_opposite_key(key), index, InsufficientFunds)),
        _ => None,
    }
}

fn sum_by_shard(demands: Option<&Demands>) -> BTreeMap<u64, u128> {
    let mut totals = BTreeMap::new();
    for (priority, amounts) in demands.into_iter().flatten() {
        *totals.entry(priority.2).or_default() += amounts.iter().sum::<u128>();
    }
    totals
}

/// Returns the grants that are below their shard's demand.
fn compute_short_grants(
    allowance: u128,
    demands: &Demands,
    opposite: Option<&Demands>,
) -> BTreeMap<u64, u128> {
    let (totals, opposite_totals) = (sum_by_shard(Some(demands)), sum_by_shard(opposite));
    if totals.values().sum::<u128>() <= allowance {
        return BTreeMap::new();
    }
    let weight_sum = totals.values().map(|&total| total.min(allowance)).sum::<u128>().max(1);
    let mut reserves = totals.clone();
    for (shard, reserve) in &mut reserves {
        let offset = allowance.min(*reserve).min(*opposite_totals.get(shard).unwrap_or(&0));
        *reserve = allowance * offset / weight_sum;
    }
    let (mut grants, mut remaining) =
        (reserves.clone(), allowance - reserves.values().sum::<u128>());
    for ((_, _, shard), amounts) in demands {
        let total: u128 = amounts.iter().sum();
        let reserved = total.min(reserves[shard]);
        *reserves.get_mut(shard).unwrap() -= reserved;
        if reserved > 0 || amounts.iter().any(|&amount| amount <= remaining) {
            let amount = (total - reserved).min(remaining);
            *grants.get_mut(shard).unwrap() += amount;
            remaining -= amount;
        }
    }
    grants.retain(|shard, grant| *grant < totals[shard]);
    grants
}

/// Spends `amounts` from `budgets` if all of them fit.
fn try_commit(budgets: &mut BTreeMap<Limit, u128>, amounts: &BTreeMap<Limit, u128>) -> bool {
    if amounts
        .iter()
        .any(|(limit, amount)| budgets.get(limit).is_some_and(|budget| amount > budget))
    {
        return false;
    }
    for (&limit, amount) in amounts {
        budgets.entry(limit).and_modify(|budget| *budget -= amount);
        if let Some(opposite) = get_opposite_limit(limit) {
            budgets.entry(opposite).and_modify(|budget| *budget += amount);
        }
    }
    true
}

fn sweep_candidates(
    budgets: &mut BTreeMap<Limit, u128>,
    pending: &mut Vec<Candidate>,
) -> Vec<Candidate> {
    let mut commits = Vec::new();
    for _ in 0..MAX_SWEEP_COUNT {
        commits.extend(pending.extract_if(.., |candidate| try_commit(budgets, &candidate.3)));
    }
    commits
}

/// Returns commits whose net fits each ceiling, and the budgets after them.
fn find_net_commits(
    budgets: &BTreeMap<Limit, u128>,
    mut candidates: Vec<Candidate>,
) -> Option<(Vec<Candidate>, BTreeMap<Limit, u128>)> {
    (0..MAX_TRIM_COUNT).find_map(|_| {
        let (ceilings, mut budgets): (BTreeMap<_, _>, _) =
            budgets.clone().into_iter().partition(|entry| entry.0.2 == CeilingExceeded);
        let commits = sweep_candidates(&mut budgets, &mut candidates.clone());
        let candidate_count = candidates.len();
        for (ceiling, grant) in ceilings {
            let sum_amounts =
                |limit| commits.iter().filter_map(|commit| commit.3.get(&limit)).sum::<u128>();
            let allowance = grant + sum_amounts(get_opposite_limit(ceiling).unwrap());
            let mut credits = sum_amounts(ceiling);
            for (_, _, index, amounts) in commits.iter().rev() {
                if credits > allowance && amounts.keys().any(|limit| limit.0 == ceiling.0) {
                    credits -= amounts.get(&ceiling).unwrap_or(&0);
                    candidates.retain(|candidate| candidate.2 != *index);
                }
            }
            budgets.insert(ceiling, allowance - credits);
        }
        (candidates.len() == candidate_count).then_some((commits, budgets))
    })
}

/// Removes one shard's commits from `pending`, and returns them in their serial order.
fn select_commits(
    mut budgets: BTreeMap<Limit, u128>,
    pending: &mut Vec<Candidate>,
) -> Vec<Candidate> {
    let mut commits = sweep_candidates(&mut budgets, pending);
    if budgets.keys().any(|limit| limit.2 == CeilingExceeded)
        && let Some((net_commits, mut budgets)) = find_net_commits(&budgets, pending.clone())
    {
        pending.retain(|candidate| !net_commits.contains(candidate));
        commits.extend(net_commits);
        commits.extend(sweep_candidates(&mut budgets, pending));
    }
    commits
}

impl Reference {
    /// Returns the positive amount for each limit: net for floors and ceilings, otherwise gross.
    fn get_limit_amounts(&self, payment: &Payment) -> BTreeMap<Limit, u128> {
        let (deltas, mut amounts) = (get_deltas(&payment.operation.body), BTreeMap::new());
        for (&key, &amount) in &deltas {
            let bounds = get_bounds(&self.accounts, key);
            if bounds.len() == COUNT_INDEX
                && compute_remaining_count(&self.accounts[&key.0], key.1).is_some()
            {
                amounts.insert((key, COUNT_INDEX, PeriodCountExceeded), 1);
            }
            for (index, (_, reason)) in bounds.into_iter().enumerate() {
                let limit = (key, index, reason);
                let offset = get_opposite_limit(limit).and_then(|opposite| deltas.get(&opposite.0));
                amounts.insert(limit, amount.saturating_sub(*offset.unwrap_or(&0)));
            }
        }
        amounts.retain(|_, amount| *amount > 0);
        amounts
    }

    fn get_unused_amount(&self, limit @ (key, index, _): Limit, used: &Amounts) -> u128 {
        if index == COUNT_INDEX {
            return compute_remaining_count(&self.accounts[&key.0], key.1).unwrap();
        }
        let offset = get_opposite_limit(limit).and_then(|opposite| used.get(&opposite.0));
        get_bounds(&self.accounts, key)[index].0 + offset.unwrap_or(&0)
            - used.get(&key).unwrap_or(&0)
    }

    /// Returns each shard's short grants.
    fn compute_budgets(
        &self,
        payments: &[Payment],
        used: &Amounts,
        is_first_pass: bool,
    ) -> BTreeMap<u64, BTreeMap<Limit, u128>> {
        let mut demands = BTreeMap::<Limit, Demands>::new();
        for payment in payments {
            let priority = self.get_priority(&payment.operation, payment.age, payment.tier);
            for (limit, amount) in self.get_limit_amounts(payment) {
                demands.entry(limit).or_default().entry(priority).or_default().push(amount);
            }
        }
        let mut budgets = BTreeMap::<u64, BTreeMap<_, _>>::new();
        for (&limit, limit_demands) in &demands {
            let opposite = get_opposite_limit(limit).filter(|_| is_first_pass);
            let opposite = opposite.and_then(|opposite| demands.get(&opposite));
            let allowance = self.get_unused_amount(limit, used);
            for (shard, grant) in compute_short_grants(allowance, limit_demands, opposite) {
                budgets.entry(shard).or_default().insert(limit, grant);
            }
        }
        budgets
    }

    /// Returns the undecided payments, and extends `serial_order`.
    pub fn execute_netting_pass(
        &mut self,
        payments: Vec<Payment>,
        used: &mut Amounts,
        is_first_pass: bool,
    ) -> Vec<Payment> {
        let mut budgets = self.compute_budgets(&payments, used, is_first_pass);
        let mut pending = Vec::from_iter(payments.iter().enumerate().map(|(index, payment)| {
            let (age, tier, shard) =
                self.get_priority(&payment.operation, payment.age, payment.tier);
            let (amounts, budgets) =
                (self.get_limit_amounts(payment), budgets.entry(shard).or_default());
            let is_short = amounts.keys().any(|limit| budgets.contains_key(limit));
            (shard, (is_short, age, tier), index, amounts)
        }));
        pending.sort();
        let (mut commits, mut excluded) = (Vec::new(), Vec::new());
        for mut candidates in pending.chunk_by(|left, right| left.0 == right.0).map(Vec::from) {
            commits.extend(select_commits(budgets[&candidates[0].0].clone(), &mut candidates));
            excluded.extend(candidates);
        }
        excluded.sort_by_key(|candidate| candidate.2);

        let mut undecided = Vec::new();
        for (shard, _, index, mut amounts) in excluded {
            let payment = payments[index].clone();
            let get_ratio =
                |(&limit, amount): (&Limit, &u128)| self.get_unused_amount(limit, used) / amount;
            let get_rank = |&(key, _, reason): &Limit| {
                let is_credit = key.1 && self.names_debits_first;
                (
                    is_credit,
                    is_credit && ![AccountNotFound, AssetMismatch, AccountFrozen].contains(&reason),
                )
            };
            let failures = amounts.iter().filter(|&entry| get_ratio(entry) == 0);
            if let Some((key, _, reason)) = failures.map(|entry| *entry.0).min_by_key(get_rank) {
                self.record_outcome(
                    payment.operation,
                    Some(Refusal { reason, account: Some(key.0) }),
                );
                continue;
            }
            amounts
                .retain(|limit, _| limit.1 != COUNT_INDEX && budgets[&shard].contains_key(limit));
            let ratio = amounts.iter().map(get_ratio).min().unwrap_or(u128::MAX);
            undecided.push(Payment { tier: 7 - ratio.ilog(4).min(7), ..payment });
        }
        for (_, _, index, _) in commits {
            for (key, amount) in get_deltas(&payments[index].operation.body) {
                *used.entry(key).or_default() += amount;
                add_count(self.accounts.get_mut(&key.0).unwrap(), key.1);
            }
            self.record_outcome(payments[index].operation.clone(), None);
        }
        undecided
    }
}
