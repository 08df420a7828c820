//! Seeded chains of restores. Every block that a command calls restorable must restore exactly.

use std::fs;

use mergeledger_backup::RestorePoint;
use mergeledger_protocol::extensible;
use mergeledger_storage::{append_object_trailer, verify_object_trailer};
use mergeledger_types::{
    AccountId, AssetId, BlockNumber, Body, Leg, LimitsPatch, NodeId, PeriodLimitsPatch,
    SupplyChange,
};
use rand::prelude::*;

use crate::backup::{
    SMALL_CLUSTER, back_up_minority, create_backup, get_archive_path, parse_block, read_files,
    restore_cluster, submit_bodies,
};
use crate::backup_loss::{flip_last_bit, list_objects};
use crate::harness::{TestCluster, wait_until};
use crate::ledger_content::LedgerContent;

const ASSET: AssetId = AssetId(1);
const ACCOUNT_COUNT: u64 = 40;

/// Selects the backup of one restore, and the command that names its block.
#[derive(Clone, Copy, Debug)]
enum RestoreKind {
    Create,
    Status,
    EarlierBlock,
    StoppedNode,
    DeletedCheckpoints,
    CorruptHistory,
}

fn create_supply_change(account: u64, amount: u64) -> SupplyChange {
    SupplyChange::new(AccountId(account), amount, ASSET)
}

fn create_ceiling_update(account: u64, offset: i64) -> Body {
    let patch = LimitsPatch { ceiling: Some((1 << 40) + offset), ..LimitsPatch::default() };
    Body::UpdateAccount { account: AccountId(account), patch }
}

/// Includes refusals, and updates whose result depends on their order within a block.
fn submit_random_operations(cluster: &TestCluster, random: &mut StdRng) {
    let create_body = |_| {
        let (account, amount) =
            (random.random_range(1..=ACCOUNT_COUNT), random.random_range(1..100));
        let (from, to) = (AccountId(account), AccountId(account % ACCOUNT_COUNT + 1));
        match random.random_range(0..8) {
            0 => Body::Mint(create_supply_change(account, amount)),
            1 => Body::Burn(create_supply_change(account, amount)),
            2 => Body::Burn(create_supply_change(account, 1 << 50)),
            3 => Body::create_account(AccountId(random.random_range(1 << 20..1 << 60)), ASSET),
            4 | 5 => create_ceiling_update(account, amount as i64),
            _ => Leg { from, to, amount, asset: ASSET }.into(),
        }
    };
    submit_bodies(cluster, Vec::from_iter((0..300).map(create_body)));
}

fn run_restore_chain(seed: u64) {
    use RestoreKind::*;
    let random = &mut StdRng::seed_from_u64(seed);
    let directory = TestCluster::create_directory();
    let (archive, mut shard_count) = (get_archive_path(&directory), 4);
    let options = format!("--nodes 1 --block-interval 20ms --archive {archive}");
    let mut cluster = TestCluster::start(&format!("{options} --shards {shard_count}"));
    cluster.import_accounts((1..=ACCOUNT_COUNT).map(|id| (id, 1_000_000)));
    // The model is the content of the live ledgers after each batch.
    let mut snapshots = vec![LedgerContent::read(&cluster)];
    let mut kinds = [Create, Status, EarlierBlock, StoppedNode, DeletedCheckpoints, CorruptHistory];
    kinds.shuffle(random);
    for kind in kinds {
        let [earlier_backup, backup] = [(); 2].map(|()| {
            submit_random_operations(&cluster, random);
            snapshots.push(LedgerContent::read(&cluster));
            cluster.run_json("backup create")
        });
        let (lineage, mut health) = (backup["lineage"].as_str().unwrap(), serde_json::Value::Null);
        // A node that answers late, or has just become the leader again, reports no block.
        wait_until("a block is restorable", || {
            health = cluster.get_health();
            !health["restorable_block"].is_null()
        });
        cluster.run_json("local stop --directory .");
        let (paths, shard) =
            (read_files(format!("{archive}/{lineage}")), random.random_range(0..shard_count));
        let iter_paths = |name: &str| {
            let suffix = format!("{name}/{shard:05}");
            paths.keys().filter(move |path| path.parent().unwrap().ends_with(&suffix))
        };
        let verify_backup = || {
            let command = format!("--json backup verify --archive {archive} --lineage {lineage}");
            let output = cluster.run_command(&command);
            let report: serde_json::Value =
                serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
            parse_block(&report["block"])
        };
        let block = match kind {
            Create => parse_block(&backup["block"]),
            Status => parse_block(&health["restorable_block"]),
            EarlierBlock => parse_block(&earlier_backup["block"]),
            StoppedNode => back_up_stopped_node(&cluster, &archive),
            DeletedCheckpoints => {
                iter_paths("checkpoints").for_each(|path| fs::remove_file(path).unwrap());
                verify_backup()
            }
            CorruptHistory => {
                flip_last_bit(iter_paths("history").next_back().unwrap());
                verify_backup()
            }
        };
        // With the same shard count, the new ledger inherits the history.
        if random.random_bool(0.6) {
            shard_count = random.random_range(1..8);
        }
        eprintln!("seed {seed}: {kind:?} restores block {block} into {shard_count} shards");
        let arguments = format!(
            "{options} --shards {shard_count} --local-history-mib 1024 --lineage {lineage} --to-block {block}"
        );
        let (restored, _) = restore_cluster(&archive, &arguments);
        let content = LedgerContent::read(&restored);
        content.assert_is_prefix(snapshots.last().unwrap(), block);
        snapshots.retain(|snapshot| snapshot.operations.len() <= content.operations.len());
        let snapshot = snapshots.last().unwrap();
        // Only a block that `backup verify` has lowered can split a batch.
        if snapshot.operations.len() == content.operations.len()
            || !matches!(kind, DeletedCheckpoints | CorruptHistory)
        {
            content.assert_equal(snapshot);
        }
        content.assert_operations_replay(&restored);
        // The audit compares the supply with the balances.
        restored.assert_audit_passes();
        cluster = restored;
    }
}

