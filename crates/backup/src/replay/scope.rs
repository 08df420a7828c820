//! Decides which saved rows are outcomes that the restore has lost.
//!
//! A file can hold the rows of a chain of ledgers. A row has no lineage, but every restore skips to a
//! multiple of [`BASE_BLOCK_MULTIPLE`], so the block numbers show where one ledger's rows end.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_protocol::backup::{OriginDetails, RestoreRecord};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::replay_lock::RowSource;
use mergeledger_types::{BlockNumber, Lineage, PaymentId, ShardCount, StoredOperation};

use super::suspension::SUSPENSION_PHASES;
use super::{Suspension, SuspensionPhase, UpdateOrder};
use crate::plan::BASE_BLOCK_MULTIPLE;

const SHARED_BLOCKS_ERROR: &str = "the files have two restored ledgers that used the same block \
                                   numbers; pass the rows of at most one of these ledgers";

pub struct ReplayScope {
    /// Of the ledger in which the replay began.
    pub origin: RestoreRecord,
    /// Empty unless this ledger continues the replay of another. This ledger's own is then the last.
    later_restores: Vec<RestoreRecord>,
    /// Of the ledger that decided the restored block of `origin`, if it is known and may
    /// have decided an operation.
    restored_lineage: Option<Lineage>,
    /// The shard count and the declared losses of this ledger's own restore.
    losses: Option<(ShardCount, Vec<ShardBlocks>)>,
    /// Of the earlier runs in this ledger.
    last_replayed_row: Option<RowSource>,
}

/// What the files show of the ledgers before this one.
#[derive(Default)]
pub struct RowHistory {
    /// Of the last row of each ID that another ledger than this one has decided.
    pub blocks: BTreeSet<BlockNumber>,
    /// The ID and the block of each earlier row.
    pub earlier_rows: Vec<(PaymentId, BlockNumber)>,
    /// The block and the time of each row of another ledger than this one, if it has a time.
    pub block_times: BTreeSet<(BlockNumber, u64)>,
    /// The block and the [`Lineage`] of each row that has one, and is pending or was replayed.
    pub block_lineages: BTreeSet<(BlockNumber, u64)>,
    /// Of the rows whose IDs are unused.
    pub pending_sources: BTreeSet<RowSource>,
    /// A result of [`Suspension::list_saved`], which includes the rows before `--from-block`.
    pub suspensions: BTreeSet<Suspension>,
}

/// A pending row that reproduces a row of `earlier_block`, or suspends limits for one.
struct ReplayedRow {
    id: PaymentId,
    block: BlockNumber,
    earlier_block: BlockNumber,
}

impl RowHistory {
    fn list_replayed_rows(&self, pending: &[StoredOperation]) -> Vec<ReplayedRow> {
        let updates = self
            .suspensions
            .iter()
            .flat_map(|it| SUSPENSION_PHASES.map(|phase| (it.derive_id(phase), it.block)));
        let create_row = |(id, earlier_block)| {
            Some(ReplayedRow { id, block: find_block(pending, id)?, earlier_block })
        };
        self.earlier_rows.iter().copied().chain(updates).filter_map(create_row).collect()
    }

    /// Within one ledger, a block has one time, and a later block has no earlier one.
    fn check_block_times(&self) -> anyhow::Result<()> {
        let pairs = self.block_times.iter().zip(self.block_times.iter().skip(1));
        for (&(previous_block, previous_micros), &(block, micros)) in pairs {
            let may_follow_restore = previous_block <= compute_previous_base(block);
            ensure!(
                may_follow_restore || (previous_block < block && previous_micros <= micros),
                "the timestamps of the rows of blocks {previous_block} and {block} contradict each \
                 other, so {SHARED_BLOCKS_ERROR}"
            );
        }
        Ok(())
    }

    /// Returns whether `pending`, whose IDs ascend, repeats an earlier replay's suspension.
    pub fn has_pending_suspension(&self, pending: &[StoredOperation]) -> bool {
        let mut ids = self.suspensions.iter().map(|it| it.derive_id(SuspensionPhase::Start));
        ids.any(|id| find_block(pending, id).is_some())
    }

    /// Returns the first block in which `pending` suspends limits that it does not set again.
    fn find_open_suspension_block(&self, pending: &[StoredOperation]) -> Option<BlockNumber> {
        let find_phase = |it: &Suspension, phase| find_block(pending, it.derive_id(phase));
        let open =
            self.suspensions.iter().filter(|it| find_phase(it, SuspensionPhase::End).is_none());
        open.filter_map(|it| find_phase(it, SuspensionPhase::Start)).min()
    }
}

