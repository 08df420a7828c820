//! One thread's share of a step: sends payments, refills, sweeps and reads when they are due.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mergeledger_client::Client;
use mergeledger_types::OperationTable;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::caller::Caller;
use crate::cpu_usage::measure_thread;
use crate::ids::IdGenerator;
use crate::measurements::Measurements;
use crate::outcome_totals::OutcomeTotals;
use crate::pacing::{MAX_BATCH_PAYMENT_COUNT, Pacer};
use crate::plan::StepPlan;
use crate::scenario::Scenario;
use crate::tracking::{Tracker, TrackerState};
use crate::traffic::TrafficGenerator;
use crate::worker::Worker;
use crate::{BenchError, Workload};

/// A payment is sent up to this long after its scheduled time, which counts as latency.
pub const TICK_INTERVAL: Duration = Duration::from_millis(4);
/// Lets reads and the end of the step through during a backlog.
const MAX_PAYMENT_COUNT_PER_TICK: u64 = 16 * MAX_BATCH_PAYMENT_COUNT;
const PAYMENTS_PER_READ: u64 = 20;
const READ_INTERVAL_MICROS: u64 = 100_000;
/// The limit of the HTTP API. A caller with this many due reads does not wait for the interval.
const MAX_READ_ACCOUNT_COUNT: u64 = 2500;
/// Reads above this many outstanding calls per caller count as failed.
const MAX_PENDING_READ_COUNT: usize = 128;
const SWEEP_INTERVAL_MICROS: u64 = 3_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StepResult {
    pub measurements: Measurements,
    pub totals: OutcomeTotals,
}

impl StepResult {
    pub fn merge_from(&mut self, other: Self) {
        self.measurements.merge_from(&other.measurements);
        self.totals.merge_from(other.totals);
    }
}

struct Driver {
    tracker: Arc<Tracker>,
    traffic: TrafficGenerator,
    batches: JoinSet<Result<(), BenchError>>,
    reads: JoinSet<Result<(), BenchError>>,
    /// One per caller.
    read_schedules: Vec<ReadSchedule>,
    batch_count: usize,
    next_refill_micros: u64,
    /// `None` unless this thread sweeps.
    next_sweep_micros: Option<u64>,
}

#[derive(Clone, Default)]
struct ReadSchedule {
    /// Payments sent that have not yet caused a read.
    unread_payment_count: u64,
    next_read_micros: u64,
}

/// With early cuts, [`TICK_INTERVAL`] would be much of the latency.
pub fn select_tick_interval(client: &mergeledger_client::Client) -> Duration {
    let interval = client.get_cached_config().find_early_cut_interval();
    interval.map_or(TICK_INTERVAL, |interval| TICK_INTERVAL.min(interval / 5))
}

/// Returns once every payment has an outcome.
pub async fn drive_step(
    worker: Arc<Worker>,
    plan: StepPlan,
    scenario: Arc<Scenario>,
    start_time: Instant,
) -> Result<StepResult, BenchError> {
    let mut pacer = Pacer::new(&plan, &worker.clients, worker.batch_size);
    pacer.min_block_interval = worker.session.client.get_cached_config().get_min_block_interval();
    let state = Mutex::new(TrackerState { pacer, result: StepResult::default() });
    let tracker = Arc::new(Tracker { worker, plan, scenario, start_time, state });
    let mut driver = Driver::new(tracker.clone());
    let previous_send_count = tracker.worker.count_sent_operations();
    tokio::time::sleep_until(start_time.into()).await;
    let (end_micros, cpu_usage) = measure_thread(driver.send_traffic()).await;
    let end_micros = end_micros?;
    for tasks in [driver.batches, driver.reads] {
        tasks.join_all().await.into_iter().collect::<Result<(), _>>()?;
    }
    // This batch has only the duplicates that became due after the last payment.
    tracker.clone().track_batch(0, OperationTable::default(), None).await?;
    let TrackerState { pacer, result } = &mut *tracker.lock_state();
    result.measurements.unsent_count = pacer.get_unsent_count();
    result.measurements.send_count = tracker.worker.count_sent_operations() - previous_send_count;
    result.measurements.cpu_usage = cpu_usage;
    if let [Caller::Http(pool)] = &tracker.worker.callers[..] {
        result.measurements.max_connection_wait_micros = Some(pool.take_max_wait_micros());
    }
    result.measurements.close_commit_gap(end_micros);
    Ok(std::mem::take(result))
}

fn create_id_generator(client: &Client, plan: &StepPlan) -> IdGenerator {
    let default_percent = if plan.workload.name == Workload::RandomIds { 100 } else { 0 };
    let config = client.get_cached_config();
    let shards = if plan.workload.skewed_ids { &config.shards[..] } else { &[] };
    let is_shard_preferred =
        shards.iter().map(|shard| shard.replicas == shards[0].replicas).collect();
    IdGenerator::new(plan.workload.random_id_percent.unwrap_or(default_percent), is_shard_preferred)
}

