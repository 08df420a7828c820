//! The routes that read many accounts or payments.

use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::http_client::HttpClient;

#[test]
fn read_token_looks_up_many_accounts_and_payments() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    cluster.import_accounts([(1, 100), (2, 0)]);
    let block = cluster.run_json("pay --from 1 --to 2 --amount 5 --id lookup")["block"].take();
    cluster.run_text("pay --from 1 --to 2 --amount 500 --id refused", 3);
    let token = cluster.run_json("token create --name reader --role read")["token"].take();
    let http = HttpClient::new(&cluster, 0).with_token(token.as_str().unwrap());
    let look_up =
        |name, body: Value| http.send_request(&format!("POST /v1/{name}/lookup"), None, body);

    let reply = look_up("accounts", json!({"ids": ["2", 9, 1], "min_block": block}));
    let reply = reply.expect_status(200);
    assert_eq!([0, 1].map(|index| &reply["accounts"][index]["balance"]), ["5", "95"]);
    assert_eq!(reply["missing"], json!(["9"]));
    let reply = look_up("accounts", json!({"ids": Vec::from_iter(0..10_000)})).expect_status(200);
    assert_eq!(reply["missing"].as_array().unwrap().len(), 9998);

    let ids = ["refused", "lookup", "refused"];
    let payments = ids.map(|id| http.get_path(&format!("/v1/payments/{id}")).expect_status(200));
    let reply = look_up("payments", json!({"ids": ["refused", "absent", "lookup", "refused"]}));
    assert_eq!(reply.expect_status(200), json!({"payments": payments, "missing": ["absent"]}));
    assert_ne!(payments[0]["timestamp"], payments[1]["timestamp"]);

    for name in ["accounts", "payments"] {
        assert_eq!(look_up(name, json!({"ids": []})).expect_status(200)["missing"], json!([]));
        look_up(name, json!({"ids": vec!["1"; 10_001]})).assert_problem(413, "request_too_large");
        let body = json!({"ids": ["1"], "min_block": 1_u64 << 50});
        look_up(name, body).assert_problem(422, "block_in_future");
        for (body, field) in [
            (json!({}), "ids"),
            (json!({"ids": ["1", ""]}), "ids[1]"),
            (json!({"ids": [], "at_block": 1}), "at_block"),
        ] {
            assert_eq!(look_up(name, body).expect_status(400)["field"], field);
        }
    }
    http.send_request("POST /v1/payments/lookup/cancel", None, "").assert_problem(403, "forbidden");
}
