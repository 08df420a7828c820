//! The next change of the rows, as a pure function. `row_model` checks it exhaustively.
//!
//! Five rows vote while all five can, and otherwise three. One policy therefore serves `row add`,
//! `row remove`, demotion and promotion. See `journal/changing-rows.md`.

use std::cmp::Reverse;

use mergeledger_protocol::regions::{MIN_REDUNDANT_REGION_COUNT, RowRegions};
use mergeledger_protocol::rows::{
    MAX_ROW_COUNT, MIN_REDUNDANT_ROW_COUNT, RowRoles, RowSet, RowStep,
};

/// What the leader knows. Safety depends only on `synced` and `has_joint_watermark`.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RowHealth {
    /// Every replica has reported in its current epoch, from near the watermark.
    pub ready: RowSet,
    /// Every node has been down for `demotion_timeout`.
    pub silent: RowSet,
    /// Every replica has reported in its current epoch that it has fsynced all blocks that were cut
    /// before the joint configuration.
    pub synced: RowSet,
    /// The watermark has passed those blocks, which took a joint quorum.
    pub has_joint_watermark: bool,
    /// The rows that have a voter of the sequencer. Empty while its voters change.
    pub voter_rows: RowSet,
    /// A node of the target rows is down, or the joint configuration has timed out.
    pub is_change_stalled: bool,
    /// Learners that are being removed, and have no block that the archive lacks. Or they are down.
    pub releasable: RowSet,
}

pub(super) fn plan_row_step(
    roles: RowRoles,
    regions: &RowRegions,
    health: &RowHealth,
) -> Option<RowStep> {
    if roles.is_joint() {
        // Five rows promise to survive any two, so the sequencer must do so first.
        let has_voters =
            roles.target.len() <= MIN_REDUNDANT_ROW_COUNT || roles.target == health.voter_rows;
        if roles.target.is_subset(health.synced) && health.has_joint_watermark && has_voters {
            return Some(RowStep::Finish);
        }
        return health.is_change_stalled.then_some(RowStep::Cancel);
    }
    if let Some(row) = (roles.removing & roles.get_learner_rows() & health.releasable).iter().next()
    {
        return Some(RowStep::Drop(row));
    }
    let target = select_target(roles, regions, health).filter(|&target| target != roles.voting)?;
    roles.is_quorum(health.ready).then_some(RowStep::Start(target))
}

fn select_target(roles: RowRoles, regions: &RowRegions, health: &RowHealth) -> Option<RowSet> {
    let RowRoles { all, voting, removing, .. } = roles;
    // A learner that is being removed reports its archive's state, and not its progress.
    let candidates = health.ready - (removing - voting);
    if (candidates - removing).len() == usize::from(MAX_ROW_COUNT) {
        return Some(candidates);
    }
    let has_enough_regions = |rows| regions.count_regions(rows) >= MIN_REDUNDANT_REGION_COUNT;
    let is_spread =
        |rows| has_enough_regions(rows) || !has_enough_regions(all - health.silent - removing);
    let target = (0..=candidates.0)
        .map(RowSet)
        .filter(|rows| rows.is_subset(candidates) && rows.len() == MIN_REDUNDANT_ROW_COUNT)
        .filter(|&rows| is_spread(rows))
        .min_by_key(|&rows| ((rows & removing).len(), Reverse((rows & voting).len())))?;
    let has_spare_row = (voting - health.silent).len() > voting.len() / 2 + 1;
    let completes_removal = !(voting & removing).is_empty() && (target & removing).is_empty();
    (!has_spare_row || completes_removal || !is_spread(voting)).then_some(target)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row is its region's letter, in upper case if it votes, and then its state: `+` is ready,
    /// `?` is neither ready nor silent, `-` is silent, and `x` is ready and being removed.
    fn plan_target(rows: &str) -> Option<String> {
        let rows = Vec::from_iter(rows.split(' ').map(str::as_bytes));
        let select_rows = |is_selected: &dyn Fn(&[u8]) -> bool| -> RowSet {
            (0..).zip(&rows).filter(|(_, row)| is_selected(row)).map(|(row, _)| row).collect()
        };
        let roles = RowRoles {
            voting: select_rows(&|row| row[0].is_ascii_uppercase()),
            removing: select_rows(&|row| row[1] == b'x'),
            ..RowRoles::new(rows.len() as u8)
        };
        let health = RowHealth {
            ready: select_rows(&|row| b"+x".contains(&row[1])),
            silent: select_rows(&|row| row[1] == b'-'),
            ..RowHealth::default()
        };
        let names = rows.iter().map(|row| char::from(row[0].to_ascii_lowercase()).to_string());
        plan_row_step(roles, &RowRegions(names.collect()), &health).map(|step| match step {
            RowStep::Start(target) => target.iter().map(|row| row.to_string()).collect(),
            other => format!("{other:?}"),
        })
    }

    #[test]
    fn five_rows_vote_if_they_can_and_otherwise_three_in_different_regions() {
        for (rows, expected) in [
            ("A+ A+ B+ B+ C+", None),
            ("A- A+ B+ B+ C+", None),
            ("A- A? B+ B+ C+", None),
            ("A- A- B+ B+ C+", Some("234")),
            ("A- A- B+ B? C+", None),
            ("a? a- B+ B+ C+", None),
            ("a+ a- B+ B+ C+", Some("024")),
            ("a+ a+ B+ B+ C+", Some("01234")),
            ("a+ a+ B+ B+ C-", Some("023")),
            ("a+ a+ B- B- C+", None),
            ("A+ B+ C+ a+", None),
            ("A? B+ C+ a+", None),
            ("A- B+ C+ a+", Some("123")),
            ("A+ B+ C? a+", None),
            ("A+ B+ C-", None),
            ("A+ B+ C+ Ax Bx", Some("012")),
            ("A+ B+ C? Ax Bx", None),
            ("Ax A+ B+ B+ C?", None),
            ("Ax A+ B+ B+ C+", Some("124")),
            ("Ax B+ C+ A- B-", Some("012")),
            ("Ax B+ C+ a+", Some("123")),
            ("A- B+ C+ ax", None),
        ] {
            assert_eq!(plan_target(rows).as_deref(), expected, "rows={rows}");
        }
    }
}
