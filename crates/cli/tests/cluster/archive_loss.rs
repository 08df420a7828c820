//! Archive objects that nodes repair, and objects that an operator declares lost.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use mergeledger_types::NodeId;
use rustix::process::Signal;

use crate::backup::{
    SMALL_CLUSTER, create_backup, extract_fixture, get_archive_path, read_files, restore_cluster,
};
use crate::backup_loss::list_objects;
use crate::harness::{TestCluster, get_stderr, wait_until};
use crate::ledger_content::LedgerContent;
use crate::releases::{lock_fixture_ports, start_nodes};

const OPTIONS: &str = "--shards 1 --block-interval 50ms --local-history-mib 1";

/// Returns the cluster and its four history objects, whose blocks every node still has.
fn start_cluster_with_objects(node_count: u32) -> (TestCluster, Vec<PathBuf>) {
    let cluster = TestCluster::start(&format!("{OPTIONS} --nodes {node_count} --archive archive"));
    for account in 1..=4 {
        cluster.run_json(&format!("account create {account} --asset 1 --id open-{account}"));
        create_backup(&cluster);
    }
    let lineage = cluster.get_node_statuses()[0].sequencer.lineage.unwrap();
    let entries = fs::read_dir(format!("{}/{lineage}/history/00000", get_archive_path(&cluster)));
    let mut paths = Vec::from_iter(entries.unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    (cluster, paths)
}

fn exceed_local_history(cluster: &TestCluster) {
    cluster.run_json("bench --quiet --accounts 2000 --rate 40k --duration 4s");
    wait_until("every node has deleted history", || {
        cluster.get_node_statuses().iter().all(|status| status.counters.deleted_history_bytes > 0)
    });
}

#[test]
fn gap_of_several_objects_is_repaired_and_restores() {
    let (cluster, paths) = start_cluster_with_objects(3);
    paths[..2].iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::write(&paths[2], "truncated").unwrap();
    exceed_local_history(&cluster);
    create_backup(&cluster);
    let (content, archive) = (LedgerContent::read(&cluster), get_archive_path(&cluster));
    cluster.run_json("local stop --directory .");
    for options in [format!("{OPTIONS} --archive {archive}"), "--shards 2".to_owned()] {
        let (restored, _) = restore_cluster(&archive, &format!("--nodes 1 {options}"));
        LedgerContent::read(&restored).assert_equal(&content);
    }
}

#[test]
fn only_recorded_blocks_that_are_lost_can_be_declared() {
    let (cluster, paths) = start_cluster_with_objects(1);
    let parse_block = |path: &PathBuf| path.file_name()?.to_str()?.parse::<u64>().ok();
    let [.., third_block, fourth_block] = Vec::from_iter(paths.iter().flat_map(parse_block))[..]
    else {
        panic!("expected four objects, got {paths:?}")
    };
    let directory = paths[0].parent().unwrap().strip_prefix(get_archive_path(&cluster)).unwrap();
    cluster.write_file("ids.csv", cluster.run_command("export payments").stdout);
    let format_arguments = |first_block: u64, last_block: u64| {
        let name = format!("{}/{first_block:012}", directory.display());
        format!(
            "archive declare-lost {name} --last-block {last_block} --archive archive --ids ids.csv"
        )
    };
    cluster.run_json("local stop --directory .");
    let declare_offline = |first_block, last_block| {
        let mut command = cluster.create_command(&format_arguments(first_block, last_block));
        let output = command.arg("--cluster-lost").output().unwrap();
        (output.status.code(), get_stderr(&output))
    };
    let (code, text) = declare_offline(fourth_block - 1, fourth_block - 1);
    assert!(code == Some(1) && text.contains("is intact in the archive"), "{text}");
    let last_path = paths.last().unwrap();
    let bytes = fs::read(last_path).unwrap();
    fs::remove_file(last_path).unwrap();
    let (code, text) = declare_offline(fourth_block, fourth_block + 1_000_000);
    assert!(code == Some(1) && text.contains("is the last one that is known"), "{text}");
    assert_eq!(declare_offline(fourth_block, fourth_block).0, Some(0));
    fs::write(last_path, bytes).unwrap();

    // The node has these blocks, whether or not it has repaired the object yet.
    cluster.restart_nodes();
    fs::remove_file(&paths[paths.len() - 2]).unwrap();
    cluster.run_text(&format_arguments(third_block, fourth_block - 1), 1);
}

#[test]
fn node_without_its_index_and_an_object_serves_once_the_loss_is_declared() {
    let (cluster, paths) = start_cluster_with_objects(1);
    let export = cluster.run_command("export payments").stdout;
    exceed_local_history(&cluster);
    let archive = get_archive_path(&cluster);
    let name = paths[0].strip_prefix(&archive).unwrap().display();
    let last_block = paths[1].file_name().unwrap().to_str().unwrap().parse::<u64>().unwrap() - 1;
    let declare =
        format!("archive declare-lost {name} --last-block {last_block} --archive archive");
    assert!(cluster.run_text(&declare, 1).contains("block 1 is intact in the archive"));

    fs::remove_file(&paths[0]).unwrap();
    cluster.kill_node(NodeId(1));
    let entries = fs::read_dir(cluster.get_data_directory(NodeId(1))).unwrap();
    let files = entries.map(|entry| entry.unwrap().path());
    (files.filter(|path| path.extension() == Some("index".as_ref())))
        .for_each(|path| fs::remove_file(path).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.restart_nodes());
        let message =
            format!("{name} is missing, and this replica lacks the blocks through {last_block} ");
        wait_until("the loss is reported", || cluster.read_file("node-1.log").contains(&message));
        assert!(cluster.run_text(&declare, 1).contains("no replica has listed the IDs"));
        let declare = format!("{declare} --ids ids.csv");
        cluster.write_file("ids.csv", "id\nopen-1\n");
        assert!(cluster.run_text(&declare, 1).contains("no column \"block\""));
        cluster.write_file("ids.csv", format!("id,block\nopen-9,{last_block}\n"));
        assert!(cluster.run_text(&declare, 1).contains("are not the 1 IDs"));
        cluster.write_file("ids.csv", export);
        cluster.run_json(&declare);
    });
    cluster.run_json("account create 5 --asset 1 --id open-5");
    cluster.run_text("account create 6 --asset 1 --id open-1 --timeout 2s", 4);
}

