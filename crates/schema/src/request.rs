//! Operations as callers write them in JSON.
//!
//! An operation is parsed by itself, so an error invalidates that operation alone, and names its
//! field. Unknown fields are errors: a misspelled limit must not be dropped silently.

use std::borrow::Cow;

use mergeledger_types::{
    AccountId, AssetId, Body, Leg, Limits, LimitsPatch, PaymentId, SupplyChange,
};
use serde::{Deserialize, Deserializer, de::DeserializeOwned};
use serde_ignored::Path;
use serde_json::value::RawValue;
use smallvec::smallvec;
use utoipa::ToSchema;

pub use crate::integer::DecimalInput;
use crate::response::OperationType;
use crate::{Decimal, FieldError, OperationId, quote_text};

/// The two fields that every operation has, and the text from which to parse the others.
pub struct Envelope<'a> {
    /// Present if the field is a string, even one that is not a valid ID.
    pub id: Option<Cow<'a, str>>,
    fields: EnvelopeFields<'a>,
    json: &'a str,
}

#[derive(Deserialize)]
struct EnvelopeFields<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    #[serde(borrow, rename = "type")]
    operation_type: Option<&'a RawValue>,
}

impl<'a> Envelope<'a> {
    pub fn parse_json(json: &'a str) -> Result<Self, FieldError> {
        #[derive(Deserialize)]
        struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

        require_object(json)?;
        let fields: EnvelopeFields =
            serde_json::from_str(json).map_err(|error| convert_error(".", &error))?;
        let id = fields.id.and_then(|id| serde_json::from_str::<Text>(id.get()).ok());
        Ok(Self { id: id.map(|text| text.0), fields, json })
    }

    pub fn has_id(&self) -> bool {
        self.fields.id.is_some()
    }

    pub fn parse_id(&self) -> Result<PaymentId, FieldError> {
        let text = self.id.as_ref().ok_or_else(|| FieldError::new("id", "expected a string"))?;
        OperationId::derive_payment_id(text).map_err(|message| FieldError::new("id", message))
    }

    /// Returns a valid body. `default_type` applies if the field `type` is absent.
    pub fn parse_body(&self, default_type: Option<OperationType>) -> Result<Body, FieldError> {
        const ENVELOPE_FIELDS: &[&str] = &["id", "type"];
        let operation_type = match self.fields.operation_type {
            Some(raw) => {
                serde_json::from_str(raw.get()).map_err(|error| convert_error("type", &error))?
            }
            None => default_type.ok_or_else(|| FieldError::new("type", "missing field"))?,
        };
        let json = self.json;
        let body = match operation_type {
            OperationType::Transfer => {
                parse_object::<TransferRequest>(json, ENVELOPE_FIELDS)?.into_body()?
            }
            OperationType::Mint => parse_object::<MintRequest>(json, ENVELOPE_FIELDS)?.into(),
            OperationType::Burn => parse_object::<BurnRequest>(json, ENVELOPE_FIELDS)?.into(),
            OperationType::CreateAccount => {
                let account = parse_account(json)?;
                parse_object::<AccountSettings>(json, ACCOUNT_FIELDS)?.into_body(account)
            }
            OperationType::UpdateAccount => {
                let account = parse_account(json)?;
                parse_object::<AccountPatch>(json, ACCOUNT_FIELDS)?.into_body(account)
            }
            OperationType::Cancel => {
                parse_object::<NoFields>(json, ENVELOPE_FIELDS).map(|_| Body::Cancel)?
            }
        };
        body.validate()?;
        Ok(body)
    }
}

const ACCOUNT_FIELDS: &[&str] = &["id", "type", "account"];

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
    Ok(parse_object::<AccountPatch>(json, &[])?.into_body(account))
}

fn parse_account(json: &str) -> Result<AccountId, FieldError> {
    Ok(AccountId(parse_known_fields::<AccountTarget>(json)?.account.0))
}

fn require_object(json: &str) -> Result<(), FieldError> {
    // serde would also accept an array, by position.
    let is_object = json.trim_ascii_start().starts_with('{');
    if is_object { Ok(()) } else { Err(FieldError::new(".", "expected a JSON object")) }
}

