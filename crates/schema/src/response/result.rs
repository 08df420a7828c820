//! The result of a submitted operation.

use mergeledger_client::SubmitResult;
use mergeledger_types::Outcome;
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
    /// The caller's string. Null only if the operation had no string as its ID.
    #[schema(required)]
    pub id: Option<String>,
    pub status: Status,
    /// The block of a commit or a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block: Option<u64>,
    /// The minor units that a committed sweep moved.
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
            SubmitResult::Forbidden { required_role } => Self {
                reason: Some("forbidden"),
                message: Some(format!("needs the role {required_role}")),
                ..Self::from_status(id, Status::Invalid)
            },
            SubmitResult::Unknown => Self::from_status(id, Status::Unknown),
        }
    }

    pub fn from_outcome(id: Option<String>, outcome: &Outcome) -> Self {
        let refusal = outcome.get_refusal();
        let status = if refusal.is_some() { Status::Refused } else { Status::Committed };
        Self {
            block: Some(outcome.get_block().0),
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
        Self { id, status, block, amount, replayed, reason, account, field, message }
    }
}
