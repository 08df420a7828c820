//! Approximations of the benchmark's workloads, which need no funding and no refills.

use std::iter::repeat_with;

use mergeledger_types::{AccountId, Body, Leg, Limits, MAX_LEG_COUNT, Operation, PaymentId};

use crate::random::Random;
use crate::workload::MAIN_ASSET;

const FIRST_ACCOUNT_NUMBER: u64 = 100_000_000_000;
/// The first accounts are hot, and as many after them are hot and capped. The rest are wallets.
const HOT_ACCOUNT_COUNT: u64 = 300;
const HOT_PROBABILITY: f64 = 0.8;
const MAX_AMOUNT: u64 = 1 << 17;
/// The share of a block's demand that a cap admits.
const CAP_FACTOR: f64 = 0.9;
/// One of this many hot accounts has a cap.
const CAPPED_RANK_STEP: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PaymentMix {
    /// One leg, which touches a hot account in 80% of the payments.
    Peak,
    /// One to four such legs, with binding caps on a third of the hot accounts.
    Contended,
    /// The maximum number of legs, between wallets.
    MaxLegs,
}

pub(crate) struct PaymentGenerator {
    random: Random,
    account_count: u64,
}

impl PaymentGenerator {
    pub fn new(random: Random, wallet_count: u64) -> Self {
        Self { random, account_count: 2 * HOT_ACCOUNT_COUNT + wallet_count }
    }

    /// The caps fit a sample block of `contended_count` contended payments.
    pub fn create_accounts(&mut self, contended_count: usize, unix_micros: u64) -> Vec<Operation> {
        let mut demands = vec![0; self.account_count as usize];
        for _ in 0..contended_count {
            for leg in self.draw_legs(PaymentMix::Contended) {
                demands[(leg.to.0 - FIRST_ACCOUNT_NUMBER) as usize] += leg.amount;
            }
        }
        let create_account = |(index, demand): (u64, u64)| {
            let is_capped = index / HOT_ACCOUNT_COUNT == 1 && index % CAPPED_RANK_STEP == 0;
            let credit_cap_per_block = is_capped.then_some((demand as f64 * CAP_FACTOR) as u64);
            let limits = Limits { floor: -(1 << 50), credit_cap_per_block, ..Limits::default() };
            let account = AccountId(FIRST_ACCOUNT_NUMBER + index);
            let body = Body::CreateAccount { account, asset: MAIN_ASSET, limits, reference: 0 };
            Operation { id: self.draw_id(unix_micros), body }
        };
        (0..).zip(demands).map(create_account).collect()
    }

    pub fn draw_payment(&mut self, mix: PaymentMix, unix_micros: u64) -> Operation {
        let body = Body::create_transfer(self.draw_legs(mix));
        Operation { id: self.draw_id(unix_micros), body }
    }

    fn draw_id(&mut self, unix_micros: u64) -> PaymentId {
        PaymentId(u128::from(unix_micros / 1000) << 80 | self.random.draw_u128() >> 48)
    }

    fn draw_legs(&mut self, mix: PaymentMix) -> impl Iterator<Item = Leg> {
        let leg_count = match mix {
            PaymentMix::Peak => 1,
            PaymentMix::Contended => self.random.draw_count(1..=4),
            PaymentMix::MaxLegs => MAX_LEG_COUNT,
        };
        repeat_with(move || self.draw_leg(mix)).take(leg_count)
    }

    fn draw_leg(&mut self, mix: PaymentMix) -> Leg {
        let random = &mut self.random;
        let from = random.draw_integer(2 * HOT_ACCOUNT_COUNT + 1..=self.account_count - 1);
        let to = if mix != PaymentMix::MaxLegs && random.draw_bool(HOT_PROBABILITY) {
            let rank = random.draw_log_uniform(1..=HOT_ACCOUNT_COUNT) - 1;
            rank + if mix == PaymentMix::Contended { HOT_ACCOUNT_COUNT } else { 0 }
        } else {
            random.draw_integer(2 * HOT_ACCOUNT_COUNT..=from - 1)
        };
        let [from, to] = [from, to].map(|index| AccountId(FIRST_ACCOUNT_NUMBER + index));
        Leg { from, to, amount: random.draw_log_uniform(1..=MAX_AMOUNT), asset: MAIN_ASSET }
    }
}
