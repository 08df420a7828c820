//! Holds and batched settlements, through HTTP, the command line, feeds, exports and statements.

use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until};
use crate::http_client::HttpClient;

const OPTIONS: &str = "--nodes 1 --shards 6 --block-interval 20ms";

#[track_caller]
pub fn assert_fields(actual: &Value, expected: Value) {
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&actual[name], value, "field {name} of {actual}");
    }
}

fn submit_operation(http: &HttpClient, operation: Value) -> Value {
    http.submit_operations(&[operation]).remove(0)
}

fn read_path(http: &HttpClient, path: &str) -> Value {
    http.get_path(&format!("/v1/{path}")).expect_status(200)
}

/// Account 7 holds 2,000 of 5,000. It pays 1,800 to 8, which pays a fee of 11 to 9 and refunds 400.
/// Returns the IDs of the hold, the capture and the refund.
pub fn run_checkout(cluster: &TestCluster) -> [Value; 3] {
    cluster.import_accounts([(7, 5000), (8, 0), (9, 0)]);
    let http = HttpClient::new(cluster, 0);
    let hold = json!({
        "id": "h", "type": "hold", "from": "7", "amount": "2000", "asset": 1, "expires_in_seconds": 900,
        "code": 3, "reference": "42",
    });
    assert_fields(&submit_operation(&http, hold), json!({"id": "h", "status": "committed"}));
    let expected = json!({"balance": "5000", "held": "2000", "available": "3000"});
    assert_fields(&read_path(&http, "accounts/7"), expected);
    let hold = read_path(&http, "payments/h");
    assert_fields(&hold, json!({"type": "hold", "remainder": "2000", "state": "open"}));

    let capture = json!({
        "key": "c", "type": "capture", "hold_id": "h", "to": "8", "amount": "1800", "release_remainder": true,
        "extra_legs": [{"from": "8", "to": "9", "amount": "11", "asset": 1}],
    });
    let result = submit_operation(&http, capture.clone());
    assert_fields(&result, json!({"key": "c", "status": "committed", "amount": "1800"}));
    let capture_id = result["settlement_id"].clone();
    let expected = json!({"settlement_id": capture_id, "replayed": true, "block": result["block"]});
    assert_fields(&submit_operation(&http, capture), expected);
    let legs = json!([{"leg": 0, "amount": "400"}]);
    let refund =
        json!({"key": "r", "type": "refund", "payment_id": capture_id, "legs": legs, "code": 0});
    let refund_id = submit_operation(&http, refund)["settlement_id"].take();
    assert_eq!([7, 8, 9].map(|account| http.get_balance(account)), [3600, 1389, 11]);
    [hold["uuid"].clone(), capture_id, refund_id]
}

/// Requires the ledger of [`run_checkout`], which returned `ids`.
pub fn assert_checkout_entries(cluster: &TestCluster, [hold, capture, refund]: &[Value; 3]) {
    let entries = read_path(&HttpClient::new(cluster, 0), "accounts/7/entries")["entries"].take();
    let expected = [
        json!({"payment_id": refund, "amount": "400", "counterparty": "8", "code": 0, "reference": "42",
               "settlement_type": "refund", "settled_payment_id": capture}),
        json!({"payment_id": capture, "amount": "-1800", "counterparty": "8", "code": 3,
               "settlement_type": "capture", "settled_payment_id": hold}),
        json!({"type": "mint", "amount": "5000", "settlement_type": null}),
    ];
    assert_eq!(entries.as_array().unwrap().len(), expected.len());
    expected.into_iter().enumerate().for_each(|(index, it)| assert_fields(&entries[index], it));
    let suffix = format!(",-1800,1,3,42,,capture,{},\n", hold.as_str().unwrap());
    assert!(cluster.run_text("account statement 7", 0).contains(&suffix));
    let payments = cluster.run_json("payment find --reference 42")["payments"].take();
    assert_eq!([0, 1, 2].map(|index| &payments[index]["id"]), [refund, capture, hold]);
}

