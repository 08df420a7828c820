//! Callers that hold connections or memory, and blocks above the frame limit, stop nobody else.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use mergeledger_client::Profile;
use mergeledger_protocol::batch::encode_batches;
use mergeledger_protocol::client::{Rejection, Request, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, decode, encode};
use mergeledger_transport::{Connection, Endpoint, Purpose};
use mergeledger_types::{AccountId, AssetId, Body, Leg, NodeId, Operation, ShardId};
use serde_json::json;

use crate::harness::{BackgroundProcess, TIMEOUT, TestCluster, wait_until};
use crate::http_client::HttpClient;
use crate::ledger_content::LedgerContent;

const MAX_RESIDENT_KIB: u64 = 1 << 20;

/// One node under `ulimit -n 1024`.
struct LimitedNode {
    process: BackgroundProcess,
    cluster: TestCluster,
    http: HttpClient,
}

impl LimitedNode {
    fn start() -> Self {
        Self::start_with_options("")
    }

    fn start_with_options(options: &str) -> Self {
        mergeledger_server::raise_open_file_limit();
        let cluster = TestCluster::start(&format!("--nodes 1 --workers 2 {options}"));
        cluster.run_json("account create 1 --asset 1");
        cluster.kill_node(NodeId(1));
        let mut command = Command::new("sh");
        command.args(["-c", "ulimit -n 1024 && exec \"$0\" start node-1.toml"]);
        command.arg(env!("CARGO_BIN_EXE_mergeledger")).current_dir(cluster.get_directory());
        let process = BackgroundProcess::spawn(&mut command);
        cluster.wait_until_healthy();
        Self { process, http: HttpClient::new(&cluster, 0), cluster }
    }

    fn load_profile(&self, name: &str) -> Profile {
        Profile::load(self.cluster.get_directory().join(format!("{name}.toml"))).unwrap()
    }

