//! Computes period usage for a restore, in a second pass over the outcomes.
//!
//! Whether a payment still counts depends on all later updates of its account, which only the end of
//! the first pass knows. After that the payments commute, so they may come in any order.

use std::collections::BTreeMap;

use mergeledger_types::{BlockNumber, PERIOD_CAP_COUNT, PeriodLimits, PeriodUsage, Posting};

use crate::period_changes::PeriodChange;
use crate::table::{AccountIndex, AccountTable};

#[derive(Clone, Copy)]
pub struct BlockTime {
    pub block: BlockNumber,
    pub timestamp_micros: u64,
}

/// A block's updates of one account that add or remove a cap, or change the UTC offset.
#[derive(Clone, Copy)]
pub struct Transition {
    pub time: BlockTime,
    pub old_limits: PeriodLimits,
    pub new_limits: PeriodLimits,
}

/// Returns whether payments count equally under both limits.
pub fn have_equal_counters(left: &PeriodLimits, right: &PeriodLimits) -> bool {
    let list_counters =
        |limits: &PeriodLimits| limits.get_caps().map(|cap| cap.map(|_| limits.utc_offset_seconds));
    list_counters(left) == list_counters(right)
}

impl Transition {
    fn apply_to_usage(&self, usage: PeriodUsage) -> PeriodUsage {
        usage.change_limits(&self.old_limits, &self.new_limits, self.time.timestamp_micros)
    }
}

/// The second pass for one table. Every reset and transition is linear in the amounts. So the final
/// usage is the sum of the checkpoint's usage and of each payment, each taken through the later
/// transitions alone.
#[derive(Default)]
pub struct PeriodRecount {
    /// Each list is in block order.
    transitions: BTreeMap<AccountIndex, Vec<Transition>>,
}

impl PeriodRecount {
    /// Takes an account's transitions in block order, and before any posting.
    pub fn add_transition(
        &mut self,
        table: &mut AccountTable,
        index: AccountIndex,
        transition: Transition,
    ) {
        let usage = table.get_account(index).period_usage;
        table.apply_period_changes(&[PeriodChange::new(
            index,
            &usage,
            &transition.apply_to_usage(usage),
        )]);
        self.transitions.entry(index).or_default().push(transition);
    }

    /// Adds postings of one block that count for periods. `table` has the final limits.
    pub fn add_postings(&self, table: &mut AccountTable, time: BlockTime, postings: &[Posting]) {
        let ids = Vec::from_iter(postings.iter().map(|posting| posting.account));
        for (index, posting) in table.find_indices(&ids).into_iter().zip(postings) {
            let Some(index) = index else { continue };
            let account = table.get_account(index);
            if account.limits.periods.has_limit() {
                let usage = self.compute_final_usage(index, &account.limits.periods, time, posting);
                let sum = add_usages(account.period_usage, usage);
                table.apply_period_changes(&[PeriodChange::new(
                    index,
                    &account.period_usage,
                    &sum,
                )]);
            }
        }
    }

    /// Returns what remains of `posting` after the last transition of its account.
    fn compute_final_usage(
        &self,
        index: AccountIndex,
        final_limits: &PeriodLimits,
        time: BlockTime,
        posting: &Posting,
    ) -> PeriodUsage {
        let transitions = self.transitions.get(&index).map_or(&[][..], Vec::as_slice);
        // An update governs the payments of its own block.
        let later = &transitions[transitions.partition_point(|it| it.time.block <= time.block)..];
        let limits = later.first().map_or(final_limits, |transition| &transition.old_limits);
        let [debits, credits] =
            [posting.amount.min(0), posting.amount.max(0)].map(i64::unsigned_abs);
        let (amounts, caps) = ([debits, credits, debits, credits], limits.get_caps());
        let amounts =
            std::array::from_fn(|cap_index| caps[cap_index].map_or(0, |_| amounts[cap_index]));
        let usage = PeriodUsage::new(limits.compute_day(time.timestamp_micros), amounts);
        later.iter().fold(usage, |usage, transition| transition.apply_to_usage(usage))
    }
}

/// Keeps the later day, and adds only the amounts of equal periods. A sum within the last period is
/// at most a cap. It wraps so that no stored value can panic.
fn add_usages(left: PeriodUsage, right: PeriodUsage) -> PeriodUsage {
    let day = left.day.max(right.day);
    let [left, right] = [left, right].map(|usage| usage.advance_day(day).get_amounts());
    let sums: [u64; PERIOD_CAP_COUNT] =
        std::array::from_fn(|index| left[index].wrapping_add(right[index]));
    PeriodUsage::new(day, sums)
}
