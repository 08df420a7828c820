//! Drives one real client core over simulated connections.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_client::core::{CallId, ClientCore, ClientOutput, ClientStatistics};
use mergeledger_node::ConnectionId;
use mergeledger_protocol::{decode, encode};
use mergeledger_types::{MonotonicTime, NodeId, Principal};

use crate::connections::{ConnectionEvent, Connections};
use crate::credentials::create_principal;
use crate::environment::{Environment, Event};
use crate::history::{Call, CallRecorder};

/// The time that the client's event loop takes.
const POLL_DELAY: Duration = Duration::from_micros(20);

pub(crate) struct SimulatedClient {
    index: usize,
    pub principal: Principal,
    core: ClientCore,
    connections: BTreeMap<NodeId, ConnectionId>,
    /// The index in the history of each unfinished call.
    calls: BTreeMap<CallId, usize>,
    poll_time: Option<Duration>,
}

impl SimulatedClient {
    pub fn new(index: usize, core: ClientCore) -> Self {
        Self {
            index,
            principal: create_principal(0),
            core,
            connections: BTreeMap::new(),
            calls: BTreeMap::new(),
            poll_time: None,
        }
    }

    pub fn count_pending_calls(&self) -> usize {
        self.calls.len()
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        self.core.get_statistics()
    }

    /// Returns the call's index in `history`.
    pub fn start_call(
        &mut self,
        call: Call,
        history: &mut impl CallRecorder,
        environment: &mut Environment,
    ) -> usize {
        let now = MonotonicTime(environment.get_time());
        let core = &mut self.core;
        let has_session = core.get_newest_block().is_some();
        let id = match &call {
            Call::Submit(operations) => core.submit(now, &operations.iter().cloned().collect()),
            Call::ReadSnapshot(ids, consistency) => core.read_accounts(now, ids, *consistency),
            Call::ReadAccounts(ids, consistency) => {
                core.read_accounts_independently(now, ids, *consistency)
            }
            Call::FindPayments(ids, consistency) => core.find_payments(now, ids, *consistency),
            Call::SendRequest(request) => core.send_request(now, request.clone()),
        };
        let index = history.begin_call(self.index, call, has_session, now.0);
        self.calls.insert(id, index);
        self.schedule_poll(environment);
        index
    }

    pub fn close_core(&mut self, environment: &mut Environment) {
        self.core.close(MonotonicTime(environment.get_time()));
        self.schedule_poll(environment);
    }

    pub fn handle_response(&mut self, node: NodeId, bytes: &[u8], environment: &mut Environment) {
        let frame = decode(bytes).expect("a response frame decodes");
        tracing::trace!(client = self.index, %node, ?frame, "response");
        self.core.handle_frame(MonotonicTime(environment.get_time()), node, frame);
        self.schedule_poll(environment);
    }

    pub fn handle_reset(&mut self, node: NodeId, environment: &mut Environment) {
        tracing::trace!(client = self.index, %node, "connection reset");
        self.connections.remove(&node);
        self.core.handle_disconnect(MonotonicTime(environment.get_time()), node);
        self.schedule_poll(environment);
    }

    pub fn poll_core(
        &mut self,
        connections: &mut Connections,
        history: &mut impl CallRecorder,
        environment: &mut Environment,
    ) {
        let now = environment.get_time();
        if self.poll_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        let mut outputs = Vec::new();
        self.core.poll(MonotonicTime(now), &mut outputs);
        for output in outputs {
            let ended_call = self.apply_output(output, connections, history, environment);
            if let Some(index) = ended_call.and_then(|call| self.calls.remove(&call)) {
                history.end_call(index, now);
            }
        }
        self.schedule_poll(environment);
    }

    /// Returns the call that `output` ends.
    fn apply_output(
        &mut self,
        output: ClientOutput,
        connections: &mut Connections,
        history: &mut impl CallRecorder,
        environment: &mut Environment,
    ) -> Option<CallId> {
        match output {
            ClientOutput::Connect { node, .. } => {
                let previous =
                    self.connections.insert(node, connections.open_connection(self.index, node));
                assert!(previous.is_none(), "client {} connects twice to node {node}", self.index);
            }
            ClientOutput::Disconnect { node } => {
                self.connections.remove(&node).inspect(|&id| connections.remove_connection(id));
            }
            ClientOutput::Send { node, frame } => {
                tracing::trace!(client = self.index, %node, ?frame, "request");
                let bytes = encode(&frame);
                environment.hash_frame(&bytes);
                connections.send_frame(
                    self.connections[&node],
                    ConnectionEvent::Request(bytes),
                    environment,
                );
            }
            ClientOutput::Results { call, results, is_last, .. } => {
                history.record_results(self.calls[&call], results, &mut environment.probes);
                return is_last.then_some(call);
            }
            ClientOutput::Reply { call, reply } => {
                history.record_reply(self.calls[&call], reply, &mut environment.probes);
                return Some(call);
            }
        }
        None
    }

    fn schedule_poll(&mut self, environment: &mut Environment) {
        let Some(deadline) = self.core.get_next_deadline() else { return };
        let poll_time = deadline.0.max(environment.get_time()) + POLL_DELAY;
        if self.poll_time.is_none_or(|scheduled_time| poll_time < scheduled_time) {
            self.poll_time = Some(poll_time);
            environment.scheduler.schedule_at(poll_time, Event::PollClient(self.index));
        }
    }
}
