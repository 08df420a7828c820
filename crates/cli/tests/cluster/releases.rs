//! This build opens the files that `scripts/write-release-fixture` wrote with earlier releases.

use std::net::TcpListener;
use std::sync::Arc;

use mergeledger_client::Profile;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_storage::{Disk, FileDisk, Log, LogOptions, LogRecord};
use mergeledger_transport::CertificateAuthority;
use mergeledger_types::{NodeId, Principal, Role};
use serde_json::{Value, json};

use crate::access::{ROLES, assert_certificate_has_role, assert_token_has_role};
use crate::backup::{
    SMALL_CLUSTER, create_backup, extract_fixture, get_archive_path, restore_cluster,
};
use crate::clickhouse::find_free_port;
use crate::harness::{BackgroundProcess, TestCluster, wait_until};
use crate::http_client::HttpClient;
use crate::interruptions::append_to_feed;
use crate::ledger_content::LedgerContent;
use crate::legacy_settlements::start_fixture;

/// A fixture fixes its nodes' ports, so concurrent test runs take turns by binding `lock_port`.
pub fn lock_fixture_ports(lock_port: u16) -> TcpListener {
    let mut listener = None;
    wait_until("the fixture's ports are free", || {
        listener = TcpListener::bind(("127.0.0.1", lock_port)).ok();
        listener.is_some()
    });
    listener.unwrap()
}

/// Generates the credentials of the nodes, and a profile for `admin` and for each of `clients`.
pub fn start_nodes(cluster: &TestCluster, clients: &[(String, Role)]) -> Vec<BackgroundProcess> {
    let read_node_file = |name: &str| -> toml::Table {
        let text = cluster.read_file(name).replace("ARCHIVE", &get_archive_path(cluster));
        toml::from_str(&text).unwrap()
    };
    let genesis: ClusterConfig =
        serde_json::from_str(read_node_file("node-1.toml")["genesis"].as_str().unwrap()).unwrap();
    let authority = CertificateAuthority::generate(genesis.cluster_id).unwrap();
    let issue_credentials = |principal| {
        authority.issue_credentials_for_hosts(&principal, &["127.0.0.1".to_owned()]).unwrap()
    };
    for (name, role) in clients.iter().cloned().chain([("admin".to_owned(), Role::Admin)]) {
        let credentials = issue_credentials(Principal::Client { name: name.clone(), role });
        let seed_addresses = genesis.nodes.iter().map(|node| node.address.clone()).collect();
        let profile = Profile { lineage: None, region: None, seed_addresses, credentials };
        cluster.write_file(&format!("{name}.toml"), toml::to_string(&profile).unwrap());
    }
    let start_node = |id: NodeId| {
        let name = format!("node-{id}.toml");
        let (mut file, credentials) =
            (read_node_file(&name), issue_credentials(Principal::Node(id)));
        file.insert("credentials".to_owned(), toml::Value::try_from(credentials).unwrap());
        cluster.write_file(&name, file.to_string());
        BackgroundProcess::spawn(&mut cluster.create_command(&format!("start {name}")))
    };
    genesis.nodes.iter().map(|node| start_node(node.id)).collect()
}

#[test]
fn archives_backups_cursors_settlements_and_indexes_of_earlier_releases_open() {
    let _port_lock = lock_fixture_ports(9760);
    for (version, has_settlement) in [("0.2.0", false), ("0.3.0", true), ("0.4.0", true)] {
        let cluster = extract_fixture(&format!("release-{version}.tar.xz"));
        let read_rows = |name| -> Vec<Value> {
            cluster.read_file(name).lines().map(|line| line.parse().unwrap()).collect()
        };
        let restore_archive = |name| {
            let archive = format!("{}/{name}", cluster.get_directory().display());
            cluster.run_json(&format!("backup verify --archive {archive}"));
            restore_cluster(&archive, SMALL_CLUSTER).0
        };
        let mut copies = Vec::from(["archive", "offline"].map(restore_archive));

        let _nodes = start_nodes(&cluster, &[]);
        wait_until("the node serves", || {
            cluster.get_node_statuses().iter().any(|it| it.is_serving)
        });
        assert_eq!(cluster.run_json_lines("export payments", 0), read_rows("payments.jsonl"));
        append_to_feed(&cluster, "--json", 0);
        assert_eq!(read_rows("feed"), read_rows("payments.jsonl"));

        let command =
            format!("indexer --sqlite index.sqlite --listen 127.0.0.1:{}", find_free_port());
        let _indexer = BackgroundProcess::spawn(&mut cluster.create_command(&command));
        let statement = read_rows("statement.jsonl");
        let command =
            format!("account statement 1 --to-block {}", statement.last().unwrap()["block"]);
        wait_until("the indexer answers", || cluster.run_command(&command).status.success());
        assert_eq!(cluster.run_json_lines(&command, 0), statement);

        create_backup(&cluster);
        copies.push(restore_archive("archive"));
        let content = LedgerContent::read(&cluster);
        for ledger in copies.iter().chain([&cluster]) {
            if has_settlement {
                let repeat = ledger.run_json("payment refund order --key first --amount 10");
                assert_eq!(repeat["replayed"], true);
                let text = ledger.run_text("payment refund order --key second --amount 21", 3);
                assert!(text.contains("exceeds"), "{text}");
            }
            LedgerContent::read(ledger).assert_equal(&content);
        }
    }
}

