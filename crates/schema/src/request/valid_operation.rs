//! Parses a batch's valid operations of frequent types in the pass that splits the batch.
//! [`Envelope`](super::Envelope) needs two more.
//!
//! It accepts a subset of what `Envelope` accepts, with the same result.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use mergeledger_types::{Body, Operation, PaymentId};
use serde::de::DeserializeOwned;

use super::scanner::{ScanError, Scanner};
use super::{
    CaptureRequest, HoldRequest, RefundRequest, SettlementRequest, TransferRequest, VoidRequest,
};
use crate::{FieldError, OperationId};

/// Exceeds a compact transfer with 16 legs, and bounds the work that a failed attempt wastes.
const MAX_OPERATION_BYTES: usize = 4096;

/// Reads `{"operations": [...]}`. It fails only if the text is no JSON of that form.
pub struct BatchScanner<'a> {
    scanner: Scanner<'a>,
    is_first: bool,
}

impl<'a> BatchScanner<'a> {
    pub fn new(json: &'a str) -> Result<Self, ScanError> {
        let mut scanner = Scanner::new(json);
        scanner.expect_token(b'{')?;
        if scanner.read_string()? != "operations" {
            return Err(ScanError);
        }
        scanner.expect_token(b':')?;
        scanner.expect_token(b'[')?;
        Ok(Self { scanner, is_first: true })
    }

    /// Returns `None` at the end of the batch. The inner error is the text of an element for `Envelope`.
    pub fn read_operation(
        &mut self,
    ) -> Result<Option<Result<ValidOperation<'a>, &'a str>>, ScanError> {
        let scanner = &mut self.scanner;
        if !scanner.has_next_element(&mut self.is_first, b']')? {
            scanner.expect_token(b'}')?;
            return scanner.expect_end().map(|()| None);
        }
        let text = scanner.get_remainder();
        let text = &text[..text.floor_char_boundary(MAX_OPERATION_BYTES)];
        let Some((operation, byte_count)) = ValidOperation::parse_prefix(text) else {
            return Ok(Some(Err(scanner.read_raw_value()?)));
        };
        scanner.skip_bytes(byte_count);
        Ok(Some(Ok(operation)))
    }
}

pub struct ValidOperation<'a> {
    /// The caller's spelling of the ID, or of a settlement's key.
    pub id_text: &'a str,
    pub operation: Operation,
}

impl<'a> ValidOperation<'a> {
    /// Also returns the length of the operation at the start of `json`.
    fn parse_prefix(json: &'a str) -> Option<(Self, usize)> {
        let (type_name, input) = (guess_type_name(json)?, &mut Scanner::new(json));
        let parsed = match type_name {
            "transfer" => parse_payment(input, type_name, TransferRequest::into_body),
            "hold" => parse_payment(input, type_name, HoldRequest::into_body),
            "capture" => parse_settlement::<CaptureRequest>(input, type_name, "hold_id"),
            "void" => parse_settlement::<VoidRequest>(input, type_name, "hold_id"),
            "refund" => parse_settlement::<RefundRequest>(input, type_name, "payment_id"),
            _ => None,
        };
        Some((parsed.filter(|parsed| parsed.operation.validate().is_ok())?, input.get_offset()))
    }
}

/// The text may also occur in another field or operation, so the parse confirms the guess.
fn guess_type_name(json: &str) -> Option<&str> {
    const NAME: &str = r#""type":"#;
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(NAME));
    let offset = FINDER.find(json.as_bytes())? + NAME.len();
    let text = json[offset..].trim_ascii_start().strip_prefix('"')?;
    Some(&text[..text.bytes().position(|byte| byte == b'"')?])
}

fn parse_payment<'a, T: DeserializeOwned>(
    input: &mut Scanner<'a>,
    type_name: &str,
    into_body: impl FnOnce(T) -> Result<Body, FieldError>,
) -> Option<ValidOperation<'a>> {
    let mut values = [None; 2];
    let request = input.read_object(&["type", "id"], &mut values).ok()?;
    let [actual_type, id] = values;
    actual_type.filter(|&name| name == type_name)?;
    let (id_text, id) = parse_id(id)?;
    Some(ValidOperation { id_text, operation: Operation { id, body: into_body(request).ok()? } })
}

