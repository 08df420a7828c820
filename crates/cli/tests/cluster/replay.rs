//! `backup replay`, with rows that were saved after the restored block.

use std::process::Command;
use std::time::Duration;

use mergeledger_client::generate_payment_id;
use mergeledger_types::{
    AccountId, AssetId, Body, Leg, Limits, LimitsPatch, NodeId, Operation, RefusalReason,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backup::{SMALL_CLUSTER, create_backup, get_archive_path, restore_cluster};
use crate::harness::{BackgroundProcess, RecordedLoad, TestCluster, wait_until};
use crate::ledger_content::LedgerContent;

const MERCHANT: u64 = 1;
const CSV_HEADER: &str =
    "id,kind,from,to,amount,asset,status,block,reason,account,code,reference,timestamp\n";

/// Returns a running ledger, and a restored copy that gets none of its later operations.
pub fn create_origin_and_copy(
    origin_arguments: &str,
    copy_arguments: &str,
) -> (TestCluster, TestCluster) {
    let origin = TestCluster::start(&format!("{origin_arguments} --archive archive"));
    origin.import_accounts([(MERCHANT, 0), (2, 10), (3, 0)]);
    create_backup(&origin);
    origin.run_json("local stop --directory .");
    let mut command = Command::new("cp");
    command.args(["-r", "archive", "copy"]).current_dir(origin.get_directory());
    assert!(command.status().unwrap().success());
    origin.restart_nodes();
    let (copy, _) =
        restore_cluster(&format!("{}/copy", origin.get_directory().display()), copy_arguments);
    (origin, copy)
}

#[tokio::main]
pub async fn submit_bodies(cluster: &TestCluster, bodies: impl IntoIterator<Item = Body>) {
    let operations = bodies.into_iter().map(|body| Operation { id: generate_payment_id(), body });
    let results = cluster.connect_client().await.submit_batch(operations.collect()).await;
    assert!(results.iter_results().all(|result| result.get_outcome().is_some()));
}

fn create_transfer(from: u64, to: u64, amounts: &[u64]) -> Body {
    let (from, to) = (AccountId(from), AccountId(to));
    let legs = amounts.iter().map(|&amount| Leg { from, to, amount, asset: AssetId(1) });
    Body::Transfer { legs: legs.collect(), code: 7, reference: u128::MAX - u128::from(from.0) }
}

fn save_export(origin: &TestCluster, copy: &TestCluster, name: &str, arguments: &str) {
    copy.write_file(name, origin.run_command(&format!("export payments {arguments}")).stdout);
}

/// Returns how many refusals became cancels.
#[track_caller]
fn assert_is_reproduced(copy: &TestCluster, origin: &TestCluster) -> usize {
    let (actual, expected) = (LedgerContent::read(copy), LedgerContent::read(origin));
    assert!(actual.accounts == expected.accounts);
    let mut cancel_count = 0;
    for (id, (expected, _)) in &expected.operations {
        let actual = &actual.operations[id].0;
        if actual.operation == expected.operation {
            assert_eq!(actual.outcome.get_refusal(), expected.outcome.get_refusal());
        } else {
            assert!(
                actual.operation.body == Body::Cancel && expected.outcome.get_refusal().is_some()
            );
            cancel_count += 1;
        }
    }
    cancel_count
}

#[test]
fn deposits_payments_refunds_freezes_and_cancels_are_reproduced() {
    let (origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 7 --block-interval 20ms");
    let (customers, asset) = (|| 100..300, AssetId(1));
    let create_update = |id, patch| Body::UpdateAccount { account: AccountId(id), patch };
    submit_bodies(&origin, customers().map(|id| Body::create_account(AccountId(id), asset)));
    submit_bodies(&origin, [create_transfer(100, MERCHANT, &[5])]);
    submit_bodies(&origin, customers().map(|id| Body::create_mint(AccountId(id), 100, asset)));
    submit_bodies(&origin, customers().map(|id| create_transfer(id, MERCHANT, &[90, 10])));
    submit_bodies(&origin, customers().map(|id| create_transfer(MERCHANT, id, &[40])));
    for is_frozen in [true, false, true] {
        let patch = LimitsPatch { debits_frozen: Some(is_frozen), ..LimitsPatch::default() };
        submit_bodies(&origin, [create_update(100, patch)]);
        submit_bodies(&origin, [Body::create_burn(AccountId(100), 1, asset), Body::Cancel]);
    }
    let create_patch = |ceiling| LimitsPatch { ceiling: Some(ceiling), ..LimitsPatch::default() };
    submit_bodies(&origin, (1000..1020).map(|ceiling| create_update(101, create_patch(ceiling))));
    origin.import_accounts([(4, 50), (5, 0)]);

    let (mut pages, mut query) = (String::new(), String::new());
    loop {
        let text = origin.send_http_get(NodeId(1), &format!("/v1/feed?limit=300{query}")).1;
        let page: Value = serde_json::from_str(&text).unwrap();
        (pages, query) =
            (pages + &text, format!("&cursor={}", page["next_cursor"].as_str().unwrap()));
        if page["operations"] == json!([]) {
            break;
        }
    }
    copy.write_file("pages.json", pages);
    save_export(&origin, &copy, "all.jsonl", "--format jsonl");
    save_export(&origin, &copy, "all.csv", "");
    let rows = copy.read_file("all.jsonl");
    let rows = rows.lines().filter(|row| !(row.contains("mint") && row.contains(r#""299""#)));
    copy.write_file("gap.jsonl", Vec::from_iter(rows).join("\n"));

    let content = LedgerContent::read(&copy);
    for (arguments, expected) in [
        ("gap.jsonl", "account 299 to the balance -100"),
        ("all.csv", "which a CSV export omits"),
        ("all.jsonl --profile pay.toml", "needs the role admin"),
    ] {
        let text = copy.run_text(&format!("backup replay {arguments}"), 1);
        assert!(text.contains(expected), "{text}");
    }
    assert_eq!(copy.run_json("backup replay all.jsonl all.csv --dry-run")["committed"], 826);
    LedgerContent::read(&copy).assert_equal(&content);

    let report = copy.run_json("backup replay pages.json");
    assert_eq!([&report["committed"], &report["refused"], &report["suspensions"]], [826, 6, 0]);
    assert_eq!(assert_is_reproduced(&copy, &origin), 0);
    assert_eq!(copy.run_json("backup replay all.csv")["already_stored"], 835);
}

#[test]
fn contended_load_is_reproduced() {
    let (origin, copy) = create_origin_and_copy("--nodes 1 --shards 4", SMALL_CLUSTER);
    RecordedLoad::start(&origin, "contended", 3).assert_promises_hold();
    // These accounts turn over many times within a block, against a floor, a ceiling and a cap.
    let limits =
        Limits { floor: -5, ceiling: 9, debit_cap_per_block: Some(200), ..Limits::default() };
    let create_account = |id| Body::CreateAccount {
        account: AccountId(id),
        asset: AssetId(1),
        limits,
        reference: 0,
    };
    submit_bodies(&origin, (10..15).map(create_account));
    for _ in 0..5 {
        let create_payment = |index: u64| {
            create_transfer(10 + index % 5, 10 + (index + 1 + index % 3) % 5, &[1 + index % 7])
        };
        submit_bodies(&origin, (0..500).map(create_payment));
    }
    submit_bodies(
        &origin,
        [Body::CreateAccount {
            account: AccountId(15),
            asset: AssetId(1),
            limits: Limits { floor: -999, ..limits },
            reference: 0,
        }],
    );
    submit_bodies(&origin, vec![create_transfer(15, MERCHANT, &[150]); 6]);
    save_export(&origin, &copy, "all.jsonl", "--format jsonl");

    assert!(copy.run_text("backup replay all.jsonl", 1).contains("register its asset"));
    for line in origin.run_text("asset list", 0).lines().skip(1) {
        let [id, code, scale] = [0, 1, 2].map(|index| line.split_whitespace().nth(index).unwrap());
        copy.run_json(&format!("asset create --id {id} --code {code} --scale {scale}"));
    }
    let text = copy.run_text("backup replay all.jsonl", 1);
    assert!(text.contains("pass --cancel-refusals"), "{text}");
    assert_eq!(LedgerContent::read(&copy).operations.len(), 3);
    let report = copy.run_json("backup replay all.jsonl --cancel-refusals");
    assert_eq!(report["cancelled_refusals"], assert_is_reproduced(&copy, &origin));
    copy.assert_audit_passes();
}

/// The first row takes the funds that the other two need.
fn create_deadlocking_rows() -> [String; 3] {
    [(1, 2, 1), (2, 2, 3), (3, 3, 2)].map(|(id, from, to)| {
        format!("00000000-0000-7000-8000-{id:012},transfer,{from},{to},10,1,committed,9000,,,,,\n")
    })
}

#[test]
fn payments_that_overflow_in_every_order_are_reported_as_such() {
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    for (account, balance) in [(2, 10), (3, 0)] {
        copy.run_json(&format!("mint --to {account} --amount {} --asset 1", i64::MAX - balance));
    }
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows()[1..].concat());
    let text = copy.run_text("backup replay rows.csv --to-block 9000", 1);
    assert!(text.contains("would overflow 64 bits"), "{text}");
}

fn kill_replay_during_suspension(copy: &TestCluster) {
    kill_command_during_suspension(copy, "backup replay rows.csv --to-block 9000");
}

/// The replay is stopped during each check, so that a slow check cannot miss the suspension.
fn kill_command_during_suspension(copy: &TestCluster, command: &str) {
    let process = BackgroundProcess::spawn(&mut copy.create_command(command));
    wait_until("the floor is suspended", || {
        process.send_signal(Signal::CONT);
        std::thread::sleep(Duration::from_millis(100));
        process.send_signal(Signal::STOP);
        copy.run_text("account get 2 --json", 0).contains(&i64::MIN.to_string())
    });
}

/// Writes `BLOCK.jsonl`, whose row sets the ceiling of account 2 to `block`.
fn write_ceiling_update(cluster: &TestCluster, block: u64) {
    let row = serde_json::json!({
        "id": generate_payment_id().to_string(), "type": "update_account", "status": "committed",
        "block": block, "account": "2", "limits": {"ceiling": block.to_string()},
    });
    cluster.write_file(&format!("{block}.jsonl"), row.to_string());
}

#[test]
fn own_feed_does_not_let_a_skipped_update_reverse_a_later_one() {
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    write_ceiling_update(&copy, 8000);
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows()[1]);
    copy.run_json("backup replay rows.csv --to-block 9000");
    let patch = LimitsPatch { ceiling: Some(50), ..LimitsPatch::default() };
    submit_bodies(&copy, [Body::UpdateAccount { account: AccountId(2), patch }]);
    save_export(&copy, &copy, "own.jsonl", "--format jsonl");
    assert!(copy.run_text("backup replay 8000.jsonl own.jsonl", 1).contains("could reverse"));
}

#[test]
fn first_replay_does_not_reverse_an_update_of_a_caller() {
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    write_ceiling_update(&copy, 8000);
    let patch = LimitsPatch { ceiling: Some(50), ..LimitsPatch::default() };
    submit_bodies(&copy, [Body::UpdateAccount { account: AccountId(2), patch }]);
    assert!(copy.run_text("backup replay 8000.jsonl", 1).contains("could reverse"));
}

/// A finished run has replayed block 8000. The killed one has block 9000, and an update in block 9001.
fn kill_second_replay_during_suspension() -> (TestCluster, &'static str) {
    let (_origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 1 --block-interval 1s");
    [8000, 8500, 9001].into_iter().for_each(|block| write_ceiling_update(&copy, block));
    copy.run_json("backup replay 8000.jsonl");
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows().concat());
    let command = "backup replay --to-block 9001 rows.csv 9001.jsonl 8000.jsonl";
    // A run whose repeat would be rejected must not start.
    assert!(copy.run_text(command.trim_end_matches(" 8000.jsonl"), 1).contains("could reverse"));
    kill_command_during_suspension(&copy, command);
    (copy, command)
}

#[test]
fn interrupted_second_replay_is_repeated_with_its_own_files() {
    let (copy, command) = kill_second_replay_during_suspension();
    copy.run_json(command);
    assert!(copy.run_text("account get 2 --json", 0).contains(r#""ceiling":"9001""#));
}

#[test]
fn repeat_during_a_suspension_cannot_add_an_update() {
    let (copy, command) = kill_second_replay_during_suspension();
    let text = copy.run_text(&format!("{command} 8500.jsonl"), 1);
    assert!(text.contains("an interrupted replay of other rows"), "{text}");
}

#[test]
fn interrupted_suspension_is_ended_by_the_next_run() {
    let (_origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 1 --block-interval 1s");
    let rows = create_deadlocking_rows();
    copy.write_file("repeated.csv", [CSV_HEADER, &rows[0], &rows[0]].concat());
    assert!(copy.run_text("backup replay repeated.csv", 1).contains("may be equal legs"));

    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &rows.concat());
    kill_replay_during_suspension(&copy);
    let overdraft = "pay --id overdraft --from 2 --to 1 --amount 1000 --asset 1";
    assert!(copy.run_text(overdraft, 4).contains("is locked"));
    assert!(
        copy.send_http_get(NodeId(1), "/metrics").1.contains("mergeledger_locked_for_replay 1")
    );
    copy.write_file("other.csv", CSV_HEADER.to_owned() + &rows[0]);
    for arguments in ["--skip", "other.csv --to-block 9000"] {
        let text = copy.run_text(&format!("backup replay {arguments}"), 1);
        assert!(text.contains("may have suspended limits"), "{text}");
    }
    wait_until("the replay ends", || {
        copy.run_command("backup replay rows.csv --to-block 9000").status.success()
    });
    let accounts = LedgerContent::read(&copy).accounts.into_values();
    let expected = [10, 0, 0].map(|balance| (balance, Limits::default()));
    assert_eq!(Vec::from_iter(accounts.map(|account| (account.balance, account.limits))), expected);
    assert!(copy.run_text(overdraft, 3).contains("insufficient_funds"));
}

#[test]
fn saved_suspension_without_its_end_is_not_replayed() {
    let (origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 1 --block-interval 1s");
    let rows = CSV_HEADER.to_owned() + &create_deadlocking_rows().concat();
    copy.write_file("rows.csv", &rows);
    kill_replay_during_suspension(&copy);
    let (third, _) =
        restore_cluster(&format!("{}/copy", origin.get_directory().display()), SMALL_CLUSTER);
    third.write_file("rows.csv", rows);
    save_export(&copy, &third, "feed.jsonl", "--format jsonl");
    for arguments in ["", "--include-discarded", "--from-block 1000001"] {
        let command = format!("backup replay rows.csv feed.jsonl --to-block 2000000 {arguments}");
        let text = third.run_text(&command, 1);
        assert!(
            text.contains("pass --to-block 1000000") && !text.contains("--from-block"),
            "{text}"
        );
    }
    let text = third.run_text("backup replay feed.jsonl --include-discarded", 1);
    assert!(text.contains("while limits are suspended"), "{text}");
    third.run_text("backup replay rows.csv feed.jsonl --to-block 1000000 --from-block 1000001", 1);
    third.run_json("backup replay rows.csv feed.jsonl --to-block 1000000");
    let accounts = LedgerContent::read(&third).accounts;
    assert!(accounts.values().all(|account| account.limits == Limits::default()));
}

#[test]
fn replay_of_a_saved_suspension_keeps_the_lock_until_it_has_ended() {
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows().concat());
    copy.run_json("backup replay rows.csv --to-block 9000");
    let archive = format!("{}/copy", origin.get_directory().display());
    let (third, _) = restore_cluster(&archive, "--nodes 1 --shards 1 --block-interval 1s");
    save_export(&copy, &third, "feed.jsonl", "--format jsonl");
    kill_command_during_suspension(&third, "backup replay feed.jsonl");
    assert!(third.run_text("backup replay --skip", 1).contains("may have suspended limits"));

    // This file has all payments, but not the updates that end the suspension.
    let feed = third.read_file("feed.jsonl");
    let end_offset = feed.rfind("transfer").unwrap();
    third.write_file("feed.jsonl", &feed[..=end_offset + feed[end_offset..].find('\n').unwrap()]);
    third.run_command("backup replay feed.jsonl");
    let get_floor = || LedgerContent::read(&third).accounts[&AccountId(2)].limits.floor;
    assert!(get_floor() == 0 || third.get_health()["is_locked_for_replay"] == true);
    third.write_file("feed.jsonl", feed);
    wait_until("the replay ends", || {
        third.run_command("backup replay feed.jsonl").status.success()
    });
    assert_eq!(LedgerContent::read(&third).accounts, LedgerContent::read(&copy).accounts);
}

#[test]
fn repeat_with_an_equal_hash_must_know_every_open_suspension() {
    let (_origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 1 --block-interval 1s");
    let rows = CSV_HEADER.to_owned() + &create_deadlocking_rows().concat();
    copy.write_file("first.csv", &rows);
    // Callers have retried them in an earlier restore of the same backup.
    copy.write_file("second.csv", rows.replace(",9000,", ",1000001,"));
    let replay = "backup replay --to-block 1000001 --include-discarded first.csv";
    kill_command_during_suspension(&copy, &format!("{replay} second.csv"));
    assert!(copy.run_text(replay, 1).contains("may have suspended limits"));
    copy.run_json(&format!("{replay} second.csv"));
    let mut accounts = LedgerContent::read(&copy).accounts.into_values();
    assert!(accounts.all(|account| account.limits == Limits::default()));
}

fn find_suspension_block(cluster: &TestCluster) -> String {
    let feed = cluster.run_text("export payments --format jsonl", 0);
    let row = feed.lines().find(|row| row.contains(&i64::MIN.to_string())).unwrap();
    serde_json::from_str::<Value>(row).unwrap()["block"].to_string().replace('"', "")
}

/// Returns a ledger that is restored within the replay of `rows.csv`, which has the rows of an earlier
/// restore. `later.jsonl` is the feed of the ledger that ran that replay, and ends with a new mint.
fn restore_within_replay_of_earlier_restore() -> TestCluster {
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let rows = create_deadlocking_rows().concat().replace(",9000,", ",1000001,");
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &rows);
    copy.run_json("backup replay rows.csv --to-block 1000001 --include-discarded");
    copy.run_json("mint --to 3 --amount 1 --asset 1");
    save_export(&copy, &copy, "later.jsonl", "--format jsonl");
    let arguments = format!("{SMALL_CLUSTER} --to-block {}", find_suspension_block(&copy));
    copy.run_json("local stop --directory .");
    copy.run_json("backup create --archive archive --data-directory node-1/data");
    let (restored, _) = restore_cluster(&get_archive_path(&copy), &arguments);
    restored.write_file("rows.csv", copy.read_file("rows.csv"));
    restored.write_file("later.jsonl", copy.read_file("later.jsonl"));
    restored
}

#[test]
fn backup_of_stopped_nodes_within_a_replay_accepts_the_rows_of_an_earlier_restore() {
    let restored = restore_within_replay_of_earlier_restore();
    restored.run_json("backup replay rows.csv --to-block 1000001 --include-discarded");
    assert_eq!(restored.run_json("backup replay later.jsonl --include-discarded")["committed"], 1);
}

#[test]
#[should_panic(expected = "an interrupted replay of other rows")]
fn known_bug_repeat_with_the_rows_of_an_earlier_restore_refuses_the_later_feed() {
    restore_within_replay_of_earlier_restore()
        .run_json("backup replay rows.csv later.jsonl --to-block 1999999 --include-discarded");
}

/// Each ledger has another shard count, so each orders the updates of a block differently.
#[test]
fn repeated_replay_orders_the_conflicting_updates_of_each_ledger() {
    let submit_updates = |cluster, account| {
        let create_update = |ceiling| Body::UpdateAccount {
            account: AccountId(account),
            patch: LimitsPatch { ceiling: Some(ceiling), ..LimitsPatch::default() },
        };
        submit_bodies(cluster, (1000..1030).map(create_update));
    };
    let format_arguments =
        |count| format!("--nodes 1 --shards {count} --block-interval 20ms --archive archive");
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, &format_arguments(7));
    let block = origin.run_json("account create 4 --asset 1")["block"].take();
    submit_updates(&origin, MERCHANT);
    save_export(&origin, &copy, "feed.jsonl", "--format jsonl");
    let rows = create_deadlocking_rows().concat().replace(",9000,", &format!(",{block},"));
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &rows);
    let replay = "backup replay feed.jsonl rows.csv --to-block 1999999";
    copy.run_json(replay);
    submit_updates(&copy, 4);
    save_export(&copy, &copy, "later.jsonl", "--format jsonl");
    let (expected, block) = (LedgerContent::read(&copy).accounts, find_suspension_block(&copy));
    create_backup(&copy);
    copy.run_json("local stop --directory .");
    copy.run_json("backup create --archive archive-offline --data-directory node-1/data");

    let archive = get_archive_path(&copy);
    let successors = [String::new(), format!("--to-block {block}")].map(|option| {
        let (successor, _) =
            restore_cluster(&archive, &format!("{} {option}", format_arguments(5)));
        create_backup(&successor);
        successor
    });
    for (archive, option) in [
        (archive.clone(), format!("--to-block {block}")),
        (format!("{archive}-offline"), format!("--to-block {block}")),
        (get_archive_path(&successors[0]), format!("--to-block {block}")),
        (get_archive_path(&successors[1]), String::new()),
    ] {
        let (restored, _) = restore_cluster(&archive, &format!("{} {option}", format_arguments(3)));
        for name in ["feed.jsonl", "rows.csv", "later.jsonl"] {
            restored.write_file(name, copy.read_file(name));
        }
        assert!(restored.run_text("backup replay --skip", 1).contains("may have suspended limits"));
        let replay = format!("{replay} later.jsonl");
        assert!(restored.run_text(&replay, 1).contains("--include-discarded"), "{archive}");
        // The later feed can continue past the next multiple of 1,000,000.
        let row = format!("{},cancel,,,,,refused,2000005,cancelled,,,,\n", generate_payment_id());
        restored.write_file("last.csv", CSV_HEADER.to_owned() + &row);
        let replay = replay.replace("1999999", "2000005");
        let report = restored.run_json(&format!("{replay} last.csv --include-discarded"));
        assert_eq!(report["refused"], 1);
        assert_eq!(LedgerContent::read(&restored).accounts, expected, "{archive}");
    }
}

#[test]
fn ledger_that_is_restored_within_a_replay_accepts_the_same_rows() {
    let create_update = |is_frozen| Body::UpdateAccount {
        account: AccountId(MERCHANT),
        patch: LimitsPatch { debits_frozen: Some(is_frozen), ..LimitsPatch::default() },
    };
    for is_first_restore in [true, false] {
        let arguments = format!("{SMALL_CLUSTER} --archive archive");
        let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, &arguments);
        // A block of an earlier restore of the same backup.
        let mut block = json!(1_000_001);
        if is_first_restore {
            // The conflicting updates follow the suspension's block.
            block = origin.run_json("account create 4 --asset 1")["block"].take();
            submit_bodies(&origin, [true, false].repeat(20).into_iter().map(create_update));
        }
        save_export(&origin, &copy, "feed.jsonl", "--format jsonl");
        let rows = create_deadlocking_rows().concat().replace(",9000,", &format!(",{block},"));
        copy.write_file("rows.csv", CSV_HEADER.to_owned() + &rows);
        let replay = "backup replay feed.jsonl rows.csv --to-block 1999999";
        copy.run_json(replay);
        let accounts = LedgerContent::read(&copy).accounts;
        copy.run_json("mint --to 3 --amount 4 --asset 1");
        create_backup(&copy);

        let arguments = format!("{SMALL_CLUSTER} --to-block {}", find_suspension_block(&copy));
        let restore_with_files = || {
            let (restored, _) = restore_cluster(&get_archive_path(&copy), &arguments);
            for name in ["feed.jsonl", "rows.csv"] {
                restored.write_file(name, copy.read_file(name));
            }
            restored
        };
        let restored = restore_with_files();
        restored.run_json(&format!("{replay} --include-discarded"));
        assert_eq!(LedgerContent::read(&restored).accounts, accounts);

        if is_first_restore {
            let restored = restore_with_files();
            save_export(&copy, &restored, "later.jsonl", "--format jsonl");
            let replay = format!("{replay} later.jsonl");
            assert!(restored.run_text(&replay, 1).contains("this restore discarded"));
            restored.run_json(&format!("{replay} --include-discarded"));
            assert_eq!(
                LedgerContent::read(&restored).accounts,
                LedgerContent::read(&copy).accounts
            );
        }
    }
}

#[test]
fn backup_during_a_replay_stays_locked_until_the_replay_is_repeated() {
    let arguments = "--nodes 1 --shards 1 --block-interval 1s --archive archive";
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, arguments);
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows().concat());
    kill_replay_during_suspension(&copy);
    create_backup(&copy);
    let (restored, _) = restore_cluster(&get_archive_path(&copy), SMALL_CLUSTER);
    assert_eq!(restored.get_health()["is_locked_for_replay"], true);
    assert!(restored.run_text("backup replay --skip", 1).contains("may have suspended limits"));
    restored.write_file("rows.csv", copy.read_file("rows.csv"));
    restored.run_json("backup replay rows.csv --to-block 9000 --include-discarded");
    let accounts = LedgerContent::read(&restored).accounts;
    assert!(accounts.values().all(|account| account.limits == Limits::default()));
}

