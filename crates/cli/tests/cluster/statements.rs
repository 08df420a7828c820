//! The indexer, and the routes and commands that it answers.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_client::index::{
    IndexClient, IndexError, IndexRejection, Order, PageCursor, PageRequest, Period,
};
use mergeledger_protocol::client::REVOCATION_LEASE;
use mergeledger_types::{AccountId, BlockNumber, NodeId, Partition};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{RecordedLoad, TIMEOUT, TestCluster, get_stderr, wait_until};
use crate::http_client::HttpClient;

fn parse_decimal(value: &Value) -> i128 {
    value.as_str().unwrap().parse().unwrap()
}

pub fn run_json_lines(cluster: &TestCluster, arguments: &str) -> Vec<Value> {
    let output = cluster.run_command(&format!("--json {arguments}"));
    assert!(output.status.success(), "{}", get_stderr(&output));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

/// Returns the rows of all pages. `path` has a query. It retries while the indexer is unavailable.
pub fn read_pages(http: &HttpClient, path: &str, field: &str) -> Vec<Value> {
    let (mut rows, mut cursor) = (Vec::new(), String::new());
    loop {
        let mut page = None;
        wait_until("the indexer answers", || {
            let reply = http.get_path(&format!("{path}{cursor}"));
            page = (reply.status != 503).then(|| reply.expect_status(200));
            page.is_some()
        });
        let page = page.unwrap();
        rows.extend_from_slice(page[field].as_array().unwrap());
        let Some(next_cursor) = page["next_cursor"].as_str() else { return rows };
        cursor = format!("&cursor={next_cursor}");
    }
}

/// Runs `restart_processes` repeatedly under load, and then compares the index with the ledger.
pub fn assert_index_survives_restarts(cluster: &TestCluster, mut restart_processes: impl FnMut()) {
    let http = HttpClient::new(cluster, 0);
    let read_entries = |account: i128, limit: u32| {
        read_pages(&http, &format!("/v1/accounts/{account}/entries?limit={limit}"), "entries")
    };
    let load = RecordedLoad::start(cluster, "peak", 12);
    let mut credit_counts = BTreeMap::<i128, usize>::new();
    for payment in run_json_lines(cluster, "export payments") {
        for leg in payment["legs"].as_array().into_iter().flatten() {
            *credit_counts.entry(parse_decimal(&leg["to"])).or_default() += 1;
        }
    }
    let (&merchant, _) = credit_counts.iter().max_by_key(|(_, count)| **count).unwrap();
    let mut earlier_listings = Vec::new();
    for _ in 0..8 {
        restart_processes();
        earlier_listings.push(read_entries(merchant, 97));
    }
    load.assert_promises_hold();

    let mut expected_entries = BTreeMap::<i128, Vec<(Value, i128)>>::new();
    for payment in run_json_lines(cluster, "export payments") {
        let legs = payment["legs"].as_array().map_or(std::slice::from_ref(&payment), Vec::as_slice);
        for leg in legs.iter().filter(|_| payment["status"] == "committed") {
            for (side, sign) in [("from", -1), ("to", 1)] {
                if let Some(account) = leg.get(side).map(parse_decimal) {
                    let entry = (payment["id"].clone(), sign * parse_decimal(&leg["amount"]));
                    expected_entries.entry(account).or_default().push(entry);
                }
            }
        }
    }
    let accounts = run_json_lines(cluster, "export balances");
    let check_account = |account: &Value| {
        let id = parse_decimal(&account["id"]);
        let entries: Vec<_> = (read_entries(id, 5000).iter().rev())
            .map(|entry| (entry["payment_id"].clone(), parse_decimal(&entry["amount"])))
            .collect();
        assert_eq!(entries, expected_entries.get(&id).cloned().unwrap_or_default(), "account {id}");
        let sum: i128 = entries.iter().map(|entry| entry.1).sum();
        assert_eq!(sum, parse_decimal(&account["balance"]), "account {id}");
        let path = format!("/v1/accounts/{id}/balance?at_block={}", account["block"]);
        assert_eq!(http.get_path(&path).expect_status(200)["balance"], account["balance"]);
    };
    std::thread::scope(|scope| {
        for chunk in accounts.chunks(accounts.len() / 32) {
            scope.spawn(|| chunk.iter().for_each(check_account));
        }
    });
    let final_listing = read_entries(merchant, 5000);
    assert!(earlier_listings[0].len() > 1 && earlier_listings[0].len() <= final_listing.len());
    assert!(earlier_listings.iter().all(|listing| final_listing.ends_with(listing)));
}

#[test]
fn entries_equal_the_ledger_after_indexer_kills_under_load() {
    let cluster = TestCluster::start("--shards 12 --block-interval 20ms --indexer");
    assert_index_survives_restarts(&cluster, || {
        for _ in 0..3 {
            let pid = cluster.read_manifest()["indexer"]["pid"].as_i64().unwrap();
            kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
            cluster.restart_nodes();
        }
    });
}

#[test]
fn indexer_added_later_answers_for_all_history() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms");
    assert_index_covers_history(&cluster, || {
        _ = cluster.run_json("local start --directory . --indexer")
    });
}

