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
/// Without a backlog, an unused budget loses its size divided by this per step.
const BUDGET_DECAY_DIVISOR: usize = 16;

pub(crate) struct Admission {
    budget: usize,
    admitted_count: usize,
    /// At the start of the interval.
    outstanding_count: usize,
    /// A moving average of the operations answered per interval.
    reply_rate: usize,
}

impl Admission {
    pub fn new(initial_budget: usize) -> Self {
        Self { budget: initial_budget, admitted_count: 0, outstanding_count: 0, reply_rate: 0 }
    }

    pub fn has_capacity(&self, context: &Context) -> bool {
        self.admitted_count < self.budget
            && self.outstanding_count + self.admitted_count
                < context.limits.max_outstanding_operation_count
    }

    pub fn record_admission(&mut self, operation_count: usize) {
        self.admitted_count += operation_count;
    }

    /// `outstanding_count` is the number of accepted operations without a reply.
    pub fn start_interval(&mut self, outstanding_count: usize, context: &Context) {
        let admitted_count = std::mem::take(&mut self.admitted_count);
        let answered_count =
            (self.outstanding_count + admitted_count).saturating_sub(outstanding_count);
        self.outstanding_count = outstanding_count;
        let step_block_count = context.feed.convert_to_block_count(BACKLOG_STEP) as usize;
        let weight = 4 * step_block_count;
        self.reply_rate = (self.reply_rate * (weight - 1) + answered_count).div_ceil(weight);

        // The watermark shows the backlog of the rows that the ledger depends on, so all nodes see
        // the same.
        let interval = context.feed.config.block_interval;
        let first_excess_block = context.feed.watermark + NORMAL_WATERMARK_LAG_BLOCK_COUNT + 1;
        let backlog = context.feed.get_block_age(first_excess_block, context.now);
        let backlog_step_count =
            (backlog + interval / 2).as_micros() / BACKLOG_STEP.max(interval).as_micros();
        let initial_budget = context.limits.initial_admission_budget;
        let min_budget = initial_budget.div_ceil(64);
        tracing::trace!(self.budget, admitted_count, backlog_step_count, "ended an interval");
        self.budget = match (backlog_step_count as usize).checked_sub(1) {
            None => {
                let demand = admitted_count.max(self.reply_rate);
                let recovered_budget =
                    (self.budget + self.budget / 4).clamp(min_budget, initial_budget);
                track_demand(self.budget, demand, step_block_count).max(recovered_budget)
            }
            Some(index) => match BUDGET_PERCENTAGES.get(index) {
                Some(percentage) => (self.reply_rate * percentage / 100).max(min_budget),
                // If even empty blocks take longer than the interval, the backlog never drains, and
                // a budget of 0 would reject every operation forever.
                None => min_budget.saturating_sub(outstanding_count),
            },
        };
    }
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
