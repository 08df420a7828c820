//! Checks each client request and hands it to the role that answers it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::archive::{LedgerEnd, LedgerState};
use mergeledger_protocol::audit_log::MAX_AUDIT_PAGE_SIZE;
use mergeledger_protocol::backup::BackupStatus;
use mergeledger_protocol::batch::BatchSummary;
use mergeledger_protocol::client::{
    MAX_SETTLEMENT_READ_ID_COUNT, Rejection, Request, RequestFrame, Response,
};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::rules::{MAX_DEFERRAL_COUNT, RulesVersion};
use mergeledger_sequencer::{CommandRequest, Sequencer};
use mergeledger_types::{ActorId, LegacyAnswer, Principal, ShardId};

use crate::archive::Archiver;
use crate::authorization::{Authorizer, check_request, redact_config};
use crate::backup::Restore;
use crate::context::Context;
use crate::control::ControlRequests;
use crate::ingest::{
    BatchPart, Credits, LegacyRead, LegacySource, LoadMeter, Submission, Submitter,
};
use crate::outgoing::{ConnectionId, ReplyAddress};
use crate::replica::{PendingQuery, Replica};
use crate::replica_set::ReplicaSet;
use crate::revocation_gate::{ClientRequest, RevocationGate, can_reach_leader, renew_lease};
use crate::status::collect_status;
use crate::trace::TraceRing;

/// The most unmetered requests of one connection between two polls. These are `GetConfig`,
/// `GetStatus` and batches without a valid summary or actor: no queue or credit bounds them, and a
/// few bytes can cost a copy of the configuration.
const MAX_UNMETERED_REQUEST_COUNT: usize = 256;
/// A `GetTrace` counts as this many unmetered requests.
const TRACE_REQUEST_WEIGHT: usize = 64;
/// Larger than any batch of valid operations.
const MAX_BATCH_BYTES: usize = 16 << 20;

pub(crate) struct RequestHandler {
    pub credits: Credits,
    pub load_meter: LoadMeter,
    pub control: ControlRequests,
    pub gate: RevocationGate,
    pub authorizer: Authorizer,
    pub machine_id: Option<String>,
    /// Since the last poll.
    pub legacy_reads: Vec<LegacyRead>,
    /// Since the last poll.
    unmetered_request_counts: BTreeMap<ConnectionId, usize>,
    /// Of the queries that were answered without a task since the last poll.
    inline_cost_sum: usize,
    /// The size of the batches accepted since the last flush.
    pub unflushed_bytes: usize,
    /// A batch was accepted since the last flush that ends with a report.
    pub has_unreported_batches: bool,
}

/// The parts of the node that requests reach.
pub(crate) struct Roles<'a> {
    pub replicas: &'a mut ReplicaSet,
    pub sequencer: &'a mut Sequencer,
    pub restore: &'a mut Restore,
    pub exchange: &'a crate::exchange::Exchange,
    pub archiver: &'a Archiver,
    pub backup_status: Option<&'a BackupStatus>,
    pub trace: &'a TraceRing,
}

impl RequestHandler {
    pub fn new(credits: Credits) -> Self {
        Self {
            credits,
            load_meter: LoadMeter::default(),
            control: ControlRequests::default(),
            gate: RevocationGate::default(),
            authorizer: Authorizer::new(),
            machine_id: None,
            legacy_reads: Vec::new(),
            unmetered_request_counts: BTreeMap::new(),
            inline_cost_sum: 0,
            unflushed_bytes: 0,
            has_unreported_batches: false,
        }
    }

    pub fn reset_poll_limits(&mut self) {
        self.inline_cost_sum = 0;
        self.unmetered_request_counts.clear();
    }

    pub fn handle_frame(
        &mut self,
        connection: ConnectionId,
        principal: &Principal,
        frame: RequestFrame,
        roles: &mut Roles<'_>,
        context: &mut Context,
    ) {
        let is_batch = |request| find_batch_shard(request).is_some();
        if frame.requests.iter().any(|(_, request)| is_batch(request)) || frame.backlog_cost > 0 {
            self.credits.record_frame(context.now, connection, principal, frame.backlog_cost);
        }
        let submitter = self.find_submitter(principal, roles.sequencer, context);
        for (request_id, request) in frame.requests {
            let address = ReplyAddress { connection, request: request_id };
            let request =
                ClientRequest { address, request, arrival_time: context.now, was_held: false };
            let result = (submitter.as_ref().map_err(Rejection::clone))
                .and_then(|submitter| self.handle_request(submitter, request, roles, context));
            if let Err(rejection) = result {
                context.outgoing.send_rejection(address, rejection);
            }
        }
    }

