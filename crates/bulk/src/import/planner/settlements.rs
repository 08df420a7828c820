//! The planner's share of holds and settlements.

use mergeledger_types::{
    AccountId, AssetId, BlockNumber, Body, Hold, HoldState, Leg, Legs, ParentLeg, ParentState,
    PaymentId, PaymentSettlements, Refusal, RefusalReason, Settlement, SettlementAction,
    StoredOperation,
};

use super::uncertainty::{Dependencies, Uncertainty};
use super::{CREDIT, DEBIT, MinStages, Planner, Prediction};
use crate::BulkError;
use crate::import::key_lookup::has_hidden_ids;

pub(super) struct ParentPlan {
    /// In file order. `None` if the payment cannot be settled.
    state: Option<ParentState>,
    uncertainty: Uncertainty,
    /// The credential cannot read a leg that may have a remainder.
    has_hidden_leg: bool,
    /// The stage after the last row that a limit refuses, which needs the remainder until then.
    first_stage: u32,
    /// The stage after the parent's last row.
    end_stage: u32,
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

/// Ignores the legs of a refund and the release of a capture, which never have a remainder.
fn has_hidden_leg(payment: &StoredOperation, state: &ParentState) -> bool {
    let leg_count = match payment.to_view().body.get_settlement().map(|it| &it.action) {
        None => state.legs.len(),
        Some(&SettlementAction::Capture { release_remainder, .. }) => {
            (state.legs.len() - usize::from(release_remainder)).max(1)
        }
        Some(_) => 0,
    };
    state.legs[..leg_count].contains(&ParentLeg::HIDDEN)
}

fn states_all_amounts(action: &SettlementAction) -> bool {
    match action {
        SettlementAction::Capture { portion, release_remainder, .. } => {
            portion.amount.is_some() && !release_remainder
        }
        SettlementAction::Refund(portions) => {
            !portions.is_empty() && portions.iter().all(|portion| portion.amount.is_some())
        }
        SettlementAction::Void | SettlementAction::Expire => false,
    }
}

/// Yields each account that `action` can name, whatever the remainders of `state` are.
fn iter_possible_accounts(
    state: &ParentState,
    action: &SettlementAction,
) -> impl Iterator<Item = AccountId> {
    let payee = match *action {
        SettlementAction::Capture { to, .. } => to.or(state.hold.and_then(|hold| hold.to)),
        _ => None,
    };
    let legs = state.legs.iter().filter(|leg| !leg.is_refund);
    legs.flat_map(|leg| [leg.source, leg.payer]).chain(payee)
}

impl Planner {
    /// Follows [`Self::start_window`], with the parents of the window's settlements.
    pub fn set_parents(
        &mut self,
        block: BlockNumber,
        parents: Vec<PaymentSettlements>,
    ) -> Result<(), BulkError> {
        for (id, ParentPlan { state, uncertainty, .. }) in self.parents.drain() {
            let json = serde_json::to_vec(&(id, state, uncertainty));
            let json = json.expect("a state has string keys");
            self.parent_projections.insert_value(get_projection_key(id), json)?;
        }
        for parent in parents {
            let id = parent.payment.operation.id;
            let decode_json = |json: Vec<u8>| {
                let (projected_id, state, uncertainty): (PaymentId, Option<ParentState>, _) =
                    serde_json::from_slice(&json).expect("the planner wrote it");
                (projected_id == id).then_some((state, uncertainty))
            };
            let projection = self.parent_projections.find_value(get_projection_key(id))?;
            let (projected_state, uncertainty) =
                projection.and_then(decode_json).unwrap_or_default();
            let has_hidden_leg =
                parent.state.as_ref().is_some_and(|state| has_hidden_leg(&parent.payment, state));
            let states = [projected_state, find_state_at(parent, block)];
            let mut state = states.into_iter().flatten().max_by_key(|state| state.settlement_count);
            state.iter_mut().for_each(|state| state.expire_if_due(self.time_micros));
            let (first_stage, end_stage) = (0, 0);
            let plan = ParentPlan { state, uncertainty, has_hidden_leg, first_stage, end_stage };
            self.parents.insert(id, plan);
        }
        Ok(())
    }

