//! Decides which values of a last row without a line break may be prefixes of the intended ones.
//!
//! A file that ends in `502` is byte for byte a truncated copy of one that ends in `5021`. Only the
//! total, or a column with a fixed set of values, can rule that out.

use mergeledger_client::Asset;

use super::Record;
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

    /// Fails if a column other than `total_column` may be truncated.
    pub(super) fn ensure_covered_by_total(&self, total_column: &str) -> Result<(), BulkError> {
        let Some((name, _)) = self.values.iter().find(|(name, _)| *name != total_column) else {
            return Ok(());
        };
        let message = format!(
            "the last row has no line break, so the file may be truncated in the column {name}, \
             which the total does not cover; if it is complete, append a line break"
        );
        Err(BulkError::Malformed { line: self.line, message })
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
        "kind" | "debits_frozen" | "credits_frozen" => true,
        "asset" => !(assets.iter())
            .any(|asset| is_extensible_id(asset) || extends_text(asset.code.to_ascii_lowercase())),
        _ => false,
    }
}
