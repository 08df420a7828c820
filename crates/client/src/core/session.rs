//! Passes responses and failures to the calls that wait for them, and tracks what they reveal: the
//! newest block and the configuration.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::client::{
    ArchiveReadState, OperationResult, Rejection, Request, RequestId, Response,
};
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, Role, ShardCount, ShardId};

use super::dispatcher::Dispatcher;
use super::reads::Reads;
use super::router::is_config_routable;
use super::submissions::Submissions;
use super::task::{Freshness, Owner, Target, Task, TaskId, TaskKind, split_request_id};
use super::{ClientOutput, Reply};
use crate::ClientError;

/// The answering node may itself be behind, so a refresh can need several requests.
const CONFIG_REFRESH_INTERVAL: Duration = Duration::from_millis(100);

pub struct Session {
    pub submissions: Submissions,
    pub reads: Reads,
    timeout: Duration,
    newest_block: Option<BlockNumber>,
    replies: Vec<ClientOutput>,
    /// A node that has shown a newer configuration, or has answered `WrongNode`.
    config_source: Option<NodeId>,
    next_refresh_time: MonotonicTime,
}

impl Session {
    pub fn new(role: Role, shard_count: ShardCount, timeout: Duration) -> Self {
        Self {
            submissions: Submissions::new(role, shard_count),
            reads: Reads::new(shard_count),
            timeout,
            newest_block: None,
            replies: Vec::new(),
            config_source: None,
            next_refresh_time: MonotonicTime::default(),
        }
    }

    pub fn get_newest_block(&self) -> Option<BlockNumber> {
        self.newest_block
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let refresh_time = self.config_source.map(|_| self.next_refresh_time);
        let deadlines =
            [self.submissions.get_next_deadline(), self.reads.get_next_deadline(), refresh_time];
        deadlines.into_iter().flatten().min()
    }

    pub fn request_config(&mut self, source: NodeId) {
        self.config_source = Some(source);
    }

    pub fn start_internal_requests(
        &mut self,
        now: MonotonicTime,
        deadline: MonotonicTime,
        default_shard: ShardId,
        dispatcher: &mut Dispatcher,
    ) {
        if let Some(slots) = self.reads.start_barrier(now) {
            let (target, owner) = (Target::Shard(default_shard), Owner::Barrier(slots));
            dispatcher.add_task(Task {
                target,
                request: Request::GetCurrentBlock,
                deadline,
                owner,
            });
        }
        self.reads.start_block_waits(deadline).for_each(|task| dispatcher.add_task(task));
        if let Some(node) = self.config_source.take_if(|_| now >= self.next_refresh_time) {
            self.next_refresh_time = now + CONFIG_REFRESH_INTERVAL;
            let (target, owner) = (Target::Node(node), Owner::ConfigRefresh);
            let deadline = now + CONFIG_REFRESH_INTERVAL * 10;
            dispatcher.add_task(Task { target, request: Request::GetConfig, deadline, owner });
        }
    }

    pub fn handle_response(
        &mut self,
        now: MonotonicTime,
        dispatcher: &mut Dispatcher,
        node: NodeId,
        request_id: RequestId,
        response: Response,
    ) {
        let (id, attempt_number) = split_request_id(request_id);
        let Some(tracked) = dispatcher.get_task(id) else { return };
        let known_version = dispatcher.router.get_config().version;
        let is_stale = tracked.task.is_response_stale(&response, known_version);
        let response = if is_stale { Response::Rejected(Rejection::Unavailable) } else { response };
        let tracked = dispatcher.get_tracked_task(id);
        if matches!(response, Response::Rejected(_)) {
            tracked.rejected_attempt_number = tracked.rejected_attempt_number.max(attempt_number);
        }
        match response {
            // The rejection of an abandoned attempt says nothing about the current one.
            Response::Rejected(_) | Response::ArchiveRead { .. } | Response::Redirect(_)
                if attempt_number != tracked.attempt_count || tracked.get_attempt().is_none() => {}
            Response::Rejected(Rejection::Unavailable)
                if self.submissions.has_answered_contestant(&tracked.task) =>
            {
                self.submissions.retain_pending_operations(&mut tracked.task);
                let id = dispatcher.renumber_task(id);
                dispatcher.handle_rejection(now, id, Rejection::Unavailable);
            }
            Response::Rejected(rejection) => {
                if rejection == Rejection::WrongNode {
                    self.request_config(node);
                }
                // One unreadable ID causes this rejection too.
                let is_unavailable = rejection == Rejection::Unavailable;
                dispatcher.handle_rejection(now, id, rejection);
                if is_unavailable {
                    dispatcher.split_lookup(id);
                }
            }
            _ if !tracked.task.accepts_response(&response) => {
                dispatcher.fail_task(id, ClientError::UnexpectedResponse)
            }
            Response::Redirect(nodes) => dispatcher.redirect_task(now, id, &nodes),
            Response::LegacyIds(ids) => {
                if let Owner::Batch { origins, announced_ids, .. } = &mut tracked.task.owner {
                    for (index, id) in ids {
                        announced_ids.insert((attempt_number, origins[index as usize]), id);
                    }
                }
            }
            Response::Executed { .. } | Response::Resolved { .. } | Response::Replayed { .. } => {
                self.handle_outcomes(now, dispatcher, node, id, attempt_number, &response)
            }
            Response::ArchiveRead { state, indices }
                if !matches!(tracked.task.owner, Owner::Call(_, Freshness::LocalHistory)) =>
            {
                if !dispatcher.split_lookup(id) {
                    self.handle_archive_state(now, dispatcher, id, state, &indices)
                }
            }
            _ => {
                let task = dispatcher.finish_task(node, id);
                // Waiting for a slot would limit a bulk read to one window of keys per slot.
                let link = dispatcher.router.get_link(node);
                for kind in TaskKind::READS {
                    let reads = link.get_queue(kind);
                    link.is_urgent |= reads.in_flight_count == 0 && !reads.is_empty();
                }
                self.handle_answer(dispatcher, task.owner, response);
            }
        }
    }

