//! Prints what a serial ledger commits of the `national` traffic.

use std::time::{Duration, SystemTime};

use clap::{Parser, value_parser};
use mergeledger_national::{MIN_ACCOUNT_COUNT, Plan, run_serial_model};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(MIN_ACCOUNT_COUNT..))]
    accounts: u64,
    /// Writes per second.
    #[arg(long, default_value_t = 31_250, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    /// [default: random]
    #[arg(long)]
    seed: Option<u64>,
}

fn main() {
    let arguments = Arguments::parse();
    let plan = Plan {
        seed: arguments.seed.unwrap_or_else(rand::random),
        account_count: arguments.accounts,
        writes_per_second: arguments.rate.into(),
        start_time: SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970"),
        duration: Duration::from_secs(arguments.seconds.into()),
        generator_count: 12,
        lookup_factor: 1.0,
    };
    println!("seed {}\n{}", plan.seed, run_serial_model(plan, |_, _| {}));
}
