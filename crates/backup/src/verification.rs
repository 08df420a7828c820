//! Reads everything that a restore would, and computes its accounts, without a cluster.

use std::sync::atomic::{AtomicU64, Ordering};

use mergeledger_archive::Archive;
use mergeledger_executor::HashSeed;
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_storage::ChainCursor;
use mergeledger_types::{BlockNumber, Lineage};
use serde::Serialize;

use crate::history::ShardHistory;
use crate::objects::{BackupObjects, CorruptObject};
use crate::parallel::map_in_parallel;
use crate::plan::{Plan, RestoreTarget, find_restore_point};
use crate::repairs::{
    describe_needed_loss, find_needed_loss, list_repairs, request_object_audit, select_losses,
};
use crate::restore::{check_supply, replay_outcomes};

/// Each thread holds one object in memory.
const THREAD_COUNT: usize = 8;

#[derive(Serialize)]
pub struct Verification {
    pub lineage: Lineage,
    /// The block of the target, which by default is that of the newest restore point.
    pub target_block: BlockNumber,
    /// The last block that a restore reaches.
    pub block: BlockNumber,
    /// Empty if `block` is the target's.
    pub errors: Vec<String>,
    pub declared_losses: Vec<ShardBlocks>,
}

/// `report_progress` gets the number of blocks that were read, and that of all, over all shards.
pub fn verify_backup(
    target: &RestoreTarget,
    report_progress: impl Fn(u64, u64) + Sync,
) -> anyhow::Result<Verification> {
    let (archive, point) = (&Archive::open(&target.url)?, &find_restore_point(target)?);
    let (shard_count, losses) =
        (point.get_shard_count(), select_losses(&list_repairs(archive, point)?));
    let shards = Vec::from_iter(shard_count.iter_shards());
    let (target_block, read_count) = (target.block.unwrap_or(point.get_block()), AtomicU64::new(0));
    let add_progress = |count| {
        let total_count = target_block.0 * shards.len() as u64;
        report_progress(read_count.fetch_add(count, Ordering::Relaxed) + count, total_count);
    };
    let failures = map_in_parallel(&shards, THREAD_COUNT, |&shard| {
        let history = ShardHistory::open(archive, point, &losses, shard)?;
        let failure = find_unreadable_block(&history, target_block, add_progress)?;
        if let Some((block, _)) = failure {
            request_object_audit(archive, history.walker.get_object_id(block));
        }
        Ok(failure)
    })?;
    let mut failures = Vec::from_iter(failures.into_iter().flatten());

    // An earlier block has other checkpoints.
    let (block, plan) = loop {
        failures.sort();
        let block = failures.first().map_or(target_block, |failure| failure.0.saturating_sub(1));
        let plan = Plan::new(archive, point, losses.clone(), block)?;
        let new_failures = find_checkpoint_failures(archive, &plan, block)?;
        if new_failures.is_empty() {
            break (block, plan);
        }
        failures.extend(new_failures);
    };
    let replay = replay_outcomes(
        archive,
        &plan,
        block,
        (&shards, shard_count),
        HashSeed(rand::random()),
        |_| (),
    )?;
    let supply_differences = replay.compute_supply_differences();
    replay
        .finish_replay(point.replay_start_block, block)?
        .try_for_each(|result| result.map(drop))?;
    check_supply(supply_differences)?;
    let errors = failures.into_iter().map(|(_, error)| error).collect();
    Ok(Verification {
        lineage: point.lineage,
        target_block,
        block,
        errors,
        declared_losses: losses,
    })
}

fn find_unreadable_block(
    history: &ShardHistory,
    last_block: BlockNumber,
    add_progress: impl Fn(u64),
) -> anyhow::Result<Option<(BlockNumber, String)>> {
    let mut cursor = ChainCursor::default();
    while cursor.get_next_block() <= history.get_end().object_block.min(last_block) {
        let first_block = cursor.get_next_block();
        let result = history.walker.read_next_object(&mut cursor).and_then(|object| {
            let mut blocks = object
                .into_iter()
                .flat_map(|(id, object)| object.into_blocks(id, first_block..=last_block));
            blocks.try_for_each(|block| block.map(drop))
        });
        match result {
            Err(error) if error.is_object_loss() => {
                return Ok(Some((first_block, error.to_string())));
            }
            result => result?,
        }
        add_progress(cursor.get_next_block().0 - first_block.0);
    }
    Ok(None)
}

/// Returns each failure with the first block that it makes unrestorable.
fn find_checkpoint_failures(
    archive: &Archive,
    plan: &Plan,
    block: BlockNumber,
) -> anyhow::Result<Vec<(BlockNumber, String)>> {
    if let Some(loss) = find_needed_loss(&plan.losses, plan.find_oldest_checkpoint(), block) {
        return Ok(vec![(loss.first_block, describe_needed_loss(loss))]);
    }
    let shards = plan.point.get_shard_count().iter_shards();
    let mut checkpoints = Vec::from_iter(shards.zip(plan.checkpoint_blocks.iter().copied()));
    checkpoints.retain(|(_, block)| block.0 > 0);
    let failures = map_in_parallel(&checkpoints, THREAD_COUNT, |&(shard, block)| {
        match (BackupObjects { archive, id: plan.point.id }).read_checkpoint(shard, block) {
            Err(error) if error.is::<CorruptObject>() => Ok(Some((block, error.to_string()))),
            result => result.map(|_| None),
        }
    })?;
    Ok(failures.into_iter().flatten().collect())
}