/// Checks all routes and commands before and after `start_indexer`.
pub fn assert_index_covers_history(cluster: &TestCluster, start_indexer: impl FnOnce()) {
    let http = HttpClient::new(cluster, 0);
    cluster.import_accounts([(1, 100), (2, 0), (3, 0)]);
    let submit_payment = |id: &str, body: Value| {
        http.send_request("POST /v1/payments", Some(id), body);
        http.get_path(&format!("/v1/payments/{id}")).expect_status(200)
    };
    let create_leg = |to, amount| json!({"from": 1, "to": to, "amount": amount, "asset": 1});
    let order = submit_payment(
        "order",
        json!({"legs": [create_leg(2, 30), create_leg(3, 1)], "reference": 9}),
    );
    let refused = submit_payment("refused", json!({"legs": [create_leg(2, 500)], "reference": 9}));
    let burn = submit_payment("burn", json!({"type": "burn", "from": 1, "amount": 4, "asset": 1}));

    for path in ["accounts/1/entries", "accounts/1/balance", "payments?reference=9"] {
        http.get_path(&format!("/v1/{path}")).assert_problem(501, "indexer_not_configured");
    }
    assert!(get_stderr(&cluster.run_command("account statement 1")).contains("needs an indexer"));
    start_indexer();

    let (block, time) = (&order["block"], order["timestamp"].as_str().unwrap());
    for (filter, expected) in [
        (String::new(), &[-4, -1, -30, 100][..]),
        (format!("&from_block={block}&to_block={block}"), &[-1, -30]),
        (format!("&from_time={time}"), &[-4, -1, -30]),
        (format!("&to_time={time}"), &[100]),
        (format!("&from_block={}", u64::MAX), &[]),
    ] {
        let entries =
            read_pages(&http, &format!("/v1/accounts/1/entries?limit=1{filter}"), "entries");
        let amounts: Vec<_> = entries.iter().map(|entry| parse_decimal(&entry["amount"])).collect();
        assert_eq!(amounts, expected, "{filter}");
    }
    let expected_entry = json!({
        "payment_id": order["uuid"], "leg": 1, "type": "transfer", "block": block, "timestamp": time,
        "amount": "1", "asset": 1, "counterparty": "1", "code": 0, "reference": "9",
    });
    assert_eq!(cluster.run_json("account entries 3")["entries"], json!([expected_entry]));
    for (query, expected) in
        [(format!("at_block={block}"), "69"), (format!("at_time={time}"), "100")]
    {
        let reply = http.get_path(&format!("/v1/accounts/1/balance?{query}")).expect_status(200);
        assert_eq!(reply["balance"], expected);
        assert_eq!(
            cluster.run_json(&format!("account balance 1 --{}", query.replace('_', "-"))),
            reply
        );
    }
    let payments = read_pages(&http, "/v1/payments?reference=9&limit=1", "payments");
    let ids: Vec<_> = payments.iter().map(|payment| &payment["id"]).collect();
    assert_eq!(ids, [&refused["uuid"], &order["uuid"]]);
    assert_eq!(cluster.run_json("payment find --reference 9")["payments"], json!(payments));

    let burn_block = burn["block"].as_u64().unwrap();
    let command = format!("account statement 1 --from-block {burn_block} --to-block {burn_block}");
    let [burn_time, burn_id] = ["timestamp", "uuid"].map(|field| burn[field].as_str().unwrap());
    let expected_statement = format!(
        "type,block,timestamp,payment_id,leg,counterparty,amount,asset,code,reference,balance,\
         settlement_type,settled_payment_id,memo\n\
         opening_balance,{},,,,,,1,,,69,,,\n\
         burn,{burn_block},{burn_time},{burn_id},0,,-4,1,0,0,,,,\n\
         closing_balance,{burn_block},,,,,,1,,,65,,,\n",
        burn_block - 1
    );
    assert_eq!(
        String::from_utf8(cluster.run_command(&command).stdout).unwrap(),
        expected_statement
    );

    for (path, status, code) in [
        ("accounts/4/entries", 404, "account_not_found"),
        ("accounts/4/balance", 404, "account_not_found"),
        ("accounts/1/entries?cursor=0.1.0", 409, "lineage_mismatch"),
        ("accounts/1/entries?from_time=yesterday", 400, "invalid_request"),
        ("accounts/1/balance?at_block=99999999", 422, "block_in_future"),
        ("payments?reference=0", 400, "invalid_request"),
    ] {
        http.get_path(&format!("/v1/{path}")).assert_problem(status, code);
    }
    crate::memos::assert_entries_have_memos_and_sweeps(cluster);
}

