//! Final results of operations.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AccountId, BlockNumber, Operation, OperationTable};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed { block: BlockNumber },
    Refused { block: BlockNumber, refusal: Refusal },
}

impl Outcome {
    pub fn new(block: BlockNumber, refusal: Option<Refusal>) -> Self {
        match refusal {
            None => Self::Committed { block },
            Some(refusal) => Self::Refused { block, refusal },
        }
    }

    pub fn get_block(&self) -> BlockNumber {
        match *self {
            Self::Committed { block } | Self::Refused { block, .. } => block,
        }
    }

    pub fn get_refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Committed { .. } => None,
            Self::Refused { refusal, .. } => Some(refusal),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: RefusalReason,
    /// Absent for `IdConflict`, `Cancelled` and `Contended`.
    pub account: Option<AccountId>,
}

/// The order of variants is part of the wire and disk formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    AccountNotFound,
    AssetMismatch,
    AccountFrozen,
    InsufficientFunds,
    CeilingExceeded,
    DebitCapExceeded,
    CreditCapExceeded,
    AccountExists,
    AssetNotFound,
    /// An update would put the snapshot balance outside the new floor or ceiling.
    BalanceOutsideLimits,
    /// The ID already has other content. This refusal is not stored: the first outcome stands.
    IdConflict,
    Cancelled,
    /// The payment was still undecided at the maximum deferral age.
    Contended,
}

impl RefusalReason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::AccountNotFound => "account_not_found",
            Self::AssetMismatch => "asset_mismatch",
            Self::AccountFrozen => "account_frozen",
            Self::InsufficientFunds => "insufficient_funds",
            Self::CeilingExceeded => "ceiling_exceeded",
            Self::DebitCapExceeded => "debit_cap_exceeded",
            Self::CreditCapExceeded => "credit_cap_exceeded",
            Self::AccountExists => "account_exists",
            Self::AssetNotFound => "asset_not_found",
            Self::BalanceOutsideLimits => "balance_outside_limits",
            Self::IdConflict => "id_conflict",
            Self::Cancelled => "cancelled",
            Self::Contended => "contended",
        }
    }
}

impl fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// A history record. An ID that was cancelled before it was seen has the body `Cancel`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredOperation {
    pub operation: Operation,
    pub outcome: Outcome,
}

/// The operations of one shard that got their outcome in one block. Their IDs are distinct, and
/// occur in no other block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DecidedBlock {
    pub block: BlockNumber,
    /// The block's time, in microseconds since the Unix epoch.
    pub timestamp_micros: u64,
    pub operations: OperationTable,
    /// Sorted by index into `operations`. Every other operation committed.
    pub refusals: Vec<(u32, Refusal)>,
}

impl DecidedBlock {
    /// Returns the operations that name one of `sorted_accounts`.
    pub fn select_accounts(&self, sorted_accounts: &[AccountId]) -> Self {
        let is_selected = |account: &AccountId| sorted_accounts.binary_search(account).is_ok();
        let mut selected =
            Self { block: self.block, timestamp_micros: self.timestamp_micros, ..Self::default() };
        for (index, row) in self.operations.get_rows().iter().enumerate() {
            if self.operations.get_body(row).names_account(is_selected) {
                let StoredOperation { operation, outcome } = self.get_stored_operation(index);
                let position = selected.operations.len() as u32;
                selected.refusals.extend(outcome.get_refusal().map(|refusal| (position, refusal)));
                selected.operations.push_operation(operation);
            }
        }
        selected
    }

    pub fn get_stored_operation(&self, index: usize) -> StoredOperation {
        let position = self.refusals.binary_search_by_key(&index, |entry| entry.0 as usize);
        let refusal = position.ok().map(|position| self.refusals[position].1);
        StoredOperation {
            operation: self.operations.get_operation(index),
            outcome: Outcome::new(self.block, refusal),
        }
    }
}
