//! Limits the operations that a node accepts per block interval to what the cluster executes.
//!
//! A gate that only closes on a backlog would alternate huge and empty blocks. The budget instead
//! shrinks while a backlog builds and grows while there is none, so blocks stay near capacity.

use std::time::Duration;

use crate::context::Context;

/// Execution that takes longer than this from the cut counts as a backlog.
const TARGET_EXECUTION_DELAY: Duration = Duration::from_millis(400);
/// Beyond this delay, nothing is admitted.
const MAX_EXECUTION_DELAY: Duration = Duration::from_millis(800);

pub(crate) struct Admission {
    budget: usize,
    admitted_count: usize,
    execution_delay: Duration,
}

impl Admission {
    pub fn new(initial_budget: usize) -> Self {
        Self { budget: initial_budget, admitted_count: 0, execution_delay: Duration::ZERO }
    }

    /// `outstanding_count` is the number of accepted operations without a reply.
    pub fn has_capacity(&self, outstanding_count: usize, context: &Context) -> bool {
        self.admitted_count < self.budget
            && self.execution_delay < MAX_EXECUTION_DELAY
            && outstanding_count < context.limits.max_outstanding_operation_count
    }

    pub fn record_admission(&mut self, operation_count: usize) {
        self.admitted_count += operation_count;
    }

    /// `backlog_block_count` is the number of cut blocks that the node has not finished.
    pub fn start_interval(&mut self, backlog_block_count: u64, context: &Context) {
        let interval = context.feed.config.block_interval;
        let initial_budget = context.limits.initial_admission_budget;
        // The newest cut is up to one interval old, so only the blocks before it prove a delay.
        self.execution_delay = interval * backlog_block_count.saturating_sub(1).min(1 << 16) as u32;
        let admitted_count = std::mem::take(&mut self.admitted_count);
        if self.execution_delay >= TARGET_EXECUTION_DELAY {
            if admitted_count > 0 {
                self.budget =
                    (self.budget.min(admitted_count) * 4 / 5).max(initial_budget / 64).max(1);
            }
        } else if self.execution_delay < TARGET_EXECUTION_DELAY / 2 {
            let recovered_budget = (self.budget + self.budget / 8 + 1).min(initial_budget);
            self.budget =
                self.budget.max(recovered_budget).max(admitted_count + admitted_count / 2);
        }
    }
}
