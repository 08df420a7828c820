//! Decides which saved rows are outcomes that the restore has lost.
//!
//! A file can hold the rows of a chain of ledgers. A row has no lineage, but every restore skips to a
//! multiple of [`BASE_BLOCK_MULTIPLE`], so the block numbers show where one ledger's rows end.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use mergeledger_protocol::backup::{Origin, OriginDetails};
use mergeledger_types::{BlockNumber, StoredOperation};

use super::UpdateOrder;
use crate::plan::BASE_BLOCK_MULTIPLE;

pub struct ReplayScope {
    pub origin: Origin,
    /// `None` if no node that took part in the restore has answered.
    pub details: Option<OriginDetails>,
}

impl ReplayScope {
    /// Returns whether the restore has copied or inherited the outcomes of `block`.
    pub fn is_restored(&self, block: BlockNumber) -> bool {
        let mut gaps = self.details.iter().flat_map(|details| &details.earlier_gaps);
        block <= self.origin.restored_block && !gaps.any(|gap| gap.contains(&block))
    }

    /// Returns whether the ID of `saved` is in use, although no lookup can show its outcome.
    pub fn is_declared_lost(&self, saved: &StoredOperation) -> bool {
        let (Some(details), block) = (&self.details, saved.outcome.get_block()) else {
            return false;
        };
        let shard = details.shard_count.get_payment_shard(saved.operation.id);
        let mut losses = details.losses.iter().filter(|loss| loss.shard == shard);
        self.is_restored(block)
            && losses.any(|it| (it.first_block..=it.last_block).contains(&block))
    }

    /// Fails if the lost ledger may never have had one of `pending`, whose IDs are unused.
    /// `blocks` are those of all rows that another ledger than this one has decided.
    pub fn check_rows(
        &self,
        pending: &[StoredOperation],
        blocks: &BTreeSet<BlockNumber>,
        includes_discarded: bool,
    ) -> anyhow::Result<()> {
        let Origin { restored_block, base_block, .. } = self.origin;
        // An earlier restore of the same backup had at most this base block, and then ran for less
        // time than this restore has skipped.
        let end_block = base_block + BASE_BLOCK_MULTIPLE.max(base_block.0 - restored_block.0);
        for StoredOperation { operation, outcome } in pending {
            let block = outcome.get_block();
            ensure!(
                !self.is_restored(block) && block < end_block,
                "operation {} is not in the ledger, although the restore has not lost its block \
                 {block}; it belongs to another ledger",
                operation.id
            );
        }
        let last_backup_block = (self.details.as_ref())
            .map_or(restored_block, |details| details.last_backup_block.max(restored_block));
        let first_lost_block = self.iter_ledger_starts(last_backup_block, blocks).last();
        let first_lost_block = first_lost_block.unwrap_or(last_backup_block + 1);
        let pending_blocks = pending.iter().map(|stored| stored.outcome.get_block());
        let discarded = Vec::from_iter(pending_blocks.filter(|&block| block < first_lost_block));
        if let Some((first, last)) = discarded.iter().min().zip(discarded.iter().max())
            && !includes_discarded
        {
            let cause = match *first {
                block if block <= restored_block => "an earlier restore has skipped",
                block if block <= last_backup_block => "the backup had, and this restore discarded",
                _ => "precede the rows of another restored ledger, which did not replay them",
            };
            bail!(
                "the ledger lacks {} saved operation(s) of blocks {first} to {last}, which {cause}. \
                 To apply only later rows, pass --from-block {first_lost_block} or a later block. \
                 Only if these must apply too, pass --include-discarded",
                discarded.len()
            );
        }
        Ok(())
    }

    /// `blocks` is as for [`Self::check_rows`].
    pub fn find_update_order(&self, blocks: &BTreeSet<BlockNumber>) -> UpdateOrder {
        let restored_block = self.origin.restored_block;
        let end_block = self.iter_ledger_starts(restored_block, blocks).next();
        let end_block = end_block.unwrap_or(BlockNumber(u64::MAX));
        let origin = self.details.as_ref().and_then(|details| {
            let start_block = details.replay_start_block?.max(restored_block) + 1;
            Some((details.shard_count, start_block..end_block))
        });
        UpdateOrder { origin }
    }

    /// Yields each of `blocks` after `previous` that a restore may separate from its predecessor.
    fn iter_ledger_starts(
        &self,
        mut previous: BlockNumber,
        blocks: &BTreeSet<BlockNumber>,
    ) -> impl Iterator<Item = BlockNumber> {
        let min_count = self.details.as_ref().map_or(0, |details| details.min_skipped_block_count);
        blocks.range(previous + 1..).copied().filter(move |&block| {
            let base_block = (block.0 - 1) / BASE_BLOCK_MULTIPLE * BASE_BLOCK_MULTIPLE;
            let previous = std::mem::replace(&mut previous, block);
            previous.0 + min_count < base_block
        })
    }
}