#[test]
fn checkout_is_shown_in_lookups_feeds_exports_and_statements() {
    let cluster = TestCluster::start(&format!("{OPTIONS} --indexer"));
    let ids @ [hold, capture, refund] = &run_checkout(&cluster);
    assert_checkout_entries(&cluster, ids);
    let http = HttpClient::new(&cluster, 0);
    assert_fields(&read_path(&http, "accounts/7"), json!({"held": "0", "available": "3600"}));
    let lookup = http.send_request("POST /v1/payments/lookup", None, json!({"ids": ids}));
    let lookup = lookup.expect_status(200)["payments"].take();
    assert_fields(&lookup[0], json!({"remainder": "0", "state": "captured"}));

    let feed: Vec<Value> =
        serde_json::from_value(read_path(&http, "feed")["operations"].take()).unwrap();
    assert_eq!(feed, cluster.run_json_lines("export payments", 0));
    let create_leg = |from: &str, to: &str, amount: &str| json!({"from": from, "to": to, "amount": amount, "asset": 1});
    let expected = [
        json!({"id": hold, "type": "hold", "from": "7", "amount": "2000", "expires_at": lookup[0]["expires_at"]}),
        json!({"id": capture, "type": "transfer", "settlement_type": "capture", "settled_payment_id": hold,
               "legs": [create_leg("7", "8", "1800"), create_leg("8", "9", "11")], "released_amount": "200",
               "code": 3, "reference": "42"}),
        json!({"id": refund, "type": "transfer", "settlement_type": "refund", "settled_payment_id": capture,
               "legs": [create_leg("8", "7", "400")], "code": null, "reference": "42"}),
    ];
    for (index, fields) in expected.into_iter().enumerate() {
        assert_fields(&feed[3 + index], fields.clone());
        assert_fields(&lookup[index], fields);
    }

    let csv = cluster.run_text("export payments", 0);
    let rows = Vec::from_iter(csv.lines().map(|line| Vec::from_iter(line.split(','))));
    let get_column = |name| {
        let index = rows[0].iter().position(|column| *column == name).unwrap();
        Vec::from_iter(rows[4..].iter().map(|row| row[index]))
    };
    assert_eq!(get_column("kind"), ["hold", "transfer", "transfer", "transfer"]);
    assert_eq!(get_column("amount"), ["2000", "1800", "11", "400"]);
    assert_eq!(get_column("settlement_type"), ["", "capture", "capture", "refund"]);
    assert_eq!(
        get_column("settled_payment_id")[1..],
        [hold, hold, capture].map(|id| id.as_str().unwrap())
    );
    assert_eq!(get_column("released_amount"), ["", "200", "", ""]);
    assert_eq!(get_column("expires_at")[0], lookup[0]["expires_at"]);
    // The refund's parent has a leg of account 9, but the refund has none.
    let filtered = cluster.run_json_lines("export payments --account 9", 0);
    assert_eq!(Vec::from_iter(filtered[1..].iter().map(|row| &row["id"])), [capture]);
    cluster.assert_audit_passes();
}

#[test]
fn batch_reports_each_bad_settlement_alone_and_leaves_its_key_unused() {
    let cluster = TestCluster::start(OPTIONS);
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    cluster.run_json("hold --id h --from 1 --to 2 --amount 50 --expires-in-seconds 900");
    cluster.run_json("pay --id p --from 1 --to 2 --amount 5");
    let http = HttpClient::new(&cluster, 0);
    let capture = json!({"key": "k", "type": "capture", "hold_id": "h"});
    let hold = json!({"id": "k", "type": "hold", "from": 1, "amount": 1, "asset": 1});
    let invalid = |field| json!({"status": "invalid", "field": field});
    let refused = |reason| json!({"status": "refused", "reason": reason});
    for (base, changes, expected) in [
        (&capture, json!({"amount": 51}), refused("exceeds_payment")),
        (
            &capture,
            json!({"hold_id": "absent"}),
            json!({"status": "invalid", "reason": "payment_not_found"}),
        ),
        (&capture, json!({"type": "void", "hold_id": "p"}), refused("payment_not_settleable")),
        (&capture, json!({"to": 3}), invalid("to")),
        (&capture, json!({"leg": 1}), invalid("leg")),
        (&capture, json!({"amount": null}), invalid("amount")),
        (&capture, json!({"amount": 0}), invalid("amount")),
        (&capture, json!({"id": "k"}), invalid("id")),
        (&capture, json!({"key": ""}), invalid("key")),
        (&capture, json!({"hold_id": 7}), invalid("hold_id")),
        (&capture, json!({"type": "refund"}), invalid("hold_id")),
        (&capture, json!({"type": "void", "amount": 1}), invalid("amount")),
        (
            &capture,
            json!({"extra_legs": [{"from": 2, "to": 2, "amount": 1, "asset": 1}]}),
            invalid("to"),
        ),
        (&hold, json!({}), invalid("expires_in_seconds")),
        (&hold, json!({"type": "expiry"}), invalid("type")),
        (&hold, json!({"expires_in_seconds": 0}), invalid("expires_in_seconds")),
        (&hold, json!({"expires_in_seconds": 2_592_001}), invalid("expires_in_seconds")),
        (
            &hold,
            json!({"expires_in_seconds": 1, "expires_at": "2020-01-01"}),
            invalid("expires_at"),
        ),
        (&hold, json!({"expires_at": "soon"}), invalid("expires_at")),
        (&hold, json!({"expires_in_seconds": 1, "key": "k"}), invalid("key")),
        (&hold, json!({"expires_at": "2020-01-01"}), refused("invalid_expiry")),
    ] {
        let mut operation = base.clone();
        operation.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let result = submit_operation(&http, operation.clone());
        assert_fields(&result, json!({"key": operation["key"], "settlement_id": null}));
        assert_fields(&result, expected);
    }
    assert_fields(&submit_operation(&http, capture), json!({"amount": "50", "replayed": null}));
    let void = json!({"key": "k", "type": "void", "hold_id": "h"});
    assert_fields(&submit_operation(&http, void), refused("id_conflict"));
}

