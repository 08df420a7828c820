//! The workloads as data: hot accounts with their limits, and the distribution of payment legs.

use mergeledger_types::Limits;

use crate::accounts::count_funded_wallets;
use crate::plan::StepPlan;
use crate::{Workload, WorkloadOptions};

pub const PAYROLL_ALLOWANCE: u64 = 30_000;
pub const PAYROLL_PAYMENT_COUNT: u64 = 50_000;
/// Amounts are log-uniform from 1 to 2^17 - 1: each octave is equally likely.
pub const AMOUNT_OCTAVE_COUNT: u32 = 17;
pub const ROUTE_COUNT: usize = 1 << 14;
/// The share of its demand that a limit of `contended` admits.
pub const CONTENDED_LIMIT_FACTOR: f64 = 0.9;

const MAX_BASE_AMOUNT: f64 = (1 << AMOUNT_OCTAVE_COUNT) as f64;
const MEAN_BASE_AMOUNT: f64 = 1.5 * MAX_BASE_AMOUNT / AMOUNT_OCTAVE_COUNT as f64;
const HOT_ACCOUNT_COUNT: usize = 300;
const HOT_SHARE: f64 = 0.8;
/// The opening balance of a hot account that must not run dry.
const LARGE_BALANCE: u64 = 1 << 56;
/// Caps that are not meant to bind leave room for the large blocks after a stall.
const LOOSE_CAP_FACTOR: f64 = 16.0;

pub struct Scenario {
    pub hot_accounts: Vec<HotAccount>,
    /// `ROUTE_COUNT` equally likely entries.
    pub routes: Vec<Route>,
    /// Multiplies the amounts of payouts, so that wallets receive as much as they spend.
    pub payout_multiplier: f64,
    pub octave_count: u32,
    pub max_leg_count: u32,
    pub has_duplicates: bool,
}

#[derive(Clone, Copy, Default)]
pub struct HotAccount {
    pub opening_balance: u64,
    pub limits: Limits,
    /// Generators mint `CONTENDED_LIMIT_FACTOR` times its debits into it, once per block interval.
    pub is_refilled: bool,
}

/// The two ends of a leg. The number is an index into the hot accounts.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    WalletToWallet,
    WalletToHot(u16),
    HotToWallet(u16),
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Merchant,
    PayrollSource,
    Pool,
}

/// Interleaves 240 merchants, 50 payroll sources and 10 pools over the Zipf ranks.
fn get_role(rank: usize) -> Role {
    match rank {
        _ if rank % 6 == 1 => Role::PayrollSource,
        _ if rank % 30 == 2 => Role::Pool,
        _ => Role::Merchant,
    }
}

impl Scenario {
    pub fn new(plan: &StepPlan) -> Self {
        let WorkloadOptions { name, accounts, payroll_cap, run_dry, .. } = plan.workload;
        let payments_per_block = plan.nominal_rate as f64 * plan.block_interval.as_secs_f64();
        let funded_share = count_funded_wallets(accounts) as f64 / accounts as f64;
        match name {
            Workload::Uniform => Self::from_shares(&[], funded_share),
            Workload::Payroll => Self::create_payroll(payroll_cap),
            Workload::SingleHot => {
                let debit_share = if run_dry { 0.6 } else { 0.5 };
                let shares = [
                    (Route::HotToWallet(0), debit_share),
                    (Route::WalletToHot(0), 1.0 - debit_share),
                ];
                let mut scenario = Self::from_shares(&shares, funded_share);
                let mut account = scenario.create_loosely_capped_payer(0, payments_per_block);
                if run_dry {
                    (account.opening_balance, scenario.payout_multiplier) = (0, 1.0);
                }
                Self { hot_accounts: vec![account], ..scenario }
            }
            Workload::Peak | Workload::RandomIds => {
                let scenario = Self::from_shares(&compute_zipf_shares(), funded_share);
                let create_account = |rank| scenario.create_peak_account(rank, payments_per_block);
                Self {
                    hot_accounts: (0..HOT_ACCOUNT_COUNT).map(create_account).collect(),
                    ..scenario
                }
            }
            Workload::Contended => {
                let scenario = Self::from_shares(&compute_zipf_shares(), funded_share);
                let legs_per_block = 2.5 * payments_per_block;
                let create_account = |rank| scenario.create_contended_account(rank, legs_per_block);
                let hot_accounts = (0..HOT_ACCOUNT_COUNT).map(create_account).collect();
                Self { hot_accounts, max_leg_count: 4, has_duplicates: true, ..scenario }
            }
        }
    }

