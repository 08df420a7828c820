//! The corrupt files of a shard, and the replacement and removal of history files.
//!
//! A corrupt file stays in use, so that its intact sections remain readable. When it is replaced or
//! removed, its content is kept under a quarantine name, which no code reads or removes.

use std::{collections::BTreeMap, io, sync::atomic::Ordering};

use mergeledger_protocol::{decode, encode};
use mergeledger_types::BlockNumber;

use super::file_name::{FileEnd, FileName};
use super::file_table::PendingRename;
use super::files::{BlockRange, FileKind, ShardFiles};
use crate::atomic_file::{read_atomic_file, write_atomic_file, write_temporary_file};
use crate::{StorageError, disk::SequentialWriter};

const QUARANTINE_PREFIX: &str = "quarantine-";

impl ShardFiles {
    /// Marks the file that `error` names, if `error` is [`StorageError::Corrupt`].
    pub fn record_corruption(&self, error: &StorageError) {
        if let StorageError::Corrupt { file_name, reason, .. } = error
            && let Some(kind) = self.parse_name(file_name)
            && !self.is_released.load(Ordering::SeqCst)
        {
            let grown_segments = self.grown_segments.lock();
            if self.corrupt_files.lock().insert(get_current_kind(&grown_segments, kind)) {
                tracing::warn!(file_name, reason, "a history file is corrupt");
                // The lock of `grown_segments` orders these writes.
                self.write_corruption_list();
            }
        }
    }

    /// Returns the files that were corrupt when an earlier process last found one, or `None` without
    /// a list. They may have been replaced since.
    pub fn read_corruption_list(&self) -> Result<Option<Vec<FileKind>>, StorageError> {
        match read_atomic_file(&*self.disk, &self.format_corruption_list_name()) {
            Err(StorageError::Corrupt { .. }) => Ok(Some(Vec::new())),
            result => Ok(result?.map(|bytes| decode(&bytes).unwrap_or_default())),
        }
    }

    pub fn remove_corruption_list(&self) -> Result<(), StorageError> {
        Ok(self.disk.remove_file(&self.format_corruption_list_name())?)
    }

    /// After a failure, the next process finds the corruption only by a read or its scrub.
    fn write_corruption_list(&self) {
        let (name, bytes) =
            (self.format_corruption_list_name(), encode(&self.list_corrupt_files()));
        if let Err(error) = write_atomic_file(&*self.disk, &name, &bytes) {
            tracing::debug!(%error, "cannot save the list of corrupt files");
        }
    }

    fn format_corruption_list_name(&self) -> String {
        self.format_prefix() + "corrupt-files"
    }

