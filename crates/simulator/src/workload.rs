//! Generates operations on a few contended accounts, with repeated, conflicting and cancelled IDs.

use mergeledger_types::{
    AccountId, AccountOpening, AssetId, Body, Leg, Limits, LimitsPatch, MAX_AMOUNT, MAX_LEG_COUNT,
    MAX_MEMO_BYTES, Namespace, Operation, PaymentId, ShardCount, SupplyChange, Sweep,
};

use crate::period_workload::PeriodWorkload;
use crate::random::Random;
use crate::settlement_workload::SettlementWorkload;

/// Registered before the first operation.
pub const MAIN_ASSET: AssetId = AssetId(1);
/// Registered while operations run.
pub const LATE_ASSET: AssetId = AssetId(2);
/// With fewer shards, the passes of one block decide a whole burst.
const MIN_BURST_SHARD_COUNT: u16 = 8;

#[derive(Clone, Copy, Debug)]
enum OperationKind {
    Transfer,
    MultiLegTransfer,
    Mint,
    Burn,
    CreateAccount,
    UpdateAccount,
    /// An earlier operation, unchanged.
    Resend,
    /// An earlier ID with other content.
    Conflict,
    CancelKnown,
    /// An ID that no operation has used yet; a later conflict may.
    CancelUnknown,
    Invalid,
}

pub(crate) struct Workload {
    random: Random,
    /// Draws sweeps and memos, without shifting the other draws.
    variant_random: Random,
    sweep_probability: f64,
    memo_probability: f64,
    shard_count: ShardCount,
    accounts: Vec<AccountId>,
    /// With a debit cap of 1, and used only by bursts. Empty in most runs.
    capped_accounts: Vec<AccountId>,
    weights: Vec<(OperationKind, u64)>,
    max_amount: u64,
    limit_probability: f64,
    periods: Option<PeriodWorkload>,
    pub settlements: Option<SettlementWorkload>,
    random_id_probability: f64,
    /// Of new IDs and keys.
    pub namespace: Namespace,
    /// Every valid operation so far.
    issued: Vec<Operation>,
}

impl Workload {
    pub fn new(mut random: Random, shard_count: ShardCount) -> Self {
        use OperationKind::*;
        // Many accounts make tables grow, and checkpoints span several snapshot chunks.
        let max_account_count = random.choose_weighted(&[(14, 19), (300, 1)]);
        let mut accounts: Vec<_> = (0..random.draw_count(2..=max_account_count))
            .map(|_| AccountId(random.draw_u64()))
            .collect();
        if random.draw_bool(0.1) {
            accounts.extend([AccountId(0), AccountId(u64::MAX)]);
        }
        let max_weights = [
            (MultiLegTransfer, 60),
            (Mint, 15),
            (Burn, 8),
            (CreateAccount, 4),
            (UpdateAccount, 4),
            (Resend, 25),
            (Conflict, 6),
            (CancelKnown, 6),
            (CancelUnknown, 2),
            (Invalid, 1),
        ];
        let mut weights = vec![(Transfer, 40)];
        weights.extend(max_weights.map(|(kind, max)| (kind, random.draw_integer(0..=max))));
        let has_bursts = shard_count.0 >= MIN_BURST_SHARD_COUNT && random.draw_bool(0.6);
        let capped_count = if has_bursts { shard_count.0 + 1 } else { 0 };
        let mut variant_random = random.clone().fork();
        Self {
            sweep_probability: variant_random.choose_item(&[0.0, 0.0, 0.05, 0.4]),
            memo_probability: variant_random.choose_item(&[0.0, 0.0, 0.3]),
            variant_random,
            shard_count,
            accounts,
            capped_accounts: (0..capped_count).map(|_| AccountId(random.draw_u64())).collect(),
            weights,
            max_amount: random.choose_item(&[1, 10, 50, 200]),
            limit_probability: random.choose_item(&[0.0, 0.3, 0.8]),
            random_id_probability: random.choose_item(&[0.0, 0.05, 0.5, 1.0]),
            namespace: Namespace::default(),
            periods: None,
            settlements: None,
            issued: Vec::new(),
            random,
        }
    }

