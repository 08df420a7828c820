//! A pass's grants at the requester.

use mergeledger_protocol::DecodeError;
use mergeledger_types::RefusalReason;

use crate::delta::{Limit, Side};
use crate::inbox::Inbox;
use crate::message::{Budget, Grant};
use crate::priority::Tier;
use crate::release::held_changes::DebitStarts;
use crate::requester::Requester;
use crate::table::prefetch_value;
use crate::worklist::{Disposition, Position};

/// The amount of a full grant. No sum of a block's amounts reaches half of it.
const FULL_GRANT: u128 = 1 << 126;

#[inline(always)]
pub fn is_short_grant(amount: u128) -> bool {
    amount < FULL_GRANT / 2
}

/// Numbers the demands that any grant record has named, from 1. Every other demand has number 0.
#[derive(Default)]
pub struct LimitedDemands {
    /// By demand index. Empty if `demand_indices` is.
    numbers: Vec<u32>,
    /// By number less 1.
    pub demand_indices: Vec<u32>,
}

impl LimitedDemands {
    #[inline(always)]
    pub fn get_number(&self, demand_index: u32) -> usize {
        self.numbers[demand_index as usize] as usize
    }

    #[inline(always)]
    pub fn prefetch_number(&self, demand_index: u32) {
        prefetch_value(&self.numbers[demand_index as usize]);
    }

    fn insert_demand(&mut self, demand_index: u32, demand_count: usize) -> usize {
        self.numbers.resize(demand_count, 0);
        if self.get_number(demand_index) == 0 {
            self.demand_indices.push(demand_index);
            self.numbers[demand_index as usize] = self.demand_indices.len() as u32;
        }
        self.get_number(demand_index)
    }
}

/// What decides whether a payment that does not fit the grants of one side is refused.
#[derive(Clone, Copy)]
pub enum RefusalRule {
    Always(RefusalReason),
    /// By limit, the unused allowance if the grant is short.
    Above([Option<u64>; Limit::COUNT]),
}

impl RefusalRule {
    /// Returns the tier of a delta that takes `amounts` from the limits, or why it is refused.
    #[inline(always)]
    pub fn compute_tier(
        &self,
        side: Side,
        amounts: [u128; Limit::COUNT],
    ) -> Result<Tier, RefusalReason> {
        let unused_allowances = match self {
            &Self::Always(reason) => return Err(reason),
            Self::Above(unused_allowances) => unused_allowances,
        };
        Limit::ALL.into_iter().try_fold(Tier::FIRST, |tier, limit| {
            let amount = amounts[limit as usize];
            match unused_allowances[limit as usize] {
                Some(unused) if amount > unused.into() => {
                    // If the delta exceeds both caps, the reason names the lower one.
                    let is_period_cap_lower = limit == Limit::Cap
                        && amounts[Limit::PeriodCap as usize] > 0
                        && unused_allowances[Limit::PeriodCap as usize]
                            .is_some_and(|it| it <= unused);
                    Err(if is_period_cap_lower { Limit::PeriodCap } else { limit }
                        .get_refusal_reason(side))
                }
                // Every delta has the same count, so a count orders nothing.
                Some(unused) if amount > 0 && limit != Limit::PeriodCount => {
                    Ok(tier.max(Tier::from_share(amount as u64, unused)))
                }
                _ => Ok(tier),
            }
        })
    }
}

/// A budget takes two consecutive *grant indices*, one for each side. The first budget is full.
pub struct Grants {
    /// By number in [`LimitedDemands`], the grant index of its budget's debit side.
    pub first_indices: Vec<u32>,
    /// By grant index and limit, what the shard can still commit.
    pub amounts: Vec<[u128; Limit::COUNT]>,
    /// By grant index.
    pub refusal_rules: Vec<RefusalRule>,
    /// The grant indices whose ceiling has a short grant.
    pub ceiling_indices: Vec<usize>,
    /// With their demand indices.
    pub debit_starts: Vec<(u32, DebitStarts)>,
}

impl Grants {
    /// Adds the named demands to `limited`, and the refused account operations to `dispositions`.
    pub fn decode(
        requester: &Requester,
        inbox: &Inbox,
        limited: &mut LimitedDemands,
        dispositions: &mut Vec<(Position, Disposition)>,
    ) -> Result<Self, DecodeError> {
        const TYPICAL_BYTES_PER_SIDE: usize = 2;
        let capacity = inbox.get_byte_count() / TYPICAL_BYTES_PER_SIDE;
        let mut grants = Self {
            first_indices: vec![0; limited.demand_indices.len() + 1],
            amounts: Vec::with_capacity(capacity),
            refusal_rules: Vec::with_capacity(capacity),
            ceiling_indices: Vec::new(),
            debit_starts: Vec::new(),
        };
        grants.push_budget(Budget::default(), Default::default());
        let keys = &requester.demands.keys;
        let get_account = |index: u32| {
            let key = keys[index as usize].to_key();
            (key.account, key.asset)
        };
        let mut last_budget = None;
        requester.visit_grants(inbox, dispositions, |demand_index, grant| {
            prefetch_value(&keys[demand_index as usize]);
            let mut push_budget = |budget, period_budget| {
                last_budget.insert((demand_index, grants.push_budget(budget, period_budget))).1
            };
            let first_index = match grant {
                Grant::Limited(budget) => push_budget(budget, Default::default()),
                Grant::PeriodLimited(budget, period_budget) => push_budget(budget, period_budget),
                Grant::Floor(grant) => {
                    push_budget([[Some(grant), None], [None; 2]], Default::default())
                }
                Grant::Refused(reason) => grants.push_refusal(reason),
                Grant::Full => 0,
                Grant::Settled(starts) => {
                    grants.debit_starts.push((demand_index, starts));
                    return Ok(());
                }
                Grant::Shared => {
                    let budget =
                        last_budget.filter(|last| get_account(last.0) == get_account(demand_index));
                    let message = "shared grant follows no budget of its account";
                    budget.ok_or(DecodeError::Malformed(message))?.1
                }
            };
            let number = limited.insert_demand(demand_index, keys.len());
            grants.first_indices.resize(limited.demand_indices.len() + 1, 0);
            grants.first_indices[number] = first_index;
            Ok(())
        })?;
        Ok(grants)
    }

    pub fn are_all_full(&self) -> bool {
        self.amounts.len() == Side::ALL.len()
    }

    #[inline(always)]
    fn push_budget(&mut self, budget: Budget, period_budget: Budget) -> u32 {
        let first_index = self.amounts.len();
        for ([headroom, cap], [period_cap, period_count]) in budget.into_iter().zip(period_budget) {
            let grants = [headroom, cap, period_cap, period_count];
            self.amounts.push(grants.map(|it| it.map_or(FULL_GRANT, |it| it.amount.into())));
            let unused_allowances = grants.map(|grant| Some(grant?.unused_allowance));
            self.refusal_rules.push(RefusalRule::Above(unused_allowances));
        }
        if budget[Side::Credit as usize][Limit::Headroom as usize].is_some() {
            self.ceiling_indices.push(first_index + Side::Credit as usize);
        }
        first_index as u32
    }

    /// No delta fits these grants, because a gross amount is positive.
    fn push_refusal(&mut self, reason: RefusalReason) -> u32 {
        let first_index = self.amounts.len();
        self.amounts.extend([[0; Limit::COUNT]; 2]);
        self.refusal_rules.extend([RefusalRule::Always(reason); 2]);
        first_index as u32
    }
}
