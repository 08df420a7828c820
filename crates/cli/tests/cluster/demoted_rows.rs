//! The disks of demoted rows, which still hold the earlier quorum, neither answer nor give a backup.

use std::fs;

use mergeledger_types::NodeId;
use serde_json::json;

use crate::harness::{BackgroundProcess, TestCluster, parse_output, wait_until};
use crate::membership::start_node;

const LAST_PAYMENT: &str = "pay --from 1 --to 2 --amount 1 --asset 1 --id last";

/// Demotes the nodes 1 and 2, kills 3, commits on 4 and 5 alone, and kills them. Returns that block.
fn commit_on_two_of_five_rows() -> (TestCluster, u64) {
    let cluster = TestCluster::start("--nodes 5 --rows 5 --shards 4 --workers 1");
    cluster.import_accounts([(1, 100), (2, 0)]);
    [1, 2].into_iter().for_each(|node| cluster.kill_node(NodeId(node)));
    for node in [1, 2] {
        let command = format!("node declare-lost {node}");
        wait_until("the node is declared lost", || cluster.run_command(&command).status.success());
    }
    wait_until("three rows tolerate a failure", || {
        let health = cluster.get_health();
        health["voting_rows"] == json!([2, 3, 4]) && health["tolerable_failure_count"] == 1
    });
    cluster.kill_node(NodeId(3));
    let block = cluster.run_json(LAST_PAYMENT)["block"].as_u64().unwrap();
    [4, 5].into_iter().for_each(|node| cluster.kill_node(NodeId(node)));
    (cluster, block)
}

#[test]
fn backup_of_stopped_nodes_needs_a_majority_of_the_voting_rows() {
    let (cluster, block) = commit_on_two_of_five_rows();
    for bits in 1..32 {
        let nodes = Vec::from_iter((1..=5).filter(|node| bits >> (node - 1) & 1 == 1));
        let paths = String::from_iter(nodes.iter().map(|node| format!(" node-{node}/data")));
        let output = cluster
            .run_command(&format!("--json backup create --archive {bits} --data-directory{paths}"));
        let has_majority = nodes.iter().filter(|&&node| node > 2).count() >= 2;
        assert_eq!(output.status.success(), has_majority, "{nodes:?}: {output:?}");
        assert!(
            !has_majority || parse_output(output)["block"].as_u64() >= Some(block),
            "{nodes:?}"
        );
    }
}

#[test]
fn former_majority_with_an_emptied_node_decides_nothing() {
    let (cluster, block) = commit_on_two_of_five_rows();
    fs::remove_dir_all(cluster.get_data_directory(NodeId(3))).unwrap();
    let mut processes = Vec::from([1, 2, 3].map(|node| start_node(&cluster, node)));
    wait_until("the nodes answer", || cluster.get_node_statuses().len() == 3);
    let output = cluster.run_command(&format!("--timeout 15s {LAST_PAYMENT}"));
    assert!(matches!(output.status.code(), Some(1 | 4)), "{output:?}");
    assert!(processes.iter_mut().all(BackgroundProcess::is_running));

    processes.extend([4, 5].map(|node| start_node(&cluster, node)));
    cluster.assert_audit_passes();
    assert_eq!(cluster.run_json(LAST_PAYMENT)["block"], block);
    assert_eq!(cluster.run_json("account get 2")["balance"], "1");
}
