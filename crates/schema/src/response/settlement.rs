//! The result of a refund or capture, and the settlements of a payment.

use mergeledger_client::{Settlement, SettlementError, SettlementState};
use serde::Serialize;
use utoipa::ToSchema;

use super::{LegResponse, PaymentResponse, ResultResponse, Status};
use crate::{Decimal, FieldError};

/// `id` is the UUID of the settlement's own transfer, and not the caller's key.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SettlementResponse {
    #[serde(flatten)]
    pub result: ResultResponse,
    pub legs: Vec<LegResponse>,
}

impl From<&Result<Settlement, SettlementError>> for SettlementResponse {
    fn from(result: &Result<Settlement, SettlementError>) -> Self {
        match result {
            Ok(Settlement { stored, is_replay }) => {
                let PaymentResponse { id, legs, .. } = PaymentResponse::new(None, stored);
                let result = ResultResponse::from_outcome(Some(id), &stored.outcome);
                Self {
                    result: ResultResponse { replayed: *is_replay, ..result },
                    legs: legs.into_vec(),
                }
            }
            Err(error) => Self { result: convert_error(error), legs: Vec::new() },
        }
    }
}

fn convert_error(error: &SettlementError) -> ResultResponse {
    let status = match error {
        SettlementError::Invalid(error) => {
            return ResultResponse::from_error(None, error.clone().into());
        }
        SettlementError::InvalidLeg(message) => {
            return ResultResponse::from_error(None, FieldError::new("leg", message));
        }
        SettlementError::Unknown(_) => Status::Unknown,
        SettlementError::PaymentNotFound | SettlementError::Forbidden { .. } => Status::Invalid,
        _ => Status::Refused,
    };
    let (reason, message) = (Some(error.get_code()), Some(error.to_string()));
    ResultResponse { reason, message, ..ResultResponse::from_status(None, status) }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SettlementListResponse {
    /// The legs of the payment.
    pub legs: Vec<PaymentLegResponse>,
    /// Committed and refused, oldest first.
    pub settlements: Vec<PaymentResponse>,
    /// The newest block among the outcomes of the payment and its settlements.
    pub block: u64,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PaymentLegResponse {
    #[serde(flatten)]
    pub leg: LegResponse,
    /// The account that a refund pays: `from` or, for a capture, the payer of the hold.
    #[schema(value_type = String)]
    pub payer: Decimal<u64>,
    /// The amount that can still be settled.
    #[schema(value_type = String)]
    pub remainder: Decimal<u64>,
}

impl From<&SettlementState> for SettlementListResponse {
    fn from(state: &SettlementState) -> Self {
        let legs = state.legs.iter().map(|leg| PaymentLegResponse {
            leg: LegResponse::from(&leg.leg),
            payer: Decimal(leg.payer.0),
            remainder: Decimal(leg.remainder),
        });
        let settlements =
            state.settlements.values().map(|stored| PaymentResponse::new(None, stored));
        Self { legs: legs.collect(), settlements: settlements.collect(), block: state.block.0 }
    }
}