    /// Delivers results and replies, and ends the calls whose deadline has passed.
    pub fn deliver_outputs(
        &mut self,
        now: MonotonicTime,
        dispatcher: &mut Dispatcher,
        outputs: &mut Vec<ClientOutput>,
    ) {
        self.end_calls(now, &ClientError::Timeout, dispatcher, outputs);
    }

    pub fn end_all_calls(&mut self, dispatcher: &mut Dispatcher, outputs: &mut Vec<ClientOutput>) {
        dispatcher.fail_all_tasks(&ClientError::Closed);
        self.end_calls(MonotonicTime(Duration::MAX), &ClientError::Closed, dispatcher, outputs);
    }

    fn end_calls(
        &mut self,
        expiry_time: MonotonicTime,
        expiry_error: &ClientError,
        dispatcher: &mut Dispatcher,
        outputs: &mut Vec<ClientOutput>,
    ) {
        for (task, error) in mem::take(&mut dispatcher.failures) {
            self.handle_failure(task.owner, error);
        }
        self.submissions.deliver_results(expiry_time, expiry_error, outputs);
        self.reads.deliver_replies(expiry_time, expiry_error, outputs);
        outputs.append(&mut self.replies);
    }

    fn handle_outcomes(
        &mut self,
        now: MonotonicTime,
        dispatcher: &mut Dispatcher,
        node: NodeId,
        id: TaskId,
        attempt_number: u16,
        response: &Response,
    ) {
        let tracked = dispatcher.get_tracked_task(id);
        // Outcomes can follow a rejection, but the node will not send the remaining ones.
        let is_rejected = attempt_number <= tracked.rejected_attempt_number;
        let history = tracked.history;
        let Owner::Batch { origins, missing_parents, announced_ids, .. } = &mut tracked.task.owner
        else {
            unreachable!("only a batch accepts outcomes");
        };
        self.submissions.record_legacy_ids(announced_ids, attempt_number);
        let (newest_block, may_be_pending) = match response {
            Response::Executed { block, exceptions } => {
                self.submissions.record_execution(
                    origins,
                    history,
                    *block,
                    exceptions,
                    missing_parents,
                );
                (Some(*block), exceptions.iter().any(|entry| entry.1 == OperationResult::Deferred))
            }
            Response::Resolved { outcomes } | Response::Replayed { outcomes } => {
                for &(index, outcome) in outcomes {
                    let is_replay = matches!(response, Response::Replayed { .. })
                        && history.is_earlier_submission(outcome.get_block());
                    let origin = origins[index as usize];
                    self.submissions.record_outcome(origin, outcome, is_replay, missing_parents);
                }
                (outcomes.iter().map(|entry| entry.1.get_block()).max(), true)
            }
            _ => unreachable!("the caller selects outcomes"),
        };
        let is_finished = !(may_be_pending
            && self.submissions.has_unanswered_operation(origins, missing_parents));
        if is_finished {
            self.submissions.record_missing_parents(missing_parents, history);
        }
        newest_block.inspect(|&block| self.record_block(dispatcher, block));
        if is_finished {
            dispatcher.finish_task(node, id);
        } else if !is_rejected {
            dispatcher.record_partial_answer(now, node, id, newest_block.unwrap_or_default());
            self.update_archive_wait(now, dispatcher, id);
        }
    }

