//! Joins one core to a fake cluster through a scripted network, in steps of one millisecond.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_client::core::{CallId, CallerId, ClientCore, ClientOutput, Reply};
use mergeledger_client::{ClientError, ClientOptions, SubmitResult};
use mergeledger_protocol::client::{RequestFrame, ResponseFrame};
use mergeledger_types::{MonotonicTime, NodeId, OperationTable, PaymentId, Role};

use crate::fake_cluster::FakeCluster;
use crate::fake_ledger::create_transfers;

/// In the preferred row.
pub const FIRST_NODE: NodeId = NodeId(1);
pub const TIMEOUT_MILLIS: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFault {
    /// Holds frames both ways, as a stopped process does.
    Paused,
    /// Resets connections.
    Killed,
    /// Adds this many milliseconds to each response.
    Delayed(u64),
    DropsResponses,
    /// Drops responses until the client closes the connection.
    HalfOpen,
}

pub struct Submission {
    pub start_millis: u64,
    pub end_millis: Option<u64>,
    pub results: Vec<Option<SubmitResult>>,
    pub legacy_ids: BTreeMap<u32, PaymentId>,
}

pub struct Harness {
    pub core: ClientCore,
    pub cluster: FakeCluster,
    pub link_faults: BTreeMap<NodeId, LinkFault>,
    pub now_millis: u64,
    /// Of the next submissions.
    pub caller: CallerId,
    pub submissions: BTreeMap<CallId, Submission>,
    pub unknown_causes: Vec<ClientError>,
    pub replies: BTreeMap<CallId, Result<Reply, ClientError>>,
    /// Every frame so far, with its time.
    pub sent_frames: Vec<(u64, NodeId, RequestFrame)>,
    /// Whether the core considers each node connected.
    connections: BTreeMap<NodeId, bool>,
    requests: Vec<(NodeId, RequestFrame)>,
    responses: Vec<(u64, NodeId, ResponseFrame)>,
    next_payment_id: u128,
}

impl Harness {
    pub fn new(node_count: usize) -> Self {
        Self::with_role(node_count, Role::Admin)
    }

    pub fn with_role(node_count: usize, role: Role) -> Self {
        let timeout = Duration::from_millis(TIMEOUT_MILLIS);
        let options = ClientOptions { timeout, preferred_row: Some(0), ..Default::default() };
        Self::with_options(node_count, role, Duration::from_millis(200), options)
    }

