//! Backups of running and of stopped clusters, and restores from them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use mergeledger_backup::{RestoreSource, RestoreTarget, SupplyPlan, plan_restore};
use mergeledger_checker::{HistoryEvent, SubmissionResult, read_history_file};
use mergeledger_client::{ClientError, generate_payment_id};
use mergeledger_fixtures::get_disk_directory;
use mergeledger_protocol::backup::{RestoreProgress, RestoreRequest};
use mergeledger_server::NodeFile;
use mergeledger_storage::{FileDisk, Store};
use mergeledger_types::{
    AccountId, BlockNumber, Body, DecidedBlock, LimitsPatch, NodeId, Operation, ShardId,
};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, parse_output, wait_until};
use crate::ledger_content::LedgerContent;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
pub const SMALL_CLUSTER: &str = "--nodes 1 --shards 4 --block-interval 20ms";

pub fn parse_block(value: &Value) -> BlockNumber {
    BlockNumber(value.as_u64().unwrap())
}

pub fn create_backup(cluster: &TestCluster) -> BlockNumber {
    parse_block(&cluster.run_json("backup create")["block"])
}

pub fn get_archive_path(cluster: &TestCluster) -> String {
    format!("{}/archive", cluster.get_directory().display())
}

/// Runs `command`, which must fail and name its last block. Returns the option that accepts the loss.
#[track_caller]
pub fn find_loss_option(cluster: &TestCluster, command: &str) -> String {
    let output = cluster.run_command(&format!("--json {command}"));
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let error: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    format!("--accept-loss-after {}", parse_block(&error["last_block"]))
}

/// Runs `backup create` for directories that may lack confirmed blocks.
#[track_caller]
pub fn back_up_minority(cluster: &TestCluster, command: &str) -> Value {
    cluster.run_json(&format!("{command} {}", find_loss_option(cluster, command)))
}

/// Selects the ledger with the highest block.
pub fn find_lineage_option(archive: &str) -> String {
    let list =
        TestCluster::create_directory().run_json(&format!("backup list --archive {archive}"));
    let point = list["restore_points"].as_array().unwrap().last().unwrap();
    format!("--lineage {}", point["lineage"].as_str().unwrap())
}

/// Restores a trial copy, unless `arguments` give it the same archive. The default ledger is the newest.
pub fn restore_cluster(archive: &str, arguments: &str) -> (TestCluster, BlockNumber) {
    let mut arguments = format!("--restore-from {archive} {arguments}");
    if !arguments.contains("--lineage") {
        arguments = format!("{arguments} {}", find_lineage_option(archive));
    }
    let option = if arguments.contains(&format!("--archive {archive}")) {
        let command = format!("local start --directory . {arguments}");
        find_loss_option(&TestCluster::create_directory(), &command)
    } else {
        "--rehearsal".to_owned()
    };
    let cluster = TestCluster::start(&format!("{arguments} {option}"));
    let block = parse_block(&cluster.read_manifest()["restored_block"]);
    (cluster, block)
}

/// Omits a file that a running node deletes meanwhile, such as a tail or a head.
pub fn read_files(directory: impl AsRef<Path>) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(path),
        false => match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => BTreeMap::new(),
            result => [(path, result.unwrap())].into(),
        },
    };
    paths.flat_map(read_path).collect()
}

pub fn create_restore_request(
    archive: &str,
    block: Option<BlockNumber>,
    inherits_history: bool,
    supply: SupplyPlan,
) -> RestoreRequest {
    let url = archive.parse().unwrap();
    let target = RestoreTarget::new(url, None, block);
    plan_restore(&RestoreSource::open(&target).unwrap(), inherits_history, supply).unwrap()
}

/// Restores one node as `bootstrap` does, without its checks and without founding.
fn restore_node(
    cluster: &TestCluster,
    node: NodeId,
    archive: &str,
    block: Option<BlockNumber>,
) -> Result<(), ClientError> {
    let request = create_restore_request(archive, block, false, SupplyPlan::default());
    execute_restore_request(cluster, node, request)
}

