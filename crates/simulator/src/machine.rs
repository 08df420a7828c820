//! One machine: a disk, a clock, and the node process that runs on them.
//!
//! The process follows the server's loop: it drains its inputs, polls the node once, and runs each
//! job's tasks at arbitrary moments between the job's start and its result.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_node::{
    ConnectionId, HashSeed, Job, JobResult, Lane, Node, NodeError, NodeLimits, NodeOptions,
    Outputs, Task, TaskResult,
};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::decode;
use mergeledger_protocol::status::NodeStatus;
use mergeledger_storage::{MemoryDisk, StorageError};
use mergeledger_types::{LegacyAnswer, LegacyCheck, LegacyQuery, MonotonicTime, NodeId, Principal};

use crate::{Miscomputation, Probe};

use crate::environment::{Environment, Event};
use crate::random::Random;

/// A node that asks for this many immediate polls in a row would occupy a core forever.
const MAX_IDLE_POLL_COUNT: u32 = 2000;
/// Healing does not speed up a job that is in flight, so a slow one must end by itself.
const MAX_JOB_DELAY: Duration = Duration::from_secs(5);
const PAGE_BYTES: u64 = 4096;

pub(crate) enum Input {
    Peer(NodeId, Vec<u8>),
    Request { connection: ConnectionId, principal: Principal, bytes: Vec<u8> },
    JobResult(JobResult),
    LegacyRead(Box<mergeledger_node::LegacyRead>),
}

pub(crate) enum ProcessEvent {
    Poll,
    RunTasks(RunningJob),
    FinishJob(JobResult),
}

pub(crate) struct RunningJob {
    allows_partial_results: bool,
    lane: Lane,
    /// With their indices, in a random order.
    tasks: Vec<(usize, Task)>,
    results: Vec<(usize, TaskResult)>,
}

pub(crate) struct Machine {
    id: NodeId,
    genesis: ClusterConfig,
    pub limits: NodeLimits,
    random: Random,
    max_job_micros: u64,
    pub disk: MemoryDisk,
    pub backup: Option<MemoryDisk>,
    pub is_disk_limited: bool,
    disk_capacity_bytes: u64,
    is_powered: bool,
    /// An operator has asked for the node's removal.
    pub is_decommissioned: bool,
    pub miscomputation: Option<Miscomputation>,
    pub foreign_disk: Option<MemoryDisk>,
    /// Stays true, because a backup may have those files too.
    pub has_foreign_files: bool,
    pub serves_foreign_snapshots: bool,
    /// A process has exited because of wrong data on the current disk.
    pub has_diverged: bool,
    /// It found the messages of a round inconsistent, before it could store or report any result.
    pub has_rejected_round: bool,
    pub is_reachable_by_clients: bool,
    /// Multiplies the durations of polls and jobs.
    pub slowdown: u32,
    /// The most that is added to each stage of a lane's jobs.
    pub lane_delays: BTreeMap<Lane, Duration>,
    pub clock_offset_micros: i64,
    process: Option<Process>,
    /// Runs on a former machine of the same node, until it learns of its successor.
    superseded_process: Option<Process>,
}

struct Process {
    node: Node,
    boot_nonce: u64,
    start_time: Duration,
    inputs: Vec<Input>,
    /// Nodes that have opened a connection to this process.
    connected_peers: BTreeSet<NodeId>,
    poll_time: Option<Duration>,
    idle_poll_count: u32,
    has_miscomputed: bool,
    /// The events that came due since the process was paused; `None` while it runs.
    suspended_events: Option<Vec<ProcessEvent>>,
}

impl Machine {
    pub fn new(
        id: NodeId,
        genesis: ClusterConfig,
        limits: NodeLimits,
        max_job_micros: u64,
        mut random: Random,
    ) -> Self {
        Self {
            disk: MemoryDisk::new(random.draw_u64()),
            clock_offset_micros: random.draw_integer(0..=50_000) as i64,
            backup: None,
            is_disk_limited: false,
            disk_capacity_bytes: 0,
            is_powered: true,
            is_decommissioned: false,
            miscomputation: None,
            foreign_disk: None,
            has_foreign_files: false,
            serves_foreign_snapshots: false,
            has_diverged: false,
            has_rejected_round: false,
            is_reachable_by_clients: true,
            slowdown: 1,
            lane_delays: BTreeMap::new(),
            process: None,
            superseded_process: None,
            id,
            genesis,
            limits,
            random,
            max_job_micros,
        }
    }

