//! What a restore loses, and how it says so.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::time::Duration;

use mergeledger_client::{ClientError, Consistency, Rejection};
use mergeledger_types::{AccountId, BlockNumber, NodeId};
use rustix::process::Signal;
use serde_json::Value;

use crate::backup::{
    SMALL_CLUSTER, create_backup, find_loss_option, get_archive_path, parse_block, read_files,
    restore_cluster,
};
use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, wait_until};
use crate::ledger_content::LedgerContent;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const MAX_LOSS: Duration = Duration::from_secs(2);

/// Kills `nodes` at one moment, and returns a copy of the archive as they have left it.
fn kill_and_copy_archive(cluster: &TestCluster, nodes: &[NodeId]) -> String {
    nodes.iter().for_each(|&node| cluster.signal_node(node, Signal::STOP));
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    let archive = get_archive_path(cluster);
    let copy = format!("{archive}-copy");
    assert!(Command::new("cp").args(["-a", &archive, &copy]).status().unwrap().success());
    copy
}

fn wait_until_restorable(cluster: &TestCluster, block: BlockNumber) {
    wait_until("the block is restorable", || {
        cluster.get_health()["restorable_block"].as_u64() >= Some(block.0)
    });
}

fn check_restore_after_kill_under_load(failed_nodes: &[NodeId], arguments: &str) {
    let origin = TestCluster::start("--shards 12 --archive archive");
    let mut load = RecordedLoad::start(&origin, "contended", 20);
    wait_until_restorable(&origin, BlockNumber(1));
    failed_nodes.iter().for_each(|&node| origin.kill_node(node));
    origin.run_json("asset create --id 77 --code NEW --scale 2");
    origin.run_json("account create 987654321 --asset NEW");
    load.wait_for_commits(12_000);
    let health = origin.get_health();
    let nodes = Vec::from_iter(NODES.into_iter().filter(|node| !failed_nodes.contains(node)));
    let archive = kill_and_copy_archive(&origin, &nodes);
    let backup = "backup create --archive all --data-directory node-1/data node-2/data node-3/data";
    let last_block = parse_block(&origin.run_json(backup)["block"]);
    // The origin then resumes, only to tell the test what it had decided.
    drop(load);
    origin.restart_nodes();
    let origin_content = LedgerContent::read(&origin);
    origin.run_json("local stop --directory .");

    let verification = origin.run_json(&format!("backup verify --archive {archive}"));
    let list = origin.run_json(&format!("backup list --archive {archive}"));
    let (second, block) = restore_cluster(&archive, &format!("{arguments} --archive {archive}"));
    let loss = Duration::from_millis(200) * last_block.0.saturating_sub(block.0) as u32;
    eprintln!("restored block {block} of {last_block}");
    assert!(loss <= MAX_LOSS, "block {block} is {loss:?} before block {last_block}");
    assert_eq!(verification["block"], block.0);
    assert_eq!(list["restore_points"].as_array().unwrap().last().unwrap()["block"], block.0);
    assert!(health["restorable_block"].as_u64() <= Some(block.0));
    let content = LedgerContent::read(&second);
    content.assert_is_prefix(&origin_content, block);
    content.assert_operations_replay(&second);
    second.run_json("mint --to 987654321 --amount 5 --asset NEW");
    second.assert_audit_passes();

    // The successor's own archive has the blocks that came from the tails.
    let content = LedgerContent::read(&second);
    create_backup(&second);
    second.run_json("local stop --directory .");
    let lineage = verification["lineage"].as_str().unwrap();
    fs::remove_dir_all(format!("{archive}/{lineage}/tails")).unwrap();
    let (third, _) = restore_cluster(&archive, SMALL_CLUSTER);
    LedgerContent::read(&third).assert_equal(&content);
}

#[test]
fn killed_cluster_loses_at_most_two_seconds() {
    check_restore_after_kill_under_load(&[], "--nodes 4 --shards 7");
}

#[test]
fn killed_cluster_with_a_failed_node_loses_at_most_two_seconds() {
    check_restore_after_kill_under_load(&NODES[1..2], "--shards 12 --local-history-mib 1024");
}

#[test]
fn tails_catch_up_after_an_archive_outage_and_are_deleted() {
    let cluster = TestCluster::start("--shards 6 --block-interval 50ms --archive archive");
    let lineage = cluster.run_json("backup create")["lineage"].take();
    let archive = get_archive_path(&cluster);
    let unmounted = format!("{archive}-unmounted");
    fs::rename(&archive, &unmounted).unwrap();
    RecordedLoad::start(&cluster, "contended", 3).wait_for_commits(1000);
    wait_until("the outage is reported", || cluster.get_health()["state"] == "degraded");
    let block = parse_block(&cluster.run_json("account create 987654321 --asset 1")["block"]);
    assert!(cluster.get_health()["restorable_block"].as_u64() < Some(block.0));

    fs::rename(&unmounted, &archive).unwrap();
    wait_until_restorable(&cluster, block);
    wait_until("tails are ahead of the history objects", || {
        let health = cluster.get_health();
        health["restorable_block"].as_u64() > health["archive"]["archived_block"].as_u64()
    });
    let entries = fs::read_dir(format!("{archive}/{}/tails", lineage.as_str().unwrap())).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with('0'));
    assert!(!paths.is_empty());
    wait_until("the tails are deleted", || !paths.iter().any(|path| path.exists()));
    cluster.wait_until_healthy();
}

