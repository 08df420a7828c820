//! Finishes the upgrade of a data directory of disk format 3, whose checkpoints omit the actors of
//! deferred payments. See `journal/bug-history-1-checkpoint-drops-deferred-actors.md`.
//!
//! That omission made correct nodes mark their directories as diverged. So such a mark is *suspended*:
//! the node opens only the marked shard, and removes the mark once that has matched a committed digest.
//! Each check that can mark a directory runs again meanwhile, and its mark is final.

use mergeledger_executor::MAX_AGE;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_storage::{Disk, StorageError, read_atomic_file, write_atomic_file};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

pub(crate) const ACTORLESS_FORMAT_VERSION: u32 = 3;
/// Exists until every replica has replaced its checkpoint, and has repaired its history.
const FILE_NAME: &str = "actor-migration";

#[derive(Clone, Copy, Default)]
pub(crate) struct ActorMigration {
    pub is_pending: bool,
    pub suspended_mark: Option<(ShardId, BlockNumber)>,
}

impl ActorMigration {
    /// Must precede the upgrade of the identity file.
    pub fn begin(disk: &dyn Disk) -> Result<(), StorageError> {
        write_atomic_file(disk, FILE_NAME, &[])
    }

    pub fn open(
        disk: &dyn Disk,
        suspended_mark: Option<(ShardId, BlockNumber)>,
    ) -> Result<Self, StorageError> {
        let is_pending = match read_atomic_file(disk, FILE_NAME) {
            Err(StorageError::Corrupt { .. }) => true,
            result => result?.is_some(),
        };
        Ok(Self { is_pending, suspended_mark })
    }

    /// Returns whether the node may read, change or delete the files of `shard`.
    pub fn can_use_shard(self, shard: ShardId, node: NodeId, config: &ClusterConfig) -> bool {
        self.suspended_mark.is_none_or(|(marked_shard, _)| {
            shard == marked_shard && config.get_placement(shard).has_holder(node)
        })
    }

    /// Returns whether a match at `watermark` would show that a suspended mark is wrong.
    pub fn accepts_watermark(self, watermark: BlockNumber, has_digest: bool) -> bool {
        self.suspended_mark.is_none_or(|(_, block)| has_digest && watermark >= block)
    }

    /// The source of a snapshot may not have repaired its history yet, so the receiver repairs its copy.
    /// Must precede the request for the first chunk, so that the migration survives any crash.
    pub fn prepare_snapshot(
        &mut self,
        disk: &dyn Disk,
        config: &ClusterConfig,
    ) -> Result<(), StorageError> {
        if !self.is_pending && find_last_actorless_block(config).is_some() {
            Self::begin(disk)?;
            self.is_pending = true;
        }
        Ok(())
    }

    pub fn finish_migration(&mut self, disk: &dyn Disk) -> Result<(), StorageError> {
        disk.remove_file(FILE_NAME)?;
        self.is_pending = false;
        Ok(())
    }
}

/// Returns the last block that can lack an actor, or `None` if release 0.5.0 has never run the ledger.
pub(crate) fn find_last_actorless_block(config: &ClusterConfig) -> Option<BlockNumber> {
    let index = config.rules.iter().position(|rules| rules.version == RulesVersion::WALLET)?;
    let next_rules = config.rules.get(index + 1);
    Some(next_rules.map_or(BlockNumber(u64::MAX), |rules| rules.first_block + u64::from(MAX_AGE)))
}
