//! Daily and monthly limits through the Rust client, the command line, HTTP, files and restores.

use std::collections::BTreeMap;
use std::time::SystemTime;

use futures_util::future::join_all;
use mergeledger_client::generate_payment_id;
use mergeledger_types::{AccountId, AssetId, Leg, NodeId, Operation, RefusalReason};
use serde_json::{Value, json};

use crate::backup::{SMALL_CLUSTER, create_backup, get_archive_path, restore_cluster};
use crate::harness::{TestCluster, wait_until};
use crate::http_client::HttpClient;

const HALF_DAY_SECONDS: u64 = 43_200;

/// Returns a UTC offset whose next midnight is `delay_seconds` away.
fn compute_offset(delay_seconds: u64) -> i64 {
    let midnight = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + delay_seconds;
    -((midnight % 86_400) as i64)
}

/// Submits one-unit debits of account 1 through all three rows at once. Counts them by refusal.
#[tokio::main]
async fn submit_debits(
    cluster: &TestCluster,
    count: usize,
) -> BTreeMap<Option<RefusalReason>, usize> {
    let clients = join_all((0..3).map(|row| cluster.connect_client_to_row(Some(row)))).await;
    let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 1, asset: AssetId(1) };
    let create_debit = |_| Operation { id: generate_payment_id(), body: leg.into() };
    let batches = clients.iter().enumerate().map(|(row, client)| {
        client.submit_batch((row..count).step_by(3).map(create_debit).collect())
    });
    let mut counts = BTreeMap::new();
    for results in join_all(batches).await {
        for result in results.iter_results() {
            let refusal = result.get_outcome().unwrap().get_refusal();
            *counts.entry(refusal.map(|refusal| refusal.reason)).or_default() += 1;
        }
    }
    counts
}

fn assert_daily_cap_is_used(cluster: &TestCluster, expected_balance: &str) {
    assert!(cluster.run_text("pay --from 1 --to 2 --amount 1", 3).contains("period_cap_exceeded"));
    let account = cluster.run_json("account get 1");
    assert_eq!([&account["debited_this_day"], &account["balance"]], ["30000", expected_balance]);
    cluster.assert_audit_passes();
}

#[test]
fn daily_cap_is_exact_through_a_race_a_restart_a_midnight_and_restores() {
    let expected_counts =
        BTreeMap::from([(None, 30_000), (Some(RefusalReason::PeriodCapExceeded), 20_000)]);
    let cluster = TestCluster::start("--shards 12 --archive archive");
    cluster.import_accounts([(1, 1_000_000), (2, 0)]);
    let offset = compute_offset(HALF_DAY_SECONDS);
    cluster.run_json(&format!(
        "account update 1 --debit-cap-per-day 30000 --utc-offset-seconds {offset}"
    ));
    assert_eq!(submit_debits(&cluster, 50_000), expected_counts);
    assert_daily_cap_is_used(&cluster, "970000");

    (1..=3).for_each(|node| cluster.kill_node(NodeId(node)));
    cluster.restart_nodes();
    assert_daily_cap_is_used(&cluster, "970000");
    create_backup(&cluster);

    // An earlier offset would end the usage's date a day later.
    let later_offset = offset + (compute_offset(10) - offset).rem_euclid(86_400);
    cluster.run_json(&format!("account update 1 --utc-offset-seconds {later_offset}"));
    assert_eq!(cluster.run_json("account get 1")["debited_this_day"], "30000");
    wait_until("midnight", || cluster.run_json("account get 1")["debited_this_day"] == "0");
    assert_eq!(submit_debits(&cluster, 50_000), expected_counts);
    cluster
        .run_json(&format!("account update 1 --debit-cap-per-day 5 --utc-offset-seconds {offset}"));
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");

    let arguments = "--nodes 1 --shards 5 --block-interval 20ms --archive archive";
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), arguments);
    assert_daily_cap_is_used(&restored, "940000");
    restored.run_json("local stop --directory .");
    restored.restart_nodes();
    assert_daily_cap_is_used(&restored, "940000");
    create_backup(&restored);
    restored.run_json("local stop --directory .");
    assert_daily_cap_is_used(
        &restore_cluster(&get_archive_path(&restored), SMALL_CLUSTER).0,
        "940000",
    );
}

