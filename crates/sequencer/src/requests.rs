//! What a node sends to the leader: its registration, reports, commands and current-block requests.
//!
//! Each is repeated on a timer until it is answered, and at once when the leader changes.

use std::collections::VecDeque;

use mergeledger_protocol::{config::AdminCommand, cut::ReplicaReport, flow::LoadReport};
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId};

use crate::SequencerOutput;
use crate::context::Context;
use crate::message::{Message, NodeReport, RequestId, VoterStatus};
use crate::router::Router;
use crate::state::{Registration, State};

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
}

impl Reporter {
    /// Returns whether the reports have changed.
    pub fn set_reports(&mut self, replicas: Vec<ReplicaReport>, load: LoadReport) -> bool {
        self.load = load;
        let has_changed = self.replicas != replicas;
        if has_changed {
            self.replicas = replicas;
            self.expire_timers();
        }
        has_changed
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
                max_rules_version: context.limits.max_rules_version,
                stalled_push_sequence: None,
            };
            router.send_report(context, report);
        }
    }
}

struct QueuedCommand {
    /// `None` if the command has already been answered.
    request: Option<u64>,
    command: AdminCommand,
    sequence: u64,
    /// Set by the first poll.
    start_time: Option<MonotonicTime>,
}

/// Submits one command at a time. Its result arrives in the feed, as part of the registration.
#[derive(Default)]
pub(crate) struct CommandQueue {
    queue: VecDeque<QueuedCommand>,
    last_sequence: u64,
    retry_timer: MonotonicTime,
}

impl CommandQueue {
    pub fn push_command(&mut self, request: u64, command: AdminCommand) {
        if self.queue.len() < MAX_QUEUE_LENGTH {
            self.last_sequence += 1;
            let (request, sequence) = (Some(request), self.last_sequence);
            self.queue.push_back(QueuedCommand { request, command, sequence, start_time: None });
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
    pub fn take_loss_declarations(&mut self) -> Vec<(u64, NodeId)> {
        let take_declaration = |queued: &mut QueuedCommand| match queued.command {
            AdminCommand::DeclareNodeLost(node) => Some((queued.request.take()?, node)),
            _ => None,
        };
        self.queue.iter_mut().filter_map(take_declaration).collect()
    }

    /// `registration` is this process's, once the node has received an update.
    pub fn poll(
        &mut self,
        context: &mut Context,
        leader: Option<NodeId>,
        registration: Option<&Registration>,
    ) {
        for queued in self.queue.iter_mut().rev().take_while(|queued| queued.start_time.is_none()) {
            queued.start_time = Some(context.now);
        }
        while let Some(queued) = self.queue.front() {
            let completed = registration.filter(|r| r.last_command_sequence == queued.sequence);
            let deadline = queued.start_time.map(|time| time + context.limits.request_timeout);
            if completed.is_none() && deadline > Some(context.now) {
                break;
            }
            if let (Some(registration), Some(request)) = (completed, queued.request) {
                let result = registration.last_command_result.clone();
                context.outputs.push(SequencerOutput::CommandResult { request, result });
            }
            self.queue.pop_front();
            self.expire_timer();
        }
        if let (Some(queued), Some(leader), Some(_)) = (self.queue.front(), leader, registration)
            && context.poll_timer(&mut self.retry_timer, context.limits.retry_interval)
        {
            let id = RequestId { boot_nonce: context.boot_nonce, sequence: queued.sequence };
            context.send_message(leader, Message::Command { id, command: queued.command.clone() });
        }
    }
}

struct SentRequest {
    request: u64,
    /// The first message that was sent after the request. Any later one answers it too.
    sequence: u64,
    start_time: MonotonicTime,
}

/// Batches current-block requests: those that arrive during a round trip share the next one.
#[derive(Default)]
pub(crate) struct CurrentBlockQueue {
    unsent: Vec<u64>,
    sent: VecDeque<SentRequest>,
    last_sequence: u64,
    retry_timer: MonotonicTime,
}

impl CurrentBlockQueue {
    pub fn push_request(&mut self, request: u64) {
        if self.unsent.len() + self.sent.len() < MAX_QUEUE_LENGTH {
            self.unsent.push(request);
        }
    }

    pub fn expire_timer(&mut self) {
        self.retry_timer = MonotonicTime::default();
    }

    pub fn get_oldest_request_time(&self) -> Option<MonotonicTime> {
        Some(self.sent.front()?.start_time)
    }

    pub fn handle_response(&mut self, context: &mut Context, id: RequestId, block: BlockNumber) {
        if id.boot_nonce != context.boot_nonce {
            return;
        }
        while let Some(sent) = self.sent.pop_front_if(|sent| sent.sequence <= id.sequence) {
            context.outputs.push(SequencerOutput::CurrentBlock { request: sent.request, block });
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
