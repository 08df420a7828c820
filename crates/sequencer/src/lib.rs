//! The Raft group that orders cuts and stores the cluster configuration.
//!
//! Every node contains one sans-I/O [`Sequencer`], which has up to four roles:
//!
//! | Role | When | Modules |
//! | --- | --- | --- |
//! | Follower of the feed | Always | `follower`, `requests`, `router`, `relay`, `proxy` |
//! | Member of the Raft group | When the leader selects it | `voter`, `consensus`, `persistence` |
//! | Leader | When elected | `leader`, `command_fence`, `cuts`, `ownership`, `routes`, `distribution`, `relay_selection`, `reconfiguration`, `placement`, `rebalancing` |
//! | Participant in recovery | While it knows no leader | `recovery`, `ancestry`, `revocations`, `vacancies` |
//!
//! The *feed* is the committed Raft log. Every node applies it to the same state machine (`state`).
//!
//! A Raft member exists only in the memory of one process, and its ID is never used again. The log
//! on disk serves only to start a new Raft group, called a *generation*, after the previous one has
//! lost its quorum. A disk that is empty, rolled back or corrupt therefore never casts a vote.

mod ancestry;
mod archive;
mod attestation;
mod audit_log;
mod backup;
mod barriers;
mod checkpoints;
mod command_fence;
mod commands;
mod consensus;
mod context;
mod cuts;
mod directory;
mod distribution;
#[cfg(test)]
mod fixtures;
mod follower;
mod handover;
mod idle_blocks;
mod leader;
mod limits;
mod marker;
mod median;
mod membership;
mod message;
mod ownership;
mod persistence;
mod placement;
mod proxy;
mod proxy_routes;
mod rebalancing;
mod reconfiguration;
mod recovery;
mod relay;
mod relay_selection;
mod released;
mod reports;
mod requests;
mod revocations;
mod router;
mod routes;
mod sequencer;
mod state;
mod trailing_index;
mod vacancies;
mod vote_latency;
mod voter;
mod voter_log;
mod watermark;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use mergeledger_protocol::archive::ArchiveState;
use mergeledger_protocol::{config::ClusterConfig, cut::Cut, digest::ShardDigest, routes::Routes};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

pub use backup::{FoundingPermit, StoredLedger, StoredLogEnd, read_stored_ledger};
pub use limits::SequencerLimits;
pub use message::CommandRequest;
pub use ownership::{HeadAttempt, HeadResult};
pub use persistence::{WriteJob, WriteResult};
pub use sequencer::Sequencer;

#[derive(Clone, Debug)]
pub struct SequencerOptions {
    pub node: NodeId,
    /// Random, and different at every start. Also the seed of all random choices.
    pub boot_nonce: u64,
    /// The first configuration of a new cluster, and the seed peers. A node that is added later has
    /// a copy with `version > 0`, and never founds a cluster.
    pub genesis: ClusterConfig,
    /// The newest block in the node's data directory.
    pub stored_block: BlockNumber,
    pub limits: SequencerLimits,
}

#[derive(Debug)]
pub enum SequencerOutput {
    /// May be lost, duplicated or reordered. Never addressed to this node.
    Send {
        to: NodeId,
        message: Bytes,
    },
    /// At most one is outstanding. Pass its result to [`Sequencer::handle_write_result`].
    Write(WriteJob),
    Update(FeedUpdate),
    /// Follows the update that shows the command's effect.
    CommandResult {
        request: u64,
        result: Result<(), String>,
    },
    /// Ends a command whose principal is revoked.
    CommandRevoked {
        request: u64,
    },
    /// Ends a command whose subject has changed after its `base_version`.
    CommandOutdated {
        request: u64,
    },
    /// No later block was committed when the request was made. It follows an update with every change
    /// of the configuration that was committed then.
    CurrentBlock {
        request: u64,
        block: BlockNumber,
    },
    /// The process must exit for this reason. No output follows.
    Stop(String),
}

/// One committed state of the sequencer, newer than that of the previous update.
///
/// The first update follows the commit of this process's registration, which raises the epoch of
/// every shard that the node holds.
#[derive(Clone, Debug)]
pub struct FeedUpdate {
    pub config: Arc<ClusterConfig>,
    pub archive: Arc<ArchiveState>,
    /// For the blocks that no earlier update contained.
    pub routes: Arc<Routes>,
    pub watermark: BlockNumber,
    /// Each shard's digest at `watermark`. Empty until the watermark first rises after a founding, or
    /// after an upgrade from a release before 0.5.0.
    pub watermark_digests: Arc<[ShardDigest]>,
    pub last_block: BlockNumber,
    /// Declared lost, and not registered since.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Since then, the leader has missed this node's reports, and no proxy has been found.
    pub report_loss_time: Option<MonotonicTime>,
    /// According to the last push that announced one.
    pub next_cut: Option<NextCut>,
    /// The cuts above `watermark` that no earlier update contained, ascending.
    pub cuts: Vec<Arc<Cut>>,
    /// The blocks above `watermark` in which no shard has input or a deferred payment.
    pub idle_blocks: Vec<BlockNumber>,
    /// The last cut position of this node's streams in the current epochs. It includes the cuts
    /// that the watermark passed before any update contained them.
    pub cut_positions: BTreeMap<ShardId, u64>,
}

/// When the timer of `leader` cuts next, plus the delay of the push that announced it.
#[derive(Clone, Copy, Debug)]
pub struct NextCut {
    pub leader: NodeId,
    pub time: MonotonicTime,
}
