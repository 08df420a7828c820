//! Reads the saved rows, and compares them with the ledger.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use mergeledger_backup::{ReplayScope, RowHistory, Suspension};
use mergeledger_bulk::saved_outcomes::{Omission, SavedOutcome, read_saved_outcomes};
use mergeledger_client::{Client, Consistency};
use mergeledger_protocol::replay_lock::RowSource;
use mergeledger_types::{BlockNumber, Body, StoredOperation};
use xxhash_rust::xxh3::Xxh3;

use super::{Arguments, MAX_CALL_ITEM_COUNT, RETRY_ADVICE};
use crate::submission::format_outcome;

#[derive(Default)]
pub struct Comparison {
    /// The operations whose IDs are unused, sorted by ID.
    pub pending: Vec<StoredOperation>,
    pub stored_count: usize,
    /// The lost updates that the ledger has decided again, each with its new block.
    pub stored_updates: Vec<(StoredOperation, BlockNumber)>,
    pub history: RowHistory,
}

/// Returns the rows by ID and block. An ID has one row for each ledger that decided it.
/// Also returns the suspensions of earlier replays that the files show.
pub fn read_distinct_rows(
    arguments: &Arguments,
) -> anyhow::Result<(Vec<SavedOutcome>, BTreeSet<Suspension>)> {
    let mut saved = Vec::new();
    for path in &arguments.files {
        saved.extend(
            read_saved_outcomes(path, &arguments.ignored_columns)
                .with_context(|| path.display().to_string())?,
        );
    }
    let suspensions = Suspension::list_saved(saved.iter().map(|row| &row.stored));
    if let Some(first_block) = arguments.from_block {
        saved.retain(|saved| saved.stored.outcome.get_block() >= first_block);
    }
    if let Some(last_block) = arguments.to_block {
        saved.retain(|saved| saved.stored.outcome.get_block() <= last_block);
        for saved in &mut saved {
            saved.omission.take_if(|omission| *omission == Omission::FinalLegs);
        }
    }
    let get_key = |row: &SavedOutcome| (row.stored.operation.id, row.stored.outcome.get_block());
    // The first row of a key is complete if any is.
    saved.sort_unstable_by_key(|row| (get_key(row), row.omission));
    for rows in saved.chunk_by_mut(|left, right| get_key(left) == get_key(right)) {
        let first = &rows[0].stored;
        let is_consistent = |row: &SavedOutcome| {
            row.stored == *first || (row.omission.is_some() && row.stored.outcome == first.outcome)
        };
        ensure!(
            rows.iter().all(is_consistent),
            "the rows of operation {} differ",
            first.operation.id
        );
        let (first, others) = rows.split_first_mut().expect("a chunk is not empty");
        for row in others.iter_mut().filter(|row| row.omission.is_some()) {
            (row.stored, row.omission) = (first.stored.clone(), first.omission);
        }
        rows.sort_unstable_by_key(|row| (row.timestamp_micros, row.lineage.map(|it| it.0)));
    }
    saved.dedup_by(|row, kept| get_key(row) == get_key(kept) && try_merge_row(kept, row));
    Ok((saved, suspensions))
}

/// Gives `kept` the lineage and the timestamp of `duplicate`, unless these show another ledger.
fn try_merge_row(kept: &mut SavedOutcome, duplicate: &SavedOutcome) -> bool {
    let merge_fields = |first: &SavedOutcome, second: &SavedOutcome| {
        (first.lineage.or(second.lineage), first.timestamp_micros.or(second.timestamp_micros))
    };
    let fields = merge_fields(kept, duplicate);
    let is_compatible = fields == merge_fields(duplicate, kept);
    if is_compatible {
        (kept.lineage, kept.timestamp_micros) = fields;
    }
    is_compatible
}

/// Identifies the lost payments, whose blocks and accounts locate every suspension, and the lost updates,
/// which the end of a suspension would overwrite. The rows that a consumer saves from the locked ledger
/// do not change it, nor do rows after `last_block`.
pub fn compute_input_hash(
    rows: &[SavedOutcome],
    scope: &ReplayScope,
    last_block: BlockNumber,
) -> u64 {
    let mut hasher = Xxh3::new();
    for rows in rows.chunk_by(has_same_id) {
        let StoredOperation { operation, outcome } = &rows[0].stored;
        let is_hashed = match operation.body {
            Body::Transfer { .. } | Body::Mint(_) | Body::Burn(_) => true,
            Body::UpdateAccount { .. } => Suspension::from_update(operation).is_none(),
            _ => false,
        };
        if is_hashed && !scope.is_restored(outcome.get_block()) && outcome.get_block() <= last_block
        {
            hasher.update(&operation.id.0.to_le_bytes());
            hasher.update(&outcome.get_block().min(scope.origin.base_block).0.to_le_bytes());
        }
    }
    hasher.digest()
}

