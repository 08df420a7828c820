//! A member's traffic with the others: addressing, the leader's heartbeats, and who responds.
//!
//! A message costs more CPU than anything else that the sequencer does. So a member gets a
//! heartbeat only if it has had no other message, and responds only if that tells the leader
//! something.

use std::collections::BTreeMap;

use bytes::Bytes;
use mergeledger_types::{MonotonicTime, NodeId};
use protobuf::Message as _;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{ProgressState, Raft, RawNode, SnapshotStatus};

use super::MemberClocks;
use super::storage::MemoryStorage;
use crate::context::Context;
use crate::membership::{Member, MemberId, Membership};
use crate::message::{Message, RaftEnvelope};
use crate::state::Ballot;

/// The context of a heartbeat whose response is not sent.
const NO_RESPONSE: &[u8] = &[0];

#[derive(Default)]
struct FollowerTimes {
    last_send: Option<MonotonicTime>,
    last_response: Option<MonotonicTime>,
    /// The first request since the last response.
    first_unanswered_send: Option<MonotonicTime>,
    last_snapshot_send: MonotonicTime,
}

pub(super) struct Links {
    pub generation: Ballot,
    pub identity: Member,
    /// Addresses responses to members that the applied state does not know yet.
    last_senders: BTreeMap<NodeId, Member>,
    sent_count: u64,
    /// By node, the sender and sequence number of the newest message.
    newest_messages: BTreeMap<NodeId, (MemberId, u64)>,
    /// Empty unless this member leads.
    followers: BTreeMap<MemberId, FollowerTimes>,
}

impl Links {
    pub fn new(generation: Ballot, identity: Member) -> Self {
        Self {
            generation,
            identity,
            last_senders: BTreeMap::new(),
            sent_count: 0,
            newest_messages: BTreeMap::new(),
            followers: BTreeMap::new(),
        }
    }

    /// Returns false if a later message has overtaken this one, which then is no sign of life.
    pub fn record_message(
        &mut self,
        now: MonotonicTime,
        sender: Member,
        sequence: u64,
        message: &RaftMessage,
    ) -> bool {
        self.last_senders.insert(sender.node, sender);
        let id = (sender.id, sequence);
        let newest_id = self.newest_messages.entry(sender.node).or_insert(id);
        if id < *newest_id {
            return false;
        }
        *newest_id = id;
        // A follower that does not hear the leader still sends it vote requests.
        let is_response = matches!(
            message.msg_type,
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse
        );
        if is_response && let Some(times) = self.followers.get_mut(&sender.id) {
            (times.last_response, times.first_unanswered_send) = (Some(now), None);
        }
        true
    }

    pub fn clear_followers(&mut self) {
        self.followers.clear();
    }

    /// Measured from a request rather than from the last response, so that a pause of the leader
    /// itself is not held against its followers.
    pub fn is_responsive(&self, context: &Context, id: MemberId) -> bool {
        let unanswered_since =
            self.followers.get(&id).and_then(|times| times.first_unanswered_send);
        let timeout = context.vote_latency.compute_response_timeout(&context.limits);
        unanswered_since.is_none_or(|time| context.now - time < timeout)
    }

    pub fn has_quorum(
        &self,
        context: &Context,
        membership: &Membership,
        has_log_failed: bool,
    ) -> bool {
        let can_acknowledge = |voter: &&Member| {
            if voter.id == self.identity.id {
                !has_log_failed
            } else {
                self.is_responsive(context, voter.id)
            }
        };
        membership.has_majorities(can_acknowledge)
    }

    /// Has the leader `node` send the heartbeats that are due, and repeat lost snapshots.
    pub fn poll_followers(&mut self, context: &mut Context, node: &mut RawNode<MemoryStorage>) {
        let membership = node.store().get_membership();
        self.followers.retain(|&id, _| membership.find_member(id).is_some());
        for member in membership.iter_members().filter(|member| member.id != self.identity.id) {
            self.followers.entry(member.id).or_default();
        }
        let interval = context.limits.heartbeat_interval;
        let timeout = context.vote_latency.compute_response_timeout(&context.limits);
        let mut is_heartbeat_due = false;
        for (id, times) in &self.followers {
            is_heartbeat_due |= times.last_send.is_none_or(|t| context.poll_deadline(t + interval));
            if let Some(time) = times.first_unanswered_send {
                context.poll_deadline(time + timeout);
            }
            // raft-rs waits indefinitely for a lost snapshot. Without a pending one this is a no-op.
            if context.now - times.last_snapshot_send >= timeout * 2 {
                node.report_snapshot(id.0, SnapshotStatus::Failure);
            }
        }
        if is_heartbeat_due {
            node.ping();
        }
    }

    pub fn send_message(
        &mut self,
        context: &mut Context,
        raft: &Raft<MemoryStorage>,
        clocks: &MemberClocks,
        mut message: RaftMessage,
    ) {
        let id = MemberId(message.to);
        let state = raft.store().state.as_ref();
        let recipient = (state.and_then(|state| state.membership.find_member(id)))
            .or_else(|| self.last_senders.values().find(|sender| sender.id == id));
        let Some(&to) = recipient else { return };
        let should_send = match message.msg_type {
            MessageType::MsgHeartbeatResponse => message.context != NO_RESPONSE,
            MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot => {
                self.prepare_leader_message(context, raft, &mut message)
            }
            _ => true,
        };
        if should_send {
            self.sent_count += 1;
            let envelope = RaftEnvelope {
                generation: self.generation,
                ballot_floor: state.map_or(self.generation, |state| state.ballot_floor),
                from: self.identity,
                to,
                sequence: self.sent_count,
                unix_micros: context.unix_micros,
                clock_readings: clocks.create_readings(context, to),
                payload: message.write_to_bytes().expect("encoding cannot fail").into(),
            };
            context.send_message(to.node, Message::Raft(envelope));
        }
    }

    /// Records the send. Returns false for a heartbeat to a member that had a recent message.
    fn prepare_leader_message(
        &mut self,
        context: &mut Context,
        raft: &Raft<MemoryStorage>,
        message: &mut RaftMessage,
    ) -> bool {
        let (now, interval) = (context.now, context.limits.heartbeat_interval);
        let times = self.followers.entry(MemberId(message.to)).or_default();
        // A heartbeat with a context belongs to a leadership check, which waits for the response.
        if message.msg_type == MessageType::MsgHeartbeat && message.context.is_empty() {
            // Members that are nearly due share this wake-up.
            if times.last_send.is_some_and(|time| now - time < interval / 2) {
                return false;
            }
            let has_whole_log = raft.prs().get(message.to).is_some_and(|progress| {
                progress.state == ProgressState::Replicate
                    && progress.matched == raft.raft_log.last_index()
            });
            if has_whole_log && times.last_response.is_some_and(|time| now - time < interval * 2) {
                message.context = Bytes::from_static(NO_RESPONSE);
            }
        }
        if message.msg_type == MessageType::MsgSnapshot {
            times.last_snapshot_send = now;
        }
        if message.context != NO_RESPONSE {
            times.first_unanswered_send.get_or_insert(now);
        }
        times.last_send = Some(now);
        context.poll_deadline(now + interval);
        true
    }
}
