//! `POST /v1/operations`: many operations in one request.

use std::pin::pin;
use std::sync::Arc;

use axum::response::Response;
use mergeledger_client::SubmitResult;
use mergeledger_schema::request::{BatchScanner, Envelope, ValidOperation};
use mergeledger_schema::response::{JsonValue, ResultResponse};
use mergeledger_schema::{FieldError, OperationId};
use mergeledger_types::{Body, Operation, OperationTable, PaymentId, Scope};
use tokio::time::timeout_at;
use utoipa::ToSchema;

use crate::authentication::create_denial_problem;
use crate::batch_body::{BatchRequest, check_request, create_syntax_problem};
use crate::body::RequestText;
use crate::body_budget::{MemoryPermit, PoolKind};
use crate::limits::{BODY_TIMEOUT, MAX_BATCH_OPERATION_COUNT, MAX_SINGLE_BODY_BYTES};
use crate::openapi::WriteProblems;
use crate::page_budget::create_json_response;
use crate::problem::Problem;
use crate::request::{ApiRequest, WaitHeader};
use crate::slices::{BatchProgress, BatchResults, submit_batch};
use crate::tasks::{join_task, send_early_response};

/// A longer body is converted on a blocking thread, so that it delays no other request. This much
/// takes about a millisecond.
pub(crate) const MAX_INLINE_BODY_BYTES: usize = 256 << 10;

/// Until the reply is encoded, an operation holds about this much memory, however short its JSON is.
const OPERATION_BYTES: usize = 512;
/// The same for each leg after an operation's first.
const EXTRA_LEG_BYTES: usize = 64;
/// What a settlement adds, with its longer body and result.
const SETTLEMENT_BYTES: usize = 512;

/// A transfer with one leg and a UUID.
const TYPICAL_OPERATION_BYTES: usize = 128;
/// A commit with a UUID.
const TYPICAL_RESULT_BYTES: usize = 88;

#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes the JSON that `format_results` writes")]
struct BatchResponse {
    /// In request order.
    results: Vec<ResultResponse>,
}

/// Submit a batch of operations
///
/// Each operation succeeds or fails by itself. If one is outside the token's scope, the whole
/// request gets 403 and nothing is submitted.
#[utoipa::path(
    post,
    path = "/v1/operations",
    tag = "operations",
    params(WaitHeader),
    request_body = BatchRequest,
    responses((status = OK, description = "One result per operation", body = BatchResponse), WriteProblems)
)]
pub(crate) async fn submit_operations(mut request: ApiRequest) -> Result<Response, Problem> {
    let RequestText { text, mut memory_permit } = request.read_text(PoolKind::Batch).await?;
    let is_large = text.len() > MAX_INLINE_BODY_BYTES;
    let caller = Arc::clone(&request.caller);
    let convert_text = move || {
        let mut memory = BatchMemory { permit: &mut memory_permit, body_bytes: text.len() };
        let batch = parse_request(&text, caller.get_scope(), &mut memory);
        batch.map(|batch| (batch, memory_permit))
    };
    let ((operations, entries), mut permit) = run_conversion(is_large, convert_text).await?;
    let progress = BatchProgress::new(operations.len());
    let mut submission = pin!(submit_batch(&request.caller, operations, &progress));
    let result = match request.deadline {
        Some(deadline) => timeout_at(deadline, &mut submission).await.ok(),
        None => None,
    };
    match result {
        Some(result) => result?,
        // An answer without results would keep the caller from trying another gateway.
        None if request.deadline.is_some() && progress.has_known_result(0) => {
            let results = progress.lock_results().clone();
            let json = encode_results(entries, results, is_large).await;
            let json_permit = permit.split_off(json.len());
            send_early_response(create_json_response(json, json_permit, BODY_TIMEOUT)).await;
            // The client still has the pending operations, so `permit` stays until their results.
            return submission.await.map(|()| Response::default());
        }
        None => submission.await?,
    }
    let results = std::mem::take(&mut *progress.lock_results());
    let json = encode_results(entries, results, is_large).await;
    permit.shrink_to(json.len());
    Ok(create_json_response(json, permit, BODY_TIMEOUT))
}

