//! The requests and responses of `docs/api.md`. It shares no code with the gateway, so a run also
//! verifies the gateway's conversions.

use std::collections::HashMap;
use std::fmt::Display;
use std::str::FromStr;

use bytes::Bytes;
use mergeledger_client::{AccountsAtBlock, SubmitResult};
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Body, BodyView, CallerData, Leg, Limits,
    OperationTable, Outcome, PaymentId, PeriodLimits, PeriodUsage, Refusal, RefusalReason,
};
use serde::{Deserialize, Deserializer, de};
use uuid::Uuid;

use crate::BenchError;

/// Exceeds the length of a transfer with one leg.
const RESERVED_OPERATION_BYTES: usize = 144;

/// Writes account IDs and amounts as strings, as a caller that may exceed 2^53 does.
pub fn encode_operations(operations: &OperationTable) -> Bytes {
    let mut json = String::with_capacity((operations.len() + 1) * RESERVED_OPERATION_BYTES);
    json.push_str(r#"{"operations":["#);
    for (index, row) in operations.get_rows().iter().enumerate() {
        json.push_str(if index == 0 { r#"{"id":""# } else { r#",{"id":""# });
        let id = Uuid::from_u128(row.id.0).hyphenated();
        json.push_str(id.encode_lower(&mut Uuid::encode_buffer()));
        json.push_str(r#"","type":"#);
        append_body(&mut json, operations.get_body(row));
        json.push('}');
    }
    json.push_str("]}");
    json.into()
}

fn append_body(json: &mut String, body: BodyView) {
    match body {
        BodyView::Plain(leg) => {
            json.push_str(r#""transfer","#);
            append_leg(json, &leg);
        }
        BodyView::Transfer { legs, data: CallerData { code, reference, .. } } => {
            append_number(json, r#""transfer","code":"#, code);
            append_number(json, r#","reference":""#, reference);
            for (index, leg) in legs.iter().enumerate() {
                json.push_str(if index == 0 { r#"","legs":[{"# } else { "},{" });
                append_leg(json, leg);
            }
            json.push_str("}]");
        }
        BodyView::Other(Body::Mint(mint)) => {
            append_number(json, r#""mint","to":""#, mint.account.0);
            append_amount(json, mint.amount, mint.asset);
        }
        BodyView::Other(body) => unreachable!("no workload submits {body:?}"),
    }
}

fn append_leg(json: &mut String, leg: &Leg) {
    append_number(json, r#""from":""#, leg.from.0);
    append_number(json, r#"","to":""#, leg.to.0);
    append_amount(json, leg.amount, leg.asset);
}

fn append_amount(json: &mut String, amount: u64, asset: AssetId) {
    append_number(json, r#"","amount":""#, amount);
    append_number(json, r#"","asset":"#, asset.0);
}

#[inline]
pub fn append_number(text: &mut String, prefix: &str, number: impl itoa::Integer) {
    text.push_str(prefix);
    text.push_str(itoa::Buffer::new().format(number));
}

pub fn format_read_path(ids: &[AccountId], min_block: BlockNumber) -> String {
    let mut path = format!("/v1/accounts?min_block={min_block}");
    for (index, id) in ids.iter().enumerate() {
        append_number(&mut path, if index == 0 { "&ids=" } else { "," }, id.0);
    }
    path
}

/// A value in a JSON string.
pub struct Quoted<T>(pub T);

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Quoted<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        <&str>::deserialize(input)?.parse().map(Self).map_err(de::Error::custom)
    }
}

#[derive(Deserialize)]
struct BatchResponse<'a> {
    #[serde(borrow)]
    results: Vec<ResultResponse<'a>>,
}

#[derive(Deserialize)]
struct ResultResponse<'a> {
    id: Quoted<PaymentId>,
    status: &'a str,
    block: Option<BlockNumber>,
    #[serde(default)]
    replayed: bool,
    reason: Option<RefusalReason>,
    account: Option<Quoted<AccountId>>,
    message: Option<Box<str>>,
}

/// Fails unless the results are those of `operations`, in order.
pub fn decode_results(
    body: &[u8],
    operations: &OperationTable,
) -> Result<Vec<SubmitResult>, BenchError> {
    let BatchResponse { results } = parse_body(body)?;
    if !results.iter().map(|result| result.id.0).eq(operations.get_rows().iter().map(|row| row.id))
    {
        let (result_count, operation_count) = (results.len(), operations.len());
        return Err(BenchError::Http(format!(
            "the IDs of {result_count} results differ from those of {operation_count} operations"
        )));
    }
    results.into_iter().map(convert_result).collect()
}

fn convert_result(result: ResultResponse) -> Result<SubmitResult, BenchError> {
    let ResultResponse { id: Quoted(id), status, block, replayed, reason, account, message } =
        result;
    let refusal = reason.map(|reason| Refusal { reason, account: account.map(|id| id.0) });
    match (status, block, refusal) {
        ("committed", Some(block), None) | ("refused", Some(block), Some(_)) => {
            Ok(SubmitResult::Decided { outcome: Outcome::new(block, refusal), is_replay: replayed })
        }
        ("unknown", None, None) => Ok(SubmitResult::Unknown),
        fields => Err(BenchError::Http(format!("{id} returned {fields:?} with {message:?}"))),
    }
}

#[derive(Deserialize)]
struct AccountsResponse {
    block: BlockNumber,
    accounts: Vec<AccountResponse>,
}

#[derive(Deserialize)]
struct AccountResponse {
    id: Quoted<AccountId>,
    asset: AssetId,
    balance: Quoted<i64>,
    held: Quoted<u64>,
    floor: Quoted<i64>,
    ceiling: Quoted<i64>,
    debit_cap_per_block: Option<Quoted<u64>>,
    credit_cap_per_block: Option<Quoted<u64>>,
    debit_cap_per_day: Option<Quoted<u64>>,
    credit_cap_per_day: Option<Quoted<u64>>,
    debit_cap_per_month: Option<Quoted<u64>>,
    credit_cap_per_month: Option<Quoted<u64>>,
    debited_this_day: Option<Quoted<u64>>,
    credited_this_day: Option<Quoted<u64>>,
    debited_this_month: Option<Quoted<u64>>,
    credited_this_month: Option<Quoted<u64>>,
    debit_count_per_day: Option<u32>,
    credit_count_per_day: Option<u32>,
    debit_count_this_day: Option<u32>,
    credit_count_this_day: Option<u32>,
    utc_offset_seconds: i32,
    debits_frozen: bool,
    credits_frozen: bool,
    reference: Quoted<u128>,
}

pub fn decode_accounts(body: &[u8], ids: &[AccountId]) -> Result<AccountsAtBlock, BenchError> {
    let AccountsResponse { block, accounts } = parse_body(body)?;
    let accounts: HashMap<_, _> = accounts.iter().map(|account| (account.id.0, account)).collect();
    let accounts = ids.iter().map(|id| accounts.get(id).copied().map(convert_account)).collect();
    Ok(AccountsAtBlock { block, accounts })
}

fn convert_account(response: &AccountResponse) -> Account {
    let caps = [
        &response.debit_cap_per_day,
        &response.credit_cap_per_day,
        &response.debit_cap_per_month,
        &response.credit_cap_per_month,
    ];
    let amounts = [
        &response.debited_this_day,
        &response.credited_this_day,
        &response.debited_this_month,
        &response.credited_this_month,
    ];
    // A reply has no date, and the checker needs none.
    let period_usage =
        PeriodUsage::new(0, amounts.map(|amount| amount.as_ref().map_or(0, |amount| amount.0)))
            .with_counts(
                [response.debit_count_this_day, response.credit_count_this_day]
                    .map(Option::unwrap_or_default),
            );
    let limits = Limits {
        floor: response.floor.0,
        ceiling: response.ceiling.0,
        debit_cap_per_block: response.debit_cap_per_block.as_ref().map(|cap| cap.0),
        credit_cap_per_block: response.credit_cap_per_block.as_ref().map(|cap| cap.0),
        debits_frozen: response.debits_frozen,
        credits_frozen: response.credits_frozen,
        periods: PeriodLimits::new(
            caps.map(|cap| cap.as_ref().map(|cap| cap.0)),
            response.utc_offset_seconds,
        )
        .with_count_limits([response.debit_count_per_day, response.credit_count_per_day]),
    };
    let AccountResponse { id, asset, balance, reference, .. } = response;
    Account {
        id: id.0,
        asset: *asset,
        balance: balance.0,
        held: response.held.0,
        limits,
        reference: reference.0,
        period_usage,
    }
}

/// Validating the whole body once is faster than the parser's validation of each string.
pub fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, BenchError> {
    let convert_error =
        |error: &dyn Display| BenchError::Http(format!("malformed response: {error}"));
    let text = str::from_utf8(body).map_err(|error| convert_error(&error))?;
    serde_json::from_str(text).map_err(|error| convert_error(&error))
}

#[cfg(test)]
mod tests {
    use mergeledger_types::Operation;

    use super::*;

    #[test]
    fn rejects_results_that_are_missing_reordered_or_inconsistent() {
        let operations: OperationTable =
            (1..=2).map(|id| Operation { id: PaymentId(id), body: Body::Cancel }).collect();
        let is_accepted = |ids: &[u128], fields: &str| {
            let format_result = |id: &u128| format!(r#"{{"id":"{}",{fields}}}"#, PaymentId(*id));
            let results = ids.iter().map(format_result).collect::<Vec<_>>().join(",");
            decode_results(format!(r#"{{"results":[{results}]}}"#).as_bytes(), &operations).is_ok()
        };
        let committed = r#""status":"committed","block":7"#;
        assert!(is_accepted(&[1, 2], committed) && is_accepted(&[1, 2], r#""status":"unknown""#));
        assert!(!is_accepted(&[2, 1], committed) && !is_accepted(&[1], committed));
        assert!(!is_accepted(&[1, 2], r#""status":"refused","block":7"#));
        assert!(!is_accepted(&[1, 2], r#""status":"invalid""#));
    }
}
