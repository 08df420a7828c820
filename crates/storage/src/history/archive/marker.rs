//! Distinguishes a ledger's archive from other locations.
//!
//! The *marker* is absent from an empty mount point and from another bucket. It is created before the
//! first head, and never afterwards. An outdated copy has it, but lacks the last recorded head. Every
//! write, vote and deletion requires both. The first head after an upgrade requires the last objects.

use std::io;

use bytes::Bytes;
use mergeledger_protocol::archive::ArchiveState;
use mergeledger_types::{BlockNumber, Lineage, ShardId};

use super::name::{HistoryObjectId, RepairKind, RepairListing};
use super::object::HistoryObject;
use crate::{ArchiveFailure, Heads, ObjectStore, StorageError};

const CONTENT: &[u8] = b"mergeledger extends this archive only while this object exists.\n";

/// Makes `archive` the archive of `lineage`. Only an operator may do so after the first head.
pub fn create_archive_marker(
    archive: &dyn ObjectStore,
    lineage: Lineage,
) -> Result<(), StorageError> {
    create_lineage_directory(archive, lineage)?;
    create_marker(archive, format_name(lineage))
}

/// A write creates neither this directory nor the archive's, so that it fails without the mount.
pub fn create_lineage_directory(
    archive: &dyn ObjectStore,
    lineage: Lineage,
) -> Result<(), StorageError> {
    let name = lineage.to_string();
    archive.create_top_directory(&name).map_err(|error| create_error(name, error))
}

/// Fails with [`ArchiveFailure::Unavailable`] unless the marker exists.
pub fn check_archive_marker(
    archive: &dyn ObjectStore,
    lineage: Lineage,
) -> Result<(), StorageError> {
    if has_marker(archive, format_name(lineage))? {
        return Ok(());
    }
    let message =
        "it does not exist; check that the archive is mounted and that its URL is correct";
    Err(create_error(format_name(lineage), io::Error::other(message)))
}

/// Like [`check_archive_marker`], but any object of `lineage` suffices. Inherited history need not
/// have a marker, and a backup of stopped nodes has none.
pub(super) fn check_lineage_exists(
    archive: &dyn ObjectStore,
    lineage: Lineage,
) -> Result<(), StorageError> {
    check_archive_marker(archive, lineage).or_else(|error| {
        let names = archive.list_object_names(&lineage.to_string());
        names.is_ok_and(|names| !names.is_empty()).then_some(()).ok_or(error)
    })
}

/// What the sequencer's state implies for the archive.
#[derive(Clone, Copy)]
pub struct ExpectedMarkers {
    pub lineage: Lineage,
    /// See [`ArchiveState::head_number`].
    pub head_number: u64,
}

impl ExpectedMarkers {
    pub fn new(lineage: Lineage, state: &ArchiveState) -> Self {
        Self { lineage, head_number: state.head_number }
    }

    /// Like [`check_archive_marker`], but also fails for an outdated copy.
    pub fn check_archive(self, archive: &dyn ObjectStore) -> Result<(), StorageError> {
        check_archive_marker(archive, self.lineage)?;
        Heads { archive, lineage: self.lineage }.check_progress(self.head_number)
    }
}

/// Fails for an outdated copy of an archive that has no head yet, because a release up to 0.4.0 wrote it.
/// Lists all history objects.
pub fn check_recorded_objects(
    archive: &dyn ObjectStore,
    lineage: Lineage,
    state: &ArchiveState,
) -> Result<(), StorageError> {
    for (index, shard) in state.shards.iter().enumerate() {
        let id =
            HistoryObjectId { lineage, shard: ShardId(index as u16), first_block: BlockNumber(1) };
        let inherited_block = state.inherited.last().map(|it| it.last_blocks[index]);
        let block = shard.recorded.object_block;
        if block > inherited_block.unwrap_or_default() && !has_block(archive, id, block)? {
            let message = format!(
                "the archive is an outdated copy, or has lost the object with block {block}; mount \
                 the current archive or copy its newer objects, or else run `mergeledger backup \
                 recreate`"
            );
            return Err(create_error(id.format_directory("history"), io::Error::other(message)));
        }
    }
    Ok(())
}

/// Returns whether the shard of `id` has an object, a replacement or a loss declaration with `block`.
fn has_block(
    archive: &dyn ObjectStore,
    id: HistoryObjectId,
    block: BlockNumber,
) -> Result<bool, StorageError> {
    let repairs = RepairListing::read(archive, id)?;
    let kinds = [RepairKind::Replacement, RepairKind::LossDeclaration];
    if kinds.into_iter().flat_map(|it| repairs.iter_ranges(it)).any(|it| it.contains_block(block)) {
        return Ok(true);
    }
    let first_blocks = id.list_first_blocks(archive)?.into_iter();
    let Some(first_block) = first_blocks.filter(|&it| it <= block).max() else { return Ok(false) };
    match HistoryObject::read_header(archive, HistoryObjectId { first_block, ..id }) {
        Err(error) if error.is_object_loss() => Ok(false),
        result => Ok(result?.last_block >= block),
    }
}

fn create_marker(archive: &dyn ObjectStore, name: String) -> Result<(), StorageError> {
    match archive.create_object(&name, Bytes::from_static(CONTENT)) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.map_err(|error| create_error(name, error)),
    }
}

fn has_marker(archive: &dyn ObjectStore, name: String) -> Result<bool, StorageError> {
    match archive.read_object(&name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true).map_err(|error| create_error(name, error)),
    }
}

fn format_name(lineage: Lineage) -> String {
    format!("{lineage}/archive-marker")
}

fn create_error(object_name: String, error: io::Error) -> StorageError {
    StorageError::Archive { object_name, failure: ArchiveFailure::Unavailable(error) }
}