fn find_block(pending: &[StoredOperation], id: PaymentId) -> Option<BlockNumber> {
    let index = pending.binary_search_by_key(&id, |stored| stored.operation.id).ok()?;
    Some(pending[index].outcome.get_block())
}

/// Returns the last block before `block` that can be the base block of a restore.
fn compute_previous_base(block: BlockNumber) -> BlockNumber {
    BlockNumber(block.0.saturating_sub(1) / BASE_BLOCK_MULTIPLE * BASE_BLOCK_MULTIPLE)
}

impl ReplayScope {
    /// While a ledger has the open suspension period of an origin, it continues that origin's replay.
    /// The rows then mean what they meant there, although this ledger has restored more blocks.
    ///
    /// `details` is `None` if no node that took part in the restore has answered. Returns `None` if
    /// the ledger was not restored.
    pub fn new(config: &ClusterConfig, details: Option<OriginDetails>) -> Option<Self> {
        let mut restores = config.list_restores();
        if restores.is_empty() {
            restores.push(RestoreRecord::new(config.origin?, details.as_ref()));
        }
        let period = config.find_open_suspension_period();
        let origin_index = period
            .and_then(|period| restores.iter().rposition(|it| it.base_block < period.first_block));
        let later_restores = restores.split_off(origin_index.map_or(restores.len(), |it| it + 1));
        let losses = details.map(|details| (details.shard_count, details.losses));
        let origin = restores.pop()?;
        let is_decided_by_origin = later_restores.is_empty()
            && origin.replay_start_block.is_some_and(|block| block < origin.restored_block);
        let restored_lineage = config.origin.filter(|_| is_decided_by_origin).map(|it| it.lineage);
        let last_replayed_row = config.find_last_replayed_row();
        Some(Self { origin, later_restores, restored_lineage, losses, last_replayed_row })
    }

    /// Returns whether this ledger was restored within a replay, and continues it.
    pub fn is_inherited(&self) -> bool {
        !self.later_restores.is_empty()
    }

    fn is_discarded_by_later_restore(&self, block: BlockNumber) -> bool {
        self.later_restores.iter().any(|restore| {
            let last_block = restore.last_successor_block.unwrap_or_default();
            restore.restored_block < block && block <= last_block.max(restore.last_backup_block)
        })
    }

    /// Returns whether the restore has copied or inherited the outcomes of `block`.
    pub fn is_restored(&self, block: BlockNumber) -> bool {
        let mut gaps = self.origin.earlier_gaps.iter();
        block <= self.origin.restored_block && !gaps.any(|gap| gap.contains(&block))
    }

    /// Returns whether the ID of `saved` is in use, although no lookup can show its outcome.
    pub fn is_declared_lost(&self, saved: &StoredOperation) -> bool {
        let (Some((shard_count, losses)), block) = (&self.losses, saved.outcome.get_block()) else {
            return false;
        };
        let shard = shard_count.get_payment_shard(saved.operation.id);
        let mut losses = losses.iter().filter(|loss| loss.shard == shard);
        self.is_restored(block)
            && losses.any(|it| (it.first_block..=it.last_block).contains(&block))
    }

    /// If no restore can explain the lineages of `history`, returns the first and the last restored
    /// block that the backup's ledger decided itself.
    pub fn find_conflicting_blocks(
        &self,
        history: &RowHistory,
    ) -> Option<(BlockNumber, BlockNumber)> {
        let base_block = self.restored_lineage.and(self.origin.replay_start_block)?;
        let has_conflict = self.list_lineage_starts(history).is_err();
        has_conflict.then_some((base_block + 1, self.origin.restored_block))
    }

    /// Requires that the blocks of [`Self::find_conflicting_blocks`] have no operation. The rows are
    /// then of another restore, whose updates the backup's shard count does not order.
    pub fn ignore_restored_lineage(&mut self) {
        (self.restored_lineage, self.origin.shard_count) = (None, None);
    }

