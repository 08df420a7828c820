//! Imports a file in two passes: the first checks every row, and the second applies them.
//!
//! By default one invalid row stops the import before anything is applied. Payments are final, and
//! a defect in one row, such as the amount `12.50`, often means that others, such as `12`, parse but
//! are wrong. A predicted refusal stops it too, because a refusal is final for its ID. A truncated
//! file is a valid shorter one, so a file that moves money needs a total from outside the file.

mod accounts;
mod check;
mod edited_rows;
mod entry;
mod input_file;
mod key_lookup;
mod moved_amounts;
mod number_format;
mod payments;
mod plan;
mod planner;
mod report;
mod respelling;
mod results;
mod settlement_log;
mod spill_map;
mod stage;
mod truncation;

use std::path::PathBuf;
use std::sync::Arc;

use futures_util::StreamExt;
use mergeledger_client::{Asset, Client, SubmitResult};
use mergeledger_schema::FieldError;
use mergeledger_types::{AccountId, Denial, Namespace, PaymentId, Scope, StoredOperation};

use self::entry::Entry;
use self::input_file::InputFile;
use self::payments::PaymentRecord;
use self::planner::{Planner, Prediction};
use self::results::{ResultsFile, RowResult};
use self::stage::Stage;
use crate::rows::InputRow;
use crate::{BulkError, join_task};

pub use report::{AssetTotal, ImportReport, RowError, Totals};
pub use results::derive_results_path;
pub use truncation::UnterminatedRow;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Accounts,
    Payments,
}

#[derive(Clone, Debug)]
pub struct ImportOptions {
    pub input_path: PathBuf,
    /// JSON Lines if the name ends in `.jsonl`, and CSV otherwise.
    pub results_path: Option<PathBuf>,
    pub is_dry_run: bool,
    /// Applies the valid rows even if others are invalid.
    pub skips_invalid_rows: bool,
    /// Applies the rows even if the check predicts a refusal.
    pub allows_refusals: bool,
    pub ignored_columns: Vec<String>,
    /// What the amounts or opening balances must add up to, in minor units.
    pub expected_total: Option<i128>,
}

#[derive(Clone, Copy, Debug)]
pub enum ImportProgress<'a> {
    Checking {
        row_count: u64,
    },
    /// The file's last value is accepted, although it may be truncated.
    UnverifiedValue(&'a RowError),
    /// The check has passed, and no row has been submitted yet.
    Checked(&'a ImportReport),
    Applying {
        row_count: u64,
        total_row_count: u64,
    },
}

/// Asks a person whether a checked file is complete. It replaces `expected_total`.
pub trait ConfirmationPrompt {
    fn confirm_file(
        &self,
        report: &ImportReport,
        unterminated_row: Option<&UnterminatedRow>,
    ) -> impl Future<Output = std::io::Result<bool>>;
}

/// What one or more consecutive rows with the same `id` describe.
trait Record: Sized + Send + Sync + 'static {
    type Key: Copy + Ord + Send + Sync;
    const COLUMNS: &[&str];
    const REQUIRED_COLUMNS: &[&str];
    const REQUIRED_INTEGER_COLUMN: &str;
    /// The values of `kind` with which [`Self::REQUIRED_INTEGER_COLUMN`] may be empty.
    const KINDS_WITHOUT_INTEGER: &[&str] = &[];
    /// Whether an `id` is any text, whose other spellings are other IDs.
    const HAS_TEXT_IDS: bool = false;
    /// The column of [`Self::sum_amounts`].
    const TOTAL_COLUMN: &str;
    /// Records that are applied together.
    const WINDOW_SIZE: usize;
    const CONCURRENT_WINDOW_COUNT: usize;

    fn parse_key(text: &str) -> Result<Self::Key, String>;
    fn parse_row(key: Self::Key, row: &InputRow, assets: &[Asset]) -> Result<Self, FieldError>;
    /// Merges the next row, which has the same key.
    fn append_row(&mut self, next: Self) -> Result<(), FieldError>;
    fn can_have_several_rows(&self) -> bool;
    fn add_to_totals(&self, totals: &mut Totals);
    fn sum_amounts(&self) -> i128;
    /// Returns whether it changes a balance or the held funds, even if [`Self::sum_amounts`] is 0.
    fn moves_money(&self) -> bool;
    /// Derives the IDs that the submission would derive, where a lookup does not.
    fn map_to_namespace(&mut self, _: &Namespace) {}
    fn iter_accounts(&self) -> impl Iterator<Item = AccountId>;
    fn get_operation_id(&self) -> PaymentId;
    /// Returns `None` unless the operation's ID derives from the text of the column `id`.
    fn as_payment(&self) -> Option<&PaymentRecord> {
        None
    }
    fn check_permission(&self, scope: &Scope) -> Result<(), Denial>;
    /// `stored` is what the ledger holds under the operation's ID.
    fn predict_outcome(
        &self,
        stored: Option<&StoredOperation>,
        planner: &mut Planner,
    ) -> Prediction;
    /// Takes records with their stages. Returns one result per record: `None` if it was not submitted.
    fn apply_window(
        client: &Client,
        input: &InputFile<Self>,
        records: &[(&Self, u32)],
    ) -> impl Future<Output = Vec<Option<SubmitResult>>> + Send;
}

