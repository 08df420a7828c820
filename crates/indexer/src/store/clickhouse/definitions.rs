//! Accepts only the table definitions and settings under which a query returns the inserted rows.
//!
//! An audit shows that the rows are right now. A TTL or another engine would change them later, in
//! ordinary merges, and a filter would hide rows that are not yet written.

use super::columns::iter_columns;
use super::database::Database;
use super::schema::{TABLE_KEYS, format_engine};
use crate::store::StoreError;

/// Selects the settings that truncate, filter or cache a result without an error.
const UNSUPPORTED_SETTING_CONDITION: &str = "changed AND (\
    name LIKE '%overflow_mode%' AND value != 'throw' \
    OR name IN ('limit', 'offset', 'use_query_cache', 'additional_table_filters', \
    'additional_result_filter') AND value NOT IN ('0', '', '{}'))";

/// Further columns, indexes and codecs are accepted, because queries name their columns.
pub(super) fn check_definitions(database: &Database) -> Result<(), StoreError> {
    let sql = format!("SELECT name FROM system.settings WHERE {UNSUPPORTED_SETTING_CONDITION}");
    if let Some(name) = database.read_lines(&sql)?.pop() {
        let message = format!("the setting {name} can change results; remove it from the profile");
        return Err(StoreError::ClickHouse(message));
    }
    for (table, key) in TABLE_KEYS {
        if let Some(difference) = find_difference(database, table, key)? {
            return Err(StoreError::ClickHouse(format!(
                "the table {table} {difference}; undo that change, or drop the table to rebuild it"
            )));
        }
    }
    Ok(())
}

fn find_difference(
    database: &Database,
    table: &str,
    key: &str,
) -> Result<Option<String>, StoreError> {
    let filter = format!("WHERE database = '{}'", database.name);
    let read_property = |property| {
        let sql = format!("SELECT {property} FROM system.tables {filter} AND name = '{table}'");
        database.read_lines(&sql).map(|lines| lines.concat())
    };
    if read_property("create_table_query")?.contains(" TTL ") {
        return Ok(Some("has a TTL".to_owned()));
    }
    let (actual, expected) = (read_property("engine_full")?, format_engine(key));
    let actual = actual.split(" SETTINGS ").next().unwrap_or_default();
    // Servers differ in the parentheses around a key with one column.
    if actual.replace(['(', ')'], "") != expected.replace(['(', ')'], "") {
        return Ok(Some(format!("has the engine {actual:?} instead of {expected:?}")));
    }
    let columns = database.read_lines(&format!(
        "SELECT name, type FROM system.columns {filter} AND table = '{table}' AND default_kind = ''"
    ))?;
    let missing = iter_columns(table).find(|column| !columns.contains(&column.replace(' ', "\t")));
    Ok(missing.map(|column| format!("lacks the column {column} without a default")))
}
