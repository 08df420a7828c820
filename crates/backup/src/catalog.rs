//! The backups in an archive, and the choice between them.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use mergeledger_archive::Archive;
use mergeledger_types::{BlockNumber, Lineage};

use crate::objects::{BackupObjects, PointName, RestorePoint};

#[derive(Clone, Debug)]
pub struct Backup {
    /// Ascending, and not empty.
    pub points: Vec<PointName>,
    pub newest_point: RestorePoint,
}

/// Returns the backups that have a restore point, by ascending block.
pub fn list_backups(archive: &Archive) -> anyhow::Result<Vec<Backup>> {
    let mut backups = Vec::new();
    for id in archive.list_directories("")?.iter().filter_map(|name| name.parse().ok()) {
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

/// Chooses among `points`, which ascend. Without `lineage`, the choice must not be a guess: one
/// ledger has to be the successor of all others that have `block`.
pub(crate) fn select_point(
    points: &[RestorePoint],
    lineage: Option<Lineage>,
    block: Option<BlockNumber>,
) -> anyhow::Result<&RestorePoint> {
    let matches_lineage = |point: &&RestorePoint| lineage.is_none_or(|id| point.lineage == id);
    let mut candidates: Vec<_> = points.iter().filter(matches_lineage).collect();
    let newest_block = candidates.last().map(|point| point.get_block()).with_context(|| {
        lineage.map_or("it has no restore point".to_owned(), |lineage| {
            format!("it has no restore point of lineage {lineage}")
        })
    })?;
    if let Some(block) = block {
        ensure!(
            block <= newest_block,
            "--to-block is {block}, but the last restorable block is {newest_block}"
        );
        candidates.retain(|point| block <= point.get_block());
        let find_gap =
            |point| list_gaps(point, points).into_iter().find(|gap| gap.contains(&block));
        let newest = *candidates.last().expect("the newest point reaches the block");
        candidates.retain(|point| find_gap(point).is_none());
        if let Some(gap) = find_gap(newest).filter(|_| candidates.is_empty()) {
            bail!(
                "--to-block is {block}, but no backup has that block: a restore made lineage {} \
                 skip from block {} to block {}; see `mergeledger backup list`",
                newest.lineage,
                gap.start.saturating_sub(1),
                gap.end
            );
        }
        // The earlier blocks of a restored ledger belong to its origin, if that is present too.
        let has_block =
            |point: &&RestorePoint| point.origin.is_none_or(|origin| origin.base_block <= block);
        if candidates.iter().any(has_block) {
            candidates.retain(has_block);
        }
    }
    // A ledger that went on beside its copy has reached blocks that were cut after the restore.
    let is_superseded = |point: &RestorePoint| {
        candidates.iter().any(|other| {
            other.origin.is_some_and(|origin| {
                origin.lineage == point.lineage && point.last_cut_micros <= origin.timestamp_micros
            })
        })
    };
    let current: Vec<_> =
        candidates.iter().copied().filter(|point| !is_superseded(point)).collect();
    let newest = *current.last().context("its restore points supersede each other")?;
    if let Some(other) = current.iter().find(|point| point.lineage != newest.lineage) {
        bail!(
            "it has backups of several ledgers, such as {} and {}; see `mergeledger backup list`, \
             and choose one with --lineage",
            other.lineage,
            newest.lineage
        );
    }
    Ok(newest)
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::archive::ArchivePosition;
    use mergeledger_protocol::backup::Origin;

    use super::*;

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
            positions: vec![ArchivePosition { block: BlockNumber(block), ..Default::default() }],
            inherited: Vec::new(),
            replay_start_block: None,
            suspension_periods: Vec::new(),
            block_interval: Default::default(),
            last_cut_block: BlockNumber(block),
            last_cut_micros: block,
            clock_micros: None,
        }
    }

    #[test]
    fn selects_only_an_unambiguous_ledger() {
        let (first, restored) = (create_point(1, 50, None), create_point(2, 1020, Some((1, 50))));
        let (continued, unrelated) = (create_point(1, 60, None), create_point(3, 70, None));
        let third = create_point(3, 2020, Some((2, 1020)));
        let cases = [
            (vec![&first, &restored], None, Some(500), Err("skip from block 50 to block 1000")),
            (vec![&continued, &restored], None, Some(55), Ok((1, 60))),
            (vec![&continued, &restored], Some(2), Some(55), Err("no backup has that block")),
            (vec![&restored, &third], None, Some(500), Err("skip from block 50 to block 1000")),
            (vec![&first], None, None, Ok((1, 50))),
            (vec![&first, &continued], None, Some(7), Ok((1, 60))),
            (vec![&first, &restored], None, None, Ok((2, 1020))),
            (vec![&first, &restored], None, Some(40), Ok((1, 50))),
            (vec![&restored], None, Some(40), Ok((2, 1020))),
            (vec![&first, &restored], Some(1), None, Ok((1, 50))),
            (vec![&continued, &restored], None, None, Err("several ledgers")),
            (vec![&first, &unrelated], None, None, Err("several ledgers")),
            (vec![&first], None, Some(51), Err("the last restorable block is 50")),
            (vec![&first], Some(9), None, Err("no restore point of lineage 0000000000000009")),
            (vec![], None, None, Err("no restore point")),
        ];
        for (index, (points, lineage, block, expected)) in cases.into_iter().enumerate() {
            let points: Vec<_> = points.into_iter().cloned().collect();
            let result = select_point(&points, lineage.map(Lineage), block.map(BlockNumber));
            match (result.map(|point| (point.lineage.0, point.get_block().0)), expected) {
                (Ok(actual), Ok(expected)) => assert_eq!(actual, expected, "case {index}"),
                (Err(error), Err(text)) => assert!(error.to_string().contains(text), "{error}"),
                (result, _) => panic!("case {index} gave {result:?}"),
            }
        }
    }
}
