//! Results, accounts and stored operations as callers read them in JSON.

mod account;
mod audit_event;
mod entry;
mod json;
mod lookup;
mod payment;
mod result;
mod settlement;

pub use account::{
    AccountListResponse, AccountResponse, AssetResponse, BalanceListResponse,
    CurrentBalanceResponse,
};
pub use audit_event::AuditEventResponse;
pub use entry::{BalanceResponse, EntryResponse};
pub use json::JsonValue;
pub use lookup::PaymentLookupResponse;
pub use payment::{LegResponse, PaymentResponse};
pub use result::{ResultResponse, Status, describe_settlement_refusal};
pub use settlement::{SettlementListResponse, SettlementResponse};
