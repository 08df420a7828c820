//! The result of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{fmt, ops};

use mergeledger_types::RefusalReason;
use serde::Serialize;

use crate::measurements::{LatencyHistogram, Measurements};
use crate::plan::{Load, StepPlan};
use crate::{CpuUsage, GreedyReport, RequestKind, Workload};

/// The p99 latency up to which a rate counts as sustained.
const MAX_SUSTAINED_P99_MILLIS: f64 = 500.0;
/// The same for the balance reads and recent lookups of `national`.
const MAX_SUSTAINED_READ_P99_MILLIS: f64 = 100.0;
const MAX_SUSTAINED_FEED_LAG: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    pub workload: Workload,
    pub accounts: u64,
    pub seed: u64,
    /// Of all generators. Over HTTP, these are connections.
    pub client_count: u64,
    /// Of this generator.
    pub thread_count: usize,
    pub generator_count: usize,
    /// False for generators other than 0, which report their own share and do not scan the ledger.
    pub is_verified: bool,
    pub violations: u64,
    /// The first 20.
    pub violation_messages: Vec<String>,
    /// The step with the most commits per second among the sustained ones, or else among all.
    #[serde(flatten)]
    pub summary: StepReport,
    /// Empty unless the run had several steps.
    pub steps: Vec<StepReport>,
}

/// Counts and latencies leave out the warm-up; `submitted == committed + refused + unknown`.
#[derive(Clone, Debug, Serialize)]
pub struct StepReport {
    /// The target in payments per second, if the loop was open.
    pub rate: Option<u64>,
    pub submitted: u64,
    pub committed: u64,
    pub refused: u64,
    pub refused_by_reason: BTreeMap<RefusalReason, u64>,
    /// Payments that had no outcome at the client's timeout. They were resent for the verification.
    pub unknown: u64,
    /// Payments that were scheduled but never sent, because the backlog was too long.
    pub unsent: u64,
    /// Repeated IDs, which are sent in addition to `submitted`.
    pub duplicates: u64,
    /// The duplicates that timed out, also during the warm-up. They are then resolved and compared.
    pub unknown_duplicates: u64,
    pub duplicate_latency_ms: LatencyReport,
    /// How often each operation was sent, also in the warm-up. Excludes a gateway's own resends.
    pub sends_per_payment: f64,
    /// Over HTTP, the longest time that a request waited because all connections were busy.
    pub max_connection_wait_ms: Option<f64>,
    pub generator_cpu: CpuUsage,
    pub greedy: Option<GreedyReport>,
    /// `committed / submitted`.
    pub committed_share: f64,
    /// For `pools` and `national`, the share that a serial ledger commits.
    pub serial_committed_share: Option<f64>,
    pub committed_per_second: f64,
    /// From each payment's scheduled send time to the arrival of its outcome.
    pub latency_ms: LatencyReport,
    pub max_commit_gap_ms: f64,
    /// The length of the block range that has the outcomes.
    pub block_count: u64,
    pub reads: u64,
    pub failed_reads: u64,
    pub read_latency_ms: LatencyReport,
    /// Empty except for `national`.
    pub kinds: BTreeMap<RequestKind, KindReport>,
    /// For `national`, the longest time from a block's cut to its arrival in the feed.
    pub max_feed_lag_ms: Option<f64>,
    /// An open loop with p99 at most 500 ms, and no unknown, unsent or `contended` payment. For
    /// `national`, also each kind's p99 and the feed's lag are within their bounds, and no read failed.
    pub is_sustained: bool,
    /// By the second in which outcomes arrived, from the start of the warm-up.
    pub timeline: Vec<TimelineEntry>,
}

