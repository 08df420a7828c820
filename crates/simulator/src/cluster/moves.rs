//! Checks, when a move ends and its source deletes the shard, that a majority of the new placement
//! has every confirmed block. It reads the disks, and trusts no report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mergeledger_node::StoppedNode;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_storage::MemoryObjectStore;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use super::Cluster;
use crate::NodeAction;

/// A node whose data a fault may have destroyed after its vote counts as having the blocks.
#[derive(Default)]
pub(super) struct MoveMonitor {
    /// For each shard with a leaving replica.
    switches: BTreeMap<ShardId, Switch>,
    /// Corruption stays latent, and a superseded process votes with another disk.
    unreliable_nodes: BTreeSet<NodeId>,
}

struct Switch {
    /// It was cut before the switch.
    block: BlockNumber,
    replaced_disks: BTreeSet<NodeId>,
}

impl MoveMonitor {
    pub fn record_action(&mut self, node: NodeId, action: NodeAction) {
        match action {
            NodeAction::CorruptDisk | NodeAction::Supersede => {
                self.unreliable_nodes.insert(node);
            }
            NodeAction::EmptyDisk
            | NodeAction::RestoreBackup
            | NodeAction::InstallForeignDisk
            | NodeAction::Destroy => {
                self.switches.values_mut().for_each(|switch| _ = switch.replaced_disks.insert(node))
            }
            _ => {}
        }
    }
}

impl Cluster {
    /// `node` is the first that has `config`, which is about to replace `self.config`.
    pub(super) fn check_moves(&mut self, node: NodeId, config: &ClusterConfig) {
        for shard in config.get_shard_count().iter_shards() {
            let (old, new) = (self.config.get_placement(shard), config.get_placement(shard));
            if old.leaving == new.leaving {
                continue;
            }
            if let Some(switch) = self.moves.switches.remove(&shard)
                && old.replicas == new.replicas
            {
                let watermark = self.get_status(node).expect("the node is running").watermark;
                let required_block = switch.block.max(watermark);
                let has_blocks = |replica: &&NodeId| {
                    self.moves.unreliable_nodes.contains(replica)
                        || switch.replaced_disks.contains(replica)
                        || self.find_stored_block(**replica, shard) >= Some(required_block)
                };
                let holders = Vec::from_iter(new.replicas.iter().filter(has_blocks));
                assert!(
                    holders.len() >= config.get_quorum_size(),
                    "early deletion: the move of shard {shard} has ended, but of {:?} only {holders:?} \
                     have all blocks through {required_block}",
                    new.replicas
                );
            }
            if new.leaving.is_some() {
                let other_nodes = self.machines.keys().filter(|&&other| other != node);
                let statuses = other_nodes.filter_map(|&other| self.get_status(other));
                let block = statuses.map(|status| status.last_cut_block).max().unwrap_or_default();
                self.moves
                    .switches
                    .insert(shard, Switch { block, replaced_disks: BTreeSet::new() });
            }
        }
    }

    /// Returns the last block that the node's synced writes reach without a gap.
    fn find_stored_block(&self, node: NodeId, shard: ShardId) -> Option<BlockNumber> {
        let disk = Arc::new(self.machines.get(&node)?.disk.create_synced_copy());
        StoppedNode::open(disk, Arc::new(MemoryObjectStore::default())).ok()?.find_last_block(shard)
    }
}
