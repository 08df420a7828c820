//! The current name of each file of a shard, and the renames that change it.
//!
//! A replacement has another name than its predecessor, which is removed once the replacement is
//! durable. After a crash in between, the higher generation counts.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::{Mutex, RwLock};

use super::file_name::{FileEnd, FileName, FileVersion};
use super::files::{FileKind, ShardFiles};
use crate::StorageError;

/// All [`ShardFiles`] of a shard share it. Only recovery, and the holder of the shard's maintenance
/// lock, rename files.
#[derive(Default)]
pub(super) struct FileTable {
    /// Each with its text. Never held during I/O.
    names: RwLock<BTreeMap<FileKind, (FileName, Arc<str>)>>,
    /// Held while `names` can have a name that the directory lacks. Locked before `names`.
    pub rename_lock: Mutex<()>,
}

impl FileTable {
    /// Replaces all entries. A kind with two files of its highest generation gets none.
    pub fn load_names(&self, names: &[String]) {
        let mut names = Vec::from_iter(names.iter().filter_map(|name| FileName::parse(name)));
        names.sort_by_key(|name| (name.kind, name.get_generation()));
        let select_name = |names: &[FileName]| match names {
            [.., other, last] if other.get_generation() == last.get_generation() => None,
            _ => names.last().map(|&name| (name.kind, (name, name.format().into()))),
        };
        let groups = names.chunk_by(|left, right| left.kind == right.kind);
        *self.names.write() = groups.filter_map(select_name).collect();
    }

    pub fn find_name(&self, kind: FileKind) -> Option<FileName> {
        self.names.read().get(&kind).map(|entry| entry.0)
    }

    pub fn find_formatted_name(&self, kind: FileKind) -> Option<(FileName, Arc<str>)> {
        self.names.read().get(&kind).cloned()
    }

    /// Sorted by kind, and then by block range.
    pub fn list_names(&self) -> Vec<FileName> {
        self.names.read().values().map(|entry| entry.0).collect()
    }
}

/// A rename that may not be durable yet.
#[must_use]
pub(super) struct PendingRename {
    pub replaced_name: Option<FileName>,
}

impl PendingRename {
    /// Makes it durable, and removes the file that it replaces.
    pub fn commit(self, files: &ShardFiles) -> Result<(), StorageError> {
        files.disk.sync_directory()?;
        Ok(self.replaced_name.map_or(Ok(()), |name| files.disk.remove_file(&name.format()))?)
    }
}

impl ShardFiles {
    /// Makes the synced file `source_name` the file of `kind`, which ends at `end`.
    pub fn rename_file(
        &self,
        source_name: &str,
        kind: FileKind,
        end: FileEnd,
    ) -> Result<PendingRename, StorageError> {
        let source = FileName::parse(source_name);
        source.map_or(Ok(()), |name| self.sync_predecessor_removal(name))?;
        let replaced_name = self.table.find_name(kind).filter(|&name| Some(name) != source);
        let generation = replaced_name.map_or(0, |name| name.get_generation().unwrap_or(0) + 1);
        let version = Some(FileVersion { generation, end });
        let name = FileName { shard: self.shard, kind, version };
        let _rename_guard = self.table.rename_lock.lock();
        let text = name.format();
        self.disk.rename_file(source_name, &text)?;
        let mut names = self.table.names.write();
        source.and_then(|source| names.remove(&source.kind));
        names.insert(kind, (name, text.into()));
        Ok(PendingRename { replaced_name })
    }

    /// Succeeds also if `kind` has no file. The caller must sync the directory.
    pub fn unlink_file(&self, kind: FileKind) -> Result<(), StorageError> {
        let Some(name) = self.table.find_name(kind) else { return Ok(()) };
        self.sync_predecessor_removal(name)?;
        self.disk.remove_file(&name.format())?;
        self.table.names.write().remove(&kind);
        Ok(())
    }

    /// Removes those of `names` that the table omits. One without a replacement is quarantined.
    pub fn remove_replaced_files(&self, names: &[String]) -> Result<(), StorageError> {
        for (text, name) in names.iter().filter_map(|text| Some((text, FileName::parse(text)?))) {
            match self.table.find_name(name.kind) {
                Some(current_name) if current_name == name => continue,
                Some(_) => {}
                None => self.create_quarantine_link(text)?,
            }
            self.disk.remove_file(text)?;
        }
        Ok(())
    }

    /// Must precede the end of `name`. A crash could otherwise leave only the file that it replaced.
    fn sync_predecessor_removal(&self, name: FileName) -> Result<(), StorageError> {
        match name.get_generation() {
            None | Some(0) => Ok(()),
            Some(_) => self.disk.sync_directory(),
        }
    }
}