    pub fn add_period_limits(&mut self, random: Random) {
        self.periods = Some(PeriodWorkload::new(random, self.max_amount));
    }

    /// Adds holds, settlements and daily counts to a workload with period limits.
    pub fn add_settlements(&mut self, mut random: Random, has_legacy_transfers: bool) {
        self.periods.as_mut().expect("the workload has period limits").has_count_limits = true;
        // A hold of one unit has room for only one settlement.
        self.max_amount = self.max_amount.max(random.choose_item(&[1, 10, 10]));
        self.settlements = Some(SettlementWorkload::new(random, has_legacy_transfers));
    }

    /// Continues on a restored cluster, whose clock is at `unix_micros`.
    pub fn move_to_cluster(&mut self, unix_micros: u64) {
        self.periods.iter_mut().for_each(|periods| periods.start_unix_micros = unix_micros);
        self.settlements.iter_mut().for_each(SettlementWorkload::clear_events);
    }

    /// Returns the creations of most accounts, and the mints that fund them.
    pub fn create_setup_operations(&mut self, unix_millis: u64) -> [Vec<Operation>; 2] {
        let accounts = self.accounts[..(self.accounts.len() * 3 / 4).max(2)].to_vec();
        let mut operations = [Vec::new(), Vec::new()];
        for account in accounts {
            let (asset, amount) = (MAIN_ASSET, self.random.draw_integer(1..=self.max_amount * 10));
            let limits = self.draw_limits();
            let creation = Body::CreateAccount { account, asset, limits, reference: 0 };
            let mint = Body::Mint(SupplyChange::new(account, amount, asset));
            for (list, body) in operations.iter_mut().zip([creation, mint]) {
                list.push(Operation { id: self.draw_new_id(unix_millis), body });
            }
        }
        for account in self.capped_accounts.clone() {
            let limits =
                Limits { floor: -(1 << 30), debit_cap_per_block: Some(1), ..Limits::default() };
            let body = Body::CreateAccount { account, asset: MAIN_ASSET, limits, reference: 0 };
            operations[0].push(Operation { id: self.draw_new_id(unix_millis), body });
        }
        self.issued.extend(operations.iter().flatten().cloned());
        operations
    }

    /// Sometimes returns a batch of which several payments are deferred: the payment of the `i`th shard
    /// in the grant order needs the whole debit caps of accounts `i` and `i + 1`. Each holds the grant
    /// that its successor lacks, so a pass decides only the first two undecided payments.
    pub fn draw_capped_burst(&mut self, unix_millis: u64) -> Option<Vec<Operation>> {
        if self.capped_accounts.is_empty() || !self.random.draw_bool(0.25) {
            return None;
        }
        let mut sources = self.capped_accounts.clone();
        self.random.shuffle_items(&mut sources);
        let (to, shard_count) = (sources.pop()?, self.shard_count);
        let create_leg = |index: usize| Leg {
            from: sources[index % sources.len()],
            to,
            amount: 1,
            asset: MAIN_ASSET,
        };
        let mut operations = Vec::new();
        let mut shards: Vec<_> = shard_count.iter_shards().collect();
        shards.sort_by_key(|shard| shard.0.reverse_bits());
        for (index, shard) in shards.into_iter().enumerate() {
            let mut ids = std::iter::repeat_with(|| self.draw_new_id(unix_millis));
            let id = ids.find(|&id| shard_count.get_payment_shard(id) == shard)?;
            let legs = (index..).take(2).map(create_leg);
            operations.push(Operation { id, body: Body::create_transfer(legs) });
        }
        self.issued.extend_from_slice(&operations);
        Some(operations)
    }

