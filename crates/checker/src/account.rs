//! The replayed state of one account, and the deltas that operations apply to it.

use std::cmp::{max, min};

use mergeledger_types::{Account, AccountId, AssetId, Body, Limits, LimitsPatch, PeriodLimits};

use crate::periods::{BlockTime, Bounds, UsageState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    Debit,
    Credit,
}

impl Side {
    pub fn get_opposite(self) -> Self {
        if self == Self::Debit { Self::Credit } else { Self::Debit }
    }
}

/// The sum of one operation's amounts for one account, side and asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delta {
    pub account: AccountId,
    pub side: Side,
    pub asset: AssetId,
    pub amount: i128,
    /// What remains of `amount` after the operation's opposite delta, or 0.
    pub net_amount: i128,
}

/// Returns the deltas of `body`, sorted by account.
pub fn collect_deltas(body: &Body) -> Vec<Delta> {
    let create_delta = |account, side, asset, amount: u64| Delta {
        account,
        side,
        asset,
        amount: amount.into(),
        net_amount: 0,
    };
    let mut deltas = Vec::new();
    match body {
        Body::Transfer { legs, .. } => {
            for leg in legs {
                deltas.push(create_delta(leg.from, Side::Debit, leg.asset, leg.amount));
                deltas.push(create_delta(leg.to, Side::Credit, leg.asset, leg.amount));
            }
        }
        Body::Mint(change) | Body::Burn(change) => {
            let side = if matches!(body, Body::Mint(_)) { Side::Credit } else { Side::Debit };
            deltas.push(create_delta(change.account, side, change.asset, change.amount));
        }
        Body::Hold(_) | Body::Settlement(_) => {} // PENDING(verify)
        // A sweep asks for no amount. The module `sweeps` checks the one that it got.
        Body::Sweep(sweep) => {
            deltas.push(create_delta(sweep.from, Side::Debit, sweep.asset, 0));
            deltas.push(create_delta(sweep.to, Side::Credit, sweep.asset, 0));
        }
        Body::CreateAccount { .. }
        | Body::OpenAccount(_)
        | Body::UpdateAccount { .. }
        | Body::Cancel => {}
    }
    deltas.sort_unstable();
    deltas.dedup_by(|next, kept| {
        let is_same_key =
            (next.account, next.side, next.asset) == (kept.account, kept.side, kept.asset);
        kept.amount += if is_same_key { next.amount } else { 0 };
        is_same_key
    });
    for index in 0..deltas.len() {
        let Delta { account, side, asset, amount, .. } = deltas[index];
        let is_opposite =
            |other: &&Delta| (other.account, other.asset) == (account, asset) && other.side != side;
        let offset = deltas.iter().find(is_opposite).map_or(0, |other| other.amount);
        deltas[index].net_amount = max(amount - offset, 0);
    }
    deltas
}

/// A history does not show the order of two updates of one account in one block, so the limits
/// are a range. Commits are checked against its loosest end, and refusals against its strictest.
/// The loosest end has the lowest UTC offset.
#[derive(Clone, Copy, Debug)]
pub struct AccountState {
    pub asset: AssetId,
    pub balance: i128,
    pub reference: u128,
    pub loosest: Limits,
    pub strictest: Limits,
    usage: UsageState,
}

/// What one side of an account allows in one block.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub is_frozen: bool,
    /// The distance from the snapshot balance to the floor or the ceiling.
    pub balance_margin: i128,
    pub cap: i128,
}

impl Allowance {
    pub fn new(balance: i128, limits: &Limits, side: Side) -> Self {
        let (is_frozen, balance_margin, cap) = match side {
            Side::Debit => (
                limits.debits_frozen,
                balance - i128::from(limits.floor),
                limits.debit_cap_per_block,
            ),
            Side::Credit => (
                limits.credits_frozen,
                i128::from(limits.ceiling) - balance,
                limits.credit_cap_per_block,
            ),
        };
        Self { is_frozen, balance_margin, cap: cap.map_or(i128::MAX, i128::from) }
    }
}

impl AccountState {
    /// `time` is that of the block at which `account` was read or created.
    pub fn new(account: Account, time: BlockTime) -> Self {
        let Account { asset, balance, limits, reference, period_usage, .. } = account;
        let usage = UsageState::new(&period_usage, time);
        Self {
            asset,
            balance: balance.into(),
            reference,
            loosest: limits,
            strictest: limits,
            usage,
        }
    }

