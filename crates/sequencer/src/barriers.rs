//! The leader's queue of current-block requests.
//!
//! A request is answered once an entry that was proposed after it has committed. Each costs the leader
//! two messages, so in a large cluster the requesters take turns, at a bounded rate.

use std::collections::{BTreeMap, VecDeque};

use mergeledger_types::{MonotonicTime, NodeId};

use crate::context::Context;
use crate::message::{Message, RequestId};
use crate::state::State;

/// A node and its boot nonce.
type Requester = (NodeId, u64);

#[derive(Default)]
pub(crate) struct Barriers {
    /// The newest sequence number of each process that waits for a barrier.
    waiting: BTreeMap<Requester, u64>,
    /// The keys of `waiting`, oldest first.
    arrival_order: VecDeque<Requester>,
    /// Answered once the entry at `proposed_index` has committed.
    proposed: Vec<(NodeId, RequestId)>,
    proposed_index: u64,
    /// No barrier is proposed before this time.
    next_time: MonotonicTime,
}

impl Barriers {
    pub fn queue_request(&mut self, from: NodeId, id: RequestId) {
        let requester = (from, id.boot_nonce);
        let sequence = self.waiting.entry(requester).or_insert_with(|| {
            self.arrival_order.push_back(requester);
            id.sequence
        });
        *sequence = id.sequence.max(*sequence);
    }

    /// Returns whether requests wait for a barrier that can be proposed now.
    pub fn poll_due(&self, context: &mut Context) -> bool {
        self.proposed.is_empty()
            && !self.waiting.is_empty()
            && context.poll_deadline(self.next_time)
    }

    /// Assigns the oldest requests to the entry at `index`, which is being proposed.
    pub fn assign_requests(&mut self, context: &Context, index: u64) {
        let limits = &context.limits;
        let request_count = self.waiting.len().min(limits.max_fan_out_count);
        for requester @ (node, boot_nonce) in self.arrival_order.drain(..request_count) {
            let sequence = self.waiting.remove(&requester).expect("the requester is waiting");
            self.proposed.push((node, RequestId { boot_nonce, sequence }));
        }
        self.proposed_index = index;
        if !context.get_request_spread().is_zero() {
            self.next_time =
                context.now + limits.request_spread_per_node / 2 * request_count as u32;
        }
    }

    pub fn answer_requests(&mut self, context: &mut Context, committed: &State) {
        if self.proposed_index <= committed.position.index {
            let (block, config_version) = (committed.last_block, committed.config.version);
            for (node, id) in self.proposed.drain(..) {
                context.send_message(node, Message::CurrentBlock { id, block, config_version });
            }
        }
    }
}
