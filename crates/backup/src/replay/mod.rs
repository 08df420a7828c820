//! Orders saved operations, so that a restored ledger gives each its saved outcome again.
//! See `journal/replay-after-restore.md`.
//!
//! The whole plan precedes the first submission, so a row that cannot be reproduced uses up no ID.

mod model;
mod scope;
mod suspension;
mod update_order;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{bail, ensure};
use mergeledger_types::{
    Account, AccountId, BlockNumber, Body, Operation, PaymentId, Refusal, RefusalReason,
    StoredOperation,
};

pub use self::model::{LedgerModel, list_named_accounts};
use self::model::{Side, Usage, compute_deltas, compute_headroom};
pub use self::scope::{ReplayScope, RowHistory};
use self::suspension::SuspensionKind;
pub use self::suspension::{Suspension, SuspensionPhase};
pub use self::update_order::UpdateOrder;

/// A block whose payments need more steps gets suspensions instead.
const MAX_PAYMENT_STEP_COUNT: usize = 64;
/// In a block's first steps, a payment waits if it would remove the cause of a pending refusal.
const REFUSAL_PRIORITY_STEP_COUNT: usize = 8;

/// Operations whose outcomes depend neither on their order, nor on whether they share a block.
pub struct ReplayStep {
    /// Every account that they name, as it must be before the step.
    pub accounts: BTreeMap<AccountId, Option<Account>>,
    /// Each with its expected refusal.
    pub operations: Vec<(Operation, Option<Refusal>)>,
}

#[derive(Default)]
pub struct ReplayPlan {
    /// A step starts once the previous one is decided.
    pub steps: Vec<ReplayStep>,
    /// Refusals whose cause holds before no step. The last steps refuse them for another reason.
    pub cancelled_refusals: Vec<StoredOperation>,
    pub suspension_count: usize,
}

pub struct ReplayPlanner {
    model: LedgerModel,
    update_order: UpdateOrder,
    /// Each with the update that ends it.
    suspensions: BTreeMap<Suspension, Body>,
    /// Those of the current block that have no step yet.
    refusals: Vec<StoredOperation>,
    plan: ReplayPlan,
}

impl ReplayPlanner {
    /// `suspensions` are those that an earlier run has not ended, with the bodies of their records.
    pub fn new(
        model: LedgerModel,
        update_order: UpdateOrder,
        suspensions: BTreeMap<Suspension, Body>,
    ) -> Self {
        Self { model, update_order, suspensions, refusals: Vec::new(), plan: ReplayPlan::default() }
    }

    /// The IDs of `saved` and `cancelled_ids` must be distinct, and unused in the ledger. `saved`
    /// must have passed [`UpdateOrder::check_updates`]. `settlements` has IDs of `saved`.
    pub fn create_plan(
        mut self,
        saved: Vec<StoredOperation>,
        settlements: &BTreeSet<PaymentId>,
        cancelled_ids: &[PaymentId],
    ) -> anyhow::Result<ReplayPlan> {
        let create_cancel = |id| Operation { id, body: Body::Cancel };
        self.push_step(cancelled_ids.iter().copied().map(create_cancel).collect());
        let mut blocks: BTreeMap<_, Vec<_>> =
            self.suspensions.keys().map(|suspension| (suspension.block, Vec::new())).collect();
        for stored in saved {
            blocks.entry(stored.outcome.get_block()).or_default().push(stored);
        }
        let mut late_refusals = Vec::new();
        for (block, operations) in blocks {
            self.plan_block(block, operations)?;
            // A refusal changes nothing, so it can follow any later block.
            self.refusals.append(&mut late_refusals);
            self.plan_refusals();
            late_refusals.append(&mut self.refusals);
        }
        let (settlements, others): (Vec<_>, Vec<_>) =
            late_refusals.iter().partition(|stored| settlements.contains(&stored.operation.id));
        self.push_step(others.into_iter().map(|it| create_cancel(it.operation.id)).collect());
        self.refuse_settlements(&settlements)?;
        Ok(ReplayPlan { cancelled_refusals: late_refusals, ..self.plan })
    }

    fn plan_block(
        &mut self,
        block: BlockNumber,
        saved: Vec<StoredOperation>,
    ) -> anyhow::Result<()> {
        let (mut account_operations, mut payments) = (Vec::new(), Vec::new());
        for stored in saved {
            match stored.operation.body {
                _ if stored.outcome.get_refusal().is_some() => self.refusals.push(stored),
                Body::Transfer { .. } | Body::Mint(_) | Body::Burn(_) => {
                    payments.push(stored.operation)
                }
                _ => account_operations.push(stored.operation),
            }
        }
        self.plan_account_operations(block, account_operations)?;
        self.plan_payments(&mut payments, REFUSAL_PRIORITY_STEP_COUNT);
        self.suspend_ranges(block, &payments);
        self.plan_payments(&mut payments, 0);
        payments.iter().try_for_each(|payment| self.check_commit(block, payment))?;
        ensure!(payments.is_empty(), "the payments of block {block} exceed a cap per block");
        self.end_suspensions(|it| (it.block, it.kind) == (block, SuspensionKind::Range))
    }

