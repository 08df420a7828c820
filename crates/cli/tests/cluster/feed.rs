//! `GET /v1/feed`, and the timestamps of lookups.

use std::{io::Read, thread};

use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::http_client::HttpClient;
use crate::resources::read_peak_resident_kib;

/// Returns all operations, and the last cursor. Consecutive pages use other nodes.
fn read_to_end(cluster: &TestCluster, limit: usize) -> (Vec<Value>, String) {
    let (mut operations, mut cursor) = (Vec::new(), String::new());
    for node_index in (0..3).cycle() {
        let path = format!("/v1/feed?limit={limit}{cursor}");
        let page = HttpClient::new(cluster, node_index).get_path(&path).expect_status(200);
        cursor = format!("&cursor={}", page["next_cursor"].as_str().unwrap());
        let page_operations = page["operations"].as_array().unwrap();
        assert!(page_operations.len() <= limit);
        if page_operations.is_empty() {
            break;
        }
        operations.extend_from_slice(page_operations);
    }
    (operations, cursor)
}

#[test]
fn pages_of_any_size_equal_the_export() {
    let cluster = TestCluster::start("--shards 20 --block-interval 20ms");
    cluster.import_accounts([(1, 100), (2, 0)]);
    let http = HttpClient::new(&cluster, 0);
    let create_payment =
        |id| json!({"id": id, "type": "transfer", "from": 1, "to": 2, "amount": 1, "asset": 1});
    for batch in 0..3 {
        let payments = (0..50).map(|index| create_payment(format!("{batch}-{index}")));
        http.submit_operations(&payments.collect::<Vec<_>>());
    }
    let export = cluster.run_command("export payments --json").stdout;
    let lines = serde_json::Deserializer::from_slice(&export).into_iter::<Value>();
    let expected: Vec<_> = lines.map(Result::unwrap).collect();
    assert_eq!(expected.iter().filter(|line| line["status"] == "refused").count(), 50);
    for limit in [3, 50] {
        assert_eq!(read_to_end(&cluster, limit).0, expected, "limit {limit}");
    }

    let (operations, cursor) = read_to_end(&cluster, 10_000);
    assert_eq!(operations, expected);
    for operation in operations.iter().step_by(25) {
        let id = operation["id"].as_str().unwrap();
        assert_eq!(&http.get_path(&format!("/v1/payments/{id}")).expect_status(200), operation);
        assert_eq!(&cluster.run_json(&format!("payment get {id}")), operation);
    }

    let poll = |wait| http.get_path(&format!("/v1/feed?wait={wait}{cursor}")).expect_status(200);
    thread::scope(|scope| {
        let long_poll = scope.spawn(|| poll(25));
        assert_eq!(poll(1)["operations"], json!([]));
        let results = http.submit_operations(&[create_payment("late".to_owned())]);
        assert_eq!(long_poll.join().unwrap()["operations"][0]["block"], results[0]["block"]);
    });
}

#[test]
fn page_from_a_future_block_reports_an_existing_block() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    let http = HttpClient::new(&cluster, 0);
    let get_block = |path: &str| http.get_path(path).expect_status(200)["block"].as_u64().unwrap();
    let path = format!("/v1/feed?from_block={}", get_block("/v1/accounts?ids=1") + 10);
    let cursor = http.get_path(&path).expect_status(200)["next_cursor"].take();
    for path in [path, format!("/v1/feed?cursor={}", cursor.as_str().unwrap())] {
        assert!(get_block(&path) <= get_block("/v1/accounts?ids=1"), "{path}");
    }
}

#[test]
fn invalid_feed_parameters_are_rejected() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    let http = HttpClient::new(&cluster, 0);
    let page = http.get_path("/v1/feed").expect_status(200);
    let (lineage, _) = page["next_cursor"].as_str().unwrap().split_once('.').unwrap();
    for (query, status, code) in [
        ("limit=0", 400, "invalid_request"),
        ("wait=26", 400, "invalid_request"),
        ("cursor=12", 400, "invalid_request"),
        (&format!("cursor={lineage}.1.6.0"), 400, "invalid_request"),
        ("cursor=0.1.0.0", 409, "lineage_mismatch"),
        (&format!("cursor={lineage}.{}.1.0", u64::MAX), 422, "block_in_future"),
        ("from_block=99999999", 422, "block_in_future"),
    ] {
        http.get_path(&format!("/v1/feed?{query}")).assert_problem(status, code);
    }
}

#[test]
fn concurrent_readers_take_bounded_memory() {
    mergeledger_server::raise_open_file_limit();
    let cluster = TestCluster::start("--nodes 1 --workers 2 --block-interval 500ms");
    cluster.import_accounts((0..100_000).map(|id| (id, 100)));
    let (http, pid) =
        (HttpClient::new(&cluster, 0), cluster.read_manifest()["nodes"][0]["pid"].take());
    let expected = http.get_path("/v1/feed?limit=1").expect_status(200);
    let large_page = http.get_path("/v1/feed?limit=10000").expect_status(200);
    assert_eq!(large_page["operations"].as_array().unwrap().len(), 10_000);
    let initial_kib = read_peak_resident_kib(&pid);
    let request =
        format!("GET /v1/feed?limit=1 HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", http.token);
    for mut stream in Vec::from_iter((0..3000).map(|_| http.send_bytes(&request))) {
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        let page: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert!(page == expected || page["code"] == "overloaded", "{page}");
    }
    let added_kib = read_peak_resident_kib(&pid) - initial_kib;
    assert!(added_kib < 256 << 10, "the readers added {added_kib} KiB");
}
