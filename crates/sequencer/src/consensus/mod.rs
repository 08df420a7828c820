//! One member of the Raft group. This module alone imports raft-rs.
//!
//! A member lives in memory and never restarts, which is what raft-rs needs of a member whose disk
//! cannot be trusted. Only acknowledgements of entries wait for the disk. Votes do not, and neither
//! does applying an entry that a quorum of the other members has persisted.

mod clocks;
mod commit_timer;
mod election_timer;
mod links;
mod storage;
#[cfg(test)]
mod tests;
mod validation;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::extensible::decode;
use mergeledger_protocol::routes::Routes;
use mergeledger_types::{MonotonicTime, NodeId};
use protobuf::Message as _;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{RawNode, Ready, StateRole};

pub(crate) use self::clocks::{ClockReadings, ClockSample, MAX_CLOCK_DEVIATION, MemberClocks};
use self::commit_timer::{CommitTimer, LogIndexes};
use self::election_timer::ElectionTimer;
use self::links::Links;
use self::storage::{MemoryStorage, convert_to_log_entry, create_conf_change, create_raft_entry};
use crate::context::Context;
use crate::membership::{Member, MemberId};
use crate::message::RaftEnvelope;
use crate::persistence::{WriteQueue, WriteTicket};
use crate::state::{Ballot, Entry, LogPosition, State};
use crate::trailing_index::TrailingIndex;
use crate::vote_latency::{VoteLatency, VoteRounds};
use crate::voter_log::{LogAppend, VoterLog};

/// raft-rs is never ticked. It compares `election_elapsed` with this to decide whether to ignore a
/// candidate.
const ELECTION_TICK_COUNT: usize = 10;
const MAX_APPEND_BYTES: u64 = 1 << 20;
const MAX_INFLIGHT_APPEND_COUNT: usize = 32;
/// A follower with a stalled disk drops further entries.
const MAX_UNPERSISTED_ENTRY_COUNT: u64 = 4096;
/// A member may be promoted if it lags the commit index by at most this many entries, or by
/// `retained_entry_duration`.
const MAX_CAUGHT_UP_LAG: u64 = 8;

/// Entries that were committed and applied, in order.
pub(crate) struct AppliedEntries {
    pub base: LogPosition,
    pub entries: Vec<Bytes>,
}

/// The part of a raft-rs `Ready` that waits for the disk.
struct PendingReady {
    number: u64,
    ticket: WriteTicket,
    acknowledgements: Vec<RaftMessage>,
}

pub(crate) struct RaftMember {
    node: RawNode<MemoryStorage>,
    links: Links,
    clocks: MemberClocks,
    pending_readies: VecDeque<PendingReady>,
    entry_count_since_snapshot: usize,
    trailing_commit_index: TrailingIndex,
    election_timer: ElectionTimer,
    vote_rounds: VoteRounds,
    /// The numbers of the newest leadership check, and of the newest that a majority has answered.
    started_check_number: u64,
    confirmed_check_number: u64,
    last_transfer_time: Option<MonotonicTime>,
    pub commit_timer: CommitTimer,
    /// Current only while this member leads.
    pub routes: Arc<Routes>,
    /// A leader's request to campaign at once, which waits until the log is persisted.
    campaign_request: Option<RaftMessage>,
}

impl RaftMember {
    /// Creates a member without a log. It receives a snapshot from the leader.
    pub fn new(context: &Context, generation: Ballot, identity: Member) -> Self {
        let deadline = context.now + context.limits.election_timeout;
        Self::with_storage(generation, identity, MemoryStorage::default(), deadline)
    }

    /// Creates a member that has `log`, and campaigns at once.
    pub fn with_log(
        context: &Context,
        identity: Member,
        log: VoterLog,
        writes: &mut WriteQueue,
    ) -> Self {
        writes.push_snapshot(log.clone());
        let generation = log.state.position.generation;
        Self::with_storage(generation, identity, MemoryStorage::new(log), context.now)
    }

    fn with_storage(
        generation: Ballot,
        identity: Member,
        storage: MemoryStorage,
        election_deadline: MonotonicTime,
    ) -> Self {
        let config = raft::Config {
            id: identity.id.0,
            election_tick: ELECTION_TICK_COUNT,
            applied: storage.get_applied_index(),
            max_size_per_msg: MAX_APPEND_BYTES,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            check_quorum: true,
            pre_vote: true,
            // The feed announces commits, and needs no acknowledgement.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self {
            node: RawNode::new(&config, storage, &logger).expect("the Raft configuration is valid"),
            links: Links::new(generation, identity),
            clocks: MemberClocks::default(),
            pending_readies: VecDeque::new(),
            entry_count_since_snapshot: 0,
            trailing_commit_index: TrailingIndex::default(),
            election_timer: ElectionTimer::new(election_deadline),
            vote_rounds: VoteRounds::default(),
            started_check_number: 0,
            confirmed_check_number: 0,
            last_transfer_time: None,
            commit_timer: CommitTimer::default(),
            routes: Arc::default(),
            campaign_request: None,
        }
    }