pub fn execute_restore_request(
    cluster: &TestCluster,
    node: NodeId,
    request: RestoreRequest,
) -> Result<(), ClientError> {
    let progress = poll_restore_request(cluster, node, request)?;
    assert_eq!(progress, RestoreProgress::Complete);
    Ok(())
}

/// Repeats `request` until it is complete or has failed.
#[tokio::main]
pub async fn poll_restore_request(
    cluster: &TestCluster,
    node: NodeId,
    request: RestoreRequest,
) -> Result<RestoreProgress, ClientError> {
    let client = cluster.connect_client().await;
    loop {
        match client.restore_backup(node, request.clone()).await {
            Ok(RestoreProgress::Running { .. }) | Err(ClientError::Timeout) => {}
            result => return result,
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

/// Starts a restore of node 1, and returns without its result, as an interrupted `bootstrap` does.
#[tokio::main]
async fn start_node_restore(cluster: &TestCluster, archive: &str) {
    let request = create_restore_request(archive, None, false, SupplyPlan::default());
    let client = cluster.connect_client().await;
    let progress = client.restore_backup(NodeId(1), request).await.unwrap();
    assert_eq!(progress, RestoreProgress::Running { permille: 0 });
}

#[tokio::main]
pub async fn submit_bodies(cluster: &TestCluster, bodies: impl IntoIterator<Item = Body>) {
    let operations = bodies.into_iter().map(|body| Operation { id: generate_payment_id(), body });
    let results = cluster.connect_client().await.submit_batch(operations.collect()).await;
    assert!(results.iter_results().all(|result| result.get_outcome().is_some()));
}

#[test]
fn repeated_restore_does_not_fail_with_the_error_of_an_earlier_attempt() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts([(1, 5)]);
    create_backup(&origin);
    origin.run_json("local stop --directory .");
    let archive = get_archive_path(&origin);
    let mut files = read_files(&archive).into_iter();
    let (path, bytes) = files.rfind(|(path, _)| path.iter().any(|name| name == "history")).unwrap();
    fs::remove_file(&path).unwrap();
    let cluster = TestCluster::create_directory();
    cluster.run_text(
        &format!("local start --directory . {SMALL_CLUSTER} --restore-from {archive} --rehearsal"),
        1,
    );

    let (log_path, mut command) =
        (cluster.get_directory().join("second.log"), cluster.create_command("start node-1.toml"));
    let _process = BackgroundProcess::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    wait_until("the node runs", || cluster.get_node_statuses().len() == 1);
    start_node_restore(&cluster, &archive);
    wait_until("the restore fails", || {
        fs::read_to_string(&log_path).unwrap().contains("the restore failed")
    });
    fs::write(&path, &bytes).unwrap();
    cluster.run_json(&format!("bootstrap --restore-from {archive} --rehearsal"));
}

/// Sends updates whose result depends on their order, within one block and one shard.
#[tokio::main]
async fn submit_conflicting_updates(cluster: &TestCluster, account_count: u64) {
    let create_update = |index: i64| {
        let patch = LimitsPatch { ceiling: Some(1_000_000 + index), ..LimitsPatch::default() };
        let account = AccountId(1 + index as u64 % account_count);
        Operation { id: generate_payment_id(), body: Body::UpdateAccount { account, patch } }
    };
    let mut updates: Vec<_> = (0..2000).map(create_update).collect();
    updates.reverse();
    let results = cluster.connect_client().await.submit_batch(updates.into_iter().collect()).await;
    assert!(
        results.iter_results().all(|result| result.get_outcome().unwrap().get_refusal().is_none())
    );
}

#[test]
fn cluster_destroyed_under_load_is_restored_into_another_size() {
    let origin = TestCluster::start("--shards 12 --archive archive");
    let mut load = RecordedLoad::start(&origin, "contended", 12);
    let backup_block = create_backup(&origin);
    load.wait_for_commits(4000);
    NODES.into_iter().for_each(|node| origin.signal_node(node, Signal::STOP));
    NODES.into_iter().for_each(|node| origin.kill_node(node));
    // The origin then resumes, only to tell the test what it had decided.
    let mut copy = Command::new("cp");
    assert!(
        copy.args(["-r", "archive", "copy"])
            .current_dir(origin.get_directory())
            .status()
            .unwrap()
            .success()
    );
    let archive = format!("{}/copy", origin.get_directory().display());
    origin.restart_nodes();
    load.assert_promises_hold();
    let origin_content = LedgerContent::read(&origin);
    let origin_block = parse_block(&origin.get_health()["block"]);
    origin.run_json("local stop --directory .");

    let objects = read_files(&archive);
    let (cluster, block) = restore_cluster(&archive, "--nodes 4 --shards 7");
    assert!(block >= backup_block && read_files(&archive) == objects);
    let content = LedgerContent::read(&cluster);
    content.assert_is_prefix(&origin_content, block);
    let mut recorded = origin.read_recorded_outcomes();
    recorded.retain(|(_, outcome)| outcome.get_block() <= block);
    assert!(recorded.len() > 1000, "{}", recorded.len());
    assert!(content.operations.len() < origin_content.operations.len());
    for (id, outcome) in recorded {
        assert_eq!(content.operations[&id].0.outcome, outcome);
    }
    content.assert_operations_replay(&cluster);
    LedgerContent::read(&cluster).assert_equal(&content);
    let created = cluster.run_json("account create 987654321 --asset 1");
    assert!(parse_block(&created["block"]) > origin_block, "{created}");

    cluster.kill_node(NODES[1]);
    fs::remove_dir_all(cluster.get_data_directory(NODES[1])).unwrap();
    cluster.restart_nodes();
    cluster.assert_audit_passes();
}

#[test]
fn restores_an_earlier_block_and_a_restored_ledger() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    let archive = get_archive_path(&origin);
    origin.run_json("asset create --id 2 --code EUR --scale 2");
    origin.import_accounts((1..=50).map(|id| (id, 100)));
    submit_conflicting_updates(&origin, 50);
    let early_content = LedgerContent::read(&origin);
    let early_block = parse_block(&origin.get_health()["block"]);
    origin.run_json("pay --from 1 --to 2 --amount 5 --asset 1");
    submit_conflicting_updates(&origin, 7);
    let block = create_backup(&origin);
    assert!(parse_block(&origin.get_health()["restorable_block"]) >= block);
    let points = origin.run_json("backup list")["restore_points"].take();
    assert!(
        points.as_array().unwrap().iter().any(|point| parse_block(&point["block"]) >= block),
        "{points}"
    );
    origin.run_json("local stop --directory .");

    let arguments = format!("{SMALL_CLUSTER} --to-block {early_block} --archive {archive}");
    let (second, restored_block) = restore_cluster(&archive, &arguments);
    assert_eq!(restored_block, early_block);
    LedgerContent::read(&second).assert_equal(&early_content);
    second.run_json("account create 51 --asset 2");
    submit_conflicting_updates(&second, 9);
    let content = LedgerContent::read(&second);
    create_backup(&second);
    second.run_json("local stop --directory .");

    let (third, _) = restore_cluster(&archive, "--nodes 1 --shards 3 --block-interval 20ms");
    LedgerContent::read(&third).assert_equal(&content);
    third.assert_audit_passes();
}

#[test]
fn block_that_a_restore_has_skipped_is_not_restored() {
    let first = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    first.import_accounts([(1, 100)]);
    let (archive, backup) = (get_archive_path(&first), first.run_json("backup create"));
    first.run_json("local stop --directory .");
    let (second, block) =
        restore_cluster(&archive, &format!("{SMALL_CLUSTER} --archive {archive}"));
    assert_eq!(second.read_manifest()["restored_lineage"], backup["lineage"]);
    create_backup(&second);
    // This archive has no backup of the ledger that skipped the blocks.
    let (third, _) = restore_cluster(&archive, &format!("{SMALL_CLUSTER} --archive archive"));
    create_backup(&third);
    for archive in [archive, get_archive_path(&third)] {
        let start = format!("local start --directory . --restore-from {archive} --to-block 500000");
        let start = format!("{start} {}", find_lineage_option(&archive));
        let text = TestCluster::create_directory().run_text(&start, 1);
        assert!(text.contains(&format!("skip from block {block} to block 1000000")), "{text}");
    }
}

#[test]
fn restored_cluster_rejects_old_credentials_and_cursors() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts([(1, 100), (2, 0)]);
    let page: Value = serde_json::from_str(&origin.send_http_get(NODES[0], "/v1/feed").1).unwrap();
    create_backup(&origin);
    origin.run_json("local stop --directory .");
    let (cluster, _) = restore_cluster(&get_archive_path(&origin), SMALL_CLUSTER);

    let path = format!("/v1/feed?cursor={}", page["next_cursor"].as_str().unwrap());
    let (status_code, body) = cluster.send_http_get(NODES[0], &path);
    assert!(status_code >= 400 && body.contains("lineage"), "{status_code} {body}");

    let parse_profile =
        |cluster: &TestCluster| cluster.read_file("admin.toml").parse::<toml::Table>();
    let mut profile = parse_profile(&cluster).unwrap();
    profile["credentials"] = parse_profile(&origin).unwrap()["credentials"].clone();
    cluster.write_file("old.toml", profile.to_string());
    cluster.run_text("account get 1 --profile old.toml --timeout 2s", 1);
    let (manifest, token) = (cluster.read_file("cluster.json"), cluster.read_file("admin.token"));
    let old_token = origin.read_file("admin.token");
    cluster.write_file("cluster.json", manifest.replace(token.trim(), old_token.trim()));
    assert_eq!(cluster.send_http_get(NODES[0], "/v1/accounts/1").0, 401);
}

