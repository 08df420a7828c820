//! The command line of `bench`.

use std::fmt;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use hyper::Uri;
use mergeledger_national::MIN_ACCOUNT_COUNT;
use serde::{Deserialize, Serialize};

use crate::BenchError;
use crate::accounts::{MAX_WALLET_COUNT, MIN_WALLET_COUNT};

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
    /// Independent clients over all generators, or connections with --http-url [default: 12, one
    /// per thread with --threads, or 2000 connections].
    #[arg(long, visible_alias = "connections")]
    pub clients: Option<NonZeroUsize>,
    #[command(flatten)]
    pub http: HttpOptions,
    /// Beside each step, send batches of 100,000 payments of 16 legs without pause with this
    /// profile, on separate accounts. Give it to one generator only.
    #[arg(long, value_name = "FILE", conflicts_with = "history")]
    pub greedy_profile: Option<PathBuf>,
    /// Batches that the caller of --greedy-profile keeps in flight.
    #[arg(long, value_name = "COUNT", default_value = "8", requires = "greedy_profile")]
    pub greedy_batches: NonZeroUsize,
    /// Threads of this generator [default: from the rate and the clients].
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

#[derive(Clone, Debug, clap::Args)]
pub struct HttpOptions {
    /// Send the payments and reads over HTTP, to these comma-separated nodes or gateways. The set-up
    /// and the verification still use the profile. national sends half of its traffic there, from
    /// 500 HTTP/2 callers.
    #[arg(long, value_name = "URL", value_delimiter = ',', value_parser = parse_url, requires = "token")]
    pub http_url: Vec<Uri>,
    /// Bearer token for --http-url. national needs the admin role, contended mint, and the others pay.
    #[arg(long, env = "MERGELEDGER_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Payments per HTTP request, except in national. A smaller batch is sent after a tenth of the
    /// block interval.
    #[arg(long, value_name = "COUNT", default_value = "300", requires = "http_url",
        value_parser = clap::value_parser!(u64).range(1..=20_000))]
    pub batch_size: u64,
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
    /// For pools: a pool's debits per block, as a multiple of its funds [default: 10].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub turnover: Option<u32>,
    /// For national: a multiple of its 0.5 lookups per write [default: 1].
    #[arg(long, value_name = "FACTOR", value_parser = clap::value_parser!(u32).range(..=1000))]
    pub lookup_factor: Option<u32>,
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
    /// Peak whose rate doubles for 250 ms every 4 s and whose hot accounts change every 3 s, with 5%
    /// repeats of IDs of any age.
    Bursts,
    /// Peak in which a merchant pays a fee within each payment, and is swept to zero every 3 s.
    Checkout,
    /// Half of the payments enter, leave or connect 20 pools that have a floor and a ceiling.
    Pools,
    /// A national wallet's holds, captures, refunds, sweeps, daily limits, keys and reads, on new
    /// accounts. The rate counts writes.
    National,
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
        } else if workload.turnover.is_some() && workload.name != Workload::Pools {
            format!("--turnover needs --workload pools, got {}", workload.name)
        } else if workload.lookup_factor.is_some() && workload.name != Workload::National {
            format!("--lookup-factor needs --workload national, got {}", workload.name)
        } else if let Some(problem) = self.find_national_problem() {
            format!("--workload national {problem}")
        } else if let Some(client_count) = self.clients.filter(|count| count < generator_count) {
            format!(
                "--clients must be at least --generator-count {generator_count}, got {client_count}"
            )
        } else if workload.name == Workload::Payroll && generator_count.get() > 1 {
            format!("--workload payroll needs --generator-count 1, got {generator_count}")
        } else {
            return Ok(());
        };
        Err(BenchError::Usage(message))
    }

    pub(crate) fn has_national_http_callers(&self) -> bool {
        self.workload.name == Workload::National && !self.http.http_url.is_empty()
    }

    /// Returns the options without URLs unless the workers' own clients are HTTP connections.
    pub(crate) fn get_worker_http_options(&self) -> HttpOptions {
        match self.has_national_http_callers() {
            true => HttpOptions { http_url: Vec::new(), ..self.http.clone() },
            false => self.http.clone(),
        }
    }

    fn find_national_problem(&self) -> Option<String> {
        let Self { workload, .. } = self;
        let unsupported_options = [
            ("--history", self.history.is_some()),
            ("--greedy-profile", self.greedy_profile.is_some()),
            ("--random-id-percent", workload.random_id_percent.is_some()),
            ("--skewed-ids", workload.skewed_ids),
        ];
        if workload.name != Workload::National {
            None
        } else if workload.accounts < MIN_ACCOUNT_COUNT {
            Some(format!(
                "needs at least {MIN_ACCOUNT_COUNT} --accounts, got {}",
                workload.accounts
            ))
        } else if !matches!(self.rate[..], [Rate::PerSecond(_)]) {
            Some("needs one number as its --rate".to_owned())
        } else {
            let option = unsupported_options.into_iter().find(|option| option.1)?;
            Some(format!("does not take {}", option.0))
        }
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no workload is hidden");
        formatter.pad(value.get_name())
    }
}

fn parse_url(text: &str) -> Result<Uri, String> {
    let is_origin =
        |url: &Uri| matches!(url.scheme_str(), Some("http" | "https")) && url.path() == "/";
    let url = text.parse().ok().filter(is_origin);
    url.ok_or_else(|| format!("expected a URL such as https://ledger-1:7401, got {text:?}"))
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