#[test]
fn block_within_a_finished_replay_is_restored_with_its_lock() {
    let arguments = "--nodes 1 --shards 1 --block-interval 1s --archive archive";
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, arguments);
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows().concat());
    kill_replay_during_suspension(&copy);
    let arguments = format!("{SMALL_CLUSTER} --to-block {}", create_backup(&copy));
    wait_until("the replay ends", || {
        copy.run_command("backup replay rows.csv --to-block 9000").status.success()
    });
    create_backup(&copy);
    let (successor, _) =
        restore_cluster(&get_archive_path(&copy), &format!("{SMALL_CLUSTER} --archive archive"));
    assert_eq!(successor.get_health()["is_locked_for_replay"], false);
    create_backup(&successor);

    for source in [&copy, &successor] {
        let (restored, _) = restore_cluster(&get_archive_path(source), &arguments);
        let get_floor = || LedgerContent::read(&restored).accounts[&AccountId(2)].limits.floor;
        let is_locked = restored.get_health()["is_locked_for_replay"] == true;
        assert!(get_floor() == 0 || is_locked, "the restored account has no floor");
        assert!(restored.run_text("backup replay --skip", 1).contains("may have suspended limits"));
        restored.write_file("rows.csv", copy.read_file("rows.csv"));
        restored.run_json("backup replay rows.csv --to-block 9000 --include-discarded");
        assert_eq!(get_floor(), 0);
    }
}

