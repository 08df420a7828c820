//! `backup replay` after several restores, and after a restore with `--to-block`.

use mergeledger_client::AdminCommand;
use mergeledger_protocol::replay_lock::ReplayLock;
use mergeledger_types::{AccountId, Body, LimitsPatch};

use crate::backup::{SMALL_CLUSTER, create_backup, get_archive_path, restore_cluster};
use crate::harness::{TestCluster, wait_until};
use crate::http_client::HttpClient;
use crate::ledger_content::LedgerContent;
use crate::replay::{create_origin_and_copy, submit_bodies};

fn export_feed(cluster: &TestCluster) -> String {
    cluster.run_text("export payments --format jsonl", 0)
}

/// Stops `cluster`, and restores its archive into a cluster that has `feed` as `feed.jsonl`.
fn restore_with_feed(cluster: &TestCluster, arguments: &str, feed: &str) -> TestCluster {
    cluster.run_json("local stop --directory .");
    let (restored, _) = restore_cluster(&get_archive_path(cluster), arguments);
    restored.write_file("feed.jsonl", feed);
    restored
}

#[track_caller]
fn assert_replay_fails(cluster: &TestCluster, arguments: &str, expected: &str) -> String {
    let content = LedgerContent::read(cluster);
    let text = cluster.run_text(&format!("backup replay feed.jsonl {arguments}"), 1);
    assert!(text.contains(expected), "{text}");
    LedgerContent::read(cluster).assert_equal(&content);
    text
}

#[test]
fn operation_that_a_restore_discarded_is_not_replayed() {
    let arguments = format!("{SMALL_CLUSTER} --archive archive");
    let first = TestCluster::start(&arguments);
    first.import_accounts([(1, 100), (2, 0)]);
    let block = create_backup(&first);
    first.run_json("mint --to 2 --amount 1000000 --asset 1");
    create_backup(&first);
    let mut feed = export_feed(&first);

    let second = restore_with_feed(&first, &format!("{arguments} --to-block {block}"), &feed);
    assert!(!assert_replay_fails(&second, "", "this restore discarded").contains("--from-block"));
    let report = second.run_json("backup replay feed.jsonl --include-discarded --dry-run");
    assert_eq!(report["committed"], 1);
    create_backup(&second);
    let (third, _) = restore_cluster(&get_archive_path(&second), SMALL_CLUSTER);
    let payment = second.run_json("pay --from 1 --to 2 --amount 30 --asset 1");
    feed += &export_feed(&second);

    third.write_file("feed.jsonl", feed);
    assert_replay_fails(&third, "", "an earlier restore has skipped");
    third.run_json(&format!("backup replay feed.jsonl --from-block {}", payment["block"]));
    assert_eq!(third.export_balances(), second.export_balances());
}

#[test]
fn feed_of_a_restored_ledger_without_a_restore_point_is_replayed() {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    first.run_json("pay --from 2 --to 1 --amount 4 --asset 1");
    let mut feed = export_feed(&first);
    second.write_file("feed.jsonl", &feed);
    second.run_json("backup replay feed.jsonl");
    second.run_json("pay --from 1 --to 3 --amount 3 --asset 1");
    feed += &export_feed(&second);
    first.run_json("mint --to 3 --amount 1000 --asset 1");

    let archive = format!("{}/copy", first.get_directory().display());
    let (third, _) = restore_cluster(&archive, SMALL_CLUSTER);
    third.write_file("feed.jsonl", feed.clone() + &export_feed(&first));
    assert_replay_fails(&third, "", "which did not replay them");
    third.write_file("feed.jsonl", &feed);
    assert_eq!(third.run_json("backup replay feed.jsonl")["committed"], 2);
    assert_eq!(third.export_balances(), second.export_balances());
    third.write_file("feed.jsonl", feed + &export_feed(&third));
    assert_eq!(third.run_json("backup replay feed.jsonl")["committed"], 0);
}

