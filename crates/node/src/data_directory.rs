//! Opens what a node has stored, and checks that it belongs to the cluster that the node reaches.

use std::sync::Arc;

use mergeledger_sequencer::FeedUpdate;
use mergeledger_storage::{Disk, ObjectStore, Store};
use mergeledger_types::MonotonicTime;

use crate::actor_migration::ActorMigration;
use crate::archive::Archiver;
use crate::backup::Restore;
use crate::identity::Identity;
use crate::log::{LogWriter, ShardLog};
use crate::replica_set::ReplicaSet;
use crate::scrub::Scrub;
use crate::{NodeError, NodeLimits};

/// The roles with durable state, except the sequencer.
pub(crate) struct DataDirectory {
    pub log: LogWriter,
    pub store: Store,
    pub replicas: ReplicaSet,
    pub archiver: Archiver,
    pub restore: Restore,
    pub actor_migration: ActorMigration,
}

impl DataDirectory {
    /// Blocks while it scans the log.
    pub fn open(
        identity: Identity,
        disk: &Arc<dyn Disk>,
        archive: Option<Arc<dyn ObjectStore>>,
        limits: &NodeLimits,
        now: MonotonicTime,
    ) -> Result<Self, NodeError> {
        let actor_migration = identity.claim_disk(disk.as_ref())?;
        let (log, mut shard_logs) = LogWriter::open(Arc::clone(disk), limits)?;
        let store = Store::new(Arc::clone(disk), limits.history).with_archive(archive.clone());
        let archiver = Archiver::open(archive, Arc::clone(disk))?;
        store.check_format_versions()?;
        for shard in store.list_shards()? {
            shard_logs.entry(shard).or_default();
        }
        let logged_blocks = shard_logs.values().filter_map(ShardLog::find_last_block);
        let stored_block = logged_blocks.fold(store.find_last_checkpoint_block()?, Ord::max);
        let restore = Restore::open(Arc::clone(disk), stored_block)?;
        let scrub = Scrub::open(Arc::clone(disk), limits.scrub, now)?;
        let replicas = ReplicaSet::new(shard_logs, scrub);
        Ok(Self { log, store, replicas, archiver, restore, actor_migration })
    }
}

/// Fails if this release or its stored data cannot continue the ledger that sent `update`.
pub(crate) fn check_compatibility(
    update: &FeedUpdate,
    restore: &Restore,
    limits: &NodeLimits,
) -> Result<(), NodeError> {
    let version = update.config.get_rules_version(update.last_block + 1).0;
    let max_version = limits.sequencer.max_rules_version.0;
    if version > max_version {
        return Err(NodeError::NewerRules { version, max_version });
    }
    restore.check_origin(update.config.origin)?;
    let (stored_block, last_block) = (restore.get_stored_block(), update.last_block);
    if stored_block > last_block {
        return Err(NodeError::AheadOfCluster { stored_block, last_block });
    }
    Ok(())
}
