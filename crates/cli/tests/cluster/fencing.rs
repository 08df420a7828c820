//! One copy of a cluster owns a lineage: restores, seals, rehearsals and old disks.

mod known_bugs;
mod offline_backups;
mod restores;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use mergeledger_archive::Archive;
use mergeledger_client::generate_payment_id;
use mergeledger_protocol::archive::Seal;
use mergeledger_server::NodeFile;
use mergeledger_storage::Heads;
use mergeledger_types::{
    AccountId, AssetId, ClusterId, Leg, NodeId, Operation, Outcome, PaymentId,
};
use rustix::process::Signal;

use crate::backup::{
    SMALL_CLUSTER, create_backup, find_loss_option, get_archive_path, parse_block, read_files,
    restore_cluster,
};
use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, get_stderr, wait_until};
use crate::ledger_content::LedgerContent;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const PAYMENT: &str = "--timeout 5s pay --from 1 --to 2 --amount 100 --asset 1";
const RESTORED_REASON: &str = "sealed, because a restore";
const FENCED_REASON: &str = "fenced, because its log lacks head";

/// Account 1 has 100 units.
fn start_origin(layout: &str) -> TestCluster {
    let cluster = TestCluster::start(&format!("{layout} --archive archive"));
    cluster.import_accounts([(1, 100), (2, 0)]);
    create_backup(&cluster);
    cluster
}

fn restore_into_same_archive(origin: &TestCluster) -> TestCluster {
    let archive = get_archive_path(origin);
    restore_cluster(&archive, &format!("{SMALL_CLUSTER} --archive {archive}")).0
}

fn stop_nodes(cluster: &TestCluster) {
    cluster.run_json("local stop --directory .");
}

/// Unlike `local start`, it does not wait until they serve.
fn spawn_nodes(cluster: &TestCluster, nodes: &[NodeId]) -> Vec<BackgroundProcess> {
    let spawn_node = |node| {
        let log = fs::File::create(cluster.get_directory().join(format!("spawned-{node}.log")));
        let mut command = cluster.create_command(&format!("start node-{node}.toml"));
        BackgroundProcess::spawn(command.stderr(log.unwrap()))
    };
    nodes.iter().map(spawn_node).collect()
}

fn get_copy_path(directory: &Path) -> PathBuf {
    directory.with_extension("copy")
}

fn copy_directory(directory: &Path) {
    let mut command = Command::new("cp");
    assert!(
        command.arg("-a").arg(directory).arg(get_copy_path(directory)).status().unwrap().success()
    );
}

fn swap_with_copy(directory: &Path) {
    let (copy, temporary) = (get_copy_path(directory), directory.with_extension("swapped"));
    for (from, to) in [(directory, &*temporary), (&copy, directory), (&temporary, &copy)] {
        fs::rename(from, to).unwrap();
    }
}

#[track_caller]
fn wait_for_status_text(cluster: &TestCluster, expected: &str) {
    wait_until(&format!("the status has {expected:?}"), || {
        String::from_utf8_lossy(&cluster.run_command("status").stdout).contains(expected)
    });
}

#[track_caller]
fn assert_ledger_has_ended(cluster: &TestCluster, reason: &str) {
    let output = cluster.run_command(PAYMENT);
    assert!(matches!(output.status.code(), Some(1 | 4)), "{output:?}");
    wait_for_status_text(cluster, reason);
    assert_eq!(cluster.get_health()["state"], "unavailable");
    wait_until("node 1 exports the end", || {
        cluster.send_http_get(NodeId(1), "/metrics").1.contains("mergeledger_ledger_ended 1")
    });
    let asset_creation = "asset create --id 2 --code EUR --scale 2";
    for arguments in [PAYMENT, &format!("--json {PAYMENT}"), "account get 1", asset_creation] {
        let output = cluster.run_command(arguments);
        assert!(!output.status.success() && format!("{output:?}").contains(reason), "{output:?}");
    }
    let (status_code, body) = cluster.send_http_get(NodeId(1), "/v1/accounts/1");
    assert!(status_code == 503 && body.contains(reason), "{status_code}: {body}");
}