#[test]
fn rows_of_an_incomplete_replay_do_not_reorder_the_lost_rows() {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let create_update = |is_frozen| Body::UpdateAccount {
        account: AccountId(2),
        patch: LimitsPatch { debits_frozen: Some(is_frozen), ..LimitsPatch::default() },
    };
    submit_bodies(&first, [create_update(false)]);
    second.write_file("feed.jsonl", export_feed(&first));
    second.run_json("backup replay feed.jsonl");
    submit_bodies(&first, [create_update(true)]);
    let feed = export_feed(&first) + &export_feed(&second);

    let archive = format!("{}/copy", first.get_directory().display());
    let (third, _) = restore_cluster(&archive, SMALL_CLUSTER);
    third.write_file("feed.jsonl", &feed);
    for arguments in ["--include-discarded", ""] {
        let text = assert_replay_fails(&third, arguments, "so pass --to-block 1000000");
        assert!(!text.contains("--from-block") && !text.contains("--include-discarded"), "{text}");
    }
    // A further restore of the same backup has replayed the first update in another block.
    let row = export_feed(&second).lines().last().unwrap().to_owned();
    let mut row: serde_json::Value = serde_json::from_str(&row).unwrap();
    row["block"] = "1900000".into();
    third.write_file("feed.jsonl", format!("{feed}{row}\n"));
    assert_replay_fails(&third, "", "used the same block numbers");

    third.run_json("backup replay feed.jsonl --to-block 1000000");
    assert_eq!(LedgerContent::read(&third).accounts, LedgerContent::read(&first).accounts);
}

#[test]
fn restore_point_of_an_abandoned_restore_discards_no_lost_row() {
    let first = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    first.import_accounts([(1, 100), (2, 0)]);
    let lineage = first.run_json("backup create")["lineage"].as_str().unwrap().to_owned();
    first.run_json("local stop --directory .");
    let archive = get_archive_path(&first);
    let (second, block) =
        restore_cluster(&archive, &format!("{SMALL_CLUSTER} --archive {archive}"));
    let payment = second.run_json("pay --from 1 --to 2 --amount 30 --asset 1");
    create_backup(&second);
    let discarded_row = export_feed(&second).lines().last().unwrap().to_owned();
    let mut lost_row: serde_json::Value = serde_json::from_str(&discarded_row).unwrap();
    assert_eq!(lost_row["id"], payment["id"]);
    lost_row["lineage"].take();
    lost_row["block"] = (block + 1).to_string().into();
    lost_row["id"] = mergeledger_client::generate_payment_id().to_string().into();

    let (third, _) = restore_cluster(&archive, &format!("{SMALL_CLUSTER} --lineage {lineage}"));
    third.write_file("feed.jsonl", &discarded_row);
    assert_replay_fails(&third, "", "this restore discarded");
    third.write_file("feed.jsonl", format!("{lost_row}\n{discarded_row}"));
    assert!(!assert_replay_fails(&third, "", "--to-block 1000000").contains("--from-block"));
    third.write_file("feed.jsonl", lost_row.to_string());
    assert_eq!(third.run_json("backup replay feed.jsonl")["committed"], 1);
}

#[test]
fn updates_are_not_ordered_by_the_shard_count_of_another_ledger() {
    let arguments = "--nodes 1 --shards 7 --block-interval 20ms --archive archive";
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, arguments);
    let create_update = |ceiling| Body::UpdateAccount {
        account: AccountId(2),
        patch: LimitsPatch { ceiling: Some(ceiling), ..LimitsPatch::default() },
    };
    submit_bodies(&first, (1000..1200).map(create_update));
    create_backup(&second);
    let third = restore_with_feed(&second, SMALL_CLUSTER, &export_feed(&first));
    assert_replay_fails(&third, "--include-discarded", "has not recorded their order");
}

#[test]
fn rows_of_two_ledgers_with_overlapping_blocks_are_not_replayed() {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let archive = format!("{}/copy", first.get_directory().display());
    let block = second.run_json("pay --from 2 --to 1 --amount 4 --asset 1")["block"].take();
    let (third, _) = restore_cluster(&archive, SMALL_CLUSTER);
    third.run_json("mint --to 3 --amount 1000 --asset 1");
    let mut row: serde_json::Value =
        serde_json::from_str(export_feed(&third).lines().last().unwrap()).unwrap();

    let (fourth, _) = restore_cluster(&archive, SMALL_CLUSTER);
    for format in ["jsonl", "csv"] {
        let rows = second.run_text(&format!("export payments --format {format}"), 0);
        fourth.write_file("second", rows);
        // The test cannot choose the block of the mint, but the third ledger could have had these.
        for block in [0, 1].map(|count| block.as_u64().unwrap() - count) {
            row["block"] = block.to_string().into();
            fourth.write_file("feed.jsonl", row.to_string());
            assert_replay_fails(&fourth, "second --to-block 1999999", "the same block numbers");
        }
    }
    assert_eq!(fourth.run_json("backup replay second --to-block 1999999")["committed"], 1);
}

