//! What every role of a node shares. State with one owner belongs to that role instead.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_executor::HashSeed;
use mergeledger_protocol::status::NodeCounters;
use mergeledger_storage::Store;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, OperationTable, ShardId};

use crate::actor_migration::ActorMigration;
use crate::block_throttle::BlockThrottle;
use crate::history_backlog::HistoryBacklog;
use crate::log::LogWriter;
use crate::outgoing::Outgoing;
use crate::sequencer_view::SequencerView;
use crate::throttle::SnapshotThrottle;
use crate::{NodeError, NodeLimits};

/// Alters the operations that a node executes, as faulty hardware might. Only the simulator sets one.
pub type ExecutionFault = fn(&mut OperationTable);

pub(crate) struct Context {
    pub node: NodeId,
    pub now: MonotonicTime,
    pub hash_seed: HashSeed,
    pub limits: NodeLimits,
    pub feed: SequencerView,
    pub log: LogWriter,
    pub store: Store,
    pub actor_migration: ActorMigration,
    pub history_backlog: HistoryBacklog,
    pub execution_fault: Option<ExecutionFault>,
    pub outgoing: Outgoing,
    pub block_throttle: BlockThrottle,
    pub snapshot_throttle: SnapshotThrottle,
    pub counters: NodeCounters,
    /// When each peer's last frame arrived.
    pub peer_frame_times: BTreeMap<NodeId, MonotonicTime>,
    /// When each peer's last blocks or snapshot chunk arrived, for any shard.
    pub transfer_times: BTreeMap<NodeId, MonotonicTime>,
    /// The first fatal error. The next poll returns it instead of any output.
    pub failure: Option<NodeError>,
}

impl Context {
    pub fn stop_node(&mut self, error: impl Into<NodeError>) {
        self.failure.get_or_insert(error.into());
    }

    pub fn has_elapsed(&self, since: MonotonicTime, timeout: Duration) -> bool {
        self.now - since >= timeout
    }

    pub fn is_peer_silent(&self, peer: NodeId, timeout: Duration) -> bool {
        self.peer_frame_times.get(&peer).is_none_or(|&time| self.has_elapsed(time, timeout))
    }

    /// Returns whether an unanswered request to `peer` may only wait behind those of other shards.
    pub fn is_peer_transferring(&self, peer: NodeId) -> bool {
        let time = self.transfer_times.get(&peer);
        time.is_some_and(|&time| !self.has_elapsed(time, self.limits.fetch_timeout))
    }

    pub fn is_following(&self) -> bool {
        self.feed.is_following(self.node)
    }

    /// Returns whether a result of `shard` needs a second execution. A single row has none.
    pub fn needs_verification(&self, shard: ShardId) -> bool {
        self.feed.config.get_placement(shard).replicas.len() > 1
    }

    /// The reserve is kept for checkpoints and for the entries of siblings.
    pub fn is_within_disk_reserve(&self) -> bool {
        self.log.get_disk_free_bytes() < self.limits.disk_reserve_bytes
    }

    /// Returns how many blocks behind the watermark a replica still executes.
    pub fn get_execution_slack(&self) -> u64 {
        self.feed.count_blocks(self.limits.max_execution_lag)
    }

    /// Returns whether a replica at `block` is too far behind to log new entries and effects, which it
    /// could not recycle. It gets them with the copied blocks instead. If a majority needs the replica,
    /// that stops all commits, so it may then be further behind.
    pub fn is_distant(&self, shard: ShardId, block: BlockNumber) -> bool {
        const MAX_WINDOW_COUNT: u64 = 8;
        const MAX_NEEDED_WINDOW_COUNT: u64 = 64;
        // A silent sibling shows that need before the routes do.
        let timeout = self.feed.timing.control_period;
        let is_absent = |&node: &NodeId| {
            node != self.node
                && (self.feed.routes.is_substituted(node) || self.is_peer_silent(node, timeout))
        };
        let is_needed = || self.feed.config.get_placement(shard).replicas.iter().any(is_absent);
        let is_behind = |window_count: u64| {
            block + window_count * self.get_buffer_window() < self.feed.last_block
        };
        is_behind(MAX_WINDOW_COUNT) && (is_behind(MAX_NEEDED_WINDOW_COUNT) || !is_needed())
    }

    /// Returns how many blocks ahead of a replica its entries and messages stay in memory.
    pub fn get_buffer_window(&self) -> u64 {
        2 * self.feed.count_blocks(Duration::from_millis(1600)).max(8)
    }
}
