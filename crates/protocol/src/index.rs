//! The messages between a client and the indexer. A connection carries one request at a time.

use std::time::Duration;

use mergeledger_types::{AccountId, AssetId, BlockNumber, Lineage, Memo, PaymentId};
use serde::{Deserialize, Serialize};

/// The indexer reduces a larger [`PageRequest::limit`] to this.
pub const MAX_PAGE_SIZE: u32 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRequest {
    pub lineage: Lineage,
    /// The index must be complete through this block.
    pub min_block: BlockNumber,
    /// The longest wait for `min_block`.
    pub wait_time: Duration,
    pub period: Period,
    pub query: IndexQuery,
}

impl IndexRequest {
    /// Creates a request whose answer reveals only the indexed block.
    pub fn create_progress_probe(lineage: Lineage, wait_time: Duration) -> Self {
        let (query, period) = PROGRESS_PROBE;
        Self { lineage, min_block: BlockNumber(0), wait_time, period, query }
    }
}

/// Reads the balance of an empty period, which is always 0.
pub const PROGRESS_PROBE: (IndexQuery, Period) = (
    IndexQuery::GetBalance(AccountId(0)),
    Period {
        first_block: None,
        last_block: Some(BlockNumber(0)),
        start_time: None,
        end_time: None,
    },
);

/// The blocks that satisfy every given bound. Times are microseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub first_block: Option<BlockNumber>,
    pub last_block: Option<BlockNumber>,
    pub start_time: Option<u64>,
    /// Exclusive, so that consecutive periods share no block.
    pub end_time: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexQuery {
    ListEntries(AccountId, PageRequest),
    /// Returns the balance at the end of the period.
    GetBalance(AccountId),
    FindReference(u128, PageRequest),
}

impl IndexQuery {
    pub fn get_cursor(&self) -> Option<RowPosition> {
        match self {
            Self::ListEntries(_, page) | Self::FindReference(_, page) => page.cursor,
            Self::GetBalance(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRequest {
    pub order: Order,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<RowPosition>,
    pub limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    NewestFirst,
    OldestFirst,
}

/// Derived from the feed's order, so it is equal in every index of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowPosition {
    pub block: BlockNumber,
    pub index: u32,
}

/// With the block through which the index is complete.
pub type IndexResponse = Result<(BlockNumber, IndexAnswer), IndexRejection>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexAnswer {
    Entries { rows: Vec<Entry>, next_cursor: Option<RowPosition> },
    Balance(PastBalance),
    References { rows: Vec<ReferenceRow>, next_cursor: Option<RowPosition> },
}

/// One account's side of a committed leg, sweep, mint, burn or opening balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub account: AccountId,
    pub position: RowPosition,
    pub timestamp_micros: u64,
    pub payment_id: PaymentId,
    pub leg_index: u8,
    /// Negative for a debit.
    pub amount: i64,
    pub asset: AssetId,
    /// `None` for a mint or a burn.
    pub counterparty: Option<AccountId>,
    pub code: u16,
    pub reference: u128,
    pub kind: EntryKind,
    pub memo: Memo,
    /// The parent of a capture or a refund.
    pub settled_payment_id: Option<PaymentId>,
}

/// Stores keep the discriminants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A transfer, a mint or a burn, which the counterparty and the sign distinguish.
    Plain = 0,
    Sweep = 1,
    Capture = 2,
    Refund = 3,
}

impl EntryKind {
    pub fn is_sweep(self) -> bool {
        self == Self::Sweep
    }

    pub fn get_settlement_type(self) -> Option<&'static str> {
        match self {
            Self::Plain | Self::Sweep => None,
            Self::Capture => Some("capture"),
            Self::Refund => Some("refund"),
        }
    }

    pub fn from_discriminant(discriminant: u8) -> Option<Self> {
        [Self::Plain, Self::Sweep, Self::Capture, Self::Refund]
            .into_iter()
            .find(|&kind| kind as u8 == discriminant)
    }
}

/// A committed or refused payment with a non-zero reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceRow {
    pub reference: u128,
    pub position: RowPosition,
    pub timestamp_micros: u64,
    pub payment_id: PaymentId,
}

/// The balance after `block`. It is 0 before the account's creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastBalance {
    pub block: BlockNumber,
    pub balance: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum IndexRejection {
    #[error("the index is complete through block {indexed_block}, but the read needs {min_block}")]
    Behind { indexed_block: BlockNumber, min_block: BlockNumber },
    #[error("the indexer follows the lineage {0}, which is not this ledger's")]
    OtherLineage(Lineage),
    #[error("the client certificate is revoked")]
    Revoked,
    #[error("the indexer's store failed: {0}")]
    Store(String),
    #[error(transparent)]
    BlocksLost(crate::client::LostBlocks),
}
