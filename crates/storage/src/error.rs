//! The failures of storage, classified by what the caller must do next.

use std::{fmt, io};

use mergeledger_protocol::{DecodeError, client::LostBlocks};
use mergeledger_types::{BlockNumber, ShardId};
use rustix::io::Errno;

use crate::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Nothing was lost, and the call can be retried.
    #[error("the disk is full")]
    NoSpace,
    /// The data must be copied from another replica.
    #[error("file {file_name} is corrupt: {reason}")]
    Corrupt {
        file_name: String,
        reason: String,
        /// The device refused the read, so the content may be intact.
        is_read_error: bool,
    },
    #[error(
        "file {file_name} has format version {version}, but this build supports only versions up \
         to {FORMAT_VERSION}; upgrade mergeledger"
    )]
    NewerFormat { file_name: String, version: u32 },
    #[error(
        "release 0.4.0 has locked this ledger for `backup replay`, which this release lacks; start \
         all nodes with 0.4.0, finish `backup replay`, and upgrade once `status` is healthy and \
         has no line `Locked`"
    )]
    UnfinishedReplay,
    /// The node must stop, because its duplicate check would miss IDs.
    #[error(
        "the history files of shard {shard} differ from its checkpoint or log in block {block}, so \
         the data directory mixes files of separately run copies; move it away, and start the node \
         on an empty one"
    )]
    ForeignHistory { shard: ShardId, block: BlockNumber },
    /// The node must stop, because either file can be the one that hides IDs.
    #[error(
        "file {run_name} has IDs that {segment_name} lacks, so one of them is truncated or of a \
         separately run copy; move the data directory away, and start the node on an empty one, or \
         restore a backup if the ledger has one row"
    )]
    MismatchedIndex { run_name: String, segment_name: String },
    /// The writer and this build disagree on the format, so the node must stop.
    #[error(
        "the record at offset {offset} of file {file_name} passes its checksum but does not \
         decode: {error}"
    )]
    MalformedRecord { file_name: String, offset: u64, error: DecodeError },
    /// The state of the disk is unknown, so the node must stop.
    #[error("disk I/O failed: {0}")]
    Io(#[source] io::Error),
    /// Only the call that needed the object fails, and it can be retried.
    #[error("archive object {object_name} {failure}")]
    Archive { object_name: String, failure: ArchiveFailure },
    /// The lookup can be retried once the index has been built from the archive.
    #[error("the index lacks the archived blocks from {first_block} on")]
    IncompleteIndex { first_block: BlockNumber },
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveFailure {
    #[error("is missing")]
    Missing,
    #[error("is corrupt: {0}")]
    Corrupt(String),
    #[error("has format version {0}, but this build supports only versions up to {FORMAT_VERSION}")]
    NewerFormat(u32),
    #[error("is unavailable: {0}")]
    Unavailable(io::Error),
    #[error("{cause}, and this replica lacks the blocks through {last_block} to repair it")]
    Lost { last_block: BlockNumber, cause: String },
    /// Only of a lookup.
    #[error("is unreadable: {0}")]
    DeclaredLost(LostBlocks),
}

impl From<io::Error> for ArchiveFailure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Missing,
            io::ErrorKind::UnexpectedEof => Self::Corrupt("it is truncated".into()),
            io::ErrorKind::InvalidData => Self::Corrupt(error.to_string()),
            _ => Self::Unavailable(error),
        }
    }
}

impl StorageError {
    /// Returns whether only the data that the call needed is affected, so that the node can go on.
    pub fn is_read_failure(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Archive { .. } | Self::IncompleteIndex { .. })
    }

    /// Returns whether the archive answered, and the object is missing or corrupt.
    pub fn is_object_loss(&self) -> bool {
        use ArchiveFailure::{Corrupt, DeclaredLost, Lost, Missing};
        matches!(
            self,
            Self::Archive { failure: Missing | Corrupt(_) | Lost { .. } | DeclaredLost(_), .. }
        )
    }

    pub(crate) fn new_corrupt(file_name: &str, reason: impl fmt::Display) -> Self {
        let (file_name, reason) = (file_name.to_owned(), reason.to_string());
        Self::Corrupt { file_name, reason, is_read_error: false }
    }

    /// A missing, truncated or unreadable file is corrupt. Unlike a failed write, a failed read
    /// leaves the state of all other data known.
    pub(crate) fn from_read_error(file_name: &str, error: io::Error) -> Self {
        // Direct I/O reports a medium error as ENODATA, and a failed device checksum as EILSEQ.
        // ext4 and XFS report corrupt metadata as EBADMSG and EUCLEAN.
        const CORRUPTION_ERRORS: &[Errno] = &[
            Errno::IO,
            Errno::NODATA,
            Errno::ILSEQ,
            Errno::BADMSG,
            #[cfg(target_os = "linux")]
            Errno::UCLEAN,
        ];
        if Errno::from_io_error(&error).is_some_and(|it| CORRUPTION_ERRORS.contains(&it)) {
            let (file_name, reason) = (file_name.to_owned(), error.to_string());
            return Self::Corrupt { file_name, reason, is_read_error: true };
        }
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
                Self::new_corrupt(file_name, error)
            }
            _ => error.into(),
        }
    }
}

impl From<io::Error> for StorageError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::NoSpace,
            _ => Self::Io(error),
        }
    }
}

/// Call only after the checksum that covers `version` has been verified, so that corruption is
/// never reported as a newer format.
pub fn check_format_version(file_name: &str, version: u32) -> Result<(), StorageError> {
    if version > FORMAT_VERSION {
        return Err(StorageError::NewerFormat { file_name: file_name.to_owned(), version });
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn read_error_of_a_bad_sector_or_of_corrupt_metadata_is_corruption() {
        let classify_error = |errno: Errno| StorageError::from_read_error("file", errno.into());
        for errno in [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN] {
            assert!(matches!(classify_error(errno), StorageError::Corrupt { .. }), "{errno}");
        }
        assert!(matches!(classify_error(Errno::MFILE), StorageError::Io(_)));
    }
}
