//! Submitted operations, from validation to their results.
//!
//! Operations of all calls are staged per shard and caller, and sealed into batches. Each operation gets
//! exactly one result, however many attempts answer for it.

use std::collections::BTreeSet;
use std::mem;

use mergeledger_protocol::batch::{MAX_BATCH_OPERATION_COUNT, decode_batches, encode_batches};
use mergeledger_protocol::client::{ArchiveReadState, OperationResult, Request};
use mergeledger_protocol::flow::compute_batch_cost;
use mergeledger_types::{
    Actions, BlockNumber, Denial, MonotonicTime, OperationRow, OperationTable, Outcome, PaymentId,
    RefusalReason, Role, Scope, ShardCount, ShardId,
};

use super::calls::{CallTable, Origin, Slot};
use super::task::{AnnouncedIds, AttemptHistory, MissingParents, Owner, Target, Task, TrackedTask};
use super::{CallId, CallerId, ClientOutput};
use crate::{ClientError, SubmitResult};

pub struct Submissions {
    /// Of the certificate's role.
    actions: Actions,
    shard_count: ShardCount,
    calls: CallTable<Call>,
    /// Indexed by shard. An empty stage is free for any caller.
    stages: Vec<Vec<Stage>>,
    /// Indexed by shard. Every poll reads this, which costs far fewer cache misses than `stages`.
    is_staged: Vec<bool>,
    /// Calls with results to deliver.
    ready_slots: Vec<Slot>,
}

struct Call {
    id: CallId,
    is_pending: Vec<bool>,
    pending_count: usize,
    results: Vec<(u32, SubmitResult)>,
    /// Of the last `Unknown` in `results`.
    unknown_cause: Option<ClientError>,
    legacy_ids: Vec<(u32, PaymentId)>,
}

/// The next batch of one shard and caller.
#[derive(Default)]
struct Stage {
    caller: CallerId,
    operations: OperationTable,
    origins: Vec<Origin>,
    /// Any other operation counts as one leg. Bounding legs bounds how far a batch overdraws a credit.
    leg_count: usize,
    /// The deadline of the newest call.
    deadline: MonotonicTime,
}

impl Submissions {
    pub fn new(role: Role, shard_count: ShardCount) -> Self {
        let stages = shard_count.iter_shards().map(|_| Vec::new()).collect();
        let is_staged = vec![false; shard_count.to_usize()];
        Self {
            actions: role.into(),
            shard_count,
            is_staged,
            calls: CallTable::default(),
            stages,
            ready_slots: Vec::new(),
        }
    }

    /// Stages the valid operations, and passes each batch that fills up to `send_batch`. Returns
    /// true if the call needs a poll before the next scheduled one.
    pub fn add_call(
        &mut self,
        (caller, scope): (CallerId, &Scope),
        id: CallId,
        deadline: MonotonicTime,
        operations: &OperationTable,
        mut send_batch: impl FnMut(Task),
    ) -> bool {
        let pending_count = operations.len();
        assert!(u32::try_from(pending_count).is_ok(), "a call has fewer than 2^32 operations");
        let call = Call {
            id,
            is_pending: vec![true; pending_count],
            pending_count,
            results: vec![],
            unknown_cause: None,
            legacy_ids: Vec::new(),
        };
        let slot = self.calls.insert_call(deadline, call);
        if operations.is_empty() {
            self.ready_slots.push(slot);
        }
        let mut has_new_stage = false;
        for (index, row) in operations.get_rows().iter().enumerate() {
            let origin = Origin { slot, index: index as u32 };
            if let Err(result) = check_operation(self.actions, scope, operations, row) {
                self.record_results(&[origin], || result.clone());
                continue;
            }
            let shard = self.shard_count.get_payment_shard(row.id);
            let stage = select_stage(&mut self.stages[shard.to_index()], caller);
            has_new_stage |= !mem::replace(&mut self.is_staged[shard.to_index()], true);
            stage.operations.push_from(operations, index);
            stage.origins.push(origin);
            stage.deadline = deadline;
            stage.leg_count += operations.get_body(row).get_legs().len().max(1);
            if stage.leg_count >= MAX_BATCH_OPERATION_COUNT {
                send_batch(stage.seal_batch(shard));
                has_new_stage = true;
            }
        }
        has_new_stage || !self.ready_slots.is_empty()
    }

