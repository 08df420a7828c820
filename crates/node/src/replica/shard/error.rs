//! Why a task on a shard failed. `events` decides what the replica does about each.

use mergeledger_protocol::DecodeError;
use mergeledger_storage::{LogLocation, StorageError};
use mergeledger_types::BlockNumber;

use crate::log::PayloadError;

#[derive(Debug)]
pub(crate) enum ShardError {
    Storage(StorageError),
    LostRecord(LogLocation),
    /// The effects of this block do not continue the ledger's digest.
    RejectedEffects(BlockNumber),
    /// The replica differs from the committed chain at or before this block.
    Diverged(BlockNumber),
    Malformed(DecodeError),
}

impl From<PayloadError> for ShardError {
    fn from(error: PayloadError) -> Self {
        match error {
            PayloadError::Lost(location) => Self::LostRecord(location),
            PayloadError::Storage(error) => Self::Storage(error),
        }
    }
}

impl From<StorageError> for ShardError {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

impl From<DecodeError> for ShardError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}
