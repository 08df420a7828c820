//! The discrete-event loop: machines, links, disks and clocks, all driven by one seed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mergeledger_protocol::config::{AdminCommand, ClusterConfig, NodeRecord};
use mergeledger_protocol::status::SequencerStatus;
use mergeledger_sequencer::{
    CommandRequest, FeedUpdate, Sequencer, SequencerLimits, SequencerOptions, SequencerOutput,
    WriteJob, WriteResult,
};
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{
    BlockNumber, ClusterId, MonotonicTime, NodeId, Principal, Role, ShardCount,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{checker::Checker, process::Process};

const UNIX_ORIGIN_MICROS: u64 = 1_800_000_000_000_000;
/// On the target machines, a frame costs 275 us and a byte 9 ns.
const BYTES_PER_MESSAGE_COST: f64 = 30_000.0;

pub const fn from_millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn from_secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn create_record(id: u32, row: u8) -> NodeRecord {
    NodeRecord { id: NodeId(id), row, address: format!("node{id}:7000"), accepts_replicas: true }
}

/// Nodes are numbered from 0 and assigned to the rows in turn.
pub fn create_genesis(node_count: u32, row_count: u8, shard_count: u16) -> ClusterConfig {
    let nodes = (0..node_count).map(|id| create_record(id, (id % u32::from(row_count)) as u8));
    let shard_count = ShardCount(shard_count);
    ClusterConfig::new(ClusterId(1), nodes.collect(), row_count, shard_count, from_millis(200))
}

pub struct Conditions {
    pub latency_micros: Range<u64>,
    pub write_latency_micros: Range<u64>,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// The probability that a message takes up to 3 s, and so arrives after restarts or elections.
    pub long_delay_probability: f64,
    /// Sender and recipient.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            latency_micros: 400..600,
            write_latency_micros: 500..2000,
            loss_probability: 0.0,
            duplication_probability: 0.0,
            long_delay_probability: 0.0,
            blocked_links: BTreeSet::new(),
        }
    }
}

pub struct Machine {
    pub disk: MemoryDisk,
    pub genesis: ClusterConfig,
    pub process: Option<Process>,
    /// The inputs that have arrived since the process was paused.
    paused_inputs: Option<Vec<Input>>,
    pub clock_offset_micros: i64,
    pub stop_reason: Option<String>,
    pub is_reporting: bool,
    pub may_found: bool,
    pub stored_block: BlockNumber,
    /// Sent plus received.
    pub message_count: u64,
    pub sent_bytes: u64,
    pub poll_count: u64,
    pub write_count: u64,
    pub longest_cut_gap: Duration,
    /// The CPU time of sending or receiving one message. Each `BYTES_PER_MESSAGE_COST` add as much.
    pub message_cost: Duration,
    /// Added to the latency of each write.
    pub write_delay: Duration,
    /// Added to the latency of each message to this machine.
    pub receive_delay: Duration,
    busy_until: MonotonicTime,
    /// `Some` from the first input until the machine is idle, if messages have a cost.
    queued_inputs: Option<Vec<Input>>,
}

impl Machine {
    /// Returns when the CPU has finished `message`.
    fn charge_message(&mut self, now: MonotonicTime, message: &[u8]) -> MonotonicTime {
        let cost = self.message_cost.mul_f64(1.0 + message.len() as f64 / BYTES_PER_MESSAGE_COST);
        self.busy_until = self.busy_until.max(now) + cost;
        self.busy_until
    }
}

/// All inputs but messages name the process that they are for.
enum Input {
    Message(NodeId, Bytes),
    Poll,
    RunWrite(u64, WriteJob),
    FinishWrite(u64, WriteResult),
    Report(u64),
    /// Inputs whose cost has been paid. As in the server, one poll follows them all.
    Batch(Vec<Input>),
    /// The CPU has sent the messages of the last poll.
    Idle,
}

pub struct Cluster {
    pub now: MonotonicTime,
    pub random: StdRng,
    pub limits: SequencerLimits,
    pub conditions: Conditions,
    pub machines: BTreeMap<NodeId, Machine>,
    pub checker: Checker,
    pub command_results: BTreeMap<u64, Result<(), String>>,
    pub current_blocks: BTreeMap<u64, BlockNumber>,
    /// Covers the time, endpoints and bytes of every message.
    pub trace_hash: u64,
    pending_commands: BTreeMap<u64, AdminCommand>,
    /// The newest block that any node had seen when each current-block request was made.
    pending_barriers: BTreeMap<u64, BlockNumber>,
    events: BTreeMap<(MonotonicTime, u64), (NodeId, Input)>,
    last_id: u64,
}

