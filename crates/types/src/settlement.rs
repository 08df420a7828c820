//! Requests that settle part of an earlier payment, their *parent*: captures, voids and refunds.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::operation::validate_amount;
use crate::{
    AccountId, Body, CallerData, InvalidOperation, Leg, MAX_LEG_COUNT, Memo, Operation,
    ParentState, PaymentId,
};

/// A capture also has its own leg, and may have a release.
pub const MAX_EXTRA_LEG_COUNT: usize = MAX_LEG_COUNT - 2;

/// The pair of `parent` and `key` has one outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    pub parent: PaymentId,
    pub key: PaymentId,
    pub action: SettlementAction,
    /// `None` inherits the parent's.
    pub code: Option<u16>,
    /// `None` inherits the parent's.
    pub reference: Option<u128>,
    pub memo: Memo,
    /// Not part of the request, and `None` in a caller's. In an entry, it is the state that the
    /// writer found in history. In the record of a commit, it is the state just before that commit.
    pub parent_state: Option<ParentState>,
    /// Unused, and `None` in a caller's. Entries of release 0.5.0 can have it.
    pub legacy: Option<Box<LegacyState>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettlementAction {
    Capture {
        portion: LegPortion,
        /// `None` is the payee that the hold binds.
        to: Option<AccountId>,
        /// Also returns the rest of that leg to its payer.
        release_remainder: bool,
        /// Ordinary legs, which commit or fail with the capture.
        extra_legs: SmallVec<[Leg; 1]>,
    },
    /// Releases the remainder of a hold.
    Void,
    /// Returns portions of distinct legs to their payers or, if it is empty, every remainder. The
    /// order does not matter. The refund of a hold is a release.
    Refund(Vec<LegPortion>),
    /// Releases the remainder of a hold at its expiry. Only the executor creates it.
    Expire,
}

/// An amount of one leg of a parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LegPortion {
    /// From 0. `None` selects the parent's only leg.
    pub leg_index: Option<u16>,
    /// `None` is the leg's remainder.
    pub amount: Option<u64>,
}

/// How release 0.5.0 encoded what the settlements of 0.3.0 and 0.4.0 left of a transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegacyState {
    /// The payer and the remainder of each leg.
    pub legs: Vec<(AccountId, u64)>,
}

impl Settlement {
    /// Creates a settlement without caller data of its own.
    pub fn new(parent: PaymentId, key: PaymentId, action: SettlementAction) -> Self {
        let (code, reference, memo, parent_state, legacy) = Default::default();
        Self { parent, key, action, code, reference, memo, parent_state, legacy }
    }

    pub fn create_expiry(hold: PaymentId) -> Self {
        Self::new(hold, PaymentId(0), SettlementAction::Expire)
    }

    pub fn derive_id(&self) -> PaymentId {
        match self.action {
            SettlementAction::Expire => self.parent.derive_expiry_id(),
            _ => self.parent.derive_settlement_id(self.key),
        }
    }

    pub fn into_operation(self) -> Operation {
        Operation { id: self.derive_id(), body: Body::Settlement(Box::new(self)) }
    }

    /// Has the inherited values only if there is a `parent_state`.
    pub fn get_caller_data(&self) -> CallerData<'_> {
        let parent = self.parent_state.as_ref();
        CallerData {
            code: self.code.or(parent.map(|it| it.code)).unwrap_or(0),
            reference: self.reference.or(parent.map(|it| it.reference)).unwrap_or(0),
            memo: &self.memo,
        }
    }

    /// Returns the state of the parent after this settlement has committed with `actual_legs`.
    pub fn compute_next_state(&self, actual_legs: &[Leg]) -> ParentState {
        let mut state = self.get_committed_state().clone();
        state.apply_legs(&self.action, actual_legs);
        state
    }

    pub(crate) fn get_committed_state(&self) -> &ParentState {
        self.parent_state.as_ref().expect("a committed settlement has a parent_state")
    }

    pub(crate) fn is_same_request(&self, other: &Self) -> bool {
        let Self { parent, key, action, code, reference, memo, parent_state: _, legacy: _ } = self;
        let is_same_action = match (action, &other.action) {
            (SettlementAction::Refund(left), SettlementAction::Refund(right)) => {
                left.len() == right.len() && left.iter().all(|portion| right.contains(portion))
            }
            (left, right) => left == right,
        };
        is_same_action
            && (parent, key, code, reference, memo)
                == (&other.parent, &other.key, &other.code, &other.reference, &other.memo)
    }

    /// Includes the accounts of the parent's legs, if there is a `parent_state`.
    pub(crate) fn names_account(&self, predicate: impl Fn(&AccountId) -> bool) -> bool {
        let state = self.parent_state.as_ref();
        let mut parent_legs = state.iter().flat_map(|state| &state.legs);
        if parent_legs.any(|leg| predicate(&leg.source) || predicate(&leg.payer)) {
            return true;
        }
        let SettlementAction::Capture { to, extra_legs, .. } = &self.action else { return false };
        to.or_else(|| state?.hold?.to).is_some_and(|to| predicate(&to))
            || extra_legs.iter().any(|leg| predicate(&leg.from) || predicate(&leg.to))
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidOperation> {
        match &self.action {
            _ if self.parent_state.is_some() || self.legacy.is_some() => {
                Err(InvalidOperation::Internal)
            }
            SettlementAction::Expire => Err(InvalidOperation::Internal),
            SettlementAction::Void => Ok(()),
            SettlementAction::Capture { extra_legs, .. }
                if extra_legs.len() > MAX_EXTRA_LEG_COUNT =>
            {
                Err(InvalidOperation::ExtraLegCount(extra_legs.len()))
            }
            SettlementAction::Capture { portion, extra_legs, .. } => {
                portion.validate()?;
                extra_legs.iter().try_for_each(Leg::validate)
            }
            SettlementAction::Refund(portions) if portions.len() > MAX_LEG_COUNT => {
                Err(InvalidOperation::LegCount(portions.len()))
            }
            SettlementAction::Refund(portions) => {
                portions.iter().enumerate().try_for_each(|(index, portion)| {
                    let leg_index = portion.leg_index;
                    if portions[..index].iter().any(|earlier| earlier.leg_index == leg_index) {
                        return Err(InvalidOperation::RepeatedLeg(leg_index.unwrap_or(0)));
                    }
                    portion.validate()
                })
            }
        }
    }
}

impl SettlementAction {
    /// Captures `amount`, or else the remainder, of a parent with one leg.
    pub fn create_capture(to: AccountId, amount: Option<u64>) -> Self {
        Self::Capture {
            portion: LegPortion { leg_index: None, amount },
            to: Some(to),
            release_remainder: false,
            extra_legs: SmallVec::new(),
        }
    }

    /// Refunds `amount` of a parent with one leg or, without it, the remainder of any parent.
    pub fn create_refund(amount: Option<u64>) -> Self {
        Self::Refund(Vec::from_iter(amount.map(|_| LegPortion { leg_index: None, amount })))
    }

    /// Returns the `settlement_type` of feeds, exports and entries.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Capture { .. } => "capture",
            Self::Void => "void",
            Self::Refund(_) => "refund",
            Self::Expire => "expiry",
        }
    }
}

impl LegPortion {
    fn validate(self) -> Result<(), InvalidOperation> {
        self.amount.map_or(Ok(()), validate_amount)
    }
}
