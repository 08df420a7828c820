//! The succession of Raft members in one process, and the log that they leave for recovery.
//!
//! The process acts as at most one member at a time and never as the same member twice. After it
//! has promised a ballot, it joins only a group whose ballot floor has reached that ballot.

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::{MonotonicTime, NodeId};

use crate::attestation::Attestation;
use crate::consensus::{AppliedEntries, RaftMember};
use crate::context::Context;
use crate::membership::{Member, MemberId};
use crate::message::{LogOrigin, RaftEnvelope, VoterStatus};
use crate::persistence::WriteQueue;
use crate::state::{Ballot, State};
use crate::voter_log::{LogSummary, VoterLog};

pub(crate) struct Voter {
    pub writes: WriteQueue,
    member: Option<RaftMember>,
    join_time: MonotonicTime,
    retired_member: Option<(Ballot, MemberId)>,
    /// The log on disk, until the current member replaces it with its first snapshot.
    former_log: Option<VoterLog>,
    /// Caches the summary, which every probe asks for, until the log may have changed.
    summary: Option<LogSummary>,
    /// The node that awaits the last promise.
    fencing_coordinator: Option<NodeId>,
    /// Handed over to the current member. After its fence, also its own, for that ballot only.
    attestations: Vec<Attestation>,
    /// The process is stopping, and joins no group.
    has_left: bool,
}

impl Voter {
    pub fn new(writes: WriteQueue, former_log: Option<VoterLog>) -> Self {
        let join_time = MonotonicTime::default();
        Self {
            writes,
            member: None,
            join_time,
            retired_member: None,
            former_log,
            summary: None,
            fencing_coordinator: None,
            attestations: Vec::new(),
            has_left: false,
        }
    }

    pub fn get_member(&self) -> Option<&RaftMember> {
        self.member.as_ref()
    }

    pub fn get_member_mut(&mut self) -> Option<&mut RaftMember> {
        self.member.as_mut()
    }

    pub fn get_status(&self, context: &Context) -> VoterStatus {
        VoterStatus {
            promised_ballot: self.writes.get_promised_ballot(),
            retired_member: self.retired_member,
            is_disk_stalled: self.writes.is_stalled(context),
        }
    }

    /// Returns when the current member joined or last heard from a leader.
    pub fn get_last_activity_time(&self) -> Option<MonotonicTime> {
        Some(self.member.as_ref()?.get_last_leader_contact().unwrap_or(self.join_time))
    }

    pub fn export_log(&self) -> Option<VoterLog> {
        self.member.as_ref().and_then(RaftMember::export_log).or_else(|| self.former_log.clone())
    }

    pub fn summarize_log(&mut self) -> Option<LogSummary> {
        if self.summary.is_none() {
            self.summary = self.export_log().as_ref().map(VoterLog::create_summary);
        }
        self.summary.clone()
    }

    pub fn get_log_origin(&self, context: &Context) -> Option<LogOrigin> {
        let member_state = self.member.as_ref().and_then(RaftMember::get_applied_state);
        let state = member_state.or(self.former_log.as_ref().map(|log| &log.state))?;
        Some(LogOrigin {
            start: state.get_generation_start(),
            ancestry: state.ancestry.clone(),
            promised_ballots: self.writes.get_promised_ballots().clone(),
            block_time_micros: (self.member.as_ref())
                .and_then(|member| member.get_clocks().read_reference(context)),
        })
    }

    pub fn list_attestations(&mut self) -> Vec<Attestation> {
        self.attest_log().into_iter().chain(self.attestations.iter().copied()).collect()
    }

    pub fn accept_handover(&mut self, attestation: Attestation) {
        if self.member.is_some() {
            self.attestations.retain(|other| other.member.node != attestation.member.node);
            self.attestations.push(attestation);
        }
    }

    /// Retires the member for good, and returns its attestation, which only one node may receive.
    pub fn leave_group(&mut self, feed_state: Option<&State>) -> Option<Attestation> {
        let attestation = self.attest_log();
        // A backup of this node's row may execute only the cuts that its log shows as committed.
        if let Some(log) = self.member.as_ref().and_then(RaftMember::export_log) {
            self.writes.push_append(log.create_commit_append(feed_state));
        }
        self.retire_member();
        self.has_left = true;
        attestation
    }

    fn attest_log(&mut self) -> Option<Attestation> {
        let member = self.member.as_ref().filter(|member| member.is_voter())?.get_identity();
        Some(Attestation { member, recency: self.summarize_log()?.get_recency() })
    }

    fn retire_member(&mut self) {
        if let Some(member) = self.member.take() {
            self.attestations.clear();
            self.retired_member = Some(member.get_key());
            self.former_log = member.export_log().or(self.former_log.take());
            self.summary = None;
        }
    }

    fn install_member(&mut self, context: &Context, member: RaftMember) {
        self.retire_member();
        self.member = Some(member);
        self.attestations.clear();
        self.fencing_coordinator = None;
        self.join_time = context.now;
        self.summary = None;
    }

