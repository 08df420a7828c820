//! The routes for refunds and captures of a payment.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Extension, Path, State};
use axum::http::StatusCode;
use axum::response::Response;
use mergeledger_client::{SettlementError, SettlementRequest};
use mergeledger_schema::FieldError;
use mergeledger_schema::request::{CaptureRequest, RefundRequest, parse_capture, parse_refund};
use mergeledger_schema::response::{SettlementListResponse, SettlementResponse};

use crate::SharedGateway;
use crate::body::RequestText;
use crate::openapi::{SettlementListProblems, SettlementProblems};
use crate::payments::parse_path_id;
use crate::problem::Problem;
use crate::reads::{ReadConsistency, ReadParameters};
use crate::submission::IdempotencyKey;
use crate::tasks::DisconnectSignal;
use crate::token_cache::Caller;

type SettleResponse = Result<(StatusCode, Json<SettlementResponse>), Problem>;

/// Refund a payment, or release a hold
///
/// The refunds and captures of a leg sum to at most its amount. The refund of a capture pays the
/// payer of the hold.
#[utoipa::path(
    post,
    path = "/v1/payments/{id}/refunds",
    tag = "payments",
    params(
        ("id" = String, Path, min_length = 1, max_length = 255),
        ("Idempotency-Key" = String, Header, min_length = 1, max_length = 255)
    ),
    request_body = RefundRequest,
    responses(
        (status = CREATED, description = "Committed", body = SettlementResponse),
        (status = OK, description = "Committed by an earlier request", body = SettlementResponse),
        SettlementProblems
    )
)]
pub(crate) async fn refund_payment(
    Extension(caller): Extension<Caller>,
    Extension(signal): Extension<DisconnectSignal>,
    path: Result<Path<String>, PathRejection>,
    key: IdempotencyKey,
    request: RequestText,
) -> SettleResponse {
    settle_payment(&caller, &signal, path, key, parse_refund(&request.text)?).await
}

/// Capture a hold
///
/// Pays part of a leg from its payee to a third account. The refunds and captures of a leg sum to
/// at most its amount.
#[utoipa::path(
    post,
    path = "/v1/payments/{id}/captures",
    tag = "payments",
    params(
        ("id" = String, Path, min_length = 1, max_length = 255),
        ("Idempotency-Key" = String, Header, min_length = 1, max_length = 255)
    ),
    request_body = CaptureRequest,
    responses(
        (status = CREATED, description = "Committed", body = SettlementResponse),
        (status = OK, description = "Committed by an earlier request", body = SettlementResponse),
        SettlementProblems
    )
)]
pub(crate) async fn capture_payment(
    Extension(caller): Extension<Caller>,
    Extension(signal): Extension<DisconnectSignal>,
    path: Result<Path<String>, PathRejection>,
    key: IdempotencyKey,
    request: RequestText,
) -> SettleResponse {
    settle_payment(&caller, &signal, path, key, parse_capture(&request.text)?).await
}

/// List a payment's refunds and captures, and the remainder of each leg
#[utoipa::path(
    get,
    path = "/v1/payments/{id}/settlements",
    tag = "payments",
    params(("id" = String, Path, min_length = 1, max_length = 255), ReadParameters),
    responses(
        (status = OK, description = "The settlements", body = SettlementListResponse),
        SettlementListProblems
    )
)]
pub(crate) async fn list_settlements(
    State(gateway): State<SharedGateway>,
    Extension(caller): Extension<Caller>,
    path: Result<Path<String>, PathRejection>,
    ReadConsistency(consistency): ReadConsistency,
) -> Result<Response, Problem> {
    match caller.client.read_settlements(parse_path_id(path)?.id, consistency).await {
        Ok(state) => {
            let list = SettlementListResponse::read_details(&caller.client, &state).await?;
            gateway.list_budget.create_response(list)
        }
        Err(SettlementError::Unknown(cause)) => Err(cause.into()),
        Err(error) => Err(convert_error(error)),
    }
}

async fn settle_payment(
    caller: &Caller,
    signal: &DisconnectSignal,
    path: Result<Path<String>, PathRejection>,
    key: IdempotencyKey,
    (request, memo): (SettlementRequest, String),
) -> SettleResponse {
    let (payment, key) = (parse_path_id(path)?.id, key.require_key("pay twice")?.id);
    // The caller may since have got `payment_not_found` from another gateway.
    let is_abandoned = || signal.is_disconnected();
    let result = caller
        .client
        .settle_payment_unless_abandoned(payment, key, &request, &memo, &is_abandoned)
        .await;
    let response = SettlementResponse::from(&result);
    let settlement = result.map_err(convert_error)?;
    if let Some(reason) = response.result.reason {
        let detail = "the refusal is final for this key; use a new key to try again";
        let problem = Problem::new(StatusCode::UNPROCESSABLE_ENTITY, reason, detail);
        return Err(problem.with_result(response.result));
    }
    Ok((if settlement.is_replay { StatusCode::OK } else { StatusCode::CREATED }, Json(response)))
}

fn convert_error(error: SettlementError) -> Problem {
    let mut detail = error.to_string();
    let status = match error {
        SettlementError::Invalid(error) => return FieldError::from(error).into(),
        SettlementError::InvalidLeg(message) => return FieldError::new("leg", message).into(),
        SettlementError::PaymentNotFound => StatusCode::NOT_FOUND,
        SettlementError::Forbidden { .. } => StatusCode::FORBIDDEN,
        SettlementError::Unknown(_) => {
            detail += "; the settlement may or may not apply, so resend it with the same key";
            StatusCode::SERVICE_UNAVAILABLE
        }
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    Problem::new(status, error.get_code(), detail)
}
