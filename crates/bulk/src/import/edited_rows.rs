//! Finds rows that were applied, and whose `kind` or `settled_payment_id` was then edited.
//!
//! A settlement's ID derives from its parent and its key, so such a row has an unused ID, and the
//! ledger would apply it again instead of refusing it as `id_conflict`. The ledger has no index by
//! key either, so only the settlement log or the results file of an earlier run leads to the settlement.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use mergeledger_client::{Client, Consistency};
use mergeledger_schema::{OperationId, quote_text, unescape_formula};
use mergeledger_types::{BlockNumber, Body, PaymentId, Settlement, StoredOperation};

use super::key_lookup::{SettlementLookup, SettlementPair, find_settlements, has_hidden_ids};
use super::results::{list_earlier_results, list_results_paths, open_results};
use super::settlement_log::{AttemptState, LogRow, read_log};
use super::{Entry, ImportOptions, Record};
use crate::BulkError;

/// Bounds the memory for the rows of a results file or a settlement log.
const MAX_CANDIDATE_COUNT: usize = 1 << 16;

const ADVICE: &str = "restore the row if it was edited, or give a new payment another id";

/// Fails if the key of a settlement among `new_entries` is the ID of a payment that it does not settle.
pub(super) async fn check_plain_ids<R: Record>(
    client: &Client,
    new_entries: &[&Entry<R>],
) -> Result<(), BulkError> {
    let find_key = |entry: &&Entry<R>| {
        let settlement = entry.get_payment()?.get_settlement()?;
        (settlement.key != settlement.parent).then_some(settlement.key)
    };
    let (entries, keys): (Vec<&Entry<R>>, Vec<_>) =
        new_entries.iter().filter_map(|entry| Some((*entry, find_key(entry)?))).unzip();
    if keys.is_empty() {
        return Ok(());
    }
    // A hold has paid nothing, and its ID may be the key for a refund of its capture.
    let is_paid = |stored: &StoredOperation| {
        let body = &stored.operation.body;
        stored.outcome.get_refusal().is_none()
            && matches!(
                body,
                Body::Transfer { .. } | Body::Sweep(_) | Body::Mint(_) | Body::Burn(_)
            )
    };
    let operations = client.find_payments(&keys, Consistency::Session).await?;
    let Some(index) = operations.iter().position(|it| it.as_ref().is_some_and(is_paid)) else {
        return Ok(());
    };
    let id = quote_text(&entries[index].id);
    let message = format!("the id {id} was already paid with another kind; {ADVICE}");
    Err(BulkError::Malformed { line: entries[index].lines[0], message })
}

fn contains_key<R: Record>(sorted_keys: &[R::Key], id: &str) -> bool {
    R::parse_key(id).is_ok_and(|key| sorted_keys.binary_search(&key).is_ok())
}

fn derive_ledger_key(client: &Client, id: &str) -> Option<PaymentId> {
    Some(client.get_scope().namespace.derive_ledger_id(OperationId::derive_payment_id(id).ok()?))
}

fn parse_pair(client: &Client, row: &LogRow) -> Option<SettlementPair> {
    row.parent.parse().ok().zip(derive_ledger_key(client, &row.id))
}

/// Fails if a settlement log lists one of the sorted `new_keys` with a committed or pending settlement
/// that is not among `settlement_pairs`, the file's own. Returns those of them that no log lists, sorted.
pub(super) async fn check_settlement_logs<R: Record>(
    client: &Client,
    options: &ImportOptions,
    new_keys: &[R::Key],
    mut settlement_pairs: Vec<SettlementPair>,
) -> Result<Vec<SettlementPair>, BulkError> {
    settlement_pairs.sort_unstable();
    let (mut is_logged, mut candidates) = (vec![false; settlement_pairs.len()], Vec::new());
    let mut pending_rows = Vec::new();
    for path in list_results_paths(options) {
        // The attempts that have not ended.
        let mut attempts = BTreeMap::<SettlementPair, Vec<LogRow>>::new();
        for row in read_log(&path) {
            let row = row?;
            let Some(pair) = parse_pair(client, &row) else { continue };
            if let Ok(index) = settlement_pairs.binary_search(&pair) {
                is_logged[index] = true;
            } else if !contains_key::<R>(new_keys, &row.id) {
                continue;
            } else if row.is_pending() {
                attempts.entry(pair).or_default().push(row);
            } else {
                let mut rows = attempts.remove(&pair).unwrap_or_default();
                if row.state == AttemptState::Unsatisfiable {
                    rows.retain(|it| it.action != row.action);
                } else if let Some(index) = rows.iter().position(|it| it.action == row.action) {
                    rows.swap_remove(index);
                }
                attempts.extend((!rows.is_empty()).then_some((pair, rows)));
                candidates.push(row);
                if candidates.len() == MAX_CANDIDATE_COUNT {
                    check_log_rows(client, std::mem::take(&mut candidates)).await?;
                }
            }
        }
        pending_rows.extend(attempts.into_values().flatten());
    }
    check_log_rows(client, candidates).await?;
    check_log_rows(client, pending_rows).await?;
    let mut is_logged = is_logged.into_iter();
    settlement_pairs.retain(|_| is_logged.next() == Some(false));
    Ok(settlement_pairs)
}

