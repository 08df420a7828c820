//! The backup that a restore reads, and the blocks that it can reach.
//!
//! The restore, `backup verify`, a backup of stopped nodes and the audit share these rules, and
//! [`ChainWalker`](mergeledger_storage::ChainWalker) for history.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::Context;
use mergeledger_archive::Archive;
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_storage::Heads;
use mergeledger_types::{BlockNumber, ClusterId};

use crate::catalog::{
    check_target_block, list_backups, list_earlier_periods, list_gaps, select_lineage,
};
use crate::fence::HeadWatch;
use crate::loss::UnacceptedLoss;
use crate::objects::RestorePoint;
use crate::plan::RestoreTarget;
use crate::repairs::{list_repairs, select_losses};
use crate::tails::TailEnd;

#[derive(Clone)]
pub struct RestoreSource {
    pub(crate) archive: Archive,
    pub point: RestorePoint,
    /// The newest point of every backup in the archive, ascending.
    pub(crate) points: Vec<RestorePoint>,
    /// The last block to restore.
    pub block: BlockNumber,
    /// The operator has named `block`.
    pub(crate) is_chosen_block: bool,
    /// See [`RestoreTarget::abandoned_cluster`].
    pub(crate) abandoned_cluster: Option<ClusterId>,
    /// The declared losses through `block`. With any, a restore must inherit the history.
    pub losses: Vec<ShardBlocks>,
    /// The unusable tails without which the default target would be a later block.
    pub tail_errors: Vec<String>,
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

    /// Fails with [`UnacceptedLoss`] unless `target` may found the cluster `cluster_id` at `self.block`.
    /// That is `None` for a cluster that does not exist yet.
    pub fn check_accepted_loss(
        &self,
        target: &RestoreTarget,
        watch: &HeadWatch,
        cluster_id: Option<ClusterId>,
    ) -> anyhow::Result<()> {
        if target.is_rehearsal || target.accepted_last_block == Some(self.block) {
            return Ok(());
        }
        let heads = Heads { archive: &self.archive, lineage: self.point.lineage };
        let is_sealed = heads.find_sealed_block(cluster_id)?.is_some_and(|it| it <= self.block);
        let loss = match &watch.list_discarded_lineages(heads.lineage)[..] {
            [] if is_sealed => return Ok(()),
            [] => UnacceptedLoss::new_for_restore(self.block),
            lineages => UnacceptedLoss::new_for_other_ledgers(self.block, lineages),
        };
        let error = anyhow::Error::new(loss);
        Err(self.tail_errors.iter().cloned().fold(error, anyhow::Error::context))
    }

    /// Returns the backups of the target's ledger, the preferred one first. That one reaches the
    /// target's block, and the others end there or earlier.
    pub(crate) fn list_candidates(target: &RestoreTarget) -> anyhow::Result<Vec<Self>> {
        let archive = Archive::open(&target.url)?;
        let points = Vec::from_iter(list_backups(&archive)?.into_iter().map(|it| it.newest_point));
        let describe_failure = || format!("cannot restore from {}", target.url);
        let lineage = select_lineage(&points, target.lineage).with_context(describe_failure)?;
        let own_points = points.iter().rev().filter(|point| point.lineage == lineage);
        let ends = own_points.map(|point| TailEnd::read(&archive, point));
        let ends = ends.collect::<anyhow::Result<Vec<_>>>()?;
        let newest = ends.iter().max_by_key(|end| end.block).expect("the lineage has a point");
        let block = target.block.unwrap_or(newest.block);
        check_target_block((&newest.point, newest.block), &points, block)
            .with_context(describe_failure)?;
        let mut sources = Vec::new();
        for mut end in ends {
            end.point.earlier_periods = list_earlier_periods(&end.point, &points);
            let source = Self::new(&archive, &end.point, block.min(end.block))?;
            let tail_errors = if target.block.is_none() { end.errors } else { Vec::new() };
            let is_chosen_block = target.block.is_some();
            let (points, abandoned_cluster) = (points.clone(), target.abandoned_cluster);
            sources.push(Self {
                points,
                is_chosen_block,
                abandoned_cluster,
                tail_errors,
                ..source
            });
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
            is_chosen_block: false,
            abandoned_cluster: None,
            losses,
            tail_errors: Vec::new(),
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

/// Checks `target` for a cluster that does not exist yet.
/// Reads no history, so the result may be another backup of the ledger than the one that is restored.
pub fn find_restore_point(target: &RestoreTarget) -> anyhow::Result<RestorePoint> {
    let source = RestoreSource::list_candidates(target)?.swap_remove(0);
    let watch = HeadWatch::start(source.archive.clone())?;
    watch.check_successors(source.point.lineage, target, None)?;
    source.check_accepted_loss(target, &watch, None)?;
    Ok(source.point)
}
