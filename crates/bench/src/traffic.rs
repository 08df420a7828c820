//! Draws the payments, refills and reads of a scenario, without allocation per single-leg payment.

use std::mem;
use std::sync::Arc;

use mergeledger_types::{AccountId, Body, Leg, Operation, OperationTable, SupplyChange};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::accounts::{ASSET, count_funded_wallets, get_account_id, get_funded_wallet_index};
use crate::ids::IdGenerator;
use crate::plan::StepPlan;
use crate::scenario::{CONTENDED_LIMIT_FACTOR, ROUTE_COUNT, Route, Scenario};

pub struct TrafficGenerator {
    scenario: Arc<Scenario>,
    random: SmallRng,
    ids: IdGenerator,
    wallet_count: u64,
    funded_wallet_count: u64,
    first_hot_index: u64,
    /// Per hot account, the debits since its last refill.
    requested_amounts: Vec<u64>,
}

impl TrafficGenerator {
    pub fn new(plan: &StepPlan, scenario: Arc<Scenario>, ids: IdGenerator, seed: u64) -> Self {
        Self {
            requested_amounts: vec![0; scenario.hot_accounts.len()],
            scenario,
            random: SmallRng::seed_from_u64(seed),
            ids,
            wallet_count: plan.workload.accounts,
            funded_wallet_count: count_funded_wallets(plan.workload.accounts),
            first_hot_index: plan.first_hot_index,
        }
    }

    pub fn generate_payments(&mut self, payment_count: usize) -> OperationTable {
        let mut operations = OperationTable::default();
        operations.reserve_rows(payment_count);
        self.ids.refresh_time();
        let max_leg_count = self.scenario.max_leg_count.into();
        for _ in 0..payment_count {
            let id = self.ids.generate_id();
            if max_leg_count == 1 {
                operations.push_plain_transfer(id, self.generate_leg());
            } else {
                let extra_leg_count = scale_bits(self.random.next_u32(), max_leg_count);
                let legs = (0..=extra_leg_count).map(|_| self.generate_leg()).collect();
                operations.push_operation(Operation {
                    id,
                    body: Body::Transfer { legs, code: 0, reference: 0 },
                });
            }
        }
        operations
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
        let hot_count = self.scenario.hot_accounts.len() as u64;
        let generate_read = |position| match (position, self.random.next_u32()) {
            (0, bits) if hot_count > 0 => self.first_hot_index + scale_bits(bits, hot_count),
            (_, bits) => scale_bits(bits, self.wallet_count),
        };
        (0..read_count).map(generate_read).map(get_account_id).collect()
    }

    #[inline]
    fn generate_leg(&mut self) -> Leg {
        let (bits, wallet_bits) = (self.random.next_u64(), self.random.next_u64());
        let octave = scale_bits(bits as u32, self.scenario.octave_count.into());
        let mut amount = 1 << octave | (bits >> 32) & ((1 << octave) - 1);
        let payer = scale_bits(wallet_bits as u32, self.wallet_count);
        let payee = get_funded_wallet_index(scale_bits(
            (wallet_bits >> 32) as u32,
            self.funded_wallet_count,
        ));
        let (from, to) = match self.scenario.routes[(bits >> 50) as usize % ROUTE_COUNT] {
            Route::WalletToHot(rank) => (payer, self.first_hot_index + u64::from(rank)),
            Route::HotToWallet(rank) => {
                amount = (amount as f64 * self.scenario.payout_multiplier + 0.5).max(1.0) as u64;
                self.requested_amounts[usize::from(rank)] += amount;
                (self.first_hot_index + u64::from(rank), payee)
            }
            Route::WalletToWallet if payer == payee => ((payer + 1) % self.wallet_count, payee),
            Route::WalletToWallet => (payer, payee),
        };
        Leg { from: get_account_id(from), to: get_account_id(to), amount, asset: ASSET }
    }
}

pub fn create_mint(account: AccountId, amount: u64) -> Body {
    Body::Mint(SupplyChange { account, amount, asset: ASSET, code: 0, reference: 0 })
}

/// Maps uniform `bits` to a number below `bound`, which is at most 2^32.
#[inline]
fn scale_bits(bits: u32, bound: u64) -> u64 {
    (u64::from(bits) * bound) >> 32
}