    /// Checks each request that has waited for revocations like a new one.
    pub fn handle_held_requests(&mut self, roles: &mut Roles<'_>, context: &mut Context) {
        while let Some((principal, request)) = self.gate.release_request(roles.sequencer, context) {
            let address = request.address;
            if find_batch_shard(&request.request).is_some() {
                self.credits.renew_caller(context.now, address.connection, &principal);
            }
            let result = (self.find_submitter(&principal, roles.sequencer, context))
                .and_then(|submitter| self.handle_request(&submitter, request, roles, context));
            if let Err(rejection) = result {
                context.outgoing.send_rejection(address, rejection);
            }
        }
        // They count towards this poll, not towards the inputs of the next one.
        self.reset_poll_limits();
    }

    fn find_submitter(
        &mut self,
        principal: &Principal,
        sequencer: &Sequencer,
        context: &Context,
    ) -> Result<Arc<Submitter>, Rejection> {
        authenticate_principal(principal, sequencer, context)?;
        Ok(Arc::new(Submitter {
            principal: principal.clone(),
            scope: self.authorizer.find_scope(principal, sequencer, context)?,
            actor: self.authorizer.find_actor(principal, context),
            shard_count: context.feed.config.get_shard_count(),
        }))
    }

    fn handle_request(
        &mut self,
        submitter: &Arc<Submitter>,
        request: ClientRequest,
        roles: &mut Roles<'_>,
        context: &mut Context,
    ) -> Result<(), Rejection> {
        let Submitter { principal, scope, .. } = &**submitter;
        check_ledger_state(&request.request, roles.sequencer.get_ledger_state())?;
        let is_confirmed = self.gate.check_request(&request, roles.sequencer, context)?;
        // Only on arrival, as for a batch that waits in the intake. Under a slow sequencer, a node
        // serves intermittently, and a second check could fail every attempt.
        if let Some(shard) = find_batch_shard(&request.request).filter(|_| !request.was_held) {
            let replica = find_active_replica(roles.replicas, shard)?;
            let can_hold = !is_confirmed && replica.can_hold_batches(context);
            if !can_hold && !replica.is_serving(context) {
                return Err(Rejection::Unavailable);
            }
        }
        if !is_confirmed {
            return self.gate.hold_request(principal, request);
        }
        let ClientRequest { address, request, .. } = request;
        let unmetered_count = self.unmetered_request_counts.entry(address.connection).or_default();
        if *unmetered_count >= MAX_UNMETERED_REQUEST_COUNT {
            return Err(Rejection::Overloaded);
        }
        check_request(&request, scope).map_err(Rejection::Forbidden)?;
        match request {
            Request::Ping => context.outgoing.send_response(address, Response::Pong),
            Request::GetStatus => {
                *unmetered_count += 1;
                let mut status = collect_status(
                    (roles.replicas, &self.credits),
                    roles.sequencer,
                    roles.exchange,
                    roles.archiver,
                    roles.restore,
                    roles.backup_status,
                    context,
                );
                status.time_micros = self.authorizer.get_time(context);
                status.machine_id = self.machine_id.clone().filter(|_| scope.can_read_all());
                if !scope.can_read_all() {
                    (status.hottest_accounts, status.counters) = Default::default();
                }
                // The status must not wait for a quorum, so it omits what a read could not return.
                if !status.hottest_accounts.is_empty()
                    && !renew_lease(context.now, roles.sequencer, context)
                {
                    status.hottest_accounts.clear();
                }
                context.outgoing.send_response(address, Response::Status(Box::new(status)));
            }
            Request::GetTrace(first_block) => {
                *unmetered_count += TRACE_REQUEST_WEIGHT;
                let traces = roles.trace.list_traces(first_block);
                context.outgoing.send_response(address, Response::Trace(traces));
            }

            // The scope is then from a log that may lack the certificate's revocation.
            Request::PermitFounding | Request::Restore(_)
                if principal.find_role().is_none() && !context.feed.is_registered() =>
            {
                return Err(Rejection::Unavailable);
            }
            Request::PermitFounding => {
                roles.sequencer.set_founding_permit(Some(roles.restore.create_founding_permit()?));
                context.outgoing.send_response(address, Response::Administered);
            }
            Request::Restore(request) => {
                let progress = roles.restore.handle_request(request, roles.sequencer, context)?;
                context.outgoing.send_response(address, Response::Restore(progress));
            }
            Request::Administer(command) => {
                let content =
                    CommandRequest { command, principal: principal.clone(), base_version: None };
                self.submit_command(address, content, roles.sequencer, context)?;
            }
            Request::AdministerAt { command, base_version } => {
                let base_version = Some(base_version);
                let content =
                    CommandRequest { command, principal: principal.clone(), base_version };
                self.submit_command(address, content, roles.sequencer, context)?;
            }
            // The genesis configuration lets an operator reach a cluster that is still recovering.
            Request::GetConfig => {
                *unmetered_count += 1;
                let mut config = Box::new(redact_config(&context.feed.config, principal, scope));
                if !context.feed.is_registered() {
                    config
                        .certificates
                        .extend(roles.sequencer.find_scoped_admin(principal).cloned());
                }
                context.outgoing.send_response(address, Response::Config(config));
            }
            _ if !context.feed.is_registered() => return Err(Rejection::Unavailable),
            Request::GetAuditLog { min_version, .. }
                if context.feed.config.version < min_version =>
            {
                return Err(Rejection::Unavailable);
            }
            Request::GetAuditLog { first_index, .. } => {
                *unmetered_count += TRACE_REQUEST_WEIGHT;
                let events = context.feed.config.audit_log.events.iter().skip(first_index as usize);
                let page = events.take(MAX_AUDIT_PAGE_SIZE).cloned().collect();
                context.outgoing.send_response(address, Response::AuditLog(page));
            }
            Request::GetCurrentBlock if !can_reach_leader(roles.sequencer, context) => {
                return Err(Rejection::Unavailable);
            }
            Request::GetCurrentBlock => {
                roles
                    .sequencer
                    .request_current_block(self.control.register_request(address, context.now)?);
            }
            Request::Query { shard, block, query } => {
                let query = PendingQuery {
                    address,
                    selector: block,
                    query,
                    arrival_time: context.now,
                    lookup: None,
                    summary: None,
                    scope: (!scope.can_read_all()).then(|| Arc::clone(scope)),
                    // Each of many callers would send a further frame to another row.
                    can_redirect: !self.credits.frames.has_many_callers(),
                };
                let replica = find_active_replica(roles.replicas, shard)?;
                replica.handle_query(query, &mut self.inline_cost_sum, context)?;
            }
            Request::ReadLegacySettlements { payments, block } => {
                *unmetered_count += 1;
                if !(1..=MAX_SETTLEMENT_READ_ID_COUNT).contains(&payments.len()) {
                    return Err(Rejection::Invalid(format!(
                        "payments must have 1 to {MAX_SETTLEMENT_READ_ID_COUNT} IDs, got {}",
                        payments.len()
                    )));
                }
                // A read of a future block would hold the reader's permits until its timeout.
                if block > context.feed.last_block {
                    return Err(Rejection::Unavailable);
                }
                context.feed.config.check_min_block(block).map_err(Rejection::BlocksLost)?;
                let end_block = context.feed.config.find_legacy_end_block();
                let source = LegacySource::List { address, payments, scope: Arc::clone(scope) };
                self.legacy_reads.push(LegacyRead { block, end_block, source });
            }
            Request::Submit { shard, batch } => {
                self.accept_batch(address, submitter, shard, batch, roles.replicas, context)?;
            }
        }
        Ok(())
    }

