//! Operations as callers write them in JSON.
//!
//! An operation is parsed by itself, so an error invalidates that operation alone, and names its
//! field. Unknown fields are errors: a misspelled limit must not be dropped silently.

mod account;
pub mod integer_schema;
mod json;
mod lookup;
mod payment;
mod settlement;
mod valid_transfer;

use std::borrow::Cow;

use mergeledger_types::{Body, PaymentId};
use serde::Deserialize;
use serde_json::value::RawValue;

use self::account::parse_target_account;
pub use self::account::{
    AccountPatch, AccountSettings, AccountTarget, parse_account_patch, parse_new_account,
};
use self::json::{convert_error, parse_object, require_object};
pub use self::lookup::{
    AccountLookupRequest, Lookup, PaymentLookupRequest, parse_account_lookup, parse_payment_lookup,
};
pub use self::payment::{BurnRequest, LegRequest, MintRequest, SweepRequest, TransferRequest};
pub use self::settlement::{
    CaptureRequest, RefundLegRequest, RefundRequest, parse_capture, parse_refund,
};
pub use self::valid_transfer::ValidTransfer;
use crate::{FieldError, OperationId, OperationType};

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
        const ACCOUNT_FIELDS: &[&str] = &["id", "type", "account"];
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
            OperationType::Sweep => parse_object::<SweepRequest>(json, ENVELOPE_FIELDS)?.into(),
            OperationType::CreateAccount => {
                let account = parse_target_account(json)?;
                parse_object::<AccountSettings>(json, ACCOUNT_FIELDS)?.into_body(account)
            }
            OperationType::UpdateAccount => {
                let account = parse_target_account(json)?;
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

#[derive(Deserialize)]
struct NoFields {}
