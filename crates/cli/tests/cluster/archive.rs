//! A cluster that turns on the archive and local deletion, and then depends on the archive.

use std::fs;

use mergeledger_types::NodeId;

use crate::backup::back_up_minority;
use crate::harness::{TestCluster, wait_until};
use crate::ledger_content::LedgerContent;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Returns the cluster, and its content from before it had an archive.
pub fn create_cluster_with_deleted_history(
    get_url: impl Fn(&TestCluster) -> String,
) -> (TestCluster, LedgerContent) {
    let cluster = TestCluster::start("--shards 1 --block-interval 50ms");
    cluster
        .run_json("bench --quiet --accounts 2000 --rate 40k --duration 4s --random-id-percent 20");
    let content = LedgerContent::read(&cluster);
    delete_local_history(&cluster, &get_url(&cluster));
    (cluster, content)
}

/// Restarts a cluster that has no archive with one at `url`, and with 1 MiB of local history.
pub fn delete_local_history(cluster: &TestCluster, url: &str) {
    cluster.run_json("local stop --directory .");
    let settings = format!("archive = {url:?}\nlocal_history_mib = 1\n");
    for name in NODES.map(|node| format!("node-{node}.toml")) {
        cluster.write_file(&name, settings.clone() + &cluster.read_file(&name));
    }
    cluster.restart_nodes();
    cluster.run_json("backup create");
    wait_until("every node has deleted history", || {
        cluster.get_node_statuses().iter().all(|status| status.counters.deleted_history_bytes > 0)
    });
}

fn assert_history_is_intact(cluster: &TestCluster, content: &LedgerContent) {
    cluster.kill_node(NODES[0]);
    fs::remove_dir_all(cluster.get_data_directory(NODES[0])).unwrap();
    cluster.restart_nodes();
    cluster.kill_node(NODES[1]);
    content.assert_operations_replay(cluster);
    LedgerContent::read(cluster).assert_equal(content);
    assert!(cluster.get_node_statuses().iter().any(|status| status.counters.archive_id_count > 0));
    cluster.restart_nodes();
}

#[test]
fn deleted_history_is_read_from_a_directory() {
    let get_path = |cluster: &TestCluster| format!("{}/archive", cluster.get_directory().display());
    let (cluster, content) = create_cluster_with_deleted_history(get_path);
    assert_history_is_intact(&cluster, &content);

    let (path, moved_path) = (get_path(&cluster), cluster.get_directory().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    fs::write(&path, "not a directory").unwrap();
    let created = cluster.run_json("account create 987654321 --asset 1");
    let oldest = content.operations.values().min_by_key(|(stored, _)| stored.outcome.get_block());
    let lookup = format!("payment get {} --timeout 2s", oldest.unwrap().0.operation.id);
    cluster.run_text(&lookup, 1);
    let text = cluster.run_text("status", 0);
    assert!(text.contains("degraded") && text.contains(": archive object "), "{text}");
    assert!(cluster.get_health()["archive"]["archived_block"].as_u64() < created["block"].as_u64());
    assert!(
        cluster.send_http_get(NODES[2], "/metrics").1.contains("mergeledger_archive_lag_seconds ")
    );

    fs::remove_file(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    cluster.run_json(&lookup);
    cluster.run_json("backup create");
    cluster.audit_reachable_nodes("");

    let content = LedgerContent::read(&cluster);
    cluster.run_json("local stop --directory .");
    let backup =
        back_up_minority(&cluster, "backup create --archive archive --data-directory node-1/data");
    let lineage = backup["lineage"].as_str().unwrap();
    let restored = TestCluster::start(&format!(
        "--nodes 1 --shards 1 --restore-from {path} --lineage {lineage} --rehearsal"
    ));
    LedgerContent::read(&restored).assert_equal(&content);
}

#[test]
fn nothing_is_written_or_recorded_while_the_archive_is_unmounted() {
    let directory = tempfile::tempdir().unwrap();
    let (path, moved_path) = (directory.path().join("archive"), directory.path().join("moved"));
    let url = path.display();
    let cluster = TestCluster::start(&format!("--shards 2 --block-interval 50ms --archive {url}"));
    cluster.run_json("bench --quiet --accounts 100 --rate 1k --duration 1s");
    cluster.run_json("backup create");

    fs::rename(&path, &moved_path).unwrap();
    let created = cluster.run_json("account create 987654321 --asset 1");
    cluster.run_text("backup create --timeout 3s", 1);
    wait_until("a node reports the missing marker", || {
        cluster.run_text("status", 0).contains("/archive-marker is unavailable")
    });
    // This fails if a node has created the directory again. An empty mount point remains.
    fs::create_dir(&path).unwrap();
    cluster.run_text("backup create --timeout 6s", 1);
    assert!(cluster.get_health()["archive"]["archived_block"].as_u64() < created["block"].as_u64());
    fs::remove_dir(&path).unwrap();

    fs::rename(&moved_path, &path).unwrap();
    cluster.run_json("backup create");
    let content = LedgerContent::read(&cluster);
    let restored =
        TestCluster::start(&format!("--nodes 1 --shards 1 --restore-from {url} --rehearsal"));
    LedgerContent::read(&restored).assert_equal(&content);
}

#[test]
fn no_object_is_recorded_if_the_nodes_do_not_share_the_archive() {
    let cluster = TestCluster::start("--shards 3 --block-interval 50ms");
    cluster.run_json("bench --quiet --accounts 100 --rate 1k --duration 1s");
    cluster.run_json("local stop --directory .");
    for node in NODES {
        let name = format!("node-{node}.toml");
        let path = cluster.get_directory().join(format!("archive-{node}"));
        cluster.write_file(&name, format!("archive = {path:?}\n") + &cluster.read_file(&name));
    }
    cluster.restart_nodes();
    cluster.run_text("backup create --timeout 8s", 1);
    // A node whose first step follows the first vote creates no marker in its directory.
    wait_until("a verifier reports a missing object or marker", || {
        let text = cluster.run_text("status", 0);
        text.contains("is missing") || text.contains("archive-marker is unavailable: it does not")
    });
    assert_eq!(cluster.get_health()["archive"]["archived_block"], 0);
}

#[test]
#[ignore = "needs the server of scripts/with-s3-server"]
fn deleted_history_is_read_from_s3() {
    let url = std::env::var("MERGELEDGER_TEST_S3_URL").unwrap().replace('?', "/deletion?");
    let (cluster, content) = create_cluster_with_deleted_history(|_| url.clone());
    assert_history_is_intact(&cluster, &content);
}
