//! Computes period usage for a restore, in a second pass over the outcomes.
//!
//! Whether a payment still counts depends on all later updates of its account, which only the end of
//! the first pass knows. After that the payments commute, so they may come in any order.

use std::collections::BTreeMap;

use mergeledger_types::{AccountId, BlockNumber, PeriodLimits, PeriodUsage, RecordView};

use crate::counter_changes::{CounterChange, Counters};
use crate::release::held_changes::{HeldChange, HoldRelease};
use crate::table::{AccountIndex, AccountTable};

#[derive(Clone, Copy)]
pub struct BlockTime {
    pub block: BlockNumber,
    pub timestamp_micros: u64,
}

/// A block's updates of one account that add or remove a limit, or change the UTC offset.
#[derive(Clone, Copy)]
pub struct Transition {
    pub time: BlockTime,
    pub old_limits: PeriodLimits,
    pub new_limits: PeriodLimits,
}

/// Returns whether payments count equally under both limits.
pub fn have_equal_counters(left: &PeriodLimits, right: &PeriodLimits) -> bool {
    let list_counters = |limits: &PeriodLimits| {
        let offset = limits.has_limit().then_some(limits.utc_offset_seconds);
        (
            limits.get_caps().map(|it| it.is_some()),
            limits.get_count_limits().map(|it| it.is_some()),
            offset,
        )
    };
    list_counters(left) == list_counters(right)
}

impl Transition {
    fn apply_to_usage(&self, usage: PeriodUsage) -> PeriodUsage {
        usage.change_limits(&self.old_limits, &self.new_limits, self.time.timestamp_micros)
    }
}

/// What one committed operation does to the usage of one account.
#[derive(Clone, Copy)]
pub struct UsageEntry {
    pub account: AccountId,
    /// By side. The operation counts once on each side that has an amount.
    amounts: [u64; 2],
    settlement: Option<HoldRelease>,
}

/// Replaces `entries` with those of the committed `record`, one per account.
pub fn collect_usage_entries(record: RecordView, entries: &mut Vec<UsageEntry>) {
    entries.clear();
    if let Some(change) = record.get_held_change() {
        let mergeledger_types::HeldChange { account, placed, released, placed_at_micros, .. } =
            change;
        let settlement = Some(HoldRelease { released, placed_at_micros });
        entries.push(UsageEntry { account, amounts: [placed, 0], settlement });
    }
    for posting in record.iter_postings().filter(|posting| posting.counts_for_periods) {
        let account = posting.account;
        let index =
            entries.iter().position(|entry| entry.account == account).unwrap_or_else(|| {
                entries.push(UsageEntry { account, amounts: [0; 2], settlement: None });
                entries.len() - 1
            });
        // Only a side without any cap can saturate.
        let amount = &mut entries[index].amounts[usize::from(posting.amount > 0)];
        *amount = amount.saturating_add(posting.amount.unsigned_abs());
    }
}

/// A [`PeriodUsage`] without its amounts and counts. It depends on no payment.
#[derive(Clone, Copy)]
struct PeriodBounds {
    day: i32,
    debit_start_overrides_micros: [u64; 2],
}

impl PeriodBounds {
    fn new(PeriodUsage { day, debit_start_overrides_micros, .. }: PeriodUsage) -> Self {
        Self { day, debit_start_overrides_micros }
    }

    fn to_usage(self) -> PeriodUsage {
        let Self { day, debit_start_overrides_micros } = self;
        PeriodUsage { day, debit_start_overrides_micros, ..PeriodUsage::default() }
    }
}

/// The second pass for one table. Every reset and transition is linear in the amounts and counts. So
/// the final usage is the sum of the checkpoint's usage and of each operation, each taken through the
/// later transitions alone. A release adds a negative amount, modulo 2^64.
#[derive(Default)]
pub struct PeriodRecount {
    /// Each list is in block order, and has the bounds that precede each transition.
    transitions: BTreeMap<AccountIndex, Vec<(PeriodBounds, Transition)>>,
    /// By account index, the bounds after the last transition, or else those of the checkpoint.
    final_bounds: Vec<PeriodBounds>,
}

