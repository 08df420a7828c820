//! The store in a ClickHouse database, over HTTP in the format RowBinary.
//!
//! ClickHouse has no transactions, so a batch is written again after a crash, and an insert of the
//! crashed process can still complete later. Such rows are identical, because they depend only on
//! the ledger. `ReplacingMergeTree` removes them eventually, and each query until then.
//!
//! ClickHouse 18.16 reads and sorts all rows in a query's range. So a scan first finds a short range
//! in a table of sampled positions. Samples affect only the speed.

use std::{thread, time::Duration};

use mergeledger_protocol::index::{Entry, Order, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, BlockNumber, Lineage};
use ureq::Agent;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::row_binary::RowBinary;
use super::{Scan, Store, StoreError};
use crate::IndexBatch;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// ClickHouse sorts an insert on one thread, so a large batch uses several inserts at once.
const MAX_CONCURRENT_INSERT_COUNT: usize = 8;
const MIN_INSERT_ROW_COUNT: usize = 1 << 17;

/// The rows per mark of the primary index, below which a shorter range saves no read.
const INDEX_GRANULARITY: u32 = 1024;
/// The server's default of 480 keeps several copies of that many seconds of inserts.
const MERGED_PART_LIFETIME_SECONDS: u32 = 10;

const COMMON_COLUMNS: &str =
    "block UInt64, row_index UInt32, timestamp_micros UInt64, payment_id FixedString(16)";
const SAMPLE_COLUMNS: &str = "key FixedString(16), block UInt64, row_index UInt32";
const ENTRY_COLUMNS: &str = "leg_index UInt8, amount Int64, asset UInt32, \
    counterparty Nullable(UInt64), code UInt16, reference FixedString(16)";
/// Partitioning also gives each part a range of blocks, by which scans skip it.
const ENGINE: &str = "ENGINE = ReplacingMergeTree PARTITION BY intDiv(block, 4194304)";

pub struct ClickHouseStore {
    agent: Agent,
    url: String,
    database: String,
}

