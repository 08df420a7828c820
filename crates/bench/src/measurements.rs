//! Counts, latency histograms and the timeline of one step. They merge without loss over threads
//! and generators. All times are microseconds since the start of the step.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use mergeledger_types::{BlockNumber, Outcome, Refusal, RefusalReason};
use serde::{Deserialize, Serialize};

use crate::{CpuUsage, GreedyReport};

pub const MICROS_PER_SECOND: u64 = 1_000_000;

/// The fields before `timeline` leave out the warm-up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub submitted_count: u64,
    pub committed_count: u64,
    pub refused_counts: BTreeMap<RefusalReason, u64>,
    pub unknown_count: u64,
    pub unsent_count: u64,
    pub duplicate_count: u64,
    pub unknown_duplicate_count: u64,
    pub read_count: u64,
    pub failed_read_count: u64,
    pub latency: LatencyHistogram,
    pub read_latency: LatencyHistogram,
    pub duplicate_latency: LatencyHistogram,
    /// Only `national` has these.
    pub kinds: BTreeMap<RequestKind, KindMeasurements>,
    pub arrival_times: Option<Span<u64>>,
    pub blocks: Option<Span<BlockNumber>>,
    /// The maximum over the clients, so that one stalled row is not hidden by the others.
    pub max_commit_gap_micros: u64,
    /// Indexed by the second in which the results arrived.
    pub timeline: Vec<SecondMeasurements>,
    /// Payments, duplicates, refills and sweeps.
    pub operation_count: u64,
    /// How often those operations were sent.
    pub send_count: u64,
    pub max_connection_wait_micros: Option<u64>,
    pub cpu_usage: CpuUsage,
    pub greedy: Option<GreedyReport>,
    /// By the index of each of this thread's callers that has had a result. Not merged.
    #[serde(skip)]
    last_commit_times: BTreeMap<usize, Option<u64>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SecondMeasurements {
    pub committed_count: u64,
    pub latency: LatencyHistogram,
    pub read_latency: LatencyHistogram,
}

/// The writes and then the reads of `national`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    MerchantPayment,
    Hold,
    Capture,
    Void,
    WalletToWallet,
    TopUp,
    Withdrawal,
    Salary,
    Refund,
    Sweep,
    CreateAccount,
    ChangeLimits,
    BalanceRead,
    RecentLookup,
    /// Of an unused key, or one of any age.
    OtherLookup,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KindMeasurements {
    pub count: u64,
    pub refused_counts: BTreeMap<RefusalReason, u64>,
    pub latency: LatencyHistogram,
}

/// The smallest and the largest of some values.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Span<T> {
    pub first: T,
    pub last: T,
}

fn extend_span<T: Copy + Ord>(span: &mut Option<Span<T>>, value: T) {
    let Span { first, last } = span.unwrap_or(Span { first: value, last: value });
    *span = Some(Span { first: first.min(value), last: last.max(value) });
}

fn get_second(timeline: &mut Vec<SecondMeasurements>, time: u64) -> &mut SecondMeasurements {
    let index = (time / MICROS_PER_SECOND) as usize;
    timeline.resize_with(timeline.len().max(index + 1), Default::default);
    &mut timeline[index]
}

fn add_counts(counts: &mut BTreeMap<RefusalReason, u64>, other: &BTreeMap<RefusalReason, u64>) {
    other.iter().for_each(|(reason, count)| *counts.entry(*reason).or_default() += count);
}

impl Measurements {
    pub fn record_request(&mut self, kind: RequestKind, latency: u64, refusal: Option<Refusal>) {
        let measurements = self.kinds.entry(kind).or_default();
        measurements.count += 1;
        measurements.latency.record_micros(latency, 1);
        if let Some(refusal) = refusal {
            *measurements.refused_counts.entry(refusal.reason).or_default() += 1;
        }
    }

    pub fn record_reads(&mut self, send_time: u64, arrival_time: u64, read_count: u64) {
        let latency = arrival_time - send_time;
        self.read_count += read_count;
        self.read_latency.record_micros(latency, read_count);
        get_second(&mut self.timeline, arrival_time)
            .read_latency
            .record_micros(latency, read_count);
    }

    /// Records results that arrived together, each with its scheduled send time and its outcome.
    pub fn record_results(
        &mut self,
        caller_index: usize,
        arrival_time: u64,
        is_measured: bool,
        results: impl Iterator<Item = (u64, Option<Outcome>)>,
    ) {
        let second = get_second(&mut self.timeline, arrival_time);
        let mut committed_count = 0;
        for (scheduled_time, outcome) in results {
            let latency = arrival_time.saturating_sub(scheduled_time);
            second.latency.record_micros(latency, 1);
            committed_count += u64::from(matches!(outcome, Some(Outcome::Committed { .. })));
            if !is_measured {
                continue;
            }
            self.latency.record_micros(latency, 1);
            let Some(outcome) = outcome else {
                self.unknown_count += 1;
                continue;
            };
            extend_span(&mut self.blocks, outcome.get_block());
            if let Some(refusal) = outcome.get_refusal() {
                *self.refused_counts.entry(refusal.reason).or_default() += 1;
            }
        }
        second.committed_count += committed_count;
        if is_measured {
            self.committed_count += committed_count;
            extend_span(&mut self.arrival_times, arrival_time);
        }
        let last_commit_time = self.last_commit_times.entry(caller_index).or_default();
        if committed_count > 0
            && let Some(previous_time) = last_commit_time.replace(arrival_time)
            && is_measured
        {
            self.max_commit_gap_micros =
                self.max_commit_gap_micros.max(arrival_time - previous_time);
        }
    }

    /// Returns the length of the block range that has the outcomes.
    pub fn count_blocks(&self) -> u64 {
        self.blocks.map_or(0, |blocks| blocks.last.0 - blocks.first.0 + 1)
    }