#[test]
fn block_before_an_unfinished_replay_is_restored_without_its_lock() {
    let arguments = "--nodes 1 --shards 1 --block-interval 1s --archive archive";
    let (_origin, copy) = create_origin_and_copy(SMALL_CLUSTER, arguments);
    let block = copy.run_json("account create 4 --asset 1")["block"].take();
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &create_deadlocking_rows().concat());
    kill_replay_during_suspension(&copy);
    create_backup(&copy);
    let arguments = format!("{SMALL_CLUSTER} --to-block {block}");
    let (restored, _) = restore_cluster(&get_archive_path(&copy), &arguments);
    restored.run_json("backup replay --skip");
    restored.run_text("pay --from 2 --to 1 --amount 11 --asset 1", 3);
}

#[test]
fn retry_that_preceded_the_replay_is_reported() {
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let payment = "pay --id order --from 3 --to 1 --amount 5 --asset 1";
    origin.run_json("mint --to 3 --amount 5 --asset 1");
    origin.run_json(payment);
    save_export(&origin, &copy, "all.csv", "");
    copy.run_text(payment, 3);
    let text = copy.run_text("backup replay all.csv", 1);
    assert!(
        text.contains("another outcome")
            && text.contains(RefusalReason::InsufficientFunds.as_str()),
        "{text}"
    );
    assert_eq!(copy.export_balances()[&3], 0);
    save_export(&origin, &origin, "all.csv", "");
    assert!(origin.run_text("backup replay all.csv", 1).contains("was not restored"));
}

