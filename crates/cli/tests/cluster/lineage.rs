//! A deployment has one ledger, ever.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};

use mergeledger_client::Profile;
use mergeledger_types::NodeId;
use rustix::process::Signal;

use crate::harness::{BackgroundProcess, TestCluster, get_stderr, wait_until};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn start_node(cluster: &TestCluster, node: NodeId) -> BackgroundProcess {
    BackgroundProcess::spawn(&mut cluster.create_command(&format!("start node-{node}.toml")))
}

#[track_caller]
fn wait_for_reason(cluster: &TestCluster, expected: &str) {
    wait_until(expected, || cluster.get_health().to_string().contains(expected));
}

#[track_caller]
fn assert_command_fails(cluster: &TestCluster, arguments: &str, expected: &str) {
    let output = cluster.run_command(arguments);
    assert!(!output.status.success() && get_stderr(&output).contains(expected), "{output:?}");
}

#[test]
fn empty_data_directories_never_become_a_second_ledger() {
    let cluster = TestCluster::start("");
    assert_command_fails(&cluster, "bootstrap", "already founded");
    cluster.run_json("local stop --directory .");
    NODES.iter().for_each(|&node| fs::remove_dir_all(cluster.get_data_directory(node)).unwrap());

    let _start = BackgroundProcess::spawn(&mut cluster.create_command("local start --directory ."));
    wait_for_reason(&cluster, "every data directory is empty");
    assert_command_fails(&cluster, "bootstrap", "already founded");
    let output = cluster.run_command("account create 1 --asset 1 --timeout 2s");
    assert!(matches!(output.status.code(), Some(1 | 4)), "{output:?}");
}

#[test]
fn client_refuses_a_ledger_of_another_lineage() {
    let cluster = TestCluster::start("--nodes 1");
    let lineage = cluster.get_node_statuses()[0].sequencer.lineage.unwrap().to_string();
    let profile = fs::read_to_string(cluster.get_directory().join("pay.toml")).unwrap();
    fs::write(cluster.get_directory().join("other.toml"), profile.replace(&lineage, "7")).unwrap();
    assert_command_fails(&cluster, "account get 1 --profile other.toml", "the profile expects");
}

#[test]
fn overwritten_end_of_the_sequencer_log_halts_recovery() {
    let cluster = TestCluster::start("");
    cluster.kill_node(NODES[2]);
    (1..=10).for_each(|id| _ = cluster.run_json(&format!("account create {id} --asset 1")));
    NODES[..2].iter().for_each(|&node| cluster.kill_node(node));
    let entries = fs::read_dir(cluster.get_data_directory(NODES[1])).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let path =
        paths.filter(|path| path.to_str().unwrap().contains("sequencer-log-0")).max().unwrap();
    let end = fs::read(&path).unwrap().iter().rposition(|&byte| byte != 0).unwrap() + 1;
    let garbage = [0x5a; 16 << 10];
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&garbage, (end - garbage.len()) as u64).unwrap();

    let _processes = [NODES[1], NODES[2]].map(|node| start_node(&cluster, node));
    wait_for_reason(&cluster, "node 2 has block");
    cluster.run_json("node declare-lost 1");
    assert!(!cluster.run_command("account get 10 --timeout 3s").status.success());
    wait_for_reason(&cluster, "node 2 has block");
}

#[test]
fn clean_restart_resumes_unattended_while_another_node_is_down() {
    let cluster = TestCluster::start("");
    cluster.kill_node(NODES[2]);
    cluster.run_json("account create 1 --asset 1");
    cluster.signal_node(NODES[1], Signal::TERM);
    let log_path = cluster.get_directory().join("node-2.log");
    wait_until("node 2 stops", || fs::read_to_string(&log_path).unwrap().contains("stopped"));
    let _process = start_node(&cluster, NODES[1]);
    cluster.run_json("account create 2 --asset 1 --timeout 100s");
}

#[test]
fn data_directory_is_private_also_if_it_existed() {
    let cluster = TestCluster::start("--nodes 1");
    let directory = cluster.get_data_directory(NODES[0]);
    let get_mode = || fs::metadata(&directory).unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(), 0o700);
    cluster.kill_node(NODES[0]);
    fs::set_permissions(&directory, PermissionsExt::from_mode(0o755)).unwrap();
    cluster.restart_nodes();
    assert_eq!(get_mode(), 0o700);
}

#[test]
fn emptied_deployment_of_the_first_release_is_not_founded_again() {
    let cluster = TestCluster::start("--nodes 1");
    cluster.kill_node(NODES[0]);
    fs::remove_dir_all(cluster.get_data_directory(NODES[0])).unwrap();
    fs::remove_file(cluster.get_directory().join("lineage.json")).unwrap();
    cluster.write_file("admin.toml", cluster.read_file("admin.toml").replace("lineage", "#"));
    let _process = start_node(&cluster, NODES[0]);
    wait_for_reason(&cluster, "every data directory is empty");
    assert_command_fails(&cluster, "bootstrap", "under version 0.1.0");
}

#[test]
fn starting_node_rejects_the_certificate_of_a_removed_node() {
    let cluster = TestCluster::start("--nodes 4 --shards 2 --block-interval 50ms");
    let removed_node = NodeId(4);
    cluster.run_json("node remove 4");
    wait_until("node 4 stops", || cluster.read_file("node-4.log").contains("has been removed"));
    cluster.run_json("account create 1 --asset 1");
    let parse_file = |name: &str| cluster.read_file(name).parse::<toml::Table>().unwrap();
    let mut profile = parse_file("admin.toml");
    profile["credentials"] =
        parse_file(&format!("node-{removed_node}.toml"))["credentials"].clone();
    cluster.write_file("removed.toml", profile.to_string());
    NODES.iter().for_each(|&node| cluster.kill_node(node));

    let _process = start_node(&cluster, NODES[0]);
    wait_until("node 1 rejects the certificate", || {
        let output = cluster.run_command("node declare-lost 2 --profile removed.toml --timeout 2s");
        assert!(!output.status.success(), "{output:?}");
        get_stderr(&output).contains("revoked")
    });
}

#[test]
fn status_names_an_emptied_voter_instead_of_advising_a_second_loss() {
    let cluster = TestCluster::start("");
    NODES.iter().for_each(|&node| cluster.kill_node(node));
    fs::remove_dir_all(cluster.get_data_directory(NODES[1])).unwrap();
    let _processes = [NODES[0], NODES[1]].map(|node| start_node(&cluster, node));
    wait_for_reason(&cluster, "already empty or corrupt on node 2");
}

#[test]
fn followed_export_ends_when_its_seed_belongs_to_another_cluster() {
    let clusters = [(); 2].map(|()| TestCluster::start("--nodes 1"));
    let [path, other_path] = clusters.each_ref().map(|it| it.get_directory().join("read.toml"));
    let output_path = clusters[0].get_directory().join("feed.csv");
    let mut command =
        clusters[0].create_command("export payments --follow --profile read.toml --timeout 2s");
    let mut export = command.stdout(fs::File::create(&output_path).unwrap()).spawn().unwrap();
    wait_until("the export runs", || fs::metadata(&output_path).unwrap().len() > 0);
    let seed_addresses = Profile::load(other_path).unwrap().seed_addresses;
    Profile { seed_addresses, ..Profile::load(&path).unwrap() }.save(path).unwrap();
    clusters[0].run_json("local stop --directory .");
    wait_until("the export ends", || export.try_wait().unwrap().is_some());
    assert_eq!(export.wait().unwrap().code(), Some(1));
}
