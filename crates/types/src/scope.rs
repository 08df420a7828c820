//! What a credential may submit. No check needs mutable ledger state, and a scope never changes.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AccountSet, Action, Actions, Body, BodyView, Leg, Legs, Namespace, Operation,
    ParentLeg, ParentState, PaymentId, RefusalReason, Role, Settlement, SettlementAction,
};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scope {
    pub actions: Actions,
    /// The credential's own accounts. It may also create and update only these.
    pub debit_accounts: AccountSet,
    pub credit_accounts: AccountSet,
    pub read_accounts: AccountSet,
    pub namespace: Namespace,
    /// Since the Unix epoch.
    pub expires_at_micros: Option<u64>,
}

/// Why a credential may not make a request. Nothing is stored for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Denial {
    #[error("needs the role {role}, or the action {0}", role = .0.get_lowest_role())]
    Action(Action),
    #[error("names account {0}, which is outside the credential's ranges")]
    Account(AccountId),
    #[error("has an ID outside the credential's namespace")]
    Namespace,
    #[error("needs a credential that may read all accounts")]
    AllAccounts,
}

impl Denial {
    /// Returns the stable name in HTTP problems and results.
    pub fn get_code(self) -> &'static str {
        match self {
            Self::Account(_) => RefusalReason::AccountNotPermitted.as_str(),
            Self::Action(_) | Self::Namespace | Self::AllAccounts => "forbidden",
        }
    }
}

impl From<Role> for Scope {
    fn from(role: Role) -> Self {
        Self {
            actions: role.into(),
            debit_accounts: AccountSet::create_full_set(),
            credit_accounts: AccountSet::create_full_set(),
            read_accounts: AccountSet::create_full_set(),
            namespace: Namespace::default(),
            expires_at_micros: None,
        }
    }
}

impl Scope {
    #[inline]
    pub fn has_ranges(&self) -> bool {
        !(self.debit_accounts.is_full()
            && self.credit_accounts.is_full()
            && self.read_accounts.is_full())
    }

    pub fn is_expired(&self, unix_micros: u64) -> bool {
        self.expires_at_micros.is_some_and(|expiry| unix_micros >= expiry)
    }

    pub fn validate(&self) -> Result<(), String> {
        if self.actions == Actions::default() {
            return Err("a credential needs at least one action".to_owned());
        }
        if self.actions.contains(Action::Admin)
            && (self.has_ranges() || !self.namespace.is_global())
        {
            return Err("the action admin can create any credential, so it takes neither account \
                        ranges nor a namespace; list the other actions"
                .to_owned());
        }
        Ok(())
    }

    pub fn check_action(&self, action: Action) -> Result<(), Denial> {
        self.actions.contains(action).then_some(()).ok_or(Denial::Action(action))
    }

    /// Checks all that the request states. A settlement also needs [`Self::plan_settlement`].
    #[inline]
    pub fn check_operation(&self, ledger_id: PaymentId, body: BodyView) -> Result<(), Denial> {
        self.check_actions(ledger_id, body)?;
        // Credentials of earlier releases may have used any ID.
        if self.namespace.is_global() && !self.has_ranges() {
            return Ok(());
        }
        if !self.namespace.contains(body.get_settlement().map_or(ledger_id, |it| it.key)) {
            return Err(Denial::Namespace);
        }
        self.check_accounts(body)
    }

    /// Like [`Self::check_operation`], for an operation whose IDs are not mapped into the namespace yet.
    #[inline]
    pub fn check_caller_operation(&self, Operation { id, body }: &Operation) -> Result<(), Denial> {
        let body = BodyView::from(body);
        if self.namespace.is_global() {
            return self.check_operation(*id, body);
        }
        self.check_actions(self.namespace.derive_ledger_id(*id), body)?;
        let own_id =
            self.namespace.derive_ledger_id(body.get_settlement().map_or(*id, |it| it.key));
        if !self.namespace.contains(own_id) {
            return Err(Denial::Namespace);
        }
        self.check_accounts(body)
    }

