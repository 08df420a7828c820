//! `GET /v1/feed`, and the timestamps of lookups.

use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io::Read, thread, time::Instant};

use mergeledger_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{RecordedLoad, TIMEOUT, TestCluster, get_stderr, wait_until};
use crate::http_client::HttpClient;
use crate::resources::read_peak_resident_kib;
use crate::scopes::create_token;

/// Returns all operations, and the last cursor. Consecutive pages use other nodes.
fn read_to_end(cluster: &TestCluster, limit: usize) -> (Vec<Value>, String) {
    let (mut operations, mut cursor) = (Vec::new(), String::new());
    for node_index in (0..3).cycle() {
        let path = format!("/v1/feed?limit={limit}{cursor}");
        let page = HttpClient::new(cluster, node_index).get_path(&path).expect_status(200);
        cursor = format!("&cursor={}", page["next_cursor"].as_str().unwrap());
        let page_operations = page["operations"].as_array().unwrap();
        assert!(page_operations.len() <= limit);
        if page_operations.is_empty() {
            break;
        }
        operations.extend_from_slice(page_operations);
    }
    (operations, cursor)
}

#[test]
fn pages_of_any_size_equal_the_export() {
    let cluster = TestCluster::start("--shards 20 --block-interval 20ms");
    cluster.import_accounts([(1, 100), (2, 0)]);
    let http = HttpClient::new(&cluster, 0);
    let create_payment =
        |id| json!({"id": id, "type": "transfer", "from": 1, "to": 2, "amount": 1, "asset": 1});
    for batch in 0..3 {
        let payments = (0..50).map(|index| create_payment(format!("{batch}-{index}")));
        http.submit_operations(&payments.collect::<Vec<_>>());
    }
    let export = cluster.run_command("export payments --json").stdout;
    let lines = serde_json::Deserializer::from_slice(&export).into_iter::<Value>();
    let expected: Vec<_> = lines.map(Result::unwrap).collect();
    assert_eq!(expected.iter().filter(|line| line["status"] == "refused").count(), 50);
    for limit in [3, 50] {
        assert_eq!(read_to_end(&cluster, limit).0, expected, "limit {limit}");
    }

    let (operations, cursor) = read_to_end(&cluster, 10_000);
    assert_eq!(operations, expected);
    for operation in operations.iter().step_by(25) {
        let id = operation["id"].as_str().unwrap();
        assert_eq!(&http.get_path(&format!("/v1/payments/{id}")).expect_status(200), operation);
        assert_eq!(&cluster.run_json(&format!("payment get {id}")), operation);
    }

    let poll = |wait| http.get_path(&format!("/v1/feed?wait={wait}{cursor}")).expect_status(200);
    thread::scope(|scope| {
        let long_poll = scope.spawn(|| poll(25));
        assert_eq!(poll(1)["operations"], json!([]));
        let results = http.submit_operations(&[create_payment("late".to_owned())]);
        assert_eq!(long_poll.join().unwrap()["operations"][0]["block"], results[0]["block"]);
    });
}

#[test]
fn page_from_a_future_block_reports_an_existing_block() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    let http = HttpClient::new(&cluster, 0);
    let get_block = |path: &str| http.get_path(path).expect_status(200)["block"].as_u64().unwrap();
    let path = format!("/v1/feed?from_block={}", get_block("/v1/accounts?ids=1") + 10);
    let cursor = http.get_path(&path).expect_status(200)["next_cursor"].take();
    for path in [path, format!("/v1/feed?cursor={}", cursor.as_str().unwrap())] {
        assert!(get_block(&path) <= get_block("/v1/accounts?ids=1"), "{path}");
    }
}

#[test]
fn invalid_feed_parameters_are_rejected() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    let http = HttpClient::new(&cluster, 0);
    let page = http.get_path("/v1/feed").expect_status(200);
    let (lineage, _) = page["next_cursor"].as_str().unwrap().split_once('.').unwrap();
    for (query, status, code) in [
        ("limit=0", 400, "invalid_request"),
        ("wait=26", 400, "invalid_request"),
        ("cursor=12", 400, "invalid_request"),
        (&format!("cursor={lineage}.1.6.0"), 400, "invalid_request"),
        ("partition=0", 400, "invalid_request"),
        ("partition_count=2", 400, "invalid_request"),
        ("partition=2&partition_count=2", 400, "invalid_request"),
        ("partition=0&partition_count=0", 400, "invalid_request"),
        ("partition=0&partition_count=7", 400, "invalid_request"),
        (&format!("cursor={lineage}.1.0.0.2.2"), 400, "invalid_request"),
        (&format!("cursor={lineage}.1.0.0.0.2"), 409, "partition_mismatch"),
        (
            &format!("cursor={lineage}.1.0.0&partition=0&partition_count=2"),
            409,
            "partition_mismatch",
        ),
        (
            &format!("cursor={lineage}.1.0.0.0.2&partition=1&partition_count=2"),
            409,
            "partition_mismatch",
        ),
        (
            &format!("cursor={lineage}.1.0.0.0.2&partition=0&partition_count=3"),
            409,
            "partition_mismatch",
        ),
        ("cursor=0.1.0.0", 409, "lineage_mismatch"),
        (&format!("cursor={lineage}.{}.1.0", u64::MAX), 422, "block_in_future"),
        ("from_block=99999999", 422, "block_in_future"),
    ] {
        http.get_path(&format!("/v1/feed?{query}")).assert_problem(status, code);
    }
}