#[test]
fn bad_object_fails_the_restore_until_it_is_repaired() {
    let origin = TestCluster::start(SMALL_CLUSTER);
    origin.import_accounts((1..=50).map(|id| (id, 100)));
    let content = LedgerContent::read(&origin);
    let backup = "backup create --archive archive --data-directory node-1/data";
    assert!(origin.run_text(backup, 1).contains("locked by another process"));
    assert!(origin.run_text("backup create", 1).contains("no reachable node has an archive"));
    origin.run_json("local stop --directory .");
    let block = parse_block(&origin.run_json(backup)["block"]);

    let (archive, cluster) = (get_archive_path(&origin), TestCluster::create_directory());
    let start =
        format!("local start --directory . {SMALL_CLUSTER} --restore-from {archive} --rehearsal");
    let text = cluster.run_text(&format!("{start} --to-block {}", block + 1), 1);
    assert!(text.contains(&format!("the last restorable block is {block}")), "{text}");
    let objects = read_files(&archive);
    for kind in ["points", "checkpoints", "history"] {
        let (path, bytes) =
            objects.iter().rfind(|(path, _)| path.iter().any(|name| name == kind)).unwrap();
        let name = path.strip_prefix(&archive).unwrap().display();
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[bytes.len() / 2] ^= 1;
        fs::write(path, corrupt_bytes).unwrap();
        let text = cluster.run_text(&start, 1);
        assert!(text.contains(&format!("{name} is corrupt")), "{text}");
        if kind == "history" {
            fs::remove_file(path).unwrap();
            // Without the option, too, the start must not found an empty ledger.
            let text = cluster.run_text("local start --directory .", 1);
            assert!(text.contains(&format!("{name} is missing")), "{text}");
        }
        fs::write(path, bytes).unwrap();
    }
    cluster.run_json(&start);
    LedgerContent::read(&cluster).assert_equal(&content);
    for founded in [&cluster, &origin] {
        assert!(founded.run_text(&start, 1).contains("already has a ledger"));
    }
}