#[tokio::test]
async fn indexer_rejects_a_revoked_certificate_and_the_store_of_another_ledger() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --indexer");
    cluster.import_accounts([(1, 100)]);
    let index = IndexClient::new(cluster.connect_client().await, TIMEOUT);
    let get_balance = |min_block| index.get_balance(AccountId(1), Period::default(), min_block);
    assert_eq!(get_balance(None).await.unwrap().balance, 100);
    cluster.run_json("--profile indexer.toml certificate revoke admin");
    let block = cluster.run_json("--profile read.toml account balance 1")["block"].as_u64();
    let later_block = block.map(|block| BlockNumber(block + 5));
    assert_eq!(get_balance(later_block).await, Err(IndexRejection::Revoked.into()));

    let other_cluster = TestCluster::start("--nodes 1 --shards 6");
    cluster.run_json("local stop --directory .");
    for name in ["index.sqlite", "index.sqlite-wal"] {
        let [source, target] =
            [&cluster, &other_cluster].map(|owner| owner.get_directory().join(name));
        std::fs::rename(source, target).ok();
    }
    let output = other_cluster.run_command("local start --directory . --indexer");
    assert!(get_stderr(&output).contains("use an empty store"), "{output:?}");
}

#[tokio::test]
async fn indexer_answers_nothing_while_it_cannot_learn_of_revocations() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --indexer");
    cluster.import_accounts([(1, 100)]);
    let index = IndexClient::new(cluster.connect_client().await, TIMEOUT);
    let get_balance = |min_block| index.get_balance(AccountId(1), Period::default(), min_block);
    assert_eq!(get_balance(None).await.unwrap().balance, 100);
    cluster.kill_node(NodeId(1));
    tokio::time::sleep(REVOCATION_LEASE).await;
    let answer =
        tokio::time::timeout(Duration::from_secs(1), get_balance(Some(BlockNumber(0)))).await;
    assert!(!matches!(answer, Ok(Ok(_))), "{answer:?}");
}

#[tokio::test]
async fn indexer_answers_a_probe_without_a_quorum() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --indexer");
    let index = IndexClient::new(cluster.connect_client().await, TIMEOUT);
    let block = index.get_indexed_block(None).await.unwrap();
    cluster.kill_node(NodeId(1));
    tokio::time::sleep(REVOCATION_LEASE).await;
    assert!(index.get_indexed_block(Some(block)).await.unwrap() >= block);
}

#[tokio::test]
async fn index_does_not_answer_for_a_block_or_cursor_beyond_its_end() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --indexer");
    let index = IndexClient::new(cluster.connect_client().await, Duration::ZERO);
    let block = BlockNumber(1 << 40);
    for (cursor, min_block) in [
        (None, block),
        (Some(PageCursor { block, partition: Partition::WHOLE, index: 0 }), BlockNumber(0)),
    ] {
        let page = PageRequest { order: Order::NewestFirst, cursor, limit: 1 };
        let result =
            index.list_entries(AccountId(1), Period::default(), page, Some(min_block)).await;
        assert!(
            matches!(result, Err(IndexError::Rejected(IndexRejection::Behind { .. }))),
            "{result:?}"
        );
    }
}

#[test]
fn period_may_not_end_before_its_start() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms --indexer");
    cluster.import_accounts([(1, 100)]);
    for [start, end] in
        [["from_time=2021-02-01", "to_time=2021-01-01"], ["from_block=2", "to_block=1"]]
    {
        let path = format!("/v1/accounts/1/entries?{start}&{end}");
        HttpClient::new(&cluster, 0).get_path(&path).assert_problem(400, "invalid_request");
        for command in ["statement", "entries"] {
            let arguments = format!("account {command} 1 --{start} --{end}").replace('_', "-");
            let output = cluster.run_command(&arguments);
            assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
            assert!(get_stderr(&output).contains("the period is reversed"), "{output:?}");
        }
    }
}

