//! A settlement's row is not applied again after its `id` was respelled, or another column was edited.

use rustix::process::Signal;

use super::start_cluster;
use crate::harness::{BackgroundProcess, TestCluster, wait_until};

/// Account 1 has paid `order-1` and `order-2` to account 2, and holds `hold-1` and `hold-2` for it.
fn commit_parents(cluster: &TestCluster, options: &str) {
    for number in [1, 2] {
        let leg = "--from 1 --to 2 --amount 1000";
        cluster.run_json(&format!("{options} pay --id order-{number} {leg}"));
        cluster
            .run_json(&format!("{options} hold --id hold-{number} {leg} --expires-in-seconds 900"));
    }
}

fn start_with_parents() -> TestCluster {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 10_000), (2, 0)]);
    commit_parents(&cluster, "");
    cluster
}

/// The amounts of `rows` must add up to 40.
#[track_caller]
fn import_rows(cluster: &TestCluster, rows: &str, options: &str, exit_code: i32) -> String {
    cluster
        .write_file("p.csv", format!("id,kind,from,to,amount,asset,settled_payment_id\n{rows}\n"));
    cluster.run_text(&format!("import payments p.csv --expected-total 40 {options}"), exit_code)
}

/// readers-1.
#[test]
fn respelled_key_is_not_applied_again() {
    let cluster = start_with_parents();
    cluster.run_json("certificate issue --name shop --role pay --namespace shop");
    commit_parents(&cluster, "--profile shop.toml");
    for options in ["", "--profile shop.toml"] {
        for (key, respelled_key, fields) in [
            ("000417", "417", "refund,,,40,XTS,order-1"),
            ("CLEARING-A", "clearing-a", "capture,,,40,XTS,hold-1"),
        ] {
            import_rows(&cluster, &format!("{key},{fields}"), options, 0);
            let text = import_rows(&cluster, &format!("{key},{fields}"), options, 0);
            assert!(text.contains("This run paid nothing"), "{text}");
            let text = import_rows(&cluster, &format!("{respelled_key},{fields}"), options, 1);
            assert!(text.contains(&format!("was already paid under the id {key:?}")), "{text}");
        }
        import_rows(&cluster, "417,refund,,,40,XTS,order-2", options, 0);
    }
    assert_eq!(cluster.export_balances()[&2], 2 * 1960);
}

/// runbooks-1.
#[test]
fn row_with_an_edited_kind_parent_or_asset_is_not_applied_again() {
    let cluster = start_with_parents();
    cluster.run_json("asset create --id 2 --code EUR --scale 2");
    let applied = "an earlier run has applied the id";
    for (row, edited_row, expected) in [
        ("a,refund,,,40,XTS,order-1", "a,refund,,,40,XTS,order-2", applied),
        ("+b,capture,,,40,XTS,hold-1", "+b,capture,,,40,XTS,hold-2", applied),
        ("c,refund,,,40,XTS,order-1", "c,transfer,2,1,40,XTS,", applied),
        ("d,transfer,2,1,40,XTS,", "d,refund,,,40,XTS,order-1", "already paid with another kind"),
        ("e,refund,,,40,XTS,order-1", "e,refund,,,40,EUR,order-1", "asset: differs"),
    ] {
        import_rows(&cluster, row, "", 0);
        let balances = cluster.export_balances();
        // A run that applies nothing rewrites the results file.
        import_rows(&cluster, &format!("{row}\nx,transfer,1,99,1,XTS,"), "", 1);
        for options in ["--dry-run", "", "--allow-refusals --results other.jsonl"] {
            let text = import_rows(&cluster, edited_row, options, 1);
            assert!(text.contains(expected), "{text}");
        }
        assert_eq!(cluster.export_balances(), balances);
    }
    import_rows(&cluster, "f,refund,,,40,XTS,order-1", "--results other.jsonl", 0);
    import_rows(&cluster, "f,refund,,,40,XTS,order-2", "--results other.jsonl", 1);
    import_rows(&cluster, "order-2,refund,,,40,XTS,order-2", "", 0);
}