pub async fn import_file(
    client: &Client,
    kind: FileKind,
    options: ImportOptions,
    prompt: Option<impl ConfirmationPrompt>,
    on_progress: impl Fn(ImportProgress),
) -> Result<ImportReport, BulkError> {
    match kind {
        FileKind::Accounts => {
            import_records::<accounts::AccountRecord>(client, options, prompt, on_progress).await
        }
        FileKind::Payments => {
            import_records::<PaymentRecord>(client, options, prompt, on_progress).await
        }
    }
}

async fn import_records<R: Record>(
    client: &Client,
    options: ImportOptions,
    prompt: Option<impl ConfirmationPrompt>,
    on_progress: impl Fn(ImportProgress),
) -> Result<ImportReport, BulkError> {
    let config = client.get_current_config().await?;
    let input = InputFile::<R>::new(options, config.assets.clone(), client.get_scope().clone());
    let is_netted = config.rules.last().is_some_and(|rules| rules.version.0 >= 2);
    let on_check_progress = |row_count| on_progress(ImportProgress::Checking { row_count });
    let check_file = |input| check::check_file(client, input, is_netted, on_check_progress);
    let (mut input, mut report) = check_file(input).await?;
    let needs_prompt = input.options.expected_total.is_none()
        && needs_confirmation(&input, &report)
        && can_apply(&input, &report);
    if let Some(prompt) = prompt.filter(|_| needs_prompt) {
        report.finish_report(&input.options, &input.assets);
        if !prompt.confirm_file(&report, input.get_unterminated_row()).await? {
            return Err(BulkError::Declined);
        }
        input.options.expected_total = Some(report.file_total.0);
        // The ledger may have changed while the prompt waited.
        (input, report) = check_file(input).await?;
    } else if let Some(row) = input.get_unterminated_row()
        && let Some(warning) = row.check_values(R::TOTAL_COLUMN)?
    {
        on_progress(ImportProgress::UnverifiedValue(&warning));
    }
    check_total(&input, &report)?;
    let input = Arc::new(input);
    let (options, is_applied) = (&input.options, can_apply(&input, &report));
    if is_applied {
        on_progress(ImportProgress::Checked(&report));
    }
    if !options.is_dry_run || options.results_path.is_some() {
        let total_row_count = report.rows;
        let on_progress =
            |row_count| on_progress(ImportProgress::Applying { row_count, total_row_count });
        let omits_rows = !is_applied || report.invalid > 0;
        let mut results_file = ResultsFile::create(options, R::HAS_TEXT_IDS && omits_rows).await?;
        let client = is_applied.then_some(client);
        let results = process_windows(client, &input, &mut results_file, on_progress).await?;
        if R::HAS_TEXT_IDS && !omits_rows {
            results_file.remove_copy().await;
        }
        if !options.is_dry_run {
            report = ImportReport {
                is_submitted: is_applied,
                is_timed_out: input.is_timed_out(),
                is_stopped_by_refusals: !is_applied && has_valid_rows(&input, &report),
                predicted_refusals: report.predicted_refusals,
                ..results
            };
        }
    }
    report.is_forbidden |= input.has_forbidden_row();
    report.finish_report(options, &input.assets);
    Ok(report)
}

