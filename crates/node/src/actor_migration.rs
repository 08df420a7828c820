//! Finishes the upgrade of a data directory of disk format 3, whose checkpoints omit the actors of
//! deferred payments. See `journal/bug-history-1-checkpoint-drops-deferred-actors.md`.
//!
//! That omission made correct nodes mark their directories as diverged. So such a mark is *suspended*:
//! the node opens only the marked shard, and removes the mark once that has matched a committed digest.
//! Each check that can mark a directory runs again meanwhile, and its mark is final.

use std::sync::Arc;

use mergeledger_storage::{Disk, StorageError, read_atomic_file, write_atomic_file};
use mergeledger_types::{BlockNumber, ShardId};

use crate::NodeError;
use crate::context::Context;
use crate::identity::Identity;
use crate::replica_set::ReplicaSet;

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
    pub fn can_use_shard(self, shard: ShardId, context: &Context) -> bool {
        self.suspended_mark.is_none_or(|(marked_shard, _)| {
            shard == marked_shard
                && context.feed.config.get_placement(shard).has_holder(context.node)
        })
    }

    /// Returns whether a match at `watermark` would show that a suspended mark is wrong.
    pub fn accepts_watermark(self, watermark: BlockNumber, has_digest: bool) -> bool {
        self.suspended_mark.is_none_or(|(_, block)| has_digest && watermark >= block)
    }

    pub fn handle_tick(
        replicas: &ReplicaSet,
        disk: &Arc<dyn Disk>,
        context: &mut Context,
    ) -> Result<(), NodeError> {
        let migration = context.actor_migration;
        if !migration.is_pending || !context.feed.is_registered() {
            return Ok(());
        }
        if let Some((shard, block)) = migration.suspended_mark {
            if !migration.can_use_shard(shard, context) {
                return Err(NodeError::Diverged { shard, block });
            }
            if replicas.iter().any(|it| it.get_shard_id() == shard && it.has_matched()) {
                let (cluster_id, node) = (context.feed.config.cluster_id, context.node);
                match (Identity { cluster_id, node, divergence: None }).write_file(&**disk) {
                    // The next process matches the shard again.
                    Ok(()) | Err(StorageError::NoSpace) => {}
                    Err(error) => return Err(error.into()),
                }
                tracing::warn!(%shard, %block, "the shard matches the committed digest; removing the divergence mark of release 0.5.0");
                context.actor_migration.suspended_mark = None;
            }
        } else if replicas.iter().all(|replica| replica.has_migrated_actors()) {
            disk.remove_file(FILE_NAME).map_err(StorageError::from)?;
            tracing::info!("the checkpoints and the history of disk format 3 have their actors");
            context.actor_migration.is_pending = false;
        }
        Ok(())
    }
}
