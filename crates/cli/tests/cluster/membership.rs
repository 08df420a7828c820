//! `mergeledger node`.

use std::fs::{self, File};
use std::net::TcpListener;

use mergeledger_types::NodeId;
use rustix::process::Signal;

use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, get_stderr, wait_until};

#[test]
fn node_is_added_and_another_removed_under_load() {
    let cluster = TestCluster::start("--shards 12");
    let load = RecordedLoad::start(&cluster, "peak", 12);
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [port, http_port] = listeners.each_ref().map(|socket| socket.local_addr().unwrap().port());
    let added = cluster.run_json(&format!(
        "node add --host 127.0.0.1 --port {port} --http-port {http_port} --worker-count 1"
    ));
    assert_eq!((&added["id"], &added["row"]), (&4.into(), &0.into()));
    drop(listeners);
    let log = File::create(cluster.get_directory().join("node-4.log")).unwrap();
    let new_node =
        BackgroundProcess::spawn(cluster.create_command("start node-4.toml").stderr(log));

    let get_replica_counts = || -> Vec<_> {
        let statuses = cluster.get_node_statuses();
        statuses.iter().map(|status| (status.node.0, status.serving_replica_count)).collect()
    };
    wait_until("replicas are balanced", || {
        get_replica_counts() == [(1, 6), (2, 12), (3, 12), (4, 6)]
    });
    cluster.run_json("node wait");
    cluster.run_json("node remove 1");
    wait_until("node 4 serves its row", || get_replica_counts() == [(2, 12), (3, 12), (4, 12)]);
    load.assert_promises_hold();

    let error = get_stderr(&cluster.run_command("node remove 1"));
    assert!(error.contains("has no node 1"), "{error}");
    new_node.send_signal(Signal::TERM);
    assert!(new_node.wait_for_output().status.success());
}

#[test]
fn recovery_without_quorum_waits_until_node_is_declared_lost() {
    let cluster = TestCluster::start("--shards 12");
    cluster.run_json("account create 7 --asset 1");
    cluster.run_json("mint --to 7 --amount 500");
    cluster.run_json("local stop --directory .");
    fs::remove_dir_all(cluster.get_data_directory(NodeId(3))).unwrap();
    let _nodes = [1, 2].map(|id| {
        let log = File::create(cluster.get_directory().join(format!("node-{id}.log"))).unwrap();
        BackgroundProcess::spawn(
            cluster.create_command(&format!("start node-{id}.toml")).stderr(log),
        )
    });
    wait_until("status names the missing node", || {
        let health = cluster.get_health();
        health["state"] == "unavailable" && health["waiting_for"].to_string().contains('3')
    });
    cluster.run_json("node declare-lost 3");
    wait_until("the ledger serves", || cluster.get_health()["state"] == "degraded");
    assert_eq!(cluster.run_json("audit")["assets"][0]["balance_sum"], "500");
}
