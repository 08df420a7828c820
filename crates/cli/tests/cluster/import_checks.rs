//! An import equals a serial ledger that applies the file in order, and its check predicts that.

mod confirmation;
mod random_files;
mod settlement_rows;

use std::process::Stdio;

use mergeledger_types::NodeId;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};
use crate::http_client::HttpClient;

fn start_cluster() -> TestCluster {
    TestCluster::start("--nodes 1 --block-interval 50ms")
}

fn write_transfers(cluster: &TestCluster, transfers: impl IntoIterator<Item = (u64, u64, u64)>) {
    let format_row = |(id, (from, to, amount))| format!("row-{id},{from},{to},{amount},XTS\n");
    let rows: String = transfers.into_iter().enumerate().map(format_row).collect();
    cluster.write_file("payments.csv", format!("id,from,to,amount,asset\n{rows}"));
}

#[test]
fn long_chain_commits_and_scarce_funds_pay_the_first_rows() {
    let cluster = start_cluster();
    cluster.import_accounts((101..=120).map(|id| (id, 0)).chain([(100, 5), (1, 100), (2, 0)]));
    let chain = (100..120).map(|id| (id, id + 1, 5));
    write_transfers(&cluster, chain.chain([(1, 2, 50); 6]));
    let expected = [["committed"; 22].as_slice(), &["refused"; 4]].concat();

    let report = &cluster.run_json_lines("import payments payments.csv --dry-run", 3)[0];
    assert_eq!([&report["valid"], &report["predicted_refusals"][0]["line"]], [22, 24]);
    let text =
        cluster.run_text("import payments payments.csv --expected-total 400 --allow-refusals", 3);
    assert!(text.contains("line 27: account 1: will be refused as insufficient_funds"), "{text}");
    let results = cluster.read_file("payments.csv.results.csv");
    assert!(results.lines().skip(1).map(|line| line.split(',').nth(2).unwrap()).eq(expected));
    assert_eq!(cluster.export_balances()[&120], 5);
}

#[test]
fn cap_spreads_rows_over_blocks() {
    check_import_above_a_cap(&start_cluster());
}

#[test]
fn cap_spreads_rows_over_the_windows_of_early_cuts() {
    check_import_above_a_cap(&TestCluster::start("--nodes 1 --shards 2 --min-block-interval 5ms"));
}

fn check_import_above_a_cap(cluster: &TestCluster) {
    cluster.import_accounts([(1, 100), (2, 0)]);
    cluster.run_json("account update 1 --debit-cap-per-block 25");
    write_transfers(cluster, [(1, 2, 10); 10]);
    assert_eq!(
        cluster.run_json("import payments payments.csv --expected-total 100")["committed"],
        10
    );
}

/// readers-6. Each row needs its own cap window, so the import spends nearly all its time between stages.
#[test]
fn timeout_between_stages_exits_with_unknown() {
    let cluster =
        TestCluster::start("--nodes 1 --shards 2 --block-interval 1s --min-block-interval 5ms");
    cluster.import_accounts([(1, 1000), (2, 0)]);
    cluster.run_json("account update 1 --debit-cap-per-block 1");
    write_transfers(&cluster, [(1, 2, 1); 1000]);
    let arguments = "--timeout 5s import payments payments.csv --expected-total 1000";
    let import = BackgroundProcess::spawn(cluster.create_command(arguments).stdout(Stdio::piped()));
    wait_until("two rows commit", || cluster.export_balances()[&2] >= 2);
    std::thread::sleep(std::time::Duration::from_millis(200));
    cluster.signal_node(NodeId(1), Signal::STOP);
    let output = import.wait_for_output();
    cluster.signal_node(NodeId(1), Signal::CONT);

    let text = String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.status.code(), Some(4), "{text}");
    assert!(text.contains("skipped") && text.contains("Run the same command again"), "{text}");
}

/// newcomer-2.
#[test]
fn exported_account_with_held_funds_is_invalid() {
    let (origin, cluster) = (start_cluster(), start_cluster());
    origin.import_accounts([(7, 100), (8, 0)]);
    origin.run_json("hold --id hotel --from 7 --to 8 --amount 80 --expires-in-seconds 900");
    for (name, options) in [("a.csv", ""), ("a.jsonl", "--json")] {
        cluster.write_file(name, origin.run_command(&format!("export balances {options}")).stdout);
        let text = cluster.run_text(&format!("import accounts {name} --expected-total 100"), 1);
        assert!(text.contains("held: is 80, but an import creates no holds"), "{text}");
    }
    assert!(cluster.export_balances().is_empty());
    cluster.run_json("import accounts a.csv --expected-total 100 --ignore-column held");
    assert_eq!(cluster.export_balances(), [(7, 100), (8, 0)].into());
}

