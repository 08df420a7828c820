//! The file that binds a data directory to one node of one cluster.

use mergeledger_protocol::{decode_prefix, encode};
use mergeledger_storage::{
    Disk, FORMAT_VERSION, StorageError, check_format_version, read_atomic_file, write_atomic_file,
};
use mergeledger_types::{BlockNumber, ClusterId, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::actor_migration::{ACTORLESS_FORMAT_VERSION, ActorMigration};

const FILE_NAME: &str = "identity";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster_id: ClusterId,
    pub node: NodeId,
    /// Set once a replica has disagreed with its majority, so that a restart cannot serve its data.
    pub divergence: Option<(ShardId, BlockNumber)>,
}

impl Identity {
    /// Checks that `disk` belongs to this identity, and claims it if it belongs to none.
    pub fn claim_disk(&self, disk: &dyn Disk) -> Result<ActorMigration, NodeError> {
        let (version, stored) = Self::read_file(disk)?;
        let names = disk.list_files(FILE_NAME).map_err(StorageError::from)?;
        let has_file = names.iter().any(|name| name == FILE_NAME);
        match stored {
            Some(Self { cluster_id, node, .. })
                if (cluster_id, node) != (self.cluster_id, self.node) =>
            {
                return Err(NodeError::ForeignDataDirectory { cluster_id, node });
            }
            Some(Self { divergence, .. }) if version == ACTORLESS_FORMAT_VERSION => {
                ActorMigration::begin(disk)?;
                // An older release stops at the mark too.
                if divergence.is_none() {
                    self.write_file(disk)?;
                }
            }
            Some(Self { divergence: Some((shard, block)), .. }) => {
                return Err(NodeError::Diverged { shard, block });
            }
            Some(_) if version == FORMAT_VERSION => {}
            // A corrupt file may have been of `ACTORLESS_FORMAT_VERSION`.
            None if has_file => {
                ActorMigration::begin(disk)?;
                self.write_file(disk)?;
            }
            // An older release reads this file first, and so stops before it meets a newer one.
            Some(_) | None => self.write_file(disk)?,
        }
        Ok(ActorMigration::open(disk, stored.and_then(|it| it.divergence))?)
    }

    /// Returns the file's format version, and its content unless it is missing or corrupt.
    pub fn read_file(disk: &dyn Disk) -> Result<(u32, Option<Self>), NodeError> {
        let bytes = match read_atomic_file(disk, FILE_NAME) {
            Ok(bytes) => bytes.unwrap_or_default(),
            // The error may be transient, and the file may have a mark, or another owner or format.
            Err(StorageError::Corrupt { is_read_error: true, reason, .. }) => {
                return Err(NodeError::UnreadableIdentity { reason });
            }
            Err(StorageError::Corrupt { .. }) => Vec::new(),
            Err(error) => return Err(error.into()),
        };
        let mut input = bytes.as_slice();
        let version = decode_prefix(&mut input).unwrap_or_default();
        check_format_version(FILE_NAME, version)?;
        Ok((version, decode_prefix(&mut input).ok()))
    }

    pub fn write_file(&self, disk: &dyn Disk) -> Result<(), StorageError> {
        write_atomic_file(disk, FILE_NAME, &encode(&(FORMAT_VERSION, self)))
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_storage::MemoryDisk;

    use super::*;

    /// heads-2
    #[test]
    fn read_error_changes_no_file_and_keeps_the_migration_and_the_mark() {
        let identity = Identity { cluster_id: ClusterId(7), node: NodeId(1), divergence: None };
        for divergence in [None, Some((ShardId(2), BlockNumber(9)))] {
            let disk = MemoryDisk::new(0);
            let bytes = encode(&(ACTORLESS_FORMAT_VERSION, Identity { divergence, ..identity }));
            write_atomic_file(&disk, FILE_NAME, &bytes).unwrap();
            disk.set_unreadable_offset(FILE_NAME, Some(0));
            let result = identity.claim_disk(&disk);
            assert!(matches!(result, Err(NodeError::UnreadableIdentity { .. })));
            disk.set_unreadable_offset(FILE_NAME, None);
            assert_eq!(disk.list_files("").unwrap(), [FILE_NAME]);
            assert_eq!(read_atomic_file(&disk, FILE_NAME).unwrap(), Some(bytes));
            let migration = identity.claim_disk(&disk).unwrap();
            assert_eq!((migration.is_pending, migration.suspended_mark), (true, divergence));
        }
    }

    /// heads-2
    #[test]
    fn corrupt_file_begins_the_migration_and_a_new_directory_does_not() {
        let identity = Identity { cluster_id: ClusterId(7), node: NodeId(1), divergence: None };
        assert!(!identity.claim_disk(&MemoryDisk::new(0)).unwrap().is_pending);
        let disk = MemoryDisk::new(0);
        let bytes = encode(&(ACTORLESS_FORMAT_VERSION, identity));
        write_atomic_file(&disk, FILE_NAME, &bytes).unwrap();
        disk.corrupt_byte(FILE_NAME, 0);
        for start_index in 0..2 {
            assert!(identity.claim_disk(&disk).unwrap().is_pending, "start_index={start_index}");
        }
    }
}
