//! A borrowed operation body, which an [`OperationTable`](crate::OperationTable) yields without
//! allocating, and the rules that need no ledger state.

use crate::{
    AccountId, AccountOpening, Body, Hold, InvalidOperation, Leg, Limits, MAX_LEG_COUNT,
    MAX_MEMO_BYTES, PaymentId, Settlement, SupplyChange, Sweep,
    operation::{validate_amount, validate_utc_offset},
};

/// Each body has exactly one view, so equal views mean equal bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyView<'a> {
    /// A transfer with one leg and no caller data.
    Plain(Leg),
    /// Any other transfer.
    Transfer { legs: &'a [Leg], data: CallerData<'a> },
    /// Never a [`Body::Transfer`].
    Other(&'a Body),
}

/// The fields of a payment that the ledger stores and compares, but does not interpret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallerData<'a> {
    pub code: u16,
    pub reference: u128,
    pub memo: &'a str,
}

impl CallerData<'_> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        (self.code, self.reference, self.memo.len()) == (0, 0, 0)
    }
}

impl<'a> From<&'a Body> for BodyView<'a> {
    #[inline]
    fn from(body: &'a Body) -> Self {
        match *body {
            Body::Transfer { ref legs, code, reference, ref memo } => {
                Self::from_transfer(legs, CallerData { code, reference, memo })
            }
            _ => Self::Other(body),
        }
    }
}

impl<'a> BodyView<'a> {
    #[inline]
    pub fn from_transfer(legs: &'a [Leg], data: CallerData<'a>) -> Self {
        match legs {
            &[leg] if data.is_empty() => Self::Plain(leg),
            _ => Self::Transfer { legs, data },
        }
    }

    pub fn to_body(self) -> Body {
        match self {
            Self::Plain(leg) => leg.into(),
            Self::Transfer { legs, data: CallerData { code, reference, memo } } => {
                Body::Transfer { legs: legs.into(), code, reference, memo: memo.into() }
            }
            Self::Other(body) => body.clone(),
        }
    }

    /// Returns no legs unless the body is a transfer.
    #[inline]
    pub fn get_legs(&self) -> &[Leg] {
        match self {
            Self::Plain(leg) => std::slice::from_ref(leg),
            Self::Transfer { legs, .. } => legs,
            Self::Other(_) => &[],
        }
    }

