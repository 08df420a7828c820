//! `mergeledger row`, and the demotion of silent rows.

use std::fs;
use std::net::TcpListener;

use mergeledger_types::NodeId;
use serde_json::{Value, json};

use crate::backup::{create_backup, get_archive_path, restore_cluster};
use crate::harness::{RecordedLoad, TestCluster, get_stderr, wait_until};
use crate::membership::start_node;

/// Writes `row.toml` with nodes on free ports. `settings` are further lines of each node.
fn write_row_file(cluster: &TestCluster, node_count: usize, settings: &str) {
    let bind_port = |_| TcpListener::bind("127.0.0.1:0").unwrap();
    let listeners = Vec::from_iter((0..2 * node_count).map(bind_port));
    let describe_node = |pair: &[TcpListener]| {
        let [port, http_port] = [0, 1].map(|index| pair[index].local_addr().unwrap().port());
        format!(
            "[[nodes]]\nhost = '127.0.0.1'\nport = {port}\nhttp_port = {http_port}\n\
             worker_count = 1\n{settings}\n"
        )
    };
    let text = String::from_iter(listeners.chunks(2).map(describe_node));
    fs::write(cluster.get_directory().join("row.toml"), text).unwrap();
}

fn add_row(cluster: &TestCluster, node_count: usize, region: &str) -> Value {
    write_row_file(cluster, node_count, &format!("region = '{region}'"));
    cluster.run_json("row add row.toml")
}

/// Returns each row's number and role, as in `0:voting 1:learner`.
fn describe_rows(cluster: &TestCluster) -> String {
    let list = cluster.run_json("row list");
    let describe_row = |row: &Value| format!("{}:{}", row["row"], row["role"].as_str().unwrap());
    Vec::from_iter(list["rows"].as_array().unwrap().iter().map(describe_row)).join(" ")
}

#[track_caller]
fn assert_command_fails(cluster: &TestCluster, arguments: &str, expected: &str) {
    let output = cluster.run_command(arguments);
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(get_stderr(&output).contains(expected), "{output:?}");
}

fn wait_for_tolerance(cluster: &TestCluster, voting_rows: Value, failure_count: u64) {
    wait_until(&format!("rows {voting_rows} tolerate {failure_count} failure(s)"), || {
        let health = cluster.get_health();
        health["voting_rows"] == voting_rows && health["tolerable_failure_count"] == failure_count
    });
}

#[test]
fn three_rows_become_five_and_three_again_under_load() {
    let cluster = TestCluster::start("--shards 12 --archive archive");
    cluster.run_json("row set-regions a b c");
    let mut load = RecordedLoad::start(&cluster, "contended", 45);
    assert_eq!(add_row(&cluster, 2, "a")["row"], 3);
    let mut processes = Vec::from([4, 5].map(|id| start_node(&cluster, id)));
    cluster.run_json("--timeout 2m node wait");
    assert_eq!(describe_rows(&cluster), "0:voting 1:voting 2:voting 3:learner");
    cluster.wait_until_healthy();

    assert_eq!(add_row(&cluster, 1, "b")["nodes"][0]["id"], 6);
    processes.push(start_node(&cluster, 6));
    cluster.run_json("--timeout 2m node wait");
    assert_eq!(describe_rows(&cluster), "0:voting 1:voting 2:voting 3:voting 4:voting");
    wait_for_tolerance(&cluster, json!([0, 1, 2, 3, 4]), 2);
    load.wait_for_commits(2000);

    assert_eq!(cluster.run_json("row remove 0 1")["nodes"], json!([1, 2]));
    assert_eq!(describe_rows(&cluster), "2:voting 3:voting 4:voting");
    wait_for_tolerance(&cluster, json!([2, 3, 4]), 1);
    load.wait_for_commits(2000);
    load.assert_promises_hold();

    let expected_assets = cluster.audit_reachable_nodes("")["assets"].take();
    create_backup(&cluster);
    drop(processes);
    cluster.run_json("local stop --directory .");
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), "--shards 12");
    assert_eq!(restored.audit_reachable_nodes("")["assets"], expected_assets);
}

#[test]
fn five_rows_lose_two_and_later_a_third_and_all_return() {
    let cluster = TestCluster::start("--nodes 5 --rows 5 --shards 12");
    let mut load = RecordedLoad::start(&cluster, "peak", 100);
    let leader = cluster.find_leader();
    let mut nodes = [1, 2, 3, 4, 5].map(NodeId);
    nodes.sort_by_key(|&node| node != leader);
    nodes[..2].iter().for_each(|&node| cluster.kill_node(node));
    wait_for_tolerance(&cluster, json!([0, 1, 2, 3, 4]), 0);
    load.wait_for_commits(2000);

    wait_for_tolerance(&cluster, nodes[2..].iter().map(|node| node.0 - 1).collect(), 1);
    let status = String::from_utf8(cluster.run_command("status").stdout).unwrap();
    assert!(status.contains("degraded") && status.contains("reduced to rows"), "{status}");
    cluster.kill_node(nodes[2]);
    fs::remove_dir_all(cluster.get_data_directory(nodes[2])).unwrap();
    load.wait_for_commits(4000);

    cluster.restart_nodes();
    wait_for_tolerance(&cluster, json!([0, 1, 2, 3, 4]), 2);
    load.assert_promises_hold();
}

#[test]
fn changes_that_would_weaken_the_ledger_are_rejected() {
    let cluster = TestCluster::start("--shards 3");
    assert_command_fails(&cluster, "row remove 0", "2 row(s) would remain");
    assert_command_fails(&cluster, "row remove 3", "has no row 3");
    write_row_file(&cluster, 1, "region = 'a'");
    assert_command_fails(&cluster, "row add row.toml", "run `row set-regions`");
    cluster.run_json("row set-regions a b c");
    write_row_file(&cluster, 1, "");
    assert_command_fails(&cluster, "row add row.toml", "needs a region");
    write_row_file(&cluster, 1, "region = 'a'\nsequencer_only = true");
    assert_command_fails(&cluster, "row add row.toml", "a node that accepts replicas");

    let added = add_row(&cluster, 2, "a");
    assert_command_fails(&cluster, "row add row.toml", "already in row 3");
    fs::remove_file(cluster.get_directory().join("node-5.toml")).unwrap();
    assert_eq!(cluster.run_json("row add row.toml"), added);
    assert_command_fails(&cluster, "row remove 2", "first add a row in a third region");
    write_row_file(&cluster, 1, "region = 'a'");
    assert_command_fails(&cluster, "row add row.toml", "region a would have a majority");
    add_row(&cluster, 1, "b");
    write_row_file(&cluster, 1, "region = 'c'");
    assert_command_fails(&cluster, "row add row.toml", "at most 5 rows");

    // Their nodes have never started.
    cluster.run_json("row remove 3");
    assert_eq!(describe_rows(&cluster), "0:voting 1:voting 2:voting 4:learner");
    assert_eq!(cluster.run_json("row set-regions a b c d")["rows"][3]["region"], "d");
    assert_eq!(add_row(&cluster, 1, "c")["row"], 3);
}
