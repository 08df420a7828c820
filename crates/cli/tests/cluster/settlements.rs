//! Refunds, releases and captures over HTTP and the command line.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use mergeledger_types::NodeId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backup::{SMALL_CLUSTER, extract_fixture, get_archive_path, restore_cluster};
use crate::gateway_process::GatewayProcess;
use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::holds::assert_fields;
use crate::http_client::{HttpClient, HttpReply};

/// Returns the route and the body of a request. The hold's leg `i` has the payer `1 + i`, and is
/// captured to `11 + i`. Distinct values of `number` give distinct requests.
fn create_request(hold_index: usize, number: usize) -> (String, Value) {
    let (leg, amount) = (number / 4 % 2, 100 + number);
    let (route, body) = match number % 4 {
        0 => ("refunds", json!({"legs": [{"leg": 0, "amount": amount}, {"leg": 1, "amount": 7}]})),
        1 if number == 21 => ("refunds", json!({})),
        1 => ("refunds", json!({"legs": [{"leg": leg, "amount": 3 * amount}]})),
        _ => {
            let release = number > 20;
            (
                "captures",
                json!({"to": 11 + leg, "leg": leg, "amount": amount, "release_remainder": release}),
            )
        }
    };
    (format!("POST /v1/payments/hold-{hold_index}/{route}"), body)
}

/// The first timeouts are shorter than a block, so those attempts race with their own retries.
fn send_until_decided(
    gateways: &[HttpClient],
    first_index: usize,
    key: &str,
    (route, body): (String, Value),
) -> HttpReply {
    let (deadline, mut timeout) = (Instant::now() + TIMEOUT, Duration::from_millis(20));
    for gateway in gateways.iter().cycle().skip(first_index) {
        match gateway.with_timeout(timeout).try_send_request(&route, Some(key), &body) {
            Ok(reply) if reply.status != 503 => return reply,
            result => assert!(Instant::now() < deadline, "{result:?}"),
        }
        timeout = (2 * timeout).min(Duration::from_secs(5));
    }
    unreachable!("gateways is not empty")
}

#[test]
fn racing_settlements_exceed_no_leg_while_gateways_and_nodes_are_killed() {
    const HOLD_COUNT: usize = 6;
    const CALLER_COUNT: usize = 12;
    const ROUND_COUNT: usize = 3;
    let cluster = TestCluster::start("--shards 6 --block-interval 50ms");
    // The holding account 9 has other customers' money, so its floor prevents nothing.
    cluster.import_accounts([(1, 6000), (2, 6000), (9, 1_000_000), (11, 0), (12, 0)]);
    for index in 0..HOLD_COUNT {
        cluster.run_json(&format!(
            "pay --from 1 --to 9 --amount 1000 --leg 2:9:1000 --id hold-{index}"
        ));
    }
    let processes = [(); 2].map(|()| GatewayProcess::start(&cluster, ""));
    let mut gateways = Vec::from([0, 1, 2].map(|index| HttpClient::new(&cluster, index)));
    gateways.extend(processes.iter().map(|process| process.http.clone()));
    let (replies, leader) = (Mutex::new(Vec::new()), cluster.find_leader());
    // Three callers share each key. Two of them send the same request.
    let run_caller = |caller: usize, hold_indices: [usize; 3]| {
        for hold_index in hold_indices {
            for key in (0..ROUND_COUNT).map(|round| (round * CALLER_COUNT + caller) / 3) {
                let number = 2 * key + caller % 3 / 2;
                let request = create_request(hold_index, number);
                let reply = send_until_decided(&gateways, caller, &key.to_string(), request);
                replies.lock().unwrap().push(((hold_index, key), number, reply));
            }
        }
    };
    let phases = [([0, 1, 2], leader), ([3, 4, 5], NodeId(leader.0 % 3 + 1))];
    for ((hold_indices, node), gateway) in phases.into_iter().zip(&processes) {
        thread::scope(|scope| {
            let reply_count = replies.lock().unwrap().len();
            for caller in 0..CALLER_COUNT {
                scope.spawn(move || run_caller(caller, hold_indices));
            }
            wait_until("a caller has a reply", || replies.lock().unwrap().len() > reply_count);
            gateway.process.send_signal(Signal::KILL);
            cluster.kill_node(node);
        });
        cluster.restart_nodes();
    }

    let replies = replies.into_inner().unwrap();
    let mut commits = BTreeMap::new();
    for (key, number, reply) in replies.iter().filter(|entry| entry.2.status < 300) {
        let commit = (number, &reply.body["id"], &reply.body["block"], &reply.body["legs"]);
        assert_eq!(*commits.entry(key).or_insert(commit), commit);
    }
    let mut conflict_count = 0;
    for (key, number, reply) in replies.iter().filter(|entry| entry.2.status >= 300) {
        let Some(commit) = commits.get(key) else {
            reply.assert_problem(422, "exceeds_payment");
            continue;
        };
        assert_ne!(commit.0, number, "{reply:?}");
        let request = create_request(key.0, *number);
        send_until_decided(&gateways, 0, &key.1.to_string(), request)
            .assert_problem(422, "id_conflict");
        conflict_count += 1;
    }
    assert!(conflict_count >= commits.len() && commits.len() < replies.len() / 3);
    let mut balances = BTreeMap::from([(1, 0), (2, 0), (9, 1_012_000), (11, 0), (12, 0)]);
    let mut remainders = [[1000; 2]; HOLD_COUNT];
    for ((hold_index, _), (_, _, _, legs)) in commits {
        for leg in legs.as_array().unwrap() {
            let [to, amount] =
                ["to", "amount"].map(|name| leg[name].as_str().unwrap().parse::<i64>().unwrap());
            remainders[*hold_index][to as usize % 10 - 1] -= amount;
            *balances.get_mut(&(to as u64)).unwrap() += amount;
            *balances.get_mut(&9).unwrap() -= amount;
        }
    }
    assert_eq!(cluster.export_balances(), balances);
    for (index, expected) in remainders.iter().enumerate() {
        let state = cluster.run_json(&format!("payment settlements hold-{index}"));
        assert_eq!(
            [0, 1].map(|leg| state["legs"][leg]["remainder"].clone()),
            expected.map(|amount| amount.to_string())
        );
    }
    cluster.assert_audit_passes();
}

