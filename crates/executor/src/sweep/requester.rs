//! The shard that holds the sweeps: combines their demands, and divides its grants among them.

use std::collections::BTreeMap;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{MAX_AMOUNT, Refusal, RefusalReason, ShardCount, ShardId, Sweep};

use super::MAX_SWEEP_PASS_COUNT;
use super::message::{DemandRecord, SweepDemand, SweepGrant, SweepRun};
use crate::delta::{Key, Side, split_leg};
use crate::message::{MessagesBuilder, Outbox};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::worklist::Disposition;

/// Bounds an owner's work per demand. It cannot predict the sweeps of a demand with more runs.
const MAX_RUN_COUNT: usize = 8;

#[derive(Default)]
pub struct SweepRequester {
    /// In order of index.
    unfinished: Vec<UnfinishedSweep>,
    /// Those of the last pass, by demand index.
    demands: Vec<SweepDemand>,
    used_amounts: Vec<u64>,
    /// If this is false on all shards, every source that several shards share has given all its grants,
    /// and those leave nothing for any unfinished sweep.
    needs_pass: bool,
}

struct UnfinishedSweep {
    /// In the block's input.
    index: u32,
    /// By side, like `demand_indices`.
    keys: [Key; 2],
    demand_indices: [usize; 2],
    keep: u64,
    swept_amount: u64,
    /// An upper bound on what it can still take.
    remainder: u64,
}

type Grants = [Result<SweepGrant, RefusalReason>];

impl SweepRequester {
    pub fn add_sweep(&mut self, index: u32, sweep: &Sweep) {
        self.needs_pass = true;
        let remainder = sweep.max_amount.unwrap_or(MAX_AMOUNT);
        self.unfinished.push(UnfinishedSweep {
            index,
            keys: split_leg(sweep.to_leg(remainder)).map(|delta| delta.key),
            demand_indices: [0; 2],
            keep: sweep.keep,
            swept_amount: 0,
            remainder,
        });
    }

    pub fn iter_unfinished_indices(&self) -> impl Iterator<Item = u32> {
        self.unfinished.iter().map(|sweep| sweep.index)
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished.is_empty()
    }

    /// Ends the passes, because no shard needs another. See [`Self::handle_grants`] for `finish_sweep`.
    pub fn finish_sweeps(
        &mut self,
        mut finish_sweep: impl FnMut(u32, Disposition),
    ) -> Result<(), DecodeError> {
        if self.needs_pass {
            return Err(DecodeError::Malformed("the block ends before the shard's sweeps"));
        }
        for sweep in self.unfinished.drain(..) {
            finish_sweep(sweep.index, Disposition::CommittedAmount(sweep.swept_amount));
        }
        Ok(())
    }

    /// Returns the messages of the demand round of `pass`.
    pub fn encode_demands(&mut self, pass: u8, shard_count: ShardCount) -> Outbox {
        let mut builder = MessagesBuilder::default();
        let get_owner = |demand: &SweepDemand| shard_count.get_account_shard(demand.account);
        self.push_used_amounts(shard_count, &mut builder);
        self.combine_demands();
        for &demand in &self.demands {
            builder.push_record(get_owner(&demand), &DemandRecord::Demand(demand));
        }
        let runs = if pass == 0 { self.collect_runs() } else { Vec::new() };
        for (demand @ &SweepDemand { demand_index, .. }, runs) in self.demands.iter().zip(runs) {
            for run in runs.into_iter().take(MAX_RUN_COUNT) {
                builder.push_record(get_owner(demand), &DemandRecord::Run { demand_index, run });
            }
        }
        self.finish_messages(builder, shard_count)
    }

