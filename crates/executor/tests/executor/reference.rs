//! The ledger rules on one machine, with no messages, ordered maps and 128-bit arithmetic.

use std::{cmp::Reverse, collections::BTreeMap};

use mergeledger_executor::MAX_AGE;
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{RefusalReason::*, *};

use crate::operations::UNREGISTERED_ASSET;
use crate::period_reference::{add_usage, advance_usage, compute_remainder};
use crate::row::Clock;

/// Account, whether the side is credit, and asset.
pub type Key = (AccountId, bool, AssetId);
pub type Amounts = BTreeMap<Key, u128>;

/// Age, tier and shard order.
pub type Priority = (Reverse<u8>, u32, u64);

#[derive(Clone)]
pub struct Payment {
    pub operation: Operation,
    pub age: u8,
    pub tier: u32,
}

pub struct Reference {
    shard_count: ShardCount,
    first_netting_block: BlockNumber,
    pub names_debits_first: bool,
    /// Applies from `first_netting_block` on.
    pub rules_version: RulesVersion,
    clock: Clock,
    pub block: BlockNumber,
    /// The IDs that the newest block decided. With netting, a serial ledger agrees in this order.
    pub serial_order: Vec<PaymentId>,
    pub accounts: BTreeMap<AccountId, Account>,
    pub history: BTreeMap<PaymentId, StoredOperation>,
    /// Each with its age.
    pub deferred: Vec<(Operation, u8)>,
}

pub fn get_deltas(body: &Body) -> Amounts {
    let mut deltas = Amounts::new();
    let mut add_delta = |key, amount: u64| *deltas.entry(key).or_default() += u128::from(amount);
    match body {
        Body::Transfer { legs, .. } => legs.iter().for_each(|leg| {
            add_delta((leg.from, false, leg.asset), leg.amount);
            add_delta((leg.to, true, leg.asset), leg.amount);
        }),
        Body::Mint(mint) => add_delta((mint.account, true, mint.asset), mint.amount),
        Body::Burn(burn) => add_delta((burn.account, false, burn.asset), burn.amount),
        _ => {}
    }
    deltas
}

/// Returns each upper bound on a key's gross amount in a block, in the order of refusal reasons.
pub fn get_bounds(
    accounts: &BTreeMap<AccountId, Account>,
    (id, is_credit, asset): Key,
) -> Vec<(u128, RefusalReason)> {
    let Some(account) = accounts.get(&id) else { return vec![(0, AccountNotFound)] };
    let (balance, limits) = (i128::from(account.balance), account.limits);
    // The lower cap is first, and that of a period if they are equal.
    let list_bounds = |headroom, cap: Option<u64>, reason| {
        let remainder = compute_remainder(account, is_credit).unwrap_or(u128::MAX);
        let mut bounds = vec![
            headroom,
            (remainder, PeriodCapExceeded),
            (cap.map_or(u128::MAX, u128::from), reason),
        ];
        bounds[1..].sort_by_key(|bound| bound.0);
        bounds
    };
    if account.asset != asset {
        vec![(0, AssetMismatch)]
    } else if (is_credit && limits.credits_frozen) || (!is_credit && limits.debits_frozen) {
        vec![(0, AccountFrozen)]
    } else if is_credit {
        let headroom = u128::try_from(i128::from(limits.ceiling) - balance).unwrap();
        list_bounds((headroom, CeilingExceeded), limits.credit_cap_per_block, CreditCapExceeded)
    } else {
        let headroom = u128::try_from(balance - i128::from(limits.floor)).unwrap();
        list_bounds((headroom, InsufficientFunds), limits.debit_cap_per_block, DebitCapExceeded)
    }
}

impl Reference {
    pub fn new(shard_count: ShardCount, first_netting_block: BlockNumber, clock: Clock) -> Self {
        let (block, serial_order, accounts, history, deferred) = Default::default();
        Self {
            shard_count,
            first_netting_block,
            names_debits_first: true,
            rules_version: RulesVersion::LATEST,
            clock,
            block,
            serial_order,
            accounts,
            history,
            deferred,
        }
    }

