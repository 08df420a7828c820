//! The store in one SQLite file. A batch is one transaction.
//!
//! SQLite's integers are signed, so IDs are stored with the same bits as `i64` or `i128`.

use std::ffi::OsStr;
use std::fs::{self, OpenOptions, Permissions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use mergeledger_protocol::index::{Entry, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, AssetId, BlockNumber, Lineage, PaymentId};
use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Row, ToSql, TransactionBehavior, params};

use super::{Scan, Store, StoreError};
use crate::batch::{EntryKey, EntrySource, IndexBatch, sort_entry_keys};

const SCHEMA_VERSION: i32 = 1;
const TABLE_NAMES: [&str; 3] = ["blocks", "entries", "payment_references"];

/// `running_sum` wraps, because rows are not in execution order. At a block's end it is the balance.
const SCHEMA: &str = "
    CREATE TABLE blocks (
        timestamp_micros INTEGER, block INTEGER, lineage INTEGER NOT NULL,
        PRIMARY KEY (timestamp_micros, block)
    ) WITHOUT ROWID;
    CREATE TABLE entries (
        account INTEGER, block INTEGER, row_index INTEGER, timestamp_micros INTEGER NOT NULL,
        payment_id BLOB NOT NULL, leg_index INTEGER NOT NULL, amount INTEGER NOT NULL,
        asset INTEGER NOT NULL, counterparty INTEGER, code INTEGER NOT NULL, reference BLOB,
        running_sum INTEGER NOT NULL,
        PRIMARY KEY (account, block, row_index)
    ) WITHOUT ROWID;
    CREATE TABLE payment_references (
        reference BLOB, block INTEGER, row_index INTEGER, timestamp_micros INTEGER NOT NULL,
        payment_id BLOB NOT NULL,
        PRIMARY KEY (reference, block, row_index)
    ) WITHOUT ROWID;";

/// With `NORMAL`, a power loss can undo the last transactions, which the indexer then repeats.
const WRITER_SETTINGS: &str = "
    PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA cache_size = -262144;
    PRAGMA wal_autocheckpoint = 65536; PRAGMA journal_size_limit = 536870912;";

/// The action of each table's trigger. It keeps the last row of `blocks` the checkpoint, whichever
/// program deletes a row.
const DELETION_ACTION: &str = "
    DELETE FROM blocks WHERE (timestamp_micros, block) >= (old.timestamp_micros, old.block);";
const MAX_BATCH_BYTES: usize = 128 << 20;

pub struct SqliteStore {
    path: PathBuf,
    /// Replaced if `path` names another file.
    file: Mutex<Arc<OpenFile>>,
    /// The checkpoint that was last loaded or written.
    expected_block: AtomicU64,
}

struct OpenFile {
    inode: u64,
    writer: Mutex<Connection>,
    idle_readers: Mutex<Vec<Connection>>,
}

impl OpenFile {
    fn open(path: &Path) -> Result<Self, StoreError> {
        // SQLite gives its other files the mode of this one.
        if !path.exists() {
            OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
        }
        // Even an unused writable connection recovers or checkpoints another program's journal.
        check_schema(&Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?)?;
        let metadata = path.metadata()?;
        // Earlier releases created readable files. Only their owner can change that.
        if metadata.mode() & 0o007 != 0 {
            for suffix in ["-wal", "-shm", ""] {
                let name = [path.as_os_str(), suffix.as_ref()].join(OsStr::new(""));
                _ = fs::set_permissions(name, Permissions::from_mode(0o600));
            }
        }
        let writer = Connection::open(path)?;
        if metadata.len() == 0 {
            // A crash must leave no rollback journal, which a read-only connection cannot recover.
            writer.execute_batch("PRAGMA journal_mode = MEMORY")?;
        }
        writer.execute_batch(WRITER_SETTINGS)?;
        Ok(Self { inode: metadata.ino(), writer: writer.into(), idle_readers: Mutex::default() })
    }

    fn has_path(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|metadata| metadata.ino() == self.inode)
    }
}

/// Returns true for an index, and false for an empty file.
fn check_schema(connection: &Connection) -> Result<bool, StoreError> {
    let sql = "SELECT user_version, (SELECT count(*) FROM sqlite_schema),
               (SELECT count(*) FROM sqlite_schema WHERE name IN (?, ?, ?)) FROM pragma_user_version";
    match connection.query_row(sql, TABLE_NAMES, |row| row.try_into())? {
        (0, 0, 0) => Ok(false),
        (SCHEMA_VERSION, _, table_count) if table_count == TABLE_NAMES.len() as u32 => Ok(true),
        (version, _, _) => Err(StoreError::OtherSchema(version)),
    }
}

