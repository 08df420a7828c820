//! Spreads one token's batches of multi-leg payments over several blocks.
//!
//! One such batch can be several blocks' work for a small cluster. Admission regulates a steady
//! load, but grants a burst after idle blocks, which then delays every caller. See `journal/gateway.md`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::time::Duration;

use mergeledger_client::{Client, SubmitResult};
use mergeledger_types::{OperationTable, PaymentId};
use tokio::time::{Instant, sleep_until};

use crate::alternating_lock::AlternatingLock;
use crate::limits::EXTRA_LEGS_PER_CORE_SECOND;

const SLICE_LEG_COUNT: usize = 8192;
/// An idle token submits this much of its rate at once.
const BURST_DURATION: Duration = Duration::from_millis(100);

pub(crate) struct BatchPacer {
    node_core_count: Option<NonZeroUsize>,
    /// When the rate will have covered all submitted legs.
    drain_time: Mutex<Instant>,
    /// Held by the one slice that waits for the rate.
    slice_lock: AlternatingLock,
    /// Batches of several slices run one at a time, so that they do not all finish last.
    large_batch_lock: AlternatingLock,
}

pub(crate) struct PacedResults {
    pub results: Vec<SubmitResult>,
    /// By index. See [`mergeledger_client::BatchResult::find_legacy_id`].
    pub legacy_ids: BTreeMap<usize, PaymentId>,
}

impl PacedResults {
    /// Every result is `Unknown`.
    pub fn new(operation_count: usize) -> Self {
        Self { results: vec![SubmitResult::Unknown; operation_count], legacy_ids: BTreeMap::new() }
    }
}

impl BatchPacer {
    /// `node_core_count` is `None` in a process without a node.
    pub fn new(node_core_count: Option<NonZeroUsize>) -> Self {
        let (slice_lock, large_batch_lock) = Default::default();
        Self {
            node_core_count,
            drain_time: Mutex::new(Instant::now()),
            slice_lock,
            large_batch_lock,
        }
    }

    /// Submits nothing if `cancellation` completes while the batch waits for its start.
    pub async fn submit_batch(
        &self,
        client: &Client,
        operations: OperationTable,
        cancellation: impl Future<Output = ()>,
    ) -> PacedResults {
        let mut results = PacedResults::new(operations.len());
        let mut streams = Vec::new();
        let config = client.get_cached_config();
        let rate = self.compute_leg_rate(config.nodes.len() / usize::from(config.row_count));
        self.pace_slices(operations, rate, cancellation, |offset, slice| {
            streams.push((offset, client.submit_streaming(slice)))
        })
        .await;
        for (offset, mut stream) in streams {
            while let Some(chunk) = stream.next_results().await {
                for (index, result) in chunk {
                    let position = offset + index as usize;
                    results.results[position] = result;
                    results
                        .legacy_ids
                        .extend(stream.find_legacy_id(index).map(|id| (position, id)));
                }
            }
        }
        results
    }

    /// Returns extra legs per second. Each row executes every leg, and has at least one core per node.
    fn compute_leg_rate(&self, row_node_count: usize) -> f64 {
        let core_count = self.node_core_count.map_or(row_node_count.max(1), NonZeroUsize::get);
        EXTRA_LEGS_PER_CORE_SECOND * core_count as f64
    }

    /// Passes each slice of `operations`, with its offset, to `submit_slice` when `rate` allows it.
    async fn pace_slices(
        &self,
        operations: OperationTable,
        rate: f64,
        cancellation: impl Future<Output = ()>,
        mut submit_slice: impl FnMut(usize, OperationTable),
    ) {
        match count_extra_legs(&operations) {
            0 => return submit_slice(0, operations),
            1..=SLICE_LEG_COUNT => {
                return tokio::select! {
                    biased;
                    () = self.wait_for_rate(&operations, rate) => submit_slice(0, operations),
                    () = cancellation => {}
                };
            }
            _ => {}
        }
        // A started batch runs to its end, because a resend would start at the first slice again.
        let _guard = tokio::select! {
            biased;
            guard = self.large_batch_lock.acquire_guard() => guard,
            () = cancellation => return,
        };
        let mut slice = OperationTable::default();
        for index in 0..operations.len() {
            slice.push_from(&operations, index);
            if count_extra_legs(&slice) >= SLICE_LEG_COUNT || index + 1 == operations.len() {
                self.wait_for_rate(&slice, rate).await;
                submit_slice(index + 1 - slice.len(), std::mem::take(&mut slice));
            }
        }
    }

