//! What `status` says about the parts of a cluster that payments do not need.

use std::{fs, time::Duration};

use mergeledger_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::backup::{SMALL_CLUSTER, create_backup, get_archive_path, restore_cluster};
use crate::harness::{TestCluster, wait_until};

#[track_caller]
fn wait_until_degraded(cluster: &TestCluster, expected: &str) {
    wait_until(expected, || {
        let text = cluster.run_text("status", 0);
        text.contains("degraded") && text.contains(expected)
    });
}

#[test]
fn paused_or_dead_indexer_degrades_the_cluster() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --indexer"));
    let pid = Pid::from_raw(cluster.read_manifest()["indexer"]["pid"].as_i64().unwrap() as i32);
    cluster.wait_until_healthy();
    for (signal, expected) in [(Signal::STOP, "did not answer"), (Signal::KILL, "is unreachable")] {
        kill_process(pid.unwrap(), signal).unwrap();
        wait_until_degraded(&cluster, expected);
    }
    cluster.run_json("indexer --unregister");
    cluster.wait_until_healthy();
    cluster.restart_nodes();
    wait_until("the indexer answers", || cluster.get_health()["indexer"]["indexed_block"].is_u64());
}

#[test]
fn missing_archive_and_failing_checkpoint_uploads_are_reported() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    create_backup(&origin);
    let (cluster, block) = restore_cluster(&get_archive_path(&origin), SMALL_CLUSTER);
    assert!(cluster.run_text("status", 0).contains("this ledger has no archive"));
    assert_eq!(cluster.get_health()["restored_block"], block.0);

    let lineage = cluster.get_node_statuses()[0].sequencer.lineage.unwrap();
    let directory = format!("{}/{lineage}/backup", get_archive_path(&cluster));
    fs::create_dir_all(&directory).unwrap();
    fs::write(format!("{directory}/checkpoints"), "not a directory").unwrap();
    cluster.run_json("local stop --directory .");
    cluster.run_json("local start --directory . --archive archive");
    wait_until_degraded(&cluster, "backup/checkpoints");
    fs::remove_file(format!("{directory}/checkpoints")).unwrap();
    cluster.wait_until_healthy();
}

#[test]
fn audit_waits_for_a_paused_node_until_its_timeout() {
    let cluster = TestCluster::start("--shards 6");
    cluster.signal_node(NodeId(3), Signal::STOP);
    std::thread::scope(|scope| {
        let long_audit = scope.spawn(|| cluster.audit_reachable_nodes(""));
        let output = cluster.run_command("audit --timeout 12s");
        cluster.signal_node(NodeId(3), Signal::CONT);
        assert_eq!(output.status.code(), Some(4), "{output:?}");
        assert_eq!(long_audit.join().unwrap()["ok"], true);
    });
}

/// Some of the five voters share no shard, so they exchange only keepalive frames.
#[test]
fn metrics_of_the_alerts_show_the_serving_shards_and_a_silent_peer() {
    let cluster = TestCluster::start("--nodes 6 --shards 2");
    let wait_for_sample = |sample: &str| {
        let line = format!("\nmergeledger_{sample}\n");
        wait_until(sample, || cluster.send_http_get(NodeId(1), "/metrics").1.contains(&line));
    };
    // Longer than the silence after which a node reports a peer.
    std::thread::sleep(Duration::from_secs(5));
    wait_until("no node has a silent peer", || {
        let statuses = cluster.get_node_statuses();
        statuses.len() == 6 && statuses.iter().all(|status| status.silent_peers.is_empty())
    });
    for sample in ["shards 2", "serving_shard{shard=\"0\"} 1", "spare_peers 1"] {
        wait_for_sample(sample);
    }
    cluster.kill_node(NodeId(2));
    wait_for_sample("spare_peers 0");
}
