//! One node's part of a restore: it copies or inherits its shards' history, and computes their accounts.
//!
//! Outcomes are stored by payment ID and accounts by account ID, so the node reads every shard's
//! outcomes since its checkpoints. It only reads the archive, and needs no other node.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;

use anyhow::Context;
use mergeledger_archive::Archive;
use mergeledger_executor::{HashSeed, Replay, ReplayError, UsageReplay, find_overlapping_shards};
use mergeledger_node::{RestoreJob, write_ledger_checkpoint};
use mergeledger_protocol::extensible;
use mergeledger_storage::{CatalogWriter, ShardStore};
use mergeledger_types::{AssetId, BlockNumber, DecidedBlock, ShardCount, ShardId};

use crate::history::ShardHistory;
use crate::parallel::map_in_parallel;
use crate::plan::Plan;

/// Even one core overlaps downloads, encoding and syncs.
const MIN_THREAD_COUNT: usize = 4;

/// Decoded blocks that wait for the replay.
const PREFETCH_BLOCK_COUNT: usize = 64;

struct NodeRestore<'a> {
    job: &'a RestoreJob,
    plan: &'a Plan,
    archive: &'a Archive,
    /// A step is one block of one shard. Copying history takes about as long as all other work.
    copy_step_count: AtomicU64,
    replay_permille: AtomicU64,
}

/// Returns the node's part of the argument of [`crate::check_supply`].
pub fn restore_shards(job: &RestoreJob, core_count: usize) -> anyhow::Result<Vec<(AssetId, i64)>> {
    let plan: Plan = extensible::decode(&job.plan).context("the restore plan is malformed")?;
    let archive = &Archive::open(&plan.url)?;
    let (copy_step_count, replay_permille) = Default::default();
    let restore = NodeRestore { job, plan: &plan, archive, copy_step_count, replay_permille };
    tracing::info!(url = %plan.url, block = %job.origin.restored_block, "restoring a backup");

    let (replay, stores) = std::thread::scope(|scope| {
        let replay = scope.spawn(|| restore.replay_outcomes());
        let thread_count = core_count.max(MIN_THREAD_COUNT);
        let stores =
            map_in_parallel(&job.shards, thread_count, |&shard| restore.copy_history(shard));
        (replay.join().expect("the replay does not panic"), stores)
    });
    let (stores, base_block) = (stores?, job.origin.base_block);
    let replay = replay?;
    let supply_differences = replay.compute_supply_differences();
    let checkpoints = replay.into_checkpoints(base_block, job.origin.timestamp_micros);
    for (store, checkpoint) in std::iter::zip(stores, checkpoints) {
        write_ledger_checkpoint(&store, base_block, &checkpoint?)?;
    }
    Ok(supply_differences)
}

/// Computes the accounts of the shards `targets` at `last_block`. `report_progress` gets permilles.
pub(crate) fn replay_outcomes(
    archive: &Archive,
    plan: &Plan,
    last_block: BlockNumber,
    targets: (&[ShardId], ShardCount),
    hash_seed: HashSeed,
    report_progress: impl Fn(u64) + Sync,
) -> anyhow::Result<UsageReplay> {
    let mut replay = Replay::new(plan.list_checkpoint_blocks(), targets, hash_seed)
        .with_earlier_periods(plan.point.earlier_periods.clone());
    if plan.supply.uses_history {
        replay = replay.with_supply_from_history();
    }
    for (&asset, &difference) in &plan.supply.corrections {
        replay.correct_supply(asset, difference);
    }
    for (source, _) in replay.list_needed_checkpoints().into_iter().filter(|(_, block)| block.0 > 0)
    {
        replay.load_checkpoint(source, &plan.read_checkpoint(archive, source)?)?;
    }
    let blocks = replay.find_earliest_block().unwrap_or(last_block) + 1..=last_block;
    visit_outcomes(
        archive,
        plan,
        &blocks,
        |permille| report_progress(permille / 2),
        |source, decided| replay.apply_block(source, decided),
    )?;
    let mut replay =
        replay.apply_limit_updates(plan.point.replay_start_block, plan.point.protocol_6_block)?;
    if replay.needs_blocks() {
        let report_progress = |permille| report_progress(500 + permille / 2);
        visit_outcomes(archive, plan, &blocks, report_progress, |_, decided| {
            replay.apply_block(decided);
            Ok(())
        })?;
    }
    report_progress(1000);
    Ok(replay)
}