#[test]
fn concurrent_readers_take_bounded_memory() {
    mergeledger_server::raise_open_file_limit();
    let cluster = TestCluster::start("--nodes 1 --workers 2 --block-interval 500ms");
    cluster.import_accounts((0..100_000).map(|id| (id, 100)));
    let (http, pid) =
        (HttpClient::new(&cluster, 0), cluster.read_manifest()["nodes"][0]["pid"].take());
    let expected = http.get_path("/v1/feed?limit=1").expect_status(200);
    let large_page = http.get_path("/v1/feed?limit=10000").expect_status(200);
    assert_eq!(large_page["operations"].as_array().unwrap().len(), 10_000);
    let initial_kib = read_peak_resident_kib(&pid);
    let request =
        format!("GET /v1/feed?limit=1 HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", http.token);
    for mut stream in Vec::from_iter((0..3000).map(|_| http.send_bytes(&request))) {
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        let page: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert!(page == expected || page["code"] == "overloaded", "{page}");
    }
    let added_kib = read_peak_resident_kib(&pid) - initial_kib;
    assert!(added_kib < 256 << 10, "the readers added {added_kib} KiB");
}

/// Follows one of four partitions through `last_block`. Each request goes to the next node.
fn follow_partition(
    gateways: &[HttpClient],
    partition: usize,
    last_block: &AtomicU64,
) -> Vec<Value> {
    let (mut operations, mut cursor, mut block) = (Vec::new(), String::new(), 0);
    let deadline = Instant::now() + 2 * TIMEOUT;
    for http in gateways.iter().cycle() {
        assert!(Instant::now() < deadline, "partition {partition} stays at block {block}");
        let route = format!(
            "GET /v1/feed?partition={partition}&partition_count=4&limit=333&wait=1{cursor}"
        );
        let Some(reply) = http.try_send_request(&route, None, "").ok().filter(|it| it.status < 500)
        else {
            continue;
        };
        let page = reply.expect_status(200);
        let rows = page["operations"].as_array().unwrap();
        assert!(
            rows.iter().all(|row| row["block"].as_u64().unwrap() > block),
            "{block} was incomplete"
        );
        operations.extend_from_slice(rows);
        cursor = format!("&cursor={}", page["next_cursor"].as_str().unwrap());
        block = page["block"].as_u64().unwrap();
        if block >= last_block.load(Ordering::Relaxed) {
            break;
        }
    }
    operations
}

/// Compares the partitions of a token with the exports of a certificate. Both have `scope_options`.
fn assert_partitions_equal_the_export(
    scope_options: &str,
    load_seconds: u64,
    inject_faults: impl FnOnce(&TestCluster, &mut RecordedLoad),
) {
    let cluster = TestCluster::start("--shards 10");
    let options = format!("--role read {scope_options}");
    cluster.run_json(&format!("certificate issue --name reader {options}"));
    let token = create_token(&cluster, "reader", &options).token;
    // A paused node never answers.
    let gateways = [0, 1, 2].map(|node_index| {
        HttpClient::new(&cluster, node_index).with_token(&token).with_timeout(TIMEOUT / 24)
    });
    let last_block = AtomicU64::new(u64::MAX);
    let partitions = thread::scope(|scope| {
        let (cluster, gateways, last_block) = (&cluster, &gateways, &last_block);
        let readers = [0, 1, 2, 3]
            .map(|index| scope.spawn(move || follow_partition(gateways, index, last_block)));
        let mut load = RecordedLoad::start(cluster, "peak", load_seconds);
        inject_faults(cluster, &mut load);
        load.wait_for_exit();
        // The readers end only if `block` advances while their partitions are idle.
        let page = HttpClient::new(cluster, 0).get_path("/v1/accounts?ids=1").expect_status(200);
        last_block.store(page["block"].as_u64().unwrap() + 5, Ordering::Relaxed);
        readers.map(|reader| reader.join().unwrap())
    });
    for (index, operations) in partitions.iter().enumerate() {
        let arguments = format!(
            "--profile reader.toml export payments --partition {index} --partition-count 4"
        );
        assert!(operations.len() > 100 && *operations == cluster.run_json_lines(&arguments, 0));
    }
    // Partitions are consecutive ranges of shards, so a stable sort restores the feed's order.
    let mut operations = partitions.concat();
    operations.sort_by_key(|operation| operation["block"].as_u64());
    assert!(operations == cluster.run_json_lines("--profile reader.toml export payments", 0));
}