#[test]
fn cluster_that_restarts_after_a_restore_commits_nothing() {
    let origin = start_origin("--shards 4");
    NODES.into_iter().for_each(|node| origin.kill_node(node));
    let restored = restore_into_same_archive(&origin);
    restored.run_json(PAYMENT);
    let processes = spawn_nodes(&origin, &NODES);
    wait_until("the nodes run", || origin.get_node_statuses().len() == NODES.len());
    assert_ledger_has_ended(&origin, RESTORED_REASON);

    drop(processes);
    fs::remove_dir_all(get_archive_path(&origin)).unwrap();
    let _processes = spawn_nodes(&origin, &NODES);
    assert_ledger_has_ended(&origin, RESTORED_REASON);
    assert!(origin.run_text("archive declare-gone", 1).contains(RESTORED_REASON));
}

#[test]
fn cluster_that_was_paused_during_a_restore_commits_nothing() {
    let origin = start_origin("--shards 4");
    NODES.into_iter().for_each(|node| origin.signal_node(node, Signal::STOP));
    restore_into_same_archive(&origin).run_json(PAYMENT);
    let payment = BackgroundProcess::spawn(&mut origin.create_command(PAYMENT));
    NODES.into_iter().for_each(|node| origin.signal_node(node, Signal::CONT));
    assert_ledger_has_ended(&origin, RESTORED_REASON);
    assert!(!payment.wait_for_output().status.success());
}

#[test]
fn old_disks_are_fenced_and_the_current_ones_still_own_the_ledger() {
    let cluster = start_origin("--shards 4");
    let directories = NODES.map(|node| cluster.get_data_directory(node));
    stop_nodes(&cluster);
    directories.iter().for_each(|directory| copy_directory(directory));
    cluster.restart_nodes();
    cluster.run_json(PAYMENT);
    stop_nodes(&cluster);

    directories.iter().for_each(|directory| swap_with_copy(directory));
    let objects = read_files(get_archive_path(&cluster));
    let processes = spawn_nodes(&cluster, &NODES);
    wait_until("the nodes run", || cluster.get_node_statuses().len() == NODES.len());
    assert_ledger_has_ended(&cluster, FENCED_REASON);
    drop(processes);
    assert!(cluster.run_text("local start --directory .", 1).contains(FENCED_REASON));
    stop_nodes(&cluster);
    assert!(read_files(get_archive_path(&cluster)) == objects, "the copy has changed the archive");

    directories.iter().for_each(|directory| swap_with_copy(directory));
    cluster.restart_nodes();
    assert_eq!(cluster.export_balances(), [(1, 0), (2, 100)].into());
    create_backup(&cluster);
}

/// Neither the disks nor the archive of a release before 0.5.0 have a head or a tail.
#[test]
fn old_disks_are_fenced_by_the_restore_points_of_an_archive_without_heads() {
    let cluster = TestCluster::start(SMALL_CLUSTER);
    cluster.import_accounts([(1, 100), (2, 0)]);
    stop_nodes(&cluster);
    let (directory, archive) = (cluster.get_data_directory(NODES[0]), get_archive_path(&cluster));
    copy_directory(&directory);
    let node_file = format!("archive = {archive:?}\n{}", cluster.read_file("node-1.toml"));
    cluster.write_file("node-1.toml", node_file);
    cluster.restart_nodes();
    cluster.run_json(PAYMENT);
    create_backup(&cluster);
    stop_nodes(&cluster);
    for path in ["heads", "tails"].iter().flat_map(|name| list_objects(archive.as_ref(), name)) {
        fs::remove_file(path).unwrap();
    }

    swap_with_copy(&directory);
    let _processes = spawn_nodes(&cluster, &NODES[..1]);
    wait_until("the node runs", || !cluster.get_node_statuses().is_empty());
    assert_ledger_has_ended(&cluster, FENCED_REASON);
    assert_eq!(list_objects(archive.as_ref(), "heads"), Vec::<PathBuf>::new());
}

