//! Decides, when a block is staged, which holds, settlements and expiries send demands.

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{
    Actors, Body, Hold, Legs, ParentState, PaymentId, Refusal, RefusalReason, Scope, Settlement,
    SettlementAction,
};

use super::family::{
    Admission, Family, Reservations, compute_hold_change, get_released_amount, is_release,
};
use super::permissions::{select_permitted_requests, skip_colliding_requests};
use super::{FindParentState, SettlementEffects};
use crate::combiner::LinkList;
use crate::hash::HashSeed;
use crate::holds::{HoldChange, HoldTable, OpenHold};
use crate::id_set::IdSet;
use crate::options::ExecutionOptions;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};
use crate::worklist::{Disposition, Position, WorkItem, Worklist};

/// The expiries of one block, over all shards.
const MAX_BLOCK_EXPIRY_COUNT: usize = 1 << 17;
/// Overrides [`MAX_BLOCK_EXPIRY_COUNT`], because a cluster with many shards has many nodes.
const MIN_SHARD_EXPIRY_LIMIT: usize = 1 << 11;

/// Per hold or settlement. A capture with a fee has four, and a hold one.
const TYPICAL_LINK_COUNT: usize = 3;

#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    pub worklist: Worklist<'a>,
    pub holds: &'a HoldTable,
    pub timestamp_micros: u64,
    pub max_open_hold_count: u32,
    pub actors: &'a Actors,
    pub options: ExecutionOptions,
    pub find_parent_state: FindParentState<'a>,
}

impl PlanInput<'_> {
    /// A hold that is due counts as expired, also if a backlog delays its release to a later block.
    pub(super) fn compute_hold_state(&self, hold: OpenHold) -> ParentState {
        let mut state = hold.to_state();
        if self.timestamp_micros >= hold.expires_at_micros {
            state.apply_legs(&SettlementAction::Expire, &[]);
        }
        state
    }

    /// The parent of the settlement at `position` must not be an open hold.
    pub(super) fn find_closed_parent_state(
        &self,
        position: Position,
    ) -> Result<ParentState, RefusalReason> {
        let settlement = get_settlement(self.worklist, position);
        (self.find_parent_state)(settlement).map(close_hold).map_err(|reason| {
            match find_scope(self.actors, self.worklist, position) {
                Some(scope) if !scope.owns_id(settlement.parent) => RefusalReason::PaymentNotFound,
                _ => reason,
            }
        })
    }

    #[inline(always)]
    pub(super) fn plan_permitted_legs(
        &self,
        state: &ParentState,
        position: Position,
    ) -> Result<Legs, RefusalReason> {
        let settlement = get_settlement(self.worklist, position);
        match find_scope(self.actors, self.worklist, position) {
            Some(scope) if self.options.rules_version < RulesVersion::PROTOCOL_6 => {
                scope.check_settlement_under_rules_5(state, settlement, self.timestamp_micros)?
            }
            Some(scope) => scope.check_settlement(state, settlement, self.timestamp_micros)?,
            None => {}
        }
        state.plan_settlement(settlement, self.timestamp_micros)
    }
}

/// A reserved hold, or the block's only settlement of an open hold. It commits unless a grant excludes
/// it, so its [`HoldChange`] is computed while its body is in the cache.
#[derive(Clone, Copy)]
pub(super) struct PreparedChange {
    pub position: Position,
    /// That of the settlement's first leg, or 0 for a hold.
    pub amount: u64,
    pub released_amount: u64,
    /// See [`Member::void_link`].
    pub void_link: u32,
}

/// Any other settlement that was not refused when its block was staged.
#[derive(Clone, Copy)]
pub(super) struct Member {
    pub position: Position,
    pub admission: Admission,
    /// The index of its `Void` link, if it can release held funds.
    pub void_link: u32,
}