#[test]
fn daily_count_is_exact_through_a_race_a_restart_and_a_restore() {
    let cluster = TestCluster::start("--shards 12 --archive archive");
    cluster.import_accounts([(1, 1_000_000), (2, 0)]);
    let offset = compute_offset(HALF_DAY_SECONDS);
    cluster.run_json(&format!(
        "account update 1 --debit-count-per-day 30000 --utc-offset-seconds {offset}"
    ));
    cluster.run_json(&format!(
        "account update 2 --credit-count-per-day 40000 --utc-offset-seconds {offset}"
    ));
    let expected_counts = [(None, 30_000), (Some(RefusalReason::PeriodCountExceeded), 20_000)];
    assert_eq!(submit_debits(&cluster, 50_000), expected_counts.into());
    let assert_count_is_used = |cluster: &TestCluster| {
        assert!(
            cluster.run_text("pay --from 1 --to 2 --amount 1", 3).contains("period_count_exceeded")
        );
        assert_eq!(cluster.run_json("account get 1")["debit_count_this_day"], 30_000);
        assert_eq!(cluster.run_json("account get 2")["credit_count_this_day"], 30_000);
        cluster.assert_audit_passes();
    };
    (1..=3).for_each(|node| cluster.kill_node(NodeId(node)));
    cluster.restart_nodes();
    assert_count_is_used(&cluster);
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");
    assert_count_is_used(&restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER).0);
}

#[test]
fn http_and_imports_set_daily_counts() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let (http, offset) = (HttpClient::new(&cluster, 0), compute_offset(HALF_DAY_SECONDS));
    let columns =
        "id,asset,opening_balance,debit_count_per_day,credit_count_per_day,utc_offset_seconds";
    cluster
        .write_file("accounts.csv", format!("{columns}\n1,1,900,2,,{offset}\n2,1,0,,7,{offset}\n"));
    cluster.run_json("import accounts accounts.csv --expected-total 900");
    cluster
        .write_file("payments.csv", "id,from,to,amount,asset\na,1,2,1,1\nb,1,2,2,1\nc,1,2,4,1\n");
    let output =
        cluster.run_text("import payments payments.csv --expected-total 7 --allow-refusals", 3);
    assert!(output.contains("period_count_exceeded"), "{output}");
    assert_eq!(cluster.export_balances(), [(1, 897), (2, 3)].into());

    let patch = json!({"debit_count_per_day": 1u64 << 32});
    let problem =
        http.send_request("PATCH /v1/accounts/2", Some("update"), patch).expect_status(400);
    assert_eq!(problem["field"], "debit_count_per_day");
    let patch = json!({"debit_count_per_day": 5, "credit_count_per_day": null});
    http.send_request("PATCH /v1/accounts/2", Some("update"), &patch).expect_status(200);
    assert_eq!(http.get_path("/v1/payments/update").body["limits"], patch);
    for (id, expected) in [(1, json!([2, 2, null])), (2, json!([5, 0, null]))] {
        let account = http.get_path(&format!("/v1/accounts/{id}")).body;
        let names = ["debit_count_per_day", "debit_count_this_day", "credit_count_this_day"];
        assert_eq!(json!(names.map(|name| &account[name])), expected);
    }
}

#[test]
fn http_sets_validates_and_shows_period_caps() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    let (http, offset) = (HttpClient::new(&cluster, 0), compute_offset(HALF_DAY_SECONDS));
    let creation =
        json!({"id": 7, "asset": 1, "credit_cap_per_month": "50", "utc_offset_seconds": offset});
    http.send_request("POST /v1/accounts", Some("creation"), &creation).expect_status(201);
    let mint_amount = |key, amount: u64| {
        let mint = json!({"type": "mint", "to": 7, "amount": amount, "asset": 1});
        http.send_request("POST /v1/payments", Some(key), mint)
    };
    mint_amount("first", 30).expect_status(201);
    mint_amount("first", 30).expect_status(200);
    mint_amount("second", 21).assert_problem(422, "period_cap_exceeded");
    let account = http.get_path("/v1/accounts/7").body;
    assert_eq!(
        [&account["credited_this_month"], &account["credited_this_day"]],
        [&json!("30"), &Value::Null]
    );
    for limits in [&account, &http.get_path("/v1/payments/creation").body["limits"]] {
        assert_eq!(
            [&limits["credit_cap_per_month"], &limits["utc_offset_seconds"]],
            [&json!("50"), &json!(offset)]
        );
    }

    for offset in [86_400, -86_400] {
        let patch = json!({"utc_offset_seconds": offset});
        let creation = json!({"id": 8, "asset": 1, "utc_offset_seconds": offset});
        for (route, body) in [("PATCH /v1/accounts/7", patch), ("POST /v1/accounts", creation)] {
            let problem = http.send_request(route, Some("update"), body).expect_status(400);
            assert_eq!(problem["field"], "utc_offset_seconds");
        }
    }
    let removal = json!({"credit_cap_per_month": null});
    http.send_request("PATCH /v1/accounts/7", Some("update"), &removal).expect_status(200);
    mint_amount("third", 21).expect_status(201);
    assert!(
        cluster.run_text("export payments --json", 0).contains(&format!("\"limits\":{removal}"))
    );
}

