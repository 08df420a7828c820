//! The command line of `bench`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, thread};

use serde::{Deserialize, Serialize};

use crate::BenchError;
use crate::accounts::{MAX_WALLET_COUNT, MIN_WALLET_COUNT};

/// The default thread count leaves each thread about half of its core, to catch up after a stall.
const RATE_PER_THREAD: u64 = 1_500_000;
const MAX_DEFAULT_CLOSED_LOOP_THREAD_COUNT: usize = 6;

#[derive(Clone, Debug, clap::Args)]
pub struct BenchArguments {
    #[command(flatten)]
    pub workload: WorkloadOptions,
    /// Payments per second over all generators (such as 50k or 2.5M), or `max` for a closed loop.
    /// A comma-separated list runs one step per rate, with one verification at the end.
    #[arg(long, default_value = "100k", value_delimiter = ',', value_parser = parse_rate)]
    pub rate: Vec<Rate>,
    /// Measured time of each step.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Time before each step whose payments are verified, but appear only in the timeline.
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub warmup: Duration,
    /// Seed of the payments' accounts and amounts [default: random].
    #[arg(long)]
    pub seed: Option<u64>,
    /// Threads of this generator, each with one client on one row [default: from the rate].
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Record this generator's history for `check`, at about 250 bytes per payment and account.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// This generator's index. Generator 0 starts the steps and prints the merged report.
    #[arg(long, default_value_t = 0)]
    pub generator_index: usize,
    /// Number of generator processes. Start them all with otherwise equal arguments.
    #[arg(long, default_value = "1")]
    pub generator_count: NonZeroUsize,
    /// Print no progress to stderr.
    #[arg(long)]
    pub quiet: bool,
}

/// Everything that determines the shape of the traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
pub struct WorkloadOptions {
    #[arg(long = "workload", value_enum, default_value_t = Workload::Peak)]
    pub name: Workload,
    /// Number of wallets (such as 4M or 40000000). Missing ones are created and funded.
    #[arg(long, default_value = "1M", value_parser = parse_wallet_count)]
    pub accounts: u64,
    /// Percentage of UUIDv4 payment IDs [default: 100 for random-ids, otherwise 0].
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub random_id_percent: Option<u8>,
    /// Choose 90% of the payment IDs so that they execute on one node of each row.
    #[arg(long)]
    pub skewed_ids: bool,
    /// For payroll: limit the source by a per-block cap instead of its floor.
    #[arg(long)]
    pub payroll_cap: bool,
    /// For single-hot: debit more than is credited, so that the account runs dry in every block.
    #[arg(long)]
    pub run_dry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// 80% of payments touch one of 300 hot accounts.
    Peak,
    /// No hot accounts.
    Uniform,
    /// Every payment debits or credits one account.
    SingleHot,
    /// 50,000 one-unit debits on 30,000 units in one block. Ignores the rate and the duration.
    Payroll,
    /// Peak with 1 to 4 legs, 5% duplicates, and limits at 0.9 times the demand.
    Contended,
    /// Peak with UUIDv4 payment IDs.
    RandomIds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rate {
    PerSecond(u64),
    Max,
}

impl BenchArguments {
    pub(crate) fn validate(&self) -> Result<(), BenchError> {
        let Self { workload, generator_index, generator_count, .. } = self;
        let message = if *generator_index >= generator_count.get() {
            format!("--generator-index must be below {generator_count}, got {generator_index}")
        } else if self.duration.is_zero() || self.rate.is_empty() {
            "--duration and --rate must be positive".to_owned()
        } else if workload.payroll_cap && workload.name != Workload::Payroll {
            format!("--payroll-cap needs --workload payroll, got {}", workload.name)
        } else if workload.run_dry && workload.name != Workload::SingleHot {
            format!("--run-dry needs --workload single-hot, got {}", workload.name)
        } else if workload.name == Workload::Payroll && generator_count.get() > 1 {
            format!("--workload payroll needs --generator-count 1, got {generator_count}")
        } else {
            return Ok(());
        };
        Err(BenchError::Usage(message))
    }

    /// Every client costs its row's nodes CPU, so this is the lowest count that suffices and, as
    /// far as `core_count` allows, gives each row the same number of clients.
    pub(crate) fn choose_thread_count(&self, row_count: usize) -> usize {
        if let Some(thread_count) = self.threads {
            return thread_count.get();
        }
        if self.workload.name == Workload::Payroll {
            return row_count;
        }
        let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let generator_count = self.generator_count.get();
        let get_required_count = |rate: &Rate| match *rate {
            Rate::PerSecond(rate) => {
                rate.div_ceil(RATE_PER_THREAD * generator_count as u64) as usize
            }
            Rate::Max => MAX_DEFAULT_CLOSED_LOOP_THREAD_COUNT,
        };
        let required_count = self.rate.iter().map(get_required_count).max().unwrap_or(1);
        let is_balanced = |count: &usize| (count * generator_count).is_multiple_of(row_count);
        (required_count..=core_count).find(is_balanced).unwrap_or(required_count.min(core_count))
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no workload is hidden");
        formatter.pad(value.get_name())
    }
}

fn parse_rate(text: &str) -> Result<Rate, String> {
    if text == "max" { Ok(Rate::Max) } else { parse_count(text).map(Rate::PerSecond) }
}

fn parse_wallet_count(text: &str) -> Result<u64, String> {
    let count = parse_count(text)?;
    if (MIN_WALLET_COUNT..=MAX_WALLET_COUNT).contains(&count) {
        Ok(count)
    } else {
        Err(format!("must be between {MIN_WALLET_COUNT} and {MAX_WALLET_COUNT}, got {count}"))
    }
}

fn parse_count(text: &str) -> Result<u64, String> {
    let multiplier = match text.chars().last() {
        Some('k' | 'K') => 1e3,
        Some('m' | 'M') => 1e6,
        _ => 1.0,
    };
    let digits = &text[..text.len() - usize::from(multiplier > 1.0)];
    match digits.replace('_', "").parse::<f64>().map(|number| number * multiplier) {
        Ok(count) if (1.0..=1e12).contains(&count) => Ok(count.round() as u64),
        _ => Err(format!("expected a positive count such as 5000, 50k or 2.5M, got {text:?}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_counts_with_and_without_a_suffix() {
        let cases = [
            ("40000000", 40_000_000),
            ("4M", 4_000_000),
            ("2.3m", 2_300_000),
            ("50k", 50_000),
            ("1_000", 1000),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_count(text), Ok(expected));
        }
        for text in ["", "M", "0", "-5", "nan", "inf", "4G", "5é"] {
            assert!(parse_count(text).is_err(), "{text}");
        }
    }
}