/// Returns a third restore of a backup, and one row of each earlier restore. The first row is from an
/// export, and precedes the second, which is from `/v1/feed`, in block and in time.
fn create_consecutive_rows_of_two_restores() -> (TestCluster, [serde_json::Value; 2]) {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let archive = format!("{}/copy", first.get_directory().display());
    second.run_json("pay --from 2 --to 1 --amount 4 --asset 1");
    let first_row = second.run_json_lines("export payments", 0).pop().unwrap();
    let (third, _) = restore_cluster(&archive, SMALL_CLUSTER);
    wait_until("the third ledger passes the payment's block", || {
        third.get_health()["block"].as_u64() > first_row["block"].as_u64()
    });
    third.run_json("mint --to 3 --amount 1000 --asset 1");
    let mut page =
        HttpClient::new(&third, 0).get_path("/v1/feed?from_block=1000001").expect_status(200);
    (restore_cluster(&archive, SMALL_CLUSTER).0, [first_row, page["operations"][0].take()])
}

#[test]
fn consecutive_rows_of_two_restores_of_a_backup_are_not_replayed() {
    let (cluster, [first_row, second_row]) = create_consecutive_rows_of_two_restores();
    cluster.write_file("feed.jsonl", format!("{first_row}\n{second_row}\n"));
    for arguments in ["", "--include-discarded"] {
        assert_replay_fails(&cluster, arguments, "the same block numbers");
    }
    cluster.write_file("feed.jsonl", second_row.to_string());
    assert_eq!(cluster.run_json("backup replay feed.jsonl")["committed"], 1);
}

#[test]
fn duplicate_row_does_not_hide_a_lineage_or_a_timestamp() {
    let (cluster, [first_row, mut second_row]) = create_consecutive_rows_of_two_restores();
    second_row["block"] = first_row["block"].clone();
    for (field, ignored_field) in [("lineage", "timestamp"), ("timestamp", "lineage")] {
        for value in [serde_json::Value::Null, second_row[field].clone()] {
            let mut duplicate = first_row.clone();
            duplicate[field] = value;
            for rows in [format!("{duplicate}\n{first_row}"), format!("{first_row}\n{duplicate}")] {
                cluster.write_file("feed.jsonl", format!("{rows}\n{second_row}\n"));
                let arguments = format!("--ignore-column {ignored_field}");
                assert_replay_fails(&cluster, &arguments, "the same block numbers");
            }
        }
    }
}

#[test]
fn lineage_of_a_replayed_row_is_compared() {
    let (cluster, [mut first_row, second_row]) = create_consecutive_rows_of_two_restores();
    cluster.write_file("feed.jsonl", first_row.to_string());
    cluster.run_json("backup replay feed.jsonl");
    let own_row = cluster.run_json_lines("export payments", 0).pop().unwrap();
    // A replay can store an operation in a block with the number of its saved block.
    for block in [first_row["block"].clone(), own_row["block"].clone()] {
        first_row["block"] = block;
        cluster.write_file("feed.jsonl", format!("{first_row}\n{second_row}\n"));
        assert_replay_fails(&cluster, "--ignore-column timestamp", "the same block numbers");
        cluster.write_file("feed.jsonl", format!("{first_row}\n{own_row}\n"));
        assert_eq!(cluster.run_json("backup replay feed.jsonl")["already_stored"], 1);
    }
}