    /// Counts a stall that lasted until `end_time`, or until the last timeout, as a gap between commits.
    pub fn close_commit_gap(&mut self, end_time: u64) {
        let arrival_times = self.arrival_times.filter(|_| self.unknown_count > 0);
        let end_time = arrival_times.map_or(end_time, |times| times.last.max(end_time));
        let oldest_time = self.last_commit_times.values().min().copied().flatten();
        let gap = end_time.saturating_sub(oldest_time.unwrap_or(0));
        self.max_commit_gap_micros = self.max_commit_gap_micros.max(gap);
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.submitted_count += other.submitted_count;
        self.committed_count += other.committed_count;
        self.unknown_count += other.unknown_count;
        self.unsent_count += other.unsent_count;
        self.duplicate_count += other.duplicate_count;
        self.unknown_duplicate_count += other.unknown_duplicate_count;
        self.read_count += other.read_count;
        self.failed_read_count += other.failed_read_count;
        self.operation_count += other.operation_count;
        self.send_count += other.send_count;
        self.cpu_usage.merge_from(other.cpu_usage);
        self.max_connection_wait_micros =
            self.max_connection_wait_micros.max(other.max_connection_wait_micros);
        self.greedy = self.greedy.or(other.greedy);
        self.duplicate_latency.merge_from(&other.duplicate_latency);
        add_counts(&mut self.refused_counts, &other.refused_counts);
        for (kind, other) in &other.kinds {
            let measurements = self.kinds.entry(*kind).or_default();
            measurements.count += other.count;
            measurements.latency.merge_from(&other.latency);
            add_counts(&mut measurements.refused_counts, &other.refused_counts);
        }
        self.latency.merge_from(&other.latency);
        self.read_latency.merge_from(&other.read_latency);
        for time in other.arrival_times.iter().flat_map(|span| [span.first, span.last]) {
            extend_span(&mut self.arrival_times, time);
        }
        for block in other.blocks.iter().flat_map(|span| [span.first, span.last]) {
            extend_span(&mut self.blocks, block);
        }
        self.max_commit_gap_micros = self.max_commit_gap_micros.max(other.max_commit_gap_micros);
        self.timeline.resize_with(self.timeline.len().max(other.timeline.len()), Default::default);
        for (second, other) in self.timeline.iter_mut().zip(&other.timeline) {
            second.committed_count += other.committed_count;
            second.latency.merge_from(&other.latency);
            second.read_latency.merge_from(&other.read_latency);
        }
    }
}

/// Rounds up, by less than 0.8%. Serialized as its non-empty buckets.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new_with_max(3600 * MICROS_PER_SECOND, 2).expect("the bounds are valid"))
    }
}

impl LatencyHistogram {
    #[inline]
    pub fn record_micros(&mut self, micros: u64, count: u64) {
        self.0.saturating_record_n(micros, count);
    }

    pub fn get_quantile_millis(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }

    /// Includes the whole bucket of `min_millis`, which is at most 1% wide.
    pub fn count_from_millis(&self, min_millis: f64) -> u64 {
        self.0.count_between((min_millis * 1e3) as u64, u64::MAX)
    }

    fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(micros, count)| histogram.record_micros(micros, count));
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        let buckets = histogram.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMITTED: Option<Outcome> = Some(Outcome::new(BlockNumber(1), None));

    #[test]
    fn merges_serialized_measurements_without_hiding_a_stalled_client() {
        let (mut steady, mut stalled) = (Measurements::default(), Measurements::default());
        steady.record_results(0, 50_000, false, [(0, COMMITTED)].into_iter());
        for time in (1..=20).map(|index| index * 100_000) {
            steady.record_results(0, time, true, [(time - 1000, COMMITTED); 10].into_iter());
        }
        stalled.record_results(0, 100_000, true, [(99_000, COMMITTED)].into_iter());
        stalled.record_results(
            0,
            1_600_000,
            true,
            [(100_000, COMMITTED), (100_000, None)].into_iter(),
        );
        steady.merge_from(&postcard::from_bytes(&postcard::to_stdvec(&stalled).unwrap()).unwrap());

        assert_eq!((steady.committed_count, steady.unknown_count), (202, 1));
        assert_eq!(steady.max_commit_gap_micros, 1_500_000);
        let timeline: Vec<_> =
            steady.timeline.iter().map(|second| second.committed_count).collect();
        assert_eq!(timeline, [92, 101, 10]);
        assert!((1.0..1.01).contains(&steady.latency.get_quantile_millis(0.99)));
        assert!((1500.0..1512.0).contains(&steady.latency.get_quantile_millis(1.0)));
    }

    #[test]
    fn measures_the_gap_of_each_caller_of_a_thread() {
        let mut measurements = Measurements::default();
        for (caller_index, time) in [(0, 100), (1, 200), (1, 300), (0, 400), (0, 500)] {
            measurements.record_results(caller_index, time, true, [(0, COMMITTED)].into_iter());
        }
        assert_eq!(measurements.max_commit_gap_micros, 300);
        measurements.close_commit_gap(700);
        assert_eq!(measurements.max_commit_gap_micros, 400);
    }

    #[test]
    fn counts_a_final_stall_as_a_gap() {
        let mut measurements = Measurements::default();
        measurements.record_results(0, 100_000, true, [(0, COMMITTED)].into_iter());
        measurements.close_commit_gap(900_000);
        assert_eq!(measurements.max_commit_gap_micros, 800_000);
        measurements.record_results(0, 30_200_000, true, [(200_000, None)].into_iter());
        measurements.close_commit_gap(900_000);
        assert_eq!(measurements.max_commit_gap_micros, 30_100_000);
    }
}
