//! Follows one thread's batches and reads to their results, and measures and sums them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use mergeledger_checker::HistoryEvent;
use mergeledger_client::{AccountsAtBlock, SubmitResult};
use mergeledger_types::{AccountId, BlockNumber, OperationTable, Outcome};

use crate::BenchError;
use crate::accounts::get_account_id;
use crate::caller::Caller;
use crate::driver::StepResult;
use crate::duplicates::{DuplicatePolicy, Original};
use crate::pacing::{BatchSchedule, Pacer};
use crate::plan::StepPlan;
use crate::scenario::Scenario;
use crate::session::{convert_result, select_operations};
use crate::traffic::create_sweeps;
use crate::worker::Worker;

pub struct Tracker {
    pub worker: Arc<Worker>,
    pub plan: StepPlan,
    pub scenario: Arc<Scenario>,
    pub start_time: Instant,
    /// Uncontended: all tasks run on one thread.
    pub state: Mutex<TrackerState>,
}

pub struct TrackerState {
    pub pacer: Pacer,
    pub result: StepResult,
}

struct Batch {
    caller_index: usize,
    operations: OperationTable,
    /// The operations from this index on are duplicates.
    payment_count: usize,
    schedule: Option<BatchSchedule>,
}

/// The outcomes of a batch, at 4 bytes per payment. Consecutive results mostly share an entry.
struct BatchOutcomes {
    entries: Vec<Outcome>,
    entry_indices: Vec<u32>,
}

impl BatchOutcomes {
    const MISSING: u32 = u32::MAX;

    /// Returns false if the operation has an outcome already.
    #[inline]
    fn set_outcome(&mut self, index: usize, outcome: Outcome) -> bool {
        if self.entries.last() != Some(&outcome) {
            self.entries.push(outcome);
        }
        std::mem::replace(&mut self.entry_indices[index], self.entries.len() as u32 - 1)
            == Self::MISSING
    }

    #[inline]
    fn get_outcome(&self, index: usize) -> Outcome {
        self.entries[self.entry_indices[index] as usize]
    }

    /// Ignores the duplicates, whose outcomes can be of any block.
    fn find_commit_blocks(&self, payment_count: usize) -> BTreeSet<BlockNumber> {
        let mut is_used = vec![false; self.entries.len()];
        self.entry_indices[..payment_count]
            .iter()
            .for_each(|&entry| is_used[entry as usize] = true);
        let entries = self.entries.iter().zip(is_used);
        let commits =
            entries.filter(|(outcome, is_used)| *is_used && outcome.get_refusal().is_none());
        commits.map(|(outcome, _)| outcome.get_block()).collect()
    }

    fn find_missing_indices(&self) -> Vec<usize> {
        (0..self.entry_indices.len())
            .filter(|&index| self.entry_indices[index] == Self::MISSING)
            .collect()
    }
}

impl Tracker {
    pub fn get_elapsed_micros(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub fn lock_state(&self) -> MutexGuard<'_, TrackerState> {
        self.state.lock().expect("no task panics while it holds the lock")
    }

    fn add_violation(&self, message: String) {
        self.lock_state().result.totals.violations.add_violation(message);
    }

    fn get_caller(&self, caller_index: usize) -> &Caller {
        &self.worker.callers[caller_index]
    }

    /// Submits `operations` with the duplicates that are due, and follows them. Refills and sweeps
    /// have no `schedule`, and are not measured.
    pub async fn track_batch(
        self: Arc<Self>,
        caller_index: usize,
        mut operations: OperationTable,
        schedule: Option<BatchSchedule>,
    ) -> Result<(), BenchError> {
        let (policy, payment_count) = (self.scenario.duplicates, operations.len());
        let originals = self.worker.lock_duplicates().append_duplicates(policy, &mut operations);
        let mut batch = Batch { caller_index, operations, payment_count, schedule };
        if policy != DuplicatePolicy::AnyAge || self.worker.batch_size.is_some() {
            return self.track_payments(batch, originals).await;
        }
        let indices = Vec::from_iter(payment_count..batch.operations.len());
        let operations = select_operations(&batch.operations, &indices);
        batch.operations.retain_indices(|index| index < payment_count);
        let duplicates = Batch { operations, payment_count: 0, ..batch };
        let duplicates = Box::pin(self.track_old_duplicates(duplicates, originals));
        tokio::try_join!(self.track_payments(batch, Vec::new()), duplicates).map(drop)
    }

