//! Draws the payments, refills and reads of a scenario, without allocation per payment.

use std::convert::Infallible;
use std::mem;
use std::sync::Arc;

use mergeledger_types::{
    Account, AccountId, Body, BodyView, CallerData, Leg, Operation, OperationTable, PaymentId,
    SupplyChange,
};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::accounts::{
    ASSET, count_funded_wallets, get_account_id, get_account_index, get_funded_wallet_index,
};
use crate::ids::IdGenerator;
use crate::plan::StepPlan;
use crate::scenario::{
    CONTENDED_LIMIT_FACTOR, FEE_ACCOUNT_RANK, ROUTE_COUNT, Route, SETTLEMENT_ACCOUNT_RANK, Scenario,
};

const HOT_SET_INTERVAL_MICROS: u64 = 3_000_000;
const CHECKOUT_CODE: u16 = 100;
const FEE_PER_MILLE: u64 = 29;

pub struct TrafficGenerator {
    scenario: Arc<Scenario>,
    random: SmallRng,
    ids: IdGenerator,
    wallet_count: u64,
    funded_wallet_count: u64,
    first_hot_index: u64,
    hot_set_size: u64,
    /// The index of the first account of the current hot set.
    hot_set_start: u64,
    has_fees: bool,
    /// Per hot account, the debits since its last refill.
    requested_amounts: Vec<u64>,
}

impl TrafficGenerator {
    pub fn new(plan: &StepPlan, scenario: Arc<Scenario>, ids: IdGenerator, seed: u64) -> Self {
        Self {
            requested_amounts: vec![0; scenario.hot_accounts.len()],
            hot_set_size: (scenario.hot_accounts.len() / scenario.hot_set_count) as u64,
            hot_set_start: plan.first_hot_index,
            has_fees: scenario.iter_checkout_merchants().count() > 0,
            scenario,
            random: SmallRng::seed_from_u64(seed),
            ids,
            wallet_count: plan.workload.accounts,
            funded_wallet_count: count_funded_wallets(plan.workload.accounts),
            first_hot_index: plan.first_hot_index,
        }
    }

    pub fn select_hot_set(&mut self, now_micros: u64) {
        let set_index = now_micros / HOT_SET_INTERVAL_MICROS % self.scenario.hot_set_count as u64;
        self.hot_set_start = self.first_hot_index + set_index * self.hot_set_size;
    }

    pub fn generate_payments(&mut self, payment_count: usize) -> OperationTable {
        let mut operations = OperationTable::default();
        operations.reserve_rows(payment_count);
        self.ids.refresh_time();
        let max_leg_count = self.scenario.max_leg_count.into();
        if max_leg_count > 1 {
            operations.reserve_legs(payment_count * max_leg_count as usize);
        }
        for _ in 0..payment_count {
            let id = self.ids.generate_id();
            if self.has_fees {
                self.push_checkout_payment(&mut operations, id);
            } else if max_leg_count == 1 {
                operations.push_plain_transfer(id, self.generate_leg());
            } else {
                let extra_leg_count = scale_bits(self.random.next_u32(), max_leg_count);
                let get_leg = |_| Ok::<_, Infallible>(self.generate_leg());
                let Ok(()) = operations.try_push_transfer(
                    id,
                    Default::default(),
                    extra_leg_count as usize + 1,
                    get_leg,
                );
            }
        }
        operations
    }

    fn push_checkout_payment(&mut self, operations: &mut OperationTable, id: PaymentId) {
        let gross = self.generate_leg();
        let rank = get_account_index(gross.to).wrapping_sub(self.first_hot_index);
        let payee = self.scenario.hot_accounts.get(rank as usize);
        if !payee.is_some_and(|account| account.is_checkout_merchant) {
            return operations.push_plain_transfer(id, gross);
        }
        let to = get_account_id(self.first_hot_index + FEE_ACCOUNT_RANK);
        let amount = (gross.amount * FEE_PER_MILLE).div_ceil(1000);
        let legs = &[gross, Leg { from: gross.to, to, amount, asset: ASSET }];
        let reference = self.random.next_u64().into();
        let data = CallerData { code: CHECKOUT_CODE, reference, memo: "" };
        operations.push_body(id, BodyView::Transfer { legs, data });
    }

    /// Returns the mints that are due for the payments generated since the last call.
    pub fn generate_refills(&mut self) -> OperationTable {
        let mut operations = OperationTable::default();
        for (rank, account) in self.scenario.hot_accounts.iter().enumerate() {
            let amount = (mem::take(&mut self.requested_amounts[rank]) as f64
                * CONTENDED_LIMIT_FACTOR) as u64;
            if account.is_refilled && amount > 0 {
                let body = create_mint(get_account_id(self.first_hot_index + rank as u64), amount);
                operations.push_operation(Operation { id: self.ids.generate_id(), body });
            }
        }
        operations
    }