/// Calls `visit` with `blocks` of each source shard in turn. `report_progress` gets permilles.
fn visit_outcomes(
    archive: &Archive,
    plan: &Plan,
    blocks: &RangeInclusive<BlockNumber>,
    report_progress: impl Fn(u64) + Send,
    mut visit: impl FnMut(ShardId, &DecidedBlock) -> Result<(), ReplayError>,
) -> anyhow::Result<()> {
    if blocks.is_empty() {
        return Ok(());
    }
    let (sender, receiver) = mpsc::sync_channel(PREFETCH_BLOCK_COUNT);
    let send_outcomes = move || {
        let source_count = plan.point.get_shard_count();
        // The order of the shards fixes that of the accounts, which must be equal on all replicas.
        for source in source_count.iter_shards() {
            for block in plan.get_history(archive, source)?.read_blocks(blocks.clone())? {
                sender.send((source, block?))?;
            }
            report_progress((u64::from(source.0) + 1) * 1000 / u64::from(source_count.0));
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let reader = scope.spawn(send_outcomes);
        let result = receiver.into_iter().try_for_each(|(source, block)| visit(source, &block));
        let read_result = reader.join().expect("the reader does not panic");
        result.map_err(Into::into).and(read_result)
    })
}

impl NodeRestore<'_> {
    fn replay_outcomes(&self) -> anyhow::Result<UsageReplay> {
        let RestoreJob { shards, shard_count, hash_seed, origin, .. } = self.job;
        let (block, targets) = (origin.restored_block, (&shards[..], *shard_count));
        replay_outcomes(self.archive, self.plan, block, targets, *hash_seed, |permille| {
            self.replay_permille.store(permille, Ordering::Relaxed);
            self.report_progress(0);
        })
    }

    /// Fills the shard's history through the base block.
    fn copy_history(&self, shard: ShardId) -> anyhow::Result<ShardStore> {
        let RestoreJob { shard_count, origin, .. } = self.job;
        let store = self.open_shard(shard)?;
        let first_block = store.get_last_block() + 1;
        self.report_progress(store.get_last_block().0);
        let source_count = self.plan.point.get_shard_count();
        let sources = find_overlapping_shards(shard, *shard_count, source_count);
        let open_source =
            |source| anyhow::Ok(self.read_blocks(ShardId(source), first_block)?.peekable());
        let mut sources = sources.map(open_source).collect::<Result<Vec<_>, _>>()?;
        // An error sorts first.
        let get_number = |result: &anyhow::Result<DecidedBlock>| {
            result.as_ref().map_or(BlockNumber(0), |decided| decided.block)
        };
        while let Some(block) =
            sources.iter_mut().filter_map(|source| source.peek().map(get_number)).min()
        {
            let parts = sources
                .iter_mut()
                .filter_map(|source| source.next_if(|next| get_number(next) == block));
            let mut parts = parts.collect::<anyhow::Result<Vec<_>>>()?;
            let decided = match source_count == *shard_count {
                true => parts.remove(0),
                false => self.select_operations(&parts, shard),
            };
            self.report_progress(block.0 - store.get_last_block().0);
            store.append_empty_blocks(block.saturating_sub(1));
            store.append_block(decided);
            complete_maintenance(&store)?;
        }
        self.report_progress(origin.restored_block.0 - store.get_last_block().0);
        store.append_empty_blocks(origin.base_block);
        Ok(store)
    }

    /// Returns a shard that has only the inherited history, with its index.
    fn open_shard(&self, shard: ShardId) -> anyhow::Result<ShardStore> {
        if let Some(&fork) = self.plan.forks.get(shard.to_index()) {
            self.get_history(shard)?
                .write_catalog(fork, CatalogWriter::new(&self.job.store, shard))?;
        }
        let (store, _) = self.job.store.open_shard(shard)?;
        while !store.is_index_complete() {
            store.index_archived_blocks()?;
            complete_maintenance(&store)?;
        }
        Ok(store)
    }

    fn get_history(&self, shard: ShardId) -> anyhow::Result<ShardHistory<'_>> {
        self.plan.get_history(self.archive, shard)
    }

    /// Joins the operations of `shard` from one block of several source shards.
    fn select_operations(&self, parts: &[DecidedBlock], shard: ShardId) -> DecidedBlock {
        let DecidedBlock { block, timestamp_micros, .. } = parts[0];
        let mut selected = DecidedBlock { block, timestamp_micros, ..DecidedBlock::default() };
        for part in parts {
            selected
                .extend_selected(part, |it| self.job.shard_count.get_payment_shard(it.id) == shard);
        }
        selected
    }

    fn read_blocks(
        &self,
        source: ShardId,
        first_block: BlockNumber,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<DecidedBlock>>> {
        self.get_history(source)?.read_blocks(first_block..=self.job.origin.restored_block)
    }

    fn report_progress(&self, copy_step_count: u64) {
        let step_count = self.copy_step_count.fetch_add(copy_step_count, Ordering::Relaxed);
        let total_count = self.job.origin.restored_block.0 * self.job.shards.len() as u64;
        let copy_permille = step_count * 1000 / total_count.max(1);
        let permille = copy_permille.midpoint(self.replay_permille.load(Ordering::Relaxed));
        self.job.progress_permille.store(permille as u32, Ordering::Relaxed);
    }
}

fn complete_maintenance(store: &ShardStore) -> anyhow::Result<()> {
    while store.is_maintenance_due(store.get_last_block()) {
        store.run_maintenance(store.get_last_block())?;
    }
    Ok(())
}
