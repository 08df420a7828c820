//! The indexer on SQLite: lost rows, other files, other indexers, and its memory.

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use mergeledger_client::index::IndexClient;
use mergeledger_client::{OperationTable, generate_payment_id};
use mergeledger_indexer::compute_checksum;
use mergeledger_indexer::store::{SqliteStore, Store};
use mergeledger_types::{AccountId, AssetId, BlockNumber, BodyView, Leg};
use rusqlite::{Connection, MAIN_DB};
use rustix::process::Signal;
use serde_json::Value;

use crate::clickhouse::find_free_port;
use crate::harness::{BackgroundProcess, TIMEOUT, TestCluster, get_stderr, wait_until};
use crate::http_client::HttpClient;
use crate::index_partitions::{PartitionIndexer, is_listed, wait_until_listed};
use crate::resources::read_peak_resident_kib;
use crate::statements::run_json_lines;

const CLUSTER_OPTIONS: &str = "--nodes 1 --shards 6 --block-interval 20ms --indexer";
const FAILING_WRITE_TRIGGER: &str =
    "CREATE TRIGGER failure BEFORE INSERT ON blocks BEGIN SELECT raise(FAIL, 'test'); END";

/// Mints to account 1, with `amount` as the reference. Returns the block.
pub fn mint_amount(cluster: &TestCluster, amount: i64) -> Value {
    cluster.run_json(&format!("mint --to 1 --amount {amount} --reference {amount}"))["block"].take()
}

/// `amounts` are the opening balance of account 1, and then those of [`mint_amount`].
#[track_caller]
pub fn assert_statement_amounts(cluster: &TestCluster, amounts: &[i64]) {
    let rows = run_json_lines(cluster, "account statement 1");
    let actual: Vec<_> = rows.iter().filter_map(|row| row["amount"].as_str()).collect();
    assert_eq!(actual, Vec::from_iter(amounts.iter().map(i64::to_string)));
    assert_eq!(rows.last().unwrap()["balance"], amounts.iter().sum::<i64>().to_string());
    for reference in &amounts[1..] {
        let page = cluster.run_json(&format!("payment find --reference {reference}"));
        assert_eq!(page["payments"].as_array().unwrap().len(), 1, "reference {reference}");
    }
}

fn open_file(cluster: &TestCluster, name: &str) -> Connection {
    Connection::open(cluster.get_directory().join(name)).unwrap()
}

/// Runs `sql` on the index, and recomputes the checksums, so that the audit passes.
fn forge_rows(cluster: &TestCluster, sql: &str) {
    let (mut store, path) =
        (open_file(cluster, "index.sqlite"), cluster.get_directory().join("copy"));
    store.backup(MAIN_DB, &path, None::<fn(_)>).unwrap();
    open_file(cluster, "copy").execute_batch(sql).unwrap();
    let mut previous_block = BlockNumber(0);
    let result =
        SqliteStore::open(&path).unwrap().hash_blocks(previous_block, BlockNumber(u64::MAX));
    for (block, stored) in result.unwrap().0 {
        let row = [block.0, compute_checksum(previous_block, stored.hashes)].map(u64::cast_signed);
        open_file(cluster, "copy").execute("REPLACE INTO checksums VALUES (?, ?)", row).unwrap();
        previous_block = block;
    }
    store.restore(MAIN_DB, &path, None::<fn(_)>).unwrap();
}

#[test]
fn lost_rows_are_indexed_again() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    cluster.import_accounts([(1, 100)]);
    assert_statement_amounts(&cluster, &[100]);
    let mut store = open_file(&cluster, "index.sqlite");
    let snapshot = cluster.get_directory().join("snapshot.sqlite");
    store.backup(MAIN_DB, &snapshot, None::<fn(_)>).unwrap();
    mint_amount(&cluster, 900);
    assert_statement_amounts(&cluster, &[100, 900]);
    store.restore(MAIN_DB, &snapshot, None::<fn(_)>).unwrap();
    mint_amount(&cluster, 5);
    assert_statement_amounts(&cluster, &[100, 900, 5]);

    for sql in [
        "DELETE FROM entries WHERE amount = 900",
        "DELETE FROM payment_references",
        "UPDATE entries SET running_sum = 0",
    ] {
        store.execute_batch(sql).unwrap();
        assert_statement_amounts(&cluster, &[100, 900, 5]);
    }
    drop(store);
    for name in ["index.sqlite-shm", "index.sqlite-wal", "index.sqlite"] {
        fs::remove_file(cluster.get_directory().join(name)).unwrap();
    }
    assert_statement_amounts(&cluster, &[100, 900, 5]);
    for name in ["index.sqlite", "index.sqlite-wal"] {
        assert_eq!(cluster.get_directory().join(name).metadata().unwrap().mode() & 0o777, 0o600);
    }
}

#[test]
fn statement_fails_if_the_index_differs_from_the_ledger() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    cluster.import_accounts([(1, 100)]);
    assert_statement_amounts(&cluster, &[100]);
    let sql = "UPDATE entries SET amount = 99, running_sum = 99";
    forge_rows(&cluster, sql);
    let output = cluster.run_command("account statement 1");
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    assert!(get_stderr(&output).contains("100 in the ledger, but 99 in the index"), "{output:?}");
}

#[test]
fn lagging_index_is_compared_with_the_ledger_too() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    cluster.import_accounts([(1, 100)]);
    let command = format!("account balance 1 --at-block {}", mint_amount(&cluster, 5));
    assert_statement_amounts(&cluster, &[100, 5]);
    let store = open_file(&cluster, "index.sqlite");
    store.execute_batch(FAILING_WRITE_TRIGGER).unwrap();
    mint_amount(&cluster, 7);
    assert_eq!(cluster.run_json(&command)["balance"], "105");
    forge_rows(
        &cluster,
        "UPDATE entries SET amount = min(amount, 99), running_sum = running_sum - 1",
    );
    let output = cluster.run_command(&command);
    assert!(get_stderr(&output).contains("112 in the ledger, but 111 in the index"), "{output:?}");
}