    /// A hold is a debit for every limit but the ceiling. The ledger does not check its payee.
    pub(super) fn plan_hold(&mut self, hold: &Hold) -> Prediction {
        if !hold.expiry.is_valid_at(self.time_micros) {
            return predict_refusal(0, RefusalReason::InvalidExpiry, None);
        }
        let debit =
            self.collect_readable_deltas(&Body::create_burn(hold.from, hold.amount, hold.asset));
        let credit = hold.to.map(|to| {
            self.collect_readable_deltas(&Body::create_mint(to, hold.amount, hold.asset))
        });
        let mut deltas = debit.iter().chain(credit.iter().flatten());
        if let Some(Refusal { reason, account }) = deltas.find_map(|it| self.check_account(it)) {
            return predict_refusal(0, reason, account);
        }
        let plan_row = |planner: &mut Self, stage| {
            let prediction = planner.plan_deltas(&debit, MinStages::default().raise_to(stage));
            if let (None, Some(plan)) = (prediction.refusal, planner.accounts.get_mut(&hold.from)) {
                plan.held += hold.amount;
                plan.sides[CREDIT].margin -= hold.amount;
            }
            prediction
        };
        self.plan_uncertain_row([hold.from].into_iter(), Dependencies::default(), plan_row).0
    }

    /// Applies the ledger's rules. A hidden leg counts as one that the credential may not settle.
    fn plan_legs(
        &self,
        parent: &ParentPlan,
        settlement: &Settlement,
    ) -> Result<Legs, RefusalReason> {
        let state = parent.state.as_ref().ok_or(RefusalReason::PaymentNotSettleable)?;
        let portion = match &settlement.action {
            SettlementAction::Capture { portion, .. } => Some(portion),
            SettlementAction::Refund(portions) => portions.first(),
            SettlementAction::Void | SettlementAction::Expire => None,
        };
        let is_hidden = |index: u16| state.legs.get(usize::from(index)) == Some(&ParentLeg::HIDDEN);
        match portion.map(|portion| portion.leg_index) {
            _ if !parent.has_hidden_leg || settlement.action == SettlementAction::Void => {}
            Some(None) => return Err(RefusalReason::InvalidLeg),
            Some(Some(index)) if !is_hidden(index) => {}
            _ => return Err(RefusalReason::AccountNotPermitted),
        }
        let legs = match self.scope.has_ranges() {
            true => self.scope.plan_settlement(state, settlement, self.time_micros),
            false => state.plan_settlement(settlement, self.time_micros),
        }?;
        // If the scope hides this commit, it also hides one under another spelling of the key.
        let payee = state.hold.and_then(|hold| hold.to);
        let mut accounts = legs.iter().flat_map(|leg| [leg.from, leg.to]).chain(payee);
        if has_hidden_ids(&self.scope) && !accounts.any(|id| self.can_read_account(id)) {
            return Err(RefusalReason::AccountNotPermitted);
        }
        Ok(legs)
    }

    /// Checks the row's `asset` and payee without the legs that it would move.
    fn check_named_values(
        &self,
        state: &ParentState,
        action: &SettlementAction,
        asset: AssetId,
    ) -> Option<Refusal> {
        if state.legs.iter().all(|leg| leg.asset != asset) {
            return Some(Refusal { reason: RefusalReason::AssetMismatch, account: None });
        }
        let &SettlementAction::Capture { to: Some(to), .. } = action else { return None };
        self.check_account(self.collect_readable_deltas(&Body::create_mint(to, 1, asset)).first()?)
    }