    /// Returns no data unless the body is a payment. An opening balance is one.
    #[inline]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn get_caller_data(self) -> CallerData<'a> {
        match self {
            Self::Plain(_) => CallerData::default(),
            Self::Transfer { data, .. } => data,
            Self::Other(body) => match *body {
                Body::Transfer { code, reference, ref memo, .. }
                | Body::Mint(SupplyChange { code, reference, ref memo, .. })
                | Body::Burn(SupplyChange { code, reference, ref memo, .. })
                | Body::Sweep(Sweep { code, reference, ref memo, .. })
                | Body::Hold(Hold { code, reference, ref memo, .. }) => {
                    CallerData { code, reference, memo }
                }
                Body::Settlement(ref settlement) => settlement.get_caller_data(),
                Body::OpenAccount(AccountOpening { balance, reference, .. }) if balance != 0 => {
                    CallerData { reference, ..CallerData::default() }
                }
                Body::OpenAccount(_)
                | Body::CreateAccount { .. }
                | Body::UpdateAccount { .. }
                | Body::Cancel => CallerData::default(),
            },
        }
    }

    #[inline]
    pub fn get_settlement(self) -> Option<&'a Settlement> {
        let Self::Other(Body::Settlement(settlement)) = self else { return None };
        Some(settlement)
    }

    /// Returns whether an operation with this body repeats one with the same ID and `other`.
    #[inline]
    pub fn is_same_request(self, other: BodyView) -> bool {
        match (self.get_settlement(), other.get_settlement()) {
            (Some(left), Some(right)) => left.is_same_request(right),
            _ => self == other,
        }
    }

    /// Returns whether this is a settlement, and `other`, which has the same ID, is not a request for
    /// the same parent and key.
    #[inline]
    pub fn collides_with(self, other: BodyView) -> bool {
        let find_pair = |body: BodyView| body.get_settlement().map(|it| (it.parent, it.key));
        find_pair(self).is_some_and(|pair| find_pair(other) != Some(pair))
    }

    /// Validates the body, and that a caller may submit it with `id`.
    #[inline]
    pub fn validate_operation(self, id: PaymentId) -> Result<(), InvalidOperation> {
        self.validate()?;
        match self.get_settlement() {
            None if id.is_settlement() => Err(InvalidOperation::ReservedId),
            Some(settlement) if settlement.derive_id() != id => Err(InvalidOperation::SettlementId),
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn validate(self) -> Result<(), InvalidOperation> {
        let memo_bytes = self.get_caller_data().memo.len();
        if memo_bytes > MAX_MEMO_BYTES {
            return Err(InvalidOperation::MemoLength(memo_bytes));
        }
        match self {
            Self::Plain(leg) => leg.validate(),
            Self::Transfer { legs, .. } if !(1..=MAX_LEG_COUNT).contains(&legs.len()) => {
                Err(InvalidOperation::LegCount(legs.len()))
            }
            Self::Transfer { legs, .. } => legs.iter().try_for_each(Leg::validate),
            Self::Other(Body::Mint(change) | Body::Burn(change)) => validate_amount(change.amount),
            Self::Other(Body::Sweep(sweep)) => sweep.validate(),
            Self::Other(Body::Hold(hold)) => hold.validate(),
            Self::Other(Body::Settlement(settlement)) => settlement.validate(),
            Self::Other(Body::CreateAccount { limits, .. }) if limits.floor > 0 => {
                Err(InvalidOperation::Floor(limits.floor))
            }
            Self::Other(Body::CreateAccount { limits, .. }) if limits.ceiling < 0 => {
                Err(InvalidOperation::Ceiling(limits.ceiling))
            }
            Self::Other(Body::CreateAccount { limits, .. }) => {
                validate_utc_offset(limits.periods.utc_offset_seconds)
            }
            Self::Other(Body::UpdateAccount { patch, .. }) => {
                patch.periods.utc_offset_seconds.map_or(Ok(()), validate_utc_offset)
            }
            Self::Other(&Body::OpenAccount(AccountOpening { balance, limits, .. })) => {
                let Limits { floor, ceiling, periods, .. } = limits;
                validate_utc_offset(periods.utc_offset_seconds)?;
                let error = InvalidOperation::OpeningBalance { balance, floor, ceiling };
                (floor..=ceiling).contains(&balance).then_some(()).ok_or(error)
            }
            Self::Other(_) => Ok(()),
        }
    }

    /// Returns whether `predicate` holds for an account that the operation names.
    pub fn names_account(self, predicate: impl Fn(&AccountId) -> bool) -> bool {
        match self {
            Self::Other(Body::Mint(change) | Body::Burn(change)) => predicate(&change.account),
            Self::Other(
                Body::CreateAccount { account, .. } | Body::UpdateAccount { account, .. },
            ) => predicate(account),
            Self::Other(Body::OpenAccount(account)) => predicate(&account.id),
            Self::Other(Body::Sweep(sweep)) => predicate(&sweep.from) || predicate(&sweep.to),
            Self::Other(Body::Hold(hold)) => predicate(&hold.from) || hold.to.iter().any(predicate),
            Self::Other(Body::Settlement(settlement)) => settlement.names_account(predicate),
            Self::Plain(_)
            | Self::Transfer { .. }
            | Self::Other(Body::Transfer { .. } | Body::Cancel) => {
                self.get_legs().iter().any(|leg| predicate(&leg.from) || predicate(&leg.to))
            }
        }
    }
}
