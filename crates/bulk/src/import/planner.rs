//! Predicts the outcomes of file order, and assigns the stages in which the ledger reaches them.
//!
//! The ledger orders no batch, and a refusal is final. Stages are submitted in turn, and every
//! payment gets the first stage in which its outcome holds for any order within each stage.
//!
//! Each limit of a refused payment passes or fails as in file order until the payment is decided.
//! A run that starts from any intermediate state of another run therefore finds the same limits
//! failing, and the stages of both runs can be in flight together.

mod periods;
mod settlements;
mod uncertainty;

use foldhash::HashMap;
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Body, HeldChange, Leg, MAX_AMOUNT, Outcome,
    PaymentId, Posting, Refusal, RefusalReason, Scope, SettlementAction, StoredOperation, Sweep,
    iter_postings,
};
use smallvec::SmallVec;

use self::periods::{PeriodPlan, PeriodProjection, create_period_plans};
use self::settlements::ParentPlan;
use self::uncertainty::{Dependencies, Uncertainty};
use super::spill_map::SpillMap;
use crate::BulkError;

/// The most projections in memory. Their hash table then has 66 MiB.
const MAX_PROJECTION_COUNT: usize = 1_500_000;

const DEBIT: usize = 0;
const CREDIT: usize = 1;

/// By side: the reasons for the floor or ceiling, and for the cap.
const REASONS: [[RefusalReason; 2]; 2] = [
    [RefusalReason::InsufficientFunds, RefusalReason::DebitCapExceeded],
    [RefusalReason::CeilingExceeded, RefusalReason::CreditCapExceeded],
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Prediction {
    pub stage: u32,
    pub refusal: Option<Refusal>,
    /// The ID already has an outcome.
    pub is_stored: bool,
    /// The block of a settlement's stored outcome.
    pub settlement_block: Option<BlockNumber>,
    /// The outcome depends on an account that the credential cannot read.
    pub is_uncertain: bool,
    /// The settlement only returns held funds to their payer.
    pub is_release: bool,
}

impl Prediction {
    pub fn from_stored(outcome: Outcome, has_same_content: bool) -> Self {
        let refusal = match outcome.get_refusal() {
            Some(refusal) if refusal.reason == RefusalReason::Cancelled => Some(refusal),
            refusal if has_same_content => refusal,
            _ => Some(Refusal { reason: RefusalReason::IdConflict, account: None }),
        };
        Self { refusal, is_stored: true, ..Self::default() }
    }
}

pub(super) struct Planner {
    /// Whether the ledger's rules net a payment's legs against floors and ceilings.
    is_netted: bool,
    /// Of the credential that submits the rows.
    scope: Scope,
    can_read_all: bool,
    /// The block time of the window's reads, since the Unix epoch.
    pub time_micros: u64,
    /// The accounts that earlier windows change. A later read may include any of those changes.
    projections: SpillMap<[u8; 24]>,
    /// For those of these accounts that have a daily or monthly limit.
    period_projections: SpillMap<[u8; 64]>,
    /// For the accounts that may differ from their projections.
    uncertainties: SpillMap<[u8; 24]>,
    accounts: HashMap<AccountId, AccountPlan>,
    /// The stage after the last row of each account that `scope` cannot read.
    unreadable_end_stages: HashMap<AccountId, u32>,
    /// The states of the payments that earlier windows settle, as JSON.
    parent_projections: SpillMap<Vec<u8>>,
    parents: HashMap<PaymentId, ParentPlan>,
    /// What the last sweep or settlement moves if it commits.
    pub planned_legs: Vec<Leg>,
}

/// An account's balance at `block`, plus the planned windows' rows that were undecided then.
#[derive(Clone, Copy)]
struct Projection {
    balance: i64,
    held: u64,
    block: BlockNumber,
}

impl Projection {
    fn encode_bytes(self) -> [u8; 24] {
        let words = [self.balance as u64, self.held, self.block.0];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("three words have 24 bytes")
    }

    fn decode_bytes(bytes: [u8; 24]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self { balance: get_word(0) as i64, held: get_word(1), block: BlockNumber(get_word(2)) }
    }
}

struct AccountPlan {
    asset: AssetId,
    floor: i64,
    held: u64,
    /// The date of the period usage.
    day: i32,
    /// The block of the read that the margins derive from.
    block: BlockNumber,
    sides: [SidePlan; 2],
    /// The stage after the last refused payment that debits this account.
    refused_debit_end: u32,
    uncertainty: Uncertainty,
}

impl AccountPlan {
    /// Returns the stage after the account's last row.
    fn get_end_stage(&self) -> u32 {
        let ends = self.sides.iter().map(|it| it.first_stage.max(it.commit_end).max(it.hold_end));
        ends.fold(0, u32::max)
    }
}

/// The debits or the credits of one account.
#[derive(Default)]
struct SidePlan {
    is_frozen: bool,
    cap: Option<u64>,
    period: PeriodPlan,
    /// The distance to the floor or the ceiling, in file order.
    margin: u64,
    /// The part of `margin` that uncertain rows supply.
    uncertain_margin: u64,
    /// The part of `margin`, and of `cap`, that is safe to use from `first_stage` on.
    safe_margin: u64,
    safe_cap: u64,
    first_stage: u32,
    /// The part of `safe_margin`, and of `safe_cap`, that refused payments need before `hold_end`,
    /// because these limits admit them in file order.
    held_margin: u64,
    held_cap: u64,
    hold_end: u32,
    /// What this side may commit before the opposite side's margin admits a payment that it refuses.
    refusal_slack: Option<u128>,
    /// The stage after this side's last commit, and after its last refusal for `margin`.
    commit_end: u32,
    refusal_end: u32,
}

/// The first stage that a row may get, by its outcome.
#[derive(Clone, Copy, Default)]
struct MinStages {
    commit: u32,
    refusal: u32,
}

impl MinStages {
    fn raise_to(self, stage: u32) -> Self {
        Self { commit: self.commit.max(stage), refusal: self.refusal.max(stage) }
    }
}

/// A payment's amounts on one account, by side.
struct Delta {
    account: AccountId,
    asset: AssetId,
    gross: [u128; 2],
}

impl Planner {
    pub fn new(is_netted: bool, scope: Scope) -> Self {
        let projections = SpillMap::new(MAX_PROJECTION_COUNT);
        let period_projections = SpillMap::new(MAX_PROJECTION_COUNT / 4);
        let parent_projections = SpillMap::new(MAX_PROJECTION_COUNT / 16);
        let (accounts, unreadable_end_stages, parents, planned_legs) = Default::default();
        Self {
            is_netted,
            can_read_all: scope.can_read_all(),
            scope,
            time_micros: 0,
            projections,
            period_projections,
            uncertainties: SpillMap::new(MAX_PROJECTION_COUNT / 4),
            accounts,
            unreadable_end_stages,
            parent_projections,
            parents,
            planned_legs,
        }
    }

    /// Starts again at stage 0, because a window is submitted after all earlier ones.
    ///
    /// `accounts` and the window's `stored_operations` are as of `block`, which is not before the
    /// block of an earlier window.
    pub fn start_window<'a>(
        &mut self,
        block: BlockNumber,
        accounts: impl Iterator<Item = Account>,
        mut stored_operations: impl Iterator<Item = &'a StoredOperation>,
    ) -> Result<(), BulkError> {
        self.unreadable_end_stages.clear();
        for (id, plan) in self.accounts.drain() {
            if let Some(bytes) = plan.encode_uncertainty() {
                self.uncertainties.insert_value(id.0, bytes)?;
            }
            let AccountPlan { floor, held, day, block, sides, .. } = plan;
            if sides.iter().any(|side| side.commit_end > 0) {
                let balance =
                    floor.wrapping_add_unsigned(held).wrapping_add_unsigned(sides[DEBIT].margin);
                self.projections
                    .insert_value(id.0, Projection { balance, held, block }.encode_bytes())?;
                if sides.iter().any(|side| side.period.has_limit()) {
                    let projection =
                        PeriodProjection::new(day, sides.each_ref().map(|side| &side.period));
                    self.period_projections.insert_value(id.0, projection.encode_bytes())?;
                }
            }
        }
        stored_operations.try_for_each(|stored| self.project_stored_operation(stored))?;
        for account @ Account { id, asset, balance, held, limits, period_usage, .. } in accounts {
            let Projection { balance, held, block } = self
                .projections
                .find_value(id.0)?
                .map_or(Projection { balance, held, block }, Projection::decode_bytes);
            // Other callers may have changed the limits since an earlier window read them.
            let held = held.min(limits.ceiling.abs_diff(limits.floor));
            let min_balance = limits.floor.wrapping_add_unsigned(held);
            let balance = balance.clamp(min_balance, limits.ceiling);
            let create_side = |is_frozen, cap: Option<u64>, bound| {
                let (margin, safe_cap) = (balance.abs_diff(bound), cap.unwrap_or(0));
                SidePlan {
                    is_frozen,
                    cap,
                    margin,
                    safe_margin: margin,
                    safe_cap,
                    ..SidePlan::default()
                }
            };
            let mut sides = [
                create_side(limits.debits_frozen, limits.debit_cap_per_block, min_balance),
                create_side(limits.credits_frozen, limits.credit_cap_per_block, limits.ceiling),
            ];
            let projection =
                self.period_projections.find_value(id.0)?.map(PeriodProjection::decode_bytes);
            [sides[DEBIT].period, sides[CREDIT].period] = create_period_plans(&account, projection);
            let (floor, day) = (limits.floor, period_usage.day);
            let (refused_debit_end, uncertainty) = Default::default();
            let mut plan = AccountPlan {
                asset,
                floor,
                held,
                day,
                block,
                sides,
                refused_debit_end,
                uncertainty,
            };
            if let Some(bytes) = self.uncertainties.find_value(id.0)? {
                plan.decode_uncertainty(bytes);
            }
            self.accounts.insert(id, plan);
        }
        Ok(())
    }

    /// Adds a row that another run has committed to the projections that were read before it.
    fn project_stored_operation(&mut self, stored: &StoredOperation) -> Result<(), BulkError> {
        let Outcome::Committed { block, .. } = stored.outcome else { return Ok(()) };
        if let Some(HeldChange { account, placed, captured, released, placed_at_micros, .. }) =
            stored.to_view().get_held_change()
            && let Some(mut projection) =
                self.projections.find_value(account.0)?.map(Projection::decode_bytes)
            && projection.block < block
        {
            projection.held =
                projection.held.saturating_add(placed).saturating_sub(captured + released);
            self.projections.insert_value(account.0, projection.encode_bytes())?;
            self.change_period_projection(account, |projection| {
                projection.add_release(released, placed_at_micros);
                projection.add_payment(DEBIT, placed, placed > 0);
            })?;
        }
        let mut counted_sides = SmallVec::<[_; 4]>::new();
        for Posting { account, amount, counts_for_periods, .. } in stored.to_view().iter_postings()
        {
            if let Some(mut projection) =
                self.projections.find_value(account.0)?.map(Projection::decode_bytes)
                && projection.block < block
            {
                projection.balance = projection.balance.wrapping_add(amount);
                self.projections.insert_value(account.0, projection.encode_bytes())?;
                if counts_for_periods {
                    let side = if amount < 0 { DEBIT } else { CREDIT };
                    let is_first = !counted_sides.contains(&(account, side));
                    counted_sides.push((account, side));
                    self.change_period_projection(account, |projection| {
                        projection.add_payment(side, amount.unsigned_abs(), is_first)
                    })?;
                }
            }
        }
        Ok(())
    }

    fn change_period_projection(
        &mut self,
        account: AccountId,
        change: impl FnOnce(&mut PeriodProjection),
    ) -> Result<(), BulkError> {
        if let Some(bytes) = self.period_projections.find_value(account.0)? {
            let mut projection = PeriodProjection::decode_bytes(bytes);
            change(&mut projection);
            self.period_projections.insert_value(account.0, projection.encode_bytes())?;
        }
        Ok(())
    }

    pub fn contains_account(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    pub fn can_read_account(&self, account: AccountId) -> bool {
        self.can_read_all || self.scope.can_read_account(account)
    }

    pub fn get_scope(&self) -> &Scope {
        &self.scope
    }

    /// Returns whether a row of this window names an account whose limits are unknown.
    pub fn has_unreadable_account(&self) -> bool {
        !self.unreadable_end_stages.is_empty()
    }

    fn collect_readable_deltas(&self, body: &Body) -> SmallVec<[Delta; 4]> {
        let mut deltas = collect_deltas(body);
        deltas.retain(|delta| self.can_read_account(delta.account));
        deltas
    }

    pub fn plan_payment(&mut self, body: &Body) -> Prediction {
        let (prediction, _) = match body {
            Body::Hold(hold) => return self.plan_hold(hold),
            Body::Sweep(sweep) => {
                let accounts = [sweep.from, sweep.to];
                let has_uncertain_amount =
                    accounts.iter().any(|&id| self.get_uncertainty(id) > Uncertainty::None);
                let dependencies = Dependencies { has_uncertain_amount, ..Default::default() };
                self.plan_uncertain_row(accounts.into_iter(), dependencies, |planner, _| {
                    planner.plan_sweep(sweep)
                })
            }
            body => {
                let accounts = iter_postings(body.into(), None).map(|posting| posting.account);
                self.plan_uncertain_row(accounts, Dependencies::default(), |planner, stage| {
                    let deltas = planner.collect_readable_deltas(body);
                    planner.plan_deltas(&deltas, MinStages::default().raise_to(stage))
                })
            }
        };
        prediction
    }

    /// Gives the sweep a stage of its own on each account whose state determines its amount.
    /// It is predicted to take nothing from an unreadable source.
    fn plan_sweep(&mut self, sweep: &Sweep) -> Prediction {
        let deltas = self.collect_readable_deltas(&sweep.to_leg(1).into());
        let find_freeze = |delta| {
            self.check_limits(delta).filter(|it| it.1.reason == RefusalReason::AccountFrozen)
        };
        let find_first_freeze =
            || Some(deltas.iter().filter_map(find_freeze).min_by_key(|it| it.0)?.1);
        let refusal =
            deltas.iter().find_map(|it| self.check_account(it)).or_else(find_first_freeze);
        let Some(source) = self.accounts.get(&sweep.from).filter(|_| refusal.is_none()) else {
            return Prediction { refusal, ..Prediction::default() };
        };
        let get_allowance = |plan: &SidePlan| plan.margin.min(plan.cap.unwrap_or(u64::MAX));
        let balance = source.floor.wrapping_add_unsigned(source.sides[DEBIT].margin).max(0) as u64;
        let funds = (balance.saturating_sub(sweep.keep).min(get_allowance(&source.sides[DEBIT])))
            .min(sweep.max_amount.unwrap_or(MAX_AMOUNT));
        let destination = self.accounts.get(&sweep.to);
        let amount = destination.map_or(funds, |it| funds.min(get_allowance(&it.sides[CREDIT])));
        self.planned_legs = vec![sweep.to_leg(amount)];
        let accounts = &[sweep.from, sweep.to][..if amount < funds { 2 } else { 1 }];
        let ends = accounts.iter().map(|account| self.accounts[account].get_end_stage());
        let mut stage = ends.max().unwrap_or(0);
        self.delay_accounts(accounts, stage);
        if amount > 0 {
            stage = self.plan_exempt_legs(&[sweep.to_leg(amount)], MinStages::default()).stage;
        }
        self.delay_accounts(accounts, stage + 1);
        Prediction { stage, ..Prediction::default() }
    }

    /// Gives all further payments of `accounts` at least `stage`.
    fn delay_accounts(&mut self, accounts: &[AccountId], stage: u32) {
        for &account in accounts {
            for plan in &mut self.get_plan(account).sides {
                plan.first_stage = plan.first_stage.max(stage);
            }
        }
    }

    /// A sweep or a refund neither needs nor uses the allowance of a period.
    fn plan_exempt_legs(&mut self, legs: &[Leg], min_stages: MinStages) -> Prediction {
        let deltas = self.collect_readable_deltas(&Body::create_transfer(legs.iter().copied()));
        if let Some(refusal) = deltas.iter().find_map(|delta| self.check_account(delta)) {
            return Prediction { refusal: Some(refusal), ..Prediction::default() };
        }
        let take_periods =
            |delta| self.get_sides(delta).each_mut().map(|side| std::mem::take(&mut side.period));
        let periods = Vec::from_iter(deltas.iter().map(take_periods));
        let prediction = self.plan_deltas(&deltas, min_stages);
        for (delta, periods) in deltas.iter().zip(periods) {
            let [debits, credits] = self.get_sides(delta);
            [debits.period, credits.period] = periods;
        }
        prediction
    }

    fn plan_deltas(&mut self, deltas: &[Delta], min_stages: MinStages) -> Prediction {
        if let Some(refusal) = deltas.iter().find_map(|delta| self.check_account(delta)) {
            return Prediction { refusal: Some(refusal), ..Prediction::default() };
        }
        let failures = deltas.iter().filter_map(|delta| self.check_limits(delta));
        // Like the ledger, it names a debit first, and a payee's freeze before a payee's limit.
        let get_rank = |&(side, refusal): &(usize, Refusal)| {
            (side, side == CREDIT && refusal.reason != RefusalReason::AccountFrozen)
        };
        if let Some((_, refusal)) = failures.min_by_key(get_rank) {
            let stage = self.schedule_refusal(deltas, min_stages.refusal);
            return Prediction { stage, refusal: Some(refusal), ..Prediction::default() };
        }
        let stage = deltas
            .iter()
            .map(|delta| self.reserve_amounts(delta))
            .fold(min_stages.commit, u32::max);
        for delta in deltas {
            for (plan, gross) in self.get_sides(delta).iter_mut().zip(delta.gross) {
                plan.commit_end = plan.commit_end.max(if gross > 0 { stage + 1 } else { 0 });
            }
        }
        Prediction { stage, ..Prediction::default() }
    }

    /// Returns the first stage in which each limit passes or fails for `deltas` as in file order,
    /// and makes the later rows that would change one wait for that stage.
    fn schedule_refusal(&mut self, deltas: &[Delta], min_stage: u32) -> u32 {
        let stage = deltas.iter().map(|delta| self.hold_limits(delta)).fold(min_stage, u32::max);
        let extend_end = |end: &mut u32| *end = (*end).max(stage + 1);
        for delta in deltas {
            let amounts = delta.compute_margin_amounts(self.is_netted);
            let account = self.get_plan(delta.account);
            for side in delta.iter_sides() {
                let plan = &mut account.sides[side];
                extend_end(&mut plan.hold_end);
                if amounts[side] > u128::from(plan.margin) {
                    extend_end(&mut plan.refusal_end);
                }
                if side == DEBIT {
                    extend_end(&mut account.refused_debit_end);
                }
            }
        }
        stage
    }

    /// Returns the first stage that is safe for `delta`, which belongs to a refused payment.
    fn hold_limits(&mut self, delta: &Delta) -> u32 {
        let amounts = delta.compute_margin_amounts(self.is_netted);
        let AccountPlan { sides, refused_debit_end, .. } = self.get_plan(delta.account);
        // A ceiling binds only at the end of a block. So a credit above it and a debit of the same
        // account, each refused alone, can both commit if they share a stage.
        let mut stage = if delta.gross[DEBIT] > 0 { sides[CREDIT].refusal_end } else { 0 };
        for side in delta.iter_sides() {
            let (plan, opposite) = split_sides(sides, side);
            if plan.is_frozen {
                continue;
            }
            if let Some(excess) = amounts[side].checked_sub(u128::from(plan.margin) + 1) {
                // Earlier rows must have used the margin, and later rows must not restore it first.
                let debit_end = if side == CREDIT { *refused_debit_end } else { 0 };
                stage = stage.max(plan.commit_end).max(debit_end);
                opposite.refusal_slack = Some(opposite.refusal_slack.unwrap_or(excess).min(excess));
                continue;
            }
            let amount = amounts[side] as u64;
            plan.ensure_safe_margin(amount, opposite);
            plan.held_margin = plan.held_margin.max(amount);
            match plan.period.find_needed_remainder(delta.gross[side], plan.cap) {
                Some(needed) => {
                    plan.ensure_safe_remainder(needed.into(), opposite);
                    plan.period.held_amount = plan.period.held_amount.max(needed);
                }
                // Earlier rows must have used the remainder.
                None => stage = stage.max(plan.commit_end),
            }
            match plan.period.remaining_count {
                Some(0) => stage = stage.max(plan.commit_end),
                count => plan.period.is_count_held = count.is_some(),
            }
            if plan.cap.is_some_and(|cap| delta.gross[side] <= u128::from(cap)) {
                plan.ensure_safe_cap(delta.gross[side] as u64);
                plan.held_cap = plan.held_cap.max(delta.gross[side] as u64);
            }
            stage = stage.max(plan.first_stage);
        }
        stage
    }

    fn check_account(&self, delta: &Delta) -> Option<Refusal> {
        let reason = match self.accounts.get(&delta.account) {
            None => RefusalReason::AccountNotFound,
            Some(plan) if plan.asset != delta.asset => RefusalReason::AssetMismatch,
            Some(_) => return None,
        };
        Some(Refusal { reason, account: Some(delta.account) })
    }

    /// Returns the side and the refusal, if a limit refuses `delta` in file order.
    fn check_limits(&self, delta: &Delta) -> Option<(usize, Refusal)> {
        let amounts = delta.compute_margin_amounts(self.is_netted);
        let sides = &self.accounts[&delta.account].sides;
        let find_reason = |side: usize| {
            let (plan, [margin_reason, cap_reason]) = (&sides[side], REASONS[side]);
            if plan.is_frozen {
                Some(RefusalReason::AccountFrozen)
            } else if amounts[side] > u128::from(plan.margin) {
                Some(margin_reason)
            } else if plan.period.find_needed_remainder(delta.gross[side], plan.cap).is_none() {
                Some(RefusalReason::PeriodCapExceeded)
            } else if plan.cap.is_some_and(|cap| delta.gross[side] > u128::from(cap)) {
                Some(cap_reason)
            } else {
                (plan.period.remaining_count == Some(0))
                    .then_some(RefusalReason::PeriodCountExceeded)
            }
        };
        let (side, reason) =
            delta.iter_sides().find_map(|side| Some((side, find_reason(side)?)))?;
        Some((side, Refusal { reason, account: Some(delta.account) }))
    }

    /// Applies a delta that passed `check_limits`, and returns the first stage that is safe for it.
    fn reserve_amounts(&mut self, delta: &Delta) -> u32 {
        let amounts = delta.compute_margin_amounts(self.is_netted).map(|amount| amount as u64);
        let sides = self.get_sides(delta);
        let mut stage = 0;
        for side in delta.iter_sides() {
            let (plan, opposite) = split_sides(sides, side);
            let capped_amount = plan.cap.map_or(0, |_| delta.gross[side] as u64);
            if amounts[side] > plan.safe_margin - plan.held_margin
                || capped_amount > plan.safe_cap - plan.held_cap
                || plan.period.uses_held_allowance(delta.gross[side])
            {
                if plan.period.release_held_allowance() || plan.held_margin > 0 || plan.held_cap > 0
                {
                    plan.first_stage = plan.first_stage.max(plan.hold_end);
                }
                (plan.held_margin, plan.held_cap) = (0, 0);
            }
            if let Some(slack) = plan.refusal_slack {
                plan.refusal_slack = slack.checked_sub(amounts[side].into());
                if plan.refusal_slack.is_none() {
                    plan.first_stage = plan.first_stage.max(opposite.refusal_end);
                }
            }
            plan.ensure_safe_margin(amounts[side], opposite);
            plan.ensure_safe_cap(capped_amount);
            plan.safe_margin -= amounts[side];
            plan.safe_cap -= capped_amount;
            plan.ensure_safe_remainder(delta.gross[side], opposite);
            plan.period.add_payment(delta.gross[side]);
            stage = stage.max(plan.first_stage);
        }
        for side in [DEBIT, CREDIT] {
            sides[side].margin = sides[side].margin - amounts[side] + amounts[1 - side];
        }
        stage
    }

    fn get_sides(&mut self, delta: &Delta) -> &mut [SidePlan; 2] {
        &mut self.get_plan(delta.account).sides
    }

    fn get_plan(&mut self, account: AccountId) -> &mut AccountPlan {
        self.accounts.get_mut(&account).expect("`check_account` has passed")
    }
}

impl SidePlan {
    /// Waits for the `opposite` side's commits, if `amount` depends on them.
    fn ensure_safe_margin(&mut self, amount: u64, opposite: &Self) {
        if amount > self.safe_margin {
            self.first_stage = self.first_stage.max(opposite.commit_end);
            self.safe_margin = self.margin.saturating_sub(self.uncertain_margin).max(amount);
        }
    }

    /// Waits for the releases of holds, which are commits of both sides, if `amount` depends on them.
    fn ensure_safe_remainder(&mut self, amount: u128, opposite: &Self) {
        if self.period.take_pending_amount(amount) {
            self.first_stage = self.first_stage.max(opposite.commit_end);
        }
    }

    /// Waits for this side's commits, if `amount` does not fit into one block with them.
    fn ensure_safe_cap(&mut self, amount: u64) {
        if let Some(cap) = self.cap
            && amount > self.safe_cap
        {
            (self.first_stage, self.safe_cap) = (self.first_stage.max(self.commit_end), cap);
        }
    }
}

/// Returns the plan of `side`, and that of the opposite side.
fn split_sides(sides: &mut [SidePlan; 2], side: usize) -> (&mut SidePlan, &mut SidePlan) {
    let [debits, credits] = sides;
    if side == DEBIT { (debits, credits) } else { (credits, debits) }
}

impl Delta {
    fn iter_sides(&self) -> impl Iterator<Item = usize> {
        [DEBIT, CREDIT].into_iter().filter(|&side| self.gross[side] > 0)
    }

    /// Returns what counts against the floor and the ceiling.
    fn compute_margin_amounts(&self, is_netted: bool) -> [u128; 2] {
        let offset = if is_netted { self.gross[DEBIT].min(self.gross[CREDIT]) } else { 0 };
        self.gross.map(|amount| amount - offset)
    }
}

/// For a settlement, it yields only the payee that the request names.
pub(super) fn iter_accounts(body: &Body) -> impl Iterator<Item = AccountId> + use<> {
    let list_accounts = |body: &Body| collect_deltas(body).iter().map(|it| it.account).collect();
    let accounts: SmallVec<[AccountId; 4]> = match body {
        Body::Sweep(sweep) => list_accounts(&sweep.to_leg(1).into()),
        Body::Hold(hold) => [hold.from].into_iter().chain(hold.to).collect(),
        Body::Settlement(settlement) => match settlement.action {
            SettlementAction::Capture { to, .. } => to.into_iter().collect(),
            _ => SmallVec::new(),
        },
        body => list_accounts(body),
    };
    accounts.into_iter()
}

/// Sorts by account, because a refusal names the lowest account that fails in the same way.
fn collect_deltas(body: &Body) -> SmallVec<[Delta; 4]> {
    let mut deltas = SmallVec::<[Delta; 4]>::new();
    for Posting { account, amount, asset, .. } in iter_postings(body.into(), None) {
        let search =
            deltas.binary_search_by_key(&(account, asset), |delta| (delta.account, delta.asset));
        let index = search.unwrap_or_else(|index| {
            deltas.insert(index, Delta { account, asset, gross: [0; 2] });
            index
        });
        let side = if amount < 0 { DEBIT } else { CREDIT };
        deltas[index].gross[side] += u128::from(amount.unsigned_abs());
    }
    deltas
}

#[cfg(test)]
mod tests;
