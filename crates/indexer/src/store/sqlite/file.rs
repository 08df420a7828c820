//! The connections to the file, and the detection of every change that they did not make.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mergeledger_types::Lineage;
use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, TransactionBehavior};
use rustix::io::Errno;

use super::audit::is_corruption;
use super::get_unsigned;
use crate::store::{StoreError, TABLE_NAMES, check_lineage};

const SCHEMA_VERSION: i32 = 2;
/// By schema version, what makes a file current. An empty file has version 0.
const MIGRATIONS: [&str; 3] = [SCHEMA, ADDED_COLUMNS, ""];
/// Identifies an index whose schema is unreadable. The files of earlier releases lack it.
const APPLICATION_ID: [u8; 4] = *b"MLIX";
/// In SQLite's file header.
const APPLICATION_ID_OFFSET: u64 = 68;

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
        running_sum INTEGER NOT NULL, kind INTEGER NOT NULL, memo TEXT NOT NULL,
        settled_payment_id BLOB,
        PRIMARY KEY (account, block, row_index)
    ) WITHOUT ROWID;
    CREATE TABLE payment_references (
        reference BLOB, block INTEGER, row_index INTEGER, timestamp_micros INTEGER NOT NULL,
        payment_id BLOB NOT NULL,
        PRIMARY KEY (reference, block, row_index)
    ) WITHOUT ROWID;";

/// Schema version 1 lacks these.
const ADDED_COLUMNS: &str = "
    ALTER TABLE entries ADD COLUMN kind INTEGER DEFAULT 0;
    ALTER TABLE entries ADD COLUMN memo TEXT DEFAULT '';
    ALTER TABLE entries ADD COLUMN settled_payment_id BLOB;";