/// See `journal/bug-safety-3-restore-loads-foreign-checkpoint.md`.
#[test]
fn copy_of_a_running_cluster_is_fenced_and_the_original_keeps_the_lineage() {
    let origin = start_origin(SMALL_CLUSTER);
    let directory = origin.get_data_directory(NODES[0]);
    let node_file = origin.read_file("node-1.toml");
    let other_lines = node_file
        .lines()
        .filter(|line| !line.starts_with("listen_address") && !line.starts_with("http_address"));
    let addresses = ["listen_address = '127.0.0.1:0'", "http_address = '127.0.0.1:0'"];
    origin.write_file(
        "copy.toml",
        Vec::from_iter(addresses.into_iter().chain(other_lines)).join("\n"),
    );

    // The pause gives the copy the newest head's position, and the first attempt.
    origin.signal_node(NODES[0], Signal::STOP);
    copy_directory(&directory);
    let arguments =
        format!("start copy.toml --data-directory {}", get_copy_path(&directory).display());
    let log = fs::File::create(origin.get_directory().join("copy.log")).unwrap();
    let _copy = BackgroundProcess::spawn(origin.create_command(&arguments).stderr(log));
    let has_copy_logged = |text| origin.read_file("copy.log").contains(text);
    wait_until("the copy recovers", || has_copy_logged("starting a sequencer generation"));
    thread::sleep(Duration::from_millis(300));
    origin.signal_node(NODES[0], Signal::CONT);

    wait_until("one of them is fenced", || {
        has_copy_logged(FENCED_REASON) || origin.get_health()["ledger_state"]["ended"].is_object()
    });
    origin.run_json(PAYMENT);
    create_backup(&origin);
    origin.wait_until_healthy();
    let (restored, _) = restore_cluster(&get_archive_path(&origin), SMALL_CLUSTER);
    LedgerContent::read(&restored).assert_equal(&LedgerContent::read(&origin));
}

#[test]
fn restart_without_the_archive_waits_for_an_operator() {
    let cluster = start_origin(SMALL_CLUSTER);
    for command in ["archive declare-gone", "backup recreate"] {
        stop_nodes(&cluster);
        fs::remove_dir_all(get_archive_path(&cluster)).unwrap();
        let _processes = spawn_nodes(&cluster, &NODES[..1]);
        wait_for_status_text(&cluster, "`mergeledger archive declare-gone`");
        for arguments in [PAYMENT, "--timeout 2s account get 1", "--timeout 2s backup seal"] {
            assert!(!cluster.run_command(arguments).status.success(), "{arguments}");
        }
        cluster.run_text(&format!("--profile read.toml {command}"), 1);
        cluster.run_json(command);
        cluster.run_json("pay --from 1 --to 2 --amount 1");
        cluster.run_json("backup recreate");
        cluster.wait_until_healthy();
    }
}

/// Its disks may be old, and its blocks would then continue those of another copy.
#[test]
fn cluster_uploads_nothing_between_a_waiver_and_its_next_head() {
    let cluster = start_origin(SMALL_CLUSTER);
    stop_nodes(&cluster);
    let archive = get_archive_path(&cluster);
    let head = list_objects(archive.as_ref(), "heads").pop().unwrap();
    let number: u64 = head.file_name().unwrap().to_str().unwrap().parse().unwrap();
    // A directory with the next head's name fails only the writes of heads.
    let directory = head.with_file_name(format!("{:012}", number + 1));
    fs::create_dir(&directory).unwrap();
    let list_uploads = || ["tails", "history"].map(|name| list_objects(archive.as_ref(), name));
    let old_uploads = list_uploads();

    cluster.restart_nodes_without_head(|| _ = cluster.run_json("archive declare-gone"));
    cluster.run_json(PAYMENT);
    cluster.run_text("backup create --timeout 3s", 1);
    assert_eq!(list_uploads(), old_uploads);
    fs::remove_dir(directory).unwrap();
    create_backup(&cluster);
}

/// Submits contended payments until one gets no outcome, and returns the outcomes of the others.
#[tokio::main]
async fn pay_until_rejected(cluster: &TestCluster) -> Vec<(PaymentId, Outcome)> {
    let (client, mut outcomes) = (cluster.connect_client().await, Vec::new());
    let create_payment = |index: u64| {
        let (from, to) = (AccountId(1 + index % 2), AccountId(2 - index % 2));
        let leg = Leg { from, to, amount: 1 + index % 97, asset: AssetId(1) };
        Operation { id: generate_payment_id(), body: leg.into() }
    };
    for _ in 0..600 {
        let payments = Vec::from_iter((0..500).map(create_payment));
        let expected_count = outcomes.len() + payments.len();
        let results = client.submit_batch(payments.iter().cloned().collect()).await;
        let results = payments.iter().zip(results.iter_results());
        outcomes.extend(results.filter_map(|(it, result)| Some((it.id, result.get_outcome()?))));
        if outcomes.len() < expected_count {
            return outcomes;
        }
    }
    panic!("the ledger still accepts payments");
}

