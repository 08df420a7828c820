//! The settlement log: the parent and key of each settlement row, beside the input and the results file.
//!
//! Each run rewrites the results, and has a row's block only after its outcome. The log is synced
//! before the submission and is only appended to, so it also covers a run that is interrupted.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use mergeledger_client::SubmitResult;
use mergeledger_types::{RefusalReason, SettlementAction};
use serde::{Deserialize, Serialize};

use super::results::list_results_paths;
use super::{Entry, ImportOptions, InputFile, PaymentRecord, Record};
use crate::BulkError;

#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum AttemptState {
    /// The row is about to be submitted.
    Pending,
    /// Ends one attempt with the same `action`.
    Ended,
    /// Ends every attempt with the same `action`: remainders never grow, and holds stay expired.
    Unsatisfiable,
}

/// One line of JSON. It does not state whether the settlement has committed.
#[derive(Deserialize, Serialize)]
pub(super) struct LogRow {
    pub line: u64,
    pub id: String,
    /// Ledger-wide.
    pub parent: String,
    pub action: SettlementAction,
    pub state: AttemptState,
}

impl LogRow {
    pub fn is_pending(&self) -> bool {
        self.state == AttemptState::Pending
    }
}

fn derive_log_path(results_path: &Path) -> PathBuf {
    results_path.with_added_extension("settlements")
}

fn is_new_settlement<R: Record>(entry: &Entry<R>) -> bool {
    !entry.prediction.is_stored
        && entry.get_payment().is_some_and(|it| it.get_settlement().is_some())
}

/// Appends the settlements among `entries` that have an outcome, but are in no log.
pub(super) fn append_stored_entries<R: Record>(
    input: &InputFile<R>,
    entries: &[Entry<R>],
) -> Result<(), BulkError> {
    let is_unlogged = |id| input.plan.unlogged_settlement_pairs.binary_search(&id).is_ok();
    let entries = entries.iter().filter(|entry| {
        entry.prediction.is_stored
            && entry.get_payment().and_then(PaymentRecord::get_pair).is_some_and(is_unlogged)
    });
    append_rows(&input.options, entries.map(|entry| (entry, AttemptState::Ended)))
}

/// Must precede the submission of `entries`.
pub(super) fn start_attempts<R: Record>(
    options: &ImportOptions,
    entries: &[Entry<R>],
) -> Result<(), BulkError> {
    let entries = entries.iter().filter(|entry| is_new_settlement(entry));
    append_rows(options, entries.map(|entry| (entry, AttemptState::Pending)))
}

/// `results` has one element for each valid one of `entries`. An unknown result leaves its row pending.
pub(super) fn end_attempts<R: Record>(
    options: &ImportOptions,
    entries: &[Entry<R>],
    results: &[Option<SubmitResult>],
) -> Result<(), BulkError> {
    let entries = (entries.iter().filter(|entry| entry.record.is_ok()).zip(results)).filter(
        |(entry, result)| is_new_settlement(entry) && **result != Some(SubmitResult::Unknown),
    );
    let get_state = |result: &Option<SubmitResult>| match result
        .as_ref()
        .and_then(|it| Some(it.get_outcome()?.get_refusal()?.reason))
    {
        Some(RefusalReason::ExceedsPayment | RefusalReason::HoldExpired) => {
            AttemptState::Unsatisfiable
        }
        _ => AttemptState::Ended,
    };
    append_rows(options, entries.map(|(entry, result)| (entry, get_state(result))))
}

fn append_rows<'a, R: Record>(
    options: &ImportOptions,
    entries: impl Iterator<Item = (&'a Entry<R>, AttemptState)>,
) -> Result<(), BulkError> {
    let mut text = String::new();
    for (entry, state) in entries.filter(|_| !options.is_dry_run) {
        let settlement = entry.get_payment().and_then(PaymentRecord::get_settlement);
        let settlement = settlement.expect("the entry is a settlement");
        let (line, parent) = (entry.lines[0], settlement.parent.to_string());
        let row =
            LogRow { line, id: entry.id.clone(), parent, action: settlement.action.clone(), state };
        text += &serde_json::to_string(&row).expect("a row has no map");
        text.push('\n');
    }
    for results_path in list_results_paths(options).iter().filter(|_| !text.is_empty()) {
        let is_results_file = options.results_path.as_ref() == Some(results_path);
        if is_system_path(results_path) || is_results_file && !results_path.is_file() {
            continue;
        }
        let path = derive_log_path(results_path);
        // `--results` exists for an input whose directory is not writable. An existing log must
        // be complete, because other users' runs rely on it.
        let is_unwritable = |kind| {
            use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
            !is_results_file
                && (kind == ReadOnlyFilesystem || kind == PermissionDenied && !path.exists())
        };
        if let Err(error) = append_durably(&path, &text)
            && !is_unwritable(error.kind())
        {
            return Err(BulkError::OutputFile { path, error });
        }
    }
    Ok(())
}

/// `/dev/stdout` is a symbolic link, whose target can be a regular file.
pub(super) fn is_system_path(path: &Path) -> bool {
    path.starts_with("/dev") && !path.starts_with("/dev/shm") || path.starts_with("/proc")
}

fn append_durably(path: &Path, text: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).create(true).open(path)?;
    // The line break ends an incomplete last row of a killed run.
    file.write_all(format!("\n{text}").as_bytes())?;
    file.sync_data()?;
    File::open(path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref()))?
        .sync_all()
}

/// Yields nothing if the log does not exist. Skips incomplete rows, which were never submitted.
pub(super) fn read_log(
    results_path: &Path,
) -> impl Iterator<Item = Result<LogRow, BulkError>> + use<> {
    let path = derive_log_path(results_path);
    let (file, error) = match File::open(&path) {
        Ok(file) => (Some(file), None),
        Err(error) => (None, Some(error).filter(|it| it.kind() != io::ErrorKind::NotFound)),
    };
    let lines = file.into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
    error.map(Err).into_iter().chain(lines).filter_map(move |line| match line {
        Ok(line) => serde_json::from_slice(&line).ok().map(Ok),
        Err(error) => Some(Err(BulkError::OutputFile { path: path.clone(), error })),
    })
}
