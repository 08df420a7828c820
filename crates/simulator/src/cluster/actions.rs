//! Applies faults and repairs.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_protocol::{encode, peer::PeerFrame, status::NodeStatus};
use mergeledger_storage::MemoryDisk;
use mergeledger_types::NodeId;

use super::{Cluster, KEEPALIVE_TIMEOUT};
use crate::environment::Event;
use crate::parameters::create_node_record;
use crate::{Action, ArchiveAction, FrameFaults, NodeAction, Probe};

impl Cluster {
    pub fn apply_action(&mut self, action: Action) {
        let time = self.get_time();
        let network = &mut self.environment.network;
        match &action {
            Action::Node(node, action) => return self.apply_to_node(*node, *action),
            Action::Archive(action) => {
                self.environment.archive.iter().for_each(|archive| archive.apply_action(*action))
            }
            Action::SetFrameFaults(faults) => network.faults = *faults,
            Action::SetEgressBandwidth(rate) => {
                network.queues.bytes_per_second = Some(*rate);
                network.queues.is_egress_shared = true;
            }
            Action::SetBandwidth(rate) => network.queues.bytes_per_second = *rate,
            Action::BlockLinks(links) => {
                links.iter().for_each(|&(from, to)| network.block_link(from, to))
            }
            Action::UnblockLinks(links) => {
                links.iter().for_each(|&(from, to)| network.unblock_link(from, to))
            }
        }
        tracing::info!(?time, ?action);
    }

    /// Puts the current nodes of each row, and the clients that prefer it, into a region of their own.
    pub fn set_round_trips<const N: usize>(&mut self, round_trips_millis: [[u64; N]; N]) {
        let distances = &mut self.environment.network.distances;
        distances.round_trips =
            round_trips_millis.map(|row| row.map(Duration::from_millis).into()).into();
        distances.node_rows = self.records.values().map(|record| (record.id, record.row)).collect();
    }

    /// Records the roles that the routes give `node`, which is about to fail.
    fn record_route_failure(&mut self, node: NodeId) {
        let Some(NodeStatus { routes, .. }) = self.get_status(node) else { return };
        let config = self.get_config();
        let placements = config.shards.iter().filter(|shard| shard.replicas.contains(&node));
        let mut siblings =
            placements.flat_map(|shard| &shard.replicas).filter(|&&other| other != node);
        if siblings.any(|&sibling| routes.is_substituted(sibling)) && !routes.is_substituted(node) {
            self.record_probe(Probe::SubstituteFailure);
        }
    }

    /// Does nothing if the node's machine has been destroyed.
    pub fn apply_to_node(&mut self, node: NodeId, action: NodeAction) {
        let _span = tracing::info_span!("node", time = ?self.get_time(), id = node.0).entered();
        if matches!(action, NodeAction::Kill | NodeAction::CutPower | NodeAction::Pause) {
            self.record_route_failure(node);
        }
        if matches!(
            action,
            NodeAction::Kill | NodeAction::CutPower | NodeAction::Pause | NodeAction::EmptyDisk
        ) && self.list_move_siblings().contains(&node)
        {
            self.record_probe(Probe::SiblingFailureDuringMove);
        }
        let Some(machine) = self.machines.get_mut(&node) else { return };
        tracing::info!(?action);
        self.moves.record_action(node, action);
        let environment = &mut self.environment;
        match action {
            NodeAction::Start => {
                if let Err(error) = machine.start_process(environment) {
                    self.handle_exit(node, &error);
                }
            }
            NodeAction::Kill => {
                machine.kill_process(environment);
                self.connections.break_node_connections(node, Duration::ZERO, environment);
            }
            NodeAction::CutPower => self.cut_power(node, None),
            NodeAction::EmptyDisk | NodeAction::Supersede => {
                if matches!(action, NodeAction::Supersede) {
                    machine.detach_process();
                }
                environment.probes.record_hit(Probe::EmptiedDisk);
                let disk = MemoryDisk::new(self.random.draw_u64());
                self.cut_power(node, Some(disk));
            }
            NodeAction::Destroy => {
                self.cut_power(node, None);
                self.machines.remove(&node);
            }
            NodeAction::SaveBackup => machine.backup = Some(machine.disk.create_deep_copy()),
            NodeAction::RestoreBackup => {
                let backup = machine.backup.as_ref().map(MemoryDisk::create_deep_copy);
                backup.as_ref().inspect(|_| environment.probes.record_hit(Probe::RolledBackDisk));
                self.cut_power(node, backup);
            }
            NodeAction::CorruptDisk => {
                if let Some(file_name) = machine.disk.corrupt_random_range("") {
                    tracing::info!(file_name, "corrupted");
                    self.last_copies.record_corruption(node);
                    environment.probes.record_hit(Probe::CorruptedDisk);
                }
            }
            NodeAction::Miscompute(fault) => {
                machine.miscomputation = fault;
                if fault.is_some() {
                    environment.probes.record_hit(Probe::MiscomputingNode);
                    self.divergence.suspect_row = Some(self.records[&node].row);
                }
            }
            NodeAction::SaveForeignDisk { block_count } => {
                let disk = Some(self.run_copy(node, block_count));
                self.machines.entry(node).and_modify(|machine| machine.foreign_disk = disk);
            }
            NodeAction::InstallForeignDisk => {
                let disk = machine.foreign_disk.take();
                if let Some(disk) = &disk {
                    machine.has_foreign_files = true;
                    disk.replace_files("sequencer", &machine.disk);
                    environment.probes.record_hit(Probe::ForeignDisk);
                    self.divergence.suspect_row = Some(self.records[&node].row);
                }
                self.cut_power(node, disk);
            }
            NodeAction::ServeForeignSnapshots => machine.serves_foreign_snapshots = true,
            NodeAction::LimitDisk { free_bytes } => machine.limit_disk(free_bytes, environment),
            NodeAction::FailDisk { operation_count } if !machine.disk.has_failed() => {
                machine.disk.fail_after_operations(operation_count);
            }
            NodeAction::FailDisk { .. } => {}
            NodeAction::Pause => machine.pause_process(),
            NodeAction::Resume => machine.resume_process(environment),
            NodeAction::SetSlowdown(slowdown) => machine.slowdown = slowdown,
            NodeAction::SetDiskDelay(delay) => {
                let lanes = [Lane::Recovery, Lane::Log, Lane::Sequencer, Lane::Background];
                machine.lane_delays.extend(lanes.map(|lane| (lane, delay)));
            }
            NodeAction::SetLaneDelay(lane, delay) => drop(machine.lane_delays.insert(lane, delay)),
            NodeAction::ShiftClock { micros } => machine.clock_offset_micros += micros,
            NodeAction::SetReachableByClients(is_reachable) => {
                machine.is_reachable_by_clients = is_reachable;
                if !is_reachable {
                    self.break_connections_silently(node);
                }
            }
        }
    }