#[test]
fn retried_settlements_apply_once_after_a_replay() {
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    origin.run_json("pay --id order --from 2 --to 1 --amount 10 --asset 1");
    let refunds =
        [1, 2].map(|amount| format!("payment refund order --key key-{amount} --amount {amount}"));
    refunds.iter().for_each(|refund| drop(origin.run_json(refund)));
    copy.write_file("all.csv", "");
    assert!(copy.run_text("backup replay all.csv", 1).contains("the file is empty"));
    save_export(&origin, &copy, "all.csv", "");
    copy.write_file("all.csv", copy.read_file("all.csv").replace('\n', ",memo\r\n"));
    copy.run_json("backup replay all.csv --ignore-column memo --to-block 900000");
    refunds.iter().rev().for_each(|refund| drop(copy.run_json(refund)));
    assert_eq!(assert_is_reproduced(&copy, &origin), 0);
}

#[test]
fn settlement_that_was_retried_before_the_replay_does_not_apply_twice() {
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let payment = "pay --id order --from 2 --to 1 --amount 10 --asset 1";
    let refunds =
        [1, 2].map(|amount| format!("payment refund order --key key-{amount} --amount {amount}"));
    [payment, &refunds[0], &refunds[1]].iter().for_each(|command| drop(origin.run_json(command)));
    [payment, &refunds[1]].iter().for_each(|command| drop(copy.run_json(command)));
    let rows = origin.run_text("export payments --format jsonl", 0);
    copy.write_file("all.jsonl", &rows);
    let text = copy.run_text("backup replay all.jsonl", 1);
    assert!(text.contains("restore into a new cluster") && !text.contains("delete"), "{text}");
    copy.write_file("last.jsonl", rows.lines().last().unwrap());
    assert!(copy.run_text("backup replay last.jsonl", 1).contains("would apply twice"));
    assert_eq!(copy.export_balances()[&2], 2);
}

