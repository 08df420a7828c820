//! Gives the history files of disk formats 1 and 2 names that record their ends.
//!
//! Only names change, one atomic rename per file. So the migration needs no free space, works on a
//! [`ReadOnlyDisk`](crate::ReadOnlyDisk), and continues after a crash. A file whose end cannot be
//! established keeps its name, and counts as corrupt.
//!
//! Release 0.4.0 recorded the ends of segments and runs in a *manifest*. Any other end must account
//! for all bytes before it. No other module derives an end from content. See `journal/file-ends.md`.

mod run_content;
mod run_end;
mod segment_end;

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_protocol::decode;

use super::archive::CatalogDirectory;
use super::checkpoint::CheckpointDirectory;
use super::container::{ContainerReader, Extent, Trailer};
use super::file_name::{FileEnd, FileName};
use super::files::{BlockRange, FileKind, ShardFiles};
use super::part::iter_block_sections;
use crate::{PAGE_BYTES, StorageError, read_atomic_file};

/// The last disk format whose names record no end.
pub(super) const MAX_MIGRATED_VERSION: u32 = 2;

/// A file has several ends if a repair has replaced it, or was interrupted.
type Manifest = BTreeMap<FileKind, Vec<FileEnd>>;

/// `names` are all files of the shard.
pub(super) fn migrate_files(files: &ShardFiles, names: &[String]) -> Result<(), StorageError> {
    let (manifest_name, current_names) =
        (files.format_prefix() + "manifest", files.table.list_names());
    let has_base_name = |name: &FileName| name.version.is_none();
    if !current_names.iter().any(has_base_name) && !names.contains(&manifest_name) {
        return Ok(());
    }
    let manifest = read_manifest(files, &manifest_name)?;
    let segment_ranges =
        BTreeSet::from_iter(current_names.iter().filter_map(|name| name.kind.get_segment_range()));
    for name in current_names.into_iter().filter(has_base_name) {
        let reader = files.create_reader(name.kind);
        let end = match manifest.get(&name.kind.to_unretained()) {
            Some(ends) => select_recorded_end(&reader, ends),
            None => derive_end(files, &reader, name.kind, &segment_ranges),
        };
        // The segments precede the runs, so they already have their ends.
        let end = end.and_then(|end| match name.kind {
            FileKind::IndexRun(range) => {
                run_content::compare_with_segments(files, &reader.with_end(end), range)
                    .map(|()| end)
            }
            _ => Ok(end),
        });
        if let Some(end) = files.skip_corruption(end)? {
            let rename = files.rename_file(&name.format(), name.kind, end)?;
            assert_eq!(rename.replaced_name, None, "a migration replaces no file");
        }
    }
    files.disk.sync_directory()?;
    // A read error may be transient, so the next start needs the entries of the remaining files.
    if !files.table.list_names().iter().any(has_base_name) {
        files.disk.remove_file(&manifest_name)?;
        tracing::info!(shard = files.shard.0, "migrated the history files to disk format 3");
    }
    Ok(())
}

/// Works also before the migration, and changes no file.
pub(super) fn create_checkpoint_reader(
    files: &ShardFiles,
) -> Result<ContainerReader<'_>, StorageError> {
    let reader = files.create_reader(FileKind::Checkpoint);
    if reader.get_name()?.version.is_some() {
        return Ok(reader);
    }
    let end = derive_end(files, &reader, FileKind::Checkpoint, &BTreeSet::new())?;
    Ok(reader.with_end(end))
}

/// A missing or corrupt manifest is empty.
fn read_manifest(files: &ShardFiles, name: &str) -> Result<Manifest, StorageError> {
    let bytes = discard_corruption(read_atomic_file(&*files.disk, name))?.flatten();
    Ok(bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default())
}

fn select_recorded_end(
    reader: &ContainerReader,
    ends: &[FileEnd],
) -> Result<FileEnd, StorageError> {
    for &end in ends {
        let trailer = discard_corruption(reader.read_trailer_at(end.file_bytes))?;
        if trailer.is_some_and(|trailer| trailer.end == end) {
            return Ok(end);
        }
    }
    Err(reader.create_corruption_error("it lacks the trailer that the manifest records"))
}

fn derive_end(
    files: &ShardFiles,
    reader: &ContainerReader,
    kind: FileKind,
    segment_ranges: &BTreeSet<BlockRange>,
) -> Result<FileEnd, StorageError> {
    let trailer = match kind.get_segment_range() {
        Some(range) => {
            let next_range = segment_ranges.range(range..).nth(1).copied();
            segment_end::search_trailer(files, reader, range, next_range)?
        }
        None => reader.read_trailer_at(reader.get_stored_bytes()?)?,
    };
    let is_covered = match kind {
        FileKind::Segment(_) | FileKind::RetainedSegment(_) => true,
        FileKind::IndexRun(_) => run_end::is_run_covered(reader, trailer)?,
        FileKind::Checkpoint => is_checkpoint_covered(reader, trailer)?,
        FileKind::Catalog(_) => {
            let CatalogDirectory { entries, .. } = reader.decode_directory(trailer)?;
            is_covered_by(&[entries], trailer)
        }
        FileKind::IdFilter(_) => is_covered_by(&[reader.decode_directory(trailer)?], trailer),
    };
    if !is_covered || trailer.version > MAX_MIGRATED_VERSION {
        return Err(reader.create_corruption_error("its trailer does not account for its content"));
    }
    Ok(trailer.end)
}

fn is_checkpoint_covered(reader: &ContainerReader, trailer: Trailer) -> Result<bool, StorageError> {
    let CheckpointDirectory { id, chunks, tail, .. } = reader.decode_directory(trailer)?;
    let sections = Vec::from_iter(chunks.iter().copied().chain(iter_block_sections(&tail)));
    if find_contiguous_end(0, &chunks) != Some(id.length) || !is_covered_by(&sections, trailer) {
        return Ok(false);
    }
    reader.visit_sections(&sections, |_, _| Ok(())).map(|()| true)
}

fn is_covered_by(sections: &[Extent], trailer: Trailer) -> bool {
    find_contiguous_end(0, sections) == Some(trailer.directory.offset)
}

/// Returns the end of `sections`, if they follow each other from `start` on without a gap.
fn find_contiguous_end(start: u64, sections: &[Extent]) -> Option<u64> {
    (sections.iter())
        .try_fold(start, |end, extent| (extent.offset == end).then(|| extent.get_end()))
}

/// Returns whether less than a page of zeros lies between `start` and `end`.
fn is_padding(reader: &ContainerReader, start: u64, end: u64) -> Result<bool, StorageError> {
    Ok(end.checked_sub(start).is_some_and(|length| length < PAGE_BYTES as u64)
        && reader.read_span(start, end - start)?.iter().all(|&byte| byte == 0))
}

pub(super) fn discard_corruption<T>(
    result: Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}
