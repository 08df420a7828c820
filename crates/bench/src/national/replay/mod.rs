//! Applies the feed's commits to a copy of the accounts, and checks each block against the floors,
//! the daily limits, the totals of settlements, the expiry times and the rules of sweeps.

use std::ops::Range;

use foldhash::HashMap;
use mergeledger_types::{
    Account, AccountId, BlockNumber, Body, BodyView, DecidedBlock, Leg, PaymentId, RecordView,
    Settlement, SettlementAction, ShardCount, ShardId, Sweep,
};
use serde::{Deserialize, Serialize};

use crate::accounts::ASSET;
use crate::outcome_totals::{OutcomeDigest, ViolationList};
use crate::verification::LedgerDigest;

const MAX_EXPIRY_DELAY_MICROS: u64 = 5_000_000;
/// An expiry may also take this many blocks, because an outage has none.
const MAX_EXPIRY_DELAY_BLOCK_COUNT: usize = 3;
/// A shard that releases this many holds in a block may leave due ones for the next.
const MIN_EXPIRY_LIMIT: usize = 2048;
const MICROS_PER_DAY: i64 = 86_400_000_000;

/// The accounts and payments that one replay checks. Replays of disjoint ranges share no state.
pub struct KeyRange {
    pub shard_count: ShardCount,
    pub shards: Range<ShardId>,
}

/// Merges over the replays of all ranges.
#[derive(Default, Serialize, Deserialize)]
pub struct ReplayResult {
    pub outcomes: OutcomeDigest,
    pub replayed: LedgerDigest,
    /// Also has the accounts that are older than the feed.
    pub scanned: LedgerDigest,
    pub violations: ViolationList,
}

/// Is given every record. Knows only the accounts of its range whose creation it has seen.
pub struct FeedReplay {
    range: KeyRange,
    checksum_seed: u64,
    block: BlockNumber,
    timestamp_micros: u64,
    /// The times of the last earlier blocks that could release every due hold. The oldest is first.
    release_times_micros: [u64; MAX_EXPIRY_DELAY_BLOCK_COUNT],
    accounts: HashMap<AccountId, AccountCopy>,
    /// The holds of the range's accounts.
    open_holds: HashMap<PaymentId, OpenHold>,
    /// Of the two legs of each purchase.
    refundable_amounts: HashMap<PaymentId, [u64; 2]>,
    /// The current block's. Each has whether the debit counts towards the daily limits.
    debited_accounts: Vec<(AccountId, bool)>,
    sweeps: Vec<(Sweep, u64)>,
    scanned_count: usize,
    result: ReplayResult,
}

#[derive(Clone, Copy, Debug, Default)]
struct AccountCopy {
    balance: i64,
    held: u64,
    daily_limits: Option<DailyUsage>,
    utc_offset_seconds: i32,
    day: i32,
    usage: DailyUsage,
    /// The last block that has moved the account's funds, and its gross amounts.
    block: BlockNumber,
    block_debits: u64,
    block_credits: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct DailyUsage {
    amount: u64,
    count: u32,
}

#[derive(Debug)]
struct OpenHold {
    account: AccountId,
    remainder: u64,
    expiry_micros: u64,
    /// The day whose limit the hold has used.
    day: i32,
}

impl KeyRange {
    fn has_account(&self, id: AccountId) -> bool {
        self.shards.contains(&self.shard_count.get_account_shard(id))
    }

    fn has_payment(&self, id: PaymentId) -> bool {
        self.shards.contains(&self.shard_count.get_payment_shard(id))
    }
}

impl ReplayResult {
    pub fn merge_from(&mut self, other: Self) {
        self.outcomes.merge_from(other.outcomes);
        self.replayed.merge_from(other.replayed);
        self.scanned.merge_from(other.scanned);
        self.violations.merge_from(other.violations);
    }

    /// `self` must cover all ranges.
    pub fn compare_with_replies(&mut self, expected: OutcomeDigest) {
        let actual = self.outcomes;
        if actual != expected {
            let message = format!("the feed has {actual:?}, but the replies had {expected:?}");
            self.violations.add_violation(message);
        }
    }
}

impl AccountCopy {
    fn get_available(&self) -> i64 {
        self.balance - self.held as i64
    }