    fn handle_archive_state(
        &mut self,
        now: MonotonicTime,
        dispatcher: &mut Dispatcher,
        id: TaskId,
        state: ArchiveReadState,
        indices: &[u32],
    ) {
        let tracked = dispatcher.get_tracked_task(id);
        match (&tracked.task.owner, state) {
            (Owner::Batch { origins, .. }, _) => {
                tracked.archive_states.resize(origins.len(), None);
                indices
                    .iter()
                    .for_each(|&index| tracked.archive_states[index as usize] = Some(state));
                self.update_archive_wait(now, dispatcher, id);
            }
            (_, ArchiveReadState::Failed) => dispatcher.postpone_task(now, id),
            (Owner::Read(_, origins), ArchiveReadState::Advanced) => {
                if tracked.archive_progress.record_step(tracked.attempt_count) {
                    tracked.task.deadline = now + self.timeout;
                    self.reads.extend_deadlines(origins, tracked.task.deadline);
                }
                dispatcher.wait_for_archive(id);
            }
            _ => dispatcher.wait_for_archive(id),
        }
    }

    /// Takes effect once every pending operation of the batch needs the archive.
    fn update_archive_wait(&mut self, now: MonotonicTime, dispatcher: &mut Dispatcher, id: TaskId) {
        let tracked = dispatcher.get_tracked_task(id);
        match self.submissions.find_archive_state(tracked) {
            Some(ArchiveReadState::Failed) => {
                self.submissions.retain_pending_operations(&mut tracked.task);
                tracked.history.remove_attempt();
                dispatcher.postpone_task(now, id);
            }
            Some(_) => dispatcher.wait_for_archive(id),
            None => {}
        }
    }

    fn handle_answer(&mut self, dispatcher: &mut Dispatcher, owner: Owner, response: Response) {
        match &response {
            Response::Answer { block, .. } => self.record_block(dispatcher, *block),
            Response::Config(config) => install_config(dispatcher, config),
            _ => {}
        }
        match (owner, response) {
            (Owner::Read(selector, origins), Response::Answer { block, answer }) => {
                self.reads.record_answer(selector, &origins, block, answer);
            }
            (Owner::Barrier(slots), Response::CurrentBlock(block)) => {
                self.reads
                    .finish_barrier(&slots, Ok(block.max(self.newest_block.unwrap_or(block))));
            }
            (Owner::BlockWait(block, slots), _) => self.reads.resume_calls(&slots, Ok(block)),
            (Owner::Call(call, _), response) => {
                self.replies
                    .push(ClientOutput::Reply { call, reply: Ok(Reply::Response(response)) });
            }
            _ => {}
        }
    }

    fn handle_failure(&mut self, owner: Owner, error: ClientError) {
        match (owner, error) {
            // An earlier attempt may have executed, so no rejection of a batch is a refusal.
            (Owner::Batch { origins, .. }, error) => {
                self.submissions.record_failure(&origins, &error)
            }
            (
                Owner::Read(selector, origins),
                ClientError::Rejected(Rejection::BlockTooOld { newest_block }),
            ) => {
                self.reads.restart_calls(selector, &origins, newest_block);
            }
            (Owner::Read(selector, origins), error) => {
                self.reads.fail_calls(selector, &origins, &error)
            }
            (Owner::Barrier(slots), error) => self.reads.finish_barrier(&slots, Err(error)),
            (Owner::BlockWait(_, slots), error) => self.reads.resume_calls(&slots, Err(error)),
            (Owner::Call(call, _), error) => {
                self.replies.push(ClientOutput::Reply { call, reply: Err(error) })
            }
            (Owner::ConfigRefresh, _) => {}
        }
    }

    fn record_block(&mut self, dispatcher: &mut Dispatcher, block: BlockNumber) {
        self.newest_block = self.newest_block.max(Some(block));
        dispatcher.progress.record_finished_block(block);
    }
}

pub fn install_config(dispatcher: &mut Dispatcher, config: &ClusterConfig) {
    let current = dispatcher.router.get_config();
    if config.version > current.version
        && config.shards.len() == current.shards.len()
        && is_config_routable(config)
    {
        dispatcher.router.set_config(Arc::new(config.clone()));
    }
}
