//! `mergeledger export`.

use std::io::{self, Seek, Write};
use std::{cell::Cell, path::PathBuf, pin::pin, time::Duration};
use std::{fs::File, os::fd::AsFd};

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use mergeledger_bulk::export::{
    Chunk, PaymentFilter, encode_balance_header, encode_payment_header, export_balances,
    export_payments,
};
use mergeledger_bulk::period_close::{
    AssetTurnover, PeriodClose, close_period, encode_period_header,
};
use mergeledger_bulk::{BulkError, Format};
use mergeledger_client::ClientError;
use mergeledger_schema::{parse_account_id, parse_timestamp};
use mergeledger_types::{AccountId, BlockNumber};
use serde_json::json;
use tokio::task::block_in_place;

use crate::exit::{CommandResult, ExitStatus};
use crate::export_cursor::{ExportCursor, FeedScope};
use crate::options::GlobalOptions;
use crate::output::{Table, create_progress_bar, print_diagnostic};
use crate::stop_signal::listen_for_stop_signal;

/// Between the attempts of `--follow` to reach the cluster at its start.
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// More balances than this wait for a pipe in a temporary file.
const MAX_BUFFER_BYTES: usize = 64 << 20;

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
    /// Print every account as of one block, or its turnover in a finished period
    Balances {
        /// The period's start, included: an RFC 3339 time, or a date in UTC
        #[arg(long, value_name = "TIME", value_parser = parse_timestamp, requires = "to_time")]
        from_time: Option<u64>,
        /// The period's end, excluded
        #[arg(long, value_name = "TIME", value_parser = parse_timestamp, requires = "from_time")]
        to_time: Option<u64>,
    },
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
    /// Only this part of the feed, from 0 to --partition-count minus 1
    #[arg(long, value_name = "INDEX", requires = "partition_count")]
    partition: Option<u16>,
    /// The number of parts, at most the cluster's shard count
    #[arg(long, value_name = "COUNT", requires = "partition")]
    partition_count: Option<u16>,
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
    match arguments.subject {
        Subject::Balances { from_time: Some(start), to_time: Some(end) } => {
            let client = options.connect_client().await?;
            let (chunks, close) = close_period(&client, format, start..end).await?;
            write_stdout(&encode_period_header(format))?;
            write_balances(chunks.err_into()).await.context("the export is incomplete")?;
            print_totals(options, &close)?;
        }
        Subject::Balances { .. } => {
            let client = options.connect_client().await?;
            let chunks = export_balances(&client, format).await?.err_into();
            write_stdout(&encode_balance_header(format))?;
            write_balances(chunks).await.context("the export is incomplete")?;
        }
        Subject::Payments(mut arguments) => {
            // The scope is unknown before the connection, so this is the longer header.
            let header = encode_payment_header(format, &arguments.accounts, false);
            let cursor = arguments.cursor.take().map(|path| ExportCursor::acquire(path, header));
            let cursor = cursor.transpose()?;
            match print_payments(options, format, arguments, cursor.as_ref()).await {
                Err(error) if cursor.is_some_and(|cursor| cursor.prepare_error_message()) => {
                    // Without a line break, a later run removes the message with the partial row.
                    _ = write!(io::stderr(), " error: {error:#}");
                    return Ok(ExitStatus::Error);
                }
                result => result?,
            }
        }
    }
    Ok(ExitStatus::Success)
}

/// They go to stderr, so that every row of stdout is an account.
fn print_totals(options: &GlobalOptions, close: &PeriodClose) -> Result<(), BulkError> {
    let mut table = Table::new(["ASSET", "ACCOUNTS", "OPENING", "DEBITS", "CREDITS", "CLOSING"]);
    let mut assets = Vec::new();
    for (asset, total) in close.check_totals()? {
        let AssetTurnover { account_count, opening_balance, debits, credits, closing_balance } =
            total;
        table.add_row([
            &asset,
            &account_count,
            &opening_balance,
            &debits,
            &credits,
            &closing_balance,
        ]);
        assets.push(json!({
            "asset": asset, "account_count": account_count,
            "opening_balance": opening_balance.to_string(), "debits": debits.to_string(),
            "credits": credits.to_string(), "closing_balance": closing_balance.to_string(),
        }));
    }
    match options.json {
        true => print_diagnostic!("{}", json!({"block": close.block, "assets": assets})),
        false => {
            print_diagnostic!("{table}The totals equal the supply through block {}.", close.block)
        }
    }
    Ok(())
}

/// Replicas keep the scanned block only for minutes, so the scan must not wait for a pipe's reader.
async fn write_balances(chunks: impl Stream<Item = anyhow::Result<Chunk>>) -> anyhow::Result<()> {
    let mut stdout = open_stdout()?;
    if stdout.metadata()?.is_file() {
        return write_chunks(chunks, None).await;
    }
    let (mut chunks, mut buffer) = (pin!(chunks), tempfile::spooled_tempfile(MAX_BUFFER_BYTES));
    while let Some(chunk) = chunks.try_next().await? {
        block_in_place(|| buffer.write_all(&chunk.bytes))
            .context("cannot write a temporary file; set TMPDIR, or redirect stdout to a file")?;
    }
    buffer.rewind()?;
    Ok(block_in_place(|| io::copy(&mut buffer, &mut stdout)).map(drop)?)
}

