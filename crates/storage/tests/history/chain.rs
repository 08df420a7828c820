//! Seeded sequences of decided blocks: the model that the store is compared against.

use std::collections::BTreeSet;

use mergeledger_types::*;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

const START_MILLIS: u64 = 1_800_000_000_000;
const BLOCK_MILLIS: u64 = 200;

#[derive(Clone, Copy, Debug)]
pub enum IdKind {
    TimeOrdered,
    Skewed {
        offset_millis: i64,
    },
    Random,
    Counter,
    /// A counter in the low half.
    PrefixedCounter {
        prefix: u128,
    },
    /// Random below 2^64, so all have the same prefix.
    Narrow,
    /// Near 0 and `u128::MAX`.
    Extreme,
    /// Equal low halves, which a page search must not confuse.
    SharedLowHalf,
    /// Of one of the payments from 0 to `parent_count`, exclusive.
    Settlement {
        parent_count: u128,
        refusal_percent: u32,
    },
}

pub const ID_KINDS: [IdKind; 10] = [
    IdKind::TimeOrdered,
    IdKind::Skewed { offset_millis: 900 },
    IdKind::Skewed { offset_millis: 3_000 },
    IdKind::Skewed { offset_millis: -2_500 },
    IdKind::Skewed { offset_millis: -3_600_000 },
    IdKind::Random,
    IdKind::Counter,
    IdKind::Narrow,
    IdKind::Extreme,
    IdKind::SharedLowHalf,
];

pub struct Chain {
    /// Block `n` is at index `n - 1`.
    pub blocks: Vec<DecidedBlock>,
    random: SmallRng,
    used_ids: BTreeSet<PaymentId>,
}

impl Chain {
    pub fn new(seed: u64) -> Self {
        Self {
            blocks: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            used_ids: BTreeSet::new(),
        }
    }

    /// Mixes empty, small and multi-page blocks, and changes the kinds of IDs from time to time.
    pub fn generate_mixed(seed: u64, block_count: usize) -> Self {
        let mut chain = Self::new(seed);
        let mut kinds = vec![IdKind::TimeOrdered];
        for _ in 0..block_count {
            if chain.random.random_bool(0.2) {
                kinds = vec![*ID_KINDS.choose(&mut chain.random).unwrap(); 8];
                let minority_count = chain.random.random_range(0..4);
                kinds.extend(ID_KINDS.choose_multiple(&mut chain.random, minority_count));
                kinds.resize(kinds.len() * chain.random.random_range(1..3), IdKind::TimeOrdered);
            }
            let operation_count = *[0, 0, 1, 2, 5, 20, 70, 300].choose(&mut chain.random).unwrap();
            chain.push_block(operation_count, &kinds);
        }
        chain
    }

    pub fn get_last_block(&self) -> BlockNumber {
        BlockNumber(self.blocks.len() as u64)
    }

    pub fn get_block(&self, block: BlockNumber) -> &DecidedBlock {
        &self.blocks[block.0 as usize - 1]
    }

    pub fn push_block(&mut self, operation_count: usize, kinds: &[IdKind]) -> &DecidedBlock {
        let block = self.get_last_block() + 1;
        let millis = START_MILLIS + block.0 * BLOCK_MILLIS;
        let mut decided =
            DecidedBlock { block, timestamp_micros: millis * 1000, ..Default::default() };
        while decided.operations.len() < operation_count {
            let kind = *kinds.choose(&mut self.random).unwrap();
            if let IdKind::Settlement { parent_count, refusal_percent } = kind {
                self.push_refund(&mut decided, parent_count, refusal_percent);
                continue;
            }
            let id = self.generate_id(kind, millis);
            if !self.used_ids.insert(id) {
                continue;
            }
            if self.random.random_bool(0.02) {
                let account = Some(self.generate_account()).filter(|account| account.0 % 2 == 0);
                let refusal = Refusal { reason: RefusalReason::InsufficientFunds, account };
                decided.refusals.push((decided.operations.len() as u32, refusal));
            }
            decided.operations.push_operation(Operation { id, body: self.generate_body() });
        }
        self.blocks.push(decided);
        self.get_block(block)
    }

