//! The commands that create, inspect and secure a cluster, and the monitoring routes.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use mergeledger_server::NodeFile;
use mergeledger_types::NodeId;
use serde_json::json;

use crate::harness::{TestCluster, create_command, get_stderr, parse_output, wait_until};

#[test]
fn init_writes_private_files_and_never_overwrites_them() {
    let directory = tempfile::tempdir().unwrap();
    let topology = "archive = 'none'\nnodes = [{host = 'a.example'}, {host = 'b.example'}, {host = 'c.example'}]";
    fs::write(directory.path().join("topology.toml"), topology).unwrap();
    let mut command = create_command("init topology.toml --output-directory output --json");
    command.current_dir(directory.path());
    assert_eq!(parse_output(command.output().unwrap())["nodes"][2]["address"], "c.example:7400");

    let get_path = |name| directory.path().join("output").join(name);
    for name in ["authority.toml", "admin.toml", "read.toml", "admin.token", "node-3.toml"] {
        assert_eq!(fs::metadata(get_path(name)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    let file = NodeFile::load(&get_path("node-3.toml")).unwrap();
    assert!(file.is_https_enabled());
    assert_eq!(file.genesis.row_count, 3);

    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(get_stderr(&output).contains("authority.toml"));
    assert_eq!(NodeFile::load(&get_path("node-3.toml")).unwrap(), file);
}

#[test]
fn single_node_keeps_assets_across_clean_restart() {
    let cluster = TestCluster::start("--nodes 1");
    cluster.run_json("asset create --id 2 --code EUR --scale 2");
    assert_eq!(
        cluster.run_command("asset create --id 2 --code USD --scale 2").status.code(),
        Some(1)
    );
    assert!(get_stderr(&cluster.run_command("start node-1.toml")).contains("data directory"));
    assert!(
        get_stderr(&cluster.run_command("local start --directory . --nodes 3")).contains("--nodes")
    );

    assert_eq!(cluster.run_json("local stop --directory ."), json!({"stopped": 1}));
    let log = fs::read_to_string(cluster.get_directory().join("node-1.log")).unwrap();
    assert!(log.trim_end().ends_with("stopped"), "{log}");
    assert_eq!(cluster.run_json("local stop --directory ."), json!({"stopped": 0}));
    cluster.restart_nodes();
    let assets = cluster.run_json("asset list")["assets"].take();
    assert_eq!((&assets[0]["code"], &assets[1]["code"]), (&json!("XTS"), &json!("EUR")));
}

#[test]
fn status_and_readiness_follow_node_failures() {
    let cluster = TestCluster::start("");
    let wait_for_state = |state: &str, tolerable_failure_count: u64| {
        wait_until(state, || {
            let health = cluster.get_health();
            health["state"] == state && health["tolerable_failure_count"] == tolerable_failure_count
        });
    };
    wait_for_state("healthy", 1);
    assert_eq!(cluster.send_http_get(NodeId(1), "/readyz").0, 200);
    assert!(cluster.send_http_get(NodeId(1), "/metrics").1.contains("\nmergeledger_replicas 60\n"));
    assert!(cluster.send_http_get(NodeId(1), "/v1/assets").1.contains("XTS"));

    cluster.kill_node(NodeId(3));
    wait_for_state("degraded", 0);
    assert_eq!(cluster.run_json("node list")["nodes"][2]["state"], "unreachable");
    cluster.kill_node(NodeId(2));
    wait_for_state("unavailable", 0);
    assert_eq!(cluster.run_command("status").status.code(), Some(1));
    wait_until("node 1 is not ready", || cluster.send_http_get(NodeId(1), "/readyz").0 == 503);
    assert_eq!(cluster.send_http_get(NodeId(1), "/livez").0, 200);

    cluster.restart_nodes();
    wait_for_state("healthy", 1);
}

#[test]
fn certificate_works_within_its_role_until_revoked() {
    let cluster = TestCluster::start("--nodes 1");
    cluster.run_json("certificate issue --name auditor --role read");
    assert_eq!(cluster.run_json("--profile auditor.toml audit")["ok"], true);
    let output =
        cluster.run_command("--profile auditor.toml asset create --id 2 --code EUR --scale 2");
    assert!(get_stderr(&output).contains("needs the role"), "{output:?}");

    assert_eq!(cluster.run_command("certificate revoke audtor").status.code(), Some(1));
    cluster.run_json("certificate revoke auditor");
    let expected = serde_json::json!({"name": "auditor", "role": "read", "revoked": true});
    assert_eq!(cluster.run_json("certificate list")["certificates"][1], expected);
    let output = cluster.run_command("--profile auditor.toml audit");
    assert!(get_stderr(&output).contains("revoked"), "{output:?}");
    assert_eq!(cluster.run_command("certificate revoke admin").status.code(), Some(1));
    cluster.assert_audit_passes();
}