    /// `asset` is the row's, which must be that of the settlement's first leg.
    pub fn plan_settlement(&mut self, settlement: &Settlement, asset: AssetId) -> Prediction {
        let Some(parent) = self.parents.get(&settlement.parent) else {
            return predict_refusal(0, RefusalReason::PaymentNotFound, None);
        };
        let (action, end_stage) = (&settlement.action, parent.end_stage);
        let result = self.plan_legs(parent, settlement);
        // An invalid row must stay invalid once later rows have used the remainder, or a rerun would
        // have another total.
        if let (Err(reason), Some(state)) = (&result, &parent.state)
            && !reason.is_invalid_request()
            && let Some(Refusal { reason, account }) = self.check_named_values(state, action, asset)
        {
            return predict_refusal(0, reason, account);
        }
        let has_uncertain_amount = match (&result, parent.uncertainty) {
            (Ok(legs), _) if legs[0].asset != asset => {
                return predict_refusal(0, RefusalReason::AssetMismatch, None);
            }
            (Ok(_), Uncertainty::None) => false,
            (Ok(_), Uncertainty::Bounded) => !states_all_amounts(action),
            (Ok(_), Uncertainty::Unbounded) => true,
            (
                Err(RefusalReason::ExceedsPayment | RefusalReason::TooManySettlements),
                Uncertainty::Bounded | Uncertainty::Unbounded,
            ) => true,
            (&Err(reason), _) => {
                // The row may have an outcome that the credential cannot read.
                let mut accounts =
                    parent.state.iter().flat_map(|it| iter_possible_accounts(it, action));
                let is_uncertain = !self.scope.owns_id(settlement.key)
                    && accounts.any(|id| !self.can_read_account(id));
                return Prediction { is_uncertain, ..predict_refusal(end_stage, reason, None) };
            }
        };
        let state = parent.state.as_ref().expect("`plan_legs` has found it");
        let accounts = match &result {
            Ok(legs) if !has_uncertain_amount => {
                Vec::from_iter(legs.iter().flat_map(|leg| [leg.from, leg.to]))
            }
            _ => iter_possible_accounts(state, action).collect(),
        };
        let commit = if states_all_amounts(action) { parent.first_stage } else { end_stage };
        let (hold, min_stages) = (state.hold, MinStages { commit, refusal: end_stage });
        let plan_row = |planner: &mut Self, stage| match (&result, hold, action) {
            (&Err(reason), ..) => predict_refusal(end_stage, reason, None),
            (Ok(legs), Some(hold), _) => {
                planner.plan_hold_settlement(hold, legs, min_stages.raise_to(stage))
            }
            (Ok(legs), None, SettlementAction::Capture { .. }) => {
                let deltas = planner.collect_readable_deltas(&Body::create_transfer(legs.clone()));
                planner.plan_deltas(&deltas, min_stages.raise_to(stage))
            }
            (Ok(legs), None, _) => planner.plan_exempt_legs(legs, min_stages.raise_to(stage)),
        };
        let dependencies = Dependencies { has_uncertain_amount, parent_end_stage: end_stage };
        let (mut prediction, uncertainty) =
            self.plan_uncertain_row(accounts.into_iter(), dependencies, plan_row);
        let parent = self.parents.get_mut(&settlement.parent).expect("it was found above");
        parent.end_stage = parent.end_stage.max(prediction.stage + 1);
        parent.uncertainty = parent.uncertainty.max(uncertainty);
        match (prediction.refusal, &mut parent.state, &result) {
            (None, Some(state), Ok(legs)) => state.apply_legs(action, legs),
            _ => parent.first_stage = parent.end_stage,
        }
        self.planned_legs = result.map(|legs| legs.to_vec()).unwrap_or_default();
        prediction.is_release = self.planned_legs.first().is_some_and(|leg| leg.is_release());
        prediction
    }

    /// `legs` are a capture, a release, or both. Of the payer's limits, only a freeze applies.
    fn plan_hold_settlement(
        &mut self,
        hold: HoldState,
        legs: &[Leg],
        mut min_stages: MinStages,
    ) -> Prediction {
        let (payer, capture) = (legs[0].from, Some(legs[0]).filter(|leg| !leg.is_release()));
        let credit = capture
            .map(|leg| {
                self.collect_readable_deltas(&Body::create_mint(leg.to, leg.amount, leg.asset))
            })
            .unwrap_or_default();
        if let Some(plan) = self.accounts.get(&payer) {
            let is_payee_valid = credit.iter().all(|delta| self.check_account(delta).is_none());
            if capture.is_some() && is_payee_valid && plan.sides[DEBIT].is_frozen {
                let reason = RefusalReason::AccountFrozen;
                return predict_refusal(min_stages.refusal, reason, Some(payer));
            }
            // It widens a margin of the payer, so the payer's refused rows and sweeps must precede it.
            let ends = plan.sides.iter().map(|side| side.first_stage.max(side.hold_end));
            min_stages.commit = ends.fold(min_stages.commit, u32::max);
        }
        let prediction = self.plan_deltas(&credit, min_stages);
        if let (None, Some(plan)) = (prediction.refusal, self.accounts.get_mut(&payer)) {
            for leg in legs {
                let amount = leg.amount.min(plan.held);
                plan.held -= amount;
                plan.sides[if leg.is_release() { DEBIT } else { CREDIT }].margin += amount;
                if leg.is_release() {
                    plan.sides[DEBIT].period.add_release(amount, hold.placed_at_micros);
                }
            }
            for side in &mut plan.sides {
                side.commit_end = side.commit_end.max(prediction.stage + 1);
            }
        }
        prediction
    }
}
