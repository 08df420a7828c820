//! The Poisson process of the requests that no reply triggers. Shares are per write.

use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::plan::{Plan, RandomStream};

pub const MERCHANT_PAYMENT_SHARE: f64 = 0.25;
pub const HOLD_SHARE: f64 = 0.18;
pub const CAPTURE_SHARE: f64 = 0.16;
pub const VOID_SHARE: f64 = 0.01;
pub const PURCHASE_SHARE: f64 = MERCHANT_PAYMENT_SHARE + CAPTURE_SHARE;
pub const TOP_UP_SHARE: f64 = 0.07;
pub const SALARY_SHARE_DURING_PAYROLL: f64 = 0.03 * 60.0 / PAYROLL_SECONDS_PER_MINUTE as f64;
pub const REFUND_SHARE: f64 = 0.015;
pub const REPEAT_SHARE: f64 = 0.006;
pub const CONFLICT_SHARE: f64 = 0.0001;
pub const HOT_SWEEPS_PER_SECOND: u32 = 25;
const SWEEP_SHARE: f64 = 0.005;
const PAYROLL_SECONDS_PER_MINUTE: u64 = 10;

#[derive(Clone, Copy)]
pub enum Arrival {
    MerchantPayment,
    Hold,
    WalletToWallet,
    TopUp,
    Withdrawal,
    Salary,
    Refund,
    ColdSweep,
    CreateAccount,
    ChangeLimits,
    Repeat,
    Conflict,
    WalletBalance,
    MerchantBalance,
    RecentLookup,
    UnusedLookup,
    OldLookup,
}

type Shares = [(Arrival, f64); 17];

pub fn is_payroll_second(second: u64) -> bool {
    second % 60 < PAYROLL_SECONDS_PER_MINUTE
}

fn list_shares(plan: &Plan, second: u64) -> Shares {
    let hot_sweep_share = f64::from(HOT_SWEEPS_PER_SECOND) / plan.writes_per_second;
    [
        (Arrival::MerchantPayment, MERCHANT_PAYMENT_SHARE),
        (Arrival::Hold, HOLD_SHARE),
        (Arrival::WalletToWallet, 0.25),
        (Arrival::TopUp, TOP_UP_SHARE),
        (Arrival::Withdrawal, 0.02),
        (
            Arrival::Salary,
            if is_payroll_second(second) { SALARY_SHARE_DURING_PAYROLL } else { 0.0 },
        ),
        (Arrival::Refund, REFUND_SHARE),
        (Arrival::ColdSweep, (SWEEP_SHARE - hot_sweep_share).max(0.0)),
        (Arrival::CreateAccount, 0.007),
        (Arrival::ChangeLimits, 0.003),
        (Arrival::Repeat, REPEAT_SHARE),
        (Arrival::Conflict, CONFLICT_SHARE),
        (Arrival::WalletBalance, 0.45),
        (Arrival::MerchantBalance, 0.15),
        (Arrival::RecentLookup, 0.45 * plan.lookup_factor),
        (Arrival::UnusedLookup, 0.045 * plan.lookup_factor),
        (Arrival::OldLookup, 0.005 * plan.lookup_factor),
    ]
}

/// The rates of one generator during one second.
struct Rates {
    second: u64,
    shares: Shares,
    distribution: WeightedIndex<f64>,
    arrivals_per_second: f64,
}

impl Rates {
    fn new(plan: &Plan, second: u64) -> Self {
        let shares = list_shares(plan, second);
        let distribution =
            WeightedIndex::new(shares.map(|(_, share)| share)).expect("shares are not negative");
        let factor = plan.create_random(RandomStream::RateFactor, second).random_range(0.8..1.2);
        let arrivals_per_second = factor * plan.get_generator_rate() * distribution.total_weight();
        Self { second, shares, distribution, arrivals_per_second }
    }
}

pub struct ArrivalProcess {
    plan: Plan,
    random: SmallRng,
    rates: Rates,
    next_time: Duration,
}

impl ArrivalProcess {
    pub fn new(plan: Plan, generator_index: u64) -> Self {
        let random = plan.create_random(RandomStream::Arrivals, generator_index);
        let mut process =
            Self { plan, random, rates: Rates::new(&plan, 0), next_time: Duration::ZERO };
        process.draw_next_time();
        process
    }

    pub fn get_next_time(&self) -> Duration {
        self.next_time
    }

    pub fn pop_arrival(&mut self) -> Arrival {
        let (arrival, _) = self.rates.shares[self.random.sample(&self.rates.distribution)];
        self.draw_next_time();
        arrival
    }

    /// The process is memoryless, so it can restart with new rates at each second.
    fn draw_next_time(&mut self) {
        loop {
            let gap = self.random.sample::<f64, _>(Exp1) / self.rates.arrivals_per_second;
            self.next_time += Duration::from_secs_f64(gap);
            if self.next_time.as_secs() == self.rates.second {
                return;
            }
            self.rates = Rates::new(&self.plan, self.rates.second + 1);
            self.next_time = Duration::from_secs(self.rates.second);
        }
    }
}
