//! `mergeledger local`.

use std::{path::PathBuf, time::Duration};

use serde_json::json;

use crate::deployment::{RestoreOptions, describe_origin};
use crate::exit::{CommandResult, ExitStatus};
use crate::local_cluster::{LocalCluster, LocalLayout, Manifest};
use crate::options::GlobalOptions;
use crate::output::{Table, create_progress_bar, print_result};

#[derive(clap::Subcommand)]
#[expect(clippy::large_enum_variant, reason = "parsed once")]
pub enum Arguments {
    /// Create a cluster on loopback, or restart its nodes that are down, and wait until it serves
    Start {
        /// Holds the cluster's data, logs, profiles and cluster.json
        #[arg(long, value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        layout: LocalLayout,
        #[command(flatten)]
        restore: Box<RestoreOptions>,
        /// Also run an indexer on SQLite, for statements; later starts keep it
        #[arg(long)]
        indexer: bool,
        /// How long to wait until all nodes serve
        #[arg(long, value_name = "DURATION", default_value = "2m")]
        #[arg(value_parser = humantime::parse_duration)]
        startup_timeout: Duration,
    },
    /// Stop the cluster's node processes, and keep their data
    Stop {
        #[arg(long, value_name = "DIR")]
        directory: PathBuf,
    },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    match arguments {
        Arguments::Start { directory, layout, restore, indexer, startup_timeout } => {
            let mut cluster =
                LocalCluster::open_or_create(&directory, &layout, restore.into_target())?;
            let origin = cluster.restore_backup(startup_timeout).await?;
            let spinner = create_progress_bar("starting nodes", None);
            let result = cluster.start_nodes(startup_timeout).await;
            spinner.finish_and_clear();
            result?;
            layout.check_running_cluster(&cluster.load_profile()?).await?;
            if indexer || cluster.manifest.indexer.is_some() {
                cluster.start_indexer(startup_timeout).await?;
            }
            let target = cluster.manifest.restore_target.as_ref();
            let restore_text = origin
                .zip(target)
                .map(|(origin, target)| describe_origin(&origin, target) + "\n\n");
            let text = restore_text.unwrap_or_default() + &format_manifest(&cluster.manifest);
            print_result(options, &cluster.manifest, text)?;
        }
        Arguments::Stop { directory } => {
            let count = LocalCluster::open(&directory)?.stop_nodes().await?;
            print_result(options, &json!({"stopped": count}), format!("stopped {count} nodes"))?;
        }
    }
    Ok(ExitStatus::Success)
}

fn format_manifest(manifest: &Manifest) -> String {
    let mut table = Table::new(["NODE", "PID", "HTTP", "LOG"]);
    for node in &manifest.nodes {
        table.add_row([&node.id, &node.pid.unwrap_or(0), &node.http_url, &node.log_file.display()]);
    }
    if let Some(indexer) = &manifest.indexer {
        table.add_row([&"indexer", &indexer.pid, &"-", &indexer.log_file.display()]);
    }
    format!(
        "{table}\nThe cluster is serving. To use it:\n  \
         export MERGELEDGER_PROFILE={}\n  \
         export TOKEN=$(cat {})    # for HTTP",
        manifest.profile.display(),
        manifest.profile.with_extension("token").display(),
    )
}
