//! Sends the reads that wait for a block to the siblings that are ahead of this replica.
//!
//! A client learns of a block from the two fastest rows, and its own may be neither. A sibling checks
//! the read's minimum block itself, so a wrong redirect costs only time. See `journal/read-redirects.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_protocol::client::Response;
use mergeledger_protocol::decisions::DecisionStage;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use super::PendingQuery;
use crate::context::Context;
use crate::replica::{Phase, Replica};

/// A sibling is ahead once it has reported a position this long ago that this replica has not reached.
/// Rows normally stay within it of each other.
const MIN_SIBLING_LEAD: Duration = Duration::from_millis(15);
/// A lookup needs a lead that is longer by this many round trips. A distant row may have no callers, and
/// then retains no blocks for lookups.
const LOOKUP_LEAD_ROUND_TRIP_COUNT: u32 = 3;
/// Bounds the memory of a replica that is far behind.
const MAX_POSITION_COUNT: usize = 256;

/// How far the execution of a replica has come.
type ExecutionPosition = (BlockNumber, DecisionStage);

/// The arrival time of each sibling's decisions and digests, until this replica reaches their position.
#[derive(Default)]
pub(crate) struct SiblingProgress(BTreeMap<(ExecutionPosition, NodeId), MonotonicTime>);

impl SiblingProgress {
    fn record_position(&mut self, node: NodeId, position: ExecutionPosition, now: MonotonicTime) {
        self.0.entry((position, node)).or_insert(now);
        if self.0.len() > MAX_POSITION_COUNT {
            self.0.pop_first();
        }
    }

    fn remove_positions_through(&mut self, position: ExecutionPosition) {
        while self.0.first_key_value().is_some_and(|(key, _)| key.0 <= position) {
            self.0.pop_first();
        }
    }

    /// Returns the siblings that are ahead and not behind two others, each after its round trip and the
    /// nearest first. A single one could not verify its blocks, so the result is then empty.
    fn list_faster_siblings(&self, context: &Context) -> Vec<(Duration, NodeId)> {
        let (mut siblings, mut min_position) = (Vec::<(Duration, NodeId)>::new(), None);
        for (&(position, node), &time) in self.0.iter().rev() {
            if Some(position) >= min_position
                && context.has_elapsed(time, MIN_SIBLING_LEAD)
                && siblings.iter().all(|sibling| sibling.1 != node)
                && let Some(record) = context.feed.config.find_node(node)
            {
                siblings.push((context.outgoing.round_trips.get_row_round_trip(record.row), node));
                min_position = min_position.or((siblings.len() == 2).then_some(position));
            }
        }
        siblings.retain(|_| min_position.is_some());
        siblings.sort_unstable();
        siblings
    }

    fn has_lead(&self, sibling: NodeId, lead: Duration, context: &Context) -> bool {
        self.0.iter().any(|(&(_, node), &time)| node == sibling && context.has_elapsed(time, lead))
    }
}

impl Replica {
    pub(in crate::replica) fn record_sibling_progress(
        &mut self,
        sibling: NodeId,
        message: &ReplicaMessage,
        context: &Context,
    ) {
        let position = match *message {
            ReplicaMessage::Decisions(ref decisions) => (decisions.block, decisions.stage),
            ReplicaMessage::Digest { block, .. } => (block, DecisionStage::Finished),
            _ => return,
        };
        if let Phase::Open(open) = &mut self.phase
            && position.0 > open.execution.get_finished_block()
            && context.feed.config.get_placement(self.id).replicas.contains(&sibling)
        {
            open.sibling_progress.record_position(sibling, position, context.now);
        }
    }

    pub(in crate::replica) fn redirect_queries(&mut self, context: &mut Context) {
        let Phase::Open(open) = &mut self.phase else { return };
        let finished_block = open.execution.get_finished_block();
        let finished_position = (finished_block, DecisionStage::Finished);
        let position = self.streams.find_early_position().unwrap_or(finished_position);
        open.sibling_progress.remove_positions_through(position.max(finished_position));
        let siblings = open.sibling_progress.list_faster_siblings(context);
        for (queue, round_trip_count) in
            [(&mut open.queries, 0), (&mut open.history_queries, LOOKUP_LEAD_ROUND_TRIP_COUNT)]
        {
            let nodes = Vec::from_iter(siblings.iter().filter_map(|&(round_trip, node)| {
                let lead = MIN_SIBLING_LEAD + round_trip * round_trip_count;
                open.sibling_progress.has_lead(node, lead, context).then_some(node)
            }));
            let find_response = |query: &PendingQuery, _: &Context| {
                (query.get_required_block() > finished_block && query.is_redirectable())
                    .then(|| Response::Redirect(nodes.clone()))
            };
            if !nodes.is_empty() {
                queue.end_queries(&find_response, context);
            }
        }
    }
}
