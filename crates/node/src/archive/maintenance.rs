//! The steps of the archive's maintenance lane, and the choice among those for local history.

use mergeledger_storage::{
    ChainPosition, DeletionTask, LinkCheck, RecordedChain, ShardStore, StorageError,
};
use mergeledger_types::{BlockNumber, ShardId};

use super::schedule::is_archive_behind;
use crate::context::Context;
use crate::replica::Replica;

/// A step of a handover ends with the link that reaches either limit.
const MAX_HANDOVER_LINK_COUNT: usize = 16;
const MAX_HANDOVER_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckReason {
    Repair,
    Handover,
}

#[derive(Clone, Copy)]
pub(super) enum MaintenanceStep {
    CheckLink(CheckReason, RecordedChain, ChainPosition),
    RepairCatalog { has_siblings: bool },
    ExtendIndex,
    DeleteSegment { task: DeletionTask, excess_bytes: u64 },
    UpdateIdFilters { time_micros: u64 },
}

pub(crate) enum StepResult {
    Completed,
    /// Each check has the block at which it started.
    CheckedLinks(CheckReason, Vec<(BlockNumber, LinkCheck)>),
    DeletedBytes(u64),
    UpdatedIdFilters {
        has_more_work: bool,
    },
}

/// Checks the link at `position`, and the following ones while `store` holds their first blocks. With
/// one small object per step, a move would wait for the lane once per object.
fn check_held_links(
    store: &ShardStore,
    chain: RecordedChain,
    mut position: ChainPosition,
) -> Result<Vec<(BlockNumber, LinkCheck)>, StorageError> {
    store.check_archive_markers(chain)?;
    let (mut checks, mut verified_bytes) = (Vec::new(), 0);
    loop {
        let check = match store.check_archive_link(chain, position) {
            // The next step starts with this link, and reports its error.
            Err(_) if !checks.is_empty() => return Ok(checks),
            result => result?,
        };
        let block = std::mem::replace(&mut position, check.next_cursor.into()).block;
        verified_bytes += check.verified_bytes;
        checks.push((block, check));
        if checks.len() == MAX_HANDOVER_LINK_COUNT
            || verified_bytes >= MAX_HANDOVER_BYTES
            || position.block > chain.end.object_block
            || store.find_next_held_block(position.block) != Some(position.block)
        {
            return Ok(checks);
        }
    }
}

/// A paced deletion is slow, so it runs alone, and only if no other step is due.
pub(super) fn remove_postponed_steps<T>(steps: &mut Vec<(MaintenanceStep, T)>) {
    let paced_steps = steps.extract_if(.., |(step, _)| step.find_paced_excess_bytes().is_some());
    let most_urgent_step = paced_steps.max_by_key(|(step, _)| step.find_paced_excess_bytes());
    steps.extend(most_urgent_step.filter(|_| steps.is_empty()));
}

impl MaintenanceStep {
    fn find_paced_excess_bytes(&self) -> Option<u64> {
        let Self::DeleteSegment { task, excess_bytes } = self else { return None };
        task.is_paced.then_some(*excess_bytes)
    }

    pub fn run_step(self, store: &ShardStore) -> Result<StepResult, StorageError> {
        Ok(match self {
            Self::CheckLink(CheckReason::Repair, chain, position) => {
                let check = store.check_archive_link(chain, position)?;
                StepResult::CheckedLinks(CheckReason::Repair, vec![(position.block, check)])
            }
            Self::CheckLink(CheckReason::Handover, chain, position) => {
                let checks = check_held_links(store, chain, position)?;
                StepResult::CheckedLinks(CheckReason::Handover, checks)
            }
            Self::RepairCatalog { has_siblings } => {
                store.repair_catalog(has_siblings).map(|()| StepResult::Completed)?
            }
            Self::ExtendIndex => store.index_archived_blocks().map(|()| StepResult::Completed)?,
            Self::DeleteSegment { task, .. } => {
                store.check_archive_markers(task.chain)?;
                StepResult::DeletedBytes(store.delete_oldest_segment(&task)?)
            }
            Self::UpdateIdFilters { time_micros } => StepResult::UpdatedIdFilters {
                has_more_work: store.update_id_filters(time_micros)?,
            },
        })
    }
}

/// `byte_limit` is the replica's share of the node's local history, if that is limited.
pub(super) fn choose_local_step(
    chain: RecordedChain,
    replica: &mut Replica,
    byte_limit: Option<u64>,
    context: &Context,
) -> Option<MaintenanceStep> {
    let store = replica.get_store()?;
    if !store.is_index_complete() {
        return Some(MaintenanceStep::ExtendIndex);
    }
    // Within the reserve the node takes no payments, so it frees all that it can, at any cost.
    let is_disk_full = context.is_within_disk_reserve();
    let byte_limit = byte_limit.map(|limit| if is_disk_full { 0 } else { limit })?;
    let excess_bytes = store.get_block_bytes().checked_sub(byte_limit + 1)?;
    let task = context.feed.create_deletion_task(chain)?;
    if store.is_deletion_due(&task) {
        // Reads at full speed would displace the uploads of an archive that is catching up.
        let is_paced = !is_disk_full
            && (is_near_limit(excess_bytes, byte_limit) || is_archive_behind(chain.end, context));
        let task = DeletionTask { is_paced, ..task };
        return Some(MaintenanceStep::DeleteSegment { task, excess_bytes });
    }
    // The blocks are then too close to the checkpoint, or within it. A new one costs less than it frees.
    let max_block = replica.get_finished_block().saturating_sub(task.retained_block_count);
    let max_block = max_block.min(chain.end.object_block).min(task.audited_block);
    let last_block = store.find_oldest_segment_end(max_block)?;
    let checkpoint_block = replica.get_replaceable_checkpoint_block()?;
    if (is_disk_full || excess_bytes >= replica.estimate_checkpoint_state_bytes())
        && (checkpoint_block < last_block + task.retained_block_count || !store.has_segment())
    {
        store.request_flush(last_block);
        replica.request_checkpoint();
    }
    None
}

/// If paced deletions are too slow, history settles at this bound, whatever its value.
fn is_near_limit(excess_bytes: u64, byte_limit: u64) -> bool {
    excess_bytes <= byte_limit / 16
}

/// With three rows, it is the replica that normally neither wrote nor verified the objects.
pub(super) fn is_scrubbing_replica(shard: ShardId, context: &Context) -> bool {
    let replicas = &context.feed.config.get_placement(shard).replicas;
    replicas[(shard.to_index() + 2) % replicas.len()] == context.node
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletions_are_not_paced_a_tenth_above_the_limit() {
        let byte_limit = 2048 << 20;
        assert!(is_near_limit(64 << 20, byte_limit));
        assert!(!is_near_limit(byte_limit / 10, byte_limit));
    }
}