/// The files of earlier releases lack these.
const ADDED_TABLES: &str = "
    CREATE TABLE IF NOT EXISTS checksums (block INTEGER PRIMARY KEY, checksum INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS owner (lineage INTEGER NOT NULL);";

/// With `FULL`, no query reads a page of the log whose writeback can still fail. An automatic
/// checkpoint would not report a failed sync.
const WRITER_SETTINGS: &str = "
    PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -262144;
    PRAGMA wal_autocheckpoint = 0;";
/// A longer log is checkpointed, and then truncated to this size.
const MAX_LOG_BYTES: u32 = 256 << 20;
const WRITER_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The inode, and the time of its last change.
type FileVersion = (u64, [i64; 2]);

pub(super) struct OpenFile {
    path: PathBuf,
    idle_readers: Mutex<Vec<Connection>>,
    writer: Mutex<Connection>,
    /// Its `data_version` changes with every commit, also of `writer`, but only once that is visible.
    monitor: Mutex<Connection>,
    /// Dropped after the connections, because closing it releases their POSIX locks.
    file: File,
    /// Only a checkpoint changes the main file. `None` during one.
    file_version: Mutex<Option<FileVersion>>,
    /// Of `writer`. The commit of any other connection changes it.
    data_version: i64,
    /// True while `writer` has checked `data_version`, and excludes other writers.
    is_in_transaction: AtomicBool,
    /// A `data_version` of `monitor` at which only `writer` had committed.
    verified_version: Mutex<Option<i64>>,
    needs_audit: AtomicBool,
}

impl OpenFile {
    /// `index_inode` is that of the last file that this function has created or found to be an index.
    /// Only that one is rebuilt if its header is unreadable.
    pub fn open(path: &Path, index_inode: &mut Option<u64>) -> Result<Self, StoreError> {
        // SQLite gives its other files the mode of this one.
        if !path.exists() {
            let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
            *index_inode = Some(file.metadata()?.ino());
            // Another program can still have those of a deleted file open.
            for suffix in ["-wal", "-shm"] {
                _ = fs::remove_file(append_suffix(&path.canonicalize()?, suffix));
            }
        }
        let path = &path.canonicalize()?;
        let file = File::open(path)?;
        let is_index = match has_application_id(&file) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                let reason = format!("its header is unreadable: {error}");
                if *index_inode != Some(file.metadata()?.ino()) {
                    return Err(StoreError::UnreadableSchema(reason));
                }
                return Self::replace_corrupt_file(path, index_inode, &reason);
            }
            result => result.unwrap_or(false),
        };
        // Even an unused writable connection recovers or checkpoints another program's journal.
        let reader = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        let schema_result = match is_index.then(|| find_changed_table(&reader)) {
            None | Some(Ok(None)) => check_schema(&reader).map(|_| None),
            Some(result) => result,
        };
        drop(reader);
        if let Err(StoreError::Sqlite(error)) = &schema_result
            && is_corruption(error)
        {
            if !is_index {
                return Err(StoreError::UnreadableSchema(error.to_string()));
            }
            return Self::replace_corrupt_file(path, index_inode, &error.to_string());
        }
        if let Some(table) = schema_result? {
            let reason = format!("table {table} has other columns");
            return Self::replace_corrupt_file(path, index_inode, &reason);
        }
        let metadata = path.metadata()?;
        *index_inode = Some(metadata.ino());
        // Earlier releases created readable files. Only their owner can change that.
        if metadata.mode() & 0o007 != 0 {
            for suffix in ["-wal", "-shm", ""] {
                _ = fs::set_permissions(append_suffix(path, suffix), Permissions::from_mode(0o600));
            }
        }
        let writer = Connection::open(path)?;
        if metadata.len() == 0 {
            // A crash must leave no rollback journal, which a read-only connection cannot recover.
            writer.execute_batch("PRAGMA journal_mode = MEMORY")?;
        }
        writer.execute_batch(WRITER_SETTINGS)?;
        writer.pragma_update(None, "journal_size_limit", MAX_LOG_BYTES)?;
        let data_version = read_data_version(&writer)?;
        // After a failed writeback, the page cache has data that the disk lacks.
        for file in [&file, &File::open(append_suffix(path, "-wal"))?] {
            file.sync_data()?;
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)
                .map_err(std::io::Error::from)?;
        }
        Ok(Self {
            path: path.clone(),
            idle_readers: Mutex::default(),
            file_version: Some(get_file_version(&file.metadata()?)).into(),
            writer: writer.into(),
            file,
            data_version,
            is_in_transaction: false.into(),
            monitor: Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?.into(),
            verified_version: Mutex::default(),
            needs_audit: false.into(),
        })
    }

    pub fn replace_corrupt_file(
        path: &Path,
        index_inode: &mut Option<u64>,
        reason: &str,
    ) -> Result<Self, StoreError> {
        tracing::warn!(reason, "the index file is corrupt; rebuilding it");
        fs::remove_file(path.canonicalize()?)?;
        Self::open(path, index_inode)
    }

    /// Creates the missing tables and columns, and fails if the file is of another lineage.
    pub fn claim_file(&self, lineage: Lineage) -> Result<(), StoreError> {
        self.run_transaction(|writer| {
            writer.execute_batch(MIGRATIONS[check_schema(writer)? as usize])?;
            writer.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            writer.execute_batch(ADDED_TABLES)?;
            writer.pragma_update(None, "application_id", i32::from_be_bytes(APPLICATION_ID))?;
            let parameters = [lineage.0.cast_signed()];
            let sql = "INSERT INTO owner SELECT ? WHERE NOT EXISTS (SELECT * FROM owner)";
            writer.execute(sql, parameters)?;
            let sql = "SELECT lineage FROM owner WHERE lineage != ?1
                       UNION ALL SELECT lineage FROM blocks WHERE lineage != ?1";
            let stored = writer.query_row(sql, parameters, |row| get_unsigned(row, 0));
            check_lineage(stored.optional()?.map(Lineage), lineage)
        })
    }

    pub fn run_reader<T>(
        &self,
        read: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        let idle_reader = self.idle_readers.lock().pop();
        let open_reader =
            || Connection::open_with_flags(&self.path, OpenFlags::SQLITE_OPEN_READ_WRITE);
        let reader = idle_reader.map_or_else(open_reader, Ok)?;
        let value = read(&reader)?;
        self.idle_readers.lock().push(reader);
        Ok(value)
    }

    pub fn run_transaction(
        &self,
        write: impl FnOnce(&Connection) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut writer = self.writer.lock();
        let transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
        self.check_file_version()?;
        self.check_data_version(&transaction)?;
        self.is_in_transaction.store(true, Ordering::SeqCst);
        let result = write(&transaction).and_then(|()| {
            *self.verified_version.lock() = Some(read_data_version(&self.monitor.lock())?);
            Ok(())
        });
        self.is_in_transaction.store(false, Ordering::SeqCst);
        result?;
        Ok(transaction.commit()?)
    }

    pub fn checkpoint_long_log(&self) -> Result<(), StoreError> {
        if append_suffix(&self.path, "-wal").metadata()?.len() <= MAX_LOG_BYTES.into() {
            return Ok(());
        }
        self.check_file_version()?;
        *self.file_version.lock() = None;
        let result = self.run_reader(|reader| reader.execute_batch("PRAGMA wal_checkpoint"));
        *self.file_version.lock() = Some(get_file_version(&self.file.metadata()?));
        // SQLite does not sync a checkpoint that a reader has kept from completing.
        self.file.sync_data()?;
        Ok(result?)
    }

    pub fn check_integrity(&self) -> Result<(), StoreError> {
        self.check_file_version()?;
        // A query must not wait for a long transaction, or for the sync of its commit.
        while !self.is_in_transaction.load(Ordering::SeqCst) {
            let version = read_data_version(&self.monitor.lock())?;
            if *self.verified_version.lock() == Some(version) {
                break;
            }
            if let Some(writer) = self.writer.try_lock_for(WRITER_POLL_INTERVAL) {
                return self.check_data_version(&writer);
            }
        }
        Ok(())
    }

    /// Makes every later check fail if `error` casts doubt on the file's content.
    pub fn record_error(&self, error: StoreError) -> StoreError {
        let reason = match error {
            StoreError::Changed(reason) => reason,
            StoreError::File(error) => error.to_string(),
            StoreError::Sqlite(error)
                if is_corruption(&error)
                    || error.sqlite_error_code() == Some(ErrorCode::SystemIoFailure) =>
            {
                error.to_string()
            }
            error => return error,
        };
        self.needs_audit.store(true, Ordering::SeqCst);
        StoreError::Changed(reason)
    }

    fn check_file_version(&self) -> Result<(), StoreError> {
        if self.needs_audit.load(Ordering::SeqCst) {
            return Err(StoreError::from_due_audit());
        }
        let expected = self.file_version.lock();
        let actual = get_file_version(&self.path.metadata()?);
        if expected.is_some_and(|expected| expected != actual) {
            let path = self.path.display();
            return Err(StoreError::Changed(format!("{path} was replaced or modified")));
        }
        Ok(())
    }

    fn check_data_version(&self, writer: &Connection) -> Result<(), StoreError> {
        if read_data_version(writer)? != self.data_version {
            return Err(StoreError::Changed("another program has written to it".to_owned()));
        }
        Ok(())
    }
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    [path.as_os_str(), suffix.as_ref()].join(OsStr::new("")).into()
}

