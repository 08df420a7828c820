//! Seeded random ledgers with few accounts, tight limits and repeated IDs.

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::operations::*;
use crate::reference::Reference;
use crate::row::{Clock, Row};

pub const HOUR_MICROS: u64 = 3_600_000_000;
/// 2028-03-01T00:00:00Z, which follows a leap day.
pub const MONTH_START_MICROS: u64 = 1_835_481_600_000_000;

pub struct Scenario {
    shard_count: u16,
    /// Applies from `first_netting_block` on.
    pub rules_version: RulesVersion,
    first_netting_block: BlockNumber,
    clock: Clock,
    /// Ends with enough empty blocks to decide every deferred payment.
    pub blocks: Vec<Vec<Operation>>,
}

impl Scenario {
    pub fn create_row(&self) -> Row {
        let mut row = Row::new(self.shard_count).use_rules_version(self.rules_version);
        row.first_netting_block = self.first_netting_block;
        row.clock = self.clock;
        row
    }

    pub fn create_reference(&self) -> Reference {
        let mut reference =
            Reference::new(ShardCount(self.shard_count), self.first_netting_block, self.clock);
        reference.names_debits_first = self.rules_version >= RulesVersion::PROTOCOL_6;
        reference.rules_version = self.rules_version;
        reference
    }
}

struct Generator {
    rng: StdRng,
    account_count: u64,
    /// Caps every account on both sides below its demand, which makes blocks defer payments.
    is_saturated: bool,
    has_sweeps: bool,
    /// The probability of each irregular value: a missing account, another asset, a huge amount.
    outlier_probability: f64,
    period_cap_probability: f64,
    /// Only the latest rules count payments.
    has_counts: bool,
    submitted: Vec<Operation>,
}

pub fn generate_scenario(seed: u64) -> Scenario {
    let interval_micros = [1, 7, 24, 250][(seed % 4) as usize] * HOUR_MICROS;
    let clock = Clock { origin_micros: MONTH_START_MICROS - 6 * interval_micros, interval_micros };
    generate_blocks(seed, [0.0, 0.2, 0.7][(seed % 3) as usize], seed % 5 < 3, seed % 7 < 3, clock)
}

/// Has only operations that the releases up to 0.4.0 can execute.
pub fn generate_released_scenario(seed: u64) -> Scenario {
    generate_blocks(seed, 0.0, false, false, Clock::DEFAULT)
}

/// Has count limits, which release 0.5.0 also accepted under the rules of earlier releases.
pub fn generate_count_limit_scenario(seed: u64, rules_version: RulesVersion) -> Scenario {
    let probability = [0.05, 0.2, 0.7][(seed % 3) as usize];
    let scenario = generate_blocks(seed, probability, seed % 5 < 2, true, Clock::DEFAULT);
    Scenario { rules_version, first_netting_block: BlockNumber(0), ..scenario }
}

fn generate_blocks(
    seed: u64,
    period_cap_probability: f64,
    has_sweeps: bool,
    has_counts: bool,
    clock: Clock,
) -> Scenario {
    let mut rng = StdRng::seed_from_u64(seed);
    let shard_count = *[1, 2, 5, 16, 40].choose(&mut rng).unwrap();
    let (account_count, block_size) =
        *[(3, 20), (6, 40), (10, 100), (20, 500), (400, 400)].choose(&mut rng).unwrap();
    let outlier_probability = *[0.0, 0.02, 0.2].choose(&mut rng).unwrap();
    let is_saturated = account_count == 20;
    let outlier_probability = if is_saturated { 0.0 } else { outlier_probability };
    let period_cap_probability = if is_saturated { 0.0 } else { period_cap_probability };
    let mut generator = Generator {
        rng,
        account_count,
        is_saturated,
        has_sweeps,
        outlier_probability,
        period_cap_probability,
        has_counts,
        submitted: Vec::new(),
    };
    let opening_block = (0..account_count).flat_map(|account| {
        let bodies = [
            generator.generate_creation(account),
            build_mint(account, generator.rng.random_range(1..200)),
        ];
        bodies.map(|body| build_operation(generator.rng.random(), body))
    });
    let mut blocks = vec![opening_block.collect()];
    for _ in 0..7 {
        let operation_count = generator.rng.random_range(0..block_size);
        let mut block =
            Vec::from_iter((0..operation_count).map(|_| generator.generate_operation()));
        if generator.rng.random() {
            block.extend(generator.generate_chain(ShardCount(shard_count)));
        }
        blocks.push(block);
    }
    blocks.extend(vec![Vec::new(); mergeledger_executor::MAX_AGE.into()]);
    let rules_version = RulesVersion(
        generator.rng.random_range(2..=if has_sweeps { RulesVersion::LATEST.0 } else { 3 }),
    );
    let first_netting_block = BlockNumber(*[0, 0, 5, u64::MAX].choose(&mut generator.rng).unwrap());
    let (rules_version, first_netting_block) = match has_counts && period_cap_probability > 0.0 {
        true => (RulesVersion::LATEST, BlockNumber(0)),
        false => (rules_version, first_netting_block),
    };
    Scenario { shard_count, rules_version, first_netting_block, clock, blocks }
}