/// The fixture has no key, so each certificate is a new one for the principal that 0.4.0 has recorded.
#[test]
fn tokens_and_certificates_of_an_earlier_release_keep_their_rights_and_ids() {
    let _port_lock = lock_fixture_ports(9780);
    let cluster = extract_fixture("credentials-0.4.0.tar.xz");
    let names = ROLES.into_iter().zip(Role::ALL).chain([("revoked", Role::Admin)]);
    let clients = Vec::from_iter(names.map(|(name, role)| (format!("old-{name}"), role)));
    let _nodes = start_nodes(&cluster, &clients);
    cluster.wait_until_healthy();
    let manifest = json!({"token": "", "nodes": [{"http_url": "http://127.0.0.1:9782"}]});
    cluster.write_file("cluster.json", manifest.to_string());
    let load_token = |name: &str| {
        let created: Value = cluster.read_file(&format!("{name}.json")).parse().unwrap();
        HttpClient::new(&cluster, 0).with_token(created["token"].as_str().unwrap())
    };

    let transfer = json!({"from": 1, "to": 2, "amount": 1, "asset": 1});
    let results = cluster.read_file("results.jsonl");
    for result in results.lines().map(|line| line.parse::<Value>().unwrap()) {
        let repeat =
            load_token("pay").send_request("POST /v1/payments", result["id"].as_str(), &transfer);
        assert_eq!(repeat.expect_status(200)["block"], result["block"]);
    }
    let repeat =
        cluster.run_json("--profile old-pay.toml pay --id known --from 1 --to 2 --amount 1");
    assert_eq!((&repeat["replayed"], load_token("read").get_balance(2)), (&json!(true), 3));

    load_token("revoked").get_path("/v1/accounts/1").assert_problem(401, "invalid_token");
    assert!(cluster.run_text("--profile old-revoked.toml account get 1", 1).contains("revoked"));
    ROLES.iter().for_each(|role| assert_token_has_role(&load_token(role), role));
    ROLES
        .iter()
        .for_each(|role| assert_certificate_has_role(&cluster, &format!("old-{role}"), role));
}

/// independent-1. Nodes 1 and 2 differ, and node 3 can only copy one of them, so the tie must hold
/// until node 1 loses its foreign log.
#[test]
fn emptied_node_does_not_confirm_its_source_after_an_upgrade() {
    let _port_lock = lock_fixture_ports(9770);
    let cluster = extract_fixture("diverged-cluster-0.4.0.tar.xz");
    let mut nodes = start_nodes(&cluster, &[]);
    wait_until("a node answers", || !cluster.get_node_statuses().is_empty());
    let output = cluster.run_command("--timeout 60s burn --from 7 --amount 500000 --asset 1");
    let has_outcome = matches!(output.status.code(), Some(0 | 3));
    assert!(!has_outcome, "a copy has broken the tie: {output:?}");
    assert!(nodes.iter_mut().all(BackgroundProcess::is_running));

    drop(nodes.remove(0));
    std::fs::remove_dir_all(cluster.get_directory().join("node-1")).unwrap();
    let _node = BackgroundProcess::spawn(&mut cluster.create_command("start node-1.toml"));
    cluster.wait_until_healthy();
    let text = cluster.run_text("burn --from 7 --amount 101 --asset 1", 3);
    assert!(text.contains("insufficient_funds"), "{text}");
    cluster.run_text("burn --from 7 --amount 100 --asset 1", 0);
}

/// Rewrites the log of `node` without the records whose headers `is_removed` selects.
fn remove_log_records(cluster: &TestCluster, node: u32, mut is_removed: impl FnMut(&[u8]) -> bool) {
    let directory = cluster.get_directory().join(format!("node-{node}/data"));
    let disk = Arc::new(FileDisk::open(directory).unwrap());
    let (options, mut records) =
        (LogOptions { name_prefix: "log", segment_bytes: 1 << 20 }, Vec::new());
    let keep_record = |_, header: &[u8], payload: &[u8]| {
        if !is_removed(header) {
            records.push(LogRecord { header: header.to_vec(), payload: payload.to_vec().into() });
        }
        Ok(())
    };
    drop(Log::open(disk.clone(), options, keep_record).unwrap());
    disk.list_files("log-").unwrap().iter().for_each(|name| disk.remove_file(name).unwrap());
    Log::open(disk, options, |_, _, _| Ok(())).unwrap().0.append(&records).unwrap();
}