    /// Stays true after a full batch was sealed, until the next flush.
    pub fn has_staged_operations(&self, shard: ShardId) -> bool {
        self.is_staged[shard.to_index()]
    }

    pub fn seal_batches(
        &mut self,
        shard: ShardId,
        held_callers: &[CallerId],
        mut send_batch: impl FnMut(Task),
    ) {
        self.is_staged[shard.to_index()] = false;
        for stage in
            self.stages[shard.to_index()].iter_mut().filter(|stage| !stage.origins.is_empty())
        {
            if held_callers.contains(&stage.caller) {
                self.is_staged[shard.to_index()] = true;
            } else {
                send_batch(stage.seal_batch(shard));
            }
        }
    }

    /// Seals the staged operations of `caller`, in all shards.
    pub fn seal_caller_batches(&mut self, caller: CallerId, mut send_batch: impl FnMut(Task)) {
        for (shard, stages) in self.shard_count.iter_shards().zip(&mut self.stages) {
            for stage in
                stages.iter_mut().filter(|it| it.caller == caller && !it.origins.is_empty())
            {
                send_batch(stage.seal_batch(shard));
            }
        }
    }

    /// `exceptions` must be sorted and within the batch.
    pub fn record_execution(
        &mut self,
        origins: &[Origin],
        history: AttemptHistory,
        block: BlockNumber,
        exceptions: &[(u32, OperationResult)],
        missing_parents: &mut MissingParents,
    ) {
        let outcome = Outcome::new(block, None);
        let create_commit = move || SubmitResult::Decided { outcome, is_replay: false };
        let mut run_start = 0;
        for &(index, exception) in exceptions {
            let index = index as usize;
            self.record_results(&origins[run_start..index], create_commit);
            run_start = index + 1;
            let (outcome, is_replay) = match exception {
                OperationResult::Refused(refusal) => (Outcome::Refused { block, refusal }, false),
                OperationResult::Replayed(outcome) => {
                    (outcome, history.is_earlier_submission(outcome.get_block()))
                }
                OperationResult::CommittedAmount(amount) => {
                    (Outcome::Committed { block, amount: Some(amount) }, false)
                }
                OperationResult::Deferred => continue,
            };
            self.record_outcome(origins[index], outcome, is_replay, missing_parents);
        }
        self.record_results(&origins[run_start..], create_commit);
    }

    /// Of the refusals that store nothing, only `PaymentNotFound` may not apply to another attempt. The
    /// batch can be resent until all of it is answered, so that one is only added to `missing_parents`.
    pub fn record_outcome(
        &mut self,
        origin: Origin,
        outcome: Outcome,
        is_replay: bool,
        missing_parents: &mut MissingParents,
    ) {
        if outcome.get_refusal().is_some_and(|it| it.reason == RefusalReason::PaymentNotFound) {
            missing_parents.insert(origin, outcome);
        } else {
            self.record_results(&[origin], || SubmitResult::Decided { outcome, is_replay });
        }
    }

    /// Precedes the outcomes of the attempt `attempt_number`, and gives its IDs to the operations that
    /// have no result yet. Any later attempt that delivers the outcome replaces such an ID with its own.
    pub fn record_legacy_ids(&mut self, announced_ids: &mut AnnouncedIds, attempt_number: u16) {
        announced_ids.retain(|&(number, origin), &mut id| {
            let call = self.calls.get_call(origin.slot);
            let Some(call) = call.filter(|call| call.is_pending[origin.index as usize]) else {
                return false;
            };
            call.legacy_ids.extend((number == attempt_number).then_some((origin.index, id)));
            true
        });
    }

