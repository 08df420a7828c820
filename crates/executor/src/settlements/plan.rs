//! Decides, when a block is staged, which holds, settlements and expiries send demands.

use mergeledger_types::{
    Body, Hold, ParentState, Refusal, RefusalReason, Settlement, SettlementAction, ShardCount,
};

use super::family::{Admission, Family, Reservations, is_release};
use super::{FindParentState, SettlementEffects};
use crate::combiner::PlannedDeltas;
use crate::holds::{HoldChange, HoldTable, OpenHold};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::worklist::{Disposition, Position, Worklist};

/// The expiries of one block, over all shards.
const MAX_BLOCK_EXPIRY_COUNT: usize = 1 << 17;
/// Overrides [`MAX_BLOCK_EXPIRY_COUNT`], because a cluster with many shards has many nodes.
const MIN_SHARD_EXPIRY_LIMIT: usize = 1 << 11;

#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    pub worklist: Worklist<'a>,
    pub holds: &'a HoldTable,
    pub timestamp_micros: u64,
    pub max_open_hold_count: u32,
    pub shard_count: ShardCount,
    pub find_parent_state: FindParentState<'a>,
}

/// An operation that was not refused when its block was staged.
#[derive(Clone, Copy)]
pub(super) struct Member {
    pub position: Position,
    pub admission: Admission,
    /// The index of its first link, if it has demands. For a hold's settlement, it is the payer's.
    pub first_link: u32,
}

#[derive(Default)]
pub struct SettlementPlan {
    pub(super) timestamp_micros: u64,
    /// The new holds, in order of position. One is reserved if the shard's limit has room for it
    /// and for all earlier ones.
    pub(super) placements: Vec<Member>,
    pub(super) free_hold_count: usize,
    /// By family, and within one in order of position.
    pub(super) members: Vec<Member>,
    pub(super) families: Vec<Family>,
    /// With the index of each one's link.
    pub(super) expiries: Vec<(OpenHold, u32)>,
    /// Whether an operation waits that may have to be deferred.
    pub has_waiting_payment: bool,
    /// `None` until all operations are decided or deferred; then the deferred ones.
    pub(super) deferred_positions: Option<Vec<Position>>,
    pub effects: SettlementEffects,
}

pub(super) fn create_refusal(reason: RefusalReason) -> Disposition {
    Disposition::Refused(Refusal { reason, account: None })
}

pub(super) fn get_settlement(worklist: Worklist<'_>, position: Position) -> &Settlement {
    worklist.get_item(position).get_body().get_settlement().expect("a member is a settlement")
}

impl SettlementPlan {
    /// Takes the ascending `positions` of the holds and settlements to execute. Adds those that are
    /// refused without demands to `dispositions`.
    pub fn new(
        input: PlanInput,
        positions: &[Position],
        dispositions: &mut Vec<(Position, Disposition)>,
    ) -> (Self, PlannedDeltas) {
        let PlanInput { worklist, holds, timestamp_micros, .. } = input;
        let free_hold_count =
            (input.max_open_hold_count as usize).saturating_sub(holds.get_hold_count());
        #[cfg(feature = "planted-bugs")]
        let free_hold_count =
            free_hold_count + usize::from(is_planted(PlantedBug::HoldLimitIsOneHigher));
        let mut plan = Self { timestamp_micros, free_hold_count, ..Self::default() };
        let (mut deltas, mut settlements) = (PlannedDeltas::default(), Vec::new());
        for &position in positions {
            match worklist.get_item(position).get_other_body() {
                Some(Body::Hold(hold)) => {
                    let refusal = plan.admit_hold(worklist, position, hold, &mut deltas).err();
                    dispositions.extend(refusal.map(|reason| (position, create_refusal(reason))));
                }
                _ => settlements.push((get_settlement(worklist, position).parent, position)),
            }
        }
        settlements.sort_unstable();
        for family in settlements.chunk_by(|left, right| left.0 == right.0) {
            let positions = family.iter().map(|entry| entry.1);
            plan.admit_family(
                input,
                holds.find_hold(family[0].0),
                positions,
                &mut deltas,
                dispositions,
            );
        }
        let max_expiry_count =
            (MAX_BLOCK_EXPIRY_COUNT / input.shard_count.to_usize()).max(MIN_SHARD_EXPIRY_LIMIT);
        let due_holds = holds.iter_due_holds(timestamp_micros).take(max_expiry_count);
        #[cfg(feature = "planted-bugs")]
        let due_holds = due_holds.filter(|_| {
            worklist.get_length() > 0 || !is_planted(PlantedBug::IdleShardExpiresNothing)
        });
        // An expiry is not in the worklist, and no grant can exclude it.
        for (position, hold) in (worklist.get_length()..).zip(due_holds) {
            plan.expiries.push((hold, deltas.add_expiry(position, &hold)));
            plan.effects.hold_changes.push(HoldChange::Expired(hold));
        }
        (plan, deltas)
    }