    /// Returns the messages of the first round of the [serial pass](super::serial).
    pub fn encode_sweeps(&self, coordinator: ShardId, shard_count: ShardCount) -> Outbox {
        let mut builder = MessagesBuilder::default();
        self.push_used_amounts(shard_count, &mut builder);
        for &UnfinishedSweep { keys: [from, to], keep, remainder, .. } in &self.unfinished {
            let sweep = Sweep::new(from.account, to.account, from.asset);
            let sweep = Sweep { keep, max_amount: Some(remainder), ..sweep };
            builder.push_record(coordinator, &DemandRecord::Sweep(sweep));
        }
        self.finish_messages(builder, shard_count)
    }

    /// Takes what the serial pass has moved for each unfinished sweep.
    pub fn add_final_amounts(&mut self, amounts: &[u64]) -> Result<(), DecodeError> {
        const MISMATCH: DecodeError = DecodeError::Malformed("amounts do not match the sweeps");
        if amounts.len() != self.unfinished.len() {
            return Err(MISMATCH);
        }
        for (sweep, &amount) in self.unfinished.iter_mut().zip(amounts) {
            sweep.remainder = sweep.remainder.checked_sub(amount).ok_or(MISMATCH)?;
            sweep.swept_amount += amount;
        }
        self.needs_pass = false;
        Ok(())
    }

    pub fn push_used_amounts(&self, shard_count: ShardCount, builder: &mut MessagesBuilder) {
        for (demand, &amount) in self.demands.iter().zip(&self.used_amounts).filter(|it| *it.1 > 0)
        {
            let record = DemandRecord::Used { demand_index: demand.demand_index, amount };
            builder.push_record(shard_count.get_account_shard(demand.account), &record);
        }
    }

    fn finish_messages(&self, mut builder: MessagesBuilder, shard_count: ShardCount) -> Outbox {
        for shard in shard_count.iter_shards().filter(|_| self.needs_pass) {
            builder.push_record(shard, &DemandRecord::NeedsPass);
        }
        Outbox::from_messages(builder.build_messages(shard_count))
    }

    fn combine_demands(&mut self) {
        let Self { unfinished, demands, .. } = self;
        demands.clear();
        let mut demand_indices = BTreeMap::new();
        for sweep in unfinished {
            sweep.demand_indices = sweep.keys.map(|key @ Key { account, side, asset }| {
                let index = *demand_indices.entry(key).or_insert(demands.len());
                if index == demands.len() {
                    let (demand_index, is_credit) = (index as u32, side == Side::Credit);
                    let (total, min_keep) = (0, u64::MAX);
                    demands.push(SweepDemand {
                        demand_index,
                        account,
                        asset,
                        is_credit,
                        total,
                        min_keep,
                        sweep_count: 0,
                    });
                }
                let demand = &mut demands[index];
                demand.total = demand.total.saturating_add(sweep.remainder);
                demand.min_keep = demand.min_keep.min(sweep.keep);
                demand.sweep_count += 1;
                index
            });
        }
    }

    /// Returns the runs by demand index.
    fn collect_runs(&self) -> Vec<Vec<SweepRun>> {
        let mut runs = vec![Vec::<SweepRun>::new(); self.demands.len()];
        for &UnfinishedSweep { keys, demand_indices, keep, remainder, .. } in &self.unfinished {
            let runs = &mut runs[demand_indices[Side::Debit as usize]];
            let to = keys[Side::Credit as usize].account;
            match runs.last_mut() {
                Some(run) if (run.to, run.keep) == (to, keep) => {
                    run.total = run.total.saturating_add(remainder)
                }
                _ => runs.push(SweepRun { to, keep, total: remainder }),
            }
        }
        runs
    }

