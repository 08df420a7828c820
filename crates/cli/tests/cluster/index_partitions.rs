//! Several indexers, each with one partition of the feed.

use mergeledger_client::index::{IndexClient, Order, PageRequest, Period};
use mergeledger_types::AccountId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::clickhouse::find_free_port;
use crate::harness::{BackgroundProcess, TIMEOUT, TestCluster, get_stderr, wait_until};
use crate::http_client::HttpClient;
use crate::statements::{assert_index_covers_history, assert_index_survives_restarts, read_pages};

/// Uses SQLite.
pub struct PartitionIndexer {
    pub address: String,
    arguments: String,
    pub process: Option<BackgroundProcess>,
}

impl PartitionIndexer {
    pub fn start(cluster: &TestCluster, index: u16, count: u16) -> Self {
        if !cluster.get_directory().join("indexer.toml").exists() {
            cluster.run_json("certificate issue --name indexer --role admin --host 127.0.0.1");
        }
        let port = find_free_port();
        let address = format!("127.0.0.1:{port}");
        let arguments = format!(
            "indexer --profile indexer.toml --sqlite {port}.sqlite --listen {address} \
             --partition {index} --partition-count {count}"
        );
        let mut indexer = Self { address, arguments, process: None };
        indexer.restart_process(cluster);
        wait_until_listed(cluster, &indexer.address);
        indexer
    }

    fn restart_process(&mut self, cluster: &TestCluster) {
        self.process = None;
        self.process = Some(BackgroundProcess::spawn(&mut cluster.create_command(&self.arguments)));
    }
}

pub fn is_listed(cluster: &TestCluster, address: &str) -> bool {
    let indexers = cluster.get_health()["indexer"]["indexers"].take();
    indexers.as_array().into_iter().flatten().any(|indexer| indexer["address"] == address)
}

pub fn wait_until_listed(cluster: &TestCluster, address: &str) {
    wait_until("the indexer is listed", || is_listed(cluster, address));
}

fn start_indexers(cluster: &TestCluster, count: u16) -> Vec<PartitionIndexer> {
    (0..count).map(|index| PartitionIndexer::start(cluster, index, count)).collect()
}

/// Mints each of `amounts` to account 1, with the reference 9.
fn mint_amounts(http: &HttpClient, amounts: impl Iterator<Item = u64>) {
    let create_mint = |amount| json!({"id": format!("mint-{amount}"), "type": "mint", "to": 1, "amount": amount, "asset": 1, "reference": 9});
    http.submit_operations(&Vec::from_iter(amounts.map(create_mint)));
}

#[test]
fn partitions_answer_every_route_and_command() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let mut indexers = Vec::new();
    assert_index_covers_history(&cluster, || indexers = start_indexers(&cluster, 4));
}

#[test]
fn entries_equal_the_ledger_after_kills_of_partitions_under_load() {
    let cluster = TestCluster::start("--shards 12 --block-interval 50ms");
    let (mut indexers, mut indices) = (start_indexers(&cluster, 3), (0..3).cycle());
    assert_index_survives_restarts(&cluster, || {
        indexers[indices.next().unwrap()].restart_process(&cluster)
    });
}

#[tokio::test]
async fn pages_have_the_order_of_one_indexer_and_reject_its_cursor() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let (http, whole) = (HttpClient::new(&cluster, 0), PartitionIndexer::start(&cluster, 0, 1));
    cluster.import_accounts([(1, 0)]);
    (0..3).for_each(|batch| mint_amounts(&http, 20 * batch + 1..=20 * batch + 20));
    let read_listings = async |limit| {
        let index = IndexClient::new(cluster.connect_client().await, TIMEOUT);
        let (mut ids, mut page) =
            (Vec::new(), PageRequest { order: Order::OldestFirst, cursor: None, limit });
        while ids.is_empty() || page.cursor.is_some() {
            let answer =
                index.list_entries(AccountId(1), Period::default(), page, None).await.unwrap();
            ids.extend(answer.rows.iter().map(|entry| entry.payment_id));
            page.cursor = answer.next_cursor;
        }
        let entries =
            read_pages(&http, &format!("/v1/accounts/1/entries?limit={limit}"), "entries");
        (
            ids,
            entries,
            read_pages(&http, &format!("/v1/payments?reference=9&limit={limit}"), "payments"),
        )
    };
    let expected = read_listings(100).await;
    assert_eq!([expected.0.len(), expected.1.len(), expected.2.len()], [60; 3]);
    let cursor = http.get_path("/v1/accounts/1/entries?limit=1").body["next_cursor"].take();
    let path = format!("/v1/accounts/1/entries?cursor={}", cursor.as_str().unwrap());

    let _indexers = start_indexers(&cluster, 4);
    assert_eq!(http.get_path(&path).expect_status(200)["entries"], json!(expected.1[1..]));
    cluster.run_json(&format!("indexer --unregister {}", whole.address));
    wait_until("the gateway knows the change", || http.get_path(&path).status != 200);
    http.get_path(&path).assert_problem(409, "partition_mismatch");
    for limit in [1, 7, 60] {
        assert_eq!(read_listings(limit).await, expected, "limit {limit}");
    }
}

