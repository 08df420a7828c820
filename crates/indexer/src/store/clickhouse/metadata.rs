//! Shows from the server's metadata whether anything but this indexer and merges has changed a table.

use std::hash::{BuildHasher, RandomState};
use std::{thread, time::Duration};

use super::columns::format_columns;
use super::database::Database;
use super::schema::MERGED_PART_LIFETIME_SECONDS;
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
    /// Covers the tables' definitions with their modification times, and the user's settings.
    definition_hash: u64,
    last_definition_seconds: u64,
    /// A hash of each part that lacks a column, and of how many it has.
    incomplete_parts: Vec<u64>,
    /// The server's time before and after it listed `incomplete_parts`, and that of its last merge.
    start_seconds: u64,
    end_seconds: u64,
    last_merge_seconds: u64,
    parts: Vec<Part>,
    /// By table. Every insert, mutation and attached part takes the next number, and merges keep it.
    last_numbers: [u64; 3],
    /// `last_numbers` at the audit, plus the parts that this indexer has inserted since.
    own_numbers: [u64; 3],
}

impl Metadata {
    pub fn register_audit(database: &Database) -> Result<Self, StoreError> {
        let audit_id = RandomState::new().hash_one(0) | 1;
        database.insert_rows("audits", [audit_id])?;
        let metadata = Self::fetch(database, audit_id)?;
        // A change of a definition and its reversal show only in a time with whole seconds.
        if metadata.last_definition_seconds >= metadata.start_seconds {
            thread::sleep(Duration::from_secs(1));
        }
        Ok(Self { audit_id, own_numbers: metadata.last_numbers, ..metadata })
    }

    pub fn fetch(database: &Database, audit_id: u64) -> Result<Self, StoreError> {
        let mut metadata = Self::default();
        let (name, tables) = (&database.name, TABLE_NAMES.join("', '"));
        let sql = format!(
            "SELECT toUInt64(indexOf(['{tables}'], table) - 1), toUInt64OrZero(partition), \
             toUInt64(min_block_number), toUInt64(max_block_number), toUInt64(data_version), \
             toUInt64(active AND rows > 0) \
             FROM system.parts WHERE database = '{name}' AND table IN ('{tables}')"
        );
        for [table_index, partition, first_insert, last_insert, mutation_number, has_rows] in
            database.run_query::<[u64; 6]>(&sql)?
        {
            let table_index = table_index as usize;
            let part = Part { table_index, partition, first_insert, last_insert };
            metadata.parts.extend((has_rows == 1).then_some(part));
            let last_number = &mut metadata.last_numbers[table_index];
            *last_number = last_insert.max(mutation_number).max(*last_number);
        }
        // Later servers make a scalar subquery nullable.
        let sql = format!(
            "SELECT toUInt64(assumeNotNull((SELECT max(id) FROM {} WHERE id = {audit_id}))), \
             toUInt64(assumeNotNull((SELECT sum(cityHash64(table, mutation_id, parts_to_do)) \
             FROM system.mutations WHERE database = '{name}'))), \
             toUInt64(assumeNotNull((SELECT sum(cityHash64(name, create_table_query, \
             metadata_modification_time)) FROM system.tables WHERE database = '{name}') + \
             (SELECT sum(cityHash64(name, value)) FROM system.settings WHERE changed))), \
             toUInt64(assumeNotNull((SELECT max(toUInt64(metadata_modification_time)) \
             FROM system.tables WHERE database = '{name}'))), toUInt64(now())",
            database.qualify_table("audits"),
        );
        [
            metadata.audit_id,
            metadata.mutation_hash,
            metadata.definition_hash,
            metadata.last_definition_seconds,
            metadata.start_seconds,
        ] = database.run_query(&sql)?.pop().unwrap_or_default();
        // `CLEAR COLUMN` of 18.16 is no mutation. A merge fills the column with zeros, but its
        // inputs stay listed as inactive parts.
        let column_counts =
            TABLE_NAMES.map(|table| format_columns(table).split(',').count().to_string());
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
        if actual.definition_hash != self.definition_hash {
            return Some("a table's definition or a setting has changed".to_owned());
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
        let lacks_part = |&table_index: &usize| {
            let is_of_table = |part: &&Part| part.table_index == table_index;
            let has_insert = |number| {
                let mut parts = actual.parts.iter().filter(is_of_table);
                parts.any(|part| (part.first_insert..=part.last_insert).contains(&number))
            };
            self.parts.iter().filter(is_of_table).any(|part| !part.is_covered(&actual.parts))
                || !(self.last_numbers[table_index] + 1..=self.own_numbers[table_index])
                    .all(has_insert)
        };
        let table_index = (0..TABLE_NAMES.len()).find(lacks_part)?;
        Some(format!("the table {} lacks a part", TABLE_NAMES[table_index]))
    }

    /// Also reports an insert of this indexer that ends after `self` was copied.
    pub fn find_foreign_write(&self, actual: &Self) -> Option<String> {
        let index = (0..TABLE_NAMES.len())
            .find(|&index| actual.last_numbers[index] > self.own_numbers[index])?;
        Some(format!("another process has written rows of {}", TABLE_NAMES[index]))
    }

    /// Concurrent checks can end in any order, so this keeps the parts that `actual` lacks.
    pub fn add_parts(&mut self, actual: Self) {
        self.start_seconds = actual.start_seconds;
        self.parts.retain(|part| !part.is_covered(&actual.parts));
        self.parts.extend(actual.parts);
        for (number, actual) in self.last_numbers.iter_mut().zip(actual.last_numbers) {
            *number = actual.max(*number);
        }
    }

    pub fn record_insert(&mut self, table: &str, part_count: usize) {
        let index = TABLE_NAMES.iter().position(|&name| name == table);
        self.own_numbers[index.expect("the table is checked")] += part_count as u64;
    }
}

/// Returns a table of which queries see other rows than its parts have, as under a row policy. A
/// concurrent insert or merge has the same effect. Listing the policies would need a privilege.
pub(super) fn find_filtered_table(database: &Database) -> Result<Option<&'static str>, StoreError> {
    let sql = "SELECT toUInt64(version() LIKE '18.%'), countIf(name = 'apply_deleted_mask') \
               FROM system.settings";
    let settings = match database.run_query::<[u64; 2]>(sql)?[..] {
        // It has no filters, and unlike later versions it reads every row for a count.
        [[1, _]] => return Ok(None),
        // The parts include the rows of a lightweight `DELETE`, which is a mutation.
        [[_, 1]] => "SETTINGS apply_deleted_mask = 0",
        _ => "",
    };
    for table in TABLE_NAMES {
        let (source, parts) = (database.qualify_table(table), database.format_parts_source());
        let sql = format!(
            "SELECT toUInt64(assumeNotNull((SELECT count() FROM {source}) = \
             (SELECT sum(rows) FROM {parts} AND table = '{table}'))) {settings}"
        );
        if database.run_query::<u64>(&sql)? != [1] {
            return Ok(Some(table));
        }
    }
    Ok(None)
}
