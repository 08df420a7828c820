//! `POST /v1/operations`: many operations in one request.

use std::{fmt, marker::PhantomData};

use axum::Json;
use axum::extract::Extension;
use axum::response::{IntoResponse, Response};
use mergeledger_client::SubmitResult;
use mergeledger_schema::FieldError;
use mergeledger_schema::request::{Envelope, ValidTransfer};
use mergeledger_schema::response::ResultResponse;
use mergeledger_types::{Operation, OperationTable, Role};
use serde::de::{Deserializer, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::authentication::require_role;
use crate::body::RequestText;
use crate::body_budget::MemoryPermit;
use crate::limits::{MAX_BATCH_BODY_BYTES, MAX_BATCH_OPERATION_COUNT};
use crate::openapi::{OperationRequest, WriteProblems};
use crate::{problem::Problem, token_cache::Caller};

/// A longer body is converted on a blocking thread, so that it delays no other request. This much
/// takes about a millisecond.
const MAX_INLINE_BODY_BYTES: usize = 256 << 10;

/// Until the reply is encoded, an operation holds about this much memory, however short its JSON is.
const OPERATION_BYTES: usize = 512;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchRequest<'a> {
    /// Unordered: await an account's creation or funding before using it.
    #[serde(borrow, deserialize_with = "parse_bounded_list")]
    #[schema(value_type = Vec<OperationRequest>, max_items = 100_000)]
    operations: Vec<&'a RawValue>,
}

#[derive(Serialize, ToSchema)]
struct BatchResponse {
    /// In request order.
    results: Vec<ResultResponse>,
}

/// Submit a batch of operations
///
/// Each operation succeeds or fails by itself. If one needs a role that the token lacks, the whole
/// request gets 403 and nothing is submitted.
#[utoipa::path(
    post,
    path = "/v1/operations",
    tag = "operations",
    request_body = BatchRequest,
    responses((status = OK, description = "One result per operation", body = BatchResponse), WriteProblems)
)]
pub(crate) async fn submit_operations(
    Extension(caller): Extension<Caller>,
    RequestText { text, mut memory_permit }: RequestText<MAX_BATCH_BODY_BYTES>,
) -> Result<Response, Problem> {
    let is_large = text.len() > MAX_INLINE_BODY_BYTES;
    let convert_text = move || {
        if let Some((operations, entries)) = parse_valid_transfers(&text, caller.role) {
            reserve_operations(&mut memory_permit, entries.len(), text.len())?;
            return Ok(((operations, entries), memory_permit));
        }
        let request = parse_request(&text)?;
        reserve_operations(&mut memory_permit, request.operations.len(), text.len())?;
        parse_operations(&request, caller.role).map(|batch| (batch, memory_permit))
    };
    let ((operations, entries), _permit) = run_conversion(is_large, convert_text).await?;
    let results = caller.pacer.submit_batch(&caller.client, operations).await;
    let is_large = is_large || entries.len() > MAX_INLINE_BODY_BYTES / 100;
    Ok(run_conversion(is_large, move || format_results(entries, results)).await)
}

async fn run_conversion<T: Send + 'static>(
    is_large: bool,
    convert: impl FnOnce() -> T + Send + 'static,
) -> T {
    if !is_large {
        return convert();
    }
    match tokio::task::spawn_blocking(convert).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task too.
        Err(_) => std::future::pending().await,
    }
}

/// One position of the request. Positions without an error are submitted, in order.
struct Entry {
    id: Option<String>,
    error: Option<Box<FieldError>>,
}

fn parse_request(json: &str) -> Result<BatchRequest<'_>, Problem> {
    let request: BatchRequest = serde_json::from_str(json).map_err(|error| {
        Problem::from_invalid_request(format!(r#"expected {{"operations": [...]}}: {error}"#))
    })?;
    if request.operations.len() > MAX_BATCH_OPERATION_COUNT {
        return Err(Problem::from_exceeded_limit(MAX_BATCH_OPERATION_COUNT, "operations"));
    }
    Ok(request)
}

/// The operations replace the body, for which `permit` already holds `body_bytes`.
fn reserve_operations(
    permit: &mut MemoryPermit,
    operation_count: usize,
    body_bytes: usize,
) -> Result<(), Problem> {
    match (operation_count * OPERATION_BYTES).checked_sub(body_bytes) {
        Some(byte_count) => permit.reserve_bytes(byte_count),
        None => Ok(()),
    }
}

fn parse_operations(
    request: &BatchRequest<'_>,
    role: Role,
) -> Result<(OperationTable, Vec<Entry>), Problem> {
    let mut operations = OperationTable::default();
    operations.reserve_rows(request.operations.len());
    let mut entries = Vec::with_capacity(request.operations.len());
    for (index, json) in request.operations.iter().enumerate() {
        let (id, operation) = parse_operation(json.get());
        let error = match operation {
            Ok(operation) => {
                let required_role = operation.get_required_role();
                if role < required_role {
                    require_role(role, required_role, &format!("operations[{index}]"))?;
                }
                operations.push_operation(operation);
                None
            }
            Err(error) => Some(Box::new(error)),
        };
        entries.push(Entry { id, error });
    }
    Ok((operations, entries))
}

/// Parses the common batch in one pass. Returns `None` if it has anything else to accept or report.
fn parse_valid_transfers(json: &str, role: Role) -> Option<(OperationTable, Vec<Entry>)> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct TransferBatch<'a> {
        #[serde(borrow, deserialize_with = "parse_bounded_list")]
        operations: Vec<ValidTransfer<'a>>,
    }

    let transfers = serde_json::from_str::<TransferBatch>(json).ok()?.operations;
    let is_forbidden = |transfer: &ValidTransfer| role < transfer.operation.get_required_role();
    if transfers.len() > MAX_BATCH_OPERATION_COUNT || transfers.iter().any(is_forbidden) {
        return None;
    }
    let mut operations = OperationTable::default();
    operations.reserve_rows(transfers.len());
    let mut entries = Vec::with_capacity(transfers.len());
    for ValidTransfer { id_text, operation } in transfers {
        operations.push_operation(operation);
        entries.push(Entry { id: Some(id_text.to_owned()), error: None });
    }
    Some((operations, entries))
}

