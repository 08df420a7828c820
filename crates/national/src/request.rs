//! What a generator sends, and what it expects in return. All amounts are of one asset.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use crate::Key;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AccountId(pub u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    Write(Write),
    Read(Read),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Read {
    Balance { account: AccountId, min_block: Option<u64> },
    Lookup { key: Key, is_recent: bool },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub key: Key,
    pub body: Body,
    pub kind: WriteKind,
    pub attempt: Attempt,
    /// The account whose owner reads its balance after the reply.
    pub(crate) wallet: Option<AccountId>,
    /// For a hold that is not left to expire, the time from its reply to its capture or void.
    pub(crate) settlement_delay: Option<Duration>,
}

impl Write {
    /// Returns the legs that a commit has moved. `amount` is that of a capture's or sweep's reply.
    pub fn derive_legs(&self, amount: u64) -> Legs {
        match self.body {
            Body::Transfer { ref legs, .. } | Body::Refund { ref legs, .. } => legs.clone(),
            Body::Capture { fee, .. } => {
                let payer = self.wallet.expect("a capture has a wallet");
                smallvec![Leg { from: payer, to: fee.from, amount }, fee]
            }
            Body::Sweep { from, to, .. } => smallvec![Leg { from, to, amount }],
            Body::Hold { .. }
            | Body::Void { .. }
            | Body::CreateAccount { .. }
            | Body::ChangeLimits { .. } => Legs::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteKind {
    MerchantPayment,
    Hold,
    Capture,
    Void,
    WalletToWallet,
    TopUp,
    Withdrawal,
    Salary,
    Refund,
    Sweep,
    CreateAccount,
    ChangeLimits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    First,
    /// Has the key and the body of an earlier write, whose reply may still be outstanding.
    Repeat,
    /// Has the key of an answered write, and another body.
    Conflict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leg {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
}

impl Leg {
    pub fn reverse_direction(self) -> Self {
        Self { from: self.to, to: self.from, amount: self.amount }
    }
}

pub type Legs = SmallVec<[Leg; 2]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DailyLimits {
    pub debit_amount: u64,
    pub debit_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Body {
    /// `memo` is ASCII.
    Transfer {
        legs: Legs,
        code: u16,
        reference: u64,
        memo: Option<[u8; 24]>,
    },
    /// `leg.to` is the bound payee.
    Hold {
        leg: Leg,
        expires_in: Duration,
    },
    /// Releases the remainder. Without `amount`, it captures the whole hold.
    Capture {
        hold: Key,
        amount: Option<u64>,
        fee: Leg,
    },
    Void {
        hold: Key,
    },
    /// Each leg is the reverse of the payment's leg with its index, for at most that amount.
    Refund {
        payment: Key,
        legs: Legs,
    },
    Sweep {
        from: AccountId,
        to: AccountId,
        keep: u64,
    },
    CreateAccount {
        account: AccountId,
        limits: DailyLimits,
        utc_offset_seconds: u32,
    },
    ChangeLimits {
        account: AccountId,
        limits: DailyLimits,
    },
}

impl Body {
    /// Returns the operation that a capture, void or refund settles.
    pub fn get_parent(&self) -> Option<Key> {
        match *self {
            Self::Capture { hold, .. } | Self::Void { hold } => Some(hold),
            Self::Refund { payment, .. } => Some(payment),
            Self::Transfer { .. }
            | Self::Hold { .. }
            | Self::Sweep { .. }
            | Self::CreateAccount { .. }
            | Self::ChangeLimits { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The write's key, or the ID of a settlement.
    pub id: Key,
    pub block: u64,
    /// The legs that a commit has moved.
    pub result: Result<Legs, Refusal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Refusal {
    AccountExists,
    AccountNotFound,
    InsufficientFunds,
    PeriodCapExceeded,
    PeriodCountExceeded,
    HoldExpired,
    ExceedsPayment,
    IdConflict,
    /// Any refusal of a cluster. A generator treats all reasons alike.
    Unspecified,
}
