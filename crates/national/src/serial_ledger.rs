//! A ledger that applies one write at a time, by the documented rules.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use uuid::Uuid;
use xxhash_rust::xxh3::Xxh3Default;

use crate::population::SECONDS_PER_DAY;
use crate::request::Legs;
use crate::{AccountId, AccountSetup, Body, DailyLimits, Key, Leg, Outcome, Refusal};

#[derive(Clone, Copy, Debug, Default)]
pub struct AccountState {
    /// Includes `held`.
    pub balance: i64,
    pub held: u64,
    limits: Option<DailyLimits>,
    utc_offset_seconds: u32,
    /// The local day of `debited_amount` and `debit_count`.
    day: u32,
    debited_amount: u64,
    debit_count: u32,
}

impl AccountState {
    fn get_available(&self) -> i64 {
        self.balance - self.held as i64
    }

    fn use_daily_limits(&mut self, amount: u64, block_time: Duration) -> Result<(), Refusal> {
        let day =
            ((block_time.as_secs() + u64::from(self.utc_offset_seconds)) / SECONDS_PER_DAY) as u32;
        if day > self.day {
            (self.day, self.debited_amount, self.debit_count) = (day, 0, 0);
        }
        self.debited_amount += amount;
        self.debit_count += 1;
        match self.limits {
            Some(limits) if self.debited_amount > limits.debit_amount => {
                Err(Refusal::PeriodCapExceeded)
            }
            Some(limits) if self.debit_count > limits.debit_count => {
                Err(Refusal::PeriodCountExceeded)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy)]
enum Hold {
    /// `day` is the payer's day whose limit the hold has used.
    Open {
        leg: Leg,
        day: u32,
    },
    Expired,
}

struct Record {
    body_hash: u128,
    outcome: Outcome,
    refunded_amounts: [u64; 2],
}

/// Copies of the accounts that one write changes. A refusal discards them.
struct Transaction<'a> {
    accounts: &'a mut HashMap<AccountId, AccountState>,
    block_time: Duration,
    changes: SmallVec<[(AccountId, AccountState); 3]>,
    /// The gross debits that count towards daily limits.
    limited_debits: SmallVec<[Leg; 2]>,
}

impl Transaction<'_> {
    fn load_account(&mut self, id: AccountId) -> Result<&mut AccountState, Refusal> {
        let index =
            self.changes.iter().position(|change| change.0 == id).unwrap_or(self.changes.len());
        if index == self.changes.len() {
            self.changes.push((id, *self.accounts.get(&id).ok_or(Refusal::AccountNotFound)?));
        }
        Ok(&mut self.changes[index].1)
    }

    /// Restores the amount that was not captured to the limit of the hold's own day.
    fn release_hold(&mut self, leg: Leg, day: u32, captured_amount: u64) -> Result<(), Refusal> {
        let payer = self.load_account(leg.from)?;
        let released_amount =
            leg.amount.checked_sub(captured_amount).ok_or(Refusal::ExceedsPayment)?;
        payer.held -= leg.amount;
        if payer.day == day {
            payer.debited_amount -= released_amount;
        }
        Ok(())
    }

    /// Floors bound the net change of an account, and daily limits its gross debits.
    fn commit_legs(mut self, legs: Legs) -> Result<Legs, Refusal> {
        for leg in &legs {
            self.load_account(leg.from)?.balance -= leg.amount as i64;
            self.load_account(leg.to)?.balance += leg.amount as i64;
        }
        for (id, account) in &mut self.changes {
            if account.get_available() < 0 {
                return Err(Refusal::InsufficientFunds);
            }
            let debits = self.limited_debits.iter().filter(|leg| leg.from == *id);
            if let Some(amount) = debits.map(|leg| leg.amount).reduce(|sum, amount| sum + amount) {
                account.use_daily_limits(amount, self.block_time)?;
            }
        }
        self.accounts.extend(self.changes);
        Ok(legs)
    }
}

#[derive(Default)]
pub struct SerialLedger {
    block: u64,
    block_time: Duration,
    accounts: HashMap<AccountId, AccountState>,
    records: HashMap<Key, Record>,
    /// A capture or a void removes its hold.
    holds: HashMap<Key, Hold>,
    expiries: BinaryHeap<Reverse<(Duration, Key)>>,
}

impl SerialLedger {
    pub fn create_account(&mut self, setup: AccountSetup) -> Result<(), Refusal> {
        let AccountSetup { id, opening_balance, limits, utc_offset_seconds } = setup;
        let Entry::Vacant(entry) = self.accounts.entry(id) else {
            return Err(Refusal::AccountExists);
        };
        entry.insert(AccountState {
            balance: opening_balance as i64,
            limits,
            utc_offset_seconds,
            ..AccountState::default()
        });
        Ok(())
    }

    pub fn get_account(&self, id: AccountId) -> Option<AccountState> {
        self.accounts.get(&id).copied()
    }

    pub fn get_outcome(&self, id: Key) -> Option<&Outcome> {
        self.records.get(&id).map(|record| &record.outcome)
    }

    /// `block_time` is a Unix time. Returns the number of holds that have expired.
    pub fn start_block(&mut self, block_time: Duration) -> u64 {
        assert!(
            block_time >= self.block_time,
            "block_time {block_time:?} precedes {:?}",
            self.block_time
        );
        (self.block, self.block_time) = (self.block + 1, block_time);
        let mut expired_count = 0;
        while let Some(&Reverse((expiry_time, hold))) = self.expiries.peek()
            && expiry_time <= block_time
        {
            self.expiries.pop();
            if self.void_hold(hold).is_ok() {
                self.holds.insert(hold, Hold::Expired);
                expired_count += 1;
            }
        }
        expired_count
    }

