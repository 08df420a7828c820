//! The backups in an archive, and the choice between them.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use mergeledger_archive::Archive;
use mergeledger_protocol::backup::ExecutionPeriod;
use mergeledger_types::{BlockNumber, Lineage};

use crate::objects::{BackupObjects, PointName, RestorePoint};

#[derive(Clone, Debug)]
pub struct Backup {
    /// Ascending, and not empty.
    pub points: Vec<PointName>,
    pub newest_point: RestorePoint,
}

/// Includes the lineages that have no restore point.
pub fn list_lineages(archive: &Archive) -> anyhow::Result<Vec<Lineage>> {
    Ok(archive.list_directories("")?.iter().filter_map(|name| name.parse().ok()).collect())
}

/// Returns the backups that have a restore point, by ascending block.
pub fn list_backups(archive: &Archive) -> anyhow::Result<Vec<Backup>> {
    let mut backups = Vec::new();
    for id in list_lineages(archive)? {
        let objects = BackupObjects { archive, id };
        let points = objects.list_points()?;
        if let Some(&name) = points.last() {
            backups.push(Backup { newest_point: objects.read_point(name)?, points });
        }
    }
    backups.sort_by_key(|backup| backup.newest_point.get_name());
    Ok(backups)
}

/// Returns the block ranges that the ledger of `point` has skipped.
pub(crate) fn list_gaps(point: &RestorePoint, points: &[RestorePoint]) -> Vec<Range<BlockNumber>> {
    let Some(origin) = point.origin else { return Vec::new() };
    let is_restored_parent = |other: &&RestorePoint| {
        other.lineage == origin.lineage
            && other.origin.is_some_and(|earlier| earlier.base_block < origin.base_block)
    };
    let mut gaps = match points.iter().find(is_restored_parent) {
        Some(parent) if point.earlier_gaps.is_empty() => list_gaps(parent, points),
        _ => point.earlier_gaps.clone(),
    };
    gaps.retain(|gap| gap.start <= origin.restored_block);
    gaps.push(origin.get_gap());
    gaps
}

/// Returns the periods of the ledger of `point` and of its ancestors, through `last_block`.
pub(crate) fn list_execution_periods(
    point: &RestorePoint,
    points: &[RestorePoint],
    last_block: BlockNumber,
) -> Vec<ExecutionPeriod> {
    let (mut periods, end_block) = (list_earlier_periods(point, points), last_block + 1);
    periods.extend(point.replay_start_block.map(|start_block| ExecutionPeriod {
        blocks: start_block + 1..end_block,
        shard_count: point.get_shard_count(),
    }));
    periods.iter_mut().for_each(|it| it.blocks.end = it.blocks.end.min(end_block));
    periods.retain(|period| !period.blocks.is_empty());
    periods
}

/// A restore by a release up to 0.5.0 has recorded none, so the backup of its origin supplies them.
pub(crate) fn list_earlier_periods(
    point: &RestorePoint,
    points: &[RestorePoint],
) -> Vec<ExecutionPeriod> {
    let Some(origin) = point.origin.filter(|_| point.earlier_periods.is_empty()) else {
        return point.earlier_periods.clone();
    };
    let parent = points.iter().rfind(|other| {
        other.lineage == origin.lineage
            && other.origin.is_none_or(|earlier| earlier.base_block < origin.base_block)
    });
    parent.map_or(Vec::new(), |it| list_execution_periods(it, points, origin.restored_block))
}

/// Without `lineage`, the archive must have a single ledger: a successor may be only a trial.
pub(crate) fn select_lineage(
    points: &[RestorePoint],
    lineage: Option<Lineage>,
) -> anyhow::Result<Lineage> {
    let mut lineages = points.iter().map(|point| point.lineage);
    if let Some(lineage) = lineage {
        let has_point = lineages.any(|other| other == lineage);
        ensure!(has_point, "it has no restore point of lineage {lineage}");
        return Ok(lineage);
    }
    let newest = lineages.next_back().context("it has no restore point")?;
    if let Some(other) = lineages.find(|&other| other != newest) {
        bail!(
            "it has backups of several ledgers, such as {other} and {newest}; see \
             `mergeledger backup list`, and choose one with --lineage"
        );
    }
    Ok(newest)
}