/// Only the ledger's record shows a commit, because the row may be unsent, or sent to another ledger.
/// A pending row without an outcome may commit at any time, because a key cannot be cancelled.
async fn check_log_rows(client: &Client, rows: Vec<LogRow>) -> Result<(), BulkError> {
    let pairs = rows.iter().filter_map(|row| parse_pair(client, row)).collect();
    let SettlementLookup { records, complete_parents } =
        find_settlements(client, pairs, Consistency::Current).await?;
    for row in &rows {
        let stored = parse_pair(client, row).and_then(|pair| records.get(&pair));
        if stored.is_none() && row.is_pending() {
            let message = format!(
                "an earlier run may have sent the id {} from this line with another kind or \
                 settled_payment_id, and that settlement can still commit; restore the row to get \
                 its outcome, or give a new payment another id",
                quote_text(&row.id)
            );
            return Err(BulkError::Malformed { line: row.line, message });
        }
        if stored.is_none()
            && !client.get_scope().can_read_all()
            && parse_pair(client, row).is_some_and(|pair| !complete_parents.contains(&pair.0))
        {
            return Err(create_hidden_record_error(row.line, &row.id));
        }
        if let Some(stored) = stored
            && let Body::Settlement(settlement) = &stored.operation.body
            && stored.outcome.get_refusal().is_none()
        {
            return Err(create_edit_error(row.line, &row.id, settlement));
        }
    }
    Ok(())
}

fn create_edit_error(line: u64, id: &str, settlement: &Settlement) -> BulkError {
    let (id, kind) = (quote_text(id), settlement.action.as_str());
    let message = format!(
        "an earlier run has applied the id {id} from this line as a {kind} of {}, \
         but its row now has another kind or settled_payment_id; {ADVICE}",
        settlement.parent
    );
    BulkError::Malformed { line, message }
}

fn create_hidden_record_error(line: u64, id: &str) -> BulkError {
    let message = format!(
        "an earlier run may have applied the id {} from this line, and the profile's read ranges \
         can hide that record; use a profile of the same namespace that can read all accounts, \
         or give a new payment another id. A profile of another namespace pays every row again",
        quote_text(id)
    );
    BulkError::Malformed { line, message }
}

/// Covers the runs of release 0.5.0, which wrote no settlement log.
///
/// Fails if a results file lists one of the sorted `new_keys` with a block in which a settlement has committed
/// under that key. The rows of `new_keys` had no outcome at `last_block`.
///
/// Only the ledger's block is evidence, because the results file may be that of another ledger.
/// If the scope can hide a record of that block, a listed commit without a record fails too.
pub(super) async fn check_previous_results<R: Record>(
    client: &Client,
    options: &ImportOptions,
    new_keys: &[R::Key],
    last_block: BlockNumber,
) -> Result<(), BulkError> {
    for mut reader in list_earlier_results(options).iter().filter_map(|it| open_results(it)) {
        let (mut candidates, mut candidate_count) = (Candidates::new(), 0);
        // A killed run can leave an incomplete last row.
        while let Ok(Some(row)) = reader.read_row() {
            // No valid ID starts with a quote.
            let id = &unescape_formula(row.get_text(0).unwrap_or_default());
            if let (Ok(Some(line)), Ok(Some(block))) = (row.parse_integer(1), row.parse_integer(2))
                && (1..=last_block.0).contains(&block)
                && contains_key::<R>(new_keys, id)
                && let Some(key) = derive_ledger_key(client, id)
            {
                let is_refused = row.get_text(3) == Some("refused");
                let candidate = Candidate { line, id: id.to_owned(), is_refused };
                candidates.entry(BlockNumber(block)).or_default().insert(key, candidate);
                candidate_count += 1;
                if candidate_count % MAX_CANDIDATE_COUNT == 0 {
                    check_blocks(client, std::mem::take(&mut candidates)).await?;
                }
            }
        }
        check_blocks(client, candidates).await?;
    }
    Ok(())
}

/// A row of a results file.
struct Candidate {
    line: u64,
    id: String,
    is_refused: bool,
}

/// By block and ledger-wide key.
type Candidates = BTreeMap<BlockNumber, HashMap<PaymentId, Candidate>>;

async fn check_blocks(client: &Client, candidates: Candidates) -> Result<(), BulkError> {
    for (block, rows) in candidates {
        let mut readable_keys = HashSet::default();
        let mut feed = client.export_payments(block, Some(block));
        while let Some(blocks) = feed.next_blocks().await? {
            for record in blocks.iter().flat_map(|decided| decided.iter_records()) {
                let settlement = record.body.get_settlement();
                let key = settlement.map_or(record.id, |it| it.key);
                let Some(row) = rows.get(&key) else { continue };
                if let Some(settlement) = settlement.filter(|_| record.refusal.is_none()) {
                    return Err(create_edit_error(row.line, &row.id, settlement));
                }
                readable_keys.insert(key);
            }
        }
        let missing_rows =
            rows.iter().filter(|(key, row)| !row.is_refused && !readable_keys.contains(*key));
        if has_hidden_ids(client.get_scope())
            && let Some((_, row)) = missing_rows.min_by_key(|(_, row)| row.line)
        {
            return Err(create_hidden_record_error(row.line, &row.id));
        }
    }
    Ok(())
}
