//! Client calls, and the final check of everything that they returned.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_checker::{HistoryEvent, check_history};
use mergeledger_client::core::ClientCore;
use mergeledger_client::{ClientOptions, ClientStatistics, SubmitResult};
use mergeledger_protocol::client::{Request, RequestFrame, Response};
use mergeledger_protocol::config::{AdminCommand, CertificateRecord};
use mergeledger_protocol::early_cuts::IntervalActivation;
use mergeledger_protocol::encode;
use mergeledger_types::{
    BlockNumber, Body, NodeId, Operation, Outcome, PaymentId, Principal, RefusalReason, Role,
};

use super::{Cluster, DIRECT_CONNECTION};
use crate::audit::audit_replicas;
use crate::client::SimulatedClient;
use crate::credentials::{check_actor, create_principal};
use crate::machine::{Input, Machine};
use crate::{Call, CallRecord, Probe, RunReport};

/// Longer than the timeout of any client.
const CALL_TIMEOUT: Duration = Duration::from_secs(101);
const DIRECT_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

impl Cluster {
    /// Returns the index of a new client. Half of them start from the first configuration.
    pub fn add_client(&mut self, options: ClientOptions) -> usize {
        let has_first_nodes = self
            .parameters
            .genesis
            .nodes
            .iter()
            .all(|record| self.machines.contains_key(&record.id));
        let is_outdated = has_first_nodes && self.random.draw_bool(0.5);
        let config =
            if is_outdated { self.parameters.genesis.clone().into() } else { self.get_config() };
        let client_row = options.preferred_row.map(|row| (self.clients.len(), row));
        self.environment.network.distances.client_rows.extend(client_row);
        let core = ClientCore::new(config, Role::Admin, options, self.random.draw_u64());
        self.clients.push(SimulatedClient::new(self.clients.len(), core));
        self.clients.len() - 1
    }

    /// Like [`Cluster::add_client`]. The client only submits, and its IDs are in the tenant's namespace already.
    pub(crate) fn add_tenant_client(
        &mut self,
        options: ClientOptions,
        tenant: &CertificateRecord,
    ) -> usize {
        let client = self.add_client(options);
        self.clients[client].principal = tenant.get_principal();
        self.history.ranged_clients.extend(tenant.get_scope().has_ranges().then_some(client));
        client
    }

    pub fn get_client_statistics(&self, client: usize) -> ClientStatistics {
        self.clients[client].get_statistics()
    }

    pub fn close_client(&mut self, client: usize) {
        self.clients[client].close_core(&mut self.environment);
    }

    /// Returns the call's index in [`Cluster::get_calls`].
    pub fn start_call(&mut self, client: usize, call: Call) -> usize {
        let _span = tracing::info_span!("client", time = ?self.get_time()).entered();
        self.clients[client].start_call(call, &mut self.history, &mut self.environment)
    }

    pub fn get_calls(&self) -> &[CallRecord] {
        &self.history.calls
    }

    pub(crate) fn get_history_events(&self) -> &[HistoryEvent] {
        &self.history.events
    }

    /// Returns the newest block that any client has seen.
    pub fn get_newest_seen_block(&self) -> BlockNumber {
        self.history.get_newest_block()
    }

    pub fn wait_for_call(&mut self, index: usize) -> &CallRecord {
        self.wait_until("a call ends", CALL_TIMEOUT, |cluster| {
            cluster.get_calls()[index].end_time.is_some()
        });
        &self.get_calls()[index]
    }

    pub fn wait_for_all_calls(&mut self) {
        self.wait_until("all calls end", CALL_TIMEOUT, |cluster| {
            cluster.clients.iter().all(|client| client.count_pending_calls() == 0)
        });
    }

    pub fn run_call(&mut self, client: usize, call: Call) -> &CallRecord {
        let index = self.start_call(client, call);
        self.wait_for_call(index)
    }

