//! Has the running nodes of a new cluster restore a backup.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::{
    HeadWatch, RestoreSource, RestoreTarget, SupplyPlan, WrongSupply, check_supply, plan_restore,
};
use mergeledger_client::{Client, ClientError};
use mergeledger_protocol::backup::{BackupStatus, Origin, RestoreProgress, RestoreRequest};
use mergeledger_types::{BlockNumber, ClusterId, Lineage, NodeId};
use tokio::task::block_in_place;

use crate::output::{create_progress_bar, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A node may be slow to answer while it restores. One that restarts begins again by itself.
const NODE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct RestoreOptions {
    /// Found the ledger from the backup in this archive; outcomes after its last block are lost
    #[arg(long, value_name = "URL", value_parser = ArchiveUrl::parse_argument)]
    restore_from: Option<ArchiveUrl>,
    /// The last block to restore [default: the last restorable block]
    #[arg(long, value_name = "BLOCK", requires = "restore_from")]
    to_block: Option<BlockNumber>,
    /// The ledger to restore, if the archive has several; see `backup list`
    #[arg(long, value_name = "ID", requires = "restore_from")]
    lineage: Option<Lineage>,
    /// If the backup's supply differs from its balances and history cannot correct it, set it to their sum
    #[arg(long, requires = "restore_from")]
    accept_wrong_supply: bool,
    /// Accept that blocks after this one, the last restored, may be lost; states that the old cluster is stopped
    #[arg(long, value_name = "BLOCK", requires = "restore_from")]
    accept_loss_after: Option<BlockNumber>,
    /// Restore a trial copy, and let the original ledger go on; the copy needs another archive
    #[arg(long, requires = "restore_from")]
    rehearsal: bool,
    /// State that this cluster, into which the backup was already restored, is destroyed; its outcomes are lost
    #[arg(long, value_name = "ID", requires = "restore_from", conflicts_with = "rehearsal")]
    abandon_cluster: Option<ClusterId>,
}

impl RestoreOptions {
    pub fn into_target(self) -> Option<RestoreTarget> {
        Some(RestoreTarget {
            url: self.restore_from?,
            lineage: self.lineage,
            block: self.to_block,
            accepts_wrong_supply: self.accept_wrong_supply,
            accepted_last_block: self.accept_loss_after,
            is_rehearsal: self.rehearsal,
            abandoned_cluster: self.abandon_cluster,
        })
    }
}

/// Returns once every node has restored its shards, and may found the ledger from them.
pub(super) async fn restore_nodes(client: &Client, target: &RestoreTarget) -> anyhow::Result<()> {
    let request = restore_and_seal(client, target).await?;
    execute_request(client, &RestoreRequest { permits_founding: true, ..request }).await
}

/// Returns the request that all nodes have executed. A rehearsal seals nothing.
async fn restore_and_seal(
    client: &Client,
    target: &RestoreTarget,
) -> anyhow::Result<RestoreRequest> {
    let watch = block_in_place(|| HeadWatch::start(Archive::open(&target.url)?))?;
    let source = &block_in_place(|| RestoreSource::open(target))?;
    let (cluster_id, lineage) = (client.get_cached_config().cluster_id, source.point.lineage);
    watch.check_successors(lineage, target, Some(cluster_id))?;
    block_in_place(|| source.check_accepted_loss(target, &watch, Some(cluster_id)))?;
    source.tail_errors.iter().for_each(|error| print_diagnostic!("warning: {error}"));
    if target.is_rehearsal {
        check_rehearsal_archive(client, target).await?;
        return restore_shards(client, target, source).await;
    }
    for other in watch.list_discarded_lineages(lineage) {
        print_diagnostic!("warning: the restore also ends lineage {other}, and lacks its outcomes");
    }
    let watch_heads = async {
        while !block_in_place(|| watch.check_heads(lineage))? {
            tokio::time::sleep(HEAD_POLL_INTERVAL).await;
        }
        Ok(())
    };
    let (request, ()) = tokio::try_join!(restore_shards(client, target, source), watch_heads)?;
    block_in_place(|| watch.write_seals(request.origin, cluster_id))?;
    Ok(request)
}

async fn check_rehearsal_archive(client: &Client, target: &RestoreTarget) -> anyhow::Result<()> {
    for (node, backup) in list_backup_statuses(client).await? {
        ensure!(
            !has_target_archive(&backup, target),
            "--rehearsal needs another archive than the original's, or none, but node {node} has {}",
            target.url
        );
    }
    Ok(())
}

async fn list_backup_statuses(client: &Client) -> anyhow::Result<Vec<(NodeId, BackupStatus)>> {
    let mut statuses = Vec::new();
    for (record, status) in client.get_node_statuses().await {
        let status = status.with_context(|| format!("node {} must be running", record.id))?;
        statuses.push((record.id, status.backup.unwrap_or_default()));
    }
    Ok(statuses)
}

fn has_target_archive(backup: &BackupStatus, target: &RestoreTarget) -> bool {
    backup.archive_url.parse().is_ok_and(|url| target.url.has_same_location(&url))
}

/// Nodes that already have restored their shards are not restored again.
async fn restore_shards(
    client: &Client,
    target: &RestoreTarget,
    source: &RestoreSource,
) -> anyhow::Result<RestoreRequest> {
    let inherits_history = can_inherit_history(client, target, source).await?;
    if inherits_history && source.point.id != source.point.lineage {
        print_diagnostic!(
            "warning: this backup's objects are below {}/; never delete them",
            source.point.id
        );
    }
    let mut supply = SupplyPlan::default();
    loop {
        let mut request =
            block_in_place(|| plan_restore(source, inherits_history, supply.clone()))?;
        request.archive.rehearsed_lineage = target.is_rehearsal.then_some(source.point.lineage);
        execute_request(client, &request).await?;
        let Some(error) = find_wrong_supply(client).await? else { return Ok(request) };
        supply = supply.choose_next_plan(error, &source.losses, target.accepts_wrong_supply)?;
        let remedy =
            match supply.corrections.is_empty() {
                true => "computed from all history".to_owned(),
                false => Vec::from_iter(supply.corrections.iter().map(|(asset, difference)| {
                    format!("changed by {difference} for asset {asset}")
                }))
                .join(", "),
            };
        print_diagnostic!(
            "warning: the backup's supply differs from its balances, so the restore is repeated \
             with the supply {remedy}"
        );
    }
}

async fn execute_request(client: &Client, request: &RestoreRequest) -> anyhow::Result<()> {
    let nodes: Vec<_> = client.get_cached_config().nodes.iter().map(|record| record.id).collect();
    let message = match request.permits_founding {
        true => "founding the ledger".to_owned(),
        false => format!("restoring block {}", request.origin.restored_block),
    };
    let bar = create_progress_bar(&message, Some(1000 * nodes.len() as u64));
    let restore_node = async |node: NodeId| {
        let (mut shown_permille, mut response_time) = (0, std::time::Instant::now());
        let mut is_first_response = true;
        while shown_permille < 1000 {
            let permille = match client.restore_backup(node, request.clone()).await {
                Ok(RestoreProgress::Complete) => 1000,
                Ok(RestoreProgress::Running { permille }) => permille.clamp(shown_permille, 999),
                // The error of an earlier command's attempt. The next request starts another one.
                Ok(RestoreProgress::Failed(_)) if is_first_response => 0,
                Ok(RestoreProgress::Failed(error)) => bail!("node {node} cannot restore: {error}"),
                Err(ClientError::Timeout | ClientError::NodeUnreachable(_))
                    if response_time.elapsed() < NODE_OUTAGE_TIMEOUT =>
                {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    continue;
                }
                Err(error) => return Err(error).context(format!("node {node} cannot restore")),
            };
            is_first_response = false;
            bar.inc((permille - shown_permille).into());
            (shown_permille, response_time) = (permille, std::time::Instant::now());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    let result = try_join_all(nodes.iter().map(|&node| restore_node(node))).await;
    bar.finish_and_clear();
    result.map(drop)
}

/// Every node must have finished its restore.
async fn find_wrong_supply(client: &Client) -> anyhow::Result<Option<WrongSupply>> {
    let mut row_differences = BTreeMap::<_, Vec<_>>::new();
    for (record, status) in client.get_node_statuses().await {
        let status = status.with_context(|| format!("node {} must be running", record.id))?;
        let differences = status.origin_details.into_iter().flat_map(|it| it.supply_differences);
        row_differences.entry(record.row).or_default().extend(differences);
    }
    Ok(row_differences.into_values().try_for_each(check_supply).err())
}

/// Inherited history has no copy outside the archive, which only a cluster that deletes local
/// history has accepted. A history with declared losses cannot be copied.
async fn can_inherit_history(
    client: &Client,
    target: &RestoreTarget,
    source: &RestoreSource,
) -> anyhow::Result<bool> {
    let statuses = list_backup_statuses(client).await?;
    let deletes_local_history = statuses.iter().any(|(_, it)| it.deletes_local_history);
    let has_same_archive = statuses.iter().all(|(_, it)| has_target_archive(it, target));
    let shard_count = source.point.get_shard_count();
    let is_compatible =
        has_same_archive && shard_count == client.get_cached_config().get_shard_count();
    if let Some(loss) = source.losses.first() {
        print_diagnostic!(
            "warning: the backup lacks history, such as {loss}; those IDs stay in use"
        );
        return Ok(is_compatible);
    }
    if deletes_local_history && !is_compatible {
        print_diagnostic!(
            "warning: all history is copied to the nodes' disks, despite local_history_mib; a cluster \
             with the archive {} and {} shards would avoid that",
            target.url,
            shard_count.0
        );
    }
    Ok(deletes_local_history && is_compatible)
}

pub fn describe_origin(origin: &Origin, target: &RestoreTarget) -> String {
    let Origin { lineage, restored_block, base_block, .. } = origin;
    let warning = match origin.inherits_history {
        true => {
            "\nThis ledger reads its old history from that lineage's objects. Never delete them."
        }
        false => "",
    };
    let loss = target.accepted_last_block.map_or("", |_| "; any later outcome is lost");
    format!(
        "Restored lineage {lineage} through block {restored_block}{loss}. New blocks start at \
         {}.{warning}",
        *base_block + 1
    )
}
