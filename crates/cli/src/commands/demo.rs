//! `mergeledger demo`: a temporary cluster under two verified workloads.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, anyhow};
use clap::Parser;
use indicatif::HumanCount;
use mergeledger_bench::{BenchArguments, BenchReport, run_bench};
use mergeledger_client::{AuditReport, Client, ClientOptions, Profile};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::audit;
use crate::exit::{CommandResult, ExitStatus};
use crate::local_cluster::{LocalCluster, LocalLayout};
use crate::options::GlobalOptions;
use crate::output::print_result;

const ACCOUNT_COUNT: u64 = 200_000;
const PEAK_SECONDS: u64 = 10;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// Payments per second of the peak workload
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(1000..))]
    rate: u64,
}

struct DemoReport {
    payroll: BenchReport,
    peak: BenchReport,
    audit: AuditReport,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    // The handlers must exist before any node does.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let directory = tempfile::Builder::new().prefix("mergeledger-demo-").tempdir()?;
    let mut cluster = LocalCluster::open_or_create(directory.path(), &LocalLayout::default())?;
    let result = tokio::select! {
        result = run_workloads(&mut cluster, arguments.rate) => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
        _ = hangup.recv() => Err(anyhow!("the terminal closed")),
    };
    cluster.stop_nodes().await?;
    directory.close().context("cannot remove the temporary directory")?;

    let report = result?;
    let value = json!({
        "ok": report.is_ok(),
        "payroll": report.payroll,
        "peak": report.peak,
        "audit": audit::convert_to_json(&report.audit),
    });
    print_result(options, &value, &report)?;
    Ok(ExitStatus::from_success(report.is_ok()))
}

async fn run_workloads(cluster: &mut LocalCluster, rate: u64) -> anyhow::Result<DemoReport> {
    eprintln!("[1/4] Starting 3 node processes, with replication, fsync and mutual TLS");
    cluster.start_nodes(STARTUP_TIMEOUT).await?;
    let profile = cluster.load_profile()?;
    let client = Client::connect(&profile, ClientOptions::default()).await?;

    eprintln!("[2/4] Creating {} wallets, and running a payroll", HumanCount(ACCOUNT_COUNT));
    let payroll = run_workload(&profile, "--workload payroll").await?;

    eprintln!("[3/4] Sending {} payments/s for {PEAK_SECONDS} s", HumanCount(rate));
    let peak_arguments = format!("--workload peak --rate {rate} --duration {PEAK_SECONDS}s");
    let peak = run_workload(&profile, &peak_arguments).await?;

    eprintln!("[4/4] Auditing all replicas");
    Ok(DemoReport { payroll, peak, audit: client.audit().await? })
}

/// Runs what `mergeledger bench` runs for the same `arguments`.
async fn run_workload(profile: &Profile, arguments: &str) -> anyhow::Result<BenchReport> {
    #[derive(Parser)]
    struct BenchCommandLine {
        #[command(flatten)]
        arguments: BenchArguments,
    }
    let command_line = format!("bench --quiet --accounts {ACCOUNT_COUNT} {arguments}");
    let parsed = BenchCommandLine::try_parse_from(command_line.split(' '))?;
    Ok(run_bench(profile, &parsed.arguments).await?)
}

impl DemoReport {
    fn is_ok(&self) -> bool {
        self.payroll.violations + self.peak.violations == 0 && self.audit.ok
    }
}

impl fmt::Display for DemoReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payroll, peak, audit } = self;
        writeln!(
            output,
            "\nPayroll: 50,000 one-unit debits race for 30,000 units through all nodes"
        )?;
        writeln!(output, "  {}, in {} block(s)", format_outcomes(payroll), payroll.block_count)?;
        writeln!(output, "\nPeak: 80% of payments touch 300 hot accounts")?;
        writeln!(output, "  {}", format_outcomes(peak))?;
        let rate = HumanCount(peak.committed_per_second as u64);
        writeln!(output, "  {rate} committed/s, latency {}", peak.latency_ms)?;
        writeln!(output, "  longest gap between commits {:.0} ms", peak.max_commit_gap_ms)?;
        writeln!(output, "\n{}\n", audit::format_report(audit))?;
        for message in payroll.violation_messages.iter().chain(&peak.violation_messages) {
            writeln!(output, "violation: {message}")?;
        }
        output.write_str(match self.is_ok() {
            true => "Verified: each payment has one outcome, and the balances match the commits.",
            false => "Verification FAILED.",
        })
    }
}

fn format_outcomes(report: &BenchReport) -> String {
    let [committed, refused, unknown] =
        [report.committed, report.refused, report.unknown].map(HumanCount);
    format!("{committed} committed, {refused} refused, {unknown} unknown")
}