#[test]
fn missing_payee_and_wrong_total_use_no_id() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0)]);
    write_transfers(&cluster, [(1, 2, 10), (1, 3, 20)]);
    let text = cluster.run_text("import payments payments.csv", 1);
    assert!(text.contains("line 3: account: 3 does not exist"), "{text}");
    cluster.run_json("account create 3 --asset 1");
    let text = cluster.run_text("import payments payments.csv --expected-total 45", 1);
    assert!(text.contains("add up to 30, but the expected total is 45"), "{text}");

    let report = cluster.run_json("import payments payments.csv --expected-total 30");
    assert_eq!([&report["committed"], &report["replayed"]], [2, 0]);
    assert!(
        cluster
            .run_text("import payments payments.csv --expected-total 30", 0)
            .contains("This run paid nothing")
    );
}

#[test]
fn account_opens_atomically_under_an_id_that_lower_roles_cannot_use() {
    let cluster = start_cluster();
    let created = cluster.run_json("token create --name minter --role mint");
    let http = HttpClient::new(&cluster, 0).with_token(created["token"].as_str().unwrap());
    for step in 1..=4 {
        let route = format!("POST /v1/payments/00000000-0000-8000-8000-00000000070{step}/cancel");
        http.send_request(&route, None, json!({})).assert_problem(403, "forbidden");
    }
    cluster.write_file("a.csv", "id,asset,opening_balance,floor,debits_frozen\n7,1,-8,-100,true");
    cluster.run_json("import accounts a.csv --expected-total -8");
    let [operation] = &cluster.run_json_lines("export payments", 0)[..] else {
        panic!("expected one operation");
    };
    assert_eq!([&operation["type"], &operation["from"], &operation["amount"]], ["burn", "7", "8"]);
    assert_eq!(operation["limits"]["debits_frozen"], true);
    cluster.assert_audit_passes();
}

#[test]
fn import_that_the_first_release_began_is_completed() {
    let cluster = start_cluster();
    let id = "00000000-0000-8000-8000-000000000701";
    let creation = json!({"id": id, "type": "create_account", "account": 7, "asset": 1});
    HttpClient::new(&cluster, 0).submit_operations(&[creation]);
    cluster.write_file("a.csv", "id,asset,opening_balance,credits_frozen\n7,1,8,true");
    assert_eq!(cluster.run_json("import accounts a.csv --expected-total 8")["replayed"], 0);
    assert_eq!(cluster.run_json("import accounts a.csv --expected-total 8")["replayed"], 1);
    assert_eq!(cluster.export_balances(), [(7, 8)].into());
    assert!(cluster.run_text("mint --to 7 --amount 1", 3).contains("account_frozen"));

    cluster.write_file("a.csv", "id,asset,opening_balance\n7,1,0\n");
    assert!(cluster.run_text("import accounts a.csv", 3).contains("id_conflict"));
}

#[test]
fn row_above_the_role_is_invalid_before_any_row_is_applied() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0)]);
    cluster.write_file("p.csv", "id,kind,from,to,amount,asset\na,mint,,1,5,XTS\nb,,1,2,7,XTS\n");
    cluster.write_file("a.csv", "id,asset\n3,XTS\n");
    for (arguments, expected) in [
        ("payments p.csv --dry-run", "line 2: row: needs the role mint"),
        ("payments p.csv", "line 2: row: needs the role mint"),
        ("payments p.csv --skip-invalid", "again with another profile of the same namespace"),
        ("accounts a.csv --dry-run", "line 2: row: needs the role admin"),
    ] {
        let text = cluster.run_text(&format!("--profile pay.toml import {arguments}"), 1);
        assert!(text.contains(expected), "{text}");
    }
    assert_eq!(cluster.export_balances(), [(1, 100), (2, 0)].into());
}

