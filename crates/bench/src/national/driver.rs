//! Sends each generator's requests when they are due, and returns the outcomes to it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, try_join_all};
use futures_util::stream::{FuturesUnordered, SelectAll};
use futures_util::{FutureExt, StreamExt, stream};
use mergeledger_national::{Attempt, Generator, Key, Plan, Request, Write, WriteKind};
use mergeledger_types::{BlockNumber, Outcome, PaymentId, RefusalReason};
use tokio::task::unconstrained;
use tokio::time::MissedTickBehavior;

use super::convert_to_micros;
use super::http_caller::HttpCaller;
use super::operations::{convert_outcome, convert_write};
use super::outbox::{Batch, Outbox};
use super::transport::{ReadResult, Transport, WriteBatch, WriteEvent, WriteEvents};
use crate::BenchError;
use crate::cpu_usage::measure_thread;
use crate::driver::{StepResult, select_tick_interval};
use crate::measurements::RequestKind;
use crate::session::Session;

/// A caller with more writes in flight than it sends in this time drops further ones as unsent.
const MAX_BACKLOG_SECONDS: f64 = 10.0;
/// Reads above this many outstanding calls per client or HTTP caller count as failed.
const MAX_PENDING_READ_COUNT: usize = 1024;
/// Lets results through during a backlog.
const MAX_REQUEST_COUNT_PER_TICK: usize = 1 << 14;

/// One generator, and the client and HTTP callers that send its requests.
pub struct Caller {
    session: Session,
    pub(super) generator: Generator,
    outbox: Outbox,
    plan: Plan,
    result: StepResult,
    /// The end of the warm-up.
    measurement_start: Duration,
    pending_write_count: usize,
}

/// The scheduled time and the kind of each item of a read.
type ReadItems = Vec<(Duration, RequestKind)>;

#[derive(Default)]
struct PendingRequests {
    batches: SelectAll<WriteEvents>,
    reads: FuturesUnordered<BoxFuture<'static, (ReadItems, Result<ReadResult, BenchError>)>>,
}

/// Returns once every write has an outcome.
pub async fn drive_callers(
    callers: Vec<Caller>,
    start_time: Instant,
    warmup: Duration,
) -> Result<StepResult, BenchError> {
    let drive = |caller| Caller { measurement_start: warmup, ..caller }.send_traffic(start_time);
    // Each time that tokio's budget ran out, the task would poll all its ready requests in vain.
    let tasks = callers.into_iter().map(|caller| tokio::spawn(unconstrained(drive(caller))));
    let (results, cpu_usage) = measure_thread(try_join_all(tasks)).await;
    let mut merged = StepResult::default();
    for result in results.expect("a caller neither panics nor is aborted") {
        merged.merge_from(result?);
    }
    merged.measurements.cpu_usage = cpu_usage;
    Ok(merged)
}

impl Caller {
    pub(super) fn new(
        plan: Plan,
        generator_index: u64,
        session: Session,
        http_callers: Vec<HttpCaller>,
    ) -> Self {
        Self {
            outbox: Outbox::new(&plan, generator_index, session.client.clone(), http_callers),
            session,
            generator: Generator::new(plan, generator_index),
            plan,
            result: StepResult::default(),
            measurement_start: Duration::ZERO,
            pending_write_count: 0,
        }
    }

    async fn send_traffic(mut self, start_time: Instant) -> Result<StepResult, BenchError> {
        let previous_send_count = self.session.client.get_statistics().sent_operation_count;
        let tick_interval = select_tick_interval(&self.session.client);
        let mut ticks = tokio::time::interval(tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut pending, mut is_sending) = (PendingRequests::default(), true);
        loop {
            tokio::select! {
                _ = ticks.tick(), if is_sending => {
                    let now = start_time.elapsed();
                    let is_generating = self.queue_due_requests(now) || now < self.plan.duration;
                    self.result.measurements.failed_read_count += self.outbox.drop_old_reads(now);
                    self.send_due_batches(is_generating.then(|| now + tick_interval), &mut pending);
                    is_sending = is_generating || self.outbox.has_items();
                }
                Some((batch, event)) = pending.batches.next() => {
                    self.record_batch_event(start_time.elapsed(), batch, event?, &mut pending);
                }
                Some((items, result)) = pending.reads.next() => {
                    self.record_reads(start_time.elapsed(), items, result?);
                }
                else => break,
            }
        }
        let measurements = &mut self.result.measurements;
        measurements.close_commit_gap(convert_to_micros(self.plan.duration));
        measurements.send_count +=
            self.session.client.get_statistics().sent_operation_count - previous_send_count;
        Ok(self.result)
    }

