//! The store in a ClickHouse database.
//!
//! ClickHouse has no transactions, so a batch is written again after a crash, and an insert of the
//! crashed process can still complete later. Such rows are identical, because they depend only on
//! the ledger. `ReplacingMergeTree` removes them eventually, and each query until then.
//!
//! ClickHouse 18.16 reads and sorts all rows in a query's range. So the scan of a key with many rows first
//! finds a short range in a table of sampled positions. Samples affect only the speed.

mod audit;
mod columns;
mod database;
mod definitions;
mod metadata;
mod native;
mod resolver;
mod row;
mod schema;

use std::collections::HashSet;
use std::{thread, time::Duration};

use mergeledger_protocol::index::{Entry, Order, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, BlockNumber, Lineage};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::columns::format_column_names;
use self::database::Database;
use self::metadata::{Metadata, find_filtered_table};
use self::row::Row;
use self::schema::{INDEX_GRANULARITY, PARTITION_BLOCK_COUNT};
use super::{Scan, Store, StoreError, StoredBlocks};
use crate::batch::{IndexBatch, sort_entry_keys};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// A check takes five queries or more, which cost the server more than a page does.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// An insert takes one thread on each side, so a large batch uses several inserts at once.
const MAX_CONCURRENT_INSERT_COUNT: usize = 8;
/// Each insert is a part, and smaller parts take more merges.
const TARGET_INSERT_ROW_COUNT: usize = 1 << 20;
/// About six such inserts.
const MAX_BATCH_BYTES: usize = 256 << 20;
const MAX_HOT_KEY_COUNT: usize = 1 << 16;

pub struct ClickHouseStore {
    database: Database,
    /// `None` while an audit is due.
    expected_metadata: Mutex<Option<Metadata>>,
    /// Held from the start of an insert until `expected_metadata` has its parts.
    insert_lock: Mutex<()>,
    /// The tables and keys of which a scan without samples has found too many rows.
    hot_keys: Mutex<HashSet<(&'static str, u128)>>,
}

impl ClickHouseStore {
    /// `url` may hold a user and password. The first audit creates the database and its tables.
    pub fn open(url: &str, database: &str) -> Result<Self, StoreError> {
        Ok(Self {
            database: Database::new(url, database, REQUEST_TIMEOUT)?,
            expected_metadata: Mutex::default(),
            insert_lock: Mutex::default(),
            hot_keys: Mutex::default(),
        })
    }

    fn lock_metadata(&self) -> Result<MappedMutexGuard<'_, Metadata>, StoreError> {
        MutexGuard::try_map(self.expected_metadata.lock(), Option::as_mut)
            .map_err(|_| StoreError::from_due_audit())
    }

    /// Makes an audit due.
    fn report_change(&self, reason: String) -> StoreError {
        *self.expected_metadata.lock() = None;
        StoreError::Changed(reason)
    }

    /// Returns a difference that a concurrent insert of this indexer would explain too.
    fn compare_metadata(&self) -> Result<Option<String>, StoreError> {
        let earlier = self.lock_metadata()?.clone();
        let actual = Metadata::fetch(&self.database, earlier.audit_id)?;
        let mut guard = self.expected_metadata.lock();
        let current = guard.as_mut().filter(|current| current.audit_id == earlier.audit_id);
        let current = current.ok_or_else(StoreError::from_due_audit)?;
        if let Some(reason) = earlier.find_loss(&actual) {
            *guard = None;
            return Err(StoreError::Changed(reason));
        }
        let difference = earlier.find_foreign_write(&actual);
        if difference.is_none() {
            current.add_parts(actual);
        }
        Ok(difference)
    }

    /// Returns what `find_change` also finds while no insert is in flight.
    fn confirm_change<T>(
        &self,
        find_change: impl Fn() -> Result<Option<T>, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        if find_change()?.is_none() {
            return Ok(None);
        }
        let _guard = self.insert_lock.lock();
        find_change()
    }

    fn check_visibility(&self) -> Result<(), StoreError> {
        let Some(table) = self.confirm_change(|| find_filtered_table(&self.database))? else {
            return Ok(());
        };
        Err(self.report_change(format!("a row policy or a filter hides rows of {table}")))
    }

    /// `insert` must add `part_count` parts to `table`: one per statement and partition.
    fn track_insert(
        &self,
        table: &str,
        part_count: usize,
        insert: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let guard = self.insert_lock.lock();
        insert()?;
        self.lock_metadata()?.record_insert(table, part_count);
        MutexGuard::unlock_fair(guard);
        Ok(())
    }