#[test]
fn update_that_was_retried_before_an_earlier_one_is_reported() {
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    origin.run_json("account unfreeze 2");
    [&origin, &copy]
        .iter()
        .for_each(|cluster| drop(cluster.run_json("account freeze 2 --id last")));
    save_export(&origin, &copy, "all.jsonl", "--format jsonl");
    assert!(copy.run_text("backup replay all.jsonl", 1).contains("would end with other limits"));
}

#[test]
fn csv_rows_that_may_lack_legs_use_up_no_id() {
    let (origin, copy) = create_origin_and_copy(SMALL_CLUSTER, SMALL_CLUSTER);
    let block = &origin.run_json("pay --from 2 --to 1 --amount 4 --leg 2:3:5")["block"];
    save_export(&origin, &copy, "filtered.csv", "--account 1");
    save_export(&origin, &copy, "all.csv", "");
    let rows = copy.read_file("all.csv");
    copy.write_file("truncated.csv", &rows[..=rows.trim_end().rfind('\n').unwrap()]);
    let text = copy.run_text(&format!("backup replay filtered.csv --to-block {block}"), 1);
    assert!(text.contains("lacks legs"), "{text}");
    let text = copy.run_text("backup replay truncated.csv", 1);
    assert!(text.contains("may have omitted legs"), "{text}");

    save_export(&origin, &copy, "payer.csv", "--account 2");
    copy.run_json(&format!("backup replay filtered.csv payer.csv --to-block {block}"));
    assert_eq!(assert_is_reproduced(&copy, &origin), 0);
}

