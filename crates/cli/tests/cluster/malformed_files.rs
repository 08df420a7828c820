//! No defect of a file commits a part of a payment, shifts a column or drops a row silently.

use crate::harness::TestCluster;

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--nodes 1 --block-interval 50ms");
    cluster.import_accounts([(1, 1000), (2, 1000), (3, 0)]);
    cluster
}

#[test]
fn leg_without_reliable_id_rejects_the_adjacent_transfers() {
    let cluster = start_cluster();
    let csv = |row: &[u8]| {
        let before = b"kind,from,to,amount,id,asset\nmint,,3,1,m,XTS\n,1,2,5,a,XTS\n,1,3,5,a,XTS\n";
        [before, row, b"\n,1,2,5,b,XTS\n,1,3,5,b,XTS\n,2,3,7,c,XTS\n"].concat()
    };
    for row in [
        &b",1,3,9,,XTS"[..],
        b",1,3,9,\xe4,XTS",
        b",1,3,9,1E+17,XTS",
        b",1,3,9,#N/A,XTS",
        b",1,3,9,000,a,XTS",
        b",1,9,b,XTS",
        b",1,3,9,,XTS\n,1,3,8,,XTS",
    ] {
        cluster.write_file("payments.csv", csv(row));
        let text =
            cluster.run_text("import payments payments.csv --skip-invalid --expected-total 8", 1);
        let expected = [(1, 1000), (2, 993), (3, 8)].into();
        assert_eq!(cluster.export_balances(), expected, "for {}", row.escape_ascii());
        assert!(text.contains("line 3: id: line 5 may be a leg of this payment"), "{text}");
    }

    let format_leg = |id, to| format!(r#"{{"id":"{id}","from":1,"to":{to},"amount":5,"asset":1}}"#);
    let [first, second, third] = [format_leg("d", 2), format_leg("e", 2), format_leg("e", 3)];
    for text in [format!("{first}{second}\n{third}"), format!("{second}\n{}", &third[..7])] {
        cluster.write_file("payments.jsonl", &text);
        let report = &cluster.run_json_lines("import payments payments.jsonl --skip-invalid", 1)[0];
        assert_eq!([&report["invalid"], &report["committed"]], [2, 0], "for {text}");
    }
}

#[test]
fn row_without_id_leaves_adjacent_mints_and_accounts_valid() {
    let cluster = start_cluster();
    cluster.write_file("accounts.csv", "id,asset\n4,XTS\n,XTS\n5,XTS\n");
    cluster.write_file("mints.csv", "id,kind,to,amount,asset\na,mint,4,6,1\n,mint,5,7,1\n");
    cluster.run_text("import accounts accounts.csv --skip-invalid", 1);
    cluster.run_text("import payments mints.csv --skip-invalid --expected-total 6", 1);
    assert_eq!(cluster.export_balances(), [(1, 1000), (2, 1000), (3, 0), (4, 6), (5, 0)].into());
}

#[test]
fn short_row_is_applied_only_if_no_column_can_have_shifted() {
    let cluster = start_cluster();
    // The row lacks `to`. With shifted columns it pays 1 unit to account 3.
    cluster.write_file("payments.csv", "id,from,to,amount,asset,code\na,1,3,1,1\n");
    let text = cluster.run_text("import payments payments.csv", 1);
    assert!(text.contains("line 2: row: has 5 fields, but the header has 6"), "{text}");
    cluster.write_file("accounts.csv", "id,asset,opening_balance,ceiling\n4,XTS,5000\n");
    cluster.run_text("import accounts accounts.csv", 1);

    cluster.write_file("payments.csv", "id,from,to,amount,asset,code\na,1,3,9,xts\n");
    cluster.run_text("import payments payments.csv --expected-total 9", 0);
    assert_eq!(cluster.export_balances(), [(1, 991), (2, 1000), (3, 9)].into());
}

#[test]
fn defect_that_affects_later_rows_stops_the_import() {
    let cluster = start_cluster();
    for (rows, expected) in [
        ("b,1,2,5,1,\"rent\nc,1,2,5,1,fee\n", "line 3: a quote is unclosed"),
        ("b,1,2,5,1,\"rent\nc,1,2,5,1,\"fee\"\n", "line 3: a quote is unclosed"),
        ("id,to,from,amount,asset,memo\nc,1,2,5,1,\n", "line 3: this header differs"),
    ] {
        let text = format!("id,from,to,amount,asset,memo\na,1,2,5,1,\n{rows}");
        cluster.write_file("payments.csv", text);
        let text =
            cluster.run_text("import payments payments.csv --skip-invalid --ignore-column memo", 1);
        assert_eq!(cluster.export_balances(), [(1, 1000), (2, 1000), (3, 0)].into(), "{rows}");
        assert!(text.contains(expected), "expected {expected} in {text}");
    }
}

#[test]
fn id_that_looks_unchanged_never_pays_twice() {
    let cluster = start_cluster();
    let format_csv = |row| format!("from,to,id,amount,asset\n{row}\n");
    for (text, expected_code) in [
        (format_csv("1,3,\"inv 1\",5,XTS"), 0),
        (format_csv("1, 3, inv 1 , 5, XTS,"), 0),
        (format_csv("1, 3, \"inv 1\", 5, XTS"), 1),
        (format_csv("1,3,inv\u{a0}1,5,XTS"), 1),
        (format_csv("1,3,\u{feff}inv 1,5,XTS"), 1),
        (r#"{"from":1,"to":3,"id":"inv 1 ","amount":5,"asset":1}"#.to_owned(), 1),
    ] {
        cluster.write_file("payments", &text);
        cluster.run_text("import payments payments --expected-total 5", expected_code);
        assert_eq!(cluster.export_balances()[&3], 5, "for {text:?}");
    }
}

#[test]
fn invalid_spelling_that_has_committed_replays_under_the_reported_uuid() {
    let cluster = start_cluster();
    let mut command = cluster.create_command("pay --from 1 --to 3 --amount 5 --id");
    assert!(command.arg("\"inv 1\"").output().unwrap().status.success());
    let format_csv = |id| format!("from,to,id,amount,asset\n1, 3, {id}, 5, XTS\n");
    cluster.write_file("payments.csv", format_csv("\"inv 1\""));
    let text = cluster.run_text("import payments payments.csv", 1);
    cluster
        .write_file("payments.csv", format_csv(&text.split_once("payment get ").unwrap().1[..36]));
    assert_eq!(cluster.run_json("import payments payments.csv --expected-total 5")["replayed"], 1);
    assert_eq!(cluster.export_balances()[&3], 5);
}

#[test]
fn row_and_its_correction_are_invalid() {
    let cluster = start_cluster();
    cluster.write_file("payments.csv", "id,from,to,amount,asset\na,1,3,50,XTS\na,1,3,55,XTS\n");
    let text = cluster.run_text("import payments payments.csv --skip-invalid", 1);
    assert!(text.contains("line 3: row: repeats this payment's leg from 1 to 3"), "{text}");
    assert_eq!(cluster.export_balances()[&3], 0);
}

#[test]
fn negative_amount_names_the_range_of_amounts() {
    let cluster = start_cluster();
    cluster.write_file("payments.csv", "id,from,to,amount,asset\na,1,3,-1,XTS\n");
    for (arguments, code) in [("import payments payments.csv", 1), ("mint --to 3 --amount -1", 2)] {
        let text = cluster.run_text(arguments, code);
        assert!(text.contains("outside the range 1 to 9223372036854775807"), "{text}");
    }
}