    fn admit_hold(
        &mut self,
        worklist: Worklist,
        position: Position,
        hold: &Hold,
        deltas: &mut PlannedDeltas,
    ) -> Result<(), RefusalReason> {
        let item = worklist.get_item(position);
        if !hold.expiry.is_valid_at(self.timestamp_micros)
            || OpenHold::from_hold(item.row.id, hold, self.timestamp_micros).validate().is_err()
        {
            return Err(RefusalReason::InvalidExpiry);
        }
        let (admission, first_link) = if self.placements.len() < self.free_hold_count {
            (Admission::Reserved, deltas.add_hold((position, item.age), hold))
        } else {
            self.has_waiting_payment |= self.free_hold_count > 0;
            (Admission::Waiting, 0)
        };
        self.placements.push(Member { position, admission, first_link });
        Ok(())
    }

    fn admit_family(
        &mut self,
        PlanInput { worklist, timestamp_micros, find_parent_state, .. }: PlanInput,
        open_hold: Option<OpenHold>,
        positions: impl Iterator<Item = Position>,
        deltas: &mut PlannedDeltas,
        dispositions: &mut Vec<(Position, Disposition)>,
    ) {
        let mut state = open_hold.map(|hold| compute_hold_state(hold, timestamp_micros));
        let mut positions = Vec::from_iter(positions);
        if open_hold.is_none() {
            positions.retain(|&position| {
                match find_parent_state(get_settlement(worklist, position)) {
                    Ok(found_state) => _ = state.get_or_insert(close_hold(found_state)),
                    Err(reason) => {
                        dispositions.push((position, create_refusal(reason)));
                        return false;
                    }
                }
                true
            });
        }
        let Some(state) = state else { return };
        let (mut reservations, first_member) =
            (Reservations::new(&state, timestamp_micros), self.members.len());
        for position in positions {
            let settlement = get_settlement(worklist, position);
            match reservations.admit_settlement(settlement) {
                Ok((admission, legs)) => {
                    let (age, mut first_link) = (worklist.get_item(position).age, 0);
                    if admission == Admission::Reserved || is_release(&state, settlement) {
                        first_link = deltas.add_settlement(
                            (position, age),
                            &settlement.action,
                            &state,
                            &legs,
                        );
                    } else {
                        self.has_waiting_payment = true;
                    }
                    self.members.push(Member { position, admission, first_link });
                }
                Err(reason) => dispositions.push((position, create_refusal(reason))),
            }
        }
        let open_hold = open_hold.filter(|hold| timestamp_micros < hold.expires_at_micros);
        self.families.push(Family { state, open_hold, members: first_member..self.members.len() });
    }
}

/// A hold that is due counts as expired, also if a backlog delays its release to a later block.
fn compute_hold_state(hold: OpenHold, timestamp_micros: u64) -> ParentState {
    let mut state = hold.to_state();
    if timestamp_micros >= hold.expires_at_micros {
        state.apply_legs(&SettlementAction::Expire, &[]);
    }
    state
}

/// Only the table of open holds can give a hold a remainder, whatever a search of history returns.
fn close_hold(mut state: ParentState) -> ParentState {
    if state.hold.is_some() {
        state.legs.iter_mut().for_each(|leg| leg.remainder = 0);
    }
    state
}
