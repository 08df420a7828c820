//! A simulated cluster with its clients, and the event loop that runs them.
//!
//! The caller alternates between changing the cluster (faults, client calls) and letting time pass.
//! Any broken promise or unexplained exit of a node panics.

mod actions;
mod archive;
mod archive_loss;
mod calls;
mod divergence;
mod inspection;
pub(crate) mod load;
mod moves;
mod restore;
mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_node::{ConnectionId, Node, NodeError, Outputs};
use mergeledger_protocol::client::{RequestId, Response};
use mergeledger_protocol::config::{ClusterConfig, NodeRecord};
use mergeledger_protocol::encode;
use mergeledger_storage::StorageError;
use mergeledger_types::NodeId;

use crate::client::SimulatedClient;
use crate::connections::{ConnectionEvent, Connections};

use crate::environment::{Environment, Event};
use crate::history::History;
use crate::machine::{Input, Machine};
use crate::monitor::{Monitor, describe_frame};
use crate::network::Network;
use crate::random::Random;
use crate::{ClusterParameters, NodeAction, Probe};

/// Carries the requests of [`Cluster::send_requests`], without delay or loss.
const DIRECT_CONNECTION: ConnectionId = 0;
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(200);
/// Above that of every random run. The comparison of a larger node would slow the load model.
const MAX_COMPARED_ACCOUNT_COUNT: u64 = 1024;
const CONDITION_CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// How long a client takes to notice that a machine has gone silent, at most.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Cluster {
    parameters: ClusterParameters,
    random: Random,
    environment: Environment,
    machines: BTreeMap<NodeId, Machine>,
    /// Every node that has ever been part of the cluster.
    records: BTreeMap<NodeId, NodeRecord>,
    /// The newest that any node has had.
    config: Arc<ClusterConfig>,
    clients: Vec<SimulatedClient>,
    connections: Connections,
    history: History,
    monitor: Monitor,
    last_copies: archive_loss::LastCopyMonitor,
    moves: moves::MoveMonitor,
    divergence: divergence::DivergenceState,
    /// `None` in a run without a restore.
    saved_checkpoints: Option<restore::SavedCheckpoints>,
    direct_responses: BTreeMap<RequestId, Response>,
    /// The one that arrived last among the responses to `send_requests`.
    pub last_direct_response: Option<Response>,
    direct_request_count: RequestId,
}

impl Cluster {
    /// Starts every node on an empty disk.
    pub fn new(mut parameters: ClusterParameters, seed: u64) -> Self {
        crate::credentials::record_credentials(&mut parameters.genesis);
        Self::without_credentials(parameters, seed)
    }

    /// For the load model, whose callers have certificates of their own.
    fn without_credentials(parameters: ClusterParameters, seed: u64) -> Self {
        let genesis = parameters.genesis.clone();
        let mut cluster = Self::without_machines(parameters, seed);
        if cluster.parameters.has_archive {
            cluster.create_archive();
        }
        for record in &genesis.nodes {
            cluster.add_machine(record.clone(), genesis.clone());
        }
        cluster
    }

    fn without_machines(parameters: ClusterParameters, seed: u64) -> Self {
        let mut random = Random::new(seed);
        let mut environment = Environment::new(Network::new(random.fork(), parameters.max_latency));
        environment.scheduler.schedule_after(OBSERVATION_INTERVAL, Event::ObserveNodes);
        let genesis = parameters.genesis.clone();
        Self {
            parameters,
            random,
            environment,
            machines: BTreeMap::new(),
            records: BTreeMap::new(),
            config: Arc::new(genesis),
            clients: Vec::new(),
            connections: Connections::default(),
            history: History::default(),
            monitor: Monitor::default(),
            last_copies: Default::default(),
            moves: Default::default(),
            divergence: Default::default(),
            saved_checkpoints: None,
            direct_responses: BTreeMap::new(),
            last_direct_response: None,
            direct_request_count: 0,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.environment.get_time()
    }

    /// Stretches `duration` for block intervals above 2 s, so that it still spans several blocks.
    pub fn scale_duration(&self, duration: Duration) -> Duration {
        duration.max(duration.mul_f64(self.config.block_interval.as_secs_f64() / 2.0))
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while let Some(event) = self.environment.scheduler.pop_event(deadline) {
            self.handle_event(event);
        }
    }

    /// Runs until `condition` holds, and returns false if `timeout` comes first.
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let (deadline, mut interval) = (self.get_time() + timeout, Duration::from_millis(1));
        while !condition(self) {
            if self.get_time() >= deadline {
                return false;
            }
            self.run_for(interval);
            interval = (interval * 2).min(CONDITION_CHECK_INTERVAL);
        }
        true
    }

