//! JSON operations: what each parses to, and which field each error names.

use mergeledger_schema::FieldError;
use mergeledger_schema::request::{Envelope, parse_account_patch, parse_new_account};
use mergeledger_types::{AccountId, AssetId, Body, Leg, Limits, LimitsPatch};
use proptest::prelude::*;

fn parse_body(json: &str) -> Result<Body, FieldError> {
    let envelope = Envelope::parse_json(json)?;
    envelope.parse_id()?;
    envelope.parse_body(None)
}

fn format_transfer(leg_fields: &str) -> String {
    format!(r#"{{"id": "a", "type": "transfer", "legs": [{{{leg_fields}}}]}}"#)
}

#[test]
fn transfer_has_a_list_form_and_a_short_form() {
    let leg = Leg { from: AccountId(7), to: AccountId(u64::MAX), amount: 5, asset: AssetId(1) };
    let fields = r#""from": 7, "to": "18446744073709551615", "amount": "5", "asset": 1"#;
    assert_eq!(parse_body(&format_transfer(fields)), Ok(leg.into()));
    assert_eq!(
        parse_body(&format!(r#"{{{fields}, "type": "transfer", "id": "a"}}"#)),
        Ok(leg.into())
    );
}

#[test]
fn invalid_amount_names_its_field() {
    let amounts = [
        "-1",
        r#""-1""#,
        "0",
        "1.5",
        r#""1.5""#,
        "1e3",
        "null",
        "9007199254740992",
        r#""9223372036854775808""#,
        "340282366920938463463374607431768211456",
        r#""340282366920938463463374607431768211456""#,
    ];
    for amount in amounts {
        let json =
            format_transfer(&format!(r#""from": 7, "to": 8, "asset": 1, "amount": {amount}"#));
        let error = parse_body(&json).unwrap_err();
        assert!(error.field.ends_with("amount"), "amount {amount} gave {error}");
    }
}

#[test]
fn other_errors_name_their_field() {
    let leg = r#"{"from": 7, "to": 8, "amount": 5, "asset": 1}"#;
    let seventeen_legs = [leg; 17].join(",");
    for (json, expected_field) in [
        (format_transfer(r#""from": 7, "to": 7, "amount": 5, "asset": 1"#), "to"),
        (format_transfer(r#""from": 7, "amount": 5, "asset": 1"#), "legs[0].to"),
        (format_transfer(r#""from": 7, "to": 8, "amount": 5, "asset": 1, "id": "b""#), "id"),
        (format!(r#"{{"id": "a", "type": "transfer", "legs": [{seventeen_legs}]}}"#), "legs"),
        (format!(r#"{{"id": "a", "type": "transfer", "legs": [{leg}], "amount": 1}}"#), "legs"),
        (r#"{"id": "a", "type": "transfer", "legs": []}"#.to_owned(), "legs"),
        (r#"{"id": "a", "type": "mint", "from": 7, "amount": 5, "asset": 1}"#.to_owned(), "from"),
        (r#"{"id": "a", "type": "create_account", "asset": 1}"#.to_owned(), "account"),
        (r#"{"id": "a", "type": "update_account", "account": 7, "flor": 1}"#.to_owned(), "flor"),
        (r#"{"id": "a", "type": "reversal"}"#.to_owned(), "type"),
        (r#"{"id": "a"}"#.to_owned(), "type"),
        (r#"{"id": 1, "type": "cancel"}"#.to_owned(), "id"),
        (r#"["a", "cancel"]"#.to_owned(), "."),
    ] {
        assert_eq!(parse_body(&json).unwrap_err().field, expected_field, "for {json}");
    }
}

#[test]
fn null_removes_a_cap_and_absence_keeps_it() {
    let account = AccountId(7);
    let patch = LimitsPatch { debit_cap_per_block: Some(None), ..LimitsPatch::default() };
    let actual = parse_account_patch(r#"{"debit_cap_per_block": null}"#, account);
    assert_eq!(actual, Ok(Body::UpdateAccount { account, patch }));
}

#[test]
fn new_account_is_named_by_id_or_account() {
    let limits = Limits { floor: -5, ..Limits::default() };
    let expected =
        Body::CreateAccount { account: AccountId(7), asset: AssetId(1), limits, reference: 0 };
    for field in ["id", "account"] {
        let json = format!(r#"{{"{field}": "7", "asset": 1, "floor": -5}}"#);
        assert_eq!(parse_new_account(&json).as_ref(), Ok(&expected));
    }
    assert!(parse_new_account(r#"{"id": "7", "account": "8", "asset": 1}"#).is_err());
}

proptest! {
    #[test]
    fn corrupted_json_is_valid_or_an_error(index in 0..90usize, replacement in "(?s).{0,4}") {
        let mut json = format_transfer(r#""from": "7", "to": "8", "amount": "500", "asset": 1"#);
        json.replace_range(index..=index, &replacement);
        prop_assert!(parse_body(&json).ok().is_none_or(|body| body.validate().is_ok()));
    }
}

#[test]
fn duplicate_key_and_negative_amount_name_their_field_and_cause() {
    for (json, expected) in [
        (r#"{"id":"a","id":"b"}"#, "id: duplicate field"),
        (r#"{"type":"mint","amount":1,"amount":2}"#, "amount: duplicate field"),
        (r#"{"type":"transfer","legs":[{"to":1,"to":2}]}"#, "legs[0].to: duplicate field"),
        (
            r#"{"type":"mint","amount":-1}"#,
            "amount: -1 is outside the range 1 to 9223372036854775807",
        ),
    ] {
        let body = Envelope::parse_json(json).and_then(|envelope| envelope.parse_body(None));
        assert_eq!(body.unwrap_err().to_string(), expected);
    }
}
