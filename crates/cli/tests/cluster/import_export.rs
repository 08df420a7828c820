//! `import` and `export` against a real cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::files::format_accounts;
use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, wait_until};
use crate::interruptions::append_to_feed;

fn start_cluster() -> TestCluster {
    TestCluster::start("--nodes 1 --block-interval 50ms")
}

/// Returns the given CSV columns of each row, joined by commas. No such column may be quoted.
fn select_columns(csv: &str, columns: &[usize]) -> Vec<String> {
    let select_fields = |line: &str| {
        let fields: Vec<_> = line.split(',').collect();
        columns.iter().map(|&column| fields[column]).collect::<Vec<_>>().join(",")
    };
    csv.lines().skip(1).map(select_fields).collect()
}

#[test]
fn spreadsheet_files_give_the_result_of_the_clean_file() {
    let cluster = start_cluster();
    cluster.import_accounts([(7, 100), (8, 0)]);
    for text in [
        "\u{feff}id,asset,opening_balance\r\n7,1,100\r\n8,1,\r\n",
        "Wallets;;\n\nAsset;ID;Opening Balance\nxts;7;100\n;;\n\nXTS;8;0\n",
        "{\"id\": \"7\", \"asset\": 1, \"opening_balance\": 100}\n{\"id\": 8, \"asset\": \"XTS\"}",
    ] {
        cluster.write_file("variant", text);
        // A row is a replay only if its operations equal those of the clean file.
        let report = cluster.run_json("import accounts variant --expected-total 100");
        assert_eq!((&report["rows"], &report["replayed"]), (&json!(2), &json!(2)), "for {text:?}");
    }
}

#[test]
fn invalid_rows_name_their_line_and_stop_the_import() {
    let cluster = start_cluster();
    let rows = "1,1,5\n2,1,1.000\n3,1,1E+15\n4,2,5\n5,1,-5\n6,1,5\n7,1,1,000\n6,1,9\n";
    cluster.write_file("bad.csv", format_accounts([]) + rows);
    let text = cluster.run_text("import accounts bad.csv --dry-run", 1);
    for expected in [
        "line 3: opening_balance: \"1.000\" has a decimal or thousands separator",
        "line 4: opening_balance: \"1E+15\" is in scientific notation",
        "line 5: asset: \"2\" is not the ID or code of an asset",
        "line 6: opening_balance: -5 is outside floor 0",
        "line 7: id: \"6\" also occurs elsewhere",
        "line 8: row: has 4 fields",
        "8 rows: 1 valid, 7 invalid",
    ] {
        assert!(text.contains(expected), "expected {expected} in {text}");
    }
    assert!(cluster.run_text("import accounts bad.csv", 1).contains("Nothing was applied"));
    assert_eq!(cluster.export_balances(), [].into());
    cluster.run_text("import accounts bad.csv --skip-invalid --expected-total 5", 1);
    assert_eq!(cluster.export_balances(), [(1, 5)].into());
    let results = select_columns(&cluster.read_file("bad.csv.results.csv"), &[0, 1, 2]);
    assert_eq!((results.len(), &*results[0], &*results[7]), (8, "2,1,committed", "9,6,invalid"));

    cluster.write_file("empty.csv", format_accounts([]));
    assert!(
        cluster
            .run_text("import accounts empty.csv", 1)
            .contains("line 1: the file has a header but no rows")
    );
    assert!(
        cluster.run_text("import accounts bad.csv --results ./bad.csv", 1).contains("is the input")
    );
    assert!(cluster.read_file("bad.csv").ends_with(rows));
}

#[test]
fn edited_accounts_file_never_mints_twice() {
    let cluster = start_cluster();
    cluster.run_json("account create 4 --asset 1");
    cluster.import_accounts([(1, 100), (2, 100), (3, 100)]);
    cluster
        .write_file("edited.csv", format_accounts([(5, 7), (4, 100), (3, 0), (2, 200), (1, 100)]));
    cluster.run_text("import accounts edited.csv --expected-total 407 --allow-refusals", 3);
    let results = select_columns(&cluster.read_file("edited.csv.results.csv"), &[1, 2, 5]);
    let expected = [
        "5,committed,",
        "4,refused,account_exists",
        "3,refused,id_conflict",
        "2,refused,id_conflict",
        "1,committed,",
    ];
    assert_eq!(results, expected);
    assert_eq!(cluster.export_balances(), [(1, 100), (2, 100), (3, 100), (4, 0), (5, 7)].into());
}

