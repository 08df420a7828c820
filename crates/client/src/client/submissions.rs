//! The calls that submit operations.

use std::collections::BTreeMap;

use mergeledger_types::{ActorId, Operation, OperationTable, PaymentId, RefusalReason};
use tokio::sync::OwnedSemaphorePermit;

use super::access::map_operations;
use super::reserved_ids::ReservedRepeats;
use crate::driver::Waiter;
use crate::result_channel::{ResultReceiver, create_result_channel};
use crate::{BatchResult, Client, ClientError, Rejection, SubmitResult};

/// The results of one submission, in the order of their arrival.
pub struct ResultStream {
    receiver: ResultReceiver,
    unknown_cause: Option<ClientError>,
    legacy_ids: BTreeMap<u32, PaymentId>,
    /// Their results follow all others, and replace those of `receiver`.
    reserved_repeats: Option<Box<ReservedRepeats>>,
}

impl ResultStream {
    async fn collect_results(mut self, operation_count: usize) -> BatchResult {
        let mut results = vec![SubmitResult::Unknown; operation_count];
        while let Some(chunk) = self.next_results().await {
            for (index, result) in chunk {
                results[index as usize] = result;
            }
        }
        BatchResult { results, unknown_cause: self.unknown_cause, legacy_ids: self.legacy_ids }
    }

    /// Returns some results, each with its operation's index, or `None` once every operation has
    /// had exactly one. Cancel safe.
    pub async fn next_results(&mut self) -> Option<Vec<(u32, SubmitResult)>> {
        let Some((mut results, unknown_cause, legacy_ids)) = self.receiver.receive_chunk().await
        else {
            let (results, error) = Box::pin(self.reserved_repeats.as_ref()?.find_results()).await;
            (self.unknown_cause, self.reserved_repeats) =
                (error.or(self.unknown_cause.take()), None);
            return Some(results);
        };
        if let Some(repeats) = &self.reserved_repeats {
            results.retain(|entry| !repeats.contains_index(entry.0));
        }
        self.unknown_cause = unknown_cause.map(|cause| *cause).or(self.unknown_cause.take());
        self.legacy_ids.extend(legacy_ids);
        Some(results)
    }

    /// Like [`BatchResult::find_legacy_id`], for the results so far.
    pub fn find_legacy_id(&self, index: u32) -> Option<PaymentId> {
        self.legacy_ids.get(&index).copied()
    }

    /// Like [`BatchResult::get_unknown_cause`], for the results so far.
    pub fn get_unknown_cause(&self) -> Option<&ClientError> {
        self.unknown_cause.as_ref()
    }
}

/// Returns `None` unless `result` depends on the time or the credential of its attempt.
fn find_unknown_cause_after_resend(result: &SubmitResult) -> Option<ClientError> {
    if let SubmitResult::Forbidden(denial) = *result {
        return Some(Rejection::Forbidden(denial).into());
    }
    match result.get_outcome()?.get_refusal()?.reason {
        RefusalReason::PaymentNotFound => Some(ClientError::ParentNotFoundAfterRetry),
        _ => None,
    }
}

impl Client {
    pub async fn submit(&self, operation: Operation) -> SubmitResult {
        self.submit_batch(OperationTable::from_iter([operation])).await.get_result(0)
    }

    /// Submits operations, which are unordered and succeed or fail one by one. At
    /// [`crate::ClientOptions::max_pending_count`] it first waits for capacity, for up to the timeout.
    pub async fn submit_batch(&self, operations: OperationTable) -> BatchResult {
        let operation_count = operations.len();
        let permit = self.capacity.acquire_permit(operation_count, self.handle.timeout).await;
        self.start_submission(operations, permit).collect_results(operation_count).await
    }

    /// Like [`Self::submit_batch`], for operations that have their ledger-wide IDs, keys and parents.
    /// Only this lets a client with a namespace settle an operation of the namespace `global`.
    pub async fn submit_ledger_batch(&self, operations: OperationTable) -> BatchResult {
        let operation_count = operations.len();
        let permit = self.capacity.acquire_permit(operation_count, self.handle.timeout).await;
        self.start_ledger_submission(operations, permit).collect_results(operation_count).await
    }

