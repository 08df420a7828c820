//! What a node sends to the leader: its registration, reports, commands and current-block requests.
//!
//! Each is repeated on a timer until it is answered, and at once when the leader changes.

use std::{collections::VecDeque, time::Duration};

use mergeledger_protocol::cut::{ReplicaReport, StreamId};
use mergeledger_protocol::{config::AdminCommand, flow::LoadReport};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, Principal};

use crate::SequencerOutput;
use crate::context::Context;
use crate::message::{CommandRequest, Message, NodeReport, RequestId, VoterStatus};
use crate::revocations::Revocations;
use crate::router::Router;
use crate::state::State;

/// Further requests are dropped without an answer, like those that time out.
const MAX_QUEUE_LENGTH: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Reporter {
    replicas: Vec<ReplicaReport>,
    load: LoadReport,
    voter: VoterStatus,
    sequence: u64,
    report_timer: MonotonicTime,
    registration_timer: MonotonicTime,
    /// A report whose certified position was new at this time. The cut of that position is proposed
    /// later, so it confirms the configuration as a barrier would.
    uncut_report: Option<(ReplicaReport, MonotonicTime)>,
}

impl Reporter {
    /// Returns whether the reports have changed.
    pub fn set_reports(
        &mut self,
        now: MonotonicTime,
        replicas: Vec<ReplicaReport>,
        load: LoadReport,
    ) -> bool {
        self.load = load;
        let has_changed = self.replicas != replicas;
        if has_changed {
            let has_advanced = |(old, new): &(&ReplicaReport, &ReplicaReport)| {
                (old.shard, old.epoch) == (new.shard, new.epoch)
                    && old.certified_position < new.certified_position
            };
            self.uncut_report = self.uncut_report.take().or_else(|| {
                let (_, report) = self.replicas.iter().zip(&replicas).find(has_advanced)?;
                Some((report.clone(), now))
            });
            self.replicas = replicas;
            self.expire_timers();
        }
        has_changed
    }

    /// Returns a time before which every committed entry is in `state`, if a cut has newly shown one.
    pub fn take_confirmation_time(&mut self, node: NodeId, state: &State) -> Option<MonotonicTime> {
        let get_epoch = |report: &ReplicaReport| state.config.get_placement(report.shard).epoch;
        self.uncut_report.take_if(|(report, _)| report.epoch != get_epoch(report));
        let (_, time) = self.uncut_report.take_if(|(report, _)| {
            let stream = StreamId { shard: report.shard, epoch: report.epoch, writer: node };
            state.get_stream_position(stream) >= report.certified_position
        })?;
        Some(time)
    }

    pub fn expire_timers(&mut self) {
        (self.report_timer, self.registration_timer) = Default::default();
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        state: &State,
        router: &Router,
        voter: VoterStatus,
    ) {
        let Some(leadership) = router.get_leadership() else { return };
        let (node, boot_nonce) = (context.node, context.boot_nonce);
        if state.find_registration(node, boot_nonce).is_none() {
            let retry_delay = context.limits.retry_interval + context.get_request_spread();
            if context.poll_timer(&mut self.registration_timer, retry_delay) {
                let previous_count = state.get_registration_count(node);
                context.send_message(
                    leadership.node,
                    Message::Register { boot_nonce, previous_count },
                );
            }
            return;
        }
        if std::mem::replace(&mut self.voter, voter) != voter {
            self.expire_timers();
        }
        if context.poll_timer(&mut self.report_timer, context.limits.keepalive_interval) {
            self.sequence += 1;
            let report = NodeReport {
                node,
                id: RequestId { boot_nonce, sequence: self.sequence },
                replicas: self.replicas.clone(),
                load: self.load,
                voter,
            };
            router.send_report(context, report);
        }
    }
}

struct QueuedCommand {
    /// `None` if the command has already been answered.
    request: Option<u64>,
    content: CommandRequest,
    /// The node checked the principal only against the feed, which may have been late.
    was_checked_by_feed: bool,
    sequence: u64,
    /// Set by the first poll.
    start_time: Option<MonotonicTime>,
}

/// Submits one command at a time. Its result arrives in the feed, as part of the registration.
#[derive(Default)]
pub(crate) struct CommandQueue {
    queue: VecDeque<QueuedCommand>,
    applied_commands: VecDeque<AppliedCommand>,
    last_sequence: u64,
    retry_timer: MonotonicTime,
}

/// Its answer waits for an update with the change, because a response announces the version of the
/// node's configuration. No update is delivered while the ledger awaits a head.
struct AppliedCommand {
    request: u64,
    config_version: u64,
    deadline: MonotonicTime,
}