fn has_application_id(file: &File) -> std::io::Result<bool> {
    let mut bytes = [0; 4];
    file.read_exact_at(&mut bytes, APPLICATION_ID_OFFSET).map(|()| bytes == APPLICATION_ID)
}

fn get_file_version(metadata: &fs::Metadata) -> FileVersion {
    (metadata.ino(), [metadata.ctime(), metadata.ctime_nsec()])
}

fn read_data_version(connection: &Connection) -> rusqlite::Result<i64> {
    connection.pragma_query_value(None, "data_version", |row| row.get(0))
}

/// Returns the schema version of an index or an empty file.
fn check_schema(connection: &Connection) -> Result<i32, StoreError> {
    let sql = "SELECT user_version, (SELECT count(*) FROM sqlite_schema),
               (SELECT count(*) FROM sqlite_schema WHERE lower(name) IN (?, ?, ?))
               FROM pragma_user_version";
    match connection.query_row(sql, TABLE_NAMES, |row| row.try_into())? {
        (0, 0, 0) => Ok(0),
        (version @ 1..=SCHEMA_VERSION, _, table_count)
            if table_count == TABLE_NAMES.len() as u32 =>
        {
            Ok(version)
        }
        (version, _, _) => Err(StoreError::OtherSchema(version)),
    }
}

/// Returns a table whose columns differ from those of its schema version, unless that is unknown.
fn find_changed_table(connection: &Connection) -> Result<Option<&'static str>, StoreError> {
    let version: i32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if !(1..=SCHEMA_VERSION).contains(&version) {
        return Ok(None);
    }
    let expected = Connection::open_in_memory()?;
    expected.execute_batch(&[SCHEMA, ADDED_TABLES].concat())?;
    if version == 1 {
        expected.execute_batch(
            "ALTER TABLE entries DROP kind; ALTER TABLE entries DROP memo; \
 ALTER TABLE entries DROP settled_payment_id",
        )?;
    }
    let sql = "SELECT group_concat(concat_ws(' ', name, type, pk)) FROM pragma_table_info(?)";
    for table in TABLE_NAMES.into_iter().chain(["checksums", "owner"]) {
        let [actual, expected] = [connection, &expected]
            .map(|it| it.query_row(sql, [table], |row| row.get::<_, Option<String>>(0)));
        if actual? != expected? {
            return Ok(Some(table));
        }
    }
    Ok(None)
}
