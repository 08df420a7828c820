//! Exports all balances at one block, and the feed of outcomes in block order.
//!
//! Fetching, encoding and writing overlap, and encoding uses several threads, but the output keeps
//! the order of the input. A slow reader slows the export down; nothing is dropped.

use std::time::{Duration, Instant};
use std::{borrow::Cow, sync::Arc};

use foldhash::HashSet;
use futures_util::{Stream, TryStreamExt, stream};
use mergeledger_client::{AccountScan, Client, ClientError, Consistency, PaymentFeed};
use mergeledger_schema::response::{AccountResponse, LegResponse, PaymentResponse};
use mergeledger_schema::{Decimal, escape_controls, escape_formula};
use mergeledger_types::{
    Account, AccountId, ActorId, Actors, BlockNumber, DecidedBlock, Lineage, Partition,
};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::encoder::{Format, RowEncoder};
use crate::{BulkError, join_task};

const BALANCE_COLUMNS: &str = "id,asset,balance,block,floor,ceiling,debit_cap_per_block,\
                               credit_cap_per_block,debits_frozen,credits_frozen,reference,\
                               debit_cap_per_day,credit_cap_per_day,debit_cap_per_month,\
                               credit_cap_per_month,utc_offset_seconds,debited_this_day,\
                               credited_this_day,debited_this_month,credited_this_month,\
                               debit_count_per_day,credit_count_per_day,debit_count_this_day,\
                               credit_count_this_day,held,available";
const PAYMENT_COLUMNS: &str =
    "id,kind,from,to,amount,asset,status,block,reason,account,code,reference,timestamp";
/// They follow the columns of release 0.4.0.
const ADDED_PAYMENT_COLUMNS: &str =
    "settlement_type,settled_payment_id,released_amount,expires_at,memo,actor";

const CONCURRENT_CHUNK_COUNT: usize = 8;
/// The least time before a chunk without rows, which only advances `last_block`.
const EMPTY_CHUNK_INTERVAL: Duration = Duration::from_secs(1);

/// Encoded rows, to be written in the order in which they are yielded.
pub struct Chunk {
    pub bytes: Vec<u8>,
    /// The accounts or operations in `bytes`.
    pub record_count: u64,
    /// The output is complete through this block once `bytes` is written. Only in the payment feed.
    pub last_block: Option<BlockNumber>,
}

#[derive(Clone, Debug)]
pub struct PaymentFilter {
    pub first_block: BlockNumber,
    /// `None` follows the ledger forever.
    pub last_block: Option<BlockNumber>,
    /// Keeps the operations and legs that name any of these accounts. Empty keeps all.
    pub accounts: Vec<AccountId>,
    pub partition: Partition,
}

pub fn encode_balance_header(format: Format) -> Vec<u8> {
    format.encode_header(BALANCE_COLUMNS)
}

/// `can_read_all` is that of the client's scope.
pub fn encode_payment_header(
    format: Format,
    accounts: &[AccountId],
    can_read_all: bool,
) -> Vec<u8> {
    let leg_column = if can_omit_legs(accounts, can_read_all) { ",leg" } else { "" };
    let filter_columns = if accounts.is_empty() { "" } else { ",omitted_leg_count" };
    format.encode_header(&format!(
        "{PAYMENT_COLUMNS}{filter_columns},{ADDED_PAYMENT_COLUMNS}{leg_column}"
    ))
}

fn can_omit_legs(accounts: &[AccountId], can_read_all: bool) -> bool {
    !accounts.is_empty() || !can_read_all
}

/// Yields every account as of the current block, in no particular order.
pub async fn export_balances(
    client: &Client,
    format: Format,
) -> Result<impl Stream<Item = Result<Chunk, BulkError>>, BulkError> {
    let scan = client.scan_accounts(Consistency::Current).await?;
    let block = scan.get_block();
    let chunks = encode_in_parallel(stream_pages(scan), move |accounts| {
        let mut encoder = RowEncoder::new(format);
        accounts
            .iter()
            .for_each(|account| encoder.encode_row(&AccountResponse::new(account, block)));
        Chunk { bytes: encoder.into_bytes(), record_count: accounts.len() as u64, last_block: None }
    });
    Ok(chunks)
}