#[test]
fn opening_balance_is_not_subject_to_caps_and_freezes() {
    let cluster = start_cluster();
    let header =
        "id,asset,opening_balance,floor,debit_cap_per_block,credit_cap_per_block,credits_frozen";
    cluster.write_file("limits.csv", format!("{header}\n1,1,900,,,10,TRUE\n2,1,-900,-1000,10,,\n"));
    cluster.run_json("import accounts limits.csv --expected-total 0");
    let mut accounts = select_columns(&cluster.run_text("export balances", 0), &[0, 2, 4, 6, 7, 9]);
    accounts.sort();
    assert_eq!(accounts, ["1,900,0,,10,true", "2,-900,-1000,10,,false"]);

    // The account stays frozen, so the edited row must not count as committed.
    cluster.write_file("limits.csv", format!("{header}\n1,1,900,,,,FALSE\n"));
    assert!(
        cluster
            .run_text("import accounts limits.csv --expected-total 900", 3)
            .contains("id_conflict")
    );
    cluster.assert_audit_passes();
}

#[test]
fn exported_balances_import_as_equal_accounts() {
    let source = start_cluster();
    let (min, max, max_id) = (i64::MIN, i64::MAX, u64::MAX);
    source.import_accounts([(0, 500), (max_id, max)]);
    for arguments in [
        "account update 0 --floor 100 --credit-cap-per-block 0",
        "account freeze 0",
        "account create 2 --asset 1 --floor -900",
        "burn --from 2 --amount 700",
        "account update 2 --ceiling -5 --debit-cap-per-block 3",
        &format!("account create 3 --asset 1 --floor {min} --reference {}", u128::MAX),
        &format!("burn --from 3 --amount {max}"),
        "burn --from 3 --amount 1",
    ] {
        source.run_text(arguments, 0);
    }
    let export_accounts = |cluster: &TestCluster| {
        let text = cluster.run_text("export balances", 0);
        BTreeSet::from_iter(select_columns(&text, &[0, 1, 2, 4, 5, 6, 7, 8, 9, 10]))
    };
    for format in ["csv", "jsonl"] {
        let target = start_cluster();
        target.write_file(
            "balances",
            source.run_text(&format!("export balances --format {format}"), 0),
        );
        assert_eq!(
            target.run_json("import accounts balances --expected-total -201")["committed"],
            4
        );
        assert_eq!(
            target.run_json("import accounts balances --expected-total -201")["replayed"],
            4
        );
        assert_eq!(export_accounts(&target), export_accounts(&source));
        target.assert_audit_passes();
    }
}

#[test]
fn payments_follow_file_order_and_legs_are_atomic() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 0), (2, 0), (3, 0)]);
    let rows = [
        "id,kind,from,to,amount,asset",
        "=1+1,mint,,1,100,1",
        "b,,1,2,90,1",
        "c,Transfer,2,3,80,1",
        "d,burn,3,,70,1",
        "e,,1,2,5,1",
        "e,,3,2,999,1",
        "f,,1,2,5,1",
        "f,,1,3,0,1",
        "g,,1,2,5,1",
        "g,,1,2,5,1",
    ];
    cluster.write_file("payments.csv", rows.join("\n") + "\n");
    let arguments =
        "import payments payments.csv --skip-invalid --allow-refusals --expected-total 1344";
    let report = &cluster.run_json_lines(arguments, 1)[0];
    assert_eq!([&report["committed"], &report["refused"], &report["invalid"]], [4, 2, 4]);
    assert_eq!(report["totals"][0]["transferred"], "170");
    assert_eq!(cluster.export_balances(), [(1, 10), (2, 10), (3, 10)].into());

    // The ID stays text in a spreadsheet, and is exact in JSON.
    assert_eq!(select_columns(&cluster.read_file("payments.csv.results.csv"), &[1])[0], "'=1+1");
    cluster.run_text("import payments payments.csv --dry-run --results results.jsonl", 1);
    assert!(
        cluster.read_file("results.jsonl").starts_with(r#"{"line":2,"id":"=1+1","status":"valid""#)
    );
}

#[test]
fn account_filter_omits_the_legs_of_other_accounts() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    cluster.run_json("pay --from 1 --to 2 --amount 5 --leg 1:3:7");
    let rows = select_columns(&cluster.run_text("export payments --account 2", 0), &[1, 2, 3, 4]);
    let transfers: Vec<_> = rows.iter().filter(|row| row.starts_with("transfer")).collect();
    assert_eq!(transfers, ["transfer,1,2,5"]);
    let payment = cluster.run_json_lines("export payments --account 2", 0).pop().unwrap();
    assert_eq!(
        payment["legs"],
        json!([{"leg": 0, "from": "1", "to": "2", "amount": "5", "asset": 1}])
    );
    assert_eq!(payment["omitted_leg_count"], 1);
}

