//! Bounded deltas: what a payment asks of each account, and what an account allows.

use mergeledger_types::{Account, AccountId, AssetId, Body, BodyView, Leg, RefusalReason};
use serde::{Deserialize, Serialize};

use crate::worklist::WorkItem;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Debit = 0,
    Credit = 1,
}

impl Side {
    pub const ALL: [Self; 2] = [Self::Debit, Self::Credit];

    #[inline(always)]
    pub fn from_low_bit(word: u64) -> Self {
        if word & 1 == 0 { Self::Debit } else { Self::Credit }
    }

    #[inline(always)]
    pub fn get_opposite(self) -> Self {
        Self::from_low_bit(self as u64 + 1)
    }
}

/// One of the two limits of a side, in the order of refusal reasons.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// The distance to the floor or the ceiling. It bounds a payment's net amount.
    Headroom = 0,
    /// The side's [`Cap`]. It bounds a payment's gross amount.
    Cap = 1,
}

impl Limit {
    pub const ALL: [Self; 2] = [Self::Headroom, Self::Cap];

    pub fn get_refusal_reason(self, side: Side, cap_kind: CapKind) -> RefusalReason {
        match (self, side) {
            (Self::Headroom, Side::Debit) => RefusalReason::InsufficientFunds,
            (Self::Headroom, Side::Credit) => RefusalReason::CeilingExceeded,
            (Self::Cap, _) if cap_kind == CapKind::Period => RefusalReason::PeriodCapExceeded,
            (Self::Cap, Side::Debit) => RefusalReason::DebitCapExceeded,
            (Self::Cap, Side::Credit) => RefusalReason::CreditCapExceeded,
        }
    }
}

/// The lowest of a side's cap per block and the remainders of its period caps. Every delta of a
/// block reduces all of them equally, so the same one stays the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cap {
    None,
    Block(u64),
    Period(u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CapKind {
    #[default]
    Block,
    Period,
}

impl Cap {
    /// `account` has the limits and the period usage at the start of the block.
    #[inline(always)]
    pub fn compute(Account { limits, period_usage, .. }: &Account, side: Side) -> Self {
        let periods = &limits.periods;
        let (block_cap, period_caps) = match side {
            Side::Debit => (
                limits.debit_cap_per_block,
                [
                    (periods.debit_cap_per_day, period_usage.debited_this_day),
                    (periods.debit_cap_per_month, period_usage.debited_this_month),
                ],
            ),
            Side::Credit => (
                limits.credit_cap_per_block,
                [
                    (periods.credit_cap_per_day, period_usage.credited_this_day),
                    (periods.credit_cap_per_month, period_usage.credited_this_month),
                ],
            ),
        };
        let mut lowest = block_cap.map_or(Self::None, Self::Block);
        for (cap, used_amount) in period_caps {
            if let Some(amount) = cap.map(|cap| cap.saturating_sub(used_amount))
                && lowest.get_amount().is_none_or(|lowest| amount <= lowest)
            {
                lowest = Self::Period(amount);
            }
        }
        lowest
    }

    #[inline(always)]
    pub fn get_amount(self) -> Option<u64> {
        match self {
            Self::None => None,
            Self::Block(amount) | Self::Period(amount) => Some(amount),
        }
    }

    pub fn get_kind(self) -> CapKind {
        if matches!(self, Self::Period(_)) { CapKind::Period } else { CapKind::Block }
    }
}

/// A refusal names the lowest failing key in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub account: AccountId,
    pub side: Side,
    pub asset: AssetId,
}

/// One payment's gross amount for one key. The sum of 16 legs can exceed 64 bits.
#[derive(Clone, Copy, Debug)]
pub struct Delta {
    pub key: Key,
    pub amount: u128,
}

impl Delta {
    #[inline(always)]
    pub fn get_saturated_amount(&self) -> u64 {
        u64::try_from(self.amount).unwrap_or(u64::MAX)
    }
}

#[inline(always)]
pub fn split_leg(Leg { from, to, amount, asset }: Leg) -> [Delta; 2] {
    [(from, Side::Debit), (to, Side::Credit)]
        .map(|(account, side)| Delta { key: Key { account, side, asset }, amount: amount.into() })
}

