//! The columns of each table.

const COMMON_COLUMNS: &str =
    "block UInt64, row_index UInt32, timestamp_micros UInt64, payment_id FixedString(16)";
const SAMPLE_COLUMNS: &str = "key FixedString(16), block UInt64, row_index UInt32";
const ENTRY_COLUMNS: &str = "leg_index UInt8, amount Int64, asset UInt32, \
    counterparty Nullable(UInt64), code UInt16, reference FixedString(16), kind UInt8, memo String, \
    settled_payment_id Nullable(FixedString(16))";
/// `previous_block` is the preceding non-empty block, or 0. Only 0.3.0 reads the counts.
const SIZE_COLUMNS: &str = "block UInt64, previous_block UInt64, entry_count UInt64, \
    reference_count UInt64, checksum UInt64";

pub(super) fn format_columns(table: &str) -> String {
    match table {
        "entries" => format!("account UInt64, {COMMON_COLUMNS}, {ENTRY_COLUMNS}"),
        "payment_references" => format!("reference FixedString(16), {COMMON_COLUMNS}"),
        "entries_samples" | "payment_references_samples" => SAMPLE_COLUMNS.to_owned(),
        "blocks" => "block UInt64, timestamp_micros UInt64, lineage UInt64".to_owned(),
        "block_sizes" => SIZE_COLUMNS.to_owned(),
        "audits" => "id UInt64".to_owned(),
        _ => panic!("unknown table {table}"),
    }
}

/// Yields each column as its name, a space and its type.
pub(super) fn iter_columns(table: &str) -> impl Iterator<Item = String> {
    Vec::from_iter(format_columns(table).split(", ").map(str::to_owned)).into_iter()
}

/// In the order in which rows are decoded, whatever the table's own order.
pub(super) fn format_column_names(table: &str) -> String {
    let columns = format_columns(table);
    Vec::from_iter(columns.split(", ").filter_map(|column| column.split(' ').next())).join(", ")
}