    /// Panics unless every operation gets an outcome.
    pub fn decide_operations(&mut self, client: usize, operations: Vec<Operation>) -> Vec<Outcome> {
        let results = self.run_call(client, Call::Submit(operations)).results.values();
        let outcomes: Option<_> = results.map(SubmitResult::get_outcome).collect();
        outcomes.unwrap_or_else(|| panic!("an operation got no outcome\n{}", self.describe_nodes()))
    }

    /// Cancels a new ID, and returns the block of that outcome.
    pub(crate) fn decide_unused_id(&mut self) -> BlockNumber {
        let client = self.add_client(ClientOptions::default());
        let operation = Operation { id: PaymentId(self.random.draw_u128()), body: Body::Cancel };
        let block = self.decide_operations(client, vec![operation])[0].get_block();
        self.close_client(client);
        block
    }

    /// Panics unless the command succeeds.
    pub fn run_command(&mut self, client: usize, command: AdminCommand) {
        let call = Call::SendRequest(Request::Administer(command.clone()));
        let reply = self.run_call(client, call).reply.clone();
        assert!(
            matches!(reply, Some(Ok(_))),
            "{command:?} ended with {reply:?}\n{}",
            self.describe_nodes()
        );
    }

    /// Sends each request straight to its node, bypassing the client library and the history.
    pub fn send_requests(&mut self, requests: Vec<(NodeId, Request)>) -> Vec<Option<Response>> {
        self.send_requests_as(&create_principal(0), requests)
    }

    pub fn send_requests_as(
        &mut self,
        principal: &Principal,
        requests: Vec<(NodeId, Request)>,
    ) -> Vec<Option<Response>> {
        let ids = self.direct_request_count..self.direct_request_count + requests.len() as u64;
        self.direct_request_count = ids.end;
        for (id, (node, request)) in ids.clone().zip(requests) {
            let bytes = encode(&RequestFrame {
                requests: vec![(id, request)],
                backlog_cost: 0,
                lineage: None,
            });
            let input = Input::Request {
                connection: DIRECT_CONNECTION,
                principal: principal.clone(),
                bytes,
            };
            if let Some(machine) = self.machines.get_mut(&node) {
                machine.push_input(input, &mut self.environment);
            }
        }
        self.run_until(DIRECT_REQUEST_TIMEOUT, |cluster| {
            ids.clone().all(|id| cluster.direct_responses.contains_key(&id))
        });
        ids.map(|id| self.direct_responses.remove(&id)).collect()
    }

    /// Repeats them until only those without a parent remain. Each may be the parent of another.
    fn decide_unknown_settlements(&mut self) {
        loop {
            let operations = self.history.list_undecided_settlements();
            if operations.is_empty() {
                return;
            }
            let client = self.add_client(ClientOptions::default());
            // The result for a missing parent is unknown if the client has resent the request.
            let lacks_parent = |outcome: Outcome| {
                outcome.get_refusal().is_some_and(|it| it.reason == RefusalReason::PaymentNotFound)
            };
            let mut is_finished = true;
            // That refusal is not stored, so a batch of them above a simulated
            // `max_log_queue_bytes` would block the log and be rejected on every attempt.
            for batch in operations.chunks(8) {
                let results = self.run_call(client, Call::Submit(batch.to_vec())).results.values();
                is_finished &= results.filter_map(SubmitResult::get_outcome).all(lacks_parent);
            }
            if is_finished {
                return;
            }
        }
    }

    /// Records the time of the newest cut of some node, and returns its block.
    pub(crate) fn record_block_time(&mut self) -> Option<BlockNumber> {
        let mut nodes = self.machines.values().filter_map(Machine::get_node);
        let (block, timestamp_micros) = nodes.find_map(|node| node.find_last_block_time())?;
        self.history.events.push(HistoryEvent::BlockTime { block, timestamp_micros });
        Some(block)
    }

