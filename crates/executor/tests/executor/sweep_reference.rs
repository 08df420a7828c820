//! The passes of sweeps in the [`Reference`].

use std::collections::BTreeMap;

use mergeledger_executor::{MAX_SWEEP_PASS_COUNT, PARALLEL_SWEEP_PASS_COUNT};
use mergeledger_types::{RefusalReason::*, *};

use crate::reference::{Amounts, Key, Reference};

struct OpenSweep {
    id: PaymentId,
    sweep: Sweep,
    /// Its rank in the grant order.
    shard: u64,
    amount: u128,
    remainder: u128,
}

fn list_keys(sweep: &Sweep) -> [Key; 2] {
    [(sweep.from, false, sweep.asset), (sweep.to, true, sweep.asset)]
}

fn get_amount(amounts: &Amounts, key: Key) -> u128 {
    amounts.get(&key).copied().unwrap_or(0)
}

impl Reference {
    /// The balances include the block's payments, whose gross amounts are `used`.
    pub fn execute_sweeps(&mut self, operations: Vec<Operation>, used: &Amounts) {
        let mut sweeps = Vec::new();
        for operation in operations {
            let shard = self.get_shard_rank(&operation, true);
            let Body::Sweep(sweep) = operation.body else { panic!("{operation:?} is no sweep") };
            let remainder = sweep.max_amount.unwrap_or(MAX_AMOUNT).into();
            sweeps.push(OpenSweep { id: operation.id, sweep, shard, amount: 0, remainder });
        }
        sweeps.sort_by_key(|sweep| sweep.shard);
        let mut swept = Amounts::new();
        for pass in 0..MAX_SWEEP_PASS_COUNT {
            if pass == PARALLEL_SWEEP_PASS_COUNT && self.has_protocol_6_rules() {
                sweeps.iter_mut().for_each(|sweep| sweep.shard = 0);
            }
            let open_sweeps = sweeps.iter_mut().filter(|sweep| pass == 0 || sweep.remainder > 0);
            swept = self.execute_sweep_pass(open_sweeps.collect(), used, &swept, pass == 0);
        }
        for OpenSweep { id, sweep, amount, .. } in sweeps {
            let (refusal, leg) = (self.find_sweep_refusal(&sweep), sweep.to_leg(amount as u64));
            self.record_outcome(Operation { id, body: Body::Sweep(sweep) }, refusal);
            if refusal.is_none() {
                let stored = self.history.get_mut(&id).unwrap();
                stored.outcome = Outcome::Committed { block: self.block, amount: Some(leg.amount) };
                stored.actual_legs = Some((amount > 0).then_some(leg).into_iter().collect());
                self.accounts.get_mut(&leg.from).unwrap().balance -= amount as i64;
                self.accounts.get_mut(&leg.to).unwrap().balance += amount as i64;
            }
        }
    }

    /// Returns `swept` with the amounts of this pass.
    fn execute_sweep_pass(
        &self,
        mut sweeps: Vec<&mut OpenSweep>,
        used: &Amounts,
        swept: &Amounts,
        is_first_pass: bool,
    ) -> Amounts {
        let get_unused = |key, keep| {
            self.get_sweep_allowance(key, keep, used)
                .unwrap_or(0)
                .saturating_sub(get_amount(swept, key))
        };
        let mut demands = BTreeMap::<Key, BTreeMap<u64, (u128, u64)>>::new();
        for OpenSweep { sweep, shard, remainder, .. } in &sweeps {
            for key in list_keys(sweep) {
                let demand = demands.entry(key).or_default().entry(*shard).or_insert((0, u64::MAX));
                *demand = (demand.0 + remainder, demand.1.min(sweep.keep));
            }
        }
        let mut grants = BTreeMap::new();
        for (&key, demands) in &demands {
            let share_count = if is_first_pass && key.1 { demands.len() as u128 } else { 1 };
            let mut granted = 0;
            for (&shard, &(total, keep)) in demands {
                let unused = get_unused(key, keep);
                let amount = total.min(unused.saturating_sub(granted)).min(unused / share_count);
                grants.insert((shard, key), (amount, granted));
                granted += amount;
            }
        }
        let mut new_swept = swept.clone();
        sweeps
            .iter_mut()
            .filter(|it| self.find_sweep_refusal(&it.sweep).is_some())
            .for_each(|it| it.remainder = 0);
        sweeps.retain(|sweep| sweep.remainder > 0);
        for sweeps in sweeps.chunk_by_mut(|left, right| left.shard == right.shard) {
            let mut taken = Amounts::new();
            for OpenSweep { sweep, shard, amount, remainder, .. } in sweeps.iter_mut() {
                let keys @ [from, to] = list_keys(sweep);
                let [debit, credit] =
                    keys.map(|key| grants[&(*shard, key)].0 - get_amount(&taken, key));
                let debits =
                    get_amount(swept, from) + grants[&(*shard, from)].1 + get_amount(&taken, from);
                let balance = self.accounts[&sweep.from].balance.max(0) as u128;
                let funds = balance
                    .saturating_sub(debits + u128::from(sweep.keep))
                    .min(debit)
                    .min(*remainder);
                let is_share = is_first_pass && grants[&(*shard, to)].0 < get_unused(to, 0);
                let increase = if is_share && credit < funds { 0 } else { funds.min(credit) };
                for key in keys {
                    *taken.entry(key).or_default() += increase;
                    *new_swept.entry(key).or_default() += increase;
                }
                (*amount, *remainder) = (*amount + increase, *remainder - increase);
            }
            for OpenSweep { sweep, remainder, .. } in sweeps {
                for key in list_keys(sweep) {
                    *remainder = get_unused(key, sweep.keep)
                        .saturating_sub(get_amount(&taken, key))
                        .min(*remainder);
                }
            }
        }
        new_swept
    }

    fn find_sweep_refusal(&self, sweep: &Sweep) -> Option<Refusal> {
        let find_reason =
            |key| Some((key, self.get_sweep_allowance(key, 0, &Amounts::new()).err()?));
        let (key, reason): (Key, _) = list_keys(sweep).into_iter().filter_map(find_reason).min()?;
        Some(Refusal { reason, account: Some(key.0) })
    }

    /// Returns what the block's payments left for all sweeps with `keep` or more.
    fn get_sweep_allowance(
        &self,
        key: Key,
        keep: u64,
        used: &Amounts,
    ) -> Result<u128, RefusalReason> {
        let &Account { asset, balance, limits, .. } =
            self.accounts.get(&key.0).ok_or(AccountNotFound)?;
        let (is_frozen, cap, headroom) = if key.1 {
            (
                limits.credits_frozen,
                limits.credit_cap_per_block,
                i128::from(limits.ceiling) - i128::from(balance),
            )
        } else {
            let floor = i128::from(limits.floor).max(keep.into());
            (limits.debits_frozen, limits.debit_cap_per_block, i128::from(balance) - floor)
        };
        let cap = cap.map_or(u128::MAX, u128::from) - get_amount(used, key);
        match (asset == key.2, is_frozen) {
            (false, _) => Err(AssetMismatch),
            (_, true) => Err(AccountFrozen),
            _ => Ok(cap.min(headroom.max(0) as u128)),
        }
    }
}
