//! The shards whose replica on this node has disagreed with a sibling, and that no majority has
//! confirmed since. Such a replica answers no client, also after a restart.

use std::collections::BTreeMap;

use mergeledger_protocol::{decode, encode};
use mergeledger_storage::{Disk, StorageError, read_atomic_file, write_atomic_file};
use mergeledger_types::{BlockNumber, ShardId};

const FILE_NAME: &str = "disputes";

pub(crate) struct Disputes {
    /// A dispute ends when a majority has the replica's digest of this block or a later one.
    blocks: BTreeMap<ShardId, BlockNumber>,
    is_stored: bool,
}

impl Disputes {
    /// If the file is corrupt, each of `stored_shards` is disputed at `stored_block`.
    pub fn open(
        disk: &dyn Disk,
        stored_shards: impl Iterator<Item = ShardId>,
        stored_block: BlockNumber,
    ) -> Result<Self, StorageError> {
        let blocks = match read_atomic_file(disk, FILE_NAME) {
            Ok(bytes) => bytes.map_or(Some(BTreeMap::new()), |bytes| decode(&bytes).ok()),
            Err(StorageError::Corrupt { .. }) => None,
            Err(error) => return Err(error),
        };
        let dispute_all = || stored_shards.map(|shard| (shard, stored_block)).collect();
        Ok(Self { is_stored: blocks.is_some(), blocks: blocks.unwrap_or_else(dispute_all) })
    }

    pub fn contains_shard(&self, shard: ShardId) -> bool {
        self.blocks.contains_key(&shard)
    }

    pub fn insert_dispute(&mut self, shard: ShardId, block: BlockNumber) {
        if self.blocks.get(&shard).is_none_or(|&known_block| known_block < block) {
            self.blocks.insert(shard, block);
            self.is_stored = false;
        }
    }

    pub fn confirm_block(&mut self, shard: ShardId, block: BlockNumber) {
        if self.blocks.get(&shard).is_some_and(|&disputed_block| disputed_block <= block) {
            self.blocks.remove(&shard);
            self.is_stored = false;
        }
    }

    /// Blocks while it writes, which only a divergence causes. On a full disk, the next call retries.
    pub fn store_changes(&mut self, disk: &dyn Disk) -> Result<(), StorageError> {
        if !self.is_stored {
            match write_atomic_file(disk, FILE_NAME, &encode(&self.blocks)) {
                Ok(()) => self.is_stored = true,
                Err(StorageError::NoSpace) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