fn has_valid_rows<R: Record>(input: &InputFile<R>, report: &ImportReport) -> bool {
    // Another profile can apply a forbidden row, and later rows may depend on it.
    report.invalid == 0 || input.options.skips_invalid_rows && !input.has_forbidden_row()
}

/// Returns whether the rows are submitted once the total is confirmed.
fn can_apply<R: Record>(input: &InputFile<R>, report: &ImportReport) -> bool {
    // Without a new ID, a run only reports the outcomes of an earlier one.
    let accepts_refusals = input.options.allows_refusals || !report.has_new_id;
    has_valid_rows(input, report)
        && (report.refused == 0 || accepts_refusals)
        && !input.options.is_dry_run
}

fn needs_confirmation<R: Record>(input: &InputFile<R>, report: &ImportReport) -> bool {
    report.moves_money || input.get_unterminated_row().is_some()
}

fn check_total<R: Record>(input: &InputFile<R>, report: &ImportReport) -> Result<(), BulkError> {
    let actual = report.file_total.0;
    match input.options.expected_total {
        Some(expected) if expected != actual && has_valid_rows(input, report) => {
            Err(BulkError::TotalMismatch { actual, expected })
        }
        None if needs_confirmation(input, report) && can_apply(input, report) => {
            Err(BulkError::UnconfirmedTotal { column: R::TOTAL_COLUMN })
        }
        _ => Ok(()),
    }
}

/// The second pass. Without a client it only writes the results of the check.
async fn process_windows<R: Record>(
    client: Option<&Client>,
    input: &Arc<InputFile<R>>,
    results_file: &mut ResultsFile,
    on_progress: impl Fn(u64),
) -> Result<ImportReport, BulkError> {
    let (windows, reader) = input.spawn_window_reader();
    let mut windows = windows
        .map(|entries| {
            join_task(tokio::spawn(process_window(client.cloned(), input.clone(), entries)))
        })
        .buffered(R::CONCURRENT_WINDOW_COUNT);
    let mut report = ImportReport::default();
    while let Some(window) = windows.next().await {
        let (window_report, results) = window?;
        results_file.write_rows(&results).await?;
        if window_report.unknown > 0 || window_report.skipped > 0 || window_report.is_forbidden {
            // Each further window would wait for the timeout, or depend on rows without an outcome.
            input.stop_applying();
        }
        report.merge_report(window_report);
        on_progress(report.rows);
    }
    join_task(reader).await?;
    input.ensure_unchanged()?;
    Ok(report)
}

/// Returns the window's counts and its encoded results.
async fn process_window<R: Record>(
    client: Option<Client>,
    input: Arc<InputFile<R>>,
    mut entries: Vec<Entry<R>>,
) -> Result<(ImportReport, Vec<u8>), BulkError> {
    settlement_log::append_stored_entries(&input, &entries)?;
    let options = &input.options;
    let mut results = Vec::new().into_iter();
    if let Some(client) = client.filter(|_| !input.is_stopped()) {
        let records = entries
            .iter()
            .filter_map(|entry| Some((entry.record.as_ref().ok()?, entry.prediction.stage)));
        let records: Vec<_> = records.collect();
        settlement_log::start_attempts(options, &entries)?;
        results = R::apply_window(&client, &input, &records).await.into_iter();
        settlement_log::end_attempts(options, &entries, results.as_slice())?;
        moved_amounts::set_committed_amounts(&client, &mut entries, results.as_slice()).await;
    }
    let mut report = ImportReport::default();
    let mut encoder = results::ResultsEncoder::new(options);
    for entry in &entries {
        let result = match &entry.record {
            Err(error) => RowResult::Invalid(error),
            Ok(_) if options.is_dry_run => entry.get_predicted_result(),
            Ok(_) => results.next().flatten().map_or(RowResult::Skipped, RowResult::Submitted),
        };
        report.count_entry(entry, &result);
        encoder.encode_entry(entry, &result);
    }
    Ok((report, encoder.into_bytes()))
}