    /// Returns whether further requests may be due.
    fn queue_due_requests(&mut self, now: Duration) -> bool {
        let max_write_count = MAX_BACKLOG_SECONDS * self.plan.get_generator_rate();
        let mut request_count = 0;
        while request_count < MAX_REQUEST_COUNT_PER_TICK
            && let Some((time, request)) = self.generator.poll_request(now)
        {
            request_count += 1;
            match &request {
                Request::Write(_) if self.pending_write_count as f64 > max_write_count => {
                    self.result.measurements.unsent_count += 1;
                    continue;
                }
                // It may repeat an unsent write, and would then be a payment of its own.
                Request::Write(Write { attempt: Attempt::Repeat, .. })
                    if self.result.measurements.unsent_count > 0 =>
                {
                    continue;
                }
                Request::Write(write) => self.count_submission(time, write),
                Request::Read(_) => {}
            }
            self.outbox.push_request(time, request);
        }
        request_count == MAX_REQUEST_COUNT_PER_TICK
    }

    fn send_due_batches(&mut self, next_time: Option<Duration>, pending: &mut PendingRequests) {
        for (transport, batch) in self.outbox.take_due_batches(next_time) {
            match (batch, &transport) {
                (Batch::Writes(writes), _) => {
                    // The Rust client counts its own.
                    if let Transport::Http(..) = transport {
                        self.result.measurements.send_count += writes.len() as u64;
                    }
                    pending.batches.push(transport.submit_writes(writes));
                }
                (Batch::Balances(reads), _) => {
                    let min_block = reads.iter().map(|(_, (_, block))| *block).max();
                    let (items, ids) = (reads.into_iter())
                        .map(|(time, (id, _))| ((time, RequestKind::BalanceRead), id))
                        .unzip();
                    let read = transport.read_balances(ids, BlockNumber(min_block.unwrap_or(0)));
                    self.start_read(items, read, pending);
                }
                (Batch::Lookups(lookups), Transport::Native(client)) => {
                    let (recent, other) = lookups.into_iter().partition(|(_, lookup)| lookup.1);
                    self.start_lookup(Transport::Native(client.clone()), recent, pending);
                    self.start_lookup(transport, other, pending);
                }
                (Batch::Lookups(lookups), Transport::Http(..)) => {
                    self.start_lookup(transport, lookups, pending);
                }
            }
        }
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

    fn start_lookup(
        &mut self,
        transport: Transport,
        lookups: Vec<(Duration, (Key, bool))>,
        pending: &mut PendingRequests,
    ) {
        let split_lookup = |(time, (key, is_recent))| {
            let kind = if is_recent { RequestKind::RecentLookup } else { RequestKind::OtherLookup };
            ((time, kind), key)
        };
        let (items, keys) = lookups.into_iter().map(split_lookup).unzip();
        self.start_read(items, transport.look_up_payments(keys), pending);
    }

    fn start_read(
        &mut self,
        items: ReadItems,
        read: impl Future<Output = Result<ReadResult, BenchError>> + Send + 'static,
        pending: &mut PendingRequests,
    ) {
        if pending.reads.len() >= MAX_PENDING_READ_COUNT * self.outbox.count_callers() {
            self.result.measurements.failed_read_count += items.len() as u64;
        } else if !items.is_empty() {
            pending.reads.push(read.map(|result| (items, result)).boxed());
        }
    }

    fn record_reads(&mut self, now: Duration, items: ReadItems, result: ReadResult) {
        let StepResult { measurements, totals } = &mut self.result;
        match result {
            ReadResult::Failed => return measurements.failed_read_count += items.len() as u64,
            ReadResult::Violation(message) => totals.violations.add_violation(message),
            ReadResult::Answered => {}
        }
        let now = convert_to_micros(now);
        for (time, kind) in items.into_iter().filter(|item| item.0 >= self.measurement_start) {
            let time = convert_to_micros(time);
            measurements.record_reads(time, now, 1);
            measurements.record_request(kind, now - time, None);
        }
    }

    fn record_batch_event(
        &mut self,
        now: Duration,
        batch: Arc<WriteBatch>,
        event: WriteEvent,
        pending: &mut PendingRequests,
    ) {
        let outcomes = match event {
            WriteEvent::Resolutions(outcomes) => outcomes,
            WriteEvent::Results(results) => {
                let (mut outcomes, mut unknown_indices) =
                    (Vec::with_capacity(results.len()), Vec::new());
                for (index, outcome) in results {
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
            self.record_outcome(now, &batch.writes[index].1, batch.ids[index], outcome);
        }
    }

    /// Uses the Rust client, whichever transport had the first attempt.
    fn resend_writes(
        &self,
        batch: Arc<WriteBatch>,
        indices: Vec<usize>,
        pending: &mut PendingRequests,
    ) {
        if indices.is_empty() {
            return;
        }
        let session = self.session.clone();
        let resolution = async move {
            let operations =
                indices.iter().map(|&index| convert_write(&batch.writes[index].1)).collect();
            let outcomes = session.decide_operations(&operations).await;
            let outcomes = outcomes.map(|outcomes| indices.into_iter().zip(outcomes).collect());
            (batch, outcomes.map(WriteEvent::Resolutions))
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