    /// Delivers `frame` at once, like a delayed duplicate of one that `from` sent earlier.
    pub fn inject_frame(&mut self, from: NodeId, to: NodeId, frame: &PeerFrame) {
        let event = Event::PeerFrame { from, to, bytes: encode(frame) };
        self.environment.scheduler.schedule_after(Duration::ZERO, event);
    }

    /// Ends every fault except clock offsets, and starts every node that is down.
    pub fn heal_faults(&mut self) {
        use NodeAction::*;
        self.apply_action(Action::SetFrameFaults(FrameFaults::default()));
        self.environment.network.unblock_all_links();
        self.apply_action(Action::Archive(ArchiveAction::Heal));
        for node in self.list_nodes() {
            let machine = self.machines.get_mut(&node).expect("the node is listed");
            machine.clear_faults(&mut self.environment);
            let is_disk_failed = machine.disk.has_failed();
            machine.disk.clear_failure();
            if is_disk_failed {
                self.apply_to_node(node, Kill);
            }
            self.apply_to_node(node, Start);
        }
    }

    /// Makes every later process act as this release. No process may be running, because the releases
    /// cannot connect.
    pub fn install_latest_release(&mut self) {
        self.parameters.limits.sequencer.max_rules_version = RulesVersion::LATEST;
        for (node, machine) in &mut self.machines {
            assert!(machine.get_node().is_none(), "node {node} runs during an upgrade");
            machine.limits.sequencer.max_rules_version = RulesVersion::LATEST;
        }
    }

    /// Starts a machine that waits to be added to the configuration, and returns its record.
    pub fn provision_node(&mut self, row: u8) -> NodeRecord {
        let last_id = self.records.keys().next_back().expect("a cluster has a node");
        let record = create_node_record(NodeId(last_id.0 + 1), row);
        let mut genesis: ClusterConfig = Arc::unwrap_or_clone(self.get_config());
        genesis.version = genesis.version.max(1);
        genesis.nodes.push(record.clone());
        self.add_machine(record.clone(), genesis);
        record
    }

    /// Lets the sequencer stop the node, once an operator has asked for its removal.
    pub fn decommission_node(&mut self, node: NodeId) {
        if let Some(machine) = self.machines.get_mut(&node) {
            machine.is_decommissioned = true;
        }
    }

    fn cut_power(&mut self, node: NodeId, new_disk: Option<MemoryDisk>) {
        let machine = self.machines.get_mut(&node).expect("the caller has found the machine");
        machine.cut_power(new_disk, &mut self.environment);
        self.last_copies.remove_copies(node);
        self.break_connections_silently(node);
    }

    fn break_connections_silently(&mut self, node: NodeId) {
        let delay = self.random.draw_duration(KEEPALIVE_TIMEOUT);
        self.connections.break_node_connections(node, delay, &mut self.environment);
    }
}
