//! Options that every command accepts.

use std::{path::PathBuf, time::Duration};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// File with the cluster's addresses and your credentials
    #[arg(long, global = true, env = "MERGELEDGER_PROFILE", value_name = "FILE")]
    pub profile: Option<PathBuf>,

    /// How long to wait for the cluster's answer to one request
    #[arg(long, global = true, default_value = "30s", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    pub timeout: Duration,

    /// Print results and logs as JSON
    #[arg(long, global = true)]
    pub json: bool,
}