/// senders-1.
#[test]
fn edited_row_is_not_applied_again_after_results_without_its_block() {
    let cluster = start_with_parents();
    let header = "line,id,status,block,replayed,reason,account,message\n";
    // The results of an interrupted run, and of one that timed out.
    for (id, results) in [("a", ""), ("b", "2,b,unknown,,,,,\n")] {
        import_rows(&cluster, &format!("{id},refund,,,40,XTS,order-1"), "", 0);
        cluster.write_file("p.csv.results.csv", format!("{header}{results}"));
        for fields in ["refund,,,40,XTS,order-2", "transfer,2,1,40,XTS,"] {
            let text = import_rows(&cluster, &format!("{id},{fields}"), "", 1);
            assert!(text.contains("an earlier run has applied the id"), "{text}");
        }
    }
    let (row, edited_row) = ("c,refund,,,40,XTS,order-1", "c,refund,,,40,XTS,order-2");
    import_rows(&cluster, row, "", 0);
    let log = cluster.read_file("p.csv.results.csv.settlements");
    import_rows(&cluster, row, "", 0);
    assert_eq!(cluster.read_file("p.csv.results.csv.settlements"), log);
    import_rows(&cluster, &format!("{row}\n{edited_row}"), "", 1);
    import_rows(&cluster, edited_row, "", 1);
    assert_eq!(cluster.export_balances()[&2], 2000 - 3 * 40);
}

const RESTRICTED_PROFILE: &str = "--profile payroll.toml";

/// [`RESTRICTED_PROFILE`] is in the namespace `global`, and can read only account 1 of the accounts 1 to 4.
fn start_with_read_ranges() -> TestCluster {
    let cluster = start_with_parents();
    cluster.import_accounts([(3, 1000), (4, 0)]);
    cluster.run_json(
        "certificate issue --name payroll --role pay --namespace global \
         --debit-accounts 1-4 --read-accounts 1",
    );
    cluster
}

/// sheets-1.
#[test]
fn row_whose_commit_would_be_unreadable_stops_the_import() {
    let cluster = start_with_read_ranges();
    let balances = cluster.export_balances();
    for row in ["21,transfer,3,4,40,XTS,", "22,capture,,4,40,XTS,order-1"] {
        let options = format!("{RESTRICTED_PROFILE} --skip-invalid --allow-refusals");
        let text = import_rows(&cluster, row, &options, 1);
        assert!(text.contains("outside the credential's ranges"), "{text}");
    }
    assert_eq!(cluster.export_balances(), balances);
}

/// sheets-1.
#[test]
fn respelled_payment_with_an_unreadable_leg_is_not_applied_again() {
    let cluster = start_with_read_ranges();
    let format_rows = |id| format!("{id},transfer,1,2,35,XTS,\n{id},transfer,3,4,5,XTS,");
    import_rows(&cluster, &format_rows("0032"), RESTRICTED_PROFILE, 0);
    let text = import_rows(&cluster, &format_rows("32"), RESTRICTED_PROFILE, 1);
    assert!(text.contains("was already paid under the id \"0032\""), "{text}");
}

/// sheets-1.
#[test]
fn edited_row_whose_original_is_unreadable_is_not_applied_again() {
    let cluster = start_with_read_ranges();
    cluster.run_json("pay --id order-3 --from 3 --to 4 --amount 100");
    // Only the results list `a`, and only the settlement log lists `b` and `c`.
    for (id, fields, options) in [
        ("a", "transfer,3,4,40,XTS,", ""),
        ("b", "refund,,,40,XTS,order-3", "--results /dev/null"),
        ("c", "capture,,4,40,XTS,order-2", "--results /dev/null"),
    ] {
        import_rows(&cluster, &format!("{id},{fields}"), options, 0);
        let edited_row = format!("{id},refund,,,40,XTS,order-1");
        let text = import_rows(&cluster, &edited_row, RESTRICTED_PROFILE, 1);
        assert!(text.contains("read ranges can hide that record"), "{text}");
    }
    // A readable payment can be the key of its own refund, and an unstored refusal can be corrected.
    import_rows(&cluster, "d,transfer,1,2,40,XTS,", RESTRICTED_PROFILE, 0);
    import_rows(&cluster, "d,refund,,,40,XTS,d", RESTRICTED_PROFILE, 0);
    let options = format!("{RESTRICTED_PROFILE} --allow-refusals");
    import_rows(&cluster, "e,refund,,,40,XTS,d", &options, 3);
    import_rows(&cluster, "e,refund,,,40,XTS,order-1", RESTRICTED_PROFILE, 0);
}

/// connect-7.
#[test]
fn edited_row_of_a_namespace_is_not_applied_again_if_its_first_parent_is_unreadable() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0), (3, 100), (4, 0)]);
    for (name, accounts) in [("wide", "1-4"), ("narrow", "3-4")] {
        cluster.run_json(&format!(
            "certificate issue --name {name} --role pay --namespace shop --read-accounts {accounts}"
        ));
    }
    cluster.run_json("certificate issue --name bank --role pay --namespace bank");
    let [original, edited] = [(1, 2), (3, 4)].map(|(from, to)| {
        let leg = format!("--from {from} --to {to} --amount 100");
        cluster.run_json(&format!("--profile bank.toml pay --id order-{from} {leg}"));
        let parent = cluster.run_json(&format!("--profile bank.toml payment get order-{from}"));
        format!("a,refund,,,40,XTS,{}", parent["uuid"].as_str().unwrap())
    });
    import_rows(&cluster, &original, "--profile wide.toml --results /dev/null", 0);
    let text = import_rows(&cluster, &edited, "--profile narrow.toml", 1);
    assert!(text.contains("read ranges can hide that record"), "{text}");
    assert!(text.contains("use a profile of the same namespace"), "{text}");
}

