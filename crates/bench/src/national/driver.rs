//! Sends each generator's requests when they are due, and returns the outcomes to it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, try_join_all};
use futures_util::stream::{BoxStream, FuturesUnordered, SelectAll};
use futures_util::{FutureExt, StreamExt, stream};
use mergeledger_client::{Consistency, SubmitResult};
use mergeledger_national::{Attempt, Generator, Plan, Read, Request, Write, WriteKind};
use mergeledger_types::{
    AccountId, BlockNumber, OperationTable, Outcome, PaymentId, RefusalReason,
};
use tokio::time::MissedTickBehavior;

use super::convert_to_micros;
use super::operations::{convert_key, convert_outcome, convert_write};
use crate::BenchError;
use crate::cpu_usage::measure_thread;
use crate::driver::{StepResult, TICK_INTERVAL};
use crate::measurements::RequestKind;
use crate::session::{Session, convert_result, select_operations};
use crate::worker::Worker;

/// A caller with more writes in flight than it sends in this time drops further ones as unsent.
const MAX_BACKLOG_SECONDS: f64 = 10.0;
/// Reads above this many outstanding calls per caller count as failed.
const MAX_PENDING_READ_COUNT: usize = 1024;
/// Lets results through during a backlog.
const MAX_REQUEST_COUNT_PER_TICK: usize = 1 << 14;

/// One client, and the generator whose requests it sends.
pub struct Caller {
    pub(super) session: Session,
    pub(super) generator: Generator,
    plan: Plan,
    result: StepResult,
    /// The end of the warm-up.
    measurement_start: Duration,
    pending_write_count: usize,
}

/// The writes of one tick, each with its scheduled time.
#[derive(Default)]
struct Batch {
    writes: Vec<(Duration, Write)>,
    operations: OperationTable,
}

enum BatchEvent {
    Results(Vec<(u32, SubmitResult)>),
    /// The outcomes of resent writes, whose first result was unknown.
    Resolutions(Vec<(usize, Outcome)>),
}

type BatchEvents = BoxStream<'static, (Arc<Batch>, Result<BatchEvent, BenchError>)>;

/// The reads of one kind and tick.
struct ReadBatch<T> {
    keys: Vec<T>,
    scheduled_times: Vec<Duration>,
}

struct ReadResult {
    kind: RequestKind,
    scheduled_times: Vec<Duration>,
    /// The inner error is a violation.
    result: Option<Result<(), String>>,
}

#[derive(Default)]
struct PendingRequests {
    batches: SelectAll<BatchEvents>,
    reads: FuturesUnordered<BoxFuture<'static, ReadResult>>,
}

/// Returns once every write has an outcome.
pub async fn drive_callers(
    callers: Vec<Caller>,
    start_time: Instant,
    warmup: Duration,
) -> Result<StepResult, BenchError> {
    let drive = |caller| Caller { measurement_start: warmup, ..caller }.send_traffic(start_time);
    let tasks = callers.into_iter().map(|caller| tokio::spawn(drive(caller)));
    let (results, cpu_usage) = measure_thread(try_join_all(tasks)).await;
    let mut merged = StepResult::default();
    for result in results.expect("a caller neither panics nor is aborted") {
        merged.merge_from(result?);
    }
    merged.measurements.cpu_usage = cpu_usage;
    Ok(merged)
}

impl<T> ReadBatch<T> {
    const EMPTY: Self = Self { keys: Vec::new(), scheduled_times: Vec::new() };

    fn push_read(&mut self, scheduled_time: Duration, key: T) {
        self.keys.push(key);
        self.scheduled_times.push(scheduled_time);
    }
}

impl Caller {
    pub(super) fn create_all(worker: &Worker, plan: Plan) -> impl Iterator<Item = Self> {
        worker.clients.indices.clone().zip(&worker.callers).map(move |(index, caller)| {
            let crate::caller::Caller::Native(client) = caller else {
                unreachable!("the arguments rule out national over HTTP")
            };
            Self {
                session: Session { client: client.clone(), history: None },
                generator: Generator::new(plan, index),
                plan,
                result: StepResult::default(),
                measurement_start: Duration::ZERO,
                pending_write_count: 0,
            }
        })
    }