fn back_up_stopped_node(cluster: &TestCluster, archive: &str) -> BlockNumber {
    let command = format!("backup create --archive {archive} --data-directory node-1/data");
    parse_block(&cluster.run_json(&command)["block"])
}

#[test]
fn every_restorable_block_of_a_chain_of_restores_has_the_expected_state() {
    let seed_count = std::env::var("RESTORE_CHAIN_SEED_COUNT").map_or(2, |it| it.parse().unwrap());
    (0..seed_count).for_each(run_restore_chain);
}

#[test]
fn backup_ends_with_the_sequencer_log_although_checkpoints_are_later() {
    let origin = TestCluster::start(&format!("{SMALL_CLUSTER} --archive archive"));
    let accounts = 1..=2000;
    origin.import_accounts(accounts.clone().map(|id| (id, 100)));
    submit_bodies(
        &origin,
        accounts.clone().flat_map(|id| [1, 2].map(|it| create_ceiling_update(id, it))),
    );
    create_backup(&origin);
    // The interval between a node's checkpoints is inversely proportional to its shard count.
    let (cluster, _) = restore_cluster(&get_archive_path(&origin), "--nodes 1 --shards 120");
    let content = LedgerContent::read(&cluster);
    cluster.run_json("local stop --directory .");
    let read_files_named = |pattern: &str| {
        let paths = fs::read_dir(cluster.get_data_directory(NodeId(1)))
            .unwrap()
            .map(|it| it.unwrap().path());
        let paths =
            paths.filter(|path| path.file_name().unwrap().to_str().unwrap().contains(pattern));
        Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)))
    };
    let sequencer_files = read_files_named("sequencer-");

    cluster.restart_nodes();
    submit_bodies(
        &cluster,
        accounts.flat_map(|id| {
            [
                Body::Mint(create_supply_change(id, 5)),
                Body::create_account(AccountId(id << 20), ASSET),
            ]
        }),
    );
    let get_checkpoint_count = || -> u64 {
        let (_, text) = cluster.send_http_get(NodeId(1), "/metrics");
        text.lines()
            .find_map(|it| it.strip_prefix("mergeledger_checkpoints_total "))
            .unwrap()
            .parse()
            .unwrap()
    };
    let initial_count = get_checkpoint_count();
    wait_until("a checkpoint is written", || get_checkpoint_count() > initial_count);
    cluster.run_json("local stop --directory .");
    read_files_named("sequencer-").iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    sequencer_files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    back_up_minority(&cluster, "backup create --archive archive --data-directory node-1/data");
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER);
    LedgerContent::read(&restored).assert_equal(&content);
    restored.assert_audit_passes();
}

