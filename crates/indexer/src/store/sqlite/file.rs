//! The connections to the file, and the detection of every change that they did not make.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mergeledger_types::Lineage;
use parking_lot::{Mutex, RwLock};
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, TransactionBehavior};
use rustix::io::Errno;

use super::audit::is_corruption;
use super::get_unsigned;
use super::open_watch::OpenWatch;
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

/// How a check finds another program's write to the main file, which only a checkpoint changes.
enum FileGuard {
    Version(FileVersion),
    /// During a checkpoint.
    Watch(OpenWatch),
}

pub(super) struct OpenFile {
    path: PathBuf,
    idle_readers: Mutex<Vec<Connection>>,
    writer: Mutex<Connection>,
    /// Its `data_version` changes with every commit, also of `writer`, but only once that is visible.
    monitor: Mutex<Connection>,
    /// Dropped after the connections, because closing it releases their POSIX locks.
    file: File,
    file_guard: Mutex<FileGuard>,
    /// Exclusive during a checkpoint, because its [`OpenWatch`] would report a new connection.
    open_lock: RwLock<()>,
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
            file_guard: FileGuard::Version(get_file_version(&file.metadata()?)).into(),
            open_lock: RwLock::default(),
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
        let reader = idle_reader.map_or_else(|| self.open_connection(), Ok)?;
        let value = read(&reader)?;
        self.idle_readers.lock().push(reader);
        Ok(value)
    }

    fn open_connection(&self) -> rusqlite::Result<Connection> {
        let _open_guard = self.open_lock.read();
        Connection::open_with_flags(&self.path, OpenFlags::SQLITE_OPEN_READ_WRITE)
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
        self.run_checkpoint(|connection| connection.execute_batch("PRAGMA wal_checkpoint"))
    }

    fn run_checkpoint(
        &self,
        write_pages: impl FnOnce(&Connection) -> rusqlite::Result<()>,
    ) -> Result<(), StoreError> {
        // Queries keep all idle connections, because they cannot open one until the end.
        let connection = self.open_connection()?;
        let open_guard = self.open_lock.write();
        let watch = OpenWatch::start_watch(&self.path)?;
        self.check_file_version()?;
        *self.file_guard.lock() = FileGuard::Watch(watch);
        let result = write_pages(&connection);
        let version = get_file_version(&self.file.metadata()?);
        // After an event, the watch stays, so every later check fails too.
        self.check_file_version()?;
        *self.file_guard.lock() = FileGuard::Version(version);
        drop(open_guard);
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
        let change = match &*self.file_guard.lock() {
            FileGuard::Version(expected) => (*expected != get_file_version(&self.path.metadata()?))
                .then_some("replaced or modified"),
            FileGuard::Watch(watch) => {
                watch.has_event()?.then_some("opened by another program during a checkpoint")
            }
        };
        let path = self.path.display();
        change.map_or(Ok(()), |change| Err(StoreError::Changed(format!("{path} was {change}"))))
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::thread;

    use super::*;

    /// Returns the file, whose log has a transaction, and the main file's earlier content.
    fn create_index(directory: &Path) -> (OpenFile, Vec<u8>) {
        let file = OpenFile::open(&directory.join("index.sqlite"), &mut None).unwrap();
        let earlier_bytes = fs::read(&file.path).unwrap();
        file.claim_file(Lineage(1)).unwrap();
        (file, earlier_bytes)
    }

    fn write_pages(connection: &Connection) -> rusqlite::Result<()> {
        connection.execute_batch("PRAGMA wal_checkpoint")
    }

    fn needs_audit(file: &OpenFile) -> bool {
        matches!(file.check_integrity(), Err(StoreError::Changed(_)))
    }

    /// listed-12
    #[test]
    fn copy_within_a_checkpoint_fails_the_checks_during_and_after_it() {
        let directory = tempfile::tempdir().unwrap();
        let (file, earlier_bytes) = create_index(directory.path());
        let mut target = None;
        _ = file.run_checkpoint(|connection| {
            write_pages(connection)?;
            assert!(!needs_audit(&file));
            target
                .insert(File::create(&file.path).unwrap())
                .write_all_at(&earlier_bytes, 0)
                .unwrap();
            assert!(needs_audit(&file), "the copy is unnoticed during the checkpoint");
            Ok(())
        });
        assert!(needs_audit(&file), "the copy is unnoticed after the checkpoint");
    }

    /// listed-12
    #[test]
    fn copy_that_opened_the_file_before_a_checkpoint_and_ends_within_it_is_found() {
        let directory = tempfile::tempdir().unwrap();
        let (file, earlier_bytes) = create_index(directory.path());
        let target = OpenOptions::new().write(true).open(&file.path).unwrap();
        _ = file.run_checkpoint(move |connection| {
            write_pages(connection)?;
            target.write_all_at(&earlier_bytes, 0).unwrap();
            drop(target);
            Ok(())
        });
        assert!(needs_audit(&file));
    }

    #[test]
    fn queries_beside_checkpoints_cause_no_audit() {
        let directory = tempfile::tempdir().unwrap();
        let (file, _) = create_index(directory.path());
        let run_query = || file.run_reader(|it| it.execute_batch("SELECT * FROM owner")).unwrap();
        for _ in 0..4 {
            thread::scope(|scope| {
                let result = file.run_checkpoint(|connection| {
                    (0..4).for_each(|_| _ = scope.spawn(run_query));
                    write_pages(connection)
                });
                result.unwrap();
            });
            file.claim_file(Lineage(1)).unwrap();
            file.check_integrity().unwrap();
        }
    }
}
