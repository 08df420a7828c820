//! A node's search for a proxy, while pushes, reports or the answer to a request are overdue.
//!
//! A candidate passes the request on only if its own link to a leader works, so a dead leader causes
//! one message per node and retry, spread over all nodes. A push through the candidate confirms it.
//! From then on, both ends send their traffic through it as well as on the usual path, and each
//! forwarded message renews the route. The routes expire once the usual path works again.
//!
//! If both relays of a node fail, its first candidate is the leader itself.

use mergeledger_protocol::config::NodeRecord;
use mergeledger_types::{MonotonicTime, NodeId};

use crate::context::Context;
use crate::message::Message;
use crate::router::Router;

/// Bounds the connections that a node opens during a long outage.
const MAX_CANDIDATE_COUNT: u64 = 16;
/// A prime above any node count. As a stride, it repeats no node and scatters over the rows.
const CANDIDATE_STRIDE: u64 = 2_654_435_761;

#[derive(Default)]
pub(crate) struct ProxySelector {
    /// `Some` during a search.
    retry_timer: Option<MonotonicTime>,
    request_count: u64,
    /// `request_count` at the start of the search.
    first_request_count: u64,
}

impl ProxySelector {
    /// Returns the confirmed proxy for the leader, if there is one.
    pub fn poll(
        &mut self,
        context: &mut Context,
        router: &Router,
        nodes: &[NodeRecord],
    ) -> Option<NodeId> {
        if let Some(leadership) = router.get_leadership()
            && let Some(route) = context.proxy_routes.find_route(context.now, leadership.node)
        {
            context.poll_deadline(route.expiry_time);
            self.retry_timer = None;
            return Some(route.proxy);
        }
        if !router.poll_link_failure(context) {
            self.retry_timer = None;
            return None;
        }
        if self.retry_timer.is_none() {
            self.first_request_count = self.request_count;
        }
        let leader =
            router.find_untried_leader().filter(|_| self.request_count == self.first_request_count);
        // A saturated leader finds every report overdue, and then gets every node's request.
        let timer = self.retry_timer.get_or_insert(context.now + context.get_request_offset() * 2);
        let retry_delay = context.limits.retry_interval + context.get_request_spread() * 2;
        if context.poll_timer(timer, retry_delay) {
            let candidate = leader.or(self.select_next_candidate(context, nodes));
            context.broadcast_message(candidate, &Message::RequestProxy);
        }
        None
    }

    fn select_next_candidate(&mut self, context: &Context, nodes: &[NodeRecord]) -> Option<NodeId> {
        let mut others = nodes.iter().map(|record| record.id).filter(|&node| node != context.node);
        self.request_count += 1;
        let offset = self.request_count % MAX_CANDIDATE_COUNT * CANDIDATE_STRIDE;
        let index = (context.boot_nonce / 2 + offset).checked_rem(others.clone().count() as u64)?;
        others.nth(index as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc, time::Duration};

    use mergeledger_protocol::config::ClusterConfig;
    use mergeledger_protocol::extensible::{decode, encode};
    use mergeledger_storage::MemoryDisk;
    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;
    use crate::fixtures::{create_feed, create_node};
    use crate::{Sequencer, SequencerOptions, SequencerOutput};

    #[test]
    fn dead_leader_of_1000_nodes_causes_few_requests_and_no_forwarding() {
        let (nodes, interval) = ((0..1000).map(create_node).collect(), Duration::from_millis(200));
        let genesis = ClusterConfig::new(ClusterId(1), nodes, 1, ShardCount(1), interval);
        let options = SequencerOptions {
            node: NodeId(500),
            boot_nonce: 1,
            stored_block: Default::default(),
            genesis,
            limits: Default::default(),
        };
        let mut now = MonotonicTime::default();
        let mut sequencer = Sequencer::open(options, Arc::new(MemoryDisk::new(0)), now).unwrap();
        sequencer.handle_message(now, NodeId(1), encode(&Message::Feed(create_feed())).into());
        let mut outputs = Vec::new();
        while now.0 < Duration::from_secs(100) {
            sequencer.handle_message(now, NodeId(501), encode(&Message::RequestProxy).into());
            sequencer.poll(now, 0, &mut outputs);
            now = now + interval;
        }
        let (mut candidates, mut forwarded_count) = (Vec::new(), 0);
        for output in outputs {
            let SequencerOutput::Send { to, message } = output else { continue };
            match decode(&message).unwrap() {
                Message::RequestProxy => candidates.push(to),
                Message::Forward { .. } | Message::Forwarded { .. } => forwarded_count += 1,
                _ => {}
            }
        }
        assert_eq!(forwarded_count, 2, "only the requests within the push timeout are forwarded");
        assert!((26..=28).contains(&candidates.len()), "{} requests in 100 s", candidates.len());
        assert_eq!(BTreeSet::from_iter(candidates).len() as u64, MAX_CANDIDATE_COUNT);
    }
}