#[test]
fn separate_replays_reject_the_rows_of_two_restores() {
    let (cluster, [first_row, mut second_row]) = create_consecutive_rows_of_two_restores();
    cluster.write_file("first.jsonl", first_row.to_string());
    cluster.write_file("feed.jsonl", second_row.to_string());
    cluster.run_json("backup replay feed.jsonl --dry-run");
    cluster.run_json("backup replay first.jsonl");
    for arguments in ["", "--include-discarded", "--dry-run"] {
        assert_replay_fails(&cluster, arguments, "the same block numbers");
    }
    second_row["block"] = first_row["block"].clone();
    cluster.write_file("feed.jsonl", second_row.to_string());
    assert_replay_fails(&cluster, "--ignore-column lineage", "the same block numbers");

    assert_eq!(cluster.run_json("backup replay first.jsonl")["already_stored"], 1);
    second_row["block"] = (first_row["block"].as_u64().unwrap() + 1).into();
    second_row["lineage"] = first_row["lineage"].clone();
    cluster.write_file("feed.jsonl", second_row.to_string());
    assert_eq!(cluster.run_json("backup replay feed.jsonl")["committed"], 1);
}

#[test]
fn separate_replays_do_not_reverse_updates() {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    for (is_frozen, name) in [(false, "feed.jsonl"), (true, "later.jsonl")] {
        let patch = LimitsPatch { debits_frozen: Some(is_frozen), ..LimitsPatch::default() };
        submit_bodies(&first, [Body::UpdateAccount { account: AccountId(2), patch }]);
        second.write_file(name, export_feed(&first).lines().last().unwrap());
    }
    second.run_json("backup replay later.jsonl");
    first.run_json("mint --to 3 --amount 1 --asset 1");
    second.write_file("last.jsonl", export_feed(&first).lines().last().unwrap());
    second.run_json("backup replay last.jsonl");
    for is_interrupted in [false, true] {
        if is_interrupted {
            abandon_replay_lock(&second);
        }
        for arguments in ["", "last.jsonl"] {
            assert_replay_fails(&second, arguments, "could reverse");
        }
        for arguments in ["later.jsonl", "later.jsonl last.jsonl"] {
            assert_replay_fails(&second, arguments, "restore into a new cluster");
        }
    }
}

#[test]
fn update_that_an_earlier_restore_skipped_does_not_reverse_a_restored_one() {
    let (first, second) =
        create_origin_and_copy(SMALL_CLUSTER, &format!("{SMALL_CLUSTER} --archive archive"));
    for (cluster, is_frozen) in [(&first, false), (&second, true)] {
        let patch = LimitsPatch { debits_frozen: Some(is_frozen), ..LimitsPatch::default() };
        submit_bodies(cluster, [Body::UpdateAccount { account: AccountId(2), patch }]);
    }
    create_backup(&second);
    let third = restore_with_feed(&second, SMALL_CLUSTER, &export_feed(&first));
    assert_replay_fails(&third, "--include-discarded", "could reverse");
}

/// Leaves the lock as a killed replay does.
#[tokio::main]
async fn abandon_replay_lock(cluster: &TestCluster) {
    let lock = Some(ReplayLock { holder: Some(1), input_hash: None });
    let command = AdminCommand::SetReplayLock { expected: None, lock, last_row: None };
    cluster.connect_client().await.administer(command).await.unwrap();
}

#[test]
fn later_replay_adds_a_skipped_update() {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let patch = LimitsPatch { debits_frozen: Some(true), ..LimitsPatch::default() };
    submit_bodies(&first, [Body::UpdateAccount { account: AccountId(2), patch }]);
    first.run_json("mint --to 3 --amount 1 --asset 1");
    let feed = export_feed(&first);
    for rows in [feed.lines().last().unwrap(), &feed] {
        second.write_file("feed.jsonl", rows);
        second.run_json("backup replay feed.jsonl");
    }
    assert_eq!(LedgerContent::read(&second).accounts, LedgerContent::read(&first).accounts);
}