    /// A cancel would not store their keys, so a caller's retry could commit.
    fn refuse_settlements(&mut self, settlements: &[&StoredOperation]) -> anyhow::Result<()> {
        let (kind, mut suspensions) = (SuspensionKind::Debits, BTreeMap::new());
        for StoredOperation { operation, outcome } in settlements {
            let Body::Transfer { legs, .. } = &operation.body else {
                panic!("settlement {} is not a transfer", operation.id)
            };
            let (block, account) = (outcome.get_block(), legs[0].from);
            suspensions.insert(account, Suspension::new(block, account, kind));
        }
        self.start_suspensions(suspensions.into_values());
        self.push_step(settlements.iter().map(|stored| stored.operation.clone()).collect());
        self.end_suspensions(|suspension| suspension.kind == kind)
    }

    /// An account gets one operation per step: its creation, and then its updates in their order.
    fn plan_account_operations(
        &mut self,
        block: BlockNumber,
        mut operations: Vec<Operation>,
    ) -> anyhow::Result<()> {
        operations.sort_by_cached_key(|operation| {
            let rank = self.update_order.compute_rank(block, operation.id);
            (matches!(operation.body, Body::UpdateAccount { .. }), rank, operation.id)
        });
        while !operations.is_empty() {
            let mut accounts = HashSet::new();
            let is_first =
                |operation: &mut Operation| accounts.insert(list_named_accounts(&operation.body));
            let step: Vec<_> = operations.extract_if(.., is_first).collect();
            step.iter().try_for_each(|operation| self.check_commit(block, operation))?;
            self.plan_refusals();
            self.push_step(step);
        }
        Ok(())
    }

    /// Leaves the payments that fit no step in `payments`.
    fn plan_payments(&mut self, payments: &mut Vec<Operation>, priority_step_count: usize) {
        for index in 0..MAX_PAYMENT_STEP_COUNT {
            self.plan_refusals();
            let refusals = self.refusals.iter().filter(|_| index < priority_step_count);
            let delayed_sides = refusals.filter_map(find_relieving_side).collect();
            let mut step = self.take_fitting_payments(payments, &delayed_sides);
            if step.is_empty() {
                step = self.take_fitting_payments(payments, &HashSet::new());
            }
            if step.is_empty() {
                return;
            }
            self.push_step(step);
        }
    }

    fn take_fitting_payments(
        &self,
        payments: &mut Vec<Operation>,
        delayed_sides: &HashSet<(AccountId, Side)>,
    ) -> Vec<Operation> {
        let mut usage = Usage::default();
        let try_add_payment = |Operation { body, .. }: &mut Operation| {
            let is_delayed = compute_deltas(body).iter().any(|delta| {
                delta.amounts.net > 0 && delayed_sides.contains(&(delta.account, delta.side))
            });
            let is_added = !is_delayed && self.model.predict_refusal(body, &usage).is_none();
            if is_added {
                usage.add_payment(body);
            }
            is_added
        };
        payments.extract_if(.., try_add_payment).collect()
    }

    fn plan_refusals(&mut self) {
        let reproducible = self.refusals.extract_if(.., |stored| {
            self.model.predict_refusal(&stored.operation.body, &Usage::default())
                == stored.outcome.get_refusal()
        });
        let (mut ceiling_refusals, others): (Vec<_>, Vec<_>) = reproducible
            .partition(|stored| matches!(find_relieving_side(stored), Some((_, Side::Debit))));
        self.push_step(others.into_iter().map(|stored| stored.operation).collect());
        while !ceiling_refusals.is_empty() {
            self.push_step(take_independent_refusals(&mut ceiling_refusals));
        }
    }

    fn suspend_ranges(&mut self, block: BlockNumber, payments: &[Operation]) {
        let (mut usage, mut suspensions) = (Usage::default(), BTreeSet::new());
        payments.iter().for_each(|payment| usage.add_payment(&payment.body));
        for ((account, side), amounts) in usage.0 {
            if self
                .model
                .accounts
                .get(&account)
                .is_some_and(|it| amounts.net > compute_headroom(it, side))
            {
                suspensions.insert(Suspension::new(block, account, SuspensionKind::Range));
            }
        }
        self.start_suspensions(suspensions);
    }

