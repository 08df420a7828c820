//! Objects that distinguish a ledger's archive from other locations. Only their existence matters.
//!
//! The *marker* is absent from an empty mount point and from another bucket. It is created before the
//! sequencer records the first position, and never afterwards. Every later write and vote requires it.
//!
//! An outdated copy has that marker, but lacks the newest *progress marker*. One exists for each range
//! of blocks in which an object ends, before any replica votes for that object.

use std::io;

use bytes::Bytes;
use mergeledger_types::{BlockNumber, Lineage};

use crate::{ArchiveFailure, ObjectStore, StorageError};

const CONTENT: &[u8] = b"mergeledger extends this archive only while this object exists.\n";
/// About one upload interval, at the default block interval.
const PROGRESS_RANGE_BLOCK_COUNT: u64 = 64;

/// The sequencer must not have recorded a position of `lineage`.
pub fn create_archive_marker(
    archive: &dyn ObjectStore,
    lineage: Lineage,
) -> Result<(), StorageError> {
    create_marker(archive, format_name(lineage))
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

/// States that `archive` is the ledger's archive as of `block`.
pub fn create_progress_marker(
    archive: &dyn ObjectStore,
    lineage: Lineage,
    block: BlockNumber,
) -> Result<(), StorageError> {
    create_marker(archive, format_progress_name(lineage, block))
}

/// What the sequencer's state implies for the markers.
#[derive(Clone, Copy)]
pub struct ExpectedMarkers {
    pub lineage: Lineage,
    /// The last block of a recorded object, or 0.
    pub recorded_block: BlockNumber,
}

impl ExpectedMarkers {
    /// Like [`check_archive_marker`], but also fails for an outdated copy.
    pub fn check_archive(self, archive: &dyn ObjectStore) -> Result<(), StorageError> {
        let Self { lineage, recorded_block } = self;
        check_archive_marker(archive, lineage)?;
        let name = format_progress_name(lineage, recorded_block);
        if has_marker(archive, name.clone())? {
            return Ok(());
        }
        let names = (archive.list_object_names(&format_progress_directory(lineage)))
            .map_err(|error| create_error(name.clone(), error))?;
        let blocks = names.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok());
        // An archive of release 0.2.0 has none.
        let Some(block) = blocks.max().filter(|&it: &u64| it < get_range_start(recorded_block))
        else {
            return Ok(());
        };
        let message = format!(
            "the archive is an outdated copy, which ends near block {block}; mount the current \
             archive or copy its newer objects, or else run `mergeledger backup recreate`"
        );
        Err(create_error(name, io::Error::other(message)))
    }

    /// Like [`create_progress_marker`], but never makes an outdated copy pass the check.
    pub fn mark_progress(
        self,
        archive: &dyn ObjectStore,
        block: BlockNumber,
    ) -> Result<(), StorageError> {
        if has_marker(archive, format_progress_name(self.lineage, block))? {
            return Ok(());
        }
        self.check_archive(archive)?;
        create_progress_marker(archive, self.lineage, block)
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

fn format_progress_directory(lineage: Lineage) -> String {
    format!("{lineage}/progress")
}

fn format_progress_name(lineage: Lineage, block: BlockNumber) -> String {
    format!("{}/{:012}", format_progress_directory(lineage), get_range_start(block))
}

fn get_range_start(block: BlockNumber) -> u64 {
    block.0 - block.0 % PROGRESS_RANGE_BLOCK_COUNT
}

fn create_error(object_name: String, error: io::Error) -> StorageError {
    StorageError::Archive { object_name, failure: ArchiveFailure::Unavailable(error) }
}
