//! Reads the whole file for an audit.

use mergeledger_types::{BlockNumber, Lineage};
use rusqlite::{Connection, ErrorCode, Row};

use super::{decode_entry, decode_reference, get_unsigned};
use crate::checksum::{hash_block, hash_entry, hash_reference};
use crate::store::{MAX_HASHED_BLOCK_COUNT, StoredBlocks};

/// An error without a code is that of a value with the wrong type or range. `SQLITE_IOERR_CORRUPTFS`
/// is a read's `EIO`, as for a bad sector or a page whose writeback has failed.
pub(super) fn is_corruption(error: &rusqlite::Error) -> bool {
    error.sqlite_error().is_none_or(|error| {
        matches!(error.code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase)
            || error.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_CORRUPTFS
    })
}

/// In a file without corruption, a search by key finds the same rows as a full scan.
pub(super) fn find_corruption(connection: &Connection) -> rusqlite::Result<Option<String>> {
    match connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0)) {
        Ok(message) => Ok((message != "ok").then_some(message)),
        Err(error) if is_corruption(&error) => Ok(Some(error.to_string())),
        Err(error) => Err(error),
    }
}

/// Implements [`crate::store::Store::hash_blocks`].
pub(super) fn hash_blocks(
    connection: &Connection,
    first: BlockNumber,
    mut last: BlockNumber,
) -> rusqlite::Result<(StoredBlocks, BlockNumber)> {
    /// Makes the block of an undecodable or inconsistent row differ from the ledger's.
    const INVALID_ROW_HASH: u64 = 1;
    let mut blocks = StoredBlocks::new();
    // Adds each row's value to the hash `table_index` of its block, or else to the checksum.
    let mut scan_table =
        |table: &str,
         table_index: Option<usize>,
         get_value: &mut dyn FnMut(&Row) -> rusqlite::Result<u64>| {
            let mut statement = connection.prepare(&format!("SELECT * FROM {table}"))?;
            let block_column = statement.column_index("block")?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                let block = BlockNumber(get_unsigned(row, block_column)?);
                let value = get_value(row).unwrap_or(INVALID_ROW_HASH);
                if (first..=last).contains(&block) {
                    let stored = blocks.entry(block).or_default();
                    let sum =
                        table_index.map_or(&mut stored.checksum, |index| &mut stored.hashes[index]);
                    *sum = sum.wrapping_add(value);
                }
                if blocks.len() > MAX_HASHED_BLOCK_COUNT {
                    last = blocks.pop_last().expect("the map is not empty").0.saturating_sub(1);
                }
            }
            rusqlite::Result::<()>::Ok(())
        };
    let (mut account, mut balance) = (None, 0_i64);
    scan_table("entries", Some(0), &mut |row| {
        let entry = decode_entry(row)?;
        if account.replace(entry.account) != Some(entry.account) {
            balance = 0;
        }
        balance = balance.wrapping_add(entry.amount);
        let running_sum: i64 = row.get(11)?;
        Ok(if running_sum == balance { hash_entry(&entry) } else { INVALID_ROW_HASH })
    })?;
    scan_table("payment_references", Some(1), &mut |row| {
        Ok(hash_reference(&decode_reference(row)?))
    })?;
    scan_table("blocks", Some(2), &mut |row| {
        let [timestamp_micros, block, lineage] = [0, 1, 2].map(|index| get_unsigned(row, index));
        Ok(hash_block(BlockNumber(block?), timestamp_micros?, Lineage(lineage?)))
    })?;
    scan_table("checksums", None, &mut |row| get_unsigned(row, 1))?;
    Ok((blocks, last))
}