    fn submit_command(
        &mut self,
        address: ReplyAddress,
        content: CommandRequest,
        sequencer: &mut Sequencer,
        context: &Context,
    ) -> Result<(), Rejection> {
        authorize_command(&content.command, &content.principal, sequencer, context)?;
        // Its client may have given up long ago. One that still waits sends it again.
        if self.gate.is_resuming(context.now) {
            return Err(Rejection::Unavailable);
        }
        sequencer.submit_command(self.control.register_request(address, context.now)?, content);
        Ok(())
    }

    fn accept_batch(
        &mut self,
        address: ReplyAddress,
        submitter: &Arc<Submitter>,
        shard: ShardId,
        bytes: Bytes,
        replicas: &mut ReplicaSet,
        context: &mut Context,
    ) -> Result<(), Rejection> {
        let (principal, replica) = (&submitter.principal, find_active_replica(replicas, shard)?);
        // That may have changed while the batch was held.
        if !replica.can_accept_batches(context) {
            return Err(Rejection::Unavailable);
        }
        if !self.credits.can_admit_batch(principal)
            || replica.get_intake().is_cold_queue_full(address.connection, context)
        {
            context.counters.overloaded_count += 1;
            return Err(Rejection::Overloaded);
        }
        let summary = self.summarize_batch(&bytes, submitter, context).inspect_err(|_| {
            *self.unmetered_request_counts.entry(address.connection).or_default() += 1;
        })?;
        // After an upgrade, a deferred settlement of the earlier release may still commit.
        let oldest_block = replica.get_verified_block().saturating_sub(MAX_DEFERRAL_COUNT.into());
        let submission = Submission {
            submitter: Arc::clone(submitter),
            shard,
            token: summary.actor,
            has_wallet_rules: context.feed.config.get_rules_version(oldest_block)
                >= RulesVersion::WALLET,
        };
        let cost = summary.compute_cost(bytes.len());
        self.credits.record_admission(address.connection, principal, cost);
        self.queue_batch(
            replica,
            BatchPart::from_batch(address, bytes, submission, cost, context.now),
        );
        Ok(())
    }

