//! The store in one SQLite file. A batch is one transaction.
//!
//! SQLite's integers are signed, so IDs are stored with the same bits as `i64` or `i128`.

mod audit;
mod file;
mod open_watch;

use std::path::{Path, PathBuf};
use std::time::Duration;

use mergeledger_protocol::index::{Entry, EntryKind, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, AssetId, BlockNumber, Lineage, PaymentId};
use parking_lot::RwLock;
use rusqlite::{Connection, OptionalExtension, Row, ToSql, params};

use self::file::OpenFile;
use super::{Scan, Store, StoreError, StoredBlocks};
use crate::batch::{EntryKey, EntrySource, IndexBatch, sort_entry_keys};

const MAX_BATCH_BYTES: usize = 128 << 20;

pub struct SqliteStore {
    path: PathBuf,
    /// Each audit opens the file again, so that it reads no cached page.
    file: RwLock<Option<OpenFile>>,
    /// See [`OpenFile::open`].
    index_inode: RwLock<Option<u64>>,
}

impl SqliteStore {
    /// Creates the file if it does not exist. It changes no file that it rejects.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        // The prefix keeps SQLite from interpreting names such as `:memory:`.
        let path = Path::new(".").join(path);
        let mut index_inode = None;
        let file = RwLock::new(Some(OpenFile::open(&path, &mut index_inode)?));
        Ok(Self { path, file, index_inode: RwLock::new(index_inode) })
    }

    fn access_file<T>(
        &self,
        access: impl FnOnce(&OpenFile) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let guard = self.file.read();
        let file = guard.as_ref().ok_or_else(StoreError::from_due_audit)?;
        access(file).map_err(|error| file.record_error(error))
    }

    fn run_reader<T>(
        &self,
        read: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, StoreError> {
        self.access_file(|file| Ok(file.run_reader(read)?))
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
    fn prepare_audit(&self, lineage: Lineage) -> Result<(), StoreError> {
        *self.file.write() = None;
        let index_inode = &mut *self.index_inode.write();
        let mut file = OpenFile::open(&self.path, index_inode)?;
        if let Some(reason) = file.run_reader(audit::find_corruption)? {
            drop(file);
            file = OpenFile::replace_corrupt_file(&self.path, index_inode, &reason)?;
        }
        file.claim_file(lineage)?;
        *self.file.write() = Some(file);
        Ok(())
    }

    fn hash_blocks(
        &self,
        first: BlockNumber,
        last: BlockNumber,
    ) -> Result<(StoredBlocks, BlockNumber), StoreError> {
        self.run_reader(|reader| audit::hash_blocks(reader, first, last))
    }

    fn check_integrity(&self) -> Result<(), StoreError> {
        self.access_file(OpenFile::check_integrity)
    }

    fn get_min_check_interval(&self) -> Duration {
        Duration::ZERO
    }

    fn get_max_batch_bytes(&self) -> usize {
        MAX_BATCH_BYTES
    }

    fn write_batch(&self, batch: &mut IndexBatch) -> Result<(), StoreError> {
        let insert_rows = |writer: &Connection| {
            insert_entries(writer, &mut batch.entry_keys, &batch.entry_source)?;
            insert_references(writer, &mut batch.references)?;
            for summary in batch.get_new_blocks() {
                let row = [summary.timestamp_micros, summary.block.0, batch.lineage.0];
                let sql = "REPLACE INTO blocks VALUES (?, ?, ?)";
                writer.prepare_cached(sql)?.execute(row.map(u64::cast_signed))?;
            }
            for summary in &batch.blocks {
                let row = [summary.block.0, summary.get_checksum()];
                let sql = "REPLACE INTO checksums VALUES (?, ?)";
                writer.prepare_cached(sql)?.execute(row.map(u64::cast_signed))?;
            }
            Ok(())
        };
        self.access_file(|file| file.run_transaction(insert_rows))?;
        self.access_file(OpenFile::checkpoint_long_log)
    }

    /// Block timestamps never decrease, so the order of `blocks` is also that of block numbers.
    fn find_block_before(&self, timestamp_micros: u64) -> Result<BlockNumber, StoreError> {
        let sql = "SELECT block FROM blocks WHERE timestamp_micros < ?
                   ORDER BY timestamp_micros DESC, block DESC LIMIT 1";
        let end_time = i64::try_from(timestamp_micros).unwrap_or(i64::MAX);
        let block = self.run_reader(|reader| {
            reader.prepare_cached(sql)?.query_row([end_time], |row| get_unsigned(row, 0)).optional()
        })?;
        Ok(BlockNumber(block.unwrap_or(0)))
    }

    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, StoreError> {
        self.run_reader(|reader| read_balance(reader, account, block))
    }

    fn scan_entries(&self, account: AccountId, scan: Scan) -> Result<Vec<Entry>, StoreError> {
        self.scan_rows("entries WHERE account = ?", account.0 as i64, scan, decode_entry)
    }

    fn scan_references(
        &self,
        reference: u128,
        scan: Scan,
    ) -> Result<Vec<ReferenceRow>, StoreError> {
        self.scan_rows(
            "payment_references WHERE reference = ?",
            reference as i128,
            scan,
            decode_reference,
        )
    }
}

fn get_unsigned(row: &Row, column_index: usize) -> rusqlite::Result<u64> {
    row.get(column_index).map(i64::cast_unsigned)
}

fn decode_common_columns(row: &Row) -> rusqlite::Result<(RowPosition, u64, PaymentId)> {
    let position = RowPosition { block: BlockNumber(get_unsigned(row, 1)?), index: row.get(2)? };
    Ok((position, get_unsigned(row, 3)?, PaymentId(row.get::<_, i128>(4)? as u128)))
}

fn decode_entry(row: &Row) -> rusqlite::Result<Entry> {
    let (position, timestamp_micros, payment_id) = decode_common_columns(row)?;
    let kind: u8 = row.get(12)?;
    Ok(Entry {
        account: AccountId(get_unsigned(row, 0)?),
        position,
        timestamp_micros,
        payment_id,
        leg_index: row.get(5)?,
        amount: row.get(6)?,
        asset: AssetId(row.get(7)?),
        counterparty: row.get::<_, Option<i64>>(8)?.map(|id| AccountId(id as u64)),
        code: row.get(9)?,
        reference: row.get::<_, Option<i128>>(10)?.unwrap_or(0) as u128,
        kind: EntryKind::from_discriminant(kind)
            .ok_or(rusqlite::Error::IntegralValueOutOfRange(12, kind.into()))?,
        memo: row.get(13)?,
        settled_payment_id: row.get::<_, Option<i128>>(14)?.map(|id| PaymentId(id as u128)),
    })
}

fn decode_reference(row: &Row) -> rusqlite::Result<ReferenceRow> {
    let (position, timestamp_micros, payment_id) = decode_common_columns(row)?;
    let reference = row.get::<_, i128>(0)? as u128;
    Ok(ReferenceRow { reference, position, timestamp_micros, payment_id })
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
    keys: &mut [EntryKey],
    source: &EntrySource,
) -> rusqlite::Result<()> {
    sort_entry_keys(keys);
    let sql = "REPLACE INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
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
                entry.kind as u8,
                entry.memo,
                entry.settled_payment_id.map(|id| id.0 as i128),
            ])?;
        }
    }
    Ok(())
}

