//! A stored operation with its outcome.

use mergeledger_types::{
    Account, ActorId, Actors, BlockNumber, Body, BodyView, CallerData, Expiry, Hold, HoldStatus,
    Leg, Lineage, Posting, Settlement, SettlementAction, StoredOperation, iter_postings,
};
use serde::Serialize;
use smallvec::SmallVec;
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, Schema, SchemaType, Type};
use utoipa::{PartialSchema, ToSchema};

use super::{ResultResponse, Status};
use crate::request::AccountPatch;
use crate::{Decimal, OperationType, format_timestamp};

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LegResponse {
    /// Its index in a settlement. Only present if the answer omits some other leg.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leg: Option<u16>,
    #[schema(value_type = String)]
    pub from: Decimal<u64>,
    #[schema(value_type = String)]
    pub to: Decimal<u64>,
    #[schema(value_type = String)]
    pub amount: Decimal<u64>,
    #[schema(format = Int64)]
    pub asset: u32,
}

impl From<&Leg> for LegResponse {
    fn from(leg: &Leg) -> Self {
        let (from, to) = (Decimal(leg.from.0), Decimal(leg.to.0));
        Self { leg: None, from, to, amount: Decimal(leg.amount), asset: leg.asset.0 }
    }
}

/// The schema of a serialized [`AccountPatch`]. In a request its numbers have two types, which
/// generated clients cannot decode.
struct LimitsResponse;

impl ToSchema for LimitsResponse {}

impl PartialSchema for LimitsResponse {
    fn schema() -> RefOr<Schema> {
        let RefOr::T(Schema::Object(request)) = AccountPatch::schema() else {
            unreachable!("the schema of a struct is an object");
        };
        let add_field = |object: ObjectBuilder, name: &String| {
            let field_type = match name.as_str() {
                name if name.ends_with("_frozen") => Type::Boolean,
                name if name.contains("_count_") || name.ends_with("_seconds") => Type::Integer,
                _ => Type::String,
            };
            let types = SchemaType::from_iter([field_type, Type::Null]);
            object.property(name, ObjectBuilder::new().schema_type(types))
        };
        request.properties.keys().fold(ObjectBuilder::new(), add_field).into()
    }
}

/// A stored operation with its outcome. An ID that was cancelled unseen has the type `cancel`.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PaymentResponse {
    /// The caller's string in a lookup; the UUID in an export.
    pub id: String,
    /// The stored ID. Absent if it equals `id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uuid: Option<String>,
    #[serde(rename = "type")]
    pub operation_type: OperationType,
    pub status: Status,
    pub block: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// The account that is created or updated, or else the one that caused the refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub account: Option<Decimal<u64>>,
    /// The legs of a transfer, which includes a committed capture or refund.
    #[serde(skip_serializing_if = "SmallVec::is_empty")]
    #[schema(value_type = Vec<LegResponse>)]
    pub legs: SmallVec<[LegResponse; 1]>,
    /// The account that a burn or a sweep debits, or whose funds are held or released.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub from: Option<Decimal<u64>>,
    /// The account that a mint or a sweep credits, or the payee of a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub to: Option<Decimal<u64>>,
    /// Of a mint, a burn, a hold or a committed sweep, or of the first leg of a settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub amount: Option<Decimal<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Int64)]
    pub asset: Option<u32>,
    /// Of a sweep.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub keep: Option<Decimal<u64>>,
    /// Of a sweep.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub max_amount: Option<Decimal<u64>>,
    /// The limits that an account operation sets.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<LimitsResponse>)]
    pub limits: Option<Box<AccountPatch>>,
    /// Absent if 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<u16>,
    /// Absent if 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Decimal<u128>>,
    /// Absent if empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
    /// The block's time in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timestamp: Option<String>,
    /// Of a hold, if its request has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in_seconds: Option<u32>,
    /// Of a hold, in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<String>,
    /// Only in the lookup of a committed hold: the amount that is still held.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub remainder: Option<Decimal<u64>>,
    /// Only in the lookup of a committed hold: `open`, `captured`, `voided` or `expired`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub state: Option<HoldStatus>,
    /// Of a settlement: `capture`, `void`, `refund` or `expiry`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settlement_type: Option<&'static str>,
    /// The UUID of a settlement's key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// What a settlement has released of a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub released_amount: Option<Decimal<u64>>,
    /// The UUID of a settlement's parent. Settlements of releases 0.3.0 and 0.4.0 have it only in lookups.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settled_payment_id: Option<String>,
    /// The name of the credential that submitted it. Absent for an expiry, and before release 0.5.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub actor: Option<String>,
    #[serde(skip)]
    pub actor_id: ActorId,
    /// Only in the feed of a restored ledger, after the restored blocks: that ledger's lineage.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub lineage: Option<Lineage>,
}

impl From<&(StoredOperation, u64)> for PaymentResponse {
    fn from((stored, timestamp_micros): &(StoredOperation, u64)) -> Self {
        Self::new(None, stored).with_timestamp(*timestamp_micros)
    }
}

impl PaymentResponse {
    /// `restore` has the lineage and the base block of a restored ledger. Another restore of the same
    /// backup can use the same block numbers, so only the lineage distinguishes their rows.
    pub fn with_lineage(self, restore: Option<(Lineage, BlockNumber)>) -> Self {
        let restore = restore.filter(|(_, base_block)| base_block.0 < self.block);
        Self { lineage: restore.map(|(lineage, _)| lineage), ..self }
    }

