//! Blocks of single-leg payments between sparse 12-digit accounts, with 1% refusals.

use mergeledger_types::*;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

const START_MILLIS: u64 = 1_800_000_000_000;
const BLOCK_MILLIS: u64 = 200;

#[derive(Clone, Copy, clap::Args)]
pub struct WorkloadArguments {
    /// Per shard.
    #[arg(long, default_value_t = 5_000)]
    pub block_operation_count: usize,
    /// The share of UUIDv4 IDs. The others are UUIDv7.
    #[arg(long, default_value_t = 0)]
    random_percent: u32,
    /// The age of a UUIDv7 ID at its block is uniform below this.
    #[arg(long, default_value_t = 2 * BLOCK_MILLIS)]
    max_age_millis: u64,
    /// The share of UUIDv7 IDs whose clock is off by `--skew-millis`.
    #[arg(long, default_value_t = 0)]
    skewed_percent: u32,
    #[arg(long, default_value_t = -60_000, allow_negative_numbers = true)]
    skew_millis: i64,
    /// Adds this share of IDs from the previous block to each duplicate check.
    #[arg(long, default_value_t = 0)]
    duplicate_percent: usize,
    /// Generates account creations and mints instead of transfers.
    #[arg(long)]
    create_accounts: bool,
}

pub struct Workload {
    arguments: WorkloadArguments,
    random: SmallRng,
    previous_ids: Vec<Vec<PaymentId>>,
    sampled_ids: Vec<PaymentId>,
}

impl Workload {
    pub fn new(arguments: WorkloadArguments, shard_count: usize) -> Self {
        let previous_ids = vec![Vec::new(); shard_count];
        Self {
            arguments,
            random: SmallRng::seed_from_u64(1),
            previous_ids,
            sampled_ids: Vec::new(),
        }
    }

    /// Returns one ID of each block of shard 0.
    pub fn get_sampled_ids(&self) -> &[PaymentId] {
        &self.sampled_ids
    }

    /// Returns the block, and the IDs for its duplicate check: its own, then the duplicates.
    pub fn generate_block(
        &mut self,
        shard: usize,
        block: BlockNumber,
    ) -> (DecidedBlock, Vec<PaymentId>) {
        let millis = START_MILLIS + block.0 * BLOCK_MILLIS;
        let operation_count = self.arguments.block_operation_count;
        let mut decided =
            DecidedBlock { block, timestamp_micros: millis * 1000, ..Default::default() };
        decided.operations.reserve_rows(operation_count);
        let ids: Vec<PaymentId> = (0..operation_count).map(|_| self.generate_id(millis)).collect();
        for (index, &id) in (0..).zip(&ids) {
            decided.operations.push_operation(Operation { id, body: self.generate_body() });
            if self.random.random_ratio(1, 100) {
                let account = Some(self.generate_account());
                decided
                    .refusals
                    .push((index, Refusal { reason: RefusalReason::InsufficientFunds, account }));
            }
        }
        self.sampled_ids.extend(ids.first().filter(|_| shard == 0));
        let previous_ids = std::mem::replace(&mut self.previous_ids[shard], ids.clone());
        let duplicate_count = operation_count * self.arguments.duplicate_percent / 100;
        let duplicates = previous_ids.choose_multiple(&mut self.random, duplicate_count);
        (decided, ids.into_iter().chain(duplicates.copied()).collect())
    }

    fn generate_id(&mut self, block_millis: u64) -> PaymentId {
        let bits: u128 = self.random.random();
        if self.random.random_ratio(self.arguments.random_percent, 100) {
            return PaymentId(bits & !(0xf << 76) | 4 << 76);
        }
        let mut millis =
            block_millis - self.random.random_range(0..self.arguments.max_age_millis.max(1));
        if self.random.random_ratio(self.arguments.skewed_percent, 100) {
            millis = millis.saturating_add_signed(self.arguments.skew_millis);
        }
        PaymentId(u128::from(millis) << 80 | 7 << 76 | bits >> 52)
    }

    fn generate_account(&mut self) -> AccountId {
        AccountId(self.random.random_range(100_000_000_000..1_000_000_000_000))
    }

    fn generate_body(&mut self) -> Body {
        let (account, asset) = (self.generate_account(), AssetId(1));
        let amount = 1 + (self.random.random_range(0..1 << 20) >> self.random.random_range(0..20));
        if !self.arguments.create_accounts {
            Leg { from: account, to: self.generate_account(), amount, asset }.into()
        } else if self.random.random() {
            Body::CreateAccount { account, asset, limits: Limits::default(), reference: 0 }
        } else {
            Body::Mint(SupplyChange::new(account, amount, asset))
        }
    }
}
