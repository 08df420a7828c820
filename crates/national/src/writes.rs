//! Draws the accounts, amounts and key of each kind of write.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use std::{array, iter};

use rand::Rng;
use rand::distr::Alphanumeric;
use rand::rngs::SmallRng;
use smallvec::smallvec;

use crate::arrivals::{CAPTURE_SHARE, HOLD_SHARE, PURCHASE_SHARE, VOID_SHARE};
use crate::keys::{KeyPurpose, KeySequence};
use crate::merchants::{HOT_MERCHANT_COUNT, MerchantRanking, compute_rank_share, draw_rank};
use crate::plan::{Plan, RandomStream};
use crate::population::{AmountDistribution, Population, count_merchants, draw_daily_limits};
use crate::request::Legs;
use crate::{AccountId, Attempt, Body, Key, Leg, Write, WriteKind};

const PURCHASE_CODE: u16 = 100;
const FEE_PER_MILLE: u64 = 6;
const SETTLED_HOLD_SHARE: f64 = CAPTURE_SHARE + VOID_SHARE;

struct HoldClass {
    expires_in: Duration,
    settlement_delays: Range<Duration>,
}

const SHORT_HOLD: HoldClass = HoldClass {
    expires_in: Duration::from_secs(20),
    settlement_delays: Duration::from_millis(500)..Duration::from_secs(5),
};
const LONG_HOLD: HoldClass = HoldClass {
    expires_in: Duration::from_secs(900),
    settlement_delays: Duration::from_secs(10)..Duration::from_secs(600),
};

pub struct WriteFactory {
    plan: Plan,
    population: Population,
    ranking: MerchantRanking,
    random: SmallRng,
    now: Duration,
    operation_keys: KeySequence,
    settlement_keys: KeySequence,
    next_creation_index: u64,
    /// The newest payees of merchant payments, without the hot ones. The oldest is first.
    cold_payees: VecDeque<AccountId>,
}

impl WriteFactory {
    pub fn new(plan: Plan, generator_index: u64) -> Self {
        Self {
            plan,
            population: Population::new(plan),
            ranking: MerchantRanking::default(),
            random: plan.create_random(RandomStream::Writes, generator_index),
            now: Duration::ZERO,
            operation_keys: KeySequence::new(plan, generator_index, KeyPurpose::Operation),
            settlement_keys: KeySequence::new(plan, generator_index, KeyPurpose::Settlement),
            next_creation_index: generator_index,
            cold_payees: VecDeque::new(),
        }
    }

    pub fn advance_time(&mut self, now: Duration) {
        self.now = now;
        self.ranking.advance_time(&self.plan, now);
    }

    pub fn get_operation_keys(&self) -> &KeySequence {
        &self.operation_keys
    }

    pub fn draw_wallet(&mut self) -> AccountId {
        self.population.draw_wallet(&mut self.random)
    }

    pub fn draw_merchant(&mut self) -> AccountId {
        let rank = self.draw_merchant_rank();
        self.get_merchant(rank)
    }

    fn draw_merchant_rank(&mut self) -> u64 {
        draw_rank(count_merchants(&self.plan), &mut self.random)
    }

    fn get_merchant(&self, rank: u64) -> AccountId {
        self.population.get_merchant(self.ranking.get_merchant_index(rank))
    }

    fn draw_leg(&mut self, from: AccountId, to: AccountId, amounts: AmountDistribution) -> Leg {
        Leg { from, to, amount: amounts.draw_amount(&mut self.random) }
    }

    fn create_fee_leg(&self, from: AccountId, gross_amount: u64) -> Leg {
        let amount = (gross_amount * FEE_PER_MILLE / 1000).max(1);
        Leg { from, to: self.population.get_fee_account(), amount }
    }

    fn draw_partial_amount(&mut self, amount: u64, percentages: Range<u64>) -> u64 {
        (amount * self.random.random_range(percentages) / 100).max(1)
    }

