//! An import applies nothing until its total is confirmed, or while it predicts a refusal.

use std::fs::File;
use std::io::{Read, Write};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::harness::{BackgroundProcess, TestCluster};

const PAYMENTS: &str = "id,from,to,asset,amount\na,1,2,XTS,1250\na,1,23,XTS,50\n";

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--nodes 1 --shards 2 --block-interval 20ms");
    cluster.import_accounts([(1, 2000), (2, 0), (23, 0)]);
    cluster
}

#[track_caller]
fn assert_nothing_applied(cluster: &TestCluster) {
    assert_eq!(cluster.export_balances(), [(1, 2000), (2, 0), (23, 0)].into());
}

/// A command whose stdin and stderr are a pseudo-terminal, and that waits at its prompt.
struct PromptedImport {
    terminal: File,
    process: BackgroundProcess,
    question: String,
}

impl PromptedImport {
    fn start(cluster: &TestCluster, arguments: &str) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut terminal = File::from(openpt(flags).unwrap());
        unlockpt(&terminal).unwrap();
        let open_peer = || ioctl_tiocgptpeer(&terminal, flags).unwrap();
        let process = BackgroundProcess::spawn(
            cluster.create_command(arguments).stdin(open_peer()).stderr(open_peer()),
        );
        let (mut question, mut buffer) = (String::new(), [0; 4096]);
        while !question.ends_with("[y/N] ") {
            let length = terminal.read(&mut buffer).unwrap_or(0);
            assert!(length > 0, "the command ended without a prompt: {question}");
            question += &String::from_utf8_lossy(&buffer[..length]);
        }
        Self { terminal, process, question }
    }

    /// Returns the exit code.
    fn send_answer(mut self, answer: &str) -> i32 {
        self.terminal.write_all(answer.as_bytes()).unwrap();
        // The read fails with EIO once the command has closed the terminal.
        self.terminal.read_to_end(&mut Vec::new()).ok();
        self.process.wait_for_output().status.code().unwrap()
    }
}

#[test]
fn terminal_prompt_shows_the_total_and_applies_only_after_yes() {
    let cluster = start_cluster();
    cluster.write_file("p.csv", PAYMENTS);
    for answer in ["n\n", "\n", "yesterday\n", "\x04"] {
        assert_eq!(PromptedImport::start(&cluster, "import payments p.csv").send_answer(answer), 1);
    }
    assert_nothing_applied(&cluster);

    let import = PromptedImport::start(&cluster, "import payments p.csv");
    for expected in ["2 rows: 2 valid", "13.00 XTS", "The total is 1300"] {
        assert!(import.question.contains(expected), "{}", import.question);
    }
    assert_eq!(import.send_answer("y\n"), 0);
    assert_eq!(cluster.export_balances(), [(1, 700), (2, 1250), (23, 50)].into());
}

#[test]
fn change_of_the_file_or_the_ledger_during_the_prompt_applies_nothing() {
    let cluster = start_cluster();
    cluster.write_file("p.csv", PAYMENTS);
    let import = PromptedImport::start(&cluster, "import payments p.csv");
    cluster.write_file("p.csv", "id,from,to,asset,amount\na,1,23,XTS,1300\n");
    assert_eq!(import.send_answer("y\n"), 1);

    let import = PromptedImport::start(&cluster, "import payments p.csv");
    cluster.run_json("account freeze 23");
    assert_eq!(import.send_answer("y\n"), 3);
    cluster.run_text("payment get a", 4);
}

#[test]
fn terminal_prompt_confirms_a_last_value_that_the_total_does_not_cover() {
    let cluster = start_cluster();
    cluster.write_file("p.csv", "id,from,to,amount,asset,reference\r\na,1,2,700,XTS,502");
    let import = PromptedImport::start(&cluster, "import payments p.csv");
    assert!(import.question.contains("reference: \"502\""), "{}", import.question);
    assert_eq!(import.send_answer("yes\n"), 0);
    assert_eq!(cluster.run_json("payment get a")["reference"], "502");
}

#[test]
fn file_that_moves_money_needs_its_total() {
    let cluster = start_cluster();
    for (kind, text) in [
        ("payments", &PAYMENTS[..PAYMENTS.rfind("a,").unwrap()]),
        ("accounts", "id,asset,opening_balance,floor\n7,XTS,5,\n8,XTS,-5,-5\n"),
        ("accounts", "id,asset,opening_balance\n7,XTS"),
    ] {
        cluster.write_file("file.csv", text);
        cluster.run_text(&format!("import {kind} file.csv --dry-run"), 0);
        let output = cluster.run_text(&format!("import {kind} file.csv"), 1);
        assert!(output.contains("pass --expected-total"), "{output}");
    }
    assert_nothing_applied(&cluster);
    cluster.write_file("file.csv", "id,asset,opening_balance\n7,XTS,0\n8,XTS,\n");
    assert_eq!(cluster.run_json("import accounts file.csv")["committed"], 2);
}

