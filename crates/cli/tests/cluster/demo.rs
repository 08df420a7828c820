//! `mergeledger demo`.

use std::{fs, path::Path};

use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;

use crate::harness::{BackgroundProcess, create_command, parse_output, wait_until};

fn count_entries(directory: &Path) -> usize {
    fs::read_dir(directory).unwrap().count()
}

#[test]
fn demo_verifies_workloads_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("demo --json --rate 20000");
    let report = parse_output(command.env("TMPDIR", directory.path()).output().unwrap());
    assert_eq!(report["ok"], true);
    assert_eq!(report["peak"]["violations"], 0);
    assert!(report["peak"]["committed"].as_u64().unwrap() > 0);
    assert_eq!(report["national"]["violations"], 0);
    assert!(report["national"]["kinds"]["capture"]["count"].as_u64().unwrap() > 0);
    assert_eq!(report["payroll"]["committed"], 30_000);
    assert_eq!(report["payroll"]["refused"], 20_000);
    assert!(report["paused_node"].is_u64());
    assert_eq!(report["audit"]["ok"], true);
    assert_eq!(report["audit"]["unreachable_nodes"], Value::Array(Vec::new()));
    assert_eq!(count_entries(directory.path()), 0);
}

#[test]
fn interrupted_demo_stops_its_nodes_and_removes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let demo = BackgroundProcess::spawn(create_command("demo").env("TMPDIR", directory.path()));
    let read_pids = || -> Option<Vec<Pid>> {
        let cluster_directory = fs::read_dir(directory.path()).ok()?.next()?.ok()?.path();
        let bytes = fs::read(cluster_directory.join("cluster.json")).ok()?;
        let manifest: Value = serde_json::from_slice(&bytes).unwrap();
        let read_pid = |node: &Value| Pid::from_raw(node["pid"].as_i64()? as i32);
        manifest["nodes"].as_array()?.iter().map(read_pid).collect()
    };
    wait_until("all nodes are started", || read_pids().is_some());
    let pids = read_pids().unwrap();

    demo.send_signal(Signal::INT);
    assert_eq!(demo.wait_for_output().status.code(), Some(1));
    assert!(pids.into_iter().all(|pid| test_kill_process(pid).is_err()));
    assert_eq!(count_entries(directory.path()), 0);
}