#[test]
fn bootstrap_continues_an_interrupted_restore() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts((1..=50).map(|id| (id, 100)));
    let content = LedgerContent::read(&origin);
    create_backup(&origin);
    origin.run_json("local stop --directory .");
    let archive = get_archive_path(&origin);

    // A restore blocks when it opens a FIFO, after it has written other shards.
    let mut files = read_files(&archive).into_iter();
    let (path, bytes) = files.rfind(|(path, _)| path.iter().any(|name| name == "history")).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let cluster = TestCluster::create_directory();
    let start =
        format!("local start --directory . --shards 4 --restore-from {archive} --rehearsal");
    let process = BackgroundProcess::spawn(&mut cluster.create_command(&start));
    let is_restoring =
        |node: &NodeId| cluster.get_directory().join(format!("node-{node}/data/restore")).exists();
    wait_until("all nodes restore", || NODES.iter().all(is_restoring));
    drop(process);
    NODES.into_iter().for_each(|node| cluster.kill_node(node));
    fs::remove_file(&path).unwrap();
    fs::write(&path, bytes).unwrap();

    let start_node = |node| {
        BackgroundProcess::spawn(&mut cluster.create_command(&format!("start node-{node}.toml")))
    };
    let processes = NODES.map(start_node);
    wait_until("all nodes run", || cluster.get_node_statuses().len() == NODES.len());
    assert!(cluster.run_text("bootstrap", 1).contains("a restore is incomplete"));

    let requests = [Some(BlockNumber(1)), None, None].map(|block| {
        let mut request = create_restore_request(&archive, block, false, SupplyPlan::default());
        request.archive.rehearsed_lineage = Some(request.origin.lineage);
        request
    });
    for (node, request) in std::iter::zip(NODES, requests.clone()) {
        execute_restore_request(&cluster, node, request).unwrap();
    }
    drop(processes);
    let _processes = NODES.map(start_node);
    wait_until("all nodes run", || cluster.get_node_statuses().len() == NODES.len());
    assert!(cluster.run_text("bootstrap", 1).contains("a restore is incomplete"));
    for (node, request) in std::iter::zip(NODES, requests) {
        let request = RestoreRequest { permits_founding: true, ..request };
        execute_restore_request(&cluster, node, request).unwrap();
    }
    wait_until("the plans differ", || cluster.get_health().to_string().contains("the same backup"));

    let bootstrap = format!("bootstrap --restore-from {archive} --rehearsal");
    assert!(cluster.run_json(&bootstrap)["restored_block"].is_u64());
    LedgerContent::read(&cluster).assert_equal(&content);
    assert!(cluster.run_text(&bootstrap, 1).contains("already founded"));
    cluster.run_json("account create 987654321 --asset 1 --id first");
    let error = restore_node(&cluster, NODES[0], &archive, Some(BlockNumber(1))).unwrap_err();
    assert!(error.to_string().contains("node 1 belongs to a ledger"), "{error}");
    cluster.assert_audit_passes();
}