#[test]
fn cursor_returns_each_entry_once_although_a_partition_restarts_between_its_pages() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let (http, mut indexers) = (HttpClient::new(&cluster, 0), start_indexers(&cluster, 3));
    cluster.import_accounts([(1, 0)]);
    (0..3).for_each(|batch| mint_amounts(&http, 20 * batch + 1..=20 * batch + 20));
    let path = "/v1/accounts/1/entries?limit=7";
    let expected = read_pages(&http, path, "entries");
    let mut page = http.get_path(path).expect_status(200);
    let mut entries = page["entries"].as_array().unwrap().clone();
    for step in 0.. {
        let Some(cursor) = page["next_cursor"].as_str().map(String::from) else { break };
        let indexer = &mut indexers[step as usize % 3];
        indexer.process = None;
        mint_amounts(&http, 100 + 10 * step..110 + 10 * step);
        // Every second restart builds the store again.
        let (_, port) = indexer.address.split_once(':').unwrap();
        for suffix in ["", "-wal", "-shm"].into_iter().filter(|_| step % 2 == 1) {
            std::fs::remove_file(cluster.get_directory().join(format!("{port}.sqlite{suffix}")))
                .ok();
        }
        indexer.restart_process(&cluster);
        wait_until("the indexers answer", || {
            let reply = http.get_path(&format!("{path}&min_block=0&cursor={cursor}"));
            (reply.status != 503).then(|| page = reply.expect_status(200)).is_some()
        });
        entries.extend_from_slice(page["entries"].as_array().unwrap());
    }
    assert_eq!((entries.len(), entries), (60, expected));
}

#[test]
fn read_ends_at_the_block_of_a_lagging_partition() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let (http, indexers) = (HttpClient::new(&cluster, 0), start_indexers(&cluster, 2));
    cluster.import_accounts([(1, 0)]);
    mint_amounts(&http, 1..=20);
    let read_page =
        |query| http.get_path(&format!("/v1/accounts/1/entries?{query}")).expect_status(200);
    let expected = read_page("")["entries"].take();
    let (_, port) = indexers[1].address.split_once(':').unwrap();
    let store =
        rusqlite::Connection::open(cluster.get_directory().join(format!("{port}.sqlite"))).unwrap();
    store.busy_timeout(TIMEOUT).unwrap();
    store.execute_batch("BEGIN IMMEDIATE").unwrap();
    mint_amounts(&http, 21..=40);
    let block = http.get_path("/v1/accounts/1").body["block"].as_u64();
    wait_until("partition 0 has the new entries", || {
        cluster.get_health()["indexer"]["indexers"][1]["indexed_block"].as_u64() >= block
    });
    wait_until("the lagging partition answers", || {
        let reply = http.get_path("/v1/accounts/1/entries?min_block=0");
        assert!(reply.status == 503 || reply.body["entries"] == expected, "{reply:?}");
        reply.status == 200
    });
    drop(store);
    assert_eq!(read_pages(&http, "/v1/accounts/1/entries?limit=9", "entries").len(), 40);
    assert_eq!(cluster.run_json("account balance 1")["balance"], "820");
}

#[test]
fn missing_partition_and_store_of_another_partition_are_errors() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    let (http, mut first) = (HttpClient::new(&cluster, 0), PartitionIndexer::start(&cluster, 0, 2));
    cluster.import_accounts([(1, 100)]);
    let get_error = || -> Value { cluster.get_health()["indexer"]["error"].take() };
    http.get_path("/v1/accounts/1/balance").assert_problem(503, "indexer_unavailable");
    assert_eq!(get_error(), "partition 1 of 2 has no indexer");
    let second = PartitionIndexer::start(&cluster, 1, 2);
    assert_eq!(http.get_path("/v1/accounts/1/balance").expect_status(200)["balance"], "100");
    second.process.as_ref().unwrap().send_signal(Signal::KILL);
    wait_until("the status names the indexer", || {
        get_error().to_string().contains(&second.address)
    });
    http.get_path("/v1/accounts/1/balance").assert_problem(503, "indexer_unavailable");

    first.process = None;
    for (arguments, expected) in [
        (
            first.arguments.replace("--partition 0", "--partition 1"),
            "of another ledger or partition",
        ),
        (first.arguments.replace("count 2", "count 7"), "outside the range 1 to 6"),
        ("indexer --unregister 127.0.0.1:1".to_owned(), "no indexer has the address"),
    ] {
        let output = cluster.run_command(&arguments);
        assert!(!output.status.success() && get_stderr(&output).contains(expected), "{output:?}");
    }
}
