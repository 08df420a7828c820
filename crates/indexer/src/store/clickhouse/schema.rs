//! The tables of the ClickHouse store.

use super::columns::format_columns;
use super::database::Database;
use crate::store::StoreError;

/// The rows per mark of the primary index, below which a shorter range saves no read.
pub(super) const INDEX_GRANULARITY: u32 = 1024;
/// The server's default of 480 keeps several copies of that many seconds of inserts.
const MERGED_PART_LIFETIME_SECONDS: u32 = 10;

/// Partitioning also gives each part a range of blocks, by which scans skip it.
const PARTITION_BLOCK_COUNT: u64 = 1 << 22;

pub(super) fn create_missing_tables(database: &Database) -> Result<(), StoreError> {
    database.send_statement(format!("CREATE DATABASE IF NOT EXISTS `{}`", database.name))?;
    for (table, key) in [
        ("entries", "account, block, row_index"),
        ("payment_references", "reference, block, row_index"),
        ("entries_samples", "key, block, row_index"),
        ("payment_references_samples", "key, block, row_index"),
        ("blocks", "timestamp_micros, block"),
    ] {
        create_table(database, table, key)?;
    }
    if database
        .run_query::<u8>(&format!("EXISTS TABLE {}", database.qualify_table("block_sizes")))?
        == [0]
    {
        create_block_sizes(database)?;
    }
    // The server empties this table when it restarts.
    let (table, columns) = (database.qualify_table("audits"), format_columns("audits"));
    let sql = format!("CREATE TABLE IF NOT EXISTS {table} ({columns}) ENGINE = Memory");
    database.send_statement(sql).map(drop)
}

fn create_table(database: &Database, table: &str, key: &str) -> Result<(), StoreError> {
    let columns = format_columns(table);
    let sql = format!(
        "CREATE TABLE IF NOT EXISTS {} ({columns}) ENGINE = ReplacingMergeTree \
         PARTITION BY intDiv(block, {PARTITION_BLOCK_COUNT}) ORDER BY ({key}) \
         SETTINGS index_granularity = {INDEX_GRANULARITY}, \
         old_parts_lifetime = {MERGED_PART_LIFETIME_SECONDS}",
        database.qualify_table(table)
    );
    database.send_statement(sql).map(drop)
}

/// A store of an earlier release has no sizes, so each is derived from its block's last row.
fn create_block_sizes(database: &Database) -> Result<(), StoreError> {
    create_table(database, "new_block_sizes", "block")?;
    let [new_sizes, sizes, blocks, entries, references] =
        ["new_block_sizes", "block_sizes", "blocks", "entries", "payment_references"]
            .map(|table| database.qualify_table(table));
    let (zero, count) = ("toUInt64(0)", "max(row_index) + 1");
    for condition in list_partition_conditions(database.select_aggregate("max(block)", "blocks")?) {
        let groups = format!("WHERE {condition} GROUP BY block");
        database.send_statement(format!(
            "INSERT INTO {new_sizes} SELECT block, {zero}, sum(entry_count), sum(reference_count) FROM (
                SELECT block, {zero} AS entry_count, {zero} AS reference_count FROM {blocks} {groups}
                UNION ALL SELECT block, {count}, {zero} FROM {entries} {groups}
                UNION ALL SELECT block, {zero}, {count} FROM {references} {groups}
            ) GROUP BY block"
        ))?;
    }
    database.send_statement(format!("RENAME TABLE {new_sizes} TO {sizes}")).map(drop)
}

/// A query that groups by block handles one partition at a time, which bounds the server's memory.
pub(super) fn list_partition_conditions(last_block: u64) -> impl Iterator<Item = String> {
    (0..=last_block).step_by(PARTITION_BLOCK_COUNT as usize).map(move |first| {
        format!("block BETWEEN {first} AND {}", last_block.min(first + PARTITION_BLOCK_COUNT - 1))
    })
}
