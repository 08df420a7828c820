//! What a credential may read. Nodes apply this for certificates, and gateways for tokens.
//!
//! An operation in the credential's own namespace is visible in whole. Of any other, only the legs
//! that name a readable account are, and its refusal only to the payer or to the account that caused it.

use crate::{
    AccountId, Action, AssetId, Body, BodyView, DecidedBlock, Denial, Hold, Leg, MAX_LEG_COUNT,
    OperationTable, Outcome, ParentLeg, ParentState, PaymentSettlements, RecordView, Refusal,
    RefusalReason, Scope, Settlement, SettlementAction, StoredOperation, Sweep,
};

impl ParentLeg {
    /// Replaces a leg that a reader may not see, so that the other legs keep their indices.
    pub const HIDDEN: Self = Self {
        source: AccountId(0),
        payer: AccountId(0),
        asset: AssetId(0),
        remainder: 0,
        is_refund: true,
    };
}

impl Scope {
    #[inline]
    pub fn can_read_account(&self, account: AccountId) -> bool {
        self.actions.contains(Action::Read) && self.read_accounts.contains(account)
    }

    #[inline]
    pub fn can_read_all(&self) -> bool {
        self.actions.contains(Action::Read) && self.read_accounts.is_full()
    }

    /// For a request whose answer cannot be filtered.
    pub fn check_all_accounts(&self) -> Result<(), Denial> {
        self.check_action(Action::Read)?;
        self.can_read_all().then_some(()).ok_or(Denial::AllAccounts)
    }

    pub fn filter_record(&self, mut stored: StoredOperation) -> Option<StoredOperation> {
        if self.can_read_all() {
            return Some(stored);
        }
        let record = stored.to_view();
        if !self.can_read_record(record) {
            return None;
        }
        let is_own = self.owns_record(record);
        let can_read_payee = find_bound_payee(record).is_some_and(|to| self.can_read_account(to));
        let is_visible =
            |leg: &Leg| is_own || self.can_read_leg(leg) || can_read_payee && leg.is_release();
        const { assert!(MAX_LEG_COUNT <= u16::BITS as usize) };
        // A record can pass several filters, so its legs may already have gaps.
        let legs = record.actual_legs.unwrap_or(record.body.get_legs());
        let hidden_legs = legs.iter().zip(stored.iter_leg_indices()).filter(|it| !is_visible(it.0));
        let hidden_leg_mask = hidden_legs.fold(0, |mask, (_, index)| mask | 1 << index);
        match &mut stored.operation.body {
            Body::Transfer { legs, .. } => {
                legs.retain(|leg| is_visible(leg));
                stored.hidden_leg_mask |= hidden_leg_mask;
            }
            Body::Settlement(settlement) => {
                stored.hidden_leg_mask |= hidden_leg_mask;
                settlement.legacy = None;
                if let Some(state) = &mut settlement.parent_state {
                    // The record has the parent's values only where it inherits them.
                    state.code = settlement.code.unwrap_or(state.code);
                    state.reference = settlement.reference.unwrap_or(state.reference);
                    let moved_legs = stored.actual_legs.as_deref().unwrap_or_default();
                    for (index, leg) in state.legs.iter_mut().enumerate() {
                        // A capture's first leg can move between two accounts that its payer cannot read.
                        let is_shown_to_payer = index > 0
                            || !settlement.parent.is_settlement()
                            || moved_legs
                                .iter()
                                .any(|it| (it.from, it.to) == (leg.source, leg.payer));
                        if !(can_read_payee
                            || self.can_read_account(leg.source)
                            || is_shown_to_payer && self.can_read_account(leg.payer))
                        {
                            *leg = ParentLeg::HIDDEN;
                        }
                    }
                    if let Some(hold) = &mut state.hold
                        && state.legs[0] == ParentLeg::HIDDEN
                    {
                        (hold.to, hold.placed_at_micros, hold.expires_at_micros) = (None, 0, 0);
                    }
                }
                // The request repeats the payee and the amounts of legs. A refusal has no actual ones.
                let legs = stored.actual_legs.as_deref().unwrap_or_default();
                match &mut settlement.action {
                    SettlementAction::Capture { portion, to, extra_legs, release_remainder } => {
                        extra_legs.retain(|leg| is_visible(leg));
                        if !is_own && !legs.first().is_some_and(is_visible) {
                            (portion.amount, *release_remainder) = (None, false);
                            to.take_if(|&mut to| !self.can_read_account(to));
                        }
                    }
                    SettlementAction::Refund(portions)
                        if !is_own && (legs.is_empty() || !legs.iter().all(is_visible)) =>
                    {
                        portions.iter_mut().for_each(|portion| portion.amount = None);
                    }
                    _ => {}
                }
                stored.actual_legs = (stored.actual_legs)
                    .map(|legs| legs.iter().copied().filter(is_visible).collect());
            }
            _ => {}
        }
        let mut record = stored.to_view();
        if let Some(refusal) = record.refusal.as_mut().filter(|_| !is_own) {
            refusal.account.take_if(|account| !record.body.names_account(|id| id == account));
        }
        stored.outcome = record.get_outcome(stored.outcome.get_block());
        Some(stored)
    }