/// readers-5.
#[test]
fn rows_without_an_amount_need_confirmation_and_count_in_the_totals() {
    let cluster = start_cluster();
    cluster.run_json("pay --id order --from 1 --to 2 --amount 300 --leg 1:23:20");
    for id in ["captured", "voided", "released"] {
        cluster.run_json(&format!(
            "hold --id {id} --from 1 --to 2 --amount 4 --expires-in-seconds 900"
        ));
    }
    let rows = [
        "a,refund,,,,XTS,order\n",
        "b,capture,,,,XTS,captured\n",
        "c,void,,,,XTS,voided\n",
        "d,refund,,,,XTS,released\n",
        "e,sweep,1,23,,XTS,\n",
    ];
    let header = "id,kind,from,to,amount,asset,settled_payment_id\n";
    for row in rows {
        cluster.write_file("p.csv", [header, row].concat());
        let text = cluster.run_text("import payments p.csv", 1);
        assert!(text.contains("pass --expected-total"), "{text}");
    }
    cluster.write_file("p.csv", header.to_owned() + &rows.concat());
    let import = PromptedImport::start(&cluster, "import payments p.csv");
    for expected in ["23.20 XTS", "4 rows have no amount", "The total is 0"] {
        assert!(import.question.contains(expected), "{}", import.question);
    }
    assert_eq!(import.send_answer("n\n"), 1);
    for options in ["--expected-total 0", "--dry-run"] {
        let report = cluster.run_json(&format!("import payments p.csv {options}"));
        assert_eq!(report["totals"][0]["transferred"], "2320");
    }
    assert_eq!(cluster.export_balances(), [(1, 0), (2, 4), (23, 1996)].into());
}

#[test]
fn no_prefix_of_a_file_is_applied_with_the_total_of_the_whole() {
    let cluster = start_cluster();
    for text in [
        PAYMENTS,
        "id,from,asset,amount,to\na,1,XTS,1300,23\n",
        "from,to,asset,amount,id\n1,2,XTS,1300,\"a\"\"b\"\n",
        "id,from,amount,asset,reference,to\na,1,1300,XTS,502,23\n",
    ] {
        for length in text.find('\n').unwrap()..text.len() - 1 {
            cluster.write_file("p.csv", &text[..length]);
            cluster.run_text("import payments p.csv --skip-invalid --expected-total 1300", 1);
        }
    }
    assert_nothing_applied(&cluster);
}

#[test]
fn final_line_break_is_optional_where_the_total_or_the_column_rules_out_a_truncation() {
    let cluster = start_cluster();
    for (kind, text) in [
        ("payments", "id,from,to,asset,amount\na,1,2,XTS,5"),
        ("payments", "id,from,to,amount,asset\nb,1,2,5,1"),
        ("payments", "id,from,to,amount,asset,reference\nc,1,2,5,1,\"502\""),
        ("payments", "id,to,amount,asset,kind\nd,2,5,1,mint"),
        ("accounts", "id,asset,opening_balance,debits_frozen\n7,1,5,1"),
    ] {
        cluster.write_file("file.csv", text);
        cluster.run_json(&format!("import {kind} file.csv --expected-total 5"));
    }
    cluster.run_json("asset create --id 12 --code XTSE --scale 2");
    for asset in ["1", "01", "xts"] {
        cluster.write_file("file.csv", format!("id,asset\n8,{asset}"));
        let output = cluster.run_text("import accounts file.csv", 1);
        assert!(output.contains("may be truncated in the column asset"), "{output}");
    }
}

#[test]
fn unverified_last_value_is_accepted_only_if_it_cannot_loosen_a_limit() {
    let cluster = start_cluster();
    for (id, (column, value, expected_code)) in (30..).zip([
        ("reference", "502", 0),
        ("floor", "-200", 0),
        ("ceiling", "900", 0),
        ("debit_cap_per_day", "9", 0),
        ("floor", "2", 1),
        ("ceiling", "-2", 1),
        ("ceiling", "", 1),
        ("reference,ceiling", "502", 1),
        ("utc_offset_seconds", "3600", 1),
    ]) {
        cluster.write_file(
            "a.csv",
            format!("id,asset,opening_balance,{column}\r\n{id},XTS,5,{value}"),
        );
        let text = cluster.run_text("import accounts a.csv --expected-total 5", expected_code);
        let warning = format!("line 2: {column}: the file ends in {value:?}");
        assert!(
            text.contains(if expected_code == 0 { &warning } else { "may be truncated" }),
            "{text}"
        );
    }
    assert_eq!(cluster.export_balances().len(), 3 + 4);
}

/// listed-11.
#[test]
#[should_panic(expected = "the truncated reference was stored")]
fn known_bug_truncated_last_reference_is_not_stored() {
    let cluster = start_cluster();
    let text = "id,from,to,amount,asset,reference\na,1,2,700,XTS,502\n";
    cluster.write_file("p.csv", &text[..text.len() - 2]);
    cluster.run_command("import payments p.csv --expected-total 700");
    assert_eq!(cluster.export_balances()[&2], 0, "the truncated reference was stored");
}

/// readers-5. The file has lost its last row, the sweep `b,sweep,1,23,,XTS`.
#[test]
#[should_panic(expected = "the file without its sweep was accepted")]
fn known_bug_expected_total_detects_a_lost_row_without_an_amount() {
    let cluster = start_cluster();
    cluster.write_file("p.csv", "id,kind,from,to,amount,asset\na,transfer,1,2,700,XTS\n");
    let output = cluster.run_command("import payments p.csv --expected-total 700");
    assert!(!output.status.success(), "the file without its sweep was accepted");
}

#[test]
fn predicted_refusal_applies_nothing_and_uses_no_id() {
    let cluster = start_cluster();
    cluster.write_file("p.csv", format!("{PAYMENTS}b,1,2,XTS,701\n"));
    let arguments = "import payments p.csv --expected-total 2001";
    let text = cluster.run_text(arguments, 3);
    assert!(text.contains("line 4: account 1: will be refused as insufficient_funds"), "{text}");
    assert!(text.contains("--allow-refusals"), "{text}");
    assert_nothing_applied(&cluster);
    let results = cluster.read_file("p.csv.results.csv");
    assert!(
        results.contains("4,b,skipped,,,,,would be refused as insufficient_funds"),
        "{results}"
    );

    cluster.run_json("mint --to 1 --amount 1");
    assert_eq!(cluster.run_json(arguments)["committed"], 3);
}
