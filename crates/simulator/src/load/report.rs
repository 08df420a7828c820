//! Measures one caller's outcomes. Unlike the history, it retains no payments.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use mergeledger_client::SubmitResult;

/// Of the results that arrived during one step. Rates include the payment scale.
#[derive(Clone, Copy, Debug)]
pub struct CallerReport {
    pub committed_rate: f64,
    /// Commits and refusals.
    pub decided_rate: f64,
    pub unknown_rate: f64,
    /// From the scheduled send time to the result, so it includes the wait in the client's queue.
    pub p99_latency: Duration,
    /// Zero without a result.
    pub max_latency: Duration,
    pub sends_per_payment: f64,
    pub max_commit_gap: Duration,
}

#[derive(Default)]
pub(crate) struct StepMeasurements {
    start_time: Duration,
    committed_count: u64,
    refused_count: u64,
    unknown_count: u64,
    /// Result counts by latency in milliseconds, rounded up.
    latency_counts: BTreeMap<u64, u64>,
    last_commit_time: Duration,
    max_commit_gap: Duration,
}

impl StepMeasurements {
    pub fn new(start_time: Duration) -> Self {
        Self { start_time, last_commit_time: start_time, ..Self::default() }
    }

    pub fn record_results(
        &mut self,
        now: Duration,
        latency: Duration,
        results: &[(u32, SubmitResult)],
    ) {
        let latency_millis = latency.as_micros().div_ceil(1000) as u64;
        *self.latency_counts.entry(latency_millis).or_default() += results.len() as u64;
        for (_, result) in results {
            match result {
                SubmitResult::Decided { outcome, .. } if outcome.get_refusal().is_none() => {
                    self.committed_count += 1;
                    self.max_commit_gap = self.max_commit_gap.max(now - self.last_commit_time);
                    self.last_commit_time = now;
                }
                SubmitResult::Decided { .. } => self.refused_count += 1,
                SubmitResult::Unknown => self.unknown_count += 1,
                _ => panic!("a generated payment returned {result:?}"),
            }
        }
    }

    pub fn create_report(
        &self,
        now: Duration,
        payment_scale: f64,
        sends_per_payment: f64,
    ) -> CallerReport {
        let compute_rate =
            |count: u64| count as f64 * payment_scale / (now - self.start_time).as_secs_f64();
        CallerReport {
            committed_rate: compute_rate(self.committed_count),
            decided_rate: compute_rate(self.committed_count + self.refused_count),
            unknown_rate: compute_rate(self.unknown_count),
            p99_latency: self.compute_p99_latency().unwrap_or(now - self.start_time),
            max_latency: Duration::from_millis(*self.latency_counts.keys().last().unwrap_or(&0)),
            sends_per_payment,
            max_commit_gap: self.max_commit_gap.max(now - self.last_commit_time),
        }
    }

    fn compute_p99_latency(&self) -> Option<Duration> {
        let tail_count = self.latency_counts.values().sum::<u64>() / 100;
        let mut slower_count = 0;
        let (&millis, _) = self.latency_counts.iter().rev().find(|&(_, count)| {
            slower_count += count;
            slower_count > tail_count
        })?;
        Some(Duration::from_millis(millis))
    }
}

impl fmt::Display for CallerReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { committed_rate, decided_rate, unknown_rate, sends_per_payment, .. } = self;
        write!(
            formatter,
            "committed {committed_rate:.0}/s, decided {decided_rate:.0}/s, unknown {unknown_rate:.0}/s, \
             p99 {} ms, {sends_per_payment:.3} sends per payment, longest commit gap {} ms",
            self.p99_latency.as_millis(),
            self.max_commit_gap.as_millis()
        )
    }
}
