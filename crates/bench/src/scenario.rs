//! The workloads as data: hot accounts with their limits, and the distribution of payment legs.

use mergeledger_types::Limits;

use crate::accounts::count_funded_wallets;
use crate::duplicates::DuplicatePolicy;
use crate::plan::StepPlan;
use crate::{Workload, WorkloadOptions};

pub const PAYROLL_ALLOWANCE: u64 = 30_000;
pub const PAYROLL_PAYMENT_COUNT: u64 = 50_000;
/// Amounts are log-uniform from 1 to 2^17 - 1: each octave is equally likely.
pub const AMOUNT_OCTAVE_COUNT: u32 = 17;
pub const ROUTE_COUNT: usize = 1 << 14;
/// The share of its demand that a limit of `contended` admits.
pub const CONTENDED_LIMIT_FACTOR: f64 = 0.9;
/// The two accounts of `checkout` that follow the hot accounts of `peak`.
pub const FEE_ACCOUNT_RANK: u64 = HOT_ACCOUNT_COUNT as u64;
pub const SETTLEMENT_ACCOUNT_RANK: u64 = FEE_ACCOUNT_RANK + 1;

const MAX_BASE_AMOUNT: f64 = (1 << AMOUNT_OCTAVE_COUNT) as f64;
const MEAN_BASE_AMOUNT: f64 = 1.5 * MAX_BASE_AMOUNT / AMOUNT_OCTAVE_COUNT as f64;
const HOT_ACCOUNT_COUNT: usize = 300;
const HOT_SHARE: f64 = 0.8;
/// The opening balance of a hot account that must not run dry.
const LARGE_BALANCE: u64 = 1 << 56;
/// Caps that are not meant to bind leave room for the large blocks after a stall.
const LOOSE_CAP_FACTOR: f64 = 16.0;
const BURSTS_HOT_SET_COUNT: usize = 8;
const POOL_COUNT: u16 = 20;
/// Of each pool's three routes. A whole number makes all pools' expected flows cancel exactly.
const POOL_ROUTE_ENTRY_COUNT: usize = ROUTE_COUNT.div_ceil(2 * 3 * POOL_COUNT as usize);
const DEFAULT_TURNOVER: u32 = 10;

pub struct Scenario {
    pub hot_accounts: Vec<HotAccount>,
    /// `ROUTE_COUNT` equally likely entries.
    pub routes: Vec<Route>,
    /// Multiplies the amounts of payouts, so that wallets receive as much as they spend.
    pub payout_multiplier: f64,
    pub octave_count: u32,
    pub max_leg_count: u32,
    pub duplicates: DuplicatePolicy,
    /// `hot_accounts` consists of this many equal sets, which take turns.
    pub hot_set_count: usize,
}

#[derive(Clone, Copy, Default)]
pub struct HotAccount {
    pub opening_balance: u64,
    pub limits: Limits,
    /// Generators mint `CONTENDED_LIMIT_FACTOR` times its debits into it, once per block interval.
    pub is_refilled: bool,
    /// It pays a fee within each payment that it receives, and is swept to zero periodically.
    pub is_checkout_merchant: bool,
}

