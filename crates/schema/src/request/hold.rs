//! Holds.

use mergeledger_types::{AccountId, AssetId, Body, Expiry, Hold};
use serde::Deserialize;
use utoipa::ToSchema;

use super::integer_schema::{
    AmountInput, HoldSecondsInput, U16Input, U32Input, U64Input, U128Input,
};
use super::json::reject_null;
use crate::integer::Amount;
use crate::{Decimal, FieldError, parse_timestamp};

/// Makes `amount` of the balance of `from` unavailable until it is captured, voided or expires. It
/// has either `expires_in_seconds` or `expires_at`.
#[derive(Deserialize, ToSchema)]
pub struct HoldRequest {
    #[schema(value_type = U64Input)]
    from: Decimal<u64>,
    /// If present, the only account that a capture can pay.
    #[schema(value_type = Option<U64Input>)]
    to: Option<Decimal<u64>>,
    /// Minor units, from 1 to 2^63 - 1.
    #[schema(value_type = AmountInput)]
    amount: Decimal<Amount>,
    #[schema(value_type = U32Input)]
    asset: Decimal<u32>,
    /// From the time of the hold's block. At most 30 days.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(value_type = HoldSecondsInput)]
    expires_in_seconds: Option<Decimal<u32>>,
    /// In RFC 3339, at most 30 days after the hold's block.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(nullable = false)]
    expires_at: Option<String>,
    #[serde(default)]
    #[schema(value_type = U16Input)]
    code: Decimal<u16>,
    #[serde(default)]
    #[schema(value_type = U128Input)]
    reference: Decimal<u128>,
    /// The caller's text, at most 128 bytes of UTF-8.
    #[schema(max_length = 128)]
    memo: Option<String>,
}

/// `expires_at` is rounded up to a millisecond, so that no hold expires early.
pub fn parse_expiry(
    expires_in_seconds: Option<u32>,
    expires_at: Option<&str>,
) -> Result<Expiry, FieldError> {
    let create_error = |message| FieldError::new("expires_at", message);
    match (expires_in_seconds, expires_at) {
        (Some(seconds), None) => Ok(Expiry::AfterSeconds(seconds)),
        (None, Some(text)) => {
            Ok(Expiry::AtMillis(parse_timestamp(text).map_err(create_error)?.div_ceil(1000)))
        }
        (Some(_), Some(_)) => Err(create_error("excludes expires_in_seconds".to_owned())),
        (None, None) => {
            Err(FieldError::new("expires_in_seconds", "a hold needs either this or expires_at"))
        }
    }
}

impl HoldRequest {
    pub(super) fn into_body(self) -> Result<Body, FieldError> {
        let seconds = self.expires_in_seconds.map(|seconds| seconds.0);
        Ok(Body::Hold(Hold {
            from: AccountId(self.from.0),
            to: self.to.map(|to| AccountId(to.0)),
            amount: self.amount.0.0,
            asset: AssetId(self.asset.0),
            expiry: parse_expiry(seconds, self.expires_at.as_deref())?,
            code: self.code.0,
            reference: self.reference.0,
            memo: self.memo.unwrap_or_default().into(),
        }))
    }
}
