//! The messages between a client and the indexer. A connection carries one request at a time.

mod list;

use std::time::Duration;

use mergeledger_types::{
    AccountId, AssetId, BlockNumber, Denial, Lineage, Memo, Partition, PaymentId,
};
use serde::{Deserialize, Serialize};

pub use self::list::{IndexerList, IndexerRecord};
use crate::client::LostBlocks;

/// The indexer reduces a larger [`PageRequest::limit`] to this.
pub const MAX_PAGE_SIZE: u32 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRequest {
    pub lineage: Lineage,
    /// The answer has only this partition's rows.
    pub partition: Partition,
    /// The index must be complete through this block.
    pub min_block: BlockNumber,
    /// The longest wait for `min_block`.
    pub wait_time: Duration,
    pub period: Period,
    pub query: IndexQuery,
}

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
    SumEntries(AccountId),
    FindReference(u128, PageRequest),
    /// Returns only the indexed block, without a read of the store.
    GetProgress,
    /// Like `GetProgress`, after an integrity check of the store.
    CheckStore,
}

impl IndexQuery {
    /// The answer to a probe reveals only the indexed block.
    pub fn is_probe(&self) -> bool {
        matches!(self, Self::GetProgress | Self::CheckStore)
    }

    pub fn get_cursor(&self) -> Option<PageCursor> {
        match self {
            Self::ListEntries(_, page) | Self::FindReference(_, page) => page.cursor,
            Self::SumEntries(_) | Self::GetProgress | Self::CheckStore => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRequest {
    pub order: Order,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<PageCursor>,
    pub limit: u32,
}

impl PageRequest {
    pub fn get_row_limit(&self) -> u32 {
        self.limit.clamp(1, MAX_PAGE_SIZE)
    }
}

/// The first row of a page. Among the partitions of one count, its order is that of the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageCursor {
    pub block: BlockNumber,
    pub partition: Partition,
    /// As in [`RowPosition`].
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    NewestFirst,
    OldestFirst,
}

/// Derived from the feed's order, so it is equal in every index of one partition of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowPosition {
    pub block: BlockNumber,
    pub index: u32,
}

/// With the block through which the index is complete.
pub type IndexResponse = Result<(BlockNumber, IndexAnswer), IndexRejection>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexAnswer {
    Entries(PartitionPage<Entry>),
    Sum(EntrySum),
    References(PartitionPage<ReferenceRow>),
    Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionPage<T> {
    pub rows: Vec<T>,
    pub end: PageEnd,
}

/// What follows a page's rows in the period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageEnd {
    Complete,
    NextRow(RowPosition),
    Gap(LostBlocks),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntrySum {
    /// The period's last block.
    pub block: BlockNumber,
    /// Of all stored entries through `block`, also of those before the period. It wraps.
    pub sum: i64,
    /// The first ones within the period.
    pub lost_blocks: Option<LostBlocks>,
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
    #[error("the request {0}")]
    Forbidden(Denial),
    #[error("the client certificate is revoked or has expired")]
    Revoked,
    #[error("the indexer's store failed: {0}")]
    Store(String),
    #[error(transparent)]
    BlocksLost(LostBlocks),
    #[error("the indexer follows {0}, which is not the one that the read needs")]
    OtherPartition(Partition),
}
