//! `mergeledger export`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{fs, pin::pin};

use anyhow::{Context, ensure};
use futures_util::{Stream, TryStreamExt};
use mergeledger_bulk::export::{
    Chunk, PaymentFilter, encode_balance_header, encode_payment_header, export_balances,
    export_payments,
};
use mergeledger_bulk::{BulkError, Format};
use mergeledger_client::Client;
use mergeledger_schema::parse_account_id;
use mergeledger_types::{AccountId, BlockNumber};
use tokio::task::block_in_place;

use crate::durable_file::{replace_file, sync_stdout};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::create_progress_bar;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    subject: Subject,
    /// --json implies jsonl [default: csv]
    #[arg(long, global = true)]
    format: Option<FormatArgument>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum FormatArgument {
    Csv,
    Jsonl,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// Print every account as of one block, while payments continue
    Balances,
    /// Print every operation with its outcome, in block order and without gaps
    Payments(PaymentArguments),
}

#[derive(clap::Args)]
struct PaymentArguments {
    /// The first block
    #[arg(long, default_value = "1", value_name = "BLOCK")]
    from_block: BlockNumber,
    /// The last block [default: the current block]
    #[arg(long, value_name = "BLOCK")]
    to_block: Option<BlockNumber>,
    /// Keep printing new blocks, until --to-block if given
    #[arg(long)]
    follow: bool,
    /// Only operations that name this account; may be repeated
    #[arg(long = "account", value_name = "ACCOUNT", value_parser = parse_account_id)]
    accounts: Vec<AccountId>,
    /// Record the last completely printed block in FILE, and resume after it if FILE exists
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    let format = match (arguments.format, options.json) {
        (Some(FormatArgument::Jsonl), _) | (None, true) => Format::JsonLines,
        (Some(FormatArgument::Csv), _) | (None, false) => Format::Csv,
    };
    let client = options.connect_client().await?;
    match arguments.subject {
        Subject::Balances => {
            let chunks = export_balances(&client, format).await?;
            write_stdout(&encode_balance_header(format))?;
            write_chunks(chunks, None).await.context("the export is incomplete")?;
        }
        Subject::Payments(arguments) => print_payments(&client, format, arguments).await?,
    }
    Ok(ExitStatus::Success)
}

async fn print_payments(
    client: &Client,
    format: Format,
    arguments: PaymentArguments,
) -> anyhow::Result<()> {
    let PaymentArguments { from_block, to_block, follow, accounts, cursor } = arguments;
    ensure!(to_block.is_none_or(|block| from_block <= block), "--to-block is before --from-block");
    let cursor = cursor.as_deref();
    let resumed_block = cursor.map(read_cursor).transpose()?.flatten();
    let first_block = resumed_block.map_or(from_block, |block| from_block.max(block + 1));
    let current_block = client.get_current_block().await?;
    ensure!(
        follow || to_block.is_none_or(|block| block <= current_block),
        "--to-block is after the current block {current_block}; pass --follow to wait for it"
    );
    let last_block = to_block.or((!follow).then_some(current_block));
    if resumed_block.is_none() {
        write_stdout(&encode_payment_header(format))?;
    }
    let chunks =
        export_payments(client, format, PaymentFilter { first_block, last_block, accounts });
    write_chunks(chunks, cursor).await.context("the export is incomplete")?;
    match cursor.zip(last_block) {
        Some((path, block)) if block >= first_block => write_cursor(path, block),
        _ => Ok(()),
    }
}

async fn write_chunks(
    chunks: impl Stream<Item = Result<Chunk, BulkError>>,
    cursor: Option<&Path>,
) -> anyhow::Result<()> {
    let bar = create_progress_bar("exporting", None);
    if io::IsTerminal::is_terminal(&io::stdout()) {
        bar.finish_and_clear();
    }
    let mut chunks = pin!(chunks);
    let mut record_count = 0;
    while let Some(chunk) = chunks.try_next().await? {
        write_stdout(&chunk.bytes)?;
        if let Some((path, block)) = cursor.zip(chunk.last_block) {
            write_cursor(path, block)?;
        }
        record_count += chunk.record_count;
        bar.set_message(format!("exported {record_count} records"));
    }
    bar.finish_and_clear();
    Ok(())
}

fn write_stdout(bytes: &[u8]) -> io::Result<()> {
    block_in_place(|| io::stdout().write_all(bytes))
}

fn read_cursor(path: &Path) -> anyhow::Result<Option<BlockNumber>> {
    let context = || format!("cannot read a block number from the cursor {}", path.display());
    match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text.with_context(context)?.trim().parse().with_context(context)?)),
    }
}

/// The rows are durable before the cursor is, so a kill or a power loss repeats rows but loses none.
fn write_cursor(path: &Path, block: BlockNumber) -> anyhow::Result<()> {
    block_in_place(|| {
        sync_stdout().context("cannot sync the output")?;
        replace_file(path, &format!("{block}\n"))
            .with_context(|| format!("cannot write the cursor {}", path.display()))
    })
}
