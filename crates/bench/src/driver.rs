//! One client's share of a step: sends payments, refills and reads when they are due.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mergeledger_client::Client;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::ids::IdGenerator;
use crate::measurements::Measurements;
use crate::pacing::Pacer;
use crate::plan::StepPlan;
use crate::scenario::Scenario;
use crate::session::Session;
use crate::tally::Tally;
use crate::tracking::{Tracker, TrackerState};
use crate::traffic::TrafficGenerator;
use crate::{BenchError, Workload};

/// A payment is sent up to this long after its scheduled time, which counts as latency.
const TICK_INTERVAL: Duration = Duration::from_millis(4);
/// Lets reads and the end of the step through during a backlog.
const MAX_BATCH_COUNT_PER_TICK: usize = 16;
const PAYMENTS_PER_READ: u64 = 20;
const READ_INTERVAL_MICROS: u64 = 100_000;
/// Reads above this many outstanding calls count as failed.
const MAX_PENDING_READ_COUNT: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StepResult {
    pub measurements: Measurements,
    pub tally: Tally,
}

impl StepResult {
    pub fn merge_from(&mut self, other: Self) {
        self.measurements.merge_from(&other.measurements);
        self.tally.merge_from(other.tally);
    }
}

/// A client's position among the clients of all generators.
#[derive(Clone, Copy)]
pub struct ClientPosition {
    pub index: u64,
    pub count: u64,
}

struct Driver {
    tracker: Arc<Tracker>,
    traffic: TrafficGenerator,
    batches: JoinSet<Result<(), BenchError>>,
    reads: JoinSet<Result<(), BenchError>>,
    /// Payments sent that have not yet caused a read.
    unread_payment_count: u64,
    next_read_micros: u64,
    next_refill_micros: u64,
}

/// Returns once every payment has an outcome.
pub async fn drive_step(
    session: Session,
    plan: StepPlan,
    scenario: Arc<Scenario>,
    position: ClientPosition,
    start_time: Instant,
) -> Result<StepResult, BenchError> {
    let ids = create_id_generator(&session.client, &plan);
    let traffic = TrafficGenerator::new(
        &plan,
        scenario.clone(),
        ids,
        plan.traffic_seed.wrapping_add(position.index),
    );
    let pacer = Pacer::new(&plan, position.index, position.count);
    let state = Mutex::new(TrackerState { pacer, result: StepResult::default() });
    let tracker = Arc::new(Tracker { session, plan, scenario, start_time, state });
    let mut driver = Driver {
        tracker: tracker.clone(),
        traffic,
        batches: JoinSet::new(),
        reads: JoinSet::new(),
        unread_payment_count: 0,
        next_read_micros: 0,
        next_refill_micros: 0,
    };
    let end_micros = driver.send_traffic().await?;
    for tasks in [driver.batches, driver.reads] {
        tasks.join_all().await.into_iter().collect::<Result<(), _>>()?;
    }
    let TrackerState { pacer, result } = &mut *tracker.lock_state();
    result.measurements.unsent_count = pacer.get_unsent_count();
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
    /// Returns the time at which sending ended.
    async fn send_traffic(&mut self) -> Result<u64, BenchError> {
        let mut ticks = tokio::time::interval_at(self.tracker.start_time.into(), TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let tick_micros = self.tracker.get_elapsed_micros();
            if self.tracker.lock_state().pacer.is_finished(tick_micros) {
                return Ok(tick_micros);
            }
            self.send_due_payments(tick_micros).await;
            self.send_due_refills(tick_micros);
            self.send_due_reads(tick_micros);
            while let Some(result) =
                self.batches.try_join_next().or_else(|| self.reads.try_join_next())
            {
                result.expect("a tracking task neither panics nor is aborted")?;
            }
        }
    }

    async fn send_due_payments(&mut self, tick_micros: u64) {
        for _ in 0..MAX_BATCH_COUNT_PER_TICK {
            let Some(schedule) = self.tracker.lock_state().pacer.take_batch(tick_micros) else {
                return;
            };
            let operations = self.traffic.generate_payments(schedule.payment_count as usize);
            self.batches.spawn(self.tracker.clone().track_batch(operations, Some(schedule)));
            self.unread_payment_count += schedule.payment_count;
            tokio::task::yield_now().await;
        }
    }

    fn send_due_refills(&mut self, now_micros: u64) {
        if now_micros >= self.next_refill_micros {
            self.next_refill_micros += self.tracker.plan.block_interval.as_micros() as u64;
            let refills = self.traffic.generate_refills();
            if !refills.is_empty() {
                self.batches.spawn(self.tracker.clone().track_batch(refills, None));
            }
        }
    }

    fn send_due_reads(&mut self, now_micros: u64) {
        let (plan, read_count) =
            (&self.tracker.plan, self.unread_payment_count / PAYMENTS_PER_READ);
        if now_micros < self.next_read_micros
            || read_count == 0
            || plan.workload.name == Workload::Payroll
        {
            return;
        }
        self.next_read_micros = now_micros + READ_INTERVAL_MICROS;
        self.unread_payment_count %= PAYMENTS_PER_READ;
        let is_measured = now_micros >= plan.warmup.as_micros() as u64;
        if self.reads.len() < MAX_PENDING_READ_COUNT {
            let ids = self.traffic.generate_reads(read_count as usize);
            self.reads.spawn(self.tracker.clone().track_read(ids, is_measured));
        } else if is_measured {
            let measurements = &mut self.tracker.lock_state().result.measurements;
            measurements.read_count += read_count;
            measurements.failed_read_count += read_count;
        }
    }
}