#[test]
fn change_of_the_file_stops_the_later_stages() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 2000), (2, 0)]);
    cluster.run_json("account update 1 --debit-cap-per-block 1");
    write_transfers(&cluster, [(1, 2, 1); 2000]);
    let import = BackgroundProcess::spawn(
        cluster
            .create_command("import payments payments.csv --expected-total 2000")
            .stderr(Stdio::piped()),
    );
    wait_until("the first row commits", || cluster.export_balances()[&2] > 0);
    write_transfers(&cluster, [(1, 2, 1)]);

    let output = import.wait_for_output();
    assert!(get_stderr(&output).contains("the file changed"), "{output:?}");
    assert_eq!(output.status.code(), Some(1));
    assert!(cluster.export_balances()[&2] < 2000);
    assert!(cluster.read_file("payments.csv.results.csv").contains("row-1999,skipped"));
}

#[test]
fn id_that_lost_its_leading_zeros_does_not_pay_again() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0)]);
    let import_rows = |rows: &str, total: u64, expected_code| {
        cluster.write_file("p.csv", format!("id,from,to,amount,asset\n{rows}"));
        cluster.run_text(&format!("import payments p.csv --expected-total {total}"), expected_code)
    };
    import_rows("007,1,2,5,XTS\n", 5, 0);
    let text = import_rows("6,1,2,1,XTS\n7,1,2,5,XTS\n", 6, 1);
    assert!(
        text.contains("line 3: the payment \"7\" was already paid under the id \"007\""),
        "{text}"
    );
    assert_eq!(cluster.export_balances()[&2], 5);

    import_rows("07,1,2,6,XTS\n", 6, 0);
    import_rows("007,1,2,5,XTS\n7,1,2,5,XTS\n", 10, 0);
    assert_eq!(cluster.export_balances()[&2], 16);
}

#[test]
fn respelled_id_is_found_in_any_row_and_in_another_case() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 10_000), (2, 0)]);
    let import_ids = |ids: &[String], expected_code| {
        let rows = String::from_iter(ids.iter().map(|id| format!("{id},1,2,1,XTS\n")));
        cluster.write_file("p.csv", format!("id,from,to,amount,asset\n{rows}"));
        cluster.run_text(
            &format!("import payments p.csv --expected-total {}", ids.len()),
            expected_code,
        )
    };
    import_ids(
        &["05000", "INV-1", "inv-2", "Inv-3", &format!("{:0255}", 9999)].map(String::from),
        0,
    );
    let text = import_ids(&Vec::from_iter((1..=5000).map(|id| id.to_string())), 1);
    assert!(text.contains("line 5001: the payment \"5000\" was already paid"), "{text}");
    for id in ["inv-1", "Inv-2", "INV-3", "9999"] {
        assert!(import_ids(&[id.to_owned()], 1).contains("was already paid"));
    }
    assert_eq!(cluster.export_balances()[&2], 5);
}

/// Pays each ID and amount with `width` digits, and returns the check of 10,000 unpadded IDs. Its sample
/// has the odd ones and the last.
fn check_large_file_after_padded_payments(width: usize, payments: &[(u32, u32)]) -> String {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 20_000), (2, 0)]);
    for (id, amount) in payments {
        cluster.run_json(&format!(
            "pay --id {id:0width$} --from 1 --to 2 --amount {amount} --asset 1"
        ));
    }
    let rows = String::from_iter((1..=10_000).map(|id| format!("{id},1,2,1,XTS\n")));
    cluster.write_file("p.csv", format!("id,from,to,amount,asset\n{rows}"));
    get_stderr(&cluster.run_command("import payments p.csv --dry-run"))
}

#[test]
fn width_that_the_sample_finds_is_looked_up_for_all_ids() {
    let text = check_large_file_after_padded_payments(40, &[(5000, 1), (10_000, 2)]);
    assert!(text.contains("line 5001: the payment \"5000\" was already paid"), "{text}");
}

#[test]
fn padded_id_outside_the_sample_is_found() {
    for width in [6, 32] {
        let text = check_large_file_after_padded_payments(width, &[(5000, 1)]);
        assert!(text.contains("line 5001: the payment \"5000\" was already paid"), "{text}");
    }
}

#[test]
fn any_spelling_in_the_earlier_results_is_found() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 20_000), (2, 0)]);
    let write_ids = |ids: &[String]| {
        let rows = String::from_iter(ids.iter().map(|id| format!("{id},1,2,1,XTS\n")));
        cluster.write_file("p.csv", format!("id,from,to,amount,asset\n{rows}"));
    };
    write_ids(&["McDonald-1".to_owned(), "Zoë-1".to_owned(), format!("{:033}", 5000)]);
    cluster.run_json("import payments p.csv --expected-total 3");
    let numbers = Vec::from_iter((1..=10_000).map(|id| id.to_string()));
    for ids in [vec!["MCDONALD-1".to_owned()], vec!["ZOË-1".to_owned()], numbers] {
        write_ids(&ids);
        let text = cluster.run_text("import payments p.csv --dry-run", 1);
        assert!(text.contains("was already paid"), "{text}");
    }
}

