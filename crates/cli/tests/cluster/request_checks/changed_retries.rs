//! Retries that arrive under another ID. See `journal/bug-listed-9-retry-under-another-id.md`.

use mergeledger_client::derive_id;

use crate::http_client::HttpClient;
use crate::scopes::{commit_payment, create_token, create_transfer, start_cluster};

#[track_caller]
fn assert_one_payment(admin: &HttpClient) {
    let balance = &admin.get_path("/v1/accounts/1").expect_status(200)["balance"];
    assert_eq!(balance, "999990", "the retry has paid again");
}

#[test]
#[should_panic(expected = "String(\"999980\")")]
fn known_bug_retry_of_a_successor_in_another_namespace_pays_once() {
    let (cluster, admin) = start_cluster("");
    for name in ["shop-2026", "shop-2027"] {
        let http = create_token(&cluster, name, &format!("--role pay --namespace {name}"));
        commit_payment(&http, "order-1", create_transfer(1, 2));
        cluster.run_json(&format!("token revoke {name}"));
    }
    assert_one_payment(&admin);
}

#[test]
#[should_panic(expected = "String(\"999980\")")]
fn known_bug_retry_with_another_derivation_time_pays_once() {
    let (_cluster, admin) = start_cluster("");
    for created_at in [1_700_000_000_123, 1_700_000_000_000] {
        let id = derive_id(created_at, "order-1").unwrap();
        commit_payment(&admin, &id.to_string(), create_transfer(1, 2));
    }
    assert_one_payment(&admin);
}
