//! The order of a payment's settlements, and the selection of one page of them.

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, PaymentId, StoredOperation};

/// Sorts the stored settlements of one parent in the order of their outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SettlementPosition {
    pub block: BlockNumber,
    /// The parent's commits before this settlement.
    pub settlement_count: u32,
    pub id: PaymentId,
}

impl SettlementPosition {
    pub fn from_record(record: &StoredOperation) -> Self {
        let settlement = record.to_view().body.get_settlement();
        let state = settlement.and_then(|it| it.parent_state.as_ref());
        Self {
            block: record.outcome.get_block(),
            settlement_count: state.map_or(0, |state| state.settlement_count),
            id: record.operation.id,
        }
    }
}

/// The first `limit` settlements after `cursor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettlementRange {
    /// `None` is the start of the list.
    pub cursor: Option<SettlementPosition>,
    pub limit: u32,
}

impl SettlementRange {
    pub const NONE: Self = Self { cursor: None, limit: 0 };
    pub const ALL: Self = Self { cursor: None, limit: u32::MAX };

    /// Selects all settlements with a later outcome than `block`.
    pub fn from_previous_block(block: BlockNumber) -> Self {
        let (settlement_count, id) = (u32::MAX, PaymentId(u128::MAX));
        Self { cursor: Some(SettlementPosition { block, settlement_count, id }), ..Self::ALL }
    }
}
