//! Forks that no node can observe. Each bug's journal file has the proof.

use super::*;

#[track_caller]
fn assert_second_payment_fails(cluster: &TestCluster) {
    let is_committed = cluster.run_command(PAYMENT).status.success();
    assert!(!is_committed, "two ledgers have spent the 100 units of account 1");
}

/// See `journal/bug-listed-4-restore-from-a-copy-fences-nothing.md`.
#[test]
#[should_panic(expected = "two ledgers have spent the 100 units")]
fn known_bug_restore_from_a_copy_of_the_archive_ends_the_original() {
    let origin = start_origin(SMALL_CLUSTER);
    stop_nodes(&origin);
    let archive = PathBuf::from(get_archive_path(&origin));
    copy_directory(&archive);
    let options = find_restore_options(get_copy_path(&archive).to_str().unwrap());
    TestCluster::start(&options).run_json(PAYMENT);
    origin.run_command("local start --directory .");
    assert_second_payment_fails(&origin);
}

/// See `journal/bug-listed-5-old-disks-without-a-newer-archive.md`.
#[test]
#[should_panic(expected = "two ledgers have spent the 100 units")]
fn known_bug_old_disks_without_an_archive_commit_nothing() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.import_accounts([(1, 100), (2, 0)]);
    stop_nodes(&cluster);
    let directory = cluster.get_data_directory(NODES[0]);
    copy_directory(&directory);
    cluster.restart_nodes();
    cluster.run_json(PAYMENT);
    stop_nodes(&cluster);
    swap_with_copy(&directory);
    cluster.run_command("local start --directory .");
    assert_second_payment_fails(&cluster);
}