    pub fn handle_envelope(&mut self, context: &mut Context, envelope: &RaftEnvelope) {
        let key = Some((envelope.generation, envelope.to.id));
        let current_key = self.member.as_ref().map(RaftMember::get_key);
        let is_addressee = envelope.to.boot_nonce == Some(context.boot_nonce);
        #[cfg(feature = "planted-bugs")]
        let is_addressee = is_addressee || context.limits.restarted_voter_votes_at_once;
        if !is_addressee || envelope.to.id == MemberId(0) || key < current_key {
            return;
        }
        if key > current_key {
            if self.has_left
                || key <= self.retired_member
                || envelope.ballot_floor < self.writes.get_promised_ballot()
            {
                return;
            }
            self.install_member(
                context,
                RaftMember::new(context, envelope.generation, envelope.to),
            );
        }
        let member = self.member.as_mut().expect("the addressed member exists");
        member.handle_message(context, &self.writes, envelope);
    }

    /// Stops acting as a member and promises `ballot`, unless it is outdated. While a cluster is
    /// founded, `genesis` becomes the log, so that from then on only a disk that lost data is empty.
    pub fn handle_fence(
        &mut self,
        coordinator: NodeId,
        ballot: Ballot,
        genesis: Option<&ClusterConfig>,
    ) {
        let floor = self.summarize_log().map(|log| log.ballot_floor).unwrap_or_default();
        let is_new = ballot > self.writes.get_promised_ballot();
        if self.has_left || ballot <= floor || !(is_new || self.is_fenced(ballot)) {
            return;
        }
        let is_first_ballot = self.member.is_some() || !is_new;
        let attestations = if is_first_ballot { self.list_attestations() } else { Vec::new() };
        self.retire_member();
        self.attestations = attestations;
        if let (None, Some(genesis)) = (&self.former_log, genesis) {
            let log = self.former_log.insert(VoterLog::new(State::new(genesis.clone())));
            self.writes.push_snapshot(log.clone());
        }
        if is_new {
            self.writes.push_promise(ballot);
        }
        self.fencing_coordinator = Some(coordinator);
    }

    /// Returns whether `ballot` is the last promise, and the process has joined no group since.
    pub fn is_fenced(&self, ballot: Ballot) -> bool {
        self.member.is_none() && self.writes.get_promised_ballot() == ballot
    }

    /// Returns the coordinator that awaits the promise, and whether that is durable, once it is
    /// durable or the disk has stalled.
    pub fn take_due_promise(&mut self, context: &Context) -> Option<(NodeId, bool)> {
        let is_durable = self.writes.is_durable(self.writes.get_last_ticket());
        let coordinator =
            self.fencing_coordinator.take_if(|_| is_durable || self.writes.is_stalled(context))?;
        Some((coordinator, is_durable))
    }

    /// Starts the generation whose initial snapshot is `state`, with this process as its first candidate.
    pub fn start_generation(&mut self, context: &Context, state: State) {
        self.resume_log(context, VoterLog::new(state));
    }

    fn resume_log(&mut self, context: &Context, log: VoterLog) {
        let is_own = |voter: &&Member| voter.node == context.node;
        if let Some(&identity) = log.state.membership.voters.iter().find(is_own) {
            let member = RaftMember::with_log(context, identity, log, &mut self.writes);
            self.install_member(context, member);
        }
    }

    #[cfg(feature = "planted-bugs")]
    pub fn resume_former_member(&mut self, context: &Context) {
        if let Some(log) = self.former_log.clone().filter(|log| log.state.lineage.is_some()) {
            self.resume_log(context, log);
        }
    }

    /// Retires the member once the `committed` state shows that its group no longer has it.
    pub fn poll(
        &mut self,
        context: &mut Context,
        committed: Option<&State>,
    ) -> Option<AppliedEntries> {
        let member = self.member.as_mut()?;
        let applied = member.poll(context, &mut self.writes);
        self.summary = None;
        let key = member.get_key();
        let is_obsolete = committed.is_some_and(|State { position, membership, .. }| {
            key <= (position.generation, membership.last_member_id)
                && (key.0 < position.generation || membership.find_member(key.1).is_none())
        });
        if is_obsolete {
            self.retire_member();
        }
        Some(applied)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use mergeledger_storage::MemoryDisk;

    use super::*;

    #[test]
    fn fenced_voter_joins_only_a_group_whose_floor_has_reached_its_promise() {
        let [generation, promised_ballot] = [1, 2].map(|round| Ballot { round, boot_nonce: 0 });
        let [from, to] = [1, 2].map(|id| Member {
            id: MemberId(id.into()),
            node: NodeId(id),
            boot_nonce: Some(7),
        });
        let mut context = Context::new(to.node, 7, Default::default(), MonotonicTime::default());
        let (writes, _) = WriteQueue::open(Arc::new(MemoryDisk::new(0)), 4096).unwrap();
        let mut voter = Voter::new(writes, None);
        voter.handle_fence(from.node, promised_ballot, None);

        for (ballot_floor, is_fenced) in [(generation, true), (promised_ballot, false)] {
            let payload = Default::default();
            let envelope = RaftEnvelope {
                generation,
                ballot_floor,
                from,
                to,
                sequence: 0,
                unix_micros: 0,
                clock_readings: Default::default(),
                payload,
            };
            voter.handle_envelope(&mut context, &envelope);
            assert_eq!(voter.is_fenced(promised_ballot), is_fenced, "{ballot_floor:?}");
        }
    }
}
