//! The leader's fan-out of the feed.
//!
//! In a large cluster, nodes form groups of about `sqrt(2 * node_count)`. Two relays per group each
//! forward every push and every report, so the failure of one delays nothing.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::flow::ClusterLoad;
use mergeledger_protocol::routes::Routes;
use mergeledger_types::NodeId;

use crate::context::Context;
use crate::message::{Feed, FeedContent, Leadership, Message, Push, Route};
use crate::relay_selection::{RELAY_COUNT_PER_GROUP, RelaySelector};
use crate::reports::ReportTable;
use crate::state::{LogPosition, State};

pub(crate) struct FeedDistributor {
    leadership: Leadership,
    pub min_commit_duration: Option<Duration>,
    pub cluster_load: ClusterLoad,
    pub routes: Arc<Routes>,
    push_count: u64,
    pub relays: RelaySelector,
}

impl FeedDistributor {
    pub fn new(
        leadership: Leadership,
        push_count: u64,
        cluster_load: ClusterLoad,
        routes: Arc<Routes>,
    ) -> Self {
        Self {
            leadership,
            min_commit_duration: None,
            cluster_load,
            routes,
            push_count,
            relays: RelaySelector::default(),
        }
    }

    pub fn get_push_count(&self) -> u64 {
        self.push_count
    }

    /// Tells a node without a feed who leads, without making it wait for the next push.
    pub fn announce_leader(
        &self,
        context: &mut Context,
        node: NodeId,
        reports: &ReportTable,
        base: LogPosition,
    ) {
        let push = Push {
            leadership: self.leadership,
            sequence: self.push_count,
            time_to_next_cut: Duration::ZERO,
            min_commit_duration: self.min_commit_duration,
            cluster_load: self.cluster_load,
            routes: Arc::clone(&self.routes),
            overdue_nodes: list_overdue_nodes(context, reports, &[node]),
            route: Route::Direct,
        };
        let content = FeedContent::Entries { base, entries: Vec::new() };
        let message = Message::Feed(Feed { content, push: Some(push) });
        // A direct copy would make the node conclude that it needs no proxy.
        if !context.send_through_proxy(node, &message) {
            context.send_message(node, message);
        }
    }

    /// Sends `content` to all other nodes.
    pub fn push_feed(
        &mut self,
        context: &mut Context,
        state: &State,
        reports: &ReportTable,
        content: &FeedContent,
        time_to_next_cut: Duration,
    ) {
        self.push_count += 1;
        context.record_next_cut(context.node, time_to_next_cut);
        let Self { leadership, push_count: sequence, min_commit_duration, cluster_load, .. } =
            *self;
        let routes = Arc::clone(&self.routes);
        let create_message = |context: &Context, route, recipients: &[NodeId]| {
            let push = Push {
                leadership,
                sequence,
                time_to_next_cut,
                min_commit_duration,
                cluster_load,
                routes: Arc::clone(&routes),
                overdue_nodes: list_overdue_nodes(context, reports, recipients),
                route,
            };
            Message::Feed(Feed { content: content.clone(), push: Some(push) })
        };
        // A group within one row keeps its traffic in one zone, and has one replica of a shard at most.
        let mut records: Vec<_> =
            state.config.nodes.iter().filter(|record| record.id != context.node).collect();
        records.sort_by_key(|record| record.row);
        let recipients: Vec<_> = records.iter().map(|record| record.id).collect();
        if recipients.len() < context.limits.max_direct_node_count {
            let message = create_message(context, Route::Direct, &recipients);
            return context.broadcast_message(recipients, &message);
        }
        let group_count = (recipients.len() / RELAY_COUNT_PER_GROUP).isqrt().max(1);
        let group_size = recipients.len().div_ceil(group_count).max(1);
        let groups: Vec<_> = recipients.chunks(group_size).collect();
        for (group, relays) in
            groups.iter().zip(self.relays.select_relays(context, state, reports, &groups))
        {
            for (index, relay) in relays.into_iter().enumerate() {
                let recipients = group.iter().copied().filter(|&node| node != relay).collect();
                let route = Route::ToRelay { is_primary: index == 0, recipients };
                context.send_message(relay, create_message(context, route, group));
            }
        }
        for node in recipients {
            if context.has_proxy_route(node) {
                context.send_through_proxy(node, &create_message(context, Route::Direct, &[node]));
            }
        }
    }
}

fn list_overdue_nodes(context: &Context, reports: &ReportTable, nodes: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&node| reports.is_overdue_without_proxy(context, node)).collect()
}