impl Cluster {
    /// Starts no process.
    pub fn new(seed: u64, genesis: &ClusterConfig, limits: SequencerLimits) -> Self {
        let mut cluster = Self {
            now: MonotonicTime::default(),
            random: StdRng::seed_from_u64(seed),
            limits,
            conditions: Conditions::default(),
            machines: BTreeMap::new(),
            checker: Checker::default(),
            command_results: BTreeMap::new(),
            current_blocks: BTreeMap::new(),
            trace_hash: 0,
            pending_commands: BTreeMap::new(),
            pending_barriers: BTreeMap::new(),
            events: BTreeMap::new(),
            last_id: 0,
        };
        genesis.nodes.iter().for_each(|record| cluster.add_machine(record.id, genesis.clone()));
        cluster
    }

    /// Returns a cluster with the default limits that has been cutting for a while.
    pub fn launch(genesis: &ClusterConfig) -> Self {
        let mut cluster = Self::new(0, genesis, SequencerLimits::default());
        cluster.start_all_processes();
        cluster.wait_for_progress(from_secs(5));
        cluster
    }

    pub fn add_machine(&mut self, node: NodeId, genesis: ClusterConfig) {
        let machine = Machine {
            disk: MemoryDisk::new(self.random.random()),
            genesis,
            process: None,
            paused_inputs: None,
            clock_offset_micros: 0,
            stop_reason: None,
            is_reporting: true,
            may_found: true,
            stored_block: BlockNumber(0),
            message_count: 0,
            sent_bytes: 0,
            poll_count: 0,
            write_count: 0,
            longest_cut_gap: Duration::ZERO,
            message_cost: Duration::ZERO,
            write_delay: Duration::ZERO,
            receive_delay: Duration::ZERO,
            busy_until: self.now,
            queued_inputs: None,
        };
        self.machines.insert(node, machine);
    }