#[test]
fn statement_has_long_identifiers_as_spreadsheet_text() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms --indexer");
    cluster.import_accounts([(1, 100)]);
    for id in ["123456789012345", "1234567890123456"] {
        cluster.run_json(&format!("account create {id} --asset 1"));
        cluster.run_json(&format!("pay --from 1 --to {id} --amount 5 --asset 1 --reference {id}"));
    }
    let text = String::from_utf8(cluster.run_command("account statement 1").stdout).unwrap();
    for cell in ["123456789012345", r#""=""1234567890123456""""#] {
        assert!(text.contains(&format!(",{cell},-5,1,0,{cell},")), "{text}");
    }
    assert_eq!(run_json_lines(&cluster, "account statement 1")[3]["reference"], "1234567890123456");
}

#[test]
fn entry_of_a_refund_leads_to_its_payment() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms --indexer");
    cluster.import_accounts([(1, 100), (2, 0)]);
    // With this code, the plain payment also has the form of a settlement.
    cluster.run_json("pay --from 1 --to 2 --amount 5 --asset 1 --code 1 --reference 42 --id order");
    let http = HttpClient::new(&cluster, 0);
    let route = "POST /v1/payments/order/refunds";
    assert_eq!(http.try_send_request(route, Some("key"), json!({})).unwrap().status, 201);
    let entries = read_pages(&http, "/v1/accounts/2/entries?limit=5", "entries");
    assert_eq!(entries.len(), 2);
    for (entry, expected) in entries.iter().zip([&entries[1]["payment_id"], &Value::Null]) {
        let id = entry["payment_id"].as_str().unwrap();
        assert_eq!(
            &http.get_path(&format!("/v1/payments/{id}")).body["settled_payment_id"],
            expected
        );
        assert_eq!(&cluster.run_json(&format!("payment get {id}"))["settled_payment_id"], expected);
    }
}

#[test]
fn statement_of_a_period_without_operations_is_empty() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --block-interval 20ms --indexer");
    cluster.import_accounts([(1, 100)]);
    let get_block = || cluster.run_json("account balance 1")["block"].as_u64().unwrap();
    let block = get_block() + 2;
    wait_until("empty blocks follow", || get_block() >= block);
    let now = format_time_after(Duration::ZERO);
    for start in [format!("--from-block {block}"), format!("--from-time {now}")] {
        let rows =
            run_json_lines(&cluster, &format!("account statement 1 {start} --to-time {now}"));
        assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["balance"])), ["100", "100"]);
    }
}

#[tokio::test]
async fn reads_of_a_future_block_delay_no_other_read() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --indexer");
    let index = std::sync::Arc::new(IndexClient::new(cluster.connect_client().await, TIMEOUT));
    let lineage = index.get_lineage().await.unwrap();
    index.get_indexed_block(None).await.unwrap();
    let mut reads = tokio::task::JoinSet::new();
    for block in std::iter::repeat_n(1 << 40, 130).chain([0]) {
        let index = index.clone();
        reads.spawn(async move { index.get_indexed_block(Some(BlockNumber(block))).await });
    }
    reads.join_next().await.unwrap().unwrap().unwrap();
    let path = format!("/v1/accounts/1/entries?cursor={lineage}.1000000000.0");
    HttpClient::new(&cluster, 0).get_path(&path).assert_problem(422, "block_in_future");
}

fn format_time_after(delay: Duration) -> String {
    humantime::format_rfc3339_micros(std::time::SystemTime::now() + delay).to_string()
}

#[tokio::test]
async fn balance_of_an_unfinished_period_is_an_error() {
    let cluster = TestCluster::start("--nodes 1 --shards 6 --indexer");
    cluster.import_accounts([(1, 100)]);
    let (http, future) = (HttpClient::new(&cluster, 0), format_time_after(2 * TIMEOUT));
    for arguments in [
        format!("statement 1 --from-time 2021-01-01 --to-time {future}"),
        format!("statement 1 --from-time {future}"),
        format!("balance 1 --at-time {future}"),
        "statement 1 --to-time 9999-12-31".to_owned(),
        "statement 1 --to-block 99999999".to_owned(),
    ] {
        let text = cluster.run_text(&format!("account {arguments}"), 1);
        assert!(text.starts_with("error: period_not_closed"), "{arguments}: {text}");
    }
    let read_balance = |time| http.get_path(&format!("/v1/accounts/1/balance?at_time={time}"));
    read_balance(future).assert_problem(422, "period_not_closed");
    assert_eq!(
        read_balance(format_time_after(Duration::ZERO)).expect_status(200)["balance"],
        "100"
    );

    let index = IndexClient::new(cluster.connect_client().await, TIMEOUT);
    let period = Period { last_block: Some(BlockNumber(1 << 40)), ..Period::default() };
    let result = index.get_balance(AccountId(1), period, Some(BlockNumber(0))).await;
    assert!(matches!(result, Err(IndexError::PeriodNotClosed(_))), "{result:?}");
}