    /// Returns the blocks at which the lineage changes. Fails if no restore can explain a change.
    fn list_lineage_starts(&self, history: &RowHistory) -> anyhow::Result<BTreeSet<BlockNumber>> {
        let (mut rows, mut starts) = (history.block_lineages.clone(), BTreeSet::new());
        rows.extend(self.restored_lineage.map(|lineage| (self.origin.restored_block, lineage.0)));
        for (&(previous_block, previous), &(block, lineage)) in rows.iter().zip(rows.iter().skip(1))
        {
            if previous != lineage {
                let (previous, lineage) = (Lineage(previous), Lineage(lineage));
                ensure!(
                    previous_block <= compute_previous_base(block),
                    "block {previous_block} is of lineage {previous} and block {block} of lineage \
                     {lineage}, which used the same block numbers; pass the rows of at most one of \
                     these ledgers, and of the restored one if it is among them. To keep the other one \
                     instead, restore their origin with --lineage"
                );
                // Earlier rows of that ledger may lack the lineage.
                starts.extend(history.blocks.range(compute_previous_base(block) + 1..).next());
            }
        }
        Ok(starts)
    }

    /// Fails unless `pending`, whose IDs are unused and ascend, are the lost rows of one ledger in
    /// their order. With `includes_discarded`, rows that this ledger never had may precede them.
    pub fn check_rows(
        &self,
        pending: &[StoredOperation],
        history: &RowHistory,
        includes_discarded: bool,
    ) -> anyhow::Result<()> {
        let RestoreRecord { restored_block, last_backup_block, .. } = self.origin;
        let own = self.later_restores.last().unwrap_or(&self.origin);
        // An earlier restore of the same backup had at most this base block, and then ran for less
        // time than this restore has skipped.
        let end_block =
            own.base_block + BASE_BLOCK_MULTIPLE.max(own.base_block.0 - own.restored_block.0);
        for StoredOperation { operation, outcome } in pending {
            let block = outcome.get_block();
            ensure!(
                !self.is_restored(block) && block < end_block,
                "operation {} is not in the ledger, although the restore has not lost its block \
                 {block}; it belongs to another ledger",
                operation.id
            );
            ensure!(
                includes_discarded || !self.is_discarded_by_later_restore(block),
                "the backup had operation {} of block {block}, and this restore discarded it; to \
                 apply all rows, pass --include-discarded",
                operation.id
            );
        }
        history.check_block_times()?;
        let replayed_rows = history.list_replayed_rows(pending);
        for &(id, earlier_block) in &history.earlier_rows {
            let Some(block) = find_block(pending, id) else { continue };
            ensure!(
                earlier_block <= compute_previous_base(block),
                "operation {id} of block {block} repeats a row of block {earlier_block}, so {SHARED_BLOCKS_ERROR}"
            );
        }
        let last_successor_block = self.origin.last_successor_block.unwrap_or_default();
        let mut starts = self.list_lineage_starts(history)?;
        starts.retain(|&block| block > last_backup_block);
        starts.extend(iter_ledger_starts(&self.origin, last_backup_block, &history.blocks));
        let first_lost_block = starts
            .last()
            .map_or(last_backup_block + 1, |&start| start.max(last_successor_block + 1));
        let iter_pending_blocks = || pending.iter().map(|stored| stored.outcome.get_block());
        let mut discarded =
            Vec::from_iter(iter_pending_blocks().filter(|&block| block < first_lost_block));
        discarded.sort_unstable();

        // A plan would apply such a row after a discarded one that has followed it.
        let is_reordered = |row: &&ReplayedRow| {
            let index = discarded.partition_point(|&block| block < row.earlier_block);
            discarded.get(index).is_some_and(|&block| block <= compute_previous_base(row.block))
        };
        let reordered_block = replayed_rows.iter().filter(is_reordered).map(|row| row.block).min();
        let open_block = history.find_open_suspension_block(pending);
        let incomplete_block = reordered_block.or(open_block);
        if incomplete_block.is_none() && (includes_discarded || discarded.is_empty()) {
            return self.check_earlier_runs(history, includes_discarded);
        }

        let mut message = if let Some((&first, last)) = discarded.first().zip(discarded.last()) {
            let is_successor_block = starts
                .first()
                .is_some_and(|&start| (start..=last_successor_block).contains(&first));
            let cause = if first <= restored_block {
                "an earlier restore has skipped"
            } else if first <= last_backup_block || is_successor_block {
                "the backup had, and this restore discarded"
            } else {
                "precede the rows of another restored ledger, which did not replay them"
            };
            let count = discarded.len();
            format!(
                "the ledger lacks {count} saved operation(s) of blocks {first} to {last}, which {cause}"
            )
        } else {
            "the files end during the replay of another restored ledger, while limits are suspended"
                .to_owned()
        };
        let has_lost_rows_before = |start: &BlockNumber| {
            let mut blocks =
                iter_pending_blocks().chain(replayed_rows.iter().map(|it| it.earlier_block));
            blocks.any(|block| last_backup_block < block && block < *start)
        };
        let later_ledger_block =
            incomplete_block.or(starts.last().copied().filter(has_lost_rows_before));
        if let Some(base) = later_ledger_block.map(compute_previous_base) {
            let replayed_ids = BTreeSet::from_iter(replayed_rows.iter().map(|row| row.id));
            let later_rows = pending.iter().filter(|stored| stored.outcome.get_block() > base);
            let new_count =
                later_rows.filter(|it| !replayed_ids.contains(&it.operation.id)).count();
            ensure!(
                new_count > 0,
                "{message}. The rows after block {base} only replay earlier ones, so pass --to-block {base}"
            );
            message += &format!(
                ". To reproduce the ledger that ended before block {base}, and lose the {new_count} \
                 operation(s) that only later rows have, pass --to-block {base}"
            );
        }
        if open_block.is_none() && history.blocks.last() >= Some(&first_lost_block) {
            message += &format!(
                ". To apply only later rows, and lose those of the earlier blocks, pass --from-block \
                 {first_lost_block} or a later block"
            );
        } else if later_ledger_block.is_none() {
            message += ". The files have no later row. If none of these may apply, pass --skip instead of the files";
        }
        if incomplete_block.is_none() {
            message += ". To apply all rows, pass --include-discarded";
        }
        bail!(message)
    }

