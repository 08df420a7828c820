//! Limits the operations that a node accepts per block interval to what the cluster executes.
//!
//! While there is a backlog, the budget is the recent rate of replies, corrected in proportion to
//! the backlog. It does not depend on the previous budget: a backlog shows several intervals late,
//! and reductions that compound over those leave the executors idle. See `journal/overload.md`.

use std::time::Duration;

use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;

use crate::context::Context;

/// Without a backlog, the watermark trails the newest cut by up to this many blocks.
const NORMAL_WATERMARK_LAG_BLOCK_COUNT: u64 = 2;
/// The backlog is measured in this unit, or in block intervals if those are longer.
const BACKLOG_STEP: Duration = DEFAULT_BLOCK_INTERVAL;
/// The budget as a percentage of the reply rate, for a backlog of 1, 2, ... steps.
const BUDGET_PERCENTAGES: [usize; 5] = [125, 110, 100, 90, 70];
/// Up to this backlog, the percentage applies to the peak rate. A stalled sequencer or a brief
/// pause lowers the reply rate, although the cluster can execute as much as before.
const MAX_PEAK_RATE_STEP_COUNT: usize = 2;
/// The peak rate loses its size divided by this per step.
const PEAK_DECAY_DIVISOR: usize = 32;
/// Without a backlog, an unused budget loses its size divided by this per step.
const BUDGET_DECAY_DIVISOR: usize = 16;

#[derive(Default)]
pub(crate) struct Admission {
    budget: usize,
    admitted_count: usize,
    /// At the start of the interval.
    outstanding_count: usize,
    has_backlog: bool,
    rates: Rates,
}

/// Operations per interval.
#[derive(Default)]
struct Rates {
    /// A moving average of the operations that this node answered.
    reply: usize,
    /// What `reply` would be if every row had the same load. A node without clients of its own must
    /// be ready for those of a failed sibling.
    row_share: usize,
    /// A slowly decaying maximum of both, which outlasts a stall.
    peak: usize,
}

impl Admission {
    pub fn new(initial_budget: usize) -> Self {
        Self { budget: initial_budget, ..Self::default() }
    }

    pub fn has_capacity(&self, context: &Context) -> bool {
        self.admitted_count < self.budget
            && self.outstanding_count + self.admitted_count
                < context.limits.max_outstanding_operation_count
    }

    pub fn has_spare_capacity(&self, context: &Context) -> bool {
        !self.has_backlog && self.has_capacity(context)
    }

    pub fn record_admission(&mut self, operation_count: usize) {
        self.admitted_count += operation_count;
    }

    /// `outstanding_count` is the number of accepted operations without a reply, and
    /// `executed_count` the number that this node's replicas executed in the last interval.
    pub fn start_interval(
        &mut self,
        outstanding_count: usize,
        executed_count: usize,
        context: &Context,
    ) {
        let admitted_count = std::mem::take(&mut self.admitted_count);
        let answered_count =
            (self.outstanding_count + admitted_count).saturating_sub(outstanding_count);
        self.outstanding_count = outstanding_count;
        let step_block_count = context.feed.config.convert_to_block_count(BACKLOG_STEP) as usize;
        let row_share = executed_count / usize::from(context.feed.config.row_count);
        self.rates.record_interval(answered_count, row_share, step_block_count);

        let backlog_step_count = measure_backlog(context);
        self.has_backlog = backlog_step_count > 0;
        let initial_budget = context.limits.initial_admission_budget;
        let min_budget = initial_budget.div_ceil(64);
        tracing::trace!(
            self.budget,
            admitted_count,
            answered_count,
            backlog_step_count,
            "ended an interval"
        );
        self.budget = match backlog_step_count.checked_sub(1) {
            None => {
                let demand = admitted_count.max(self.rates.peak);
                let recovered_budget =
                    (self.budget + self.budget / 4).clamp(min_budget, initial_budget);
                track_demand(self.budget, demand, step_block_count).max(recovered_budget)
            }
            Some(index) => match BUDGET_PERCENTAGES.get(index) {
                Some(percentage) => {
                    let is_brief = backlog_step_count <= MAX_PEAK_RATE_STEP_COUNT;
                    let rate = if is_brief { self.rates.peak } else { self.rates.reply };
                    (rate * percentage / 100).max(min_budget)
                }
                // If even empty blocks take longer than the interval, the backlog never drains, and
                // a budget of 0 would reject every operation forever.
                None => min_budget.saturating_sub(outstanding_count),
            },
        };
    }
}

impl Rates {
    fn record_interval(
        &mut self,
        answered_count: usize,
        row_share: usize,
        step_block_count: usize,
    ) {
        let weight = 4 * step_block_count;
        self.reply = (self.reply * (weight - 1) + answered_count).div_ceil(weight);
        self.row_share = (self.row_share * (weight - 1) + row_share).div_ceil(weight);
        let decay = self.peak.div_ceil(PEAK_DECAY_DIVISOR * step_block_count);
        self.peak = (self.peak - decay).max(self.reply).max(self.row_share);
    }
}

/// Returns the backlog in steps. The watermark shows the backlog of the rows that the ledger depends
/// on, so all nodes see the same.
fn measure_backlog(context: &Context) -> usize {
    let interval = context.feed.config.block_interval;
    let first_excess_block = context.feed.watermark + NORMAL_WATERMARK_LAG_BLOCK_COUNT + 1;
    let backlog = context.feed.get_block_age(first_excess_block, context.now);
    ((backlog + interval / 2).as_micros() / BACKLOG_STEP.max(interval).as_micros()) as usize
}

/// Returns the next budget of a node without a backlog: 150% of `demand`, reached slowly from above.
///
/// Clients back off after a rejection, so a full interval is often followed by a nearly empty one.
/// If that reduced the budget at once, their next burst would be rejected too, and an idle node
/// would alternate forever. See `journal/multi-core-nodes.md`.
fn track_demand(budget: usize, demand: usize, step_block_count: usize) -> usize {
    let decay = budget.div_ceil(BUDGET_DECAY_DIVISOR * step_block_count);
    (budget - decay).max(demand * 3 / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_grows_while_full_and_empty_intervals_alternate() {
        for step_block_count in [1, 4, 10] {
            let after_full = track_demand(100_000, 100_000, step_block_count);
            let after_empty = track_demand(after_full, 0, step_block_count);
            assert!(after_empty > 130_000, "the budget is {after_empty}");
        }
    }

    #[test]
    fn unused_budget_returns_to_the_demand() {
        let budget = (0..60).fold(1_000_000, |budget, _| track_demand(budget, 20_000, 1));
        assert_eq!(budget, 30_000);
    }
}
