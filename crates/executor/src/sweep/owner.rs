//! The shard that holds the accounts: divides what the block's payments left among the sweeps.
//!
//! The grants of one side never sum to more than its unused allowance, and each is used at most once.

use std::collections::BTreeMap;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{AccountId, RefusalReason, ShardCount, ShardId};

use super::message::{DemandRecord, GrantRecord, SweepDemand, SweepGrant};
use super::prediction::Prediction;
use crate::delta::{Limit, Side};
use crate::inbox::Inbox;
use crate::owner::Owner;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::priority::ShardSequence;
use crate::table::AccountTable;

/// A usage index and a side.
type Target = (usize, Side);

#[derive(Default)]
pub struct SweepOwner {
    /// The amounts of the last pass's grants, by source and demand index.
    open_grants: BTreeMap<(ShardId, u32), (Target, u64)>,
    /// The usage index of each account with credit grants of the first pass, and their sum.
    credit_grants: BTreeMap<AccountId, (usize, u64)>,
}

impl SweepOwner {
    /// Records the used amounts in `owner`. Returns the grants, or `None` if no shard needs a pass.
    pub fn handle_demands(
        &mut self,
        inbox: &Inbox,
        pass: u8,
        shard_count: ShardCount,
        owner: &mut Owner,
        table: &mut AccountTable,
    ) -> Result<Option<Vec<(ShardId, GrantRecord)>>, DecodeError> {
        let (mut grants, mut needs_pass, mut prediction) =
            (Vec::new(), false, Prediction::default());
        let mut demands = BTreeMap::<Target, Vec<(ShardId, SweepDemand)>>::new();
        let mut open_grants = std::mem::take(&mut self.open_grants);
        let order = owner.get_shard_order(ShardSequence::Interleaved);
        inbox.visit_records_in_order(order, |source, record| {
            match record {
                DemandRecord::NeedsPass => needs_pass = true,
                DemandRecord::Used { demand_index, amount } => {
                    let grant = open_grants.remove(&(source, demand_index));
                    let ((usage_index, side), _) = (grant.filter(|grant| amount <= grant.1))
                        .ok_or(DecodeError::Malformed("a swept amount exceeds its grant"))?;
                    owner.add_swept_amount(usage_index, side, amount);
                }
                DemandRecord::Demand(demand) => match find_target(&demand, owner, table) {
                    Ok(target) => demands.entry(target).or_default().push((source, demand)),
                    Err(reason) => grants.push((source, demand, Err(reason))),
                },
                DemandRecord::Run { demand_index, run } => {
                    prediction.add_run(source, demand_index, run)
                }
                DemandRecord::Sweep(_) | DemandRecord::SweptAmount(_) => {}
            }
            Ok(())
        })?;
        if !needs_pass {
            return Ok(None);
        }
        for (target @ (usage_index, side), demands) in demands {
            let mut grant = compute_unused_allowance(target, owner, table)?;
            // A first demand is unbounded, so the first in order would get a destination's whole allowance.
            let share = grant.unused_allowance / if pass == 0 { demands.len() as u64 } else { 1 };
            let (first_index, account, is_shared) =
                (grants.len(), demands[0].1.account, demands.len() > 1);
            for (source, demand @ SweepDemand { demand_index, total, min_keep, .. }) in demands {
                grant.preceding_amount += grant.amount;
                let max_amount = match side {
                    Side::Debit => {
                        (grant.balance - grant.preceding_amount).saturating_sub(min_keep)
                    }
                    Side::Credit => share,
                };
                grant.amount =
                    total.min(max_amount).min(grant.unused_allowance - grant.preceding_amount);
                self.open_grants.insert((source, demand_index), (target, grant.amount));
                grants.push((source, demand, Ok(grant)));
            }
            let granted_amount = grant.preceding_amount + grant.amount;
            for grant in grants[first_index..].iter_mut().flat_map(|entry| &mut entry.2) {
                grant.other_amount = is_shared.then_some(granted_amount - grant.amount);
            }
            if pass == 0 && side == Side::Credit {
                self.credit_grants.insert(account, (usage_index, granted_amount));
            }
        }
        let mut records = Vec::new();
        if pass == 0 {
            for (source, demand, grant) in &grants {
                match grant {
                    Ok(grant) => prediction.add_grant(*source, demand, *grant),
                    Err(_) => prediction.add_refusal(demand),
                }
            }
            records = prediction.into_records(shard_count);
        }
        records.extend(grants.into_iter().map(
            |(source, SweepDemand { demand_index, .. }, grant)| {
                (source, GrantRecord::Grant { demand_index, grant })
            },
        ));
        Ok(Some(records))
    }

    /// Ends the first pass, whose amounts every owner has predicted. Records the whole of each debit
    /// grant and the `credits` of all shards in `owner`.
    pub fn apply_prediction(
        &mut self,
        credits: Vec<(AccountId, u64)>,
        owner: &mut Owner,
    ) -> Result<(), DecodeError> {
        const EXCESS: DecodeError = DecodeError::Malformed("swept credits exceed their grants");
        for ((usage_index, side), amount) in std::mem::take(&mut self.open_grants).into_values() {
            if side == Side::Debit && amount > 0 {
                owner.add_swept_amount(usage_index, side, amount);
            }
        }
        for (account, amount) in credits {
            let (usage_index, remainder) = self.credit_grants.get_mut(&account).ok_or(EXCESS)?;
            *remainder = remainder.checked_sub(amount).ok_or(EXCESS)?;
            owner.add_swept_amount(*usage_index, Side::Credit, amount);
        }
        Ok(())
    }
}

fn find_target(
    demand: &SweepDemand,
    owner: &mut Owner,
    table: &mut AccountTable,
) -> Result<Target, RefusalReason> {
    let usage_index =
        owner.add_sweep_demand(table, demand.account).ok_or(RefusalReason::AccountNotFound)?;
    let (account, _) = owner.get_usage(table, usage_index);
    let side = Side::from_low_bit(demand.is_credit.into());
    if account.asset != demand.asset {
        Err(RefusalReason::AssetMismatch)
    } else if [account.limits.debits_frozen, account.limits.credits_frozen][side as usize] {
        Err(RefusalReason::AccountFrozen)
    } else {
        Ok((usage_index, side))
    }
}

/// Returns an empty grant. Daily and monthly limits do not bind a sweep.
fn compute_unused_allowance(
    (usage_index, side): Target,
    owner: &Owner,
    table: &AccountTable,
) -> Result<SweepGrant, DecodeError> {
    let (account, used_amounts) = owner.get_usage(table, usage_index);
    let [swept_debits, swept_credits] = used_amounts.extension.swept_amounts.map(i128::from);
    let [headroom, cap, ..] = used_amounts.compute_unused_allowances(&account, side);
    let allowance = cap.min(headroom - [swept_credits, swept_debits][side as usize]);
    let net_debits = used_amounts.compute_limit_amounts(Side::Debit)[Limit::Headroom as usize];
    let available = i128::from(account.get_available()) - net_debits;
    #[cfg(feature = "planted-bugs")]
    let available = available
        + i128::from(account.held) * i128::from(is_planted(PlantedBug::SweepKeepIncludesHeld));
    let error = |_| DecodeError::Malformed("the block's payments exceed an allowance");
    Ok(SweepGrant {
        amount: 0,
        unused_allowance: allowance.try_into().map_err(error)?,
        balance: (available - swept_credits).max(0).try_into().map_err(error)?,
        preceding_amount: 0,
        other_amount: None,
    })
}
