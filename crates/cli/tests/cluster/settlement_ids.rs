//! Callers that choose payment IDs and keys so that the IDs of settlements collide.

use std::collections::HashMap;

use mergeledger_types::PaymentId;
use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::holds::assert_fields;
use crate::http_client::HttpClient;
use crate::scopes::{commit_payment, create_token, create_transfer, start_cluster};

/// Returns the tokens of the owner of the accounts 1 and 2, and of the owner of 3 and 4.
fn create_tenants(cluster: &TestCluster) -> [HttpClient; 2] {
    [("shop", "1-2"), ("global", "3-4")].map(|(namespace, accounts)| {
        let ranges = format!("--debit-accounts {accounts} --read-accounts {accounts}");
        create_token(cluster, namespace, &format!("--role pay {ranges} --namespace {namespace}"))
    })
}

fn refund_payment(http: &HttpClient, parent: &str, key: &str) -> Value {
    http.submit_operations(&[json!({"type": "refund", "payment_id": parent, "key": key})]).remove(0)
}

/// XXH3's inverse gives this ID the family of the ID `order-1` in the namespace `shop`.
const FOREIGN_PARENT: &str = "b0019d50-516d-ade6-6782-737bea4239b9";

/// Commits `order-1` for the first tenant, and a payment of the same family for the second.
fn commit_parents([shop, other]: &[HttpClient; 2]) {
    let parents = [
        commit_payment(shop, "order-1", create_transfer(1, 2)).parse::<PaymentId>().unwrap(),
        commit_payment(other, FOREIGN_PARENT, create_transfer(3, 4)).parse().unwrap(),
    ];
    assert_eq!(parents[0].derive_family_id(), parents[1].derive_family_id());
}

/// The key of the first tenant, and the one that XXH3's inverse gives the second for the same ID.
const COLLIDING_KEYS: [&str; 2] =
    ["0190163d-8694-739b-aea5-966c26f8ad91", "9b81be93-6e83-9739-db97-9083e96dd4df"];

/// Asserts that each tenant's refund has committed once, and that `results` have their IDs.
fn assert_separate_refunds(tenants: &[HttpClient; 2], results: [Value; 2]) {
    assert_ne!(results[0]["settlement_id"], results[1]["settlement_id"]);
    for (index, parent) in ["order-1", FOREIGN_PARENT].into_iter().enumerate() {
        let (http, key, id) =
            (&tenants[index], COLLIDING_KEYS[index], &results[index]["settlement_id"]);
        assert_fields(
            &results[index],
            json!({"status": "committed", "amount": "10", "replayed": null}),
        );
        let expected = json!({"status": "committed", "settlement_id": id, "replayed": true});
        assert_fields(&refund_payment(http, parent, key), expected);
        let request = json!({"type": "refund", "payment_id": parent, "key": key, "amount": 1});
        assert_eq!(http.submit_operations(&[request])[0]["reason"], "id_conflict");
        let list = http.get_path(&format!("/v1/payments/{parent}/settlements")).expect_status(200);
        assert_eq!(list["settlements"].as_array().unwrap().len(), 1, "{list}");
        let record = http.get_path(&format!("/v1/payments/{}", id.as_str().unwrap()));
        assert_eq!(record.expect_status(200)["legs"], list["settlements"][0]["legs"]);
    }
}

/// tenants-1
#[test]
fn key_from_an_inverted_hash_occupies_no_settlement_of_another_namespace() {
    let (cluster, _) = start_cluster("");
    let tenants @ [shop, other] = &create_tenants(&cluster);
    commit_parents(tenants);
    let foreign = refund_payment(other, FOREIGN_PARENT, COLLIDING_KEYS[1]);
    let own = refund_payment(shop, "order-1", COLLIDING_KEYS[0]);
    assert_separate_refunds(tenants, [own, foreign]);
    assert_eq!(cluster.audit_reachable_nodes("--from-block 1")["ok"], true);
}

#[test]
fn import_finds_a_settlement_whose_derived_id_is_occupied() {
    let (cluster, _) = start_cluster("");
    let tenants @ [_, other] = &create_tenants(&cluster);
    commit_parents(tenants);
    refund_payment(other, FOREIGN_PARENT, COLLIDING_KEYS[1]);
    for (name, accounts) in [("wide", "all"), ("narrow", "1-2")] {
        let options = format!("--role pay --namespace shop --read-accounts {accounts}");
        cluster.run_json(&format!("certificate issue --name {name} {options}"));
    }
    let row = format!("{},refund,,1,order-1", COLLIDING_KEYS[0]);
    cluster.write_file("p.csv", format!("id,kind,amount,asset,settled_payment_id\n{row}\n"));
    let import = "import payments p.csv --expected-total 0";
    assert_eq!(cluster.run_json(&format!("--profile wide.toml {import}"))["committed"], 1);
    for name in ["wide", "narrow"] {
        let report = cluster.run_json(&format!("--profile {name}.toml {import} --dry-run"));
        assert_eq!(report["replayed"], 1, "{report}");
    }
}

#[test]
fn concurrent_settlements_with_one_derived_id_both_commit() {
    let (cluster, _) = start_cluster("");
    let tenants @ [shop, other] = &create_tenants(&cluster);
    commit_parents(tenants);
    let results = std::thread::scope(|scope| {
        let foreign = scope.spawn(|| refund_payment(other, FOREIGN_PARENT, COLLIDING_KEYS[1]));
        [refund_payment(shop, "order-1", COLLIDING_KEYS[0]), foreign.join().unwrap()]
    });
    assert_separate_refunds(tenants, results);
}

/// Returns two IDs whose holds have the same expiry ID.
fn find_colliding_holds() -> [PaymentId; 2] {
    // XXH3 of 16 bytes multiplies their halves after an XOR with these. All IDs below have one hash.
    const MASK: u128 = 0xaf56_bc3b_0996_523a_6782_737b_ea42_39b9;
    let create_id =
        |index: u128| PaymentId(MASK ^ (index << 96 | ((1 << 31) - index) << 64 | 1 << 32));
    let mut holds = HashMap::new();
    let find_pair = |id: PaymentId| Some([holds.insert(id.derive_expiry_id(), id)?, id]);
    (0..1 << 24).map(create_id).find_map(find_pair).unwrap()
}

/// tenants-2
#[test]
fn holds_with_one_expiry_id_each_have_their_expiry() {
    let (cluster, admin) = start_cluster("");
    let holds = find_colliding_holds();
    let create_hold = |id: PaymentId| {
        json!({"id": id.to_string(), "type": "hold", "from": 1, "amount": 5, "asset": 1,
               "expires_in_seconds": 1})
    };
    for result in admin.submit_operations(&holds.map(create_hold)) {
        assert_eq!(result["status"], "committed", "{result}");
    }
    wait_until("both holds are released", || admin.get_path("/v1/accounts/1").body["held"] == "0");
    for hold in holds.map(|id| id.to_string()) {
        let list = admin.get_path(&format!("/v1/payments/{hold}/settlements")).expect_status(200);
        let expected = json!({"type": "expiry", "settled_payment_id": hold});
        assert_fields(&list["settlements"][0], expected);
    }
    assert_eq!(cluster.audit_reachable_nodes("--from-block 1")["ok"], true);
}