    /// `caller_id` is the string by which the caller asked for the operation, if any.
    pub fn new(caller_id: Option<String>, stored: &StoredOperation) -> Self {
        let StoredOperation { operation, outcome, .. } = stored;
        let uuid = operation.id.to_string();
        let (id, uuid) = match caller_id {
            Some(id) if id != uuid => (id, Some(uuid)),
            _ => (uuid, None),
        };
        let ResultResponse { status, reason, account, amount, .. } =
            ResultResponse::from_outcome(None, outcome);
        let (legs, from, to, asset, limits, code, reference, timestamp) = Default::default();
        let mut response = Self {
            id,
            uuid,
            operation_type: OperationType::from_body(&operation.body),
            status,
            block: outcome.get_block().0,
            reason,
            account,
            legs,
            from,
            to,
            amount,
            asset,
            keep: None,
            max_amount: None,
            limits,
            code,
            reference,
            memo: None,
            timestamp,
            expires_in_seconds: None,
            expires_at: None,
            remainder: None,
            state: None,
            settlement_type: None,
            key: None,
            released_amount: None,
            settled_payment_id: None,
            actor: None,
            actor_id: stored.actor,
            lineage: None,
        };
        let data = BodyView::from(&operation.body).get_caller_data();
        response.set_caller_data(data);
        response.set_body(&operation.body, stored.actual_legs.as_deref());
        if stored.hidden_leg_mask != 0 {
            response.set_leg_indices(stored);
        }
        response
    }

    pub fn with_actor(self, actors: &Actors) -> Self {
        Self { actor: actors.find_actor(self.actor_id).map(|actor| actor.get_name()), ..self }
    }

    pub fn with_timestamp(mut self, timestamp_micros: u64) -> Self {
        if let Some(seconds) = self.expires_in_seconds.filter(|_| self.reason.is_none()) {
            let expires_at = Expiry::AfterSeconds(seconds).compute_time(timestamp_micros);
            self.expires_at = Some(format_timestamp(expires_at));
        }
        Self { timestamp: Some(format_timestamp(timestamp_micros)), ..self }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn set_body(&mut self, body: &Body, actual_legs: Option<&[Leg]>) {
        match body {
            Body::Transfer { legs, .. } => self.legs = legs.iter().map(LegResponse::from).collect(),
            Body::Mint(_) | Body::Burn(_) => self.set_supply_change(body),
            Body::Hold(hold) => self.set_hold(hold),
            Body::Settlement(settlement) => {
                self.set_settlement(settlement, actual_legs.unwrap_or_default())
            }
            Body::Sweep(sweep) => {
                (self.from, self.to) = (Some(Decimal(sweep.from.0)), Some(Decimal(sweep.to.0)));
                (self.asset, self.keep) = (Some(sweep.asset.0), Some(Decimal(sweep.keep)));
                self.max_amount = sweep.max_amount.map(Decimal);
            }
            Body::CreateAccount { .. } | Body::OpenAccount(_) => {
                self.set_creation(body.get_created_account().expect("the body is a creation"));
                self.set_supply_change(body);
            }
            Body::UpdateAccount { account, patch } => {
                self.account = Some(Decimal(account.0));
                self.limits = Some(Box::new((*patch).into()));
            }
            Body::Cancel => {}
        }
    }

    /// For a record of which a scope has removed some legs.
    fn set_leg_indices(&mut self, stored: &StoredOperation) {
        for (leg, index) in self.legs.iter_mut().zip(stored.iter_leg_indices()) {
            leg.leg = Some(index);
        }
        // It is the amount of leg 0, and not of the first visible one.
        self.amount.take_if(|_| stored.iter_leg_indices().next() != Some(0));
    }

    fn set_hold(&mut self, &Hold { from, to, amount, asset, expiry, .. }: &Hold) {
        (self.from, self.to) = (Some(Decimal(from.0)), to.map(|to| Decimal(to.0)));
        (self.amount, self.asset) = (Some(Decimal(amount)), Some(asset.0));
        match expiry {
            Expiry::AfterSeconds(seconds) => self.expires_in_seconds = Some(seconds),
            Expiry::AtMillis(_) => self.expires_at = Some(format_timestamp(expiry.compute_time(0))),
        }
    }

    fn set_settlement(&mut self, settlement: &Settlement, actual_legs: &[Leg]) {
        self.settlement_type = Some(settlement.action.as_str());
        self.settled_payment_id = Some(settlement.parent.to_string());
        self.key =
            (settlement.action != SettlementAction::Expire).then(|| settlement.key.to_string());
        self.legs = actual_legs.iter().filter(|leg| !leg.is_release()).map(Into::into).collect();
        if let Some(release) = actual_legs.last().filter(|leg| leg.is_release()) {
            self.released_amount = Some(Decimal(release.amount));
            if self.legs.is_empty() {
                (self.from, self.asset) = (Some(Decimal(release.from.0)), Some(release.asset.0));
            }
        }
    }

    fn set_creation(&mut self, Account { id, asset, limits, reference, .. }: Account) {
        (self.account, self.asset) = (Some(Decimal(id.0)), Some(asset.0));
        self.limits = Some(Box::new(limits.into()));
        self.set_caller_data(CallerData { reference, ..CallerData::default() });
    }

    fn set_supply_change(&mut self, body: &Body) {
        for Posting { account, amount, asset, .. } in iter_postings(body.into(), None) {
            (self.amount, self.asset) = (Some(Decimal(amount.unsigned_abs())), Some(asset.0));
            let field = if amount < 0 { &mut self.from } else { &mut self.to };
            *field = Some(Decimal(account.0));
        }
    }

    fn set_caller_data(&mut self, CallerData { code, reference, memo }: CallerData) {
        self.code = (code != 0).then_some(code);
        self.reference = (reference != 0).then_some(Decimal(reference));
        self.memo = (!memo.is_empty()).then(|| memo.to_owned());
    }
}
