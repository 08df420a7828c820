//! Decides which nodes to probe. A client without unanswered requests sends no probe.

use std::{sync::Arc, time::Duration};

use mergeledger_types::{MonotonicTime, NodeId, ShardId};

use super::ClientOutput;
use super::dispatcher::Dispatcher;
use super::health::{HealthState, PROBE_INTERVAL};
use super::task::TaskKind;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A lateness that outlasts the detection of a fault is overload. Clients of a node with many
/// callers then probe only this often, or their probes would outnumber their other frames.
const THROTTLED_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Monitor {
    next_tick_time: MonotonicTime,
    next_reference_time: MonotonicTime,
    /// The index of the shard whose replicas are the reference nodes.
    reference_index: usize,
    /// The start and the end so far of the newest period with late nodes.
    first_late_time: MonotonicTime,
    last_late_time: MonotonicTime,
    next_unthrottled_time: MonotonicTime,
}

impl Monitor {
    /// `reference_shard` must vary by client, or all would connect to the same nodes at once.
    pub fn new(reference_shard: ShardId) -> Self {
        Self { reference_index: reference_shard.to_index(), ..Self::default() }
    }

    pub fn get_next_deadline(&self, dispatcher: &Dispatcher) -> Option<MonotonicTime> {
        dispatcher.has_tasks().then_some(self.next_tick_time)
    }

    pub fn check_nodes(
        &mut self,
        now: MonotonicTime,
        dispatcher: &mut Dispatcher,
        outputs: &mut Vec<ClientOutput>,
    ) {
        if now < self.next_tick_time {
            return;
        }
        self.next_tick_time = now + TICK_INTERVAL;
        let (mut stuck_nodes, mut probed_nodes) = (Vec::new(), Vec::new());
        let (has_many_callers, mut flush_period) = (dispatcher.router.has_many_callers(), 1);
        dispatcher.progress.has_many_callers = has_many_callers;
        for (node, link) in dispatcher.router.iter_links() {
            flush_period = flush_period.max(link.pacer.get_period());
            if link.health.check_probe(now, &dispatcher.progress) {
                stuck_nodes.push(node);
            } else if link.health.is_probe_late(now, &dispatcher.progress) {
                probed_nodes.push(node);
            }
        }
        for node in stuck_nodes {
            outputs.push(ClientOutput::Disconnect { node });
            dispatcher.handle_disconnect(now, node);
        }

        probed_nodes.extend(dispatcher.check_tasks(now));
        probed_nodes.extend(check_rejecting_nodes(now, dispatcher));
        let is_throttled = has_many_callers && now < self.next_unthrottled_time;
        if !is_throttled {
            self.next_unthrottled_time = now + THROTTLED_PROBE_INTERVAL * flush_period;
        }
        if !probed_nodes.is_empty()
            && self.extend_late_period(now) > THROTTLED_PROBE_INTERVAL
            && is_throttled
        {
            dispatcher.retain_silent_nodes(now, &mut probed_nodes);
        }
        if is_throttled && flush_period > 1 {
            return;
        }
        if let Some(&late_node) = probed_nodes.first() {
            probed_nodes.extend(self.select_reference_nodes(now, dispatcher, late_node));
        }
        let router = &mut dispatcher.router;
        let nodes = router.get_config().nodes.iter().map(|record| record.id);
        if !is_throttled {
            probed_nodes.extend(
                nodes.filter(|&node| router.get_health_state(node) != HealthState::Healthy),
            );
        }
        for node in probed_nodes {
            let link = router.get_link(node);
            link.request_probe(now, &dispatcher.progress);
        }
    }

    /// Returns the period's length.
    fn extend_late_period(&mut self, now: MonotonicTime) -> Duration {
        if now - self.last_late_time > THROTTLED_PROBE_INTERVAL {
            self.first_late_time = now;
        }
        self.last_late_time = now;
        now - self.first_late_time
    }

    /// Returns one node of each other row, to compare late nodes with.
    fn select_reference_nodes(
        &mut self,
        now: MonotonicTime,
        dispatcher: &mut Dispatcher,
        late_node: NodeId,
    ) -> Vec<NodeId> {
        if now < self.next_reference_time {
            return Vec::new();
        }
        self.next_reference_time = now + PROBE_INTERVAL;
        let config = Arc::clone(dispatcher.router.get_config());
        let list_nodes = |index: usize| {
            config.shards[index].replicas.iter().copied().filter(move |&node| node != late_node)
        };
        // Each new reference costs a TLS handshake, but a failed one could hide the cluster's progress.
        if !list_nodes(self.reference_index)
            .all(|node| dispatcher.router.get_link(node).health.is_responsive())
        {
            // The stride is prime, and about a third of the default shard count.
            self.reference_index = (self.reference_index + 43) % config.shards.len();
        }
        list_nodes(self.reference_index).collect()
    }
}

/// Suspects nodes that reject every batch while the cluster makes progress, as one with a full disk
/// does. Returns the nodes that reject every batch.
fn check_rejecting_nodes(now: MonotonicTime, dispatcher: &mut Dispatcher) -> Vec<NodeId> {
    let mut nodes = Vec::new();
    for (node, link) in dispatcher.router.iter_links() {
        let queue = link.get_queue(TaskKind::Batch);
        if let Some(rejection_time) = queue.get_rejection_time()
            && !queue.is_empty()
        {
            nodes.push(node);
            if rejection_time < dispatcher.progress.settled_time {
                link.health.record_skipped_batch(now);
            }
        }
    }
    nodes
}
