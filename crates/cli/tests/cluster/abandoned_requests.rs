//! HTTP requests whose caller leaves, or whose upload ends early.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use serde_json::json;

use crate::harness::{TestCluster, wait_until};
use crate::http_client::HttpClient;
use crate::scopes::{commit_payment, create_transfer, start_cluster};

/// Each payment has 16 legs of 1 unit from account 1 to `payee`.
fn send_batch(http: &HttpClient, payee: u64, payment_count: usize) -> TcpStream {
    let legs = json!(vec![json!({"from": 1, "to": payee, "amount": 1, "asset": 1}); 16]);
    let format_payment =
        |index| format!(r#"{{"id": "{payee}-{index}", "type": "transfer", "legs": {legs}}}"#);
    let payments = Vec::from_iter((0..payment_count).map(format_payment));
    let body = format!(r#"{{"operations": [{}]}}"#, payments.join(","));
    let mut stream = http.start_upload("/v1/operations", body.len());
    stream.write_all(body.as_bytes()).unwrap();
    stream
}

/// Returns once the gateway has closed its side of the connection.
fn abandon_request(mut stream: TcpStream) {
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_end(&mut Vec::new()).ok();
}

fn read_status_line(mut stream: TcpStream) -> [u8; 12] {
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    status_line
}

/// frames-1. The first batch has eight slices, and each takes at least one block. It is abandoned too,
/// so the lock is free before the second batch would get 429.
#[test]
fn batch_that_waits_for_another_is_dropped_with_its_connection() {
    let cluster = TestCluster::start("--nodes 1 --shards 2 --workers 2 --block-interval 1s");
    cluster.import_accounts([1, 2, 3, 4].map(|id| (id, 1_000_000)));
    let http = HttpClient::new(&cluster, 0);
    let first_stream = send_batch(&http, 2, 32_000);
    wait_until("the first slice commits", || http.get_balance(2) > 1_000_000);
    let second_stream = send_batch(&http, 3, 2000);
    std::thread::sleep(std::time::Duration::from_millis(400));
    abandon_request(second_stream);
    abandon_request(first_stream);
    wait_until("a third batch gets the lock", || {
        &read_status_line(send_batch(&http, 4, 2000)) == b"HTTP/1.1 200"
    });
    assert_eq!([3, 4].map(|id| http.get_balance(id) - 1_000_000), [0, 32_000]);
    assert!(http.get_balance(2) < 1_512_000, "the abandoned batch has submitted all of its slices");
}

/// relays-4. The first batch has five slices, and so takes at least 8 s.
#[test]
fn batch_that_waits_for_another_is_rejected_before_its_caller_leaves() {
    let cluster = TestCluster::start("--nodes 1 --shards 2 --workers 2 --block-interval 2s");
    cluster.import_accounts([1, 2, 3].map(|id| (id, 1_000_000)));
    let http = HttpClient::new(&cluster, 0);
    let mut stream = send_batch(&http, 2, 20_000);
    wait_until("the first slice commits", || http.get_balance(2) > 1_000_000);
    assert_eq!(&read_status_line(send_batch(&http, 3, 2000)), b"HTTP/1.1 429");
    stream.read_exact(&mut [0]).unwrap();
    assert_eq!([2, 3].map(|id| http.get_balance(id) - 1_000_000), [320_000, 0]);
}

/// libraries-11
#[test]
fn upload_without_a_length_refunds_nothing_unless_its_json_is_complete() {
    let (_cluster, http) = start_cluster("");
    commit_payment(&http, "order", create_transfer(1, 2));
    let post_refund = |key: &str, framing: &str| {
        let stream = http.send_bytes(&format!(
            "POST /v1/payments/order/refunds HTTP/1.1\r\nAuthorization: Bearer {}\r\n\
             Idempotency-Key: {key}\r\nConnection: close\r\n{framing}",
            http.token
        ));
        std::io::read_to_string(stream).unwrap()["HTTP/1.1 ".len()..][..3].to_owned()
    };
    let format_chunks = |text: &str| match text.len() {
        0 => "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n".to_owned(),
        length => format!("Transfer-Encoding: chunked\r\n\r\n{length:x}\r\n{text}\r\n0\r\n\r\n"),
    };
    let bodies = ["", "\u{feff}", r#"{"amount": "#, r#"{"amount": 4}"#];
    let statuses = bodies.map(|body| post_refund("partial", &format_chunks(body)));
    assert_eq!(
        (statuses, http.get_balance(2)),
        (["408", "408", "408", "201"].map(String::from), 1_000_006)
    );
    assert_eq!(post_refund("whole", "Content-Length: 0\r\n\r\n"), "201");
    assert_eq!(http.get_balance(2), 1_000_000);
}

/// senders-3
#[test]
fn cancel_needs_neither_a_body_nor_its_length() {
    let (_cluster, http) = start_cluster("");
    let stream = http.send_bytes(&format!(
        "POST /v1/payments/order/cancel HTTP/1.1\r\nAuthorization: Bearer {}\r\n\
         Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        http.token
    ));
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.contains("200 OK") && response.contains("cancelled"), "{response}");
}