#[test]
fn killed_import_resumes_to_the_counts_and_totals_of_the_file() {
    let cluster = TestCluster::start("--nodes 1");
    let expected: BTreeMap<u64, i64> = (1..=200_000).map(|id| (id * 7919, id as i64)).collect();
    cluster.write_file("wallets.csv", format_accounts(expected.clone()));
    let total: i64 = expected.values().sum();
    let arguments = format!("import accounts wallets.csv --expected-total {total}");
    let import = BackgroundProcess::spawn(&mut cluster.create_command(&arguments));
    wait_until("the import has begun", || cluster.run_command("account get 7919").status.success());
    import.send_signal(Signal::KILL);
    import.wait_for_output();

    let report = cluster.run_json(&arguments);
    assert_eq!(report["committed"], expected.len());
    assert_eq!(report["totals"][0]["minted"], total.to_string());
    assert!(cluster.export_balances() == expected);
    cluster.assert_audit_passes();
}

/// Adds up the committed operations of a JSON feed.
fn replay_feed(feed: &[Value]) -> BTreeMap<u64, i64> {
    let mut balances = BTreeMap::new();
    let parse_text = |value: &Value| value.as_str().map(|text| text.parse::<u64>().unwrap());
    for operation in feed.iter().filter(|operation| operation["status"] == "committed") {
        balances.extend(
            parse_text(&operation["account"])
                .filter(|id| !balances.contains_key(id))
                .map(|id| (id, 0)),
        );
        for leg in
            operation["legs"].as_array().map_or(std::slice::from_ref(operation), Vec::as_slice)
        {
            for (side, sign) in [("from", -1), ("to", 1)] {
                if let Some((account, amount)) =
                    parse_text(&leg[side]).zip(parse_text(&leg["amount"]))
                {
                    *balances.entry(account).or_default() += sign * amount as i64;
                }
            }
        }
    }
    balances
}

#[test]
fn exports_under_load_are_consistent_gap_free_and_resumable() {
    let cluster = TestCluster::start("");
    let mut load = RecordedLoad::start(&cluster, "peak", 20);
    let mut command = cluster.create_command("export payments --json --follow --cursor cursor");
    let output_file = File::create(cluster.get_directory().join("feed.jsonl")).unwrap();
    let mut follower = command.stdout(output_file).spawn().unwrap();
    load.wait_for_commits(2000);
    let snapshot = cluster.run_json_lines("export balances", 0);
    let snapshot_block = snapshot[0]["block"].as_u64().unwrap();
    let read_cursor =
        || cluster.read_file("cursor").lines().next().map_or(0, |line| line.parse().unwrap());
    wait_until("the follower has a cursor", || read_cursor() > 0);
    follower.kill().unwrap();
    follower.wait().unwrap();
    load.assert_promises_hold();

    let get_block = |operation: &Value| operation["block"].as_u64().unwrap();
    let (interrupted, cursor_block) = (cluster.read_file("feed.jsonl"), read_cursor());
    let complete_lines = interrupted.lines().map_while(|line| serde_json::from_str(line).ok());
    let mut feed: Vec<Value> =
        complete_lines.filter(|line| get_block(line) <= cursor_block).collect();
    append_to_feed(&cluster, "--json", 0);
    feed.extend(cluster.read_file("feed").lines().map(|line| line.parse::<Value>().unwrap()));
    assert!(feed == cluster.run_json_lines("export payments", 0), "the resumed feed differs");
    assert!(feed.is_sorted_by_key(get_block));
    let ids: BTreeSet<_> = feed.iter().map(|operation| operation["id"].as_str()).collect();
    assert_eq!(ids.len(), feed.len(), "an ID repeats");
    assert!(replay_feed(&feed) == cluster.export_balances());

    let parse_account = |account: &Value| {
        let get_text = |field: &str| account[field].as_str().unwrap();
        (get_text("id").parse().unwrap(), get_text("balance").parse().unwrap())
    };
    let prefix = cluster.run_json_lines(&format!("export payments --to-block {snapshot_block}"), 0);
    assert!(replay_feed(&prefix) == snapshot.iter().map(parse_account).collect());
}

/// The check of an import reads a window's accounts as one snapshot.
#[tokio::test]
async fn snapshot_read_may_outlast_the_readable_blocks() {
    let cluster = TestCluster::start("--nodes 1 --shards 4 --block-interval 5ms");
    let ids: Vec<_> = (0..3_000_000).map(mergeledger_types::AccountId).collect();
    let client = cluster.connect_client().await;
    let snapshot = client.read_accounts(&ids, mergeledger_client::Consistency::Current).await;
    assert_eq!(snapshot.unwrap().accounts.len(), ids.len());
}

#[test]
fn balances_in_a_pipe_do_not_depend_on_the_cluster_while_they_are_read() {
    let cluster = start_cluster();
    cluster.import_accounts((1..=50_000).map(|id| (id, 0)));
    let mut export =
        cluster.create_command("export balances").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(export.stdout.take().unwrap()).lines();
    lines.nth(1).unwrap().unwrap();
    cluster.run_json("local stop --directory .");
    assert_eq!((lines.count(), export.wait().unwrap().code()), (49_999, Some(0)));
}