impl Generator {
    /// Returns a payment for each shard in grant order, which needs all funds of two new accounts
    /// and shares one of them with its successor. A pass decides only the start of such a chain, so
    /// the block defers the rest of a long one.
    fn generate_chain(&mut self, shard_count: ShardCount) -> Vec<Operation> {
        let (sink, amount) = (self.rng.random_range(1 << 20..1 << 60), self.rng.random_range(1..9));
        let open_account = |account| {
            let (id, balance, limits) = (AccountId(account), amount as i64, Limits::default());
            let account = AccountOpening { id, asset: ASSET, balance, limits, reference: 0 };
            build_operation(self.rng.random(), Body::OpenAccount(account))
        };
        let accounts = sink..sink + u64::from(shard_count.0) + 2;
        let mut operations = Vec::from_iter(accounts.map(open_account));
        let mut shards = Vec::from_iter(shard_count.iter_shards());
        shards.sort_by_key(|shard| shard.0.reverse_bits());
        for (account, shard) in (sink + 1..).zip(shards) {
            let id = std::iter::repeat_with(|| self.rng.random())
                .find(|&id| shard_count.get_payment_shard(PaymentId(id)) == shard);
            let other_payee = self.rng.random_range(0..self.account_count);
            let payee = if self.rng.random_bool(0.1) { other_payee } else { sink };
            let body = build_transfer(&[(account, sink, amount), (account + 1, payee, amount)]);
            self.submitted.push(build_operation(id.unwrap(), body));
            operations.extend(self.submitted.last().cloned());
        }
        operations
    }

    fn generate_operation(&mut self) -> Operation {
        let recent_operations = &self.submitted[self.submitted.len().saturating_sub(100)..];
        let earlier = recent_operations.choose(&mut self.rng).cloned();
        let operation = match (self.rng.random_range(0..25), earlier) {
            (0 | 1, Some(earlier)) => earlier,
            (2, Some(earlier)) => Operation { id: earlier.id, body: self.generate_body() },
            (3, Some(earlier)) => Operation { id: earlier.id, body: Body::Cancel },
            (4, _) => build_operation(self.rng.random(), Body::Cancel),
            _ => build_operation(self.rng.random(), self.generate_body()),
        };
        self.submitted.push(operation.clone());
        operation
    }

    fn generate_body(&mut self) -> Body {
        let is_outlier = self.is_outlier();
        let account = self.rng.random_range(0..self.account_count + 2 * u64::from(is_outlier));
        match self.rng.random_range(0..30) {
            0 => self.generate_creation(account),
            1 => Body::UpdateAccount { account: AccountId(account), patch: self.generate_patch() },
            2..=4 => Body::Mint(build_supply_change(
                account,
                self.generate_amount(),
                self.generate_asset(),
            )),
            5 => Body::Burn(build_supply_change(
                account,
                self.generate_amount(),
                self.generate_asset(),
            )),
            6..=9 if self.has_sweeps => {
                let Leg { from, to, amount, asset } = self.generate_leg();
                let keep = if self.rng.random() { self.generate_amount() } else { 0 };
                let max_amount = self.rng.random_bool(0.7).then_some(amount - 1);
                Body::Sweep(Sweep { keep, max_amount, ..Sweep::new(from, to, asset) })
            }
            _ => {
                let memo = if self.has_sweeps && self.is_outlier() { "memo" } else { "" }.into();
                let leg_count = *[1, 1, 1, 2, 2, 3, 4].choose(&mut self.rng).unwrap();
                let legs = (0..leg_count).map(|_| self.generate_leg()).collect();
                Body::Transfer { legs, code: self.is_outlier().into(), reference: 0, memo }
            }
        }
    }

