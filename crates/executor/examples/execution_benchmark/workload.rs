//! Blocks shaped like the benchmark workloads. IDs are not routed: the executor does not check.

use mergeledger_types::*;
use rand::{Rng, rngs::StdRng};

use crate::Arguments;

pub const ASSET: AssetId = AssetId(1);
pub const HOT_ACCOUNT_COUNT: u64 = 300;
const MESH_ACCOUNT_COUNT: u64 = 30;
pub const FEE_ACCOUNT_NUMBER: u64 = 271;
const POOL_COUNT: u64 = 20;
const AMOUNT_OCTAVE_COUNT: u32 = 17;
const MEAN_AMOUNT: f64 = 1.5 * (1 << AMOUNT_OCTAVE_COUNT) as f64 / AMOUNT_OCTAVE_COUNT as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadName {
    Peak,
    Uniform,
    SingleHot,
    Contended,
    /// Payments of 1 to 4 legs among 30 accounts that are all capped on both sides.
    CappedMesh,
    /// Half of the payments enter, leave or connect 20 pools that have a floor and a ceiling.
    Pools,
    /// `peak` in which each payment to a merchant has a second leg, with a fee from the merchant.
    Checkout,
    /// Every payment debits one source, which is refilled with `--cap-ratio` of the demand.
    Payroll,
    /// `peak` in which a third of the wallets are nearly empty.
    Refusals,
    /// Half are holds of wallets. The others capture those of the previous block for a hot account, or
    /// void one in ten.
    Holds,
    /// Transfers with fees, holds, captures, refunds and sweeps of wallets with daily limits.
    National,
}

#[derive(PartialEq, Eq)]
enum HotRole {
    Merchant,
    Payroll,
    Pool,
}

/// Accounts are numbered from 0, and the first are the hot ones, hottest first.
pub struct Workload {
    pub arguments: Arguments,
    /// The cumulative Zipf distribution of the hot accounts.
    cumulative_shares: Vec<f64>,
}

/// Maps account numbers one-to-one to sparse 12-digit IDs.
pub fn get_account_id(number: u64) -> AccountId {
    let offset = u128::from(number) * 556_230_589_873 % 900_000_000_000;
    AccountId(100_000_000_000 + offset as u64)
}

fn get_hot_role(number: u64) -> HotRole {
    match number % 30 {
        1 => HotRole::Pool,
        2..=6 => HotRole::Payroll,
        _ => HotRole::Merchant,
    }
}

fn build_mint(number: u64, amount: u64) -> Body {
    Body::Mint(SupplyChange::new(get_account_id(number), amount, ASSET))
}

/// Returns an ID shaped like a UUIDv7, with the submission block in place of the time.
pub fn generate_id(block: BlockNumber, rng: &mut StdRng) -> PaymentId {
    PaymentId(u128::from(block.0) << 80 | rng.random::<u128>() >> 48)
}

pub fn get_submission_block(id: PaymentId) -> u64 {
    (id.0 >> 80) as u64
}

impl Workload {
    pub fn new(arguments: Arguments) -> Self {
        let sum_weights = |count| (1..=count).map(|rank| 1.0 / rank as f64).sum::<f64>();
        let shares =
            (1..=HOT_ACCOUNT_COUNT).map(|rank| sum_weights(rank) / sum_weights(HOT_ACCOUNT_COUNT));
        Self { arguments, cumulative_shares: shares.collect() }
    }

    /// Returns `cap_ratio` times the amount that `leg_share` of a multi-leg block's legs carry.
    fn compute_cap(&self, leg_share: f64) -> u64 {
        let leg_count = f64::from(self.arguments.shards) * self.arguments.payments as f64 * 2.5;
        (self.arguments.cap_ratio * leg_share * leg_count * MEAN_AMOUNT) as u64
    }

    fn compute_hot_cap(&self, number: u64) -> u64 {
        self.compute_cap(0.8 * self.cumulative_shares[0] / (number + 1) as f64)
    }

    /// A third of the payments debit a pool.
    fn compute_pool_funds(&self) -> i64 {
        let Arguments { shards, payments, turnover, .. } = self.arguments;
        let debit_count = f64::from(shards) * payments as f64 / 3.0 / POOL_COUNT as f64;
        (debit_count * MEAN_AMOUNT / turnover) as i64
    }