#[test]
fn seal_under_load_and_a_restore_into_other_shards_lose_nothing() {
    let origin = start_origin("--shards 4");
    let load = RecordedLoad::start(&origin, "contended", 20);
    let seal = BackgroundProcess::spawn(&mut origin.create_command("--json backup seal"));
    let mut outcomes = pay_until_rejected(&origin);
    load.wait_for_exit();
    outcomes.extend(origin.read_recorded_outcomes());
    let sealed_block = parse_block(&crate::harness::parse_output(seal.wait_for_output())["block"]);
    assert_eq!(parse_block(&origin.run_json("backup seal")["block"]), sealed_block);
    let text = origin.run_text("backup seal", 0);
    assert!(text.contains("has not checked"), "{text}");
    assert_ledger_has_ended(&origin, &format!("sealed at block {sealed_block}"));

    let arguments = format!("--nodes 1 --shards 3 --restore-from {}", get_archive_path(&origin));
    let restored = TestCluster::start(&arguments);
    let content = LedgerContent::read(&restored);
    assert!(outcomes.iter().any(|(_, outcome)| outcome.get_block() + 10 > sealed_block));
    for (id, outcome) in outcomes {
        assert_eq!(content.operations.get(&id).map(|(stored, _)| stored.outcome), Some(outcome));
    }
    content.assert_balances_follow_outcomes();
    restored.assert_audit_passes();

    let second = TestCluster::create_directory();
    let text = second.run_text(&format!("local start --directory . {arguments}"), 1);
    assert!(text.contains("already restored into cluster"), "{text}");
    let command = format!(
        "local start --directory . {arguments} --abandon-cluster {}",
        read_cluster_id(&restored)
    );
    let text = second.run_text(&command, 1);
    assert!(text.contains("--accept-loss-after"), "{text}");
}

#[test]
fn bench_fails_with_the_reason_once_the_ledger_is_sealed() {
    let cluster = start_origin(SMALL_CLUSTER);
    let mut command =
        cluster.create_command("bench --quiet --accounts 100 --rate 500 --duration 30s");
    let mut bench = BackgroundProcess::spawn(command.stderr(Stdio::piped()));
    wait_until("bench commits payments", || {
        cluster.get_node_statuses()[0].counters.committed_count > 1000
    });
    cluster.run_json("backup seal");
    wait_until("bench exits", || !bench.is_running());
    let output = bench.wait_for_output();
    assert!(!output.status.success() && get_stderr(&output).contains("is sealed"), "{output:?}");
}

#[test]
fn seal_without_a_working_archive_leaves_the_ledger_open() {
    let cluster = start_origin(SMALL_CLUSTER);
    let archive = PathBuf::from(get_archive_path(&cluster));
    fs::rename(&archive, get_copy_path(&archive)).unwrap();
    assert!(cluster.run_text("--timeout 3s backup seal", 1).contains("the ledger stays open"));
    cluster.run_json(PAYMENT);
}

#[test]
fn restore_fails_while_the_ledger_or_its_successor_runs() {
    let origin = start_origin(SMALL_CLUSTER);
    let (archive, backup) = (get_archive_path(&origin), origin.run_json("backup create"));
    let (lineage, block) = (backup["lineage"].as_str().unwrap(), &backup["block"]);
    let arguments = format!(
        "{SMALL_CLUSTER} --archive {archive} --restore-from {archive} --lineage {lineage} \
         --to-block {block} --accept-loss-after {block}"
    );
    let assert_restore_fails = |running: &TestCluster| {
        let cluster = TestCluster::create_directory();
        let text = cluster.run_text(&format!("local start --directory . {arguments}"), 1);
        assert!(text.contains("advance, so its cluster"), "{text}");
        running.run_json("pay --from 1 --to 2 --amount 1");
        stop_nodes(running);
    };
    assert_restore_fails(&origin);
    let successor = TestCluster::start(&arguments);
    assert_restore_fails(&successor);
    TestCluster::start(&arguments).run_json(PAYMENT);
    let _processes = spawn_nodes(&successor, &NODES[..1]);
    assert_ledger_has_ended(&successor, RESTORED_REASON);
}

