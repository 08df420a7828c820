//! Sweeps, through HTTP, the command line, imports and restores.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use crate::backup::restore_cluster;
use crate::harness::TestCluster;
use crate::http_client::HttpClient;
use crate::ledger_content::LedgerContent;

const OPTIONS: &str = "--shards 12 --block-interval 20ms";

/// Submits the batch for each node at once. Returns the sum of their amounts.
fn submit_sweeps(cluster: &TestCluster, batches: &[Vec<Value>; 3]) -> i64 {
    let submit_batch = |node_index: usize| {
        let results = HttpClient::new(cluster, node_index).submit_operations(&batches[node_index]);
        assert!(results.iter().all(|result| result["status"] == "committed"), "{results:?}");
        results.iter().map(|it| it["amount"].as_str().unwrap().parse::<i64>().unwrap()).sum::<i64>()
    };
    std::thread::scope(|scope| {
        let threads = [0, 1, 2].map(|index| scope.spawn(move || submit_batch(index)));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    })
}

/// Each node's sweeps move account 1 to an account of their own. Half of them have a maximum.
fn create_sweeps(name: &str) -> [Vec<Value>; 3] {
    [2, 3, 4].map(|to| {
        Vec::from_iter((0..200).map(|index| {
            let id = format!("{name}-{to}-{index}");
            let mut sweep = json!({"id": id, "type": "sweep", "from": 1, "to": to, "asset": 1});
            if index % 2 == 0 {
                sweep["max_amount"] = json!(7);
            }
            sweep
        }))
    })
}

#[test]
fn concurrent_sweeps_through_all_nodes_move_the_whole_balance_once() {
    let cluster = TestCluster::start(OPTIONS);
    cluster.import_accounts([(1, 30_000), (2, 0), (3, 0), (4, 0), (5, 1 << 40), (6, 0)]);
    let http = HttpClient::new(&cluster, 0);
    let mut batches = create_sweeps("idle");
    assert_eq!((submit_sweeps(&cluster, &batches), http.get_balance(1)), (30_000, 0));
    cluster.run_json("mint --to 1 --amount 500");
    batches.rotate_left(1);
    assert_eq!((submit_sweeps(&cluster, &batches), http.get_balance(1)), (30_000, 500));

    let is_done = AtomicBool::new(false);
    let swept_amount = std::thread::scope(|scope| {
        let sweeper = scope.spawn(|| {
            let mut swept_amount = 0;
            for round in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let credits = 500 + (1 << 40) - http.get_balance(5);
                swept_amount += submit_sweeps(&cluster, &create_sweeps(&format!("busy-{round}")));
                assert!(
                    swept_amount + http.get_balance(6) >= credits,
                    "a sweep left an earlier credit"
                );
            }
            swept_amount
        });
        for round in 0..40 {
            let create_payment = |index| {
                let (from, to, amount) = if index % 2 == 0 { (5, 1, 3) } else { (1, 6, 2) };
                let id = format!("traffic-{round}-{index}");
                json!({"id": id, "type": "transfer", "from": from, "to": to, "amount": amount, "asset": 1})
            };
            let body = json!({"operations": Vec::from_iter((0..500).map(create_payment))});
            _ = HttpClient::new(&cluster, round % 3).try_send_request(
                "POST /v1/operations",
                None,
                body,
            );
        }
        is_done.store(true, Ordering::Relaxed);
        sweeper.join().unwrap()
    });
    assert!(swept_amount > 500, "no sweep ran during the traffic");
    let swept_amount = swept_amount + submit_sweeps(&cluster, &create_sweeps("last"));
    let balances = cluster.export_balances();
    assert_eq!(swept_amount, 500 + (1 << 40) - balances[&5] - balances[&6]);
    assert_eq!(
        (balances[&1], balances[&2] + balances[&3] + balances[&4]),
        (0, 30_000 + swept_amount)
    );
    cluster.assert_audit_passes();
}

#[test]
fn sweep_needs_admin_and_valid_bounds_and_is_shown_with_its_amount() {
    let cluster = TestCluster::start(&format!("--nodes 1 {OPTIONS}"));
    cluster.import_accounts([(1, 100), (2, 0)]);
    let http = HttpClient::new(&cluster, 0);
    let sweep = json!({"type": "sweep", "from": 1, "to": 2, "asset": 1});
    let token = cluster.run_text("token create --name treasury --role mint", 0);
    let minter = http.with_token(token.lines().next().unwrap());
    minter.send_request("POST /v1/payments", Some("s"), &sweep).assert_problem(403, "forbidden");
    let excess = json!((1_u64 << 63).to_string());
    for (field, value) in [
        ("keep", json!(-1)),
        ("keep", excess.clone()),
        ("max_amount", excess),
        ("max_amount", Value::Null),
        ("amount", json!(5)),
        ("to", json!(1)),
    ] {
        let mut invalid = sweep.clone();
        invalid[field] = value;
        let reply = http.send_request("POST /v1/payments", Some("s"), invalid).expect_status(400);
        assert_eq!(reply["field"], field);
    }

    let command = "sweep --id s --from 1 --to 2 --keep 30 --max-amount 80 --memo close";
    assert_eq!(cluster.run_json(command)["amount"], "70");
    assert!(cluster.run_text(command, 0).contains("with 70 minor units"));
    assert!(cluster.run_text("sweep --id s --from 1 --to 2", 3).contains("id_conflict"));
    let expected = json!({
        "type": "sweep", "from": "1", "to": "2", "amount": "70", "keep": "30", "max_amount": "80", "memo": "close",
    });
    let exported = cluster.run_json_lines("export payments --account 2", 0).pop().unwrap();
    for payment in [http.get_path("/v1/payments/s").expect_status(200), exported] {
        assert!(expected.as_object().unwrap().iter().all(|it| payment[it.0] == *it.1), "{payment}");
    }
    assert!(cluster.run_text("export payments", 0).contains(",sweep,1,2,70,1,committed,"));
    assert_eq!(cluster.run_json("sweep --from 1 --to 2 --keep 30")["amount"], "0");
}

#[test]
fn imported_sweeps_follow_file_order_and_survive_a_restore_into_other_shards() {
    let directory = TestCluster::create_directory();
    let archive = directory.get_directory().join("archive").display().to_string();
    let cluster = TestCluster::start(&format!("--nodes 1 {OPTIONS} --archive {archive}"));
    cluster.import_accounts([(1, 100), (2, 0), (3, 0), (4, 0)]);
    cluster.run_json("account update 4 --ceiling 25 --credit-cap-per-day 1");
    cluster.write_file(
        "payments.csv",
        "id,kind,from,to,amount,asset,keep,max_amount,memo\n\
         a,sweep,1,2,,1,10,,first\n\
         b,mint,,1,50,1,,,\n\
         c,sweep,2,3,,1,,60,\n\
         d,transfer,2,1,31,1,,,\"too much, by 1\"\n\
         e,sweep,3,4,,1,,,\n\
         f,burn,4,,5,1,,,\n\
         g,sweep,1,2,,1,99,,\n",
    );
    cluster.run_text("import payments payments.csv --expected-total 86 --allow-refusals", 3);
    assert_eq!(Vec::from_iter(cluster.export_balances().into_values()), [60, 30, 35, 20]);

    cluster.run_json("backup create");
    let content = LedgerContent::read(&cluster);
    let (restored, _) = restore_cluster(&archive, "--nodes 1 --shards 5 --block-interval 20ms");
    LedgerContent::read(&restored).assert_equal(&content);
    content.assert_operations_replay(&restored);
    restored.assert_audit_passes();
}
