//! The workload's requests and responses in the form of `docs/api.md`. It shares no code with the
//! gateway, so a run also verifies the gateway's conversions.

use hyper::Method;
use mergeledger_national::{Body, DailyLimits, Key, Leg, Write};
use mergeledger_types::{AccountId, BlockNumber, Outcome, Refusal, RefusalReason};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::BenchError;
use crate::accounts::ASSET;
use crate::http::{ApiRequest, Quoted, append_number, parse_body};

/// Exceeds the length of a transfer with two legs.
const RESERVED_OPERATION_BYTES: usize = 320;
const RESERVED_ID_BYTES: usize = 40;

pub fn encode_write_batch<'a>(writes: impl ExactSizeIterator<Item = &'a Write>) -> ApiRequest {
    let mut json = String::with_capacity((writes.len() + 1) * RESERVED_OPERATION_BYTES);
    json.push_str(r#"{"operations":["#);
    for (index, Write { key, body, .. }) in writes.enumerate() {
        json.push_str(if index == 0 { "{" } else { ",{" });
        append_key(&mut json, if body.get_parent().is_some() { "key" } else { "id" }, key);
        match body {
            Body::Capture { hold, .. } | Body::Void { hold } => {
                append_key(&mut json, "hold_id", hold);
            }
            Body::Refund { payment, .. } => append_key(&mut json, "payment_id", payment),
            Body::CreateAccount { account, .. } | Body::ChangeLimits { account, .. } => {
                append_quoted(&mut json, "account", account.0);
            }
            Body::Transfer { .. } | Body::Hold { .. } | Body::Sweep { .. } => {}
        }
        append_text(&mut json, "type", get_type_name(body));
        append_fields(&mut json, body);
        json.push('}');
    }
    json.push_str("]}");
    ApiRequest::from_body("/v1/operations", json)
}

/// Uses the route for one operation of that type.
pub fn encode_single_write(Write { key, body, .. }: &Write) -> ApiRequest {
    let mut json = String::with_capacity(RESERVED_OPERATION_BYTES);
    json.push('{');
    let (method, path) = match body {
        Body::Transfer { .. } | Body::Hold { .. } | Body::Sweep { .. } => {
            append_text(&mut json, "type", get_type_name(body));
            (Method::POST, "/v1/payments".to_owned())
        }
        Body::Capture { hold: parent, .. }
        | Body::Void { hold: parent }
        | Body::Refund { payment: parent, .. } => {
            (Method::POST, format!("/v1/payments/{parent}/{}s", get_type_name(body)))
        }
        Body::CreateAccount { account, .. } => {
            append_quoted(&mut json, "id", account.0);
            (Method::POST, "/v1/accounts".to_owned())
        }
        Body::ChangeLimits { account, .. } => {
            (Method::PATCH, format!("/v1/accounts/{}", account.0))
        }
    };
    append_fields(&mut json, body);
    json.push('}');
    ApiRequest { method, path, idempotency_key: Some(key.to_string()), body: json.into() }
}

pub fn encode_balance_lookup(ids: &[AccountId], min_block: BlockNumber) -> ApiRequest {
    let append_id = |json: &mut String, id: &AccountId| append_number(json, "", id.0);
    ApiRequest::from_body("/v1/balances/lookup", encode_lookup(ids, min_block, append_id))
}

pub fn encode_payment_lookup(keys: &[Key], min_block: BlockNumber) -> ApiRequest {
    let append_id = |json: &mut String, key: &Key| key.append_text(json);
    ApiRequest::from_body("/v1/payments/lookup", encode_lookup(keys, min_block, append_id))
}

fn encode_lookup<T>(ids: &[T], min_block: BlockNumber, append: impl Fn(&mut String, &T)) -> String {
    assert!(!ids.is_empty(), "a lookup has at least one ID");
    let mut json = String::with_capacity((ids.len() + 1) * RESERVED_ID_BYTES);
    append_number(&mut json, r#"{"min_block":"#, min_block.0);
    for (index, id) in ids.iter().enumerate() {
        json.push_str(if index == 0 { r#","ids":[""# } else { r#"",""# });
        append(&mut json, id);
    }
    json + r#""]}"#
}

fn get_type_name(body: &Body) -> &'static str {
    match body {
        Body::Transfer { .. } => "transfer",
        Body::Hold { .. } => "hold",
        Body::Capture { .. } => "capture",
        Body::Void { .. } => "void",
        Body::Refund { .. } => "refund",
        Body::Sweep { .. } => "sweep",
        Body::CreateAccount { .. } => "create_account",
        Body::ChangeLimits { .. } => "update_account",
    }
}

/// Appends the fields that a batch and a single route have in common.
fn append_fields(json: &mut String, body: &Body) {
    match body {
        Body::Transfer { legs, code, reference, memo } => {
            append_list(json, "legs", legs, append_leg);
            if (*code, *reference) != (0, 0) {
                append_integer(json, "code", *code);
                append_quoted(json, "reference", *reference);
            }
            if let Some(memo) = memo {
                let memo = str::from_utf8(memo).expect("a memo is ASCII");
                append_name(json, "memo");
                json.push_str(&serde_json::to_string(memo).expect("a string serializes"));
            }
        }
        Body::Hold { leg, expires_in } => {
            append_leg(json, leg);
            append_integer(json, "expires_in_seconds", expires_in.as_secs());
        }
        Body::Capture { amount, fee, .. } => {
            amount.inspect(|&amount| append_quoted(json, "amount", amount));
            append_name(json, "release_remainder");
            json.push_str("true");
            append_list(json, "extra_legs", [fee], append_leg);
        }
        Body::Void { .. } => {}
        Body::Refund { legs, .. } => {
            append_list(json, "legs", legs.iter().enumerate(), |json, (index, leg)| {
                append_integer(json, "leg", index);
                append_quoted(json, "amount", leg.amount);
            });
        }
        Body::Sweep { from, to, keep } => {
            append_quoted(json, "from", from.0);
            append_quoted(json, "to", to.0);
            append_quoted(json, "keep", *keep);
            append_integer(json, "asset", ASSET.0);
        }
        Body::CreateAccount { limits, utc_offset_seconds, .. } => {
            append_integer(json, "asset", ASSET.0);
            append_integer(json, "utc_offset_seconds", *utc_offset_seconds);
            append_limits(json, limits);
        }
        Body::ChangeLimits { limits, .. } => append_limits(json, limits),
    }
}

fn append_leg(json: &mut String, leg: &Leg) {
    append_quoted(json, "from", leg.from.0);
    append_quoted(json, "to", leg.to.0);
    append_quoted(json, "amount", leg.amount);
    append_integer(json, "asset", ASSET.0);
}

fn append_limits(json: &mut String, limits: &DailyLimits) {
    append_quoted(json, "debit_cap_per_day", limits.debit_amount);
    append_integer(json, "debit_count_per_day", limits.debit_count);
}

/// Appends a list of objects, each with the fields that `append_item` writes.
fn append_list<T>(
    json: &mut String,
    name: &str,
    items: impl IntoIterator<Item = T>,
    append_item: impl Fn(&mut String, T),
) {
    append_name(json, name);
    json.push('[');
    for (index, item) in items.into_iter().enumerate() {
        json.push_str(if index == 0 { "{" } else { ",{" });
        append_item(json, item);
        json.push('}');
    }
    json.push(']');
}

#[inline]
fn append_name(json: &mut String, name: &str) {
    json.push_str(if json.ends_with('{') { "\"" } else { ",\"" });
    json.push_str(name);
    json.push_str("\":");
}

#[inline]
fn append_integer(json: &mut String, name: &str, number: impl itoa::Integer) {
    append_name(json, name);
    append_number(json, "", number);
}

#[inline]
fn append_quoted(json: &mut String, name: &str, number: u64) {
    append_text(json, name, itoa::Buffer::new().format(number));
}

/// `text` needs no escapes.
#[inline]
fn append_text(json: &mut String, name: &str, text: &str) {
    append_name(json, name);
    json.push('"');
    json.push_str(text);
    json.push('"');
}

fn append_key(json: &mut String, name: &str, key: &Key) {
    append_name(json, name);
    json.push('"');
    key.append_text(json);
    json.push('"');
}

/// A result of a batch, a single result, or the problem of a refusal.
#[derive(Deserialize)]
struct WriteResponse<'a> {
    id: Option<&'a str>,
    key: Option<&'a str>,
    status: ResponseStatus,
    block: Option<BlockNumber>,
    amount: Option<Quoted<u64>>,
    reason: Option<RefusalReason>,
    account: Option<Quoted<AccountId>>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged)]
enum ResponseStatus {
    Result(ResultStatus),
    Problem(u16),
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ResultStatus {
    Committed,
    Refused,
    Invalid,
    Unknown,
}

impl WriteResponse<'_> {
    /// Returns `None` for an unknown result.
    fn convert_outcome(self, write: &Write) -> Result<Option<Outcome>, BenchError> {
        use ResponseStatus::{Problem, Result};
        let Self { id, key, status, block, amount, reason, account } = self;
        match (status, block, reason) {
            _ if !key.or(id).is_some_and(|text| write.key.matches_text(text)) => {
                Err(BenchError::Http(format!("{write:?} returned the result of {:?}", key.or(id))))
            }
            (Result(ResultStatus::Committed), Some(block), None) => {
                Ok(Some(Outcome::Committed { block, amount: amount.map(|amount| amount.0) }))
            }
            (Result(ResultStatus::Refused) | Problem(422), Some(block), Some(reason)) => {
                let refusal = Refusal { reason, account: account.map(|id| id.0) };
                Ok(Some(Outcome::Refused { block, refusal }))
            }
            (Result(ResultStatus::Unknown), None, None) => Ok(None),
            fields => Err(BenchError::Http(format!("{write:?} returned {fields:?}"))),
        }
    }
}

/// Fails unless the results are those of `writes`, in order.
pub fn decode_write_batch<'a>(
    body: &[u8],
    writes: impl ExactSizeIterator<Item = &'a Write>,
) -> Result<Vec<Option<Outcome>>, BenchError> {
    #[derive(Deserialize)]
    struct BatchResponse<'a> {
        #[serde(borrow)]
        results: Vec<WriteResponse<'a>>,
    }

    let BatchResponse { results } = parse_body(body)?;
    if results.len() != writes.len() {
        let (result_count, write_count) = (results.len(), writes.len());
        return Err(BenchError::Http(format!("{write_count} writes had {result_count} results")));
    }
    results.into_iter().zip(writes).map(|(result, write)| result.convert_outcome(write)).collect()
}

pub fn decode_single_write(body: &[u8], write: &Write) -> Result<Option<Outcome>, BenchError> {
    parse_body::<WriteResponse>(body)?.convert_outcome(write)
}

#[derive(Deserialize)]
pub struct ItemResponse<'a> {
    pub id: &'a str,
}

/// The answer to a lookup of balances or of payments.
#[derive(Deserialize)]
pub struct LookupResponse<'a> {
    /// Absent for payments.
    pub block: Option<BlockNumber>,
    #[serde(borrow, alias = "balances", alias = "payments")]
    pub found: Vec<ItemResponse<'a>>,
    pub missing: Vec<IgnoredAny>,
}

/// The answer to a single read, or the problem of a missing ID.
#[derive(Deserialize)]
pub struct SingleReadResponse<'a> {
    pub id: Option<&'a str>,
    pub block: Option<BlockNumber>,
}