    pub fn with_options(
        node_count: usize,
        role: Role,
        block_interval: Duration,
        options: ClientOptions,
    ) -> Self {
        let cluster = FakeCluster::new(vec![String::new(); node_count], block_interval);
        let mut harness = Self {
            core: ClientCore::new(Arc::new(cluster.config.clone()), role, options, 1),
            cluster,
            link_faults: BTreeMap::new(),
            now_millis: 0,
            caller: CallerId::default(),
            submissions: BTreeMap::new(),
            unknown_causes: Vec::new(),
            replies: BTreeMap::new(),
            sent_frames: Vec::new(),
            connections: BTreeMap::new(),
            requests: Vec::new(),
            responses: Vec::new(),
            next_payment_id: 1 << 64,
        };
        harness.run_for(1000);
        harness
    }

    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime(Duration::from_millis(self.now_millis))
    }

    pub fn submit_operations(&mut self, operations: &OperationTable) -> CallId {
        let call = self.core.submit_for_caller(
            self.get_time(),
            self.caller,
            &Role::Admin.into(),
            operations,
        );
        let results = vec![None; operations.len()];
        self.submissions.insert(
            call,
            Submission {
                start_millis: self.now_millis,
                end_millis: None,
                results,
                legacy_ids: BTreeMap::new(),
            },
        );
        call
    }

    pub fn wait_for_results(&mut self, call: CallId) -> Vec<SubmitResult> {
        self.wait_until(|harness| harness.submissions[&call].end_millis.is_some());
        self.submissions[&call].results.iter().map(|result| result.clone().unwrap()).collect()
    }

    pub fn run_submission(&mut self, operations: &OperationTable) -> Vec<SubmitResult> {
        let call = self.submit_operations(operations);
        self.wait_for_results(call)
    }

    pub fn run_call(
        &mut self,
        start: impl FnOnce(&mut ClientCore, MonotonicTime) -> CallId,
    ) -> Result<Reply, ClientError> {
        let now = self.get_time();
        let call = start(&mut self.core, now);
        self.wait_until(|harness| harness.replies.contains_key(&call));
        self.replies.remove(&call).unwrap()
    }

    /// Makes one call with new payments every millisecond.
    pub fn run_load(&mut self, duration_millis: u64, payments_per_call: u128) {
        for _ in 0..duration_millis {
            self.next_payment_id += payments_per_call;
            self.submit_operations(&create_transfers(
                self.next_payment_id - payments_per_call..self.next_payment_id,
            ));
            self.run_for(1);
        }
    }

    /// Ends all submissions, and returns the highest latency of those from `start_millis` on.
    pub fn get_max_latency_millis(&mut self, start_millis: u64) -> u64 {
        self.wait_until(|harness| {
            harness.submissions.values().rev().all(|call| call.end_millis.is_some())
        });
        let calls = self.submissions.values().filter(|call| call.start_millis >= start_millis);
        calls.map(|call| call.end_millis.unwrap() - call.start_millis).max().unwrap()
    }

    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline_millis = self.now_millis + TIMEOUT_MILLIS + 50;
        while !condition(self) {
            assert!(self.now_millis < deadline_millis, "a call outlived its deadline");
            self.run_for(1);
        }
    }

    pub fn run_for(&mut self, duration_millis: u64) {
        for _ in 0..duration_millis {
            self.poll_core();
            self.now_millis += 1;
            self.exchange_frames();
        }
    }

    /// Polls only at the deadline, so that a test fails if the core forgets to ask for a poll.
    fn poll_core(&mut self) {
        let mut outputs = Vec::new();
        if self.core.get_next_deadline().is_some_and(|deadline| deadline <= self.get_time()) {
            self.core.poll(self.get_time(), &mut outputs);
        }
        for output in outputs {
            match output {
                ClientOutput::Connect { node, .. } => {
                    assert_ne!(self.connections.insert(node, true), Some(true))
                }
                ClientOutput::Disconnect { node } => self.drop_connection(node),
                ClientOutput::Send { node, frame } => {
                    assert!(self.connections[&node]);
                    self.sent_frames.push((self.now_millis, node, frame.clone()));
                    self.requests.push((node, frame));
                }
                ClientOutput::Results { call, results, unknown_cause, is_last, legacy_ids } => {
                    let has_unknown = results.iter().any(|entry| entry.1 == SubmitResult::Unknown);
                    assert_eq!(unknown_cause.is_some(), has_unknown);
                    self.unknown_causes.extend(unknown_cause);
                    let submission = self.submissions.get_mut(&call).unwrap();
                    submission.legacy_ids.extend(legacy_ids);
                    for (index, result) in results {
                        assert_eq!(submission.results[index as usize].replace(result), None);
                    }
                    assert_eq!(is_last, submission.results.iter().all(Option::is_some));
                    submission.end_millis = is_last.then_some(self.now_millis);
                }
                ClientOutput::Reply { call, reply } => {
                    assert_eq!(self.replies.insert(call, reply), None)
                }
            }
        }
    }

    fn exchange_frames(&mut self) {
        let now = self.get_time();
        for (node, fault) in self.link_faults.clone() {
            if fault == LinkFault::Killed && self.connections.get(&node) == Some(&true) {
                self.drop_connection(node);
                self.core.handle_disconnect(now, node);
            }
        }
        let is_paused = |node: &NodeId| self.link_faults.get(node) == Some(&LinkFault::Paused);
        for (node, frame) in self.requests.extract_if(.., |(node, _)| !is_paused(node)) {
            self.cluster.handle_frame(now.0, (node, 0), frame);
        }
        for ((node, _), frame) in self.cluster.poll(now.0) {
            match self.link_faults.get(&node) {
                Some(LinkFault::Killed | LinkFault::DropsResponses | LinkFault::HalfOpen) => {}
                Some(LinkFault::Delayed(millis)) => {
                    self.responses.push((self.now_millis + millis, node, frame))
                }
                _ => self.responses.push((self.now_millis, node, frame)),
            }
        }
        let is_due = |(millis, node, _): &mut (u64, NodeId, _)| {
            *millis <= self.now_millis && !is_paused(node)
        };
        for (_, node, frame) in self.responses.extract_if(.., is_due) {
            self.core.handle_frame(now, node, frame);
        }
    }

    fn drop_connection(&mut self, node: NodeId) {
        self.connections.insert(node, false);
        self.link_faults.retain(|&other, fault| (other, *fault) != (node, LinkFault::HalfOpen));
        self.requests.retain(|entry| entry.0 != node);
        self.responses.retain(|entry| entry.1 != node);
    }
}
