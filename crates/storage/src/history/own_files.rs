//! The list of the history files that this replica has written.
//!
//! A file of a sibling, or of a separately run copy of the cluster, has valid checksums, but its
//! blocks or its outliers differ. So a file's directory checksum, which covers all its content, is
//! durable in the list before the file gets its name, and recovery quarantines every other file.
//!
//! The committed digest verifies the checkpoint, so the list counts only if it contains that too.
//! Otherwise recovery uses the copy of the list that the checkpoint holds.
//!
//! See `journal/bug-independent-2-foreign-history-pays-twice.md`.

use std::collections::BTreeSet;

use mergeledger_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use super::checkpoint::CheckpointDirectory;
use super::file_name::{FileEnd, FileName};
use super::files::{FileKind, ShardFiles};
use super::migration::MAX_MIGRATED_VERSION;
use crate::StorageError;
use crate::atomic_file::{read_atomic_file, write_atomic_file};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Entry {
    /// A retained segment has the kind with which it was written.
    kind: FileKind,
    /// `None` for a file that awaits its [`migration`](super::migration).
    directory_checksum: Option<u64>,
}

impl Entry {
    fn new(kind: FileKind, end: Option<FileEnd>) -> Self {
        Self { kind: kind.to_unretained(), directory_checksum: end.map(|it| it.directory_checksum) }
    }

    fn from_name(name: FileName) -> Self {
        Self::new(name.kind, name.version.map(|version| version.end))
    }

    fn is_listed(self, list: &BTreeSet<Self>) -> bool {
        list.contains(&self) || list.contains(&Self { directory_checksum: None, ..self })
    }
}

#[derive(Default)]
pub(super) struct OwnFiles {
    is_stored: bool,
    /// The files at the last directory sync of this module. A crash can undo their removal.
    synced_entries: BTreeSet<Entry>,
    /// Segments that were missing at the start, and that an operator may put back.
    missing_entries: BTreeSet<Entry>,
}

impl ShardFiles {
    /// Quarantines the files of `names` that are not known to be this replica's, and returns the
    /// other names.
    pub fn quarantine_foreign_files(
        &self,
        names: Vec<String>,
    ) -> Result<Vec<String>, StorageError> {
        self.table.load_names(&names);
        let checkpoint = self.table.find_name(FileKind::Checkpoint).map(Entry::from_name);
        let list = (self.read_own_files()?)
            .filter(|list| checkpoint.is_none_or(|checkpoint| checkpoint.is_listed(list)));
        let mut own_files = OwnFiles { is_stored: list.is_some(), ..OwnFiles::default() };
        let list = list.map_or_else(|| self.rebuild_own_files(&names), Ok)?;
        let mut own_names = Vec::with_capacity(names.len());
        for name in names {
            if let Some(entry) = FileName::parse(&name).map(Entry::from_name) {
                if entry.kind != FileKind::Checkpoint && !entry.is_listed(&list) {
                    tracing::error!(
                        file_name = name,
                        "a history file is not known to be this replica's"
                    );
                    self.create_quarantine_link(&name)?;
                    self.disk.remove_file(&name)?;
                    continue;
                }
                own_files.synced_entries.insert(entry);
            }
            own_names.push(name);
        }
        let is_missing = |entry: &Entry| is_missing_segment(entry, &own_files.synced_entries);
        own_files.missing_entries = list.into_iter().filter(is_missing).collect();
        *self.own_files.lock() = own_files;
        Ok(own_names)
    }

