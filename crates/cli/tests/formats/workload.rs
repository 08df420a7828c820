//! The operations of a data directory fixture: every kind, and every stored refusal.

use mergeledger_types::RefusalReason::*;
use mergeledger_types::*;

/// A chain of payments stays undecided until it is `contended` only if it spans many shards.
/// The fixtures of all versions share this count.
pub const SHARD_COUNT: ShardCount = ShardCount(72);
pub const START_UNIX_MILLIS: u64 = 1_767_225_600_000;
pub const ASSETS: [AssetId; 2] = [AssetId(1), AssetId(2)];

const SOURCE: u64 = 0;
const SINK: u64 = 1;
const LIMITED: u64 = 2;
const FROZEN: u64 = 3;
const OTHER_ASSET: u64 = 4;
const MISSING: u64 = 5;
const CHAIN_START: u64 = 100;

/// A body and its expected refusal.
pub type Case = (Body, Option<RefusalReason>);

/// Workloads with different `first_account` are independent.
pub struct Workload {
    pub first_account: u64,
}

impl Workload {
    pub fn create_setup(&self) -> Vec<Case> {
        let limits = Limits {
            floor: -50,
            ceiling: 100,
            debit_cap_per_block: Some(20),
            credit_cap_per_block: Some(30),
            ..Limits::default()
        };
        let frozen_limits = Limits { debits_frozen: true, ceiling: 10, ..Limits::default() };
        let mut setup = vec![
            self.create_account(SOURCE, ASSETS[0], Limits::default()),
            self.create_account(SINK, ASSETS[0], Limits::default()),
            self.create_account(LIMITED, ASSETS[0], limits),
            self.create_account(FROZEN, ASSETS[0], frozen_limits),
            self.create_account(OTHER_ASSET, ASSETS[1], Limits::default()),
            Body::Mint(self.create_supply_change(SOURCE, 1 << 40)),
        ];
        for account in CHAIN_START..=CHAIN_START + u64::from(SHARD_COUNT.0) {
            setup.push(self.create_account(account, ASSETS[0], Limits::default()));
            setup.push(Body::Mint(self.create_supply_change(account, 1)));
        }
        setup.into_iter().map(|body| (body, None)).collect()
    }

    /// Must follow the setup in a later block.
    pub fn create_cases(&self) -> Vec<Case> {
        let pay = |from, to, amount| Body::from(self.create_leg(from, to, amount));
        let update = |account, patch| Body::UpdateAccount { account: self.get_id(account), patch };
        let legs = [self.create_leg(SOURCE, SINK, 900), self.create_leg(LIMITED, SINK, 15)].into();
        let freeze = LimitsPatch { credits_frozen: Some(true), ..LimitsPatch::default() };
        let high_floor = LimitsPatch { floor: Some(1), ..LimitsPatch::default() };
        vec![
            (pay(SOURCE, SINK, 1250), None),
            (
                Body::Transfer { legs, code: 300, reference: u128::MAX, memo: Default::default() },
                None,
            ),
            (Body::Burn(self.create_supply_change(SOURCE, 77)), None),
            (update(OTHER_ASSET, freeze), None),
            (pay(SOURCE, MISSING, 1), Some(AccountNotFound)),
            (pay(OTHER_ASSET, SINK, 1), Some(AssetMismatch)),
            (pay(FROZEN, SINK, 1), Some(AccountFrozen)),
            (pay(SINK, SOURCE, 1 << 30), Some(InsufficientFunds)),
            (pay(SOURCE, FROZEN, 11), Some(CeilingExceeded)),
            (pay(LIMITED, SINK, 21), Some(DebitCapExceeded)),
            (pay(SOURCE, LIMITED, 31), Some(CreditCapExceeded)),
            (self.create_account(SINK, ASSETS[0], Limits::default()), Some(AccountExists)),
            (self.create_account(MISSING, AssetId(3), Limits::default()), Some(AssetNotFound)),
            (update(SINK, high_floor), Some(BalanceOutsideLimits)),
            (Body::Cancel, Some(Cancelled)),
        ]
    }

    /// The payment for a shard needs the only unit of two accounts, and shares one with the
    /// next. A pass decides only the start of the chain, so its end is deferred until `contended`.
    pub fn create_chain_link(&self, shard: ShardId) -> Body {
        // Owners grant in the order of the shards' reversed bits.
        let is_earlier = |other: &ShardId| other.0.reverse_bits() < shard.0.reverse_bits();
        let account = CHAIN_START + SHARD_COUNT.iter_shards().filter(is_earlier).count() as u64;
        let legs = [account, account + 1].map(|from| self.create_leg(from, SINK, 1));
        Body::create_transfer(legs)
    }

    pub fn create_plain_transfer(&self, amount: u64) -> Body {
        self.create_leg(SOURCE, SINK, amount).into()
    }

    fn get_id(&self, account: u64) -> AccountId {
        AccountId(self.first_account + account)
    }

    fn create_leg(&self, from: u64, to: u64, amount: u64) -> Leg {
        Leg { from: self.get_id(from), to: self.get_id(to), amount, asset: ASSETS[0] }
    }

    fn create_account(&self, account: u64, asset: AssetId, limits: Limits) -> Body {
        let reference = if account == LIMITED { u128::MAX - 1 } else { 0 };
        Body::CreateAccount { account: self.get_id(account), asset, limits, reference }
    }

    fn create_supply_change(&self, account: u64, amount: u64) -> SupplyChange {
        let account = self.get_id(account);
        SupplyChange {
            account,
            amount,
            asset: ASSETS[0],
            code: 4,
            reference: 5,
            memo: Default::default(),
        }
    }
}
