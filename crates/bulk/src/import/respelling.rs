//! Finds payments that were paid under an ID with other leading zeros, in another case, or as another
//! notation of a number.
//!
//! Such IDs are different IDs, and making them equal would change stored IDs. So the check looks the
//! other spellings up. Every number is looked up in the widths of real reference formats. The wider
//! ones are too many for a large file, so a sample shows which of them to look up for all rows.
//! Mixed cases are too many even for one ID, and a number's value does not show its former notation,
//! so only an earlier run's results lead to those.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::{HashSet, quality::FixedState};
use mergeledger_client::Client;
use mergeledger_schema::{MAX_ID_BYTES, OperationId, quote_text, unescape_formula};
use mergeledger_types::{MAX_LEG_COUNT, PaymentId};

use super::key_lookup::{SettlementPair, find_operations};
use super::number_format::list_reformatted_numbers;
use super::results::{list_earlier_results, open_results};
use super::spill_map::SpillMap;
use super::{Entry, ImportOptions, Record};
use crate::BulkError;

const MAX_CALL_LOOKUP_COUNT: usize = 1 << 16;
/// The numeric IDs that are looked up in every width. Only the last window of a file is partial.
const PARTIAL_WINDOW_SAMPLE_COUNT: usize = 8192;
const FULL_WINDOW_SAMPLE_COUNT: usize = 256;
/// Every numeric ID is looked up through this width.
const MAX_UNSAMPLED_WIDTH: usize = 32;
/// Bounds the memory. With more, the check fails even if the file has each paid spelling too.
pub(super) const MAX_RESPELLING_COUNT: usize = 1 << 20;

/// The most entries of [`EarlierSpellings`] in memory.
const MAX_RESIDENT_SPELLING_COUNT: usize = 1 << 18;
/// Bounds the IDs that are kept for one rounded number: half are the oldest, and half the newest.
/// In one file, more than either half would be too many legs, or a repeated ID.
const MAX_ROUNDED_SPELLING_COUNT: usize = 4 * MAX_LEG_COUNT;

/// The IDs of earlier results that no other lookup finds, separated by line breaks.
/// The keys are the [`hash_folded_id`] of each text that an ID can become.
pub(super) struct EarlierSpellings(SpillMap<String>);

impl EarlierSpellings {
    pub fn read_results<R: Record>(options: &ImportOptions) -> Result<Self, BulkError> {
        let mut spellings = Self(SpillMap::new(MAX_RESIDENT_SPELLING_COUNT));
        let paths = if R::HAS_TEXT_IDS { list_earlier_results(options) } else { Vec::new() };
        // A copy is older than its results.
        for mut reader in paths.iter().rev().filter_map(|path| open_results(path)) {
            // A killed run can leave an incomplete last row.
            while let Ok(Some(row)) = reader.read_row() {
                let id = unescape_formula(row.get_text(0).unwrap_or_default());
                if OperationId::derive_payment_id(&id).is_err() {
                    continue;
                }
                let spelling = (&*id, matches!(row.get_text(3), Some("committed" | "unknown")));
                if !is_always_looked_up(&id) {
                    spellings.insert_spelling(&id, spelling, usize::MAX)?;
                }
                for number in list_reformatted_numbers(&id) {
                    if fold_id(&number) != fold_id(&id) {
                        spellings.insert_spelling(&number, spelling, MAX_ROUNDED_SPELLING_COUNT)?;
                    }
                }
            }
        }
        Ok(spellings)
    }

    /// With `max_count` IDs for `text`, only a submitted one is added, and replaces the middle one.
    fn insert_spelling(
        &mut self,
        text: &str,
        (id, is_submitted): (&str, bool),
        max_count: usize,
    ) -> Result<(), BulkError> {
        let key = hash_folded_id(text);
        let spellings = self.0.find_value(key)?.unwrap_or_default();
        let mut ids = Vec::from_iter(spellings.lines());
        if ids.contains(&id) || ids.len() == max_count && !is_submitted {
            return Ok(());
        }
        if ids.len() == max_count {
            ids.remove(max_count / 2);
        }
        ids.push(id);
        Ok(self.0.insert_value(key, ids.join("\n"))?)
    }

