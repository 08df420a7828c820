//! Refunds and captures.

use mergeledger_client::{LegPortion, SettlementRequest};
use mergeledger_types::AccountId;
use serde::Deserialize;
use utoipa::ToSchema;

use super::integer_schema::{AmountInput, U16Input, U64Input};
use super::json::{parse_object, reject_null};
use crate::integer::Amount;
use crate::{Decimal, FieldError};

/// Without `amount` and `legs`, it refunds the remainder of every leg.
#[derive(Deserialize, ToSchema)]
pub struct RefundRequest {
    /// For a payment with one leg.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(value_type = AmountInput)]
    amount: Option<Decimal<Amount>>,
    /// All legs apply, or none does. Excludes `amount`.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(min_items = 1, max_items = 16, nullable = false)]
    legs: Option<Vec<RefundLegRequest>>,
    /// The caller's text, at most 128 bytes of UTF-8.
    #[schema(max_length = 128)]
    memo: Option<String>,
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

#[derive(Deserialize, ToSchema)]
pub struct CaptureRequest {
    #[schema(value_type = U64Input)]
    to: Decimal<u64>,
    /// The default is the leg's remainder.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(value_type = AmountInput)]
    amount: Option<Decimal<Amount>>,
    /// The index of the payment's leg, from 0. Required if there are several.
    #[schema(value_type = Option<U16Input>)]
    leg: Option<Decimal<u16>>,
    /// Also refunds the rest of the leg, atomically.
    #[serde(default)]
    release_remainder: bool,
    /// The caller's text, at most 128 bytes of UTF-8.
    #[schema(max_length = 128)]
    memo: Option<String>,
}

fn create_portion(leg: Option<Decimal<u16>>, amount: Option<Decimal<Amount>>) -> LegPortion {
    LegPortion { leg_index: leg.map(|leg| leg.0), amount: amount.map(|amount| amount.0.0) }
}

/// Also returns the memo. An empty `json` equals `{}`.
pub fn parse_refund(json: &str) -> Result<(SettlementRequest, String), FieldError> {
    let RefundRequest { amount, legs, memo } =
        parse_object(if json.is_empty() { "{}" } else { json }, &[])?;
    let request = match (amount, legs) {
        (_, None) => Ok(SettlementRequest::create_refund(amount.map(|amount| amount.0.0))),
        (None, Some(legs)) => Ok(SettlementRequest::Refund(
            legs.iter().map(|leg| create_portion(Some(leg.leg), leg.amount)).collect(),
        )),
        (Some(_), Some(_)) => Err(FieldError::new("legs", "excludes amount")),
    };
    Ok((request?, memo.unwrap_or_default()))
}

/// Also returns the memo.
pub fn parse_capture(json: &str) -> Result<(SettlementRequest, String), FieldError> {
    let CaptureRequest { to, amount, leg, release_remainder, memo } = parse_object(json, &[])?;
    let portion = create_portion(leg, amount);
    let request = SettlementRequest::Capture { portion, to: AccountId(to.0), release_remainder };
    Ok((request, memo.unwrap_or_default()))
}
