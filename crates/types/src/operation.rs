//! Operations, and the reasons why one is invalid.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{
    Account, AccountId, AccountOpening, AssetId, BodyView, Hold, Limits, LimitsPatch,
    MAX_EXTRA_LEG_COUNT, MAX_HOLD_SECONDS, MAX_UTC_OFFSET_SECONDS, PaymentId, Settlement,
};

pub const MAX_AMOUNT: u64 = i64::MAX as u64;
pub const MAX_LEG_COUNT: usize = 16;
pub const MAX_MEMO_BYTES: usize = 128;

/// A caller's text of at most [`MAX_MEMO_BYTES`]. A payment without a memo has an empty one.
pub type Memo = Box<str>;

/// Two legs need no heap allocation. More inline legs would enlarge every [`Body`].
pub type Legs = SmallVec<[Leg; 2]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub id: PaymentId,
    pub body: Body,
}

/// A caller's request. [`BodyView::is_same_request`] compares it for `id_conflict`.
///
/// The order of variants and fields is part of the wire and disk formats; see `binary_form.rs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Body {
    /// All legs apply, or none does.
    Transfer {
        legs: Legs,
        code: u16,
        reference: u128,
        #[serde(default)]
        memo: Memo,
    },
    Mint(SupplyChange),
    Burn(SupplyChange),
    CreateAccount {
        account: AccountId,
        asset: AssetId,
        limits: Limits,
        reference: u128,
    },
    UpdateAccount {
        account: AccountId,
        patch: LimitsPatch,
    },
    /// Carries the ID of its target, and makes that ID's outcome definite.
    Cancel,
    /// Creates an account with all its limits, and mints or burns its balance, atomically.
    OpenAccount(AccountOpening),
    Sweep(Sweep),
    Hold(Hold),
    Settlement(Box<Settlement>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    pub asset: AssetId,
}

/// The one credit of a mint, or the one debit of a burn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupplyChange {
    pub account: AccountId,
    pub amount: u64,
    pub asset: AssetId,
    pub code: u16,
    pub reference: u128,
    #[serde(default)]
    pub memo: Memo,
}

impl SupplyChange {
    /// Creates a change without caller data.
    pub fn new(account: AccountId, amount: u64, asset: AssetId) -> Self {
        Self { account, amount, asset, code: 0, reference: 0, memo: Memo::default() }
    }
}

/// Moves the balance of `from` above `keep`, as far as `max_amount`, the floor, the ceiling and the caps
/// per block allow. It follows the other payments of its block. Its outcome has the amount, which may be 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    pub from: AccountId,
    pub to: AccountId,
    pub asset: AssetId,
    pub keep: u64,
    pub max_amount: Option<u64>,
    pub code: u16,
    pub reference: u128,
    #[serde(default)]
    pub memo: Memo,
}

impl Sweep {
    /// Creates a sweep of the whole balance, without caller data.
    pub fn new(from: AccountId, to: AccountId, asset: AssetId) -> Self {
        let (keep, max_amount, code, reference, memo) = Default::default();
        Self { from, to, asset, keep, max_amount, code, reference, memo }
    }

    pub fn to_leg(&self, amount: u64) -> Leg {
        Leg { from: self.from, to: self.to, amount, asset: self.asset }
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidOperation> {
        match (self.keep, self.max_amount) {
            _ if self.from == self.to => Err(InvalidOperation::SameAccount(self.from)),
            (keep, _) if keep > MAX_AMOUNT => Err(InvalidOperation::Keep(keep)),
            (_, Some(amount)) if amount > MAX_AMOUNT => Err(InvalidOperation::MaxAmount(amount)),
            _ => Ok(()),
        }
    }
}

/// Why an operation can never be executed. Nothing is stored for it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum InvalidOperation {
    #[error("amount must be between 1 and {MAX_AMOUNT}, got {0}")]
    Amount(u64),
    #[error("legs must have between 1 and {MAX_LEG_COUNT} entries, got {0}")]
    LegCount(usize),
    #[error("from and to must differ, but both are account {0}")]
    SameAccount(AccountId),
    #[error("floor must be at most 0 because a new account has balance 0, got {0}")]
    Floor(i64),
    #[error("ceiling must be at least 0 because a new account has balance 0, got {0}")]
    Ceiling(i64),
    #[error("{balance} is outside floor {floor} and ceiling {ceiling}")]
    OpeningBalance { balance: i64, floor: i64, ceiling: i64 },
    #[error(
        "utc_offset_seconds must be between -{MAX_UTC_OFFSET_SECONDS} and {MAX_UTC_OFFSET_SECONDS}, got {0}"
    )]
    UtcOffset(i32),
    #[error("memo must have at most {MAX_MEMO_BYTES} bytes of UTF-8, got {0}")]
    MemoLength(usize),
    #[error("keep must be between 0 and {MAX_AMOUNT}, got {0}")]
    Keep(u64),
    #[error("max_amount must be between 0 and {MAX_AMOUNT}, got {0}")]
    MaxAmount(u64),
    #[error("expires_in_seconds must be between 1 and {MAX_HOLD_SECONDS}, got {0}")]
    HoldDuration(u32),
    #[error("extra_legs must have at most {MAX_EXTRA_LEG_COUNT} entries, got {0}")]
    ExtraLegCount(usize),
    #[error("leg {0} occurs more than once")]
    RepeatedLeg(u16),
    #[error("the ID is reserved for a settlement, which can be neither cancelled nor replaced")]
    ReservedId,
    #[error("the ID of a settlement must be the one that derives from its payment and its key")]
    SettlementId,
    #[error("only the ledger creates an expiry, or sets the parent_state of a settlement")]
    Internal,
}

