//! The HTTP API's conventions and limits, and the ledger's rules as an HTTP caller sees them.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use mergeledger_gateway::limits::{
    MAX_BATCH_BODY_BYTES, MAX_BATCH_OPERATION_COUNT, MAX_READ_ACCOUNT_COUNT, MAX_SINGLE_BODY_BYTES,
};
use mergeledger_schema::OperationId;
use mergeledger_types::NodeId;
use serde_json::{Value, json};

use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::http_client::HttpClient;

/// Starts a cluster in which account 1 has the balance 100, and accounts 2 and 3 have 0.
fn start_cluster() -> (TestCluster, HttpClient) {
    let cluster = TestCluster::start("--block-interval 50ms");
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    let http = HttpClient::new(&cluster, 0);
    (cluster, http)
}

/// Each leg is `(from, to, amount)`.
fn create_transfer(id: impl ToString, legs: &[(u64, u64, i64)]) -> Value {
    let create_leg =
        |&(from, to, amount)| json!({"from": from, "to": to, "amount": amount, "asset": 1});
    json!({"id": id.to_string(), "type": "transfer", "legs": legs.iter().map(create_leg).collect::<Vec<_>>()})
}

/// Returns each result's reason, or else its status.
fn summarize_results(results: &[Value]) -> Vec<&str> {
    results
        .iter()
        .map(|result| result["reason"].as_str().or(result["status"].as_str()).unwrap())
        .collect()
}

#[test]
fn single_routes_follow_http_conventions() {
    let (_cluster, http) = start_cluster();
    let send_payment = |key, amount| {
        let payment = json!({"from": "1", "to": "2", "amount": amount, "asset": 1});
        http.send_request("POST /v1/payments", key, payment)
    };
    let first = send_payment(Some("a/b c"), "5").expect_status(201);
    assert_eq!(send_payment(Some("\"a/b c\""), "5").expect_status(200)["block"], first["block"]);
    send_payment(Some("a/b c"), "6").assert_problem(422, "id_conflict");
    send_payment(Some("b"), "96").assert_problem(422, "insufficient_funds");
    send_payment(None, "5").assert_problem(400, "invalid_request");
    assert_eq!(send_payment(Some("c"), "0.5").expect_status(400)["field"], "amount");

    let stored = http.get_path("/v1/payments/a%2Fb%20c").expect_status(200);
    assert_eq!((&stored["id"], &stored["legs"][0]["amount"]), (&json!("a/b c"), &json!("5")));
    let by_uuid = http.get_path(&format!("/v1/payments/{}", stored["uuid"].as_str().unwrap()));
    assert_eq!(by_uuid.expect_status(200)["block"], first["block"]);
    assert_eq!(http.get_path("/v1/payments/b").expect_status(200)["reason"], "insufficient_funds");
    http.get_path("/v1/payments/c").assert_problem(404, "payment_not_found");
    let cancelled = http.send_request("POST /v1/payments/c/cancel", None, "").expect_status(200);
    assert_eq!(cancelled["reason"], "cancelled");
    send_payment(Some("c"), "5").assert_problem(422, "cancelled");

    let path = format!("/v1/accounts?ids=2,9,1&min_block={}", first["block"]);
    let list = http.get_path(&path).expect_status(200);
    assert!(list["block"].as_u64() >= first["block"].as_u64());
    assert_eq!([&list["accounts"][0]["balance"], &list["accounts"][1]["balance"]], ["5", "95"]);
    assert_eq!(list["missing"], json!(["9"]));
    http.get_path("/v1/accounts/9").assert_problem(404, "account_not_found");
    http.get_path("/v1/accounts/-1").assert_problem(400, "invalid_request");
    http.get_path("/v1/accounts/1?min_block=999999999").assert_problem(422, "block_in_future");
    http.get_path("/v1/operations").assert_problem(405, "method_not_allowed");
    http.get_path("/v2").assert_problem(404, "route_not_found");
}