    /// Returns a result per operation; `None` is a first commit.
    pub fn execute_block(&mut self, operations: &[Operation]) -> Vec<Option<OperationResult>> {
        self.block = self.block + 1;
        self.serial_order.clear();
        let mut admitted = std::mem::take(&mut self.deferred);
        let mut is_first = vec![false; operations.len()];
        let mut indices: Vec<usize> = (0..operations.len()).collect();
        indices.sort_by_key(|&index| operations[index].body == Body::Cancel);
        for index in indices {
            let id = operations[index].id;
            is_first[index] =
                !self.history.contains_key(&id) && admitted.iter().all(|entry| entry.0.id != id);
            admitted.extend(is_first[index].then(|| (operations[index].clone(), 0)));
        }
        admitted
            .sort_by_key(|(operation, age)| (Reverse(*age), self.get_shard_rank(operation, false)));

        let sweeps = admitted.extract_if(.., |entry| matches!(entry.0.body, Body::Sweep(_)));
        let sweeps = Vec::from_iter(sweeps.map(|entry| entry.0));
        let (payments, mut others): (Vec<_>, Vec<_>) =
            admitted.into_iter().partition(|entry| !get_deltas(&entry.0.body).is_empty());
        if self.block >= self.first_netting_block {
            others.sort_by_key(|(operation, _)| {
                let is_update = matches!(operation.body, Body::UpdateAccount { .. });
                (self.get_shard_rank(operation, false), is_update.then_some(operation.id))
            });
        }
        let mut previous_accounts = self.accounts.clone();
        for (operation, _) in others {
            let refusal = self.apply_non_payment(&operation.body);
            let created = operation.body.get_created_account().filter(|_| refusal.is_none());
            previous_accounts.extend(created.map(|account| (account.id, account)));
            if let (Body::UpdateAccount { account: id, .. }, None) = (&operation.body, refusal)
                && self.has_protocol_6_rules()
            {
                let account = self.accounts.get_mut(id).unwrap();
                advance_usage(account, previous_accounts.get(id), self.clock.get_time(self.block));
                previous_accounts.insert(*id, *account);
            }
            self.record_outcome(operation, refusal);
        }
        for (id, account) in &mut self.accounts {
            advance_usage(account, previous_accounts.get(id), self.clock.get_time(self.block));
        }
        let mut used = Amounts::new();
        let mut payments = payments
            .into_iter()
            .map(|(operation, age)| Payment { operation, age, tier: 0 })
            .collect();
        let pass_count = if self.block < self.first_netting_block { 3 } else { 4 };
        for pass in 0..pass_count {
            payments = if self.block < self.first_netting_block {
                self.execute_version1_pass(payments, &mut used)
            } else {
                self.execute_netting_pass(payments, &mut used, pass == 0)
            };
        }
        for Payment { operation, age, .. } in payments {
            match age {
                MAX_AGE => self
                    .record_outcome(operation, Some(Refusal { reason: Contended, account: None })),
                _ => self.deferred.push((operation, age + 1)),
            }
        }
        self.apply_amounts(&used);
        self.execute_sweeps(sweeps, &used);
        operations
            .iter()
            .zip(is_first)
            .map(|(operation, is_first)| self.get_result(operation, is_first))
            .collect()
    }

    pub fn has_protocol_6_rules(&self) -> bool {
        self.rules_version >= RulesVersion::PROTOCOL_6 && self.block >= self.first_netting_block
    }

    pub fn get_priority(&self, operation: &Operation, age: u8, tier: u32) -> Priority {
        (Reverse(age), tier, self.get_shard_rank(operation, self.block >= self.first_netting_block))
    }

    pub fn get_shard_rank(&self, operation: &Operation, is_interleaved: bool) -> u64 {
        let count = u64::from(self.shard_count.0);
        let rotation = xxhash_rust::xxh3::xxh3_64(&self.block.0.to_le_bytes()) % count;
        let shard = u64::from(self.shard_count.get_payment_shard(operation.id).0);
        let get_position = |index: u64| if is_interleaved { index.reverse_bits() } else { index };
        get_position(shard).wrapping_sub(get_position(rotation))
    }

    pub fn record_outcome(&mut self, operation: Operation, refusal: Option<Refusal>) {
        let outcome = Outcome::new(self.block, refusal);
        self.serial_order.push(operation.id);
        self.history.insert(operation.id, StoredOperation::new(operation, outcome));
    }

    fn apply_non_payment(&mut self, body: &Body) -> Option<Refusal> {
        let create_refusal = |reason, account| Some(Refusal { reason, account: Some(account) });
        if let Some(account) = body.get_created_account() {
            if account.asset == UNREGISTERED_ASSET {
                return create_refusal(AssetNotFound, account.id);
            }
            if self.accounts.contains_key(&account.id) {
                return create_refusal(AccountExists, account.id);
            }
            self.accounts.insert(account.id, account);
            return None;
        }
        match *body {
            Body::UpdateAccount { account: id, patch } => {
                let Some(account) = self.accounts.get_mut(&id) else {
                    return create_refusal(AccountNotFound, id);
                };
                let limits = account.limits.apply_patch(&patch);
                if account.balance < limits.floor || account.balance > limits.ceiling {
                    return create_refusal(BalanceOutsideLimits, id);
                }
                account.limits = limits;
                None
            }
            _ => Some(Refusal { reason: Cancelled, account: None }),
        }
    }

