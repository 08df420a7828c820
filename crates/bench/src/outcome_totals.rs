//! What the committed operations must have done to the ledger, in a size independent of the
//! number of accounts and payments. Totals merge over threads and generators.

use std::collections::BTreeMap;

use mergeledger_types::{
    AccountId, BlockNumber, Body, DecidedBlock, Operation, OperationTable, Outcome, PaymentId,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::accounts::get_account_index;
use crate::plan::StepPlan;

const MAX_LISTED_VIOLATION_COUNT: usize = 20;
pub const MAX_SAMPLE_COUNT: usize = 2000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OutcomeTotals {
    pub balance_change: BalanceDigest,
    /// Only `national` has these, and compares them with the feed.
    pub outcomes: OutcomeDigest,
    /// Per block, the gross flows of each hot account, and in a last entry those of all wallets.
    pub flows: BTreeMap<BlockNumber, Vec<Flow>>,
    /// One commit of each block in `flows`, by which the block's time can be looked up.
    pub block_commits: BTreeMap<BlockNumber, Operation>,
    /// Evenly spaced payments, to look up after the run.
    pub samples: Vec<(PaymentId, Outcome)>,
    offered_sample_count: u64,
    /// How often every second sample was dropped.
    halving_count: u32,
    pub violations: ViolationList,
}

/// A linear function of all balances: the digest of a sum of changes is the sum of their digests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceDigest {
    /// The sum of each balance times a seeded pseudorandom weight of its account, modulo 2^64.
    pub checksum: u64,
    pub supply: i128,
}

/// A set of operations with their outcomes, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeDigest {
    count: u64,
    checksum: u64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Flow {
    pub debited_amount: u64,
    pub credited_amount: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ViolationList {
    pub count: u64,
    pub first_messages: Vec<String>,
}

impl ViolationList {
    pub fn add_violation(&mut self, message: String) {
        self.merge_from(Self { count: 1, first_messages: vec![message] });
    }

    pub fn merge_from(&mut self, other: Self) {
        self.count += other.count;
        self.first_messages.extend(other.first_messages);
        self.first_messages.truncate(MAX_LISTED_VIOLATION_COUNT);
    }
}

impl BalanceDigest {
    #[inline]
    pub fn add_amount(&mut self, seed: u64, account: AccountId, amount: i64) {
        let product = u128::from(account.0 ^ seed) * 0xa076_1d64_78bd_642f;
        let weight = (product >> 64) as u64 ^ product as u64;
        self.checksum = self.checksum.wrapping_add(weight.wrapping_mul(amount as u64));
        self.supply += i128::from(amount);
    }

    pub fn merge_from(&mut self, other: Self) {
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.supply += other.supply;
    }
}

impl OutcomeDigest {
    pub fn add_block(&mut self, block: &DecidedBlock) {
        block.iter_records().for_each(|it| self.add_outcome(it.id, it.get_outcome(block.block)));
    }

    pub fn add_outcome(&mut self, id: PaymentId, outcome: Outcome) {
        let mut buffer = [0; 64];
        let bytes = postcard::to_slice(&(id, outcome), &mut buffer).expect("the buffer suffices");
        self.merge_from(Self { count: 1, checksum: xxh3_64(bytes) });
    }

    pub fn merge_from(&mut self, other: Self) {
        self.count += other.count;
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl OutcomeTotals {
    /// Adds the operations that `is_committed` selects by index, all of them committed in `block`.
    pub fn add_commits(
        &mut self,
        plan: &StepPlan,
        hot_account_count: usize,
        block: BlockNumber,
        operations: &OperationTable,
        is_committed: impl Fn(usize) -> bool,
    ) {
        let flows =
            self.flows.entry(block).or_insert_with(|| vec![Flow::default(); hot_account_count + 1]);
        if !self.block_commits.contains_key(&block)
            && let Some(index) = (0..operations.len()).find(|&index| is_committed(index))
        {
            self.block_commits.insert(block, operations.get_operation(index));
        }
        let mut change = BalanceDigest::default();
        let mut add_amount = |account, amount: i64| {
            change.add_amount(plan.checksum_seed, account, amount);
            let rank = get_account_index(account).wrapping_sub(plan.first_hot_index);
            let flow = &mut flows[rank.min(hot_account_count as u64) as usize];
            let total =
                if amount < 0 { &mut flow.debited_amount } else { &mut flow.credited_amount };
            *total += amount.unsigned_abs();
        };
        for (_, row) in
            operations.get_rows().iter().enumerate().filter(|(index, _)| is_committed(*index))
        {
            let body = operations.get_body(row);
            for leg in body.get_legs() {
                add_amount(leg.from, -(leg.amount as i64));
                add_amount(leg.to, leg.amount as i64);
            }
            match operations.get_other_body(row) {
                None => {}
                Some(Body::Mint(mint)) => add_amount(mint.account, mint.amount as i64),
                Some(body) => unreachable!("no workload submits {body:?}"),
            }
        }
        self.balance_change.merge_from(change);
    }

    pub fn merge_from(&mut self, other: Self) {
        self.balance_change.merge_from(other.balance_change);
        self.outcomes.merge_from(other.outcomes);
        for (block, other_flows) in other.flows {
            let flows =
                self.flows.entry(block).or_insert_with(|| vec![Flow::default(); other_flows.len()]);
            for (flow, other) in flows.iter_mut().zip(other_flows) {
                flow.debited_amount += other.debited_amount;
                flow.credited_amount += other.credited_amount;
            }
        }
        self.block_commits.extend(other.block_commits);
        self.samples.extend(other.samples);
        self.violations.merge_from(other.violations);
    }

    pub fn offer_sample(&mut self, id: PaymentId, outcome: Outcome) {
        if self.offered_sample_count.trailing_zeros() >= self.halving_count {
            self.samples.push((id, outcome));
        }
        self.offered_sample_count += 1;
        if self.samples.len() == 2 * MAX_SAMPLE_COUNT {
            self.limit_samples(MAX_SAMPLE_COUNT);
            self.halving_count += 1;
        }
    }

    /// Keeps at most `max_count` evenly spaced samples.
    pub fn limit_samples(&mut self, max_count: usize) {
        let stride = self.samples.len().div_ceil(max_count).max(1);
        self.samples = self.samples.iter().copied().step_by(stride).collect();
    }
}