    /// They may wait for the archive, so they have their own call, and do not hold the pacer's window.
    /// The client still sends them in the same batches as the payments.
    async fn track_old_duplicates(
        &self,
        batch: Batch,
        originals: Vec<Original>,
    ) -> Result<(), BenchError> {
        let (operations, outcomes) = (&batch.operations, self.collect_outcomes(&batch).await?);
        self.check_duplicates(&batch, &outcomes, originals);
        self.lock_state().result.measurements.operation_count += operations.len() as u64;
        let outcomes = (0..operations.len()).map(|index| outcomes.get_outcome(index));
        self.worker.session.record_outcomes(operations, outcomes)
    }

    fn check_duplicates(&self, batch: &Batch, outcomes: &BatchOutcomes, originals: Vec<Original>) {
        for (index, original) in (batch.payment_count..).zip(originals) {
            let expected = match original {
                Original::InBatch { index } => outcomes.get_outcome(index),
                Original::Answered(outcome) => outcome,
            };
            let (id, actual) = (batch.operations.get_rows()[index].id, outcomes.get_outcome(index));
            if actual != expected {
                self.add_violation(format!(
                    "a duplicate of {id} returned {actual:?}; expected {expected:?}"
                ));
            }
        }
    }

    async fn track_payments(
        &self,
        batch: Batch,
        originals: Vec<Original>,
    ) -> Result<(), BenchError> {
        let Batch { ref operations, payment_count, .. } = batch;
        if operations.is_empty() {
            return Ok(());
        }
        let outcomes = self.collect_outcomes(&batch).await?;
        self.record_outcomes(&batch, &outcomes);
        self.check_duplicates(&batch, &outcomes, originals);
        let get_entry = |index| (operations.get_operation(index), outcomes.get_outcome(index));
        self.worker.lock_duplicates().add_outcomes(
            self.scenario.duplicates,
            payment_count,
            get_entry,
        );
        let outcomes = (0..operations.len()).map(|index| outcomes.get_outcome(index));
        self.worker.session.record_outcomes(operations, outcomes)
    }

    /// An unknown result is measured as such, and then resolved for the verification.
    async fn collect_outcomes(&self, batch: &Batch) -> Result<BatchOutcomes, BenchError> {
        let operations = &batch.operations;
        let mut outcomes = BatchOutcomes {
            entries: Vec::new(),
            entry_indices: vec![BatchOutcomes::MISSING; operations.len()],
        };
        let add_results = |results: &[(u32, SubmitResult)]| {
            self.measure_results(batch, results);
            for (index, result) in results {
                let (index, outcome) = (*index as usize, convert_result(result)?);
                if outcome.is_some_and(|outcome| !outcomes.set_outcome(index, outcome)) {
                    let id = operations.get_rows()[index].id;
                    self.add_violation(format!("{id} got two outcomes"));
                }
            }
            Ok(())
        };
        self.get_caller(batch.caller_index).submit_operations(operations, add_results).await?;
        let unknown_indices = outcomes.find_missing_indices();
        if !unknown_indices.is_empty() {
            let duplicates = unknown_indices.iter().filter(|&&index| index >= batch.payment_count);
            self.lock_state().result.measurements.unknown_duplicate_count +=
                duplicates.count() as u64;
            let selection = select_operations(operations, &unknown_indices);
            // Boxing keeps this rare branch out of every batch's task allocation.
            let resolved = Box::pin(self.worker.session.decide_operations(&selection)).await?;
            for (&index, outcome) in unknown_indices.iter().zip(resolved) {
                outcomes.set_outcome(index, outcome);
            }
        }
        Ok(outcomes)
    }

