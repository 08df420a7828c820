//! Measures the client's CPU time per payment and per read, TLS and system calls included.
//!
//! The client runs on one thread. A node on another thread commits every batch at the next block
//! boundary without executing it. Linux only, because it reads the thread's CPU time from `/proc`.
//!
//! `cargo run --release -p mergeledger-client --example client_cpu`
//!
//! With the argument `threads`, it measures the rate at which several threads pay through one client.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use mergeledger_client::{
    Client, ClientOptions, ClusterConfig, Consistency, NodeRecord, NodeStatus, Profile,
    generate_payment_id,
};
use mergeledger_protocol::client::{Answer, Query, Request, RequestFrame, Response, ResponseFrame};
use mergeledger_protocol::{MAX_FRAME_BYTES, PROTOCOL_VERSIONS, decode, encode};
use mergeledger_transport::{CertificateAuthority, Connection, Endpoint};
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, ClusterId, Leg, Limits, NodeId, OperationTable,
    PaymentId, Principal, Role, ShardCount,
};
use tokio::task::JoinSet;
use tokio::time::interval;

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
const BLOCK: BlockNumber = BlockNumber(1);
const RUN_MILLIS: u64 = 3000;

/// The allocator of the `mergeledger` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    if std::env::args().any(|argument| argument == "threads") {
        measure_thread_counts();
    } else {
        measure_cpu_times();
    }
}

#[tokio::main]
async fn measure_thread_counts() {
    let (profile, duration) = (start_node(), Duration::from_millis(RUN_MILLIS));
    let options = ClientOptions { max_pending_count: 1 << 28, ..Default::default() };
    for call_size in [1, 1000] {
        for thread_count in [1, 2, 4, 8] {
            let client = Client::connect(&profile, options.clone()).await.unwrap();
            let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
            for _ in 0..thread_count {
                let (client, runtime) = (client.clone(), tokio::runtime::Handle::current());
                let payments = submit_until(client, call_size, start_time + duration);
                tasks.spawn_blocking(move || runtime.block_on(payments));
            }
            let payment_count: u64 = tasks.join_all().await.into_iter().sum();
            let rate = payment_count as f64 / start_time.elapsed().as_secs_f64() / 1e6;
            println!("{thread_count} threads, {call_size:>4} per call: {rate:.2}M payments/s");
        }
    }
}