    pub fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("the machine exists")
    }

    /// Returns the time of a correct wall clock.
    pub fn get_unix_micros(&self) -> u64 {
        UNIX_ORIGIN_MICROS + self.now.0.as_micros() as u64
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    /// Yields the processes that are neither dead nor paused.
    pub fn iter_processes(&self) -> impl Iterator<Item = (NodeId, &Process)> {
        let machines = self.machines.iter().filter(|(_, machine)| machine.paused_inputs.is_none());
        machines.filter_map(|(&node, machine)| Some((node, machine.process.as_ref()?)))
    }

    pub fn get_status(&self, node: NodeId) -> SequencerStatus {
        self.machines[&node].process.as_ref().expect("the node runs").sequencer.get_status()
    }

    pub fn find_leader(&self) -> Option<NodeId> {
        let mut nodes = self.iter_processes().map(|(node, _)| node);
        nodes.find(|&node| self.get_status(node).leader == Some(node))
    }

    pub fn get_leader(&self) -> NodeId {
        self.find_leader().expect("a node leads")
    }

    pub fn list_voters(&self) -> Vec<NodeId> {
        self.get_status(self.get_leader()).voters
    }

    pub fn get_config(&self) -> Arc<ClusterConfig> {
        self.checker.get_newest_config().expect("a node has received an update").clone()
    }

    /// Does nothing if the node runs, or has been told to stop.
    pub fn start_process(&mut self, node: NodeId) {
        let (boot_nonce, limits, now) = (self.random.random(), self.limits.clone(), self.now);
        let machine = self.get_machine(node);
        if machine.process.is_some() || machine.stop_reason.is_some() {
            return;
        }
        let options = SequencerOptions {
            node,
            boot_nonce,
            genesis: machine.genesis.clone(),
            stored_block: machine.stored_block,
            limits,
        };
        let mut sequencer = Sequencer::open(options, Arc::new(machine.disk.clone()), now).unwrap();
        if machine.may_found {
            sequencer.set_founding_permit(Some(Default::default()));
        }
        machine.process = Some(Process::new(sequencer, boot_nonce, now));
        self.checker.record_start(node);
        self.poll_process(node);
    }

    pub fn start_all_processes(&mut self) {
        self.list_nodes().into_iter().for_each(|node| self.start_process(node));
    }

    /// A power loss, which drops unsynced writes.
    pub fn crash_machine(&mut self, node: NodeId) {
        let machine = self.get_machine(node);
        (machine.process, machine.paused_inputs) = (None, None);
        machine.queued_inputs = None;
        machine.disk.crash();
    }

    /// A stop by SIGTERM.
    pub fn stop_machine(&mut self, node: NodeId) {
        self.begin_shutdown(node);
        self.crash_machine(node);
    }

    pub fn begin_shutdown(&mut self, node: NodeId) {
        let now = self.now;
        let machine = self.get_machine(node);
        if let (Some(process), None) = (&mut machine.process, &machine.paused_inputs) {
            process.sequencer.hand_over_vote(now);
            self.poll_process(node);
            self.wait_until("the handover", from_secs(60), |cluster| {
                let process = cluster.machines[&node].process.as_ref();
                process.is_none_or(|process| !process.sequencer.is_handover_pending())
            });
        }
    }

    pub fn restart_process(&mut self, node: NodeId) {
        self.stop_machine(node);
        self.start_process(node);
    }

    pub fn crash_all_machines(&mut self) {
        self.list_nodes().into_iter().for_each(|node| self.crash_machine(node));
    }

    pub fn replace_disk(&mut self, node: NodeId, disk: MemoryDisk) {
        self.crash_machine(node);
        self.get_machine(node).disk = disk;
    }

    pub fn pause_process(&mut self, node: NodeId) {
        let machine = self.get_machine(node);
        if machine.process.is_some() {
            machine.paused_inputs.get_or_insert_default();
        }
    }

    /// The process sees the time jump before it sees the queued messages, which is the worse order.
    pub fn resume_process(&mut self, node: NodeId) {
        let inputs = self.get_machine(node).paused_inputs.take().unwrap_or_default();
        self.poll_process(node);
        inputs.into_iter().for_each(|input| self.handle_input(node, input));
    }

    pub fn isolate_node(&mut self, node: NodeId) {
        for other in self.list_nodes() {
            self.block_link(node, other);
        }
    }

    pub fn block_link(&mut self, node: NodeId, other: NodeId) {
        self.conditions.blocked_links.extend([(node, other), (other, node)]);
    }

    pub fn submit_command(&mut self, node: NodeId, command: AdminCommand) -> u64 {
        let request = self.allocate_id();
        self.pending_commands.insert(request, command.clone());
        let principal = Principal::Client { name: "admin".into(), role: Role::Admin };
        let content = CommandRequest { command, principal, base_version: None };
        self.call_sequencer(node, |sequencer| sequencer.submit_command(request, content));
        request
    }

    pub fn execute_command(&mut self, node: NodeId, command: AdminCommand) -> Result<(), String> {
        let request = self.submit_command(node, command);
        let has_result = |cluster: &Self| cluster.command_results.contains_key(&request);
        self.wait_until("a command result", from_secs(10), has_result);
        self.command_results[&request].clone()
    }

    pub fn request_current_block(&mut self, node: NodeId) -> u64 {
        let request = self.allocate_id();
        self.pending_barriers.insert(request, self.checker.get_last_block());
        self.call_sequencer(node, |sequencer| sequencer.request_current_block(request));
        request
    }

    fn call_sequencer(&mut self, node: NodeId, call: impl FnOnce(&mut Sequencer)) {
        if let Machine { process: Some(process), paused_inputs: None, .. } = self.get_machine(node)
        {
            call(&mut process.sequencer);
            self.poll_process(node);
        }
    }

    /// Returns the longest time between two cuts on any other node since `reset_counters`.
    pub fn get_longest_cut_gap(&self, excluded_nodes: &[NodeId]) -> Duration {
        let machines = self.machines.iter().filter(|(node, _)| !excluded_nodes.contains(node));
        let gaps = machines.filter_map(|(_, machine)| {
            Some(machine.longest_cut_gap.max(self.now - machine.process.as_ref()?.last_cut_time))
        });
        gaps.max().expect("a node runs")
    }

    pub fn reset_counters(&mut self) {
        for machine in self.machines.values_mut() {
            (machine.message_count, machine.sent_bytes) = (0, 0);
            (machine.poll_count, machine.write_count) = (0, 0);
            machine.longest_cut_gap = Duration::ZERO;
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= end_time)
        {
            let ((time, _), (node, input)) = event.remove_entry();
            self.now = time;
            self.handle_input(node, input);
        }
        self.now = end_time;
    }

    /// Returns the simulated time that it took.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        description: &str,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!(
                self.now - start_time < timeout,
                "timeout after {timeout:?} waiting for {description}: {:#?}",
                self.describe_processes()
            );
            self.run_for(((self.now - start_time) / 20).max(from_millis(1)));
        }
        self.now - start_time
    }

    /// Waits until every running process has seen the watermark pass the current last block.
    #[track_caller]
    pub fn wait_for_progress(&mut self, timeout: Duration) -> Duration {
        let block = self.checker.get_last_block();
        self.wait_until("the watermark to advance on every node", timeout, |cluster| {
            let mut updates = cluster.iter_processes().map(|(_, process)| &process.last_update);
            updates.all(|update| update.as_ref().is_some_and(|update| update.watermark > block))
        })
    }

    pub fn describe_processes(&self) -> Vec<String> {
        let describe = |(node, process): (NodeId, &Process)| {
            let blocks = process.last_update.as_ref().map(|u| (u.watermark, u.last_block));
            format!("node {node}: blocks {blocks:?}, {:?}", self.get_status(node))
        };
        self.iter_processes().take(20).map(describe).collect()
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn schedule_input(&mut self, time: MonotonicTime, node: NodeId, input: Input) {
        let id = self.allocate_id();
        self.events.insert((time, id), (node, input));
    }

    fn draw_time(&mut self, delay_micros: Range<u64>) -> MonotonicTime {
        self.now + Duration::from_micros(self.random.random_range(delay_micros))
    }

    fn handle_input(&mut self, node: NodeId, input: Input) {
        let Some(machine) = self.machines.get_mut(&node) else { return };
        if machine.process.is_none() {
            return;
        }
        if let Some(inputs) = &mut machine.paused_inputs {
            return inputs.push(input);
        }
        match (input, &mut machine.queued_inputs) {
            (Input::Batch(inputs), _) => {
                self.apply_inputs(node, inputs);
                let idle_time = self.machines[&node].busy_until.max(self.now);
                self.schedule_input(idle_time, node, Input::Idle);
            }
            (Input::Idle, queue) => {
                let inputs = queue.take().unwrap_or_default();
                self.start_batch(node, inputs);
            }
            (input, Some(queue)) => queue.push(input),
            (input, None) if machine.message_cost.is_zero() => self.apply_inputs(node, [input]),
            (input, None) => self.start_batch(node, vec![input]),
        }
    }

    fn start_batch(&mut self, node: NodeId, inputs: Vec<Input>) {
        if inputs.is_empty() {
            return;
        }
        let (now, machine) = (self.now, self.get_machine(node));
        machine.queued_inputs = Some(Vec::new());
        for input in &inputs {
            if let Input::Message(_, message) = input {
                machine.charge_message(now, message);
            }
        }
        let end_time = machine.busy_until.max(now);
        self.schedule_input(end_time, node, Input::Batch(inputs));
    }

    fn apply_inputs(&mut self, node: NodeId, inputs: impl IntoIterator<Item = Input>) {
        let mut is_poll_due = false;
        inputs.into_iter().for_each(|input| is_poll_due |= self.apply_input(node, input));
        if is_poll_due {
            self.poll_process(node);
        }
    }

    /// Returns whether the process has received the input.
    fn apply_input(&mut self, node: NodeId, input: Input) -> bool {
        let now = self.now;
        let machine = self.machines.get_mut(&node).expect("the machine exists");
        let Some(process) = &mut machine.process else { return false };
        match input {
            Input::Message(from, message) => {
                machine.message_count += 1;
                process.sequencer.handle_message(now, from, message);
            }
            Input::Poll if process.scheduled_poll_time.is_some_and(|time| time <= now) => {
                process.scheduled_poll_time = None;
            }
            Input::RunWrite(boot_nonce, job) if boot_nonce == process.boot_nonce => {
                let result = job.run();
                if machine.disk.has_failed() {
                    self.crash_machine(node);
                    return false;
                }
                let time = self.draw_time(0..200);
                self.schedule_input(time, node, Input::FinishWrite(boot_nonce, result));
                return false;
            }
            Input::FinishWrite(boot_nonce, result) if boot_nonce == process.boot_nonce => {
                process.has_outstanding_write = false;
                process.sequencer.handle_write_result(now, result);
            }
            Input::Report(boot_nonce)
                if boot_nonce == process.boot_nonce && machine.is_reporting =>
            {
                let reports = process.create_reports(node);
                let Some(update) = &process.last_update else { return false };
                self.checker.record_reports(node, &update.config, &reports);
                process.sequencer.set_reports(reports, Default::default());
            }
            _ => return false,
        }
        true
    }

    pub fn send_report(&mut self, node: NodeId) {
        if let Some(process) = &self.machines[&node].process {
            self.handle_input(node, Input::Report(process.boot_nonce));
        }
    }

    fn schedule_report(&mut self, node: NodeId) {
        let Some(process) = &self.machines[&node].process else { return };
        let interval_micros = self.machines[&node].genesis.block_interval.as_micros() as u64;
        let input = Input::Report(process.boot_nonce);
        let time = self.draw_time(interval_micros / 10..interval_micros * 9 / 10);
        self.schedule_input(time, node, input);
    }

    fn poll_process(&mut self, node: NodeId) {
        let (now, unix_micros) = (self.now, self.get_unix_micros());
        let machine = self.get_machine(node);
        let Some(process) = &mut machine.process else { return };
        let unix_micros = unix_micros.saturating_add_signed(machine.clock_offset_micros);
        let mut outputs = Vec::new();
        process.sequencer.poll(now, unix_micros, &mut outputs);
        machine.poll_count += 1;
        let deadline = process.sequencer.get_next_deadline();
        assert!(deadline > now, "node {node} would busy-wait");
        if process.scheduled_poll_time != Some(deadline) {
            process.scheduled_poll_time = Some(deadline);
            self.schedule_input(deadline, node, Input::Poll);
        }
        outputs.into_iter().for_each(|output| self.handle_output(node, output));
    }

    fn handle_output(&mut self, node: NodeId, output: SequencerOutput) {
        let machine = self.machines.get_mut(&node).expect("the machine exists");
        let process = machine.process.as_mut().expect("no output follows a stop");
        match output {
            SequencerOutput::Send { to, message } => self.send_message(node, to, message),
            SequencerOutput::Write(job) => {
                assert!(!std::mem::replace(&mut process.has_outstanding_write, true));
                machine.write_count += 1;
                let input = Input::RunWrite(process.boot_nonce, job);
                let delay = machine.write_delay;
                let time = self.draw_time(self.conditions.write_latency_micros.clone()) + delay;
                self.schedule_input(time, node, input);
            }
            SequencerOutput::Update(update) => self.handle_update(node, update),
            SequencerOutput::CommandResult { request, result } => {
                let command =
                    self.pending_commands.remove(&request).expect("one result per command");
                if let (AdminCommand::CreateAsset { id, .. }, Ok(())) = (command, &result) {
                    let update = process.last_update.as_ref().expect("the update comes first");
                    let asset = update.config.assets.iter().find(|asset| asset.id == id);
                    assert!(asset.is_some_and(|asset| asset.first_block <= update.last_block + 1));
                }
                self.command_results.insert(request, result);
            }
            SequencerOutput::CommandRevoked { .. } | SequencerOutput::CommandOutdated { .. } => {
                panic!(
                    "expected a result for a command of a valid principal without a base version"
                )
            }
            SequencerOutput::CurrentBlock { request, block } => {
                let seen_block =
                    self.pending_barriers.remove(&request).expect("one answer per request");
                assert!(block >= seen_block, "stale read: block {block} after block {seen_block}");
                self.current_blocks.insert(request, block);
            }
            SequencerOutput::Stop(reason) => {
                (machine.process, machine.stop_reason) = (None, Some(reason))
            }
        }
    }

    fn handle_update(&mut self, node: NodeId, update: FeedUpdate) {
        let machine = self.machines.get_mut(&node).expect("the machine exists");
        let process = machine.process.as_mut().expect("the node runs");
        let cut_window = self.limits.get_cut_window(update.config.block_interval);
        self.checker.check_update(node, process.last_update.as_ref(), &update, cut_window);
        if !update.cuts.is_empty() {
            machine.longest_cut_gap = machine.longest_cut_gap.max(self.now - process.last_cut_time);
            process.last_cut_time = self.now;
        }
        process.last_update = Some(update);
        self.schedule_report(node);
    }

    fn send_message(&mut self, from: NodeId, to: NodeId, message: Bytes) {
        assert_ne!(from, to, "a node sends to itself");
        let seed = self.trace_hash ^ self.now.0.as_nanos() as u64 ^ (u64::from(to.0) << 48);
        self.trace_hash = xxh3_64_with_seed(&message, seed);
        let (now, machine) = (self.now, self.get_machine(from));
        let send_delay = machine.charge_message(now, &message) - now;
        machine.message_count += 1;
        machine.sent_bytes += message.len() as u64;
        if self.conditions.blocked_links.contains(&(from, to))
            || self.random.random_bool(self.conditions.loss_probability)
        {
            return;
        }
        let receive_delay = self.machines.get(&to).map_or(Duration::ZERO, |it| it.receive_delay);
        for _ in 0..=u8::from(self.random.random_bool(self.conditions.duplication_probability)) {
            let is_delayed = self.random.random_bool(self.conditions.long_delay_probability);
            let latency =
                if is_delayed { 0..3_000_000 } else { self.conditions.latency_micros.clone() };
            let time = self.draw_time(latency) + send_delay + receive_delay;
            self.schedule_input(time, to, Input::Message(from, message.clone()));
        }
    }
}
