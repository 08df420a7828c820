//! A member's log and applied state in memory, and their translation to the types of raft-rs.

use std::collections::VecDeque;

use mergeledger_protocol::extensible::encode;
use protobuf::Message as _;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    EntryType, HardState, Snapshot,
};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::membership::{Member, Membership};
use crate::state::{Entry, State};
use crate::voter_log::{LogEntry, VoterLog};

#[derive(Default)]
pub(super) struct MemoryStorage {
    /// `None` until a new member has received its first snapshot.
    pub state: Option<State>,
    /// The index and term of the entry before `entries`.
    base_index: u64,
    base_term: u64,
    entries: VecDeque<eraftpb::Entry>,
}

impl MemoryStorage {
    pub fn new(VoterLog { state, state_term, tail, .. }: VoterLog) -> Self {
        let base_index = state.position.index;
        let entries =
            tail.into_iter().zip(base_index + 1..).map(|(LogEntry { term, bytes }, index)| {
                eraftpb::Entry { term, index, context: bytes, ..Default::default() }
            });
        Self { state: Some(state), base_index, base_term: state_term, entries: entries.collect() }
    }

    /// Requires a state, which every voter has.
    pub fn get_membership(&self) -> &Membership {
        &self.state.as_ref().expect("a voter has a state").membership
    }

    pub fn get_applied_index(&self) -> u64 {
        self.state.as_ref().map_or(0, |state| state.position.index)
    }

    pub fn get_entry(&self, index: u64) -> LogEntry {
        convert_to_log_entry(&self.entries[(index - self.base_index - 1) as usize])
    }

    /// Replaces the entries from the first one's index on.
    pub fn append_entries(&mut self, entries: Vec<eraftpb::Entry>) {
        if let Some(first) = entries.first() {
            self.entries.truncate((first.index - self.base_index - 1) as usize);
            self.entries.extend(entries);
        }
    }

    pub fn discard_entries_through(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= index) {
            (self.base_index, self.base_term) = (entry.index, entry.term);
        }
    }

    pub fn export_log(&self) -> Option<VoterLog> {
        let state = self.state.clone()?;
        let applied_count = (state.position.index - self.base_index) as usize;
        let tail = self.entries.range(applied_count..).map(convert_to_log_entry).collect();
        Some(VoterLog { state, state_term: self.get_applied_term(), tail, is_corrupt: false })
    }

    pub fn get_applied_term(&self) -> u64 {
        raft::Storage::term(self, self.get_applied_index()).expect("the applied index is retained")
    }

    fn get_last_index(&self) -> u64 {
        self.base_index + self.entries.len() as u64
    }
}

impl raft::Storage for MemoryStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Some(state) = &self.state else { return Ok(RaftState::default()) };
        let term = self.term(self.get_last_index())?;
        let hard_state = HardState { term, commit: state.position.index, ..HardState::default() };
        Ok(RaftState::new(hard_state, create_conf_state(&state.membership)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base_index {
            return Err(StorageError::Compacted.into());
        }
        let range = (low - self.base_index - 1) as usize..(high - self.base_index - 1) as usize;
        let mut entries = self.entries.range(range).cloned().collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base_index).ok_or(StorageError::Compacted)? {
            0 => Ok(self.base_term),
            offset => {
                Ok(self.entries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Built on demand, because raft-rs ignores a snapshot whose membership omits the recipient.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let state = self.state.as_ref().ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        let mut snapshot = Snapshot { data: encode(state).into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        metadata.index = state.position.index;
        metadata.term = self.get_applied_term();
        metadata.set_conf_state(create_conf_state(&state.membership));
        Ok(snapshot)
    }
}

/// The payload is in `context`, because raft-rs parses the `data` of a membership change.
pub(super) fn convert_to_log_entry(entry: &eraftpb::Entry) -> LogEntry {
    LogEntry { term: entry.term, bytes: entry.context.clone() }
}

/// `membership` is the one in force before `entry`.
pub(super) fn create_raft_entry(entry: &Entry, membership: &Membership) -> eraftpb::Entry {
    let mut raft_entry = eraftpb::Entry { context: entry.encode(), ..Default::default() };
    if let Entry::ChangeMembership(next) = entry {
        let change = create_conf_change(membership, next);
        raft_entry.entry_type = EntryType::EntryConfChangeV2;
        raft_entry.data = change.write_to_bytes().expect("encoding cannot fail").into();
    }
    raft_entry
}

pub(super) fn create_conf_state(membership: &Membership) -> ConfState {
    let list_ids = |members: &[Member]| members.iter().map(|member| member.id.0).collect();
    ConfState {
        voters: list_ids(&membership.voters),
        voters_outgoing: list_ids(&membership.outgoing_voters),
        learners: list_ids(&membership.learners),
        ..ConfState::default()
    }
}

/// `next` leaves joint consensus, enters it, or differs from `current` by one learner. Joint
/// consensus is left explicitly, because the automatic exit of raft-rs can stall.
pub(super) fn create_conf_change(current: &Membership, next: &Membership) -> ConfChangeV2 {
    let mut change = ConfChangeV2::default();
    if !current.outgoing_voters.is_empty() {
        return change;
    }
    let (before, after, addition) = if next.outgoing_voters.is_empty() {
        (&current.learners, &next.learners, ConfChangeType::AddLearnerNode)
    } else {
        change.transition = ConfChangeTransition::Explicit;
        (&current.voters, &next.voters, ConfChangeType::AddNode)
    };
    for (members, others, change_type) in
        [(after, before, addition), (before, after, ConfChangeType::RemoveNode)]
    {
        for member in members.iter().filter(|member| !others.contains(member)) {
            let node_id = member.id.0;
            change.changes.push(ConfChangeSingle { change_type, node_id, ..Default::default() });
        }
    }
    change
}