/// Imports `rows` over the earlier ones. Their amounts add up to 10.
#[track_caller]
fn import_annotated_rows(cluster: &TestCluster, rows: &str, exit_code: i32) -> String {
    let header =
        "id,kind,from,to,amount,reference,memo,settled_payment_id,expires_in_seconds,asset";
    let rows = String::from_iter(rows.split('|').map(|row| format!("{row},XTS\n")));
    cluster.write_file("p.csv", format!("{header}\n{rows}"));
    cluster.run_text("import payments p.csv --expected-total 10", exit_code)
}

/// connect-1.
#[test]
fn row_that_a_spreadsheet_has_reformatted_is_not_paid_again() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 1000), (2, 0), (3, 0)]);
    cluster.run_json("pay --id order --from 1 --to 2 --amount 100");
    for (original, reformatted) in [
        ("0022,,1,2,10,1234567890123456789,0022,,", "22,,1,2,10,1234567890123450000,22,,"),
        ("inv-a,mint,,2,10,,rent,,", "INV-A,mint,,2,10,,RENT,,"),
        ("0024,hold,1,2,10,,2027-01-05,,900", "24,hold,1,2,10,,1/5/2027,,901"),
        ("0025,,1,3,6,,,,|0025,,1,2,4,,,,", "25,,1,2,4,,,,|25,,1,3,6,,,,"),
        ("0026,refund,,,10,,0026,order,", "26,refund,,,10,,26,order,"),
        ("+4915112345,,1,2,10,,,,", "4915112345,,1,2,10,,,,"),
        ("2027.10,refund,,,10,,,order,", "2027.1,refund,,,10,,,order,"),
        (
            "1234567890123456789,,1,2,4,,,,|1234567890123456790,,1,3,6,,,,",
            "1234567890123450000,,1,2,4,,,,|1234567890123450000,,1,3,6,,,,",
        ),
    ] {
        import_annotated_rows(&cluster, original, 0);
        let text = import_annotated_rows(&cluster, reformatted, 1);
        assert!(text.contains("was already paid under the id"), "{text}");
    }
}

#[test]
fn equal_payments_under_similar_numbers_are_all_paid() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 1000), (2, 0)]);
    let ids =
        "1234567890123450000 1234567890123450001 1234567890123450002 2027.1 2027.10 00e1 00e2";
    for id in ids.split(' ') {
        import_annotated_rows(&cluster, &format!("{id},,1,2,10,,,,"), 0);
    }
    assert_eq!(cluster.export_balances()[&2], 70);
}

/// Imports a payment of 10 for each of the space-separated `ids`. Returns stderr.
fn import_equal_payments(cluster: &TestCluster, ids: &str, options: &str) -> String {
    let rows = String::from_iter(ids.split(' ').map(|id| format!("{id},mint,2,10,XTS\n")));
    cluster.write_file("p.csv", format!("id,kind,to,amount,asset\n{rows}"));
    let total = 10 * ids.split(' ').filter(|id| !id.contains("E+")).count();
    let arguments = format!("import payments p.csv --expected-total {total} {options}");
    get_stderr(&cluster.run_command(&arguments))
}

/// respell-4.
#[test]
fn run_that_omits_rows_keeps_the_paid_spellings() {
    let cluster = start_cluster();
    cluster.import_accounts([(2, 0)]);
    for (prefix, results_option) in [(1, ""), (2, ""), (3, "--results r.jsonl")] {
        import_equal_payments(&cluster, &format!("{prefix}234567890123456789"), results_option);
        let texts = ["", "", "--dry-run", "--skip-invalid"].map(|option| {
            let options = format!("{results_option} {option}");
            import_equal_payments(&cluster, &format!("{prefix}.23457E+18"), &options)
        });
        import_equal_payments(&cluster, &format!("{prefix}234567890123450000"), results_option);
        assert_eq!(cluster.export_balances()[&2], 10 * prefix);
        assert!(texts.iter().all(|it| it.contains("IDs from the original file")), "{texts:?}");
    }
    import_equal_payments(&cluster, "next", "");
    assert!(!cluster.get_directory().join("p.csv.results.csv.last-submitted").exists());
}

