//! Transfers, mints, burns and sweeps.

use mergeledger_types::{AccountId, AssetId, Body, Leg, SupplyChange, Sweep};
use serde::Deserialize;
use smallvec::smallvec;
use utoipa::ToSchema;

use super::integer_schema::{
    AmountInput, SweepAmountInput, U16Input, U32Input, U64Input, U128Input,
};
use super::json::reject_null;
use crate::integer::Amount;
use crate::{Decimal, FieldError};

#[derive(Clone, Copy, Deserialize, ToSchema)]
pub struct LegRequest {
    #[schema(value_type = U64Input)]
    from: Decimal<u64>,
    #[schema(value_type = U64Input)]
    to: Decimal<u64>,
    /// Minor units, from 1 to 2^63 - 1.
    #[schema(value_type = AmountInput)]
    amount: Decimal<Amount>,
    #[schema(value_type = U32Input)]
    asset: Decimal<u32>,
}

impl From<LegRequest> for Leg {
    fn from(LegRequest { from, to, amount, asset }: LegRequest) -> Self {
        Self {
            from: AccountId(from.0),
            to: AccountId(to.0),
            amount: amount.0.0,
            asset: AssetId(asset.0),
        }
    }
}

/// Has either `legs`, or the `from`, `to`, `amount` and `asset` of its only leg.
#[derive(Deserialize, ToSchema)]
pub struct TransferRequest {
    /// All legs apply, or none does.
    #[schema(min_items = 1, max_items = 16, nullable = false)]
    legs: Option<Vec<LegRequest>>,
    #[schema(value_type = Option<U64Input>)]
    from: Option<Decimal<u64>>,
    #[schema(value_type = Option<U64Input>)]
    to: Option<Decimal<u64>>,
    #[schema(value_type = Option<AmountInput>)]
    amount: Option<Decimal<Amount>>,
    #[schema(value_type = Option<U32Input>)]
    asset: Option<Decimal<u32>>,
    /// Opaque caller data, 16 bits.
    #[serde(default)]
    #[schema(value_type = U16Input)]
    code: Decimal<u16>,
    /// Opaque caller data, 128 bits.
    #[serde(default)]
    #[schema(value_type = U128Input)]
    reference: Decimal<u128>,
    /// The caller's text, at most 128 bytes of UTF-8.
    #[schema(max_length = 128)]
    memo: Option<String>,
}

impl TransferRequest {
    pub(super) fn into_body(self) -> Result<Body, FieldError> {
        fn require_field<T>(name: &str, value: Option<T>) -> Result<T, FieldError> {
            value.ok_or_else(|| FieldError::new(name, "missing field, and there is no field legs"))
        }

        let Self { legs, from, to, amount, asset, code, reference, memo } = self;
        let has_leg_field = from.or(to).is_some() || amount.is_some() || asset.is_some();
        let legs = match legs {
            Some(_) if has_leg_field => {
                return Err(FieldError::new("legs", "excludes from, to, amount and asset"));
            }
            Some(legs) => legs.into_iter().map(Leg::from).collect(),
            None => smallvec![Leg::from(LegRequest {
                from: require_field("from", from)?,
                to: require_field("to", to)?,
                amount: require_field("amount", amount)?,
                asset: require_field("asset", asset)?,
            })],
        };
        Ok(Body::Transfer {
            legs,
            code: code.0,
            reference: reference.0,
            memo: memo.unwrap_or_default().into(),
        })
    }
}

macro_rules! define_supply_request {
    ($(#[$documentation:meta])* $name:ident, $account:ident, $variant:path) => {
        $(#[$documentation])*
        #[derive(Deserialize, ToSchema)]
        pub struct $name {
            #[schema(value_type = U64Input)]
            $account: Decimal<u64>,
            /// Minor units, from 1 to 2^63 - 1.
            #[schema(value_type = AmountInput)]
            amount: Decimal<Amount>,
            #[schema(value_type = U32Input)]
            asset: Decimal<u32>,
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

        impl From<$name> for Body {
            fn from(request: $name) -> Self {
                $variant(SupplyChange {
                    account: AccountId(request.$account.0),
                    amount: request.amount.0.0,
                    asset: AssetId(request.asset.0),
                    code: request.code.0,
                    reference: request.reference.0,
                    memo: request.memo.unwrap_or_default().into(),
                })
            }
        }
    };
}

define_supply_request! {
    /// Credits one account and increases the asset's supply.
    MintRequest, to, Body::Mint
}
define_supply_request! {
    /// Debits one account and decreases the asset's supply.
    BurnRequest, from, Body::Burn
}

/// Moves the balance of `from` above `keep`, as far as the floor, the ceiling and the caps per block
/// allow. The result has the `amount`, which may be 0. It needs the role admin.
#[derive(Deserialize, ToSchema)]
pub struct SweepRequest {
    #[schema(value_type = U64Input)]
    from: Decimal<u64>,
    #[schema(value_type = U64Input)]
    to: Decimal<u64>,
    #[schema(value_type = U32Input)]
    asset: Decimal<u32>,
    /// Minor units that stay in `from`.
    #[serde(default)]
    #[schema(value_type = SweepAmountInput)]
    keep: Decimal<u64>,
    /// The most minor units to move.
    #[serde(default, deserialize_with = "reject_null")]
    #[schema(value_type = SweepAmountInput)]
    max_amount: Option<Decimal<u64>>,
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

impl From<SweepRequest> for Body {
    fn from(request: SweepRequest) -> Self {
        Self::Sweep(Sweep {
            from: AccountId(request.from.0),
            to: AccountId(request.to.0),
            asset: AssetId(request.asset.0),
            keep: request.keep.0,
            max_amount: request.max_amount.map(|amount| amount.0),
            code: request.code.0,
            reference: request.reference.0,
            memo: request.memo.unwrap_or_default().into(),
        })
    }
}
