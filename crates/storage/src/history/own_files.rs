//! The list of the history files that this replica has written.
//!
//! A file of a sibling, or of a separately run copy of the cluster, has valid checksums, but its
//! blocks or its outliers differ. So a file's directory checksum, which covers all its content, is
//! durable in the list before the file gets its name, and recovery quarantines every other file.
//! The checkpoint is not listed, because the committed digest verifies it.
//!
//! See `journal/bug-independent-2-foreign-history-pays-twice.md`.

use std::collections::BTreeSet;

use mergeledger_protocol::{decode, encode};
use serde::{Deserialize, Serialize};

use super::file_name::{FileEnd, FileName};
use super::files::{FileKind, ShardFiles};
use crate::StorageError;
use crate::atomic_file::{read_atomic_file, write_atomic_file};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    /// A retained segment has the kind with which it was written.
    kind: FileKind,
    /// `None` for a file that awaits its [`migration`](super::migration).
    directory_checksum: Option<u64>,
}

impl Entry {
    /// Returns `None` for a checkpoint.
    fn new(kind: FileKind, end: Option<FileEnd>) -> Option<Self> {
        let directory_checksum = end.map(|end| end.directory_checksum);
        (kind != FileKind::Checkpoint)
            .then(|| Self { kind: kind.to_unretained(), directory_checksum })
    }

    fn from_name(name: FileName) -> Option<Self> {
        Self::new(name.kind, name.version.map(|version| version.end))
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
    /// Quarantines the files of `names` that the list omits, and returns the other names. Without a
    /// readable list, as after an upgrade, all files count as this replica's.
    pub fn quarantine_foreign_files(
        &self,
        names: Vec<String>,
    ) -> Result<Vec<String>, StorageError> {
        let list = self.read_own_files()?;
        let mut own_files = OwnFiles { is_stored: list.is_some(), ..OwnFiles::default() };
        let mut own_names = Vec::with_capacity(names.len());
        for name in names {
            if let Some(entry) = FileName::parse(&name).and_then(Entry::from_name) {
                let unmigrated_entry = Entry { directory_checksum: None, ..entry };
                let is_listed =
                    |it: &BTreeSet<_>| it.contains(&entry) || it.contains(&unmigrated_entry);
                if !list.as_ref().is_none_or(is_listed) {
                    tracing::error!(file_name = name, "this replica did not write a history file");
                    self.create_quarantine_link(&name)?;
                    self.disk.remove_file(&name)?;
                    continue;
                }
                own_files.synced_entries.insert(entry);
            }
            own_names.push(name);
        }
        let is_missing = |entry: &Entry| is_missing_segment(entry, &own_files.synced_entries);
        own_files.missing_entries = list.into_iter().flatten().filter(is_missing).collect();
        *self.own_files.lock() = own_files;
        Ok(own_names)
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
        let (mut own_files, entry) = (self.own_files.lock(), Entry::new(kind, Some(end)));
        if entry.is_none() && own_files.is_stored {
            return Ok(());
        }
        self.write_own_files(&mut own_files, entry)
    }

    fn read_own_files(&self) -> Result<Option<BTreeSet<Entry>>, StorageError> {
        match read_atomic_file(&*self.disk, &self.format_own_files_name()) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "cannot check that this replica wrote its history files");
                Ok(None)
            }
            result => Ok(result?.and_then(|bytes| decode(&bytes).ok())),
        }
    }

    fn write_own_files(
        &self,
        own_files: &mut OwnFiles,
        new_entry: Option<Entry>,
    ) -> Result<(), StorageError> {
        let current_entries = self.table.list_names().into_iter().filter_map(Entry::from_name);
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
