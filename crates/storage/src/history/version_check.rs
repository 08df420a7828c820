//! Finds the history files of a newer release before a starting node changes any file.

use std::mem::discriminant;

use super::files::ShardFiles;
use crate::StorageError;

/// Reads only the last file of each kind, so that the time does not grow with history. Recovery
/// checks the other files, and handles corruption.
pub(super) fn check_format_versions(files: &ShardFiles) -> Result<(), StorageError> {
    let names = files.table.list_names();
    for group in names.chunk_by(|left, right| discriminant(&left.kind) == discriminant(&right.kind))
    {
        match files.create_reader(group[group.len() - 1].kind).read_trailer() {
            Ok(_) | Err(StorageError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
