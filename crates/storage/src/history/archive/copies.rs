//! Keeps a second, identical object below `copies/` for the blocks that a replica deletes.
//!
//! Only a repair reads a copy's blocks: it puts the bytes back under the original name.

use bytes::Bytes;

use super::name::{HistoryObjectId, ObjectName};
use super::object::{HistoryObject, UNKNOWN_HASH};
use crate::{ObjectStore, StorageError};

pub(super) struct ObjectCopy {
    pub bytes: Bytes,
    pub object: HistoryObject,
}

impl HistoryObjectId {
    pub(super) fn to_copy_name(self) -> ObjectName {
        ObjectName(format!("{}/{:012}", self.format_directory("copies"), self.first_block))
    }

    /// Returns `None` if the copy is missing or corrupt.
    pub(super) fn read_copy(
        self,
        archive: &dyn ObjectStore,
    ) -> Result<Option<ObjectCopy>, StorageError> {
        let parse_copy = |bytes: Bytes| {
            HistoryObject::parse(self, bytes.clone()).map(|object| ObjectCopy { bytes, object })
        };
        match self.to_copy_name().read_object(archive).and_then(parse_copy) {
            Err(error) if error.is_object_loss() => Ok(None),
            result => result.map(Some),
        }
    }

    /// `hash` is that of a verified link. A replacement gets no copy.
    pub(super) fn needs_copy(
        self,
        archive: &dyn ObjectStore,
        hash: u64,
    ) -> Result<bool, StorageError> {
        Ok(hash != UNKNOWN_HASH && !self.has_copy(archive, hash)?)
    }

    fn has_copy(self, archive: &dyn ObjectStore, hash: u64) -> Result<bool, StorageError> {
        Ok(self.read_copy(archive)?.is_some_and(|copy| copy.object.hash == hash))
    }

    /// Fails unless the original has `hash`, and the copy is intact when it is read back.
    pub(super) fn write_copy(
        self,
        archive: &dyn ObjectStore,
        hash: u64,
    ) -> Result<(), StorageError> {
        let (name, copy_name) = (self.to_name(), self.to_copy_name());
        let bytes = name.read_object(archive)?;
        if HistoryObject::parse(self, bytes.clone())?.hash != hash {
            return Err(name.create_hash_error());
        }
        copy_name.overwrite_object(archive, bytes)?;
        self.has_copy(archive, hash)?.then_some(()).ok_or_else(|| copy_name.create_hash_error())
    }
}