    /// Calls `finish_sweep` with the index and the disposition of each sweep that needs no more passes.
    /// Returns whether the sweeps have taken the whole of each debit grant.
    pub fn handle_grants(
        &mut self,
        grants: Vec<(u32, Result<SweepGrant, RefusalReason>)>,
        pass: u8,
        mut finish_sweep: impl FnMut(u32, Disposition),
    ) -> Result<bool, DecodeError> {
        let mut grants = self.sort_grants(grants, pass)?;
        self.used_amounts = vec![0; grants.len()];
        for sweep in &mut self.unfinished {
            let Ok(grants) = sweep.select_grants(&mut grants) else { continue };
            let amount = sweep.take_amount(grants, pass);
            sweep.demand_indices.iter().for_each(|&index| self.used_amounts[index] += amount);
        }
        let is_last_pass = pass + 1 == MAX_SWEEP_PASS_COUNT;
        #[cfg(feature = "planted-bugs")]
        let is_last_pass = is_last_pass || is_planted(PlantedBug::ShortSweepGrantIsFinal);
        let debit_grants = self.demands.iter().zip(&grants).filter(|it| !it.0.is_credit);
        let mut remainders = debit_grants.flat_map(|it| it.1).filter(|grant| grant.amount > 0);
        let has_used_all_debit_grants = remainders.clone().next().is_none();
        self.needs_pass = !is_last_pass && remainders.any(|grant| grant.other_amount.is_some());
        self.unfinished.retain_mut(|sweep| {
            let disposition = match sweep.select_grants(&mut grants) {
                Ok([debit, credit]) => {
                    sweep.remainder =
                        (sweep.remainder.min(debit.balance.saturating_sub(sweep.keep)))
                            .min(debit.unused_allowance.min(credit.unused_allowance));
                    if sweep.remainder > 0 && !is_last_pass {
                        let funds =
                            debit.balance.saturating_sub(sweep.keep).min(debit.unused_allowance);
                        self.needs_pass |= funds > debit.other_amount.unwrap_or(0);
                        return true;
                    }
                    Disposition::CommittedAmount(sweep.swept_amount)
                }
                Err(refusal) => Disposition::Refused(refusal),
            };
            finish_sweep(sweep.index, disposition);
            false
        });
        Ok(has_used_all_debit_grants)
    }

    /// Returns the grants by demand index.
    fn sort_grants(
        &self,
        records: Vec<(u32, Result<SweepGrant, RefusalReason>)>,
        pass: u8,
    ) -> Result<Box<Grants>, DecodeError> {
        const MISMATCH: DecodeError =
            DecodeError::Malformed("sweep grants do not match the demands");
        let mut grants = vec![None; self.demands.len()];
        for (demand_index, grant) in records {
            // A sweep that has taken an amount cannot be refused.
            let is_valid = grant.map_or(pass == 0, |grant| grant.amount <= grant.unused_allowance);
            *grants.get_mut(demand_index as usize).filter(|_| is_valid).ok_or(MISMATCH)? =
                Some(grant);
        }
        grants.into_iter().collect::<Option<_>>().ok_or(MISMATCH)
    }
}

impl UnfinishedSweep {
    /// Returns its grants by side, or the refusal of its lowest failing key.
    fn select_grants<'a>(
        &self,
        grants: &'a mut Grants,
    ) -> Result<[&'a mut SweepGrant; 2], Refusal> {
        match grants.get_disjoint_mut(self.demand_indices).expect("each side has its own demand") {
            [Ok(debit), Ok(credit)] => Ok([debit, credit]),
            grants => {
                let failures =
                    self.keys.iter().zip(grants).filter_map(|it| Some((it.0, it.1.err()?)));
                let (key, reason) = failures.min().expect("one of the grants is a refusal");
                Err(Refusal { reason, account: Some(key.account) })
            }
        }
    }

    /// Subtracts what the sweep can take from both grants, and returns it.
    fn take_amount(&mut self, [debit, credit]: [&mut SweepGrant; 2], pass: u8) -> u64 {
        let funds = debit.compute_funds(self.keep, self.remainder);
        // The equal shares of the first pass would give each of many sweeps a fraction of its funds.
        let is_share = pass == 0 && credit.amount < credit.unused_allowance;
        let amount = if is_share && credit.amount < funds { 0 } else { funds.min(credit.amount) };
        debit.subtract_debit(amount);
        credit.subtract_credit(amount);
        self.remainder -= amount;
        self.swept_amount += amount;
        amount
    }
}
