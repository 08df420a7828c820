//! Results, accounts and stored operations as callers read them in JSON.

use mergeledger_client::Asset;
use mergeledger_client::SubmitResult;
use mergeledger_types::{
    Account, BlockNumber, Body, Leg, Outcome, Role, StoredOperation, SupplyChange,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use utoipa::ToSchema;

use crate::request::AccountPatch;
use crate::{Decimal, FieldError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OperationType {
    Transfer,
    Mint,
    Burn,
    CreateAccount,
    UpdateAccount,
    Cancel,
}

impl OperationType {
    pub fn from_body(body: &Body) -> Self {
        match body {
            Body::Transfer { .. } => Self::Transfer,
            Body::Mint(_) => Self::Mint,
            Body::Burn(_) => Self::Burn,
            Body::CreateAccount { .. } => Self::CreateAccount,
            Body::UpdateAccount { .. } => Self::UpdateAccount,
            Body::Cancel => Self::Cancel,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Mint => "mint",
            Self::Burn => "burn",
            Self::CreateAccount => "create_account",
            Self::UpdateAccount => "update_account",
            Self::Cancel => "cancel",
        }
    }
}

/// `committed` and `refused` are final. Nothing is stored for `invalid`. After `unknown` the
/// operation may or may not apply: resend it with the same ID, or cancel it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Committed,
    Refused,
    Invalid,
    Unknown,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::Refused => "refused",
            Self::Invalid => "invalid",
            Self::Unknown => "unknown",
        }
    }
}

/// The result of one submitted operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct ResultResponse {
    /// The caller's string. Null only if the operation had no string as its ID.
    #[schema(required)]
    pub id: Option<String>,
    pub status: Status,
    /// The block of a commit or a refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block: Option<u64>,
    /// True if the outcome was stored by an earlier submission of the ID.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub replayed: bool,
    /// Why the operation was refused, such as `insufficient_funds`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// The account that caused the refusal.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub account: Option<Decimal<u64>>,
    /// The field that made the operation invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

impl ResultResponse {
    pub fn new(id: Option<String>, result: &SubmitResult) -> Self {
        match result {
            SubmitResult::Decided { outcome, is_replay } => {
                Self { replayed: *is_replay, ..Self::from_outcome(id, outcome) }
            }
            SubmitResult::Invalid(error) => Self::from_error(id, error.clone().into()),
            SubmitResult::Forbidden { required_role } => Self {
                reason: Some("forbidden"),
                message: Some(format!("needs the role {}", get_role_name(*required_role))),
                ..Self::from_status(id, Status::Invalid)
            },
            SubmitResult::Unknown => Self::from_status(id, Status::Unknown),
        }
    }

    pub fn from_outcome(id: Option<String>, outcome: &Outcome) -> Self {
        let refusal = outcome.get_refusal();
        let status = if refusal.is_some() { Status::Refused } else { Status::Committed };
        Self {
            block: Some(outcome.get_block().0),
            reason: refusal.map(|refusal| refusal.reason.as_str()),
            account: refusal.and_then(|refusal| refusal.account).map(|id| Decimal(id.0)),
            ..Self::from_status(id, status)
        }
    }

    pub fn from_error(id: Option<String>, error: FieldError) -> Self {
        let message = Some(error.to_string());
        Self { field: Some(error.field), message, ..Self::from_status(id, Status::Invalid) }
    }

    pub fn from_status(id: Option<String>, status: Status) -> Self {
        let (block, replayed, reason, account, field, message) = Default::default();
        Self { id, status, block, replayed, reason, account, field, message }
    }
}

pub fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Read => "read",
        Role::Pay => "pay",
        Role::Mint => "mint",
        Role::Admin => "admin",
    }
}

/// An account as of `block`.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AccountResponse {
    #[schema(value_type = String)]
    pub id: Decimal<u64>,
    pub asset: u32,
    /// Minor units.
    #[schema(value_type = String)]
    pub balance: Decimal<i64>,
    pub block: u64,
    #[schema(value_type = String)]
    pub floor: Decimal<i64>,
    #[schema(value_type = String)]
    pub ceiling: Decimal<i64>,
    #[schema(value_type = Option<String>, required)]
    pub debit_cap_per_block: Option<Decimal<u64>>,
    #[schema(value_type = Option<String>, required)]
    pub credit_cap_per_block: Option<Decimal<u64>>,
    pub debits_frozen: bool,
    pub credits_frozen: bool,
    #[schema(value_type = String)]
    pub reference: Decimal<u128>,
}

