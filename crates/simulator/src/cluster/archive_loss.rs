//! Checks what nodes do about archive objects that are corrupt or missing for good.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use mergeledger_protocol::client::{BlockSelector, Query, Request};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::Cluster;
use crate::Probe;

/// If no read needs an object, only a pass of the scrub finds it.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct LastCopyMonitor {
    /// The blocks that were in a node's segments while the archive lacked them.
    copies: BTreeSet<(NodeId, ShardId, BlockNumber)>,
    /// Their segments may not be intact.
    corrupted_nodes: BTreeSet<NodeId>,
}

impl LastCopyMonitor {
    pub fn record_corruption(&mut self, node: NodeId) {
        self.corrupted_nodes.insert(node);
        self.remove_copies(node);
    }

    /// For a fault that may remove files.
    pub fn remove_copies(&mut self, node: NodeId) {
        self.copies.retain(|copy| copy.0 != node);
    }
}

impl Cluster {
    pub(super) fn inject_archive_loss(&mut self) {
        if self.get_archive().is_some_and(|archive| archive.inject_loss()) {
            self.record_probe(Probe::LostObject);
        }
    }

    /// Panics if a node has dropped a block that the archive lacks, unless a move has copied it.
    pub(super) fn check_last_copies(&mut self) {
        let Some(archive) = self.get_archive() else { return };
        let mut copies = BTreeSet::new();
        for (shard, blocks) in archive.list_lost_blocks().into_values() {
            let placement = self.config.get_placement(shard);
            for node in self.list_intact_nodes() {
                let ranges = self.list_segment_ranges(node, shard);
                // A move that has started may have verified the object before its loss.
                let is_settled =
                    placement.has_holder(node) && placement.joining.or(placement.leaving).is_none();
                for &block in &blocks {
                    let had_copy = self.last_copies.copies.contains(&(node, shard, block));
                    let has_copy = ranges.iter().any(|range| range.contains(&block));
                    let is_moved = || {
                        let has_block = |other| self.find_deleted_block(other, shard) < block;
                        self.find_deleted_block(node, shard) < block
                            && placement.iter_holders().any(has_block)
                    };
                    assert!(
                        has_copy || !had_copy || is_moved(),
                        "node {node} dropped block {block} of shard {shard}, which the archive lacks"
                    );
                    if has_copy && (had_copy || is_settled) {
                        copies.insert((node, shard, block));
                    }
                }
            }
        }
        self.last_copies.copies = copies;
    }

    /// Panics unless the nodes repair every lost block that a replica has. The final audit needs every
    /// outcome, so an object that they cannot repair is put back. The cluster must be healthy.
    pub fn wait_until_archive_is_repaired(&mut self) {
        let Some(archive) = self.get_archive().cloned() else { return };
        let deadline = self.get_time() + REPAIR_TIMEOUT;
        loop {
            let mut requests = Vec::new();
            for (name, (shard, blocks)) in archive.list_lost_blocks() {
                let Some(&block) = blocks.iter().find(|&&block| self.has_local_copy(shard, block))
                else {
                    archive.restore_lost_object(&name);
                    self.record_probe(Probe::UnrepairableObject);
                    continue;
                };
                assert!(self.get_time() < deadline, "block {block} of {name} was not repaired");
                let (query, block) = (Query::GetBlockTime(block), BlockSelector::AtLeast(block));
                let request = Request::Query { shard, block, query };
                let replicas = &self.config.get_placement(shard).replicas;
                requests.extend(replicas.iter().map(|&node| (node, request.clone())));
            }
            if requests.is_empty() {
                return;
            }
            self.send_requests(requests);
            self.run_for(Duration::from_millis(500));
        }
    }

    fn has_local_copy(&self, shard: ShardId, block: BlockNumber) -> bool {
        self.list_intact_nodes().into_iter().any(|node| {
            self.config.get_placement(shard).replicas.contains(&node)
                && (self.find_deleted_block(node, shard) < block
                    || self.list_segment_ranges(node, shard).iter().any(|it| it.contains(&block)))
        })
    }

    fn list_intact_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| !self.last_copies.corrupted_nodes.contains(node));
        nodes
    }

    fn find_deleted_block(&self, node: NodeId, shard: ShardId) -> BlockNumber {
        self.find_deleted_blocks(node).remove(&shard).unwrap_or_default()
    }

    /// Omits a deleted segment whose file only waits for a reader.
    fn list_segment_ranges(
        &self,
        node: NodeId,
        shard: ShardId,
    ) -> Vec<RangeInclusive<BlockNumber>> {
        let deleted_block = self.find_deleted_block(node, shard);
        let mut files = self.list_history_files(node, "segment");
        files.retain(|(_, blocks)| *blocks.start() > deleted_block);
        files.extend(self.list_history_files(node, "segment-retained"));
        files.into_iter().filter(|file| file.0 == shard).map(|file| file.1).collect()
    }
}