impl ClickHouseStore {
    /// Creates the database and its tables if they do not exist. `url` may hold a user and password.
    pub fn open(url: &str, database: &str) -> Result<Self, StoreError> {
        if !database.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            let message = format!("database {database:?} must consist of letters, digits and _");
            return Err(StoreError::ClickHouse(message));
        }
        if !url.starts_with("http://") {
            return Err(StoreError::ClickHouse("the URL must start with http://".to_owned()));
        }
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        // The server closes an idle connection after 3 s.
        let config =
            config.max_idle_age(Duration::from_secs(1)).timeout_global(Some(REQUEST_TIMEOUT));
        let (url, database) = (url.to_owned(), format!("`{database}`"));
        let store = Self { agent: config.build().into(), url, database };
        let database = &store.database;
        store.send_statement(format!("CREATE DATABASE IF NOT EXISTS {database}").as_bytes())?;
        for (table, columns, key) in [
            (
                "entries",
                format!("account UInt64, {COMMON_COLUMNS}, {ENTRY_COLUMNS}"),
                "account, block, row_index",
            ),
            (
                "payment_references",
                format!("reference FixedString(16), {COMMON_COLUMNS}"),
                "reference, block, row_index",
            ),
            ("entries_samples", SAMPLE_COLUMNS.to_owned(), "key, block, row_index"),
            ("payment_references_samples", SAMPLE_COLUMNS.to_owned(), "key, block, row_index"),
            (
                "blocks",
                "block UInt64, timestamp_micros UInt64, lineage UInt64".to_owned(),
                "timestamp_micros, block",
            ),
        ] {
            let sql = format!(
                "CREATE TABLE IF NOT EXISTS {database}.{table} ({columns}) {ENGINE} \
                 ORDER BY ({key}) SETTINGS index_granularity = {INDEX_GRANULARITY}, \
                 old_parts_lifetime = {MERGED_PART_LIFETIME_SECONDS}"
            );
            store.send_statement(sql.as_bytes())?;
        }
        Ok(store)
    }

    fn send_statement(&self, statement: &[u8]) -> Result<Vec<u8>, StoreError> {
        let convert_error = |error: ureq::Error| StoreError::ClickHouse(error.to_string());
        // Without this setting, a late error follows the status 200 and a part of the rows.
        let request = self.agent.post(&self.url).query("wait_end_of_query", "1");
        let mut response = request.send(statement).map_err(convert_error)?;
        let body = response.body_mut().read_to_vec().map_err(convert_error)?;
        if !response.status().is_success() {
            let text = String::from_utf8_lossy(&body);
            let message = text.lines().next().unwrap_or_default();
            return Err(StoreError::ClickHouse(format!("status {}: {message}", response.status())));
        }
        Ok(body)
    }

    fn select_rows<T: RowBinary>(&self, columns: &str, source: &str) -> Result<Vec<T>, StoreError> {
        let sql = format!("SELECT {columns} FROM {}.{source} FORMAT RowBinary", self.database);
        let body = self.send_statement(sql.as_bytes())?;
        let (mut input, mut rows) = (&body[..], Vec::new());
        while !input.is_empty() {
            let create_error = || StoreError::ClickHouse(format!("incomplete row from {sql}"));
            rows.push(T::decode_row(&mut input).ok_or_else(create_error)?);
        }
        Ok(rows)
    }

    /// `source` is ordered by its key. With `DISTINCT` or `LIMIT BY`, the server would sort all rows.
    fn select_distinct_rows<T: RowBinary + PartialEq>(
        &self,
        source: &str,
        limit: usize,
    ) -> Result<Vec<T>, StoreError> {
        let mut row_limit = limit;
        loop {
            let mut rows = self.select_rows("*", &format!("{source} LIMIT {row_limit}"))?;
            let has_all_rows = rows.len() < row_limit;
            rows.dedup();
            if has_all_rows || rows.len() >= limit {
                rows.truncate(limit);
                return Ok(rows);
            }
            row_limit *= 2;
        }
    }

    /// Returns 0 if no row matches.
    fn select_aggregate(&self, aggregate: &str, source: &str) -> Result<u64, StoreError> {
        Ok(self.select_rows(aggregate, source)?.pop().unwrap_or(0))
    }

    fn insert_rows(&self, table: &str, rows: &[impl RowBinary]) -> Result<(), StoreError> {
        let mut body =
            format!("INSERT INTO {}.{table} FORMAT RowBinary\n", self.database).into_bytes();
        body.reserve(size_of_val(rows));
        rows.iter().for_each(|row| row.encode_row(&mut body));
        self.send_statement(&body).map(drop)
    }

    /// `get_key` returns a row's first column and its position.
    fn insert_with_samples<T: RowBinary + Sync>(
        &self,
        table: &str,
        rows: &[T],
        get_key: impl Fn(&T) -> (u128, RowPosition),
    ) -> Result<(), StoreError> {
        let chunk_size = rows.len().div_ceil(MAX_CONCURRENT_INSERT_COUNT).max(MIN_INSERT_ROW_COUNT);
        thread::scope(|scope| {
            let start_insert = |chunk| scope.spawn(move || self.insert_rows(table, chunk));
            let inserts: Vec<_> = rows.chunks(chunk_size).map(start_insert).collect();
            let samples: Vec<_> =
                rows.iter().map(get_key).filter(|key| is_sampled(key.1)).collect();
            if !samples.is_empty() {
                self.insert_rows(&format!("{table}_samples"), &samples)?;
            }
            inserts.into_iter().try_for_each(|insert| insert.join().expect("an insert panicked"))
        })
    }

    /// `condition` selects the rows whose first column is `key`.
    fn scan_rows<T: RowBinary + PartialEq>(
        &self,
        table: &str,
        condition: &str,
        key: u128,
        scan: Scan,
    ) -> Result<Vec<T>, StoreError> {
        let limit = scan.limit as usize;
        let source = format!("{table}_samples WHERE key = {}", format_key(key));
        let sample_source = format!("{source} AND {}", format_range(scan));
        // The range through this many samples is expected to hold more than two pages.
        let mut sample_count = 2 + 2 * limit / INDEX_GRANULARITY as usize;
        loop {
            let samples: Vec<(u128, RowPosition)> =
                self.select_distinct_rows(&sample_source, sample_count)?;
            let bound = samples.get(sample_count - 1).map(|sample| sample.1);
            let range = format_range(match (bound, scan.order) {
                (Some(last), Order::OldestFirst) => Scan { last, ..scan },
                (Some(first), Order::NewestFirst) => Scan { first, ..scan },
                (None, _) => scan,
            });
            let source = format!("{table} WHERE {condition} AND {range}");
            let rows = self.select_distinct_rows(&source, limit)?;
            if rows.len() == limit || bound.is_none() {
                return Ok(rows);
            }
            sample_count *= 2;
        }
    }
}