/// Replaces `deltas` with those of `item`, one per key. An account operation has none.
#[inline]
pub fn collect_deltas(item: WorkItem, deltas: &mut Vec<Delta>) {
    deltas.clear();
    match item.get_body() {
        BodyView::Other(body @ (Body::Mint(change) | Body::Burn(change))) => {
            let side = if matches!(body, Body::Mint(_)) { Side::Credit } else { Side::Debit };
            let key = Key { account: change.account, side, asset: change.asset };
            deltas.push(Delta { key, amount: change.amount.into() });
        }
        body => merge_legs(body.get_legs(), deltas),
    }
}

fn merge_legs(legs: &[Leg], deltas: &mut Vec<Delta>) {
    for delta in legs.iter().copied().flat_map(split_leg) {
        match deltas.iter_mut().find(|earlier| earlier.key == delta.key) {
            Some(earlier) => earlier.amount += delta.amount,
            None => deltas.push(delta),
        }
    }
}

/// Returns the net and the gross amount of `legs` for `key`, indexed by [`Limit`].
#[inline]
pub fn compute_netted_amounts(legs: &[Leg], key: Key) -> [u128; 2] {
    let mut totals = [0u128; 2];
    for leg in legs.iter().filter(|leg| leg.asset == key.asset) {
        for (total, account) in totals.iter_mut().zip([leg.from, leg.to]) {
            *total += u128::from(if account == key.account { leg.amount } else { 0 });
        }
    }
    let gross_amount = totals[key.side as usize];
    [gross_amount.saturating_sub(totals[key.side.get_opposite() as usize]), gross_amount]
}

/// Returns the distance from `low` up to `high`, or 0 if `high` is lower.
#[inline(always)]
pub fn compute_headroom(low: i64, high: i64) -> u64 {
    high.max(low).abs_diff(low)
}

#[inline(always)]
fn subtract_used_amount(allowance: u64, used_amount: u128) -> u64 {
    assert!(
        used_amount <= allowance.into(),
        "used_amount {used_amount} exceeds allowance {allowance}"
    );
    allowance - used_amount as u64
}

/// What a key can still take in a block. The difference of two `i64` values fits in a `u64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Allowance {
    AccountNotFound,
    AssetMismatch,
    Frozen,
    /// `headroom` is the distance to the floor or the ceiling.
    Available {
        headroom: u64,
        cap: Cap,
    },
}

impl Allowance {
    /// Returns the allowance of one side of an account, after the block used `used_amount` of it.
    #[inline(always)]
    pub fn compute(account: &Account, side: Side, used_amount: u128) -> Self {
        let (balance, limits) = (account.balance, &account.limits);
        let (is_frozen, low, high) = match side {
            Side::Debit => (limits.debits_frozen, limits.floor, balance),
            Side::Credit => (limits.credits_frozen, balance, limits.ceiling),
        };
        if is_frozen {
            return Self::Frozen;
        }
        Self::Available {
            headroom: subtract_used_amount(compute_headroom(low, high), used_amount),
            cap: match Cap::compute(account, side) {
                Cap::None => Cap::None,
                Cap::Block(cap) => Cap::Block(subtract_used_amount(cap, used_amount)),
                Cap::Period(cap) => Cap::Period(subtract_used_amount(cap, used_amount)),
            },
        }
    }

    #[inline]
    pub fn get_amount(self) -> u64 {
        match self {
            Self::Available { headroom, cap } => headroom.min(cap.get_amount().unwrap_or(u64::MAX)),
            Self::AccountNotFound | Self::AssetMismatch | Self::Frozen => 0,
        }
    }

    /// Returns why `delta` does not fit, or `None` if it fits.
    pub fn get_refusal_reason(self, delta: &Delta) -> Option<RefusalReason> {
        let side = delta.key.side;
        match self {
            Self::AccountNotFound => Some(RefusalReason::AccountNotFound),
            Self::AssetMismatch => Some(RefusalReason::AssetMismatch),
            Self::Frozen => Some(RefusalReason::AccountFrozen),
            Self::Available { headroom, .. } if delta.amount > headroom.into() => {
                Some(Limit::Headroom.get_refusal_reason(side, CapKind::default()))
            }
            Self::Available { cap, .. } if delta.amount > self.get_amount().into() => {
                Some(Limit::Cap.get_refusal_reason(side, cap.get_kind()))
            }
            Self::Available { .. } => None,
        }
    }
}
