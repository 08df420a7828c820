//! The leader's table of each node's latest report, which is also its failure detector.
//!
//! The table is not replicated. A new leader presumes that every node was up when it took over.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_protocol::early_cuts::EarlyBlockCounter;
use mergeledger_protocol::{cut::ReplicaReport, flow::LoadReport};
use mergeledger_types::{MonotonicTime, NodeId};

use crate::{context::Context, membership::Member, message::NodeReport, state::State};

#[derive(Default)]
pub(crate) struct ReportTable {
    nodes: BTreeMap<NodeId, NodeHealth>,
    /// Relates the lags in the reports to time.
    pub early_blocks: EarlyBlockCounter,
}

struct NodeHealth {
    report: Option<NodeReport>,
    last_report_time: MonotonicTime,
    last_unproxied_report_time: MonotonicTime,
    last_unstalled_report_time: MonotonicTime,
    /// The time of the last report without a stalled disk and without a proxy, which Raft does not use.
    last_eligible_time: MonotonicTime,
}

impl ReportTable {
    /// Starts the timeouts of nodes that are new in `state`, and forgets dropped nodes.
    pub fn synchronize_nodes(&mut self, now: MonotonicTime, state: &State) {
        self.nodes.retain(|&node, _| state.config.find_node(node).is_some());
        for record in &state.config.nodes {
            let health = NodeHealth {
                report: None,
                last_report_time: now,
                last_unproxied_report_time: now,
                last_unstalled_report_time: now,
                last_eligible_time: now,
            };
            self.nodes.entry(record.id).or_insert(health);
        }
    }

    /// Discards the report of a process that has been superseded.
    pub fn remove_report(&mut self, node: NodeId) {
        if let Some(health) = self.nodes.get_mut(&node) {
            health.report = None;
        }
    }

    /// Ignores a report that is outdated, or is not from the node's registered process.
    pub fn insert_report(
        &mut self,
        context: &Context,
        state: &State,
        report: NodeReport,
        is_proxied: bool,
    ) {
        let Some(health) = self.nodes.get_mut(&report.node) else { return };
        if state.find_registration(report.node, report.id.boot_nonce).is_none() {
            return;
        }
        let now = context.now;
        let last_sequence = health.report.as_ref().map(|last| last.id.sequence);
        // The copy through a proxy may have arrived first.
        if !is_proxied && last_sequence <= Some(report.id.sequence) {
            health.last_unproxied_report_time = now;
            if !report.voter.is_disk_stalled && !context.has_proxy_route(report.node) {
                health.last_eligible_time = now;
            }
        }
        if last_sequence < Some(report.id.sequence) {
            health.last_report_time = now;
            if !report.voter.is_disk_stalled {
                health.last_unstalled_report_time = now;
            }
            health.report = Some(report);
        }
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &NodeReport> {
        self.nodes.values().filter_map(|health| health.report.as_ref())
    }

    /// Yields the replica reports of the current epochs.
    pub fn iter_replica_reports<'a>(
        &'a self,
        state: &'a State,
    ) -> impl Iterator<Item = (NodeId, &'a ReplicaReport)> {
        let is_current = |report: &ReplicaReport| {
            let placement = state.config.shards.get(report.shard.to_index());
            placement.is_some_and(|placement| placement.epoch == report.epoch)
        };
        self.iter_reports()
            .flat_map(|report| report.replicas.iter().map(|replica| (report.node, replica)))
            .filter(move |(_, replica)| is_current(replica))
    }

    pub fn find_recent_report(&self, context: &Context, node: NodeId) -> Option<&NodeReport> {
        self.nodes.get(&node)?.report.as_ref().filter(|_| !self.is_overdue(context, node))
    }

    pub fn list_recent_loads(
        &self,
        context: &Context,
        is_selected: impl Fn(NodeId) -> bool,
    ) -> Vec<LoadReport> {
        let nodes = self.nodes.keys().filter(|&&node| is_selected(node));
        let reports = nodes.filter_map(|&node| self.find_recent_report(context, node));
        reports.map(|report| report.load).collect()
    }

    pub fn is_overdue(&self, context: &Context, node: NodeId) -> bool {
        self.get_report_age(context, node) >= context.limits.get_report_timeout()
    }

    pub fn is_overdue_without_proxy(&self, context: &Context, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|health| {
            context.now - health.last_unproxied_report_time >= context.limits.get_report_timeout()
        })
    }

    pub fn get_report_age(&self, context: &Context, node: NodeId) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |health| context.now - health.last_report_time)
    }

    /// Returns whether `node` has been silent or had a stalled disk for `timeout`. A much shorter
    /// silence suffices if it was declared lost.
    pub fn is_down(
        &self,
        context: &Context,
        state: &State,
        node: NodeId,
        timeout: Duration,
    ) -> bool {
        (state.lost_nodes.contains(&node) && self.is_overdue(context, node))
            || (self.nodes.get(&node))
                .is_some_and(|health| context.now - health.last_unstalled_report_time >= timeout)
    }

    /// Returns whether `node` has recently reported a working disk.
    pub fn can_write(&self, context: &Context, node: NodeId) -> bool {
        self.find_recent_report(context, node).is_some_and(|report| !report.voter.is_disk_stalled)
    }

    pub fn has_voter_failed(&self, context: &Context, state: &State, node: NodeId) -> bool {
        let timeout = context.limits.voter_replacement_timeout;
        self.is_down(context, state, node, timeout)
            || self.nodes.get(&node).is_some_and(|h| context.now - h.last_eligible_time >= timeout)
    }

    /// Returns whether the node's current process is known not to act as `member`.
    pub fn is_member_obsolete(&self, state: &State, member: &Member) -> bool {
        let report = self.nodes.get(&member.node).and_then(|health| health.report.as_ref());
        report.is_some_and(|report| {
            member.boot_nonce != Some(report.id.boot_nonce)
                || report.voter.retired_member >= Some((state.position.generation, member.id))
        })
    }
}
