//! The grant round at the requester: decides each payment from the shard's grants alone.
//!
//! A payment commits if it fits the grants plus the shard's own earlier opposite commits. Otherwise
//! it is refused if it exceeds an allowance that was unused before the pass. Both are final.
//! Floors and caps hold after each commit, and ceilings after the shard's last commit of the pass.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::Refusal;

use crate::combiner::CombinedDemands;
use crate::delta::{DemandKind, Limit, Side};
use crate::grants::{Grants, LimitedDemands, is_short_grant};
use crate::inbox::Inbox;
use crate::priority::{Rank, Tier};
use crate::renewal::RenewedPayments;
use crate::requester::{Requester, UndecidedPayments};
use crate::sort::sort_by_radix;
use crate::worklist::{Disposition, Position};

/// Bounds the scans of the excluded payments, each of which can spend the previous one's credits.
const MAX_SWEEP_COUNT: usize = 8;

/// Bounds the attempts to find commits whose net fits the ceilings; see `journal/netting.md`.
const MAX_TRIM_COUNT: usize = 32;

/// Added to each grant of a ceiling during such an attempt. It exceeds any sum of amounts.
const CEILING_OFFSET: u128 = 1 << 120;

const HEADROOM: usize = Limit::Headroom as usize;

/// What a pass did not commit.
#[derive(Default)]
pub struct Exclusions {
    pub undecided: UndecidedPayments,
    pub limited: LimitedDemands,
    /// The index of each link of a refused payment.
    pub refused_links: Vec<u32>,
}

/// Decides the payments of `renewed`, or else all of the requester's. Adds the refusals to
/// `dispositions`. A payment that is neither refused nor undecided committed.
pub fn decide_payments(
    requester: &mut Requester,
    renewed: Option<RenewedPayments>,
    inbox: &Inbox,
    rules_version: RulesVersion,
    dispositions: &mut Vec<(Position, Disposition)>,
) -> Result<Exclusions, DecodeError> {
    renewed.iter().for_each(|renewed| renewed.prefetch_links(&requester.demands));
    let (undecided, limited) = renewed.map(|renewed| (renewed.undecided, renewed.limited)).unzip();
    let mut limited = limited.unwrap_or_default();
    let grants = Grants::decode(requester, inbox, &mut limited, dispositions)?;
    for &(demand_index, starts) in &grants.debit_starts {
        requester.demands.held_changes.set_starts(demand_index, starts);
    }
    if grants.are_all_full() {
        return Ok(Exclusions::default());
    }
    let demands = &requester.demands;
    let mut selection = match undecided {
        Some(undecided) => {
            let payments = undecided.payments.iter().map(|it| (it.links.clone(), Some(it.tier)));
            Selection::new(demands, grants, &limited, payments)
        }
        None => {
            let mut has_budget = vec![false; demands.keys.len()];
            for (&index, &first_index) in
                limited.demand_indices.iter().zip(&grants.first_indices[1..])
            {
                has_budget[index as usize] = first_index != 0;
            }
            let has_budget = &has_budget[..];
            let payments =
                requester.collect_marked_payments(move |index| has_budget[index as usize]);
            Selection::new(demands, grants, &limited, payments.iter().map(|it| (it.clone(), None)))
        }
    };
    let mut exclusions = Exclusions { limited, ..Exclusions::default() };
    for index in selection.commit_payments() {
        let payment = &selection.payments[index as usize];
        let (position, links) = (payment.position, payment.links.clone());
        match selection.compute_tier(payment, rules_version) {
            Ok(tier) => exclusions.undecided.push_payment(position, links, tier),
            Err(refusal) => {
                dispositions.push((position, Disposition::Refused(refusal)));
                exclusions.refused_links.extend(links);
            }
        }
    }
    Ok(exclusions)
}

/// A delta whose demand has a budget.
#[derive(Clone, Copy, Default)]
struct BudgetedDelta {
    grant_index: u32,
    demand_index: u32,
    /// As in its link.
    amount: u64,
    kind: DemandKind,
}

impl BudgetedDelta {
    /// Indexed by [`Limit`].
    #[inline(always)]
    fn get_amounts(&self, demands: &CombinedDemands) -> [u128; Limit::COUNT] {
        self.kind.compute_limit_amounts(demands.get_amounts(self.amount))
    }
}