    pub fn draw_operation(&mut self, unix_millis: u64) -> Operation {
        if let Some(settlement) = self.draw_settlement() {
            return settlement;
        }
        let kind = self.random.choose_weighted(&self.weights);
        let new_id = self.draw_new_id(unix_millis);
        let operation = match (kind, self.draw_issued_operation()) {
            (OperationKind::Resend, Some(operation)) => return operation,
            (OperationKind::Conflict, Some(Operation { id, .. })) => {
                Operation { id, body: self.draw_body(OperationKind::Transfer) }
            }
            (OperationKind::CancelKnown, Some(Operation { id, .. })) => {
                Operation { id, body: Body::Cancel }
            }
            _ => {
                let body = self.draw_body(kind);
                let body = match &mut self.settlements {
                    Some(settlements) => settlements.convert_to_hold(body, unix_millis),
                    None => body,
                };
                Operation { id: new_id, body }
            }
        };
        if operation.body.validate().is_ok() {
            self.issued.push(operation.clone());
        }
        operation
    }

    fn draw_settlement(&mut self) -> Option<Operation> {
        self.settlements.as_ref()?;
        let (other, legs) = (self.draw_issued_operation()?, [(); 3].map(|()| self.draw_leg()));
        self.settlements.as_mut()?.draw_settlement(other, legs, &self.namespace)
    }

    /// Returns distinct accounts, often all of them.
    pub fn draw_accounts(&mut self) -> Vec<AccountId> {
        let mut accounts = self.accounts.clone();
        if self.random.draw_bool(0.7) {
            self.random.shuffle_items(&mut accounts);
            accounts.truncate(self.random.draw_count(1..=3));
        }
        accounts
    }

    /// Returns IDs to look up, most of which have been submitted.
    pub fn draw_payment_ids(&mut self) -> Vec<PaymentId> {
        let id_count = self.random.draw_count(1..=4);
        let draw_id = |_| match self.draw_issued_operation() {
            Some(operation) if self.random.draw_bool(0.9) => operation.id,
            _ => PaymentId(self.random.draw_u128()),
        };
        let mut ids = Vec::from_iter((0..id_count).map(draw_id));
        if let Some(settlements) = &mut self.settlements {
            ids.iter_mut().for_each(|id| *id = settlements.vary_lookup_id(*id));
        }
        ids
    }

    /// Draws from the last few operations, which may be in flight, or from all.
    fn draw_issued_operation(&mut self) -> Option<Operation> {
        let last_index = self.issued.len().checked_sub(1)?;
        let first_index = if self.random.draw_bool(0.5) { last_index.saturating_sub(8) } else { 0 };
        Some(self.issued[self.random.draw_count(first_index..=last_index)].clone())
    }

    fn draw_new_id(&mut self, unix_millis: u64) -> PaymentId {
        let bits = self.random.draw_u128();
        let is_random = self.random.draw_bool(self.random_id_probability);
        let id = if is_random { bits } else { u128::from(unix_millis) << 80 | bits >> 48 };
        self.namespace.derive_ledger_id(PaymentId(id))
    }

    /// Turns some transfers into sweeps, and gives some payments a memo.
    fn draw_body(&mut self, kind: OperationKind) -> Body {
        let mut body = self.draw_base_body(kind);
        let random = &mut self.variant_random;
        if let Body::Transfer { legs, .. } = &body
            && random.draw_bool(self.sweep_probability)
        {
            let [keep, max_amount] = [4, 2].map(|scale| {
                random.draw_bool(0.5).then(|| random.draw_integer(0..=self.max_amount * scale))
            });
            let sweep = Sweep::new(legs[0].from, legs[0].to, legs[0].asset);
            body = Body::Sweep(Sweep { keep: keep.unwrap_or(0), max_amount, ..sweep });
        }
        if let Body::Transfer { memo, .. }
        | Body::Mint(SupplyChange { memo, .. })
        | Body::Burn(SupplyChange { memo, .. })
        | Body::Sweep(Sweep { memo, .. }) = &mut body
            && random.draw_bool(self.memo_probability)
        {
            *memo = "\u{e4}".repeat(random.draw_count(1..=MAX_MEMO_BYTES / 2)).into();
        }
        body
    }

