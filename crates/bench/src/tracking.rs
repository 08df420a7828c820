//! Follows one client's batches and reads to their results, and measures and tallies them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use mergeledger_checker::HistoryEvent;
use mergeledger_client::{AccountsAtBlock, Consistency, ResultStream};
use mergeledger_types::{AccountId, OperationTable, Outcome};

use crate::BenchError;
use crate::driver::StepResult;
use crate::pacing::{BatchSchedule, Pacer};
use crate::plan::StepPlan;
use crate::scenario::Scenario;
use crate::session::{Session, convert_result, select_operations};

/// One payment in this many is sent twice at once, and another one again after its outcome.
const DUPLICATE_PERIOD: usize = 40;

pub struct Tracker {
    pub session: Session,
    pub plan: StepPlan,
    pub scenario: Arc<Scenario>,
    pub start_time: Instant,
    /// Uncontended: all of a client's tasks run on one thread.
    pub state: Mutex<TrackerState>,
}

pub struct TrackerState {
    pub pacer: Pacer,
    pub result: StepResult,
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
        self.lock_state().result.tally.violations.add_violation(message);
    }

    /// Submits `operations` and follows them. Refills have no `schedule`, and are not measured.
    pub async fn track_batch(
        self: Arc<Self>,
        operations: OperationTable,
        schedule: Option<BatchSchedule>,
    ) -> Result<(), BenchError> {
        let stream = self.session.client.submit_streaming(operations.clone());
        let has_duplicates = self.scenario.has_duplicates && schedule.is_some();
        let select_duplicates = || -> Vec<usize> {
            let offset = rand::random_range(0..DUPLICATE_PERIOD);
            if has_duplicates {
                (offset..operations.len()).step_by(DUPLICATE_PERIOD).collect()
            } else {
                Vec::new()
            }
        };
        let (concurrent_indices, later_indices) = (select_duplicates(), select_duplicates());
        let (outcomes, concurrent_outcomes) = tokio::try_join!(
            self.collect_outcomes(stream, &operations, schedule),
            self.resend_operations(&operations, &concurrent_indices)
        )?;
        self.tally_outcomes(&operations, &outcomes, schedule);
        self.session.record_outcomes(
            &operations,
            (0..operations.len()).map(|index| outcomes.get_outcome(index)),
        )?;
        let later_outcomes = self.resend_operations(&operations, &later_indices).await?;
        let duplicates = concurrent_indices
            .iter()
            .zip(concurrent_outcomes)
            .chain(later_indices.iter().zip(later_outcomes));
        for (&index, actual) in duplicates {
            let (id, expected) = (operations.get_rows()[index].id, outcomes.get_outcome(index));
            if actual != expected {
                self.add_violation(format!(
                    "a duplicate of {id} returned {actual:?}; expected {expected:?}"
                ));
            }
        }
        if schedule.is_some_and(|schedule| schedule.is_measured) {
            self.lock_state().result.measurements.duplicate_count +=
                (concurrent_indices.len() + later_indices.len()) as u64;
        }
        Ok(())
    }

    /// An unknown result is measured as such, and then resolved for the verification.
    async fn collect_outcomes(
        &self,
        mut stream: ResultStream,
        operations: &OperationTable,
        schedule: Option<BatchSchedule>,
    ) -> Result<BatchOutcomes, BenchError> {
        let mut outcomes = BatchOutcomes {
            entries: Vec::new(),
            entry_indices: vec![BatchOutcomes::MISSING; operations.len()],
        };
        while let Some(results) = stream.next_results().await {
            let arrival_micros = self.get_elapsed_micros();
            for (index, result) in &results {
                if convert_result(result)?
                    .is_some_and(|outcome| !outcomes.set_outcome(*index as usize, outcome))
                {
                    self.add_violation(format!(
                        "{} got two outcomes",
                        operations.get_rows()[*index as usize].id
                    ));
                }
            }
            if let Some(schedule) = schedule {
                let results = results.iter().map(|(index, result)| {
                    (schedule.get_send_micros(*index), result.get_outcome())
                });
                self.lock_state().result.measurements.record_results(
                    arrival_micros,
                    schedule.is_measured,
                    results,
                );
            }
        }
        let unknown_indices = outcomes.find_missing_indices();
        for (&index, outcome) in
            unknown_indices.iter().zip(self.resend_operations(operations, &unknown_indices).await?)
        {
            outcomes.set_outcome(index, outcome);
        }
        Ok(outcomes)
    }

    async fn resend_operations(
        &self,
        operations: &OperationTable,
        indices: &[usize],
    ) -> Result<Vec<Outcome>, BenchError> {
        let selection = select_operations(operations, indices);
        let outcomes = self.session.decide_operations(&selection).await?;
        self.session.record_outcomes(&selection, outcomes.iter().copied())?;
        Ok(outcomes)
    }

    fn tally_outcomes(
        &self,
        operations: &OperationTable,
        outcomes: &BatchOutcomes,
        schedule: Option<BatchSchedule>,
    ) {
        let commits = outcomes.entries.iter().filter(|outcome| outcome.get_refusal().is_none());
        let TrackerState { pacer, result } = &mut *self.lock_state();
        for block in commits.map(Outcome::get_block).collect::<BTreeSet<_>>() {
            let is_committed = |index| outcomes.get_outcome(index) == Outcome::Committed { block };
            result.tally.add_commits(
                &self.plan,
                self.scenario.hot_accounts.len(),
                block,
                operations,
                is_committed,
            );
        }
        if let Some(schedule) = schedule {
            result.tally.samples.push((operations.get_rows()[0].id, outcomes.get_outcome(0)));
            result.measurements.submitted_count +=
                if schedule.is_measured { schedule.payment_count } else { 0 };
            pacer.complete_batch(schedule, self.get_elapsed_micros());
        }
    }

    /// Reads `ids` in one call, which is timed from here.
    pub async fn track_read(
        self: Arc<Self>,
        ids: Vec<AccountId>,
        is_measured: bool,
    ) -> Result<(), BenchError> {
        let (send_time, min_block) =
            (Instant::now(), self.session.get_newest_block().max(self.plan.opening_block));
        let answer = self
            .session
            .client
            .read_accounts(&ids, Consistency::AtLeast(self.plan.opening_block))
            .await;
        if is_measured {
            let (measurements, read_count) =
                (&mut self.lock_state().result.measurements, ids.len() as u64);
            measurements.read_count += read_count;
            measurements.failed_read_count += if answer.is_err() { read_count } else { 0 };
            measurements
                .read_latency
                .record_micros(send_time.elapsed().as_micros() as u64, read_count);
        }
        let Ok(AccountsAtBlock { block, accounts }) = answer else { return Ok(()) };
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
        self.session.record_events([HistoryEvent::Read { min_block, block, ids, accounts }])
    }
}
