//! The result of a refund or capture, and the settlements of a payment.

use futures_util::future::try_join_all;
use mergeledger_client::{Client, ClientError, Settlement, SettlementError, SettlementState};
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

impl SettlementListResponse {
    /// Reads the time of each settlement's block.
    pub async fn read_details(
        client: &Client,
        state: &SettlementState,
    ) -> Result<Self, ClientError> {
        const CONCURRENT_QUERY_COUNT: usize = 256;
        let legs = state.legs.iter().map(|leg| PaymentLegResponse {
            leg: LegResponse::from(&leg.leg),
            payer: Decimal(leg.payer.0),
            remainder: Decimal(leg.remainder),
        });
        let all_settlements = Vec::from_iter(state.settlements.values());
        let mut settlements = Vec::with_capacity(all_settlements.len());
        for chunk in all_settlements.chunks(CONCURRENT_QUERY_COUNT) {
            let queries =
                Vec::from_iter(chunk.iter().map(|stored| client.get_outcome_time(stored)));
            for (stored, timestamp_micros) in chunk.iter().zip(try_join_all(queries).await?) {
                settlements
                    .push(PaymentResponse::new(None, stored).with_timestamp(timestamp_micros));
            }
        }
        Ok(Self { legs: legs.collect(), settlements, block: state.block.0 })
    }
}
