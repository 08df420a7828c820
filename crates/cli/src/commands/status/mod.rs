//! `mergeledger status`.

mod activity;

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use mergeledger_client::Client;
use serde::Serialize;

use self::activity::Activity;
use crate::exit::{CommandResult, ExitStatus};
use crate::health::{ClusterHealth, ClusterState};
use crate::node_certificates::{CertificateWarnings, collect_certificate_warnings};
use crate::options::GlobalOptions;
use crate::output::print_result;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Arguments {
    /// Refresh every second, adding the rate, the latency and the hottest accounts
    #[arg(long)]
    watch: bool,
}

#[derive(Serialize)]
struct WatchReport<'a> {
    #[serde(flatten)]
    health: &'a ClusterHealth,
    activity: &'a Activity,
}

#[derive(Serialize)]
struct StatusReport<'a> {
    #[serde(flatten)]
    health: &'a ClusterHealth,
    #[serde(flatten)]
    certificates: CertificateWarnings,
}

impl std::fmt::Display for StatusReport<'_> {
    fn fmt(&self, output: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.certificates.fmt(output)?;
        self.health.fmt(output)
    }
}

/// Fails if the cluster is unavailable, but not if it is merely degraded.
pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let client = options.connect_client().await?;
    let (health, certificates) = tokio::join!(
        ClusterHealth::fetch_with_indexer(&client),
        collect_certificate_warnings(options, &client)
    );
    if arguments.watch {
        return watch_cluster(options, &client, health).await;
    }
    let report = StatusReport { health: &health, certificates: certificates? };
    print_result(options, &report, &report)?;
    Ok(ExitStatus::from_success(health.state != ClusterState::Unavailable))
}

async fn watch_cluster(
    options: &GlobalOptions,
    client: &Client,
    mut previous: ClusterHealth,
) -> CommandResult {
    let mut previous_time = Instant::now();
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let (health, now) = (ClusterHealth::fetch_with_indexer(client).await, Instant::now());
        let activity = Activity::measure(&previous.nodes, &health.nodes, now - previous_time);
        if !options.json {
            let separator = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "\n" };
            io::stdout().write_all(separator.as_bytes())?;
        }
        let report = WatchReport { health: &health, activity: &activity };
        print_result(options, &report, format_args!("{health}\n{activity}"))?;
        (previous, previous_time) = (health, now);
    }
}
