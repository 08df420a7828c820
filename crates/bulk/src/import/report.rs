//! The counts and totals of an import.

use std::collections::BTreeMap;
use std::path::PathBuf;

use mergeledger_client::{Asset, SubmitResult};
use mergeledger_schema::{Decimal, FieldError};
use mergeledger_types::{AssetId, Refusal};
use serde::Serialize;

use super::{Entry, ImportOptions, PaymentRecord, Record, RowResult};

const MAX_LISTED_ERROR_COUNT: usize = 100;

/// The fields from `valid` to `skipped` count rows by status, and add up to `rows`.
#[derive(Debug, Default, Serialize)]
pub struct ImportReport {
    pub dry_run: bool,
    pub rows: u64,
    /// Accounts or payments. Fewer than `rows` if a payment has several legs.
    pub records: u64,
    /// Only in a dry run.
    pub valid: u64,
    pub invalid: u64,
    pub committed: u64,
    pub refused: u64,
    pub unknown: u64,
    /// Not submitted, because of a timeout, or because other rows are invalid, unknown or forbidden,
    /// or would be refused.
    pub skipped: u64,
    /// The committed or valid rows that an earlier run had applied.
    pub replayed: u64,
    /// The valid or committed sweeps, and captures and refunds of a remainder. `totals` includes what
    /// they move, and `file_total` does not.
    pub rows_without_amount: u64,
    /// The rows whose predictions depend on an account that the profile cannot read.
    pub uncertain_rows: u64,
    pub refusal_reasons: BTreeMap<&'static str, u64>,
    /// Of the committed rows, or of the valid rows in a dry run.
    pub totals: Totals,
    /// The first errors. The results file has all of them.
    pub errors: Vec<RowError>,
    /// The first rows that the check expects the ledger to refuse.
    pub predicted_refusals: Vec<RowError>,
    pub results_file: Option<PathBuf>,
    /// The profile's role is too low for some rows, which count as invalid.
    #[serde(skip)]
    pub is_forbidden: bool,
    /// The sum of the amounts or opening balances, without invalid rows.
    pub file_total: Decimal<i128>,
    /// Nothing was applied, only because of `predicted_refusals`.
    #[serde(skip)]
    pub is_stopped_by_refusals: bool,
    /// The check has passed, so any row may have been applied.
    #[serde(skip)]
    pub is_submitted: bool,
    /// The cluster did not answer between two stages, so the later rows are skipped.
    #[serde(skip)]
    pub is_timed_out: bool,
    /// Some row changes a balance or held funds, although `file_total` may be 0.
    #[serde(skip)]
    pub(super) moves_money: bool,
    /// Some row that is not invalid had no outcome during the check.
    #[serde(skip)]
    pub(super) has_new_id: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RowError {
    pub line: u64,
    pub field: String,
    pub message: String,
}

impl RowError {
    pub(super) fn new(line: u64, FieldError { field, message }: FieldError) -> Box<Self> {
        Box::new(Self { line, field, message })
    }
}

impl std::fmt::Display for RowError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "line {}: {}: {}", self.line, self.field, self.message)
    }
}

/// Sorted by asset.
#[derive(Debug, Default, Serialize)]
pub struct Totals(pub Vec<AssetTotal>);

/// Amounts are in minor units.
#[derive(Debug, Default, Serialize)]
pub struct AssetTotal {
    pub asset: u32,
    pub code: String,
    pub scale: u8,
    pub rows: u64,
    pub minted: Decimal<u128>,
    pub burned: Decimal<u128>,
    pub transferred: Decimal<u128>,
    /// By new holds.
    pub held: Decimal<u128>,
}

impl Totals {
    pub(super) fn count_row(&mut self, asset: AssetId) -> &mut AssetTotal {
        let total = self.get_total(asset.0);
        total.rows += 1;
        total
    }

    fn get_total(&mut self, asset: u32) -> &mut AssetTotal {
        let index =
            self.0.binary_search_by_key(&asset, |total| total.asset).unwrap_or_else(|index| {
                self.0.insert(index, AssetTotal { asset, ..AssetTotal::default() });
                index
            });
        &mut self.0[index]
    }
}