    pub fn build_creation(&self, number: u64) -> Body {
        let (debit_cap_per_block, credit_cap_per_block) =
            match (self.arguments.workload, get_hot_role(number)) {
                _ if number >= HOT_ACCOUNT_COUNT => (None, None),
                (WorkloadName::CappedMesh, _) => {
                    let cap = Some(self.compute_cap(1.0 / MESH_ACCOUNT_COUNT as f64));
                    (cap, cap)
                }
                (WorkloadName::Contended, HotRole::Pool) => {
                    let cap = Some(self.compute_hot_cap(number) / 2);
                    (cap, cap)
                }
                (WorkloadName::Contended, HotRole::Merchant) if number.is_multiple_of(10) => {
                    (None, Some(self.compute_hot_cap(number)))
                }
                (_, HotRole::Payroll) | (WorkloadName::SingleHot, _) => (Some(1 << 50), None),
                _ => (None, None),
            };
        // A cap would refuse a large opening mint, so hot accounts draw on a low floor.
        let is_unbounded = number < HOT_ACCOUNT_COUNT && !self.is_refilled(number);
        let floor = if is_unbounded { -1 << 55 } else { -1 };
        let mut limits =
            Limits { floor, debit_cap_per_block, credit_cap_per_block, ..Limits::default() };
        if self.arguments.workload == WorkloadName::Pools && number < POOL_COUNT {
            let funds = self.compute_pool_funds();
            (limits.floor, limits.ceiling) = (-funds, funds);
        }
        if number >= HOT_ACCOUNT_COUNT {
            let get_cap = |index| (index < self.arguments.period_caps).then_some(1 << 40);
            limits.periods = PeriodLimits::new(std::array::from_fn(get_cap), 0);
            if self.arguments.wallet_limits {
                (limits.periods.debit_count_per_day, limits.ceiling) = (Some(1 << 30), 1 << 50);
            }
        }
        if self.arguments.workload == WorkloadName::National
            && number > self.arguments.accounts / 20
        {
            limits.periods.debit_cap_per_day = Some(1 << 40);
            limits.periods.debit_count_per_day = Some(1 << 30);
        }
        Body::CreateAccount { account: get_account_id(number), asset: ASSET, limits, reference: 0 }
    }

    /// One wallet in 80 is nearly empty, so that about 1% of payments are refused.
    pub fn build_opening_mint(&self, number: u64) -> Body {
        let Arguments { workload, shards, payments, cap_ratio, .. } = self.arguments;
        let empty_interval = if workload == WorkloadName::Refusals { 3 } else { 80 };
        let amount = match number {
            0 if workload == WorkloadName::Payroll => {
                (cap_ratio * f64::from(shards) * payments as f64 * MEAN_AMOUNT) as u64
            }
            _ if self.is_refilled(number) => self.compute_hot_cap(number),
            ..POOL_COUNT if workload == WorkloadName::Pools => 1,
            _ if number.is_multiple_of(empty_interval) => 1,
            _ => 1 << 30,
        };
        build_mint(number, amount)
    }

    fn is_refilled(&self, number: u64) -> bool {
        match self.arguments.workload {
            WorkloadName::Contended => {
                number < HOT_ACCOUNT_COUNT && get_hot_role(number) == HotRole::Payroll
            }
            workload => workload == WorkloadName::Payroll && number == 0,
        }
    }

    pub fn generate_block(
        &self,
        shard: u16,
        block: BlockNumber,
        rng: &mut StdRng,
    ) -> OperationTable {
        let Arguments { workload, payments, shards, .. } = self.arguments;
        let mut operations = OperationTable::default();
        operations.reserve_rows(payments * 11 / 10);
        if workload == WorkloadName::Holds {
            return self.generate_holds(shard, block, rng);
        }
        if workload == WorkloadName::National {
            return crate::national::generate_block(self, (shard, block), rng);
        }
        for _ in 0..payments {
            let body = self.generate_transfer(rng);
            let operation = Operation { id: generate_id(block, rng), body };
            if workload == WorkloadName::Contended && rng.random_bool(0.05) {
                operations.push_operation(operation.clone());
            }
            operations.push_operation(operation);
        }
        for number in (shard.into()..HOT_ACCOUNT_COUNT)
            .step_by(shards.into())
            .filter(|&number| self.is_refilled(number))
        {
            operations.push_operation(Operation {
                id: generate_id(block, rng),
                body: self.build_opening_mint(number),
            });
        }
        operations
    }

