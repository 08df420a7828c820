//! A command that is interrupted, repeated or resumed neither loses nor duplicates a payment.

use std::fs::File;
use std::process::Command;

use mergeledger_types::NodeId;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start("--nodes 1 --block-interval 50ms");
    cluster.import_accounts([(1, 1000), (2, 0)]);
    cluster
}

/// Creates `export payments --cursor cursor OPTIONS >> feed`.
fn create_feed_command(cluster: &TestCluster, options: &str) -> Command {
    let path = cluster.get_directory().join("feed");
    let mut command = cluster.create_command(&format!("export payments --cursor cursor {options}"));
    command.stdout(File::options().create(true).append(true).open(path).unwrap());
    command
}

/// Requires the exit code, and returns stderr.
#[track_caller]
pub fn append_to_feed(cluster: &TestCluster, options: &str, expected_code: i32) -> String {
    let output = create_feed_command(cluster, options).output().unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    get_stderr(&output)
}

#[test]
fn resumed_export_replaces_a_truncated_row() {
    let cluster = start_cluster();
    append_to_feed(&cluster, "", 0);
    cluster.run_json("pay --from 1 --to 2 --amount 125");
    let expected = cluster.run_text("export payments", 0);
    let truncated = &expected[..expected.rfind(",125,").unwrap() + ",12".len()];
    // A power loss can also leave zeros.
    cluster.write_file("feed", truncated.to_owned() + &"\0".repeat(10_000));
    append_to_feed(&cluster, "", 0);
    assert!(cluster.read_file("feed") == expected, "{}", cluster.read_file("feed"));
}

#[test]
fn resumed_export_skips_only_the_rows_that_its_output_has() {
    let cluster = start_cluster();
    append_to_feed(&cluster, "", 0);
    let (cursor, prefix) = (cluster.read_file("cursor"), cluster.read_file("feed"));
    for amount in [124, 125] {
        cluster.run_json(&format!("pay --from 1 --to 2 --amount {amount}"));
    }
    let complete = cluster.run_text("export payments", 0);
    let resume_export = |output: &str| {
        cluster.write_file("cursor", &cursor);
        cluster.write_file("feed", output);
        append_to_feed(&cluster, "", 0);
        cluster.read_file("feed")
    };
    assert_eq!(resume_export(&complete), complete);
    assert_eq!(resume_export(&complete[..complete.rfind(",125,").unwrap()]), complete);
    let edited = prefix.clone() + "another line\n";
    assert_eq!(resume_export(&edited), edited + &complete[prefix.len()..]);
}

#[test]
fn resumed_export_finds_its_rows_after_a_message_a_rotation_or_a_lost_write() {
    let cluster = start_cluster();
    append_to_feed(&cluster, "", 0);
    let (cursor, prefix) = (cluster.read_file("cursor"), cluster.read_file("feed"));
    let [first, second] = [124, 125].map(|amount| {
        cluster.run_json(&format!("pay --from 1 --to 2 --amount {amount}"));
        cluster.run_text("export payments", 0).lines().last().unwrap().to_owned() + "\n"
    });
    let zeros = "\0".repeat(first.len());
    let cursor_without_offset = cursor.lines().take(2).collect::<Vec<_>>().join("\n");
    for (cursor, output, expected) in [
        (&cursor, format!("{prefix}{first}error\n"), format!("{prefix}{first}error\n{second}")),
        (&cursor, format!("{prefix}error\n{first}"), format!("{prefix}error\n{first}{second}")),
        (&cursor, first.clone(), format!("{first}{second}")),
        (&cursor, format!("{prefix}{zeros}{second}"), format!("{prefix}{first}{second}")),
        (&cursor_without_offset, format!("{prefix}{first}"), format!("{prefix}{first}{second}")),
    ] {
        cluster.write_file("cursor", cursor);
        cluster.write_file("feed", output);
        append_to_feed(&cluster, "", 0);
        assert_eq!(cluster.read_file("feed"), expected);
    }
    cluster.write_file("cursor", &cursor);
    assert!(append_to_feed(&cluster, "--json", 1).contains("in another --format"));
}

