//! `mergeledger export`.

use std::io::{self, Write};
use std::{cell::Cell, path::PathBuf, pin::pin};

use anyhow::{Context, bail, ensure};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use mergeledger_bulk::export::{
    Chunk, PaymentFilter, encode_balance_header, encode_payment_header, export_balances,
    export_payments,
};
use mergeledger_bulk::{BulkError, Format};
use mergeledger_client::Client;
use mergeledger_schema::parse_account_id;
use mergeledger_types::{AccountId, BlockNumber};
use tokio::task::block_in_place;

use crate::durable_file::remove_partial_stdout_line;
use crate::exit::{CommandResult, ExitStatus};
use crate::export_cursor::{ExportCursor, FeedScope};
use crate::options::GlobalOptions;
use crate::output::create_progress_bar;
use crate::stop_signal::listen_for_stop_signal;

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
    /// Only the operations and legs that name this account; may be repeated
    #[arg(long = "account", value_name = "ACCOUNT", value_parser = parse_account_id)]
    accounts: Vec<AccountId>,
    /// Record the last completely printed block in FILE, and resume after it if FILE exists;
    /// stdout must be a file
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
    let cursor = match cursor {
        Some(path) => {
            let accounts = accounts.iter().map(|account| account.0).collect();
            let scope = FeedScope { lineage: client.get_lineage().await?, accounts };
            Some(ExportCursor::acquire(path, scope)?)
        }
        None => None,
    };
    let current_block = client.get_current_block().await?;
    ensure!(
        follow || to_block.is_none_or(|block| block <= current_block),
        "--to-block is after the current block {current_block}; pass --follow to wait for it"
    );
    let last_block = to_block.or((!follow).then_some(current_block));
    let header = encode_payment_header(format, &accounts);
    let first_block = start_output(&header, cursor.as_ref(), from_block, current_block)?;
    let chunks =
        export_payments(client, format, PaymentFilter { first_block, last_block, accounts });
    let Some(cursor) = &cursor else {
        return write_chunks(chunks, None).await.context("the export is incomplete");
    };
    // A signal takes effect only between chunks, where the cursor matches the output.
    let is_interrupted = Cell::new(false);
    let chunks = chunks.take_until(listen_for_stop_signal()?.map(|()| is_interrupted.set(true)));
    write_chunks(chunks, Some(cursor)).await.context("the export is incomplete")?;
    match last_block {
        Some(_) if is_interrupted.get() => {
            bail!("the export was interrupted; run it again to resume")
        }
        Some(block) if block >= first_block => cursor.write_block(block),
        _ => Ok(()),
    }
}

/// Prints the header, or prepares the output of an earlier run. Returns the first block to print.
fn start_output(
    header: &[u8],
    cursor: Option<&ExportCursor>,
    from_block: BlockNumber,
    current_block: BlockNumber,
) -> anyhow::Result<BlockNumber> {
    if let Some(cursor) = cursor
        && let Some(block) = cursor.read_block(from_block)?
    {
        ensure!(
            block <= current_block || block == from_block.saturating_sub(1),
            "the cursor is at block {block}, but the current block is {current_block}; \
             does it belong to another cluster?"
        );
        match remove_partial_stdout_line() {
            // A service manager may have opened a file that this user cannot read.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                eprintln!("warning: cannot check the output for a partial row: {error}");
            }
            result => result.context("cannot remove a partial row from the output")?,
        }
        // This gives a cursor of version 0.1.0 its scope, even if no block follows.
        let block = block.max(from_block.saturating_sub(1));
        cursor.write_block(block)?;
        return Ok(block + 1);
    }
    write_stdout(header)?;
    if let Some(cursor) = cursor {
        // From here on a rerun resumes, and so does not repeat the header.
        cursor.write_block(from_block.saturating_sub(1))?;
    }
    Ok(from_block)
}

async fn write_chunks(
    chunks: impl Stream<Item = Result<Chunk, BulkError>>,
    cursor: Option<&ExportCursor>,
) -> anyhow::Result<()> {
    let bar = create_progress_bar("exporting", None);
    if io::IsTerminal::is_terminal(&io::stdout()) {
        bar.finish_and_clear();
    }
    let mut chunks = pin!(chunks);
    let mut record_count = 0;
    while let Some(chunk) = chunks.try_next().await? {
        write_stdout(
            cursor.map_or(Ok(&chunk.bytes[..]), |it| it.skip_printed_rows(&chunk.bytes))?,
        )?;
        if let Some((cursor, block)) = cursor.zip(chunk.last_block) {
            cursor.write_block(block)?;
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