#[derive(Default)]
pub struct SettlementPlan {
    pub(super) timestamp_micros: u64,
    /// Whether the block's rules can return a settlement to its writer.
    pub(super) can_skip: bool,
    /// In order of position, and parallel to the first hold changes of `effects`.
    pub(super) prepared_changes: Vec<PreparedChange>,
    /// The new holds for which the shard's limit has no room after all earlier ones.
    pub(super) waiting_placements: Vec<Position>,
    /// What the limit leaves after the reserved holds.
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
    ) -> (Self, LinkList) {
        let PlanInput { worklist, holds, timestamp_micros, .. } = input;
        let mut positions = positions.to_vec();
        let can_skip = input.options.rules_version >= RulesVersion::PROTOCOL_6;
        if can_skip {
            select_permitted_requests(input, &mut positions, dispositions);
            skip_colliding_requests(worklist, dispositions);
        }
        let free_hold_count =
            (input.max_open_hold_count as usize).saturating_sub(holds.get_hold_count());
        #[cfg(feature = "planted-bugs")]
        let free_hold_count =
            free_hold_count + usize::from(is_planted(PlantedBug::HoldLimitIsOneHigher));
        let mut plan = Self { timestamp_micros, can_skip, free_hold_count, ..Self::default() };
        plan.prepared_changes.reserve(positions.len());
        plan.effects.hold_changes.reserve(positions.len() + positions.len() / 8);
        let mut deltas =
            LinkList::new(TYPICAL_LINK_COUNT * positions.len(), positions.len(), input.options);
        let parents = Vec::from_iter(
            positions.iter().filter_map(|&position| worklist.get_item(position).row.find_parent()),
        );
        let sole_flags = mark_unique_ids(&parents, input.options.seed);
        let (mut settlement_count, mut settlements) = (0, Vec::new());
        for (index, &position) in positions.iter().enumerate() {
            worklist.prefetch_later_bodies(index, |it| positions.get(it).copied());
            let item = worklist.get_item(position);
            let result = if let Some(Body::Hold(hold)) = item.get_other_body() {
                plan.admit_hold(item, position, hold, &mut deltas)
            } else {
                holds.prefetch_later_holds(settlement_count, |it| parents.get(it).copied());
                let (parent, is_sole) = (parents[settlement_count], sole_flags[settlement_count]);
                settlement_count += 1;
                let hold = holds.find_hold(parent);
                let Some(hold) =
                    hold.filter(|it| is_sole && timestamp_micros < it.expires_at_micros)
                else {
                    settlements.push((parent, position, hold.is_some()));
                    continue;
                };
                plan.admit_sole_settlement(input, position, hold, &mut deltas)
            };
            dispositions.extend(result.err().map(|reason| (position, create_refusal(reason))));
        }
        plan.has_waiting_payment = free_hold_count > 0 && !plan.waiting_placements.is_empty();
        settlements.sort_unstable();
        plan.members.reserve(settlements.len());
        plan.families.reserve(settlements.len());
        let (mut settlement_indices, mut positions) = (0.., Vec::new());
        for family in settlements.chunk_by(|left, right| left.0 == right.0) {
            positions.clear();
            for (entry, index) in family.iter().zip(&mut settlement_indices) {
                worklist.prefetch_later_bodies(index, |it| Some(settlements.get(it)?.1));
                positions.push(entry.1);
            }
            let (parent, _, is_open) = family[0];
            let open_hold = is_open.then(|| holds.find_hold(parent)).flatten();
            plan.admit_family(input, open_hold, &mut positions, &mut deltas, dispositions);
        }
        let max_expiry_count = (MAX_BLOCK_EXPIRY_COUNT / input.options.shard_count.to_usize())
            .max(MIN_SHARD_EXPIRY_LIMIT);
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
        item: WorkItem,
        position: Position,
        hold: &Hold,
        deltas: &mut LinkList,
    ) -> Result<(), RefusalReason> {
        let open_hold = OpenHold::from_hold(item.row.id, hold, self.timestamp_micros);
        if !hold.expiry.is_valid_at(self.timestamp_micros) || open_hold.validate().is_err() {
            return Err(RefusalReason::InvalidExpiry);
        }
        if self.free_hold_count == 0 {
            self.waiting_placements.push(position);
            return Ok(());
        }
        self.free_hold_count -= 1;
        deltas.add_hold((position, item.age), hold);
        #[cfg(feature = "planted-bugs")]
        let open_hold = crate::planted_bugs::inject_placed_hold(open_hold);
        self.effects.hold_changes.push(HoldChange::Placed(open_hold));
        let change = PreparedChange { position, amount: 0, released_amount: 0, void_link: 0 };
        self.prepared_changes.push(change);
        Ok(())
    }

    /// `hold` must not be due.
    fn admit_sole_settlement(
        &mut self,
        input @ PlanInput { worklist, .. }: PlanInput,
        position: Position,
        hold: OpenHold,
        deltas: &mut LinkList,
    ) -> Result<(), RefusalReason> {
        let (settlement, mut state) = (get_settlement(worklist, position), hold.to_state());
        let payment = (position, worklist.get_item(position).age);
        let legs = input.plan_permitted_legs(&state, position)?;
        let void_link = deltas.add_settlement(payment, &settlement.action, true, &legs);
        state.apply_legs(&settlement.action, &legs);
        let change = compute_hold_change(hold, &state).expect("a commit changes its hold");
        self.effects.hold_changes.push(change);
        let (amount, released_amount) = (legs[0].amount, get_released_amount(&legs));
        self.prepared_changes.push(PreparedChange { position, amount, released_amount, void_link });
        Ok(())
    }

    fn admit_family(
        &mut self,
        input @ PlanInput { worklist, timestamp_micros, actors, .. }: PlanInput,
        open_hold: Option<OpenHold>,
        positions: &mut Vec<Position>,
        deltas: &mut LinkList,
        dispositions: &mut Vec<(Position, Disposition)>,
    ) {
        let mut state = open_hold.map(|hold| input.compute_hold_state(hold));
        if open_hold.is_none() {
            positions.retain(|&position| {
                match input.find_closed_parent_state(position) {
                    Ok(found_state) => _ = state.get_or_insert(found_state),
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
        for &mut position in positions {
            let settlement = get_settlement(worklist, position);
            let permission = find_scope(actors, worklist, position)
                .map_or(Ok(()), |_| input.plan_permitted_legs(&state, position).map(drop));
            match permission.and_then(|()| reservations.admit_settlement(settlement)) {
                Ok((admission, legs)) => {
                    let (age, mut void_link) = (worklist.get_item(position).age, 0);
                    if admission == Admission::Reserved || is_release(&state, settlement) {
                        void_link = deltas.add_settlement(
                            (position, age),
                            &settlement.action,
                            state.hold.is_some(),
                            &legs,
                        );
                    } else {
                        self.has_waiting_payment = true;
                    }
                    self.members.push(Member { position, admission, void_link });
                }
                Err(reason) => dispositions.push((position, create_refusal(reason))),
            }
        }
        let open_hold = open_hold.filter(|hold| timestamp_micros < hold.expires_at_micros);
        self.families.push(Family { state, open_hold, members: first_member..self.members.len() });
    }
}

/// Returns, for each of `ids`, whether it occurs once.
fn mark_unique_ids(ids: &[PaymentId], seed: HashSeed) -> Vec<bool> {
    let (mut set, mut flags) = (IdSet::with_candidates(ids.to_vec(), seed), vec![true; ids.len()]);
    for index in 0..ids.len() {
        if let Some(first_index) = set.find_or_insert(index as u32) {
            (flags[index], flags[first_index as usize]) = (false, false);
        }
    }
    flags
}

/// Returns the scope of the operation's actor, if it has account ranges.
fn find_scope<'a>(actors: &'a Actors, worklist: Worklist, position: Position) -> Option<&'a Scope> {
    let (table, index) = worklist.locate_position(position);
    actors.find_ranged_scope(table.get_actor(index))
}

/// Only the table of open holds can give a hold a remainder, whatever a search of history returns.
fn close_hold(mut state: ParentState) -> ParentState {
    if state.hold.is_some() {
        state.legs.iter_mut().for_each(|leg| leg.remainder = 0);
    }
    state
}