/// Also returns the caller's ID string, which an invalid operation may have too.
fn parse_operation(json: &str) -> (Option<String>, Result<Operation, FieldError>) {
    match Envelope::parse_json(json) {
        Ok(envelope) => {
            let operation = envelope
                .parse_id()
                .and_then(|id| Ok(Operation { id, body: envelope.parse_body(None)? }));
            (envelope.id.map(String::from), operation)
        }
        Err(error) => (None, Err(error)),
    }
}

fn format_results(entries: Vec<Entry>, results: Vec<SubmitResult>) -> Response {
    let mut submitted = results.into_iter();
    let convert_entry = |Entry { id, error }| match error {
        Some(error) => ResultResponse::from_error(id, *error),
        None => ResultResponse::new(id, &submitted.next().expect("each operation has a result")),
    };
    Json(BatchResponse { results: entries.into_iter().map(convert_entry).collect() })
        .into_response()
}

/// Keeps one element more than the limit, so that `[1,1,...]` cannot allocate 8 times its length.
fn parse_bounded_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Vec<T>, D::Error> {
    struct ListVisitor<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an array of operations")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
            let mut elements = Vec::new();
            while elements.len() <= MAX_BATCH_OPERATION_COUNT {
                match input.next_element()? {
                    Some(element) => elements.push(element),
                    None => return Ok(elements),
                }
            }
            while input.next_element::<IgnoredAny>()?.is_some() {}
            Ok(elements)
        }
    }

    input.deserialize_seq(ListVisitor(PhantomData))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;

    use super::*;

    fn parse_batch(json: &str, role: Role) -> Result<(OperationTable, Vec<Entry>), Problem> {
        parse_operations(&parse_request(json)?, role)
    }

    fn get_rejection_status(json: &str, role: Role) -> Option<StatusCode> {
        parse_batch(json, role).err().map(|problem| problem.into_response().status())
    }

    #[test]
    fn malformed_operation_is_invalid_alone() {
        let json = r#"{"operations": [7, {"id": "a", "type": "cancel"}, {"id": "b", "type": 3}]}"#;
        let (operations, entries) = parse_batch(json, Role::Pay).unwrap();
        assert_eq!(operations.len(), 1);
        let actual: Vec<_> =
            entries.iter().map(|entry| (entry.id.as_deref(), entry.error.is_some())).collect();
        assert_eq!(actual, [(None, true), (Some("a"), false), (Some("b"), true)]);
    }

    #[test]
    fn operation_count_is_limited() {
        for json in ["1", r#"{"id":"a","type":"transfer","from":1,"to":2,"amount":1,"asset":1}"#] {
            let create_json =
                |count| format!(r#"{{"operations": [{}]}}"#, vec![json; count].join(","));
            assert_eq!(
                get_rejection_status(&create_json(MAX_BATCH_OPERATION_COUNT), Role::Pay),
                None
            );
            for count in [MAX_BATCH_OPERATION_COUNT + 1, MAX_BATCH_OPERATION_COUNT + 2] {
                let status = get_rejection_status(&create_json(count), Role::Pay);
                assert_eq!(status, Some(StatusCode::PAYLOAD_TOO_LARGE));
            }
        }
    }

    #[test]
    fn one_forbidden_operation_rejects_the_batch() {
        let json = r#"{"operations": [{"id": "a", "type": "cancel"},
            {"id": "b", "type": "mint", "to": 1, "amount": 1, "asset": 1}]}"#;
        assert_eq!(get_rejection_status(json, Role::Pay), Some(StatusCode::FORBIDDEN));
        assert_eq!(get_rejection_status(json, Role::Mint), None);
    }
}