impl Driver {
    fn new(tracker: Arc<Tracker>) -> Self {
        let Tracker { worker, plan, scenario, .. } = &*tracker;
        let ids = create_id_generator(&worker.session.client, plan);
        let first_client = worker.clients.indices.start;
        let seed = plan.traffic_seed.wrapping_add(first_client);
        let has_sweeps = first_client == 0 && plan.workload.name == Workload::Checkout;
        Self {
            traffic: TrafficGenerator::new(plan, scenario.clone(), ids, seed),
            batches: JoinSet::new(),
            reads: JoinSet::new(),
            read_schedules: vec![ReadSchedule::default(); worker.callers.len()],
            batch_count: 0,
            next_refill_micros: 0,
            next_sweep_micros: has_sweeps.then_some(0),
            tracker,
        }
    }

    /// Returns the time at which sending ended.
    async fn send_traffic(&mut self) -> Result<u64, BenchError> {
        let tick_interval = select_tick_interval(&self.tracker.worker.session.client);
        let mut ticks = tokio::time::interval_at(self.tracker.start_time.into(), tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let tick_micros = self.tracker.get_elapsed_micros();
            if self.tracker.lock_state().pacer.is_finished(tick_micros) {
                return Ok(tick_micros);
            }
            self.send_due_payments(tick_micros).await;
            self.send_due_refills(tick_micros);
            self.send_due_sweep(tick_micros);
            while let Some(result) =
                self.batches.try_join_next().or_else(|| self.reads.try_join_next())
            {
                result.expect("a tracking task neither panics nor is aborted")?;
            }
        }
    }

    async fn send_due_payments(&mut self, tick_micros: u64) {
        let mut sent_count = 0;
        while sent_count < MAX_PAYMENT_COUNT_PER_TICK {
            let Some(schedule) = self.tracker.lock_state().pacer.take_batch(tick_micros) else {
                return;
            };
            let caller_index = self.batch_count % self.read_schedules.len();
            self.batch_count += 1;
            self.traffic.select_hot_set(schedule.get_send_micros(0));
            let operations = self.traffic.generate_payments(schedule.payment_count as usize);
            self.batches.spawn(self.tracker.clone().track_batch(
                caller_index,
                operations,
                Some(schedule),
            ));
            self.read_schedules[caller_index].unread_payment_count += schedule.payment_count;
            while let Some(read_count) = self.read_schedules[caller_index].take_reads(tick_micros) {
                self.send_read(caller_index, read_count, schedule.is_measured);
            }
            sent_count += schedule.payment_count;
            // A yield polls the sockets, which is too expensive after each small batch.
            if sent_count % MAX_BATCH_PAYMENT_COUNT < schedule.payment_count {
                tokio::task::yield_now().await;
            }
        }
    }

    fn send_due_refills(&mut self, now_micros: u64) {
        if now_micros >= self.next_refill_micros {
            self.next_refill_micros += self.tracker.plan.block_interval.as_micros() as u64;
            let refills = self.traffic.generate_refills();
            if !refills.is_empty() {
                self.batches.spawn(self.tracker.clone().track_batch(0, refills, None));
            }
        }
    }

    fn send_due_sweep(&mut self, now_micros: u64) {
        if self.next_sweep_micros.is_some_and(|due_micros| now_micros >= due_micros) {
            self.next_sweep_micros = Some(now_micros + SWEEP_INTERVAL_MICROS);
            self.batches.spawn(self.tracker.clone().track_sweep());
        }
    }

    fn send_read(&mut self, caller_index: usize, read_count: u64, is_measured: bool) {
        if self.tracker.plan.workload.name == Workload::Payroll {
            return;
        }
        if self.reads.len() < MAX_PENDING_READ_COUNT * self.read_schedules.len() {
            let ids = self.traffic.generate_reads(read_count as usize);
            self.reads.spawn(self.tracker.clone().track_read(caller_index, ids, is_measured));
        } else if is_measured {
            let measurements = &mut self.tracker.lock_state().result.measurements;
            measurements.read_count += read_count;
            measurements.failed_read_count += read_count;
        }
    }
}

impl ReadSchedule {
    /// Returns the number of accounts of the next call, if one is due.
    fn take_reads(&mut self, now_micros: u64) -> Option<u64> {
        let read_count =
            (self.unread_payment_count / PAYMENTS_PER_READ).min(MAX_READ_ACCOUNT_COUNT);
        let min_count = if now_micros < self.next_read_micros { MAX_READ_ACCOUNT_COUNT } else { 1 };
        (read_count >= min_count).then(|| {
            self.next_read_micros = now_micros + READ_INTERVAL_MICROS;
            self.unread_payment_count -= read_count * PAYMENTS_PER_READ;
            read_count
        })
    }
}