    fn advance_time(&mut self, block: BlockNumber, timestamp_micros: u64) {
        let local_micros = timestamp_micros as i64 + i64::from(self.utc_offset_seconds) * 1_000_000;
        let day = (local_micros / MICROS_PER_DAY) as i32;
        if day > self.day {
            (self.day, self.usage) = (day, DailyUsage::default());
        }
        if block > self.block {
            (self.block, self.block_debits, self.block_credits) = (block, 0, 0);
        }
    }
}

fn count_expiries(shard: &DecidedBlock) -> usize {
    let is_expiry = |record: &RecordView<'_>| match record.body {
        BodyView::Other(Body::Settlement(it)) => it.action == SettlementAction::Expire,
        _ => false,
    };
    shard.iter_records().filter(is_expiry).count()
}

impl FeedReplay {
    pub fn new(range: KeyRange, checksum_seed: u64) -> Self {
        Self {
            range,
            checksum_seed,
            block: BlockNumber::default(),
            timestamp_micros: 0,
            release_times_micros: Default::default(),
            accounts: HashMap::default(),
            open_holds: HashMap::default(),
            refundable_amounts: HashMap::default(),
            debited_accounts: Vec::new(),
            sweeps: Vec::new(),
            scanned_count: 0,
            result: ReplayResult::default(),
        }
    }

    /// `shards` has all records of one block.
    pub fn apply_block(&mut self, shards: &[DecidedBlock]) {
        (self.block, self.timestamp_micros) = (shards[0].block, shards[0].timestamp_micros);
        let records = || shards.iter().flat_map(DecidedBlock::iter_records);
        // Creations and updates govern the whole of their block.
        for record in records().filter(|record| record.refusal.is_none()) {
            if let BodyView::Other(body) = record.body {
                self.apply_account_change(body);
            }
        }
        records().for_each(|record| self.apply_record(record));
        self.check_debited_accounts();
        self.check_sweeps();
        if shards.iter().all(|shard| count_expiries(shard) < MIN_EXPIRY_LIMIT) {
            self.release_times_micros[0] = self.timestamp_micros;
            self.release_times_micros.rotate_left(1);
        }
    }

    fn is_overdue(&self, hold: &OpenHold) -> bool {
        hold.expiry_micros + MAX_EXPIRY_DELAY_MICROS <= self.timestamp_micros
            && hold.expiry_micros <= self.release_times_micros[0]
    }

    fn apply_account_change(&mut self, body: &Body) {
        if let Some(account) = body.get_created_account()
            && account.asset == ASSET
            && self.range.has_account(account.id)
        {
            let periods = account.limits.periods;
            let limits = periods.debit_cap_per_day.zip(periods.debit_count_per_day);
            let copy = AccountCopy {
                balance: account.balance,
                daily_limits: limits.map(|(amount, count)| DailyUsage { amount, count }),
                utc_offset_seconds: periods.utc_offset_seconds,
                ..AccountCopy::default()
            };
            self.accounts.insert(account.id, copy);
        } else if let Body::UpdateAccount { account, patch } = body
            && let Some(account) = self.accounts.get_mut(account)
        {
            let (amount, count) =
                (patch.periods.debit_cap_per_day, patch.periods.debit_count_per_day);
            let limits = amount.flatten().zip(count.flatten());
            let limits = limits.map(|(amount, count)| DailyUsage { amount, count });
            // The order of a block's updates is not visible, so the feed determines only an upper bound.
            let is_second_update = account.block == self.block;
            account.daily_limits = match (account.daily_limits, limits) {
                (Some(left), Some(right)) if is_second_update => Some(DailyUsage {
                    amount: left.amount.max(right.amount),
                    count: left.count.max(right.count),
                }),
                _ => limits,
            };
            account.advance_time(self.block, self.timestamp_micros);
        }
    }