#[test]
fn settlement_whose_refusal_cannot_be_reproduced_keeps_its_key() {
    let (origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 1 --block-interval 1s");
    let refund = "payment refund order --key first --amount 4";
    origin.run_json("pay --id order --from 2 --to 1 --amount 10 --asset 1");
    origin.run_json("account freeze 1");
    origin.run_text(refund, 3);
    // Without the freeze, the refusal is one that only the other payments of its block caused.
    let rows =
        origin.run_text("export payments --format jsonl", 0).replace("account_frozen", "contended");
    let rows = rows.lines().filter(|row| !row.contains("update_account"));
    copy.write_file("all.jsonl", Vec::from_iter(rows).join("\n"));

    let replay = "backup replay all.jsonl --cancel-refusals";
    let get_merchant = || copy.run_json_lines("account get 1", 0).remove(0).to_string();
    let process = BackgroundProcess::spawn(&mut copy.create_command(replay));
    wait_until("the debits are suspended", || {
        get_merchant().contains(r#""debit_cap_per_block":"0""#)
    });
    drop(process);
    wait_until("the replay ends", || copy.run_command(replay).status.success());
    assert!(copy.run_text(refund, 3).contains("debit_cap_exceeded"));
    copy.run_json("payment refund order --key second --amount 10");
}

#[test]
fn refusals_that_would_offset_each_other_stay_refused() {
    let (_origin, copy) =
        create_origin_and_copy(SMALL_CLUSTER, "--nodes 1 --shards 1 --block-interval 20ms");
    let patch = LimitsPatch { floor: Some(-5), ceiling: Some(0), ..LimitsPatch::default() };
    submit_bodies(&copy, [1, 3].map(|id| Body::UpdateAccount { account: AccountId(id), patch }));
    let rows = [(1, 3), (3, 1)].map(|(from, to)| {
        format!(
            "{},transfer,{from},{to},5,1,refused,9000,ceiling_exceeded,{to},,,\n",
            generate_payment_id()
        )
    });
    copy.write_file("rows.csv", CSV_HEADER.to_owned() + &rows.concat());
    assert_eq!(copy.run_json("backup replay rows.csv --to-block 9000")["refused"], 2);
}
