//! The field `type` of an operation, in requests and responses.

use mergeledger_types::Body;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OperationType {
    Transfer,
    Mint,
    Burn,
    Sweep,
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
            Body::Hold(_) | Body::Settlement(_) => Self::Transfer, // PENDING(surface)
            Body::Sweep(_) => Self::Sweep,
            // Readers compute the supply from the mints and burns of an export.
            Body::OpenAccount(account) if account.balance > 0 => Self::Mint,
            Body::OpenAccount(account) if account.balance < 0 => Self::Burn,
            Body::CreateAccount { .. } | Body::OpenAccount(_) => Self::CreateAccount,
            Body::UpdateAccount { .. } => Self::UpdateAccount,
            Body::Cancel => Self::Cancel,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Mint => "mint",
            Self::Burn => "burn",
            Self::Sweep => "sweep",
            Self::CreateAccount => "create_account",
            Self::UpdateAccount => "update_account",
            Self::Cancel => "cancel",
        }
    }
}