    /// Cancel safe: `slice` counts against the rate only when this returns.
    async fn wait_for_rate(&self, slice: &OperationTable, rate: f64) {
        let lock_drain_time = || self.drain_time.lock().expect("no holder of the lock panics");
        let duration = Duration::from_secs_f64(count_extra_legs(slice) as f64 / rate);
        // A queue at `slice_lock` advances by only one slice per thread wake-up, so a slice that need
        // not wait stays out of it.
        {
            let (mut drain_time, now) = (lock_drain_time(), Instant::now());
            let next_drain_time = now.max(*drain_time) + duration;
            if next_drain_time - now <= BURST_DURATION {
                return *drain_time = next_drain_time;
            }
        }
        let _guard = self.slice_lock.acquire_guard().await;
        let now = Instant::now();
        let wait_time = now.max(*lock_drain_time()) + duration - now;
        if let Some(delay) = wait_time.checked_sub(BURST_DURATION) {
            sleep_until(now + delay).await;
        }
        let mut drain_time = lock_drain_time();
        *drain_time = now.max(*drain_time) + duration;
    }
}

/// A payment's first leg is free: the limit on a batch's operations already bounds those.
fn count_extra_legs(operations: &OperationTable) -> usize {
    operations.get_max_leg_count() - operations.len()
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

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
        pacer
            .pace_slices(
                create_transfers(6001, 16),
                EXTRA_LEGS_PER_CORE_SECOND,
                pending(),
                check_slice,
            )
            .await;
        assert_eq!(submitted_count, 6001);
    }

    #[tokio::test]
    async fn single_leg_payments_do_not_wait_behind_a_large_batch() {
        let pacer = BatchPacer::new(NonZeroUsize::new(1));
        let mut large_batch = Box::pin(pacer.pace_slices(
            create_transfers(60_000, 16),
            EXTRA_LEGS_PER_CORE_SECOND,
            pending(),
            |_, _| {},
        ));
        assert!((&mut large_batch).now_or_never().is_none());
        let mut lengths = Vec::new();
        pacer
            .pace_slices(
                create_transfers(100_000, 1),
                EXTRA_LEGS_PER_CORE_SECOND,
                pending(),
                |_, slice| lengths.push(slice.len()),
            )
            .now_or_never();
        assert_eq!(lengths, [100_000]);
    }

    #[tokio::test]
    async fn slice_within_the_rate_does_not_queue_for_the_lock() {
        let (pacer, slice) = (BatchPacer::new(None), create_transfers(1, 2));
        let _guard = pacer.slice_lock.acquire_guard().await;
        assert!(pacer.wait_for_rate(&slice, EXTRA_LEGS_PER_CORE_SECOND).now_or_never().is_some());
        assert!(pacer.wait_for_rate(&slice, 1.0).now_or_never().is_none());
    }

    #[tokio::test]
    async fn cancelled_batches_submit_nothing_and_use_none_of_the_rate() {
        let (pacer, rate) = (BatchPacer::new(None), 1.0);
        let drain_time = *pacer.drain_time.lock().unwrap();
        let _running_batch = pacer.large_batch_lock.acquire_guard().await;
        for operation_count in [546, 6000] {
            let operations = create_transfers(operation_count, 16);
            let batch = pacer.pace_slices(operations, rate, ready(()), |_, _| panic!("submitted"));
            assert_eq!(batch.now_or_never(), Some(()));
            assert_eq!(*pacer.drain_time.lock().unwrap(), drain_time);
        }
    }

    #[test]
    fn separate_gateway_assumes_one_core_per_node_of_a_row() {
        assert_eq!(BatchPacer::new(None).compute_leg_rate(4), 1_000_000.0);
        assert_eq!(BatchPacer::new(NonZeroUsize::new(2)).compute_leg_rate(4), 500_000.0);
    }
}