    /// Two numbers that only round to the same value, such as consecutive ones, are not spellings.
    fn list_spellings(&self, id: &str) -> Result<Vec<String>, BulkError> {
        let (spellings, folded_id) = (self.0.find_value(hash_folded_id(id))?, fold_id(id));
        let can_become_id = |spelling: &&str| {
            fold_id(spelling) == folded_id
                || list_reformatted_numbers(spelling).iter().any(|number| number == id)
        };
        let spellings = spellings.iter().flat_map(|spellings| spellings.lines());
        Ok(spellings.filter(can_become_id).map(str::to_owned).collect())
    }
}

fn is_number(id: &str) -> bool {
    id.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_always_looked_up(id: &str) -> bool {
    match is_number(id) {
        true => id.len() <= MAX_UNSAMPLED_WIDTH,
        false => id.is_ascii() && list_case_variants(id).iter().any(|variant| variant == id),
    }
}

/// Returns one text for all spellings of `id`.
fn fold_id(id: &str) -> String {
    if is_number(id) { id.trim_start_matches('0').to_owned() } else { id.to_uppercase() }
}

fn hash_folded_id(id: &str) -> u64 {
    FixedState::default().hash_one(fold_id(id))
}

/// A row whose `id` is unused, and whose movement of money has committed under `paid_id`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Respelling {
    line: u64,
    id: String,
    paid_id: String,
}

impl Respelling {
    /// The row may be a new payment, so the message states a condition, and what to do in each case.
    pub fn create_error(&self, options: &ImportOptions) -> BulkError {
        let (id, paid_id) = (quote_text(&self.id), quote_text(&self.paid_id));
        let message = if fold_id(&self.id) == fold_id(&self.paid_id) {
            format!(
                "the payment {id} was already paid under the id {paid_id} if a spreadsheet has \
                 changed its leading zeros or case, because both have the same accounts and \
                 amounts; restore the id in every row, or give a new payment another id"
            )
        } else {
            // Only the earlier results lead from a number to its other notations.
            let paths = list_earlier_results(options);
            let paths = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
            format!(
                "check whether the payment {id} was already paid under the id {paid_id}, which has \
                 the same accounts and amounts, and which a spreadsheet can reformat or round to \
                 that number. If so, take the ids from the original file. If it is a new payment, \
                 and every id is as the file's source wrote it, keep the ids, move {} to another \
                 directory, and run the command again",
                paths.join(" and ")
            )
        };
        BulkError::Malformed { line: self.line, message }
    }
}

/// `keys` are those of the whole file. A file that has both spellings means two payments.
pub(super) fn check_spellings<R: Record>(
    respellings: &[Respelling],
    keys: &mut [R::Key],
    options: &ImportOptions,
) -> Result<(), BulkError> {
    keys.sort_unstable();
    let has_id = |id| R::parse_key(id).is_ok_and(|key| keys.binary_search(&key).is_ok());
    let respelling = respellings.iter().find(|respelling| !has_id(&respelling.paid_id));
    respelling.map_or(Ok(()), |respelling| Err(respelling.create_error(options)))
}