#[test]
fn single_routes_place_capture_release_and_void_a_hold() {
    let cluster = TestCluster::start(OPTIONS);
    cluster.import_accounts([(1, 100), (2, 0)]);
    let token = cluster.run_json("token create --name shop --role pay")["token"].take();
    let http = HttpClient::new(&cluster, 0).with_token(token.as_str().unwrap());
    let post_body = |path: &str, key, body: Value| {
        http.send_request(&format!("POST /v1/payments{path}"), Some(key), body)
    };
    let hold =
        json!({"type": "hold", "from": 1, "amount": 100, "asset": 1, "expires_in_seconds": 900});
    post_body("", "h", hold.clone()).expect_status(201);
    post_body("", "h", hold.clone()).expect_status(200);
    post_body("", "second", hold).assert_problem(422, "insufficient_funds");
    assert_eq!(post_body("", "v", json!({"type": "void"})).expect_status(400)["field"], "type");
    assert_eq!(post_body("/h/captures", "a", json!({})).expect_status(400)["field"], "to");

    let capture = post_body("/h/captures", "a", json!({"to": 2, "amount": 30})).expect_status(201);
    let legs = json!([{"from": "1", "to": "2", "amount": "30", "asset": 1}]);
    assert_fields(&capture, json!({"key": "a", "id": capture["settlement_id"], "legs": legs}));
    let release = post_body("/h/refunds", "b", json!({"amount": 10})).expect_status(201);
    assert_fields(&release, json!({"legs": [], "released_amount": "10"}));
    assert_fields(&read_path(&http, "payments/h"), json!({"remainder": "60", "state": "open"}));

    cluster.run_json("account freeze 1");
    let refusal = post_body("/h/captures", "c", json!({"to": 2}));
    refusal.assert_problem(422, "account_frozen");
    for status in [201, 200] {
        let void = http.send_request("POST /v1/payments/h/voids", Some("d"), "");
        assert_eq!(void.expect_status(status)["released_amount"], "60");
    }
    post_body("/h/voids", "e", json!({})).assert_problem(422, "exceeds_payment");
    let repeat = post_body("/h/captures", "c", json!({"to": 2})).expect_status(422);
    assert_fields(
        &repeat,
        json!({"code": "account_frozen", "id": refusal.body["id"], "replayed": true}),
    );

    let list = read_path(&http, "payments/h/settlements");
    assert_fields(
        &list["legs"][0],
        json!({"from": "1", "to": null, "amount": "100", "remainder": "0"}),
    );
    let rows = list["settlements"].as_array().unwrap().iter();
    let types =
        Vec::from_iter(rows.map(|row| [&row["type"], &row["settlement_type"], &row["status"]]));
    let expected = [
        ["transfer", "capture", "committed"],
        ["void", "refund", "committed"],
        ["transfer", "capture", "refused"],
        ["void", "void", "committed"],
    ];
    assert_eq!(types, expected);
    assert_fields(&read_path(&http, "accounts/1"), json!({"balance": "70", "available": "70"}));
}