    #[inline]
    fn check_actions(&self, ledger_id: PaymentId, body: BodyView) -> Result<(), Denial> {
        let action = self.actions.find_missing_action(body.get_required_actions(ledger_id));
        action.map_or(Ok(()), |action| Err(Denial::Action(action)))
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn check_accounts(&self, body: BodyView) -> Result<(), Denial> {
        let check_debit = |account| check_account(&self.debit_accounts, account);
        let check_credit = |account| check_account(&self.credit_accounts, account);
        let check_legs = |legs: &[Leg]| {
            legs.iter().try_for_each(|leg| check_debit(leg.from).and(check_credit(leg.to)))
        };
        let BodyView::Other(other_body) = body else { return check_legs(body.get_legs()) };
        match other_body {
            Body::Transfer { legs, .. } => check_legs(legs),
            Body::Mint(change) => check_credit(change.account),
            Body::Burn(change) => check_debit(change.account),
            Body::CreateAccount { account, .. } | Body::UpdateAccount { account, .. } => {
                check_debit(*account)
            }
            Body::OpenAccount(opening) if opening.balance > 0 => {
                check_debit(opening.id).and(check_credit(opening.id))
            }
            Body::OpenAccount(opening) => check_debit(opening.id),
            Body::Sweep(sweep) => check_debit(sweep.from).and(check_credit(sweep.to)),
            Body::Hold(hold) => check_debit(hold.from).and(hold.to.map_or(Ok(()), check_credit)),
            Body::Settlement(settlement) => match &settlement.action {
                SettlementAction::Capture { to, extra_legs, .. } => {
                    to.map_or(Ok(()), check_credit).and(check_legs(extra_legs))
                }
                SettlementAction::Void | SettlementAction::Refund(_) | SettlementAction::Expire => {
                    Ok(())
                }
            },
            Body::Cancel => Ok(()),
        }
    }

    /// Returns whether a refusal may reveal that `parent` exists, if `names_account` selects its accounts.
    pub fn is_party(
        &self,
        parent: PaymentId,
        names_account: impl FnOnce(&dyn Fn(&AccountId) -> bool) -> bool,
    ) -> bool {
        !self.has_ranges()
            || self.owns_id(parent)
            || names_account(&|&id| self.debit_accounts.contains(id) || self.can_read_account(id))
    }

    /// Like [`ParentState::plan_settlement`], but also checks the actual legs. The legs of `settlement`
    /// in any later state of its parent have no other accounts.
    pub fn plan_settlement(
        &self,
        state: &ParentState,
        settlement: &Settlement,
        now_micros: u64,
    ) -> Result<Legs, RefusalReason> {
        self.check_settlement(state, settlement, now_micros)?;
        state.plan_settlement(settlement, now_micros)
    }

    /// The part of [`Self::plan_settlement`] that depends on no remainder.
    pub fn check_settlement(
        &self,
        state: &ParentState,
        settlement: &Settlement,
        now_micros: u64,
    ) -> Result<(), RefusalReason> {
        use RefusalReason::{AccountNotPermitted, ExceedsPayment, InvalidPayee};
        let is_own_leg = |leg: &ParentLeg| self.debit_accounts.contains(leg.source);
        match self.check_settlement_under_rules_5(state, settlement, now_micros) {
            // Both precede the permission, and depend on whether the payee is the leg's hidden source.
            Err(InvalidPayee | ExceedsPayment)
                if state.hold.is_none() && !state.legs.iter().all(is_own_leg) =>
            {
                Err(AccountNotPermitted)
            }
            result => result,
        }
    }

    /// Permits the same settlements as [`Self::check_settlement`]. Digests cover the reasons too.
    pub fn check_settlement_under_rules_5(
        &self,
        state: &ParentState,
        settlement: &Settlement,
        now_micros: u64,
    ) -> Result<(), RefusalReason> {
        let payee = state.hold.and_then(|hold| hold.to);
        let mut accounts = state.legs.iter().flat_map(|leg| [leg.source, leg.payer]).chain(payee);
        if !self.is_party(settlement.parent, |is_own| accounts.any(|id| is_own(&id))) {
            return Err(RefusalReason::PaymentNotFound);
        }
        // The permission must not depend on a remainder, or refusals would reveal those of hidden legs.
        let mut unspent_state = ParentState { settlement_count: 0, ..state.clone() };
        unspent_state
            .legs
            .iter_mut()
            .filter(|leg| !leg.is_refund)
            .for_each(|leg| leg.remainder = crate::MAX_AMOUNT);
        let legs =
            unspent_state.plan_settlement(settlement, now_micros).map_err(
                |reason| match reason {
                    RefusalReason::InvalidPayee if state.legs.len() > 1 => {
                        RefusalReason::AccountNotPermitted
                    }
                    reason => reason,
                },
            )?;
        let is_capture = matches!(settlement.action, SettlementAction::Capture { .. });
        let can_debit = |leg: &Leg| self.debit_accounts.contains(leg.from);
        let is_permitted = match payee {
            // Every settlement can release the hold. Its creator is identified by the namespace,
            // which a rotation keeps.
            Some(payee) => {
                self.debit_accounts.contains(payee)
                    || can_debit(&legs[0]) && self.namespace.contains(settlement.parent)
            }
            None => legs.iter().all(can_debit),
        };
        // A refund can only pay the payer, so it needs no range for credits.
        if !is_permitted || is_capture && !self.credit_accounts.contains(legs[0].to) {
            return Err(RefusalReason::AccountNotPermitted);
        }
        Ok(())
    }

    /// Returns whether `ledger_id` is in a namespace that only this credential and its peers have.
    pub fn owns_id(&self, ledger_id: PaymentId) -> bool {
        !self.namespace.is_global() && self.namespace.contains(ledger_id)
    }
}

#[inline]
fn check_account(accounts: &AccountSet, account: AccountId) -> Result<(), Denial> {
    accounts.contains(account).then_some(()).ok_or(Denial::Account(account))
}
