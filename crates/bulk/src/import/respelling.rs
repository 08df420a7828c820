//! Finds payments that were paid under an ID with other leading zeros, which a spreadsheet drops.
//!
//! Such IDs are different IDs, and making them equal would change stored IDs. So the check looks the
//! other spellings up. A spreadsheet changes a whole column, so a sample of each window shows it.

use foldhash::HashSet;
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::{OperationId, quote_text};
use mergeledger_types::StoredOperation;

use super::{Entry, Record};
use crate::BulkError;

/// Of one window. Each costs up to [`MAX_DIGIT_COUNT`] lookups.
const MAX_SAMPLED_ENTRY_COUNT: usize = 4096;
const MAX_DIGIT_COUNT: usize = 20;

/// Fails if one of `new_entries`, whose IDs are unused, has committed under another spelling.
/// `entries` is their window.
pub(super) async fn check_spellings<R: Record>(
    client: &Client,
    entries: &[Entry<R>],
    new_entries: &[&Entry<R>],
) -> Result<(), BulkError> {
    let is_numeric = |entry: &&Entry<R>| entry.id.bytes().all(|byte| byte.is_ascii_digit());
    let mut candidates = Vec::new();
    for entry in new_entries.iter().copied().filter(is_numeric).take(MAX_SAMPLED_ENTRY_COUNT) {
        let digits = entry.id.trim_start_matches('0');
        let widths = digits.len().max(1)..=MAX_DIGIT_COUNT;
        candidates.extend(widths.map(|width| (entry, format!("{digits:0>width$}"))));
    }
    if candidates.is_empty() {
        return Ok(());
    }
    // A file that has both spellings means two payments.
    let file_ids: HashSet<_> = entries.iter().map(|entry| entry.id.as_str()).collect();
    candidates.retain(|(_, text)| !file_ids.contains(text.as_str()));
    let derive_id = |text| OperationId::derive_payment_id(text).expect("the length is valid");
    let ids = Vec::from_iter(candidates.iter().map(|(_, text)| derive_id(text)));
    let operations = client.find_payments(&ids, Consistency::Session).await?;
    for ((entry, text), stored) in candidates.iter().zip(operations) {
        if let (Ok(record), Some(StoredOperation { operation, outcome })) = (&entry.record, stored)
            && outcome.get_refusal().is_none()
            && record.get_payment_body() == Some(&operation.body)
        {
            let (id, text) = (quote_text(&entry.id), quote_text(text));
            let message = format!(
                "the payment {id} was already paid under the id {text}, so a spreadsheet may have \
                 changed the leading zeros; restore them in every row, or give a new payment \
                 another id"
            );
            return Err(BulkError::Malformed { line: entry.lines[0], message });
        }
    }
    Ok(())
}
