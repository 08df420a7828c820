//! A window on unfinished cost. See `journal/one-controller.md`.
//!
//! As in BBR, the window is a measured *rate* times a target delay, and periodic probes drain the queue
//! to measure the *base delay*, which no lower load would shorten. As in CoDel, only a delay that stays
//! above the target lowers the rate at once, so a stall does not.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use mergeledger_types::MonotonicTime;

/// The target delay is at least this multiple of the base delay. A probe halves the load, so a
/// base delay that includes a queue falls with each probe.
const BASE_DELAY_FACTOR: f64 = 1.5;
/// A shorter delay is no queue, because a busy event loop alone causes it. In periods.
const MIN_QUEUE_DELAY: f64 = 0.5;
/// The shortest interval over which a rate is measured, in periods.
const RATE_PERIOD_COUNT: f64 = 2.5;
/// The weight of a new measurement of the rate while a queue stands.
const RATE_WEIGHT: f64 = 0.25;
/// A peak rate is forgotten after one to two times this many periods with a short delay.
const PEAK_PERIOD_COUNT: u32 = 8;
/// The time between two probes of a late window, in periods. Any other takes part in every fourth.
const PROBE_PERIOD_COUNT: u64 = 16;

/// What a period's credit depends on, apart from the window's own measurements.
#[derive(Clone, Copy, Debug)]
pub(super) struct WindowInputs {
    /// The target delay while the base delay is short.
    pub min_target_delay: f64,
    /// Replaces a higher rate in this period.
    pub max_rate: f64,
    /// Replaces a lower rate, also one that `max_rate` has set.
    pub min_rate: f64,
    /// The same on all nodes, because a probe drains the queue only if all of them take part.
    pub period_number: u64,
    /// Callers have more cost than their credits cover.
    pub has_backlog: bool,
}

/// A window at the start of a period.
#[derive(Clone, Copy)]
pub(super) struct WindowState {
    rate: f64,
    unfinished_cost: f64,
    base_delay: f64,
    is_draining: bool,
}

impl WindowState {
    /// Returns the cost that the period may admit. That is the rate at the target delay. A period
    /// corrects an excess over `min_response_time + 1` periods, because it shows in the delay late.
    pub fn compute_credit(self, min_target_delay: f64, min_response_time: f64) -> f64 {
        let [target_delay, response_time] = [min_target_delay, min_response_time]
            .map(|delay| compute_target_delay(delay, self.base_delay));
        let excess_cost = self.unfinished_cost - self.rate * (target_delay + 1.0);
        let credit = (self.rate - excess_cost / (response_time + 1.0)).max(0.0);
        if self.is_draining { credit / 2.0 } else { credit }
    }
}

fn compute_target_delay(min_target_delay: f64, base_delay: f64) -> f64 {
    min_target_delay.max(BASE_DELAY_FACTOR * base_delay)
}

/// Delays are in periods, and rates in cost per period.
pub(super) struct Window {
    period: Duration,
    initial_rate: f64,
    rate: f64,
    /// The highest measured rate of each `PEAK_PERIOD_COUNT`. The current one is first.
    peak_rates: [f64; 2],
    timely_period_count: u32,
    /// The cost that finished in the last period in which any did.
    recent_rate: f64,
    /// Every delay in the interval of the last measured rate was above the target.
    is_overloaded: bool,
    has_backlog: bool,
    base_delay: f64,
    target_delay: f64,
    last_delay: f64,
    probe: Probe,
    /// The last `period_number / PROBE_PERIOD_COUNT`.
    probe_number: u64,
    /// The lowest delay since the last probe began.
    probe_delay: f64,
    totals: Totals,
    period_start_totals: Totals,
    period_start_time: MonotonicTime,
    progress_time: MonotonicTime,
    /// The unfinished cost of earlier periods, integrated over the current one so far.
    queued_cost: f64,
    /// The unfinished ones, oldest first.
    cohorts: VecDeque<Cohort>,
    /// The oldest is first, and starts the interval of the next rate.
    samples: VecDeque<Sample>,
}

/// Since the start of the process. Cost finishes in about the order of its admission.
#[derive(Clone, Copy, Default)]
struct Totals {
    admitted_cost: u64,
    finished_cost: u64,
}

/// The cost that one period has admitted. Its delay lasts from the period's end until half has finished.
struct Cohort {
    end_time: MonotonicTime,
    /// Of its period, which a pause of the process lengthens.
    duration: f64,
    cost: u64,
    /// The `Totals::finished_cost` that ends the delay.
    median_cost: u64,
}