/// Rejects every field that is neither in `T` nor, at the top level, in `other_fields`.
fn parse_object<T: DeserializeOwned>(json: &str, other_fields: &[&str]) -> Result<T, FieldError> {
    require_object(json)?;
    let mut unknown_field = None;
    let mut deserializer = serde_json::Deserializer::from_str(json);
    let parsed = serde_ignored::deserialize(&mut deserializer, |path| match &path {
        Path::Map { parent: Path::Root, key } if other_fields.contains(&key.as_str()) => {}
        Path::Map { key, .. } => unknown_field = Some(key.clone()),
        _ => {}
    });
    if let Some(field) = unknown_field {
        let message = format!("unknown field {} for this type of operation", quote_text(&field));
        return Err(FieldError::new(quote_text(&field).trim_matches('"'), message));
    }
    // Tracking the path is slow, so only a failed parse is repeated with it.
    let value = parsed.or_else(|_| parse_known_fields(json))?;
    deserializer.end().map_err(|error| convert_error(".", &error))?;
    Ok(value)
}

fn parse_known_fields<T: DeserializeOwned>(json: &str) -> Result<T, FieldError> {
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(json))
        .map_err(|error| convert_error(&error.path().to_string(), error.inner()))
}

fn convert_error(path: &str, error: &serde_json::Error) -> FieldError {
    let message = error.to_string();
    if !error.is_data() {
        return FieldError::new(path, message);
    }
    // The position is relative to the operation, not to the request, so it would mislead.
    let message = message.rsplit_once(" at line ").map_or(message.as_str(), |parts| parts.0);
    match message.strip_prefix("missing field `").and_then(|name| name.strip_suffix('`')) {
        Some(name) if path == "." => FieldError::new(name, "missing field"),
        Some(name) => FieldError::new(format!("{path}.{name}"), "missing field"),
        None => FieldError::new(path, message),
    }
}

#[derive(Deserialize)]
struct NoFields {}

#[derive(Deserialize, ToSchema)]
pub struct AccountTarget {
    #[schema(value_type = DecimalInput)]
    account: Decimal<u64>,
}

#[derive(Deserialize, ToSchema)]
pub struct LegRequest {
    #[schema(value_type = DecimalInput)]
    from: Decimal<u64>,
    #[schema(value_type = DecimalInput)]
    to: Decimal<u64>,
    /// Minor units, from 1 to 2^63 - 1.
    #[schema(value_type = DecimalInput)]
    amount: Decimal<u64>,
    #[schema(value_type = u32)]
    asset: Decimal<u32>,
}

impl From<LegRequest> for Leg {
    fn from(LegRequest { from, to, amount, asset }: LegRequest) -> Self {
        Self {
            from: AccountId(from.0),
            to: AccountId(to.0),
            amount: amount.0,
            asset: AssetId(asset.0),
        }
    }
}

/// Has either `legs`, or the `from`, `to`, `amount` and `asset` of its only leg.
#[derive(Deserialize, ToSchema)]
pub struct TransferRequest {
    /// All legs apply, or none does.
    #[schema(min_items = 1, max_items = 16)]
    legs: Option<Vec<LegRequest>>,
    #[schema(value_type = Option<DecimalInput>)]
    from: Option<Decimal<u64>>,
    #[schema(value_type = Option<DecimalInput>)]
    to: Option<Decimal<u64>>,
    #[schema(value_type = Option<DecimalInput>)]
    amount: Option<Decimal<u64>>,
    #[schema(value_type = Option<u32>)]
    asset: Option<Decimal<u32>>,
    /// Opaque caller data, 16 bits.
    #[serde(default)]
    #[schema(value_type = u16)]
    code: Decimal<u16>,
    /// Opaque caller data, 128 bits.
    #[serde(default)]
    #[schema(value_type = DecimalInput)]
    reference: Decimal<u128>,
}

impl TransferRequest {
    fn into_body(self) -> Result<Body, FieldError> {
        fn require_field<T>(name: &str, value: Option<T>) -> Result<T, FieldError> {
            value.ok_or_else(|| FieldError::new(name, "missing field, and there is no field legs"))
        }

        let Self { legs, from, to, amount, asset, code, reference } = self;
        let has_leg_field = from.or(to).or(amount).is_some() || asset.is_some();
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
        Ok(Body::Transfer { legs, code: code.0, reference: reference.0 })
    }
}