pub(crate) fn stream_pages(
    scan: AccountScan,
) -> impl Stream<Item = Result<Vec<Account>, BulkError>> {
    stream::try_unfold(scan, async |mut scan| Ok(scan.next_page().await?.map(|page| (page, scan))))
}

/// Yields every stored operation of the range once: by block, then by shard. Each chunk holds whole
/// blocks. After an error, the stream continues with the first block that it has not yielded.
///
/// With `is_following`, a timeout at a block while newer ones are readable is
/// [`BulkError::UnreadableBlock`], so that the caller can tell it from an outage.
/// For `restore`, see [`PaymentResponse::with_lineage`].
pub fn export_payments(
    client: &Client,
    format: Format,
    PaymentFilter { first_block, last_block, accounts, partition }: PaymentFilter,
    restore: Option<(Lineage, BlockNumber)>,
    is_following: bool,
) -> impl Stream<Item = Result<Chunk, BulkError>> {
    let has_leg_column = can_omit_legs(&accounts, client.get_scope().can_read_all());
    let account_set = Arc::new(HashSet::from_iter(accounts.iter().copied()));
    let feed = client.export_payments(first_block, last_block).with_partition(partition);
    let feed = feed.with_accounts(accounts);
    let batches = stream::unfold(feed, move |mut feed| async move {
        let result = match read_chunk_blocks(&mut feed).await.transpose()? {
            Ok(blocks) => Ok((fetch_actors(client, &blocks).await, blocks)),
            Err(error) => Err(error),
        };
        let block = feed.get_next_block();
        let is_unreadable = is_following
            && matches!(result, Err(ClientError::Timeout))
            && is_block_unreadable(client, block).await == Ok(true);
        let result = if is_unreadable {
            Err(BulkError::UnreadableBlock(block))
        } else {
            result
                .and_then(|(actors, blocks)| Ok((blocks, block.saturating_sub(1), actors?)))
                .map_err(Into::into)
        };
        Some((result, feed))
    });
    encode_in_parallel(batches, move |(blocks, last_block, actors)| {
        encode_blocks(
            (&blocks, &actors),
            last_block,
            &account_set,
            restore,
            (format, has_leg_column),
        )
    })
}

/// Repeats after a timeout, because the feed has already passed `blocks`.
async fn fetch_actors(client: &Client, blocks: &[DecidedBlock]) -> Result<Actors, ClientError> {
    let tables = blocks.iter().map(|block| &block.operations);
    let max_id: Option<ActorId> =
        tables.flat_map(|table| (0..table.len()).map(|index| table.get_actor(index))).max();
    loop {
        match client.find_actors(max_id).await {
            Err(ClientError::Timeout) => {}
            result => return result,
        }
    }
}

/// Returns no block if the feed has only advanced over empty ones for `EMPTY_CHUNK_INTERVAL`.
async fn read_chunk_blocks(
    feed: &mut PaymentFeed,
) -> Result<Option<Vec<DecidedBlock>>, ClientError> {
    let start_time = Instant::now();
    loop {
        match feed.next_range().await? {
            Some(blocks) if blocks.is_empty() && start_time.elapsed() < EMPTY_CHUNK_INTERVAL => {}
            result => return Ok(result),
        }
    }
}

/// Returns whether a read of `block` times out between two successful reads of a newer block.
async fn is_block_unreadable(client: &Client, block: BlockNumber) -> Result<bool, ClientError> {
    let read_block = async |block| client.export_payments(block, Some(block)).next_range().await;
    let current_block = client.get_current_block().await?;
    if current_block <= block {
        return Ok(false);
    }
    read_block(current_block).await?;
    if !matches!(read_block(block).await, Err(ClientError::Timeout)) {
        return Ok(false);
    }
    read_block(client.get_current_block().await?).await.map(|_| true)
}

