//! Completes a [`SettlementPlan`] once the grants have decided its reserved operations.

use mergeledger_types::RefusalReason;

use super::family::{Admission, Family, compute_hold_change, get_released_amount, is_release};
use super::plan::{Member, PreparedChange, create_refusal, get_settlement};
use super::{SettlementPlan, is_planned};
use crate::MAX_AGE;
use crate::combiner::CombinedDemands;
use crate::holds::{HoldChange, OpenHold};
use crate::release::held_changes::HoldRelease;
use crate::sort::sort_by_radix;
use crate::worklist::{Disposition, Position, Worklist, find_disposition};

/// The results of the operations that the grants do not decide.
#[derive(Default)]
struct Results {
    dispositions: Vec<(Position, Disposition)>,
    /// With the index of the `Void` link.
    hold_releases: Vec<(u32, HoldRelease)>,
}

impl Results {
    /// Ignores an amount of 0.
    fn add_release(&mut self, void_link: u32, released: u64, placed_at_micros: u64) {
        #[cfg(feature = "planted-bugs")]
        let placed_at_micros = crate::planted_bugs::inject_placement_time(placed_at_micros);
        if released > 0 {
            self.hold_releases.push((void_link, HoldRelease { released, placed_at_micros }));
        }
    }
}

impl SettlementPlan {
    /// Follows each grant round. `dispositions` must have `Deferred` for exactly the payments that
    /// the grants have left undecided. Adds those of the plan's other operations. The plan's links
    /// must be the last part of `demands`, which gets what the commits release of holds.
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
        let is_undecided_member = |&(position, disposition): &(Position, Disposition)| {
            disposition == Disposition::Deferred
                && is_planned(worklist.get_item(position).get_other_body())
        };
        let mut results = Results::default();
        if !is_last_pass && dispositions.iter().any(is_undecided_member) {
            let positions = (self.prepared_changes.iter().map(|change| change.position))
                .chain(self.waiting_placements.iter().copied())
                .chain(self.members.iter().map(|member| member.position));
            let unfinished = positions.filter(|&it| find_disposition(dispositions, it).is_none());
            results.dispositions.extend(unfinished.map(create_deferral));
        } else {
            self.decide_operations(worklist, dispositions, &mut results);
        }
        dispositions.append(&mut results.dispositions);
        for (link_index, release) in results.hold_releases {
            let demand_index = demands.get_last_part_link(link_index).demand_index;
            demands.held_changes.add_release(demand_index, release);
        }
    }

    fn decide_operations(
        &mut self,
        worklist: Worklist,
        exclusions: &[(Position, Disposition)],
        results: &mut Results,
    ) {
        self.decide_prepared_changes(exclusions, results);
        for &position in &self.waiting_placements {
            let disposition = match self.free_hold_count {
                0 => create_refusal(RefusalReason::TooManyHolds),
                _ => defer_operation(worklist, position),
            };
            results.dispositions.push((position, disposition));
        }
        let mut other_dispositions = std::mem::take(&mut results.dispositions);
        for mut family in std::mem::take(&mut self.families) {
            for index in family.members.clone() {
                worklist.prefetch_later_bodies(index, |it| Some(self.members.get(it)?.position));
            }
            self.decide_family(&mut family, worklist, exclusions, results);
            let change = family.open_hold.and_then(|hold| compute_hold_change(hold, &family.state));
            self.effects.hold_changes.extend(change);
        }
        // The block merges sorted runs of dispositions, and families are in the order of their parents.
        sort_by_radix(&mut results.dispositions, worklist.get_length(), |entry| entry.0);
        other_dispositions.append(&mut results.dispositions);
        results.dispositions = other_dispositions;
        self.effects.parent_states.sort_by_cached_key(|entry| entry.0);
        for &(OpenHold { remainder, placed_at_micros, .. }, void_link) in &self.expiries {
            results
                .hold_releases
                .push((void_link, HoldRelease { released: remainder, placed_at_micros }));
        }
        let deferrals = results.dispositions.iter().filter(|it| it.1 == Disposition::Deferred);
        self.deferred_positions = Some(deferrals.map(|entry| entry.0).collect());
    }

    /// Removes the hold change of each operation in `exclusions`, and commits the others.
    fn decide_prepared_changes(
        &mut self,
        mut exclusions: &[(Position, Disposition)],
        results: &mut Results,
    ) {
        let Self { prepared_changes, effects, free_hold_count, .. } = self;
        results.dispositions.reserve(prepared_changes.len() + self.members.len());
        effects.parent_changes.reserve(prepared_changes.len());
        effects.parent_states.reserve(self.members.len());
        let (mut prepared_changes, mut change_count) = (prepared_changes.iter(), 0);
        effects.hold_changes.retain(|change| {
            let Some(&PreparedChange { position, amount, released_amount, void_link }) =
                prepared_changes.next()
            else {
                return true;
            };
            exclusions = &exclusions[exclusions.iter().take_while(|it| it.0 < position).count()..];
            let is_committed = exclusions.first().is_none_or(|entry| entry.0 != position);
            match (change, is_committed) {
                (HoldChange::Placed(_), _) => *free_hold_count += usize::from(!is_committed),
                (_, false) => effects.parent_states.push((position, change.get_hold().to_state())),
                (_, true) => {
                    effects.parent_changes.push((position, change_count));
                    results.dispositions.push((position, Disposition::CommittedAmount(amount)));
                    results.add_release(
                        void_link,
                        released_amount,
                        change.get_hold().placed_at_micros,
                    );
                }
            }
            change_count += u32::from(is_committed);
            is_committed
        });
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
        let (mut first_refusal, mut deferral_count) = (None, 0);
        for &Member { position, admission, void_link } in &*members {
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
                        // A block may reserve only one waiting settlement, so a further one could
                        // reach `MAX_AGE` before its turn. Its writer appends it again instead.
                        _ if self.can_skip
                            && deferral_count >= MAX_AGE
                            && position >= worklist.get_queue_length() =>
                        {
                            Disposition::Skipped
                        }
                        _ => {
                            deferral_count = deferral_count.saturating_add(1);
                            defer_operation(worklist, position)
                        }
                    }
                }
                (_, Ok(legs)) => {
                    if let Some(hold) = family.state.hold {
                        results.add_release(
                            void_link,
                            get_released_amount(&legs),
                            hold.placed_at_micros,
                        );
                    }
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
