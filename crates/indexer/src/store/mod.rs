//! What the indexer needs from a database.
//!
//! A store has the tables `entries`, `payment_references` and `blocks`. Its *checkpoint* is the last
//! block through which no row is missing. It goes back if the store loses rows.

mod clickhouse;
mod sqlite;

use mergeledger_protocol::index::{Entry, Order, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, BlockNumber, Lineage};

pub use self::clickhouse::ClickHouseStore;
pub use self::sqlite::SqliteStore;
use crate::IndexBatch;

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
    #[error(transparent)]
    File(#[from] std::io::Error),
    #[error("the store may have lost rows: {0}")]
    Changed(String),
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
    /// Returns the checkpoint and its lineage, or `None` for an empty store. It precedes the
    /// first write, and the write after any error.
    fn load_checkpoint(&self) -> Result<Option<(Lineage, BlockNumber)>, StoreError>;

    /// Fails with [`StoreError::Changed`] if the store may have lost a row since
    /// [`Self::load_checkpoint`]. Its cost does not depend on the number of rows.
    fn check_integrity(&self) -> Result<(), StoreError>;

    /// Bounds the memory of a batch of several blocks, and of the blocks that wait behind it.
    fn get_max_batch_bytes(&self) -> usize;

    /// `batch` starts with the first non-empty block after the checkpoint.
    fn write_batch(&self, batch: IndexBatch) -> Result<(), StoreError>;

    /// Returns the last non-empty block with a timestamp below `timestamp_micros`, or block 0.
    fn find_block_before(&self, timestamp_micros: u64) -> Result<BlockNumber, StoreError>;

    /// Returns the sum of the account's entries through `block`.
    fn get_balance(&self, account: AccountId, block: BlockNumber) -> Result<i64, StoreError>;

    fn scan_entries(&self, account: AccountId, scan: Scan) -> Result<Vec<Entry>, StoreError>;

    fn scan_references(&self, reference: u128, scan: Scan)
    -> Result<Vec<ReferenceRow>, StoreError>;
}