/// The IDs of `new_entries` are unused. Omits the spellings that `entries`, their window, has.
pub(super) async fn find_respellings<R: Record>(
    client: &Client,
    entries: &[Entry<R>],
    new_entries: &[&Entry<R>],
    earlier_spellings: &EarlierSpellings,
) -> Result<Vec<Respelling>, BulkError> {
    if new_entries.is_empty() {
        return Ok(Vec::new());
    }
    let records = entries.iter().filter_map(|entry| entry.record.as_ref().ok());
    let namespace = &client.get_scope().namespace;
    let window_ids = records
        .map(|it| {
            let pair = it.as_payment().and_then(|payment| payment.get_pair());
            (namespace.derive_ledger_id(it.get_operation_id()), pair)
        })
        .collect();
    let (respellings, stored_widths) = Default::default();
    let mut search = SpellingSearch { client, window_ids, respellings, stored_widths };
    let (numeric_entries, text_entries): (Vec<_>, Vec<_>) =
        (new_entries.iter().copied()).partition(|entry| is_number(&entry.id));

    let is_full = entries.len() == R::WINDOW_SIZE;
    let sample_count = if is_full { FULL_WINDOW_SAMPLE_COUNT } else { PARTIAL_WINDOW_SAMPLE_COUNT };
    let stride = numeric_entries.len().div_ceil(sample_count).max(1);
    let sample = numeric_entries.iter().step_by(stride).chain(numeric_entries.last());
    let sample = Vec::from_iter(sample.copied());
    let sampled_widths = MAX_UNSAMPLED_WIDTH + 1..=MAX_ID_BYTES;
    search.look_up_spellings(&sample, |id| Ok(pad_number(id, sampled_widths.clone()))).await?;
    let widths = Vec::from_iter((1..=MAX_UNSAMPLED_WIDTH).chain(search.stored_widths.clone()));
    search
        .look_up_spellings(&numeric_entries, |id| Ok(pad_number(id, widths.iter().copied())))
        .await?;
    search.look_up_spellings(&text_entries, |id| Ok(list_case_variants(id))).await?;
    search.look_up_spellings(new_entries, |id| earlier_spellings.list_spellings(id)).await?;

    let mut respellings = search.respellings;
    respellings.sort_unstable();
    respellings.dedup();
    Ok(respellings)
}

struct SpellingSearch<'a> {
    client: &'a Client,
    /// Ledger-wide.
    window_ids: HashSet<(PaymentId, Option<SettlementPair>)>,
    respellings: Vec<Respelling>,
    /// The lengths of the spellings that the ledger has, with any content.
    stored_widths: BTreeSet<usize>,
}

impl SpellingSearch<'_> {
    async fn look_up_spellings<R: Record>(
        &mut self,
        entries: &[&Entry<R>],
        list_spellings: impl Fn(&str) -> Result<Vec<String>, BulkError>,
    ) -> Result<(), BulkError> {
        let mut entries = entries.iter();
        loop {
            let (mut candidates, mut ids) = (Vec::new(), Vec::new());
            while ids.len() < MAX_CALL_LOOKUP_COUNT
                && let Some(entry) = entries.next()
            {
                let Some(payment) = entry.get_payment() else { continue };
                for text in list_spellings(&entry.id)? {
                    let key = OperationId::derive_payment_id(&text).expect("the length is valid");
                    let id = payment.derive_id_with_key(key, &self.client.get_scope().namespace);
                    if !self.window_ids.contains(&id) {
                        candidates.push((entry, payment, text));
                        ids.push(id);
                    }
                }
            }
            if ids.is_empty() {
                return Ok(());
            }
            let operations = find_operations(self.client, &ids).await?;
            for ((entry, payment, paid_id), stored) in candidates.into_iter().zip(operations) {
                let Some(stored) = stored else { continue };
                self.stored_widths.insert(paid_id.len());
                if stored.outcome.get_refusal().is_none()
                    && payment.has_same_movement(&stored, self.client.get_scope())
                {
                    let (line, id) = (entry.lines[0], entry.id.clone());
                    self.respellings.push(Respelling { line, id, paid_id });
                }
            }
        }
    }
}

/// Omits the `widths` that are too small for the number `id`.
fn pad_number(id: &str, widths: impl Iterator<Item = usize>) -> Vec<String> {
    let digits = id.trim_start_matches('0');
    widths.filter_map(|width| Some("0".repeat(width.checked_sub(digits.len())?) + digits)).collect()
}

/// Returns `id` in lower case, capitalized and in upper case.
fn list_case_variants(id: &str) -> Vec<String> {
    let mut capitalized = id.to_ascii_lowercase();
    capitalized.get_mut(..1).into_iter().for_each(str::make_ascii_uppercase);
    vec![id.to_ascii_lowercase(), capitalized, id.to_ascii_uppercase()]
}