async fn encode_results(mut entries: Vec<Entry>, batch: BatchResults, is_large: bool) -> Vec<u8> {
    let BatchResults { results, legacy_ids } = batch;
    let submitted_entries = entries.iter_mut().filter(|it| !matches!(it, Entry::Invalid { .. }));
    for (index, entry) in submitted_entries.enumerate() {
        if let Entry::Settlement { id, .. } = entry {
            *id = legacy_ids.get(&index).copied().unwrap_or(*id);
        }
    }
    let is_large = is_large || entries.len() > MAX_INLINE_BODY_BYTES / 100;
    run_conversion(is_large, move || format_results(entries, &results)).await
}

async fn run_conversion<T: Send + 'static>(
    is_large: bool,
    convert: impl FnOnce() -> T + Send + 'static,
) -> T {
    if is_large { join_task(tokio::task::spawn_blocking(convert)).await } else { convert() }
}

/// One position of the request.
enum Entry {
    /// These positions and the settlements have the batch's results, in order.
    Submitted {
        id: String,
    },
    Settlement {
        key: String,
        id: PaymentId,
    },
    Invalid {
        result_json: Box<[u8]>,
    },
}

/// The parsed batch replaces the body, so it first uses what `permit` holds for that.
struct BatchMemory<'a> {
    permit: &'a mut MemoryPermit,
    /// The part that is still unused.
    body_bytes: usize,
}

impl BatchMemory<'_> {
    fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), Problem> {
        let reused_bytes = byte_count.min(self.body_bytes);
        self.body_bytes -= reused_bytes;
        match byte_count - reused_bytes {
            0 => Ok(()),
            missing_bytes => self.permit.reserve_bytes(missing_bytes),
        }
    }
}

/// An error of the whole body takes precedence over an operation's.
fn parse_request(
    json: &str,
    scope: &Scope,
    memory: &mut BatchMemory,
) -> Result<(OperationTable, Vec<Entry>), Problem> {
    parse_operations(json, scope, memory).map_err(|problem| match problem.get_code() {
        "overloaded" => problem,
        _ => check_request(json).err().unwrap_or(problem),
    })
}

fn parse_operations(
    json: &str,
    scope: &Scope,
    memory: &mut BatchMemory,
) -> Result<(OperationTable, Vec<Entry>), Problem> {
    let mut scanner = BatchScanner::new(json).map_err(create_syntax_problem)?;
    let estimated_count = (json.len() / TYPICAL_OPERATION_BYTES).min(MAX_BATCH_OPERATION_COUNT);
    let mut operations = OperationTable::default();
    operations.reserve_rows(estimated_count);
    let mut entries = Vec::with_capacity(estimated_count);
    while let Some(element) = scanner.read_operation().map_err(create_syntax_problem)? {
        let index = entries.len();
        if index == MAX_BATCH_OPERATION_COUNT {
            return Err(Problem::from_exceeded_limit(MAX_BATCH_OPERATION_COUNT, "operations"));
        }
        memory.reserve_bytes(OPERATION_BYTES)?;
        entries.push(match element.map(convert_operation).or_else(parse_operation) {
            Ok((entry, operation)) => {
                scope.check_caller_operation(&operation).map_err(|denial| {
                    create_denial_problem(&format!("operations[{index}]"), denial)
                })?;
                if let Entry::Submitted { id } = &entry {
                    OperationId::check_submitted_id(id, &operation.body, &scope.namespace)
                        .map_err(|message| {
                            Problem::from_ledger_wide_id(&format!("operations[{index}]"), &message)
                        })?;
                } else {
                    memory.reserve_bytes(SETTLEMENT_BYTES)?;
                }
                let leg_count = operations.get_max_leg_count();
                operations.push_operation(operation);
                let extra_leg_count = operations.get_max_leg_count() - leg_count - 1;
                memory.reserve_bytes(extra_leg_count * EXTRA_LEG_BYTES)?;
                entry
            }
            Err(result) => {
                let mut result_json = Vec::new();
                result.append_json(&mut result_json);
                memory.reserve_bytes(result_json.len())?;
                Entry::Invalid { result_json: result_json.as_slice().into() }
            }
        });
    }
    Ok((operations, entries))
}