    /// A duplicate is timed from the scheduled time of its batch's last payment.
    fn measure_results(&self, batch: &Batch, results: &[(u32, SubmitResult)]) {
        let Some(schedule) = batch.schedule else { return };
        let (arrival_micros, payment_count) =
            (self.get_elapsed_micros(), batch.payment_count as u32);
        let measurements = &mut self.lock_state().result.measurements;
        let payments = results.iter().filter(|entry| entry.0 < payment_count);
        let duplicate_count = (results.len() - payments.clone().count()) as u64;
        let payments = payments
            .map(|(index, result)| (schedule.get_send_micros(*index), result.get_outcome()));
        measurements.record_results(
            batch.caller_index,
            arrival_micros,
            schedule.is_measured,
            payments,
        );
        if schedule.is_measured && duplicate_count > 0 {
            let latency = arrival_micros
                .saturating_sub(schedule.get_send_micros(schedule.payment_count as u32 - 1));
            measurements.duplicate_count += duplicate_count;
            measurements.duplicate_latency.record_micros(latency, duplicate_count);
        }
    }

    fn record_outcomes(&self, batch: &Batch, outcomes: &BatchOutcomes) {
        let Batch { ref operations, payment_count, schedule, .. } = *batch;
        let TrackerState { pacer, result } = &mut *self.lock_state();
        for block in outcomes.find_commit_blocks(payment_count) {
            let is_committed = |index| {
                index < payment_count && outcomes.get_outcome(index) == Outcome::new(block, None)
            };
            result.totals.add_commits(
                &self.plan,
                self.scenario.hot_accounts.len(),
                block,
                operations,
                is_committed,
            );
        }
        result.measurements.operation_count += operations.len() as u64;
        if let Some(schedule) = schedule {
            result.totals.offer_sample(operations.get_rows()[0].id, outcomes.get_outcome(0));
            result.measurements.submitted_count +=
                if schedule.is_measured { schedule.payment_count } else { 0 };
            pacer.complete_batch(schedule, self.get_elapsed_micros());
        }
    }

    /// Reads the balances of the checkout merchants, and moves them to the settlement account.
    pub async fn track_sweep(self: Arc<Self>) -> Result<(), BenchError> {
        let ranks = self.scenario.iter_checkout_merchants();
        let ids: Vec<_> =
            ranks.map(|rank| get_account_id(self.plan.first_hot_index + rank)).collect();
        let answer = self.get_caller(0).read_accounts(&ids, self.plan.opening_block).await?;
        let merchants = answer.into_iter().flat_map(|answer| answer.accounts).flatten();
        let sweeps = create_sweeps(&self.plan, merchants);
        self.track_batch(0, sweeps, None).await
    }

    /// Reads `ids` in one call, which is timed from here.
    pub async fn track_read(
        self: Arc<Self>,
        caller_index: usize,
        ids: Vec<AccountId>,
        is_measured: bool,
    ) -> Result<(), BenchError> {
        let (caller, send_time) = (self.get_caller(caller_index), self.get_elapsed_micros());
        let min_block = caller.get_newest_block().max(self.plan.opening_block);
        let answer = caller.read_accounts(&ids, self.plan.opening_block).await?;
        if is_measured {
            let (measurements, read_count) =
                (&mut self.lock_state().result.measurements, ids.len() as u64);
            measurements.record_reads(send_time, self.get_elapsed_micros(), read_count);
            measurements.failed_read_count += if answer.is_none() { read_count } else { 0 };
        }
        let Some(AccountsAtBlock { block, accounts }) = answer else { return Ok(()) };
        if block < min_block {
            self.add_violation(format!(
                "a read reflects block {block}, but its client had seen block {min_block}"
            ));
        }
        for (id, account) in ids.iter().zip(&accounts) {
            if !account
                .is_some_and(|account| account.id == *id && account.balance >= account.limits.floor)
            {
                self.add_violation(format!(
                    "the read of account {id} at block {block} returned {account:?}"
                ));
            }
        }
        self.worker.session.record_events([HistoryEvent::Read { min_block, block, ids, accounts }])
    }
}
