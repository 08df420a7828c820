//! Bounded deltas: what a payment asks of each account, and what an account allows.

use mergeledger_protocol::rules::RulesVersion;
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

/// Decides which limits a delta draws on, and what its commit does to the account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DemandKind {
    /// Draws on every limit.
    #[default]
    Payment,
    /// Draws on no daily or monthly limit.
    Refund,
    /// A debit that draws on every limit, but adds to `held` and leaves the balance.
    Hold,
    /// The debit of held funds. It draws on no limit, and only a debit freeze refuses it.
    Capture,
    /// A release of held funds, which nothing refuses. Its amount is ignored; see
    /// [`crate::release::held_changes`].
    Void,
    /// The part of a `Capture` that the same payment credits to the payer again. It draws on no limit
    /// and is in no gross amount. It only takes that credit out of the usage of the ceiling.
    Offset,
}

impl DemandKind {
    /// Indexed by the encoding.
    pub const ALL: [Self; 6] =
        [Self::Payment, Self::Refund, Self::Hold, Self::Capture, Self::Void, Self::Offset];

    /// Requires the encoding of a kind in the low three bits.
    #[inline(always)]
    pub fn from_low_bits(byte: u8) -> Self {
        match byte & 7 {
            0 => Self::Payment,
            1 => Self::Refund,
            2 => Self::Hold,
            3 => Self::Capture,
            4 => Self::Void,
            _ => Self::Offset,
        }
    }

    #[inline(always)]
    pub fn counts_for_periods(self) -> bool {
        matches!(self, Self::Payment | Self::Hold)
    }

    /// Returns whether the deltas are in the account's gross amounts.
    #[inline(always)]
    pub fn draws_on_limits(self) -> bool {
        matches!(self, Self::Payment | Self::Refund | Self::Hold)
    }

    #[inline(always)]
    pub fn settles_hold(self) -> bool {
        matches!(self, Self::Capture | Self::Void)
    }

    /// Returns what a delta with the net and gross `amounts` takes from each [`Limit`].
    #[inline(always)]
    pub fn compute_limit_amounts(self, [net, gross]: [u128; 2]) -> [u128; Limit::COUNT] {
        match self {
            Self::Payment | Self::Hold => [net, gross, gross, 1],
            Self::Refund | Self::Capture | Self::Void => [net, gross, 0, 0],
            Self::Offset => [0; Limit::COUNT],
        }
    }
}

/// One of the limits of a side, in the order of refusal reasons.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// The distance to the floor or the ceiling. It bounds a payment's net amount.
    Headroom = 0,
    /// The cap per block. It bounds a payment's gross amount.
    Cap = 1,
    /// The lower remainder of the daily and the monthly cap. It also bounds the gross amount.
    PeriodCap = 2,
    /// The remainder of the daily count limit.
    PeriodCount = 3,
}

impl Limit {
    pub const COUNT: usize = 4;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Headroom, Self::Cap, Self::PeriodCap, Self::PeriodCount];

    pub fn get_refusal_reason(self, side: Side) -> RefusalReason {
        match (self, side) {
            (Self::Headroom, Side::Debit) => RefusalReason::InsufficientFunds,
            (Self::Headroom, Side::Credit) => RefusalReason::CeilingExceeded,
            (Self::Cap, Side::Debit) => RefusalReason::DebitCapExceeded,
            (Self::Cap, Side::Credit) => RefusalReason::CreditCapExceeded,
            (Self::PeriodCap, _) => RefusalReason::PeriodCapExceeded,
            (Self::PeriodCount, _) => RefusalReason::PeriodCountExceeded,
        }
    }

    /// Returns what a limit other than `Headroom` allows in a block, if `account` has it. `account`
    /// has the limits and the period usage at the start of that block.
    #[inline(always)]
    pub fn compute_cap(
        self,
        Account { limits, period_usage, .. }: &Account,
        side: Side,
    ) -> Option<u64> {
        let (periods, side) = (&limits.periods, side as usize);
        let compute_remainder = |index: usize| {
            Some(periods.get_caps()[index]?.saturating_sub(period_usage.get_amounts()[index]))
        };
        match self {
            Self::Headroom => None,
            Self::Cap => [limits.debit_cap_per_block, limits.credit_cap_per_block][side],
            Self::PeriodCap => match (compute_remainder(side), compute_remainder(side + 2)) {
                (Some(day), Some(month)) => Some(day.min(month)),
                (day, month) => day.or(month),
            },
            Self::PeriodCount => periods.get_count_limits()[side]
                .map(|limit| limit.saturating_sub(period_usage.get_counts()[side]).into()),
        }
    }
}

