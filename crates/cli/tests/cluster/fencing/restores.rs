//! Which ledgers a restore seals, and when its nodes may found a new one.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use mergeledger_backup::SupplyPlan;
use mergeledger_protocol::backup::{RestoreProgress, RestoreRequest};
use mergeledger_types::{BlockNumber, Lineage};

use super::*;
use crate::backup::{create_restore_request, execute_restore_request, poll_restore_request};

const RUNNING_ERROR: &str = "advance, so its cluster";

fn get_lineage(cluster: &TestCluster) -> Lineage {
    cluster.get_node_statuses()[0].sequencer.lineage.unwrap()
}

fn format_restore_command(origin: &TestCluster, block: BlockNumber) -> String {
    let archive = get_archive_path(origin);
    format!(
        "local start --directory . {SMALL_CLUSTER} --restore-from {archive} --to-block {block} \
         --accept-loss-after {block}"
    )
}

/// See `journal/bug-seals-7-restore-of-a-rehearsal-seals-production.md`.
#[test]
fn rehearsal_and_production_in_one_archive_never_seal_each_other() {
    let origin = start_origin(SMALL_CLUSTER);
    let source = format!("{SMALL_CLUSTER} --restore-from {}", get_archive_path(&origin));
    let trial = TestCluster::start(&format!("{source} --rehearsal --archive archive"));
    let archive = get_archive_path(&trial);
    origin.run_json("backup seal");
    let production = TestCluster::start(&format!("{source} --archive {archive}"));
    let restore_lineage = |lineage| {
        let options = format!("--archive {archive} --restore-from {archive} --lineage {lineage}");
        TestCluster::start(&format!("{SMALL_CLUSTER} {options}"))
    };

    production.run_json("backup seal");
    let production = restore_lineage(get_lineage(&production));
    create_backup(&production);
    stop_nodes(&production);
    trial.run_json("backup seal");
    restore_lineage(get_lineage(&trial)).run_json(PAYMENT);
    production.restart_nodes();
    production.run_json(PAYMENT);
}

#[test]
fn restore_of_a_sealed_ledger_needs_consent_to_end_another_one() {
    let origin = start_origin(SMALL_CLUSTER);
    stop_nodes(&origin);
    let options = find_restore_options(&get_archive_path(&origin));
    let first = TestCluster::start(&format!("{options} --archive archive"));
    let (archive, first_lineage) = (get_archive_path(&first), get_lineage(&first));
    first.run_json("backup seal");
    let first_id = read_cluster_id(&first);
    let second =
        TestCluster::start(&format!("{options} --archive {archive} --abandon-cluster {first_id}"));
    let second_lineage = get_lineage(&second);
    create_backup(&second);
    stop_nodes(&second);

    let command = format!(
        "local start --directory . {SMALL_CLUSTER} --restore-from {archive} --lineage {first_lineage}"
    );
    let text = TestCluster::create_directory().run_text(&command, 1);
    assert!(text.contains(&format!("also ends lineage {second_lineage}")), "{text}");
    assert!(text.contains("--accept-loss-after"), "{text}");
}

#[test]
fn block_with_two_restore_points_is_listed_with_the_earlier_time() {
    let origin = start_origin(SMALL_CLUSTER);
    create_backup(&origin);
    let (archive, lineage) = (get_archive_path(&origin), get_lineage(&origin));
    stop_nodes(&origin);
    let command = format!("backup list --archive {archive}");
    let list_points = || origin.run_json(&command)["restore_points"].as_array().unwrap().clone();
    let points = list_points();
    // Only the newest point is read, so this one needs no content.
    let block = points[0]["block"].as_u64().unwrap();
    std::fs::write(format!("{archive}/{lineage}/backup/points/{block:012}-1"), "").unwrap();
    let new_points = list_points();
    assert_eq!(new_points[0]["time"], "1970-01-01T00:00:01Z");
    assert_eq!(new_points[1..], points[1..]);
}

#[test]
fn messages_of_a_first_and_a_second_restore_name_only_real_losses() {
    let origin = start_origin(SMALL_CLUSTER);
    let (archive, lineage) = (get_archive_path(&origin), get_lineage(&origin));
    origin.run_json("backup seal");
    stop_nodes(&origin);
    let command = format!(
        "local start --directory . {SMALL_CLUSTER} --restore-from {archive} --archive {archive} \
         --lineage {lineage}"
    );
    let first = TestCluster::create_directory();
    let text = first.run_text(&command, 0);
    assert!(text.contains("Restored lineage") && !text.contains("is lost"), "{text}");
    // The skipped blocks would count as hours.
    let lag_millis = first.get_node_statuses()[0].archive.as_ref().unwrap().lag_millis;
    assert!(lag_millis < 600_000, "{lag_millis}");
    let first_lineage = get_lineage(&first);
    create_backup(&first);
    stop_nodes(&first);

    let text = TestCluster::create_directory().run_text(&command, 1);
    assert!(text.contains(&format!("also ends lineage {first_lineage}")), "{text}");
}

