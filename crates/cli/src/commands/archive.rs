//! `mergeledger archive`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use mergeledger_archive::{Archive, ArchiveUrl};
use mergeledger_schema::OperationId;
use mergeledger_storage::{DeclarationError, HistoryObjectId, declare_blocks_lost};
use mergeledger_types::{BlockNumber, PaymentId};
use serde_json::json;
use tokio::task::block_in_place;

use crate::exit::{CommandResult, ExitStatus};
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
        /// CSV with the columns `id` and `block`, such as a saved export. Needed only if no node knows
        /// the IDs of the lost blocks. An ID that it omits can then be paid again
        #[arg(long, value_name = "FILE")]
        ids: Option<PathBuf>,
    },
}

pub fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let Arguments::DeclareLost { object, last_block, archive, ids } = arguments;
    let read_file = |path: PathBuf| {
        read_saved_ids(&path).with_context(|| format!("cannot read --ids {}", path.display()))
    };
    let (saved_ids, archive) = (ids.map(read_file).transpose()?, Archive::open(&archive)?);
    match block_in_place(|| declare_blocks_lost(&archive, object, last_block, saved_ids.as_deref()))
    {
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