/// Returns the format and the block of a `line` that [`export_payments`] may have encoded.
pub fn parse_payment_row(line: &[u8]) -> Option<(Format, BlockNumber)> {
    #[derive(Deserialize)]
    struct BlockField {
        block: u64,
    }
    if let Ok(BlockField { block }) = serde_json::from_slice(line) {
        return Some((Format::JsonLines, BlockNumber(block)));
    }
    // Only the last two fields of a row can have quotes.
    let mut fields = PAYMENT_COLUMNS.split(',').zip(str::from_utf8(line).ok()?.split(','));
    let (_, block) = fields.find(|&(column, _)| column == "block")?;
    Some((Format::Csv, block.parse().ok()?))
}

/// Returns the `id` of a `line` for which [`parse_payment_row`] has a result.
pub fn parse_payment_row_id(line: &[u8]) -> Option<&[u8]> {
    #[derive(Deserialize)]
    struct IdField<'a> {
        id: &'a str,
    }
    match serde_json::from_slice(line) {
        Ok(IdField { id }) => Some(id.as_bytes()),
        Err(_) => line.split(|&byte| byte == b',').next(),
    }
}

/// Ignores what earlier releases did not print in `right`: the field `lineage`, the indices of legs, and
/// empty added columns. They also printed the `amount` of the first visible leg, and fewer escape
/// characters in a CSV row's `memo` and `actor`. It compares headers too.
pub fn is_same_payment_row(left: &[u8], right: &[u8]) -> bool {
    let parse_fields = |line| {
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(line).ok()?;
        fields.retain(|name, _| name != "lineage" && name != "amount");
        let legs =
            fields.get_mut("legs").and_then(|legs| legs.as_array_mut()).into_iter().flatten();
        legs.filter_map(|leg| leg.as_object_mut()).for_each(|leg| _ = leg.remove("leg"));
        Some(fields)
    };
    fn iter_unescaped_bytes(row: &[u8]) -> impl Iterator<Item = &u8> {
        row.iter().filter(|byte| !matches!(byte, b'\\' | b'\''))
    }
    let is_same_csv_row = |row: &[u8]| {
        let mut variants = [Some(row), row.strip_suffix(b",,,,,,")].into_iter().flatten();
        variants.any(|it| iter_unescaped_bytes(it).eq(iter_unescaped_bytes(right.trim_ascii_end())))
    };
    let last_comma_index = left.iter().rposition(|&byte| byte == b',');
    left == right
        || is_same_csv_row(left.trim_ascii_end())
        || last_comma_index.is_some_and(|index| is_same_csv_row(&left[..index]))
        || parse_fields(left).is_some_and(|fields| parse_fields(right) == Some(fields))
}

pub(crate) fn encode_in_parallel<T: Send + 'static>(
    inputs: impl Stream<Item = Result<T, BulkError>>,
    encode: impl FnOnce(T) -> Chunk + Clone + Send + 'static,
) -> impl Stream<Item = Result<Chunk, BulkError>> {
    let start_encoding = move |input| {
        let encode = encode.clone();
        let task = spawn_blocking(move || encode(input));
        async { Ok(join_task(task).await) }
    };
    inputs.map_ok(start_encoding).try_buffered(CONCURRENT_CHUNK_COUNT)
}

fn encode_blocks(
    (blocks, actors): (&[DecidedBlock], &Actors),
    last_block: BlockNumber,
    accounts: &HashSet<AccountId>,
    restore: Option<(Lineage, BlockNumber)>,
    (format, has_leg_column): (Format, bool),
) -> Chunk {
    let mut encoder = RowEncoder::new(format);
    let mut record_count = 0;
    for block in blocks {
        let timestamp = mergeledger_schema::format_timestamp(block.timestamp_micros);
        for index in 0..block.operations.len() {
            let mut payment =
                PaymentResponse::new(None, &block.get_stored_operation(index)).with_actor(actors);
            let omitted_leg_count = remove_other_legs(&mut payment, accounts);
            // Only another leg of this settlement's parent names one of `accounts`.
            if omitted_leg_count.is_some() && payment.legs.is_empty() {
                continue;
            }
            if payment.expires_in_seconds.is_some() {
                payment = payment.with_timestamp(block.timestamp_micros);
            }
            record_count += 1;
            match format {
                Format::Csv => {
                    let count = omitted_leg_count.or((!accounts.is_empty()).then_some(0));
                    encode_csv_rows(&mut encoder, &payment, &timestamp, count, has_leg_column)
                }
                Format::JsonLines => {
                    payment.timestamp = Some(timestamp.clone());
                    let payment = payment.with_lineage(restore);
                    encoder.encode_row(&PaymentLine { payment, omitted_leg_count });
                }
            }
        }
    }
    Chunk { bytes: encoder.into_bytes(), record_count, last_block: Some(last_block) }
}