macro_rules! define_supply_request {
    ($(#[$documentation:meta])* $name:ident, $account:ident, $variant:path) => {
        $(#[$documentation])*
        #[derive(Deserialize, ToSchema)]
        pub struct $name {
            #[schema(value_type = DecimalInput)]
            $account: Decimal<u64>,
            /// Minor units, from 1 to 2^63 - 1.
            #[schema(value_type = DecimalInput)]
            amount: Decimal<u64>,
            #[schema(value_type = u32)]
            asset: Decimal<u32>,
            #[serde(default)]
            #[schema(value_type = u16)]
            code: Decimal<u16>,
            #[serde(default)]
            #[schema(value_type = DecimalInput)]
            reference: Decimal<u128>,
        }

        impl From<$name> for Body {
            fn from(request: $name) -> Self {
                $variant(SupplyChange {
                    account: AccountId(request.$account.0),
                    amount: request.amount.0,
                    asset: AssetId(request.asset.0),
                    code: request.code.0,
                    reference: request.reference.0,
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

/// A new account has balance 0. Any limit other than the default needs the role admin.
#[derive(Deserialize, ToSchema)]
pub struct AccountSettings {
    #[schema(value_type = u32)]
    asset: Decimal<u32>,
    /// At most 0. Default 0.
    #[schema(value_type = Option<DecimalInput>)]
    floor: Option<Decimal<i64>>,
    /// At least 0. Default 2^63 - 1.
    #[schema(value_type = Option<DecimalInput>)]
    ceiling: Option<Decimal<i64>>,
    #[schema(value_type = Option<DecimalInput>)]
    debit_cap_per_block: Option<Decimal<u64>>,
    #[schema(value_type = Option<DecimalInput>)]
    credit_cap_per_block: Option<Decimal<u64>>,
    #[serde(default)]
    debits_frozen: bool,
    #[serde(default)]
    credits_frozen: bool,
    /// Opaque caller data, 128 bits.
    #[serde(default)]
    #[schema(value_type = DecimalInput)]
    reference: Decimal<u128>,
}

impl AccountSettings {
    fn into_body(self, account: AccountId) -> Body {
        let defaults = Limits::default();
        let limits = Limits {
            floor: self.floor.map_or(defaults.floor, |floor| floor.0),
            ceiling: self.ceiling.map_or(defaults.ceiling, |ceiling| ceiling.0),
            debit_cap_per_block: self.debit_cap_per_block.map(|cap| cap.0),
            credit_cap_per_block: self.credit_cap_per_block.map(|cap| cap.0),
            debits_frozen: self.debits_frozen,
            credits_frozen: self.credits_frozen,
        };
        let (asset, reference) = (AssetId(self.asset.0), self.reference.0);
        Body::CreateAccount { account, asset, limits, reference }
    }
}

/// An absent field keeps its value. `null` removes a cap.
#[derive(Clone, Debug, Deserialize, serde::Serialize, ToSchema)]
pub struct AccountPatch {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DecimalInput>)]
    floor: Option<Decimal<i64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DecimalInput>)]
    ceiling: Option<Decimal<i64>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DecimalInput>)]
    debit_cap_per_block: Option<Option<Decimal<u64>>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DecimalInput>)]
    credit_cap_per_block: Option<Option<Decimal<u64>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debits_frozen: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    credits_frozen: Option<bool>,
}

/// Distinguishes `null` from an absent field.
fn parse_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl AccountPatch {
    fn into_body(self, account: AccountId) -> Body {
        let unwrap_cap = |cap: Option<Decimal<u64>>| cap.map(|cap| cap.0);
        let patch = LimitsPatch {
            floor: self.floor.map(|floor| floor.0),
            ceiling: self.ceiling.map(|ceiling| ceiling.0),
            debit_cap_per_block: self.debit_cap_per_block.map(unwrap_cap),
            credit_cap_per_block: self.credit_cap_per_block.map(unwrap_cap),
            debits_frozen: self.debits_frozen,
            credits_frozen: self.credits_frozen,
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
        }
    }
}

impl From<Limits> for AccountPatch {
    fn from(limits: Limits) -> Self {
        LimitsPatch::from(limits).into()
    }
}