/// `rows` is a result of [`read_distinct_rows`]. Fails if the ledger contradicts one.
pub async fn compare_rows(
    client: &Client,
    mut rows: Vec<SavedOutcome>,
    scope: &ReplayScope,
) -> anyhow::Result<Comparison> {
    let own_lineage = client.get_lineage().await?;
    let operation_count = rows.chunk_by(has_same_id).count();
    let lost_rows = rows.iter().filter(|row| scope.is_declared_lost(&row.stored));
    let lost_ids = BTreeSet::from_iter(lost_rows.map(|row| row.stored.operation.id));
    rows.retain(|row| !lost_ids.contains(&row.stored.operation.id));
    let ids = Vec::from_iter(rows.chunk_by(has_same_id).map(|rows| rows[0].stored.operation.id));
    let (mut rows, mut comparison) = (rows.into_iter().peekable(), Comparison::default());
    for ids in ids.chunks(MAX_CALL_ITEM_COUNT) {
        for (&id, found) in ids.iter().zip(client.find_payments(ids, Consistency::Current).await?) {
            let found_outcome = found.as_ref().map(|found| found.outcome);
            let is_own_row = |row: &SavedOutcome| {
                row.stored.outcome.get_block() > scope.origin.base_block
                    && found_outcome == Some(row.stored.outcome)
                    && (scope.is_inherited() || row.lineage.is_none_or(|it| it == own_lineage))
            };
            // The last ledger that decided the ID before this one is the lost one.
            let id_rows = std::iter::from_fn(|| rows.next_if(|row| row.stored.operation.id == id));
            let replace_row = |earlier: SavedOutcome, row| {
                comparison.history.earlier_rows.push((id, earlier.stored.outcome.get_block()));
                row
            };
            let record_time = |row: &SavedOutcome| {
                let block = row.stored.outcome.get_block();
                comparison.history.block_times.extend(row.timestamp_micros.map(|it| (block, it)));
            };
            let id_rows = id_rows.filter(|row| !is_own_row(row)).inspect(record_time);
            if let Some(row) = id_rows.reduce(replace_row) {
                comparison.add_row(row, found, scope)?;
            }
        }
    }
    // A repeat that submits no row cannot mix ledgers, and must succeed as the first run did.
    if comparison.pending.is_empty() {
        comparison.history.block_lineages.clear();
    }
    comparison.stored_count = operation_count - comparison.pending.len();
    Ok(comparison)
}

impl Comparison {
    fn add_row(
        &mut self,
        row: SavedOutcome,
        found: Option<StoredOperation>,
        scope: &ReplayScope,
    ) -> anyhow::Result<()> {
        let (id, outcome) = (row.stored.operation.id, row.stored.outcome);
        let block = outcome.get_block();
        self.history.blocks.insert(block);
        if found.as_ref().is_none_or(|found| found.outcome.get_block() > scope.origin.base_block) {
            self.history.block_lineages.extend(row.lineage.map(|lineage| (block, lineage.0)));
        }
        match (found, row.omission) {
            (None, None) => {
                self.history.pending_sources.insert(RowSource {
                    block,
                    lineage: row.lineage.map(|lineage| lineage.0),
                    timestamp_micros: row.timestamp_micros,
                });
                self.pending.push(row.stored);
            }
            (None, Some(omission)) => {
                bail!("operation {id} of block {block} has no complete JSON row, and {omission}")
            }
            (Some(found), _) => {
                ensure!(
                    is_reproduction(&found, &row),
                    "operation {id} was {}, but the ledger has another outcome or content for it \
                     ({}); {RETRY_ADVICE}",
                    format_outcome(&outcome),
                    format_outcome(&found.outcome)
                );
                let (operation, stored_block) = (found.operation, found.outcome.get_block());
                if matches!(operation.body, Body::UpdateAccount { .. })
                    && stored_block > scope.origin.base_block
                {
                    self.stored_updates
                        .push((StoredOperation { operation, outcome }, stored_block));
                }
            }
        }
        Ok(())
    }
}

fn has_same_id(left: &SavedOutcome, right: &SavedOutcome) -> bool {
    left.stored.operation.id == right.stored.operation.id
}

fn is_reproduction(found: &StoredOperation, saved: &SavedOutcome) -> bool {
    match (found.outcome.get_refusal(), saved.stored.outcome.get_refusal()) {
        (None, None) if saved.omission.is_some() => true,
        // A row does not distinguish the two operations that create an account.
        (None, None) => match found.operation.body.get_created_account() {
            None => found.operation == saved.stored.operation,
            account => account == saved.stored.operation.body.get_created_account(),
        },
        (found, saved) => found.is_some() && saved.is_some(),
    }
}
