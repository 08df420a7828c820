//! Completes a [`SettlementPlan`] once the grants have decided its reserved operations.

use mergeledger_types::{Body, Legs, RefusalReason};

use super::SettlementPlan;
use super::family::{Admission, Family, is_release};
use super::plan::{Member, create_refusal, get_settlement};
use crate::MAX_AGE;
use crate::combiner::CombinedDemands;
use crate::holds::{HoldChange, OpenHold};
use crate::release::held_changes::HoldSettlement;
use crate::worklist::{Disposition, Position, Worklist, find_disposition};

/// The results of the operations that the grants do not decide.
#[derive(Default)]
struct Results {
    dispositions: Vec<(Position, Disposition)>,
    /// With the index of the payer's link.
    hold_settlements: Vec<(u32, HoldSettlement)>,
}

impl SettlementPlan {
    /// Follows each grant round. `dispositions` must have `Deferred` for exactly the payments that
    /// the grants have left undecided. Adds those of the plan's other operations. The plan's links
    /// must be the first of `demands`, which gets what the commits take from holds.
    pub fn handle_grants(
        &mut self,
        worklist: Worklist,
        is_last_pass: bool,
        dispositions: &mut Vec<(Position, Disposition)>,
        demands: &mut CombinedDemands,
    ) {
        let create_deferral = |position| (position, Disposition::Deferred);
        if let Some(positions) = &self.deferred_positions {
            dispositions.extend(positions.iter().copied().map(create_deferral));
            return;
        }
        dispositions.sort_by_key(|entry| entry.0);
        let find_result = |member: &Member| find_disposition(dispositions, member.position);
        let members = self.placements.iter().chain(&self.members);
        let mut results = Results::default();
        if !is_last_pass && members.clone().any(|it| find_result(it) == Some(Disposition::Deferred))
        {
            let unfinished = members.filter(|member| find_result(member).is_none());
            results.dispositions.extend(unfinished.map(|it| create_deferral(it.position)));
        } else {
            self.decide_operations(worklist, dispositions, &mut results);
        }
        dispositions.append(&mut results.dispositions);
        for (link_index, settlement) in results.hold_settlements {
            let demand_index = demands.links[link_index as usize].demand_index;
            demands.held_changes.add_settlement(demand_index, settlement);
        }
    }

    fn decide_operations(
        &mut self,
        worklist: Worklist,
        exclusions: &[(Position, Disposition)],
        results: &mut Results,
    ) {
        self.decide_placements(worklist, exclusions, results);
        for mut family in std::mem::take(&mut self.families) {
            self.decide_family(&mut family, worklist, exclusions, results);
            self.effects.hold_changes.extend(family.compute_hold_change());
        }
        self.effects.parent_states.sort_unstable_by_key(|entry| entry.0);
        results.hold_settlements.extend(self.expiries.iter().map(|&(hold, link_index)| {
            let OpenHold { remainder: released, placed_at_micros, .. } = hold;
            (link_index, HoldSettlement { captured: 0, released, placed_at_micros })
        }));
        let deferrals = results.dispositions.iter().filter(|it| it.1 == Disposition::Deferred);
        self.deferred_positions = Some(deferrals.map(|entry| entry.0).collect());
    }

    fn decide_placements(
        &mut self,
        worklist: Worklist,
        exclusions: &[(Position, Disposition)],
        results: &mut Results,
    ) {
        for &Member { position, admission, .. } in &self.placements {
            let item = worklist.get_item(position);
            let Some(Body::Hold(hold)) = item.get_other_body() else {
                panic!("the placement at position {position} is no hold");
            };
            match admission {
                Admission::Reserved if find_disposition(exclusions, position).is_some() => {}
                Admission::Reserved => {
                    let hold = OpenHold::from_hold(item.row.id, hold, self.timestamp_micros);
                    #[cfg(feature = "planted-bugs")]
                    let hold = crate::planted_bugs::inject_placed_hold(hold);
                    self.effects.hold_changes.push(HoldChange::Placed(hold));
                    self.free_hold_count -= 1;
                }
                Admission::Waiting if self.free_hold_count == 0 => results
                    .dispositions
                    .push((position, create_refusal(RefusalReason::TooManyHolds))),
                Admission::Waiting => {
                    results.dispositions.push((position, defer_operation(worklist, position)))
                }
            }
        }
    }

    /// The serial order is the reserved settlements, the waiting releases, and the other waiting ones.
    fn decide_family(
        &mut self,
        family: &mut Family,
        worklist: Worklist,
        exclusions: &[(Position, Disposition)],
        results: &mut Results,
    ) {
        let members = &mut self.members[family.members.clone()];
        let get_action = |position| &get_settlement(worklist, position).action;
        members.sort_by_key(|member| {
            let is_waiting = member.admission == Admission::Waiting;
            (
                is_waiting,
                is_waiting && !is_release(&family.state, get_settlement(worklist, member.position)),
            )
        });
        // The first refusal by a limit. It is as valid for every request with the same legs.
        let mut first_refusal = None;
        for &Member { position, admission, first_link } in &*members {
            let settlement = get_settlement(worklist, position);
            let legs = family.state.plan_settlement(settlement, self.timestamp_micros);
            if let Some(exclusion) = find_disposition(exclusions, position) {
                if matches!(exclusion, Disposition::Refused(it) if it.account.is_some()) {
                    first_refusal.get_or_insert((get_action(position), legs, exclusion));
                }
                self.effects.parent_states.push((position, family.state.clone()));
                continue;
            }
            if legs.is_ok() {
                self.effects.parent_states.push((position, family.state.clone()));
            }
            let disposition = match (admission, legs) {
                (Admission::Reserved, Err(reason)) => {
                    panic!("the reserved settlement at position {position} fails as {reason}")
                }
                (Admission::Waiting, Err(reason)) => create_refusal(reason),
                (Admission::Waiting, legs) if !is_release(&family.state, settlement) => {
                    match &first_refusal {
                        Some((action, refused_legs, refusal))
                            if **action == settlement.action && *refused_legs == legs =>
                        {
                            *refusal
                        }
                        _ => defer_operation(worklist, position),
                    }
                }
                (_, Ok(legs)) => {
                    let held_legs = describe_held_legs(family, &legs);
                    results.hold_settlements.extend(held_legs.map(|it| (first_link, it)));
                    family.state.apply_legs(&settlement.action, &legs);
                    Disposition::CommittedAmount(legs[0].amount)
                }
            };
            results.dispositions.push((position, disposition));
        }
    }
}

fn defer_operation(worklist: Worklist, position: Position) -> Disposition {
    match worklist.get_item(position).age {
        MAX_AGE => create_refusal(RefusalReason::Contended),
        _ => Disposition::Deferred,
    }
}

fn describe_held_legs(family: &Family, legs: &Legs) -> Option<HoldSettlement> {
    let placed_at_micros = family.state.hold?.placed_at_micros;
    #[cfg(feature = "planted-bugs")]
    let placed_at_micros = crate::planted_bugs::inject_placement_time(placed_at_micros);
    let captured = if legs[0].is_release() { 0 } else { legs[0].amount };
    let released = legs.last().filter(|leg| leg.is_release()).map_or(0, |leg| leg.amount);
    Some(HoldSettlement { captured, released, placed_at_micros })
}