#[test]
fn file_of_another_program_is_rejected_unchanged() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    for version in 0..3 {
        let name = format!("other-{version}.sqlite");
        let sql = format!("CREATE TABLE entries (text); PRAGMA user_version = {version}");
        open_file(&cluster, &name).execute_batch(&sql).unwrap();
        let path = cluster.get_directory().join(&name);
        let read_file = || (fs::read(&path).unwrap(), path.metadata().unwrap().mode());
        let expected = read_file();
        let output = cluster.run_command(&format!(
            "indexer --profile indexer.toml --sqlite {name} --listen 127.0.0.1:{}",
            find_free_port()
        ));
        assert!(read_file() == expected, "{name} was modified");
        assert!(get_stderr(&output).contains("expected an index or an empty file"), "{output:?}");
    }
}

#[test]
fn second_indexer_is_listed_only_after_its_catch_up() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    // The second store is empty, and cannot be written until the trigger is dropped.
    let second_path = cluster.get_directory().join("second.sqlite");
    open_file(&cluster, "index.sqlite").backup(MAIN_DB, second_path, None::<fn(_)>).unwrap();
    let second_store = open_file(&cluster, "second.sqlite");
    second_store.execute_batch(FAILING_WRITE_TRIGGER).unwrap();
    cluster.import_accounts([(1, 100)]);
    let second_address = format!("127.0.0.1:{}", find_free_port());
    let log_path = cluster.get_directory().join("second.log");
    let mut command = cluster.create_command(&format!(
        "indexer --profile indexer.toml --sqlite second.sqlite --listen {second_address}"
    ));
    let second = BackgroundProcess::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    wait_until("the second indexer has retried twice", || {
        fs::read_to_string(&log_path).unwrap().matches("indexing failed").count() > 2
    });
    assert!(!is_listed(&cluster, &second_address));
    assert_statement_amounts(&cluster, &[100]);

    second_store.execute_batch("DROP TRIGGER failure").unwrap();
    wait_until_listed(&cluster, &second_address);
    assert_statement_amounts(&cluster, &[100]);
    drop(second);
    assert_statement_amounts(&cluster, &[100]);
    cluster.wait_until_healthy();
}

#[tokio::test]
async fn read_that_waits_for_a_paused_indexer_moves_to_its_successor() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let first = PartitionIndexer::start(&cluster, 0, 1);
    let index = IndexClient::new(cluster.connect_client().await, 2 * TIMEOUT);
    index.get_indexed_block(None).await.unwrap();
    first.process.as_ref().unwrap().send_signal(Signal::STOP);
    let read = tokio::spawn(async move { index.get_indexed_block(None).await });
    tokio::time::sleep(Duration::from_millis(200)).await;
    let _second = PartitionIndexer::start(&cluster, 0, 1);
    tokio::time::timeout(TIMEOUT, read).await.unwrap().unwrap().unwrap();
}

#[tokio::test]
async fn backlog_of_sixteen_leg_payments_takes_bounded_memory() {
    let cluster = TestCluster::start("--nodes 1 --shards 24 --block-interval 20ms");
    cluster.import_accounts((0..=16).map(|id| (id, 1 << 40)));
    let client = cluster.connect_client().await;
    let create_leg =
        |to| Leg { from: AccountId(0), to: AccountId(to), amount: 1, asset: AssetId(1) };
    let legs = Vec::from_iter((1..=16).map(create_leg));
    let mut blocks = Vec::new();
    for _ in 0..80 {
        let mut operations = OperationTable::default();
        for _ in 0..5000 {
            let body = BodyView::Transfer { legs: &legs, data: Default::default() };
            operations.push_body(generate_payment_id(), body);
        }
        let outcome = client.submit_batch(operations).await.get_result(0).get_outcome().unwrap();
        assert_eq!(outcome.get_refusal(), None);
        blocks.push(outcome.get_block());
    }
    cluster.run_json("local start --directory . --indexer");
    let (http, block) = (HttpClient::new(&cluster, 0), blocks[10]);
    let path = format!("/v1/accounts/1/entries?limit=1&min_block={block}");
    wait_until("the first batches are written", || http.get_path(&path).status == 200);
    let peak_kib = read_peak_resident_kib(&cluster.read_manifest()["indexer"]["pid"]);
    assert!(peak_kib < 1 << 20, "the indexer used {peak_kib} KiB");
}

#[tokio::test]
async fn reads_leave_a_lagging_indexer() {
    let cluster = TestCluster::start(CLUSTER_OPTIONS);
    let client = cluster.connect_client().await;
    let index = IndexClient::new(client.clone(), TIMEOUT).with_independent_reads();
    index.get_indexed_block(None).await.unwrap();
    let _second = PartitionIndexer::start(&cluster, 0, 1);
    // The first indexer stops at the next non-empty block, and still answers.
    open_file(&cluster, "index.sqlite").execute_batch(FAILING_WRITE_TRIGGER).unwrap();
    cluster.import_accounts([(1, 100)]);
    let block = client.get_current_block().await.unwrap();
    let read_until_current = async {
        while index.get_indexed_block(Some(BlockNumber(0))).await.unwrap() < block {
            tokio::time::sleep(Duration::from_millis(100)).await;
            client.get_current_block().await.unwrap();
        }
    };
    tokio::time::timeout(TIMEOUT, read_until_current).await.unwrap();
    assert_statement_amounts(&cluster, &[100]);
}