    fn apply_record(&mut self, record: RecordView<'_>) {
        let (is_commit, legs) = (record.refusal.is_none(), record.body.get_legs());
        let is_generated = match record.body {
            BodyView::Plain(_) | BodyView::Transfer { .. } => legs[0].asset == ASSET,
            BodyView::Other(Body::Hold(hold)) => hold.asset == ASSET,
            BodyView::Other(Body::Sweep(sweep)) => sweep.asset == ASSET,
            BodyView::Other(Body::CreateAccount { asset, .. }) => *asset == ASSET,
            BodyView::Other(Body::UpdateAccount { account, .. }) => {
                self.accounts.contains_key(account)
            }
            // The holds of an earlier run are on other accounts, and may expire during this one.
            BodyView::Other(Body::Settlement(it)) if it.action == SettlementAction::Expire => {
                let releases = record.actual_legs.unwrap_or_default();
                releases.first().is_none_or(|leg| self.accounts.contains_key(&leg.from))
            }
            BodyView::Other(Body::Settlement(settlement)) => {
                settlement.parent_state.as_ref().is_none_or(|state| state.legs[0].asset == ASSET)
            }
            BodyView::Other(_) => false,
        };
        if !is_generated {
            return;
        }
        let actual_legs = record.actual_legs.unwrap_or_default();
        match record.body {
            _ if !is_commit => {}
            BodyView::Other(Body::Hold(hold)) if self.range.has_account(hold.from) => {
                let account = self.use_daily_limits(hold.from, hold.amount);
                account.held += hold.amount;
                let (day, expiry_micros) =
                    (account.day, hold.expiry.compute_time(self.timestamp_micros));
                let hold =
                    OpenHold { account: hold.from, remainder: hold.amount, expiry_micros, day };
                self.open_holds.insert(record.id, hold);
            }
            BodyView::Other(Body::Sweep(sweep)) => {
                actual_legs.iter().for_each(|leg| self.move_funds(leg));
                if self.range.has_account(sweep.from) {
                    let amount = actual_legs.first().map_or(0, |leg| leg.amount);
                    self.sweeps.push((sweep.clone(), amount));
                }
            }
            BodyView::Other(Body::Settlement(settlement)) => {
                if !self.apply_settlement(record.id, settlement, actual_legs) {
                    self.add_violation(format_args!("{settlement:?} moved {actual_legs:?}"));
                }
                // No generator submits an expiry.
                if settlement.action == SettlementAction::Expire {
                    return;
                }
            }
            BodyView::Other(_) => {}
            BodyView::Plain(_) | BodyView::Transfer { .. } => {
                // Only the payer of the first leg has daily limits.
                if self.range.has_account(legs[0].from) {
                    let own_legs = legs.iter().filter(|leg| leg.from == legs[0].from);
                    self.use_daily_limits(legs[0].from, own_legs.map(|leg| leg.amount).sum());
                }
                legs.iter().for_each(|leg| self.move_funds(leg));
                if let [purchase, fee] = legs
                    && fee.from == purchase.to
                    && self.range.has_payment(record.id)
                {
                    self.refundable_amounts.insert(record.id, [purchase.amount, fee.amount]);
                }
            }
        }
        // Only the range of its account recognizes an update as generated.
        let is_update = matches!(record.body, BodyView::Other(Body::UpdateAccount { .. }));
        if is_update || self.range.has_payment(record.id) {
            self.result.outcomes.add_outcome(record.id, record.get_outcome(self.block));
        }
    }

    /// Returns whether the parent and the block's time permit `legs`.
    fn apply_settlement(&mut self, id: PaymentId, settlement: &Settlement, legs: &[Leg]) -> bool {
        legs.iter().filter(|leg| !leg.is_release()).for_each(|leg| self.move_funds(leg));
        if let SettlementAction::Refund(portions) = &settlement.action {
            if !self.range.has_payment(settlement.parent) {
                return true;
            }
            let Some(remainders) = self.refundable_amounts.get_mut(&settlement.parent) else {
                return false;
            };
            return portions.len() == legs.len()
                && portions.iter().zip(legs).zip(remainders).all(|((portion, leg), remainder)| {
                    let is_covered = portion.amount == Some(leg.amount) && leg.amount <= *remainder;
                    *remainder = remainder.saturating_sub(leg.amount);
                    is_covered
                });
        }
        let captured_amount = match (&settlement.action, legs) {
            (SettlementAction::Capture { .. }, [capture, fee, ..]) => {
                if self.range.has_payment(id) {
                    self.refundable_amounts.insert(id, [capture.amount, fee.amount]);
                }
                capture.amount
            }
            _ => 0,
        };
        let Some(payer) = legs.first().map(|leg| leg.from) else { return false };
        if !self.range.has_account(payer) {
            return true;
        }
        // Each of the workload's settlements closes its hold.
        let Some(hold) = self.open_holds.remove(&settlement.parent) else { return false };
        let released_amount: u64 =
            legs.iter().filter(|leg| leg.is_release()).map(|leg| leg.amount).sum();
        let account = self.get_account(hold.account);
        account.held -= hold.remainder;
        if account.day == hold.day {
            account.usage.amount = account.usage.amount.saturating_sub(released_amount);
        }
        let is_expiry = settlement.action == SettlementAction::Expire;
        if is_expiry && self.is_overdue(&hold) {
            self.add_violation(format_args!("hold {} expired late: {hold:?}", settlement.parent));
        }
        payer == hold.account
            && captured_amount + released_amount == hold.remainder
            && is_expiry == (self.timestamp_micros >= hold.expiry_micros)
    }

