//! The settlements of one parent in one block, and the order in which they take from its remainder.
//!
//! In order of position, a settlement is *reserved* if it fits the remainder even after all earlier
//! reserved ones, with the same demands whichever of them commit. So any subset of the reserved ones
//! can commit. Any other settlement that fits by itself *waits* until those are decided.

use std::ops::Range;

use mergeledger_types::{
    Leg, Legs, MAX_SETTLEMENT_COUNT, ParentState, RefusalReason, Settlement, SettlementAction,
};

use crate::holds::{HoldChange, OpenHold};

pub struct Family {
    /// After the commits so far.
    pub state: ParentState,
    /// The parent at the start of the block, if it can still be captured.
    pub open_hold: Option<OpenHold>,
    /// Indices into the round's members.
    pub members: Range<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    Reserved,
    Waiting,
}

/// Admits the settlements of one parent.
pub struct Reservations<'a> {
    initial_state: &'a ParentState,
    /// After all reserved settlements, if there are any.
    reserved_state: Option<ParentState>,
    timestamp_micros: u64,
}

/// Returns whether `settlement` only releases held funds, which needs no grant.
pub fn is_release(state: &ParentState, settlement: &Settlement) -> bool {
    state.hold.is_some() && !matches!(settlement.action, SettlementAction::Capture { .. })
}

impl<'a> Reservations<'a> {
    pub fn new(initial_state: &'a ParentState, timestamp_micros: u64) -> Self {
        Self { initial_state, reserved_state: None, timestamp_micros }
    }

    /// Also returns the legs that `settlement` has as the block's first.
    pub fn admit_settlement(
        &mut self,
        settlement: &Settlement,
    ) -> Result<(Admission, Legs), RefusalReason> {
        let legs = self.initial_state.plan_settlement(settlement, self.timestamp_micros)?;
        let Some(state) = &mut self.reserved_state else {
            let state = self.reserved_state.insert(self.initial_state.clone());
            state.apply_legs(&settlement.action, &legs);
            return Ok((Admission::Reserved, legs));
        };
        // At the limit, whether a settlement is exempt depends on the exact remainder.
        if state.settlement_count < MAX_SETTLEMENT_COUNT
            && let Ok(last_legs) = state.plan_settlement(settlement, self.timestamp_micros)
            && iter_demanded_legs(&last_legs).eq(iter_demanded_legs(&legs))
        {
            state.apply_legs(&settlement.action, &last_legs);
            return Ok((Admission::Reserved, legs));
        }
        Ok((Admission::Waiting, legs))
    }
}

fn iter_demanded_legs(legs: &[Leg]) -> impl Iterator<Item = &Leg> {
    legs.iter().filter(|leg| !leg.is_release())
}

/// Returns what the planned `legs` of a hold's settlement return to its payer.
pub fn get_released_amount(legs: &[Leg]) -> u64 {
    legs.last().filter(|leg| leg.is_release()).map_or(0, |leg| leg.amount)
}

/// `state` is that of `previous` after a block's commits.
#[inline]
pub fn compute_hold_change(previous: OpenHold, state: &ParentState) -> Option<HoldChange> {
    match OpenHold::from_state(previous.id, state) {
        None => Some(HoldChange::Closed(previous)),
        Some(hold @ OpenHold { remainder, settlement_count, .. }) => (hold != previous)
            .then_some(HoldChange::Reduced { previous, remainder, settlement_count }),
    }
}