/// respell-3.
#[test]
fn stop_at_a_rounded_number_names_the_results_files_that_cause_it() {
    let cluster = start_cluster();
    cluster.import_accounts([(2, 0)]);
    import_equal_payments(&cluster, "1000000002202709", "");
    import_equal_payments(&cluster, "1E+15", "");
    let text = import_equal_payments(&cluster, "1000000002202710", "");
    let names = ["p.csv.results.csv", "p.csv.results.csv.last-submitted"];
    assert!(text.contains("check whether the payment"), "{text}");
    assert!(text.contains(&format!("move {} to another directory", names.join(" and "))), "{text}");
    for name in names {
        std::fs::remove_file(cluster.get_directory().join(name)).unwrap();
    }
    import_equal_payments(&cluster, "1000000002202710", "");
    assert_eq!(cluster.export_balances()[&2], 20);
}

/// Imports each of `files` under one name, and returns the number of payments.
fn count_payments_of_files(files: &[&str], options: &str) -> i64 {
    let cluster = start_cluster();
    cluster.import_accounts([(2, 0)]);
    for ids in files {
        import_equal_payments(&cluster, ids, options);
    }
    cluster.export_balances()[&2] / 10
}

/// respell-3.
#[test]
#[should_panic(expected = "expected 2 payments, got 1")]
fn known_bug_new_id_to_which_a_paid_one_rounds_is_paid() {
    let count = count_payments_of_files(&["1000000002202709", "1000000002202710"], "");
    assert!(count == 2, "expected 2 payments, got {count}");
}

/// connect-1.
#[test]
#[should_panic(expected = "expected 1 payment, got 2")]
fn known_bug_reformatted_number_is_found_without_the_earlier_results() {
    let count = count_payments_of_files(&["+4915112345", "4915112345"], "--results /dev/null");
    assert!(count == 1, "expected 1 payment, got {count}");
}

/// respell-4.
/// Pays an ID of 19 digits after a run with `earlier_rows`, and requires a stop at its rounded value.
fn check_paid_spelling_after_rows(earlier_rows: &str, total: u64) {
    let cluster = start_cluster();
    cluster.import_accounts([(2, 0)]);
    let rows = format!("{earlier_rows}1.2E+18,mint,2,1,XTS\n");
    cluster.write_file("p.csv", format!("id,kind,to,amount,asset\n{rows}"));
    cluster.run_command(&format!("import payments p.csv --expected-total {total} --skip-invalid"));
    assert_eq!(cluster.export_balances()[&2], total as i64);
    import_equal_payments(&cluster, "1234567890123451234 1.2E+18", "--skip-invalid");
    import_equal_payments(&cluster, "1.2E+18", "");
    import_equal_payments(&cluster, "1234567890123450000", "");
    assert_eq!(cluster.export_balances()[&2], total as i64 + 10);
}

/// last-2.
#[test]
fn newest_paid_spelling_displaces_an_older_one_of_one_rounded_number() {
    let rows = (10..90).map(|suffix| format!("12345678901234500{suffix},mint,2,1,XTS\n"));
    check_paid_spelling_after_rows(&String::from_iter(rows), 80);
}

/// last-2.
#[test]
fn later_ids_of_one_rounded_number_do_not_displace_the_first_paid_one() {
    for amount in ["1", "x"] {
        let cluster = start_cluster();
        cluster.import_accounts([(2, 0)]);
        let rows = (100..200).map(|it| format!("1234567890123450{it},mint,2,{amount},XTS\n"));
        let rows = format!("1234567890123451234,mint,2,10,XTS\n{}", String::from_iter(rows));
        cluster.write_file("p.csv", format!("id,kind,to,amount,asset\n{rows}"));
        let total = if amount == "1" { 110 } else { 10 };
        cluster
            .run_command(&format!("import payments p.csv --expected-total {total} --skip-invalid"));
        import_equal_payments(&cluster, "1234567890123450000", "");
        assert_eq!(cluster.export_balances()[&2], total);
    }
}

/// last-3.
#[test]
fn oversized_id_hides_no_later_paid_spelling() {
    let id = "\\".repeat(40_000);
    check_paid_spelling_after_rows(&format!("a,mint,2,1,XTS\n{id},mint,2,1,XTS\n"), 1);
}

#[test]
#[should_panic(expected = "the check missed the paid spelling")]
fn known_bug_reformatted_number_is_found_in_results_with_an_added_column() {
    let cluster = start_cluster();
    cluster.import_accounts([(2, 0)]);
    import_equal_payments(&cluster, "+49", "");
    let results = cluster.read_file("p.csv.results.csv");
    cluster.write_file("p.csv.results.csv", results.replace('\n', ",remark\n"));
    let text = import_equal_payments(&cluster, "49", "");
    assert!(text.contains("was already paid"), "the check missed the paid spelling");
}

