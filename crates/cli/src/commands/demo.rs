//! `mergeledger demo`: a temporary cluster under three verified workloads, with one node paused
//! midway.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use indicatif::HumanCount;
use mergeledger_bench::{BenchArguments, BenchReport, run_bench};
use mergeledger_client::{AuditReport, Client, ClientOptions, Profile};
use mergeledger_types::NodeId;
use rustix::process::Signal;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::audit;
use crate::exit::{CommandResult, ExitStatus};
use crate::health::{ClusterHealth, ClusterState};
use crate::local_cluster::{LocalCluster, LocalLayout};
use crate::options::GlobalOptions;
use crate::output::{Table, print_diagnostic, print_result};

const ACCOUNT_COUNT: u64 = 200_000;
const PEAK_SECONDS: u64 = 10;
const NATIONAL_SECONDS: u64 = 6;
/// A write of `national` comes with two reads.
const PEAK_PAYMENTS_PER_NATIONAL_WRITE: u64 = 10;
const PAUSE_START_SECOND: u64 = 3;
const PAUSE_SECONDS: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// Payments per second of the peak workload
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(1000..))]
    rate: u64,
}

struct DemoReport {
    payroll: BenchReport,
    peak: BenchReport,
    national: BenchReport,
    paused_node: NodeId,
    audit: AuditReport,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    // The handlers must exist before any node does.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    let directory = tempfile::Builder::new().prefix("mergeledger-demo-").tempdir()?;
    let mut cluster =
        LocalCluster::open_or_create(directory.path(), &LocalLayout::default(), None)?;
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
        "national": report.national,
        "paused_node": report.paused_node,
        "audit": audit::convert_to_json(&report.audit),
    });
    print_result(options, &value, &report)?;
    Ok(ExitStatus::from_success(report.is_ok()))
}

async fn run_workloads(cluster: &mut LocalCluster, rate: u64) -> anyhow::Result<DemoReport> {
    print_diagnostic!("[1/5] Starting 3 node processes, with replication, fsync and mutual TLS");
    cluster.start_nodes(WAIT_TIMEOUT).await?;
    let profile = cluster.load_profile()?;
    let client = Client::connect(&profile, ClientOptions::default()).await?;

    print_diagnostic!(
        "[2/5] Creating {} wallets, and running a payroll",
        HumanCount(ACCOUNT_COUNT)
    );
    let payroll = run_workload(&profile, "--workload payroll").await?;

    print_diagnostic!("[3/5] Sending {} payments/s for {PEAK_SECONDS} s", HumanCount(rate));
    let peak_arguments = format!("--workload peak --rate {rate} --duration {PEAK_SECONDS}s");
    let pause_commit_count = count_commits(&client).await + rate * PAUSE_START_SECOND;
    let (peak, paused_node) = tokio::try_join!(
        run_workload(&profile, &peak_arguments),
        pause_leader(cluster, &client, pause_commit_count),
    )?;

    let rate = rate / PEAK_PAYMENTS_PER_NATIONAL_WRITE;
    print_diagnostic!(
        "[4/5] Sending a wallet's mix of {} writes/s for {NATIONAL_SECONDS} s",
        HumanCount(rate)
    );
    let national_arguments =
        format!("--workload national --rate {rate} --duration {NATIONAL_SECONDS}s");
    let national = run_workload(&profile, &national_arguments).await?;

    print_diagnostic!("[5/5] Auditing all replicas");
    Ok(DemoReport { payroll, peak, national, paused_node, audit: client.audit().await? })
}

/// Pauses the sequencer's leader, which is the worst case, once the cluster has committed
/// `commit_count` operations. Returns that node when it serves again.
async fn pause_leader(
    cluster: &LocalCluster,
    client: &Client,
    commit_count: u64,
) -> anyhow::Result<NodeId> {
    wait_until("the peak workload commits", async || count_commits(client).await >= commit_count)
        .await?;
    let leader = ClusterHealth::fetch(client).await.leader.unwrap_or(NodeId(1));
    cluster.signal_node(leader, Signal::STOP)?;
    print_diagnostic!("      Paused node {leader}, the sequencer's leader, with SIGSTOP");
    tokio::time::sleep(Duration::from_secs(PAUSE_SECONDS)).await;
    cluster.signal_node(leader, Signal::CONT)?;
    print_diagnostic!("      Resumed node {leader} after {PAUSE_SECONDS} s");
    let has_caught_up = async || {
        let health = ClusterHealth::fetch(client).await;
        health.state == ClusterState::Healthy && health.lagging_nodes.is_empty()
    };
    wait_until("the paused node catches up", has_caught_up).await?;
    Ok(leader)
}

async fn count_commits(client: &Client) -> u64 {
    let statuses = client.get_node_statuses().await.into_iter().flat_map(|(_, status)| status);
    statuses.map(|status| status.counters.committed_count).sum()
}

async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) -> anyhow::Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        ensure!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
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
    Ok(run_bench(profile, Default::default(), &parsed.arguments).await?)
}

impl DemoReport {
    fn is_ok(&self) -> bool {
        self.payroll.violations + self.peak.violations + self.national.violations == 0
            && self.audit.ok
    }
}

impl fmt::Display for DemoReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payroll, peak, national, paused_node, audit } = self;
        writeln!(
            output,
            "\nPayroll: 50,000 one-unit debits race for 30,000 units through all nodes"
        )?;
        writeln!(output, "  {}, in {} block(s)", format_outcomes(payroll), payroll.block_count)?;
        writeln!(output, "\nPeak: 80% of payments touch 300 hot accounts")?;
        writeln!(output, "  {}", format_outcomes(peak))?;
        let rate = HumanCount(peak.committed_per_second as u64);
        writeln!(output, "  {rate} committed/s, latency {}", peak.latency_ms)?;
        writeln!(
            output,
            "  node {paused_node} was paused for {PAUSE_SECONDS} s from about second {PAUSE_START_SECOND}; \
             the longest gap between commits was {:.0} ms",
            peak.max_commit_gap_ms
        )?;
        writeln!(output, "\n{}", create_timeline_table(peak))?;
        writeln!(output, "National: holds, captures, refunds, sweeps and daily limits")?;
        writeln!(output, "  {}", format_outcomes(national))?;
        writeln!(
            output,
            "  latency {}; {} reads\n",
            national.latency_ms,
            HumanCount(national.reads)
        )?;
        writeln!(output, "{}\n", audit::format_report(audit))?;
        for message in
            [payroll, peak, national].iter().flat_map(|report| &report.violation_messages)
        {
            writeln!(output, "violation: {message}")?;
        }
        output.write_str(match self.is_ok() {
            true => "Verified: each payment has one outcome, and the balances match the commits.",
            false => "Verification FAILED.",
        })
    }
}

fn create_timeline_table(report: &BenchReport) -> Table<3> {
    let mut table = Table::new(["SECOND", "COMMITTED", "P99 LATENCY"]);
    for entry in &report.timeline {
        let latency = format!("{:.0} ms", entry.latency_ms.p99);
        table.add_row([&entry.second, &HumanCount(entry.committed), &latency]);
    }
    table
}

fn format_outcomes(report: &BenchReport) -> String {
    let [committed, refused, unknown] =
        [report.committed, report.refused, report.unknown].map(HumanCount);
    format!("{committed} committed, {refused} refused, {unknown} unknown")
}
