//! Predicts the outcomes of operations that share a block.

use std::collections::HashMap;

use mergeledger_types::{Account, AccountId, AssetId, Body, Refusal, RefusalReason};

/// The order is that in which a refusal names an account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Side {
    Debit,
    Credit,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Amounts {
    /// Counts towards the floor or the ceiling.
    pub net: i128,
    /// Counts towards the cap.
    gross: i128,
}

/// What one payment asks of one side of an account.
pub(super) struct Delta {
    pub account: AccountId,
    pub side: Side,
    asset: AssetId,
    pub amounts: Amounts,
}

/// What the other payments of the block take. Their credits fund nothing, so no order matters.
#[derive(Default)]
pub(super) struct Usage(pub HashMap<(AccountId, Side), Amounts>);

impl Usage {
    pub fn add_payment(&mut self, body: &Body) {
        for Delta { account, side, amounts, .. } in compute_deltas(body) {
            let used = self.0.entry((account, side)).or_default();
            *used = Amounts { net: used.net + amounts.net, gross: used.gross + amounts.gross };
        }
    }
}

/// Returns the deltas in ascending order; none unless `body` is a payment.
pub(super) fn compute_deltas(body: &Body) -> Vec<Delta> {
    let mut entries = match body {
        Body::Mint(mint) => vec![((mint.account, Side::Credit, mint.asset), mint.amount)],
        Body::Burn(burn) => vec![((burn.account, Side::Debit, burn.asset), burn.amount)],
        Body::Transfer { legs, .. } => Vec::from_iter(legs.iter().flat_map(|leg| {
            [(leg.from, Side::Debit), (leg.to, Side::Credit)]
                .map(|(account, side)| ((account, side, leg.asset), leg.amount))
        })),
        _ => Vec::new(),
    };
    entries.sort_unstable();
    let sum_amounts = |key| -> i128 {
        entries.iter().filter(|entry| entry.0 == key).map(|entry| i128::from(entry.1)).sum()
    };
    let create_delta = |(account, side, asset)| {
        let opposite_side = if side == Side::Debit { Side::Credit } else { Side::Debit };
        let gross = sum_amounts((account, side, asset));
        let net = (gross - sum_amounts((account, opposite_side, asset))).max(0);
        Delta { account, side, asset, amounts: Amounts { net, gross } }
    };
    entries.chunk_by(|left, right| left.0 == right.0).map(|run| create_delta(run[0].0)).collect()
}

/// An account may occur twice.
pub fn list_named_accounts(body: &Body) -> Vec<AccountId> {
    match (body, body.get_created_account()) {
        (_, Some(account)) => vec![account.id],
        (&Body::UpdateAccount { account, .. }, _) => vec![account],
        _ => compute_deltas(body).iter().map(|delta| delta.account).collect(),
    }
}

pub(super) fn compute_headroom(account: &Account, side: Side) -> i128 {
    match side {
        Side::Debit => i128::from(account.balance) - i128::from(account.limits.floor),
        Side::Credit => i128::from(account.limits.ceiling) - i128::from(account.balance),
    }
}

pub struct LedgerModel {
    /// Every existing account that an operation names.
    pub accounts: HashMap<AccountId, Account>,
    pub assets: Vec<AssetId>,
}

impl LedgerModel {
    pub(super) fn predict_refusal(&self, body: &Body, usage: &Usage) -> Option<Refusal> {
        let (account, reason) = match (body, body.get_created_account()) {
            (Body::Cancel, _) => {
                return Some(Refusal { reason: RefusalReason::Cancelled, account: None });
            }
            (_, Some(new)) if !self.assets.contains(&new.asset) => {
                (new.id, RefusalReason::AssetNotFound)
            }
            (_, Some(new)) => (self.accounts.get(&new.id)?.id, RefusalReason::AccountExists),
            (&Body::UpdateAccount { account: id, patch }, _) => match self.accounts.get(&id) {
                None => (id, RefusalReason::AccountNotFound),
                Some(account) => {
                    let limits = account.limits.apply_patch(&patch);
                    let is_outside = !(limits.floor..=limits.ceiling).contains(&account.balance);
                    (id, is_outside.then_some(RefusalReason::BalanceOutsideLimits)?)
                }
            },
            _ => (compute_deltas(body).iter())
                .find_map(|delta| Some((delta.account, self.find_reason(delta, usage)?)))?,
        };
        Some(Refusal { reason, account: Some(account) })
    }

    fn find_reason(&self, delta: &Delta, usage: &Usage) -> Option<RefusalReason> {
        use RefusalReason::*;
        let Some(account @ Account { limits, .. }) = self.accounts.get(&delta.account) else {
            return Some(AccountNotFound);
        };
        let (is_frozen, cap, [bound_reason, cap_reason]) = match delta.side {
            Side::Debit => (
                limits.debits_frozen,
                limits.debit_cap_per_block,
                [InsufficientFunds, DebitCapExceeded],
            ),
            Side::Credit => (
                limits.credits_frozen,
                limits.credit_cap_per_block,
                [CeilingExceeded, CreditCapExceeded],
            ),
        };
        let used = usage.0.get(&(delta.account, delta.side)).copied().unwrap_or_default();
        let failures = [
            (account.asset != delta.asset, AssetMismatch),
            (is_frozen, AccountFrozen),
            (used.net + delta.amounts.net > compute_headroom(account, delta.side), bound_reason),
            (cap.is_some_and(|cap| used.gross + delta.amounts.gross > cap.into()), cap_reason),
        ];
        failures.into_iter().find_map(|(has_failed, reason)| has_failed.then_some(reason))
    }

    /// `body` must have no predicted refusal.
    pub(super) fn apply_commit(&mut self, body: &Body) {
        self.accounts.extend(body.get_created_account().map(|account| (account.id, account)));
        if let Body::UpdateAccount { account, patch } = body {
            let limits = &mut self.accounts.get_mut(account).expect("the account exists").limits;
            *limits = limits.apply_patch(patch);
        }
        for Delta { account, side, amounts, .. } in compute_deltas(body) {
            let balance = &mut self.accounts.get_mut(&account).expect("the account exists").balance;
            let change = if side == Side::Debit { -amounts.net } else { amounts.net };
            *balance = (i128::from(*balance) + change).try_into().expect("the limits hold");
        }
    }
}