/// The two ends of a leg. The number is an index into the hot accounts.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    WalletToWallet,
    WalletToHot(u16),
    HotToWallet(u16),
    /// To any other hot account.
    HotToHot(u16),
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
        let WorkloadOptions { name, accounts, payroll_cap, run_dry, turnover, .. } = plan.workload;
        let payments_per_block = plan.nominal_rate as f64 * plan.block_interval.as_secs_f64();
        let funded_share = count_funded_wallets(accounts) as f64 / accounts as f64;
        match name {
            // `national` draws its own traffic.
            Workload::Uniform | Workload::National => Self::from_shares(&[], funded_share),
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
                Self::create_peak(funded_share, payments_per_block)
            }
            Workload::Bursts => {
                let scenario = Self::create_peak(funded_share, payments_per_block);
                Self {
                    hot_accounts: scenario.hot_accounts.repeat(BURSTS_HOT_SET_COUNT),
                    hot_set_count: BURSTS_HOT_SET_COUNT,
                    duplicates: DuplicatePolicy::AnyAge,
                    ..scenario
                }
            }
            Workload::Checkout => Self::create_checkout(funded_share, payments_per_block),
            Workload::Pools => {
                let turnover = f64::from(turnover.unwrap_or(DEFAULT_TURNOVER));
                Self::create_pools(funded_share, payments_per_block, turnover)
            }
            Workload::Contended => {
                let scenario = Self::from_shares(&compute_zipf_shares(), funded_share);
                let legs_per_block = 2.5 * payments_per_block;
                let create_account = |rank| scenario.create_contended_account(rank, legs_per_block);
                let hot_accounts = (0..HOT_ACCOUNT_COUNT).map(create_account).collect();
                Self {
                    hot_accounts,
                    max_leg_count: 4,
                    duplicates: DuplicatePolicy::Recent,
                    ..scenario
                }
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
        let deposits = routes.iter().filter(|route| matches!(route, Route::WalletToHot(_)));
        let spending_count = deposits.count() as f64 * funded_share;
        routes.resize(ROUTE_COUNT, Route::WalletToWallet);
        Self {
            hot_accounts: Vec::new(),
            routes,
            payout_multiplier: spending_count / payout_count.max(1) as f64,
            octave_count: AMOUNT_OCTAVE_COUNT,
            max_leg_count: 1,
            duplicates: DuplicatePolicy::None,
            hot_set_count: 1,
        }
    }

    fn create_peak(funded_share: f64, payments_per_block: f64) -> Self {
        let scenario = Self::from_shares(&compute_zipf_shares(), funded_share);
        let create_account = |rank| scenario.create_peak_account(rank, payments_per_block);
        Self { hot_accounts: (0..HOT_ACCOUNT_COUNT).map(create_account).collect(), ..scenario }
    }

    /// A merchant opens with one block's revenue, which the first sweep takes.
    fn create_checkout(funded_share: f64, payments_per_block: f64) -> Self {
        let mut scenario = Self::create_peak(funded_share, payments_per_block);
        for rank in (0..HOT_ACCOUNT_COUNT).filter(|&rank| get_role(rank) == Role::Merchant) {
            let revenue =
                scenario.compute_demand(Route::WalletToHot(rank as u16), payments_per_block);
            let merchant = &mut scenario.hot_accounts[rank];
            (merchant.opening_balance, merchant.is_checkout_merchant) = (revenue as u64, true);
        }
        scenario.hot_accounts.resize(SETTLEMENT_ACCOUNT_RANK as usize + 1, HotAccount::default());
        scenario
    }

    /// A pool opens with its funds, midway between its floor and its ceiling.
    fn create_pools(funded_share: f64, payments_per_block: f64, turnover: f64) -> Self {
        let share = POOL_ROUTE_ENTRY_COUNT as f64 / ROUTE_COUNT as f64;
        let routes = [Route::WalletToHot, Route::HotToWallet, Route::HotToHot];
        let shares: Vec<_> =
            (0..POOL_COUNT).flat_map(|rank| routes.map(|route| (route(rank), share))).collect();
        let scenario = Self::from_shares(&shares, funded_share);
        let debits_per_block = scenario.compute_demand(Route::HotToWallet(0), payments_per_block)
            + scenario.compute_demand(Route::HotToHot(0), payments_per_block);
        let funds = (debits_per_block / turnover) as u64;
        let limits = Limits { ceiling: 2 * funds as i64, ..Limits::default() };
        let pool = HotAccount { opening_balance: funds, limits, ..HotAccount::default() };
        Self { hot_accounts: vec![pool; POOL_COUNT.into()], ..scenario }
    }

    /// Returns the ranks of the accounts that are swept.
    pub fn iter_checkout_merchants(&self) -> impl Iterator<Item = u64> {
        let accounts = (0..).zip(&self.hot_accounts);
        accounts.filter_map(|(rank, account)| account.is_checkout_merchant.then_some(rank))
    }

    fn create_payroll(has_cap: bool) -> Self {
        let source = if has_cap {
            let limits =
                Limits { debit_cap_per_block: Some(PAYROLL_ALLOWANCE), ..Limits::default() };
            HotAccount { opening_balance: LARGE_BALANCE, limits, ..HotAccount::default() }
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
        HotAccount { opening_balance: LARGE_BALANCE, limits, ..HotAccount::default() }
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
