//! Decides which nodes a node without a leader probes, and when.
//!
//! Voters probe each other once per keepalive interval. All other probes go from or to every node,
//! so in a large cluster they are rarer. Otherwise the voters would do nothing but answer them, and
//! every status would expire in a queue.

use std::{collections::BTreeSet, time::Duration};

use mergeledger_types::{MonotonicTime, NodeId};

use crate::context::Context;
use crate::directory::Directory;
use crate::message::{Message, ProbeId};

#[derive(Default)]
pub(super) struct Prober {
    voter_round_timer: MonotonicTime,
    /// `None` before the first poll of an outage.
    full_round_timer: Option<MonotonicTime>,
    full_round_count: usize,
    /// The nodes that the current rounds have covered.
    probed_nodes: BTreeSet<NodeId>,
    /// The nodes whose own probe has caused one in the current full round.
    new_nodes: BTreeSet<NodeId>,
    /// Empty unless this node is one of them.
    voters: BTreeSet<NodeId>,
    /// While this node coordinates, the time from which it probes all nodes.
    coordination_time: Option<MonotonicTime>,
}

impl Prober {
    pub fn start_round(&mut self) {
        self.full_round_timer = Some(MonotonicTime::default());
    }

    /// Probes a node that has just started without waiting for the next round. Only once per round,
    /// or two nodes whose answers are late would provoke each other's probes without end.
    ///
    /// After an emptied or rolled-back disk, `node` may be a voter that `directory` does not list as
    /// one, and only its answer can show that. No round covers an unknown node, and a node without a
    /// log that names it as a voter would need a round for each known one.
    pub fn probe_new_node(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        node: NodeId,
        has_log: bool,
    ) {
        let knows_own_vote = has_log && !self.voters.is_empty();
        let is_needed = self.voters.contains(&node)
            || !directory.contains_node(node)
            || (!knows_own_vote && !directory.get_voters().contains(&node))
            || self.is_probing_all_nodes(context);
        if is_needed && self.new_nodes.insert(node) {
            send_probes(context, [node]);
        }
    }

    /// `targets` are the voters according to other nodes.
    pub fn probe_nodes(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        mut targets: BTreeSet<NodeId>,
        is_coordinator: bool,
    ) {
        targets.extend(directory.get_voters());
        let is_voter = !targets.insert(context.node);
        self.voters = if is_voter { targets.clone() } else { BTreeSet::new() };
        let interval = context.limits.keepalive_interval;
        // Each voter takes itself for the coordinator until an earlier one has answered.
        let coordination_time = self
            .coordination_time
            .unwrap_or(context.now + interval.min(context.get_request_spread()));
        self.coordination_time = is_coordinator.then_some(coordination_time);
        let first_time =
            if is_voter { context.now } else { context.now + context.get_request_offset() };
        let full_round_timer = self.full_round_timer.get_or_insert(first_time);
        if context.poll_timer(full_round_timer, interval + get_full_round_delay(context)) {
            self.probed_nodes.clear();
            self.new_nodes.clear();
            self.full_round_count += 1;
            self.voter_round_timer = context.now;
        }
        if is_voter && context.poll_timer(&mut self.voter_round_timer, interval) {
            self.probed_nodes.retain(|node| !targets.contains(node));
        }
        if self.full_round_count == 0 && !is_voter {
            return;
        }
        let nodes = directory.get_nodes().iter().map(|record| record.id);
        if self.is_probing_all_nodes(context) {
            targets.extend(nodes);
        } else {
            // The known voters may all have been replaced, so try one further node per round.
            let index = self.full_round_count.wrapping_add(context.boot_nonce as usize);
            targets.extend(nodes.skip(index % directory.get_nodes().len().max(1)).take(1));
        }
        targets.retain(|&node| self.probed_nodes.insert(node));
        send_probes(context, targets);
    }

    fn is_probing_all_nodes(&self, context: &mut Context) -> bool {
        self.coordination_time.is_some_and(|time| context.poll_deadline(time))
    }
}

/// Returns how much longer a full round is than the voters' round. It costs the coordinator up to six
/// messages per node.
pub(super) fn get_full_round_delay(context: &Context) -> Duration {
    context.get_request_spread() * 3
}

fn send_probes(context: &mut Context, nodes: impl IntoIterator<Item = NodeId>) {
    let id = ProbeId::new(context.boot_nonce, context.now);
    context.broadcast_message(nodes, &Message::Probe(id));
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::config::ClusterConfig;
    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;
    use crate::SequencerOutput;
    use crate::fixtures::create_node;

    #[test]
    fn supposed_non_voter_with_a_log_returns_probes() {
        let nodes = (0..300).map(create_node).collect();
        let genesis = ClusterConfig::new(ClusterId(1), nodes, 1, ShardCount(1), Duration::ZERO);
        let directory = Directory::new(Default::default(), &genesis);
        let mut context =
            Context::new(NodeId(200), 1, Default::default(), MonotonicTime::default());
        let mut prober = Prober::default();
        prober.probe_nodes(&mut context, &directory, BTreeSet::new(), false);
        context.outputs.clear();
        for _ in 0..2 {
            prober.probe_new_node(&mut context, &directory, NodeId(201), true);
        }
        assert!(matches!(context.outputs[..], [SequencerOutput::Send { to: NodeId(201), .. }]));
    }
}