    /// Requires that holds expire within `max_delay` while `run` runs on a healthy cluster.
    pub(crate) fn bound_expiry_delay(&mut self, max_delay: Duration, run: impl FnOnce(&mut Self)) {
        self.wait_until_healthy();
        let first_block = self.decide_unused_id();
        run(self);
        let last_block = self.record_block_time().expect("a healthy cluster has a cut");
        let max_delay_micros = max_delay.as_micros() as u64;
        let bound = HistoryEvent::ExpiryBound { first_block, last_block, max_delay_micros };
        self.history.events.push(bound);
    }

    fn check_actors(&self, audit_events: &[HistoryEvent]) {
        let mut submitters = BTreeMap::<_, BTreeSet<_>>::new();
        for record in &self.history.calls {
            let Call::Submit(operations) = &record.call else { continue };
            for operation in operations {
                let principal = self.clients[record.client].principal.clone();
                submitters.entry(operation.id).or_default().insert(principal);
            }
        }
        for event in audit_events {
            if let HistoryEvent::Lookup { stored: Some(stored), .. } = event {
                check_actor(stored, &submitters, &self.config);
            }
        }
    }

    /// Heals all faults, requires an outcome for every operation, audits all replicas, and checks
    /// the history against the promises.
    pub fn verify_run(&mut self) -> RunReport {
        self.heal_faults();
        self.wait_until_healthy();
        self.wait_until_archive_is_repaired();
        self.wait_for_all_calls();
        let mut operations = self.history.list_undecided_operations();
        for operation in operations.iter_mut().step_by(3) {
            operation.body = Body::Cancel;
        }
        if !operations.is_empty() {
            let client = self.add_client(ClientOptions::default());
            self.decide_operations(client, operations);
        }
        self.decide_unknown_settlements();
        let ids = self.history.list_possible_ids();
        let audit_events = audit_replicas(self, &ids);
        self.check_actors(&audit_events);
        for activation in &self.config.rules {
            let own_block =
                self.config.origin.map_or(BlockNumber(0), |origin| origin.base_block + 1);
            let first_block = activation.first_block.max(own_block);
            self.history.rules_blocks.entry(activation.version.0).or_insert(first_block);
        }
        let activations = (self.history.rules_blocks.clone().into_iter())
            .map(|(version, first_block)| HistoryEvent::RulesActivation { version, first_block });
        if self.config.rules.len() > 1 {
            self.environment.probes.record_hit(Probe::RulesUpgrade);
        }
        let config = self.get_config().clone();
        if config.min_block_intervals.len() > 1 {
            self.environment.probes.record_hit(Probe::IntervalChange);
        }
        self.history.cap_windows.extend(config.list_interval_activations().into_iter().map(|it| {
            let IntervalActivation { first_block, min_block_interval } = it;
            (
                first_block,
                HistoryEvent::create_cap_windows(
                    first_block,
                    min_block_interval,
                    config.block_interval,
                ),
            )
        }));
        self.history.events.extend(self.history.cap_windows.values().cloned());
        self.history.events.push(HistoryEvent::OpenHoldLimit {
            first_block: self.config.origin.map_or(BlockNumber(0), |origin| origin.base_block),
            shard_count: self.config.get_shard_count(),
            max_count: self.config.get_max_open_hold_count(),
        });
        let report =
            check_history(self.history.events.drain(..).chain(audit_events).chain(activations));
        assert!(report.is_ok(), "the history breaks a promise: {}", report.violations[0]);
        assert!(
            report.unresolved_count == 0 && report.scan_count > 0,
            "the check is incomplete:\n{report}"
        );
        for status in self.machines.values().filter_map(Machine::get_status) {
            self.environment.probes.add_node_counters(&status.counters);
        }
        RunReport {
            trace_hash: self.environment.get_trace_hash(),
            probes: self.environment.probes.clone(),
            limit_usage_percent: 0,
        }
    }
}
