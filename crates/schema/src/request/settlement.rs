//! Captures, voids and refunds.

use mergeledger_types::{
    AccountId, InvalidOperation, Leg, LegPortion, PaymentId, Settlement, SettlementAction,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::ToSchema;

use super::LegRequest;
use super::integer_schema::{AmountInput, U16Input, U64Input, U128Input};
use super::json::{parse_object, reject_null};
use crate::integer::Amount;
use crate::{Decimal, FieldError};

/// The fields of a settlement other than its parent and its key.
pub trait SettlementRequest: DeserializeOwned {
    fn into_settlement(self, parent: PaymentId, key: PaymentId) -> Result<Settlement, FieldError>;
}

/// Parses the body of a route that has the parent and the key elsewhere. An empty one equals `{}`.
pub fn parse_settlement<T: SettlementRequest>(
    json: &str,
    parent: PaymentId,
    key: PaymentId,
) -> Result<Settlement, FieldError> {
    parse_object::<T>(if json.is_empty() { "{}" } else { json }, &[])?.into_settlement(parent, key)
}

/// `serde(flatten)` would hide unknown fields, so this repeats the caller data in each struct.
macro_rules! define_settlement_request {
    ($(#[$documentation:meta])* $name:ident { $($fields:tt)* }) => {
        $(#[$documentation])*
        #[derive(Deserialize, ToSchema)]
        pub struct $name {
            $($fields)*
            /// The default is the settled payment's.
            #[schema(value_type = Option<U16Input>)]
            code: Option<Decimal<u16>>,
            /// The default is the settled payment's.
            #[schema(value_type = Option<U128Input>)]
            reference: Option<Decimal<u128>>,
            /// The caller's text, at most 128 bytes of UTF-8.
            #[schema(max_length = 128)]
            memo: Option<String>,
        }

        impl SettlementRequest for $name {
            fn into_settlement(
                self,
                parent: PaymentId,
                key: PaymentId,
            ) -> Result<Settlement, FieldError> {
                let settlement = Settlement::new(parent, key, self.create_action()?);
                Ok(Settlement {
                    code: self.code.map(|code| code.0),
                    reference: self.reference.map(|reference| reference.0),
                    memo: self.memo.unwrap_or_default().into(),
                    ..settlement
                })
            }
        }
    };
}

define_settlement_request! {
    /// Without `amount` and `legs`, it refunds the remainder of every leg.
    RefundRequest {
        /// For a payment with one leg.
        #[serde(default, deserialize_with = "reject_null")]
        #[schema(value_type = AmountInput)]
        amount: Option<Decimal<Amount>>,
        /// All legs apply, or none does. Excludes `amount`.
        #[serde(default, deserialize_with = "reject_null")]
        #[schema(min_items = 1, max_items = 16, nullable = false)]
        legs: Option<Vec<RefundLegRequest>>,
    }
}

define_settlement_request! {
    /// Pays part of a hold to its payee, or part of a transfer's leg to a third account.
    CaptureRequest {
        /// The default is the payee that the hold binds.
        #[schema(value_type = Option<U64Input>)]
        to: Option<Decimal<u64>>,
        /// The default is the remainder.
        #[serde(default, deserialize_with = "reject_null")]
        #[schema(value_type = AmountInput)]
        amount: Option<Decimal<Amount>>,
        /// The index of a transfer's leg, from 0. Required if there are several.
        #[schema(value_type = Option<U16Input>)]
        leg: Option<Decimal<u16>>,
        /// Also returns the rest to the payer, atomically.
        #[serde(default)]
        release_remainder: bool,
        /// Ordinary legs, such as a fee, which commit or fail with the capture.
        #[serde(default)]
        #[schema(max_items = 14)]
        extra_legs: Vec<LegRequest>,
    }
}

define_settlement_request! {
    /// Releases the remainder of a hold.
    VoidRequest {}
}

#[derive(Deserialize, ToSchema)]
pub struct RefundLegRequest {
    /// The index of the payment's leg, from 0.
    #[schema(value_type = U16Input)]
    leg: Decimal<u16>,
    /// The default is the leg's remainder.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(value_type = AmountInput)]
    amount: Option<Decimal<Amount>>,
}

fn create_portion(leg: Option<Decimal<u16>>, amount: Option<Decimal<Amount>>) -> LegPortion {
    LegPortion { leg_index: leg.map(|leg| leg.0), amount: amount.map(|amount| amount.0.0) }
}

impl RefundRequest {
    fn create_action(&self) -> Result<SettlementAction, FieldError> {
        match (self.amount, self.legs.as_deref()) {
            (amount, None) => Ok(SettlementAction::create_refund(amount.map(|amount| amount.0.0))),
            (Some(_), Some(_)) => Err(FieldError::new("legs", "excludes amount")),
            // An action without portions would refund everything.
            (None, Some([])) => Err(InvalidOperation::LegCount(0).into()),
            (None, Some(legs)) => Ok(SettlementAction::Refund(
                legs.iter().map(|leg| create_portion(Some(leg.leg), leg.amount)).collect(),
            )),
        }
    }
}

impl CaptureRequest {
    fn create_action(&self) -> Result<SettlementAction, FieldError> {
        Ok(SettlementAction::Capture {
            portion: create_portion(self.leg, self.amount),
            to: self.to.map(|to| AccountId(to.0)),
            release_remainder: self.release_remainder,
            extra_legs: self.extra_legs.iter().copied().map(Leg::from).collect(),
        })
    }
}

impl VoidRequest {
    fn create_action(&self) -> Result<SettlementAction, FieldError> {
        Ok(SettlementAction::Void)
    }
}