impl AccountResponse {
    pub fn new(account: &Account, block: BlockNumber) -> Self {
        let limits = account.limits;
        Self {
            id: Decimal(account.id.0),
            asset: account.asset.0,
            balance: Decimal(account.balance),
            block: block.0,
            floor: Decimal(limits.floor),
            ceiling: Decimal(limits.ceiling),
            debit_cap_per_block: limits.debit_cap_per_block.map(Decimal),
            credit_cap_per_block: limits.credit_cap_per_block.map(Decimal),
            debits_frozen: limits.debits_frozen,
            credits_frozen: limits.credits_frozen,
            reference: Decimal(account.reference),
        }
    }
}

/// Several accounts as of one block.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AccountListResponse {
    pub block: u64,
    /// The accounts that exist, in request order.
    pub accounts: Vec<AccountResponse>,
    /// The requested IDs that have no account.
    #[schema(value_type = Vec<String>)]
    pub missing: Vec<Decimal<u64>>,
}

impl AccountListResponse {
    pub fn new(
        ids: &[mergeledger_types::AccountId],
        accounts: &[Option<Account>],
        block: BlockNumber,
    ) -> Self {
        let missing = ids.iter().zip(accounts).filter(|(_, account)| account.is_none());
        Self {
            block: block.0,
            accounts: accounts
                .iter()
                .flatten()
                .map(|found| AccountResponse::new(found, block))
                .collect(),
            missing: missing.map(|(id, _)| Decimal(id.0)).collect(),
        }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AssetResponse {
    pub id: u32,
    pub code: String,
    /// The number of decimal places of a minor unit.
    pub scale: u8,
}

impl From<&Asset> for AssetResponse {
    fn from(asset: &Asset) -> Self {
        Self { id: asset.id.0, code: asset.code.clone(), scale: asset.scale }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct LegResponse {
    #[schema(value_type = String)]
    pub from: Decimal<u64>,
    #[schema(value_type = String)]
    pub to: Decimal<u64>,
    #[schema(value_type = String)]
    pub amount: Decimal<u64>,
    pub asset: u32,
}

impl From<&Leg> for LegResponse {
    fn from(leg: &Leg) -> Self {
        let (from, to) = (Decimal(leg.from.0), Decimal(leg.to.0));
        Self { from, to, amount: Decimal(leg.amount), asset: leg.asset.0 }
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
    /// The legs of a transfer.
    #[serde(skip_serializing_if = "SmallVec::is_empty")]
    #[schema(value_type = Vec<LegResponse>)]
    pub legs: SmallVec<[LegResponse; 1]>,
    /// The account of a burn.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub from: Option<Decimal<u64>>,
    /// The account of a mint.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub to: Option<Decimal<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub amount: Option<Decimal<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub asset: Option<u32>,
    /// The limits that an account operation sets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limits: Option<Box<AccountPatch>>,
    /// Absent if 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<u16>,
    /// Absent if 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Decimal<u128>>,
    /// The block's time in RFC 3339. Present in exports.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timestamp: Option<String>,
}

impl PaymentResponse {
    /// `caller_id` is the string by which the caller asked for the operation, if any.
    pub fn new(caller_id: Option<String>, stored: &StoredOperation) -> Self {
        let StoredOperation { operation, outcome } = stored;
        let uuid = operation.id.to_string();
        let (id, uuid) = match caller_id {
            Some(id) if id != uuid => (id, Some(uuid)),
            _ => (uuid, None),
        };
        let ResultResponse { status, reason, account, .. } =
            ResultResponse::from_outcome(None, outcome);
        let (legs, from, to, amount, asset, limits, code, reference, timestamp) =
            Default::default();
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
            limits,
            code,
            reference,
            timestamp,
        };
        response.set_body(&operation.body);
        response
    }

    fn set_body(&mut self, body: &Body) {
        match body {
            Body::Transfer { legs, code, reference } => {
                self.legs = legs.iter().map(LegResponse::from).collect();
                self.set_caller_data(*code, *reference);
            }
            Body::Mint(change) => self.to = self.set_supply_change(change),
            Body::Burn(change) => self.from = self.set_supply_change(change),
            Body::CreateAccount { account, asset, limits, reference } => {
                (self.account, self.asset) = (Some(Decimal(account.0)), Some(asset.0));
                self.limits = Some(Box::new((*limits).into()));
                self.set_caller_data(0, *reference);
            }
            Body::UpdateAccount { account, patch } => {
                self.account = Some(Decimal(account.0));
                self.limits = Some(Box::new((*patch).into()));
            }
            Body::Cancel => {}
        }
    }

    /// Returns the account, whose field depends on the direction.
    fn set_supply_change(&mut self, change: &SupplyChange) -> Option<Decimal<u64>> {
        (self.amount, self.asset) = (Some(Decimal(change.amount)), Some(change.asset.0));
        self.set_caller_data(change.code, change.reference);
        Some(Decimal(change.account.0))
    }

    fn set_caller_data(&mut self, code: u16, reference: u128) {
        self.code = (code != 0).then_some(code);
        self.reference = (reference != 0).then_some(Decimal(reference));
    }
}
