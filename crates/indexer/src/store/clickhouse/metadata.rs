//! Shows from the server's metadata whether anything but this indexer and merges has changed a table.

use std::hash::{BuildHasher, RandomState};

use super::columns::format_columns;
use super::database::Database;
use super::schema::{MERGED_PART_LIFETIME_SECONDS, PARTITION_BLOCK_COUNT};
use crate::batch::BlockSummary;
use crate::store::{StoreError, TABLE_NAMES};

/// The server numbers its inserts. A merge replaces parts with one that spans their numbers.
#[derive(Clone, Copy, PartialEq)]
struct Part {
    table_index: usize,
    partition: u64,
    first_insert: u64,
    last_insert: u64,
}

impl Part {
    fn is_covered(&self, parts: &[Self]) -> bool {
        parts.iter().any(|other| {
            (other.table_index, other.partition) == (self.table_index, self.partition)
                && other.first_insert <= self.first_insert
                && other.last_insert >= self.last_insert
        })
    }
}

#[derive(Clone, Default)]
pub(super) struct Metadata {
    /// A row of the table `audits`, which the server empties when it restarts. 0 if it is missing.
    pub audit_id: u64,
    mutation_hash: u64,
    /// A hash of each part that lacks a column, and of how many it has.
    incomplete_parts: Vec<u64>,
    /// The server's time before and after it listed `incomplete_parts`, and that of its last merge.
    start_seconds: u64,
    end_seconds: u64,
    last_merge_seconds: u64,
    parts: Vec<Part>,
    /// With duplicates, so merges can only reduce them.
    row_counts: [u64; 3],
}

impl Metadata {
    pub fn register_audit(database: &Database) -> Result<Self, StoreError> {
        let audit_id = RandomState::new().hash_one(0) | 1;
        database.insert_rows("audits", [audit_id])?;
        Ok(Self { audit_id, ..Self::fetch(database, audit_id)? })
    }

    pub fn fetch(database: &Database, audit_id: u64) -> Result<Self, StoreError> {
        let mut metadata = Self::default();
        let sql = format!(
            "SELECT toUInt64(indexOf(['{}'], table) - 1), toUInt64OrZero(partition), \
             toUInt64(min_block_number), toUInt64(max_block_number), toUInt64(rows) FROM {}",
            TABLE_NAMES.join("', '"),
            database.format_parts_source(),
        );
        for [table_index, partition, first_insert, last_insert, row_count] in
            database.run_query::<[u64; 5]>(&sql)?
        {
            let table_index = table_index as usize;
            metadata.parts.push(Part { table_index, partition, first_insert, last_insert });
            metadata.row_counts[table_index] += row_count;
        }
        // Later servers make a scalar subquery nullable.
        let sql = format!(
            "SELECT toUInt64(assumeNotNull((SELECT max(id) FROM {} WHERE id = {audit_id}))), \
             toUInt64(assumeNotNull((SELECT sum(cityHash64(table, mutation_id, parts_to_do)) \
             FROM system.mutations WHERE database = '{}'))), toUInt64(now())",
            database.qualify_table("audits"),
            database.name,
        );
        [metadata.audit_id, metadata.mutation_hash, metadata.start_seconds] =
            database.run_query(&sql)?.pop().unwrap_or_default();
        // `CLEAR COLUMN` of 18.16 is no mutation. A merge fills the column with zeros, but its
        // inputs stay listed as inactive parts.
        let column_counts =
            TABLE_NAMES.map(|table| format_columns(table).split(',').count().to_string());
        let tables = TABLE_NAMES.join("', '");
        metadata.incomplete_parts = database.run_query(&format!(
            "SELECT cityHash64(table, name, count()) FROM system.parts_columns \
             WHERE database = '{}' AND table IN ('{tables}') GROUP BY table, name \
             HAVING count() < [{}][indexOf(['{tables}'], table)]",
            database.name,
            column_counts.join(", "),
        ))?;
        let sql = format!(
            "SELECT toUInt64(now()), toUInt64(max(modification_time)) FROM {} AND level > 0",
            database.format_parts_source(),
        );
        [metadata.end_seconds, metadata.last_merge_seconds] =
            database.run_query(&sql)?.pop().unwrap_or_default();
        Ok(metadata)
    }

    /// `self` must precede the request for `actual`.
    pub fn find_loss(&self, actual: &Self) -> Option<String> {
        if actual.audit_id != self.audit_id {
            return Some("the server has restarted".to_owned());
        }
        if actual.mutation_hash != self.mutation_hash
            || actual.incomplete_parts.iter().any(|hash| !self.incomplete_parts.contains(hash))
        {
            return Some("an ALTER statement has changed rows".to_owned());
        }
        // Only the deleted inputs of that merge could show a cleared column.
        let gap_seconds = actual.end_seconds.saturating_sub(self.start_seconds);
        if gap_seconds >= MERGED_PART_LIFETIME_SECONDS.into()
            && actual.last_merge_seconds >= self.start_seconds
        {
            return Some(format!("parts were merged during {gap_seconds} s without a check"));
        }
        let part = self.parts.iter().find(|part| !part.is_covered(&actual.parts))?;
        Some(format!(
            "partition {} of {} lacks a part",
            part.partition, TABLE_NAMES[part.table_index]
        ))
    }

    /// `self` must follow the reply with `actual`.
    pub fn find_foreign_insert(&self, actual: &Self) -> Option<String> {
        let index = (0..TABLE_NAMES.len())
            .find(|&index| actual.row_counts[index] > self.row_counts[index])?;
        Some(format!("another process has inserted rows into {}", TABLE_NAMES[index]))
    }

    /// Concurrent checks can end in any order, so this keeps the parts that `actual` lacks.
    pub fn add_parts(&mut self, actual: Self) {
        self.start_seconds = actual.start_seconds;
        self.parts.retain(|part| !part.is_covered(&actual.parts));
        self.parts.extend(actual.parts);
    }

    pub fn record_insert_start(&mut self, blocks: &[BlockSummary]) {
        for summary in blocks {
            let counts = self.row_counts.iter_mut().zip(summary.get_row_counts());
            counts.for_each(|(total, count)| *total += count);
        }
    }

    /// The numbers of the new parts are unknown, so any part of their partition covers them.
    pub fn record_insert_end(&mut self, blocks: &[BlockSummary]) {
        for summary in blocks {
            let partition = summary.block.0 / PARTITION_BLOCK_COUNT;
            for (table_index, row_count) in summary.get_row_counts().into_iter().enumerate() {
                let part = Part { table_index, partition, first_insert: u64::MAX, last_insert: 0 };
                if row_count > 0 && !part.is_covered(&self.parts) {
                    self.parts.push(part);
                }
            }
        }
    }
}