    /// Like [`Cluster::run_until`], but scales `timeout`, and then panics with the state of every node.
    pub fn wait_until(
        &mut self,
        description: &str,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) {
        let timeout = self.scale_duration(timeout);
        let is_reached = self.run_until(timeout, condition);
        assert!(
            is_reached,
            "timeout of {timeout:?} waiting until {description}\n{}",
            self.describe_nodes()
        );
    }

    fn add_machine(&mut self, record: NodeRecord, genesis: ClusterConfig) {
        let ClusterParameters { ref limits, max_job_micros, .. } = self.parameters;
        let id = record.id;
        let machine = Machine::new(id, genesis, limits.clone(), max_job_micros, self.random.fork());
        self.machines.insert(id, machine);
        self.records.insert(id, record);
        self.apply_to_node(id, NodeAction::Start);
    }

    fn handle_event(&mut self, event: Event) {
        let time = self.get_time();
        let environment = &mut self.environment;
        match event {
            Event::Process { node, boot_nonce, event } => {
                let Some(machine) = self.machines.get_mut(&node) else { return };
                let _span = tracing::info_span!("node", ?time, id = node.0).entered();
                match machine.handle_event(boot_nonce, event, environment) {
                    Ok(Some(outputs)) => self.send_outputs(node, outputs),
                    Ok(None) => {}
                    Err(error) => self.handle_exit(node, &error),
                }
            }
            Event::PeerFrame { from, to, bytes } => {
                if !self.serve_foreign_snapshot(from, to, &bytes)
                    && let Some(machine) = self.machines.get_mut(&to)
                {
                    machine.receive_peer_frame(from, bytes, &mut self.environment);
                }
            }
            Event::Connection(id, event) => {
                let _span = tracing::info_span!("connection", ?time).entered();
                self.handle_connection_event(id, event);
            }
            Event::PollClient(index) => {
                let _span = tracing::info_span!("client", ?time).entered();
                self.clients[index].poll_core(
                    &mut self.connections,
                    &mut self.history,
                    environment,
                );
            }
            Event::ObserveNodes => {
                environment.scheduler.schedule_after(OBSERVATION_INTERVAL, Event::ObserveNodes);
                for status in self.machines.values().filter_map(Machine::get_status) {
                    let end = status.sequencer.ledger_state.find_end();
                    assert!(
                        end.is_none() || self.history.may_ledger_end,
                        "a healthy cluster has ended: {end:?}"
                    );
                    self.monitor.inspect_status(status, &mut environment.probes);
                }
                self.check_checkpoint_copies();
                self.replace_diverged_disks();
                self.report_audit();
                self.check_local_deletions();
                self.check_last_copies();
                self.inject_archive_loss();
                self.save_random_checkpoints();
                self.record_block_time();
            }
        }
    }

    /// Compares one node's state in memory with what its checkpoints would restore. The nodes take turns.
    fn check_checkpoint_copies(&self) {
        let turn = self.get_time().as_millis() / OBSERVATION_INTERVAL.as_millis();
        let machine = self.machines.iter().nth(turn as usize % self.machines.len().max(1));
        // Only a verified block gets a checkpoint, and a wrong one need not even be consistent.
        if let Some((id, machine)) = machine
            && !machine.has_miscomputed()
            && machine.get_status().is_some_and(|it| it.account_count <= MAX_COMPARED_ACCOUNT_COUNT)
            && let Some((shard, field)) =
                machine.get_node().and_then(Node::find_checkpoint_omission)
        {
            panic!("a checkpoint does not reproduce {field} of shard {shard} on node {id}");
        }
    }