    /// Submits again those of `operations` whose entry in `results` is `Unknown`, and replaces these
    /// entries. Returns how many are still `Unknown`. A result that may not apply to an earlier
    /// attempt, such as a missing parent, leaves its entry `Unknown`.
    ///
    /// # Panics
    ///
    /// If `operations` and `results` differ in length.
    pub async fn resend_unknown(
        &self,
        operations: &OperationTable,
        results: &mut BatchResult,
    ) -> usize {
        assert_eq!(operations.len(), results.len(), "results must be those of operations");
        let is_unknown = |result: &SubmitResult| *result == SubmitResult::Unknown;
        let mut unknown_operations = operations.clone();
        unknown_operations.retain_indices(|index| is_unknown(&results.results[index]));
        let mut new_results = self.submit_batch(unknown_operations).await;
        for result in &mut new_results.results {
            if let Some(cause) = find_unknown_cause_after_resend(result) {
                *result = SubmitResult::Unknown;
                new_results.unknown_cause.get_or_insert(cause);
            }
        }
        let unknown_results = (0..).zip(&mut results.results).filter(|entry| is_unknown(entry.1));
        for (new_index, (index, result)) in unknown_results.enumerate() {
            *result = new_results.get_result(new_index);
            results.legacy_ids.extend(new_results.find_legacy_id(new_index).map(|id| (index, id)));
        }
        results.unknown_cause = new_results.unknown_cause;
        results.iter_results().filter(is_unknown).count()
    }

    /// Submits at the call, and yields results as they arrive. It never waits: at
    /// [`crate::ClientOptions::max_pending_count`], nothing is sent and every result is `Unknown`.
    pub fn submit_streaming(&self, operations: OperationTable) -> ResultStream {
        let permit = self.capacity.try_acquire_permit(operations.len());
        self.start_submission(operations, permit)
    }

    fn start_submission(
        &self,
        operations: OperationTable,
        permit: Result<OwnedSemaphorePermit, ClientError>,
    ) -> ResultStream {
        if self.scope.namespace.is_global() {
            return self.start_ledger_submission(operations, permit);
        }
        let operations = map_operations(&self.scope.namespace, &operations);
        let ids = (0..).zip(operations.get_rows().iter().map(|row| row.id));
        let legacy_ids = ids.filter(|(_, id)| id.is_settlement()).collect();
        ResultStream { legacy_ids, ..self.start_ledger_submission(operations, permit) }
    }

    fn start_ledger_submission(
        &self,
        mut operations: OperationTable,
        permit: Result<OwnedSemaphorePermit, ClientError>,
    ) -> ResultStream {
        // A table from the feed has the actors of its first submission.
        if operations.may_have_actors() {
            operations = operations.iter_operations().collect();
        }
        if self.actor != ActorId::NONE {
            operations.set_actors(0, std::iter::repeat_n(self.actor, operations.len()));
        }
        let (sender, receiver) = create_result_channel();
        match permit {
            Ok(permit) => {
                let driver = self.handle.drivers.select_submission_driver(operations.len());
                let waiter = Waiter::Results { sender, pending_count: operations.len() };
                driver.start_call(waiter, Some(permit), |core, now| {
                    let call = core.submit_for_caller(now, self.caller, &self.scope, &operations);
                    // `close_caller` may have passed this driver since `permit` was acquired.
                    if self.capacity.is_closed() {
                        core.cancel_submissions(now, self.caller);
                    }
                    call
                })
            }
            Err(error) => {
                let results =
                    (0..operations.len() as u32).map(|index| (index, SubmitResult::Unknown));
                let cause = (!operations.is_empty()).then_some(error);
                sender.send_results(results.collect(), cause, Vec::new());
            }
        }
        let reserved_repeats = ReservedRepeats::find_repeats(self, &operations);
        ResultStream {
            receiver,
            unknown_cause: None,
            legacy_ids: BTreeMap::new(),
            reserved_repeats,
        }
    }
}
