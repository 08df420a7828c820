//! Finds payments that were paid under an ID with other leading zeros, or in another case.
//!
//! Such IDs are different IDs, and making them equal would change stored IDs. So the check looks the
//! other spellings up.

use foldhash::HashSet;
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::{MAX_ID_BYTES, OperationId, quote_text};
use mergeledger_types::StoredOperation;

use super::{Entry, Record};
use crate::BulkError;

const MAX_CALL_LOOKUP_COUNT: usize = 1 << 16;
/// Bounds the memory. With more, the check fails even if the file has each paid spelling too.
pub(super) const MAX_RESPELLING_COUNT: usize = 1 << 20;

/// A row whose `id` is unused, and whose content has committed under `paid_id`.
pub(super) struct Respelling {
    line: u64,
    id: String,
    paid_id: String,
}

impl Respelling {
    pub fn create_error(&self) -> BulkError {
        let (id, paid_id) = (quote_text(&self.id), quote_text(&self.paid_id));
        let message = format!(
            "the payment {id} was already paid under the id {paid_id}, so a spreadsheet may have \
             changed the leading zeros or the case; restore them in every row, or give a new \
             payment another id"
        );
        BulkError::Malformed { line: self.line, message }
    }
}

/// `keys` are those of the whole file. A file that has both spellings means two payments.
pub(super) fn check_spellings<R: Record>(
    respellings: &[Respelling],
    keys: &mut [R::Key],
) -> Result<(), BulkError> {
    keys.sort_unstable();
    let has_id = |id| R::parse_key(id).is_ok_and(|key| keys.binary_search(&key).is_ok());
    let respelling = respellings.iter().find(|respelling| !has_id(&respelling.paid_id));
    respelling.map_or(Ok(()), |respelling| Err(respelling.create_error()))
}

/// The IDs of `new_entries` are unused. Omits the spellings that `entries`, their window, has.
pub(super) async fn find_respellings<R: Record>(
    client: &Client,
    entries: &[Entry<R>],
    new_entries: &[&Entry<R>],
) -> Result<Vec<Respelling>, BulkError> {
    let mut respellings = Vec::new();
    if new_entries.is_empty() {
        return Ok(respellings);
    }
    let records = entries.iter().filter_map(|entry| entry.record.as_ref().ok());
    let window_ids: HashSet<_> = records.map(R::get_operation_id).collect();
    let mut new_entries = new_entries.iter();
    while new_entries.len() > 0 {
        let (mut candidates, mut ids) = (Vec::new(), Vec::new());
        while ids.len() < MAX_CALL_LOOKUP_COUNT
            && let Some(entry) = new_entries.next()
        {
            for text in list_other_spellings(&entry.id) {
                let id = OperationId::derive_payment_id(&text).expect("the length is valid");
                if !window_ids.contains(&id) {
                    candidates.push((entry, text));
                    ids.push(id);
                }
            }
        }
        let operations = client.find_payments(&ids, Consistency::Session).await?;
        for ((entry, paid_id), stored) in candidates.into_iter().zip(operations) {
            if let (Ok(record), Some(StoredOperation { operation, outcome })) =
                (&entry.record, stored)
                && outcome.get_refusal().is_none()
                && record.get_payment_body() == Some(&operation.body)
            {
                respellings.push(Respelling {
                    line: entry.lines[0],
                    id: entry.id.clone(),
                    paid_id,
                });
            }
        }
    }
    Ok(respellings)
}

/// Returns a number in every width, and other text in lower case, in upper case and capitalized.
fn list_other_spellings(id: &str) -> Vec<String> {
    let mut spellings = if id.bytes().all(|byte| byte.is_ascii_digit()) {
        let digits = id.trim_start_matches('0');
        let widths = digits.len().max(1)..=MAX_ID_BYTES;
        Vec::from_iter(widths.map(|width| "0".repeat(width - digits.len()) + digits))
    } else {
        let mut capitalized = id.to_ascii_lowercase();
        capitalized.get_mut(..1).into_iter().for_each(str::make_ascii_uppercase);
        vec![id.to_ascii_lowercase(), capitalized, id.to_ascii_uppercase()]
    };
    spellings.dedup();
    spellings.retain(|spelling| spelling != id);
    spellings
}
