//! What the indexer needs from a database.
//!
//! A store has the tables `entries`, `payment_references` and `blocks`, and each block's checksum.

mod clickhouse;
mod sqlite;

use std::{collections::BTreeMap, time::Duration};

use mergeledger_protocol::index::{Entry, Order, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, BlockNumber, Lineage};

pub use self::clickhouse::ClickHouseStore;
pub use self::sqlite::SqliteStore;
use crate::IndexBatch;
use crate::checksum::TableHashes;

/// In the order of [`TableHashes`].
const TABLE_NAMES: [&str; 3] = ["entries", "payment_references", "blocks"];
/// Bounds the result of [`Store::hash_blocks`] to about 150 MiB.
const MAX_HASHED_BLOCK_COUNT: usize = 1 << 21;

pub type StoredBlocks = BTreeMap<BlockNumber, StoredBlock>;

#[derive(Clone, Copy, Default)]
pub struct StoredBlock {
    /// Of the rows that queries read.
    pub hashes: TableHashes,
    /// As it was written, or 0 if it is missing.
    pub checksum: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("ClickHouse: {0}")]
    ClickHouse(String),
    #[error("SQLite: {0}")]
    Sqlite(#[from] rusqlite::Error),
    #[error(
        "the file has the user_version {0} or other tables; expected an index or an empty file"
    )]
    OtherSchema(i32),
    #[error(
        "the file is corrupt or not an index: {0}; if it was an index, delete it to rebuild it"
    )]
    UnreadableSchema(String),
    #[error(transparent)]
    File(#[from] std::io::Error),
    #[error("the store may have lost rows: {0}")]
    Changed(String),
    #[error(
        "the store is of another ledger or partition: its owner is {stored}, not {actual}; use an empty store"
    )]
    OtherLineage { stored: Lineage, actual: Lineage },
    #[error("block {0} of the store has rows that the ledger lacks; use an empty store")]
    ForeignRows(BlockNumber),
}

impl StoreError {
    fn from_due_audit() -> Self {
        Self::Changed("it needs an audit".to_owned())
    }
}

fn check_lineage(stored: Option<Lineage>, actual: Lineage) -> Result<(), StoreError> {
    match stored {
        Some(stored) if stored != actual => Err(StoreError::OtherLineage { stored, actual }),
        _ => Ok(()),
    }
}

/// Up to `limit` rows from `first` to `last`, both included.
#[derive(Clone, Copy, Debug)]
pub struct Scan {
    pub first: RowPosition,
    pub last: RowPosition,
    pub order: Order,
    pub limit: u32,
}

impl Scan {
    fn get_order_clause(&self) -> &'static str {
        match self.order {
            Order::OldestFirst => "ORDER BY block, row_index",
            Order::NewestFirst => "ORDER BY block DESC, row_index DESC",
        }
    }
}

/// All methods block. Reads may run concurrently with each other and with one write.
pub trait Store: Send + Sync {
    /// Creates the missing tables, claims the store for `lineage`, and resets [`Self::check_integrity`].
    fn prepare_audit(&self, lineage: Lineage) -> Result<(), StoreError>;

    /// Reads every row from the block `first` through the returned block, which is at most `last`.
    fn hash_blocks(
        &self,
        first: BlockNumber,
        last: BlockNumber,
    ) -> Result<(StoredBlocks, BlockNumber), StoreError>;

    /// Fails with [`StoreError::Changed`] if anything but [`Self::write_batch`] may have changed a row
    /// since [`Self::prepare_audit`]. It reads no rows.
    fn check_integrity(&self) -> Result<(), StoreError>;

    /// The least time between the integrity checks that queries cause. Concurrent ones share a check.
    fn get_min_check_interval(&self) -> Duration;

    /// Bounds the memory of a batch of several blocks, and of the blocks that wait behind it.
    fn get_max_batch_bytes(&self) -> usize;

    /// `batch` starts with the first non-empty block after the checkpoint.
    fn write_batch(&self, batch: &mut IndexBatch) -> Result<(), StoreError>;

    /// Returns the last non-empty block with a timestamp below `timestamp_micros`, or block 0.
    fn find_block_before(&self, timestamp_micros: u64) -> Result<BlockNumber, StoreError>;

    /// Returns the sum of the account's entries through `block`.
    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, StoreError>;

    fn scan_entries(&self, account: AccountId, scan: Scan) -> Result<Vec<Entry>, StoreError>;

    fn scan_references(&self, reference: u128, scan: Scan)
    -> Result<Vec<ReferenceRow>, StoreError>;
}
