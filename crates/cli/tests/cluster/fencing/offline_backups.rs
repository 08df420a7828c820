//! A backup of stopped nodes never takes the data of a copy that ran separately.
//!
//! See `journal/bug-seals-11-offline-backup-prefers-a-forked-copy.md`.

use super::*;

const CONFLICT_ERROR: &str = "differs from that of";

/// Returns a stopped cluster, each of whose directories has a copy in which account 1 paid account 2.
fn create_forked_copies() -> TestCluster {
    let cluster = TestCluster::start("--shards 2");
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    stop_nodes(&cluster);
    let directories = NODES.map(|node| cluster.get_data_directory(node));
    directories.iter().for_each(|directory| copy_directory(directory));
    cluster.restart_nodes();
    cluster.run_json(PAYMENT);
    stop_nodes(&cluster);
    // A second recovery makes the copy's log the most recent one.
    cluster.restart_nodes();
    stop_nodes(&cluster);
    directories.iter().for_each(|directory| swap_with_copy(directory));
    cluster
}

#[track_caller]
fn assert_backup_fails(cluster: &TestCluster, directories: &str, expected_error: &str) {
    let command = format!("backup create --archive backup --data-directory {directories}");
    let text = cluster.run_text(&command, 1);
    assert!(text.contains(expected_error), "{text}");
}

#[test]
fn directory_of_a_forked_copy_is_refused() {
    let cluster = create_forked_copies();
    assert_backup_fails(&cluster, "node-1/data node-2/data node-3/data.copy", CONFLICT_ERROR);

    cluster.restart_nodes();
    cluster.run_json("pay --from 1 --to 3 --amount 100");
    stop_nodes(&cluster);
    for directories in ["node-1/data node-2/data node-3/data.copy", "node-1/data node-3/data.copy"]
    {
        assert_backup_fails(&cluster, directories, CONFLICT_ERROR);
    }
    // Without its sequencer's files, only the shards' effects identify the copy.
    let files = read_files(get_copy_path(&cluster.get_data_directory(NODES[2]))).into_keys();
    let is_sequencer_file =
        |path: &PathBuf| path.iter().any(|it| it.to_string_lossy().starts_with("sequencer"));
    files.filter(is_sequencer_file).for_each(|path| fs::remove_file(path).unwrap());
    assert_backup_fails(&cluster, "node-1/data node-2/data node-3/data.copy", CONFLICT_ERROR);

    cluster.run_json("backup create --archive archive --data-directory node-1/data node-2/data");
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER);
    assert_eq!(restored.export_balances(), [(1, 0), (2, 0), (3, 100)].into());
}

#[test]
fn directory_of_a_fenced_cluster_is_refused() {
    let cluster = start_origin(SMALL_CLUSTER);
    let directory = cluster.get_data_directory(NODES[0]);
    stop_nodes(&cluster);
    copy_directory(&directory);
    cluster.restart_nodes();
    cluster.run_json(PAYMENT);
    stop_nodes(&cluster);
    swap_with_copy(&directory);
    assert!(cluster.run_text("local start --directory .", 1).contains(FENCED_REASON));
    stop_nodes(&cluster);
    assert_backup_fails(&cluster, "node-1/data", FENCED_REASON);
}
