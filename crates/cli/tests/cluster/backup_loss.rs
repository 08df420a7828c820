//! A block that is called restorable must be restorable, whatever the archive has lost or gained.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use mergeledger_types::{Body, NodeId, Operation, PaymentId};

use crate::archive::create_cluster_with_deleted_history;
use crate::backup::{
    SMALL_CLUSTER, create_backup, get_archive_path, parse_block, read_files, restore_cluster,
};
use crate::harness::{TestCluster, get_stderr, wait_until};
use crate::ledger_content::LedgerContent;

/// Returns the paths in ascending order.
pub fn list_objects(cluster: &TestCluster, kind: &str) -> Vec<PathBuf> {
    let paths = read_files(get_archive_path(cluster)).into_keys();
    paths.filter(|path| path.iter().any(|name| name == kind)).collect()
}

pub fn flip_last_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Unlike a recursive deletion, this does not race with the nodes' writes.
fn remove_archive(cluster: &TestCluster, new_name: &str) {
    fs::rename(get_archive_path(cluster), cluster.get_directory().join(new_name)).unwrap();
}

/// Adds three objects to each shard.
fn extend_history(cluster: &TestCluster, first_account: u64, account_count: u64) {
    for start in [0, 1, 2].map(|index| first_account + index * account_count) {
        cluster.import_accounts((start..start + account_count).map(|id| (id, 100)));
        create_backup(cluster);
    }
}

#[track_caller]
fn assert_is_restorable(cluster: &TestCluster, content: &LedgerContent) {
    let block = create_backup(cluster);
    assert!(parse_block(&cluster.run_json("backup verify")["block"]) >= block);
    let (restored, _) = restore_cluster(&get_archive_path(cluster), SMALL_CLUSTER);
    LedgerContent::read(&restored).assert_equal(content);
}

#[test]
fn backup_repairs_missing_and_corrupt_objects_before_it_succeeds() {
    let cluster = TestCluster::start("--shards 2 --block-interval 50ms --archive archive");
    extend_history(&cluster, 1, 40_000);
    let (content, paths) = (LedgerContent::read(&cluster), list_objects(&cluster, "history"));
    let largest = paths[2..].iter().max_by_key(|path| fs::metadata(path).unwrap().len()).unwrap();
    assert!(
        fs::metadata(largest).unwrap().len() > 256 << 10,
        "an audit always reads a smaller one"
    );
    flip_last_bit(largest);
    paths[..2].iter().for_each(|path| fs::remove_file(path).unwrap());
    let directory = list_objects(&cluster, "points")[0].ancestors().nth(2).unwrap().to_owned();
    fs::create_dir_all(directory.join("checkpoints/00000")).unwrap();
    let block = parse_block(&cluster.get_health()["block"]);
    for name in [&format!("checkpoints/00000/{block:012}"), "points/999999999999-1"] {
        fs::write(directory.join(name), "corrupt").unwrap();
    }
    assert_is_restorable(&cluster, &content);
}

#[test]
fn failed_verification_causes_the_repair_of_silent_corruption() {
    let cluster = TestCluster::start("--shards 1 --block-interval 50ms --archive archive");
    extend_history(&cluster, 1, 20);
    // The scrub passes the first object once per hour, and only a requested audit reads it again.
    wait_until("the scrub has passed the first object", || {
        (1..=3).any(|node| {
            let (_, text) = cluster.send_http_get(NodeId(node), "/metrics");
            let mut counts = text
                .lines()
                .filter_map(|it| it.strip_prefix("mergeledger_archive_scrubbed_bytes_total "));
            counts.any(|count| count != "0")
        })
    });
    let path = &list_objects(&cluster, "history")[0];
    let (bytes, time) = (fs::read(path).unwrap(), fs::metadata(path).unwrap().modified().unwrap());
    let corrupt_path = cluster.get_directory().join("corrupt");
    fs::write(&corrupt_path, &bytes).unwrap();
    flip_last_bit(&corrupt_path);
    fs::File::open(&corrupt_path).unwrap().set_modified(time).unwrap();
    fs::rename(corrupt_path, path).unwrap();
    cluster.run_text("backup verify", 1);
    wait_until("the object is repaired", || fs::read(path).unwrap() == bytes);
}

