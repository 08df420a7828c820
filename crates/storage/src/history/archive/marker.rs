//! Objects that distinguish a ledger's archive from other locations. Only their existence matters.
//!
//! The *marker* is absent from an empty mount point and from another bucket. It is created before the
//! sequencer has the first vote, and never afterwards. Every later write, vote and deletion requires it.
//!
//! An outdated copy has that marker, but lacks the newest *progress marker*. One exists for each block
//! with which an object ends, before any replica votes for that object. Each range of blocks that has
//! one also has a *range marker*. Release 0.3.0 knows only those, and they bound the size of a listing.

use std::io;

use bytes::Bytes;
use mergeledger_protocol::archive::ArchiveState;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{BlockNumber, Lineage};

use crate::{ArchiveFailure, ObjectStore, StorageError};

const CONTENT: &[u8] = b"mergeledger extends this archive only while this object exists.\n";
/// About one upload interval, at the default block interval.
const PROGRESS_RANGE_BLOCK_COUNT: u64 = 64;
/// The progress markers of this many blocks share a directory. It is a multiple of a range.
const PROGRESS_DIRECTORY_BLOCK_COUNT: u64 = PROGRESS_RANGE_BLOCK_COUNT * 1024;

/// Makes `archive` the archive of `lineage`. Only an operator may do so after the first vote.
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

/// States that `archive` is the ledger's archive as of `block`.
pub fn create_progress_marker(
    archive: &dyn ObjectStore,
    lineage: Lineage,
    block: BlockNumber,
) -> Result<(), StorageError> {
    create_marker(archive, format_range_name(lineage, block))?;
    create_marker(archive, format_progress_name(lineage, block))
}

/// What the sequencer's state implies for the markers.
#[derive(Clone, Copy)]
pub struct ExpectedMarkers {
    pub lineage: Lineage,
    /// The last block of a recorded object, or 0.
    pub recorded_block: BlockNumber,
    /// The block of a progress marker that exists. It is `None` until a position is recorded under
    /// rules version 4, because earlier releases write only range markers, or none.
    pub progress_block: Option<BlockNumber>,
}

impl ExpectedMarkers {
    pub fn new(lineage: Lineage, state: &ArchiveState, config: &ClusterConfig) -> Self {
        let recorded_block = state.find_last_object_block();
        let progress_block = (config.rules.iter())
            .find(|rules| rules.version >= RulesVersion::PROTOCOL_4)
            .filter(|rules| state.find_last_recorded_block() >= Some(rules.first_block))
            .map(|rules| rules.first_block.max(recorded_block));
        Self { lineage, recorded_block, progress_block }
    }

    /// Like [`check_archive_marker`], but also fails for an outdated copy.
    pub fn check_archive(self, archive: &dyn ObjectStore) -> Result<(), StorageError> {
        let Self { lineage, recorded_block, progress_block } = self;
        check_archive_marker(archive, lineage)?;
        let (name, min_block) = match progress_block {
            Some(block) => (format_progress_name(lineage, block), block),
            None => (format_range_name(lineage, recorded_block), get_range_start(recorded_block)),
        };
        if has_marker(archive, name.clone())? {
            return Ok(());
        }
        let found_block = find_last_progress_block(archive, lineage)
            .map_err(|error| create_error(name.clone(), error))?;
        let finding = match found_block {
            Some(block) if block >= min_block => return Ok(()),
            Some(block) => format!("ends near block {block}"),
            // An archive of release 0.2.0 has none.
            None if progress_block.is_none() => return Ok(()),
            None => "has no progress marker".to_owned(),
        };
        let message = format!(
            "the archive is an outdated copy, which {finding}; mount the current archive or copy \
             its newer objects, or else run `mergeledger backup recreate`"
        );
        Err(create_error(name, io::Error::other(message)))
    }

    /// Like [`create_progress_marker`], but never makes an outdated copy pass the check.
    pub fn mark_progress(
        self,
        archive: &dyn ObjectStore,
        block: BlockNumber,
    ) -> Result<(), StorageError> {
        // The first marker must not precede an object that is inherited, or that has no marker.
        let block = block.max(self.recorded_block);
        if has_marker(archive, format_progress_name(self.lineage, block))? {
            return Ok(());
        }
        self.check_archive(archive)?;
        create_progress_marker(archive, self.lineage, block)
    }
}

fn find_last_progress_block(
    archive: &dyn ObjectStore,
    lineage: Lineage,
) -> io::Result<Option<BlockNumber>> {
    let find_last_block = |directory: String| {
        let names = archive.list_object_names(&directory)?;
        io::Result::Ok(names.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).max())
    };
    let Some(range_start) = find_last_block(format_range_directory(lineage))? else {
        return Ok(None);
    };
    Ok(find_last_block(format_progress_directory(lineage, range_start))?.max(Some(range_start)))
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

fn format_range_directory(lineage: Lineage) -> String {
    format!("{lineage}/progress")
}

fn format_range_name(lineage: Lineage, block: BlockNumber) -> String {
    format!("{}/{:012}", format_range_directory(lineage), get_range_start(block))
}

fn get_range_start(block: BlockNumber) -> BlockNumber {
    BlockNumber(block.0 - block.0 % PROGRESS_RANGE_BLOCK_COUNT)
}

fn format_progress_directory(lineage: Lineage, block: BlockNumber) -> String {
    let first_block = block.0 - block.0 % PROGRESS_DIRECTORY_BLOCK_COUNT;
    format!("{lineage}/progress-blocks/{first_block:012}")
}

fn format_progress_name(lineage: Lineage, block: BlockNumber) -> String {
    format!("{}/{block:012}", format_progress_directory(lineage, block))
}

fn create_error(object_name: String, error: io::Error) -> StorageError {
    StorageError::Archive { object_name, failure: ArchiveFailure::Unavailable(error) }
}
