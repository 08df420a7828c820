//! Submits a batch with many legs in slices, each after the results of the previous one.
//!
//! Such a batch can be several blocks' work. Nodes see all tokens as one credential, so they would
//! let it lengthen every token's blocks. See `journal/http-2-server.md`.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use axum::http::StatusCode;
use futures_util::FutureExt;
use mergeledger_client::{Client, SubmitResult};
use mergeledger_types::{MAX_LEG_COUNT, OperationTable, PaymentId};
use tokio::time::sleep;

use crate::problem::Problem;
use crate::tasks::wait_until_abandoned;
use crate::token_cache::Caller;

/// Of the legs other than each payment's first.
const MAX_UNSLICED_LEG_COUNT: usize = 1 << 14;
const SLICE_LEG_COUNT: usize = 1 << 16;
/// With a queue as long as an attempt of the libraries, each batch would start as its caller leaves.
const SLICE_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(crate) struct BatchResults {
    pub results: Vec<SubmitResult>,
    /// By index. See [`mergeledger_client::BatchResult::find_legacy_id`].
    pub legacy_ids: BTreeMap<usize, PaymentId>,
}

/// The results so far, which the handler may read while the submission is pending.
pub(crate) struct BatchProgress(Mutex<BatchResults>);

impl BatchProgress {
    pub fn new(operation_count: usize) -> Self {
        let results = vec![SubmitResult::Unknown; operation_count];
        Self(Mutex::new(BatchResults { results, legacy_ids: BTreeMap::new() }))
    }

    pub fn lock_results(&self) -> MutexGuard<'_, BatchResults> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn has_known_result(&self, offset: usize) -> bool {
        self.lock_results().results[offset..].iter().any(|it| *it != SubmitResult::Unknown)
    }

    /// `offset` is the index of the first of `operations` in the batch.
    async fn submit_slice(&self, client: &Client, operations: OperationTable, offset: usize) {
        let mut stream = client.submit_streaming(operations);
        while let Some(chunk) = stream.next_results().await {
            let mut batch = self.lock_results();
            for (index, result) in chunk {
                let position = offset + index as usize;
                batch.results[position] = result;
                batch.legacy_ids.extend(stream.find_legacy_id(index).map(|id| (position, id)));
            }
        }
    }

    /// Ends once the caller has left, and the pending operations of `range` would fit an unsliced batch.
    /// It has no waker, so it must be polled after each poll of their submission.
    async fn wait_until_lock_is_unneeded(&self, range: Range<usize>) {
        wait_until_abandoned().await;
        poll_fn(|_| {
            let results = &self.lock_results().results[range.clone()];
            let pending_count = results.iter().filter(|it| **it == SubmitResult::Unknown).count();
            let is_small = pending_count * (MAX_LEG_COUNT - 1) <= MAX_UNSLICED_LEG_COUNT;
            if is_small { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Submits nothing after the timeout of a slice. Nor after its caller has left, because the
    /// caller's retry waits for the same lock.
    async fn submit_slices(
        &self,
        caller: &Caller,
        operations: OperationTable,
    ) -> Result<(), Problem> {
        let client = &caller.client;
        let guard = tokio::select! {
            biased;
            () = wait_until_abandoned() => None,
            guard = caller.slice_lock.lock() => Some(guard),
            () = sleep(SLICE_QUEUE_TIMEOUT) => {
                let detail = "this token's other batches with many legs are in progress; nothing was submitted";
                return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", detail));
            }
        };
        if guard.is_some() {
            let mut slice = OperationTable::default();
            for index in 0..operations.len() {
                slice.push_from(&operations, index);
                if count_extra_legs(&slice) >= SLICE_LEG_COUNT || index + 1 == operations.len() {
                    let offset = index + 1 - slice.len();
                    let mut submission =
                        pin!(self.submit_slice(client, std::mem::take(&mut slice), offset));
                    tokio::select! {
                        biased;
                        () = &mut submission => {}
                        () = self.wait_until_lock_is_unneeded(offset..index + 1) => {
                            drop(guard);
                            submission.await;
                            break;
                        }
                    }
                    if !self.has_known_result(offset)
                        || wait_until_abandoned().now_or_never().is_some()
                    {
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}

pub(crate) async fn submit_batch(
    caller: &Caller,
    operations: OperationTable,
    progress: &BatchProgress,
) -> Result<(), Problem> {
    if count_extra_legs(&operations) > MAX_UNSLICED_LEG_COUNT {
        Box::pin(progress.submit_slices(caller, operations)).await?;
    } else {
        progress.submit_slice(&caller.client, operations, 0).await;
    }
    Ok(())
}

fn count_extra_legs(operations: &OperationTable) -> usize {
    operations.get_max_leg_count() - operations.len()
}
