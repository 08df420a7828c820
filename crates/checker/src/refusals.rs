//! Checks that each refusal is justified by the allowance left at the end of its block (P6), and
//! that it names a correct account and reason.

use mergeledger_types::RefusalReason::{
    self, AccountExists, AccountFrozen, AccountNotFound, AssetMismatch, AssetNotFound,
    BalanceOutsideLimits, CeilingExceeded, Contended, CreditCapExceeded, DebitCapExceeded,
    ExceedsPayment, HoldExpired, InsufficientFunds, InvalidExpiry, PaymentNotFound,
    PaymentNotSettleable, PeriodCapExceeded, PeriodCountExceeded, TooManyHolds, TooManySettlements,
};
use mergeledger_types::{
    AccountId, AccountOpening, Body, Operation, PaymentId, Refusal, Settlement, SettlementAction,
};

use crate::CheckReport;
use crate::ViolationKind::{UnjustifiedRefusal, WrongRefusalReason};
use crate::account::Allowance;
use crate::deltas::{Delta, Deltas, Side};
use crate::periods::Unit;
use crate::replay::{BlockChanges, Ledger};
use crate::settlements::{MAX_SETTLEMENT_COUNT, evaluate_expiry};

/// `ledger` has the block's creations and updates, and the snapshot's balances.
pub fn check_refusal(
    ledger: &Ledger,
    changes: &BlockChanges,
    Operation { id, body }: &Operation,
    refusal: Refusal,
    report: &mut CheckReport,
) {
    let is_about_unchecked_account =
        refusal.account.is_some_and(|account| ledger.is_unchecked(account));
    let possible_refusals = find_possible_refusals(ledger, changes, *id, body);
    let is_correct = possible_refusals.contains(&refusal);
    if !is_correct && !is_about_unchecked_account {
        let has_cause = |it: &Refusal| ![Contended, TooManyHolds].contains(&it.reason);
        let has_cause = possible_refusals.iter().any(has_cause);
        let kind = if has_cause { WrongRefusalReason } else { UnjustifiedRefusal };
        let (block, state) =
            (changes.block, refusal.account.and_then(|account| ledger.accounts.get(&account)));
        let message = format_args!(
            "block {block} refused {id} ({body:?}) with {refusal:?} on {state:?}; expected one of {possible_refusals:?}"
        );
        report.add_violation(kind, message);
    }
}

#[derive(Default)]
struct Refusals(Vec<Refusal>);

impl Refusals {
    fn add_if(&mut self, is_possible: bool, reason: RefusalReason, account: Option<AccountId>) {
        self.0.extend(is_possible.then_some(Refusal { reason, account }));
    }
}

fn find_possible_refusals(
    ledger: &Ledger,
    changes: &BlockChanges,
    id: PaymentId,
    body: &Body,
) -> Vec<Refusal> {
    let mut refusals = Refusals::default();
    match *body {
        Body::CreateAccount { account, asset, .. }
        | Body::OpenAccount(AccountOpening { id: account, asset, .. }) => {
            refusals.add_if(ledger.accounts.contains_key(&account), AccountExists, Some(account));
            refusals.add_if(!ledger.assets.contains(&asset), AssetNotFound, Some(account));
        }
        Body::UpdateAccount { account, ref patch } => {
            let state = ledger.accounts.get(&account);
            // An update may precede the creation within one block.
            let may_be_missing = state.is_none() || changes.created_accounts.contains(&account);
            refusals.add_if(may_be_missing, AccountNotFound, Some(account));
            let is_outside = state.is_some_and(|state| !state.admits_patch(patch));
            refusals.add_if(is_outside, BalanceOutsideLimits, Some(account));
        }
        Body::Settlement(ref settlement) => {
            add_settlement_refusals(ledger, changes, settlement, &mut refusals)
        }
        _ => {
            // A sweep fails for no limit, and always names its lowest account.
            let is_sweep = matches!(body, Body::Sweep(_));
            let order = if is_sweep { Some(false) } else { changes.names_debits_first };
            add_delta_refusals(
                ledger,
                changes,
                &Deltas::from_request(body),
                (true, order),
                &mut refusals,
            )
        }
    }
    if let Body::Hold(hold) = body {
        let may_be_invalid = evaluate_expiry(hold.expiry, changes.time).may_be_invalid;
        refusals.add_if(may_be_invalid, InvalidExpiry, None);
        let open_holds = ledger.parents.open_holds.as_ref();
        let may_be_full = open_holds.is_none_or(|counts| counts.may_be_full(id, changes.block));
        refusals.add_if(may_be_full, TooManyHolds, None);
    }
    if matches!(body, Body::Sweep(_)) {
        refusals
            .0
            .retain(|it| [AccountNotFound, AssetMismatch, AccountFrozen].contains(&it.reason));
    }
    refusals.0
}

