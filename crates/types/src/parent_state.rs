//! What remains of a payment, and the rules by which a settlement takes from it.
//!
//! A remainder never grows, so the settlements of a leg sum to at most its amount.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{
    AccountId, AssetId, Body, Hold, Leg, LegPortion, Legs, RefusalReason, Settlement,
    SettlementAction, StoredOperation,
};

/// The limit on a parent's committed settlements. One that takes the whole remainder of its legs is
/// exempt, so that funds can always return to their payer.
pub const MAX_SETTLEMENT_COUNT: u32 = 1000;

/// Indices of a parent's legs, each with the amount that a request states.
type IndexedAmounts = SmallVec<[(usize, Option<u64>); 2]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentState {
    /// A hold has one.
    pub legs: SmallVec<[ParentLeg; 2]>,
    /// `None` unless the parent is a hold.
    pub hold: Option<HoldState>,
    pub code: u16,
    pub reference: u128,
    /// The committed settlements. Of two states of one parent, the later has the higher count.
    pub settlement_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentLeg {
    /// The account that a settlement debits: the leg's payee, or the account of a hold.
    pub source: AccountId,
    /// The account that a refund pays. For a capture, it is the payer of the captured leg.
    pub payer: AccountId,
    pub asset: AssetId,
    pub remainder: u64,
    /// The leg paid its own payer, so it never had a remainder.
    pub is_refund: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldState {
    /// If present, the only account that a capture can pay.
    pub to: Option<AccountId>,
    pub placed_at_micros: u64,
    pub expires_at_micros: u64,
    pub status: HoldStatus,
}

/// A hold is open until a settlement takes the last of its remainder, and that one names its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldStatus {
    Open,
    Captured,
    Voided,
    Expired,
}

impl ParentLeg {
    pub fn new(leg: Leg, payer: AccountId) -> Self {
        let is_refund = leg.to == payer;
        let remainder = if is_refund { 0 } else { leg.amount };
        Self { source: leg.to, payer, asset: leg.asset, remainder, is_refund }
    }

    fn create_refund_leg(&self, amount: u64) -> Leg {
        Leg { from: self.source, to: self.payer, amount, asset: self.asset }
    }

    fn resolve_amount(&self, amount: Option<u64>) -> Result<u64, RefusalReason> {
        let amount = amount.unwrap_or(self.remainder);
        (1..=self.remainder)
            .contains(&amount)
            .then_some(amount)
            .ok_or(RefusalReason::ExceedsPayment)
    }
}

impl ParentState {
    /// Returns the state of a hold without settlements, whose block has the time `placed_at_micros`.
    pub fn from_hold(hold: &Hold, placed_at_micros: u64) -> Self {
        let &Hold { from, to, amount: remainder, asset, expiry, code, reference, .. } = hold;
        let expires_at_micros = expiry.compute_time(placed_at_micros);
        Self {
            legs: smallvec![ParentLeg {
                source: from,
                payer: from,
                asset,
                remainder,
                is_refund: false
            }],
            hold: Some(HoldState {
                to,
                placed_at_micros,
                expires_at_micros,
                status: HoldStatus::Open,
            }),
            code,
            reference,
            settlement_count: 0,
        }
    }

    /// Returns the state of `parent` before any settlement. It is `None` for a committed hold, whose
    /// record lacks the time of its block.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn from_record(parent: &StoredOperation) -> Result<Option<Self>, RefusalReason> {
        let legs = match &parent.operation.body {
            _ if parent.outcome.get_refusal().is_some() => {
                return Err(RefusalReason::PaymentNotSettleable);
            }
            Body::Hold(_) => return Ok(None),
            Body::Transfer { legs, .. } => {
                legs.iter().map(|&leg| ParentLeg::new(leg, leg.from)).collect()
            }
            Body::Settlement(settlement) => {
                let legs = parent.actual_legs.as_deref().expect("a settlement has actual legs");
                let find_payer = |index: usize, leg: Leg| match &settlement.action {
                    SettlementAction::Capture { portion, .. } if index == 0 => {
                        settlement.get_committed_state().get_committed_leg(*portion).payer
                    }
                    SettlementAction::Capture { extra_legs, .. } if index <= extra_legs.len() => {
                        leg.from
                    }
                    SettlementAction::Capture { .. }
                    | SettlementAction::Void
                    | SettlementAction::Refund(_)
                    | SettlementAction::Expire => leg.to,
                };
                let indexed_legs = legs.iter().copied().enumerate();
                indexed_legs.map(|(it, leg)| ParentLeg::new(leg, find_payer(it, leg))).collect()
            }
            Body::Mint(_)
            | Body::Burn(_)
            | Body::CreateAccount { .. }
            | Body::UpdateAccount { .. }
            | Body::Cancel
            | Body::OpenAccount(_)
            | Body::Sweep(_) => return Err(RefusalReason::PaymentNotSettleable),
        };
        let data = parent.to_view().body.get_caller_data();
        let (code, reference) = (data.code, data.reference);
        Ok(Some(Self { legs, hold: None, code, reference, settlement_count: 0 }))
    }

    /// Takes the payers of `legacy`, which is the state of the same transfer after only its settlements
    /// of releases 0.3.0 and 0.4.0. No remainder grows.
    pub fn apply_legacy_state(&mut self, legacy: &Self) {
        for (leg, legacy_leg) in self.legs.iter_mut().zip(&legacy.legs) {
            *leg = ParentLeg { remainder: leg.remainder.min(legacy_leg.remainder), ..*legacy_leg };
        }
    }

    /// An open hold that is due counts as expired, also if a backlog delays its release to a later block.
    #[inline]
    pub fn expire_if_due(&mut self, now_micros: u64) {
        if let Some(HoldState { status: HoldStatus::Open, expires_at_micros, .. }) = self.hold
            && now_micros >= expires_at_micros
        {
            self.apply_legs(&SettlementAction::Expire, &[]);
        }
    }

    /// Returns the actual legs of a valid `settlement` in a block with the time `now_micros`. Every
    /// error leaves its ID unused.
    #[inline]
    pub fn plan_settlement(
        &self,
        settlement: &Settlement,
        now_micros: u64,
    ) -> Result<Legs, RefusalReason> {
        let action = &settlement.action;
        match (action, self.hold) {
            (SettlementAction::Void | SettlementAction::Expire, None) => {
                return Err(RefusalReason::PaymentNotSettleable);
            }
            (SettlementAction::Expire, Some(hold)) => {
                assert!(now_micros >= hold.expires_at_micros, "{hold:?} expires after {now_micros}")
            }
            (SettlementAction::Capture { .. }, Some(hold))
                if now_micros >= hold.expires_at_micros =>
            {
                return Err(RefusalReason::HoldExpired);
            }
            (_, Some(hold)) if hold.status == HoldStatus::Expired => {
                return Err(RefusalReason::HoldExpired);
            }
            _ => {}
        }
        let mut legs = Legs::new();
        let takes_remainder = match action {
            &SettlementAction::Capture { portion, to, release_remainder, ref extra_legs } => {
                let parent_leg = &self.legs[self.resolve_index(portion)?];
                let to = self.resolve_payee(to, parent_leg)?;
                let amount = parent_leg.resolve_amount(portion.amount)?;
                legs.push(Leg { to, ..parent_leg.create_refund_leg(amount) });
                extra_legs.iter().for_each(|&leg| legs.push(leg));
                if release_remainder && amount < parent_leg.remainder {
                    legs.push(parent_leg.create_refund_leg(parent_leg.remainder - amount));
                }
                release_remainder || amount == parent_leg.remainder
            }
            SettlementAction::Refund(portions) if !portions.is_empty() => {
                let mut takes_remainder = true;
                for (index, amount) in self.resolve_portions(portions)? {
                    let parent_leg = &self.legs[index];
                    let amount = parent_leg.resolve_amount(amount)?;
                    takes_remainder &= amount == parent_leg.remainder;
                    legs.push(parent_leg.create_refund_leg(amount));
                }
                takes_remainder
            }
            SettlementAction::Refund(_) | SettlementAction::Void | SettlementAction::Expire => {
                let open_legs = self.legs.iter().filter(|leg| leg.remainder > 0);
                open_legs.for_each(|leg| legs.push(leg.create_refund_leg(leg.remainder)));
                true
            }
        };
        if legs.is_empty() {
            Err(RefusalReason::ExceedsPayment)
        } else if self.settlement_count >= MAX_SETTLEMENT_COUNT && !takes_remainder {
            Err(RefusalReason::TooManySettlements)
        } else {
            Ok(legs)
        }
    }

    /// Records the commit of `legs`, which [`Self::plan_settlement`] returned for this state.
    pub fn apply_legs(&mut self, action: &SettlementAction, legs: &[Leg]) {
        let subtract_amount = |parent_leg: &mut ParentLeg, leg: &Leg| {
            let remainder = parent_leg.remainder.checked_sub(leg.amount);
            parent_leg.remainder = remainder.expect("a planned leg is at most the remainder");
        };
        match action {
            &SettlementAction::Capture { portion, release_remainder, .. } => {
                let index = self.resolve_index(portion).expect("a planned portion has a leg");
                subtract_amount(&mut self.legs[index], &legs[0]);
                if release_remainder {
                    self.legs[index].remainder = 0;
                }
            }
            SettlementAction::Refund(portions) if !portions.is_empty() => {
                let portions = self.resolve_portions(portions).expect("planned portions have legs");
                for ((index, _), leg) in portions.into_iter().zip(legs) {
                    subtract_amount(&mut self.legs[index], leg);
                }
            }
            SettlementAction::Refund(_) | SettlementAction::Void | SettlementAction::Expire => {
                self.legs.iter_mut().for_each(|leg| leg.remainder = 0);
            }
        }
        self.settlement_count += 1;
        if let Some(hold) = self.hold.as_mut().filter(|_| self.legs[0].remainder == 0) {
            hold.status = match action {
                SettlementAction::Capture { .. } => HoldStatus::Captured,
                SettlementAction::Void | SettlementAction::Refund(_) => HoldStatus::Voided,
                SettlementAction::Expire => HoldStatus::Expired,
            };
        }
    }

    fn get_committed_leg(&self, portion: LegPortion) -> &ParentLeg {
        &self.legs[self.resolve_index(portion).expect("a committed portion has a leg")]
    }

    /// Returns the index and the requested amount of each portion, sorted by index.
    fn resolve_portions(&self, portions: &[LegPortion]) -> Result<IndexedAmounts, RefusalReason> {
        let mut amounts = IndexedAmounts::new();
        for &portion in portions {
            amounts.push((self.resolve_index(portion)?, portion.amount));
        }
        amounts.sort_unstable();
        let is_distinct = amounts.is_sorted_by(|left, right| left.0 < right.0);
        is_distinct.then_some(amounts).ok_or(RefusalReason::InvalidLeg)
    }

    #[inline]
    fn resolve_index(&self, portion: LegPortion) -> Result<usize, RefusalReason> {
        // The release that accompanies a capture does not make the choice ambiguous.
        let mut indices = (0..self.legs.len()).filter(|&index| !self.legs[index].is_refund);
        match (portion.leg_index.map(usize::from), indices.next(), indices.next()) {
            (Some(index), ..) if index < self.legs.len() => Ok(index),
            (None, index, None) => Ok(index.unwrap_or(0)),
            _ => Err(RefusalReason::InvalidLeg),
        }
    }

    fn resolve_payee(
        &self,
        to: Option<AccountId>,
        leg: &ParentLeg,
    ) -> Result<AccountId, RefusalReason> {
        let bound_payee = self.hold.and_then(|hold| hold.to);
        let is_permitted = |&to: &AccountId| to != leg.source && bound_payee.unwrap_or(to) == to;
        to.or(bound_payee).filter(is_permitted).ok_or(RefusalReason::InvalidPayee)
    }
}
