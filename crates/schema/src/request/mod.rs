//! Operations as callers write them in JSON.
//!
//! An operation is parsed by itself, so an error invalidates that operation alone, and names its
//! field. Unknown fields are errors: a misspelled limit must not be dropped silently.

mod account;
mod hold;
pub mod integer_schema;
mod json;
mod lookup;
mod payment;
mod scanner;
mod settlement;
mod valid_operation;

use std::borrow::Cow;

use mergeledger_types::{Body, Operation, PaymentId};
use serde::Deserialize;
use serde_json::value::RawValue;

use self::account::parse_target_account;
pub use self::account::{
    AccountPatch, AccountSettings, AccountTarget, parse_account_patch, parse_new_account,
};
pub use self::hold::{HoldRequest, parse_expiry};
use self::json::{convert_error, parse_object, require_object};
pub use self::lookup::{
    AccountLookupRequest, Lookup, PaymentLookupRequest, parse_account_lookup, parse_payment_lookup,
};
pub use self::payment::{BurnRequest, LegRequest, MintRequest, SweepRequest, TransferRequest};
pub use self::scanner::ScanError;
pub(crate) use self::scanner::count_plain_bytes;
pub use self::settlement::{
    CaptureRequest, RefundLegRequest, RefundRequest, SettlementRequest, VoidRequest,
    parse_settlement,
};
pub use self::valid_operation::{BatchScanner, ValidOperation};
use crate::{FieldError, OperationId, OperationType};

/// The fields that identify an operation, and the text from which to parse the others.
pub struct Envelope<'a> {
    /// Present if the field is a string, even one that is not a valid ID.
    pub id: Option<Cow<'a, str>>,
    /// The same for a settlement's key.
    pub key: Option<Cow<'a, str>>,
    fields: EnvelopeFields<'a>,
    json: &'a str,
}

#[derive(Deserialize)]
struct EnvelopeFields<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    key: Option<&'a RawValue>,
    #[serde(borrow)]
    hold_id: Option<&'a RawValue>,
    #[serde(borrow)]
    payment_id: Option<&'a RawValue>,
    #[serde(borrow, rename = "type")]
    operation_type: Option<&'a RawValue>,
}

fn decode_string(value: Option<&RawValue>) -> Option<Cow<'_, str>> {
    #[derive(Deserialize)]
    struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

    serde_json::from_str::<Text>(value?.get()).ok().map(|text| text.0)
}

fn parse_id_field(field: &str, text: Option<&str>) -> Result<PaymentId, FieldError> {
    let text = text.ok_or_else(|| FieldError::new(field, "expected a string"))?;
    OperationId::derive_payment_id(text).map_err(|message| FieldError::new(field, message))
}

impl<'a> Envelope<'a> {
    pub fn parse_json(json: &'a str) -> Result<Self, FieldError> {
        require_object(json)?;
        let fields: EnvelopeFields =
            serde_json::from_str(json).map_err(|error| convert_error(".", &error))?;
        Ok(Self { id: decode_string(fields.id), key: decode_string(fields.key), fields, json })
    }

    pub fn has_id(&self) -> bool {
        self.fields.id.is_some()
    }

    pub fn parse_id(&self) -> Result<PaymentId, FieldError> {
        parse_id_field("id", self.id.as_deref())
    }

    /// Returns a valid operation of a batch. A settlement's ID derives from its parent and its key.
    pub fn parse_operation(&self) -> Result<Operation, FieldError> {
        let is_settlement = self.parse_type(None).is_ok_and(|it| it.get_parent_field().is_some());
        let id = (!is_settlement).then(|| self.parse_id()).transpose()?;
        let operation = match (id, self.parse_body(None)?) {
            (_, Body::Settlement(settlement)) => settlement.into_operation(),
            (id, body) => Operation { id: id.expect("only a settlement has no ID"), body },
        };
        // The client checks the ID, because a reserved one may have an outcome of release 0.4.0.
        operation.body.validate()?;
        Ok(operation)
    }

    /// `default_type` applies if the field `type` is absent.
    pub fn parse_type(
        &self,
        default_type: Option<OperationType>,
    ) -> Result<OperationType, FieldError> {
        match self.fields.operation_type {
            Some(raw) => {
                serde_json::from_str(raw.get()).map_err(|error| convert_error("type", &error))
            }
            None => default_type.ok_or_else(|| FieldError::new("type", "missing field")),
        }
    }

    fn parse_settlement<T: SettlementRequest>(
        &self,
        operation_type: OperationType,
        parent: Option<&RawValue>,
    ) -> Result<Body, FieldError> {
        if self.has_id() {
            return Err(FieldError::new("id", "a settlement has a key instead"));
        }
        let field = operation_type.get_parent_field().expect("the type is a settlement's");
        let request = parse_object::<T>(self.json, &["key", "type", field])?;
        let key = parse_id_field("key", self.key.as_deref())?;
        let parent = parse_id_field(field, decode_string(parent).as_deref())?;
        Ok(Body::Settlement(Box::new(request.into_settlement(parent, key)?)))
    }

    /// Returns a valid body. `default_type` applies if the field `type` is absent.
    pub fn parse_body(&self, default_type: Option<OperationType>) -> Result<Body, FieldError> {
        const ENVELOPE_FIELDS: &[&str] = &["id", "type"];
        const ACCOUNT_FIELDS: &[&str] = &["id", "type", "account"];
        let operation_type = self.parse_type(default_type)?;
        let EnvelopeFields { hold_id, payment_id, .. } = self.fields;
        let json = self.json;
        let body = match operation_type {
            OperationType::Transfer => {
                parse_object::<TransferRequest>(json, ENVELOPE_FIELDS)?.into_body()?
            }
            OperationType::Mint => parse_object::<MintRequest>(json, ENVELOPE_FIELDS)?.into(),
            OperationType::Burn => parse_object::<BurnRequest>(json, ENVELOPE_FIELDS)?.into(),
            OperationType::Sweep => parse_object::<SweepRequest>(json, ENVELOPE_FIELDS)?.into(),
            OperationType::Hold => {
                parse_object::<HoldRequest>(json, ENVELOPE_FIELDS)?.into_body()?
            }
            OperationType::Capture => {
                self.parse_settlement::<CaptureRequest>(operation_type, hold_id)?
            }
            OperationType::Void => self.parse_settlement::<VoidRequest>(operation_type, hold_id)?,
            OperationType::Refund => {
                self.parse_settlement::<RefundRequest>(operation_type, payment_id)?
            }
            OperationType::Expiry => {
                return Err(FieldError::new("type", "only the ledger creates an expiry"));
            }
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
