//! `mergeledger backup`.

mod create;
mod recreate;
mod seal;
mod verify;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::{PointName, RestoreTarget, TailEnd, list_backups, list_lineages};
use mergeledger_client::{Client, NodeStatus};
use mergeledger_types::{BlockNumber, Lineage};
use serde_json::json;
use tokio::task::block_in_place;

use self::create::{RereadOption, create_offline_backup, create_online_backup};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{Table, print_result};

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
        /// Back up stopped nodes through this block although later blocks may be confirmed
        #[arg(long, value_name = "BLOCK", requires = "data_directory")]
        accept_loss_after: Option<BlockNumber>,
        #[command(flatten)]
        reread: RereadOption,
    },
    /// List restore points, which map times to blocks
    List(ArchiveOption),
    /// Read everything that a restore would need, and report the last block that it would reach
    Verify {
        #[command(flatten)]
        archive: ArchiveOption,
        /// The last block to verify [default: the last one that the archive has]
        #[arg(long, value_name = "BLOCK")]
        to_block: Option<BlockNumber>,
        /// The ledger to verify, if the archive has several [default: the cluster's, without --archive]
        #[arg(long, value_name = "ID")]
        lineage: Option<Lineage>,
    },
    /// End the ledger for good, once all its outcomes are archived; a restore then loses nothing
    Seal(RereadOption),
    /// Start a lost or emptied archive again, from the history that the nodes have
    Recreate {
        /// Accept the loss of the blocks that every replica has deleted; their IDs stay in use
        #[arg(long)]
        declare_lost: bool,
    },
}

#[derive(clap::Args)]
pub struct ArchiveOption {
    /// Needs no running cluster [default: the cluster's archive]
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::parse_argument)]
    archive: Option<ArchiveUrl>,
}

impl ArchiveOption {
    /// Returns the cluster's archive with the nodes' statuses, which are empty with `--archive`.
    async fn resolve_url(
        self,
        options: &GlobalOptions,
    ) -> anyhow::Result<(ArchiveUrl, Vec<NodeStatus>)> {
        if let Some(url) = self.archive {
            return Ok((url, Vec::new()));
        }
        let statuses = get_statuses(&options.connect_client().await?).await;
        Ok((find_archive_url(&statuses)?, statuses))
    }
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    match arguments {
        Arguments::Create { data_directory, archive: Some(url), accept_loss_after, .. } => {
            block_in_place(|| {
                create_offline_backup(options, &data_directory, &url, accept_loss_after)
            })?;
        }
        Arguments::Create { archive: None, reread, .. } => {
            create_online_backup(options, &options.connect_client().await?, reread, |_| Ok(()))
                .await?;
        }
        Arguments::List(archive) => {
            let (url, _) = archive.resolve_url(options).await?;
            block_in_place(|| print_restore_points(options, &url))?;
        }
        Arguments::Verify { archive, to_block, lineage } => {
            let (url, statuses) = archive.resolve_url(options).await?;
            // The archive may hold other ledgers too.
            let cluster_lineage = statuses.iter().find_map(|status| status.sequencer.lineage);
            let target = RestoreTarget::new(url, lineage.or(cluster_lineage), to_block);
            let is_current = to_block.is_none() && target.lineage == cluster_lineage;
            let statuses = if is_current { &statuses[..] } else { &[] };
            return block_in_place(|| verify::run_command(options, &target, statuses));
        }
        Arguments::Seal(reread) => seal::seal_ledger(options, reread).await?,
        Arguments::Recreate { declare_lost } => {
            recreate::recreate_archive(options, declare_lost).await?
        }
    }
    Ok(ExitStatus::Success)
}

pub async fn get_statuses(client: &Client) -> Vec<NodeStatus> {
    client.get_node_statuses().await.into_iter().filter_map(|(_, status)| status.ok()).collect()
}

fn find_archive_url(statuses: &[NodeStatus]) -> anyhow::Result<ArchiveUrl> {
    let backup = statuses.iter().find_map(|status| status.backup.as_ref()).context(NO_ARCHIVE)?;
    Ok(backup.archive_url.parse()?)
}

fn print_restore_points(options: &GlobalOptions, url: &ArchiveUrl) -> anyhow::Result<()> {
    let mut table = Table::new(["LINEAGE", "BLOCK", "TIME", "SHARDS", "RESTORED FROM"]);
    let mut points = Vec::new();
    let archive = Archive::open(url)?;
    let mut unrestorable_lineages = list_lineages(&archive)?;
    for mut backup in list_backups(&archive)? {
        let listed_ids = [backup.newest_point.id, backup.newest_point.lineage];
        unrestorable_lineages.retain(|id| !listed_ids.contains(id));
        let end = TailEnd::read(&archive, &backup.newest_point)?;
        if end.block > backup.newest_point.get_block() {
            backup.points.push(end.point.get_block_name(end.block));
        }
        // After a restart, a block gets a second point, whose time includes the downtime.
        backup.points.dedup_by_key(|point| point.block);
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
    let mut text =
        if points.is_empty() { format!("{url} has no restore point") } else { table.to_string() };
    for lineage in &unrestorable_lineages {
        text += &format!("\nlineage {lineage} has no restore point, and cannot be restored");
    }
    let result = json!({
        "archive": url,
        "restore_points": points,
        "lineages_without_restore_point": unrestorable_lineages,
    });
    print_result(options, &result, text)
}
