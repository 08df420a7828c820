//! The planner's share of holds and settlements.
//!
//! It does not count the daily or monthly allowance that a release restores.

use std::time::{SystemTime, UNIX_EPOCH};

use mergeledger_types::{
    AccountId, AssetId, BlockNumber, Body, Hold, Leg, ParentState, PaymentId, PaymentSettlements,
    Refusal, RefusalReason, Settlement, SettlementAction,
};

use super::{CREDIT, DEBIT, MinStages, Planner, Prediction, collect_deltas};
use crate::BulkError;

pub(super) struct ParentPlan {
    /// In file order. `None` if the payment cannot be settled.
    state: Option<ParentState>,
    /// The stage after the last row that a limit refuses, which needs the remainder until then.
    first_stage: u32,
    /// The stage after the parent's last row.
    end_stage: u32,
}

fn get_time_micros() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn predict_refusal(stage: u32, reason: RefusalReason, account: Option<AccountId>) -> Prediction {
    Prediction { stage, refusal: Some(Refusal { reason, account }), ..Prediction::default() }
}

fn get_projection_key(parent: PaymentId) -> u64 {
    (parent.0 >> 64) as u64 ^ parent.0 as u64
}

/// Omits the commits after `block`, whose rows the window's accounts do not reflect either.
fn find_state_at(parent: PaymentSettlements, block: BlockNumber) -> Option<ParentState> {
    let later_states = parent.settlements.iter().filter_map(|stored| {
        let is_later_commit =
            stored.outcome.get_refusal().is_none() && stored.outcome.get_block() > block;
        stored.to_view().body.get_settlement().filter(|_| is_later_commit)?.parent_state.clone()
    });
    later_states.min_by_key(|state| state.settlement_count).or(parent.state)
}

impl Planner {
    /// Follows [`Self::start_window`], with the parents of the window's settlements.
    pub fn set_parents(
        &mut self,
        block: BlockNumber,
        parents: Vec<PaymentSettlements>,
    ) -> Result<(), BulkError> {
        for (id, ParentPlan { state, .. }) in self.parents.drain() {
            let json = serde_json::to_vec(&(id, state)).expect("a state has string keys");
            self.parent_projections.insert_value(get_projection_key(id), json)?;
        }
        for parent in parents {
            let id = parent.payment.operation.id;
            let decode_json = |json: Vec<u8>| {
                let projection: (PaymentId, Option<ParentState>) =
                    serde_json::from_slice(&json).expect("the planner wrote it");
                projection.1.filter(|_| projection.0 == id)
            };
            let projection = self.parent_projections.find_value(get_projection_key(id))?;
            let states = [projection.and_then(decode_json), find_state_at(parent, block)];
            let state = states.into_iter().flatten().max_by_key(|state| state.settlement_count);
            self.parents.insert(id, ParentPlan { state, first_stage: 0, end_stage: 0 });
        }
        Ok(())
    }

    /// A hold is a debit for every limit but the ceiling.
    pub(super) fn plan_hold(&mut self, hold: &Hold) -> Prediction {
        if !hold.expiry.is_valid_at(get_time_micros()) {
            return predict_refusal(0, RefusalReason::InvalidExpiry, None);
        }
        let deltas = collect_deltas(&Body::create_burn(hold.from, hold.amount, hold.asset));
        let prediction = self.plan_deltas(&deltas, MinStages::default());
        if prediction.refusal.is_none() {
            let plan = self.get_plan(hold.from);
            plan.held += hold.amount;
            plan.sides[CREDIT].margin -= hold.amount;
        }
        prediction
    }

    /// `asset` is the row's, which must be that of the settlement's first leg.
    pub fn plan_settlement(&mut self, settlement: &Settlement, asset: AssetId) -> Prediction {
        let Some(parent) = self.parents.get(&settlement.parent) else {
            return predict_refusal(0, RefusalReason::PaymentNotFound, None);
        };
        let Some(state) = &parent.state else {
            return predict_refusal(0, RefusalReason::PaymentNotSettleable, None);
        };
        let legs = match state.plan_settlement(settlement, get_time_micros()) {
            Ok(legs) if legs[0].asset == asset => legs,
            Ok(_) => return predict_refusal(0, RefusalReason::AssetMismatch, None),
            Err(reason) => return predict_refusal(parent.end_stage, reason, None),
        };
        self.planned_legs = legs.to_vec();
        let states_all_amounts = match &settlement.action {
            SettlementAction::Capture { portion, release_remainder, .. } => {
                portion.amount.is_some() && !release_remainder
            }
            SettlementAction::Refund(portions) => {
                !portions.is_empty() && portions.iter().all(|portion| portion.amount.is_some())
            }
            SettlementAction::Void | SettlementAction::Expire => false,
        };
        let commit = if states_all_amounts { parent.first_stage } else { parent.end_stage };
        let min_stages = MinStages { commit, refusal: parent.end_stage };
        let prediction = match settlement.action {
            _ if state.hold.is_some() => self.plan_hold_settlement(&legs, min_stages),
            SettlementAction::Capture { .. } => {
                self.plan_deltas(&collect_deltas(&Body::create_transfer(legs.clone())), min_stages)
            }
            _ => self.plan_exempt_legs(&legs, min_stages),
        };
        let parent = self.parents.get_mut(&settlement.parent).expect("it was found above");
        parent.end_stage = parent.end_stage.max(prediction.stage + 1);
        match (prediction.refusal, &mut parent.state) {
            (None, Some(state)) => state.apply_legs(&settlement.action, &legs),
            _ => parent.first_stage = parent.end_stage,
        }
        prediction
    }

    /// `legs` are a capture, a release, or both. Of the payer's limits, only a freeze applies.
    fn plan_hold_settlement(&mut self, legs: &[Leg], mut min_stages: MinStages) -> Prediction {
        let (payer, capture) = (legs[0].from, Some(legs[0]).filter(|leg| !leg.is_release()));
        let sides = &self.accounts[&payer].sides;
        if capture.is_some() && sides[DEBIT].is_frozen {
            return predict_refusal(min_stages.refusal, RefusalReason::AccountFrozen, Some(payer));
        }
        // It widens a margin of the payer, so the payer's refused rows and sweeps must precede it.
        let ends = sides.iter().map(|side| side.first_stage.max(side.hold_end));
        min_stages.commit = ends.fold(min_stages.commit, u32::max);
        let credit =
            capture.map(|leg| collect_deltas(&Body::create_mint(leg.to, leg.amount, leg.asset)));
        let prediction = self.plan_deltas(&credit.unwrap_or_default(), min_stages);
        if prediction.refusal.is_none() {
            let plan = self.get_plan(payer);
            for leg in legs {
                let amount = leg.amount.min(plan.held);
                plan.held -= amount;
                plan.sides[if leg.is_release() { DEBIT } else { CREDIT }].margin += amount;
            }
            for side in &mut plan.sides {
                side.commit_end = side.commit_end.max(prediction.stage + 1);
            }
        }
        prediction
    }
}
