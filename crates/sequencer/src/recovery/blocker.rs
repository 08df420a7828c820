//! Why a recovery cannot proceed.

use std::fmt;

use mergeledger_types::{BlockNumber, NodeId};
use serde::{Deserialize, Serialize};

const WRONG_DIRECTORY_ADVICE: &str = "stop each node whose directory is from a copy of the cluster, \
    and start it on its own directory or an empty one";

const NEWER_NODE_ADVICE: &str =
    "either the voters' data is old, or that node's is from a copy of the cluster";

/// Its text completes "waiting for" in a node's status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum RecoveryBlocker {
    #[error("contact with the sequencer's voters")]
    NoCoordinator,
    #[error("the sequencer's leader, with which node {node} is in contact")]
    ActiveLeader { node: NodeId },
    /// A later voter that has these answers coordinates instead.
    #[error(
        "an answer from {voters}: the sequencer has no quorum, and needs every voter to recover; {}",
        describe_missing_answer_remedy(.voters_without_log)
    )]
    MissingAnswers { voters: NodeList, voters_without_log: Option<NodeList> },
    #[error("the nodes to report their newest blocks")]
    UndiscoveredNodes,
    #[error("{nodes} to report the newest block, or to time out")]
    MissingBlockReports { nodes: NodeList },
    #[error(
        "a voter that has the sequencer's log: no reachable node has it, and the data on \
         {nodes_with_data} forbids founding a new cluster"
    )]
    MissingLog { nodes_with_data: NodeList },
    #[error("contact with the cluster to which this node was added")]
    UnreachableCluster,
    #[error("{nodes} to start: founding a cluster needs every node")]
    MissingFounders { nodes: NodeList },
    #[error("all nodes to restore the same backup; repeat the restore")]
    DifferentBackups,
    #[error(
        "a node with data: every data directory is empty; check the directories or, for a new \
         cluster, run `mergeledger bootstrap`"
    )]
    MissingFoundingPermit,
    #[error(
        "the right data directories: node {log_node} and {nodes} have different histories; \
         {WRONG_DIRECTORY_ADVICE}"
    )]
    DifferentHistories { log_node: NodeId, nodes: NodeList },
    #[error(
        "the right data directories: node {log_node} has a sequencer log that {nodes} never took \
         part in, unless their data is old; {WRONG_DIRECTORY_ADVICE}"
    )]
    UnknownGeneration { log_node: NodeId, nodes: NodeList },
    #[error(
        "a voter that has the sequencer's log: node {node} has block {stored_block}, and the \
         newest reachable log ends at block {log_block}; {NEWER_NODE_ADVICE}"
    )]
    BlockBeyondLog { node: NodeId, stored_block: BlockNumber, log_block: BlockNumber },
    #[error(
        "a voter that has the sequencer's log: node {node} has followed it to index \
         {marker_index}, and the newest reachable log (index {log_index}) is older or of another \
         lineage; {NEWER_NODE_ADVICE}"
    )]
    MarkerBeyondLog { node: NodeId, marker_index: u64, log_index: u64 },
    #[error(
        "a majority of the sequencer's {voter_count} voters with their data: lost, empty or \
         corrupt on {failed_voters}"
    )]
    LostMajority { voter_count: usize, failed_voters: NodeList },
    #[error("the sequencer's voters to elect a leader")]
    Election,
    #[error("the sequencer's voters to write a recovery to disk")]
    MissingPromises,
}

fn describe_missing_answer_remedy(voters_without_log: &Option<NodeList>) -> String {
    match voters_without_log {
        Some(voters) => format!(
            "lost voters must stay a minority, and the log is already empty or corrupt on {voters}"
        ),
        None => "start each one, or declare it lost if its data is gone".into(),
    }
}

/// Displayed as "node 4" or "nodes 1, 2".
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeList(pub Vec<NodeId>);

impl NodeList {
    /// Returns `None` if `nodes` is empty.
    pub fn from_nodes(nodes: impl Iterator<Item = NodeId>) -> Option<Self> {
        Some(Self(nodes.collect())).filter(|list| !list.0.is_empty())
    }
}

impl fmt::Display for NodeList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_LISTED_COUNT: usize = 10;
        let ids = Vec::from_iter(self.0.iter().take(MAX_LISTED_COUNT).map(NodeId::to_string));
        let ids = ids.join(", ");
        match self.0.len() {
            1 => write!(formatter, "node {ids}"),
            count if count <= MAX_LISTED_COUNT => write!(formatter, "nodes {ids}"),
            count => write!(formatter, "nodes {ids} and {} more", count - MAX_LISTED_COUNT),
        }
    }
}
