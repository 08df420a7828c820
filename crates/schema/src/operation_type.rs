//! The field `type` of an operation, in requests and responses.

use mergeledger_types::{Body, SettlementAction};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OperationType {
    Transfer,
    Mint,
    Burn,
    Sweep,
    Hold,
    /// Only in requests. A stored capture is a `transfer` with a `settlement_type`.
    Capture,
    /// Only in requests. A stored refund is a `transfer` with a `settlement_type`.
    Refund,
    Void,
    /// Only the ledger creates it.
    Expiry,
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
            Body::Hold(_) => Self::Hold,
            // The type tells what moves, so a reader that sums the legs of transfers needs no other.
            Body::Settlement(settlement) => match settlement.action {
                SettlementAction::Refund(_)
                    if settlement.parent_state.as_ref().is_some_and(|it| it.hold.is_some()) =>
                {
                    Self::Void
                }
                SettlementAction::Capture { .. } | SettlementAction::Refund(_) => Self::Transfer,
                SettlementAction::Void => Self::Void,
                SettlementAction::Expire => Self::Expiry,
            },
            Body::Sweep(_) => Self::Sweep,
            // Readers compute the supply from the mints and burns of an export.
            Body::OpenAccount(account) if account.balance > 0 => Self::Mint,
            Body::OpenAccount(account) if account.balance < 0 => Self::Burn,
            Body::CreateAccount { .. } | Body::OpenAccount(_) => Self::CreateAccount,
            Body::UpdateAccount { .. } => Self::UpdateAccount,
            Body::Cancel => Self::Cancel,
        }
    }

    /// Returns the field that names the parent, if requests of this type are settlements.
    pub fn get_parent_field(self) -> Option<&'static str> {
        match self {
            Self::Capture | Self::Void => Some("hold_id"),
            Self::Refund => Some("payment_id"),
            _ => None,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Mint => "mint",
            Self::Burn => "burn",
            Self::Sweep => "sweep",
            Self::Hold => "hold",
            Self::Capture => "capture",
            Self::Refund => "refund",
            Self::Void => "void",
            Self::Expiry => "expiry",
            Self::CreateAccount => "create_account",
            Self::UpdateAccount => "update_account",
            Self::Cancel => "cancel",
        }
    }
}
