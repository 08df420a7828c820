//! `mergeledger backup`.

mod replay;

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail};
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::{PointName, back_up_directories, list_backups};
use mergeledger_client::{AdminCommand, Client, NodeStatus};
use mergeledger_types::{BlockNumber, Lineage};
use serde_json::json;
use tokio::task::block_in_place;

use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, create_progress_bar, print_result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const NO_ARCHIVE: &str =
    "no reachable node has an archive; set `archive` in the node files, or see docs/backup.md";

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Return once everything up to the current block is restorable from the archive
    Create {
        /// Back up stopped nodes instead, from the data directories of at least one whole row
        #[arg(long, value_name = "DIR", num_args = 1.., requires = "archive")]
        data_directory: Vec<PathBuf>,
        /// The directory or s3://BUCKET/PREFIX that receives the backup of --data-directory
        #[arg(long, value_name = "URL", requires = "data_directory")]
        #[arg(value_parser = ArchiveUrl::parse_argument)]
        archive: Option<ArchiveUrl>,
    },
    /// List restore points; every block up to a ledger's newest one is restorable
    List {
        /// Needs no running cluster [default: the cluster's archive]
        #[arg(long, value_name = "URL", value_parser = ArchiveUrl::parse_argument)]
        archive: Option<ArchiveUrl>,
    },
    /// After a restore, give the lost operations their saved outcomes again, before callers return
    Replay(replay::Arguments),
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    match arguments {
        Arguments::Create { data_directory, archive } => {
            let (url, lineage, block) = match archive {
                Some(url) => block_in_place(|| create_offline_backup(&data_directory, &url))?,
                None => create_online_backup(options).await?,
            };
            let value = json!({"block": block, "lineage": lineage, "archive": url});
            let text = format!("Lineage {lineage} is restorable through block {block} from {url}");
            print_result(options, &value, text)?;
        }
        Arguments::List { archive } => {
            let url = match archive {
                Some(url) => url,
                None => find_archive_url(&get_statuses(&options.connect_client().await?).await)?,
            };
            block_in_place(|| print_restore_points(options, &url))?;
        }
        Arguments::Replay(arguments) => return replay::run_command(options, arguments).await,
    }
    Ok(ExitStatus::Success)
}

fn create_offline_backup(
    directories: &[PathBuf],
    url: &ArchiveUrl,
) -> anyhow::Result<(ArchiveUrl, Lineage, BlockNumber)> {
    let bar = create_progress_bar("backing up shards", Some(1));
    let result = back_up_directories(directories, &Archive::open(url)?, |count, total_count| {
        bar.set_length(total_count);
        bar.set_position(count);
    });
    bar.finish_and_clear();
    result.map(|point| (url.clone(), point.lineage, point.get_block()))
}

async fn create_online_backup(
    options: &GlobalOptions,
) -> anyhow::Result<(ArchiveUrl, Lineage, BlockNumber)> {
    let client = options.connect_client().await?;
    let url = find_archive_url(&get_statuses(&client).await)?;
    let block = client.get_current_block().await?;
    client.administer(AdminCommand::ArchiveThrough(block)).await?;
    let spinner = create_progress_bar(&format!("archiving through block {block}"), None);
    let block_interval = client.get_cached_config().block_interval;
    let timeout = options.create_client_options().resolve_timeout(block_interval);
    let result = wait_until_restorable(&client, block, timeout).await;
    spinner.finish_and_clear();
    Ok((url, client.get_lineage().await?, result?))
}

/// Fails once the archive has not grown for `timeout`, so a long backlog is no error.
async fn wait_until_restorable(
    client: &Client,
    block: BlockNumber,
    timeout: Duration,
) -> anyhow::Result<BlockNumber> {
    let (mut last_progress, mut progress_time) = (Default::default(), Instant::now());
    loop {
        let statuses = get_statuses(client).await;
        let backups = || statuses.iter().filter_map(|status| status.backup.as_ref());
        let archives = || statuses.iter().filter_map(|status| status.archive.as_ref());
        let restorable_block = backups().map(|backup| backup.restorable_block).max();
        if let Some(restorable_block) = restorable_block.filter(|&last| last >= block) {
            return Ok(restorable_block);
        }
        // Uploads of later blocks are no progress.
        let archived_block = archives().map(|archive| archive.archived_block).max();
        let progress = (restorable_block, archived_block.min(Some(block)));
        if progress > last_progress {
            (last_progress, progress_time) = (progress, Instant::now());
        } else if progress_time.elapsed() >= timeout {
            let errors = archives().map(|archive| &archive.error);
            let mut errors = errors.chain(backups().map(|backup| &backup.error)).flatten();
            let cause = errors.next().map_or("see `mergeledger status`", String::as_str);
            bail!(
                "block {block} is not restorable, and no progress was made in {timeout:?}: {cause}"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn get_statuses(client: &Client) -> Vec<NodeStatus> {
    client.get_node_statuses().await.into_iter().filter_map(|(_, status)| status.ok()).collect()
}

fn find_archive_url(statuses: &[NodeStatus]) -> anyhow::Result<ArchiveUrl> {
    let backup = statuses.iter().find_map(|status| status.backup.as_ref()).context(NO_ARCHIVE)?;
    Ok(backup.archive_url.parse()?)
}

fn print_restore_points(options: &GlobalOptions, url: &ArchiveUrl) -> anyhow::Result<()> {
    let mut table = Table::new(["LINEAGE", "BLOCK", "TIME", "SHARDS", "RESTORED FROM"]);
    let mut points = Vec::new();
    for backup in list_backups(&Archive::open(url)?)? {
        let lineage = backup.newest_point.lineage;
        let shard_count = backup.newest_point.get_shard_count().0;
        let parent = backup.newest_point.origin.map(|origin| origin.lineage);
        for PointName { block, time_seconds } in backup.points {
            let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_seconds);
            let time = humantime::format_rfc3339_seconds(time).to_string();
            table.add_row([
                &lineage,
                &block,
                &time,
                &shard_count,
                &parent.map_or("-".into(), |id| id.to_string()),
            ]);
            points.push(
                json!({"lineage": lineage, "block": block, "time": time, "shard_count": shard_count, "restored_from": parent}),
            );
        }
    }
    let text =
        if points.is_empty() { format!("{url} has no restore point") } else { table.to_string() };
    print_result(options, &json!({"archive": url, "restore_points": points}), text)
}
