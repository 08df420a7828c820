//! A member's Raft log as it is stored on disk and compared during recovery.

use bytes::Bytes;
use mergeledger_protocol::config::{CertificateRecord, NodeRecord};
use mergeledger_types::{BlockNumber, Lineage, NodeId};
use serde::{Deserialize, Serialize};

use crate::membership::{Member, Membership, list_nodes};
use crate::revocations::{Revocations, iter_scoped_admins};
use crate::state::{Ballot, Entry, LogPosition, State};
use crate::vacancies::Vacancies;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    /// An encoded [`Entry`].
    pub bytes: Bytes,
}

impl LogEntry {
    /// Entries come from a leader of this format version, through checksummed links and files.
    pub fn decode(&self) -> Entry {
        Entry::decode(&self.bytes).expect("a Raft entry must be decodable")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct VoterLog {
    pub state: State,
    /// The term of the last entry that `state` has applied.
    pub state_term: u64,
    /// The following entries, which are not known to be committed.
    pub tail: Vec<LogEntry>,
    /// Later records on disk were corrupt, so the log may lack acknowledged entries.
    #[serde(rename = "is_damaged")]
    pub is_corrupt: bool,
}

/// Replaces the entries from `first_index` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogAppend {
    pub first_index: u64,
    pub entries: Vec<LogEntry>,
    pub commit_index: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub lineage: Option<Lineage>,
    pub last_position: LogPosition,
    pub last_term: u64,
    pub last_block: BlockNumber,
    #[serde(rename = "is_damaged")]
    pub is_corrupt: bool,
    /// As of the last entry.
    pub ballot_floor: Ballot,
    /// Every set of voters that may have been in force since the last known commit.
    pub voter_sets: Vec<Vec<NodeId>>,
    /// The members behind `voter_sets`.
    pub member_sets: Vec<Vec<Member>>,
    /// The voters as of the last entry.
    pub final_voters: Vec<NodeId>,
    /// The addresses of the nodes in `voter_sets`.
    pub voter_records: Vec<NodeRecord>,
    /// As of the last entry, which may be committed without this log knowing it.
    pub revocations: Revocations,
    /// See [`iter_scoped_admins`].
    pub scoped_admins: Vec<CertificateRecord>,
    pub vacancies: Vacancies,
}

/// The generation, term and index of a last entry.
pub(crate) type LogRecency = (Ballot, u64, u64);

impl LogSummary {
    /// Raft's "more up to date" order, extended across generations.
    pub fn get_recency(&self) -> LogRecency {
        (self.last_position.generation, self.last_term, self.last_position.index)
    }
}

impl VoterLog {
    pub fn new(state: State) -> Self {
        Self { state, state_term: 1, tail: Vec::new(), is_corrupt: false }
    }

    /// Returns false, and changes nothing, if `append` does not continue this log.
    pub fn replay_append(
        &mut self,
        append: LogAppend,
        mut apply_entry: impl FnMut(&mut State, &LogEntry),
    ) -> bool {
        let applied_index = self.state.position.index;
        let kept_count = append.first_index.checked_sub(applied_index + 1);
        let Some(kept_count) = kept_count.filter(|&count| count <= self.tail.len() as u64) else {
            return false;
        };
        self.tail.truncate(kept_count as usize);
        self.tail.extend(append.entries);
        let committed_count = append.commit_index.saturating_sub(applied_index) as usize;
        for entry in self.tail.drain(..committed_count.min(self.tail.len())) {
            apply_entry(&mut self.state, &entry);
            self.state_term = entry.term;
        }
        true
    }

    /// Returns an append that only stores the commit index, which otherwise waits for the next entry.
    /// The feed's `committed_state` is ahead of Raft's index, but a later leader may have replaced
    /// the tail. So it counts only if the tail leads to exactly that state.
    pub fn create_commit_append(&self, committed_state: Option<&State>) -> LogAppend {
        let (mut state, mut commit_index) = (self.state.clone(), self.state.position.index);
        for entry in &self.tail {
            state.apply_entry(&entry.decode());
            if Some(&state) == committed_state {
                commit_index = state.position.index;
            }
        }
        LogAppend { first_index: state.position.index + 1, entries: Vec::new(), commit_index }
    }

    /// Returns the state after all entries, committed or not.
    pub fn compute_final_state(&self) -> State {
        let mut state = self.state.clone();
        self.tail.iter().for_each(|entry| state.apply_entry(&entry.decode()));
        state
    }

    pub fn create_summary(&self) -> LogSummary {
        let (mut final_state, mut vacancies) = (self.state.clone(), Vacancies::new(&self.state));
        for entry in &self.tail {
            final_state.apply_entry(&entry.decode());
            vacancies.record_state(&final_state);
        }
        let mut memberships = vec![self.state.membership.clone()];
        memberships.extend(self.tail.iter().filter_map(|entry| match entry.decode() {
            Entry::ChangeMembership(membership) => Some(membership),
            _ => None,
        }));
        let member_sets = memberships.iter().flat_map(Membership::iter_voter_sets);
        let mut voter_sets: Vec<_> = member_sets.clone().map(list_nodes).collect();
        voter_sets.sort();
        voter_sets.dedup();
        let is_voter = |record: &&NodeRecord| voter_sets.iter().any(|set| set.contains(&record.id));
        LogSummary {
            lineage: final_state.lineage,
            last_position: final_state.position,
            last_term: self.tail.last().map_or(self.state_term, |entry| entry.term),
            is_corrupt: self.is_corrupt,
            ballot_floor: final_state.ballot_floor,
            final_voters: final_state.membership.list_voter_nodes(),
            voter_records: final_state.config.nodes.iter().filter(is_voter).cloned().collect(),
            voter_sets,
            member_sets: member_sets.map(<[_]>::to_vec).collect(),
            last_block: final_state.last_block,
            revocations: Revocations::new(&final_state),
            scoped_admins: iter_scoped_admins(&final_state).cloned().collect(),
            vacancies,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::create_final_state;

    #[test]
    fn replaced_entry_is_not_stored_as_committed() {
        let entries = [1, 2].map(|boot_nonce| Entry::Register { node: NodeId(1), boot_nonce });
        let tail = vec![LogEntry { term: 1, bytes: entries[0].encode() }];
        let log = VoterLog { tail, ..VoterLog::new(create_final_state()) };
        let committed_counts = entries.map(|entry| {
            let mut state = create_final_state();
            state.apply_entry(&entry);
            log.create_commit_append(Some(&state)).commit_index - log.state.position.index
        });
        assert_eq!(committed_counts, [1, 0]);
    }
}
