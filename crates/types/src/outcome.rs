//! Final results of operations.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AccountId, BlockNumber};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Outcome {
    Committed {
        block: BlockNumber,
        /// The amount that the ledger determined. `None` if the request states all amounts.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        amount: Option<u64>,
    },
    Refused {
        block: BlockNumber,
        refusal: Refusal,
    },
}

impl Outcome {
    /// Creates the outcome of an operation whose request states all amounts.
    pub const fn new(block: BlockNumber, refusal: Option<Refusal>) -> Self {
        match refusal {
            None => Self::Committed { block, amount: None },
            Some(refusal) => Self::Refused { block, refusal },
        }
    }

    pub fn get_block(&self) -> BlockNumber {
        match *self {
            Self::Committed { block, .. } | Self::Refused { block, .. } => block,
        }
    }

    /// Returns the amount of a commit, if the ledger determined it.
    pub fn get_amount(&self) -> Option<u64> {
        match *self {
            Self::Committed { amount, .. } => amount,
            Self::Refused { .. } => None,
        }
    }

    pub fn get_refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Committed { .. } => None,
            Self::Refused { refusal, .. } => Some(refusal),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: RefusalReason,
    /// Absent unless the reason concerns one account.
    pub account: Option<AccountId>,
}

/// The order of variants is part of the wire and disk formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    AccountNotFound,
    AssetMismatch,
    AccountFrozen,
    InsufficientFunds,
    CeilingExceeded,
    DebitCapExceeded,
    CreditCapExceeded,
    AccountExists,
    AssetNotFound,
    /// An update would put the snapshot balance outside the new floor or ceiling.
    BalanceOutsideLimits,
    /// The ID already has other content. This refusal is not stored: the first outcome stands.
    IdConflict,
    Cancelled,
    /// The payment was still undecided at the maximum deferral age.
    Contended,
    /// The payment would exceed a daily or monthly cap.
    PeriodCapExceeded,
    /// The payment would exceed a daily count limit.
    PeriodCountExceeded,
    /// The hold's shard has the maximum number of open holds.
    TooManyHolds,
    /// The hold's expiry is not after the time of its block, or is over 30 days after it.
    InvalidExpiry,
    /// The parent's remainder is 0, or less than the settlement's amount.
    ExceedsPayment,
    HoldExpired,
    TooManySettlements,
    /// The settlement's parent has no outcome yet.
    PaymentNotFound,
    /// The parent was refused, or is of a kind that does not take the settlement.
    PaymentNotSettleable,
    /// A portion's leg is out of range, repeated or ambiguous.
    InvalidLeg,
    /// The capture's payee is absent, is the debited account, or is not the one that the hold binds.
    InvalidPayee,
    /// Only nodes of release 0.5.0 sent it.
    LegacyStateRequired,
    /// The settlement's actual legs are outside its actor's scope.
    AccountNotPermitted,
}

impl RefusalReason {
    /// Returns whether the refused settlement gets no record, so that its key can be used again.
    pub fn leaves_id_unused(self) -> bool {
        matches!(
            self,
            Self::ExceedsPayment
                | Self::HoldExpired
                | Self::TooManySettlements
                | Self::PaymentNotSettleable
        ) || self.is_invalid_request()
    }

    /// Returns whether callers see the settlement as invalid, and not as refused.
    pub fn is_invalid_request(self) -> bool {
        matches!(
            self,
            Self::PaymentNotFound
                | Self::InvalidLeg
                | Self::InvalidPayee
                | Self::LegacyStateRequired
                | Self::AccountNotPermitted
        )
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::AccountNotFound => "account_not_found",
            Self::AssetMismatch => "asset_mismatch",
            Self::AccountFrozen => "account_frozen",
            Self::InsufficientFunds => "insufficient_funds",
            Self::CeilingExceeded => "ceiling_exceeded",
            Self::DebitCapExceeded => "debit_cap_exceeded",
            Self::CreditCapExceeded => "credit_cap_exceeded",
            Self::AccountExists => "account_exists",
            Self::AssetNotFound => "asset_not_found",
            Self::BalanceOutsideLimits => "balance_outside_limits",
            Self::IdConflict => "id_conflict",
            Self::Cancelled => "cancelled",
            Self::Contended => "contended",
            Self::PeriodCapExceeded => "period_cap_exceeded",
            Self::PeriodCountExceeded => "period_count_exceeded",
            Self::TooManyHolds => "too_many_holds",
            Self::InvalidExpiry => "invalid_expiry",
            Self::ExceedsPayment => "exceeds_payment",
            Self::HoldExpired => "hold_expired",
            Self::TooManySettlements => "too_many_settlements",
            Self::PaymentNotFound => "payment_not_found",
            Self::PaymentNotSettleable => "payment_not_settleable",
            Self::InvalidLeg => "invalid_leg",
            Self::InvalidPayee => "invalid_payee",
            Self::LegacyStateRequired => "legacy_state_required",
            Self::AccountNotPermitted => "account_not_permitted",
        }
    }
}

impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}
