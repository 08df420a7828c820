//! The creation and the update of an account.

use mergeledger_types::{
    AccountId, AssetId, Body, Limits, LimitsPatch, PeriodLimits, PeriodLimitsPatch,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use super::integer_schema::{
    I64Input, InitialCeilingInput, InitialFloorInput, U32Input, U64Input, U128Input, UtcOffsetInput,
};
use super::json::{parse_known_fields, parse_object};
use crate::{Decimal, FieldError};

/// Parses the body of `POST /v1/accounts`, in which `id` or `account` is the account's ID.
pub fn parse_new_account(json: &str) -> Result<Body, FieldError> {
    #[derive(Deserialize)]
    struct Target {
        #[serde(alias = "account")]
        id: Decimal<u64>,
    }

    let settings: AccountSettings = parse_object(json, &["id", "account"])?;
    let body = settings.into_body(AccountId(parse_known_fields::<Target>(json)?.id.0));
    body.validate()?;
    Ok(body)
}

pub fn parse_account_patch(json: &str, account: AccountId) -> Result<Body, FieldError> {
    let body = parse_object::<AccountPatch>(json, &[])?.into_body(account);
    body.validate()?;
    Ok(body)
}

pub(super) fn parse_target_account(json: &str) -> Result<AccountId, FieldError> {
    Ok(AccountId(parse_known_fields::<AccountTarget>(json)?.account.0))
}

#[derive(Deserialize, ToSchema)]
pub struct AccountTarget {
    #[schema(value_type = U64Input)]
    account: Decimal<u64>,
}

/// A new account has balance 0. Any limit other than the default needs the role admin.
#[derive(Deserialize, ToSchema)]
pub struct AccountSettings {
    #[schema(value_type = U32Input)]
    asset: Decimal<u32>,
    /// At most 0. Default 0.
    #[schema(value_type = Option<InitialFloorInput>)]
    floor: Option<Decimal<i64>>,
    /// At least 0. Default 2^63 - 1.
    #[schema(value_type = Option<InitialCeilingInput>)]
    ceiling: Option<Decimal<i64>>,
    #[schema(value_type = Option<U64Input>)]
    debit_cap_per_block: Option<Decimal<u64>>,
    #[schema(value_type = Option<U64Input>)]
    credit_cap_per_block: Option<Decimal<u64>>,
    #[serde(default)]
    debits_frozen: bool,
    #[serde(default)]
    credits_frozen: bool,
    /// Bounds the gross sum of a calendar day's debits.
    #[schema(value_type = Option<U64Input>)]
    debit_cap_per_day: Option<Decimal<u64>>,
    /// Bounds the gross sum of a calendar day's credits.
    #[schema(value_type = Option<U64Input>)]
    credit_cap_per_day: Option<Decimal<u64>>,
    /// Bounds the gross sum of a calendar month's debits.
    #[schema(value_type = Option<U64Input>)]
    debit_cap_per_month: Option<Decimal<u64>>,
    /// Bounds the gross sum of a calendar month's credits.
    #[schema(value_type = Option<U64Input>)]
    credit_cap_per_month: Option<Decimal<u64>>,
    /// Bounds the number of a calendar day's payments that debit the account.
    #[schema(value_type = Option<U32Input>)]
    debit_count_per_day: Option<Decimal<u32>>,
    /// Bounds the number of a calendar day's payments that credit the account.
    #[schema(value_type = Option<U32Input>)]
    credit_count_per_day: Option<Decimal<u32>>,
    /// Local time minus UTC, which decides when a day and a month start. Default 0.
    #[schema(value_type = Option<UtcOffsetInput>)]
    utc_offset_seconds: Option<Decimal<i32>>,
    /// Opaque caller data, 128 bits.
    #[serde(default)]
    #[schema(value_type = U128Input)]
    reference: Decimal<u128>,
}

impl AccountSettings {
    pub(super) fn into_body(self, account: AccountId) -> Body {
        let defaults = Limits::default();
        let limits = Limits {
            floor: self.floor.map_or(defaults.floor, |floor| floor.0),
            ceiling: self.ceiling.map_or(defaults.ceiling, |ceiling| ceiling.0),
            debit_cap_per_block: self.debit_cap_per_block.map(|cap| cap.0),
            credit_cap_per_block: self.credit_cap_per_block.map(|cap| cap.0),
            debits_frozen: self.debits_frozen,
            credits_frozen: self.credits_frozen,
            periods: PeriodLimits {
                debit_cap_per_day: self.debit_cap_per_day.map(|cap| cap.0),
                credit_cap_per_day: self.credit_cap_per_day.map(|cap| cap.0),
                debit_cap_per_month: self.debit_cap_per_month.map(|cap| cap.0),
                credit_cap_per_month: self.credit_cap_per_month.map(|cap| cap.0),
                debit_count_per_day: self.debit_count_per_day.map(|count| count.0),
                credit_count_per_day: self.credit_count_per_day.map(|count| count.0),
                utc_offset_seconds: self.utc_offset_seconds.map_or(0, |offset| offset.0),
            },
        };
        let (asset, reference) = (AssetId(self.asset.0), self.reference.0);
        Body::CreateAccount { account, asset, limits, reference }
    }
}

/// An absent field keeps its value. `null` removes a cap.
#[derive(Clone, Debug, Deserialize, Serialize, ToSchema)]
pub struct AccountPatch {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<I64Input>)]
    floor: Option<Decimal<i64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<I64Input>)]
    ceiling: Option<Decimal<i64>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<U64Input>)]
    debit_cap_per_block: Option<Option<Decimal<u64>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<U64Input>)]
    credit_cap_per_block: Option<Option<Decimal<u64>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debits_frozen: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    credits_frozen: Option<bool>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<U64Input>)]
    debit_cap_per_day: Option<Option<Decimal<u64>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<U64Input>)]
    credit_cap_per_day: Option<Option<Decimal<u64>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<U64Input>)]
    debit_cap_per_month: Option<Option<Decimal<u64>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<U64Input>)]
    credit_cap_per_month: Option<Option<Decimal<u64>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "serialize_count")]
    #[schema(value_type = Option<U32Input>)]
    debit_count_per_day: Option<Option<Decimal<u32>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "serialize_count")]
    #[schema(value_type = Option<U32Input>)]
    credit_count_per_day: Option<Option<Decimal<u32>>>,
    /// A new offset keeps the usage, and no date has two allowances.
    #[serde(serialize_with = "serialize_offset", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<UtcOffsetInput>)]
    utc_offset_seconds: Option<Decimal<i32>>,
}