impl PeriodRecount {
    /// Takes an account's transitions in block order, and before any entry.
    pub fn add_transition(
        &mut self,
        table: &mut AccountTable,
        index: AccountIndex,
        transition: Transition,
    ) {
        let usage = table.get_account(index).period_usage;
        set_usage(table, index, transition.apply_to_usage(usage));
        self.transitions.entry(index).or_default().push((PeriodBounds::new(usage), transition));
    }

    /// Adds entries of one block. `table` has the final limits.
    pub fn add_entries(
        &mut self,
        table: &mut AccountTable,
        time: BlockTime,
        entries: &[UsageEntry],
    ) {
        if self.final_bounds.is_empty() {
            let get_bounds = |index| PeriodBounds::new(table.get_account(index).period_usage);
            self.final_bounds = (0..table.get_account_count()).map(get_bounds).collect();
        }
        let ids = Vec::from_iter(entries.iter().map(|entry| entry.account));
        for (index, entry) in table.find_indices(&ids).into_iter().zip(entries) {
            let Some(index) = index else { continue };
            let account = table.get_account(index);
            if account.limits.periods.has_limit() {
                let usage = self.compute_final_usage(index, &account.limits.periods, time, entry);
                set_usage(table, index, add_usages(account.period_usage, usage));
            }
        }
    }

    /// Returns what remains of `entry` after the last transition of its account.
    fn compute_final_usage(
        &self,
        index: AccountIndex,
        final_limits: &PeriodLimits,
        time: BlockTime,
        entry: &UsageEntry,
    ) -> PeriodUsage {
        let transitions = self.transitions.get(&index).map_or(&[][..], Vec::as_slice);
        // An update governs the payments of its own block.
        let later = &transitions[transitions.partition_point(|it| it.1.time.block <= time.block)..];
        let (bounds, limits) = match later.first() {
            Some((bounds, transition)) => (*bounds, &transition.old_limits),
            None => (self.final_bounds[index as usize], final_limits),
        };
        let usage = bounds.to_usage().advance_time(limits, time.timestamp_micros);
        let get_restored = |it| HeldChange::new(it, usage.compute_debit_starts(limits)).restored;
        let restored = entry.settlement.map_or([0; 2], get_restored);
        let [debits, credits] = entry.amounts;
        let amounts =
            [debits.wrapping_sub(restored[0]), credits, debits.wrapping_sub(restored[1]), credits];
        let (caps, count_limits) = (limits.get_caps(), limits.get_count_limits());
        let usage = usage
            .with_amounts(std::array::from_fn(|index| caps[index].map_or(0, |_| amounts[index])))
            .with_counts(
                [0, 1].map(|side| (count_limits[side].is_some() && entry.amounts[side] > 0).into()),
            );
        later.iter().fold(usage, |usage, (_, transition)| transition.apply_to_usage(usage))
    }
}

fn set_usage(table: &mut AccountTable, index: AccountIndex, period_usage: PeriodUsage) {
    let old = Counters::from(&table.get_account(index));
    table.apply_counter_changes(&[CounterChange::new(
        index,
        &old,
        &Counters { period_usage, ..old },
    )]);
}

/// Keeps the later day, and adds only the amounts and counts of equal periods. The sums wrap, because
/// a release may precede its hold.
fn add_usages(left: PeriodUsage, right: PeriodUsage) -> PeriodUsage {
    let day = left.day.max(right.day);
    let [left, right] = [left, right].map(|usage| usage.advance_day(day));
    let add_amounts =
        |index: usize| left.get_amounts()[index].wrapping_add(right.get_amounts()[index]);
    let add_counts = |side: usize| left.get_counts()[side].wrapping_add(right.get_counts()[side]);
    left.with_amounts(std::array::from_fn(add_amounts)).with_counts([0, 1].map(add_counts))
}