    /// Inserts `create_rows` of each chunk of `items`. `get_key` returns a row's first column and
    /// its position.
    fn insert_with_samples<'a, T: Send, I: ExactSizeIterator<Item: Row>>(
        &self,
        table: &str,
        items: &'a mut [T],
        get_key: impl Fn(&T) -> (u128, RowPosition),
        create_rows: impl Fn(&'a mut [T]) -> I + Copy + Send,
    ) -> Result<(), StoreError> {
        let samples: Vec<_> = items.iter().map(&get_key).filter(|key| is_sampled(key.1)).collect();
        let chunk_count = items.len().div_ceil(TARGET_INSERT_ROW_COUNT);
        let chunk_size = items.len().div_ceil(chunk_count.clamp(1, MAX_CONCURRENT_INSERT_COUNT));
        let count_chunk_parts = |chunk: &[T]| count_partitions(chunk, |item| get_key(item).1.block);
        let part_count = items.chunks(chunk_size.max(1)).map(count_chunk_parts).sum();
        self.track_insert(table, part_count, move || {
            thread::scope(move |scope| {
                let start_insert = |chunk| {
                    scope.spawn(move || self.database.insert_rows(table, create_rows(chunk)))
                };
                let inserts: Vec<_> =
                    items.chunks_mut(chunk_size.max(1)).map(start_insert).collect();
                self.database.insert_rows(&format!("{table}_samples"), samples)?;
                inserts
                    .into_iter()
                    .try_for_each(|insert| insert.join().expect("an insert panicked"))
            })
        })
    }

    /// `condition` selects the rows whose first column is `key`. Unless the key is hot, one query
    /// reads all its rows in the range.
    fn scan_rows<T: Row>(
        &self,
        table: &'static str,
        condition: &str,
        key: u128,
        scan: Scan,
        get_position: impl Fn(&T) -> RowPosition,
    ) -> Result<Vec<T>, StoreError> {
        if !self.hot_keys.lock().contains(&(table, key)) {
            let (range, max_count) = (format_range(scan), scan.limit.max(INDEX_GRANULARITY));
            let source =
                format!("{table} FINAL PREWHERE {condition} WHERE {range} LIMIT {max_count}");
            let mut rows = self.database.select_rows(&format_column_names(table), &source)?;
            if rows.len() < max_count as usize {
                rows.sort_unstable_by_key(get_position);
                if scan.order == Order::NewestFirst {
                    rows.reverse();
                }
                rows.truncate(scan.limit as usize);
                return Ok(rows);
            }
            let mut hot_keys = self.hot_keys.lock();
            if hot_keys.len() == MAX_HOT_KEY_COUNT {
                hot_keys.clear();
            }
            hot_keys.insert((table, key));
        }
        self.scan_with_samples(table, condition, key, scan)
    }

    fn scan_with_samples<T: Row>(
        &self,
        table: &str,
        condition: &str,
        key: u128,
        scan: Scan,
    ) -> Result<Vec<T>, StoreError> {
        let (limit, order) = (scan.limit as usize, scan.get_order_clause());
        let source = format!("{table}_samples WHERE key = {}", format_key(key));
        let sample_source = format!("{source} AND {} {order}", format_range(scan));
        // The range through this many samples is expected to hold more than two pages.
        let mut sample_count = 2 + 2 * limit / INDEX_GRANULARITY as usize;
        loop {
            let samples: Vec<(u128, RowPosition)> = self.database.select_distinct_rows(
                "key, block, row_index",
                &sample_source,
                sample_count,
            )?;
            let bound = samples.get(sample_count - 1).map(|sample| sample.1);
            let range = format_range(match (bound, scan.order) {
                (Some(last), Order::OldestFirst) => Scan { last, ..scan },
                (Some(first), Order::NewestFirst) => Scan { first, ..scan },
                (None, _) => scan,
            });
            let source =
                format!("{table} FINAL PREWHERE {condition} WHERE {range} {order} LIMIT {limit}");
            let rows = self.database.select_rows(&format_column_names(table), &source)?;
            if rows.len() == limit || bound.is_none() {
                return Ok(rows);
            }
            sample_count *= 2;
        }
    }
}

/// `rows` are in block order.
fn count_partitions<T>(rows: &[T], get_block: impl Fn(&T) -> BlockNumber) -> usize {
    let get_partition = |row| get_block(row).0 / PARTITION_BLOCK_COUNT;
    let boundaries =
        rows.windows(2).filter(|pair| get_partition(&pair[0]) != get_partition(&pair[1]));
    boundaries.count() + usize::from(!rows.is_empty())
}