/// respell-4 and copies-2.
#[test]
fn rounded_number_is_found_after_two_runs_that_skip_it() {
    let files = ["a 1234567890123456789", "a 1.2E+18", "a 1.2E+18", "a 1234567890123450000"];
    let count = count_payments_of_files(&files, "--skip-invalid");
    assert!(count == 2, "expected 2 payments, got {count}");
}

/// copies-2 and copies-3. A kill can end the copy within a row.
#[test]
fn run_that_omits_rows_extends_an_existing_copy() {
    let cluster = start_cluster();
    cluster.import_accounts([(2, 0)]);
    import_equal_payments(&cluster, "a 1234567890123456789", "");
    import_equal_payments(&cluster, "a 1.2E+18 2234567890123456789", "--skip-invalid");
    let path = cluster.get_directory().join("p.csv.results.csv.last-submitted");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes.extend(br#"{"line":2,"i"#);
    std::fs::write(path, bytes).unwrap();
    import_equal_payments(&cluster, "a 1.2E+18 2.2E+18", "");
    for id in ["1234567890123450000", "2234567890123450000"] {
        let text = import_equal_payments(&cluster, id, "");
        assert!(text.contains("check whether the payment"), "{text}");
    }
    assert_eq!(cluster.export_balances()[&2], 30);
}

#[test]
#[should_panic(expected = "the check missed the paid spelling")]
fn known_bug_id_with_over_32_digits_outside_the_sample_is_found() {
    let text = check_large_file_after_padded_payments(33, &[(5000, 1)]);
    assert!(text.contains("was already paid"), "the check missed the paid spelling");
}

#[test]
#[should_panic(expected = "the check missed the paid spelling")]
fn known_bug_id_that_was_paid_in_mixed_case_is_found() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0)]);
    cluster.run_json("pay --id McDonald-1 --from 1 --to 2 --amount 5");
    cluster.write_file("p.csv", "id,from,to,amount,asset\nMCDONALD-1,1,2,5,XTS\n");
    let text = get_stderr(&cluster.run_command("import payments p.csv --dry-run"));
    assert!(text.contains("was already paid"), "the check missed the paid spelling");
}

#[test]
fn visibly_different_id_is_another_payment() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0)]);
    for id in ["may-alice", "june-alice"] {
        cluster.write_file("p.csv", format!("id,from,to,amount,asset\n{id},1,2,5,XTS\n"));
        assert_eq!(cluster.run_json("import payments p.csv --expected-total 5")["replayed"], 0);
    }
    assert_eq!(cluster.export_balances()[&2], 10);
}

#[test]
fn file_that_is_truncated_within_a_row_applies_nothing() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 2000), (2, 0), (23, 0)]);
    for (arguments, text) in [
        ("payments", "id,from,to,asset,amount\na,1,2,XTS,5\nb,1,2,XTS,12"),
        ("payments --skip-invalid", "id,from,to,asset,amount\na,1,2,XTS,5\nb,1,2,XTS,"),
        ("payments --expected-total 5", "id,amount,asset,from,to\na,5,XTS,1,2"),
        ("accounts", "id,asset,floor\n7,XTS"),
    ] {
        cluster.write_file("p.csv", text);
        let output = cluster.run_text(&format!("import {arguments} p.csv"), 1);
        assert!(output.contains("the file may be truncated"), "{output}");
    }
    assert_eq!(cluster.export_balances(), [(1, 2000), (2, 0), (23, 0)].into());

    cluster.write_file("p.csv", "id,from,to,asset,amount\na,1,2,XTS,1250");
    cluster.run_json("import payments p.csv --expected-total 1250");
}

#[test]
fn results_file_of_a_running_import_is_not_overwritten() {
    let cluster = start_cluster();
    cluster.write_file("a.csv", "id,asset\n3,XTS\n");
    cluster.write_file("a.csv.results.csv", "rows of the first run");
    let file = std::fs::File::open(cluster.get_directory().join("a.csv.results.csv")).unwrap();
    file.lock().unwrap();
    assert!(cluster.run_text("import accounts a.csv", 1).contains("another import is writing it"));
    assert_eq!(cluster.read_file("a.csv.results.csv"), "rows of the first run");
}