#[test]
fn followed_export_fails_at_a_lost_block() {
    let (cluster, paths) = start_cluster_with_objects(1);
    exceed_local_history(&cluster);
    fs::remove_file(&paths[0]).unwrap();
    // Discards the objects that the node has cached.
    cluster.run_json("local stop --directory .");
    cluster.restart_nodes();
    let mut command = cluster.create_command("export payments --follow --timeout 2s");
    let log = fs::File::create(cluster.get_directory().join("log")).unwrap();
    let mut follower = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
    wait_until("the export exits or has timed out 10 times", || {
        let timeout_count = cluster.read_file("log").matches("keeps waiting").count();
        follower.try_wait().unwrap().is_some() || timeout_count >= 10
    });
    follower.kill().unwrap();
    let (code, text) = (follower.wait().unwrap().code(), cluster.read_file("log"));
    assert!(code == Some(1) && text.contains("cannot read block 1,"), "{text}");
}

#[test]
fn backup_of_stopped_nodes_keeps_a_declared_loss_and_its_ids() {
    let (cluster, paths) = start_cluster_with_objects(1);
    exceed_local_history(&cluster);
    let (archive, balances) = (get_archive_path(&cluster), cluster.export_balances());
    fs::remove_file(&paths[1]).unwrap();
    cluster.run_json("local stop --directory .");
    let back_up = "backup create --archive archive --data-directory node-1/data";
    assert!(cluster.run_text(back_up, 1).contains("is missing"));
    cluster.restart_nodes();
    cluster.run_json("backup recreate --declare-lost --timeout 2m");
    cluster.run_json("local stop --directory .");
    cluster.run_json(back_up);

    // Only the backup of the stopped node remains.
    fs::remove_dir_all(paths[0].ancestors().nth(3).unwrap()).unwrap();
    let (restored, _) =
        restore_cluster(&archive, &format!("{OPTIONS} --nodes 1 --archive {archive}"));
    assert_eq!(restored.export_balances(), balances);
    restored.run_json("account create 987654321 --asset 1");
    restored.run_text("account create 987654322 --asset 1 --id open-2 --timeout 2s", 4);
    for account in [1, 3] {
        let result =
            restored.run_json(&format!("account create {account} --asset 1 --id open-{account}"));
        assert_eq!(result["status"], "committed");
    }
}