    fn generate_leg(&mut self) -> Leg {
        let account_count = self.account_count + u64::from(self.is_outlier());
        let from = self.rng.random_range(0..account_count);
        let to = (from + self.rng.random_range(1..account_count)) % account_count;
        Leg {
            from: AccountId(from),
            to: AccountId(to),
            amount: self.generate_amount(),
            asset: self.generate_asset(),
        }
    }

    fn generate_creation(&mut self, account: u64) -> Body {
        let limits = Limits::default().apply_patch(&self.generate_patch());
        let reference = if self.rng.random() { self.rng.random() } else { 0 };
        let (id, asset) = (AccountId(account), self.generate_asset());
        if self.rng.random_ratio(3, 4) {
            return Body::CreateAccount { account: id, asset, limits, reference };
        }
        let balance = self.rng.random_range(-50..=50).clamp(limits.floor, limits.ceiling);
        Body::OpenAccount(AccountOpening { id, asset, balance, limits, reference })
    }

    fn generate_patch(&mut self) -> LimitsPatch {
        if self.is_saturated {
            let cap = Some(Some(self.rng.random_range(150..250)));
            return LimitsPatch {
                floor: Some(-10_000),
                debit_cap_per_block: cap,
                credit_cap_per_block: cap,
                ..LimitsPatch::default()
            };
        }
        let floor = if self.is_outlier() { -i64::MAX } else { self.rng.random_range(-300..=0) };
        let ceiling = if self.is_outlier() { i64::MAX } else { self.rng.random_range(0..600) };
        let caps =
            [(); 2].map(|()| self.rng.random_bool(0.8).then_some(self.rng.random_range(0..150)));
        let freezes = [self.is_outlier(), self.is_outlier()];
        LimitsPatch {
            floor: self.rng.random_bool(0.5).then_some(floor),
            ceiling: self.rng.random_bool(0.3).then_some(ceiling),
            debit_cap_per_block: self.rng.random_bool(0.6).then_some(caps[0]),
            credit_cap_per_block: self.rng.random_bool(0.6).then_some(caps[1]),
            debits_frozen: self.rng.random_bool(0.5).then_some(freezes[0]),
            credits_frozen: self.rng.random_bool(0.5).then_some(freezes[1]),
            periods: self.generate_period_patch(),
        }
    }

    fn generate_period_patch(&mut self) -> PeriodLimitsPatch {
        if self.period_cap_probability == 0.0 {
            return PeriodLimitsPatch::default();
        }
        let [debit_count_per_day, credit_count_per_day] = [(); 2].map(|()| {
            let is_set = self.has_counts && self.rng.random_bool(self.period_cap_probability);
            is_set.then(|| self.rng.random_bool(0.8).then(|| self.rng.random_range(0..12)))
        });
        let mut generate_cap = |max_cap| {
            let cap = if self.is_outlier() { u64::MAX } else { self.rng.random_range(0..max_cap) };
            let cap = self.rng.random_bool(0.8).then_some(cap);
            self.rng.random_bool(self.period_cap_probability).then_some(cap)
        };
        PeriodLimitsPatch {
            debit_cap_per_day: generate_cap(300),
            credit_cap_per_day: generate_cap(300),
            debit_cap_per_month: generate_cap(600),
            credit_cap_per_month: generate_cap(600),
            utc_offset_seconds: self
                .rng
                .random_bool(0.6)
                .then(|| self.rng.random_range(-23..=23) * 3600),
            debit_count_per_day,
            credit_count_per_day,
        }
    }

    fn generate_amount(&mut self) -> u64 {
        if self.is_outlier() {
            MAX_AMOUNT >> self.rng.random_range(0..3)
        } else {
            self.rng.random_range(1..40)
        }
    }

    fn generate_asset(&mut self) -> AssetId {
        if self.is_outlier() {
            *[OTHER_ASSET, OTHER_ASSET, UNREGISTERED_ASSET].choose(&mut self.rng).unwrap()
        } else {
            ASSET
        }
    }

    fn is_outlier(&mut self) -> bool {
        self.rng.random_bool(self.outlier_probability)
    }
}
