//! Finds the rows that ClickHouse has lost.
//!
//! It does not sync inserts, so after a restart any part of any table can be missing. The table
//! `block_sizes` is written last, and has each block's row counts and predecessor. An *audit*
//! compares all rows with it. Between audits, a check of the server's metadata shows whether
//! another one is needed.

use std::hash::{BuildHasher, RandomState};

use mergeledger_types::{BlockNumber, Lineage};

use super::database::Database;
use super::schema::{create_missing_tables, list_partition_conditions};
use crate::batch::BlockSummary;
use crate::store::StoreError;

/// Each table, with a block's number of rows in terms of `block_sizes`, and a row's index.
const AUDITED_TABLES: [[&str; 3]; 3] = [
    ["entries", "entry_count", "row_index"],
    ["payment_references", "reference_count", "row_index"],
    ["blocks", "1", "0"],
];
/// Bounds the list of blocks in one query.
const MAX_MISMATCH_COUNT: usize = 4096;

/// The result of an audit, and of the writes after it.
#[derive(Clone, Copy)]
pub(super) struct AuditedState {
    pub checkpoint: Option<(Lineage, BlockNumber)>,
    pub audit_id: u64,
    mutation_hash: u64,
    /// Of `AUDITED_TABLES`, without duplicates.
    row_counts: [u64; 3],
}

impl AuditedState {
    pub fn run_audit(database: &Database) -> Result<Self, StoreError> {
        create_missing_tables(database)?;
        // These two come first, so that a loss during the audit fails the next check.
        let audit_id = RandomState::new().hash_one(0);
        database.insert_rows("audits", [audit_id])?;
        let mutation_hash =
            database.run_query(&format_mutation_query(database))?.pop().unwrap_or(0);

        let last_block = find_checkpoint_block(database)?;
        let lineage = database.select_rows("lineage", "blocks LIMIT 1")?.pop().map(Lineage);
        let sums = AUDITED_TABLES.map(|[_, size, _]| format!("sum({size})")).join(", ");
        let sizes = format!("block_sizes FINAL WHERE block <= {last_block}");
        Ok(Self {
            checkpoint: lineage.map(|lineage| (lineage, BlockNumber(last_block))),
            audit_id,
            mutation_hash,
            row_counts: database.select_rows(&sums, &sizes)?.pop().unwrap_or_default(),
        })
    }

    /// Advances the checkpoint, and returns the block's row of `block_sizes`.
    pub fn add_block(&mut self, lineage: Lineage, summary: &BlockSummary) -> [u64; 4] {
        let previous_block =
            self.checkpoint.replace((lineage, summary.block)).map_or(0, |(_, block)| block.0);
        let counts = [summary.entry_count.into(), summary.reference_count.into(), 1];
        self.row_counts.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        [summary.block.0, previous_block, counts[0], counts[1]]
    }

    /// Returns the reason for another audit, if there is one. Duplicates can hide a loss in the row
    /// counts, so every restart and mutation is a reason.
    pub fn find_change(&self, database: &Database) -> Result<Option<String>, StoreError> {
        let count_queries = AUDITED_TABLES.map(|[table, ..]| {
            let condition =
                format!("active AND database = '{}' AND table = '{table}'", database.name);
            format!("(SELECT sum(rows) FROM system.parts WHERE {condition})")
        });
        let audits = database.qualify_table("audits");
        let other_queries = [
            format!("(SELECT count() FROM {audits} WHERE id = {})", self.audit_id),
            format!("({})", format_mutation_query(database)),
        ];
        // Later servers make a scalar subquery nullable.
        let columns = other_queries
            .iter()
            .chain(&count_queries)
            .map(|query| format!("toUInt64(assumeNotNull({query}))"));
        let sql = format!("SELECT {}", Vec::from_iter(columns).join(", "));
        let [audit_count, mutation_hash, row_counts @ ..]: [u64; 5] =
            database.run_query(&sql)?.pop().unwrap_or_default();
        Ok(if audit_count == 0 {
            Some("the server has restarted".to_owned())
        } else if mutation_hash != self.mutation_hash {
            Some("an ALTER statement has changed rows".to_owned())
        } else {
            let mut tables = AUDITED_TABLES.iter().zip(row_counts).zip(self.row_counts);
            tables.find(|((_, actual), expected)| actual < expected).map(
                |(([table, ..], actual), expected)| {
                    format!("{table} has {actual} rows, not {expected}")
                },
            )
        })
    }
}

