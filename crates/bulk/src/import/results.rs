//! The results file: one row for each input row, in input order.
//!
//! The next run's check needs the IDs that were submitted. So a run that is known to omit rows, whose
//! `id` may have been altered, adds the results that it replaces to a copy.

use std::borrow::Cow;
use std::fs::{OpenOptions, TryLockError};
use std::io::{self, BufRead, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use mergeledger_client::SubmitResult;
use mergeledger_schema::{Decimal, OperationId, response::ResultResponse, unescape_formula};
use mergeledger_types::Refusal;
use serde::Serialize;
use serde_json::json;
use tokio::{fs::File, io::AsyncWriteExt, task::spawn_blocking};

use super::planner::Prediction;
use super::settlement_log::is_system_path;
use super::{Entry, ImportOptions, Record, RowError};
use crate::encoder::{Format, RowEncoder};
use crate::rows::{Columns, RowReader};
use crate::{BulkError, join_task};

const COLUMNS: &str = "line,id,status,block,replayed,reason,account,message";

pub(super) enum RowResult<'a> {
    Valid,
    Invalid(&'a RowError),
    PredictedRefusal(Refusal),
    Skipped,
    Submitted(SubmitResult),
}

#[derive(Default, Serialize)]
struct ResultRow<'a> {
    line: u64,
    id: Cow<'a, str>,
    status: &'static str,
    block: Option<u64>,
    replayed: Option<bool>,
    reason: Option<&'static str>,
    account: Option<Decimal<u64>>,
    /// Never starts with the caller's text.
    message: Option<String>,
}

/// Returns the default path of the results file.
pub fn derive_results_path(input_path: &Path) -> PathBuf {
    input_path.with_added_extension("results.csv")
}

/// Returns the paths at which an earlier run may have written results.
pub(super) fn list_results_paths(options: &ImportOptions) -> Vec<PathBuf> {
    let default_path = derive_results_path(&options.input_path);
    let other_path = options.results_path.clone().filter(|path| *path != default_path);
    other_path.into_iter().chain([default_path]).collect()
}

fn derive_copy_path(results_path: &Path) -> PathBuf {
    results_path.with_added_extension("last-submitted")
}

/// Returns the existing results files of earlier runs, including their copies.
pub(super) fn list_earlier_results(options: &ImportOptions) -> Vec<PathBuf> {
    let paths = list_results_paths(options).into_iter();
    paths
        .flat_map(|path| [path.clone(), derive_copy_path(&path)])
        .filter(|it| it.is_file())
        .collect()
}

/// Returns `None` unless `path` is a regular file with results. Its first columns are `id`, `line`, `block` and `status`.
pub(super) fn open_results(path: &Path) -> Option<RowReader> {
    let columns = Columns {
        names: &["id", "line", "block", "status", "replayed", "reason", "account", "message"],
        required_names: &["id", "line"],
        required_integer_name: Some("line"),
        kinds_without_integer: &[],
        ignored_names: Vec::new(),
        asset_codes: Vec::new(),
    };
    RowReader::new(path.is_file().then(|| std::fs::File::open(path).ok())??, columns).ok()
}

fn get_format(path: &Path) -> Format {
    let is_json = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("jsonl"));
    if is_json { Format::JsonLines } else { Format::Csv }
}

/// Encodes nothing if no results file is requested.
pub(super) struct ResultsEncoder(Option<(Format, RowEncoder)>);

impl ResultsEncoder {
    pub fn new(options: &ImportOptions) -> Self {
        let format = options.results_path.as_deref().map(get_format);
        Self(format.map(|format| (format, RowEncoder::new(format))))
    }

    pub fn encode_entry<R: Record>(&mut self, entry: &Entry<R>, result: &RowResult) {
        let Some((format, encoder)) = &mut self.0 else { return };
        let mut row = ResultRow { id: format.escape_formula(&entry.id), ..ResultRow::default() };
        match result {
            RowResult::Valid => row.status = "valid",
            RowResult::PredictedRefusal(Refusal { reason, account }) => {
                (row.status, row.reason) = ("refused", Some(reason.as_str()));
                row.account = account.map(|account| Decimal(account.0));
            }
            RowResult::Skipped => {
                (row.status, row.message) = ("skipped", describe_prediction(entry.prediction))
            }
            RowResult::Invalid(error) => {
                (row.status, row.message) = ("invalid", Some(error.to_string()))
            }
            RowResult::Submitted(result) => {
                let ResultResponse { status, block, replayed, reason, account, message, .. } =
                    ResultResponse::new(None, result);
                let (status, replayed) = (status.as_str(), replayed.then_some(true));
                row = ResultRow { status, block, replayed, reason, account, message, ..row };
            }
        }
        if entry.prediction.is_uncertain
            && matches!(result, RowResult::Valid | RowResult::PredictedRefusal(_))
        {
            row.message = Some("depends on an account that the profile cannot read".to_owned());
        }
        // The next run needs the block to detect an edit, even if this run has not submitted the row.
        row.block = row.block.or(entry.prediction.settlement_block.map(|block| block.0));
        for &line in &entry.lines {
            row.line = line;
            encoder.encode_row(&row);
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0.map(|(_, encoder)| encoder.into_bytes()).unwrap_or_default()
    }
}

fn describe_prediction(prediction: Prediction) -> Option<String> {
    let Some(Refusal { reason, account }) = prediction.refusal else {
        return prediction.is_stored.then(|| "an earlier run has applied this row".to_owned());
    };
    let subject = account.map(|account| format!(" by account {account}")).unwrap_or_default();
    Some(format!("would be refused as {}{subject}", reason.as_str()))
}

pub(super) struct ResultsFile(Option<(PathBuf, File)>);

impl ResultsFile {
    /// Runs before anything is submitted, so that a bad path costs nothing.
    pub async fn create(options: &ImportOptions, keeps_copy: bool) -> Result<Self, BulkError> {
        let Some(path) = &options.results_path else { return Ok(Self(None)) };
        if same_file::is_same_file(path, &options.input_path).unwrap_or(false) {
            return Err(convert_error(path, io::Error::other("it is the input file")));
        }
        let owned_path = path.clone();
        let file =
            join_task(spawn_blocking(move || open_exclusively(&owned_path, keeps_copy))).await?;
        let mut results_file = Self(Some((path.clone(), file.into())));
        results_file.write_rows(&get_format(path).encode_header(COLUMNS)).await?;
        Ok(results_file)
    }