    /// The share that `shares` leaves goes from wallet to wallet.
    fn from_shares(shares: &[(Route, f64)], funded_share: f64) -> Self {
        let (mut routes, mut cumulative_share) = (Vec::new(), 0.0);
        for &(route, share) in shares {
            cumulative_share += share;
            routes.resize((cumulative_share * ROUTE_COUNT as f64).round() as usize, route);
        }
        let payout_count =
            routes.iter().filter(|route| matches!(route, Route::HotToWallet(_))).count();
        let spending_count = (routes.len() - payout_count) as f64 * funded_share;
        routes.resize(ROUTE_COUNT, Route::WalletToWallet);
        Self {
            hot_accounts: Vec::new(),
            routes,
            payout_multiplier: spending_count / payout_count.max(1) as f64,
            octave_count: AMOUNT_OCTAVE_COUNT,
            max_leg_count: 1,
            has_duplicates: false,
        }
    }

    fn create_payroll(has_cap: bool) -> Self {
        let source = if has_cap {
            let limits =
                Limits { debit_cap_per_block: Some(PAYROLL_ALLOWANCE), ..Limits::default() };
            HotAccount { opening_balance: LARGE_BALANCE, limits, is_refilled: false }
        } else {
            HotAccount { opening_balance: PAYROLL_ALLOWANCE, ..HotAccount::default() }
        };
        let scenario = Self::from_shares(&[(Route::HotToWallet(0), 1.0)], 1.0);
        Self { hot_accounts: vec![source], payout_multiplier: 1.0, octave_count: 1, ..scenario }
    }

    /// Returns the expected amount that `leg_count` legs move along `route`.
    fn compute_demand(&self, route: Route, leg_count: f64) -> f64 {
        let entry_count = self.routes.iter().filter(|entry| **entry == route).count();
        let multiplier =
            if matches!(route, Route::HotToWallet(_)) { self.payout_multiplier } else { 1.0 };
        leg_count * entry_count as f64 / ROUTE_COUNT as f64 * MEAN_BASE_AMOUNT * multiplier
    }

    fn create_loosely_capped_payer(&self, rank: usize, legs_per_block: f64) -> HotAccount {
        let demand = self.compute_demand(Route::HotToWallet(rank as u16), legs_per_block);
        let cap = LOOSE_CAP_FACTOR * (demand + MAX_BASE_AMOUNT * self.payout_multiplier);
        let limits = Limits { debit_cap_per_block: Some(cap as u64), ..Limits::default() };
        HotAccount { opening_balance: LARGE_BALANCE, limits, is_refilled: false }
    }

    fn create_peak_account(&self, rank: usize, legs_per_block: f64) -> HotAccount {
        match get_role(rank) {
            Role::Merchant => HotAccount::default(),
            Role::PayrollSource => self.create_loosely_capped_payer(rank, legs_per_block),
            Role::Pool => HotAccount { opening_balance: LARGE_BALANCE, ..HotAccount::default() },
        }
    }

    fn create_contended_account(&self, rank: usize, legs_per_block: f64) -> HotAccount {
        let compute_limit =
            |route| (CONTENDED_LIMIT_FACTOR * self.compute_demand(route, legs_per_block)) as u64;
        let debit_limit = compute_limit(Route::HotToWallet(rank as u16));
        let credit_limit = compute_limit(Route::WalletToHot(rank as u16));
        let mut account = self.create_peak_account(rank, legs_per_block);
        match get_role(rank) {
            // These ranks are 30 of the merchants, the hottest among them.
            Role::Merchant if matches!(rank % 30, 0 | 10 | 20) => {
                account.limits.credit_cap_per_block = Some(credit_limit);
            }
            Role::Merchant => {}
            Role::PayrollSource => {
                (account.opening_balance, account.is_refilled) = (debit_limit, true)
            }
            Role::Pool => {
                account.limits.debit_cap_per_block = Some(debit_limit);
                account.limits.credit_cap_per_block = Some(credit_limit);
            }
        }
        account
    }
}

fn compute_zipf_shares() -> Vec<(Route, f64)> {
    let get_weight = |rank: usize| 1.0 / (rank + 1) as f64;
    let total_weight: f64 = (0..HOT_ACCOUNT_COUNT).map(get_weight).sum();
    let get_shares = |rank: usize| {
        let share = HOT_SHARE * get_weight(rank) / total_weight;
        let payout_share = match get_role(rank) {
            Role::Merchant => 0.0,
            Role::PayrollSource => share,
            Role::Pool => share / 2.0,
        };
        [
            (Route::HotToWallet(rank as u16), payout_share),
            (Route::WalletToHot(rank as u16), share - payout_share),
        ]
    };
    (0..HOT_ACCOUNT_COUNT).flat_map(get_shares).collect()
}