    /// Returns wallets, and first one hot account if there is any.
    pub fn generate_reads(&mut self, read_count: usize) -> Vec<AccountId> {
        let hot_count = self.hot_set_size;
        let generate_read = |position| match (position, self.random.next_u32()) {
            (0, bits) if hot_count > 0 => self.hot_set_start + scale_bits(bits, hot_count),
            (_, bits) => scale_bits(bits, self.wallet_count),
        };
        (0..read_count).map(generate_read).map(get_account_id).collect()
    }

    #[inline]
    pub fn generate_leg(&mut self) -> Leg {
        let (bits, wallet_bits) = (self.random.next_u64(), self.random.next_u64());
        let octave = scale_bits(bits as u32, self.scenario.octave_count.into());
        let mut amount = 1 << octave | (bits >> 32) & ((1 << octave) - 1);
        let payer = scale_bits(wallet_bits as u32, self.wallet_count);
        let payee = get_funded_wallet_index(scale_bits(
            (wallet_bits >> 32) as u32,
            self.funded_wallet_count,
        ));
        let (from, to) = match self.scenario.routes[(bits >> 50) as usize % ROUTE_COUNT] {
            Route::WalletToHot(rank) => (payer, self.hot_set_start + u64::from(rank)),
            Route::HotToWallet(rank) => {
                amount = (amount as f64 * self.scenario.payout_multiplier + 0.5).max(1.0) as u64;
                self.requested_amounts[usize::from(rank)] += amount;
                (self.hot_set_start + u64::from(rank), payee)
            }
            Route::HotToHot(rank) => {
                let distance = 1 + scale_bits(wallet_bits as u32, self.hot_set_size - 1);
                let payee_rank = (u64::from(rank) + distance) % self.hot_set_size;
                (self.hot_set_start + u64::from(rank), self.hot_set_start + payee_rank)
            }
            Route::WalletToWallet if payer == payee => ((payer + 1) % self.wallet_count, payee),
            Route::WalletToWallet => (payer, payee),
        };
        Leg { from: get_account_id(from), to: get_account_id(to), amount, asset: ASSET }
    }
}

/// Moves each merchant's balance to the settlement account.
pub fn create_sweeps(plan: &StepPlan, merchants: impl Iterator<Item = Account>) -> OperationTable {
    let mut ids = IdGenerator::default();
    let to = get_account_id(plan.first_hot_index + SETTLEMENT_ACCOUNT_RANK);
    let create_sweep = |merchant: Account| {
        let leg = Leg { from: merchant.id, to, amount: merchant.balance as u64, asset: ASSET };
        Operation { id: ids.generate_id(), body: leg.into() }
    };
    merchants.filter(|merchant| merchant.balance > 0).map(create_sweep).collect()
}

pub fn create_mint(account: AccountId, amount: u64) -> Body {
    Body::Mint(SupplyChange::new(account, amount, ASSET))
}