#[test]
fn imports_set_period_caps_and_refuse_in_file_order() {
    let (cluster, offset) = (TestCluster::start(SMALL_CLUSTER), compute_offset(HALF_DAY_SECONDS));
    let columns = "debit_cap_per_day,credit_cap_per_day,debit_cap_per_month,credit_cap_per_month,utc_offset_seconds";
    let rows =
        format!("id,asset,opening_balance,{columns}\n1,1,900,10,20,30,40,{offset}\n2,1,0,,,,,\n");
    cluster.write_file("accounts.csv", rows);
    cluster.run_json("import accounts accounts.csv --expected-total 900");
    cluster.write_file(
        "payments.csv",
        "id,from,to,amount,asset\na,1,2,6,1\nb,1,2,5,1\nc,1,2,3,1\nd,1,2,2,1\n",
    );
    let import = "import payments payments.csv --expected-total 16";
    assert!(cluster.run_text(import, 3).contains("period_cap_exceeded"));
    assert_eq!(cluster.export_balances(), [(1, 900), (2, 0)].into());
    cluster.run_text(&format!("{import} --allow-refusals"), 3);

    let balances = cluster.run_text("export balances", 0);
    assert!(balances.contains(&format!(",{columns},debited_this_day,")), "{balances}");
    assert!(balances.contains(&format!(",10,20,30,40,{offset},9,0,9,0,,,,,0,891\n")), "{balances}");
    for format in ["csv", "jsonl"] {
        let copy = TestCluster::start(SMALL_CLUSTER);
        copy.write_file(
            "balances",
            cluster.run_text(&format!("export balances --format {format}"), 0),
        );
        copy.run_json("import accounts balances --expected-total 900");
        assert!(
            copy.run_text("export balances", 0)
                .contains(&format!(",10,20,30,40,{offset},0,0,0,0,,,,,0,891\n"))
        );
    }
}

/// independent-3
#[test]
fn refund_neither_uses_nor_restores_period_limits() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.import_accounts([(1, 100), (2, 0)]);
    let offset = compute_offset(HALF_DAY_SECONDS);
    let caps = "--debit-cap-per-day 100 --credit-cap-per-day 30";
    cluster.run_json(&format!("account update 1 {caps} --utc-offset-seconds {offset}"));
    cluster.run_json("account update 2 --debit-count-per-day 0 --debit-cap-per-month 0");
    cluster.run_json("pay --id order --from 1 --to 2 --amount 100");
    for arguments in ["--key first --amount 20", "--key remainder"] {
        cluster.run_json(&format!("payment refund order {arguments}"));
        let account = cluster.run_json("account get 1");
        let usage = [&account["debited_this_day"], &account["credited_this_day"]];
        assert_eq!(usage, ["100", "0"], "the refund has changed the period usage");
    }
    assert_eq!(cluster.export_balances(), [(1, 100), (2, 0)].into());
}

#[test]
fn release_after_a_restore_restores_only_the_amount_of_a_counted_hold() {
    let cluster = TestCluster::start("--shards 12 --archive archive");
    cluster.import_accounts([(1, 1000), (2, 0)]);
    let place_hold = |id: &str, amount: u64| {
        cluster.run_json(&format!(
            "hold --id {id} --from 1 --amount {amount} --expires-in-seconds 3600"
        ))
    };
    place_hold("uncounted", 500);
    let (limits, offset) =
        ("--debit-cap-per-day 300 --debit-count-per-day 9", compute_offset(HALF_DAY_SECONDS));
    cluster.run_json(&format!("account update 1 {limits} --utc-offset-seconds {offset}"));
    place_hold("captured", 200);
    place_hold("voided", 100);
    cluster
        .run_json("payment capture captured --key capture --to 2 --amount 150 --release-remainder");
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");

    let restored = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER).0;
    let assert_account = |held: &str, available: &str, debited: &str| {
        let account = restored.run_json("account get 1");
        let names = ["balance", "held", "available", "debited_this_day", "debit_count_this_day"];
        assert_eq!(
            json!(names.map(|name| &account[name])),
            json!(["850", held, available, debited, 2])
        );
        assert_eq!(restored.run_json("audit")["assets"][0]["held_sum"], held);
    };
    assert_account("600", "250", "250");
    restored.run_json("payment void uncounted --key void");
    assert_account("100", "750", "250");
    restored.run_json("payment void voided --key void");
    assert_account("0", "850", "150");
}
