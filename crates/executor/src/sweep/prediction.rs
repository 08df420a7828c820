//! Predicts, at an owner, what the sweeps take of its grants of the first pass.
//!
//! If every owner can, no shard needs a second pass: a sweep that gets less than its `max_amount` from a
//! fully used grant is bound by `keep` or by a limit of its source, and the other shards have taken the rest.

use std::collections::BTreeMap;

use mergeledger_types::{AccountId, ShardCount, ShardId};

use super::message::{GrantRecord, SweepDemand, SweepGrant, SweepRun};

/// A source's owner predicts no larger grant, so a destination's owner can bound each sweep without
/// knowing the source's balance. An account without a ceiling has room for 2^17 such amounts.
const MAX_PREDICTED_AMOUNT: u64 = 1 << 46;

#[derive(Default)]
pub struct Prediction {
    /// By source and demand index.
    runs: BTreeMap<(ShardId, u32), Vec<SweepRun>>,
    /// By destination.
    credits: BTreeMap<AccountId, u64>,
    has_failed: bool,
}

impl Prediction {
    pub fn add_run(&mut self, source: ShardId, demand_index: u32, run: SweepRun) {
        self.runs.entry((source, demand_index)).or_default().push(run);
    }

    /// The sweeps of a refused destination leave the grants of their sources unused.
    pub fn add_refusal(&mut self, demand: &SweepDemand) {
        self.has_failed |= demand.is_credit;
    }

    /// Follows all calls of [`Self::add_run`].
    pub fn add_grant(&mut self, source: ShardId, demand: &SweepDemand, mut grant: SweepGrant) {
        if demand.is_credit {
            let max_amount = MAX_PREDICTED_AMOUNT.saturating_mul(demand.sweep_count.into());
            self.has_failed |= grant.amount < demand.total.min(max_amount);
            return;
        }
        self.has_failed |= grant.amount > MAX_PREDICTED_AMOUNT;
        for run in self.runs.remove(&(source, demand.demand_index)).unwrap_or_default() {
            let amount = grant.compute_funds(run.keep, run.total);
            grant.subtract_debit(amount);
            // A sum that saturates exceeds the destination's grants, so its owner's prediction fails.
            let credit = self.credits.entry(run.to).or_default();
            *credit = credit.saturating_add(amount);
        }
        self.has_failed |= grant.amount > 0;
    }

    /// Returns the records with their destinations.
    pub fn into_records(self, shard_count: ShardCount) -> Vec<(ShardId, GrantRecord)> {
        if self.has_failed {
            return shard_count
                .iter_shards()
                .map(|it| (it, GrantRecord::NeedsUsedAmounts))
                .collect();
        }
        let create_record = |(account, amount)| {
            (shard_count.get_account_shard(account), GrantRecord::Credit { account, amount })
        };
        self.credits.into_iter().filter(|credit| credit.1 > 0).map(create_record).collect()
    }
}