    fn draw_base_body(&mut self, kind: OperationKind) -> Body {
        match kind {
            OperationKind::MultiLegTransfer => {
                let leg_count = self
                    .random
                    .draw_log_uniform(1..=MAX_LEG_COUNT as u64)
                    .min(self.random.draw_integer(2..=MAX_LEG_COUNT as u64));
                let legs = (0..leg_count).map(|_| self.draw_leg()).collect();
                Body::Transfer {
                    legs,
                    code: 7,
                    reference: self.random.draw_u128(),
                    memo: Default::default(),
                }
            }
            OperationKind::Mint => Body::Mint(self.draw_supply_change()),
            OperationKind::Burn => Body::Burn(self.draw_supply_change()),
            OperationKind::CreateAccount => self.draw_creation(),
            OperationKind::UpdateAccount => Body::UpdateAccount {
                account: self.random.choose_item(&self.accounts),
                patch: self.draw_patch(),
            },
            OperationKind::CancelUnknown => Body::Cancel,
            OperationKind::Invalid => Leg { amount: 0, ..self.draw_leg() }.into(),
            _ => self.draw_leg().into(),
        }
    }

    fn draw_leg(&mut self) -> Leg {
        let account_count = self.accounts.len();
        // The minimum of two draws makes the first accounts hot.
        let [first, second] = [(); 2].map(|()| self.random.draw_count(0..=account_count - 1));
        let hot_index = first.min(second);
        let other_index =
            (hot_index + self.random.draw_count(1..=account_count - 1)) % account_count;
        let mut pair = [self.accounts[hot_index], self.accounts[other_index]];
        self.random.shuffle_items(&mut pair);
        Leg { from: pair[0], to: pair[1], amount: self.draw_amount(), asset: self.draw_asset() }
    }

    fn draw_supply_change(&mut self) -> SupplyChange {
        let Leg { to: account, amount, asset, .. } = self.draw_leg();
        SupplyChange::new(account, amount, asset)
    }

    fn draw_amount(&mut self) -> u64 {
        let max_amount = if self.random.draw_bool(0.002) { MAX_AMOUNT } else { self.max_amount };
        self.random.draw_integer(1..=max_amount)
    }

    fn draw_asset(&mut self) -> AssetId {
        if self.random.draw_bool(0.02) { LATE_ASSET } else { MAIN_ASSET }
    }

    fn draw_creation(&mut self) -> Body {
        let id = self.random.choose_item(&self.accounts);
        let asset = if self.random.draw_bool(0.3) { LATE_ASSET } else { MAIN_ASSET };
        let (limits, reference) = (self.draw_limits(), self.random.draw_u128());
        if self.random.draw_bool(0.5) {
            return Body::CreateAccount { account: id, asset, limits, reference };
        }
        let balance =
            self.random.draw_integer(0..=self.max_amount * 2) as i64 - self.max_amount as i64;
        let balance = balance.clamp(limits.floor, limits.ceiling);
        Body::OpenAccount(AccountOpening { id, asset, balance, limits, reference })
    }

    fn draw_limits(&mut self) -> Limits {
        let patch = self.draw_patch();
        Limits::default().apply_patch(&LimitsPatch {
            debits_frozen: None,
            credits_frozen: None,
            ..patch
        })
    }

    fn draw_patch(&mut self) -> LimitsPatch {
        let mut draw_bound = |scale: u64| {
            let bound = self.random.draw_integer(0..=self.max_amount * scale);
            self.random.draw_bool(self.limit_probability).then_some(bound)
        };
        let (floor, ceiling) = (draw_bound(4), draw_bound(30));
        let (debit_cap, credit_cap) = (draw_bound(5), draw_bound(5));
        let mut draw_freeze = || self.random.draw_bool(0.5).then(|| self.random.draw_bool(0.25));
        LimitsPatch {
            floor: floor.map(|bound| -(bound as i64)),
            ceiling: ceiling.map(|bound| bound as i64),
            debit_cap_per_block: Some(debit_cap),
            credit_cap_per_block: Some(credit_cap),
            debits_frozen: draw_freeze(),
            credits_frozen: draw_freeze(),
            periods: self.periods.as_mut().map(PeriodWorkload::draw_patch).unwrap_or_default(),
        }
    }
}
