//! Certificates expire, renew without a restart, and follow a rotation of the authority.

use std::time::Duration;

use mergeledger_client::{Client, ClientOptions, Consistency, Profile};
use mergeledger_types::{AccountId, NodeId};
use serde_json::Value;

use crate::harness::{RecordedLoad, TestCluster, wait_until};

const DAY_SECONDS: u64 = 24 * 3600;

fn read_validity_days(cluster: &TestCluster) -> u64 {
    let (_, metrics) = cluster.send_http_get(NodeId(1), "/metrics");
    let prefix = "mergeledger_certificate_validity_seconds ";
    let value = metrics.lines().find_map(|line| line.strip_prefix(prefix)).expect(&metrics);
    value.parse::<u64>().unwrap().div_ceil(DAY_SECONDS)
}

fn list_warnings(cluster: &TestCluster) -> Vec<Value> {
    let entries = cluster.run_json("status")["expiring_certificates"].take();
    entries.as_array().into_iter().flatten().map(|entry| entry["name"].clone()).collect()
}

#[test]
fn status_and_metric_warn_until_a_running_node_has_its_renewal() {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    assert_eq!((read_validity_days(&cluster), list_warnings(&cluster)), (730, vec![]));
    cluster.run_json("certificate renew node-1.toml pay.toml --valid-for 29d");
    assert_eq!(read_validity_days(&cluster), 29);
    wait_until("status warns", || list_warnings(&cluster) == ["node/1", "pay"]);
    assert!(cluster.run_text("status", 0).contains("certificate renew"));

    // The node keeps its certificate if the file is invalid.
    let node_file = cluster.read_file("node-1.toml");
    cluster.write_file("node-1.toml", &node_file[..node_file.len() - 20]);
    assert_eq!(read_validity_days(&cluster), 29);
    cluster.write_file("node-1.toml", node_file);
    cluster.run_json("certificate renew");
    assert_eq!((read_validity_days(&cluster), list_warnings(&cluster)), (730, vec![]));
}

#[test]
fn expired_certificate_can_be_renewed_but_a_foreign_one_cannot() {
    let [cluster, other_cluster] = [(); 2].map(|()| TestCluster::start("--nodes 1 --shards 2"));
    cluster.run_json("certificate renew admin.toml --valid-for 1s");
    std::thread::sleep(Duration::from_secs(2));
    assert!(cluster.run_text("asset list", 1).contains("expired"));
    cluster.run_json("certificate renew");
    cluster.run_json("asset list");
    cluster.write_file("foreign.toml", other_cluster.read_file("admin.toml"));
    assert!(cluster.run_text("certificate renew foreign.toml", 1).contains("another authority"));
}

#[test]
fn authority_issues_a_successor_of_an_expired_admin_certificate() {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    cluster.run_json("certificate issue --name former --role admin --expires-in 1s");
    std::thread::sleep(Duration::from_secs(1));
    let command = "--profile former.toml certificate issue --name successor --role admin";
    assert!(cluster.run_text(command, 1).contains("expired"));
    cluster.run_json(&format!("{command} --expires-in 90d --use-authority"));
    cluster.run_json("--profile successor.toml certificate revoke admin");
}

#[test]
fn authority_rotates_under_load_and_ends_the_old_certificates() {
    let cluster = TestCluster::start("--shards 6");
    let old_node_file = cluster.read_file("node-2.toml");
    let mut load = RecordedLoad::start(&cluster, "peak", 20);
    cluster.run_text("authority switch", 1);
    cluster.run_json("authority add");

    // It trusts both authorities, but its certificate is of the old one, and it follows no file.
    let mut old_profile = Profile::load(cluster.get_directory().join("pay.toml")).unwrap();
    old_profile.credentials.path = None;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let options = ClientOptions { timeout: Duration::from_secs(5), ..ClientOptions::default() };
    let old_client = runtime.block_on(Client::connect(&old_profile, options)).unwrap();
    let can_read = || {
        runtime.block_on(old_client.read_accounts(&[AccountId(1)], Consistency::Current)).is_ok()
    };

    let node_file = cluster.read_file("node-2.toml");
    cluster.write_file("node-2.toml", old_node_file);
    assert!(cluster.run_text("authority switch", 1).contains("node 2"));
    cluster.write_file("node-2.toml", node_file);
    cluster.run_json("authority switch");
    wait_until("the old certificate still works", can_read);
    load.wait_for_commits(2000);
    cluster.run_json("authority retire");
    wait_until("the old certificate's connections have ended", || !can_read());
    load.assert_promises_hold();
    assert_eq!(cluster.send_http_get(NodeId(1), "/v1/assets").0, 200);
    assert_eq!(cluster.read_file("authority.pem").matches("BEGIN CERTIFICATE").count(), 1);
}