    fn generate_holds(&self, shard: u16, block: BlockNumber, rng: &mut StdRng) -> OperationTable {
        let mut operations = OperationTable::default();
        for index in 0..self.arguments.payments as u128 / 2 {
            let [id, parent] = [block.0, block.0 - 1]
                .map(|block| PaymentId(u128::from(block) << 80 | u128::from(shard) << 32 | index));
            let wallet = get_account_id(self.generate_wallet_number(rng));
            let body = Body::Hold(Hold::new(wallet, 1000, ASSET, Expiry::AfterSeconds(900)));
            operations.push_operation(Operation { id, body });
            let payee = get_account_id(rng.random_range(0..HOT_ACCOUNT_COUNT));
            let action = match rng.random_bool(0.1) {
                true => SettlementAction::Void,
                false => SettlementAction::create_capture(payee, None),
            };
            operations.push_operation(Settlement::new(parent, id, action).into_operation());
        }
        operations
    }

    pub fn generate_wallet_number(&self, rng: &mut StdRng) -> u64 {
        rng.random_range(HOT_ACCOUNT_COUNT..self.arguments.accounts)
    }

    fn generate_transfer(&self, rng: &mut StdRng) -> Body {
        let workload = self.arguments.workload;
        let is_multi_leg = matches!(workload, WorkloadName::Contended | WorkloadName::CappedMesh);
        let leg_count = if is_multi_leg { rng.random_range(1..=4) } else { 1 };
        let legs = (0..leg_count).flat_map(|_| {
            let leg @ (_, to, amount) = self.generate_leg(rng);
            let has_fee = workload == WorkloadName::Checkout
                && to < HOT_ACCOUNT_COUNT
                && get_hot_role(to) == HotRole::Merchant;
            [leg].into_iter().chain(has_fee.then_some((
                to,
                FEE_ACCOUNT_NUMBER,
                amount.div_ceil(50),
            )))
        });
        let legs = legs.map(|(from, to, amount)| Leg {
            from: get_account_id(from),
            to: get_account_id(to),
            amount,
            asset: ASSET,
        });
        Body::create_transfer(legs)
    }

    /// Returns the numbers of the debited and the credited account, and the amount.
    fn generate_leg(&self, rng: &mut StdRng) -> (u64, u64, u64) {
        let wallet = self.generate_wallet_number(rng);
        let (from, to) = match self.arguments.workload {
            WorkloadName::CappedMesh => {
                [(); 2].map(|()| rng.random_range(0..MESH_ACCOUNT_COUNT)).into()
            }
            WorkloadName::Pools if rng.random() => {
                let [pool, other_pool] = [(); 2].map(|()| rng.random_range(0..POOL_COUNT));
                [(wallet, pool), (pool, wallet), (pool, other_pool)][rng.random_range(0..3)]
            }
            WorkloadName::SingleHot if rng.random() => (0, wallet),
            WorkloadName::SingleHot => (wallet, 0),
            WorkloadName::Payroll => (0, wallet),
            WorkloadName::Peak
            | WorkloadName::Contended
            | WorkloadName::Checkout
            | WorkloadName::Refusals
                if rng.random_bool(0.8) =>
            {
                let quantile: f64 = rng.random();
                let hot = self.cumulative_shares.partition_point(|&share| share < quantile) as u64;
                match get_hot_role(hot) {
                    HotRole::Payroll => (hot, wallet),
                    HotRole::Pool if rng.random() => (hot, wallet),
                    HotRole::Pool | HotRole::Merchant => (wallet, hot),
                }
            }
            _ => (wallet, self.generate_wallet_number(rng)),
        };
        if from == to {
            return self.generate_leg(rng);
        }
        let octave_start = 1 << rng.random_range(0..AMOUNT_OCTAVE_COUNT);
        (from, to, rng.random_range(octave_start..2 * octave_start))
    }
}
