//! Finds the history files of a newer release before a starting node changes any file.

use std::collections::BTreeMap;

use super::archive::CatalogDirectory;
use super::checkpoint::CheckpointDirectory;
use super::container::Extent;
use super::files::{FileKind, ShardFiles};
use super::index::Run;
use super::segment::Segment;
use crate::StorageError;

/// Reads only the manifest and the last file of each kind among the sorted `names`, so that the time
/// does not grow with history. Recovery checks the other files, and handles corruption.
pub(super) fn check_format_versions(
    files: &ShardFiles,
    names: &[String],
) -> Result<(), StorageError> {
    files.manifest.read_file(files, |_| true)?;
    let get_entry = |name| Some((str::rsplit(name, '.').next(), files.parse_name(name)?));
    let last_kinds = BTreeMap::from_iter(names.iter().map(String::as_str).filter_map(get_entry));
    for kind in last_kinds.into_values() {
        match check_file_version(files, kind) {
            Ok(()) | Err(StorageError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn check_file_version(files: &ShardFiles, kind: FileKind) -> Result<(), StorageError> {
    let reader = files.create_reader(kind);
    if reader.check_version(reader.read_last_trailer()?).is_ok() {
        return Ok(());
    }
    // The last bytes of a torn or truncated file may be a caller's, which only its content shows.
    match kind {
        FileKind::Segment(range) | FileKind::RetainedSegment(range) => {
            Segment::open_file(files, kind, range).map(drop)
        }
        FileKind::Checkpoint => reader.read_directory::<CheckpointDirectory>().map(drop),
        FileKind::IndexRun(range) => Run::open(files, range).map(drop),
        FileKind::Catalog(_) => reader.read_directory::<CatalogDirectory>().map(drop),
        FileKind::IdFilter(_) => reader.read_directory::<Extent>().map(drop),
    }
}
