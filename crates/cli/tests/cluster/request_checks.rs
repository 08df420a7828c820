//! Requests that are ambiguous, or whose credentials do not cover them, change and reveal nothing.

mod changed_retries;

use std::io::{Read, Write};

use mergeledger_client::{AdminCommand, Client, ClientOptions, Profile, Role, TokenRecord};
use mergeledger_types::PaymentId;
use serde_json::json;

use crate::harness::TestCluster;
use crate::http_client::HttpClient;

fn start_cluster() -> (TestCluster, HttpClient) {
    let cluster = TestCluster::start("--nodes 1");
    cluster.run_json("account create 1 --asset 1");
    let http = HttpClient::new(&cluster, 0);
    (cluster, http)
}

#[test]
fn every_spelling_of_an_idempotency_key_replays_or_is_rejected() {
    let (_cluster, http) = start_cluster();
    let mint = json!({"type": "mint", "to": 1, "amount": 5, "asset": 1});
    let accepted = [(r#""k1""#, 201), ("k1", 200)];
    let rejected = [r#""k1";a=1"#, r#""k1";a="b""#, "k1;a=1", "k1, k1", r#""k1"#, r#""k\\1""#];
    for (key, status) in accepted.into_iter().chain(rejected.map(|key| (key, 400))) {
        http.send_request("POST /v1/payments", Some(key), &mint).expect_status(status);
    }
    assert_eq!(http.send_request("GET /v1/accounts/1", None, "").body["balance"], "5");
}

#[test]
fn unknown_query_parameter_is_rejected_on_every_route() {
    let (_cluster, http) = start_cluster();
    for route in [
        "GET /v1/accounts/1?at_block=100",
        "GET /v1/accounts?ids=1&at_block=100",
        "GET /v1/assets?at_block=100",
        "GET /v1/payments/a?at_block=100",
        "POST /v1/payments/a/cancel?at_block=100",
        "POST /v1/operations?at_block=100",
    ] {
        let reply = http.send_request(route, None, "");
        reply.assert_problem(400, "invalid_request");
        assert_eq!(reply.body["field"], "at_block", "{route}");
    }
    http.send_request("GET /v1/accounts?ids=1&min_block=1", None, "").expect_status(200);
}

#[test]
fn missing_repeated_or_malformed_query_parameter_is_the_field_of_its_error() {
    let (_cluster, http) = start_cluster();
    for (route, expected_field) in [
        ("GET /v1/accounts", "ids"),
        ("GET /v1/feed?limit=1&limit=2", "limit"),
        ("GET /v1/accounts/1?min_block=x", "min_block"),
    ] {
        let reply = http.send_request(route, None, "");
        reply.assert_problem(400, "invalid_request");
        assert_eq!(reply.body["field"], expected_field, "{route}");
    }
}

#[test]
fn body_that_arrives_after_the_revocation_of_its_token_is_rejected() {
    let (cluster, http) = start_cluster();
    let token = cluster.run_json("token create --name minter --role mint")["token"].take();
    let body = json!({"id": "a", "type": "mint", "to": 1, "amount": 5, "asset": 1}).to_string();
    let mut stream =
        http.with_token(token.as_str().unwrap()).start_upload("/v1/payments", body.len());
    http.with_token(token.as_str().unwrap())
        .send_request("GET /v1/assets", None, "")
        .expect_status(200);
    cluster.run_json("token revoke minter");
    stream.write_all(body.as_bytes()).unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 401");
}

#[test]
fn long_poll_of_a_revoked_token_reveals_no_later_payment() {
    let (cluster, http) = start_cluster();
    let token = cluster.run_json("token create --name reader --role read")["token"].take();
    let token = token.as_str().unwrap();
    let block = http.with_token(token).get_path("/v1/accounts/1").body["block"].as_u64().unwrap();
    let mut stream = http.send_bytes(&format!(
        "GET /v1/feed?from_block={}&wait=25 HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n",
        block + 1
    ));
    cluster.run_json("token revoke reader");
    cluster.run_json("mint --to 1 --amount 5");
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 401");
}

#[test]
fn id_of_a_settlement_cannot_be_cancelled_or_taken_in_advance() {
    let (cluster, http) = start_cluster();
    cluster.run_json("account create 2 --asset 1");
    cluster.run_json("mint --to 1 --amount 5");
    let (payment, key) = (PaymentId(1), PaymentId(2));
    cluster.run_json(&format!("pay --from 1 --to 2 --amount 4 --id {payment}"));
    let id = payment.derive_settlement_id(key).to_string();
    let transfer =
        json!({"id": id, "type": "transfer", "from": 1, "to": 2, "amount": 1, "asset": 1});
    for result in http.submit_operations(&[transfer, json!({"id": id, "type": "cancel"})]) {
        assert_eq!([&result["status"], &result["field"]], ["invalid", "id"]);
    }
    let route = format!("POST /v1/payments/{id}/cancel");
    http.send_request(&route, None, "").assert_problem(400, "invalid_request");
    assert_eq!(cluster.run_json(&format!("payment refund {payment} --key {key}"))["id"], id);
}

#[tokio::test]
async fn command_of_a_client_with_an_old_configuration_applies() {
    let (cluster, _) = start_cluster();
    let client = cluster.connect_client().await;
    cluster.run_json("token create --name shop --role pay");
    cluster.run_json("token revoke shop");
    let token =
        TokenRecord { name: "shop".into(), role: Role::Pay, secret_hash: [1; 32], scope: None };
    client.administer(AdminCommand::CreateToken(token.clone())).await.unwrap();
    assert!(client.get_cached_config().tokens.contains(&token));
}

#[tokio::test]
async fn only_an_administrator_gets_token_hashes() {
    let (cluster, _) = start_cluster();
    for role in ["read", "pay", "mint", "admin"] {
        let profile = Profile::load(cluster.get_directory().join(format!("{role}.toml"))).unwrap();
        let client = Client::connect(&profile, ClientOptions::default()).await.unwrap();
        let config = client.get_config().await.unwrap();
        assert_eq!(config.tokens[0].secret_hash != [0; 32], role == "admin", "{role}");
    }
}