/// Selects one position in `INDEX_GRANULARITY`. A stride could miss an account in a regular pattern.
fn is_sampled(position: RowPosition) -> bool {
    let hash = xxh3_64_with_seed(&position.index.to_le_bytes(), position.block.0);
    hash.is_multiple_of(INDEX_GRANULARITY.into())
}

fn format_key(key: u128) -> String {
    format!("toFixedString(unhex('{key:032x}'), 16)")
}

fn format_range(scan: Scan) -> String {
    let RowPosition { block: first_block, index: first_index } = scan.first;
    let RowPosition { block: last_block, index: last_index } = scan.last;
    format!(
        "block BETWEEN {first_block} AND {last_block} \
         AND (block > {first_block} OR row_index >= {first_index}) \
         AND (block < {last_block} OR row_index <= {last_index})"
    )
}

impl Store for ClickHouseStore {
    fn prepare_audit(&self, lineage: Lineage) -> Result<(), StoreError> {
        schema::create_missing_tables(&self.database)?;
        // This comes first, so that a replacement of the claimed database fails the next check.
        let metadata = Metadata::register_audit(&self.database)?;
        definitions::check_definitions(&self.database)?;
        self.check_visibility()?;
        schema::claim_database(&self.database, lineage)?;
        *self.expected_metadata.lock() = Some(metadata);
        Ok(())
    }

    fn hash_blocks(
        &self,
        first: BlockNumber,
        last: BlockNumber,
    ) -> Result<(StoredBlocks, BlockNumber), StoreError> {
        audit::hash_blocks(&self.database, first, last)
    }

    fn check_integrity(&self) -> Result<(), StoreError> {
        if let Some(reason) = self.confirm_change(|| self.compare_metadata())? {
            return Err(self.report_change(reason));
        }
        self.check_visibility()
    }

    fn get_min_check_interval(&self) -> Duration {
        MIN_CHECK_INTERVAL
    }

    fn get_max_batch_bytes(&self) -> usize {
        MAX_BATCH_BYTES
    }

    fn write_batch(&self, batch: &mut IndexBatch) -> Result<(), StoreError> {
        // Another ledger's indexer may have claimed the database after a `DROP DATABASE`.
        self.check_integrity()?;
        let (source, lineage) = (&batch.entry_source, batch.lineage);
        self.insert_with_samples(
            "entries",
            &mut batch.entry_keys,
            |key| (key.account.0.into(), source.get_position(key)),
            // The server skips its own, slower sort if the rows are in order.
            |keys| {
                sort_entry_keys(keys);
                source.iter_entries(keys)
            },
        )?;
        self.insert_with_samples(
            "payment_references",
            &mut batch.references,
            |row| (row.reference, row.position),
            |rows| {
                rows.sort_unstable_by_key(|row| (row.reference, row.position));
                rows.iter().copied()
            },
        )?;
        let rows = batch
            .get_new_blocks()
            .iter()
            .map(|summary| [summary.block.0, summary.timestamp_micros, lineage.0]);
        let part_count = count_partitions(batch.get_new_blocks(), |summary| summary.block);
        self.track_insert("blocks", part_count, || self.database.insert_rows("blocks", rows))?;
        let sizes = batch.blocks.iter().map(|summary| {
            let [entry_count, reference_count, _] = summary.get_row_counts();
            let (block, previous_block) = (summary.block.0, summary.previous_block.0);
            [block, previous_block, entry_count, reference_count, summary.get_checksum()]
        });
        self.database.insert_rows("block_sizes", sizes)?;
        Ok(())
    }

    fn find_block_before(&self, timestamp_micros: u64) -> Result<BlockNumber, StoreError> {
        let source = format!("blocks WHERE timestamp_micros < {timestamp_micros}");
        self.database.select_aggregate("max(block)", &source).map(BlockNumber)
    }

    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, StoreError> {
        let source = format!("entries FINAL WHERE account = {account} AND block <= {block}");
        self.database.select_aggregate("sum(amount)", &source).map(u64::cast_signed)
    }

    fn scan_entries(&self, account: AccountId, scan: Scan) -> Result<Vec<Entry>, StoreError> {
        self.scan_rows(
            "entries",
            &format!("account = {account}"),
            account.0.into(),
            scan,
            |row: &Entry| row.position,
        )
    }

    fn scan_references(
        &self,
        reference: u128,
        scan: Scan,
    ) -> Result<Vec<ReferenceRow>, StoreError> {
        let condition = format!("reference = {}", format_key(reference));
        self.scan_rows("payment_references", &condition, reference, scan, |row: &ReferenceRow| {
            row.position
        })
    }
}