/// sheets-2.
#[test]
fn resumed_export_accepts_the_escapes_of_0_5_0_and_fails_at_another_difference() {
    let cluster = start_cluster();
    append_to_feed(&cluster, "", 0);
    let cursor = cluster.read_file("cursor");
    let rows = "a,1,2,124,1,CORP\\nadia\nb,1,2,125,1,'=1\nc,1,2,126,1,\n";
    for row in rows.lines() {
        cluster.write_file("p.csv", format!("id,from,to,amount,asset,memo\n{row}\n"));
        let amount = row.split(',').nth(3).unwrap();
        cluster.run_json(&format!("import payments p.csv --expected-total {amount}"));
    }
    let complete = cluster.run_text("export payments", 0);
    assert!(complete.contains(r"CORP\\nadia") && complete.contains("''=1"), "{complete}");
    for (output, exit_code) in [
        (complete.replace(r"\\", r"\").replace("''", "'"), 0),
        (complete.replace(",124,", ",123,"), 1),
    ] {
        cluster.write_file("cursor", &cursor);
        cluster.write_file("feed", &output);
        append_to_feed(&cluster, "", exit_code);
        assert_eq!(cluster.read_file("feed"), output);
    }
}

#[test]
fn resumed_export_writes_unconfirmed_rows_again() {
    let cluster = start_cluster();
    append_to_feed(&cluster, "", 0);
    let cursor = cluster.read_file("cursor");
    cluster.run_json("pay --from 1 --to 2 --amount 1");
    append_to_feed(&cluster, "", 0);
    cluster.write_file("cursor", cursor);
    let feed = File::open(cluster.get_directory().join("feed")).unwrap();
    feed.set_modified(std::time::UNIX_EPOCH).unwrap();
    append_to_feed(&cluster, "", 0);
    assert_eq!(cluster.read_file("feed"), cluster.run_text("export payments", 0));
    assert_ne!(feed.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
}

#[test]
fn first_export_completes_its_header_and_later_ones_append() {
    let cluster = start_cluster();
    let text = cluster.run_text("export payments", 0);
    for header_length in [40, text.find('\n').unwrap() + 1] {
        std::fs::remove_file(cluster.get_directory().join("cursor")).ok();
        cluster.write_file("feed", &text[..header_length]);
        append_to_feed(&cluster, "", 0);
        assert_eq!(cluster.read_file("feed"), text);
    }
    cluster.run_json("pay --from 1 --to 2 --amount 1");
    let feed = File::options().write(true).open(cluster.get_directory().join("feed")).unwrap();
    assert!(create_feed_command(&cluster, "").stdout(feed).status().unwrap().success());
    assert_eq!(cluster.read_file("feed"), cluster.run_text("export payments", 0));
}

#[test]
fn follower_outlasts_an_outage() {
    let cluster = start_cluster();
    let mut command = create_feed_command(&cluster, "--follow --timeout 1s");
    command.stderr(File::create(cluster.get_directory().join("log")).unwrap());
    let mut follower = command.spawn().unwrap();
    let mut wait_for_text = |name: &str, text: &str| {
        wait_until(text, || {
            cluster.read_file(name).contains(text) || follower.try_wait().unwrap().is_some()
        });
    };
    wait_for_text("feed", "mint");
    cluster.signal_node(NodeId(1), Signal::STOP);
    wait_for_text("log", "keeps waiting");
    cluster.signal_node(NodeId(1), Signal::CONT);
    cluster.run_json("pay --from 1 --to 2 --amount 1");
    wait_for_text("feed", "transfer");
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert_eq!(cluster.read_file("feed"), cluster.run_text("export payments", 0));
}

/// Starts a new feed, and sends SIGTERM while the follower is stopped after its first output.
/// Returns whether the cursor was still before `first_block` then.
fn terminate_follower(cluster: &TestCluster, options: &str, first_block: u64) -> bool {
    let [feed_path, cursor_path] =
        ["feed", "cursor"].map(|name| cluster.get_directory().join(name));
    cluster.write_file("feed", "");
    std::fs::remove_file(cursor_path).ok();
    let mut follower =
        create_feed_command(cluster, &format!("{options} --follow")).spawn().unwrap();
    // A sleep would outlast the write.
    while feed_path.metadata().unwrap().len() == 0 {
        assert_eq!(follower.try_wait().unwrap(), None);
    }
    let pid = Pid::from_child(&follower);
    kill_process(pid, Signal::STOP).unwrap();
    waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
    let is_writing = cluster.read_file("cursor").starts_with(&format!("{}\n", first_block - 1));
    [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| kill_process(pid, signal).unwrap());
    assert!(follower.wait().unwrap().success());
    is_writing
}

#[test]
fn terminated_export_resumes_without_repeating_rows() {
    let cluster = start_cluster();
    cluster.import_accounts((10..50_000).map(|id| (id, 1)));
    let first_block = cluster.run_json_lines("export payments --account 10", 0)[0]["block"].take();
    let options = format!("--json --from-block {first_block}");
    wait_until("SIGTERM arrives between a write and its cursor update", || {
        terminate_follower(&cluster, &options, first_block.as_u64().unwrap())
    });
    append_to_feed(&cluster, &options, 0);
    let expected = cluster.run_text(&format!("export payments {options}"), 0);
    assert!(cluster.read_file("feed") == expected, "the resumed feed differs");
}

#[test]
fn cursor_advances_only_over_rows_in_a_file() {
    let cluster = start_cluster();
    let text = cluster.run_text("export payments --cursor cursor", 1);
    assert!(text.contains("stdout is not a regular file") && !text.contains("mint"), "{text}");
    let mut command = create_feed_command(&cluster, "");
    std::fs::remove_file(cluster.get_directory().join("feed")).unwrap();
    assert!(get_stderr(&command.output().unwrap()).contains("stdout is a deleted file"));
    assert_eq!(cluster.read_file("cursor"), "");
}

#[test]
fn cursor_is_bound_to_its_lineage_and_filter() {
    let (cluster, other_cluster) = (start_cluster(), start_cluster());
    append_to_feed(&cluster, "--account 1 --account 2 --to-block 1", 0);
    other_cluster.write_file("cursor", cluster.read_file("cursor"));
    let filter = "--account 2 --account 1";
    assert!(append_to_feed(&other_cluster, filter, 1).contains("belongs to lineage"));
    for other_filter in ["", "--account 1"] {
        assert!(append_to_feed(&cluster, other_filter, 1).contains("filter is {1, 2}"));
    }
    assert!(
        append_to_feed(&cluster, &format!("{filter} --from-block 3"), 1).contains("would skip")
    );
    append_to_feed(&cluster, filter, 0);
    assert_eq!(
        cluster.read_file("feed"),
        cluster.run_text(&format!("export payments {filter}"), 0)
    );
}

#[test]
fn cursor_of_the_first_release_resumes_and_becomes_bound() {
    let cluster = start_cluster();
    let block = cluster.run_json("pay --from 1 --to 2 --amount 1")["block"].take();
    cluster.write_file("feed", cluster.run_text(&format!("export payments --to-block {block}"), 0));
    cluster.write_file("cursor", format!("{block}\n"));
    cluster.run_json("pay --from 1 --to 2 --amount 2");
    append_to_feed(&cluster, "", 0);
    assert_eq!(cluster.read_file("feed"), cluster.run_text("export payments", 0));
    assert!(append_to_feed(&cluster, "--account 1", 1).contains("one cursor per filter"));
}

#[test]
fn cursor_is_exclusive_and_exists_before_the_first_row() {
    let cluster = start_cluster();
    let mut command = cluster.create_command("export payments --cursor missing/cursor");
    let output =
        command.stdout(File::create(cluster.get_directory().join("feed")).unwrap()).output();
    assert!(get_stderr(&output.unwrap()).contains("cannot lock the cursor"));
    assert_eq!(cluster.read_file("feed"), "", "the next run would repeat these rows");

    let mut follower = create_feed_command(&cluster, "--account 3 --follow").spawn().unwrap();
    wait_until("the follower has a cursor", || !cluster.read_file("cursor").is_empty());
    let message = append_to_feed(&cluster, "--account 3", 1);
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(message.contains("another export"), "{message}");
    append_to_feed(&cluster, "--account 3", 0);
    let feed = cluster.read_file("feed");
    assert!(
        feed.starts_with("id,kind,") && feed.lines().count() == 1,
        "expected one header: {feed}"
    );
}

#[test]
fn cursor_after_the_current_block_is_an_error() {
    let cluster = start_cluster();
    cluster.write_file("cursor", "1000000\n");
    let text = append_to_feed(&cluster, "", 1);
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