    fn create_write(&mut self, kind: WriteKind, wallet: Option<AccountId>, body: Body) -> Write {
        let keys = match body.get_parent() {
            Some(_) => &mut self.settlement_keys,
            None => &mut self.operation_keys,
        };
        let key = keys.create_key(self.now);
        Write { key, body, kind, attempt: Attempt::First, wallet, settlement_delay: None }
    }

    pub fn create_merchant_payment(&mut self) -> Write {
        let (wallet, rank) = (self.draw_wallet(), self.draw_merchant_rank());
        let leg = self.draw_leg(wallet, self.get_merchant(rank), AmountDistribution::PURCHASE);
        if rank > HOT_MERCHANT_COUNT {
            // About a tenth of the writes pay a cold merchant, so this keeps about 1 s of them.
            if self.cold_payees.len() as f64 > self.plan.get_generator_rate() / 10.0 {
                self.cold_payees.pop_front();
            }
            self.cold_payees.push_back(leg.to);
        }
        let legs = smallvec![leg, self.create_fee_leg(leg.to, leg.amount)];
        let body = Body::Transfer {
            legs,
            code: PURCHASE_CODE,
            reference: self.random.random(),
            memo: None,
        };
        self.create_write(WriteKind::MerchantPayment, Some(wallet), body)
    }

    pub fn create_hold(&mut self) -> Write {
        let class = if self.random.random() { SHORT_HOLD } else { LONG_HOLD };
        let is_settled = self.random.random_bool(SETTLED_HOLD_SHARE / HOLD_SHARE);
        let delay = is_settled.then(|| self.random.random_range(class.settlement_delays));
        self.create_hold_with_times(class.expires_in, delay)
    }

    fn create_hold_with_times(
        &mut self,
        expires_in: Duration,
        settlement_delay: Option<Duration>,
    ) -> Write {
        let (wallet, merchant) = (self.draw_wallet(), self.draw_merchant());
        let leg = self.draw_leg(wallet, merchant, AmountDistribution::PURCHASE);
        let body = Body::Hold { leg, expires_in };
        Write { settlement_delay, ..self.create_write(WriteKind::Hold, Some(wallet), body) }
    }

    /// Returns the holds that the same traffic would have placed before the run, and would settle
    /// within it. All have the long expiry, which leaves 5 minutes for the set-up.
    pub fn create_opening_holds(&mut self) -> Vec<Write> {
        let holds_per_second = self.plan.get_generator_rate() * SETTLED_HOLD_SHARE / 2.0;
        let mut holds = Vec::new();
        for HoldClass { settlement_delays: delays, .. } in [LONG_HOLD, SHORT_HOLD] {
            for _ in 0..(holds_per_second * delays.end.as_secs_f64()) as u64 {
                let age = self.random.random_range(Duration::ZERO..delays.end);
                let delay = self.random.random_range(delays.clone()).checked_sub(age);
                if delay.is_some_and(|delay| delay < self.plan.duration) {
                    holds.push(self.create_hold_with_times(LONG_HOLD.expires_in, delay));
                }
            }
        }
        holds
    }

    pub fn create_hold_settlement(&mut self, hold: Key, leg: Leg) -> Write {
        if self.random.random_bool(VOID_SHARE / SETTLED_HOLD_SHARE) {
            return self.create_write(WriteKind::Void, Some(leg.from), Body::Void { hold });
        }
        let amount =
            self.random.random_bool(0.2).then(|| self.draw_partial_amount(leg.amount, 50..100));
        let fee = self.create_fee_leg(leg.to, amount.unwrap_or(leg.amount));
        self.create_write(WriteKind::Capture, Some(leg.from), Body::Capture { hold, amount, fee })
    }

    pub fn create_wallet_transfer(&mut self) -> Write {
        let payer = self.draw_wallet();
        let payee = iter::repeat_with(|| self.draw_wallet()).find(|&payee| payee != payer);
        let payee = payee.expect("the iterator is infinite");
        let mut legs: Legs = smallvec![self.draw_leg(payer, payee, AmountDistribution::PERSONAL)];
        if self.random.random_bool(0.36) {
            legs.push(self.create_fee_leg(payer, legs[0].amount));
        }
        let memo = self
            .random
            .random_bool(0.2)
            .then(|| array::from_fn(|_| self.random.sample(Alphanumeric)));
        let body = Body::Transfer { legs, code: 0, reference: 0, memo };
        self.create_write(WriteKind::WalletToWallet, Some(payer), body)
    }

