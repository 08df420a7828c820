//! Decides which values of a last row without a line break may be prefixes of the intended ones.
//!
//! A file that ends in `502` is byte for byte a truncated copy of one that ends in `5021`. Only the
//! total, or a column with a fixed set of values, can rule that out. A confirmed total also suffices
//! for a value whose truncation can neither misdirect money nor loosen a limit.

use mergeledger_client::Asset;

use super::{Record, RowError};
use crate::BulkError;
use crate::rows::InputRow;

/// The last row of a file, if a longer file could change its values.
#[derive(Clone, Debug)]
pub struct UnterminatedRow {
    pub line: u64,
    /// Each such value after its column's name. A column that the row lacks has an empty value.
    pub values: Vec<(&'static str, String)>,
}

impl UnterminatedRow {
    pub(super) fn from_row<R: Record>(row: &InputRow, assets: &[Asset]) -> Option<Self> {
        let values = (row.unterminated_columns.iter())
            .map(|&column| (R::COLUMNS[column], row.get_text(column).unwrap_or_default()))
            .filter(|(name, text)| !is_complete_value(name, text, assets))
            .map(|(name, text)| (name, text.to_owned()));
        Some(Self { line: row.line, values: values.collect() }).filter(|row| !row.values.is_empty())
    }

    /// Fails if a confirmed total does not suffice. Returns the value that it leaves unverified, if any.
    pub(super) fn check_values(&self, total_column: &str) -> Result<Option<RowError>, BulkError> {
        let Some((name, text)) = self.values.iter().find(|(name, _)| *name != total_column) else {
            return Ok(None);
        };
        // A further value would be a column that the row lacks.
        if self.values.len() == 1 && is_safe_prefix(name, text) {
            let message = format!(
                "the file ends in {text:?} without a line break; check that it is complete"
            );
            return Ok(Some(RowError { line: self.line, field: (*name).to_owned(), message }));
        }
        let message = format!(
            "the last row has no line break, so the file may be truncated in the column {name}, \
             which the total does not cover; if it is complete, append a line break"
        );
        Err(BulkError::Malformed { line: self.line, message })
    }
}

/// Returns whether `text` moves the same money as any longer value, under limits at least as strict.
fn is_safe_prefix(column_name: &str, text: &str) -> bool {
    match column_name {
        _ if text.is_empty() => false,
        "reference" | "code" | "memo" => true,
        "floor" => text.starts_with('-') || text == "0",
        "ceiling" => !text.starts_with('-'),
        _ => column_name.contains("_cap_per_"),
    }
}

/// Returns whether `text` is either invalid or the prefix of no other valid value.
fn is_complete_value(column_name: &str, text: &str, assets: &[Asset]) -> bool {
    let text = text.to_ascii_lowercase();
    let extends_text = |name: String| name.len() > text.len() && name.starts_with(&text);
    let is_extensible_id = |asset: &Asset| {
        let prefix = text.parse::<u32>().ok().filter(|&prefix| prefix != asset.id.0);
        prefix.is_some_and(|it| it == 0 || asset.id.to_string().starts_with(&it.to_string()))
    };
    match column_name {
        _ if text.is_empty() => false,
        "kind" | "held" | "release_remainder" | "debits_frozen" | "credits_frozen" => true,
        "asset" => !(assets.iter())
            .any(|asset| is_extensible_id(asset) || extends_text(asset.code.to_ascii_lowercase())),
        _ => false,
    }
}