    fn handle_connection_event(&mut self, id: ConnectionId, event: ConnectionEvent) {
        let Some(connection) = self.connections.find_connection(id) else { return };
        let (client, environment) = (&mut self.clients[connection.client], &mut self.environment);
        match (event, self.machines.get_mut(&connection.node)) {
            (ConnectionEvent::Response(bytes), _) => {
                client.handle_response(connection.node, &bytes, environment)
            }
            (ConnectionEvent::Reset, _) => {
                self.connections.remove_connection(id);
                client.handle_reset(connection.node, environment);
            }
            (ConnectionEvent::Request(_), _) if connection.is_broken => {}
            (ConnectionEvent::Request(bytes), Some(machine)) if machine.accepts_connections() => {
                let principal = client.principal.clone();
                let input = Input::Request { connection: id, principal, bytes };
                machine.push_input(input, environment);
            }
            (ConnectionEvent::Request(_), machine) => {
                let is_refused = machine.is_some_and(|machine| machine.is_refusing_connections());
                let delay = if is_refused {
                    Duration::ZERO
                } else {
                    self.random.draw_duration(KEEPALIVE_TIMEOUT)
                };
                self.connections.break_connection(id, delay, environment);
            }
        }
    }

    fn send_outputs(&mut self, from: NodeId, outputs: Outputs) {
        if let Some(node) = self.machines[&from].get_node()
            && node.get_config().version > self.config.version
        {
            let config = Arc::clone(node.get_config());
            self.check_moves(from, &config);
            self.config = config;
        }
        let is_suspect = self.is_suspect(from);
        let environment = &mut self.environment;
        let machine = &self.machines[&from];
        if let Some((node, archive)) = machine.get_node().zip(environment.archive.as_ref()) {
            archive.observe_state(node.get_archive_state());
        }
        let now = environment.get_time();
        let queue_frame = |(to, frame)| {
            let frames = environment.network.queues.queue_frame(now, (from, to), frame);
            frames.into_iter().map(move |(frame, queue_delay)| (to, frame, queue_delay))
        };
        let frames = Vec::from_iter(outputs.peer_frames.into_iter().flat_map(queue_frame));
        for (to, frame, queue_delay) in frames {
            assert_ne!(from, to, "a node sends no frame to itself");
            self.monitor.inspect_frame(from, to, &frame, is_suspect, &mut environment.probes);
            let bytes = encode(&frame);
            environment.hash_frame(&bytes);
            let copy_count = if machine.can_reach_peer(to) {
                environment.network.draw_copy_count(from, to)
            } else {
                0
            };
            tracing::trace!(%to, copy_count, "{}", describe_frame(&frame));
            for bytes in std::iter::repeat_n(bytes, copy_count) {
                let latency = queue_delay
                    + environment.network.draw_latency()
                    + environment.network.distances.get_peer_delay(from, to);
                environment.scheduler.schedule_after(latency, Event::PeerFrame { from, to, bytes });
            }
        }
        for (id, mut frame) in outputs.response_frames {
            self.monitor.frame_counts.entry(from).or_default().response_count += 1;
            if id == DIRECT_CONNECTION {
                // In that version, a query has exactly one response.
                frame.convert_to_version(2);
                if let Some((_, response)) = frame.responses.last() {
                    self.last_direct_response = Some(response.clone());
                }
                self.direct_responses.extend(frame.responses);
            } else {
                let bytes = encode(&frame);
                environment.hash_frame(&bytes);
                self.connections.send_frame(id, ConnectionEvent::Response(bytes), environment);
            }
        }
    }

    /// Panics unless an injected fault or the node's removal explains `error`.
    fn handle_exit(&mut self, node: NodeId, error: &NodeError) {
        let is_suspect = self.is_suspect(node);
        let machine = self.machines.get_mut(&node).expect("the process has a machine");
        let is_explained = match error {
            NodeError::Storage(StorageError::Io(_)) => machine.disk.has_failed(),
            NodeError::Storage(StorageError::NoSpace) => {
                machine.is_disk_limited && machine.get_node().is_none()
            }
            NodeError::StoppedBySequencer(_) => {
                machine.disk.has_failed() || machine.is_decommissioned
            }
            NodeError::Diverged { .. }
            | NodeError::AheadOfCluster { .. }
            | NodeError::MalformedInput { .. } => {
                self.environment.probes.record_hit(Probe::DetectedDivergence);
                machine.has_diverged = true;
                machine.has_rejected_round = matches!(error, NodeError::MalformedInput { .. });
                is_suspect
            }
            _ => false,
        };
        assert!(is_explained, "node {node} stopped: {error}");
        tracing::info!(%node, %error, "the process exited");
        self.apply_to_node(node, NodeAction::Kill);
    }
}