impl CommandQueue {
    pub fn push_command(
        &mut self,
        request: u64,
        content: CommandRequest,
        was_checked_by_feed: bool,
    ) {
        if self.queue.len() < MAX_QUEUE_LENGTH {
            self.last_sequence += 1;
            let (request, sequence) = (Some(request), self.last_sequence);
            self.queue.push_back(QueuedCommand {
                request,
                content,
                was_checked_by_feed,
                sequence,
                start_time: None,
            });
        }
    }

    pub fn expire_timer(&mut self) {
        self.retry_timer = MonotonicTime::default();
    }

    pub fn get_oldest_request_time(&self) -> Option<MonotonicTime> {
        self.queue.front()?.start_time
    }

    /// Takes the unanswered `DeclareNodeLost` requests, for a caller that answers them without a
    /// leader. The commands stay queued, so that a leader that appears soon learns of them.
    pub fn take_loss_declarations(
        &mut self,
        has_probed_all_revocations: bool,
        is_unexpired: impl Fn(&Principal) -> bool,
    ) -> Vec<(u64, NodeId, Principal)> {
        let take_declaration = |queued: &mut QueuedCommand| {
            let AdminCommand::DeclareNodeLost(node) = queued.content.command else { return None };
            if (queued.was_checked_by_feed && !has_probed_all_revocations)
                || !is_unexpired(&queued.content.principal)
            {
                return None;
            }
            // The client may know only a node file, and will not renew the version.
            queued.content.base_version = None;
            Some((queued.request.take()?, node, queued.content.principal.clone()))
        };
        self.queue.iter_mut().filter_map(take_declaration).collect()
    }

    pub fn handle_outdated(&mut self, context: &mut Context, id: RequestId) {
        let is_addressed = |queued: &mut QueuedCommand| {
            id == RequestId { boot_nonce: context.boot_nonce, sequence: queued.sequence }
        };
        if let Some(queued) = self.queue.pop_front_if(is_addressed) {
            let output = queued.request.map(|request| SequencerOutput::CommandOutdated { request });
            context.outputs.extend(output);
            self.expire_timer();
        }
    }

    /// `state` is present once the node has received an update.
    pub fn poll(
        &mut self,
        context: &mut Context,
        leader: Option<NodeId>,
        state: Option<&State>,
        revocations: &Revocations,
    ) {
        let registration =
            state.and_then(|state| state.find_registration(context.node, context.boot_nonce));
        for queued in self.queue.iter_mut().rev().take_while(|queued| queued.start_time.is_none()) {
            queued.start_time = Some(context.now);
        }
        while let Some(queued) = self.queue.front() {
            let completed = registration.filter(|r| r.last_command_sequence == queued.sequence);
            let deadline = queued.start_time.map(|time| time + context.limits.request_timeout);
            let is_revoked = revocations.contains_principal(&queued.content.principal);
            if completed.is_none() && !is_revoked && deadline > Some(context.now) {
                break;
            }
            if let (Some(registration), Some(state), Some(request)) =
                (completed, state, queued.request)
            {
                let result = registration.last_command_result.clone();
                let ends_outage = matches!(
                    queued.content.command,
                    AdminCommand::DeclareNodeLost(_) | AdminCommand::DeclareArchiveGone
                );
                let has_ended = state.ownership.get_ledger_state().find_end().is_some();
                if result.is_err() || ends_outage || has_ended {
                    context.outputs.push(SequencerOutput::CommandResult { request, result });
                } else {
                    let (config_version, deadline) =
                        (state.config.version, context.now + context.limits.request_timeout);
                    self.applied_commands.push_back(AppliedCommand {
                        request,
                        config_version,
                        deadline,
                    });
                }
            } else if let Some(request) = queued.request.filter(|_| is_revoked) {
                context.outputs.push(SequencerOutput::CommandRevoked { request });
            }
            self.queue.pop_front();
            self.expire_timer();
        }
        if let (Some(queued), Some(leader), Some(_)) = (self.queue.front(), leader, registration)
            && context.poll_timer(&mut self.retry_timer, context.limits.retry_interval)
        {
            let id = RequestId { boot_nonce: context.boot_nonce, sequence: queued.sequence };
            context.send_message(leader, Message::CommandRequest(id, queued.content.clone()));
        }
    }

