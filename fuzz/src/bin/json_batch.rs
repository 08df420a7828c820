//! The gateway's one-pass scanner of batches. Whatever it accepts, `serde_json` and `Envelope` must
//! accept with the same result.

#![no_main]

use std::collections::HashMap;

use mergeledger_fuzz::define_target;
use mergeledger_schema::request::{BatchScanner, Envelope};
use serde_json::value::RawValue;

define_target!(create_seeds, run_input);

fn create_seeds() -> Vec<Vec<u8>> {
    let leg = r#""from":1,"to":"2","amount":"5","asset":1"#;
    let operations = [
        format!(
            r#"{{"id":"a","type":"transfer",{leg},"code":7,"reference":"9","memo":"\u00e9\n"}}"#
        ),
        format!(r#"{{"id":"\ud83d\ude00","type":"transfer","legs":[{{{leg}}}, {{{leg}}}]}}"#),
        r#"{"id":"h","type":"hold","from":1,"to":2,"amount":5,"asset":1,"expires_in_seconds":9}"#
            .into(),
        format!(r#"{{"key":"c","type":"capture","hold_id":"h","extra_legs":[{{{leg}}}]}}"#),
        r#"{"key":"c","type":"capture","hold_id":"h","amount":null,"release_remainder":true}"#
            .into(),
        r#"{"key":"v","type":"void","hold_id":"h"}"#.into(),
        r#"{"key":"r","type":"refund","payment_id":"a","legs":[{"leg":0,"amount":1}]}"#.into(),
        r#"{"id":"m","type":"mint","account":1,"amount":5,"asset":1}"#.into(),
    ];
    let batches = operations.chunks(1).chain([&operations[..]]);
    batches.map(|batch| format!(r#"{{"operations":[{}]}}"#, batch.join(",")).into()).collect()
}

fn run_input(input: &[u8]) -> Option<()> {
    let json = str::from_utf8(input).ok()?;
    let (mut scanner, mut elements) = (BatchScanner::new(json).ok()?, Vec::new());
    while let Some(element) = scanner.read_operation().ok()? {
        elements.push(element);
    }
    let batch: HashMap<String, Vec<&RawValue>> = serde_json::from_str(json).unwrap();
    assert_eq!(elements.len(), batch["operations"].len());
    for (element, text) in elements.into_iter().zip(&batch["operations"]) {
        let expected = Envelope::parse_json(text.get()).and_then(|it| it.parse_operation());
        match element {
            Ok(valid) => assert_eq!(valid.operation, expected.unwrap()),
            Err(element_text) => assert_eq!(element_text, text.get()),
        }
    }
    Some(())
}
