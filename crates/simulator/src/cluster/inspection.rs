//! Questions about the cluster's state that no client could ask.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::status::NodeStatus;
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{BlockNumber, NodeId};

use super::Cluster;
use crate::machine::Machine;
use crate::{FrameCounts, Probe};

/// Far longer than any recovery of these small ledgers should take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

impl Cluster {
    /// Returns the nodes that have a machine, running or not.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    pub fn get_record(&self, node: NodeId) -> &NodeRecord {
        &self.records[&node]
    }

    /// Returns whether the node has no machine, and no part in the configuration.
    pub fn is_removed(&self, node: NodeId) -> bool {
        !self.machines.contains_key(&node) && self.config.find_node(node).is_none()
    }

    /// Returns the newest configuration that any node has had.
    pub fn get_config(&self) -> Arc<ClusterConfig> {
        Arc::clone(&self.config)
    }

    /// Returns `None` if the node is not running.
    pub fn get_status(&self, node: NodeId) -> Option<NodeStatus> {
        self.machines.get(&node)?.get_status()
    }

    pub fn get_disk(&self, node: NodeId) -> &MemoryDisk {
        &self.machines[&node].disk
    }

    /// Returns the frames that each node has sent since the last call.
    pub fn take_frame_counts(&mut self) -> Vec<FrameCounts> {
        std::mem::take(&mut self.monitor.frame_counts).into_values().collect()
    }

    pub(crate) fn set_start_time(&mut self, unix_micros: u64) {
        assert!(self.get_time().is_zero(), "the start time must be set before the run starts");
        self.environment.start_unix_micros = unix_micros;
    }

    pub fn get_unix_micros(&self) -> u64 {
        self.environment.get_unix_micros()
    }

    pub fn get_last_cut_block(&self) -> BlockNumber {
        self.iter_statuses().map(|status| status.last_cut_block).max().unwrap_or_default()
    }

    /// Returns the sequencer's leader according to the node with the newest cut.
    pub fn find_leader(&self) -> Option<NodeId> {
        self.iter_statuses().max_by_key(|status| status.last_cut_block)?.sequencer.leader
    }

    /// Returns the distinct sets of voters that running nodes know, or else the last known set.
    pub fn list_voter_sets(&self) -> Vec<Vec<NodeId>> {
        let statuses = self.iter_statuses().chain(self.monitor.find_newest_status().cloned());
        let mut sets: Vec<_> = statuses.map(|status| status.sequencer.voters).collect();
        sets.retain(|voters| !voters.is_empty());
        sets.sort();
        sets.dedup();
        sets
    }

    /// Returns whether the node serves, and votes in the sequencer if it is meant to.
    pub fn has_recovered(&self, node: NodeId) -> bool {
        self.get_status(node)
            .is_some_and(|status| status.is_serving && status.sequencer.waiting_for.is_none())
    }

    /// Returns the other replicas of the shards that are being copied.
    pub fn list_move_siblings(&self) -> Vec<NodeId> {
        let mut siblings = Vec::new();
        for placement in &self.config.shards {
            let Some(destination) = placement.joining else { continue };
            let source = placement.replicas[usize::from(self.get_record(destination).row)];
            siblings.extend(placement.replicas.iter().filter(|&&node| node != source));
        }
        siblings
    }

    pub fn wait_until_healthy(&mut self) {
        self.wait_until("every node has recovered", RECOVERY_TIMEOUT, |cluster| {
            // A replica serves while it is far behind, but then cannot replace a failed sibling.
            let max_lag =
                cluster.config.count_max_blocks(cluster.config.get_timing().max_serving_lag);
            cluster.machines.keys().all(|&node| cluster.has_recovered(node))
                && cluster
                    .iter_statuses()
                    .all(|status| status.finished_block + max_lag >= status.watermark)
        });
    }

    pub fn describe_nodes(&self) -> String {
        let mut text = format!("at {:?}:", self.get_time());
        for (node, machine) in &self.machines {
            let state = machine.get_status().map_or_else(|| "down".to_owned(), describe_status);
            write!(text, "\n  node {node} in row {}: {state}", self.records[node].row)
                .expect("writing to a string");
        }
        for (shard, placement) in self.config.shards.iter().enumerate() {
            write!(text, "\n  shard {shard}: {placement:?}").expect("writing to a string");
        }
        text
    }

    pub(crate) fn may_move_replicas(&self) -> bool {
        self.parameters.may_move_replicas
    }

    pub(crate) fn get_probes(&self) -> &crate::ProbeCounts {
        &self.environment.probes
    }

    pub(crate) fn record_probe(&mut self, probe: Probe) {
        self.environment.probes.record_hit(probe);
    }

    fn iter_statuses(&self) -> impl Iterator<Item = NodeStatus> {
        self.machines.values().filter_map(Machine::get_status)
    }
}

fn describe_status(status: NodeStatus) -> String {
    let NodeStatus { serving_replica_count, replica_count, finished_block, watermark, .. } = status;
    format!(
        "is_serving {}, {serving_replica_count} of {replica_count} replicas, finished \
         {finished_block}, watermark {watermark}, cut {}, {:?}",
        status.is_serving, status.last_cut_block, status.sequencer
    )
}