    pub fn create_top_up(&mut self) -> Write {
        let (pool, wallet) = (self.population.draw_pool(&mut self.random), self.draw_wallet());
        let body = create_plain_transfer(self.draw_leg(pool, wallet, AmountDistribution::TOP_UP));
        self.create_write(WriteKind::TopUp, Some(wallet), body)
    }

    pub fn create_withdrawal(&mut self) -> Write {
        let (pool, wallet) = (self.population.draw_pool(&mut self.random), self.draw_wallet());
        let body =
            create_plain_transfer(self.draw_leg(wallet, pool, AmountDistribution::WITHDRAWAL));
        self.create_write(WriteKind::Withdrawal, Some(wallet), body)
    }

    pub fn create_salary(&mut self) -> Write {
        let (source, wallet) =
            (self.population.draw_payroll_source(&mut self.random), self.draw_wallet());
        let body = create_plain_transfer(self.draw_leg(source, wallet, AmountDistribution::SALARY));
        self.create_write(WriteKind::Salary, Some(wallet), body)
    }

    /// No other write pays only the fee account, so the body differs from that of any `key`.
    pub fn create_conflict(&mut self, key: Key, kind: WriteKind) -> Write {
        let wallet = self.draw_wallet();
        let body = create_plain_transfer(self.create_fee_leg(wallet, 0));
        Write { key, body, kind, attempt: Attempt::Conflict, wallet: None, settlement_delay: None }
    }

    /// `paid_legs` are the gross leg and the fee. A partial refund leaves the fee.
    pub fn create_refund(&mut self, payment: Key, paid_legs: &[Leg]) -> Write {
        let mut legs: Legs = paid_legs.iter().map(|leg| leg.reverse_direction()).collect();
        if self.random.random_bool(0.3) {
            legs.truncate(1);
            legs[0].amount = self.draw_partial_amount(legs[0].amount, 10..90);
        }
        self.create_write(WriteKind::Refund, Some(legs[0].to), Body::Refund { payment, legs })
    }

    /// Keeps the takings of one second.
    pub fn create_hot_sweep(&mut self, rank: u64) -> Write {
        let share = PURCHASE_SHARE * compute_rank_share(count_merchants(&self.plan), rank);
        let keep =
            self.plan.writes_per_second * share * AmountDistribution::PURCHASE.compute_mean();
        self.create_sweep(self.get_merchant(rank), keep as u64)
    }

    pub fn create_cold_sweep(&mut self) -> Option<Write> {
        let merchant = self.cold_payees.pop_front()?;
        Some(self.create_sweep(merchant, 0))
    }

    fn create_sweep(&mut self, from: AccountId, keep: u64) -> Write {
        let to = self.population.draw_pool(&mut self.random);
        self.create_write(WriteKind::Sweep, None, Body::Sweep { from, to, keep })
    }

    pub fn create_account(&mut self) -> Write {
        let account = self.population.get_new_account(self.next_creation_index);
        self.next_creation_index += self.plan.generator_count;
        let limits = draw_daily_limits(&mut self.random);
        let utc_offset_seconds = self.population.get_utc_offset_seconds();
        let body = Body::CreateAccount { account, limits, utc_offset_seconds };
        self.create_write(WriteKind::CreateAccount, Some(account), body)
    }

    pub fn create_limit_change(&mut self) -> Write {
        let (account, limits) = (self.draw_wallet(), draw_daily_limits(&mut self.random));
        self.create_write(
            WriteKind::ChangeLimits,
            Some(account),
            Body::ChangeLimits { account, limits },
        )
    }
}

fn create_plain_transfer(leg: Leg) -> Body {
    Body::Transfer { legs: smallvec![leg], code: 0, reference: 0, memo: None }
}
