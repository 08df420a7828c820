//! The history file format.

use std::fs;

use mergeledger_checker::*;
use mergeledger_types::*;
use proptest::prelude::*;

const VERSION_1_SAMPLE: &str = r#"{"history_version":1}
{"submission":{"operation":{"id":7,"body":"Cancel"},"result":{"decided":{"Refused":{"block":3,"refusal":{"reason":"cancelled","account":null}}}}}}
{"read":{"min_block":4,"block":3,"ids":[5],"accounts":[null]}}
"#;

fn check_contents(contents: &[&[u8]]) -> Result<CheckReport, HistoryError> {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |(index, bytes): (usize, &&[u8])| {
        let path = directory.path().join(format!("{index}.jsonl"));
        fs::write(&path, bytes).unwrap();
        path
    };
    check_files(&contents.iter().enumerate().map(write_file).collect::<Vec<_>>())
}

#[test]
fn merges_version_1_files() {
    let report = check_contents(&[VERSION_1_SAMPLE.as_bytes(); 2]).unwrap();
    assert_eq!((report.event_count, report.refused_count, report.violation_count), (4, 1, 2));
}

#[test]
fn distinguishes_the_removal_of_a_cap_from_no_change() {
    let events = [None, Some(None), Some(Some(u64::MAX))].map(|cap| {
        let patch = LimitsPatch {
            debit_cap_per_block: cap,
            credit_cap_per_block: cap,
            ..LimitsPatch::default()
        };
        let body = Body::UpdateAccount { account: AccountId(1), patch };
        let operation = Operation { id: PaymentId(1), body };
        HistoryEvent::Submission { operation, result: SubmissionResult::Unknown }
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    HistoryWriter::create(file.path()).unwrap().write_events(events.clone()).unwrap();
    let mut actual = Vec::new();
    read_history_file(file.path(), |event| actual.push(event)).unwrap();
    assert_eq!(actual, events);
}

#[test]
fn skips_blank_lines() {
    let text = VERSION_1_SAMPLE.replace('\n', "\n \r\n\n");
    assert_eq!(check_contents(&[text.as_bytes()]).unwrap().event_count, 2);
}

#[test]
fn rejects_a_newer_version() {
    let error = check_contents(&[br#"{"history_version":3}"#]).unwrap_err();
    assert!(matches!(error, HistoryError::UnsupportedVersion { version: 3, .. }), "{error}");
}

#[test]
fn incomplete_file_gives_only_violations_that_no_missing_operation_explains() {
    let unexplained_scan =
        r#"{"scan_end":{"min_block":4,"block":4,"account_count":1,"balance_sum":0}}"#;
    let incomplete_text = VERSION_1_SAMPLE.replace(":1}", ":2}") + unexplained_scan;
    let check_text = |text: &str| {
        let report = check_contents(&[text.as_bytes()]).unwrap();
        let kinds = Vec::from_iter(report.violations.iter().map(|violation| violation.kind));
        (report.incomplete_files.len(), kinds)
    };
    assert_eq!(check_text(&incomplete_text), (1, vec![ViolationKind::StaleRead]));
    assert_eq!(
        check_text(&format!("{incomplete_text}\n\"recording_end\"\n")),
        (0, vec![ViolationKind::StaleRead, ViolationKind::SupplyMismatch])
    );
}

#[test]
fn names_a_truncated_line() {
    let error =
        check_contents(&[&VERSION_1_SAMPLE.as_bytes()[..VERSION_1_SAMPLE.len() - 5]]).unwrap_err();
    assert!(matches!(error, HistoryError::Malformed { line_number: 3, .. }), "{error}");
}

proptest! {
    #[test]
    fn round_trips_events(id: u128, from: u64, amount: u64, block: u64, balance_sum: i128) {
        let leg = Leg { from: AccountId(from), to: AccountId(!from), amount, asset: AssetId(1) };
        let (operation, block) = (Operation { id: PaymentId(id), body: leg.into() }, BlockNumber(block));
        let expected = vec![
            HistoryEvent::Submission { operation, result: SubmissionResult::Decided(Outcome::new(block, None)) },
            HistoryEvent::ScanEnd { min_block: block, block, account_count: amount, balance_sum },
        ];
        let file = tempfile::NamedTempFile::new().unwrap();
        let writer = HistoryWriter::create(file.path()).unwrap();
        writer.write_events(expected.clone()).unwrap();
        writer.finish_recording().unwrap();
        let mut actual = Vec::new();
        read_history_file(file.path(), |event| actual.push(event)).unwrap();
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn survives_a_changed_byte(index in 0..VERSION_1_SAMPLE.len(), byte: u8) {
        let mut bytes = VERSION_1_SAMPLE.as_bytes().to_vec();
        bytes[index] = byte;
        if let Ok(report) = check_contents(&[&bytes]) {
            prop_assert_eq!(report.event_count, 2);
        }
    }
}