/// independent-1. The foreign log of node 1 lacks block 1, and that of node 2 ends before the fork.
#[test]
#[should_panic(expected = "the copy's log has won")]
fn known_bug_copy_does_not_win_if_every_replica_has_a_gap() {
    let _port_lock = lock_fixture_ports(9770);
    let cluster = extract_fixture("diverged-cluster-0.4.0.tar.xz");
    // Tag 0 is an entry. Effects have their shard and their block, here in one byte each.
    let find_block = |header: &[u8]| (header[0] != 0).then(|| header[2]);
    remove_log_records(&cluster, 1, |header| find_block(header) == Some(1));
    let mut is_truncated = false;
    remove_log_records(&cluster, 2, |header| {
        is_truncated |= find_block(header) > Some(4);
        is_truncated
    });
    let _nodes = start_nodes(&cluster, &[]);
    wait_until("a node answers", || !cluster.get_node_statuses().is_empty());
    let output = cluster.run_command("--timeout 60s burn --from 7 --amount 500000 --asset 1");
    assert!(!output.status.success(), "the copy's log has won: {output:?}");
}

/// Node 1 keeps only its sequencer's files, so it must copy the last blocks of 0.4.0 from node 2.
#[test]
fn node_that_is_declared_lost_does_not_delay_a_copy_after_an_upgrade() {
    let _port_lock = lock_fixture_ports(9770);
    let cluster = extract_fixture("diverged-cluster-0.4.0.tar.xz");
    for entry in cluster.get_directory().join("node-1/data").read_dir().unwrap() {
        let entry = entry.unwrap();
        if entry.file_name().to_str().unwrap().starts_with("log-") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    let mut nodes = start_nodes(&cluster, &[]);
    drop(nodes.pop());
    wait_until("node 3 is declared lost", || {
        cluster.run_command("node declare-lost 3").status.success()
    });
    let text = cluster.run_text("--timeout 60s burn --from 7 --amount 101 --asset 1", 3);
    assert!(text.contains("insufficient_funds"), "{text}");
    cluster.run_text("burn --from 7 --amount 100 --asset 1", 0);
}

fn create_reserved_id(index: u8) -> String {
    format!("00000000-0001-f5e7-715e-76000000000{index}")
}

/// `scripts/write-reserved-id-fixture` wrote the fixture.
#[test]
fn lookups_find_what_0_4_0_stored_with_a_reserved_id() {
    let _port_lock = lock_fixture_ports(9764);
    let cluster = extract_fixture("reserved-id-0.4.0.tar.xz");
    let _nodes = start_nodes(&cluster, &[]);
    cluster.wait_until_healthy();
    for id in (0..8).map(create_reserved_id) {
        let text = cluster.run_text(&format!("payment get {id}"), 0);
        assert!(text.contains("committed"), "{text}");
    }
    assert!(
        !cluster.run_command(&format!("payment get {}", create_reserved_id(8))).status.success()
    );
}

/// listed-16
#[test]
fn retry_of_a_reserved_id_of_0_4_0_returns_its_outcome() {
    let _port_lock = lock_fixture_ports(9764);
    let cluster = extract_fixture("reserved-id-0.4.0.tar.xz");
    let (_nodes, http) = start_fixture(&cluster, 9766);
    let id = create_reserved_id(1);
    cluster.run_text(&format!("mint --id {id} --to 7 --amount 1 --asset 1"), 0);
    let create_mint =
        |id, amount| json!({"id": id, "type": "mint", "to": 7, "amount": amount, "asset": 1});
    let mints = [(id.clone(), 1), ("new".into(), 5), (id, 2), (create_reserved_id(8), 1)];
    let results = http.submit_operations(&mints.map(|(id, amount)| create_mint(id, amount)));
    let statuses = Vec::from_iter(results.iter().map(|result| &result["status"]));
    assert_eq!(statuses, ["committed", "committed", "refused", "invalid"], "{results:?}");
    assert_eq!(
        (&results[0]["replayed"], &results[2]["reason"]),
        (&json!(true), &json!("id_conflict"))
    );
    assert_eq!(http.get_balance(7), 8 + 5);
}

/// See `journal/bug-seeds-1-ids-of-earlier-releases-are-taken-for-a-family.md`. A mint is not settleable.
#[test]
#[should_panic(expected = "payment_not_found")]
fn known_bug_refund_finds_a_parent_with_a_reserved_id_of_0_4_0() {
    let _port_lock = lock_fixture_ports(9764);
    let cluster = extract_fixture("reserved-id-0.4.0.tar.xz");
    let (_nodes, http) = start_fixture(&cluster, 9766);
    let create_refund =
        |index| json!({"type": "refund", "payment_id": create_reserved_id(index), "key": "a"});
    let (refunds, mut results) = (Vec::from_iter((0..8).map(create_refund)), Vec::new());
    // Nodes reject settlements in the first blocks after the upgrade.
    wait_until("every refund has a result", || {
        results = http.submit_operations(&refunds);
        results.iter().all(|result| result["status"] != "unknown")
    });
    for result in results {
        assert!(result["reason"] == "payment_not_settleable", "{result}");
    }
}
