//! The leader's choice of each group's relays.
//!
//! A node that has failed as a relay is tried again only after all others of its group have failed.
//! Its own reports arrive through its successors, so nothing shows whether its link still fails.

use std::collections::BTreeMap;

use mergeledger_types::{MonotonicTime, NodeId};

use crate::{context::Context, reports::ReportTable, state::State};

pub(crate) const RELAY_COUNT_PER_GROUP: usize = 2;

#[derive(Default)]
pub(crate) struct RelaySelector {
    /// For each current relay, when it was selected or last forwarded reports without a proxy.
    activity_times: BTreeMap<NodeId, MonotonicTime>,
    /// When each node last failed as a relay, or needed another node as its proxy.
    failure_times: BTreeMap<NodeId, MonotonicTime>,
}

impl RelaySelector {
    pub fn record_reports(&mut self, context: &Context, from: NodeId, proxy: Option<NodeId>) {
        if proxy.is_some_and(|proxy| proxy != context.node) {
            self.failure_times.insert(from, context.now);
        } else if let Some(time) = self.activity_times.get_mut(&from) {
            *time = context.now;
        }
    }

    /// A relay that gets no pushes still forwards reports.
    pub fn record_proxy_request(&mut self, now: MonotonicTime, from: NodeId) {
        if self.activity_times.contains_key(&from) {
            self.failure_times.insert(from, now);
        }
    }

    /// Returns the relays of each of `groups`.
    pub fn select_relays(
        &mut self,
        context: &Context,
        state: &State,
        reports: &ReportTable,
        groups: &[&[NodeId]],
    ) -> Vec<Vec<NodeId>> {
        let previous_times = std::mem::take(&mut self.activity_times);
        for (&relay, &time) in &previous_times {
            if context.now - time >= context.limits.get_report_timeout() {
                self.failure_times.insert(relay, context.now);
            }
        }
        let voters = state.membership.list_voter_nodes();
        let select_in_group = |group: &&[NodeId]| {
            let mut relays = group.to_vec();
            relays.sort_by_cached_key(|&node| {
                let failure_time = self.failure_times.get(&node).copied();
                // A new relay has untested links, so one that becomes a voter keeps its role.
                let is_new = !previous_times.contains_key(&node);
                (reports.is_overdue(context, node), failure_time, is_new, voters.contains(&node))
            });
            relays.truncate(RELAY_COUNT_PER_GROUP);
            for &relay in &relays {
                self.activity_times
                    .insert(relay, *previous_times.get(&relay).unwrap_or(&context.now));
            }
            relays
        };
        groups.iter().map(select_in_group).collect()
    }
}