fn create_missing_schema(writer: &mut Connection) -> Result<(), StoreError> {
    let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if !check_schema(&transaction)? {
        transaction.execute_batch(SCHEMA)?;
        transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    }
    for table in TABLE_NAMES {
        transaction.execute_batch(&format!(
            "CREATE TRIGGER IF NOT EXISTS {table}_deletion AFTER DELETE ON {table}
             BEGIN {DELETION_ACTION} END"
        ))?;
    }
    Ok(transaction.commit()?)
}

impl SqliteStore {
    /// Creates the file if it does not exist. It changes no file that it rejects.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        // The prefix keeps SQLite from interpreting names such as `:memory:`.
        let path = Path::new(".").join(path);
        let file = Mutex::new(Arc::new(OpenFile::open(&path)?));
        Ok(Self { path, file, expected_block: AtomicU64::new(0) })
    }

    fn get_file(&self) -> Arc<OpenFile> {
        Arc::clone(&self.file.lock())
    }

    fn run_reader<T, E>(
        &self,
        read: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, StoreError>
    where
        StoreError: From<E>,
    {
        let file = self.get_file();
        let idle_reader = file.idle_readers.lock().pop();
        let open_reader =
            || Connection::open_with_flags(&self.path, OpenFlags::SQLITE_OPEN_READ_WRITE);
        let reader = match idle_reader.map_or_else(open_reader, Ok) {
            Ok(reader) => reader,
            Err(error) => return Err(StoreError::Sqlite(error)),
        };
        let value = read(&reader)?;
        file.idle_readers.lock().push(reader);
        Ok(value)
    }

    /// The checkpoint can be later than expected, because a write commits before it is recorded.
    fn check_checkpoint(&self, connection: &Connection) -> Result<(), StoreError> {
        let expected = self.expected_block.load(Ordering::Acquire);
        let actual = find_last_block(connection, u64::MAX)?.map_or(0, |(_, block)| block.0);
        if actual < expected {
            return Err(StoreError::Changed(format!("it ends at block {actual}, not {expected}")));
        }
        Ok(())
    }

    /// `source` is a table with a condition on its first column, whose parameter is `key`.
    fn scan_rows<T>(
        &self,
        source: &str,
        key: impl ToSql,
        scan: Scan,
        decode_row: impl Fn(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, StoreError> {
        let sql = format!(
            "SELECT * FROM {source} AND (block, row_index) BETWEEN (?, ?) AND (?, ?) {} LIMIT ?",
            scan.get_order_clause()
        );
        let Scan { first, last, limit, .. } = scan;
        let parameters =
            (key, first.block.0 as i64, first.index, last.block.0 as i64, last.index, limit);
        self.run_reader(|reader| {
            reader.prepare_cached(&sql)?.query_map(parameters, decode_row)?.collect()
        })
    }
}

impl Store for SqliteStore {
    fn load_checkpoint(&self) -> Result<Option<(Lineage, BlockNumber)>, StoreError> {
        if !self.get_file().has_path(&self.path) {
            *self.file.lock() = Arc::new(OpenFile::open(&self.path)?);
        }
        create_missing_schema(&mut self.get_file().writer.lock())?;
        let checkpoint = self.run_reader(|reader| find_last_block(reader, u64::MAX))?;
        self.expected_block.store(checkpoint.map_or(0, |(_, block)| block.0), Ordering::Release);
        Ok(checkpoint)
    }

    fn check_integrity(&self) -> Result<(), StoreError> {
        if !self.get_file().has_path(&self.path) {
            return Err(StoreError::Changed(format!("{} was replaced", self.path.display())));
        }
        self.run_reader(|reader| self.check_checkpoint(reader))
    }

    fn get_max_batch_bytes(&self) -> usize {
        MAX_BATCH_BYTES
    }

    fn write_batch(&self, batch: IndexBatch) -> Result<(), StoreError> {
        let last_block = batch.blocks.last().expect("a batch has a block").block;
        let file = self.get_file();
        let mut writer = file.writer.lock();
        let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
        self.check_checkpoint(&transaction)?;
        insert_entries(&transaction, batch.entry_keys, &batch.entry_source)?;
        insert_references(&transaction, batch.references)?;
        for summary in batch.blocks {
            let row = [summary.timestamp_micros, summary.block.0, batch.lineage.0];
            let sql = "REPLACE INTO blocks VALUES (?, ?, ?)";
            transaction.prepare_cached(sql)?.execute(row.map(u64::cast_signed))?;
        }
        transaction.commit()?;
        self.expected_block.store(last_block.0, Ordering::Release);
        Ok(())
    }

    fn find_block_before(&self, timestamp_micros: u64) -> Result<BlockNumber, StoreError> {
        let row = self.run_reader(|reader| find_last_block(reader, timestamp_micros))?;
        Ok(row.map_or(BlockNumber(0), |(_, block)| block))
    }

    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, StoreError> {
        self.run_reader(|reader| read_balance(reader, account, block))
    }

    fn scan_entries(&self, account: AccountId, scan: Scan) -> Result<Vec<Entry>, StoreError> {
        self.scan_rows("entries WHERE account = ?", account.0 as i64, scan, |row| {
            let (position, timestamp_micros, payment_id) = decode_common_columns(row)?;
            Ok(Entry {
                account,
                position,
                timestamp_micros,
                payment_id,
                leg_index: row.get(5)?,
                amount: row.get(6)?,
                asset: AssetId(row.get(7)?),
                counterparty: row.get::<_, Option<i64>>(8)?.map(|id| AccountId(id as u64)),
                code: row.get(9)?,
                reference: row.get::<_, Option<i128>>(10)?.unwrap_or(0) as u128,
            })
        })
    }

    fn scan_references(
        &self,
        reference: u128,
        scan: Scan,
    ) -> Result<Vec<ReferenceRow>, StoreError> {
        self.scan_rows("payment_references WHERE reference = ?", reference as i128, scan, |row| {
            let (position, timestamp_micros, payment_id) = decode_common_columns(row)?;
            Ok(ReferenceRow { reference, position, timestamp_micros, payment_id })
        })
    }
}

fn get_unsigned(row: &Row, column_index: usize) -> rusqlite::Result<u64> {
    row.get(column_index).map(i64::cast_unsigned)
}

fn decode_common_columns(row: &Row) -> rusqlite::Result<(RowPosition, u64, PaymentId)> {
    let position = RowPosition { block: BlockNumber(get_unsigned(row, 1)?), index: row.get(2)? };
    Ok((position, get_unsigned(row, 3)?, PaymentId(row.get::<_, i128>(4)? as u128)))
}

/// Block timestamps never decrease, so the order of `blocks` is also that of block numbers.
fn find_last_block(
    connection: &Connection,
    end_time: u64,
) -> rusqlite::Result<Option<(Lineage, BlockNumber)>> {
    let sql = "SELECT lineage, block FROM blocks WHERE timestamp_micros < ?
               ORDER BY timestamp_micros DESC, block DESC LIMIT 1";
    let decode_row =
        |row: &Row| Ok((Lineage(get_unsigned(row, 0)?), BlockNumber(get_unsigned(row, 1)?)));
    let end_time = i64::try_from(end_time).unwrap_or(i64::MAX);
    connection.prepare_cached(sql)?.query_row([end_time], decode_row).optional()
}

fn read_balance(
    connection: &Connection,
    account: AccountId,
    block: BlockNumber,
) -> rusqlite::Result<i64> {
    let sql = "SELECT running_sum FROM entries WHERE account = ? AND block <= ?
               ORDER BY block DESC, row_index DESC LIMIT 1";
    let parameters = [account.0 as i64, block.0 as i64];
    let balance = connection.prepare_cached(sql)?.query_row(parameters, |row| row.get(0));
    Ok(balance.optional()?.unwrap_or(0))
}

/// Inserts in key order, so that each page of the table is written once. After a loss, some of the
/// rows can exist.
fn insert_entries(
    connection: &Connection,
    mut keys: Vec<EntryKey>,
    source: &EntrySource,
) -> rusqlite::Result<()> {
    sort_entry_keys(&mut keys);
    let sql = "REPLACE INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let mut statement = connection.prepare_cached(sql)?;
    for group in keys.chunk_by(|left, right| left.account == right.account) {
        let preceding_block = source.get_position(&group[0]).block.saturating_sub(1);
        let mut running_sum = read_balance(connection, group[0].account, preceding_block)?;
        for entry in source.iter_entries(group) {
            running_sum = running_sum.wrapping_add(entry.amount);
            statement.execute(params![
                entry.account.0 as i64,
                entry.position.block.0 as i64,
                entry.position.index,
                entry.timestamp_micros as i64,
                entry.payment_id.0 as i128,
                entry.leg_index,
                entry.amount,
                entry.asset.0,
                entry.counterparty.map(|id| id.0 as i64),
                entry.code,
                (entry.reference != 0).then_some(entry.reference as i128),
                running_sum,
            ])?;
        }
    }
    Ok(())
}

fn insert_references(connection: &Connection, mut rows: Vec<ReferenceRow>) -> rusqlite::Result<()> {
    rows.sort_unstable_by_key(|row| (row.reference, row.position));
    let sql = "REPLACE INTO payment_references VALUES (?, ?, ?, ?, ?)";
    let mut statement = connection.prepare_cached(sql)?;
    for ReferenceRow { reference, position, timestamp_micros, payment_id } in rows {
        let (block, time) = (position.block.0 as i64, timestamp_micros as i64);
        statement.execute((
            reference as i128,
            block,
            position.index,
            time,
            payment_id.0 as i128,
        ))?;
    }
    Ok(())
}