    async fn send_traffic(mut self, start_time: Instant) -> Result<StepResult, BenchError> {
        let previous_send_count = self.session.client.get_statistics().sent_operation_count;
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut pending, mut is_sending) = (PendingRequests::default(), true);
        loop {
            tokio::select! {
                _ = ticks.tick(), if is_sending => {
                    let now = start_time.elapsed();
                    is_sending = self.send_due_requests(now, &mut pending) || now < self.plan.duration;
                }
                Some((batch, event)) = pending.batches.next() => {
                    self.record_batch_event(start_time.elapsed(), batch, event?, &mut pending)?;
                }
                Some(read) = pending.reads.next() => self.record_reads(start_time.elapsed(), read),
                else => break,
            }
        }
        let measurements = &mut self.result.measurements;
        measurements.close_commit_gap(convert_to_micros(self.plan.duration));
        measurements.send_count =
            self.session.client.get_statistics().sent_operation_count - previous_send_count;
        Ok(self.result)
    }

    /// Returns whether further requests may be due.
    fn send_due_requests(&mut self, now: Duration, pending: &mut PendingRequests) -> bool {
        let max_write_count = MAX_BACKLOG_SECONDS * self.plan.get_generator_rate();
        let (mut batch, mut balances) = (Batch::default(), ReadBatch::EMPTY);
        let (mut recent_lookups, mut other_lookups) = (ReadBatch::EMPTY, ReadBatch::EMPTY);
        let (mut request_count, mut min_block) = (0, 0);
        while request_count < MAX_REQUEST_COUNT_PER_TICK
            && let Some((time, request)) = self.generator.poll_request(now)
        {
            request_count += 1;
            match request {
                Request::Write(_) if self.pending_write_count as f64 > max_write_count => {
                    self.result.measurements.unsent_count += 1;
                }
                // It may repeat an unsent write, and would then be a payment of its own.
                Request::Write(Write { attempt: Attempt::Repeat, .. })
                    if self.result.measurements.unsent_count > 0 => {}
                Request::Write(write) => {
                    self.count_submission(time, &write);
                    batch.operations.push_operation(convert_write(&write));
                    batch.writes.push((time, write));
                }
                Request::Read(Read::Balance { account, min_block: block }) => {
                    min_block = min_block.max(block.unwrap_or(0));
                    balances.push_read(time, AccountId(account.0));
                }
                Request::Read(Read::Lookup { key, is_recent }) => {
                    let lookups = if is_recent { &mut recent_lookups } else { &mut other_lookups };
                    lookups.push_read(time, convert_key(key));
                }
            }
        }
        self.submit_batch(batch, pending);
        let (client, min_block) = (self.session.client.clone(), BlockNumber(min_block));
        self.start_reads(RequestKind::BalanceRead, balances, pending, async move |ids| {
            let reads = client.read_accounts_independently(&ids, Consistency::AtLeast(min_block));
            let stale_block = reads.await.ok()?.iter().map(|read| read.block).min();
            Some(stale_block.filter(|&block| block < min_block).map_or(Ok(()), |block| {
                Err(format!("a read with the minimum block {min_block} returned block {block}"))
            }))
        });
        for (kind, lookups) in
            [(RequestKind::RecentLookup, recent_lookups), (RequestKind::OtherLookup, other_lookups)]
        {
            let client = self.session.client.clone();
            self.start_reads(kind, lookups, pending, async move |ids| {
                let records = client.find_payments(&ids, Consistency::Session).await.ok()?;
                let mut found_ids = ids
                    .iter()
                    .zip(records)
                    .filter_map(|(&id, record)| record.map(|record| (id, record.operation.id)));
                Some(found_ids.find(|ids| ids.0 != ids.1).map_or(Ok(()), |(id, found_id)| {
                    Err(format!("the lookup of {id} returned {found_id}"))
                }))
            });
        }
        request_count == MAX_REQUEST_COUNT_PER_TICK
    }

    fn count_submission(&mut self, scheduled_time: Duration, write: &Write) {
        let measurements = &mut self.result.measurements;
        self.pending_write_count += 1;
        measurements.operation_count += 1;
        if scheduled_time >= self.measurement_start {
            match write.attempt {
                Attempt::First => measurements.submitted_count += 1,
                Attempt::Repeat | Attempt::Conflict => measurements.duplicate_count += 1,
            }
        }
    }

    fn submit_batch(&self, batch: Batch, pending: &mut PendingRequests) {
        if batch.writes.is_empty() {
            return;
        }
        let results = self.session.client.submit_streaming(batch.operations.clone());
        let events = stream::unfold((Arc::new(batch), results), async |(batch, mut results)| {
            let event = BatchEvent::Results(results.next_results().await?);
            Some(((batch.clone(), Ok(event)), (batch, results)))
        });
        pending.batches.push(events.boxed());
    }

    fn start_reads<T, F: Future<Output = Option<Result<(), String>>> + Send + 'static>(
        &mut self,
        kind: RequestKind,
        ReadBatch { keys, scheduled_times }: ReadBatch<T>,
        pending: &mut PendingRequests,
        read: impl FnOnce(Vec<T>) -> F,
    ) {
        if pending.reads.len() >= MAX_PENDING_READ_COUNT {
            self.result.measurements.failed_read_count += keys.len() as u64;
        } else if !keys.is_empty() {
            let result = read(keys).map(move |result| ReadResult { kind, scheduled_times, result });
            pending.reads.push(result.boxed());
        }
    }

    fn record_reads(&mut self, now: Duration, read: ReadResult) {
        let StepResult { measurements, totals } = &mut self.result;
        let Some(result) = read.result else {
            measurements.failed_read_count += read.scheduled_times.len() as u64;
            return;
        };
        result.unwrap_or_else(|message| totals.violations.add_violation(message));
        for time in read.scheduled_times.into_iter().filter(|&time| time >= self.measurement_start)
        {
            let (time, now) = (convert_to_micros(time), convert_to_micros(now));
            measurements.record_reads(time, now, 1);
            measurements.record_request(read.kind, now - time, None);
        }
    }

    fn record_batch_event(
        &mut self,
        now: Duration,
        batch: Arc<Batch>,
        event: BatchEvent,
        pending: &mut PendingRequests,
    ) -> Result<(), BenchError> {
        let outcomes = match event {
            BatchEvent::Resolutions(outcomes) => outcomes,
            BatchEvent::Results(results) => {
                let (mut outcomes, mut unknown_indices) = (Vec::new(), Vec::new());
                for (index, result) in results {
                    let (index, outcome) = (index as usize, convert_result(&result)?);
                    self.measure_result(now, &batch.writes[index], outcome);
                    match outcome {
                        Some(outcome) => outcomes.push((index, outcome)),
                        None => unknown_indices.push(index),
                    }
                }
                self.resend_writes(batch.clone(), unknown_indices, pending);
                outcomes
            }
        };
        self.pending_write_count -= outcomes.len();
        for (index, outcome) in outcomes {
            let id = batch.operations.get_rows()[index].id;
            self.record_outcome(now, &batch.writes[index].1, id, outcome);
        }
        Ok(())
    }

    fn resend_writes(&self, batch: Arc<Batch>, indices: Vec<usize>, pending: &mut PendingRequests) {
        if indices.is_empty() {
            return;
        }
        let session = self.session.clone();
        let resolution = async move {
            let operations = select_operations(&batch.operations, &indices);
            let outcomes = session.decide_operations(&operations).await;
            let outcomes = outcomes.map(|outcomes| indices.into_iter().zip(outcomes).collect());
            (batch, outcomes.map(BatchEvent::Resolutions))
        };
        pending.batches.push(stream::once(resolution).boxed());
    }

    fn measure_result(
        &mut self,
        now: Duration,
        &(scheduled_time, ref write): &(Duration, Write),
        outcome: Option<Outcome>,
    ) {
        let is_measured = scheduled_time >= self.measurement_start;
        let (scheduled_time, now) = (convert_to_micros(scheduled_time), convert_to_micros(now));
        let (measurements, latency) = (&mut self.result.measurements, now - scheduled_time);
        if write.attempt == Attempt::First {
            measurements.record_results(
                0,
                now,
                is_measured,
                [(scheduled_time, outcome)].into_iter(),
            );
            if is_measured {
                let refusal = outcome.and_then(|outcome| outcome.get_refusal());
                measurements.record_request(write.kind.into(), latency, refusal);
            }
        } else {
            measurements.unknown_duplicate_count += u64::from(outcome.is_none());
            measurements.duplicate_latency.record_micros(latency, is_measured.into());
        }
    }

    pub(super) fn record_outcome(
        &mut self,
        now: Duration,
        write: &Write,
        id: PaymentId,
        outcome: Outcome,
    ) {
        let totals = &mut self.result.totals;
        let reason = outcome.get_refusal().map(|refusal| refusal.reason);
        if (write.attempt == Attempt::Conflict) != (reason == Some(RefusalReason::IdConflict)) {
            totals.violations.add_violation(format!("{write:?} returned {outcome:?}"));
        } else if !reason.is_some_and(|it| it == RefusalReason::IdConflict || it.leaves_id_unused())
        {
            match write.attempt {
                Attempt::First => totals.outcomes.add_outcome(id, outcome),
                Attempt::Repeat | Attempt::Conflict => totals.offer_sample(id, outcome),
            }
        }
        self.generator.record_outcome(now, write, &convert_outcome(write, id, outcome));
    }
}

impl From<WriteKind> for RequestKind {
    fn from(kind: WriteKind) -> Self {
        match kind {
            WriteKind::MerchantPayment => Self::MerchantPayment,
            WriteKind::Hold => Self::Hold,
            WriteKind::Capture => Self::Capture,
            WriteKind::Void => Self::Void,
            WriteKind::WalletToWallet => Self::WalletToWallet,
            WriteKind::TopUp => Self::TopUp,
            WriteKind::Withdrawal => Self::Withdrawal,
            WriteKind::Salary => Self::Salary,
            WriteKind::Refund => Self::Refund,
            WriteKind::Sweep => Self::Sweep,
            WriteKind::CreateAccount => Self::CreateAccount,
            WriteKind::ChangeLimits => Self::ChangeLimits,
        }
    }
}
