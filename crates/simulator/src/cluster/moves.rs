//! Checks, when a move ends and its source deletes the shard, that a majority of the new placement
//! has every confirmed block. It reads the disks, and trusts no report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mergeledger_node::{NodeError, StoppedNode};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_storage::{Disk, MemoryObjectStore};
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
                let has_blocks =
                    |it: &&NodeId| self.may_have_block(&switch, **it, shard, required_block);
                let holders = Vec::from_iter(new.replicas.iter().filter(has_blocks));
                assert!(
                    holders.len() >= config.get_quorum_size(),
                    "early deletion: the move of shard {shard} has ended, but of {:?} only {holders:?} \
                     have all blocks through {required_block}",
                    new.replicas
                );
            }
            if new.leaving.is_some() {
                let switch = self.create_switch(node);
                self.moves.switches.insert(shard, switch);
            }
        }
    }

    /// Only `node` knows of the switch yet.
    fn create_switch(&self, node: NodeId) -> Switch {
        let other_nodes = self.machines.keys().filter(|&&other| other != node);
        let statuses = other_nodes.filter_map(|&other| self.get_status(other));
        let block = statuses.map(|status| status.last_cut_block).max().unwrap_or_default();
        Switch { block, replaced_disks: BTreeSet::new() }
    }

    fn may_have_block(
        &self,
        switch: &Switch,
        node: NodeId,
        shard: ShardId,
        block: BlockNumber,
    ) -> bool {
        self.moves.unreliable_nodes.contains(&node)
            || switch.replaced_disks.contains(&node)
            || self.find_stored_block(node, shard) >= Some(block)
    }

    /// Returns the last block that the node's synced writes reach without a gap. The shard in which
    /// the node has diverged ends before that block.
    fn find_stored_block(&self, node: NodeId, shard: ShardId) -> Option<BlockNumber> {
        let disk = Arc::new(self.machines.get(&node)?.disk.create_synced_copy());
        let open_node = || StoppedNode::open(disk.clone(), Arc::new(MemoryObjectStore::default()));
        match open_node() {
            Err(NodeError::Diverged { shard: diverged_shard, block: diverged_block }) => {
                disk.remove_file("identity").expect("the copy has the file with the mark");
                let block = open_node().ok()?.find_last_block(shard)?;
                let is_intact = shard != diverged_shard || block < diverged_block;
                Some(if is_intact { block } else { diverged_block.saturating_sub(1) })
            }
            result => result.ok()?.find_last_block(shard),
        }
    }
}
