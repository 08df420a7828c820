//! One process: a real sequencer, and a model of the replicas that report to it.

use std::collections::BTreeMap;

use mergeledger_protocol::config::ShardEpoch;
use mergeledger_protocol::cut::ReplicaReport;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_sequencer::{FeedUpdate, Sequencer};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

/// The number of updates that a joining replica needs to copy its shard.
const COPY_UPDATE_COUNT: u64 = 3;

pub struct Process {
    pub sequencer: Sequencer,
    pub boot_nonce: u64,
    pub last_update: Option<FeedUpdate>,
    pub last_cut_time: MonotonicTime,
    pub scheduled_poll_time: Option<MonotonicTime>,
    pub has_outstanding_write: bool,
    /// The number of updates that each replica has seen in its current epoch.
    update_counts: BTreeMap<(ShardId, ShardEpoch), u64>,
}

impl Process {
    pub fn new(sequencer: Sequencer, boot_nonce: u64, now: MonotonicTime) -> Self {
        Self {
            sequencer,
            boot_nonce,
            last_update: None,
            last_cut_time: now,
            scheduled_poll_time: None,
            has_outstanding_write: false,
            update_counts: BTreeMap::new(),
        }
    }

    /// Each voting replica makes the last block durable and certifies one more position.
    pub fn create_reports(&mut self, node: NodeId) -> Vec<ReplicaReport> {
        let Some(update) = &self.last_update else { return Vec::new() };
        let previous_counts = std::mem::take(&mut self.update_counts);
        let mut reports = Vec::new();
        for shard in update.config.get_shard_count().iter_shards() {
            let placement = update.config.get_placement(shard);
            let is_voting = placement.replicas.contains(&node);
            if !is_voting && placement.joining != Some(node) {
                continue;
            }
            let key = (shard, placement.epoch);
            let update_count = previous_counts.get(&key).unwrap_or(&0) + 1;
            self.update_counts.insert(key, update_count);
            if is_voting || update_count > COPY_UPDATE_COUNT {
                let durable_block = if is_voting { update.last_block } else { update.watermark };
                reports.push(ReplicaReport {
                    shard,
                    epoch: placement.epoch,
                    durable_block,
                    digests: (update.watermark.0 + 1..=durable_block.0)
                        .map(|block| compute_digest(shard, BlockNumber(block)))
                        .collect(),
                    certified_position: update_count,
                    certified_hash: compute_stream_hash(node, update_count),
                });
            }
        }
        reports
    }
}

pub fn compute_stream_hash(writer: NodeId, position: u64) -> u64 {
    (u64::from(writer.0) << 32) + position
}

pub fn compute_digest(shard: ShardId, block: BlockNumber) -> ShardDigest {
    ShardDigest { effects: !block.0, state: !u64::from(shard.0) }
}
