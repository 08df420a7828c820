//! Accepts only the table definitions and settings under which a query returns the inserted rows.
//!
//! An audit shows that the rows are right now. A TTL or another engine would change them later, in
//! ordinary merges, and a filter would hide rows that are not yet written.

use super::columns::iter_columns;
use super::database::Database;
use super::schema::{TABLE_KEYS, format_engine};
use crate::store::StoreError;

/// Regular expressions for the settings that may have any value. Every other one may truncate,
/// filter or cache a result without an error, also one that a later server adds.
const PERMITTED_SETTING_NAMES: [&str; 8] = [
    // A query that exceeds a limit fails, because each overflow mode must be `throw`.
    "max_(rows|bytes)_(to|in|before|ratio_before)_.*|max_result_(rows|bytes)|max_partitions_.*",
    "max_.*(memory|threads|bandwidth|block_size|execution|concurrent_queries|temporary|ast_).*",
    "max_(query_size|sessions_for_user|.*_size_to_drop)|min_(insert_block_size|execution)_.*",
    ".*timeout.*|priority|os_thread_priority|workload|queue_max_wait_ms|load_balancing",
    "log_.*|.*_profiler_.*|opentelemetry_.*|send_logs_level|allow_introspection_functions",
    "use_uncompressed_cache|enable_http_compression|.*_read_method|add_http_cors_header",
    "readonly|allow_ddl|insert_quorum|(mutations|alter)_sync",
    // The embedded engine sets these.
    "database|implicit_select|serialize_query_plan",
];
/// With any other name, only the value that turns the feature off is permitted.
const DISABLED_SETTING_CONDITION: &str = "name LIKE '%overflow_mode%' AND value = 'throw' \
    OR name IN ('limit', 'offset', 'use_query_cache', 'additional_table_filters', \
    'additional_result_filter', 'filter', 'order', 'async_insert', 'final') \
    AND value IN ('0', '', '{}')";

fn check_settings(database: &Database) -> Result<(), StoreError> {
    // The reply is exactly one row with this prefix, so a setting cannot hide itself by omitting rows.
    const PREFIX: &str = "settings:";
    let lines = database.read_lines(&format!(
        "SELECT concat('{PREFIX}', arrayStringConcat(groupArray(name), ', ')) FROM system.settings \
         WHERE changed AND NOT (match(name, '^({})$') AND name NOT LIKE '%overflow_mode%' \
         OR {DISABLED_SETTING_CONDITION})",
        PERMITTED_SETTING_NAMES.join("|")
    ))?;
    let message = match lines.concat().strip_prefix(PREFIX) {
        Some("") => return Ok(()),
        Some(names) => format!("the setting {names} can change results"),
        None => "a setting has removed the result of a query of system.settings".to_owned(),
    };
    Err(StoreError::ClickHouse(format!("{message}; remove it from the profile")))
}

/// Further columns, indexes and codecs are accepted, because queries name their columns.
pub(super) fn check_definitions(database: &Database) -> Result<(), StoreError> {
    check_settings(database)?;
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