/// Maps uniform `bits` to a number below `bound`, which is at most 2^32.
#[inline]
fn scale_bits(bits: u32, bound: u64) -> u64 {
    (u64::from(bits) * bound) >> 32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Workload;
    use crate::accounts::{MAX_WALLET_COUNT, is_wallet_funded};

    /// Ten blocks of the test plan.
    const PAYMENT_COUNT: usize = 1_000_000;

    /// Returns the generator, and the (payer index, payee index, amount) of each leg.
    fn generate_legs(workload: Workload) -> (TrafficGenerator, Vec<(u64, u64, u64)>) {
        let plan = StepPlan::create_for_test(workload);
        let mut generator =
            TrafficGenerator::new(&plan, Arc::new(Scenario::new(&plan)), IdGenerator::default(), 1);
        let mut all_legs = Vec::new();
        for Operation { body, .. } in generator.generate_payments(PAYMENT_COUNT).iter_operations() {
            assert_eq!(body.validate(), Ok(()));
            let Body::Transfer { legs, .. } = body else {
                panic!("expected a transfer, got {body:?}")
            };
            all_legs.extend(
                legs.iter().map(|leg| {
                    (get_account_index(leg.from), get_account_index(leg.to), leg.amount)
                }),
            );
        }
        (generator, all_legs)
    }

    fn is_hot(index: u64) -> bool {
        index >= MAX_WALLET_COUNT
    }

    #[track_caller]
    fn assert_ratio(numerator: u64, denominator: u64, expected: f64, tolerance: f64) {
        let actual = numerator as f64 / denominator as f64;
        assert!((actual - expected).abs() <= tolerance, "expected {expected}, got {actual}");
    }

    #[test]
    fn has_the_specified_skew_and_refusals_without_draining_wallets() {
        let cases = [
            (Workload::Peak, 0.8, 300, 0.01),
            (Workload::Uniform, 0.0, 0, 0.0125),
            (Workload::SingleHot, 1.0, 1, 0.006),
            (Workload::Bursts, 0.8, 300, 0.01),
            (Workload::Pools, 0.501, 20, 0.008),
        ];
        for (workload, hot_share, hot_account_count, refused_share) in cases {
            let (_, mut legs) = generate_legs(workload);
            let mut hot_indices: Vec<_> =
                legs.iter().map(|leg| leg.0.max(leg.1)).filter(|&index| is_hot(index)).collect();
            assert_ratio(hot_indices.len() as u64, PAYMENT_COUNT as u64, hot_share, 0.002);
            hot_indices.sort_unstable();
            hot_indices.dedup();
            assert_eq!(hot_indices.len(), hot_account_count);

            assert!(legs.iter().all(|leg| is_hot(leg.1) || is_wallet_funded(leg.1)));
            legs.retain(|leg| is_hot(leg.0) || is_wallet_funded(leg.0));
            assert_ratio(
                (PAYMENT_COUNT - legs.len()) as u64,
                PAYMENT_COUNT as u64,
                refused_share,
                0.001,
            );
            let spent_amount = legs.iter().filter(|leg| !is_hot(leg.0)).map(|leg| leg.2).sum();
            let received_amount = legs.iter().filter(|leg| !is_hot(leg.1)).map(|leg| leg.2).sum();
            assert_ratio(received_amount, spent_amount, 1.0, 0.015);
        }
    }

    #[test]
    fn sets_contended_limits_at_nine_tenths_of_the_demand() {
        let (mut generator, legs) = generate_legs(Workload::Contended);
        assert_ratio(legs.len() as u64, PAYMENT_COUNT as u64, 2.5, 0.01);
        let scenario = generator.scenario.clone();
        let get_account =
            |index: u64| scenario.hot_accounts.get(index.wrapping_sub(MAX_WALLET_COUNT) as usize);
        let get_credit_cap = |index| get_account(index)?.limits.credit_cap_per_block;
        let caps: Vec<_> = (MAX_WALLET_COUNT..).take(300).filter_map(get_credit_cap).collect();
        assert_eq!(caps.len(), 30 + 10);
        let capped_demand =
            legs.iter().filter(|leg| get_credit_cap(leg.1).is_some()).map(|leg| leg.2).sum();
        assert_ratio(10 * caps.iter().sum::<u64>(), capped_demand, 0.9, 0.01);

        let is_refilled = |index| get_account(index).is_some_and(|account| account.is_refilled);
        let payroll_demand = legs.iter().filter(|leg| is_refilled(leg.0)).map(|leg| leg.2).sum();
        let refills = generator.generate_refills();
        let get_amount = |operation: Operation| {
            if let Body::Mint(mint) = operation.body { mint.amount } else { 0 }
        };
        assert_eq!(refills.len(), 50);
        assert_ratio(refills.iter_operations().map(get_amount).sum(), payroll_demand, 0.9, 1e-6);
        assert!(generator.generate_refills().is_empty());
    }

    #[test]
    fn replaces_all_hot_accounts_of_bursts_every_three_seconds() {
        let (mut generator, _) = generate_legs(Workload::Bursts);
        for (second, expected_set) in [(2, 0), (3, 1), (23, 7), (24, 0)] {
            generator.select_hot_set(second * 1_000_000);
            let payees = (0..1000).map(|_| get_account_index(generator.generate_leg().to));
            let ranks = payees.filter_map(|index| index.checked_sub(MAX_WALLET_COUNT));
            let mut sets: Vec<_> = ranks.map(|rank| rank / 300).collect();
            sets.dedup();
            assert_eq!(sets, [expected_set]);
        }
    }

    #[test]
    fn takes_a_fee_from_the_merchant_in_each_checkout_payment() {
        let (generator, legs) = generate_legs(Workload::Checkout);
        let ranks = generator.scenario.iter_checkout_merchants();
        let merchants: Vec<_> = ranks.map(|rank| MAX_WALLET_COUNT + rank).collect();
        let mut fee_count = 0;
        for pair in legs.windows(2).filter(|pair| merchants.binary_search(&pair[0].1).is_ok()) {
            let (_, merchant, amount) = pair[0];
            let fee = (amount * 29).div_ceil(1000);
            assert_eq!(pair[1], (merchant, MAX_WALLET_COUNT + FEE_ACCOUNT_RANK, fee));
            fee_count += 1;
        }
        assert_eq!((merchants.len(), legs.len()), (240, PAYMENT_COUNT + fee_count));
        assert!(fee_count > PAYMENT_COUNT / 2, "{fee_count}");
    }

    #[test]
    fn moves_ten_times_a_pools_funds_in_each_direction_per_block() {
        let (generator, legs) = generate_legs(Workload::Pools);
        let funds: u64 =
            generator.scenario.hot_accounts.iter().map(|pool| pool.opening_balance).sum();
        let debits = legs.iter().filter(|leg| is_hot(leg.0)).map(|leg| leg.2).sum();
        let credits = legs.iter().filter(|leg| is_hot(leg.1)).map(|leg| leg.2).sum();
        for flow in [debits, credits] {
            assert_ratio(flow, 10 * funds, 10.0, 0.2);
        }
    }

    #[test]
    fn debits_one_unit_from_one_source_in_payroll() {
        let (_, legs) = generate_legs(Workload::Payroll);
        assert!(legs.iter().all(|leg| (leg.0, leg.2) == (MAX_WALLET_COUNT, 1)));
    }
}