#[derive(Clone, Debug, Serialize)]
pub struct KindReport {
    pub count: u64,
    pub refused_by_reason: BTreeMap<RefusalReason, u64>,
    pub latency_ms: LatencyReport,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LatencyReport {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TimelineEntry {
    pub second: usize,
    pub committed: u64,
    pub outcomes: u64,
    /// Those that took over 500 ms, which gives any longer window's p99 a verdict.
    pub late_outcomes: u64,
    pub latency_ms: LatencyReport,
    pub read_latency_ms: LatencyReport,
}

/// Gives the fields of the summary the same paths as in JSON.
impl ops::Deref for BenchReport {
    type Target = StepReport;

    fn deref(&self) -> &StepReport {
        &self.summary
    }
}

impl From<&LatencyHistogram> for LatencyReport {
    fn from(histogram: &LatencyHistogram) -> Self {
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|quantile| histogram.get_quantile_millis(quantile));
        Self { p50, p99, max }
    }
}

impl StepReport {
    pub(crate) fn new(plan: &StepPlan, measurements: &Measurements) -> Self {
        let (first_micros, last_micros) =
            measurements.arrival_times.map_or((0, 0), |times| (times.first, times.last));
        // Outcomes that arrive over more than the duration show a backlog, not throughput.
        let arrival_seconds = (last_micros - first_micros) as f64 / 1e6;
        let (rate, elapsed_seconds) = match plan.load {
            Load::OpenLoop { rate } => {
                (Some(rate), arrival_seconds.max(plan.duration.as_secs_f64()))
            }
            Load::ClosedLoop => (None, arrival_seconds.max(plan.duration.as_secs_f64())),
            Load::Burst { .. } => (None, last_micros.max(1) as f64 / 1e6),
        };
        let latency_ms = LatencyReport::from(&measurements.latency);
        let kinds = measurements.kinds.iter().map(|(&kind, measurements)| {
            let report = KindReport {
                count: measurements.count,
                refused_by_reason: measurements.refused_counts.clone(),
                latency_ms: (&measurements.latency).into(),
            };
            (kind, report)
        });
        let kinds: BTreeMap<_, _> = kinds.collect();
        let is_kind_sustained = |(kind, report): (&RequestKind, &KindReport)| match kind {
            RequestKind::BalanceRead | RequestKind::RecentLookup => {
                report.latency_ms.p99 <= MAX_SUSTAINED_READ_P99_MILLIS
                    && measurements.failed_read_count == 0
            }
            RequestKind::OtherLookup => true,
            _ => report.latency_ms.p99 <= MAX_SUSTAINED_P99_MILLIS,
        };
        let seconds = measurements.timeline.iter().enumerate();
        Self {
            rate,
            submitted: measurements.submitted_count,
            committed: measurements.committed_count,
            refused: measurements.refused_counts.values().sum(),
            refused_by_reason: measurements.refused_counts.clone(),
            unknown: measurements.unknown_count,
            unsent: measurements.unsent_count,
            duplicates: measurements.duplicate_count,
            unknown_duplicates: measurements.unknown_duplicate_count,
            duplicate_latency_ms: (&measurements.duplicate_latency).into(),
            sends_per_payment: compute_ratio(measurements.send_count, measurements.operation_count),
            max_connection_wait_ms: measurements
                .max_connection_wait_micros
                .map(|micros| micros as f64 / 1e3),
            generator_cpu: measurements.cpu_usage,
            greedy: measurements.greedy,
            committed_share: compute_ratio(
                measurements.committed_count,
                measurements.submitted_count,
            ),
            serial_committed_share: None,
            committed_per_second: (measurements.committed_count as f64 / elapsed_seconds).round(),
            latency_ms,
            max_commit_gap_ms: measurements.max_commit_gap_micros as f64 / 1e3,
            block_count: measurements.count_blocks(),
            reads: measurements.read_count,
            failed_reads: measurements.failed_read_count,
            read_latency_ms: (&measurements.read_latency).into(),
            is_sustained: rate.is_some()
                && latency_ms.p99 <= MAX_SUSTAINED_P99_MILLIS
                && measurements.unknown_count + measurements.unsent_count == 0
                && !measurements.refused_counts.contains_key(&RefusalReason::Contended)
                && kinds.iter().all(is_kind_sustained),
            kinds,
            max_feed_lag_ms: None,
            timeline: seconds
                .map(|(second, entry)| TimelineEntry {
                    second,
                    committed: entry.committed_count,
                    outcomes: entry.latency.count_from_millis(0.0),
                    late_outcomes: entry.latency.count_from_millis(MAX_SUSTAINED_P99_MILLIS),
                    latency_ms: (&entry.latency).into(),
                    read_latency_ms: (&entry.read_latency).into(),
                })
                .collect(),
        }
    }

