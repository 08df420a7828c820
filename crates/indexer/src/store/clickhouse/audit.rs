//! Hashes the stored rows on the server.

use mergeledger_types::BlockNumber;

use super::database::Database;
use super::schema::PARTITION_BLOCK_COUNT;
use crate::checksum::{compute_checksum, format_hash_expressions};
use crate::store::{MAX_HASHED_BLOCK_COUNT, StoreError, StoredBlocks, TABLE_NAMES};

/// Bounds the list of blocks in one query.
const MAX_LISTED_BLOCK_COUNT: usize = 4096;

/// Implements [`crate::store::Store::hash_blocks`].
pub(super) fn hash_blocks(
    database: &Database,
    first: BlockNumber,
    last: BlockNumber,
) -> Result<(StoredBlocks, BlockNumber), StoreError> {
    let sql =
        format!("SELECT max(toUInt64OrZero(partition)) FROM {}", database.format_parts_source());
    let last_partition: u64 = database.run_query(&sql)?.pop().unwrap_or(0);
    if first.0 / PARTITION_BLOCK_COUNT > last_partition {
        return Ok((StoredBlocks::new(), last));
    }
    let last = last.min(first + (MAX_HASHED_BLOCK_COUNT as u64 - 1));
    let filter = format!("WHERE block BETWEEN {first} AND {last}");
    let mut blocks = StoredBlocks::new();
    read_hashes(database, &filter, &mut blocks)?;

    // `FINAL` removes duplicates but is slow, so it reads only the blocks that differ without it.
    let source = format!("block_sizes FINAL {filter} ORDER BY block");
    let mut equal_blocks = Vec::new();
    for [block, previous_block, checksum] in
        database.select_rows::<[u64; 3]>("block, previous_block, checksum", &source)?
    {
        let stored = blocks.entry(BlockNumber(block)).or_default();
        stored.checksum = checksum;
        if checksum == compute_checksum(BlockNumber(previous_block), stored.hashes) {
            equal_blocks.push(BlockNumber(block));
        }
    }
    let mismatches =
        Vec::from_iter(blocks.keys().filter(|block| equal_blocks.binary_search(block).is_err()));
    let condition = match mismatches[..] {
        [] => return Ok((blocks, last)),
        [start, .., end] if mismatches.len() > MAX_LISTED_BLOCK_COUNT => {
            format!("BETWEEN {start} AND {end}")
        }
        _ => format!(
            "IN ({})",
            Vec::from_iter(mismatches.iter().map(ToString::to_string)).join(", ")
        ),
    };
    read_hashes(database, &format!("FINAL PREWHERE block {condition}"), &mut blocks)?;
    Ok((blocks, last))
}

fn read_hashes(
    database: &Database,
    filter: &str,
    blocks: &mut StoredBlocks,
) -> Result<(), StoreError> {
    for (table_index, hash) in format_hash_expressions().iter().enumerate() {
        let table = database.qualify_table(TABLE_NAMES[table_index]);
        let sql =
            format!("SELECT block, sum({hash}) AS index_sum FROM {table} {filter} GROUP BY block");
        for (block, sum) in database.run_long_query(&sql)? {
            blocks.entry(block).or_default().hashes[table_index] = sum;
        }
    }
    Ok(())
}