pub fn read_cluster_id(cluster: &TestCluster) -> ClusterId {
    let file = NodeFile::load(&cluster.get_directory().join("node-1.toml")).unwrap();
    file.genesis.cluster_id
}

/// Returns the options that restore `archive`, and accept the loss of later blocks.
fn find_restore_options(archive: &str) -> String {
    let options = format!("{SMALL_CLUSTER} --restore-from {archive}");
    let command = format!("local start --directory . {options}");
    format!("{options} {}", find_loss_option(&TestCluster::create_directory(), &command))
}

#[track_caller]
fn assert_restore_is_refused(options: &str, successor_id: ClusterId) {
    let command = format!("local start --directory . {options}");
    let text = TestCluster::create_directory().run_text(&command, 1);
    assert!(text.contains(&format!("already restored into cluster {successor_id}")), "{text}");
}

fn check_second_restore(archive: &str) {
    let options = format!("{} --archive archive", find_restore_options(archive));
    let first = TestCluster::start(&options);
    let first_id = read_cluster_id(&first);
    first.run_json(PAYMENT);
    assert_restore_is_refused(&options, first_id);
    assert_restore_is_refused(&format!("{options} --abandon-cluster {}", ClusterId(1)), first_id);
    restore_cluster(archive, SMALL_CLUSTER).0.run_json(PAYMENT);

    drop(first);
    let second = TestCluster::start(&format!("{options} --abandon-cluster {first_id}"));
    second.run_json(PAYMENT);
    let repeated_options = format!("{options} --abandon-cluster {first_id}");
    assert_restore_is_refused(&repeated_options, read_cluster_id(&second));
}

#[test]
fn second_restore_is_refused_if_the_first_has_another_archive() {
    let origin = start_origin(SMALL_CLUSTER);
    stop_nodes(&origin);
    check_second_restore(&get_archive_path(&origin));
}

#[test]
fn second_restore_of_a_backup_of_stopped_nodes_is_refused() {
    let origin = TestCluster::start(SMALL_CLUSTER);
    origin.import_accounts([(1, 100), (2, 0)]);
    stop_nodes(&origin);
    origin.run_json("backup create --archive archive --data-directory node-1/data");
    check_second_restore(&get_archive_path(&origin));
}

#[test]
fn restore_is_refused_while_the_newest_head_is_corrupt() {
    let origin = start_origin(SMALL_CLUSTER);
    stop_nodes(&origin);
    let archive = get_archive_path(&origin);
    let options = find_restore_options(&archive);
    let corrupt_newest_head = || {
        let head = list_objects(archive.as_ref(), "heads").pop().unwrap();
        fs::write(&head, "corrupt").unwrap();
        let command = format!("local start --directory . {options}");
        let text = TestCluster::create_directory().run_text(&command, 1);
        let name = head.strip_prefix(&archive).unwrap().display();
        assert!(text.contains(&format!("{name} is corrupt")), "{text}");
        head
    };
    fs::remove_file(corrupt_newest_head()).unwrap();
    let first = TestCluster::start(&options);
    first.run_json(PAYMENT);
    // This one is the seal of `first`.
    corrupt_newest_head();
    restore_cluster(&archive, SMALL_CLUSTER).0.run_json(PAYMENT);
}

#[test]
fn restore_that_failed_after_its_seal_continues_only_in_its_own_cluster() {
    let origin = start_origin(SMALL_CLUSTER);
    let (path, block) = (get_archive_path(&origin), create_backup(&origin));
    let lineage = origin.get_node_statuses()[0].sequencer.lineage.unwrap();
    stop_nodes(&origin);
    let options = find_restore_options(&path);
    let mut objects = read_files(&path);
    objects.retain(|path, _| path.iter().any(|name| name == "history"));
    objects.keys().for_each(|path| fs::write(path, "corrupt").unwrap());
    let cluster = TestCluster::create_directory();
    cluster.run_text(&format!("local start --directory . {options}"), 1);
    objects.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    // This is the archive of a command that is killed between its seal and the founding.
    let (archive, cluster_id) =
        (Archive::open(&path.parse().unwrap()).unwrap(), read_cluster_id(&cluster));
    let (heads, seal) =
        (Heads { archive: &archive, lineage }, Seal::Restored { block, cluster_id });
    assert!(heads.create_seal(heads.find_newest_number().unwrap(), seal).unwrap());

    assert_restore_is_refused(&options, cluster_id);
    cluster.restart_nodes();
    cluster.run_json(PAYMENT);
}

