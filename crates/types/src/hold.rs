//! Holds, which reserve funds of one account until they are captured or released.

use serde::{Deserialize, Serialize};

use crate::operation::validate_amount;
use crate::{AccountId, AssetId, InvalidOperation, Memo};

pub const MAX_HOLD_SECONDS: u32 = 30 * 24 * 60 * 60;
const MICROS_PER_SECOND: u64 = 1_000_000;

/// Makes `amount` of the balance of `from` unavailable. It changes no balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub from: AccountId,
    /// If present, the only account that a capture can pay.
    pub to: Option<AccountId>,
    pub amount: u64,
    pub asset: AssetId,
    pub expiry: Expiry,
    pub code: u16,
    pub reference: u128,
    pub memo: Memo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// From the time of the block that commits the hold.
    AfterSeconds(u32),
    /// In milliseconds since the Unix epoch.
    AtMillis(u64),
}

impl Expiry {
    /// Returns the expiry of a hold whose block has the time `placed_at_micros`.
    pub fn compute_time(self, placed_at_micros: u64) -> u64 {
        match self {
            Self::AfterSeconds(seconds) => {
                placed_at_micros.saturating_add(u64::from(seconds) * MICROS_PER_SECOND)
            }
            Self::AtMillis(time) => time.saturating_mul(1000),
        }
    }

    /// Returns whether it is after `placed_at_micros`, by at most [`MAX_HOLD_SECONDS`].
    pub fn is_valid_at(self, placed_at_micros: u64) -> bool {
        let duration_micros = self.compute_time(placed_at_micros).saturating_sub(placed_at_micros);
        (1..=u64::from(MAX_HOLD_SECONDS) * MICROS_PER_SECOND).contains(&duration_micros)
    }
}

impl Hold {
    /// Creates a hold without a payee or caller data.
    pub fn new(from: AccountId, amount: u64, asset: AssetId, expiry: Expiry) -> Self {
        let (to, code, reference, memo) = Default::default();
        Self { from, to, amount, asset, expiry, code, reference, memo }
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidOperation> {
        match self.expiry {
            _ if self.to == Some(self.from) => Err(InvalidOperation::SameAccount(self.from)),
            Expiry::AfterSeconds(seconds) if !(1..=MAX_HOLD_SECONDS).contains(&seconds) => {
                Err(InvalidOperation::HoldDuration(seconds))
            }
            Expiry::AfterSeconds(_) | Expiry::AtMillis(_) => validate_amount(self.amount),
        }
    }
}

/// What one record did to an account's held amount, which changes by `placed - captured - released`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldChange {
    pub account: AccountId,
    pub asset: AssetId,
    pub placed: u64,
    pub captured: u64,
    pub released: u64,
    /// The time of the settled hold's block. It is 0 in the change of the hold itself.
    pub placed_at_micros: u64,
}