    fn get_unused_allowance(&self, key: Key, used: &Amounts) -> u128 {
        get_bounds(&self.accounts, key).into_iter().min().unwrap().0 - used.get(&key).unwrap_or(&0)
    }

    /// Returns each demand's grant, and whether it is short.
    fn compute_grants(
        &self,
        payments: &[Payment],
        used: &Amounts,
    ) -> BTreeMap<(Priority, Key), (u128, bool)> {
        let mut demands = BTreeMap::<_, Vec<u128>>::new();
        for Payment { operation, age, tier } in payments {
            for (key, amount) in get_deltas(&operation.body) {
                demands
                    .entry((self.get_priority(operation, *age, *tier), key))
                    .or_default()
                    .push(amount);
            }
        }
        let (mut grants, mut taken) = (BTreeMap::new(), used.clone());
        for ((priority, key), amounts) in demands {
            let (remaining, total) = (self.get_unused_allowance(key, &taken), amounts.iter().sum());
            let is_skipped = amounts.iter().all(|&amount| amount > remaining);
            let grant = if is_skipped { 0 } else { remaining.min(total) };
            grants.insert((priority, key), (grant, grant < total));
            *taken.entry(key).or_default() += grant;
        }
        grants
    }

    /// Returns the undecided payments.
    fn execute_version1_pass(
        &mut self,
        payments: Vec<Payment>,
        used: &mut Amounts,
    ) -> Vec<Payment> {
        let mut grants = self.compute_grants(&payments, used);
        let mut excluded = Vec::new();
        for payment in payments {
            let priority = self.get_priority(&payment.operation, payment.age, payment.tier);
            let mut deltas = get_deltas(&payment.operation.body);
            if deltas.iter().any(|(&key, &amount)| amount > grants[&(priority, key)].0) {
                deltas.retain(|&key, _| grants[&(priority, key)].1);
                excluded.push((payment, deltas));
                continue;
            }
            for (key, amount) in deltas {
                grants.get_mut(&(priority, key)).unwrap().0 -= amount;
                *used.entry(key).or_default() += amount;
            }
            self.record_outcome(payment.operation, None);
        }
        let mut undecided = Vec::new();
        for (payment, short_granted_deltas) in excluded {
            if let Some(refusal) = self.find_refusal(&payment.operation.body, used) {
                self.record_outcome(payment.operation, Some(refusal));
                continue;
            }
            let ratios = short_granted_deltas
                .into_iter()
                .map(|(key, amount)| self.get_unused_allowance(key, used) / amount);
            undecided.push(Payment { tier: 7 - ratios.min().unwrap().ilog(4).min(7), ..payment });
        }
        undecided
    }

    fn find_refusal(&self, body: &Body, used: &Amounts) -> Option<Refusal> {
        get_deltas(body).into_iter().find_map(|(key, amount)| {
            let total = amount + used.get(&key).unwrap_or(&0);
            let (_, reason) =
                get_bounds(&self.accounts, key).into_iter().find(|bound| total > bound.0)?;
            Some(Refusal { reason, account: Some(key.0) })
        })
    }

    fn apply_amounts(&mut self, used: &Amounts) {
        for (&(id, is_credit, _), &amount) in used {
            let account = self.accounts.get_mut(&id).unwrap();
            add_usage(account, is_credit, amount);
            let balance = &mut account.balance;
            let difference = if is_credit { amount as i128 } else { -(amount as i128) };
            // One side alone can leave the range of an `i64`.
            *balance = balance.wrapping_add(difference as i64);
        }
    }

    fn get_result(&self, operation: &Operation, is_first: bool) -> Option<OperationResult> {
        let stored = self.history.get(&operation.id);
        let deferred =
            self.deferred.iter().map(|entry| &entry.0).find(|first| first.id == operation.id);
        let first_body = &stored.map(|stored| &stored.operation).or(deferred).unwrap().body;
        if *first_body != operation.body && ![first_body, &operation.body].contains(&&Body::Cancel)
        {
            return Some(OperationResult::Refused(Refusal { reason: IdConflict, account: None }));
        }
        match stored {
            None => Some(OperationResult::Deferred),
            Some(stored) if is_first => {
                (stored.outcome.get_refusal().map(OperationResult::Refused))
                    .or(stored.outcome.get_amount().map(OperationResult::CommittedAmount))
            }
            Some(stored) => Some(OperationResult::Replayed(stored.outcome)),
        }
    }
}
