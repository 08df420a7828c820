//! Advances the [`crate::actor_migration`] of a running node as its replicas recover.

use mergeledger_storage::{Disk, StorageError};

use crate::NodeError;
use crate::context::Context;
use crate::identity::Identity;
use crate::replica_set::ReplicaSet;

pub(crate) fn advance_actor_migration(
    replicas: &ReplicaSet,
    disk: &dyn Disk,
    context: &mut Context,
) -> Result<(), NodeError> {
    let migration = context.actor_migration;
    if !migration.is_pending || !context.feed.is_registered() {
        return Ok(());
    }
    if let Some((shard, block)) = migration.suspended_mark {
        if !migration.can_use_shard(shard, context.node, &context.feed.config) {
            return Err(NodeError::Diverged { shard, block });
        }
        if replicas.iter().any(|it| it.get_shard_id() == shard && it.has_matched()) {
            let (cluster_id, node) = (context.feed.config.cluster_id, context.node);
            match (Identity { cluster_id, node, divergence: None }).write_file(disk) {
                // The next process matches the shard again.
                Ok(()) | Err(StorageError::NoSpace) => {}
                Err(error) => return Err(error.into()),
            }
            tracing::warn!(%shard, %block, "the shard matches the committed digest; removing the divergence mark of release 0.5.0");
            context.actor_migration.suspended_mark = None;
        }
    } else if replicas.iter().all(|replica| replica.has_migrated_actors()) {
        context.actor_migration.finish_migration(disk)?;
        tracing::info!("the checkpoints and the history of disk format 3 have their actors");
    }
    Ok(())
}
