//! The settlement log: the derived ID of each settlement row, beside the results file.
//!
//! Each run rewrites the results, and has a row's block only after its outcome. The log is synced
//! before the submission and is only appended to, so it also covers a run that is interrupted.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::{Entry, InputFile, Record};
use crate::BulkError;

/// One line of JSON. It states that the row may have been submitted, and nothing about its outcome.
#[derive(Deserialize, Serialize)]
pub(super) struct LogRow {
    pub line: u64,
    pub id: String,
    pub settlement_id: String,
}

fn derive_log_path(results_path: &Path) -> PathBuf {
    results_path.with_added_extension("settlements")
}

/// Appends the settlements among `entries` that the check has not found in a log.
pub(super) fn append_entries<R: Record>(
    input: &InputFile<R>,
    entries: &[Entry<R>],
) -> Result<(), BulkError> {
    let results_path = input.options.results_path.as_deref();
    let Some(results_path) = results_path.filter(|it| !input.options.is_dry_run && is_regular(it))
    else {
        return Ok(());
    };
    let mut text = String::new();
    for entry in entries {
        if let Some(id) = entry.get_payment().map(Record::get_operation_id)
            && input.plan.unlogged_settlement_ids.binary_search(&id).is_ok()
        {
            let row = LogRow {
                line: entry.lines[0],
                id: entry.id.clone(),
                settlement_id: id.to_string(),
            };
            text += &serde_json::to_string(&row).expect("a row has only strings and integers");
            text.push('\n');
        }
    }
    if text.is_empty() {
        return Ok(());
    }
    let path = derive_log_path(results_path);
    append_durably(&path, &text).map_err(|error| BulkError::OutputFile { path, error })
}

/// `/dev/stdout` is a symbolic link, whose target can be a regular file.
fn is_regular(path: &Path) -> bool {
    path.is_file() && !path.starts_with("/dev") && !path.starts_with("/proc")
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
