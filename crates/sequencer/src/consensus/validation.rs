//! Rejects the messages that no correct member sends. raft-rs trusts its peers, and panics on a
//! message that contradicts its log. Raft tolerates the loss of any message.

use mergeledger_protocol::extensible::decode;
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{Raft, StateRole};

use super::storage::{MemoryStorage, create_conf_state};
use crate::state::{Entry, State};

/// raft-rs adds to terms and indices without checking for an overflow.
const MAX_TERM_OR_INDEX: u64 = 1 << 62;

/// The error names the violated condition.
pub(super) fn check_message(
    raft: &Raft<MemoryStorage>,
    message: &RaftMessage,
) -> Result<(), &'static str> {
    use MessageType::*;
    let RaftMessage { from, term, index, reject_hint, .. } = *message;
    require(from != raft::INVALID_ID && from != raft.id, "from must be another member")?;
    require(term > 0, "term must be positive")?;
    require(term.max(index).max(reject_hint) < MAX_TERM_OR_INDEX, "a term or index is too large")?;
    let last_index = raft.raft_log.last_index();
    match message.msg_type {
        // raft-rs uses only the term of a former leader's message.
        MsgAppend | MsgHeartbeat | MsgSnapshot if term < raft.term => Ok(()),
        MsgAppend => check_append(raft, message),
        MsgHeartbeat => require(message.commit <= last_index, "commit is out of range"),
        MsgSnapshot => check_snapshot(raft, message),
        MsgAppendResponse if raft.state == StateRole::Leader && term == raft.term => {
            require(message.request_snapshot == 0, "no member requests a snapshot")?;
            require(index <= last_index, "index must be in the leader's log")
        }
        MsgAppendResponse | MsgHeartbeatResponse | MsgTimeoutNow => Ok(()),
        MsgRequestVote | MsgRequestVoteResponse => Ok(()),
        MsgRequestPreVote | MsgRequestPreVoteResponse => Ok(()),
        _ => Err("no member sends this type"),
    }
}

fn check_append(raft: &Raft<MemoryStorage>, message: &RaftMessage) -> Result<(), &'static str> {
    let (mut index, mut term) = (message.index, message.log_term);
    check_position(raft, message, index, term)?;
    for entry in &message.entries {
        require(entry.index == index + 1, "entries must be consecutive")?;
        require((term..=message.term).contains(&entry.term), "entry terms must not decrease")?;
        require(Entry::decode(&entry.context).is_ok(), "an entry must be decodable")?;
        (index, term) = (entry.index, entry.term);
    }
    Ok(())
}

fn check_snapshot(raft: &Raft<MemoryStorage>, message: &RaftMessage) -> Result<(), &'static str> {
    let (snapshot, metadata) = (message.get_snapshot(), message.get_snapshot().get_metadata());
    check_position(raft, message, metadata.index, metadata.term)?;
    let state: State = decode(&snapshot.data).map_err(|_| "the state must be decodable")?;
    let is_at_index =
        state.position.index == metadata.index && (1..MAX_TERM_OR_INDEX).contains(&metadata.index);
    require(is_at_index, "the state must be at the snapshot's index")?;
    let members = create_conf_state(&state.membership);
    require(members == *metadata.get_conf_state(), "the state must have the snapshot's members")?;
    let is_valid = [&members.voters, &members.voters_outgoing].into_iter().all(|voters| {
        let mut ids = [&voters[..], &members.learners, &[raft::INVALID_ID]].concat();
        ids.sort_unstable();
        ids.is_sorted_by(|left, right| left < right)
    });
    require(is_valid && !members.voters.is_empty(), "the members must be distinct, with a voter")
}

/// Checks that the leader's log, which has `term` at `index`, can contain the committed entries.
fn check_position(
    raft: &Raft<MemoryStorage>,
    message: &RaftMessage,
    index: u64,
    term: u64,
) -> Result<(), &'static str> {
    require((1..=message.term).contains(&term), "log_term must be between 1 and term")?;
    let (commit_index, commit_term) = raft.raft_log.commit_info();
    let continues_commit = match index.cmp(&commit_index) {
        std::cmp::Ordering::Less => true,
        std::cmp::Ordering::Equal => term == commit_term || commit_index == 0,
        std::cmp::Ordering::Greater => term >= commit_term,
    };
    require(continues_commit, "the leader's log must contain the committed entry")
}

fn require(condition: bool, reason: &'static str) -> Result<(), &'static str> {
    condition.then_some(()).ok_or(reason)
}