impl ImportReport {
    pub(super) fn count_entry<R: Record>(&mut self, entry: &Entry<R>, result: &RowResult) {
        let row_count = entry.lines.len() as u64;
        self.rows += row_count;
        self.records += 1;
        if let Ok(record) = &entry.record {
            self.file_total.0 += record.sum_amounts();
            self.moves_money |= record.moves_money();
            self.has_new_id |= !entry.prediction.is_stored;
            self.uncertain_rows += if entry.prediction.is_uncertain { row_count } else { 0 };
        }
        let mut add_to_totals = || {
            match entry.get_payment().filter(|_| entry.prediction.is_release) {
                Some(release) => _ = self.totals.count_row(release.get_asset()),
                None => entry.record.iter().for_each(|it| it.add_to_totals(&mut self.totals)),
            }
            if entry.get_payment().is_some_and(PaymentRecord::has_implicit_amount) {
                self.rows_without_amount += 1;
            }
            for &(asset, amount) in &entry.moved_amounts {
                self.totals.get_total(asset.0).transferred.0 += u128::from(amount);
            }
        };
        let counter = match result {
            RowResult::Valid => {
                add_to_totals();
                self.replayed += if entry.prediction.is_stored { row_count } else { 0 };
                &mut self.valid
            }
            RowResult::Submitted(SubmitResult::Decided { outcome, is_replay }) => match outcome
                .get_refusal()
            {
                None => {
                    add_to_totals();
                    self.replayed += if *is_replay { row_count } else { 0 };
                    &mut self.committed
                }
                Some(refusal) => {
                    *self.refusal_reasons.entry(refusal.reason.as_str()).or_default() += row_count;
                    &mut self.refused
                }
            },
            RowResult::PredictedRefusal(Refusal { reason, account }) => {
                *self.refusal_reasons.entry(reason.as_str()).or_default() += row_count;
                if self.predicted_refusals.len() < MAX_LISTED_ERROR_COUNT {
                    let field =
                        account.map_or("id".to_owned(), |account| format!("account {account}"));
                    let message = format!("will be refused as {}", reason.as_str());
                    self.predicted_refusals.push(RowError { line: entry.lines[0], field, message });
                }
                &mut self.refused
            }
            RowResult::Invalid(error) => {
                if self.errors.len() < MAX_LISTED_ERROR_COUNT {
                    self.errors.push((*error).clone());
                }
                &mut self.invalid
            }
            RowResult::Submitted(SubmitResult::Forbidden(_)) => {
                self.is_forbidden = true;
                &mut self.invalid
            }
            RowResult::Submitted(SubmitResult::Invalid(_)) => &mut self.invalid,
            RowResult::Submitted(SubmitResult::Unknown) => &mut self.unknown,
            RowResult::Skipped => &mut self.skipped,
        };
        *counter += row_count;
    }

    pub(super) fn merge_report(&mut self, later: Self) {
        self.rows += later.rows;
        self.records += later.records;
        self.valid += later.valid;
        self.invalid += later.invalid;
        self.committed += later.committed;
        self.refused += later.refused;
        self.unknown += later.unknown;
        self.skipped += later.skipped;
        self.replayed += later.replayed;
        self.rows_without_amount += later.rows_without_amount;
        self.uncertain_rows += later.uncertain_rows;
        self.is_forbidden |= later.is_forbidden;
        self.file_total.0 += later.file_total.0;
        self.moves_money |= later.moves_money;
        self.has_new_id |= later.has_new_id;
        for (reason, row_count) in later.refusal_reasons {
            *self.refusal_reasons.entry(reason).or_default() += row_count;
        }
        for addend in later.totals.0 {
            let total = self.totals.get_total(addend.asset);
            total.rows += addend.rows;
            total.minted.0 += addend.minted.0;
            total.held.0 += addend.held.0;
            total.burned.0 += addend.burned.0;
            total.transferred.0 += addend.transferred.0;
        }
        self.errors.extend(later.errors);
        self.errors.truncate(MAX_LISTED_ERROR_COUNT);
    }

    pub(super) fn finish_report(&mut self, options: &ImportOptions, assets: &[Asset]) {
        (self.dry_run, self.results_file) = (options.is_dry_run, options.results_path.clone());
        for total in &mut self.totals.0 {
            let asset = assets.iter().find(|asset| asset.id.0 == total.asset);
            let asset = asset.expect("a valid row has a registered asset");
            (total.code, total.scale) = (asset.code.clone(), asset.scale);
        }
    }
}