fn parse_settlement<'a, T: SettlementRequest>(
    input: &mut Scanner<'a>,
    type_name: &str,
    parent_field: &str,
) -> Option<ValidOperation<'a>> {
    let mut values = [None; 3];
    let request: T = input.read_object(&["type", "key", parent_field], &mut values).ok()?;
    let [actual_type, key, parent] = values;
    actual_type.filter(|&name| name == type_name)?;
    let ((id_text, key), (_, parent)) = (parse_id(key)?, parse_id(parent)?);
    let operation = request.into_settlement(parent, key).ok()?.into_operation();
    Some(ValidOperation { id_text, operation })
}

fn parse_id(text: Option<&str>) -> Option<(&str, PaymentId)> {
    text.zip(OperationId::derive_payment_id(text?).ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::Envelope;

    fn parse_json(json: &str) -> Option<Operation> {
        let (valid, byte_count) = ValidOperation::parse_prefix(json)?;
        assert_eq!(byte_count, json.len());
        Some(valid.operation)
    }

    #[test]
    fn agrees_with_envelope_after_any_one_change() {
        let leg = r#""from":1,"to":"2","amount":"5","asset":1"#;
        let changes = format!(
            r#""id":"b" "id":"" "id":7 "id":null "type":"mint" "type":null "type":"transfer" "to":1
            "from":null "amount":0 "amount":1.0 "amount":9007199254740992 "code":7 "code":null
            "reference":"9" "memo":1 "legs":null "legs":[] "legs":[{{{leg}}},{{{leg}}}]
            "legs":[{{{leg},"memo":1}}] "legs":[{{{leg},"to":3}}] "type":"hold" "type":"void"
            "key":"b" "key":null "hold_id":"b" "payment_id":"b" "amount":null "amount":"3"
            "extra_legs":[{{{leg}}}] "extra_legs":[{{{leg},"memo":1}}] "release_remainder":true
            "legs":[{{"leg":0,"amount":1}}] "legs":[{{"leg":0,"amuont":1}}] "amuont":1"#
        );
        let operations = [
            format!(r#""id":"a" "type":"transfer" {}"#, leg.replace(',', " ")),
            format!(r#""id":"a" "type":"transfer" "legs":[{{{leg}}}]"#),
            format!(r#""id":"a" "type":"hold" "expires_in_seconds":9 {}"#, leg.replace(',', " ")),
            r#""key":"a" "type":"capture" "hold_id":"h""#.to_owned(),
            r#""key":"a" "type":"void" "hold_id":"h""#.to_owned(),
            r#""key":"a" "type":"refund" "payment_id":"h""#.to_owned(),
        ];
        for operation in operations {
            let (fields, mut valid_count) = (Vec::from_iter(operation.split_whitespace()), 0);
            for range in (0..fields.len()).flat_map(|index| [index..index, index..index + 1]) {
                for change in changes.split_whitespace() {
                    let mut fields = fields.clone();
                    fields.splice(range.clone(), [change]);
                    let json = format!("{{{}}}", fields.join(","));
                    let actual = parse_json(&json);
                    let expected = Envelope::parse_json(&json).and_then(|it| it.parse_operation());
                    assert_eq!(actual, expected.ok(), "{json}");
                    valid_count += usize::from(actual.is_some());
                }
            }
            assert!(valid_count > 10, "{operation} has {valid_count} valid changes");
        }
    }

    #[test]
    fn leaves_escapes_and_a_misleading_type_to_envelope() {
        for json in [
            r#"{"key":"\u0061","type":"void","hold_id":"h"}"#,
            r#"{"key":"a","hold_id":"h","x\"type":"void"}"#,
            r#"{"key":"a","hold_id":"h","type" :"capture","memo":{"type":"void"}}"#,
        ] {
            assert!(parse_json(json).is_none(), "{json}");
        }
    }
}
