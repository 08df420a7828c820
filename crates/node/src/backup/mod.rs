//! What the `backup` crate needs of a node, or of its data directory.

mod checkpoint_votes;
mod restore;
mod stopped_execution;
mod stopped_node;

use std::sync::Arc;

use mergeledger_protocol::archive::ArchiveState;
use mergeledger_protocol::backup::OriginDetails;
use mergeledger_protocol::early_cuts::EarlyBlockCounter;
use mergeledger_protocol::{config::ClusterConfig, cut::Cut, decode_prefix, encode};
use mergeledger_sequencer::Sequencer;
use mergeledger_storage::{Checkpoint, ShardStore, StorageError, Store};
use mergeledger_types::{BlockNumber, Lineage, NodeId, ShardId};

pub(crate) use self::checkpoint_votes::confirm_checkpoints;
pub(crate) use self::restore::Restore;
pub use self::restore::{RestoreJob, Restorer};
pub use self::stopped_execution::{ExecutedBlock, execute_stopped_block};
pub use self::stopped_node::{StoppedNode, StoppedShard};
use crate::NodeError;
use crate::archive::Archiver;
use crate::context::Context;
use crate::log::Frontier;
use crate::replica::Replica;
use crate::replica_set::ReplicaSet;

/// A registered node's state at one moment.
pub struct BackupSource {
    pub node: NodeId,
    pub lineage: Lineage,
    pub is_leader: bool,
    pub config: Arc<ClusterConfig>,
    pub archive: Arc<ArchiveState>,
    pub origin_details: Option<OriginDetails>,
    pub last_cut: Arc<Cut>,
    pub early_blocks: EarlyBlockCounter,
    /// Since the process started.
    pub written_log_bytes: u64,
    pub store: Store,
    /// By ascending shard, without those that are catching up.
    pub replicas: Vec<TailReplica>,
}

pub struct TailReplica {
    pub shard: ShardId,
    pub store: ShardStore,
    /// The last block of `store` that may leave the cluster.
    pub verified_block: BlockNumber,
    /// The last block of the newest tail that this replica or a sibling has written.
    pub tail_block: BlockNumber,
}

impl BackupSource {
    /// Returns the number of blocks in the last `duration`, and at least one per block interval.
    pub fn count_blocks(&self, duration: std::time::Duration) -> u64 {
        self.early_blocks.count_blocks(&self.config, duration)
    }

    pub(crate) fn collect(
        sequencer: &Sequencer,
        restore: &Restore,
        (replicas, archiver): (&ReplicaSet, &Archiver),
        context: &Context,
    ) -> Option<Self> {
        let Context { node, feed, log, store, .. } = context;
        let collect_replica = |replica: &Replica| {
            let (shard, store) = (replica.get_shard_id(), replica.get_current_store(context)?);
            Some(TailReplica {
                shard,
                store: store.clone(),
                verified_block: replica.get_verified_block().min(feed.last_block),
                tail_block: archiver.get_tail_block(shard),
            })
        };
        Some(Self {
            node: *node,
            // Without a head, an outdated copy of an upgraded ledger's archive passes every check.
            lineage: sequencer.find_upload_lineage().filter(|_| feed.archive.head_number > 0)?,
            is_leader: sequencer.get_status().leader == Some(*node),
            config: Arc::clone(&feed.config),
            archive: Arc::clone(&feed.archive),
            origin_details: restore.get_origin_details(),
            last_cut: Arc::clone(feed.find_cut(feed.last_block)?),
            early_blocks: feed.early_blocks.clone(),
            written_log_bytes: log.get_written_bytes(),
            store: store.clone(),
            replicas: replicas.iter().filter_map(collect_replica).collect(),
        })
    }
}

/// Returns the executor's part of the shard's checkpoint, whose block is at most the watermark.
pub fn read_ledger_checkpoint(store: &Store, shard: ShardId) -> Result<Checkpoint, NodeError> {
    let Checkpoint { block, mut bytes } = store.read_checkpoint(shard)?;
    remove_frontier(shard, &mut bytes)?;
    Ok(Checkpoint { block, bytes })
}

/// Writes the checkpoint of a shard that has consumed no stream.
pub fn write_ledger_checkpoint(
    store: &ShardStore,
    block: BlockNumber,
    bytes: &[u8],
) -> Result<(), StorageError> {
    store.write_checkpoint(block, &[&encode(&Frontier::default()), bytes].concat()).map(drop)
}

fn remove_frontier(shard: ShardId, bytes: &mut Vec<u8>) -> Result<(), NodeError> {
    let mut input = bytes.as_slice();
    decode_prefix::<Frontier>(&mut input)
        .map_err(|error| NodeError::MalformedInput { shard, error })?;
    bytes.drain(..bytes.len() - input.len());
    Ok(())
}
