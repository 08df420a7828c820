//! Deliberate bugs in the ledger rules, which show that the simulator's checker detects such bugs.
//!
//! Only the simulator's tests compile this module. A bug applies to the thread that plants it.

use std::cell::Cell;

use mergeledger_types::{Account, PeriodUsage};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Only the lowest `keep` among a shard's sweeps of an account is kept.
    SweepIgnoresKeep,
    /// A sweep ends after its first pass, although another shard may leave its grant unused.
    ShortSweepGrantIsFinal,
    MidnightResetsMonth,
    MidnightKeepsDay,
    MonthEndKeepsMonth,
    NewOffsetResetsUsage,
}

thread_local! {
    static PLANTED_BUG: Cell<Option<PlantedBug>> = const { Cell::new(None) };
}

pub fn plant_bug(bug: PlantedBug) {
    PLANTED_BUG.set(Some(bug));
}

pub(crate) fn is_planted(bug: PlantedBug) -> bool {
    PLANTED_BUG.get() == Some(bug)
}

/// `staged` is `stored` with the limits and the correct usage at the start of a block.
pub(crate) fn inject_period_usage(stored: &Account, staged: Account) -> Account {
    let (old, new) = (stored.period_usage, staged.period_usage);
    let reset = PeriodUsage { day: new.day, ..PeriodUsage::default() };
    let [old_offset, new_offset] = [stored, &staged].map(|it| it.limits.periods.utc_offset_seconds);
    let has_day_ended = stored.limits == staged.limits && old.day != new.day;
    let period_usage = match PLANTED_BUG.get() {
        Some(PlantedBug::MidnightResetsMonth) if has_day_ended => reset,
        Some(PlantedBug::MidnightKeepsDay) if has_day_ended => {
            PeriodUsage { debited_this_day: old.debited_this_day, ..new }
        }
        Some(PlantedBug::MonthEndKeepsMonth) if has_day_ended => {
            PeriodUsage { debited_this_month: old.debited_this_month, ..new }
        }
        Some(PlantedBug::NewOffsetResetsUsage) if old_offset != new_offset => reset,
        _ => new,
    };
    Account { period_usage, ..staged }
}
