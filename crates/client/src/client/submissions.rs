//! The calls that submit operations.

use mergeledger_types::{Operation, OperationTable};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::driver::{ResultChunk, Waiter};
use crate::{BatchResult, Client, ClientError, SubmitResult};

/// The results of one submission, in the order of their arrival.
pub struct ResultStream {
    receiver: mpsc::UnboundedReceiver<ResultChunk>,
    unknown_cause: Option<ClientError>,
}

impl ResultStream {
    /// Returns some results, each with its operation's index, or `None` once every operation has
    /// had exactly one. Cancel safe.
    pub async fn next_results(&mut self) -> Option<Vec<(u32, SubmitResult)>> {
        let (results, unknown_cause) = self.receiver.recv().await?;
        self.unknown_cause = unknown_cause.map(|cause| *cause).or(self.unknown_cause.take());
        Some(results)
    }

    /// Like [`BatchResult::get_unknown_cause`], for the results so far.
    pub fn get_unknown_cause(&self) -> Option<&ClientError> {
        self.unknown_cause.as_ref()
    }
}

impl Client {
    pub async fn submit(&self, operation: Operation) -> SubmitResult {
        self.submit_batch(OperationTable::from_iter([operation])).await.get_result(0)
    }

    /// Submits operations, which are unordered and succeed or fail one by one. At
    /// [`crate::ClientOptions::max_pending_count`] it first waits for capacity, for up to the timeout.
    pub async fn submit_batch(&self, operations: OperationTable) -> BatchResult {
        let mut results = vec![SubmitResult::Unknown; operations.len()];
        let permit = self.capacity.acquire_permit(operations.len(), self.handle.timeout).await;
        let mut stream = self.start_submission(operations, permit);
        while let Some(chunk) = stream.next_results().await {
            for (index, result) in chunk {
                results[index as usize] = result;
            }
        }
        BatchResult { results, unknown_cause: stream.unknown_cause }
    }

    /// Submits again those of `operations` whose entry in `results` is `Unknown`, and replaces these
    /// entries. Returns how many are still `Unknown`.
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
        let BatchResult { results: new_results, unknown_cause } =
            self.submit_batch(unknown_operations).await;
        results.unknown_cause = unknown_cause;
        let unknown_results = results.results.iter_mut().filter(|result| is_unknown(result));
        unknown_results.zip(new_results).for_each(|(result, new_result)| *result = new_result);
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
        let (sender, receiver) = mpsc::unbounded_channel();
        match permit {
            Ok(permit) => {
                let driver = self.handle.drivers.select_submission_driver(operations.len());
                let waiter = Waiter::Results { sender, pending_count: operations.len() };
                driver.start_call(waiter, Some(permit), |core, now| {
                    let call = core.submit_for_caller(now, self.caller, self.max_role, &operations);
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
                _ = sender
                    .send((results.collect(), (!operations.is_empty()).then(|| Box::new(error))));
            }
        }
        ResultStream { receiver, unknown_cause: None }
    }
}