#[test]
fn backup_times_out_while_the_archive_stalls_its_audit() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    extend_history(&cluster, 1, 20);
    // Each audit of a new process first reads its saved state, and it blocks when it opens a FIFO.
    let path = list_objects(&cluster, "points")[0].ancestors().nth(3).unwrap().join("backup/audit");
    cluster.run_json("local stop --directory .");
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
    cluster.restart_nodes();
    // An archive request fails only after 30 s, and the command waited for at least one.
    wait_until("the command fails before the request", || {
        let start_time = Instant::now();
        let text = get_stderr(&cluster.run_command("backup create --timeout 3s"));
        text.contains("does not answer the audit") && start_time.elapsed() < Duration::from_secs(20)
    });
}

#[test]
fn lost_inherited_objects_need_one_declaration() {
    let options = "--nodes 1 --shards 1 --block-interval 20ms --local-history-mib 1024 --archive";
    let origin = TestCluster::start(&format!("{options} archive"));
    extend_history(&origin, 1, 20);
    origin.run_json("local stop --directory .");
    let archive = get_archive_path(&origin);
    let (cluster, _) = restore_cluster(&archive, &format!("{options} {archive}"));
    create_backup(&cluster);
    remove_archive(&origin, "lost");
    cluster.run_json("backup recreate --declare-lost --timeout 2m");
    let losses = cluster.run_json("backup verify")["declared_losses"].take();
    // A check that starts at a later object may have caused another declaration, with the same end.
    let last_loss = losses.as_array().unwrap().last().unwrap();
    assert!(
        losses[0]["first_block"] == 1 && losses[0]["last_block"] == last_loss["last_block"],
        "{losses}"
    );
}

#[test]
fn emptied_archive_is_started_again() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    extend_history(&origin, 1, 20);
    // A restored ledger also needs its checkpoints.
    let (cluster, _) = restore_cluster(
        &get_archive_path(&origin),
        "--shards 3 --block-interval 50ms --archive archive",
    );
    extend_history(&cluster, 100, 20);
    let (content, marker) =
        (LedgerContent::read(&cluster), list_objects(&cluster, "archive-marker"));

    remove_archive(&cluster, "first");
    wait_until("no block is restorable", || cluster.get_health()["restorable_block"].is_null());
    cluster.run_text("backup recreate --profile pay.toml", 1);
    assert!(!marker[0].exists());
    cluster.run_json("backup recreate");
    assert_is_restorable(&cluster, &content);

    remove_archive(&cluster, "second");
    fs::create_dir_all(marker[0].parent().unwrap()).unwrap();
    fs::write(&marker[0], "").unwrap();
    let text = cluster.run_text("backup create --timeout 3s", 1);
    assert!(text.contains("is an outdated copy, which has no head"), "{text}");
    cluster.kill_node(cluster.find_leader());
    cluster.run_json("backup recreate");
    assert_is_restorable(&cluster, &content);
}

