//! `init`, `bootstrap` and `local start`, when they are repeated, interrupted or early.

use std::io::Write;
use std::{fs, thread};

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, parse_output, wait_until};

#[test]
fn local_cluster_restarts_without_a_removed_node() {
    let cluster = TestCluster::start("--nodes 4 --shards 6 --workers 1");
    cluster.run_json("node remove 4");
    wait_until("the manifest omits node 4", || {
        cluster.run_json("local stop --directory .");
        cluster.run_json("local start --directory .")["nodes"].as_array().unwrap().len() == 3
    });
}

#[test]
fn concurrent_local_starts_record_every_process() {
    let cluster = TestCluster::create_directory();
    thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(|| cluster.restart_nodes())));
    assert_eq!(cluster.run_json("local stop --directory .")["stopped"], 3);
}

#[test]
fn local_start_replaces_only_the_files_of_its_own_interrupted_creation() {
    let cluster = TestCluster::create_directory();
    let authority_path = cluster.get_directory().join("authority.toml");
    fs::write(&authority_path, "original").unwrap();
    for _ in 0..2 {
        let output = cluster.run_command("local start --directory . --nodes 1");
        assert!(get_stderr(&output).contains("File exists"), "{output:?}");
        assert_eq!(fs::read_to_string(&authority_path).unwrap(), "original");
    }
    fs::write(cluster.get_directory().join("cluster.json.incomplete"), "").unwrap();
    cluster.run_json("local start --directory . --nodes 1");
}

#[test]
fn bootstrap_waits_for_a_node_that_starts_late() {
    let cluster = TestCluster::create_directory();
    // A file in place of its directory makes node 3 exit, so no ledger is founded.
    fs::write(cluster.get_directory().join("node-3"), "").unwrap();
    let output = cluster.run_command("local start --directory . --workers 1");
    assert!(get_stderr(&output).contains("node 3 exited"), "{output:?}");
    fs::remove_file(cluster.get_directory().join("node-3")).unwrap();

    let log_path = cluster.get_directory().join("bootstrap.log");
    let mut command = cluster.create_command("--json bootstrap --timeout 120s");
    command.env("MERGELEDGER_LOG", "debug").stderr(fs::File::create(&log_path).unwrap());
    let bootstrap = BackgroundProcess::spawn(&mut command);
    wait_until("bootstrap has failed to reach node 3", || {
        fs::read_to_string(&log_path).unwrap().contains(r#""connection ended","node":"3""#)
    });
    let _node = BackgroundProcess::spawn(&mut cluster.create_command("start node-3.toml"));
    assert!(!parse_output(bootstrap.wait_for_output())["lineage"].is_null());
}

#[test]
fn node_serves_and_stops_while_its_stderr_is_blocked() {
    let cluster = TestCluster::start("--nodes 1 --workers 1");
    cluster.run_json("local stop --directory .");
    let (_reader, mut writer) = std::os::unix::net::UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = cluster.create_command("start node-1.toml");
    let mut node = BackgroundProcess::spawn(command.stderr(std::os::fd::OwnedFd::from(writer)));
    cluster.wait_until_healthy();
    cluster.run_json("account create 1 --asset 1");
    node.send_signal(rustix::process::Signal::TERM);
    wait_until("the node exits", || !node.is_running());
}

#[test]
fn default_node_id_skips_a_removed_node_without_a_node_file() {
    let cluster = TestCluster::start("--nodes 1 --shards 1");
    let node = cluster.run_json("node add --host 127.0.0.1 --port 9990");
    cluster.run_json("node remove 2");
    std::fs::remove_file(cluster.get_directory().join(node["node_file"].as_str().unwrap()))
        .unwrap();
    assert_eq!(cluster.run_json("node add --host 127.0.0.1 --port 9992")["id"], 3);
}

/// The name is reserved, so it never resolves.
#[test]
fn added_node_joins_the_row_of_its_host() {
    let cluster = TestCluster::start("--shards 1");
    let format_arguments = |port: u16| {
        format!("node add --host Ledger.invalid --port {port} --http-port {}", port + 1)
    };
    assert_eq!(cluster.run_json("node add --host ledger.invalid --row 1")["row"], 1);
    assert_eq!(cluster.run_json(&format_arguments(7402))["row"], 1);
    let text = cluster.run_text(&format!("{} --row 2", format_arguments(7404)), 1);
    assert!(text.contains("would have node 4 of row 1 and node 6 of row 2"), "{text}");
    assert!(!cluster.get_directory().join("node-6.toml").exists());
}