    /// `delivered_version` is the configuration version of the last update.
    pub fn finish_commands(&mut self, context: &mut Context, delivered_version: Option<u64>) {
        self.applied_commands.retain(|&AppliedCommand { request, config_version, deadline }| {
            let is_delivered = delivered_version >= Some(config_version);
            if is_delivered {
                context.outputs.push(SequencerOutput::CommandResult { request, result: Ok(()) });
            }
            !is_delivered && context.now < deadline
        });
    }
}

struct SentRequest {
    /// `None` if it only confirms the configuration.
    request: Option<u64>,
    /// The first message that was sent after the request. Any later one answers it too.
    sequence: u64,
    start_time: MonotonicTime,
}

/// It waits until the feed has brought the configuration that the leader had when it answered.
struct AnsweredRequest {
    sent: SentRequest,
    block: BlockNumber,
    config_version: u64,
}

/// Batches current-block requests: those that arrive during a round trip share the next one.
#[derive(Default)]
pub(crate) struct CurrentBlockQueue {
    unsent: Vec<Option<u64>>,
    sent: VecDeque<SentRequest>,
    answered: VecDeque<AnsweredRequest>,
    /// The start time of the newest request.
    last_start_time: Option<MonotonicTime>,
    /// The start time of the newest finished request, or a later time that a cut has confirmed.
    confirmation_time: Option<MonotonicTime>,
    last_sequence: u64,
    retry_timer: MonotonicTime,
}

impl CurrentBlockQueue {
    pub fn push_request(&mut self, request: u64) {
        if self.unsent.len() + self.sent.len() + self.answered.len() < MAX_QUEUE_LENGTH {
            self.unsent.push(Some(request));
        }
    }

    /// Adds a request unless one has started, or a confirmation dates from, within `max_age`. Returns whether it did.
    pub fn push_confirmation(&mut self, now: MonotonicTime, max_age: Duration) -> bool {
        let last_time = self.last_start_time.max(self.confirmation_time);
        let is_due = self.unsent.is_empty() && last_time.is_none_or(|time| now - time >= max_age);
        if is_due {
            self.unsent.push(None);
        }
        is_due
    }

    pub fn record_confirmation(&mut self, time: MonotonicTime) {
        self.confirmation_time = self.confirmation_time.max(Some(time));
    }

    pub fn get_confirmation_time(&self) -> Option<MonotonicTime> {
        self.confirmation_time
    }

    pub fn expire_timer(&mut self) {
        self.retry_timer = MonotonicTime::default();
    }

    pub fn get_oldest_request_time(&self) -> Option<MonotonicTime> {
        Some(self.sent.front()?.start_time)
    }

    pub fn handle_response(
        &mut self,
        context: &Context,
        id: RequestId,
        block: BlockNumber,
        config_version: u64,
    ) {
        if id.boot_nonce != context.boot_nonce {
            return;
        }
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.sequence <= id.sequence) {
            self.answered.push_back(AnsweredRequest { sent, block, config_version });
        }
    }

    /// `delivered_version` is the configuration version of the previous update.
    pub fn finish_requests(&mut self, context: &mut Context, delivered_version: Option<u64>) {
        let is_delivered =
            |answered: &mut AnsweredRequest| delivered_version >= Some(answered.config_version);
        let timeout = context.limits.request_timeout;
        loop {
            if let Some(AnsweredRequest { sent, block, .. }) =
                self.answered.pop_front_if(is_delivered)
            {
                self.record_confirmation(sent.start_time);
                let create_output = |request| SequencerOutput::CurrentBlock { request, block };
                context.outputs.extend(sent.request.map(create_output));
            } else if self
                .answered
                .pop_front_if(|it| it.sent.start_time + timeout <= context.now)
                .is_none()
            {
                return;
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context, leader: Option<NodeId>) {
        let timeout = context.limits.request_timeout;
        while self.sent.pop_front_if(|sent| sent.start_time + timeout <= context.now).is_some() {}
        if self.sent.is_empty() {
            if self.unsent.is_empty() {
                return;
            }
            self.expire_timer();
        }
        let retry_delay = context.limits.retry_interval + context.get_request_spread();
        if context.poll_timer(&mut self.retry_timer, retry_delay) {
            self.last_sequence += 1;
            let (sequence, start_time) = (self.last_sequence, context.now);
            if !self.unsent.is_empty() {
                self.last_start_time = Some(start_time);
            }
            self.sent.extend(self.unsent.drain(..).map(|request| SentRequest {
                request,
                sequence,
                start_time,
            }));
            let id = RequestId { boot_nonce: context.boot_nonce, sequence };
            context.broadcast_message(leader, &Message::FetchCurrentBlock(id));
        }
    }
}