/// A time at which cost has finished.
struct Sample {
    time: MonotonicTime,
    finished_cost: u64,
    is_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Probe {
    Idle,
    /// The credit is halved until the cohorts that ended by `start_time` have finished.
    Draining {
        start_time: MonotonicTime,
    },
    /// The last cohort with a halved credit is unfinished.
    Measuring {
        cohort_end_time: MonotonicTime,
    },
}

impl Window {
    pub fn new(period: Duration, initial_rate: f64) -> Self {
        Self {
            period,
            initial_rate,
            rate: initial_rate,
            peak_rates: [0.0; 2],
            timely_period_count: 0,
            recent_rate: 0.0,
            is_overloaded: false,
            has_backlog: false,
            base_delay: 0.0,
            target_delay: 1.0,
            last_delay: 0.0,
            probe: Probe::Idle,
            probe_number: 0,
            probe_delay: 0.0,
            totals: Totals::default(),
            period_start_totals: Totals::default(),
            period_start_time: MonotonicTime::default(),
            progress_time: MonotonicTime::default(),
            queued_cost: 0.0,
            cohorts: VecDeque::new(),
            samples: VecDeque::new(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Returns the unfinished cost at which a period gets no credit.
    pub fn get_size(&self) -> f64 {
        2.0 * self.rate * (self.target_delay + 1.0)
    }

    pub fn get_unfinished_cost(&self) -> u64 {
        self.totals.admitted_cost - self.totals.finished_cost
    }

    /// Returns the cost that the current period has admitted.
    pub fn get_period_cost(&self) -> u64 {
        self.totals.admitted_cost - self.period_start_totals.admitted_cost
    }

    /// Unlike `is_late`, this also holds during a stall.
    pub fn is_overdue(&self, now: MonotonicTime) -> bool {
        self.cohorts
            .front()
            .is_some_and(|it| self.count_periods(it.end_time, now) > self.target_delay)
    }

    fn is_late(&self) -> bool {
        self.last_delay > self.target_delay
    }

    pub fn record_admission(&mut self, cost: u64) {
        self.totals.admitted_cost += cost;
    }

    /// Call this several times per period, and before `start_period`.
    pub fn record_progress(&mut self, now: MonotonicTime, unfinished_cost: u64) {
        let queued_cost = self.get_unfinished_cost().saturating_sub(self.get_period_cost());
        self.queued_cost +=
            queued_cost as f64 * self.count_periods(self.progress_time, now).min(1.0);
        self.progress_time = now;
        let finished_cost = self.totals.admitted_cost.saturating_sub(unfinished_cost);
        let has_progress = finished_cost > self.totals.finished_cost;
        self.totals.finished_cost = finished_cost;
        while let Some(cohort) = self.cohorts.pop_front_if(|it| it.median_cost <= finished_cost) {
            self.record_delay(self.count_periods(cohort.end_time, now), &cohort);
        }
        if has_progress {
            self.measure_rate(now);
        }
        // The time without unfinished cost says nothing about the capacity.
        if unfinished_cost == 0 {
            self.samples.clear();
            self.is_overloaded = false;
        }
    }

    fn record_delay(&mut self, delay: f64, cohort: &Cohort) {
        self.last_delay = delay;
        self.base_delay = self.base_delay.min(delay);
        self.probe_delay = self.probe_delay.min(delay);
        if !self.has_queue() {
            let duration = cohort.duration.max(delay + cohort.duration / 2.0);
            self.rate = self.rate.max(cohort.cost as f64 / duration);
        }
        if self.probe == (Probe::Measuring { cohort_end_time: cohort.end_time }) {
            self.end_probe();
        }
    }

    fn end_probe(&mut self) {
        // No window could have reached the target, so it is not a queue that has lowered the rate.
        if self.probe_delay > self.target_delay {
            self.rate = self.peak_rates.into_iter().fold(self.rate, f64::max);
        }
        // Other nodes may not have drained their queues yet, so one probe has a bounded effect.
        self.base_delay = self.probe_delay.min(2.0 * self.target_delay);
        self.probe = Probe::Idle;
        // Their rates show the drain, and not the capacity.
        self.samples.clear();
        self.is_overloaded = false;
    }

    fn has_queue(&self) -> bool {
        self.last_delay > MIN_QUEUE_DELAY.max(self.target_delay / 2.0)
    }

    /// Without a queue, or without a backlog, the finish rate is only a lower bound of the capacity.
    fn measure_rate(&mut self, now: MonotonicTime) {
        let finished_cost = self.totals.finished_cost;
        let previous_time = self.samples.back().map_or(now, |sample| sample.time);
        let is_late = self.is_late() || self.is_overdue(now);
        self.samples.push_back(Sample { time: now, finished_cost, is_late });
        let min_interval = RATE_PERIOD_COUNT.max(self.base_delay);
        let is_old = |sample: &Sample| self.count_periods(sample.time, now) >= min_interval;
        let Some(first_index) = self.samples.iter().rposition(is_old) else { return };
        self.samples.drain(..first_index);
        let first = &self.samples[0];
        let rate = finished_cost.saturating_sub(first.finished_cost) as f64
            / self.count_periods(first.time, now);
        self.is_overloaded = self.samples.iter().all(|sample| sample.is_late);
        self.peak_rates[0] = self.peak_rates[0].max(rate);
        let weight = RATE_WEIGHT * self.count_periods(previous_time, now).min(1.0);
        let average_rate = self.rate + weight * (rate - self.rate);
        self.rate = if self.is_overloaded {
            rate.min(average_rate)
        } else if self.has_backlog && self.has_queue() && self.probe == Probe::Idle {
            average_rate
        } else {
            rate.max(self.rate)
        };
    }

    pub fn start_period(&mut self, now: MonotonicTime, inputs: WindowInputs) -> WindowState {
        let (cost, queued_cost) = (self.get_period_cost(), mem::take(&mut self.queued_cost));
        let has_progress = self.close_period(now);
        self.has_backlog = inputs.has_backlog;
        self.target_delay = compute_target_delay(inputs.min_target_delay, self.base_delay);
        self.update_probe(now, inputs);
        // Until it is known whether a late cohort shows a stall or an overload, the queue must not grow.
        let is_late = self.is_late() || has_progress && self.is_overdue(now);
        if self.last_delay <= inputs.min_target_delay && !self.is_overdue(now) {
            self.age_peak_rates();
        }
        let is_undecided = is_late && !self.is_overloaded;
        let rate = if is_undecided { self.rate.min(self.recent_rate) } else { self.rate };
        let rate = rate.min(inputs.max_rate).max(inputs.min_rate);
        // The current value alone would change by a whole block, and the mean alone would lag.
        let current_cost = self.get_unfinished_cost() as f64;
        let unfinished_cost =
            (queued_cost + current_cost.min(cost as f64)).min(current_cost + rate);
        let is_draining = matches!(self.probe, Probe::Draining { .. });
        let state = WindowState { rate, unfinished_cost, base_delay: self.base_delay, is_draining };
        tracing::trace!(
            cost,
            unfinished_cost = unfinished_cost as u64,
            rate = self.rate as u64,
            delay = format!("{:.2}", self.last_delay),
            target_delay = format!("{:.2}", self.target_delay),
            probe = ?self.probe,
            "started a period"
        );
        state
    }

    fn age_peak_rates(&mut self) {
        self.timely_period_count = (self.timely_period_count + 1) % PEAK_PERIOD_COUNT;
        if self.timely_period_count == 0 {
            self.peak_rates = [0.0, self.peak_rates[0]];
        }
    }

    /// Returns whether any cost has finished in the period.
    fn close_period(&mut self, now: MonotonicTime) -> bool {
        let cost = self.get_period_cost();
        let duration = self.count_periods(self.period_start_time, now).max(1.0);
        self.period_start_time = now;
        if cost > 0 {
            let median_cost = self.totals.admitted_cost - cost / 2;
            self.cohorts.push_back(Cohort { end_time: now, duration, cost, median_cost });
        }
        let start_totals = mem::replace(&mut self.period_start_totals, self.totals);
        let finished_cost = self.totals.finished_cost.saturating_sub(start_totals.finished_cost);
        if finished_cost > 0 {
            self.recent_rate = finished_cost as f64;
        }
        finished_cost > 0
    }

    fn update_probe(&mut self, now: MonotonicTime, inputs: WindowInputs) {
        if let Probe::Draining { start_time } = self.probe
            && let Some((oldest, newest)) = self.cohorts.front().zip(self.cohorts.back())
            && oldest.end_time > start_time
        {
            self.probe = Probe::Measuring { cohort_end_time: newest.end_time };
        }
        let probe_number = inputs.period_number / PROBE_PERIOD_COUNT;
        if mem::replace(&mut self.probe_number, probe_number) == probe_number {
            return;
        }
        let limits_callers =
            inputs.has_backlog && BASE_DELAY_FACTOR * self.last_delay > inputs.min_target_delay;
        let has_long_delay = self.last_delay > inputs.min_target_delay;
        let is_due =
            self.is_late() || (limits_callers || has_long_delay) && probe_number.is_multiple_of(4);
        if is_due && self.probe == Probe::Idle {
            (self.probe, self.probe_delay) = (Probe::Draining { start_time: now }, f64::INFINITY);
        } else if !inputs.has_backlog && !has_long_delay {
            // The overload that lowered the rate has ended.
            self.rate = self.rate.max(self.initial_rate.min(2.0 * self.rate));
        }
    }

    fn count_periods(&self, start_time: MonotonicTime, end_time: MonotonicTime) -> f64 {
        (end_time - start_time).div_duration_f64(self.period)
    }
}

#[cfg(test)]
mod tests;
