//! The entries of an account, and its balance at a past block.

use mergeledger_client::index::{Entry, PastBalance};
use mergeledger_types::AccountId;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Decimal, OperationType, format_timestamp};

/// One account's side of a committed leg, sweep, mint or burn. An opening balance is a mint or a burn.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct EntryResponse {
    /// The stored UUID.
    pub payment_id: String,
    /// The index of the leg in the payment.
    pub leg: u8,
    #[serde(rename = "type")]
    pub operation_type: OperationType,
    pub block: u64,
    /// The block's time in RFC 3339.
    pub timestamp: String,
    /// Minor units. Negative for a debit.
    #[schema(value_type = String)]
    pub amount: Decimal<i64>,
    #[schema(format = Int64)]
    pub asset: u32,
    /// Null for a mint or a burn.
    #[schema(value_type = Option<String>, required)]
    pub counterparty: Option<Decimal<u64>>,
    pub code: u16,
    #[schema(value_type = String)]
    pub reference: Decimal<u128>,
    /// Absent if empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memo: Option<String>,
    /// `capture` or `refund`, if the transfer is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settlement_type: Option<&'static str>,
    /// The UUID of the hold or payment that it settles.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settled_payment_id: Option<String>,
}

impl From<&Entry> for EntryResponse {
    fn from(entry: &Entry) -> Self {
        Self {
            payment_id: entry.payment_id.to_string(),
            leg: entry.leg_index,
            operation_type: match entry.counterparty {
                _ if entry.kind.is_sweep() => OperationType::Sweep,
                Some(_) => OperationType::Transfer,
                None if entry.amount > 0 => OperationType::Mint,
                None => OperationType::Burn,
            },
            block: entry.position.block.0,
            timestamp: format_timestamp(entry.timestamp_micros),
            amount: Decimal(entry.amount),
            asset: entry.asset.0,
            counterparty: entry.counterparty.map(|id| Decimal(id.0)),
            code: entry.code,
            reference: Decimal(entry.reference),
            memo: (!entry.memo.is_empty()).then(|| entry.memo.to_string()),
            settlement_type: entry.kind.get_settlement_type(),
            settled_payment_id: entry.settled_payment_id.map(|id| id.to_string()),
        }
    }
}

/// An account's balance after `block`. It is 0 before the account's creation.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct BalanceResponse {
    #[schema(value_type = String)]
    pub id: Decimal<u64>,
    #[schema(value_type = String)]
    pub balance: Decimal<i64>,
    pub block: u64,
}

impl BalanceResponse {
    pub fn new(id: AccountId, PastBalance { block, balance }: PastBalance) -> Self {
        Self { id: Decimal(id.0), balance: Decimal(balance), block: block.0 }
    }
}
