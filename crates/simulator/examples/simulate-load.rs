//! Prints what the load model predicts for a cluster.

use std::time::Duration;

use clap::{Parser, value_parser};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_simulator::{
    CallerOptions, Hardware, LoadParameters, LoadSimulation, NodeAction, PaymentMix,
};
use mergeledger_types::NodeId;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates open-loop load on three rows of one-core nodes.
#[derive(Parser)]
struct Arguments {
    /// Offered payments per second in each step. The last value applies to all later steps, and
    /// sets the caps of contended accounts.
    #[arg(long = "rate", required = true, value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    #[arg(long, value_enum, default_value = "peak")]
    mix: PaymentMix,
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(3..))]
    node_count: u16,
    #[arg(long, default_value_t = 120, value_parser = value_parser!(u16).range(1..))]
    shard_count: u16,
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(1..))]
    client_count: u16,
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u64).range(5..=10_000))]
    block_millis: u64,
    /// Permits early cuts.
    #[arg(long, value_parser = value_parser!(u64).range(5..=10_000))]
    min_block_millis: Option<u64>,
    #[arg(long, default_value_t = RulesVersion::LATEST.0, value_parser = value_parser!(u16).range(1..=i64::from(RulesVersion::LATEST.0)))]
    rules_version: u16,
    /// One simulated payment represents this many.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u16).range(1..=1000))]
    payment_scale: u16,
    /// Gives every node the speed of the median VM.
    #[arg(long)]
    equal_speeds: bool,
    /// Takes this share of the core from one node in sixteen, in all rows.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..100))]
    steal_percent: u8,
    /// After this many steps, pauses one node of each row. No two are siblings in rows of 3 or more.
    #[arg(long, value_name = "STEP_COUNT")]
    pause_after: Option<usize>,
    /// After the first step, a second credential sends the most expensive batches without pause.
    #[arg(long)]
    greedy: bool,
    /// The duration of each reported step, in seconds.
    #[arg(long, value_delimiter = ',', default_value = "2,10", value_parser = value_parser!(u64).range(1..))]
    steps: Vec<u64>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// For example, `mergeledger_node::ingest::window=trace` logs every control period.
    #[arg(long, default_value = "off")]
    filter: String,
}

fn main() {
    let arguments = Arguments::parse();
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&arguments.filter));
    subscriber.without_time().with_ansi(false).init();
    let mut simulation = create_simulation(&arguments);
    for (index, seconds) in arguments.steps.into_iter().enumerate() {
        if let Some(&rate) = arguments.rates.get(index) {
            simulation.set_rate(rate.into());
        }
        if arguments.greedy && index == 1 {
            simulation.add_caller(&CallerOptions::create_greedy());
        }
        if arguments.pause_after == Some(index) {
            for row in 0..3 {
                let column = u32::from(arguments.node_count / 3) * (2 * row + 1) / 6;
                simulation.cluster.apply_to_node(NodeId(3 * column + row + 1), NodeAction::Pause);
            }
        }
        let mut report = simulation.run_step(Duration::from_secs(seconds));
        report.utilizations.sort_by(|left, right| right.total_cmp(left));
        let [max, median] =
            [0, report.utilizations.len() / 2].map(|rank| 100.0 * report.utilizations[rank]);
        println!("{seconds} s: the median core is {median:.0}% busy, and the busiest {max:.0}%");
        report.callers.iter().for_each(|caller| println!("  {caller}"));
    }
}

fn create_simulation(arguments: &Arguments) -> LoadSimulation {
    let rate = *arguments.rates.last().expect("--rate is required");
    let Arguments { node_count, payment_scale, seed, .. } = *arguments;
    let mut hardware = Hardware::create_unequal(node_count.into(), payment_scale.into(), seed);
    if arguments.equal_speeds {
        hardware.slowdowns.fill(1.0);
    }
    for slowdown in hardware.slowdowns.iter_mut().skip(8).step_by(16) {
        *slowdown /= 1.0 - f64::from(arguments.steal_percent) / 100.0;
    }
    let parameters = LoadParameters {
        hardware,
        shard_count: arguments.shard_count,
        block_interval: Duration::from_millis(arguments.block_millis),
        rules_version: RulesVersion(arguments.rules_version),
        contended_rate: rate.into(),
    };
    let mut simulation = LoadSimulation::new(&parameters, seed);
    if let Some(millis) = arguments.min_block_millis {
        simulation.set_min_block_interval(Duration::from_millis(millis));
    }
    let options = CallerOptions::new(arguments.mix, rate.into());
    simulation
        .add_caller(&CallerOptions { client_count: arguments.client_count.into(), ..options });
    simulation
}
