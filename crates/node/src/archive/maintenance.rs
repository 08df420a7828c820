//! Chooses a shard's next step in the archive's maintenance lane: it repairs the catalog, completes
//! the index, or deletes the oldest segment.

use mergeledger_storage::{DeletionTask, ShardStore, StorageError};
use mergeledger_types::{Lineage, ShardId};

use crate::context::Context;
use crate::replica::Replica;

#[derive(Clone, Copy)]
pub(super) enum MaintenanceStep {
    RepairCatalog { has_siblings: bool },
    ExtendIndex,
    DeleteSegment(DeletionTask),
}

impl MaintenanceStep {
    /// Returns the size of the deleted history.
    pub fn run_step(self, store: &ShardStore) -> Result<u64, StorageError> {
        match self {
            Self::RepairCatalog { has_siblings } => store.repair_catalog(has_siblings).map(|()| 0),
            Self::ExtendIndex => store.index_archived_blocks().map(|()| 0),
            Self::DeleteSegment(task) => store.delete_oldest_segment(&task),
        }
    }
}

/// `byte_limit` is the replica's share of the node's local history, if that is limited.
pub(super) fn choose_step(
    lineage: Lineage,
    (shard, replica): (ShardId, &mut Replica),
    byte_limit: Option<u64>,
    context: &Context,
) -> Option<MaintenanceStep> {
    let (store, config) = (replica.get_store()?, &context.feed.config);
    let has_siblings = config.row_count > 1;
    if store.is_catalog_repairable(has_siblings) {
        return Some(MaintenanceStep::RepairCatalog { has_siblings });
    }
    if !store.is_index_complete() {
        return Some(MaintenanceStep::ExtendIndex);
    }
    let excess_bytes = store.get_segment_bytes().checked_sub(byte_limit? + 1)?;
    let task = DeletionTask {
        lineage,
        recorded: context.feed.archive.get_position(shard),
        retained_block_count: config.get_id_window(),
        verifies_content: is_scrubbing_replica(shard, context),
    };
    if store.is_deletion_due(&task) {
        return Some(MaintenanceStep::DeleteSegment(task));
    }
    // Only the checkpoint's age can prevent the deletion then. A new one costs less than it frees.
    let next_block = store.find_archived_segment_end(task.recorded)? + task.retained_block_count;
    if excess_bytes >= replica.get_checkpoint_bytes()
        && replica.get_replaceable_checkpoint_block()? < next_block
        && next_block <= replica.get_finished_block()
    {
        replica.request_checkpoint();
    }
    None
}

/// One replica of each shard reads whole objects, in the scrub and before it deletes their blocks.
/// With three rows, it is the one that normally neither wrote nor verified them.
pub(super) fn is_scrubbing_replica(shard: ShardId, context: &Context) -> bool {
    let replicas = &context.feed.config.get_placement(shard).replicas;
    replicas[(shard.to_index() + 2) % replicas.len()] == context.node
}