    pub fn apply_write(&mut self, key: Key, body: &Body) -> Outcome {
        let id = body
            .get_parent()
            .map_or(key, |parent| Key::Uuid(Uuid::from_u128(compute_hash((parent, key)))));
        let (block, body_hash) = (self.block, compute_hash(body));
        match self.records.get(&id) {
            Some(record) if record.body_hash == body_hash => return record.outcome.clone(),
            Some(_) => return Outcome { id, block, result: Err(Refusal::IdConflict) },
            None => {}
        }
        let outcome = Outcome { id, block, result: self.execute_body(id, body) };
        // These two refusals leave a settlement's key unused.
        if !matches!(outcome.result, Err(Refusal::ExceedsPayment | Refusal::HoldExpired)) {
            self.records.insert(
                id,
                Record { body_hash, outcome: outcome.clone(), refunded_amounts: [0; 2] },
            );
        }
        outcome
    }

    fn begin_transaction(&mut self, limited_debits: &[Leg]) -> Transaction<'_> {
        Transaction {
            accounts: &mut self.accounts,
            block_time: self.block_time,
            changes: SmallVec::new(),
            limited_debits: limited_debits.into(),
        }
    }

    fn execute_body(&mut self, id: Key, body: &Body) -> Result<Legs, Refusal> {
        match *body {
            Body::Transfer { ref legs, .. } => {
                self.begin_transaction(legs).commit_legs(legs.clone())
            }
            Body::Hold { leg, expires_in } => self.place_hold(id, leg, expires_in),
            Body::Capture { hold, amount, fee } => self.capture_hold(hold, amount, fee),
            Body::Void { hold } => self.void_hold(hold),
            Body::Refund { payment, ref legs } => self.refund_payment(payment, legs),
            Body::Sweep { from, to, keep } => {
                let mut transaction = self.begin_transaction(&[]);
                let amount =
                    (transaction.load_account(from)?.get_available() as u64).saturating_sub(keep);
                transaction.commit_legs(smallvec![Leg { from, to, amount }])
            }
            Body::CreateAccount { account, limits, utc_offset_seconds } => {
                let setup = AccountSetup {
                    id: account,
                    opening_balance: 0,
                    limits: Some(limits),
                    utc_offset_seconds,
                };
                self.create_account(setup).map(|()| Legs::new())
            }
            Body::ChangeLimits { account, limits } => {
                self.accounts.get_mut(&account).ok_or(Refusal::AccountNotFound)?.limits =
                    Some(limits);
                Ok(Legs::new())
            }
        }
    }

    fn place_hold(&mut self, id: Key, leg: Leg, expires_in: Duration) -> Result<Legs, Refusal> {
        let mut transaction = self.begin_transaction(&[leg]);
        transaction.load_account(leg.from)?.held += leg.amount;
        let legs = transaction.commit_legs(Legs::new())?;
        self.holds.insert(id, Hold::Open { leg, day: self.accounts[&leg.from].day });
        self.expiries.push(Reverse((self.block_time + expires_in, id)));
        Ok(legs)
    }

    fn get_open_hold(&self, hold: Key) -> Result<(Leg, u32), Refusal> {
        match self.holds.get(&hold) {
            Some(&Hold::Open { leg, day }) => Ok((leg, day)),
            Some(Hold::Expired) => Err(Refusal::HoldExpired),
            None => Err(Refusal::ExceedsPayment),
        }
    }

    fn capture_hold(&mut self, hold: Key, amount: Option<u64>, fee: Leg) -> Result<Legs, Refusal> {
        let (leg, day) = self.get_open_hold(hold)?;
        let amount = amount.unwrap_or(leg.amount);
        let mut transaction = self.begin_transaction(&[fee]);
        transaction.release_hold(leg, day, amount)?;
        let legs = transaction.commit_legs(smallvec![Leg { amount, ..leg }, fee])?;
        self.holds.remove(&hold);
        Ok(legs)
    }

    fn void_hold(&mut self, hold: Key) -> Result<Legs, Refusal> {
        let (leg, day) = self.get_open_hold(hold)?;
        self.holds.remove(&hold);
        let mut transaction = self.begin_transaction(&[]);
        transaction.release_hold(leg, day, 0)?;
        transaction.commit_legs(Legs::new())
    }

    fn refund_payment(&mut self, payment: Key, legs: &Legs) -> Result<Legs, Refusal> {
        let record = self.records.get(&payment).ok_or(Refusal::ExceedsPayment)?;
        let paid_legs = record.outcome.result.as_deref().unwrap_or_default();
        let mut refunded_amounts = record.refunded_amounts;
        for (index, leg) in legs.iter().enumerate() {
            let paid_leg =
                paid_legs.get(index).filter(|paid| (paid.to, paid.from) == (leg.from, leg.to));
            refunded_amounts[index] += leg.amount;
            if paid_leg.is_none_or(|paid| refunded_amounts[index] > paid.amount) {
                return Err(Refusal::ExceedsPayment);
            }
        }
        let legs = self.begin_transaction(&[]).commit_legs(legs.clone())?;
        self.records.entry(payment).and_modify(|record| record.refunded_amounts = refunded_amounts);
        Ok(legs)
    }
}

fn compute_hash(value: impl Hash) -> u128 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest128()
}