    /// Fails if a pending row is of another ledger than the one that earlier runs have reproduced.
    fn check_earlier_runs(
        &self,
        history: &RowHistory,
        includes_discarded: bool,
    ) -> anyhow::Result<()> {
        let Some(replayed) = self.last_replayed_row else { return Ok(()) };
        let context = format!(
            "an earlier replay had rows through block {}; to replace them, restore into a new cluster",
            replayed.block
        );
        let mut combined = RowHistory::default();
        for &RowSource { block, lineage, timestamp_micros } in
            history.pending_sources.iter().chain([&replayed])
        {
            combined.blocks.insert(block);
            combined.block_lineages.extend(lineage.map(|lineage| (block, lineage)));
            combined.block_times.extend(timestamp_micros.map(|micros| (block, micros)));
        }
        let Some((first, last)) =
            history.pending_sources.first().zip(history.pending_sources.last())
        else {
            return Ok(());
        };
        let first_block = first.block.min(replayed.block);
        combined.blocks.extend(history.blocks.range(first_block..last.block.max(replayed.block)));
        combined.check_block_times().context(context.clone())?;
        let mut starts = self.list_lineage_starts(&combined).context(context.clone())?;
        starts.extend(iter_ledger_starts(&self.origin, first_block, &combined.blocks));
        let Some(start) = starts.range(first_block + 1..).next() else { return Ok(()) };

        let first_lost_block = history.blocks.range(self.origin.restored_block + 1..).next();
        let is_replayed_by_later_ledger = first_lost_block >= Some(start)
            && history.earlier_rows.iter().any(|&(_, block)| block == replayed.block);
        ensure!(
            includes_discarded || is_replayed_by_later_ledger,
            "{context}. The rows from block {start} are of another restored ledger than those before, \
             and the files do not show that it replayed those. To apply all rows, pass --include-discarded"
        );
        Ok(())
    }

    /// `blocks` is [`RowHistory::blocks`].
    pub fn find_update_order(&self, blocks: &BTreeSet<BlockNumber>) -> UpdateOrder {
        let (mut origins, mut restored_block) = (Vec::new(), BlockNumber(u64::MAX));
        for restore in self.later_restores.iter().rev().chain([&self.origin]) {
            // A later restore can end at an earlier block.
            restored_block = restored_block.min(restore.restored_block);
            let end_block = iter_ledger_starts(restore, restore.restored_block, blocks).next();
            let end_block = end_block.unwrap_or(BlockNumber(u64::MAX));
            if let Some((count, block)) = restore.shard_count.zip(restore.replay_start_block) {
                origins.push((count, block.max(restored_block) + 1..end_block));
            }
        }
        UpdateOrder { origins }
    }
}

/// Yields each of `blocks` after `previous` that a restore of the origin of `restore` may separate
/// from its predecessor.
fn iter_ledger_starts(
    restore: &RestoreRecord,
    mut previous: BlockNumber,
    blocks: &BTreeSet<BlockNumber>,
) -> impl Iterator<Item = BlockNumber> {
    blocks.range(previous + 1..).copied().filter(move |&block| {
        let previous = std::mem::replace(&mut previous, block);
        previous + restore.min_skipped_block_count < compute_previous_base(block)
    })
}