/// The lower of a side's [`Limit::Cap`] and [`Limit::PeriodCap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cap {
    None,
    Block(u64),
    Period(u64),
}

impl Cap {
    #[inline(always)]
    fn compute(account: &Account, side: Side) -> Self {
        match (Limit::Cap.compute_cap(account, side), Limit::PeriodCap.compute_cap(account, side)) {
            (Some(block), period) if period.is_none_or(|period| block < period) => {
                Self::Block(block)
            }
            (_, period) => period.map_or(Self::None, Self::Period),
        }
    }

    #[inline(always)]
    pub fn get_amount(self) -> Option<u64> {
        match self {
            Self::None => None,
            Self::Block(amount) | Self::Period(amount) => Some(amount),
        }
    }

    fn get_limit(self) -> Limit {
        if matches!(self, Self::Period(_)) { Limit::PeriodCap } else { Limit::Cap }
    }
}

/// Among those of equal [`Key::rank_failure`], a refusal names the lowest failing key in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub account: AccountId,
    pub side: Side,
    pub asset: AssetId,
}

impl Key {
    /// A refusal names a failure of the lowest rank. So it shows whether an amount fits a payee's limits
    /// only for a payment that has the funds, and that names no payee which refuses every amount.
    pub fn rank_failure(self, reason: RefusalReason, rules_version: RulesVersion) -> u8 {
        use RefusalReason::{AccountFrozen, AccountNotFound, AssetMismatch};
        match reason {
            _ if self.side == Side::Debit || rules_version < RulesVersion::PROTOCOL_6 => 0,
            AccountNotFound | AssetMismatch | AccountFrozen => 1,
            _ => 2,
        }
    }
}

/// One payment's gross amount for one key. The sum of 16 legs can exceed 64 bits.
#[derive(Clone, Copy, Debug)]
pub struct Delta {
    pub key: Key,
    pub amount: u128,
}

#[inline(always)]
pub fn split_leg(Leg { from, to, amount, asset }: Leg) -> [Delta; 2] {
    [(from, Side::Debit), (to, Side::Credit)]
        .map(|(account, side)| Delta { key: Key { account, side, asset }, amount: amount.into() })
}

/// Replaces `deltas` with those of `item`, one per key. An account operation has none, and
/// neither has a hold or a settlement before it is planned.
#[inline]
pub fn collect_deltas(item: WorkItem, deltas: &mut Vec<Delta>) {
    deltas.clear();
    match item.get_body() {
        BodyView::Other(body @ (Body::Mint(change) | Body::Burn(change))) => {
            let side = if matches!(body, Body::Mint(_)) { Side::Credit } else { Side::Debit };
            let key = Key { account: change.account, side, asset: change.asset };
            deltas.push(Delta { key, amount: change.amount.into() });
        }
        body => merge_deltas(body.get_legs().iter().copied().flat_map(split_leg), deltas),
    }
}

/// Adds each of `new_deltas` to the one of `deltas` with its key, or appends it.
pub fn merge_deltas(new_deltas: impl Iterator<Item = Delta>, deltas: &mut Vec<Delta>) {
    for delta in new_deltas {
        match deltas.iter_mut().find(|earlier| earlier.key == delta.key) {
            Some(earlier) => earlier.amount += delta.amount,
            None => deltas.push(delta),
        }
    }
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
            Side::Debit => (limits.debits_frozen, limits.floor, account.get_available()),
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
                Some(Limit::Headroom.get_refusal_reason(side))
            }
            Self::Available { cap, .. } if delta.amount > self.get_amount().into() => {
                Some(cap.get_limit().get_refusal_reason(side))
            }
            Self::Available { .. } => None,
        }
    }
}
