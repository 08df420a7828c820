//! A command that is interrupted, repeated or resumed neither loses nor duplicates a payment.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--nodes 1 --block-interval 50ms");
    cluster.import_accounts([(1, 1000), (2, 0)]);
    cluster
}

/// Runs `export payments --cursor cursor >> feed`.
fn append_to_feed(cluster: &TestCluster) {
    let path = cluster.get_directory().join("feed");
    let file = File::options().create(true).append(true).open(path).unwrap();
    let status = cluster.create_command("export payments --cursor cursor").stdout(file).status();
    assert!(status.unwrap().success());
}

#[test]
fn resumed_export_replaces_a_truncated_row() {
    let cluster = start_cluster();
    append_to_feed(&cluster);
    cluster.run_json("pay --from 1 --to 2 --amount 125");
    let expected = cluster.run_text("export payments", 0);
    let truncated = &expected[..expected.rfind(",125,").unwrap() + ",12".len()];
    // A power loss can also leave zeros.
    cluster.write_file("feed", truncated.to_owned() + &"\0".repeat(10_000));
    append_to_feed(&cluster);
    assert!(cluster.read_file("feed") == expected, "{}", cluster.read_file("feed"));
}

#[test]
fn terminated_export_resumes_without_repeating_rows() {
    let cluster = start_cluster();
    // These rows exceed the pipe's capacity, so the signal arrives during a write.
    cluster.import_accounts((10..5000).map(|id| (id, 0)));
    let first_block = cluster.run_json_lines("export payments --account 10", 0)[0]["block"].take();
    let arguments = format!("export payments --json --from-block {first_block}");
    let mut command = cluster.create_command(&format!("{arguments} --follow --cursor cursor"));
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let (mut reader, mut feed) = (BufReader::new(follower.stdout.take().unwrap()), String::new());
    reader.read_line(&mut feed).unwrap();
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    reader.read_to_string(&mut feed).unwrap();
    let status = follower.wait().unwrap();

    feed += &cluster.run_text(&format!("{arguments} --cursor cursor"), 0);
    assert!(feed == cluster.run_text(&arguments, 0), "the resumed feed differs");
    assert!(status.success());
}

#[test]
fn cursor_is_exclusive_and_exists_before_the_first_row() {
    let cluster = start_cluster();
    let text = cluster.run_text("export payments --cursor missing/cursor", 1);
    assert!(!text.contains("committed"), "the next run would repeat these rows: {text}");

    let arguments = "export payments --account 3 --cursor cursor";
    let follower =
        BackgroundProcess::spawn(&mut cluster.create_command(&format!("{arguments} --follow")));
    wait_until("the follower has a cursor", || !cluster.read_file("cursor").is_empty());
    assert!(cluster.run_text(arguments, 1).contains("another export"));
    follower.send_signal(Signal::KILL);
    assert!(follower.wait_for_output().stdout.starts_with(b"id,kind,"));
    assert_eq!(cluster.run_text(arguments, 0), "", "the header repeats");
}

#[test]
fn cursor_after_the_current_block_is_an_error() {
    let cluster = start_cluster();
    cluster.write_file("cursor", "1000000\n");
    let text = cluster.run_text("export payments --cursor cursor", 1);
    assert!(text.contains("block 1000000, but the current block is"), "{text}");
}

#[test]
fn payment_with_unwritable_stdout_still_reports_its_outcome() {
    let cluster = start_cluster();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = cluster.create_command("pay --from 1 --to 2 --amount 5");
    let output = command.stdout(writer).output().unwrap();
    assert_eq!(cluster.export_balances(), [(1, 995), (2, 5)].into());
    assert!(output.status.success(), "a caller would pay again: {output:?}");
    assert!(get_stderr(&output).contains("committed in block"), "{output:?}");
}

#[test]
fn terminated_payment_prints_its_generated_id() {
    let cluster = TestCluster::start("--nodes 1 --block-interval 2s");
    // The signal must arrive between the submission and the outcome, so the delay grows.
    let mut delay = std::time::Duration::ZERO;
    wait_until("a terminated command exits with code 4", || {
        let mut command = cluster.create_command("--json account create 7 --asset 1");
        let process = BackgroundProcess::spawn(&mut command);
        delay += std::time::Duration::from_millis(100);
        std::thread::sleep(delay);
        process.send_signal(Signal::TERM);
        let output = process.wait_for_output();
        output.status.code() == Some(4) && output.stdout.starts_with(b"{\"id\":\"")
    });
}