    /// Records and discards a [`StorageError::Corrupt`].
    pub fn skip_corruption<T>(
        &self,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        match result.inspect_err(|error| self.record_corruption(error)) {
            Err(StorageError::Corrupt { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Like [`Self::skip_corruption`], for a caller that then gives up files. A read error may be
    /// transient, so it stays an error unless another replica can replace them.
    pub fn skip_final_corruption<T>(
        &self,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        match result {
            Err(error @ StorageError::Corrupt { is_read_error: true, .. })
                if !self.has_replacement =>
            {
                Err(error)
            }
            result => self.skip_corruption(result),
        }
    }

    /// Makes the segment of `range` a retained one. The caller must sync the directory.
    pub fn retain_segment(&self, range: BlockRange, end: FileEnd) -> Result<(), StorageError> {
        let name = self.format_name(FileKind::Segment(range));
        let rename = self.rename_file(&name, FileKind::RetainedSegment(range), end)?;
        rename.replaced_name.map_or(Ok(()), |_| rename.commit(self))
    }

    /// Renames the segment of `range` after an append.
    pub fn rename_segment(
        &self,
        range: BlockRange,
        new_range: BlockRange,
        end: FileEnd,
    ) -> Result<PendingRename, StorageError> {
        let [kind, new_kind] = [range, new_range].map(FileKind::Segment);
        self.record_own_file(new_kind, end)?;
        self.quarantine_corrupt_content(new_kind)?;
        let mut grown_segments = self.grown_segments.lock();
        let rename = self.rename_file(&self.format_name(kind), new_kind, end)?;
        grown_segments.insert(new_range.first, new_range.last);
        let mut corrupt_files = self.corrupt_files.lock();
        corrupt_files.remove(&new_kind);
        if corrupt_files.remove(&kind) {
            corrupt_files.insert(new_kind);
        }
        Ok(rename)
    }

    /// Calls `open_file` with the current name of the file that a reader's view knows as `kind`.
    pub fn open_renamed_file<T>(&self, kind: FileKind, open_file: impl FnOnce(FileName) -> T) -> T {
        let grown_segments = self.grown_segments.lock();
        let _rename_guard = self.table.rename_lock.lock();
        open_file(self.get_name(get_current_kind(&grown_segments, kind)))
    }

    pub fn is_corrupt(&self, kind: FileKind) -> bool {
        self.corrupt_files.lock().contains(&kind)
    }

    pub fn list_corrupt_files(&self) -> Vec<FileKind> {
        self.corrupt_files.lock().iter().copied().collect()
    }

    /// Returns their ranges, in block order.
    pub fn list_corrupt_segments(&self) -> Vec<BlockRange> {
        let get_range = |kind| if let FileKind::Segment(range) = kind { Some(range) } else { None };
        self.list_corrupt_files().into_iter().filter_map(get_range).collect()
    }

    /// Creates or replaces the file atomically and durably. `write_content` receives its base name.
    pub fn replace_file<T>(
        &self,
        kind: FileKind,
        write_content: impl FnOnce(&mut SequentialWriter, &str) -> Result<(FileEnd, T), StorageError>,
    ) -> Result<T, StorageError> {
        let name = self.format_base_name(kind);
        let (temporary_name, (end, value)) =
            write_temporary_file(&*self.disk, &name, |writer| write_content(writer, &name))?;
        self.commit_temporary_file(&temporary_name, kind, end).map(|()| value)
    }

    /// Durably makes the synced file `temporary_name` the file of `kind`.
    pub fn commit_temporary_file(
        &self,
        temporary_name: &str,
        kind: FileKind,
        end: FileEnd,
    ) -> Result<(), StorageError> {
        if let Err(error) = self.record_own_file(kind, end) {
            self.disk.remove_file(temporary_name)?;
            return Err(error);
        }
        self.quarantine_corrupt_content(kind)?;
        self.rename_file(temporary_name, kind, end)?.commit(self)?;
        self.corrupt_files.lock().remove(&kind);
        Ok(())
    }

    pub fn remove_file(&self, kind: FileKind) -> Result<(), StorageError> {
        self.quarantine_corrupt_content(kind)?;
        self.unlink_file(kind)?;
        if let FileKind::Segment(BlockRange { first, last }) = kind {
            self.grown_segments.lock().extract_if(first..=first, |_, end| *end == last).count();
        }
        self.corrupt_files.lock().remove(&kind);
        Ok(())
    }

    pub fn quarantine_file(&self, kind: FileKind) -> Result<(), StorageError> {
        self.corrupt_files.lock().insert(kind);
        self.remove_file(kind)
    }

    fn quarantine_corrupt_content(&self, kind: FileKind) -> Result<(), StorageError> {
        match self.is_corrupt(kind) {
            true => self.create_quarantine_link(&self.format_name(kind)),
            false => Ok(()),
        }
    }

    /// Unlike a rename, a link leaves no state in which a crash finds `name` missing.
    pub fn create_quarantine_link(&self, name: &str) -> Result<(), StorageError> {
        let prefix = format!("{QUARANTINE_PREFIX}{name}.");
        let used_names = self.disk.list_files(&prefix)?;
        let quarantine_name = (1..=used_names.len() + 1)
            .map(|number| format!("{prefix}{number}"))
            .find(|candidate| !used_names.contains(candidate))
            .expect("there are more candidates than used_names");
        match self.disk.link_file(name, &quarantine_name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        }
        tracing::warn!(file_name = name, quarantine_name, "quarantined a history file");
        self.disk.sync_directory()
    }
}

fn get_current_kind(
    grown_segments: &BTreeMap<BlockNumber, BlockNumber>,
    kind: FileKind,
) -> FileKind {
    let FileKind::Segment(range) = kind else { return kind };
    let last = grown_segments.get(&range.first).map_or(range.last, |&last| last.max(range.last));
    FileKind::Segment(BlockRange { last, ..range })
}