#[test]
fn outdated_copy_is_extended_once_it_is_recreated() {
    let cluster = TestCluster::start("--shards 2 --block-interval 20ms --archive archive");
    extend_history(&cluster, 1, 20);
    cluster.run_json("local stop --directory .");
    let copy = read_files(get_archive_path(&cluster));
    cluster.restart_nodes();
    extend_history(&cluster, 100, 20);
    let content = LedgerContent::read(&cluster);

    cluster.run_json("local stop --directory .");
    remove_archive(&cluster, "current");
    for (path, bytes) in copy {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    cluster.restart_nodes_without_head(|| {
        assert!(!cluster.run_command("backup create --timeout 5s").status.success());
        let text = cluster.run_text("status", 1);
        assert!(text.contains("is an outdated copy"), "{text}");
        cluster.run_json("backup recreate");
    });
    assert_is_restorable(&cluster, &content);
}

#[test]
fn archive_with_the_only_copy_is_started_again_after_a_declaration() {
    let (cluster, content) = create_cluster_with_deleted_history(get_archive_path);
    remove_archive(&cluster, "lost");
    assert!(cluster.run_text("backup recreate --timeout 10s", 1).contains("is missing"));
    assert!(cluster.get_health()["restorable_block"].is_null());

    cluster.run_json("backup recreate --declare-lost --timeout 2m");
    let report = cluster.run_json("backup verify");
    let lost_block = parse_block(&report["declared_losses"][0]["last_block"]);
    cluster.run_json("local stop --directory .");
    let archive = get_archive_path(&cluster);
    let start =
        format!("local start --directory . {SMALL_CLUSTER} --restore-from {archive} --rehearsal");
    assert!(TestCluster::create_directory().run_text(&start, 1).contains("must have the archive"));
    let mut id_lists = list_objects(&cluster, "repairs");
    id_lists.retain(|path| path.extension() == Some("ids".as_ref()));
    id_lists.iter().for_each(|path| flip_last_bit(path));
    assert!(cluster.run_text("backup verify --archive archive", 1).contains(".ids is corrupt"));
    id_lists.iter().for_each(|path| flip_last_bit(path));

    let (restored, _) =
        restore_cluster(&archive, &format!("--shards 1 --block-interval 50ms --archive {archive}"));
    restored.kill_node(NodeId(1));
    fs::remove_dir_all(restored.get_data_directory(NodeId(1))).unwrap();
    restored.restart_nodes();
    let mut lost_operations = content.operations.clone();
    lost_operations.retain(|_, (stored, _)| stored.outcome.get_block() <= lost_block);
    for id in lost_operations.keys().step_by(lost_operations.len() / 8) {
        restored.run_text(&format!("account create 987654321 --asset 1 --id {id} --timeout 1s"), 4);
    }
    let balances = content.accounts.values().map(|account| (account.id.0, account.balance));
    assert!(restored.export_balances().into_iter().eq(balances));
    restored.run_json("account create 987654321 --asset 1");
    create_backup(&restored);
    assert_eq!(restored.run_json("backup verify")["declared_losses"], report["declared_losses"]);
}

#[test]
fn verification_reports_the_block_that_a_restore_reaches() {
    let origin = TestCluster::start("--nodes 1 --shards 1 --block-interval 20ms --archive archive");
    extend_history(&origin, 1, 20);
    let (content, archive) = (LedgerContent::read(&origin), get_archive_path(&origin));
    origin.run_json("local stop --directory .");
    let (history, points) = (list_objects(&origin, "history"), list_objects(&origin, "points"));
    for name in
        ["+1", "000000000000", "18446744073709551615", "999999999999-18446744073709551615", "a\n"]
    {
        [&history[0], &points[0]]
            .iter()
            .for_each(|path| fs::write(path.with_file_name(name), "").unwrap());
    }
    origin.run_json("backup list --archive archive");
    assert_eq!(origin.run_json("backup verify --archive archive")["ok"], true);

    flip_last_bit(history.last().unwrap());
    let report = origin.run_json_lines("backup verify --archive archive", 1).remove(0);
    let block = parse_block(&report["block"]);
    assert!(
        report["errors"][0].as_str().unwrap().contains(&format!("{:012} is corrupt", block + 1))
    );
    let (restored, _) = restore_cluster(&archive, &format!("{SMALL_CLUSTER} --to-block {block}"));
    LedgerContent::read(&restored).assert_is_prefix(&content, block);

    let directory = points[0].ancestors().nth(2).unwrap().join("checkpoints/00000");
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join(format!("{block:012}")), "corrupt").unwrap();
    let text = origin.run_text("backup verify --archive archive", 1);
    assert!(text.contains(&format!("needs --to-block {block}")), "no restore loads it: {text}");
}

