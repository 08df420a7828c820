//! Reads a file as entries, and finds IDs that repeat anywhere in the file.

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;
use std::{mem, ops::ControlFlow};

use futures_util::{Stream, stream};
use mergeledger_client::Asset;
use mergeledger_schema::{FieldError, OperationId, quote_text};
use mergeledger_types::Scope;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::plan::Plan;
use super::{Entry, ImportOptions, Record, RowError, UnterminatedRow};
use crate::BulkError;
use crate::rows::{Columns, RowReader};

/// An input file that can be read several times.
pub(super) struct InputFile<R: Record> {
    pub options: ImportOptions,
    pub assets: Vec<Asset>,
    /// Of the client that submits the rows.
    scope: Scope,
    /// Empty until the check has ended.
    pub plan: Plan,
    /// Sorted. Every entry with such a key is invalid, because none is more right than another.
    repeated_keys: Vec<R::Key>,
    version: OnceLock<(u64, SystemTime)>,
    has_changed: AtomicBool,
    is_stopped: AtomicBool,
    is_timed_out: AtomicBool,
    has_forbidden_row: AtomicBool,
    unterminated_row: OnceLock<UnterminatedRow>,
}

impl<R: Record> InputFile<R> {
    pub fn new(options: ImportOptions, assets: Vec<Asset>, scope: Scope) -> Self {
        let (plan, repeated_keys, version, has_changed, is_stopped) = Default::default();
        let (is_timed_out, has_forbidden_row) = Default::default();
        Self {
            options,
            assets,
            scope,
            plan,
            repeated_keys,
            version,
            has_changed,
            is_stopped,
            is_timed_out,
            has_forbidden_row,
            unterminated_row: OnceLock::new(),
        }
    }

    /// Returns whether a row that was read needs a higher role or other account ranges.
    pub fn has_forbidden_row(&self) -> bool {
        self.has_forbidden_row.load(Ordering::Relaxed)
    }

    pub fn record_forbidden_row(&self) {
        self.has_forbidden_row.store(true, Ordering::Relaxed);
    }

    /// Takes one key per entry, and returns whether that has changed the repeated keys.
    pub fn set_repeated_keys(&mut self, mut keys: Vec<R::Key>) -> bool {
        keys.sort_unstable();
        let repeated_keys = keys.chunk_by(PartialEq::eq).filter_map(|run| run.get(1).copied());
        mem::replace(&mut self.repeated_keys, repeated_keys.collect()) != self.repeated_keys
    }

    /// Yields no row that was read after the file changed, which is unchecked.
    pub fn spawn_window_reader(
        self: &Arc<Self>,
    ) -> (impl Stream<Item = Vec<Entry<R>>> + use<R>, JoinHandle<Result<(), BulkError>>) {
        let (input, (sender, mut receiver)) = (self.clone(), mpsc::channel(1));
        let reader = spawn_blocking(move || input.send_windows(&sender));
        (stream::poll_fn(move |context| receiver.poll_recv(context)), reader)
    }

    fn send_windows(&self, sender: &mpsc::Sender<Vec<Entry<R>>>) -> Result<(), BulkError> {
        let (mut window, mut result, mut plan) = (Vec::new(), Ok(()), self.plan.create_reader());
        self.visit_entries(|mut entry| {
            if window.len() == R::WINDOW_SIZE {
                let full_window = mem::replace(&mut window, Vec::with_capacity(R::WINDOW_SIZE));
                result = self.ensure_unchanged();
                if result.is_err() || sender.blocking_send(full_window).is_err() {
                    return ControlFlow::Break(());
                }
            }
            result = plan.read_prediction(&entry).map(|it| entry.set_prediction(it));
            if result.is_err() {
                return ControlFlow::Break(());
            }
            window.push(entry);
            ControlFlow::Continue(())
        })?;
        result.and_then(|()| self.ensure_unchanged())?;
        // The receiver is gone only after an error of its own.
        let _ = sender.blocking_send(window);
        Ok(())
    }

    /// Stages that start after this call are skipped.
    pub fn stop_applying(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
    }

    /// Like [`Self::stop_applying`], for a cluster that did not answer between two stages.
    pub fn record_timeout(&self) {
        self.is_timed_out.store(true, Ordering::SeqCst);
        self.stop_applying();
    }

    pub fn is_timed_out(&self) -> bool {
        self.is_timed_out.load(Ordering::SeqCst)
    }

    /// Returns whether the next stage must be skipped.
    pub fn is_stopped(&self) -> bool {
        // The import ends with the error of its last `ensure_unchanged`.
        self.has_changed.fetch_or(self.ensure_unchanged().is_err(), Ordering::SeqCst);
        self.has_changed.load(Ordering::SeqCst) || self.is_stopped.load(Ordering::SeqCst)
    }