    /// Their accounts must be distinct. Omits those that would change nothing.
    fn start_suspensions(&mut self, suspensions: impl IntoIterator<Item = Suspension>) {
        let (mut records, mut starts) = (Vec::new(), Vec::new());
        for suspension in suspensions {
            if let Some(&Account { limits, .. }) = self.model.accounts.get(&suspension.account)
                && !suspension.kind.is_in_effect(limits)
            {
                let [record, start] = suspension.create_updates(limits);
                self.suspensions.insert(suspension, record.body.clone());
                records.push(record);
                starts.push(start);
            }
        }
        self.plan.suspension_count += starts.len();
        self.push_step(records);
        self.push_step(starts);
    }

    fn end_suspensions(&mut self, is_due: impl Fn(&Suspension) -> bool) -> anyhow::Result<()> {
        let mut step = Vec::new();
        for (suspension, body) in self.suspensions.extract_if(.., |key, _| is_due(key)) {
            let block = suspension.block;
            let Account { id, balance, .. } = self.model.accounts[&suspension.account];
            ensure!(
                self.model.predict_refusal(&body, &Usage::default()).is_none(),
                "the payments of block {block} would take account {id} to the balance {balance}, \
                 outside its limits; the files lack an operation of that account"
            );
            step.push(Operation { id: suspension.derive_id(SuspensionPhase::End), body });
        }
        self.push_step(step);
        Ok(())
    }

    fn check_commit(&self, block: BlockNumber, operation: &Operation) -> anyhow::Result<()> {
        let refusal = self.model.predict_refusal(&operation.body, &Usage::default());
        let Some(Refusal { reason, account }) = refusal else { return Ok(()) };
        let limits = account.and_then(|id| self.model.accounts.get(&id)).map(|it| it.limits);
        let is_unlimited = limits.is_some_and(|limits| SuspensionKind::Range.is_in_effect(limits));
        let advice = match reason {
            RefusalReason::InsufficientFunds | RefusalReason::CeilingExceeded if is_unlimited => {
                "its balance would overflow 64 bits, because the block netted its payments or the files lack one"
            }
            RefusalReason::AssetNotFound => "register its asset with `mergeledger asset create`",
            _ => "the files lack an operation of that account",
        };
        bail!(
            "operation {} committed in block {block}, but would now get {reason} at account {}; {advice}",
            operation.id,
            account.expect("a cancel never commits")
        )
    }

    fn push_step(&mut self, operations: Vec<Operation>) {
        if operations.is_empty() {
            return;
        }
        let ids = operations.iter().flat_map(|operation| list_named_accounts(&operation.body));
        let accounts = ids.map(|id| (id, self.model.accounts.get(&id).copied())).collect();
        let add_refusal = |operation: Operation| {
            let refusal = self.model.predict_refusal(&operation.body, &Usage::default());
            (operation, refusal)
        };
        let operations: Vec<_> = operations.into_iter().map(add_refusal).collect();
        let commits = operations.iter().filter(|(_, refusal)| refusal.is_none());
        commits.for_each(|(operation, _)| self.model.apply_commit(&operation.body));
        self.plan.steps.push(ReplayStep { accounts, operations });
    }
}

/// Returns the side whose payments can remove the cause of the refusal.
fn find_relieving_side(stored: &StoredOperation) -> Option<(AccountId, Side)> {
    let Refusal { reason, account } = stored.outcome.get_refusal()?;
    match reason {
        RefusalReason::InsufficientFunds => Some((account?, Side::Credit)),
        RefusalReason::CeilingExceeded => Some((account?, Side::Debit)),
        _ => None,
    }
}

/// A credit above a ceiling can commit together with a debit that offsets it. So no payment of the
/// result debits an account at which another one is refused.
fn take_independent_refusals(ceiling_refusals: &mut Vec<StoredOperation>) -> Vec<Operation> {
    let (mut used_sides, mut relieving_sides) = (HashSet::new(), HashSet::new());
    let try_add_refusal = |stored: &mut StoredOperation| {
        let relieving_side = find_relieving_side(stored).expect("the refusal is for a ceiling");
        let deltas = compute_deltas(&stored.operation.body);
        let sides = deltas.iter().map(|delta| (delta.account, delta.side));
        let is_added = !used_sides.contains(&relieving_side)
            && !sides.clone().any(|side| relieving_sides.contains(&side));
        if is_added {
            used_sides.extend(sides);
            relieving_sides.insert(relieving_side);
        }
        is_added
    };
    ceiling_refusals.extract_if(.., try_add_refusal).map(|stored| stored.operation).collect()
}