#[test]
fn node_files_of_an_earlier_release_found_a_restored_ledger() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts([(1, 100), (2, 0)]);
    create_backup(&origin);
    origin.run_json("local stop --directory .");
    let file = NodeFile::load(&origin.get_directory().join("node-1.toml")).unwrap();
    let (port, http_port) = (file.listen_address.port(), file.http_address.port());
    let node =
        format!("{{host = '127.0.0.1', port = {port}, http_port = {http_port}, worker_count = 1}}");
    origin.write_file(
        "topology.toml",
        format!("archive = 'none'\nrow_count = 1\nshard_count = 4\nnodes = [{node}]"),
    );
    let cluster = TestCluster::create_directory();
    let directory = cluster.get_directory().display();
    origin.run_json(&format!("init topology.toml --output-directory {directory}"));
    let text = cluster.read_file("node-1.toml");
    assert!(text.contains(r#""rules":[{"version":6"#));
    let text = text.replace(r#""rules":[{"version":6"#, r#""rules":[{"version":3"#);
    cluster.write_file("node-1.toml", text);
    let _process = BackgroundProcess::spawn(&mut cluster.create_command("start node-1.toml"));
    wait_until("the node runs", || cluster.get_node_statuses().len() == 1);

    let bootstrap = format!("bootstrap --restore-from {} --rehearsal", get_archive_path(&origin));
    cluster.run_json(&bootstrap);
    cluster.run_json("pay --from 1 --to 2 --amount 1 --asset 1");
}

#[test]
fn one_row_of_stopped_nodes_is_backed_up_without_changes() {
    let origin = TestCluster::start("--nodes 6 --shards 8 --block-interval 50ms");
    RecordedLoad::start(&origin, "contended", 2).assert_promises_hold();
    let content = LedgerContent::read(&origin);
    let block = parse_block(&origin.get_health()["block"]);
    wait_until("the effects are logged", || {
        origin.get_node_statuses().iter().all(|status| status.finished_block > block + 4)
    });
    origin.run_json("local stop --directory .");
    let read_row =
        || ["node-1", "node-4"].map(|name| read_files(origin.get_directory().join(name)));
    let files = read_row();
    let backup = "backup create --archive archive --data-directory node-1/data";
    assert!(origin.run_text(backup, 1).contains("no directory has an intact replica of shard 4"));
    back_up_minority(&origin, &format!("{backup} node-4/data"));
    assert!(read_row() == files);

    let (cluster, _) = restore_cluster(&get_archive_path(&origin), "--nodes 1 --shards 20");
    LedgerContent::read(&cluster).assert_equal(&content);
    cluster.assert_audit_passes();
}

fn extract_first_release() -> TestCluster {
    extract_fixture("killed-cluster-0.1.0.tar.xz")
}

pub fn extract_fixture(name: &str) -> TestCluster {
    let origin = TestCluster::create_directory();
    let fixture = get_disk_directory(1).with_file_name(name);
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xf").arg(fixture).current_dir(origin.get_directory()).status().unwrap().success()
    );
    origin
}

/// Returns the directory of a killed cluster, and the block of its backup.
fn back_up_first_release(nodes: &[NodeId]) -> (TestCluster, BlockNumber) {
    let origin = extract_first_release();
    let directories = String::from_iter(nodes.iter().map(|node| format!(" node-{node}/data")));
    let command = format!("backup create --archive archive --data-directory{directories}");
    let backup = if nodes.len() == 1 {
        back_up_minority(&origin, &command)
    } else {
        origin.run_json(&command)
    };
    (origin, parse_block(&backup["block"]))
}

#[test]
fn backup_of_a_row_that_stopped_early_needs_the_accepted_block() {
    let origin = TestCluster::start("--shards 4 --block-interval 50ms");
    origin.import_accounts([(1, 100), (2, 0)]);
    // The row's own log must show no unfinished block.
    let idle_block = parse_block(&origin.get_health()["block"]) + 20;
    wait_until("the ledger is idle", || parse_block(&origin.get_health()["block"]) > idle_block);
    origin.kill_node(NODES[0]);
    let payment = origin.run_json("pay --from 1 --to 2 --amount 5 --asset 1");
    origin.run_json("local stop --directory .");

    let command = "backup create --archive archive --data-directory node-1/data";
    for option in ["", "--accept-loss-after 1"] {
        let text = origin.run_text(&format!("{command} {option}"), 1);
        assert!(text.contains("lack a majority") && text.contains("--accept-loss-after"), "{text}");
    }
    assert!(!Path::new(&get_archive_path(&origin)).exists());
    let payment_block = parse_block(&payment["block"]);
    assert!(parse_block(&back_up_minority(&origin, command)["block"]) < payment_block);
    let backup = origin.run_json(&format!("{command} node-2/data node-3/data"));
    assert!(parse_block(&backup["block"]) >= payment_block);
}

#[test]
fn directory_of_the_first_release_is_backed_up() {
    assert_first_release_is_restored(&NODES[1..2], 1);
}

#[test]
fn backup_of_a_majority_of_voters_has_the_answered_block_without_logged_effects() {
    for nodes in [&NODES[..], &NODES[..2], &NODES[1..]] {
        assert_first_release_is_restored(nodes, 0);
    }
}

#[test]
fn last_cut_is_executed_with_another_replica_if_one_has_corrupt_history() {
    let (_, expected_block) = back_up_first_release(&NODES);
    for node in NODES {
        let (origin, block) = (extract_first_release(), BlockNumber(1));
        let directory = origin.get_directory().join(format!("node-{node}/data"));
        // The node gets a segment whose directory is intact, and whose only block is not.
        let store = Store::new(Arc::new(FileDisk::open(&directory).unwrap()), Default::default());
        let (shard, _) = store.open_shard(ShardId(0)).unwrap();
        let operations = [Operation { id: generate_payment_id(), body: Body::Cancel }];
        let operations = operations.into_iter().collect();
        shard.append_block(DecidedBlock { block, operations, ..DecidedBlock::default() });
        shard.request_flush(block);
        shard.run_maintenance(block).unwrap();
        drop((shard, store));
        let mut files = read_files(&directory).into_iter();
        let (path, mut bytes) =
            files.find(|(path, _)| path.extension() == Some("segment".as_ref())).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();

        let directories = "node-1/data node-2/data node-3/data";
        let backup =
            origin.run_json(&format!("backup create --archive a --data-directory {directories}"));
        assert_eq!(parse_block(&backup["block"]), expected_block);
    }
}

fn assert_first_release_is_restored(nodes: &[NodeId], max_missing_block_count: u64) {
    let (origin, _) = back_up_first_release(nodes);
    let (cluster, block) = restore_cluster(&get_archive_path(&origin), SMALL_CLUSTER);
    let (content, mut outcome_count) = (LedgerContent::read(&cluster), 0);
    read_history_file(&origin.get_directory().join("bench.jsonl"), |event| {
        if let HistoryEvent::Submission { operation, result: SubmissionResult::Decided(outcome) } =
            event
        {
            // The last answered block has no logged effects.
            assert!(outcome.get_block() <= block + max_missing_block_count);
            let stored = content.operations.get(&operation.id).map(|(stored, _)| stored.outcome);
            assert_eq!(stored, Some(outcome).filter(|_| outcome.get_block() <= block));
            outcome_count += usize::from(stored.is_some());
        }
    })
    .unwrap();
    assert!(outcome_count > 1000, "{outcome_count}");
    content.assert_balances_follow_outcomes();
    content.assert_operations_replay(&cluster);
    cluster.assert_audit_passes();
}

#[test]
#[ignore = "needs the server of scripts/with-s3-server"]
fn s3_archive_is_restored() {
    let url = std::env::var("MERGELEDGER_TEST_S3_URL").unwrap().replace('?', "/cluster?");
    let origin = TestCluster::start(&format!("--shards 8 --archive {url}"));
    RecordedLoad::start(&origin, "contended", 3).assert_promises_hold();
    let content = LedgerContent::read(&origin);
    let block = create_backup(&origin);
    drop(origin);

    let mut list = crate::harness::create_command(&format!("backup list --json --archive {url}"));
    let points = parse_output(list.output().unwrap())["restore_points"].take();
    assert!(
        points.as_array().unwrap().iter().any(|point| parse_block(&point["block"]) >= block),
        "{points}"
    );
    let (cluster, _) = restore_cluster(&url, SMALL_CLUSTER);
    LedgerContent::read(&cluster).assert_equal(&content);
}
