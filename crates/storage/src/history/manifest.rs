//! The manifest: where each segment and run of a shard ends, in a file that holds no caller's bytes.
//!
//! An entry is durable before any file has its name. So recovery reads such a file's
//! trailer only at a recorded location, whatever an interrupted append or a truncation has left at
//! the end of the file. A segment without an entry needs a [`trailer_search`](super::trailer_search),
//! and a run without one a check of its layout.

use std::{collections::BTreeMap, sync::atomic::Ordering};

use mergeledger_protocol::{decode, encode};
use parking_lot::Mutex;

use super::container::{ContainerReader, Trailer, TrailerLocation};
use super::files::{FileKind, ShardFiles};
use crate::atomic_file::read_atomic_content;
use crate::{StorageError, read_atomic_file, write_atomic_file};

/// Only recovery, and the holder of the shard's maintenance lock, change its entries.
#[derive(Default)]
pub(super) struct Manifest(Mutex<ManifestState>);

#[derive(Default)]
struct ManifestState {
    /// A file has several locations if a repair has replaced it, or was interrupted.
    entries: BTreeMap<FileKind, Vec<TrailerLocation>>,
    is_write_due: bool,
}

impl Manifest {
    /// Loads the entries of the files for which `has_file` is true.
    pub fn read_file(
        &self,
        files: &ShardFiles,
        has_file: impl Fn(FileKind) -> bool,
    ) -> Result<(), StorageError> {
        let name = format_manifest_name(files);
        let decode_entries = |bytes: Vec<u8>| {
            decode(&bytes).map_err(|error| StorageError::new_corrupt(&name, error))
        };
        let result = read_atomic_file(&*files.disk, &name)
            .and_then(|bytes| bytes.map(decode_entries).transpose());
        let mut state = ManifestState::default();
        match result {
            Ok(entries) => state.entries = entries.unwrap_or_default(),
            Err(StorageError::Corrupt { file_name, reason }) => {
                tracing::warn!(file_name, reason, "a manifest is corrupt, and is rebuilt");
                state.is_write_due = true;
            }
            Err(error) => return Err(error),
        }
        state.entries.retain(|&kind, _| has_file(kind));
        *self.0.lock() = state;
        Ok(())
    }

    /// Reads the file from the device, and returns its name if it is corrupt or missing. The next
    /// flush or checkpoint then replaces it.
    pub fn verify_file(&self, files: &ShardFiles) -> Result<Option<String>, StorageError> {
        let (mut state, name) = (self.0.lock(), format_manifest_name(files));
        if state.entries.is_empty() {
            return Ok(None);
        }
        let result = (files.disk.open_uncached_reader(&name))
            .map_err(|error| StorageError::from_read_error(&name, error))
            .and_then(|reader| read_atomic_content(&*reader, &name));
        match result {
            Err(_) if files.is_released.load(Ordering::SeqCst) => Ok(None),
            Err(StorageError::Corrupt { file_name, reason }) => {
                tracing::warn!(file_name, reason, "a manifest is corrupt, and is rebuilt");
                state.is_write_due = true;
                Ok(Some(file_name))
            }
            result => result.map(|_| None),
        }
    }

    /// Makes all entries durable.
    pub fn write_file(&self, files: &ShardFiles) -> Result<(), StorageError> {
        let mut state = self.0.lock();
        if state.is_write_due {
            write_atomic_file(&*files.disk, &format_manifest_name(files), &encode(&state.entries))?;
            state.is_write_due = false;
        }
        Ok(())
    }

    pub fn insert_entry(&self, kind: FileKind, location: TrailerLocation) {
        let state = &mut *self.0.lock();
        let locations = state.entries.entry(get_manifest_key(kind)).or_default();
        if !locations.contains(&location) {
            locations.push(location);
            state.is_write_due = true;
        }
    }

    /// The file keeps them until its next write.
    pub fn remove_entries(&self, kind: FileKind) {
        self.0.lock().entries.remove(&get_manifest_key(kind));
    }

    /// Returns the recorded trailer of the file `kind`; `None` if it has no entry.
    pub fn read_trailer(
        &self,
        reader: &ContainerReader,
        kind: FileKind,
    ) -> Result<Option<Trailer>, StorageError> {
        let mut result = Ok(None);
        for &location in self.0.lock().entries.get(&get_manifest_key(kind)).into_iter().flatten() {
            result = match reader.read_trailer(location.file_bytes) {
                Ok(trailer) if trailer.location == location => return Ok(Some(trailer)),
                Ok(_) => Err(reader.create_corruption_error("the manifest has another trailer")),
                Err(error @ StorageError::Corrupt { .. }) => Err(error),
                Err(error) => return Err(error),
            };
        }
        result
    }
}

/// A segment keeps its entry when it is retained.
pub(super) fn get_manifest_key(kind: FileKind) -> FileKind {
    kind.get_segment_range().map_or(kind, FileKind::Segment)
}

fn format_manifest_name(files: &ShardFiles) -> String {
    files.format_prefix() + "manifest"
}