async fn print_payments(
    options: &GlobalOptions,
    format: Format,
    arguments: PaymentArguments,
    cursor: Option<&ExportCursor>,
) -> anyhow::Result<()> {
    cursor.into_iter().try_for_each(ExportCursor::remove_partial_line)?;
    let PaymentArguments {
        from_block, to_block, follow, accounts, partition, partition_count, ..
    } = arguments;
    ensure!(to_block.is_none_or(|block| from_block <= block), "--to-block is before --from-block");
    let connect_client = async || {
        let client = options.connect_client().await?;
        let (lineage, block) = (client.get_lineage().await?, client.get_current_block().await?);
        let origin = client.get_current_config().await?.origin;
        anyhow::Ok((client, lineage, block, origin))
    };
    let (client, lineage, current_block, origin) = loop {
        match connect_client().await {
            Err(error) if follow && error.downcast_ref().is_some_and(report_outage) => {
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
            result => break result?,
        }
    };
    let partition = client.get_partition(partition.unwrap_or(0), partition_count.unwrap_or(1))?;
    let scope = FeedScope {
        lineage,
        accounts: accounts.iter().map(|account| account.0).collect(),
        partition,
    };
    let cursor = cursor.map(|cursor| (cursor, &scope));
    ensure!(
        follow || to_block.is_none_or(|block| block <= current_block),
        "--to-block is after the current block {current_block}; pass --follow to wait for it"
    );
    let last_block = to_block.or((!follow).then_some(current_block));
    let header = encode_payment_header(format, &accounts, client.get_scope().can_read_all());
    let first_block = start_output(&header, cursor, from_block, current_block)?;
    let filter = PaymentFilter { first_block, last_block, accounts, partition };
    let restore = origin.map(|origin| (lineage, origin.base_block));
    let chunks = export_payments(&client, format, filter, restore, follow);
    let chunks = chunks.filter_map(async |result| {
        if !matches!(&result, Err(BulkError::Client(error)) if follow && report_outage(error)) {
            return Some(result.map_err(anyhow::Error::from));
        }
        // To a connected client, another ledger at the same addresses looks like an outage.
        match connect_client().await {
            Ok((_, other, ..)) if other != lineage => {
                Some(Err(anyhow!("the cluster now has lineage {other} instead of {lineage}")))
            }
            Err(error)
                if matches!(error.downcast_ref(), Some(ClientError::Incompatible { .. })) =>
            {
                Some(Err(error))
            }
            _ => None,
        }
    });
    let Some((cursor, scope)) = cursor else {
        return write_chunks(chunks, None).await.context("the export is incomplete");
    };
    // A signal takes effect only between chunks, where the cursor matches the output.
    let is_interrupted = Cell::new(false);
    let chunks = chunks.take_until(listen_for_stop_signal()?.map(|()| is_interrupted.set(true)));
    write_chunks(chunks, Some((cursor, scope))).await.context("the export is incomplete")?;
    match last_block {
        Some(_) if is_interrupted.get() => {
            bail!("the export was interrupted; run it again to resume")
        }
        Some(block) if block >= first_block => cursor.write_block(scope, block),
        _ => Ok(()),
    }
}

/// Returns whether `error` ends with an outage, and logs it if so.
fn report_outage(error: &ClientError) -> bool {
    let is_outage = matches!(error, ClientError::Timeout | ClientError::NoSeedReachable(_));
    if is_outage {
        tracing::warn!(%error, "the export keeps waiting for the next block");
    }
    is_outage
}

/// Prints the header, or prepares the output of an earlier run. Returns the first block to print.
fn start_output(
    header: &[u8],
    cursor: Option<(&ExportCursor, &FeedScope)>,
    from_block: BlockNumber,
    current_block: BlockNumber,
) -> anyhow::Result<BlockNumber> {
    let Some((cursor, scope)) = cursor else {
        write_stdout(header)?;
        return Ok(from_block);
    };
    let position = cursor.read_position(scope, from_block)?;
    let previous_block = from_block.saturating_sub(1);
    let block = position.as_ref().map_or(previous_block, |position| position.block);
    ensure!(
        block <= current_block || block == previous_block,
        "the cursor is at block {block}, but the current block is {current_block}; \
         does it belong to another cluster?"
    );
    cursor.recover_output(position.as_ref())?;
    if position.is_none() {
        write_stdout(cursor.skip_printed_rows(header)?)?;
    }
    // From here on a rerun resumes without a header, and a cursor of version 0.1.0 has its scope.
    let block = block.max(previous_block);
    cursor.write_block(scope, block)?;
    Ok(block + 1)
}

async fn write_chunks(
    chunks: impl Stream<Item = anyhow::Result<Chunk>>,
    cursor: Option<(&ExportCursor, &FeedScope)>,
) -> anyhow::Result<()> {
    let bar = create_progress_bar("exporting", None);
    if io::IsTerminal::is_terminal(&io::stdout()) {
        bar.finish_and_clear();
    }
    let mut chunks = pin!(chunks);
    let mut record_count = 0;
    while let Some(chunk) = chunks.try_next().await? {
        write_stdout(
            cursor.map_or(Ok(&chunk.bytes[..]), |(it, _)| it.skip_printed_rows(&chunk.bytes))?,
        )?;
        if let Some(((cursor, scope), block)) = cursor.zip(chunk.last_block) {
            cursor.write_block(scope, block)?;
        }
        record_count += chunk.record_count;
        bar.set_message(format!("exported {record_count} records"));
    }
    bar.finish_and_clear();
    Ok(())
}

/// Bypasses the buffer of `Stdout`, which would print the rest of a failed write at the exit.
fn write_stdout(bytes: &[u8]) -> io::Result<()> {
    block_in_place(|| open_stdout()?.write_all(bytes))
}

fn open_stdout() -> io::Result<File> {
    Ok(io::stdout().as_fd().try_clone_to_owned()?.into())
}