/// An offset is a JSON number in every reply.
fn serialize_offset<S: Serializer>(
    offset: &Option<Decimal<i32>>,
    output: S,
) -> Result<S::Ok, S::Error> {
    offset.map(|offset| offset.0).serialize(output)
}

/// A count is a JSON number in every reply.
fn serialize_count<S: Serializer>(
    count: &Option<Option<Decimal<u32>>>,
    output: S,
) -> Result<S::Ok, S::Error> {
    count.flatten().map(|count| count.0).serialize(output)
}

/// Distinguishes `null` from an absent field.
fn parse_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl AccountPatch {
    pub(super) fn into_body(self, account: AccountId) -> Body {
        let unwrap_cap = |cap: Option<Decimal<u64>>| cap.map(|cap| cap.0);
        let unwrap_count = |count: Option<Decimal<u32>>| count.map(|count| count.0);
        let patch = LimitsPatch {
            floor: self.floor.map(|floor| floor.0),
            ceiling: self.ceiling.map(|ceiling| ceiling.0),
            debit_cap_per_block: self.debit_cap_per_block.map(unwrap_cap),
            credit_cap_per_block: self.credit_cap_per_block.map(unwrap_cap),
            debits_frozen: self.debits_frozen,
            credits_frozen: self.credits_frozen,
            periods: PeriodLimitsPatch {
                debit_cap_per_day: self.debit_cap_per_day.map(unwrap_cap),
                credit_cap_per_day: self.credit_cap_per_day.map(unwrap_cap),
                debit_cap_per_month: self.debit_cap_per_month.map(unwrap_cap),
                credit_cap_per_month: self.credit_cap_per_month.map(unwrap_cap),
                debit_count_per_day: self.debit_count_per_day.map(unwrap_count),
                credit_count_per_day: self.credit_count_per_day.map(unwrap_count),
                utc_offset_seconds: self.utc_offset_seconds.map(|offset| offset.0),
            },
        };
        Body::UpdateAccount { account, patch }
    }
}

impl From<LimitsPatch> for AccountPatch {
    fn from(patch: LimitsPatch) -> Self {
        Self {
            floor: patch.floor.map(Decimal),
            ceiling: patch.ceiling.map(Decimal),
            debit_cap_per_block: patch.debit_cap_per_block.map(|cap| cap.map(Decimal)),
            credit_cap_per_block: patch.credit_cap_per_block.map(|cap| cap.map(Decimal)),
            debits_frozen: patch.debits_frozen,
            credits_frozen: patch.credits_frozen,
            debit_cap_per_day: patch.periods.debit_cap_per_day.map(|cap| cap.map(Decimal)),
            credit_cap_per_day: patch.periods.credit_cap_per_day.map(|cap| cap.map(Decimal)),
            debit_cap_per_month: patch.periods.debit_cap_per_month.map(|cap| cap.map(Decimal)),
            credit_cap_per_month: patch.periods.credit_cap_per_month.map(|cap| cap.map(Decimal)),
            debit_count_per_day: patch.periods.debit_count_per_day.map(|count| count.map(Decimal)),
            credit_count_per_day: patch
                .periods
                .credit_count_per_day
                .map(|count| count.map(Decimal)),
            utc_offset_seconds: patch.periods.utc_offset_seconds.map(Decimal),
        }
    }
}

impl From<Limits> for AccountPatch {
    /// Omits default period limits, so that the row of a creation is equal in every release's feed.
    fn from(limits: Limits) -> Self {
        let mut patch = LimitsPatch::from(limits);
        if limits.periods == PeriodLimits::default() {
            patch.periods = PeriodLimitsPatch::default();
        }
        patch.into()
    }
}
