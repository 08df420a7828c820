//! What the single-resource routes share: the `Idempotency-Key` header, and the mapping from an
//! operation's result to an HTTP status. Concurrent calls share the client's batches.

use axum::Json;
use axum::http::{HeaderMap, HeaderName, StatusCode};
use mergeledger_client::SubmitResult;
use mergeledger_schema::response::ResultResponse;
use mergeledger_schema::{FieldError, OperationId};
use mergeledger_types::{Body, Operation, Outcome, RefusalReason};

use crate::authentication::create_denial_problem;
use crate::{problem::Problem, token_cache::Caller};

pub(crate) const IDEMPOTENCY_KEY: &str = "Idempotency-Key";

pub(crate) type SubmitResponse = Result<(StatusCode, Json<ResultResponse>), Problem>;

pub(crate) struct IdempotencyKey(pub Option<OperationId>);

impl IdempotencyKey {
    pub fn require_key(self, retry_effect: &str) -> Result<OperationId, FieldError> {
        let format_message = || format!("missing header; without it, a retry could {retry_effect}");
        self.0.ok_or_else(|| FieldError::new(IDEMPOTENCY_KEY, format_message()))
    }

    pub fn from_headers(headers: &HeaderMap) -> Result<Self, Problem> {
        static NAME: HeaderName = HeaderName::from_static("idempotency-key");
        let mut values = headers.get_all(&NAME).iter();
        let key = match (values.next(), values.next()) {
            (None, _) => return Ok(Self(None)),
            (Some(value), None) => parse_key(value.as_bytes()),
            (Some(_), Some(_)) => Err("the header occurs more than once".to_owned()),
        };
        Ok(Self(Some(key.map_err(|message| FieldError::new(IDEMPOTENCY_KEY, message))?)))
    }
}

/// The IETF draft puts the key in quotes, and most callers do not. Both spell the same key.
///
/// The draft's parameters and escapes (RFC 9651), and lists, are rejected. 0.1.0 took them as part
/// of the key, so with their true meaning a key that has already paid would pay again.
fn parse_key(value: &[u8]) -> Result<OperationId, String> {
    let text = str::from_utf8(value).map_err(|error| error.to_string())?;
    // HTTP/1 strips it, and HTTP/2 forbids it. 0.5.0 has stored such keys, so trimming could pay again.
    if text.trim_matches([' ', '\t']) != text {
        return Err(format!(
            "the header has outer white space, which HTTP/1 would strip. To repeat an earlier \
             HTTP/2 request that had it, send {text:?} as the field id; otherwise remove it"
        ));
    }
    let quoted_text = text.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    let (key, reserved) = match quoted_text {
        Some(key) => (key, &['"', '\\'][..]),
        None => (text, &['"', ';', ','][..]),
    };
    if let Some(character) = key.chars().find(|character| reserved.contains(character)) {
        return Err(format!(
            "{character:?} is reserved here: send one plain key, without parameters or escapes. \
             To repeat an earlier request that had this header, send {key:?} as the field id"
        ));
    }
    key.parse()
}

/// Returns 201 for a new resource, 200 for any other success, and a problem for a refusal.
pub(crate) async fn submit_operation(
    caller: &Caller,
    OperationId { id, text }: OperationId,
    body: Body,
) -> SubmitResponse {
    OperationId::check_submitted_id(&text, &body, &caller.get_scope().namespace)
        .map_err(|message| Problem::from_ledger_wide_id("this operation", &message))?;
    let is_cancel = body == Body::Cancel;
    let is_update = matches!(body, Body::UpdateAccount { .. });
    let operation = Operation { id, body };

    let result = caller.client.submit(operation).await;
    let response = ResultResponse::new(Some(text), &result);
    let problem = match result {
        SubmitResult::Decided { .. } if is_cancel => return Ok((StatusCode::OK, Json(response))),
        SubmitResult::Decided { outcome: Outcome::Committed { .. }, is_replay } => {
            let status = if is_replay || is_update { StatusCode::OK } else { StatusCode::CREATED };
            return Ok((status, Json(response)));
        }
        SubmitResult::Decided { outcome: Outcome::Refused { refusal, .. }, .. } => {
            let detail = match refusal.reason {
                RefusalReason::IdConflict => "the ID was used for other content, which stands",
                _ => "the refusal is final for this ID; use a new ID to try again",
            };
            Problem::new(StatusCode::UNPROCESSABLE_ENTITY, refusal.reason.as_str(), detail)
        }
        SubmitResult::Invalid(error) => return Err(FieldError::from(error).into()),
        SubmitResult::Forbidden(denial) => {
            return Err(create_denial_problem("this operation", denial));
        }
        SubmitResult::Unknown => {
            let detail = "the operation may or may not apply; resend it with the same ID";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "outcome_unknown", detail)
        }
    };
    Err(problem.with_result(response))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// libraries-4
    #[test]
    fn key_with_outer_white_space_is_rejected_unless_it_is_quoted() {
        for value in ["order-1 ", " order-1", "order-1\t", "\"order-1\" "] {
            let message = parse_key(value.as_bytes()).expect_err(value);
            assert!(message.contains("white space"), "{message}");
        }
        for value in ["order 1", "\"order-1 \""] {
            assert!(parse_key(value.as_bytes()).is_ok(), "{value}");
        }
    }
}
