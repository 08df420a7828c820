//! Derives the input of the [row policy](super::row_policy) from the nodes' reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_protocol::cut::ReplicaReport;
use mergeledger_protocol::rows::{MIN_REDUNDANT_ROW_COUNT, RowSet, RowStep};
use mergeledger_protocol::status::PendingMoves;
use mergeledger_types::{MonotonicTime, NodeId, ShardId};

use super::row_policy::{RowHealth, plan_row_step};
use crate::context::Context;
use crate::reports::ReportTable;
use crate::state::State;

/// A row's silence is recorded in the state after this fraction of `demotion_timeout`.
const SILENCE_RECORD_DIVISOR: u32 = 20;

#[derive(Default)]
pub(super) struct RowPlanner {
    /// When this leader first saw the current joint configuration.
    joint_start_time: Option<MonotonicTime>,
}

/// The reports of the current epochs.
struct RowReports<'a> {
    context: &'a Context,
    state: &'a State,
    reports: &'a ReportTable,
    replica_reports: BTreeMap<(ShardId, NodeId), &'a ReplicaReport>,
}

impl RowPlanner {
    pub fn plan_step(
        &mut self,
        context: &Context,
        state: &State,
        reports: &ReportTable,
    ) -> Option<RowStep> {
        let is_joint = state.config.get_row_roles().is_joint();
        let start_time = is_joint.then(|| self.joint_start_time.unwrap_or(context.now));
        let joint_duration = start_time.map_or(Duration::ZERO, |time| context.now - time);
        let step = RowReports::new(context, state, reports)?.plan_step(joint_duration);
        self.joint_start_time = start_time.filter(|_| step.is_none());
        step
    }
}

/// Returns the silent rows, if the state has others. A new leader keeps a row until it reports.
pub(super) fn plan_silent_rows(
    context: &Context,
    state: &State,
    reports: &ReportTable,
) -> Option<RowSet> {
    let row_reports = RowReports::new(context, state, reports)?;
    let recorded = RowSet::from_iter(state.row_silence_micros.keys().copied());
    let delay = context.limits.demotion_timeout / SILENCE_RECORD_DIVISOR;
    let unheard = row_reports.select_rows(|_, node| !reports.can_write(context, node));
    let down = row_reports.select_rows(|_, node| reports.is_down(context, state, node, delay));
    Some(unheard & (recorded | down)).filter(|&rows| rows != recorded)
}

/// Counts each learner that has not caught up as a move, and any other unfinished change as one.
pub(super) fn add_row_changes(
    moves: &mut PendingMoves,
    context: &Context,
    state: &State,
    reports: &ReportTable,
) {
    let Some(row_reports) = RowReports::new(context, state, reports) else { return };
    let roles = state.config.get_row_roles();
    let mut destinations = BTreeSet::from_iter(moves.unreachable_destinations.drain(..));
    for row in (roles.get_learner_rows() - roles.removing).iter() {
        for (shard, node) in state.config.iter_row_replicas(row) {
            if reports.can_write(context, node) {
                moves.move_count += usize::from(!row_reports.is_ready(shard, node));
            } else {
                destinations.insert(node);
            }
        }
    }
    moves.unreachable_destinations.extend(destinations);
    let is_changing = roles.is_joint()
        || !roles.removing.is_empty()
        || row_reports.plan_step(Duration::ZERO).is_some();
    moves.move_count += usize::from(is_changing);
}

impl<'a> RowReports<'a> {
    /// Returns `None` if the cluster has too few rows for any change.
    fn new(context: &'a Context, state: &'a State, reports: &'a ReportTable) -> Option<Self> {
        (usize::from(state.config.row_count) > MIN_REDUNDANT_ROW_COUNT).then(|| {
            let replica_reports = (reports.iter_replica_reports(state))
                .map(|(node, report)| ((report.shard, node), report))
                .collect();
            Self { context, state, reports, replica_reports }
        })
    }