/// respell-5.
#[test]
#[should_panic(expected = "read ranges can hide that record")]
fn known_bug_settlement_log_of_another_namespace_does_not_stop_the_import() {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 100), (2, 0), (3, 100), (4, 0)]);
    for (from, to) in [(1, 2), (3, 4)] {
        cluster.run_json(&format!(
            "certificate issue --name shop{to} --role pay --namespace shop{to} --read-accounts {from}-{to}"
        ));
        let profile = format!("--profile shop{to}.toml");
        cluster.run_json(&format!("{profile} pay --id order --from {from} --to {to} --amount 100"));
        import_rows(&cluster, "a,refund,,,40,XTS,order", &profile, 0);
    }
}

/// Derives the same settlement ID for `order-1` as the key `007`.
const COLLIDING_KEY: &str = "1f67b3b7-a4a4-4073-f4ed-2ba35eea370c";

/// Account 1 has paid `order-1` with two legs. A refund of its leg to account 2 occupies the ID of `007`.
fn start_with_occupied_id() -> TestCluster {
    let cluster = start_cluster();
    cluster.import_accounts([(1, 1000), (2, 0), (3, 0)]);
    cluster.write_file(
        "setup.csv",
        "id,from,to,amount,asset\norder-1,1,2,400,XTS\norder-1,1,3,600,XTS\n",
    );
    cluster.run_json("import payments setup.csv --expected-total 1000");
    import_refund(&cluster, &format!("{COLLIDING_KEY},1,0"), "--expected-total 1", 0);
    cluster
}

/// `fields` has the `id`, `amount` and `leg` of a refund of `order-1`.
#[track_caller]
fn import_refund(cluster: &TestCluster, fields: &str, options: &str, exit_code: i32) -> String {
    let header = "id,amount,leg,kind,asset,settled_payment_id";
    cluster.write_file("p.csv", format!("{header}\n{fields},refund,XTS,order-1\n"));
    cluster.run_text(&format!("import payments p.csv {options}"), exit_code)
}

/// keys-2.
#[test]
fn respelled_key_with_a_reassigned_id_is_not_applied_again() {
    let cluster = start_with_occupied_id();
    import_refund(&cluster, "007,40,1", "--expected-total 40", 0);
    // This profile cannot read the record that occupies the derived ID.
    cluster.run_json(
        "certificate issue --name seller --role pay --namespace global --read-accounts 3",
    );
    for profile in ["", "--profile seller.toml"] {
        let text = import_refund(&cluster, "7,40,1", &format!("--expected-total 40 {profile}"), 1);
        assert!(text.contains("was already paid under the id \"007\""), "{text}");
    }
}

/// keys-3.
#[test]
fn total_has_every_leg_of_a_refund_with_a_reassigned_id() {
    let text = import_refund(&start_with_occupied_id(), "007,,", "--expected-total 0", 0);
    assert!(text.contains("9.99 XTS"), "{text}");
}

/// senders-2.
#[test]
fn ledger_wide_id_is_invalid_as_the_id_of_a_namespaces_row() {
    let cluster = start_with_parents();
    cluster.run_json("certificate issue --name shop --role pay --namespace shop");
    let row = "ledger:0190163d-8694-739b-aea5-966c26f8ad91,transfer,2,1,40,XTS,";
    let text = import_rows(&cluster, row, "--profile shop.toml", 1);
    assert!(text.contains("ledger-wide ID"), "{text}");
    assert_eq!(cluster.export_balances()[&2], 2000);
    import_rows(&cluster, row, "", 0);
}

#[test]
fn results_of_another_ledger_stop_no_import() {
    let (rehearsal, cluster) = (start_with_parents(), start_with_parents());
    import_rows(&rehearsal, "a,refund,,,40,XTS,order-1", "", 0);
    // The ledger has the block that these results name.
    let block = rehearsal.run_json("mint --to 1 --amount 1")["block"].as_u64();
    while cluster.run_json("mint --to 1 --amount 1")["block"].as_u64() < block {}
    cluster.write_file("p.csv.results.csv", rehearsal.read_file("p.csv.results.csv"));
    import_rows(&cluster, "a,refund,,,40,XTS,order-1", "", 0);
    assert_eq!(cluster.export_balances()[&2], 1960);
}

