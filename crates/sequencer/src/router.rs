//! A node's paths to the leader: who leads, where its reports go, and whether those paths work.
//!
//! A report returns on each path on which the newest pushes came: directly, or through two relays.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergeledger_protocol::flow::ClusterLoad;
use mergeledger_protocol::routes::Routes;
use mergeledger_types::{MonotonicTime, NodeId};

use crate::context::Context;
use crate::message::{Feed, FeedContent, Leadership, Message, NodeReport, Push, Route};
use crate::relay::Relay;

/// A node whose pushes and reports pass a relay finds a failed link only by an overdue request. It
/// then keeps its proxy this long, so that few requests wait for that timeout.
const MIN_PROXY_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Router {
    leadership: Option<Leadership>,
    last_push_sequence: u64,
    last_push_time: Option<MonotonicTime>,
    last_unproxied_push_time: Option<MonotonicTime>,
    first_push_time: MonotonicTime,
    /// Since then, every push has listed this node as overdue.
    report_overdue_time: Option<MonotonicTime>,
    is_request_overdue: bool,
    min_proxy_end_time: MonotonicTime,
    /// The relays, or the leader, that delivered one of the two newest unproxied pushes, with the
    /// sequence number of each one's last push.
    push_sources: BTreeMap<NodeId, u64>,
    pub relay: Relay,
    /// Of the last other leader that has pushed one.
    min_commit_duration: Option<Duration>,
    /// The last one that any leader has set, including this node.
    pub cluster_load: ClusterLoad,
    /// Those of the newest push.
    pub routes: Arc<Routes>,
}

impl Router {
    pub fn get_leadership(&self) -> Option<Leadership> {
        self.leadership
    }

    /// Returns the time of the last sign of life from the newest leader.
    pub fn get_last_push_time(&self) -> Option<MonotonicTime> {
        self.last_push_time
    }

    /// After an aborted transfer, a new leader role continues the pushes of the same `leadership`.
    pub fn get_push_count(&self, leadership: Leadership) -> u64 {
        if self.leadership == Some(leadership) { self.last_push_sequence } else { 0 }
    }

    pub fn get_min_commit_duration(&self) -> Option<Duration> {
        self.min_commit_duration
    }

    /// Records a sign of life from `leadership`. Returns false if a later leader is known.
    fn observe_leader(&mut self, now: MonotonicTime, leadership: Leadership) -> bool {
        if self.leadership < Some(leadership) {
            let Self { min_commit_duration, cluster_load, .. } = *self;
            *self = Self {
                leadership: Some(leadership),
                first_push_time: now,
                min_commit_duration,
                cluster_load,
                routes: Arc::clone(&self.routes),
                ..Self::default()
            };
        }
        let is_current = self.leadership == Some(leadership);
        if is_current {
            self.last_push_time = Some(now);
        }
        is_current
    }

    pub fn record_own_push(&mut self, now: MonotonicTime, leadership: Leadership, sequence: u64) {
        if self.observe_leader(now, leadership) {
            self.last_push_sequence = sequence;
            self.last_unproxied_push_time = Some(now);
        }
    }

    pub fn handle_push(
        &mut self,
        context: &mut Context,
        from: NodeId,
        proxy: Option<NodeId>,
        push: Push,
        content: &FeedContent,
    ) {
        if !self.observe_leader(context.now, push.leadership) {
            return;
        }
        self.cluster_load = push.cluster_load;
        self.min_commit_duration = push.min_commit_duration.or(self.min_commit_duration);
        if push.sequence >= self.last_push_sequence {
            self.last_push_sequence = push.sequence;
            self.routes = Arc::clone(&push.routes);
            context.record_next_cut(push.leadership.node, push.time_to_next_cut);
            let is_overdue = push.overdue_nodes.contains(&context.node);
            self.report_overdue_time =
                is_overdue.then(|| self.report_overdue_time.unwrap_or(context.now));
        }
        if let Some(proxy) = proxy {
            if self.is_request_overdue {
                self.min_proxy_end_time = context.now + MIN_PROXY_DURATION;
            }
            // The push may answer a delayed request, through a node that this one no longer reaches.
            let route = context.proxy_routes.find_route(context.now, from);
            if route.is_none_or(|route| route.proxy == proxy)
                && (self.poll_link_failure(context) || context.now < self.min_proxy_end_time)
            {
                context.renew_proxy_route(from, proxy, get_push_timeout(context));
            }
            return;
        }
        self.last_unproxied_push_time = Some(context.now);
        let source = match &push.route {
            Route::Direct | Route::FromRelay { .. } => from,
            Route::ToRelay { is_primary, recipients } => {
                let route = Route::FromRelay { is_primary: *is_primary };
                let feed =
                    Feed { content: content.clone(), push: Some(Push { route, ..push.clone() }) };
                context.broadcast_message(recipients.iter().copied(), &Message::Feed(feed));
                self.relay.handle_push(context, &push, recipients);
                context.node
            }
        };
        let sequence = self.push_sources.entry(source).or_default();
        *sequence = push.sequence.max(*sequence);
        let newest_sequence = self.push_sources.values().copied().fold(0, u64::max);
        self.push_sources.retain(|_, sequence| newest_sequence - *sequence <= 1);
    }