    /// Follows the last answer for a batch.
    pub fn record_missing_parents(
        &mut self,
        missing_parents: &MissingParents,
        history: AttemptHistory,
    ) {
        for (&origin, &outcome) in missing_parents {
            if history.has_several_attempts() {
                self.record_failure(&[origin], &ClientError::ParentNotFoundAfterRetry);
            } else {
                let result = SubmitResult::Decided { outcome, is_replay: false };
                self.record_results(&[origin], || result.clone());
            }
        }
    }

    /// Returns whether an operation has neither a result nor an entry in `missing_parents`.
    pub fn has_unanswered_operation(
        &mut self,
        origins: &[Origin],
        missing_parents: &MissingParents,
    ) -> bool {
        origins.iter().any(|&origin| {
            self.has_pending_operation(&[origin]) && !missing_parents.contains_key(&origin)
        })
    }

    /// Gives a result to each operation that has none yet. Creating is cheaper than cloning.
    pub fn record_results(&mut self, origins: &[Origin], create_result: impl Fn() -> SubmitResult) {
        for run in origins.chunk_by(|left, right| left.slot == right.slot) {
            let Some(call) = self.calls.get_call(run[0].slot) else { continue };
            let previous_count = call.results.len();
            for origin in run {
                if mem::take(&mut call.is_pending[origin.index as usize]) {
                    call.results.push((origin.index, create_result()));
                }
            }
            call.pending_count -= call.results.len() - previous_count;
            if previous_count == 0 && !call.results.is_empty() {
                self.ready_slots.push(run[0].slot);
            }
        }
    }

    /// Gives the result `Unknown` to each operation that has none yet.
    pub fn record_failure(&mut self, origins: &[Origin], cause: &ClientError) {
        for run in origins.chunk_by(|left, right| left.slot == right.slot) {
            if self.has_pending_operation(run) {
                let call = self.calls.get_call(run[0].slot).expect("the call is pending");
                call.unknown_cause = Some(cause.clone());
            }
        }
        self.record_results(origins, || SubmitResult::Unknown);
    }

    fn has_pending_operation(&mut self, origins: &[Origin]) -> bool {
        origins.iter().any(|origin| {
            let call = self.calls.get_call(origin.slot);
            call.is_some_and(|call| call.is_pending[origin.index as usize])
        })
    }

    /// Returns `None` unless every pending operation has an archive state, and `Failed` only if all
    /// have failed.
    pub fn find_archive_state(&mut self, tracked: &TrackedTask) -> Option<ArchiveReadState> {
        let Owner::Batch { origins, missing_parents, .. } = &tracked.task.owner else {
            return None;
        };
        let mut batch_state = None;
        for (&origin, &state) in origins.iter().zip(&tracked.archive_states) {
            if self.has_unanswered_operation(&[origin], missing_parents)
                && (state? != ArchiveReadState::Failed || batch_state.is_none())
            {
                batch_state = state;
            }
        }
        batch_state
    }

    /// Returns whether a pending operation has the ID of one with a result. A block executes one request
    /// per settlement key, so each resend of the whole batch would execute the refused ones again.
    pub fn has_answered_contestant(&mut self, task: &Task) -> bool {
        let (Request::Submit { batch, .. }, Owner::Batch { origins, .. }) =
            (&task.request, &task.owner)
        else {
            return false;
        };
        let is_pending =
            Vec::from_iter(origins.iter().map(|&it| self.has_pending_operation(&[it])));
        if !is_pending.contains(&false) {
            return false;
        }
        let mut operations = OperationTable::default();
        decode_batches(batch, &mut operations).expect("the client encoded the batch");
        let mut ids = [BTreeSet::new(), BTreeSet::new()];
        for (row, is_pending) in operations.get_rows().iter().zip(is_pending) {
            ids[usize::from(is_pending)].extend(row.id.is_settlement().then_some(row.id));
        }
        !ids[0].is_disjoint(&ids[1])
    }

