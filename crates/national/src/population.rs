//! The accounts, as a function of their index: the fee account, the pools, the payroll sources,
//! the merchants, the wallets, and then those that the run creates.

use rand::Rng;
use rand_distr::StandardNormal;

use crate::arrivals::{SALARY_SHARE_DURING_PAYROLL, TOP_UP_SHARE, is_payroll_second};
use crate::plan::{MIN_ACCOUNT_COUNT, Plan, RandomStream};
use crate::{AccountId, DailyLimits};

pub const SECONDS_PER_DAY: u64 = 86_400;
pub const SYSTEM_ACCOUNT_COUNT: u64 = 50;
const FEE_ACCOUNT_INDEX: u64 = 0;
const FIRST_POOL_INDEX: u64 = 1;
const FIRST_PAYROLL_INDEX: u64 = 20;

/// A log-normal distribution.
#[derive(Clone, Copy)]
pub struct AmountDistribution {
    median: f64,
    sigma: f64,
}

impl AmountDistribution {
    pub const PURCHASE: Self = Self { median: 800.0, sigma: 1.2 };
    pub const PERSONAL: Self = Self { median: 2_500.0, sigma: 1.3 };
    pub const TOP_UP: Self = Self { median: 5_000.0, sigma: 1.0 };
    pub const WITHDRAWAL: Self = Self { median: 8_000.0, sigma: 1.0 };
    pub const SALARY: Self = Self { median: 10_000.0, sigma: 0.6 };
    const OPENING_BALANCE: Self = Self { median: 200_000.0, sigma: 1.0 };

    pub fn draw_amount(self, random: &mut impl Rng) -> u64 {
        let deviation: f64 = random.sample(StandardNormal);
        ((self.median * (self.sigma * deviation).exp()).round() as u64).max(1)
    }

    pub fn compute_mean(self) -> f64 {
        self.median * (self.sigma * self.sigma / 2.0).exp()
    }
}

pub fn count_merchants(plan: &Plan) -> u64 {
    plan.account_count / 20
}

pub fn draw_daily_limits(random: &mut impl Rng) -> DailyLimits {
    let (debit_amount, debit_count) = match random.random_range(0..1000) {
        0..200 => (100_000, 20),
        200..895 => (500_000, 50),
        895..995 => (5_000_000, 200),
        _ => (500, 1),
    };
    DailyLimits { debit_amount, debit_count }
}

/// An account that exists before the run. Its floor is 0.
#[derive(Clone, Copy, Debug)]
pub struct AccountSetup {
    pub id: AccountId,
    pub opening_balance: u64,
    pub limits: Option<DailyLimits>,
    pub utc_offset_seconds: u32,
}

#[derive(Clone, Copy)]
pub struct Population {
    plan: Plan,
    id_offset: u64,
}

impl Population {
    pub fn new(plan: Plan) -> Self {
        let account_count = plan.account_count;
        assert!(
            account_count >= MIN_ACCOUNT_COUNT,
            "account_count must be at least {MIN_ACCOUNT_COUNT}, got {account_count}"
        );
        Self { plan, id_offset: plan.create_random(RandomStream::AccountIds, 0).random() }
    }

    /// Starts with the system accounts.
    pub fn iter_accounts(&self) -> impl Iterator<Item = AccountSetup> {
        (0..self.plan.account_count).map(|index| self.get_account(index))
    }

    /// Only wallets have limits.
    pub fn get_account(&self, index: u64) -> AccountSetup {
        let (opening_balance, limits) = if index < self.get_first_wallet_index() {
            (self.compute_opening_funds(index), None)
        } else {
            let mut random = self.plan.create_random(RandomStream::Wallet, index);
            let balance = AmountDistribution::OPENING_BALANCE.draw_amount(&mut random);
            (
                if random.random_bool(0.01) { 0 } else { balance },
                Some(draw_daily_limits(&mut random)),
            )
        };
        let utc_offset_seconds = self.get_utc_offset_seconds();
        AccountSetup { id: self.get_account_id(index), opening_balance, limits, utc_offset_seconds }
    }

    /// The first payroll source has half of its expected debits. The other payers never run dry.
    fn compute_opening_funds(&self, index: u64) -> u64 {
        let Plan { writes_per_second, duration, .. } = self.plan;
        let compute_salary_total = || {
            let seconds = 0..duration.as_secs_f64().ceil() as u64;
            let second_count = seconds.filter(|&second| is_payroll_second(second)).count();
            let salary_count =
                writes_per_second * SALARY_SHARE_DURING_PAYROLL * second_count as f64;
            (salary_count * AmountDistribution::SALARY.compute_mean()) as u64
        };
        match index {
            FEE_ACCOUNT_INDEX | SYSTEM_ACCOUNT_COUNT.. => 0,
            FIRST_POOL_INDEX..FIRST_PAYROLL_INDEX => {
                let top_up_count = writes_per_second * TOP_UP_SHARE * duration.as_secs_f64();
                (top_up_count * AmountDistribution::TOP_UP.compute_mean()) as u64
            }
            FIRST_PAYROLL_INDEX => {
                compute_salary_total() / (SYSTEM_ACCOUNT_COUNT - FIRST_PAYROLL_INDEX) / 2
            }
            _ => compute_salary_total(),
        }
    }

    /// Puts midnight in the middle of the run.
    pub(crate) fn get_utc_offset_seconds(&self) -> u32 {
        let midnight = (self.plan.start_time + self.plan.duration / 2).as_secs();
        (midnight.next_multiple_of(SECONDS_PER_DAY) - midnight) as u32
    }

    /// Each step is a bijection, so the IDs are distinct.
    fn get_account_id(&self, index: u64) -> AccountId {
        let mix_bits = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        AccountId(mix_bits(mix_bits(mix_bits(index.wrapping_add(self.id_offset)))))
    }

    pub fn get_first_wallet_index(&self) -> u64 {
        SYSTEM_ACCOUNT_COUNT + count_merchants(&self.plan)
    }

    pub(crate) fn get_fee_account(&self) -> AccountId {
        self.get_account_id(FEE_ACCOUNT_INDEX)
    }

    pub(crate) fn get_merchant(&self, merchant_index: u64) -> AccountId {
        self.get_account_id(SYSTEM_ACCOUNT_COUNT + merchant_index)
    }

    pub(crate) fn get_new_account(&self, creation_index: u64) -> AccountId {
        self.get_account_id(self.plan.account_count + creation_index)
    }

    pub(crate) fn draw_pool(&self, random: &mut impl Rng) -> AccountId {
        self.get_account_id(random.random_range(FIRST_POOL_INDEX..FIRST_PAYROLL_INDEX))
    }

    pub(crate) fn draw_payroll_source(&self, random: &mut impl Rng) -> AccountId {
        self.get_account_id(random.random_range(FIRST_PAYROLL_INDEX..SYSTEM_ACCOUNT_COUNT))
    }

    /// A tenth of the wallets has 30% of the traffic, and half of them have 10%.
    pub(crate) fn draw_wallet(&self, random: &mut impl Rng) -> AccountId {
        let wallet_count = self.plan.account_count - self.get_first_wallet_index();
        let offsets = match random.random_range(0..10) {
            0..3 => 0..wallet_count / 10,
            3..9 => wallet_count / 10..wallet_count / 2,
            _ => wallet_count / 2..wallet_count,
        };
        self.get_account_id(self.get_first_wallet_index() + random.random_range(offsets))
    }
}
