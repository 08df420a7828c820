//! Errors as `application/problem+json` (RFC 9457), each with a stable `code`.

use axum::extract::rejection::QueryRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use mergeledger_client::index::{IndexError, IndexRejection};
use mergeledger_client::{ClientError, Rejection};
use mergeledger_schema::response::ResultResponse;
use mergeledger_schema::{Decimal, FieldError};
use serde::Serialize;
use utoipa::ToSchema;

pub(crate) const PROBLEM_MEDIA_TYPE: &str = "application/problem+json";

/// Boxed, so that the `Result` of every handler stays small.
#[derive(Debug)]
pub(crate) struct Problem(Box<ProblemResponse>);

#[derive(Debug, Default, Serialize, ToSchema)]
pub(crate) struct ProblemResponse {
    /// The HTTP reason phrase.
    title: &'static str,
    /// The HTTP status code.
    status: u16,
    /// Stable, for programs. For a refusal it equals `reason`.
    code: &'static str,
    /// For people; the wording may change.
    detail: String,
    /// The invalid field.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// The ID of the refused or undecided operation.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    /// The key of the refused settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    /// The block of the refusal, or the block at which an account was absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    block: Option<u64>,
    /// Present only if the ledger refused the operation.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    /// The account that caused the refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    account: Option<Decimal<u64>>,
    /// True if the refusal was stored by an earlier request.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    replayed: bool,
}

impl Problem {
    pub fn new(status: StatusCode, code: &'static str, detail: impl Into<String>) -> Self {
        Self(Box::new(ProblemResponse {
            title: status.canonical_reason().unwrap_or_default(),
            status: status.as_u16(),
            code,
            detail: detail.into(),
            ..ProblemResponse::default()
        }))
    }

    pub fn from_invalid_request(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", detail)
    }

    pub fn from_exceeded_limit(limit: usize, unit: &str) -> Self {
        let detail = format!("a request to this route holds at most {limit} {unit}; split it");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", detail)
    }

    pub fn get_code(&self) -> &'static str {
        self.0.code
    }

    pub fn with_result(mut self, result: ResultResponse) -> Self {
        let ResultResponse { id, key, block, reason, account, replayed, .. } = result;
        (self.0.key, self.0.replayed) = (key, replayed);
        (self.0.id, self.0.block, self.0.reason, self.0.account) = (id, block, reason, account);
        self
    }

    /// `message` is from `OperationId::check_own_id`. The status 400 would state that the ID is unused.
    pub fn from_ledger_wide_id(subject: &str, message: &str) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", format!("{subject} {message}"))
    }

    pub fn with_field(mut self, field: Option<String>) -> Self {
        self.0.field = field;
        self
    }

    pub fn with_block(mut self, block: u64) -> Self {
        self.0.block = Some(block);
        self
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).expect("the code came from a StatusCode");
        let content_type = [(header::CONTENT_TYPE, HeaderValue::from_static(PROBLEM_MEDIA_TYPE))];
        let mut response = (status, content_type, axum::Json(self.0)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

impl From<FieldError> for Problem {
    fn from(error: FieldError) -> Self {
        Self::from_invalid_request(error.to_string()).with_field(Some(error.field))
    }
}

impl From<ClientError> for Problem {
    fn from(error: ClientError) -> Self {
        let (status, code) = match error {
            ClientError::Rejected(Rejection::BlocksLost(_)) => (StatusCode::GONE, "blocks_lost"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
        };
        Self::new(status, code, error.to_string())
    }
}

impl From<IndexError> for Problem {
    fn from(error: IndexError) -> Self {
        let (status, code) = match error {
            IndexError::Client(error) => return error.into(),
            IndexError::ReversedPeriod(_) => return Self::from_invalid_request(error.to_string()),
            IndexError::PeriodNotClosed(_) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "period_not_closed")
            }
            IndexError::Rejected(IndexRejection::BlocksLost(_)) => {
                (StatusCode::GONE, "blocks_lost")
            }
            IndexError::OtherPartitionCount(_) => (StatusCode::CONFLICT, "partition_mismatch"),
            IndexError::NotConfigured => (StatusCode::NOT_IMPLEMENTED, "indexer_not_configured"),
            IndexError::Rejected(IndexRejection::Behind { .. }) => {
                (StatusCode::SERVICE_UNAVAILABLE, "index_behind")
            }
            _ => (StatusCode::SERVICE_UNAVAILABLE, "indexer_unavailable"),
        };
        Self::new(status, code, error.to_string())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        // The rejection has the parameter's name only in its text.
        let text = rejection.body_text();
        let cause = text.split_once(": ").map_or("", |parts| parts.1);
        let error = match cause.strip_suffix('`').and_then(|cause| cause.split_once(" `")) {
            Some((message @ ("missing field" | "duplicate field"), name)) => Some((name, message)),
            _ => cause.split_once(": "),
        }
        .map(|(name, message)| FieldError::new(name, message));
        error.map_or_else(|| Self::from_invalid_request(text), Self::from)
    }
}