/// seals-3
#[test]
fn conflicting_updates_of_all_ancestors_are_restored_without_checkpoints() {
    let mut cluster = TestCluster::start("--nodes 1 --shards 7 --archive archive");
    cluster.import_accounts((1..=90).map(|id| (id, 100)));
    for (accounts, shard_count) in [(1..=30, 2), (31..=60, 5), (61..=90, 3)] {
        submit_bodies(&cluster, accounts.flat_map(create_conflicting_updates));
        let expected_content = stop_without_checkpoints(&cluster);
        let arguments = format!("--nodes 1 --shards {shard_count} --archive archive");
        cluster = restore_cluster(&get_archive_path(&cluster), &arguments).0;
        LedgerContent::read(&cluster).assert_equal(&expected_content);
    }
}

fn create_conflicting_updates(account: u64) -> impl Iterator<Item = Body> {
    (0..4).map(move |offset| create_ceiling_update(account, offset))
}

/// Returns the content of the backup.
fn stop_without_checkpoints(cluster: &TestCluster) -> LedgerContent {
    create_backup(cluster);
    let content = LedgerContent::read(cluster);
    cluster.run_json("local stop --directory .");
    list_objects(cluster, "checkpoints").iter().for_each(|path| fs::remove_file(path).unwrap());
    content
}

/// Removes the fields that release 0.5.0 does not write.
fn downgrade_restore_points(cluster: &TestCluster) {
    for path in list_objects(cluster, "points") {
        let name = path.strip_prefix(get_archive_path(cluster)).unwrap().to_str().unwrap();
        let bytes = fs::read(&path).unwrap();
        let point = extensible::decode(verify_object_trailer(name, &bytes).unwrap()).unwrap();
        let point = RestorePoint { earlier_periods: Vec::new(), protocol_6_block: None, ..point };
        fs::write(&path, append_object_trailer(name, extensible::encode(&point))).unwrap();
    }
}

/// seals-3
#[test]
#[should_panic(expected = "does not record the order of the updates")]
fn known_bug_ledger_that_0_5_0_restored_into_another_archive_needs_no_checkpoint() {
    let arguments = "--nodes 1 --shards 2 --archive archive";
    let origin = TestCluster::start(arguments);
    origin.import_accounts((1..=30).map(|id| (id, 100)));
    submit_bodies(&origin, (1..=30).flat_map(create_conflicting_updates));
    create_backup(&origin);
    let (cluster, _) = restore_cluster(&get_archive_path(&origin), arguments);
    let expected_content = stop_without_checkpoints(&cluster);
    downgrade_restore_points(&cluster);
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER);
    LedgerContent::read(&restored).assert_equal(&expected_content);
}

/// rules-9. The IDs are random, so about half of the accounts end with their cap, and without usage.
#[test]
#[should_panic(expected = "the restore has kept the usage")]
fn known_bug_restore_from_a_point_of_0_5_0_resets_the_usage_of_a_removed_cap() {
    let cluster = TestCluster::start("--nodes 1 --shards 1 --archive archive");
    let accounts = 1..=100;
    cluster.import_accounts(accounts.clone().chain([101]).map(|id| (id, 100)));
    let create_update = |account, cap| {
        let periods = PeriodLimitsPatch { debit_cap_per_month: Some(cap), ..Default::default() };
        let patch = LimitsPatch { periods, ..LimitsPatch::default() };
        Body::UpdateAccount { account: AccountId(account), patch }
    };
    let create_leg = |it| Leg { from: AccountId(it), to: AccountId(101), amount: 1, asset: ASSET };
    submit_bodies(&cluster, accounts.clone().map(|it| create_update(it, Some(1))));
    submit_bodies(&cluster, accounts.clone().map(|it| create_leg(it).into()));
    let create_updates = |account| [None, Some(1)].map(|cap| create_update(account, cap));
    submit_bodies(&cluster, accounts.flat_map(create_updates));
    let expected_content = stop_without_checkpoints(&cluster);
    downgrade_restore_points(&cluster);
    let (restored, _) = restore_cluster(&get_archive_path(&cluster), SMALL_CLUSTER);
    let content = LedgerContent::read(&restored);
    for (id, account) in &content.accounts {
        let (actual, expected) = (account.period_usage, expected_content.accounts[id].period_usage);
        let amounts = [actual, expected].map(|usage| usage.debited_this_month);
        assert_eq!(amounts[0], amounts[1], "the restore has kept the usage of account {id}");
    }
}