    /// `request_time` is when the oldest unanswered request to the leader was made.
    pub fn poll_request_timeout(
        &mut self,
        context: &mut Context,
        request_time: Option<MonotonicTime>,
    ) {
        let timeout = get_push_timeout(context) + context.get_request_spread();
        self.is_request_overdue = request_time
            .is_some_and(|time| context.poll_deadline(time.max(self.first_push_time) + timeout));
    }

    /// Returns about when the leader got the last report, if it misses them and no proxy is known.
    pub fn find_report_loss_time(&self, context: &Context) -> Option<MonotonicTime> {
        let has_proxy = context.has_proxy_route(self.leadership?.node);
        let overdue_time = self.report_overdue_time.filter(|_| !has_proxy)?;
        Some(MonotonicTime(overdue_time.0.saturating_sub(context.limits.get_report_timeout())))
    }

    /// Returns whether pushes, reports or requests fail to arrive without a proxy.
    pub fn poll_link_failure(&self, context: &mut Context) -> bool {
        let timeout = get_push_timeout(context);
        self.report_overdue_time.is_some()
            || self.is_request_overdue
            || self
                .last_unproxied_push_time
                .is_none_or(|time| context.poll_deadline(time + timeout))
    }

    /// A node whose own proxy is the `leader` has failed relays, but a working link.
    pub fn can_be_proxy(&self, context: &mut Context, leader: NodeId) -> bool {
        let route = context.proxy_routes.find_route(context.now, leader);
        !self.poll_link_failure(context) || route.is_some_and(|route| route.proxy == leader)
    }

    fn iter_relays(&self) -> impl Iterator<Item = NodeId> {
        let leader = self.leadership.map(|leadership| leadership.node);
        self.push_sources.keys().copied().filter(move |&source| Some(source) != leader)
    }

    pub fn has_relay(&self) -> bool {
        self.iter_relays().next().is_some()
    }

    /// Returns the leader if only the paths through the relays are known to have failed.
    pub fn find_untried_leader(&self) -> Option<NodeId> {
        Some(self.leadership.filter(|_| self.has_relay() && !self.is_request_overdue)?.node)
    }

    pub fn send_report(&self, context: &mut Context, report: NodeReport) {
        let Some(Leadership { node: leader, .. }) = self.leadership else { return };
        if self.has_relay() {
            context.broadcast_message(self.iter_relays(), &Message::RelayReport(report.clone()));
        }
        let message = Message::Reports(vec![report]);
        if self.has_relay() && !self.push_sources.contains_key(&leader) {
            context.send_through_proxy(leader, &message);
        } else {
            context.send_message(leader, message);
        }
    }

    pub fn poll(&mut self, context: &mut Context, min_block_interval: Duration) {
        if let Some(leadership) = self.leadership {
            self.relay.forward_due_reports(context, leadership.node, min_block_interval);
        }
    }
}

fn get_push_timeout(context: &Context) -> Duration {
    context.limits.keepalive_interval * 6 / 5
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::create_feed;

    #[test]
    fn answer_to_a_delayed_request_replaces_only_an_expired_proxy() {
        let Feed { content, push: Some(push) } = create_feed() else { panic!("expected a push") };
        let (node, leader) = (push.overdue_nodes[0], push.leadership.node);
        let mut context = Context::new(node, 1, Default::default(), MonotonicTime::default());
        let mut router = Router::default();
        for (millis, proxy, expected) in [(0, 20, 20), (100, 21, 20), (200, 20, 20), (500, 21, 21)]
        {
            context.now = MonotonicTime(Duration::from_millis(millis));
            router.handle_push(&mut context, leader, Some(NodeId(proxy)), push.clone(), &content);
            let route = context.proxy_routes.find_route(context.now, leader).unwrap();
            assert_eq!(route.proxy, NodeId(expected), "at {millis} ms");
        }
    }
}