/// A payment that needs a short grant.
struct Payment {
    position: Position,
    links: Range<u32>,
    deltas: Range<u32>,
    rank: Rank,
}

struct Selection<'a> {
    demands: &'a CombinedDemands,
    grants: Grants,
    /// In order of position.
    payments: Vec<Payment>,
    deltas: Vec<BudgetedDelta>,
}

#[inline(always)]
fn get_slice<'a, T>(items: &'a [T], range: &Range<u32>) -> &'a [T] {
    &items[range.start as usize..range.end as usize]
}

impl<'a> Selection<'a> {
    /// Takes each payment's links, and its tier if that differs from the rank of its demands.
    /// Commits those that need no short grant first, because they can only increase the budgets.
    fn new(
        demands: &'a CombinedDemands,
        grants: Grants,
        limited: &LimitedDemands,
        payments: impl ExactSizeIterator<Item = (Range<u32>, Option<Tier>)> + Clone,
    ) -> Self {
        let deltas = vec![BudgetedDelta::default(); payments.clone().map(|it| it.0.len()).sum()];
        let mut selection =
            Self { demands, grants, payments: Vec::with_capacity(payments.len()), deltas };
        let mut delta_count = 0;
        for (links, tier) in payments {
            let first_delta = delta_count;
            // Without a branch, because it is unpredictable which deltas have a budget.
            for link in get_slice(&demands.links, &links) {
                let (demand_index, amount) = (link.demand_index, link.amount);
                let grant_index = selection.grants.first_indices[limited.get_number(demand_index)];
                selection.deltas[delta_count] =
                    BudgetedDelta { grant_index, demand_index, amount, kind: DemandKind::Payment };
                delta_count += usize::from(grant_index != 0);
            }
            let (mut rank, mut needs_short_grant) = (Rank(0), false);
            for delta in &mut selection.deltas[first_delta..delta_count] {
                let class = demands.keys[delta.demand_index as usize].class;
                delta.grant_index += class.get_side() as u32;
                delta.kind = class.get_kind();
                rank = tier.map_or(class.get_rank(), |tier| class.get_rank().with_tier(tier));
                let grants = selection.grants.amounts[delta.grant_index as usize];
                for (amount, grant) in delta.get_amounts(demands).into_iter().zip(grants) {
                    needs_short_grant |= (amount > 0) & is_short_grant(grant);
                }
            }
            let deltas = first_delta as u32..delta_count as u32;
            if needs_short_grant {
                let position = demands.links[links.start as usize].position;
                selection.payments.push(Payment { position, links, deltas, rank });
            } else {
                selection.spend_grants(deltas);
                delta_count = first_delta;
            }
        }
        selection
    }

    /// Commits the payments that fit, in a serial order. Returns the others' indices, ascending.
    fn commit_payments(&mut self) -> Vec<u32> {
        let payment_count = self.payments.len() as u32;
        let mut indices = Vec::from_iter(0..payment_count);
        let is_in_rank_order = self.payments.is_sorted_by_key(|payment| payment.rank.0);
        if !is_in_rank_order {
            let get_rank = |&index: &u32| self.payments[index as usize].rank.0.into();
            sort_by_radix(&mut indices, Rank::COUNT.into(), get_rank);
        }
        self.sweep_payments(&mut indices, drop);
        if !self.grants.ceiling_indices.is_empty() && self.commit_net_of_ceilings(&mut indices) {
            self.sweep_payments(&mut indices, drop);
        }
        if !is_in_rank_order {
            sort_by_radix(&mut indices, payment_count, |&index| index);
        }
        indices
    }

    /// Commits the payments that fit, and moves each from `indices` to `handle_commit`.
    fn sweep_payments(&mut self, indices: &mut Vec<u32>, mut handle_commit: impl FnMut(u32)) {
        for _ in 0..MAX_SWEEP_COUNT {
            let mut has_increased_grant = false;
            indices.retain(|&index| {
                let deltas = self.payments[index as usize].deltas.clone();
                let is_committed = get_slice(&self.deltas, &deltas).iter().all(|delta| {
                    let grants = &self.grants.amounts[delta.grant_index as usize];
                    let pairs = delta.get_amounts(self.demands).into_iter().zip(grants);
                    pairs.fold(true, |is_within, (amount, &grant)| is_within & (amount <= grant))
                });
                if is_committed {
                    has_increased_grant |= self.spend_grants(deltas);
                    handle_commit(index);
                }
                !is_committed
            });
            if !has_increased_grant {
                break;
            }
        }
    }

