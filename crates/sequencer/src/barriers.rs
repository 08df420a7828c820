//! The leader's queue of current-block requests.
//!
//! A request is answered once a majority has acknowledged this leader after it arrived. No other leader
//! can then have committed anything before the request. The acknowledgements need no disk, because a
//! member that restarts or is fenced never answers again. See `journal/barriers.md`.
//!
//! Each request costs the leader two messages, so in a large cluster the requesters take turns, at a
//! bounded rate.

use std::collections::{BTreeMap, VecDeque};

use mergeledger_types::{MonotonicTime, NodeId};

use crate::consensus::RaftMember;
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
    /// The requests of the running barrier.
    started: Vec<(NodeId, RequestId)>,
    /// See [`RaftMember::start_leadership_check`].
    check_number: u64,
    /// The first entry that is proposed after the barrier's start. Its commit replaces lost heartbeats.
    next_entry_index: u64,
    /// No barrier starts before this time.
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

    /// Returns whether requests wait for a barrier that can start now.
    pub fn poll_due(&self, context: &mut Context) -> bool {
        self.started.is_empty() && !self.waiting.is_empty() && context.poll_deadline(self.next_time)
    }

    /// Starts a barrier for the oldest requests. `last_index` is that of the leader's last proposal.
    pub fn start_barrier(&mut self, context: &Context, member: &mut RaftMember, last_index: u64) {
        let limits = &context.limits;
        let request_count = self.waiting.len().min(limits.max_fan_out_count);
        for requester @ (node, boot_nonce) in self.arrival_order.drain(..request_count) {
            let sequence = self.waiting.remove(&requester).expect("the requester is waiting");
            self.started.push((node, RequestId { boot_nonce, sequence }));
        }
        (self.check_number, self.next_entry_index) =
            (member.start_leadership_check(), last_index + 1);
        if !context.get_request_spread().is_zero() {
            self.next_time =
                context.now + limits.request_spread_per_node / 2 * request_count as u32;
        }
    }

    pub fn answer_requests(
        &mut self,
        context: &mut Context,
        member: &RaftMember,
        committed: &State,
    ) {
        if member.is_leadership_confirmed(self.check_number)
            || self.next_entry_index <= committed.position.index
        {
            let (block, config_version) = (committed.last_block, committed.config.version);
            for (node, id) in self.started.drain(..) {
                context.send_message(node, Message::CurrentBlock { id, block, config_version });
            }
        }
    }
}