fn add_settlement_refusals(
    ledger: &Ledger,
    changes: &BlockChanges,
    Settlement { parent: id, action, .. }: &Settlement,
    refusals: &mut Refusals,
) {
    let outcome_block = ledger.parents.outcome_blocks[id];
    refusals.add_if(outcome_block.is_none_or(|it| it >= changes.block), PaymentNotFound, None);
    let Some(last) = ledger.parents.states.get(id) else {
        let has_outcome = outcome_block.is_some_and(|block| block <= changes.block);
        return refusals.add_if(has_outcome, PaymentNotSettleable, None);
    };
    let first = changes.settled.previous_states.get(id).unwrap_or(last);
    let (now, expiry) = (changes.time.unix_micros, last.hold.map(|hold| hold.expiry_micros));
    refusals.add_if(expiry.is_some_and(|expiry| now.max >= expiry.min), HoldExpired, None);
    let is_late_capture = matches!(action, SettlementAction::Capture { .. })
        && expiry.is_some_and(|expiry| now.min >= expiry.max);
    let plans = [first, last].map(|parent| parent.plan_legs(action));
    if let Err(reason) = plans[1] {
        refusals.add_if(reason != ExceedsPayment || !is_late_capture, reason, None);
    }
    if is_late_capture {
        return;
    }
    // The block's commits may have preceded the refusal, or followed it.
    let is_exact = first.settlement_count == last.settlement_count;
    let mut smallest = first.clone();
    for (remainder, last) in smallest.remainders.iter_mut().zip(&last.remainders) {
        remainder.refund.amount = remainder.refund.amount.min(last.refund.amount.max(1));
    }
    for parent in [first, &smallest] {
        let Ok(legs) = parent.plan_legs(action) else { continue };
        let has_max_count = last.settlement_count >= MAX_SETTLEMENT_COUNT;
        refusals.add_if(has_max_count && !parent.is_exhausted_by(&legs), TooManySettlements, None);
        add_delta_refusals(
            ledger,
            changes,
            &parent.collect_deltas(&legs),
            (is_exact, changes.names_debits_first),
            refusals,
        );
    }
}

/// Unless `is_exact`, the refused amounts may have been others than `deltas`.
fn add_delta_refusals(
    ledger: &Ledger,
    changes: &BlockChanges,
    deltas: &Deltas,
    (is_exact, names_debits_first): (bool, Option<bool>),
    refusals: &mut Refusals,
) {
    refusals.add_if(!deltas.sides.is_empty(), Contended, None);
    // Each possible failure, and whether its delta certainly failed for this reason or an earlier one.
    let mut failures = Vec::new();
    for &delta in deltas.sides.iter().filter(|delta| !ledger.is_unchecked(delta.account)) {
        let freed_amount = deltas.get_freed_amount(delta.account, delta.side);
        let add_reason = |reason| failures.push((delta, reason, false));
        if check_delta(ledger, changes, delta, freed_amount, add_reason) && is_exact {
            failures.last_mut().into_iter().for_each(|failure| failure.2 = true);
        }
    }
    // A refusal names the lowest failing key, so none above a key that certainly failed.
    for is_ranked in [false, true].into_iter().filter(|&it| names_debits_first != Some(!it)) {
        let get_order = |&(delta, reason, _): &(Delta, RefusalReason, bool)| {
            let is_credit = is_ranked && delta.side == Side::Credit;
            let is_limit = ![AccountNotFound, AssetMismatch, AccountFrozen].contains(&reason);
            (is_credit, is_credit && is_limit, delta)
        };
        let limit = failures.iter().filter(|failure| failure.2).map(get_order).min();
        for failure in &failures {
            let is_possible = limit.is_none_or(|limit| get_order(failure) <= limit);
            refusals.add_if(is_possible, failure.1, Some(failure.0.account));
        }
    }
}

