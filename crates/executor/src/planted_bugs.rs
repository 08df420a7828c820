//! Deliberate bugs in the ledger rules, which show that the simulator's checker detects such bugs.
//!
//! Only the simulator's tests compile this module. A bug applies to the thread that plants it.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Only the lowest `keep` among a shard's sweeps of an account is kept.
    SweepIgnoresKeep,
    /// A sweep ends after its first pass, although another shard may leave its grant unused.
    ShortSweepGrantIsFinal,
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