fn convert_operation(ValidOperation { id_text, operation }: ValidOperation) -> (Entry, Operation) {
    let entry = match operation.body {
        Body::Settlement(_) => Entry::Settlement { key: id_text.to_owned(), id: operation.id },
        _ => Entry::Submitted { id: id_text.to_owned() },
    };
    (entry, operation)
}

/// The result of an invalid operation also has the caller's ID or key, if there is one.
fn parse_operation(json: &str) -> Result<(Entry, Operation), Box<ResultResponse>> {
    // A parser's lists and error messages take a multiple of its input.
    if json.len() > MAX_SINGLE_BODY_BYTES {
        let message = format!(
            "expected an operation of at most {MAX_SINGLE_BODY_BYTES} bytes, got {}",
            json.len()
        );
        return Err(ResultResponse::from_error(None, FieldError::new(".", message)).into());
    }
    let envelope =
        Envelope::parse_json(json).map_err(|error| ResultResponse::from_error(None, error))?;
    let operation = envelope.parse_operation();
    match (operation, envelope.id.map(String::from), envelope.key.map(String::from)) {
        (Ok(operation), Some(id), _) => Ok((Entry::Submitted { id }, operation)),
        (Ok(operation), None, key) => {
            let key = key.expect("a valid operation has an ID or a key");
            Ok((Entry::Settlement { key, id: operation.id }, operation))
        }
        (Err(error), id, key) => {
            Err(ResultResponse { key, ..ResultResponse::from_error(id, error) }.into())
        }
    }
}