    /// Returns a stopped machine with a copy of the disk.
    pub fn create_copy(&self, random: Random) -> Self {
        let (genesis, limits) = (self.genesis.clone(), self.limits.clone());
        Self {
            disk: self.disk.create_deep_copy(),
            limits: limits.clone(),
            is_decommissioned: self.is_decommissioned,
            ..Self::new(self.id, genesis, limits, self.max_job_micros, random)
        }
    }

    pub fn get_node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }

    pub fn get_node_mut(&mut self) -> Option<&mut Node> {
        self.process.as_mut().map(|process| &mut process.node)
    }

    pub fn get_status(&self) -> Option<NodeStatus> {
        self.get_node().map(Node::get_status)
    }

    /// Does nothing if a process is running.
    pub fn start_process(&mut self, environment: &mut Environment) -> Result<(), NodeError> {
        if self.process.is_some() {
            return Ok(());
        }
        self.is_powered = true;
        let boot_nonce = self.random.draw_u64();
        self.limits.sequencer.panics_on_invalid_raft_message = true;
        let (genesis, limits) = (self.genesis.clone(), self.limits.clone());
        let options = NodeOptions {
            node: self.id,
            boot_nonce,
            hash_seed: HashSeed(boot_nonce),
            genesis,
            limits,
            archive: environment
                .archive
                .as_ref()
                .and_then(|archive| archive.open_for_node(self.id)),
        };
        let mut node = Node::open(options, Arc::new(self.disk.clone()), MonotonicTime::default())?;
        // As if an operator repeated `bootstrap`, so that only the nodes' data prevents a second ledger.
        node.permit_founding();
        self.process = Some(Process {
            node,
            boot_nonce,
            start_time: environment.get_time(),
            inputs: Vec::new(),
            connected_peers: BTreeSet::new(),
            poll_time: None,
            idle_poll_count: 0,
            has_miscomputed: false,
            suspended_events: None,
        });
        self.schedule_poll(Duration::ZERO, environment);
        Ok(())
    }

    /// Returns whether the current process has run with a miscomputation.
    pub fn has_miscomputed(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.has_miscomputed)
    }

    /// Ends the process and its jobs, and keeps the page cache.
    pub fn kill_process(&mut self, environment: &mut Environment) {
        self.drop_process(Probe::Kill, environment);
        self.disk.clear_failure();
    }

    /// Ends the process, drops unsynced writes, and installs `new_disk` if there is one.
    pub fn cut_power(&mut self, new_disk: Option<MemoryDisk>, environment: &mut Environment) {
        self.drop_process(Probe::PowerLoss, environment);
        self.is_powered = false;
        self.disk.crash();
        if let Some(disk) = new_disk {
            (self.disk, self.is_disk_limited, self.has_diverged) = (disk, false, false);
            self.miscomputation = None;
        }
    }

    /// Lets the process run on with its disk, apart from this machine.
    pub fn detach_process(&mut self) {
        self.disk.clear_failure();
        self.disk = MemoryDisk::new(self.random.draw_u64());
        self.superseded_process = self.process.take();
    }

    pub fn limit_disk(&mut self, free_bytes: Option<u64>, environment: &mut Environment) {
        if self.is_disk_limited
            && self.disk.get_used_bytes() + PAGE_BYTES > self.disk_capacity_bytes
        {
            environment.probes.record_hit(Probe::FullDisk);
        }
        self.is_disk_limited = free_bytes.is_some();
        self.disk_capacity_bytes = self.disk.get_used_bytes() + free_bytes.unwrap_or(1 << 40);
        self.disk.set_capacity_bytes(self.disk_capacity_bytes);
    }

    pub fn clear_faults(&mut self, environment: &mut Environment) {
        (self.slowdown, self.is_reachable_by_clients) = (1, true);
        self.lane_delays.clear();
        (self.miscomputation, self.serves_foreign_snapshots) = (None, false);
        self.superseded_process = None;
        self.limit_disk(None, environment);
        self.resume_process(environment);
    }

    /// Like the server, a process can dial the nodes that it knows, and answer those that dialled it.
    pub fn can_reach_peer(&self, peer: NodeId) -> bool {
        self.process.iter().chain(&self.superseded_process).any(|process| {
            process.connected_peers.contains(&peer)
                || process.node.get_known_nodes().iter().any(|record| record.id == peer)
        })
    }

    pub fn accepts_connections(&self) -> bool {
        self.is_reachable_by_clients && self.process.is_some()
    }

    /// Returns whether a connection attempt fails at once, rather than by a timeout.
    pub fn is_refusing_connections(&self) -> bool {
        self.is_reachable_by_clients && self.is_powered && self.process.is_none()
    }

    pub fn pause_process(&mut self) {
        if let Some(process) = &mut self.process {
            process.suspended_events.get_or_insert_default();
        }
    }

    pub fn resume_process(&mut self, environment: &mut Environment) {
        let events = self.process.as_mut().and_then(|process| process.suspended_events.take());
        for event in events.into_iter().flatten() {
            self.schedule_event(Duration::ZERO, event, environment);
        }
    }

    pub fn receive_peer_frame(
        &mut self,
        from: NodeId,
        bytes: Vec<u8>,
        environment: &mut Environment,
    ) {
        let input = Input::Peer(from, bytes);
        if self.superseded_process.is_some() && self.random.draw_bool(0.5) {
            self.run_superseded_process(|machine| machine.push_input(input, environment));
        } else {
            self.push_input(input, environment);
        }
    }

    pub fn push_input(&mut self, input: Input, environment: &mut Environment) {
        if let Some(process) = &mut self.process {
            if let Input::Peer(from, _) = input {
                process.connected_peers.insert(from);
            }
            process.inputs.push(input);
            self.schedule_poll(Duration::ZERO, environment);
        }
    }

    /// Returns the node's outputs, without its jobs, if `event` led to a poll.
    pub fn handle_event(
        &mut self,
        boot_nonce: u64,
        event: ProcessEvent,
        environment: &mut Environment,
    ) -> Result<Option<Outputs>, NodeError> {
        if self.superseded_process.as_ref().is_some_and(|old| old.boot_nonce == boot_nonce) {
            let result = self.run_superseded_process(|machine| {
                machine.handle_event(boot_nonce, event, environment)
            });
            // Its disk may have had an injected failure before it was detached.
            let Err(NodeError::StoppedBySequencer(_) | NodeError::Storage(StorageError::Io(_))) =
                result
            else {
                return result;
            };
            self.superseded_process = None;
            environment.probes.record_hit(Probe::SupersededProcess);
            return Ok(None);
        }
        let process = self.process.as_mut().filter(|process| process.boot_nonce == boot_nonce);
        let Some(process) = process else { return Ok(None) };
        if let Some(events) = &mut process.suspended_events {
            events.push(event);
            return Ok(None);
        }
        match event {
            ProcessEvent::Poll
                if process.poll_time.is_some_and(|time| time <= environment.get_time()) =>
            {
                return self.poll_node(environment).map(Some);
            }
            ProcessEvent::Poll => {}
            ProcessEvent::RunTasks(job) => self.run_tasks(job, environment),
            ProcessEvent::FinishJob(result) => {
                self.push_input(Input::JobResult(result), environment)
            }
        }
        Ok(None)
    }

    /// Makes the superseded process the current one for the duration of `work`.
    fn run_superseded_process<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        mem::swap(&mut self.process, &mut self.superseded_process);
        let result = work(self);
        mem::swap(&mut self.process, &mut self.superseded_process);
        result
    }

    fn drop_process(&mut self, probe: Probe, environment: &mut Environment) {
        let Some(process) = self.process.take() else { return };
        let mut counters = process.node.get_status().counters;
        // Its wrong blocks may have decided an ID that the committed ones deferred.
        if self.has_diverged || process.has_miscomputed {
            counters.duplicate_id_count = 0;
        }
        environment.probes.add_node_counters(&counters);
        environment.probes.record_hit(probe);
        if self.disk.has_failed() {
            environment.probes.record_hit(Probe::FailedDiskWrite);
        }
    }

    fn poll_node(&mut self, environment: &mut Environment) -> Result<Outputs, NodeError> {
        let process = self.process.as_mut().expect("only a running process is polled");
        let now = MonotonicTime(environment.get_time() - process.start_time);
        let had_inputs = !process.inputs.is_empty();
        process.poll_time = None;
        let (queues, time) = (&environment.network.queues, environment.get_time());
        process.node.handle_link_backlogs(now, |peer| queues.find_backlog(time, (self.id, peer)));
        process.has_miscomputed |= self.miscomputation.is_some();
        process.node.set_execution_fault(self.miscomputation.map(Miscomputation::to_fault));
        for input in process.inputs.drain(..) {
            deliver_input(&mut process.node, now, input);
        }
        let unix_micros =
            environment.get_unix_micros().saturating_add_signed(self.clock_offset_micros);
        let mut outputs = process.node.poll(now, unix_micros)?;
        let is_idle = !had_inputs && outputs.next_deadline <= now;
        process.idle_poll_count = if is_idle { process.idle_poll_count + 1 } else { 0 };
        assert!(
            process.idle_poll_count < MAX_IDLE_POLL_COUNT,
            "node {} polls in a busy loop",
            self.id
        );
        process
            .inputs
            .extend(outputs.legacy_reads.drain(..).map(|it| Input::LegacyRead(it.into())));
        let deadline = if process.inputs.is_empty() { outputs.next_deadline } else { now };
        self.schedule_poll(deadline - now, environment);
        for job in outputs.jobs.drain(..) {
            self.start_job(job, environment);
        }
        Ok(outputs)
    }

    /// Adds the time that the event loop takes, during which further inputs accumulate.
    fn schedule_poll(&mut self, delay: Duration, environment: &mut Environment) {
        let Some(process) = &mut self.process else { return };
        let delay = delay + Duration::from_micros(self.max_job_micros / 8) * self.slowdown;
        let poll_time = environment.get_time() + delay;
        if process.poll_time.is_none_or(|scheduled_time| poll_time < scheduled_time) {
            process.poll_time = Some(poll_time);
            self.schedule_event(delay, ProcessEvent::Poll, environment);
        }
    }

    fn start_job(
        &mut self,
        Job { lane, tasks, partial_result_bytes }: Job,
        environment: &mut Environment,
    ) {
        let mut tasks: Vec<_> = tasks.into_iter().enumerate().collect();
        self.random.shuffle_items(&mut tasks);
        let allows_partial_results =
            partial_result_bytes < usize::MAX && matches!(lane, Lane::Compute | Lane::Demand);
        let job = RunningJob { lane, allows_partial_results, tasks, results: Vec::new() };
        let delay = self.draw_job_delay(lane) + environment.get_archive_delay(self.id, lane);
        self.schedule_event(delay, ProcessEvent::RunTasks(job), environment);
    }

    fn run_tasks(&mut self, mut job: RunningJob, environment: &mut Environment) {
        while let Some((index, task)) = job.tasks.pop() {
            let result = task.run();
            environment.probes.add_rare_paths(result.get_rare_paths());
            job.results.push((index, result));
            if self.random.draw_bool(0.05) {
                break;
            }
        }
        let delay = self.draw_job_delay(job.lane);
        let (lane, is_last) = (job.lane, job.tasks.is_empty());
        let mut take_result = || {
            job.results.sort_by_key(|(index, _)| *index);
            JobResult {
                lane,
                results: job.results.drain(..).map(|(_, result)| result).collect(),
                is_last,
            }
        };
        if is_last {
            return self.schedule_event(delay, ProcessEvent::FinishJob(take_result()), environment);
        }
        if job.allows_partial_results {
            self.push_input(Input::JobResult(take_result()), environment);
        }
        self.schedule_event(delay, ProcessEvent::RunTasks(job), environment);
    }

    fn draw_job_delay(&mut self, lane: Lane) -> Duration {
        let scale = self.slowdown * if lane == Lane::Background { 10 } else { 1 };
        let extra_delay = self.lane_delays.get(&lane).map(|&max| self.random.draw_duration(max));
        let delay = self.random.draw_micros(10..=self.max_job_micros) * scale;
        (delay + extra_delay.unwrap_or_default()).min(MAX_JOB_DELAY)
    }

    fn schedule_event(&self, delay: Duration, event: ProcessEvent, environment: &mut Environment) {
        let boot_nonce = self.process.as_ref().expect("events belong to a process").boot_nonce;
        environment
            .scheduler
            .schedule_after(delay, Event::Process { node: self.id, boot_nonce, event });
    }
}

fn deliver_input(node: &mut Node, now: MonotonicTime, input: Input) {
    match input {
        Input::Peer(from, bytes) => {
            let frame = decode(&bytes).expect("a peer frame decodes");
            node.handle_peer_frame(now, from, frame);
        }
        Input::Request { connection, principal, bytes } => {
            let frame = decode(&bytes).expect("a request frame decodes");
            node.handle_request_frame(now, connection, &principal, frame);
        }
        Input::JobResult(result) => node.handle_job_result(now, result),
        // No simulated ledger has a settlement of an earlier release.
        Input::LegacyRead(read) => {
            let LegacyQuery::CheckSettlements(settlements) = read.create_query() else {
                unreachable!("no simulated client lists settlements");
            };
            let states = settlements.into_iter().filter_map(|it| it.parent_state);
            let checks = states.map(LegacyCheck::New).collect();
            node.handle_legacy_read(*read, Ok(LegacyAnswer::Checks(checks)));
        }
    }
}