    /// The batch's ID check validates its operations.
    fn summarize_batch(
        &self,
        batch: &[u8],
        submitter: &Submitter,
        context: &Context,
    ) -> Result<BatchSummary, Rejection> {
        if batch.len() > MAX_BATCH_BYTES {
            return Err(Rejection::Invalid(format!("batch exceeds {MAX_BATCH_BYTES} bytes")));
        }
        let summary = BatchSummary::decode(batch)
            .map_err(|error| Rejection::Invalid(format!("batch: {error}")))?;
        if summary.actor != ActorId::NONE {
            self.authorizer.check_token(&submitter.scope, summary.actor, context)?;
        }
        Ok(summary)
    }

    pub fn handle_legacy_read(
        &mut self,
        read: LegacyRead,
        answer: Result<LegacyAnswer, Rejection>,
        roles: &mut Roles<'_>,
        context: &mut Context,
    ) {
        let Some(part) = read.apply_answer(answer, context) else { return };
        let shard = context.feed.config.get_shard_count().get_payment_shard(part.ids[0]);
        match find_active_replica(roles.replicas, shard) {
            Ok(replica) if replica.can_accept_batches(context) => self.queue_batch(replica, part),
            result => {
                let rejection = result.err().unwrap_or(Rejection::Unavailable);
                context.outgoing.send_rejection(part.address, rejection)
            }
        }
    }

    fn queue_batch(&mut self, replica: &mut Replica, part: BatchPart) {
        self.unflushed_bytes += part.bytes.len();
        self.has_unreported_batches = true;
        replica.queue_batch(part);
    }
}

pub(crate) fn authenticate_principal(
    principal: &Principal,
    sequencer: &Sequencer,
    context: &Context,
) -> Result<(), Rejection> {
    let config = &context.feed.config;
    match principal {
        // Until then, `config` is that of the node file, which may lack revocations.
        _ if !context.feed.is_registered() && sequencer.is_revoked(principal) => {
            Err(Rejection::Revoked)
        }
        Principal::Node(node) if config.find_node(*node).is_some() => Ok(()),
        // This node may have missed its addition.
        Principal::Node(_) if !sequencer.is_revoked(principal) => Err(Rejection::Unavailable),
        _ if config.is_certificate_revoked(principal) => Err(Rejection::Revoked),
        _ => Ok(()),
    }
}

/// Declaring a node lost or the archive gone ends a recovery, so it cannot wait for an update. The node's
/// configuration may then lack revocations, which the voters' logs supply.
fn authorize_command(
    command: &AdminCommand,
    principal: &Principal,
    sequencer: &Sequencer,
    context: &Context,
) -> Result<(), Rejection> {
    if sequencer.is_revoked(principal) {
        return Err(Rejection::Revoked);
    }
    let is_available = match command {
        AdminCommand::DeclareNodeLost(_) | AdminCommand::DeclareArchiveGone => {
            sequencer.knows_all_revocations()
        }
        _ => context.feed.is_registered(),
    };
    if is_available { Ok(()) } else { Err(Rejection::Unavailable) }
}

fn check_ledger_state(request: &Request, state: LedgerState) -> Result<(), Rejection> {
    let ends_recovery = matches!(
        request,
        Request::Administer(command) | Request::AdministerAt { command, .. }
            if matches!(command, AdminCommand::DeclareNodeLost(_) | AdminCommand::DeclareArchiveGone)
    );
    match state {
        _ if matches!(request, Request::Ping | Request::GetStatus | Request::GetConfig) => Ok(()),
        LedgerState::Ended(end) => Err(Rejection::Ended(end)),
        LedgerState::AwaitingHead if !ends_recovery => Err(Rejection::Unavailable),
        LedgerState::Sealing { block } if find_batch_shard(request).is_some() => {
            Err(Rejection::Ended(LedgerEnd::Sealed { block }))
        }
        LedgerState::Open | LedgerState::AwaitingHead | LedgerState::Sealing { .. } => Ok(()),
    }
}

/// Returns whether `frame` has queries, and beside them only probes.
pub(crate) fn is_query_frame(frame: &RequestFrame) -> bool {
    let mut requests = frame.requests.iter().filter(|(_, it)| *it != Request::Ping).peekable();
    requests.peek().is_some() && requests.all(|(_, it)| matches!(it, Request::Query { .. }))
}

fn find_batch_shard(request: &Request) -> Option<ShardId> {
    match request {
        Request::Submit { shard, .. } => Some(*shard),
        _ => None,
    }
}

fn find_active_replica(
    replicas: &mut ReplicaSet,
    shard: ShardId,
) -> Result<&mut Replica, Rejection> {
    replicas.find_replica(shard).filter(|replica| replica.is_active()).ok_or(Rejection::WrongNode)
}