    /// Members of later generations, and later members of one generation, compare greater.
    pub fn get_identity(&self) -> Member {
        self.links.identity
    }

    pub fn get_key(&self) -> (Ballot, MemberId) {
        (self.links.generation, self.links.identity.id)
    }

    pub fn get_applied_state(&self) -> Option<&State> {
        self.node.store().state.as_ref()
    }

    /// A leader has samples of the majority that elected it.
    pub fn get_clocks_mut(&mut self) -> &mut MemberClocks {
        &mut self.clocks
    }

    pub fn get_clocks(&self) -> &MemberClocks {
        &self.clocks
    }

    pub fn export_log(&self) -> Option<VoterLog> {
        self.node.store().export_log()
    }

    pub fn has_durable_log(&self) -> bool {
        self.node.raft.raft_log.persisted > 0
    }

    pub fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    pub fn get_last_leader_contact(&self) -> Option<MonotonicTime> {
        self.election_timer.last_leader_contact
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Returns the term while this member leads and accepts proposals.
    pub fn get_leading_term(&self) -> Option<u64> {
        let raft = &self.node.raft;
        (self.is_leader() && raft.lead_transferee.is_none()).then_some(raft.term)
    }

    pub fn has_applied_whole_log(&self) -> bool {
        self.node.store().get_applied_index() == self.node.raft.raft_log.last_index()
    }

    /// raft-rs silently replaces a second pending membership change with an empty entry.
    pub fn can_change_membership(&self) -> bool {
        !self.node.raft.has_pending_conf()
    }

    pub fn is_caught_up(&self, context: &Context, id: MemberId) -> bool {
        let min_index = self
            .trailing_commit_index
            .get_window_base(self.get_committed_index(), MAX_CAUGHT_UP_LAG);
        self.get_matched_index(id) >= min_index.max(1) && self.links.is_responsive(context, id)
    }

    pub fn get_committed_index(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// Requires [`Self::get_leading_term`], and [`Self::can_change_membership`] for such an entry.
    pub fn propose_entries(&mut self, entries: &[Entry]) {
        assert!(self.get_leading_term().is_some(), "only a leader that keeps its role may propose");
        let change_count =
            entries.iter().filter(|entry| matches!(entry, Entry::ChangeMembership(_))).count();
        let max_change_count = usize::from(self.can_change_membership());
        assert!(
            change_count <= max_change_count,
            "entries have {change_count} membership changes, but Raft accepts {max_change_count}"
        );
        let membership = self.node.store().get_membership();
        let proposal = RaftMessage {
            msg_type: MessageType::MsgPropose,
            from: self.links.identity.id.0,
            entries: entries.iter().map(|entry| create_raft_entry(entry, membership)).collect(),
            ..RaftMessage::default()
        };
        self.node.raft.step(proposal).expect("a leader accepts proposals");
    }

    /// Sends heartbeats that a majority must answer in this term (Raft's ReadIndex), and returns the
    /// check's number. Requires [`Self::get_leading_term`], and a committed entry of that term.
    pub fn start_leadership_check(&mut self) -> u64 {
        assert!(self.get_leading_term().is_some(), "only a leader may check its leadership");
        self.started_check_number += 1;
        self.node.read_index(self.started_check_number.to_le_bytes().into());
        self.started_check_number
    }

    /// Returns whether this member still led at some time after it started that check.
    pub fn is_leadership_confirmed(&self, check_number: u64) -> bool {
        self.confirmed_check_number >= check_number
    }

    /// Starts a transfer if an eligible voter has the whole log, so that the transfer is immediate.
    pub fn transfer_leadership(&mut self, context: &Context, is_eligible: impl Fn(NodeId) -> bool) {
        let retry_delay = context.limits.election_timeout * 3;
        if self.last_transfer_time.is_some_and(|time| context.now - time < retry_delay) {
            return;
        }
        if let Some(successor) = self.find_successor(context, is_eligible) {
            self.last_transfer_time = Some(context.now);
            self.node.transfer_leader(successor.0);
        }
    }

    /// Prefers a voter whose node is not substituted.
    fn find_successor(
        &self,
        context: &Context,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<MemberId> {
        let last_index = self.node.raft.raft_log.last_index();
        let candidates = self.get_applied_state()?.membership.voters.iter().filter(|voter| {
            voter.id != self.links.identity.id
                && is_eligible(voter.node)
                && self.links.is_responsive(context, voter.id)
                && self.get_matched_index(voter.id) == last_index
        });
        Some(candidates.min_by_key(|voter| self.routes.is_substituted(voter.node))?.id)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        writes: &WriteQueue,
        envelope: &RaftEnvelope,
    ) {
        let RaftEnvelope { from: sender, sequence, unix_micros, ref payload, .. } = *envelope;
        let Ok(message) = RaftMessage::parse_from_carllerche_bytes(payload) else { return };
        if message.from != sender.id.0 || !self.can_accept(&message, writes.has_log_failed(context))
        {
            return;
        }
        if let Err(reason) = validation::check_message(&self.node.raft, &message) {
            let message_type = message.msg_type;
            assert!(!context.limits.panics_on_invalid_raft_message, "{message_type:?}: {reason}");
            return tracing::error!(sender = %sender.node, ?message_type, reason, "dropped a Raft message");
        }
        let is_newest = self.links.record_message(context.now, sender, sequence, &message);
        if is_newest {
            let raft = &self.node.raft;
            let is_leader = raft.leader_id == sender.id.0 && raft.term == message.term;
            let sender = (sender, is_leader);
            self.clocks.record_readings(context.now, sender, unix_micros, envelope.clock_readings);
        }
        if message.msg_type == MessageType::MsgTimeoutNow {
            self.campaign_request = Some(message);
            return;
        }
        let (message_type, term) = (message.msg_type, message.term);
        let is_leader_alive = self.is_leader() || self.election_timer.is_leader_alive(context);
        self.node.raft.election_elapsed = if is_leader_alive { 0 } else { ELECTION_TICK_COUNT };
        let was_leader = self.is_leader();
        // The only errors are for responses from former members.
        let _ = self.node.step(message);

        let raft = &self.node.raft;
        let is_from_leader = is_newest && raft.leader_id == sender.id.0 && raft.term == term;
        let has_voted = message_type == MessageType::MsgRequestVote && raft.vote == sender.id.0;
        if is_from_leader || has_voted || was_leader {
            self.election_timer.restart_timer(context, self.get_election_rank());
        }
        if is_from_leader {
            self.election_timer.last_leader_contact = Some(context.now);
            // A latency that a pause has inflated must not delay the next election.
            context.vote_latency = VoteLatency::default();
            self.vote_rounds = VoteRounds::default();
        }
        if message_type == MessageType::MsgRequestVoteResponse
            && let Some(state) = &self.node.store().state
        {
            self.vote_rounds.record_response(context, term, sender.id, &state.membership);
        }
    }

    /// A member whose log has failed answers no request. Its votes and heartbeat responses would
    /// sustain a leader that cannot commit, and so prevent a recovery.
    fn can_accept(&self, message: &RaftMessage, has_log_failed: bool) -> bool {
        use MessageType::*;
        if has_log_failed {
            return matches!(
                message.msg_type,
                MsgAppendResponse
                    | MsgHeartbeatResponse
                    | MsgRequestVoteResponse
                    | MsgRequestPreVoteResponse
            );
        }
        let log = &self.node.raft.raft_log;
        message.msg_type != MsgAppend
            || log.last_index() - log.persisted.max(log.first_index() - 1)
                < MAX_UNPERSISTED_ENTRY_COUNT
    }

    /// raft-rs asserts that a new leader's log is persisted, and lets any member campaign.
    fn can_campaign(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.is_voter()
            && self.pending_readies.is_empty()
            && log.persisted == log.last_index()
            && log.applied + 1 >= log.first_index()
    }

    fn get_election_rank(&self) -> usize {
        let voters = self.get_applied_state().into_iter().flat_map(|s| &s.membership.voters);
        voters
            .filter(|voter| voter.id.0 != self.node.raft.leader_id)
            .take_while(|voter| voter.id != self.links.identity.id)
            .count()
    }

    /// Runs the timers, queues writes, sends messages and applies committed entries.
    pub fn poll(&mut self, context: &mut Context, writes: &mut WriteQueue) -> AppliedEntries {
        let mut applied = AppliedEntries { base: LogPosition::default(), entries: Vec::new() };
        self.process_readies(context, writes, &mut applied);
        if self.is_leader() {
            self.poll_leader_timers(context, writes.has_log_failed(context));
        }
        if !self.is_leader() {
            self.links.clear_followers();
            self.commit_timer.end_term();
            self.poll_election(context);
        }
        self.process_readies(context, writes, &mut applied);
        applied
    }

    fn poll_election(&mut self, context: &mut Context) {
        if !self.can_campaign() {
            return;
        }
        let term = self.node.raft.term;
        if let Some(request) = self.campaign_request.take().filter(|request| request.term == term) {
            self.node.step(request).expect("a follower accepts a request to campaign");
        }
        if self.election_timer.poll_expiry(context) {
            self.node.campaign().expect("a voter can campaign");
        }
    }

    fn poll_leader_timers(&mut self, context: &mut Context, has_log_failed: bool) {
        let membership = self.node.store().get_membership();
        if !self.is_voter() || !self.links.has_quorum(context, membership, has_log_failed) {
            tracing::warn!("the sequencer's leader has lost its quorum, and steps down");
            return self.step_down(context, |_| true);
        }
        self.election_timer.last_leader_contact = Some(context.now);
        self.links.poll_followers(context, &mut self.node);
        let timeout = context.limits.election_timeout;
        if self.node.raft.lead_transferee.is_some()
            && self.last_transfer_time.is_none_or(|time| context.poll_deadline(time + timeout))
        {
            self.node.raft.abort_leader_transfer();
        }
        self.poll_commit_timer(context);
    }

    /// Transfers the leadership if this leader is slow. It must also precede new proposals, because
    /// no successor has the whole log after them.
    pub fn poll_commit_timer(&mut self, context: &Context) {
        assert!(self.is_leader(), "node {} times commits without leading", context.node);
        let log = &self.node.raft.raft_log;
        let indexes = LogIndexes {
            last: log.last_index(),
            committed: log.committed,
            persisted: log.persisted,
        };
        self.commit_timer.initial_duration =
            context.vote_latency.find_extended_timeout(&context.limits).unwrap_or_default();
        self.commit_timer.record_indexes(context.now, indexes);
        if self.node.raft.lead_transferee.is_none()
            && self.commit_timer.is_leader_slow(context.now, indexes.committed)
        {
            self.transfer_leadership(context, |_| true);
            if self.node.raft.lead_transferee.is_some() {
                tracing::warn!("the sequencer's leader is slow, and transfers the leadership");
                self.commit_timer.record_transfer(indexes.committed);
            }
        }
    }

    /// Before a clean stop. The other nodes of this row may be stopping too.
    pub fn resign_leadership(&mut self, context: &Context) {
        let Some(state) = self.get_applied_state() else { return };
        let find_row = |node| state.config.find_node(node).map(|record| record.row);
        let successors = state.membership.voters.iter().filter(|voter| {
            find_row(voter.node) != find_row(context.node)
                && self.links.is_responsive(context, voter.id)
        });
        let successors = Vec::from_iter(successors.map(|voter| voter.id));
        self.step_down(context, |id| successors.contains(&id));
    }

    /// The followers may still hear this leader, so it tells one of them to campaign at once.
    fn step_down(&mut self, context: &Context, is_preferred: impl Fn(MemberId) -> bool) {
        let voters = self.list_other_voters().into_iter();
        let successor = voters.max_by_key(|&id| (is_preferred(id), self.get_matched_index(id)));
        if let Some(successor) = successor {
            self.node.raft.send_timeout_now(successor.0);
        }
        let term = self.node.raft.term;
        self.node.raft.become_follower(term, raft::INVALID_ID);
        self.election_timer.restart_timer(context, self.list_other_voters().len());
    }

    fn list_other_voters(&self) -> Vec<MemberId> {
        let voters = self.get_applied_state().into_iter().flat_map(|s| &s.membership.voters);
        voters.map(|voter| voter.id).filter(|&id| id != self.links.identity.id).collect()
    }

    fn get_matched_index(&self, id: MemberId) -> u64 {
        self.node.raft.prs().get(id.0).map_or(0, |progress| progress.matched)
    }

    fn process_readies(
        &mut self,
        context: &mut Context,
        writes: &mut WriteQueue,
        applied: &mut AppliedEntries,
    ) {
        loop {
            if self.node.has_ready() {
                self.take_ready(context, writes);
            }
            while let Some(ready) =
                self.pending_readies.pop_front_if(|r| writes.is_durable(r.ticket))
            {
                self.node.on_persist_ready(ready.number);
                self.send_messages(context, ready.acknowledgements);
            }
            if !self.node.has_ready() {
                self.apply_committed_entries(context, applied);
            }
            if !self.node.has_ready() {
                break;
            }
        }
        if self.entry_count_since_snapshot >= context.limits.snapshot_entry_count {
            self.write_snapshot(writes);
        }
    }

    fn write_snapshot(&mut self, writes: &mut WriteQueue) {
        writes.push_snapshot(self.export_log().expect("a member with entries has a state"));
        self.entry_count_since_snapshot = 0;
    }

    /// Moves the snapshot and entries of `ready` to memory, and queues them for the disk.
    fn store_changes(&mut self, ready: &mut Ready, writes: &mut WriteQueue) {
        let snapshot = ready.snapshot();
        if !snapshot.is_empty() {
            let state = decode(&snapshot.data).expect("a Raft snapshot must be decodable");
            let log = VoterLog { state_term: snapshot.get_metadata().term, ..VoterLog::new(state) };
            *self.node.mut_store() = MemoryStorage::new(log);
            self.write_snapshot(writes);
        }
        let entries = ready.take_entries();
        if let Some(first) = entries.first() {
            self.entry_count_since_snapshot += entries.len();
            writes.push_append(LogAppend {
                first_index: first.index,
                entries: entries.iter().map(convert_to_log_entry).collect(),
                commit_index: self.node.raft.raft_log.committed,
            });
        }
        self.node.mut_store().append_entries(entries);
    }

    fn send_messages(&mut self, context: &mut Context, messages: Vec<RaftMessage>) {
        for message in messages {
            if message.msg_type == MessageType::MsgRequestVote {
                self.vote_rounds.record_request(context, message.term, self.links.identity.id);
            }
            self.links.send_message(context, &self.node.raft, &self.clocks, message);
        }
    }

    fn take_ready(&mut self, context: &mut Context, writes: &mut WriteQueue) {
        let mut ready = self.node.ready();
        let has_changes = !ready.snapshot().is_empty() || !ready.entries().is_empty();
        self.store_changes(&mut ready, writes);
        if let Some(state) = ready.read_states().last() {
            let bytes = state.request_ctx[..].try_into().expect("the context is a check number");
            self.confirmed_check_number = u64::from_le_bytes(bytes);
        }
        let messages = ready.take_messages().into_iter().chain(ready.take_persisted_messages());
        let (acknowledgements, others): (Vec<_>, Vec<_>) =
            messages.partition(|message| message.msg_type == MessageType::MsgAppendResponse);
        let number = ready.number();
        self.node.advance_append_async(ready);
        self.send_messages(context, others);

        // Merging by ticket bounds the queue while the disk is stalled.
        let previous_ticket = self.pending_readies.back().map(|pending| pending.ticket);
        let ticket = if has_changes {
            writes.get_last_ticket()
        } else {
            previous_ticket.unwrap_or_default()
        };
        let merged = self.pending_readies.pop_back_if(|pending| pending.ticket == ticket);
        let mut merged = merged.map(|pending| pending.acknowledgements).unwrap_or_default();
        merged.extend(acknowledgements);
        merged.drain(..merged.len().saturating_sub(MAX_INFLIGHT_APPEND_COUNT));
        self.pending_readies.push_back(PendingReady { number, ticket, acknowledgements: merged });
    }

    fn apply_committed_entries(&mut self, context: &Context, applied: &mut AppliedEntries) {
        let commit_index = self.node.raft.raft_log.committed;
        for index in self.node.store().get_applied_index() + 1..=commit_index {
            let log_entry = self.node.store().get_entry(index);
            let entry = log_entry.decode();
            let state = self.node.mut_store().state.as_mut().expect("entries follow a snapshot");
            if applied.entries.is_empty() {
                applied.base = state.position;
            }
            applied.entries.push(log_entry.bytes);
            let conf_change = match &entry {
                Entry::ChangeMembership(next) => Some(create_conf_change(&state.membership, next)),
                _ => None,
            };
            state.apply_entry(&entry);
            if let Some(conf_change) = conf_change {
                self.node.apply_conf_change(&conf_change).expect("the membership change is valid");
            }
        }
        // raft-rs requires that its own applied index does not pass the persisted one.
        let index = commit_index.min(self.node.raft.raft_log.persisted);
        self.node.advance_apply_to(index);
        let retained_count = context.limits.retained_entry_count as u64;
        self.trailing_commit_index.record_index(context, commit_index);
        let base_index = self.trailing_commit_index.get_window_base(index, retained_count);
        self.node.mut_store().discard_entries_through(base_index);
    }
}