    /// Commits a payment that fits. Returns whether that increased a short grant.
    #[inline(always)]
    fn spend_grants(&mut self, deltas: Range<u32>) -> bool {
        let mut has_increased_grant = false;
        for delta in get_slice(&self.deltas, &deltas) {
            let amounts = delta.get_amounts(self.demands);
            let grants = &mut self.grants.amounts[delta.grant_index as usize];
            grants.iter_mut().zip(amounts).for_each(|(grant, amount)| *grant -= amount);
            if delta.kind == DemandKind::Hold {
                // The ceiling also bounds held funds.
                continue;
            }
            let opposite = &mut self.grants.amounts[delta.grant_index as usize ^ 1][HEADROOM];
            *opposite += amounts[HEADROOM];
            has_increased_grant |= is_short_grant(*opposite);
        }
        has_increased_grant
    }

    /// Sweeps without ceilings, and repeats that without the last credits of each account that ends
    /// above its grant. Returns false, and changes nothing, if every attempt has such an account.
    fn commit_net_of_ceilings(&mut self, indices: &mut Vec<u32>) -> bool {
        let (initial_amounts, mut candidates) = (self.grants.amounts.clone(), indices.clone());
        let mut commits = Vec::with_capacity(indices.len());
        for _ in 0..MAX_TRIM_COUNT {
            for &index in &self.grants.ceiling_indices {
                self.grants.amounts[index][HEADROOM] += CEILING_OFFSET;
            }
            commits.clear();
            self.sweep_payments(&mut candidates.clone(), |index| commits.push(index));
            let excess_credits = self.find_excess_credits(&commits);
            if excess_credits.is_empty() {
                for &index in &self.grants.ceiling_indices {
                    let amount = &mut self.grants.amounts[index][HEADROOM];
                    *amount = amount.checked_sub(CEILING_OFFSET).expect("no credit is in excess");
                }
                self.remove_payments(indices, &commits);
                return true;
            }
            self.remove_payments(&mut candidates, &excess_credits);
            self.grants.amounts.clone_from(&initial_amounts);
        }
        false
    }

    /// Returns the last of `commits` that credit each account beyond the grant of its ceiling, and
    /// adds those credits back to that grant.
    fn find_excess_credits(&mut self, commits: &[u32]) -> Vec<u32> {
        let mut excess_credits = Vec::new();
        for &index in commits.iter().rev() {
            for delta in get_slice(&self.deltas, &self.payments[index as usize].deltas) {
                let amount = &mut self.grants.amounts[delta.grant_index as usize][HEADROOM];
                let is_credit = Side::from_low_bit(delta.grant_index.into()) == Side::Credit;
                if is_credit & (*amount < CEILING_OFFSET) {
                    *amount += self.demands.get_amounts(delta.amount)[HEADROOM];
                    excess_credits.push(index);
                }
            }
        }
        excess_credits
    }

    fn remove_payments(&self, indices: &mut Vec<u32>, removed_indices: &[u32]) {
        let mut is_removed = vec![false; self.payments.len()];
        removed_indices.iter().for_each(|&index| is_removed[index as usize] = true);
        indices.retain(|&index| !is_removed[index as usize]);
    }

    /// Returns the tier of an excluded payment in the next pass, or its refusal.
    #[inline(always)]
    fn compute_tier(
        &self,
        payment: &Payment,
        rules_version: RulesVersion,
    ) -> Result<Tier, Refusal> {
        let (mut tier, mut first_failure) = (Tier::FIRST, None);
        for delta in get_slice(&self.deltas, &payment.deltas) {
            let side = Side::from_low_bit(delta.grant_index.into());
            let amounts = delta.get_amounts(self.demands);
            match self.grants.refusal_rules[delta.grant_index as usize].compute_tier(side, amounts)
            {
                Ok(delta_tier) => tier = tier.max(delta_tier),
                Err(reason) => {
                    let key = self.demands.keys[delta.demand_index as usize].to_key();
                    let failure = (key.rank_failure(reason, rules_version), key, reason);
                    first_failure = Some(first_failure.map_or(failure, |first| failure.min(first)));
                }
            }
        }
        first_failure.map_or(Ok(tier), |(_, key, reason)| {
            Err(Refusal { reason, account: Some(key.account) })
        })
    }
}
