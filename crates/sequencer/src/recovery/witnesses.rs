//! What each node has followed and stored, which the recovered log must include.
//!
//! A non-voter may have the only copy of confirmed blocks, so a recovery awaits every known node
//! until it has been silent for a timeout. A node's last answer counts for as long.

use std::{collections::BTreeMap, time::Duration};

use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use super::prober::get_full_round_delay;
use crate::context::Context;
use crate::directory::Directory;
use crate::marker::Marker;
use crate::message::{LogOrigin, RecoveryStatus};
use crate::state::Ballot;

/// The silence after which a node is unreachable, in units of `recovery_timeout`.
const SILENCE_TIMEOUT_FACTOR: u32 = 5;
/// A node that was added after this node's data was written connects and probes it within this many
/// keepalive intervals.
const DISCOVERY_INTERVAL_COUNT: u32 = 2;

struct Witness {
    /// In terms of [`Witnesses::running_time`].
    answer_time: Duration,
    marker: Marker,
    stored_block: BlockNumber,
    log_origin: Option<LogOrigin>,
}

#[derive(Default)]
pub(super) struct Witnesses {
    by_node: BTreeMap<NodeId, Witness>,
    /// The duration of the outage, without this process's own pauses, in which it probes no node.
    running_time: Duration,
    last_poll_time: Option<MonotonicTime>,
    /// The `running_time` since which this node has probed all nodes.
    coordination_time: Option<Duration>,
}

impl Witnesses {
    pub fn record_status(
        &mut self,
        node: NodeId,
        status: &RecoveryStatus,
        log_origin: Option<LogOrigin>,
    ) {
        let RecoveryStatus { marker, stored_block, .. } = *status;
        let answer_time = self.running_time;
        self.by_node.insert(node, Witness { answer_time, marker, stored_block, log_origin });
    }

    /// A voter polls at least once per keepalive interval, so a longer gap is a pause.
    pub fn advance_time(&mut self, context: &Context) {
        let last_poll_time = self.last_poll_time.replace(context.now).unwrap_or(context.now);
        self.running_time += (context.now - last_poll_time).min(context.limits.keepalive_interval);
        let (now, timeout) = (self.running_time, get_silence_timeout(context));
        self.by_node.retain(|_, witness| now - witness.answer_time < timeout);
    }

    pub fn set_coordinating(&mut self, is_coordinator: bool) {
        let time = self.coordination_time.unwrap_or(self.running_time);
        self.coordination_time = is_coordinator.then_some(time);
    }

    /// Yields each node's marker and newest stored block.
    pub fn iter_progress(&self) -> impl Iterator<Item = (NodeId, Marker, BlockNumber)> {
        self.by_node.iter().map(|(&node, witness)| (node, witness.marker, witness.stored_block))
    }

    /// Returns the origin of the log of `node`, if that is of `generation`.
    pub fn find_log_origin(&self, node: NodeId, generation: Ballot) -> Option<&LogOrigin> {
        let origin = self.by_node.get(&node)?.log_origin.as_ref();
        origin.filter(|origin| origin.start.generation == generation)
    }

    /// Returns the known nodes that may still answer, or `None` while unknown nodes may.
    pub fn list_awaited_nodes(
        &self,
        context: &Context,
        directory: &Directory,
    ) -> Option<Vec<NodeId>> {
        let duration = self.running_time - self.coordination_time?;
        if duration < context.limits.keepalive_interval * DISCOVERY_INTERVAL_COUNT {
            return None;
        }
        let has_timed_out = duration >= get_silence_timeout(context);
        let nodes = directory.get_nodes().iter().map(|record| record.id);
        Some(nodes.filter(|node| !has_timed_out && !self.by_node.contains_key(node)).collect())
    }
}

fn get_silence_timeout(context: &Context) -> Duration {
    context.limits.recovery_timeout * SILENCE_TIMEOUT_FACTOR + get_full_round_delay(context)
}