#[test]
fn only_a_valid_request_for_a_committed_transfer_is_settled() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 50ms");
    cluster.import_accounts([(1, 1000), (2, 0), (3, 0), (9, 1_000_000)]);
    cluster.run_text("pay --from 1 --to 9 --amount 2000 --id refused", 3);
    cluster.run_json("payment cancel cancelled");
    cluster.run_json("mint --to 9 --amount 1 --id mint");
    cluster.run_json("pay --from 1 --to 2 --amount 1000 --leg 2:3:30 --id order --code 1");
    let (http, balances) = (HttpClient::new(&cluster, 0), cluster.export_balances());
    let post_body = |path: &str, body| {
        http.send_request(&format!("POST /v1/payments/{path}"), Some("key"), body)
    };
    for (id, status, code, exit_code) in [
        ("refused", 422, "payment_not_settleable", 3),
        ("cancelled", 422, "payment_not_settleable", 3),
        ("mint", 422, "payment_not_settleable", 3),
        ("unknown", 404, "payment_not_found", 1),
    ] {
        post_body(&format!("{id}/refunds"), json!({})).assert_problem(status, code);
        post_body(&format!("{id}/captures"), json!({"to": 2})).assert_problem(status, code);
        http.get_path(&format!("/v1/payments/{id}/settlements")).assert_problem(status, code);
        cluster.run_text(&format!("payment refund {id} --key key"), exit_code);
    }
    for (route, body, field) in [
        ("refunds", json!({"amount": 5}), "leg"),
        ("refunds", json!({"amount": null}), "amount"),
        ("refunds", json!({"amuont": 5}), "amuont"),
        ("refunds", json!({"legs": []}), "legs"),
        ("refunds", json!({"legs": [{"leg": 0}], "amount": 5}), "legs"),
        ("refunds", json!({"legs": [{"leg": 0}, {"leg": 0}]}), "leg"),
        ("refunds", json!({"legs": [{"leg": 2}]}), "leg"),
        ("refunds", json!({"legs": [{"leg": 0, "amount": 0}]}), "amount"),
        ("refunds", json!({"legs": [{"leg": 0, "amuont": 1}]}), "amuont"),
        ("captures", json!({"leg": 0, "to": 2}), "to"),
        ("captures", json!({"leg": 0, "to": 9, "amount": -1}), "amount"),
    ] {
        assert_eq!(post_body(&format!("order/{route}"), body).expect_status(400)["field"], field);
    }
    let route = "POST /v1/payments/order/refunds";
    http.send_request(route, None, "{}").assert_problem(400, "invalid_request");
    let token = cluster.run_json("token create --name reader --role read")["token"].take();
    let reader = http.with_token(token.as_str().unwrap());
    reader.send_request(route, Some("key"), "{}").assert_problem(403, "forbidden");
    assert_eq!(cluster.export_balances(), balances);

    let refund = cluster.run_json("payment refund order --key key --leg 0:500 --leg 1:15");
    let body = json!({"legs": [{"leg": 0, "amount": "500"}, {"leg": 1, "amount": 15}]});
    assert_eq!(post_body("order/refunds", body).expect_status(200)["id"], refund["id"]);
    let text = cluster.run_text("payment capture order --key a --to 9 --leg 1 --amount 16", 3);
    assert!(text.contains("amount 16 exceeds the remainder 15 of leg 1"), "{text}");
    http.send_request(route, Some("b"), r#"{"legs": [{"leg": 0}]}"#)
        .assert_problem(422, "insufficient_funds");
    http.send_request(route, Some("c"), "").expect_status(201);
    assert_eq!([1, 2, 3].map(|account| http.get_balance(account)), [1000, 0, 0]);
}

