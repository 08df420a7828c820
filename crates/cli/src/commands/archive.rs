//! `mergeledger archive`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_backup::list_backups;
use mergeledger_schema::OperationId;
use mergeledger_storage::{
    DeclarationError, HistoryObjectId, check_blocks_are_missing, declare_blocks_lost,
};
use mergeledger_types::{BlockNumber, PaymentId};
use serde_json::json;
use tokio::task::block_in_place;

use super::backup::get_statuses;
use crate::archive_health::find_common_losses;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{print_diagnostic, print_result};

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
        /// CSV with the columns `id` and `block`, such as a saved export. Needed only if no node knows
        /// the IDs of the lost blocks. An ID that it omits can then be paid again
        #[arg(long, value_name = "FILE")]
        ids: Option<PathBuf>,
    },
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let Arguments::DeclareLost { object, last_block, archive, ids } = arguments;
    let read_file = |path: PathBuf| {
        read_saved_ids(&path).with_context(|| format!("cannot read --ids {}", path.display()))
    };
    let (saved_ids, archive) = (ids.map(read_file).transpose()?, Archive::open(&archive)?);
    block_in_place(|| check_blocks_are_missing(&archive, object, last_block))?;
    let recorded_block = if confirm_loss(options, object, last_block).await? {
        last_block
    } else {
        print_diagnostic!(
            "warning: no profile of this ledger is given, so a node may still have the blocks"
        );
        block_in_place(|| find_recorded_block(&archive, object))?
    };
    let saved_ids = saved_ids.as_deref();
    match block_in_place(|| {
        declare_blocks_lost(&archive, object, last_block, recorded_block, saved_ids)
    }) {
        Err(error @ DeclarationError::UnknownIds { .. }) => bail!(
            "{error}; pass the IDs that your records have for those blocks with --ids. An ID that \
             the file omits can be paid again"
        ),
        result => result?,
    }
    let HistoryObjectId { shard, first_block, .. } = object;
    let value = json!({"shard": shard, "first_block": first_block, "last_block": last_block});
    let text = format!("Declared blocks {first_block} to {last_block} of shard {shard} lost");
    print_result(options, &value, text)?;
    Ok(ExitStatus::Success)
}

/// Fails unless every holder of the shard reports the blocks as lost. Returns false without a
/// profile, or with that of a ledger that does not use `object`.
async fn confirm_loss(
    options: &GlobalOptions,
    object: HistoryObjectId,
    last_block: BlockNumber,
) -> anyhow::Result<bool> {
    const HINT: &str = "if a node is lost for good, repeat the command without a profile";
    if options.profile.is_none() {
        return Ok(false);
    }
    let describe_error = || format!("cannot ask the nodes whether they have the blocks; {HINT}");
    let client = options.connect_client().await.with_context(describe_error)?;
    let config = client.get_config().await.with_context(describe_error)?;
    let HistoryObjectId { lineage, shard, first_block } = object;
    if client.get_lineage().await.with_context(describe_error)? != lineage
        && !config.origin.is_some_and(|origin| origin.inherits_history)
    {
        return Ok(false);
    }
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
    Ok(true)
}

/// Returns the end of the shard's objects in the newest restore point of their lineage, or 0.
fn find_recorded_block(archive: &Archive, object: HistoryObjectId) -> anyhow::Result<BlockNumber> {
    let mut points = list_backups(archive)?.into_iter().map(|backup| backup.newest_point);
    let point = points.find(|point| point.id == object.lineage);
    let position = point.and_then(|point| point.positions.get(object.shard.to_index()).copied());
    Ok(position.unwrap_or_default().object_block)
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
