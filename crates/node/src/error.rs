//! Conditions that stop a node.

use mergeledger_protocol::DecodeError;
use mergeledger_storage::StorageError;
use mergeledger_types::{BlockNumber, ClusterId, NodeId, ShardId};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(
        "this node has stored block {stored_block}, but the cluster is at block {last_block}: a \
         majority was started from old data; see docs/operations.md"
    )]
    AheadOfCluster { stored_block: BlockNumber, last_block: BlockNumber },
    #[error(
        "the cluster uses rules version {version}, but this build supports only versions up to \
         {max_version}; upgrade mergeledger"
    )]
    NewerRules { version: u16, max_version: u16 },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "the data directory belongs to node {node} of cluster {cluster_id}; \
         start this node with its own or an empty directory"
    )]
    ForeignDataDirectory { cluster_id: ClusterId, node: NodeId },
    #[error(
        "cannot read the file `identity`: {reason}; no file was changed, so restart this node, and \
         replace its disk if the error persists"
    )]
    UnreadableIdentity { reason: String },
    #[error(
        "shard {shard} disagrees with the majority of its replicas at block {block}; keep the data \
         directory for analysis, and start this node with an empty one"
    )]
    Diverged { shard: ShardId, block: BlockNumber },
    #[error(
        "release 0.5.0 has marked shard {shard} as diverged at block {block}, which may be wrong; \
         start this node with this release, which checks the mark"
    )]
    UncheckedDivergence { shard: ShardId, block: BlockNumber },
    #[error(
        "the checkpoint of shard {shard} lacks the actors of deferred payments; start the cluster \
         with this release, which recovers them"
    )]
    LostActors { shard: ShardId },
    #[error("shard {shard} received input that passed its checksum but is malformed: {error}")]
    MalformedInput { shard: ShardId, error: DecodeError },
    #[error(
        "the data directory holds a restore that this ledger was not founded from; start this node \
         with an empty one"
    )]
    ForeignRestore,
    #[error("the replica of shard {shard} is corrupt or incomplete before block {block}")]
    IncompleteShard { shard: ShardId, block: BlockNumber },
    #[error("{0}")]
    StoppedBySequencer(String),
}