impl InvalidOperation {
    pub fn get_field_name(&self) -> &'static str {
        match self {
            Self::Amount(_) => "amount",
            Self::LegCount(_) => "legs",
            Self::SameAccount(_) => "to",
            Self::Floor(_) => "floor",
            Self::Ceiling(_) => "ceiling",
            Self::OpeningBalance { .. } => "opening_balance",
            Self::UtcOffset(_) => "utc_offset_seconds",
            Self::MemoLength(_) => "memo",
            Self::Keep(_) => "keep",
            Self::MaxAmount(_) => "max_amount",
            Self::HoldDuration(_) => "expires_in_seconds",
            Self::ExtraLegCount(_) => "extra_legs",
            Self::RepeatedLeg(_) => "leg",
            Self::ReservedId | Self::SettlementId => "id",
            Self::Internal => "type",
        }
    }
}

impl From<Leg> for Body {
    /// Creates a single-leg transfer without caller data.
    #[inline]
    fn from(leg: Leg) -> Self {
        Self::Transfer { legs: smallvec![leg], code: 0, reference: 0, memo: Memo::default() }
    }
}

impl Leg {
    /// Returns whether this actual leg releases held funds. It moves nothing between accounts.
    #[inline(always)]
    pub fn is_release(&self) -> bool {
        self.from == self.to
    }

    #[inline]
    pub fn validate(&self) -> Result<(), InvalidOperation> {
        if self.from == self.to {
            return Err(InvalidOperation::SameAccount(self.from));
        }
        validate_amount(self.amount)
    }
}

impl Body {
    /// Creates a transfer without caller data.
    pub fn create_transfer(legs: impl IntoIterator<Item = Leg>) -> Self {
        Self::Transfer {
            legs: legs.into_iter().collect(),
            code: 0,
            reference: 0,
            memo: Memo::default(),
        }
    }

    pub fn create_mint(account: AccountId, amount: u64, asset: AssetId) -> Self {
        Self::Mint(SupplyChange::new(account, amount, asset))
    }

    pub fn create_burn(account: AccountId, amount: u64, asset: AssetId) -> Self {
        Self::Burn(SupplyChange::new(account, amount, asset))
    }

    /// Creates an account with the default limits and no reference.
    pub fn create_account(account: AccountId, asset: AssetId) -> Self {
        Self::CreateAccount { account, asset, limits: Limits::default(), reference: 0 }
    }

    pub fn validate(&self) -> Result<(), InvalidOperation> {
        BodyView::from(self).validate()
    }

    /// Returns the account in its initial state, if the operation creates one.
    pub fn get_created_account(&self) -> Option<Account> {
        match *self {
            Self::CreateAccount { account: id, asset, limits, reference } => {
                Some(AccountOpening { id, asset, balance: 0, limits, reference }.into())
            }
            Self::OpenAccount(account) => Some(account.into()),
            _ => None,
        }
    }
}

impl Operation {
    pub fn validate(&self) -> Result<(), InvalidOperation> {
        BodyView::from(&self.body).validate_operation(self.id)
    }
}

pub(crate) fn validate_utc_offset(seconds: i32) -> Result<(), InvalidOperation> {
    let is_valid = (-MAX_UTC_OFFSET_SECONDS..=MAX_UTC_OFFSET_SECONDS).contains(&seconds);
    is_valid.then_some(()).ok_or(InvalidOperation::UtcOffset(seconds))
}

#[inline]
pub(crate) fn validate_amount(amount: u64) -> Result<(), InvalidOperation> {
    if (1..=MAX_AMOUNT).contains(&amount) { Ok(()) } else { Err(InvalidOperation::Amount(amount)) }
}
