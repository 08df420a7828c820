//! Only the transfers that 0.3.0 or 0.4.0 accepted are old settlements, whenever they were decided.
//!
//! `scripts/write-refunds-fixture` wrote the fixtures.

use mergeledger_types::PaymentId;
use serde_json::{Value, json};

use crate::backup::{SMALL_CLUSTER, extract_fixture, restore_cluster};
use crate::harness::{BackgroundProcess, TestCluster, wait_until};
use crate::http_client::HttpClient;
use crate::releases::{lock_fixture_ports, start_nodes};

/// Payments of 5,000 from account 7 to account 8.
const REDIRECTED: PaymentId = PaymentId(1 << 100);
const BLOCKED: PaymentId = PaymentId(2 << 100);
/// The ID to which `REDIRECTED` decodes as its parent.
const ANCESTOR_ID: &str = "a9ff7903-4219-0bb2-d48b-47b2ecca1b7d";
/// The ID that 0.4.0 would have given the first settlement of `BLOCKED`.
const SETTLEMENT_ID: &str = "bfe7220d-2c5d-a7cc-1220-18239bab504b";
/// The last block that 0.4.0 cut in `refunds-0.4.0.tar.xz`.
const LAST_OLD_BLOCK: u64 = 13;

pub fn start_fixture(
    cluster: &TestCluster,
    http_port: u16,
) -> (Vec<BackgroundProcess>, HttpClient) {
    let nodes = start_nodes(cluster, &[]);
    cluster.wait_until_healthy();
    let token = cluster.run_json("token create --name test --role admin")["token"].clone();
    let url = format!("http://127.0.0.1:{http_port}");
    let manifest = json!({"token": token, "nodes": [{"http_url": url}]});
    cluster.write_file("cluster.json", manifest.to_string());
    (nodes, HttpClient::new(cluster, 0))
}

/// The node of `cluster` must be stopped.
fn restore_data_directory(cluster: &TestCluster) -> TestCluster {
    cluster.run_json("backup create --archive offline --data-directory node-1/data");
    restore_cluster(&format!("{}/offline", cluster.get_directory().display()), SMALL_CLUSTER).0
}

#[tokio::main]
async fn read_legacy_end_block(cluster: &TestCluster) -> u64 {
    cluster.connect_client().await.get_cached_config().find_legacy_end_block().0
}

fn create_refund(payment: &str, key: &str) -> Value {
    json!({"type": "refund", "payment_id": payment, "key": key})
}

fn list_settlements(http: &HttpClient, payment: &str) -> Value {
    http.get_path(&format!("/v1/payments/{payment}/settlements")).expect_status(200)
}

/// Each payment of the chain has the old refund `old` of its whole amount, which is committed, refused,
/// or still deferred.
fn race_deferred_refunds(http: &HttpClient, payments: &[&str]) {
    let create_mint = |account: usize| json!({"id": format!("top-up-{account}"), "type": "mint", "to": account, "amount": 100, "asset": 1});
    http.submit_operations(&Vec::from_iter((100..=100 + payments.len()).map(create_mint)));
    let refunds = Vec::from_iter(payments.iter().map(|payment| create_refund(payment, "new")));
    for result in http.submit_operations(&refunds) {
        assert!(
            result["status"] == "committed" || result["reason"] == "exceeds_payment",
            "{result}"
        );
    }
}

fn assert_chain_is_refunded_once(http: &HttpClient, payments: &[&str]) {
    let refunds = Vec::from_iter(payments.iter().map(|payment| create_refund(payment, "old")));
    let mut late_commit_count = 0;
    for (payment, repeat) in payments.iter().zip(http.submit_operations(&refunds)) {
        let list = list_settlements(http, payment);
        let settlements = list["settlements"].as_array().unwrap();
        let commits = settlements.iter().filter(|it| it["status"] == "committed");
        assert_eq!(commits.count(), 1, "{list}");
        let old_refund = &settlements[0];
        assert_eq!(repeat["replayed"], true, "{repeat}");
        assert_eq!(
            [&repeat["status"], &repeat["block"]],
            [&old_refund["status"], &old_refund["block"]]
        );
        if old_refund["status"] == "committed" && repeat["block"].as_u64() > Some(LAST_OLD_BLOCK) {
            late_commit_count += 1;
            let id = old_refund["id"].as_str().unwrap();
            assert_eq!(repeat["settlement_id"], id);
            let stored = http.get_path(&format!("/v1/payments/{id}")).expect_status(200);
            assert_eq!(stored["settled_payment_id"], *payment);
            let results = http.submit_operations(&[create_refund(id, "reversal")]);
            assert_eq!(results[0]["reason"], "exceeds_payment", "a refund cannot be refunded");
        }
    }
    assert!(late_commit_count > 0, "no old refund committed after block {LAST_OLD_BLOCK}");
}

/// They debit and credit the right accounts, so only their release excludes them.
fn store_forged_transfers(cluster: &TestCluster, http: &HttpClient) {
    let token = cluster.run_json(
        "token create --name tenant --actions transfer --debit-accounts 8,66 --namespace global",
    );
    let create_transfer = |id, from, to| json!({"id": id, "type": "transfer", "from": from, "to": to, "amount": 5000, "asset": 1, "code": 1});
    let transfers = [create_transfer(ANCESTOR_ID, 66, 7), create_transfer(SETTLEMENT_ID, 8, 7)];
    let results = http.with_token(token["token"].as_str().unwrap()).submit_operations(&transfers);
    assert!(results.iter().all(|result| result["status"] == "committed"), "{results:?}");
}