/// reports-30. Each step fails before its first write, and then after it has renewed the files.
#[test]
fn each_failed_step_of_a_rotation_can_be_repeated() {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    let count_certificates = |name| cluster.read_file(name).matches("BEGIN CERTIFICATE").count();
    let initial_count = count_certificates("node-1.toml");
    let root_path = cluster.get_directory().join("authority.pem");
    for (step, added_count) in [("add", 1), ("switch", 1), ("retire", 0)] {
        let command = format!("authority {step}");
        let profile = cluster.read_file("pay.toml");
        cluster.write_file("pay.toml", format!("{profile}\n[extra]\n"));
        assert!(cluster.run_text(&command, 1).contains("repeat this command"));
        cluster.write_file("pay.toml", profile);

        std::fs::remove_file(&root_path).unwrap();
        std::fs::create_dir(&root_path).unwrap();
        assert!(cluster.run_text(&command, 1).contains("repeat this command"));
        std::fs::remove_dir(&root_path).unwrap();

        cluster.run_json(&command);
        assert_eq!(count_certificates("node-1.toml"), initial_count + added_count);
        assert_eq!(count_certificates("authority.pem"), 1 + added_count);
    }
    cluster.run_json("--profile pay.toml asset list");
}

#[test]
fn status_names_a_node_that_lacks_its_renewed_file() {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    cluster.run_json("certificate renew node-1.toml --valid-for 100d");
    cluster.write_file("copy.toml", cluster.read_file("node-1.toml"));
    assert_eq!(cluster.run_json("status")["nodes_with_outdated_files"], Value::Null);
    cluster.run_json("certificate renew copy.toml");
    assert!(cluster.run_text("status", 0).contains("node 1 lacks its renewed node file"));
    cluster.write_file("node-1.toml", cluster.read_file("copy.toml"));
    assert_eq!(cluster.run_json("status")["nodes_with_outdated_files"], Value::Null);
}

/// Moves the only admin profile to `operator/admin.toml`, outside the deployment.
fn start_cluster_with_external_profile() -> TestCluster {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    let directory = cluster.get_directory();
    std::fs::create_dir(directory.join("operator")).unwrap();
    std::fs::rename(directory.join("admin.toml"), directory.join("operator/admin.toml")).unwrap();
    cluster
}

#[test]
fn rotation_renews_the_callers_profile_outside_the_deployment() {
    let cluster = start_cluster_with_external_profile();
    let options = "--profile operator/admin.toml --deployment .";
    cluster.run_json(&format!("authority add {options}"));
    cluster.run_json(&format!("certificate renew operator/admin.toml {options}"));
    cluster.run_json(&format!("authority switch {options}"));
    cluster.run_json(&format!("authority retire {options}"));
    cluster.run_json(&format!("certificate issue --name successor --role admin {options}"));
}

#[test]
fn rotation_requires_an_admin_profile() {
    let cluster = start_cluster_with_external_profile();
    let authority_file = cluster.read_file("authority.toml");
    assert!(cluster.run_text("authority add --profile read.toml", 1).contains("action admin"));
    assert_eq!(cluster.read_file("authority.toml"), authority_file);
}

/// A node connects its gateway at the first request, with the profile that it loaded at its start.
#[tokio::test]
async fn client_connects_with_the_renewed_file_after_its_loaded_certificate_has_expired() {
    let cluster = TestCluster::start("--nodes 1 --shards 2");
    cluster.run_json("certificate renew pay.toml --valid-for 1s");
    let profile = Profile::load(cluster.get_directory().join("pay.toml")).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.run_json("certificate renew pay.toml");
    Client::connect(&profile, ClientOptions::default()).await.unwrap();
}
