//! Reads everything that a restore would, and computes its accounts, without a cluster.

use std::sync::atomic::{AtomicU64, Ordering};

use mergeledger_archive::Archive;
use mergeledger_executor::{HashSeed, ReplayError};
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_storage::{ChainCursor, Heads, HistoryObjectId};
use mergeledger_types::{BlockNumber, Lineage};
use serde::Serialize;

use crate::catalog::list_lineages;
use crate::history::ShardHistory;
use crate::objects::{BackupObjects, CorruptObject};
use crate::parallel::map_in_parallel;
use crate::plan::{Plan, RestoreTarget};
use crate::repairs::{describe_needed_loss, find_needed_loss, request_object_audit};
use crate::restore::replay_outcomes;
use crate::source::{Failure, RestoreSource};
use crate::supply::check_supply;

/// Each thread holds one object in memory.
const THREAD_COUNT: usize = 8;

#[derive(Serialize)]
pub struct Verification {
    pub lineage: Lineage,
    /// The block of the target, which by default is the last one that the tails complete.
    pub target_block: BlockNumber,
    /// The last block that a restore reaches.
    pub block: BlockNumber,
    /// Empty if `block` is the target's.
    pub errors: Vec<String>,
    /// The missing, corrupt or conflicting objects without which the default target would be later.
    pub tail_errors: Vec<String>,
    pub declared_losses: Vec<ShardBlocks>,
    #[serde(skip)]
    unreadable_objects: Vec<HistoryObjectId>,
}

impl Verification {
    /// Adds an error if the default target precedes `reported_block`, and no other error explains that.
    pub fn require_reported_block(&mut self, lineage: Lineage, reported_block: BlockNumber) {
        if self.block < reported_block && self.errors.is_empty() && self.tail_errors.is_empty() {
            self.tail_errors.push(format!(
                "block {reported_block} was reported as restorable for lineage {lineage}, but the \
                 archive lacks a tail or a restore point after block {}; it may be an incomplete \
                 or outdated copy",
                self.block
            ));
        }
    }
}

/// `report_progress` gets the number of blocks that were read, and that of all, over all shards.
pub fn verify_backup(
    target: &RestoreTarget,
    report_progress: impl Fn(u64, u64) + Sync,
) -> anyhow::Result<Verification> {
    // A running ledger raises its block, so that is read before the objects.
    let reported_blocks = find_reported_blocks(target)?;
    let sources = RestoreSource::list_candidates(target)?;
    let mut verification = sources[0].verify_objects(&report_progress)?;
    for source in &sources[1..] {
        if source.block > verification.block {
            let other = source.verify_objects(&report_progress)?;
            verification.unreadable_objects.extend(other.unreadable_objects);
            if other.block > verification.block {
                (verification.block, verification.declared_losses) =
                    (other.block, other.declared_losses);
            }
        }
    }
    for &id in &verification.unreadable_objects {
        request_object_audit(&sources[0].archive, id);
    }
    if verification.block == verification.target_block {
        verification.errors.clear();
    }
    for (lineage, reported_block) in reported_blocks {
        verification.require_reported_block(lineage, reported_block);
    }
    Ok(verification)
}

/// Returns the highest block on record as restorable for each lineage that `target` may mean, or none
/// if it has a block. A lineage without restore points counts too: it may have replaced the verified one.
fn find_reported_blocks(target: &RestoreTarget) -> anyhow::Result<Vec<(Lineage, BlockNumber)>> {
    let archive = &Archive::open(&target.url)?;
    let lineages = match (target.block, target.lineage) {
        (Some(_), _) => Vec::new(),
        (None, Some(lineage)) => vec![lineage],
        (None, None) => list_lineages(archive)?,
    };
    let find_block = |lineage| {
        // Release 0.5.0 has recorded only this block. A sealed ledger's last block does not exceed it.
        let head = Heads { archive, lineage }.find_newest_intact_head()?;
        let audited_block = head.and_then(|head| head.ledger).map(|it| it.archive.audited_block);
        let reported_block = BackupObjects { archive, id: lineage }.list_reported_blocks()?.pop();
        Ok((lineage, reported_block.max(audited_block).unwrap_or_default()))
    };
    lineages.into_iter().map(find_block).collect()
}

impl RestoreSource {
    /// Only reads the archive. `report_progress` is that of [`verify_backup`].
    pub(crate) fn verify_objects(
        &self,
        report_progress: impl Fn(u64, u64) + Sync,
    ) -> anyhow::Result<Verification> {
        let (Self { archive, point, losses, .. }, target_block) = (self, self.block);
        let (shards, read_count) =
            (Vec::from_iter(point.get_shard_count().iter_shards()), AtomicU64::new(0));
        let add_progress = |count| {
            let total_count = target_block.0 * shards.len() as u64;
            report_progress(read_count.fetch_add(count, Ordering::Relaxed) + count, total_count);
        };
        let failures = map_in_parallel(&shards, THREAD_COUNT, |&shard| {
            let history = ShardHistory::open(archive, point, losses, shard)?;
            let failure = find_unreadable_block(&history, target_block, add_progress)?;
            Ok(failure.map(|failure| (history.walker.get_object_id(failure.0), failure)))
        })?;
        let (unreadable_objects, mut failures) = failures.into_iter().flatten().unzip();
        let block = self.find_restorable_block(&mut failures, |block| {
            let plan = Plan::new(archive, point, losses.clone(), block)?;
            let mut failures = find_checkpoint_failures(archive, &plan, block)?;
            if failures.is_empty() {
                failures.extend(find_replay_failure(archive, plan, block)?);
            }
            Ok(failures)
        })?;
        let (errors, declared_losses) =
            (failures.into_iter().map(|it| it.1).collect(), losses.clone());
        Ok(Verification {
            lineage: point.lineage,
            target_block,
            block,
            errors,
            tail_errors: self.tail_errors.clone(),
            declared_losses,
            unreadable_objects,
        })
    }
}

/// Computes all accounts at `block`, as the nodes of a restore do.
fn find_replay_failure(
    archive: &Archive,
    mut plan: Plan,
    block: BlockNumber,
) -> anyhow::Result<Option<Failure>> {
    let (shard_count, seed) = (plan.point.get_shard_count(), HashSeed(rand::random()));
    let shards = Vec::from_iter(shard_count.iter_shards());
    loop {
        let targets = (&shards[..], shard_count);
        let result = replay_outcomes(archive, &plan, block, targets, seed, |_| ());
        let replay_error = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
        if let Some(error @ &ReplayError::UnorderedUpdates { block, .. }) = replay_error {
            return Ok(Some((block, error.to_string())));
        }
        let replay = result?;
        let supply_differences = replay.compute_supply_differences();
        replay.into_checkpoints(block, 0).try_for_each(|result| result.map(drop))?;
        let Err(error) = check_supply(supply_differences) else { return Ok(None) };
        plan.supply = plan.supply.choose_next_plan(error, &plan.losses, false)?;
    }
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
    let mut checkpoints = Vec::from_iter(shards.zip(plan.list_checkpoint_blocks()));
    checkpoints.retain(|(_, block)| block.0 > 0);
    let failures = map_in_parallel(&checkpoints, THREAD_COUNT, |&(shard, block)| {
        match plan.read_checkpoint(archive, shard) {
            Err(error) if error.is::<CorruptObject>() => Ok(Some((block, error.to_string()))),
            result => result.map(|_| None),
        }
    })?;
    Ok(failures.into_iter().flatten().collect())
}
