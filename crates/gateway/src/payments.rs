//! The routes under `/v1/payments`.

use axum::Json;
use axum::http::StatusCode;
use mergeledger_schema::request::Envelope;
use mergeledger_schema::response::{PaymentLookupResponse, PaymentResponse, ResultResponse};
use mergeledger_schema::{FieldError, OperationId, OperationType};
use mergeledger_types::Body;

use crate::body_budget::PoolKind;
use crate::openapi::{LookupProblems, PaymentRequest, WriteProblems};
use crate::problem::Problem;
use crate::reads::{ReadConsistency, ReadParameters};
use crate::request::ApiRequest;
use crate::submission::{IDEMPOTENCY_KEY, IdempotencyKey, SubmitResponse, submit_operation};

/// The types that `POST /v1/payments` takes.
pub(crate) const PAYMENT_TYPES: [OperationType; 5] = {
    use OperationType::*;
    [Transfer, Mint, Burn, Sweep, Hold]
};

/// Submit one payment or hold
///
/// The payment's ID is the header `Idempotency-Key`, or else the field `id`.
#[utoipa::path(
    post,
    path = "/v1/payments",
    tag = "payments",
    params(("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 255)),
    request_body = PaymentRequest,
    responses(
        (status = CREATED, description = "Committed", body = ResultResponse),
        (status = OK, description = "Committed by an earlier submission", body = ResultResponse),
        WriteProblems
    )
)]
pub(crate) async fn create_payment(mut request: ApiRequest) -> SubmitResponse {
    let (key, body) = (request.take_key()?, request.read_text(PoolKind::Single).await?);
    let envelope = Envelope::parse_json(&body.text)?;
    let id = choose_id(key, &envelope)?;
    let operation_type = envelope.parse_type(Some(OperationType::Transfer))?;
    if !PAYMENT_TYPES.contains(&operation_type) {
        return Err(FieldError::new("type", "expected transfer, mint, burn, sweep or hold").into());
    }
    submit_operation(&request.caller, id, envelope.parse_body(Some(operation_type))?).await
}

fn choose_id(key: IdempotencyKey, envelope: &Envelope) -> Result<OperationId, FieldError> {
    let body_id = envelope.has_id().then(|| envelope.parse_id()).transpose()?;
    match (&key.0, body_id) {
        (Some(key), Some(id)) if key.id != id => {
            Err(FieldError::new("id", format!("differs from the header {IDEMPOTENCY_KEY}")))
        }
        (None, Some(id)) => {
            Ok(OperationId { id, text: envelope.id.as_deref().unwrap_or_default().to_owned() })
        }
        _ => key.require_key("pay twice"),
    }
}

/// Get an operation and its outcome
///
/// 404 is not a refusal: the operation may still be on its way. Cancel it for a definite answer.
#[utoipa::path(
    get,
    path = "/v1/payments/{id}",
    tag = "payments",
    params(("id" = String, Path, min_length = 1, max_length = 255), ReadParameters),
    responses((status = OK, description = "The stored operation", body = PaymentResponse), LookupProblems)
)]
pub(crate) async fn get_payment(request: ApiRequest) -> Result<Json<PaymentResponse>, Problem> {
    let ReadConsistency(consistency) = request.read_consistency().await?;
    let (caller, id) = (&request.caller, parse_path_id(&request)?);
    let mut list =
        PaymentLookupResponse::read_payments(&caller.client, vec![id], consistency).await?;
    match list.payments.pop() {
        Some(payment) => Ok(Json(payment)),
        None => {
            let detail = "the ID has no outcome yet, which is not a refusal; resend or cancel it in \
                          the namespace of its submission";
            Err(Problem::new(StatusCode::NOT_FOUND, "payment_not_found", detail))
        }
    }
}

/// Make an ID's outcome definite
///
/// An ID that has no outcome is refused as `cancelled` forever. An ID that has one keeps it: this
/// does not reverse a committed payment.
#[utoipa::path(
    post,
    path = "/v1/payments/{id}/cancel",
    tag = "payments",
    params(("id" = String, Path, min_length = 1, max_length = 255)),
    responses((status = OK, description = "The ID's final outcome", body = ResultResponse), WriteProblems)
)]
pub(crate) async fn cancel_payment(mut request: ApiRequest) -> SubmitResponse {
    let _memory_permit = request.skip_body().await?;
    submit_operation(&request.caller, parse_path_id(&request)?, Body::Cancel).await
}

pub(crate) fn parse_path_id(request: &ApiRequest) -> Result<OperationId, Problem> {
    Ok(request
        .decode_path_id()?
        .parse()
        .map_err(|message: String| FieldError::new("id", message))?)
}
