//! A restored cluster with a limit on local history keeps old history in its origin's objects.

use std::fs;
use std::path::PathBuf;

use mergeledger_client::generate_payment_id;
use mergeledger_types::{AccountId, AssetId, Body, Leg, NodeId, Operation, PaymentId};

use crate::backup::{create_backup, get_archive_path, parse_block, read_files, restore_cluster};
use crate::harness::{TestCluster, wait_until};
use crate::ledger_content::LedgerContent;

const SINGLE_NODE_OPTIONS: &str = "--nodes 1 --shards 1 --block-interval 50ms";

/// Half of the IDs are random, so that only the index finds them.
#[tokio::main]
async fn submit_payments(cluster: &TestCluster) {
    let create_payment = |index: u64| {
        let (from, to) = (AccountId(1 + index % 10), AccountId(1 + (index + 1) % 10));
        let id = if index.is_multiple_of(2) {
            generate_payment_id()
        } else {
            PaymentId(rand::random::<u128>() >> 1)
        };
        Operation {
            id,
            body: Body::from(Leg { from, to, amount: 1 + index % 7, asset: AssetId(1) }),
        }
    };
    let payments = (0..1000).map(create_payment).collect();
    let results = cluster.connect_client().await.submit_batch(payments).await;
    assert!(results.iter_results().all(|result| result.get_outcome().is_some()));
}

fn count_catalog_files(cluster: &TestCluster, node: NodeId) -> usize {
    let entries = fs::read_dir(cluster.get_data_directory(node)).unwrap();
    entries
        .filter(|entry| entry.as_ref().unwrap().path().extension() == Some("catalog".as_ref()))
        .count()
}

#[test]
fn history_is_inherited_over_two_restores_and_copied_by_a_third() {
    let layout = "--block-interval 50ms --local-history-mib 1";
    let first = TestCluster::start(&format!("{layout} --nodes 1 --shards 4 --archive archive"));
    let archive = get_archive_path(&first);
    first.import_accounts((1..=10).map(|id| (id, 1000)));
    for _ in 0..2 {
        submit_payments(&first);
        create_backup(&first);
    }
    submit_payments(&first);
    let (content, block) = (LedgerContent::read(&first), parse_block(&first.get_health()["block"]));
    // The restore discards these, which share their objects with the previous ones or follow them.
    for _ in 0..2 {
        submit_payments(&first);
        create_backup(&first);
    }
    let lineage = first.get_node_statuses()[0].sequencer.lineage.unwrap();
    first.run_json("local stop --directory .");
    let first_objects = read_files(format!("{archive}/{lineage}"));

    let options = format!("{layout} --archive {archive}");
    let (path, bytes) = first_objects
        .iter()
        .find(|(path, _)| {
            path.ends_with("00002/000000000001") && path.iter().any(|name| name == "history")
        })
        .unwrap();
    fs::remove_file(path).unwrap();
    let second = TestCluster::create_directory();
    let start = format!(
        "local start --directory . {options} --restore-from {archive} --to-block {block} --accept-loss-after {block}"
    );
    assert!(second.run_text(&start, 1).contains("history/00002/000000000001 is missing"));
    fs::write(path, bytes).unwrap();
    assert!(second.run_text(&start, 0).contains("Never delete them"));
    assert_eq!(count_catalog_files(&second, NodeId(1)), 4);
    content.assert_operations_replay(&second);
    LedgerContent::read(&second).assert_equal(&content);

    second.kill_node(NodeId(2));
    fs::remove_dir_all(second.get_data_directory(NodeId(2))).unwrap();
    second.restart_nodes();
    submit_payments(&second);
    create_backup(&second);
    second.assert_audit_passes();
    let content = LedgerContent::read(&second);
    second.run_json("local stop --directory .");

    let (third, _) = restore_cluster(&archive, &format!("{options} --nodes 1"));
    content.assert_operations_replay(&third);
    LedgerContent::read(&third).assert_equal(&content);
    submit_payments(&third);
    create_backup(&third);
    let get_counters = || third.get_node_statuses().remove(0).counters;
    wait_until("the scrub reads an inherited object", || get_counters().archive_scrubbed_bytes > 0);
    assert_eq!(get_counters().archive_failure_count, 0);
    let content = LedgerContent::read(&third);
    third.run_json("local stop --directory .");
    let mut objects = read_files(format!("{archive}/{lineage}"));
    // Each restore has added its seal.
    objects.retain(|path, _| {
        first_objects.contains_key(path) || !path.parent().unwrap().ends_with("heads")
    });
    assert!(objects == first_objects);

    let (fourth, _) = restore_cluster(&archive, "--nodes 1 --shards 3");
    assert_eq!(count_catalog_files(&fourth, NodeId(1)), 0);
    LedgerContent::read(&fourth).assert_equal(&content);
}

/// Returns a ledger that inherits from a backup of a stopped node, and that backup's directory.
fn inherit_offline_backup(origin: &TestCluster) -> (TestCluster, PathBuf) {
    origin.run_json("account create 1 --asset 1 --id open-1");
    origin.run_json("local stop --directory .");
    origin.run_json("backup create --archive archive --data-directory node-1/data");
    let archive = get_archive_path(origin);
    let directory = fs::read_dir(&archive).unwrap().next().unwrap().unwrap().path();
    let options = format!("{SINGLE_NODE_OPTIONS} --local-history-mib 1 --archive {archive}");
    let (cluster, _) = restore_cluster(&archive, &options);
    create_backup(&cluster);
    (cluster, directory)
}

#[test]
fn lost_archive_with_inherited_history_is_recreated() {
    let origin = TestCluster::start(SINGLE_NODE_OPTIONS);
    let (cluster, _) = inherit_offline_backup(&origin);
    fs::rename(get_archive_path(&origin), origin.get_directory().join("lost")).unwrap();
    cluster.run_json("backup recreate --declare-lost");
    assert_eq!(cluster.run_json("backup verify")["declared_losses"][0]["first_block"], 1);
    cluster.run_text("account create 2 --asset 1 --id open-1 --timeout 1s", 4);
}

#[test]
fn loss_is_declared_in_an_inherited_lineage_without_a_marker() {
    let origin = TestCluster::start(SINGLE_NODE_OPTIONS);
    let (cluster, directory) = inherit_offline_backup(&origin);
    let archive = get_archive_path(&origin);
    let path = directory.join("history/00000/000000000001");
    fs::remove_file(&path).unwrap();
    cluster.run_text("account create 2 --asset 1 --id open-1 --timeout 1s", 4);
    wait_until("the node reports the loss", || {
        String::from_utf8_lossy(&cluster.run_command("status").stdout).contains("lacks the blocks")
    });
    let name = path.strip_prefix(&archive).unwrap().display();
    let declare = format!("archive declare-lost {name} --last-block 1 --archive");
    fs::create_dir(cluster.get_directory().join("empty")).unwrap();
    assert!(cluster.run_text(&format!("{declare} empty"), 1).contains("is mounted"));
    cluster.run_json(&format!("{declare} {archive}"));
}
