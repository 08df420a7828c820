//! Rules version 1, frozen: a block that was cut under it may have been answered without being
//! logged, and must get the same outcomes whenever it executes again.
//!
//! Deltas are gross, and every allowance comes from the snapshot. A pass has four rounds: demand,
//! grant, release of the unused grants, and residual, which carries the unused allowances.

mod message;
mod requester;

use mergeledger_protocol::{DecodeError, rules::RulesVersion};

use self::message::{ReleaseRecord, ResidualRecord};
pub use self::requester::Pass;
use crate::delta::{Allowance, Limit};
use crate::demand::ReceivedDemand;
use crate::message::{GrantRecord, Outbox};
use crate::owner::{Owner, Target};
use crate::priority::ShardSequence;
use crate::release::Release;
use crate::rounds::StepInput;
use crate::table::AccountTable;

pub const ROUND_COUNT: u8 = RulesVersion::FIRST.get_pass_round_count();

/// Returns the messages of the next step, or `None` at the end of the block.
pub fn advance_step(pass: &mut Pass, input: StepInput) -> Result<Option<Outbox>, DecodeError> {
    let StepInput { step, options, inbox, worklist, .. } = input;
    let is_last_pass = step / ROUND_COUNT + 1 == options.max_pass_count;
    Ok(Some(match step % ROUND_COUNT {
        0 => handle_demands(input)?,
        1 => {
            let StepInput { requester, dispositions, .. } = input;
            pass.handle_grants(requester, worklist, inbox, dispositions, options.shard_count)?
        }
        2 => handle_releases(input, is_last_pass)?,
        _ => {
            let has_next_pass = pass.store_residuals(&input.requester.demands.layout, inbox)?;
            let undecided = pass.refuse_payments(input.requester, worklist, input.dispositions);
            if is_last_pass || !has_next_pass {
                undecided.defer_payments(worklist, input.dispositions);
                return Ok(None);
            }
            Outbox::from_messages(input.requester.start_later_pass(worklist, &undecided, options).0)
        }
    }))
}

/// Each demand takes from what those of higher priority left.
fn handle_demands(input: StepInput) -> Result<Outbox, DecodeError> {
    let StepInput { step, options, inbox, table, owner, .. } = input;
    let received = owner.decode_demands(inbox, ShardSequence::Consecutive)?;
    // New limits could leave an allowance below what an earlier pass granted.
    if step > 0 && !received.suffixes.is_empty() {
        return Err(DecodeError::Malformed("account operation after the first pass"));
    }
    if received.has_other_kinds {
        return Err(DecodeError::Malformed("rules version 1 has only demands of payments"));
    }
    let mut records = owner.apply_account_operations(table, &received)?;
    owner.assign_targets(table, &received);
    let mut demands = Vec::from_iter(owner.get_targets().iter().copied().zip(&received.demands));
    demands.sort_by_key(|demand| demand.1.rank.0);
    let mut short_targets = Vec::new();
    for (target, demand @ &ReceivedDemand { source, entry_index, .. }) in demands {
        let is_counted = owner.try_count_demand(table, target);
        let allowance = get_unused_allowance(owner, table, target).get_amount();
        let remaining = if is_counted { allowance } else { 0 };
        let smallest = received.get_limit_demand(demand, Limit::Cap).smallest.min(u64::MAX.into());
        let mut grant = demand.amounts.total;
        // A saturated total always counts as short-granted.
        if grant > remaining || grant == u64::MAX {
            grant = if smallest <= remaining.into() { remaining } else { 0 };
            records.push((source, GrantRecord::Demand { entry_index, grant }));
            short_targets.push(target);
        }
        if grant > 0 {
            owner.add_used_amount(target.get_usage_index(), target.get_side(), grant);
        }
    }
    if step == 0 {
        owner.record_hottest_accounts(table);
    }
    short_targets.into_iter().for_each(|target| owner.count_exceptions(target, 1));
    Ok(Outbox::from_records(options.shard_count, &records))
}

/// Takes back the unused grants, and returns the residual messages.
fn handle_releases(input: StepInput, is_last_pass: bool) -> Result<Outbox, DecodeError> {
    let StepInput { options, inbox, table, owner, .. } = input;
    let (mut releases, mut short_grants) = (Vec::new(), Vec::new());
    inbox.visit_records(|source, record| {
        let ReleaseRecord { entry_index, unused_amount, smallest_excluded } = record;
        let target = owner.find_target(source, entry_index)?;
        releases.push((
            owner.prefetch_entry(source, entry_index)?,
            Release { amount: unused_amount, count: 0 },
        ));
        short_grants.extend(smallest_excluded.map(|amount| (source, entry_index, target, amount)));
        Ok(())
    })?;
    owner.release_amounts(&releases, options)?;

    let (mut records, mut has_fitting_delta) = (Vec::new(), false);
    for (source, entry_index, target, smallest_excluded) in short_grants {
        let allowance = get_unused_allowance(owner, table, target);
        has_fitting_delta |= smallest_excluded <= allowance.get_amount();
        records.push((source, ResidualRecord::Unused { entry_index, allowance }));
        owner.count_exceptions(target, 1);
    }
    if has_fitting_delta && !is_last_pass {
        let shards = options.shard_count.iter_shards();
        records.extend(shards.map(|shard| (shard, ResidualRecord::AnotherPass)));
    }
    Ok(Outbox::from_records(options.shard_count, &records))
}

fn get_unused_allowance(owner: &Owner, table: &AccountTable, target: Target) -> Allowance {
    match target {
        Target::ACCOUNT_NOT_FOUND => Allowance::AccountNotFound,
        Target::ASSET_MISMATCH => Allowance::AssetMismatch,
        _ => {
            let (account, used_amounts) = owner.get_usage(table, target.get_usage_index());
            let side = target.get_side();
            Allowance::compute(&account, side, used_amounts.gross[side as usize])
        }
    }
}