#[test]
fn verification_ends_before_a_confirmed_checkpoint_that_is_corrupt() {
    let origin = TestCluster::start("--nodes 1 --shards 1 --block-interval 20ms --archive archive");
    extend_history(&origin, 1, 20);
    // A restored ledger starts with a checkpoint, and three rows must confirm it.
    let (cluster, _) = restore_cluster(&get_archive_path(&origin), "--shards 1 --archive archive");
    create_backup(&cluster);
    cluster.run_json("local stop --directory .");
    let path = list_objects(&cluster, "checkpoints").pop().unwrap();
    let checkpoint_block: u64 = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
    flip_last_bit(&path);
    let report = cluster.run_json_lines("backup verify --archive archive", 1).remove(0);
    assert_eq!(report["block"], cluster.read_manifest()["restored_block"], "{report}");
    let expected_error = format!("checkpoints/00000/{checkpoint_block:012}");
    assert!(report["errors"].to_string().contains(&expected_error), "{report}");
}

#[test]
fn verification_does_not_accept_the_backup_of_the_origin() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    origin.import_accounts([(1, 5)]);
    create_backup(&origin);
    origin.run_json("local stop --directory .");
    let archive = get_archive_path(&origin);
    let (cluster, _) = restore_cluster(&archive, &format!("{SMALL_CLUSTER} --archive {archive}"));
    let lineage = cluster.run_json("backup create")["lineage"].as_str().unwrap().to_owned();
    assert_eq!(cluster.run_json("backup verify")["lineage"], lineage);
    fs::rename(format!("{archive}/{lineage}"), origin.get_directory().join("lost")).unwrap();
    assert!(cluster.run_text("backup verify", 1).contains("no restore point of lineage"));
}

/// They exceed one flush, and the dense ranges of the first blocks.
#[tokio::main]
async fn cancel_random_ids(cluster: &TestCluster) {
    let client = cluster.connect_client().await;
    let create_operation = |_| Operation { id: PaymentId(rand::random()), body: Body::Cancel };
    for _ in 0..30 {
        let results = client.submit_batch((0..10_000).map(create_operation).collect()).await;
        assert!(results.iter_results().all(|result| result.get_outcome().is_some()));
    }
}

#[test]
fn stopped_nodes_give_a_backup_without_an_index_and_beside_a_corrupt_replica() {
    let options = "--nodes 1 --shards 1 --block-interval 50ms";
    let origin = TestCluster::start(&format!("{options} --archive archive"));
    origin.import_accounts([(1, 100)]);
    cancel_random_ids(&origin);
    create_backup(&origin);
    // A restored shard has a checkpoint, so its log cannot replace the segments.
    let (cluster, _) = restore_cluster(&get_archive_path(&origin), options);
    let (balances, directory) = (cluster.export_balances(), cluster.get_data_directory(NodeId(1)));
    let list_files = |directory: &Path, extension: &str| {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())))
    };
    cluster.run_json("local stop --directory .");
    assert!(!list_files(&directory, "index").is_empty(), "the shard has no index file");
    list_files(&directory, "index").iter().for_each(|path| fs::write(path, "corrupt").unwrap());
    cluster.run_json("backup create --archive other --data-directory node-1/data");
    list_files(&directory, "index").iter().for_each(|path| fs::remove_file(path).unwrap());
    let copy = cluster.get_directory().join("copy");
    fs::create_dir(&copy).unwrap();
    for (path, bytes) in read_files(&directory) {
        fs::write(copy.join(path.file_name().unwrap()), bytes).unwrap();
    }
    list_files(&copy, "segment").iter().for_each(|path| fs::remove_file(path).unwrap());

    let back_up = "backup create --archive archive --data-directory";
    assert!(cluster.run_text(&format!("{back_up} copy"), 1).contains("copy: "));
    for directories in ["node-1/data", "node-1/data copy", "copy node-1/data"] {
        cluster.run_json(&format!("{back_up} {directories}"));
    }
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), options);
    assert_eq!(restored.export_balances(), balances);
}
