//! Deliberate bugs in the ledger rules, which show that the simulator's checker detects such bugs.
//!
//! Only the simulator's tests compile this module. A bug applies to the thread that plants it.

use std::cell::Cell;

use mergeledger_types::{Account, ActorId, PeriodUsage};

use crate::delta::DemandKind;
use crate::holds::OpenHold;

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
    MidnightKeepsCount,
    /// The count of debits starts at 0 in each block.
    BlockResetsCount,
    /// Under the rules before version 5, a renewal or release takes 1 also from a count of 0.
    InexactCountUnderflows,
    /// Each block of a window gets the whole per-block cap.
    BlockResetsCapUsage,
    /// The usage of a per-block cap outlasts every second window.
    WindowKeepsCapUsage,
    FloorIgnoresHeld,
    CeilingIgnoresHeld,
    SweepKeepIncludesHeld,
    FreezeRefusesVoid,
    CaptureIgnoresFreeze,
    CaptureIgnoresPeriodLimits,
    RefundUsesPeriodLimits,
    HoldExpiresEarly,
    HoldExpiresLate,
    HoldLosesCode,
    /// Only a block with other operations of the shard has expiries.
    IdleShardExpiresNothing,
    HoldLimitIsOneHigher,
    ReleaseRestoresAnyPeriod,
    ReleaseRestoresNothing,
    /// A restore omits the captures that leave a hold open.
    RestoreKeepsRemainder,
    /// A repeat executes, although the block that was unfinished has stored its key.
    UnfinishedKeyStaysUnused,
    /// A checkpoint has no actor for its deferred payments.
    CheckpointOmitsActors,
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

/// Returns whether [`inject_staged_account`] may change an account.
pub(crate) fn is_account_bug_planted() -> bool {
    use PlantedBug::*;
    matches!(
        PLANTED_BUG.get(),
        Some(
            FloorIgnoresHeld
                | CeilingIgnoresHeld
                | MidnightResetsMonth
                | MidnightKeepsDay
                | MonthEndKeepsMonth
                | NewOffsetResetsUsage
                | MidnightKeepsCount
                | BlockResetsCount
        )
    )
}

/// `staged` is `stored` with the limits and the correct usage at the start of a block.
pub(crate) fn inject_staged_account(stored: &Account, staged: &mut Account) {
    let Account { held, limits, .. } = staged;
    // An update would store the wrong limit.
    match PLANTED_BUG.get().filter(|_| stored.limits == *limits) {
        Some(PlantedBug::FloorIgnoresHeld) => {
            limits.floor = limits.floor.saturating_sub_unsigned(*held)
        }
        Some(PlantedBug::CeilingIgnoresHeld) => {
            limits.ceiling = limits.ceiling.saturating_add_unsigned(*held)
        }
        _ => {}
    }
    *staged = inject_period_usage(stored, *staged);
}

fn inject_period_usage(stored: &Account, staged: Account) -> Account {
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
        Some(PlantedBug::MidnightKeepsCount) if has_day_ended => new.with_counts(old.get_counts()),
        Some(PlantedBug::BlockResetsCount) => PeriodUsage { debit_count_this_day: 0, ..new },
        _ => new,
    };
    Account { period_usage, ..staged }
}

/// Returns the window to which the usage of window `previous` is attributed by a block of `next`.
pub(crate) fn inject_cap_window(previous: u64, next: u64) -> Option<u64> {
    match PLANTED_BUG.get() {
        Some(PlantedBug::BlockResetsCapUsage) => None,
        Some(PlantedBug::WindowKeepsCapUsage) if previous / 2 == next / 2 => Some(next),
        _ => Some(previous),
    }
}

/// Takes the kind of a demand of a hold or a settlement.
pub(crate) fn inject_demand_kind(kind: DemandKind) -> DemandKind {
    match (PLANTED_BUG.get(), kind) {
        (Some(PlantedBug::CaptureIgnoresPeriodLimits), DemandKind::Payment) => DemandKind::Refund,
        (Some(PlantedBug::RefundUsesPeriodLimits), DemandKind::Refund) => DemandKind::Payment,
        _ => kind,
    }
}

/// Takes whether a debit freeze refuses a demand that settles holds.
pub(crate) fn inject_freeze_rule(is_refusable: bool) -> bool {
    match PLANTED_BUG.get() {
        Some(PlantedBug::FreezeRefusesVoid) => true,
        Some(PlantedBug::CaptureIgnoresFreeze) => false,
        _ => is_refusable,
    }
}

pub(crate) fn inject_placed_hold(mut hold: OpenHold) -> OpenHold {
    const SHIFT_MICROS: u64 = 500_000;
    match PLANTED_BUG.get() {
        Some(PlantedBug::HoldExpiresEarly)
            if hold.expires_at_micros > hold.placed_at_micros + SHIFT_MICROS =>
        {
            hold.expires_at_micros -= SHIFT_MICROS
        }
        Some(PlantedBug::HoldExpiresLate)
            if hold.expires_at_micros < hold.placed_at_micros + 100 * SHIFT_MICROS =>
        {
            hold.expires_at_micros += SHIFT_MICROS
        }
        Some(PlantedBug::HoldLosesCode) => hold.code = 0,
        _ => {}
    }
    hold
}

/// Takes the time that decides which usage a release restores.
pub(crate) fn inject_placement_time(placed_at_micros: u64) -> u64 {
    match PLANTED_BUG.get() {
        Some(PlantedBug::ReleaseRestoresAnyPeriod) => placed_at_micros + 86_400_000_000,
        Some(PlantedBug::ReleaseRestoresNothing) => 0,
        _ => placed_at_micros,
    }
}

/// Takes the actors of a checkpoint's deferred payments.
pub(crate) fn inject_checkpoint_actors(mut actors: Vec<ActorId>) -> Vec<ActorId> {
    if is_planted(PlantedBug::CheckpointOmitsActors) {
        actors.fill(ActorId::NONE);
    }
    actors
}
