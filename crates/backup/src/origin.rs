//! The block number, the block time and the assets with which a restored ledger starts.

use std::time::{Duration, SystemTime};

use mergeledger_protocol::archive::{Head, Seal, SuccessorStart};
use mergeledger_protocol::config::Asset;
use mergeledger_protocol::early_cuts::{SHORTEST_BLOCK_INTERVAL, count_intervals};
use mergeledger_storage::{Heads, StorageError};
use mergeledger_types::{BlockNumber, Lineage, ShardId};

use crate::catalog::{list_gaps, list_lineages};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};
use crate::plan::Plan;
use crate::source::RestoreSource;

/// How far this machine's clock may be behind that of the old cluster.
const CLOCK_MARGIN: Duration = Duration::from_secs(3600);

/// Rounding makes a restore that is repeated before its seal choose the same base, so that nodes keep
/// a complete one.
const BASE_BLOCK_MULTIPLE: u64 = 1_000_000;

/// The blocks that are reserved for the descendants of an abandoned cluster. The maximum is 0.4% of
/// the 12 digits of an object's name. The minimum covers 50 restores, each of which skips under 2
/// million blocks beyond the elapsed time.
const MAX_RESERVED_BLOCK_COUNT: u64 = 4_000_000_000;
const MIN_RESERVED_BLOCK_COUNT: u64 = 100_000_000;

pub(crate) fn read_unix_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Returns a block that no ledger of the archive, and none that was restored from it, can have reached.
pub(crate) fn compute_base_block(source: &RestoreSource) -> anyhow::Result<BlockNumber> {
    let now_micros = read_unix_micros();
    let compute_bound = |block: BlockNumber, unix_micros: u64| {
        let duration = Duration::from_micros(now_micros.saturating_sub(unix_micros)) + CLOCK_MARGIN;
        // The ledger may have permitted early cuts since.
        let block_count = count_intervals(duration, SHORTEST_BLOCK_INTERVAL);
        BlockNumber((block.0 + block_count).next_multiple_of(BASE_BLOCK_MULTIPLE))
    };
    let bounds =
        source.points.iter().map(|it| compute_bound(it.last_cut_block, it.get_cut_time_micros()));
    let point_bound = bounds.max().expect("a point is selected");
    let mut base_block = point_bound;
    for lineage in list_lineages(&source.archive)? {
        let head = Heads { archive: &source.archive, lineage }.find_newest_intact_head()?;
        let Some(Head { seal: Some(Seal::Restored { cluster_id, .. }), successor_start, .. }) =
            head
        else {
            continue;
        };
        // Release 0.5.0 has recorded nothing, and has chosen its base from the points alone.
        let default = SuccessorStart { base_block: point_bound, unix_micros: now_micros };
        let start = successor_start.unwrap_or(default);
        let mut bound = compute_bound(start.base_block, start.unix_micros);
        if source.abandoned_cluster == Some(cluster_id) {
            bound = bound + count_reserved_blocks(source, lineage);
        }
        base_block = base_block.max(bound);
    }
    Ok(base_block)
}

/// Bounds the blocks that the restores of a successor of `lineage`, and of its descendants, have skipped.
/// This archive has no record of those. They may have abandoned a cluster too, so each generation
/// reserves a quarter of the previous one's count.
fn count_reserved_blocks(source: &RestoreSource, lineage: Lineage) -> u64 {
    let point = source.points.iter().rfind(|point| point.lineage == lineage);
    let generation = point.map_or(0, |point| list_gaps(point, &source.points).len());
    (MAX_RESERVED_BLOCK_COUNT / 4u64.saturating_pow(generation as u32))
        .max(MIN_RESERVED_BLOCK_COUNT)
}

/// Omits the assets that were created after a block that the operator has chosen.
pub(crate) fn list_restored_assets(source: &RestoreSource) -> Vec<Asset> {
    let assets = source.point.assets.iter();
    assets.filter(|it| !source.is_chosen_block || it.first_block <= source.block).cloned().collect()
}

/// Returns a time that no restored operation follows. For a block that the operator has chosen, it is
/// that of the last non-empty block, because the clocks may have jumped ahead afterwards.
pub(crate) fn find_restored_time(source: &RestoreSource, plan: &Plan) -> anyhow::Result<u64> {
    let newest_micros = source.point.last_cut_micros;
    if !source.is_chosen_block {
        return Ok(newest_micros);
    }
    let shards = Vec::from_iter(source.point.get_shard_count().iter_shards());
    let last_blocks = map_in_parallel(&shards, REQUEST_THREAD_COUNT, |&shard| {
        find_last_block(source, plan, shard)
    })?;
    let lost_blocks = plan.losses.iter().map(|loss| (loss.last_block.min(source.block), None));
    let last_block = last_blocks.into_iter().flatten().chain(lost_blocks).max();
    Ok(last_block.map_or(0, |(_, micros)| micros.unwrap_or(newest_micros)))
}

/// Returns the last restored block of `shard` that may be non-empty, with its time if it is readable.
fn find_last_block(
    source: &RestoreSource,
    plan: &Plan,
    shard: ShardId,
) -> anyhow::Result<Option<(BlockNumber, Option<u64>)>> {
    let mut end_block = source.block;
    while end_block.0 > 0 {
        let history = plan.get_history(&source.archive, shard)?;
        let first_tail_block = history.get_end().object_block + 1;
        let start_block = history.find_object_start(end_block)?.min(first_tail_block);
        let last_block =
            history.read_blocks(start_block..=end_block)?.try_fold(None, |_, block| {
                block.map(|block| Some((block.block, Some(block.timestamp_micros))))
            });
        match last_block {
            Ok(None) => end_block = start_block.saturating_sub(1),
            // A restore that inherits its history needs no object before its checkpoints.
            Err(error) if error.downcast_ref().is_some_and(StorageError::is_object_loss) => {
                return Ok(Some((end_block, None)));
            }
            result => return result,
        }
    }
    Ok(None)
}
