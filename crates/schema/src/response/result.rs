//! The result of a submitted operation.

use mergeledger_client::SubmitResult;
use mergeledger_types::{Outcome, PaymentId, RefusalReason};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Decimal, FieldError};

/// `committed` and `refused` are final. Nothing is stored for `invalid`. After `unknown` the
/// operation may or may not apply: resend it with the same ID, or cancel it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Committed,
    Refused,
    Invalid,
    Unknown,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Refused => "refused",
            Self::Invalid => "invalid",
            Self::Unknown => "unknown",
        }
    }
}

/// The result of one submitted operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ResultResponse {
    /// The caller's string. Null if the operation had no string as its ID, as a settlement in a batch.
    #[schema(required)]
    pub id: Option<String>,
    /// The caller's key of a settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    pub status: Status,
    /// The UUID of a committed settlement, which can be looked up and refunded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settlement_id: Option<String>,
    /// The block of a commit or a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block: Option<u64>,
    /// The minor units that a committed sweep moved, or a settlement's first leg moved or released.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub amount: Option<Decimal<u64>>,
    /// True if the outcome was stored by an earlier submission of the ID.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub replayed: bool,
    /// Why the operation was refused, such as `insufficient_funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// The account that caused the refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub account: Option<Decimal<u64>>,
    /// The field that made the operation invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

impl ResultResponse {
    pub fn new(id: Option<String>, result: &SubmitResult) -> Self {
        match result {
            SubmitResult::Decided { outcome, is_replay } => {
                Self { replayed: *is_replay, ..Self::from_outcome(id, outcome) }
            }
            SubmitResult::Invalid(error) => Self::from_error(id, error.clone().into()),
            SubmitResult::Forbidden(denial) => Self {
                reason: Some(denial.get_code()),
                message: Some(denial.to_string()),
                ..Self::from_status(id, Status::Invalid)
            },
            SubmitResult::Unknown => Self::from_status(id, Status::Unknown),
        }
    }

    /// `id` is the one under which the settlement is stored.
    pub fn from_settlement(key: String, id: PaymentId, result: &SubmitResult) -> Self {
        let mut response = Self { key: Some(key), ..Self::new(None, result) };
        match result.get_outcome().map(|outcome| outcome.get_refusal()) {
            None => {}
            Some(None) => response.settlement_id = Some(id.to_string()),
            Some(Some(refusal)) => {
                response.message = Some(describe_settlement_refusal(refusal.reason).to_owned());
                let field = match refusal.reason {
                    RefusalReason::InvalidLeg => Some("leg"),
                    RefusalReason::InvalidPayee => Some("to"),
                    _ => None,
                };
                if let (Some(field), Some(message)) = (field, &mut response.message) {
                    (response.field, *message) =
                        (Some(field.to_owned()), format!("{field}: {message}"));
                }
            }
        }
        response
    }

    pub fn from_outcome(id: Option<String>, outcome: &Outcome) -> Self {
        let refusal = outcome.get_refusal();
        let status = match refusal {
            None => Status::Committed,
            Some(refusal) if refusal.reason.is_invalid_request() => Status::Invalid,
            Some(_) => Status::Refused,
        };
        Self {
            block: (status != Status::Invalid).then_some(outcome.get_block().0),
            amount: outcome.get_amount().map(Decimal),
            reason: refusal.map(|refusal| refusal.reason.as_str()),
            account: refusal.and_then(|refusal| refusal.account).map(|id| Decimal(id.0)),
            ..Self::from_status(id, status)
        }
    }

    pub fn from_error(id: Option<String>, error: FieldError) -> Self {
        let message = Some(error.to_string());
        Self { field: Some(error.field), message, ..Self::from_status(id, Status::Invalid) }
    }

    pub fn from_status(id: Option<String>, status: Status) -> Self {
        let (block, amount, replayed, reason, account, field, message) = Default::default();
        let (key, settlement_id) = (None, None);
        Self {
            id,
            key,
            status,
            settlement_id,
            block,
            amount,
            replayed,
            reason,
            account,
            field,
            message,
        }
    }
}

pub fn describe_settlement_refusal(reason: RefusalReason) -> &'static str {
    match reason {
        RefusalReason::ExceedsPayment => "the remainder is 0, or less than the amount",
        RefusalReason::AccountNotPermitted => {
            "the settlement's legs are outside the credential's ranges"
        }
        RefusalReason::HoldExpired => "the hold has expired",
        RefusalReason::TooManySettlements => {
            "the payment has the most settlements; a further one must take the whole remainder"
        }
        RefusalReason::PaymentNotFound => {
            "the payment has no outcome yet, which is not a refusal; resend or cancel it in the \
             namespace of its submission"
        }
        RefusalReason::PaymentNotSettleable => {
            "only a committed hold, transfer or capture can be settled, and only a hold voided"
        }
        RefusalReason::InvalidLeg => {
            "is out of range, or absent although the payment has several; a refund selects them \
             with `legs`"
        }
        RefusalReason::InvalidPayee => {
            "must differ from the debited account, and equal the payee if the hold binds one"
        }
        RefusalReason::IdConflict => {
            "the key was used for another request on this payment, whose outcome stands"
        }
        _ => "the refusal is final for this key; use a new key to try again",
    }
}