    /// Applies all patches that one block committed, in an unknown order.
    pub fn apply_patches(&mut self, patches: &[LimitsPatch], time: BlockTime) {
        self.usage = self.compute_usage(time);
        // Each field ends with the value of one of the patches that name it. So it is enough to
        // apply each patch once more, as the last one.
        let apply_all = |limits| patches.iter().fold(limits, Limits::apply_patch);
        let (loosest, strictest) = (apply_all(self.loosest), apply_all(self.strictest));
        let iter_results =
            |limits: Limits| patches.iter().map(move |patch| limits.apply_patch(patch));
        self.loosest =
            iter_results(loosest).fold(loosest, |left, right| order_limits(left, right).0);
        self.strictest =
            iter_results(strictest).fold(strictest, |left, right| order_limits(left, right).1);
        self.usage.discard_uncapped(&self.loosest.periods, &self.strictest.periods);
    }

    pub fn add_usage(&mut self, side: Side, gross_amount: i128, time: BlockTime) {
        self.usage = self.compute_usage(time);
        self.usage.add_amount(side, gross_amount);
        self.usage.discard_uncapped(&self.loosest.periods, &self.strictest.periods);
    }

    /// Returns what the period caps of `side` allow at the start of a block.
    pub fn compute_period_remainder(&self, side: Side, time: BlockTime) -> Bounds<i128> {
        self.compute_usage(time).compute_remainder(
            side,
            &self.loosest.periods,
            &self.strictest.periods,
        )
    }

    fn compute_usage(&self, time: BlockTime) -> UsageState {
        let [min, max] = [&self.loosest, &self.strictest].map(|it| it.periods.utc_offset_seconds);
        let mut usage = self.usage;
        usage.advance_time(time, Bounds { min, max });
        usage
    }

    pub fn matches_account(&self, account: &Account, time: BlockTime) -> bool {
        (self.asset, self.balance, self.reference)
            == (account.asset, account.balance.into(), account.reference)
            && order_limits(self.loosest, account.limits).0 == self.loosest
            && order_limits(self.strictest, account.limits).1 == self.strictest
            && self.compute_usage(time).matches_usage(&account.period_usage)
    }
}

/// Returns the looser value of each field, and the stricter one.
fn order_limits(left: Limits, right: Limits) -> (Limits, Limits) {
    let get_looser_cap = |left: Option<u64>, right: Option<u64>| Some(max(left?, right?));
    let get_stricter_cap = |left: Option<u64>, right| left.into_iter().chain(right).min();
    let combine_periods = |combine_caps: fn(_, _) -> _, combine_offsets: fn(_, _) -> _| {
        let (left, right) = (left.periods, right.periods);
        PeriodLimits::new(
            std::array::from_fn(|index| {
                combine_caps(left.get_caps()[index], right.get_caps()[index])
            }),
            combine_offsets(left.utc_offset_seconds, right.utc_offset_seconds),
        )
    };
    let looser = Limits {
        floor: min(left.floor, right.floor),
        ceiling: max(left.ceiling, right.ceiling),
        debit_cap_per_block: get_looser_cap(left.debit_cap_per_block, right.debit_cap_per_block),
        credit_cap_per_block: get_looser_cap(left.credit_cap_per_block, right.credit_cap_per_block),
        debits_frozen: left.debits_frozen && right.debits_frozen,
        credits_frozen: left.credits_frozen && right.credits_frozen,
        periods: combine_periods(get_looser_cap, min),
    };
    let stricter = Limits {
        floor: max(left.floor, right.floor),
        ceiling: min(left.ceiling, right.ceiling),
        debit_cap_per_block: get_stricter_cap(left.debit_cap_per_block, right.debit_cap_per_block),
        credit_cap_per_block: get_stricter_cap(
            left.credit_cap_per_block,
            right.credit_cap_per_block,
        ),
        debits_frozen: left.debits_frozen || right.debits_frozen,
        credits_frozen: left.credits_frozen || right.credits_frozen,
        periods: combine_periods(get_stricter_cap, max),
    };
    (looser, stricter)
}
