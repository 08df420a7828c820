//! The scrub on real files, with the default limits.

use std::fs;
use std::path::{Path, PathBuf};

use mergeledger_types::NodeId;

use crate::harness::{TestCluster, wait_until};

const NODE: NodeId = NodeId(1);

fn find_oldest_segment(cluster: &TestCluster) -> Option<PathBuf> {
    let entries = fs::read_dir(cluster.get_data_directory(NODE)).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|suffix| suffix == "segment")).min()
}

fn read_metric(cluster: &TestCluster, name: &str) -> u64 {
    let (_, metrics) = cluster.send_http_get(NODE, "/metrics");
    let prefix = format!("mergeledger_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

/// Omits the last block and the end, which change when the node appends to the segment.
fn get_name_prefix(segment_path: &Path) -> &str {
    let name = segment_path.file_name().unwrap().to_str().unwrap();
    name.split_once('.').unwrap().0.rsplit_once('-').unwrap().0
}

/// Returns the path and the new content of the node's oldest segment. Until the node finds the
/// corruption, it may append to that file.
fn restart_with_corrupt_segment(cluster: &TestCluster) -> (PathBuf, Vec<u8>) {
    wait_until("the node has written a segment", || {
        cluster.run_json("bench --quiet --accounts 2000 --rate 50000 --duration 3s");
        find_oldest_segment(cluster).is_some()
    });
    // Passes are an hour apart, but a restart begins one.
    cluster.kill_node(NODE);
    let path = find_oldest_segment(cluster).unwrap();
    let mut corrupt_bytes = fs::read(&path).unwrap();
    let offset = corrupt_bytes.len() / 2;
    corrupt_bytes[offset] ^= 1;
    fs::write(&path, &corrupt_bytes).unwrap();
    cluster.restart_nodes();
    (path, corrupt_bytes)
}

#[test]
fn corrupt_segment_of_the_only_replica_fails_only_the_export_and_is_kept() {
    let cluster = TestCluster::start("--nodes 1 --shards 1");
    let (_, corrupt_bytes) = restart_with_corrupt_segment(&cluster);
    wait_until("status reports the corruption", || {
        let health = cluster.get_health();
        health["state"] == "degraded" && health["nodes"][0]["state"] == "corrupt"
    });
    assert!(!cluster.run_command("export payments --timeout 2s").status.success());
    cluster.run_json("account create 1 --asset 1");
    assert!(fs::read(find_oldest_segment(&cluster).unwrap()).unwrap().starts_with(&corrupt_bytes));
}

#[test]
fn corrupt_segment_that_no_client_reads_is_repaired() {
    let cluster = TestCluster::start("--shards 1");
    let (corrupt_path, corrupt_bytes) = restart_with_corrupt_segment(&cluster);
    let prefix = get_name_prefix(&corrupt_path);
    wait_until("the segment is replaced", || {
        let path = find_oldest_segment(&cluster).filter(|path| get_name_prefix(path) == prefix);
        let bytes = path.map(fs::read);
        bytes.is_some_and(|bytes| bytes.is_ok_and(|bytes| !bytes.starts_with(&corrupt_bytes)))
    });
    let paths =
        fs::read_dir(cluster.get_data_directory(NODE)).unwrap().map(|it| it.unwrap().path());
    let is_quarantined = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name.starts_with("quarantine-") && name.ends_with(".segment.1")
    };
    let [path] = &Vec::from_iter(paths.filter(is_quarantined))[..] else {
        panic!("expected one file")
    };
    assert_eq!(get_name_prefix(path), format!("quarantine-{prefix}"));
    assert!(fs::read(path).unwrap().starts_with(&corrupt_bytes));
    assert!(read_metric(&cluster, "scrub_corruptions_total") >= 1);
    assert!(read_metric(&cluster, "scrubbed_bytes_total") > 0);
    cluster.assert_audit_passes();
    assert_eq!(read_metric(&cluster, "corrupt_replicas"), 0);
}
