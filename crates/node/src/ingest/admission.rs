//! Decides how much cost the node admits in each control period. See `journal/one-controller.md`.

use std::time::Duration;

use mergeledger_protocol::flow::ClusterLoad;
use mergeledger_types::MonotonicTime;

use super::window::{Window, WindowInputs};

/// The target for the time from a submit deadline to the outcomes, in control periods. It keeps a
/// block queued behind the executing one, also where short stalls are frequent.
const TARGET_DELAY: f64 = 3.0;
/// Replaces it for a credential whose excess would delay another, and is the target for the time to
/// the certification. The sequencer shares the disks with the entries, and a longer queue there would
/// cost it its leader.
const SHORT_TARGET_DELAY: f64 = 0.5;
/// The certification's target while an append window keeps its queue in the intake. With less, saturated
/// links are idle between blocks.
const INTAKE_TARGET_DELAY: f64 = 1.0;

/// What the node has admitted and not finished.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UnfinishedCost {
    /// Not in a verified block.
    pub total: u64,
    /// The part of `total` that no majority has stored.
    pub uncertified: u64,
}

/// What the rest of the node contributes to a period.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeriodInputs {
    pub cluster_load: ClusterLoad,
    /// Of the newest cut.
    pub block_time: Duration,
    /// The fraction of the credit that the node's memory allows.
    pub memory_ratio: f64,
    pub has_append_window: bool,
}

pub(super) struct Admission {
    period: Duration,
    window: Window,
    /// Unlike `window`, it measures a rate without a leader of the sequencer.
    certification_window: Window,
    available_cost: u64,
    short_delay_cost: u64,
    previous_period_cost: u64,
    /// The largest size that `window` has had.
    max_window_size: u64,
}

impl Admission {
    /// `initial_limit` is a cost per second.
    pub fn new(period: Duration, initial_limit: u64) -> Self {
        let initial_rate = initial_limit as f64 * period.as_secs_f64();
        let window = Window::new(period, initial_rate);
        Self {
            period,
            certification_window: Window::new(period, initial_rate),
            available_cost: initial_rate as u64,
            short_delay_cost: initial_rate as u64,
            previous_period_cost: 0,
            max_window_size: window.get_size() as u64,
            window,
        }
    }

    /// Returns what the current period may admit.
    pub fn get_available_cost(&self) -> u64 {
        self.available_cost
    }

    /// Returns the part of `get_available_cost` that keeps the delay short.
    pub fn get_short_delay_cost(&self) -> u64 {
        self.short_delay_cost
    }

    /// Returns the part of `get_available_cost` that the period has not admitted yet.
    pub fn get_remaining_cost(&self) -> u64 {
        self.available_cost.saturating_sub(self.window.get_period_cost())
    }

    /// Returns the cost per second that the node admits at the target delay.
    pub fn get_limit(&self) -> u64 {
        let rate = self.window.get_rate().min(self.certification_window.get_rate());
        (rate / self.period.as_secs_f64()) as u64
    }

    /// Returns what the last period admitted, without a burst above the window's rate.
    pub fn get_sustained_cost(&self) -> u64 {
        self.previous_period_cost.min(self.window.get_rate() as u64)
    }

    pub fn has_unfinished_cost(&self) -> bool {
        self.window.get_unfinished_cost() > 0
    }

    pub fn is_overdue(&self, now: MonotonicTime) -> bool {
        self.window.is_overdue(now)
    }

    /// The hard limit, which only minimum credits and callers that ignore their credits reach.
    pub fn is_full(&self) -> bool {
        self.window.get_unfinished_cost() >= 2 * self.max_window_size
    }

    pub fn record_admission(&mut self, cost: u64) {
        self.window.record_admission(cost);
        self.certification_window.record_admission(cost);
    }

    pub fn record_progress(&mut self, now: MonotonicTime, cost: UnfinishedCost) {
        self.window.record_progress(now, cost.total);
        self.certification_window.record_progress(now, cost.uncertified);
    }

    pub fn start_period(&mut self, now: MonotonicTime, inputs: PeriodInputs, has_backlog: bool) {
        let PeriodInputs { cluster_load, block_time, memory_ratio, has_append_window } = inputs;
        let certification_delay =
            if has_append_window { INTAKE_TARGET_DELAY } else { SHORT_TARGET_DELAY };
        self.previous_period_cost = self.window.get_period_cost();
        let certification_inputs = WindowInputs {
            min_target_delay: certification_delay,
            max_rate: f64::INFINITY,
            min_rate: 0.0,
            period_number: block_time.div_duration_f64(self.period) as u64,
            has_backlog,
        };
        let is_shared = cluster_load.has_unlimited_beside_limited;
        let window_inputs = WindowInputs {
            min_target_delay: if is_shared { SHORT_TARGET_DELAY } else { TARGET_DELAY },
            // Entries can starve the rounds, and `window` measures nothing while no block ends.
            max_rate: self.certification_window.get_rate(),
            // All nodes see the same queue, so it is for those above the mean to shorten it.
            min_rate: cluster_load.mean_cost as f64,
            ..certification_inputs
        };
        let state = self.window.start_period(now, window_inputs);
        let certification_credit = tracing::trace_span!("certification")
            .in_scope(|| self.certification_window.start_period(now, certification_inputs))
            .compute_credit(certification_delay, certification_delay);
        [self.available_cost, self.short_delay_cost] =
            [TARGET_DELAY, SHORT_TARGET_DELAY].map(|delay| {
                (state.compute_credit(delay, TARGET_DELAY).min(certification_credit) * memory_ratio)
                    as u64
            });
        self.max_window_size = self.max_window_size.max(self.window.get_size() as u64);
    }
}
