//! What a caller asks to settle, and the legs that this takes from a payment's remainders.

use mergeledger_types::{AccountId, InvalidOperation, Leg, MAX_AMOUNT};
use serde::Serialize;

use super::{PaymentLeg, SettlementError};

/// A refund, release or capture. The release of a hold is its refund.
// Settlements store a hash of the serialized value, so the order of variants and fields is fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum SettlementRequest {
    /// Returns the remainder of every leg to its payer.
    RefundRemainder,
    /// Returns portions of distinct legs to their payers, atomically.
    Refund(Vec<LegPortion>),
    /// Pays `portion` to `to`. With `release_remainder`, it also refunds the rest of that leg.
    Capture { portion: LegPortion, to: AccountId, release_remainder: bool },
}

/// An amount of one leg of a payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LegPortion {
    /// From 0. `None` selects the payment's only leg.
    pub leg_index: Option<u16>,
    /// `None` is the leg's remainder.
    pub amount: Option<u64>,
}

impl SettlementRequest {
    /// Refunds `amount` of a payment with one leg or, without it, the remainder of any payment.
    pub fn create_refund(amount: Option<u64>) -> Self {
        match amount {
            Some(_) => Self::Refund(vec![LegPortion { leg_index: None, amount }]),
            None => Self::RefundRemainder,
        }
    }

    /// Returns whether `legs`, a result of [`Self::plan_legs`], has every value that the request states.
    pub(super) fn matches_legs(&self, legs: &[(usize, Leg)]) -> bool {
        let matches_portion = |portion: &LegPortion, (leg_index, leg): &(usize, Leg)| {
            portion.leg_index.is_none_or(|index| usize::from(index) == *leg_index)
                && portion.amount.is_none_or(|amount| amount == leg.amount)
        };
        match self {
            Self::RefundRemainder => true,
            Self::Refund(portions) => {
                portions.len() == legs.len()
                    && portions.iter().all(|it| legs.iter().any(|leg| matches_portion(it, leg)))
            }
            Self::Capture { portion, to, .. } => {
                legs.first().is_some_and(|leg| matches_portion(portion, leg) && leg.1.to == *to)
            }
        }
    }

    /// Returns the settlement's legs, each with its index in `payment_legs`, sorted by that index.
    pub(super) fn plan_legs(
        &self,
        payment_legs: &[PaymentLeg],
    ) -> Result<Vec<(usize, Leg)>, SettlementError> {
        let create_refund_leg = |(leg_index, amount): (usize, u64)| {
            let PaymentLeg { leg, payer, .. } = payment_legs[leg_index];
            (leg_index, Leg { from: leg.to, to: payer, amount, asset: leg.asset })
        };
        match *self {
            Self::RefundRemainder => {
                let remainders = payment_legs.iter().map(|leg| leg.remainder).enumerate();
                let open_legs = remainders.filter(|&(_, remainder)| remainder > 0);
                let legs: Vec<_> = open_legs.map(create_refund_leg).collect();
                if legs.is_empty() { Err(SettlementError::NoRemainder) } else { Ok(legs) }
            }
            Self::Refund(ref portions) => {
                if portions.is_empty() {
                    return Err(InvalidOperation::LegCount(0).into());
                }
                let amounts = portions.iter().map(|portion| portion.resolve_amount(payment_legs));
                let mut amounts = amounts.collect::<Result<Vec<_>, _>>()?;
                amounts.sort_unstable();
                if let Some(pair) = amounts.windows(2).find(|pair| pair[0].0 == pair[1].0) {
                    let message = format!("leg {} occurs more than once", pair[0].0);
                    return Err(SettlementError::InvalidLeg(message));
                }
                Ok(amounts.into_iter().map(create_refund_leg).collect())
            }
            Self::Capture { portion, to, release_remainder } => {
                let (leg_index, leg) = create_refund_leg(portion.resolve_amount(payment_legs)?);
                let mut legs = vec![(leg_index, Leg { to, ..leg })];
                let remainder = payment_legs[leg_index].remainder - leg.amount;
                if release_remainder && remainder > 0 {
                    legs.push(create_refund_leg((leg_index, remainder)));
                }
                Ok(legs)
            }
        }
    }
}

impl LegPortion {
    /// Returns an index in `legs`, and an amount from 1 to that leg's remainder.
    fn resolve_amount(self, legs: &[PaymentLeg]) -> Result<(usize, u64), SettlementError> {
        let leg_index = self.resolve_index(legs).map_err(SettlementError::InvalidLeg)?;
        let remainder = legs[leg_index].remainder;
        match self.amount {
            None if remainder == 0 => Err(SettlementError::NoRemainder),
            Some(amount) if !(1..=MAX_AMOUNT).contains(&amount) => {
                Err(InvalidOperation::Amount(amount).into())
            }
            Some(amount) if amount > remainder => {
                Err(SettlementError::ExceedsPayment { leg_index, amount, remainder })
            }
            amount => Ok((leg_index, amount.unwrap_or(remainder))),
        }
    }

    fn resolve_index(self, legs: &[PaymentLeg]) -> Result<usize, String> {
        let leg_count = legs.len();
        match self.leg_index.map(usize::from) {
            Some(index) if index < leg_count => Ok(index),
            Some(index) => Err(format!("leg must be between 0 and {}, got {index}", leg_count - 1)),
            None => {
                // The release that accompanies a capture does not make the choice ambiguous.
                let mut indices = (0..leg_count).filter(|&index| !legs[index].is_refund());
                match (indices.next(), indices.next()) {
                    (index, None) => Ok(index.unwrap_or(0)),
                    _ => Err(format!("the payment has {leg_count} legs; select them by index")),
                }
            }
        }
    }
}