#[test]
fn id_is_applied_once_in_a_batch_across_nodes_and_after_a_restart() {
    let (cluster, http) = start_cluster();
    let batch = [(); 2].map(|()| create_transfer("repeated", &[(1, 2, 5)]));
    let submit_to_node =
        |node_index| HttpClient::new(&cluster, node_index).submit_operations(&batch);
    let mut results = thread::scope(|scope| {
        let threads = [0, 1].map(|node_index| scope.spawn(move || submit_to_node(node_index)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    cluster.run_json("local stop --directory .");
    cluster.restart_nodes();
    results.extend(submit_to_node(2));
    assert_eq!(summarize_results(&results), ["committed"; 6]);
    assert!(results.iter().all(|result| result["block"] == results[0]["block"]), "{results:?}");
    assert_eq!(http.get_balance(1), 95);
}

#[test]
fn invalid_operations_fail_alone_and_leave_their_ids_unused() {
    let (cluster, http) = start_cluster();
    let mut fractional = create_transfer(4, &[(1, 2, 1)]);
    fractional["legs"][0]["amount"] = json!(1.5);
    let results = http.submit_operations(&[
        create_transfer(0, &[(1, 2, -1)]),
        create_transfer(1, &[(1, 2, 0)]),
        create_transfer(2, &[(1, 1, 1)]),
        create_transfer(3, &[(1, 2, 1); 17]),
        fractional,
        create_transfer(5, &[(1, 2, 1); 16]),
    ]);
    let fields: Vec<_> =
        results.iter().map(|result| result["field"].as_str().unwrap_or("")).collect();
    assert_eq!(fields, ["legs[0].amount", "amount", "to", "legs", "legs[0].amount", ""]);
    assert_eq!(summarize_results(&results[4..]), ["invalid", "committed"]);
    let corrected: Vec<_> = (0..5).map(|id| create_transfer(id, &[(1, 2, 1)])).collect();
    assert_eq!(summarize_results(&http.submit_operations(&corrected)), ["committed"; 5]);
    assert_eq!(http.get_balance(2), 21);
    cluster.assert_audit_passes();
}

#[test]
fn refused_payment_leaves_its_allowance_to_others() {
    let (cluster, http) = start_cluster();
    http.send_request("PATCH /v1/accounts/1", Some("cap"), json!({"debit_cap_per_block": 40}))
        .expect_status(200);
    let results = http.submit_operations(&[
        create_transfer("above-cap", &[(1, 2, 41)]),
        create_transfer("second-debit-fails", &[(1, 2, 40), (3, 2, 1)]),
        create_transfer("at-cap", &[(1, 2, 40)]),
        create_transfer("spends-refused-credit", &[(2, 3, 41)]),
    ]);
    let summary = summarize_results(&results);
    assert_eq!(
        [summary[0], summary[2], summary[3]],
        ["debit_cap_exceeded", "committed", "insufficient_funds"]
    );
    assert_eq!(results[1]["status"], "refused");
    assert_eq!(cluster.export_balances(), [(1, 60), (2, 40), (3, 0)].into());
    cluster.assert_audit_passes();
}

#[test]
fn resent_patch_does_not_undo_a_later_change() {
    let (_cluster, http) = start_cluster();
    for (field, first, second) in [
        ("debits_frozen", json!(false), json!(true)),
        ("credits_frozen", json!(false), json!(true)),
        ("credits_frozen", json!(true), json!(false)),
        ("floor", json!("-1000"), json!("0")),
        ("ceiling", json!("2000"), json!("1000")),
        ("debit_cap_per_block", json!(null), json!("5")),
    ] {
        let send_patch = |key: Option<&str>, value: &Value| {
            http.send_request("PATCH /v1/accounts/1", key, json!({field: value}))
        };
        let [first_key, second_key] =
            [1, 2].map(|index| format!("{field}-{first}-{index}").replace('"', ""));
        send_patch(Some(&first_key), &first).expect_status(200);
        send_patch(Some(&second_key), &second).expect_status(200);
        assert_eq!(send_patch(None, &first).expect_status(400)["field"], "Idempotency-Key");
        send_patch(Some(&first_key), &first).expect_status(200);
        assert_eq!(http.get_path("/v1/accounts/1").body[field], second);
    }
}

#[test]
fn creation_needs_a_key_that_separates_a_retry_from_another_caller() {
    let (cluster, http) = start_cluster();
    let create_account = |http: &HttpClient, key| {
        http.send_request("POST /v1/accounts", key, json!({"id": 70, "asset": 1}))
    };
    assert_eq!(create_account(&http, None).expect_status(400)["field"], "Idempotency-Key");
    let first = create_account(&http, Some("first")).expect_status(201);
    let repeat = create_account(&HttpClient::new(&cluster, 1), Some("first")).expect_status(200);
    assert_eq!((&repeat["block"], &repeat["replayed"]), (&first["block"], &json!(true)));
    create_account(&http, Some("second")).assert_problem(422, "account_exists");
}

#[test]
fn freeze_under_load_governs_the_block_that_its_reply_names() {
    let (cluster, http) = start_cluster();
    cluster.run_json("mint --to 1 --amount 1000000000");
    let (sequence, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    let send_payments = || {
        let mut results = Vec::new();
        while !is_stopped.load(Ordering::SeqCst) {
            let id = sequence.fetch_add(1, Ordering::SeqCst);
            results.extend(http.submit_operations(&[create_transfer(id, &[(1, 2, 1)])]));
            // Both accounts are read at one block, so no payment is ever half visible.
            let accounts =
                HttpClient::new(&cluster, id as usize % 3).get_path("/v1/accounts?ids=1,2");
            let get_balance = |index: usize| {
                accounts.body["accounts"][index]["balance"]
                    .as_str()
                    .unwrap()
                    .parse::<u64>()
                    .unwrap()
            };
            assert_eq!(get_balance(0) + get_balance(1), 1_000_000_100);
        }
        results
    };
    let wait_for_payments = || {
        let expected_count = sequence.load(Ordering::SeqCst) + 32;
        wait_until("payments are submitted", || sequence.load(Ordering::SeqCst) > expected_count);
    };
    let (freeze, results) = thread::scope(|scope| {
        let threads = [(); 8].map(|()| scope.spawn(send_payments));
        let freezer = scope.spawn(|| {
            wait_for_payments();
            let reply = http.send_request(
                "PATCH /v1/accounts/1",
                Some("freeze"),
                json!({"debits_frozen": true}),
            );
            wait_for_payments();
            reply.expect_status(200)
        });
        let freeze = freezer.join();
        is_stopped.store(true, Ordering::SeqCst);
        (freeze.unwrap(), threads.map(|thread| thread.join().unwrap()).concat())
    });
    for (result, summary) in results.iter().zip(summarize_results(&results)) {
        let is_before = result["block"].as_u64() < freeze["block"].as_u64();
        assert_eq!(
            summary,
            if is_before { "committed" } else { "account_frozen" },
            "{result} {freeze}"
        );
    }
}

#[test]
fn requests_at_a_limit_succeed_and_larger_ones_get_413() {
    let (_cluster, http) = start_cluster();
    let mut batch: Vec<_> =
        (0..MAX_BATCH_OPERATION_COUNT).map(|id| create_transfer(id, &[(1, 2, 1)])).collect();
    let results = http.submit_operations(&batch);
    assert!(
        results
            .iter()
            .map(|result| &result["id"])
            .eq(batch.iter().map(|operation| &operation["id"]))
    );
    assert_eq!(results.iter().filter(|result| result["status"] == "committed").count(), 100);

    batch.push(create_transfer("surplus", &[(2, 3, 1)]));
    let format_read =
        |count| format!("/v1/accounts?ids={}", vec![u64::MAX.to_string(); count].join(","));
    http.get_path(&format_read(MAX_READ_ACCOUNT_COUNT)).expect_status(200);
    for reply in [
        http.send_request("POST /v1/operations", None, json!({"operations": batch})),
        http.send_request("POST /v1/operations", None, " ".repeat(MAX_BATCH_BODY_BYTES + 1)),
        http.send_request("POST /v1/payments", Some("a"), " ".repeat(MAX_SINGLE_BODY_BYTES + 1)),
        http.get_path(&format_read(MAX_READ_ACCOUNT_COUNT + 1)),
    ] {
        reply.assert_problem(413, "request_too_large");
    }
    assert_eq!(http.get_balance(3), 0);

    // Neither request is ever completed, so the answer cannot have waited for the body.
    let chunk = format!("Transfer-Encoding: chunked\r\n\r\n20000\r\n{}", " ".repeat(0x20000));
    for remainder in ["Content-Length: 1000000000000\r\n\r\n", &chunk] {
        let mut stream = TcpStream::connect(http.url.trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let head =
            format!("POST /v1/payments HTTP/1.1\r\nAuthorization: Bearer {}\r\n", http.token);
        stream.write_all((head + remainder).as_bytes()).unwrap();
        let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
        assert!(status_line.starts_with("HTTP/1.1 413"), "{status_line}");
    }
}

#[test]
fn truncated_body_is_not_called_invalid() {
    let (_cluster, http) = start_cluster();
    let stream = http.start_upload("/v1/operations", 100);
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
    assert!(status_line.starts_with("HTTP/1.1 408"), "{status_line}");
}

#[test]
fn account_feed_has_each_of_5000_entries_of_one_batch_once() {
    let (cluster, http) = start_cluster();
    let batch: Vec<_> = (0..10_000).map(|id| create_transfer(id, &[(1, 2 + id % 2, 1)])).collect();
    let results = http.submit_operations(&batch);
    let describe_result = |result: &Value| {
        let id = OperationId::derive_payment_id(result["id"].as_str().unwrap()).unwrap();
        (id, result["block"].as_u64(), result["reason"].to_string())
    };
    let mut expected: Vec<_> = results.iter().step_by(2).map(describe_result).collect();
    let feed = cluster.run_json_lines("export payments --account 2", 0);
    let transfers = feed.iter().filter(|operation| operation["type"] == "transfer");
    let mut actual: Vec<_> = transfers.map(describe_result).collect();
    expected.sort();
    actual.sort();
    assert!(actual == expected, "the feed has {} entries", actual.len());
}

#[test]
fn gateway_without_a_majority_answers_503() {
    let (cluster, http) = start_cluster();
    assert_eq!(http.get_balance(1), 100);
    cluster.kill_node(NodeId(2));
    cluster.kill_node(NodeId(3));
    thread::sleep(mergeledger_gateway::limits::TOKEN_LEASE);
    let send_payment =
        || http.send_request("POST /v1/payments", None, create_transfer("a", &[(1, 2, 5)]));
    let reply = send_payment();
    reply.assert_problem(503, "unavailable");
    assert!(reply.headers.contains_key("retry-after"));
    cluster.restart_nodes();
    wait_until("the payment commits", || send_payment().body["status"] == "committed");
    assert_eq!(http.get_balance(1), 95);
}

#[test]
fn batch_with_many_legs_is_spread_over_blocks() {
    let cluster = TestCluster::start("--nodes 1 --workers 1 --shards 6");
    cluster.import_accounts([(1, 10_000_000), (2, 0), (3, 0)]);
    let http = HttpClient::new(&cluster, 0);
    let create_transfer = |index: u32| {
        let leg = json!({"from": if index.is_multiple_of(7) { 3 } else { 1 }, "to": 2, "amount": 1, "asset": 1});
        json!({"id": index.to_string(), "type": "transfer", "legs": vec![leg; 16]})
    };
    // These are 7 slices.
    let results = http.submit_operations(&Vec::from_iter((0..30_000).map(create_transfer)));
    let mut block_sizes = std::collections::BTreeMap::new();
    for (index, result) in results.iter().enumerate() {
        assert_eq!(result["status"], if index % 7 == 0 { "refused" } else { "committed" });
        *block_sizes.entry(result["block"].as_u64()).or_insert(0) += 1;
    }
    assert!(block_sizes.len() >= 5, "{block_sizes:?}");
}