/// Removes the legs that name none of `accounts`, and returns their count unless it is 0. The other
/// legs then have their indices.
fn remove_other_legs(
    payment: &mut PaymentResponse,
    accounts: &HashSet<AccountId>,
) -> Option<usize> {
    let is_selected = |Decimal(id)| accounts.is_empty() || accounts.contains(&AccountId(id));
    let is_kept = |leg: &LegResponse| is_selected(leg.from) || is_selected(leg.to);
    let omitted_count = payment.legs.iter().filter(|leg| !is_kept(leg)).count();
    if omitted_count == 0 {
        return None;
    }
    (0..).zip(&mut payment.legs).for_each(|(index, leg)| _ = leg.leg.get_or_insert(index));
    payment.legs.retain(|leg| is_kept(leg));
    Some(omitted_count)
}

#[derive(Serialize)]
struct PaymentLine {
    #[serde(flatten)]
    payment: PaymentResponse,
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_leg_count: Option<usize>,
}

/// The first six columns are those of a payments file.
#[derive(Serialize)]
struct PaymentRow<'a> {
    id: &'a str,
    kind: &'static str,
    from: Option<Decimal<u64>>,
    to: Option<Decimal<u64>>,
    amount: Option<Decimal<u64>>,
    asset: Option<u32>,
    status: &'static str,
    block: u64,
    reason: Option<&'static str>,
    account: Option<Decimal<u64>>,
    code: Option<u16>,
    reference: Option<Decimal<u128>>,
    timestamp: &'a str,
    /// In all rows of a filtered export.
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_leg_count: Option<usize>,
    settlement_type: Option<&'static str>,
    settled_payment_id: Option<&'a str>,
    /// Only in an operation's first row, so that the column can be summed.
    released_amount: Option<Decimal<u64>>,
    expires_at: Option<&'a str>,
    /// Has no line break, because a resumed export takes each line for a row.
    memo: Option<Cow<'a, str>>,
    actor: Option<Cow<'a, str>>,
    /// In all rows of an export that can omit legs. It is empty for an operation without legs.
    #[serde(skip_serializing_if = "Option::is_none")]
    leg: Option<Option<u16>>,
}

/// Encodes one row per leg.
fn encode_csv_rows(
    encoder: &mut RowEncoder,
    payment: &PaymentResponse,
    timestamp: &str,
    omitted_leg_count: Option<usize>,
    has_leg_column: bool,
) {
    let mut row = PaymentRow {
        id: &payment.id,
        kind: payment.operation_type.as_str(),
        from: payment.from,
        to: payment.to,
        amount: payment.amount,
        asset: payment.asset,
        status: payment.status.as_str(),
        block: payment.block,
        reason: payment.reason,
        account: payment.account,
        code: payment.code,
        reference: payment.reference,
        timestamp,
        omitted_leg_count,
        settlement_type: payment.settlement_type,
        settled_payment_id: payment.settled_payment_id.as_deref(),
        released_amount: payment.released_amount,
        expires_at: payment.expires_at.as_deref(),
        memo: payment.memo.as_deref().map(escape_controls).map(escape_formula),
        actor: payment.actor.as_deref().map(escape_controls).map(escape_formula),
        leg: has_leg_column.then_some(None),
    };
    if payment.legs.is_empty() {
        encoder.encode_row(&row);
    }
    for (index, leg) in (0..).zip(&payment.legs) {
        row.leg = has_leg_column.then_some(leg.leg.or(Some(index)));
        (row.from, row.to, row.amount, row.asset) =
            (Some(leg.from), Some(leg.to), Some(leg.amount), Some(leg.asset));
        encoder.encode_row(&row);
        row.released_amount = None;
    }
}