/// Kills an import of the rows `r0` to `r499`, each with `fields`. A cap delays the last row for 100 s,
/// but the run leaves no evidence that it was not sent.
fn start_with_killed_import(fields: &str) -> TestCluster {
    let cluster = TestCluster::start("--nodes 1");
    cluster.import_accounts([(1, 10_000), (2, 0)]);
    commit_parents(&cluster, "");
    cluster.run_json("account update 2 --debit-cap-per-block 1");
    let rows = String::from_iter((0..500).map(|id| format!("r{id},{fields}\n")));
    cluster.write_file("p.csv", format!("id,kind,from,to,amount,asset,settled_payment_id\n{rows}"));
    let mut command = cluster.create_command("import payments p.csv --expected-total 500");
    let import = BackgroundProcess::spawn(&mut command);
    wait_until("the first row commits", || cluster.export_balances()[&2] < 2000);
    import.send_signal(Signal::KILL);
    import.wait_for_output();
    cluster.run_json("account update 2 --debit-cap-per-block none");
    cluster
}

/// senders-1.
#[test]
fn edited_row_is_not_applied_while_its_first_submission_is_undecided() {
    let cluster = start_with_killed_import("refund,,,1,XTS,order-1");
    let edited_row = "r499,refund,,,40,XTS,order-2";
    let text = import_rows(&cluster, edited_row, "", 1);
    assert!(text.contains("that settlement can still commit"), "{text}");
    // A stored refusal resolves the row.
    cluster.run_json("account freeze 1");
    import_rows(&cluster, "r499,refund,,,40,XTS,order-1", "--allow-refusals", 3);
    cluster.run_json("account unfreeze 1");
    import_rows(&cluster, edited_row, "", 0);
}

#[test]
fn undecided_row_can_be_edited_once_its_own_amount_exceeds_the_payment() {
    let cluster = start_with_killed_import("refund,,,1,XTS,order-1");
    cluster.run_json("payment refund order-1 --key all");
    let (original_rows, edited_row) = (cluster.read_file("p.csv"), "r499,refund,,,40,XTS,order-2");
    // The refusal of 40 does not show that the killed run's amount of 1 exceeds the remainder.
    import_rows(&cluster, "r499,refund,,,40,XTS,order-1", "--allow-refusals", 3);
    let text = import_rows(&cluster, edited_row, "", 1);
    assert!(text.contains("that settlement can still commit"), "{text}");
    cluster.write_file("p.csv", original_rows);
    cluster.run_text("import payments p.csv --expected-total 500 --allow-refusals", 3);
    import_rows(&cluster, edited_row, "", 0);
}

#[test]
#[should_panic(expected = "the edited row was paid")]
fn known_bug_undecided_transfer_that_is_edited_into_a_refund_is_not_applied() {
    let cluster = start_with_killed_import("transfer,2,1,1,XTS,");
    let rows = cluster.read_file("p.csv");
    let header = rows.lines().next().unwrap();
    cluster.write_file("p.csv", format!("{header}\nr499,refund,,,1,XTS,order-1\n"));
    let output = cluster.run_command("import payments p.csv --expected-total 1");
    assert!(!output.status.success(), "the edited row was paid");
}

#[test]
fn row_whose_refusal_was_not_stored_can_be_corrected() {
    let cluster = start_with_parents();
    cluster.run_json("payment refund order-1 --key all");
    import_rows(&cluster, "a,refund,,,40,XTS,order-1", "--allow-refusals", 3);
    import_rows(&cluster, "a,refund,,,40,XTS,order-2", "", 0);
}

/// runbooks-1.
#[test]
fn edited_row_is_found_whatever_results_file_each_run_has() {
    let cluster = start_with_parents();
    for (id, first_path) in [("a", "/dev/null"), ("b", "first.csv")] {
        let options = format!("--results {first_path}");
        import_rows(&cluster, &format!("{id},refund,,,40,XTS,order-1"), &options, 0);
        let row = format!("{id},refund,,,40,XTS,order-2");
        let text = import_rows(&cluster, &row, "--results second.csv", 1);
        assert!(text.contains("an earlier run has applied the id"), "{text}");
    }
}

#[test]
#[should_panic(expected = "the edited row was paid again")]
fn known_bug_row_with_an_edited_parent_is_found_without_its_results_file() {
    let cluster = start_with_parents();
    import_rows(&cluster, "a,refund,,,40,XTS,order-1", "", 0);
    cluster.write_file("copy.csv", cluster.read_file("p.csv").replace("order-1", "order-2"));
    cluster.run_command("import payments copy.csv --expected-total 40");
    assert_eq!(cluster.export_balances()[&2], 1960, "the edited row was paid again");
}