#[test]
fn commands_place_and_settle_holds_and_show_an_expiry() {
    let cluster = TestCluster::start(OPTIONS);
    cluster.import_accounts([(1, 1000), (2, 0), (3, 0)]);
    cluster.run_text("hold --from 1 --amount 5", 2);
    cluster.run_text("hold --from 1 --amount 5 --expires-in-seconds 0", 2);
    cluster.run_text("hold --from 1 --amount 5 --expires-at 2020-01-01", 3);
    cluster.run_json("hold --id h --from 1 --to 2 --amount 600 --expires-in-seconds 900");
    assert_eq!(cluster.run_json("account get 1")["held"], "600");
    cluster.run_text("payment capture h --key a --to 3", 2);
    let text = cluster.run_text("payment capture h --key a --amount 200 --extra-leg 2:3:5", 0);
    assert!(
        text.contains("capture 200 (2.00 XTS) from 1 to 2\n  capture 5 (0.05 XTS) from 2 to 3"),
        "{text}"
    );
    let text = cluster.run_text("payment get h", 0);
    assert!(
        text.contains("hold 600 (6.00 XTS) from 1 to 2") && text.contains("remainder 400"),
        "{text}"
    );
    assert!(cluster.run_text("payment void h --key b", 0).contains("release 400"));
    cluster.run_text("payment void h --key c", 3);
    cluster.run_text("payment void absent --key c", 1);
    assert!(cluster.run_text("payment settlements h", 0).contains("void 400 (4.00 XTS) from 1"));

    cluster.run_json("hold --id brief --from 1 --amount 800 --expires-in-seconds 1");
    wait_until("the hold expires", || cluster.run_json("payment get brief")["state"] == "expired");
    assert!(cluster.run_text("payment capture brief --key a --to 2", 3).contains("hold_expired"));
    let mut rows = cluster.run_json_lines("export payments --account 1", 0);
    let (expiry, hold) = (rows.pop().unwrap(), rows.pop().unwrap());
    let expected = json!({
        "type": "expiry", "settlement_type": "expiry", "settled_payment_id": hold["id"], "from": "1",
        "amount": "800", "released_amount": "800", "key": null,
    });
    assert_fields(&expiry, expected);
    assert!(expiry["timestamp"].as_str() >= hold["expires_at"].as_str());
    assert_eq!(cluster.run_json("account get 1")["available"], "800");
}

#[test]
fn imported_holds_and_settlements_follow_file_order() {
    let cluster = TestCluster::start(OPTIONS);
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    cluster.run_json("account update 1 --ceiling 100 --credit-cap-per-day 40");
    let import_rows = |rows: &str, total: u64, exit_code| {
        let header =
            "id,kind,from,to,amount,asset,expires_in_seconds,settled_payment_id,release_remainder";
        cluster.write_file("rows.csv", format!("{header}\n{}\n", rows.trim().replace(' ', "")));
        let command = format!("import payments rows.csv --expected-total {total} --allow-refusals");
        let read_results = |options| {
            cluster.run_text(&format!("{command} --results results.jsonl {options}"), exit_code);
            let get_result = |line: &str| {
                let row: Value = line.parse().unwrap();
                let text = row["reason"].as_str().or(row["message"].as_str()).unwrap_or("ok");
                text.split(": ").nth(1).unwrap_or(text).to_owned()
            };
            Vec::from_iter(cluster.read_file("results.jsonl").lines().map(get_result))
        };
        let predicted = read_results("--dry-run");
        assert_eq!(read_results(""), predicted);
        predicted
    };
    let holds = "
        g,hold,1,2,60,1,900,,
        h,hold,1,,30,1,900,,
        i,hold,1,,11,1,900,,
        j,mint,,1,1,1,,,
        p,transfer,1,3,10,1,,,";
    let expected = ["ok", "ok", "insufficient_funds", "ceiling_exceeded", "ok"];
    assert_eq!(import_rows(holds, 112, 3), expected);

    let mistakes = "
        a,capture,,,1,1,,absent,
        b,capture,,3,1,1,,g,
        c,void,,,,1,,p,
        d,void,,,1,1,,g,
        e,refund,,,1,1,,i,
        f,hold,1,,1,1,,,";
    let parent = "settled_payment_id";
    let expected = [parent, "to", parent, "amount", parent, "expires_in_seconds"];
    assert_eq!(import_rows(mistakes, 0, 1), expected);

    let settlements = "
        k1,transfer,1,3,1,1,,,
        k2,capture,,,25,1,,g,
        k3,capture,,,25,1,,g,
        k4,capture,,,11,1,,g,
        k5,capture,,,4,1,,g,true
        k6,transfer,1,3,6,1,,,
        k7,mint,,1,40,1,,,
        k8,refund,,,7,1,,p,
        k9,refund,,,,1,,p,
        k10,void,,,,1,,h,
        k11,transfer,1,2,80,1,,,
        k12,capture,,3,,1,,h,";
    let mut expected = ["ok"; 12];
    (expected[0], expected[3], expected[11]) =
        ("insufficient_funds", "exceeds_payment", "exceeds_payment");
    for _ in 0..2 {
        assert_eq!(import_rows(settlements, 199, 3), expected);
        assert_eq!(Vec::from_iter(cluster.export_balances().into_values()), [0, 134, 6]);
    }
    assert_eq!(cluster.run_json("payment refund p --key k8 --amount 7")["replayed"], true);
}