fn insert_references(connection: &Connection, rows: &mut [ReferenceRow]) -> rusqlite::Result<()> {
    rows.sort_unstable_by_key(|row| (row.reference, row.position));
    let sql = "REPLACE INTO payment_references VALUES (?, ?, ?, ?, ?)";
    let mut statement = connection.prepare_cached(sql)?;
    for &mut ReferenceRow { reference, position, timestamp_micros, payment_id } in rows {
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn index_with_any_corruption_of_its_schema_is_rebuilt() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index.sqlite");
        SqliteStore::open(&path).unwrap().prepare_audit(Lineage(1)).unwrap();
        let intact = fs::read(&path).unwrap();
        let zero_sectors = (512..4096).step_by(512).map(|offset| (offset..offset + 512, 0));
        let changed_names = [
            ("running_sum", b'x'),
            ("checksum INTEGER", b'x'),
            ("entries", b'x'),
            ("entries", b'E'),
        ]
        .map(|(name, value)| {
            let offset = intact.windows(name.len()).position(|it| it == name.as_bytes()).unwrap();
            (offset..offset + 1, value)
        });
        for (range, value) in zero_sectors.chain(changed_names) {
            let mut bytes = intact.clone();
            bytes[range.clone()].fill(value);
            fs::write(&path, bytes).unwrap();
            let query_store = || {
                let store = SqliteStore::open(&path)?;
                store.prepare_audit(Lineage(1))?;
                let sql = "SELECT running_sum, checksum FROM entries, checksums";
                store.run_reader(|reader| reader.execute_batch(sql))
            };
            query_store().unwrap_or_else(|error| panic!("bytes {range:?}: {error:?}"));
        }
    }

    #[test]
    fn file_with_an_unreadable_schema_is_replaced_only_if_it_is_an_index() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index.sqlite");
        let open_store = || SqliteStore::open(&path)?.prepare_audit(Lineage(1));
        open_store().unwrap();
        let intact = fs::read(&path).unwrap();
        let mut zeroed = intact.clone();
        zeroed[3584..4096].fill(0);
        for mut bytes in [intact[..intact.len() - 4096].to_vec(), zeroed] {
            fs::write(&path, &bytes).unwrap();
            open_store().unwrap();

            let application_id_range = 68..72;
            bytes[application_id_range].fill(0);
            fs::write(&path, &bytes).unwrap();
            assert!(matches!(open_store(), Err(StoreError::UnreadableSchema(_))));
            assert_eq!(fs::read(&path).unwrap(), bytes);
        }
    }
}
