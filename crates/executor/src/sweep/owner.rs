//! The shard that holds the accounts: divides what the block's payments left among the sweeps.
//!
//! The grants of one side never sum to more than its unused allowance, and each is used at most once.

use std::collections::BTreeMap;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{RefusalReason, ShardId};

use super::message::{DemandRecord, GrantRecord, SweepDemand, SweepGrant};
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
}

impl SweepOwner {
    /// Records the used amounts in `owner`. Returns the grants, or `None` if no shard needs a pass.
    pub fn handle_demands(
        &mut self,
        inbox: &Inbox,
        pass: u8,
        owner: &mut Owner,
        table: &mut AccountTable,
    ) -> Result<Option<Vec<(ShardId, GrantRecord)>>, DecodeError> {
        let (mut records, mut needs_pass) = (Vec::new(), false);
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
                    Err(reason) => records.push((source, (demand.demand_index, Err(reason)))),
                },
            }
            Ok(())
        })?;
        if !needs_pass {
            return Ok(None);
        }
        for (target @ (_, side), demands) in demands {
            let mut grant = compute_unused_allowance(target, owner, table)?;
            // A first demand is unbounded, so the first in order would get a destination's whole allowance.
            let share = grant.unused_allowance / if pass == 0 { demands.len() as u64 } else { 1 };
            let (first_record, is_shared) = (records.len(), demands.len() > 1);
            for (source, SweepDemand { demand_index, total, min_keep, .. }) in demands {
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
                records.push((source, (demand_index, Ok(grant))));
            }
            let granted_amount = grant.preceding_amount + grant.amount;
            for grant in records[first_record..].iter_mut().flat_map(|(_, record)| &mut record.1) {
                grant.other_amount = is_shared.then_some(granted_amount - grant.amount);
            }
        }
        Ok(Some(records))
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