    /// Returns the outcome that a caller may get for an operation with `body`, whose ID has the record
    /// `first` of another actor. An error is the refusal that a settlement would get with an unused ID.
    ///
    /// Any other request than a cancel or a settlement states its accounts, which the scope permits.
    pub fn filter_repeat(
        &self,
        body: BodyView,
        first: &StoredOperation,
    ) -> Result<Outcome, RefusalReason> {
        let (outcome, is_cancel) = (first.outcome, body == BodyView::Other(&Body::Cancel));
        if !is_cancel && body.get_settlement().is_none() {
            return Ok(outcome);
        }
        let visible = self.filter_record(first.clone());
        // The outcome has the amount of the first leg.
        if let Some(visible) = &visible
            && (visible.hidden_leg_mask & 1 == 0 || outcome.get_amount().is_none())
        {
            return Ok(if outcome.get_refusal().is_some() { visible.outcome } else { outcome });
        }
        let (Some(settlement), Some(stored)) =
            (body.get_settlement(), first.to_view().body.get_settlement())
        else {
            let cancelled = Refusal { reason: RefusalReason::Cancelled, account: None };
            return Ok(Outcome::new(
                outcome.get_block(),
                outcome.get_refusal().and(Some(cancelled)),
            ));
        };
        // The IDs collide, so the result is a conflict, and the stored state is of another payment.
        if settlement.parent != stored.parent {
            return Ok(outcome);
        }
        let state = stored.parent_state.as_ref().ok_or(RefusalReason::PaymentNotFound)?;
        // A caller that may make the stored request has the right to its outcome, and to a conflict.
        let denial = self.find_denial(state, stored).and(self.find_denial(state, settlement));
        denial.map_or(Ok(outcome), Err)
    }

    /// Returns the refusal that keeps this scope from making `settlement` at any time.
    pub fn find_denial(
        &self,
        state: &ParentState,
        settlement: &Settlement,
    ) -> Option<RefusalReason> {
        if settlement.action == SettlementAction::Expire {
            return Some(RefusalReason::AccountNotPermitted);
        }
        let reason = self.check_settlement(state, settlement, 0).err();
        reason.filter(|reason| reason.leaves_id_unused())
    }

    pub fn filter_block(&self, decided: &DecidedBlock) -> DecidedBlock {
        let DecidedBlock { block, timestamp_micros, .. } = *decided;
        let mut filtered = DecidedBlock::new(block, timestamp_micros, OperationTable::default());
        let records = decided.iter_records().filter(|&record| self.can_read_record(record));
        for stored in records.filter_map(|it| self.filter_record(it.to_stored_operation(block))) {
            filtered.push_filtered_record(stored.to_view(), stored.hidden_leg_mask);
        }
        filtered
    }

    pub fn filter_settlements(&self, mut list: PaymentSettlements) -> Option<PaymentSettlements> {
        let record = list.payment.to_view();
        if !self.can_read_all() && !self.owns_record(record) {
            let legs = record.actual_legs.unwrap_or(record.body.get_legs());
            let parent_legs = list.state.iter_mut().flat_map(|state| &mut state.legs);
            for (parent_leg, _) in parent_legs.zip(legs).filter(|it| !self.can_read_leg(it.1)) {
                *parent_leg = ParentLeg::HIDDEN;
            }
        }
        let settlements = list.settlements.into_iter().filter_map(|it| self.filter_record(it));
        let payment = self.filter_record(list.payment)?;
        Some(PaymentSettlements { payment, settlements: settlements.collect(), ..list })
    }

    pub fn can_read_record(&self, record: RecordView) -> bool {
        if self.can_read_all() || self.owns_record(record) {
            return true;
        }
        let can_read = |&account: &AccountId| self.can_read_account(account);
        let names_account = record.body.names_account(can_read);
        match (record.refusal, record.body) {
            (Some(refusal), _) if refusal.account.as_ref().is_some_and(can_read) => names_account,
            (Some(_), BodyView::Plain(_) | BodyView::Transfer { .. }) => {
                record.body.get_legs().iter().any(|leg| can_read(&leg.from))
            }
            (
                Some(_),
                BodyView::Other(Body::Hold(Hold { from, .. }) | Body::Sweep(Sweep { from, .. })),
            ) => can_read(from),
            (Some(_), BodyView::Other(Body::Settlement(_))) => false,
            (None, BodyView::Other(Body::Settlement(_))) => {
                record.actual_legs.into_iter().flatten().any(|leg| self.can_read_leg(leg))
                    || find_bound_payee(record).as_ref().is_some_and(can_read)
            }
            _ => names_account,
        }
    }

    /// Like [`Self::owns_id`], also for a settlement, whose ID has no namespace.
    pub fn owns_record(&self, record: RecordView) -> bool {
        self.owns_id(record.body.get_settlement().map_or(record.id, |it| it.key))
    }

    fn can_read_leg(&self, leg: &Leg) -> bool {
        self.can_read_account(leg.from) || self.can_read_account(leg.to)
    }
}

fn find_bound_payee(record: RecordView) -> Option<AccountId> {
    record.body.get_settlement()?.parent_state.as_ref()?.hold?.to
}