#[test]
fn separate_replays_reject_a_successor_that_did_not_replay_its_origin() {
    let (first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    first.run_json("pay --from 2 --to 1 --amount 4 --asset 1");
    second.run_json("mint --to 3 --amount 1000 --asset 1");
    let feeds = [&first, &second].map(export_feed);
    let restore_and_replay = |feed: &str| {
        let archive = format!("{}/copy", first.get_directory().display());
        let (cluster, _) = restore_cluster(&archive, SMALL_CLUSTER);
        cluster.write_file("first.jsonl", feed);
        assert_eq!(cluster.run_json("backup replay first.jsonl")["committed"], 1);
        cluster
    };
    for index in [0, 1] {
        let third = restore_and_replay(&feeds[index]);
        third.write_file("feed.jsonl", &feeds[1 - index]);
        for arguments in ["", "first.jsonl"] {
            assert_replay_fails(&third, arguments, "another restored ledger");
        }
        assert_eq!(third.run_json("backup replay feed.jsonl --include-discarded")["committed"], 1);
    }

    second.write_file("feed.jsonl", &feeds[0]);
    second.run_json("backup replay feed.jsonl");
    let third = restore_and_replay(&feeds[0]);
    third.write_file("feed.jsonl", export_feed(&second));
    third.run_json("backup replay first.jsonl feed.jsonl");
    assert_eq!(third.export_balances(), second.export_balances());
}

#[test]
fn rows_of_one_restore_continue_the_backup_of_another_that_decided_nothing() {
    let (cluster, [mut row, _]) = create_consecutive_rows_of_two_restores();
    wait_until("the ledger passes its base block", || {
        cluster.get_health()["block"].as_u64() > Some(1_000_010)
    });
    cluster.run_json("local stop --directory .");
    cluster.run_json("backup create --archive archive --data-directory node-1/data");
    let (restored, block) = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER);
    assert!(block.0 > 1_000_000, "the restored block is {block}");
    row["block"] = (block.0 + 1).into();

    // The shard count of the backup does not order the updates of another ledger.
    let updates = [1000, 1001].map(|ceiling| {
        serde_json::json!({
            "id": mergeledger_client::generate_payment_id().to_string(), "type": "update_account",
            "status": "committed", "block": row["block"], "lineage": row["lineage"],
            "account": "2", "limits": {"ceiling": ceiling.to_string()},
        })
    });
    restored.write_file("feed.jsonl", format!("{}\n{}\n", updates[0], updates[1]));
    assert_replay_fails(&restored, "", "has not recorded their order");
    restored.write_file("feed.jsonl", row.to_string());
    assert_eq!(restored.run_json("backup replay feed.jsonl")["committed"], 1);
}

#[test]
fn rows_of_one_restore_do_not_continue_the_backup_of_another() {
    let (cluster, [mut row, _]) = create_consecutive_rows_of_two_restores();
    cluster.run_json("mint --to 3 --amount 1 --asset 1");
    cluster.run_json("local stop --directory .");
    cluster.run_json("backup create --archive archive --data-directory node-1/data");
    let (restored, block) = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER);
    row["block"] = (block.0 + 1).into();
    restored.write_file("feed.jsonl", row.to_string());
    assert_replay_fails(&restored, "", "the same block numbers");
}

#[test]
fn resumed_export_skips_rows_that_lack_the_lineage() {
    let (_first, second) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let append_feed = || {
        let path = second.get_directory().join("feed.jsonl");
        let file = std::fs::File::options().create(true).append(true).open(path).unwrap();
        let mut command = second.create_command("export payments --json --cursor cursor");
        assert!(command.stdout(file).status().unwrap().success());
        second.read_file("feed.jsonl")
    };
    append_feed();
    second.run_json("mint --to 3 --amount 1 --asset 1");
    let feed = export_feed(&second).split_once(r#","lineage""#).unwrap().0.to_owned() + "}\n";
    second.write_file("feed.jsonl", &feed);
    assert_eq!(append_feed(), feed);
}

#[test]
#[should_panic(expected = "backup-12: the rows of two ledgers were replayed")]
fn known_bug_consecutive_rows_without_a_lineage_are_replayed_as_one_ledger() {
    let (cluster, [first_row, second_row]) = create_consecutive_rows_of_two_restores();
    cluster.write_file("feed.jsonl", format!("{first_row}\n{second_row}\n"));
    let output = cluster.run_command("backup replay feed.jsonl --ignore-column lineage");
    assert!(!output.status.success(), "backup-12: the rows of two ledgers were replayed");
}