#[test]
fn index_passes_a_declared_loss_and_answers_only_what_it_can_verify() {
    let cluster = TestCluster::start(&format!("{OPTIONS} --nodes 1 --archive archive --indexer"));
    cluster.import_accounts([(7, 100)]);
    exceed_local_history(&cluster);
    let read_balance = || cluster.run_json("account balance 7 --timeout 2m")["balance"].take();
    assert_eq!(read_balance(), "100");
    cluster.run_json("local stop --directory .");
    fs::remove_dir_all(get_archive_path(&cluster)).unwrap();
    cluster.restart_nodes_without_head(|| {
        cluster.run_json("backup recreate --declare-lost --timeout 2m");
    });
    let block = cluster.run_json("mint --to 7 --amount 20")["block"].take();
    cluster.run_json("mint --to 7 --amount 3");
    assert_eq!(cluster.run_json_lines("account statement 7", 0).len(), 5);

    // These give a store of 0.3.0, a restart with the recorded gap, and an empty store.
    for sql in [
        "DELETE FROM checksums",
        "",
        "DELETE FROM checksums; DELETE FROM entries; DELETE FROM payment_references; DELETE FROM blocks",
    ] {
        cluster.run_json("local stop --directory .");
        let store = rusqlite::Connection::open(cluster.get_directory().join("index.sqlite"));
        store.unwrap().execute_batch(sql).unwrap();
        cluster.restart_nodes();
        assert_eq!(read_balance(), "123");
        let arguments = format!("account statement 7 --from-block {block} --to-block {block}");
        let rows = cluster.run_json_lines(&arguments, 0);
        assert_eq!([&rows[0]["balance"], &rows[2]["balance"]], ["100", "120"]);
        for command in ["statement", "entries"] {
            assert!(cluster.run_text(&format!("account {command} 7"), 1).contains("declared lost"));
        }
        let http = crate::http_client::HttpClient::new(&cluster, 0);
        let page = http.get_path("/v1/accounts/7/entries").expect_status(200);
        assert_eq!(page["entries"].as_array().unwrap().len(), 2);
        for path in [
            &format!("/v1/accounts/7/entries?cursor={}", page["next_cursor"].as_str().unwrap()),
            "/v1/accounts/7/balance?at_block=1",
            "/v1/accounts/7/balance?at_time=2021-01-01",
            "/v1/payments?reference=42",
            "/v1/feed?from_block=1",
        ] {
            http.get_path(path).assert_problem(410, "blocks_lost");
        }
    }
}

/// migration-10
#[test]
fn upgrade_does_not_extend_an_archive_that_lacks_a_shards_last_object() {
    let _port_lock = lock_fixture_ports(9760);
    for version in ["0.2.0", "0.3.0", "0.4.0"] {
        let cluster = extract_fixture(&format!("release-{version}.tar.xz"));
        let object = list_objects(&cluster, "history").pop().unwrap();
        let saved_object = cluster.get_directory().join("saved-object");
        fs::rename(&object, &saved_object).unwrap();
        let expected_objects = read_files(get_archive_path(&cluster));

        let _nodes = start_nodes(&cluster, &[]);
        wait_until("the status names the copy", || {
            assert!(list_objects(&cluster, "heads").is_empty(), "the copy has a head");
            String::from_utf8_lossy(&cluster.run_command("status").stdout).contains("outdated copy")
        });
        assert!(read_files(get_archive_path(&cluster)) == expected_objects);

        fs::rename(saved_object, object).unwrap();
        wait_until("the node serves", || {
            cluster.get_node_statuses().iter().any(|it| it.is_serving)
        });
        create_backup(&cluster);
    }
}

/// known-1. Such a copy has the names and bytes of an archive that has lost the object.
#[test]
#[should_panic(expected = "the copy was extended")]
fn known_bug_copy_with_the_current_head_and_a_missing_object_is_not_extended() {
    let cluster = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    cluster.import_accounts([(1, 100), (2, 0)]);
    create_backup(&cluster);
    let (archive, objects) = (get_archive_path(&cluster), list_objects(&cluster, "history"));
    let original = format!("{archive}-original");
    cluster.signal_node(NodeId(1), Signal::STOP);
    fs::rename(&archive, &original).unwrap();
    assert!(Command::new("cp").args(["-a", &original, &archive]).status().unwrap().success());
    fs::remove_file(&objects[0]).unwrap();
    cluster.signal_node(NodeId(1), Signal::CONT);

    cluster.run_json("pay --from 1 --to 2 --amount 5 --asset 1");
    cluster.run_command("backup create");
    let is_extended = list_objects(&cluster, "history").iter().any(|path| !objects.contains(path));
    assert!(!is_extended, "the copy was extended");
}
