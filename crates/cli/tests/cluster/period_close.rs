//! `export balances --from-time --to-time`.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::harness::{RecordedLoad, TestCluster, get_stderr};
use crate::statements::run_json_lines;

fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_micros(time).to_string()
}

/// Folds the exported `operations` forwards from the empty ledger. Times have a fixed length.
fn fold_operations(operations: &[Value], start: &str, end: &str) -> Vec<Value> {
    let parse_number = |value: &Value| value.as_str().map(|text| text.parse::<i128>().unwrap());
    let (mut sums, mut block) = (BTreeMap::<i128, [i128; 3]>::new(), &json!(0));
    for operation in operations.iter().filter(|it| it["timestamp"].as_str().unwrap() < end) {
        block = &operation["block"];
        let kind = operation["type"].as_str().unwrap();
        if operation["status"] != "committed" || ["hold", "void", "expiry"].contains(&kind) {
            continue;
        }
        if let Some(account) = parse_number(&operation["account"]) {
            sums.entry(account).or_default();
        }
        let legs =
            operation["legs"].as_array().map_or(std::slice::from_ref(operation), Vec::as_slice);
        for (leg, (side, sign, index)) in
            legs.iter().flat_map(|leg| [(leg, ("from", -1, 1)), (leg, ("to", 1, 2))])
        {
            let Some((account, amount)) =
                parse_number(&leg[side]).zip(parse_number(&leg["amount"]))
            else {
                continue;
            };
            match operation["timestamp"].as_str().unwrap() < start {
                true => sums.get_mut(&account).unwrap()[0] += sign * amount,
                false => sums.get_mut(&account).unwrap()[index] += amount,
            }
        }
    }
    let create_row = |(id, [opening, debits, credits]): (i128, [i128; 3])| {
        json!({
            "id": id.to_string(), "asset": operations[0]["asset"],
            "opening_balance": opening.to_string(),
            "debits": debits.to_string(), "credits": credits.to_string(),
            "closing_balance": (opening - debits + credits).to_string(), "block": block,
        })
    };
    sums.into_iter().map(create_row).collect()
}

fn run_close(cluster: &TestCluster, start: &str, end: &str) -> Vec<Value> {
    let mut rows =
        run_json_lines(cluster, &format!("export balances --from-time {start} --to-time {end}"));
    rows.sort_by_key(|row| row["id"].as_str().unwrap().parse::<u64>().unwrap());
    rows
}

#[test]
fn close_beside_traffic_equals_a_fold_of_the_feed() {
    let cluster = TestCluster::start("--shards 12 --block-interval 50ms");
    let load = RecordedLoad::start(&cluster, "peak", 6);
    let start = format_time(SystemTime::now() - Duration::from_millis(300));
    let end = format_time(SystemTime::now());
    let rows = run_close(&cluster, &start, &end);
    load.wait_for_exit();
    let operations = run_json_lines(&cluster, "export payments");
    assert!(rows.len() > 2000 && rows == fold_operations(&operations, &start, &end));

    // These bounds are times of blocks. Accounts are created before, within and after the periods.
    let get_time = |index: usize| operations[index]["timestamp"].as_str().unwrap();
    let (last, now) = (operations.len() - 1, format_time(SystemTime::now()));
    for (start, end) in [
        ("2020-01-01", get_time(0)),
        ("2020-01-01", get_time(2500)),
        (get_time(1000), get_time(last / 2)),
        (get_time(last / 2), get_time(last / 2)),
        (get_time(last), &now),
        (&now, &now),
    ] {
        assert!(
            run_close(&cluster, start, end) == fold_operations(&operations, start, end),
            "{start} to {end}"
        );
    }
}

#[test]
fn close_prints_totals_and_needs_a_finished_period() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    cluster.import_accounts([(1, 100)]);
    let start = format_time(SystemTime::now());
    std::thread::sleep(Duration::from_millis(100));
    cluster.run_json("mint --to 1 --amount 30");
    let block = cluster.run_json("burn --from 1 --amount 4")["block"].take();
    let period = format!("--from-time {start} --to-time {}", format_time(SystemTime::now()));
    std::thread::sleep(Duration::from_millis(100));
    cluster.import_accounts([(2, 7)]);
    cluster.run_json("pay --from 1 --to 2 --amount 5 --asset 1");

    let output = cluster.run_command(&format!("export balances {period}"));
    let expected = format!(
        "id,asset,opening_balance,debits,credits,closing_balance,block\n1,1,100,4,30,126,{block}\n"
    );
    assert_eq!(String::from_utf8_lossy(&output.stdout), expected, "{output:?}");
    let output = cluster.run_command(&format!("--json export balances {period}"));
    let totals: Value = serde_json::from_str(get_stderr(&output).lines().last().unwrap()).unwrap();
    let expected = json!({
        "asset": 1, "account_count": 1, "opening_balance": "100", "debits": "4", "credits": "30",
        "closing_balance": "126",
    });
    assert_eq!(totals, json!({"block": block, "assets": [expected]}));

    for (arguments, expected) in [
        ("--from-time 2020-01-01 --to-time 9999-01-01", "period_not_closed"),
        ("--from-time 2020-01-02 --to-time 2020-01-01", "the period is reversed"),
        ("--from-time 2020-01-01", "--to-time"),
    ] {
        let output = cluster.run_command(&format!("export balances {arguments}"));
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        assert!(get_stderr(&output).contains(expected), "{output:?}");
    }
}

#[test]
fn commands_over_all_accounts_report_the_denial_of_a_narrow_certificate() {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    cluster
        .run_json("certificate issue --name shop --role read --read-accounts 2 --namespace shop");
    cluster.run_json("certificate issue --name writer --actions transfer");
    for (profile, arguments, expected) in [
        ("shop", "export balances --from-time 2020-01-01 --to-time 2020-01-02", "all accounts"),
        ("shop", "audit", "all accounts"),
        ("shop", "trace", "all accounts"),
        ("writer", "export balances", "the action read"),
    ] {
        let output = cluster.run_command(&format!("--profile {profile}.toml {arguments}"));
        assert!(get_stderr(&output).contains(expected), "{arguments}: {output:?}");
    }
}

#[test]
fn period_without_operations_names_the_last_block_of_any_shard() {
    let cluster = TestCluster::start("--nodes 1 --shards 12 --block-interval 20ms");
    cluster.import_accounts([(1, 100)]);
    for index in 0..4 {
        let mint = cluster.run_json(&format!("mint --id mint-{index} --to 1 --amount 5 --asset 1"));
        let now = format_time(SystemTime::now());
        assert_eq!(run_close(&cluster, &now, &now)[0]["block"], mint["block"]);
    }
}
