//! Messages between the sequencers of different nodes. Each may be lost, duplicated or reordered.
//!
//! They are encoded by name, so a new field needs only `#[serde(default)]`. Those of every block
//! are encoded by position, around entries, snapshots and routes that are encoded by name.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use mergeledger_protocol::archive::{ArchiveVote, CheckpointVote, Seal};
use mergeledger_protocol::{
    config::AdminCommand,
    cut::ReplicaReport,
    extensible,
    flow::{ClusterLoad, LoadReport},
    positional,
    routes::Routes,
};
use mergeledger_types::{BlockNumber, Lineage, MonotonicTime, NodeId, Principal};
use serde::{Deserialize, Serialize};

use crate::ancestry::{Ancestry, PromisedBallots};
use crate::attestation::Attestation;
use crate::consensus::ClockReadings;
use crate::marker::Marker;
use crate::membership::{Member, MemberId};
use crate::recovery::RecoveryBlocker;
use crate::state::{Ballot, LogPosition, State};
use crate::voter_log::LogSummary;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Message {
    Raft(#[serde(with = "positional")] RaftEnvelope),
    Feed(#[serde(with = "positional")] Feed),
    /// Asks any node for the committed entries after a position, or for a snapshot.
    FetchFeed(Option<LogPosition>),
    /// From a node to each of its relays.
    RelayReport(#[serde(with = "positional")] NodeReport),
    /// From a node or a relay to the leader.
    Reports(#[serde(with = "positional")] Vec<NodeReport>),
    /// Takes effect only while the node has had exactly `previous_count` registrations, so that a
    /// delayed request of a dead process cannot supersede its successor.
    Register {
        boot_nonce: u64,
        previous_count: u64,
    },
    CommandRequest(RequestId, CommandRequest),
    CommandOutdated(RequestId),
    FetchCurrentBlock(RequestId),
    CurrentBlock {
        id: RequestId,
        block: BlockNumber,
        config_version: u64,
    },
    /// The recipient has been removed from the cluster.
    Removed,
    Probe(ProbeId),
    ProbeResponse {
        id: ProbeId,
        status: Box<RecoveryStatus>,
        log_origin: Option<LogOrigin>,
    },
    /// Asks the process with `boot_nonce` to leave its Raft group and to promise `ballot`.
    Fence {
        ballot: Ballot,
        boot_nonce: u64,
        is_founding: bool,
    },
    Promise(Box<Promise>),
    /// The sender is stopping, and has left its group.
    HandOver(Attestation),
    /// Asks any node to become the sender's proxy. It is forwarded to that node's leader.
    RequestProxy,
    /// From either end to the proxy. `payload` is an encoded message.
    Forward {
        destination: NodeId,
        payload: Bytes,
    },
    /// From the proxy to the other end.
    Forwarded {
        source: NodeId,
        payload: Bytes,
    },
    /// From a node to the leader.
    ArchiveVotes(Vec<ArchiveVote>),
    CheckpointVotes(Vec<CheckpointVote>),
    /// From a node to the leader: it has read the newest head of `lineage`, which has `seal`.
    ArchiveReached {
        lineage: Lineage,
        seal: Option<Seal>,
        /// Of that probe.
        duration: Duration,
    },
}

/// A command, and what the leader checks before it proposes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandRequest {
    pub command: AdminCommand,
    pub principal: Principal,
    /// The configuration version that the client knew. Without it, any copy of the command applies.
    pub base_version: Option<u64>,
}

impl Message {
    /// Returns whether a node and the leader also exchange this message through a proxy.
    pub fn is_leader_traffic(&self) -> bool {
        matches!(
            self,
            Self::Feed(_)
                | Self::FetchFeed(_)
                | Self::Reports(_)
                | Self::ArchiveVotes(_)
                | Self::CheckpointVotes(_)
                | Self::ArchiveReached { .. }
                | Self::Register { .. }
                | Self::FetchCurrentBlock(_)
                | Self::CurrentBlock { .. }
                | Self::CommandRequest(..)
                | Self::CommandOutdated(_)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestId {
    pub boot_nonce: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RaftEnvelope {
    pub generation: Ballot,
    /// The sender's applied [`State::ballot_floor`].
    pub ballot_floor: Ballot,
    pub from: Member,
    pub to: Member,
    /// Counts the messages of `from`.
    pub sequence: u64,
    /// The sender's wall clock.
    pub unix_micros: u64,
    #[serde(default)]
    pub clock_readings: ClockReadings,
    pub payload: Bytes,
}

/// Later leaders compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Leadership {
    pub generation: Ballot,
    pub term: u64,
    pub node: NodeId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Feed {
    pub content: FeedContent,
    /// Absent in the answer to [`Message::FetchFeed`].
    pub push: Option<Push>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum FeedContent {
    /// The encoded entries that follow `base`. May be empty.
    Entries {
        base: LogPosition,
        entries: Vec<Bytes>,
    },
    Snapshot(#[serde(with = "extensible")] Arc<State>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Push {
    pub leadership: Leadership,
    /// Counts the pushes of this leadership.
    pub sequence: u64,
    pub time_to_next_cut: Duration,
    /// The fastest commit of this leadership, with which a successor compares its own.
    pub min_commit_duration: Option<Duration>,
    pub cluster_load: ClusterLoad,
    #[serde(with = "extensible")]
    pub routes: Arc<Routes>,
    /// Those of the push's recipients whose reports do not reach the leader.
    pub overdue_nodes: Vec<NodeId>,
    pub route: Route,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Route {
    Direct,
    ToRelay { is_primary: bool, recipients: Vec<NodeId> },
    FromRelay { is_primary: bool },
}

/// Replaces every report of the same process with a lower sequence number. It is encoded by position,
/// because the leader decodes those of all nodes in every block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub node: NodeId,
    pub id: RequestId,
    pub replicas: Vec<ReplicaReport>,
    pub load: LoadReport,
    pub voter: VoterStatus,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VoterStatus {
    pub promised_ballot: Ballot,
    /// The process will never act as this member or an earlier one.
    pub retired_member: Option<(Ballot, MemberId)>,
    /// Also holds for a full disk, and for a process that is stopping: no further write is to be expected.
    pub is_disk_stalled: bool,
}

/// Echoed in the response, so that the prober knows the response's greatest possible age.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProbeId {
    pub boot_nonce: u64,
    pub send_time: Duration,
}

impl ProbeId {
    pub fn new(boot_nonce: u64, send_time: MonotonicTime) -> Self {
        Self { boot_nonce, send_time: send_time.0 }
    }

    pub fn get_send_time(&self) -> MonotonicTime {
        MonotonicTime(self.send_time)
    }
}

/// Where the generation of a log starts, what precedes it, and which ones may follow it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogOrigin {
    pub start: LogPosition,
    pub ancestry: Ancestry,
    pub promised_ballots: PromisedBallots,
    /// The reference clock, if the sender still is a member.
    pub block_time_micros: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecoveryStatus {
    pub boot_nonce: u64,
    /// The node has recently heard from a leader or joined a group, and refuses to be fenced.
    pub is_active: bool,
    /// The process is a voter of its log's generation.
    pub is_voting: bool,
    pub promised_ballot: Ballot,
    pub marker: Marker,
    pub log: Option<LogSummary>,
    /// The newest block that the node has stored or followed.
    pub stored_block: BlockNumber,
    /// The sender's own, and then those that it was handed.
    pub attestations: Vec<Attestation>,
    /// Present if the process may found a ledger: 0 for an empty one, or that of its restore.
    pub permitted_plan_hash: Option<u64>,
    /// Declared by an operator through this node.
    pub lost_nodes: Vec<NodeId>,
    /// The end of the newest log when the first of `lost_nodes` was declared.
    pub declaration_position: Option<LogPosition>,
    /// The sender's wall clock.
    pub unix_micros: u64,
    /// A variant of a later release decodes as `None`.
    #[serde(serialize_with = "extensible::serialize")]
    #[serde(deserialize_with = "extensible::deserialize_or_default")]
    pub blocker: Option<RecoveryBlocker>,
}

impl RecoveryStatus {
    /// Returns whether an inactive sender still is a voter of its group, also with a failed log.
    pub fn has_unfenced_member(&self) -> bool {
        !self.attestations.is_empty()
            && self.log.as_ref().is_some_and(|log| self.promised_ballot <= log.ballot_floor)
    }
}

/// The sender has left its group and promised `ballot`, so its log no longer changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub ballot: Ballot,
    /// False if the sender's disk is stalled.
    pub is_durable: bool,
    pub status: RecoveryStatus,
    /// The state after the last entry of the log, committed or not.
    pub final_state: Option<State>,
}