#[test]
fn payment_is_not_settled_before_its_outcome() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 1s");
    cluster.import_accounts([(1, 1000), (9, 1_000_000)]);
    let (http, mut attempts) = (HttpClient::new(&cluster, 0), 0..);
    wait_until("a refund arrives while its payment waits for a block", || {
        let id = format!("hold-{}", attempts.next().unwrap());
        let body = json!({"from": 1, "to": 9, "amount": 1000, "asset": 1});
        let send_refund =
            || http.send_request(&format!("POST /v1/payments/{id}/refunds"), Some("a"), "");
        thread::scope(|scope| {
            let payment = scope.spawn(|| http.send_request("POST /v1/payments", Some(&id), body));
            let (mut reply, mut rejection_count) = (send_refund(), 0);
            while reply.status == 404 {
                (reply, rejection_count) = (send_refund(), rejection_count + 1);
            }
            let payment_block = payment.join().unwrap().expect_status(201)["block"].as_u64();
            assert!(reply.expect_status(201)["block"].as_u64() > payment_block);
            // A rejection takes a block, so the refund shared one with its payment.
            rejection_count > 0
        })
    });
    assert_eq!(http.get_balance(1), 1000);
}

#[test]
fn payment_and_settlements_are_read_from_the_archive() {
    let cluster = TestCluster::start(
        "--shards 1 --block-interval 50ms --archive archive --local-history-mib 1",
    );
    let [payer, payee] = [900_000_001, 900_000_002];
    cluster.import_accounts([(payer, 1000), (payee, 5000)]);
    cluster.run_json(&format!("pay --from {payer} --to {payee} --amount 1000 --id order"));
    let first_refund = cluster.run_json("payment refund order --key a --amount 400");
    cluster.run_json("bench --quiet --accounts 2000 --rate 40k --duration 4s");
    cluster.run_json("local stop --directory .");
    cluster.restart_nodes();
    cluster.run_json("backup create");
    wait_until("every node has deleted history", || {
        cluster.get_node_statuses().iter().all(|status| status.counters.deleted_history_bytes > 0)
    });

    let [path, moved_path] = ["archive", "moved"].map(|name| cluster.get_directory().join(name));
    std::fs::rename(&path, &moved_path).unwrap();
    cluster.run_text("payment refund order --key b --timeout 2s", 4);
    std::fs::rename(&moved_path, &path).unwrap();
    assert_eq!(
        cluster.run_json("payment refund order --key a --amount 400")["id"],
        first_refund["id"]
    );
    assert_eq!(cluster.run_json("payment refund order --key b")["legs"][0]["amount"], "600");
}

/// The fixture has the payment `order` of 30, and its refund of 10 under the key `first`.
#[test]
fn batch_returns_the_stored_id_of_a_settlement_of_an_earlier_release() {
    let fixture = extract_fixture("release-0.4.0.tar.xz");
    let (cluster, _) = restore_cluster(&get_archive_path(&fixture), SMALL_CLUSTER);
    let http = HttpClient::new(&cluster, 0);
    let list = http.get_path("/v1/payments/order/settlements").expect_status(200);
    assert_eq!(list["legs"][0]["remainder"], "20");
    let old_id = list["settlements"][0]["id"].as_str().unwrap();
    let old_refund = http.get_path(&format!("/v1/payments/{old_id}")).expect_status(200);
    assert_eq!(old_refund["settled_payment_id"], http.get_path("/v1/payments/order").body["uuid"]);

    let create_refund = |key: &str, amount| json!({"key": key, "type": "refund", "payment_id": "order", "amount": amount});
    let mut refunds = Vec::from_iter((0..30).map(|key| create_refund(&key.to_string(), 1)));
    refunds.push(create_refund("first", 10));
    let mut results = http.submit_operations(&refunds);
    let expected =
        json!({"key": "first", "settlement_id": old_id, "replayed": true, "amount": "10"});
    assert_fields(&results.pop().unwrap(), expected);
    let count_results = |field, value| results.iter().filter(|it| it[field] == value).count();
    assert_eq!(count_results("status", "committed"), 20, "{results:?}");
    assert_eq!(count_results("reason", "exceeds_payment"), 10, "{results:?}");
}
