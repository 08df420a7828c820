//! Checks that each refusal is justified by the allowance left at the end of its block (P6), and
//! that it names a correct account and reason.

use mergeledger_types::RefusalReason::{
    self, AccountExists, AccountFrozen, AccountNotFound, AssetMismatch, AssetNotFound,
    BalanceOutsideLimits, CeilingExceeded, Contended, CreditCapExceeded, DebitCapExceeded,
    InsufficientFunds, PeriodCapExceeded,
};
use mergeledger_types::{AccountId, AccountOpening, Body, Operation, Refusal};

use crate::CheckReport;
use crate::ViolationKind::{UnjustifiedRefusal, WrongRefusalReason};
use crate::account::{Allowance, Delta, Side, collect_deltas};
use crate::replay::{BlockChanges, Ledger, admits_balance};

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
    let possible_refusals = find_possible_refusals(ledger, changes, body);
    let is_correct = match refusal.account {
        Some(account) => possible_refusals.contains(&(account, refusal.reason)),
        None if refusal.reason == Contended => {
            !collect_deltas(body).is_empty() && !matches!(body, Body::Sweep(_))
        }
        None => false,
    };
    if !is_correct && !is_about_unchecked_account {
        let kind =
            if possible_refusals.is_empty() { UnjustifiedRefusal } else { WrongRefusalReason };
        let (block, state) =
            (changes.block, refusal.account.and_then(|account| ledger.accounts.get(&account)));
        let message = format_args!(
            "block {block} refused {id} ({body:?}) with {refusal:?} on {state:?}; expected one of {possible_refusals:?}"
        );
        report.add_violation(kind, message);
    }
}

fn find_possible_refusals(
    ledger: &Ledger,
    changes: &BlockChanges,
    body: &Body,
) -> Vec<(AccountId, RefusalReason)> {
    let mut refusals = Vec::new();
    match body {
        Body::CreateAccount { account, asset, .. }
        | Body::OpenAccount(AccountOpening { id: account, asset, .. }) => {
            refusals
                .extend(ledger.accounts.contains_key(account).then_some((*account, AccountExists)));
            refusals.extend((!ledger.assets.contains(asset)).then_some((*account, AssetNotFound)));
        }
        Body::UpdateAccount { account, patch } => {
            let state = ledger.accounts.get(account);
            // An update may precede the creation within one block.
            if state.is_none() || changes.created_accounts.contains(account) {
                refusals.push((*account, AccountNotFound));
            }
            if state.is_some_and(|state| !admits_balance(patch, state.balance)) {
                refusals.push((*account, BalanceOutsideLimits));
            }
        }
        _ => {
            // A refusal names the lowest failing key, so none above a key that certainly failed.
            for delta in
                collect_deltas(body).into_iter().filter(|delta| !ledger.is_unchecked(delta.account))
            {
                let add_reason = |reason| refusals.push((delta.account, reason));
                if check_delta(ledger, changes, delta, add_reason) {
                    break;
                }
            }
        }
    }
    if matches!(body, Body::Sweep(_)) {
        refusals
            .retain(|(_, reason)| [AccountNotFound, AssetMismatch, AccountFrozen].contains(reason));
    }
    refusals
}

/// Passes each reason for which `delta` may have failed to `add_reason`, in the order missing,
/// asset, frozen, floor or ceiling, cap. Returns whether it failed whatever else had committed.
///
/// A payment can be refused before the block's last commit, when less allowance was used than at
/// the end. So a reason is possible if it holds after all commits of its own side, and certain if it
/// holds after only those of the opposite side.
fn check_delta(
    ledger: &Ledger,
    changes: &BlockChanges,
    delta: Delta,
    mut add_reason: impl FnMut(RefusalReason),
) -> bool {
    const CAP_INDEX: usize = 3;
    let Some(state) = ledger.accounts.get(&delta.account) else {
        add_reason(AccountNotFound);
        return true;
    };
    let used = changes.get_used_amounts(delta.account, delta.side);
    let opposite = changes.get_used_amounts(delta.account, delta.side.get_opposite());
    let evaluate_conditions = |limits, margin_amount, amount| {
        let Allowance { is_frozen, balance_margin, cap } =
            Allowance::new(state.balance, limits, delta.side);
        [state.asset != delta.asset, is_frozen, margin_amount > balance_margin, amount > cap]
    };
    let max_margin_amount = match changes.has_netting {
        Some(true) if delta.net_amount == 0 => 0,
        Some(true) => used.net + delta.net_amount,
        Some(false) | None => used.gross + delta.amount,
    };
    let min_margin_amount = match changes.has_netting {
        Some(false) => delta.amount,
        Some(true) | None => delta.net_amount - opposite.net,
    };
    let possible =
        evaluate_conditions(&state.strictest, max_margin_amount, used.gross + delta.amount);
    let certain = evaluate_conditions(&state.loosest, min_margin_amount, delta.amount);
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
    let remainder = state.compute_period_remainder(delta.side, changes.time);
    if used.gross + delta.amount > remainder.min {
        add_reason(PeriodCapExceeded);
    }
    certain[CAP_INDEX] || delta.amount > remainder.max
}