/// Checks `--to-block` for the ledger of `point`, which is restorable through `last_block`.
pub(crate) fn check_target_block(
    (point, last_block): (&RestorePoint, BlockNumber),
    points: &[RestorePoint],
    block: BlockNumber,
) -> anyhow::Result<()> {
    ensure!(
        block <= last_block,
        "--to-block is {block}, but the last restorable block is {last_block}"
    );
    if let Some(gap) = list_gaps(point, points).into_iter().find(|gap| gap.contains(&block)) {
        bail!(
            "--to-block is {block}, but a restore made lineage {} skip from block {} to block {}; \
             see `mergeledger backup list`",
            point.lineage,
            gap.start.saturating_sub(1),
            gap.end
        );
    }
    point.list_unrestorable_blocks(block).map(drop)
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::archive::ArchivePosition;
    use mergeledger_protocol::backup::Origin;

    use super::*;
    use crate::objects::SuspensionPeriod;

    /// Block N is cut at time N.
    fn create_point(lineage: u64, block: u64, parent: Option<(u64, u64)>) -> RestorePoint {
        let create_origin = |(lineage, block)| Origin {
            lineage: Lineage(lineage),
            restored_block: BlockNumber(block),
            base_block: BlockNumber(1000 * lineage),
            timestamp_micros: block,
            inherits_history: false,
            plan_hash: 1,
        };
        RestorePoint {
            id: Lineage(lineage),
            lineage: Lineage(lineage),
            origin: parent.map(create_origin),
            earlier_gaps: Vec::new(),
            assets: Vec::new(),
            audit_log: Default::default(),
            positions: vec![ArchivePosition { block: BlockNumber(block), ..Default::default() }],
            inherited: Vec::new(),
            checkpoints: None,
            replay_start_block: None,
            earlier_periods: Vec::new(),
            legacy_end_block: None,
            protocol_6_block: None,
            suspension_periods: Vec::new(),
            block_interval: Default::default(),
            last_cut_block: BlockNumber(block),
            last_cut_micros: block,
            clock_micros: None,
        }
    }

    #[track_caller]
    fn check_result<T>(result: anyhow::Result<T>, expected_error: Option<&str>) {
        let error = result.err().map(|error| error.to_string());
        match (&error, expected_error) {
            (Some(error), Some(text)) => assert!(error.contains(text), "{error}"),
            _ => assert_eq!(error.as_deref(), expected_error),
        }
    }

    #[test]
    fn several_ledgers_need_a_lineage_even_if_one_succeeds_the_other() {
        let points = [create_point(1, 50, None), create_point(2, 1020, Some((1, 50)))];
        assert_eq!(select_lineage(&points[..1], None).unwrap(), Lineage(1));
        assert_eq!(select_lineage(&points, Some(Lineage(1))).unwrap(), Lineage(1));
        check_result(select_lineage(&points, None), Some("choose one with --lineage"));
        check_result(select_lineage(&points, Some(Lineage(9))), Some("lineage 0000000000000009"));
        check_result(select_lineage(&[], None), Some("no restore point"));
    }

    /// seals-3
    #[test]
    fn periods_come_from_the_point_or_else_from_the_backups_of_its_ancestors() {
        let mut points = [
            create_point(1, 60, None),
            create_point(2, 1030, Some((1, 50))),
            create_point(3, 2020, Some((2, 1020))),
        ];
        for (point, start_block) in points.iter_mut().zip([9, 1000, 2000]) {
            point.replay_start_block = Some(BlockNumber(start_block));
        }
        let list_blocks = |point, points, last_block| {
            let periods = list_execution_periods(point, points, BlockNumber(last_block));
            Vec::from_iter(periods.iter().map(|it| (it.blocks.start.0, it.blocks.end.0)))
        };
        assert_eq!(list_blocks(&points[2], &points, 2005), [(10, 51), (1001, 1021), (2001, 2006)]);
        assert_eq!(list_blocks(&points[2], &points[1..], 2000), [(1001, 1021)]);
        let earlier_periods = list_earlier_periods(&points[2], &points);
        let point = RestorePoint { earlier_periods, ..points[2].clone() };
        assert_eq!(list_blocks(&point, &[], 40), [(10, 41)]);
    }

    #[test]
    fn skipped_blocks_and_suspension_periods_are_not_restorable() {
        let points = [create_point(2, 1020, Some((1, 50))), create_point(3, 2020, Some((2, 1020)))];
        let periods = [(2005, Some(2008)), (2022, None)].map(|(first, end)| SuspensionPeriod {
            first_block: BlockNumber(first),
            end_block: end.map(BlockNumber),
        });
        let point = RestorePoint { suspension_periods: periods.into(), ..points[1].clone() };
        for (block, expected_error) in [
            (50, None),
            (51, Some("skip from block 50 to block 1000")),
            (1000, None),
            (1999, Some("skip from block 1020 to block 2000")),
            (2004, None),
            (2005, Some("a block from 2008 on, or pass --to-block 2004")),
            (2007, Some("within a `backup replay`")),
            (2008, None),
            (2021, None),
            (2025, Some("finish the replay with release 0.4.0")),
            (2026, Some("the last restorable block is 2025")),
        ] {
            let result =
                check_target_block((&point, BlockNumber(2025)), &points, BlockNumber(block));
            check_result(result, expected_error);
        }
    }
}