#[test]
fn partitions_have_each_operation_once_through_a_crash() {
    assert_partitions_equal_the_export("", 4, |cluster, _| cluster.kill_node(NodeId(2)));
}

/// Pauses the leader, empties a node, and kills all nodes.
fn inject_fault_sequence(cluster: &TestCluster, load: &mut RecordedLoad) {
    let leader = cluster.find_leader();
    cluster.signal_node(leader, Signal::STOP);
    load.wait_for_commits(2000);
    cluster.signal_node(leader, Signal::CONT);
    cluster.wait_until_healthy();
    cluster.kill_node(leader);
    fs::remove_dir_all(cluster.get_data_directory(leader)).unwrap();
    cluster.restart_nodes();
    cluster.wait_until_healthy();
    (1..=3).for_each(|node| cluster.kill_node(NodeId(node)));
    cluster.restart_nodes();
}

#[test]
fn partitions_have_each_operation_once_through_a_pause_and_restarts() {
    assert_partitions_equal_the_export("", 25, inject_fault_sequence);
}

#[test]
fn partitions_of_a_read_range_have_each_operation_once_through_a_pause_and_restarts() {
    // About half of the accounts of `bench`.
    let options = "--read-accounts 1-300000000000 --namespace reader";
    assert_partitions_equal_the_export(options, 25, inject_fault_sequence);
}

#[test]
fn export_cursor_advances_in_an_idle_partition_and_rejects_another() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    let create_command = |arguments: &str| {
        let path = cluster.get_directory().join("feed.csv");
        let mut command =
            cluster.create_command(&format!("export payments --cursor cursor {arguments}"));
        command.stdout(fs::File::options().create(true).append(true).open(path).unwrap());
        command
    };
    let read_block = || {
        let text = fs::read_to_string(cluster.get_directory().join("cursor")).unwrap_or_default();
        text.lines().next().map_or(0, |line| line.parse::<u64>().unwrap())
    };
    let mut export = create_command("--follow --partition 1 --partition-count 3").spawn().unwrap();
    wait_until("the cursor passes empty blocks", || read_block() > 0);
    kill_process(Pid::from_child(&export), Signal::TERM).unwrap();
    assert!(export.wait().unwrap().success());
    for (arguments, expected) in [
        ("", "it is of partition 1 of 3, but this export has partition 0 of 1"),
        ("--partition 1 --partition-count 2", "this export has partition 1 of 2"),
        ("--partition 1 --partition-count 7", "outside the range 1 to 6"),
        ("--partition 1", "--partition-count"),
    ] {
        let output = create_command(arguments).output().unwrap();
        assert!(!output.status.success() && get_stderr(&output).contains(expected), "{output:?}");
    }
    assert!(create_command("--partition 1 --partition-count 3").status().unwrap().success());
}

#[test]
fn page_is_compressed_on_request() {
    let cluster = TestCluster::start("--nodes 1 --shards 6");
    cluster.import_accounts((0..10_000).map(|id| (id, 100)));
    let (http, path) = (HttpClient::new(&cluster, 0), "/v1/feed?limit=9000");
    let request = format!(
        "GET {path} HTTP/1.0\r\nAuthorization: Bearer {}\r\nAccept-Encoding: br, gzip\r\n\r\n",
        http.token
    );
    let mut response = Vec::new();
    http.send_bytes(&request).read_to_end(&mut response).unwrap();
    let header_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
    let (headers, body) = response.split_at(header_length);
    assert!(str::from_utf8(headers).unwrap().contains("content-encoding: gzip\r\n"));
    let json = std::io::read_to_string(flate2::read::GzDecoder::new(body)).unwrap();
    assert!(body.len() < json.len() / 4, "{} of {} bytes", body.len(), json.len());
    assert!(
        serde_json::from_str::<Value>(&json).unwrap() == http.get_path(path).expect_status(200)
    );
}