fn assert_refunds_pay_the_customer(ledger: &TestCluster, redirected_remainder: &str) {
    for (payment, remainder) in [(REDIRECTED, redirected_remainder), (BLOCKED, "5000")] {
        let list = ledger.run_json(&format!("payment settlements {payment}"));
        assert_eq!([&list["legs"][0]["payer"], &list["legs"][0]["remainder"]], ["7", remainder]);
        assert!(!list.to_string().contains(SETTLEMENT_ID), "{list}");
        let stored = ledger.run_json(&format!("payment get {payment}"));
        assert_eq!(stored["settled_payment_id"], Value::Null);
        for amount in ["--key first --amount 1", "--key second"] {
            let refund = ledger.run_json(&format!("payment refund {payment} {amount}"));
            assert_eq!([&refund["legs"][0]["from"], &refund["legs"][0]["to"]], ["8", "7"]);
        }
    }
}

/// Five merchants have each refunded 100 of their leg of the payment `market`.
fn assert_scoped_certificates_keep_old_keys(cluster: &TestCluster) {
    let balance = cluster.run_json("account get 15")["balance"].clone();
    let scopes = [
        ("reader", "--role pay --read-accounts 15"),
        ("blind", "--role pay --read-accounts none"),
        ("writer", "--actions refund"),
    ];
    for (name, scope) in scopes {
        cluster.run_json(&format!(
            "certificate issue --name {name} {scope} --debit-accounts 15 --namespace global"
        ));
        let command = format!("--profile {name}.toml payment refund market --key");
        let repeat = cluster.run_json(&format!("{command} return-4 --leg 4:100"));
        assert_eq!(repeat["replayed"], true, "{name}");
        assert!(
            cluster.run_text(&format!("{command} return-4 --leg 4:1"), 3).contains("id_conflict")
        );
        let text = cluster.run_text(&format!("{command} {name} --leg 4:901"), 3);
        assert!(text.contains("exceeds_payment"), "{text}");
    }
    assert_eq!(cluster.run_json("account get 15")["balance"], balance);
    let list = cluster.run_json("--profile reader.toml payment settlements market");
    assert_eq!(
        [&list["legs"], &list["settlements"]].map(|it| it.as_array().unwrap().len()),
        [1, 1]
    );
    assert_eq!(list["legs"][0]["remainder"], "900");
    cluster.run_json("--profile writer.toml payment refund market --key last --leg 4:900");
}

#[test]
fn deferred_refunds_of_0_4_0_count_and_later_transfers_do_not() {
    let _port_lock = lock_fixture_ports(9790);
    let cluster = extract_fixture("refunds-0.4.0.tar.xz");
    let (nodes, http) = start_fixture(&cluster, 9792);
    let chain = cluster.read_file("chain.txt");
    let payments = Vec::from_iter(chain.lines());
    race_deferred_refunds(&http, &payments);
    assert_eq!(read_legacy_end_block(&cluster), LAST_OLD_BLOCK + 1);
    assert_chain_is_refunded_once(&http, &payments);
    store_forged_transfers(&cluster, &http);
    drop(nodes);

    let restored = restore_data_directory(&cluster);
    assert_chain_is_refunded_once(&HttpClient::new(&restored, 0), &payments);
    assert_refunds_pay_the_customer(&restored, "5000");
    assert_scoped_certificates_keep_old_keys(&restored);
    let _nodes = start_nodes(&cluster, &[]);
    wait_until("the node serves", || cluster.run_command("account get 7").status.success());
    assert_refunds_pay_the_customer(&cluster, "5000");
}

/// Release 0.5.0 has stored both forged transfers, and has paid a refund of 100 to the tenant.
#[test]
fn refunds_pay_the_customer_after_0_5_0_has_redirected_one() {
    let _port_lock = lock_fixture_ports(9793);
    let cluster = extract_fixture("refunds-0.5.0.tar.xz");
    let restored = restore_data_directory(&cluster);
    let _nodes = start_fixture(&cluster, 9795);
    for ledger in [&cluster, &restored] {
        assert_refunds_pay_the_customer(ledger, "4900");
        ledger.assert_audit_passes();
    }
}

/// scopes-11. Release 0.5.0 has counted a forged transfer of 4,000, and has then committed a refund of 100.
#[test]
#[should_panic(expected = "the remainder still counts the forged transfer")]
fn known_bug_remainder_that_0_5_0_has_recorded_omits_a_forged_transfer() {
    let restored = restore_data_directory(&extract_fixture("refunds-0.5.0.tar.xz"));
    let list = restored.run_json(&format!("payment settlements {}", PaymentId(3 << 100)));
    let remainder = &list["legs"][0]["remainder"];
    assert_ne!(remainder, "900", "the remainder still counts the forged transfer");
    assert_eq!(remainder, "4900");
}

/// scopes-10. Release 0.5.0 has taken account 66 for the payer, and has then committed a capture.
#[test]
#[should_panic(expected = "the refund pays the tenant")]
fn known_bug_refund_of_a_capture_of_0_5_0_pays_the_customer() {
    let restored = restore_data_directory(&extract_fixture("capture-0.5.0.tar.xz"));
    let list = restored.run_json(&format!("payment settlements {REDIRECTED}"));
    let capture = list["settlements"]
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["settlement_type"] == "capture");
    let id = capture.unwrap_or_else(|| panic!("{list}"))["id"].as_str().unwrap();
    let refund = restored.run_json(&format!("payment refund {id} --key return"));
    assert_ne!(refund["legs"][0]["to"], "66", "the refund pays the tenant");
    assert_eq!(refund["legs"][0]["to"], "7");
}