    pub(crate) fn set_feed_lag(&mut self, max_lag: Duration) {
        self.max_feed_lag_ms = Some(max_lag.as_secs_f64() * 1e3);
        self.is_sustained &= max_lag <= MAX_SUSTAINED_FEED_LAG;
    }
}

pub fn compute_ratio(numerator: u64, denominator: u64) -> f64 {
    numerator as f64 / denominator.max(1) as f64
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms", self.p50, self.p99, self.max)
    }
}

/// One line.
impl fmt::Display for StepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { committed_per_second, latency_ms, max_commit_gap_ms, unknown, unsent, .. } =
            self;
        if let Some(rate) = self.rate {
            let verdict = if self.is_sustained { "sustained" } else { "NOT sustained" };
            write!(formatter, "rate {rate} {verdict}: ")?;
        }
        let refused_percent = 100.0 * compute_ratio(self.refused, self.submitted);
        write!(
            formatter,
            "{committed_per_second} committed/s, {latency_ms}, gap {max_commit_gap_ms:.0} ms, \
             {refused_percent:.1}% refused, {unknown} unknown, {unsent} unsent"
        )
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "second  committed  p50 ms  p99 ms  max ms")?;
        for TimelineEntry {
            second, committed, latency_ms: LatencyReport { p50, p99, max }, ..
        } in &self.timeline
        {
            writeln!(formatter, "{second:>6} {committed:>10} {p50:>7.0} {p99:>7.0} {max:>7.0}")?;
        }
        let Self { workload, accounts, seed, generator_count, client_count, .. } = self;
        writeln!(formatter, "\nworkload    {workload}, {accounts} accounts, seed {seed}")?;
        writeln!(formatter, "clients     {client_count}, in {generator_count} generator(s)")?;
        let CpuUsage { thread_count, cores, max_thread_utilization } = self.generator_cpu;
        writeln!(
            formatter,
            "generators  {cores:.2} cores on {thread_count} thread(s), the busiest at {:.0}%",
            100.0 * max_thread_utilization
        )?;
        self.steps.iter().try_for_each(|step| writeln!(formatter, "step        {step}"))?;
        let StepReport { submitted, committed, refused, block_count, reads, failed_reads, .. } =
            &self.summary;
        writeln!(formatter, "result      {}", self.summary)?;
        writeln!(
            formatter,
            "payments    {submitted} submitted, {committed} committed, {refused} refused, in {block_count} block(s)"
        )?;
        writeln!(formatter, "sends       {:.3} per payment", self.sends_per_payment)?;
        if let Some(wait_ms) = self.max_connection_wait_ms {
            writeln!(formatter, "http        waited up to {wait_ms:.0} ms for an idle connection")?;
        }
        if let Some(serial_share) = self.serial_committed_share {
            let (actual, serial) = (100.0 * self.committed_share, 100.0 * serial_share);
            writeln!(formatter, "committed   {actual:.2}%; a serial ledger commits {serial:.2}%")?;
        }
        if self.duplicates > 0 {
            writeln!(
                formatter,
                "duplicates  {}, {} unknown, {}",
                self.duplicates, self.unknown_duplicates, self.duplicate_latency_ms
            )?;
        }
        if let Some(GreedyReport { committed_per_second, .. }) = self.greedy {
            writeln!(formatter, "greedy      {committed_per_second} committed/s")?;
        }
        for (reason, count) in &self.refused_by_reason {
            writeln!(formatter, "refused     {count} {reason}")?;
        }
        if *reads > 0 {
            writeln!(
                formatter,
                "reads       {reads}, {failed_reads} failed, {}",
                self.read_latency_ms
            )?;
        }
        if let Some(lag_ms) = self.max_feed_lag_ms {
            writeln!(formatter, "feed        at most {lag_ms:.0} ms behind")?;
        }
        for (kind, KindReport { count, refused_by_reason, latency_ms }) in &self.kinds {
            let (kind, refused_count) =
                (format!("{kind:?}"), refused_by_reason.values().sum::<u64>());
            writeln!(
                formatter,
                "kind        {kind:<16}{count:>10}, {refused_count} refused, {latency_ms}"
            )?;
        }
        let scope = if self.is_verified {
            ""
        } else {
            " (this generator only; generator 0 verifies the run)"
        };
        write!(formatter, "violations  {}{scope}", self.violations)?;
        self.violation_messages.iter().try_for_each(|message| write!(formatter, "\n  {message}"))
    }
}
