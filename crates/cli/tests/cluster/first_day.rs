//! A new engineer's first day, with the public interfaces alone.

use std::collections::BTreeMap;

use mergeledger_types::NodeId;
use serde_json::json;

use crate::files::format_accounts;
use crate::harness::{TestCluster, create_command, wait_until};
use crate::http_client::HttpClient;

#[test]
fn engineer_migrates_pays_traces_freezes_and_reconciles() {
    let cluster = TestCluster::start("");
    let http = HttpClient::new(&cluster, 0);

    // Pay over HTTP.
    for id in ["1", "2"] {
        http.send_request("POST /v1/accounts", Some(id), json!({"id": id, "asset": 1}))
            .expect_status(201);
    }
    cluster.run_text("mint --to 1 --amount 100", 0);
    let payment = json!({"from": "1", "to": "2", "amount": "40", "asset": 1});
    http.send_request("POST /v1/payments", Some("order-1"), payment).expect_status(201);

    // Migrate the wallets.
    let mut expected: BTreeMap<u64, i64> = (1000..6000).map(|id| (id, id as i64 % 97)).collect();
    cluster.write_file("wallets.csv", format_accounts(expected.clone()));
    let total = expected.values().sum::<i64>().to_string();
    assert_eq!(
        cluster.run_json("import accounts wallets.csv --dry-run")["totals"][0]["minted"],
        total
    );
    assert_eq!(cluster.export_balances().len(), 2);
    let report = cluster.run_json(&format!("import accounts wallets.csv --expected-total {total}"));
    assert_eq!(report["committed"], 5000);
    expected.extend([(1, 60), (2, 40)]);

    // Run a payroll whose first row funds the others.
    let mut payroll = "id,kind,from,to,amount,asset\nfunding,mint,,1,500000,XTS\n".to_owned();
    for employee in 1000..2000 {
        payroll += &format!("may-{employee},,1,{employee},450,XTS\nmay-{employee},,1,2,50,XTS\n");
        *expected.get_mut(&employee).unwrap() += 450;
        *expected.get_mut(&2).unwrap() += 50;
    }
    cluster.write_file("payroll.csv", payroll);
    assert_eq!(
        cluster.run_json("import payments payroll.csv --expected-total 1000000")["committed"],
        2001
    );
    assert_eq!(cluster.read_file("payroll.csv.results.csv").lines().count(), 1 + 2001);

    // Trace one salary.
    let salary = cluster.run_json("payment get may-1234");
    assert_eq!(
        (&salary["status"], &salary["legs"][0]["to"]),
        (&json!("committed"), &json!("1234"))
    );
    let history = cluster.run_json_lines("export payments --account 1234", 0);
    let types: Vec<_> =
        history.iter().map(|operation| operation["type"].as_str().unwrap()).collect();
    assert_eq!(types, ["mint", "transfer"]);
    assert_eq!((&history[1]["id"], &history[1]["block"]), (&salary["uuid"], &salary["block"]));

    // Freeze that wallet.
    cluster.run_text("account freeze 1234", 0);
    assert!(cluster.run_text("pay --from 1234 --to 2 --amount 1", 3).contains("account_frozen"));

    // Reconcile.
    assert_eq!(cluster.export_balances(), expected);
    cluster.assert_audit_passes();

    // See that a machine is down, while payments continue.
    cluster.kill_node(NodeId(3));
    wait_until("status shows the failure", || cluster.get_health()["state"] == "degraded");
    cluster.run_text("pay --from 1 --to 2 --amount 1", 0);
    assert_eq!(http.get_balance(1), 59);
}

#[test]
fn exit_codes_distinguish_results() {
    let cluster = TestCluster::start("--block-interval 50ms");
    for (arguments, expected_code, expected_text) in [
        ("account create 7 --asset XTS --floor -10 --debit-cap-per-block 50", 0, "committed"),
        ("account create 8 --asset 1", 0, "committed"),
        ("account create 8 --asset 1", 3, "account_exists"),
        ("account create 9 --asset EUR", 1, "asset list"),
        ("mint --to 7 --amount 1250", 0, "committed"),
        ("pay --from 7 --to 8 --amount 51", 3, "debit_cap_exceeded"),
        ("account update 7 --debit-cap-per-block none", 0, "committed"),
        ("pay --from 7 --to 8 --amount 51 --leg 7:8:9 --id a", 0, "a: committed"),
        ("pay --from 7 --to 8 --amount 51 --leg 7:8:9 --id a", 0, "nothing was applied again"),
        ("pay --from 7 --to 8 --amount 52 --id a", 3, "id_conflict"),
        ("burn --from 8 --amount 60", 0, "committed"),
        ("account get 7", 0, "1190 (11.90 XTS)"),
        ("account get 7 9", 1, "has the ID 9"),
        ("pay --from 7 --to 7 --amount 1", 2, "from and to must differ"),
        ("pay --from 7 --to 8 --amount 0", 2, "amount"),
        ("pay --from 7 --to 8 --amount -1", 2, "outside the range"),
        ("pay --from 7 --to 8 --amount 1.50", 2, "minor units"),
        ("pay --from 7 --to 8 --amount 9223372036854775808", 2, "amount"),
        ("pay --from 7 --to 8 --amount 340282366920938463463374607431768211456", 2, "range"),
        ("payment get a", 0, "actor admin"),
        ("payment get b", 4, "not a refusal"),
        ("payment refund b --key c", 1, "namespace"),
        ("payment cancel b", 0, "cancelled"),
        ("pay --from 7 --to 8 --amount 1 --id b", 3, "cancelled"),
        ("payment cancel a", 3, "too late"),
        ("payment get \u{1b}[2J", 4, "\\u{1b}[2J"),
    ] {
        let text = cluster.run_text(arguments, expected_code);
        assert!(text.contains(expected_text), "{arguments} printed {text}");
    }

    cluster.kill_node(NodeId(2));
    cluster.kill_node(NodeId(3));
    let payment = "pay --from 7 --to 8 --amount 1 --asset 1 --id c";
    assert_eq!(
        cluster.run_json_lines(&format!("{payment} --timeout 3s"), 4)[0]["status"],
        "unknown"
    );
    cluster.restart_nodes();
    cluster.run_text(payment, 0);
    assert_eq!(cluster.export_balances(), [(7, 1189), (8, 1)].into());

    cluster.run_json("local stop --directory .");
    cluster.run_text("account get 7 --timeout 1s", 1);
}

#[test]
fn renewal_needs_no_profile() {
    let cluster = TestCluster::start("--nodes 1 --shards 1");
    let profile = cluster.read_file("admin.toml");
    let mut command = create_command("certificate renew --deployment");
    assert!(command.arg(cluster.get_directory()).status().unwrap().success());
    assert_ne!(cluster.read_file("admin.toml"), profile);
}

#[test]
fn full_stderr_does_not_change_the_exit_code() {
    let stderr = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = create_command("--profile missing.toml status");
    assert_eq!(command.stderr(stderr).status().unwrap().code(), Some(1));
}
