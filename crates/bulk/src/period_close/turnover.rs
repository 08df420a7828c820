//! Sums the feed's postings by account, on several threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use foldhash::{HashMap, HashSet};
use mergeledger_types::{AccountId, AssetId, BlockNumber, BodyView, DecidedBlock, ShardCount};

/// Far above the thread count, so that threads seldom wait for a stripe.
const STRIPE_COUNT: ShardCount = ShardCount(256);

/// What one account's postings since the period's start add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Turnover {
    pub debits: u128,
    pub credits: u128,
    /// The change of the balance after the period. It wraps.
    pub later_change: i64,
}

/// [`Turnover`] in half the memory.
#[derive(Clone, Copy, Default)]
struct PackedTurnover {
    /// The low halves of the debits and the credits.
    sums: [u64; 2],
    later_change: i64,
}

#[derive(Default)]
struct Stripe {
    turnovers: HashMap<AccountId, PackedTurnover>,
    /// The high halves of `sums`, unless both are 0.
    carries: HashMap<AccountId, [u64; 2]>,
}

/// What the postings do to the whole ledger.
#[derive(Default)]
pub(super) struct LedgerChanges {
    /// The last non-empty block before the period's end. It may precede the period.
    pub last_block: Option<BlockNumber>,
    /// Mints minus burns, within the period and after it.
    pub supply_changes: BTreeMap<AssetId, [i128; 2]>,
    /// Those that were created after the period.
    pub later_accounts: HashSet<AccountId>,
}

pub(super) struct TurnoverSum {
    /// In microseconds since the Unix epoch.
    times: Range<u64>,
    stripes: Vec<Mutex<Stripe>>,
    changes: Mutex<LedgerChanges>,
}

pub(super) struct TurnoverTable {
    stripes: Vec<Stripe>,
    pub changes: LedgerChanges,
}

impl TurnoverSum {
    pub fn new(times: Range<u64>) -> Self {
        let stripes = STRIPE_COUNT.iter_shards().map(|_| Mutex::default()).collect();
        Self { times, stripes, changes: Mutex::default() }
    }

    /// Ignores the postings before the period. The order of the calls has no effect.
    pub fn add_blocks(&self, blocks: &[DecidedBlock]) {
        let mut postings_by_stripe = vec![Vec::new(); self.stripes.len()];
        let earlier_blocks = blocks.iter().filter(|block| block.timestamp_micros < self.times.end);
        let last_block = earlier_blocks.map(|block| block.block).max();
        let mut changes = LedgerChanges { last_block, ..LedgerChanges::default() };
        for block in blocks.iter().filter(|block| block.timestamp_micros >= self.times.start) {
            let is_later = block.timestamp_micros >= self.times.end;
            for record in block.iter_records().filter(|record| record.refusal.is_none()) {
                if let (BodyView::Other(body), true) = (record.body, is_later) {
                    changes.later_accounts.extend(body.get_created_account().map(|it| it.id));
                }
                for posting in record.iter_postings() {
                    if posting.counterparty.is_none() {
                        let sums = changes.supply_changes.entry(posting.asset).or_default();
                        sums[usize::from(is_later)] += i128::from(posting.amount);
                    }
                    let postings = &mut postings_by_stripe[get_stripe_index(posting.account)];
                    postings.push((posting.account, posting.amount, is_later));
                }
            }
        }
        let stripes = self.stripes.iter().zip(postings_by_stripe);
        for (stripe, postings) in stripes.filter(|(_, postings)| !postings.is_empty()) {
            let mut stripe = stripe.lock().expect("no holder panics");
            for (account, amount, is_later) in postings {
                stripe.add_posting(account, amount, is_later);
            }
        }
        self.changes.lock().expect("no holder panics").add_changes(changes);
    }

    pub fn into_table(self) -> TurnoverTable {
        let unlock_stripe = |stripe: Mutex<_>| stripe.into_inner().expect("no holder panics");
        TurnoverTable {
            stripes: self.stripes.into_iter().map(unlock_stripe).collect(),
            changes: self.changes.into_inner().expect("no holder panics"),
        }
    }
}

impl Stripe {
    fn add_posting(&mut self, account: AccountId, amount: i64, is_later: bool) {
        let turnover = self.turnovers.entry(account).or_default();
        if is_later {
            turnover.later_change = turnover.later_change.wrapping_add(amount);
            return;
        }
        let side = usize::from(amount > 0);
        let (sum, has_carry) = turnover.sums[side].overflowing_add(amount.unsigned_abs());
        turnover.sums[side] = sum;
        if has_carry {
            self.carries.entry(account).or_default()[side] += 1;
        }
    }
}

impl LedgerChanges {
    fn add_changes(&mut self, other: Self) {
        self.last_block = self.last_block.max(other.last_block);
        self.later_accounts.extend(other.later_accounts);
        for (asset, [within, later]) in other.supply_changes {
            let sums = self.supply_changes.entry(asset).or_default();
            *sums = [sums[0] + within, sums[1] + later];
        }
    }
}

impl TurnoverTable {
    pub fn get_turnover(&self, account: AccountId) -> Turnover {
        let stripe = &self.stripes[get_stripe_index(account)];
        let PackedTurnover { sums, later_change } =
            stripe.turnovers.get(&account).copied().unwrap_or_default();
        let carries = stripe.carries.get(&account).copied().unwrap_or_default();
        let [debits, credits] =
            [0, 1].map(|side| u128::from(carries[side]) << 64 | u128::from(sums[side]));
        Turnover { debits, credits, later_change }
    }
}

fn get_stripe_index(account: AccountId) -> usize {
    STRIPE_COUNT.get_account_shard(account).to_index()
}

#[cfg(test)]
mod tests {
    use mergeledger_types::{Leg, MAX_AMOUNT, OperationTable, PaymentId};

    use super::*;

    #[test]
    fn period_has_its_start_but_not_its_end_and_sums_exceed_64_bits() {
        let create_block = |time: u64, amount, payment_count| {
            let mut operations = OperationTable::default();
            let leg = Leg { from: AccountId(1), to: AccountId(2), amount, asset: AssetId(1) };
            (0..payment_count).for_each(|id| operations.push_plain_transfer(PaymentId(id), leg));
            DecidedBlock::new(BlockNumber(time), time, operations)
        };
        let sum = TurnoverSum::new(10..20);
        sum.add_blocks(&[create_block(19, 1, 1), create_block(20, 7, 1)]);
        sum.add_blocks(&[create_block(9, 5, 1), create_block(10, MAX_AMOUNT, 5000)]);
        let (table, total) = (sum.into_table(), 5000 * u128::from(MAX_AMOUNT) + 1);
        assert!(total > u64::MAX.into());
        assert_eq!(
            table.get_turnover(AccountId(1)),
            Turnover { debits: total, credits: 0, later_change: -7 }
        );
        assert_eq!(
            table.get_turnover(AccountId(2)),
            Turnover { debits: 0, credits: total, later_change: 7 }
        );
        assert_eq!(table.changes.last_block, Some(BlockNumber(19)));
    }
}
