//! Runs a range of seeds, or prints the trace of one.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use mergeledger_simulator::{
    ClusterParameters, SeedClass, run_modified_seed, run_seed, run_wallet_seed, sweep_seeds,
};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a cluster under faults. One seed fixes topology, limits, workload and faults.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// Defaults to the number of cores.
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
    /// Starts no further seed after this many failures.
    #[arg(long, default_value_t = 20)]
    max_failure_count: usize,
    /// Gives every run an archive that often loses objects, and nodes that delete history early.
    #[arg(long)]
    archive_loss: bool,
    /// Runs holds, settlements and restores instead of the default workload.
    #[arg(long, conflicts_with_all = ["archive_loss", "only"])]
    wallet: bool,
    /// Skips the seeds outside this class. May be repeated.
    #[arg(long, value_name = "CLASS")]
    only: Vec<SeedClass>,
    /// Prints each passing seed whose outage exceeds this percentage of a latency limit.
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    warn_above: usize,
    /// Runs only this seed, and prints its trace.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first_seed", "seed_count"])]
    trace: Option<u64>,
    /// `info` traces faults and the nodes' logs, `debug` adds client calls, `trace` every frame.
    #[arg(long, default_value = "info", requires = "trace")]
    filter: String,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let run_seed = |seed| match arguments.archive_loss {
        _ if arguments.wallet => run_wallet_seed(seed),
        true => run_modified_seed(seed, ClusterParameters::maximize_archive_loss),
        false => run_seed(seed),
    };
    if let Some(seed) = arguments.trace {
        let subscriber =
            tracing_subscriber::fmt().with_env_filter(EnvFilter::new(arguments.filter));
        subscriber.without_time().with_ansi(false).with_target(false).init();
        let report = run_seed(seed);
        println!("{}seed {seed} passed with trace hash {:016x}", report.probes, report.trace_hash);
        return ExitCode::SUCCESS;
    }
    let thread_count = arguments.thread_count.or(std::thread::available_parallelism().ok());
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
    let start_time = Instant::now();
    let thread_count = thread_count.map_or(1, NonZeroUsize::get);
    let seeds = seeds.filter(|&seed| arguments.only.iter().all(|class| class.contains_seed(seed)));
    let report = sweep_seeds(seeds, thread_count, arguments.max_failure_count, |seed| {
        let report = run_seed(seed);
        if report.limit_usage_percent > arguments.warn_above {
            println!("seed {seed} reached {}% of a latency limit", report.limit_usage_percent);
        }
        report
    });
    print!("{}", report.probes);
    for failure in &report.failures {
        println!("seed {} failed: {}", failure.seed, failure.message);
    }
    let (passed_count, failed_count) = (report.passed_count, report.failures.len());
    println!(
        "{passed_count} seeds passed and {failed_count} failed in {:.1?}",
        start_time.elapsed()
    );
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