    /// Replaces a list that is missing, corrupt or of another checkpoint.
    fn rebuild_own_files(&self, names: &[String]) -> Result<BTreeSet<Entry>, StorageError> {
        let names = names.iter().filter_map(|name| FileName::parse(name));
        let has_current_checkpoint = match self.table.find_name(FileKind::Checkpoint) {
            Some(name) => !self.is_released_file(name)?,
            None => false,
        };
        if !has_current_checkpoint {
            let select_entry = |name| {
                let entry =
                    self.is_released_file(name).map(|it| it.then(|| Entry::from_name(name)));
                entry.transpose()
            };
            return names.filter_map(select_entry).collect();
        }
        let directory = self.create_reader(FileKind::Checkpoint).read_directory();
        let Some(CheckpointDirectory { own_files: mut list, fingerprint, .. }) =
            self.skip_final_corruption(directory)?
        else {
            return Ok(BTreeSet::new());
        };
        // The checkpoint's last segment may have grown. Recovery compares it with the fingerprint,
        // but a sibling's segment would pass with other outliers, so its runs are rebuilt.
        for entry in names.map(Entry::from_name) {
            if let FileKind::Segment(range) = entry.kind
                && fingerprint.is_some_and(|fingerprint| range.contains_block(fingerprint.block))
                && list.insert(entry)
            {
                list.retain(
                    |it| !matches!(it.kind, FileKind::IndexRun(run) if run.last >= range.first),
                );
            }
        }
        Ok(list)
    }

    /// Returns whether a release without the list has written the file.
    fn is_released_file(&self, name: FileName) -> Result<bool, StorageError> {
        if name.version.is_none() || self.table.find_name(name.kind) != Some(name) {
            return Ok(name.version.is_none());
        }
        let trailer = self.skip_final_corruption(self.create_reader(name.kind).read_trailer())?;
        Ok(trailer.is_some_and(|trailer| trailer.version <= MAX_MIGRATED_VERSION))
    }

    /// Returns the copy of the list that a new checkpoint holds.
    pub fn list_own_history_files(&self) -> BTreeSet<Entry> {
        let entries = self.table.list_names().into_iter().map(Entry::from_name);
        let missing_entries = self.own_files.lock().missing_entries.clone();
        entries.chain(missing_entries).filter(|entry| entry.kind != FileKind::Checkpoint).collect()
    }

    /// Writes the list if the shard has files but no list. On a full disk, the next file does so.
    pub fn adopt_files(&self) -> Result<(), StorageError> {
        let mut own_files = self.own_files.lock();
        if own_files.is_stored || !self.has_index || self.table.list_names().is_empty() {
            return Ok(());
        }
        own_files.synced_entries.retain(|entry| entry.directory_checksum.is_some());
        match self.write_own_files(&mut own_files, None) {
            Err(StorageError::NoSpace) => Ok(()),
            result => result,
        }
    }

    /// Must precede the rename that gives the file of `kind` the new `end`.
    pub fn record_own_file(&self, kind: FileKind, end: FileEnd) -> Result<(), StorageError> {
        self.write_own_files(&mut self.own_files.lock(), Some(Entry::new(kind, Some(end))))
    }

    fn read_own_files(&self) -> Result<Option<BTreeSet<Entry>>, StorageError> {
        let result = read_atomic_file(&*self.disk, &self.format_own_files_name());
        let Some(bytes) = self.skip_final_corruption(result)? else {
            tracing::warn!(shard = %self.shard, "the list of this replica's history files is corrupt");
            return Ok(None);
        };
        Ok(bytes.and_then(|bytes| decode(&bytes).ok()))
    }

    fn write_own_files(
        &self,
        own_files: &mut OwnFiles,
        new_entry: Option<Entry>,
    ) -> Result<(), StorageError> {
        let current_entries = self.table.list_names().into_iter().map(Entry::from_name);
        let entries = BTreeSet::from_iter(current_entries.chain(new_entry));
        let sets = [&entries, &own_files.synced_entries, &own_files.missing_entries];
        let list = BTreeSet::from_iter(sets.into_iter().flatten());
        write_atomic_file(&*self.disk, &self.format_own_files_name(), &encode(&list))?;
        (own_files.is_stored, own_files.synced_entries) = (true, entries);
        Ok(())
    }

    fn format_own_files_name(&self) -> String {
        self.format_prefix() + "own-files"
    }
}

/// Returns whether `entry` is a segment whose last block is in no segment or catalog of `present`.
fn is_missing_segment(entry: &Entry, present: &BTreeSet<Entry>) -> bool {
    let FileKind::Segment(range) = entry.kind else { return false };
    let has_last_block = |other: &Entry| match other.kind {
        FileKind::Segment(blocks) | FileKind::Catalog(blocks) => blocks.contains_block(range.last),
        _ => false,
    };
    !present.contains(entry) && !present.iter().any(has_last_block)
}