/// Returns the number of committed payments. Each gets its ID from `generate_payment_id`.
async fn submit_until(client: Client, call_size: u64, end_time: Instant) -> u64 {
    let (mut streams, mut committed_count) = (VecDeque::new(), 0);
    let leg = Leg { from: AccountId(7), to: AccountId(8), amount: 500, asset: AssetId(1) };
    loop {
        let now = Instant::now();
        if now < end_time {
            let mut operations = OperationTable::default();
            operations.extend_plain_transfers((0..call_size).map(|_| (generate_payment_id(), leg)));
            streams.push_back((now, client.submit_streaming(operations)));
        } else if streams.is_empty() {
            return committed_count;
        }
        let is_due = |entry: &mut (Instant, _)| now >= end_time.min(entry.0 + 2 * BLOCK_INTERVAL);
        while let Some((_, mut stream)) = streams.pop_front_if(is_due) {
            while let Some(results) = stream.next_results().await {
                assert!(results.iter().all(|(_, result)| result.get_outcome().is_some()));
                committed_count += results.len() as u64;
            }
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn measure_cpu_times() {
    let client = Client::connect(&start_node(), ClientOptions::default()).await.unwrap();
    // The first run includes page faults, and the "baseline" runs show this program's own share.
    for (call_count, call_size) in [(1, 2000), (1, 2000), (1, 500), (100, 1)] {
        measure_calls(&client, "payment", call_count, call_size, submit_payments).await;
        measure_calls(&client, "baseline", call_count, call_size, discard_payments).await;
    }
    for (call_count, call_size) in [(1, 100), (100, 1)] {
        measure_calls(&client, "read", call_count, call_size, read_accounts).await;
    }
}

/// Spawns `call_count` calls of `call_size` items every millisecond.
async fn measure_calls<F>(
    client: &Client,
    name: &str,
    call_count: u64,
    call_size: u64,
    make_call: fn(Client, u64, u64) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let (start_nanos, start_frame_count) =
        (read_thread_cpu_nanos(), client.get_statistics().frame_count);
    let (mut ticks, mut calls) = (interval(Duration::from_millis(1)), JoinSet::new());
    for tick in 0..RUN_MILLIS {
        ticks.tick().await;
        for call_index in tick * call_count..(tick + 1) * call_count {
            calls.spawn(make_call(client.clone(), call_index * call_size, call_size));
        }
        while let Some(result) = calls.try_join_next() {
            result.unwrap();
        }
    }
    calls.join_all().await;
    let nanos = (read_thread_cpu_nanos() - start_nanos) / (RUN_MILLIS * call_count * call_size);
    let frame_rate = (client.get_statistics().frame_count - start_frame_count) * 1000 / RUN_MILLIS;
    let rate = call_count * call_size * 1000;
    println!(
        "{name:<8} {rate:>7}/s, {call_size:>4} per call: {nanos:>4} ns, {frame_rate} frames/s"
    );
}

fn create_payments(first_number: u64, payment_count: u64) -> OperationTable {
    let mut operations = OperationTable::default();
    operations.reserve_rows(payment_count as usize);
    for number in first_number..first_number + payment_count {
        let bits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let leg = Leg {
            from: AccountId(1000 + (bits >> 39)),
            to: AccountId(bits >> 56),
            amount: 1 + (bits >> 50),
            asset: AssetId(1),
        };
        operations.push_plain_transfer(PaymentId(u128::from(number) << 64 | u128::from(bits)), leg);
    }
    operations
}

async fn discard_payments(_: Client, first_number: u64, payment_count: u64) {
    std::hint::black_box(create_payments(first_number, payment_count));
}

async fn submit_payments(client: Client, first_number: u64, payment_count: u64) {
    let mut stream = client.submit_streaming(create_payments(first_number, payment_count));
    while let Some(results) = stream.next_results().await {
        assert!(results.iter().all(|(_, result)| result.get_outcome().is_some()));
    }
}

async fn read_accounts(client: Client, first_number: u64, account_count: u64) {
    let ids: Vec<_> = (first_number..first_number + account_count).map(AccountId).collect();
    client.read_accounts_independently(&ids, Consistency::Session).await.unwrap();
}

fn read_thread_cpu_nanos() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

fn start_node() -> Profile {
    let authority = CertificateAuthority::generate(ClusterId(1)).unwrap();
    let credentials = authority.issue_credentials(&Principal::Node(NodeId(1))).unwrap();
    let endpoint = Endpoint::new(&credentials, PROTOCOL_VERSIONS, MAX_FRAME_BYTES).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let record =
        NodeRecord { id: NodeId(1), row: 0, address: address.clone(), accepts_replicas: true };
    let config = ClusterConfig::new(ClusterId(1), vec![record], 1, ShardCount(120), BLOCK_INTERVAL);
    std::thread::spawn(move || run_node(listener, endpoint, config));
    let principal = Principal::Client { name: "benchmark".into(), role: Role::Pay };
    Profile {
        lineage: None,
        region: None,
        seed_addresses: vec![address],
        credentials: authority.issue_credentials(&principal).unwrap(),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_node(listener: std::net::TcpListener, endpoint: Endpoint, config: ClusterConfig) {
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    loop {
        let connection = endpoint.accept(listener.accept().await.unwrap().0).await.unwrap();
        tokio::spawn(serve_connection(connection, config.clone()));
    }
}

async fn serve_connection(mut connection: Connection, config: ClusterConfig) {
    let (mut blocks, mut executed) = (interval(BLOCK_INTERVAL), Vec::new());
    loop {
        let responses: Vec<_> = tokio::select! {
            _ = blocks.tick() => std::mem::take(&mut executed),
            result = connection.reader.read_frame() => {
                let Ok(Some(bytes)) = result else { return };
                let requests = decode::<RequestFrame>(&bytes).unwrap().requests.into_iter();
                let answer = |(id, request)| (id, create_response(request, &config));
                let mut responses: Vec<_> = requests.map(answer).collect();
                let is_executed = |entry: &mut _| matches!(entry, (_, Response::Executed { .. }));
                executed.extend(responses.extract_if(.., is_executed));
                responses
            }
        };
        if !responses.is_empty() {
            let frame = ResponseFrame { responses, credit: Some(1 << 40), ..Default::default() };
            _ = connection.writer.write_frame(&encode(&frame)).await;
        }
    }
}

fn create_response(request: Request, config: &ClusterConfig) -> Response {
    match request {
        Request::Submit { .. } => Response::Executed { block: BLOCK, exceptions: Vec::new() },
        Request::Query { query: Query::ReadAccounts(ids), .. } => {
            let read = |id| {
                Some(Account {
                    id,
                    asset: AssetId(1),
                    balance: 5000,
                    limits: Limits::default(),
                    reference: 0,
                    held: 0,
                    period_usage: Default::default(),
                })
            };
            Response::Answer {
                block: BLOCK,
                answer: Answer::Accounts(ids.into_iter().map(read).collect()),
            }
        }
        Request::Ping => Response::Pong,
        Request::GetConfig => Response::Config(Box::new(config.clone())),
        Request::GetStatus => {
            Response::Status(Box::new(NodeStatus { is_serving: true, ..Default::default() }))
        }
        request => unreachable!("the benchmark does not send {request:?}"),
    }
}