#[test]
fn failed_restore_ends_nothing() {
    let origin = start_origin(SMALL_CLUSTER);
    let (archive, block) = (get_archive_path(&origin), create_backup(&origin));
    stop_nodes(&origin);
    let mut objects = read_files(&archive);
    objects.retain(|path, _| path.iter().any(|name| name == "history"));
    objects.keys().for_each(|path| fs::write(path, "corrupt").unwrap());
    let text = TestCluster::create_directory().run_text(
        &format!(
            "local start --directory . {SMALL_CLUSTER} --restore-from {archive} --to-block {block} \
             --accept-loss-after {block}"
        ),
        1,
    );
    assert!(text.contains("is corrupt"), "{text}");
    objects.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    origin.restart_nodes();
    origin.run_json(PAYMENT);
}

#[test]
fn rehearsal_neither_fences_the_original_nor_writes_to_its_archive() {
    let origin = start_origin(SMALL_CLUSTER);
    let archive = get_archive_path(&origin);
    let arguments = format!("{SMALL_CLUSTER} --restore-from {archive} --rehearsal");
    let start = format!("local start --directory . {arguments} --archive {archive}");
    let text = TestCluster::create_directory().run_text(&start, 1);
    assert!(text.contains("--rehearsal needs another archive"), "{text}");

    let rehearsal = TestCluster::start(&arguments);
    rehearsal.run_json(PAYMENT);
    origin.run_json(PAYMENT);
    stop_nodes(&rehearsal);
    let node_file = rehearsal.read_file("node-1.toml").replace("\narchive =", "\n#");
    rehearsal.write_file("node-1.toml", format!("archive = {archive:?}\n{node_file}"));
    let _processes = spawn_nodes(&rehearsal, &NODES[..1]);
    wait_for_status_text(&rehearsal, "a rehearsal must not use this archive");
    assert_eq!(fs::read_dir(&archive).unwrap().count(), 1);
    create_backup(&origin);
    origin.wait_until_healthy();
}

fn list_objects(archive: &Path, directory_name: &str) -> Vec<PathBuf> {
    let paths = read_files(archive).into_keys();
    paths.filter(|path| path.iter().any(|name| name == directory_name)).collect()
}

/// See `journal/bug-known-1-outdated-archive-copy-accepted.md`.
#[test]
fn archive_that_lacks_an_object_causes_no_further_local_deletion() {
    let cluster = start_origin("--nodes 1 --shards 1 --block-interval 20ms --local-history-mib 1");
    let get_status = || cluster.get_node_statuses().remove(0);
    let get_audited_block = || get_status().backup?.audit?.audited_block;
    let run_load = || cluster.run_json("bench --quiet --accounts 100 --rate 50000 --duration 3s");
    wait_until("history is deleted", || {
        run_load();
        get_status().counters.deleted_history_bytes > 0
    });
    stop_nodes(&cluster);
    let object = list_objects(get_archive_path(&cluster).as_ref(), "history").remove(0);
    let saved_object = cluster.get_directory().join("saved-object");
    fs::rename(&object, &saved_object).unwrap();
    cluster.restart_nodes();
    wait_until("the audit fails", || get_audited_block().is_some_and(|block| block.0 == 0));
    run_load();
    let deleted_bytes = get_status().counters.deleted_history_bytes;
    (0..6).for_each(|_| _ = run_load());
    assert_eq!(get_status().counters.deleted_history_bytes, deleted_bytes);
    fs::rename(saved_object, object).unwrap();
    wait_until("the deletion goes on", || {
        get_status().counters.deleted_history_bytes > deleted_bytes
    });
}