/// Frees each entry as it writes the result, so the two together stay within the batch's permit.
fn format_results(entries: Vec<Entry>, results: &[SubmitResult]) -> Vec<u8> {
    let (mut json, mut results) =
        (Vec::with_capacity((entries.len() + 1) * TYPICAL_RESULT_BYTES), results.iter());
    json.extend_from_slice(br#"{"results":["#);
    for (index, entry) in entries.into_iter().enumerate() {
        if index > 0 {
            json.push(b',');
        }
        match entry {
            Entry::Submitted { id } => {
                let result = results.next().expect("each operation has a result");
                ResultResponse::new(Some(id), result).append_json(&mut json);
            }
            Entry::Settlement { key, id } => {
                let result = results.next().expect("each operation has a result");
                ResultResponse::from_settlement(key, id, result).append_json(&mut json);
            }
            Entry::Invalid { result_json } => json.extend_from_slice(&result_json),
        }
    }
    json.extend_from_slice(b"]}");
    json
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::response::IntoResponse;
    use mergeledger_types::Role;
    use serde_json::{Value, json};

    use super::*;
    use crate::body_budget::BodyBudgets;
    use crate::limits::MAX_PENDING_BATCH_BYTES;

    fn create_permit() -> MemoryPermit {
        BodyBudgets::default().create_token_budget([0; 32]).create_permit(PoolKind::Batch)
    }

    fn parse_batch(json: &str, role: Role) -> Result<(OperationTable, Vec<Entry>), Problem> {
        let mut memory = BatchMemory { permit: &mut create_permit(), body_bytes: 0 };
        parse_request(json, &role.into(), &mut memory)
    }

    fn get_rejection_status(json: &str, role: Role) -> Option<StatusCode> {
        parse_batch(json, role).err().map(|problem| problem.into_response().status())
    }

    /// Each valid operation gets the status `unknown`.
    fn create_results(json: &str) -> Vec<Value> {
        let (operations, entries) = parse_batch(json, Role::Admin).unwrap();
        let reply = format_results(entries, &vec![SubmitResult::Unknown; operations.len()]);
        serde_json::from_slice::<Value>(&reply).unwrap()["results"].as_array().unwrap().clone()
    }

    #[test]
    fn malformed_operation_is_invalid_alone() {
        let json = r#"{"operations": [7, {"id": "a", "type": "cancel"}, {"id": "b", "type": 3}]}"#;
        assert_eq!(parse_batch(json, Role::Pay).unwrap().0.len(), 1);
        let results = create_results(json);
        let actual: Vec<_> = results
            .iter()
            .map(|result| (result["id"].as_str(), result["status"] == "invalid"))
            .collect();
        assert_eq!(actual, [(None, true), (Some("a"), false), (Some("b"), true)]);
    }

    #[test]
    fn scanner_and_serde_json_accept_the_same_bodies() {
        let body = r#" {"\u006fperations" : [ {"id":"a","type":"hold","from":1,"amount":2,"asset":1,
            "expires_in_seconds":9}, -1.5 ,"é",[{}],{"key":"b","type":"void","hold_id":"a"} ] } "#;
        assert_eq!(parse_batch(body, Role::Admin).unwrap().0.len(), 2);
        let ends = body.char_indices().flat_map(|(at, it)| [(at, at), (at, at + it.len_utf8())]);
        for (start, end) in ends {
            for change in ["", " ", "\x0c", ",", ":", "\"", "\\", "[", "]", "{", "}", "0", "e"] {
                let json = [&body[..start], change, &body[end..]].concat();
                let expected = serde_json::from_str::<BatchRequest>(&json).ok();
                let actual = parse_batch(&json, Role::Admin).ok().map(|batch| batch.1.len());
                assert_eq!(actual, expected.map(|it| it.operations.len()), "{json}");
            }
        }
    }

    #[test]
    fn errors_do_not_grow_with_the_invalid_value() {
        for text in [60_000, 1 << 20].map(|length| "\x7f".repeat(length)) {
            let operations = json!([
                {"id": "a", "type": "transfer", "legs": text},
                {"id": "a", "type": "transfer", "legs": [text]},
                {"id": "a", "type": "update_account", "account": 1, "debits_frozen": text},
                {"id": "a", "type": text},
                {"id": "a", "type": "cancel", &text: 1},
                {"id": "a", "type": "cancel"},
            ]);
            let results = create_results(&json!({"operations": operations}).to_string());
            for (index, result) in results.iter().enumerate() {
                assert_eq!(result["status"], if index < 5 { "invalid" } else { "unknown" });
                assert!(result.to_string().len() < 2048, "operations[{index}]");
            }
            for body in [json!(text), json!({"operations": text}), json!({&text: []})] {
                let problem = parse_batch(&body.to_string(), Role::Pay).err().unwrap();
                assert!(format!("{problem:?}").len() < 2048);
            }
        }
    }

    #[test]
    fn error_messages_and_legs_are_reserved() {
        let unknown_field = json!({"id": "a", "type": "cancel", "\x7f".repeat(64): 1});
        let legs = json!({"id": "a", "type": "transfer", "legs": vec![[1, 2, 3, 1]; 16]});
        for operation in [unknown_field, legs] {
            let (json, mut permit) =
                (json!({"operations": [operation]}).to_string(), create_permit());
            permit.reserve_bytes(MAX_PENDING_BATCH_BYTES / 8 * 7 - 2 * OPERATION_BYTES).unwrap();
            let mut memory = BatchMemory { permit: &mut permit, body_bytes: 0 };
            let result = parse_request(&json, &Role::Pay.into(), &mut memory);
            assert_eq!(result.err().unwrap().get_code(), "overloaded", "{json}");
        }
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
        let status = get_rejection_status(&json[..json.len() - 1], Role::Pay);
        assert_eq!(status, Some(StatusCode::BAD_REQUEST));
    }
}
