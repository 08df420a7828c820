//! An upgrade to the next release, which takes one full stop.

use std::process::Stdio;

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::NodeId;

use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, get_stderr, wait_until};

fn list_rules_versions(cluster: &TestCluster) -> Vec<u16> {
    cluster.get_node_statuses().iter().map(|status| status.rules_version).collect()
}

#[test]
fn rules_rise_while_a_node_stays_down_under_the_load_of_an_older_client() {
    let cluster = TestCluster::start("");
    let mut load = RecordedLoad::start(&cluster, "contended", 30);
    load.wait_for_commits(2000);
    assert_eq!(list_rules_versions(&cluster), [RulesVersion::LATEST.0; 3]);
    [1, 2, 3].into_iter().for_each(|node| cluster.kill_node(NodeId(node)));
    let start_next_release = |node: u32| {
        let mut command = cluster.create_command(&format!("start node-{node}.toml"));
        BackgroundProcess::spawn(command.env("MERGELEDGER_NEXT_VERSION", "1"))
    };
    let mut processes = Vec::from([1, 2].map(start_next_release));
    wait_until("node 3 is declared lost", || {
        cluster.run_command("node declare-lost 3").status.success()
    });
    let next_version = RulesVersion::LATEST.0 + 1;
    wait_until("the rules version rises", || list_rules_versions(&cluster) == [next_version; 2]);
    load.wait_for_commits(2000);

    std::fs::remove_dir_all(cluster.get_data_directory(NodeId(3))).unwrap();
    processes.push(start_next_release(3));
    cluster.wait_until_healthy();
    load.assert_promises_hold();

    processes.clear();
    let mut processes = [1, 2, 3].map(|node| {
        let mut command = cluster.create_command(&format!("start node-{node}.toml"));
        BackgroundProcess::spawn(command.stderr(Stdio::piped()))
    });
    wait_until("an older node exits", || processes.iter_mut().any(|process| !process.is_running()));
    let index = processes.iter_mut().position(|process| !process.is_running()).unwrap();
    let output = processes.into_iter().nth(index).unwrap().wait_for_output();
    let expected = format!("the cluster uses rules version {next_version}");
    assert!(!output.status.success() && get_stderr(&output).contains(&expected), "{output:?}");
}
