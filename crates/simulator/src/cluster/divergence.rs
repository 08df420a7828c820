//! Replicas with wrong data: a machine that miscomputes, and the files of another copy of the cluster.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_client::ClientOptions;
use mergeledger_protocol::decode;
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_storage::{MemoryDisk, Store};
use mergeledger_types::{AccountId, AssetId, Body, NodeId, Operation, PaymentId};

use super::Cluster;
use crate::{Call, ClusterParameters, NodeAction};

const DETECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// A copy that lacks a quorum for this long leaves only an old disk.
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct DivergenceState {
    /// Wrong messages spread within a row, so each of its nodes may exit. No other node may.
    pub suspect_row: Option<u8>,
    /// Whether an operator gives each node that has diverged an empty disk.
    pub replaces_disks: bool,
}

impl Cluster {
    pub(crate) fn find_suspect_row(&self) -> Option<u8> {
        self.divergence.suspect_row
    }

    pub(crate) fn is_suspect(&self, node: NodeId) -> bool {
        self.divergence.suspect_row == Some(self.get_record(node).row)
    }

    pub fn set_disk_replacement(&mut self, is_enabled: bool) {
        self.divergence.replaces_disks = is_enabled;
    }

    pub(super) fn replace_diverged_disks(&mut self) {
        for node in self.list_nodes() {
            if self.divergence.replaces_disks
                && (self.has_diverged(node) || self.is_foreign_disk_blocking(node))
            {
                self.apply_to_node(node, NodeAction::EmptyDisk);
                self.apply_to_node(node, NodeAction::Start);
            }
        }
    }

    /// A recovery of the sequencer cannot tell later blocks of a copy from old voters, and names the node.
    fn is_foreign_disk_blocking(&self, node: NodeId) -> bool {
        let mut reasons =
            self.machines.values().filter_map(|it| it.get_status()?.sequencer.waiting_for);
        self.machines[&node].has_foreign_files
            && reasons.any(|it| it.contains(&format!("node {node} has block")))
    }

    /// Returns whether the node has exited because of its data, and still has that disk.
    pub fn has_diverged(&self, node: NodeId) -> bool {
        self.machines[&node].has_diverged
    }

    /// Panics unless `node`, which has wrong data or miscomputes, exits, alerts a sibling, and refuses
    /// to restart on its disk. Then starts it on an empty one.
    pub fn check_divergence_detection(&mut self, node: NodeId) {
        self.apply_to_node(node, NodeAction::Start);
        let has_stopped = self.run_mints_until(DETECTION_TIMEOUT, |it| it.has_diverged(node));
        assert!(has_stopped, "the diverged node {node} has not stopped\n{}", self.describe_nodes());
        if !self.machines[&node].has_rejected_round {
            let mut statuses = self.list_nodes().into_iter().filter_map(|it| self.get_status(it));
            assert!(
                statuses.any(|status| status.counters.digest_tie_count > 0),
                "no sibling of node {node} has counted its divergence"
            );
            self.apply_to_node(node, NodeAction::CutPower);
            self.apply_to_node(node, NodeAction::Start);
            assert!(self.get_status(node).is_none(), "node {node} restarted on its diverged disk");
        }
        self.apply_to_node(node, NodeAction::EmptyDisk);
        self.apply_to_node(node, NodeAction::Start);
    }

    /// Like [`Cluster::run_until`], with one mint per shard and block. They are refused, so they
    /// change no balance that a scenario checks.
    fn run_mints_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.get_time() + self.scale_duration(timeout);
        let client = self.add_client(ClientOptions::default());
        let shard_count = self.config.get_shard_count();
        while !condition(self) && self.get_time() < deadline {
            let create_mint = |shard| {
                let mut ids = std::iter::repeat_with(|| PaymentId(self.random.draw_u64().into()));
                let id = ids.find(|&id| shard_count.get_payment_shard(id) == shard);
                let body = Body::create_mint(AccountId(u64::MAX), 1, AssetId(1));
                Operation { id: id.expect("the iterator is infinite"), body }
            };
            let mints = shard_count.iter_shards().map(create_mint).collect();
            self.start_call(client, Call::Submit(mints));
            self.run_until(self.config.get_timing().control_period, &condition);
        }
        condition(self)
    }

    /// Starts a second cluster on copies of all disks, without the archive. Returns the disk of its
    /// `node` once that has finished `block_count` new blocks. No time passes in this cluster.
    pub(super) fn run_copy(&mut self, node: NodeId, block_count: u64) -> MemoryDisk {
        let _span = tracing::info_span!("copy").entered();
        let parameters = ClusterParameters { has_archive: false, ..self.parameters.clone() };
        let mut copy = Self::without_machines(parameters, self.random.draw_u64());
        (copy.records, copy.config) = (self.records.clone(), self.get_config());
        copy.divergence.suspect_row = self.divergence.suspect_row;
        for (&id, machine) in &self.machines {
            copy.machines.insert(id, machine.create_copy(copy.random.fork()));
        }
        copy.heal_faults();
        let last_block = self.get_last_cut_block() + block_count;
        let timeout = COPY_TIMEOUT + self.config.block_interval * block_count as u32;
        copy.run_mints_until(timeout, |copy| {
            copy.get_status(node).is_none_or(|status| status.finished_block >= last_block)
        });
        copy.get_disk(node).create_deep_copy()
    }

    /// Answers the snapshot requests in a frame from `requester`, if `source` serves its foreign
    /// disk. Returns whether it did, in which case the frame is lost.
    pub(super) fn serve_foreign_snapshot(
        &mut self,
        requester: NodeId,
        source: NodeId,
        bytes: &[u8],
    ) -> bool {
        let machine = self.machines.get(&source).filter(|it| it.serves_foreign_snapshots);
        let Some(disk) = machine.and_then(|it| it.foreign_disk.clone()) else { return false };
        let store = Store::new(Arc::new(disk), self.parameters.limits.history);
        let PeerFrame { lineage, messages } = decode(bytes).expect("a peer frame decodes");
        let messages =
            Vec::from_iter(
                messages.into_iter().filter_map(|message| {
                    let PeerMessage::Replica {
                        shard,
                        message: ReplicaMessage::FetchSnapshot(request),
                    } = message
                    else {
                        return None;
                    };
                    let chunk = store
                        .open_shard(shard)
                        .and_then(|it| it.0.serve_snapshot_request(&request));
                    let message =
                        ReplicaMessage::SnapshotChunk(chunk.expect("the disk is intact").into());
                    Some(PeerMessage::Replica { shard, message })
                }),
            );
        let has_answer = !messages.is_empty();
        if has_answer {
            self.inject_frame(source, requester, &PeerFrame { lineage, messages });
        }
        has_answer
    }
}
