//! Measures the history store as a node uses it: per shard and block, a duplicate check, an append
//! and any due maintenance, all on one thread. Every duplicate check is verified.
//!
//! `cargo run --release -p mergeledger-storage --example history_benchmark -- --help`

#![expect(clippy::disallowed_types, reason = "a benchmark reads the clock")]

mod engine;
mod workload;

use std::io::Read;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use mergeledger_types::BlockNumber;
use rustix::time::{ClockId, clock_gettime};

use crate::engine::{Engine, EngineKind};
use crate::workload::{Workload, WorkloadArguments};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[arg(long, value_enum, default_value = "store")]
    engine: EngineKind,
    #[arg(long, default_value_t = 24)]
    shard_count: usize,
    /// The size of history at the end, over all shards.
    #[arg(long, default_value_t = 50_000_000)]
    payment_count: u64,
    /// The number of equal intervals that are reported.
    #[arg(long, default_value_t = 10)]
    interval_count: u64,
    /// The newest blocks that the writer's search (`find`) leaves to the replicas' (`window`).
    #[arg(long, default_value_t = 0)]
    lag_block_count: u64,
    /// As `history_cache_mib`.
    #[arg(long, default_value_t = 512)]
    cache_mib: usize,
    /// The data is written to a temporary directory inside this one.
    #[arg(long, default_value = ".")]
    parent_directory: PathBuf,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    cpu_time: Duration,
    wall_time: Duration,
    read_count: u64,
}

impl Cost {
    /// CPU time includes the kernel's and that of any background thread.
    fn measure_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
        let initial_read_count = count_read_calls();
        let (cpu_start, wall_start) = (get_cpu_time(), Instant::now());
        let result = call();
        self.cpu_time += get_cpu_time() - cpu_start;
        self.wall_time += wall_start.elapsed();
        // The earlier count took one call itself.
        self.read_count += (count_read_calls() - initial_read_count).saturating_sub(1);
        result
    }
}

/// Returns 0 if the kernel does not report it.
fn count_read_calls() -> u64 {
    let read_count = || {
        let mut buffer = [0; 512];
        let length = std::fs::File::open("/proc/self/io").ok()?.read(&mut buffer).ok()?;
        let mut lines = str::from_utf8(&buffer[..length]).ok()?.lines();
        lines.find_map(|line| line.strip_prefix("syscr: "))?.parse().ok()
    };
    read_count().unwrap_or(0)
}

fn read_resident_mib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find(|line| line.starts_with("VmRSS:"))?;
    Some(line.split_whitespace().nth(1)?.parse::<u64>().ok()? / 1024)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.parent_directory)?;
    let mut engine = arguments.engine.open_engine(
        directory.path(),
        arguments.shard_count,
        arguments.cache_mib << 20,
    )?;
    let mut workload = Workload::new(arguments.workload, arguments.shard_count);
    let block_payment_count =
        (arguments.shard_count * arguments.workload.block_operation_count) as u64;
    let interval_block_count =
        arguments.payment_count.div_ceil(block_payment_count * arguments.interval_count);

    println!("Times are ns per payment in the interval; all but the `wall` columns are CPU time.");
    println!(
        "history_M   find window append maintain  total   wall find_wall find_reads  bytes/payment  resident_MiB"
    );
    let mut last_block = BlockNumber(0);
    for _ in 0..arguments.interval_count {
        let mut costs = [Cost::default(); 4];
        for _ in 0..interval_block_count {
            last_block = last_block + 1;
            for shard in 0..arguments.shard_count {
                run_block(
                    &mut *engine,
                    &mut workload,
                    shard,
                    last_block,
                    arguments.lag_block_count,
                    &mut costs,
                )?;
            }
        }
        let convert = |time: Duration| {
            time.as_nanos() as f64 / (interval_block_count * block_payment_count) as f64
        };
        let [find, window, append, maintain] = costs.map(|cost| convert(cost.cpu_time));
        let payment_count = (last_block.0 * block_payment_count) as f64;
        println!(
            "{:9.1} {find:6.1} {window:6.1} {append:6.1} {maintain:8.1} {:6.1} {:6.1} {:9.1} {:10.4} {:14.1} {:13}",
            payment_count / 1e6,
            find + window + append + maintain,
            convert(costs.iter().map(|cost| cost.wall_time).sum()),
            convert(costs[0].wall_time),
            costs[0].read_count as f64 / (interval_block_count * block_payment_count) as f64,
            engine.get_history_bytes() as f64 / payment_count,
            read_resident_mib().unwrap_or(0),
        );
    }
    engine.measure_reads(workload.get_sampled_ids(), last_block)
}

fn run_block(
    engine: &mut dyn Engine,
    workload: &mut Workload,
    shard: usize,
    block: BlockNumber,
    lag_block_count: u64,
    [find_cost, window_cost, append_cost, maintenance_cost]: &mut [Cost; 4],
) -> Result<()> {
    let (decided, ids) = workload.generate_block(shard, block);
    let checked_block = block.saturating_sub(1 + lag_block_count);
    let window = checked_block + 1..=block.saturating_sub(1);
    let hit_count = find_cost.measure_call(|| engine.count_hits(shard, &ids, checked_block))?
        + window_cost.measure_call(|| engine.count_window_hits(shard, &ids, window))?;
    let expected_count = ids.len() - decided.operations.len();
    ensure!(
        hit_count == expected_count,
        "block {block} has {hit_count} hits, expected {expected_count}"
    );
    append_cost.measure_call(|| engine.append_block(shard, decided))?;
    maintenance_cost.measure_call(|| engine.run_maintenance(shard, block.saturating_sub(2)))
}