    /// An unknown account starts empty, so the final comparison reports it.
    fn get_account(&mut self, id: AccountId) -> &mut AccountCopy {
        let account = self.accounts.entry(id).or_default();
        account.advance_time(self.block, self.timestamp_micros);
        account
    }

    fn move_funds(&mut self, leg: &Leg) {
        if self.range.has_account(leg.from) {
            let payer = self.get_account(leg.from);
            payer.balance -= leg.amount as i64;
            payer.block_debits += leg.amount;
            if self.debited_accounts.last().is_none_or(|&(id, _)| id != leg.from) {
                self.debited_accounts.push((leg.from, false));
            }
        }
        if self.range.has_account(leg.to) {
            let payee = self.get_account(leg.to);
            payee.balance += leg.amount as i64;
            payee.block_credits += leg.amount;
        }
    }

    fn use_daily_limits(&mut self, id: AccountId, amount: u64) -> &mut AccountCopy {
        self.debited_accounts.push((id, true));
        let account = self.get_account(id);
        if account.daily_limits.is_some() {
            account.usage.amount += amount;
            account.usage.count += 1;
        }
        account
    }

    fn check_debited_accounts(&mut self) {
        while let Some((id, is_limited_debit)) = self.debited_accounts.pop() {
            let account @ AccountCopy { usage, daily_limits, .. } = self.accounts[&id];
            let is_exceeded =
                |limits: DailyUsage| usage.amount > limits.amount || usage.count > limits.count;
            if account.get_available() < 0
                || is_limited_debit && daily_limits.is_some_and(is_exceeded)
            {
                self.add_violation(format_args!("account {id} is outside its limits: {account:?}"));
            }
        }
    }

    /// A sweep takes nothing below `keep`, and leaves above it at most the credits of its block.
    fn check_sweeps(&mut self) {
        while let Some((sweep, amount)) = self.sweeps.pop() {
            let account = *self.get_account(sweep.from);
            let excess = account.get_available() - sweep.keep as i64;
            let other_debits = (account.block_debits - amount) as i64;
            if amount > 0 && excess + other_debits < 0 || excess > account.block_credits as i64 {
                self.add_violation(format_args!("{sweep:?} moved {amount} and left {account:?}"));
            }
        }
    }

    fn add_violation(&mut self, message: std::fmt::Arguments<'_>) {
        self.result.violations.add_violation(format!("block {}: {message}", self.block));
    }

    /// `accounts` are a page of a scan at the block through which the feed was applied.
    pub fn compare_accounts(&mut self, accounts: &[Account]) {
        for account in accounts {
            if !self.range.has_account(account.id) {
                continue;
            }
            self.result.scanned.add_accounts(self.checksum_seed, std::slice::from_ref(account));
            let Some(&copy) = self.accounts.get(&account.id) else { continue };
            self.scanned_count += 1;
            let usage = account.period_usage;
            let actual_usage =
                DailyUsage { amount: usage.debited_this_day, count: usage.debit_count_this_day };
            let expected_usage =
                if copy.day == usage.day { copy.usage } else { DailyUsage::default() };
            if (account.balance, account.held, actual_usage)
                != (copy.balance, copy.held, expected_usage)
            {
                self.add_violation(format_args!("the scan has {account:?}; expected {copy:?}"));
            }
        }
    }

    pub fn finish(mut self) -> ReplayResult {
        for (id, hold) in std::mem::take(&mut self.open_holds) {
            if self.is_overdue(&hold) {
                self.result
                    .violations
                    .add_violation(format!("hold {id} has not expired: {hold:?}"));
            }
        }
        if self.scanned_count != self.accounts.len() {
            let (actual, expected) = (self.scanned_count, self.accounts.len());
            self.add_violation(format_args!(
                "the scan has {actual} of the feed's {expected} accounts"
            ));
        }
        let replayed = &mut self.result.replayed;
        replayed.account_count = self.accounts.len() as u64;
        for (&id, account) in &self.accounts {
            replayed.balances.add_amount(self.checksum_seed, id, account.balance);
        }
        self.result
    }
}

#[cfg(test)]
mod tests;