    /// Removes the operations that have a result from `task`, which must be a batch.
    pub fn retain_pending_operations(&mut self, task: &mut Task) {
        let (Request::Submit { shard, batch }, Owner::Batch { caller, origins, .. }) =
            (&task.request, &task.owner)
        else {
            panic!("the task is not a batch");
        };
        let mut operations = OperationTable::default();
        decode_batches(batch, &mut operations).expect("the client encoded the batch");
        let mut stage = Stage { caller: *caller, deadline: task.deadline, ..Stage::default() };
        for (index, &origin) in origins.iter().enumerate() {
            if self.has_pending_operation(&[origin]) {
                stage.operations.push_from(&operations, index);
                stage.origins.push(origin);
            }
        }
        *task = stage.seal_batch(*shard);
    }

    /// Delivers the recorded results, then ends the calls whose deadline is at most `expiry_time`.
    pub fn deliver_results(
        &mut self,
        expiry_time: MonotonicTime,
        expiry_error: &ClientError,
        outputs: &mut Vec<ClientOutput>,
    ) {
        for slot in self.ready_slots.drain(..) {
            let call = self.calls.get_call(slot).expect("a call is ready at most once");
            let (results, is_last) = (mem::take(&mut call.results), call.pending_count == 0);
            let (unknown_cause, legacy_ids) =
                (call.unknown_cause.take(), mem::take(&mut call.legacy_ids));
            outputs.push(ClientOutput::Results {
                call: call.id,
                results,
                unknown_cause,
                legacy_ids,
                is_last,
            });
            if is_last {
                self.calls.remove_call(slot);
            }
        }
        while let Some(call) = self.calls.remove_expired_call(expiry_time) {
            let pending = (0..).zip(call.is_pending).filter(|&(_, is_pending)| is_pending);
            let results = pending.map(|(index, _)| (index, SubmitResult::Unknown)).collect();
            let unknown_cause = Some(expiry_error.clone());
            outputs.push(ClientOutput::Results {
                call: call.id,
                results,
                unknown_cause,
                legacy_ids: Vec::new(),
                is_last: true,
            });
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.calls.get_next_deadline()
    }
}

impl Stage {
    fn seal_batch(&mut self, shard: ShardId) -> Task {
        let mut batch = Vec::new();
        encode_batches(&self.operations, &mut batch);
        let cost = compute_batch_cost(&self.operations, batch.len());
        let owner = Owner::Batch {
            caller: self.caller,
            origins: self.origins.clone(),
            cost,
            missing_parents: MissingParents::new(),
            announced_ids: AnnouncedIds::new(),
        };
        self.leg_count = 0;
        self.operations.clear();
        self.origins.clear();
        let request = Request::Submit { shard, batch: batch.into() };
        Task { target: Target::Shard(shard), request, deadline: self.deadline, owner }
    }
}

#[inline]
fn select_stage(stages: &mut Vec<Stage>, caller: CallerId) -> &mut Stage {
    let index = (stages.iter().position(|stage| stage.caller == caller))
        .or_else(|| stages.iter().position(|stage| stage.origins.is_empty()))
        .unwrap_or_else(|| {
            stages.reserve_exact(1);
            stages.push(Stage::default());
            stages.len() - 1
        });
    stages[index].caller = caller;
    &mut stages[index]
}

#[inline]
fn check_operation(
    actions: Actions,
    scope: &Scope,
    operations: &OperationTable,
    row: &OperationRow,
) -> Result<(), SubmitResult> {
    let body = operations.get_body(row);
    body.validate_operation(row.id).map_err(SubmitResult::Invalid)?;
    if let Some(action) = actions.find_missing_action(body.get_required_actions(row.id)) {
        return Err(SubmitResult::Forbidden(Denial::Action(action)));
    }
    scope.check_operation(row.id, body).map_err(SubmitResult::Forbidden)
}
