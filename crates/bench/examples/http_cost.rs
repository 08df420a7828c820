//! Measures the servers' CPU time per operation of each HTTP/2 interface, in open loops.
//! `scripts/benchmark-http.sh` prepares the cluster and runs it.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use mergeledger_bench::{ApiRequest, HttpOptions, HttpTargets, MultiplexedConnection};
use mergeledger_client::Profile;
use tokio::task::JoinSet;
use uuid::Uuid;

const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
const BATCH_LENGTH: u64 = 100;

#[derive(Parser)]
struct Arguments {
    #[arg(long, env = "MERGELEDGER_PROFILE")]
    profile: std::path::PathBuf,
    #[command(flatten)]
    http: HttpOptions,
    /// The funded accounts of asset 1 have the IDs from 1 to this.
    #[arg(long)]
    accounts: u64,
    #[arg(long)]
    gateway_pid: u32,
    #[arg(long, value_delimiter = ',')]
    node_pids: Vec<u32>,
    #[arg(long, default_value_t = 8)]
    connections: usize,
    /// Of each row.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// Multiplies every rate above 2,000 per second.
    #[arg(long, default_value_t = 1.0)]
    rate_factor: f64,
    /// Lookups and refunds need the row of batched payments before them [default: all].
    #[arg(long, value_delimiter = ',')]
    rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Row {
    RareRead,
    RareReadWithMinBlock,
    SinglePayment,
    SingleRead,
    SingleReadWithMinBlock,
    BatchedPayment,
    BatchedRead,
    BatchedLookup,
    BatchedRefund,
    BatchedHoldAndCapture,
}

impl Row {
    /// Returns the operations per second, and per request.
    fn get_load(self, rate_factor: f64) -> (f64, u64) {
        match self {
            Self::RareRead | Self::RareReadWithMinBlock => (2e3, 1),
            Self::SinglePayment | Self::SingleRead | Self::SingleReadWithMinBlock => {
                (20e3 * rate_factor, 1)
            }
            Self::BatchedPayment | Self::BatchedRead => (200e3 * rate_factor, BATCH_LENGTH),
            Self::BatchedLookup | Self::BatchedRefund | Self::BatchedHoldAndCapture => {
                (100e3 * rate_factor, BATCH_LENGTH)
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Traffic {
    account_count: u64,
    start_millis: u64,
}

impl Traffic {
    /// Returns a UUIDv7 that is unique to `row` and `index`.
    fn derive_id(self, row: Row, index: u64) -> Uuid {
        let random = xxhash_rust::xxh3::xxh3_128_with_seed(&index.to_le_bytes(), row as u64);
        let bytes = random.to_le_bytes()[..10].try_into().expect("the slice has 10 bytes");
        let millis = self.start_millis + index / 1000;
        uuid::Builder::from_unix_timestamp_millis(millis, &bytes).into_uuid()
    }

    fn draw_account(self) -> u64 {
        rand::random_range(1..=self.account_count)
    }

    fn format_payment(self, row: Row, index: u64, fields: &str) -> String {
        let (id, from) = (self.derive_id(row, index), self.draw_account());
        let to = from % self.account_count + 1;
        format!(r#"{{"id":"{id}",{fields},"from":"{from}","to":"{to}","amount":"5","asset":1}}"#)
    }

    /// Returns the requests that one caller sends in turn, for the operations from `first_index` on.
    fn create_requests(self, row: Row, first_index: u64) -> Vec<ApiRequest> {
        const TRANSFER: &str = r#""type":"transfer""#;
        const HOLD: &str = r#""type":"hold","expires_in_seconds":600"#;
        let format_list = |format_item: &dyn Fn(u64) -> String| {
            Vec::from_iter((first_index..first_index + BATCH_LENGTH).map(format_item)).join(",")
        };
        let create_batch = |format_item: &dyn Fn(u64) -> String| {
            let body = format!(r#"{{"operations":[{}]}}"#, format_list(format_item));
            ApiRequest::from_body("/v1/operations", body)
        };
        let create_lookup = |path, format_item: &dyn Fn(u64) -> String| {
            let body = format!(r#"{{"min_block":1,"ids":[{}]}}"#, format_list(format_item));
            ApiRequest::from_body(path, body)
        };
        let create_read =
            |query| ApiRequest::from_path(format!("/v1/accounts/{}{query}", self.draw_account()));
        let get_payment_id = |index| self.derive_id(Row::BatchedPayment, index);
        vec![match row {
            Row::RareRead | Row::SingleRead => create_read(""),
            Row::RareReadWithMinBlock | Row::SingleReadWithMinBlock => create_read("?min_block=1"),
            Row::SinglePayment => ApiRequest::from_body(
                "/v1/payments",
                self.format_payment(row, first_index, TRANSFER),
            ),
            Row::BatchedPayment => create_batch(&|index| self.format_payment(row, index, TRANSFER)),
            Row::BatchedRead => {
                create_lookup("/v1/accounts/lookup", &|_| format!(r#""{}""#, self.draw_account()))
            }
            Row::BatchedLookup => create_lookup("/v1/payments/lookup", &|index| {
                format!(r#""{}""#, get_payment_id(index))
            }),
            Row::BatchedRefund => create_batch(&|index| {
                format!(r#"{{"type":"refund","key":"r","payment_id":"{}"}}"#, get_payment_id(index))
            }),
            Row::BatchedHoldAndCapture => {
                let format_capture = |index| {
                    let id = self.derive_id(row, index);
                    format!(r#"{{"type":"capture","key":"c","hold_id":"{id}"}}"#)
                };
                let holds = create_batch(&|index| self.format_payment(row, index, HOLD));
                return vec![holds, create_batch(&format_capture)];
            }
        }]
    }
}

/// Panics unless every operation has committed, and every read has found its item.
async fn send_requests(connection: &MultiplexedConnection, requests: Vec<ApiRequest>) {
    for request in requests {
        let response = connection.send_request(&request).await.expect("a request timed out");
        let body = str::from_utf8(response.body()).expect("a response is UTF-8");
        let has_failure = [r#""refused""#, r#""invalid""#, r#""unknown""#, r#""missing":[""#]
            .iter()
            .any(|text| body.contains(text));
        assert!(response.status().is_success() && !has_failure, "{}: {body}", request.path);
    }
}

/// Returns the sorted latencies from each request's scheduled time.
async fn run_row(
    row: Row,
    arguments: &Arguments,
    traffic: Traffic,
    connections: &[Arc<MultiplexedConnection>],
) -> Vec<Duration> {
    let (rate, batch_length) = row.get_load(arguments.rate_factor);
    let request_rate = rate / batch_length as f64;
    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    for index in 0..(request_rate * arguments.seconds as f64) as u64 {
        let time = start_time + Duration::from_secs_f64(index as f64 / request_rate);
        if time > Instant::now() {
            tokio::time::sleep_until(time.into()).await;
        }
        let connection = connections[index as usize % connections.len()].clone();
        tasks.spawn(async move {
            send_requests(&connection, traffic.create_requests(row, index * batch_length)).await;
            time.elapsed()
        });
    }
    let mut latencies = tasks.join_all().await;
    latencies.sort_unstable();
    latencies
}

/// Returns the CPU seconds of the gateway, and of all nodes.
fn read_cpu_seconds(arguments: &Arguments) -> [f64; 2] {
    let read_seconds = |pid: &u32| {
        let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).expect("the process runs");
        let fields = text.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks = fields.skip(11).take(2).map(|it| it.parse::<f64>().expect("it is a number"));
        ticks.sum::<f64>() / CLOCK_TICKS_PER_SECOND
    };
    [read_seconds(&arguments.gateway_pid), arguments.node_pids.iter().map(read_seconds).sum()]
}

/// Returns the elapsed seconds, and the CPU seconds of the gateway and of all nodes.
async fn measure_task<T>(arguments: &Arguments, task: impl Future<Output = T>) -> (T, [f64; 3]) {
    let (start_time, before) = (Instant::now(), read_cpu_seconds(arguments));
    let output = task.await;
    let after = read_cpu_seconds(arguments);
    (output, [start_time.elapsed().as_secs_f64(), after[0] - before[0], after[1] - before[1]])
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let credentials = Profile::load(&arguments.profile)?.credentials;
    let targets = Arc::new(HttpTargets::new(&arguments.http, &credentials)?);
    let start_millis = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let traffic = Traffic { account_count: arguments.accounts, start_millis };
    let open_connection = async |index| {
        let connection = MultiplexedConnection::open(targets.clone(), index).await?;
        send_requests(&connection, traffic.create_requests(Row::RareReadWithMinBlock, 0)).await;
        Ok::<_, mergeledger_bench::BenchError>(Arc::new(connection))
    };
    let connections = stream::iter(0..arguments.connections).map(open_connection);
    let connections: Vec<_> = connections.buffer_unordered(256).try_collect().await?;

    let idle_time = tokio::time::sleep(Duration::from_secs(arguments.seconds));
    let ((), [seconds, _, node_seconds]) = measure_task(&arguments, idle_time).await;
    let idle_cores = node_seconds / seconds;
    println!("The idle nodes use {idle_cores:.2} cores, which the table excludes.");
    println!("row                       per s  p50 ms  p99 ms  gateway us  nodes us  node cores");
    let all_rows = <Row as clap::ValueEnum>::value_variants();
    for &row in if arguments.rows.is_empty() { all_rows } else { &arguments.rows } {
        let (latencies, [seconds, gateway_seconds, node_seconds]) =
            measure_task(&arguments, run_row(row, &arguments, traffic, &connections)).await;
        let (rate, batch_length) = row.get_load(arguments.rate_factor);
        let node_seconds = node_seconds - idle_cores * seconds;
        let million_count = latencies.len() as f64 * batch_length as f64 / 1e6;
        let [p50, p99] =
            [50, 99].map(|it| latencies[latencies.len() * it / 100].as_secs_f64() * 1e3);
        println!(
            "{:<23}{rate:>8}{p50:>8.1}{p99:>8.1}{:>12.2}{:>10.2}{:>12.2}",
            format!("{row:?}"),
            gateway_seconds / million_count,
            node_seconds / million_count,
            node_seconds / seconds,
        );
    }
    Ok(())
}
