//! Why a settlement has no outcome.

use mergeledger_types::{InvalidOperation, RefusalReason, Role};

use super::{MAX_CAPTURE_DEPTH, MAX_SETTLEMENT_COUNT};
use crate::ClientError;

/// Except after `Unknown`, the call has stored nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementError {
    /// Does not resolve an earlier `Unknown`, whose attempt may still find the payment.
    #[error("the payment has no outcome yet, which is not a refusal; resend or cancel it")]
    PaymentNotFound,
    #[error("the payment was refused as {0}, so it has moved no money")]
    PaymentRefused(RefusalReason),
    #[error("the operation is not a transfer")]
    NotTransfer,
    #[error("amount {amount} exceeds the remainder {remainder} of leg {leg_index}")]
    ExceedsPayment { leg_index: usize, amount: u64, remainder: u64 },
    #[error("the remainder is 0")]
    NoRemainder,
    #[error(
        "the payment has {MAX_SETTLEMENT_COUNT} committed settlements; a further one must take the \
         whole remainder of its legs"
    )]
    TooManySettlements,
    #[error(
        "the payment ends a chain of at least {MAX_CAPTURE_DEPTH} captures, so it can only be refunded; \
         move its money with a plain transfer"
    )]
    CaptureTooDeep,
    #[error("the key was used for another request on this payment, whose outcome stands")]
    KeyConflict,
    #[error("{0}")]
    InvalidLeg(String),
    #[error(transparent)]
    Invalid(#[from] InvalidOperation),
    #[error("a settlement needs the role {required_role}")]
    Forbidden { required_role: Role },
    /// Only a repeat with the same key resolves this. Cancelling the key as an ID has no effect.
    #[error(transparent)]
    Unknown(#[from] ClientError),
}

impl SettlementError {
    /// Returns the stable name that HTTP and the command line report.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::PaymentNotFound => "payment_not_found",
            Self::PaymentRefused(_) | Self::NotTransfer => "payment_not_settleable",
            Self::ExceedsPayment { .. } | Self::NoRemainder => "exceeds_payment",
            Self::TooManySettlements | Self::CaptureTooDeep => "too_many_settlements",
            Self::KeyConflict => RefusalReason::IdConflict.as_str(),
            Self::InvalidLeg(_) | Self::Invalid(_) => "invalid_request",
            Self::Forbidden { .. } => "forbidden",
            Self::Unknown(_) => "outcome_unknown",
        }
    }
}