    fn plan_step(&self, joint_duration: Duration) -> Option<RowStep> {
        let Self { context, state, reports, .. } = *self;
        let (config, limits) = (&state.config, &context.limits);
        let roles = config.get_row_roles();
        #[cfg(feature = "planted-bugs")]
        if limits.quorum_changes_at_once && roles.is_joint() {
            return Some(RowStep::Finish);
        }
        let is_down = |node, timeout| reports.is_down(context, state, node, timeout);
        let cut_window = limits.get_cut_window(config.block_interval) as u32;
        let joint_timeout = limits.voter_replacement_timeout + config.block_interval * cut_window;
        let reachable_rows = self.select_rows(|_, it| !is_down(it, limits.get_report_timeout()));
        let voters = state.membership.voters.iter();
        let health = RowHealth {
            // Without a committed digest, a promoted copy would confirm its source.
            ready: self.select_rows(|shard, node| {
                !state.watermark_digests.is_empty() && self.is_ready(shard, node)
            }),
            silent: self.select_silent_rows(),
            synced: self.select_rows(|shard, node| self.is_synced(shard, node)),
            has_joint_watermark: state.watermark > state.row_change_block,
            voter_rows: (voters.filter(|_| state.membership.outgoing_voters.is_empty()))
                .filter_map(|voter| Some(config.find_node(voter.node)?.row))
                .collect(),
            is_change_stalled: !roles.target.is_subset(reachable_rows)
                || joint_duration >= joint_timeout,
            releasable: self.select_rows(|shard, node| {
                let placement = config.get_placement(shard);
                let is_in_row = |it| config.find_node(it).map(|record| record.row);
                let is_moving = [placement.joining, placement.leaving]
                    .into_iter()
                    .flatten()
                    .any(|other| is_in_row(other) == is_in_row(node));
                !is_moving
                    && (self.find_report(shard, node).is_some()
                        || is_down(node, limits.voter_replacement_timeout))
            }),
        };
        plan_row_step(roles, &config.row_regions, &health)
    }

    /// The record of an earlier leader counts once this one has missed the row's reports too.
    fn select_silent_rows(&self) -> RowSet {
        let Self { context, state, reports, .. } = *self;
        let select_down_rows =
            |timeout| self.select_rows(|_, node| reports.is_down(context, state, node, timeout));
        let timeout = context.limits.demotion_timeout;
        let recorded_micros = (timeout - timeout / SILENCE_RECORD_DIVISOR).as_micros() as u64;
        let expired_rows = (state.row_silence_micros.iter())
            .filter(|&(_, micros)| state.last_timestamp_micros - micros >= recorded_micros)
            .map(|(&row, _)| row);
        select_down_rows(timeout)
            | select_down_rows(context.limits.get_report_timeout()) & expired_rows.collect()
    }

    /// Returns the rows in which `is_selected` holds for every replica.
    fn select_rows(&self, is_selected: impl Fn(ShardId, NodeId) -> bool) -> RowSet {
        let config = &self.state.config;
        let is_row_selected =
            |&row: &u8| config.iter_row_replicas(row).all(|(shard, node)| is_selected(shard, node));
        config.get_row_roles().all.iter().filter(is_row_selected).collect()
    }

    fn is_ready(&self, shard: ShardId, node: NodeId) -> bool {
        let cut_window = self.context.limits.get_cut_window(self.state.config.block_interval);
        let max_lag = self.reports.early_blocks.count_blocks_in_windows(cut_window);
        self.find_report(shard, node)
            .is_some_and(|it| it.durable_block + max_lag >= self.state.watermark)
    }

    /// The blocks above the replica's own watermark do not count, because they may be wrong.
    fn is_synced(&self, shard: ShardId, node: NodeId) -> bool {
        self.find_report(shard, node).is_some_and(|report| {
            report.durable_block >= self.state.row_change_block + report.digests.len() as u64
        })
    }

    fn find_report(&self, shard: ShardId, node: NodeId) -> Option<&ReplicaReport> {
        let report = self.replica_reports.get(&(shard, node)).copied();
        report.filter(|_| self.reports.can_write(self.context, node))
    }
}