    /// Opens connections with the credentials in the file `name`, and writes `frames` to each.
    async fn send_frames(
        &self,
        name: &str,
        purpose: Purpose,
        connection_count: usize,
        frames: &[&[u8]],
    ) -> Vec<Connection> {
        let path = self.cluster.get_directory().join(format!("{name}.toml"));
        let mut file: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
        let credentials = file.remove("credentials").unwrap().try_into().unwrap();
        let endpoint = Endpoint::new(&credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap();
        let address = &self.load_profile("admin").seed_addresses[0];
        let mut connections = Vec::new();
        for _ in 0..connection_count {
            let mut connection = endpoint.connect(address, purpose).await.unwrap();
            // The node may close the connection first.
            connection.writer.write_frames(frames).await.ok();
            connections.push(connection);
        }
        connections
    }

    #[track_caller]
    fn assert_others_are_served(&self) {
        let freeze = json!({"debits_frozen": true});
        let (http, key) = (HttpClient::new(&self.cluster, 0), rand::random::<u64>().to_string());
        http.send_request("PATCH /v1/accounts/1", Some(&key), freeze).expect_status(200);
        self.cluster.run_json("mint --to 1 --amount 1");
        let peak_kib = read_peak_resident_kib(self.process.get_id());
        assert!(peak_kib < MAX_RESIDENT_KIB, "the node used {peak_kib} KiB");
    }
}

pub fn read_peak_resident_kib(pid: impl std::fmt::Display) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn encode_requests(request: Request, request_count: usize) -> Vec<u8> {
    encode(&RequestFrame {
        requests: vec![(0, request); request_count],
        backlog_cost: 0,
        lineage: None,
    })
}

/// Returns `None` if the node has closed the connection.
async fn read_response(connection: &mut Connection) -> Option<Response> {
    let result = tokio::time::timeout(TIMEOUT, connection.reader.read_frame()).await;
    let bytes = result.expect("the node responds or closes the connection").ok()??;
    Some(decode::<ResponseFrame>(&bytes).unwrap().responses.remove(0).1)
}

#[test]
fn idle_connections_and_unfinished_headers_do_not_lock_out_callers() {
    let node = LimitedNode::start();
    let binary_address = &node.load_profile("admin").seed_addresses[0];
    let _idle: Vec<_> = (0..1100).map(|_| TcpStream::connect(binary_address).unwrap()).collect();
    let _idle: Vec<_> = (0..1100).map(|_| node.http.send_bytes("")).collect();
    node.assert_others_are_served();
    let headers = format!("GET /livez HTTP/1.1\r\nPadding: {}", "x".repeat(400_000));
    let _unfinished: Vec<_> = (0..3000).map(|_| node.http.send_bytes(&headers)).collect();
    node.assert_others_are_served();
}

#[test]
fn uploads_that_send_nothing_reserve_no_memory() {
    let node = LimitedNode::start();
    let _uploads: Vec<_> =
        (0..64).map(|_| node.http.start_upload("/v1/operations", 64 << 20)).collect();
    node.assert_others_are_served();
    node.http
        .send_request("POST /v1/operations", None, json!({"operations": []}))
        .expect_status(200);
}

/// Sends 2 GB of retries, which all have the same request number.
#[tokio::main]
async fn send_large_retries(node: &LimitedNode, content: &LedgerContent) {
    let (from, to) = (AccountId(u64::MAX), AccountId(u64::MAX - 1));
    let legs = vec![Leg { from, to, amount: 1 << 58, asset: AssetId(1) }; 16];
    let body = Body::create_transfer(legs);
    let mut stored = Vec::from_iter(content.operations.values().map(|(stored, _)| stored));
    stored.sort_by_key(|stored| stored.outcome.get_block());
    let operations =
        stored[..2000].iter().map(|it| Operation { id: it.operation.id, body: body.clone() });
    let mut batch = Vec::new();
    encode_batches(&operations.collect(), &mut batch);
    let frame = encode_requests(Request::Submit { shard: ShardId(0), batch: batch.into() }, 1);
    let mut writers = Vec::new();
    for Connection { mut reader, writer, .. } in
        node.send_frames("admin", Purpose::Client, 16, &[]).await
    {
        // A node closes a connection whose responses stay unread.
        tokio::spawn(async move { while let Ok(Some(_)) = reader.read_frame().await {} });
        writers.push(writer);
    }
    for index in 0..(2 << 30) / frame.len() {
        writers[index % 16].write_frames(&[&frame[..]]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(4)).await;
    }
}

#[test]
fn retries_of_archived_ids_take_bounded_memory_while_the_archive_hangs() {
    let node = LimitedNode::start_with_options(
        "--shards 1 --block-interval 20ms --archive archive --local-history-mib 1",
    );
    let cluster = &node.cluster;
    let get_counters = || cluster.get_node_statuses().remove(0).counters;
    cluster.run_json("bench --quiet --accounts 2000 --rate 40k --duration 4s");
    let content = LedgerContent::read(cluster);
    cluster.run_json("backup create");
    wait_until("the node has deleted history", || get_counters().deleted_history_bytes > 0);
    let mut command = Command::new("sh");
    command.args(["-c", "for path in archive/*/history/*/*; do rm $path && mkfifo $path; done"]);
    assert!(command.current_dir(cluster.get_directory()).status().unwrap().success());

    send_large_retries(&node, &content);
    assert!(get_counters().cold_id_count > 0);
    node.assert_others_are_served();
}

#[test]
fn unread_replies_are_bounded() {
    let node = LimitedNode::start();
    let body = format!(r#"{{"operations": [{}]}}"#, vec!["1"; 100_000].join(","));
    let send_batch = |_| {
        let mut stream = node.http.start_upload("/v1/operations", body.len());
        stream.write_all(body.as_bytes()).unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let _unread: Vec<_> = (0..200).map(send_batch).collect();
    node.assert_others_are_served();
}

#[test]
fn concurrent_batches_of_short_operations_are_bounded() {
    let node = LimitedNode::start();
    // The valid operation keeps the request pending until the next block.
    let prefix = format!(r#"{{"operations": [{}"#, "1,".repeat(99_999));
    let suffix = r#"{"id": "a", "type": "cancel"}]}"#;
    let start_batch = |_| node.http.start_upload("/v1/operations", prefix.len() + suffix.len());
    let mut streams: Vec<_> = (0..200).map(start_batch).collect();
    for text in [&prefix, suffix] {
        streams.iter_mut().for_each(|stream| stream.write_all(text.as_bytes()).unwrap());
    }
    streams.iter_mut().for_each(|stream| stream.read_exact(&mut [0]).unwrap());
    node.assert_others_are_served();
}

#[test]
fn idle_connections_do_not_evict_the_first_request_of_a_valid_token() {
    let node = LimitedNode::start();
    let body = r#"{"debits_frozen": true}"#;
    let mut stream = node.http.send_bytes(&format!(
        "PATCH /v1/accounts/1 HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\
         Idempotency-Key: freeze\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n",
        node.http.token,
        body.len()
    ));
    // `100 Continue` follows the token check.
    stream.read_exact(&mut [0]).unwrap();
    let _idle: Vec<_> = (0..1100).map(|_| node.http.send_bytes("")).collect();
    node.assert_others_are_served();
    stream.write_all(body.as_bytes()).unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.contains("200 OK"), "{response}");
}

#[tokio::test]
async fn unfinished_frames_of_a_revoked_certificate_are_bounded() {
    let node = LimitedNode::start();
    node.cluster.run_json("certificate revoke pay");
    let profile = node.load_profile("pay");
    let endpoint = Endpoint::new(&profile.credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap();
    // The proxy withholds the end of each frame.
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, frame) = (proxy.local_addr().unwrap().to_string(), vec![0; MAX_FRAME_BYTES]);
    let mut upstreams = Vec::new();
    for _ in 0..24 {
        let send_frame = async {
            let mut connection = endpoint.connect(&address, Purpose::Client).await.unwrap();
            connection.writer.write_frame(&frame).await.ok();
            std::future::pending().await
        };
        let forward_bytes = async {
            let (mut downstream, _) = proxy.accept().await.unwrap();
            let mut upstream =
                tokio::net::TcpStream::connect(&profile.seed_addresses[0]).await.unwrap();
            let ((reader, mut writer), (mut node_reader, mut node_writer)) =
                (downstream.split(), upstream.split());
            let mut reader = tokio::io::AsyncReadExt::take(reader, MAX_FRAME_BYTES as u64);
            tokio::select! {
                _ = tokio::io::copy(&mut reader, &mut node_writer) => {}
                _ = tokio::io::copy(&mut node_reader, &mut writer) => {}
            }
            upstream
        };
        upstreams.push(tokio::select! { upstream = send_frame => upstream, upstream = forward_bytes => upstream });
    }
    node.assert_others_are_served();
}

#[tokio::test]
async fn unread_rejections_of_a_revoked_certificate_are_bounded() {
    let node = LimitedNode::start();
    node.cluster.run_json("certificate revoke pay");
    // A request and its response take a few bytes on the wire, and far more in memory.
    let frame = encode_requests(Request::Ping, 1 << 18);
    let _unread = node.send_frames("pay", Purpose::Client, 24, &[frame.as_slice(); 16]).await;
    node.assert_others_are_served();
}

#[tokio::test]
async fn unread_responses_of_a_valid_certificate_are_bounded() {
    let node = LimitedNode::start();
    let frame = encode_requests(Request::Ping, 1 << 18);
    let _unread = node.send_frames("pay", Purpose::Client, 24, &[frame.as_slice(); 32]).await;
    node.assert_others_are_served();
}

#[tokio::test]
async fn revoked_certificate_is_rejected_and_loses_its_connections() {
    let node = LimitedNode::start();
    let frame = encode_requests(Request::Ping, 1);
    let mut connections = node.send_frames("pay", Purpose::Client, 1, &[&frame]).await;
    assert_eq!(read_response(&mut connections[0]).await, Some(Response::Pong));
    node.cluster.run_json("certificate revoke pay");
    connections.extend(node.send_frames("pay", Purpose::Client, 1, &[&frame]).await);
    let expected = Response::Rejected(Rejection::Revoked);
    assert_eq!(read_response(&mut connections[1]).await, Some(expected));
    for connection in &mut connections {
        assert_eq!(read_response(connection).await, None);
    }
}

#[tokio::test]
async fn peer_connections_of_one_certificate_are_bounded() {
    let node = LimitedNode::start();
    let _idle = node.send_frames("node-1", Purpose::Peer, 1100, &[]).await;
    node.assert_others_are_served();
}

#[tokio::test]
async fn five_hundred_clients_stay_connected() {
    let node = LimitedNode::start();
    let frame = encode_requests(Request::Ping, 1);
    for connection in &mut node.send_frames("pay", Purpose::Client, 500, &[&frame]).await {
        connection.writer.write_frame(&frame).await.unwrap();
        for _ in 0..2 {
            assert_eq!(read_response(connection).await, Some(Response::Pong));
        }
    }
}

#[tokio::test]
async fn block_above_the_frame_limit_is_exported_and_copied() {
    use mergeledger_types::{AccountId, AssetId, Body, Leg, Operation, PaymentId};

    const ROW_COUNT: u8 = 5;
    const CALL_OPERATION_COUNT: u128 = 42_000;
    let cluster = TestCluster::start("--nodes 5 --rows 5 --shards 1 --block-interval 3s");
    let create_leg = |_| {
        let [from, to] = [rand::random(), rand::random()].map(AccountId);
        Leg { from, to, amount: rand::random::<u64>() >> 1 | 1, asset: AssetId(rand::random()) }
    };
    let submit_through_row = async |row: u8| {
        let create_operation = |index| Operation {
            id: PaymentId(u128::from(row) << 64 | index),
            body: Body::create_transfer((0..16).map(create_leg)),
        };
        let operations = (0..CALL_OPERATION_COUNT).map(create_operation).collect();
        let client = cluster.connect_client_to_row(Some(row)).await;
        // This ends just after a cut, so that all rows fill the next block.
        client.submit(Operation { id: PaymentId(u128::MAX), body: Body::Cancel }).await;
        assert!(
            client
                .submit_batch(operations)
                .await
                .iter_results()
                .all(|result| result.get_outcome().is_some())
        );
    };
    futures_util::future::join_all((0..ROW_COUNT).map(submit_through_row)).await;

    cluster.kill_node(NodeId(1));
    std::fs::remove_dir_all(cluster.get_data_directory(NodeId(1))).unwrap();
    cluster.restart_nodes();
    wait_until("node 1 has the history", || {
        cluster.get_node_statuses()[0].history_bytes > MAX_FRAME_BYTES as u64
    });
    let output = cluster.run_command("export payments --format jsonl");
    assert!(output.status.success());
    let line_count = output.stdout.iter().filter(|&&byte| byte == b'\n').count() as u128;
    assert_eq!(line_count, 1 + CALL_OPERATION_COUNT * u128::from(ROW_COUNT));
}
