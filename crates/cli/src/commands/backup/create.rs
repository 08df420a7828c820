//! `mergeledger backup create`.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::bail;
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::back_up_directories;
use mergeledger_client::{AdminCommand, Client, NodeStatus};
use mergeledger_protocol::backup::AuditStatus;
use mergeledger_types::{BlockNumber, Lineage};
use serde_json::json;

use super::{find_archive_url, get_statuses};
use crate::archive_health::find_restorable_block;
use crate::options::GlobalOptions;
use crate::output::{create_progress_bar, print_result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After a failed audit, each new request makes the nodes replace what is missing, and audit again.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// The history that the leader must have read again before a command returns.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct RereadOption {
    /// Do not wait until the leader has read all history again; corruption before the newest 64 MiB may then be missed
    #[arg(long)]
    pub skip_old_history: bool,
}

pub fn create_offline_backup(
    options: &GlobalOptions,
    directories: &[PathBuf],
    url: &ArchiveUrl,
    accepted_last_block: Option<BlockNumber>,
) -> anyhow::Result<()> {
    let archive = Archive::open(url)?;
    let bar = create_progress_bar("backing up shards", Some(1));
    let result =
        back_up_directories(directories, &archive, accepted_last_block, |count, total_count| {
            bar.set_length(total_count);
            bar.set_position(count);
        });
    bar.finish_and_clear();
    let point = result?;
    print_backup(options, url, point.lineage, point.get_block())
}

/// `handle_statuses` gets each sample of the nodes' statuses while the backup is incomplete.
pub async fn create_online_backup(
    options: &GlobalOptions,
    client: &Client,
    reread: RereadOption,
    handle_statuses: impl FnMut(&[NodeStatus]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let url = find_archive_url(&get_statuses(client).await)?;
    let block = request_backup(client).await?;
    let spinner = create_progress_bar(&format!("archiving through block {block}"), None);
    let result = wait_until_restorable(client, block, reread, handle_statuses).await;
    spinner.finish_and_clear();
    print_backup(options, &url, client.get_lineage().await?, result?)
}

/// Returns the requested block.
pub async fn request_backup(client: &Client) -> anyhow::Result<BlockNumber> {
    let block = client.get_current_block().await?;
    client.administer(AdminCommand::ArchiveThrough(block)).await?;
    Ok(block)
}

fn print_backup(
    options: &GlobalOptions,
    url: &ArchiveUrl,
    lineage: Lineage,
    block: BlockNumber,
) -> anyhow::Result<()> {
    let value = json!({"block": block, "lineage": lineage, "archive": url});
    let text = format!("Lineage {lineage} is restorable through block {block} from {url}");
    print_result(options, &value, text)
}

/// The phases of a backup in their order. Within one, a greater value is progress.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    Archiving { archived_block: Option<BlockNumber>, slow_transfer_count: u64 },
    Auditing,
    Repairing { broken_shard_count: Reverse<usize>, intact_block_count: u64 },
}

impl Progress {
    fn from_statuses(statuses: &[NodeStatus], block: BlockNumber) -> Self {
        let backups = statuses.iter().filter_map(|status| status.backup.as_ref());
        let archives = statuses.iter().filter_map(|status| status.archive.as_ref());
        match backups
            .clone()
            .filter_map(|backup| backup.audit)
            .max_by_key(|audit| audit.served_block)
        {
            Some(audit) if audit.served_block >= block => Self::Repairing {
                broken_shard_count: Reverse(audit.broken_shard_count),
                intact_block_count: audit.intact_block_count,
            },
            Some(audit) if audit.is_serving_request => Self::Auditing,
            // Uploads of later blocks are no progress, nor are those beside one that fails.
            _ => Self::Archiving {
                archived_block: archives.map(|archive| archive.archived_block.min(block)).max(),
                slow_transfer_count: match find_error(statuses) {
                    None => backups.filter_map(|backup| backup.slow_transfer_count).sum(),
                    Some(_) => 0,
                },
            },
        }
    }
}

/// Fails only after the client's timeout without progress, so a long backlog is no error.
pub async fn wait_until_restorable(
    client: &Client,
    block: BlockNumber,
    reread: RereadOption,
    mut handle_statuses: impl FnMut(&[NodeStatus]) -> anyhow::Result<()>,
) -> anyhow::Result<BlockNumber> {
    let (mut last_progress, timeout) = (None, client.get_timeout());
    let (mut progress_time, mut request_time) = (Instant::now(), Instant::now());
    let (mut poll_time, mut last_link_count) = (Instant::now(), None);
    let find_pending_pass = |audit: AuditStatus| {
        let is_awaited = audit.served_block >= block && !reread.skip_old_history;
        audit.pass.filter(|pass| is_awaited && pass.served_block < block)
    };
    loop {
        let statuses = get_statuses(client).await;
        let mut backups = statuses.iter().filter_map(|status| status.backup.as_ref());
        // A leader of release 0.2.0 has no audit.
        let is_audited = backups.clone().any(|backup| {
            backup.restorable_block >= block
                && backup.audit.is_none_or(|it| it.served_block >= block)
                && backup.audit.and_then(find_pending_pass).is_none()
        });
        if let Some(last) =
            find_restorable_block(statuses.iter()).filter(|&last| is_audited && last >= block)
        {
            return Ok(last);
        }
        handle_statuses(&statuses)?;
        let progress = Progress::from_statuses(&statuses, block);
        let link_count =
            backups.clone().find_map(|it| Some(find_pending_pass(it.audit?)?.read_link_count));
        let has_read_link =
            link_count.is_some_and(|count| last_link_count.replace(count) != Some(count));
        let auditor = backups.find(|backup| {
            backup.audit.is_some_and(|audit| {
                audit.is_serving_request || find_pending_pass(audit).is_some_and(|it| it.is_running)
            })
        });
        let is_stalled = auditor.is_some_and(|backup| backup.is_stalled);
        let poll_duration = std::mem::replace(&mut poll_time, Instant::now()).elapsed();
        if auditor.is_some() {
            request_time = Instant::now();
            // An audit is progress for as long as the archive answers it.
            if !is_stalled {
                progress_time += poll_duration;
            }
        }
        if Some(progress) > last_progress
            || has_read_link
            || (progress == Progress::Auditing && !is_stalled)
        {
            (last_progress, progress_time) = (Some(progress), Instant::now());
        } else if progress_time.elapsed() >= timeout {
            let stall = if is_stalled { "the archive does not answer the audit; " } else { "" };
            let cause = find_error(&statuses).unwrap_or("see `mergeledger status`");
            bail!(
                "block {block} is not restorable, and no progress was made in {timeout:?}: {stall}{cause}"
            );
        }
        // A new leader ignores an old request.
        let archived = Progress::Archiving { archived_block: Some(block), slow_transfer_count: 0 };
        if progress >= archived && request_time.elapsed() >= REQUEST_INTERVAL {
            request_backup(client).await?;
            request_time = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn find_error(statuses: &[NodeStatus]) -> Option<&str> {
    let archive_error =
        statuses.iter().find_map(|status| status.archive.as_ref()?.error.as_deref());
    archive_error
        .or_else(|| statuses.iter().find_map(|status| status.backup.as_ref()?.error.as_deref()))
}
