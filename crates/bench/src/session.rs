//! A client with the optional history, and requests that outlast faults of the cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mergeledger_checker::{HistoryEvent, HistoryWriter, SubmissionResult};
use mergeledger_client::{Client, ClientError, Consistency, Rejection, SubmitResult};
use mergeledger_types::{BlockNumber, OperationTable, Outcome, PaymentId, StoredOperation};

use crate::BenchError;

/// How long a request is repeated before the run fails.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(180);
pub const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Session {
    pub client: Client,
    pub history: Option<Arc<HistoryWriter>>,
}

impl Session {
    pub fn get_newest_block(&self) -> BlockNumber {
        self.client.get_newest_block().unwrap_or_default()
    }

    /// Does not evaluate `events` without a history.
    pub fn record_events(
        &self,
        events: impl IntoIterator<Item = HistoryEvent>,
    ) -> Result<(), BenchError> {
        Ok(self.history.as_ref().map_or(Ok(()), |history| history.write_events(events))?)
    }

    pub fn record_outcomes(
        &self,
        operations: &OperationTable,
        outcomes: impl IntoIterator<Item = Outcome>,
    ) -> Result<(), BenchError> {
        let results = outcomes.into_iter().map(SubmissionResult::Decided);
        let submissions = operations.iter_operations().zip(results);
        self.record_events(
            submissions.map(|(operation, result)| HistoryEvent::Submission { operation, result }),
        )
    }

    /// Submits `operations`, and resends those with an unknown result until each has an outcome.
    pub async fn decide_operations(
        &self,
        operations: &OperationTable,
    ) -> Result<Vec<Outcome>, BenchError> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let mut outcomes = vec![None; operations.len()];
        let mut pending_indices: Vec<_> = (0..operations.len()).collect();
        while !pending_indices.is_empty() {
            if Instant::now() > deadline {
                return Err(BenchError::Unresolved { operation_count: pending_indices.len() });
            }
            let results =
                self.client.submit_batch(select_operations(operations, &pending_indices)).await;
            if let Some(error) = results.get_unknown_cause().filter(|it| is_ledger_end(it)) {
                return Err(error.clone().into());
            }
            for (&index, result) in pending_indices.iter().zip(results.iter_results()) {
                outcomes[index] = convert_result(&result)?;
            }
            pending_indices.retain(|&index| outcomes[index].is_none());
            if !pending_indices.is_empty() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(outcomes.into_iter().flatten().collect())
    }

    pub async fn find_payments(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, BenchError> {
        retry_request(|| async { Ok(self.client.find_payments(ids, Consistency::Current).await?) })
            .await
    }
}

/// Returns `None` for an unknown result.
#[inline]
pub fn convert_result(result: &SubmitResult) -> Result<Option<Outcome>, BenchError> {
    match result {
        SubmitResult::Decided { outcome, .. } => Ok(Some(*outcome)),
        SubmitResult::Unknown => Ok(None),
        rejection => Err(BenchError::UnexpectedResult(format!(
            "{rejection:?}; the profile needs the admin role"
        ))),
    }
}

pub fn select_operations(operations: &OperationTable, indices: &[usize]) -> OperationTable {
    let mut selection = OperationTable::default();
    selection.reserve_rows(indices.len());
    indices.iter().for_each(|&index| selection.push_from(operations, index));
    selection
}

/// Repeats `request` after client errors, until `RETRY_TIMEOUT` or the end of the ledger.
pub async fn retry_request<T, F: Future<Output = Result<T, BenchError>>>(
    mut request: impl FnMut() -> F,
) -> Result<T, BenchError> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match request().await {
            Err(BenchError::Client(error))
                if !is_ledger_end(&error) && Instant::now() < deadline =>
            {
                tokio::time::sleep(RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

fn is_ledger_end(error: &ClientError) -> bool {
    matches!(error, ClientError::Rejected(Rejection::Ended(_)))
}
