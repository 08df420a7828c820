//! The backup that a restore reads, and the blocks that it can reach.
//!
//! The restore, `backup verify`, a backup of stopped nodes and the audit share these rules, and
//! [`ChainWalker`](mergeledger_storage::ChainWalker) for history.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::Context;
use mergeledger_archive::Archive;
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_types::BlockNumber;

use crate::catalog::{list_backups, list_gaps, select_point};
use crate::objects::RestorePoint;
use crate::plan::RestoreTarget;
use crate::repairs::{list_repairs, select_losses};

#[derive(Clone)]
pub struct RestoreSource {
    pub(crate) archive: Archive,
    pub point: RestorePoint,
    /// The newest point of every backup in the archive, ascending.
    pub(crate) points: Vec<RestorePoint>,
    /// The last block to restore.
    pub(crate) block: BlockNumber,
    /// The declared losses through `block`. With any, a restore must inherit the history.
    pub losses: Vec<ShardBlocks>,
}

impl RestoreSource {
    /// If several backups of the ledger reach the block, it reads them until one is intact.
    pub fn open(target: &RestoreTarget) -> anyhow::Result<Self> {
        let mut sources = Self::list_candidates(target)?;
        let block = sources[0].block;
        sources.retain(|source| source.block == block);
        let is_intact = |source: &Self| {
            sources.len() == 1
                || source.verify_objects(|_, _| ()).is_ok_and(|it| it.errors.is_empty())
        };
        let index = sources.iter().position(is_intact).unwrap_or(0);
        Ok(sources.swap_remove(index))
    }

    /// Returns the backups of the target's ledger, the preferred one first. That one reaches the
    /// target's block, and the others end there or earlier.
    pub(crate) fn list_candidates(target: &RestoreTarget) -> anyhow::Result<Vec<Self>> {
        let archive = Archive::open(&target.url)?;
        let points = Vec::from_iter(list_backups(&archive)?.into_iter().map(|it| it.newest_point));
        let newest = select_point(&points, target.lineage, target.block)
            .with_context(|| format!("cannot restore from {}", target.url))?;
        let (block, mut sources) = (target.block.unwrap_or(newest.get_block()), Vec::new());
        for point in points.iter().rev().filter(|point| point.lineage == newest.lineage) {
            let source = Self::new(&archive, point, block.min(point.get_block()))?;
            sources.push(Self { points: points.clone(), ..source });
        }
        sources.sort_by_key(|source| (Reverse(source.block), !source.losses.is_empty()));
        Ok(sources)
    }

    pub(crate) fn new(
        archive: &Archive,
        point: &RestorePoint,
        block: BlockNumber,
    ) -> anyhow::Result<Self> {
        let mut losses = select_losses(&list_repairs(archive, point)?);
        losses.retain(|loss| loss.first_block <= block);
        Ok(Self {
            archive: archive.clone(),
            point: point.clone(),
            points: Vec::new(),
            block,
            losses,
        })
    }

    /// Returns the last block up to `self.block` that precedes every failure, and that no restore has
    /// skipped. An earlier block has other checkpoints, so `find_failures` checks each candidate.
    pub(crate) fn find_restorable_block(
        &self,
        failures: &mut Vec<Failure>,
        mut find_failures: impl FnMut(BlockNumber) -> anyhow::Result<Vec<Failure>>,
    ) -> anyhow::Result<BlockNumber> {
        let gaps = list_gaps(&self.point, &self.points);
        let skip_gap = |block, gap: &Range<BlockNumber>| {
            if gap.contains(&block) { gap.start.saturating_sub(1) } else { block }
        };
        loop {
            failures.sort();
            let block = failures.iter().map(|it| it.0.saturating_sub(1)).fold(self.block, Ord::min);
            let block = gaps.iter().rev().fold(block, skip_gap);
            let new_failures = if block.0 == 0 { Vec::new() } else { find_failures(block)? };
            if new_failures.is_empty() {
                return Ok(block);
            }
            assert!(
                new_failures.iter().all(|it| it.0 <= block),
                "{new_failures:?} follow block {block}"
            );
            failures.extend(new_failures);
        }
    }
}

/// The first block that is not restorable, and the cause.
pub(crate) type Failure = (BlockNumber, String);

/// Reads no history, so the result may be another backup of the ledger than the one that is restored.
pub fn find_restore_point(target: &RestoreTarget) -> anyhow::Result<RestorePoint> {
    Ok(RestoreSource::list_candidates(target)?.swap_remove(0).point)
}