/// See `journal/bug-seals-1-plain-bootstrap-founds-refused-restore.md`.
#[test]
fn nodes_found_a_restored_ledger_only_after_its_own_seal() {
    let origin = start_origin(SMALL_CLUSTER);
    let (path, block, lineage) =
        (get_archive_path(&origin), create_backup(&origin), get_lineage(&origin));
    let cluster = TestCluster::create_directory();
    assert!(cluster.run_text(&format_restore_command(&origin, block), 1).contains(RUNNING_ERROR));
    stop_nodes(&origin);
    let _processes = spawn_nodes(&cluster, &NODES[..1]);
    wait_until("the node runs", || !cluster.get_node_statuses().is_empty());
    let request = create_restore_request(&path, Some(block), false, SupplyPlan::default());
    execute_restore_request(&cluster, NODES[0], request.clone()).unwrap();

    let archive = Archive::open(&path.parse().unwrap()).unwrap();
    let heads = Heads { archive: &archive, lineage };
    let request = RestoreRequest { permits_founding: true, ..request };
    for cluster_id in [ClusterId(1), read_cluster_id(&cluster)] {
        let text = cluster.run_text("bootstrap", 1);
        assert!(text.contains("a restore is incomplete"), "{text}");
        let progress = poll_restore_request(&cluster, NODES[0], request.clone()).unwrap();
        assert!(format!("{progress:?}").contains("not the seal of this restore"), "{progress:?}");
        let seal = Seal::Restored { block, cluster_id };
        assert!(heads.create_seal(heads.find_newest_number().unwrap(), seal).unwrap());
    }
    assert!(cluster.run_text("bootstrap", 1).contains("a restore is incomplete"));
    let progress = poll_restore_request(&cluster, NODES[0], request).unwrap();
    assert_eq!(progress, RestoreProgress::Complete);
    wait_until("the ledger serves", || cluster.run_command("account get 1").status.success());
}

/// See `journal/bug-seals-10-leader-without-archive-ignores-seal.md`.
#[test]
fn restore_fails_while_tails_appear_without_heads() {
    let origin = start_origin(SMALL_CLUSTER);
    let (block, lineage) = (create_backup(&origin), get_lineage(&origin));
    stop_nodes(&origin);
    let directory = PathBuf::from(format!("{}/{lineage}/tails", get_archive_path(&origin)));
    fs::create_dir_all(&directory).unwrap();
    let is_finished = AtomicBool::new(false);
    let output = thread::scope(|scope| {
        scope.spawn(|| {
            for block in (1_000_000..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                fs::write(directory.join(format!("{block:012}-2-0-0")), "").unwrap();
                thread::sleep(Duration::from_millis(100));
            }
        });
        let command = format_restore_command(&origin, block);
        let output = TestCluster::create_directory().run_command(&command);
        is_finished.store(true, Ordering::Relaxed);
        output
    });
    assert!(get_stderr(&output).contains(RUNNING_ERROR), "{output:?}");
}

/// A release before 0.5.0 writes neither heads nor tails.
#[test]
fn restore_fails_while_restore_points_appear_without_heads() {
    let origin = start_origin(SMALL_CLUSTER);
    let archive = PathBuf::from(get_archive_path(&origin));
    wait_until("two restore points exist", || {
        create_backup(&origin);
        list_objects(&archive, "points").len() > 1
    });
    stop_nodes(&origin);
    let point = list_objects(&archive, "points").pop().unwrap();
    let bytes = fs::read(&point).unwrap();
    let paths = ["heads", "tails"].into_iter().flat_map(|name| list_objects(&archive, name));
    paths.chain([point.clone()]).for_each(|path| fs::remove_file(path).unwrap());

    let cluster = TestCluster::create_directory();
    let options = find_restore_options(archive.to_str().unwrap());
    let mut command = cluster.create_command(&format!("local start --directory . {options}"));
    let process = BackgroundProcess::spawn(command.stderr(Stdio::piped()));
    let restore_file = cluster.get_directory().join("node-1/data/restore");
    wait_until("the node restores", || restore_file.exists());
    fs::write(point, bytes).unwrap();
    let output = process.wait_for_output();
    assert!(get_stderr(&output).contains(RUNNING_ERROR), "{output:?}");
}

/// See `journal/bug-newcomer-5-repeated-rehearsal-restores-nothing.md`.
#[test]
fn finished_restore_is_not_repeated_in_its_directory() {
    let origin = start_origin(SMALL_CLUSTER);
    let options =
        format!("{SMALL_CLUSTER} --restore-from {} --rehearsal", get_archive_path(&origin));
    let rehearsal = TestCluster::start(&options);
    stop_nodes(&rehearsal);
    let text = rehearsal.run_text(&format!("local start --directory . {options}"), 1);
    assert!(text.contains("already has a ledger"), "{text}");
    rehearsal.restart_nodes();
    rehearsal.run_json(PAYMENT);
}
