//! Memos, from each way to submit one to each output.

use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::http_client::HttpClient;

/// A formula, CSV syntax, a line break, a terminal escape, and characters of several bytes.
const MEMO: &str = "=1+1,\"ä\"\n\u{1b}[2J\0किराया";
const CSV_FIELD: &str = r#""'=1+1,""ä""\n\u{1b}[2J\u{0}किराया""#;

#[track_caller]
fn assert_is_escaped(text: &str, expected: &str) {
    assert!(text.contains(expected) && !text.contains(['\u{1b}', '\0']), "{text:?}");
}

#[test]
fn memo_of_each_payment_is_compared_bounded_and_stays_text() {
    let cluster = TestCluster::start("--nodes 1 --shards 4 --block-interval 20ms");
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    let http = HttpClient::new(&cluster, 0);
    for (key, path, mut body) in [
        ("transfer", "", json!({"from": 1, "to": 2, "amount": 9, "asset": 1})),
        ("mint", "", json!({"type": "mint", "to": 1, "amount": 1, "asset": 1})),
        ("burn", "", json!({"type": "burn", "from": 1, "amount": 1, "asset": 1})),
        ("sweep", "", json!({"type": "sweep", "from": 1, "to": 3, "asset": 1, "keep": 50})),
        ("refund", "/transfer/refunds", json!({"amount": 1})),
        ("capture", "/transfer/captures", json!({"amount": 1, "to": 3})),
    ] {
        let mut submit_memo = |memo: &str| {
            body["memo"] = memo.into();
            http.send_request(&format!("POST /v1/payments{path}"), Some(key), &body)
        };
        assert_eq!(submit_memo(&("ä".repeat(64) + "a")).expect_status(400)["field"], "memo");
        submit_memo(MEMO).expect_status(201);
        submit_memo(MEMO).expect_status(200);
        submit_memo("").assert_problem(422, "id_conflict");
        submit_memo(&"ä".repeat(64)).assert_problem(422, "id_conflict");
    }
    let row = json!({"id": "row", "from": 1, "to": 2, "amount": 1, "asset": 1, "memo": MEMO});
    cluster.write_file("payments.jsonl", format!("{row}\n"));
    cluster.run_json("import payments payments.jsonl --expected-total 1");
    cluster.run_json("pay --id rent --from 1 --to 2 --amount 1 --memo May");
    cluster.run_json("local stop --directory .");
    cluster.restart_nodes();

    let count_memos = |rows: &[Value]| rows.iter().filter(|row| row["memo"] == MEMO).count();
    let feed = HttpClient::new(&cluster, 0).get_path("/v1/feed?from_block=1").expect_status(200);
    assert_eq!(count_memos(&cluster.run_json_lines("export payments", 0)), 7);
    assert_eq!(count_memos(feed["operations"].as_array().unwrap()), 7);
    assert_eq!(cluster.run_json("payment get rent")["memo"], "May");
    assert_is_escaped(&cluster.run_text("payment get row", 0), r#"memo =1+1,"ä"\n\u{1b}[2J"#);
    assert_is_escaped(&cluster.run_text("export payments", 0), CSV_FIELD);
}

/// Requires an indexer, and a balance of 30 in account 2.
pub fn assert_entries_have_memos_and_sweeps(cluster: &TestCluster) {
    let http = HttpClient::new(cluster, 0);
    for id in ["sweep", "empty sweep"] {
        let sweep = json!({"type": "sweep", "from": 2, "to": 3, "asset": 1, "memo": MEMO});
        http.send_request("POST /v1/payments", Some(id), sweep).expect_status(201);
    }
    let entry = &cluster.run_json("account entries 2")["entries"][0];
    assert_eq!(
        ["type", "amount", "counterparty", "memo"].map(|it| &entry[it]),
        ["sweep", "-30", "3", MEMO]
    );
    assert_is_escaped(&cluster.run_text("account entries 3", 0), r"\n\u{1b}[2J");
    assert_is_escaped(&cluster.run_text("account statement 3", 0), CSV_FIELD);
}
