//! `mergeledger archive`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::list_backups;
use mergeledger_client::AdminCommand;
use mergeledger_schema::OperationId;
use mergeledger_storage::{
    DeclarationError, HistoryObjectId, check_blocks_are_missing, declare_blocks_lost,
};
use mergeledger_types::{BlockNumber, PaymentId, ShardCount};
use serde_json::json;
use tokio::task::block_in_place;

use super::backup::get_statuses;
use crate::archive_health::find_common_losses;
use crate::exit::{CommandResult, ExitStatus, run_admin_command};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Accept the loss of blocks that neither the archive nor a node has; see docs/archive.md
    DeclareLost {
        /// The missing or corrupt object, as `status` names it
        object: HistoryObjectId,
        /// The last lost block, as `status` names it
        #[arg(long, value_name = "BLOCK")]
        last_block: BlockNumber,
        /// The directory or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL", value_parser = ArchiveUrl::parse_argument)]
        archive: ArchiveUrl,
        /// A saved `export payments` in CSV, or its columns `id` and `block`. Needed only if no node
        /// knows the IDs of the lost blocks. It must have all of them, which the command verifies
        #[arg(long, value_name = "FILE")]
        ids: Option<PathBuf>,
        /// Ask no node whether it has the blocks, because a node or the cluster is permanently lost
        #[arg(long)]
        cluster_lost: bool,
    },
    /// Let a restarted cluster go on without the archive's newest head; outdated disks then fork the ledger
    DeclareGone,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let Arguments::DeclareLost { object, last_block, archive, ids, cluster_lost } = arguments
    else {
        return declare_archive_gone(options).await;
    };
    let read_file = |path: PathBuf| {
        read_saved_ids(&path).with_context(|| format!("cannot read --ids {}", path.display()))
    };
    let (mut saved_ids, archive) = (ids.map(read_file).transpose()?, Archive::open(&archive)?);
    block_in_place(|| check_blocks_are_missing(&archive, object, last_block))?;
    let (recorded_block, shard_count) = match cluster_lost {
        true => block_in_place(|| read_recorded_extent(&archive, object))?,
        false => (last_block, confirm_loss(options, object, last_block).await?),
    };
    if let Some(ids) = &mut saved_ids {
        ids.retain(|&(id, _)| shard_count.get_payment_shard(id) == object.shard);
    }
    let saved_ids = saved_ids.as_deref();
    match block_in_place(|| {
        declare_blocks_lost(&archive, object, last_block, recorded_block, saved_ids)
    }) {
        Err(error @ DeclarationError::UnknownIds { .. }) => {
            bail!("{error}; pass a saved `export payments` of those blocks with --ids")
        }
        result => result?,
    }
    let HistoryObjectId { shard, first_block, .. } = object;
    let value = json!({"shard": shard, "first_block": first_block, "last_block": last_block});
    let text = format!("Declared blocks {first_block} to {last_block} of shard {shard} lost");
    print_result(options, &value, text)?;
    Ok(ExitStatus::Success)
}

async fn declare_archive_gone(options: &GlobalOptions) -> CommandResult {
    run_admin_command(&options.connect_client().await?, AdminCommand::DeclareArchiveGone).await?;
    let text = "The cluster goes on without the archive's head. If the archive does not return, run \
                `mergeledger backup recreate`.";
    print_result(options, &json!({"archive_gone": true}), text)?;
    Ok(ExitStatus::Success)
}

/// Fails unless every holder of the shard reports the blocks as lost. Returns the shard count.
async fn confirm_loss(
    options: &GlobalOptions,
    object: HistoryObjectId,
    last_block: BlockNumber,
) -> anyhow::Result<ShardCount> {
    const HINT: &str = "if a node or the cluster is permanently lost, pass --cluster-lost";
    ensure!(
        options.profile.is_some(),
        "a node may still have the blocks; pass --profile so that the nodes are asked; {HINT}"
    );
    let describe_error = || format!("cannot ask the nodes whether they have the blocks; {HINT}");
    let client = options.connect_client().await.with_context(describe_error)?;
    let config = client.get_config().await.with_context(describe_error)?;
    let HistoryObjectId { lineage, shard, first_block } = object;
    let cluster_lineage = client.get_lineage().await.with_context(describe_error)?;
    ensure!(
        cluster_lineage == lineage || config.origin.is_some_and(|origin| origin.inherits_history),
        "the profile is of ledger {cluster_lineage}, but the object is of ledger {lineage}; pass \
         that ledger's profile; {HINT}"
    );
    let losses = find_common_losses(&config, &get_statuses(&client).await);
    let loss = losses.into_iter().find(|loss| (loss.lineage, loss.shard) == (lineage, shard));
    let loss = loss.with_context(|| {
        format!(
            "not every replica of shard {shard} reports a loss, so one may have the blocks; \
             start all nodes, and see `mergeledger status`; {HINT}"
        )
    })?;
    ensure!(
        loss.first_block <= first_block && last_block <= loss.last_block,
        "the range is {first_block} to {last_block}, but the nodes report only {loss} as lost"
    );
    Ok(config.get_shard_count())
}

/// Returns the end of the shard's objects in the lineage of `object`, and its shard count.
fn read_recorded_extent(
    archive: &Archive,
    HistoryObjectId { lineage, shard, .. }: HistoryObjectId,
) -> anyhow::Result<(BlockNumber, ShardCount)> {
    let extents = list_backups(archive)?.into_iter().filter_map(|backup| {
        let point = backup.newest_point;
        let block = match point.inherited.iter().find(|inherited| inherited.id == lineage) {
            Some(inherited) => *inherited.last_blocks.get(shard.to_index())?,
            None => {
                point.positions.get(shard.to_index()).filter(|_| point.id == lineage)?.object_block
            }
        };
        Some((block, point.get_shard_count()))
    });
    (extents.max_by_key(|extent| extent.0))
        .with_context(|| format!("no restore point has shard {shard} of ledger {lineage}"))
}

fn read_saved_ids(path: &Path) -> anyhow::Result<Vec<(PaymentId, BlockNumber)>> {
    let mut reader = csv::Reader::from_path(path)?;
    let headers = reader.headers()?;
    let [id_index, block_index] = ["id", "block"].map(|name| {
        let index = headers.iter().position(|header| header == name);
        index.with_context(|| format!("it has no column {name:?}"))
    });
    let (id_index, block_index) = (id_index?, block_index?);
    let parse_record = |record: csv::Result<csv::StringRecord>| {
        let record = record?;
        let (id, block) = (&record[id_index], &record[block_index]);
        let id =
            OperationId::derive_payment_id(id).map_err(|error| anyhow!("id {id:?}: {error}"))?;
        Ok((id, block.parse().with_context(|| format!("block {block:?} is not a number"))?))
    };
    reader.records().map(parse_record).collect()
}
