//! Spreads one token's batches of multi-leg payments over several blocks.
//!
//! One such batch can be several blocks' work for a small cluster. Admission regulates a steady
//! load, but grants a burst after idle blocks, which then delays every caller. See `journal/gateway.md`.

use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::time::Duration;

use mergeledger_client::{Client, SubmitResult};
use mergeledger_types::OperationTable;
use tokio::time::{Instant, sleep_until};

use crate::limits::EXTRA_LEGS_PER_CORE_SECOND;

const SLICE_LEG_COUNT: usize = 8192;
/// An idle token submits this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_millis(100);

pub(crate) struct BatchPacer {
    legs_per_second: f64,
    /// When the rate will have covered all submitted legs.
    drain_time: Mutex<Instant>,
    /// Batches of several slices run in arrival order, so that they do not all finish last.
    large_batch_lock: tokio::sync::Mutex<()>,
}

impl BatchPacer {
    /// Without `node_core_count`, the cluster's size is unknown, and nothing waits.
    pub fn new(node_core_count: Option<NonZeroUsize>) -> Self {
        let core_count = node_core_count.unwrap_or(NonZeroUsize::MAX);
        Self {
            legs_per_second: EXTRA_LEGS_PER_CORE_SECOND * core_count.get() as f64,
            drain_time: Mutex::new(Instant::now()),
            large_batch_lock: tokio::sync::Mutex::new(()),
        }
    }

    pub async fn submit_batch(
        &self,
        client: &Client,
        operations: OperationTable,
    ) -> Vec<SubmitResult> {
        let mut results = vec![SubmitResult::Unknown; operations.len()];
        let mut streams = Vec::new();
        self.pace_slices(operations, |offset, slice| {
            streams.push((offset, client.submit_streaming(slice)))
        })
        .await;
        for (offset, mut stream) in streams {
            while let Some(chunk) = stream.next_results().await {
                chunk
                    .into_iter()
                    .for_each(|(index, result)| results[offset + index as usize] = result);
            }
        }
        results
    }

    /// Passes each slice of `operations`, with its offset, to `submit_slice` when the rate allows it.
    async fn pace_slices(
        &self,
        operations: OperationTable,
        mut submit_slice: impl FnMut(usize, OperationTable),
    ) {
        if count_extra_legs(&operations) <= SLICE_LEG_COUNT {
            self.wait_for_rate(&operations).await;
            return submit_slice(0, operations);
        }
        let _guard = self.large_batch_lock.lock().await;
        let mut slice = OperationTable::default();
        for index in 0..operations.len() {
            slice.push_from(&operations, index);
            if count_extra_legs(&slice) >= SLICE_LEG_COUNT || index + 1 == operations.len() {
                self.wait_for_rate(&slice).await;
                submit_slice(index + 1 - slice.len(), std::mem::take(&mut slice));
            }
        }
    }

    async fn wait_for_rate(&self, slice: &OperationTable) {
        let leg_count = count_extra_legs(slice);
        if leg_count == 0 {
            return;
        }
        let now = Instant::now();
        let backlog = {
            let mut drain_time = self.drain_time.lock().expect("no holder of the lock panics");
            *drain_time = now.max(*drain_time)
                + Duration::from_secs_f64(leg_count as f64 / self.legs_per_second);
            *drain_time - now
        };
        if let Some(delay) = backlog.checked_sub(BURST_DURATION) {
            sleep_until(now + delay).await;
        }
    }
}

/// A payment's first leg is free: the limit on a batch's operations already bounds those.
fn count_extra_legs(operations: &OperationTable) -> usize {
    operations.get_max_leg_count() - operations.len()
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use mergeledger_types::{AccountId, AssetId, Body, Leg, Operation, PaymentId};

    use super::*;

    fn create_transfers(operation_count: u128, leg_count: usize) -> OperationTable {
        let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 1, asset: AssetId(1) };
        let body = Body::create_transfer(vec![leg; leg_count]);
        (0..operation_count).map(|id| Operation { id: PaymentId(id), body: body.clone() }).collect()
    }

    #[tokio::test]
    async fn slices_keep_their_order_and_never_exceed_the_rate() {
        let (start_time, pacer, mut submitted_count) =
            (Instant::now(), BatchPacer::new(NonZeroUsize::new(1)), 0);
        let check_slice = |offset, slice: OperationTable| {
            assert_eq!(offset, submitted_count);
            submitted_count += slice.len();
            assert!(
                slice.get_rows().iter().map(|row| row.id.0 as usize).eq(offset..submitted_count)
            );
            let max_leg_count =
                (start_time.elapsed() + BURST_DURATION).as_secs_f64() * EXTRA_LEGS_PER_CORE_SECOND;
            assert!((15 * submitted_count) as f64 <= max_leg_count);
        };
        pacer.pace_slices(create_transfers(6001, 16), check_slice).await;
        assert_eq!(submitted_count, 6001);
    }

    #[tokio::test]
    async fn single_leg_payments_do_not_wait_behind_a_large_batch() {
        let pacer = BatchPacer::new(NonZeroUsize::new(1));
        let mut large_batch = Box::pin(pacer.pace_slices(create_transfers(60_000, 16), |_, _| {}));
        assert!((&mut large_batch).now_or_never().is_none());
        let mut lengths = Vec::new();
        pacer
            .pace_slices(create_transfers(100_000, 1), |_, slice| lengths.push(slice.len()))
            .now_or_never();
        assert_eq!(lengths, [100_000]);
    }
}