fn format_mutation_query(database: &Database) -> String {
    let hash = "sum(cityHash64(table, mutation_id, parts_to_do))";
    format!("SELECT {hash} FROM system.mutations WHERE database = '{}'", database.name)
}

/// Returns 0 if the first non-empty block is incomplete.
fn find_checkpoint_block(database: &Database) -> Result<u64, StoreError> {
    let find_block_before = |end_block: u64| {
        database.select_aggregate("max(block)", &format!("block_sizes WHERE block < {end_block}"))
    };
    let (last_block, sizes) = (find_block_before(u64::MAX)?, database.qualify_table("block_sizes"));
    // The last block of the earlier partitions.
    let mut verified_block = 0;
    for condition in list_partition_conditions(last_block) {
        let gaps = format!(
            "block_sizes WHERE {condition} AND previous_block > {verified_block} AND previous_block \
             NOT IN (SELECT block FROM {sizes} WHERE {condition}) ORDER BY block LIMIT 1"
        );
        let mut incomplete_blocks: Vec<u64> = database.select_rows("previous_block", &gaps)?;
        for table in AUDITED_TABLES {
            incomplete_blocks.extend(find_incomplete_block(database, table, &condition)?);
        }
        if let Some(&block) = incomplete_blocks.iter().min() {
            return find_block_before(block);
        }
        let partition = format!("block_sizes WHERE {condition}");
        verified_block = verified_block.max(database.select_aggregate("max(block)", &partition)?);
    }
    Ok(verified_block)
}

/// `FINAL` removes duplicates but is slow, so it reads only the blocks that differ without it.
fn find_incomplete_block(
    database: &Database,
    table: [&str; 3],
    condition: &str,
) -> Result<Option<u64>, StoreError> {
    let mut verified_block = 0;
    loop {
        let remainder = format!("{condition} AND block > {verified_block}");
        let candidates = list_mismatches(database, table, "WHERE", &remainder)?;
        let Some(&last_candidate) = candidates.last() else { return Ok(None) };
        let list = Vec::from_iter(candidates.iter().map(u64::to_string)).join(", ");
        let blocks =
            list_mismatches(database, table, "FINAL PREWHERE", &format!("block IN ({list})"))?;
        if !blocks.is_empty() || candidates.len() < MAX_MISMATCH_COUNT {
            return Ok(blocks.first().copied());
        }
        verified_block = last_candidate;
    }
}

/// Returns the first blocks whose row count or sum of row indexes differs from `block_sizes`.
fn list_mismatches(
    database: &Database,
    [table, size, row_index]: [&str; 3],
    filter_keywords: &str,
    condition: &str,
) -> Result<Vec<u64>, StoreError> {
    let [table, sizes] = [table, "block_sizes"].map(|table| database.qualify_table(table));
    database.run_query(&format!(
        "SELECT block FROM (
            SELECT block, toInt64(count()) AS row_count, toInt64(sum({row_index})) AS index_sum
            FROM {table} {filter_keywords} {condition} GROUP BY block
            UNION ALL SELECT block, -toInt64({size}), -toInt64(intDiv({size} * ({size} - 1), 2))
            FROM {sizes} FINAL WHERE {condition}
        ) GROUP BY block HAVING sum(row_count) != 0 OR sum(index_sum) != 0
        ORDER BY block LIMIT {MAX_MISMATCH_COUNT}"
    ))
}
