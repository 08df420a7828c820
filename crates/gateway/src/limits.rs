//! The gateway's limits. `docs/api.md` states them for callers.

use std::time::Duration;

/// More operations in one batch get 413.
pub const MAX_BATCH_OPERATION_COUNT: usize = 100_000;

/// A longer body of a batch gets 413.
pub const MAX_BATCH_BODY_BYTES: usize = 64 << 20;

/// A longer body on any other route gets 413, and a longer operation in a batch is invalid.
pub const MAX_SINGLE_BODY_BYTES: usize = 64 << 10;

/// More IDs in one read get 413. This many IDs of 20 digits fit into a 64 KiB request line.
pub const MAX_READ_ACCOUNT_COUNT: usize = 2_500;

/// More IDs in the body of a lookup get 413.
pub const MAX_LOOKUP_ID_COUNT: usize = 10_000;

/// A longer body of a lookup gets 413. It holds that many IDs of the maximum length.
pub const MAX_LOOKUP_BODY_BYTES: usize = 3 << 20;

/// A batch gets 429 if the received bodies of all unanswered batches would exceed this.
pub const MAX_PENDING_BATCH_BYTES: usize = 512 << 20;

/// The same for all reads, with the answers of lookups.
pub const MAX_PENDING_LOOKUP_BYTES: usize = 256 << 20;

/// The same for all other routes.
pub const MAX_PENDING_SINGLE_BYTES: usize = 128 << 20;

/// A body that takes longer to arrive gets 408. A reply that takes longer to be read is truncated.
pub const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// A read waits for a `min_block` that is at most this far ahead of the ledger, and else gets 422.
pub const MAX_FUTURE_BLOCK_COUNT: u64 = 10;

/// A gateway accepts a token for at most this long after fetching a configuration that has it.
pub const TOKEN_LEASE: Duration = Duration::from_secs(1);

/// A larger `limit` of a page gets 400, and a longer list of settlements without a `limit` gets 422.
pub const MAX_PAGE_SIZE: u32 = mergeledger_client::index::MAX_PAGE_SIZE;

/// A read gets 503 if the index takes longer to reach its block.
pub const INDEX_WAIT_TIME: Duration = Duration::from_secs(10);

/// A longer `wait` of the feed gets 400. Common proxies close a silent request after 30 s.
pub const MAX_FEED_WAIT_SECONDS: u32 = 25;

/// Bounds the pages of the feed that are being built or sent, and separately those of the index, the
/// lists of settlements, and the answers of lookups that are being sent.
pub const MAX_PENDING_PAGE_BYTES: usize = 128 << 20;

/// A request that waits longer for that memory gets 429.
pub const PAGE_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