/// listed-7
#[test]
#[should_panic(expected = "the restore has lost a confirmed payment")]
fn known_bug_restore_has_a_payment_that_was_confirmed_during_an_archive_outage() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts([(1, 1000), (2, 0)]);
    create_backup(&origin);
    let archive = get_archive_path(&origin);
    let unmounted = format!("{archive}-unmounted");
    fs::rename(&archive, &unmounted).unwrap();
    let payment = origin.run_json("pay --from 1 --to 2 --amount 600 --asset 1");
    origin.kill_node(NODES[0]);
    let (_, block) = restore_cluster(&unmounted, SMALL_CLUSTER);
    assert!(block >= parse_block(&payment["block"]), "the restore has lost a confirmed payment");
}

/// Returns a stopped ledger, an earlier copy of its archive, and the block of a payment that it lacks.
fn create_outdated_archive() -> (TestCluster, String, BlockNumber) {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts([(1, 1000), (2, 0)]);
    create_backup(&origin);
    let archive = kill_and_copy_archive(&origin, &NODES[..1]);
    origin.restart_nodes();
    let payment = origin.run_json("pay --from 1 --to 2 --amount 600 --asset 1");
    origin.run_json("local stop --directory .");
    (origin, archive, parse_block(&payment["block"]))
}

#[test]
fn restore_needs_its_last_block_accepted() {
    let (origin, archive, _) = create_outdated_archive();
    let block =
        parse_block(&origin.run_json(&format!("backup verify --archive {archive}"))["block"]);
    let (cluster, objects) = (TestCluster::create_directory(), read_files(&archive));
    let start = format!("local start --directory . {SMALL_CLUSTER} --restore-from {archive}");
    let option = find_loss_option(&cluster, &start);
    assert_eq!(option, format!("--accept-loss-after {block}"));
    for other_block in [block.saturating_sub(1), block + 1] {
        let text = cluster.run_text(&format!("{start} --accept-loss-after {other_block}"), 1);
        assert!(text.contains(&option) && text.contains("old cluster is stopped"), "{text}");
    }
    assert_eq!(read_files(cluster.get_directory()), BTreeMap::new());
    assert!(read_files(&archive) == objects);
    assert_eq!(cluster.run_json(&format!("{start} {option}"))["restored_block"], block.0);
}

#[test]
fn trial_restore_of_an_earlier_block_does_not_become_the_default() {
    let (origin, archive, _) = create_outdated_archive();
    let arguments = format!("{SMALL_CLUSTER} --to-block 1 --archive {archive}");
    create_backup(&restore_cluster(&archive, &arguments).0);
    for command in ["backup verify --archive", "local start --directory new --restore-from"] {
        let text = origin.run_text(&format!("{command} {archive}"), 1);
        assert!(text.contains("choose one with --lineage"), "{text}");
    }
}

#[tokio::main]
async fn read_account(cluster: &TestCluster, min_block: BlockNumber) -> Result<(), ClientError> {
    let client = cluster.connect_client().await;
    client.get_current_block().await?;
    client.read_accounts(&[AccountId(1)], Consistency::AtLeast(min_block)).await.map(drop)
}

#[test]
fn read_with_the_block_of_a_lost_commit_fails_in_every_successor() {
    let (_origin, archive, lost_block) = create_outdated_archive();
    let arguments = format!("{SMALL_CLUSTER} --indexer");
    let (second, block) = restore_cluster(&archive, &format!("{arguments} --archive archive"));
    create_backup(&second);
    let (third, _) = restore_cluster(&get_archive_path(&second), &arguments);
    for cluster in [&second, &third] {
        for path in
            ["accounts/1", "accounts/1/entries", "payments/00000000-0000-0000-0000-000000000001"]
        {
            let (status_code, body) =
                cluster.send_http_get(NODES[0], &format!("/v1/{path}?min_block={lost_block}"));
            assert_eq!(status_code, 410, "{path}: {body}");
            assert_eq!(body.parse::<Value>().unwrap()["code"], "blocks_lost");
        }
        let path = format!("/v1/accounts/1/entries?min_block={block}&to_block={lost_block}");
        assert_eq!(cluster.send_http_get(NODES[0], &path).0, 200);
        cluster.run_text(&format!("account statement 1 --to-block {lost_block}"), 0);
        cluster.run_text(&format!("export payments --from-block {lost_block}"), 0);
        let result = read_account(cluster, lost_block);
        assert!(
            matches!(result, Err(ClientError::Rejected(Rejection::BlocksLost(_)))),
            "{result:?}"
        );
        read_account(cluster, block).unwrap();
    }
}

#[test]
fn disk_snapshot_that_has_the_newest_head_but_lacks_a_tail_is_fenced() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    cluster.import_accounts([(1, 100), (2, 0)]);
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");
    let paths = [cluster.get_data_directory(NODES[0]), cluster.get_directory().join("snapshot")];
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    let old_objects = read_files(get_archive_path(&cluster));

    cluster.restart_nodes();
    let payment = "--timeout 5s pay --from 1 --to 2 --amount 100 --asset 1";
    wait_until_restorable(&cluster, parse_block(&cluster.run_json(payment)["block"]));
    cluster.kill_node(NODES[0]);
    // This is the archive of a crash that follows the snapshot before the next head.
    for path in read_files(get_archive_path(&cluster)).into_keys() {
        if path.iter().any(|name| name == "heads") && !old_objects.contains_key(&path) {
            fs::remove_file(path).unwrap();
        }
    }

    let mut command = cluster.create_command("start node-1.toml --data-directory snapshot");
    let _process = BackgroundProcess::spawn(&mut command);
    wait_until("the snapshot is fenced", || {
        assert!(!cluster.run_command(payment).status.success(), "100 units were spent twice");
        String::from_utf8_lossy(&cluster.run_command("status").stdout).contains("is fenced")
    });
}
