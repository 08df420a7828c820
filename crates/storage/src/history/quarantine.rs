//! The corrupt files of a shard, and the replacement and removal of history files.
//!
//! A corrupt file stays in use, so that its intact sections remain readable. When it is replaced or
//! removed, its content is kept under a quarantine name, which no code reads or removes.

use std::{collections::BTreeMap, io, sync::atomic::Ordering};

use mergeledger_protocol::{decode, encode};
use mergeledger_types::BlockNumber;

use super::files::{BlockRange, FileKind, ShardFiles};
use crate::atomic_file::{read_atomic_file, write_atomic_file, write_temporary_file};
use crate::{StorageError, disk::SequentialWriter};

const QUARANTINE_PREFIX: &str = "quarantine-";

impl ShardFiles {
    /// Marks the file that `error` names, if `error` is [`StorageError::Corrupt`].
    pub fn record_corruption(&self, error: &StorageError) {
        if let StorageError::Corrupt { file_name, reason } = error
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

    /// Makes the segment of `range` a retained one. The caller must sync the directory.
    pub fn retain_segment(&self, range: BlockRange) -> Result<(), StorageError> {
        let new_name = self.format_name(FileKind::RetainedSegment(range));
        Ok(self.disk.rename_file(&self.format_name(FileKind::Segment(range)), &new_name)?)
    }

    /// Commits an append to the segment of `range`. The caller must sync the directory.
    pub fn rename_segment(
        &self,
        range: BlockRange,
        new_range: BlockRange,
    ) -> Result<(), StorageError> {
        let [kind, new_kind] = [range, new_range].map(FileKind::Segment);
        let new_name = self.format_name(new_kind);
        if self.is_corrupt(new_kind) {
            self.create_quarantine_link(&new_name)?;
        }
        let mut grown_segments = self.grown_segments.lock();
        self.disk.rename_file(&self.format_name(kind), &new_name)?;
        grown_segments.insert(new_range.first, new_range.last);
        let mut corrupt_files = self.corrupt_files.lock();
        corrupt_files.remove(&new_kind);
        if corrupt_files.remove(&kind) {
            corrupt_files.insert(new_kind);
        }
        Ok(())
    }

    /// Calls `open_file` with the current name of the file that a reader's view knows as `name`.
    pub fn open_renamed_file<T>(&self, name: &str, open_file: impl FnOnce(&str) -> T) -> T {
        let grown_segments = self.grown_segments.lock();
        let kind = self.parse_name(name).expect("a reader has the name of a history file");
        open_file(&self.format_name(get_current_kind(&grown_segments, kind)))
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

    /// Creates or replaces the file atomically and durably. `write_content` receives its name.
    pub fn replace_file<T>(
        &self,
        kind: FileKind,
        write_content: impl FnOnce(&mut SequentialWriter, &str) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let name = self.format_name(kind);
        let (temporary_name, value) =
            write_temporary_file(&*self.disk, &name, |writer| write_content(writer, &name))?;
        if self.is_corrupt(kind) {
            self.create_quarantine_link(&name)?;
        }
        self.disk.rename_file(&temporary_name, &name)?;
        self.disk.sync_directory()?;
        self.corrupt_files.lock().remove(&kind);
        Ok(value)
    }

    pub fn remove_file(&self, kind: FileKind) -> Result<(), StorageError> {
        let name = self.format_name(kind);
        if self.is_corrupt(kind) {
            self.create_quarantine_link(&name)?;
        }
        self.disk.remove_file(&name)?;
        self.manifest.remove_entries(kind);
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