/// Passes each reason for which `delta` may have failed to `add_reason`, in the order missing,
/// asset, frozen, floor or ceiling, cap. Returns whether it failed whatever else had committed.
/// The operation itself would widen the side's distance to its limit by `freed_amount`.
///
/// A payment can be refused before the block's last commit, when less allowance was used than at
/// the end. So a reason is possible if it holds after all commits of its own side, and certain if it
/// holds after only those of the opposite side.
fn check_delta(
    ledger: &Ledger,
    changes: &BlockChanges,
    delta: Delta,
    freed_amount: i128,
    mut add_reason: impl FnMut(RefusalReason),
) -> bool {
    const CAP_INDEX: usize = 3;
    let Some(state) = ledger.accounts.get(&delta.account) else {
        add_reason(AccountNotFound);
        return true;
    };
    let used = changes.get_used_amounts(delta.account, delta.side);
    let opposite = changes.get_used_amounts(delta.account, delta.side.get_opposite());
    let freed_amount =
        freed_amount + changes.get_held_amounts(delta.account).get_freed_amount(delta.side);
    let evaluate_conditions = |limits, cap, margin_amount, amount| {
        let Allowance { is_frozen, balance_margin, .. } =
            state.compute_allowance(limits, delta.side);
        [state.asset != delta.asset, is_frozen, margin_amount > balance_margin, amount > cap]
    };
    let max_margin_amount = match changes.has_netting {
        Some(true) if delta.net_amount == 0 => 0,
        Some(true) => used.net + delta.net_amount,
        Some(false) | None => used.gross + delta.amount,
    };
    let min_margin_amount = match changes.has_netting {
        Some(false) => delta.amount,
        Some(true) | None => delta.net_amount - opposite.net - freed_amount,
    };
    let cap = ledger.cap_windows.compute_remainder((delta.account, delta.side), state);
    let possible = evaluate_conditions(
        &state.strictest,
        cap.min,
        max_margin_amount,
        used.gross + delta.amount,
    );
    let certain = evaluate_conditions(&state.loosest, cap.max, min_margin_amount, delta.amount);
    let reasons = match delta.side {
        Side::Debit => [AssetMismatch, AccountFrozen, InsufficientFunds, DebitCapExceeded],
        Side::Credit => [AssetMismatch, AccountFrozen, CeilingExceeded, CreditCapExceeded],
    };
    for (index, reason) in reasons.into_iter().enumerate() {
        if possible[index] {
            add_reason(reason);
        }
        // Either cap may be named if the delta exceeds both.
        if certain[index] && index != CAP_INDEX {
            return true;
        }
    }
    let mut is_certain = certain[CAP_INDEX];
    for (unit, used, requested, reason) in [
        (Unit::Amount, used.period_amount, delta.period_amount, PeriodCapExceeded),
        (Unit::Count, used.period_count, (delta.period_amount > 0).into(), PeriodCountExceeded),
    ] {
        let remainder = state.compute_period_remainder(delta.side, unit, changes.time);
        if requested > 0 && used + requested > remainder.min {
            add_reason(reason);
        }
        is_certain |= requested > remainder.max;
    }
    is_certain
}
