//! The tables of the ClickHouse store.

use mergeledger_types::Lineage;

use super::columns::format_columns;
use super::database::Database;
use crate::store::{StoreError, check_lineage};

/// The rows per mark of the primary index, below which a shorter range saves no read.
pub(super) const INDEX_GRANULARITY: u32 = 1024;
/// The server's default of 480 keeps several copies of that many seconds of inserts.
pub(super) const MERGED_PART_LIFETIME_SECONDS: u32 = 10;

/// Partitioning also gives each part a range of blocks, by which scans skip it.
pub(super) const PARTITION_BLOCK_COUNT: u64 = 1 << 22;

/// Each table with its sorting key.
pub(super) const TABLE_KEYS: [(&str, &str); 6] = [
    ("entries", "account, block, row_index"),
    ("payment_references", "reference, block, row_index"),
    ("entries_samples", "key, block, row_index"),
    ("payment_references_samples", "key, block, row_index"),
    ("blocks", "timestamp_micros, block"),
    ("block_sizes", "block"),
];

/// The tables of earlier releases lack these.
const ADDED_COLUMNS: [(&str, &str, &str); 4] = [
    ("block_sizes", "checksum", "UInt64"),
    ("entries", "kind", "UInt8"),
    ("entries", "memo", "String"),
    ("entries", "settled_payment_id", "Nullable(FixedString(16))"),
];

pub(super) fn format_engine(key: &str) -> String {
    format!(
        "ReplacingMergeTree PARTITION BY intDiv(block, {PARTITION_BLOCK_COUNT}) ORDER BY ({key})"
    )
}

pub(super) fn create_missing_tables(database: &Database) -> Result<(), StoreError> {
    database.send_statement(format!("CREATE DATABASE IF NOT EXISTS `{}`", database.name))?;
    for (table, key) in TABLE_KEYS {
        create_table(database, table, key)?;
    }
    for (table, column, type_name) in ADDED_COLUMNS {
        let sql = format!(
            "SELECT count() FROM system.columns \
             WHERE database = '{}' AND table = '{table}' AND name = '{column}'",
            database.name
        );
        if database.run_query::<u64>(&sql)? != [1] {
            let table = database.qualify_table(table);
            database
                .send_statement(format!("ALTER TABLE {table} ADD COLUMN {column} {type_name}"))?;
        }
    }
    // The server empties this table when it restarts.
    let (table, columns) = (database.qualify_table("audits"), format_columns("audits"));
    let sql = format!("CREATE TABLE IF NOT EXISTS {table} ({columns}) ENGINE = Memory");
    database.send_statement(sql).map(drop)
}

fn create_table(database: &Database, table: &str, key: &str) -> Result<(), StoreError> {
    let (columns, engine) = (format_columns(table), format_engine(key));
    let sql = format!(
        "CREATE TABLE IF NOT EXISTS {} ({columns}) ENGINE = {engine} \
         SETTINGS index_granularity = {INDEX_GRANULARITY}, \
         old_parts_lifetime = {MERGED_PART_LIFETIME_SECONDS}",
        database.qualify_table(table)
    );
    database.send_statement(sql).map(drop)
}

/// The first indexer creates the view `owner`, which is atomic. Earlier releases wrote only `blocks`.
pub(super) fn claim_database(database: &Database, lineage: Lineage) -> Result<(), StoreError> {
    let check_table = |table: &str| {
        let source = format!("{table} WHERE lineage != {} LIMIT 1", lineage.0);
        check_lineage(database.select_rows("lineage", &source)?.pop().map(Lineage), lineage)
    };
    check_table("blocks")?;
    let (view, value) = (database.qualify_table("owner"), lineage.0);
    database.send_statement(format!(
        "CREATE VIEW IF NOT EXISTS {view} AS SELECT toUInt64({value}) AS lineage FROM system.one"
    ))?;
    check_table("owner")
}