    /// Ignores errors, because the rows are applied, and a stale copy only adds lookups.
    pub async fn remove_copy(&self) {
        if let Some((path, _)) = &self.0 {
            _ = tokio::fs::remove_file(derive_copy_path(path)).await;
        }
    }

    pub async fn write_rows(&mut self, bytes: &[u8]) -> Result<(), BulkError> {
        let Some((path, file)) = &mut self.0 else { return Ok(()) };
        file.write_all(bytes).await.map_err(|error| convert_error(path, error))?;
        file.flush().await.map_err(|error| convert_error(path, error))
    }
}

/// Truncates a regular file only after locking it, because two runs would overwrite each other's rows.
fn open_exclusively(path: &Path, keeps_copy: bool) -> Result<std::fs::File, BulkError> {
    let convert = |error| convert_error(path, error);
    let file =
        OpenOptions::new().write(true).create(true).truncate(false).open(path).map_err(convert)?;
    if file.metadata().map_err(convert)?.is_file() {
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => convert(io::Error::other("another import is writing it")),
            TryLockError::Error(error) => convert(error),
        })?;
        if keeps_copy && !is_system_path(path) && has_submitted_row(path) {
            copy_results(path)?;
        }
        file.set_len(0).map_err(convert)?;
    }
    Ok(file)
}

/// Returns whether the results at `path` have a row that has paid or can still pay.
fn has_submitted_row(path: &Path) -> bool {
    let Some(mut reader) = open_results(path) else { return false };
    while let Ok(Some(row)) = reader.read_row() {
        if matches!(row.get_text(3), Some("committed" | "unknown")) {
            return true;
        }
    }
    false
}

/// Tolerates an unwritable directory, because an existing results file can be writable without it.
fn copy_results(path: &Path) -> Result<(), BulkError> {
    use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
    let copy_path = derive_copy_path(path);
    let mode = path.metadata().map_err(|error| convert_error(path, error))?.mode();
    let copy = OpenOptions::new().read(true).append(true).create(true).mode(mode).open(&copy_path);
    let result = match copy {
        Err(error)
            if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem)
                && !copy_path.exists() =>
        {
            Ok(())
        }
        copy => copy.and_then(|copy| append_rows(path, &copy)),
    };
    result.map_err(|error| convert_error(&copy_path, error))
}

/// Adds the results at `path` to `copy` as JSON Lines. They may omit rows that `copy` has.
fn append_rows(path: &Path, copy: &std::fs::File) -> io::Result<()> {
    // A killed run can leave an incomplete last row, at which a reader would stop.
    let (mut lines, mut line, mut byte_count) = (io::BufReader::new(copy), Vec::new(), 0);
    while lines.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        byte_count += line.drain(..).len() as u64;
    }
    copy.set_len(byte_count)?;
    let mut reader = open_results(path).ok_or_else(|| io::Error::other("no results to copy"))?;
    let mut writer = io::BufWriter::new(copy);
    while let Ok(Some(row)) = reader.read_row() {
        let [line, block] = [1, 2].map(|index| row.parse_integer::<u64>(index).ok().flatten());
        let (id, status) = (row.get_text(0).unwrap_or_default(), row.get_text(3));
        // An invalid ID has paid nothing, and can exceed the length of a line that readers accept.
        if OperationId::derive_payment_id(&unescape_formula(id)).is_ok() {
            writeln!(
                writer,
                "{}",
                json!({"line": line, "id": id, "status": status, "block": block})
            )?;
        }
    }
    writer.flush()?;
    copy.sync_all()
}

fn convert_error(path: &Path, error: io::Error) -> BulkError {
    BulkError::OutputFile { path: path.to_owned(), error }
}