    fn visit_entries(
        &self,
        mut visit: impl FnMut(Entry<R>) -> ControlFlow<()>,
    ) -> Result<(), BulkError> {
        let mut reader = self.open_reader()?;
        let mut pending: Option<Entry<R>> = None;
        // The previous row's line, if its ID is unreliable.
        let mut unassigned_line = None;
        while let Some(row) = reader.read_row()? {
            if let Some(row) = UnterminatedRow::from_row::<R>(row, &self.assets) {
                self.unterminated_row.get_or_init(|| row);
            }
            let mut entry = Entry::parse_row(row, &self.assets);
            if let Some(line) = unassigned_line {
                entry.reject_if_incomplete(line);
            }
            // In a malformed row, the ID column may hold another field, or one of several IDs.
            unassigned_line = (entry.key.is_none() || row.error.is_some()).then_some(row.line);
            if let Some(previous) = &mut pending {
                if entry.key.is_some() && entry.key == previous.key {
                    previous.append_entry(entry);
                    continue;
                }
                if let Some(line) = unassigned_line {
                    previous.reject_if_incomplete(line);
                }
            }
            if let Some(complete) = pending.replace(entry)
                && visit(self.validate_entry(complete)).is_break()
            {
                return Ok(());
            }
        }
        let message = "the file has a header but no rows".to_owned();
        let last = pending.ok_or(BulkError::Malformed { line: reader.get_line(), message })?;
        let _ = visit(self.validate_entry(last));
        Ok(())
    }

    /// Valid once the file has been read to its end.
    pub fn get_unterminated_row(&self) -> Option<&UnterminatedRow> {
        self.unterminated_row.get()
    }

    /// Fails unless the file has the length and modification time that it had at the first call.
    pub fn ensure_unchanged(&self) -> Result<(), BulkError> {
        let metadata = std::fs::metadata(&self.options.input_path)?;
        if !metadata.is_file() {
            return Err(BulkError::NotRegularFile);
        }
        let version = (metadata.len(), metadata.modified()?);
        if *self.version.get_or_init(|| version) != version
            || self.has_changed.load(Ordering::SeqCst)
        {
            return Err(BulkError::InputChanged);
        }
        Ok(())
    }

    fn open_reader(&self) -> Result<RowReader, BulkError> {
        self.ensure_unchanged()?;
        let codes = self.assets.iter().map(|asset| asset.code.clone());
        let columns = Columns {
            names: R::COLUMNS,
            required_names: R::REQUIRED_COLUMNS,
            required_integer_name: Some(R::REQUIRED_INTEGER_COLUMN),
            kinds_without_integer: R::KINDS_WITHOUT_INTEGER,
            ignored_names: self.options.ignored_columns.clone(),
            asset_codes: codes.filter(|code| code.parse::<i128>().is_err()).collect(),
        };
        RowReader::new(File::open(&self.options.input_path)?, columns)
    }

    /// Rejects a repeated key, a ledger-wide ID, and an operation that the scope does not allow.
    fn validate_entry(&self, mut entry: Entry<R>) -> Entry<R> {
        entry.record.iter_mut().for_each(|record| record.map_to_namespace(&self.scope.namespace));
        if let Ok(Err(denial)) = entry.record.as_ref().map(|it| it.check_permission(&self.scope)) {
            self.record_forbidden_row();
            let message = denial.to_string();
            entry.record = Err(RowError::new(entry.lines[0], FieldError::new("row", message)));
        }
        if entry.get_payment().is_some_and(|it| it.is_hidden_from(&self.scope)) {
            self.record_forbidden_row();
            let message = "all its accounts are outside the credential's ranges for reads, so the \
                           import cannot detect a duplicate in the namespace global; use a profile \
                           that can read one of them";
            entry.record = Err(RowError::new(entry.lines[0], FieldError::new("row", message)));
        }
        // A settlement's `id` is its key, which no lookup resolves.
        if entry.get_payment().is_some_and(|it| it.get_settlement().is_none())
            && let Err(message) = OperationId::check_own_id(&entry.id, &self.scope.namespace)
        {
            entry.record = Err(RowError::new(entry.lines[0], FieldError::new("row", message)));
        }
        let is_repeated = |key| self.repeated_keys.binary_search(&key).is_ok();
        if entry.record.is_ok() && entry.key.is_some_and(is_repeated) {
            let message = format!("{} also occurs elsewhere in the file", quote_text(&entry.id));
            entry.record = Err(RowError::new(entry.lines[0], FieldError::new("id", message)));
        }
        entry
    }
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;

    use super::*;
    use crate::import::accounts::AccountRecord;

    #[tokio::test]
    async fn file_that_changes_after_the_check_yields_no_window() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "id,asset,opening_balance\n7,1,1250\n8,1,5\n").unwrap();
        let options = ImportOptions {
            input_path: file.path().to_owned(),
            results_path: None,
            is_dry_run: false,
            skips_invalid_rows: false,
            allows_refusals: false,
            ignored_columns: Vec::new(),
            expected_total: None,
        };
        let input = Arc::new(InputFile::<AccountRecord>::new(
            options,
            Vec::new(),
            mergeledger_types::Role::Admin.into(),
        ));
        assert_eq!(input.spawn_window_reader().0.concat().await.len(), 2);
        std::fs::write(&file, "id,asset,opening_balance\n7,1,12").unwrap();

        let (mut windows, reader) = input.spawn_window_reader();
        let result = reader.await.unwrap();
        assert!(windows.next().await.is_none(), "unchecked rows would be applied");
        assert!(result.unwrap_err().to_string().contains("changed"));
    }
}