/// Selects one position in `INDEX_GRANULARITY`. A stride could miss an account in a regular pattern.
fn is_sampled(position: RowPosition) -> bool {
    let hash = xxh3_64_with_seed(&position.index.to_le_bytes(), position.block.0);
    hash.is_multiple_of(INDEX_GRANULARITY.into())
}

fn format_key(key: u128) -> String {
    format!("toFixedString(unhex('{key:032x}'), 16)")
}

/// Returns a condition and an order.
fn format_range(scan: Scan) -> String {
    let RowPosition { block: first_block, index: first_index } = scan.first;
    let RowPosition { block: last_block, index: last_index } = scan.last;
    format!(
        "block BETWEEN {first_block} AND {last_block} \
         AND (block > {first_block} OR row_index >= {first_index}) \
         AND (block < {last_block} OR row_index <= {last_index}) {}",
        scan.get_order_clause(),
    )
}

impl Store for ClickHouseStore {
    fn load_checkpoint(&self) -> Result<Option<(Lineage, BlockNumber)>, StoreError> {
        let row = self.select_rows("lineage, block", "blocks ORDER BY block DESC LIMIT 1")?.pop();
        Ok(row.map(|[lineage, block]: [u64; 2]| (Lineage(lineage), BlockNumber(block))))
    }

    fn write_batch(&self, batch: IndexBatch) -> Result<(), StoreError> {
        self.insert_with_samples("entries", &batch.entries, |row| {
            (row.account.0.into(), row.position)
        })?;
        self.insert_with_samples("payment_references", &batch.references, |row| {
            (row.reference, row.position)
        })?;
        let rows = batch.blocks.iter().map(|&(block, time)| [block.0, time, batch.lineage.0]);
        self.insert_rows("blocks", &rows.collect::<Vec<_>>())
    }

    fn find_block_before(&self, timestamp_micros: u64) -> Result<BlockNumber, StoreError> {
        let source = format!("blocks WHERE timestamp_micros < {timestamp_micros}");
        self.select_aggregate("max(block)", &source).map(BlockNumber)
    }

    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, StoreError> {
        let source = format!("entries FINAL WHERE account = {account} AND block <= {block}");
        self.select_aggregate("sum(amount)", &source).map(u64::cast_signed)
    }

    fn scan_entries(&self, account: AccountId, scan: Scan) -> Result<Vec<Entry>, StoreError> {
        self.scan_rows("entries", &format!("account = {account}"), account.0.into(), scan)
    }

    fn scan_references(
        &self,
        reference: u128,
        scan: Scan,
    ) -> Result<Vec<ReferenceRow>, StoreError> {
        let condition = format!("reference = {}", format_key(reference));
        self.scan_rows("payment_references", &condition, reference, scan)
    }
}