    fn push_refund(
        &mut self,
        decided: &mut DecidedBlock,
        parent_count: u128,
        refusal_percent: u32,
    ) {
        let parent = PaymentId(self.random.random_range(0..parent_count));
        let action = SettlementAction::create_refund(Some(1));
        let settlement = Settlement::new(parent, PaymentId(self.random.random()), action);
        let Operation { id, body } = settlement.into_operation();
        let refusal = (self.random.random_ratio(refusal_percent, 100))
            .then_some(Refusal { reason: RefusalReason::AccountFrozen, account: None });
        let (from, to) = (self.generate_account(), self.generate_account());
        let legs = [Leg { from, to, amount: 1, asset: AssetId(1) }];
        let actual_legs = refusal.is_none().then_some(&legs[..]);
        if self.used_ids.insert(id) {
            let (body, actor) = ((&body).into(), ActorId::NONE);
            decided.push_record(RecordView { id, body, refusal, actual_legs, actor });
        }
    }

    fn generate_id(&mut self, kind: IdKind, block_millis: u64) -> PaymentId {
        let bits: u128 = self.random.random();
        let millis = block_millis - self.random.random_range(0..2 * BLOCK_MILLIS);
        let create_timed_id = |millis: u64| u128::from(millis) << 80 | 7 << 76 | bits >> 52;
        PaymentId(match kind {
            IdKind::TimeOrdered => create_timed_id(millis),
            IdKind::Skewed { offset_millis } => {
                create_timed_id(millis.strict_add_signed(offset_millis))
            }
            IdKind::Random => bits,
            IdKind::Counter => self.used_ids.len() as u128 * 4 + bits % 64,
            IdKind::PrefixedCounter { prefix } => prefix << 64 | self.used_ids.len() as u128,
            IdKind::Narrow => bits >> 64,
            IdKind::Extreme => {
                let offset = (bits >> 1) % (self.used_ids.len() as u128 + 2);
                if bits.is_multiple_of(2) { offset } else { u128::MAX - offset }
            }
            IdKind::SharedLowHalf => create_timed_id(millis) >> 64 << 64,
            IdKind::Settlement { .. } => unreachable!("the ID derives from the body"),
        })
    }

    fn generate_account(&mut self) -> AccountId {
        AccountId(self.random.random_range(100_000_000_000..1_000_000_000_000))
    }

    fn generate_body(&mut self) -> Body {
        let (from, to, asset) = (self.generate_account(), self.generate_account(), AssetId(1));
        let amount = self.random.random_range(1..1_000_000);
        let leg = Leg { from, to, amount, asset };
        match self.random.random_range(0..100) {
            0 => Body::Cancel,
            1 => Body::Mint(SupplyChange {
                account: to,
                amount,
                asset,
                code: 3,
                reference: 9,
                memo: Default::default(),
            }),
            2 => {
                Body::CreateAccount { account: to, asset, limits: Limits::default(), reference: 1 }
            }
            3 => Body::Transfer {
                legs: vec![leg; 3].into(),
                code: 1,
                reference: u128::MAX,
                memo: Default::default(),
            },
            _ => leg.into(),
        }
    }
}

pub fn list_ids(block: &DecidedBlock) -> Vec<PaymentId> {
    block.operations.get_rows().iter().map(|row| row.id).collect()
}

pub fn list_records(block: &DecidedBlock) -> Vec<StoredOperation> {
    (0..block.operations.len()).map(|index| block.get_stored_operation(index)).collect()
}

/// Stands in for the ledger's state. Its length varies, and is sometimes zero.
pub fn create_checkpoint_bytes(block: BlockNumber) -> Vec<u8> {
    (0..block.0 % 7 * 211).map(|index| (index ^ block.0) as u8).collect()
}
